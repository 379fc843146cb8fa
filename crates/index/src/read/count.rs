//! Counts the rows that pass a filter.
//!
//! The index only proposes slots, each once. A count tests its rows at the watermark until it has spent
//! [`TEST_BUDGET_NANOSECONDS`], and then only those that the columns do not show to pass.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};

use rustc_hash::FxHashSet;
use tidegate_core::Result;
use tidegate_filter::Filter;
use tidegate_store::{Slot, TableView};

use super::ReadView;
use super::parallel::{visit_chunks, visit_chunks_in_parallel};
use crate::attribute::ColumnFilter;
use crate::slot_filter::SlotFilter;
use crate::slot_set::DistinctSlots;

/// Fewer candidates are counted on the calling thread, and are not worth a column.
pub(super) const MIN_PARALLEL_COUNT: usize = 4_096;
/// Fewer candidates of a scope are listed on the calling thread. The bulk threads are rate-limited, so a
/// tenant's searches would queue for them.
const MIN_PARALLEL_SCOPE_COUNT: usize = 65_536;
/// How many slots ahead the timestamps are prefetched.
const PREFETCH_DISTANCE: usize = 32;
/// The estimated time for which a count tests matching rows before it trusts the columns.
const TEST_BUDGET_NANOSECONDS: usize = 20_000_000;
/// The estimated time to load a row, in addition to the cost of the filter.
const ROW_LOAD_NANOSECONDS: usize = 200;

impl ReadView {
    /// Counts the rows that pass `filter`.
    pub fn count_rows(&self, filter: Option<&Filter>) -> Result<usize> {
        let table = self.get_table()?;
        let filter = filter.filter(|filter| !filter.is_empty());
        if let (None, Some(row_count)) = (filter, table.find_visible_row_count()) {
            return Ok(row_count);
        }
        let add_matches = |count: &mut usize, slots: Vec<Slot>| *count += slots.len();
        let counts = self.visit_matches(
            filter,
            TEST_BUDGET_NANOSECONDS,
            MIN_PARALLEL_COUNT,
            add_matches,
        )?;
        Ok(counts.iter().sum())
    }

    /// Returns the slots of the rows that pass `filter`, in no particular order. Every text search with
    /// a scope needs them, so it trusts the columns.
    pub(super) fn list_matches(&self, filter: &Filter) -> Result<Vec<Slot>> {
        Ok(self
            .visit_matches(Some(filter), 0, MIN_PARALLEL_SCOPE_COUNT, Vec::extend)?
            .concat())
    }

    /// Passes the slots of the rows that pass `filter` to `visit`, with the state of one thread, and
    /// returns the states. After tests of matching rows have cost `budget_nanoseconds`, it skips the test
    /// of the rows that a column shows to pass.
    fn visit_matches<S: Default + Send>(
        &self,
        filter: Option<&Filter>,
        budget_nanoseconds: usize,
        min_parallel_count: usize,
        visit: impl Fn(&mut S, Vec<Slot>) + Sync,
    ) -> Result<Vec<S>> {
        let table = self.get_table()?;
        let reader = filter.and_then(|_| self.read_attributes());
        let mut count = Count {
            table,
            filter,
            candidates: None,
            doubtful_slots: None,
            budget_nanoseconds,
            spent_nanoseconds: AtomicUsize::new(0),
        };
        let mut max_count = table.get_slot_count() as usize;
        if let (Some(filter), Some(reader), Some(indexes)) = (filter, &reader, self.get_indexes()) {
            let candidates = reader.select(filter);
            max_count = max_count.min(candidates.get_max_count());
            count.candidates = candidates.to_distinct_slots();
            if max_count >= MIN_PARALLEL_COUNT {
                let failures = reader.select_failures(filter);
                indexes
                    .attributes
                    .structure
                    .record_row_tests(&failures, table.get_collection().id);
                let tail = reader.get_tail().iter().copied().collect();
                count.doubtful_slots = Some((failures.create_column_filter(), tail));
            }
        }
        let position_count = (count.candidates.as_ref()).map_or(
            table.get_slot_count() as usize,
            DistinctSlots::count_positions,
        );
        if max_count < min_parallel_count {
            let (slots, mut state) = (count.list_candidates(0..position_count), S::default());
            visit_chunks(slots.len(), filter, |chunk| {
                visit(&mut state, count.select_matches(slots[chunk].to_vec()));
            })?;
            return Ok(vec![state]);
        }
        let visit_range = |state: &mut S, positions: Range<usize>| {
            visit(
                state,
                count.select_matches(count.list_candidates(positions)),
            );
        };
        Ok(visit_chunks_in_parallel(
            position_count,
            filter,
            S::default,
            visit_range,
        )?)
    }
}

struct Count<'a> {
    table: TableView<'a>,
    filter: Option<&'a Filter>,
    /// A superset of the matching rows, if there is one.
    candidates: Option<DistinctSlots>,
    /// Columns that pass the rows that can fail the filter, and the rows that the columns may lack.
    /// All other rows match, so their attributes need not be parsed.
    doubtful_slots: Option<(ColumnFilter<'a>, FxHashSet<Slot>)>,
    /// `doubtful_slots` is ignored while `spent_nanoseconds` is less.
    budget_nanoseconds: usize,
    /// The estimated cost of the tests that rows have passed.
    spent_nanoseconds: AtomicUsize,
}

impl Count<'_> {
    fn list_candidates(&self, positions: Range<usize>) -> Vec<Slot> {
        match &self.candidates {
            Some(candidates) => candidates.list_positions(positions),
            None => positions.map(Slot::from_index).collect(),
        }
    }

    fn select_matches(&self, mut slots: Vec<Slot>) -> Vec<Slot> {
        let Some(filter) = self.filter else {
            return self.select_visible_slots(&slots);
        };
        let mut certain_slots = Vec::new();
        if let Some((columns, tail)) = &self.doubtful_slots
            && self.spent_nanoseconds.load(Ordering::Relaxed) >= self.budget_nanoseconds
        {
            let mut can_fail = vec![true; slots.len()];
            columns.test_slots(&slots, &mut can_fail);
            let mut can_fail = can_fail.into_iter();
            let is_certain =
                |slot: &mut Slot| can_fail.next() == Some(false) && !tail.contains(slot);
            certain_slots = slots.extract_if(.., is_certain).collect();
        }
        let rows = self
            .table
            .read_matching_rows(slots.into_iter(), Some(filter));
        let mut matches = self.select_visible_slots(&certain_slots);
        let mut cost = 0;
        for (slot, row) in rows {
            cost +=
                ROW_LOAD_NANOSECONDS + filter.estimate_row_cost(row.attributes.get_size_bytes());
            matches.push(slot);
        }
        self.spent_nanoseconds.fetch_add(cost, Ordering::Relaxed);
        matches
    }

    fn select_visible_slots(&self, slots: &[Slot]) -> Vec<Slot> {
        let mut upcoming = slots.iter().skip(PREFETCH_DISTANCE);
        let is_visible = |&&slot: &&Slot| {
            upcoming
                .next()
                .inspect(|&&slot| self.table.prefetch_version(slot));
            self.table.is_visible(slot)
        };
        let mut visible_slots = Vec::with_capacity(slots.len());
        visible_slots.extend(slots.iter().filter(is_visible));
        visible_slots
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
    use tidegate_store::Store;

    use super::*;
    use crate::IndexSet;
    use crate::collection::CollectionIndexes;
    use crate::context::{EngineContext, EngineOptions};

    const ROW_COUNT: usize = 4 * MIN_PARALLEL_COUNT;

    /// Counts with a filter that half of the rows pass. Each row has `padding_bytes` of further
    /// attributes, and the rows of `stale_ids` have a second index entry that passes.
    fn count_with_stale_entries(padding_bytes: usize, stale_ids: &[String]) -> usize {
        let padding = "x".repeat(padding_bytes);
        let format_row = |row: usize| format!(r#"{{"group":{},"padding":"{padding}"}}"#, row % 4);
        let rows = Vec::from_iter((0..ROW_COUNT).map(|row| (row.to_string(), format_row(row))));
        let upserts = rows.iter().map(|row| Upsert::new(&row.0, &[1.0], &row.1));
        let commands = [
            Operation::from_settings(CollectionSettings::new(1, Metric::L2)),
            Operation::from_write(Write {
                upserts: upserts.collect(),
                ..Write::default()
            }),
        ]
        .map(|operation| {
            let command = Command {
                request_id: None,
                collection: "rows",
                operation,
            };
            command.encode()
        });
        let (store, mut writer) = Store::open_in_memory();
        writer.apply_batch(Timestamp(1), &commands);
        let snapshot = store.pin_latest();
        let table = snapshot.find_table("rows").unwrap();

        let context = EngineContext::new(EngineOptions::default(), "".into(), Default::default());
        let (context, collection) = (Arc::new(context), table.get_collection());
        let indexes = CollectionIndexes::new(&context, collection, Timestamp::ZERO, None, None);
        let indexes = Arc::new(indexes);
        let attributes = &indexes.attributes.structure;
        let index = &attributes.index;
        let entries = (table.read_rows(table.scan_slots()))
            .map(|(slot, row)| (slot, row.attributes.get_elided()));
        index.insert(index.build_batch(entries), (Timestamp(1), 0));
        let entries = stale_ids
            .iter()
            .map(|id| (table.find_by_id(id).unwrap(), r#"{"group":1}"#));
        index.insert(index.build_batch(entries), (Timestamp(2), 0));

        let view = ReadView {
            snapshot: store.pin_latest(),
            collection_name: "rows".into(),
            required_indexes: IndexSet::empty(),
            indexes: Some(Arc::clone(&indexes)),
            usable_indexes: IndexSet::ATTRIBUTES,
            exact_scan_bytes: 0,
        };
        let filter = Filter::parse(r#"{"$not":{"group":{"$in":[0,2]}}}"#).unwrap();
        let reader = view.read_attributes().unwrap();
        (0..100).for_each(|_| attributes.record_row_tests(&reader.select(&filter), collection.id));
        assert!(index.update_columns());
        view.count_rows(Some(&filter)).unwrap()
    }

    #[test]
    fn a_count_includes_no_stale_or_duplicate_index_entry() {
        // The second entry of row 0 has a wrong value, and that of row 1 the right value.
        let stale_ids = ["0", "1"].map(String::from);
        assert_eq!(count_with_stale_entries(0, &stale_ids), ROW_COUNT / 2);
    }

    #[test]
    fn a_count_uses_columns_only_beyond_its_test_budget() {
        // A row with a stale entry is counted only if its test is skipped.
        let stale_ids = Vec::from_iter((0..ROW_COUNT).step_by(4).map(|row| row.to_string()));
        assert_eq!(count_with_stale_entries(1_000, &stale_ids), ROW_COUNT / 2);
        assert!(count_with_stale_entries(5_000, &stale_ids) > ROW_COUNT / 2);
    }
}
