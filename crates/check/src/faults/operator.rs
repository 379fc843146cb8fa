//! Faults that need an operator, and the steps that the manual gives that operator.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::SliceRandom;
use serde_json::json;

use super::disk::list_files;
use super::runner::Runner;
use crate::transport::{Method, add_request_id};
use crate::wait::wait_until;

const CANARY_PATH: &str = "/v1/collections/fault-canary";
/// XOR with the generator polynomial changes no CRC-32 that covers these bytes.
const CRC32_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xDB, 0x01];

impl Runner {
    /// Recovers from a reboot of all nodes without the log nodes among `victims`. The other disks
    /// are current, so every acknowledged write and every token must survive.
    pub(super) async fn proceed_without(&mut self, victims: &[usize]) -> Result<()> {
        let voters = Vec::from_iter(0..self.cluster.replica_count);
        let (missing, others): (Vec<usize>, Vec<usize>) =
            voters.iter().partition(|index| victims.contains(index));
        self.cluster.reboot_nodes(&voters).await?;
        others
            .iter()
            .try_for_each(|&index| self.cluster.nodes[index].restart())?;
        let nodes = &self.cluster.nodes;
        let node_ids = Vec::from_iter(missing.iter().map(|&index| &nodes[index].description.id));
        let (endpoint, body) = (&nodes[others[0]].endpoint, json!({"node_ids": node_ids}));
        wait_until("a leader after proceed-without", async || {
            let path = "/v1/cluster/proceed-without";
            let result = endpoint
                .send_control(Method::POST, path, body.clone())
                .await;
            // An attempt whose response was lost makes the next ones fail.
            match self.cluster.find_leader().await {
                Some(_) => Ok(()),
                None => result.map(drop),
            }
        })
        .await?;
        let progress = self.workload.wait_for_progress(30).await;
        progress.context("the cluster does not serve after proceed-without")?;
        for index in missing {
            self.cluster.nodes[index].restart()?;
            let is_forked = wait_until("the member to rejoin or stop", async || {
                let status = self.cluster.nodes[index].endpoint.get_status().await?;
                let is_forked = status["recovery_cause"]
                    .to_string()
                    .contains("move the directory away");
                ensure!(
                    is_forked || status["is_voter"] == true,
                    "the status is {status}"
                );
                Ok(is_forked)
            })
            .await?;
            self.note_event(format!("node {index} returns; is_forked: {is_forked}"));
            if is_forked {
                self.cluster.kill_nodes(&[index]).await?;
                self.restore_directory(index, None)?;
                self.cluster.nodes[index].restart()?;
            }
        }
        Ok(())
    }

    /// Damages a row of `victim` while only a bare quorum runs. That must report the difference and
    /// keep serving. At the end every replica must have the intact row.
    pub(super) async fn create_and_end_dispute(&mut self, victim: usize) -> Result<()> {
        self.cluster.check_logs()?;
        let vector = Vec::from_iter((0..4).map(|_| self.rng.random_range(1.0..2.0f32)));
        let settings = json!({"dimension": vector.len(), "metric": "l2"});
        self.cluster
            .send_admin_request(Method::PUT, CANARY_PATH, settings, None)
            .await?;
        self.write_canary(&vector).await?;
        self.wait_for_canary(&vector).await?;

        let mut others =
            Vec::from_iter((0..self.cluster.replica_count).filter(|&index| index != victim));
        others.shuffle(&mut self.rng);
        let (intact, stopped) = others.split_at(self.cluster.replica_count / 2);
        self.cluster.kill_nodes(stopped).await?;
        self.cluster.kill_nodes(&[victim]).await?;
        let directory = self.get_data_directory(victim);
        damage_vector(&directory, &vector)?;
        // It would delay this rebuild by an hour after an earlier one.
        fs::remove_file(directory.join("LAST_REBUILD")).ok();
        self.mark_durable(victim)?;
        self.cluster.nodes[victim].restart()?;
        wait_until("the dispute", async || {
            let status = self.cluster.nodes[intact[0]].endpoint.get_status().await?;
            ensure!(
                status["checksum"]["state"] == "disputed",
                "the status is {status}"
            );
            Ok(())
        })
        .await?;
        let progress = self.workload.wait_for_progress(20).await;
        progress.context("the cluster does not serve during a dispute")?;

        let is_emptied = self.rng.random();
        self.note_event(format!("{intact:?} dispute; is_emptied: {is_emptied}"));
        if is_emptied {
            self.cluster.kill_nodes(&[victim]).await?;
            self.restore_directory(victim, None)?;
        } else {
            self.write_canary(&vector).await?;
        }
        self.cluster.heal().await?;
        self.wait_for_canary(&vector).await?;
        if !is_emptied {
            // The victim's log still has the damaged entry, and would give it to other nodes.
            self.cluster
                .send_admin_request(Method::POST, "/v1/cluster/purge", json!({}), None)
                .await?;
        }
        self.cluster
            .nodes
            .iter_mut()
            .for_each(|node| node.accept_logged_mismatches());
        Ok(())
    }

    async fn write_canary(&self, vector: &[f32]) -> Result<()> {
        let mut body = json!({"upserts": [{"id": "canary", "vector": vector}]});
        let path = format!("{CANARY_PATH}/write");
        add_request_id(&Method::POST, &path, &mut body);
        self.cluster
            .send_admin_request(Method::POST, &path, body, None)
            .await
    }

    /// Waits until every log node is consistent, and has `vector` in its own rows.
    async fn wait_for_canary(&self, vector: &[f32]) -> Result<()> {
        let request = json!({"ids": ["canary"], "consistency": "strong", "on_lag": "wait"});
        let path = format!("{CANARY_PATH}/get");
        wait_until("the intact row on every replica", async || {
            for node in &self.cluster.nodes[..self.cluster.replica_count] {
                let mut response = node
                    .endpoint
                    .send_control(Method::POST, &path, request.clone())
                    .await?;
                let stored: Vec<f32> =
                    serde_json::from_value(response["rows"][0]["vector"].take())?;
                let status = node.endpoint.get_status().await?;
                ensure!(
                    stored == vector && status["checksum"]["state"] == "consistent",
                    "the vector is {stored:?}, not {vector:?}, or the status is {status}"
                );
            }
            Ok(())
        })
        .await
    }
}

/// Changes `vector` wherever the log and the checkpoint in `directory` have it.
fn damage_vector(directory: &Path, vector: &[f32]) -> Result<()> {
    let pattern = Vec::from_iter(vector.iter().flat_map(|value| value.to_le_bytes()));
    for path in list_files(directory)? {
        let mut content = fs::read(&path)?;
        let windows = content.windows(pattern.len()).enumerate();
        let offsets = Vec::from_iter(
            windows
                .filter(|(_, bytes)| *bytes == pattern)
                .map(|(offset, _)| offset),
        );
        for &offset in &offsets {
            // The exponents stay finite.
            for (byte, mask) in content[offset + 2..].iter_mut().zip(CRC32_POLYNOMIAL) {
                *byte ^= mask;
            }
        }
        if !offsets.is_empty() {
            fs::write(path, content)?;
        }
    }
    Ok(())
}
