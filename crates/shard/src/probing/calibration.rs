//! Learns how remote a shard can be and still hold hits, from searches that ask every shard.

use std::time::{Duration, Instant};

use tidegate_placement::{Histogram, ShardDistance};

/// Searches ask every shard until this many have been sampled. A prior counts as this many.
const MIN_SAMPLE_COUNT: f32 = 250.0;
/// Older samples fade once there are this many.
const MAX_SAMPLE_COUNT: f32 = 4500.0;
/// The shard requests that sampling adds, as a share of the others.
const SAMPLING_OVERHEAD: f32 = 0.01;
/// The same, while a prior is being checked against real queries.
const INITIAL_SAMPLING_OVERHEAD: f32 = 0.25;
const INITIAL_SAMPLE_COUNT: f32 = 50.0;
/// A sample that misses more than this share of its hits is evidence that the queries have changed.
const TOLERATED_MISSED_SHARE: f32 = 0.04;
/// With this much evidence, in whole searches, the calibration starts again.
const MAX_EXCESS_MISSES: f32 = 2.0;
/// A node with few searches has the time to sample more of them.
const MAX_SAMPLING_INTERVAL: Duration = Duration::from_secs(1);

/// The calibration of one class of searches.
pub(super) struct Calibration {
    histogram: Histogram,
    max_missed_share: f32,
    limit: ShardDistance,
    sample_count: f32,
    /// A cumulative sum of the samples' missed shares above the tolerated one.
    excess_misses: f32,
    /// The mean number of shards that the limit admits.
    mean_probe_count: f32,
    /// Sampling does not depend on the query, so the samples are representative.
    searches_until_sample: u32,
    sampled_at: Instant,
}

impl Calibration {
    pub(super) fn new(prior: Option<&Histogram>, max_missed_share: f32, now: Instant) -> Self {
        let mut histogram = prior.cloned().unwrap_or_default();
        let limit = histogram.find_limit(max_missed_share);
        histogram.limit_searches(MAX_SAMPLE_COUNT / 3.0);
        Self {
            sample_count: histogram.count_searches().min(MIN_SAMPLE_COUNT),
            histogram,
            max_missed_share,
            limit,
            excess_misses: 0.0,
            mean_probe_count: 1.0,
            searches_until_sample: 0,
            sampled_at: now,
        }
    }

    /// Returns the limit for a search, or `None` if it is a sample and asks every shard.
    pub(super) fn admit_search(
        &mut self,
        shards: &[ShardDistance],
        now: Instant,
    ) -> Option<ShardDistance> {
        let probe_count = shards.iter().filter(|&&shard| shard <= self.limit).count();
        self.mean_probe_count += 0.05 * (probe_count as f32 - self.mean_probe_count);
        if self.sample_count >= MIN_SAMPLE_COUNT
            && self.searches_until_sample > 0
            && now.saturating_duration_since(self.sampled_at) < MAX_SAMPLING_INTERVAL
        {
            self.searches_until_sample -= 1;
            return Some(self.limit);
        }
        let overhead = match self.sample_count < MIN_SAMPLE_COUNT + INITIAL_SAMPLE_COUNT {
            true => INITIAL_SAMPLING_OVERHEAD,
            false => SAMPLING_OVERHEAD,
        };
        let extra_ratio = shards.len() as f32 / self.mean_probe_count.max(1.0) - 1.0;
        self.searches_until_sample = (extra_ratio / overhead).ceil() as u32;
        self.sampled_at = now;
        None
    }

    pub(super) fn record_sample(&mut self, hits: &[ShardDistance]) {
        if hits.is_empty() {
            return;
        }
        let missed_count = hits.iter().filter(|&&hit| hit > self.limit).count();
        let missed_share = missed_count as f32 / hits.len() as f32;
        self.excess_misses = (self.excess_misses + missed_share - TOLERATED_MISSED_SHARE).max(0.0);
        if self.excess_misses > MAX_EXCESS_MISSES {
            *self = Self::new(None, self.max_missed_share, self.sampled_at);
        }
        self.sample_count += 1.0;
        self.histogram.add_search(hits.iter().copied());
        self.histogram.limit_searches(MAX_SAMPLE_COUNT);
        self.limit = self.histogram.find_limit(self.max_missed_share);
    }
}
