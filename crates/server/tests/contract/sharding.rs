//! A log node and index nodes in one process, compared with a node that is not sharded.

use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use reqwest::Method;
use serde_json::{Value, json};
use tidegate_client::{Client, ClientOptions, ErrorCode};
use tidegate_node::NodeRole;
use tidegate_placement::Neighborhoods;
use tidegate_proto::tidegate_client::TidegateClient;
use tidegate_proto::{DumpRequest, Operation, Request, RequestFrame, SearchRequest};
use tonic::transport::Endpoint;

use crate::harness::{GET, NOTES, SEARCH, TestNode, WRITE, get_ids, parse_timestamp};

const SHARDS: &str = "/v1/cluster/shards";
const BATCH_SEARCH: &str = "/v1/collections/notes/search/batch";
const ROW_COUNT: usize = 300;

pub struct ShardedCluster {
    log_node: TestNode,
    pub index_nodes: Vec<TestNode>,
}

impl ShardedCluster {
    /// Starts a cluster with the collection `notes`, in which each index node hosts one shard.
    pub async fn start(shard_count: u32, index_node_count: u32) -> Self {
        Self::start_with_log_node(TestNode::start().await, shard_count, index_node_count).await
    }

    async fn start_with_log_node(
        log_node: TestNode,
        shard_count: u32,
        index_node_count: u32,
    ) -> Self {
        let settings = json!({"shards": shard_count});
        log_node
            .send(Method::PUT, SHARDS, settings)
            .await
            .expect_success();
        let start_index_node = |number| {
            let seed_url = log_node.url.clone();
            TestNode::start_with(move |config| {
                config.node.role = NodeRole::Index {
                    number,
                    has_fixed_replica: false,
                };
                config.node.seed_urls = vec![seed_url];
                config.node.thread_count = 1;
                config.is_fault_injection_enabled = true;
            })
        };
        let index_nodes = join_all((0..index_node_count).map(start_index_node)).await;
        let cluster = Self {
            log_node,
            index_nodes,
        };
        cluster.wait_until_settled().await;
        cluster
    }

    async fn wait_until_settled(&self) {
        let wait = async {
            while self.log_node.get(SHARDS).await.body["is_settled"] != true {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        tokio::time::timeout(Duration::from_secs(120), wait)
            .await
            .unwrap();
        join_all(self.index_nodes.iter().map(TestNode::wait_until_ready)).await;
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = &TestNode> {
        self.index_nodes.iter().chain([&self.log_node])
    }
}

/// Writes seeded rows, and returns the token.
async fn write_rows(node: &TestNode, seed: u64) -> Value {
    let mut rng = SmallRng::seed_from_u64(seed);
    let create_row = |index| {
        let angle = rng.random_range(0.0..std::f32::consts::TAU);
        json!({"id": format!("row-{index}"), "vector": [angle.cos(), angle.sin()], "attributes": {"group": index % 50}})
    };
    let upserts: Vec<_> = (0..ROW_COUNT).map(create_row).collect();
    let reply = node.post(WRITE, json!({"upserts": upserts})).await;
    reply.expect_success()["token"].take()
}

fn add_token(mut body: Value, token: &Value) -> Value {
    body["token"] = token.clone();
    body["timeout_ms"] = json!(30_000);
    body
}

/// Removes the fields that differ between two clusters with the same rows.
fn remove_timestamps(value: &mut Value) {
    match value {
        Value::Array(elements) => elements.iter_mut().for_each(remove_timestamps),
        Value::Object(fields) => {
            for name in ["commit_timestamp", "watermark", "token", "served_by"] {
                fields.entry(name).and_modify(|field| *field = Value::Null);
            }
            fields.values_mut().for_each(remove_timestamps);
        }
        _ => {}
    }
}

#[tokio::test]
async fn an_own_row_wins_ties_with_and_without_shards() {
    let (cluster, unsharded) = tokio::join!(ShardedCluster::start(2, 2), TestNode::start());
    let sharded_nodes = Vec::from_iter(cluster.list_nodes());
    let mut misses = Vec::new();
    for (is_sharded, nodes) in [(true, sharded_nodes), (false, vec![&unsharded])] {
        // The two nearer rows displace tied ones, and the own row has the last id and slot.
        let create_row = |index: usize| {
            let vector = if index < 30 { [1, 1] } else { [1, 0] };
            json!({"id": format!("row-{index}"), "vector": vector, "attributes": {"is_open": true}})
        };
        let write = json!({"upserts": Vec::from_iter((0..32).map(create_row))});
        nodes[0].post(WRITE, write).await.expect_success();
        let own_row = json!({"id": "ticket", "vector": [1, 1], "attributes": {"is_open": true}});
        let reply = nodes[0].post(WRITE, json!({"upserts": [own_row]})).await;
        let token = &reply.expect_success()["token"];
        let searches = [
            json!({"vector": [1, 0], "k": 3}),
            json!({"vector": [1, 0], "k": 10}),
            json!({"vector": [1, 0], "k": 10, "exact": true}),
            json!({"vector": [1, 0], "k": 10, "filter": {"is_open": true}}),
            json!({"id": "row-0", "k": 1}),
        ];
        for node in nodes {
            for search in &searches {
                let reply = node.post(SEARCH, add_token(search.clone(), token)).await;
                if !get_ids(&reply.expect_success()["hits"]).contains(&"ticket") {
                    misses.push(format!("is_sharded: {is_sharded}, search: {search}"));
                }
            }
        }
    }
    assert!(misses.is_empty(), "{misses:#?}");
}

#[tokio::test]
async fn shards_keep_the_order_of_scores_that_underflow() {
    const COLLECTION: &str = "/v1/collections/tiny";
    let cluster = ShardedCluster::start(2, 2).await;
    let settings = json!({"dimension": 2, "metric": "dot"});
    let log_node = &cluster.log_node;
    let reply = log_node.send(Method::PUT, COLLECTION, settings).await;
    reply.expect_success();
    // The best rows have the last ids.
    let create_row = |index: u32| {
        let vector = [f64::from(index) * 1e-27, 1e-27];
        json!({"id": format!("row-{index}"), "vector": vector, "attributes": {"group": index}})
    };
    let write = json!({"upserts": Vec::from_iter((10..50).map(create_row))});
    let [write_path, search_path] = ["write", "search"].map(|name| format!("{COLLECTION}/{name}"));
    let reply = log_node.post(&write_path, write).await;
    let token = &reply.expect_success()["token"];
    for node in cluster.list_nodes() {
        for search in [
            json!({"vector": [1e-25, 0], "k": 3}),
            json!({"vector": [1e-25, 0], "k": 3, "exact": true}),
            json!({"vector": [1e-25, 0], "k": 3, "group_by": "group"}),
        ] {
            let body = add_token(search.clone(), token);
            let reply = node.post(&search_path, body).await;
            let body = reply.expect_success();
            assert_eq!(
                get_ids(&body["hits"]),
                ["row-49", "row-48", "row-47"],
                "{search}"
            );
        }
    }
}

#[tokio::test]
async fn every_node_answers_like_a_cluster_without_shards() {
    let (cluster, reference) = tokio::join!(ShardedCluster::start(3, 3), TestNode::start());
    let token = write_rows(&cluster.index_nodes[0], 1).await;
    let reference_token = write_rows(&reference, 1).await;
    let batch = BATCH_SEARCH;
    let absent_batch = "/v1/collections/absent/search/batch";
    let query = json!({"vector": [1, 2], "k": 10});
    let requests = [
        (SEARCH, query.clone()),
        (SEARCH, json!({"vector": [1, 2], "k": 1000, "exact": true})),
        (
            SEARCH,
            json!({"vector": [1, 2], "k": 10, "filter": {"group": 7}}),
        ),
        (
            SEARCH,
            json!({"vector": [1, 2], "k": 50, "score_threshold": 0.99}),
        ),
        (
            SEARCH,
            json!({"vector": [1, 2], "k": 3, "include_attributes": false, "consistency": "strong"}),
        ),
        (
            SEARCH,
            json!({"vector": [1, 2], "k": 3, "on_lag": "wait", "max_staleness_ms": 1}),
        ),
        (SEARCH, json!({"id": "row-5", "k": 1000})),
        (SEARCH, json!({"id": "absent", "k": 1})),
        (SEARCH, json!({"vector": [1, 2, 3], "k": 1})),
        (SEARCH, json!({"vector": [0, 0], "k": 1})),
        ("/v1/collections/absent/search", query.clone()),
        (batch, json!({"searches": [query, {"id": "row-9", "k": 2}]})),
        (batch, json!({"searches": [query, {"vector": [1], "k": 2}]})),
        (batch, json!({"searches": vec![&query; 100]})),
        (
            batch,
            json!({"searches": vec![json!({"id": "row-5", "k": 1000}); 17]}),
        ),
        (batch, json!({"searches": []})),
        (absent_batch, json!({"searches": [query]})),
        (GET, json!({"ids": ["row-1", "absent"]})),
        (
            "/v1/collections/notes/count",
            json!({"filter": {"group": 7}}),
        ),
    ];
    for (path, body) in requests {
        let mut expected = reference
            .post(path, add_token(body.clone(), &reference_token))
            .await;
        remove_timestamps(&mut expected.body);
        for node in cluster.list_nodes() {
            let mut actual = node.post(path, add_token(body.clone(), &token)).await;
            if actual.status == 200 {
                assert_eq!(
                    actual.body["served_by"],
                    node.server.get_node().get_state().node_id
                );
            }
            remove_timestamps(&mut actual.body);
            assert_eq!(
                (actual.status, &actual.body),
                (expected.status, &expected.body),
                "{path} {body}"
            );
        }
    }
}

#[tokio::test]
async fn a_lagging_or_stopped_copy_is_replaced_and_a_missing_shard_is_an_error() {
    let mut cluster = ShardedCluster::start(2, 4).await;
    let get_shard = |node: &TestNode| node.server.get_node().get_status().shards[0].shard;
    cluster.index_nodes.sort_by_key(get_shard);
    cluster.index_nodes[3]
        .set_faults(json!({"index_delay_ms": 600_000}))
        .await;
    let token = write_rows(&cluster.log_node, 2).await;
    let query = add_token(json!({"vector": [1, 0], "k": 1000}), &token);
    cluster.index_nodes.remove(0).server.shutdown().await;
    for node in cluster.list_nodes() {
        let response = node.post(SEARCH, &query).await.expect_success();
        assert_eq!(get_ids(&response["hits"]).len(), ROW_COUNT);
    }

    let query = json!({"vector": [1, 0], "k": 1, "token": token, "timeout_ms": 100});
    let current_copy = cluster.index_nodes[1].server.get_node().get_state().node_id;
    let node = &cluster.index_nodes[2];
    node.set_faults(json!({"index_delay_ms": 600_000, "blocked_outbound": [current_copy]}))
        .await;
    let error = node
        .post(SEARCH, query)
        .await
        .expect_error(503, "NOT_READY", &[]);
    assert!(error["watermark"].is_string() && error["retry_after_ms"].is_number());
}

#[tokio::test]
async fn a_session_finds_its_own_write_under_placement_by_neighborhood() {
    let cluster = ShardedCluster::start(3, 3).await;
    write_rows(&cluster.log_node, 4).await;
    let settings = json!({"placement": "neighborhood"});
    cluster
        .log_node
        .send(Method::PUT, SHARDS, settings)
        .await
        .expect_success();
    cluster.wait_until_settled().await;
    for (step, node) in (0..60).zip(cluster.index_nodes.iter().cycle()) {
        let vector = [(step as f32).cos(), (step as f32).sin()];
        let write = json!({"upserts": [{"id": "own", "vector": vector}]});
        let written = cluster.log_node.post(WRITE, write).await.expect_success();
        let query = add_token(json!({"vector": vector, "k": 3}), &written["token"]);
        let response = node.post(SEARCH, query).await.expect_success();
        let hits = response["hits"].as_array().unwrap().iter();
        let own_hits: Vec<_> = hits.filter(|hit| hit["id"] == "own").collect();
        assert_eq!(own_hits.len(), 1, "{response}");
        assert_eq!(own_hits[0]["commit_timestamp"], written["commit_timestamp"]);
    }
    let metrics = cluster.index_nodes[0].server.get_node().get_metrics();
    assert!(metrics.coordinator.row_requests > 1);
}

#[tokio::test]
async fn only_the_writers_of_its_collection_are_delayed_while_a_shard_cannot_keep_up() {
    const OTHER: &str = "/v1/collections/other";
    let cluster = ShardedCluster::start(2, 2).await;
    let settings = json!({"dimension": 1, "metric": "l2"});
    cluster
        .log_node
        .send(Method::PUT, OTHER, settings)
        .await
        .expect_success();
    let node = &cluster.index_nodes[0];
    node.set_faults(json!({"index_delay_ms": 600_000})).await;
    let mut next_id = 0..;
    let mut write = async || {
        let ids = next_id.by_ref().take(100);
        let upserts: Vec<_> = ids
            .map(|id| json!({"id": id.to_string(), "vector": [1, id]}))
            .collect();
        cluster
            .log_node
            .post(WRITE, json!({"upserts": upserts, "timeout_ms": 1000}))
            .await
    };
    let wait = async {
        while write().await.status != 429 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let other_write = json!({"upserts": [{"id": "a", "vector": [1]}], "timeout_ms": 30_000});
        let path = format!("{OTHER}/write");
        cluster
            .log_node
            .post(&path, other_write)
            .await
            .expect_success();
        node.set_faults(json!({})).await;
        while write().await.status != 200 {}
    };
    tokio::time::timeout(Duration::from_secs(120), wait)
        .await
        .unwrap();
}

#[tokio::test]
async fn an_index_backlog_leaves_a_node_ready_only_while_the_other_copies_have_it() {
    let cluster = ShardedCluster::start(1, 2).await;
    for node in &cluster.index_nodes {
        node.set_faults(json!({"index_delay_ms": 600_000})).await;
    }
    let upserts = (0..1500).map(|id| json!({"id": id.to_string(), "vector": [1, id]}));
    let write = json!({"upserts": Vec::from_iter(upserts), "timeout_ms": 30_000});
    cluster.log_node.post(WRITE, write).await.expect_success();
    let node = &cluster.index_nodes[0];
    let check_readiness = async {
        // The search is refused once the watermark exceeds the default staleness bound.
        let search = json!({"vector": [1, 0], "k": 1, "on_lag": "fail"});
        while node.post(SEARCH, &search).await.status == 200 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        node.wait_until_ready().await;
        cluster.index_nodes[1].set_faults(json!({})).await;
        while node.get("/readyz").await.status == 200 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), check_readiness)
        .await
        .unwrap();
}

#[tokio::test]
async fn writes_continue_while_the_only_copy_of_a_shard_is_rebuilt() {
    let mut cluster = ShardedCluster::start(1, 2).await;
    let settings = json!({"copies": 1});
    cluster
        .log_node
        .send(Method::PUT, SHARDS, settings)
        .await
        .expect_success();
    let create_row = |id: u32| json!({"id": id.to_string(), "vector": [1, id]});
    let write = json!({"upserts": Vec::from_iter((0..3000).map(create_row)), "timeout_ms": 30_000});
    cluster.log_node.post(WRITE, write).await.expect_success();
    let list_shards = |node: &TestNode| node.server.get_node().get_status().shards;
    let rebuild = async {
        while !list_shards(&cluster.index_nodes[0]).is_empty() {
            cluster.index_nodes.swap(0, 1);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        let faults = json!({"index_delay_ms": 600_000});
        cluster.index_nodes[0].set_faults(faults).await;
        cluster.index_nodes[1].server.get_node().shutdown().await;
        let mut backlog_write_count = 0;
        while backlog_write_count < 40 {
            let write = json!({"upserts": [create_row(0)], "timeout_ms": 30_000});
            cluster.log_node.post(WRITE, write).await.expect_success();
            let shards = list_shards(&cluster.index_nodes[0]);
            backlog_write_count += u32::from(shards.iter().any(|shard| shard.row_count == 3000));
            assert!(shards.iter().all(|shard| !shard.is_ready));
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), rebuild)
        .await
        .unwrap();
}

#[tokio::test]
async fn the_client_sends_equal_queries_to_the_node_of_their_shard_in_each_layout() {
    let cluster = ShardedCluster::start(3, 3).await;
    write_rows(&cluster.log_node, 4).await;
    let client = Client::connect([&cluster.log_node.url], ClientOptions::default()).await;
    let session = client.unwrap().create_session();
    for shard_count in [3, 2] {
        let settings = json!({"shards": shard_count, "copies": 1, "placement": "neighborhood"});
        cluster
            .log_node
            .send(Method::PUT, SHARDS, settings)
            .await
            .expect_success();
        cluster.wait_until_settled().await;
        let log_node = cluster.log_node.server.get_node().get_log_node().unwrap();
        let state = log_node.get_topology().get_map();
        let placement = log_node.get_topology().get_placement("notes");
        let placement = Neighborhoods::decode(&placement.neighborhoods, shard_count).unwrap();
        let copies = state.map.group_copies(state.map.active.as_ref().unwrap());
        // Hedges and the searches before the placement arrives go to other nodes.
        let search = async {
            let mut routed_count = 0;
            for step in 0_u32.. {
                let vector = vec![(step as f32).cos(), (step as f32).sin()];
                let shard = placement.route_query(&vector, shard_count).unwrap();
                let expected_id = &state.map.nodes[copies[shard as usize][0].0].id;
                let response = session.search("notes", vector, 3).await;
                let is_routed = response
                    .is_ok_and(|response| response.receipt.unwrap().served_by == *expected_id);
                routed_count = if is_routed { routed_count + 1 } else { 0 };
                if routed_count == 40 {
                    break;
                }
            }
        };
        tokio::time::timeout(Duration::from_secs(120), search)
            .await
            .unwrap();
        for vector in [vec![1.0], vec![f32::NAN, 1.0], vec![0.0; 2]] {
            let error = session.search("notes", vector, 3).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidArgument);
        }
    }
}

#[tokio::test]
async fn an_empty_batch_is_not_passed_between_index_nodes() {
    let cluster = ShardedCluster::start(2, 2).await;
    // After its first request, a node's forwarding client discovers the index nodes.
    for node in cluster.index_nodes.iter().cycle().take(40) {
        let reply = node.post(BATCH_SEARCH, json!({"searches": [], "timeout_ms": 30_000}));
        let reply = tokio::time::timeout(Duration::from_secs(30), reply).await;
        assert_eq!(reply.unwrap().expect_success()["results"], json!([]));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn searches_are_snapshots_while_rows_and_the_layout_change() {
    let cluster = ShardedCluster::start(2, 3).await;
    let token = write_rows(&cluster.log_node, 0).await;
    let change_layout = async {
        // An index node passes the request on.
        let node = &cluster.index_nodes[1];
        node.send(
            Method::PUT,
            SHARDS,
            json!({"shards": 3, "placement": "neighborhood"}),
        )
        .await
        .expect_success();
        cluster.wait_until_settled().await;
        let shards = node.get(SHARDS).await.expect_success();
        assert_eq!(shards["active"]["shard_count"], 3);
        assert_eq!(
            shards["active"]["neighborhood_collections"],
            json!(["notes"])
        );
        // Now most rows move to another shard with each write.
        tokio::time::sleep(Duration::from_millis(500)).await;
    };
    let write = async {
        for seed in 1.. {
            write_rows(&cluster.log_node, seed).await;
        }
    };
    let search = async {
        let mut query = add_token(json!({"vector": [1, 0], "k": 1000}), &token);
        let mut previous_watermark = 0;
        for node in cluster.index_nodes.iter().cycle() {
            let response = node.post(SEARCH, &query).await.expect_success();
            let mut ids = get_ids(&response["hits"]);
            ids.sort_unstable();
            ids.dedup();
            assert_eq!(ids.len(), ROW_COUNT);
            // Each write replaces every row.
            let hits = response["hits"].as_array().unwrap();
            let commit_timestamp = &hits[0]["commit_timestamp"];
            assert!(
                hits.iter()
                    .all(|hit| hit["commit_timestamp"] == *commit_timestamp)
            );
            let watermark = parse_timestamp(&response["watermark"]);
            assert!(watermark >= previous_watermark.max(parse_timestamp(commit_timestamp)));
            (previous_watermark, query["token"]) = (watermark, response["token"].clone());
        }
    };
    tokio::select! {
        () = change_layout => {}
        _ = futures::future::join(write, search) => unreachable!("they never end"),
    }
}

#[tokio::test]
async fn an_index_node_reports_its_shards_and_passes_on_dumps_and_collections() {
    let cluster = ShardedCluster::start(2, 2).await;
    let node = &cluster.index_nodes[0];
    let token = write_rows(node, 3).await;
    let status = node.get("/v1/status").await.expect_success();
    assert_eq!(
        (&status["role"], &status["is_voter"]),
        (&json!("index"), &json!(false))
    );
    assert_eq!(status["shards"][0]["is_ready"], true);
    let status = cluster.log_node.get("/v1/status").await.expect_success();
    assert_eq!(status["index_nodes"].as_array().unwrap().len(), 2);
    node.get("/readyz").await.expect_success();
    let metrics = node.create_request(Method::GET, "/metrics").send().await;
    assert!(
        metrics
            .unwrap()
            .text()
            .await
            .unwrap()
            .contains("tidegate_coordinator_events")
    );

    let mut request = DumpRequest::default();
    request.options.get_or_insert_default().token = token.as_str().unwrap().to_owned();
    let mut dump = node
        .connect_unary()
        .dump(request)
        .await
        .unwrap()
        .into_inner();
    let header = dump.message().await.unwrap().unwrap().header.unwrap();
    assert_eq!(header.collections[0].row_count, ROW_COUNT as u64);

    let query = json!({"vector": [1, 0], "k": 1});
    node.post(SEARCH, add_token(query.clone(), &token))
        .await
        .expect_success();
    let deleted = node.send(Method::DELETE, NOTES, "").await.expect_success();
    let reply = node.post(SEARCH, add_token(query, &deleted["token"])).await;
    let error = reply.expect_error(404, "NOT_FOUND", &["notes"]);
    assert!(parse_timestamp(&error["watermark"]) >= parse_timestamp(&deleted["commit_timestamp"]));
}

#[tokio::test]
async fn a_stream_that_is_not_read_does_not_block_other_searches() {
    const SEARCH_COUNT: u64 = 500;
    let cluster = ShardedCluster::start(2, 2).await;
    let node = &cluster.index_nodes[0];
    let query = add_token(
        json!({"vector": [1, 2], "k": 1}),
        &write_rows(node, 1).await,
    );
    node.post(SEARCH, &query).await.expect_success();

    let search = SearchRequest {
        collection: "notes".to_owned(),
        vector: vec![1.0, 2.0],
        k: 100,
        ..Default::default()
    };
    let create_request = |id| Request {
        id,
        body: Some(search.clone().into_body()),
    };
    let requests = (0..SEARCH_COUNT).map(create_request).collect();
    let endpoint = Endpoint::from_shared(node.url.clone()).unwrap();
    let channel = endpoint.initial_stream_window_size(1024).connect_lazy();
    let mut client = TidegateClient::new(channel);
    let frames = client.multiplex(stream::iter([RequestFrame { requests }]));
    let mut frames = frames.await.unwrap().into_inner();

    let wait_for_searches = async {
        loop {
            let metrics = node.server.get_node().get_metrics();
            // The stream starts no further requests once it is stalled.
            let has_started = metrics.reads_served + metrics.reads_waited > 1;
            if has_started && metrics.coordinated_search_count == 0 {
                break;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(30), wait_for_searches).await;
    result.expect("the unread stream keeps its searches in flight");
    node.post(SEARCH, &query).await.expect_success();

    let mut ids = Vec::new();
    while let Some(frame) = frames.message().await.unwrap() {
        ids.extend(frame.responses.iter().map(|response| response.id));
    }
    ids.sort_unstable();
    assert_eq!(ids, Vec::from_iter(0..SEARCH_COUNT));
}

#[tokio::test]
async fn an_index_node_deletes_only_its_own_outdated_directories() {
    let log_node = TestNode::start().await;
    let mut directory = std::path::PathBuf::new();
    let index_node = TestNode::start_with(|config| {
        config.node.role = NodeRole::Index {
            number: 0,
            has_fixed_replica: false,
        };
        config.node.seed_urls = vec![log_node.url.clone()];
        directory = config.node.data_directory.join("shards");
        for name in ["1-0", "2026-01", "notes"] {
            std::fs::create_dir_all(directory.join(name)).unwrap();
        }
    })
    .await;
    let cluster = ShardedCluster {
        log_node,
        index_nodes: vec![index_node],
    };
    let settings = json!({"shards": 1});
    cluster
        .log_node
        .send(Method::PUT, SHARDS, settings)
        .await
        .expect_success();
    cluster.wait_until_settled().await;
    let existence = ["1-0", "2026-01", "notes"].map(|name| directory.join(name).exists());
    assert_eq!(existence, [false, true, true]);
}

#[tokio::test]
async fn a_write_without_request_id_does_not_depend_on_the_clock_of_an_index_node() {
    let log_node = TestNode::start_with(|config| config.is_fault_injection_enabled = true).await;
    let faults = json!({"clock_offset_ms": 600_000});
    log_node
        .send(Method::PUT, "/v1/faults", faults)
        .await
        .expect_success();
    let cluster = ShardedCluster::start_with_log_node(log_node, 1, 1).await;
    let reply = cluster.index_nodes[0]
        .send_unchanged(
            Method::PUT,
            NOTES,
            json!({"dimension": 2, "metric": "cosine"}),
        )
        .await;
    let timestamp = parse_timestamp(&reply.expect_success()["commit_timestamp"]);
    let local_time = std::time::UNIX_EPOCH.elapsed().unwrap();
    let commit_time = Duration::from_millis(tidegate_core::Timestamp(timestamp).to_unix_millis());
    assert!(commit_time > local_time + Duration::from_secs(300));
}
