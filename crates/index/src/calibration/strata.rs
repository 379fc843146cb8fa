//! Chooses an effort for each range of a search's [`Difficulty`].
//!
//! The mean over all samples hides a minority of hard searches, such as off-topic queries or those
//! whose filter rejects their own topic. Their hits are more distant, so the samples are divided into
//! *strata* by each measure of that, and each stratum must reach the recall by itself.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::audit::MissRate;
use super::curve::{Curve, LEVEL_COUNT, get_effort};
use super::ladder::PROMISED_RECALL;
use crate::read::top_hits::Difficulty;

/// An index keeps one sample for this many rows, within the range of counts.
const ROWS_PER_SAMPLE: usize = 8;
pub(super) const MIN_CAPACITY: usize = 512;
const MAX_CAPACITY: usize = 3_072;
/// The samples of the hardest stratum. Each further one has twice as many.
const FIRST_STRATUM_LENGTH: usize = 8;
/// The margin of a stratum's mean recall, in its standard errors.
const MARGIN_STANDARD_ERRORS: f64 = 1.5;
/// The margin takes at most this share of the permitted misses.
const MAX_MARGIN_SHARE: f64 = 0.7;
/// The stored value of a sample that misses all hits.
const MISS_UNITS: f64 = 200.0;

/// The efforts that reach one measure of recall in each stratum.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct EffortTable {
    /// The effort of a first attempt that has the least expected cost, counting second attempts.
    initial_effort: f32,
    /// The difficulty above which each effort is required. Both descend.
    steps: Vec<(f64, f32)>,
}

impl EffortTable {
    /// Creates the table for the difficulties and miss curves of `samples`, hardest first.
    fn new(
        samples: &[(f64, &MissCurve)],
        max_missed_share: f64,
        [min_effort, outlier_effort]: [f32; 2],
    ) -> Self {
        let strata = split_strata(samples);
        // A small stratum can pass by chance, so it takes at least the effort of the easier ones.
        let (mut steps, mut min_difficulty, mut effort) =
            (Vec::new(), f64::NEG_INFINITY, min_effort);
        for stratum in strata.iter().rev() {
            let curves = stratum.iter().map(|sample| sample.1);
            effort = effort.max(find_least_effort(curves, max_missed_share));
            steps.push((min_difficulty, effort));
            min_difficulty = stratum[0].0;
        }
        steps.reverse();
        steps[0].1 = effort.max(outlier_effort);
        let compute_cost = |initial_effort: f32| -> f32 {
            let repeats = steps
                .iter()
                .zip(&strata)
                .filter(|(step, _)| step.1 > initial_effort);
            initial_effort * samples.len() as f32
                + repeats
                    .map(|(step, stratum)| step.1 * stratum.len() as f32)
                    .sum::<f32>()
        };
        let initial_effort = (steps.iter().map(|step| step.1))
            .min_by(|&left, &right| compute_cost(left).total_cmp(&compute_cost(right)))
            .expect("there is a stratum");
        Self {
            initial_effort,
            steps,
        }
    }
}

/// What the strata require of one class of searches, for each measure of [`Difficulty`]. Without
/// samples, that is an effort of zero.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StratumEfforts {
    all_hits: [EffortTable; 2],
    /// The best hit can be harder to find than the others, which matters to a search for fewer than 10.
    best_hit: [EffortTable; 2],
}

impl StratumEfforts {
    fn iter_tables(&self, is_small_k: bool) -> impl Iterator<Item = &EffortTable> {
        (self.all_hits.iter()).chain(self.best_hit.iter().filter(move |_| is_small_k))
    }

    /// Returns the least effort of a first attempt. It is infinite if only an exact scan suffices.
    pub fn get_initial_effort(&self, is_small_k: bool) -> f32 {
        (self.iter_tables(is_small_k)).fold(0.0, |effort, table| table.initial_effort.max(effort))
    }

    /// Returns the effort for a search whose first attempt has shown `difficulty`.
    pub fn get_required_effort(&self, is_small_k: bool, difficulty: Difficulty) -> f32 {
        (self
            .iter_tables(is_small_k)
            .zip(difficulty.into_iter().cycle()))
        .filter_map(|(table, value)| table.steps.iter().find(|step| value > step.0))
        .fold(0.0, |effort, step| step.1.max(effort))
    }

    /// Returns whether too few samples reach `difficulty` to justify a low effort.
    pub(super) fn is_outlier(&self, difficulty: Difficulty) -> bool {
        (self.all_hits.iter().zip(difficulty))
            .any(|(table, value)| table.steps.first().is_some_and(|step| value > step.0))
    }
}

/// The share of the hits that a query misses at each level, in [`MISS_UNITS`].
type MissCurve = [u8; LEVEL_COUNT];

struct Sample {
    difficulty: Difficulty,
    /// For all hits, and for the best one.
    misses: [MissCurve; 2],
}

/// The latest samples, oldest first.
#[derive(Default)]
pub(super) struct Strata {
    samples: VecDeque<Sample>,
    /// The samples that were added since the efforts were last chosen.
    new_sample_count: usize,
}

impl Strata {
    pub fn get_sample_count(&self) -> usize {
        self.samples.len()
    }

    /// Adds the recalls of all hits and of the best hit, for a query in an index of `row_count` rows.
    pub fn add_sample(&mut self, difficulty: Difficulty, curves: [Curve; 2], row_count: usize) {
        self.retain_latest((row_count / ROWS_PER_SAMPLE).clamp(MIN_CAPACITY, MAX_CAPACITY) - 1);
        let encode_recall = |recall: f64| ((1.0 - recall) * MISS_UNITS).round() as u8;
        let misses = curves.map(|curve| curve.0.map(encode_recall));
        self.samples.push_back(Sample { difficulty, misses });
        self.new_sample_count += 1;
    }

    /// Drops all but the latest `count` samples.
    pub fn retain_latest(&mut self, count: usize) {
        self.samples
            .drain(..self.samples.len().saturating_sub(count));
    }

    /// Returns new efforts, unless few samples were added since the last call.
    ///
    /// `miss_rates` are those of the references, for all hits and for the best one. The hardest
    /// stratum also stands for every search beyond it, so it gets at least `outlier_effort`.
    pub fn choose_efforts(
        &mut self,
        miss_rates: [MissRate; 2],
        extra_recall: f64,
        [class_effort, outlier_effort]: [f32; 2],
    ) -> Option<StratumEfforts> {
        if self.new_sample_count.min(self.samples.len()) < FIRST_STRATUM_LENGTH {
            return None;
        }
        self.new_sample_count = 0;
        let orders = [0, 1].map(|measure| {
            let mut samples = Vec::from_iter(
                self.samples
                    .iter()
                    .map(|sample| (sample.difficulty[measure], &sample.misses)),
            );
            samples.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
            samples
        });
        let [all_hits, best_hit] = [0, 1].map(|index| {
            let miss_rate = miss_rates[index];
            let max_missed_share = (1.0 - PROMISED_RECALL - extra_recall - miss_rate.mean).max(0.0);
            let is_reachable = miss_rate.compute_lower_bound(2.0) < 1.0 - PROMISED_RECALL;
            let min_effort = if is_reachable {
                class_effort
            } else {
                f32::INFINITY
            };
            orders.each_ref().map(|samples| {
                let samples = Vec::from_iter(
                    samples
                        .iter()
                        .map(|&(difficulty, misses)| (difficulty, &misses[index])),
                );
                EffortTable::new(&samples, max_missed_share, [min_effort, outlier_effort])
            })
        });
        Some(StratumEfforts { all_hits, best_hit })
    }
}

/// Divides `samples` into parts of doubling length. The last part also takes a shorter remainder.
fn split_strata<T>(mut samples: &[T]) -> Vec<&[T]> {
    let (mut strata, mut length) = (Vec::new(), FIRST_STRATUM_LENGTH);
    while samples.len() >= 2 * length {
        strata.extend(samples.split_off(..length));
        length *= 2;
    }
    strata.push(samples);
    strata
}

/// Returns the effort from which `curves` miss at most `max_missed_share` of the hits, with a margin.
fn find_least_effort<'a>(
    curves: impl ExactSizeIterator<Item = &'a MissCurve>,
    max_missed_share: f64,
) -> f32 {
    let count = curves.len() as f64;
    let (mut sums, mut sums_of_squares) = ([0; LEVEL_COUNT], [0; LEVEL_COUNT]);
    for curve in curves {
        for level in 0..LEVEL_COUNT {
            sums[level] += u32::from(curve[level]);
            sums_of_squares[level] += u32::from(curve[level]).pow(2);
        }
    }
    let is_failing = |&level: &usize| {
        let mean = f64::from(sums[level]) / MISS_UNITS / count;
        // A small stratum may lack the rare query that misses half of its hits.
        let variance =
            (f64::from(sums_of_squares[level]) / MISS_UNITS.powi(2) + 0.25) / count - mean * mean;
        let margin = MARGIN_STANDARD_ERRORS * (variance / count).sqrt();
        mean + margin.min(MAX_MARGIN_SHARE * max_missed_share) > max_missed_share
    };
    let level = (0..LEVEL_COUNT)
        .rfind(is_failing)
        .map_or(0, |level| level + 1);
    get_effort(level as f32)
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::ladder::tests::draw_curve;
    use super::*;

    #[test]
    fn distant_searches_reach_the_recall_at_any_share_of_the_samples() {
        let rng = &mut StdRng::seed_from_u64(1);
        for hard_share in [0.0, 0.002, 0.01, 0.05, 0.3] {
            let mut strata = Strata::default();
            for _ in 0..MAX_CAPACITY {
                let (offset, difficulty) = if rng.random_bool(hard_share) {
                    (1.0, 4.0)
                } else {
                    (0.0, 0.05)
                };
                strata.add_sample(
                    [offset + rng.random::<f64>(); 2],
                    [draw_curve(rng, difficulty); 2],
                    100_000,
                );
            }
            let efforts = strata
                .choose_efforts(Default::default(), 0.0, [0.125, 8.0])
                .unwrap();
            let recalls = (0..2_000).map(|_| {
                let effort = efforts.get_required_effort(false, [1.0 + rng.random::<f64>(), 0.0]);
                draw_curve(rng, 4.0).interpolate(effort)
            });
            let recall = recalls.sum::<f64>() / 2_000.0;
            assert!(
                recall >= PROMISED_RECALL,
                "share {hard_share}: recall {recall}"
            );
            assert!(efforts.get_required_effort(false, [0.1, 0.0]) < 0.2);
        }
    }
}
