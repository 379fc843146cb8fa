//! Decides which buckets to drop when the clock may jump, from cluster version 2 on.
//!
//! A clock that is set back returns to times whose ids may have been dropped. The indexes of all
//! dropped buckets are therefore kept, as ranges, and an id in one is refused forever. That alone
//! makes writes at-most-once. The other rules keep the correct time out of those ranges.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, Timestamp};

use super::clock::WallClock;
use super::{BUCKET_SHIFT, Bucket, MAX_REMEMBERED_LEAD_MS, WINDOW_MS, get_first_bucket_index};

/// Buckets are dropped once in 2^10 ms.
const EXPIRY_INTERVAL_SHIFT: u32 = 10;
/// The most entries to keep outside the windows, for a clock that may return to them: 48 MiB.
const MAX_RESERVE_ENTRY_COUNT: usize = if cfg!(test) { 1 << 12 } else { 1 << 21 };
/// The memory of an empty bucket, as a number of entries.
const BUCKET_OVERHEAD_ENTRY_COUNT: usize = 8;
const MAX_DROPPED_RANGE_COUNT: usize = if cfg!(test) { 16 } else { 1024 };

type Buckets = BTreeMap<u64, Bucket>;

/// Replicated state. Its layout is part of the stored format.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub(super) clock: WallClock,
    /// Until this time, old buckets stay, because the last jump ahead may yet be corrected.
    suspended_until_ms: u64,
    /// Ascending, disjoint ranges that cover every dropped bucket and no stored one.
    dropped_ranges: Vec<Range<u64>>,
}

impl Expiry {
    /// Takes over from the rule of cluster version 1, which has last dropped buckets at `timestamp`.
    pub(super) fn new(timestamp: Timestamp, buckets: &mut Buckets) -> Self {
        let first_index = get_first_bucket_index(timestamp.to_unix_millis());
        *buckets = buckets.split_off(&first_index);
        Self {
            clock: WallClock {
                unix_millis: timestamp.to_unix_millis(),
            },
            suspended_until_ms: 0,
            dropped_ranges: std::iter::once(0..first_index).collect(),
        }
    }

    #[inline]
    pub fn is_dropped(&self, bucket_index: u64) -> bool {
        self.dropped_ranges
            .get(self.find_range_index(bucket_index))
            .is_some_and(|range| range.contains(&bucket_index))
    }

    #[inline]
    fn find_range_index(&self, bucket_index: u64) -> usize {
        self.dropped_ranges
            .partition_point(|range| range.end <= bucket_index)
    }

    /// Calls [`WallClock::record_proposal`], and drops the buckets that are due.
    pub(super) fn record_proposal(
        &mut self,
        proposed: Timestamp,
        applied: Timestamp,
        version: ClusterVersion,
        buckets: &mut Buckets,
    ) -> Timestamp {
        let previous_ms = self.clock.unix_millis;
        let timestamp = self.clock.record_proposal(proposed, applied, version);
        let now_ms = self.clock.unix_millis;
        // By then the correct time has passed every id that was stored before the jump.
        let latest_ms = now_ms + MAX_REMEMBERED_LEAD_MS;
        self.suspended_until_ms = self.suspended_until_ms.min(latest_ms);
        if now_ms > previous_ms + WINDOW_MS / 2 && previous_ms > 0 {
            self.suspended_until_ms = latest_ms;
        }
        if now_ms >> EXPIRY_INTERVAL_SHIFT != previous_ms >> EXPIRY_INTERVAL_SHIFT {
            self.drop_buckets(timestamp.to_unix_millis(), buckets);
            self.merge_ranges(timestamp.to_unix_millis(), buckets);
        }
        timestamp
    }

    /// Keeps the windows of the clock and of `commit_ms`, which is never behind the clock, and the
    /// newest of the other buckets.
    fn drop_buckets(&mut self, commit_ms: u64, buckets: &mut Buckets) {
        let now_ms = self.clock.unix_millis;
        let first_index = get_first_bucket_index(now_ms);
        let end_index = ((now_ms + MAX_REMEMBERED_LEAD_MS) >> BUCKET_SHIFT) + 1;
        let between_windows = end_index..get_first_bucket_index(commit_ms).max(end_index);
        let is_suspended = now_ms < self.suspended_until_ms;
        let mut entry_count = 0;
        let reserve = buckets
            .range(..first_index)
            .chain(buckets.range(between_windows));
        let excess = reserve.rev().skip_while(|&(&index, bucket)| {
            entry_count += bucket.count_entries() + BUCKET_OVERHEAD_ENTRY_COUNT;
            entry_count <= MAX_RESERVE_ENTRY_COUNT && (is_suspended || index >= first_index)
        });
        let excess_indexes = Vec::from_iter(excess.map(|(&index, _)| index));
        for index in excess_indexes {
            buckets.remove(&index);
            self.dropped_ranges.push(index..index + 1);
        }
        self.dropped_ranges.sort_by_key(|range| range.start);
    }

    /// Closes the shortest gaps between ranges, except those with a bucket or a current time.
    fn merge_ranges(&mut self, commit_ms: u64, buckets: &Buckets) {
        let ranges = &mut self.dropped_ranges;
        let excess_count = ranges.len().saturating_sub(MAX_DROPPED_RANGE_COUNT);
        let current_indexes = [self.clock.unix_millis, commit_ms].map(|ms| ms >> BUCKET_SHIFT);
        let mut gaps = Vec::from_iter(
            ranges
                .array_windows()
                .map(|[low, high]| low.end..high.start),
        );
        gaps.sort_by_key(|gap| gap.end - gap.start);
        let unused_gaps = gaps.into_iter().filter(|gap| {
            !current_indexes.iter().any(|index| gap.contains(index))
                && buckets.range(gap.clone()).next().is_none()
        });
        let closed_gaps = unused_gaps
            .enumerate()
            .take_while(|(rank, gap)| *rank < excess_count || gap.is_empty());
        let closed_ends = BTreeSet::from_iter(closed_gaps.map(|(_, gap)| gap.end));
        ranges.dedup_by(|high, low| {
            let is_closed = closed_ends.contains(&high.start);
            if is_closed {
                low.end = high.end;
            }
            is_closed
        });
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn random_jumps_keep_memory_bounded_and_every_dropped_bucket_refused() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut buckets, mut applied) = (Buckets::new(), Timestamp::ZERO);
        let mut expiry = Expiry::new(applied, &mut buckets);
        let (mut offset_ms, mut used_indexes) = (0, Vec::new());
        for true_ms in (1_800_000_000_000u64..).step_by(1000).take(30_000) {
            if random.random_ratio(1, 1000) {
                offset_ms = random.random_range(-100_000_000..100_000_000);
            }
            let now_ms = true_ms.saturating_add_signed(offset_ms);
            let proposed = Timestamp::from_unix_millis(now_ms);
            applied = applied.max(expiry.record_proposal(
                proposed,
                applied,
                ClusterVersion::CURRENT,
                &mut buckets,
            ));
            for index in [now_ms, applied.to_unix_millis()].map(|ms| ms >> BUCKET_SHIFT) {
                if !expiry.is_dropped(index) {
                    buckets.entry(index).or_default();
                    used_indexes.push(index);
                }
            }
            assert!(!expiry.is_dropped(applied.to_unix_millis() >> BUCKET_SHIFT));
            let windows = [now_ms, applied.to_unix_millis()].map(|ms| {
                let first_index = get_first_bucket_index(ms - (1 << EXPIRY_INTERVAL_SHIFT));
                first_index..=(ms + MAX_REMEMBERED_LEAD_MS) >> BUCKET_SHIFT
            });
            let reserve = buckets
                .keys()
                .filter(|index| !windows.iter().any(|window| window.contains(index)));
            assert!(reserve.count() <= MAX_RESERVE_ENTRY_COUNT / BUCKET_OVERHEAD_ENTRY_COUNT);
            assert!(expiry.dropped_ranges.len() <= MAX_DROPPED_RANGE_COUNT);
        }
        for index in used_indexes {
            assert_ne!(buckets.contains_key(&index), expiry.is_dropped(index));
        }
    }
}
