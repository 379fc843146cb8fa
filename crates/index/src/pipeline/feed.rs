//! Receives the row store's changes on its apply thread.
//!
//! The feed only appends slot numbers to backlogs, so a write becomes searchable without a thread
//! wake-up, and slow indexing never delays the store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_core::{CollectionId, Timestamp};
use tidegate_filter::Filter;
use tidegate_store::{CatalogChange, ChangeBatch, ChangeListener, Slot, Store, Subscription};

use crate::attribute::AttributeReader;
use crate::collection::CollectionIndexes;
use crate::context::EngineContext;

/// The indexes of every collection.
pub(crate) type CollectionMap = FxHashMap<CollectionId, Arc<CollectionIndexes>>;

/// The rows of one collection that expired in one change batch.
pub(crate) struct ExpiredRows {
    /// The end of the batch before this one.
    previous_timestamp: Timestamp,
    timestamp: Timestamp,
    pub collection: CollectionId,
    pub slots: Vec<Slot>,
}

/// The indexes that follow one subscription, and how far the changes have come.
pub(crate) struct ChangeFeed {
    context: Arc<EngineContext>,
    pub collections: ArcSwap<CollectionMap>,
    /// Every backlog has the changes through this timestamp.
    received_timestamp: AtomicU64,
    /// The part of those that indexes may cover, which is less only under an injected delay.
    available_timestamp: AtomicU64,
    /// At most the lowest watermark that is below the available timestamp, or else the maximum.
    stalled_watermark: AtomicU64,
    is_reset: AtomicBool,
    state: Mutex<FeedState>,
}

/// Its lock also orders all changes to `collections` and the timestamps.
#[derive(Default)]
struct FeedState {
    expired_rows: VecDeque<ExpiredRows>,
    expired_row_count: usize,
    /// The end of the last batch that dropped a collection.
    drop_timestamp: Timestamp,
    /// The arrival of each change batch that is not yet available.
    delayed_batches: VecDeque<(Instant, Timestamp)>,
    /// The collections in which a batch has become due.
    due_collections: FxHashSet<CollectionId>,
    /// Indexes to free on the indexer thread.
    retired_collections: Vec<Arc<CollectionIndexes>>,
}

impl ChangeFeed {
    /// Subscribes to `store`, with an empty index for each of its collections.
    pub fn subscribe(store: &Store, context: &Arc<EngineContext>) -> (Arc<Self>, Subscription) {
        let feed = Arc::new(Self {
            context: Arc::clone(context),
            collections: ArcSwap::default(),
            received_timestamp: AtomicU64::new(0),
            available_timestamp: AtomicU64::new(0),
            stalled_watermark: AtomicU64::new(0),
            is_reset: AtomicBool::new(false),
            state: Mutex::default(),
        });
        // The first batch waits for this lock until the collections are known.
        let state = feed.state.lock();
        let (subscription, snapshot) = store.subscribe(Arc::clone(&feed) as _);
        let timestamp = snapshot.get_timestamp();
        let collections = snapshot.list_tables().map(|table| {
            let indexes = CollectionIndexes::new(
                context,
                table.get_collection(),
                timestamp,
                Some(table.get_row_count()),
                snapshot.get_rebuild_timestamp(table.get_collection().id),
            );
            (table.get_collection().id, Arc::new(indexes))
        });
        feed.collections.store(Arc::new(collections.collect()));
        feed.received_timestamp
            .store(timestamp.0, Ordering::Release);
        feed.available_timestamp
            .store(timestamp.0, Ordering::Release);
        drop(state);
        feed.publish_watermarks();
        (feed, subscription)
    }

    pub fn get_received_timestamp(&self) -> Timestamp {
        Timestamp(self.received_timestamp.load(Ordering::Acquire))
    }

    pub fn get_available_timestamp(&self) -> Timestamp {
        Timestamp(self.available_timestamp.load(Ordering::Acquire))
    }

    /// Returns a lower bound of the watermarks of all serving indexes, in constant time.
    pub fn get_lowest_watermark(&self) -> Timestamp {
        let available = self.get_available_timestamp();
        available.min(Timestamp(self.stalled_watermark.load(Ordering::Acquire)))
    }

    /// Returns whether any serving index is missing rows beyond its tail.
    pub fn is_stalled(&self) -> bool {
        self.stalled_watermark.load(Ordering::Acquire) != Timestamp::MAX.0
    }

    /// Returns whether the store replaced its state, which ends the subscription.
    pub fn is_reset(&self) -> bool {
        self.is_reset.load(Ordering::Acquire)
    }

    /// Recomputes the lowest watermark after indexing, and wakes the reads that wait for it.
    pub fn publish_watermarks(&self) {
        let state = self.state.lock();
        let collections = self.collections.load();
        let watermarks = collections
            .values()
            .map(|indexes| indexes.get_watermark(Timestamp::MAX));
        let lowest = watermarks.min().unwrap_or(Timestamp::MAX);
        self.stalled_watermark.store(lowest.0, Ordering::Release);
        drop(state);
        self.context.notify_watermark_change();
    }

    /// Makes delayed batches available, and returns the time until the next one is.
    pub fn release_delayed_batches(&self) -> Option<Duration> {
        let mut state = self.state.lock();
        let mut newest = None;
        let delay = self.context.get_indexing_delay();
        while let Some((_, timestamp)) = state
            .delayed_batches
            .pop_front_if(|(arrival, _)| arrival.elapsed() >= delay)
        {
            newest = Some(timestamp);
        }
        if let Some(timestamp) = newest {
            self.available_timestamp
                .store(timestamp.0, Ordering::Release);
            self.context.notify_watermark_change();
        }
        let (arrival, _) = state.delayed_batches.front()?;
        Some(delay.saturating_sub(arrival.elapsed()))
    }

    /// Returns how many expired rows have not been taken.
    pub fn get_expired_row_count(&self) -> usize {
        self.state.lock().expired_row_count
    }

    /// Returns whether raising the floor above `floor` would free any memory.
    pub fn has_garbage(&self, floor: Timestamp) -> bool {
        let state = self.state.lock();
        state.expired_row_count > 0 || state.drop_timestamp > floor
    }

    /// Takes the expired rows of the batches that end at or before `timestamp`. Also returns the
    /// timestamp through which no expired row is left, which is lower if a batch spans `timestamp`.
    pub fn take_expired_rows(&self, timestamp: Timestamp) -> (Vec<ExpiredRows>, Timestamp) {
        let mut state = self.state.lock();
        let end = state
            .expired_rows
            .partition_point(|rows| rows.timestamp <= timestamp);
        let taken: Vec<_> = state.expired_rows.drain(..end).collect();
        state.expired_row_count -= taken.iter().map(|rows| rows.slots.len()).sum::<usize>();
        let next = state.expired_rows.front();
        (
            taken,
            next.map_or(timestamp, |rows| rows.previous_timestamp.min(timestamp)),
        )
    }

    /// Returns the collections in which a batch has become due since the last call.
    pub fn take_due_collections(&self) -> FxHashSet<CollectionId> {
        std::mem::take(&mut self.state.lock().due_collections)
    }

    /// Frees the indexes of dropped collections on the calling thread.
    pub fn free_retired_collections(&self) {
        let retired_collections = std::mem::take(&mut self.state.lock().retired_collections);
        drop(retired_collections);
    }

    /// Replaces the indexes of a collection, unless they are no longer `current`. `update` gets the
    /// timestamp after which new indexes receive the changes.
    pub fn replace_indexes(
        &self,
        id: CollectionId,
        current: &Arc<CollectionIndexes>,
        update: impl FnOnce(Timestamp) -> CollectionIndexes,
    ) {
        let _state = self.state.lock();
        let mut collections = CollectionMap::clone(&self.collections.load());
        if let Some(indexes) = collections
            .get_mut(&id)
            .filter(|indexes| Arc::ptr_eq(indexes, current))
        {
            *indexes = Arc::new(update(self.get_received_timestamp()));
            self.collections.store(Arc::new(collections));
            self.context.notify_watermark_change();
        }
    }

    /// Drops or creates the vector indexes if the node has become
    /// a log node or has ceased to be one.
    pub fn update_vector_indexes(&self, store: &Store) {
        let is_sharded = self.context.is_sharded();
        let is_outdated = |indexes: &Arc<CollectionIndexes>| indexes.has_vectors == is_sharded;
        if !self.collections.load().values().any(is_outdated) {
            return;
        }
        let mut state = self.state.lock();
        let snapshot = store.pin_latest();
        let mut collections = CollectionMap::clone(&self.collections.load());
        for (&id, indexes) in &mut collections {
            if let Some(table) = snapshot.get_table(id).filter(|_| is_outdated(indexes)) {
                let timestamp = self.get_received_timestamp();
                let updated =
                    indexes.toggle_vectors(&self.context, table.get_collection(), timestamp);
                state
                    .retired_collections
                    .push(std::mem::replace(indexes, Arc::new(updated)));
            }
        }
        self.collections.store(Arc::new(collections));
        drop(state);
        self.publish_watermarks();
        self.context.indexer_signal.wake();
    }

    fn update_catalog(
        &self,
        batch: &ChangeBatch,
        previous_timestamp: Timestamp,
        state: &mut FeedState,
    ) {
        let mut collections = CollectionMap::clone(&self.collections.load());
        // One batch can span both a saved index and a later request.
        for event in &batch.catalog_events {
            if matches!(event.change, CatalogChange::Defined) {
                let id = event.collection.id;
                self.context
                    .invalidate_checkpoint(id, previous_timestamp, event.timestamp);
            }
        }
        for collection in &batch.created {
            let indexes =
                CollectionIndexes::new(&self.context, collection, previous_timestamp, None, None);
            collections.insert(collection.id, Arc::new(indexes));
        }
        for collection in &batch.updated {
            if let Some(indexes) = collections.get_mut(&collection.id) {
                let updated = Arc::new(indexes.start_replacement(
                    &self.context,
                    collection,
                    previous_timestamp,
                ));
                state
                    .retired_collections
                    .push(std::mem::replace(indexes, updated));
            }
        }
        for collection in batch.created.iter().chain(&batch.updated) {
            let watermark = collections
                .get(&collection.id)
                .map_or(Timestamp::MAX, |indexes| {
                    indexes.get_watermark(Timestamp::MAX)
                });
            self.stalled_watermark
                .fetch_min(watermark.0, Ordering::Release);
        }
        for event in &batch.catalog_events {
            let collection = &*event.collection;
            match (&event.change, collections.get_mut(&collection.id)) {
                (CatalogChange::Renamed, Some(indexes)) => {
                    Arc::make_mut(indexes).name = Arc::from(&*collection.name);
                }
                (CatalogChange::TextAttributesSet, Some(indexes)) => {
                    let updated =
                        indexes.replace_text_index(&self.context, collection, previous_timestamp);
                    state
                        .retired_collections
                        .push(std::mem::replace(indexes, Arc::new(updated)));
                }
                _ => {}
            }
        }
        if !batch.dropped.is_empty() {
            state.drop_timestamp = batch.timestamp;
        }
        state
            .retired_collections
            .extend(batch.dropped.iter().filter_map(|id| collections.remove(id)));
        self.collections.store(Arc::new(collections));
    }
}

impl ChangeListener for ChangeFeed {
    fn on_changes(&self, batch: &ChangeBatch) {
        let mut state = self.state.lock();
        let previous_timestamp = self.get_received_timestamp();
        let mut is_work_due = !batch.catalog_events.is_empty();
        if is_work_due {
            self.update_catalog(batch, previous_timestamp, &mut state);
        }
        let collections = self.collections.load();
        for changes in &batch.tables {
            if let Some(indexes) = collections
                .get(&changes.collection)
                .filter(|_| !changes.inserted.is_empty())
            {
                let mut is_batch_due = false;
                for index in indexes.iter() {
                    is_batch_due |= index.backlog.push(&changes.inserted, previous_timestamp)
                        >= index.structure.get_min_batch_rows();
                }
                if is_batch_due {
                    state.due_collections.insert(changes.collection);
                    is_work_due = true;
                    let watermark = indexes.get_watermark(Timestamp::MAX);
                    self.stalled_watermark
                        .fetch_min(watermark.0, Ordering::Release);
                }
            }
            if !changes.expired.is_empty() {
                if let Some(indexes) = collections.get(&changes.collection) {
                    indexes.record_expiry(batch.timestamp);
                    if let Some(text) = &indexes.text {
                        text.structure
                            .expired_rows
                            .push(&changes.expired, previous_timestamp);
                    }
                }
                state.expired_row_count += changes.expired.len();
                state.expired_rows.push_back(ExpiredRows {
                    previous_timestamp,
                    timestamp: batch.timestamp,
                    collection: changes.collection,
                    slots: changes.expired.clone(),
                });
            }
        }
        self.received_timestamp
            .store(batch.timestamp.0, Ordering::Release);
        if self.context.get_indexing_delay().is_zero() && state.delayed_batches.is_empty() {
            self.available_timestamp
                .store(batch.timestamp.0, Ordering::Release);
        } else {
            is_work_due = state.delayed_batches.is_empty();
            state
                .delayed_batches
                .push_back((Instant::now(), batch.timestamp));
        }
        drop(state);
        self.context.notify_watermark_change();
        if is_work_due {
            self.context.indexer_signal.wake();
        } else if !batch.tables.is_empty() {
            self.context.indexer_signal.wake_if_idle();
        }
    }

    fn select_slots(
        &self,
        collection: CollectionId,
        filter: &Filter,
        max_count: usize,
    ) -> Option<Vec<Slot>> {
        let collections = self.collections.load();
        let indexes = collections.get(&collection)?;
        let reader = AttributeReader::open_latest(&indexes.attributes)?
            .with_text(indexes.text.clone(), Timestamp::MAX)
            .limit_text_lookups(max_count);
        let candidates = reader.select(filter);
        (candidates.get_max_count() <= max_count).then(|| candidates.to_list())
    }

    fn on_reset(&self) {
        self.is_reset.store(true, Ordering::Release);
        self.context.indexer_signal.wake();
    }
}
