//! Text search and float16 are refused until every node has been upgraded.

use anyhow::Result;
use serde_json::json;
use tidegate_check::cluster::{ClusterOptions, LocalCluster};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::PROGRESS_TIMEOUT;

use crate::{expect_success, get_current_binary, get_released_binary, post_request};

#[tokio::test]
#[ignore = "needs the released binary"]
async fn text_features_wait_for_the_last_node() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1).with_shards(2, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    cluster.wait_until_upgraded().await?;
    let mut settings = json!({"dimension": 1, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings.clone()).await?;
    settings["text_attributes"] = json!(["body"]);
    let filter = json!({"body": {"$match": "refund"}});
    let requests = [
        (Method::PUT, "tickets", settings),
        (
            Method::PUT,
            "rounded",
            json!({"dimension": 1, "metric": "l2", "vector_type": "float16"}),
        ),
        (Method::PATCH, "notes", json!({"text_attributes": ["body"]})),
        (
            Method::POST,
            "notes/write",
            json!({"delete_filter": filter}),
        ),
        (
            Method::POST,
            "notes/search",
            json!({"vector": [1], "k": 1, "filter": filter, "consistency": "strong"}),
        ),
        (
            Method::POST,
            "notes/search",
            json!({"vector": [1], "k": 1, "text": {"query": "a"}, "consistency": "strong"}),
        ),
    ];

    for index in 0..2 {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
        cluster.wait_until_healthy().await?;
        for (method, path, body) in requests.clone() {
            let (endpoint, path) = (
                &cluster.nodes[index].endpoint,
                format!("/v1/collections/{path}"),
            );
            let reply = endpoint
                .send_json(method, &path, body, PROGRESS_TIMEOUT)
                .await;
            assert!(
                matches!(&reply, Ok(Reply::Error(error)) if error["code"] == "FAILED_PRECONDITION"),
                "{path} on node {index}: {reply:?}"
            );
        }
    }
    cluster.restart_with_binary(2, get_current_binary()).await?;
    cluster.wait_until_healthy().await?;
    cluster.wait_until_upgraded().await?;
    for node in &cluster.nodes {
        for (method, path, body) in requests.clone() {
            expect_success(node, method, path, body).await?;
        }
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn an_unknown_cluster_version_is_refused_with_a_watermark_and_a_retry_hint() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1).with_shards(1, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    cluster.wait_until_upgraded().await?;
    let settings = json!({"dimension": 1, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
    cluster.restart_with_binary(1, get_current_binary()).await?;
    cluster.wait_until_healthy().await?;
    // The index node cannot learn the cluster version at the timestamp of the next write.
    let faults = json!({"blocked_inbound": ["r0"], "blocked_outbound": ["r0"]});
    cluster.nodes[1].inject_faults(faults).await?;
    let write = json!({"upserts": [{"id": "note", "vector": [1]}]});
    let token = post_request(&cluster.nodes[0], "notes", "write", write).await?["token"].take();
    let search = json!({
        "vector": [1], "k": 1, "filter": {"body": {"$match": "refund"}},
        "token": token, "on_lag": "wait", "max_staleness_ms": 600_000, "timeout_ms": 100,
    });
    let path = "/v1/collections/notes/search";
    let reply = (cluster.nodes[1].endpoint)
        .send_json(Method::POST, path, search, PROGRESS_TIMEOUT)
        .await;
    assert!(
        matches!(&reply, Ok(Reply::Error(error)) if error["code"] == "NOT_READY"
            && error["watermark"].is_string()
            && error["retry_after_ms"].is_u64()),
        "{reply:?}"
    );
    Ok(())
}
