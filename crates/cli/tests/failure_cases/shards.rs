//! Cases of a sharded cluster that the random workload and its faults do not reach.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::rows::{Key, Metric, Version, format_id, generate_vector};
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;

use crate::fixture::*;

/// So few rows that each shard is scanned exactly, and only a shard that is not asked loses a hit.
const ROW_COUNT: Key = 3000;
const OWN_KEY: Key = ROW_COUNT;

/// Returns a vector that has the largest dot product with the vector of `query_version`, but points
/// nearly in the direction of `other_version`, which decides its shard.
fn generate_outlier(query_version: Version, other_version: Version) -> Vec<f32> {
    let [query, other] =
        [query_version, other_version].map(|version| generate_vector(version, DIMENSION));
    let overlap =
        Metric::Dot.compute_score(&query, &other) / Metric::Dot.compute_score(&query, &query);
    (query.iter().zip(other))
        .map(|(query, other)| 3.0 * query + 30.0 * (other - overlap * query))
        .collect()
}

#[tokio::test]
async fn own_row_is_returned_from_a_shard_that_is_not_asked() -> Result<()> {
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(4, 1)).await?;
    let writer = &fixture.clients[0];
    (writer.call_until_success(Method::DELETE, "", json!({}))).await?;
    let settings = json!({"dimension": DIMENSION, "metric": "dot"});
    writer.call_until_success(Method::PUT, "", settings).await?;
    writer.load_rows(0..ROW_COUNT).await?;
    let settings = json!({"placement": "neighborhood"});
    fixture.cluster.start_resharding(settings).await?;
    fixture.cluster.wait_until_settled().await?;

    // A node skips shards only after it has sampled searches.
    for client in &fixture.clients {
        for key in 100..200 {
            let search = build_search(key, 10);
            (client.call_until_success(Method::POST, "/search", search)).await?;
        }
    }
    let mut unprobed_count = 0;
    for (version, client) in (0..100).zip(fixture.clients.iter().cycle()) {
        let vector = generate_outlier(version, version + 100);
        let write = json!({"upserts": [{"id": format_id(OWN_KEY), "vector": vector}]});
        let token = writer.write(write).await?.token;
        let mut search = build_search(version, 10);
        let answer = client
            .read_locally("/search", search.clone(), &token)
            .await?;
        let keys = list_hit_keys(&answer);
        assert!(
            keys.len() == 10 && keys[0] == OWN_KEY && !keys[1..].contains(&OWN_KEY),
            "version {version}: {answer}"
        );

        search["consistency"] = "strong".into();
        let answer = (client.call_until_success(Method::POST, "/search", search)).await?;
        unprobed_count += usize::from(!list_hit_keys(&answer).contains(&OWN_KEY));
    }
    assert!(
        unprobed_count >= 10,
        "only {unprobed_count} searches without a token skipped the shard of the own row"
    );
    Ok(())
}

/// Asserts that a search on each running node returns exactly the rows `expected`.
async fn assert_searches_return(
    fixture: &Fixture,
    expected: &BTreeSet<Key>,
    token: &str,
) -> Result<()> {
    for (node, client) in fixture.cluster.nodes.iter().zip(&fixture.clients) {
        if node.is_running() {
            let answer = client
                .read_locally("/search", build_search(0, 1000), token)
                .await?;
            let keys = collect_keys(get_array(&answer, "hits"));
            assert_eq!(&keys, expected, "node {}", node.description.id);
        }
    }
    Ok(())
}

#[tokio::test]
async fn copies_forget_the_rows_and_the_layout_that_a_forced_recovery_loses() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(2, 1)).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let lagging = 3 - leader - follower;
    let kept = fixture.clients[leader].load_rows(0..200).await?;
    fixture.clients[lagging].get_rows(0..1, &kept.token).await?;
    fixture.cluster.nodes[lagging].kill().await?;

    fixture.clients[leader].delete_rows(0..100).await?;
    let lost = fixture.clients[leader].load_rows(200..300).await?;
    let settings = json!({"shards": 3, "placement": "neighborhood"});
    fixture.cluster.start_resharding(settings).await?;
    fixture.cluster.wait_until_settled().await?;
    assert_searches_return(&fixture, &BTreeSet::from_iter(100..300), &lost.token).await?;

    fixture.cluster.kill_nodes(&[leader, follower]).await?;
    empty_directory(&fixture.cluster.nodes[follower].description.data_dir)?;
    fixture.cluster.nodes[follower].restart()?;
    fixture.cluster.nodes[lagging].restart()?;
    fixture.proceed_without(leader, lagging).await?;

    let latest = fixture.clients[lagging].load_rows(300..400).await?;
    let expected = BTreeSet::from_iter((0..200).chain(300..400));
    assert_searches_return(&fixture, &expected, &latest.token).await?;
    let settings = json!({"shards": 3, "placement": "hash"});
    fixture.cluster.start_resharding(settings).await?;
    fixture.cluster.wait_until_settled().await?;
    assert_searches_return(&fixture, &expected, &latest.token).await
}

#[tokio::test]
async fn index_nodes_leave_an_abandoned_epoch_with_a_higher_number() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(2, 1)).await?;
    let common = fixture.clients[0].load_rows(0..20).await?;
    fixture.clients[2].get_rows(0..1, &common.token).await?;
    for (intact, missing, clock_offset_ms, keys) in [(0, 2, 3_600_000, 20..30), (2, 0, 0, 30..40)] {
        fixture.cluster.kill_nodes(&[0, 1, 2]).await?;
        empty_directory(&fixture.cluster.nodes[1].description.data_dir)?;
        fixture.cluster.nodes[1].restart()?;
        let receiver = &mut fixture.cluster.nodes[intact];
        receiver.restart()?;
        wait_until("a status", async || receiver.endpoint.get_status().await).await?;
        let faults = json!({"clock_offset_ms": clock_offset_ms});
        receiver.inject_faults(faults).await?;
        fixture.proceed_without(missing, intact).await?;
        fixture.cluster.nodes[intact].clear_faults().await?;

        let latest = fixture.clients[intact].load_rows(keys.clone()).await?;
        let settings = json!({"shards": 1 + intact, "placement": "hash"});
        fixture.cluster.start_resharding(settings).await?;
        fixture.cluster.wait_until_settled().await?;
        let expected = BTreeSet::from_iter((0..20).chain(keys));
        assert_searches_return(&fixture, &expected, &latest.token).await?;
    }
    Ok(())
}

/// Waits until the status of `client` names the `expected` unavailable shards, and checks that its
/// probe and metrics agree.
async fn check_unavailable_shards(client: &Client, expected: serde_json::Value) -> Result<()> {
    let shard_count = expected.as_array().map_or(0, Vec::len);
    wait_until("the node to report the unavailable shards", async || {
        let status = client.0.get_status().await?;
        ensure!(
            status["unavailable_shards"] == expected && status["is_ready"] == (shard_count == 0),
            "{status}"
        );
        Ok(())
    })
    .await?;
    let (probe_status, ready_gauge) = if shard_count == 0 {
        (200, 1.0)
    } else {
        (503, 0.0)
    };
    assert_eq!(client.0.get_text("/readyz").await?.0, probe_status);
    assert_eq!(client.0.get_text("/readyz/writes").await?.0, 200);
    client.load_rows(0..1).await?;
    assert_eq!(client.get_metric("tidegate_ready").await?, ready_gauge);
    assert_eq!(
        client.get_metric("tidegate_unavailable_shards").await?,
        shard_count as f64
    );
    Ok(())
}

#[tokio::test]
async fn nodes_are_ready_only_for_writes_while_a_shard_has_no_copy() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(2, 1)).await?;
    let (log_node, index_node) = (fixture.clients[0].clone(), fixture.clients[1].clone());
    assert_eq!(log_node.get_metric("tidegate_voter").await?, 1.0);
    assert!(
        !index_node
            .0
            .get_text("/metrics")
            .await?
            .1
            .contains("tidegate_voter")
    );

    fixture.cluster.kill_nodes(&[1, 2]).await?;
    check_unavailable_shards(&log_node, json!([0, 1])).await?;

    fixture.recover().await?;
    for client in &fixture.clients {
        check_unavailable_shards(client, json!([])).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_fifth_copy_follows_a_sibling_and_outlives_it() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 5)).await?;
    let [writer, child] = [0, 5].map(|index| fixture.clients[index].clone());
    writer.load_rows(0..100).await?;
    child.wait_for_hosted_rows(100).await?;
    fixture
        .cluster
        .block_links(|source, destination| (source, destination) == (5, 0))
        .await?;
    writer.load_rows(100..200).await?;
    writer.delete_rows(0..50).await?;
    child.wait_for_hosted_rows(150).await?;

    fixture.recover().await?;
    fixture.cluster.kill_nodes(&[1, 2, 3, 4]).await?;
    let token = writer.delete_rows(50..100).await?.token;
    assert_searches_return(&fixture, &BTreeSet::from_iter(100..200), &token).await
}

#[tokio::test]
async fn a_shard_runs_a_large_batch_on_its_bulk_workers() -> Result<()> {
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    let token = fixture.clients[0].load_rows(0..100).await?.token;
    let batch = json!({"searches": vec![build_search(0, 10); 256], "token": token});
    let count_context_switches = || -> Result<u64> {
        let mut statuses = read_thread_statuses(fixture.cluster.nodes[1].description.pid)?;
        statuses.retain(|status| status.contains("read-bulk"));
        (statuses.iter().flat_map(|status| status.lines()))
            .filter_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))
            .map(|count| Ok(count.trim().parse::<u64>()?))
            .sum()
    };
    for client in &fixture.clients {
        let initial_count = count_context_switches()?;
        wait_until("a bulk worker to run", async || {
            (client.call_until_success(Method::POST, "/search/batch", batch.clone())).await?;
            ensure!(count_context_switches()? > initial_count, "none has woken");
            Ok(())
        })
        .await?;
    }
    Ok(())
}
