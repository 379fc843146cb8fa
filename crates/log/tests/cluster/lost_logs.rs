//! Recoveries after the loss of every copy of an acknowledged write.

use std::fs;
use std::time::Duration;

use tidegate_core::{ClusterTerm, ErrorCode, Timestamp};
use tidegate_log::RecoveryCause;

use crate::checksums::shut_down;
use crate::harness::*;
use crate::outages::proceed_without;
use crate::sole_copy::move_single_node;

pub const EMPTIED_MAJORITY_TEXT: &str = "a majority of the voters have empty logs";

type Token = (ClusterTerm, Timestamp);

async fn write_row(node: &Node, id: &str) -> Token {
    let timestamp = node.upsert(id).await;
    (node.get_log().get_write_term().unwrap(), timestamp)
}

async fn assert_token_is_invalid(node: &Node, (term, timestamp): Token) {
    node.upsert("later").await;
    wait_until("the write", || node.has_row("later")).await;
    assert!(!node.has_row("lost"));
    let error = node.get_log().check_token(term, timestamp).unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidToken);
}

/// Returns a running cluster in which only the saved directory of node 0 has the row `lost`.
async fn start_with_emptied_majority() -> (Cluster, Token) {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    nodes[2].stop();
    let token = write_row(&nodes[0], "lost").await;
    wait_until("the write", || nodes[0].has_row("lost")).await;
    nodes.iter().for_each(Node::stop);
    nodes[0].save_directory();
    nodes[..2].iter().for_each(Node::erase_directory);
    nodes.iter().for_each(Node::start);
    for node in nodes {
        node.wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
    }
    nodes[2].assert_upsert_is_refused("refused").await;
    (cluster, token)
}

#[tokio::test]
async fn an_emptied_majority_waits_for_a_former_directory() {
    let (cluster, _) = start_with_emptied_majority().await;
    cluster.nodes[0].stop();
    cluster.nodes[0].roll_back_directory();
    cluster.nodes[0].start();
    cluster.wait_until_converged().await;
    assert!(cluster.nodes[2].has_row("lost"));
}

#[tokio::test]
async fn a_forced_recovery_of_an_emptied_majority_invalidates_lost_tokens() {
    let (cluster, token) = start_with_emptied_majority().await;
    cluster.nodes[0].stop();
    let log = cluster.nodes[2].get_log();
    log.proceed_without([0].into()).await.unwrap();
    cluster.nodes[0].start();
    cluster.wait_until_converged().await;
    assert_token_is_invalid(&cluster.nodes[0], token).await;
}

#[tokio::test]
async fn an_emptied_member_founds_no_cluster_while_a_seed_lists_it() {
    let cluster = Cluster::start(3, |_| {}).await;
    let emptied = &cluster.nodes[0];
    emptied.stop();
    emptied.erase_directory();
    emptied.start();
    let log = emptied.get_log();
    let result = repeat_change(|| log.found_cluster(vec![emptied.get_url()])).await;
    assert_eq!(result.unwrap_err().code, ErrorCode::AlreadyExists);
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn no_cluster_is_founded_while_a_seed_of_any_founder_is_silent() {
    let mut cluster = Cluster::create(3, |_| {}).await;
    cluster.nodes[0].config.seed_urls.truncate(2);
    let (founders, seed) = (&cluster.nodes[..2], &cluster.nodes[2]);
    founders.iter().for_each(Node::start);
    for founder in founders {
        founder.wait_for_cause_text("waiting for a seed").await;
    }
    let (log, urls) = (founders[0].get_log(), cluster.list_urls()[..2].to_vec());
    let error = log.found_cluster(urls.clone()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains(&seed.get_url()), "{error}");
    assert_eq!(log.get_cluster_identity(), None);
    seed.start();
    repeat_change(|| log.found_cluster(urls.clone()))
        .await
        .unwrap();
}

/// Returns a running cluster whose nodes 0 and 1 have saved directories.
pub async fn start_with_saved_majority() -> Cluster {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    nodes.iter().for_each(Node::stop);
    nodes[..2].iter().for_each(Node::save_directory);
    nodes.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    cluster
}

#[tokio::test]
async fn a_majority_that_has_lost_the_newest_entries_waits_for_a_forced_recovery() {
    let cluster = start_with_saved_majority().await;
    let nodes = &cluster.nodes;
    nodes[2].stop();
    let token = write_row(&nodes[0], "lost").await;
    nodes.iter().for_each(Node::stop);
    nodes[..2].iter().for_each(Node::roll_back_directory);
    // The first start overwrites the flush records that show the loss.
    for _ in 0..2 {
        nodes.iter().for_each(Node::stop);
        nodes.iter().for_each(Node::start);
        for node in nodes {
            node.wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
        }
    }
    nodes[2].assert_upsert_is_refused("refused").await;
    nodes[0].stop();
    let log = nodes[2].get_log();
    log.proceed_without([0].into()).await.unwrap();
    assert_token_is_invalid(&nodes[2], token).await;
}

#[tokio::test]
async fn a_majority_regains_lost_entries_that_another_voter_has() {
    let cluster = start_with_saved_majority().await;
    let nodes = &cluster.nodes;
    nodes[2].upsert("a").await;
    cluster.wait_until_converged().await;
    // Node 1 stops first, and node 2 then stores a later entry than any that node 1 has had.
    nodes[1].stop();
    nodes[2].upsert("b").await;
    nodes.iter().for_each(Node::stop);
    nodes[..2].iter().for_each(Node::roll_back_directory);
    nodes.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    assert!(nodes[0].has_row("a") && nodes[0].has_row("b"));
}

#[tokio::test]
async fn a_majority_that_has_lost_its_log_directories_waits_for_a_forced_recovery() {
    for is_first_emptied in [false, true] {
        let cluster = Cluster::start(3, |_| {}).await;
        let nodes = &cluster.nodes;
        for node in nodes {
            shut_down(node).await;
        }
        nodes.iter().for_each(Node::start);
        nodes[2].upsert("after-checkpoint").await;
        cluster.wait_until_converged().await;
        nodes[2].stop();
        let token = write_row(&nodes[0], "lost").await;
        for node in &nodes[..2] {
            node.stop();
            fs::remove_dir_all(&node.config.directory).unwrap();
        }
        if is_first_emptied {
            nodes[0].erase_directory();
        }
        // The second start finds the segments of the first.
        for _ in 0..2 {
            nodes.iter().for_each(Node::stop);
            nodes.iter().for_each(Node::start);
            for node in nodes {
                node.wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
            }
        }
        nodes[0].stop();
        let log = nodes[2].get_log();
        log.proceed_without([0].into()).await.unwrap();
        nodes[0].start();
        cluster.wait_until_converged().await;
        assert_token_is_invalid(&nodes[0], token).await;
    }
}

#[tokio::test]
async fn a_minority_that_has_lost_its_log_directory_recovers_without_a_leader() {
    let cluster = Cluster::start(3, |_| {}).await;
    let nodes = &cluster.nodes;
    for node in nodes {
        shut_down(node).await;
    }
    nodes.iter().for_each(Node::start);
    nodes[0].upsert("kept").await;
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::erase_flush_record);
    fs::remove_dir_all(&nodes[0].config.directory).unwrap();
    nodes.iter().for_each(Node::start);
    cluster.wait_until_converged().await;
    assert!(nodes[0].has_row("kept"));
}

#[tokio::test]
async fn two_voters_that_have_lost_the_newest_entries_accept_a_forced_recovery() {
    let cluster = Cluster::start(2, |_| {}).await;
    let nodes = &cluster.nodes;
    let kept = write_row(&nodes[0], "kept").await;
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::save_directory);
    nodes.iter().for_each(Node::start);
    let token = write_row(&nodes[0], "lost").await;
    nodes.iter().for_each(Node::stop);
    nodes.iter().for_each(Node::roll_back_directory);
    nodes.iter().for_each(Node::start);
    for node in nodes {
        node.wait_for_cause_text(EMPTIED_MAJORITY_TEXT).await;
    }
    let log = nodes[0].get_log();
    for replicas in [[].into(), [2].into()] {
        let error = log.proceed_without(replicas).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::FailedPrecondition);
    }
    log.proceed_without([1].into()).await.unwrap();
    assert_token_is_invalid(&nodes[1], token).await;
    nodes[1].get_log().check_token(kept.0, kept.1).unwrap();
}

/// Makes node 2 a follower that receives heartbeats, but no entries on its present connections.
pub async fn withhold_entries(cluster: &Cluster) {
    let [writer, lagging] = [0, 2].map(|index| &cluster.nodes[index]);
    lagging.delay_log_delivery(10 * TIMEOUT);
    // After one write under another leader, `lagging` cannot win an election.
    let get_leadership = || {
        let status = writer.get_log().get_status();
        (status.term, status.leader)
    };
    loop {
        lagging.get_log().hand_over_leadership().await;
        let leadership = get_leadership();
        writer.upsert("first").await;
        if matches!(leadership.1, Some(0 | 1)) && leadership == get_leadership() {
            break;
        }
    }
}

#[tokio::test]
async fn a_forced_recovery_spreads_no_commit_position_of_lost_entries() {
    let cluster = Cluster::start(3, |_| {}).await;
    withhold_entries(&cluster).await;
    let [missing, emptied, lagging] = [0, 1, 2].map(|index| &cluster.nodes[index]);
    for _ in 0..10 {
        missing.upsert("lost").await;
    }
    wait_until("a commit position beyond the log", || {
        lagging.get_log().get_status().unapplied_entry_count >= 10
    })
    .await;
    missing.stop();
    emptied.stop();
    wait_until("no leader", || lagging.get_log().get_leader().is_none()).await;
    lagging.delay_log_delivery(Duration::ZERO);
    emptied.erase_directory();
    emptied.start();
    // With debug assertions Raft stops at that position. Without them it skips the entries up to it.
    let has_failed = || {
        let cause = emptied.get_log().get_status().recovery_cause;
        matches!(cause, Some(RecoveryCause::StorageFailure(_)))
    };
    let recover = async {
        proceed_without(emptied, missing).await;
        lagging.upsert("late").await;
        cluster.wait_until_converged().await;
    };
    tokio::select! {
        () = wait_until("a failure of Raft", has_failed) => panic!("Raft has stopped"),
        () = recover => assert!(emptied.has_row("late")),
    }
}

/// Stops the sole voter `node` with a log that lacks the row `lost`. Returns the tokens of an earlier
/// write and of that one, and the last content of the end file.
async fn roll_back_write(node: &Node) -> (Token, Token, Vec<u8>) {
    let kept = write_row(node, "kept").await;
    node.stop();
    node.save_directory();
    node.start();
    let lost = write_row(node, "lost").await;
    node.stop();
    let end_file = fs::read(node.config.directory.join("flushed-end")).unwrap();
    node.roll_back_directory();
    (kept, lost, end_file)
}

async fn accept_loss_and_check_tokens(node: &Node, kept: Token, lost: Token) {
    let marker_path = node.config.directory.join("accept-data-loss");
    fs::write(&marker_path, []).unwrap();
    for _ in 0..2 {
        node.start();
        assert_token_is_invalid(node, lost).await;
        node.get_log().check_token(kept.0, kept.1).unwrap();
        assert_eq!(node.get_log().list_epoch_starts().len(), 1);
        assert!(!marker_path.exists());
        node.stop();
    }
}

#[tokio::test]
async fn an_accepted_loss_on_a_single_node_invalidates_lost_tokens() {
    for is_rebooted in [false, true] {
        let mut cluster = Cluster::start_first_alone(1).await;
        let node = &mut cluster.nodes[0];
        node.config.seed_urls.clear();
        let (kept, lost, end_file) = roll_back_write(node).await;
        if is_rebooted {
            node.erase_flush_record();
            fs::write(node.config.directory.join("flushed-end"), end_file).unwrap();
        }
        let message = node.try_start().unwrap_err().to_string();
        assert!(message.contains("accept-data-loss"), "{message}");
        accept_loss_and_check_tokens(node, kept, lost).await;
    }
}

#[tokio::test]
async fn an_accepted_loss_on_a_sole_voter_with_seeds_invalidates_lost_tokens() {
    let cluster = move_single_node().await;
    let node = &cluster.nodes[1];
    cluster.nodes[0].stop();
    let (kept, lost, _) = roll_back_write(node).await;
    node.start();
    node.wait_for_cause_text("accept-data-loss").await;
    node.stop();
    accept_loss_and_check_tokens(node, kept, lost).await;
}
