//! Failed writes and state transfers leave nothing behind that blocks later ones.

use std::fs;
use std::time::{Duration, Instant};

use tidegate_core::ErrorCode;
use tidegate_log::{NodeReport, Resource};

use crate::checksums::{list_nodes, truncate_logs};
use crate::harness::*;

#[tokio::test]
async fn writes_commit_after_many_have_expired_in_the_queue() {
    let cluster = Cluster::start(3, |_| {}).await;
    // Small and bulk commands have a capacity of 6 MiB each.
    for (row_count, write_count) in [(400, 80), (4000, 8)] {
        let ids = Vec::from_iter((0..row_count).map(|index| index.to_string()));
        let command = encode_write(&ids, &[]);
        for node in &cluster.nodes {
            for _ in 0..write_count {
                let result = node.get_log().submit(command.clone(), Instant::now()).await;
                assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);
            }
            node.commit(command.clone()).await;
        }
    }
}

#[tokio::test]
async fn a_replica_without_space_removes_its_partial_download() {
    let cluster = Cluster::start(3, |_| {}).await;
    let [leader, follower, receiver] = list_nodes(&cluster).await;
    receiver.stop();
    truncate_logs([leader, follower]).await;
    let download = receiver.config.directory.join("download");
    fs::create_dir(&download).unwrap();
    fs::write(download.join("partial.rows"), "rows").unwrap();
    for node in [leader, follower] {
        node.block_peers([receiver.config.member.replica as usize]);
    }
    receiver.start();
    receiver.get_log().set_local_report(NodeReport {
        is_space_exhausted: true,
        ..NodeReport::default()
    });
    for node in [leader, follower] {
        node.block_peers([]);
    }
    wait_until("the download's removal", || !download.exists()).await;
    receiver.get_log().set_local_report(NodeReport::default());
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn a_leader_without_a_quorum_purges_its_committed_entries() {
    let cluster = Cluster::start(3, |_| {}).await;
    let leader = loop {
        let [leader, ..] = list_nodes(&cluster).await;
        leader.block_peers(0..3);
        if leader.try_upsert("uncommitted").await.unwrap_err().code == ErrorCode::OutcomeUnknown {
            break leader.get_log();
        }
        leader.block_peers([]);
    };
    let purge = tokio::time::timeout(2 * OBSERVATION_PERIOD, leader.purge_files(Duration::ZERO));
    purge
        .await
        .expect("the purge waits for the uncommitted entry")
        .unwrap();
}

#[tokio::test]
async fn a_purge_that_a_leader_has_postponed_ends_after_a_handover() {
    let cluster = Cluster::start(3, |_| {}).await;
    let [leader, _, delayed] = list_nodes(&cluster).await;
    // The entries for this node stay in flight, and its alarm lets a purge pass its position.
    delayed.delay_log_delivery(TIMEOUT);
    delayed.get_log().set_local_report(NodeReport {
        space_alarm: Some(Resource::Disk),
        ..NodeReport::default()
    });
    leader.upsert("a").await;
    let log = leader.get_log();
    let hand_over = async {
        tokio::time::sleep(OBSERVATION_PERIOD).await;
        log.hand_over_leadership().await;
        delayed.stop();
    };
    let (result, ()) = tokio::join!(log.purge_files(Duration::ZERO), hand_over);
    result.unwrap();
}

#[tokio::test]
async fn a_follower_that_reaches_only_the_leader_learns_the_free_memory_of_all_voters() {
    let cluster = Cluster::start(5, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let follower = &cluster.nodes[order[1]];
    let log = follower.get_log();
    wait_until("cluster version 3", || {
        log.get_cluster_version() >= tidegate_core::ClusterVersion::V3
    })
    .await;
    log.set_free_memory_bytes(Some(0));
    for (free_bytes, has_shortage) in [(100, false), (99, true)] {
        for &index in &order[2..] {
            cluster.nodes[index]
                .get_log()
                .set_free_memory_bytes(Some(free_bytes));
        }
        // The follower must keep its link to the leader if that changes.
        let deadline = std::time::Instant::now() + TIMEOUT;
        let shortage = loop {
            let leader = cluster.nodes[order[0]].get_log().get_leader();
            follower.block_peers((0..5).filter(|&index| Some(index as u32) != leader));
            let now = std::time::Instant::now();
            match log
                .find_memory_shortage(100, now + 2 * OBSERVATION_PERIOD)
                .await
            {
                Ok(shortage) => break shortage,
                Err(error) => assert!(now < deadline, "{error}"),
            }
        };
        assert_eq!(shortage.is_some(), has_shortage);
    }
}
