//! Collections with `vector_type` float16, with and without shards.

use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::*;
use crate::text::check_each_topology;

const ROUNDED: &str = "/v1/collections/rounded";

async fn create_collection(node: &TestNode, metric: &str, vector_type: Value) -> Reply {
    let settings = json!({"dimension": 3, "metric": metric, "vector_type": vector_type});
    node.send(Method::PUT, ROUNDED, settings).await
}

async fn upsert_vector(node: &TestNode, vector: Value) -> Reply {
    let upserts = json!([{"id": "a", "vector": [-1, 0, 0]}, {"id": "b", "vector": vector}]);
    node.post(&format!("{ROUNDED}/write"), json!({"upserts": upserts}))
        .await
}

async fn read_latest(node: &TestNode, operation: &str, mut body: Value) -> Value {
    (body["consistency"], body["timeout_ms"]) = (json!("strong"), json!(60_000));
    node.post(&format!("{ROUNDED}/{operation}"), body)
        .await
        .expect_success()
}

#[tokio::test]
async fn rows_and_scores_use_the_rounded_vector() {
    check_each_topology(async |node| {
        create_collection(node, "dot", json!("float16"))
            .await
            .expect_success();
        upsert_vector(node, json!([2049, 1e-9, 65_519]))
            .await
            .expect_success();
        let update = json!({"updates": [{"id": "b", "attributes": {"team": "billing"}}]});
        node.post(&format!("{ROUNDED}/write"), update)
            .await
            .expect_success();
        let response = read_latest(node, "get", json!({"ids": ["b"]})).await;
        assert_eq!(
            response["rows"][0]["vector"],
            json!([2048.0, 0.0, 65_504.0])
        );
        for is_exact in [false, true] {
            // A query is neither rounded nor limited to the range of float16.
            let search = json!({"vector": [2049, 1e6, 0], "k": 1, "exact": is_exact});
            let response = read_latest(node, "search", search).await;
            assert_eq!(response["hits"][0]["score"], 2048.0 * 2049.0);
        }
    })
    .await;
}

#[tokio::test]
async fn other_settings_and_unrepresentable_vectors_are_refused() {
    let node = &TestNode::start().await;
    for name in ["bfloat16", ""] {
        create_collection(node, "cosine", json!(name))
            .await
            .expect_invalid(&["vector_type"]);
    }
    for _ in 0..2 {
        create_collection(node, "cosine", json!("float16"))
            .await
            .expect_success();
    }
    for vector_type in [json!("float32"), Value::Null] {
        let reply = create_collection(node, "cosine", vector_type).await;
        reply.expect_error(409, "ALREADY_EXISTS", &["float16", "float32"]);
    }
    for (path, expected) in [(ROUNDED, "float16"), (NOTES, "float32")] {
        let reply = node
            .get(&format!("{path}?consistency=strong&timeout_ms=60000"))
            .await;
        assert_eq!(reply.expect_success()["vector_type"], expected);
    }
    let reply = upsert_vector(node, json!([1, -65_520, 0])).await;
    reply.expect_invalid(&["upserts[1].vector[1]", "65504", "-65520"]);
    let reply = upsert_vector(node, json!([0, 2.9e-8, 0])).await;
    reply.expect_invalid(&["upserts[1].vector", "zero vector", "float16"]);
    assert_eq!(read_latest(node, "count", json!({})).await["count"], 0);
    upsert_vector(node, json!([0, 3e-8, 0]))
        .await
        .expect_success();
    let response = read_latest(node, "search", json!({"vector": [0, 1, 0], "k": 1})).await;
    assert_eq!(response["hits"][0]["score"], 1.0);
}
