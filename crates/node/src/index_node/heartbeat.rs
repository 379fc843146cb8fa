//! Polls one log node at a time, so control traffic grows only linearly with the cluster.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tidegate_core::{Error, ErrorCode, Result, Timestamp};
use tidegate_log::host::read_boot_time;
use tidegate_proto::{Confirmation, ExpectedChecksum, HeartbeatRequest};
use tidegate_shard::ShardKey;

use super::IndexNode;
use super::cluster::ClusterView;
use super::load::LoadMonitor;
use crate::reader::RateSample;
use crate::sharded::RemoteLink;

pub(super) const INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// Leaves a large map time to arrive, and most of the default staleness bound for other log nodes.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Leaves a strong read with the default timeout time to try other log nodes.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(300);
/// A log node renews its confirmation twice a second, so one with an older one is cut off.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(1500);
/// How often a node that has failed over tests the nearest log node.
const RETURN_INTERVAL: Duration = Duration::from_secs(3);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What the answer to a heartbeat says about its log node.
struct LogNodeState {
    confirmation: Option<Confirmation>,
    applied_timestamp: Timestamp,
}

impl LogNodeState {
    /// Returns whether the log node has a leader and has applied the confirmed timestamp `floor`.
    /// One that is out of space still gets confirmations, but its map and members are outdated.
    fn is_healthy(&self, floor: Option<Timestamp>) -> bool {
        let is_recent = |confirmation: Confirmation| {
            Duration::from_micros(confirmation.age_micros) <= MAX_CONFIRMATION_AGE
        };
        self.confirmation.is_some_and(is_recent) && Some(self.applied_timestamp) >= floor
    }
}

/// Runs until the node is dropped.
pub(super) async fn send_heartbeats(node: Weak<IndexNode>) {
    let mut rate_sample = RateSample::default();
    let mut load_monitor = LoadMonitor::default();
    let mut return_time = Instant::now();
    let mut warning_time = Instant::now();
    let mut previous_commit = Timestamp::ZERO;
    while let Some(node) = node.upgrade() {
        (node.busy_percent).store(load_monitor.measure_busy_percent(), Ordering::Relaxed);
        node.hosting.measure_lag(previous_commit);
        node.hosting.update_eviction_policies();
        node.reader.measure_read_rate(&mut rate_sample, INTERVAL);
        let (cluster, now) = (&node.cluster, Instant::now());
        let is_returning = now >= return_time;
        let log_node = if is_returning {
            return_time = now + RETURN_INTERVAL;
            cluster.get_nearest_log_node()
        } else {
            cluster.get_current_log_node()
        };
        let answer = node.send_heartbeat(&log_node, false, TIMEOUT).await;
        let floor = cluster.freshness.get_floor(MAX_CONFIRMATION_AGE);
        let is_healthy = answer.as_ref().is_ok_and(|state| state.is_healthy(floor));
        if !is_healthy {
            cluster.skip_log_node(&log_node);
        } else if is_returning {
            cluster.return_to_nearest_log_node();
        }
        let delay = match answer {
            Ok(_) => INTERVAL,
            Err(error) => {
                cluster.cutoff.lock().record_failure(&log_node, false);
                if error.code != ErrorCode::NotReady && now >= warning_time {
                    warning_time = now + WARNING_INTERVAL;
                    tracing::warn!(url = log_node.url, %error, "a heartbeat failed");
                }
                RETRY_INTERVAL
            }
        };
        previous_commit = cluster.get_newest_commit();
        drop(node);
        // The jitter keeps nodes that started together from polling together.
        tokio::time::sleep(delay.mul_f64(rand::random_range(0.8..1.2))).await;
    }
}

/// Gets a new confirmation for the reads that wait for one.
pub(super) async fn confirm_reads(node: Weak<IndexNode>, cluster: Arc<ClusterView>) {
    let confirm = || async {
        let log_node = cluster.get_current_log_node();
        let node = node.upgrade()?;
        let answer = node.send_heartbeat(&log_node, true, CONFIRMATION_TIMEOUT);
        match answer.await.map(|state| state.confirmation) {
            Ok(Some(confirmation)) if confirmation.age_micros == 0 => {
                Some(Timestamp(confirmation.timestamp))
            }
            _ => {
                cluster.skip_log_node(&log_node);
                None
            }
        }
    };
    cluster.freshness.answer_waiters(confirm).await;
}

impl IndexNode {
    async fn send_heartbeat(
        &self,
        log_node: &Arc<RemoteLink>,
        needs_new_confirmation: bool,
        timeout: Duration,
    ) -> Result<LogNodeState> {
        let (_, map_version) = self.cluster.membership.borrow().version;
        let request = HeartbeatRequest {
            report: Some(self.build_report()),
            map_version,
            needs_new_confirmation,
        };
        let sent_at = read_boot_time();
        let answer = tokio::time::timeout(timeout, log_node.send(request)).await;
        let answer =
            answer.map_err(|_| Error::unavailable(format!("no answer in {timeout:?}")))??;
        let state = LogNodeState {
            confirmation: answer.confirmation,
            applied_timestamp: Timestamp(answer.applied_timestamp),
        };
        let is_cut_off = answer.is_cut_off;
        let expected_checksums = answer.expected_checksums.clone();
        self.cluster.record_answer(answer, sent_at)?;
        let mut cutoff = self.cluster.cutoff.lock();
        if let Some(confirmation) = state.confirmation {
            cutoff.record_confirmation(Duration::from_micros(confirmation.age_micros));
        }
        match is_cut_off {
            true => cutoff.record_failure(log_node, true),
            false => cutoff.record_success(),
        }
        drop(cutoff);
        for ExpectedChecksum {
            layout,
            shard,
            checksum,
        } in expected_checksums
        {
            if let Some((copy, checksum)) = self
                .hosting
                .find_copy(ShardKey { layout, shard })
                .zip(checksum)
            {
                copy.shard.verify_checksum(checksum);
            }
        }
        Ok(state)
    }
}
