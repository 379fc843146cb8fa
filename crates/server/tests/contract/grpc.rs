//! Unary gRPC, the `Multiplex` stream, health and reflection.

use std::collections::HashMap;

use futures::channel::mpsc;
use futures::future::join_all;
use serde_json::json;
use tidegate_core::limits::MAX_REQUEST_BYTES;
use tidegate_core::{Error, ErrorCode, SessionToken};
use tidegate_proto::*;
use tonic::{Code, Streaming};
use tonic_health::pb::health_check_response::ServingStatus;
use tonic_health::pb::{HealthCheckRequest, health_client::HealthClient};
use tonic_reflection::pb::v1::server_reflection_client::ServerReflectionClient;
use tonic_reflection::pb::v1::{
    ServerReflectionRequest, server_reflection_request::MessageRequest,
};

use crate::harness::{TestNode, assert_contains};

/// Returns options with a new `request_id`. Without one, a stall of the node can refuse a write.
pub fn create_write_options() -> Option<WriteOptions> {
    Some(WriteOptions {
        request_id: uuid::Uuid::now_v7().to_string(),
        ..Default::default()
    })
}

pub fn create_write(id: &str, vector: &[f32]) -> WriteRequest {
    WriteRequest {
        collection: "notes".to_owned(),
        upserts: vec![Upsert {
            id: id.to_owned(),
            vector: vector.to_vec(),
            attributes: r#"{"a": 1}"#.to_owned(),
        }],
        options: create_write_options(),
        ..Default::default()
    }
}

fn create_read_options(token: &str) -> Option<ReadOptions> {
    Some(ReadOptions {
        token: token.to_owned(),
        timeout_ms: Some(60_000),
        ..Default::default()
    })
}

pub fn create_search(vector: &[f32], token: &str) -> SearchRequest {
    SearchRequest {
        collection: "notes".to_owned(),
        vector: vector.to_vec(),
        k: 1,
        options: create_read_options(token),
        ..Default::default()
    }
}

#[track_caller]
pub fn expect_error<T: std::fmt::Debug>(result: Result<T, tonic::Status>, code: Code) -> Error {
    let status = result.unwrap_err();
    assert_eq!(status.code(), code, "{status}");
    convert_status_to_error(&status).unwrap()
}

/// Opens a stream and consumes its first frame, which has only the node's state.
pub async fn open_stream(
    node: &TestNode,
) -> (
    mpsc::UnboundedSender<RequestFrame>,
    Streaming<ResponseFrame>,
) {
    let (sender, receiver) = mpsc::unbounded();
    let mut frames = node
        .connect_unary()
        .multiplex(receiver)
        .await
        .unwrap()
        .into_inner();
    assert_eq!(
        frames
            .message()
            .await
            .unwrap()
            .unwrap()
            .state
            .unwrap()
            .node_id,
        "r0"
    );
    (sender, frames)
}

pub fn create_frame(bodies: impl IntoIterator<Item = Option<request::Body>>) -> RequestFrame {
    let requests = (0..).zip(bodies).map(|(id, body)| Request { id, body });
    RequestFrame {
        requests: requests.collect(),
    }
}

#[tokio::test]
async fn unary_calls_cover_every_basic_operation() {
    let node = TestNode::start().await;
    let mut client = node.connect_unary();
    let collection = "notes".to_owned();
    let request = DeleteCollectionRequest {
        collection: collection.clone(),
        options: create_write_options(),
    };
    let token = client
        .delete_collection(request)
        .await
        .unwrap()
        .into_inner()
        .token;
    let error = expect_error(
        client.search(create_search(&[1.0], &token)).await,
        Code::NotFound,
    );
    assert!(error.watermark.is_some());

    let request = CreateCollectionRequest {
        collection: collection.clone(),
        dimension: 3,
        metric: "dot".to_owned(),
        options: create_write_options(),
        ..Default::default()
    };
    client.create_collection(request).await.unwrap();
    let written = client
        .write(create_write("a", &[1.0, 2.0, 3.0]))
        .await
        .unwrap()
        .into_inner();
    let options = create_read_options(&written.token);

    let found = client
        .search(create_search(&[1.0; 3], &written.token))
        .await
        .unwrap()
        .into_inner();
    let expected = Hit {
        id: "a".to_owned(),
        score: 6.0,
        commit_timestamp: written.commit_timestamp,
        attributes: r#"{"a":1}"#.to_owned(),
        ..Hit::default()
    };
    assert_eq!(found.hits, [expected]);
    assert!(found.receipt.unwrap().watermark >= written.commit_timestamp);

    let request = GetRequest {
        collection: collection.clone(),
        ids: vec!["a".to_owned()],
        options: options.clone(),
        ..Default::default()
    };
    assert_eq!(
        client.get(request).await.unwrap().get_ref().rows[0].vector,
        [1.0, 2.0, 3.0]
    );
    let request = GetCollectionRequest {
        collection,
        options: options.clone(),
    };
    let described = client
        .get_collection(request)
        .await
        .unwrap()
        .into_inner()
        .collection
        .unwrap();
    assert_eq!(described.dimension, 3);
    let listed = client
        .list_collections(ListCollectionsRequest { options })
        .await
        .unwrap();
    assert_eq!(listed.get_ref().collections, [described]);
    assert_eq!(
        client
            .status(StatusRequest {})
            .await
            .unwrap()
            .get_ref()
            .node_id,
        "r0"
    );
}

#[tokio::test]
async fn non_finite_and_overflowing_values_are_refused() {
    let node = TestNode::start().await;
    let (mut client, stream) = (node.connect_unary(), node.connect_stream());
    for value in [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, 1e38] {
        let (write, search) = (
            create_write("a", &[1.0, value]),
            create_search(&[1.0, value], ""),
        );
        for error in [
            expect_error(client.write(write.clone()).await, Code::InvalidArgument),
            expect_error(client.search(search.clone()).await, Code::InvalidArgument),
            stream.call(write).await.unwrap_err(),
            stream.call(search).await.unwrap_err(),
        ] {
            assert_eq!(error.code, ErrorCode::InvalidArgument);
            assert_contains(&error.message, &["vector[1]", &format!("{value:e}")]);
        }
    }
    node.assert_no_rows().await;
}

#[tokio::test]
async fn oversized_messages_are_refused() {
    let node = TestNode::start().await;
    let mut client = node.connect_unary();
    let mut large_write = create_write("a", &[1.0, 0.0]);
    large_write.upserts[0].attributes = " ".repeat(MAX_REQUEST_BYTES);
    let error = expect_error(
        client.write(large_write.clone()).await,
        Code::InvalidArgument,
    );
    assert_contains(&error.message, &["32 MiB"]);
    for count in [10_001, 5_000_000] {
        let write = WriteRequest {
            deletes: vec![String::new(); count],
            ..create_write("a", &[1.0, 0.0])
        };
        let error = expect_error(client.write(write).await, Code::InvalidArgument);
        assert_contains(&error.message, &["10000"]);
    }

    let (sender, mut frames) = open_stream(&node).await;
    sender
        .unbounded_send(create_frame([Some(large_write.into_body())]))
        .unwrap();
    let response = frames.message().await.unwrap().unwrap().responses.remove(0);
    let error = WriteRequest::unwrap_response(response.body.unwrap()).unwrap_err();
    assert_contains(&error.message, &["32 MiB"]);
    node.assert_no_rows().await;
}

#[tokio::test]
async fn stream_answers_each_request_once_and_then_ends() {
    const FRAME_COUNT: usize = 3;
    const REQUESTS_PER_FRAME: u64 = 3000;
    let node = TestNode::start().await;
    let (sender, mut frames) = open_stream(&node).await;
    sender.unbounded_send(RequestFrame::default()).unwrap();
    assert_eq!(frames.message().await.unwrap().unwrap().responses, []);

    let create_body = |id: u64| match id % 3 {
        0 => Some(create_write(&id.to_string(), &[1.0, id as f32]).into_body()),
        1 => Some(StatusRequest {}.into_body()),
        _ => None,
    };
    for _ in 0..FRAME_COUNT {
        sender
            .unbounded_send(create_frame((0..REQUESTS_PER_FRAME).map(create_body)))
            .unwrap();
    }
    drop(sender);
    let mut response_counts = HashMap::new();
    while let Some(frame) = frames.message().await.unwrap() {
        for Response { id, body } in frame.responses {
            match (id % 3, body.unwrap()) {
                (0, response::Body::Write(_)) | (1, response::Body::Status(_)) => {}
                (2, response::Body::Error(error)) => assert_eq!(error.code, "INVALID_ARGUMENT"),
                (_, body) => panic!("request {id} got {body:?}"),
            }
            *response_counts.entry(id).or_insert(0) += 1;
        }
    }
    let expected = (0..REQUESTS_PER_FRAME)
        .map(|id| (id, FRAME_COUNT))
        .collect();
    assert_eq!(response_counts, expected);
}

#[tokio::test]
async fn waiting_read_does_not_block_its_stream() {
    let (node, written) = TestNode::start_lagging().await;
    let stream = node.connect_stream();
    let waiting = stream.call(create_search(
        &[1.0, 0.0],
        written["token"].as_str().unwrap(),
    ));
    let writes = (0..100).map(|index| stream.call(create_write(&format!("b{index}"), &[0.0, 1.0])));
    for result in join_all(writes).await {
        result.unwrap();
    }
    node.set_faults(json!({})).await;
    assert_eq!(waiting.await.unwrap().hits[0].id, "a");
}

#[tokio::test]
async fn shutdown_ends_streams_with_unavailable() {
    let node = TestNode::start().await;
    let (_sender, mut frames) = open_stream(&node).await;
    let (_, end) = tokio::join!(node.server.shutdown(), frames.message());
    assert_eq!(
        expect_error(end, Code::Unavailable).code,
        ErrorCode::Unavailable
    );
}

#[tokio::test]
async fn health_follows_readiness_and_reflection_lists_the_service() {
    let node =
        TestNode::start_with(|config| config.node.seed_urls = vec![config.node.member.url.clone()])
            .await;
    let mut health = HealthClient::new(node.open_channel());
    let mut changes = health
        .watch(HealthCheckRequest::default())
        .await
        .unwrap()
        .into_inner();
    assert_eq!(
        changes.message().await.unwrap().unwrap().status(),
        ServingStatus::NotServing
    );
    node.post("/v1/cluster/init", json!({"urls": [node.url]}))
        .await
        .expect_success();
    assert_eq!(
        changes.message().await.unwrap().unwrap().status(),
        ServingStatus::Serving
    );
    let request = HealthCheckRequest {
        service: "tidegate.v1.Tidegate".to_owned(),
    };
    assert_eq!(
        health.check(request).await.unwrap().get_ref().status(),
        ServingStatus::Serving
    );

    let request = ServerReflectionRequest {
        host: String::new(),
        message_request: Some(MessageRequest::ListServices(String::new())),
    };
    let mut reflection = ServerReflectionClient::new(node.open_channel());
    let mut responses = reflection
        .server_reflection_info(futures::stream::iter([request]))
        .await
        .unwrap();
    let services = format!(
        "{:?}",
        responses.get_mut().message().await.unwrap().unwrap()
    );
    assert_contains(
        &services,
        &["tidegate.v1.Tidegate", "grpc.health.v1.Health"],
    );
}

#[tokio::test]
async fn the_dump_of_an_absent_collection_returns_a_token_that_covers_its_watermark() {
    let node = TestNode::start().await;
    let mut client = node.connect_unary();
    let written = client.write(create_write("a", &[1.0, 0.0])).await;
    let sent_token = written.unwrap().into_inner().token;
    client.write(create_write("b", &[0.0, 1.0])).await.unwrap();
    let request = DumpRequest {
        collection: "absent".to_owned(),
        options: create_read_options(&sent_token),
        ..Default::default()
    };
    let error = expect_error(client.dump(request).await, Code::NotFound);
    let mut expected: SessionToken = sent_token.parse().unwrap();
    expected.advance(expected.get_term(), error.watermark.unwrap().0);
    assert_eq!(error.token, Some(expected.encode()));
}

#[tokio::test]
async fn a_node_that_has_not_joined_does_not_refuse_a_restore_for_the_cluster_version() {
    let silent_seed = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let seed_url = format!("http://{}", silent_seed.local_addr().unwrap());
    let node = TestNode::start_with(|config| config.node.seed_urls = vec![seed_url]).await;
    let request = CommitRestoreRequest {
        options: Some(WriteOptions {
            timeout_ms: Some(200),
            ..Default::default()
        }),
        ..Default::default()
    };
    let result = node.connect_unary().commit_restore(request).await;
    let error = expect_error(result, Code::Unavailable);
    assert_eq!(error.code, ErrorCode::Unavailable);
}
