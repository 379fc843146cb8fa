//! A placement from before cluster version 4 is replaced by one that stores hubs in every shard.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::{ClusterOptions, LocalCluster, Node};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};

use crate::{expect_success, get_current_binary, get_released_binary};

const ROW_COUNT: u32 = 10_000;
const HUB_COUNT: u32 = 1000;
/// A new leader keeps the layout for this long.
const MIN_LAYOUT_LIFETIME: Duration = Duration::from_secs(60);

/// Writes `row_count` rows that are evenly spaced on a circle of radius `norm`.
async fn write_rows(node: &Node, row_count: u32, norm: f64) -> Result<Value> {
    let upserts = Vec::from_iter((0..row_count).map(|row| {
        let angle = std::f64::consts::TAU * f64::from(row) / f64::from(row_count);
        json!({"id": format!("{norm}-{row}"), "vector": [norm * angle.cos(), norm * angle.sin()]})
    }));
    expect_success(
        node,
        Method::POST,
        "notes/write",
        json!({"upserts": upserts}),
    )
    .await
}

/// Returns the active layout once the map is settled, the layout is trained, and `is_expected` accepts it.
async fn wait_for_layout(node: &Node, is_expected: impl Fn(&Value) -> bool) -> Result<Value> {
    wait_until("the expected layout", async || {
        let reply = node.endpoint.send_json(
            Method::GET,
            "/v1/cluster/shards",
            Value::Null,
            PROGRESS_TIMEOUT,
        );
        let Ok(Reply::Success(mut status)) = reply.await else {
            bail!("the request for the shards failed");
        };
        let layout = status["active"].take();
        let is_trained = layout["neighborhood_collections"] == json!(["notes"]);
        ensure!(
            status["is_settled"] == true && is_trained && is_expected(&layout),
            "{layout}"
        );
        Ok(layout)
    })
    .await
}

fn list_row_counts(layout: &Value) -> [u64; 2] {
    [0, 1].map(|shard| layout["shards"][shard]["row_count"].as_u64().unwrap())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn every_shard_stores_new_hubs_after_an_upgrade() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1).with_shards(2, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    let settings = json!({"dimension": 2, "metric": "dot"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
    write_rows(&cluster.nodes[0], ROW_COUNT, 1.0).await?;
    let old_layout = wait_for_layout(&cluster.nodes[0], |_| true).await?;

    for index in 0..cluster.nodes.len() {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
        cluster.wait_until_healthy().await?;
    }
    tokio::time::sleep(MIN_LAYOUT_LIFETIME).await;
    let node = &cluster.nodes[0];
    let new_layout =
        wait_for_layout(node, |layout| layout["layout"] != old_layout["layout"]).await?;
    let expected_counts = list_row_counts(&new_layout).map(|count| count + u64::from(HUB_COUNT));
    write_rows(node, HUB_COUNT, 3.0).await?;
    wait_for_layout(node, |layout| list_row_counts(layout) == expected_counts).await?;
    cluster.check_logs()
}
