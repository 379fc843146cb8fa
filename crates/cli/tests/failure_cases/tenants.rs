//! A collection with tenants on shards, and on replicas that lag, restart or lose their disk.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;
use tidegate_client::proto::{Upsert, WriteOptions, WriteRequest};
use tidegate_client::{Connection, ConnectionOptions};

use crate::fixture::*;

/// Returns the token of the creation.
async fn recreate_collection(client: &Client, tenant_attribute: Option<&str>) -> Result<String> {
    client
        .call_until_success(Method::DELETE, "", json!({}))
        .await?;
    let settings =
        json!({"dimension": DIMENSION, "metric": "l2", "tenant_attribute": tenant_attribute});
    let creation = client.call_until_success(Method::PUT, "", settings).await?;
    Ok(creation["token"].as_str().unwrap().to_owned())
}

#[tokio::test]
async fn a_write_through_a_lagging_node_gets_the_ids_of_the_recreated_collection() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let client = fixture.clients[leader].clone();
    let url = &fixture.cluster.nodes[follower].description.url;
    let connection = Connection::new(url, &ConnectionOptions::default())?;
    // The first collection has no tenants. The store refuses the first two translations, and the node the last.
    for (attribute, tenant) in [(Some("org"), ""), (None, ""), (Some("org"), "a")] {
        let node = &mut fixture.cluster.nodes[follower];
        node.inject_faults(json!({"log_delay_ms": 1000})).await?;
        recreate_collection(&client, attribute).await?;
        let write = WriteRequest {
            collection: "notes".into(),
            tenant: tenant.into(),
            upserts: vec![Upsert {
                id: "1".into(),
                vector: vec![1.0; DIMENSION],
                attributes: r#"{"org":"a"}"#.into(),
            }],
            options: Some(WriteOptions {
                request_id: uuid::Uuid::now_v7().to_string(),
                timeout_ms: Some(60_000),
                ..WriteOptions::default()
            }),
            ..WriteRequest::default()
        };
        let written =
            wait_until("the write to commit", async || {
                let result = connection.call(write.clone()).await;
                Ok(result
                    .inspect_err(|error| assert!(!error.message.contains("tenant"), "{error}"))?)
            })
            .await?;
        node.clear_faults().await?;
        let page = fixture.clients[follower]
            .read_locally("/scan", json!({}), &written.token)
            .await?;
        let row = &page["rows"][0];
        assert_eq!(
            (row["id"].as_str(), row["tenant"].as_str()),
            (Some("1"), attribute.and(Some("a")))
        );
    }
    Ok(())
}

#[tokio::test]
async fn tenants_survive_a_state_transfer_and_a_restart() -> Result<()> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_small_log()).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let client = fixture.clients[leader].clone();
    fixture.cluster.kill_nodes(&[follower]).await?;
    empty_directory(&fixture.cluster.nodes[follower].description.data_dir)?;
    let mut token = recreate_collection(&client, Some("org")).await?;
    let tenants = ["a".to_owned(), "b".repeat(255)];
    let ids = Vec::from_iter((0..1000).map(|index| format!("{index:0512}")));
    let (mut round_count, mut written_bytes) = (0, 0);
    wait_until("the logs to be truncated past the creation", async || {
        round_count += 1;
        for (index, tenant) in tenants.iter().enumerate() {
            let vector = vec![2 * round_count + index; DIMENSION];
            let rows = ids.iter().map(|id| json!({"id": id, "vector": vector}));
            let write = json!({"tenant": tenant, "upserts": Value::from_iter(rows)});
            token = client.write(write).await?.token;
            written_bytes += ids.len() * (ids[0].len() + size_of::<[f32; DIMENSION]>());
        }
        for index in [leader, 3 - leader - follower] {
            let log_bytes = fixture.clients[index]
                .get_metric("tidegate_log_size_bytes")
                .await?;
            ensure!(
                log_bytes < written_bytes as f64 / 2.0,
                "{log_bytes} bytes of log remain"
            );
        }
        Ok(())
    })
    .await?;
    fixture.recover().await?;
    let log = fixture.cluster.nodes[follower].read_log();
    assert!(
        log.contains("transfer"),
        "the replica did not need a state transfer:\n{log}"
    );
    fixture.restart_cluster().await?;
    for client in &fixture.clients {
        for (value, tenant) in (2 * round_count..).zip(&tenants) {
            let count = client
                .read_locally("/count", json!({"tenant": tenant}), &token)
                .await?;
            assert_eq!(count["count"], ids.len());
            let get = json!({"tenant": tenant, "ids": [ids[0]]});
            let rows = client.read_locally("/get", get, &token).await?;
            assert_eq!(rows["rows"][0]["vector"][0], value as f64);
        }
    }
    Ok(())
}

/// Returns the sum over all nodes of the coordinator's `event`.
async fn count_events(fixture: &Fixture, event: &str) -> Result<f64> {
    let (name, mut count) = (
        format!("tidegate_coordinator_events_total{{event=\"{event}\"}}"),
        0.0,
    );
    for client in &fixture.clients {
        count += client.get_metric(&name).await?;
    }
    Ok(count)
}

#[tokio::test]
async fn a_search_asks_only_the_shards_of_its_tenant() -> Result<()> {
    const SHARD_COUNT: usize = 4;
    let fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(SHARD_COUNT, 1)).await?;
    let writer = &fixture.clients[0];
    recreate_collection(writer, Some("org")).await?;
    let write_rows = async |tenant: &str, row_count: usize| {
        let create_row = |id: usize| json!({"id": id.to_string(), "vector": vec![id; DIMENSION]});
        let upserts = Value::from_iter((0..row_count).map(create_row));
        writer
            .write(json!({"tenant": tenant, "upserts": upserts}))
            .await
    };
    write_rows("large", 6000).await?;
    for index in 0..20 {
        write_rows(&format!("small-{index}"), 250).await?;
    }
    wait_until("a placement by tenant", async || {
        let status = fixture.cluster.wait_until_settled().await?;
        ensure!(
            status["active"]["tenant_collections"] == json!(["notes"]),
            "{status}"
        );
        Ok(())
    })
    .await?;
    // The layout does not list these tenants. Its own spelling of the UUID is in lower case.
    let uuid = "550E8400-E29B-41D4-A716-446655440000";
    write_rows(uuid, 12).await?;
    writer
        .write(json!({"tenant": "small-1", "deletes": ["0"]}))
        .await?;
    let token = write_rows("new", 12).await?.token;

    let search_on = async |client: &Client, mut search: Value| {
        (search["vector"], search["k"]) = (json!(vec![0; DIMENSION]), json!(12));
        let response = client.read_locally("/search", search, &token).await?;
        let hits = get_array(&response, "hits").iter();
        anyhow::Ok(Vec::from_iter(
            hits.map(|hit| hit["id"].as_str().unwrap().parse::<usize>().unwrap()),
        ))
    };
    for (search, first_id, max_shard_count) in [
        (json!({"tenant": "small-0"}), 0, 1),
        (json!({"tenant": "small-1", "exact": true}), 1, 1),
        (json!({"filter": {"org": "small-2"}}), 0, 1),
        (json!({"tenant": "new"}), 0, 1),
        (json!({"tenant": uuid}), 0, 1),
        (json!({"tenant": "large", "exact": true}), 0, SHARD_COUNT),
    ] {
        // A node repeats a search for which it had an outdated layout or watermark.
        wait_until("searches that ask only the tenant's shards", async || {
            let count_requests = async || {
                anyhow::Ok(
                    count_events(&fixture, "shard_request").await?
                        + count_events(&fixture, "row_request").await?,
                )
            };
            let earlier_count = count_requests().await?;
            for client in &fixture.clients {
                let ids = search_on(client, search.clone()).await?;
                assert_eq!(ids, Vec::from_iter(first_id..first_id + 12), "{search}");
            }
            let request_count = count_requests().await? - earlier_count;
            ensure!(
                request_count as usize <= max_shard_count * fixture.clients.len(),
                "{search} took {request_count} requests"
            );
            Ok(())
        })
        .await?;
    }
    let ids = search_on(
        writer,
        json!({"exact": true, "filter": {"org": {"$in": ["new", "large", "small-1"]}}}),
    )
    .await?;
    assert_eq!(ids, [0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3, 4]);
    Ok(())
}
