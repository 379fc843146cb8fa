//! Cases of a sharded cluster that the random workload and its faults do not reach.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use rand::prelude::*;
use serde_json::json;
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::rows::{Key, format_id};
use tidegate_check::transport::Method;
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};

use crate::fixture::*;

/// So few rows that each shard is scanned exactly, and only a shard that is not asked loses a hit.
const ROW_COUNT: Key = 3000;
const OWN_KEY: Key = ROW_COUNT;
const TOPIC_DIMENSION: usize = 256;

/// Returns `center` plus a uniform value of at most `noise` in each dimension.
fn add_noise(rng: &mut StdRng, center: &[f32], noise: f32) -> Vec<f32> {
    Vec::from_iter(
        center
            .iter()
            .map(|value| value + rng.random_range(-noise..noise)),
    )
}

#[tokio::test]
async fn own_row_is_returned_from_a_shard_that_is_not_asked() -> Result<()> {
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(4, 1)).await?;
    let writer = &fixture.clients[0];
    writer
        .call_until_success(Method::DELETE, "", json!({}))
        .await?;
    let settings = json!({"dimension": TOPIC_DIMENSION, "metric": "l2"});
    writer.call_until_success(Method::PUT, "", settings).await?;
    let rng = &mut StdRng::seed_from_u64(1);
    let topics = [(); 64].map(|()| add_noise(rng, &[0.0; TOPIC_DIMENSION], 1.0));
    let upserts =
        Vec::from_iter((0..ROW_COUNT).zip(topics.iter().cycle()).map(
            |(key, topic)| json!({"id": format_id(key), "vector": add_noise(rng, topic, 1.2)}),
        ));
    for upserts in upserts.chunks(250) {
        writer.write(json!({"upserts": upserts})).await?;
    }
    let settings = json!({"placement": "neighborhood"});
    fixture.cluster.start_resharding(settings).await?;
    fixture.cluster.wait_until_settled().await?;

    // A node skips shards only after it has sampled searches.
    for client in &fixture.clients {
        for topic in topics.iter().cycle().take(100) {
            let search = json!({"vector": add_noise(rng, topic, 1.2), "k": 10});
            client
                .call_until_success(Method::POST, "/search", search)
                .await?;
        }
    }
    let mut unprobed_count = 0;
    for (version, client) in (0..100).zip(fixture.clients.iter().cycle()) {
        // The row shares the noise of the query, so it is the best hit, but another topic decides its shard.
        let [topic, other_topic] =
            [version, version + 1].map(|index: usize| &topics[index % topics.len()]);
        let query = add_noise(rng, topic, 1.2);
        let vector = Vec::from_iter(
            (0..TOPIC_DIMENSION)
                .map(|index| query[index] + 0.9 * (other_topic[index] - topic[index])),
        );
        let write = json!({"upserts": [{"id": format_id(OWN_KEY), "vector": vector}]});
        let token = writer.write(write).await?.token;
        let mut search = json!({"vector": query, "k": 10});
        let answer = client
            .read_locally("/search", search.clone(), &token)
            .await?;
        let keys = list_hit_keys(&answer);
        assert!(
            keys.len() == 10 && keys[0] == OWN_KEY && !keys[1..].contains(&OWN_KEY),
            "version {version}: {answer}"
        );

        search["consistency"] = "strong".into();
        let answer = client
            .call_until_success(Method::POST, "/search", search)
            .await?;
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
    // SIGKILL could lose `kept` too, which the node can serve before it has written it.
    fixture.cluster.nodes[lagging].terminate().await?;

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
    for client in &fixture.clients {
        let search = async || {
            client
                .call_until_success(Method::POST, "/search/batch", batch.clone())
                .await
        };
        wait_for_thread_use(
            fixture.cluster.nodes[1].description.pid,
            "read-bulk",
            search,
        )
        .await?;
    }
    Ok(())
}

/// Repeats `request` until it has woken a thread `name` of the process `pid`.
async fn wait_for_thread_use<T>(
    pid: i32,
    name: &str,
    request: impl AsyncFn() -> Result<T>,
) -> Result<()> {
    let count_context_switches = || -> Result<u64> {
        let mut statuses = read_thread_statuses(pid)?;
        statuses.retain(|status| status.contains(name));
        statuses
            .iter()
            .flat_map(|status| status.lines())
            .filter_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))
            .map(|count| Ok(count.trim().parse::<u64>()?))
            .sum()
    };
    let initial_count = count_context_switches()?;
    wait_until(&format!("a {name} thread to run"), async || {
        request().await?;
        ensure!(count_context_switches()? > initial_count, "none has woken");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn large_changes_and_monitoring_are_encoded_on_the_unpaced_pool() -> Result<()> {
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    let (client, node) = (&fixture.clients[0], &fixture.cluster.nodes[0].description);
    let write_and_search = async |write| {
        let response = client
            .call_until_success(Method::POST, "/write", write)
            .await?;
        let batch = json!({"searches": [build_search(0, 1)], "token": response["token"]});
        client
            .call_until_success(Method::POST, "/search/batch", batch)
            .await
    };
    // Each request is too small to leave its I/O thread.
    let ids = Vec::from_iter((0..24).map(|index| index.to_string()));
    for id in &ids {
        let (vector, body) = (&build_search(0, 1)["vector"], "x".repeat(60_000));
        write_and_search(
            json!({"upserts": [{"id": id, "vector": vector, "attributes": {"body": body}}]}),
        )
        .await?;
    }
    let updates = Vec::from_iter(
        ids.iter()
            .map(|id| json!({"id": id, "attributes": {"edited": true}})),
    );
    wait_for_thread_use(node.pid, "compute", async || {
        write_and_search(json!({"updates": updates})).await
    })
    .await?;
    for path in ["/metrics", "/v1/status"] {
        let fetch = async || {
            let request = reqwest::Client::builder()
                .no_proxy()
                .build()?
                .get(format!("{}{path}", node.url));
            Ok(request.send().await?.error_for_status()?)
        };
        wait_for_thread_use(node.pid, "compute", fetch).await?;
    }
    Ok(())
}

#[tokio::test]
async fn a_hybrid_search_survives_a_change_of_text_attributes() -> Result<()> {
    let options = ClusterOptions::new(BINARY, 1).with_shards(1, 1);
    let mut fixture = Fixture::start_with(&options).await?;
    let (client, index_node) = (&fixture.clients[0], &mut fixture.cluster.nodes[1]);
    let set_text_attribute = async |name: &str| {
        let patch = json!({"text_attributes": [name]});
        client.call_until_success(Method::PATCH, "", patch).await?;
        let token = client.load_rows(0..20).await?.token;
        let search = json!({"text": {"query": "word"}, "k": 20});
        client.read_locally("/search", search, &token).await?;
        anyhow::Ok(token)
    };
    index_node
        .inject_faults(json!({"index_delay_ms": 600_000}))
        .await?;
    let mut search = build_search(0, 20);
    search["text"] = json!({"query": "word"});
    search["timeout_ms"] = 60_000.into();
    search["token"] = set_text_attribute("title").await?.into();
    let path = "/v1/collections/notes/search";
    let send_search = async {
        let reply = (client.0)
            .send_json(Method::POST, path, search, PROGRESS_TIMEOUT)
            .await;
        reply.map_err(|failure| anyhow::anyhow!("{path} got {failure:?}"))
    };
    let replace_text_index = async {
        set_text_attribute("body").await?;
        index_node.clear_faults().await
    };
    let (reply, _) = tokio::try_join!(send_search, replace_text_index)?;
    assert_eq!(reply.get_error_code(), None, "{reply:?}");
    Ok(())
}
