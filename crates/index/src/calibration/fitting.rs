//! Fits a [`StoppingModel`] to samples, and lowers its limits until each group of them passes.

use rustc_hash::FxHashMap;
use tidegate_core::Metric;

use super::PROMISED_RECALL;
use super::model::{Objective, Predictor, StoppingModel, TRUSTED_SAMPLE_COUNT};
use super::queries::{Origin, SearchKind};
use super::regression::Regression;
use super::trace::{Sample, Trace};

/// A fit to this many samples has half of the limits, since it is less accurate.
const HALF_LIMIT_SAMPLE_COUNT: f32 = 330.0;
/// While a group misses too much, the limit is multiplied by this, up to the maximum number of times.
const LIMIT_STEP: f32 = 0.85;
const MAX_STEP_COUNT: usize = 16;
/// The share that a group may still miss at the end of its traces, which more rounds hardly lower.
const MAX_FINAL_MISSED_SHARE: f32 = 0.018;

/// Returns the highest limit of `objective`, and the share that each group of samples may miss.
fn get_max_shares(objective: Objective, metric: Metric) -> [f32; 2] {
    match objective {
        // At most 0.2% of searches may have a recall under 0.5. Under `dot`, the predictions are less accurate.
        Objective::Half if metric == Metric::Dot => [0.001, 0.001],
        Objective::Half => [0.002, 0.001],
        Objective::All => [0.04, 0.04],
        // No feature shows that a search has missed one isolated row, so this needs a wide margin.
        Objective::First => [0.008, 0.04],
        // These misses add up over the shards.
        Objective::Bounded => [0.015, 0.04],
    }
}

/// The running mean of missed shares.
#[derive(Clone, Copy, Default)]
struct Mean {
    count: f32,
    sum: f32,
    sum_of_squares: f32,
}

impl Mean {
    fn add_value(&mut self, value: f32) {
        self.count += 1.0;
        self.sum += value;
        self.sum_of_squares += value * value;
    }

    fn get_value(self) -> f32 {
        self.sum / self.count.max(1.0)
    }

    /// Returns the mean less `error_count` standard errors. With one, a single miss gives zero.
    fn compute_lower_bound(self, error_count: f32) -> f32 {
        (self.sum - error_count * self.sum_of_squares.sqrt()) / self.count.max(1.0)
    }
}

/// Returns the model of `samples`, which must not be empty. It aims `extra_recall` above the promise.
pub(crate) fn fit_model(samples: &[Sample], strictness: f32, extra_recall: f64) -> StoppingModel {
    let sample_count = samples.len();
    let budget_share = (1.0 - extra_recall / (1.0 - PROMISED_RECALL)) as f32;
    let mut model = StoppingModel {
        budget_share,
        strictness,
        row_count: samples.iter().map(|sample| sample.row_count).sum::<usize>() / sample_count,
        sample_count,
        ..StoppingModel::default()
    };
    let margin = 1.0 + (HALF_LIMIT_SAMPLE_COUNT / sample_count as f32).powi(3);
    let iter_traces = || samples.iter().flat_map(|sample| &sample.traces);
    let list_traces =
        |objective| Vec::from_iter(iter_traces().filter(|trace| trace.has_objective(objective)));
    for objective in Objective::ALL {
        let rounds = list_traces(objective)
            .into_iter()
            .flat_map(|trace| &trace.rounds);
        let observations = rounds.map(|round| (&round.features, round.misses.get_share(objective)));
        model.predictors[objective as usize] = Predictor {
            regression: Regression::fit(&Vec::from_iter(observations)),
            limit: get_max_shares(objective, samples[0].metric)[0] * budget_share / margin,
        };
    }
    for objective in Objective::ALL {
        let max_missed_share = get_max_shares(objective, samples[0].metric)[1] * budget_share;
        lower_limit(
            &mut model,
            objective,
            &list_traces(objective),
            max_missed_share,
        );
    }
    let mut work = Mean::default();
    for trace in iter_traces() {
        if trace.kind == SearchKind::Top10 && trace.is_ordinary() {
            work.add_value(trace.replay(&model, Objective::All).1);
        }
    }
    model.mean_work = work.get_value().max(1.0);
    model
}

/// Returns whether the strictness of `model` is too low for its `samples`. No limit then helps,
/// because the misses come from the index's estimates of distances.
pub(crate) fn requires_more_strictness(model: &StoppingModel, samples: &[Sample]) -> bool {
    let mut origins = FxHashMap::<Origin, Mean>::default();
    for trace in samples.iter().map(|sample| &sample.traces[0]) {
        let missed_share = trace.final_misses.get_share(Objective::All);
        origins
            .entry(trace.origin)
            .or_default()
            .add_value(missed_share);
    }
    // The strictness stays raised, so two unlucky samples must not decide it. Searches trust a model of
    // few samples less anyway.
    let error_count = if (samples.len() as f32) < TRUSTED_SAMPLE_COUNT {
        2.0
    } else {
        1.0
    };
    let is_failing = |&share: &f32| f64::from(1.0 - share) < PROMISED_RECALL;
    !model.requires_exact_scan()
        && (model.missed_shares.iter().any(is_failing)
            || origins
                .values()
                .any(|mean| mean.compute_lower_bound(error_count) > MAX_FINAL_MISSED_SHARE))
}

/// Lowers the limit of `objective` until each kind and each origin of `traces` misses at most
/// `max_missed_share`, and records the missed share of each kind.
fn lower_limit(
    model: &mut StoppingModel,
    objective: Objective,
    traces: &[&Trace],
    max_missed_share: f32,
) {
    for step in 0..=MAX_STEP_COUNT {
        let mut kinds = FxHashMap::<SearchKind, Mean>::default();
        let mut origins = FxHashMap::<Origin, Mean>::default();
        for trace in traces {
            let kind = match (objective, trace.kind) {
                (Objective::First, _) => SearchKind::SmallK,
                (_, SearchKind::SmallK) => SearchKind::Top10,
                (_, kind) => kind,
            };
            let missed_share = trace.replay(model, objective).0;
            // Those misses are too rare for a mean without a margin for chance.
            if objective != Objective::Half {
                kinds.entry(kind).or_default().add_value(missed_share);
            }
            origins
                .entry(trace.origin)
                .or_default()
                .add_value(missed_share);
        }
        for (&kind, mean) in &kinds {
            model.missed_shares[kind as usize] = mean.get_value();
        }
        let is_passing = kinds
            .values()
            .all(|mean| mean.get_value() <= max_missed_share)
            && origins
                .values()
                .all(|mean| mean.compute_lower_bound(1.0) <= max_missed_share);
        if is_passing || step == MAX_STEP_COUNT {
            return;
        }
        model.predictors[objective as usize].limit *= LIMIT_STEP;
    }
}
