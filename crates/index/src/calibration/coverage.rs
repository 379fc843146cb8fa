//! Tells whether the samples include searches like a given one, and which effort those need.
//!
//! The [strata](super::strata) assume that nearer hits are easier to find. But a search that has
//! missed its best hits in another topic can look easier than most samples. So the samples are also
//! divided into *groups* of similar values of each measure, without any order of difficulty. A kind
//! of search that differs in one measure then has either its own group or none.
//!
//! No measure shows that a search has missed one isolated row beside a topic, which costs a small
//! `k` all of its recall. So such a search also takes the effort of similar *mixtures*: sampled
//! queries between two random rows, which often have such a hit.

use serde::{Deserialize, Serialize};

use super::PREFIX_COUNT;
use crate::read::top_hits::Difficulty;

/// Fewer samples are no evidence.
const MIN_GROUP_LENGTH: usize = 8;
/// A group is divided if a quarter of its range has less than this share of its samples.
const MIN_QUARTER_SHARE: f64 = 1.0 / 16.0;
/// A group also covers the values within this share of its range beyond either end.
const RANGE_MARGIN: f64 = 0.5;

/// The samples within a range of one measure.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Group {
    range: [f64; 2],
    /// The effort for all hits, and that for every prefix of them.
    efforts: [f32; 2],
}

impl Group {
    /// Creates the group of `samples`, which are sorted by descending value, with `efforts` for each prefix.
    pub(super) fn new<T>(samples: &[(f64, T)], efforts: [f32; PREFIX_COUNT]) -> Self {
        Self {
            range: [samples[samples.len() - 1].0, samples[0].0],
            efforts: [efforts[0], efforts.into_iter().fold(0.0, f32::max)],
        }
    }
}

/// Returns evenly spread groups of `samples`, which are sorted by descending value.
/// `find_efforts` returns the effort for each prefix of the hits.
pub(super) fn create_groups<T>(
    samples: &[(f64, T)],
    find_efforts: impl Fn(&[(f64, T)]) -> [f32; PREFIX_COUNT],
) -> Vec<Group> {
    let start = samples.partition_point(|sample| sample.0 == f64::INFINITY);
    let end = samples.partition_point(|sample| sample.0 > f64::NEG_INFINITY);
    let (mut groups, mut parts) = (Vec::new(), vec![&samples[start..end.max(start)]]);
    while let Some(part) = parts.pop() {
        if part.len() < MIN_GROUP_LENGTH {
            continue;
        }
        let [min, max] = [part[part.len() - 1].0, part[0].0];
        let count_above =
            |share: f64| part.partition_point(|sample| sample.0 > min + share * (max - min));
        let offsets = [
            0,
            count_above(0.75),
            count_above(0.5),
            count_above(0.25),
            part.len(),
        ];
        let is_uneven = (offsets.windows(2))
            .any(|pair| (pair[1].abs_diff(pair[0]) as f64) < MIN_QUARTER_SHARE * part.len() as f64);
        if is_uneven && (1..part.len()).contains(&offsets[2]) {
            parts.extend(<[_; 2]>::from(part.split_at(offsets[2])));
        } else {
            groups.push(Group::new(part, find_efforts(part)));
        }
    }
    groups
}

/// The groups of one class of searches.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// For each measure of the difficulty of the first 10 hits.
    pub(super) groups: [Vec<Group>; 3],
    /// The same for the mixtures.
    pub(super) mixture_groups: [Vec<Group>; 3],
    /// The highest distance of a sample's last hit.
    pub(super) max_distance: f64,
}

impl Coverage {
    /// Returns the effort for a search whose first 10 hits have `difficulty`, or `None` if no group
    /// covers one of its measures.
    pub(super) fn find_effort(&self, is_small_k: bool, difficulty: Difficulty) -> Option<f32> {
        // The measures of a search that another shard has bounded do not describe its own hits.
        if difficulty[2] == f64::NEG_INFINITY {
            return (difficulty[0] <= self.max_distance).then_some(0.0);
        }
        (0..2 + usize::from(is_small_k)).try_fold(0.0, |effort: f32, measure| {
            let find_effort = |groups: &[Vec<Group>; 3]| {
                find_covering_effort(&groups[measure], is_small_k, difficulty[measure])
            };
            let mixture_effort = is_small_k
                .then(|| find_effort(&self.mixture_groups))
                .flatten();
            Some(
                effort
                    .max(find_effort(&self.groups)?)
                    .max(mixture_effort.unwrap_or(0.0)),
            )
        })
    }
}

/// Returns the effort of the group that contains `value`, or else the highest of those that cover it.
fn find_covering_effort(groups: &[Group], is_small_k: bool, value: f64) -> Option<f32> {
    [0.0, RANGE_MARGIN].into_iter().find_map(|margin| {
        let covering_groups = groups.iter().filter(|group| {
            let [min, max] = group.range;
            (min - value).max(value - max) <= margin * (max - min)
        });
        (covering_groups.map(|group| group.efforts[usize::from(is_small_k)])).reduce(f32::max)
    })
}
