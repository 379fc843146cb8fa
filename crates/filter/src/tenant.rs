//! Finds the tenant that a filter selects.
//!
//! A filter compares UUIDs and date-times by what they denote, so one equality passes several
//! spellings. An index therefore groups rows by their [normalized](normalize_tenant) tenant, and two
//! tenants are isolated from each other only if they differ in that form.

use std::borrow::Cow;

use crate::{Condition, Expression, Filter, Scalar, TypedValue};

/// Returns the one spelling of all strings that a filter considers equal to `tenant`. That of a UUID
/// is lowercase and hyphenated.
pub fn normalize_tenant(tenant: &str) -> Cow<'_, str> {
    let spelling = TypedValue::parse_string(tenant).and_then(|value| format_tenant(&value));
    spelling.map_or(tenant.into(), Cow::Owned)
}

fn format_tenant(value: &TypedValue) -> Option<String> {
    match value {
        TypedValue::Uuid(bytes) => Some(uuid::Uuid::from_bytes(*bytes).to_string()),
        _ => value.list_spellings().into_iter().next(),
    }
}

/// Returns the values of which `conjunct` requires one for `attribute`.
fn find_keys<'a>(conjunct: &'a Expression, attribute: &str) -> Option<&'a [Scalar<'static>]> {
    match conjunct {
        Expression::Attribute {
            name,
            condition: Condition::In(keys),
        } if **name == *attribute => Some(keys),
        _ => None,
    }
}

fn convert_to_tenant<'a>(key: &'a Scalar<'_>) -> Option<Cow<'a, str>> {
    match key {
        Scalar::String(tenant) => Some(normalize_tenant(tenant)),
        Scalar::Typed(value) => format_tenant(value).map(Cow::Owned),
        _ => None,
    }
}

fn find_equal_string<'a>(conjunct: &'a Expression, attribute: &str) -> Option<Cow<'a, str>> {
    match find_keys(conjunct, attribute)? {
        [key] => convert_to_tenant(key),
        _ => None,
    }
}

impl Filter {
    /// Returns the [normalized](normalize_tenant) string that `attribute` has in every matching row, if an
    /// equality of the top-level conjunction says so.
    pub fn find_tenant(&self, attribute: &str) -> Option<Cow<'_, str>> {
        let mut conjuncts = self.get_conjuncts().iter();
        conjuncts.find_map(|conjunct| find_equal_string(conjunct, attribute))
    }

    /// Like [`find_tenant`](Self::find_tenant), for an `$in` of strings: each matching row has one of them.
    pub fn list_tenants(&self, attribute: &str) -> Option<Vec<Cow<'_, str>>> {
        self.get_conjuncts().iter().find_map(|conjunct| {
            let keys = find_keys(conjunct, attribute)?;
            keys.iter().map(convert_to_tenant).collect()
        })
    }

    /// Returns the filter of the equality that [`find_tenant`](Self::find_tenant) finds, and that of the
    /// conditions that a row of this tenant can fail. The latter [is empty](Self::is_empty) without any.
    pub fn split_tenant_equality(&self, attribute: &str) -> Option<(Self, Self)> {
        let mut conjuncts = self.get_conjuncts().iter();
        let equality =
            conjuncts.find(|conjunct| find_equal_string(conjunct, attribute).is_some())?;
        let others = (self.get_conjuncts().iter()).filter(|conjunct| *conjunct != equality);
        let remainder = crate::parser::join_all(others.cloned().collect());
        Some((Self::new(equality.clone()), Self::new(remainder)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_required_equality_with_one_string_selects_a_tenant() {
        for (json, expected) in [
            (r#"{"tenant":"a"}"#, Some("a")),
            (
                r#"{"$and":[{"size":1},{"tenant":{"$in":["a"]}}]}"#,
                Some("a"),
            ),
            (r#"{"tenant":{"$in":["a","b"]}}"#, None),
            (r#"{"$or":[{"tenant":"a"},{"size":1}]}"#, None),
            (r#"{"tenant":{"$ne":"a"}}"#, None),
            (r#"{"tenant":7,"team":"a"}"#, None),
        ] {
            let filter = Filter::parse(json).unwrap();
            assert_eq!(filter.find_tenant("tenant").as_deref(), expected, "{json}");
        }
    }

    #[test]
    fn spellings_that_a_filter_equates_are_one_tenant() {
        for spellings in [
            [
                "550e8400-e29b-41d4-a716-446655440000",
                "550E8400-E29B-41D4-A716-446655440000",
                "550e8400e29b41d4a716446655440000",
            ],
            [
                "2024-01-01T00:00:00Z",
                "2024-01-01T01:00:00+01:00",
                "2024-01-01T00:00:00.000Z",
            ],
        ] {
            let expected = normalize_tenant(spellings[0]);
            for spelling in spellings {
                let filter = Filter::parse(&format!(r#"{{"tenant":"{spelling}"}}"#)).unwrap();
                assert!(filter.matches(&format!(r#"{{"tenant":"{}"}}"#, spellings[0])));
                assert_eq!(normalize_tenant(spelling), expected);
                assert_eq!(filter.find_tenant("tenant").as_ref(), Some(&expected));
            }
        }
    }

    #[test]
    fn the_remainder_lacks_only_the_copies_of_the_equality() {
        let parse = |json| Filter::parse(json).unwrap();
        let split = |json| parse(json).split_tenant_equality("tenant").unwrap();
        assert!(split(r#"{"tenant":"a","tenant":"a"}"#).1.is_empty());
        let expected = (
            parse(r#"{"tenant":"a"}"#),
            parse(r#"{"size":1,"tenant":"b"}"#),
        );
        assert_eq!(split(r#"{"tenant":"a","size":1,"tenant":"b"}"#), expected);
    }
}
