//! Columns: one byte for each slot that names the *bucket*, a range of terms, of the row's value.
//!
//! Postings list the rows of a value. A column answers the opposite question, whether one row can
//! pass a condition, with a single read from an array that is small enough to stay in the cache.
//! A row has one bucket, so all arrays share one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering};

use tidegate_kernels::AlignedBuffer;
use tidegate_store::Slot;

use super::codes::CodedRun;
use super::field_query::FieldQuery;
use super::run::Run;
use super::selection::Postings;
use super::term::{self, FieldId, Term};

/// The bucket of a slot beyond the column. It passes every test.
const UNKNOWN_BUCKET: u8 = 0;
/// The bucket of a row that lacks the field.
const MISSING_BUCKET: u8 = 1;
const ARRAY_BUCKET: u8 = 2;
const FIRST_VALUE_BUCKET: usize = 3;
const BUCKET_COUNT: usize = 256;
/// The terms sampled for each boundary.
const SAMPLES_PER_BUCKET: usize = 16;
/// A column is rebuilt once the rows inserted since its build are one in this many of its slots.
/// New timestamps all fall into the last bucket, and new slots must fit.
const INSERTED_ROW_RATIO: usize = 16;
const MIN_SPARE_SLOT_COUNT: usize = 1_024;

/// The buckets of one field. The inserting thread keeps it current while searches read it.
pub(super) struct Column {
    pub field: FieldId,
    /// The least term of each bucket but the first, in ascending order.
    boundaries: Vec<Term>,
    /// The estimated share of rows in each bucket.
    row_fractions: [f64; BUCKET_COUNT],
    buckets: AlignedBuffer<AtomicU8>,
    /// The rows that can be inserted before a rebuild is due.
    remaining_row_count: AtomicUsize,
}

impl Column {
    /// Builds the column of `field` from `runs`, oldest first, with buckets of about equal size.
    pub fn build(field: FieldId, runs: &[Arc<CodedRun>]) -> Self {
        let iter_row_slots = || {
            runs.iter()
                .flat_map(|run| Postings::from_rows(&run.run).get_slots())
        };
        let slot_count = iter_row_slots()
            .max()
            .map_or(0, |&slot| slot.to_index() + 1);
        let spare_slot_count = MIN_SPARE_SLOT_COUNT.max(slot_count / INSERTED_ROW_RATIO);
        let mut column = Self {
            field,
            boundaries: choose_boundaries(field, runs),
            row_fractions: [0.0; BUCKET_COUNT],
            buckets: AlignedBuffer::new(slot_count + 2 * spare_slot_count),
            remaining_row_count: AtomicUsize::new(0),
        };
        runs.iter().for_each(|run| column.insert(&run.run));
        column.remaining_row_count = AtomicUsize::new(spare_slot_count);
        let row_fraction = 1.0 / iter_row_slots().count() as f64;
        for &slot in iter_row_slots() {
            let bucket = column.buckets[slot.to_index()].load(Ordering::Relaxed);
            column.row_fractions[usize::from(bucket)] += row_fraction;
        }
        column
    }

    /// Sets the buckets of the rows of `run`, which is newer than all runs so far. Searches must not
    /// rely on those buckets before this returns.
    pub fn insert(&self, run: &Run) {
        let row_slots = Postings::from_rows(run).get_slots();
        self.set_bucket(row_slots, MISSING_BUCKET);
        let array_terms = term::get_terms_with_prefix(&term::get_element_field(self.field));
        let array_slots = &run.get_all_slots()[run.find_postings(&array_terms)];
        self.set_bucket(array_slots, ARRAY_BUCKET);
        let field_terms = term::get_terms_with_prefix(&self.field);
        let (mut start, end) = (
            run.find_term(&field_terms.start),
            run.find_term(&field_terms.end),
        );
        while start < end {
            let index = self.find_bucket_index(run.get_term(start));
            let next_start = self
                .boundaries
                .get(index)
                .map_or(end, |term| run.find_term(term));
            let slots = &run.get_all_slots()[run.get_postings(start..next_start)];
            self.set_bucket(slots, (FIRST_VALUE_BUCKET + index) as u8);
            start = next_start;
        }
        let count = self.remaining_row_count.load(Ordering::Relaxed);
        self.remaining_row_count
            .store(count.saturating_sub(row_slots.len()), Ordering::Relaxed);
    }

    fn set_bucket(&self, slots: &[Slot], bucket: u8) {
        let buckets = &self.buckets[..];
        for byte in slots
            .iter()
            .filter_map(|&slot| buckets.get(slot.to_index()))
        {
            byte.store(bucket, Ordering::Relaxed);
        }
    }

    pub fn is_rebuild_due(&self) -> bool {
        self.remaining_row_count.load(Ordering::Relaxed) == 0
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.buckets.len() + size_of_val(&self.boundaries[..])
    }

    /// Returns a test that passes every row of `query`, which is on the field or on its arrays.
    pub fn create_test(&self, query: &FieldQuery) -> ColumnTest<'_> {
        let mut is_allowed = [false; BUCKET_COUNT];
        is_allowed[usize::from(UNKNOWN_BUCKET)] = true;
        is_allowed[usize::from(MISSING_BUCKET)] = query.includes_missing;
        let is_array_query = query.field != self.field;
        is_allowed[usize::from(ARRAY_BUCKET)] = is_array_query;
        for range in query
            .ranges
            .iter()
            .filter(|range| !is_array_query && !range.is_empty())
        {
            let last_index = self.boundaries.partition_point(|term| *term < range.end);
            is_allowed[FIRST_VALUE_BUCKET..][self.find_bucket_index(&range.start)..=last_index]
                .fill(true);
        }
        let fractions = self.row_fractions.iter().zip(is_allowed);
        ColumnTest {
            pass_fraction: fractions
                .filter_map(|(fraction, is_allowed)| is_allowed.then_some(fraction))
                .sum::<f64>() as f32,
            buckets: &self.buckets,
            is_allowed,
        }
    }

    /// Returns the bucket of `slot`, or `None` if it is beyond the column.
    pub fn get_bucket(&self, slot: Slot) -> Option<u8> {
        Some(self.buckets.get(slot.to_index())?.load(Ordering::Relaxed))
    }

    /// Returns the bucket that `term` alone gives a row. A row has the highest among its terms.
    pub fn find_term_bucket(&self, term: &[u8]) -> u8 {
        if term.starts_with(&self.field) {
            (FIRST_VALUE_BUCKET + self.find_bucket_index(term)) as u8
        } else if term.starts_with(&term::get_element_field(self.field)) {
            ARRAY_BUCKET
        } else {
            MISSING_BUCKET
        }
    }

    fn find_bucket_index(&self, term: &[u8]) -> usize {
        self.boundaries
            .partition_point(|boundary| &boundary[..] <= term)
    }
}

/// A condition on one column.
pub(super) struct ColumnTest<'a> {
    /// The estimated share of rows that pass.
    pub pass_fraction: f32,
    buckets: &'a [AtomicU8],
    is_allowed: [bool; BUCKET_COUNT],
}

impl ColumnTest<'_> {
    /// Returns `false` only if the row in `slot` fails the condition.
    #[inline]
    pub fn can_pass(&self, slot: Slot) -> bool {
        let byte = self.buckets.get(slot.to_index());
        self.is_allowed
            [usize::from(byte.map_or(UNKNOWN_BUCKET, |byte| byte.load(Ordering::Relaxed)))]
    }
}

/// Returns quantiles of the terms of `field`. A term that spans several gets a bucket of its own,
/// so that its negation excludes its rows.
fn choose_boundaries(field: FieldId, runs: &[Arc<CodedRun>]) -> Vec<Term> {
    const VALUE_BUCKET_COUNT: usize = BUCKET_COUNT - FIRST_VALUE_BUCKET;
    let posting_count: usize = runs.iter().map(|run| run.find_postings(field).len()).sum();
    let step = posting_count
        .div_ceil(SAMPLES_PER_BUCKET * VALUE_BUCKET_COUNT)
        .max(1);
    let mut samples: Vec<&[u8]> = runs
        .iter()
        .flat_map(|run| {
            let postings = run.find_postings(field).skip(step / 2).step_by(step);
            postings.map(|posting| run.run.find_term_of_posting(posting))
        })
        .collect();
    samples.sort_unstable();
    let quantiles: Vec<_> = (1..VALUE_BUCKET_COUNT)
        .filter_map(|index| samples.get(index * samples.len() / VALUE_BUCKET_COUNT))
        .collect();
    let mut boundaries: Vec<Term> = Vec::new();
    for repeats in quantiles.chunk_by(|left, right| left == right) {
        boundaries.push(Term::from_slice(repeats[0]));
        if repeats.len() > 1 {
            boundaries.push(repeats[0].iter().copied().chain([0]).collect());
        }
    }
    boundaries
}
