//! Each HTTP endpoint with valid input.

use std::time::Duration;

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_proto::{OnLag, ReadOptions, SearchRequest};
use uuid::Uuid;

use crate::harness::*;

#[tokio::test]
async fn collections_are_created_listed_and_deleted() {
    let node = TestNode::start().await;
    let same = json!({"dimension": 2, "metric": "cosine"});
    node.send(Method::PUT, NOTES, same).await.expect_success();
    let other = json!({"dimension": 3, "metric": "cosine"});
    node.send(Method::PUT, NOTES, &other)
        .await
        .expect_error(409, "ALREADY_EXISTS", &["notes"]);

    let created = node
        .send(Method::PUT, "/v1/collections/caf%C3%A9%201", other)
        .await
        .expect_success();
    let token = created["token"].as_str().unwrap();
    let path = format!("/v1/collections/caf%C3%A9%201?token={token}&on_lag=wait&timeout_ms=9000");
    let collection = node.get(&path).await.expect_success();
    assert_eq!(collection["name"], "café 1");
    assert_eq!(
        (&collection["dimension"], &collection["metric"]),
        (&json!(3), &json!("cosine"))
    );
    assert!(
        parse_timestamp(&collection["watermark"]) >= parse_timestamp(&created["commit_timestamp"])
    );

    let path = format!("{NOTES}?token={token}&request_id={}", Uuid::now_v7());
    let deleted = node.send(Method::DELETE, &path, "").await.expect_success();
    let repeated = node.send(Method::DELETE, &path, "").await.expect_success();
    assert_eq!(repeated["commit_timestamp"], deleted["commit_timestamp"]);

    let token = deleted["token"].as_str().unwrap();
    let error = node
        .get(&format!("{NOTES}?token={token}"))
        .await
        .expect_error(404, "NOT_FOUND", &["notes"]);
    assert!(parse_timestamp(&error["watermark"]) >= parse_timestamp(&deleted["commit_timestamp"]));
    let list = node
        .get("/v1/collections?consistency=strong&max_staleness_ms=4000")
        .await
        .expect_success();
    assert_eq!(list["collections"].as_array().unwrap().len(), 1);
    assert_eq!(list["collections"][0]["name"], "café 1");
}

#[tokio::test]
async fn rows_are_written_searched_read_and_deleted() {
    let node = TestNode::start().await;
    let attributes = json!({"team": "billing", "created": 17, "nested": {"text": "\"é\n"}});
    let upserts = json!([
        {"id": "a", "vector": [0.1, 0.0], "attributes": attributes},
        {"id": "b", "vector": [3, 4]},
        {"id": "c", "vector": [0, 1], "attributes": null},
    ]);
    let written = node
        .post(WRITE, json!({"upserts": upserts}))
        .await
        .expect_success();
    let token = &written["token"];

    let found = node
        .post(SEARCH, json!({"vector": [2, 0], "k": 10, "token": token}))
        .await
        .expect_success();
    assert_eq!(get_ids(&found["hits"]), ["a", "b", "c"]);
    assert!((found["hits"][1]["score"].as_f64().unwrap() - 0.6).abs() < 1e-6);
    assert_eq!(found["hits"][0]["attributes"], attributes);
    assert_eq!(found["hits"][1]["attributes"], json!({}));
    assert_eq!(
        found["hits"][0]["commit_timestamp"],
        written["commit_timestamp"]
    );
    assert_eq!(found["served_by"], "r0");
    assert!(parse_timestamp(&found["watermark"]) >= parse_timestamp(&written["commit_timestamp"]));

    let query = json!({
        "vector": [0, 1], "k": 10, "filter": {"created": {"$gte": 17}}, "exact": true,
        "include_attributes": false, "token": found["token"],
    });
    let found = node.post(SEARCH, query).await.expect_success();
    assert_eq!(get_ids(&found["hits"]), ["a"]);
    assert_eq!(found["hits"][0].get("attributes"), None);

    let deleted = node
        .post(WRITE, json!({"deletes": ["b", "absent"], "token": token}))
        .await
        .expect_success();
    let read = node
        .post(GET, json!({"ids": ["b", "a"], "token": deleted["token"]}))
        .await
        .expect_success();
    let expected = json!([{
        "id": "a", "vector": [0.1, 0.0], "attributes": attributes,
        "commit_timestamp": written["commit_timestamp"],
    }]);
    assert_eq!(read["rows"], expected);
    assert_eq!(read["served_by"], "r0");
}

#[tokio::test]
async fn scores_follow_the_metric() {
    let node = TestNode::start().await;
    for (metric, expected) in [("dot", json!(["far", 18.0])), ("l2", json!(["near", 1.0]))] {
        let path = format!("/v1/collections/{metric}");
        node.send(
            Method::PUT,
            &path,
            json!({"dimension": 2, "metric": metric}),
        )
        .await
        .expect_success();
        let upserts = json!([{"id": "near", "vector": [1, 0]}, {"id": "far", "vector": [9, 0]}]);
        let written = node
            .post(&format!("{path}/write"), json!({"upserts": upserts}))
            .await
            .expect_success();
        let query = json!({"vector": [2, 0], "k": 1, "token": written["token"]});
        let found = node
            .post(&format!("{path}/search"), query)
            .await
            .expect_success();
        assert_eq!(
            json!([found["hits"][0]["id"], found["hits"][0]["score"]]),
            expected
        );
    }
}

#[tokio::test]
async fn repeated_request_id_returns_the_first_result() {
    let node = TestNode::start().await;
    let write = json!({"upserts": [{"id": "a", "vector": [1, 0]}], "request_id": Uuid::now_v7().to_string()});
    let first = node.post(WRITE, &write).await.expect_success();
    node.post(WRITE, json!({"deletes": ["a"]}))
        .await
        .expect_success();
    let second = node.post(WRITE, &write).await.expect_success();
    assert_eq!(second["commit_timestamp"], first["commit_timestamp"]);
    node.assert_no_rows().await;
}

#[tokio::test]
async fn status_and_probes_describe_the_node() {
    let node = TestNode::start().await;
    node.assert_no_rows().await;
    let status = node.get("/v1/status").await.expect_success();
    assert_eq!(
        (&status["node_id"], &status["leader_id"]),
        (&json!("r0"), &json!("r0"))
    );
    assert_eq!(
        (&status["is_voter"], &status["is_ready"]),
        (&json!(true), &json!(true))
    );
    assert!(parse_timestamp(&status["applied_timestamp"]) > 0);
    let index = &status["indexes"][0];
    assert_eq!(index["collection"], "notes");
    assert!(index["name"].is_string() && parse_timestamp(&index["watermark"]) > 0);
    node.get("/healthz").await.expect_success();
    node.get("/readyz").await.expect_success();
}

#[tokio::test]
async fn metrics_count_requests_and_escape_collection_names() {
    let node = TestNode::start().await;
    let settings = json!({"dimension": 2, "metric": "l2"});
    node.send(Method::PUT, "/v1/collections/a%22b%5C", settings)
        .await
        .expect_success();
    node.assert_no_rows().await;
    node.post(SEARCH, json!({"vector": [1], "k": 1}))
        .await
        .expect_invalid(&[]);
    let response = node
        .create_request(Method::GET, "/metrics")
        .send()
        .await
        .unwrap();
    let metrics = response.text().await.unwrap();
    for line in [
        "tidegate_ready 1",
        r#"tidegate_request_duration_seconds_count{operation="Search"} 2"#,
        r#"tidegate_request_errors_total{operation="Search",code="INVALID_ARGUMENT"} 1"#,
        r#"tidegate_index_watermark_lag_seconds{collection="a\"b\\""#,
    ] {
        assert!(metrics.contains(line), "{line} is not in:\n{metrics}");
    }
}

#[tokio::test]
async fn a_cancelled_read_is_not_counted_as_an_error() {
    let (node, written) = TestNode::start_lagging().await;
    let connection = node.connect_stream();
    let search = connection.call(SearchRequest {
        collection: "notes".into(),
        vector: vec![1.0, 0.0],
        k: 1,
        options: Some(ReadOptions {
            token: written["token"].as_str().unwrap().to_owned(),
            timeout_ms: Some(600_000),
            on_lag: OnLag::Wait.into(),
            ..ReadOptions::default()
        }),
        ..SearchRequest::default()
    });
    let wait_for_queue_length = async |expected| {
        let wait = async {
            while node.server.get_node().get_metrics().wait_queue_length != expected {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(60), wait)
            .await
            .unwrap();
    };
    wait_for_queue_length(1).await;
    drop(search);
    wait_for_queue_length(0).await;
    let response = node.create_request(Method::GET, "/metrics").send().await;
    let metrics = response.unwrap().text().await.unwrap();
    let prefix = r#"tidegate_request_errors_total{operation="Search""#;
    let is_error = |line: &&str| line.starts_with(prefix) && !line.ends_with(" 0");
    assert_eq!(metrics.lines().find(is_error), None);
}

#[tokio::test]
async fn alert_rules_use_only_exported_metrics() {
    let node = TestNode::start().await;
    node.assert_no_rows().await;
    let response = node
        .create_request(Method::GET, "/metrics")
        .send()
        .await
        .unwrap();
    let metrics = response.text().await.unwrap();
    let rules = include_str!("../../../../deploy/alerts.yml");
    let words = rules.split(|character: char| !character.is_alphanumeric() && character != '_');
    // Series without samples are absent until the first error, sampled search, rebuild, shard or peer.
    let lazy_names = [
        "tidegate_request_errors_total",
        "tidegate_index_sampled_recall",
        "tidegate_checksum_rebuild_age_seconds",
        "tidegate_unavailable_shards",
        "tidegate_peer_round_trip_seconds",
    ];
    for name in words.filter(|word| word.starts_with("tidegate_") && !lazy_names.contains(word)) {
        assert!(metrics.contains(name), "{name}");
    }
}

#[tokio::test]
async fn openapi_document_has_no_dangling_reference() {
    let node = TestNode::start().await;
    let document = node.get("/openapi.json").await.expect_success();
    assert!(document["paths"]["/v1/collections/{name}/search"]["post"].is_object());
    let text = document.to_string();
    for reference in text.split(r##""$ref":"#"##).skip(1) {
        let pointer = reference.split('"').next().unwrap();
        assert!(document.pointer(pointer).is_some(), "{pointer}");
    }
}

#[tokio::test]
async fn request_for_another_cluster_is_refused() {
    let node = TestNode::start().await;
    let send_write = |cluster_id: &str| {
        let request = node.create_request(Method::POST, WRITE);
        let body =
            json!({"upserts": [{"id": "a", "vector": [1, 0]}], "request_id": create_request_id()});
        Reply::receive(
            request
                .header("tidegate-cluster-id", cluster_id)
                .json(&body),
        )
    };
    let foreign_id = "0123456789abcdef";
    let reply = send_write(foreign_id).await;
    reply.expect_error(503, "UNAVAILABLE", &[foreign_id]);
    let reply = send_write("production").await;
    reply.expect_invalid(&["tidegate-cluster-id", "production"]);
    node.assert_no_rows().await;
    let status = node.get("/v1/status").await.expect_success();
    let reply = send_write(status["cluster_id"].as_str().unwrap()).await;
    reply.expect_success();
}

#[tokio::test]
async fn json_is_also_served_over_http2() {
    let node = TestNode::start().await;
    let client = reqwest::Client::builder()
        .no_proxy()
        .tls_certs_only([])
        .http2_prior_knowledge();
    let request = client.build().unwrap().post(format!("{}{WRITE}", node.url));
    let write = json!({"deletes": ["a"], "request_id": create_request_id()});
    let reply = Reply::receive(request.json(&write)).await;
    assert!(parse_timestamp(&reply.expect_success()["commit_timestamp"]) > 0);
}

/// Starts a node whose rows "0" to "9" have rising angles, and returns the write's response.
async fn start_node_with_rows() -> (TestNode, Value) {
    let node = TestNode::start().await;
    let create_upsert = |n: u32| json!({"id": n.to_string(), "vector": [10, n * n], "attributes": {"n": n, "old": true}});
    let upserts: Vec<_> = (0..10).map(create_upsert).collect();
    let written = node
        .post(WRITE, json!({"upserts": upserts}))
        .await
        .expect_success();
    (node, written)
}

#[tokio::test]
async fn searches_take_an_id_a_threshold_or_a_batch() {
    let (node, written) = start_node_with_rows().await;
    let by_id = json!({"id": "0", "k": 2.0, "token": written["token"]});
    assert_eq!(
        get_ids(&node.post(SEARCH, by_id).await.expect_success()["hits"]),
        ["1", "2"]
    );
    node.post(SEARCH, json!({"id": "absent", "k": 1}))
        .await
        .expect_error(404, "NOT_FOUND", &["absent"]);
    node.post(SEARCH, json!({"id": "0", "vector": [1, 0], "k": 1}))
        .await
        .expect_invalid(&["id", "vector"]);

    let path = format!("{SEARCH}/batch");
    let searches = json!([
        {"vector": [1, 0], "k": 10, "score_threshold": 0.99},
        {"id": "0", "k": 1, "filter": {"n": {"$gt": 4}}, "exact": true},
    ]);
    let found = node
        .post(&path, json!({"searches": searches}))
        .await
        .expect_success();
    assert_eq!(get_ids(&found["results"][0]["hits"]), ["0", "1"]);
    assert_eq!(get_ids(&found["results"][1]["hits"]), ["5"]);
    let too_many = json!({"searches": vec![&searches[0]; 257]});
    node.post(&path, too_many)
        .await
        .expect_invalid(&["searches", "256", "257"]);
}

#[tokio::test]
async fn writes_take_updates_conditions_and_a_delete_filter() {
    let (node, written) = start_node_with_rows().await;
    let write = json!({
        "updates": [{"id": "1", "attributes": {"old": null, "new": 1}}],
        "conditions": [
            {"id": "1", "commit_timestamp": written["commit_timestamp"]},
            {"id": "absent", "commit_timestamp": "0"},
        ],
        "delete_filter": {"n": {"$gte": 3}},
    });
    let token = node.post(WRITE, &write).await.expect_success()["token"].take();
    node.post(WRITE, &write)
        .await
        .expect_error(409, "FAILED_PRECONDITION", &[]);
    let read = node
        .post(GET, json!({"ids": ["1", "3"], "token": token}))
        .await
        .expect_success();
    assert_eq!(get_ids(&read["rows"]), ["1"]);
    assert_eq!(read["rows"][0]["attributes"], json!({"n": 1, "new": 1}));
    let path = format!("{NOTES}/count");
    assert_eq!(node.post(&path, "{}").await.expect_success()["count"], 3);
    assert_eq!(
        node.post(&path, json!({"filter": {"old": true}}))
            .await
            .expect_success()["count"],
        2
    );
}

#[tokio::test]
async fn scan_returns_each_matching_row_once() {
    let (node, written) = start_node_with_rows().await;
    let mut request = json!({"filter": {"n": {"$lt": 7}}, "limit": 3, "include_vectors": false, "token": written["token"]});
    let mut ids = Vec::new();
    loop {
        let page = node
            .post(&format!("{NOTES}/scan"), &request)
            .await
            .expect_success();
        assert!(page["rows"][0].get("vector").is_none() && page["rows"][3].is_null());
        ids.extend(get_ids(&page["rows"]).into_iter().map(str::to_owned));
        if page["next_cursor"].is_null() {
            break;
        }
        request["cursor"] = page["next_cursor"].clone();
    }
    ids.sort();
    assert_eq!(ids, ["0", "1", "2", "3", "4", "5", "6"]);
}

#[tokio::test]
async fn rebuild_changes_the_index_kind() {
    let (node, _) = start_node_with_rows().await;
    let path = format!("{NOTES}/rebuild");
    node.post(&path, json!({"index": "tree"}))
        .await
        .expect_invalid(&["index", "tree"]);
    for kind in ["partitioned", "graph"] {
        node.post(&path, json!({"index": kind}))
            .await
            .expect_success();
        assert_eq!(
            node.get(&format!("{NOTES}?consistency=strong"))
                .await
                .expect_success()["index"],
            kind
        );
        let found = node
            .post(SEARCH, json!({"vector": [1, 0], "k": 1}))
            .await
            .expect_success();
        assert_eq!(get_ids(&found["hits"]), ["0"]);
    }
}

#[tokio::test]
async fn metrics_have_the_rows_and_requests_of_each_collection() {
    let node = TestNode::start().await;
    let rows = json!([{"id": "a", "vector": [1, 0]}, {"id": "b", "vector": [0, 1]}]);
    let written = node
        .post(WRITE, json!({"upserts": rows, "timeout_ms": 60_000}))
        .await;
    let read = json!({"token": written.expect_success()["token"], "timeout_ms": 60_000});
    let fetch_lines = async |path: &str| {
        let response = node.create_request(Method::GET, path).send().await.unwrap();
        let text = response.text().await.unwrap();
        let lines = text
            .lines()
            .filter_map(|line| line.strip_prefix("tidegate_collection_"));
        let mut lines = Vec::from_iter(lines.map(str::to_owned));
        lines.sort();
        (lines, text.contains("collection="))
    };
    for name in ["notes", "absent", "notes"] {
        node.post(&format!("/v1/collections/{name}/count"), &read)
            .await;
        fetch_lines("/metrics").await;
    }
    node.post(SEARCH, json!({"vector": [1, 0], "k": 1})).await;
    let expected = [
        r#"requests_total{collection="notes",kind="read"} 2"#,
        r#"requests_total{collection="notes",kind="search"} 1"#,
        r#"requests_total{collection="notes",kind="write"} 1"#,
        r#"rows{collection="notes"} 2.0"#,
    ];
    assert_eq!(fetch_lines("/metrics").await.0, expected);
    assert_eq!(
        fetch_lines("/metrics?collections=false").await,
        (Vec::new(), false)
    );
}

#[tokio::test]
async fn request_for_another_node_is_refused() {
    let node = TestNode::start().await;
    let send_write = |node_id: &str| {
        let request = node.create_request(Method::POST, WRITE);
        let body =
            json!({"upserts": [{"id": "a", "vector": [1, 0]}], "request_id": create_request_id()});
        Reply::receive(request.header("tidegate-node-id", node_id).json(&body))
    };
    let reply = send_write("r1").await;
    reply.expect_error(503, "UNAVAILABLE", &["r1"]);
    node.assert_no_rows().await;
    send_write("r0").await.expect_success();
}
