//! Below cluster version 4, all nodes must run this build. Below version 3, their rows are compared first.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use tidegate_check::faults::disk::empty_directory;
use tidegate_check::transport::{Method, Reply};
use tidegate_check::wait::{PROGRESS_TIMEOUT, wait_until};
use tidegate_core::ClusterVersion;
use tidegate_log::PEER_PREAMBLE;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::Fixture;
use crate::post_request;

/// Many times what a state transfer of the fixture takes.
const OBSERVATION_TIME: Duration = Duration::from_secs(3);

/// In the fixture, r1 has a wrong vector and disputed with r0, and r2 needs a state transfer.
#[tokio::test]
async fn a_forgotten_dispute_is_found_again_before_any_state_transfer() -> Result<()> {
    let mut fixture = Fixture::extract(2, "dispute").await?;
    let cluster = &mut fixture.cluster;
    cluster.heal().await?;
    for node in &cluster.nodes[..2] {
        wait_until("a dispute", async || {
            let status = node.endpoint.get_status().await?;
            ensure!(status["checksum"]["state"] == "disputed", "{status}");
            Ok(())
        })
        .await?;
    }
    tokio::time::sleep(OBSERVATION_TIME).await;
    let status = cluster.nodes[2].endpoint.get_status().await?;
    assert_eq!(status["is_ready"], false, "r2 has received a checkpoint");

    cluster.nodes[1].kill().await?;
    empty_directory(&cluster.nodes[1].description.data_dir)?;
    fixture.start_nodes().await?;
    for node in &fixture.cluster.nodes {
        fixture.assert_rows(node).await?;
    }
    Ok(())
}

#[tokio::test]
async fn the_only_current_replica_sends_its_rows_without_a_comparison() -> Result<()> {
    let mut fixture = Fixture::extract(2, "dispute").await?;
    empty_directory(&fixture.cluster.nodes[1].description.data_dir)?;
    fixture.start_nodes().await?;
    fixture.assert_rows(&fixture.cluster.nodes[2]).await
}

#[tokio::test]
async fn writes_wait_until_a_stopped_node_is_removed() -> Result<()> {
    let mut fixture = Fixture::extract(2, "sharded").await?;
    for node in &mut fixture.cluster.nodes[..3] {
        node.restart()?;
    }
    fixture.cluster.wait_for_leader().await?;
    let node = &fixture.cluster.nodes[0];
    let write = json!({"deletes": ["1"], "timeout_ms": 1000});
    let path = "/v1/collections/short/write";
    let reply = node
        .endpoint
        .send_json(Method::POST, path, write.clone(), PROGRESS_TIMEOUT)
        .await;
    let Ok(Reply::Error(error)) = reply else {
        panic!("the reply is {reply:?}");
    };
    assert_eq!(error["code"], "UNAVAILABLE");
    assert_eq!(error["message"], ClusterVersion::MIGRATION_INSTRUCTION);

    let reply = node
        .endpoint
        .send_json(
            Method::DELETE,
            "/v1/cluster/index-nodes/i2",
            json!({}),
            PROGRESS_TIMEOUT,
        )
        .await;
    ensure!(matches!(reply, Ok(Reply::Success(_))), "{reply:?}");
    post_request(node, "short", "write", write).await.map(drop)
}

#[tokio::test]
async fn a_peer_of_an_earlier_release_is_refused_with_the_instruction() -> Result<()> {
    let mut fixture = Fixture::extract(2, "replicas").await?;
    let peer_url = fixture.cluster.nodes[1].description.url.clone();
    let node = &mut fixture.cluster.nodes[0];
    node.restart()?;
    wait_until("a status", async || node.endpoint.get_status().await).await?;
    // The release, its highest version, and absent cluster and record ids. Release 0.1 sends none.
    let trailers: [&[u8]; _] = [
        b"",
        b"\x050.2.0\x02\0\0",
        b"\x050.3.0\x03\0\0",
        b"\x050.4.0\x04\0\0",
        b"\x050.5.0\x05\0\0",
    ];
    for (max_version, trailer) in (1..).zip(trailers) {
        // The required version, the replica, the lane and the length of the URL.
        let prefix = [u8::min(max_version, 2), 1, 0, peer_url.len() as u8];
        let greeting = [&prefix, peer_url.as_bytes(), trailer].concat();
        let address = node.description.url.trim_start_matches("http://");
        let mut stream = TcpStream::connect(address).await?;
        stream.write_u8(PEER_PREAMBLE).await?;
        stream.write_u32(greeting.len() as u32).await?;
        stream.write_all(&greeting).await?;
        assert_eq!(stream.read_u32().await.is_ok(), max_version == 5);
    }
    wait_until("a warning for each refused release", async || {
        let log = node.read_log();
        ensure!(
            log.matches("refusing a peer: a rolling upgrade").count() == 4,
            "{log}"
        );
        Ok(())
    })
    .await?;
    assert_eq!(node.endpoint.get_status().await?["cluster_version"], 2);
    Ok(())
}
