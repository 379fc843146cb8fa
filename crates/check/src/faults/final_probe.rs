//! Checks that each node of the healed cluster works. The workload is satisfied if any node does.

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use serde_json::{Value, json};

use super::runner::Runner;
use crate::transport::{Endpoint, Method, Reply};
use crate::wait::{PROGRESS_TIMEOUT, wait_until};

const COLLECTION_PATH: &str = "/v1/collections/final-probe";
const TEXT_BYTES: usize = 60_000;
const LARGE_ROW_COUNT: usize = 4;
/// Together, these writes exceed what a node keeps in flight.
const EXPIRING_WRITE_COUNT: usize = 120;

impl Runner {
    /// Requires a small write, a large write and a search through every node.
    pub(super) async fn probe_every_node(&self) -> Result<()> {
        let leader = &self.cluster.nodes[self.cluster.wait_for_leader().await?].endpoint;
        let settings = json!({"dimension": 1, "metric": "l2"});
        send_until_success(leader, Method::PUT, "", settings).await?;
        for _ in 0..EXPIRING_WRITE_COUNT {
            let (path, write) = (format!("{COLLECTION_PATH}/write"), build_write(1, 0));
            // Whatever becomes of a write that times out, it must leave no capacity reserved.
            let _ = leader
                .send_json(Method::POST, &path, write, PROGRESS_TIMEOUT)
                .await;
        }
        let probes = self
            .cluster
            .nodes
            .iter()
            .map(|node| probe_node(&node.endpoint));
        try_join_all(probes).await.map(drop)
    }
}

async fn probe_node(endpoint: &Endpoint) -> Result<()> {
    for row_count in [1, LARGE_ROW_COUNT] {
        let write = build_write(row_count, 5000);
        let response = send_until_success(endpoint, Method::POST, "/write", write).await?;
        let search = json!({"vector": [0], "k": 1, "token": response["token"]});
        let response = send_until_success(endpoint, Method::POST, "/search", search).await?;
        let url = endpoint.get_url();
        ensure!(
            response["hits"][0]["id"] == "0",
            "the search on {url} got {response}"
        );
    }
    Ok(())
}

fn build_write(row_count: usize, timeout_ms: u32) -> Value {
    let attributes = json!({"text": "x".repeat(TEXT_BYTES)});
    let build_row = |index: usize| json!({"id": index.to_string(), "vector": [index], "attributes": attributes});
    json!({"upserts": Value::from_iter((0..row_count).map(build_row)), "timeout_ms": timeout_ms})
}

async fn send_until_success(
    endpoint: &Endpoint,
    method: Method,
    suffix: &str,
    body: Value,
) -> Result<Value> {
    let path = format!("{COLLECTION_PATH}{suffix}");
    wait_until(
        &format!("{method} {}{path}", endpoint.get_url()),
        async || match endpoint
            .send_json(method.clone(), &path, body.clone(), PROGRESS_TIMEOUT)
            .await
        {
            Ok(Reply::Success(response)) => Ok(response),
            reply => bail!("{reply:?}"),
        },
    )
    .await
}
