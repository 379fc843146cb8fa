//! The codes of one tenant's rows, all of which a search scans.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use parking_lot::{Mutex, RwLock};
use rayon::ThreadPool;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidegate_kernels::{AlignedBuffer, AtomicLine, EntryLayout, LANE_COUNT};
use tidegate_store::{Slot, TableView};

use crate::attribute::code_scan::{
    CHUNK_LENGTH, Chunk, ScanFilter, SlotCell, prefetch_chunks, scan_chunks,
};
use crate::attribute::quantizer::{EncodingScratch, Quantizer};
use crate::read::top_hits::TopHits;
use crate::search_cost::record_entries;
use crate::vector_index::{Reranker, VectorSource};

/// The rows whose mean becomes the centroid, and those on which a review tests it.
const CENTROID_SAMPLE_LENGTH: usize = 256;
const REVIEW_SAMPLE_LENGTH: usize = 64;
/// A copy of the entries has room for one more in this many, and is due once one in this many is vacant.
const SPARE_ENTRY_RATIO: usize = 8;
/// The rows that one thread encodes at a time.
const TASK_ROW_COUNT: usize = 128;

/// One thread changes it while others search.
pub(crate) struct FlatIndex {
    pub(super) quantizer: Quantizer,
    /// Replaced by a copy when it is full or sparse. The lock is held only to clone or replace it.
    entries: RwLock<Arc<Entries>>,
    row_count: AtomicUsize,
    /// Searches never take this lock.
    members: Mutex<Members>,
}

struct Entries {
    /// The positions that have been used.
    length: AtomicUsize,
    /// [`Slot::NONE`] at a vacant position. A stale slot only yields a superfluous candidate.
    slots: Box<[AtomicU32]>,
    lines: AlignedBuffer<AtomicLine>,
}

#[derive(Default)]
struct Members {
    positions: FxHashMap<Slot, u32>,
    vacant_positions: Vec<u32>,
    /// The insertions and removals since the centroid was last tested.
    unreviewed_change_count: usize,
    is_centroid_outdated: bool,
}

impl Entries {
    fn with_capacity(layout: EntryLayout, capacity: usize) -> Self {
        let capacity = capacity.next_multiple_of(2 * LANE_COUNT);
        let lines = AlignedBuffer::new(layout.get_line_count(capacity));
        layout.clear_all(&lines);
        Self {
            length: AtomicUsize::new(0),
            slots: (0..capacity).map(|_| Slot::NONE.0.into()).collect(),
            lines,
        }
    }

    fn get_slots(&self) -> &[AtomicU32] {
        &self.slots[..self.length.load(Ordering::Acquire)]
    }

    fn write_entry(&self, layout: EntryLayout, position: usize, slot: Slot, words: &[u32]) {
        self.slots[position].store(slot.0, Ordering::Release);
        layout.write(&self.lines, position, words);
        self.length.fetch_max(position + 1, Ordering::Release);
    }
}

/// Returns up to `count` evenly spaced `slots`.
fn sample_slots(slots: &[Slot], count: usize) -> Vec<Slot> {
    let stride = slots.len().div_ceil(count).max(1);
    Vec::from_iter(slots.iter().copied().step_by(stride))
}

impl FlatIndex {
    /// Creates an empty index with room for `row_count` rows.
    pub(super) fn new(quantizer: Quantizer, row_count: usize) -> Self {
        Self {
            entries: RwLock::new(Entries::with_capacity(quantizer.layout, row_count).into()),
            quantizer,
            row_count: AtomicUsize::new(0),
            members: Mutex::default(),
        }
    }

    /// Creates an empty index for the rows in `slots`. `origin` comes from [`Quantizer::from_settings`].
    pub(super) fn for_rows(origin: &Quantizer, slots: &[Slot], table: TableView<'_>) -> Self {
        let sample = sample_slots(slots, CENTROID_SAMPLE_LENGTH);
        Self::new(origin.center_on_slots(table, &sample), slots.len())
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count.load(Ordering::Relaxed)
    }

    pub fn get_code_bytes(&self) -> usize {
        self.get_row_count() * self.quantizer.get_entry_bytes()
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let entries = self.get_entries();
        size_of::<Self>()
            + self.quantizer.get_memory_bytes()
            + size_of_val(&*entries.slots)
            + size_of_val(&*entries.lines)
            + super::estimate_map_bytes::<(Slot, u32)>(self.get_row_count())
    }

    fn get_entries(&self) -> Arc<Entries> {
        Arc::clone(&self.entries.read())
    }

    /// Returns the slots of the rows. During a change, it may add some that are being removed.
    pub fn list_slots(&self) -> Vec<Slot> {
        let entries = self.get_entries();
        let slots = entries.get_slots().iter().map(SlotCell::get_slot);
        Vec::from_iter(slots.filter(|&slot| slot != Slot::NONE))
    }

    pub(super) fn insert(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        let encode_rows = |slots: &[Slot]| {
            let mut words = Vec::with_capacity(slots.len() * self.quantizer.get_entry_word_count());
            let scratch = &mut EncodingScratch::default();
            VectorSource::read_vectors(&table, slots, &mut |vector| {
                self.quantizer.encode(vector, scratch, &mut words);
            });
            words
        };
        let words = match pool {
            Some(pool) => pool.install(|| {
                let tasks = slots.par_chunks(TASK_ROW_COUNT).map(encode_rows);
                tasks.collect::<Vec<_>>().concat()
            }),
            None => encode_rows(slots),
        };
        self.insert_entries(slots, &words);
    }

    /// Adds the rows that the index lacks. `words` has an entry for each of `slots`, which can be
    /// [`Slot::NONE`].
    pub(super) fn insert_entries(&self, slots: &[Slot], words: &[u32]) {
        let (members, mut entries) = (&mut *self.members.lock(), self.get_entries());
        let rows = slots.iter().filter(|&&slot| slot != Slot::NONE);
        let row_count = members.positions.len() + rows.count();
        if row_count > entries.slots.len() {
            entries = self.copy_entries(members, row_count);
        }
        let word_count = self.quantizer.get_entry_word_count();
        for (&slot, words) in slots.iter().zip(words.chunks_exact(word_count)) {
            if slot != Slot::NONE {
                members.positions.entry(slot).or_insert_with(|| {
                    let position = members.vacant_positions.pop();
                    let position = position.unwrap_or(entries.get_slots().len() as u32);
                    entries.write_entry(self.quantizer.layout, position as usize, slot, words);
                    position
                });
            }
        }
        (self.row_count).store(members.positions.len(), Ordering::Relaxed);
    }

    /// Removes those of `slots` that the index holds.
    pub(super) fn remove(&self, slots: &[Slot]) {
        let (members, entries) = (&mut *self.members.lock(), self.get_entries());
        for slot in slots {
            if let Some(position) = members.positions.remove(slot) {
                (self.quantizer.layout).clear(&entries.lines, position as usize);
                entries.slots[position as usize].store(Slot::NONE.0, Ordering::Release);
                members.vacant_positions.push(position);
            }
        }
        let row_count = members.positions.len();
        self.row_count.store(row_count, Ordering::Relaxed);
        if members.vacant_positions.len() * SPARE_ENTRY_RATIO > entries.get_slots().len() {
            members.positions.shrink_to_fit();
            self.copy_entries(members, row_count);
        }
    }

    /// Publishes and returns a copy of the entries without vacancies, with room for over `row_count`.
    fn copy_entries(&self, members: &mut Members, row_count: usize) -> Arc<Entries> {
        let (layout, old, mut words) = (self.quantizer.layout, self.get_entries(), Vec::new());
        let new = Entries::with_capacity(layout, row_count + row_count / SPARE_ENTRY_RATIO);
        for (old_position, slot) in old.get_slots().iter().map(SlotCell::get_slot).enumerate() {
            if slot != Slot::NONE {
                let position = new.get_slots().len();
                words.clear();
                self.read_entry(&old, old_position, &mut words);
                new.write_entry(layout, position, slot, &words);
                if position != old_position {
                    members.positions.insert(slot, position as u32);
                }
            }
        }
        members.vacant_positions = Vec::new();
        let new = Arc::new(new);
        *self.entries.write() = Arc::clone(&new);
        new
    }

    fn read_entry(&self, entries: &Entries, position: usize, words: &mut Vec<u32>) {
        let end = words.len() + self.quantizer.get_entry_word_count();
        self.quantizer.layout.read(&entries.lines, position, words);
        assert_eq!(words.len(), end, "position {position} is vacant");
    }

    /// Drops those of `slots` that the index lacks, and returns the entries of the others.
    pub(super) fn read_entries(&self, slots: &mut Vec<Slot>) -> Vec<u32> {
        let (members, entries, mut words) = (self.members.lock(), self.get_entries(), Vec::new());
        slots.retain(|slot| {
            let position = members.positions.get(slot);
            position
                .inspect(|&&position| self.read_entry(&entries, position as usize, &mut words))
                .is_some()
        });
        words
    }

    /// Counts `change_count` changes, and returns whether the rows have left the centroid. That is tested
    /// once for each turnover of the rows.
    pub(super) fn review_centroid(&self, change_count: usize, table: TableView<'_>) -> bool {
        let members = &mut *self.members.lock();
        members.unreviewed_change_count += change_count;
        if members.unreviewed_change_count > members.positions.len() / 2 + CENTROID_SAMPLE_LENGTH {
            let sample = sample_slots(&self.list_slots(), REVIEW_SAMPLE_LENGTH);
            members.is_centroid_outdated = self.quantizer.is_outdated_for_slots(table, &sample);
            members.unreviewed_change_count = 0;
        }
        members.is_centroid_outdated
    }

    /// Submits the rows that pass `filter` and can be hits, judging by their codes. `margin_factor`
    /// multiplies the codes' error margin. Returns `false` instead if the codes cannot rule out any row.
    pub fn scan_codes(
        &self,
        margin_factor: f32,
        filter: &mut impl ScanFilter,
        hits: &mut TopHits<'_>,
    ) -> bool {
        let (layout, entries) = (self.quantizer.layout, self.get_entries());
        let slots = entries.get_slots();
        let starts = (0..).step_by(CHUNK_LENGTH);
        let chunks = starts
            .zip(slots.chunks(CHUNK_LENGTH))
            .map(|(start, slots)| {
                let [first_line, end_line] =
                    [start, start + slots.len()].map(|end| layout.get_line_count(end));
                Chunk {
                    lines: &entries.lines[first_line..end_line],
                    positions: 0..slots.len(),
                    slots,
                }
            });
        let chunks = SmallVec::<[_; 16]>::from_iter(chunks);
        prefetch_chunks(&chunks);
        let (vector, k) = (hits.criteria.query.get_vector(), hits.criteria.k);
        let query = self.quantizer.prepare_query(vector, margin_factor);
        query.is_some_and(|query| {
            record_entries(slots.len());
            scan_chunks(&chunks, (query, k), filter, hits as &mut dyn Reranker);
            true
        })
    }
}
