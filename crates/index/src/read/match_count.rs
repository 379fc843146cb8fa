//! Decides whether a filter has too many matches to score them all.
//!
//! The number of candidates is only an upper bound: each condition of a conjunction can list half of
//! all rows, and a row is listed for each matching element of its array. So a sample is tested,
//! and the matches are counted if that is inconclusive.

use tidegate_core::preemption::yield_thread;
use tidegate_filter::Filter;
use tidegate_store::{Slot, TableView};

use crate::attribute::{Candidates, SCORED_ROWS_PER_HIT};

/// The chance that a sample takes a filter with few matches for one with many.
const MAX_ERROR_PROBABILITY: f64 = 1e-6;
/// Lengths are odd, so that a sample rarely follows a period of the rows.
const FIRST_SAMPLE_LENGTH: usize = 7;
/// A sample may always have this many rows.
const MIN_SAMPLE_LIMIT: usize = 128;
/// Testing a row costs as much as intersecting this many candidates in a bitmap.
const CANDIDATES_PER_SAMPLED_ROW: usize = 64;
/// A long filter takes microseconds a row.
const ROWS_PER_YIELD: usize = 16;

/// Returns the number of matches up to which a search for `k` hits scores them all.
pub(super) fn get_max_exact_match_count(k: usize) -> usize {
    2 * SCORED_ROWS_PER_HIT * k
}

/// Returns whether more than `limit` rows pass `filter`, which selects `candidates`. A cancelled read
/// may get either result.
pub(super) fn has_more_matches(
    table: TableView<'_>,
    filter: &Filter,
    candidates: &Candidates<'_>,
    limit: usize,
) -> bool {
    if has_conclusive_sample(table, filter, candidates, limit) {
        return true;
    }
    if yield_thread().is_err() {
        return false;
    }
    let match_count = match candidates.to_distinct_slots() {
        Some(slots) => iter_matches(table, filter, slots.iter())
            .take(limit + 1)
            .count(),
        None => iter_matches(table, filter, table.iter_slots())
            .take(limit + 1)
            .count(),
    };
    match_count > limit
}

/// Returns those of `slots` whose rows pass `filter`, until the read is cancelled.
fn iter_matches(
    table: TableView<'_>,
    filter: &Filter,
    slots: impl Iterator<Item = Slot>,
) -> impl Iterator<Item = Slot> {
    let slots = slots.enumerate().take_while(|(index, _)| {
        !(index + 1).is_multiple_of(ROWS_PER_YIELD) || yield_thread().is_ok()
    });
    let rows = table.read_matching_rows(slots.map(|(_, slot)| slot), Some(filter));
    rows.map(|(slot, _)| slot)
}

/// Returns whether a sample of `candidates` shows that more than `limit` rows pass `filter`.
fn has_conclusive_sample(
    table: TableView<'_>,
    filter: &Filter,
    candidates: &Candidates<'_>,
    limit: usize,
) -> bool {
    let is_unbounded = candidates.get_list_length() == usize::MAX;
    let population = match is_unbounded {
        true => table.get_slot_count() as usize,
        false => candidates.get_list_length(),
    };
    let max_fraction = (limit * candidates.count_max_repeats()) as f64 / population as f64;
    let max_length = MIN_SAMPLE_LIMIT.max(population / CANDIDATES_PER_SAMPLED_ROW);
    let lengths = std::iter::successors(Some(FIRST_SAMPLE_LENGTH), |length| Some(2 * length + 1));
    let is_conclusive = |length: usize| {
        let slots = match is_unbounded {
            true => Vec::from_iter(
                (0..length)
                    .map(|index| Slot::from_index((2 * index + 1) * population / (2 * length))),
            ),
            false => candidates.sample_slots(length),
        };
        let match_count = iter_matches(table, filter, slots.iter().copied()).count();
        bound_probability(match_count, slots.len(), max_fraction) <= MAX_ERROR_PROBABILITY
    };
    max_fraction < 1.0
        && lengths
            .take_while(|&length| length <= max_length)
            .any(is_conclusive)
}

/// Returns the Chernoff bound on the probability of at least `match_count` matches among `length`
/// rows, if `fraction` of all rows match.
fn bound_probability(match_count: usize, length: usize, fraction: f64) -> f64 {
    let observed = match_count as f64 / length as f64;
    if observed <= fraction {
        return 1.0;
    }
    let miss_count = (length - match_count) as f64;
    let log_ratio = match_count as f64 * (fraction / observed).ln()
        + miss_count * ((1.0 - fraction) / (1.0 - observed).max(f64::MIN_POSITIVE)).ln();
    log_ratio.exp()
}
