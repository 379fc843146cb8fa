//! Log nodes that are starting, outdated or forked, and what index nodes take from them.

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidegate_check::cluster::ClusterOptions;
use tidegate_check::faults::disk::{copy_directory, empty_directory};
use tidegate_check::rows::{Key, format_id};
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::wait_until;
use tidegate_client::{Connection, ConnectionOptions};
use tidegate_core::{ErrorCode, SessionToken};
use tidegate_proto::{HeartbeatRequest, Operation, PartialQuery, ScoreRowsRequest};

use crate::fixture::*;

const ROW_COUNT: Key = 20;
/// Only the fork has this row.
const FORK_KEY: Key = 100;
const FORK: usize = 0;
const PEERS: [usize; 2] = [1, 2];
const INDEX_NODES: [usize; 2] = [3, 4];

async fn call_node<O: Operation>(
    fixture: &Fixture,
    index: usize,
    request: O,
) -> tidegate_core::Result<O::Response> {
    let url = &fixture.cluster.nodes[index].description.url;
    let connection = Connection::new(url, &ConnectionOptions::default())?;
    connection.call(request).await
}

fn build_full_search(field: &str, value: &str) -> Value {
    let mut search = build_search(0, 100);
    (search["exact"], search[field]) = (true.into(), value.into());
    search
}

/// Waits until a search at the node `index` succeeds, and returns its keys.
async fn search_keys(fixture: &Fixture, index: usize, search: Value) -> Result<BTreeSet<Key>> {
    let response = fixture.clients[index].call_until_success(Method::POST, "/search", search);
    Ok(collect_keys(get_array(&response.await?, "hits")))
}

/// Makes the only log node one of three voters, and gives every node all three as seeds.
async fn grow_cluster(fixture: &mut Fixture) -> Result<()> {
    let cluster = &mut fixture.cluster;
    for _ in PEERS {
        cluster.insert_log_node(cluster.start_spare_node(FORK)?);
    }
    let urls = Vec::from_iter(
        cluster.nodes[..3]
            .iter()
            .map(|node| node.description.url.clone()),
    );
    cluster.kill_nodes(&[1, 2, 3, 4]).await?;
    for node in &mut cluster.nodes {
        node.description.set_flag("--seeds", urls.join(","))?;
    }
    cluster.heal().await?;
    fixture.clients = Vec::from_iter(cluster.list_endpoints().into_iter().map(Client));
    for url in &urls[1..] {
        wait_until("the addition of a member", async || {
            let (endpoint, body) = (&fixture.clients[FORK].0, json!({"url": url}));
            let reply = endpoint.send_control(Method::POST, "/v1/cluster/members", body);
            reply.await
        })
        .await?;
    }
    fixture.recover().await
}

/// Returns a cluster whose founder leads alone from a copy of its first disk, while its peers are paused.
/// They have deleted row 0, and have blocked the founder. The token is that of the delete.
async fn start_fork() -> Result<(Fixture, String)> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(2, 1)).await?;
    fixture.clients[FORK].load_rows(0..ROW_COUNT).await?;
    fixture.cluster.wait_until_settled().await?;
    let old_directory = tempfile::tempdir()?;
    fixture.cluster.nodes[FORK].terminate().await?;
    let old_description = fixture.cluster.nodes[FORK].description.clone();
    copy_directory(&old_description.data_dir, old_directory.path())?;
    grow_cluster(&mut fixture).await?;

    fixture.cluster.reboot_nodes(&[FORK]).await?;
    let token = fixture.clients[PEERS[0]].delete_rows([0]).await?.token;
    for index in INDEX_NODES {
        let keys = search_keys(&fixture, index, build_full_search("consistency", "strong"));
        assert_eq!(keys.await?, (1..ROW_COUNT).collect());
    }
    let nodes = &mut fixture.cluster.nodes;
    for index in PEERS {
        let faults = json!({"blocked_inbound": ["r0"], "blocked_outbound": ["r0"]});
        nodes[index].inject_faults(faults).await?;
    }
    PEERS.into_iter().for_each(|index| nodes[index].pause());
    copy_directory(old_directory.path(), &old_description.data_dir)?;
    nodes[FORK].description.command = old_description.command;
    nodes[FORK].restart()?;
    let write = fixture.clients[FORK].load_rows(FORK_KEY..FORK_KEY + 1);
    write.await?;
    Ok((fixture, token))
}

fn resume_peers(fixture: &mut Fixture) {
    for index in PEERS {
        fixture.cluster.nodes[index].resume();
    }
}

/// Asserts that a search with `token` at the node `index` has no row of the fork. It may be refused.
async fn assert_no_fork_hits(fixture: &Fixture, index: usize, token: &str) -> Result<()> {
    let mut search = build_full_search("token", token);
    search["timeout_ms"] = 2000.into();
    let client = &fixture.clients[index];
    if let Reply::Success(response) = client.call(Method::POST, "/search", search).await? {
        let keys = collect_keys(get_array(&response, "hits"));
        assert!(!keys.contains(&0) && !keys.contains(&FORK_KEY), "{keys:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_fork_supplies_nothing_to_index_nodes_before_or_after_it_is_detected() -> Result<()> {
    let (mut fixture, token) = start_fork().await?;
    for index in INDEX_NODES {
        assert_no_fork_hits(&fixture, index, &token).await?;
        let status = fixture.clients[index].0.get_status().await?;
        assert_eq!(get_array(&status, "members").len(), 3, "{status}");
    }

    resume_peers(&mut fixture);
    let token = fixture.clients[PEERS[0]].delete_rows([1]).await?.token;
    for index in PEERS.into_iter().chain(INDEX_NODES) {
        let keys = search_keys(&fixture, index, build_full_search("token", &token));
        assert_eq!(keys.await?, (2..ROW_COUNT).collect());
        // A log node looks up the row, and the fork is the nearest one of the index nodes.
        let search = json!({"id": format_id(0), "k": 1, "token": token});
        let reply = fixture.clients[index].call_until_final(Method::POST, "/search", search);
        assert_eq!(reply.await?.get_error_code(), Some("NOT_FOUND"));
    }

    fixture.cluster.heal().await?;
    let status = wait_until("the fork to stop", async || {
        let status = fixture.clients[FORK].0.get_status().await?;
        let cause = status["recovery_cause"].to_string();
        ensure!(cause.contains("move the directory away"), "{status}");
        Ok(status)
    })
    .await?;
    assert_eq!(status["members"], json!([]));
    let query = PartialQuery {
        cluster_id: token.parse::<SessionToken>()?.get_identity().cluster_id,
        watermark: get_timestamp(&status, "watermark"),
        collection: "notes".into(),
        id: format_id(0),
        k: 1,
        timeout_ms: 10_000,
        ..PartialQuery::default()
    };
    let request = ScoreRowsRequest { query: Some(query) };
    let errors = [
        call_node(&fixture, FORK, request).await.err(),
        call_node(&fixture, FORK, HeartbeatRequest::default())
            .await
            .err(),
    ];
    assert_eq!(
        errors.map(|error| error.map(|error| error.code)),
        [Some(ErrorCode::NotReady); 2]
    );
    Ok(())
}

#[tokio::test]
async fn copies_of_a_fork_answer_no_member_and_are_replaced_once_it_is_gone() -> Result<()> {
    let (mut fixture, token) = start_fork().await?;
    // Without their state, the index nodes cannot distinguish the fork from their cluster.
    fixture.cluster.kill_nodes(&INDEX_NODES).await?;
    for index in INDEX_NODES {
        empty_directory(&fixture.cluster.nodes[index].description.data_dir)?;
        fixture.cluster.nodes[index].restart()?;
    }
    for index in INDEX_NODES {
        let keys = search_keys(&fixture, index, build_full_search("consistency", "strong"));
        assert!(keys.await?.contains(&FORK_KEY));
    }

    resume_peers(&mut fixture);
    fixture.clients[PEERS[0]].delete_rows([1]).await?;
    assert_no_fork_hits(&fixture, PEERS[0], &token).await?;
    fixture.cluster.nodes[FORK].kill().await?;
    let token = fixture.clients[PEERS[0]].delete_rows([2]).await?.token;
    for index in PEERS.into_iter().chain(INDEX_NODES) {
        let keys = search_keys(&fixture, index, build_full_search("token", &token));
        assert_eq!(keys.await?, (3..ROW_COUNT).collect());
    }
    Ok(())
}

async fn start_three_replicas() -> Result<Fixture> {
    let fixture = Fixture::start_with(&ClusterOptions::new(BINARY, 3).with_shards(1, 1)).await?;
    fixture.cluster.wait_until_settled().await?;
    Ok(fixture)
}

#[tokio::test]
async fn a_log_node_answers_no_heartbeat_until_it_has_caught_up() -> Result<()> {
    let mut fixture = start_three_replicas().await?;
    fixture.cluster.kill_nodes(&[0, 1, 2]).await?;
    fixture.cluster.nodes[0].restart()?;
    wait_until("the node to read its log", async || {
        let status = fixture.clients[0].0.get_status().await?;
        let member_count = get_array(&status, "members").len();
        assert_ne!(member_count, 1, "{status}");
        ensure!(member_count == 3, "{status}");
        Ok(())
    })
    .await?;
    let send_heartbeat = async || call_node(&fixture, 0, HeartbeatRequest::default()).await;
    wait_until("a refusal", async || match send_heartbeat().await {
        Ok(response) => panic!("the node sent {response:?}"),
        Err(error) if error.code == ErrorCode::NotReady => Ok(()),
        Err(error) => Err(error.into()),
    })
    .await?;
    fixture.recover().await
}

#[tokio::test]
async fn an_index_node_deletes_no_directory_for_a_map_that_may_be_outdated() -> Result<()> {
    const INDEX_NODE: usize = 3;
    let mut fixture = start_three_replicas().await?;
    let token = fixture.clients[0].load_rows(0..1).await?.token;
    fixture.clients[0].get_rows(0..1, &token).await?;
    fixture.cluster.kill_nodes(&[1, 2, INDEX_NODE]).await?;
    let node = &mut fixture.cluster.nodes[INDEX_NODE];
    // A later map than that of the remaining log node might have assigned this copy.
    let directory = node.description.data_dir.join("shards/1-0");
    fs::create_dir(&directory)?;
    node.restart()?;
    let mut search = build_full_search("token", &token);
    search["max_staleness_ms"] = 600_000.into();
    search_keys(&fixture, INDEX_NODE, search).await?;
    assert!(directory.exists());

    fixture.recover().await?;
    wait_until("the removal of the directory", async || {
        ensure!(!directory.exists(), "{directory:?} exists");
        Ok(())
    })
    .await
}

#[tokio::test]
async fn the_time_to_detect_a_cutoff_does_not_grow_with_the_number_of_log_nodes() -> Result<()> {
    let mut fixture =
        Fixture::start_with(&ClusterOptions::new(BINARY, 1).with_shards(1, 1)).await?;
    // One heartbeat after another would take longer than `wait_until` waits.
    let listeners = (0..200).map(|_| TcpListener::bind("127.0.0.1:0"));
    let listeners = listeners.collect::<Result<Vec<_>, _>>()?;
    let urls = listeners
        .iter()
        .map(|listener| Ok(format!("http://{}", listener.local_addr()?)));
    let seeds = urls.collect::<Result<Vec<_>>>()?.join(",");
    let node = &mut fixture.cluster.nodes[1];
    node.kill().await?;
    node.description.set_flag("--seeds", seeds)?;
    node.restart()?;
    wait_until("the node to be cut off", async || {
        let call = fixture.clients[1].call(Method::POST, "/write", build_upserts([(0, 0)]));
        let reply = tokio::time::timeout(Duration::from_secs(5), call).await??;
        let text = format!("{reply:?}");
        ensure!(text.contains("no log node has a way to a leader"), "{text}");
        Ok(())
    })
    .await
}
