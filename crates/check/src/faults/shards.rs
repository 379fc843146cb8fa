//! The faults that only a sharded cluster has: changes of its shard map.

use anyhow::Result;
use rand::Rng;
use serde_json::json;

use super::runner::Runner;

impl Runner {
    /// Asks for a layout with a random shard count and placement. The cluster must have a leader.
    pub(super) async fn start_resharding(&mut self) -> Result<()> {
        let nodes_per_replica = self.cluster.nodes.len() / self.cluster.replica_count - 1;
        let settings = json!({
            "shards": self.rng.random_range(1..=nodes_per_replica + 2),
            "placement": if self.rng.random_ratio(1, 3) { "hash" } else { "neighborhood" },
        });
        self.note_event(format!("resharding to {settings}"));
        self.cluster.start_resharding(settings).await
    }

    pub(super) async fn wait_until_settled(&mut self) -> Result<()> {
        let layout = &self.cluster.wait_until_settled().await?["active"];
        self.note_event(format!(
            "settled on {} shards; by neighborhood: {}",
            layout["shard_count"], layout["neighborhood_collections"]
        ));
        Ok(())
    }

    /// Adds an index node and removes a random one, which may have been killed before.
    pub(super) async fn exchange_index_node(&mut self) -> Result<()> {
        let index = self
            .rng
            .random_range(self.cluster.replica_count..self.cluster.nodes.len());
        let is_stopped = self.rng.random();
        self.note_event(format!(
            "replacing node {index}; stopped first: {is_stopped}"
        ));
        if is_stopped {
            self.cluster.nodes[index].kill().await?;
        }
        let successor = self.cluster.start_spare_index_node(index)?;
        self.send_requests_to(&successor).await;
        self.cluster.remove_index_node(index).await?;
        self.wait_until_settled().await?;
        self.finish_exchange(index, successor).await
    }
}
