//! This build reads the data directories, backups and tokens of every release.

use std::process::Command;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidegate_check::cluster::{ClusterOptions, LocalCluster, Node};
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::transport::Method;
use uuid::Uuid;

use crate::fixture::Fixture;
use crate::forced_recovery::proceed_without;
use crate::{expect_success, get_current_binary, get_released_binary, post_request};

const RELEASED_VERSIONS: [u32; 4] = [1, 2, 3, 4];

/// Asserts that searches find rows of `name` by their own vectors.
async fn assert_rows_are_found(fixture: &Fixture, node: &Node, name: &str) -> Result<()> {
    let rows = fixture.expected["rows"][name]
        .as_array()
        .context("no rows")?;
    for row in rows.iter().step_by(rows.len() / 5) {
        let search = json!({"vector": row["vector"], "k": 1, "token": fixture.expected["token"]});
        let response = post_request(node, name, "search", search).await?;
        assert_eq!(response["hits"][0]["id"], row["id"], "{name}");
    }
    Ok(())
}

async fn write_rows(node: &Node, write: Value) -> Result<Value> {
    Ok(post_request(node, "short", "write", write).await?["token"].take())
}

#[tokio::test]
async fn a_single_node_loads_its_checkpoint_log_and_indexes() -> Result<()> {
    for version in RELEASED_VERSIONS {
        let mut fixture = Fixture::extract(version, "single").await?;
        // The second start reads what this build has made of the files. The first replaces the graph.
        for rebuilt_count in [if version < 4 { 1_500.0 } else { 0.0 }, 0.0] {
            fixture.start_nodes().await?;
            let node = &fixture.cluster.nodes[0];
            fixture.assert_rows(node).await?;
            for name in ["short", "long", "graph"] {
                assert_rows_are_found(&fixture, node, name).await?;
            }
            let (_, metrics) = node.endpoint.get_text("/metrics").await?;
            let prefix = "tidegate_index_inserted_rows_total ";
            let value = metrics.lines().find_map(|line| line.strip_prefix(prefix));
            let inserted_count: f64 = value.context("the metric is missing")?.parse()?;
            // The smaller of the two saved indexes has more rows than this.
            assert!(
                inserted_count < rebuilt_count + 500.0,
                "version {version}: {inserted_count} rows were indexed"
            );
            write_rows(node, json!({"deletes": ["absent"]})).await?;
            fixture.cluster.nodes[0].terminate().await?;
        }
        fixture.cluster.check_logs()?;
    }
    Ok(())
}

#[tokio::test]
async fn replicas_keep_their_rows_and_send_them_to_an_emptied_one() -> Result<()> {
    for version in RELEASED_VERSIONS {
        let mut fixture = Fixture::extract(version, "replicas").await?;
        empty_directory(&fixture.cluster.nodes[2].description.data_dir)?;
        fixture.start_nodes().await?;
        for node in &fixture.cluster.nodes {
            fixture.assert_rows(node).await?;
            write_rows(node, json!({"delete_filter": {"group": -1}})).await?;
        }
        fixture.cluster.check_logs()?;
    }
    Ok(())
}

/// In the fixtures, r0 and r1 have purged the entries that r2 lacks.
#[tokio::test]
async fn a_replica_behind_the_log_receives_the_rows() -> Result<()> {
    for version in [3, 4] {
        let mut fixture = Fixture::extract(version, "lagging").await?;
        fixture.start_nodes().await?;
        for node in &fixture.cluster.nodes {
            fixture.assert_rows(node).await?;
            write_rows(node, json!({"delete_filter": {"group": -1}})).await?;
        }
        let log = fixture.cluster.nodes[2].read_log();
        assert!(log.contains("installed a checkpoint"), "{log}");
        fixture.cluster.check_logs()?;
    }
    Ok(())
}

/// Without r1 the version cannot rise, and no entry commits until r2 has the rows.
#[tokio::test]
async fn a_replica_behind_the_log_receives_the_rows_before_the_version_rises() -> Result<()> {
    for version in [3, 4] {
        let mut fixture = Fixture::extract(version, "lagging").await?;
        proceed_without(&mut fixture.cluster, [0, 2, 1]).await?;
        let node = &fixture.cluster.nodes[2];
        let read = json!({"consistency": "strong", "on_lag": "wait"});
        let token = post_request(node, "later", "count", read).await?["token"].take();
        fixture
            .compare_rows(node, &token, &["commit_timestamp"])
            .await?;
        assert_eq!(
            node.endpoint.get_status().await?["cluster_version"],
            version
        );
        assert!(node.read_log().contains("installed a checkpoint"));
        fixture.cluster.check_logs()?;
    }
    Ok(())
}

#[tokio::test]
async fn a_shard_map_keeps_its_layout_and_deletes_reach_the_stored_copies() -> Result<()> {
    for version in RELEASED_VERSIONS {
        let mut fixture = Fixture::extract(version, "sharded").await?;
        fixture.start_nodes().await?;
        let node = &fixture.cluster.nodes[1];
        fixture.assert_rows(node).await?;
        assert_rows_are_found(&fixture, node, "short").await?;
        let token = write_rows(node, json!({"delete_filter": {"group": {"$gte": 0}}})).await?;
        let search = json!({"token": token, "vector": vec![1; 32], "k": 10, "exact": true});
        let response = post_request(node, "short", "search", search).await?;
        assert_eq!(response["hits"], json!([]));
        let shards = fixture.cluster.wait_until_settled().await?;
        for field in ["layout", "neighborhood_collections"] {
            assert!(!shards["active"][field].is_null());
            assert_eq!(shards["active"][field], fixture.expected["layout"][field]);
        }
        fixture.cluster.check_logs()?;
    }
    Ok(())
}

#[tokio::test]
async fn a_backup_restores_every_row() -> Result<()> {
    for version in RELEASED_VERSIONS {
        let fixture = Fixture::extract(version, "replicas").await?;
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(get_current_binary(), 1);
        let cluster = LocalCluster::start(&options, directory.path()).await?;
        let node = &cluster.nodes[0];
        let output = Command::new(get_current_binary())
            .args(["restore", "--url", &node.description.url])
            .arg(fixture.get_backup_path())
            .output()?;
        assert!(output.status.success(), "{output:?}");
        let token = write_rows(node, json!({})).await?;
        fixture.compare_rows(node, &token, &[]).await?;
    }
    Ok(())
}

/// The `request_id`s in the fixtures have expired, so this needs a running node.
#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_repeat_returns_the_result_that_the_released_build_stored() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    let settings = json!({"dimension": 2, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "short", settings).await?;
    // The first result is in a checkpoint, and the second only in the log.
    let mut results = Vec::new();
    for _ in 0..2 {
        cluster
            .restart_with_binary(0, &get_released_binary())
            .await?;
        let node = &cluster.nodes[0];
        write_rows(node, json!({"upserts": [{"id": "a", "vector": [1, 2]}]})).await?;
        let write = json!({"deletes": ["a"], "request_id": Uuid::now_v7().to_string()});
        results.push((
            write.clone(),
            post_request(node, "short", "write", write).await?,
        ));
    }
    cluster.kill_nodes(&[0]).await?;
    cluster.restart_with_binary(0, get_current_binary()).await?;
    cluster.wait_until_upgraded().await?;
    for (write, first) in results {
        let repeated = post_request(&cluster.nodes[0], "short", "write", write).await?;
        assert_eq!(repeated["commit_timestamp"], first["commit_timestamp"]);
        assert_eq!(repeated["deleted_count"], 1);
    }
    Ok(())
}
