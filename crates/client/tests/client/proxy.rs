//! A connection on which a node passes its callers' requests on.

use std::sync::Arc;
use std::time::Duration;

use tidegate_client::proto::{
    BatchSearchRequest, CountRequest, CreateCollectionRequest, Query, SearchRequest, TextQuery,
    UpdateCollectionRequest, WriteRequest,
};
use tidegate_client::{
    Client, ClientOptions, Connection, ConnectionOptions, Error, ErrorCode, Route,
};

use crate::mock::{Behavior, MockCluster};

async fn wait_until(condition: impl Fn() -> bool) {
    let wait = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), wait)
        .await
        .unwrap();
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
async fn release_0_3_gets_no_field_that_it_would_ignore() {
    let search = SearchRequest {
        text: Some(TextQuery::default()),
        ..SearchRequest::default()
    };
    let query = Query {
        text: Some(TextQuery::default()),
        ..Query::default()
    };
    let batch = BatchSearchRequest {
        searches: vec![Query::default(), query],
        ..BatchSearchRequest::default()
    };
    let creation = CreateCollectionRequest {
        text_attributes: vec!["body".into()],
        ..CreateCollectionRequest::default()
    };
    for (max_cluster_version, expected_count) in [(3, 0), (4, 4)] {
        let cluster = MockCluster::start(1).await;
        cluster.nodes[0].lock().state.max_cluster_version = max_cluster_version;
        cluster.nodes[0].lock().behavior = Behavior::Fail(Error::invalid_argument("received"));
        let connection = Connection::new(&cluster.urls[0], &ConnectionOptions::default()).unwrap();
        let errors = [
            connection.call(search.clone()).await.unwrap_err(),
            connection.call(batch.clone()).await.unwrap_err(),
            connection.call(creation.clone()).await.unwrap_err(),
            connection
                .call(UpdateCollectionRequest::default())
                .await
                .unwrap_err(),
        ];
        assert_eq!(cluster.count_received(), [expected_count]);
        for error in errors {
            let is_refused = error.code == ErrorCode::FailedPrecondition;
            assert_eq!(is_refused, max_cluster_version == 3, "{error}");
        }
    }
}

#[tokio::test]
async fn release_0_4_gets_no_limit_that_it_would_ignore() {
    let search = SearchRequest {
        min_vector_score: Some(0.5),
        ..SearchRequest::default()
    };
    let query = Query {
        min_vector_score: Some(0.0),
        ..Query::default()
    };
    let batch = BatchSearchRequest {
        searches: vec![Query::default(), query],
        ..BatchSearchRequest::default()
    };
    let write = WriteRequest {
        max_deleted_count: Some(0),
        ..WriteRequest::default()
    };
    for (max_cluster_version, expected_count) in [(4, 0), (5, 3)] {
        let cluster = MockCluster::start(1).await;
        cluster.nodes[0].lock().state.max_cluster_version = max_cluster_version;
        cluster.nodes[0].lock().behavior = Behavior::Fail(Error::invalid_argument("received"));
        let connection = Connection::new(&cluster.urls[0], &ConnectionOptions::default()).unwrap();
        let errors = [
            connection.call(search.clone()).await.unwrap_err(),
            connection.call(batch.clone()).await.unwrap_err(),
            connection.call(write.clone()).await.unwrap_err(),
        ];
        assert_eq!(cluster.count_received(), [expected_count]);
        for error in errors {
            let is_refused = error.code == ErrorCode::FailedPrecondition;
            assert_eq!(is_refused, max_cluster_version == 4, "{error}");
        }
    }
}

#[tokio::test]
async fn a_release_before_0_3_gets_no_request() {
    let cluster = MockCluster::start(1).await;
    cluster.nodes[0].lock().state.max_cluster_version = 0;
    let connection = Connection::new(&cluster.urls[0], &ConnectionOptions::default()).unwrap();
    let error = connection.call(WriteRequest::default()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("before 0.3.0"), "{error}");
    assert_eq!(cluster.count_received(), [0]);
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
