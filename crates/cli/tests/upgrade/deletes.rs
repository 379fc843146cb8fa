//! Deletes that release 0.1.0 would skip or misread, in the middle of an upgrade.

use anyhow::{Result, ensure};
use serde_json::json;
use tidegate_check::cluster::{ClusterOptions, LocalCluster};
use tidegate_check::transport::Method;

use crate::{expect_success, get_current_binary, get_released_binary, send_request};

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_delete_that_version_1_would_change_is_refused() -> Result<()> {
    // The log node, and then the index node, is the only upgraded one.
    for index in 0..2 {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(get_released_binary(), 1).with_shards(1, 1);
        let mut cluster = LocalCluster::start(&options, directory.path()).await?;
        let is_version_1 = cluster.nodes[0].endpoint.get_status().await?["build"].is_null();
        (cluster.restart_with_binary(index, get_current_binary())).await?;
        cluster.wait_until_healthy().await?;
        let node = &cluster.nodes[index];
        let settings = json!({"dimension": 1, "metric": "l2"});
        expect_success(node, Method::PUT, "notes", settings).await?;
        let attributes = json!({"team": "sales", "time": "2026-03-01T11:00:00-05:00"});
        let upsert = json!({"upserts": [{"id": "a", "vector": [1], "attributes": attributes}]});

        for (write, needs_version_2, is_match) in [
            (
                json!({"delete_if": {"ids": ["a"], "filter": {"team": "sales"}}}),
                true,
                true,
            ),
            (
                json!({"delete_filter": {"time": {"$lt": "2026-03-01T12:00:00Z"}}}),
                true,
                false,
            ),
            (json!({"delete_filter": {"team": "sales"}}), false, true),
        ] {
            let is_refused = is_version_1 && needs_version_2;
            let expected_code = is_refused.then_some("FAILED_PRECONDITION");
            let expected_count = u64::from(is_refused || !is_match);
            expect_success(node, Method::POST, "notes/write", upsert.clone()).await?;
            let reply = send_request(node, Method::POST, "notes/write", write.clone()).await?;
            ensure!(
                reply.get_error_code() == expected_code,
                "node {index}: {write} got {reply:?}"
            );
            let count = json!({"consistency": "strong"});
            let response = expect_success(node, Method::POST, "notes/count", count).await?;
            assert_eq!(response["count"], expected_count, "{write}");
        }
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn the_repeat_of_an_applied_delete_returns_its_first_result() -> Result<()> {
    for index in 0..2 {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(get_released_binary(), 1).with_shards(1, 1);
        let mut cluster = LocalCluster::start(&options, directory.path()).await?;
        let (node, settings) = (&cluster.nodes[0], json!({"dimension": 1, "metric": "l2"}));
        expect_success(node, Method::PUT, "notes", settings).await?;
        let id = uuid::Uuid::now_v7().to_string();
        let write = json!({"delete_filter": {"ticket": id}, "request_id": id});
        let first = expect_success(node, Method::POST, "notes/write", write.clone()).await?;
        (cluster.restart_with_binary(index, get_current_binary())).await?;
        let repeat =
            expect_success(&cluster.nodes[index], Method::POST, "notes/write", write).await?;
        assert_eq!(repeat["commit_timestamp"], first["commit_timestamp"]);
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_delete_beyond_the_condition_limit_of_an_old_replica_is_refused() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 3);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    (cluster.restart_with_binary(0, get_current_binary())).await?;
    cluster.wait_until_healthy().await?;
    let (node, settings) = (&cluster.nodes[0], json!({"dimension": 1, "metric": "l2"}));
    expect_success(node, Method::PUT, "notes", settings).await?;
    let filter = json!({"$or": vec![json!({"point": [1]}); 1025]});
    for write in [
        json!({"delete_filter": filter}),
        json!({"delete_if": {"ids": ["a"], "filter": filter}}),
    ] {
        let reply = send_request(node, Method::POST, "notes/write", write).await?;
        let code = reply.get_error_code();
        // Version 1 has no `delete_if`.
        ensure!(
            matches!(code, Some("INVALID_ARGUMENT" | "FAILED_PRECONDITION")),
            "{reply:?}"
        );
    }
    for node in &cluster.nodes {
        let count = json!({"consistency": "strong"});
        expect_success(node, Method::POST, "notes/count", count).await?;
    }
    Ok(())
}
