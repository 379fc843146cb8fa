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
