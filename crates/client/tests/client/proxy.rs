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
