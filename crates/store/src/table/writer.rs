//! Changes to one table, and the reuse of its slots.

mod scan;

use std::cell::LazyCell;
use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use smallvec::SmallVec;
use tidegate_core::command::Upsert;
use tidegate_core::{RowKey, Timestamp, append_as_float16};

pub(crate) use self::scan::{FilterMatches, FilterScan};
use super::changed_slots::{ChangedSlots, SlotWords};
use super::id_index::{IdIndexLoader, IdIndexWriter};
use super::row_counts::BatchCount;
use super::slots::SlotWriter;
use super::{Row, SlotLoader, StagedSlot, Table, Tag};
use crate::pins::{Holder, PinId, Protection};
use crate::{Collection, Slot, TableChanges};

/// Rows whose cache misses overlap. A core tracks a few dozen outstanding misses.
pub(crate) const PREFETCH_GROUP_SIZE: usize = 32;

/// The memory of a row version besides its id, vector and attributes.
const VERSION_OVERHEAD_BYTES: usize = 40;

/// What the creation of a collection adds to the written bytes, and its first row again. The indexes
/// allocate about 20 KB at the first event and 24 KB at the second, and a written byte stands for five.
pub(crate) const COLLECTION_OVERHEAD_BYTES: usize = 6 << 10;

/// Loads what finding each of `rows` reads: bucket, version and id. Each stage runs for all rows
/// before the next one starts, so the group waits for memory three times instead of once a row.
#[inline]
pub(crate) fn prefetch_rows<'a>(rows: impl Iterator<Item = (&'a TableWriter, &'a str)>) {
    let tags: SmallVec<[(&TableWriter, Tag); PREFETCH_GROUP_SIZE]> = rows
        .map(|(table, id)| (table, Tag::from_id(id)))
        .inspect(|&(table, tag)| table.id_index.prefetch(tag))
        .collect();
    let slots: SmallVec<[_; PREFETCH_GROUP_SIZE]> = tags
        .iter()
        .filter_map(|&(table, tag)| {
            Some((table.slots.get_shared(), table.id_index.guess_slot(tag)?))
        })
        .inspect(|(slots, slot)| slots.prefetch_version(*slot))
        .collect();
    slots
        .iter()
        .for_each(|(slots, slot)| slots.prefetch_text(*slot));
}

#[derive(Clone, Copy)]
struct ExpiredVersion {
    slot: u32,
    tag: Tag,
}

pub(crate) struct TableWriter {
    pub collection: Arc<Collection>,
    shared: Arc<Table>,
    slots: SlotWriter,
    id_index: IdIndexWriter,
    row_count: usize,
    /// Of the live rows.
    checksum_sum: u64,
    /// In order of expiry.
    expired_versions: VecDeque<ExpiredVersion>,
    /// Versions that wait for one pin to be dropped.
    held_versions: Vec<(PinId, VecDeque<ExpiredVersion>)>,
    /// Staged rows that will not be committed.
    discarded_slots: Vec<StagedSlot>,
    inserted_slots: Vec<Slot>,
    inserted_bytes: usize,
    external_bytes: usize,
    expired_slots: Vec<Slot>,
    unsaved_slots: ChangedSlots,
}

impl TableWriter {
    pub fn new(collection: Collection) -> Self {
        let loader = SlotLoader::new(collection.settings, 0);
        Self::from_loader(collection, loader, IdIndexLoader::with_capacity(0))
    }

    /// `id_index` names every slot of `loader`, each of which holds a live row.
    pub fn from_loader(
        collection: Collection,
        loader: SlotLoader,
        id_index: IdIndexLoader,
    ) -> Self {
        let ((slots, checksum_sum), id_index) = (loader.finish(), id_index.finish());
        let row_count = slots.get_shared().get_slot_count() as usize;
        Self {
            collection: Arc::new(collection),
            shared: Arc::new(Table {
                slots: Arc::clone(slots.get_shared()),
                id_index: Arc::clone(id_index.get_shared()),
                row_count: row_count.into(),
                checksum_sum: checksum_sum.into(),
                recent_row_counts: Default::default(),
                reclamation_count: 0.into(),
                newest_commit_timestamp: 0.into(),
                cold_read_count: 0.into(),
                substituted_rows: Default::default(),
            }),
            slots,
            id_index,
            row_count,
            checksum_sum,
            expired_versions: VecDeque::new(),
            held_versions: Vec::new(),
            discarded_slots: Vec::new(),
            inserted_slots: Vec::new(),
            inserted_bytes: if row_count == 0 {
                COLLECTION_OVERHEAD_BYTES
            } else {
                0
            },
            external_bytes: 0,
            expired_slots: Vec::new(),
            unsaved_slots: ChangedSlots::default(),
        }
    }

    pub fn get_shared(&self) -> &Arc<Table> {
        &self.shared
    }

    /// Returns the number of live rows, those of the current batch included.
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    #[inline]
    fn find_newest_slot(&self, tag: Tag, id: &str) -> Option<u32> {
        self.id_index.find(tag, id, |slot| {
            self.slots.get_row(slot).is_some_and(|row| row.id == id)
        })
    }

    /// Returns the keys of the rows that the last batch, whose `changes` these are, has removed. A later
    /// write of the batch may have inserted them again.
    pub fn iter_removed_keys<'a>(
        &'a self,
        changes: &'a TableChanges,
    ) -> impl Iterator<Item = RowKey> + 'a {
        let get_version = |slot: &Slot| {
            let key = RowKey::from_id(self.slots.get_row(slot.0)?.id);
            Some((key, self.slots.get_shared().get_lifetime(slot.0)))
        };
        // An overwrite commits a version at the timestamp at which the previous one expires.
        let commits = LazyCell::new(move || {
            let inserted = changes.inserted.iter().filter_map(get_version);
            HashSet::<_>::from_iter(
                inserted.map(|(key, lifetime)| (key, lifetime.commit_timestamp)),
            )
        });
        (changes.expired.iter().filter_map(get_version))
            .filter(move |(key, lifetime)| !commits.contains(&(*key, lifetime.expiry_timestamp)))
            .map(|(key, _)| key)
    }

    #[inline]
    fn is_live(&self, slot: u32) -> bool {
        self.slots.get_shared().get_lifetime(slot).expiry_timestamp == Timestamp::MAX
    }

    #[inline]
    fn compute_row_checksum(&self, slot: u32) -> u64 {
        let row = self.slots.get_row(slot);
        row.expect("the slot holds a version").compute_checksum()
    }

    /// Returns the live version of the row `id`, including changes of the current batch.
    pub fn find_live_row(&self, id: &str) -> Option<Row<'_>> {
        self.slots.get_row(self.find_live_slot(id)?)
    }

    /// Returns the slot of that version.
    #[inline]
    pub fn find_live_slot(&self, id: &str) -> Option<u32> {
        let slot = self.find_newest_slot(Tag::from_id(id), id)?;
        self.is_live(slot).then_some(slot)
    }

    /// Returns the live rows, in slot order.
    pub fn iter_live_rows(&self) -> impl Iterator<Item = Row<'_>> {
        (0..self.shared.slots.get_slot_count())
            .filter(|&slot| self.is_live(slot))
            .filter_map(|slot| self.slots.get_row(slot))
    }

    /// Inserts or replaces a row. Its id must not have changed at `timestamp` already.
    #[inline]
    pub fn upsert(&mut self, row: Upsert<'_>, timestamp: Timestamp) {
        let staged = self.stage_row(row);
        self.commit_row(row.id, staged, timestamp);
    }

    /// Copies `row` into a slot that no reader sees. The slot must be committed or discarded.
    #[inline]
    pub fn stage_row(&mut self, row: Upsert<'_>) -> StagedSlot {
        let vector_type = self.collection.settings.vector_type;
        if row.vector_type == vector_type {
            return self.slots.stage(row);
        }
        // The accepting node did not know this float16 collection yet.
        let vector = &mut Vec::new();
        append_as_float16(row.vector, vector);
        self.slots.stage(Upsert {
            vector,
            vector_type,
            ..row
        })
    }

    /// Lets [`reclaim`](Self::reclaim) clear `slots`.
    pub fn discard_rows(&mut self, slots: impl Iterator<Item = StagedSlot>) {
        self.discarded_slots.extend(slots);
    }

    /// Completes an [`upsert`](Self::upsert) of the row `id`, which `staged` holds.
    #[inline]
    pub fn commit_row(&mut self, id: &str, staged: StagedSlot, timestamp: Timestamp) {
        let tag = Tag::from_id(id);
        let older_slot = self.find_newest_slot(tag, id);
        self.inserted_bytes += staged.size_bytes + VERSION_OVERHEAD_BYTES;
        self.external_bytes += staged.external_bytes as usize;
        let newest_timestamp = &self.shared.newest_commit_timestamp;
        if newest_timestamp.load(Ordering::Relaxed) < timestamp.0 {
            newest_timestamp.store(timestamp.0, Ordering::Release);
        }
        let slot = self.slots.commit(staged, timestamp);
        let links = self.slots.get_shared().get_links(slot);
        links.older.set(older_slot);
        links.newer.set(None);
        if let Some(older_slot) = older_slot {
            self.slots
                .get_shared()
                .get_links(older_slot)
                .newer
                .set(Some(slot));
            self.expire_if_live(older_slot, tag, timestamp);
            self.id_index.replace(tag, Some(older_slot), Some(slot));
        } else {
            self.id_index.insert(tag, id, slot);
        }
        self.inserted_slots.push(Slot(slot));
        self.row_count += 1;
        self.checksum_sum = self
            .checksum_sum
            .wrapping_add(self.compute_row_checksum(slot));
    }

    /// Deletes the row `id` if it exists.
    #[inline]
    pub fn delete(&mut self, id: &str, timestamp: Timestamp) {
        let tag = Tag::from_id(id);
        if let Some(slot) = self.find_newest_slot(tag, id) {
            self.expire_if_live(slot, tag, timestamp);
        }
    }

    #[inline]
    fn expire_if_live(&mut self, slot: u32, tag: Tag, timestamp: Timestamp) {
        if self.is_live(slot) {
            let checksum = self.compute_row_checksum(slot);
            self.expire_version(ExpiredVersion { slot, tag }, checksum, timestamp);
        }
    }

    #[inline]
    fn expire_version(&mut self, version: ExpiredVersion, checksum: u64, timestamp: Timestamp) {
        self.slots.expire(version.slot, timestamp);
        self.expired_versions.push_back(version);
        self.expired_slots.push(Slot(version.slot));
        self.row_count -= 1;
        self.checksum_sum = self.checksum_sum.wrapping_sub(checksum);
    }

    /// Returns the size of the versions that were committed since the last call. The first call
    /// for a table that started empty adds [`COLLECTION_OVERHEAD_BYTES`].
    pub fn take_inserted_bytes(&mut self) -> usize {
        std::mem::take(&mut self.inserted_bytes)
    }

    /// Returns the size of the external vectors and attributes that were committed since the last call.
    pub fn take_external_bytes(&mut self) -> usize {
        std::mem::take(&mut self.external_bytes)
    }

    /// Returns the changes since the last call, if any, and publishes the row count.
    pub fn take_changes(&mut self) -> Option<TableChanges> {
        if self.inserted_slots.is_empty() && self.expired_slots.is_empty() {
            return None;
        }
        self.shared
            .row_count
            .store(self.row_count, Ordering::Relaxed);
        self.shared
            .checksum_sum
            .store(self.checksum_sum, Ordering::Relaxed);
        let get_lifetime = |slot: &Slot| self.slots.get_shared().get_lifetime(slot.0);
        let commits = [self.inserted_slots.first(), self.inserted_slots.last()];
        let expiries = [self.expired_slots.first(), self.expired_slots.last()];
        let timestamps = commits
            .into_iter()
            .flatten()
            .map(|slot| get_lifetime(slot).commit_timestamp)
            .chain(
                expiries
                    .into_iter()
                    .flatten()
                    .map(|slot| get_lifetime(slot).expiry_timestamp),
            );
        self.shared.recent_row_counts.lock().push(BatchCount {
            first_timestamp: timestamps.clone().min()?,
            last_timestamp: timestamps.max()?,
            row_count: self.row_count,
        });
        for &slot in self.inserted_slots.iter().chain(&self.expired_slots) {
            self.unsaved_slots.insert(slot);
        }
        let take = |slots: &mut Vec<Slot>| {
            std::mem::replace(slots, Vec::with_capacity(slots.len().min(1024)))
        };
        Some(TableChanges {
            collection: self.collection.id,
            inserted: take(&mut self.inserted_slots),
            expired: take(&mut self.expired_slots),
        })
    }

    /// Returns the slots that [`take_changes`](Self::take_changes) has reported since the last call.
    pub fn take_unsaved_slots(&mut self) -> Option<SlotWords> {
        self.unsaved_slots.take()
    }

    /// Clears the expired versions that `protection` does not cover, examining at most `budget` of
    /// them. If memory remains, returns the timestamp that must be released before the next call.
    pub fn reclaim(&mut self, protection: &Protection, budget: &mut usize) -> Option<Timestamp> {
        // With its own budget, so that neither kind of memory waits for the other.
        let has_garbage = self.slots.collect_garbage(protection, &mut { *budget });
        let initial_budget = *budget;
        while *budget > 0
            && let Some(StagedSlot { slot, .. }) = self.discarded_slots.pop()
        {
            let result = self.slots.clear(slot, protection);
            assert!(result.is_ok(), "staged slot {slot} is pinned");
            *budget -= 1;
        }
        let mut expired_versions = std::mem::take(&mut self.expired_versions);
        self.reclaim_from(&mut expired_versions, protection, budget);
        self.expired_versions = expired_versions;
        while *budget > 0
            && let Some(index) = self
                .held_versions
                .iter()
                .position(|(pin, _)| !protection.contains_pin(*pin))
        {
            let (pin, mut versions) = self.held_versions.swap_remove(index);
            self.reclaim_from(&mut versions, protection, budget);
            if !versions.is_empty() {
                self.held_versions.push((pin, versions));
                break;
            }
        }
        if *budget < initial_budget {
            let count = &self.shared.reclamation_count;
            count.store(count.load(Ordering::Relaxed) + 1, Ordering::Release);
        }
        let is_compacting = self
            .slots
            .compact_vectors(self.row_count, protection, initial_budget);
        if has_garbage
            || is_compacting
            || !self.discarded_slots.is_empty()
            || !self.held_versions.is_empty()
        {
            return Some(Timestamp::ZERO);
        }
        let oldest_slot = self.expired_versions.front()?.slot;
        Some(
            self.slots
                .get_shared()
                .get_lifetime(oldest_slot)
                .expiry_timestamp,
        )
    }

    fn reclaim_from(
        &mut self,
        versions: &mut VecDeque<ExpiredVersion>,
        protection: &Protection,
        budget: &mut usize,
    ) {
        while *budget > 0
            && let Some(first) = versions.front()
        {
            let slots = self.slots.get_shared();
            if protection.find_holder(slots.get_lifetime(first.slot)) == Some(Holder::OpenRange) {
                return;
            }
            let group_size = versions.len().min(PREFETCH_GROUP_SIZE).min(*budget);
            versions
                .range(..group_size)
                .for_each(|version| slots.prefetch_version(version.slot));
            for version in versions.range(..group_size) {
                slots.prefetch_text(version.slot);
                match slots.get_links(version.slot).newer.get() {
                    Some(newer_slot) => slots.prefetch_version(newer_slot),
                    None => self.id_index.prefetch(version.tag),
                }
            }
            for _ in 0..group_size {
                let version = versions[0];
                match self.slots.clear(version.slot, protection) {
                    Ok(()) => self.unlink(version),
                    Err(Holder::Pin(pin)) => self.hold(version, pin),
                    Err(Holder::OpenRange) => return,
                }
                versions.pop_front();
                *budget -= 1;
            }
        }
    }

    /// The links of `version` itself stay valid for a reader that has already reached it.
    #[inline]
    fn unlink(&mut self, version: ExpiredVersion) {
        let slots = self.slots.get_shared();
        let links = slots.get_links(version.slot);
        let (older_slot, newer_slot) = (links.older.get(), links.newer.get());
        if let Some(older_slot) = older_slot {
            slots.get_links(older_slot).newer.set(newer_slot);
        }
        match newer_slot {
            Some(newer_slot) => slots.get_links(newer_slot).older.set(older_slot),
            None => self
                .id_index
                .replace(version.tag, Some(version.slot), older_slot),
        }
    }

    fn hold(&mut self, version: ExpiredVersion, pin: PinId) {
        match self
            .held_versions
            .iter_mut()
            .find(|(other, _)| *other == pin)
        {
            Some((_, versions)) => versions.push_back(version),
            None => self.held_versions.push((pin, [version].into())),
        }
    }
}
