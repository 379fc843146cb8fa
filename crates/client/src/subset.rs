//! Selects the index nodes through which one client searches a sharded cluster.
//!
//! Any index node coordinates any search, so a client needs only a few, and the number of
//! connections stays proportional to the number of clients. The ready nodes form a ring in which
//! the zones alternate, and each client takes an arc of it. See `journal/scaling.md`.

use std::collections::BTreeMap;

use tidegate_proto::{IndexNodeStatus, MemberStatus};

/// Leaves a client three nodes in each zone. More would spread its requests over emptier frames.
const MIN_SUBSET_SIZE: usize = 9;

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

impl RingArc {
    /// Returns the first position and the length of the arc in a ring of `node_count` nodes.
    fn get_bounds(self, node_count: usize) -> (usize, usize) {
        match self {
            Self::Random(fraction) => ((fraction * node_count as f64) as usize, MIN_SUBSET_SIZE),
            Self::Fleet(FleetPosition { index, count }) => {
                let (index, count) = (index as usize, count.max(1) as usize);
                // Consecutive arcs that go around the ring a whole number of times cover it evenly.
                let total_length = (MIN_SUBSET_SIZE * count).next_multiple_of(node_count);
                let start = index * total_length / count;
                (start, (index + 1) * total_length / count - start)
            }
        }
    }

    /// Returns the ready nodes of `index_nodes` that are in the arc.
    pub fn select_nodes(self, index_nodes: Vec<IndexNodeStatus>) -> Vec<MemberStatus> {
        let ring = order_ring(index_nodes);
        if ring.is_empty() {
            return Vec::new();
        }
        let (start, length) = self.get_bounds(ring.len());
        let arc = ring.iter().cycle().skip(start % ring.len());
        let convert_node = |node: &IndexNodeStatus| MemberStatus {
            node_id: node.node_id.clone(),
            url: node.url.clone(),
            zone: node.zone.clone(),
            is_ready: node.is_ready,
            ..MemberStatus::default()
        };
        arc.take(length.min(ring.len())).map(convert_node).collect()
    }
}

/// Orders the ready nodes so that each zone's nodes are evenly spaced.
fn order_ring(index_nodes: Vec<IndexNodeStatus>) -> Vec<IndexNodeStatus> {
    let mut zones = BTreeMap::<_, Vec<_>>::new();
    for node in index_nodes.into_iter().filter(|node| node.is_ready) {
        zones.entry(node.zone.clone()).or_default().push(node);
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

    fn create_nodes(node_count: usize) -> Vec<IndexNodeStatus> {
        let create_node = |index: usize| IndexNodeStatus {
            node_id: format!("i{index}"),
            zone: (index * 3 / node_count).to_string(),
            is_ready: true,
            ..IndexNodeStatus::default()
        };
        (0..node_count).map(create_node).collect()
    }

    #[test]
    fn fleet_covers_every_node_equally_with_bounded_subsets() {
        for (node_count, count) in [(960, 90), (960, 1), (170, 240), (30, 7), (5, 3)] {
            let mut client_counts = HashMap::<_, usize>::new();
            for index in 0..count {
                let arc = RingArc::Fleet(FleetPosition { index, count });
                let subset = arc.select_nodes(create_nodes(node_count));
                assert!(subset.len() >= MIN_SUBSET_SIZE.min(node_count));
                assert!(subset.len() <= MIN_SUBSET_SIZE + node_count.div_ceil(count as usize));
                for node in subset {
                    *client_counts.entry(node.node_id).or_default() += 1;
                }
            }
            assert_eq!(client_counts.len(), node_count);
            assert_eq!(client_counts.values().min(), client_counts.values().max());
        }
    }

    #[test]
    fn random_subset_has_ready_nodes_of_every_zone() {
        let mut nodes = create_nodes(300);
        (nodes.iter_mut().step_by(2)).for_each(|node| node.is_ready = false);
        for fraction in [0.0, 0.37, 0.999] {
            let subset = RingArc::Random(fraction).select_nodes(nodes.clone());
            assert!(subset.iter().all(|node| node.is_ready));
            for zone in ["0", "1", "2"] {
                assert_eq!(subset.iter().filter(|node| node.zone == zone).count(), 3);
            }
        }
        assert!(RingArc::Random(0.5).select_nodes(Vec::new()).is_empty());
    }
}
