//! Removes deleted data from the disks: periodically on each node, and on request on all of them.
//!
//! A node purges its log three times in each retention period. The first purge after a delete seals
//! the log segment that wrote the row, and the second one removes that segment. The log in between
//! lets a replica that was down briefly catch up without a state transfer. Rows and indexes meet the
//! same deadline with every second purge, which halves the pages that a large store rewrites.
//!
//! A periodic purge is paced to end within three quarters of its interval, or 52 minutes after the
//! start of the previous purge of rows. A requested purge is not paced.
//!
//! A requested purge does not fail for a replica that is [lost](tidegate_log::ReplicatedLog::is_member_lost).
//! The log records its timestamp, and a replica that has missed it purges as soon as it has caught up.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};
use std::{fs, io};

use futures::future::join_all;
use tidegate_core::{ClusterVersion, Command, Error, Result, Timestamp};
use tidegate_log::{format_node_id, is_older_than, parse_node_id};
use tidegate_proto::{PurgeNodeRequest, PurgeNodeResponse};
use tidegate_scheduler::{get_rewritten_bytes, run_with_deadline, set_next_purge_time};
use tidegate_store::file::sync_directory;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{sleep, timeout};

use crate::quarantine::{list_parent_directories, list_quarantines};
use crate::{LogNode, NodeConfig};

/// Its modification time is the start of the last periodic purge, which restarts must not postpone.
const MARKER_FILE_NAME: &str = "last-purge";
/// The metadata key whose value is the timestamp of the last requested purge, in decimal.
const REQUESTED_PURGE_KEY: &str = "purge";
/// It has the timestamp of the last requested purge that this node has completed, in decimal.
const REQUESTED_PURGE_FILE_NAME: &str = "last-requested-purge";
const MISSED_PURGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MISSED_PURGE_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// How long a requested purge waits for the leader, and then for a node to apply the log.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);
/// A requested purge fails if it rewrites nothing for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(600);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The result of a requested purge on one node.
#[derive(Debug)]
pub enum PurgeOutcome {
    /// The node's files have no data that was deleted before the request.
    Purged,
    /// The replica is lost. If it returns, it purges once it has caught up.
    Deferred,
    /// Deleted data may remain.
    Failed(Error),
}

/// A node whose files can hold deleted data.
pub(crate) trait Purge: Send + Sync + 'static {
    /// Removes what was deleted through `timestamp` or the applied timestamp, whichever is later.
    /// Log segments and quarantined files stay until they are `min_age` old.
    /// See [`run_with_deadline`] for `purge_deadline`.
    fn purge_files(
        &self,
        timestamp: Timestamp,
        min_age: Duration,
        purge_deadline: Instant,
    ) -> impl Future<Output = io::Result<()>> + Send;

    /// Records that a requested purge through `timestamp` has succeeded, if the node can miss one.
    fn record_requested_purge(&self, _timestamp: Timestamp) {}

    /// Does only the part of [`purge_files`](Self::purge_files) that concerns the log, if the node has one.
    fn purge_log(&self, _min_age: Duration) -> impl Future<Output = io::Result<()>> + Send {
        std::future::ready(Ok(()))
    }
}

pub(crate) async fn answer_purge(
    node: &impl Purge,
    node_id: &str,
    request: PurgeNodeRequest,
) -> Result<PurgeNodeResponse> {
    let purged = node.purge_files(Timestamp(request.timestamp), Duration::ZERO, Instant::now());
    wait_while_progressing(purged, get_rewritten_bytes)
        .await
        .map_err(|error| Error::unavailable(error.to_string()))?;
    node.record_requested_purge(Timestamp(request.timestamp));
    tracing::info!(request.timestamp, "purged deleted data on request");
    let node_id = node_id.to_owned();
    Ok(PurgeNodeResponse { node_id })
}

async fn wait_while_progressing(
    purge: impl Future<Output = io::Result<()>>,
    get_progress: impl Fn() -> u64,
) -> io::Result<()> {
    let mut purge = std::pin::pin!(purge);
    loop {
        let progress = get_progress();
        match timeout(PROGRESS_TIMEOUT, &mut purge).await {
            Ok(result) => return result,
            Err(_) if get_progress() > progress => {}
            Err(_) => {
                return Err(io::Error::other(format!(
                    "no progress in {PROGRESS_TIMEOUT:?}"
                )));
            }
        }
    }
}

/// A node that has started at the URL of a stopped one does not have that node's files.
fn check_responder(response: PurgeNodeResponse, node_id: &str) -> Result<()> {
    let responder_id = response.node_id;
    if responder_id.is_empty() || responder_id == node_id {
        return Ok(());
    }
    let message = format!("node {responder_id} answers at the URL of node {node_id}");
    Err(Error::unavailable(message))
}

/// Returns the time for a periodic purge that starts `delay` late, as after a failure or a restart.
fn compute_purge_duration(interval: Duration, delay: Duration) -> Duration {
    (interval * 3 / 4).saturating_sub(delay).max(interval / 4)
}

/// Returns the task that purges `node` until that is dropped.
pub(crate) fn run_periodically<N: Purge>(
    node: Weak<N>,
    config: &NodeConfig,
) -> impl Future<Output = ()> + use<N> {
    let retention = config.deleted_data_retention;
    let marker = config.data_directory.join(MARKER_FILE_NAME);
    async move {
        // It fails if the marker exists. Without a marker, a purge is due.
        let _ = fs::File::create_new(&marker);
        // The jitter keeps replicas from purging together.
        let interval = (retention / 3).mul_f64(rand::random_range(0.8..0.95));
        let mut are_rows_due = true;
        loop {
            sleep(retention / 120).await;
            let Some(node) = node.upgrade() else { return };
            // A marker that is missing, or from before a backward jump of the clock, counts as old.
            let modified_at = fs::metadata(&marker).and_then(|metadata| metadata.modified());
            let age = modified_at
                .ok()
                .and_then(|time| time.elapsed().ok())
                .unwrap_or(retention);
            let row_interval = if are_rows_due { interval } else { 2 * interval };
            set_next_purge_time(Instant::now() + row_interval.saturating_sub(age));
            if age < interval {
                continue;
            }
            let started_at = SystemTime::now();
            let purge_deadline = Instant::now() + compute_purge_duration(interval, age - interval);
            let result = match are_rows_due {
                true => {
                    node.purge_files(Timestamp::ZERO, retention / 4, purge_deadline)
                        .await
                }
                false => node.purge_log(retention / 4).await,
            };
            // After a failure or a delay, no time is left to skip the rows.
            are_rows_due = !are_rows_due
                || result.is_err()
                || !started_at.elapsed().is_ok_and(|elapsed| elapsed < interval);
            let record_purge = |()| fs::File::create(&marker)?.set_modified(started_at);
            if let Err(error) = result.and_then(record_purge) {
                tracing::warn!(%error, "cannot purge deleted data; retrying");
            }
        }
    }
}

fn parse_timestamp(text: &[u8]) -> Option<u64> {
    str::from_utf8(text).ok()?.parse().ok()
}

/// Repeats each requested purge that `node` has missed or failed, until `node` is dropped.
pub(crate) async fn complete_missed_purges(node: Weak<LogNode>) {
    let mut purged_timestamp = None;
    loop {
        sleep(MISSED_PURGE_CHECK_INTERVAL).await;
        let Some(node) = node.upgrade() else { return };
        let requested_timestamp = node.find_requested_purge();
        if requested_timestamp <= purged_timestamp || !node.is_ready_for_writes() {
            continue;
        }
        // A file that is missing or damaged costs only another purge.
        let text = fs::read(node.data_directory.join(REQUESTED_PURGE_FILE_NAME));
        purged_timestamp = text.ok().and_then(|text| parse_timestamp(&text));
        if let Some(timestamp) = requested_timestamp.filter(|&time| Some(time) > purged_timestamp) {
            let request = PurgeNodeRequest { timestamp };
            if let Err(error) = answer_purge(&*node, &node.reader.node_id, request).await {
                tracing::warn!(%error, "cannot complete a requested purge; retrying");
                drop(node);
                sleep(MISSED_PURGE_RETRY_INTERVAL).await;
                continue;
            }
            purged_timestamp = requested_timestamp;
        }
    }
}

impl Purge for LogNode {
    fn record_requested_purge(&self, timestamp: Timestamp) {
        let path = self.data_directory.join(REQUESTED_PURGE_FILE_NAME);
        // Without the file the node only purges again, so a full disk must not fail the purge.
        if let Err(error) = fs::write(path, timestamp.0.to_string()) {
            tracing::warn!(%error, "cannot record the requested purge");
        }
    }

    async fn purge_log(&self, min_age: Duration) -> io::Result<()> {
        match self.replica.store.get_applied_timestamp() {
            Timestamp::ZERO => Ok(()),
            _ => self.replica.log.purge_files(min_age).await,
        }
    }

    async fn purge_files(
        &self,
        timestamp: Timestamp,
        min_age: Duration,
        purge_deadline: Instant,
    ) -> io::Result<()> {
        let replica = self.replica.clone();
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        while replica.store.get_applied_timestamp() < timestamp {
            if Instant::now() > deadline {
                let message = format!("the node has not applied timestamp {timestamp}");
                return Err(io::Error::other(message));
            }
            sleep(POLL_INTERVAL).await;
        }
        let timestamp = replica.store.get_applied_timestamp();
        if timestamp == Timestamp::ZERO {
            return Ok(());
        }
        let directory = self.data_directory.clone();
        // The saved indexes depend on no other step, and take about half of the flushes.
        let engine = Arc::clone(&replica.engine);
        let index_purge = spawn_purge(purge_deadline, move || engine.purge_files());
        // A failed step does not hold up the others.
        let log_result = replica.log.purge_files(min_age).await;
        let is_rebuilt = replica.is_ready() && replica.log.get_status().recovery_cause.is_none();
        let store = Arc::clone(&replica.store);
        let row_purge = spawn_purge(purge_deadline, move || {
            log_result
                .and(store.purge_expired_rows(timestamp))
                .and(remove_quarantines(&directory, min_age, is_rebuilt))
        });
        row_purge.await?.and(index_purge.await?)
    }
}

/// Starts `purge` on a blocking thread. See [`run_with_deadline`] for `purge_deadline`.
fn spawn_purge(
    purge_deadline: Instant,
    purge: impl FnOnce() -> io::Result<()> + Send + 'static,
) -> JoinHandle<io::Result<()>> {
    spawn_blocking(move || run_with_deadline("purge", purge_deadline, purge))
}

/// Until the node `is_rebuilt` from its peers, those files may be the only copy of some rows.
pub(crate) fn remove_quarantines(
    directory: &Path,
    min_age: Duration,
    is_rebuilt: bool,
) -> io::Result<()> {
    for parent in list_parent_directories(directory) {
        for path in list_quarantines(&parent)?.iter().map(fs::DirEntry::path) {
            if !is_older_than(&path, min_age) {
                continue;
            }
            let name = path.strip_prefix(directory).unwrap_or(&path).display();
            if !is_rebuilt {
                let message = format!("directory {name} stays until the node is ready and votes");
                return Err(io::Error::other(message));
            }
            fs::remove_dir_all(&path)?;
            tracing::info!(%name, "removed files that were set aside");
        }
        sync_directory(&parent)?;
    }
    Ok(())
}

impl LogNode {
    /// Removes from every node's disk what was deleted before this call. Returns each node's id and
    /// result.
    pub async fn purge_cluster(&self) -> Result<Vec<(String, PurgeOutcome)>> {
        let (log, deadline) = (&self.replica.log, Instant::now() + CATCH_UP_TIMEOUT);
        // A duplicate that the leader appended before it applied the first copy has rows, and may be
        // uncommitted. This command follows it in the log, and is always refused.
        let _ = log
            .submit(
                Command::create_outcome_query(None, "").encode().into(),
                deadline,
            )
            .await;
        let confirmation = log.confirm_commit_timestamp(deadline);
        let request = PurgeNodeRequest {
            timestamp: confirmation.await?.0,
        };
        let purge_node = |(node_id, url): (String, String)| async move {
            let result = if node_id == self.reader.node_id {
                answer_purge(self, &node_id, request).await
            } else {
                // The connection ends if the node stops answering pings.
                let link = self.reader.links.get_link(&node_id, &url);
                link.send_bulk(request).await
            };
            let result = result.and_then(|response| check_responder(response, &node_id));
            (node_id, result)
        };
        let mut results = Vec::<(String, Result<()>)>::new();
        // This node catches up in its own purge, and can learn of further nodes by that.
        loop {
            let members = log.list_members().into_iter();
            let index_nodes = self.sharding.list_index_nodes().1.into_iter();
            let nodes: Vec<_> = members
                .map(|member| (format_node_id(member.replica), member.url))
                .chain(index_nodes.map(|node| (node.node_id, node.url)))
                .filter(|(node_id, _)| results.iter().all(|(purged_id, _)| purged_id != node_id))
                .collect();
            if nodes.is_empty() {
                break;
            }
            results.extend(join_all(nodes.into_iter().map(purge_node)).await);
        }
        // It comes last, because a node that is still purging would otherwise start a second purge.
        let is_recorded = self.record_purge_in_log(request.timestamp).await.is_ok();
        let convert_result = |(node_id, result): (String, Result<()>)| {
            let is_lost = parse_node_id(&node_id).is_ok_and(|replica| log.is_member_lost(replica));
            let outcome = match result {
                Ok(()) => PurgeOutcome::Purged,
                Err(_) if is_lost && is_recorded => PurgeOutcome::Deferred,
                Err(error) => PurgeOutcome::Failed(error),
            };
            (node_id, outcome)
        };
        Ok(results.into_iter().map(convert_result).collect())
    }

    /// Returns the timestamp of the last requested purge that this node has applied.
    fn find_requested_purge(&self) -> Option<u64> {
        let snapshot = self.replica.store.pin_latest();
        parse_timestamp(&snapshot.get_metadata(REQUESTED_PURGE_KEY)?.value)
    }

    /// Makes every replica that has missed the purge through `timestamp` repeat it.
    async fn record_purge_in_log(&self, timestamp: u64) -> Result<()> {
        let (log, deadline) = (&self.replica.log, Instant::now() + CATCH_UP_TIMEOUT);
        (log.get_cluster_version()).check_feature(ClusterVersion::V5, "a deferred purge")?;
        loop {
            let value = (self.find_requested_purge().unwrap_or(0).max(timestamp)).to_string();
            match (log.set_metadata(REQUESTED_PURGE_KEY, value.as_bytes(), deadline)).await {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL).await,
                result => return result,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_requested_purge_runs_for_as_long_as_it_progresses() {
        let run_purge = async || {
            sleep(10 * PROGRESS_TIMEOUT).await;
            Ok(())
        };
        let started_at = tokio::time::Instant::now();
        let get_progress = || started_at.elapsed().as_secs();
        wait_while_progressing(run_purge(), get_progress)
            .await
            .unwrap();
        wait_while_progressing(run_purge(), || 1).await.unwrap_err();
    }

    #[test]
    fn a_late_purge_keeps_its_deadline() {
        let get_minutes = |delay| {
            compute_purge_duration(Duration::from_mins(20), Duration::from_mins(delay)).as_secs()
                / 60
        };
        assert_eq!([0, 6, 120].map(get_minutes), [15, 9, 5]);
    }
}
