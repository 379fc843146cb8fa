//! Aliases and conditions on other collections, with and without shards.

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_proto::{DeleteAliasRequest, SetAliasRequest};

use crate::harness::*;
use crate::text::{check_each_topology, send_strong_read};

const ALIAS: &str = "/v1/aliases/live";
const LIVE: &str = "/v1/collections/live";
const NEXT: &str = "/v1/collections/next";

async fn set_alias(node: &TestNode, path: &str, collection: &str) -> Reply {
    node.send(Method::PUT, path, json!({"collection": collection}))
        .await
}

async fn create_collection(node: &TestNode, path: &str, dimension: u32) -> Reply {
    node.send(
        Method::PUT,
        path,
        json!({"dimension": dimension, "metric": "cosine"}),
    )
    .await
}

async fn upsert_row(node: &TestNode, path: &str, id: &str, conditions: Value) -> Reply {
    let write = json!({"upserts": [{"id": id, "vector": [1, 0]}], "conditions": conditions});
    node.post(&format!("{path}/write"), write).await
}

async fn search_rows(node: &TestNode, path: &str) -> Reply {
    send_strong_read(
        node,
        &format!("{path}/search"),
        json!({"vector": [1, 0], "k": 5}),
    )
    .await
}

async fn describe_collection(node: &TestNode, path: &str) -> Value {
    let reply = node
        .get(&format!("{path}?consistency=strong&timeout_ms=60000"))
        .await;
    reply.expect_success()
}

#[tokio::test]
async fn reads_and_writes_follow_an_alias() {
    check_each_topology(async |node| {
        create_collection(node, NEXT, 2).await.expect_success();
        for name in ["notes", "next"] {
            set_alias(node, ALIAS, name).await.expect_success();
            upsert_row(node, LIVE, name, json!([]))
                .await
                .expect_success();
            for path in [LIVE, &format!("/v1/collections/{name}")] {
                let found = search_rows(node, path).await.expect_success();
                assert_eq!(get_ids(&found["hits"]), [name]);
                let collection = describe_collection(node, path).await;
                assert_eq!(collection["name"], name);
                assert_eq!(collection["aliases"], json!(["live"]));
            }
        }
        assert_eq!(describe_collection(node, NOTES).await["aliases"], json!([]));

        node.send(Method::DELETE, ALIAS, "").await.expect_success();
        search_rows(node, LIVE)
            .await
            .expect_error(404, "NOT_FOUND", &["live"]);
        set_alias(node, ALIAS, "next").await.expect_success();
        node.send(Method::DELETE, NEXT, "").await.expect_success();
        create_collection(node, NEXT, 2).await.expect_success();
        search_rows(node, LIVE)
            .await
            .expect_error(404, "NOT_FOUND", &["live"]);
    })
    .await;
}

#[tokio::test]
async fn aliases_and_collections_have_distinct_names() {
    let node = &TestNode::start().await;
    let request = SetAliasRequest {
        name: "live".into(),
        collection: "notes".into(),
        options: None,
    };
    node.connect_unary().set_alias(request).await.unwrap();
    create_collection(node, LIVE, 2).await.expect_success();
    create_collection(node, LIVE, 3)
        .await
        .expect_error(409, "ALREADY_EXISTS", &["dimension 2"]);
    let listed = describe_collection(node, "/v1/collections").await;
    assert_eq!(listed["collections"].as_array().unwrap().len(), 1);
    set_alias(node, "/v1/aliases/notes", "live")
        .await
        .expect_error(409, "ALREADY_EXISTS", &["notes"]);
    set_alias(node, ALIAS, "absent")
        .await
        .expect_error(404, "NOT_FOUND", &["absent"]);
    set_alias(node, "/v1/aliases/a%2Fb", "notes")
        .await
        .expect_invalid(&["alias", "a/b"]);
    node.send(Method::DELETE, LIVE, "").await.expect_error(
        409,
        "FAILED_PRECONDITION",
        &["alias", "notes"],
    );
    node.send(Method::DELETE, "/v1/aliases/notes", "")
        .await
        .expect_error(404, "NOT_FOUND", &["alias"]);

    let request = DeleteAliasRequest {
        name: "live".into(),
        options: None,
    };
    node.connect_stream().call(request).await.unwrap();
    assert_eq!(describe_collection(node, NOTES).await["aliases"], json!([]));
}

#[tokio::test]
async fn a_condition_tests_a_row_of_another_collection() {
    check_each_topology(async |node| {
        create_collection(node, NEXT, 2).await.expect_success();
        set_alias(node, ALIAS, "notes").await.expect_success();
        let written = upsert_row(node, NOTES, "a", json!([]))
            .await
            .expect_success();
        let (version, absent) = (&written["commit_timestamp"], &json!("0"));
        let copy_row = async |id: &str, collection: &str, version: &Value| {
            let conditions = json!([
                {"id": id, "commit_timestamp": "0"},
                {"collection": collection, "id": "a", "commit_timestamp": version},
            ]);
            upsert_row(node, NEXT, id, conditions).await
        };
        copy_row("1", "notes", version).await.expect_success();
        copy_row("2", "live", version).await.expect_success();
        copy_row("x", "absent", absent).await.expect_error(
            404,
            "NOT_FOUND",
            &["conditions[1]", "absent"],
        );
        copy_row("x", "", absent)
            .await
            .expect_invalid(&["collection"]);
        node.post(WRITE, json!({"deletes": ["a"]}))
            .await
            .expect_success();
        copy_row("x", "notes", version).await.expect_error(
            409,
            "FAILED_PRECONDITION",
            &["conditions[1]", "notes"],
        );
        copy_row("3", "notes", absent).await.expect_success();
        let found = search_rows(node, NEXT).await.expect_success();
        assert_eq!(get_ids(&found["hits"]), ["1", "2", "3"]);
    })
    .await;
}
