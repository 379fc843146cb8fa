//! Finds a row from a hash of its vector.
//!
//! A search by centroids misses about one row in 10,000 when given the row's own vector. This table
//! covers those cases at any effort, and finds the earlier copies of a new row. A full bucket drops an
//! older row, which is acceptable because the two ways of failing are independent.

use std::sync::Arc;

use arc_swap::ArcSwap;
use tidegate_kernels::{AlignedBuffer, AtomicLine, LANE_COUNT, prefetch};
use xxhash_rust::xxh3::xxh3_64;

use super::writer::grow_to_index;

/// The mean number of slots for each bucket of 16 when the table is full. About 1% then overflow.
const SLOTS_PER_BUCKET: usize = 11;

/// A hash of a rotated vector. The default value stands for no vector.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct VectorHash(u32);

impl VectorHash {
    pub fn new(vector: &[f32]) -> Self {
        Self((xxh3_64(bytemuck::cast_slice(vector)) as u32).max(1))
    }
}

/// Buckets of one cache line. A word holds `slot + 1` in its low bits and bits of the hash in the
/// rest, or is zero.
pub(super) struct MatchTable {
    buckets: AlignedBuffer<AtomicLine>,
    slot_mask: u32,
}

impl Default for MatchTable {
    fn default() -> Self {
        Self::new(0)
    }
}

impl MatchTable {
    fn new(slot_count: usize) -> Self {
        let bucket_count = slot_count / SLOTS_PER_BUCKET + 1;
        let slot_mask = (bucket_count * SLOTS_PER_BUCKET + 1).next_power_of_two() - 1;
        Self {
            buckets: AlignedBuffer::new(bucket_count),
            slot_mask: u32::try_from(slot_mask).unwrap_or(u32::MAX),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    /// Returns the bucket of `hash`, and the bits that its words have outside the slot mask.
    fn locate(&self, hash: VectorHash) -> (&AtomicLine, u32) {
        let product = u64::from(hash.0) * self.buckets.len() as u64;
        (
            &self.buckets[(product >> 32) as usize],
            product as u32 & !self.slot_mask,
        )
    }

    pub fn prefetch_bucket(&self, hash: VectorHash) {
        self.locate(hash).0.prefetch();
    }

    /// Returns the slots that may hold a vector with `hash`.
    pub fn find_slots(&self, hash: VectorHash) -> impl Iterator<Item = u32> {
        let (bucket, tag) = self.locate(hash);
        let mut lanes = bucket.match_words(!self.slot_mask, tag);
        let words = std::iter::from_fn(move || {
            let lane = (lanes != 0).then(|| lanes.trailing_zeros())?;
            lanes &= lanes - 1;
            Some(bucket.get_word(lane as usize))
        });
        words.filter_map(|word| (word & self.slot_mask).checked_sub(1))
    }

    fn set_presence(&self, hash: VectorHash, slot: u32, is_present: bool) {
        let (bucket, tag) = self.locate(hash);
        let word = tag | (slot + 1);
        if is_present {
            bucket.set_word(
                bucket.find_word(0).unwrap_or(slot as usize % LANE_COUNT),
                word,
            );
        } else if let Some(lane) = bucket.find_word(word) {
            bucket.set_word(lane, 0);
        }
    }
}

/// The hash of each slot's vector, from which the writer updates and enlarges the table.
#[derive(Default)]
pub(super) struct SlotHashes(Vec<VectorHash>);

impl SlotHashes {
    pub fn get_memory_bytes(&self) -> usize {
        self.0.capacity() * size_of::<VectorHash>()
    }

    pub fn prefetch_slot(&self, slot: u32) {
        prefetch(
            self.0
                .get(slot as usize..=slot as usize)
                .unwrap_or_default(),
        );
    }

    /// Makes room for the slots through `max_slot`.
    pub fn reserve_slots(&mut self, shared_table: &ArcSwap<MatchTable>, max_slot: u32) {
        grow_to_index(&mut self.0, max_slot as usize, VectorHash::default());
        if self.0.len() > shared_table.load().buckets.len() * SLOTS_PER_BUCKET {
            shared_table.store(Arc::new(self.build_table()));
        }
    }

    /// Gives each slot that has no hash its own, unless the table has a slot with that hash for which `is_equal`
    /// holds. Returns each slot that was skipped together with the equal one.
    pub fn insert_distinct(
        &mut self,
        shared_table: &ArcSwap<MatchTable>,
        hashes: &[(u32, VectorHash)],
        is_equal: impl Fn(u32, u32) -> bool,
    ) -> Vec<(u32, u32)> {
        self.reserve_slots(
            shared_table,
            hashes.iter().fold(0, |max, pair| pair.0.max(max)),
        );
        let (table, mut copies) = (shared_table.load(), Vec::new());
        for hashes in hashes.chunks(32) {
            for &(slot, hash) in hashes {
                self.prefetch_slot(slot);
                table.prefetch_bucket(hash);
            }
            for &(slot, hash) in hashes {
                if self.0[slot as usize] == hash {
                    continue;
                }
                let is_match =
                    |&other: &u32| self.0[other as usize] == hash && is_equal(slot, other);
                if let Some(other) = table.find_slots(hash).find(is_match) {
                    copies.push((slot, other));
                } else {
                    self.0[slot as usize] = hash;
                    table.set_presence(hash, slot, true);
                }
            }
        }
        copies
    }

    /// Removes those of `slots` that have a hash.
    pub fn remove_slots(&mut self, shared_table: &ArcSwap<MatchTable>, slots: &[u32]) {
        let table = shared_table.load();
        let hashes = slots.iter().filter_map(|&slot| self.0.get(slot as usize));
        hashes.for_each(|&hash| table.prefetch_bucket(hash));
        for &slot in slots {
            let hash = self.0.get_mut(slot as usize).map(std::mem::take);
            if let Some(hash) = hash.filter(|&hash| hash != VectorHash::default()) {
                table.set_presence(hash, slot, false);
            }
        }
    }

    /// Moves the hash of the slot `source` to the slot `target`, which has none.
    pub fn move_hash(&mut self, shared_table: &ArcSwap<MatchTable>, source: u32, target: u32) {
        self.insert_distinct(
            shared_table,
            &[(target, self.0[source as usize])],
            |_, _| false,
        );
        self.remove_slots(shared_table, &[source]);
    }

    fn build_table(&self) -> MatchTable {
        let table = MatchTable::new(self.0.len() + self.0.len() / 2);
        for (slot, &hash) in self.0.iter().enumerate() {
            self.0
                .get(slot + 32)
                .inspect(|&&hash| table.prefetch_bucket(hash));
            if hash != VectorHash::default() {
                table.set_presence(hash, slot as u32, true);
            }
        }
        table
    }
}
