//! The requests that an index node passes on: their cluster, limits and cancellation.

pub mod relay;

use std::time::Duration;

use futures::FutureExt;
use reqwest::Method;
use serde_json::{Value, json};
use tidegate_client::{Client, ClientOptions, Route};
use tidegate_core::{SessionToken, Timestamp};
use tidegate_node::{NodeFaults, NodeRole};
use tidegate_proto::{
    BuildVersion, CountRequest, DumpRequest, HeartbeatRequest, IndexNodeReport, OnLag, Operation,
    ReadOptions, SearchRequest, WriteRequest,
};
use tidegate_scheduler::WorkClass;

use self::relay::{Relay, SILENCE_MARKER};
use crate::harness::*;

const SHARDS: &str = "/v1/cluster/shards";
const LONG_TIMEOUT_MS: u32 = 600_000;

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait)
        .await
        .unwrap();
}

async fn start_joining_node(seed_url: &str) -> TestNode {
    let node = TestNode::start_with(|config| {
        config.node.role = NodeRole::Index {
            number: 0,
            has_fixed_replica: false,
        };
        config.node.seed_urls = vec![seed_url.to_owned()];
    });
    node.await
}

async fn start_index_node(seed_url: &str) -> TestNode {
    let node = start_joining_node(seed_url).await;
    wait_until(async || node.server.get_node().is_ready_for_writes()).await;
    node
}

/// Returns r0, which founds the cluster, and r1.
async fn start_two_replicas() -> (TestNode, TestNode) {
    let relay = Relay::start().await;
    let first =
        TestNode::start_with(|config| config.node.seed_urls = vec![relay.url.clone()]).await;
    let second = relay.start_node(|config| {
        config.node.member.replica = 1;
        config.node.seed_urls = vec![first.url.clone()];
    });
    let second = second.await;
    let body = json!({"urls": [first.url, relay.url]});
    wait_until(async || first.post("/v1/cluster/init", &body).await.status == 200).await;
    (first.create_notes().await, second)
}

fn create_upsert(timeout_ms: u32) -> Value {
    json!({"upserts": [{"id": "a", "vector": [1, 0]}], "timeout_ms": timeout_ms})
}

/// Returns the number of requests of `operation` that `node` has answered.
async fn count_requests(node: &TestNode, operation: &str) -> u64 {
    let response = node.create_request(Method::GET, "/metrics").send().await;
    let metrics = response.unwrap().text().await.unwrap();
    let label = format!("operation=\"{operation}\"");
    metrics
        .lines()
        .filter(|line| {
            line.starts_with("tidegate_request_duration_seconds_count") && line.contains(&label)
        })
        .map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap())
        .sum()
}

#[tokio::test]
async fn another_cluster_at_a_log_nodes_address_gets_no_request() {
    let ((relay, log_node), other) = tokio::join!(Relay::start_with_node(), TestNode::start());
    let node = start_index_node(&relay.url).await;
    node.post(WRITE, create_upsert(LONG_TIMEOUT_MS))
        .await
        .expect_success();
    assert!(count_requests(&log_node, "Heartbeat").await > 0);

    relay.set_target(&other);
    assert_ne!(node.post(WRITE, create_upsert(1000)).await.status, 200);
    let reply = node.post(GET, json!({"ids": ["a"], "timeout_ms": 200}));
    reply.await.expect_error(503, "NOT_READY", &[]);
    node.get(SHARDS)
        .await
        .expect_error(503, "UNAVAILABLE", &["belongs to cluster"]);
    let dump = node.connect_unary().dump(DumpRequest::default()).await;
    assert_contains(dump.unwrap_err().message(), &["belongs to cluster"]);
    for operation in ["Heartbeat", "Write", "Get"] {
        assert_eq!(count_requests(&other, operation).await, 0, "{operation}");
    }

    relay.set_target(&log_node);
    wait_until(async || node.post(WRITE, create_upsert(5000)).await.status == 200).await;
}

#[tokio::test]
async fn admin_request_ends_when_its_log_node_falls_silent() {
    let (relay, _log_node) = Relay::start_with_node().await;
    let node = start_index_node(&relay.url).await;
    let reply = node.send(Method::PUT, SHARDS, json!({"placement": SILENCE_MARKER}));
    let reply = tokio::time::timeout(Duration::from_secs(40), reply).await;
    reply
        .unwrap()
        .expect_error(504, "OUTCOME_UNKNOWN", &["did not answer"]);
}

#[tokio::test]
async fn a_node_without_a_cluster_refuses_a_read_with_a_retry_hint() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let node = start_joining_node(&format!("http://{}", listener.local_addr().unwrap())).await;
    let reply = node.post(GET, json!({"ids": ["a"], "on_lag": "fail"}));
    let error = reply
        .await
        .expect_error(503, "NOT_READY", &["has not joined"]);
    assert!(error["retry_after_ms"].is_number(), "{error}");
}

#[tokio::test]
async fn a_client_follows_a_cluster_that_is_founded_again_at_the_same_address() {
    let ((relay, _node), other) = tokio::join!(Relay::start_with_node(), TestNode::start());
    let client = Client::connect([&relay.url], ClientOptions::default());
    let client = client.await.unwrap();
    relay.set_target(&other);
    let expected = other.server.get_node().get_status().cluster_id;
    wait_until(async || {
        let status = client.get_status(&Route::Any).await;
        status.is_ok_and(|status| status.cluster_id == expected)
    })
    .await;
}

#[tokio::test]
async fn writes_follow_the_replacement_of_every_log_node() {
    let relay = Relay::start().await;
    let old_node =
        TestNode::start_with(|config| config.node.seed_urls = vec![relay.url.clone()]).await;
    let new_node = relay.start_node(|config| {
        config.node.member.replica = 1;
        config.node.seed_urls = vec![old_node.url.clone()];
    });
    let new_node = new_node.await;
    let body = json!({"urls": [old_node.url]});
    wait_until(async || old_node.post("/v1/cluster/init", &body).await.status == 200).await;
    let old_node = old_node.create_notes().await;

    // The index node creates its clients while the old node is the only member.
    let node = start_index_node(&old_node.url).await;
    let write_and_read = async || {
        let written = node
            .post(WRITE, create_upsert(60_000))
            .await
            .expect_success();
        let get = json!({"ids": ["a"], "token": written["token"], "timeout_ms": 60_000});
        let answer = node.post(GET, get).await.expect_success();
        assert_eq!(answer["rows"][0]["id"], "a", "{answer}");
    };
    write_and_read().await;
    let count_members = || node.server.get_node().get_status().members.len();
    assert_eq!(count_members(), 1);

    let reply = old_node.post("/v1/cluster/members", json!({"url": relay.url}));
    reply.await.expect_success();
    wait_until(async || count_members() == 2).await;
    let remove_member = || new_node.send(Method::DELETE, "/v1/cluster/members/r0", "");
    wait_until(async || remove_member().await.status == 200 || count_members() == 1).await;
    old_node.server.shutdown().await;
    wait_until(async || count_members() == 1).await;
    write_and_read().await;
}

#[tokio::test]
async fn reports_reach_a_leader_that_no_node_can_call() {
    let (leader, follower) = start_two_replicas().await;
    let faults = NodeFaults {
        blocked_index_nodes: vec!["r0".to_owned()],
        ..NodeFaults::default()
    };
    follower.server.get_node().set_faults(faults);
    leader
        .send(Method::PUT, SHARDS, json!({"shards": 1}))
        .await
        .expect_success();
    let heartbeat = HeartbeatRequest {
        report: Some(IndexNodeReport {
            node_id: "i0".into(),
            url: follower.url.clone(),
            build: Some(BuildVersion::get_current()),
            ..IndexNodeReport::default()
        }),
        ..HeartbeatRequest::default()
    };
    wait_until(async || {
        follower
            .server
            .get_node()
            .execute(heartbeat.clone().into_body())
            .await;
        !leader.server.get_node().get_status().index_nodes.is_empty()
    })
    .await;
    let get_activity = async |node: &TestNode| node.get(SHARDS).await.body["activity"].take();
    wait_until(async || get_activity(&follower).await == get_activity(&leader).await).await;
}

#[tokio::test]
async fn a_read_stops_on_the_log_node_when_its_caller_disconnects() {
    let log_node = TestNode::start().await;
    let node = start_index_node(&log_node.url).await;
    let written = node
        .post(WRITE, create_upsert(LONG_TIMEOUT_MS))
        .await
        .expect_success();
    let token: SessionToken = written["token"].as_str().unwrap().parse().unwrap();
    let timestamp = Timestamp::from_unix_millis(token.get_timestamp().to_unix_millis() + 500_000);
    let token = SessionToken::new(token.get_identity(), timestamp).encode();
    let get =
        json!({"ids": ["a"], "token": token, "on_lag": "wait", "timeout_ms": LONG_TIMEOUT_MS});
    let count_waiting_reads = || log_node.server.get_node().get_metrics().wait_queue_length;
    tokio::select! {
        reply = node.post(GET, get) => panic!("{}", reply.body),
        () = wait_until(async || count_waiting_reads() == 1) => {}
    }
    wait_until(async || count_waiting_reads() == 0).await;

    // More reads wait than one connection has HTTP/2 streams.
    const READ_COUNT: usize = 1100;
    let request = CountRequest {
        tenant: String::new(),
        collection: "notes".into(),
        filter: String::new(),
        options: Some(ReadOptions {
            token,
            timeout_ms: Some(LONG_TIMEOUT_MS),
            on_lag: OnLag::Wait.into(),
            ..ReadOptions::default()
        }),
    };
    let connection = node.connect_stream();
    let _reads = Vec::from_iter((0..READ_COUNT).map(|_| connection.call(request.clone())));
    wait_until(async || count_waiting_reads() == READ_COUNT).await;
    let get = json!({"ids": ["a"], "timeout_ms": 60_000});
    node.post(GET, get).await.expect_success();
}

#[tokio::test]
async fn a_dropped_read_leaves_its_shared_stream() {
    let (node, written) = TestNode::start_lagging().await;
    let options = Some(ReadOptions {
        token: written["token"].as_str().unwrap().to_owned(),
        timeout_ms: Some(LONG_TIMEOUT_MS),
        on_lag: OnLag::Wait.into(),
        ..ReadOptions::default()
    });
    let connection = node.connect_stream();
    // A large search runs alone, and a small one starts in a batch.
    let mut searches = Vec::from([1, 1 << 20, 1].map(|space_count| {
        connection.call(SearchRequest {
            collection: "notes".into(),
            vector: vec![1.0, 0.0],
            k: 1,
            filter: format!(r#"{{"a":{}1}}"#, " ".repeat(space_count)),
            options: options.clone(),
            ..SearchRequest::default()
        })
    }));
    let count_waiting_reads = || node.server.get_node().get_metrics().wait_queue_length;
    for expected in [3, 2, 1] {
        searches.truncate(expected);
        wait_until(async || count_waiting_reads() == expected).await;
    }
    node.set_faults(json!({})).await;
    searches.remove(0).await.unwrap();
}

#[tokio::test]
async fn a_json_write_may_exceed_the_request_limit_as_protobuf() {
    const ROW_COUNT: usize = 2400;
    let log_node = TestNode::start().await;
    let node = start_index_node(&log_node.url).await;
    let settings = json!({"dimension": 4096, "metric": "l2"});
    let reply = log_node.send(Method::PUT, "/v1/collections/bits", settings);
    reply.await.expect_success();
    let vector = json!(vec![1; 4096]).to_string();
    let upserts = (0..ROW_COUNT).map(|id| format!(r#"{{"id":"{id}","vector":{vector}}}"#));
    let upserts = Vec::from_iter(upserts).join(",");
    let write = format!(r#"{{"upserts":[{upserts}],"timeout_ms":{LONG_TIMEOUT_MS}}}"#);
    node.post("/v1/collections/bits/write", write)
        .await
        .expect_success();
}

#[tokio::test]
async fn a_large_request_leaves_no_connection_on_a_thread_of_low_priority() {
    let log_node = TestNode::start().await;
    let node = start_index_node(&log_node.url).await;
    log_node
        .send(Method::PUT, SHARDS, json!({"shards": 1}))
        .await
        .expect_success();
    wait_until(async || log_node.get("/v1/status").await.body["role"] == "log").await;
    let search = SearchRequest {
        collection: "notes".into(),
        vector: vec![1.0, 0.0],
        k: 1,
        ..SearchRequest::default()
    };
    let write = WriteRequest::default();
    for (node, request) in [(&node, write.into_body()), (&log_node, search.into_body())] {
        let node = node.server.get_node().clone();
        let thread = std::thread::spawn(move || {
            WorkClass::Bulk.assign_to_current_thread();
            let runtime = tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build();
            let runtime = runtime.unwrap();
            runtime.block_on(async { node.execute(request).now_or_never() });
            runtime.block_on(tokio::task::yield_now());
            runtime.metrics().num_alive_tasks()
        });
        assert_eq!(thread.join().unwrap(), 0);
    }
}
