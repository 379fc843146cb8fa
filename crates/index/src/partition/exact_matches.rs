//! Finds a row from a hash of its vector.
//!
//! A search by centroids misses about one row in 10,000 when given the row's own vector, and more
//! beside masses of identical vectors. This table covers those cases at any effort. It may drop a
//! row whose bucket is full, because the two ways of failing are independent.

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
        let words = (0..LANE_COUNT).map(|lane| bucket.get_word(lane));
        words
            .filter(move |&word| word != 0 && word & !self.slot_mask == tag)
            .map(|word| (word & self.slot_mask) - 1)
    }

    fn set_presence(&self, hash: VectorHash, slot: u32, is_present: bool) {
        let (bucket, tag) = self.locate(hash);
        let word = tag | (slot + 1);
        let (old, new) = if is_present { (0, word) } else { (word, 0) };
        if let Some(lane) = bucket.find_word(old) {
            bucket.set_word(lane, new);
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

    /// Gives each slot a new hash, or removes it for the default hash.
    pub fn update(&mut self, shared_table: &ArcSwap<MatchTable>, changes: &[(u32, VectorHash)]) {
        let Some(max_slot) = changes.iter().map(|change| change.0).max() else {
            return;
        };
        grow_to_index(&mut self.0, max_slot as usize, VectorHash::default());
        if self.0.len() > shared_table.load().buckets.len() * SLOTS_PER_BUCKET {
            shared_table.store(Arc::new(self.build_table()));
        }
        let table = shared_table.load();
        for changes in changes.chunks(32) {
            changes
                .iter()
                .for_each(|&(slot, _)| self.prefetch_slot(slot));
            for &(slot, hash) in changes {
                table.prefetch_bucket(hash);
                table.prefetch_bucket(self.0[slot as usize]);
            }
            for &(slot, hash) in changes {
                let old_hash = std::mem::replace(&mut self.0[slot as usize], hash);
                for (hash, is_present) in [(old_hash, false), (hash, true)] {
                    if hash != VectorHash::default() {
                        table.set_presence(hash, slot, is_present);
                    }
                }
            }
        }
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
