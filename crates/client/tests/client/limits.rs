//! The size of a write, which must not depend on the attempt.

use tidegate_client::proto::{Operation, WriteOperation};
use tidegate_client::{ErrorCode, Route};
use tidegate_core::limits::MAX_REQUEST_BYTES;

use crate::create_write;
use crate::mock::MockCluster;

#[tokio::test]
async fn write_that_a_longer_frame_id_would_oversize_is_never_sent() {
    let cluster = MockCluster::start(1).await;
    let mut write = create_write(5000);
    write.get_options_mut().request_id = uuid::Uuid::now_v7().to_string();
    write.deletes.push("x".repeat(MAX_REQUEST_BYTES));
    let overhead_bytes = write.clone().into_body().encoded_len() - MAX_REQUEST_BYTES;
    // An id below 128 takes two bytes.
    write.deletes[0].truncate(MAX_REQUEST_BYTES - overhead_bytes - 2);
    let result = cluster.connect().await.write(write, &Route::Any).await;
    let error = result.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument, "{error}");
    assert!(error.message.starts_with("request has"), "{error}");
}
