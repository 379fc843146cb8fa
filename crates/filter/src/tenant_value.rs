//! Checks a tenant, and finds or sets it in the attributes of a row.

use std::borrow::Cow;
use std::fmt::Display;

use tidegate_core::tenant::validate_tenant;
use tidegate_core::validation::quote;
use tidegate_core::{Error, Result};

use crate::json::JsonText;
use crate::{DateTime, normalize_tenant};

/// Returns the spelling that `tenant`, the value of `field`, has in stored ids.
pub fn parse_tenant(field: impl Display, tenant: &str) -> Result<Cow<'_, str>> {
    validate_tenant(&field, tenant)?;
    if DateTime::parse(tenant.as_bytes()).is_some() {
        return Err(Error::invalid_argument(format!(
            "{field} must not be a date-time, which filters compare by the time that it denotes, got {}",
            quote(tenant)
        )));
    }
    Ok(normalize_tenant(tenant))
}

/// Returns the [parsed](parse_tenant) tenant in `attributes`, the value of `field`.
pub fn read_tenant(field: impl Display, attributes: &str, attribute: &str) -> Result<String> {
    let value = JsonText::new(attributes).find_member(attribute);
    let Some(spelling) = value.and_then(JsonText::to_string) else {
        return Err(Error::invalid_argument(format!(
            "{field} must have a string as tenant_attribute {} unless a tenant is given, got {}",
            quote(attribute),
            value.map_or("none".to_owned(), |value| quote(value.as_str()))
        )));
    };
    parse_tenant(format_args!("{field}.{attribute}"), &spelling).map(Into::into)
}

/// Returns the canonical `attributes`, which lack `name`, with `tenant` as that member.
pub fn insert_tenant(attributes: &str, name: &str, tenant: &str) -> String {
    let members = JsonText::new(attributes).iter_members();
    let earlier_members = (members.into_iter().flatten()).take_while(|(other, _)| **other < *name);
    let offset = earlier_members.last().map_or(1, |(_, value)| {
        value.as_str().as_bytes().as_ptr_range().end.addr() - attributes.as_ptr().addr()
    });
    let (head, tail) = attributes.split_at(offset);
    let [name, value] = [name, tenant].map(|text| serde_json::Value::from(text).to_string());
    match (head, tail) {
        ("{", "}") => [head, &name, ":", &value, tail].concat(),
        ("{", _) => [head, &name, ":", &value, ",", tail].concat(),
        _ => [head, ",", &name, ":", &value, tail].concat(),
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::validation::normalize_attributes;

    use super::*;

    #[test]
    fn attributes_stay_canonical_when_the_tenant_is_inserted() {
        for json in [
            "{}",
            r#"{"a":1}"#,
            r#"{"z":[1,{"t":2}]}"#,
            r#"{"a":{"z":"}"},"s\"":"é","u":null}"#,
        ] {
            let (name, value) = ("t\n", "é\"\\\u{1}\u{7f}/");
            let attributes = insert_tenant(json, name, value);
            assert_eq!(
                normalize_attributes("row", &attributes).unwrap(),
                attributes
            );
            let mut expected: serde_json::Value = serde_json::from_str(json).unwrap();
            expected[name] = value.into();
            assert_eq!(serde_json::from_str(&attributes).ok(), Some(expected));
        }
    }
}
