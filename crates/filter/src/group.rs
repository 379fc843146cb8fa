//! The attribute of `group_by`, and the filters that select or exclude its groups.

use smallvec::SmallVec;
use tidegate_core::limits::MAX_ATTRIBUTE_PATH_BYTES;
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{Error, Result};

use crate::elision::compute_digest;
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

impl GroupValue {
    /// Returns an estimate of its memory. A string is held as `key` and as JSON text.
    pub fn measure_bytes(&self) -> usize {
        size_of::<Self>() + 2 * self.json.len()
    }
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

    /// Returns the input of [`Filter::parse_group_filter`](crate::Filter::parse_group_filter) for the
    /// rows that have none of `excluded`, and one of `included` unless that is empty. It is empty if
    /// both are. A long string takes only the space of its digest.
    pub fn format_filter(&self, included: &[&GroupValue], excluded: &[&GroupValue]) -> String {
        if included.is_empty() && excluded.is_empty() {
            return String::new();
        }
        let [included, excluded] = [included, excluded].map(|values| {
            let (mut texts, mut digests) = (Vec::new(), Vec::new());
            for value in values {
                if let Scalar::String(string) = &value.key
                    && let Some(digest) = compute_digest(string)
                {
                    digests.push(digest.to_string());
                } else {
                    texts.push(&*value.json);
                }
            }
            format!("[[{}],[{}]]", texts.join(","), digests.join(","))
        });
        let name = serde_json::Value::from(&*self.0);
        format!("{{{name}:[{included},{excluded}]}}")
    }
}
