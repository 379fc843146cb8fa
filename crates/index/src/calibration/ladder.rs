//! Chooses an effort from the recall curves of many queries.

use super::audit::MissRate;
use super::curve::{Curve, LEVEL_COUNT, get_effort};

/// The mean recall that the API promises.
pub(super) const PROMISED_RECALL: f64 = 0.95;
/// The promise must hold for the mean of any sample of this many queries.
const CHECKED_QUERY_COUNT: f64 = 1_000.0;
/// The margin, in standard errors of the difference between such a sample and ours.
const MARGIN_STANDARD_ERRORS: f64 = 3.0;
/// Old samples fade, so that each kind weighs at most this many queries.
const MAX_REAL_WEIGHT: f64 = 3_072.0;
const MAX_STORED_WEIGHT: f64 = 768.0;
/// The margin of fewer real queries would be so wide that even perfect searches barely pass.
const MIN_REAL_WEIGHT: f64 = 64.0;
const MIN_STORED_WEIGHT: f64 = 128.0;
/// From this weight, more samples lower the effort only slowly.
pub(super) const CONVERGED_WEIGHT: f64 = 1_500.0;

/// A search *fails* if its recall is below this.
const MIN_SEARCH_RECALL: f64 = 0.5;
/// The estimated share of failures to stay under. With its sampling error, that gives at most 0.2%.
const MAX_FAILURE_SHARE: f64 = 0.0013;
/// Failures are too rare to count precisely, so they are also counted at half the effort, where
/// typical data has about this many times as many.
const FAILURE_RATIO_PER_DOUBLING: f64 = 4.5;
/// The direct count has the larger sampling error, and decides only if it is this much higher.
const DIRECT_FAILURE_MARGIN: f64 = 1.3;
/// A smaller sample may have as many failures as one of these weights, because fewer would be noise.
const MIN_DIRECT_FAILURE_WEIGHT: f64 = 2_400.0;
const MIN_EXTRAPOLATED_FAILURE_WEIGHT: f64 = 800.0;

/// The weighted sums of the curves of one kind of query.
#[derive(Clone, Copy, Default)]
pub(super) struct RecallSamples {
    pub weight: f64,
    sums: Curve,
    sums_of_squares: Curve,
    failure_counts: Curve,
    row_count_sum: f64,
}

impl RecallSamples {
    fn add_curve(&mut self, curve: &Curve, row_count: usize, max_weight: f64) {
        self.scale_weight(((max_weight - 1.0) / self.weight).min(1.0));
        self.weight += 1.0;
        self.row_count_sum += row_count as f64;
        for (level, recall) in curve.0.into_iter().enumerate() {
            self.sums.0[level] += recall;
            self.sums_of_squares.0[level] += recall * recall;
            // Misses weigh slightly more than 1, which must not turn a recall of 0.5 into a failure.
            self.failure_counts.0[level] += f64::from(recall < MIN_SEARCH_RECALL - 0.005);
        }
    }

    fn scale_weight(&mut self, factor: f64) {
        let sums = self.sums.0.iter_mut().chain(&mut self.sums_of_squares.0);
        sums.chain(&mut self.failure_counts.0)
            .chain([&mut self.weight, &mut self.row_count_sum])
            .for_each(|sum| *sum *= factor);
    }

    fn get_mean(&self, effort: f32) -> f64 {
        self.sums.interpolate(effort) / self.weight
    }

    /// Returns how far the share of failures is below its limit.
    fn get_failure_surplus(&self, effort: f32) -> f64 {
        let direct_count = self.failure_counts.interpolate(effort);
        let direct_weight = self.weight.max(MIN_DIRECT_FAILURE_WEIGHT);
        // Where failures end abruptly, the extrapolation must not require twice the effort.
        let extrapolated_share = (self.failure_counts.interpolate(effort / 2.0)
            / FAILURE_RATIO_PER_DOUBLING
            / self.weight.max(MIN_EXTRAPOLATED_FAILURE_WEIGHT))
        .min(2.0 * (direct_count + 1.0) / direct_weight);
        MAX_FAILURE_SHARE
            - extrapolated_share.max(direct_count / DIRECT_FAILURE_MARGIN / direct_weight)
    }

    /// Returns the variance of one query's recall. Misses cluster in a few queries, which a small
    /// sample may lack. So it is computed as if one query had missed half of its neighbors.
    fn get_variance(&self, effort: f32) -> f64 {
        (self.sums_of_squares.interpolate(effort) + 0.25) / self.weight
            - self.get_mean(effort).powi(2)
    }
}

/// The least effort that keeps the promise, and what the samples say of it.
pub(super) struct Choice {
    /// Infinite if no level passes.
    pub effort: f32,
    pub recall: f64,
    /// The standard deviation of one query's recall.
    pub recall_deviation: f64,
    /// The mean size of the index when the samples were taken.
    pub row_count: usize,
}

/// The samples of stored rows and of real queries.
#[derive(Default)]
pub(super) struct EffortLadder {
    pub stored: RecallSamples,
    pub real: RecallSamples,
}

impl EffortLadder {
    pub fn add_curve(&mut self, is_real_query: bool, curve: &Curve, row_count: usize) {
        if is_real_query {
            self.real.add_curve(curve, row_count, MAX_REAL_WEIGHT);
        } else {
            self.stored.add_curve(curve, row_count, MAX_STORED_WEIGHT);
        }
    }

    /// Multiplies the weight of all samples so far by `factor`.
    pub fn scale_weight(&mut self, factor: f64) {
        self.stored.scale_weight(factor);
        self.real.scale_weight(factor);
    }

    pub fn has_real_queries(&self) -> bool {
        self.real.weight >= MIN_REAL_WEIGHT
    }

    pub fn has_enough_samples(&self) -> bool {
        self.has_real_queries() || self.stored.weight >= MIN_STORED_WEIGHT
    }

    /// Returns the choice for references that lack `miss_rate` of the true neighbors. There must be
    /// enough samples.
    ///
    /// `extra_recall` is required above the promise, but in full only of a converged sample: on top
    /// of a small sample's wide margin, it would require a recall near 1, at several times the effort.
    pub fn choose_effort(&self, miss_rate: MissRate, extra_recall: f64) -> Choice {
        let deciding = if self.has_real_queries() {
            &self.real
        } else {
            &self.stored
        };
        let target = PROMISED_RECALL + extra_recall * (deciding.weight / CONVERGED_WEIGHT).min(1.0);
        let get_surplus = |level: usize| {
            let effort = get_effort(level as f32);
            let variance = deciding.get_variance(effort)
                * (1.0 / deciding.weight + 1.0 / CHECKED_QUERY_COUNT)
                + miss_rate.variance;
            let lower_bound = deciding.get_mean(effort) - MARGIN_STANDARD_ERRORS * variance.sqrt();
            // Beside real queries, the stored rows need no margin. They only keep the effort from
            // falling while the queries happen to be easy. Without any, `min` ignores their NaN.
            let surplus = lower_bound.min(self.stored.get_mean(effort)) - miss_rate.mean - target;
            surplus.min(deciding.get_failure_surplus(effort))
        };
        let effort = match (0..LEVEL_COUNT).rfind(|&level| get_surplus(level) < 0.0) {
            None => get_effort(0.0),
            Some(level) if level + 1 == LEVEL_COUNT => f32::INFINITY,
            Some(level) => {
                let [deficit, surplus] = [-get_surplus(level), get_surplus(level + 1)];
                get_effort(level as f32 + (deficit / (deficit + surplus)) as f32)
            }
        };
        Choice {
            effort,
            recall: if effort.is_finite() {
                deciding.get_mean(effort) - miss_rate.mean
            } else {
                1.0
            },
            recall_deviation: deciding.get_variance(effort).sqrt(),
            row_count: (deciding.row_count_sum / deciding.weight).round() as usize,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use rand::prelude::*;

    use super::*;

    /// Returns the curve of a query. Each neighbor is found from some effort on, and those of one
    /// query are alike. The mean recall is near 0.96 at an effort of `difficulty`.
    pub fn draw_curve(rng: &mut StdRng, difficulty: f32) -> Curve {
        let scale = 0.04 * difficulty * -rng.random::<f32>().ln();
        let thresholds = [(); 10].map(|()| scale * (1.0 / rng.random::<f32>() - 1.0));
        Curve(std::array::from_fn(|level| {
            let effort = get_effort(level as f32);
            thresholds.iter().filter(|&&other| other <= effort).count() as f64 / 10.0
        }))
    }

    fn measure_recall(rng: &mut StdRng, difficulty: f32, effort: f32, query_count: usize) -> f64 {
        let recalls = (0..query_count).map(|_| draw_curve(rng, difficulty).interpolate(effort));
        recalls.sum::<f64>() / query_count as f64
    }

    fn add_curves(ladder: &mut EffortLadder, rng: &mut StdRng, [stored, real]: [f32; 2]) {
        for index in 0..640 {
            let is_real = index % 5 != 0;
            let curve = draw_curve(rng, if is_real { real } else { stored });
            ladder.add_curve(is_real, &curve, 1_000);
        }
    }

    #[test]
    fn chosen_effort_follows_the_harder_kind_of_query() {
        let rng = &mut StdRng::seed_from_u64(1);
        for difficulties in [[0.5, 0.8], [0.5, 10.0], [4.0, 0.5]] {
            let mut ladder = EffortLadder::default();
            (0..12).for_each(|_| add_curves(&mut ladder, rng, difficulties));
            let effort = ladder.choose_effort(MissRate::default(), 0.0).effort;
            assert!(measure_recall(rng, difficulties[1], effort, 10_000) > 0.955);
            let recall = measure_recall(rng, difficulties[0].max(difficulties[1]), effort, 10_000);
            assert!(
                (0.944..0.964).contains(&recall),
                "{difficulties:?}: {recall}"
            );
        }
    }

    #[test]
    fn few_checks_of_a_thousand_queries_fail_whatever_the_sample() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut failure_count = 0;
        for _ in 0..100 {
            let mut ladder = EffortLadder::default();
            for _ in 0..4 {
                add_curves(&mut ladder, rng, [0.5, 2.0]);
                let effort = ladder.choose_effort(MissRate::default(), 0.0).effort;
                let recall = measure_recall(rng, 2.0, effort, 1_000);
                failure_count += usize::from(recall < PROMISED_RECALL);
            }
        }
        assert!(failure_count <= 3, "{failure_count} of 400 checks failed");
    }

    #[test]
    fn extra_recall_and_missed_neighbors_raise_the_sampled_recall_by_about_as_much() {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut ladder = EffortLadder::default();
        (0..8).for_each(|_| add_curves(&mut ladder, rng, [0.5, 1.0]));
        // Only the mean decides here.
        ladder.real.failure_counts = Curve::default();
        let [plain, raised, corrected] = [(0.0, 0.0), (0.0, 0.01), (0.01, 0.0)].map(|pair| {
            let (mean, extra_recall) = pair;
            let variance = 0.0;
            let choice = ladder.choose_effort(MissRate { mean, variance }, extra_recall);
            ladder.real.get_mean(choice.effort)
        });
        assert!((0.007..0.011).contains(&(raised - plain)), "{raised}");
        assert!((0.007..0.011).contains(&(corrected - plain)), "{corrected}");
    }

    #[test]
    fn extra_recall_counts_in_proportion_to_the_weight_of_a_small_sample() {
        let mut ladder = EffortLadder::default();
        add_curves(&mut ladder, &mut StdRng::seed_from_u64(1), [0.5, 1.0]);
        ladder.scale_weight(0.1 * CONVERGED_WEIGHT / ladder.real.weight);
        let [plain, raised] = [0.0, 0.01].map(|extra_recall| {
            ladder
                .choose_effort(MissRate::default(), extra_recall)
                .recall
        });
        assert!((0.0002..0.0015).contains(&(raised - plain)), "{raised}");
    }

    #[test]
    fn rare_failures_raise_the_effort_although_the_mean_passes() {
        let rng = &mut StdRng::seed_from_u64(1);
        // A query finds all of its neighbors or none, and 1% fail at effort 1.
        let compute_failure_share = |effort: f32| 0.01 / effort.powi(2);
        let mut shares = [(); 20].map(|()| {
            let mut ladder = EffortLadder::default();
            for _ in 0..10_000 {
                let draw = rng.random::<f32>();
                let get_recall =
                    |level| f64::from(draw > compute_failure_share(get_effort(level as f32)));
                ladder.add_curve(true, &Curve(std::array::from_fn(get_recall)), 1_000);
            }
            compute_failure_share(ladder.choose_effort(MissRate::default(), 0.0).effort)
        });
        shares.sort_by(f32::total_cmp);
        assert!(shares[0] > 0.0005 && shares[19] < 0.002, "{shares:?}");
    }

    #[test]
    fn a_sample_of_a_thousand_queries_may_not_have_three_failures() {
        let mut ladder = EffortLadder::default();
        for rank in 1..=1_000 {
            // Ten queries fail at effort 1, and a quarter as many at twice the effort.
            let get_recall =
                |level| f64::from(rank as f32 > 10.0 / get_effort(level as f32).powi(2));
            ladder.add_curve(true, &Curve(std::array::from_fn(get_recall)), 1_000);
        }
        let effort = ladder.choose_effort(MissRate::default(), 0.0).effort;
        assert!(
            (0.001..0.002).contains(&(0.01 / effort.powi(2))),
            "{effort}"
        );
    }

    #[test]
    fn unreachable_recall_requires_an_exact_scan() {
        let mut ladder = EffortLadder::default();
        add_curves(&mut ladder, &mut StdRng::seed_from_u64(1), [1.0, 200.0]);
        let choice = ladder.choose_effort(MissRate::default(), 0.0);
        assert_eq!(choice.effort, f32::INFINITY);
    }
}
