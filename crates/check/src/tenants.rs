//! Tenants, which a history records as collections of their own.
//!
//! The tenants share one collection and all of their ids, but each must behave as if the others did not
//! exist. No two upserts have the same version, so the model of one tenant rejects any row of another, and
//! any effect of another's write.

use std::ops::Range;

use serde_json::Value;
use tidegate_core::RowKey;

use crate::rows::{Key, format_id};

/// The numbers that stand for the tenants in place of a collection. Theirs is named like the first.
pub const TENANTS: Range<u8> = 100..103;
/// The `tenant_attribute` of that collection.
pub const TENANT_ATTRIBUTE: &str = "tenant";
/// The first is a prefix of the second. Filters compare the third as a UUID.
const TENANT_NAMES: [&str; 3] = ["acme", "acme-é", "550e8400-e29b-41d4-a716-446655440000"];

/// Returns the tenant that `collection` stands for, if any.
pub fn get_tenant(collection: u8) -> Option<&'static str> {
    let index = collection.checked_sub(TENANTS.start)?;
    TENANT_NAMES.get(usize::from(index)).copied()
}

/// Returns the name of collection `number` in the run with `prefix`.
pub fn format_collection_name(prefix: &str, number: u8) -> String {
    format!(
        "{prefix}-{}",
        get_tenant(number).map_or(number, |_| TENANTS.start)
    )
}

/// Returns the hash by which a token names the row `key` of `collection`.
pub fn hash_row_id(collection: u8, key: Key) -> RowKey {
    RowKey::from_id(&match get_tenant(collection) {
        Some(tenant) => format!("{tenant}\0{}", format_id(key)),
        None => format_id(key),
    })
}

/// Gives the rows and hits in the `body` of a response the form that they have without tenants. Returns
/// `None` if one is not marked as a row of `tenant`. In a dump, the mark is a prefix of the id.
pub fn remove_tenant(body: &mut Value, tenant: &str, is_dump: bool) -> Option<()> {
    for result in iterate_elements(body, "results") {
        remove_tenant(result, tenant, is_dump)?;
    }
    for field in ["rows", "hits"] {
        for row in iterate_elements(body, field) {
            if is_dump {
                row["id"] = (row["id"]
                    .as_str()?
                    .strip_prefix(tenant)?
                    .strip_prefix('\0')?)
                .into();
            } else if row["tenant"] != tenant {
                return None;
            }
            if let Some(attributes) = row["attributes"].as_object_mut() {
                (attributes.remove(TENANT_ATTRIBUTE)).filter(|value| value == tenant)?;
            }
        }
    }
    Some(())
}

fn iterate_elements<'body>(
    body: &'body mut Value,
    field: &str,
) -> impl Iterator<Item = &'body mut Value> + use<'body> {
    (body.get_mut(field).and_then(Value::as_array_mut))
        .into_iter()
        .flatten()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_row_must_have_the_tenant_in_its_field_and_in_its_attributes() {
        for (field, attribute, is_accepted) in
            [("a", "a", true), ("b", "a", false), ("a", "b", false)]
        {
            let hit = json!({"id": "row-1", "tenant": field, "attributes": {"tenant": attribute}});
            let mut body = json!({"results": [{"hits": [hit]}]});
            assert_eq!(remove_tenant(&mut body, "a", false).is_some(), is_accepted);
        }
        for (id, expected) in [("a\0row-1", Some(())), ("ab\0row-1", None)] {
            let mut body = json!({"rows": [{"id": id, "attributes": {"tenant": "a"}}]});
            assert_eq!(remove_tenant(&mut body, "a", true), expected);
        }
    }
}
