//! The leader's check of preconditions against commands that it has yet to apply.

use std::time::Instant;

use tidegate_core::ErrorCode;
use tidegate_core::command::Operation;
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

#[tokio::test]
async fn a_repeated_creation_does_not_delay_an_update_of_text_attributes() {
    let cluster = Cluster::start(1, |_| {}).await;
    let (log, deadline) = (cluster.nodes[0].get_log(), Instant::now() + TIMEOUT);
    let preconditions = Preconditions {
        text_attributes: Some(Vec::new()),
        ..Preconditions::default()
    };
    let update = encode_command(Operation::SetTextAttributes(vec!["title".to_owned()]));
    let (creation, update) = tokio::join!(
        log.submit(encode_create_collection(), deadline),
        log.submit_checked_write(update, Some(&preconditions), deadline),
    );
    assert!(creation.unwrap().timestamp < update.unwrap().timestamp);
}
