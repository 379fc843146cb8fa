//! Selects the index nodes through which one client searches a sharded cluster.
//!
//! A client needs only a few copies of each shard, so a node's connections do not grow with the
//! cluster, and its frames stay full. A client that knows its position in a fleet computes its copies
//! ([`fleet`]). Any other finds them by the load that the nodes report ([`adaptive`]).

mod adaptive;
mod fleet;

use std::collections::BTreeMap;

use rand::Rng;
use tidegate_proto::{IndexNodeStatus, MemberStatus};

use self::adaptive::Demand;
pub use self::fleet::FleetPosition;

/// Includes a copy in each of three zones.
const MIN_ZONED_COPY_COUNT: usize = 3;
/// A client that does not know of others may be the only one, so it uses at least this many copies.
const MIN_ADAPTIVE_COPY_COUNT: usize = 9;

/// The searches that a client sends to one index node.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct SearchShare {
    /// The shards for which the node is preferred.
    pub shards: Vec<u32>,
    /// The sum of its fractions of their searches.
    pub weight: f64,
}

/// The copies that one client uses.
#[derive(Debug)]
pub(crate) struct Subset {
    fleet_position: Option<FleetPosition>,
    has_zone: bool,
    /// The last selection, by node id.
    shares: BTreeMap<String, SearchShare>,
    /// Whether that differs from the one before it.
    pub has_changed: bool,
}

impl Subset {
    pub fn new(fleet_position: Option<FleetPosition>, has_zone: bool) -> Self {
        Self {
            fleet_position,
            has_zone,
            shares: BTreeMap::new(),
            has_changed: false,
        }
    }

    /// Returns the ready nodes of `index_nodes` for a client that sends `searches_per_second`.
    pub fn select_nodes(
        &mut self,
        index_nodes: &[IndexNodeStatus],
        searches_per_second: f64,
        rng: &mut impl Rng,
    ) -> Vec<(MemberStatus, SearchShare)> {
        // Release 0.1 names no shards. Its nodes count as copies of one.
        let has_shards = index_nodes.iter().any(|node| !node.shards.is_empty());
        let mut shards = BTreeMap::<u32, Vec<_>>::new();
        let mut total_rate = 0.0;
        for node in index_nodes.iter().filter(|node| node.is_ready) {
            total_rate += f64::from(node.reads_per_second);
            for &shard in if has_shards { &node.shards[..] } else { &[0] } {
                shards.entry(shard).or_default().push(node);
            }
        }
        let shard_count = shards.len().max(1);
        let demand = Demand {
            searches_per_second: searches_per_second / shard_count as f64,
            // Without reports, the client takes the least copies.
            fleet_share: if total_rate > 0.0 {
                (searches_per_second / total_rate).min(1.0)
            } else {
                0.0
            },
            min_copy_count: MIN_ZONED_COPY_COUNT.max(MIN_ADAPTIVE_COPY_COUNT.div_ceil(shard_count)),
        };
        let mut selected = BTreeMap::new();
        for (shard, copies) in shards {
            let is_used = |node: &IndexNodeStatus| {
                self.shares
                    .get(&node.node_id)
                    .is_some_and(|share| share.shards.contains(&shard))
            };
            let fractions = match self.fleet_position {
                Some(position) => position.select_copies(copies, self.has_zone),
                None => demand.select_copies(copies, is_used, rng),
            };
            for (node, fraction) in fractions {
                let create_entry = || (convert_node(node), SearchShare::default());
                let (_, share) = selected.entry(&node.node_id).or_insert_with(create_entry);
                share.shards.push(shard);
                share.weight += fraction;
            }
        }
        self.has_changed = !selected.keys().copied().eq(self.shares.keys());
        self.shares = selected
            .iter()
            .map(|(&id, (_, share))| (id.clone(), share.clone()))
            .collect();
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

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::SeedableRng;
    use rand::rngs::SmallRng;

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
                let subset = Subset::new(Some(FleetPosition { index, count }), false).select_nodes(
                    &nodes,
                    0.0,
                    &mut rand::rng(),
                );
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
    fn first_subset_has_ready_nodes_of_every_zone() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for shard_count in [0, 1, 3] {
            let mut nodes = create_nodes(360, shard_count);
            nodes
                .iter_mut()
                .step_by(2)
                .for_each(|node| node.is_ready = false);
            let subset = Subset::new(None, false).select_nodes(&nodes, 0.0, rng);
            assert!(subset.iter().all(|(node, _)| node.is_ready));
            for zone in ["0", "1", "2"] {
                assert_eq!(
                    subset.iter().filter(|(node, _)| node.zone == zone).count(),
                    3
                );
            }
        }
        assert!(
            Subset::new(None, false)
                .select_nodes(&[], 0.0, rng)
                .is_empty()
        );
    }

    /// Lets all clients select their nodes from the same reports, and then updates those. Returns how
    /// many clients have changed their nodes.
    fn run_round(
        nodes: &mut [IndexNodeStatus],
        clients: &mut [(Subset, f64)],
        rng: &mut SmallRng,
    ) -> usize {
        let mut loads = HashMap::<_, f64>::new();
        for (subset, rate) in &mut *clients {
            let selected = subset.select_nodes(nodes, *rate, rng);
            let zones = selected.iter().map(|(node, _)| &node.zone);
            assert!(
                nodes
                    .iter()
                    .all(|node| !node.is_ready || zones.clone().any(|zone| *zone == node.zone))
            );
            for (node, share) in selected {
                *loads.entry(node.node_id).or_default() += *rate * share.weight / 2.0;
            }
        }
        for node in nodes {
            node.reads_per_second = loads.get(&node.node_id).map_or(0, |&load| load as u32);
        }
        clients
            .iter()
            .filter(|(subset, _)| subset.has_changed)
            .count()
    }

    /// Returns the lowest and the highest load of the ready nodes, relative to the mean.
    fn measure_spread(nodes: &[IndexNodeStatus]) -> (f64, f64) {
        let ready = nodes.iter().filter(|node| node.is_ready);
        let loads = ready.map(|node| f64::from(node.reads_per_second));
        let mean = loads.clone().sum::<f64>() / loads.clone().count() as f64;
        (
            loads.clone().fold(f64::MAX, f64::min) / mean,
            loads.fold(0.0, f64::max) / mean,
        )
    }

    #[test]
    fn clients_without_a_position_even_out_their_load_and_then_keep_their_nodes() {
        // With the last value, the clients' rates differ by a factor of up to that.
        for (node_count, client_count, rate_count) in [
            (96, 1, 1),
            (96, 18, 1),
            (480, 50, 1),
            (96, 100, 1),
            (96, 30, 10),
        ] {
            let rng = &mut SmallRng::seed_from_u64(1);
            let mut nodes = create_nodes(node_count, 2);
            let mean_rate = 1500.0 * f64::from(node_count) / f64::from(client_count);
            let create_client = |index: u32| {
                let factor = f64::from(2 * (1 + index % rate_count)) / f64::from(1 + rate_count);
                (Subset::new(None, false), mean_rate * factor)
            };
            let mut clients = Vec::from_iter((0..client_count).map(create_client));
            // All zones, one zone down, and that zone back without any client.
            for down_zone in ["", "0", ""] {
                nodes
                    .iter_mut()
                    .for_each(|node| node.is_ready = node.zone != down_zone);
                let changes =
                    Vec::from_iter((0..20).map(|_| run_round(&mut nodes, &mut clients, rng)));
                let (lowest, highest) = measure_spread(&nodes);
                assert!(
                    lowest > 0.6 && highest < 1.3 && changes[19] <= client_count as usize / 10,
                    "{node_count} nodes, {client_count} clients: loads {lowest} to {highest}, changes {changes:?}"
                );
            }
        }
    }

    #[test]
    fn a_slow_machine_with_few_searches_attracts_no_client() {
        let rng = &mut SmallRng::seed_from_u64(1);
        let mut nodes = create_nodes(30, 1);
        let mut subset = Subset::new(None, false);
        let first = subset.select_nodes(&nodes, 0.0, rng);
        for node in &mut nodes {
            let is_used = first.iter().any(|(used, _)| used.node_id == node.node_id);
            (node.reads_per_second, node.busy_percent) =
                if is_used { (2000, 70) } else { (700, 90) };
        }
        for _ in 0..20 {
            assert_eq!(subset.select_nodes(&nodes, 500.0, rng), first);
        }
    }
}
