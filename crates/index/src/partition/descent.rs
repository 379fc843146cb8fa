//! Finds the lists nearest to a vector, from the top layer down.
//!
//! A descent keeps the lists that it has scored but not yet scanned, so a search can widen it without
//! repeating any work.

use tidegate_kernels::Candidates;

use super::layer::{Band, Entry};
use super::scanner::{Scan, Scanner};
use super::tree::{LEVEL_COUNT, TOP_LEVEL, Tree};

/// The lists of the top layer that are scanned for any number of groups, and the groups for each
/// further one.
const MIN_TOP_LIST_COUNT: usize = 8;
const GROUPS_PER_TOP_LIST: usize = 3;

/// The state of one descent. Reuse it to avoid allocation.
#[derive(Default)]
pub(super) struct Descent {
    pub scanner: Scanner,
    /// The lists that were last taken, in any order.
    pub lists: Candidates,
    /// The scored lists of each level that were not taken. Below the top, an item is the list's
    /// [`Entry`] in the layer above.
    pub frontiers: [Candidates; LEVEL_COUNT],
    /// The lists of each level that were scanned, and their positions.
    scanned_list_counts: [usize; LEVEL_COUNT],
    scanned_entry_counts: [usize; LEVEL_COUNT],
}

impl Descent {
    /// Begins a descent for the scanner's query. When `band` is given, other bands are ignored.
    pub fn start(&mut self, tree: &Tree, band: Option<Band>) {
        (self.scanned_list_counts, self.scanned_entry_counts) = Default::default();
        (self.frontiers.iter_mut()).for_each(|frontier| frontier.reset(f32::INFINITY));
        let (layer, frontier) = (&tree.layers[TOP_LEVEL], &mut self.frontiers[TOP_LEVEL]);
        for list in 0..layer.get_list_count() {
            let summary = layer.get_summary(list);
            if summary.is_visible() && band.is_none_or(|band| band == summary.band) {
                frontier.push(0.0, list);
            }
        }
        let (scores, lists) = frontier.get_scores_mut();
        scores.copy_from_slice(self.scanner.score_centroids(tree, TOP_LEVEL, lists));
    }

    pub fn get_scanned_list_count(&self, level: usize) -> usize {
        self.scanned_list_counts[level]
    }

    /// Returns about how many lists of rows have been scored.
    pub fn get_scored_list_count(&self) -> usize {
        self.scanned_entry_counts[1]
    }

    /// Returns whether every list of rows has been scored.
    pub fn is_complete(&self) -> bool {
        (self.frontiers[1..].iter()).all(|frontier| frontier.get_items().is_empty())
    }

    /// Moves about the best `count` lists of the frontier of `level` to [`Self::lists`].
    pub fn take_lists(&mut self, tree: &Tree, level: usize, count: usize) {
        self.frontiers[level].split_off_best(count, &mut self.lists);
        self.prefetch_items(tree, level);
        self.resolve_lists(tree, level);
    }

    /// Prefetches what [`Self::resolve_lists`] reads.
    fn prefetch_items(&self, tree: &Tree, level: usize) {
        if let Some(parent) = tree.layers.get(level + 1) {
            (self.lists.get_items().iter()).for_each(|&entry| parent.prefetch_item(Entry(entry)));
        }
    }

    /// Replaces the entries in [`Self::lists`] by the lists of `level` that they name.
    fn resolve_lists(&mut self, tree: &Tree, level: usize) {
        if let Some(parent) = tree.layers.get(level + 1) {
            for item in self.lists.get_items_mut() {
                *item = parent.get_item(Entry(*item));
            }
            (self.lists.get_items().iter())
                .for_each(|&list| tree.layers[level].prefetch_header(list));
        }
    }

    /// Scans the best lists of `level`, which is above 0, until about `list_count` have been scanned.
    pub fn widen(&mut self, tree: &Tree, level: usize, list_count: usize) {
        if list_count <= self.scanned_list_counts[level] {
            return;
        }
        if level < TOP_LEVEL {
            self.widen(tree, level + 1, count_top_lists(list_count));
        }
        if self.frontiers[level].get_items().is_empty() {
            return;
        }
        self.take_lists(tree, level, list_count - self.scanned_list_counts[level]);
        let lists = self.lists.get_items();
        self.scanned_list_counts[level] += lists.len();
        let lengths = lists
            .iter()
            .map(|&list| tree.layers[level].get_length(list));
        self.scanned_entry_counts[level] += lengths.sum::<usize>();
        (self.scanner).run(
            tree,
            &Scan::new(level, lists),
            &mut self.frontiers[level - 1],
        );
    }

    /// Sets [`Self::lists`] of each of the started `descents` to about the best `count` lists of
    /// `level`, among those in the best `parent_count` lists of the layer above. They cannot be
    /// widened afterwards. The descents take turns, so that their cache misses overlap.
    pub fn find_lists(
        descents: &mut [Self],
        tree: &Tree,
        level: usize,
        [count, parent_count]: [usize; 2],
    ) {
        let counts = [count, parent_count, count_top_lists(parent_count)];
        for descent in &mut *descents {
            descent.take_lists(tree, TOP_LEVEL, counts[TOP_LEVEL - level]);
        }
        for child_level in (level..TOP_LEVEL).rev() {
            for descent in &mut *descents {
                let Self {
                    scanner,
                    lists,
                    frontiers,
                    ..
                } = descent;
                let scan = Scan {
                    candidate_count: counts[child_level - level],
                    may_miss: true,
                    ..Scan::new(child_level + 1, lists.get_items())
                };
                scanner.run(tree, &scan, &mut frontiers[child_level]);
                std::mem::swap(lists, &mut frontiers[child_level]);
                descent.prefetch_items(tree, child_level);
            }
            descents
                .iter_mut()
                .for_each(|descent| descent.resolve_lists(tree, child_level));
        }
    }
}

/// Returns how many lists of the top layer are scanned to choose `group_count` groups.
fn count_top_lists(group_count: usize) -> usize {
    MIN_TOP_LIST_COUNT + group_count / GROUPS_PER_TOP_LIST
}
