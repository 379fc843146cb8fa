//! The attribute of `group_by`, and the filters that select or exclude its groups.

use smallvec::SmallVec;
use tidegate_core::limits::MAX_ATTRIBUTE_PATH_BYTES;
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{Error, Result};

use crate::json::JsonText;
use crate::path::find_values;
use crate::scalar::Scalar;
use crate::value::RowValue;

/// A string, number or boolean that identifies a group.
#[derive(Clone, Debug)]
pub struct GroupValue {
    /// Equal for the values that a filter considers equal.
    pub key: Scalar<'static>,
    json: Box<str>,
}

/// The values of one row. Only an array or a nested path has several.
pub type GroupValues = SmallVec<[GroupValue; 1]>;

/// The name or nested path that rows are grouped by.
#[derive(Clone, Debug)]
pub struct GroupAttribute(String);

impl GroupAttribute {
    /// Parses the field `group_by`.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `name` is too long, or no filter could test it.
    pub fn parse(name: &str) -> Result<Self> {
        validate_range(
            "group_by length in bytes",
            name.len(),
            1,
            MAX_ATTRIBUTE_PATH_BYTES,
        )?;
        if name.starts_with('$') {
            let message = format!("group_by must not start with \"$\", got {}", quote(name));
            return Err(Error::invalid_argument(message));
        }
        Ok(Self(name.to_owned()))
    }

    /// Returns the values of a row, or `None` if one of them is [elided](crate::elision) in `attributes`.
    pub fn list_values(&self, attributes: &str) -> Option<GroupValues> {
        let mut values = GroupValues::new();
        let mut add_value = |text: JsonText<'_>| {
            let value = RowValue::new(text).filter(|value| value.scalar != Scalar::Null);
            values.extend(value.map(|value| GroupValue {
                key: value.get_key().clone().into_owned(),
                json: text.as_str().into(),
            }));
            text.to_string_hash().is_some()
        };
        let mut texts = find_values(JsonText::new(attributes), &self.0).into_iter();
        let is_elided = texts.any(|text| text.has_element(&mut add_value));
        (!is_elided).then_some(values)
    }

    /// Returns the JSON text of a filter for the rows that have none of `excluded`, and one of
    /// `included` unless that is empty.
    pub fn format_filter(&self, included: &[&GroupValue], excluded: &[&GroupValue]) -> String {
        let operators = [("$in", included), ("$nin", excluded)].into_iter();
        let conditions =
            operators
                .filter(|(_, values)| !values.is_empty())
                .map(|(operator, values)| {
                    let operands = Vec::from_iter(values.iter().map(|value| &*value.json));
                    format!(r#""{operator}":[{}]"#, operands.join(","))
                });
        match Vec::from_iter(conditions).join(",") {
            conditions if conditions.is_empty() => String::new(),
            conditions => format!("{{{}:{{{conditions}}}}}", serde_json::Value::from(&*self.0)),
        }
    }
}
