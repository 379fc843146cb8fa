//! Which index nodes exist, and which shards each of them hosts.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, Error, Result};

use crate::{LayoutId, ShardKey};

/// The most shards of a layout.
pub const MAX_SHARD_COUNT: u32 = 1024;
/// The most copies of a shard that an operator can require in each replica.
pub const MAX_COPY_COUNT: u32 = 1024;

/// How new layouts place rows. The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PlacementPolicy {
    /// By neighborhood for each collection whose searches it makes cheaper. Unless the policy is
    /// `Hash`, a collection with tenants is placed by tenant.
    #[default]
    Auto,
    /// By hash of the id.
    Hash,
    /// By neighborhood for each collection that has enough rows to train on.
    Neighborhood,
}

/// What the operator has asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSettings {
    /// The number of shards. `None` selects the least that the index nodes' memory and cores allow.
    pub shard_count: Option<u32>,
    /// The copies of each shard in each replica; further nodes are spares. `None` uses every
    /// node, with at least one copy.
    pub copy_count: Option<u32>,
    /// How new layouts place rows.
    pub placement: PlacementPolicy,
}

/// A layout, and what it was planned for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayoutSummary {
    /// The layout's id.
    pub id: LayoutId,
    /// The number of shards.
    pub shard_count: u32,
    /// The policy under which it was planned.
    pub placement: PlacementPolicy,
    /// The value of [`ShardMap::rebalance_count`] when it was planned.
    pub rebalance_count: u32,
    /// The collections that had enough rows to train on.
    pub trained_collections: BTreeMap<CollectionId, TrainedCollection>,
}

/// The outcome of training on one collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TrainedCollection {
    /// The rows that the collection had.
    pub row_count: u64,
    /// Whether it is placed by neighborhood or by tenant, and not by hash.
    pub has_trained_placement: bool,
}

/// The stage of a copy. The variant order is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CopyState {
    /// It has not reported ready since it was assigned or its node restarted.
    Building,
    /// It receives searches.
    Serving,
    /// It is about to be removed, and receives searches only as a last resort.
    Draining,
}

/// A shard that a node must host, whatever its state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardCopy {
    /// The shard.
    pub key: ShardKey,
    /// The stage of this copy.
    pub state: CopyState,
    /// Whether it is removed as soon as the copies that replace it serve.
    pub is_outgoing: bool,
}

/// A node that hosts shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexNode {
    /// Unique in the cluster, and the same after a restart.
    pub id: String,
    /// The advertised URL.
    pub url: String,
    /// The failure domain.
    pub zone: String,
    /// The replica whose log node feeds it, while that one works.
    pub replica: u32,
    /// Whether its heartbeats have stopped. It is a hint for routing, a few seconds late.
    pub is_down: bool,
    /// Whether an operator has removed it. It keeps each copy until that is replaced.
    pub is_leaving: bool,
    /// The shards that it must host.
    pub copies: Vec<ShardCopy>,
}

impl IndexNode {
    /// Returns whether it has been removed, and has no copy left.
    pub fn is_drained(&self) -> bool {
        self.is_leaving && self.copies.is_empty()
    }
}

/// The assignment of shards to index nodes. Its encoding is part of the stored format.
///
/// Any complete layout gives a right answer, so an outdated map costs only a retry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardMap {
    /// What the operator has asked for.
    pub settings: ShardSettings,
    /// How many times an operator has asked for a new layout.
    pub rebalance_count: u32,
    /// The layout that searches use. Until there is one, log nodes keep their vector indexes and
    /// answer searches themselves.
    pub active: Option<LayoutSummary>,
    /// The layout that is being built.
    pub next: Option<LayoutSummary>,
    /// The previous active layout, kept until every node has had time to see this map.
    pub retired: Option<LayoutSummary>,
    /// Ordered by id.
    pub nodes: Vec<IndexNode>,
}

impl ShardMap {
    /// The key of the log's metadata entry that holds the map.
    pub const METADATA_KEY: &str = "shard-map";

    /// Returns the layouts whose shards index nodes may host.
    pub fn list_layouts(&self) -> impl Iterator<Item = &LayoutSummary> {
        [&self.active, &self.next, &self.retired]
            .into_iter()
            .flatten()
    }

    /// Returns the id of the active layout, or 0 if there is none.
    pub fn get_active_layout_id(&self) -> LayoutId {
        self.active.as_ref().map_or(0, |layout| layout.id)
    }

    /// Returns the shards of the active layout that `node` serves.
    pub fn list_served_shards(&self, node: &IndexNode) -> Vec<u32> {
        let layout = self.get_active_layout_id();
        node.copies
            .iter()
            .filter(|copy| copy.key.layout == layout && copy.state == CopyState::Serving)
            .map(|copy| copy.key.shard)
            .collect()
    }

    /// Returns the node `id`.
    pub fn find_node(&self, id: &str) -> Option<&IndexNode> {
        Some(&self.nodes[self.search_node(id).ok()?])
    }

    /// Returns the position of the node `id` in `nodes`, or else where it belongs.
    pub(crate) fn search_node(&self, id: &str) -> Result<usize, usize> {
        self.nodes.binary_search_by(|node| node.id.as_str().cmp(id))
    }

    /// Returns the copies of each shard of `layout`, as positions in `nodes` with their states.
    pub fn group_copies(&self, layout: &LayoutSummary) -> Vec<Vec<(usize, CopyState)>> {
        let mut groups = vec![Vec::new(); layout.shard_count as usize];
        for (node_index, node) in self.nodes.iter().enumerate() {
            for copy in node
                .copies
                .iter()
                .filter(|copy| copy.key.layout == layout.id)
            {
                groups[copy.key.shard as usize].push((node_index, copy.state));
            }
        }
        groups
    }

    /// Returns the shards of the active layout that have no ready copy on a running node.
    pub fn list_unavailable_shards(&self) -> Vec<u32> {
        let is_usable = |&(node_index, state): &(usize, CopyState)| {
            state != CopyState::Building && !self.nodes[node_index].is_down
        };
        let shards = (0..).zip(
            self.active
                .iter()
                .flat_map(|layout| self.group_copies(layout)),
        );
        shards
            .filter(|(_, copies)| !copies.iter().any(is_usable))
            .map(|(shard, _)| shard)
            .collect()
    }

    /// Returns the stored representation.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every sequence in a map has a known length")
    }

    /// Parses the stored representation.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes)
            .map_err(|error| Error::invalid_argument(format!("shard map is malformed: {error}")))
    }
}
