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

/// A descent skips the top layer if the one below has at most this many lists.
const MAX_FLAT_LIST_COUNT: u32 = 128;

/// The state of one descent. Reuse it to avoid allocation.
#[derive(Default)]
pub(super) struct Descent {
    pub scanner: Scanner,
    /// The lists that were last taken, in any order.
    pub lists: Candidates,
    /// The level in which the descent scored every centroid.
    start_level: usize,
    /// The scored lists of each level that were not taken. Below `start_level`, an item is the list's
    /// [`Entry`] in the layer above.
    pub frontiers: [Candidates; LEVEL_COUNT],
    /// The lists of each level that were scanned, and their positions.
    scanned_list_counts: [usize; LEVEL_COUNT],
    scanned_entry_counts: [usize; LEVEL_COUNT],
}

impl Descent {
    /// Begins a descent for the scanner's query. When `band` is given, other bands are ignored.
    pub fn start(&mut self, tree: &Tree, band: Option<Band>) {
        self.start_for_level(tree, 0, band);
    }

    /// Does the same for a descent that ends in `level`.
    pub fn start_for_level(&mut self, tree: &Tree, level: usize, band: Option<Band>) {
        (self.scanned_list_counts, self.scanned_entry_counts) = Default::default();
        self.frontiers
            .iter_mut()
            .for_each(|frontier| frontier.reset(f32::INFINITY));
        let is_small = tree.layers[TOP_LEVEL - 1].get_list_count() <= MAX_FLAT_LIST_COUNT;
        self.start_level = level.max(TOP_LEVEL - usize::from(is_small));
        let (layer, frontier) = (
            &tree.layers[self.start_level],
            &mut self.frontiers[self.start_level],
        );
        for list in 0..layer.get_list_count() {
            let summary = layer.get_summary(list);
            if summary.is_visible() && band.is_none_or(|band| band == summary.band) {
                frontier.push(0.0, list);
            }
        }
        let (scores, lists) = frontier.get_scores_mut();
        scores.copy_from_slice(self.scanner.score_centroids(tree, self.start_level, lists));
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
        self.frontiers[1..]
            .iter()
            .all(|frontier| frontier.get_items().is_empty())
    }

    /// Moves about the best `count` lists of the frontier of `level` to [`Self::lists`].
    pub fn take_lists(&mut self, tree: &Tree, level: usize, count: usize) {
        self.frontiers[level].split_off_best(count, &mut self.lists);
        self.prefetch_items(tree, level);
        self.resolve_lists(tree, level);
    }

    /// Does the same for lists of rows, and sorts them. The nearest lists come first, so that few later
    /// entries pass the limit of the candidates.
    pub fn take_row_lists(&mut self, tree: &Tree, count: usize) {
        self.frontiers[0].split_off_best(count, &mut self.lists);
        self.prefetch_items(tree, 0);
        self.lists.sort_roughly();
        self.resolve_lists(tree, 0);
    }

    /// Prefetches what [`Self::resolve_lists`] reads.
    fn prefetch_items(&self, tree: &Tree, level: usize) {
        if let Some(parent) = tree.layers[..=self.start_level].get(level + 1) {
            self.lists
                .get_items()
                .iter()
                .for_each(|&entry| parent.prefetch_item(Entry(entry)));
        }
    }

    /// Replaces the entries in [`Self::lists`] by the lists of `level` that they name.
    fn resolve_lists(&mut self, tree: &Tree, level: usize) {
        if let Some(parent) = tree.layers[..=self.start_level].get(level + 1) {
            for item in self.lists.get_items_mut() {
                *item = parent.get_item(Entry(*item));
            }
            tree.layers[level].prefetch_headers(self.lists.get_items());
        }
    }

    /// Scans the best lists of `level`, which is above 0, until about `list_count` have been scanned.
    pub fn widen(&mut self, tree: &Tree, level: usize, list_count: usize) {
        if list_count <= self.scanned_list_counts[level] {
            return;
        }
        if level < self.start_level {
            self.widen(tree, level + 1, count_top_lists(list_count));
        }
        if self.frontiers[level].get_items().is_empty() {
            return;
        }
        self.take_lists(tree, level, list_count - self.scanned_list_counts[level]);
        let lists = self.lists.get_items();
        self.scanned_list_counts[level] += lists.len();
        self.scanner.run(
            tree,
            &Scan::new(level, lists),
            &mut self.frontiers[level - 1],
        );
        self.scanned_entry_counts[level] += self.scanner.count_entries();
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
        let top_count = count_top_lists(parent_count);
        let counts = [count, parent_count, top_count, count_top_lists(top_count)];
        for descent in &mut *descents {
            descent.take_lists(
                tree,
                descent.start_level,
                counts[descent.start_level - level],
            );
        }
        for child_level in (level..TOP_LEVEL).rev() {
            let is_started = |descent: &&mut Self| child_level < descent.start_level;
            for descent in descents.iter_mut().filter(is_started) {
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
                .filter(is_started)
                .for_each(|descent| descent.resolve_lists(tree, child_level));
        }
    }
}

/// Returns how many lists of the top layer are scanned to choose `group_count` groups.
fn count_top_lists(group_count: usize) -> usize {
    MIN_TOP_LIST_COUNT + group_count / GROUPS_PER_TOP_LIST
}
