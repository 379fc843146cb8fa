//! The error codes of changes to the shard map.

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;

use crate::fixture::*;

const SHARDS_PATH: &str = "/v1/cluster/shards";

async fn send_command(client: &Client, method: Method, path: &str, body: Value) -> Result<Reply> {
    let reply = client.0.send_json(method, path, body, REQUEST_TIMEOUT);
    reply
        .await
        .map_err(|failure| anyhow!("{path} got {failure:?}"))
}

#[tokio::test]
async fn a_change_that_gets_unavailable_is_never_applied() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let followers = [follower, 3 - leader - follower];
    fixture.cluster.kill_nodes(&followers).await?;
    let client = fixture.clients[leader].clone();
    let reply = send_command(&client, Method::PUT, SHARDS_PATH, json!({"shards": 7})).await?;

    // With only one follower, the longer log of the former leader wins the election.
    fixture.cluster.nodes[follower].restart()?;
    let token = client.delete_rows([0]).await?.token;
    client.get_rows(0..1, &token).await?;
    let shards = client.0.send_control(Method::GET, SHARDS_PATH, Value::Null);
    let expected_codes = match shards.await?["settings"]["shards"] == 7 {
        true => &["OUTCOME_UNKNOWN"][..],
        false => &["OUTCOME_UNKNOWN", "UNAVAILABLE"],
    };
    let code = reply.get_error_code().unwrap_or_default();
    assert!(expected_codes.contains(&code), "{reply:?}");
    Ok(())
}

#[tokio::test]
async fn a_lagging_node_gives_no_final_error_from_its_outdated_map() -> Result<()> {
    const LAGGING_NODE: usize = 2;
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(1, 1)).await?;
    let cluster = &mut fixture.cluster;
    cluster.isolate_nodes(&[LAGGING_NODE]).await?;
    let added = cluster.start_spare_node(3)?;
    let node_id = added.description.id.clone();
    cluster.nodes.push(added);
    wait_until("the index node to join", async || {
        let status = fixture.clients[0].0.get_status().await?;
        let mut nodes = get_array(&status, "index_nodes").iter();
        ensure!(nodes.any(|node| node["node_id"] == node_id), "{status}");
        Ok(())
    })
    .await?;
    let (client, path) = (
        &fixture.clients[LAGGING_NODE],
        format!("/v1/cluster/index-nodes/{node_id}"),
    );
    let reply = send_command(client, Method::DELETE, &path, Value::Null).await?;
    assert_eq!(reply.get_error_code(), Some("UNAVAILABLE"), "{reply:?}");
    Ok(())
}
