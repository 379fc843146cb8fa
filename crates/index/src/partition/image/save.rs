//! Copies the unsaved rows and lists out of a tree, in short steps between those of its writer.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytemuck::cast_slice;
use tidegate_scheduler::yield_cpu;
use tidegate_store::Slot;

use super::{ImageState, ListRecord, NO_ID, RowRecord, SavedTree, encode_centroid, get_layout};
use crate::image::{ImageSink, PART_BYTES, Part, decode_array};
use crate::partition::PartitionIndex;
use crate::partition::layer::Location;
use crate::partition::writer::{Generation, WriterState};
use crate::slot_set::SlotSet;

/// A step blocks the writer for this long, or for half as long as it has waited for the writer.
const STEP_DURATION: Duration = Duration::from_micros(500);
const PREFETCH_GROUP_SIZE: usize = 16;
/// Lists are replaced during a pass over the unsaved ones, so shorter passes follow.
const PASS_COUNT: usize = 3;

/// Collects a part. Its rows are the journaled ones, those of its lists, and the pairs of copies.
#[derive(Default)]
struct PartBuilder {
    slots: Vec<Slot>,
    rows: Vec<RowRecord>,
    /// The lists of each journaled row.
    journal: Vec<[u32; 2]>,
    lists: Vec<ListRecord>,
    centroids: Vec<u8>,
    words: Vec<u32>,
    /// Rows without entries, each followed by the owner of its copy set.
    copies: Vec<Slot>,
    entry_words: Vec<u32>,
}

impl PartBuilder {
    fn is_full(&self) -> bool {
        size_of_val(&self.words[..]) + size_of_val(&self.copies[..]) + self.centroids.len()
            >= PART_BYTES
    }

    fn add_row(&mut self, state: &WriterState, slot: u32) {
        self.slots.push(Slot(slot));
        self.rows.push(RowRecord {
            vector_hash: state.slot_hashes.get_hash(slot).0,
            entry_count: state.layers[0].iter_locations(slot).count() as u8,
        });
    }

    fn add_entry(&mut self, generation: &Generation, location: Location) {
        let layer = &generation.tree.layers[0];
        layer.read_entry(layer.locate_entry(location), &mut self.entry_words);
        self.words.extend_from_slice(&self.entry_words);
    }

    fn journal_rows(&mut self, generation: &Generation, slots: &[u32]) {
        let (tree, state) = (&generation.tree, &generation.state);
        let layer = &tree.layers[0];
        for &slot in slots {
            state.layers[0].prefetch_locations(slot);
            state.slot_hashes.prefetch_slot(slot);
        }
        let iter_locations = || {
            slots
                .iter()
                .flat_map(|&slot| state.layers[0].iter_locations(slot))
        };
        iter_locations().for_each(|location| layer.prefetch_summary(location.get_list()));
        iter_locations().for_each(|location| layer.prefetch_entry(layer.locate_entry(location)));
        for &slot in slots {
            let owner = tree.copy_sets.get_owner(state.copies.get_item(slot));
            if let Some(owner) = owner.filter(|&owner| owner != slot) {
                self.copies.extend([Slot(slot), Slot(owner)]);
            }
            let mut ids = [NO_ID; 2];
            for (location, id) in state.layers[0].iter_locations(slot).zip(&mut ids) {
                *id = state.image.get_id(0, location.get_list());
                if *id != NO_ID {
                    self.add_entry(generation, location);
                }
            }
            if ids != [NO_ID; 2] {
                self.add_row(state, slot);
                self.journal.push(ids);
            }
        }
    }

    /// Adds `list` and gives it an id, unless it has been replaced or would reveal rows.
    fn add_list(&mut self, generation: &mut Generation, level: usize, list: u32) {
        let (tree, state) = (&generation.tree, &generation.state);
        let layer_state = &state.layers[level];
        if layer_state.revealing_lists.contains(list)
            || !layer_state.live_lists.contains(list)
                && !layer_state.training.draining_lists.contains(&list)
        {
            return;
        }
        let (layer, first_row) = (&tree.layers[level], self.slots.len());
        if level == 0 {
            let items = layer
                .get_summary(list)
                .iter_entries()
                .map(|entry| layer.get_item(entry));
            let slots = Vec::from_iter(items.map(|item| tree.copy_sets.get_owner(item)));
            for &slot in slots.iter().flatten() {
                state.layers[0].prefetch_locations(slot);
                state.slot_hashes.prefetch_slot(slot);
            }
            for (position, slot) in slots.into_iter().enumerate() {
                let location = Location::new(list, position);
                if let Some(slot) = slot
                    && state.layers[0].get_locations(slot).contains(&location)
                {
                    self.add_row(state, slot);
                    self.add_entry(generation, location);
                }
            }
        }
        let mut centroid = vec![0.0; tree.get_dimension()];
        layer.get_centroid(list).read(&mut centroid);
        let id = state.image.next_id.expect("the save has begun");
        self.lists.push(ListRecord {
            id,
            step: encode_centroid(&centroid, &mut self.centroids),
            entry_count: (self.slots.len() - first_row) as u16,
            level: level as u8,
            band: layer.get_band(list).0,
        });
        generation.state.image.set_id(level, list, id);
        generation.state.image.next_id = Some(id + 1);
    }

    fn write(mut self, sink: &mut dyn ImageSink) -> io::Result<()> {
        let is_live = |index: usize| sink.is_live(self.slots[index]);
        erase_entries(&mut self.rows, &self.journal, &mut self.words, is_live);
        self.slots.extend(self.copies);
        if self.slots.is_empty() && self.lists.is_empty() {
            return Ok(());
        }
        let arrays = [
            cast_slice(&self.rows),
            cast_slice(&self.journal),
            cast_slice(&self.lists),
            &self.centroids[..],
            cast_slice(&self.words),
        ];
        sink.write_part(&self.slots, &arrays)?;
        sink.pin_rows()
    }
}

/// Overwrites the hash and the entries of each of a part's `rows` with zeros, unless its index `is_live`.
fn erase_entries(
    rows: &mut [RowRecord],
    journal: &[[u32; 2]],
    words: &mut [u32],
    is_live: impl Fn(usize) -> bool,
) {
    let count_ids = |ids: &[u32; 2]| ids.iter().filter(|&&id| id != NO_ID).count();
    let count_entries = |index| journal.get(index).map_or(1, count_ids);
    let entry_count: usize = (0..rows.len()).map(count_entries).sum();
    let (word_count, mut end) = (words.len() / entry_count.max(1), 0);
    for (index, row) in rows.iter_mut().enumerate() {
        let start = end;
        end += count_entries(index) * word_count;
        if !is_live(index) {
            words[start..end].fill(0);
            row.vector_hash = 0;
        }
    }
}

/// Returns the level, the number and the id of each list in use.
fn iter_lists(state: &WriterState) -> impl Iterator<Item = (usize, u32, u32)> {
    (state.layers.iter().enumerate()).flat_map(move |(level, layer)| {
        let lists = layer
            .live_lists
            .iter()
            .chain(layer.training.draining_lists.iter().copied());
        lists.map(move |list| (level, list, state.image.get_id(level, list)))
    })
}

impl PartitionIndex {
    /// Returns `part` with zeros for the rows that have no slot.
    pub(crate) fn erase_rows(Part { slots, arrays }: Part) -> Option<Part> {
        let [rows, journal, lists, centroids, words] = arrays.try_into().ok()?;
        let (mut rows, mut words) = (decode_array(rows), decode_array(words));
        let is_live = |index: usize| slots[index] != Slot::NONE;
        erase_entries(
            &mut rows,
            &decode_array(journal.clone()),
            &mut words,
            is_live,
        );
        let (rows, words) = (cast_slice(&rows).to_vec(), cast_slice(&words).to_vec());
        let arrays = vec![rows, journal, lists, centroids, words];
        Some(Part { slots, arrays })
    }

    /// Writes what the image lacks to `sink`, and returns the state for its header.
    pub(in crate::partition) fn save_image(&self, sink: &mut dyn ImageSink) -> io::Result<Vec<u8>> {
        let mut slots = self.begin_save(sink);
        sink.get_unsaved_slots()
            .inspect(|unsaved| slots.unite_with(unsaved));
        sink.pin_rows()?;
        let slots = Vec::from_iter(slots.iter().map(u32::from));
        let part = &mut PartBuilder::default();
        let groups = slots.chunks(PREFETCH_GROUP_SIZE);
        self.copy_in_steps(sink, part, groups, |part, generation, slots| {
            part.journal_rows(generation, slots)
        })?;
        for _ in 0..PASS_COUNT {
            let lists = self.run_step(|generation| {
                Vec::from_iter(iter_lists(&generation.state).filter(|list| list.2 == NO_ID))
            })?;
            self.copy_in_steps(
                sink,
                part,
                lists.into_iter(),
                |part, generation, (level, list, _)| part.add_list(generation, level, list),
            )?;
        }
        let (tree, saved) = self.run_step(|Generation { tree, state, .. }| {
            (
                Arc::clone(tree),
                SavedTree {
                    layout: get_layout(tree),
                    scale: tree.get_scale(),
                    next_id: state.image.next_id.expect("the save has begun"),
                    live_ids: iter_lists(state)
                        .map(|list| list.2)
                        .filter(|&id| id != NO_ID)
                        .collect(),
                },
            )
        })?;
        take(part).write(sink)?;
        let mut bytes = postcard::to_extend(&saved, Vec::new()).map_err(io::Error::other)?;
        if let Some(subspace) = &tree.subspace {
            subspace.write_bytes(&mut bytes);
        }
        Ok(bytes)
    }

    /// Returns the rows to journal besides the new ones.
    fn begin_save(&self, sink: &mut dyn ImageSink) -> SlotSet {
        let Generation { tree, state, .. } = &mut *self.generation.lock();
        if state.image.next_id.is_some() && sink.get_unsaved_slots().is_some() {
            return take(&mut state.image.moved_slots);
        }
        sink.start_base();
        let ImageState {
            next_id,
            list_ids,
            moved_slots,
        } = &mut state.image;
        (*next_id, *moved_slots) = (Some(0), SlotSet::default());
        list_ids.iter_mut().for_each(|ids| ids.fill(NO_ID));
        tree.copy_sets
            .list_members()
            .into_iter()
            .map(Slot)
            .collect()
    }

    /// Runs `step` while the writer waits. Fails if another tree has replaced the one being saved.
    fn run_step<R>(&self, step: impl FnOnce(&mut Generation) -> R) -> io::Result<R> {
        let generation = &mut *self.generation.lock();
        match generation.state.image.next_id {
            Some(_) => Ok(step(generation)),
            None => Err(io::ErrorKind::Interrupted.into()),
        }
    }

    /// Calls `copy` for each of `inputs`, and writes `part` whenever it is full.
    fn copy_in_steps<T>(
        &self,
        sink: &mut dyn ImageSink,
        part: &mut PartBuilder,
        mut inputs: impl ExactSizeIterator<Item = T>,
        copy: impl Fn(&mut PartBuilder, &mut Generation, T),
    ) -> io::Result<()> {
        while inputs.len() > 0 {
            let start_time = Instant::now();
            self.run_step(|generation| {
                let deadline = Instant::now() + STEP_DURATION.max(start_time.elapsed() / 2);
                for input in inputs.by_ref() {
                    copy(part, generation, input);
                    if part.is_full() || Instant::now() >= deadline {
                        break;
                    }
                }
            })?;
            if part.is_full() {
                take(part).write(sink)?;
            }
            yield_cpu();
        }
        Ok(())
    }
}
