//! The leader's check of preconditions against commands that it has yet to apply.

use std::time::Instant;

use bytes::Bytes;
use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{AttributeUpdate, Operation, RowChanges, Upsert};
use tidegate_core::{ClusterVersion, Command, ErrorCode};
use tidegate_log::Preconditions;

use crate::harness::*;

#[tokio::test]
async fn a_queued_delete_refuses_only_the_writes_of_its_row() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (node, deadline) = (&cluster.nodes[0], Instant::now() + TIMEOUT);
    let preconditions = Preconditions {
        read_watermark: Some(node.upsert("first").await),
        ..Preconditions::default()
    };
    let log = node.get_log();
    let submit_upsert = |id| {
        let command = encode_write(&[id], &[]);
        log.submit_checked_write(command, Some(&preconditions), deadline)
    };
    let (earlier, delete, refused, other, plain) = tokio::join!(
        submit_upsert("a"),
        log.submit(encode_write(&["b"], &["a"]), deadline),
        submit_upsert("a"),
        submit_upsert("c"),
        log.submit(encode_write(&["d"], &[]), deadline),
    );
    let error = refused.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition, "{error}");
    assert!(error.is_deleted_since_read(), "{error}");
    let timestamps = [earlier, delete, other, plain].map(|result| result.unwrap().timestamp);
    assert!(timestamps.is_sorted_by(|left, right| left < right));
    let has_rows = ["a", "b", "c", "d"].map(|id| node.has_row(id));
    assert_eq!(has_rows, [false, true, true, true]);
}

fn create_upsert<'a>(id: &'a str, attributes: &'a str) -> RowChanges<'a> {
    let mut changes = RowChanges::default();
    let upsert = Upsert::new(id, &[1.0; DIMENSION], attributes);
    changes.write.upserts.push(upsert);
    changes
}

/// Returns the command that applies `changes`. For a `write_id`, it commits their part first.
async fn prepare_changes(node: &Node, changes: RowChanges<'_>, write_id: Option<u128>) -> Bytes {
    let Some(write_id) = write_id else {
        return encode_command(Operation::ChangeRows(changes));
    };
    let encode_action = |action| {
        encode_command(Operation::Staged(StagedCommand {
            write_id,
            action,
            max_row_bytes: None,
        }))
    };
    let part = &changes.encode_part(ClusterVersion::OLDEST_ACTIVE);
    node.commit(encode_action(StagedAction::AddPart { index: 0, part }))
        .await;
    encode_action(StagedAction::Commit {
        part_count: 1,
        id_count: 1,
    })
}

#[tokio::test]
async fn a_queued_filter_that_matches_only_an_earlier_version_refuses_the_writes_of_its_row() {
    const MATCHING: &str = r#"{"version":1}"#;
    const OTHER: &str = r#"{"version":2}"#;
    let cluster = Cluster::start(1, |_| {}).await;
    let (node, deadline) = (&cluster.nodes[0], Instant::now() + TIMEOUT);
    let log = node.get_log();
    log.raise_cluster_version(u32::MAX).await.unwrap();
    let encode_upsert =
        |id, attributes| encode_command(Operation::ChangeRows(create_upsert(id, attributes)));
    let update = RowChanges {
        updates: vec![AttributeUpdate {
            id: "a",
            attributes: MATCHING,
        }],
        ..RowChanges::default()
    };
    // The stored attributes of row "a", and a queued change that precedes the filter.
    for (stored, earlier) in [
        (MATCHING, RowChanges::default()),
        (OTHER, create_upsert("a", MATCHING)),
        (OTHER, update),
    ] {
        for is_staged in [false, true] {
            node.commit(encode_upsert("a", stored)).await;
            let preconditions = Preconditions {
                read_watermark: Some(node.commit(encode_upsert("b", OTHER)).await),
                ..Preconditions::default()
            };
            let delete = RowChanges {
                delete_filter: Some(MATCHING),
                ..RowChanges::default()
            };
            // The leader does not know the rows of a staged write.
            let is_predictable = !(is_staged && earlier.has_new_versions());
            let earlier = prepare_changes(node, earlier.clone(), is_staged.then_some(1)).await;
            let delete = prepare_changes(node, delete, is_staged.then_some(2)).await;
            let submit_upsert = |id| {
                log.submit_checked_write(encode_upsert(id, OTHER), Some(&preconditions), deadline)
            };
            let (earlier, delete, concurrent, other) = tokio::join!(
                log.submit(earlier, deadline),
                log.submit(delete, deadline),
                submit_upsert("a"),
                submit_upsert("b"),
            );
            earlier.unwrap();
            assert_eq!(delete.unwrap().deleted_count, Some(1));
            assert!(other.is_ok() || !is_predictable, "{other:?}");
            // A node sends an undecided write again.
            let error = match concurrent {
                Err(error) if error.code == ErrorCode::Overloaded => submit_upsert("a").await,
                result => result,
            }
            .unwrap_err();
            assert!(error.is_deleted_since_read(), "{error}");
            assert!(!node.has_row("a"));
            submit_upsert("b").await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_row_that_one_entry_removes_and_inserts_again_counts_as_removed() {
    const MATCHING: &str = r#"{"version":1}"#;
    let cluster = Cluster::start(1, |_| {}).await;
    let (node, deadline) = (&cluster.nodes[0], Instant::now() + TIMEOUT);
    let log = node.get_log();
    log.raise_cluster_version(u32::MAX).await.unwrap();
    let encode_upsert =
        |id, attributes| encode_command(Operation::ChangeRows(create_upsert(id, attributes)));
    node.commit(encode_upsert("removed", MATCHING)).await;
    let preconditions = Preconditions {
        read_watermark: Some(node.commit(encode_upsert("overwritten", "{}")).await),
        ..Preconditions::default()
    };
    let delete = encode_command(Operation::ChangeRows(RowChanges {
        delete_filter: Some(MATCHING),
        ..RowChanges::default()
    }));
    let upserts = ["removed", "overwritten", "overwritten"].map(|id| encode_upsert(id, "{}"));
    let commands = [delete].into_iter().chain(upserts);
    let submissions = commands.map(|command| log.submit(command, deadline));
    futures::future::try_join_all(submissions).await.unwrap();
    let submit_upsert =
        |id| log.submit_checked_write(encode_upsert(id, "{}"), Some(&preconditions), deadline);
    let error = submit_upsert("removed").await.unwrap_err();
    assert!(error.is_deleted_since_read(), "{error}");
    submit_upsert("overwritten").await.unwrap();
}

#[tokio::test]
async fn a_write_to_a_dropped_collection_and_its_repeat_get_one_result() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (node, deadline) = (&cluster.nodes[0], Instant::now() + TIMEOUT);
    let log = node.get_log();
    log.raise_cluster_version(u32::MAX).await.unwrap();
    let preconditions = Preconditions {
        read_watermark: Some(node.upsert("a").await),
        ..Preconditions::default()
    };
    node.commit(encode_command(Operation::DropCollection)).await;
    let command = Command {
        request_id: Some(uuid::Uuid::now_v7().into_bytes()),
        collection: COLLECTION,
        operation: Operation::ChangeRows(create_upsert("a", "{}")),
    };
    for _ in 0..2 {
        let write =
            log.submit_checked_write(command.encode().into(), Some(&preconditions), deadline);
        assert_eq!(write.await.unwrap_err().code, ErrorCode::NotFound);
    }
}

#[tokio::test]
async fn a_repeated_creation_does_not_delay_an_update_of_text_attributes() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (log, deadline) = (cluster.nodes[0].get_log(), Instant::now() + TIMEOUT);
    let preconditions = Preconditions {
        text_attributes: Some(Vec::new()),
        ..Preconditions::default()
    };
    let update = encode_command(Operation::from_text_attributes(vec!["title".to_owned()]));
    let (creation, update) = tokio::join!(
        log.submit(encode_create_collection(), deadline),
        log.submit_checked_write(update, Some(&preconditions), deadline),
    );
    assert!(creation.unwrap().timestamp < update.unwrap().timestamp);
}
