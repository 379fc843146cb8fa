//! Counts the rows that pass a filter.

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
        Ok(self.visit_matches(filter, add_matches)?.iter().sum())
    }

    /// Returns the slots of the rows that pass `filter`, in no particular order.
    pub(super) fn list_matches(&self, filter: &Filter) -> Result<Vec<Slot>> {
        Ok(self.visit_matches(Some(filter), Vec::extend)?.concat())
    }

    /// Passes the slots of the rows that pass `filter` to `visit`, with the state of one thread, and
    /// returns the states.
    fn visit_matches<S: Default + Send>(
        &self,
        filter: Option<&Filter>,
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
