//! A write of rows and the deletion of a collection need a `request_id` or `at_least_once`. The other
//! kinds of write need no option.

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_core::{ErrorCode, Result};
use tidegate_proto::*;

use crate::grpc::create_write;
use crate::harness::{GET, NOTES, TestNode, WRITE, assert_contains, create_request_id, get_ids};
use crate::sharding::ShardedCluster;

const REFUSAL_FRAGMENTS: &[&str] = &[
    "request_id is missing",
    "undo later writes",
    "UUIDv7",
    "tidegate request-id",
    "at_least_once",
];

async fn assert_row_ids(node: &TestNode, expected: &[&str]) {
    let request = json!({"ids": ["a", "b", "c"], "consistency": "strong", "timeout_ms": 60_000});
    let response = node.post(GET, request).await.expect_success();
    assert_eq!(get_ids(&response["rows"]), expected);
}

async fn check_http_writes(node: &TestNode) {
    let send = async |method, path: &str, body: Value| {
        let body = body.as_object().map(|_| body.to_string());
        let reply = node.send_unchanged(method, path, body.unwrap_or_default());
        reply.await
    };
    let settings = json!({"dimension": 2, "metric": "cosine"});
    let (alias_path, rebuild_path) = ("/v1/aliases/live", format!("{NOTES}/rebuild"));
    for (method, path, body) in [
        (Method::PUT, NOTES, settings),
        (Method::PATCH, NOTES, json!({"text_attributes": ["body"]})),
        (Method::POST, &rebuild_path, json!({})),
        (Method::PUT, alias_path, json!({"collection": "notes"})),
        (Method::DELETE, alias_path, Value::Null),
    ] {
        send(method, path, body).await.expect_success();
    }

    let upserts =
        ["a", "b", "c"].map(|id| json!({"id": id, "vector": [1, 0], "attributes": {"a": 1}}));
    let mut row_ids: &[&str] = &[];
    for (mut write, next_row_ids) in [
        (json!({"upserts": upserts}), &["a", "b", "c"][..]),
        (
            json!({"updates": [{"id": "a", "attributes": {"a": 2}}], "request_id": ""}),
            &["a", "b", "c"],
        ),
        (
            json!({"delete_if": {"ids": ["a"], "filter": {"a": 2}}, "request_id": null}),
            &["b", "c"],
        ),
        (json!({"deletes": ["b"], "at_least_once": false}), &["c"]),
        (json!({"delete_filter": {"a": 1}}), &[]),
    ] {
        let reply = send(Method::POST, WRITE, write.clone()).await;
        reply.expect_invalid(REFUSAL_FRAGMENTS);
        assert_row_ids(node, row_ids).await;
        write["at_least_once"] = true.into();
        send(Method::POST, WRITE, write).await.expect_success();
        row_ids = next_row_ids;
        assert_row_ids(node, row_ids).await;
    }

    for query in ["", "?at_least_once=false", "?request_id="] {
        let reply = send(Method::DELETE, &format!("{NOTES}{query}"), Value::Null).await;
        reply.expect_invalid(REFUSAL_FRAGMENTS);
    }
    let path = format!("{NOTES}?at_least_once=true");
    send(Method::DELETE, &path, Value::Null)
        .await
        .expect_success();
}

async fn check_grpc_writes(node: &TestNode, is_unary: bool) {
    macro_rules! send_write {
        ($method:ident, $request:expr) => {
            match is_unary {
                true => match node.connect_unary().$method($request).await {
                    Ok(response) => Ok(response.into_inner()),
                    Err(status) => Err(convert_status_to_error(&status).unwrap()),
                },
                false => node.connect_stream().call($request).await,
            }
        };
    }
    let assert_refused = |result: Result<WriteResponse>| {
        let error = result.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert_contains(&error.message, REFUSAL_FRAGMENTS);
    };
    let (collection, name) = ("notes".to_owned(), "live".to_owned());
    let request = CreateCollectionRequest {
        collection: collection.clone(),
        dimension: 2,
        metric: "cosine".into(),
        ..Default::default()
    };
    send_write!(create_collection, request).unwrap();
    let request = UpdateCollectionRequest {
        collection: collection.clone(),
        text_attributes: Some(TextAttributes {
            names: vec!["body".into()],
        }),
        ..Default::default()
    };
    send_write!(update_collection, request).unwrap();
    let request = RebuildIndexRequest {
        collection: collection.clone(),
        ..Default::default()
    };
    send_write!(rebuild_index, request).unwrap();
    let request = SetAliasRequest {
        name: name.clone(),
        collection: collection.clone(),
        options: None,
    };
    send_write!(set_alias, request).unwrap();
    let request = DeleteAliasRequest {
        name,
        options: None,
    };
    send_write!(delete_alias, request).unwrap();

    let mut write = create_write("a", &[1.0, 0.0]);
    let mut deletion = DeleteCollectionRequest {
        collection,
        options: None,
    };
    for options in [None, Some(WriteOptions::default())] {
        (write.options, deletion.options) = (options.clone(), options);
        assert_refused(send_write!(write, write.clone()));
        assert_refused(send_write!(delete_collection, deletion.clone()));
    }
    assert_row_ids(node, &[]).await;
    write.get_options_mut().at_least_once = true;
    send_write!(write, write).unwrap();
    assert_row_ids(node, &["a"]).await;
    deletion.get_options_mut().at_least_once = true;
    send_write!(delete_collection, deletion).unwrap();
}

async fn check_writes(node: &TestNode) {
    check_http_writes(node).await;
    for is_unary in [true, false] {
        check_grpc_writes(node, is_unary).await;
    }
}

#[tokio::test]
async fn a_log_node_requires_a_request_id_or_at_least_once() {
    check_writes(&TestNode::start().await).await;
}

#[tokio::test]
async fn an_index_node_requires_a_request_id_or_at_least_once() {
    let cluster = ShardedCluster::start(1, 1).await;
    check_writes(&cluster.index_nodes[0]).await;
}

#[tokio::test]
async fn a_request_id_deduplicates_despite_at_least_once() {
    let node = TestNode::start().await;
    let request_id = create_request_id();
    let write = json!({"deletes": ["a"], "request_id": request_id, "at_least_once": true});
    let first = node.post(WRITE, &write).await.expect_success();
    let repeat = node.post(WRITE, &write).await.expect_success();
    assert_eq!(repeat["commit_timestamp"], first["commit_timestamp"]);
}
