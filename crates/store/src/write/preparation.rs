//! Does the work of a staged write ahead of its commit, in steps of bounded cost.
//!
//! A preparation is a cache on one replica. The commit uses each result only if the row version from
//! which it was computed is still live, and computes whatever is missing, so replicas agree
//! however far each has come.

use std::sync::Arc;
use std::time::Duration;

use tidegate_core::command::cost::{MAX_COMMAND_COST, ROW_COST, estimate_update_cost};
use tidegate_core::command::{AttributeUpdate, RowChanges, StagingProgress, Upsert};
use tidegate_core::{ClusterVersion, Result, Timestamp};
use tidegate_filter::estimate_parsed_bytes;

use super::cost::{estimate_parse_cost, measure_row};
use super::parse_job::ParseJob;
use super::scope::iterate_changed_ids;
use super::update::{compute_attributes, stage_update};
use super::{WriteFilters, validate_upsert};
use crate::cluster_version::decode_part;
use crate::filter_matcher::{FilterMatcher, estimate_match_cost};
use crate::pins::PinRegistry;
use crate::table::{FilterScan, StagedSlot, TableWriter};
use crate::{Row, Slot};

/// A value that was computed from the row version with `commit_timestamp`.
pub(super) struct Derived<T> {
    commit_timestamp: Timestamp,
    pub value: T,
}

/// Returns the value at `index` if it was computed from `row`.
pub(super) fn find_current<'a, T>(
    values: &'a [Option<Derived<T>>],
    index: usize,
    row: Option<Row<'_>>,
) -> Option<&'a T> {
    let derived = values.get(index)?.as_ref()?;
    (derived.commit_timestamp == row?.commit_timestamp).then_some(&derived.value)
}

/// Returns whether the row `id` passes `matcher`, if it exists.
fn test_row(
    table: &TableWriter,
    id: &str,
    matcher: &FilterMatcher,
    budget: &mut Duration,
) -> Option<Derived<bool>> {
    *budget = budget.saturating_sub(ROW_COST);
    table.find_live_row(id).map(|row| Derived {
        commit_timestamp: row.commit_timestamp,
        value: matcher.matches(row, budget),
    })
}

/// Each list has the results for a prefix of the write's list, with `None` where a check failed.
#[derive(Default)]
pub(crate) struct Preparation {
    pub(super) filters: Option<Arc<WriteFilters>>,
    pub(super) scan: Option<FilterScan>,
    pub(super) upserts: Vec<Option<StagedSlot>>,
    /// Whether each row passes `delete_if`.
    pub(super) deletes: Vec<Option<Derived<bool>>>,
    pub(super) updates: Vec<Option<Derived<StagedSlot>>>,
    /// Whether each row that the write changes is in its scope.
    pub(super) scope_results: Vec<Option<Derived<bool>>>,
    /// The size of the row versions from which `updates` were computed.
    pub updated_row_bytes: usize,
    /// Parses filters that are too long for one step.
    parser: Option<Arc<ParseJob>>,
    /// The memory of `delete_filter` and `delete_if`, from the start of their parsing.
    filter_bytes: usize,
    /// The position of the next row to prepare.
    part_index: usize,
    row_index: usize,
    /// The length of `scope_results` before that part.
    scope_offset: usize,
}

impl Preparation {
    pub fn has_updates(&self) -> bool {
        !self.updates.is_empty()
    }

    /// Returns the memory of the filters and of the scan, which the size of the write does not bound.
    pub fn get_filter_memory_bytes(&self) -> usize {
        self.filter_bytes + self.scan.as_ref().map_or(0, FilterScan::get_memory_bytes)
    }

    /// Returns the filters of `changes`, which a commit with this preparation then uses.
    pub fn get_or_parse_filters(
        &mut self,
        changes: &RowChanges<'_>,
        version: ClusterVersion,
    ) -> Result<Arc<WriteFilters>> {
        let filters = match self.filters.take() {
            Some(filters) => filters,
            None => Arc::new(WriteFilters::parse(changes, version)?),
        };
        Ok(Arc::clone(self.filters.insert(filters)))
    }

    pub fn discard_filters(&mut self) {
        self.filters = None;
    }

    /// Must receive the slots that each batch inserts into the table.
    pub fn record_insertions(&mut self, slots: &[Slot]) {
        if let Some(scan) = &mut self.scan {
            scan.add_slots(slots);
        }
    }

    /// Continues until `budget` is spent, or at the first update unless `may_update`.
    pub fn run_step(
        &mut self,
        table: &mut TableWriter,
        parts: &[Arc<[u8]>],
        version: ClusterVersion,
        mut budget: Duration,
        may_update: bool,
        registry: &PinRegistry,
    ) -> Result<StagingProgress> {
        let step_budget = budget;
        let Some(filters) = self.poll_filters(&parts[0], version)? else {
            return Ok(StagingProgress::Blocked);
        };
        while let Some(part) = parts.get(self.part_index) {
            let part = decode_part(part);
            let (upserts, deletes) = (&part.write.upserts, &part.conditional_deletes);
            if let Some(scope) = &filters.write_scope {
                let tested_count = self.scope_results.len() - self.scope_offset;
                for id in iterate_changed_ids(&part).skip(tested_count) {
                    if budget.is_zero() {
                        return Ok(StagingProgress::Incomplete);
                    }
                    self.scope_results
                        .push(test_row(table, id, scope, &mut budget));
                }
            }
            loop {
                if budget.is_zero() {
                    return Ok(StagingProgress::Incomplete);
                }
                let index = self.row_index;
                if let Some(&upsert) = upserts.get(index) {
                    self.prepare_upsert(table, upsert, &mut budget);
                } else if let Some(id) = deletes.get(index - upserts.len()) {
                    self.prepare_delete(table, id, &filters, &mut budget);
                } else if let Some(update) = part.updates.get(index - upserts.len() - deletes.len())
                {
                    if !may_update {
                        return Ok(StagingProgress::Blocked);
                    }
                    self.prepare_update(table, update, &filters, &mut budget);
                } else {
                    break;
                }
                self.row_index += 1;
            }
            (self.part_index, self.row_index) = (self.part_index + 1, 0);
            self.scope_offset = self.scope_results.len();
        }
        if let Some(matcher) = &filters.delete_filter {
            let start_scan = || FilterScan::start(table, matcher, step_budget, registry);
            let scan = self.scan.get_or_insert_with(start_scan);
            scan.retry_indexes(table, matcher, step_budget, registry);
            scan.test_slots(table, matcher, &mut budget);
        }
        Ok(if budget.is_zero() {
            StagingProgress::Incomplete
        } else {
            StagingProgress::Complete
        })
    }

    /// Returns the filters in `first_part`, or `None` while another thread parses them.
    fn poll_filters(
        &mut self,
        first_part: &Arc<[u8]>,
        version: ClusterVersion,
    ) -> Result<Option<Arc<WriteFilters>>> {
        if let Some(parser) = &self.parser {
            self.filters = parser.get_result().transpose()?;
        } else if self.filters.is_none() {
            let part = decode_part(first_part);
            let texts = part.delete_filter.into_iter().chain(part.delete_if);
            self.filter_bytes = texts.map(estimate_parsed_bytes).sum();
            if estimate_parse_cost(&part) <= MAX_COMMAND_COST / 16 {
                self.filters = Some(Arc::new(WriteFilters::parse(&part, version)?));
            } else {
                // If no thread can start, the next step tries again.
                self.parser = ParseJob::start(Arc::clone(first_part), version);
            }
        }
        Ok(self.filters.clone())
    }

    fn prepare_upsert(
        &mut self,
        table: &mut TableWriter,
        upsert: Upsert<'_>,
        budget: &mut Duration,
    ) {
        let validation = validate_upsert(self.upserts.len(), &upsert, &table.collection);
        self.upserts
            .push(validation.ok().map(|()| table.stage_row(upsert)));
        *budget = budget.saturating_sub(upsert.estimate_cost());
    }

    fn prepare_delete(
        &mut self,
        table: &TableWriter,
        id: &str,
        filters: &WriteFilters,
        budget: &mut Duration,
    ) {
        if let Some(matcher) = &filters.delete_if {
            self.deletes.push(test_row(table, id, matcher, budget));
        }
    }

    fn prepare_update(
        &mut self,
        table: &mut TableWriter,
        update: &AttributeUpdate<'_>,
        filters: &WriteFilters,
        budget: &mut Duration,
    ) {
        let row = table.find_live_row(update.id);
        self.updated_row_bytes += row.map_or(0, measure_row);
        let row_bytes = row.map_or(0, |row| row.attributes.get_size_bytes());
        let filter = filters.get_update_filter();
        let dimension = table.collection.settings.dimension;
        let cost = estimate_update_cost(dimension, row_bytes + update.attributes.len())
            + filter.map_or(Duration::ZERO, |matcher| {
                estimate_match_cost(matcher.get_filter(), row_bytes)
            });
        *budget = budget.saturating_sub(cost);
        let attributes =
            compute_attributes(&table.collection, self.updates.len(), update, row, filters).ok();
        let version = row.map(|row| row.commit_timestamp).zip(attributes);
        self.updates
            .push(version.map(|(commit_timestamp, attributes)| Derived {
                commit_timestamp,
                value: stage_update(table, update.id, &attributes),
            }));
    }

    /// Returns the staged slots that no commit has used.
    pub fn into_slots(self) -> impl Iterator<Item = StagedSlot> {
        let updates = self.updates.into_iter().flatten();
        self.upserts
            .into_iter()
            .flatten()
            .chain(updates.map(|derived| derived.value))
    }
}
