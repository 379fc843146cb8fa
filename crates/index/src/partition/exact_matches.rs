//! Finds a row from a hash of its vector.
//!
//! A search by centroids misses about one row in 10,000 when given the row's own vector. This table
//! covers those cases in every search, and finds the earlier copies of a new row. A full bucket drops an
//! older row, which is acceptable because the two ways of failing are independent.

use std::sync::Arc;

use arc_swap::ArcSwap;
use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_kernels::{AlignedBuffer, AtomicLine, LANE_COUNT};
use xxhash_rust::xxh3::xxh3_64;

use super::chunked_vec::ChunkedVec;
use super::parallel::{count_shards, visit_prefetch_groups};

/// The mean number of slots for each bucket of 16 when the table is full. About 1% then overflow.
const SLOTS_PER_BUCKET: usize = 11;

/// While the table is nearly full, each new slot copies this many into a larger one.
const COPIES_PER_NEW_SLOT: usize = 32;

/// A hash of a rotated vector. The default value stands for no vector.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct VectorHash(pub u32);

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
    /// Creates a table in which `slot_count` can grow by a third.
    fn new(slot_count: usize) -> Self {
        let bucket_count = (slot_count + slot_count / 3) / SLOTS_PER_BUCKET + 1;
        let slot_mask = (bucket_count * SLOTS_PER_BUCKET + 1).next_power_of_two() - 1;
        Self {
            buckets: AlignedBuffer::new(bucket_count),
            slot_mask: u32::try_from(slot_mask).unwrap_or(u32::MAX),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&*self.buckets)
    }

    fn get_slot_capacity(&self) -> usize {
        self.buckets.len() * SLOTS_PER_BUCKET
    }

    /// Returns the index of the bucket of `hash`, and the bits that its words have outside the slot mask.
    fn split_hash(&self, hash: VectorHash) -> (usize, u32) {
        let product = u64::from(hash.0) * self.buckets.len() as u64;
        ((product >> 32) as usize, product as u32 & !self.slot_mask)
    }

    fn locate(&self, hash: VectorHash) -> (&AtomicLine, u32) {
        let (index, tag) = self.split_hash(hash);
        (&self.buckets[index], tag)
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
pub(super) struct SlotHashes {
    hashes: ChunkedVec<VectorHash>,
    /// The table that will replace the shared one. It has the slots below `copied_count`.
    next_table: Option<MatchTable>,
    copied_count: usize,
}

impl SlotHashes {
    pub fn get_memory_bytes(&self) -> usize {
        self.hashes.get_memory_bytes()
            + self
                .next_table
                .as_ref()
                .map_or(0, MatchTable::get_memory_bytes)
    }

    /// Returns the hash of a `slot` that has entries.
    pub fn get_hash(&self, slot: u32) -> VectorHash {
        self.hashes[slot as usize]
    }

    pub fn prefetch_slot(&self, slot: u32) {
        self.hashes.prefetch_element(slot as usize);
    }

    /// Makes room for the slots through `max_slot`.
    pub fn reserve_slots(&mut self, shared_table: &ArcSwap<MatchTable>, max_slot: u32) {
        self.hashes
            .grow_to_index(max_slot as usize, VectorHash::default());
        let slot_count = self.hashes.get_length();
        let free_count = shared_table
            .load()
            .get_slot_capacity()
            .saturating_sub(slot_count);
        if slot_count > free_count * COPIES_PER_NEW_SLOT {
            self.fill_next_table(shared_table, slot_count - free_count * COPIES_PER_NEW_SLOT);
        }
    }

    /// Sets the hashes of the reserved slots among `iter_hashes`. The table lacks them until
    /// [`Self::rebuild_table`].
    pub fn set_hashes<I: Iterator<Item = (u32, VectorHash)>>(
        &mut self,
        thread_pool: &ThreadPool,
        iter_hashes: impl Fn() -> I + Sync,
    ) {
        (self.hashes).update_in_parallel(thread_pool, iter_hashes, |target, hash| *target = hash);
    }

    /// Replaces the table by one with every hash. The threads divide its buckets.
    pub fn rebuild_table(&mut self, shared_table: &ArcSwap<MatchTable>, thread_pool: &ThreadPool) {
        let table = MatchTable::new(self.hashes.get_length());
        let shard_count = count_shards(thread_pool);
        let fill_shard = |shard: usize| {
            let hashes = self
                .hashes
                .iter()
                .copied()
                .enumerate()
                .filter(|&(_, hash)| {
                    table.split_hash(hash).0 & (shard_count - 1) == shard
                        && hash != VectorHash::default()
                });
            visit_prefetch_groups(hashes, |hashes| {
                for &(_, hash) in hashes {
                    table.prefetch_bucket(hash);
                }
                for &(slot, hash) in hashes {
                    table.set_presence(hash, slot as u32, true);
                }
            });
        };
        thread_pool.install(|| (0..shard_count).into_par_iter().for_each(fill_shard));
        self.next_table = None;
        shared_table.store(Arc::new(table));
    }

    /// Frees the slots from `slot_count` on, which have no hash.
    pub fn truncate(&mut self, shared_table: &ArcSwap<MatchTable>, slot_count: usize) {
        // The new table is built in one step, which is short only if few slots remain.
        if slot_count < self.hashes.get_length() / 8 {
            self.hashes.truncate(slot_count);
            self.next_table = None;
            self.fill_next_table(shared_table, slot_count);
        }
    }

    fn set_presence(&self, table: &MatchTable, hash: VectorHash, slot: u32, is_present: bool) {
        let next_table = self
            .next_table
            .iter()
            .filter(|_| (slot as usize) < self.copied_count);
        next_table
            .chain([table])
            .for_each(|table| table.set_presence(hash, slot, is_present));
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
                if self.hashes[slot as usize] == hash {
                    continue;
                }
                let is_match =
                    |&other: &u32| self.hashes[other as usize] == hash && is_equal(slot, other);
                if let Some(other) = table.find_slots(hash).find(is_match) {
                    copies.push((slot, other));
                } else {
                    self.hashes[slot as usize] = hash;
                    self.set_presence(&table, hash, slot, true);
                }
            }
        }
        copies
    }

    /// Removes those of `slots` that have a hash.
    pub fn remove_slots(&mut self, shared_table: &ArcSwap<MatchTable>, slots: &[u32]) {
        let table = shared_table.load();
        let hashes = slots
            .iter()
            .filter_map(|&slot| self.hashes.get(slot as usize));
        hashes.for_each(|&hash| table.prefetch_bucket(hash));
        for &slot in slots {
            let hash = self.hashes.get_mut(slot as usize).map(std::mem::take);
            if let Some(hash) = hash.filter(|&hash| hash != VectorHash::default()) {
                self.set_presence(&table, hash, slot, false);
            }
        }
    }

    /// Moves the hash of the slot `source` to the slot `target`, which has none.
    pub fn move_hash(&mut self, shared_table: &ArcSwap<MatchTable>, source: u32, target: u32) {
        self.insert_distinct(
            shared_table,
            &[(target, self.hashes[source as usize])],
            |_, _| false,
        );
        self.remove_slots(shared_table, &[source]);
    }

    /// Copies the slots below `end` into the next table, and shares that table once it has all.
    fn fill_next_table(&mut self, shared_table: &ArcSwap<MatchTable>, end: usize) {
        let slot_count = self.hashes.get_length();
        let (table, start) = match self.next_table.take() {
            Some(table) if table.get_slot_capacity() >= slot_count => (table, self.copied_count),
            _ => (MatchTable::new(slot_count), 0),
        };
        for slot in start..end {
            self.hashes
                .get(slot + 32)
                .inspect(|&&hash| table.prefetch_bucket(hash));
            if self.hashes[slot] != VectorHash::default() {
                table.set_presence(self.hashes[slot], slot as u32, true);
            }
        }
        if end < slot_count {
            (self.next_table, self.copied_count) = (Some(table), end);
        } else {
            shared_table.store(Arc::new(table));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_during_growth_reach_the_larger_table() {
        let (mut hashes, table) = (SlotHashes::default(), ArcSwap::default());
        let compute_hash = |slot: u32, version: f32| VectorHash::new(&[slot as f32, version]);
        for slot in 0..20_000 {
            hashes.insert_distinct(&table, &[(slot, compute_hash(slot, 0.0))], |_, _| false);
            hashes.remove_slots(&table, &[slot / 2]);
            hashes.insert_distinct(
                &table,
                &[(slot / 2, compute_hash(slot / 2, 1.0))],
                |_, _| false,
            );
        }
        let [old_count, new_count] = [0.0, 1.0].map(|version| {
            let is_found = |&slot: &u32| {
                table
                    .load()
                    .find_slots(compute_hash(slot, version))
                    .any(|other| other == slot)
            };
            (0..10_000).filter(is_found).count()
        });
        assert!(
            old_count == 0 && new_count > 9_850,
            "{old_count}, {new_count}"
        );
    }
}
