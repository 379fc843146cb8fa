//! Selects the index nodes through which one client searches a sharded cluster.
//!
//! A client needs only a few copies of each shard, so a node's connections do not grow with the
//! cluster, and its frames stay full. The copies of a shard form a ring in which the zones alternate,
//! and each client takes an arc of it. See `journal/one-hop.md`.

use std::collections::BTreeMap;

use tidegate_proto::{IndexNodeStatus, MemberStatus};

/// The second copy takes hedges, and load from a slow first one, in frames that are sent anyway.
const MIN_FLEET_ARC_LENGTH: usize = 2;
/// Includes a copy in each of three zones.
const MIN_ZONED_ARC_LENGTH: usize = 3;
/// A client that does not know of others may be the only one, so it uses at least this many copies.
const MIN_RANDOM_COPY_COUNT: usize = 9;

/// The position of a client among clients that send equal load.
///
/// Clients that state it cover every index node equally often. Others choose their nodes at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FleetPosition {
    /// From 0 to `count - 1`.
    pub index: u32,
    /// The number of clients.
    pub count: u32,
}

/// The part of the ring that a client uses.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RingArc {
    Fleet(FleetPosition),
    /// Starts at this fraction of the ring.
    Random(f64),
}

/// The searches that a client sends to one index node.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SearchShare {
    /// The shards for which the node is preferred.
    pub shards: Vec<u32>,
    /// The sum of its fractions of their searches.
    pub weight: f64,
}

impl RingArc {
    /// Returns the positions that the arc overlaps in a ring of `copy_count` copies, each with its
    /// fraction of the arc. A position can occur twice.
    fn list_overlaps(
        self,
        copy_count: usize,
        min_length: usize,
    ) -> impl Iterator<Item = (usize, f64)> {
        let min_length = min_length.min(copy_count);
        // A copy has the length `unit`.
        let (start, length, unit) = match self {
            Self::Random(fraction) => ((fraction * copy_count as f64) as usize, min_length, 1),
            Self::Fleet(FleetPosition { index, count }) => {
                let (index, count) = (index as usize, count.max(1) as usize);
                // Arcs whose length is a multiple of their spacing cover the ring evenly. They
                // overlap, so that the load of a slow copy can move around the whole ring.
                let length = (min_length * count)
                    .next_multiple_of(copy_count)
                    .max(count.min(2) * copy_count);
                (index * copy_count, length, count)
            }
        };
        let end = start + length;
        (start / unit..end.div_ceil(unit)).map(move |position| {
            let overlap = end.min((position + 1) * unit) - start.max(position * unit);
            (position % copy_count, overlap as f64 / length as f64)
        })
    }

    /// Returns the ready nodes of `index_nodes` that are in the arc of some shard.
    pub fn select_nodes(
        self,
        index_nodes: &[IndexNodeStatus],
        has_zone: bool,
    ) -> Vec<(MemberStatus, SearchShare)> {
        // Release 0.1 names no shards. Its nodes form one ring.
        let has_shards = index_nodes.iter().any(|node| !node.shards.is_empty());
        let mut shards = BTreeMap::<u32, Vec<_>>::new();
        for node in index_nodes.iter().filter(|node| node.is_ready) {
            for &shard in if has_shards { &node.shards[..] } else { &[0] } {
                shards.entry(shard).or_default().push(node);
            }
        }
        let min_length = match self {
            Self::Fleet(_) if has_zone => MIN_ZONED_ARC_LENGTH,
            Self::Fleet(_) => MIN_FLEET_ARC_LENGTH,
            Self::Random(_) => {
                MIN_ZONED_ARC_LENGTH.max(MIN_RANDOM_COPY_COUNT.div_ceil(shards.len().max(1)))
            }
        };
        let mut selected = BTreeMap::new();
        for (shard, copies) in shards {
            let ring = order_ring(copies);
            for (position, fraction) in self.list_overlaps(ring.len(), min_length) {
                let node = ring[position];
                let create_entry = || (convert_node(node), SearchShare::default());
                let (_, share) = selected.entry(&node.node_id).or_insert_with(create_entry);
                share.shards.push(shard);
                share.weight += fraction;
            }
        }
        selected.into_values().collect()
    }
}

fn convert_node(node: &IndexNodeStatus) -> MemberStatus {
    MemberStatus {
        node_id: node.node_id.clone(),
        url: node.url.clone(),
        zone: node.zone.clone(),
        is_ready: node.is_ready,
        ..MemberStatus::default()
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    fn create_nodes(node_count: u32, shard_count: u32) -> Vec<IndexNodeStatus> {
        let create_node = |index: u32| IndexNodeStatus {
            node_id: format!("i{index}"),
            zone: (index * 3 / node_count).to_string(),
            is_ready: true,
            shards: Vec::from_iter(index.checked_rem(shard_count)),
            ..IndexNodeStatus::default()
        };
        (0..node_count).map(create_node).collect()
    }

    #[test]
    fn fleet_loads_every_node_equally_over_few_connections() {
        for (node_count, shard_count, count) in [
            (960, 8, 90),
            (960, 1, 1),
            (168, 4, 240),
            (24, 3, 7),
            (6, 6, 3),
        ] {
            let nodes = create_nodes(node_count, shard_count);
            let mut loads = HashMap::<_, (u32, f64)>::new();
            for index in 0..count {
                let subset =
                    RingArc::Fleet(FleetPosition { index, count }).select_nodes(&nodes, false);
                for shard in 0..shard_count {
                    let copies = subset
                        .iter()
                        .filter(|(_, share)| share.shards.contains(&shard));
                    assert!(copies.count() as u32 >= 2.min(node_count / shard_count));
                }
                for (node, share) in subset {
                    let load = loads.entry(node.node_id).or_default();
                    *load = (load.0 + 1, load.1 + share.weight);
                }
            }
            assert_eq!(loads.len(), nodes.len());
            let expected_weight = f64::from(count * shard_count) / f64::from(node_count);
            for (client_count, weight) in loads.into_values() {
                assert!((weight - expected_weight).abs() < 1e-9);
                assert!(f64::from(client_count) <= 3.0 * expected_weight + 2.0);
            }
        }
    }

    #[test]
    fn random_subset_has_ready_nodes_of_every_zone() {
        for (fraction, shard_count) in [(0.0, 0), (0.37, 1), (0.999, 3)] {
            let mut nodes = create_nodes(360, shard_count);
            (nodes.iter_mut().step_by(2)).for_each(|node| node.is_ready = false);
            let subset = RingArc::Random(fraction).select_nodes(&nodes, false);
            assert!(subset.iter().all(|(node, _)| node.is_ready));
            for zone in ["0", "1", "2"] {
                assert_eq!(
                    subset.iter().filter(|(node, _)| node.zone == zone).count(),
                    3
                );
            }
        }
        assert!(RingArc::Random(0.5).select_nodes(&[], false).is_empty());
    }
}
