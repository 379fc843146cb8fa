//! A dotted name changes its meaning with the cluster version, for reads and deletes together.

use std::fs::File;

use anyhow::Result;
use serde_json::{Value, json};
use tidegate_check::cluster::{ClusterOptions, LocalCluster};
use tidegate_check::transport::Method;
use tidegate_core::ClusterVersion;

use crate::{expect_success, get_current_binary, get_released_binary, post_request};

async fn check_meaning(cluster: &LocalCluster, version: u64) -> Result<()> {
    let has_paths = version >= ClusterVersion::V4.to_number().into();
    let (filter, expected) = (json!({"a.b": 1}), 1 + usize::from(has_paths));
    let upserts = json!({"upserts": [
        {"id": "literal", "vector": [1], "attributes": {"a.b": 1}},
        {"id": "nested", "vector": [2], "attributes": {"a": {"b": 1}}},
    ]});
    for node in &cluster.nodes {
        let post = async |path, body| expect_success(node, Method::POST, path, body).await;
        let token = post("notes/write", upserts.clone()).await?["token"].take();
        let search = json!({"vector": [1], "k": 2, "filter": filter, "token": token});
        let counts = [
            post("notes/search", search).await?["hits"]
                .as_array()
                .map(Vec::len)
                .into(),
            post("notes/count", json!({"filter": filter, "token": token})).await?["count"].take(),
            post("notes/write", json!({"delete_filter": filter})).await?["deleted_count"].take(),
        ];
        assert_eq!(
            counts, [expected; 3],
            "{} at version {version}",
            node.description.id
        );
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn reads_and_deletes_agree_at_each_step_of_an_upgrade() -> Result<()> {
    for order in [[0, 1, 2], [2, 1, 0]] {
        let directory = tempfile::tempdir()?;
        let options = ClusterOptions::new(get_released_binary(), 1).with_shards(2, 1);
        let mut cluster = LocalCluster::start(&options, directory.path()).await?;
        let released_version = cluster.wait_until_upgraded().await?;
        let settings = json!({"dimension": 1, "metric": "l2"});
        expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
        for index in order {
            check_meaning(&cluster, released_version).await?;
            cluster
                .restart_with_binary(index, get_current_binary())
                .await?;
            cluster.wait_until_healthy().await?;
        }
        check_meaning(&cluster, cluster.wait_until_upgraded().await?).await?;
    }
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_version_that_the_log_has_not_recorded_changes_no_read() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1).with_shards(2, 1);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    let released_version = cluster.wait_until_upgraded().await?;
    let settings = json!({"dimension": 1, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
    let create_row =
        |id: u32| json!({"id": id.to_string(), "vector": [1], "attributes": {"a": {"b": 1}}});
    let write = json!({"upserts": Vec::from_iter((0..32).map(create_row))});
    let token = post_request(&cluster.nodes[0], "notes", "write", write).await?["token"].take();

    // An index node stores this if it hears from a leader that fails before it records the version.
    let marker = format!("LOCK/cluster-version-{}", ClusterVersion::CURRENT);
    File::create(cluster.nodes[1].description.data_dir.join(marker))?;
    for index in [0, 1] {
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
        cluster.wait_until_healthy().await?;
    }
    let search = json!({"vector": [1], "k": 32, "filter": {"a.b": {"$ne": 1}}, "token": token});
    let answer = post_request(&cluster.nodes[1], "notes", "search", search).await?;
    let delete = json!({"delete_filter": {"a.b": {"$ne": 1}}});
    let result = post_request(&cluster.nodes[1], "notes", "write", delete).await?;
    assert_eq!(
        result["deleted_count"],
        json!(answer["hits"].as_array().map(Vec::len)),
        "at version {released_version}"
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn the_watermark_of_a_search_decides_its_meaning_on_every_node() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 1).with_shards(1, 3);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    cluster.wait_until_upgraded().await?;
    let settings = json!({"dimension": 1, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
    let write =
        json!({"upserts": [{"id": "nested", "vector": [1], "attributes": {"a": {"b": 1}}}]});
    let token = post_request(&cluster.nodes[0], "notes", "write", write).await?["token"].take();
    for index in 0..cluster.nodes.len() {
        cluster.wait_until_healthy().await?;
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
    }
    // Returns the last watermark with the old meaning, and the first with the new one.
    let find_change = async |node| {
        let search = json!({"vector": [1], "k": 1, "filter": {"a.b": 1}, "token": token});
        let mut last_old = 0;
        loop {
            let answer = expect_success(node, Method::POST, "notes/search", search.clone()).await?;
            let watermark: u64 = answer["watermark"].as_str().unwrap_or_default().parse()?;
            if answer["hits"] != json!([]) {
                return anyhow::Ok((last_old, watermark));
            }
            last_old = last_old.max(watermark);
        }
    };
    let changes = futures::future::try_join_all(cluster.nodes.iter().map(find_change));
    let (changes, _) = tokio::try_join!(changes, cluster.wait_until_upgraded())?;
    let (old, new): (Vec<_>, Vec<_>) = changes.into_iter().unzip();
    assert!(
        old.iter().max() < new.iter().min(),
        "old meaning at {old:?}, new one at {new:?}"
    );
    Ok(())
}

#[tokio::test]
#[ignore = "needs the released binary"]
async fn a_stale_read_has_the_meaning_of_the_version_that_all_nodes_report() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions::new(get_released_binary(), 3);
    let mut cluster = LocalCluster::start(&options, directory.path()).await?;
    cluster.wait_until_upgraded().await?;
    let settings = json!({"dimension": 1, "metric": "l2"});
    expect_success(&cluster.nodes[0], Method::PUT, "notes", settings).await?;
    let write =
        json!({"upserts": [{"id": "nested", "vector": [1], "attributes": {"a": {"b": 1}}}]});
    post_request(&cluster.nodes[0], "notes", "write", write).await?;
    for index in 0..3 {
        cluster.wait_until_healthy().await?;
        if index == 2 {
            let faults = json!({"index_delay_ms": 600_000});
            cluster.nodes[0].inject_faults(faults).await?;
        }
        cluster
            .restart_with_binary(index, get_current_binary())
            .await?;
    }
    cluster.wait_until_upgraded().await?;
    let read = json!({"filter": {"a.b": 1}, "max_staleness_ms": 600_000});
    let mut search = read.clone();
    (search["vector"], search["k"]) = (json!([1]), json!(1));
    for node in &cluster.nodes {
        let post = async |operation, body: &Value| {
            post_request(node, "notes", operation, body.clone()).await
        };
        let ids = [
            post("search", &search).await?["hits"][0]["id"].take(),
            post("scan", &read).await?["rows"][0]["id"].take(),
        ];
        assert_eq!(ids, ["nested"; 2], "{}", node.description.id);
        assert_eq!(post("count", &read).await?["count"], 1);
    }
    Ok(())
}
