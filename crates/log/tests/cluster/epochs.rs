//! Forced recoveries that know nothing of each other, and members that miss a forced recovery.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use tidegate_core::ErrorCode;
use tidegate_log::LogFaults;

use crate::harness::*;
use crate::lost_logs::EMPTIED_MAJORITY_TEXT;
use crate::outages::{DIVERGED_TEXT, is_log_forked, proceed_without, stop_with_uncommitted_writes};
use crate::recovery::{limit_retention, write_past_retention};

pub const BRANCH_CONFLICT_TEXT: &str = "different forced recoveries";

/// Starts the stopped `intact` and `emptied`, recovers without `missing`, and writes the row `id`.
async fn recover_and_write([intact, emptied, missing]: [&Node; 3], clock_offset_ms: i64, id: &str) {
    emptied.erase_directory();
    emptied.start();
    intact.start();
    emptied.get_log().set_faults(LogFaults {
        clock_offset_ms,
        ..LogFaults::default()
    });
    proceed_without(emptied, missing).await;
    // Later writes flush the commit position of the first.
    for _ in 0..3 {
        intact.upsert(id).await;
    }
}

/// Returns a cluster in which only node 0 runs, with the row "lost" in an epoch from a fast clock.
async fn start_epoch_under_fast_clock() -> Cluster {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    // If node 0 stopped first, node 2 could commit an entry that the recovery lacks, and not rejoin.
    nodes[2].stop();
    cluster.wait_until_converged().await;
    nodes.iter().for_each(Node::stop);
    recover_and_write([&nodes[0], &nodes[1], &nodes[2]], 3_600_000, "lost").await;
    nodes[1].stop();
    cluster
}

/// Recovers nodes 1 and 2 without node 0 and its epoch, and writes the row "kept".
async fn abandon_first_node(nodes: &[Node]) {
    recover_and_write([&nodes[2], &nodes[1], &nodes[0]], 0, "kept").await;
}

async fn assert_kept_branch_serves(cluster: &Cluster) {
    cluster.nodes[1].upsert("last").await;
    cluster.wait_until_converged().await;
    assert!(cluster.nodes[1].has_row("kept") && !cluster.nodes[1].has_row("lost"));
}

#[tokio::test]
async fn a_running_node_of_an_abandoned_epoch_does_not_stop_the_majority() {
    let cluster = start_epoch_under_fast_clock().await;
    let nodes = &cluster.nodes;
    nodes[0].block_peers([1, 2]);
    abandon_first_node(nodes).await;
    nodes[0].block_peers([]);
    wait_until("a divergence", || nodes.iter().any(is_log_forked)).await;
    assert!(is_log_forked(&nodes[0]) && nodes[0].has_row("lost"));
    nodes[0].stop();
    assert_kept_branch_serves(&cluster).await;
}

#[tokio::test]
async fn the_report_of_a_diverged_node_fences_no_member() {
    let cluster = start_epoch_under_fast_clock().await;
    let nodes = &cluster.nodes;
    nodes[0].stop();
    abandon_first_node(nodes).await;
    let identity = nodes[2].get_log().get_cluster_identity();
    nodes[0].start();
    nodes[0].wait_for_cause_text(DIVERGED_TEXT).await;
    nodes[1].stop();
    nodes[1].erase_flush_record();
    nodes[1].start();
    nodes[1].upsert("a").await;
    assert_eq!(nodes[1].get_log().get_cluster_identity(), identity);
}

#[tokio::test]
async fn a_diverged_node_does_not_count_toward_the_quorum_of_a_forced_recovery() {
    let cluster = start_epoch_under_fast_clock().await;
    let nodes = &cluster.nodes;
    nodes[0].stop();
    abandon_first_node(nodes).await;
    nodes[0].start();
    nodes[0].wait_for_cause_text(DIVERGED_TEXT).await;
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::erase_flush_record);
    nodes[..2].iter().for_each(Node::start);
    nodes[1].wait_for_cause_text("an answer from r2;").await;
    let refusal = nodes[1].get_log().proceed_without([2].into()).await;
    assert!(refusal.unwrap_err().message.contains(DIVERGED_TEXT));
}

#[tokio::test]
async fn a_token_of_an_abandoned_epoch_with_a_higher_number_is_invalid() {
    let cluster = start_epoch_under_fast_clock().await;
    let nodes = &cluster.nodes;
    let term = nodes[0].get_log().get_read_term().unwrap();
    let timestamp = nodes[0]
        .get_running()
        .unwrap()
        .store
        .get_applied_timestamp();
    nodes[0].stop();
    abandon_first_node(nodes).await;
    let log = nodes[1].get_log();
    let get_error_code = || log.check_token(term, timestamp).unwrap_err().code;
    // The epoch may have begun after the node's newest confirmation.
    assert_eq!(get_error_code(), ErrorCode::NotReady);
    let deadline = Instant::now() + TIMEOUT;
    log.confirm_commit_timestamp(deadline).await.unwrap();
    assert_eq!(get_error_code(), ErrorCode::InvalidToken);

    // The abandoned node must not end the sessions of the serving branch.
    let timestamp = nodes[1].upsert("a").await;
    nodes[0].start();
    nodes[0].wait_for_cause_text(DIVERGED_TEXT).await;
    let checked = nodes[0]
        .get_log()
        .check_token(log.get_read_term().unwrap(), timestamp);
    assert_eq!(checked.unwrap_err().code, ErrorCode::NotReady);
}

#[tokio::test]
async fn an_operator_chooses_between_branches_that_have_no_leader() {
    for is_emptying in [false, true] {
        let cluster = start_epoch_under_fast_clock().await;
        let nodes = &cluster.nodes;
        nodes[0].stop();
        abandon_first_node(nodes).await;
        nodes.iter().for_each(Node::stop);
        nodes.iter().for_each(Node::erase_flush_record);
        // An empty log is on both branches.
        nodes[1].erase_directory();
        nodes[..2].iter().for_each(Node::start);
        nodes[1].wait_for_cause_text("an answer from r2;").await;
        nodes[2].start();
        for node in nodes {
            node.wait_for_cause_text(BRANCH_CONFLICT_TEXT).await;
        }
        nodes[1].assert_upsert_is_refused("a").await;
        assert!(!nodes.iter().any(is_log_forked));
        let refusal = nodes[1].get_log().proceed_without([0].into()).await;
        assert!(refusal.unwrap_err().message.contains(BRANCH_CONFLICT_TEXT));

        nodes[0].stop();
        if is_emptying {
            nodes[0].erase_directory();
            nodes[0].start();
            nodes[1].wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
            nodes[0].stop();
            let log = nodes[2].get_log();
            log.proceed_without([0].into()).await.unwrap();
            nodes[0].start();
        } else {
            // Node 1 does not answer while it discards the reports of node 0.
            nodes[1].wait_for_cause_text("an answer from r0;").await;
            proceed_without(&nodes[2], &nodes[0]).await;
        }
        assert_kept_branch_serves(&cluster).await;
    }
}

#[tokio::test]
async fn a_leader_without_a_quorum_does_not_prevent_a_forced_recovery() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let [leader, follower, missing] = [0, 1, 2].map(|rank| &cluster.nodes[order[rank]]);
    missing.stop();
    follower.stop();
    follower.erase_flush_record();
    wait_until("no leader", || leader.get_log().get_leader().is_none()).await;
    // The leader has no successor to resign to once it has not heard from the follower.
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    follower.start();
    wait_until("a heartbeat", || follower.get_log().get_leader().is_some()).await;
    let replicas = [missing.config.member.replica].into();
    follower.get_log().proceed_without(replicas).await.unwrap();
    leader.upsert("a").await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn branches_of_an_epoch_from_a_fast_clock_have_distinct_numbers() {
    let cluster = start_epoch_under_fast_clock().await;
    let nodes = &cluster.nodes;
    nodes[1..].iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    let mut identities = Vec::new();
    for [intact, missing] in [[&nodes[0], &nodes[2]], [&nodes[2], &nodes[0]]] {
        nodes.iter().for_each(Node::stop);
        recover_and_write([intact, &nodes[1], missing], 0, "a").await;
        identities.push(intact.get_log().get_cluster_identity());
    }
    assert_ne!(identities[0], identities[1]);
}

#[tokio::test]
async fn a_running_survivor_takes_part_in_consecutive_forced_recoveries() {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    nodes[2].stop();
    for id in ["a", "b", "c"] {
        nodes[1].stop();
        wait_until("no leader", || nodes[0].get_log().get_leader().is_none()).await;
        nodes[1].erase_directory();
        nodes[1].start();
        let (log, deadline) = (nodes[0].get_log(), Instant::now() + TIMEOUT);
        // The emptied node does not answer until it has started.
        while let Err(error) = log.proceed_without([2].into()).await {
            assert!(
                error.code == ErrorCode::FailedPrecondition && Instant::now() < deadline,
                "{error}"
            );
        }
        nodes[0].upsert(id).await;
        cluster.wait_until_converged().await;
    }
    assert_eq!(nodes[0].get_log().list_epoch_starts().len(), 3);
    assert!(nodes[1].has_row("a"));
}

#[tokio::test]
async fn a_member_whose_writes_a_committed_term_superseded_rejoins() {
    for needs_checkpoint in [false, true] {
        let cluster = Cluster::start(3, limit_retention).await;
        tokio::time::sleep(OBSERVATION_PERIOD).await;
        let [old_leader, survivors @ ..] = stop_with_uncommitted_writes(&cluster).await;
        survivors.into_iter().for_each(Node::start);
        // The new term ends before the last uncommitted write.
        for _ in 0..2 {
            survivors[0].upsert("a").await;
        }
        survivors.into_iter().for_each(Node::stop);
        recover_and_write([survivors[0], survivors[1], old_leader], 0, "b").await;
        if needs_checkpoint {
            write_past_retention(&cluster, survivors[0]).await;
        }
        old_leader.start();
        let has_result = || is_log_forked(old_leader) || old_leader.has_row("b");
        wait_until("the rejoin", has_result).await;
        assert!(!is_log_forked(old_leader) && !old_leader.has_row("uncommitted"));
    }
}

#[tokio::test]
async fn an_uncommitted_term_does_not_supersede_the_last_copy_of_a_committed_write() {
    let cluster = Cluster::start(5, |_| {}).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    let order = cluster.order_by_leadership().await;
    let [leader, holder, mut others @ ..] = [0, 1, 2, 3, 4].map(|rank| &cluster.nodes[order[rank]]);
    for node in others {
        // They hear only the leader, so that a stall of it starts no term.
        node.get_log().set_faults(LogFaults {
            log_delivery_delay: TIMEOUT,
            blocked_inbound: order[1..].iter().map(|&index| index as u32).collect(),
            ..LogFaults::default()
        });
    }
    assert!(leader.try_upsert("a").await.is_err());
    cluster.nodes.iter().for_each(Node::stop);

    // The leader of the next term appends other entries at these indexes, and commits none.
    for node in others {
        node.start();
        node.delay_log_delivery(TIMEOUT);
    }
    let second_url = cluster.nodes[cluster.order_by_leadership().await[0]].get_url();
    others.sort_by_key(|node| node.get_url() != second_url);
    let [second_leader, followers @ ..] = others;
    for _ in 0..3 {
        assert!(second_leader.try_upsert("uncommitted").await.is_err());
    }
    cluster.nodes.iter().for_each(Node::stop);

    leader.start();
    followers.into_iter().for_each(Node::start);
    leader.upsert("b").await;
    cluster.nodes.iter().for_each(Node::stop);

    followers.into_iter().for_each(Node::erase_directory);
    others.into_iter().for_each(Node::start);
    for node in others {
        node.wait_for_cause_text("an answer from").await;
    }
    let missing = BTreeSet::from([leader, holder].map(|node| node.config.member.replica));
    second_leader
        .get_log()
        .proceed_without(missing)
        .await
        .unwrap();
    holder.start();
    let has_result = || is_log_forked(holder) || holder.get_log().get_status().is_voter;
    wait_until("the rejoin", has_result).await;
    assert!(is_log_forked(holder));
}

#[tokio::test]
async fn a_recovered_log_of_a_deposed_leader_does_not_validate_lost_tokens() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let [deposed, emptied, missing] = [0, 1, 2].map(|index| &cluster.nodes[order[index]]);
    deposed.upsert("kept").await;
    cluster.wait_until_converged().await;
    let term = deposed.get_log().get_read_term().unwrap();
    let kept = deposed.upsert("kept").await;
    // The clock is fast, but near enough to the others to be used.
    let mut faults = LogFaults {
        clock_offset_ms: 200,
        ..LogFaults::default()
    };
    deposed.get_log().set_faults(faults.clone());
    deposed.upsert("kept").await;
    cluster.wait_until_converged().await;
    faults.blocked_inbound = (0..3).collect();
    faults.blocked_outbound = (0..3).collect();
    deposed.get_log().set_faults(faults);
    let write_without_quorum = async {
        loop {
            let deadline = Instant::now() + Duration::from_millis(50);
            let command = encode_write(&["uncommitted"], &[]);
            let _ = deposed.get_log().submit(command, deadline).await;
            tokio::time::sleep_until(deadline.into()).await;
        }
    };
    let lost = tokio::select! {
        timestamp = missing.upsert("lost") => timestamp,
        () = write_without_quorum => unreachable!(),
    };
    let lost_term = missing.get_log().get_write_term().unwrap();
    cluster.nodes.iter().for_each(Node::stop);
    recover_and_write([deposed, emptied, missing], 0, "last").await;
    assert!(!deposed.has_row("lost"));
    deposed.get_log().check_token(term, kept).unwrap();
    let error = deposed.get_log().check_token(lost_term, lost).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidToken);
}

#[tokio::test]
async fn a_slow_clock_after_a_restart_does_not_validate_lost_tokens() {
    for clock_offset_ms in [-8_000, -3_600_000] {
        let cluster = Cluster::start(3, |_| {}).await;
        let order = cluster.order_by_leadership().await;
        let [deposed, emptied, missing] = [0, 1, 2].map(|index| &cluster.nodes[order[index]]);
        let term = deposed.get_log().get_read_term().unwrap();
        let kept = deposed.upsert("kept").await;
        // The uncommitted entry is this much later than the last replicated one.
        tokio::time::sleep(Duration::from_millis(700)).await;
        [emptied, missing].into_iter().for_each(Node::stop);
        let deadline = Instant::now() + Duration::from_millis(100);
        let command = encode_write(&["uncommitted"], &[]);
        deposed
            .get_log()
            .propose(command, deadline)
            .await
            .unwrap_err();
        deposed.stop();

        missing.start();
        missing.get_log().set_faults(LogFaults {
            clock_offset_ms,
            ..LogFaults::default()
        });
        emptied.start();
        let lost = missing.upsert("lost").await;
        let lost_term = missing.get_log().get_write_term().unwrap();
        cluster.nodes.iter().for_each(Node::stop);
        recover_and_write([deposed, emptied, missing], 0, "last").await;
        assert!(!deposed.has_row("lost"));
        deposed.get_log().check_token(term, kept).unwrap();
        let error = deposed.get_log().check_token(lost_term, lost).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidToken);
    }
}

#[tokio::test]
async fn a_recovered_log_without_a_committed_version_4_validates_no_lost_token() {
    for version_limit in [3, 4, 5] {
        let cluster = Cluster::start(3, select_version_3).await;
        let order = cluster.order_by_leadership().await;
        let [deposed, emptied, missing] = [0, 1, 2].map(|index| &cluster.nodes[order[index]]);
        deposed.upsert("kept").await;
        cluster.wait_until_converged().await;
        for node in [emptied, missing, deposed] {
            node.get_log().set_faults(LogFaults {
                clock_offset_ms: 100_000,
                log_delivery_delay: TIMEOUT,
                ..LogFaults::default()
            });
        }
        for index in 0..10 {
            let log = deposed.get_log();
            // By then the leader has read the clocks of its followers.
            if index == 4 {
                log.raise_cluster_version(version_limit).await.unwrap();
            }
            let deadline = Instant::now() + Duration::from_millis(100);
            let command = encode_write(&["uncommitted"], &[]);
            log.propose(command, deadline).await.unwrap_err();
        }
        cluster.nodes.iter().for_each(Node::stop);
        [emptied, missing].into_iter().for_each(Node::start);
        let lost = missing.upsert("lost").await;
        // A successor that has not learned of version 4 issues this term.
        let identity = missing.get_log().get_cluster_identity().unwrap();
        let lost_term = identity.with_term(0);
        cluster.nodes.iter().for_each(Node::stop);

        recover_and_write([deposed, emptied, missing], 0, "last").await;
        assert!(!deposed.has_row("lost"));
        let log = deposed.get_log();
        let error = log.check_token(lost_term, lost).unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidToken, "{version_limit}");
        let last = deposed.upsert("last").await;
        log.check_token(log.get_read_term().unwrap(), last).unwrap();
    }
}

#[tokio::test]
async fn no_checkpoint_replaces_lost_writes_that_precede_the_recovered_timestamp() {
    let cluster = Cluster::start(3, limit_retention).await;
    let order = cluster.order_by_leadership().await;
    let [deposed, emptied, missing] = [0, 1, 2].map(|index| &cluster.nodes[order[index]]);
    let kept = deposed.upsert("kept").await;
    let kept_term = deposed.get_log().get_write_term().unwrap();
    for node in [emptied, missing, deposed] {
        node.get_log().set_faults(LogFaults {
            clock_offset_ms: 100_000,
            log_delivery_delay: TIMEOUT,
            ..LogFaults::default()
        });
    }
    for _ in 0..10 {
        let deadline = Instant::now() + Duration::from_millis(100);
        let command = encode_write(&["uncommitted"], &[]);
        deposed
            .get_log()
            .propose(command, deadline)
            .await
            .unwrap_err();
    }
    cluster.nodes.iter().for_each(Node::stop);
    [emptied, missing].into_iter().for_each(Node::start);
    let lost = missing.upsert("lost").await;
    cluster.wait_until_converged().await;
    let lost_term = missing.get_log().get_read_term().unwrap();
    // The final checkpoint has the write, so the log has none to apply after a restart.
    missing.get_log().shutdown().await;
    cluster.nodes.iter().for_each(Node::stop);

    recover_and_write([deposed, emptied, missing], 0, "last").await;
    write_past_retention(&cluster, deposed).await;
    deposed.stop();
    deposed.start();
    cluster.wait_until_converged().await;
    let log = deposed.get_log();
    assert!(lost < log.list_epoch_starts()[0].recovered_timestamp);
    log.check_token(kept_term, kept).unwrap();
    let error = log.check_token(lost_term, lost).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidToken);
    missing.start();
    missing.wait_for_cause_text(DIVERGED_TEXT).await;
    assert!(missing.has_row("lost"));
}

#[tokio::test]
async fn a_member_that_returns_with_lost_writes_serves_no_read() {
    let cluster = Cluster::start(3, |_| {}).await;
    let [missing, emptied, intact] = [0, 1, 2].map(|index| &cluster.nodes[index]);
    intact.stop();
    missing.upsert("lost").await;
    let log = missing.get_log();
    let get_floor = || log.get_freshness_floor(Duration::from_secs(600));
    wait_until("a confirmation", || get_floor().is_some()).await;
    missing.block_peers([1, 2]);
    emptied.stop();
    recover_and_write([intact, emptied, missing], 0, "kept").await;
    missing.block_peers([]);
    missing.wait_for_cause_text(DIVERGED_TEXT).await;
    assert_eq!(get_floor(), None);
}
