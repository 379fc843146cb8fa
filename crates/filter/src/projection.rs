//! Keeps the attributes that `include_attributes` names.

use tidegate_core::Result;
use tidegate_core::limits::{MAX_ATTRIBUTE_PATH_BYTES, MAX_INCLUDED_ATTRIBUTES};
use tidegate_core::validation::validate_range;

use crate::json::JsonText;
use crate::path::PATH_SEPARATOR;

/// Names and nested [paths](crate::path) of attributes.
#[derive(Clone, Debug, Default)]
pub struct Projection(Vec<String>);

impl Projection {
    /// Parses the list of `include_attributes`.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if there are too many `names`, or one is too long.
    pub fn parse(names: &[String]) -> Result<Self> {
        let field = "number of names in include_attributes";
        validate_range(field, names.len(), 0, MAX_INCLUDED_ATTRIBUTES)?;
        for (index, name) in names.iter().enumerate() {
            let field = format_args!("include_attributes[{index}] length in bytes");
            validate_range(field, name.len(), 0, MAX_ATTRIBUTE_PATH_BYTES)?;
        }
        Ok(Self::new(names.to_vec()))
    }

    /// Creates the projection of `names`, without limits.
    pub fn new(mut names: Vec<String>) -> Self {
        names.sort_unstable();
        Self(names)
    }

    /// Returns the names in sort order.
    pub fn get_names(&self) -> &[String] {
        &self.0
    }

    /// Returns the JSON object with the named parts of `attributes`, in their order.
    pub fn apply(&self, attributes: &str) -> String {
        let mut output = String::new();
        if !self.write_parts(JsonText::new(attributes), &mut String::new(), &mut output) {
            output.push_str("{}");
        }
        output
    }

    /// Appends the named parts of `value`, whose members have paths that start with `prefix`. Returns
    /// false, and appends nothing, if there are none.
    fn write_parts(&self, value: JsonText<'_>, prefix: &mut String, output: &mut String) -> bool {
        let (start, prefix_length) = (output.len(), prefix.len());
        let is_array = value.iter_elements().is_some();
        let start_part = |output: &mut String| {
            let length = output.len();
            output.push(match (length > start, is_array) {
                (true, _) => ',',
                (false, true) => '[',
                (false, false) => '{',
            });
            length
        };
        for element in value.iter_elements().into_iter().flatten() {
            let length = start_part(output);
            if element.iter_members().is_none() || !self.write_parts(element, prefix, output) {
                output.truncate(length);
            }
        }
        for (name, member) in value.iter_members().into_iter().flatten() {
            prefix.push_str(&name);
            let is_named = self.0.binary_search(prefix).is_ok();
            prefix.push(PATH_SEPARATOR);
            if is_named || self.has_name_with_prefix(prefix) {
                let length = start_part(output);
                output.push_str(&serde_json::to_string(&name).expect("a string is serializable"));
                output.push(':');
                if is_named {
                    output.push_str(member.as_str());
                } else if !self.write_parts(member, prefix, output) {
                    output.truncate(length);
                }
            }
            prefix.truncate(prefix_length);
        }
        let has_parts = output.len() > start;
        output.extend(has_parts.then_some(if is_array { ']' } else { '}' }));
        has_parts
    }

    fn has_name_with_prefix(&self, prefix: &str) -> bool {
        let index = self.0.partition_point(|name| name.as_str() < prefix);
        self.0
            .get(index)
            .is_some_and(|name| name.starts_with(prefix))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_projection_keeps_exactly_the_named_values() {
        let attributes = r#"{"a":1e2,"b":{"c":[1],"d":2},"e":[{"f":1,"g":2},3,{"g":4},{"f":5}],"b.d":6,"q\"":null}"#;
        let cases: [(&[&str], &str); _] = [
            (&[], "{}"),
            (&["x", "a.x", "b.x", "e.x", "b.c.x"], "{}"),
            (&["q\"", "a", "a"], r#"{"a":1e2,"q\"":null}"#),
            (&["b", "b.c"], r#"{"b":{"c":[1],"d":2}}"#),
            (&["b.d"], r#"{"b":{"d":2},"b.d":6}"#),
            (&["e.f"], r#"{"e":[{"f":1},{"f":5}]}"#),
        ];
        for (names, expected) in cases {
            let projection = Projection::new(names.iter().map(|&name| name.into()).collect());
            assert_eq!(projection.apply(attributes), expected);
        }
    }
}
