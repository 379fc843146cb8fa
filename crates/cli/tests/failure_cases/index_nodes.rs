//! An index node whose log nodes are unhealthy.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;

use crate::fixture::*;

const LOG_NODE: usize = 2;
/// It is in the replica of [`LOG_NODE`].
const INDEX_NODE: usize = 5;

async fn start_fixture() -> Result<Fixture> {
    Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(1, 1)).await
}

#[tokio::test]
async fn index_node_leaves_a_log_node_that_is_out_of_space() -> Result<()> {
    let mut fixture = start_fixture().await?;
    let faults = json!({"available_disk_bytes": 0});
    fixture.cluster.nodes[LOG_NODE]
        .inject_faults(faults)
        .await?;
    let log_node = &fixture.clients[LOG_NODE];
    let token = wait_until("the log node to stop applying writes", async || {
        let token = fixture.clients[0].load_rows(0..1).await?.token;
        let count = json!({"token": token, "on_lag": "wait", "timeout_ms": 1000});
        let reply = log_node.call(Method::POST, "/count", count).await?;
        ensure!(reply.get_error_code() == Some("NOT_READY"), "{reply:?}");
        Ok(token)
    })
    .await?;
    let count = json!({"token": token, "on_lag": "fail"});
    let response = fixture.clients[INDEX_NODE].call_until_success(Method::POST, "/count", count);
    assert_eq!(response.await?["count"], 1);
    Ok(())
}

#[tokio::test]
async fn index_node_without_a_leader_refuses_requests_before_their_timeout() -> Result<()> {
    let mut fixture = start_fixture().await?;
    let token = fixture.clients[0].load_rows(0..1).await?.token;
    fixture.clients[LOG_NODE]
        .read_locally("/count", json!({}), &token)
        .await?;
    fixture.cluster.kill_nodes(&[0, 1]).await?;
    let client = &fixture.clients[INDEX_NODE];
    let mut search = build_search(0, 1);
    search["consistency"] = "strong".into();
    for (suffix, mut body, expected) in [
        ("/write", build_upserts([(1, 1)]), "UNAVAILABLE"),
        ("/count", json!({"consistency": "strong"}), "NOT_READY"),
        ("/search", search, "NOT_READY"),
    ] {
        body["timeout_ms"] = 600_000.into();
        wait_until(&format!("a refusal of {suffix}"), async || {
            let call = client.call(Method::POST, suffix, body.clone());
            let reply = tokio::time::timeout(std::time::Duration::from_secs(1), call).await??;
            ensure!(reply.get_error_code() == Some(expected), "{reply:?}");
            Ok(())
        })
        .await?;
    }
    let count = json!({"token": token, "max_staleness_ms": 600_000});
    let response = client.call_until_success(Method::POST, "/count", count);
    assert_eq!(response.await?["count"], 1);
    Ok(())
}

#[tokio::test]
async fn a_get_with_on_lag_fail_does_not_wait_for_a_silent_log_node() -> Result<()> {
    let mut fixture = start_fixture().await?;
    let token = fixture.clients[0].load_rows(0..1).await?.token;
    let client = fixture.clients[INDEX_NODE].clone();
    let get =
        json!({"ids": format_ids([0]), "token": token, "on_lag": "fail", "timeout_ms": 600_000});
    client
        .call_until_success(Method::POST, "/get", get.clone())
        .await?;
    pause_log_nodes(&mut fixture);
    check_prompt_refusal(&client, "/get", get).await
}

#[tokio::test]
async fn a_strong_search_with_on_lag_fail_ends_once_the_node_is_cut_off() -> Result<()> {
    let mut fixture = start_fixture().await?;
    let client = fixture.clients[INDEX_NODE].clone();
    client
        .call_until_success(Method::POST, "/search", build_strong_search())
        .await?;
    pause_log_nodes(&mut fixture);
    check_prompt_refusal(&client, "/search", build_strong_search()).await
}

/// [`LOG_NODE`] still answers pings, so only the cutoff ends the search within [`REQUEST_TIMEOUT`].
#[tokio::test]
async fn a_strong_search_with_on_lag_fail_ends_once_the_quorum_is_lost() -> Result<()> {
    let mut fixture = start_fixture().await?;
    let client = &fixture.clients[INDEX_NODE];
    client
        .call_until_success(Method::POST, "/search", build_strong_search())
        .await?;
    fixture.cluster.kill_nodes(&[0, 1]).await?;
    let reply = client
        .call(Method::POST, "/search", build_strong_search())
        .await?;
    assert_eq!(reply.get_error_code(), Some("NOT_READY"));
    Ok(())
}

fn build_strong_search() -> Value {
    let mut search = build_search(0, 1);
    search["consistency"] = "strong".into();
    search["on_lag"] = "fail".into();
    search["timeout_ms"] = 600_000.into();
    search
}

fn pause_log_nodes(fixture: &mut Fixture) {
    let log_nodes = &mut fixture.cluster.nodes[..=LOG_NODE];
    log_nodes.iter_mut().for_each(|node| node.pause());
}

/// Checks that a read gets `NOT_READY` within 4 s.
async fn check_prompt_refusal(client: &Client, path: &str, body: Value) -> Result<()> {
    let reply = client.call(Method::POST, path, body);
    let reply = tokio::time::timeout(std::time::Duration::from_secs(4), reply).await??;
    assert_eq!(reply.get_error_code(), Some("NOT_READY"));
    Ok(())
}
