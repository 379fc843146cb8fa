//! Tests of the refusals that a read gets after the gate has admitted it.

use std::fs;
use std::path::Path;

use tidegate_core::Timestamp;
use tidegate_log::Member;
use tidegate_proto::ListCollectionsRequest;

use super::*;
use crate::{NodeConfig, NodeRole};

/// Starts a log node without seeds.
pub(super) async fn start_node(data_directory: &Path) -> Arc<LogNode> {
    let config = NodeConfig {
        role: NodeRole::Log,
        data_directory: data_directory.to_owned(),
        member: Member {
            url: "http://127.0.0.1:0".to_owned(),
            ..Member::default()
        },
        seed_urls: Vec::new(),
        thread_count: 1,
        cluster_secret: None,
        log_retention_bytes: None,
        deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
        is_standby: false,
        member_timeout: NodeConfig::DEFAULT_MEMBER_TIMEOUT,
        forwarding: Default::default(),
        shard_api_key: None,
    };
    LogNode::start(config, Arc::default()).await.unwrap()
}

#[track_caller]
pub(super) fn assert_complete_refusal(error: &Error) {
    assert_eq!(error.code, ErrorCode::NotReady, "{error:?}");
    assert!(
        error.watermark.is_some() && error.retry_after_ms.is_some(),
        "{error:?}"
    );
}

#[tokio::test]
async fn an_admitted_read_on_a_forked_node_gets_a_watermark_and_a_retry_delay() {
    let directory = tempfile::tempdir().unwrap();
    fs::create_dir(directory.path().join("log")).unwrap();
    fs::write(directory.path().join("log/diverged"), "").unwrap();
    let node = start_node(directory.path()).await;
    let engine = &node.replica.engine;
    let view = engine.open_view(ReadTarget::Catalog, Timestamp::ZERO);
    let mut read = ClientRead::new(&node, ListCollectionsRequest::default()).unwrap();
    let error = read.build_response(&view.unwrap()).unwrap_err();
    assert_complete_refusal(&error);
    assert_eq!(error.watermark, Some(Watermark::default()));
    node.shutdown().await;
}
