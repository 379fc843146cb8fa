//! The change stream, from which indexes are derived.

use std::sync::Arc;

use tidegate_core::{CollectionId, Timestamp};
use tidegate_filter::Filter;

use crate::pins::{PinId, PinRegistry};
use crate::{Collection, Slot, Snapshot};

/// The effect of one applied batch. A collection that it both creates and drops is only in
/// `catalog_events`, and so is a change of name, aliases or `text_attributes`.
#[derive(Clone, Debug, Default)]
pub struct ChangeBatch {
    /// The applied timestamp after the batch.
    pub timestamp: Timestamp,
    /// New collections.
    pub created: Vec<Arc<Collection>>,
    /// Older collections whose index kind was set, even to the same value.
    pub updated: Vec<Arc<Collection>>,
    /// Collections that no longer exist. They are not in `tables`.
    pub dropped: Vec<CollectionId>,
    /// One entry for each collection whose rows changed.
    pub tables: Vec<TableChanges>,
    /// Every change to a collection's definition, in timestamp order. Together with `tables`, they
    /// describe the state at each timestamp inside the batch.
    pub catalog_events: Vec<CatalogEvent>,
}

/// A change to the definition of a collection.
#[derive(Clone, Debug)]
pub struct CatalogEvent {
    /// The commit timestamp.
    pub timestamp: Timestamp,
    /// The definition after the change, or the last one of a dropped collection.
    pub collection: Arc<Collection>,
    /// The kind of change.
    pub change: CatalogChange,
}

/// The kind of a [`CatalogEvent`].
#[derive(Clone, Debug)]
pub enum CatalogChange {
    /// The collection was created, or its index kind was set.
    Defined,
    /// The collection got another name. It keeps its id, rows and indexes.
    Renamed,
    /// The collection got other `text_attributes`. It keeps its other indexes.
    TextAttributesSet,
    /// The collection got other aliases.
    AliasesSet,
    /// The collection was dropped, after these changes to its rows in the same batch.
    Dropped(Option<TableChanges>),
}

/// The changes to one collection, in timestamp order. A slot can be in both lists.
#[derive(Clone, Debug)]
pub struct TableChanges {
    /// The collection.
    pub collection: CollectionId,
    /// Slots of new versions.
    pub inserted: Vec<Slot>,
    /// Slots of versions that were overwritten or deleted.
    pub expired: Vec<Slot>,
}

/// Receives the change stream on the thread that applies the log, so it must return quickly.
///
/// The store holds no lock during a call. One call can still arrive after the [`Subscription`] was
/// dropped, so each subscription needs its own listener.
pub trait ChangeListener: Send + Sync {
    /// Reports a batch, possibly without changes, after its timestamp became available to pins.
    fn on_changes(&self, batch: &ChangeBatch);

    /// Reports that a checkpoint replaced all tables. The subscription has ended.
    fn on_reset(&self);

    /// Returns slots that include every row of `collection` that was live after the last reported
    /// batch and passes `filter`, or `None` if there are over `max_count` or they are unknown.
    ///
    /// The store tests each of them, and without them every row, so its state is the same either way.
    fn select_slots(
        &self,
        _collection: CollectionId,
        _filter: &Filter,
        _max_count: usize,
    ) -> Option<Vec<Slot>> {
        None
    }
}

/// Retains expired versions until the subscriber releases them, and pins past timestamps.
///
/// Dropping it ends the stream and releases everything that no snapshot holds.
pub struct Subscription {
    pub(crate) registry: Arc<PinRegistry>,
    pub(crate) id: PinId,
}

impl Subscription {
    /// Returns a snapshot at `timestamp`, without allocating.
    ///
    /// Returns `None` if `timestamp` is below the floor, incomplete or not applied yet, or after a reset.
    pub fn pin(&self, timestamp: Timestamp) -> Option<Snapshot> {
        self.registry.pin_at(self.id, timestamp).map(Snapshot)
    }

    /// Returns the end of the last [difference](crate::difference), below which snapshots are
    /// incomplete. It is [`Timestamp::MAX`] while one is applied.
    pub fn get_complete_timestamp(&self) -> Timestamp {
        self.registry.get_complete_timestamp()
    }

    /// Returns a snapshot at the applied timestamp through which every unreleased version is
    /// readable too, or `None` after a reset. [`raise_floor`](Self::raise_floor) does not count it.
    pub fn pin_retained(&self) -> Option<Snapshot> {
        self.registry.pin_retained(self.id, None).map(Snapshot)
    }

    /// Like [`pin_retained`](Self::pin_retained), at an applied `timestamp` from the floor on.
    pub fn pin_retained_at(&self, timestamp: Timestamp) -> Option<Snapshot> {
        let pin = self.registry.pin_retained(self.id, Some(timestamp));
        pin.map(Snapshot)
    }

    /// Makes [`pin`](Self::pin) refuse timestamps below `floor`.
    ///
    /// Returns the minimum of `floor`, the applied timestamp and the timestamps of the existing
    /// snapshots from `pin`. No such snapshot sees a version that expired at or before it.
    pub fn raise_floor(&self, floor: Timestamp) -> Timestamp {
        self.registry.raise_floor(self.id, floor)
    }

    /// Allows the reuse of slots that expired at or before `timestamp`, and raises the floor to it.
    pub fn release_through(&self, timestamp: Timestamp) {
        self.registry.release_through(self.id, timestamp);
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        drop(self.registry.unsubscribe(self.id));
    }
}
