//! Chooses an effort from recall samples at geometrically spaced efforts, the *levels*.

use std::collections::BTreeMap;

/// The recall@10 that the API promises.
const PROMISED_RECALL: f64 = 0.95;
/// The promise must hold for the mean of any sample of this many queries.
const CHECKED_QUERY_COUNT: f64 = 1_000.0;
/// The margin, in standard errors of the difference between such a sample and ours.
const MARGIN_STANDARD_ERRORS: f64 = 3.0;
/// The weight that earlier samples keep when a round adds to them.
const DECAY: f64 = 0.9;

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

    /// Returns the mean that another sample of `query_count` queries almost surely exceeds.
    fn get_lower_bound(self, query_count: f64) -> f64 {
        if self.weight == 0.0 {
            return 1.0;
        }
        let variance = (self.sum_of_squares / self.weight - self.get_mean().powi(2)).max(0.0);
        self.get_mean()
            - MARGIN_STANDARD_ERRORS * (variance / self.weight + variance / query_count).sqrt()
    }
}

/// The samples at each level, accumulated over rounds: one of stored rows and one of real queries.
#[derive(Default)]
pub(super) struct EffortLadder {
    samples: BTreeMap<i32, [RecallSample; 2]>,
    level: i32,
}

impl EffortLadder {
    /// Forgets the samples, which no longer describe the collection.
    pub fn clear_samples(&mut self) {
        self.samples.clear();
    }

    /// Measures the levels around the previous choice with `measure`, and returns the lowest effort
    /// that passes and its recall. The effort is infinite if no level passes.
    pub fn choose_effort(
        &mut self,
        mut measure: impl FnMut(f32) -> [RecallSample; 2],
    ) -> (f32, f32) {
        let mut level = self.level;
        let mut lowest_level = MIN_LEVEL;
        let mut stride = 1;
        while !self.test_level(level, &mut measure) {
            if level == MAX_LEVEL {
                self.level = level;
                return (f32::INFINITY, 1.0);
            }
            lowest_level = level + 1;
            level = (level + stride).min(MAX_LEVEL);
            stride = (stride * 2).min(LEVELS_PER_DOUBLING);
        }
        while level > lowest_level {
            let lower_level =
                (level - stride.min((level - lowest_level + 1) / 2)).max(lowest_level);
            if self.test_level(lower_level, &mut measure) {
                level = lower_level;
                stride *= 2;
            } else {
                lowest_level = lower_level + 1;
            }
        }
        self.level = level;
        let [stored, real] = self.samples[&level];
        (
            get_effort(level),
            if real.weight > 0.0 { real } else { stored }.get_mean() as f32,
        )
    }

    fn test_level(
        &mut self,
        level: i32,
        measure: &mut impl FnMut(f32) -> [RecallSample; 2],
    ) -> bool {
        let mut combined = measure(get_effort(level));
        let mut earlier = self.samples.get(&level).copied().unwrap_or_default();
        let has_degraded = |(new, old): (&RecallSample, &RecallSample)| {
            old.weight > 0.0
                && new.weight > 0.0
                && new.get_mean() < old.get_lower_bound(new.weight)
                && new.get_mean() < 0.96
        };
        if combined.iter().zip(&earlier).any(has_degraded) {
            self.clear_samples();
            earlier = Default::default();
        }
        for (sample, old) in combined.iter_mut().zip(earlier) {
            sample.add_sample(old, if sample.weight > 0.0 { DECAY } else { 1.0 });
        }
        self.samples.insert(level, combined);
        combined
            .iter()
            .all(|sample| sample.get_lower_bound(CHECKED_QUERY_COUNT) >= PROMISED_RECALL)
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
