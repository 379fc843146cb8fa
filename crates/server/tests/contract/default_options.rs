//! Each kind of write without a `request_id` or other options. The other tests set a `request_id`.

use std::time::Duration;

use reqwest::Method;
use serde_json::json;
use tidegate_log::host::read_boot_time;
use tidegate_proto::*;

use crate::grpc::create_write;
use crate::harness::{NOTES, TestNode, WRITE};

/// Waits until `node` has polled its sockets in the last 100 ms. A stall then cannot date the next
/// write early enough to conflict with a finished one.
async fn wait_for_recent_poll(node: &TestNode) {
    let has_recent_poll = || {
        let time = read_boot_time() + tidegate_log::MIN_STALL_DURATION / 2;
        let clock = node.server.get_node().get_arrival_clock();
        clock.find_stall_start(time, time).is_none()
    };
    let wait = async {
        while !has_recent_poll() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait)
        .await
        .unwrap();
}

#[tokio::test]
async fn each_http_write_applies_without_options() {
    let node = TestNode::start().await;
    let alias_path = "/v1/aliases/live";
    let upserts =
        ["a", "b", "c"].map(|id| json!({"id": id, "vector": [1, 0], "attributes": {"a": 1}}));
    let updates = json!([{"id": "a", "attributes": {"a": 2}}]);
    let delete_if = json!({"ids": ["a"], "filter": {"a": 2}});
    let rebuild_path = format!("{NOTES}/rebuild");
    for (method, path, body, deleted_count) in [
        (Method::DELETE, NOTES, None, None),
        (
            Method::PUT,
            NOTES,
            Some(json!({"dimension": 2, "metric": "l2"})),
            None,
        ),
        (
            Method::PATCH,
            NOTES,
            Some(json!({"text_attributes": ["body"]})),
            None,
        ),
        (
            Method::POST,
            WRITE,
            Some(json!({"upserts": upserts})),
            Some(0),
        ),
        (
            Method::POST,
            WRITE,
            Some(json!({"updates": updates})),
            Some(0),
        ),
        (
            Method::POST,
            WRITE,
            Some(json!({"delete_if": delete_if})),
            Some(1),
        ),
        (
            Method::POST,
            WRITE,
            Some(json!({"deletes": ["b"]})),
            Some(1),
        ),
        (
            Method::POST,
            WRITE,
            Some(json!({"delete_filter": {"a": 1}})),
            Some(1),
        ),
        (Method::POST, &rebuild_path, Some(json!({})), None),
        (
            Method::PUT,
            alias_path,
            Some(json!({"collection": "notes"})),
            None,
        ),
        (Method::DELETE, alias_path, None, None),
    ] {
        wait_for_recent_poll(&node).await;
        let body = body.map(|body| body.to_string()).unwrap_or_default();
        let response = node
            .send_unchanged(method, path, &body)
            .await
            .expect_success();
        assert_eq!(
            response["deleted_count"].as_u64(),
            deleted_count,
            "{path} {body}"
        );
    }
    node.assert_no_rows().await;
}

async fn check_grpc_writes(is_unary: bool) {
    let node = TestNode::start().await;
    macro_rules! send_write {
        ($method:ident, $request:expr) => {{
            wait_for_recent_poll(&node).await;
            match is_unary {
                true => node
                    .connect_unary()
                    .$method($request)
                    .await
                    .unwrap()
                    .into_inner(),
                false => node.connect_stream().call($request).await.unwrap(),
            }
        }};
    }
    let (collection, name) = ("notes".to_owned(), "live".to_owned());
    let request = DeleteCollectionRequest {
        collection: collection.clone(),
        options: None,
    };
    send_write!(delete_collection, request);
    let request = CreateCollectionRequest {
        collection: collection.clone(),
        dimension: 2,
        metric: "l2".into(),
        ..Default::default()
    };
    send_write!(create_collection, request);
    let request = UpdateCollectionRequest {
        collection: collection.clone(),
        text_attributes: Some(TextAttributes {
            names: vec!["body".into()],
        }),
        ..Default::default()
    };
    send_write!(update_collection, request);

    let mut writes: [WriteRequest; 5] = Default::default();
    writes[0].upserts = ["a", "b", "c"]
        .map(|id| create_write(id, &[1.0, 0.0]).upserts)
        .concat();
    writes[1].updates = vec![Update {
        id: "a".into(),
        attributes: r#"{"a":2}"#.into(),
    }];
    writes[2].delete_if = Some(ConditionalDelete {
        ids: vec!["a".into()],
        filter: r#"{"a":2}"#.into(),
    });
    writes[3].deletes = vec!["b".into()];
    writes[4].delete_filter = r#"{"a":1}"#.into();
    for (mut request, deleted_count) in writes.into_iter().zip([0, 0, 1, 1, 1].map(Some)) {
        request.collection = collection.clone();
        assert_eq!(send_write!(write, request).deleted_count, deleted_count);
    }

    let request = RebuildIndexRequest {
        collection: collection.clone(),
        ..Default::default()
    };
    send_write!(rebuild_index, request);
    let request = SetAliasRequest {
        name: name.clone(),
        collection,
        options: None,
    };
    send_write!(set_alias, request);
    let request = DeleteAliasRequest {
        name,
        options: None,
    };
    send_write!(delete_alias, request);
    node.assert_no_rows().await;
}

#[tokio::test]
async fn each_unary_write_applies_without_options() {
    check_grpc_writes(true).await;
}

#[tokio::test]
async fn each_write_of_a_stream_applies_without_options() {
    check_grpc_writes(false).await;
}
