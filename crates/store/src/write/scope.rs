//! Keeps a write with a scope from naming stored rows outside of it.

use std::time::Duration;

use tidegate_core::command::RowChanges;
use tidegate_core::{Error, ErrorCode, Result};

use super::iterate_ids;
use super::preparation::{Preparation, find_current};
use crate::Row;
use crate::filter_matcher::FilterMatcher;
use crate::table::TableWriter;

/// Returns the ids of the rows that a write changes, in the order in which its parts have them.
pub(super) fn iterate_changed_ids<'a>(
    changes: &'a RowChanges<'_>,
) -> impl Iterator<Item = &'a str> {
    iterate_ids(&changes.write)
        .chain(changes.conditional_deletes.iter().copied())
        .chain(changes.updates.iter().map(|update| update.id))
}

/// Returns `PERMISSION_DENIED` if one of `ids` is that of a row outside of `scope`.
pub(super) fn check_changed_rows<'a>(
    table: &TableWriter,
    ids: impl Iterator<Item = &'a str>,
    scope: &FilterMatcher,
    preparation: &Preparation,
) -> Result<()> {
    for (index, id) in ids.enumerate() {
        let row = table.find_live_row(id);
        if find_current(&preparation.scope_results, index, row) != Some(&true) {
            check_row(table, row, Some(scope))?;
        }
    }
    Ok(())
}

/// Returns `PERMISSION_DENIED` if `row` exists and is outside of `scope`.
pub(super) fn check_row(
    table: &TableWriter,
    row: Option<Row<'_>>,
    scope: Option<&FilterMatcher>,
) -> Result<()> {
    match row.zip(scope) {
        Some((row, scope)) if !scope.matches(row, &mut Duration::default()) => {
            let message = format!(
                "id {} names a row outside the scope of the API key, or changes one that other scopes share",
                table.collection.quote_id(row.id)
            );
            Err(Error::new(ErrorCode::PermissionDenied, message))
        }
        _ => Ok(()),
    }
}
