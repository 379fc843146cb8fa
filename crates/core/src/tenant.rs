//! The stored ids of a collection with a `tenant_attribute`.
//!
//! A stored id is the tenant, [`SEPARATOR`] and the caller's id. No tenant contains the separator, which
//! is the lowest character, so stored ids sort by tenant and then by id. The node that accepts a request
//! translates its ids. The log, the store, the indexes and tokens have only stored ids.

use std::fmt::Display;

use crate::limits::{MAX_TENANT_ATTRIBUTE_BYTES, MAX_TENANT_BYTES};
use crate::validation::{quote, validate_range};
use crate::{Error, Result};

/// Ends the tenant in a stored id.
pub const SEPARATOR: char = '\0';

/// Returns the stored id of the row `id` of `tenant`, which has passed [`validate_tenant`].
pub fn encode_id(tenant: &str, id: &str) -> String {
    debug_assert!(!tenant.contains(SEPARATOR));
    let mut stored_id = String::with_capacity(tenant.len() + 1 + id.len());
    stored_id.push_str(tenant);
    stored_id.push(SEPARATOR);
    stored_id.push_str(id);
    stored_id
}

/// Returns the tenant and the caller's id. Only an id of a collection without tenants can give `None`.
#[inline]
pub fn decode_id(stored_id: &str) -> Option<(&str, &str)> {
    stored_id.split_once(SEPARATOR)
}

/// Returns the caller's id, and its tenant if the collection `has_tenants`, for an error message.
pub fn quote_stored_id(stored_id: &str, has_tenants: bool) -> String {
    match decode_id(stored_id).filter(|_| has_tenants) {
        Some((tenant, id)) => format!("{} of tenant {}", quote(id), quote(tenant)),
        None => quote(stored_id),
    }
}

/// Checks the length of `tenant`, and that it has no [`SEPARATOR`].
pub fn validate_tenant(field: impl Display, tenant: &str) -> Result<()> {
    let length_field = format_args!("{field} length in bytes");
    validate_range(length_field, tenant.len(), 1, MAX_TENANT_BYTES)?;
    if tenant.contains(SEPARATOR) {
        return Err(Error::invalid_argument(format!(
            "{field} must not contain the character U+0000, got {}",
            quote(tenant)
        )));
    }
    Ok(())
}

/// Checks the `tenant_attribute` of a collection: a top-level name that a filter can test.
pub fn validate_tenant_attribute(name: &str) -> Result<()> {
    let field = "tenant_attribute length in bytes";
    validate_range(field, name.len(), 1, MAX_TENANT_ATTRIBUTE_BYTES)?;
    if name.starts_with('$') || name.contains('.') {
        return Err(Error::invalid_argument(format!(
            "tenant_attribute must be a top-level name without \".\" or a leading \"$\", got {}",
            quote(name)
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_ids_round_trip_and_sort_by_tenant_and_then_id() {
        let pairs = [
            ("a", "\0"),
            ("a", "\0b"),
            ("a", "z"),
            ("a\u{1}", "a"),
            ("ab", "a"),
            ("é", "a"),
        ];
        let stored_ids = pairs.map(|(tenant, id)| encode_id(tenant, id));
        assert!(stored_ids.is_sorted_by(|first, second| first < second));
        for (stored_id, expected) in stored_ids.iter().zip(pairs) {
            assert_eq!(decode_id(stored_id), Some(expected));
        }
    }

    #[test]
    fn a_tenant_is_not_empty_or_too_long_and_has_no_separator() {
        assert!(validate_tenant("tenant", &"a".repeat(MAX_TENANT_BYTES)).is_ok());
        for tenant in ["", "a\0b", &"a".repeat(MAX_TENANT_BYTES + 1)] {
            assert!(validate_tenant("tenant", tenant).is_err(), "{tenant:?}");
        }
    }
}
