//! Replacing a lost or stalled leader. The simulation checks that a healthy one stays.

use std::time::{Duration, Instant};

use tidegate_core::ErrorCode;
use tidegate_log::{LogFaults, RecoveryCause};

use crate::harness::*;

fn delay_messages(node: &Node, delay_ms: u64) {
    node.get_log().set_faults(LogFaults {
        peer_delay: Duration::from_millis(delay_ms),
        ..LogFaults::default()
    });
}

#[tokio::test]
async fn a_node_that_is_cut_off_refuses_writes_before_their_deadline() {
    let cluster = Cluster::start(3, |_| {}).await;
    let node = &cluster.nodes[cluster.order_by_leadership().await[1]];
    let log = node.get_log();
    node.block_peers(0..3);
    wait_until("the node to notice", || log.is_cut_off()).await;
    let write = log.propose(
        encode_write(&["refused"], &[]),
        Instant::now() + 2 * TIMEOUT,
    );
    let result = tokio::time::timeout(TIMEOUT, write).await.unwrap();
    assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);

    node.block_peers([]);
    node.upsert("kept").await;
    cluster.wait_until_converged().await;
    assert!(!log.is_cut_off() && !node.has_row("refused"));
}

#[tokio::test]
async fn writes_strong_reads_and_elections_succeed_at_round_trips_of_half_a_second() {
    let cluster = Cluster::start(3, |_| {}).await;
    cluster
        .nodes
        .iter()
        .for_each(|node| delay_messages(node, 250));
    cluster.nodes[0].upsert("a").await;
    cluster.wait_until_converged().await;
    let term = cluster.nodes[0].get_log().get_status().term;
    // Each request is sent once, and all must succeed under one leader.
    for node in cluster.nodes.iter().cycle().take(6) {
        let (log, deadline) = (node.get_log(), Instant::now() + TIMEOUT);
        let timestamp = log
            .propose(encode_write(&["a"], &[]), deadline)
            .await
            .unwrap();
        assert!(log.confirm_commit_timestamp(deadline).await.unwrap() >= timestamp);
        assert_eq!(log.get_status().term, term);
    }
    let order = cluster.order_by_leadership().await;
    cluster.nodes[order[0]].stop();
    cluster.nodes[order[1]].upsert("b").await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn writes_and_strong_reads_succeed_at_round_trips_of_one_second() {
    let cluster = Cluster::start(3, |config| config.flush_record_directory = None).await;
    // Without a flush record or a third member, the rejoin rule would not admit a node again.
    let order = cluster.order_by_leadership().await;
    cluster.nodes[order[2]].stop();
    let [first, second] = [0, 1].map(|index| &cluster.nodes[order[index]]);
    for node in [first, second] {
        delay_messages(node, 500);
    }
    // The last acknowledgement from the fast link has then expired.
    let is_slow = |node: &Node| {
        let mut round_trips = node.get_log().get_status().round_trips.into_values();
        round_trips.any(|round_trip| round_trip >= Duration::from_secs(1))
    };
    wait_until("slow round trips", || is_slow(first) && is_slow(second)).await;
    let timestamp = first.upsert("a").await;
    let log = second.get_log();
    let confirmed = log.confirm_commit_timestamp(Instant::now() + TIMEOUT).await;
    assert!(confirmed.unwrap() >= timestamp);
}

fn set_is_disk_stalled(node: &Node, is_disk_stalled: bool) {
    node.get_log().set_faults(LogFaults {
        is_disk_stalled,
        ..LogFaults::default()
    });
}

fn is_disk_stalled(node: &Node) -> bool {
    node.get_log().get_status().recovery_cause == Some(RecoveryCause::DiskStalled)
}

#[tokio::test]
async fn a_leader_with_a_stalled_disk_reports_it_and_hands_over() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let (stalled, follower) = (&cluster.nodes[order[0]], &cluster.nodes[order[1]]);
    let (replica, log) = (stalled.config.member.replica, follower.get_log());
    set_is_disk_stalled(stalled, true);
    wait_until("the stall", || is_disk_stalled(stalled)).await;
    assert!(!stalled.get_log().get_status().is_voter);
    wait_until("another leader, which knows of the stall", || {
        let mut peers = log.get_peer_reports().into_iter();
        log.get_leader().is_some_and(|leader| leader != replica)
            && peers.any(|peer| peer.member.replica == replica && !peer.is_voter)
    })
    .await;
    // The node takes no further entries into its memory, and lets no request wait.
    wait_until("the refusal of requests", || stalled.get_log().is_cut_off()).await;
    follower.upsert("a").await;
    assert!(!stalled.has_row("a"));

    set_is_disk_stalled(stalled, false);
    cluster.wait_until_converged().await;
    assert!(stalled.has_row("a"));
}

#[tokio::test]
async fn a_majority_whose_disks_stall_together_resumes_without_the_other_member() {
    let cluster = Cluster::start(3, |config| config.flush_record_directory = None).await;
    let order = cluster.order_by_leadership().await;
    cluster.nodes[order[2]].stop();
    let nodes = [0, 1].map(|index| &cluster.nodes[order[index]]);
    nodes
        .iter()
        .for_each(|node| set_is_disk_stalled(node, true));
    wait_until("a stall", || nodes.into_iter().any(is_disk_stalled)).await;
    nodes
        .iter()
        .for_each(|node| set_is_disk_stalled(node, false));
    nodes[1].upsert("a").await;
    cluster.wait_until_converged().await;
}
