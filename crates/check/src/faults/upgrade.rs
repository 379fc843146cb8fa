//! A rolling upgrade under load, with faults between its steps.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::Fault;
use super::runner::Runner;
use crate::cluster::LocalCluster;
use crate::wait::wait_until;

impl Runner {
    /// Restarts the nodes with `binary` in random order. A round with one of `faults` follows each
    /// restart, so the last one can coincide with the change of the cluster version.
    pub(super) async fn upgrade_nodes(&mut self, binary: &Path, faults: &[Fault]) -> Result<()> {
        let status = self.cluster.nodes[0].endpoint.get_status().await?;
        if status["build"].is_null() {
            (self.schedule.faults).retain(|fault| !fault.needs_cluster_version_2());
        }
        let mut indexes = Vec::from_iter(0..self.cluster.nodes.len());
        indexes.shuffle(&mut self.rng);
        for index in indexes {
            self.wait_for_recovery().await?;
            let is_killed = self.rng.random();
            self.note_event(format!("upgrading node {index}; killed: {is_killed}"));
            if is_killed {
                self.cluster.nodes[index].kill().await?;
            }
            self.cluster.restart_with_binary(index, binary).await?;
            if let Some(&fault) = self.schedule.faults.choose(&mut self.rng) {
                self.run_round(fault).await?;
            }
        }
        let version = self.cluster.wait_until_upgraded().await?;
        self.note_event(format!("the cluster is at version {version}"));
        self.schedule.faults = faults.to_vec();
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
