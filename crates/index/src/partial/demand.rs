//! Counts how often each filter is used, to find those that deserve an index.

use std::hash::Hasher;
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHasher};
use tidegate_filter::Filter;

/// Counts start over after this time, or when this many filters are tracked.
const WINDOW: Duration = Duration::from_secs(60);
const MAX_TRACKED_FILTERS: usize = 8_192;
/// A filter needs this many uses, and one more for each [`ROWS_PER_USE`] matching rows. By then its
/// searches have cost about a third of what building the index costs.
const MIN_USE_COUNT: usize = 16;
const ROWS_PER_USE: usize = 500;

/// Returns the same value for filters that differ only in the operands of their comparisons.
pub(super) fn compute_shape(filter: &Filter) -> u64 {
    let mut hasher = FxHasher::default();
    filter.hash_shape(&mut hasher);
    hasher.finish()
}

/// Use counts by the shape of the filter and the logarithm of its match count. A collision only
/// builds an index early.
#[derive(Default)]
pub(super) struct Demand {
    use_counts: FxHashMap<(u64, u32), usize>,
    window_start: Option<Instant>,
}

impl Demand {
    /// Counts one use, and returns whether it completes the number that justifies an index.
    pub fn record_use(&mut self, filter: &Filter, match_count: usize, now: Instant) -> bool {
        if self.window_start.is_none_or(|start| now - start > WINDOW)
            || self.use_counts.len() >= MAX_TRACKED_FILTERS
        {
            self.use_counts.clear();
            self.window_start = Some(now);
        }
        let use_count = self
            .use_counts
            .entry((compute_shape(filter), match_count.max(1).ilog2()))
            .or_default();
        *use_count = (*use_count + 1) % (MIN_USE_COUNT + match_count / ROWS_PER_USE);
        *use_count == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_repeated_use_within_the_window_justifies_an_index() {
        let filter = Filter::parse(r#"{"team": 1}"#).unwrap();
        let (mut demand, start) = (Demand::default(), Instant::now());
        assert_eq!(
            (1..100).find(|_| demand.record_use(&filter, 5_000, start)),
            Some(26)
        );
        assert!(!(0..100).any(|step| demand.record_use(
            &filter,
            5_000,
            start + WINDOW / 10 * step
        )));
    }
}
