//! Retrains a few [regions](super::regions) at a time, in short steps. Every layer is trained this way.
//!
//! 1. A *review* finds that a region has nearly doubled, or that its rows have drifted.
//! 2. *Clustering* its items gives new, empty lists. The old ones then stop taking entries.
//! 3. *Draining* places the items of a few old lists anew, in any region, and retires those lists.
//! 4. *Completion* moves items from other regions into a few new lists, if those suit them better.
//!
//! Searches see the old and the new lists, and updates continue between any two steps.
//! `journal/decisions/indexes/regional-training.md` has the measurements.

use std::collections::VecDeque;
use std::num::NonZeroU16;

use rustc_hash::FxHashSet;

use super::parallel::fill_chunks;
use super::rebuild::ListImage;
use super::region_clustering::RegionClustering;
use super::region_vectors::RegionVectors;
use super::tree::LEVEL_COUNT;
use super::writer::{ListState, Writer, grow_to_index};
use crate::slot_set::BitSet;

/// A list requests a review of its region each time that it has taken this many new entries.
const ROW_REVIEW_INTERVAL: u16 = 32;
const CENTROID_REVIEW_INTERVAL: u16 = 8;

/// The shares of new entries from which a region is tested for growth, and for drift. Centroids are
/// few and in memory, so their regions are retrained without a test for drift.
const GROWTH_TEST_FRACTION: f32 = 0.125;
const DRIFT_TEST_FRACTION: f32 = 0.6;

/// The entries that a step drains or completes, and the requests that it reviews, without a thread pool.
const STEP_ENTRY_COUNT: usize = 256;
const STEP_REQUEST_COUNT: usize = 256;

/// A step of a review or of clustering takes about as long as visiting this many entries.
const CLUSTERING_STEP_COST: usize = 64;

/// At most one in this many lists is retrained at once, which bounds the memory of the new lists.
const MIN_LISTS_PER_RETRAINED_LIST: usize = 16;

/// K-means holds the vectors of its regions in float32 and in int8. They may take one in this many
/// bytes of the index, or else the minimum for each unit of [`Writer::get_step_scale`].
const MIN_INDEX_BYTES_PER_SCRATCH_BYTE: usize = 16;
const MIN_SCRATCH_BYTES: usize = 3 << 20;
const SCRATCH_BYTES_PER_VALUE: usize = size_of::<f32>() + size_of::<i8>();

/// Training visits up to this many entries for each row of growth, besides the steps that the engine
/// asks for. Steady growth needs about 5 on average, but regions of the same age become due together.
const VISITS_PER_ROW: isize = 6;
const BULK_VISITS_PER_ROW: isize = 16;
/// Inserts that replace removed rows are no growth, up to one for this many rows of the tree. If they paid,
/// a burst of due training would multiply the cost of every write, and stop the watermark.
const MIN_ROWS_PER_VACANCY: usize = 8;

/// The training of one layer.
#[derive(Default)]
pub(super) struct LayerTraining {
    /// The lists that have requested a review, in order, and those whose request still holds.
    review_queue: VecDeque<u32>,
    review_requests: BitSet<u32>,
    clusterings: Vec<RegionClustering>,
    /// Lists that take no entries but still hold some, and the lists that replace them.
    pub draining_lists: VecDeque<u32>,
    incomplete_lists: VecDeque<u32>,
    /// The vectors of the draining lists.
    pub draining_vectors: Vec<RegionVectors>,
    trained_sizes: Vec<Option<NonZeroU16>>,
    /// Present if the incomplete lists are those of an [area](super::bulk): their share of the size
    /// that they were trained for.
    pub area_size_fraction: Option<f32>,
}

impl LayerTraining {
    /// Returns the size that training gave `list`, unless a split or a load created it.
    pub fn get_trained_size(&self, list: u32) -> Option<usize> {
        self.trained_sizes
            .get(list as usize)?
            .map(|size| size.get().into())
    }

    fn set_trained_size(&mut self, list: u32, size: u16) {
        grow_to_index(&mut self.trained_sizes, list as usize, None);
        self.trained_sizes[list as usize] = NonZeroU16::new(size);
    }

    /// Forgets the vectors of removed rows, whose slots can be reused.
    pub fn forget_rows(&mut self, slots: &[u32]) {
        let clustered_vectors = self
            .clusterings
            .iter_mut()
            .map(|clustering| &mut clustering.vectors);
        for vectors in clustered_vectors.chain(&mut self.draining_vectors) {
            for slot in slots {
                vectors.positions.remove(slot);
            }
        }
    }

    /// Forgets a retired list, whose number can be reused.
    pub fn forget_list(&mut self, list: u32) {
        self.trained_sizes.get_mut(list as usize).map(Option::take);
    }
}

impl Writer<'_> {
    /// Counts an entry of a new item in `list`. Moves do not count, so training never causes more training
    /// in the same layer.
    pub fn count_new_entry(&mut self, level: usize, list: u32) {
        let state = &mut self.state.layers[level];
        let total = &mut state.lists[list as usize].new_entry_count;
        *total = total.wrapping_add(1);
        let interval = match level {
            0 => ROW_REVIEW_INTERVAL,
            _ => CENTROID_REVIEW_INTERVAL,
        };
        if total.is_multiple_of(interval) && state.training.review_requests.insert(list) {
            state.training.review_queue.push_back(list);
        }
    }

    /// Notes the removal of `row_count` rows.
    pub fn record_vacancies(&mut self, row_count: usize) {
        let max_count = self.state.get_vector_count() / MIN_ROWS_PER_VACANCY;
        self.state.vacancy_count = (self.state.vacancy_count + row_count).min(max_count);
    }

    /// Does the steps of training that the insertion of `row_count` rows pays for.
    pub fn train_after_insert(&mut self, row_count: usize) {
        let replaced_count = row_count.min(self.state.vacancy_count);
        self.state.vacancy_count -= replaced_count;
        self.state.visit_budget += (row_count - replaced_count) as isize
            * match self.context.thread_pool {
                Some(_) => BULK_VISITS_PER_ROW,
                None => VISITS_PER_ROW,
            };
        while self.state.visit_budget > 0 {
            match self.advance_training() {
                Some(visit_count) => self.state.visit_budget -= visit_count as isize,
                None => self.state.visit_budget = 0,
            }
        }
    }

    /// Does one step of training if any is due, and returns its cost in visited entries.
    ///
    /// Higher layers come first, because a search finds a row best through the groups that placed it.
    pub fn advance_training(&mut self) -> Option<usize> {
        (0..LEVEL_COUNT).rev().find_map(|level| {
            self.drain_lists(level)
                .or_else(|| self.complete_lists(level))
                .or_else(|| self.cluster_regions(level))
                .or_else(|| (level == 0).then(|| self.train_area()).flatten())
                .or_else(|| self.review_regions(level))
        })
    }

    /// Reviews some regions, and starts clustering those that are due.
    fn review_regions(&mut self, level: usize) -> Option<usize> {
        self.state.layers[level].training.review_queue.front()?;
        let regions = self.take_changed_regions(level);
        let clusterings = self.map_chunks(&regions, 1, |regions| {
            let due_regions = regions.iter().filter(|region| {
                level > 0 || self.has_grown(level, region) || self.has_drifted(region)
            });
            Vec::from_iter(
                due_regions.map(|region| RegionClustering::new(self, level, region.clone())),
            )
        });
        self.state.layers[level].training.clusterings = clusterings.into_iter().flatten().collect();
        Some(regions.len() * CLUSTERING_STEP_COST)
    }

    /// Advances the clusterings by a step, or with a thread pool to their ends. Then it adds their lists.
    fn cluster_regions(&mut self, level: usize) -> Option<usize> {
        let mut clusterings = std::mem::take(&mut self.state.layers[level].training.clusterings);
        clusterings
            .iter_mut()
            .find(|clustering| clustering.images.is_none())?
            .advance(self);
        if self.context.thread_pool.is_some() {
            fill_chunks(self.context.thread_pool, &mut clusterings, 1, |_, chunk| {
                while chunk[0].images.is_none() {
                    chunk[0].advance(self);
                }
            });
        }
        if clusterings
            .iter()
            .any(|clustering| clustering.images.is_none())
        {
            self.state.layers[level].training.clusterings = clusterings;
            return Some(CLUSTERING_STEP_COST);
        }
        let images = clusterings
            .iter_mut()
            .filter_map(|clustering| clustering.images.take());
        let images = Vec::from_iter(images.flatten());
        let old_lists = clusterings.iter().flat_map(|clustering| &clustering.lists);
        self.start_draining(level, &Vec::from_iter(old_lists.copied()), &images);
        let training = &mut self.state.layers[level].training;
        let vectors = clusterings.into_iter().map(|clustering| clustering.vectors);
        (training.draining_vectors, training.area_size_fraction) = (vectors.collect(), None);
        Some(CLUSTERING_STEP_COST * self.context.thread_pool.map_or(1, |_| images.len()))
    }

    /// Adds the empty lists `images`, and makes `old_lists` stop taking entries.
    pub fn start_draining(&mut self, level: usize, old_lists: &[u32], images: &[ListImage]) {
        let new_lists = self.add_lists(level, images);
        let state = &mut self.state.layers[level];
        // An old list may have been split or merged during the clustering, and its number reused.
        let new_list_set = FxHashSet::from_iter(&new_lists);
        let old_lists = (old_lists.iter().copied())
            .filter(|list| !new_list_set.contains(list) && state.live_lists.remove(*list));
        let old_lists = Vec::from_iter(old_lists);
        // The entries that arrived during the clustering count as growth of the new lists.
        let count_new_entries = |&list: &u32| state.lists[list as usize].new_entry_count as usize;
        let late_count: usize = old_lists.iter().map(count_new_entries).sum();
        for &list in &new_lists {
            state.lists[list as usize].new_entry_count = (late_count / new_lists.len()) as u16;
        }
        state.training.draining_lists.extend(&old_lists);
        state.training.incomplete_lists.extend(&new_lists);
        if level == 0 {
            for list in old_lists {
                (self.state.layers[1].iter_locations(list))
                    .for_each(|parent| self.invalidate_route(1, parent.get_list()));
            }
        }
    }

    /// Returns distinct regions that have requested a review and have enough new entries for one.
    fn take_changed_regions(&mut self, level: usize) -> Vec<Vec<u32>> {
        let (mut regions, mut total_count) = (Vec::new(), 0);
        let scratch_bytes = (self.tree.get_memory_bytes() / MIN_INDEX_BYTES_PER_SCRATCH_BYTE)
            .max(MIN_SCRATCH_BYTES * self.get_step_scale());
        let max_count = (scratch_bytes / SCRATCH_BYTES_PER_VALUE / self.tree.get_dimension())
            .min(self.state.layers[level].entry_count / MIN_LISTS_PER_RETRAINED_LIST);
        for _ in 0..STEP_REQUEST_COUNT * self.get_step_scale() {
            let state = &mut self.state.layers[level];
            let Some(list) = state.training.review_queue.pop_front() else {
                break;
            };
            if !state.training.review_requests.remove(list) || !state.live_lists.contains(list) {
                continue;
            }
            let region = self.list_region(level, list);
            let min_fraction = match self.has_grown(level, &region) {
                true => GROWTH_TEST_FRACTION,
                false => DRIFT_TEST_FRACTION,
            };
            let entry_count = self.count_entries(level, &region);
            let (state, mut new_entry_count) = (&mut self.state.layers[level], 0.0);
            for &list in &region {
                state.training.review_requests.remove(list);
                new_entry_count += f32::from(state.lists[list as usize].new_entry_count);
            }
            if new_entry_count < min_fraction * entry_count as f32 {
                continue;
            }
            region
                .iter()
                .for_each(|&list| state.lists[list as usize].new_entry_count = 0);
            total_count += entry_count;
            regions.push(region);
            if total_count >= max_count || regions.len() >= self.get_step_scale().div_ceil(2) {
                break;
            }
        }
        regions
    }

    /// Takes the lists of one step from a queue, unless it is empty.
    fn take_step_lists(
        &mut self,
        level: usize,
        get_queue: fn(&mut LayerTraining) -> &mut VecDeque<u32>,
    ) -> Option<Vec<u32>> {
        // The batches of a router are longer than those of a descent.
        let is_routed =
            level == 0 && self.context.thread_pool.is_some() && self.state.bulk.router.is_some();
        let max_count = STEP_ENTRY_COUNT * self.get_step_scale() * if is_routed { 3 } else { 1 };
        let (state, mut lists, mut entry_count) = (&mut self.state.layers[level], Vec::new(), 0);
        while entry_count < max_count
            && let Some(list) = get_queue(&mut state.training).pop_front()
        {
            // An incomplete list may have been merged and freed.
            entry_count += state
                .lists
                .get(list as usize)
                .map_or(0, ListState::get_size);
            lists.push(list);
        }
        (!lists.is_empty()).then_some(lists)
    }

    fn drain_lists(&mut self, level: usize) -> Option<usize> {
        let Some(lists) = self.take_step_lists(level, |training| &mut training.draining_lists)
        else {
            self.state.layers[level].training.draining_vectors.clear();
            return None;
        };
        let entry_count = self.count_entries(level, &lists);
        self.dissolve_lists(level, &lists);
        Some(entry_count)
    }

    fn complete_lists(&mut self, level: usize) -> Option<usize> {
        let mut lists = self.take_step_lists(level, |training| &mut training.incomplete_lists)?;
        lists.retain(|&list| self.state.layers[level].live_lists.contains(list));
        let area_size_fraction = self.state.layers[level].training.area_size_fraction;
        // Few rows outside an area would move, and they soon have their own turn.
        if area_size_fraction.is_none() {
            self.move_nearby_items(level, &lists);
        }
        let state = &mut self.state.layers[level];
        for &list in &lists {
            state.accept_size(list);
            let list_state = state.lists[list as usize];
            let size = list_state.size.saturating_sub(list_state.new_entry_count);
            let size = f32::from(size) / area_size_fraction.unwrap_or(1.0);
            state.training.set_trained_size(list, size as u16);
        }
        Some(self.count_entries(level, &lists) / 8)
    }

    /// Treats the lists of rows as trained for their present entries, unless a build left them too long.
    pub fn accept_built_sizes(&mut self) {
        let (max_size, state) = (2 * self.get_target_size(0), &mut self.state.layers[0]);
        for list in state.live_lists.iter() {
            let list_state = &mut state.lists[list as usize];
            if list_state.get_size() <= max_size {
                list_state.new_entry_count = 0;
                state.training.set_trained_size(list, list_state.size);
            }
        }
    }
}
