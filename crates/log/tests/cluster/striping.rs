//! Replication of large entries through the followers of a zone.

use std::time::{Duration, Instant};

use bytes::Bytes;
use tidegate_log::{ClusterSecret, LogFaults};

use crate::harness::*;

async fn start_one_zone() -> (Cluster, Vec<usize>) {
    let cluster = Cluster::start(5, |config| {
        config.member.zone = "one".into();
        config.cluster_secret = Some(ClusterSecret::new("0123456789abcdef").unwrap());
    })
    .await;
    let order = cluster.order_by_leadership().await;
    (cluster, order)
}

/// Returns a write of about 500 KB whose ids start with `prefix`.
fn encode_large_write(prefix: &str) -> Bytes {
    encode_write(
        &Vec::from_iter((0..2000).map(|row| format!("{prefix}-{row}"))),
        &[],
    )
}

#[tokio::test]
async fn every_node_sends_about_one_copy_of_a_large_entry() {
    let (cluster, order) = start_one_zone().await;
    let command = encode_large_write("a");
    let list_sent_bytes = || {
        Vec::from_iter(
            cluster
                .nodes
                .iter()
                .map(|node| node.get_log().get_status().sent_bytes),
        )
    };
    let deadline = Instant::now() + TIMEOUT;
    // The connections between the followers open shortly after the start.
    loop {
        let initial_bytes = list_sent_bytes();
        cluster.nodes[order[0]].commit(command.clone()).await;
        cluster.wait_until_converged().await;
        let sent_bytes = list_sent_bytes().into_iter().zip(initial_bytes);
        let copies = Vec::from_iter(
            sent_bytes.map(|(end, start)| (end - start) as f64 / command.len() as f64),
        );
        if copies.iter().all(|count| (0.7..1.1).contains(count)) {
            return;
        }
        assert!(
            Instant::now() < deadline,
            "copies sent by each node: {copies:?}"
        );
    }
}

#[tokio::test]
async fn a_slow_unreachable_or_stopped_relay_holds_up_no_other_follower() {
    let (cluster, order) = start_one_zone().await;
    let relay = &cluster.nodes[order[1]];
    let commit_on_others = async |prefix: &str| {
        cluster.nodes[order[0]]
            .commit(encode_large_write(prefix))
            .await;
        let has_row = |&index: &usize| cluster.nodes[index].has_row(&format!("{prefix}-1999"));
        wait_until("the other followers", || order[2..].iter().all(has_row)).await;
    };
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    // The relay still answers the leader, so only the late fragments reveal the fault.
    relay.block_peers(order[2..].iter().copied());
    commit_on_others("unreachable").await;
    relay.get_log().set_faults(LogFaults {
        log_delivery_delay: Duration::from_secs(3600),
        ..LogFaults::default()
    });
    commit_on_others("slow").await;
    assert!(!relay.has_row("slow-0"));
    relay.stop();
    commit_on_others("stopped").await;

    for round in 0..16 {
        commit_on_others(&round.to_string()).await;
    }
    relay.start();
    cluster.wait_until_converged().await;
}
