//! Inserting and removing items.
//!
//! Work alternates between read-only planning, which can use the thread pool, and short sequential
//! steps that write the plan into the tree. When items are placed, the two overlap.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;

use tidegate_kernels::prefetch;
use tidegate_store::Slot;

use super::block_allocator::BlockAllocator;
use super::bulk::BulkState;
use super::chunked_vec::ChunkedVec;
use super::copies::{COPY_SET_FLAG, CopyState};
use super::exact_matches::SlotHashes;
use super::image::ImageState;
use super::layer::Location;
use super::parallel::map_chunks;
use super::position_set::PositionSet;
use super::reclamation::DeferredSteps;
use super::shrinking::Sweep;
use super::training::LayerTraining;
use super::tree::{LEVEL_COUNT, Tree};
use crate::slot_set::{BitSet, SlotSet};
use crate::vector_index::UpdateContext;

/// How many iterations ahead a loop prefetches.
pub(super) const PREFETCH_DISTANCE: usize = 8;

/// A list is merged into its neighbors once it has shrunk to this fraction of its first size, and
/// below this size.
const MIN_SIZE_FRACTION: f32 = 0.55;
const MAX_MERGED_SIZE: f32 = 80.0;

/// Extends `values` with `default` to include `index`, leaving at most an eighth unused.
pub(super) fn grow_to_index<T: Clone>(values: &mut Vec<T>, index: usize, default: T) {
    if index >= values.capacity() {
        values.reserve_exact(index + 1 + index / 8 - values.len());
    }
    if index >= values.len() {
        values.resize(index + 1, default);
    }
}

/// What only the writer knows of a list.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct ListState {
    /// The current entries, which their items' locations name, and the retired ones.
    pub occupied: PositionSet,
    /// The number of current entries.
    pub size: u16,
    /// The entries that have moved elsewhere and wait for a grace period.
    pub retired_count: u16,
    /// Entries of new items since the last test of its region.
    pub new_entry_count: u16,
    /// The size below which the list is merged into its neighbors.
    pub min_size: u8,
    /// Whether the list is in [`LayerState::small_lists`].
    pub is_small: bool,
}

impl ListState {
    pub fn get_size(&self) -> usize {
        self.size.into()
    }

    /// Makes the present size the one that the list's centroid was chosen for.
    pub fn reset_min_size(&mut self) {
        self.min_size = (self.size as f32 * MIN_SIZE_FRACTION).clamp(1.0, MAX_MERGED_SIZE) as u8;
    }
}

#[derive(Default)]
pub(super) struct LayerState {
    pub lists: Vec<ListState>,
    /// The lists that accept entries, as opposed to being replaced or unused.
    pub live_lists: BitSet<u32>,
    /// The lists whose centroids are means of so few rows that they reveal them. Those are not saved,
    /// so a purge need not know which rows a centroid came from. A load inserts their items again.
    pub revealing_lists: BitSet<u32>,
    pub unused_lists: BTreeSet<u32>,
    pub allocator: BlockAllocator,
    /// Lists to merge.
    pub small_lists: VecDeque<u32>,
    pub training: LayerTraining,
    pub sweep: Sweep,
    /// The current entries of each item, in no order. They are in different lists.
    pub locations: ChunkedVec<[Location; 2]>,
    pub entry_count: usize,
}

impl LayerState {
    pub fn get_locations(&self, item: u32) -> [Location; 2] {
        self.locations
            .get(item as usize)
            .copied()
            .unwrap_or([Location::NONE; 2])
    }

    pub fn iter_locations(&self, item: u32) -> impl Iterator<Item = Location> + use<> {
        self.get_locations(item)
            .into_iter()
            .filter(|&location| location != Location::NONE)
    }

    /// Replaces the location `old` of `item`, which must have it, with `new`.
    pub fn replace_location(&mut self, item: u32, old: Location, new: Location) {
        self.locations
            .grow_to_index(item as usize, [Location::NONE; 2]);
        let locations = &mut self.locations[item as usize];
        let copy = usize::from(locations[0] != old);
        assert_eq!(
            locations[copy], old,
            "item {item} lacks the location to replace"
        );
        locations[copy] = new;
    }

    /// Makes the present size of `list` the one that its centroid was chosen for.
    pub fn accept_size(&mut self, list: u32) {
        self.lists[list as usize].reset_min_size();
        if self.lists[list as usize].size == 0 {
            self.mark_small(list);
        }
    }

    pub fn mark_small(&mut self, list: u32) {
        if !std::mem::replace(&mut self.lists[list as usize].is_small, true) {
            self.small_lists.push_back(list);
        }
    }

    /// Takes up to `max_count` of the lists that are still below their minimum size.
    pub fn take_small_lists(&mut self, max_count: usize) -> Vec<u32> {
        let lists = self
            .small_lists
            .drain(..max_count.min(self.small_lists.len()));
        // A queued list may have been replaced, and its state freed.
        let lists = lists.filter(|&list| self.live_lists.contains(list));
        let lists = lists.filter(|&list| {
            let state = &mut self.lists[list as usize];
            // The last list of a layer has no neighbor to merge into.
            take(&mut state.is_small)
                && (state.size == 0
                    || state.get_size() < self.entry_count.min(state.min_size.into()))
        });
        lists.collect()
    }

    pub fn prefetch_locations(&self, item: u32) {
        self.locations.prefetch_element(item as usize);
    }

    pub fn prefetch_list(&self, list: u32) {
        prefetch(&self.lists[list as usize..=list as usize]);
    }
}

/// A step that must not affect a search already in progress.
pub(super) enum DeferredStep {
    FreeBlocks { level: usize, blocks: Range<u32> },
    ClearEntry { level: usize, location: Location },
    HideList { level: usize, list: u32 },
    ReuseList { level: usize, list: u32 },
}

#[derive(Default)]
pub(super) struct WriterState {
    pub layers: [LayerState; LEVEL_COUNT],
    /// All rows, copies included.
    pub slots: SlotSet,
    pub slot_hashes: SlotHashes,
    pub copies: CopyState,
    pub image: ImageState,
    pub bulk: BulkState,
    pub deferred_steps: DeferredSteps<DeferredStep>,
    /// The entries that training may visit before the next insert. Negative after a long step.
    pub visit_budget: isize,
    /// The recently removed rows that no insert has replaced.
    pub vacancy_count: usize,
    /// The number of vectors at the last [`Generation::review_scale`].
    pub reviewed_vector_count: usize,
}

impl WriterState {
    /// Returns about how many distinct vectors the tree holds.
    pub fn get_vector_count(&self) -> usize {
        self.layers[0].entry_count / 2
    }
}

/// A tree, and what only its writer knows.
pub(super) struct Generation {
    pub tree: Arc<Tree>,
    pub state: WriterState,
}

impl Generation {
    pub fn new(tree: Tree) -> Self {
        Self {
            tree: Arc::new(tree),
            state: WriterState::default(),
        }
    }

    pub fn create_writer<'a>(&'a mut self, context: UpdateContext<'a>) -> Writer<'a> {
        Writer {
            tree: &self.tree,
            state: &mut self.state,
            context,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        let layer_bytes = self.state.layers.iter().map(|state| {
            state.lists.capacity() * size_of::<ListState>() + state.locations.get_memory_bytes()
        });
        layer_bytes.sum::<usize>()
            + self.state.slot_hashes.get_memory_bytes()
            + self.state.copies.get_memory_bytes()
            + self.state.bulk.get_memory_bytes()
            + self.tree.get_memory_bytes()
    }
}

/// Exclusive write access to a tree.
pub(super) struct Writer<'a> {
    pub tree: &'a Tree,
    pub state: &'a mut WriterState,
    pub context: UpdateContext<'a>,
}

impl Writer<'_> {
    /// Returns how many times the work of a step on one thread a step should do.
    pub fn get_step_scale(&self) -> usize {
        self.context
            .thread_pool
            .map_or(1, |pool| 4 * pool.current_num_threads())
    }

    /// Makes room for `slots` at once. Slots in no order would otherwise cause many reallocations.
    pub fn reserve_slots(&mut self, slots: impl Iterator<Item = u32>) {
        if let Some(max_slot) = slots.max() {
            assert!(
                max_slot < COPY_SET_FLAG,
                "slot {max_slot} is not below {COPY_SET_FLAG}"
            );
            self.state.layers[0]
                .locations
                .grow_to_index(max_slot as usize, [Location::NONE; 2]);
            self.state
                .slot_hashes
                .reserve_slots(&self.tree.exact_matches, max_slot);
        }
    }

    /// Treats every centroid as chosen for the present entries of its list.
    pub fn reset_maintenance(&mut self) {
        for state in &mut self.state.layers {
            let lists = state.live_lists.clone();
            lists.iter().for_each(|list| state.accept_size(list));
        }
    }

    /// Returns the item whose current entry is at `location`, if there is one.
    pub fn get_current_item(&self, level: usize, location: Location) -> Option<u32> {
        let layer = &self.tree.layers[level];
        let item = self
            .tree
            .copy_sets
            .get_owner(layer.get_item(layer.locate_entry(location)))?;
        self.state.layers[level]
            .get_locations(item)
            .contains(&location)
            .then_some(item)
    }

    /// Maps chunks of `inputs`, on the thread pool if there is one.
    pub fn map_chunks<T: Sync, R: Send>(
        &self,
        inputs: &[T],
        chunk_length: usize,
        map: impl Fn(&[T]) -> R + Sync,
    ) -> Vec<R> {
        map_chunks(self.context.thread_pool, inputs, chunk_length, map)
    }

    /// Returns the rotated vectors of `items`, one after another.
    pub fn load_vectors(&self, level: usize, items: &[u32]) -> Vec<f32> {
        self.tree.load_vectors(self.context.vectors, level, items)
    }

    /// Gives the distinct `items` entries in their best lists, splitting lists that overflow.
    /// `are_new` is false for items that only move.
    pub fn insert_items(&mut self, level: usize, mut items: &[u32], are_new: bool) {
        while let Some(batch) = self.take_batch(level, &mut items) {
            let overflow = self.place_items(level, batch, are_new);
            self.split_lists(level, overflow);
        }
    }

    /// Does the same as [`Self::insert_items`] for rows that have no entry, and trains in proportion.
    pub fn insert_rows(&mut self, mut slots: &[u32]) {
        self.reserve_slots(slots.iter().copied());
        self.state.slots.insert_all(Slot::from_numbers(slots));
        while let Some(batch) = self.take_batch(0, &mut slots) {
            let overflow = self.place_items(0, batch, true);
            self.split_lists(0, overflow);
            let is_parallel = self.context.thread_pool.is_some();
            self.state.bulk.record_insertion(batch.len(), is_parallel);
            self.train_after_insert(batch.len());
        }
    }

    /// Splits the next batch off `items`. It chooses among the lists that existed before it, so it must
    /// be small beside them.
    fn take_batch<'i>(&self, level: usize, items: &mut &'i [u32]) -> Option<&'i [u32]> {
        let state = &self.state.layers[level];
        let length = (5 * (state.lists.len() - state.unused_lists.len())).max(32);
        items
            .split_off(..length.min(items.len()))
            .filter(|batch| !batch.is_empty())
    }

    /// Adds an entry to `list` that takes over the location `source` of `item`. Returns `false` if
    /// the list is full.
    pub fn add_entry(
        &mut self,
        level: usize,
        list: u32,
        item: u32,
        source: Location,
        words: &[u32],
    ) -> bool {
        let layer = &self.tree.layers[level];
        let position = self.state.layers[level].lists[list as usize]
            .occupied
            .find_first_absent();
        if position >= layer.max_length {
            return false;
        }
        let length = layer.get_length(list).max(position + 1);
        if length > layer.get_summary(list).get_capacity() {
            self.fit_capacity(level, list, length);
        }
        let location = Location::new(list, position);
        let stored_item = if level == 0 {
            if source == Location::NONE || source.get_list() != list {
                self.state.image.record_move(item);
            }
            self.state.copies.get_item(item)
        } else {
            self.invalidate_route(level, list);
            item
        };
        layer.set_entry(layer.locate_entry(location), stored_item, words);
        layer.set_length(list, length);
        let state = &mut self.state.layers[level];
        let list_state = &mut state.lists[list as usize];
        list_state.occupied.insert(position);
        list_state.size += 1;
        state.replace_location(item, source, location);
        state.entry_count += 1;
        true
    }

    /// Counts one current entry fewer in `list`. With `may_merge`, it makes a small list due.
    fn decrease_size(&mut self, level: usize, list: u32, may_merge: bool) {
        let state = &mut self.state.layers[level];
        let list_state = &mut state.lists[list as usize];
        list_state.size -= 1;
        state.entry_count -= 1;
        if list_state.size == 0 || may_merge && list_state.size < list_state.min_size.into() {
            state.mark_small(list);
        }
    }

    /// Removes the entry at `location` after a grace period. Its item must already be reachable
    /// in another way.
    pub fn retire_entry(&mut self, level: usize, location: Location) {
        // Rows that move do not trigger a merge, which could move them back without end.
        self.decrease_size(level, location.get_list(), level > 0);
        self.invalidate_route(level, location.get_list());
        self.state.layers[level].lists[location.get_list() as usize].retired_count += 1;
        self.state
            .deferred_steps
            .push(DeferredStep::ClearEntry { level, location });
    }

    /// Prefetches what [`Self::clear_entry`] writes.
    fn prefetch_clearing(&self, level: usize, location: Location) {
        self.state.layers[level].prefetch_list(location.get_list());

        self.tree.layers[level].prefetch_norm(location);
    }

    fn clear_entry(&mut self, level: usize, location: Location) {
        let list_state = &mut self.state.layers[level].lists[location.get_list() as usize];
        list_state.occupied.remove(location.get_position());
        self.tree.layers[level].clear_entry(location);
        let length = list_state.occupied.get_end();
        self.tree.layers[level].set_length(location.get_list(), length);
        if self.state.layers[level]
            .live_lists
            .contains(location.get_list())
        {
            self.fit_capacity(level, location.get_list(), length);
        }
    }

    /// Returns the locations of `item` and forgets them.
    pub fn take_locations(
        &mut self,
        level: usize,
        item: u32,
    ) -> impl Iterator<Item = Location> + use<> {
        let locations = self.state.layers[level].locations.get_mut(item as usize);
        let locations =
            locations.map(|locations| std::mem::replace(locations, [Location::NONE; 2]));
        locations
            .into_iter()
            .flatten()
            .filter(|&location| location != Location::NONE)
    }

    /// Removes those of `slots` that the tree holds.
    pub fn remove_rows(&mut self, slots: &[u32]) {
        self.record_peak_sizes();
        self.state.bulk.record_removal(slots.len());
        self.record_vacancies(slots.len());
        self.state.layers[0].training.forget_rows(slots);
        for slots in slots.chunks(32) {
            for &slot in slots {
                self.state.layers[0].prefetch_locations(slot);
                self.state.slot_hashes.prefetch_slot(slot);
            }
            for &slot in slots {
                self.state.slots.remove(Slot(slot));
                self.leave_copy_set(slot);
            }
            self.state
                .slot_hashes
                .remove_slots(&self.tree.exact_matches, slots);
            let locations: Vec<_> = slots
                .iter()
                .flat_map(|&slot| self.take_locations(0, slot))
                .collect();
            for &location in &locations {
                self.prefetch_clearing(0, location);
            }
            for &location in &locations {
                self.decrease_size(0, location.get_list(), true);
                self.clear_entry(0, location);
            }
            self.compact_lists(locations.into_iter().map(Location::get_list));
        }
        self.reclaim();
    }

    /// Runs the deferred steps whose grace period is over.
    pub fn reclaim(&mut self) {
        while let Some(steps) = self.state.deferred_steps.pop_ready(&self.tree.epochs) {
            for (index, step) in steps.iter().enumerate() {
                if let Some(&DeferredStep::ClearEntry { level, location }) =
                    steps.get(index + 2 * PREFETCH_DISTANCE)
                {
                    self.prefetch_clearing(level, location);
                }
                match *step {
                    DeferredStep::FreeBlocks { level, ref blocks } => {
                        self.state.layers[level].allocator.free_run(blocks.clone())
                    }
                    DeferredStep::ClearEntry { level, location } => {
                        self.state.layers[level].lists[location.get_list() as usize]
                            .retired_count -= 1;
                        self.clear_entry(level, location)
                    }
                    DeferredStep::HideList { level, list } => {
                        // A search that began during the first grace period may still be reading it.
                        let blocks = self.tree.layers[level].hide_list(list);
                        self.state
                            .deferred_steps
                            .push(DeferredStep::FreeBlocks { level, blocks });
                        self.state
                            .deferred_steps
                            .push(DeferredStep::ReuseList { level, list });
                    }
                    DeferredStep::ReuseList { level, list } => {
                        self.tree.layers[level].release_list(list);
                        self.state.layers[level].unused_lists.insert(list);
                    }
                }
            }
        }
    }
}
