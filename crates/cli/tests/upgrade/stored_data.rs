//! This build reads the data directories, backups and tokens of the released one.

use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::{ClusterOptions, LocalCluster, Node};
use tidegate_check::faults::disk::list_files;
use tidegate_check::rows::generate_vector;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use uuid::Uuid;

use crate::{expect_success, get_current_binary, get_released_binary, send_request};

/// The name, dimension and metric of each collection. Long vectors have their own storage.
const COLLECTIONS: [(&str, usize, &str); 2] = [("short", 64, "l2"), ("long", 768, "cosine")];
const ROW_COUNT: u64 = 5000;
const ROWS_PER_WRITE: u64 = 500;

async fn post_request(node: &Node, name: &str, operation: &str, body: Value) -> Result<Value> {
    expect_success(node, Method::POST, &format!("{name}/{operation}"), body).await
}

async fn load_rows(node: &Node) -> Result<()> {
    for (name, dimension, metric) in COLLECTIONS {
        let settings = json!({"dimension": dimension, "metric": metric});
        expect_success(node, Method::PUT, name, settings).await?;
        for first in (0..ROW_COUNT).step_by(ROWS_PER_WRITE as usize) {
            let upserts = (first..first + ROWS_PER_WRITE).map(|row| {
                let time = format!("2026-01-01T{:02}:00:00-05:00", row % 24);
                json!({
                    "id": row.to_string(),
                    "vector": generate_vector(row, dimension),
                    "attributes": {"group": row % 10, "time": time},
                })
            });
            post_request(
                node,
                name,
                "write",
                json!({"upserts": Vec::from_iter(upserts)}),
            )
            .await?;
        }
    }
    Ok(())
}

/// Returns every row and the hits of an exact search, for each collection.
async fn read_contents(node: &Node, token: &Value) -> Result<Vec<Value>> {
    let mut contents = Vec::new();
    for (name, dimension, _) in COLLECTIONS {
        let mut request = json!({"token": token, "limit": 1000});
        loop {
            let page = post_request(node, name, "scan", request.clone()).await?;
            contents.extend_from_slice(page["rows"].as_array().context("no rows")?);
            if page["next_cursor"].is_null() {
                break;
            }
            request["cursor"] = page["next_cursor"].clone();
        }
        let search = json!({"token": token, "vector": generate_vector(1, dimension), "k": 100, "exact": true});
        let response = post_request(node, name, "search", search).await?;
        let hits = response["hits"].as_array().context("no hits")?;
        contents.extend(hits.iter().map(|hit| json!({"hit": hit["id"]})));
    }
    Ok(contents)
}

fn assert_equal_contents(actual: &[Value], expected: &[Value]) {
    assert!(expected.len() > ROW_COUNT as usize);
    assert_eq!(actual.len(), expected.len());
    for (actual, expected) in actual.iter().zip(expected) {
        assert_eq!(actual, expected);
    }
}

async fn upgrade_after_crash(cluster: &mut LocalCluster) -> Result<()> {
    let indexes = Vec::from_iter(0..cluster.nodes.len());
    cluster.kill_nodes(&indexes).await?;
    for index in indexes {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
    }
    cluster.wait_until_healthy().await?;
    cluster.wait_until_upgraded().await.map(drop)
}

/// Makes every node write its checkpoints and index files.
async fn save_files(cluster: &mut LocalCluster) -> Result<()> {
    for index in 0..cluster.nodes.len() {
        cluster
            .restart_with_binary(index, &get_released_binary())
            .await?;
    }
    cluster.wait_until_healthy().await
}

async fn read_metric(node: &Node, name: &str) -> Result<f64> {
    let (_, metrics) = node.endpoint.get_text("/metrics").await?;
    let value = metrics.lines().find_map(|line| line.strip_prefix(name));
    Ok(value.context("the metric is missing")?.trim().parse()?)
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn checkpoints_index_files_the_log_and_tokens_give_the_same_state() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    load_rows(&cluster.nodes[0]).await?;
    wait_until("an index file for each collection", async || {
        let inserted_count =
            read_metric(&cluster.nodes[0], "tidegate_index_inserted_rows_total").await?;
        ensure!(
            inserted_count >= 2.0 * ROW_COUNT as f64,
            "{inserted_count} rows are indexed"
        );
        let mut files = list_files(directory.path())?;
        files.retain(|path| {
            path.extension()
                .is_some_and(|extension| extension == "index")
        });
        ensure!(files.len() == COLLECTIONS.len(), "there are {files:?}");
        Ok(())
    })
    .await?;
    save_files(&mut cluster).await?;

    // These writes are only in the log. Release 0.1.0 compares the times as text, and lets an update
    // restore a row that the filter deletes.
    let node = &cluster.nodes[0];
    let is_first_release = node.endpoint.get_status().await?["build"].is_null();
    let updated_id = if is_first_release { "5" } else { "11" };
    for (name, ..) in COLLECTIONS {
        for write in [
            json!({"delete_filter": {"group": {"$in": [3, 4]}}}),
            json!({"delete_filter": {"time": {"$lt": "2026-01-01T03:00:00Z"}}}),
            json!({"delete_filter": {"group": 5}, "updates": [{"id": updated_id, "attributes": {"a": 1}}]}),
            json!({"deletes": ["6"], "updates": [{"id": "7", "attributes": {"time": null}}]}),
        ] {
            post_request(node, name, "write", write).await?;
        }
        let write = json!({"deletes": ["8"], "conditions": [{"id": "8", "commit_timestamp": "0"}]});
        let reply = send_request(node, Method::POST, &format!("{name}/write"), write).await?;
        assert!(matches!(reply, Reply::Error(_)), "{reply:?}");
    }
    let expected = read_contents(
        node,
        &post_request(node, "short", "write", json!({})).await?["token"],
    )
    .await?;
    let last_write = json!({"deletes": ["6"], "request_id": Uuid::now_v7().to_string()});
    let response = post_request(node, "short", "write", last_write.clone()).await?;

    upgrade_after_crash(&mut cluster).await?;
    let node = &cluster.nodes[0];
    let repeated = post_request(node, "short", "write", last_write).await?;
    assert_eq!(repeated["commit_timestamp"], response["commit_timestamp"]);
    assert_equal_contents(&read_contents(node, &response["token"]).await?, &expected);
    for (name, dimension, _) in COLLECTIONS {
        let search = json!({"vector": generate_vector(9, dimension), "k": 1});
        assert_eq!(
            post_request(node, name, "search", search).await?["hits"][0]["id"],
            "9"
        );
    }
    let inserted_count = read_metric(node, "tidegate_index_inserted_rows_total").await?;
    assert!(
        inserted_count < ROW_COUNT as f64,
        "{inserted_count} rows were indexed again"
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_shard_map_keeps_its_layout_and_deletes_reach_the_stored_copies() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1).with_shards(3, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    load_rows(&cluster.nodes[0]).await?;
    cluster
        .start_resharding(json!({"placement": "neighborhood"}))
        .await?;
    let layout = cluster.wait_until_settled().await?["active"].take();
    assert_eq!(layout["neighborhood_collections"], json!(["short", "long"]));
    let token = post_request(&cluster.nodes[0], "short", "write", json!({})).await?["token"].take();
    let expected = read_contents(&cluster.nodes[1], &token).await?;
    save_files(&mut cluster).await?;

    upgrade_after_crash(&mut cluster).await?;
    let node = &cluster.nodes[1];
    assert_equal_contents(&read_contents(node, &token).await?, &expected);
    for (name, dimension, _) in COLLECTIONS {
        let write = json!({"delete_filter": {"group": {"$gte": 0}}});
        let token = &post_request(node, name, "write", write).await?["token"];
        let search = json!({"token": token, "vector": generate_vector(1, dimension), "k": 10, "exact": true});
        assert_eq!(
            post_request(node, name, "search", search).await?["hits"],
            json!([])
        );
    }
    assert!(layout["layout"].is_string());
    assert_eq!(
        cluster.wait_until_settled().await?["active"]["layout"],
        layout["layout"]
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_backup_restores_every_row() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let backup_path = directory.path().join("backup");
    let mut contents = Vec::new();
    for (binary, command) in [
        (&*get_released_binary(), "backup"),
        (get_current_binary(), "restore"),
    ] {
        let cluster_directory = tempfile::tempdir()?;
        let cluster =
            LocalCluster::start(&ClusterOptions::new(binary, 1), cluster_directory.path()).await?;
        let node = &cluster.nodes[0];
        if command == "backup" {
            load_rows(node).await?;
        }
        let arguments = [command, "--url", &node.description.url];
        let output = Command::new(binary)
            .args(arguments)
            .arg(&backup_path)
            .output()?;
        assert!(output.status.success(), "{output:?}");
        let token = &post_request(node, "short", "write", json!({})).await?["token"];
        let mut rows = read_contents(node, token).await?;
        rows.iter_mut()
            .for_each(|row| row["commit_timestamp"] = Value::Null);
        contents.push(rows);
    }
    assert_equal_contents(&contents[1], &contents[0]);
    Ok(())
}
