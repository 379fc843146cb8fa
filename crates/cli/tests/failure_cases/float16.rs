//! A node with an outdated catalog rounds no row of a float32 collection.

use anyhow::Result;
use serde_json::json;
use tidegate_check::transport::Method;
use tidegate_check::wait::wait_until;
use tidegate_client::proto::{Upsert, WriteOptions, WriteRequest};
use tidegate_client::{Connection, ConnectionOptions};

use crate::fixture::*;

#[tokio::test]
async fn a_write_through_a_lagging_node_gets_the_type_of_the_recreated_collection() -> Result<()> {
    let mut fixture = Fixture::start(3).await?;
    let (leader, follower) = fixture.find_roles().await?;
    let client = fixture.clients[leader].clone();
    let recreate_collection = async |vector_type| {
        client
            .call_until_success(Method::DELETE, "", json!({}))
            .await?;
        let settings = json!({"dimension": 1024, "metric": "l2", "vector_type": vector_type});
        client.call_until_success(Method::PUT, "", settings).await
    };
    let creation = recreate_collection("float16").await?;
    let token = creation["token"].as_str().unwrap();
    fixture.clients[follower]
        .read_locally("/count", json!({}), token)
        .await?;
    let follower = &mut fixture.cluster.nodes[follower];
    follower
        .inject_faults(json!({"log_delay_ms": 60_000}))
        .await?;
    recreate_collection("float32").await?;

    let connection = Connection::new(&follower.description.url, &ConnectionOptions::default())?;
    // A framed write, one command, and a staged write.
    for row_count in [1, 100, 2000] {
        let create_row = |index| Upsert {
            id: format!("{row_count}-{index}"),
            vector: vec![2049.0; 1024],
            ..Upsert::default()
        };
        let write = WriteRequest {
            collection: "notes".into(),
            upserts: (0..row_count).map(create_row).collect(),
            options: Some(WriteOptions {
                request_id: uuid::Uuid::now_v7().to_string(),
                timeout_ms: Some(60_000),
                ..WriteOptions::default()
            }),
            ..WriteRequest::default()
        };
        wait_until("the write to commit", async || {
            let result = connection.call(write.clone()).await;
            Ok(result
                .inspect_err(|error| assert!(!error.message.contains("vector_type"), "{error}"))?)
        })
        .await?;
        let request = json!({"ids": [create_row(0).id], "consistency": "strong"});
        let response = client
            .call_until_success(Method::POST, "/get", request)
            .await?;
        assert_eq!(response["rows"][0]["vector"][0], 2049.0);
    }
    Ok(())
}
