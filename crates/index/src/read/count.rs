//! Counts the rows that pass a filter.
//!
//! The index only proposes slots, each once. Every counted row is tested at the watermark.

use std::ops::Range;

use tidegate_core::Result;
use tidegate_filter::Filter;
use tidegate_store::{Slot, TableView};

use super::ReadView;
use super::parallel::{visit_chunks, visit_chunks_in_parallel};
use crate::attribute::ColumnFilter;
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;

/// Fewer candidates are counted on the calling thread, and are not worth a column.
pub(super) const MIN_PARALLEL_COUNT: usize = 4_096;
/// How many slots ahead the timestamps are prefetched.
const PREFETCH_DISTANCE: usize = 32;

impl ReadView {
    /// Counts the rows that pass `filter`.
    pub fn count_rows(&self, filter: Option<&Filter>) -> Result<usize> {
        let table = self.get_table()?;
        let filter = filter.filter(|filter| !filter.is_empty());
        if let (None, Some(row_count)) = (filter, table.find_visible_row_count()) {
            return Ok(row_count);
        }
        let add_matches = |count: &mut usize, slots: Vec<Slot>| *count += slots.len();
        Ok(self.visit_matches(filter, false, add_matches)?.iter().sum())
    }

    /// Returns the slots of the rows that pass `filter`, in no particular order. Every text search with
    /// a scope needs them, so it trusts the columns.
    pub(super) fn list_matches(&self, filter: &Filter) -> Result<Vec<Slot>> {
        Ok(self
            .visit_matches(Some(filter), true, Vec::extend)?
            .concat())
    }

    /// Passes the slots of the rows that pass `filter` to `visit`, with the state of one thread, and
    /// returns the states. With `trusts_columns`, it skips the test of the rows that a column shows to pass.
    fn visit_matches<S: Default + Send>(
        &self,
        filter: Option<&Filter>,
        trusts_columns: bool,
        visit: impl Fn(&mut S, Vec<Slot>) + Sync,
    ) -> Result<Vec<S>> {
        let table = self.get_table()?;
        let reader = filter.and_then(|_| self.read_attributes());
        let mut count = Count {
            table,
            filter,
            candidates: None,
            doubtful_slots: None,
        };
        let mut max_count = table.get_slot_count() as usize;
        if let (Some(filter), Some(reader), Some(indexes)) = (filter, &reader, self.get_indexes()) {
            let candidates = reader.select(filter);
            max_count = max_count.min(candidates.get_max_count());
            count.candidates = candidates.to_slot_set();
            if trusts_columns && max_count >= MIN_PARALLEL_COUNT {
                let failures = reader.select_failures(filter);
                indexes
                    .attributes
                    .structure
                    .record_row_tests(&failures, table.get_collection().id);
                let tail = reader.get_tail().iter().copied().collect();
                count.doubtful_slots = Some((failures.create_column_filter(), tail));
            }
        }
        let slot_count = table.get_slot_count() as usize;
        if max_count < MIN_PARALLEL_COUNT {
            let (slots, mut state) = (count.list_candidates(0..slot_count as u32), S::default());
            visit_chunks(slots.len(), filter, |chunk| {
                visit(&mut state, count.select_matches(slots[chunk].to_vec()));
            })?;
            return Ok(vec![state]);
        }
        let visit_range = |state: &mut S, slots: Range<usize>| {
            let candidates = count.list_candidates(slots.start as u32..slots.end as u32);
            visit(state, count.select_matches(candidates));
        };
        Ok(visit_chunks_in_parallel(
            slot_count,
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
    candidates: Option<SlotSet>,
    /// Columns that pass the rows that can fail the filter, and the rows that the columns may lack.
    /// All other rows match, so their attributes need not be parsed.
    doubtful_slots: Option<(ColumnFilter<'a>, SlotSet)>,
}

impl Count<'_> {
    fn list_candidates(&self, range: Range<u32>) -> Vec<Slot> {
        match &self.candidates {
            Some(candidates) => candidates.list_range(range),
            None => range.map(Slot).collect(),
        }
    }

    fn select_matches(&self, mut slots: Vec<Slot>) -> Vec<Slot> {
        let Some(filter) = self.filter else {
            return self.select_visible_slots(&slots);
        };
        let mut certain_slots = Vec::new();
        if let Some((columns, tail)) = &self.doubtful_slots {
            let mut can_fail = vec![true; slots.len()];
            columns.test_slots(&slots, &mut can_fail);
            let mut can_fail = can_fail.into_iter();
            let is_certain =
                |slot: &mut Slot| can_fail.next() == Some(false) && !tail.contains(*slot);
            certain_slots = slots.extract_if(.., is_certain).collect();
        }
        let rows = self
            .table
            .read_matching_rows(slots.into_iter(), Some(filter));
        let mut matches = self.select_visible_slots(&certain_slots);
        matches.extend(rows.map(|(slot, _)| slot));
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

    #[test]
    fn a_count_includes_no_stale_or_duplicate_index_entry() {
        let row_count = 4 * MIN_PARALLEL_COUNT;
        let rows = Vec::from_iter(
            (0..row_count).map(|row| (row.to_string(), format!(r#"{{"group":{}}}"#, row % 4))),
        );
        let upserts = rows.iter().map(|row| Upsert::new(&row.0, &[1.0], &row.1));
        let commands = [
            Operation::CreateCollection(CollectionSettings::new(1, Metric::L2)),
            Operation::Write(Write {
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
        // Row 0 gets a second entry with a wrong value, and row 1 one with the right value.
        let entries = ["0", "1"].map(|id| (table.find_by_id(id).unwrap(), r#"{"group":1}"#));
        index.insert(index.build_batch(entries.into_iter()), (Timestamp(2), 0));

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
        assert_eq!(view.count_rows(Some(&filter)), Ok(row_count / 2));
    }
}
