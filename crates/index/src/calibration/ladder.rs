//! Chooses an effort from recall samples at geometrically spaced efforts, the *levels*.

use std::collections::BTreeMap;

/// The recall@10 that the API promises.
const PROMISED_RECALL: f64 = 0.95;
/// The promise must hold for the mean of any sample of this many queries.
const CHECKED_QUERY_COUNT: f64 = 1_000.0;
/// The margin, in standard errors of the difference between such a sample and ours.
const MARGIN_STANDARD_ERRORS: f64 = 3.0;
/// Old samples fade, so that each kind counts as at most this many queries.
const MAX_WEIGHT: f64 = 2_048.0;
const CONVERGED_WEIGHT: f64 = 550.0;
/// A level with a lower mean will not pass, however many samples it gets.
const MIN_PROMISING_RECALL: f64 = 0.958;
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
}

impl RecallSample {
    pub fn add_recall(&mut self, recall: f64) {
        self.weight += 1.0;
        self.sum += recall;
        self.sum_of_squares += recall * recall;
    }

    fn add_sample(&mut self, other: Self, scale: f64) {
        self.weight += other.weight * scale;
        self.sum += other.sum * scale;
        self.sum_of_squares += other.sum_of_squares * scale;
    }

    fn get_mean(self) -> f64 {
        if self.weight > 0.0 {
            self.sum / self.weight
        } else {
            1.0
        }
    }

    /// Misses cluster in a few queries, which a small sample may lack. So the variance is computed
    /// as if one query had missed half of its neighbors.
    fn get_variance(self) -> f64 {
        (self.sum_of_squares + 0.25) / self.weight - self.get_mean().powi(2)
    }

    /// Returns the mean that a sample of [`CHECKED_QUERY_COUNT`] queries almost surely exceeds.
    fn get_lower_bound(self) -> f64 {
        if self.weight == 0.0 {
            return 1.0;
        }
        let variance = self.get_variance() * (1.0 / self.weight + 1.0 / CHECKED_QUERY_COUNT);
        self.get_mean() - MARGIN_STANDARD_ERRORS * variance.sqrt()
    }

    /// Returns whether the mean is lower than that of `other` by more than chance explains.
    fn is_worse_than(self, other: Self) -> bool {
        let variance = self.get_variance().max(other.get_variance())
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

    /// Beside real queries, the stored rows need no margin. They only keep the effort from falling
    /// while the queries happen to be easy.
    fn is_passing(self) -> bool {
        self.get_deciding_sample().get_lower_bound() >= PROMISED_RECALL
            && self.0[0].get_mean() >= PROMISED_RECALL
    }

    fn get_lowest_mean(self) -> f64 {
        let [stored, real] = self.0;
        stored.get_mean().min(real.get_mean())
    }
}

/// The samples at each level, accumulated over rounds.
#[derive(Default)]
pub(super) struct EffortLadder {
    samples: BTreeMap<i32, LevelSamples>,
    level: i32,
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
        let mut measured_levels = Vec::new();
        let mut test_level = |ladder: &mut Self, level: i32| {
            if !measured_levels.contains(&level) {
                measured_levels.push(level);
                ladder.add_samples(level, measure(get_effort(level)));
            }
            ladder.samples.get(&level).copied()
        };
        let mut level = self.level;
        let mut stride = 1;
        let mut chosen = loop {
            match test_level(self, level) {
                Some(samples) if samples.is_passing() => break (level, samples),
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
        let mut has_failed = false;
        while level > MIN_LEVEL && (!has_failed || mean > MIN_PROMISING_RECALL) {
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
            has_failed |= !samples.is_passing();
            if !has_failed {
                chosen = (level, samples);
            }
        }
        self.level = chosen.0;
        (
            get_effort(self.level),
            chosen.1.get_deciding_sample().get_mean() as f32,
        )
    }

    fn add_samples(&mut self, level: i32, new_samples: [RecallSample; 2]) {
        let earlier = self.samples.get(&level).copied().unwrap_or_default();
        let has_degraded = |(new, old): (&RecallSample, RecallSample)| {
            new.is_worse_than(old) && new.get_mean() < MIN_PROMISING_RECALL
        };
        if new_samples.iter().zip(earlier.0).any(has_degraded) {
            self.clear_samples();
        }
        let samples = &mut self.samples.entry(level).or_default().0;
        for (sample, mut new) in samples.iter_mut().zip(new_samples) {
            new.add_sample(*sample, 1.0 - new.weight / MAX_WEIGHT);
            *sample = new;
        }
    }
}

fn get_effort(level: i32) -> f32 {
    (level as f32 / LEVELS_PER_DOUBLING as f32).exp2()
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
            sample.add_recall((0..10).filter(|_| rng.random_bool(recall)).count() as f64 / 10.0);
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
    fn unreachable_recall_requires_an_exact_scan() {
        let rng = &mut StdRng::seed_from_u64(1);
        let (effort, _) = EffortLadder::default()
            .choose_effort(|_| [draw_sample(rng, 0.9, 128), RecallSample::default()]);
        assert_eq!(effort, f32::INFINITY);
    }
}
