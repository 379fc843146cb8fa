//! A connection on which a node passes its callers' requests on.

use std::sync::Arc;
use std::time::Duration;

use tidegate_client::proto::{CountRequest, WriteRequest};
use tidegate_client::{Client, ClientOptions, Connection, ConnectionOptions, ErrorCode, Route};

use crate::mock::{Behavior, MockCluster};

async fn wait_until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    (tokio::time::timeout(Duration::from_secs(30), wait).await).unwrap();
}

#[tokio::test]
async fn dropping_a_costly_write_resets_its_call() {
    let cluster = MockCluster::start(1).await;
    let node = &cluster.nodes[0];
    node.lock().next_behaviors.push(Behavior::Ignore);
    let options = ConnectionOptions {
        is_proxy: true,
        ..ConnectionOptions::default()
    };
    let connection = Connection::new(&cluster.urls[0], &options).unwrap();
    let response = connection.call(WriteRequest {
        delete_filter: r#"{"team": "sales"}"#.into(),
        ..WriteRequest::default()
    });
    wait_until(|| cluster.count_received() == [1]).await;
    let count_open_calls = || Arc::strong_count(&node.lock().open_calls) - 1;
    let initial_count = count_open_calls();
    drop(response);
    wait_until(|| count_open_calls() < initial_count).await;
}

#[tokio::test]
async fn a_read_without_a_timeout_runs_while_its_node_answers_pings() {
    let cluster = MockCluster::start(1).await;
    cluster.nodes[0]
        .lock()
        .next_behaviors
        .push(Behavior::Ignore);
    let mut options = ClientOptions::default();
    options.connection.is_proxy = true;
    let client = Client::connect(&cluster.urls, options).await.unwrap();
    let mut read = std::pin::pin!(client.read(CountRequest::default(), &Route::Any));
    let result = tokio::time::timeout(Duration::from_millis(1500), &mut read).await;
    assert!(result.is_err(), "{result:?}");
    cluster.set_behavior(&Behavior::Ignore);
    assert_eq!(read.await.unwrap_err().code, ErrorCode::Unavailable);
}

#[tokio::test]
async fn a_connecting_node_is_silent_only_after_the_connect_timeout() {
    // The kernel accepts the connection, and nothing completes its handshake.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let connection = Connection::new(&url, &ConnectionOptions::default()).unwrap();
    tokio::select! {
        biased;
        () = connection.wait_for_silence(Duration::from_secs(30)) => {
            panic!("the wait with the longer connect_timeout ended first");
        }
        () = connection.wait_for_silence(Duration::from_millis(500)) => {}
    }
}

#[tokio::test]
async fn a_connection_follows_the_cluster_version_of_an_older_release() {
    let cluster = MockCluster::start(1).await;
    let connection = Connection::new(&cluster.urls[0], &ConnectionOptions::default()).unwrap();
    let write = WriteRequest {
        delete_if: Some(Default::default()),
        ..WriteRequest::default()
    };
    let error = connection.call(write.clone()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::FailedPrecondition);
    *cluster.cluster_version.lock() = 2;
    connection.call(write).await.unwrap();
    assert_eq!(cluster.count_received(), [1]);
}

#[tokio::test]
async fn a_proxy_renews_only_its_own_request_id_by_the_clock_of_the_cluster() {
    let create_id =
        |unix_ms| uuid::Builder::from_unix_timestamp_millis(unix_ms, &[0; 10]).into_uuid();
    for (caller_id, outage_ms, code, expected_ms) in [
        (None, 130_000, ErrorCode::Unavailable, 130_000),
        (None, 10_000, ErrorCode::Unavailable, 0),
        (None, 130_000, ErrorCode::OutcomeUnknown, 0),
        (Some(create_id(1)), 130_000, ErrorCode::Unavailable, 1),
    ] {
        let cluster = MockCluster::start(1).await;
        let failure = Behavior::Fail(tidegate_core::Error::new(code, "scripted"));
        cluster.nodes[0].lock().next_behaviors.push(failure);
        let mut write = WriteRequest::default();
        write.options.get_or_insert_default().request_id =
            caller_id.map(|id| id.to_string()).unwrap_or_default();
        let create_request_id = || create_id(outage_ms * cluster.count_received()[0] as u64);
        let client = cluster.connect().await;
        let response = client.write_with_id_generator(write, &Route::Any, create_request_id);
        response.await.unwrap();
        assert_eq!(
            cluster.list_request_ids()[1],
            create_id(expected_ms).to_string()
        );
    }
}
