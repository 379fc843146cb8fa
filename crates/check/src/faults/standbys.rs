//! The loss of a voter in a cluster with standbys.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use rand::Rng;

use super::runner::Runner;
use crate::wait::wait_until;

impl Runner {
    /// Returns the ids of the standbys that the node at `index` lists.
    async fn fetch_standby_ids(&self, index: usize) -> Result<BTreeSet<String>> {
        let status = self.cluster.nodes[index].endpoint.get_status().await?;
        let members = status["members"].as_array().into_iter().flatten();
        let standbys = members.filter(|member| member["is_learner"] == true);
        Ok(standbys
            .filter_map(|member| Some(member["node_id"].as_str()?.to_owned()))
            .collect())
    }

    /// Reboots a voter that has a standby in its zone, `preferred_index` if possible, and waits for its
    /// replacement. The voter then has its own disk, an older one or an empty one.
    pub(super) async fn lose_voter(&mut self, preferred_index: usize) -> Result<()> {
        let node_count = self.cluster.replica_count;
        let index = wait_until("a voter with a standby in its zone", async || {
            let standby_ids = self.fetch_standby_ids(preferred_index).await?;
            let nodes = Vec::from_iter(self.cluster.nodes.iter().map(|node| &node.description));
            let standbys = nodes.iter().filter(|node| standby_ids.contains(&node.id));
            let standby_zones = BTreeSet::from_iter(standbys.map(|node| &node.zone));
            let mut indexes = (preferred_index..).take(node_count).map(|i| i % node_count);
            let index = indexes.find(|&i| {
                !standby_ids.contains(&nodes[i].id) && standby_zones.contains(&nodes[i].zone)
            });
            index.with_context(|| format!("the standbys are {standby_ids:?}"))
        })
        .await?;
        self.save_copies(&[index])?;
        self.workload.wait_for_progress(20).await?;
        self.cluster.reboot_nodes(&[index]).await?;
        let id = self.cluster.nodes[index].description.id.clone();
        wait_until("the replacement", async || {
            let standby_ids = self.fetch_standby_ids((index + 1) % node_count).await?;
            ensure!(
                standby_ids.contains(&id),
                "the standbys are {standby_ids:?}"
            );
            Ok(())
        })
        .await?;
        let disk = ["own", "older", "empty"][self.rng.random_range(0..3)];
        self.note_event(format!("{id} is replaced, and gets its {disk} disk"));
        match disk {
            "own" => Ok(()),
            _ => self.restore_directories(&[index], disk == "older").await,
        }
    }
}
