//! The cluster version waits for every node, and then keeps the released build out.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::{ClusterOptions, LocalCluster};
use tidegate_check::faults::disk::{empty_directory, list_files};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};
use tidegate_core::{ClusterVersion, RELEASE_VERSION};
use tokio::time::sleep;

use crate::{expect_success, get_current_binary, get_released_binary};

/// Many times what it takes to raise the version or to join. A correct cluster does neither.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);
/// With three replicas of one shard: a log node and an index node, and their entries in a status.
const NODES: [(usize, &str); 2] = [(2, "/members/2"), (5, "/index_nodes/2")];

#[tokio::test]
#[ignore = "needs the released binary"]
async fn one_released_or_stopped_node_holds_the_version_back() -> Result<()> {
    for (old_index, entry) in NODES {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(get_released_binary(), 3).with_shards(1, 1);
        let mut cluster = LocalCluster::start(&options, directory.path()).await?;
        let released_version = cluster.wait_until_upgraded().await?;
        for index in (0..cluster.nodes.len()).filter(|&index| index != old_index) {
            cluster
                .restart_with_binary(index, get_current_binary())
                .await?;
            cluster.wait_until_healthy().await?;
        }
        sleep(OBSERVATION_TIME).await;
        let status = cluster.nodes[0].endpoint.get_status().await?;
        assert_eq!(status["cluster_version"], released_version);
        assert_eq!(status["build"]["release"], RELEASE_VERSION);
        let release = format!("0.{released_version}.0");
        let expected = json!({"release": release, "max_cluster_version": released_version});
        assert_eq!(
            status.pointer(entry).context("no entry")?["build"],
            expected
        );

        cluster.nodes[old_index].kill().await?;
        sleep(OBSERVATION_TIME).await;
        assert_eq!(
            cluster.nodes[0].endpoint.get_status().await?["cluster_version"],
            released_version
        );

        cluster
            .restart_with_binary(old_index, get_current_binary())
            .await?;
        assert_eq!(
            cluster.wait_until_upgraded().await?,
            u64::from(ClusterVersion::CURRENT.to_number())
        );
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_node_can_return_to_the_released_build_until_the_version_rises() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 3).with_shards(1, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    for index in [0, 3] {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
    }
    let node = &cluster.nodes[0];
    expect_success(
        node,
        Method::PUT,
        "notes",
        json!({"dimension": 2, "metric": "l2"}),
    )
    .await?;
    let request_id = uuid::Uuid::now_v7().to_string();
    let write = json!({"upserts": [{"id": "note", "vector": [1, 2]}], "request_id": request_id});
    expect_success(node, Method::POST, "notes/write", write).await?;
    cluster.wait_until_healthy().await?;

    for index in [3, 0] {
        cluster
            .restart_with_binary(index, &get_released_binary())
            .await?;
    }
    cluster.wait_until_healthy().await?;
    let (node, read) = (
        &cluster.nodes[0],
        json!({"consistency": "strong", "on_lag": "wait"}),
    );
    assert_eq!(
        expect_success(node, Method::POST, "notes/count", read).await?["count"],
        1
    );
    assert!(!node.read_log().contains("corrupt"), "{}", node.read_log());
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn the_released_build_can_neither_open_a_directory_nor_join() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_current_binary(), 3).with_shards(1, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    for (index, _) in NODES {
        cluster.nodes[index].kill().await?;
        let data_directory = cluster.nodes[index].description.data_dir.clone();
        let files = list_files(&data_directory)?;
        cluster
            .restart_with_binary(index, &get_released_binary())
            .await?;
        let node = &mut cluster.nodes[index];
        wait_until("the released build to exit", async || {
            ensure!(node.check_process().is_err(), "it is running");
            Ok(())
        })
        .await?;
        let log = node.read_log();
        assert!(log.contains("the highest that release"), "{log}");
        assert_eq!(list_files(&data_directory)?, files);

        empty_directory(&data_directory)?;
        node.restart()?;
        wait_until("a status", async || node.endpoint.get_status().await).await?;
        sleep(OBSERVATION_TIME).await;
        let status = node.endpoint.get_status().await?;
        assert_eq!(
            [&status["cluster_id"], &status["is_ready"]],
            [&Value::Null, &json!(false)]
        );

        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
        cluster.wait_until_healthy().await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn upgraded_nodes_restart_while_the_released_one_is_down() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 3);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    for index in 0..2 {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
        cluster.wait_until_healthy().await?;
    }
    sleep(OBSERVATION_TIME).await;
    cluster.nodes[2].kill().await?;
    for node in &mut cluster.nodes[..2] {
        node.terminate().await?;
        node.restart()?;
        let settings = json!({"dimension": 2, "metric": "l2"});
        expect_success(node, Method::PUT, &node.description.id, settings).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn the_released_build_installs_a_checkpoint_of_this_one() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 3);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    for index in 0..2 {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
        cluster.wait_until_healthy().await?;
    }
    cluster.nodes[2].kill().await?;
    empty_directory(&cluster.nodes[2].description.data_dir)?;
    let upserts = ["kept", "purged"].map(|id| json!({"id": id, "vector": [1, 2]}));
    for (method, path, body) in [
        (
            Method::PUT,
            "notes",
            json!({"dimension": 2, "metric": "l2"}),
        ),
        (Method::POST, "notes/rebuild", json!({"index": "graph"})),
        (Method::POST, "notes/write", json!({"upserts": upserts})),
        (Method::POST, "notes/write", json!({"deletes": ["purged"]})),
    ] {
        expect_success(&cluster.nodes[0], method, path, body).await?;
    }
    for node in &cluster.nodes[..2] {
        let reply = node
            .endpoint
            .send_json(
                Method::POST,
                "/v1/cluster/purge",
                json!({}),
                PROGRESS_TIMEOUT,
            )
            .await;
        ensure!(matches!(reply, Ok(Reply::Success(_))), "{reply:?}");
    }
    cluster.heal().await?;
    cluster.wait_until_healthy().await?;
    let read = json!({"consistency": "strong", "on_lag": "wait"});
    let response = expect_success(&cluster.nodes[2], Method::POST, "notes/count", read).await?;
    assert_eq!(response["count"], 1);
    cluster.check_logs()
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_restarted_index_node_of_the_released_build_tests_nested_paths() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1).with_shards(2, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    cluster.wait_until_upgraded().await?;
    // The log node, and the two index nodes.
    let binaries = [
        get_current_binary(),
        get_current_binary(),
        &get_released_binary(),
    ];
    for (index, binary) in binaries.into_iter().enumerate() {
        cluster.restart_with_binary(index, binary).await?;
    }
    cluster.wait_until_healthy().await?;
    let settings = json!({"dimension": 1, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
    let upserts = Vec::from_iter(
        (0..20)
            .map(|id| json!({"id": id.to_string(), "vector": [id], "attributes": {"a": {"b": 1}}})),
    );
    let write = json!({"upserts": upserts, "request_id": uuid::Uuid::now_v7().to_string()});
    let response = expect_success(&cluster.nodes[0], Method::POST, "notes/write", write).await?;
    let search = json!({
        "vector": [1], "k": 20, "filter": {"a.b": 1}, "token": response["token"], "on_lag": "wait",
    });
    for node in &cluster.nodes {
        let response = expect_success(node, Method::POST, "notes/search", search.clone()).await?;
        assert_eq!(response["hits"].as_array().map(Vec::len), Some(20));
        assert_eq!(response["served_by"], node.description.id);
    }
    Ok(())
}
