//! Empty and old disks in a cluster whose log begins with a smaller membership.

use std::time::{Duration, Instant};

use tidegate_core::ErrorCode;
use tidegate_log::{NodeReport, Resource};

use crate::harness::*;
use crate::membership::list_replicas;

/// Saves the directories of the running founders, adds the other nodes and writes the row `late`.
pub async fn grow_cluster(cluster: &Cluster, founder_count: usize) {
    let (founders, added) = cluster.nodes.split_at(founder_count);
    founders.iter().for_each(Node::stop);
    founders.iter().for_each(Node::save_directory);
    cluster.nodes.iter().for_each(Node::start);
    for node in added {
        founders[0].add_member(node).await;
    }
    founders[0].upsert("late").await;
    cluster.wait_until_converged().await;
    // A later entry stores the commit position of the membership on every node.
    founders[0].upsert("last").await;
    cluster.wait_until_converged().await;
}

/// Returns a grown cluster whose emptied founder has received only entries from before the growth.
async fn interrupt_refill_of_founder() -> Cluster {
    let cluster = Cluster::start_first_alone(3).await;
    let founder = &cluster.nodes[0];
    for batch in 0..8 {
        let ids = Vec::from_iter((0..2000).map(|row| format!("{batch}-{row}")));
        founder.commit(encode_write(&ids, &[])).await;
    }
    grow_cluster(&cluster, 1).await;
    founder.stop();
    founder.erase_directory();
    founder.start();
    founder.delay_log_delivery(Duration::from_millis(500));
    wait_until("a prefix", || founder.get_log().get_status().log_bytes > 0).await;
    founder.block_peers(1..3);
    cluster
}

/// Returns a cluster of two voters. Its founder leads, and has a saved directory from its time alone.
async fn grow_sole_voter() -> Cluster {
    let cluster = Cluster::start_first_alone(2).await;
    let founder = &cluster.nodes[0];
    // The founder has stored that it is the only voter.
    founder.upsert("first").await;
    let marker_path = founder.config.directory.join("sole-voter");
    wait_until("the marker", || marker_path.exists()).await;
    grow_cluster(&cluster, 1).await;
    while cluster.order_by_leadership().await[0] != 0 {
        cluster.nodes[1].get_log().hand_over_leadership().await;
    }
    cluster
}

/// See `journal/bugs/rolled-back-founder-of-two-waits.md`.
#[tokio::test]
#[should_panic(expected = "the founder accepts no write")]
async fn a_rolled_back_founder_does_not_wait_for_an_uncommitted_entry_after_the_growth() {
    let cluster = grow_sole_voter().await;
    let founder = &cluster.nodes[0];
    // The entry must reach the founder's disk, so the founder must keep leading.
    cluster.nodes[1].delay_log_delivery(TIMEOUT);
    assert!(founder.try_upsert("uncommitted").await.is_err());
    cluster.nodes.iter().for_each(Node::stop);
    founder.roll_back_directory();
    cluster.nodes.iter().for_each(Node::start);
    tokio::time::sleep(4 * OBSERVATION_PERIOD).await;
    let result = founder.try_upsert("after").await;
    result.expect("the founder accepts no write");
}

#[tokio::test]
async fn a_rolled_back_founder_does_not_revive_the_voter_that_it_has_removed() {
    let cluster = grow_sole_voter().await;
    let (founder, peer) = (&cluster.nodes[0], &cluster.nodes[1]);
    // The peer receives neither its removal nor the write.
    peer.delay_log_delivery(TIMEOUT);
    let log = founder.get_log();
    complete_removal(|| log.remove_member(1)).await;
    peer.stop();
    founder.upsert("alone").await;
    founder.stop();
    founder.roll_back_directory();
    founder.start();
    peer.start();
    tokio::time::sleep(4 * OBSERVATION_PERIOD).await;
    founder.assert_upsert_is_refused("refused").await;
    peer.assert_upsert_is_refused("refused").await;
}

#[tokio::test]
async fn a_refilling_founder_does_not_elect_itself() {
    let cluster = interrupt_refill_of_founder().await;
    let founder = &cluster.nodes[0];
    // The founder may still forward this write to its unreachable leader.
    assert!(founder.try_upsert("alone").await.is_err());
    wait_until("no leader", || founder.get_log().get_leader().is_none()).await;
    founder.assert_upsert_is_refused("alone").await;
    founder.block_peers([]);
    cluster.wait_until_converged().await;
    assert!(founder.has_row("late"));
}

#[tokio::test]
async fn a_founder_that_reboots_during_its_refill_does_not_elect_itself() {
    let mut cluster = interrupt_refill_of_founder().await;
    cluster.nodes.iter().for_each(Node::stop);
    for seed_urls in [Vec::new(), cluster.list_urls()] {
        let founder = &mut cluster.nodes[0];
        founder.stop();
        founder.erase_flush_record();
        founder.config.seed_urls = seed_urls;
        founder.start();
        founder.assert_upsert_is_refused("alone").await;
    }
    cluster.nodes[1..].iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    assert!(cluster.nodes[0].has_row("late"));
}

#[tokio::test]
async fn founders_with_disks_from_before_the_growth_wait_for_their_seeds() {
    let cluster = Cluster::start_first_alone(3).await;
    grow_cluster(&cluster, 1).await;
    for (cluster, founder_count) in [(cluster, 1), (grow_from_two_to_five().await, 2)] {
        let (founders, added) = cluster.nodes.split_at(founder_count);
        cluster.nodes.iter().for_each(Node::stop);
        founders.iter().for_each(Node::roll_back_directory);
        founders.iter().for_each(Node::erase_flush_record);
        founders.iter().for_each(Node::start);
        founders[0].assert_upsert_is_refused("alone").await;
        founders[0].wait_for_cause_text(&added[0].get_url()).await;
        added.iter().for_each(Node::start);
        cluster.wait_until_converged().await;
        assert!(founders[0].has_row("late"));
    }
}

async fn found_with_two_of_five(seed_count: usize) -> Cluster {
    let cluster = Cluster::create(5, |config| config.seed_urls.truncate(seed_count)).await;
    cluster.nodes[..seed_count].iter().for_each(Node::start);
    let urls = cluster.list_urls()[..2].to_vec();
    cluster.nodes[0]
        .get_log()
        .found_cluster(urls)
        .await
        .unwrap();
    cluster.nodes[2..].iter().for_each(Node::stop);
    cluster.nodes[0].commit(encode_create_collection()).await;
    cluster
}

pub async fn grow_from_two_to_five() -> Cluster {
    let cluster = found_with_two_of_five(5).await;
    grow_cluster(&cluster, 2).await;
    cluster
}

#[tokio::test]
async fn an_intact_majority_stops_the_revived_founders() {
    assert_majority_stops_revived_founders(false).await;
}

#[tokio::test]
async fn a_rebooted_majority_stops_the_revived_founders() {
    assert_majority_stops_revived_founders(true).await;
}

async fn assert_majority_stops_revived_founders(is_rebooted: bool) {
    let mut cluster = grow_from_two_to_five().await;
    cluster.nodes.iter().for_each(Node::stop);
    for founder in &mut cluster.nodes[..2] {
        founder.config.seed_urls.truncate(2);
        founder.roll_back_directory();
        // The record would show the rollback, and the founders would wait.
        founder.erase_flush_record();
    }
    let (founders, added) = cluster.nodes.split_at(2);
    // Each election raises the founders' term, which must pass that of the majority.
    for _ in 0..4 {
        founders.iter().for_each(Node::stop);
        founders.iter().for_each(Node::start);
        founders[0].upsert("forked").await;
    }
    if is_rebooted {
        added.iter().for_each(Node::erase_flush_record);
    }
    added.iter().for_each(Node::start);
    for founder in founders {
        founder.wait_for_cause_text("move the directory away").await;
    }
    founders.iter().for_each(Node::stop);
    founders.iter().for_each(Node::erase_directory);
    founders.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    assert!(founders[0].has_row("late"));
}

pub async fn assert_seeds_prevent_addition(member: &Node, added: &Node) {
    let replicas = list_replicas(member);
    let log = member.get_log();
    let error = repeat_change(|| log.add_member(added.get_url()))
        .await
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    assert!(error.message.contains("--seeds"), "{error}");
    assert_eq!(list_replicas(member), replicas);
}

#[tokio::test]
async fn a_node_without_seeds_cannot_grow() {
    let cluster = Cluster::start_first_alone(2).await;
    cluster.nodes[1].start();
    assert_seeds_prevent_addition(&cluster.nodes[0], &cluster.nodes[1]).await;
}

#[tokio::test]
async fn a_cluster_cannot_grow_until_its_seeds_are_half_of_the_voters() {
    let cluster = found_with_two_of_five(2).await;
    let nodes = &cluster.nodes;
    nodes[2..].iter().for_each(Node::start);
    nodes[0].add_member(&nodes[2]).await;
    wait_until("three members", || list_replicas(&nodes[0]).len() == 3).await;
    assert_seeds_prevent_addition(&nodes[0], &nodes[3]).await;
}

#[tokio::test]
async fn three_founders_of_six_voters_do_not_recover_from_old_disks() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    for replica in 3..5 {
        cluster.add_node(replica).await;
    }
    grow_cluster(&cluster, 3).await;
    cluster.add_node(5).await.start();
    assert_seeds_prevent_addition(&cluster.nodes[0], &cluster.nodes[5]).await;
    cluster.nodes[0].stop();
    cluster.nodes[0].config.seed_urls = cluster.list_urls();
    cluster.nodes[0].start();
    cluster.nodes[0].upsert("restarted").await;
    cluster.nodes[0].add_member(&cluster.nodes[5]).await;
    cluster.wait_until_converged().await;

    let (founders, added) = cluster.nodes.split_at(3);
    cluster.nodes.iter().for_each(Node::stop);
    founders.iter().for_each(Node::roll_back_directory);
    founders.iter().for_each(Node::erase_flush_record);
    founders.iter().for_each(Node::start);
    founders[1].assert_upsert_is_refused("alone").await;
    founders[1].wait_for_cause_text(&added[0].get_url()).await;
    added.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    assert!(founders[1].has_row("late"));
}

#[tokio::test]
async fn a_member_with_peers_does_not_start_without_seeds() {
    let mut cluster = Cluster::start(2, |_| {}).await;
    let node = &mut cluster.nodes[0];
    node.get_log().shutdown().await;
    node.stop();
    node.config.seed_urls.clear();
    let error = node.try_start().unwrap_err();
    assert!(error.to_string().contains("--seeds"), "{error}");
}

#[tokio::test]
async fn a_single_node_grows_after_its_url_has_changed() {
    let mut cluster = Cluster::start_first_alone(2).await;
    cluster.nodes[0].stop();
    let moved_url = cluster.add_node(0).await.get_url();
    cluster.nodes[2].config.seed_urls = vec![cluster.nodes[1].get_url()];
    cluster.nodes[1].config.seed_urls = vec![moved_url.clone()];
    let [original, added, moved] = [0, 1, 2].map(|index| &cluster.nodes[index]);
    std::fs::rename(&original.directory, &moved.directory).unwrap();
    moved.start();
    added.start();
    moved.add_member(added).await;
    cluster.wait_until_converged().await;
    assert_eq!(added.get_log().list_members()[0].url, moved_url);
}

#[tokio::test]
async fn a_founder_that_returns_to_its_machine_from_before_the_growth_waits_for_its_seeds() {
    let cluster = Cluster::start_first_alone(3).await;
    let founder = &cluster.nodes[0];
    let record_directory = founder.config.flush_record_directory.as_ref().unwrap();
    let saved_directory = record_directory.with_extension("saved-memory");
    founder.stop();
    std::fs::rename(record_directory, &saved_directory).unwrap();
    grow_cluster(&cluster, 1).await;
    cluster.nodes.iter().for_each(Node::stop);
    founder.roll_back_directory();
    founder.erase_flush_record();
    std::fs::rename(&saved_directory, record_directory).unwrap();
    founder.start();
    let added = &cluster.nodes[1..];
    founder.assert_upsert_is_refused("alone").await;
    founder.wait_for_cause_text(&added[0].get_url()).await;
    added.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    assert!(founder.has_row("late"));
}

#[tokio::test]
async fn a_lagging_member_takes_no_state_from_an_undetected_fork() {
    // Only the founder is in the zone of this node, so it is the preferred source.
    const LAGGING: usize = 3;
    const OTHERS: [usize; 3] = [1, 2, 4];
    let mut cluster = Cluster::start_first_alone(5).await;
    grow_cluster(&cluster, 1).await;
    cluster.nodes[0].stop();
    cluster.nodes[0].config.seed_urls.clear();
    let nodes = &cluster.nodes;
    nodes[1..].iter().for_each(|node| node.block_peers([0]));
    nodes[0].roll_back_directory();
    nodes[0].erase_flush_record();
    nodes[0].start();
    // This blocks the runtime, so the founder accepts no connection before it leads.
    let deadline = Instant::now() + TIMEOUT;
    while nodes[0].get_log().get_leader().is_none() {
        assert!(Instant::now() < deadline, "the founder did not lead");
        std::thread::sleep(Duration::from_millis(5));
    }
    nodes[0].upsert("fork").await;

    // A node without space follows its leader, and so reports no fork, but does not catch up.
    let lagging_log = nodes[LAGGING].get_log();
    lagging_log.set_local_report(NodeReport {
        is_space_exhausted: true,
        space_alarm: Some(Resource::Disk),
        ..NodeReport::default()
    });
    lagging_log.hand_over_leadership().await;
    for index in OTHERS {
        let timestamp = nodes[index].upsert("real").await;
        let Running { log, store } = nodes[index].get_running().unwrap();
        wait_until("the write", || store.get_applied_timestamp() >= timestamp).await;
        log.purge_files(Duration::ZERO).await.unwrap();
    }
    // The requests that the node has sent during the election must expire.
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    nodes[LAGGING].block_peers([]);
    // The leader cannot relay the reports of the fork, so the node needs time to receive one itself.
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    lagging_log.set_local_report(NodeReport::default());

    let is_damaged = || nodes[LAGGING].has_row("fork") || lagging_log.is_log_forked();
    wait_until("the catch-up", || {
        nodes[LAGGING].has_row("real") || is_damaged()
    })
    .await;
    assert!(!is_damaged());
}
