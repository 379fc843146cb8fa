//! Opens views, at the newest watermark or at a given one.

use std::sync::Arc;

use tidegate_core::{Timestamp, Watermark};
use tidegate_store::Snapshot;

use super::ReadView;
use crate::collection::CollectionIndexes;
use crate::engine_state::EngineState;
use crate::pipeline::Pipeline;

/// What a read needs. Its watermark is the lowest among the indexes that it uses.
#[derive(Clone, Copy, Debug)]
pub enum ReadTarget<'a> {
    /// The list of collections.
    Catalog,
    /// The rows of the named collection, for a get, count, scan or exact search. It needs no index,
    /// so it never waits for one.
    Rows(&'a str),
    /// An approximate search.
    Search {
        /// The collection's name.
        collection: &'a str,
        /// Whether the search also needs the attribute index.
        has_filter: bool,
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

    /// Returns the collection's name, and whether its vector and attribute indexes are needed.
    fn get_requirements(self) -> (&'a str, bool, bool) {
        match self {
            Self::Catalog => ("", false, false),
            Self::Rows(name) => (name, false, false),
            Self::Search {
                collection,
                has_filter,
            } => (collection, true, has_filter),
        }
    }
}

impl ReadView {
    pub(crate) fn open(
        engine: &EngineState,
        target: ReadTarget<'_>,
        minimum: Timestamp,
    ) -> Result<Self, Lag> {
        let (name, is_search, has_filter) = target.get_requirements();
        let pipeline = engine.pipeline.load();
        let (snapshot, indexes) = match pin_indexes(&pipeline, name, is_search, has_filter) {
            Ok(pinned) => pinned,
            Err(watermark) if is_search => {
                return Err(Lag {
                    watermark: Watermark(watermark),
                });
            }
            Err(_) => (engine.store.pin_latest(), None),
        };
        let watermark = snapshot.get_timestamp();
        if watermark < minimum {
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
        let (name, is_search, has_filter) = target.get_requirements();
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
        let indexes = snapshot.find_table(name).and_then(|table| {
            let collections = pipeline.feed.collections.load();
            collections.get(&table.get_collection().id).cloned()
        });
        if let Some(indexes) = indexes.as_ref().filter(|_| is_search) {
            let attributes = has_filter.then_some(&indexes.attributes.backlog);
            for backlog in attributes.into_iter().chain([&indexes.vectors.backlog]) {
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
        let (name, is_search, has_filter) = target.get_requirements();
        self.required_indexes == (is_search, has_filter) && *self.collection_name == *name
    }

    /// The indexes that `target` needs must cover `snapshot`.
    fn assemble(
        engine: &EngineState,
        target: ReadTarget<'_>,
        snapshot: Snapshot,
        indexes: Option<Arc<CollectionIndexes>>,
    ) -> Self {
        let (name, is_search, has_filter) = target.get_requirements();
        let watermark = snapshot.get_timestamp();
        let covers_attributes = |indexes: &Arc<CollectionIndexes>| {
            indexes.attributes.backlog.get_watermark(watermark) == watermark
        };
        Self {
            collection_name: name.into(),
            required_indexes: (is_search, has_filter),
            has_vector_index: is_search
                && indexes.as_ref().is_some_and(|indexes| indexes.has_vectors),
            has_attribute_index: has_filter || indexes.as_ref().is_some_and(covers_attributes),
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
    needs_vectors: bool,
    needs_attributes: bool,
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
        watermark = match (needs_vectors, needs_attributes) {
            (_, true) => indexes.get_watermark(available),
            (true, false) => indexes.vectors.backlog.get_watermark(available),
            (false, false) => received,
        };
        if watermark < id.0 {
            break;
        }
        if watermark == received {
            return Ok((latest, Some(indexes)));
        }
        if let Some(snapshot) = pipeline.subscription.pin(watermark) {
            // The collection may have got `name` after `watermark`, from a restore.
            if (snapshot.find_table(name)).is_none_or(|table| table.get_collection().id != id) {
                break;
            }
            return Ok((snapshot, Some(indexes)));
        }
    }
    Err(watermark)
}
