//! Tracks in which of the scanned lists a search has found its hits, and derives its features.

use tidegate_kernels::{Candidates, LANE_COUNT};
use tidegate_store::Slot;

use super::layer::{Entry, Summary};
use super::tree::Tree;
use crate::stopping::{Features, HitGaps, to_feature};

/// Differences of distances below this share of the last hit's are rounding errors.
const MIN_RELATIVE_GAP: f32 = 1e-5;
/// Hits that are nearer than this share of the distance of the last list are all equally safe.
const MIN_DISTANCE_RATIO: f32 = 0.2;
/// Marks an entry in a list that was scanned for its band under `dot`, or that moved during its scan.
const UNREACHED_RANK: u32 = u32::MAX;

#[derive(Default)]
pub(super) struct HitRanks {
    /// Whether hits may have come from the index of outliers.
    pub has_outliers: bool,
    /// The score of each scanned list. Its index here is its *rank*.
    list_scores: Vec<f32>,
    /// The slot and the block of each entry that the present round has submitted.
    new_entries: Vec<(Slot, u32)>,
    /// The slot and the list rank of each scanned entry of a hit, in order.
    hit_entries: Vec<(Slot, u32)>,
}

impl HitRanks {
    pub fn clear(&mut self) {
        self.has_outliers = false;
        self.list_scores.clear();
        self.new_entries.clear();
        self.hit_entries.clear();
    }

    pub fn get_list_count(&self) -> usize {
        self.list_scores.len()
    }

    /// Records that `entries` of `tree` were submitted. The owner of a copy set stands for its members.
    pub fn add_entries(&mut self, tree: &Tree, entries: &[u32]) {
        self.new_entries.extend(entries.iter().filter_map(|&entry| {
            let item = tree.layers[0].get_item(Entry(entry));
            Some((
                Slot(tree.copy_sets.get_owner(item)?),
                entry / LANE_COUNT as u32,
            ))
        }));
    }

    /// Ends the round that scanned the sorted `lists`, which had `summaries`.
    pub fn finish_round(
        &mut self,
        lists: &Candidates,
        summaries: &[Summary],
        is_hit: impl Fn(Slot) -> bool,
    ) {
        let first_rank = self.list_scores.len();
        self.list_scores.extend(lists.get_scores());
        let is_hit = |entry: &(Slot, u32)| is_hit(entry.0);
        self.hit_entries.retain(is_hit);
        for (slot, block) in self.new_entries.drain(..).filter(is_hit) {
            let index = summaries.iter().position(|list| list.has_block(block));
            let rank = index.map_or(UNREACHED_RANK, |index| (first_rank + index) as u32);
            self.hit_entries.push((slot, rank));
        }
        self.hit_entries.sort_unstable();
        self.hit_entries.dedup();
    }

    /// Returns the ranks of the two lists of each hit that has an entry, if the rounds have reached them.
    fn iter_ranks(&self) -> impl Iterator<Item = [Option<u32>; 2]> {
        let hits = self.hit_entries.chunk_by(|left, right| left.0 == right.0);
        hits.map(|entries| {
            [0, 1].map(|index| Some(entries.get(index)?.1).filter(|&rank| rank != UNREACHED_RANK))
        })
    }

    /// Returns how many lists it took to find all of the present hits.
    pub fn count_required_lists(&self) -> u32 {
        let max_rank = self.iter_ranks().filter_map(|ranks| ranks[0]).max();
        max_rank.map_or(0, |rank| rank + 1)
    }

    /// Returns the features of a search with `hit_count` hits, the last at `hit_distance`. Adding
    /// `list_offset` turns the score of a list into its distance, and `distance_unit` makes distances
    /// comparable between queries. `frontier` has the unscanned lists.
    pub fn compute_features(
        &self,
        hit_count: usize,
        gaps: &HitGaps,
        [hit_distance, list_offset, distance_unit]: [f32; 3],
        frontier: &Candidates,
    ) -> Features {
        let scores = &self.list_scores;
        let (list_count, last_score) = (scores.len() as f32, scores[scores.len() - 1]);
        // A hit without an entry is an outlier that no round has reached. Otherwise it is from the tail,
        // and counts as found in the first two lists.
        let unreached_count = match self.has_outliers {
            true => hit_count.saturating_sub(self.iter_ranks().count()),
            false => 0,
        };
        let ranks = self
            .iter_ranks()
            .chain(std::iter::repeat_n([None; 2], unreached_count))
            .chain(std::iter::repeat([Some(0), Some(1)]));
        let hit_count = hit_count.max(1);
        let get_share =
            |rank: Option<u32>| rank.map_or(1.0, |rank| (rank as f32 + 0.5) / list_count);
        let mut sums = [0.0; 6];
        for [first_rank, second_rank] in ranks.take(hit_count) {
            let values = [
                get_share(first_rank),
                get_share(first_rank).sqrt().sqrt(),
                f32::from(first_rank.is_none()),
                f32::from(second_rank.is_none()),
                get_share(second_rank),
                first_rank.map_or(0.0, |rank| last_score - scores[rank as usize]),
            ];
            sums = std::array::from_fn(|index| sums[index] + values[index]);
        }
        let [
            first_rank,
            root_rank,
            unreached_share,
            single_entry_share,
            second_rank,
            hit_list_gap,
        ] = sums.map(|sum| sum / hit_count as f32);
        let list_gap = scores.iter().map(|score| last_score - score).sum::<f32>() / list_count;
        let [list_gap, hit_list_gap] =
            [list_gap, hit_list_gap].map(|gap| gap.max(MIN_RELATIVE_GAP * hit_distance));
        let hit_gap = gaps.mean * hit_distance;
        let count_near_lists =
            |gap: f32| (frontier.count_below(last_score + gap) as f32 + 0.5) / list_count;
        // Under `dot`, a list of long rows can have a negative distance.
        let [first_distance, last_distance] = [scores[0], last_score]
            .map(|score| (score + list_offset).max(MIN_DISTANCE_RATIO * hit_distance));
        let [count, best_ratio, mean_gap, lead] = gaps.list_ratios();
        let distance_ratio = (hit_distance / last_distance).max(MIN_DISTANCE_RATIO);
        [
            list_count,
            // The logarithms of these two are products, which let slopes change as a search continues.
            list_count.powf(0.1 * list_count.ln()),
            distance_ratio.powf(0.5 * list_count.ln()),
            hit_distance / distance_unit,
            (self.count_required_lists() as f32 + 0.5) / list_count,
            count,
            best_ratio,
            mean_gap,
            lead,
            distance_ratio,
            (last_distance / first_distance - 1.0).clamp(1e-4, 10.0),
            first_rank,
            root_rank,
            1.0 + unreached_share,
            1.0 + single_entry_share,
            second_rank,
            list_gap / hit_gap,
            hit_list_gap / hit_gap,
            count_near_lists(hit_gap),
            count_near_lists(hit_list_gap),
        ]
        .map(to_feature)
    }
}
