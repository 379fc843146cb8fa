//! The order in which a coordinator tries the copies of each shard, and the log nodes.
//!
//! A coordinator keeps to one copy of each shard. It therefore has one connection for each shard
//! whatever the size of the cluster, and its requests to that copy share frames.
//!
//! It prefers its own copy, and then one in its replica, its zone or any zone. It avoids a node
//! that has failed or lagged until that answers a ping with a current watermark.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use tidegate_proto::LogNode;
use tokio::time::Instant;

use super::balance::CopyChoice;
use super::peer::{Link, Peer};
use crate::{CopyState, IndexNode, Layout, Prober, ShardMap};

/// A coordinator balances among the copies in its zone, but among at least and at most this many.
/// Each one that it compares keeps a connection open.
const ALTERNATIVE_COUNTS: (usize, usize) = (2, 8);
/// A single follower that took over the leader's index nodes could become busier than the leader was.
const MIN_RELIEVING_FOLLOWERS: usize = 2;
/// The leader keeps its index nodes if a replica has fewer.
const MIN_RELIEVED_NODE_COUNT: usize = 10;

/// Where a coordinator is.
#[derive(Clone, Debug)]
pub struct Location {
    /// The id of its node.
    pub node_id: String,
    /// Its replica, unless the map names another.
    pub replica: u32,
    /// Its failure domain.
    pub zone: String,
}

/// The nodes that can answer each part of a search in one layout, best first.
pub struct Routes {
    pub(super) prober: Arc<Prober>,
    pub(super) shards: Vec<ShardRoute>,
    pub(super) log_nodes: Vec<Arc<Peer>>,
    /// The most shards of the layout that one node hosts.
    pub(super) max_shards_per_node: usize,
    fallback_connection: Once,
}

impl Routes {
    /// Connects to the second choice for each part, so that a hedge does not wait for a handshake.
    ///
    /// The first search does this, because a connection stays on the thread that opens it.
    pub(super) fn connect_fallbacks(&self) {
        self.fallback_connection.call_once(|| {
            let candidates = self
                .shards
                .iter()
                .map(|route| &route.copies)
                .chain([&self.log_nodes]);
            let fallbacks = candidates.filter_map(|peers| peers.get(1));
            fallbacks.for_each(|peer| peer.link.send_ping());
        });
    }
}

/// The copies of one shard, best first.
pub(super) struct ShardRoute {
    pub copies: Vec<Arc<Peer>>,
    /// The replicas of the serving copies, which are the first of `copies`.
    pub serving_replicas: Vec<u32>,
    /// Whether the first of `copies` is on this node.
    pub has_own_copy: bool,
    /// The first choice moves among this many of `copies`.
    alternative_count: usize,
    choice: Arc<Mutex<CopyChoice>>,
}

impl ShardRoute {
    /// Returns the index of the copy to ask first.
    pub fn select_first_copy(&self, now: Instant) -> usize {
        self.choice
            .lock()
            .select_copy(&self.copies[..self.alternative_count], now)
    }
}

/// Creates the link to the node with the given id and URL.
type LinkFactory = Box<dyn Fn(&str, &str) -> Arc<dyn Link> + Send + Sync>;

/// Builds the routes of successive maps. They share links, health and calibration.
pub struct RouteBuilder {
    location: Location,
    create_link: LinkFactory,
    prober: Option<Arc<Prober>>,
    /// By shard.
    choices: Vec<Arc<Mutex<CopyChoice>>>,
    /// By node id and URL.
    peers: HashMap<(String, String), Arc<Peer>>,
}

impl Location {
    /// Returns a key that is lower for a nearer node. Equally near nodes are in an order of this
    /// location's own, so the traffic of a failed node is spread over the others.
    pub fn rank_node(&self, node_id: &str, replica: u32, zone: &str) -> ([bool; 3], u64) {
        let mut hasher = DefaultHasher::new();
        (&self.node_id, node_id).hash(&mut hasher);
        let differences = [
            node_id != self.node_id,
            replica != self.replica,
            zone != self.zone,
        ];
        (differences, hasher.finish())
    }

    /// Returns this location with the replica that `map` assigns to it.
    #[must_use]
    pub fn resolve_replica(&self, map: &ShardMap) -> Self {
        let own_node = map.find_node(&self.node_id);
        Self {
            replica: own_node.map_or(self.replica, |node| node.replica),
            ..self.clone()
        }
    }

    /// Returns the id and URL of each of `log_nodes`, nearest first.
    ///
    /// The leader also sends the log to every follower. So in a large cluster it comes last in its
    /// zone, if enough followers there can share its index nodes.
    pub fn sort_log_nodes(
        &self,
        map: &ShardMap,
        log_nodes: &[LogNode],
        leader_replica: Option<u32>,
    ) -> Vec<(String, String)> {
        let location = self.resolve_replica(map);
        let mut nodes: Vec<_> = log_nodes
            .iter()
            .map(|node| (tidegate_log::format_node_id(node.replica), node))
            .collect();
        nodes.sort_by_cached_key(|(id, node)| location.rank_node(id, node.replica, &node.zone));
        let zone_count = nodes
            .iter()
            .take_while(|(_, node)| node.zone == self.zone)
            .count();
        if zone_count > MIN_RELIEVING_FOLLOWERS
            && map.nodes.len() >= MIN_RELIEVED_NODE_COUNT * log_nodes.len()
        {
            nodes[..zone_count].sort_by_key(|(_, node)| Some(node.replica) == leader_replica);
        }
        let nodes = nodes.into_iter();
        nodes.map(|(id, node)| (id, node.url.clone())).collect()
    }
}

impl RouteBuilder {
    /// Creates a builder. `create_link` gets a node's id and URL, and must not connect yet.
    pub fn new(
        location: Location,
        create_link: impl Fn(&str, &str) -> Arc<dyn Link> + Send + Sync + 'static,
    ) -> Self {
        Self {
            location,
            create_link: Box::new(create_link),
            prober: None,
            choices: Vec::new(),
            peers: HashMap::new(),
        }
    }

    /// Returns the routes of `layout`, or `None` if that is not the active layout of `map`.
    pub fn build_routes(
        &mut self,
        map: &ShardMap,
        layout: Arc<Layout>,
        log_nodes: &[LogNode],
        leader_replica: Option<u32>,
    ) -> Option<Routes> {
        let summary = map
            .active
            .as_ref()
            .filter(|active| active.id == layout.get_id())?;
        self.prober
            .take_if(|prober| prober.get_layout().get_id() != summary.id);
        let create_prober = || Prober::new(layout);
        let prober = Arc::clone(self.prober.get_or_insert_with(create_prober));

        let location = self.location.resolve_replica(map);
        let mut previous_peers = std::mem::take(&mut self.peers);
        let mut get_peer = |id: &str, url: &str| {
            let entry = self.peers.entry((id.to_owned(), url.to_owned()));
            Arc::clone(entry.or_insert_with_key(|key| {
                let create = || Arc::new(Peer::new(id.to_owned(), (self.create_link)(id, url)));
                previous_peers.remove(key).unwrap_or_else(create)
            }))
        };
        self.choices
            .resize_with(summary.shard_count as usize, Arc::default);
        let groups = map.group_copies(summary).into_iter().zip(&self.choices);
        let shards = groups.map(|(copies, choice)| {
            let (nodes, alternative_count) = sort_copies(&location, map, &copies);
            let serving_count = copies
                .iter()
                .filter(|&&(index, state)| state == CopyState::Serving && !map.nodes[index].is_down)
                .count();
            ShardRoute {
                serving_replicas: nodes[..serving_count]
                    .iter()
                    .map(|node| node.replica)
                    .collect(),
                copies: nodes
                    .iter()
                    .map(|node| get_peer(&node.id, &node.url))
                    .collect(),
                has_own_copy: nodes
                    .first()
                    .is_some_and(|node| node.id == location.node_id),
                alternative_count,
                choice: Arc::clone(choice),
            }
        });
        let shards = shards.collect();

        let log_nodes = location
            .sort_log_nodes(map, log_nodes, leader_replica)
            .into_iter();
        let count_shards = |node: &IndexNode| {
            node.copies
                .iter()
                .filter(|copy| copy.key.layout == summary.id)
                .count()
        };
        Some(Routes {
            max_shards_per_node: map.nodes.iter().map(count_shards).fold(1, usize::max),
            prober,
            shards,
            fallback_connection: Once::new(),

            log_nodes: log_nodes.map(|(id, url)| get_peer(&id, &url)).collect(),
        })
    }
}

/// Returns the nodes of `copies`: serving ones before others, and then nearest first. Also
/// returns how many of the first ones are good enough to balance the load among.
fn sort_copies<'a>(
    location: &Location,
    map: &'a ShardMap,
    copies: &[(usize, CopyState)],
) -> (Vec<&'a IndexNode>, usize) {
    let rank_copy = |&(node_index, state): &(usize, CopyState)| {
        let node: &IndexNode = &map.nodes[node_index];
        let (distance, order) = location.rank_node(&node.id, node.replica, &node.zone);
        let is_last_resort = node.is_down || state != CopyState::Serving;
        ((is_last_resort, distance), order, node_index)
    };
    let mut ranked: Vec<_> = copies.iter().map(rank_copy).collect();
    ranked.sort_unstable();

    // A random first choice would load some copies twice as much as others. So the replica's
    // coordinators that lack the shard take the nearest copies in turn.
    let nearest = ranked.chunk_by(|left, right| left.0 == right.0).next();
    let mut nearest: Vec<_> = nearest.into_iter().flatten().map(|copy| copy.2).collect();
    nearest.sort_unstable();
    let turn = map
        .nodes
        .iter()
        .enumerate()
        .take_while(|(_, node)| node.id != location.node_id)
        .filter(|(index, node)| node.replica == location.replica && !nearest.contains(index))
        .count();
    let first_choice = turn.checked_rem(nearest.len()).map(|index| nearest[index]);
    ranked.sort_by_key(|copy| Some(copy.2) != first_choice);
    // The second choice follows another log node, if the zone has one, so the two seldom lag together.
    let is_independent = |&((is_last_resort, _), _, index): &((bool, _), _, usize)| {
        let node = &map.nodes[index];
        !is_last_resort && node.zone == location.zone && node.replica != location.replica
    };
    if let Some(position @ 1..) = ranked.iter().position(is_independent) {
        ranked[1..=position].rotate_right(1);
    }
    let nodes: Vec<_> = ranked.iter().map(|copy| &map.nodes[copy.2]).collect();

    let serving = &nodes[..ranked.partition_point(|&((is_last_resort, _), ..)| !is_last_resort)];
    let zone_count = serving
        .iter()
        .take_while(|node| node.zone == location.zone)
        .count();
    // The node's own copy costs no packets, so leaving it would not relieve the node.
    let has_own_copy = serving
        .first()
        .is_some_and(|node| node.id == location.node_id);
    let (min_count, max_count) = ALTERNATIVE_COUNTS;
    let alternative_count = zone_count.clamp(min_count, max_count).min(serving.len());
    (nodes, if has_own_copy { 1 } else { alternative_count })
}
