//! Chooses an effort for each range of a search's [`Difficulty`].
//!
//! The mean over all samples hides a minority of hard searches, such as off-topic queries or those
//! whose filter rejects their own topic. Their hits are more distant, so the samples are divided into
//! *strata* by each measure of that, and each stratum must reach the recall by itself.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::PREFIX_COUNT;
use super::audit::MissRate;
use super::coverage::{Coverage, Group, create_groups};
use super::curve::{Curve, LEVEL_COUNT, MAX_EFFORT, get_effort};
use super::ladder::PROMISED_RECALL;
use crate::read::top_hits::Difficulty;

/// An index keeps one sample for this many rows, within the range of counts.
const ROWS_PER_SAMPLE: usize = 8;
pub(super) const MIN_CAPACITY: usize = 512;
const MAX_CAPACITY: usize = 3_072;
const MAX_MIXTURE_COUNT: usize = 512;
/// A shorter group often has no missed best hit by chance.
const MIXTURE_GROUP_LENGTH: usize = 96;
/// Mixtures may have this share of the permitted misses, because only some have an isolated hit.
const MIXTURE_MISS_RATIO: f64 = 0.4;
/// The samples of the hardest stratum. Each further one has twice as many.
const FIRST_STRATUM_LENGTH: usize = 8;
/// The margin of a stratum's mean recall, in its standard errors.
const MARGIN_STANDARD_ERRORS: f64 = 1.5;
/// The margin takes at most this share of the permitted misses.
const MAX_MARGIN_SHARE: f64 = 0.7;
/// The stored value of a sample that misses all hits.
const MISS_UNITS: f64 = 200.0;

struct Stratum {
    max_difficulty: f64,
    sample_count: usize,
    /// The least effort that reaches the recall of each prefix.
    efforts: [f32; PREFIX_COUNT],
}

/// The efforts that reach the recall in each stratum.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct EffortTable {
    /// The effort of a first attempt that has the least expected cost, counting second attempts.
    initial_effort: f32,
    /// The difficulty above which each effort is required. Both descend.
    steps: Vec<(f64, f32)>,
}

impl EffortTable {
    /// Creates the table for `strata`, hardest first, and the recall of each of `prefixes`.
    fn new(
        strata: &[Stratum],
        prefixes: Range<usize>,
        [min_effort, outlier_effort]: [f32; 2],
    ) -> Self {
        // A small stratum can pass by chance, so it takes at least the effort of the easier ones.
        let (mut steps, mut min_difficulty, mut effort) =
            (Vec::new(), f64::NEG_INFINITY, min_effort);
        for stratum in strata.iter().rev() {
            effort = (stratum.efforts[prefixes.clone()].iter().copied()).fold(effort, f32::max);
            steps.push((min_difficulty, effort));
            min_difficulty = stratum.max_difficulty;
        }
        steps.reverse();
        steps[0].1 = effort.max(outlier_effort);
        let sample_count: usize = strata.iter().map(|stratum| stratum.sample_count).sum();
        let compute_cost = |initial_effort: f32| -> f32 {
            let repeats = steps
                .iter()
                .zip(strata)
                .filter(|(step, _)| step.1 > initial_effort);
            // An infinite effort is an exact scan, whose cost is finite.
            initial_effort * sample_count as f32
                + repeats
                    .map(|(step, stratum)| {
                        step.1.min(2.0 * MAX_EFFORT) * stratum.sample_count as f32
                    })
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
    /// The first hits can be harder to find than the others, which matters to a search for fewer
    /// than 10. Only these tables use the distance of the best hit.
    first_hits: [EffortTable; 3],
    /// Absent without samples. An index file stores it separately.
    #[serde(skip)]
    pub coverage: Option<Coverage>,
}

impl StratumEfforts {
    /// Returns the tables that apply, each with the index of its measure.
    fn iter_tables(&self, is_small_k: bool) -> impl Iterator<Item = (usize, &EffortTable)> {
        (self.all_hits.iter().enumerate()).chain(
            self.first_hits
                .iter()
                .enumerate()
                .filter(move |_| is_small_k),
        )
    }

    /// Returns the least effort of a first attempt. It is infinite if only an exact scan suffices.
    pub fn get_initial_effort(&self, is_small_k: bool) -> f32 {
        (self.iter_tables(is_small_k))
            .fold(0.0, |effort, (_, table)| table.initial_effort.max(effort))
    }

    /// Returns the effort for a search whose first attempt has shown `difficulty`.
    pub fn get_required_effort(&self, is_small_k: bool, difficulty: Difficulty) -> f32 {
        (self.iter_tables(is_small_k))
            .filter_map(|(measure, table)| {
                table.steps.iter().find(|step| difficulty[measure] > step.0)
            })
            .fold(0.0, |effort, step| step.1.max(effort))
    }

    /// Returns the effort of the samples whose first 10 hits have a similar `difficulty`, or `None`
    /// if there are too few.
    pub fn find_group_effort(&self, is_small_k: bool, difficulty: Difficulty) -> Option<f32> {
        self.coverage.as_ref()?.find_effort(is_small_k, difficulty)
    }

    /// Returns whether too few samples reach `difficulty` to justify a low effort.
    pub(super) fn is_outlier(&self, difficulty: Difficulty) -> bool {
        (self.all_hits.iter().zip(difficulty))
            .any(|(table, value)| table.steps.first().is_some_and(|step| value > step.0))
    }
}

struct Sample {
    difficulty: Difficulty,
    top_10_difficulty: Difficulty,
    /// The missed share of each prefix in [`MISS_UNITS`], for each level up to the last with a miss.
    misses: Box<[[u8; PREFIX_COUNT]]>,
}

impl Sample {
    fn new(
        [difficulty, top_10_difficulty]: [Difficulty; 2],
        curves: [Curve; PREFIX_COUNT],
    ) -> Self {
        let encode_recall = |recall: f64| ((1.0 - recall) * MISS_UNITS).round() as u8;
        let encode_level =
            |level: usize| curves.each_ref().map(|curve| encode_recall(curve.0[level]));
        let last_level = (0..LEVEL_COUNT).rfind(|&level| encode_level(level) != [0; PREFIX_COUNT]);
        let misses = (0..last_level.map_or(0, |level| level + 1))
            .map(encode_level)
            .collect();
        Self {
            difficulty,
            top_10_difficulty,
            misses,
        }
    }
}

/// The latest samples, oldest first.
#[derive(Default)]
pub(super) struct Strata {
    samples: VecDeque<Sample>,
    /// See [`super::coverage`].
    mixtures: VecDeque<Sample>,
    /// The samples that were added since the efforts were last chosen.
    new_sample_count: usize,
}

impl Strata {
    pub fn get_sample_count(&self) -> usize {
        self.samples.len()
    }

    /// Adds the recalls of each prefix, for a query in an index of `row_count` rows.
    pub fn add_sample(
        &mut self,
        difficulties: [Difficulty; 2],
        curves: [Curve; PREFIX_COUNT],
        row_count: usize,
    ) {
        self.retain_latest((row_count / ROWS_PER_SAMPLE).clamp(MIN_CAPACITY, MAX_CAPACITY) - 1);
        self.samples.push_back(Sample::new(difficulties, curves));
        self.new_sample_count += 1;
    }

    /// Does the same for a query between two rows.
    pub fn add_mixture(&mut self, difficulties: [Difficulty; 2], curves: [Curve; PREFIX_COUNT]) {
        self.mixtures.push_back(Sample::new(difficulties, curves));
    }

    /// Drops all but the latest `count` samples, and keeps no more mixtures than that.
    pub fn retain_latest(&mut self, count: usize) {
        let mixture_count = count.min(MAX_MIXTURE_COUNT);
        self.mixtures
            .drain(..self.mixtures.len().saturating_sub(mixture_count));
        self.samples
            .drain(..self.samples.len().saturating_sub(count));
    }

    /// Returns new efforts, unless few samples were added since the last call.
    ///
    /// `miss_rates` are those of the references, for each prefix of the hits. The hardest
    /// stratum also stands for every search beyond it, so it gets at least `outlier_effort`.
    pub fn choose_efforts(
        &mut self,
        miss_rates: [MissRate; PREFIX_COUNT],
        extra_recall: f64,
        [class_effort, outlier_effort]: [f32; 2],
    ) -> Option<StratumEfforts> {
        if self.new_sample_count.min(self.samples.len()) < FIRST_STRATUM_LENGTH {
            return None;
        }
        self.new_sample_count = 0;
        let max_missed_shares =
            miss_rates.map(|rate| (1.0 - PROMISED_RECALL - extra_recall - rate.mean).max(0.0));
        let find_efforts = |samples: &[(f64, &Sample)], miss_ratio: f64| {
            find_least_efforts(
                samples.iter().map(|sample| &*sample.1.misses),
                max_missed_shares.map(|share| miss_ratio * share),
            )
        };
        let groups = [0, 1, 2].map(|measure| {
            let samples = sort_samples(&self.samples, |sample| sample.top_10_difficulty[measure]);
            create_groups(&samples, |group| find_efforts(group, 1.0))
        });
        let mixture_groups = [0, 1, 2].map(|measure| {
            let samples = sort_samples(&self.mixtures, |sample| sample.top_10_difficulty[measure]);
            let group_count = (samples.len() / MIXTURE_GROUP_LENGTH).max(1);
            (samples.chunks(samples.len().div_ceil(group_count).max(1)))
                .map(|group| Group::new(group, find_efforts(group, MIXTURE_MISS_RATIO)))
                .collect()
        });
        let strata = [0, 1, 2].map(|measure| {
            let samples = sort_samples(&self.samples, |sample| sample.difficulty[measure]);
            Vec::from_iter(split_strata(&samples).into_iter().map(|samples| Stratum {
                max_difficulty: samples[0].0,
                sample_count: samples.len(),
                efforts: find_efforts(samples, 1.0),
            }))
        });
        let create_table = |measure: usize, prefixes: Range<usize>| {
            let is_reachable = (miss_rates[prefixes.clone()].iter())
                .all(|rate| rate.compute_lower_bound(2.0) < 1.0 - PROMISED_RECALL);
            let min_effort = if is_reachable {
                class_effort
            } else {
                f32::INFINITY
            };
            EffortTable::new(&strata[measure], prefixes, [min_effort, outlier_effort])
        };
        Some(StratumEfforts {
            all_hits: std::array::from_fn(|measure| create_table(measure, 0..1)),
            first_hits: std::array::from_fn(|measure| create_table(measure, 1..PREFIX_COUNT)),
            coverage: Some(Coverage {
                groups,
                mixture_groups,
                max_distance: strata[0][0].max_difficulty,
            }),
        })
    }
}

/// Returns `samples` with their results of `get_value`, highest first.
fn sort_samples(
    samples: &VecDeque<Sample>,
    get_value: impl Fn(&Sample) -> f64,
) -> Vec<(f64, &Sample)> {
    let mut samples = Vec::from_iter(samples.iter().map(|sample| (get_value(sample), sample)));
    samples.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
    samples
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

/// Returns for each prefix the effort from which `curves` miss at most its value in
/// `max_missed_shares`, with a margin.
fn find_least_efforts<'a>(
    curves: impl ExactSizeIterator<Item = &'a [[u8; PREFIX_COUNT]]>,
    max_missed_shares: [f64; PREFIX_COUNT],
) -> [f32; PREFIX_COUNT] {
    let count = curves.len() as f64;
    let [mut sums, mut sums_of_squares] = [[[0; PREFIX_COUNT]; LEVEL_COUNT]; 2];
    for (level, misses) in curves.flat_map(|curve| curve.iter().enumerate()) {
        for (prefix, &units) in misses.iter().enumerate() {
            sums[level][prefix] += u32::from(units);
            sums_of_squares[level][prefix] += u32::from(units).pow(2);
        }
    }
    std::array::from_fn(|prefix| {
        let max_missed_share = max_missed_shares[prefix];
        let is_failing = |&level: &usize| {
            let mean = f64::from(sums[level][prefix]) / MISS_UNITS / count;
            // A small stratum may lack the rare query that misses half of its hits.
            let variance = (f64::from(sums_of_squares[level][prefix]) / MISS_UNITS.powi(2) + 0.25)
                / count
                - mean * mean;
            let margin = MARGIN_STANDARD_ERRORS * (variance / count).sqrt();
            mean + margin.min(MAX_MARGIN_SHARE * max_missed_share) > max_missed_share
        };
        match (0..LEVEL_COUNT)
            .rfind(is_failing)
            .map_or(0, |level| level + 1)
        {
            LEVEL_COUNT => f32::INFINITY,
            level => get_effort(level as f32),
        }
    })
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::ladder::tests::draw_curve;
    use super::*;

    #[test]
    fn only_a_small_k_takes_the_effort_of_mixtures_that_look_like_the_real_queries() {
        let rng = &mut StdRng::seed_from_u64(3);
        let mut strata = Strata::default();
        for index in 0..1_000 {
            strata.add_sample(
                [[rng.random(); 3]; 2],
                [draw_curve(rng, 0.05); PREFIX_COUNT],
                100_000,
            );
            if index % 5 == 0 {
                strata.add_mixture([[rng.random(); 3]; 2], [draw_curve(rng, 4.0); PREFIX_COUNT]);
            }
        }
        let efforts = strata
            .choose_efforts(Default::default(), 0.0, [0.125, 8.0])
            .unwrap();
        let [effort, small_k_effort] = [false, true]
            .map(|is_small_k| efforts.find_group_effort(is_small_k, [0.5; 3]).unwrap());
        assert!(
            effort < 0.2 && small_k_effort > 3.0,
            "{effort} and {small_k_effort}"
        );
    }

    #[test]
    fn hard_searches_between_easy_ones_have_their_own_effort_or_none() {
        let rng = &mut StdRng::seed_from_u64(2);
        for hard_count in [0, 3, 30, 300] {
            let mut strata = Strata::default();
            for index in 0..MAX_CAPACITY {
                let (offset, difficulty) = if index < hard_count {
                    (3.0, 4.0)
                } else {
                    (8.0 * (index % 2) as f64, 0.05)
                };
                strata.add_sample(
                    [[offset + rng.random::<f64>(); 3]; 2],
                    [draw_curve(rng, difficulty); PREFIX_COUNT],
                    100_000,
                );
            }
            let efforts = strata
                .choose_efforts(Default::default(), 0.0, [0.125, 8.0])
                .unwrap();
            let recalls = (0..2_000).map(|_| {
                let effort = efforts.find_group_effort(true, [3.0 + rng.random::<f64>(); 3]);
                effort.map_or(1.0, |effort| draw_curve(rng, 4.0).interpolate(effort))
            });
            let recall = recalls.sum::<f64>() / 2_000.0;
            assert!(
                recall >= PROMISED_RECALL,
                "{hard_count} samples: recall {recall}"
            );
            for value in [0.5, 8.5] {
                assert!(efforts.find_group_effort(true, [value; 3]).unwrap() < 0.2);
            }
        }
    }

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
                    [[offset + rng.random::<f64>(); 3]; 2],
                    [draw_curve(rng, difficulty); PREFIX_COUNT],
                    100_000,
                );
            }
            let efforts = strata
                .choose_efforts(Default::default(), 0.0, [0.125, 8.0])
                .unwrap();
            let recalls = (0..2_000).map(|_| {
                let effort =
                    efforts.get_required_effort(false, [1.0 + rng.random::<f64>(), 0.0, 0.0]);
                draw_curve(rng, 4.0).interpolate(effort)
            });
            let recall = recalls.sum::<f64>() / 2_000.0;
            assert!(
                recall >= PROMISED_RECALL,
                "share {hard_share}: recall {recall}"
            );
            assert!(efforts.get_required_effort(false, [0.1, 0.0, 0.0]) < 0.2);
        }
    }
}
