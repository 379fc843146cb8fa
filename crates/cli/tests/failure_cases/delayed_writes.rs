//! A delayed write without a `request_id` never undoes the writes that overtook it.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_client::proto::{Upsert, WriteRequest};
use tidegate_client::{Connection, ConnectionOptions};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::fixture::*;

/// The time after which the caller gives up on a node.
const CALLER_TIMEOUT: Duration = Duration::from_secs(1);
/// A copy of a write can still be in transit after its `OUTCOME_UNKNOWN`.
const OBSERVATION_TIME: Duration = Duration::from_secs(1);

fn start_request(
    client: &Client,
    method: Method,
    suffix: &'static str,
    body: Value,
) -> JoinHandle<Result<Reply>> {
    let client = client.clone();
    tokio::spawn(async move { client.call(method, suffix, body).await })
}

fn start_upserts(client: &Client, keys: std::ops::Range<u64>) -> JoinHandle<Result<Reply>> {
    start_request(
        client,
        Method::POST,
        "/write",
        build_upserts(keys.map(|key| (key, key))),
    )
}

async fn count_rows(client: &Client) -> Result<Value> {
    let body = json!({"consistency": "strong"});
    Ok(client
        .call_until_success(Method::POST, "/count", body)
        .await?["count"]
        .take())
}

/// Sends upserts to the node at `delayed`, which has a fault. Repeats them on the node at `healthy`,
/// deletes their rows, and ends the fault.
async fn check_rows_stay_deleted(
    mut fixture: Fixture,
    delayed: usize,
    healthy: usize,
    row_count: u64,
) -> Result<()> {
    let url = &fixture.cluster.nodes[delayed].description.url;
    let connection = Connection::new(url, &ConnectionOptions::default())?;
    let framed_write = WriteRequest {
        collection: "notes".into(),
        upserts: vec![Upsert {
            id: "row-0".into(),
            vector: vec![0.0; DIMENSION],
            ..Upsert::default()
        }],
        ..WriteRequest::default()
    };
    let framed_write = tokio::spawn(async move { connection.call(framed_write).await });
    let http_writes =
        [1..2, 2..3, 3..row_count].map(|keys| start_upserts(&fixture.clients[delayed], keys));
    sleep(CALLER_TIMEOUT).await;
    let client = fixture.clients[healthy].clone();
    client.load_rows(0..row_count).await?;
    client.delete_rows(0..row_count).await?;
    fixture.cluster.heal().await?;

    let result = framed_write.await?;
    ensure!(
        result
            .as_ref()
            .is_err_and(|error| error.code.is_retryable()),
        "{result:?}"
    );
    for write in http_writes {
        let reply = write.await??;
        ensure!(
            matches!(
                reply.get_error_code(),
                Some("UNAVAILABLE" | "OUTCOME_UNKNOWN")
            ),
            "{reply:?}"
        );
    }
    sleep(OBSERVATION_TIME).await;
    assert_eq!(count_rows(&client).await?, 0);
    Ok(())
}

#[tokio::test]
async fn a_paused_follower_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[follower].pause();
    // The last write is staged, and exceeds the socket buffers.
    check_rows_stay_deleted(fixture, follower, leader, 6_000).await
}

#[tokio::test]
async fn a_paused_leader_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[leader].pause();
    check_rows_stay_deleted(fixture, leader, follower, 10).await
}

#[tokio::test]
async fn a_paused_index_node_restores_no_row() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    fixture.cluster.nodes[1].pause();
    check_rows_stay_deleted(fixture, 1, 0, 10).await
}

#[tokio::test]
async fn a_write_that_a_partition_held_in_transit_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let faults = json!({"blocked_inbound": [fixture.cluster.nodes[follower].description.id]});
    fixture.cluster.nodes[leader].inject_faults(faults).await?;
    check_rows_stay_deleted(fixture, follower, leader, 10).await
}

#[tokio::test]
async fn a_paused_node_neither_deletes_nor_creates_a_collection_again() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let deletion = (Method::DELETE, json!({}));
    let creation = (Method::PUT, json!({"dimension": DIMENSION, "metric": "l2"}));
    for (delayed, later) in [(&deletion, &creation), (&creation, &deletion)] {
        let (leader, follower) = fixture.find_roles().await?;
        fixture.cluster.nodes[follower].pause();
        let request = start_request(
            &fixture.clients[follower],
            delayed.0.clone(),
            "",
            delayed.1.clone(),
        );
        sleep(CALLER_TIMEOUT).await;
        for (method, body) in [delayed.clone(), later.clone()] {
            fixture.clients[leader]
                .call_until_success(method, "", body)
                .await?;
        }
        fixture.recover().await?;
        let reply = request.await??;
        assert_eq!(reply.get_error_code(), Some("UNAVAILABLE"), "{delayed:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_delayed_write_applies_unless_it_conflicts() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[follower].pause();
    let upsert = start_upserts(&fixture.clients[follower], 0..1);
    let delete = json!({"delete_filter": {"version": 1}});
    let delete = start_request(&fixture.clients[follower], Method::POST, "/write", delete);
    sleep(CALLER_TIMEOUT).await;
    fixture.clients[leader].load_rows(1..2).await?;
    fixture.recover().await?;
    assert_eq!(upsert.await??.get_error_code(), None);
    let reply = delete.await??;
    assert_eq!(reply.get_error_code(), Some("UNAVAILABLE"));
    ensure!(format!("{reply:?}").contains("was delayed"), "{reply:?}");
    assert_eq!(count_rows(&fixture.clients[leader]).await?, 2);
    Ok(())
}

/// A busy machine stalls the nodes, which then rightly refuse writes of a contended row. So a refusal
/// is allowed only at a stall that the clients have measured. The simulation's `concurrent-writes`
/// scenario has no stalls, and allows no refusal.
#[tokio::test]
async fn every_node_accepts_writes_of_a_contended_row_despite_lag_and_wrong_clocks() -> Result<()> {
    const WRITE_COUNT: usize = 100;
    const STALL_DURATION: Duration = Duration::from_millis(200);
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(1, 1)).await?;
    let (_, follower) = fixture.find_roles().await?;
    let faults = json!({"log_delay_ms": 600, "clock_offset_ms": -3_600_000});
    fixture.cluster.nodes[follower]
        .inject_faults(faults)
        .await?;
    // Every client writes until the end, so a stall of any node delays some reply.
    let unfinished_count = Cell::new(fixture.clients.len());
    let write_repeatedly = async |client| {
        let (mut writes, mut start_time) = (Vec::new(), Instant::now());
        while unfinished_count.get() > 0 {
            let reply = start_upserts(client, 0..1).await??;
            let end_time = Instant::now();
            writes.push((
                std::mem::replace(&mut start_time, end_time),
                end_time,
                reply,
            ));
            unfinished_count.update(|count| count - usize::from(writes.len() == WRITE_COUNT));
        }
        anyhow::Ok(writes)
    };
    // The follower learns of the last tick long after the leader applied it.
    sleep(Duration::from_secs(2)).await;
    let writes = try_join_all(fixture.clients.iter().map(write_repeatedly)).await?;
    // On a slow disk every reply counts as a stall, which alone would allow any refusal.
    for (index, writes) in writes.iter().enumerate() {
        ensure!(
            (writes.iter()).any(|(_, _, reply)| reply.get_error_code().is_none()),
            "node {index} refused all of its {} writes",
            writes.len()
        );
    }
    let writes = Vec::from_iter(writes.into_iter().flatten());
    let stalls = Vec::from_iter(
        writes
            .iter()
            .filter(|(start, end, _)| *end - *start >= STALL_DURATION),
    );
    println!("{} of {} writes were slow", stalls.len(), writes.len());
    for (start_time, end_time, reply) in &writes {
        let is_stalled = (stalls.iter())
            .any(|(start, end, _)| start <= end_time && *start_time <= *end + STALL_DURATION);
        match reply.get_error_code() {
            None => {}
            Some("UNAVAILABLE" | "OUTCOME_UNKNOWN") if is_stalled => {}
            Some(_) => bail!("{reply:?}"),
        }
    }
    Ok(())
}

/// Repeats the upsert of row 0 on `client` after `timeout`, and deletes the row.
async fn retry_and_delete_row(client: &Client, timeout: Duration) -> Result<()> {
    sleep(timeout).await;
    client.load_rows(0..1).await?;
    client.delete_rows(0..1).await.map(drop)
}

/// Ends all faults, and checks that `upsert` fails and restores no row.
async fn check_upsert_fails(mut fixture: Fixture, upsert: JoinHandle<Result<Reply>>) -> Result<()> {
    fixture.cluster.heal().await?;
    let reply = upsert.await??;
    ensure!(reply.get_error_code().is_some(), "{reply:?}");
    sleep(OBSERVATION_TIME).await;
    assert_eq!(count_rows(&fixture.clients[0]).await?, 0);
    Ok(())
}

async fn check_restarted_leader(is_killed: bool, clock_jump_ms: i64) -> Result<()> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[follower].pause();
    let upsert = start_upserts(&fixture.clients[follower], 0..1);
    for index in (0..3).filter(|&index| index != follower) {
        let faults = json!({"clock_offset_ms": clock_jump_ms});
        fixture.cluster.nodes[index].inject_faults(faults).await?;
    }
    retry_and_delete_row(&fixture.clients[leader], CALLER_TIMEOUT).await?;
    // Later writes flush the commit position of the delete, so that a start replays it.
    for key in 1..4 {
        fixture.clients[leader].delete_rows([key]).await?;
    }
    for index in (0..3).filter(|&index| index != follower) {
        let node = &mut fixture.cluster.nodes[index];
        match is_killed {
            true => node.kill().await?,
            false => node.terminate().await?,
        }
        node.restart()?;
        count_rows(&fixture.clients[index]).await?;
    }
    check_upsert_fails(fixture, upsert).await
}

#[tokio::test]
async fn a_leader_that_has_replayed_the_delete_restores_no_row() -> Result<()> {
    check_restarted_leader(true, 0).await
}

#[tokio::test]
async fn a_leader_change_after_a_jump_of_most_clocks_restores_no_row() -> Result<()> {
    // The delete gets almost the same timestamp as the last entry before the pause.
    check_restarted_leader(true, -60_000).await
}

#[tokio::test]
async fn a_leader_whose_checkpoint_covers_the_delete_restores_no_row() -> Result<()> {
    check_restarted_leader(false, 0).await
}

#[tokio::test]
async fn a_node_that_starts_during_a_partition_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.isolate_nodes(&[follower]).await?;
    let node = &mut fixture.cluster.nodes[follower];
    node.kill().await?;
    node.restart()?;
    wait_until("a status", async || node.endpoint.get_status().await).await?;
    let upsert = start_upserts(&fixture.clients[follower], 0..1);
    retry_and_delete_row(&fixture.clients[leader], CALLER_TIMEOUT / 2).await?;
    check_upsert_fails(fixture, upsert).await
}

#[tokio::test]
async fn a_write_behind_the_batches_that_a_partition_holds_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.isolate_nodes(&[follower]).await?;
    for _ in 0..32 {
        let body = json!({"deletes": ["absent"]});
        start_request(&fixture.clients[follower], Method::POST, "/write", body);
        sleep(Duration::from_millis(4)).await;
    }
    let upsert = start_upserts(&fixture.clients[follower], 0..1);
    // The follower forgets its leader only after 700 ms.
    retry_and_delete_row(&fixture.clients[leader], CALLER_TIMEOUT / 2).await?;
    check_upsert_fails(fixture, upsert).await
}

#[tokio::test]
async fn a_creation_that_waits_for_the_collection_count_restores_no_collection() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.isolate_nodes(&[follower]).await?;
    let settings = json!({"dimension": DIMENSION, "metric": "l2"});
    let creation = start_request(&fixture.clients[follower], Method::PUT, "", settings);
    sleep(CALLER_TIMEOUT).await;
    let client = &fixture.clients[leader];
    client
        .call_until_success(Method::DELETE, "", json!({}))
        .await?;
    fixture.cluster.heal().await?;
    assert_eq!(creation.await??.get_error_code(), Some("UNAVAILABLE"));
    Ok(())
}
