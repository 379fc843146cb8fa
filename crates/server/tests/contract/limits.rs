//! Each limit: the largest accepted value, and the smallest refused one.

use std::convert::Infallible;

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::harness::*;

fn create_ids(count: usize) -> Vec<String> {
    (0..count).map(|index| index.to_string()).collect()
}

#[tokio::test]
async fn dimension_and_k_are_limited() {
    let node = TestNode::start().await;
    let put = |dimension| {
        node.send(
            Method::PUT,
            "/v1/collections/wide",
            json!({"dimension": dimension, "metric": "l2"}),
        )
    };
    put(0).await.expect_invalid(&["dimension", "0"]);
    put(4097)
        .await
        .expect_invalid(&["dimension", "4096", "4097"]);
    put(4096).await.expect_success();
    let write = |length| {
        node.post(
            "/v1/collections/wide/write",
            json!({"upserts": [{"id": "a", "vector": vec![1; length]}]}),
        )
    };
    write(4096).await.expect_success();
    write(4097)
        .await
        .expect_invalid(&["upserts[0].vector", "4096", "4097"]);

    let search = |k| {
        node.post(
            SEARCH,
            json!({"vector": [1, 0], "k": k, "consistency": "strong"}),
        )
    };
    search(0).await.expect_invalid(&["k", "0"]);
    search(1001).await.expect_invalid(&["k", "1000", "1001"]);
    search(1000).await.expect_success();
}

#[tokio::test]
async fn id_and_attribute_sizes_are_limited() {
    let node = TestNode::start().await;
    let write = |id_length, attributes_length: usize| {
        let attributes = json!({"a": "x".repeat(attributes_length - r#"{"a":""}"#.len())});
        let upsert =
            json!({"id": "i".repeat(id_length), "vector": [1, 0], "attributes": attributes});
        node.post(WRITE, json!({"upserts": [upsert]}))
    };
    write(513, 8).await.expect_invalid(&["id", "512", "513"]);
    write(1, 65_537)
        .await
        .expect_invalid(&["attributes", "65536", "65537"]);
    node.assert_no_rows().await;
    write(512, 65_536).await.expect_success();
}

#[tokio::test]
async fn id_count_is_limited() {
    let node = TestNode::start().await;
    let upserts: Vec<_> = create_ids(10_000)
        .iter()
        .enumerate()
        .map(|(index, id)| json!({"id": id, "vector": [1, index]}))
        .collect();
    let too_many = json!({"upserts": upserts, "deletes": ["x"]});
    node.post(WRITE, too_many)
        .await
        .expect_invalid(&["10000", "10001"]);
    node.post(WRITE, json!({"deletes": create_ids(10_001)}))
        .await
        .expect_invalid(&["deletes", "10000", "10001"]);
    node.post(GET, json!({"ids": create_ids(10_001)}))
        .await
        .expect_invalid(&["ids", "10000", "10001"]);
    node.assert_no_rows().await;

    let written = node
        .post(WRITE, json!({"upserts": upserts}))
        .await
        .expect_success();
    let read = json!({"ids": create_ids(10_000), "token": written["token"], "timeout_ms": 60_000});
    assert_eq!(
        get_ids(&node.post(GET, read).await.expect_success()["rows"]).len(),
        10_000
    );
}

#[tokio::test]
async fn filter_depth_is_limited() {
    let node = TestNode::start().await;
    let search = |depth| {
        let filter = (1..depth).fold(json!({"a": 1}), |inner: Value, _| json!({"$and": [inner]}));
        node.post(
            SEARCH,
            json!({"vector": [1, 0], "k": 1, "filter": filter, "consistency": "strong"}),
        )
    };
    search(16).await.expect_success();
    search(17).await.expect_invalid(&["filter", "16"]);
    let filter = format!(
        "{}{{}}{}",
        r#"{"$not":"#.repeat(100_000),
        "}".repeat(100_000)
    );
    let query = format!(r#"{{"vector":[1,0],"k":1,"filter":{filter}}}"#);
    node.post(SEARCH, query).await.expect_invalid(&["filter"]);
}

#[tokio::test]
async fn body_size_is_limited() {
    let node = TestNode::start().await;
    let write = json!({"deletes": ["a"], "request_id": create_request_id()}).to_string();
    let pad = |length: usize| format!("{write}{}", " ".repeat(length - write.len()));
    node.post(WRITE, pad(MAX_REQUEST_BYTES))
        .await
        .expect_success();
    let reply = node.post(WRITE, pad(MAX_REQUEST_BYTES + 1)).await;
    reply.expect_error(413, "INVALID_ARGUMENT", &["32 MiB", "33554433"]);

    let chunks = (0..40).map(|_| Ok::<_, Infallible>(vec![b' '; 1 << 20]));
    let chunked_body = reqwest::Body::wrap_stream(futures::stream::iter(chunks));
    let reply = Reply::receive(node.create_request(Method::POST, WRITE).body(chunked_body)).await;
    reply.expect_error(413, "INVALID_ARGUMENT", &["32 MiB"]);
}

/// Sends a write that declares `declared_length` bytes and has `body`.
async fn send_raw_write(node: &TestNode, declared_length: usize, body: &[u8]) -> TcpStream {
    let mut stream = TcpStream::connect(node.url.trim_start_matches("http://"))
        .await
        .unwrap();
    let head = format!(
        "POST {WRITE} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {declared_length}\r\n\r\n"
    );
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.write_all(body).await.unwrap();
    stream
}

async fn read_status_line(stream: &mut TcpStream) -> String {
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    String::from_utf8_lossy(&status_line).into_owned()
}

#[tokio::test]
async fn oversized_body_is_refused_before_it_arrives_and_after_it_is_sent() {
    let node = TestNode::start().await;
    let body = vec![b' '; MAX_REQUEST_BYTES + 1];
    for (declared_length, body) in [(1 << 40, &[][..]), (body.len(), &body)] {
        let mut stream = send_raw_write(&node, declared_length, body).await;
        assert_eq!(read_status_line(&mut stream).await, "HTTP/1.1 413");
    }
}

#[tokio::test]
async fn stalled_large_bodies_are_bounded_and_leave_small_requests_alone() {
    let node = TestNode::start().await;
    let body = vec![b' '; MAX_REQUEST_BYTES - 1];
    let mut streams = Vec::new();
    for _ in 0..9 {
        streams.push(send_raw_write(&node, MAX_REQUEST_BYTES, &body).await);
    }
    let replies = streams
        .iter_mut()
        .map(|stream| Box::pin(read_status_line(stream)));
    assert_eq!(futures::future::select_all(replies).await.0, "HTTP/1.1 429");
    node.assert_no_rows().await;
}

#[tokio::test]
async fn overlong_string_is_refused_without_being_parsed() {
    let node = TestNode::start().await;
    let text = "\u{7f}".repeat(31 << 20);
    for field in ["k", "exact", "score_threshold", "vector"] {
        let body = format!(r#"{{"token": "\"\\", "{field}": "{text}"}}"#);
        let expected = format!("{field}: a string must have at most the limit of 4194304 bytes");
        node.post(SEARCH, body).await.expect_invalid(&[&expected]);
    }
}

#[tokio::test]
async fn collection_count_is_limited() {
    use futures::StreamExt;
    let node = TestNode::start().await;
    let create_collection = async |number: usize| {
        let settings = json!({"dimension": 2, "metric": "l2", "timeout_ms": 60_000});
        node.send(Method::PUT, &format!("/v1/collections/{number}"), settings)
            .await
    };
    // The node starts with one collection.
    let creations = futures::stream::iter(1..10_000).map(&create_collection);
    let replies = creations.buffer_unordered(24);
    replies
        .for_each(async |reply| drop(reply.expect_success()))
        .await;
    create_collection(10_000)
        .await
        .expect_invalid(&["collections", "10000", "10001"]);
    create_collection(1).await.expect_success();
}
