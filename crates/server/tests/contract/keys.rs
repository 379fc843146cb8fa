//! API keys in the log: their collections, their scopes and their revocation.

use std::time::Duration;

use futures::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};
use tidegate_client::{Connection, ConnectionOptions};
use tidegate_core::ErrorCode;
use tidegate_node::NodeRole;
use tidegate_proto::{
    DumpRequest, DumpedCollection, ReadOptions, SearchRequest, WriteOptions, WriteRequest,
};
use tidegate_server::ServerConfig;

use crate::forwarding::relay::Relay;
use crate::harness::*;
use crate::security::{ADMIN_KEY, set_credentials};

const SHARDS: &str = "/v1/cluster/shards";
const SECRETS: &str = "/v1/collections/secrets";
const TIMEOUT: Duration = Duration::from_secs(120);

/// Sends requests to one node with one key.
pub struct User<'a>(pub &'a TestNode, pub &'a str);

impl User<'_> {
    pub async fn send_once(&self, method: Method, path: &str, body: &Value) -> Reply {
        let mut path = path.to_owned();
        let mut body = match body {
            Value::Null => String::new(),
            body => body.to_string(),
        };
        add_request_id(&method, &mut path, &mut body);
        let request = self.0.create_request(method, &path).bearer_auth(self.1);
        Reply::receive(request.body(body)).await
    }

    /// Repeats a request that had no effect because the node was not ready.
    pub async fn send(&self, method: Method, path: &str, body: Value) -> Reply {
        wait_for(async || {
            let reply = self.send_once(method.clone(), path, &body).await;
            (![429, 503].contains(&reply.status)).then_some(reply)
        })
        .await
    }

    pub async fn get(&self, path: &str) -> Reply {
        self.send(Method::GET, path, Value::Null).await
    }

    pub async fn put(&self, path: &str, mut body: Value) -> Reply {
        body["timeout_ms"] = json!(120_000);
        self.send(Method::PUT, path, body).await
    }

    pub async fn delete(&self, path: &str) -> Reply {
        let path = format!("{path}?timeout_ms=120000");
        self.send(Method::DELETE, &path, Value::Null).await
    }

    pub async fn write(&self, mut body: Value) -> Reply {
        body["timeout_ms"] = json!(120_000);
        self.send(Method::POST, WRITE, body).await
    }

    pub async fn read(&self, action: &str, mut body: Value) -> Reply {
        body["consistency"] = json!("strong");
        self.send(Method::POST, &format!("{NOTES}/{action}"), body)
            .await
    }

    pub async fn create_key(&self, name: &str, definition: Value) -> String {
        let body = self
            .put(&format!("/v1/keys/{name}"), definition)
            .await
            .expect_success();
        body["key"].as_str().unwrap().to_owned()
    }

    pub fn connect(&self) -> Connection {
        let options = ConnectionOptions {
            api_key: Some(self.1.to_owned()),
            ..Default::default()
        };
        Connection::new(&self.0.url, &options).unwrap()
    }

    /// Returns the collections in the header of a dump, and the ids of its rows.
    async fn dump_rows(&self) -> (Vec<DumpedCollection>, Vec<String>) {
        let mut stream = wait_for(async || {
            let mut request = tonic::Request::new(DumpRequest {
                max_cluster_version: 4,
                ..Default::default()
            });
            let value = format!("Bearer {}", self.1).parse().unwrap();
            request.metadata_mut().insert("authorization", value);
            Some(
                self.0
                    .connect_unary()
                    .dump(request)
                    .await
                    .ok()?
                    .into_inner(),
            )
        })
        .await;
        let header = stream.message().await.unwrap().unwrap().header.unwrap();
        let mut ids = Vec::new();
        while let Some(message) = stream.message().await.unwrap() {
            ids.extend(message.rows.into_iter().map(|row| row.id));
        }
        ids.sort();
        (header.collections, ids)
    }
}

pub async fn wait_for<T>(mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    let wait = async {
        loop {
            match poll().await {
                Some(output) => return output,
                None => tokio::time::sleep(Duration::from_millis(10)).await,
            }
        }
    };
    tokio::time::timeout(TIMEOUT, wait).await.unwrap()
}

/// Returns the result of the first call that is not retryable.
pub async fn retry_call<T>(
    call: impl AsyncFn() -> tidegate_core::Result<T>,
) -> Result<T, ErrorCode> {
    wait_for(async || match call().await {
        Err(error) if error.code.is_retryable() => None,
        result => Some(result.map_err(|error| error.code)),
    })
    .await
}

#[track_caller]
fn expect_denial(reply: &Reply) {
    reply.expect_error(403, "PERMISSION_DENIED", &[]);
}

fn create_row(id: &str, tenant: impl Into<Value>) -> Value {
    json!({"id": id, "vector": [1, 0], "attributes": {"tenant": tenant.into(), "body": "refund"}})
}

fn sort_ids(rows: &Value) -> Vec<&str> {
    let mut ids = get_ids(rows);
    ids.sort_unstable();
    ids
}

/// Returns `shard_count` index nodes after a log node, with the collections `notes` and `secrets`.
pub async fn start_cluster(shard_count: u32) -> Vec<TestNode> {
    let configure_node = |config: &mut ServerConfig| {
        set_credentials(config);
        config.is_fault_injection_enabled = true;
    };
    let log_node = TestNode::start_with(configure_node).await;
    log_node.wait_until_ready().await;
    let admin = User(&log_node, ADMIN_KEY);
    for path in [NOTES, SECRETS] {
        let settings = json!({"dimension": 2, "metric": "cosine", "text_attributes": ["body"]});
        admin.put(path, settings).await.expect_success();
    }
    let mut nodes = Vec::new();
    if shard_count > 0 {
        let settings = json!({"shards": shard_count});
        admin
            .send(Method::PUT, SHARDS, settings)
            .await
            .expect_success();
        let seed_url = &log_node.url;
        let start_index_node = |number| {
            TestNode::start_with(move |config| {
                configure_node(config);
                config.node.role = NodeRole::Index {
                    number,
                    has_fixed_replica: false,
                };
                config.node.seed_urls = vec![seed_url.clone()];
            })
        };
        nodes = join_all((0..shard_count).map(start_index_node)).await;
        wait_for(async || (admin.get(SHARDS).await.body["is_settled"] == true).then_some(())).await;
    }
    nodes.insert(0, log_node);
    nodes
}

#[tokio::test]
async fn a_scope_holds_without_shards() {
    check_scope(&start_cluster(0).await[0]).await;
}

#[tokio::test]
async fn a_scope_holds_through_an_index_node() {
    check_scope(&start_cluster(2).await[1]).await;
}

async fn check_scope(node: &TestNode) {
    let admin = User(node, ADMIN_KEY);
    let rows = json!({"upserts": [create_row("b1", "b"), create_row("b2", "b")]});
    let others = admin.write(rows).await.expect_success();
    let definition = json!({"role": "write", "collections": ["notes"], "scope": {"tenant": "a"}});
    let key = admin.create_key("a", definition).await;
    let user = User(node, &key);
    let rows = json!({"upserts": [create_row("a1", "a"), create_row("a2", "a")]});
    user.write(rows).await.expect_success();

    check_scoped_reads(&user, &others["token"]).await;
    check_scoped_writes(&user, &others["commit_timestamp"]).await;
    let rows = admin.read("scan", json!({})).await.expect_success()["rows"].take();
    assert_eq!(sort_ids(&rows), ["b1", "b2"]);
    for row in rows.as_array().unwrap() {
        assert_eq!(row["commit_timestamp"], others["commit_timestamp"]);
    }

    for path in [
        SECRETS,
        "/v1/collections/absent",
        "/metrics",
        SHARDS,
        "/v1/keys",
    ] {
        expect_denial(&user.get(path).await);
    }
    expect_denial(&user.delete(NOTES).await);
    expect_denial(
        &user
            .send(Method::PATCH, NOTES, json!({"text_attributes": []}))
            .await,
    );
    let list = user.get("/v1/collections").await.expect_success();
    assert_eq!(list["collections"].as_array().unwrap().len(), 1);
    let status = user.get("/v1/status").await.expect_success();
    for index in status["indexes"].as_array().unwrap() {
        assert_eq!(
            (&index["collection"], &index["memory_bytes"]),
            (&json!("notes"), &json!(0))
        );
    }
}

async fn check_scoped_reads(user: &User<'_>, other_token: &Value) {
    let any_tenant = json!({"$or": [{"tenant": "a"}, {"tenant": "b"}]});
    for (action, field, body) in [
        ("get", "rows", json!({"ids": ["a1", "b1", "a2"]})),
        ("scan", "rows", json!({"filter": any_tenant})),
        (
            "search",
            "hits",
            json!({"vector": [1, 0], "k": 9, "token": other_token}),
        ),
        (
            "search",
            "hits",
            json!({"vector": [1, 0], "k": 9, "exact": true, "filter": any_tenant}),
        ),
        (
            "search",
            "hits",
            json!({"text": {"query": "refund"}, "k": 9}),
        ),
        (
            "search",
            "hits",
            json!({"text": {"query": "refund"}, "vector": [1, 0], "k": 9}),
        ),
        (
            "search",
            "hits",
            json!({"vector": [1, 0], "k": 9, "group_by": "tenant", "group_size": 3}),
        ),
        (
            "search",
            "hits",
            json!({"text": {"query": "refund"}, "k": 9, "group_by": "body", "group_size": 4}),
        ),
        (
            "get",
            "rows",
            json!({"ids": ["a1", "b1", "a2"], "include_attributes": ["body"]}),
        ),
    ] {
        let response = user.read(action, body.clone()).await.expect_success();
        assert_eq!(sort_ids(&response[field]), ["a1", "a2"], "{body}");
    }
    assert_eq!(
        user.read("count", json!({})).await.expect_success()["count"],
        2
    );
    let batch = json!({"searches": [{"id": "a1", "k": 9}]});
    let response = user.read("search/batch", batch).await.expect_success();
    assert_eq!(get_ids(&response["results"][0]["hits"]), ["a2"]);
    for body in [
        json!({"id": "b1", "k": 9}),
        json!({"id": "b1", "k": 9, "text": {"query": "refund"}}),
    ] {
        let reply = user.read("search", body).await;
        reply.expect_error(404, "NOT_FOUND", &["b1", "does not exist"]);
    }
    let (collections, ids) = user.dump_rows().await;
    let row_counts = Vec::from_iter(
        collections
            .iter()
            .map(|entry| (&*entry.name, entry.row_count)),
    );
    assert_eq!(row_counts, [("notes", 2)]);
    assert_eq!(ids, ["a1", "a2"]);

    // A caller cannot choose the scope in the options.
    let (connection, scope) = (user.connect(), r#"{"tenant":"b"}"#.to_owned());
    let search = SearchRequest {
        collection: "notes".into(),
        id: "b1".into(),
        k: 9,
        options: Some(ReadOptions {
            scope: scope.clone(),
            ..Default::default()
        }),
        ..Default::default()
    };
    let result = retry_call(async || connection.call(search.clone()).await).await;
    assert_eq!(result, Err(ErrorCode::NotFound));
    let delete = WriteRequest {
        collection: "notes".into(),
        deletes: vec!["b1".into()],
        options: Some(WriteOptions {
            request_id: create_request_id(),
            scope,
            ..Default::default()
        }),
        ..Default::default()
    };
    let result = retry_call(async || connection.call(delete.clone()).await).await;
    assert_eq!(result, Err(ErrorCode::PermissionDenied));
}

async fn check_scoped_writes(user: &User<'_>, other_timestamp: &Value) {
    // So many ids are staged.
    let many_ids = Vec::from_iter((0..9_000).map(|index| format!("{index:200}")));
    let many_rows = Vec::from_iter(many_ids.iter().map(|id| create_row(id, "a")));
    for body in [
        json!({"upserts": [create_row("b1", "a")]}),
        json!({"upserts": [create_row("new", "b")]}),
        json!({"upserts": [create_row("new", ["a", "b"])]}),
        json!({"upserts": [{"id": "new", "vector": [1, 0]}]}),
        json!({"deletes": ["a1", "b1"]}),
        json!({"updates": [{"id": "b1", "attributes": {"tenant": "a"}}]}),
        json!({"updates": [{"id": "a1", "attributes": {"tenant": null}}]}),
        json!({"delete_if": {"ids": ["b1"], "filter": {"body": "refund"}}}),
        json!({"conditions": [{"id": "b1", "commit_timestamp": other_timestamp}]}),
        json!({"conditions": [{"id": "b1", "commit_timestamp": "0"}]}),
        json!({"upserts": many_rows, "deletes": ["b2"]}),
    ] {
        expect_denial(&user.write(body).await);
    }
    // The watermark tells a client that the refusal holds for all copies of the write.
    let reply = user.write(json!({"deletes": ["b1"]})).await;
    assert!(reply.body["error"]["watermark"].is_string());
    user.write(json!({"delete_filter": {}}))
        .await
        .expect_invalid(&["delete_filter"]);
    let update = json!({"updates": [{"id": "a1", "attributes": {"is_open": true}}]});
    user.write(update).await.expect_success();
    let delete = json!({"deletes": ["a1"], "delete_filter": {"body": "refund"}});
    assert_eq!(
        user.write(delete).await.expect_success()["deleted_count"],
        2
    );
}

#[tokio::test]
async fn aliases_and_conditions_stay_within_the_limits() {
    let nodes = start_cluster(0).await;
    let admin = User(&nodes[0], ADMIN_KEY);
    let rows = json!({"upserts": [create_row("b1", "b")]});
    let timestamp = admin.write(rows).await.expect_success()["commit_timestamp"].take();
    for (alias, collection) in [("current", "notes"), ("hidden", "secrets")] {
        let path = format!("/v1/aliases/{alias}");
        admin
            .put(&path, json!({"collection": collection}))
            .await
            .expect_success();
    }
    let definition = json!({"role": "write", "collections": ["notes", "current"]});
    let key = admin.create_key("app", definition).await;
    let user = User(&nodes[0], &key);
    expect_denial(&user.get("/v1/collections/hidden").await);
    expect_denial(
        &user
            .put("/v1/aliases/current", json!({"collection": "secrets"}))
            .await,
    );
    expect_denial(
        &user
            .put("/v1/aliases/hidden", json!({"collection": "notes"}))
            .await,
    );
    expect_denial(&user.delete("/v1/aliases/hidden").await);
    let create_condition = |collection: &str| json!({"conditions": [{"collection": collection, "id": "b1", "commit_timestamp": timestamp}]});
    expect_denial(&user.write(create_condition("secrets")).await);
    user.write(create_condition("current"))
        .await
        .expect_success();

    let key = admin
        .create_key("a", json!({"role": "write", "scope": {"tenant": "a"}}))
        .await;
    let user = User(&nodes[0], &key);
    expect_denial(&user.write(create_condition("current")).await);
    expect_denial(
        &user
            .put("/v1/aliases/current", json!({"collection": "secrets"}))
            .await,
    );
    let get = json!({"ids": ["b1"], "consistency": "strong"});
    let reply = user
        .send(Method::POST, "/v1/collections/current/get", get)
        .await;
    assert_eq!(reply.expect_success()["rows"], json!([]));
}

#[tokio::test]
async fn a_key_that_lists_only_aliases_follows_them() {
    let nodes = start_cluster(0).await;
    let admin = User(&nodes[0], ADMIN_KEY);
    let rows = json!({"upserts": [create_row("b1", "b")]});
    admin.write(rows).await.expect_success();
    for path in ["/v1/aliases/current", "/v1/aliases/hidden"] {
        admin
            .put(path, json!({"collection": "notes"}))
            .await
            .expect_success();
    }
    let definition = json!({"role": "write", "collections": ["current", "scratch"]});
    let key = admin.create_key("app", definition).await;
    let user = User(&nodes[0], &key);
    // The second alias would still denote `notes` after the first has moved.
    let reply = user
        .put("/v1/aliases/scratch", json!({"collection": "current"}))
        .await;
    assert_eq!(reply.body["error"]["code"], "FAILED_PRECONDITION");

    let (collections, ids) = user.dump_rows().await;
    assert_eq!(ids, ["b1"]);
    assert_eq!(collections.len(), 1);
    assert_eq!(collections[0].aliases, ["current"]);
}

#[tokio::test]
async fn text_scores_do_not_depend_on_rows_outside_the_scope() {
    let nodes = start_cluster(0).await;
    let admin = User(&nodes[0], ADMIN_KEY);
    let create_rows = |tenant: &str, count: usize| {
        Vec::from_iter((0..count).map(|index| {
            let mut row = create_row(&format!("{tenant}{index}"), tenant);
            let body = format!("refund {}", "late ".repeat(index % 5 * tenant.len()));
            row["attributes"]["body"] = json!(body);
            row
        }))
    };
    let query = json!({"text": {"query": "refund late"}, "k": 1000, "consistency": "strong"});
    let list_scores = async |user: &User<'_>, path: &str| {
        let reply = user
            .send(Method::POST, &format!("{path}/search"), query.clone())
            .await;
        let hits = reply.expect_success()["hits"].as_array().unwrap().clone();
        Vec::from_iter(
            hits.iter()
                .map(|hit| (hit["id"].clone(), hit["score"].clone())),
        )
    };
    admin
        .write(json!({"upserts": create_rows("other", 3000)}))
        .await
        .expect_success();
    // The rows of the first tenant are tokenized, and those of the second are found in the index.
    for (tenant, row_count) in [("a", 2), ("b", 400)] {
        let (rows, path) = (
            create_rows(tenant, row_count),
            format!("/v1/collections/{tenant}"),
        );
        let settings = json!({"dimension": 2, "metric": "cosine", "text_attributes": ["body"]});
        admin.put(&path, settings).await.expect_success();
        for path in [NOTES, &path] {
            let body = json!({"upserts": rows, "timeout_ms": 120_000});
            admin
                .send(Method::POST, &format!("{path}/write"), body)
                .await
                .expect_success();
        }
        let key = admin
            .create_key(tenant, json!({"role": "read", "scope": {"tenant": tenant}}))
            .await;
        let scores = list_scores(&User(&nodes[0], &key), NOTES).await;
        assert_eq!(scores.len(), row_count);
        assert_eq!(scores, list_scores(&admin, &path).await);
    }
}

#[tokio::test]
async fn keys_are_validated_listed_replaced_and_revoked() {
    let nodes = start_cluster(1).await;
    let admin = User(&nodes[0], ADMIN_KEY);
    for (body, field) in [
        (json!({"role": "owner"}), "role"),
        (json!({"role": "admin", "collections": ["notes"]}), "admin"),
        (json!({"role": "read", "collections": []}), "collections"),
        (json!({"role": "read", "collections": null}), "collections"),
        (json!({"role": "read", "scope": {}}), "scope"),
        (json!({"role": "read", "scope": null}), "scope"),
        (json!({"role": "read", "limits": {"rows": 1}}), "rows"),
        (
            json!({"role": "read", "limits": {"concurrent_reads": 0}}),
            "limits.concurrent_reads",
        ),
        (
            json!({"role": "read", "limits": {"writes_per_second": 0}}),
            "limits.writes_per_second",
        ),
    ] {
        admin
            .put("/v1/keys/app", body)
            .await
            .expect_invalid(&[field]);
    }
    admin
        .delete("/v1/keys/app")
        .await
        .expect_error(404, "NOT_FOUND", &["app"]);

    let definition = json!({"role": "write", "request_id": uuid::Uuid::now_v7().to_string()});
    let first_key = admin.create_key("app", definition.clone()).await;
    assert_eq!(
        User(&nodes[1], ADMIN_KEY)
            .create_key("app", definition)
            .await,
        first_key
    );
    let user = User(&nodes[1], &first_key);
    let search = SearchRequest {
        collection: "notes".into(),
        vector: vec![1.0, 0.0],
        k: 1,
        ..Default::default()
    };
    let connection = user.connect();
    let run_search = async || retry_call(async || connection.call(search.clone()).await).await;
    run_search().await.unwrap();
    let forged_key = format!("{}x", &first_key[..first_key.len() - 1]);
    assert_eq!(User(&nodes[1], &forged_key).get(NOTES).await.status, 401);

    let definition = json!({"role": "write", "collections": ["own"]});
    let second_key = admin.create_key("app", definition).await;
    // The stream stays open.
    let code = wait_for(async || run_search().await.err()).await;
    assert_eq!(code, ErrorCode::Unauthenticated);
    let user = User(&nodes[1], &second_key);
    let settings = json!({"dimension": 2, "metric": "l2"});
    user.put("/v1/collections/own", settings)
        .await
        .expect_success();
    expect_denial(&user.delete(NOTES).await);
    let list = User(&nodes[1], ADMIN_KEY)
        .get("/v1/keys?consistency=strong")
        .await;
    let expected = json!([{"name": "app", "role": "write", "collections": ["own"]}]);
    assert_eq!(list.expect_success()["keys"], expected);

    admin.delete("/v1/keys/app").await.expect_success();
    wait_for(async || (user.get("/v1/status").await.status == 401).then_some(())).await;
}

#[tokio::test]
async fn a_node_that_is_cut_off_stops_accepting_keys() {
    let configure = |config: &mut tidegate_server::ServerConfig, seed_url: &str| {
        set_credentials(config);
        config.is_fault_injection_enabled = true;
        config.node.seed_urls = vec![seed_url.to_owned()];
    };
    let relay = Relay::start().await;
    let first = TestNode::start_with(|config| configure(config, &relay.url)).await;
    let second = relay.start_node(|config| {
        configure(config, &first.url);
        config.node.member.replica = 1;
    });
    let (second, admin) = (second.await, User(&first, ADMIN_KEY));
    let urls = json!({"urls": [first.url, relay.url]});
    let found_cluster = async || {
        admin
            .send_once(Method::POST, "/v1/cluster/init", &urls)
            .await
    };
    wait_for(async || (found_cluster().await.status == 200).then_some(())).await;
    let key = admin.create_key("app", json!({"role": "read"})).await;
    let (user, path) = (
        User(&second, &key),
        "/v1/collections?max_staleness_ms=4000000000",
    );
    user.get(path).await.expect_success();

    let faults = json!({"blocked_inbound": ["r1"], "blocked_outbound": ["r1"]});
    admin
        .send(Method::PUT, "/v1/faults", faults)
        .await
        .expect_success();
    let reply = wait_for(async || {
        Some(user.send_once(Method::GET, path, &Value::Null).await)
            .filter(|reply| reply.status == 503)
    });
    reply
        .await
        .expect_error(503, "NOT_READY", &["cannot verify the API key"]);
    User(&second, ADMIN_KEY).get(path).await.expect_success();
}

#[tokio::test]
async fn a_node_without_keys_creates_none() {
    let node = TestNode::start().await;
    let reply = node
        .send(Method::PUT, "/v1/keys/app", json!({"role": "read"}))
        .await;
    assert_eq!(reply.body["error"]["code"], "FAILED_PRECONDITION");
}

#[tokio::test]
async fn only_an_admin_key_restores_attributes_beyond_the_depth_limit() {
    let node = TestNode::start_with(set_credentials).await;
    node.wait_until_ready().await;
    let admin = User(&node, ADMIN_KEY);
    let key = admin.create_key("writer", json!({"role": "write"})).await;
    let writer = User(&node, &key);
    let name = tidegate_core::command::restore::format_staging_name(Default::default(), 0);
    let settings = json!({"dimension": 2, "metric": "l2"});
    let path = format!("/v1/collections/{name}");
    writer.put(&path, settings).await.expect_success();

    for (user, depth, expected) in [
        (&writer, 127, Ok(())),
        (&writer, 128, Err(ErrorCode::InvalidArgument)),
        (&admin, 128, Ok(())),
    ] {
        let arrays = ["[", "]"].map(|bracket| bracket.repeat(depth - 1));
        let write = WriteRequest {
            collection: name.clone(),
            upserts: vec![tidegate_proto::Upsert {
                id: "a".into(),
                vector: vec![1.0, 0.0],
                attributes: format!(r#"{{"a":{}}}"#, arrays.concat()),
            }],
            options: Some(WriteOptions {
                request_id: create_request_id(),
                timeout_ms: Some(120_000),
                ..Default::default()
            }),
            ..Default::default()
        };
        let connection = user.connect();
        let framed = retry_call(async || connection.call(write.clone()).await).await;
        assert_eq!(framed.map(drop), expected, "depth {depth}");
        let mut request = tonic::Request::new(write);
        // A stall of the node could otherwise make it conflict with the framed write.
        request.get_mut().options.get_or_insert_default().request_id =
            uuid::Uuid::now_v7().to_string();
        let value = format!("Bearer {}", user.1).parse().unwrap();
        request.metadata_mut().insert("authorization", value);
        let unary = node.connect_unary().write(request).await;
        assert_eq!(unary.is_ok(), expected.is_ok(), "depth {depth}");
    }

    let commit = tidegate_proto::CommitRestoreRequest {
        collections: vec![tidegate_proto::RestoredCollection {
            staging_name: name,
            name: "notes".into(),
            row_count: 1,
            ..Default::default()
        }],
        options: Some(WriteOptions {
            timeout_ms: Some(120_000),
            ..Default::default()
        }),
        ..Default::default()
    };
    let connection = writer.connect();
    let result = retry_call(async || connection.call(commit.clone()).await).await;
    assert_eq!(result.map(drop), Ok(()));
}

#[tokio::test]
async fn a_caller_of_version_3_gets_no_backup_that_lacks_a_definition() {
    let node = TestNode::start().await;
    let open_dump = async |collection: &str, max_cluster_version| {
        let request = DumpRequest {
            collection: collection.into(),
            max_cluster_version,
            options: Some(ReadOptions {
                consistency: tidegate_proto::Consistency::Strong.into(),
                timeout_ms: Some(120_000),
                ..Default::default()
            }),
            ..Default::default()
        };
        // An earlier dump may still hold its permit.
        wait_for(
            async || match node.connect_unary().dump(request.clone()).await {
                Err(status) if status.code() == tonic::Code::ResourceExhausted => None,
                result => Some(result.map(drop).map_err(|status| status.code())),
            },
        )
        .await
    };
    for (path, definition) in [
        ("/v1/aliases/current", json!({"collection": "notes"})),
        (
            SECRETS,
            json!({"dimension": 2, "metric": "l2", "vector_type": "float16"}),
        ),
        (
            SECRETS,
            json!({"dimension": 2, "metric": "l2", "text_attributes": ["body"]}),
        ),
    ] {
        assert_eq!(open_dump("", 0).await, Ok(()));
        let user = User(&node, ADMIN_KEY);
        user.put(path, definition).await.expect_success();
        assert_eq!(open_dump("", 0).await, Err(tonic::Code::FailedPrecondition));
        assert_eq!(open_dump("", 4).await, Ok(()));
        assert_eq!(open_dump("notes", 0).await, Ok(()));
        user.delete(path).await.expect_success();
    }
}
