//! Copies of shards that lag, lack memory or are removed.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use uuid::Uuid;

use crate::fixture::*;

/// The only log node has the index 0.
const INDEX_NODE: usize = 1;

async fn start_fixture(shard_count: usize, copy_count: usize) -> Result<Fixture> {
    Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(shard_count, copy_count)).await
}

#[tokio::test]
async fn copies_keep_the_watermark_of_a_lagging_shard_while_searches_request_it() -> Result<()> {
    // It exceeds the history that a copy keeps without such requests.
    const DELAY_MS: u64 = 7500;
    let mut fixture = start_fixture(2, 1).await?;
    let token = fixture.clients[0].load_rows(0..20).await?.token;
    fixture.clients[0]
        .read_locally("/search", build_search(0, 20), &token)
        .await?;
    let faults = json!({"index_delay_ms": DELAY_MS});
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(faults)
        .await?;
    let search_time = Instant::now() + Duration::from_millis(DELAY_MS);
    let mut search = build_search(0, 20);
    search["max_staleness_ms"] = 600_000.into();
    let response = wait_until("a search at the lagging watermark", async || {
        let client = &fixture.clients[0];
        client.load_rows(0..20).await?;
        ensure!(Instant::now() >= search_time, "the lag is still growing");
        match client.call(Method::POST, "/search", search.clone()).await? {
            Reply::Success(response) => Ok(response),
            Reply::Error(error) => anyhow::bail!("{error}"),
        }
    });
    let response = response.await?;
    assert_eq!(
        collect_keys(get_array(&response, "hits")),
        (0..20).collect()
    );
    Ok(())
}

#[tokio::test]
async fn a_node_without_memory_discards_the_next_layout_and_keeps_serving() -> Result<()> {
    let mut fixture = start_fixture(1, 1).await?;
    fixture.clients[0].load_rows(0..20).await?;
    let client = &fixture.clients[INDEX_NODE];
    client.wait_for_hosted_rows(20).await?;
    let mut faults = json!({"index_delay_ms": 600_000});
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(faults.clone())
        .await?;
    fixture.cluster.start_resharding(json!({})).await?;
    client.wait_for_hosted_rows(40).await?;
    faults["memory_limit_bytes"] = (1 << 20).into();
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(faults)
        .await?;
    client.wait_for_hosted_rows(20).await
}

#[tokio::test]
async fn a_removed_node_that_was_paused_takes_no_copy() -> Result<()> {
    let mut fixture = start_fixture(1, 2).await?;
    fixture.cluster.remove_index_node(INDEX_NODE).await?;
    fixture.cluster.wait_until_settled().await?;
    let wait_for_length = async |node: usize, field: &str, expected: usize| {
        wait_until(&format!("{expected} {field}"), async || {
            let status = fixture.clients[node].0.get_status().await?;
            ensure!(
                status[field].as_array().map_or(0, Vec::len) == expected,
                "{status}"
            );
            Ok(())
        })
        .await
    };
    wait_for_length(INDEX_NODE, "shards", 0).await?;
    fixture.cluster.nodes[INDEX_NODE].pause();
    wait_for_length(0, "index_nodes", 1).await?;
    fixture.cluster.nodes[INDEX_NODE].resume();
    wait_for_length(0, "index_nodes", 2).await?;
    let status = fixture.cluster.wait_until_settled().await?;
    assert_eq!(status["nodes"][0]["copies"], json!([]), "{status}");
    Ok(())
}

async fn wait_for_space_alarm(client: &Client) -> Result<()> {
    wait_until("the space alarm", async || {
        ensure!(client.get_metric("tidegate_space_alarm").await? > 0.0);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_last_live_copy_raises_the_memory_alarm() -> Result<()> {
    let mut fixture = start_fixture(1, 2).await?;
    fixture.cluster.kill_nodes(&[INDEX_NODE + 1]).await?;
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(json!({"memory_limit_bytes": 1}))
        .await?;
    wait_for_space_alarm(&fixture.clients[0]).await
}

#[tokio::test]
async fn the_memory_alarm_lasts_until_a_discarded_copy_is_rebuilt() -> Result<()> {
    let mut fixture = start_fixture(1, 2).await?;
    let [writer, small] = [0, INDEX_NODE].map(|index| fixture.clients[index].clone());
    writer.load_rows(0..20).await?;
    small.wait_for_hosted_rows(20).await?;
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(json!({"memory_limit_bytes": 1}))
        .await?;
    wait_until("the copy to be discarded", async || {
        writer.load_rows(0..20).await?;
        ensure!(small.0.get_status().await?["shards"][0]["row_count"] != 20);
        Ok(())
    })
    .await?;
    // The node has free memory again, but its new copy cannot catch up.
    let faults = json!({"index_delay_ms": 600_000, "memory_limit_bytes": 1_u64 << 50});
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(faults)
        .await?;
    fixture.cluster.kill_nodes(&[INDEX_NODE + 1]).await?;
    wait_for_space_alarm(&writer).await?;
    writer.delete_rows(0..10).await?;
    fixture.cluster.nodes[INDEX_NODE].clear_faults().await?;
    writer.load_rows(0..30).await?;
    small.wait_for_hosted_rows(30).await
}

#[tokio::test]
async fn upserts_wait_while_unreported_rows_could_exhaust_an_index_node() -> Result<()> {
    const LIMIT_BYTES: usize = 256 << 20;
    const TEXT_BYTES: usize = 60_000;
    const ROW_COUNT: usize = 16;
    let mut fixture = start_fixture(1, 1).await?;
    let writer = fixture.clients[0].clone();
    let faults = json!({"index_delay_ms": 600_000, "memory_limit_bytes": LIMIT_BYTES});
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(faults)
        .await?;
    // Half of the limit does not raise the alarm.
    for batch in 0..LIMIT_BYTES / 2 / (ROW_COUNT * TEXT_BYTES) {
        let upserts = (0..ROW_COUNT).map(|row| {
            json!({
                "id": format!("{batch}-{row}"),
                "vector": vec![1; DIMENSION],
                "attributes": {"text": "x".repeat(TEXT_BYTES)},
            })
        });
        let write = json!({"upserts": Vec::from_iter(upserts), "timeout_ms": 2000});
        let reply = writer.call(Method::POST, "/write", write).await?;
        if format!("{reply:?}").contains("rows that it has not indexed") {
            assert_eq!(reply.get_error_code(), Some("OVERLOADED"));
            writer.delete_rows(0..1).await?;
            fixture.cluster.nodes[INDEX_NODE].clear_faults().await?;
            return writer.load_rows(0..20).await.map(drop);
        }
    }
    anyhow::bail!("no upsert was refused")
}

const MEMORY_LIMIT_BYTES: usize = 150 << 20;
const LARGE_ROW_BYTES: usize = 60_000;

/// Upserts `row_count` rows of [`LARGE_ROW_BYTES`]. Returns false if the index nodes lack the memory.
async fn try_write_large_rows(client: &Client, batch: usize, row_count: usize) -> Result<bool> {
    let upserts = (0..row_count).map(|row| {
        json!({
            "id": format!("{batch}-{row}"),
            "vector": vec![1; DIMENSION],
            "attributes": {"text": "x".repeat(LARGE_ROW_BYTES)},
        })
    });
    let write = json!({"upserts": Vec::from_iter(upserts), "timeout_ms": 3000});
    wait_until("the write's result", async || {
        match client.call(Method::POST, "/write", write.clone()).await? {
            Reply::Success(_) => Ok(true),
            Reply::Error(error) if error.to_string().contains("has not indexed") => Ok(false),
            Reply::Error(error) => anyhow::bail!("{error}"),
        }
    })
    .await
}

/// Gives one index node [`MEMORY_LIMIT_BYTES`]. The end of an alarm shows that the log node knows.
async fn limit_index_node(fixture: &mut Fixture, index_delay_ms: u64) -> Result<()> {
    let (node, client) = (&mut fixture.cluster.nodes[INDEX_NODE], &fixture.clients[0]);
    node.inject_faults(json!({"memory_limit_bytes": 1})).await?;
    wait_for_space_alarm(client).await?;
    let faults =
        json!({"index_delay_ms": index_delay_ms, "memory_limit_bytes": MEMORY_LIMIT_BYTES});
    node.inject_faults(faults).await?;
    wait_until("the end of the alarm", async || {
        ensure!(client.get_metric("tidegate_space_alarm").await? == 0.0);
        Ok(())
    })
    .await
}

/// Fails unless upserts are refused before they reach a third of [`MEMORY_LIMIT_BYTES`].
async fn write_until_refused(client: &Client) -> Result<()> {
    const ROW_COUNT: usize = 32;
    for batch in 0..MEMORY_LIMIT_BYTES / 3 / (ROW_COUNT * LARGE_ROW_BYTES) {
        if !try_write_large_rows(client, batch, ROW_COUNT).await? {
            ensure!(batch > 0, "the first upsert was refused");
            return client.delete_rows(0..10).await.map(drop);
        }
    }
    anyhow::bail!("no upsert was refused")
}

async fn wait_for_unavailable_shard(client: &Client) -> Result<()> {
    wait_until("an unavailable shard", async || {
        ensure!(client.get_metric("tidegate_unavailable_shards").await? > 0.0);
        Ok(())
    })
    .await
}

#[tokio::test]
async fn one_write_that_could_exhaust_the_index_nodes_is_refused() -> Result<()> {
    let mut fixture = start_fixture(1, 1).await?;
    limit_index_node(&mut fixture, 0).await?;
    let row_count = MEMORY_LIMIT_BYTES / 5 / LARGE_ROW_BYTES;
    assert!(!try_write_large_rows(&fixture.clients[0], 0, row_count).await?);
    assert!(try_write_large_rows(&fixture.clients[0], 1, 20).await?);
    fixture.clients[INDEX_NODE].wait_for_hosted_rows(20).await
}

#[tokio::test]
async fn unreported_rows_must_not_exhaust_any_one_shard() -> Result<()> {
    let mut fixture = start_fixture(4, 1).await?;
    limit_index_node(&mut fixture, 600_000).await?;
    write_until_refused(&fixture.clients[0]).await
}

#[tokio::test]
async fn writes_during_an_outage_cannot_exhaust_the_index_node() -> Result<()> {
    let mut fixture = start_fixture(1, 1).await?;
    limit_index_node(&mut fixture, 0).await?;
    fixture.cluster.nodes[INDEX_NODE].pause();
    wait_for_unavailable_shard(&fixture.clients[0]).await?;
    write_until_refused(&fixture.clients[0]).await
}

#[tokio::test]
async fn the_memory_alarm_outlasts_an_outage_and_a_restart_of_the_log_node() -> Result<()> {
    let mut fixture = start_fixture(1, 1).await?;
    let writer = fixture.clients[0].clone();
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(json!({"memory_limit_bytes": 1}))
        .await?;
    wait_for_space_alarm(&writer).await?;
    fixture.cluster.nodes[INDEX_NODE].pause();
    wait_for_unavailable_shard(&writer).await?;
    fixture.cluster.kill_nodes(&[0]).await?;
    fixture.cluster.nodes[0].restart()?;
    wait_for_space_alarm(&writer).await?;
    fixture.cluster.nodes[INDEX_NODE].resume();
    fixture.cluster.nodes[INDEX_NODE].clear_faults().await?;
    writer.load_rows(0..20).await.map(drop)
}

fn build_large_write(row_count: usize) -> Value {
    let upserts = (0..row_count).map(|row| {
        json!({
            "id": row.to_string(),
            "vector": vec![1; DIMENSION],
            "attributes": {"text": "x".repeat(LARGE_ROW_BYTES)},
        })
    });
    json!({"upserts": Vec::from_iter(upserts), "request_id": Uuid::now_v7().to_string()})
}

/// Pauses the only index node, and returns the number of large rows that take 60% of its write limit.
async fn start_outage() -> Result<(Fixture, usize)> {
    let mut fixture = start_fixture(1, 1).await?;
    limit_index_node(&mut fixture, 0).await?;
    fixture.cluster.nodes[INDEX_NODE].pause();
    wait_for_unavailable_shard(&fixture.clients[0]).await?;
    let row_count = count_accepted_rows(&fixture).await? * 6 / 10;
    Ok((fixture, row_count))
}

/// Returns the number of large rows that the write limit leaves room for.
async fn count_accepted_rows(fixture: &Fixture) -> Result<usize> {
    let write = build_large_write(MEMORY_LIMIT_BYTES / 5 / LARGE_ROW_BYTES);
    let free_bytes = wait_until("a refusal that names the limit", async || {
        let reply = fixture.clients[0].call(Method::POST, "/write", write.clone());
        let reply = format!("{:?}", reply.await?);
        let (_, suffix) = reply.split_once("a write of ").context(reply.clone())?;
        Ok(suffix.split(' ').next().unwrap().parse::<usize>()?)
    })
    .await?;
    Ok(free_bytes / LARGE_ROW_BYTES)
}

fn get_limit_path(fixture: &Fixture) -> PathBuf {
    fixture.cluster.nodes[0]
        .description
        .data_dir
        .join("shard-memory")
}

#[tokio::test]
async fn a_repeat_gets_its_first_result_beyond_the_write_limit() -> Result<()> {
    let (fixture, row_count) = start_outage().await?;
    let write = build_large_write(row_count);
    let first = fixture.clients[0].write(write.clone()).await?;
    let repeat = fixture.clients[0].write(write).await?;
    assert_eq!(repeat.timestamp, first.timestamp);
    Ok(())
}

#[tokio::test]
async fn a_repeat_gets_its_first_result_under_the_space_alarm() -> Result<()> {
    let mut fixture = Fixture::start(1).await?;
    let client = fixture.clients[0].clone();
    let [mut applied, mut refused, unsent] = [1, 2, 3].map(build_large_write);
    client.load_rows(0..1).await?;
    applied["deletes"] = format_ids([0]);
    refused["conditions"] = json!([{"id": "absent", "commit_timestamp": "1"}]);
    let first = client
        .call_until_success(Method::POST, "/write", applied.clone())
        .await?;
    let reply = client.call_until_final(Method::POST, "/write", refused.clone());
    assert_eq!(reply.await?.get_error_code(), Some("FAILED_PRECONDITION"));
    fixture.cluster.nodes[0]
        .inject_faults(json!({"memory_limit_bytes": 1}))
        .await?;
    wait_until("a refusal of the new write", async || {
        let reply = client.call(Method::POST, "/write", build_large_write(1));
        ensure!(reply.await?.get_error_code() == Some("OVERLOADED"));
        Ok(())
    })
    .await?;

    let repeat = client
        .call_until_success(Method::POST, "/write", applied)
        .await?;
    assert_eq!(repeat["commit_timestamp"], first["commit_timestamp"]);
    assert_eq!(repeat["deleted_count"], 1);
    let reply = client
        .call_until_final(Method::POST, "/write", refused)
        .await?;
    assert_eq!(reply.get_error_code(), Some("FAILED_PRECONDITION"));
    assert!(!format!("{reply:?}").contains("outcome-query"), "{reply:?}");

    // A refusal for space stores no result.
    let reply = client.call(Method::POST, "/write", unsent.clone()).await?;
    assert_eq!(reply.get_error_code(), Some("OVERLOADED"));
    fixture.cluster.nodes[0].clear_faults().await?;
    client.write(unsent).await.map(drop)
}

#[tokio::test]
async fn an_update_that_waits_for_memory_does_not_block_smaller_ones() -> Result<()> {
    let mut fixture = start_fixture(1, 1).await?;
    limit_index_node(&mut fixture, 600_000).await?;
    let (client, row_count) = (
        &fixture.clients[0],
        count_accepted_rows(&fixture).await? * 55 / 100,
    );
    client.write(build_large_write(row_count)).await?;
    let build_update = |row_count: usize, timeout_ms: u64| {
        let updates =
            (0..row_count).map(|row| json!({"id": row.to_string(), "attributes": {"a": 1}}));
        // The filter makes it a staged write.
        json!({"updates": Vec::from_iter(updates), "delete_filter": {"a": 2}, "timeout_ms": timeout_ms})
    };
    let update_all = async {
        drop(
            client
                .call(Method::POST, "/write", build_update(row_count, 600_000))
                .await,
        );
        std::future::pending().await
    };
    let update_one = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        client
            .call(Method::POST, "/write", build_update(1, 15_000))
            .await
    };
    let reply = tokio::select! {
        reply = update_all => reply,
        reply = update_one => reply?,
    };
    assert!(matches!(reply, Reply::Success(_)), "{reply:?}");
    Ok(())
}

#[tokio::test]
async fn a_write_beyond_the_limit_of_an_unavailable_shard_does_not_wait() -> Result<()> {
    let (fixture, row_count) = start_outage().await?;
    let client = &fixture.clients[0];
    client.write(build_large_write(row_count)).await?;
    let mut write = build_large_write(row_count);
    // It exceeds `REQUEST_TIMEOUT`.
    write["timeout_ms"] = 600_000.into();
    let reply = client.call(Method::POST, "/write", write).await?;
    assert_eq!(reply.get_error_code(), Some("OVERLOADED"));
    Ok(())
}

#[tokio::test]
async fn log_replay_does_not_count_toward_the_saved_write_limit() -> Result<()> {
    let (mut fixture, row_count) = start_outage().await?;
    let (client, path) = (fixture.clients[0].clone(), get_limit_path(&fixture));
    let previous_content = fs::read(&path)?;
    client.write(build_large_write(row_count)).await?;
    wait_until("the new limit in the file", async || {
        ensure!(fs::read(&path)? != previous_content);
        Ok(())
    })
    .await?;
    fixture.cluster.kill_nodes(&[0]).await?;
    fixture.cluster.nodes[0].restart()?;
    let count = json!({"consistency": "strong"});
    client
        .call_until_success(Method::POST, "/count", count)
        .await?;
    assert!(!try_write_large_rows(&client, 0, row_count).await?);
    assert!(try_write_large_rows(&client, 1, row_count / 4).await?);
    Ok(())
}

#[tokio::test]
async fn a_failed_save_of_the_write_limit_is_repeated() -> Result<()> {
    let mut fixture = start_fixture(1, 1).await?;
    let path = get_limit_path(&fixture);
    // A file cannot be renamed over a directory.
    wait_until("a directory in place of the file", async || {
        drop(fs::remove_file(&path));
        Ok(fs::create_dir(&path)?)
    })
    .await?;
    fixture.cluster.nodes[INDEX_NODE]
        .inject_faults(json!({"memory_limit_bytes": 1}))
        .await?;
    wait_for_space_alarm(&fixture.clients[0]).await?;
    fixture.cluster.nodes[INDEX_NODE].pause();
    wait_for_unavailable_shard(&fixture.clients[0]).await?;
    fs::remove_dir(&path)?;
    wait_until("the file", async || Ok(fs::metadata(&path).map(drop)?)).await
}

#[tokio::test]
async fn the_saved_write_limit_of_another_cluster_is_ignored() -> Result<()> {
    let mut sharded = start_fixture(1, 1).await?;
    sharded.cluster.nodes[INDEX_NODE]
        .inject_faults(json!({"memory_limit_bytes": 1}))
        .await?;
    wait_for_space_alarm(&sharded.clients[0]).await?;
    sharded.cluster.nodes[INDEX_NODE].pause();
    wait_for_unavailable_shard(&sharded.clients[0]).await?;
    let mut fixture = Fixture::start(1).await?;
    fs::copy(get_limit_path(&sharded), get_limit_path(&fixture))?;
    fixture.restart_cluster().await?;
    fixture.clients[0].load_rows(0..20).await.map(drop)
}

#[tokio::test]
async fn a_removal_that_precedes_the_first_map_of_a_restarted_node_stands() -> Result<()> {
    let mut fixture = start_fixture(1, 2).await?;
    fixture.cluster.remove_index_node(INDEX_NODE).await?;
    wait_for_copy_count(&fixture, 0).await?;
    fixture.cluster.kill_nodes(&[INDEX_NODE]).await?;
    fixture.cluster.nodes[INDEX_NODE].restart()?;
    fixture.cluster.nodes[INDEX_NODE].pause();
    fixture.cluster.remove_index_node(INDEX_NODE).await?;
    fixture.cluster.nodes[INDEX_NODE].resume();
    fixture.recover().await?;
    let status = fixture.cluster.wait_until_settled().await?;
    assert_eq!(status["nodes"][0]["copies"], json!([]), "{status}");
    Ok(())
}

#[tokio::test]
async fn a_drained_node_that_restarts_at_once_joins_as_a_new_node() -> Result<()> {
    let mut fixture = start_fixture(1, 2).await?;
    fixture.cluster.remove_index_node(INDEX_NODE).await?;
    wait_for_copy_count(&fixture, 0).await?;
    fixture.cluster.nodes[INDEX_NODE].terminate().await?;
    fixture.recover().await?;
    wait_for_copy_count(&fixture, 1).await
}

async fn wait_for_copy_count(fixture: &Fixture, expected: usize) -> Result<()> {
    wait_until(&format!("{expected} copies on i0"), async || {
        let status = fixture.cluster.wait_until_settled().await?;
        let copies = get_array(&status["nodes"][0], "copies");
        ensure!(copies.len() == expected, "{status}");
        Ok(())
    })
    .await
}
