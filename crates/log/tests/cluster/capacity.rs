//! The capacity of the write path returns after writes that fail.

use std::time::Instant;

use tidegate_core::ErrorCode;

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
