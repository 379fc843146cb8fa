//! What a write deletes and reports, and writes that are too costly for one log entry.

use reqwest::Method;
use serde_json::{Value, json};
use tidegate_core::{ErrorCode, SessionToken};
use tidegate_proto::{Condition, ConditionalDelete, WriteRequest};

use crate::grpc::create_write_options;
use crate::harness::*;
use crate::text::check_each_topology;

/// Starts a node with the rows `0` to `5`, whose attribute `parity` is 0 or 1.
async fn start_node_with_rows() -> TestNode {
    let node = TestNode::start().await;
    let create_row =
        |id: u32| json!({"id": id.to_string(), "vector": [1, 0], "attributes": {"parity": id % 2}});
    node.post(
        WRITE,
        json!({"upserts": Value::from_iter((0..6).map(create_row))}),
    )
    .await
    .expect_success();
    node
}

async fn count_rows(node: &TestNode, filter: Value) -> Value {
    let request = json!({"filter": filter, "consistency": "strong", "timeout_ms": 60_000});
    node.post(&format!("{NOTES}/count"), request)
        .await
        .expect_success()["count"]
        .take()
}

#[tokio::test]
async fn a_write_and_its_repeat_report_the_deleted_rows() {
    let node = start_node_with_rows().await;
    for (mut write, expected_count) in [
        (json!({"deletes": ["absent"]}), 0),
        (json!({"deletes": ["0", "absent"]}), 1),
        (
            json!({"delete_if": {"ids": ["1", "2", "absent"], "filter": {"parity": 1}}}),
            1,
        ),
        (
            json!({"delete_if": {"ids": [], "filter": {"parity": 1}}}),
            0,
        ),
        (json!({"deletes": ["3"], "delete_filter": {"parity": 1}}), 2),
    ] {
        write["request_id"] = uuid::Uuid::now_v7().to_string().into();
        for _ in 0..2 {
            let response = node.post(WRITE, &write).await.expect_success();
            assert_eq!(response["deleted_count"], expected_count, "{write}");
        }
    }
    let request = WriteRequest {
        collection: "notes".into(),
        delete_if: Some(ConditionalDelete {
            ids: vec!["2".into()],
            filter: r#"{"parity":0}"#.into(),
        }),
        options: create_write_options(),
        ..WriteRequest::default()
    };
    let response = node.connect_unary().write(request).await.unwrap();
    assert_eq!(response.into_inner().deleted_count, Some(1));
    assert_eq!(count_rows(&node, json!({})).await, 1);
}

#[tokio::test]
async fn a_write_past_max_deleted_count_changes_nothing() {
    check_each_topology(async |node| {
        let create_row =
            |id: u32| json!({"id": id.to_string(), "vector": [1, 0], "attributes": {"number": id}});
        let upserts = json!({"upserts": Value::from_iter((0..20).map(create_row))});
        node.post(WRITE, upserts).await.expect_success();
        let mut row_count = 20;
        for (mut write, deleted_count) in [
            (json!({"deletes": ["0", "absent"]}), 1),
            (
                json!({"delete_if": {"ids": ["1", "2", "9"], "filter": {"number": {"$lt": 3}}}}),
                2,
            ),
            (
                json!({"deletes": ["3", "19"], "delete_filter": {"number": {"$lt": 9}}}),
                7,
            ),
        ] {
            write["upserts"] = json!([create_row(100 + deleted_count)]);
            write["max_deleted_count"] = json!(deleted_count - 1);
            write["request_id"] = uuid::Uuid::now_v7().to_string().into();
            let cause = format!("deleted_count would be {deleted_count}");
            let reply = node.post(WRITE, &write).await;
            reply.expect_error(409, "FAILED_PRECONDITION", &["max_deleted_count", &cause]);
            write["max_deleted_count"] = json!(deleted_count);
            let repeat = node.post(WRITE, &write).await;
            repeat.expect_error(409, "FAILED_PRECONDITION", &["first result"]);
            assert_eq!(count_rows(node, json!({})).await, row_count);

            write["request_id"] = uuid::Uuid::now_v7().to_string().into();
            let response = node.post(WRITE, &write).await.expect_success();
            assert_eq!(response["deleted_count"], deleted_count);
            row_count = row_count + 1 - deleted_count;
        }
        for limit in [
            json!(null),
            json!(-1),
            json!(1.5),
            json!("9"),
            json!(1_u64 << 32),
        ] {
            let write = json!({"deletes": ["9"], "max_deleted_count": limit});
            (node.post(WRITE, write).await).expect_invalid(&["max_deleted_count"]);
        }
        let request = WriteRequest {
            collection: "notes".into(),
            deletes: vec!["9".into()],
            max_deleted_count: Some(0),
            options: create_write_options(),
            ..WriteRequest::default()
        };
        let status = node.connect_unary().write(request).await.unwrap_err();
        assert_eq!(status.code(), tonic::Code::FailedPrecondition);
        assert_eq!(count_rows(node, json!({})).await, row_count);
    })
    .await;
}

#[tokio::test]
async fn ambiguous_deletes_are_refused() {
    let node = start_node_with_rows().await;
    for filter in [
        json!({}),
        json!({"$and": []}),
        json!({"$and": [{}, {"$or": [{}]}]}),
        json!({"$or": [{"parity": 1}, {}]}),
        json!({"$not": {"$not": {}}}),
        json!(null),
        json!({"parity": {"$nin": []}}),
        json!({"$not": {"parity": {"$in": []}, "team": "billing"}}),
        json!({"$or": [{"parity": 1}, {"parity": {"$ne": 1}}]}),
    ] {
        let write = json!({"delete_filter": filter});
        node.post(WRITE, write)
            .await
            .expect_invalid(&["delete_filter"]);
        let write = json!({"delete_if": {"ids": ["0"], "filter": filter}});
        node.post(WRITE, write)
            .await
            .expect_invalid(&["delete_if.filter"]);
    }
    let write = json!({"deletes": ["0"], "delete_if": {"ids": ["0"], "filter": {"parity": 1}}});
    node.post(WRITE, write)
        .await
        .expect_invalid(&["delete_if.ids[0]"]);
    let write = json!({"delete_filter": {"parity": 0}, "updates": [{"id": "0", "attributes": {"seen": true}}]});
    node.post(WRITE, write).await.expect_error(
        409,
        "FAILED_PRECONDITION",
        &["updates[0].id", "delete_filter"],
    );
    assert_eq!(count_rows(&node, json!({})).await, 6);
}

#[tokio::test]
async fn a_write_of_many_entries_applies_whole_or_not_at_all() {
    let node = start_node_with_rows().await;
    let attributes = json!({"text": "x".repeat(60_000)});
    let ids = || (10..110).map(|id: u32| id.to_string());
    let upserts = ids().map(|id| json!({"id": id, "vector": [0, 1], "attributes": attributes}));
    let write =
        json!({"upserts": Value::from_iter(upserts), "deletes": ["0"], "timeout_ms": 60_000});
    let mut invalid = write.clone();
    invalid["upserts"][99]["vector"] = json!([1]);
    node.post(WRITE, invalid)
        .await
        .expect_invalid(&["upserts[99].vector"]);
    assert_eq!(count_rows(&node, json!({})).await, 6);
    assert_eq!(
        node.post(WRITE, write).await.expect_success()["deleted_count"],
        1
    );
    assert_eq!(count_rows(&node, json!({})).await, 105);

    let updates = ids().map(|id| json!({"id": id, "attributes": {"seen": true}}));
    let write = json!({"updates": Value::from_iter(updates), "timeout_ms": 60_000});
    let written = node.post(WRITE, write).await.expect_success();
    assert_eq!(count_rows(&node, json!({"seen": true})).await, 100);
    let read = node
        .post(
            GET,
            json!({"ids": ["10", "109"], "token": written["token"]}),
        )
        .await
        .expect_success();
    for index in 0..2 {
        assert_eq!(
            read["rows"][index]["commit_timestamp"],
            written["commit_timestamp"]
        );
        assert_eq!(read["rows"][index]["attributes"]["seen"], true);
    }
}

#[tokio::test]
async fn the_token_of_a_refused_write_covers_the_cause() {
    let node = start_node_with_rows().await;
    let request = |is_conditional: bool| WriteRequest {
        collection: "notes".into(),
        deletes: vec!["0".into()],
        conditions: Vec::from_iter(is_conditional.then(|| Condition {
            tenant: String::new(),
            collection: String::new(),
            id: "0".into(),
            commit_timestamp: 1,
        })),
        options: create_write_options(),
        ..WriteRequest::default()
    };
    let check_refusal = async |request: WriteRequest, expected_code, cause: Value| {
        let error = node.connect_stream().call(request).await.unwrap_err();
        assert_eq!(error.code, expected_code);
        let token: SessionToken = error.token.expect("a token").parse().unwrap();
        assert!(token.get_timestamp().0 >= parse_timestamp(&cause["commit_timestamp"]));
    };
    let deletion = node.post(WRITE, json!({"deletes": ["0"]})).await;
    let code = ErrorCode::FailedPrecondition;
    check_refusal(request(true), code, deletion.expect_success()).await;
    let deletion = node.send(Method::DELETE, NOTES, "").await.expect_success();
    for is_conditional in [false, true] {
        check_refusal(
            request(is_conditional),
            ErrorCode::NotFound,
            deletion.clone(),
        )
        .await;
    }
}

#[tokio::test]
async fn filters_with_two_forms_of_1024_arrays_select_and_delete_rows() {
    let node = TestNode::start().await;
    let create_row =
        |id: u32| json!({"id": id.to_string(), "vector": [1, 0], "attributes": {"point": [id]}});
    let upserts = json!({"upserts": Value::from_iter((0..500).map(create_row))});
    node.post(WRITE, upserts).await.expect_success();
    let filter = json!({"$or": Value::from_iter((1..=2048).map(|id| json!({"point": [id]})))});
    assert_eq!(count_rows(&node, filter.clone()).await, 499);
    for (mut write, expected_count) in [
        (
            json!({"delete_if": {"ids": ["0", "1"], "filter": filter}}),
            499,
        ),
        (json!({"delete_filter": filter}), 1),
    ] {
        write["timeout_ms"] = 60_000.into();
        node.post(WRITE, write).await.expect_success();
        assert_eq!(count_rows(&node, json!({})).await, expected_count);
    }
}
