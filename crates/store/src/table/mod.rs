//! The row versions of one collection.
//!
//! The id index names the newest version of each id, deleted or not. The versions of an id form a
//! doubly linked list, which a reader follows from the newest one back to its own timestamp.

mod changed_slots;
mod id_index;
mod id_overflow;
mod row_counts;
mod slots;
mod stored_attributes;
mod stored_vector;
mod substituted_rows;
mod writer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};

pub(crate) use changed_slots::SlotWords;
use id_index::IdIndex;
pub(crate) use id_index::{IdIndexLoader, Tag};
use parking_lot::Mutex;
use row_counts::RowCounts;
pub(crate) use slots::{
    FieldContent, FileCopy, FileLocation, MappedFile, REDIRECTION_ROW_COUNT, Redirection,
    RowContent, SlotLoader, Slots, StagedSlot,
};
pub use slots::{SPECULATIVE_BATCH_LENGTH, has_external_vectors};
use smallvec::SmallVec;
pub use stored_attributes::StoredAttributes;
pub use stored_vector::StoredVector;
use tidegate_core::{RowKey, Timestamp};
pub(crate) use writer::{
    COLLECTION_OVERHEAD_BYTES, FilterMatches, FilterScan, PREFETCH_GROUP_SIZE, TableWriter,
    prefetch_rows,
};

use crate::pins::Pin;

/// One version of a row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row<'a> {
    /// The row id.
    pub id: &'a str,
    /// The vector.
    pub vector: StoredVector<'a>,
    /// The attributes.
    pub attributes: StoredAttributes<'a>,
    /// The timestamp of the write that created this version.
    pub commit_timestamp: Timestamp,
    /// A hash of id, vector and attributes, computed when the version was written.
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
    /// Rises to the commit timestamp of a version before the id index names that.
    newest_commit_timestamp: AtomicU64,
    /// The coming reads that are expected to need the disk.
    pub cold_read_count: AtomicU32,
    substituted_rows: substituted_rows::SubstitutedRows,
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
        let slots = self.id_index.find_first_slots(keys);
        slots
            .iter()
            .for_each(|&slot| self.slots.prefetch_version(slot));
        slots
            .iter()
            .for_each(|&slot| self.slots.prefetch_text(slot));
        slots
    }

    /// Returns the slots that are visible to `pin` and share a tag with one of `keys`, and possibly
    /// invisible ones. It reads no id.
    pub fn list_candidates(
        &self,
        keys: &[RowKey],
        pin: &Pin,
    ) -> SmallVec<[u32; PREFETCH_GROUP_SIZE]> {
        let mut slots = self.id_index.list_slots(keys);
        // If no version is newer than `pin`, only the newest one of an id can be visible.
        if self.newest_commit_timestamp.load(Ordering::Acquire) <= pin.get_timestamp().0 {
            return slots;
        }
        slots
            .iter()
            .for_each(|&slot| self.slots.prefetch_version(slot));
        slots.clear();
        for &key in keys {
            self.find_visible_slot(Tag::from_key(key), None, pin, |slot| {
                slots.push(slot);
                false
            });
        }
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
        self.find_visible_slot(tag, id, pin, |slot| {
            let row = self.slots.get_row(slot, pin);
            row.is_some_and(|row| is_match(slot, row.id))
        })
    }

    fn find_visible_slot(
        &self,
        tag: Tag,
        id: Option<&str>,
        pin: &Pin,
        mut is_match: impl FnMut(u32) -> bool,
    ) -> Option<u32> {
        loop {
            let reclamation_count = self.reclamation_count.load(Ordering::Acquire);
            let mut is_stable = true;
            let mut test_slot = |newest_slot| {
                let slot = self.find_version_at(newest_slot, pin.get_timestamp());
                is_stable &= self.reclamation_count.load(Ordering::Acquire) == reclamation_count;
                slot.filter(|&slot| is_match(slot))
            };
            let result = self
                .id_index
                .find_map(tag, &mut test_slot)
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
