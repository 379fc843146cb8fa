//! A connection on which a node passes its callers' requests on.

use std::sync::Arc;
use std::time::Duration;

use tidegate_client::proto::WriteRequest;
use tidegate_client::{Connection, ConnectionOptions};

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
