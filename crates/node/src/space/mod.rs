//! Watches a log node's memory and disk: raises the space alarm, and frees what it can.
//!
//! While the running replicas without an alarm are no majority, the writes that grow the data are
//! refused. A replica with an alarm hands over leadership, and takes no more rows once the resource
//! is exhausted. Below twice the required disk space, a node gives up its retained log and compacts
//! its rows fully.
//!
//! See `journal/decisions/serving/space-alarm.md`.

mod disk;
mod memory;
mod memory_alarm;
mod shard_memory;
#[cfg(test)]
mod tests;
mod volumes;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use tidegate_core::{Error, Result};
use tidegate_index::EngineOptions;
use tidegate_log::{Resource, format_node_id, may_grow_data};
pub(crate) use tidegate_shard::{MEMORY_ALARM_RATIO, MEMORY_EXHAUSTED_RATIO, has_memory_alarm};
use tokio::task::{JoinHandle, spawn_blocking};

pub(crate) use self::disk::RESERVE_NAMES;
use self::disk::{Quota, is_quota_error};
pub(crate) use self::memory::{MemoryUsage, measure_memory};
pub(crate) use self::memory_alarm::MemoryAlarm;
pub(crate) use self::shard_memory::LayoutMemory;
use self::shard_memory::{WriteHistory, WriteLimit};
pub(crate) use self::volumes::Volumes;
use crate::LogNode;

pub(crate) const INTERVAL: Duration = Duration::from_millis(100);
/// The shortest time between two saves of the [`LayoutMemory`].
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
const RELEASE_INTERVAL: Duration = Duration::from_secs(1);
/// Indexes and readers let go of deleted rows within about this time.
const RELEASE_DURATION: Duration = Duration::from_secs(30);
/// Nodes shorten their history from this ratio, so that it does not raise the alarm.
pub(crate) const MEMORY_LOW_RATIO: f64 = MEMORY_ALARM_RATIO - 0.1;
/// The memory for each byte of a written row: its new version, and its terms while they are merged.
const UPDATE_MEMORY_FACTOR: u64 = 5;
const RETRY_AFTER_MS: u32 = 1000;

/// Returns the options of an index engine whose merges and expired rows fit the memory that the alarm leaves.
pub(crate) fn build_engine_options() -> EngineOptions {
    let share_bytes = (measure_memory(None).limit_bytes / 32) as usize;
    EngineOptions {
        max_merge_bytes: (share_bytes > 0).then_some(share_bytes),
        max_retained_bytes: *crate::response_memory::MEMORY_SHARE_BYTES,
        ..EngineOptions::default()
    }
}

/// Injected limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct SpaceFaults {
    /// A further limit on the resident memory. Nothing enforces it but the node.
    pub memory_limit_bytes: Option<u64>,
    /// Replaces the measured free space.
    pub available_disk_bytes: Option<u64>,
}

/// The last measurement of a node's memory and disk.
#[derive(Clone, Debug, Default)]
pub struct SpaceStatus {
    /// The used part of the tightest memory limit.
    pub memory_used_ratio: f64,
    /// The free space for the data directory.
    pub available_disk_bytes: u64,
    /// The resource that is too low for more data, and a description of its use.
    pub alarm: Option<(Resource, String)>,
    /// Whether the node takes no more data from its peers either.
    pub is_exhausted: bool,
}

#[derive(Default)]
pub(crate) struct Space {
    pub faults: Mutex<SpaceFaults>,
    status: Mutex<SpaceStatus>,
    write_limit: ArcSwapOption<WriteLimit>,
    /// The sum of all [`ShardMemoryReservation`]s.
    reserved_bytes: AtomicU64,
}

/// Counts the rows of a write toward the [`WriteLimit`] until the store does.
pub(crate) struct ShardMemoryReservation<'a> {
    space: &'a Space,
    row_bytes: u64,
}

impl Drop for ShardMemoryReservation<'_> {
    fn drop(&mut self) {
        self.space
            .reserved_bytes
            .fetch_sub(self.row_bytes, Ordering::Relaxed);
    }
}

impl LogNode {
    /// Returns the last measurement of the node's memory and disk.
    pub fn get_space_status(&self) -> SpaceStatus {
        self.space.status.lock().clone()
    }

    /// Returns `OVERLOADED` if the encoded `command` may grow the data, and no quorum has space for that.
    pub(crate) fn check_space(&self, command: &[u8]) -> Result<()> {
        let alarm = self.replica.log.find_blocking_space_alarm();
        let Some((replica, resource)) = alarm.filter(|_| may_grow_data(command)) else {
            return Ok(());
        };
        let cause = self.get_space_status().alarm.map_or_else(
            || format!("node {} is low on {resource}", format_node_id(replica)),
            |(_, description)| description,
        );
        let message = format!("{cause}; only reads and deletes are accepted");
        Err(Error::overloaded(message, RETRY_AFTER_MS))
    }

    /// Reserves the index nodes' memory for the encoded `command`, which updates stored rows of
    /// `updated_bytes`. Returns `OVERLOADED` if it may grow the data, and could exhaust most copies of
    /// a shard together with the writes that their reports do not cover yet.
    pub(crate) fn try_reserve_shard_memory(
        &self,
        command: &[u8],
        updated_bytes: usize,
    ) -> Result<Option<ShardMemoryReservation<'_>>> {
        let (space, row_bytes) = (&self.space, (command.len() + updated_bytes) as u64);
        let Some(limit) = &*space.write_limit.load() else {
            return Ok(None);
        };
        let free_bytes = limit
            .max_written_bytes
            .saturating_sub(self.replica.store.get_total_written_bytes());
        let add_rows = |bytes| Some(bytes + row_bytes).filter(|&sum| sum <= free_bytes);
        match space
            .reserved_bytes
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_rows)
        {
            Ok(_) => Ok(Some(ShardMemoryReservation { space, row_bytes })),
            Err(_) if !may_grow_data(command) => Ok(None),
            Err(reserved_bytes) => {
                let message = format!(
                    "node {} is low on memory: the rows that it has not indexed yet leave room for \
                     a write of {} bytes, and this one has {row_bytes}",
                    limit.node_id,
                    free_bytes.saturating_sub(reserved_bytes)
                );
                Err(Error::overloaded(message, RETRY_AFTER_MS))
            }
        }
    }

    /// Returns whether the index nodes would have memory for `row_bytes` once they have caught up.
    pub(crate) fn may_gain_shard_memory(&self, row_bytes: usize) -> bool {
        let limit = self.space.write_limit.load();
        limit
            .as_ref()
            .is_none_or(|limit| row_bytes as u64 <= limit.max_pending_bytes)
    }

    /// Returns `OVERLOADED` if new versions of stored rows of `size_bytes` would exhaust the memory
    /// of a quorum. One commit adds them all, which is too sudden for the alarm.
    pub(crate) async fn check_update_memory(
        &self,
        size_bytes: usize,
        deadline: Instant,
    ) -> Result<()> {
        if size_bytes == 0 {
            return Ok(());
        }
        let needed_bytes = UPDATE_MEMORY_FACTOR * size_bytes as u64;
        let shortage = self
            .replica
            .log
            .find_memory_shortage(needed_bytes, deadline)
            .await?;
        let Some((replica, free_bytes)) = shortage else {
            return Ok(());
        };
        let message = format!(
            "node {} is low on memory for the updates, which need up to {needed_bytes} bytes, \
             with {free_bytes} free; send fewer in one write",
            format_node_id(replica)
        );
        Err(Error::overloaded(message, RETRY_AFTER_MS))
    }
}

#[derive(Default)]
struct Monitor {
    row_count: usize,
    /// The most rows since the last large delete.
    peak_row_count: usize,
    memory_alarm: MemoryAlarm,
    write_history: WriteHistory,
    layout_memory: LayoutMemory,
    saved_layout_memory: Arc<tokio::sync::Mutex<LayoutMemory>>,
    save_started_at: Option<Instant>,
    released_at: Option<Instant>,
    deleted_at: Option<Instant>,
    log_purge: Option<JoinHandle<std::io::Result<()>>>,
    was_disk_low: bool,
    quota: Quota,
}

/// Runs until the node is dropped.
pub(crate) async fn run_monitor(node: Weak<LogNode>, layout_memory: LayoutMemory) {
    let mut monitor = Monitor {
        saved_layout_memory: Arc::new(layout_memory.clone().into()),
        layout_memory,
        ..Monitor::default()
    };
    while let Some(node) = node.upgrade() {
        let step = spawn_blocking(move || {
            monitor.run_step(&node);
            monitor
        });
        let Ok(next) = step.await else { return };
        monitor = next;
        tidegate_log::host::sleep_until_next_period(INTERVAL).await;
    }
}

fn count_rows(node: &LogNode) -> usize {
    let snapshot = node.replica.store.pin_latest();
    let tables = snapshot.list_tables();
    tables.map(|table| table.get_row_count()).sum()
}

impl Monitor {
    fn run_step(&mut self, node: &Arc<LogNode>) {
        let faults = *node.space.faults.lock();
        let (store, volumes) = (&node.replica.store, self.maintain_volumes(node, faults));
        let memory = measure_memory(faults.memory_limit_bytes);
        let free_bytes = memory.get_free_bytes();
        tidegate_store::disk::set_cache_bytes(free_bytes);
        node.replica
            .log
            .set_free_memory_bytes((memory.limit_bytes > 0).then_some(free_bytes));
        node.replica
            .engine
            .set_memory_low(memory.get_used_ratio() >= MEMORY_LOW_RATIO);

        if let Some(identity) = node.replica.log.get_cluster_identity() {
            self.layout_memory.bind_cluster(identity.cluster_id, store);
        }
        self.write_history.record_sample(store);
        let alarm_node_id = self
            .layout_memory
            .record_reports(&node.sharding.topology, &self.write_history);
        node.space
            .write_limit
            .store(self.layout_memory.find_write_limit().map(Arc::new));

        let usages = || volumes.all.iter().map(|volume| volume.usage);
        let status = SpaceStatus {
            memory_used_ratio: memory.get_used_ratio(),
            available_disk_bytes: usages()
                .map(|disk| disk.available_bytes)
                .fold(u64::MAX, u64::min),
            alarm: self.find_alarm(node, memory, &volumes, alarm_node_id),
            is_exhausted: memory.get_used_ratio() >= MEMORY_EXHAUSTED_RATIO
                || usages().any(|disk| disk.is_exhausted()),
        };
        self.save_layout_memory(node);
        let previous = std::mem::replace(&mut *node.space.status.lock(), status.clone());
        match (previous.alarm, status.alarm) {
            (None, Some((_, cause))) => tracing::warn!(cause, "the space alarm is raised"),
            (Some(_), None) => tracing::info!("the space alarm has ended"),
            _ => {}
        }
        if self
            .released_at
            .is_none_or(|time| time.elapsed() >= RELEASE_INTERVAL)
        {
            let previous_row_count = std::mem::replace(&mut self.row_count, count_rows(node));
            self.release_memory();
            self.release_disk_space(node, &volumes, self.row_count < previous_row_count);
            self.released_at = Some(Instant::now());
        }
    }

    /// Measures the file systems, and adapts their reserves and the next checkpoint to them.
    fn maintain_volumes(&mut self, node: &LogNode, faults: SpaceFaults) -> Volumes {
        let mut volumes = Volumes::measure(&node.data_directory);
        if node.replica.log.take_quota_error() {
            self.quota.record_failure();
        }
        self.quota
            .probe_directories(volumes.all.iter().map(|volume| volume.directory.as_path()));
        for disk in volumes.all.iter_mut().map(|volume| &mut volume.usage) {
            disk.available_bytes = faults.available_disk_bytes.unwrap_or(disk.available_bytes);
            self.quota.limit_usage(disk);
        }
        let (store, disk) = (&node.replica.store, volumes.get_rows_usage());
        store.set_scarce_disk_bytes(disk.is_low().then(|| disk.get_checkpoint_limit_bytes()));
        volumes.set_unsaved_bytes(store.get_unsaved_bytes());
        for volume in &volumes.all {
            if let Err(error) = volume.usage.update_reserve(&volume.directory) {
                tracing::debug!(%error, "cannot update the disk reserve");
                if is_quota_error(&error) {
                    self.quota.record_failure();
                }
            }
        }
        volumes
    }

    fn find_alarm(
        &mut self,
        node: &LogNode,
        memory: MemoryUsage,
        volumes: &Volumes,
        alarm_node_id: Option<String>,
    ) -> Option<(Resource, String)> {
        let (ratio, node_id) = (memory.get_used_ratio(), &node.reader.node_id);
        let is_memory_low = self.memory_alarm.record_usage(ratio, || count_rows(node));
        let (resource, usage) = if is_memory_low {
            let (used_mib, usable_mib) = (memory.used_bytes >> 20, memory.get_usable_bytes() >> 20);
            let name = memory.limit_name;
            let usage = format!(
                "it needs {used_mib} of the {usable_mib} MiB that the {name} limit leaves it"
            );
            (Resource::Memory, usage)
        } else if self.quota.is_exceeded() {
            (Resource::Disk, "a disk quota is exceeded".to_owned())
        } else if let Some(shortage) = volumes.describe_shortage() {
            (Resource::Disk, shortage)
        } else {
            let node_id = alarm_node_id?;
            return Some((Resource::Memory, format!("node {node_id} is low on memory")));
        };
        Some((
            resource,
            format!("node {node_id} is low on {resource}: {usage}"),
        ))
    }

    /// Saves in the background, so that a slow disk does not delay the next measurement.
    fn save_layout_memory(&mut self, node: &LogNode) {
        if self
            .save_started_at
            .is_some_and(|time| time.elapsed() < SAVE_INTERVAL)
        {
            return;
        }
        // The lock is held while an earlier save runs.
        let Ok(mut saved) = Arc::clone(&self.saved_layout_memory).try_lock_owned() else {
            return;
        };
        let memory = self.layout_memory.rebase_limits(&self.write_history);
        if memory != *saved {
            self.save_started_at = Some(Instant::now());
            let directory = node.data_directory.clone();
            spawn_blocking(move || match memory.save_file(&directory) {
                Ok(()) => *saved = memory,
                Err(error) => {
                    tracing::debug!(%error, "cannot save the memory limits of the shards")
                }
            });
        }
    }

    fn release_memory(&mut self) {
        self.peak_row_count = self.peak_row_count.max(self.row_count);
        if self.row_count < self.peak_row_count - self.peak_row_count / 8 {
            (self.peak_row_count, self.deleted_at) = (self.row_count, Some(Instant::now()));
        }
        if self.memory_alarm.is_ratio_exceeded()
            || self
                .deleted_at
                .is_some_and(|time| time.elapsed() < RELEASE_DURATION)
        {
            tidegate_kernels::release_free_memory();
        }
    }

    /// Gives up the retained log and the slack of compaction, before the alarm is needed.
    fn release_disk_space(&mut self, node: &LogNode, volumes: &Volumes, has_deleted_rows: bool) {
        let (store, log) = (&node.replica.store, node.replica.log.clone());
        let disk = volumes.get_rows_usage();
        let is_low = disk.is_low();
        let was_low = std::mem::replace(&mut self.was_disk_low, is_low);
        if is_low && (has_deleted_rows || !was_low || disk.is_checkpoint_due()) {
            store.request_checkpoint();
        }
        let disk = volumes.get_log_usage();
        if disk.is_low()
            && log.get_status().log_bytes > disk.available_bytes.max(disk.get_reserve_bytes()) / 4
            && self.log_purge.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let purge = async move { log.purge_files(Duration::ZERO).await };
            self.log_purge = Some(tokio::spawn(purge));
        }
    }
}
