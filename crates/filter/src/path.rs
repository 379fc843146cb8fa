//! Nested paths, such as `customer.id`.
//!
//! The path of a value is the names that lead to it, joined by dots. The objects in an array have the
//! array's path, so one path can have several values in a row.

use std::ops::Deref;
use std::sync::Arc;

use smallvec::SmallVec;
use tidegate_core::ClusterVersion;

use crate::json::JsonText;

/// Joins the names of a path.
pub const PATH_SEPARATOR: char = '.';

/// The name in a condition.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct AttributeName {
    pub(crate) text: Arc<str>,
    is_path: bool,
}

impl AttributeName {
    pub(crate) fn new(text: &str, version: ClusterVersion) -> Self {
        Self {
            text: text.into(),
            is_path: version >= ClusterVersion::V4 && text.contains(PATH_SEPARATOR),
        }
    }

    /// Returns whether a row without this top-level name is tested at the nested path.
    pub fn is_path(&self) -> bool {
        self.is_path
    }
}

impl Deref for AttributeName {
    type Target = str;

    fn deref(&self) -> &str {
        &self.text
    }
}

/// Returns whether `is_match` holds for a member of `value`, or of an object in the array `value`.
#[inline]
fn has_member<'a>(
    value: JsonText<'a>,
    mut is_match: impl FnMut(&str, JsonText<'a>) -> bool,
) -> bool {
    value.has_element(|object| {
        let mut members = object.iter_members().into_iter().flatten();
        members.any(|(name, member)| is_match(&name, member))
    })
}

/// Returns whether `is_match` holds for a value at `path` within the member with `name` and `value`.
pub(crate) fn has_value_at<'a>(
    path: &str,
    (name, value): (&str, JsonText<'a>),
    is_match: &mut impl FnMut(JsonText<'a>) -> bool,
) -> bool {
    let Some(suffix) = path.strip_prefix(name) else {
        return false;
    };
    match suffix.strip_prefix(PATH_SEPARATOR) {
        Some(suffix) => has_member(value, |name, member| {
            has_value_at(suffix, (name, member), is_match)
        }),
        None => suffix.is_empty() && is_match(value),
    }
}

/// Returns the values that a condition on `path` tests in a row with `attributes`.
pub fn find_values<'a>(attributes: JsonText<'a>, path: &str) -> SmallVec<[JsonText<'a>; 2]> {
    let mut values = SmallVec::new();
    for (name, value) in attributes.iter_members().into_iter().flatten() {
        if name == path {
            return SmallVec::from_slice(&[value]);
        }
        has_value_at(path, (&name, value), &mut |value| {
            values.push(value);
            false
        });
    }
    values
}

/// Passes the values nested in `value`, which is at `path`, to `visit` with their paths. It enters
/// those for which `visit` returns true.
pub fn visit_nested_values<'a>(
    value: JsonText<'a>,
    path: &mut String,
    visit: &mut impl FnMut(&str, JsonText<'a>) -> bool,
) {
    let path_length = path.len();
    has_member(value, |name, member| {
        path.push(PATH_SEPARATOR);
        path.push_str(name);
        if visit(path, member) {
            visit_nested_values(member, path, visit);
        }
        path.truncate(path_length);
        false
    });
}
