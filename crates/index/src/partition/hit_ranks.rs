//! Tracks in which of the scanned lists a search has found its hits.

use std::ops::Range;

use tidegate_kernels::{Candidates, LANE_COUNT};

use super::layer::{Entry, Layer};
use super::tree::Tree;
use crate::vector_index::Reranker;

/// The mean rank is computed from about this many entries, since each takes a pass over the lists.
const MAX_SAMPLE_LENGTH: usize = 64;

#[derive(Default)]
pub(super) struct HitRanks {
    /// The score and the blocks of each scanned list.
    list_scores: Vec<f32>,
    list_blocks: Vec<Range<u32>>,
    /// The slot and the block of each submitted entry that may still be a hit.
    entries: Vec<(u32, u32)>,
}

impl HitRanks {
    pub fn clear(&mut self) {
        self.list_scores.clear();
        self.list_blocks.clear();
        self.entries.clear();
    }

    /// Records that `lists` of `layer` were scanned.
    pub fn add_lists(&mut self, layer: &Layer, lists: &Candidates) {
        let get_blocks = |&list: &u32| layer.get_summary(list).get_blocks();
        self.list_scores.extend(lists.get_scores());
        (self.list_blocks).extend(lists.get_items().iter().map(get_blocks));
    }

    /// Records that `entries` of `tree` were submitted. The owner of a copy set stands for its members.
    pub fn add_entries(&mut self, tree: &Tree, entries: &[u32]) {
        self.entries.extend(entries.iter().filter_map(|&entry| {
            let item = tree.layers[0].get_item(Entry(entry));
            Some((tree.copy_sets.get_owner(item)?, entry / LANE_COUNT as u32))
        }));
    }

    /// Returns the mean rank of the nearest list of each hit, or zero if no list had a hit.
    pub fn compute_mean_rank(&mut self, reranker: &dyn Reranker) -> f32 {
        self.entries.retain(|&(slot, _)| reranker.is_hit(slot));
        self.entries.sort_unstable();
        let (rank_sum, hit_count) = (self.entries.chunk_by(|left, right| left.0 == right.0))
            .step_by(1 + self.entries.len() / MAX_SAMPLE_LENGTH)
            .filter_map(|entries| {
                entries
                    .iter()
                    .filter_map(|entry| self.find_rank(entry.1))
                    .min()
            })
            .fold((0, 0), |(sum, count), rank| (sum + rank, count + 1));
        rank_sum as f32 / hit_count.max(1) as f32
    }

    /// Returns the rank of the list that has `block`, or `None` if the list moved during its scan.
    fn find_rank(&self, block: u32) -> Option<usize> {
        let index = self
            .list_blocks
            .iter()
            .position(|blocks| blocks.contains(&block))?;
        let list_score = self.list_scores[index];
        Some(
            self.list_scores
                .iter()
                .filter(|&&score| score < list_score)
                .count(),
        )
    }
}
