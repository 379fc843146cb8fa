//! Faults during a state transfer.

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use rand::Rng;
use serde_json::json;
use tokio::time::sleep;

use super::runner::Runner;
use crate::transport::Method;
use crate::wait::{PROGRESS_TIMEOUT, wait_until};

/// Delays each response of the source, so that a small transfer lasts long enough to be interrupted.
const RESPONSE_DELAY_MS: u64 = 200;

impl Runner {
    /// Makes the node at `index` start a state transfer, and then kills, pauses or isolates it
    /// while it fetches or applies the rows.
    pub(super) async fn interrupt_transfer(&mut self, index: usize) -> Result<()> {
        self.cluster.kill_nodes(&[index]).await?;
        if self.rng.random() {
            self.restore_directory(index, None)?;
        }
        self.workload.wait_for_progress(20).await?;
        // The purge fails for the stopped node, and removes the log of the others.
        let peer = &self.cluster.nodes[(index + 1) % self.cluster.replica_count].endpoint;
        peer.send_json(
            Method::POST,
            "/v1/cluster/purge",
            json!({}),
            PROGRESS_TIMEOUT,
        )
        .await
        .map_err(|failure| anyhow!("the purge got no response: {failure:?}"))?;
        self.cluster.isolate_nodes(&[index]).await?;
        self.cluster.nodes[index].restart()?;
        self.set_faults(&[index], json!({"log_delay_ms": RESPONSE_DELAY_MS}))
            .await?;
        self.cluster.isolate_nodes(&[]).await?;
        let endpoint = &self.cluster.nodes[index].endpoint;
        let progress = wait_until("the state transfer", async || {
            let mut status = endpoint.get_status().await?;
            ensure!(
                status["catch_up"]["phase"] == "transfer" || status["is_voter"] == true,
                "the status is {status}"
            );
            Ok(status["catch_up"].take())
        })
        .await?;
        if self.rng.random() {
            let is_applying =
                wait_for_application(&self.cluster.nodes[index].description.data_dir).await;
            self.note_event(format!(
                "interrupting after the download; is_applying: {is_applying}"
            ));
        } else {
            let delay_ms = self.rng.random_range(0..6 * RESPONSE_DELAY_MS);
            sleep(Duration::from_millis(delay_ms)).await;
            self.note_event(format!(
                "interrupting {delay_ms} ms after progress {progress}"
            ));
        }
        match self.rng.random_range(0..4) {
            0 => self.cluster.nodes[index].pause(),
            1 => self.cluster.isolate_nodes(&[index]).await?,
            2 if self.power_loss.is_some() => self.drop_unsynced_writes(&[index]).await?,
            _ => self.cluster.kill_nodes(&[index]).await?,
        }
        Ok(())
    }
}

/// Waits until the node in `data_directory` has a checkpoint of incomplete rows, after which it removes
/// files from its complete download. Returns false if the download ends first.
async fn wait_for_application(data_directory: &Path) -> bool {
    let download = data_directory.join("log/download");
    let (deadline, mut complete_file_count) = (Instant::now() + PROGRESS_TIMEOUT, 0);
    while Instant::now() < deadline {
        let is_complete = download.join("plan").exists();
        match fs::read_dir(&download).map(Iterator::count) {
            Err(_) => break,
            Ok(file_count) if file_count < complete_file_count => return true,
            Ok(file_count) if is_complete => complete_file_count = file_count,
            Ok(_) => {}
        }
        sleep(Duration::from_millis(1)).await;
    }
    false
}
