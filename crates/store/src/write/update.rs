//! Computes the new version of a row whose attributes are updated.

use std::borrow::Cow;
use std::collections::BTreeMap;

use serde_json::value::RawValue;
use tidegate_core::command::{AttributeUpdate, Upsert};
use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::validation::{quote, validate_range};
use tidegate_core::{ClusterVersion, Error, ErrorCode, Result};
use tidegate_filter::elision::restore_long_strings;
use tidegate_filter::json::JsonText;

use super::WriteFilters;
use crate::damage::restore_from_peers;
use crate::disk::{DamagedRow, try_optional_read};
use crate::table::{StagedSlot, TableWriter};
use crate::{Collection, Row};

/// Returns the attributes of `row` after `update`, which is refused if the write deletes the row.
pub(super) fn compute_attributes(
    collection: &Collection,
    index: usize,
    update: &AttributeUpdate<'_>,
    row: Option<Row<'_>>,
    filters: &WriteFilters,
) -> Result<String> {
    let create_error = |cause: &str| {
        let message = format!(
            "updates[{index}].id names row {}, which {cause}",
            collection.quote_id(update.id)
        );
        Error::new(ErrorCode::FailedPrecondition, message)
    };
    let row = row.ok_or_else(|| create_error("does not exist"))?;
    if filters
        .get_update_filter()
        .is_some_and(|matcher| matcher.matches_in_any_scope(row))
    {
        return Err(create_error("delete_filter deletes"));
    }
    let merge = |stored: &str| merge_attributes(stored, update.attributes, filters.version);
    let attributes = match try_optional_read(|| row.attributes.read()) {
        Ok(stored) => merge(&stored),
        // The peers have applied the update, and kept only the long strings that it does not replace.
        Err(DamagedRow) => merge(row.attributes.get_elided())
            .and_then(|elided| restore_from_peers(collection.id, &row, &elided))
            .or_else(|| merge(&row.attributes.read())),
    };
    let attributes = attributes.ok_or_else(|| {
        let text = quote(update.attributes);
        Error::invalid_argument(format!(
            "updates[{index}].attributes must be a JSON object, got {text}"
        ))
    })?;
    validate_range(
        format_args!("updates[{index}].attributes size in bytes after the update"),
        attributes.len(),
        0,
        MAX_ATTRIBUTES_BYTES,
    )?;
    Ok(attributes)
}

/// Returns whether `row` keeps one of its long strings after `update`.
pub(super) fn keeps_long_string(row: Row<'_>, update: &AttributeUpdate<'_>) -> bool {
    let elided = row.attributes.get_elided();
    merge_attributes(elided, update.attributes, ClusterVersion::CURRENT)
        .is_some_and(|merged| restore_long_strings(&merged, "").is_none())
}

/// Stages a version of the live row `id` that has its vector and `attributes`.
pub(super) fn stage_update(table: &mut TableWriter, id: &str, attributes: &str) -> StagedSlot {
    let row = table.find_live_row(id).expect("the update was checked");
    let (vector, vector_type) = (&row.vector.read_bytes().into_owned(), row.vector.get_type());
    table.stage_row(Upsert {
        id,
        vector,
        vector_type,
        attributes,
    })
}

/// Values keep their text, so numbers are not rounded.
fn merge_attributes(attributes: &str, changes: &str, version: ClusterVersion) -> Option<String> {
    let mut object = split_object(attributes, version)?;
    for (key, value) in split_object(changes, version)? {
        match value {
            "null" => object.remove(&key),
            _ => object.insert(key, value),
        };
    }
    let mut json = Vec::with_capacity(attributes.len() + changes.len());
    json.push(b'{');
    for (index, (key, value)) in object.into_iter().enumerate() {
        json.extend((index > 0).then_some(b','));
        serde_json::to_writer(&mut json, &key).ok()?;
        json.push(b':');
        json.extend(value.as_bytes());
    }
    json.push(b'}');
    String::from_utf8(json).ok()
}

/// Returns the members of an object. Version 1 refuses the key that `serde_json` reserves.
fn split_object(json: &str, version: ClusterVersion) -> Option<BTreeMap<Cow<'_, str>, &str>> {
    if version == ClusterVersion::V1 {
        let members: BTreeMap<Cow<'_, str>, &RawValue> = serde_json::from_str(json).ok()?;
        return Some(
            members
                .into_iter()
                .map(|(key, value)| (key, value.get()))
                .collect(),
        );
    }
    let members = JsonText::new(json).iter_members()?;
    Some(members.map(|(key, value)| (key, value.as_str())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merging_keeps_long_integers_and_keys_that_serde_json_reserves() {
        let attributes = r#"{"$serde_json::private::RawValue":1,"a":{"$serde_json::private::RawValue":2},"b":18446744073709551617,"c":3}"#;
        let merged = merge_attributes(attributes, r#"{"c":null}"#, ClusterVersion::V2).unwrap();
        assert_eq!(merge_attributes(attributes, "{}", ClusterVersion::V1), None);
        assert_eq!(merged, attributes.replace(r#","c":3"#, ""));
    }
}
