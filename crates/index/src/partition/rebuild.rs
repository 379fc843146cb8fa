//! Replacing lists: splits, merges, and the reassignment that follows them.
//!
//! A list's centroid never changes, because its entries are encoded against it. A rebuild writes
//! new lists, links them into the layer above, and only then retires the old list.

use std::ops::Range;

use rayon::prelude::*;
use rustc_hash::FxHashSet;
use tidegate_kernels::{AtomicLine, Centroid, LANE_COUNT, Residual};

use super::clustering::{MIN_CLUSTER_SIZE, Vectors};
use super::layer::{Band, Layer, Location};
use super::placement::{Destination, Overflow};
use super::position_set::PositionSet;
use super::tree::LEVEL_COUNT;
use super::writer::{
    DeferredStep, LayerState, ListState, PREFETCH_DISTANCE, Writer, grow_to_index,
};

/// An item looks for better lists when a rebuild multiplies its squared residual by more than this.
const ROW_DISPLACEMENT_RATIO: f32 = 1.06;
const CENTROID_DISPLACEMENT_RATIO: f32 = 0.9;

/// The weight in a centroid of a row whose other list is nearer.
const SECONDARY_WEIGHT: f32 = 0.02;

/// Fewer new lists are written faster than the thread pool wakes up.
const MIN_PARALLEL_IMAGE_COUNT: usize = 32;

/// A list to replace, if any, and items to add to its replacements.
struct Rebuild {
    old_list: Option<u32>,
    band: Band,
    new_items: Vec<u32>,
}

/// An item and its entry in the list being replaced, or [`Location::NONE`].
pub(super) type Member = (u32, Location);

/// A list that is encoded but not yet in the tree.
pub(super) struct ListImage {
    centroid: Vec<f32>,
    band: Band,
    /// The entries to reserve blocks for, if that is more than the members.
    capacity: usize,
    /// Its share of [`ListState::new_entry_count`] of the list that it replaces.
    new_entry_count: u16,
    /// See [`LayerState::revealing_lists`].
    pub reveals_rows: bool,
    pub members: Vec<Member>,
    pub words: Vec<u32>,
    squared_norms: Vec<f32>,
}

impl ListImage {
    /// Creates an empty list with room for `capacity` entries.
    pub fn new(band: Band, centroid: Vec<f32>, capacity: usize) -> Self {
        Self {
            centroid,
            band,
            capacity,
            new_entry_count: 0,
            reveals_rows: false,
            members: Vec::new(),
            words: Vec::new(),
            squared_norms: Vec::new(),
        }
    }

    /// Creates an empty list that will be the nearest one of `row_count` rows.
    pub fn for_rows(band: Band, centroid: Vec<f32>, row_count: usize) -> Self {
        // The number of secondary entries varies widely, and a list's blocks rarely shrink.
        Self::new(band, centroid, row_count * 3 / 2)
    }

    /// Fills the unused `list` and `blocks` of `layer`.
    fn write(&self, layer: &Layer, list: u32, blocks: Range<u32>) {
        let length = self.members.len();
        assert!(
            length <= layer.max_length,
            "an image of {length} entries exceeds the list capacity"
        );
        layer.initialize_list(list, &self.centroid, self.band, blocks);
        let summary = layer.get_summary(list);
        let entries = self.words.chunks_exact(layer.format.get_word_count());
        for (position, (&(item, _), words)) in self.members.iter().zip(entries).enumerate() {
            layer.set_entry(summary.get_entry(position), item, words);
        }
        layer.set_length(list, length);
    }

    /// Makes the entries that [`Self::write`] gives `list` the current ones of their items.
    fn record_locations(&self, state: &mut LayerState, list: u32) {
        for (position, &(item, source)) in self.members.iter().enumerate() {
            if let Some(&(item, _)) = self.members.get(position + 4 * PREFETCH_DISTANCE) {
                state.prefetch_locations(item);
            }
            state.replace_location(item, source, Location::new(list, position));
        }
    }

    /// Makes `list` live, with the entries that [`Self::write`] gives it.
    fn record_list(&self, state: &mut LayerState, list: u32) {
        state.lists[list as usize] = ListState {
            occupied: PositionSet::from_end(self.members.len()),
            size: self.members.len() as u16,
            new_entry_count: self.new_entry_count,
            ..ListState::default()
        };
        state.lists[list as usize].reset_min_size();
        state.live_lists.insert(list);
        match self.reveals_rows {
            true => state.revealing_lists.insert(list),
            false => state.revealing_lists.remove(list),
        };
        state.entry_count += self.members.len();
    }
}

impl Writer<'_> {
    /// Returns the current entries of `list`.
    pub fn get_members(&self, level: usize, list: u32) -> Vec<Member> {
        let (layer, state) = (&self.tree.layers[level], &self.state.layers[level]);
        for entry in layer.get_summary(list).iter_entries() {
            state.prefetch_locations(layer.get_item(entry));
        }
        let locations = (0..layer.get_length(list)).map(|position| Location::new(list, position));
        locations
            .filter_map(|location| Some((self.get_current_item(level, location)?, location)))
            .collect()
    }

    fn create_rebuild(&self, level: usize, list: u32, new_items: Vec<u32>) -> Rebuild {
        Rebuild {
            old_list: Some(list),
            band: self.tree.layers[level].get_band(list),
            new_items,
        }
    }

    /// Splits each full list in `overflow` together with the items that did not fit. Items without
    /// a list start new ones.
    pub fn split_lists(&mut self, level: usize, mut overflow: Vec<Overflow>) {
        overflow.sort_unstable();
        let rebuilds = overflow.chunk_by(|a, b| a.0 == b.0).map(|pairs| {
            let new_items = pairs.iter().map(|pair| pair.1).collect();
            match pairs[0].0 {
                Destination::FullList(list) => self.create_rebuild(level, list, new_items),
                Destination::NewList(band) => Rebuild {
                    old_list: None,
                    band,
                    new_items,
                },
            }
        });
        self.rebuild_lists(level, &rebuilds.collect::<Vec<_>>());
    }

    /// Dissolves some of the lists that have become small, or else frees some memory. Returns whether
    /// more is due.
    pub fn maintain_lists(&mut self) -> bool {
        let max_count = 8 * self.get_step_scale();
        for level in 0..LEVEL_COUNT {
            // Lists that were dissolved together could not take each other's items, which would
            // scatter all items of a topic over the lists of others.
            for _ in 0..max_count.min(self.state.layers[level].small_lists.len()) {
                match self.state.layers[level].take_small_lists(1)[..] {
                    [list] if level == 0 && self.is_isolated_list(list) => {
                        self.state.layers[level].accept_size(list);
                    }
                    [list] => self.dissolve_lists(level, &[list]),
                    _ => {}
                }
            }
        }
        self.reclaim();
        self.state
            .layers
            .iter()
            .any(|state| !state.small_lists.is_empty())
            || (0..LEVEL_COUNT).any(|level| self.advance_sweep(level))
    }

    /// Returns the items of `list` that have no entry in a nearer list.
    pub fn list_primary_items(&self, level: usize, list: u32) -> Vec<u32> {
        let members = self.get_members(level, list);
        let pairs = members
            .iter()
            .zip(self.find_primary_members(level, &members));
        pairs
            .filter_map(|(&(item, _), is_primary)| is_primary.then_some(item))
            .collect()
    }

    /// Stops using `list` for entries. Searches still see it, until [`Self::retire_list`].
    fn close_list(&mut self, level: usize, list: u32) {
        let state = &mut self.state.layers[level];
        state.entry_count -= usize::from(std::mem::take(&mut state.lists[list as usize].size));

        state.live_lists.remove(list);
    }

    /// Unlinks a closed list whose items are all reachable through other lists.
    fn retire_list(&mut self, level: usize, list: u32) {
        self.state.layers[level].training.forget_list(list);
        if level + 1 < LEVEL_COUNT {
            self.take_locations(level + 1, list)
                .for_each(|location| self.retire_entry(level + 1, location));
        }
        self.state
            .deferred_steps
            .push(DeferredStep::HideList { level, list });
    }

    /// Replaces `list` by an equal one with another number and other blocks.
    pub fn relocate_list(&mut self, level: usize, list: u32) {
        let (layer, mut words) = (&self.tree.layers[level], Vec::new());
        let mut image = ListImage::new(
            layer.get_band(list),
            vec![0.0; self.tree.get_dimension()],
            0,
        );
        layer.get_centroid(list).read(&mut image.centroid);
        image.reveals_rows = self.state.layers[level].revealing_lists.contains(list);
        image.members = self.get_members(level, list);
        for &(_, location) in &image.members {
            layer.read_entry(layer.locate_entry(location), &mut words);
            image.words.extend(&words);
        }
        self.close_list(level, list);
        self.add_lists(level, &[image]);
        self.retire_list(level, list);
    }

    /// Places the items of `lists` in other lists, and retires `lists`.
    pub fn dissolve_lists(&mut self, level: usize, lists: &[u32]) {
        let mut items = Vec::new();
        let members = self.map_chunks(lists, 8, |lists| {
            Vec::from_iter(lists.iter().flat_map(|&list| self.get_members(level, list)))
        });
        let state = &mut self.state.layers[level];
        for members in members
            .iter()
            .flat_map(|members| members.chunks(4 * PREFETCH_DISTANCE))
        {
            members
                .iter()
                .for_each(|member| state.prefetch_locations(member.0));
            for &(item, location) in members {
                state.replace_location(item, location, Location::NONE);
                items.push(item);
            }
        }
        lists.iter().for_each(|&list| self.close_list(level, list));
        // Items stay in the order of their lists, so consecutive ones read the same centroids.
        let mut seen_items = FxHashSet::with_capacity_and_hasher(items.len(), Default::default());
        items.retain(|&item| seen_items.insert(item));
        self.insert_items(level, &items, false);
        lists.iter().for_each(|&list| self.retire_list(level, list));
        self.reclaim();
    }

    fn rebuild_lists(&mut self, level: usize, rebuilds: &[Rebuild]) {
        let (mut new_lists, mut displaced_items) = (Vec::new(), Vec::new());
        // Old and new lists coexist for a while, so limit how many are replaced at once.
        let chunk_length = (self.state.layers[level].lists.len() / 64).max(1);
        for rebuilds in rebuilds.chunks(chunk_length) {
            let plans = self.map_chunks(rebuilds, 1, |rebuilds| {
                rebuilds
                    .iter()
                    .map(|rebuild| self.plan_rebuild(level, rebuild))
                    .collect::<Vec<_>>()
            });
            let old_lists = rebuilds.iter().filter_map(|rebuild| rebuild.old_list);
            old_lists
                .clone()
                .for_each(|list| self.close_list(level, list));
            let mut images = Vec::new();
            for (new_images, items) in plans.into_iter().flatten() {
                images.extend(new_images);
                displaced_items.extend(items);
            }
            new_lists.extend(self.add_lists(level, &images));
            old_lists.for_each(|list| self.retire_list(level, list));
            self.reclaim();
        }
        displaced_items.sort_unstable();
        displaced_items.dedup();
        // Every item already has an entry, so one that does not fit can stay where it is.
        self.place_items(level, &displaced_items, false);
        self.move_nearby_items(level, &new_lists);
    }

    /// Returns the replacement lists, and the items that another list may now suit better.
    fn plan_rebuild(&self, level: usize, rebuild: &Rebuild) -> (Vec<ListImage>, Vec<u32>) {
        let layer = &self.tree.layers[level];
        let mut members = rebuild
            .old_list
            .map_or_else(Vec::new, |list| self.get_members(level, list));
        members.extend(rebuild.new_items.iter().map(|&item| (item, Location::NONE)));
        let values = self.load_vectors(
            level,
            &members.iter().map(|member| member.0).collect::<Vec<_>>(),
        );
        let vectors = Vectors {
            values: &values,
            dimension: self.tree.get_dimension(),
        };
        let are_primary = self.find_primary_members(level, &members);
        let (mut images, mut displaced_items) = (Vec::new(), Vec::new());
        for cluster in vectors.divide(layer.max_length * 7 / 8) {
            let entries = cluster
                .iter()
                .map(|&index| (members[index], vectors.get_vector(index)));
            let get_weight = |index: usize| {
                if are_primary[index] {
                    1.0
                } else {
                    SECONDARY_WEIGHT
                }
            };
            let mean = vectors.compute_weighted_mean(&cluster, get_weight);
            let centroid = vectors.round_centroid(&cluster, mean);
            let mut image = self.encode_list(level, rebuild.band, centroid, entries);
            let reveals_rows = |&(item, _): &Member| {
                level == 0 || self.state.layers[level - 1].revealing_lists.contains(item)
            };
            image.reveals_rows =
                cluster.len() < MIN_CLUSTER_SIZE && image.members.iter().any(reveals_rows);
            for (&(item, source), &squared_norm) in image.members.iter().zip(&image.squared_norms) {
                let tolerance = if level == 0 {
                    ROW_DISPLACEMENT_RATIO
                } else {
                    CENTROID_DISPLACEMENT_RATIO
                };
                if source != Location::NONE
                    && squared_norm
                        > tolerance * layer.get_residual_norm(layer.locate_entry(source)).powi(2)
                {
                    displaced_items.push(item);
                }
            }
            images.push(image);
        }
        if let Some(list) = rebuild.old_list {
            let count =
                self.state.layers[level].lists[list as usize].new_entry_count / images.len() as u16;
            images
                .iter_mut()
                .for_each(|image| image.new_entry_count = count);
        }
        (images, displaced_items)
    }

    /// Returns for each of `members` whether its item has no entry in a nearer list.
    pub fn find_primary_members(&self, level: usize, members: &[Member]) -> Vec<bool> {
        let (layer, state) = (&self.tree.layers[level], &self.state.layers[level]);
        let find_other_entry = |&(item, location): &Member| {
            let mut others = state.get_locations(item).into_iter();
            others
                .find(|&other| other != location && other != Location::NONE)
                .inspect(|&other| layer.prefetch_norm(other))
        };
        members
            .iter()
            .for_each(|member| state.prefetch_locations(member.0));
        let other_entries: Vec<_> = members.iter().map(find_other_entry).collect();
        let get_norm = |location| layer.get_residual_norm(layer.locate_entry(location));
        let is_primary = |(&(_, location), other): (&Member, Option<Location>)| {
            other.is_none_or(|other| {
                location != Location::NONE
                    && (get_norm(location), location.get_list())
                        < (get_norm(other), other.get_list())
            })
        };
        members.iter().zip(other_entries).map(is_primary).collect()
    }

    pub fn encode_list<'v>(
        &self,
        level: usize,
        band: Band,
        centroid: Vec<f32>,
        entries: impl Iterator<Item = (Member, &'v [f32])>,
    ) -> ListImage {
        let lines: Vec<_> = (0..Centroid::get_line_count(centroid.len()))
            .map(|_| AtomicLine::default())
            .collect();
        let stored_centroid = Centroid::write(&centroid, &lines);
        let mut image = ListImage::new(band, centroid, 0);
        let mut residual = Residual::default();
        for (member, vector) in entries {
            residual.encode_list_entry(
                self.tree.layers[level].format,
                vector,
                stored_centroid,
                &mut image.words,
            );
            image.members.push(member);
            image.squared_norms.push(residual.get_squared_norm());
        }
        image
    }

    /// Writes `images` into unused lists, links those into the layer above, and returns them.
    pub fn add_lists(&mut self, level: usize, images: &[ListImage]) -> Vec<u32> {
        let lists = self.write_lists(level, images);
        if level + 1 < LEVEL_COUNT {
            self.insert_items(level + 1, &lists, true);
        }
        lists
    }

    /// Does the same without linking them.
    pub fn write_lists(&mut self, level: usize, images: &[ListImage]) -> Vec<u32> {
        let lists = self.fill_lists(level, images, |state, lists| {
            let pairs = images.iter().zip(lists);
            pairs.for_each(|(image, &list)| image.record_locations(state, list));
        });
        if level == 0 {
            images
                .iter()
                .flat_map(|image| &image.members)
                .for_each(|&(slot, _)| self.link_copy_set(slot));
        }
        lists
    }

    /// Writes `images` into unused lists, and returns those. Meanwhile `record_locations` must make
    /// their entries the current ones of their items.
    pub fn fill_lists(
        &mut self,
        level: usize,
        images: &[ListImage],
        record_locations: impl FnOnce(&mut LayerState, &[u32]),
    ) -> Vec<u32> {
        let (layer, state) = (&self.tree.layers[level], &mut self.state.layers[level]);
        let take_list = |_| {
            state
                .unused_lists
                .pop_first()
                .unwrap_or_else(|| layer.allocate_list())
        };
        let lists: Vec<u32> = images.iter().map(take_list).collect();
        lists
            .iter()
            .for_each(|&list| grow_to_index(&mut state.lists, list as usize, ListState::default()));
        let runs = Vec::from_iter(images.iter().map(|image| {
            let capacity = image
                .capacity
                .max(image.members.len())
                .clamp(1, layer.max_length);
            state
                .allocator
                .allocate_run(capacity.div_ceil(LANE_COUNT) as u32)
        }));
        let write_image =
            |index: usize| images[index].write(layer, lists[index], runs[index].clone());
        let record_images = || {
            record_locations(state, &lists);
            let pairs = images.iter().zip(&lists);
            pairs.for_each(|(image, &list)| image.record_list(state, list));
        };
        match self.context.thread_pool {
            Some(pool) if images.len() >= MIN_PARALLEL_IMAGE_COUNT => {
                pool.in_place_scope(|scope| {
                    scope.spawn(|_| (0..images.len()).into_par_iter().for_each(write_image));
                    record_images();
                })
            }
            _ => {
                (0..images.len()).for_each(write_image);
                record_images();
            }
        }
        self.state.image.record_new_lists(level, &lists);
        (lists.iter()).for_each(|&list| self.invalidate_route(level, list));
        lists
    }
}
