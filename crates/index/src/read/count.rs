//! Counts the rows that pass a filter.

use std::ops::Range;

use tidegate_core::Result;
use tidegate_filter::Filter;
use tidegate_store::TableView;

use super::ReadView;
use super::parallel::{visit_chunks, visit_chunks_in_parallel};
use crate::attribute::ColumnFilter;
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;

/// Fewer candidates are counted on the calling thread, and are not worth a column.
const MIN_PARALLEL_COUNT: usize = 4_096;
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
                (indexes.attributes.structure)
                    .record_row_tests(&failures, table.get_collection().id);
                let tail = reader.get_tail().iter().copied().collect();
                count.doubtful_slots = Some((failures.create_column_filter(), tail));
            }
        }
        let slot_count = table.get_slot_count() as usize;
        let add_matches = |match_count: &mut usize, slots: Range<usize>| {
            *match_count +=
                count.count_matches(count.list_candidates(slots.start as u32..slots.end as u32));
        };
        if max_count < MIN_PARALLEL_COUNT {
            let slots = count.list_candidates(0..slot_count as u32);
            let mut match_count = 0;
            visit_chunks(slots.len(), |chunk| {
                match_count += count.count_matches(slots[chunk].to_vec());
            })?;
            return Ok(match_count);
        }
        Ok(visit_chunks_in_parallel(slot_count, || 0, add_matches)?
            .iter()
            .sum())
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
    fn list_candidates(&self, range: Range<u32>) -> Vec<u32> {
        match &self.candidates {
            Some(candidates) => candidates.list_range(range),
            None => range.collect(),
        }
    }

    fn count_matches(&self, mut slots: Vec<u32>) -> usize {
        let Some(filter) = self.filter else {
            return self.count_visible_rows(&slots);
        };
        let mut certain_slots = Vec::new();
        if let Some((columns, tail)) = &self.doubtful_slots {
            let mut can_fail = vec![true; slots.len()];
            columns.test_slots(&slots, &mut can_fail);
            let mut can_fail = can_fail.into_iter();
            let is_certain =
                |slot: &mut u32| can_fail.next() == Some(false) && !tail.contains(*slot);
            certain_slots = slots.extract_if(.., is_certain).collect();
        }
        let rows = self.table.read_rows(slots.into_iter());
        rows.filter(|(_, row)| filter.matches(row.attributes))
            .count()
            + self.count_visible_rows(&certain_slots)
    }

    fn count_visible_rows(&self, slots: &[u32]) -> usize {
        let mut upcoming = slots.iter().skip(PREFETCH_DISTANCE);
        let is_visible = |&&slot: &&u32| {
            upcoming
                .next()
                .inspect(|&&slot| self.table.prefetch_version(slot));
            self.table.is_visible(slot)
        };
        slots.iter().filter(is_visible).count()
    }
}
