//! Records which row versions readers can still reach.
//!
//! A *pin* protects the versions that were live at any moment of its timestamp range. A subscription
//! protects everything from its released timestamp on, and the store everything from the applied
//! timestamp on.
//!
//! # Invariant
//!
//! A new pin's range lies inside a range that is already protected. So a version that one
//! [`Protection`] does not cover is never covered again, and the writer reuses its slot without
//! holding the lock.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use slab::Slab;
use smallvec::SmallVec;
use tidegate_core::{CollectionId, Timestamp};

// `crate::pin_model` compiles this file again, with those of loom.
use super::{AtomicU64, Mutex};
use crate::catalog::Catalog;
use crate::changes::ChangeListener;
use crate::table::Lifetime;

/// Identifies a pin or a subscription. Later ones have larger ids.
pub(crate) type PinId = u64;

pub(crate) type Listeners = SmallVec<[Arc<dyn ChangeListener>; 2]>;

#[derive(Clone, Copy)]
struct PinRecord {
    id: PinId,
    first: Timestamp,
    last: Timestamp,
    /// The subscription whose `raise_floor` counts this pin.
    subscription: Option<PinId>,
    /// The only collection that the pin can read, or `None` for all.
    collection: Option<CollectionId>,
}

impl PinRecord {
    #[inline]
    fn covers(&self, lifetime: Lifetime) -> bool {
        lifetime.commit_timestamp <= self.last && lifetime.expiry_timestamp > self.first
    }
}

struct SubscriptionRecord {
    id: PinId,
    released: Timestamp,
    /// The lowest timestamp that can be pinned. It is at least `released`.
    floor: Timestamp,
    listener: Arc<dyn ChangeListener>,
}

struct RegistryState {
    applied: Timestamp,
    next_id: PinId,
    pins: Slab<PinRecord>,
    subscriptions: Vec<SubscriptionRecord>,
    /// Each catalog with the timestamp from which it holds. The first one covers every floor.
    catalogs: VecDeque<(Timestamp, Arc<Catalog>)>,
}

impl RegistryState {
    fn list_listeners(&self) -> Listeners {
        self.subscriptions
            .iter()
            .map(|record| Arc::clone(&record.listener))
            .collect()
    }

    fn allocate_id(&mut self) -> PinId {
        self.next_id += 1;
        self.next_id - 1
    }

    fn find_subscription(&mut self, id: PinId) -> Option<&mut SubscriptionRecord> {
        self.subscriptions.iter_mut().find(|record| record.id == id)
    }

    fn find_catalog_index(&self, timestamp: Timestamp) -> usize {
        self.catalogs
            .partition_point(|(start, _)| *start <= timestamp)
            - 1
    }

    fn add_pin(
        &mut self,
        registry: &Arc<PinRegistry>,
        [first, last]: [Timestamp; 2],
        subscription: Option<PinId>,
    ) -> Pin {
        let record = PinRecord {
            id: self.allocate_id(),
            first,
            last,
            subscription,
            collection: None,
        };
        Pin {
            registry: Arc::clone(registry),
            key: self.pins.insert(record),
            record,
            catalog: Arc::clone(&self.catalogs[self.find_catalog_index(last)].1),
        }
    }
}

/// The state that the writer shares with readers. Its lock is held only for bookkeeping.
pub(crate) struct PinRegistry {
    applied: AtomicU64,
    /// See [`crate::Subscription::get_complete_timestamp`].
    complete_timestamp: AtomicU64,
    state: Mutex<RegistryState>,
}

impl PinRegistry {
    pub fn new(applied: Timestamp, catalog: Catalog) -> Arc<Self> {
        Arc::new(Self {
            applied: AtomicU64::new(applied.0),
            complete_timestamp: AtomicU64::new(0),
            state: Mutex::new(RegistryState {
                applied,
                next_id: 0,
                pins: Slab::new(),
                subscriptions: Vec::new(),
                catalogs: [(Timestamp::ZERO, Arc::new(catalog))].into(),
            }),
        })
    }

    pub fn get_applied_timestamp(&self) -> Timestamp {
        Timestamp(self.applied.load(Ordering::Acquire))
    }

    pub fn get_complete_timestamp(&self) -> Timestamp {
        Timestamp(self.complete_timestamp.load(Ordering::Acquire))
    }

    pub fn set_complete_timestamp(&self, timestamp: Timestamp) {
        self.complete_timestamp
            .store(timestamp.0, Ordering::Release);
    }

    /// Makes `applied` and the new `catalogs` visible, and returns the listeners to notify. A
    /// catalog that starts no later than its predecessor replaces it.
    pub fn publish(
        &self,
        applied: Timestamp,
        catalogs: Vec<(Timestamp, Arc<Catalog>)>,
    ) -> Listeners {
        let mut state = self.state.lock();
        state.applied = applied;
        self.applied.store(applied.0, Ordering::Release);
        let mut obsolete_catalogs = Vec::new();
        for (start, catalog) in catalogs {
            let replaced = state.catalogs.pop_back_if(|previous| start <= previous.0);
            let start = replaced.as_ref().map_or(start, |previous| previous.0);
            state.catalogs.push_back((start, catalog));
            obsolete_catalogs.extend(replaced);
        }
        let floors = state.subscriptions.iter().map(|record| record.floor);
        let obsolete_count = state.find_catalog_index(floors.fold(applied, Ord::min));
        obsolete_catalogs.extend(state.catalogs.drain(..obsolete_count));
        let listeners = state.list_listeners();
        // Dropping a catalog can free a table, which must not happen under the lock.
        drop(state);
        drop(obsolete_catalogs);
        listeners
    }

    pub fn list_listeners(&self) -> Listeners {
        self.state.lock().list_listeners()
    }

    /// Switches to unrelated tables, ends every subscription and returns their listeners.
    pub fn reset(&self, applied: Timestamp, catalog: Catalog) -> Listeners {
        let catalogs = [(Timestamp::ZERO, Arc::new(catalog))].into();
        let mut state = self.state.lock();
        state.applied = applied;
        self.applied.store(applied.0, Ordering::Release);
        let obsolete_catalogs = std::mem::replace(&mut state.catalogs, catalogs);
        let listeners = state
            .subscriptions
            .drain(..)
            .map(|record| record.listener)
            .collect();
        drop(state);
        drop(obsolete_catalogs);
        listeners
    }

    pub fn pin_latest(self: &Arc<Self>) -> Pin {
        let mut state = self.state.lock();
        let applied = state.applied;
        state.add_pin(self, [applied; 2], None)
    }

    /// Returns the id of a new subscription and a pin at the timestamp where it starts.
    pub fn subscribe(self: &Arc<Self>, listener: Arc<dyn ChangeListener>) -> (PinId, Pin) {
        let mut state = self.state.lock();
        let (id, applied) = (state.allocate_id(), state.applied);
        state.subscriptions.push(SubscriptionRecord {
            id,
            released: applied,
            floor: applied,
            listener,
        });
        (id, state.add_pin(self, [applied; 2], None))
    }

    /// Returns the listener, so that it is dropped outside the lock.
    pub fn unsubscribe(&self, subscription: PinId) -> Option<Arc<dyn ChangeListener>> {
        let mut state = self.state.lock();
        let index = state
            .subscriptions
            .iter()
            .position(|record| record.id == subscription)?;
        Some(state.subscriptions.remove(index).listener)
    }

    pub fn pin_at(self: &Arc<Self>, subscription: PinId, timestamp: Timestamp) -> Option<Pin> {
        let mut state = self.state.lock();
        let is_available = (state.find_subscription(subscription)?.floor..=state.applied)
            .contains(&timestamp)
            && timestamp >= self.get_complete_timestamp();
        is_available.then(|| state.add_pin(self, [timestamp; 2], Some(subscription)))
    }

    /// The range ends at `last`, or else at the applied timestamp.
    pub fn pin_retained(
        self: &Arc<Self>,
        subscription: PinId,
        last: Option<Timestamp>,
    ) -> Option<Pin> {
        let mut state = self.state.lock();
        let applied = state.applied;
        let record = state.find_subscription(subscription)?;
        let range = [record.released, last.unwrap_or(applied)];
        let is_available = (record.floor..=applied).contains(&range[1]);
        is_available.then(|| state.add_pin(self, range, None))
    }

    pub fn raise_floor(&self, subscription: PinId, floor: Timestamp) -> Timestamp {
        let mut state = self.state.lock();
        let floor = floor.min(state.applied);
        if let Some(record) = state.find_subscription(subscription) {
            record.floor = record.floor.max(floor);
        }
        let pins = state.pins.iter().map(|(_, pin)| pin);
        pins.filter(|pin| pin.subscription == Some(subscription))
            .map(|pin| pin.last)
            .fold(floor, Ord::min)
    }

    pub fn release_through(&self, subscription: PinId, timestamp: Timestamp) {
        let mut state = self.state.lock();
        let timestamp = timestamp.min(state.applied);
        if let Some(record) = state.find_subscription(subscription) {
            record.released = record.released.max(timestamp);
            record.floor = record.floor.max(timestamp);
        }
    }

    /// Returns an id above those of all existing pins.
    pub fn get_next_pin_id(&self) -> PinId {
        self.state.lock().next_id
    }

    pub fn get_protection(&self) -> Protection {
        let state = self.state.lock();
        let released = state.subscriptions.iter().map(|record| record.released);
        let mut protection = Protection {
            open_range_start: released.fold(state.applied, Ord::min),
            next_pin_id: state.next_id,
            pins: state.pins.iter().map(|(_, pin)| *pin).collect(),
        };
        drop(state);
        protection.pins.sort_unstable_by_key(|pin| pin.id);
        protection
    }
}

/// Keeps the versions in a timestamp range from being overwritten.
pub(crate) struct Pin {
    registry: Arc<PinRegistry>,
    key: usize,
    record: PinRecord,
    catalog: Arc<Catalog>,
}

impl Pin {
    /// Removes all but the collection `id` from the pin's catalog.
    pub fn restrict_to_collection(&mut self, id: CollectionId) {
        let mut catalog = Catalog::default();
        if let Some(entry) = self.catalog.find_by_id(id) {
            catalog.insert(entry.clone());
        }
        self.catalog = Arc::new(catalog);
        self.record.collection = Some(id);
        self.registry.state.lock().pins[self.key] = self.record;
    }

    pub fn get_registry(&self) -> &Arc<PinRegistry> {
        &self.registry
    }

    /// Returns the end of the range.
    #[inline]
    pub fn get_timestamp(&self) -> Timestamp {
        self.record.last
    }

    #[inline]
    pub fn covers(&self, lifetime: Lifetime) -> bool {
        self.record.covers(lifetime)
    }

    #[inline]
    pub fn is_complete(&self) -> bool {
        self.get_timestamp() >= self.registry.get_complete_timestamp()
    }

    /// Returns the catalog at the end of the range.
    #[inline]
    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }
}

impl Clone for Pin {
    fn clone(&self) -> Self {
        let mut state = self.registry.state.lock();
        let record = PinRecord {
            id: state.allocate_id(),
            ..self.record
        };
        Self {
            registry: Arc::clone(&self.registry),
            key: state.pins.insert(record),
            record,
            catalog: Arc::clone(&self.catalog),
        }
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.registry.state.lock().pins.remove(self.key);
    }
}

/// What keeps an expired version from being reclaimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    /// It expired too recently, and so did every version that expired after it.
    OpenRange,
    Pin(PinId),
}

/// A copy of all protected ranges.
pub(crate) struct Protection {
    open_range_start: Timestamp,
    next_pin_id: PinId,
    /// Oldest first. An old pin is likely to last longest.
    pins: SmallVec<[PinRecord; 8]>,
}

impl Protection {
    pub fn find_holder(&self, lifetime: Lifetime) -> Option<Holder> {
        self.find_holder_among(self.pins.iter(), lifetime)
    }

    /// Like [`find_holder`](Self::find_holder), without the pins that cannot read `collection`.
    pub fn find_holder_in(&self, collection: CollectionId, lifetime: Lifetime) -> Option<Holder> {
        self.find_holder_among(self.iter_pins_of(collection), lifetime)
    }

    fn iter_pins_of(&self, collection: CollectionId) -> impl Iterator<Item = &PinRecord> {
        self.pins
            .iter()
            .filter(move |pin| pin.collection.is_none_or(|id| id == collection))
    }

    fn find_holder_among<'a>(
        &self,
        mut pins: impl Iterator<Item = &'a PinRecord>,
        lifetime: Lifetime,
    ) -> Option<Holder> {
        if !self.is_released(lifetime.expiry_timestamp) {
            return Some(Holder::OpenRange);
        }
        Some(Holder::Pin(pins.find(|pin| pin.covers(lifetime))?.id))
    }

    /// Returns whether only pins can hold a version that expired at `timestamp`.
    pub fn is_released(&self, timestamp: Timestamp) -> bool {
        timestamp <= self.open_range_start
    }

    /// Returns a timestamp such that no reader can reach a version in `collection` that expired at
    /// or before it.
    pub fn get_oldest_timestamp(&self, collection: CollectionId) -> Timestamp {
        self.iter_pins_of(collection)
            .map(|pin| pin.first)
            .fold(self.open_range_start, Ord::min)
    }

    /// Returns an id above those of all pins that existed when this copy was made.
    pub fn get_next_pin_id(&self) -> PinId {
        self.next_pin_id
    }

    pub fn contains_pin(&self, id: PinId) -> bool {
        self.pins.binary_search_by_key(&id, |pin| pin.id).is_ok()
    }

    /// Returns whether a pin older than `id` may read a version committed at or after `timestamp`.
    pub fn has_older_pin(&self, id: PinId, timestamp: Timestamp) -> bool {
        id > self.next_pin_id
            || self
                .pins
                .iter()
                .any(|pin| pin.id < id && pin.last >= timestamp)
    }
}
