//! Learns how remote a shard can be and still hold hits, from searches that ask every shard.
//!
//! The samples are stratified by [region](ShardRanking::region). A limit applies only in the regions
//! that have a recent sample, and each adds one sample to it, however often its queries repeat.

use std::time::{Duration, Instant};

use tidegate_placement::{Histogram, ShardDistance, ShardRanking};

/// Searches ask every shard until this many have been sampled. A prior counts as this many.
const MIN_SAMPLE_COUNT: f32 = 250.0;
/// Older samples fade once there are this many.
const MAX_SAMPLE_COUNT: f32 = 4500.0;
/// The shard requests that periodic sampling adds, as a share of the others.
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
/// The searches that come nearest to asking another shard may miss this share of their hits.
const MAX_CONDITIONAL_MISSED_SHARE: f32 = 0.015;

/// The calibration of one class of searches.
pub(super) struct Calibration {
    histogram: Histogram,
    max_missed_share: f32,
    /// Suffices for the mean of all searches. The shards beyond it count as *skipped*.
    mean_limit: ShardDistance,
    /// The nearest skipped shard of each sample.
    nearest_skipped: Histogram,
    /// The hits of those samples. The ones that were not skipped are at the least distance.
    skipped_hits: Histogram,
    /// Also suffices for the searches whose skipped shards are nearest, such as those between two topics.
    limit: ShardDistance,
    sample_count: f32,
    /// A cumulative sum of the samples' missed shares above the tolerated one.
    excess_misses: f32,
    /// The mean number of shards that the limit admits.
    mean_probe_count: f32,
    /// Sampling does not depend on the query, so the samples are representative.
    searches_until_sample: u32,
    sampled_at: Instant,
    /// By region, whether it has a recent sample. A prior covers all.
    is_region_sampled: [bool; 256],
    /// Each periodic sample makes one more region due for a sample, in turn.
    next_expiring_region: u8,
}

impl Calibration {
    pub(super) fn new(prior: Option<&Histogram>, max_missed_share: f32, now: Instant) -> Self {
        let mut histogram = prior.cloned().unwrap_or_default();
        let mean_limit = histogram.find_limit(max_missed_share);
        histogram.limit_searches(MAX_SAMPLE_COUNT / 3.0);
        Self {
            sample_count: histogram.count_searches().min(MIN_SAMPLE_COUNT),
            histogram,
            max_missed_share,
            mean_limit,
            nearest_skipped: Histogram::default(),
            skipped_hits: Histogram::default(),
            limit: ShardDistance::MAX,
            excess_misses: 0.0,
            mean_probe_count: 1.0,
            searches_until_sample: 0,
            sampled_at: now,
            is_region_sampled: [prior.is_some(); 256],
            next_expiring_region: 0,
        }
    }

    /// Returns a value that is greater for a calibration that is more worth keeping.
    pub(super) fn get_priority(&self) -> (bool, Instant) {
        (self.sample_count >= MIN_SAMPLE_COUNT, self.sampled_at)
    }

    fn has_initial_samples(&self) -> bool {
        self.sample_count >= MIN_SAMPLE_COUNT + INITIAL_SAMPLE_COUNT
    }

    /// Returns the limit for a search, or `None` if it is a sample and asks every shard.
    pub(super) fn admit_search(
        &mut self,
        ranking: &ShardRanking,
        now: Instant,
    ) -> Option<ShardDistance> {
        let shards = &ranking.distances;
        let probe_count = shards.iter().filter(|&&shard| shard <= self.limit).count();
        self.mean_probe_count += 0.05 * (probe_count as f32 - self.mean_probe_count);
        if !self.is_region_sampled[usize::from(ranking.region)] {
            self.sampled_at = now;
            return None;
        }
        if self.sample_count >= MIN_SAMPLE_COUNT
            && self.limit < ShardDistance::MAX
            && self.searches_until_sample > 0
            && now.saturating_duration_since(self.sampled_at) < MAX_SAMPLING_INTERVAL
        {
            self.searches_until_sample -= 1;
            return Some(self.limit);
        }
        let overhead = if self.has_initial_samples() {
            self.is_region_sampled[usize::from(self.next_expiring_region)] = false;
            self.next_expiring_region = self.next_expiring_region.wrapping_add(1);
            SAMPLING_OVERHEAD
        } else {
            INITIAL_SAMPLING_OVERHEAD
        };
        let extra_ratio = shards.len() as f32 / self.mean_probe_count.max(1.0) - 1.0;
        self.searches_until_sample = (extra_ratio / overhead).ceil() as u32;
        self.sampled_at = now;
        None
    }

    /// Adds a search with its `ranking`, and the distance of the shard of each of its `hits`.
    pub(super) fn record_sample(&mut self, ranking: &ShardRanking, hits: &[ShardDistance]) {
        if hits.is_empty() {
            return;
        }
        let missed_count = hits.iter().filter(|&&hit| hit > self.limit).count();
        let missed_share = missed_count as f32 / hits.len() as f32;
        self.excess_misses = (self.excess_misses + missed_share - TOLERATED_MISSED_SHARE).max(0.0);
        if self.excess_misses > MAX_EXCESS_MISSES {
            *self = Self::new(None, self.max_missed_share, self.sampled_at);
        }
        let is_region_sampled = &mut self.is_region_sampled[usize::from(ranking.region)];
        if std::mem::replace(is_region_sampled, true) && self.has_initial_samples() {
            return;
        }
        self.sample_count += 1.0;
        self.histogram.add_search(hits.iter().copied());
        self.histogram.limit_searches(MAX_SAMPLE_COUNT);
        self.mean_limit = self.histogram.find_limit(self.max_missed_share);

        // Every search asks its nearest shard.
        let shards = &ranking.distances;
        let asked_limit = shards
            .iter()
            .min()
            .map_or(self.mean_limit, |&shard| shard.max(self.mean_limit));
        let is_skipped = |shard: &ShardDistance| *shard > asked_limit;
        if let Some(shard) = shards.iter().copied().filter(is_skipped).min() {
            self.nearest_skipped.add_search([shard].into_iter());
            self.skipped_hits.add_search(
                hits.iter()
                    .map(|&hit| Some(hit).filter(is_skipped).unwrap_or(ShardDistance::MIN)),
            );
            self.nearest_skipped.limit_searches(MAX_SAMPLE_COUNT);
            self.skipped_hits.limit_searches(MAX_SAMPLE_COUNT);
        }
        self.limit = self
            .skipped_hits
            .find_conditional_limit(&self.nearest_skipped, MAX_CONDITIONAL_MISSED_SHARE)
            .max(self.mean_limit);
    }
}
