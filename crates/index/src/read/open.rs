//! Opens views, at the newest watermark or at a given one.

use std::sync::Arc;

use tidegate_core::{Timestamp, Watermark};
use tidegate_store::Snapshot;

use super::ReadView;
use crate::IndexSet;
use crate::collection::CollectionIndexes;
use crate::engine_state::EngineState;
use crate::pipeline::Pipeline;

/// A read that does not wait for these indexes still uses them if they cover its watermark.
const OPTIONAL_INDEXES: IndexSet = IndexSet::ATTRIBUTES;

/// What a read needs. Its watermark is the lowest among the indexes that it uses.
#[derive(Clone, Copy, Debug)]
pub enum ReadTarget<'a> {
    /// The list of collections.
    Catalog,
    /// The rows of the named collection, for a get, count, scan or exact search. It needs no index,
    /// so it never waits for one.
    Rows(&'a str),
    /// A search that needs indexes.
    Search {
        /// The collection's name.
        collection: &'a str,
        /// The indexes that must cover the watermark, if the collection has them.
        indexes: IndexSet,
    },
}

/// The reason why a view cannot be opened yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lag {
    /// How far the indexes have come. An index that is catching up serves nothing, whatever its
    /// watermark.
    pub watermark: Watermark,
}

/// The reason why a view cannot be opened at a given timestamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewRefusal {
    /// The indexes have not reached the timestamp, or are catching up.
    Behind {
        /// How far they have come.
        watermark: Watermark,
    },
    /// The timestamp is below the retained history, so waiting does not help.
    Expired,
}

impl<'a> ReadTarget<'a> {
    /// Returns the collection's name, which is empty for the catalog.
    pub fn get_collection_name(self) -> &'a str {
        self.get_requirements().0
    }

    /// Returns the collection's name, and the indexes that are needed.
    fn get_requirements(self) -> (&'a str, IndexSet) {
        match self {
            Self::Catalog => ("", IndexSet::empty()),
            Self::Rows(name) => (name, IndexSet::empty()),
            Self::Search {
                collection,
                indexes,
            } => (collection, indexes),
        }
    }
}

impl ReadView {
    pub(crate) fn open(
        engine: &EngineState,
        target: ReadTarget<'_>,
        minimum: Timestamp,
    ) -> Result<Self, Lag> {
        let (name, required) = target.get_requirements();
        let pipeline = engine.pipeline.load();
        let (snapshot, indexes) = match pin_indexes(&pipeline, name, required) {
            Ok(pinned) => pinned,
            Err(watermark) if !required.is_empty() => {
                return Err(Lag {
                    watermark: Watermark(watermark),
                });
            }
            Err(_) => (engine.store.pin_latest(), None),
        };
        let watermark = snapshot.get_timestamp();
        if watermark < minimum || !snapshot.is_complete() {
            return Err(Lag {
                watermark: Watermark(watermark),
            });
        }
        Ok(Self::assemble(engine, target, snapshot, indexes))
    }

    pub(crate) fn open_at(
        engine: &EngineState,
        target: ReadTarget<'_>,
        timestamp: Timestamp,
    ) -> Result<Self, ViewRefusal> {
        let (name, required) = target.get_requirements();
        let check_watermark = |watermark: Timestamp| {
            let refusal = ViewRefusal::Behind {
                watermark: Watermark(watermark),
            };
            (watermark >= timestamp).then_some(()).ok_or(refusal)
        };
        let pipeline = engine.pipeline.load();
        let available = pipeline.feed.get_available_timestamp();
        check_watermark(pipeline.feed.get_received_timestamp())?;
        let snapshot = pipeline
            .subscription
            .pin(timestamp)
            .ok_or(ViewRefusal::Expired)?;
        // A collection that was dropped after `timestamp` has no indexes, and is scanned.
        let collection = snapshot
            .find_table(name)
            .map(|table| table.get_collection());
        let indexes = collection.and_then(|collection| {
            let collections = pipeline.feed.collections.load();
            collections.get(&collection.id).cloned()
        });
        // No scan replaces a text index.
        if required.intersects(IndexSet::TEXT | IndexSet::NEW_TEXT)
            && collection.is_some_and(|collection| !collection.text_attributes.is_empty())
            && indexes
                .as_ref()
                .is_none_or(|indexes| indexes.text.is_none())
        {
            return Err(ViewRefusal::Expired);
        }
        if let Some(indexes) = &indexes {
            for backlog in indexes.select_indexes(required).map(|index| &index.backlog) {
                check_watermark(backlog.get_watermark(available))?;
                if timestamp < backlog.get_floor() {
                    return Err(ViewRefusal::Expired);
                }
            }
        }
        Ok(Self::assemble(engine, target, snapshot, indexes))
    }

    /// Returns whether the view was opened for `target`.
    pub fn has_target(&self, target: ReadTarget<'_>) -> bool {
        let (name, required) = target.get_requirements();
        self.required_indexes == required && *self.collection_name == *name
    }

    /// The indexes that `target` needs must cover `snapshot`.
    fn assemble(
        engine: &EngineState,
        target: ReadTarget<'_>,
        snapshot: Snapshot,
        indexes: Option<Arc<CollectionIndexes>>,
    ) -> Self {
        let (name, required) = target.get_requirements();
        let watermark = snapshot.get_timestamp();
        let mut usable_indexes = IndexSet::empty();
        for (member, index) in indexes.iter().flat_map(|indexes| indexes.list_indexes()) {
            let is_usable = required.contains(member)
                || OPTIONAL_INDEXES.contains(member)
                    && index.backlog.get_watermark(watermark) == watermark;
            usable_indexes.set(member, is_usable);
        }
        Self {
            collection_name: name.into(),
            required_indexes: required,
            usable_indexes,
            indexes,
            snapshot,
            exact_scan_bytes: engine.context.options.exact_scan_bytes,
        }
    }
}

/// Pins the newest timestamp that the needed indexes of the collection `name` cover, or returns
/// their watermark if they cannot serve.
fn pin_indexes(
    pipeline: &Pipeline,
    name: &str,
    required: IndexSet,
) -> Result<(Snapshot, Option<Arc<CollectionIndexes>>), Timestamp> {
    /// A pin can lose a race with the floor, which only rises past timestamps that are outdated.
    const ATTEMPT_COUNT: usize = 3;
    let feed = &pipeline.feed;
    let mut watermark = Timestamp::ZERO;
    for _ in 0..ATTEMPT_COUNT {
        let available = feed.get_available_timestamp();
        let received = feed.get_received_timestamp();
        let Some(latest) = pipeline.subscription.pin(received) else {
            continue;
        };
        let Some(id) = latest
            .find_table(name)
            .map(|table| table.get_collection().id)
        else {
            return Ok((latest, None));
        };
        let Some(indexes) = feed.collections.load().get(&id).cloned() else {
            continue;
        };
        watermark = if required.is_empty() {
            received
        } else {
            indexes.get_common_watermark(required, available)
        };
        if watermark < id.0 {
            break;
        }
        if watermark == received {
            return Ok((latest, Some(indexes)));
        }
        if let Some(snapshot) = pipeline.subscription.pin(watermark) {
            // The collection may have got `name` after `watermark`, from a restore or as an alias.
            if snapshot
                .find_table(name)
                .is_none_or(|table| table.get_collection().id != id)
            {
                break;
            }
            return Ok((snapshot, Some(indexes)));
        }
    }
    Err(watermark)
}
