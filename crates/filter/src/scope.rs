//! The scope of an API key: equalities that every row it reads or writes must satisfy.

use std::borrow::Cow;
use std::fmt::Display;
use std::sync::Arc;

use tidegate_core::limits::MAX_SCOPE_BYTES;
use tidegate_core::validation::{normalize_attributes, quote, validate_range};
use tidegate_core::{ClusterVersion, Error, ErrorCode, Result};

use crate::json::JsonText;
use crate::path::{PATH_SEPARATOR, find_values};
use crate::{AttributeName, Condition, Expression, Filter, Scalar, TypedValue};

/// A validated scope.
#[derive(Clone, Debug)]
pub struct Scope {
    /// A compact JSON object with at least one member.
    text: String,
    filter: Filter,
}

impl Scope {
    /// Parses a JSON object whose values are strings, numbers or booleans.
    pub fn parse(json: &str) -> Result<Self> {
        let text = normalize_attributes("scope", json)?.into_owned();
        validate_range("scope size in bytes", text.len(), 0, MAX_SCOPE_BYTES)?;
        let is_equality = |(name, value): (Cow<'_, str>, JsonText<'_>)| {
            !name.starts_with('$') && value.to_scalar().is_some_and(|value| value != Scalar::Null)
        };
        if iter_members(&text).next().is_none() || !iter_members(&text).all(is_equality) {
            return Err(Error::invalid_argument(format!(
                "scope must map at least one attribute name to a string, a number or a boolean, got {}",
                quote(json)
            )));
        }
        let filter = Filter::parse(&text)?;
        Ok(Self { text, filter })
    }

    /// Parses the `scope` field of a message, which is empty if there is no scope.
    #[inline]
    pub fn parse_field(json: &str) -> Result<Option<Self>> {
        (!json.is_empty()).then(|| Self::parse(json)).transpose()
    }

    /// Returns the scope of the rows that have the string `value` in the top-level attribute `name`.
    pub fn from_equality(name: &str, value: &str) -> Self {
        let [name_json, value_json] =
            [name, value].map(|text| serde_json::Value::from(text).to_string());
        let key = match TypedValue::parse_string(value) {
            Some(typed) => Scalar::Typed(typed),
            None => Scalar::String(value.to_owned().into()),
        };
        Self {
            text: ["{", &name_json, ":", &value_json, "}"].concat(),
            filter: Filter::new(Expression::Attribute {
                name: AttributeName::new(name, ClusterVersion::CURRENT),
                condition: Condition::In(Arc::new(vec![key])),
            }),
        }
    }

    /// Returns the scope of the rows that are in both this one and `other`, which has other names.
    pub fn intersect(&self, other: &Self) -> Self {
        Self {
            text: [&self.text[..self.text.len() - 1], ",", &other.text[1..]].concat(),
            filter: self.filter.intersect(&other.filter),
        }
    }

    /// Returns the number of attribute names.
    pub fn count_equalities(&self) -> usize {
        self.filter.get_conjuncts().len()
    }

    /// Returns the JSON text.
    pub fn as_str(&self) -> &str {
        &self.text
    }

    /// Returns the filter that passes the rows in the scope.
    pub fn get_filter(&self) -> &Filter {
        &self.filter
    }

    /// Returns the text of the filter that passes the rows in the scope that pass `json`, which may
    /// be empty. The members of a filter must all hold, even if their names repeat, so no text in
    /// `json` can cancel those of the scope. The depth of the filter does not change.
    pub fn restrict_filter(&self, json: &str) -> Result<String> {
        if json.is_empty() {
            return Ok(self.text.clone());
        }
        let Some(members) = json.trim_ascii_start().strip_prefix('{') else {
            return Err(Error::invalid_argument(format!(
                "filter must be an object, got {}",
                quote(json)
            )));
        };
        let separator = match members.trim_ascii_start().starts_with('}') {
            true => "",
            false => ",",
        };
        Ok([&self.text[..self.text.len() - 1], separator, members].concat())
    }

    /// Returns `PERMISSION_DENIED` unless a row with the valid `attributes` is in the scope, with a
    /// single value for each name. A list of values would put it into other scopes too.
    pub fn check_upsert(&self, field: impl Display, attributes: &str) -> Result<()> {
        self.check_attributes(field, attributes, |_| true)
    }

    /// Does the same for the names whose values the top-level `attributes` of an update can replace.
    pub fn check_update(&self, field: impl Display, attributes: &str) -> Result<()> {
        self.check_attributes(field, attributes, |path| {
            iter_members(attributes).any(|(name, _)| {
                path.strip_prefix(&*name)
                    .is_some_and(|rest| rest.is_empty() || rest.starts_with(PATH_SEPARATOR))
            })
        })
    }

    /// Returns `PERMISSION_DENIED` if a name of the scope has a float beyond 64 bits in `attributes`.
    /// That equals every integer that rounds to it, so the row would be in other scopes too.
    pub fn check_large_floats(&self, field: impl Display, attributes: &str) -> Result<()> {
        let is_large_float = |value: &JsonText<'_>| {
            matches!(value.to_scalar(), Some(Scalar::Number(number)) if number.is_large())
                && value.as_str().contains(['.', 'e', 'E'])
        };
        let found = iter_members(&self.text).find(|(name, expected)| {
            matches!(expected.to_scalar(), Some(Scalar::Number(_)))
                && find_values(JsonText::new(attributes), name)
                    .iter()
                    .any(is_large_float)
        });
        found.map_or(Ok(()), |(name, _)| {
            let message = format!(
                "{field} must have an integer without a fraction or exponent as {}, which is the scope of the API key",
                quote(&name)
            );
            Err(Error::new(ErrorCode::PermissionDenied, message))
        })
    }

    fn check_attributes(
        &self,
        field: impl Display,
        attributes: &str,
        is_tested: impl Fn(&str) -> bool,
    ) -> Result<()> {
        for ((name, expected), equality) in
            iter_members(&self.text).zip(self.filter.get_conjuncts())
        {
            let is_satisfied = || {
                matches!(find_values(JsonText::new(attributes), &name)[..], [value] if value.to_scalar().is_some())
                    && equality.matches(attributes, &mut 0)
            };
            if is_tested(&name) && !is_satisfied() {
                let message = format!(
                    "{field} must have {} as its only value of {}, which is the scope of the API key",
                    expected.as_str(),
                    quote(&name)
                );
                return Err(Error::new(ErrorCode::PermissionDenied, message));
            }
        }
        Ok(())
    }
}

fn iter_members(json: &str) -> impl Iterator<Item = (Cow<'_, str>, JsonText<'_>)> {
    JsonText::new(json).iter_members().into_iter().flatten()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equalities_with_scalars_are_a_scope() {
        for json in [
            "",
            "{}",
            "null",
            "[]",
            r#"{"a":null}"#,
            r#"{"a":[1]}"#,
            r#"{"a":{"$ne":1}}"#,
            r#"{"$not":1}"#,
        ] {
            let error = Scope::parse(json).unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidArgument, "{json}");
        }
    }

    #[test]
    fn a_built_scope_equals_its_parsed_text() {
        for value in ["a\"b", "550E8400-E29B-41D4-A716-446655440000"] {
            let other = Scope::parse(r#"{"u":1}"#).unwrap();
            let scope = Scope::from_equality("t", value).intersect(&other);
            assert_eq!(Scope::parse(scope.as_str()).unwrap().filter, scope.filter);
        }
    }

    #[test]
    fn no_filter_text_widens_a_scope() {
        let scope = Scope::parse(r#" { "t" : "a" } "#).unwrap();
        for (json, expected) in [
            ("", Some(true)),
            (" { } ", Some(true)),
            (r#"{"t":"b"}"#, Some(false)),
            (r#"{"$or":[{"t":"a"},{"t":"b"}]}"#, Some(true)),
            (r#"{"$not":{"t":"a"}}"#, Some(false)),
            (r#"{}],"$or":[{}"#, None),
            (r#"{},{"t":"b"}"#, None),
            ("null", None),
        ] {
            let filter = scope
                .restrict_filter(json)
                .and_then(|text| Filter::parse(&text));
            let results = filter
                .map(|filter| [r#"{"t":"a"}"#, r#"{"t":"b"}"#].map(|row| filter.matches(row)));
            assert_eq!(results.ok(), expected.map(|own| [own, false]), "{json}");
        }
    }

    #[test]
    fn a_float_that_equals_several_integers_is_refused() {
        for (scope, value, is_allowed) in [
            ("89000000000000000001", "89000000000000000001", true),
            ("89000000000000000001", "8.9e19", false),
            ("-89000000000000000001", "-89000000000000000000.0", false),
            ("18446744073709551617", "18446744073709551616.0", false),
            ("7", "7.0", true),
        ] {
            let scope = Scope::parse(&format!(r#"{{"t":{scope}}}"#)).unwrap();
            let attributes = format!(r#"{{"t":{value},"other":8.9e19}}"#);
            scope.check_upsert("row", &attributes).unwrap();
            let result = scope.check_large_floats("row", &attributes);
            assert_eq!(result.is_ok(), is_allowed, "{value}");
        }
    }

    #[test]
    fn a_written_row_is_in_no_other_scope() {
        let scope = Scope::parse(r#"{"o.id":7,"t":"a"}"#).unwrap();
        for (attributes, is_upsert_allowed, is_update_allowed) in [
            (r#"{"o":{"id":7},"t":"a"}"#, true, true),
            (r#"{"o.id":7.0,"t":"\u0061"}"#, true, true),
            (r#"{"t":"a"}"#, false, true),
            (r#"{"o":{"id":7}}"#, false, true),
            (r#"{"o.i":1,"tt":2}"#, false, true),
            (r#"{"o":{"id":7},"t":"b"}"#, false, false),
            (r#"{"o":{"id":7},"t":["a","b"]}"#, false, false),
            (r#"{"o":[{"id":7},{"id":8}],"t":"a"}"#, false, false),
            (r#"{"o":{"id":7},"o.id":8,"t":"a"}"#, false, false),
            (r#"{"t":null}"#, false, false),
            (r#"{"o":1}"#, false, false),
        ] {
            let results = [
                scope.check_upsert("row", attributes),
                scope.check_update("row", attributes),
            ];
            assert_eq!(
                results.map(|result| result.is_ok()),
                [is_upsert_allowed, is_update_allowed],
                "{attributes}"
            );
        }
    }
}
