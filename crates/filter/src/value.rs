//! Compares the values of a row with the operands of a filter.
//!
//! Two values of the same [`TypedValue`] variant compare as such. Any other pair compares as JSON
//! scalars, so a date or another prefix is a valid bound for date-times.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::cmp::Ordering;

use tidegate_core::ClusterVersion;

use crate::json::JsonText;
use crate::scalar::Scalar;
use crate::typed_value::{LargeInteger, TypedValue};

/// A value in a filter.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Operand {
    /// The value as JSON defines it.
    pub scalar: Scalar<'static>,
    /// The [`Scalar::Typed`] that it denotes. Always `None` at cluster version 1.
    pub typed: Option<Scalar<'static>>,
}

impl Operand {
    pub(crate) fn new(text: JsonText<'_>, version: ClusterVersion) -> Option<Self> {
        let scalar = text.to_scalar()?;
        let typed = match &scalar {
            _ if version < ClusterVersion::V2 => None,
            Scalar::Number(number) if number.is_large() => {
                let integer = LargeInteger::parse(text.as_str(), *number);
                Some(TypedValue::LargeInteger(
                    integer.unwrap_or(LargeInteger::from_float(*number)),
                ))
            }
            Scalar::String(string) => TypedValue::parse_string(string),
            _ => None,
        };
        Some(Self {
            scalar: scalar.into_owned(),
            typed: typed.map(Scalar::Typed),
        })
    }

    /// Returns the [keys](RowValue::get_key) of the values that equal the operand.
    pub(crate) fn into_keys(self) -> impl Iterator<Item = Scalar<'static>> {
        // A large integer also equals a stored float that it rounds to, as version 1 stored it.
        let has_scalar_key = self.typed.is_none() || matches!(self.scalar, Scalar::Number(_));
        has_scalar_key
            .then_some(self.scalar)
            .into_iter()
            .chain(self.typed)
    }
}

/// A scalar in a row. Its typed value is parsed only if an operand has one.
pub(crate) struct RowValue<'a> {
    pub scalar: Scalar<'a>,
    text: JsonText<'a>,
    typed: OnceCell<Option<Scalar<'static>>>,
}

impl<'a> RowValue<'a> {
    #[inline]
    pub fn new(text: JsonText<'a>) -> Option<Self> {
        Some(Self {
            scalar: text.to_scalar()?,
            text,
            typed: OnceCell::new(),
        })
    }

    /// Returns the value of a row that spells `operand` in the same way.
    pub fn from_operand(operand: &'a Operand) -> Self {
        Self {
            scalar: match &operand.scalar {
                Scalar::String(text) => Scalar::String(Cow::Borrowed(text)),
                scalar => scalar.clone(),
            },
            // Only the parse of `typed` would read it.
            text: JsonText::new(""),
            typed: OnceCell::from(operand.typed.clone()),
        }
    }

    /// Returns the typed value if there is one, and otherwise the JSON scalar.
    pub fn get_key(&self) -> &Scalar<'a> {
        let parse_typed_value = || match &self.scalar {
            Scalar::Number(number) if number.is_large() => {
                LargeInteger::parse(self.text.as_str(), *number).map(TypedValue::LargeInteger)
            }
            Scalar::String(string) => TypedValue::parse_string(string),
            _ => None,
        };
        let typed = self
            .typed
            .get_or_init(|| parse_typed_value().map(Scalar::Typed));
        typed.as_ref().unwrap_or(&self.scalar)
    }

    /// Returns `None` if `operand` has another JSON type.
    #[inline]
    pub fn compare_with(&self, operand: &Operand) -> Option<Ordering> {
        operand
            .typed
            .as_ref()
            .and_then(|typed| self.get_key().compare_within_type(typed))
            .or_else(|| self.scalar.compare_within_type(&operand.scalar))
    }
}
