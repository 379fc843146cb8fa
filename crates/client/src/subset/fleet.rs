//! The copies of a client that knows its position in a fleet. The copies of a shard form a ring in which
//! the zones alternate, and each client takes an arc of it. See `journal/decisions/shards/one-hop.md`.

use std::collections::BTreeMap;

use tidegate_proto::IndexNodeStatus;

use super::MIN_ZONED_COPY_COUNT;

/// The second copy takes hedges, and load from a slow first one, in frames that are sent anyway.
const MIN_ARC_LENGTH: usize = 2;

/// The position of a client among clients that send equal load.
///
/// Clients that state it cover every index node equally often. Others need some seconds to spread out, and stay less even.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetPosition {
    /// From 0 to `count - 1`.
    pub index: u32,
    /// The number of clients.
    pub count: u32,
}

impl FleetPosition {
    /// Returns those of `copies` that the arc overlaps, each with its fraction of the arc. A copy can
    /// occur twice.
    pub(super) fn select_copies(
        self,
        copies: Vec<&IndexNodeStatus>,
        has_zone: bool,
    ) -> Vec<(&IndexNodeStatus, f64)> {
        let ring = order_ring(copies);
        let min_length = ring.len().min(if has_zone {
            MIN_ZONED_COPY_COUNT
        } else {
            MIN_ARC_LENGTH
        });
        // A copy has the length `count`.
        let (index, count) = (self.index as usize, self.count.max(1) as usize);
        // Arcs whose length is a multiple of their spacing cover the ring evenly. They overlap, so
        // that the load of a slow copy can move around the whole ring.
        let length = (min_length * count)
            .next_multiple_of(ring.len())
            .max(count.min(2) * ring.len());
        let start = index * ring.len();
        let end = start + length;
        let overlaps = (start / count..end.div_ceil(count)).map(|position| {
            let overlap = end.min((position + 1) * count) - start.max(position * count);
            (ring[position % ring.len()], overlap as f64 / length as f64)
        });
        overlaps.collect()
    }
}

/// Orders `index_nodes` so that each zone's nodes are evenly spaced.
fn order_ring(index_nodes: Vec<&IndexNodeStatus>) -> Vec<&IndexNodeStatus> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for node in index_nodes {
        zones.entry(&node.zone).or_default().push(node);
    }
    let mut ring = Vec::new();
    for mut nodes in zones.into_values() {
        nodes.sort_unstable_by(|a, b| a.node_id.cmp(&b.node_id));
        let spacing = 1.0 / nodes.len() as f64;
        ring.extend((0..).map(|rank| f64::from(rank) * spacing).zip(nodes));
    }
    ring.sort_by(|a, b| a.0.total_cmp(&b.0));
    ring.into_iter().map(|(_, node)| node).collect()
}
