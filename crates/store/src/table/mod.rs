//! The row versions of one collection.
//!
//! The id index names the newest version of each id, deleted or not. The versions of an id form a
//! doubly linked list, which a reader follows from the newest one back to its own timestamp.

mod id_index;
mod id_overflow;
mod row_counts;
mod slots;
mod stored_vector;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use id_index::IdIndex;
pub(crate) use id_index::{IdIndexWriter, Tag};
use parking_lot::Mutex;
use row_counts::RowCounts;
pub use slots::has_external_vectors;
pub(crate) use slots::{MappedFile, MappedVector, SlotLoader, Slots, StagedSlot};
use smallvec::SmallVec;
pub use stored_vector::StoredVector;
use tidegate_core::{RowKey, Timestamp};
pub(crate) use writer::{
    COLLECTION_OVERHEAD_BYTES, FilterScan, PREFETCH_GROUP_SIZE, TableWriter, prefetch_rows,
};

use crate::pins::Pin;

/// One version of a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row<'a> {
    /// The row id.
    pub id: &'a str,
    /// The vector.
    pub vector: StoredVector<'a>,
    /// A compact JSON object.
    pub attributes: &'a str,
    /// The timestamp of the write that created this version.
    pub commit_timestamp: Timestamp,
    /// A hash of id, vector and attributes, computed when the version was written or loaded.
    pub(crate) content_checksum: u32,
}

/// The timestamps at which a row version is live.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Lifetime {
    /// The first timestamp at which the version is live.
    pub commit_timestamp: Timestamp,
    /// The timestamp of its overwrite or deletion, or [`Timestamp::MAX`] until then.
    pub expiry_timestamp: Timestamp,
}

impl Lifetime {
    /// Returns whether the version is live at `timestamp`.
    #[inline]
    pub fn contains(self, timestamp: Timestamp) -> bool {
        (self.commit_timestamp <= timestamp) & (timestamp < self.expiry_timestamp)
    }
}

/// The readers' side.
pub(crate) struct Table {
    pub slots: Arc<Slots>,
    id_index: Arc<IdIndex>,
    row_count: AtomicUsize,
    /// The wrapping sum of the checksums of the live rows, after the last batch.
    checksum_sum: AtomicU64,
    recent_row_counts: Mutex<RowCounts>,
    /// Rises after versions were unlinked and before their slots are reused.
    reclamation_count: AtomicU64,
}

impl Table {
    pub fn get_row_count(&self) -> usize {
        self.row_count.load(Ordering::Relaxed)
    }

    pub fn get_checksum_sum(&self) -> u64 {
        self.checksum_sum.load(Ordering::Relaxed)
    }

    pub fn find_row_count(&self, timestamp: Timestamp) -> Option<usize> {
        self.recent_row_counts.lock().find(timestamp)
    }

    pub fn prefetch_key(&self, key: RowKey) {
        self.id_index.prefetch(Tag::from_key(key));
    }

    /// Loads what reading the rows of `keys` needs, in stages whose cache misses overlap.
    pub fn prefetch_rows(&self, keys: &[RowKey]) {
        for slot in self.prefetch_ids(keys) {
            self.slots.prefetch_vector_start(slot);
        }
    }

    /// Does the same for finding the rows. Returns the slots that may hold them.
    pub fn prefetch_ids(&self, keys: &[RowKey]) -> SmallVec<[u32; PREFETCH_GROUP_SIZE]> {
        keys.iter().for_each(|&key| self.prefetch_key(key));
        let slots: SmallVec<[u32; PREFETCH_GROUP_SIZE]> = keys
            .iter()
            .filter_map(|&key| self.id_index.find_map(Tag::from_key(key), Some))
            .inspect(|&slot| self.slots.prefetch_version(slot))
            .collect();
        slots
            .iter()
            .for_each(|&slot| self.slots.prefetch_text(slot));
        slots
    }

    /// Passes slots that are visible to `pin`, with their ids, to `is_match` until it accepts one.
    /// They include the row `id`, or without that all whose id has `tag`.
    pub fn find_visible(
        &self,
        tag: Tag,
        id: Option<&str>,
        pin: &Pin,
        mut is_match: impl FnMut(u32, &str) -> bool,
    ) -> Option<u32> {
        loop {
            let reclamation_count = self.reclamation_count.load(Ordering::Acquire);
            let mut is_stable = true;
            let mut test_slot = |newest_slot| {
                let slot = self.find_version_at(newest_slot, pin.get_timestamp());
                is_stable &= self.reclamation_count.load(Ordering::Acquire) == reclamation_count;
                slot.filter(|&slot| {
                    self.slots
                        .get_row(slot, pin)
                        .is_some_and(|row| is_match(slot, row.id))
                })
            };
            let result = (self.id_index.find_map(tag, &mut test_slot))
                .or_else(|| self.id_index.find_map_overflow(tag, id, test_slot));
            // A version that the pin does not cover can be reused while the list is followed, which
            // leads into another list. That can hide a row, but never yields a wrong one.
            if result.is_some() || is_stable {
                return result;
            }
        }
    }

    /// Returns the visible rows of a short range of keys from `first_key` on, in key order, and the
    /// first key after that range, if there is one.
    pub fn list_range(&self, first_key: RowKey, pin: &Pin) -> (Vec<(RowKey, u32)>, Option<RowKey>) {
        let (mut entries, end_key) = self.id_index.list_range(first_key);
        entries
            .iter()
            .for_each(|&(_, slot)| self.slots.prefetch_version(slot));
        entries
            .iter()
            .for_each(|&(_, slot)| self.slots.prefetch_text(slot));
        let mut rows = Vec::with_capacity(entries.len());
        // One lookup finds all rows with a tag, so colliding ids must not repeat it.
        entries.sort_unstable();
        entries.dedup_by_key(|&mut (tag, _)| tag);
        for (tag, _) in entries {
            self.find_visible(tag, None, pin, |slot, id| {
                let key = RowKey::from_id(id);
                rows.extend((key >= first_key && Tag::from_key(key) == tag).then_some((key, slot)));
                false
            });
        }
        rows.sort_unstable();
        rows.dedup();
        (rows, end_key)
    }

    fn find_version_at(&self, mut slot: u32, timestamp: Timestamp) -> Option<u32> {
        let mut newer_commit_timestamp = Timestamp::MAX;
        loop {
            let lifetime = self.slots.get_lifetime(slot);
            if lifetime.commit_timestamp <= timestamp {
                return lifetime.contains(timestamp).then_some(slot);
            }
            if lifetime.commit_timestamp >= newer_commit_timestamp {
                return None;
            }
            newer_commit_timestamp = lifetime.commit_timestamp;
            slot = self.slots.get_links(slot).older.get()?;
        }
    }
}
