//! Clients that misbehave at the level of HTTP/2 frames.

use std::future::poll_fn;
use std::io;

use axum::http::Request;
use futures::future::select_all;
use serde_json::json;
use tidegate_node::ResponseCharge;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

pub const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const DATA: u8 = 0;
pub const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const SETTINGS: u8 = 4;
const PING: u8 = 6;
const GOAWAY: u8 = 7;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    let header = [0, 0, payload.len() as u8, kind, flags];
    [&header[..], &stream_id.to_be_bytes(), payload].concat()
}

/// Returns the type and the stream id of the next frame.
pub async fn read_frame(stream: &mut TcpStream) -> io::Result<(u8, u32)> {
    let length_and_kind = stream.read_u32().await?;
    let _flags = stream.read_u8().await?;
    let stream_id = stream.read_u32().await?;
    let mut payload = vec![0; (length_and_kind >> 8) as usize];
    stream.read_exact(&mut payload).await?;
    Ok((length_and_kind as u8, stream_id))
}

/// Opens a connection and sends `frames` in one write.
async fn send_frames(node: &TestNode, frames: &[Vec<u8>]) -> TcpStream {
    let address = node.url.trim_start_matches("http://");
    let mut stream = TcpStream::connect(address).await.unwrap();
    let bytes = [
        PREFACE,
        &encode_frame(SETTINGS, 0, 0, &[]),
        &frames.concat(),
    ]
    .concat();
    stream.write_all(&bytes).await.unwrap();
    stream
}

#[tokio::test]
async fn a_burst_of_cancelled_requests_leaves_the_connection_open() {
    const CANCEL: [u8; 4] = 8_u32.to_be_bytes();
    /// `GET http://localhost/` in HPACK.
    const REQUEST: &[u8] = b"\x82\x86\x84\x01\x09localhost";
    const LAST_STREAM_ID: u32 = 401;

    // The frames arrive together, as those of a client that timed out do after a pause of the node.
    let encode_request =
        |stream_id| encode_frame(HEADERS, END_STREAM | END_HEADERS, stream_id, REQUEST);
    let mut frames = Vec::new();
    for stream_id in (1..LAST_STREAM_ID).step_by(2) {
        frames.push(encode_request(stream_id));
        frames.push(encode_frame(RST_STREAM, 0, stream_id, &CANCEL));
    }
    frames.push(encode_request(LAST_STREAM_ID));

    let node = TestNode::start().await;
    let mut stream = send_frames(&node, &frames).await;
    loop {
        let frame = read_frame(&mut stream).await.unwrap();
        assert_ne!(frame.0, GOAWAY);
        if frame == (HEADERS, LAST_STREAM_ID) {
            break;
        }
    }
}

#[tokio::test]
async fn a_client_that_withholds_window_is_disconnected_when_memory_is_low() {
    let node = TestNode::start().await;
    let create_row =
        |id| json!({"id": id, "vector": [1, 0], "attributes": {"a": "x".repeat(60_000)}});
    let write = json!({"upserts": (["a", "b", "c"].map(create_row))});
    node.post(WRITE, write).await.expect_success();
    // Other responses take just over half of the limit, which leaves concurrent tests enough.
    let _charge = ResponseCharge::record(513 << 20);

    // `POST http://localhost` and the path in HPACK.
    let prefix = b"\x83\x86\x01\x09localhost\x04";
    let request = [&prefix[..], &[GET.len() as u8], GET.as_bytes()].concat();
    let body = br#"{"ids": ["a", "b", "c"], "consistency": "strong", "timeout_ms": 60000}"#;
    let frames = [
        encode_frame(HEADERS, END_HEADERS, 1, &request),
        encode_frame(DATA, END_STREAM, 1, body),
    ];
    let mut stream = send_frames(&node, &frames).await;
    // The keep-alive timeout would also close the connection, but only after a ping.
    while let Ok((kind, _)) = read_frame(&mut stream).await {
        assert_ne!(kind, PING);
    }
}

#[tokio::test]
async fn streams_that_wait_for_the_request_budget_leave_window_for_others() {
    const STREAM_WINDOW_BYTES: usize = 4 << 20;
    let node = TestNode::start().await;
    let socket = TcpStream::connect(node.url.trim_start_matches("http://")).await;
    let (client, connection) = h2::client::handshake(socket.unwrap()).await.unwrap();
    tokio::spawn(connection);
    // Eight messages of 32 MiB take the budget, fifteen wait, and the last is refused.
    let (mut responses, mut streams) = (Vec::new(), Vec::new());
    for _ in 0..24 {
        let url = format!("{}/tidegate.v1.Tidegate/Multiplex", node.url);
        let request = Request::post(url).header("content-type", "application/grpc");
        let mut client = client.clone().ready().await.unwrap();
        let (response, mut stream) = client
            .send_request(request.body(()).unwrap(), false)
            .unwrap();
        stream.send_data(vec![0, 2, 0, 0, 0].into(), false).unwrap();
        streams.push(stream);
        responses.push(Box::pin(async {
            let mut body = response.await.unwrap().into_body();
            while body.data().await.is_some() {}
            tonic::Status::from_header_map(&body.trailers().await.unwrap().unwrap()).unwrap()
        }));
    }
    let (status, index, responses) = select_all(responses).await;
    assert_contains(status.message(), &["limit of 15"]);
    streams.remove(index);
    let fill_windows = async {
        for stream in &mut streams {
            let mut remaining_bytes = STREAM_WINDOW_BYTES - 5;
            stream.reserve_capacity(remaining_bytes);
            while remaining_bytes > 0 {
                let capacity = poll_fn(|context| stream.poll_capacity(context)).await;
                let length = capacity.unwrap().unwrap();
                stream.send_data(vec![0; length].into(), false).unwrap();
                remaining_bytes -= length;
            }
        }
    };
    tokio::select! {
        () = fill_windows => {}
        (status, ..) = select_all(responses) => panic!("a stream ended with {status}"),
    }
}

#[tokio::test]
async fn a_slow_upload_outlasts_the_keepalive_and_the_timeout_of_a_bulk_write() {
    const BYTES_PER_SECOND: f64 = 100_000.0;
    let node = TestNode::start().await.create_notes().await;
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let urls = [format!("http://{}", listener.local_addr().unwrap())];
    let options = tidegate_client::ClientOptions {
        discover_members: false,
        ..Default::default()
    };
    let client = tidegate_client::Client::new(&urls, options).unwrap();
    let wait_for_reconnection = async {
        let (mut client_reader, mut client_writer) =
            listener.accept().await.unwrap().0.into_split();
        let stream = TcpStream::connect(node.url.trim_start_matches("http://")).await;
        let (mut node_reader, mut node_writer) = stream.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut client_writer).await });
        tokio::spawn(async move {
            let (mut chunk, mut due_time) = ([0; 4096], tokio::time::Instant::now());
            while let Ok(length @ 1..) = client_reader.read(&mut chunk).await {
                node_writer.write_all(&chunk[..length]).await.unwrap();
                due_time += std::time::Duration::from_secs_f64(length as f64 / BYTES_PER_SECOND);
                tokio::time::sleep_until(due_time).await;
            }
        });
        listener.accept().await.unwrap();
    };
    // The upload takes 12 s. Without input, the keepalive closes a connection after 10 s.
    let request = tidegate_proto::WriteRequest {
        collection: "notes".into(),
        deletes: Vec::from_iter((0..6000).map(|index| format!("{index:0>200}"))),
        options: Some(tidegate_proto::WriteOptions {
            timeout_ms: Some(10_000),
            ..Default::default()
        }),
        ..Default::default()
    };
    tokio::select! {
        result = client.write_bulk(request) => drop(result.unwrap()),
        () = wait_for_reconnection => panic!("the client reconnected during the upload"),
    }
}

#[tokio::test]
async fn metadata_may_be_as_large_as_an_http1_head() {
    let node = TestNode::start().await;
    let mut request = tonic::Request::new(tidegate_proto::StatusRequest {});
    request
        .metadata_mut()
        .insert("baggage", "x".repeat(60_000).parse().unwrap());
    node.connect_unary().status(request).await.unwrap();
}
