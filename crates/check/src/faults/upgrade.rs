//! A rolling upgrade under load, with faults between its steps.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::runner::Runner;
use crate::cluster::{LocalCluster, Node};
use crate::wait::wait_until;

impl Runner {
    /// Restarts the nodes with `binary` in random order. A round with a scheduled fault follows each
    /// restart, so the last one can coincide with the change of the cluster version. Each fault
    /// that has not occurred by then gets a round before the last restart.
    pub(super) async fn upgrade_nodes(&mut self, binary: &Path) -> Result<()> {
        let is_outdated = |node: &Node| Path::new(&node.description.command[0]) != binary;
        // A round can add a node with the old binary, or remove one and so change the indexes.
        while self.cluster.nodes.iter().any(is_outdated) {
            let mut indexes = Vec::from_iter(0..self.cluster.nodes.len());
            indexes.shuffle(&mut self.rng);
            for index in indexes {
                if self
                    .cluster
                    .nodes
                    .iter()
                    .filter(|node| is_outdated(node))
                    .count()
                    == 1
                {
                    self.run_remaining_faults().await?;
                }
                if self.cluster.nodes.get(index).is_some_and(is_outdated) {
                    self.upgrade_node(index, binary).await?;
                }
            }
        }
        let version = self.cluster.wait_until_upgraded().await?;
        self.note_event(format!("the cluster is at version {version}"));
        Ok(())
    }

    async fn upgrade_node(&mut self, index: usize, binary: &Path) -> Result<()> {
        self.wait_for_recovery().await?;
        let is_killed = self.rng.random();
        self.note_event(format!("upgrading node {index}; killed: {is_killed}"));
        if is_killed {
            self.cluster.nodes[index].kill().await?;
        }
        self.cluster.restart_with_binary(index, binary).await?;
        match self.schedule.faults.choose(&mut self.rng) {
            Some(&fault) => self.run_round(fault).await,
            None => Ok(()),
        }
    }

    async fn run_remaining_faults(&mut self) -> Result<()> {
        for fault in self.schedule.faults.clone() {
            if !self.fault_counts.contains_key(&fault) {
                self.run_round(fault).await?;
            }
        }
        Ok(())
    }
}

impl LocalCluster {
    /// Terminates the node at `index` unless it is stopped, and starts it with `binary`.
    pub async fn restart_with_binary(&mut self, index: usize, binary: &Path) -> Result<()> {
        let node = &mut self.nodes[index];
        node.terminate().await?;
        node.description.command[0] = binary.display().to_string();
        node.restart()
    }

    /// Waits until every running node uses the highest cluster version of its build, and returns it.
    pub async fn wait_until_upgraded(&self) -> Result<u64> {
        wait_until("the cluster version to rise", async || {
            let mut version = 0;
            for node in self.nodes.iter().filter(|node| node.is_running()) {
                let status = node.endpoint.get_status().await?;
                version = status["cluster_version"].as_u64().unwrap_or(1);
                ensure!(
                    status["build"]["max_cluster_version"] == version,
                    "the status is {status}"
                );
            }
            Ok(version)
        })
        .await
    }
}
