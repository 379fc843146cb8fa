//! Rows that the page cache does not hold give the same answers as cached ones.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rustix::fs::{Advice, fadvise, statfs};
use serde_json::{Value, json};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};

use crate::fixture::*;

const LONG_DIMENSION: usize = 384;
const ROW_COUNT: usize = 300;
const TMPFS_MAGIC: u32 = 0x0102_1994;

/// Evicts the pages of the row files that the node has not accessed.
fn evict_files(directory: &Path) -> Result<()> {
    for file in fs::read_dir(directory)?.flat_map(|entry| File::open(entry?.path())) {
        fadvise(&file, 0, None, Advice::DontNeed)?;
    }
    Ok(())
}

async fn fetch_answer(client: &Client, suffix: &str, mut body: Value) -> Result<[Value; 2]> {
    body["consistency"] = json!("strong");
    let mut response = client
        .call_until_success(Method::POST, suffix, body)
        .await?;
    Ok(["hits", "rows"].map(|field| response[field].take()))
}

#[tokio::test]
async fn uncached_rows_give_the_same_answers() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let (client, node) = (&fixture.clients[0], &fixture.cluster.nodes[0]);
    let directory = node.description.data_dir.join("rows");
    let can_evict = statfs(&directory)?.f_type as u32 != TMPFS_MAGIC;
    let rng = &mut StdRng::seed_from_u64(1);
    let mut generate_vector = || Vec::from_iter((0..LONG_DIMENSION).map(|_| rng.random::<i8>()));
    let upserts = Vec::from_iter(
        (0..ROW_COUNT).map(|row| json!({"id": row.to_string(), "vector": generate_vector()})),
    );
    for (vector_type, suffix, body) in [
        ("float32", "/get", json!({"ids": ["7", "299", "150"]})),
        (
            "float16",
            "/search",
            json!({"vector": generate_vector(), "k": 10}),
        ),
        ("float32", "/search", json!({"id": "7", "k": 10})),
        ("float16", "/scan", json!({"limit": ROW_COUNT})),
    ] {
        // An index may access the mapped rows first, which keeps them cached.
        wait_until("a read from the disk", async || {
            client.call_until_success(Method::DELETE, "", json!({})).await?;
            let settings = json!({"dimension": LONG_DIMENSION, "metric": "cosine", "vector_type": vector_type});
            client.call_until_success(Method::PUT, "", settings).await?;
            client.write(json!({"upserts": upserts})).await?;
            let expected = fetch_answer(client, suffix, body.clone()).await?;
            // A purge writes a checkpoint.
            let reply = node.endpoint.send_json(Method::POST, "/v1/cluster/purge", json!({}), PROGRESS_TIMEOUT).await;
            ensure!(matches!(reply, Ok(Reply::Success(_))), "{reply:?}");
            // Later batches make the table read from that checkpoint.
            for _ in 0..4 {
                client.delete_rows([0]).await?;
            }
            evict_files(&directory)?;
            let read_count = client.get_metric("tidegate_disk_reads_total").await?;
            assert_eq!(fetch_answer(client, suffix, body.clone()).await?, expected);
            ensure!(client.get_metric("tidegate_disk_reads_total").await? > read_count || !can_evict);
            Ok(())
        })
        .await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_filter_reads_uncached_long_strings_in_batches() -> Result<()> {
    let fixture = Fixture::start(1).await?;
    let (client, node) = (&fixture.clients[0], &fixture.cluster.nodes[0]);
    client
        .call_until_success(Method::DELETE, "", json!({}))
        .await?;
    let settings = json!({"dimension": 1, "metric": "l2"});
    client.call_until_success(Method::PUT, "", settings).await?;
    let upserts = Vec::from_iter((0..ROW_COUNT).map(|row| {
        let attributes = json!({"text": format!("w{row:04} ").repeat(500)});
        json!({"id": row.to_string(), "vector": [row], "attributes": attributes})
    }));
    client.write(json!({"upserts": upserts})).await?;
    // A purge writes a checkpoint.
    wait_until("a purge", async || {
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
        Ok(())
    })
    .await?;
    evict_files(&node.description.data_dir.join("rows"))?;
    let body =
        json!({"vector": [0], "k": 10, "exact": true, "filter": {"text": {"$match": "w0299"}}});
    let [hits, _] = fetch_answer(client, "/search", body).await?;
    assert_eq!(hits[0]["id"], "299");
    let batch_count = client
        .get_metric("tidegate_disk_read_batches_total")
        .await?;
    assert!(batch_count < (ROW_COUNT / 4) as f64, "{batch_count}");
    Ok(())
}
