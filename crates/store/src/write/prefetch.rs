//! Reads the stored rows of a write from the disk before it is applied.

use std::cell::LazyCell;

use tidegate_core::Command;
use tidegate_core::command::staged::StagedAction;
use tidegate_core::command::{Operation, RowChanges};
use tidegate_filter::Filter;

use super::update::keeps_long_string;
use crate::disk::{DamagedRow, StoredBytes, run_cached_read, run_disk_read};
use crate::{Snapshot, TableView};

#[derive(Clone, Copy, PartialEq)]
enum FieldSelection {
    All,
    /// Omits the long strings without which the write can apply. Finding those parses each row.
    Required,
}

/// Passes the fields that the updates and the conditional deletes of `changes` read to `visit`.
fn visit_read_fields(
    table: TableView<'_>,
    changes: &RowChanges<'_>,
    selection: FieldSelection,
    visit: fn(StoredBytes<'_>),
) {
    let find_row = |id| table.get_row(table.find_by_id(id)?);
    let updates = changes.updates.iter();
    for (update, row) in updates.filter_map(|update| Some((update, find_row(update.id)?))) {
        visit(row.vector.get_stored_bytes());
        if let Some(bytes) = row.attributes.get_long_bytes()
            && (selection == FieldSelection::All || keeps_long_string(row, update))
        {
            visit(bytes);
        }
    }
    let filter = LazyCell::new(|| Filter::parse(changes.delete_if?).ok());
    let deletes = changes.conditional_deletes.iter();
    for row in deletes.filter_map(|id| find_row(id)) {
        if let Some(bytes) = row.attributes.get_long_bytes()
            && let Some(filter) = &*filter
            && row.attributes.is_read_by(filter)
            && (selection == FieldSelection::All
                || filter.match_elided(row.attributes.get_elided()).is_none())
        {
            visit(bytes);
        }
    }
}

impl Snapshot {
    /// Returns whether all records that `changes` reads are cached and intact. It does not block.
    pub fn has_cached_intact_rows(&self, collection: &str, changes: &RowChanges<'_>) -> bool {
        let read_rows = || self.read_changed_rows(collection, changes, FieldSelection::All);
        run_cached_read(read_rows) == Ok(Some(()))
    }

    fn read_changed_rows(
        &self,
        collection: &str,
        changes: &RowChanges<'_>,
        selection: FieldSelection,
    ) {
        if let Some(table) = self.find_table(collection) {
            visit_read_fields(table, changes, selection, |bytes| bytes.visit(|_| ()));
        }
    }

    /// Fails if an update or a conditional delete of `changes` needs a damaged record. It can block.
    pub fn verify_changed_rows(
        &self,
        collection: &str,
        changes: &RowChanges<'_>,
    ) -> Result<(), DamagedRow> {
        // The reads then overlap, and the apply finds their pages in the cache.
        if let Some(table) = self.find_table(collection) {
            visit_read_fields(table, changes, FieldSelection::All, |bytes| {
                bytes.start_caching()
            });
        }
        run_disk_read(|| self.read_changed_rows(collection, changes, FieldSelection::Required))
            .map(drop)
    }

    /// Starts reading into the page cache what applying `command` will read. It can block.
    pub fn prefetch_command(&self, command: &Command<'_>) {
        let Some(table) = self.find_table(command.collection) else {
            return;
        };
        let prefetch_changes = |changes: &RowChanges<'_>| {
            visit_read_fields(table, changes, FieldSelection::All, |bytes| {
                bytes.start_caching()
            })
        };
        match &command.operation {
            Operation::ChangeRows(changes) => prefetch_changes(changes),
            Operation::Staged(staged) => {
                if let StagedAction::AddPart { part, .. } = staged.action {
                    RowChanges::decode_part(part)
                        .iter()
                        .for_each(prefetch_changes);
                }
            }
            _ => {}
        }
    }
}
