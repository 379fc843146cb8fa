//! Writes without a `request_id` that a paused node holds behind others of their connection.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures::channel::mpsc;
use serde_json::json;
use tidegate_check::rows::{Key, format_id};
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;
use tidegate_client::{ConnectionOptions, connect_channel};
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{Operation, Request, RequestFrame, Upsert, WriteRequest};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::fixture::*;

/// The time after which the caller gives up on the paused node.
const CALLER_TIMEOUT: Duration = Duration::from_secs(1);
const PAUSED_NODE: usize = 2;

async fn pause_node(fixture: &mut Fixture) -> Result<()> {
    let node = &mut fixture.cluster.nodes[PAUSED_NODE];
    node.pause();
    wait_until("the node to stop", async || {
        let statuses = read_thread_statuses(node.description.pid)?;
        ensure!(statuses.iter().all(|status| status.contains("State:\tT")));
        Ok(())
    })
    .await
}

async fn delete_row_and_resume(fixture: &mut Fixture, key: Key) -> Result<()> {
    tokio::time::sleep(CALLER_TIMEOUT).await;
    fixture.clients[0].delete_rows([key]).await?;
    fixture.cluster.nodes[PAUSED_NODE].resume();
    Ok(())
}

async fn assert_row_is_absent(fixture: &Fixture, key: Key) -> Result<()> {
    let body = json!({"ids": format_ids([key]), "consistency": "strong"});
    let response = fixture.clients[0].call_until_success(Method::POST, "/get", body);
    assert_eq!(response.await?["rows"], json!([]));
    Ok(())
}

#[tokio::test]
async fn a_pipelined_request_restores_no_row() -> Result<()> {
    const LAST_KEY: Key = 19;
    let mut fixture = Fixture::start(3).await?;
    pause_node(&mut fixture).await?;
    let url = &fixture.cluster.nodes[PAUSED_NODE].description.url;
    let address = url.trim_start_matches("http://");
    let format_request = |key| {
        let body = build_upserts([(key, key)]).to_string();
        let connection = if key == LAST_KEY {
            "close"
        } else {
            "keep-alive"
        };
        format!(
            "POST {COLLECTION_PATH}/write HTTP/1.1\r\nHost: {address}\r\n\
             Connection: {connection}\r\nContent-Length: {}\r\n\r\n{body}",
            body.len()
        )
    };
    let requests = String::from_iter((0..=LAST_KEY).map(format_request));
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(requests.as_bytes()).await?;
    delete_row_and_resume(&mut fixture, LAST_KEY).await?;

    let mut responses = String::new();
    stream.read_to_string(&mut responses).await?;
    assert_eq!(responses.matches("HTTP/1.1 ").count(), 20, "{responses}");
    assert_row_is_absent(&fixture, LAST_KEY).await
}

#[tokio::test]
async fn a_request_beyond_the_limit_of_its_stream_restores_no_row() -> Result<()> {
    /// A stream reads no further frame while it has this many requests.
    const MAX_IN_FLIGHT_COUNT: Key = 4096;
    let create_write = |key: Key| {
        let write = WriteRequest {
            collection: "notes".into(),
            upserts: vec![Upsert {
                id: format_id(key),
                vector: vec![0.0; DIMENSION],
                ..Upsert::default()
            }],
            ..WriteRequest::default()
        };
        // The deletes are small, so that all frames fit in the buffers of the sockets.
        let write = match key < MAX_IN_FLIGHT_COUNT {
            true => WriteRequest {
                upserts: Vec::new(),
                deletes: vec!["0".into()],
                ..write
            },
            false => write,
        };
        Request {
            id: key + 1,
            body: Some(write.into_body()),
        }
    };
    let mut fixture = Fixture::start(3).await?;
    let url = &fixture.cluster.nodes[PAUSED_NODE].description.url;
    let channel = connect_channel(url, &ConnectionOptions::default()).await?;
    let (sender, frames) = mpsc::unbounded();
    let mut client = TidegateClient::new(channel);
    let mut responses = client.multiplex(frames).await?.into_inner();
    // The first frame follows the settings that widen the stream's window.
    responses.message().await?;
    pause_node(&mut fixture).await?;
    for keys in [
        0..MAX_IN_FLIGHT_COUNT,
        MAX_IN_FLIGHT_COUNT..MAX_IN_FLIGHT_COUNT + 1,
    ] {
        sender.unbounded_send(RequestFrame {
            requests: keys.map(create_write).collect(),
        })?;
    }
    delete_row_and_resume(&mut fixture, MAX_IN_FLIGHT_COUNT).await?;

    drop(sender);
    while responses.message().await?.is_some() {}
    assert_row_is_absent(&fixture, MAX_IN_FLIGHT_COUNT).await
}
