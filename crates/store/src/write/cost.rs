//! Estimates the cost of a write that reads the rows that it changes.

use std::time::Duration;

use tidegate_core::command::RowChanges;
use tidegate_core::command::cost::{
    MAX_COMMAND_COST, ROW_COST, estimate_copy_cost, estimate_update_cost,
};
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_DIMENSION};
use tidegate_filter::Filter;

use super::prefetch_group;
use super::scope::iterate_changed_ids;
use crate::filter_matcher::estimate_match_cost;
use crate::table::TableWriter;
use crate::{Row, Snapshot};

/// Parsing a filter takes this many times as long as copying it.
const PARSE_COST_FACTOR: usize = 32;

pub(super) fn estimate_parse_cost(changes: &RowChanges<'_>) -> Duration {
    estimate_copy_cost(PARSE_COST_FACTOR * changes.get_filter_bytes())
}

/// Returns the bytes that an update of `row` copies.
pub(super) fn measure_row(row: Row<'_>) -> usize {
    row.vector.get_size_bytes() + row.attributes.get_size_bytes()
}

/// Returns the size of the live rows that `changes` updates.
pub(crate) fn measure_updated_rows(table: &TableWriter, changes: &RowChanges<'_>) -> usize {
    let updates = &changes.updates;
    let rows = updates.iter().enumerate().filter_map(|(index, update)| {
        prefetch_group(table, updates, index, |update| update.id);
        table.find_live_row(update.id)
    });
    rows.map(measure_row).sum()
}

impl Snapshot {
    /// Returns the size of the stored rows with `ids`.
    pub fn measure_rows(&self, collection: &str, ids: &[&str]) -> usize {
        let tables = self.find_table(collection).into_iter();
        tables
            .flat_map(|table| table.find_rows(ids))
            .map(measure_row)
            .sum()
    }

    /// Returns the cost of applying `changes` as one command, or `None` if it can exceed
    /// [`MAX_COMMAND_COST`]. An absent row counts as the largest, since the snapshot may be old.
    pub fn estimate_write_cost(
        &self,
        collection: &str,
        changes: &RowChanges<'_>,
    ) -> Option<Duration> {
        if changes.delete_filter.is_some() {
            return None;
        }
        let table = self.find_table(collection);
        let dimension = table.map_or(MAX_DIMENSION, |table| {
            table.get_collection().settings.dimension
        });
        let get_attribute_bytes = |id| {
            let row = table.and_then(|table| table.get_row(table.find_by_id(id)?));
            row.map_or(MAX_ATTRIBUTES_BYTES, |row| row.attributes.get_size_bytes())
        };
        let mut total = Duration::ZERO;
        let mut add_cost = |cost| {
            total += cost;
            (total <= MAX_COMMAND_COST).then_some(())
        };
        add_cost(changes.write.estimate_cost() + ROW_COST * changes.conditions.len() as u32)?;
        for update in &changes.updates {
            let attribute_bytes = get_attribute_bytes(update.id) + update.attributes.len();
            add_cost(estimate_update_cost(dimension, attribute_bytes))?;
        }
        if let Some(json) = changes.delete_if {
            add_cost(estimate_parse_cost(changes))?;
            let filter = Filter::parse(json).ok()?;
            for id in &changes.conditional_deletes {
                add_cost(2 * ROW_COST + estimate_match_cost(&filter, get_attribute_bytes(id)))?;
            }
        }
        if let Some(json) = changes.scope {
            let scope = Filter::parse(json).ok()?;
            let ids = iterate_changed_ids(changes);
            for id in ids.chain(changes.conditions.iter().map(|condition| condition.id)) {
                // Here an absent row is free, or else every batch of inserts would be staged.
                let row = table.and_then(|table| table.get_row(table.find_by_id(id)?));
                let attribute_bytes = row.map_or(0, |row| row.attributes.get_size_bytes());
                add_cost(ROW_COST + estimate_match_cost(&scope, attribute_bytes))?;
            }
        }
        Some(total)
    }
}
