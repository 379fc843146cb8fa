//! Lock-free reads at one timestamp.

use std::sync::Arc;

use tidegate_core::{CollectionId, RowKey, Timestamp};
use tidegate_filter::Filter;
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

use crate::catalog::CatalogEntry;
use crate::pins::Pin;
use crate::table::{PREFETCH_GROUP_SIZE, Slots, Table, Tag};
use crate::{Collection, Lifetime, Metadata, Row, Slot};

/// The collections and rows that were live at one timestamp.
///
/// It keeps only those versions from being reclaimed, so even a long-lived snapshot at most doubles
/// the memory of the rows. Creating, cloning and dropping one each take a short lock.
#[derive(Clone)]
pub struct Snapshot(pub(crate) Pin);

impl Snapshot {
    /// Returns the timestamp that decides visibility.
    #[inline]
    pub fn get_timestamp(&self) -> Timestamp {
        self.0.get_timestamp()
    }

    /// Returns false if a state transfer has skipped this timestamp. No answer may then depend on the rows.
    #[inline]
    pub fn is_complete(&self) -> bool {
        self.0.is_complete()
    }

    /// Hides the metadata and all collections but `id`, so that the snapshot delays no purge of others.
    pub fn restrict_to_collection(&mut self, id: CollectionId) {
        self.0.restrict_to_collection(id);
    }

    /// Returns the name of the collection that had the alias `name` at this timestamp, or else `name`.
    pub fn resolve_alias<'a>(&'a self, name: &'a str) -> &'a str {
        self.0.get_catalog().resolve_alias(name)
    }

    /// Returns the collection that had `name` at this timestamp, as its name or as an alias.
    pub fn find_table(&self, name: &str) -> Option<TableView<'_>> {
        self.0
            .get_catalog()
            .find_by_name(name)
            .map(|entry| self.create_view(entry))
    }

    /// Returns the collection `id` if it existed at this timestamp.
    pub fn get_table(&self, id: CollectionId) -> Option<TableView<'_>> {
        self.0
            .get_catalog()
            .find_by_id(id)
            .map(|entry| self.create_view(entry))
    }

    /// Returns the number of collections, without the staging collections of restores.
    pub fn count_tables(&self) -> usize {
        self.0.get_catalog().get_collection_count()
    }

    /// Returns the number of staging collections.
    pub fn count_staging_tables(&self) -> usize {
        self.0.get_catalog().count_staging_collections()
    }

    /// Returns the collections in name order.
    pub fn list_tables(&self) -> impl Iterator<Item = TableView<'_>> {
        self.0
            .get_catalog()
            .iter()
            .map(|entry| self.create_view(entry))
    }

    /// Returns the value that the metadata `key` had at this timestamp.
    pub fn get_metadata(&self, key: &str) -> Option<&Metadata> {
        self.0.get_catalog().metadata.get(key)
    }

    /// Returns the commit timestamp of the last request to rebuild the index of collection `id`.
    pub fn get_rebuild_timestamp(&self, id: CollectionId) -> Option<Timestamp> {
        self.0.get_catalog().rebuild_timestamps.get(&id).copied()
    }

    /// Returns those timestamps for a file or a message, which have none below cluster version 3.
    pub fn list_rebuild_timestamps(&self) -> impl Iterator<Item = (CollectionId, Timestamp)> {
        let is_supported = self.get_cluster_version() >= tidegate_core::ClusterVersion::V3;
        self.0
            .get_catalog()
            .rebuild_timestamps
            .iter()
            .filter(move |_| is_supported)
            .map(|(&id, &timestamp)| (id, timestamp))
    }

    /// Returns the metadata in key order.
    pub fn list_metadata(&self) -> impl Iterator<Item = (&str, &Metadata)> {
        let entries = self.0.get_catalog().metadata.iter();
        entries.map(|(key, metadata)| (key.as_str(), metadata))
    }

    /// Returns a hash of all collections and rows, which is equal on all replicas at one timestamp.
    /// It reads every row.
    pub fn compute_digest(&self) -> u128 {
        self.list_tables()
            .map(TableView::compute_digest)
            .fold(0, u128::wrapping_add)
    }

    fn create_view<'a>(&'a self, entry: &'a CatalogEntry) -> TableView<'a> {
        TableView {
            pin: &self.0,
            collection: &entry.collection,
            table: &entry.table,
            slots: &entry.table.slots,
        }
    }
}

/// One collection in a [`Snapshot`].
///
/// A slot is *visible* if its version was live at the snapshot's timestamp. It is *readable* if it is
/// visible, or if the snapshot comes from [`pin_retained`](crate::Subscription::pin_retained) and
/// the version was not released. Every method accepts any slot.
#[derive(Clone, Copy)]
pub struct TableView<'a> {
    pub(crate) pin: &'a Pin,
    collection: &'a Arc<Collection>,
    pub(crate) table: &'a Table,
    pub(crate) slots: &'a Slots,
}

impl<'a> TableView<'a> {
    /// Returns the definition of the collection.
    #[inline]
    pub fn get_collection(self) -> &'a Arc<Collection> {
        self.collection
    }

    /// Returns the timestamp of the snapshot.
    #[inline]
    pub fn get_timestamp(self) -> Timestamp {
        self.pin.get_timestamp()
    }

    /// Returns a number above every readable slot.
    #[inline]
    pub fn get_slot_count(self) -> u32 {
        self.slots.get_slot_count()
    }

    /// Returns the number of rows at the store's applied timestamp, which can be after this one.
    pub fn get_row_count(self) -> usize {
        self.table.get_row_count()
    }

    /// Returns the number of visible rows if it is known without a scan, as it usually is for a
    /// recent snapshot.
    pub fn find_visible_row_count(self) -> Option<usize> {
        self.table.find_row_count(self.get_timestamp())
    }

    /// Returns whether the version in `slot` was live at the snapshot's timestamp.
    #[inline]
    pub fn is_visible(self, slot: Slot) -> bool {
        self.slots
            .get_lifetime(slot.0)
            .contains(self.get_timestamp())
    }

    /// Returns the lifetime of a readable slot. The expiry can be after the snapshot's timestamp.
    #[inline]
    pub fn get_lifetime(self, slot: Slot) -> Option<Lifetime> {
        Some(self.slots.get_lifetime(slot.0)).filter(|&lifetime| self.pin.covers(lifetime))
    }

    /// Returns the row in a readable slot.
    #[inline]
    pub fn get_row(self, slot: Slot) -> Option<Row<'a>> {
        self.slots.get_row(slot.0, self.pin)
    }

    /// Returns the visible slot of the row `id`.
    pub fn find_by_id(self, id: &str) -> Option<Slot> {
        self.table
            .find_visible(Tag::from_id(id), Some(id), self.pin, |_, other| other == id)
            .map(Slot)
    }

    /// Returns the visible rows among `ids`, in their order, prefetching the later ones.
    pub fn find_rows(self, ids: &[impl AsRef<str>]) -> impl Iterator<Item = Row<'a>> {
        ids.chunks(PREFETCH_GROUP_SIZE).flat_map(move |ids| {
            let keys: smallvec::SmallVec<[RowKey; PREFETCH_GROUP_SIZE]> =
                ids.iter().map(|id| RowKey::from_id(id.as_ref())).collect();
            self.table.prefetch_rows(&keys);
            ids.iter()
                .filter_map(move |id| self.get_row(self.find_by_id(id.as_ref())?))
                .inspect(|row| row.attributes.prefetch())
                .collect::<smallvec::SmallVec<[_; 4]>>()
        })
    }

    /// Returns the visible slot of a row whose id has `key`.
    pub fn find_by_key(self, key: RowKey) -> Option<Slot> {
        self.table
            .find_visible(Tag::from_key(key), None, self.pin, |_, id| {
                RowKey::from_id(id) == key
            })
            .map(Slot)
    }

    /// Passes the visible slot of every row whose id has `key` to `visit`, at least once.
    pub fn visit_by_key(self, key: RowKey, mut visit: impl FnMut(Slot)) {
        self.table
            .find_visible(Tag::from_key(key), None, self.pin, |slot, id| {
                if RowKey::from_id(id) == key {
                    visit(Slot(slot));
                }
                false
            });
    }

    /// Returns the visible slot of every row whose id has one of `keys`, at least once. It may add
    /// invisible slots, and rarely those of other rows. That saves reading the timestamps and the ids.
    pub fn list_key_candidates(
        self,
        keys: &[RowKey],
    ) -> smallvec::SmallVec<[Slot; PREFETCH_GROUP_SIZE]> {
        self.table
            .list_candidates(keys, self.pin)
            .into_iter()
            .map(Slot)
            .collect()
    }

    /// Returns all slots in ascending order, readable or not.
    #[inline]
    pub fn iter_slots(self) -> impl Iterator<Item = Slot> + use<> {
        (0..self.get_slot_count()).map(Slot)
    }

    /// Returns the visible slots in ascending order.
    pub fn scan_slots(self) -> impl Iterator<Item = Slot> + 'a {
        self.iter_slots().filter(move |&slot| self.is_visible(slot))
    }

    /// Returns the visible rows whose keys are at least `first_key`, in key order, which is the same
    /// on all replicas. The cost is proportional to the rows consumed. Distinct ids can share a key.
    pub fn scan_by_key(self, first_key: RowKey) -> impl Iterator<Item = (RowKey, Slot)> + 'a {
        let mut next_key = Some(first_key);
        let list_next_range = move || {
            let rows;
            (rows, next_key) = self.table.list_range(next_key?, self.pin);
            Some(rows)
        };
        std::iter::from_fn(list_next_range)
            .flatten()
            .map(|(key, slot)| (key, Slot(slot)))
    }

    /// Like [`read_rows`](Self::read_rows), for a caller that reads the vectors and long attributes too.
    pub fn read_rows_with_vectors(
        self,
        slots: impl Iterator<Item = Slot> + 'a,
    ) -> impl Iterator<Item = (Slot, Row<'a>)> + 'a {
        self.read_rows_with_attributes(slots.inspect(move |&slot| self.prefetch_vector(slot)))
    }

    /// Returns each readable slot of `slots` with its row, prefetching ids and attributes.
    pub fn read_rows(
        self,
        slots: impl Iterator<Item = Slot> + 'a,
    ) -> impl Iterator<Item = (Slot, Row<'a>)> + 'a {
        self.read_rows_ahead(slots, |_| {})
    }

    /// Like [`read_rows`](Self::read_rows), for a caller that reads the long attributes too.
    pub fn read_rows_with_attributes(
        self,
        slots: impl Iterator<Item = Slot> + 'a,
    ) -> impl Iterator<Item = (Slot, Row<'a>)> + 'a {
        self.read_rows_ahead(slots, move |slot| {
            self.get_row(slot).inspect(|row| row.attributes.prefetch());
        })
    }

    /// Like [`read_rows`](Self::read_rows), but returns only the rows that pass `filter`.
    pub fn read_matching_rows(
        self,
        slots: impl Iterator<Item = Slot>,
        filter: Option<&Filter>,
    ) -> impl Iterator<Item = (Slot, Row<'a>)> {
        let rows = self.read_rows_ahead(slots, move |slot| {
            if let Some(filter) = filter
                && let Some(row) = self.get_row(slot)
                && row.attributes.is_read_by(filter)
            {
                row.attributes.prefetch();
            }
        });
        rows.filter(move |(_, row)| filter.is_none_or(|filter| row.attributes.matches(filter)))
    }

    fn read_rows_ahead(
        self,
        mut slots: impl Iterator<Item = Slot>,
        prefetch_fields: impl Fn(Slot),
    ) -> impl Iterator<Item = (Slot, Row<'a>)> {
        const GROUP_SIZE: usize = 16;
        let read_group = move || {
            let group: smallvec::SmallVec<[Slot; GROUP_SIZE]> = slots
                .by_ref()
                .take(GROUP_SIZE)
                .inspect(|&slot| self.prefetch_version(slot))
                .collect();
            group.iter().for_each(|&slot| self.prefetch_row(slot));
            group.iter().for_each(|&slot| prefetch_fields(slot));
            (!group.is_empty()).then_some(group)
        };
        std::iter::from_fn(read_group)
            .flatten()
            .filter_map(move |slot| Some((slot, self.get_row(slot)?)))
    }

    /// Starts loading the timestamps of `slot`, which every other access reads first.
    #[inline]
    pub fn prefetch_version(self, slot: Slot) {
        self.slots.prefetch_version(slot.0);
    }

    /// Starts loading the timestamps and the vector of `slot`.
    #[inline]
    pub fn prefetch_vector(self, slot: Slot) {
        self.slots.prefetch_version(slot.0);
        self.slots.prefetch_vector_start(slot.0);
    }

    /// Starts loading the id and attributes of `slot`. It waits for the slot's timestamps.
    #[inline]
    pub fn prefetch_row(self, slot: Slot) {
        self.slots.prefetch_text(slot.0);
    }

    /// Loads all that [`find_by_key`](Self::find_by_key) reads for a few dozen `keys`.
    pub fn prefetch_ids(self, keys: &[RowKey]) {
        self.table.prefetch_ids(keys);
    }

    /// Starts loading the hash bucket that [`find_by_key`](Self::find_by_key) reads first.
    pub fn prefetch_key(self, key: RowKey) {
        self.table.prefetch_key(key);
    }

    /// A sum of row hashes does not depend on the slot order.
    fn compute_digest(self) -> u128 {
        let definition =
            postcard::to_stdvec(&**self.collection).expect("a collection is serializable");
        let definition_hash = xxh3_128(&definition);
        let hash_row = |(_, row): (Slot, Row<'_>)| {
            let vector = row.vector.read_bytes();
            let seed = definition_hash as u64 ^ row.commit_timestamp.0;
            [row.id.as_bytes(), row.attributes.read().as_bytes(), &vector]
                .into_iter()
                .fold(u128::from(seed), |hash, field| {
                    xxh3_128_with_seed(field, hash as u64)
                })
        };
        self.read_rows_with_vectors(self.scan_slots())
            .map(hash_row)
            .fold(definition_hash, u128::wrapping_add)
    }
}
