//! Types for values that a format stores as plain text: CSV cells and partition directories.

use serde::de::IgnoredAny;

use super::fields::{encode_string, trim_large_integer};

/// The type of a column. It is [`Self::String`] unless all its values have another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TextType {
    Integer,
    Float,
    Boolean,
    /// A JSON array or object.
    Container,
    String,
}

impl TextType {
    /// Only JSON's spelling is a number, so `007` and `+49` stay strings.
    pub fn from_value(text: &str) -> Self {
        let text = text.trim_ascii();
        let is_json = || serde_json::from_str::<IgnoredAny>(text).is_ok();
        match text.bytes().next() {
            Some(b'-' | b'0'..=b'9') if is_json() && text.contains(['.', 'e', 'E']) => Self::Float,
            Some(b'-' | b'0'..=b'9') if is_json() => Self::Integer,
            Some(b'[' | b'{') if is_json() => Self::Container,
            _ if text.eq_ignore_ascii_case("true") || text.eq_ignore_ascii_case("false") => {
                Self::Boolean
            }
            _ => Self::String,
        }
    }

    /// Returns the type of a column that has the value `text` after values of the type `previous`.
    pub fn widen_column(previous: Option<Self>, text: &str) -> Self {
        match (previous, Self::from_value(text)) {
            (None, next) => next,
            (Some(previous), next) if previous == next => next,
            (Some(Self::Integer | Self::Float), Self::Integer | Self::Float) => Self::Float,
            _ => Self::String,
        }
    }

    /// Returns the JSON text of a value in a column of this type.
    pub fn encode_value(self, text: &str) -> String {
        match self {
            Self::String => encode_string(text),
            Self::Boolean => text.trim_ascii().to_ascii_lowercase(),
            Self::Float => trim_large_integer(text.trim_ascii()).to_owned(),
            Self::Integer | Self::Container => text.trim_ascii().to_owned(),
        }
    }
}
