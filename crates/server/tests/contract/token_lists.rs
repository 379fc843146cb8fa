//! Lists of tokens, which a node merges.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_core::{ClusterIdentity, ErrorCode, RowKey, SessionToken, Timestamp};
use tidegate_proto::{
    DumpRequest, OnLag, Operation, ReadOperation, ReadOptions, Request, RequestFrame,
    WriteOperation,
};
use tonic::Code;

use crate::grpc::{create_search, create_write, expect_error};
use crate::harness::*;
use crate::sharding::ShardedCluster;

/// Upserts the row `id` without a token, as an overlapping request does, and returns the token.
async fn write_row(node: &TestNode, id: &str) -> String {
    let response = node
        .connect_unary()
        .write(create_write(id, &[1.0, 0.0]))
        .await;
    response.unwrap().into_inner().token
}

#[track_caller]
fn assert_own_rows(token: &str, expected_ids: &[&str]) {
    let token: SessionToken = token.parse().unwrap();
    assert_eq!(
        BTreeSet::from_iter(token.iter_own_rows()),
        expected_ids.iter().copied().map(RowKey::from_id).collect()
    );
}

/// Sends `request` on a `Multiplex` stream. The Rust client would merge its tokens first.
async fn send_frame<O: Operation>(node: &TestNode, request: O) -> O::Response {
    let body = Some(request.into_body());
    let requests = vec![Request { id: 1, body }];
    let frames = futures::stream::iter([RequestFrame { requests }]);
    let mut stream = node.connect_unary().multiplex(frames).await.unwrap();
    loop {
        let mut frame = stream.get_mut().message().await.unwrap().unwrap();
        if let Some(response) = frame.responses.pop() {
            return O::unwrap_response(response.body.unwrap()).unwrap();
        }
    }
}

async fn assert_http_merges_tokens(node: &TestNode) {
    let (first, second) = (write_row(node, "a").await, write_row(node, "b").await);
    let search = json!({"vector": [1, 0], "k": 1});
    for (method, suffix, mut body) in [
        (Method::PUT, "", json!({"dimension": 2, "metric": "cosine"})),
        (Method::POST, "/write", json!({"deletes": ["absent"]})),
        (Method::POST, "/search/batch", json!({"searches": [search]})),
        (Method::POST, "/search", search),
        (Method::POST, "/get", json!({"ids": ["a"]})),
        (Method::POST, "/count", json!({})),
        (Method::POST, "/scan", json!({})),
    ] {
        body["token"] = json!(["", second, first, first, first, first, first, first]);
        body["timeout_ms"] = json!(60_000);
        let reply = node.send(method, &format!("{NOTES}{suffix}"), body).await;
        assert_own_rows(
            reply.expect_success()["token"].as_str().unwrap(),
            &["a", "b"],
        );
    }
    let settings = json!({"dimension": 2, "metric": "l2"});
    let other_path = "/v1/collections/other";
    node.send(Method::PUT, other_path, settings)
        .await
        .expect_success();
    for (method, path) in [(Method::GET, NOTES), (Method::DELETE, other_path)] {
        let path = format!("{path}?token={second}&timeout_ms=60000&token={first}");
        let response = node.send(method, &path, "").await.expect_success();
        assert_own_rows(response["token"].as_str().unwrap(), &["a", "b"]);
    }
}

async fn assert_grpc_merges_tokens(node: &TestNode) {
    let token = write_row(node, "a").await;
    let tokens = vec![write_row(node, "b").await, write_row(node, "c").await];
    let mut search = create_search(&[1.0, 0.0], &token);
    search.get_options_mut().tokens = tokens.clone();
    let dump = DumpRequest {
        collection: "absent".to_owned(),
        options: search.options.clone(),
        ..Default::default()
    };
    let error = expect_error(node.connect_unary().dump(dump).await, Code::NotFound);
    assert_own_rows(&error.token.unwrap(), &["a", "b", "c"]);

    let unary = node.connect_unary().search(search.clone()).await.unwrap();
    for response in [unary.into_inner(), send_frame(node, search).await] {
        assert_own_rows(&response.receipt.unwrap().token, &["a", "b", "c"]);
    }
    let [unary_write, framed_write] = [(); 2].map(|()| {
        let mut write = create_write("d", &[1.0, 0.0]);
        let options = write.get_options_mut();
        (options.token, options.tokens) = (token.clone(), tokens.clone());
        write
    });
    let unary = node.connect_unary().write(unary_write).await.unwrap();
    for response in [unary.into_inner(), send_frame(node, framed_write).await] {
        assert_own_rows(&response.token, &["a", "b", "c", "d"]);
    }
}

#[tokio::test]
async fn returned_token_covers_every_token_of_a_list() {
    let (combined, sharded) = tokio::join!(TestNode::start(), ShardedCluster::start(2, 2));
    for node in sharded.list_nodes().chain([&combined]) {
        assert_http_merges_tokens(node).await;
        assert_grpc_merges_tokens(node).await;
    }
}

#[tokio::test]
async fn lagging_node_requires_the_newest_token_at_any_index() {
    let (node, written) = TestNode::start_lagging().await;
    let create_body = |token| json!({"vector": [1, 0], "k": 1, "on_lag": "fail", "max_staleness_ms": 600_000, "token": token});
    let searched = node
        .post(SEARCH, create_body(json!([])))
        .await
        .expect_success();
    let [old, new] = [&searched, &written].map(|body| body["token"].as_str().unwrap());
    node.post(SEARCH, create_body(json!([old, old])))
        .await
        .expect_success();
    for tokens in [[old, new], [new, old]] {
        let reply = node.post(SEARCH, create_body(json!(tokens))).await;
        reply.expect_error(503, "NOT_READY", &[]);
        let mut search = create_search(&[1.0, 0.0], "");
        search.options = Some(ReadOptions {
            tokens: tokens.map(str::to_owned).into(),
            on_lag: OnLag::Fail.into(),
            max_staleness_ms: Some(600_000),
            ..ReadOptions::default()
        });
        let error = expect_error(node.connect_unary().search(search).await, Code::Unavailable);
        assert_eq!(error.code, ErrorCode::NotReady);
    }
}

#[tokio::test]
async fn invalid_list_is_refused_and_changes_nothing() {
    let node = TestNode::start().await;
    let valid = node.get("/v1/collections").await.expect_success()["token"].take();
    let foreign = SessionToken::new(ClusterIdentity::default(), Timestamp(1)).encode();
    let cases: [(Value, &str, &str); 6] = [
        (json!([valid, "corrupt"]), "INVALID_TOKEN", "is corrupt"),
        (json!([foreign, valid]), "INVALID_TOKEN", "cluster 0000"),
        (json!([foreign, foreign]), "INVALID_TOKEN", "cluster 0000"),
        (
            json!(vec![&valid; 9]),
            "INVALID_ARGUMENT",
            "limit of 8, got 9",
        ),
        (json!([valid, 7]), "INVALID_ARGUMENT", "token[1]"),
        (
            json!({}),
            "INVALID_ARGUMENT",
            "a string or an array of strings",
        ),
    ];
    for (token, code, fragment) in cases {
        let write = json!({"upserts": [{"id": "a", "vector": [1, 0]}], "token": token});
        node.post(WRITE, write)
            .await
            .expect_error(400, code, &[fragment]);
        let search = json!({"vector": [1, 0], "k": 1, "token": token});
        node.post(SEARCH, search)
            .await
            .expect_error(400, code, &[fragment]);
    }
    let mut write = create_write("a", &[1.0, 0.0]);
    write.get_options_mut().tokens = vec![String::new(); 9];
    let error = expect_error(
        node.connect_unary().write(write).await,
        Code::InvalidArgument,
    );
    assert_contains(&error.message, &["limit of 8, got 9"]);
    node.assert_no_rows().await;
}

#[tokio::test]
async fn a_refused_token_does_not_deny_that_an_earlier_copy_applied() {
    let node = TestNode::start().await;
    let foreign = SessionToken::new(ClusterIdentity::default(), Timestamp(1)).encode();
    let upsert = json!({"upserts": [{"id": "a", "vector": [1, 0]}]});
    for (method, path, mut write) in [
        (Method::POST, WRITE, upsert),
        (Method::POST, WRITE, json!({"delete_filter": {"kind": "a"}})),
        (
            Method::PUT,
            "/v1/collections/other",
            json!({"dimension": 2, "metric": "l2"}),
        ),
    ] {
        write["request_id"] = uuid::Uuid::now_v7().to_string().into();
        let mut refused = write.clone();
        refused["token"] = foreign.clone().into();
        let reply = node.send(method.clone(), path, &refused).await;
        reply.expect_error(400, "INVALID_TOKEN", &["cluster 0000"]);
        let first = node
            .send(method.clone(), path, &write)
            .await
            .expect_success();
        let reply = node.send(method.clone(), path, &refused).await;
        reply.expect_error(504, "OUTCOME_UNKNOWN", &["without its token"]);
        let repeat = node.send(method, path, &write).await.expect_success();
        assert_eq!(repeat["commit_timestamp"], first["commit_timestamp"]);
    }
}

#[tokio::test]
async fn openapi_document_allows_a_token_or_a_list() {
    let node = TestNode::start().await;
    let document = node.get("/openapi.json").await.expect_success();
    let alternatives = &document["components"]["schemas"]["Token"]["oneOf"];
    assert_eq!(alternatives[0]["type"], "string");
    assert_eq!(
        alternatives[1],
        json!({"type": "array", "items": alternatives[0], "maxItems": 8})
    );
}
