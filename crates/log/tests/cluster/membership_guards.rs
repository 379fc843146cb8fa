//! Membership changes that are refused or abandoned.

use std::time::Duration;

use tidegate_core::ErrorCode;
use tidegate_log::{LogFaults, NodeReport, Resource};

use crate::harness::*;
use crate::membership::list_replicas;

#[tokio::test]
async fn a_replica_number_is_reused_only_after_its_removal() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(2).await.start();
    let [member, original, successor] = [0, 2, 3].map(|index| &cluster.nodes[index]);
    original.stop();
    let log = member.get_log();
    let result = repeat_change(|| log.replace_member(2, successor.get_url())).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
    assert_eq!(log.list_members()[2].url, original.get_url());
}

#[tokio::test]
async fn a_voter_cannot_replace_another() {
    let cluster = Cluster::start(3, |_| {}).await;
    let log = cluster.nodes[0].get_log();
    let result = repeat_change(|| log.replace_member(2, cluster.nodes[1].get_url())).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
}

#[tokio::test]
async fn a_replacement_whose_caller_leaves_during_the_catch_up_removes_no_member() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await.start();
    let (member, added) = (&cluster.nodes[0], &cluster.nodes[3]);
    added.delay_log_delivery(Duration::from_millis(500));
    let log = member.get_log();
    tokio::select! {
        biased;
        () = wait_until("a learner", || list_replicas(member).contains(&3)) => {}
        result = repeat_change(|| log.replace_member(1, added.get_url())) => panic!("{result:?}"),
    }
    member.upsert("a").await;
    added.delay_log_delivery(Duration::ZERO);
    wait_until("the catch-up", || added.has_row("a")).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(list_replicas(member), [0, 1, 2, 3]);
}

#[tokio::test]
async fn a_replica_without_space_does_not_count_toward_the_remaining_quorum() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let log = cluster.nodes[order[0]].get_log();
    cluster.nodes[order[1]]
        .get_log()
        .set_local_report(NodeReport {
            space_alarm: Some(Resource::Disk),
            is_space_exhausted: true,
            ..NodeReport::default()
        });
    let has_alarm = || {
        log.get_peer_reports()
            .iter()
            .any(|peer| peer.report.space_alarm.is_some())
    };
    wait_until("the alarm", has_alarm).await;
    let result = repeat_change(|| log.remove_member(order[2] as u32)).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::FailedPrecondition);
}

#[tokio::test]
async fn a_leader_appends_no_write_after_its_removal() {
    let cluster = Cluster::start(3, |_| {}).await;
    let index = cluster.order_by_leadership().await[0];
    let (leader, replica) = (&cluster.nodes[index], index as u32);
    cluster
        .nodes
        .iter()
        .for_each(|node| node.delay_log_delivery(Duration::from_millis(300)));
    let log = leader.get_log();
    let term = log.get_status().term;
    let write_after_removal = async {
        wait_until("the final entry", || {
            !list_replicas(leader).contains(&replica)
        })
        .await;
        leader.try_upsert("a").await
    };
    let removal = async {
        // A repetition fails if the first attempt has completed the change.
        let _ = repeat_change(|| log.remove_member(replica)).await;
        std::future::pending().await
    };
    tokio::select! {
        result = write_after_removal => assert!(result.is_err() || log.get_status().term > term),
        () = removal => {}
    }
}

/// A node that installs a checkpoint also sends reports and answers no heartbeat.
#[tokio::test]
async fn an_addition_waits_for_a_node_that_reports_without_answering_heartbeats() {
    const UNANSWERED_DURATION: Duration = Duration::from_secs(16);
    let cluster = Cluster::start_first_alone(2).await;
    let [leader, added] = [0, 1].map(|index| &cluster.nodes[index]);
    leader.stop();
    cluster.nodes.iter().for_each(Node::start);
    added.delay_log_delivery(OBSERVATION_PERIOD);
    leader.upsert("a").await;
    let hold_heartbeats = async {
        wait_until("a leader", || added.get_log().get_leader().is_some()).await;
        added.wait_for_cause_text("catching up").await;
        tokio::time::sleep(OBSERVATION_PERIOD / 2).await;
        added.get_log().set_faults(LogFaults {
            blocked_inbound: [0].into(),
            ..LogFaults::default()
        });
        tokio::time::sleep(UNANSWERED_DURATION).await;
        added.block_peers([]);
    };
    let log = leader.get_log();
    tokio::join!(log.add_member(added.get_url()), hold_heartbeats)
        .0
        .unwrap();
}
