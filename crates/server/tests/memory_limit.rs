//! The limits that follow the memory limit are those of a process, so these tests have their own.

#[expect(dead_code, reason = "the contract tests use the rest")]
#[path = "contract/harness.rs"]
mod harness;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Value, json};
use tidegate_node::ResponseCharge;
use tokio::sync::{Mutex, MutexGuard};

use self::harness::*;

/// The limit on unsent responses, and that on parsed filters.
const SHARE_BYTES: usize = 16 << 20;
const COUNT: &str = "/v1/collections/notes/count";
const BATCH: &str = "/v1/collections/notes/search/batch";

/// Starts a node with one `row`, in a process whose limits derive from 8 times [`SHARE_BYTES`].
async fn start_node(row: Value) -> (TestNode, MutexGuard<'static, ()>) {
    static PROCESS_LOCK: Mutex<()> = Mutex::const_new(());
    static MEASUREMENT: std::sync::Once = std::sync::Once::new();
    let guard = PROCESS_LOCK.lock().await;
    MEASUREMENT.call_once(|| {
        let original = getrlimit(Resource::Data);
        let current = Some(8 * SHARE_BYTES as u64);
        setrlimit(
            Resource::Data,
            Rlimit {
                current,
                ..original
            },
        )
        .unwrap();
        // The first use fixes the limits.
        assert!(!ResponseCharge::is_memory_low());
        setrlimit(Resource::Data, original).unwrap();
    });
    let node = TestNode::start_with(|_| {}).await;
    node.wait_until_ready().await;
    let settings = json!({"dimension": row["vector"].as_array().unwrap().len(), "metric": "l2"});
    let creation = node.send(reqwest::Method::PUT, NOTES, settings);
    creation.await.expect_success();
    let write = json!({"upserts": [row], "timeout_ms": 60_000});
    node.post(WRITE, write).await.expect_success();
    (node, guard)
}

async fn send_read(node: &TestNode, path: &str, mut body: Value) -> Reply {
    body["consistency"] = json!("strong");
    body["timeout_ms"] = json!(60_000);
    node.post(path, body).await
}

#[tokio::test]
async fn a_response_that_can_never_fit_gets_a_final_error() {
    let row = json!({"id": "a", "vector": [1, 0], "attributes": {"text": "x".repeat(60_000)}});
    let (node, _guard) = start_node(row).await;
    let get_rows = |row_count| send_read(&node, GET, json!({"ids": vec!["a"; row_count]}));
    get_rows(400)
        .await
        .expect_invalid(&[&SHARE_BYTES.to_string(), "request fewer rows"]);
    let rows = &get_rows(250).await.expect_success()["rows"];
    assert_eq!(get_ids(rows).len(), 250);
}

#[tokio::test]
async fn an_http_response_is_charged_at_its_json_size() {
    // A component has 4 bytes in protobuf, and 12 in JSON.
    let (node, _guard) = start_node(json!({"id": "a", "vector": vec![-0.12345679; 4096]})).await;
    let get_rows = |row_count| send_read(&node, GET, json!({"ids": vec!["a"; row_count]}));
    get_rows(800).await.expect_invalid(&["request fewer rows"]);
    let charge = ResponseCharge::record(SHARE_BYTES / 2);
    get_rows(200)
        .await
        .expect_error(429, "OVERLOADED", &["unsent bytes"]);
    drop(charge);
    get_rows(200).await.expect_success();
}

#[tokio::test]
async fn filters_are_charged_at_their_parsed_size() {
    let (node, _guard) = start_node(json!({"id": "a", "vector": [1, 0]})).await;
    let create_filter = |element: usize, length| json!({"a": vec![element; length]});
    let create_search = |filter| json!({"vector": [1, 0], "k": 1, "filter": filter});
    let fragments = ["parsed filters", &SHARE_BYTES.to_string()];

    let filter = create_filter(1, 300_000);
    for (path, body) in [
        (SEARCH, create_search(filter.clone())),
        (COUNT, json!({"filter": filter})),
        ("/v1/collections/notes/scan", json!({"filter": filter})),
    ] {
        send_read(&node, path, body)
            .await
            .expect_invalid(&fragments);
    }
    for body in [
        json!({"delete_filter": filter}),
        json!({"delete_if": {"ids": ["a"], "filter": filter}}),
    ] {
        node.post(WRITE, body).await.expect_invalid(&fragments);
    }

    let send_batch = |elements: [usize; 3]| {
        let searches = elements.map(|element| create_search(create_filter(element, 100_000)));
        send_read(&node, BATCH, json!({"searches": searches}))
    };
    send_batch([1, 2, 3]).await.expect_invalid(&fragments);
    send_batch([1, 1, 1]).await.expect_success();
}
