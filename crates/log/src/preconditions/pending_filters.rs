//! Predicts whether a delete by filter that the leader has yet to apply removes a given row.
//!
//! The [history](super::deletions) learns the removed rows only at the apply. Until then, the filter
//! is tested on every version that the row can have before it.

use std::collections::HashSet;

use tidegate_core::Command;
use tidegate_core::command::Operation;
use tidegate_core::command::cost::{MAX_COMMAND_COST, ROW_COST};
use tidegate_core::command::staged::StagedAction;
use tidegate_filter::Filter;
use tidegate_store::TableView;

use super::deletions::{DeletionHistory, MatchBudget};

/// What one unapplied command does to some rows of a collection.
pub(super) struct PendingChange<'a> {
    filter: Option<Box<str>>,
    /// The attributes of the versions that it gives those rows, after its filter, if they are known.
    new_versions: Option<Vec<&'a str>>,
}

impl<'a> PendingChange<'a> {
    /// Returns the change of `command` to the rows `ids`, if it writes rows.
    pub(super) fn from_command(
        command: &Command<'a>,
        ids: &HashSet<&str>,
        history: &DeletionHistory,
    ) -> Option<Self> {
        match &command.operation {
            Operation::ChangeRows(changes) => {
                let has_update = changes.updates.iter().any(|row| ids.contains(row.id));
                let upserts = (changes.write.upserts.iter()).filter(|row| ids.contains(row.id));
                Some(Self {
                    filter: changes.delete_filter.map(Into::into),
                    new_versions: (!has_update)
                        .then(|| upserts.map(|row| row.attributes).collect()),
                })
            }
            Operation::Staged(staged) => {
                let StagedAction::Commit { part_count, .. } = staged.action else {
                    return None;
                };
                let parts = history.list_parts(staged.write_id, part_count);
                Some(Self {
                    filter: parts.iter().find_map(|part| part.filter.clone()),
                    new_versions: (!parts.iter().any(|part| part.has_new_versions)).then(Vec::new),
                })
            }
            _ => None,
        }
    }

    pub(super) fn has_filter(&self) -> bool {
        self.filter.is_some()
    }
}

/// Returns whether a filter in `changes`, which follow the state of `table` in this order, may remove
/// one of the rows `ids`. It reads no long string, and counts as a match what exceeds its budget.
pub(super) fn may_remove_rows(
    changes: &[PendingChange<'_>],
    table: Option<TableView<'_>>,
    ids: &HashSet<&str>,
) -> bool {
    let mut budget = MatchBudget::new(MAX_COMMAND_COST);
    let mut new_versions = Some(Vec::new());
    for change in changes {
        if let Some(json) = &change.filter {
            let (Some(filter), Some(versions)) = (budget.parse_filter(json), &new_versions) else {
                return true;
            };
            if (versions.iter()).any(|attributes: &&str| budget.may_match(&filter, attributes))
                || table.is_some_and(|table| may_match_stored_row(&filter, table, ids, &mut budget))
            {
                return true;
            }
        }
        match (&mut new_versions, &change.new_versions) {
            (Some(versions), Some(added)) => versions.extend(added),
            _ => new_versions = None,
        }
    }
    false
}

fn may_match_stored_row(
    filter: &Filter,
    table: TableView<'_>,
    ids: &HashSet<&str>,
    budget: &mut MatchBudget,
) -> bool {
    ids.iter().any(|id| {
        let row = table.find_by_id(id).and_then(|slot| table.get_row(slot));
        !budget.try_spend(ROW_COST)
            || row.is_some_and(|row| {
                row.attributes.is_read_by(filter)
                    || budget.may_match(filter, row.attributes.get_elided())
            })
    })
}
