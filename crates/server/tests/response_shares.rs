//! The limit on unsent responses is that of a process, so this test has its own.

#[expect(dead_code, reason = "the contract tests use the rest")]
#[path = "contract/harness.rs"]
mod harness;

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_client::{Connection, ConnectionOptions};
use tidegate_node::{ResponseAccount, ResponseCharge};
use tidegate_proto::GetRequest;

use self::harness::*;

const KEYS: [&str; 2] = ["first-key-for-the-tests", "second-key-for-the-tests"];

#[tokio::test]
async fn unsent_responses_of_one_key_leave_another_key_its_share() {
    let node = TestNode::start_with(|config| {
        config.credentials.api_keys.admin = KEYS.map(|key| key.parse().unwrap()).into();
    });
    let node = node.await;
    node.wait_until_ready().await;
    let send_request = |key_index: usize, method, path, body: Value| {
        let request = node
            .create_request(method, path)
            .bearer_auth(KEYS[key_index]);
        Reply::receive(request.body(body.to_string()))
    };
    let settings = json!({"dimension": 2, "metric": "l2"});
    send_request(0, Method::PUT, NOTES, settings)
        .await
        .expect_success();
    let ids = Vec::from_iter((0..20).map(|id: u32| id.to_string()));
    let upserts = ids
        .iter()
        .map(|id| json!({"id": id, "vector": [1, 0], "attributes": {"text": "x".repeat(60_000)}}));
    let mut write = json!({"upserts": Value::from_iter(upserts), "timeout_ms": 60_000});
    write["request_id"] = uuid::Uuid::now_v7().to_string().into();
    send_request(0, Method::POST, WRITE, write)
        .await
        .expect_success();
    let read = json!({"ids": ids, "consistency": "strong", "timeout_ms": 60_000});
    let get_rows = |key_index| send_request(key_index, Method::POST, GET, read.clone());
    let record_charge = |key_index: usize, byte_count| {
        // The server adds two keys for its peers, whose indexes follow those of `KEYS`.
        let account = ResponseAccount {
            key_index,
            key_count: KEYS.len() + 2,
            ..ResponseAccount::default()
        };
        account.run_function(|| ResponseCharge::record(byte_count))
    };

    let _whole_limit = record_charge(0, 1 << 30);
    get_rows(0)
        .await
        .expect_error(429, "OVERLOADED", &["unsent bytes"]);
    assert_eq!(get_ids(&get_rows(1).await.expect_success()["rows"]), ids);
    let options = ConnectionOptions {
        api_key: Some(KEYS[1].into()),
        ..ConnectionOptions::default()
    };
    let connection = Connection::new(&node.url, &options).unwrap();
    let request = GetRequest {
        collection: "notes".into(),
        ids: ids.clone(),
        options: Some(tidegate_proto::ReadOptions {
            timeout_ms: Some(60_000),
            ..Default::default()
        }),
        ..Default::default()
    };
    assert_eq!(
        connection.call(request).await.unwrap().rows.len(),
        ids.len()
    );

    let _whole_share = record_charge(1, 128 << 20);
    get_rows(1)
        .await
        .expect_error(429, "OVERLOADED", &["unsent bytes"]);
}
