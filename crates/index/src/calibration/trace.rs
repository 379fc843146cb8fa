//! Records the features and the misses of a sampled search after each of its rounds.

use rand::rngs::SmallRng;
use tidegate_core::Metric;
use tidegate_store::Slot;

use super::model::{MIN_GROWTH, Objective, SearchRule, StoppingModel, plan_reference_round};
use super::queries::{Origin, SampledQuery, SearchKind};
use super::synthetic::draw_distance_bound;
use crate::read::top_hits::Neighbor;
use crate::stopping::{Features, Progress, StoppingRule};

/// A trace continues until the model's predictions are this many times below their limits, and to at
/// least the minimum work. That shows what a stricter model would find.
const TRACE_MARGIN: f32 = 2.0;
const MIN_TRACE_WORK: f32 = 3.0;
/// The misses of [`Objective::First`] are the highest missed share for any `k` up to this.
const FIRST_HIT_COUNT: usize = 3;

/// An index whose searches can be sampled.
pub(crate) trait SampledIndex {
    fn get_metric(&self) -> Metric;

    fn get_row_count(&self) -> usize;

    /// Returns a random row and its vector.
    fn draw_row(&self, rng: &mut SmallRng) -> Option<(Slot, Vec<f32>)>;

    /// Searches for `query` under `rule`, then scores `extra_slots`. Returns the hits, nearest first.
    fn search(
        &self,
        query: &SampledQuery,
        rule: &mut dyn StoppingRule,
        extra_slots: &[Slot],
    ) -> Vec<Neighbor>;

    /// Returns the hits of a *reference search*, which stand for the true neighbors of `query`.
    fn find_reference(&self, query: &SampledQuery, strictness: f32) -> Vec<Neighbor> {
        let rule = SearchRule::Reference { strictness };
        self.search(
            query,
            &mut rule.for_objective(Objective::All),
            &query.source_slots,
        )
    }
}

/// Returns the share of the first `k` of `expected` that hits at `distances` lack. A row as near as
/// the last of those counts, whichever of several ties it is.
pub(super) fn compute_missed_share(expected: &[Neighbor], k: usize, distances: &[f64]) -> f32 {
    let expected = &expected[..k.min(expected.len())];
    expected.last().map_or(0.0, |last| {
        let found = distances
            .iter()
            .filter(|&&distance| distance <= last.distance);
        expected.len().saturating_sub(found.count()) as f32 / expected.len() as f32
    })
}

pub(super) fn list_distances(hits: &[Neighbor]) -> Vec<f64> {
    hits.iter().map(|hit| hit.distance).collect()
}

/// The missed shares of a search.
#[derive(Clone, Copy)]
pub(super) struct Misses {
    all_hits: f32,
    first_hits: f32,
}

impl Misses {
    fn new(expected: &[Neighbor], distances: &[f64]) -> Self {
        let compute_share = |k| compute_missed_share(expected, k, distances);
        Self {
            all_hits: compute_share(expected.len()),
            first_hits: (1..=FIRST_HIT_COUNT).map(compute_share).fold(0.0, f32::max),
        }
    }

    pub fn get_share(self, objective: Objective) -> f32 {
        match objective {
            Objective::Half => f32::from(self.all_hits > 0.5),
            Objective::First => self.first_hits,
            Objective::All | Objective::Bounded => self.all_hits,
        }
    }
}

/// A [`Progress`] with a finite distance bound, and its misses.
pub(super) struct Round {
    pub features: Features,
    pub misses: Misses,
    is_outlier: bool,
    work: f32,
    reference_work: f32,
}

/// One search in short rounds.
pub(super) struct Trace {
    pub kind: SearchKind,
    pub origin: Origin,
    pub rounds: Box<[Round]>,
    /// The misses of the result, which can come from an exact scan after the last round.
    pub final_misses: Misses,
}

impl Trace {
    /// Returns whether the query is a real one or a stored row.
    pub fn is_ordinary(&self) -> bool {
        matches!(self.origin, Origin::Real | Origin::StoredRow)
    }

    /// Returns whether this search is an observation for `objective`.
    pub fn has_objective(&self, objective: Objective) -> bool {
        (self.kind == SearchKind::Bounded) == (objective == Objective::Bounded)
    }

    /// Returns the missed share and the work of this search if `model` ends it.
    pub fn replay(&self, model: &StoppingModel, objective: Objective) -> (f32, f32) {
        // No search has the objective `Half` alone.
        let search_objective = match objective {
            Objective::Half => Objective::All,
            other => other,
        };
        let mut planned_work = 1.0;
        for (index, round) in self.rounds.iter().enumerate() {
            if index > 0 && round.work * MIN_GROWTH.sqrt() < planned_work {
                continue;
            }
            let progress = Progress {
                features: Some(round.features),
                hit_distances: &[],
                is_outlier: round.is_outlier,
                work: round.work,
                reference_work: round.reference_work,
            };
            match model.plan_round(search_objective, 1.0, &progress) {
                Some(growth) => planned_work = round.work * growth,
                None => return (round.misses.get_share(objective), round.work),
            }
        }
        let work = self.rounds.last().map_or(1.0, |round| round.work);
        (self.final_misses.get_share(objective), work)
    }
}

/// The traces of one query.
pub(crate) struct Sample {
    pub(super) traces: Vec<Trace>,
    /// The size of the index.
    pub(super) row_count: usize,
    pub(super) metric: Metric,
}

/// Records samples of `index`.
pub(crate) struct Tracer<'a> {
    pub index: &'a dyn SampledIndex,
    /// Without one, a trace is as long as a reference search.
    pub model: Option<&'a StoppingModel>,
    pub strictness: f32,
}

impl Tracer<'_> {
    /// Traces `query`, whose neighbors are `expected`. If it has no distance bound, it is also traced
    /// with one, as if another shard had returned most of its hits.
    pub fn record_sample(
        &self,
        query: &SampledQuery,
        expected: &[Neighbor],
        rng: &mut SmallRng,
    ) -> Sample {
        let mut traces = vec![self.record_trace(query, expected)];
        if query.distance_bound.is_none()
            && let Some(bound) = draw_distance_bound(expected, rng)
        {
            let query = SampledQuery {
                distance_bound: Some(bound),
                objective: Objective::Bounded,
                ..query.clone()
            };
            let count = expected.partition_point(|hit| hit.distance < bound);
            traces.push(self.record_trace(&query, &expected[..count]));
        }
        Sample {
            traces,
            row_count: self.index.get_row_count(),
            metric: self.index.get_metric(),
        }
    }

    fn record_trace(&self, query: &SampledQuery, expected: &[Neighbor]) -> Trace {
        let mut recorder = Recorder {
            tracer: self,
            objective: query.objective,
            expected,
            rounds: Vec::new(),
        };
        let hits = self.index.search(query, &mut recorder, &[]);
        Trace {
            kind: query.get_kind(),
            origin: query.origin,
            rounds: recorder.rounds.into(),
            final_misses: Misses::new(expected, &list_distances(&hits)),
        }
    }
}

struct Recorder<'a> {
    tracer: &'a Tracer<'a>,
    objective: Objective,
    expected: &'a [Neighbor],
    rounds: Vec<Round>,
}

impl StoppingRule for Recorder<'_> {
    fn plan_round(&mut self, progress: &Progress<'_>) -> Option<f32> {
        let reference_growth = plan_reference_round(self.tracer.strictness, progress);
        let Some(features) = progress.features else {
            return reference_growth;
        };
        self.rounds.push(Round {
            features,
            misses: Misses::new(self.expected, progress.hit_distances),
            is_outlier: progress.is_outlier,
            work: progress.work,
            reference_work: progress.reference_work,
        });
        // The limit of the first hits is so low that it needs no margin.
        let goals: &[_] = match self.objective {
            Objective::Bounded => &[(Objective::Bounded, TRACE_MARGIN)],
            _ => &[(Objective::All, TRACE_MARGIN), (Objective::First, 1.0)],
        };
        // The end must not depend on the misses, or the late rounds would be a biased sample.
        let is_unfinished = reference_growth.is_some()
            && self.tracer.model.is_none_or(|model| {
                let plan_round =
                    |&(objective, margin)| model.plan_round(objective, margin, progress);
                goals.iter().find_map(plan_round).is_some()
            });
        (is_unfinished || progress.work < MIN_TRACE_WORK).then_some(MIN_GROWTH)
    }

    fn get_strictness(&self) -> f32 {
        self.tracer.strictness / self.tracer.model.map_or(1.0, |model| model.budget_share)
    }

    fn needs_final_hits(&self) -> bool {
        true
    }
}
