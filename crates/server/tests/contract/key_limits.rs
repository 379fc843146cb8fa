//! The `limits` of an API key, and the metrics by key.

use futures::future::join;
use reqwest::Method;
use serde_json::{Value, json};
use tidegate_core::ErrorCode;
use tidegate_proto::{SearchRequest, WriteOptions, WriteRequest};

use crate::harness::*;
use crate::keys::{User, start_cluster, wait_for};
use crate::security::ADMIN_KEY;

#[tokio::test]
async fn limits_hold_without_shards() {
    check_limits(&start_cluster(0).await[0]).await;
}

#[tokio::test]
async fn limits_hold_on_an_index_node() {
    check_limits(&start_cluster(1).await[1]).await;
}

async fn read_metric(admin: &User<'_>, query: &str, series: &str) -> Option<f64> {
    let request = admin
        .0
        .create_request(Method::GET, &format!("/metrics{query}"));
    let response = request.bearer_auth(ADMIN_KEY).send().await.unwrap();
    let text = response.error_for_status().unwrap().text().await.unwrap();
    let mut values = text.lines().filter_map(|line| line.strip_prefix(series));
    values.next().map(|value| value.trim().parse().unwrap())
}

async fn check_limits(node: &TestNode) {
    let admin = User(node, ADMIN_KEY);
    let limits = json!({"concurrent_reads": 1, "writes_per_second": 1});
    let key = (admin.create_key("acme", json!({"role": "write", "limits": limits}))).await;
    let other_key = admin.create_key("other", json!({"role": "write"})).await;
    let (user, other_user) = (User(node, &key), User(node, &other_key));
    let list = admin.get("/v1/keys?consistency=strong").await;
    assert_eq!(list.expect_success()["keys"][0]["limits"], limits);

    check_write_limit(&user, &other_user).await;
    check_read_limit(&user, &other_user).await;

    let mut refusal_count = 0.0;
    for limit in ["concurrent_reads", "writes_per_second"] {
        let series = format!(r#"tidegate_key_limit_refusals_total{{key="acme",limit="{limit}"}}"#);
        let count = read_metric(&admin, "", &series).await.unwrap();
        assert!(count >= 2.0, "{limit}: {count}");
        refusal_count += count;
    }
    let series = r#"tidegate_key_overloaded_requests_total{key="acme"}"#;
    assert!(read_metric(&admin, "", series).await.unwrap() >= refusal_count);
    let series = r#"tidegate_key_read_cpu_seconds_total{key="acme"}"#;
    wait_for(async || {
        read_metric(&admin, "", series)
            .await
            .filter(|&seconds| seconds > 0.0)
    })
    .await;
    assert_eq!(read_metric(&admin, "?keys=false", series).await, None);
}

async fn check_write_limit(user: &User<'_>, other_user: &User<'_>) {
    // These ids use up the rate for longer than the test runs.
    let ids = Vec::from_iter((0..900).map(|number| number.to_string()));
    user.write(json!({"deletes": ids})).await.expect_success();
    let write = json!({"upserts": [{"id": "a", "vector": [1, 0]}]});
    let reply = wait_for(async || {
        let reply = user.send_once(Method::POST, WRITE, &write).await;
        (reply.status != 503).then_some(reply)
    });
    let fragments = ["acme", "limits.writes_per_second of 1"];
    let error = reply.await.expect_error(429, "OVERLOADED", &fragments);
    assert!(error["retry_after_ms"].as_u64().unwrap() > 1_000);

    let request = WriteRequest {
        collection: "notes".into(),
        deletes: vec!["a".into()],
        options: Some(WriteOptions {
            request_id: create_request_id(),
            ..WriteOptions::default()
        }),
        ..WriteRequest::default()
    };
    let connection = user.connect();
    let error = wait_for(async || {
        let error = connection.call(request.clone()).await.unwrap_err();
        (error.code == ErrorCode::Overloaded).then_some(error)
    });
    assert_contains(&error.await.message, &fragments);
    assert_eq!(
        user.read("count", json!({})).await.expect_success()["count"],
        0
    );
    other_user.write(write).await.expect_success();
}

async fn check_read_limit(user: &User<'_>, other_user: &User<'_>) {
    let admin = User(user.0, ADMIN_KEY);
    let set_faults = async |faults: Value| {
        let reply = admin.send_once(Method::PUT, "/v1/faults", &faults).await;
        reply.expect_success()
    };
    set_faults(json!({"index_delay_ms": 600_000})).await;
    let write = json!({"upserts": [{"id": "b", "vector": [0, 1]}]});
    other_user.write(write).await.expect_success();
    // This search waits for the index.
    let search = json!({"vector": [0, 1], "k": 1, "timeout_ms": 120_000});
    let check_refusals = async {
        let fragments = ["acme", "limits.concurrent_reads of 1"];
        let reply = wait_for(async || {
            let reply = user.send_once(Method::GET, NOTES, &Value::Null).await;
            (reply.status == 429).then_some(reply)
        });
        reply.await.expect_error(429, "OVERLOADED", &fragments);
        let request = SearchRequest {
            collection: "notes".into(),
            vector: vec![1.0, 0.0],
            k: 1,
            ..SearchRequest::default()
        };
        let connection = user.connect();
        let error = wait_for(async || {
            let error = connection.call(request.clone()).await.err()?;
            (error.code == ErrorCode::Overloaded).then_some(error)
        });
        assert_contains(&error.await.message, &fragments);
        other_user.get(NOTES).await.expect_success();
        set_faults(json!({})).await;
    };
    let (reply, ()) = join(user.read("search", search), check_refusals).await;
    assert_eq!(get_ids(&reply.expect_success()["hits"]), ["b"]);
    user.get(NOTES).await.expect_success();
}
