//! Reads the stored rows of a write from the disk before it is applied.

use std::cell::LazyCell;

use tidegate_core::Command;
use tidegate_core::command::staged::StagedAction;
use tidegate_core::command::{Operation, RowChanges};
use tidegate_filter::Filter;

use crate::Snapshot;

impl Snapshot {
    /// Starts reading into the page cache what applying `command` will read. It can block.
    pub fn prefetch_command(&self, command: &Command<'_>) {
        let Some(table) = self.find_table(command.collection) else {
            return;
        };
        let prefetch_changes = |changes: &RowChanges<'_>| {
            let slots = changes
                .base
                .updates
                .iter()
                .filter_map(|update| table.find_by_id(update.id));
            for row in slots.filter_map(|slot| table.get_row(slot)) {
                row.vector.start_caching();
                row.attributes.start_caching();
            }
            let slots = changes
                .conditional_deletes
                .iter()
                .filter_map(|id| table.find_by_id(id));
            let rows = slots.filter_map(|slot| table.get_row(slot));
            let filter = LazyCell::new(|| Filter::parse(changes.delete_if?).ok());
            for row in rows.filter(|row| row.attributes.has_long_strings()) {
                if filter
                    .as_ref()
                    .is_some_and(|filter| row.attributes.is_read_by(filter))
                {
                    row.attributes.start_caching();
                }
            }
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
