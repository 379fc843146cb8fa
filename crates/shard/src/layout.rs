//! The function from rows to shards.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, Error, Result};
use tidegate_placement::RowShards;
use tidegate_store::Snapshot;

use crate::placement::count_min_training_rows;
use crate::{Placement, PlacementPolicy, TrainedCollection};

const METADATA_KEY_PREFIX: &str = "layout/";
/// The version of [`Layout::assign_row`], which follows a stored layout. Release 0.1 stores none,
/// and assigns by version 1. A layout is always served by the function of its own version.
const ASSIGNMENT_VERSION: u8 = 1;
/// Beyond this size, the remaining and smaller collections are placed by hash.
const MAX_LAYOUT_BYTES: usize = 8 << 20;

/// Identifies a layout: the timestamp of the rows from which it was planned. A counter would
/// repeat after a forced recovery, and name two different layouts.
pub type LayoutId = u64;

/// One shard of one layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardKey {
    /// The layout that defines the shard's rows.
    pub layout: LayoutId,
    /// Below the layout's shard count.
    pub shard: u32,
}

/// The layouts among which training chooses.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LayoutChoices {
    /// The number of shards.
    pub shard_count: u32,
    /// How rows are placed.
    pub policy: PlacementPolicy,
    /// Whether a row may be stored in several shards.
    pub allows_overlap: bool,
    /// Whether every shard stores the hubs, which needs cluster version 4.
    pub allows_hubs: bool,
}

impl LayoutChoices {
    /// Returns the choices that allow overlap and hubs.
    pub fn new(shard_count: u32, policy: PlacementPolicy) -> Self {
        Self {
            shard_count,
            policy,
            allows_overlap: true,
            allows_hubs: true,
        }
    }
}

/// Assigns every row to its shards. It never changes, and gives the same result on every CPU.
///
/// The encoding is part of the stored format.
#[derive(Debug, Serialize, Deserialize)]
pub struct Layout {
    id: LayoutId,
    shard_count: u32,
    /// Other collections are placed by hash.
    placements: BTreeMap<CollectionId, Placement>,
}

impl Layout {
    /// Creates a layout that places every collection by hash.
    pub fn new(id: LayoutId, shard_count: u32) -> Self {
        assert!(shard_count > 0, "shard_count must be at least 1");
        Self {
            id,
            shard_count,
            placements: BTreeMap::new(),
        }
    }

    /// Returns the key of the log's metadata entry that holds the layout `id`.
    pub fn format_metadata_key(id: LayoutId) -> String {
        format!("{METADATA_KEY_PREFIX}{id}")
    }

    /// Returns the layout that the metadata entry `key` holds, if it holds one.
    pub(crate) fn parse_metadata_key(key: &str) -> Option<LayoutId> {
        key.strip_prefix(METADATA_KEY_PREFIX)?.parse().ok()
    }

    /// Plans a layout for the rows of `snapshot`, and reports the collections that it trained on.
    pub fn train(
        snapshot: &Snapshot,
        choices: LayoutChoices,
    ) -> (Self, BTreeMap<CollectionId, TrainedCollection>) {
        Self::train_cancellably(snapshot, choices, || false).expect("nothing cancels the training")
    }

    /// Like [`Self::train`], but returns `None` if `is_cancelled` is true before any collection.
    pub(crate) fn train_cancellably(
        snapshot: &Snapshot,
        choices: LayoutChoices,
        is_cancelled: impl Fn() -> bool,
    ) -> Option<(Self, BTreeMap<CollectionId, TrainedCollection>)> {
        let mut layout = Self::new(snapshot.get_timestamp().0, choices.shard_count);
        let mut tables: Vec<_> = snapshot.list_tables().collect();
        tables.sort_by_key(|table| Reverse(table.get_row_count()));
        let mut trained_collections = BTreeMap::new();
        let min_row_count = count_min_training_rows(choices.policy, choices.shard_count);
        for table in tables {
            if is_cancelled() {
                return None;
            }
            let (id, row_count) = (table.get_collection().id, table.get_row_count() as u64);
            let placement = match layout.encode().len() < MAX_LAYOUT_BYTES {
                true => Placement::train(table, &choices),
                false => None,
            };
            // The planner requests layouts until every collection of this size is reported.
            let is_large = min_row_count.is_some_and(|count| row_count >= count);
            let Some(placement) = placement.or(is_large.then_some(Placement::Hash)) else {
                continue;
            };
            let trained = TrainedCollection {
                row_count,
                has_trained_placement: !matches!(placement, Placement::Hash),
            };
            trained_collections.insert(id, trained);
            layout.set_placement(id, placement);
        }
        Some((layout, trained_collections))
    }

    /// Returns the collections whose rows in `snapshot` no longer fit their placement.
    pub(crate) fn find_drifted_collections(&self, snapshot: &Snapshot) -> Vec<CollectionId> {
        let ids = snapshot.list_tables().filter_map(|table| {
            let id = table.get_collection().id;
            self.get_placement(id).has_drifted(table).then_some(id)
        });
        ids.collect()
    }

    /// Returns the layout's id.
    pub fn get_id(&self) -> LayoutId {
        self.id
    }

    /// Returns the number of shards.
    pub fn get_shard_count(&self) -> u32 {
        self.shard_count
    }

    /// Returns the placement of `collection`.
    pub fn get_placement(&self, collection: CollectionId) -> &Placement {
        self.placements.get(&collection).unwrap_or(&Placement::Hash)
    }

    /// Replaces the placement of `collection`, which must have this layout's shard count.
    pub fn set_placement(&mut self, collection: CollectionId, placement: Placement) {
        self.placements.insert(collection, placement);
    }

    /// Returns the shards of a row. It calls `read_vector` only if the placement needs the vector.
    pub fn assign_row<V: AsRef<[f32]>>(
        &self,
        collection: CollectionId,
        id: &str,
        read_vector: impl FnOnce() -> V,
    ) -> RowShards {
        self.get_placement(collection)
            .assign_row(self.shard_count, id, read_vector)
    }

    /// Returns the stored representation.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(self, ASSIGNMENT_VERSION))
            .expect("every sequence in a layout has a known length")
    }

    /// Parses the stored representation.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (layout, rest): (Self, _) = postcard::take_from_bytes(bytes)
            .map_err(|error| Error::invalid_argument(format!("layout is malformed: {error}")))?;
        match rest {
            [] | [ASSIGNMENT_VERSION] => Ok(layout),
            [version, ..] => Err(Error::invalid_argument(format!(
                "layout {} has assignment version {version}, expected {ASSIGNMENT_VERSION}",
                layout.id
            ))),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::Operation;
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
    use tidegate_store::{Store, StoreOptions};

    use super::*;

    #[test]
    fn a_training_can_be_cancelled_before_each_collection() {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) = Store::open(directory.path(), StoreOptions::default()).unwrap();
        let commands = ["first", "second"].map(|collection| {
            let command = Command {
                request_id: None,
                collection,
                operation: Operation::from_settings(CollectionSettings::new(2, Metric::L2)),
            };
            command.encode()
        });
        writer.apply_batch(Timestamp(1), &commands);
        for (allowed_count, has_layout) in [(0, false), (1, false), (2, true)] {
            let check_count = std::cell::Cell::new(0);
            let is_cancelled = || check_count.replace(check_count.get() + 1) >= allowed_count;
            let choices = LayoutChoices::new(2, crate::PlacementPolicy::Neighborhood);
            let result = Layout::train_cancellably(&store.pin_latest(), choices, is_cancelled);
            assert_eq!(result.is_some(), has_layout, "{allowed_count}");
        }
    }
}
