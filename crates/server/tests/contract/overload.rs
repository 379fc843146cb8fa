//! A node with more searches than it can execute.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tidegate_proto::{BatchSearchRequest, Operation, Query, SearchRequest};
use tokio::time::timeout;

use crate::harness::{Reply, SEARCH, TestNode, WRITE};

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const MALFORMED_BODY: &str = "{not JSON";

/// Keeps the worker pool's queue long. Requests that enter below the server are never refused.
async fn overload_workers(node: &TestNode) {
    let query = Query {
        vector: vec![1.0, 0.0],
        k: 10,
        ..Query::default()
    };
    let batch = BatchSearchRequest {
        tenant: String::new(),
        collection: "notes".to_owned(),
        searches: vec![query; 16],
        options: None,
    };
    let repeat_search = || async {
        loop {
            node.server
                .get_node()
                .execute(batch.clone().into_body())
                .await;
        }
    };
    join_all((0..2000).map(|_| repeat_search())).await;
}

async fn repeat_malformed_search(node: &TestNode, expected_status: u16) -> Reply {
    loop {
        let reply = node.post(SEARCH, MALFORMED_BODY).await;
        if reply.status == expected_status {
            return reply;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn searches_are_refused_before_they_are_parsed_and_writes_are_not() {
    let node = TestNode::start().await;
    let upserts: Vec<_> = (0..10_000)
        .map(|row| json!({"id": row.to_string(), "vector": [1, row]}))
        .collect();
    node.post(WRITE, json!({"upserts": upserts}))
        .await
        .expect_success();

    let check_refusals = async {
        let refusal = repeat_malformed_search(&node, 429).await;
        refusal.expect_error(429, "OVERLOADED", &["more reads than it can execute"]);
        assert_eq!(refusal.headers["retry-after"], "1");
        let stream = node.connect_stream();
        let invalid_search = SearchRequest {
            collection: "notes".to_owned(),
            ..SearchRequest::default()
        };
        while stream
            .call(invalid_search.clone())
            .await
            .unwrap_err()
            .code
            .as_str()
            != "OVERLOADED"
        {}
        let other_search = node.post("/v1/collections/other/search", MALFORMED_BODY);
        other_search.await.expect_invalid(&["request body"]);
        node.post(WRITE, json!({"deletes": ["0"]}))
            .await
            .expect_success();
    };
    tokio::select! {
        () = overload_workers(&node) => unreachable!("the searches repeat forever"),
        result = timeout(TEST_TIMEOUT, check_refusals) => result.unwrap(),
    }
    let reply = timeout(TEST_TIMEOUT, repeat_malformed_search(&node, 400)).await;
    reply.unwrap().expect_invalid(&["request body"]);
}
