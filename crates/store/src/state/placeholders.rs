//! Logs the writes whose replay over a [placeholder](crate::verification) can have another result
//! than the one that their client got, because no [file](crate::first_results) has that.

use slab::Slab;
use tidegate_core::command::{Operation, RowChanges};
use tidegate_core::validation::quote;
use tidegate_core::{CollectionId, Command};
use tidegate_filter::Filter;

use super::State;
use crate::Row;
use crate::table::TableWriter;
use crate::write::iterate_ids;

#[derive(Default)]
pub(super) struct Placeholders {
    /// The rows that had a placeholder string at the first lookup. They are found by their content,
    /// because a checkpoint and a restart can interrupt the replay.
    rows: Option<Vec<(CollectionId, String)>>,
    /// The row on which the first uncertain write depended. Any later result can depend on that write.
    first_cause: Option<String>,
}

fn list_placeholder_rows(tables: &Slab<TableWriter>) -> Vec<(CollectionId, String)> {
    let rows = tables.iter().flat_map(|(_, table)| {
        let rows = table.iter_live_rows().filter(Row::has_placeholder_string);
        rows.map(|row| (table.collection.id, row.id.to_owned()))
    });
    rows.collect()
}

impl State {
    /// Returns whether a row had a placeholder string at the first call, which scans all rows.
    pub(super) fn has_placeholder_rows(&mut self) -> bool {
        let list_rows = || list_placeholder_rows(&self.tables);
        let rows = self.placeholders.rows.get_or_insert_with(list_rows);
        !rows.is_empty()
    }

    /// Logs `command`, which is about to apply, if its result can depend on a lost string.
    #[cold]
    pub(super) fn report_uncertain_write(&mut self, command: &Command<'_>) {
        let changes = match &command.operation {
            Operation::ChangeRows(changes) if !changes.is_plain() => changes,
            _ => return,
        };
        if !self.has_placeholder_rows() {
            return;
        }
        let ids = Vec::from_iter(
            iterate_ids(&changes.write)
                .chain(changes.updates.iter().map(|update| update.id))
                .chain(changes.conditional_deletes.iter().copied()),
        );
        let causes = match self.has_first_result() {
            true => Vec::new(),
            false => self.list_lost_inputs(command.collection, changes, &ids),
        };
        if self.placeholders.first_cause.is_none() {
            self.placeholders.first_cause = causes.first().cloned();
        }
        let cause = match &self.placeholders.first_cause {
            None => return,
            Some(row) if causes.is_empty() => {
                format!("follows one that depends on a lost string of {row}")
            }
            Some(_) => format!("depends on a lost string of {}", causes.join(", ")),
        };
        let result = match self.plan(command) {
            Ok(_) => "is applied".to_owned(),
            Err(error) => format!("is refused ({})", error.message),
        };
        tracing::error!(
            timestamp = %self.timestamp,
            request_id = command.request_id.map(|id| uuid::Uuid::from_bytes(id).to_string()),
            collection = command.collection,
            delete_filter = changes.delete_filter,
            ?ids,
            "a replayed write can differ from its first result: it {cause}, and {result}"
        );
    }

    /// Describes the rows with a placeholder string that `changes` updates or tests with a filter.
    /// It changes the rows `ids` of `collection`. An update can depend on the size of the string.
    fn list_lost_inputs(
        &self,
        collection: &str,
        changes: &RowChanges<'_>,
        ids: &[&str],
    ) -> Vec<String> {
        let changed_key = self.find_key(collection);
        let [delete_filter, delete_if, scope] =
            [changes.delete_filter, changes.delete_if, changes.scope]
                .map(|json| json.map(Filter::parse));
        let describe_input = |(collection_id, id): &(CollectionId, String)| {
            let (key, id) = (self.find_table_key(*collection_id)?, id.as_str());
            let table = &self.tables[key];
            let row = table
                .find_live_row(id)
                .filter(|row| row.has_placeholder_string())?;
            let is_read_by = |filter: &Option<Result<Filter, _>>| {
                filter.as_ref().is_some_and(|filter| {
                    filter
                        .as_ref()
                        .map_or(true, |filter| row.attributes.is_read_by(filter))
                })
            };
            let is_changed = changed_key == Some(key);
            let is_in_scope_test = (is_changed && ids.contains(&id))
                || changes
                    .conditions
                    .iter()
                    .any(|condition| condition.id == id);
            let is_input = (is_in_scope_test && is_read_by(&scope))
                || (is_changed
                    && (is_read_by(&delete_filter)
                        || changes.updates.iter().any(|update| update.id == id)
                        || (changes.conditional_deletes.contains(&id) && is_read_by(&delete_if))));
            is_input.then(|| {
                format!(
                    "row {} of collection {}",
                    table.collection.quote_id(id),
                    quote(&table.collection.name)
                )
            })
        };
        self.placeholders
            .rows
            .iter()
            .flatten()
            .filter_map(describe_input)
            .collect()
    }
}
