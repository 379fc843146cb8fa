//! The planner against simulated index nodes.

mod map_changes;

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tidegate_core::{CollectionId, Timestamp};
use tidegate_log::Member;
use tidegate_proto::{CopyReport, IndexNodeReport};

use super::*;
use crate::{IndexNode, LayoutSummary, ShardKey};

const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const BUILD_TIME: Duration = Duration::from_secs(2);
const GIB: u64 = 1 << 30;

struct SimulatedNode {
    zone: String,
    replica: Option<u32>,
    is_running: bool,
    memory_limit_bytes: u64,
    /// Its copies never become ready.
    is_stuck: bool,
    /// When each copy is ready.
    copies: BTreeMap<ShardKey, Duration>,
}

#[derive(Default)]
struct Cluster {
    planner: Planner,
    elected_at: Duration,
    now: Duration,
    map: ShardMap,
    observation: Observation,
    nodes: BTreeMap<String, SimulatedNode>,
    /// Searches per second of each shard of the active layout.
    search_rates: Vec<f32>,
    activity: Option<String>,
    is_change_complete: bool,
    core_count: u32,
    busy_percent: u32,
    /// The memory that a node reports for each of its copies.
    used_bytes_per_copy: u64,
    attribute_index_bytes_per_copy: u64,
    rows_per_copy: u64,
    /// The nodes that take ten times `BUILD_TIME` to build a copy.
    slow_nodes: HashSet<String>,
    can_reuse_memory: bool,
    map_count: usize,
    built_copy_count: usize,
}

impl Cluster {
    fn new(replica_count: u32, shard_count: Option<u32>, copy_count: Option<u32>) -> Self {
        let mut cluster = Self::default();
        cluster.map.settings.shard_count = shard_count;
        cluster.map.settings.copy_count = copy_count;
        cluster.observation.log_nodes = Vec::from_iter((0..replica_count).map(|replica| Member {
            replica,
            url: String::new(),
            zone: format!("z{}", replica % 3),
        }));
        cluster
    }

    /// Returns a settled cluster of three replicas.
    fn start(nodes_per_replica: usize, shard_count: u32, copy_count: Option<u32>) -> Self {
        let mut cluster = Self::new(3, Some(shard_count), copy_count);
        cluster.add_nodes(3 * nodes_per_replica);
        cluster.wait_until_settled();
        cluster
    }

    fn add_nodes(&mut self, count: usize) {
        for number in (self.nodes.len()..).take(count) {
            let node = SimulatedNode {
                zone: format!("z{}", number % 3),
                replica: None,
                is_running: true,
                memory_limit_bytes: 4 * GIB,
                is_stuck: false,
                copies: BTreeMap::new(),
            };
            self.nodes.insert(format!("i{number}"), node);
        }
    }

    fn set_collection(&mut self, row_count: u64, memory_bytes: u64) {
        self.observation.collections = vec![CollectionObservation {
            id: CollectionId(Timestamp(1)),
            row_count,
            memory_bytes,
            attribute_index_bytes: 0,
            has_overlap: false,
            vector_file_bytes: 0,
            has_drifted: false,
            has_outdated_placement: false,
        }];
    }

    fn set_running(&mut self, id: &str, is_running: bool) {
        self.nodes.get_mut(id).unwrap().is_running = is_running;
    }

    fn remove_node(&mut self, id: &str) {
        let index = self.map.search_node(id).unwrap();
        self.map.nodes[index].is_leaving = true;
    }

    fn change_leader(&mut self) {
        (self.planner, self.elected_at) = (Planner::default(), self.now);
    }

    fn get_active(&self) -> &LayoutSummary {
        self.map.active.as_ref().unwrap()
    }

    fn send_heartbeats(&mut self) {
        let groups = self
            .map
            .active
            .as_ref()
            .map(|layout| self.map.group_copies(layout));
        for observed in self.observation.nodes.values_mut() {
            observed.age += ROUND_INTERVAL;
        }
        for (id, node) in self.nodes.iter_mut().filter(|(_, node)| node.is_running) {
            let assigned = self.map.find_node(id).map_or(&[][..], |node| &node.copies);
            node.copies
                .retain(|key, _| assigned.iter().any(|copy| copy.key == *key));
            for copy in assigned {
                node.copies.entry(copy.key).or_insert_with(|| {
                    self.built_copy_count += 1;
                    self.now + BUILD_TIME * if self.slow_nodes.contains(id) { 10 } else { 1 }
                });
            }
            let search_rates = node.copies.keys().map(|key| {
                let rate = self.search_rates.get(key.shard as usize)?;
                Some(rate / groups.as_ref()?.get(key.shard as usize)?.len() as f32)
            });
            let copies = node.copies.iter().map(|(key, &ready_at)| CopyReport {
                layout: key.layout,
                shard: key.shard,
                is_ready: ready_at <= self.now && !node.is_stuck,
                attribute_index_bytes: self.attribute_index_bytes_per_copy,
                row_count: self.rows_per_copy,
                ..CopyReport::default()
            });
            let observed = NodeObservation {
                age: Duration::ZERO,
                search_rates: search_rates.map(|rate| rate.unwrap_or(0.0)).collect(),
                report: Arc::new(IndexNodeReport {
                    node_id: id.clone(),
                    zone: node.zone.clone(),
                    replica: node.replica,
                    copies: copies.collect(),
                    memory_limit_bytes: node.memory_limit_bytes,
                    memory_used_bytes: self.used_bytes_per_copy * node.copies.len() as u64,
                    core_count: self.core_count,
                    busy_percent: self.busy_percent,
                    can_reuse_memory: self.can_reuse_memory,
                    ..IndexNodeReport::default()
                }),
            };
            self.observation.nodes.insert(id.clone(), observed);
        }
    }

    /// Returns whether every active shard has a ready copy on a node that is not known to be down.
    fn is_searchable(&self) -> bool {
        let live_nodes = self
            .map
            .nodes
            .iter()
            .filter_map(|node| Some((node, self.observation.find_live_node(&node.id)?)));
        let ready_keys: HashSet<_> = live_nodes
            .flat_map(|(node, observed)| {
                let keys = node.copies.iter().map(|copy| copy.key);
                keys.filter(|&key| observed.find_copy(key).is_some_and(|copy| copy.is_ready))
            })
            .collect();
        self.map.active.as_ref().is_some_and(|layout| {
            let layout_keys = ready_keys.iter().filter(|key| key.layout == layout.id);
            layout_keys.count() == layout.shard_count as usize
        })
    }

    /// Checks that no decision takes away a shard's last ready copy or overfills a node.
    fn run_round(&mut self) {
        self.now += ROUND_INTERVAL;
        self.send_heartbeats();
        let was_searchable = self.is_searchable();
        let decision =
            self.planner
                .decide(&self.map, &self.observation, self.now - self.elected_at);
        self.map_count += usize::from(decision.map != self.map);
        self.is_change_complete = decision.is_change_complete;
        (self.map, self.activity) = (decision.map, decision.activity);
        if let Some(request) = decision.layout_request {
            self.map.adopt_layout(self.train_layout(&request));
        }
        assert!(self.is_searchable() || !was_searchable, "{:?}", self.map);
        for node in &self.map.nodes {
            let copy_sizes = node.copies.iter().map(|copy| {
                let layout = self
                    .map
                    .list_layouts()
                    .find(|layout| layout.id == copy.key.layout);
                self.observation.sum_memory_bytes() / u64::from(layout.unwrap().shard_count)
            });
            assert!(copy_sizes.sum::<u64>() <= 3 * GIB, "{node:?}");
        }
    }

    fn train_layout(&self, request: &LayoutRequest) -> LayoutSummary {
        let trained_collections = self.observation.collections.iter().map(|collection| {
            let trained = crate::TrainedCollection {
                row_count: collection.row_count,
                has_trained_placement: true,
            };
            (collection.id, trained)
        });
        LayoutSummary {
            id: self.now.as_millis() as u64,
            shard_count: request.choices.shard_count,
            placement: request.choices.policy,
            rebalance_count: request.rebalance_count,
            trained_collections: trained_collections.collect(),
        }
    }

    fn run_for(&mut self, seconds: u64) {
        let end = self.now + Duration::from_secs(seconds);
        while self.now < end {
            self.run_round();
        }
    }

    fn wait_until_settled(&mut self) {
        for _ in 0..1000 {
            self.run_round();
            if self.activity.is_none() {
                return assert!(self.is_searchable());
            }
        }
        panic!("the cluster is still {:?}: {:?}", self.activity, self.map);
    }

    /// Returns the serving copies of each active shard on the live nodes of `replica`.
    fn count_copies(&self, replica: u32) -> Vec<usize> {
        let is_counted = |&&(index, state): &&(usize, CopyState)| {
            let node = &self.map.nodes[index];
            node.replica == replica && !node.is_down && state == CopyState::Serving
        };
        let groups = self.map.group_copies(self.get_active()).into_iter();
        groups
            .map(|copies| copies.iter().filter(is_counted).count())
            .collect()
    }

    fn list_node_sizes(&self) -> HashSet<usize> {
        self.map
            .nodes
            .iter()
            .map(|node| node.copies.len())
            .collect()
    }

    fn get_node(&self, id: &str) -> &IndexNode {
        self.map.find_node(id).unwrap()
    }
}

#[test]
fn a_thousand_nodes_join_in_a_few_maps_and_get_replicas_in_their_zones() {
    for (shard_count, expected_count, expected_copies) in
        [(None, 2, 42..=42), (Some(10), 10, 8..=9)]
    {
        let mut cluster = Cluster::new(12, shard_count, None);
        cluster.core_count = 1;
        for _ in 0..4 {
            cluster.add_nodes(252);
            cluster.run_round();
        }
        cluster.wait_until_settled();
        assert!(cluster.map_count <= 8, "{} maps", cluster.map_count);
        assert_eq!(cluster.built_copy_count, 1008);
        assert_eq!(cluster.list_node_sizes(), [1].into());
        for replica in 0..12 {
            let counts = cluster.count_copies(replica);
            assert_eq!(counts.len(), expected_count);
            assert!(counts.iter().all(|count| expected_copies.contains(count)));
        }
        let is_in_zone = |node: &IndexNode| node.zone == format!("z{}", node.replica % 3);
        assert!(cluster.map.nodes.iter().all(is_in_zone));
    }
}

#[test]
fn one_stray_node_does_not_take_over_the_searches() {
    let mut cluster = Cluster::new(3, None, None);
    cluster.add_nodes(1);
    cluster.nodes.get_mut("i0").unwrap().replica = Some(2);
    cluster.run_for(30);
    assert_eq!(
        (&cluster.map.active, cluster.get_node("i0").replica),
        (&None, 2)
    );
    cluster.add_nodes(1);
    cluster.wait_until_settled();
}

#[test]
fn a_restart_and_a_zone_outage_move_nothing() {
    let mut cluster = Cluster::start(4, 4, None);
    let original = cluster.map.clone();
    for (ids, seconds) in [
        (&["i1"][..], 40),
        (&["i0", "i3", "i6", "i9"], 7200),
        (&["i0", "i3", "i6"], 600),
    ] {
        ids.iter().for_each(|id| cluster.set_running(id, false));
        cluster.run_for(seconds);
        assert!(ids.iter().all(|id| cluster.get_node(id).is_down));
        ids.iter().for_each(|id| cluster.set_running(id, true));
        cluster.wait_until_settled();
        assert_eq!((&cluster.map, cluster.built_copy_count), (&original, 12));
    }
}

#[test]
fn a_new_leader_without_reports_marks_no_node_down() {
    let mut cluster = Cluster::start(2, 2, None);
    cluster.change_leader();
    cluster.observation.nodes.clear();
    let decision = cluster
        .planner
        .decide(&cluster.map, &cluster.observation, ROUND_INTERVAL);
    assert_eq!(decision.map, cluster.map);
}

#[test]
fn a_lost_node_is_replaced_by_a_spare_at_once_and_by_a_busy_node_later() {
    let mut cluster = Cluster::start(5, 4, Some(1));
    for (id, seconds) in [("i0", 10), ("i3", 70)] {
        assert_eq!(cluster.get_node(id).copies.len(), 1);
        cluster.set_running(id, false);
        cluster.run_for(seconds);
        assert!(!cluster.count_copies(0).contains(&0));
    }
    cluster.run_for(3600);
    assert_eq!(cluster.map.nodes.len(), 13);
}

#[test]
fn a_shard_without_a_live_copy_is_rebuilt_at_once() {
    let mut cluster = Cluster::start(2, 2, None);
    for (index, _) in cluster.map.group_copies(cluster.get_active()).remove(0) {
        cluster.set_running(&cluster.map.nodes[index].id.clone(), false);
    }
    cluster.run_for(9);
    assert!(cluster.is_searchable());
    assert_eq!(cluster.built_copy_count, 7);
}

#[test]
fn removed_nodes_hand_over_their_copies_and_the_last_one_keeps_them() {
    let mut cluster = Cluster::start(2, 2, None);
    for id in ["i0", "i3", "i1", "i4", "i2"] {
        cluster.remove_node(id);
        cluster.wait_until_settled();
        assert_eq!(cluster.get_node(id).copies, []);
        cluster.set_running(id, false);
    }
    cluster.remove_node("i5");
    cluster.run_for(60);
    assert_eq!(cluster.map.nodes.len(), 1);
    assert_eq!(cluster.count_copies(2), [1, 1]);
}

#[test]
fn new_nodes_take_copies_from_crowded_ones() {
    let mut cluster = Cluster::start(2, 8, None);
    cluster.add_nodes(6);
    cluster.wait_until_settled();
    assert_eq!(cluster.list_node_sizes(), [2].into());
    assert_eq!(cluster.built_copy_count, 24 + 12);
}

#[test]
fn further_nodes_become_copies_unless_the_operator_sets_the_counts() {
    let mut cluster = Cluster::new(3, None, None);
    cluster.core_count = 1;
    for (added_count, expected_shard_count) in [(3, 1), (3, 2), (24, 2), (30, 2)] {
        cluster.add_nodes(added_count);
        cluster.wait_until_settled();
        assert_eq!(cluster.get_active().shard_count, expected_shard_count);
    }
    for (shards, copies, expected) in [
        (4, None, [5; 4]),
        (4, Some(1), [1; 4]),
        (4, Some(3), [3; 4]),
    ] {
        cluster.map.settings.shard_count = Some(shards);
        cluster.map.settings.copy_count = copies;
        cluster.wait_until_settled();
        assert_eq!(cluster.count_copies(1), expected);
    }
}

#[test]
fn the_automatic_shard_count_leaves_memory_for_two_layouts_and_the_vector_files() {
    for (row_nodes, file_nodes, expected) in [(0.3, 0.0, 1), (0.6, 0.0, 2), (0.6, 3.0, 6)] {
        let convert = |node_count: f64| (node_count * (4 * GIB) as f64) as u64;
        let mut cluster = Cluster::new(3, None, None);
        cluster.set_collection(1000, convert(row_nodes));
        cluster.observation.collections[0].vector_file_bytes = convert(file_nodes);
        cluster.add_nodes(18);
        cluster.wait_until_settled();
        assert_eq!(cluster.get_active().shard_count, expected);
    }
}

#[test]
fn only_one_core_nodes_divide_the_indexing() {
    for (core_count, expected) in [(1, 2), (2, 1), (8, 1)] {
        let mut cluster = Cluster::new(3, None, None);
        cluster.core_count = core_count;
        cluster.set_collection(1_000_000, GIB);
        cluster.add_nodes(24);
        cluster.run_for(300);
        assert_eq!(
            (cluster.get_active().shard_count, cluster.built_copy_count),
            (expected, 24)
        );
    }
}

#[test]
fn replicas_give_their_odd_nodes_to_different_shards() {
    let cluster = Cluster::start(8, 3, None);
    let groups = cluster.map.group_copies(cluster.get_active());
    assert!(groups.iter().all(|copies| copies.len() == 8));
}

#[test]
fn hot_shards_get_the_nodes_of_cold_ones_and_keep_them_while_idle() {
    for (node_count, copy_count, expected) in [
        (8, None, [5, 1, 1, 1]),
        (8, Some(1), [1; 4]),
        (4, None, [1; 4]),
    ] {
        let mut cluster = Cluster::start(node_count, 4, copy_count);
        cluster.search_rates = vec![7000.0, 1000.0, 1000.0, 1000.0];
        cluster.run_for(240);
        assert_eq!(cluster.count_copies(0), expected);
        let map_count = cluster.map_count;
        cluster.change_leader();
        cluster.run_for(60);
        cluster.search_rates.clear();
        cluster.run_for(300);
        assert_eq!(cluster.map_count, map_count);

        cluster.search_rates = vec![2500.0; 4];
        cluster.run_for(240);
        let even_count = copy_count.map_or(node_count / 4, |count| count as usize);
        assert_eq!(cluster.count_copies(0), [even_count; 4]);
    }
}

#[test]
fn a_small_difference_in_searches_moves_nodes_of_only_some_replicas() {
    let mut cluster = Cluster::new(12, Some(2), None);
    cluster.add_nodes(96);
    cluster.wait_until_settled();
    cluster.search_rates = vec![60_000.0, 40_000.0];
    cluster.run_for(300);
    let counts = Vec::from_iter((0..12).map(|replica| cluster.count_copies(replica)[0]));
    assert!(counts.iter().all(|count| (4..=5).contains(count)));
    assert_eq!(counts.iter().sum::<usize>(), 51);
}

#[test]
fn the_searches_of_saturated_nodes_move_nothing() {
    let mut cluster = Cluster::start(6, 2, None);
    cluster.search_rates = vec![7000.0, 3000.0];
    // The first replica rounds its share of 4.2 nodes up.
    for (busy_percent, expected) in [(100, [[3, 3]; 3]), (70, [[5, 1], [4, 2], [4, 2]])] {
        cluster.busy_percent = busy_percent;
        cluster.run_for(240);
        assert_eq!(
            [0, 1, 2].map(|replica| cluster.count_copies(replica)),
            expected
        );
    }
}

#[test]
fn a_short_burst_on_one_shard_moves_nothing() {
    let mut cluster = Cluster::start(6, 3, None);
    let map_count = cluster.map_count;
    for (hot_rate, seconds) in [(1000.0, 20), (2000.0, 10), (1000.0, 120)] {
        cluster.search_rates = vec![hot_rate, 1000.0, 1000.0];
        cluster.run_for(seconds);
    }
    assert_eq!(cluster.map_count, map_count);
}

#[test]
fn nodes_are_reassigned_in_one_replica_at_a_time() {
    let mut cluster = Cluster::start(6, 3, None);
    cluster.search_rates = vec![3000.0, 1000.0, 1000.0];
    for _ in 0..240 {
        cluster.run_for(1);
        let building_nodes = cluster.map.nodes.iter().filter(|node| {
            node.copies
                .iter()
                .any(|copy| copy.state == CopyState::Building)
        });
        let replicas: HashSet<_> = building_nodes.map(|node| node.replica).collect();
        assert!(replicas.len() <= 1, "{replicas:?} are building");
    }
    assert!((0..3).all(|replica| cluster.count_copies(replica)[0] > 2));
}

#[test]
fn uneven_searches_level_out_in_a_large_replica() {
    let mut cluster = Cluster::start(84, 28, None);
    let rates = Vec::from_iter((1..=28).map(|rank| 30_000.0 / (rank as f32).sqrt()));
    cluster.search_rates = rates.clone();
    cluster.run_for(120);
    // Clients use the copies of all replicas, or of the two that a zone outage leaves.
    for (replicas, max_ratio) in [
        (&[0, 1, 2][..], 1.25),
        (&[0, 1], 1.3),
        (&[0, 2], 1.3),
        (&[1, 2], 1.3),
    ] {
        let counts = Vec::from_iter(
            replicas
                .iter()
                .map(|&replica| cluster.count_copies(replica)),
        );
        let copy_rates = rates.iter().enumerate().map(|(shard, rate)| {
            rate / counts.iter().map(|counts| counts[shard]).sum::<usize>() as f32
        });
        let mean_rate = rates.iter().sum::<f32>() / (84 * replicas.len()) as f32;
        let peak_ratio = copy_rates.fold(0.0, f32::max) / mean_rate;
        assert!(
            peak_ratio < max_ratio,
            "{peak_ratio} on replicas {replicas:?}"
        );
    }
    assert!(
        cluster.built_copy_count < 252 * 3 / 2,
        "{}",
        cluster.built_copy_count
    );
}

#[test]
fn a_layout_that_does_not_fit_beside_the_old_one_takes_over_replica_by_replica() {
    let mut cluster = Cluster::new(3, Some(4), None);
    cluster.set_collection(10_000_000, 8 * GIB);
    cluster.add_nodes(12);
    cluster.wait_until_settled();
    cluster.map.rebalance_count += 1;
    cluster.wait_until_settled();
    assert_eq!(cluster.get_active().rebalance_count, 1);
    (0..3).for_each(|replica| assert_eq!(cluster.count_copies(replica), [1; 4]));

    cluster.map.settings.shard_count = Some(2);
    cluster.run_for(120);
    assert!(cluster.activity.as_ref().unwrap().contains("4096 MiB"));
    (0..3).for_each(|replica| assert_eq!(cluster.count_copies(replica), [1; 4]));
}

#[test]
fn growth_and_drift_each_cause_one_new_layout() {
    let mut cluster = Cluster::start(4, 4, None);
    for step in 1..=40 {
        cluster.set_collection(step * step * 1000, GIB);
        cluster.run_round();
    }
    cluster.wait_until_settled();
    assert_eq!(cluster.built_copy_count, 24);
    cluster.observation.collections[0].has_drifted = true;
    while cluster.map.next.is_none() {
        cluster.run_round();
    }
    cluster.observation.collections[0].has_drifted = false;
    cluster.run_for(600);
    assert_eq!(cluster.built_copy_count, 36);
}

#[test]
fn an_outdated_placement_is_replaced_within_a_minute() {
    let mut cluster = Cluster::start(4, 4, None);
    cluster.set_collection(100_000, GIB);
    cluster.wait_until_settled();
    cluster.observation.collections[0].has_outdated_placement = true;
    cluster.change_leader();
    cluster.run_for(61);
    assert!(cluster.map.next.is_some(), "{:?}", cluster.activity);
}

#[test]
fn many_hubs_cause_a_new_layout_and_trained_overlap_does_not() {
    let mut cluster = Cluster::start(2, 2, None);
    cluster.set_collection(100_000, GIB);
    cluster.wait_until_settled();
    let layout_id = cluster.get_active().id;
    for (rows_per_copy, is_replaced) in [(70_000, false), (80_000, true)] {
        cluster.rows_per_copy = rows_per_copy;
        cluster.run_for(120);
        assert_eq!(cluster.get_active().id != layout_id, is_replaced);
    }
}

#[test]
fn a_stuck_node_does_not_block_a_new_layout() {
    let mut cluster = Cluster::start(2, 2, None);
    cluster.nodes.get_mut("i0").unwrap().is_stuck = true;
    cluster.map.rebalance_count += 1;
    cluster.run_for(20);
    assert_eq!(cluster.get_active().rebalance_count, 1);
}

#[test]
fn a_new_layout_under_searches_occupies_few_copies_of_each_shard_at_a_time() {
    for (search_rate, expected_peak_count) in [(1000.0, 2), (0.0, 12)] {
        let mut cluster = Cluster::start(8, 2, None);
        cluster.search_rates = vec![search_rate; 2];
        cluster.run_for(5);
        cluster.map.settings.shard_count = Some(4);
        let (old_layout, mut peak_count) = (cluster.get_active().clone(), 0);
        for round in 0.. {
            assert!(round < 200, "the layout was not replaced");
            if round == 4 {
                cluster.change_leader();
            }
            cluster.run_round();
            if *cluster.get_active() != old_layout {
                break;
            }
            for copies in cluster.map.group_copies(&old_layout) {
                let building = copies.iter().filter(|&&(index, _)| {
                    let mut copies = cluster.map.nodes[index].copies.iter();
                    copies.any(|copy| copy.state == CopyState::Building)
                });
                peak_count = building.count().max(peak_count);
            }
        }
        assert_eq!(peak_count, expected_peak_count);
        (0..3).for_each(|replica| assert_eq!(cluster.count_copies(replica), [2; 4]));
        assert_eq!(cluster.built_copy_count, 48);
    }
}

#[test]
fn a_stuck_node_does_not_block_the_builds_that_wait_for_it() {
    let mut cluster = Cluster::start(2, 2, None);
    cluster.search_rates = vec![1000.0; 2];
    cluster.run_for(5);
    cluster.map.rebalance_count += 1;
    while cluster.nodes["i0"].copies.len() < 2 {
        cluster.run_round();
    }
    let copies = &mut cluster.nodes.get_mut("i0").unwrap().copies;
    copies.last_entry().unwrap().insert(Duration::MAX);
    cluster.run_for(400);
    assert_eq!(cluster.get_active().rebalance_count, 1);
}

#[test]
fn random_failures_and_requests_end_in_complete_replicas() {
    for seed in 0..40 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut cluster = Cluster::start(4, 4, None);
        cluster.set_collection(1_000_000, rng.random_range(1..=5) * GIB);
        for _ in 0..30 {
            let id = format!("i{}", rng.random_range(0..cluster.nodes.len()));
            match rng.random_range(0..8) {
                0 => cluster.set_running(&id, false),
                1 => cluster.set_running(&id, true),
                2 => cluster.add_nodes(rng.random_range(1..3)),
                3 if cluster.map.find_node(&id).is_some() => cluster.remove_node(&id),
                4 => cluster.map.settings.shard_count = Some(rng.random_range(3..9)),
                5 => cluster.map.settings.copy_count = rng.random_bool(0.5).then_some(2),
                6 => cluster.search_rates = (0..8).map(|_| rng.random_range(0.0..5e3)).collect(),
                _ => cluster.change_leader(),
            }
            cluster.run_for(rng.random_range(1..8));
        }
        cluster.add_nodes(12);
        cluster.run_for(300);
        let map_count = cluster.map_count;
        cluster.run_for(100);
        assert_eq!(
            (cluster.map_count, &cluster.activity),
            (map_count, &None),
            "seed {seed}"
        );
        for replica in 0..3 {
            assert!(!cluster.count_copies(replica).contains(&0), "seed {seed}");
        }
    }
}
