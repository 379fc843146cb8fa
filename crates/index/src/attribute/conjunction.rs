//! Applies the other conditions of a conjunction to the rows of its most selective one.
//!
//! [Columns](super::column) reject most other rows. Beyond that, a condition is either left to the
//! reranker, which scores a row before it can reject it, or turned into a bitmap. The bitmap is built once the rows that it would have rejected have cost as much,
//! so the total is at most about twice that of the better choice.

use tidegate_store::Slot;

use super::code_scan::ScanFilter;
use super::{ColumnFilter, Selection};
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;
use crate::vector_index::Reranker;

/// Scoring and rejecting a row costs as much as setting this many bits.
const BITS_PER_SCORED_ROW: f32 = 120.0;
/// Allocating a bitmap costs as much as setting one in this many of its bits.
const SLOTS_PER_ALLOCATION_BIT: usize = 256;
/// A condition can exclude the rows near the query, however many others it keeps.
const MIN_REJECTED_FRACTION: f32 = 0.1;
/// Bounds the candidates that a scan keeps untested.
pub(crate) const MIN_PASS_FRACTION: f32 = 0.01;

pub(super) struct ConjunctionFilter<'a> {
    /// The conditions without a bitmap, the most selective first.
    conditions: &'a [Selection<'a>],
    columns: ColumnFilter<'a>,
    allowed_slots: Option<SlotSet>,
    pass_fraction: f32,
    row_count: usize,
    /// The rows scored since the last bitmap was built.
    scored_count: usize,
}

impl<'a> ConjunctionFilter<'a> {
    /// `row_count` is the number of rows that `conditions` are drawn from.
    pub fn new(conditions: &'a [Selection<'a>], row_count: usize) -> Self {
        let columns = ColumnFilter::new(conditions);
        Self {
            conditions,
            pass_fraction: columns.estimate_fraction(),
            columns,
            allowed_slots: None,
            row_count,
            scored_count: 0,
        }
    }

    /// Builds the bitmaps that pay for themselves in finding `match_count` rows that pass all
    /// conditions among `list_length` rows.
    pub fn expect_matches(&mut self, match_count: usize, list_length: usize) {
        let fractions = self
            .conditions
            .iter()
            .map(|condition| condition.estimate_fraction(self.row_count));
        let tested_count =
            (match_count as f32 / fractions.product::<f32>()).min(list_length as f32);
        self.expect_rows((tested_count * self.pass_fraction) as usize);
    }

    /// Builds the bitmaps that pay for themselves if `count` more rows are about to be scored.
    fn expect_rows(&mut self, count: usize) {
        let mut count = (self.scored_count + count) as f32;
        while let [condition, later_conditions @ ..] = self.conditions {
            let fraction = condition.estimate_fraction(self.row_count);
            let bit_count = condition.get_list_length() + self.row_count / SLOTS_PER_ALLOCATION_BIT;
            let rejected_count = count * (1.0 - fraction).max(MIN_REJECTED_FRACTION);
            if rejected_count * BITS_PER_SCORED_ROW < bit_count as f32 {
                return;
            }
            let mut slots = SlotSet::with_capacity(self.row_count);
            condition.collect_into(&mut slots);
            if let Some(allowed_slots) = &self.allowed_slots {
                slots.intersect_with(allowed_slots);
            }
            (self.allowed_slots, self.conditions) = (Some(slots), later_conditions);
            self.pass_fraction *= fraction;
            (self.scored_count, count) = (0, count * fraction);
        }
    }

    /// Drops the `slots` that a column or a bitmap excludes, for a caller that is about to score the rest.
    pub fn retain(&mut self, slots: &mut Vec<Slot>) {
        self.columns.retain_slots(slots);
        self.expect_rows(slots.len());
        if let Some(allowed_slots) = &self.allowed_slots {
            allowed_slots.retain_slots(slots);
        }
        self.scored_count += slots.len();
    }
}

impl ScanFilter for ConjunctionFilter<'_> {
    #[inline]
    fn get_pass_fraction(&self) -> f32 {
        self.pass_fraction.max(MIN_PASS_FRACTION)
    }

    fn submit(&mut self, slots: &mut Vec<Slot>, reranker: &mut dyn Reranker) {
        self.retain(slots);
        reranker.rerank(slots);
    }
}

impl SlotFilter for ConjunctionFilter<'_> {
    fn test_slots(&self, slots: &[Slot], results: &mut [bool]) {
        self.columns.test_slots(slots, results);
        if let Some(allowed_slots) = &self.allowed_slots {
            allowed_slots.test_slots(slots, results);
        }
    }
}
