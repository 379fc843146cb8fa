//! Changes of the shard map of a local cluster, through the admin interface.

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::{LocalCluster, Node};
use crate::transport::Method;
use crate::wait::wait_until;

const SHARDS_PATH: &str = "/v1/cluster/shards";

impl LocalCluster {
    /// Returns whether the cluster has index nodes.
    pub fn is_sharded(&self) -> bool {
        self.nodes.len() > self.replica_count
    }

    /// Requests `settings` and a new layout. It does not wait for the layout.
    pub async fn start_resharding(&self, settings: Value) -> Result<()> {
        self.send_admin_request(Method::PUT, SHARDS_PATH, settings, None)
            .await?;
        let path = format!("{SHARDS_PATH}/rebalance");
        self.send_admin_request(Method::POST, &path, json!({}), None)
            .await
    }

    /// Waits until no running log node reports a change in progress, and returns the state of the shards.
    pub async fn wait_until_settled(&self) -> Result<Value> {
        wait_until("the shard map to settle", async || {
            let mut status = Value::Null;
            for node in self.nodes[..self.replica_count]
                .iter()
                .filter(|node| node.is_running())
            {
                status = node
                    .endpoint
                    .send_control(Method::GET, SHARDS_PATH, Value::Null)
                    .await?;
                ensure!(status["is_settled"] == true, "the shards are {status}");
            }
            Ok(status)
        })
        .await
    }

    /// Starts an index node with an unused number, in the replica of the index node at `index`.
    pub fn start_spare_index_node(&self, index: usize) -> Result<Node> {
        let numbers = self
            .nodes
            .iter()
            .filter_map(|node| node.description.id.strip_prefix('i')?.parse::<u32>().ok());
        let number = numbers.max().context("the cluster has no index node")? + 1;
        let port = self.find_spare_port(number)?;
        self.nodes[index].start_successor(number, port, &self.list_seed_urls())
    }

    /// Asks the cluster to move the shards off the index node at `index`, and to forget the node.
    pub async fn remove_index_node(&self, index: usize) -> Result<()> {
        let path = format!(
            "/v1/cluster/index-nodes/{}",
            self.nodes[index].description.id
        );
        self.send_admin_request(Method::DELETE, &path, Value::Null, Some(index))
            .await
    }
}
