//! Chooses an effort from recall samples at geometrically spaced efforts, the *levels*.

use std::collections::BTreeMap;

/// The recall@10 that the API promises.
const PROMISED_RECALL: f64 = 0.95;
/// The promise must hold for the mean of any sample of this many queries.
const CHECKED_QUERY_COUNT: f64 = 1_000.0;
/// The margin, in standard errors of the difference between such a sample and ours.
const MARGIN_STANDARD_ERRORS: f64 = 3.0;
/// Old samples fade, so that each kind counts as at most this many queries, or this many rounds.
const MAX_WEIGHT: f64 = 2_048.0;
const MAX_ROUND_COUNT: f64 = 6.0;
const CONVERGED_WEIGHT: f64 = 1_500.0;
/// A level with a lower mean will not pass, however many samples it gets.
const MIN_PROMISING_RECALL: f64 = 0.957;
/// Above this mean, several levels are skipped at once.
const EASY_RECALL: f64 = 0.99;

const LEVELS_PER_DOUBLING: i32 = 8;
const MIN_LEVEL: i32 = -LEVELS_PER_DOUBLING;
const MAX_LEVEL: i32 = 6 * LEVELS_PER_DOUBLING;
pub(super) const MAX_EFFORT: f32 = 64.0;

/// The recalls of the queries of one kind at one effort.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RecallSample {
    weight: f64,
    sum: f64,
    sum_of_squares: f64,
    correction_sum: f64,
    correction_sum_of_squares: f64,
}

impl RecallSample {
    /// Adds a query's `recall` against its reference, and the estimated `correction` to subtract for
    /// the true neighbors that the reference lacks.
    pub fn add_recall(&mut self, recall: f64, correction: f64) {
        self.weight += 1.0;
        self.sum += recall;
        self.sum_of_squares += recall * recall;
        self.correction_sum += correction;
        self.correction_sum_of_squares += correction * correction;
    }

    fn add_sample(&mut self, other: Self, scale: f64) {
        self.weight += other.weight * scale;
        self.sum += other.sum * scale;
        self.sum_of_squares += other.sum_of_squares * scale;
        self.correction_sum += other.correction_sum * scale;
        self.correction_sum_of_squares += other.correction_sum_of_squares * scale;
    }

    fn get_mean(self) -> f64 {
        if self.weight > 0.0 {
            (self.sum - self.correction_sum) / self.weight
        } else {
            1.0
        }
    }

    /// Returns the variance of one query's recall. Misses cluster in a few queries, which a small
    /// sample may lack. So it is computed as if one query had missed half of its neighbors.
    fn get_variance(self) -> f64 {
        (self.sum_of_squares + 0.25) / self.weight - (self.sum / self.weight).powi(2)
    }

    /// Returns the variance of one query's measurement, which includes that of its correction.
    fn get_measured_variance(self) -> f64 {
        self.get_variance() + self.correction_sum_of_squares / self.weight
    }

    /// Returns the mean that a sample of [`CHECKED_QUERY_COUNT`] queries almost surely exceeds.
    fn get_lower_bound(self) -> f64 {
        if self.weight == 0.0 {
            return 1.0;
        }
        let variance =
            self.get_measured_variance() / self.weight + self.get_variance() / CHECKED_QUERY_COUNT;
        self.get_mean() - MARGIN_STANDARD_ERRORS * variance.sqrt()
    }

    /// Returns whether the mean is lower than that of `other` by more than chance explains.
    fn is_worse_than(self, other: Self) -> bool {
        let variance = self
            .get_measured_variance()
            .max(other.get_measured_variance())
            * (1.0 / self.weight + 1.0 / other.weight);
        self.weight > 0.0
            && other.weight > 0.0
            && self.get_mean() < other.get_mean() - MARGIN_STANDARD_ERRORS * variance.sqrt()
    }
}

/// The samples at one level: one of stored rows and one of real queries.
#[derive(Clone, Copy, Default)]
struct LevelSamples([RecallSample; 2]);

impl LevelSamples {
    /// Returns the real queries, to which the promise applies, or else the stored rows.
    fn get_deciding_sample(self) -> RecallSample {
        let [stored, real] = self.0;
        if real.weight > 0.0 { real } else { stored }
    }

    /// Returns by how much the recall exceeds the promise and `extra_recall`. The latter counts in
    /// full only for a converged sample: on top of a small sample's wide margin, it would require
    /// a recall near 1, at several times the effort.
    ///
    /// Beside real queries, the stored rows need
    /// no margin. They only keep the effort from falling while the queries happen to be easy.
    fn get_surplus(self, extra_recall: f64) -> f64 {
        let deciding = self.get_deciding_sample();
        let extra_recall = extra_recall * (deciding.weight / CONVERGED_WEIGHT).min(1.0);
        deciding.get_lower_bound().min(self.0[0].get_mean()) - PROMISED_RECALL - extra_recall
    }

    fn is_passing(self, extra_recall: f64) -> bool {
        self.get_surplus(extra_recall) >= 0.0
    }

    fn get_lowest_mean(self) -> f64 {
        let [stored, real] = self.0;
        stored.get_mean().min(real.get_mean())
    }
}

/// Returns the most that corrections take from the recall that must pass, for `samples` of stored
/// rows and of real queries whose recalls against their references are all 1.
pub(super) fn compute_audit_penalty(samples: [RecallSample; 2]) -> f64 {
    let samples = LevelSamples(samples);
    let deciding = samples.get_deciding_sample();
    let standard_error = deciding.correction_sum_of_squares.sqrt() / deciding.weight;
    let lower_bound = deciding.get_mean() - MARGIN_STANDARD_ERRORS * standard_error;
    1.0 - lower_bound.min(samples.get_lowest_mean())
}

/// The samples at each level, accumulated over rounds.
#[derive(Default)]
pub(super) struct EffortLadder {
    samples: BTreeMap<i32, LevelSamples>,
    level: i32,
    /// Required above the promise.
    pub extra_recall: f64,
}

impl EffortLadder {
    /// Forgets the samples, which no longer describe the collection.
    pub fn clear_samples(&mut self) {
        self.samples.clear();
    }

    /// Returns whether more samples would barely lower the effort.
    pub fn has_converged(&self) -> bool {
        let has_enough =
            |samples: &LevelSamples| samples.get_deciding_sample().weight >= CONVERGED_WEIGHT;
        self.level == MIN_LEVEL || self.samples.get(&self.level).is_some_and(has_enough)
    }

    /// Measures the levels around the previous choice with `measure`, and returns the lowest effort
    /// that passes and its recall. The effort is infinite if no level passes.
    pub fn choose_effort(
        &mut self,
        mut measure: impl FnMut(f32) -> [RecallSample; 2],
    ) -> (f32, f32) {
        let extra_recall = self.extra_recall;
        let mut measured_levels = Vec::new();
        let mut test_level = |ladder: &mut Self, level: i32| {
            if !measured_levels.contains(&level) {
                measured_levels.push(level);
                ladder.add_samples(level, measure(get_effort(level as f32)));
            }
            ladder.samples.get(&level).copied()
        };
        let mut level = self.level;
        let mut stride = 1;
        let mut chosen = loop {
            match test_level(self, level) {
                Some(samples) if samples.is_passing(extra_recall) => break (level, samples),
                _ if level == MAX_LEVEL => {
                    self.level = level;
                    return (f32::INFINITY, 1.0);
                }
                _ => level = (level + stride).min(MAX_LEVEL),
            }
            stride = (stride * 2).min(LEVELS_PER_DOUBLING);
        };
        // Levels that fail only for lack of samples are measured too, so that they can pass later.
        let mut mean = chosen.1.get_lowest_mean();
        let mut failed: Option<(i32, LevelSamples)> = None;
        while level > MIN_LEVEL && (failed.is_none() || mean > MIN_PROMISING_RECALL + extra_recall)
        {
            level = (level
                - if mean > EASY_RECALL {
                    LEVELS_PER_DOUBLING / 2
                } else {
                    1
                })
            .max(MIN_LEVEL);
            let Some(samples) = test_level(self, level) else {
                break;
            };
            mean = samples.get_lowest_mean();
            match failed {
                None if samples.is_passing(extra_recall) => chosen = (level, samples),
                None => failed = Some((level, samples)),
                Some(_) => {}
            }
        }
        self.level = chosen.0;
        // Between the lowest passing level and a failing neighbor, recall is nearly linear.
        let failed = failed.filter(|&(level, _)| level == chosen.0 - 1);
        let lower = failed.map_or(chosen.1, |(_, samples)| samples);
        let fraction = failed.map_or(0.0, |_| {
            let surplus = chosen.1.get_surplus(extra_recall);
            surplus / (surplus - lower.get_surplus(extra_recall))
        });
        let [mean, lower_mean] =
            [chosen.1, lower].map(|samples| samples.get_deciding_sample().get_mean());
        (
            get_effort(self.level as f32 - fraction as f32),
            (mean + fraction * (lower_mean - mean)) as f32,
        )
    }

    fn add_samples(&mut self, level: i32, new_samples: [RecallSample; 2]) {
        let earlier = self.samples.get(&level).copied().unwrap_or_default();
        let has_degraded = |(new, old): (&RecallSample, RecallSample)| {
            new.is_worse_than(old) && new.get_mean() < MIN_PROMISING_RECALL + self.extra_recall
        };
        if new_samples.iter().zip(earlier.0).any(has_degraded) {
            self.clear_samples();
        }
        let samples = &mut self.samples.entry(level).or_default().0;
        for (sample, mut new) in samples.iter_mut().zip(new_samples) {
            let max_weight = MAX_WEIGHT.max(MAX_ROUND_COUNT * new.weight);
            new.add_sample(*sample, 1.0 - new.weight / max_weight);
            *sample = new;
        }
    }
}

fn get_effort(level: f32) -> f32 {
    (level / LEVELS_PER_DOUBLING as f32).exp2()
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn get_recall(effort: f32, difficulty: f64) -> f64 {
        1.0 / (1.0 + 0.05 * difficulty / f64::from(effort))
    }

    fn draw_sample(rng: &mut StdRng, recall: f64, query_count: usize) -> RecallSample {
        let mut sample = RecallSample::default();
        for _ in 0..query_count {
            sample.add_recall(
                (0..10).filter(|_| rng.random_bool(recall)).count() as f64 / 10.0,
                0.0,
            );
        }
        sample
    }

    #[test]
    fn chosen_effort_keeps_the_promise_and_follows_the_harder_kind_of_query() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut ladder = EffortLadder::default();
        for difficulty in [0.8, 10.0, 1.0] {
            let mut recall = 0.0;
            for _ in 0..40 {
                let (effort, _) = ladder.choose_effort(|effort| {
                    [0.5, difficulty]
                        .map(|difficulty| draw_sample(rng, get_recall(effort, difficulty), 128))
                });
                recall = get_recall(effort, difficulty);
                assert!(
                    draw_sample(rng, recall, 1_000).get_mean() >= PROMISED_RECALL,
                    "effort {effort}"
                );
            }
            assert!(
                recall < 0.97,
                "the margin at difficulty {difficulty} is too wide: {recall}"
            );
        }
    }

    #[test]
    fn extra_recall_raises_the_chosen_recall_by_about_as_much() {
        let [plain, raised] = [0.0, 0.01].map(|extra_recall| {
            let rng = &mut StdRng::seed_from_u64(1);
            let mut ladder = EffortLadder {
                extra_recall,
                ..EffortLadder::default()
            };
            let mut measure = |effort| {
                [
                    RecallSample::default(),
                    draw_sample(rng, get_recall(effort, 1.0), 1_024),
                ]
            };
            let efforts = [(); 8].map(|()| ladder.choose_effort(&mut measure).0);
            get_recall(efforts[7], 1.0)
        });
        assert!(
            (0.006..0.014).contains(&(raised - plain)),
            "{plain}, {raised}"
        );
    }

    #[test]
    fn corrections_make_up_for_neighbors_that_the_reference_lacks() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut ladder = EffortLadder::default();
        for _ in 0..10 {
            // The reference lacks 1% of the neighbors, and an audit sees one in 16 of those.
            let corrections: Vec<f64> = (0..1_024)
                .map(|_| 1.6 * f64::from(rng.random_bool(0.1 / 16.0)))
                .collect();
            let (effort, _) = ladder.choose_effort(|effort| {
                let mut sample = RecallSample::default();
                for &correction in &corrections {
                    let recall = draw_sample(rng, get_recall(effort, 1.0) + 0.01, 1).get_mean();
                    sample.add_recall(recall, correction);
                }
                [RecallSample::default(), sample]
            });
            let recall = get_recall(effort, 1.0);
            assert!((0.953..0.975).contains(&recall), "recall is {recall}");
        }
    }

    #[test]
    fn a_few_audited_misses_in_a_small_sample_have_a_large_penalty() {
        let create_sample = |query_count: usize, miss_count: usize| {
            let mut sample = RecallSample::default();
            for query in 0..query_count {
                sample.add_recall(1.0, if query < miss_count { 1.6 } else { 0.0 });
            }
            sample
        };
        // The first two would leave no effort that passes.
        assert!(compute_audit_penalty([create_sample(48, 0), create_sample(100, 1)]) > 0.05);
        assert!(compute_audit_penalty([create_sample(48, 2), create_sample(224, 0)]) > 0.05);
        assert!(compute_audit_penalty([create_sample(256, 1), create_sample(1_024, 3)]) < 0.015);
    }

    #[test]
    fn unreachable_recall_requires_an_exact_scan() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (effort, _) = EffortLadder::default()
            .choose_effort(|_| [draw_sample(rng, 0.9, 128), RecallSample::default()]);
        assert_eq!(effort, f32::INFINITY);
    }
}
