//! How remote a shard is from a query, and how many hits lie at each remoteness.

use serde::{Deserialize, Serialize};

/// The share of hits that may lie in shards that are not asked.
pub(crate) const MAX_MISSED_SHARE: f32 = 0.01;
const STEPS_PER_HALVING: u32 = 4;
const REMOTENESS_COUNT: usize = 256;

/// How unlikely a shard is to hold a query's neighbors: the negated logarithm of its weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShardDistance(u8);

impl ShardDistance {
    /// That of a shard with all of the weight.
    pub const MIN: Self = Self(0);
    /// At or above that of every shard.
    pub const MAX: Self = Self(u8::MAX);

    /// Converts a share of the total weight, which is between 0 and 1.
    pub fn from_share(share: f32) -> Self {
        // The bits of a float are a piecewise linear logarithm.
        let bits = 1f32.to_bits().saturating_sub(share.to_bits());
        let steps = bits / ((1 << (f32::MANTISSA_DIGITS - 1)) / STEPS_PER_HALVING);
        Self(steps.min(u8::MAX.into()) as u8)
    }

    /// Returns the distance of a shard with a quarter of this one's weight.
    #[must_use]
    pub fn quarter_weight(self) -> Self {
        Self(self.0.saturating_add(2 * STEPS_PER_HALVING as u8))
    }
}

/// The hits of sampled searches, by the distance of their shards. Each search weighs 1.
#[derive(Clone, Serialize, Deserialize)]
pub struct Histogram {
    weights: Vec<f32>,
}

impl Default for Histogram {
    fn default() -> Self {
        Self {
            weights: vec![0.0; REMOTENESS_COUNT],
        }
    }
}

impl Histogram {
    /// Adds a search whose hits were in shards at the distances `hits`.
    pub fn add_search(&mut self, hits: impl ExactSizeIterator<Item = ShardDistance>) {
        let weight = (hits.len() as f32).recip();
        hits.for_each(|hit| self.weights[usize::from(hit.0)] += weight);
    }

    /// Returns the lowest distance above which at most `max_missed_share` of the hits lie.
    pub fn find_limit(&self, max_missed_share: f32) -> ShardDistance {
        // One more search is assumed to miss everything, which makes a small sample cautious.
        let mut allowance = max_missed_share * (self.count_searches() + 1.0) - 1.0;
        let index = self.weights.iter().rposition(|weight| {
            allowance -= weight;
            allowance < 0.0
        });
        index.map_or(ShardDistance::MAX, |index| ShardDistance(index as u8))
    }

    /// Returns the lowest distance from which the hits beyond it are at most `max_missed_share` of
    /// those of the searches with a skipped shard at about that distance or nearer.
    ///
    /// `nearest_skipped` has the nearest skipped shard of each search. One whose skipped shards are
    /// all much farther is no evidence that a shard at this distance can be skipped.
    pub fn find_conditional_limit(
        &self,
        nearest_skipped: &Self,
        max_missed_share: f32,
    ) -> ShardDistance {
        /// Makes a small sample cautious.
        const ASSUMED_MISSES: f32 = 0.25;
        let (mut misses, mut search_count) = (ASSUMED_MISSES, nearest_skipped.count_searches());
        let mut end = REMOTENESS_COUNT;
        let index = (0..REMOTENESS_COUNT).rfind(|&index| {
            let start = end.min(index + index / 4 + 2);
            search_count -= nearest_skipped.weights[start..end].iter().sum::<f32>();
            end = start;
            misses += self.weights[index];
            misses > max_missed_share * search_count
        });
        ShardDistance(index.unwrap_or(0) as u8)
    }

    /// Returns the total weight.
    pub fn count_searches(&self) -> f32 {
        self.weights.iter().sum()
    }

    /// Scales the total weight down to at most `max_count`.
    pub fn limit_searches(&mut self, max_count: f32) {
        let factor = (max_count / self.count_searches()).min(1.0);
        self.weights.iter_mut().for_each(|weight| *weight *= factor);
    }
}
