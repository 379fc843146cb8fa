//! Predicts the share of its neighbors that a search has yet to find, and ends it when that is small.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::MIN_SAMPLED_K;
use super::queries::SearchKind;
use super::regression::Regression;
use crate::stopping::{Features, Progress, StoppingRule};

/// A round multiplies the work by this power of the predicted misses over their limit, within a range.
const GROWTH_EXPONENT: f32 = 0.8;
pub(super) const MIN_GROWTH: f32 = 1.3;
const MAX_GROWTH: f32 = 4.0;
/// No prediction takes a search beyond this multiple of its reference work.
const MAX_REFERENCE_RATIO: f32 = 2.0;
/// The strictness of a reference search, over that of the other searches.
const REFERENCE_STRICTNESS: f32 = 8.0;
/// An index that needs this strictness is not searched.
pub(super) const MAX_STRICTNESS: f32 = 64.0;
/// A model no longer describes an index that has grown by this factor.
pub(super) const MAX_SIZE_RATIO: usize = 3;
/// Under a model of fewer samples, searches trust their estimates less. Similar queries share their
/// hits, so one row with a large error can lower the recall of all of them before a sample shows it.
pub(super) const TRUSTED_SAMPLE_COUNT: f32 = 512.0;
/// The mean work of a search for 10 hits among typical embeddings.
const TYPICAL_WORK: f32 = 3.0;
/// The effort that plans assume for a reference search.
const REFERENCE_EFFORT: f32 = 64.0;

/// The hits whose misses a search must limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Objective {
    /// Half of the `k` hits. Its missed share is 1 if more are missing, and otherwise 0.
    Half,
    /// That, and all `k` hits.
    #[default]
    All,
    /// Those, and the first few by themselves, because the caller may drop the others.
    First,
    /// The hits within a distance bound from other shards, which may be few or none.
    Bounded,
}

impl Objective {
    pub const ALL: [Self; 4] = [Self::All, Self::Half, Self::First, Self::Bounded];
}

/// The prediction of the missed share for one [`Objective`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Predictor {
    /// Absent if there were too few samples.
    pub regression: Option<Regression>,
    /// A search may end below this prediction.
    pub limit: f32,
}

/// What the samples say of an index. A change to its fields or to the features needs a new tag in
/// the header of index files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoppingModel {
    pub(super) predictors: [Predictor; Objective::ALL.len()],
    /// Divides the limits. It is 1 unless searches have missed the recall.
    pub(super) strictness: f32,
    /// The strictness that the samples require, however easy the real searches are.
    pub(super) min_strictness: f32,
    /// The share of the promised misses that searches may use. Errors of estimates count towards it too.
    pub(super) budget_share: f32,
    /// The share of their neighbors that the samples of each kind miss under this model.
    pub(super) missed_shares: [f32; SearchKind::ALL.len()],
    /// The mean work of ordinary samples.
    pub(super) mean_work: f32,
    /// The mean size of the index when it was sampled.
    pub(super) row_count: usize,
    pub(super) sample_count: usize,
}

tidegate_core::impl_postcard_message!(StoppingModel);

impl StoppingModel {
    pub(super) fn is_outgrown(&self, row_count: usize) -> bool {
        row_count >= self.row_count * MAX_SIZE_RATIO
    }

    pub(super) fn requires_exact_scan(&self) -> bool {
        self.strictness >= MAX_STRICTNESS
    }

    /// Returns the cost of a search for 10 hits, where 1 is that among typical embeddings. It is
    /// infinite if searches must be exact.
    pub fn estimate_effort(&self) -> f32 {
        match self.requires_exact_scan() {
            true => f32::INFINITY,
            false => self.mean_work / TYPICAL_WORK,
        }
    }

    /// Returns the predicted misses over their limit, or `None` if `features` are unlike all samples.
    fn predict_excess(&self, objective: Objective, features: &Features) -> Option<f32> {
        let Predictor { regression, limit } = &self.predictors[objective as usize];
        let excess = regression.as_ref()?.predict(features)? * self.strictness / limit;
        let implied = match objective {
            Objective::First => Objective::All,
            Objective::All => Objective::Half,
            Objective::Half | Objective::Bounded => return Some(excess),
        };
        Some(excess.max(self.predict_excess(implied, features)?))
    }

    /// Implements [`StoppingRule::plan_round`], with the limits divided by `margin`.
    pub(super) fn plan_round(
        &self,
        objective: Objective,
        margin: f32,
        progress: &Progress<'_>,
    ) -> Option<f32> {
        let features = progress.features.as_ref();
        let Some(excess) = features.and_then(|features| self.predict_excess(objective, features))
        else {
            return plan_reference_round(self.strictness, progress);
        };
        // Its offset from a distant topic can be parallel to that of one row, which then beats all nearer
        // topics. No feature shows that, and it costs a small `k` all of its recall.
        if objective == Objective::First && progress.is_outlier {
            return plan_reference_round(self.strictness, progress);
        }
        let max_work = MAX_REFERENCE_RATIO * self.strictness * progress.reference_work;
        let excess = margin * excess;
        (excess > 1.0 && progress.work < max_work)
            .then(|| excess.powf(GROWTH_EXPONENT).clamp(MIN_GROWTH, MAX_GROWTH))
    }
}

/// Implements [`StoppingRule::plan_round`] for a search that must be nearly exact without a model.
pub(super) fn plan_reference_round(strictness: f32, progress: &Progress<'_>) -> Option<f32> {
    let growth = match progress.features {
        Some(_) => strictness * progress.reference_work / progress.work,
        None => MAX_GROWTH,
    };
    (growth > 1.0).then(|| growth.clamp(MIN_GROWTH, MAX_GROWTH))
}

/// How the searches of an index end.
#[derive(Clone)]
pub(crate) enum SearchRule {
    /// At the reference work, which needs no model and costs many times more.
    Reference { strictness: f32 },
    /// When `model` predicts few misses, even if they are multiplied by `margin`.
    Predicted {
        model: Arc<StoppingModel>,
        margin: f32,
    },
}

impl SearchRule {
    /// Returns the rule of `model` for an index that now has `row_count` rows.
    pub fn new(model: Arc<StoppingModel>, row_count: usize) -> Self {
        let margin = compute_size_ratio(row_count, model.row_count).min(MAX_SIZE_RATIO as f32);
        Self::Predicted { model, margin }
    }

    /// See [`StoppingModel::estimate_effort`].
    pub fn estimate_effort(&self) -> f32 {
        match self {
            Self::Reference { .. } => REFERENCE_EFFORT,
            Self::Predicted { model, margin } => margin * model.estimate_effort(),
        }
    }

    /// Returns the rule for one search for 10 hits with `objective`, among all rows of the index.
    pub fn for_objective(&self, objective: Objective) -> impl StoppingRule {
        self.for_search(objective, MIN_SAMPLED_K, false)
    }

    /// Returns the rule for one search for `k` hits with `objective`. `is_filtered` tells whether it
    /// rejects some rows of the index.
    pub fn for_search(
        &self,
        objective: Objective,
        k: usize,
        is_filtered: bool,
    ) -> impl StoppingRule {
        let uncertainty = match self {
            Self::Reference { .. } => 0.0,
            Self::Predicted { model, .. } => TRUSTED_SAMPLE_COUNT / model.sample_count as f32,
        };
        // Few samples have a filter or a large `k`, and either can need rows that no sample has reached.
        let limit_factor = if is_filtered || k > MIN_SAMPLED_K {
            1.0 + uncertainty
        } else {
            1.0
        };
        ObjectiveRule {
            rule: self,
            objective,
            limit_factor,
            strictness_factor: limit_factor.max(uncertainty),
        }
    }
}

struct ObjectiveRule<'a> {
    rule: &'a SearchRule,
    objective: Objective,
    /// Divides the limits of a model.
    limit_factor: f32,
    /// Multiplies the [strictness](StoppingRule::get_strictness) of a model.
    strictness_factor: f32,
}

impl StoppingRule for ObjectiveRule<'_> {
    fn plan_round(&mut self, progress: &Progress<'_>) -> Option<f32> {
        match self.rule {
            SearchRule::Reference { strictness } => plan_reference_round(*strictness, progress),
            SearchRule::Predicted { model, margin } => {
                model.plan_round(self.objective, margin * self.limit_factor, progress)
            }
        }
    }

    fn get_strictness(&self) -> f32 {
        match self.rule {
            SearchRule::Reference { strictness } => REFERENCE_STRICTNESS * strictness,
            SearchRule::Predicted { model, .. } => {
                self.strictness_factor * model.strictness / model.budget_share
            }
        }
    }
}

/// Returns the larger of two row counts over the smaller.
pub(super) fn compute_size_ratio(left: usize, right: usize) -> f32 {
    left.max(right) as f32 / left.min(right).max(1) as f32
}
