use futures::FutureExt;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, Metric};
use tidegate_index::{ReadTarget, ViewRefusal};
use tidegate_log::Member;

use super::*;
use crate::writes::MAX_THROTTLED_WRITES;
use crate::{NodeConfig, NodeRole};

async fn start_node(directory: &tempfile::TempDir) -> Arc<LogNode> {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let config = NodeConfig {
        role: NodeRole::Log,
        data_directory: directory.path().to_owned(),
        member: Member {
            replica: 0,
            url: format!("http://{}", listener.local_addr().unwrap()),
            zone: "a".to_owned(),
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
    LogNode::start(config, Default::default()).await.unwrap()
}

#[tokio::test]
async fn upserts_that_wait_for_shard_memory_leave_the_permits_that_deletes_need() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(&directory).await;
    let deadline = Instant::now() + Duration::from_secs(30);
    node.replica
        .log
        .resolve_cluster_version(deadline)
        .await
        .unwrap();
    // The test does not yield from here on, so the monitor cannot reset the limit.
    node.space.write_limit.store(Some(Arc::new(WriteLimit {
        max_pending_bytes: u64::MAX,
        ..WriteLimit::default()
    })));
    let create_request = || tidegate_proto::WriteRequest {
        collection: "notes".to_owned(),
        options: Some(tidegate_proto::WriteOptions {
            request_id: uuid::Uuid::now_v7().to_string(),
            ..Default::default()
        }),
        upserts: vec![tidegate_proto::Upsert {
            id: "row".to_owned(),
            vector: vec![1.0],
            ..Default::default()
        }],
        ..Default::default()
    };
    let mut upserts = Vec::from_iter(
        (0..MAX_THROTTLED_WRITES).map(|_| Box::pin(node.commit_write(create_request()))),
    );
    assert!(
        upserts
            .iter_mut()
            .all(|upsert| upsert.now_or_never().is_none())
    );
    let refusal = node
        .commit_write(create_request())
        .now_or_never()
        .unwrap()
        .unwrap_err();
    assert_eq!(refusal.code, tidegate_core::ErrorCode::Overloaded);
    assert_eq!(node.throttled_writes.get_count(), 0);
    node.shutdown().await;
}

#[tokio::test]
async fn a_log_node_that_is_low_on_memory_drops_a_retained_history() {
    let directory = tempfile::tempdir().unwrap();
    let node = start_node(&directory).await;
    let (log, engine) = (&node.replica.log, &node.replica.engine);
    let deadline = Instant::now() + Duration::from_secs(30);
    let commit_operation = async |operation| {
        let command = Command {
            request_id: None,
            collection: "notes",
            operation,
        };
        while let Err(error) = log.submit(command.encode().into(), deadline).await {
            assert!(Instant::now() < deadline, "{error}");
            tokio::time::sleep(INTERVAL).await;
        }
    };
    commit_operation(Operation::from_settings(CollectionSettings::new(
        1,
        Metric::L2,
    )))
    .await;
    engine.set_sharded(true);
    let timestamp = node.replica.store.get_applied_timestamp();
    for _ in 0..2 {
        commit_operation(Operation::from_write(Write {
            upserts: vec![Upsert::new("row", &[1.0], "{}")].into(),
            ..Write::default()
        }))
        .await;
    }
    node.space.faults.lock().memory_limit_bytes = Some(1 << 20);
    let open_view = || engine.open_view_at(ReadTarget::Rows("notes"), timestamp);
    // The loop blocks the runtime, so that `follow_map` cannot reset `set_sharded`.
    while !matches!(open_view(), Err(ViewRefusal::Expired)) {
        assert!(Instant::now() < deadline, "the node kept its history");
        engine.retain_history(timestamp);
        Monitor::default().run_step(&node);
        std::thread::sleep(INTERVAL);
    }
    node.shutdown().await;
}
