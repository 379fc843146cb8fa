//! Changes of the voters as the manual describes them, and disks that know only earlier voters.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use serde_json::json;
use tokio::time::sleep;

use super::Fault;
use super::inject::ELECTION_WAIT;
use super::runner::Runner;
use crate::wait::wait_until;

/// The cluster has between its initial number of voters and this many more.
const MAX_ADDED_VOTERS: usize = 4;
/// The smallest cluster in which a node may lose its data.
pub(super) const MIN_REDUNDANT_VOTERS: usize = 3;
/// Lets a refilling node apply what it has received, before it receives more.
const REFILL_STEP_INTERVAL: Duration = Duration::from_millis(25);

/// A copy of a data directory from before a membership change.
#[derive(Clone, Copy, Debug)]
pub(super) enum Image {
    /// From before the first change that the node saw as a voter.
    First,
    /// From before the latest change.
    Latest,
}

impl Runner {
    /// Adds a voter. A cluster of the maximum size loses the node at `index` first.
    pub(super) async fn grow_cluster(&mut self, index: usize) -> Result<()> {
        if self.cluster.replica_count == self.initial_replica_count + MAX_ADDED_VOTERS {
            self.remove_voter(index).await?;
        }
        self.add_voter().await
    }

    /// Removes the node at `index`, and then random voters down to a random size. A cluster of the
    /// initial size gets a voter first.
    pub(super) async fn shrink_cluster(&mut self, index: usize) -> Result<()> {
        if self.cluster.replica_count == self.initial_replica_count {
            self.add_voter().await?;
        }
        self.remove_voter(index).await?;
        while self.cluster.replica_count > self.initial_replica_count && self.rng.random() {
            let index = self.rng.random_range(0..self.cluster.replica_count);
            self.remove_voter(index).await?;
        }
        Ok(())
    }

    pub(super) async fn add_voter(&mut self) -> Result<()> {
        self.save_images().await?;
        let template_index = self.rng.random_range(0..self.cluster.replica_count);
        let node = self.cluster.start_spare_node(template_index)?;
        self.note_event(format!("adding {}", node.description.id));
        if self.cluster.replica_count == 1 {
            let seeds = [&self.cluster.nodes[0], &node].map(|node| node.endpoint.get_url());
            self.cluster.restart_with_seeds(0, seeds.join(",")).await?;
        }
        self.send_requests_to(&node).await;
        self.cluster.add_member(&node).await?;
        self.cluster.insert_log_node(node);
        self.finish_resizing().await
    }

    async fn remove_voter(&mut self, index: usize) -> Result<()> {
        self.save_images().await?;
        let id = &self.cluster.nodes[index].description.id;
        self.note_event(format!("removing {id}"));
        self.cluster.remove_member(index).await?;
        self.workload.wait_for_progress(20).await?;
        self.cluster.retire_log_node(index).await?;
        self.finish_resizing().await
    }

    async fn finish_resizing(&mut self) -> Result<()> {
        self.workload
            .set_endpoints(self.cluster.list_endpoints())
            .await;
        self.cluster.wait_until_healthy().await?;
        for index in 0..self.cluster.replica_count {
            self.cluster.update_seeds(index).await?;
        }
        self.workload.wait_for_progress(20).await
    }

    fn get_image_directory(&self, index: usize, image: Image) -> PathBuf {
        self.get_data_directory(index).with_extension(match image {
            Image::First => "before-first-change",
            Image::Latest => "before-latest-change",
        })
    }

    /// Copies the directory of each voter, if the schedule can restore such copies.
    pub(super) async fn save_images(&mut self) -> Result<()> {
        if !self.schedule.faults.contains(&Fault::EarlierMembership) {
            return Ok(());
        }
        for index in 0..self.cluster.replica_count {
            let [first, latest] =
                [Image::First, Image::Latest].map(|image| self.get_image_directory(index, image));
            self.save_copy(index, &latest)?;
            if !first.exists() {
                super::disk::copy_directory(&latest, &first)?;
            }
        }
        Ok(())
    }

    /// Reboots every node. The voters among `victims` get their `image`, or an empty directory if
    /// they have joined since, and run alone for a while.
    pub(super) async fn restore_images(&mut self, victims: &[usize], image: Image) -> Result<()> {
        let all_nodes = Vec::from_iter(0..self.cluster.nodes.len());
        self.cluster.reboot_nodes(&all_nodes).await?;
        for &index in victims {
            let source = Some(self.get_image_directory(index, image)).filter(|path| path.exists());
            self.note_event(format!("node {index} starts first, from {source:?}"));
            self.restore_directory(index, source.as_deref())?;
            self.cluster.nodes[index].restart()?;
        }
        // Rebooted nodes first wait this long for connections from unknown members.
        const PEER_DISCOVERY_PERIOD: Duration = Duration::from_secs(4);
        sleep(PEER_DISCOVERY_PERIOD + ELECTION_WAIT).await;
        Ok(())
    }

    /// Empties the directory of the node at `index`, and cuts the node off once it has applied the
    /// start of the log, whose membership may be an earlier one.
    pub(super) async fn interrupt_refill(&mut self, index: usize) -> Result<()> {
        self.cluster.kill_nodes(&[index]).await?;
        self.restore_directory(index, None)?;
        // The peers block the links until the node listens and can block them itself.
        self.cluster.isolate_nodes(&[index]).await?;
        self.cluster.nodes[index].restart()?;
        self.cluster.isolate_nodes(&[index]).await?;
        let mut peer_ids = Vec::new();
        for (peer_index, peer) in self.cluster.nodes.iter_mut().enumerate() {
            peer.inject_faults(json!({"blocked_outbound": []})).await?;
            if peer_index != index {
                peer.inject_faults(json!({"blocked_inbound": []})).await?;
                peer_ids.push(peer.description.id.clone());
            }
        }
        let node = &mut self.cluster.nodes[index];
        let status = wait_until("the refill to start", async || {
            node.inject_faults(json!({"blocked_inbound": []})).await?;
            node.inject_faults(json!({"blocked_inbound": peer_ids}))
                .await?;
            sleep(REFILL_STEP_INTERVAL).await;
            let status = node.endpoint.get_status().await?;
            let indexes = status["indexes"].as_array();
            ensure!(
                indexes.is_some_and(|indexes| !indexes.is_empty()),
                "the status is {status}"
            );
            Ok(status)
        });
        let cause = status.await?["recovery_cause"].take();
        self.cluster.isolate_nodes(&[index]).await?;
        self.note_event(format!("cut off with recovery_cause {cause}"));
        sleep(ELECTION_WAIT).await;
        Ok(())
    }
}
