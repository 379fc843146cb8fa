//! Requests that meet paused nodes, old member lists or earlier copies.

use std::time::Duration;

use tidegate_client::proto::{MemberStatus, WriteOperation};
use tidegate_client::{Client, ClientOptions, Error, ErrorCode, Route, is_refused_repeat};
use tidegate_core::{Timestamp, Watermark};

use crate::mock::{Behavior, MockCluster};
use crate::{LONG_TIMEOUT_MS, create_write, search_for_node_id};

#[tokio::test]
async fn refusal_of_a_repeat_leaves_the_earlier_call_open() {
    let cluster = MockCluster::start(1).await;
    let client = cluster.connect().await;
    let refusal = Error::overloaded("full", 2 * LONG_TIMEOUT_MS);
    cluster.set_behavior(&Behavior::Fail(refusal.clone()));
    let mut options = ClientOptions::default();
    options.connection.is_proxy = true;
    let proxy = Client::connect(&cluster.urls, options).await.unwrap();
    // With its only node blocked, the proxy sends no copy.
    proxy.set_blocked_nodes(vec!["r0".into()]);
    let mut write = create_write(LONG_TIMEOUT_MS);
    write.get_options_mut().request_id = "given".into();
    let error = proxy.write(write, &Route::Any).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    for (request_id, expected) in [
        ("", ErrorCode::Overloaded),
        ("given", ErrorCode::OutcomeUnknown),
    ] {
        let mut write = create_write(LONG_TIMEOUT_MS);
        write.get_options_mut().request_id = request_id.into();
        let error = client.write(write, &Route::Any).await.unwrap_err();
        assert_eq!(error.code, expected, "{error}");
        assert_eq!(error.retry_after_ms, refusal.retry_after_ms);
    }
}

#[tokio::test]
async fn denial_by_the_log_holds_for_an_uncertain_copy() {
    let denial = Error::new(ErrorCode::PermissionDenied, "outside the scope");
    let logged_denial = denial.clone().with_watermark(Watermark(Timestamp(7)));
    for (refusal, expected) in [
        (logged_denial, ErrorCode::PermissionDenied),
        (denial, ErrorCode::OutcomeUnknown),
    ] {
        let cluster = MockCluster::start(1).await;
        let client = cluster.connect().await;
        cluster.set_behavior(&Behavior::Fail(refusal));
        let timeout = Behavior::Fail(Error::outcome_unknown("timeout"));
        cluster.nodes[0].lock().next_behaviors = vec![timeout];
        let write = client.write(create_write(LONG_TIMEOUT_MS), &Route::Any);
        assert_eq!(write.await.unwrap_err().code, expected);
        assert_eq!(cluster.count_received(), [2]);
    }
}

#[tokio::test]
async fn timeout_quotes_the_earlier_refusal() {
    let cluster = MockCluster::start(1).await;
    let client = cluster.connect().await;
    cluster.set_behavior(&Behavior::PauseUpTo(1));
    let refusal = Error::overloaded("send 2 MiB at most", 1);
    cluster.nodes[0].lock().next_behaviors = vec![Behavior::Fail(refusal)];
    let error = client
        .write(create_write(2000), &Route::Any)
        .await
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    assert!(error.message.contains("send 2 MiB at most"), "{error}");
}

#[tokio::test]
async fn read_returns_to_a_node_that_refused_it_while_the_others_are_paused() {
    let searches = [1, 4].map(async |paused_count| {
        let cluster = MockCluster::start(1 + paused_count).await;
        let client = cluster.connect().await;
        cluster.set_behavior(&Behavior::Ignore);
        let not_ready = Behavior::Fail(Error::new(ErrorCode::NotReady, "behind"));
        cluster.nodes[0].lock().behavior = Behavior::Answer;
        cluster.nodes[0].lock().next_behaviors = vec![not_ready; 2];
        search_for_node_id(&client, &Route::Any).await
    });
    assert_eq!(futures::future::join_all(searches).await, ["r0"; 2]);
}

#[tokio::test]
async fn member_list_of_a_node_that_catches_up_removes_no_member() {
    let cluster = MockCluster::start(3).await;
    let client = cluster.connect().await;
    // The old list has a member that has since left, which shows when the client has applied it.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    *cluster.old_members.lock() = Some(vec![MemberStatus {
        node_id: "former".into(),
        url: format!("http://{}", socket.local_addr().unwrap()),
        ..MemberStatus::default()
    }]);
    let is_member = |node_id: &str| client.list_members().iter().any(|(id, _)| id == node_id);
    let wait = async {
        while !is_member("former") {
            search_for_node_id(&client, &Route::Any).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait)
        .await
        .unwrap();
    assert!(is_member("r0") && is_member("r1"));
}

#[tokio::test]
async fn write_continues_after_three_attempts_on_paused_nodes() {
    let cluster = MockCluster::start(4).await;
    let client = cluster.connect().await;
    cluster.set_behavior(&Behavior::PauseUpTo(3));
    let write = create_write(LONG_TIMEOUT_MS);
    client.write(write, &Route::Any).await.unwrap();
    assert_eq!(cluster.count_received(), [1; 4]);
}

#[tokio::test]
async fn refused_key_or_token_is_reported_unless_the_outcome_was_unknown() {
    use ErrorCode::{InvalidToken, OutcomeUnknown, PermissionDenied, Unauthenticated};
    let cluster = MockCluster::start(1).await;
    for code in [InvalidToken, PermissionDenied, Unauthenticated] {
        for (node_code, expected) in [
            (code, code),
            (OutcomeUnknown, OutcomeUnknown),
            (code, OutcomeUnknown),
        ] {
            let refusal = Error::new(node_code, "refused").with_retry_after_ms(2 * LONG_TIMEOUT_MS);
            cluster.set_behavior(&Behavior::Fail(refusal));
            let mut write = create_write(LONG_TIMEOUT_MS);
            write.get_options_mut().request_id = code.to_string();
            let client = cluster.connect().await;
            let error = client.write(write, &Route::Any).await.unwrap_err();
            assert_eq!(error.code, expected, "{error}");
            assert_eq!(is_refused_repeat(&error), node_code != expected);
        }
    }
}
