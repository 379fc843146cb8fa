//! The kinds of fault, and how each is injected into a local cluster.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use rand::Rng;
use rand::seq::SliceRandom;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::disk::{self, FileDamage};
use super::membership::Image;
use super::runner::Runner;
use crate::cluster::Node;

/// Several election timeouts, in which nodes that must not elect a leader get the chance to.
pub(super) const ELECTION_WAIT: Duration = Duration::from_secs(4);

/// A kind of fault. Each lasts until the runner heals the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL
    Kill,
    /// SIGTERM
    Terminate,
    /// SIGSTOP
    Pause,
    /// The victims and the other nodes cannot reach each other
    Partition,
    /// The victims cannot send to the other nodes, or cannot hear them
    OneWayPartition,
    /// A random third of the directed links is blocked
    RandomPartition,
    /// Peer messages reach the victims late
    PeerDelay,
    /// Log entries reach the victims late
    LogDelay,
    /// The victims index slowly
    SlowIndexing,
    /// The victims' wall clocks jump by up to a minute
    ClockJump,
    /// The victims' wall clocks, and then all, jump by 3 minutes to a year and are corrected
    LargeClockJump,
    /// The victims cannot write to their disks
    DiskFull,
    /// The victims measure no free disk space
    DiskLimit,
    /// The victims are above their memory limit
    MemoryLimit,
    /// SIGKILL, and the data directory is emptied
    EmptyDirectory,
    /// SIGKILL, and the data directory is replaced by an older copy
    RollBackDirectory,
    /// SIGKILL, and a file loses its end
    TornFile,
    /// SIGKILL, and a bit of a file is inverted
    BitFlip,
    /// SIGKILL, and a file is removed
    MissingFile,
    /// SIGKILL for every node
    FullRestart,
    /// SIGKILL for a zone, which stays down while the other voters restart
    RestartWithZoneDown,
    /// A reboot of the victims or of every node, and unsynced writes are lost (Linux only)
    PowerLoss,
    /// Voters lose acknowledged writes and then meet only nodes that never had them
    StaleQuorum,
    /// A new replica is added and a victim removed, in either order or in one step
    MembershipChange,
    /// The rows are divided among another number of shards, or by another placement
    Reshard,
    /// An index node is added and another removed
    IndexNodeChange,
    /// The victims get large upserts, updates and deletes by filter for another collection
    HeavyWrites,
    /// The victims get 32 costly reads at once for another collection, half of them abandoned
    HeavyReads,
    /// The victims get connections that never complete a request
    SilentSockets,
    /// SIGKILL, and the flush record is removed
    Reboot,
    /// A replica is added
    Grow,
    /// A victim and at times further replicas are removed
    Shrink,
    /// Every node reboots, and the victims start first, with disks from before a membership change
    EarlierMembership,
    /// A victim's data directory is emptied, and the node is cut off early in its catch-up
    InterruptedRefill,
    /// A victim with an outdated or empty directory is killed, paused or cut off in its state transfer
    InterruptedTransfer,
    /// The victims' flushes of the log do not end
    DiskStall,
    /// Every node reboots, and the others run `proceed-without` for the victims, which then return
    ProceedWithout,
    /// A row of a victim changes such that no CRC shows it, while the nodes that could outvote it are down
    ChecksumDispute,
    /// Some voters reboot, and then all, with old or empty disks on a minority, while others stay down
    RebootWithVotersDown,
    /// A voter stays down until a standby has replaced it, and returns with its own, an old or an empty disk
    LostVoter,
}

impl Fault {
    /// Returns whether the fault takes synced data out of the cluster, which is allowed only on a
    /// minority.
    pub(crate) fn loses_data(self) -> bool {
        use Fault::*;
        matches!(
            self,
            EmptyDirectory
                | RollBackDirectory
                | TornFile
                | BitFlip
                | MissingFile
                | StaleQuorum
                | MembershipChange
                | EarlierMembership
                | InterruptedRefill
                | InterruptedTransfer
                | ProceedWithout
                | ChecksumDispute
                | RebootWithVotersDown
                | LostVoter
        )
    }

    /// Returns whether the fault can run in a cluster with `standby_count` standbys. Some faults assume
    /// that every log node votes, and that only they change the voters.
    pub fn allows_standby_count(self, standby_count: usize) -> bool {
        use Fault::*;
        match self {
            LostVoter => standby_count > 0,
            RestartWithZoneDown | StaleQuorum | MembershipChange | Grow | Shrink
            | EarlierMembership | InterruptedRefill | InterruptedTransfer | ProceedWithout
            | ChecksumDispute | RebootWithVotersDown => standby_count == 0,
            _ => true,
        }
    }

    /// Returns whether the fault changes the number of replicas, which needs an unsharded cluster.
    pub(crate) fn resizes_cluster(self) -> bool {
        matches!(self, Fault::Grow | Fault::Shrink)
    }

    /// Returns whether the first victim must be a log node.
    pub(super) fn needs_log_victim(self) -> bool {
        matches!(
            self,
            Fault::MembershipChange
                | Fault::InterruptedTransfer
                | Fault::ProceedWithout
                | Fault::ChecksumDispute
        ) || self.revives_membership()
    }

    /// Returns whether the fault gives a node a log that ends in an earlier membership.
    pub(super) fn revives_membership(self) -> bool {
        matches!(self, Fault::EarlierMembership | Fault::InterruptedRefill)
    }

    /// Returns whether the fault is a change of the shard map, which needs a sharded cluster.
    pub(crate) fn changes_shard_map(self) -> bool {
        matches!(self, Fault::Reshard | Fault::IndexNodeChange)
    }

    /// Returns whether the fault can start only while every node is healthy.
    pub(super) fn needs_healthy_cluster(self) -> bool {
        // A disk that was damaged counts toward the minority until its node has recovered.
        self.loses_data()
            || self.changes_shard_map()
            || self.resizes_cluster()
            || matches!(self, Fault::LargeClockJump | Fault::RestartWithZoneDown)
    }

    /// Returns whether the cluster must keep working if the only victims are a minority.
    pub(super) fn spares_majority(self) -> bool {
        use Fault::*;
        !matches!(
            self,
            RandomPartition | FullRestart | PowerLoss | StaleQuorum | EarlierMembership
        )
    }
}

impl Runner {
    /// Injects `fault` into the nodes at `victims`.
    pub(super) async fn inject_fault(&mut self, fault: Fault, victims: &[usize]) -> Result<()> {
        let node_count = self.cluster.nodes.len();
        let all_nodes = Vec::from_iter(0..node_count);
        let delay_ms = 1u32 << self.rng.random_range(3..12);
        match fault {
            Fault::Kill => self.cluster.kill_nodes(victims).await,
            Fault::HeavyWrites => self.start_heavy_writes(victims),
            Fault::HeavyReads => self.start_heavy_reads(victims),
            Fault::SilentSockets => {
                self.open_silent_sockets(victims);
                Ok(())
            }
            Fault::FullRestart => self.cluster.kill_nodes(&all_nodes).await,
            Fault::Terminate => {
                for &index in victims {
                    self.cluster.nodes[index].terminate().await?;
                }
                Ok(())
            }
            Fault::Pause => {
                victims
                    .iter()
                    .for_each(|&index| self.cluster.nodes[index].pause());
                Ok(())
            }
            Fault::Partition => self.cluster.isolate_nodes(victims).await,
            Fault::OneWayPartition => {
                let is_outbound: bool = self.rng.random();
                self.note_event(format!("outbound: {is_outbound}"));
                let is_blocked = |source, destination| {
                    victims.contains(&source) == is_outbound
                        && victims.contains(&destination) != is_outbound
                };
                self.cluster.block_links(is_blocked).await
            }
            Fault::RandomPartition => {
                let links =
                    Vec::from_iter((0..node_count.pow(2)).map(|_| self.rng.random_ratio(1, 3)));
                self.cluster
                    .block_links(|source, destination| links[source * node_count + destination])
                    .await
            }
            Fault::PeerDelay => {
                self.set_faults(victims, json!({"peer_delay_ms": delay_ms}))
                    .await
            }
            Fault::LogDelay => {
                self.set_faults(victims, json!({"log_delay_ms": delay_ms}))
                    .await
            }
            Fault::SlowIndexing => {
                self.set_faults(victims, json!({"index_delay_ms": delay_ms}))
                    .await
            }
            Fault::ClockJump => {
                let offset_ms = self.rng.random_range(-60_000..=60_000);
                self.set_faults(victims, json!({"clock_offset_ms": offset_ms}))
                    .await
            }
            Fault::LargeClockJump => self.jump_and_correct_clocks(victims).await,
            Fault::RestartWithZoneDown => self.restart_with_zone_down().await,
            Fault::RebootWithVotersDown => self.reboot_with_voters_down().await,
            Fault::LostVoter => self.lose_voter(victims[0]).await,
            Fault::DiskFull => {
                self.set_faults(victims, json!({"is_disk_full": true}))
                    .await
            }
            Fault::DiskStall => {
                self.set_faults(victims, json!({"is_disk_stalled": true}))
                    .await
            }
            Fault::ProceedWithout => self.proceed_without(victims).await,
            Fault::ChecksumDispute => self.create_and_end_dispute(victims[0]).await,
            Fault::DiskLimit => {
                self.set_faults(victims, json!({"available_disk_bytes": 0}))
                    .await
            }
            Fault::MemoryLimit => {
                self.set_faults(victims, json!({"memory_limit_bytes": 1}))
                    .await
            }
            Fault::EmptyDirectory | Fault::RollBackDirectory => {
                self.replace_directories(victims, fault == Fault::RollBackDirectory)
                    .await
            }
            Fault::TornFile => self.damage_files(victims, FileDamage::Truncate).await,
            Fault::BitFlip => self.damage_files(victims, FileDamage::FlipBit).await,
            Fault::MissingFile => self.damage_files(victims, FileDamage::Remove).await,
            Fault::PowerLoss => {
                let is_total = self.rng.random_bool(0.7);
                let victims = if is_total { &all_nodes } else { victims };
                self.drop_unsynced_writes(victims).await?;
                self.cluster.reboot_nodes(victims).await
            }
            Fault::Reboot => self.cluster.reboot_nodes(victims).await,
            Fault::Grow => self.grow_cluster(victims[0]).await,
            Fault::Shrink => self.shrink_cluster(victims[0]).await,
            Fault::EarlierMembership => {
                let is_first = self.targets_earliest_members(fault) || self.rng.random();
                let image = if is_first {
                    Image::First
                } else {
                    Image::Latest
                };
                self.restore_images(victims, image).await
            }
            Fault::InterruptedRefill => self.interrupt_refill(victims[0]).await,
            Fault::InterruptedTransfer => self.interrupt_transfer(victims[0]).await,
            Fault::StaleQuorum => self.form_stale_quorum().await,
            Fault::MembershipChange => self.exchange_member(victims[0]).await,
            Fault::Reshard => {
                self.start_resharding().await?;
                self.wait_until_settled().await
            }
            Fault::IndexNodeChange => self.exchange_index_node().await,
        }
    }

    pub(super) async fn set_faults(&mut self, victims: &[usize], faults: Value) -> Result<()> {
        self.note_event(faults.to_string());
        for &index in victims {
            self.cluster.nodes[index]
                .inject_faults(faults.clone())
                .await?;
        }
        Ok(())
    }

    pub(super) fn get_data_directory(&self, index: usize) -> PathBuf {
        self.cluster.nodes[index].description.data_dir.clone()
    }

    fn get_copy_directory(&self, index: usize) -> PathBuf {
        self.get_data_directory(index).with_extension("older")
    }

    /// Copies the directories of `victims` while they are paused, for a later rollback.
    pub(super) fn save_copies(&mut self, victims: &[usize]) -> Result<()> {
        for &index in victims {
            self.save_copy(index, &self.get_copy_directory(index))?;
        }
        Ok(())
    }

    pub(super) fn save_copy(&mut self, index: usize, destination: &Path) -> Result<()> {
        self.cluster.nodes[index].pause();
        disk::copy_directory(&self.get_data_directory(index), destination)?;
        self.cluster.nodes[index].resume();
        Ok(())
    }

    /// Kills `victims` and empties their directories, or restores copies taken earlier in the run.
    async fn replace_directories(&mut self, victims: &[usize], is_rollback: bool) -> Result<()> {
        let lacks_copy = victims
            .iter()
            .any(|&index| !self.get_copy_directory(index).exists());
        if is_rollback && (lacks_copy || self.rng.random()) {
            self.save_copies(victims)?;
            self.workload.wait_for_progress(20).await?;
        }
        self.restore_directories(victims, is_rollback).await
    }

    pub(super) async fn restore_directories(
        &mut self,
        victims: &[usize],
        is_rollback: bool,
    ) -> Result<()> {
        self.cluster.kill_nodes(victims).await?;
        for &index in victims {
            let source = is_rollback.then(|| self.get_copy_directory(index));
            self.restore_directory(index, source.as_deref())?;
        }
        Ok(())
    }

    /// Makes the directory of the stopped node at `index` a copy of `source`, or empties it.
    pub(super) fn restore_directory(&self, index: usize, source: Option<&Path>) -> Result<()> {
        let directory = self.get_data_directory(index);
        match source {
            Some(source) => disk::copy_directory(source, &directory)?,
            None => disk::empty_directory(&directory)?,
        }
        self.mark_durable(index)
    }

    async fn damage_files(&mut self, victims: &[usize], damage: FileDamage) -> Result<()> {
        self.cluster.kill_nodes(victims).await?;
        for &index in victims {
            let description =
                disk::damage_file(&self.get_data_directory(index), damage, &mut self.rng)?;
            self.note_event(description);
            self.mark_durable(index)?;
        }
        Ok(())
    }

    pub(super) fn mark_durable(&self, index: usize) -> Result<()> {
        match &self.power_loss {
            Some(simulator) => simulator.mark_durable(&self.get_data_directory(index)),
            None => Ok(()),
        }
    }

    /// Kills `victims` and undoes their unsynced writes. Their flush records remain.
    pub(super) async fn drop_unsynced_writes(&mut self, victims: &[usize]) -> Result<()> {
        self.cluster.kill_nodes(victims).await?;
        let simulator = self
            .power_loss
            .as_ref()
            .context("the power-loss library is not loaded")?;
        // One node that keeps a write saves it for all, so most power losses keep nothing anywhere.
        let is_partial = self.rng.random_bool(0.25);
        let mut undone_count = 0;
        for &index in victims {
            let directory = self.get_data_directory(index);
            undone_count +=
                simulator.drop_unsynced_writes(&directory, is_partial, &mut self.rng)?;
        }
        self.note_event(format!(
            "nodes {victims:?} lost {undone_count} unsynced writes"
        ));
        Ok(())
    }

    async fn exchange_member(&mut self, index: usize) -> Result<()> {
        self.save_images().await?;
        let mut method = self.rng.random_range(0..3);
        let is_stopped = self.rng.random();
        // Growth to an odd size is refused unless the earliest member reports its seeds.
        if method == 1
            && is_stopped
            && self.cluster.replica_count.is_multiple_of(2)
            && self.cluster.list_indexes_by_age()[0] == index
        {
            method = 2;
        }
        let name = ["replace", "add, then remove", "remove, then add"][method];
        self.note_event(format!("{name}; stopped first: {is_stopped}"));
        if is_stopped {
            self.cluster.nodes[index].kill().await?;
        }
        let successor = self.cluster.start_spare_node(index)?;
        self.send_requests_to(&successor).await;
        match method {
            0 => self.cluster.replace_member(index, &successor).await?,
            1 => {
                self.cluster.add_member(&successor).await?;
                self.cluster.remove_member(index).await?;
            }
            _ => {
                self.cluster.remove_member(index).await?;
                self.cluster.add_member(&successor).await?;
            }
        }
        self.finish_exchange(index, successor).await?;
        // The manual's last step. The next change needs it on one of these, and the others keep stale seeds.
        for index in self.cluster.list_indexes_by_age().into_iter().take(2) {
            self.cluster.update_seeds(index).await?;
        }
        Ok(())
    }

    /// A new node takes requests while it joins, and the old one after it has left.
    pub(super) async fn send_requests_to(&self, successor: &Node) {
        let mut endpoints = self.cluster.list_endpoints();
        endpoints.push(successor.endpoint.clone());
        self.workload.set_endpoints(endpoints).await;
    }

    pub(super) async fn finish_exchange(&mut self, index: usize, successor: Node) -> Result<()> {
        self.workload.wait_for_progress(50).await?;
        self.cluster.nodes[index].kill().await?;
        self.cluster.check_logs()?;
        self.cluster.replace_node(index, successor)?;
        self.cluster.wait_until_healthy().await?;
        self.workload
            .set_endpoints(self.cluster.list_endpoints())
            .await;
        Ok(())
    }

    /// Builds the case that the rejoin rule exists for.
    ///
    /// A bare quorum commits writes while the other nodes are cut off. Then a minority of that
    /// quorum loses those writes from its disks, the rest of it is cut off, and the nodes without
    /// the writes can reach each other. They are a quorum by count, and must not elect a leader.
    async fn form_stale_quorum(&mut self) -> Result<()> {
        let leader = self.cluster.wait_for_leader().await?;
        let node_count = self.cluster.replica_count;
        let minority_size = (node_count - 1) / 2;
        let mut followers = Vec::from_iter((0..node_count).filter(|&index| index != leader));
        followers.shuffle(&mut self.rng);
        let (lagging, others) = followers.split_at(minority_size);
        let damaged = &others[..minority_size];
        let is_rollback = self.rng.random();
        self.note_event(format!(
            "lagging {lagging:?}, damaged {damaged:?}, rollback: {is_rollback}"
        ));

        // Killing the lagging nodes would make them recovering voters, which hides a missing rule.
        self.cluster.isolate_nodes(lagging).await?;
        if is_rollback {
            self.save_copies(damaged)?;
        }
        self.workload.wait_for_progress(50).await?;
        let intact = Vec::from_iter(
            (0..node_count).filter(|index| !lagging.contains(index) && !damaged.contains(index)),
        );
        // SIGKILL also discards the entries that these nodes have queued for the lagging ones.
        self.cluster.kill_nodes(&intact).await?;
        self.restore_directories(damaged, is_rollback).await?;
        self.cluster.isolate_nodes(&[]).await?;
        damaged
            .iter()
            .try_for_each(|&index| self.cluster.nodes[index].restart())?;
        sleep(ELECTION_WAIT).await;
        Ok(())
    }
}
