//! Each HTTP error code, and bad input of each kind.

use reqwest::Method;
use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn malformed_writes_name_the_field_and_the_value_and_change_nothing() {
    let node = TestNode::start().await;
    let cases: &[(&str, &[&str])] = &[
        (
            r#"{"id":"b","vector":[1,0],"color":1}"#,
            &["upserts[1]", "color"],
        ),
        (r#"{"id":"b"}"#, &["upserts[1]", "vector"]),
        (r#"{"id":7,"vector":[1,0]}"#, &["upserts[1].id", "7"]),
        (r#"{"id":"","vector":[1,0]}"#, &["upserts[1].id"]),
        (r#"{"id":"a","vector":[1,0]}"#, &["\"a\""]),
        (r#"["b",[1,0]]"#, &["upserts[1]", "object"]),
        (
            r#"{"id":"b","vector":[1,0,0]}"#,
            &["upserts[1].vector", "3", "2"],
        ),
        (
            r#"{"id":"b","vector":[0,0]}"#,
            &["upserts[1].vector", "zero"],
        ),
        (
            r#"{"id":"b","vector":[1,"x"]}"#,
            &["upserts[1].vector[1]", "\"x\""],
        ),
        (
            r#"{"id":"b","vector":[1,null]}"#,
            &["upserts[1].vector[1]", "null"],
        ),
        (
            r#"{"id":"b","vector":[1,0],"attributes":[1]}"#,
            &["upserts[1].attributes", "[1]"],
        ),
        (r#"{"id":"\ud800","vector":[1,0]}"#, &["upserts[1].id"]),
    ];
    for (upsert, fragments) in cases {
        let body = format!(r#"{{"upserts":[{{"id":"a","vector":[1,0]}},{upsert}]}}"#);
        node.post(WRITE, body).await.expect_invalid(fragments);
    }
    let conflict = json!({"upserts": [{"id": "a", "vector": [1, 0]}], "deletes": ["a"]});
    node.post(WRITE, conflict).await.expect_invalid(&["\"a\""]);
    node.post(WRITE, json!({"request_id": "x1"}))
        .await
        .expect_invalid(&["request_id", "x1"]);
    node.assert_no_rows().await;
}

#[tokio::test]
async fn non_finite_and_overflowing_numbers_are_refused() {
    let node = TestNode::start().await;
    for number in [
        "NaN",
        "Infinity",
        "-Infinity",
        "1e38",
        "1e39",
        "-1e999",
        "\"NaN\"",
    ] {
        let write = format!(r#"{{"upserts":[{{"id":"a","vector":[1,{number}]}}]}}"#);
        node.post(WRITE, write)
            .await
            .expect_invalid(&["vector[1]", number]);
        let search = format!(r#"{{"k":1,"vector":[1,{number}]}}"#);
        node.post(SEARCH, search)
            .await
            .expect_invalid(&["vector[1]", number]);
    }
    node.assert_no_rows().await;
}

#[tokio::test]
async fn malformed_searches_name_the_field_and_the_value() {
    let node = TestNode::start().await;
    let cases: &[(&str, &[&str])] = &[
        ("", &["k"]),
        (r#","k":-1"#, &["k", "-1"]),
        (r#","k":1.5"#, &["k", "1.5"]),
        (r#","k":1,"k":2"#, &["duplicate", "k"]),
        (r#","k":1,"limit":1"#, &["limit"]),
        (r#","k":1,"on_lag":"never""#, &["on_lag", "never"]),
        (
            r#","k":1,"consistency":"eventual""#,
            &["consistency", "eventual"],
        ),
        (
            r#","k":1,"filter":{"a":{"$regex":"x"}}"#,
            &["filter", "$regex"],
        ),
        (r#","k":1,"filter":"a""#, &["filter"]),
        (r#","k":1,"#, &["trailing comma"]),
    ];
    for (fields, fragments) in cases {
        node.post(SEARCH, format!(r#"{{"vector":[1,0]{fields}}}"#))
            .await
            .expect_invalid(fragments);
    }
    for body in [
        "{",
        "[[1,0],1]",
        "null",
        r#"{"vector":[1,0],"k":1} x"#,
        &"[".repeat(99_999),
    ] {
        node.post(SEARCH, body)
            .await
            .expect_invalid(&["request body"]);
    }
    let invalid_text = node
        .create_request(Method::POST, SEARCH)
        .body(&b"{\"token\":\"\xff\"}"[..]);
    Reply::receive(invalid_text)
        .await
        .expect_invalid(&["token"]);
    node.post(SEARCH, json!({"k": "x".repeat(1 << 20)}))
        .await
        .expect_invalid(&["k"]);
}

#[tokio::test]
async fn misplaced_and_malformed_options_are_refused() {
    let node = TestNode::start().await;
    let query = json!({"vector": [1, 0], "k": 1});
    node.post(&format!("{SEARCH}?token=x"), query)
        .await
        .expect_invalid(&["query", "token"]);
    node.send(Method::DELETE, NOTES, json!({"token": "x"}))
        .await
        .expect_invalid(&["token"]);
    node.get(&format!("{NOTES}?timeout_ms=soon"))
        .await
        .expect_invalid(&["timeout_ms", "soon"]);
    node.get(&format!("{NOTES}?tokn=x"))
        .await
        .expect_invalid(&["tokn"]);
    node.get("/v1/collections/%FF")
        .await
        .expect_invalid(&["%FF"]);
    let settings = json!({"dimension": 2, "metric": "manhattan"});
    node.send(Method::PUT, NOTES, settings)
        .await
        .expect_invalid(&["metric", "manhattan"]);
}

#[tokio::test]
async fn searches_and_writes_decode_the_collection_name() {
    let node = TestNode::start().await;
    let write = json!({"upserts": [{"id": "a", "vector": [1, 0]}]});
    let reply = node.post("/v1/collections/n%6Ftes/write", write).await;
    let query = json!({"vector": [1, 0], "k": 1, "token": reply.expect_success()["token"]});
    for path in [SEARCH, "/v1/collections/%6Eotes/search"] {
        let response = node.post(path, &query).await.expect_success();
        assert_eq!(get_ids(&response["hits"]), ["a"]);
    }
    node.post("/v1/collections/%FF/search", &query)
        .await
        .expect_invalid(&["percent-encoded", "%FF"]);
}

#[tokio::test]
async fn unknown_paths_and_methods_get_json_errors() {
    let node = TestNode::start().await;
    node.get("/v2/status")
        .await
        .expect_error(404, "NOT_FOUND", &["/v2/status"]);
    let reply = node.get(SEARCH).await;
    reply.expect_error(405, "INVALID_ARGUMENT", &["GET", SEARCH]);
    assert_eq!(reply.headers["allow"], "POST");
    node.send(Method::PUT, "/v1/faults", "{}")
        .await
        .expect_error(404, "NOT_FOUND", &["/v1/faults"]);
    let write = json!({"deletes": ["a"]});
    node.post("/v1/collections/absent/write", write)
        .await
        .expect_error(404, "NOT_FOUND", &["absent"]);
}

#[tokio::test]
async fn corrupt_and_foreign_tokens_are_refused() {
    let (node, other_node) = tokio::join!(TestNode::start(), TestNode::start());
    let written = other_node
        .post(WRITE, json!({"deletes": ["a"]}))
        .await
        .expect_success();
    for token in [
        &json!("corrupt"),
        &json!("A".repeat(513)),
        &written["token"],
    ] {
        let search = json!({"vector": [1, 0], "k": 1, "token": token});
        node.post(SEARCH, search)
            .await
            .expect_error(400, "INVALID_TOKEN", &["token"]);
        let write = json!({"upserts": [{"id": "a", "vector": [1, 0]}], "token": token});
        node.post(WRITE, write)
            .await
            .expect_error(400, "INVALID_TOKEN", &["token"]);
    }
    node.assert_no_rows().await;
}

#[tokio::test]
async fn request_id_outside_the_window_is_refused() {
    let node = TestNode::start().await;
    for request_id in [
        "00000000-0001-7000-8000-000000000000",
        "7fffffff-ffff-7000-8000-000000000000",
    ] {
        let write = json!({"upserts": [{"id": "a", "vector": [1, 0]}], "request_id": request_id});
        node.post(WRITE, write)
            .await
            .expect_error(400, "REQUEST_EXPIRED", &["request_id"]);
    }
    node.assert_no_rows().await;
}

#[tokio::test]
async fn lagging_index_returns_not_ready_with_its_watermark() {
    let (node, written) = TestNode::start_lagging().await;
    for on_lag in ["fail", "wait", "auto"] {
        let query = json!({"vector": [1, 0], "k": 1, "token": written["token"], "on_lag": on_lag, "timeout_ms": 50});
        let reply = node.post(SEARCH, query).await;
        let error = reply.expect_error(503, "NOT_READY", &[]);
        assert!(
            parse_timestamp(&error["watermark"]) < parse_timestamp(&written["commit_timestamp"])
        );
        assert!(error["retry_after_ms"].is_u64() && reply.headers.contains_key("retry-after"));
    }
    node.set_faults(json!({})).await;
    let query = json!({"vector": [1, 0], "k": 1, "token": written["token"], "timeout_ms": 60_000});
    assert_eq!(
        get_ids(&node.post(SEARCH, query).await.expect_success()["hits"]),
        ["a"]
    );
}

#[tokio::test]
async fn node_outside_a_cluster_is_unavailable_until_it_is_founded() {
    let node =
        TestNode::start_with(|config| config.node.seed_urls = vec![config.node.member.url.clone()])
            .await;
    node.get("/healthz").await.expect_success();
    node.get("/readyz")
        .await
        .expect_error(503, "NOT_READY", &[]);
    assert_eq!(
        node.get("/v1/status").await.expect_success()["is_voter"],
        false
    );
    let settings = json!({"dimension": 2, "metric": "l2", "timeout_ms": 50});
    node.send(Method::PUT, NOTES, settings)
        .await
        .expect_error(503, "UNAVAILABLE", &[]);
    node.get("/v1/collections?timeout_ms=50")
        .await
        .expect_error(503, "NOT_READY", &[]);

    node.post("/v1/cluster/init", json!({"urls": [node.url]}))
        .await
        .expect_success();
    node.create_notes().await.assert_no_rows().await;
}

#[tokio::test]
async fn a_search_without_a_query_names_the_three_kinds() {
    let node = TestNode::start().await;
    let fragment = "needs a vector, an id or text";
    let reply = node.post(SEARCH, json!({"k": 3})).await;
    reply.expect_invalid(&[fragment]);
    let batch = json!({"searches": [{"vector": [1, 0], "k": 3}, {"k": 3}]});
    let reply = node.post(&format!("{SEARCH}/batch"), batch).await;
    reply.expect_invalid(&["searches[1]", fragment]);
}
