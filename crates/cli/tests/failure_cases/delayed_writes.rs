//! A late copy of a write never undoes the writes that followed its retry.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::rows::Key;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tokio::task::JoinHandle;
use tokio::time::sleep;
use uuid::Uuid;

use crate::fixture::*;

/// The time after which the caller gives up on a node.
const CALLER_TIMEOUT: Duration = Duration::from_secs(1);
/// A copy of a write can still be in transit after its `OUTCOME_UNKNOWN`.
const OBSERVATION_TIME: Duration = Duration::from_secs(1);

/// A write whose first copy a fault delays.
struct DelayedWrite {
    method: Method,
    suffix: &'static str,
    body: Value,
    first_copy: JoinHandle<Result<Reply>>,
    /// The result of the retry.
    commit_timestamp: Value,
}

impl DelayedWrite {
    fn start(client: &Client, method: Method, suffix: &'static str, mut body: Value) -> Self {
        body["request_id"] = Uuid::now_v7().to_string().into();
        let (client, copy) = (client.clone(), (method.clone(), body.clone()));
        Self {
            method,
            suffix,
            body,
            first_copy: tokio::spawn(async move { client.call(copy.0, suffix, copy.1).await }),
            commit_timestamp: Value::Null,
        }
    }

    fn start_upserts(client: &Client, keys: Range<Key>) -> Self {
        let body = build_upserts(keys.map(|key| (key, key)));
        Self::start(client, Method::POST, "/write", body)
    }

    async fn send_retry(&mut self, client: &Client) -> Result<()> {
        let retry = client.call_until_success(self.method.clone(), self.suffix, self.body.clone());
        self.commit_timestamp = retry.await?["commit_timestamp"].take();
        Ok(())
    }

    /// Checks that the first copy gets the result of the retry, or a transient error.
    async fn check_first_copy(self) -> Result<()> {
        match self.first_copy.await?? {
            Reply::Success(body) => assert_eq!(body["commit_timestamp"], self.commit_timestamp),
            reply => ensure!(
                matches!(
                    reply.get_error_code(),
                    Some("UNAVAILABLE" | "OUTCOME_UNKNOWN")
                ),
                "{reply:?}"
            ),
        }
        Ok(())
    }
}

async fn count_rows(client: &Client) -> Result<Value> {
    let body = json!({"consistency": "strong"});
    Ok(client
        .call_until_success(Method::POST, "/count", body)
        .await?["count"]
        .take())
}

/// Sends the upserts of `key_ranges` to the node at `delayed`, which has a fault. Repeats them on the
/// node at `healthy`, and deletes their rows.
async fn upsert_and_delete_rows(
    fixture: &Fixture,
    [delayed, healthy]: [usize; 2],
    key_ranges: impl IntoIterator<Item = Range<Key>>,
) -> Result<Vec<DelayedWrite>> {
    let key_ranges = Vec::from_iter(key_ranges);
    let start_upserts = |keys| DelayedWrite::start_upserts(&fixture.clients[delayed], keys);
    let mut writes = Vec::from_iter(key_ranges.iter().cloned().map(start_upserts));
    sleep(CALLER_TIMEOUT).await;
    for write in &mut writes {
        write.send_retry(&fixture.clients[healthy]).await?;
    }
    let keys = key_ranges.into_iter().flatten();
    fixture.clients[healthy].delete_rows(keys).await?;
    Ok(writes)
}

/// Ends all faults, and checks that no first copy of `writes` restores a row.
async fn check_rows_stay_deleted(mut fixture: Fixture, writes: Vec<DelayedWrite>) -> Result<()> {
    fixture.cluster.heal().await?;
    for write in writes {
        write.check_first_copy().await?;
    }
    sleep(OBSERVATION_TIME).await;
    assert_eq!(count_rows(&fixture.clients[0]).await?, 0);
    Ok(())
}

async fn check_delayed_upserts(fixture: Fixture, nodes: [usize; 2], row_count: Key) -> Result<()> {
    let writes = upsert_and_delete_rows(&fixture, nodes, [0..1, 1..2, 2..row_count]).await?;
    check_rows_stay_deleted(fixture, writes).await
}

#[tokio::test]
async fn a_paused_follower_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[follower].pause();
    // The last write is staged, and exceeds the socket buffers.
    check_delayed_upserts(fixture, [follower, leader], 6_000).await
}

#[tokio::test]
async fn a_paused_leader_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[leader].pause();
    check_delayed_upserts(fixture, [leader, follower], 10).await
}

#[tokio::test]
async fn a_paused_index_node_restores_no_row() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    fixture.cluster.nodes[1].pause();
    check_delayed_upserts(fixture, [1, 0], 10).await
}

#[tokio::test]
async fn a_write_that_a_partition_held_in_transit_restores_no_row() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let faults = json!({"blocked_inbound": [fixture.cluster.nodes[follower].description.id]});
    fixture.cluster.nodes[leader].inject_faults(faults).await?;
    check_delayed_upserts(fixture, [follower, leader], 10).await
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
    check_delayed_upserts(fixture, [follower, leader], 10).await
}

#[tokio::test]
async fn a_paused_node_neither_deletes_nor_creates_a_collection_again() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let deletion = (Method::DELETE, json!({}));
    let creation = (Method::PUT, json!({"dimension": DIMENSION, "metric": "l2"}));
    for (delayed, later, expected_code) in [
        (deletion.clone(), creation.clone(), None),
        (creation, deletion, Some("NOT_FOUND")),
    ] {
        let (leader, follower) = fixture.find_roles().await?;
        let client = fixture.clients[leader].clone();
        fixture.cluster.nodes[follower].pause();
        let mut write = DelayedWrite::start(&fixture.clients[follower], delayed.0, "", delayed.1);
        sleep(CALLER_TIMEOUT).await;
        write.send_retry(&client).await?;
        client.call_until_success(later.0, "", later.1).await?;
        fixture.recover().await?;
        write.check_first_copy().await?;
        let reply = client.call_until_final(Method::GET, "", json!({"consistency": "strong"}));
        assert_eq!(reply.await?.get_error_code(), expected_code);
    }
    Ok(())
}

async fn check_restarted_leader(is_killed: bool, clock_jump_ms: i64) -> Result<()> {
    let mut fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3)).await?;
    let (leader, follower) = fixture.find_roles().await?;
    fixture.cluster.nodes[follower].pause();
    for index in (0..3).filter(|&index| index != follower) {
        let faults = json!({"clock_offset_ms": clock_jump_ms});
        fixture.cluster.nodes[index].inject_faults(faults).await?;
    }
    let writes = upsert_and_delete_rows(&fixture, [follower, leader], [0..1, 1..3]).await?;
    // Later writes flush the commit position of the delete, so that a start replays it.
    for key in 3..6 {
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
    check_rows_stay_deleted(fixture, writes).await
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
