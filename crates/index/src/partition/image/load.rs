//! Fills an empty tree from its image. Every step that visits each entry runs on the thread pool.
//!
//! The parts arrive in groups, newest first. For each group:
//!
//! 1. The threads divide the slots. An entry *reserves* one of the two locations of its row, or is
//!    dropped if newer entries have both.
//! 2. They divide the list ids, and set the journaled entries aside until their lists arrive.
//! 3. They write the lists of the group, and replace the reservations by the real locations.
//!
//! A reservation that remains at the end belongs to a list that was full or in a lost part.

use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};

use rayon::ThreadPool;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tidegate_store::Slot;

use super::{ListRecord, NO_ID, RowRecord, SavedTree, decode_centroid, get_layout};
use crate::image::{ImageSource, Part, decode_array, load_parts};
use crate::partition::exact_matches::VectorHash;
use crate::partition::layer::{Band, LOCATION_STRIDE, Layer, Location, MAX_LIST_LENGTH};
use crate::partition::parallel::count_shards;
use crate::partition::rebuild::ListImage;
use crate::partition::subspace::Subspace;
use crate::partition::tree::{LEVEL_COUNT, Tree};
use crate::partition::writer::{Generation, Writer};
use crate::slot_set::{BitSet, SlotSet};
use crate::vector_index::UpdateContext;

/// A location with this position is a reservation, and has the id of a list in place of its number.
const RESERVED_POSITION: usize = LOCATION_STRIDE - 1;
const _: () = assert!(RESERVED_POSITION >= MAX_LIST_LENGTH);

struct SavedEntry {
    /// [`Slot::NONE`] once the entry is dropped.
    slot: AtomicU32,
    list_id: u32,
    hash: VectorHash,
    /// Its number among all entries of the part, which locates its words.
    number: u32,
}

impl SavedEntry {
    fn get_slot(&self) -> u32 {
        self.slot.load(Ordering::Relaxed)
    }

    fn discard(&self) {
        self.slot.store(Slot::NONE.0, Ordering::Relaxed);
    }
}

/// A list that still exists.
struct SavedList {
    id: u32,
    band: Band,
    centroid: Vec<f32>,
    /// Indexes of [`DecodedPart::entries`].
    entries: Range<usize>,
}

#[derive(Default)]
struct DecodedPart {
    /// The journaled entries and then those of the lists, if their rows and lists still exist.
    entries: Vec<SavedEntry>,
    /// The number and the words of all saved entries.
    saved_entry_count: u32,
    words: Vec<u32>,
    journaled_entry_count: usize,
    /// The journaled rows, with the number of entries of each.
    journal: Vec<(Slot, u32)>,
    lists: [Vec<SavedList>; LEVEL_COUNT],
    /// The rows that had a single entry.
    single_slots: Vec<Slot>,
    copies: Vec<[Slot; 2]>,
}

impl DecodedPart {
    fn decode(tree: &Tree, live_ids: &BitSet<u32>, part: Part) -> Option<Self> {
        let [rows, journal, lists, centroids, words] = part.arrays.try_into().ok()?;
        let (records, words) = (decode_array::<RowRecord>(rows), decode_array::<u32>(words));
        let entry_count = words.len() / tree.layers[0].format.get_word_count();
        let (slots, copies) = part.slots.split_at_checked(records.len())?;
        let (mut rows, mut centroids) = (slots.iter().copied().zip(records), &centroids[..]);
        let mut decoded = Self {
            words,
            copies: copies.as_chunks().0.to_vec(),
            ..Self::default()
        };
        for ids in decode_array::<[u32; 2]>(journal) {
            let (row, start) = (rows.next()?, decoded.entries.len());
            for id in ids.into_iter().filter(|&id| id != NO_ID) {
                decoded.add_entry(row, id, live_ids.contains(id));
            }
            let count = decoded.entries.len() - start;
            decoded.journal.push((row.0, count as u32));
        }
        decoded.journaled_entry_count = decoded.entries.len();
        for list in decode_array::<ListRecord>(lists) {
            let centroid = decode_centroid(&mut centroids, tree.get_dimension(), list.step)?;
            let (start, is_live) = (decoded.entries.len(), live_ids.contains(list.id));
            for row in rows.by_ref().take(list.entry_count.into()) {
                decoded.add_entry(row, list.id, is_live);
            }
            let lists = decoded.lists.get_mut(usize::from(list.level))?;
            lists.extend(is_live.then_some(SavedList {
                id: list.id,
                band: Band(list.band),
                centroid,
                entries: start..decoded.entries.len(),
            }));
        }
        (decoded.saved_entry_count as usize == entry_count).then_some(decoded)
    }

    fn add_entry(&mut self, (slot, record): (Slot, RowRecord), list_id: u32, is_list_live: bool) {
        let number = self.saved_entry_count;
        self.saved_entry_count += 1;
        if !is_list_live || slot == Slot::NONE {
            return;
        }
        self.entries.push(SavedEntry {
            slot: slot.0.into(),
            list_id,
            hash: VectorHash(record.vector_hash),
            number,
        });
        if record.entry_count < 2 {
            self.single_slots.push(slot);
        }
    }

    /// Drops the journaled entries of the rows in `journaled_slots`, and adds the other rows to that.
    fn discard_outdated_journal(&self, journaled_slots: &mut SlotSet) {
        let mut start = 0;
        for &(slot, count) in &self.journal {
            let entries = &self.entries[start..][..count as usize];
            start += entries.len();
            if slot != Slot::NONE && !journaled_slots.insert(slot) {
                entries.iter().for_each(SavedEntry::discard);
            }
        }
    }

    /// Returns the slot and the words of the entry at `index`, unless it was dropped.
    fn get_entry(&self, layer: &Layer, index: usize) -> Option<(u32, &[u32])> {
        let (entry, word_count) = (&self.entries[index], layer.format.get_word_count());
        let words = &self.words[entry.number as usize * word_count..][..word_count];
        let slot = entry.get_slot();
        (slot != Slot::NONE.0).then_some((slot, words))
    }

    /// Appends `journal` to `list`, which drops its own last entries if there are too many. The order
    /// matters: searches sample the first entries of a list, and the saved stopping model expects those.
    fn create_image(&self, layer: &Layer, list: SavedList, journal: &[u32]) -> ListImage {
        let word_count = layer.format.get_word_count();
        let journaled = journal.chunks_exact(1 + word_count).take(layer.max_length);
        let mut image = ListImage::new(list.band, list.centroid, 0);
        let capacity = list.entries.len() + journaled.len();
        image.members.reserve(capacity);
        image.words.reserve(capacity * word_count);
        let saved = list
            .entries
            .filter_map(|index| self.get_entry(layer, index));
        let saved = saved.take(layer.max_length - journaled.len());
        for (slot, words) in saved.chain(journaled.map(|entry| (entry[0], &entry[1..]))) {
            let reservation = Location::new(list.id, RESERVED_POSITION);
            image.members.push((slot, reservation));
            image.words.extend_from_slice(words);
        }
        image
    }
}

/// For each list id, the journaled entries that wait for the list: each as its slot and its words.
/// The ids are divided among a power of two of maps.
struct PendingJournals(Vec<FxHashMap<u32, Vec<u32>>>);

impl PendingJournals {
    fn add_entries(&mut self, layer: &Layer, parts: &[DecodedPart], thread_pool: &ThreadPool) {
        let mask = self.0.len() - 1;
        let fill_shard = |(shard, journals): (usize, &mut FxHashMap<u32, Vec<u32>>)| {
            for part in parts {
                let entries = &part.entries[..part.journaled_entry_count];
                for (index, entry) in entries.iter().enumerate() {
                    if entry.list_id as usize & mask == shard
                        && let Some((slot, words)) = part.get_entry(layer, index)
                    {
                        let journal = journals.entry(entry.list_id).or_default();
                        journal.push(slot);
                        journal.extend_from_slice(words);
                    }
                }
            }
        };
        thread_pool.install(|| self.0.par_iter_mut().enumerate().for_each(fill_shard));
    }

    fn take_journal(&mut self, list_id: u32) -> Vec<u32> {
        let shard = list_id as usize % self.0.len();
        self.0[shard].remove(&list_id).unwrap_or_default()
    }
}

impl Generation {
    /// Loads the image with `state` in its header, and returns the slots that the tree now holds.
    pub(in crate::partition) fn load_image(
        &mut self,
        state: &[u8],
        source: &dyn ImageSource,
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        let (saved, bytes) = postcard::take_from_bytes(state).map_err(io::Error::other)?;
        if !bytes.is_empty() {
            let dimension = self.tree.rotation.get_padded_dimension();
            let subspace =
                Subspace::from_bytes(bytes, self.tree.metric, dimension).ok_or_else(|| {
                    io::Error::other(format!(
                        "{} bytes are no subspace of {dimension} dimensions",
                        bytes.len()
                    ))
                })?;
            *self = Self::new(self.tree.create_empty(Some(subspace)));
        }
        self.create_writer(context).load_parts(saved, source)
    }
}

impl Writer<'_> {
    fn load_parts(&mut self, saved: SavedTree, source: &dyn ImageSource) -> io::Result<SlotSet> {
        let (tree, expected) = (self.tree, get_layout(self.tree));
        if saved.layout != expected {
            let message = format!("the layout is {:?}, expected {expected:?}", saved.layout);
            return Err(io::Error::other(message));
        }
        let thread_pool = self.context.thread_pool.expect("a load has a thread pool");
        tree.set_scale(saved.scale);
        self.state.image.next_id = Some(saved.next_id);
        self.reserve_slots((source.get_slot_count() as u32).checked_sub(1).into_iter());
        let mut journals = PendingJournals(vec![FxHashMap::default(); count_shards(thread_pool)]);
        let mut lists: [Vec<u32>; LEVEL_COUNT] = Default::default();
        let (mut journaled_slots, mut single_slots) = (SlotSet::default(), SlotSet::default());
        let mut copies = Vec::new();

        let decode = |_, part| DecodedPart::decode(tree, &saved.live_ids, part);
        load_parts(source, thread_pool, decode, |mut parts| {
            for part in &parts {
                part.discard_outdated_journal(&mut journaled_slots);
                single_slots.extend(part.single_slots.iter().copied());
                copies.extend_from_slice(&part.copies);
            }
            self.reserve_locations(&parts, thread_pool);
            journals.add_entries(&tree.layers[0], &parts, thread_pool);
            for (level, lists) in lists.iter_mut().enumerate() {
                lists.extend(self.load_level(level, &mut parts, &mut journals, thread_pool));
            }
        });
        drop(journals);
        let mut incomplete_slots = self.cancel_reservations();
        incomplete_slots.retain(|&slot| !single_slots.contains(Slot(slot)));
        (self.state.slot_hashes).rebuild_table(&tree.exact_matches, thread_pool);

        // As new items, the lists would make every group due for training. That would change the routes
        // which placed the rows, and which the saved stopping model describes.
        for level in (1..LEVEL_COUNT).rev() {
            self.insert_items(level, &lists[level - 1], false);
        }
        for [slot, owner] in copies {
            let has_entry = self.state.layers[0]
                .iter_locations(owner.0)
                .next()
                .is_some();
            if slot != Slot::NONE && has_entry && self.state.slots.insert(slot) {
                self.join_copy_set(slot.0, owner.0);
            }
        }
        self.reset_maintenance();
        self.insert_items(0, &incomplete_slots, false);
        Ok(self.state.slots.clone())
    }

    /// Lets each entry of `parts` reserve a location or drops it, and records the hashes.
    fn reserve_locations(&mut self, parts: &[DecodedPart], thread_pool: &ThreadPool) {
        let iter_entries = || {
            let entries = parts.iter().flat_map(|part| &part.entries);
            entries.map(|entry| (entry.get_slot(), entry))
        };
        let locations = &mut self.state.layers[0].locations;
        locations.update_in_parallel(thread_pool, iter_entries, |locations, entry| {
            let reservation = Location::new(entry.list_id, RESERVED_POSITION);
            match *locations {
                [Location::NONE, _] => locations[0] = reservation,
                // A row can be journaled for a list that was saved with it.
                [first, Location::NONE] if first != reservation => locations[1] = reservation,
                _ => entry.discard(),
            }
        });
        let iter_hashes = || iter_entries().map(|(slot, entry)| (slot, entry.hash));
        self.state.slot_hashes.set_hashes(thread_pool, iter_hashes);
    }

    /// Writes the lists of `parts` in `level` without linking them, and returns their numbers.
    fn load_level(
        &mut self,
        level: usize,
        parts: &mut [DecodedPart],
        journals: &mut PendingJournals,
        thread_pool: &ThreadPool,
    ) -> Vec<u32> {
        let (layer, mut inputs) = (&self.tree.layers[level], Vec::new());
        for (part_index, part) in parts.iter_mut().enumerate() {
            for list in take(&mut part.lists[level]) {
                inputs.push((part_index, journals.take_journal(list.id), list));
            }
        }
        if inputs.is_empty() {
            return Vec::new();
        }
        let parts = &*parts;
        let (ids, images): (Vec<_>, Vec<_>) = thread_pool.install(|| {
            let images = inputs.into_par_iter().map(|(part_index, journal, list)| {
                (
                    list.id,
                    parts[part_index].create_image(layer, list, &journal),
                )
            });
            images
                .filter(|(_, image)| level > 0 || !image.members.is_empty())
                .unzip()
        });
        let lists = self.fill_lists(level, &images, |state, lists| {
            let iter_members = || {
                images.iter().zip(lists).flat_map(|(image, &list)| {
                    let members = image.members.iter().enumerate();
                    members.map(move |(position, member)| (member.0, (&member.1, list, position)))
                })
            };
            state.locations.update_in_parallel(
                thread_pool,
                iter_members,
                |locations, (&reservation, list, position)| {
                    let index = usize::from(locations[0] != reservation);
                    assert_eq!(locations[index], reservation, "the entry has a reservation");
                    locations[index] = Location::new(list, position);
                },
            );
        });
        for (&list, id) in lists.iter().zip(ids) {
            self.state.image.set_id(level, list, id);
        }
        lists
    }

    /// Removes the remaining reservations, and records which rows have an entry. Returns those that
    /// have only one.
    fn cancel_reservations(&mut self) -> Vec<u32> {
        let (state, mut incomplete_slots) = (&mut *self.state, Vec::new());
        let locations = &mut state.layers[0].locations;
        state.slots = SlotSet::with_capacity(locations.get_length());
        for (slot, locations) in (0..).zip(locations.iter_mut()) {
            if *locations == [Location::NONE; 2] {
                continue;
            }
            let mut entry_count = 0;
            for location in locations {
                match location.get_position() {
                    ..MAX_LIST_LENGTH => entry_count += 1,
                    _ => *location = Location::NONE,
                }
            }
            if entry_count == 0 {
                (state.slot_hashes).remove_slots(&self.tree.exact_matches, &[slot]);
            } else {
                state.slots.insert(Slot(slot));
                incomplete_slots.extend((entry_count == 1).then_some(slot));
            }
        }
        incomplete_slots
    }
}
