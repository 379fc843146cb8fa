//! The client against scripted nodes: discovery, retries, hedges, failover and tokens.

mod identity;
mod limits;
mod mock;
mod proxy;
mod recovery;
mod slow_link;
mod token_lists;

use futures::future::join_all;
use mock::{Behavior, MockCluster, WATERMARK, create_token};
use tidegate_client::proto::{ReadOptions, SearchRequest, WriteOptions, WriteRequest, request};
use tidegate_client::{
    Client, ClientOptions, Connection, ConnectionOptions, Error, ErrorCode, Route,
};

/// Long enough never to expire on a loaded machine.
const LONG_TIMEOUT_MS: u32 = 60_000;

fn create_search() -> SearchRequest {
    SearchRequest {
        options: Some(ReadOptions {
            timeout_ms: Some(LONG_TIMEOUT_MS),
            ..ReadOptions::default()
        }),
        ..SearchRequest::default()
    }
}

fn create_write(timeout_ms: u32) -> WriteRequest {
    WriteRequest {
        options: Some(WriteOptions {
            timeout_ms: Some(timeout_ms),
            ..WriteOptions::default()
        }),
        ..WriteRequest::default()
    }
}

async fn search_for_node_id(client: &Client, route: &Route) -> String {
    let response = client.read(create_search(), route).await.unwrap();
    response.receipt.unwrap().served_by
}

#[tokio::test]
async fn writes_go_to_the_leader_and_reads_follow_the_route() {
    let cluster = MockCluster::start(3).await;
    let client = cluster.connect().await;
    client
        .write(create_write(LONG_TIMEOUT_MS), &Route::Any)
        .await
        .unwrap();
    assert_eq!(cluster.count_received(), [1, 0, 0]);
    for _ in 0..20 {
        assert_eq!(
            search_for_node_id(&client, &Route::Only("r1".into())).await,
            "r1"
        );
        assert_ne!(
            search_for_node_id(&client, &Route::Avoid("r1".into())).await,
            "r1"
        );
    }
    let error = client
        .read(create_search(), &Route::Only("r9".into()))
        .await
        .unwrap_err();
    assert!(error.message.contains("r9"), "{error}");
}

#[tokio::test]
async fn reads_succeed_while_one_node_can_answer() {
    let not_ready = Behavior::Fail(Error::new(ErrorCode::NotReady, "behind"));
    for behavior in [Behavior::Ignore, Behavior::Disconnect, not_ready] {
        let cluster = MockCluster::start(3).await;
        let client = cluster.connect().await;
        cluster.set_behavior(&behavior);
        cluster.nodes[1].lock().behavior = Behavior::Answer;
        let searches = (0..30).map(|_| search_for_node_id(&client, &Route::Any));
        assert_eq!(join_all(searches).await, ["r1"; 30]);
    }
}

#[tokio::test]
async fn write_fails_over_from_a_paused_leader_with_the_same_request_id() {
    let cluster = MockCluster::start(3).await;
    let client = cluster.connect().await;
    cluster.nodes[0].lock().behavior = Behavior::Ignore;
    for node in &cluster.nodes[1..] {
        let state = &mut node.lock().state;
        (state.leader_id, state.watermark) = (Some("r2".to_owned()), WATERMARK + 1);
    }
    client
        .write(create_write(LONG_TIMEOUT_MS), &Route::Any)
        .await
        .unwrap();
    let request_ids = cluster.list_request_ids();
    assert!(request_ids.len() >= 2 && request_ids.iter().all(|id| *id == request_ids[0]));
    assert_eq!(request_ids[0].len(), 36);
}

#[tokio::test]
async fn write_that_may_have_applied_is_never_reported_as_not_applied() {
    let refusals = [
        Error::unavailable("no leader"),
        Error::overloaded("full", 1),
        Error::new(ErrorCode::Unauthenticated, "key changed"),
        Error::new(ErrorCode::RequestExpired, "the clock jumped"),
    ];
    for refusal in refusals {
        for first in [
            Behavior::Disconnect,
            Behavior::Fail(Error::outcome_unknown("timeout")),
        ] {
            let cluster = MockCluster::start(1).await;
            let client = cluster.connect().await;
            cluster.set_behavior(&Behavior::Fail(refusal.clone()));
            cluster.nodes[0].lock().next_behaviors.push(first);
            let error = client
                .write(create_write(300), &Route::Any)
                .await
                .unwrap_err();
            assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
        }
    }
}

#[tokio::test]
async fn invalid_request_is_not_retried() {
    let cluster = MockCluster::start(1).await;
    let client = cluster.connect().await;
    let expected = Error::invalid_argument("k must be positive");
    cluster.set_behavior(&Behavior::Fail(expected.clone()));
    let result = client
        .write(create_write(LONG_TIMEOUT_MS), &Route::Any)
        .await;
    assert_eq!(result, Err(expected));
    assert_eq!(cluster.count_received(), [1]);
}

#[tokio::test]
async fn overload_is_not_multiplied_by_retries() {
    let cluster = MockCluster::start(2).await;
    let client = cluster.connect().await;
    cluster.set_behavior(&Behavior::Fail(Error::overloaded("full", 1)));
    let results = join_all((0..5000).map(|_| client.read(create_search(), &Route::Any))).await;
    assert!(
        results
            .into_iter()
            .all(|result| result.unwrap_err().code == ErrorCode::Overloaded)
    );
    let received_count: usize = cluster.count_received().iter().sum();
    assert!(received_count < 6000, "{received_count}");
}

#[tokio::test]
async fn forwarded_read_needs_credit_and_skips_blocked_nodes() {
    let cluster = MockCluster::start(3).await;
    cluster.nodes[1].lock().state.forward_credit = 0;
    let client = cluster.connect().await;
    let mut request = create_search();
    request.options.as_mut().unwrap().is_forwarded = true;
    client.set_blocked_nodes(vec!["r0".into(), "r2".into()]);
    let error = client.read(request, &Route::Any).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded);
    assert_eq!(cluster.count_received(), [0, 0, 0]);
}

#[tokio::test]
async fn session_token_covers_every_answer_and_never_decreases() {
    let cluster = MockCluster::start(1).await;
    let session = cluster.connect().await.create_session();
    session.write(create_write(LONG_TIMEOUT_MS)).await.unwrap();
    let mut not_found = Error::collection_not_found("notes");
    not_found.token = Some(create_token(WATERMARK + 5));
    cluster.nodes[0]
        .lock()
        .next_behaviors
        .push(Behavior::Fail(not_found));
    session.read(create_search()).await.unwrap_err();
    // The node ignores the token, and answers at its older watermark.
    let error = session.read(create_search()).await.unwrap_err();
    assert!(error.message.contains("before the token's"), "{error}");
    session.write(create_write(LONG_TIMEOUT_MS)).await.unwrap();
    assert_eq!(session.get_token(), create_token(WATERMARK + 5));

    let sent_tokens: Vec<_> = cluster.nodes[0]
        .lock()
        .received
        .iter()
        .filter_map(|body| match body {
            request::Body::Search(search) => Some(search.options.clone()?.token),
            _ => None,
        })
        .collect();
    assert_eq!(sent_tokens, [WATERMARK, WATERMARK + 5].map(create_token));
    assert_eq!(
        session.merge_token("corrupt").unwrap_err().code,
        ErrorCode::InvalidToken
    );
}

#[tokio::test]
async fn connection_tells_unsent_from_lost_requests_and_reconnects() {
    let options = ConnectionOptions::default();
    // The socket reserves a port on which nothing listens.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let url = format!("http://{}", socket.local_addr().unwrap());
    let result = Connection::new(&url, &options)
        .unwrap()
        .call(create_write(1))
        .await;
    assert_eq!(result.unwrap_err().code, ErrorCode::Unavailable);

    let cluster = MockCluster::start(1).await;
    cluster.nodes[0]
        .lock()
        .next_behaviors
        .push(Behavior::Disconnect);
    let connection = Connection::new(&cluster.urls[0], &options).unwrap();
    assert_eq!(
        connection.call(create_write(1)).await.unwrap_err().code,
        ErrorCode::OutcomeUnknown
    );
    connection.call(create_write(1)).await.unwrap();
}

#[tokio::test]
async fn oversized_request_and_malformed_url_are_refused_locally() {
    let cluster = MockCluster::start(1).await;
    let mut request = create_write(LONG_TIMEOUT_MS);
    request.deletes.push("x".repeat(33 << 20));
    let error = cluster
        .connect()
        .await
        .write(request, &Route::Any)
        .await
        .unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument);
    assert_eq!(cluster.count_received(), [0]);

    let error = Client::new(["127.0.0.1:7420"], ClientOptions::default())
        .err()
        .unwrap();
    assert!(error.message.contains("127.0.0.1:7420"), "{error}");
}

#[tokio::test]
async fn only_searches_go_to_a_subset_of_the_index_nodes() {
    let cluster = MockCluster::start_sharded(3, 30).await;
    let client = cluster.connect().await;
    let count_used_index_nodes = || {
        let counts = cluster.count_received();
        counts[3..].iter().filter(|&&count| count > 0).count()
    };
    for _ in 0..100_000 {
        if count_used_index_nodes() < 9 {
            search_for_node_id(&client, &Route::Any).await;
        }
    }
    let before = cluster.count_received();
    for _ in 0..200 {
        search_for_node_id(&client, &Route::Any).await;
    }
    client
        .write(create_write(LONG_TIMEOUT_MS), &Route::Any)
        .await
        .unwrap();
    assert_eq!(count_used_index_nodes(), 9);
    assert_eq!(
        cluster.count_received()[..3],
        [before[0] + 1, before[1], before[2]]
    );
    assert_eq!(
        search_for_node_id(&client, &Route::Only("r1".into())).await,
        "r1"
    );
}
