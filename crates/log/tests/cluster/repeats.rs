//! A repeated `request_id` logs no rows, and gets the result that the intact replicas store.

use std::fs;
use std::time::Instant;

use bytes::Bytes;
use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{CommandOutcome, Operation, RowChanges};
use tidegate_core::{Command, ErrorCode, Result};
use tidegate_log::{ChecksumState, LogFaults};
use uuid::Uuid;

use crate::checksums::*;
use crate::harness::*;

/// Only repeats have this row id, so the tests need no purge of the first copy.
const MARKER: &str = "row-of-a-repeat";

fn add_request_id(command: &[u8], request_id: Uuid) -> Bytes {
    let command = Command {
        request_id: Some(request_id.into_bytes()),
        ..Command::decode(command).unwrap()
    };
    command.encode().into()
}

async fn submit_command(node: &Node, command: &Bytes) -> Result<CommandOutcome> {
    let log = node.get_log();
    log.submit(command.clone(), Instant::now() + TIMEOUT).await
}

fn has_logged(node: &Node, text: &str) -> bool {
    fs::read_dir(&node.config.directory).unwrap().any(|entry| {
        let content = fs::read(entry.unwrap().path()).unwrap_or_default();
        content
            .windows(text.len())
            .any(|bytes| bytes == text.as_bytes())
    })
}

async fn elect_leader(cluster: &Cluster, expected: &Node) {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        cluster.wait_until_converged().await;
        let leader = &cluster.nodes[cluster.order_by_leadership().await[0]];
        if std::ptr::eq(leader, expected) {
            return;
        }
        assert!(Instant::now() < deadline, "the node was not elected");
        // Of the followers, only `expected` then has the whole log.
        let others = cluster.nodes.iter().filter(|&node| {
            node.get_running().is_some()
                && !std::ptr::eq(node, leader)
                && !std::ptr::eq(node, expected)
        });
        others
            .clone()
            .for_each(|node| node.delay_log_delivery(OBSERVATION_PERIOD));
        leader.upsert("other").await;
        shut_down(leader).await;
        others.for_each(|node| node.get_log().set_faults(LogFaults::default()));
        leader.start();
    }
}

#[tokio::test]
async fn a_repeat_of_a_write_or_of_a_staged_part_logs_no_rows() {
    let cluster = start_cluster().await;
    let [leader, follower, _] = list_nodes(&cluster).await;
    let request_id = Uuid::now_v7();
    let first_copy = add_request_id(&encode_write(&["first-copy"], &[]), request_id);
    let expected = submit_command(leader, &first_copy).await.unwrap();
    // Any two nodes can commit an entry before the third has written it, even if that is the leader.
    for node in [leader, follower] {
        wait_until("the first copy", || has_logged(node, "first-copy")).await;
    }
    let changes = RowChanges {
        conditional_deletes: vec![MARKER],
        ..RowChanges::default()
    };
    let part = encode_command(Operation::Staged(StagedCommand {
        write_id: 1,
        action: StagedAction::AddPart {
            index: 0,
            part: &changes.encode_part(tidegate_core::ClusterVersion::CURRENT),
        },
        max_row_bytes: None,
    }));
    for command in [encode_write(&[MARKER], &[]), part] {
        let repeat = add_request_id(&command, request_id);
        assert_eq!(submit_command(follower, &repeat).await, Ok(expected));
        cluster.wait_until_converged().await;
        assert!(!has_logged(follower, MARKER));
    }
}

#[tokio::test]
async fn a_repeat_of_a_refused_write_logs_no_rows_and_keeps_its_message() {
    let cluster = start_cluster().await;
    let [leader, follower, _] = list_nodes(&cluster).await;
    leader
        .commit(encode_command(Operation::DropCollection))
        .await;
    let settings = tidegate_core::CollectionSettings::new(DIMENSION + 1, tidegate_core::Metric::L2);
    leader
        .commit(encode_command(Operation::from_settings(settings)))
        .await;
    let request_id = Uuid::now_v7();
    let [first_copy, repeat] = ["first-copy", MARKER]
        .map(|id| add_request_id(&encode_write(&[ROW_ID], &[id]), request_id));
    let expected = submit_command(leader, &first_copy).await.unwrap_err();
    let actual = submit_command(follower, &repeat).await.unwrap_err();
    assert_eq!(
        (actual.code, &actual.message),
        (ErrorCode::InvalidArgument, &expected.message)
    );
    assert!(actual.watermark > expected.watermark);
    cluster.wait_until_converged().await;
    assert!(!has_logged(follower, MARKER));
}

#[tokio::test]
async fn a_new_leader_that_has_not_applied_the_first_copy_logs_no_rows() {
    let cluster = start_cluster().await;
    let [leader, followers @ ..] = list_nodes(&cluster).await;
    let request_id = Uuid::now_v7();
    let [first_copy, repeat] =
        ["first-copy", MARKER].map(|id| add_request_id(&encode_write(&[id], &[]), request_id));
    // Without acknowledgements, the first copy commits only under the next leader.
    leader.get_log().set_faults(LogFaults {
        blocked_inbound: (0..3).collect(),
        ..LogFaults::default()
    });
    drop(
        leader
            .get_log()
            .submit(first_copy, Instant::now() + TIMEOUT),
    );
    for follower in followers {
        wait_until("the first copy", || has_logged(follower, "first-copy")).await;
    }
    leader.stop();
    let [first, second] = followers.map(|follower| follower.commit(repeat.clone()));
    let (first_timestamp, second_timestamp) = tokio::join!(first, second);
    assert_eq!(first_timestamp, second_timestamp);
    assert!(
        !followers
            .iter()
            .any(|follower| has_logged(follower, MARKER))
    );
}

/// Commits a delete that removes a row only on `intact`, and so ends its dispute with `damaged`.
async fn commit_disputed_delete(cluster: &Cluster, intact: &Node, damaged: &Node) -> Bytes {
    let delete = add_request_id(&encode_write(&["other"], &[ROW_ID]), Uuid::now_v7());
    for node in [intact, damaged] {
        wait_for_state(node, ChecksumState::Disputed).await;
    }
    // Either leader could have the wrong `deleted_count`.
    let error = submit_command(intact, &delete).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    assert!(error.message.contains("disputed"), "{error}");
    for node in [intact, damaged] {
        wait_for_state(node, ChecksumState::Consistent).await;
    }
    elect_leader(cluster, damaged).await;
    delete
}

async fn assert_outcome_unknown(node: &Node, repeat: &Bytes) {
    let error = submit_command(node, repeat).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown);
    assert!(
        error.message.contains("no quorum of the replicas confirms"),
        "{error}"
    );
}

#[tokio::test]
async fn a_leader_with_a_wrong_stored_result_returns_that_of_the_majority() {
    let cluster = start_cluster().await;
    let [intact, damaged, absent] = list_nodes(&cluster).await;
    shut_down(absent).await;
    shut_down(damaged).await;
    delete_stored_row_and_checksum(damaged);
    damaged.start();
    wait_for_state(damaged, ChecksumState::Disputed).await;
    let delete = commit_disputed_delete(&cluster, intact, damaged).await;
    assert_outcome_unknown(intact, &delete).await;

    absent.start();
    elect_leader(&cluster, damaged).await;
    for node in &cluster.nodes {
        let outcome = submit_command(node, &delete).await.unwrap();
        assert_eq!(outcome.deleted_count, Some(1));
    }
}

#[tokio::test]
async fn a_wrong_result_gains_no_majority_from_a_state_transfer() {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_dispute(&cluster, delete_stored_row_and_checksum).await;
    let delete = commit_disputed_delete(&cluster, intact, damaged).await;
    truncate_logs([intact, damaged]).await;
    block_link(intact, lagging);
    lagging.start();
    wait_until("the state transfer", || lagging.has_row("other")).await;
    intact.get_log().set_faults(LogFaults::default());
    let marker = lagging.directory.join("rows/checksum-unverified");
    wait_until("verified rows", || !marker.exists()).await;
    for should_restart in [false, true] {
        if should_restart {
            shut_down(lagging).await;
            lagging.start();
        }
        elect_leader(&cluster, damaged).await;
        assert_outcome_unknown(intact, &delete).await;
    }
}

#[tokio::test]
async fn a_repeat_gets_its_result_from_one_replica_and_its_copy() {
    let cluster = start_cluster().await;
    let [leader, absent, lagging] = list_nodes(&cluster).await;
    shut_down(lagging).await;
    let delete = add_request_id(&encode_write(&["other"], &[ROW_ID]), Uuid::now_v7());
    let expected = leader.commit(delete.clone()).await;
    truncate_logs([leader, absent]).await;
    lagging.start();
    cluster.wait_until_converged().await;
    shut_down(absent).await;
    assert_eq!(lagging.commit(delete).await, expected);
}
