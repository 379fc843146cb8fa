//! Restarts while a member is down or the membership is changing, and forced recoveries.

use std::collections::BTreeSet;
use std::time::Duration;

use tidegate_core::ErrorCode;
use tidegate_log::LogFaults;

use crate::epochs::BRANCH_CONFLICT_TEXT;
use crate::harness::*;
use crate::lost_logs::EMPTIED_MAJORITY_TEXT;
use crate::membership::list_replicas;
use crate::recovery::{commit_on_two_of_three_and_stop, limit_retention, write_past_retention};

pub const DIVERGED_TEXT: &str = "move the directory away";

/// Returns three nodes that have had time to confirm each other's flush records.
async fn start_confirmed_cluster() -> Cluster {
    let cluster = Cluster::start(3, |_| {}).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    cluster
}

/// Stops all nodes when only `leader` has the final entry of the removal of `removed`.
async fn interrupt_removal(cluster: &Cluster, leader: &Node, removed: &Node) {
    for node in cluster
        .nodes
        .iter()
        .filter(|node| node.get_running().is_some())
    {
        node.delay_log_delivery(Duration::from_millis(300));
    }
    let (log, replica) = (leader.get_log(), removed.config.member.replica);
    tokio::select! {
        () = wait_until("the final entry", || !list_replicas(leader).contains(&replica)) => {}
        _ = repeat_change(|| log.remove_member(replica)) => {}
    }
    drop(log);
    cluster.nodes.iter().for_each(Node::stop);
}

#[tokio::test]
async fn a_restart_during_the_removal_of_the_leader_recovers() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let leader = &cluster.nodes[order[0]];
    interrupt_removal(&cluster, leader, leader).await;
    cluster.nodes.iter().for_each(Node::erase_flush_record);
    cluster.nodes.iter().for_each(Node::start);
    cluster.nodes[order[1]].upsert("a").await;
}

#[tokio::test]
async fn a_restart_during_the_removal_of_a_stopped_member_recovers() {
    let cluster = start_confirmed_cluster().await;
    let order = cluster.order_by_leadership().await;
    let [leader, follower, removed] = [0, 1, 2].map(|rank| &cluster.nodes[order[rank]]);
    removed.stop();
    interrupt_removal(&cluster, leader, removed).await;
    leader.start();
    follower.start();
    follower.upsert("a").await;
}

#[tokio::test]
async fn a_node_that_is_catching_up_confirms_the_flush_record_of_a_peer() {
    let cluster = start_confirmed_cluster().await;
    let [restarted, laggard, stopped] = [0, 1, 2].map(|index| &cluster.nodes[index]);
    laggard.stop();
    restarted.upsert("a").await;
    laggard.start();
    laggard.delay_log_delivery(TIMEOUT);
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    stopped.stop();
    restarted.stop();
    laggard.delay_log_delivery(Duration::ZERO);
    restarted.start();
    restarted.upsert("b").await;
}

#[tokio::test]
async fn a_restart_keeps_the_confirmation_of_a_stopped_member() {
    let cluster = start_confirmed_cluster().await;
    let nodes = &cluster.nodes;
    nodes[1].stop();
    nodes[0].stop();
    nodes[0].start();
    nodes[0].upsert("a").await;
    nodes[2].stop();
    nodes[1].start();
    nodes[1].upsert("b").await;
}

#[tokio::test]
async fn an_uncommitted_entry_of_a_stopped_member_does_not_fence_intact_nodes() {
    let cluster = start_confirmed_cluster().await;
    let order = cluster.order_by_leadership().await;
    let [leader, followers @ ..] = [0, 1, 2].map(|rank| &cluster.nodes[order[rank]]);
    followers
        .iter()
        .for_each(|node| node.delay_log_delivery(TIMEOUT));
    assert!(leader.try_upsert("uncommitted").await.is_err());
    cluster.nodes.iter().for_each(Node::stop);
    cluster.nodes.iter().for_each(Node::start);
    let has_fence = |node: &&Node| {
        let cause = node.get_log().get_status().recovery_cause;
        cause.is_none_or(|cause| cause == tidegate_log::RecoveryCause::CatchingUp)
    };
    wait_until("the fences", || followers.iter().all(has_fence)).await;
    leader.stop();
    followers[0].upsert("a").await;
}

/// Returns the epoch that `node` starts without `missing`.
pub async fn proceed_without(node: &Node, missing: &Node) -> u32 {
    let replica = missing.config.member.replica;
    node.wait_for_cause_text(&format!("an answer from r{replica};"))
        .await;
    let log = node.get_log();
    log.proceed_without(BTreeSet::from([replica]))
        .await
        .unwrap()
}

#[tokio::test]
async fn a_voter_that_has_not_restarted_recovers_an_emptied_majority() {
    let cluster = Cluster::start(3, |_| {}).await;
    let (survivor, emptied) = cluster.nodes.split_first().unwrap();
    survivor.upsert("kept").await;
    cluster.wait_until_converged().await;
    emptied.iter().for_each(Node::stop);
    emptied.iter().for_each(Node::erase_directory);
    let log = survivor.get_log();
    wait_until("no leader", || log.get_leader().is_none()).await;
    emptied.iter().for_each(Node::start);
    for node in emptied {
        node.wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
    }
    let error = log.proceed_without([0].into()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition, "{error}");
    log.proceed_without([1].into()).await.unwrap();
    cluster.wait_until_converged().await;
    assert!(emptied[0].has_row("kept"));
}

#[tokio::test]
async fn a_forced_recovery_includes_a_node_that_missed_a_replacement() {
    let mut cluster = Cluster::start(3, |_| {}).await;
    cluster.add_node(3).await;
    cluster.nodes[0].stop();
    cluster.nodes[0].config.seed_urls = cluster.list_urls();
    let nodes = &cluster.nodes;
    nodes[0].start();
    cluster.wait_until_converged().await;
    nodes[3].start();
    nodes[1].stop();
    let log = nodes[0].get_log();
    // A repetition fails if the first attempt has completed the change.
    let _ = repeat_change(|| log.replace_member(2, nodes[3].get_url())).await;
    drop(log);
    for id in ["a", "b"] {
        nodes[0].upsert(id).await;
    }
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::erase_flush_record);
    nodes[..2].iter().for_each(Node::start);
    proceed_without(&nodes[0], &nodes[3]).await;
    cluster.wait_until_converged().await;
    assert!(nodes[1].has_row("b"));
}

#[tokio::test]
async fn a_checkpoint_of_a_later_epoch_does_not_replace_lost_writes() {
    let cluster = Cluster::start(3, limit_retention).await;
    let [holder, follower, outsider] = commit_on_two_of_three_and_stop(&cluster).await;
    follower.roll_back_directory();
    follower.start();
    outsider.start();
    proceed_without(follower, holder).await;
    write_past_retention(&cluster, follower).await;
    holder.start();
    holder.wait_for_cause_text(DIVERGED_TEXT).await;

    cluster.nodes.iter().for_each(Node::stop);
    holder.start();
    holder.wait_for_cause_text(DIVERGED_TEXT).await;
    wait_until("the replay", || holder.has_row("a")).await;
}

/// The node cannot tell such a write from one whose commit position it has not flushed.
#[tokio::test]
async fn entries_of_a_later_epoch_do_not_replace_a_write_that_may_be_committed() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let [holder, follower, outsider] = [0, 1, 2].map(|rank| &cluster.nodes[order[rank]]);
    outsider.delay_log_delivery(TIMEOUT);
    holder.upsert("a").await;
    [holder, follower, outsider]
        .into_iter()
        .for_each(Node::stop);
    follower.erase_directory();
    follower.start();
    outsider.start();
    proceed_without(follower, holder).await;
    holder.start();
    holder.wait_for_cause_text(DIVERGED_TEXT).await;
}

#[tokio::test]
async fn a_second_forced_recovery_refuses_the_tokens_of_an_epoch_that_it_never_saw() {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    let mut tokens = Vec::new();
    for (intact, missing) in [(0, 2), (2, 0)] {
        nodes.iter().for_each(Node::stop);
        nodes[1].erase_directory();
        nodes[1].start();
        nodes[intact].start();
        proceed_without(&nodes[1], &nodes[missing]).await;
        let timestamp = nodes[1].upsert("a").await;
        cluster.wait_until_converged().await;
        tokens.push((nodes[1].get_log().get_read_term().unwrap(), timestamp));
    }
    let log = nodes[1].get_log();
    let check_token = |(term, timestamp)| log.check_token(term, timestamp);
    assert!(check_token(tokens[0]).is_err());
    let deadline = std::time::Instant::now() + TIMEOUT;
    log.confirm_commit_timestamp(deadline).await.unwrap();
    assert_eq!(
        check_token(tokens[0]).unwrap_err().code,
        ErrorCode::InvalidToken
    );
    assert_eq!(check_token(tokens[1]), Ok(()));
}

/// See `journal/bugs/reboot-with-member-down-stops-majority.md`.
#[tokio::test]
#[should_panic(expected = "the majority accepts no write")]
async fn a_rebooted_node_recovers_while_a_member_is_down() {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    nodes[1..].iter().for_each(Node::stop);
    nodes[1].erase_flush_record();
    nodes[1].start();
    // Otherwise a slow write would count as the expected failure.
    nodes[1].wait_for_cause_text("an answer from r2").await;
    nodes[0]
        .try_upsert("a")
        .await
        .expect("the majority accepts no write");
}

/// Stops all nodes when only the leader has many writes. Returns the leader and then the others.
pub async fn stop_with_uncommitted_writes(cluster: &Cluster) -> [&Node; 3] {
    let order = cluster.order_by_leadership().await;
    let [old_leader, survivor, lost] = [0, 1, 2].map(|rank| &cluster.nodes[order[rank]]);
    survivor.stop();
    lost.stop();
    let writes = (0..40).map(async |index| {
        tokio::time::sleep(Duration::from_millis(3 * index)).await;
        assert!(old_leader.try_upsert("uncommitted").await.is_err());
    });
    futures::future::join_all(writes).await;
    old_leader.stop();
    [old_leader, survivor, lost]
}

#[tokio::test]
async fn recovered_entries_do_not_replace_the_last_copy_of_a_write() {
    let cluster = start_confirmed_cluster().await;
    let [old_leader, mut followers @ ..] = stop_with_uncommitted_writes(&cluster).await;
    for node in followers {
        node.start();
        // The write is then flushed before any commit position of the new term.
        node.delay_log_delivery(Duration::from_millis(400));
    }
    let leader_url = cluster.nodes[cluster.order_by_leadership().await[0]].get_url();
    followers.sort_by_key(|node| node.get_url() == leader_url);
    let [emptied, holder] = followers;
    holder.upsert("acknowledged").await;
    cluster.nodes.iter().for_each(Node::stop);
    emptied.erase_directory();
    emptied.start();
    old_leader.start();
    proceed_without(emptied, holder).await;
    holder.start();
    holder.wait_for_cause_text(DIVERGED_TEXT).await;
}

#[tokio::test]
async fn a_forced_recovery_replaces_the_uncommitted_writes_of_a_participant() {
    let cluster = start_confirmed_cluster().await;
    let [old_leader, survivor, lost] = stop_with_uncommitted_writes(&cluster).await;
    for node in [survivor, lost] {
        node.start();
    }
    let has_leader = || survivor.get_log().get_leader().is_some();
    wait_until("a new leader", has_leader).await;
    survivor.upsert("a").await;
    cluster.nodes.iter().for_each(Node::stop);
    for node in [old_leader, survivor] {
        node.erase_flush_record();
        node.start();
    }
    proceed_without(survivor, lost).await;
    cluster.wait_until_converged().await;
    assert!(old_leader.has_row("a") && !old_leader.has_row("uncommitted"));
    assert!(survivor.get_log().get_status().term < 1 << f64::MANTISSA_DIGITS);
}

#[tokio::test]
async fn an_abandoned_epoch_with_a_higher_number_does_not_stop_the_majority() {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    for (intact, missing, clock_offset_ms, id) in [(0, 2, 3_600_000, "lost"), (2, 0, 0, "kept")] {
        nodes.iter().for_each(Node::stop);
        nodes[1].erase_directory();
        [1, intact].iter().for_each(|&index| nodes[index].start());
        nodes[1].get_log().set_faults(LogFaults {
            clock_offset_ms,
            ..LogFaults::default()
        });
        proceed_without(&nodes[1], &nodes[missing]).await;
        // Later writes flush the commit position of the first.
        for _ in 0..3 {
            nodes[intact].upsert(id).await;
        }
    }
    nodes[0].start();
    nodes[0].wait_for_cause_text(DIVERGED_TEXT).await;
    nodes[2].upsert("last").await;
    nodes[0].stop();
    cluster.wait_until_converged().await;
    assert!(nodes[1].has_row("kept"));
}

#[tokio::test]
async fn old_disks_of_an_abandoned_epoch_do_not_stop_the_node_with_the_newest_epoch() {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    for (intact, missing, id) in [(0, 2, "lost"), (2, 0, "kept")] {
        nodes.iter().for_each(Node::stop);
        if id == "kept" {
            nodes[1].save_directory();
        }
        nodes[1].erase_directory();
        [1, intact].iter().for_each(|&index| nodes[index].start());
        proceed_without(&nodes[1], &nodes[missing]).await;
        // Later writes flush the commit position of the first.
        for _ in 0..3 {
            nodes[intact].upsert(id).await;
        }
    }
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::erase_flush_record);
    nodes[1].roll_back_directory();
    nodes.iter().for_each(Node::start);
    for node in nodes {
        node.wait_for_cause_text(BRANCH_CONFLICT_TEXT).await;
    }
    nodes[0].assert_upsert_is_refused("a").await;
    assert!(!nodes.iter().any(is_log_forked));
    nodes[..2].iter().for_each(Node::stop);
    nodes[..2].iter().for_each(Node::erase_directory);
    nodes[..2].iter().for_each(Node::start);
    for node in &nodes[..2] {
        node.wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
    }
    nodes[0].stop();
    nodes[1]
        .get_log()
        .proceed_without([0].into())
        .await
        .unwrap();
    nodes[0].start();
    cluster.wait_until_converged().await;
    assert!(nodes[0].has_row("kept") && !nodes[0].has_row("lost"));
}

pub fn is_log_forked(node: &Node) -> bool {
    node.get_log().get_status().recovery_cause == Some(tidegate_log::RecoveryCause::LogForked)
}

#[tokio::test]
async fn a_write_superseded_in_its_own_epoch_does_not_block_a_second_forced_recovery() {
    let cluster = start_confirmed_cluster().await;
    let [old_leader, survivor, lost] = stop_with_uncommitted_writes(&cluster).await;
    survivor.start();
    lost.start();
    // The new term has an entry at the index of each uncommitted write.
    for _ in 0..100 {
        survivor.upsert("a").await;
    }
    for (participant, missing) in [(lost, old_leader), (old_leader, lost)] {
        cluster.nodes.iter().for_each(Node::stop);
        for node in [participant, survivor] {
            node.erase_flush_record();
            node.start();
        }
        proceed_without(survivor, missing).await;
        cluster.wait_until_converged().await;
    }
    assert!(old_leader.has_row("a") && !old_leader.has_row("uncommitted"));
}
