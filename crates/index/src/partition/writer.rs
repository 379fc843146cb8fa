//! Inserting and removing items.
//!
//! Work alternates between read-only planning, which can use the thread pool, and short sequential
//! steps that write the plan into the tree. For new rows the two overlap.

use std::collections::VecDeque;
use std::mem::take;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::sync_channel;

use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_core::Metric;
use tidegate_kernels::{normalize, prefetch};

use super::block_allocator::BlockAllocator;
use super::copies::{COPY_SET_FLAG, CopyState};
use super::exact_matches::SlotHashes;
use super::layer::Location;
use super::placement::{Overflow, get_plan_length};
use super::position_set::PositionSet;
use super::reclamation::DeferredSteps;
use super::tree::{LEVEL_COUNT, Tree};
use crate::slot_set::SlotSet;
use crate::vector_index::{UpdateContext, prefetch_ahead};

/// How many iterations ahead a loop prefetches.
pub(super) const PREFETCH_DISTANCE: usize = 8;

/// A list is merged into its neighbors once it has shrunk to this fraction of its first size, and
/// below this size.
const MIN_SIZE_FRACTION: f32 = 0.55;
const MAX_MERGED_SIZE: f32 = 80.0;

/// A list's centroid is tested for drift once it has taken this many new entries for each that it holds.
const STALE_FRACTION: f32 = 0.6;
/// Shorter lists are tested no more often than lists of these sizes.
const MIN_TESTED_ROW_COUNT: u16 = 48;
const MIN_TESTED_CENTROID_COUNT: u16 = 8;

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
    /// Entries of new items since the centroid was computed.
    pub new_entry_count: u8,
    /// The size below which the list is merged into its neighbors.
    pub min_size: u8,
    /// Whether the list is in [`LayerState::small_lists`] and in [`LayerState::stale_lists`].
    pub is_small: bool,
    pub is_stale: bool,
}

impl ListState {
    pub fn get_size(&self) -> usize {
        self.size.into()
    }

    /// Makes the present size the one that the list's centroid was chosen for.
    pub fn reset_min_size(&mut self) {
        self.min_size = (self.size as f32 * MIN_SIZE_FRACTION).clamp(1.0, MAX_MERGED_SIZE) as u8;
        self.new_entry_count = 0;
    }
}

#[derive(Default)]
pub(super) struct LayerState {
    pub lists: Vec<ListState>,
    /// The lists that accept entries, as opposed to being replaced or unused.
    pub live_lists: SlotSet,
    pub unused_lists: Vec<u32>,
    pub allocator: BlockAllocator,
    /// Lists to merge.
    pub small_lists: VecDeque<u32>,
    /// Lists that wait for a new centroid.
    pub stale_lists: VecDeque<u32>,
    /// The new entries that have not yet paid for a new centroid. Lists of the same age go stale
    /// together, and would otherwise raise the cost of an insert in waves.
    pub rebuild_credit: f32,
    /// The current entries of each item, in no order. They are in different lists.
    locations: Vec<[Location; 2]>,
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
        (self.get_locations(item).into_iter()).filter(|&location| location != Location::NONE)
    }

    /// Replaces the location `old` of `item`, which must have it, with `new`.
    pub fn replace_location(&mut self, item: u32, old: Location, new: Location) {
        grow_to_index(&mut self.locations, item as usize, [Location::NONE; 2]);
        let locations = &mut self.locations[item as usize];
        let copy = usize::from(locations[0] != old);
        assert_eq!(
            locations[copy], old,
            "item {item} lacks the location to replace"
        );
        locations[copy] = new;
    }

    /// Takes up to `max_count` of the stale lists that new entries have paid for.
    pub fn take_stale_lists(&mut self, max_count: usize) -> Vec<u32> {
        let mut lists = Vec::new();
        while lists.len() < max_count && self.rebuild_credit > 0.0 {
            let Some(list) = self.stale_lists.pop_front() else {
                self.rebuild_credit = 0.0;
                break;
            };
            let state = &mut self.lists[list as usize];
            if take(&mut state.is_stale) && self.live_lists.contains(list) && !state.is_small {
                self.rebuild_credit -= f32::from(take(&mut state.new_entry_count));
                lists.push(list);
            }
        }
        lists
    }

    pub fn mark_small(&mut self, list: u32) {
        if !std::mem::replace(&mut self.lists[list as usize].is_small, true) {
            self.small_lists.push_back(list);
        }
    }

    /// Takes up to `max_count` of the lists that are still below their minimum size.
    pub fn take_small_lists(&mut self, max_count: usize) -> Vec<u32> {
        let lists = (self.small_lists).drain(..max_count.min(self.small_lists.len()));
        let lists = lists.filter(|&list| {
            let state = &mut self.lists[list as usize];
            // The last list of a layer has no neighbor to merge into.
            take(&mut state.is_small)
                && self.live_lists.contains(list)
                && (state.size == 0
                    || state.get_size() < self.entry_count.min(state.min_size.into()))
        });
        lists.collect()
    }

    pub fn prefetch_locations(&self, item: u32) {
        prefetch(
            self.locations
                .get(item as usize..=item as usize)
                .unwrap_or_default(),
        );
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
    pub deferred_steps: DeferredSteps<DeferredStep>,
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
            state.lists.capacity() * size_of::<ListState>()
                + state.locations.capacity() * size_of::<[Location; 2]>()
        });
        layer_bytes.sum::<usize>()
            + self.state.slot_hashes.get_memory_bytes()
            + self.state.copies.get_memory_bytes()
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
        (self.context.thread_pool).map_or(1, |pool| 4 * pool.current_num_threads())
    }

    /// Makes room for `slots` at once. Slots in no order would otherwise cause many reallocations.
    pub fn reserve_slots(&mut self, slots: impl Iterator<Item = u32>) {
        if let Some(max_slot) = slots.max() {
            assert!(
                max_slot < COPY_SET_FLAG,
                "slot {max_slot} is not below {COPY_SET_FLAG}"
            );
            grow_to_index(
                &mut self.state.layers[0].locations,
                max_slot as usize,
                [Location::NONE; 2],
            );
            self.state
                .slot_hashes
                .reserve_slots(&self.tree.exact_matches, max_slot);
        }
    }

    /// Records that the present lists were trained on `vector_count` vectors.
    pub fn record_training(&mut self, vector_count: usize) {
        self.tree
            .trained_vector_count
            .store(vector_count, Ordering::Relaxed);

        for state in &mut self.state.layers {
            state.stale_lists.clear();
            for list in state.live_lists.clone().iter() {
                state.lists[list as usize].reset_min_size();
                state.lists[list as usize].is_stale = false;
                if state.lists[list as usize].size == 0 {
                    state.mark_small(list);
                }
            }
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
        match self.context.thread_pool {
            Some(pool) if inputs.len() > chunk_length => {
                pool.install(|| inputs.par_chunks(chunk_length).map(&map).collect())
            }
            _ if inputs.is_empty() => Vec::new(),
            _ => vec![map(inputs)],
        }
    }

    /// Returns the rotated vectors of `items`, one after another.
    pub fn load_vectors(&self, level: usize, items: &[u32]) -> Vec<f32> {
        let dimension = self.tree.get_dimension();
        let mut vectors = vec![0.0; items.len() * dimension];
        let outputs = vectors.chunks_exact_mut(dimension);
        if level > 0 {
            let layer = &self.tree.layers[level - 1];
            items
                .iter()
                .for_each(|&list| prefetch(layer.get_centroid(list).lines));
            outputs
                .zip(items)
                .for_each(|(output, &list)| layer.get_centroid(list).read(output));
            return vectors;
        }
        let (source, mut normalized) = (self.context.vectors, Vec::new());
        for (slot, output) in prefetch_ahead(source, dimension, items).zip(outputs) {
            let mut vector = source.get_vector(slot);
            if self.tree.metric == Metric::Cosine {
                // Normalizing before rotating, as searches do, gives equal vectors equal hashes.
                vector.clone_into(&mut normalized);
                normalize(&mut normalized);
                vector = &normalized;
            }
            self.tree
                .rotate_scaled(vector, self.tree.get_scale(), output);
        }
        vectors
    }

    /// Gives the distinct `items` entries in their best lists, splitting lists that overflow.
    pub fn insert_items(&mut self, level: usize, items: &[u32]) {
        self.insert_batches(level, items, |writer, batch| {
            let plans = writer.plan_best_lists_in_parallel(level, batch);
            plans
                .iter()
                .flat_map(|plan| writer.apply_plan(level, plan, true))
                .collect()
        });
    }

    /// Does the same as [`Self::insert_items`] for rows that have no entry.
    pub fn insert_rows(&mut self, slots: &[u32]) {
        self.reserve_slots(slots.iter().copied());
        self.state.slots.insert_all(slots);
        match self.context.thread_pool {
            Some(pool) => {
                self.insert_batches(0, slots, |writer, batch| writer.place_new_rows(pool, batch))
            }
            None => self.insert_items(0, slots),
        }
    }

    /// Plans chunks of `slots` on `pool`, and applies each plan while the later ones are computed.
    fn place_new_rows(&mut self, pool: &ThreadPool, slots: &[u32]) -> Vec<Overflow> {
        // Planning a new row reads only centroids and the live lists, and applying changes neither.
        let mut planning_state = WriterState::default();
        planning_state.layers[0].live_lists = self.state.layers[0].live_lists.clone();
        let planner = &Writer {
            tree: self.tree,
            state: &mut planning_state,
            context: self.context,
        };
        pool.in_place_scope_fifo(|scope| {
            let spawn_planning = |slots| {
                let (sender, receiver) = sync_channel(1);
                // Sending fails only if the receiving thread has panicked.
                scope.spawn_fifo(move |_| drop(sender.send(planner.plan_best_lists(0, slots))));
                receiver
            };
            let chunks = slots.chunks(get_plan_length(slots.len()));
            let receivers: Vec<_> = chunks.map(spawn_planning).collect();
            (receivers.into_iter().flatten())
                .flat_map(|plan| self.apply_plan(0, &plan, true))
                .collect()
        })
    }

    /// Calls `place_batch` for consecutive batches of `items`, and splits the lists that overflow.
    fn insert_batches(
        &mut self,
        level: usize,
        mut items: &[u32],
        place_batch: impl Fn(&mut Self, &[u32]) -> Vec<Overflow>,
    ) {
        while !items.is_empty() {
            // A batch chooses among the lists that existed before it, so it must be small beside them.
            let state = &self.state.layers[level];
            let batch_length = (5 * (state.lists.len() - state.unused_lists.len())).max(32);
            let batch;
            (batch, items) = items.split_at(batch_length.min(items.len()));
            let overflow = place_batch(self, batch);
            self.split_lists(level, overflow);
            self.reclaim();
        }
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
            self.state.copies.get_item(item)
        } else {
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

    /// Makes `list` due for a new centroid once enough of its entries postdate the current one.
    pub fn count_new_entry(&mut self, level: usize, list: u32) {
        let state = &mut self.state.layers[level];
        let list_state = &mut state.lists[list as usize];
        list_state.new_entry_count = list_state.new_entry_count.saturating_add(1);
        let size = (list_state.size).clamp(
            if level == 0 {
                MIN_TESTED_ROW_COUNT
            } else {
                MIN_TESTED_CENTROID_COUNT
            },
            u8::MAX.into(),
        );
        if list_state.new_entry_count as f32 > STALE_FRACTION * size as f32
            && !std::mem::replace(&mut list_state.is_stale, true)
        {
            state.stale_lists.push_back(list);
        }
        if !state.stale_lists.is_empty() {
            state.rebuild_credit += 1.0;
        }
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
        self.fit_capacity(level, location.get_list(), length);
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
        for slots in slots.chunks(32) {
            for &slot in slots {
                self.state.layers[0].prefetch_locations(slot);
                self.state.slot_hashes.prefetch_slot(slot);
            }
            for &slot in slots {
                self.state.slots.remove(slot);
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
                        self.state.layers[level].unused_lists.push(list)
                    }
                }
            }
        }
    }
}
