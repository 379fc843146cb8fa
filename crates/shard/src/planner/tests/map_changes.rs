//! Changes of the map that meet a failure or a lack of memory.

use super::*;

fn start_cluster(
    replica_count: u32,
    node_count: usize,
    shard_count: u32,
    memory_bytes: u64,
) -> Cluster {
    let mut cluster = Cluster::new(replica_count, Some(shard_count), Some(1));
    cluster.set_collection(10_000_000, memory_bytes);
    cluster.add_nodes(node_count);
    for (node, replica) in cluster.nodes.values_mut().zip((0..replica_count).cycle()) {
        node.replica = Some(replica);
    }
    cluster.wait_until_settled();
    cluster
}

fn run_until(cluster: &mut Cluster, condition: impl Fn(&Cluster) -> bool) {
    let deadline = cluster.now + Duration::from_secs(300);
    while !condition(cluster) {
        assert!(cluster.now < deadline, "{:?}", cluster.activity);
        cluster.run_round();
    }
}

#[test]
fn a_draining_copy_stays_if_its_replacement_dies() {
    let mut cluster = start_cluster(1, 2, 1, GIB);
    cluster.remove_node("i0");
    run_until(&mut cluster, |cluster| {
        cluster.get_node("i0").copies[0].state == CopyState::Draining
    });
    cluster.set_running("i1", false);
    cluster.run_for(30);
    assert_eq!(cluster.map.list_served_shards(cluster.get_node("i0")), [0]);
    assert_eq!(cluster.built_copy_count, 2);
    assert!(cluster.activity.is_some());
}

#[test]
fn a_leaving_node_builds_a_shard_that_no_other_node_can() {
    let mut cluster = start_cluster(1, 2, 1, GIB);
    cluster.remove_node("i0");
    cluster.wait_until_settled();
    cluster.set_running("i1", false);
    cluster.run_for(15);
    assert!(cluster.is_searchable());
    cluster.set_running("i1", true);
    cluster.wait_until_settled();
    assert_eq!(cluster.get_node("i0").copies, []);
}

#[test]
fn the_last_copy_survives_a_restart_of_its_leaving_node() {
    let mut cluster = start_cluster(1, 1, 1, GIB);
    cluster.remove_node("i0");
    cluster.run_for(10);
    let copies = &mut cluster.nodes.get_mut("i0").unwrap().copies;
    copies
        .last_entry()
        .unwrap()
        .insert(cluster.now + BUILD_TIME);
    cluster.run_for(10);
    assert!(cluster.is_searchable());
    assert_eq!(cluster.built_copy_count, 1);
}

#[test]
fn searches_do_not_switch_to_a_layout_whose_only_copy_has_stopped_reporting() {
    let mut cluster = start_cluster(1, 3, 1, GIB);
    cluster.map.settings.shard_count = Some(2);
    cluster.nodes.get_mut("i2").unwrap().is_stuck = true;
    cluster.run_for(8);
    assert_eq!(cluster.get_node("i1").copies[0].state, CopyState::Serving);
    cluster.set_running("i1", false);
    cluster.nodes.get_mut("i2").unwrap().is_stuck = false;
    cluster.run_for(4);
    assert_eq!(cluster.get_active().shard_count, 1);
    cluster.wait_until_settled();
    assert_eq!(cluster.get_active().shard_count, 2);
}

#[test]
fn a_node_that_uses_more_memory_than_estimated_gets_no_second_layout() {
    let mut cluster = start_cluster(3, 3, 1, GIB);
    cluster.used_bytes_per_copy = 9 * GIB / 4;
    cluster.map.rebalance_count += 1;
    run_until(&mut cluster, |cluster| {
        assert!(!cluster.list_node_sizes().contains(&2));
        cluster.get_active().rebalance_count == 1 && cluster.activity.is_none()
    });
    (0..3).for_each(|replica| assert_eq!(cluster.count_copies(replica), [1]));
}

#[test]
fn a_layout_whose_empty_copies_do_not_fit_leaves_the_active_one() {
    let mut cluster = start_cluster(1, 2, 2, 1 << 20);
    cluster.observation.empty_copy_bytes = GIB / 32;
    cluster.map.settings.shard_count = Some(1024);
    cluster.run_for(60);
    let node_sizes = cluster.list_node_sizes();
    assert!(node_sizes.iter().all(|&size| size <= 96), "{node_sizes:?}");
    assert_eq!(cluster.count_copies(0), [1, 1]);
    assert!(cluster.activity.unwrap().contains("32 MiB free"));
}

#[test]
fn at_most_half_of_the_replicas_drop_the_active_layout() {
    let mut cluster = start_cluster(4, 8, 2, 5 * GIB);
    cluster.map.settings.shard_count = Some(3);
    run_until(&mut cluster, |cluster| {
        let has_switched = cluster.get_active().shard_count == 3;
        let serving = (0..4).filter(|&replica| cluster.count_copies(replica) == [1, 1]);
        assert!(has_switched || serving.count() >= 2);
        has_switched
    });
}

#[test]
fn the_active_layout_is_repaired_while_the_next_one_cannot_be_completed() {
    for (next_shard_count, is_removed) in [(1, false), (1, true), (16, false), (16, true)] {
        let mut cluster = start_cluster(2, 10, 4, 4 * GIB);
        cluster.map.settings.shard_count = Some(next_shard_count);
        let active_id = cluster.get_active().id;
        for round in 0..60 {
            match round {
                20 if is_removed => cluster.remove_node("i0"),
                20 => cluster.set_running("i0", false),
                _ => cluster.run_round(),
            }
            let copies = cluster.nodes.values_mut().flat_map(|node| &mut node.copies);
            copies
                .filter(|(key, _)| key.layout != active_id)
                .for_each(|(_, ready_at)| *ready_at = Duration::MAX);
        }
        assert_eq!(cluster.count_copies(0), [1; 4]);
    }
}

#[test]
fn new_nodes_take_copies_while_the_next_layout_cannot_fit() {
    let mut cluster = start_cluster(1, 2, 4, 4 * GIB);
    cluster.map.settings.shard_count = Some(1);
    cluster.run_for(10);
    cluster.add_nodes(2);
    cluster.run_for(20);
    assert_eq!(cluster.list_node_sizes(), [1].into());
}

#[test]
fn a_collection_below_the_training_minimum_causes_no_layout() {
    for (trained_count, row_count) in [(0, 0), (1, 4)] {
        let mut cluster = start_cluster(1, 2, 2, GIB);
        let trained = &mut cluster.map.active.as_mut().unwrap().trained_collections;
        trained.first_entry().unwrap().get_mut().row_count = trained_count;
        cluster.set_collection(row_count, 0);
        cluster.run_for(30);
        assert_eq!((cluster.built_copy_count, cluster.activity), (2, None));
    }
}

#[test]
fn a_replica_too_small_for_the_active_layout_does_not_block_the_next() {
    let mut cluster = Cluster::new(3, Some(1), Some(1));
    cluster.set_collection(10_000_000, 5 * GIB / 2);
    cluster.add_nodes(3);
    cluster.nodes.get_mut("i2").unwrap().memory_limit_bytes = 2 * GIB;
    cluster.wait_until_settled();
    cluster.map.settings.shard_count = Some(4);
    run_until(&mut cluster, |cluster| {
        cluster.get_active().shard_count == 4
    });
}

#[test]
fn a_lost_shard_evicts_the_copies_of_an_incomplete_next_layout() {
    let mut cluster = start_cluster(1, 3, 2, 4 * GIB);
    cluster.map.rebalance_count += 1;
    cluster.run_for(10);
    assert_eq!(cluster.list_node_sizes(), [1].into());
    cluster.set_running("i0", false);
    cluster.run_for(15);
    assert_eq!(cluster.count_copies(0), [1, 1]);
    assert_eq!(cluster.built_copy_count, 4);
}

#[test]
fn a_lost_shard_does_not_evict_a_next_layout_that_has_all_shards() {
    let mut cluster = start_cluster(1, 2, 1, 2 * GIB);
    cluster.map.rebalance_count += 1;
    cluster.nodes.get_mut("i1").unwrap().is_stuck = true;
    cluster.run_for(10);
    cluster.set_running("i0", false);
    cluster.run_for(15);
    cluster.nodes.get_mut("i1").unwrap().is_stuck = false;
    run_until(&mut cluster, Cluster::is_searchable);
    assert_eq!(cluster.built_copy_count, 2);
}

#[test]
fn an_overestimated_attribute_index_does_not_block_a_repair() {
    let mut cluster = start_cluster(1, 2, 1, GIB);
    cluster.observation.collections[0].attribute_index_bytes = 4 * GIB;
    cluster.set_running("i0", false);
    cluster.run_for(15);
    assert_eq!(cluster.count_copies(0), [1]);
}

#[test]
fn a_next_layout_needs_room_for_the_attribute_index_up_to_the_reported_memory() {
    for (used_bytes, expected_shard_count) in [(GIB, 1), (2 * GIB, 2)] {
        let mut cluster = start_cluster(1, 3, 2, GIB);
        cluster.observation.collections[0].attribute_index_bytes = 4 * GIB;
        cluster.used_bytes_per_copy = used_bytes;
        cluster.map.settings.shard_count = Some(1);
        cluster.run_for(30);
        assert_eq!(cluster.get_active().shard_count, expected_shard_count);
    }
}

#[test]
fn an_overestimated_attribute_index_does_not_block_the_first_layout() {
    let mut cluster = Cluster::new(1, Some(1), Some(1));
    cluster.set_collection(10_000_000, GIB);
    cluster.observation.collections[0].attribute_index_bytes = 4 * GIB;
    cluster.add_nodes(1);
    cluster.wait_until_settled();
    assert_eq!(cluster.count_copies(0), [1]);
}

#[test]
fn an_outage_does_not_vacate_a_replica_too_small_for_the_next_layout() {
    let mut cluster = Cluster::new(3, Some(2), Some(1));
    cluster.set_collection(10_000_000, 5 * GIB / 2);
    cluster.add_nodes(3);
    cluster.nodes.get_mut("i2").unwrap().memory_limit_bytes = 2 * GIB;
    cluster.wait_until_settled();
    let old_id = cluster.get_active().id;
    cluster.set_running("i1", false);
    cluster.run_for(10);
    cluster.map.rebalance_count += 1;
    cluster.run_for(10);
    cluster.set_running("i1", true);
    run_until(&mut cluster, |cluster| cluster.get_active().id != old_id);
}

#[test]
fn a_repair_counts_the_attribute_index_that_the_reports_confirm() {
    // The last value is the number of copies on the survivor, which has 4 GiB.
    for (shard_count, attribute_index_gib, used_mib_per_copy, expected) in [
        (2, 8, 2250, 1),
        (4, 8, 1100, 3),
        (2, 8, 1800, 2),
        (2, 0, 2250, 2),
    ] {
        let mut cluster = start_cluster(1, 2, shard_count, GIB);
        cluster.observation.collections[0].attribute_index_bytes = attribute_index_gib * GIB;
        cluster.used_bytes_per_copy = used_mib_per_copy << 20;
        cluster.attribute_index_bytes_per_copy = cluster.used_bytes_per_copy;
        cluster.run_for(1);
        cluster.set_running("i0", false);
        cluster.run_for(90);
        assert_eq!(cluster.get_node("i1").copies.len(), expected);
    }
}

#[test]
fn resident_memory_does_not_confirm_an_overestimated_attribute_index() {
    let mut cluster = start_cluster(1, 2, 2, GIB);
    cluster.observation.collections[0].attribute_index_bytes = 8 * GIB;
    cluster.used_bytes_per_copy = 2 * GIB;
    cluster.attribute_index_bytes_per_copy = GIB / 2;
    cluster.run_for(1);
    cluster.set_running("i0", false);
    cluster.run_for(15);
    assert_eq!(cluster.get_node("i1").copies.len(), 2);
}

#[test]
fn a_spare_takes_a_lost_shard_whatever_memory_was_reported() {
    let mut cluster = start_cluster(1, 3, 2, GIB);
    cluster.observation.collections[0].attribute_index_bytes = 8 * GIB;
    cluster.used_bytes_per_copy = 4 * GIB;
    cluster.attribute_index_bytes_per_copy = 4 * GIB;
    cluster.run_for(1);
    cluster.set_running("i0", false);
    cluster.run_for(15);
    assert_eq!(cluster.count_copies(0), [1, 1]);
}

#[test]
fn index_nodes_return_to_their_zone_when_it_has_a_member_again() {
    let mut cluster = Cluster::start(4, 4, Some(1));
    let mut member = cluster.observation.log_nodes.remove(0);
    cluster.run_for(30);
    member.replica = 3;
    cluster.observation.log_nodes.push(member);
    cluster.run_for(30);
    cluster.wait_until_settled();
    for replica in 1..=3 {
        assert_eq!(cluster.count_copies(replica), [1; 4], "replica {replica}");
    }
    for node in &cluster.map.nodes {
        assert_eq!(node.zone, format!("z{}", node.replica % 3));
    }
}

#[test]
fn dead_index_nodes_of_a_removed_replica_are_forgotten() {
    let mut cluster = Cluster::start(1, 1, None);
    cluster.set_running("i0", false);
    cluster.run_for(10);
    cluster.observation.log_nodes.remove(0);
    cluster.run_for(3500);
    assert!(cluster.map.find_node("i0").is_some());
    cluster.run_for(100);
    assert_eq!(cluster.map.find_node("i0"), None);
}

#[test]
fn the_first_layout_waits_while_it_would_raise_the_memory_alarm() {
    let mut cluster = Cluster::new(3, Some(1), Some(1));
    cluster.set_collection(10_000_000, GIB);
    cluster.used_bytes_per_copy = 7 * GIB / 2;
    cluster.add_nodes(3);
    cluster.nodes.get_mut("i0").unwrap().memory_limit_bytes = 8 * GIB;
    cluster.run_for(60);
    assert_eq!(cluster.map.active, None);
    assert!(cluster.activity.as_ref().unwrap().contains("low on memory"));
    // One deleted row suspends the alarm, but only until the next upsert.
    cluster.can_reuse_memory = true;
    cluster.run_for(10);
    assert_eq!(cluster.map.active, None);
    cluster.nodes.get_mut("i1").unwrap().memory_limit_bytes = 8 * GIB;
    cluster.wait_until_settled();
}

/// Adds the replica 3 in `zone`, and checks after every round that no shard has lost a serving copy.
fn add_member_without_losing_copies(cluster: &mut Cluster, zone: &str) {
    let count_serving_copies = |cluster: &Cluster, shard: u32| -> usize {
        (0..=3)
            .map(|replica| cluster.count_copies(replica)[shard as usize])
            .sum()
    };
    let shards = 0..cluster.get_active().shard_count;
    let initial_counts = Vec::from_iter(shards.map(|shard| count_serving_copies(cluster, shard)));
    cluster.observation.log_nodes.push(Member {
        replica: 3,
        url: String::new(),
        zone: zone.into(),
    });
    for _ in 0..200 {
        cluster.run_round();
        for (shard, &expected) in (0..).zip(&initial_counts) {
            let count = count_serving_copies(cluster, shard);
            assert!(
                count >= expected,
                "shard {shard} has {count} of {expected} copies"
            );
        }
    }
}

#[test]
fn a_new_member_takes_no_index_node_that_another_replica_needs() {
    // The replicas' own zones have no node, too few for the copies, or too little memory.
    for (local_count, copy_count, memory_gib) in [(0, 1, 1), (3, 2, 1), (3, 1, 4)] {
        let mut cluster = Cluster::new(3, Some(4), Some(copy_count));
        cluster.set_collection(10_000_000, memory_gib * GIB);
        cluster.add_nodes(local_count + 3);
        for node in cluster.nodes.values_mut().skip(local_count) {
            node.zone = "z3".into();
        }
        cluster.wait_until_settled();
        add_member_without_losing_copies(&mut cluster, "z3");
        for replica in 0..3 {
            assert_eq!(cluster.count_copies(replica), [copy_count as usize; 4]);
        }
    }
}

#[test]
fn moved_index_nodes_keep_their_copies_until_the_previous_replicas_have_rebuilt_them() {
    let mut cluster = Cluster::new(3, Some(2), Some(1));
    cluster.add_nodes(6);
    for node in cluster.nodes.values_mut().skip(3) {
        node.zone = "z3".into();
    }
    cluster.wait_until_settled();
    cluster.slow_nodes = ["i0", "i1", "i2"].map(String::from).into();
    add_member_without_losing_copies(&mut cluster, "z3");
    cluster.wait_until_settled();
    (0..=3).for_each(|replica| assert_eq!(cluster.count_copies(replica), [1; 2]));
}

#[test]
fn a_change_completes_while_new_collections_cause_one_layout_after_another() {
    let changes: [fn(&mut Cluster); 4] = [
        |cluster| cluster.map.settings.shard_count = Some(3),
        |cluster| cluster.map.settings.copy_count = Some(2),
        |cluster| cluster.map.rebalance_count += 1,
        |cluster| {
            cluster.remove_node("i0");
            cluster.set_running("i0", false);
        },
    ];
    let add_collection_and_run_round = |cluster: &mut Cluster| {
        cluster.observation.collections[0].id.0.0 += 1;
        cluster.run_round();
        assert!(cluster.activity.is_some());
    };
    for apply_change in changes {
        let mut cluster = start_cluster(1, 4, 2, 1 << 20);
        for _ in 0..3 {
            add_collection_and_run_round(&mut cluster);
        }
        assert!(cluster.map.next.is_some() && cluster.is_change_complete);
        apply_change(&mut cluster);
        let is_complete = (0..200).any(|_| {
            add_collection_and_run_round(&mut cluster);
            cluster.is_change_complete
        });
        assert!(is_complete, "{:?}", cluster.activity);

        let ShardMap {
            settings,
            rebalance_count,
            ..
        } = cluster.map;
        let [shard_count, copy_count] =
            [settings.shard_count, settings.copy_count].map(|count| count.unwrap() as usize);
        assert_eq!(cluster.count_copies(0), vec![copy_count; shard_count]);
        assert_eq!(cluster.get_active().rebalance_count, rebalance_count);
        assert!(cluster.map.nodes.iter().all(|node| !node.is_leaving));
        for _ in 0..50 {
            add_collection_and_run_round(&mut cluster);
            assert!(cluster.is_change_complete);
        }
    }
}

#[test]
fn a_change_is_not_complete_when_only_the_previous_one_has_released_its_copies() {
    let mut cluster = start_cluster(1, 6, 2, 1 << 20);
    cluster.map.settings.copy_count = Some(3);
    cluster.wait_until_settled();
    cluster.run_for(30);
    for copy_count in [2, 1] {
        cluster.map.settings.copy_count = Some(copy_count);
        cluster.run_round();
    }
    run_until(&mut cluster, |cluster| cluster.is_change_complete);
    assert_eq!(cluster.count_copies(0), [1, 1]);
}
