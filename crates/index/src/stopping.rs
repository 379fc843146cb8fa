//! The interface between a search and the rule that ends it.
//!
//! An index searches in rounds. After each, it describes its state by some *features*, and a
//! [`StoppingRule`] ends the search or tells it how much further to go. No work is repeated.
//! `journal/decisions/indexes/predicted-misses.md` has the measurements.

/// The number of features.
pub const FEATURE_COUNT: usize = 20;
/// The ratios behind the features are limited to this factor above and below 1.
const MAX_RATIO: f32 = 1e5;
/// Stands for the gaps of the hits that a search lacks because they are on other shards.
const TYPICAL_GAP: f32 = 0.05;

/// Finite numbers from which the misses of a search can be predicted.
pub type Features = [f32; FEATURE_COUNT];

/// The state of a search after a round.
pub struct Progress<'a> {
    /// Absent while the distance bound is infinite.
    pub features: Option<Features>,
    /// The exact distances of the hits so far, in any order.
    pub hit_distances: &'a [f64],
    /// Whether the query is far more distant from the structure of the index than most rows are.
    pub is_outlier: bool,
    /// The work so far, in units of the first round.
    pub work: f32,
    /// The work at which the search would be nearly exact on any data, if it finds no more hits.
    pub reference_work: f32,
}

/// Decides when a search ends.
pub trait StoppingRule {
    /// Returns the factor by which the next round multiplies the work, or `None` to end the search.
    fn plan_round(&mut self, progress: &Progress<'_>) -> Option<f32>;

    /// Returns how little the index may trust its estimated distances, from 1 up. The misses that
    /// they cause should tend to zero as it grows.
    fn get_strictness(&self) -> f32 {
        1.0
    }

    /// Returns whether each [`Progress`] must have the hits that the search would return if it ended there.
    fn needs_final_hits(&self) -> bool {
        false
    }
}

/// Ends a search at this much [work](Progress::work), once it has its hits. It promises no recall.
#[derive(Clone, Copy, Debug)]
pub struct FixedWork(pub f32);

impl StoppingRule for FixedWork {
    fn plan_round(&mut self, progress: &Progress<'_>) -> Option<f32> {
        let growth = self.0 / progress.work;
        match progress.features {
            Some(_) => (growth > 1.01).then_some(growth),
            None => Some(growth.max(2.0)),
        }
    }
}

/// Returns the feature that stands for `ratio`, which may be NaN.
pub(crate) fn to_feature(ratio: f32) -> f32 {
    MAX_RATIO.min(ratio.max(MAX_RATIO.recip())).ln()
}

/// By how much the hits beat the distance bound, as a share of the last hit's distance.
pub(crate) struct HitGaps {
    hit_count: f32,
    /// The gaps of the best two hits.
    largest: [f32; 2],
    pub mean: f32,
}

impl HitGaps {
    /// Measures the hits at `distances` from `bound`, in units of `unit`.
    pub fn new(distances: &[f64], bound: f64, unit: f64) -> Self {
        let (mut largest, mut least, mut sum) = ([0.0f32; 2], f32::INFINITY, 0.0);
        let scale = unit.max(f64::MIN_POSITIVE).recip();
        for distance in distances {
            let gap = ((bound - distance) * scale) as f32;
            largest = [largest[0].max(gap), largest[1].max(largest[0].min(gap))];
            (least, sum) = (least.min(gap), sum + gap);
        }
        let (hit_count, padding) = (distances.len() as f32, f32::from(least > 0.0));
        Self {
            hit_count,
            largest,
            mean: ((sum + padding * TYPICAL_GAP) / (hit_count + padding)).max(MAX_RATIO.recip()),
        }
    }

    /// Returns the ratios that describe the hits.
    pub fn list_ratios(&self) -> [f32; 4] {
        let [best, second] = self.largest;
        [
            self.hit_count.min(crate::calibration::MAX_SAMPLED_K as f32) + 0.5,
            (1.0 - best).max(0.3),
            self.mean,
            ((best - second) / self.mean).max(0.01),
        ]
    }
}
