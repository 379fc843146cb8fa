//! Replacing a lost or slow leader, and keeping a healthy one.

use std::time::{Duration, Instant};

use tidegate_core::ErrorCode;
use tidegate_log::LogFaults;

use crate::harness::*;

fn delay_messages(node: &Node, delay_ms: u64) {
    node.get_log().set_faults(LogFaults {
        peer_delay: Duration::from_millis(delay_ms),
        ..LogFaults::default()
    });
}

async fn assert_term_is_stable(node: &Node) {
    let term = node.get_log().get_status().term;
    let end = Instant::now() + 2 * OBSERVATION_PERIOD;
    while Instant::now() < end {
        node.upsert("a").await;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert_eq!(node.get_log().get_status().term, term);
}

#[tokio::test]
async fn a_minority_that_does_not_hear_the_leader_cannot_depose_it() {
    let cluster = Cluster::start(5, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    for &index in &order[1..3] {
        cluster.nodes[index].block_peers([order[0]]);
    }
    assert_term_is_stable(&cluster.nodes[order[0]]).await;
    assert!(!cluster.nodes[order[1]].get_log().is_cut_off());
}

#[tokio::test]
async fn a_leader_on_a_slow_link_hands_over() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    // Well within the lease, so only the comparison with its peers reveals it.
    delay_messages(&cluster.nodes[order[0]], 60);
    let log = cluster.nodes[order[1]].get_log();
    let is_replaced = || {
        log.get_leader()
            .is_some_and(|leader| leader as usize != order[0])
    };
    wait_until("another leader", is_replaced).await;
    assert_term_is_stable(&cluster.nodes[order[1]]).await;
}

#[tokio::test]
async fn the_leader_stays_when_all_links_are_slow() {
    let cluster = Cluster::start(3, |_| {}).await;
    cluster
        .nodes
        .iter()
        .for_each(|node| delay_messages(node, 60));
    cluster.nodes[0].upsert("a").await;
    assert_term_is_stable(&cluster.nodes[0]).await;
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
