//! The rows that the token of a write names.

use serde_json::{Value, json};
use tidegate_core::{RowKey, SessionToken};

use crate::harness::*;

fn list_own_rows(response: &Value) -> Vec<RowKey> {
    let token: SessionToken = response["token"].as_str().unwrap().parse().unwrap();
    token.iter_own_rows().collect()
}

#[tokio::test]
async fn attribute_updates_displace_no_upserted_row() {
    let node = TestNode::start().await;
    let create_row = |id: &str| json!({"id": id, "vector": [1, 0]});
    let ids = Vec::from_iter((0..16).map(|index| format!("ticket-{index}")));
    let upserts = Vec::from_iter(ids.iter().map(|id| create_row(id)));
    node.post(WRITE, json!({"upserts": upserts}))
        .await
        .expect_success();

    let write = json!({"upserts": [create_row("note")]});
    let token = &node.post(WRITE, write).await.expect_success()["token"];
    let create_update = |id| json!({"id": id, "attributes": {"status": "closed"}});
    let write = json!({"updates": Vec::from_iter(ids.iter().map(create_update)), "token": token});
    let response = node.post(WRITE, write).await.expect_success();
    assert_eq!(list_own_rows(&response), [RowKey::from_id("note")]);
}
