//! Reads the stored rows of a write from the disk before it is applied.

use std::cell::LazyCell;

use tidegate_core::Command;
use tidegate_core::command::staged::StagedAction;
use tidegate_core::command::{Operation, RowChanges};
use tidegate_filter::Filter;

use crate::disk::{DamagedRow, StoredBytes, run_cached_read, run_disk_read};
use crate::{Snapshot, TableView};

/// Passes the fields that the updates and the conditional deletes of `changes` read to `visit`.
fn visit_read_fields(table: TableView<'_>, changes: &RowChanges<'_>, visit: fn(StoredBytes<'_>)) {
    let find_row = |id| table.get_row(table.find_by_id(id)?);
    let updates = changes.base.updates.iter();
    for row in updates.filter_map(|update| find_row(update.id)) {
        visit(row.vector.get_stored_bytes());
        row.attributes.get_long_bytes().into_iter().for_each(visit);
    }
    let filter = LazyCell::new(|| Filter::parse(changes.delete_if?).ok());
    let deletes = changes.conditional_deletes.iter();
    for row in deletes.filter_map(|id| find_row(id)) {
        if let Some(bytes) = row.attributes.get_long_bytes()
            && (filter.as_ref()).is_some_and(|filter| row.attributes.is_read_by(filter))
        {
            visit(bytes);
        }
    }
}

impl Snapshot {
    /// Returns whether [`Self::verify_changed_rows`] succeeds without a wait for the disk.
    pub fn has_cached_intact_rows(&self, collection: &str, changes: &RowChanges<'_>) -> bool {
        run_cached_read(|| self.read_changed_rows(collection, changes)) == Ok(Some(()))
    }

    fn read_changed_rows(&self, collection: &str, changes: &RowChanges<'_>) {
        if let Some(table) = self.find_table(collection) {
            visit_read_fields(table, changes, |bytes| bytes.visit(|_| ()));
        }
    }

    /// Fails if an update or a conditional delete of `changes` needs a damaged record. It can block.
    pub fn verify_changed_rows(
        &self,
        collection: &str,
        changes: &RowChanges<'_>,
    ) -> Result<(), DamagedRow> {
        run_disk_read(|| self.read_changed_rows(collection, changes)).map(drop)
    }

    /// Starts reading into the page cache what applying `command` will read. It can block.
    pub fn prefetch_command(&self, command: &Command<'_>) {
        let Some(table) = self.find_table(command.collection) else {
            return;
        };
        let prefetch_changes = |changes: &RowChanges<'_>| {
            visit_read_fields(table, changes, |bytes| bytes.start_caching())
        };
        match &command.operation {
            Operation::ChangeRows { changes, .. }
            | Operation::BoundedChangeRows { changes, .. } => prefetch_changes(changes),
            Operation::Staged(staged) | Operation::BoundedStaged { staged, .. } => {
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
