//! A cluster with one collection, and a plain HTTP client for it.
//!
//! Unless a test says otherwise, row `n` has the vector and attributes of version `n`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, json};
use tempfile::TempDir;
use tidegate_check::cluster::{ClusterOptions, LocalCluster};
use tidegate_check::rows::{
    Key, Version, format_id, generate_attributes, generate_vector, parse_id,
};
use tidegate_check::transport::{Endpoint, Method, Reply, parse_timestamp};
use tidegate_check::wait::wait_until;
use uuid::Uuid;

pub const BINARY: &str = env!("CARGO_BIN_EXE_tidegate");
pub const DIMENSION: usize = 64;
pub const COLLECTION_PATH: &str = "/v1/collections/notes";
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
pub const INDEX_KINDS: [&str; 2] = ["partitioned", "graph"];
const ROWS_PER_REQUEST: usize = 1000;

pub struct Fixture {
    pub cluster: LocalCluster,
    /// One client for each node.
    pub clients: Vec<Client>,
    _directory: TempDir,
}

impl Fixture {
    /// Starts a cluster that checkpoints often and truncates its log early.
    pub async fn start(replica_count: usize) -> Result<Self> {
        Self::start_with(&ClusterOptions::new(BINARY, replica_count).with_small_log()).await
    }

    pub async fn start_with(options: &ClusterOptions) -> Result<Self> {
        let directory = tempfile::tempdir()?;
        let cluster = LocalCluster::start(options, directory.path()).await?;
        let clients = Vec::from_iter(cluster.list_endpoints().into_iter().map(Client));
        let settings = json!({"dimension": DIMENSION, "metric": "l2"});
        clients[0]
            .call_until_success(Method::PUT, "", settings)
            .await?;
        Ok(Self {
            cluster,
            clients,
            _directory: directory,
        })
    }

    /// Returns the index of the leader and of a follower.
    pub async fn find_roles(&self) -> Result<(usize, usize)> {
        let leader = self.cluster.wait_for_leader().await?;
        Ok((leader, (leader + 1) % self.cluster.replica_count))
    }

    /// Kills every node, restarts them, and waits until they have recovered.
    pub async fn restart_cluster(&mut self) -> Result<()> {
        self.cluster
            .kill_nodes(&Vec::from_iter(0..self.clients.len()))
            .await?;
        self.recover().await
    }

    /// Tells the node at `receiver` to recover without the member at `missing`, until it accepts.
    pub async fn proceed_without(&self, missing: usize, receiver: usize) -> Result<()> {
        let body = json!({"node_ids": [self.cluster.nodes[missing].description.id]});
        wait_until("proceed-without to succeed", async || {
            let (endpoint, path) = (&self.clients[receiver].0, "/v1/cluster/proceed-without");
            let reply = endpoint
                .send_json(Method::POST, path, body.clone(), REQUEST_TIMEOUT)
                .await;
            ensure!(matches!(reply, Ok(Reply::Success(_))), "{reply:?}");
            Ok(())
        })
        .await
    }

    pub async fn recover(&mut self) -> Result<()> {
        self.cluster.heal().await?;
        self.cluster.wait_until_healthy().await
    }
}

/// The response to an acknowledged write.
#[derive(Clone)]
pub struct Commit {
    pub timestamp: u64,
    pub token: String,
}

#[derive(Clone)]
pub struct Client(pub Arc<Endpoint>);

impl Client {
    /// Sends one request to the collection.
    pub async fn call(&self, method: Method, suffix: &str, body: Value) -> Result<Reply> {
        let path = format!("{COLLECTION_PATH}{suffix}");
        let reply = self.0.send_json(method, &path, body, REQUEST_TIMEOUT).await;
        reply.map_err(|failure| anyhow!("{path} got {failure:?}"))
    }

    /// Repeats a request while its failure is transient.
    pub async fn call_until_final(
        &self,
        method: Method,
        suffix: &str,
        body: Value,
    ) -> Result<Reply> {
        wait_until(
            &format!("a final response to {method} {suffix}"),
            async || {
                let reply = self.call(method.clone(), suffix, body.clone()).await?;
                let transient_codes = ["NOT_READY", "UNAVAILABLE", "OUTCOME_UNKNOWN", "OVERLOADED"];
                ensure!(
                    reply
                        .get_error_code()
                        .is_none_or(|code| !transient_codes.contains(&code)),
                    "{reply:?}"
                );
                Ok(reply)
            },
        )
        .await
    }

    pub async fn call_until_success(
        &self,
        method: Method,
        suffix: &str,
        body: Value,
    ) -> Result<Value> {
        match self.call_until_final(method, suffix, body).await? {
            Reply::Success(body) => Ok(body),
            Reply::Error(error) => bail!("{suffix} got {error}"),
        }
    }

    /// Sends a write, with a `request_id` unless it has one, until it is acknowledged.
    pub async fn write(&self, mut body: Value) -> Result<Commit> {
        if body["request_id"].is_null() {
            body["request_id"] = Uuid::now_v7().to_string().into();
        }
        let response = self
            .call_until_success(Method::POST, "/write", body)
            .await?;
        Ok(Commit {
            timestamp: get_timestamp(&response, "commit_timestamp"),
            token: response["token"]
                .as_str()
                .context("the write returned no token")?
                .to_owned(),
        })
    }

    /// Upserts the rows `keys` in large writes, and returns the last commit.
    pub async fn load_rows(&self, keys: Range<Key>) -> Result<Commit> {
        let mut commit = None;
        for keys in Vec::from_iter(keys).chunks(ROWS_PER_REQUEST) {
            commit = Some(
                self.write(build_upserts(keys.iter().map(|&key| (key, key))))
                    .await?,
            );
        }
        commit.context("keys is empty")
    }

    pub async fn delete_rows(&self, keys: impl IntoIterator<Item = Key>) -> Result<Commit> {
        self.write(json!({"deletes": format_ids(keys)})).await
    }

    /// Returns the answer that this node itself gives to a read with `token`.
    pub async fn read_locally(&self, suffix: &str, mut body: Value, token: &str) -> Result<Value> {
        body["token"] = token.into();
        body["on_lag"] = "wait".into();
        self.call_until_success(Method::POST, suffix, body).await
    }

    /// Returns the rows among `keys` that this node has at `token`.
    pub async fn get_rows(&self, keys: Range<Key>, token: &str) -> Result<Vec<Value>> {
        let mut rows = Vec::new();
        for keys in Vec::from_iter(keys).chunks(ROWS_PER_REQUEST) {
            let body = json!({"ids": format_ids(keys.iter().copied())});
            rows.extend_from_slice(get_array(
                &self.read_locally("/get", body, token).await?,
                "rows",
            ));
        }
        Ok(rows)
    }

    /// Waits until the copies of this index node hold `expected` rows.
    pub async fn wait_for_hosted_rows(&self, expected: u64) -> Result<()> {
        wait_until("the index node's row count", async || {
            let status = self.0.get_status().await?;
            let copies = get_array(&status, "shards").iter();
            let row_count: u64 = copies.filter_map(|copy| copy["row_count"].as_u64()).sum();
            ensure!(row_count == expected, "{status}");
            Ok(())
        })
        .await
    }

    /// Returns the value of the metric `name`, which has no labels.
    pub async fn get_metric(&self, name: &str) -> Result<f64> {
        let (_, metrics) = self.0.get_text("/metrics").await?;
        let value = metrics
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok());
        value.with_context(|| format!("metric {name} is missing"))
    }

    /// Rebuilds the index as `kind`, and waits until searches use it instead of an exact scan.
    pub async fn switch_index(&self, kind: &str) -> Result<()> {
        self.call_until_success(Method::POST, "/rebuild", json!({"index": kind}))
            .await?;
        wait_until(&format!("a calibrated {kind} index"), async || {
            self.call(Method::POST, "/search", build_search(0, 10))
                .await?;
            let status = self.0.get_status().await?;
            let mut indexes = get_array(&status, "indexes").iter();
            ensure!(
                indexes.any(|index| index["name"] == kind && index["sampled_recall"].is_number()),
                "{status}"
            );
            Ok(())
        })
        .await
    }

    /// Asserts that neither a get nor a search by its own vector shows any row of `keys`.
    pub async fn assert_absent(&self, keys: Range<Key>, token: &str) -> Result<()> {
        assert_eq!(
            self.get_rows(keys.clone(), token).await?,
            Vec::<Value>::new()
        );
        for key in keys.clone().step_by(keys.clone().count().div_ceil(20)) {
            for is_exact in [false, true] {
                let mut search = build_search(key, 10);
                search["exact"] = is_exact.into();
                let hits = list_hit_keys(&self.read_locally("/search", search, token).await?);
                assert!(
                    hits.len() == 10 && !hits.iter().any(|hit| keys.contains(hit)),
                    "{hits:?}"
                );
            }
        }
        Ok(())
    }
}

pub fn format_ids(keys: impl IntoIterator<Item = Key>) -> Value {
    keys.into_iter().map(format_id).collect()
}

pub fn build_upserts(rows: impl IntoIterator<Item = (Key, Version)>) -> Value {
    let upserts = rows.into_iter().map(|(key, version)| {
        json!({
            "id": format_id(key),
            "vector": generate_vector(version, DIMENSION),
            "attributes": generate_attributes(version),
        })
    });
    json!({"upserts": Value::from_iter(upserts)})
}

/// Returns the body of a search by the vector of `version`.
pub fn build_search(version: Version, k: usize) -> Value {
    json!({"vector": generate_vector(version, DIMENSION), "k": k})
}

/// Returns the kernel's status text for each thread of the process `pid`.
pub fn read_thread_statuses(pid: i32) -> Result<Vec<String>> {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
    // A thread can exit after it was listed.
    let statuses = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("status")));
    Ok(statuses.collect())
}

pub fn get_array<'body>(body: &'body Value, field: &str) -> &'body [Value] {
    body[field]
        .as_array()
        .unwrap_or_else(|| panic!("{field} is not an array in {body}"))
}

pub fn get_timestamp(body: &Value, field: &str) -> u64 {
    parse_timestamp(&body[field]).unwrap_or_else(|| panic!("{field} is not a timestamp in {body}"))
}

pub fn get_key(row: &Value) -> Key {
    row["id"]
        .as_str()
        .and_then(parse_id)
        .unwrap_or_else(|| panic!("unknown id in {row}"))
}

pub fn list_hit_keys(response: &Value) -> Vec<Key> {
    get_array(response, "hits").iter().map(get_key).collect()
}

pub fn collect_keys(rows: &[Value]) -> BTreeSet<Key> {
    rows.iter().map(get_key).collect()
}
