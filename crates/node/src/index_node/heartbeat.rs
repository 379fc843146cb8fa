//! Polls one log node at a time, so control traffic grows only linearly with the cluster. Only while
//! those fail does a node poll all log nodes and seeds at once.
//!
//! An answer proves the node's freshness, and carries the shard map when that has changed. The log
//! nodes exchange the reports of their index nodes with the leader. Index nodes send each other no
//! control traffic except pings to the copies that they use.

use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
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
const CONFIRMATION_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// Bounds the requests for one confirmation that are pending on silent log nodes.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const CONFIRMATION_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A log node renews its confirmation twice a second, so one with an older one is cut off.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_millis(1500);
/// How often a node that has failed over tests the nearest log node.
const RETURN_INTERVAL: Duration = Duration::from_secs(3);
/// After this many consecutive heartbeats without a healthy answer, the next goes to all log nodes.
const MAX_SEQUENTIAL_FAILURES: u32 = 2;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);
/// After this long without heartbeats, the map forgets a removed node anyway.
const LEAVE_TIMEOUT: Duration = Duration::from_secs(5);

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
    let mut failure_count = 0_u32;
    // It outlives each round, so that the connections to the seeds stay open during an outage.
    let mut log_nodes;
    while let Some(node) = node.upgrade() {
        node.busy_percent
            .store(load_monitor.measure_busy_percent(), Ordering::Relaxed);
        node.hosting.measure_lag(previous_commit);
        node.hosting.update_eviction_policies();
        node.reader.measure_read_rate(&mut rate_sample, INTERVAL);
        let (cluster, now) = (&node.cluster, Instant::now());
        let is_polling_all = failure_count >= MAX_SEQUENTIAL_FAILURES;
        let is_returning = now >= return_time;
        log_nodes = if is_polling_all {
            return_time = now;
            cluster.list_log_nodes_and_seeds()
        } else if is_returning {
            return_time = now + RETURN_INTERVAL;
            vec![cluster.get_nearest_log_node()]
        } else {
            vec![cluster.get_current_log_node()]
        };
        let send_heartbeat = |log_node| {
            let answer = node.send_heartbeat(log_node, false, TIMEOUT);
            answer.map(move |answer| (log_node, answer))
        };
        let mut answers = FuturesUnordered::from_iter(log_nodes.iter().map(send_heartbeat));
        let mut delay = RETRY_INTERVAL;
        failure_count = failure_count.saturating_add(1);
        while let Some((log_node, answer)) = answers.next().await {
            let floor = cluster.freshness.get_floor(MAX_CONFIRMATION_AGE);
            match answer {
                Ok(state) if state.is_healthy(floor) => {
                    if is_polling_all {
                        cluster.select_log_node(&log_node.url);
                    } else if is_returning {
                        cluster.return_to_nearest_log_node();
                    }
                    (delay, failure_count) = (INTERVAL, 0);
                    break;
                }
                Ok(_) => delay = INTERVAL,
                Err(error) => {
                    cluster.cutoff.lock().record_failure(log_node, false);
                    if error.code != ErrorCode::NotReady && now >= warning_time {
                        warning_time = now + WARNING_INTERVAL;
                        tracing::warn!(url = log_node.url, %error, "a heartbeat failed");
                    }
                }
            }
            cluster.skip_log_node(log_node);
        }
        drop(answers);
        previous_commit = cluster.get_newest_commit();
        drop(node);
        // The jitter keeps nodes that started together from polling together.
        tokio::time::sleep(delay.mul_f64(rand::random_range(0.8..1.2))).await;
    }
}

/// Gets a new confirmation for the reads that wait for one.
pub(super) async fn confirm_reads(node: Weak<IndexNode>, cluster: Arc<ClusterView>) {
    let confirm = || async {
        let node = &node.upgrade()?;
        let request_confirmation = |log_node| async move {
            let answer = node.send_heartbeat(&log_node, true, CONFIRMATION_TIMEOUT);
            let confirmation = answer.await.ok()?.confirmation?;
            (confirmation.age_micros == 0).then_some(Timestamp(confirmation.timestamp))
        };
        hedge_confirmation(
            || cluster.get_current_log_node(),
            |log_node| cluster.skip_log_node(log_node),
            request_confirmation,
        )
        .await
    };
    cluster.freshness.answer_waiters(confirm).await;
}

/// Asks one log node after another, and returns the first confirmation. A late request stays pending
/// beside the next, since on slow links all are late. Returns `None` once none is pending.
async fn hedge_confirmation<LogNode: Clone, Request: Future<Output = Option<Timestamp>>>(
    get_log_node: impl Fn() -> LogNode,
    skip_log_node: impl Fn(&LogNode),
    request_confirmation: impl Fn(LogNode) -> Request,
) -> Option<Timestamp> {
    let started_at = tokio::time::Instant::now();
    let mut requests = FuturesUnordered::new();
    while started_at.elapsed() < CONFIRMATION_TIMEOUT {
        let log_node = get_log_node();
        requests.push(request_confirmation(log_node.clone()));
        let answer = tokio::time::timeout(CONFIRMATION_HEDGE_DELAY, requests.next()).await;
        if let Ok(Some(Some(timestamp))) = answer {
            return Some(timestamp);
        }
        skip_log_node(&log_node);
        if requests.is_empty() {
            break;
        }
        tokio::time::sleep(CONFIRMATION_RETRY_DELAY).await;
    }
    None
}

impl IndexNode {
    /// Makes the map forget this node if it is drained, so that its next process joins as a new node.
    pub(super) async fn leave_map(&self) {
        let deadline = Instant::now() + LEAVE_TIMEOUT;
        loop {
            let log_node = self.cluster.get_current_log_node();
            let answer = self.send_heartbeat(&log_node, false, INTERVAL).await;
            let membership = self.cluster.membership.borrow().clone();
            let own_node = membership.map.find_node(&self.reader.node_id);
            let Some(own_node) = own_node.filter(|node| node.is_leaving) else {
                return;
            };
            // Without an answer, the removal may have finished in a newer map.
            if Instant::now() > deadline || (answer.is_ok() && !own_node.is_drained()) {
                return;
            }
            self.hosting
                .has_left
                .store(own_node.is_drained(), Ordering::Relaxed);
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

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

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn late_confirmation_stays_pending_beside_the_next_request() {
        const SILENT: (u64, bool) = (60_000, false);
        // Each log node has a delay in milliseconds, and then confirms or fails.
        for (log_nodes, expected_index, expected_ms) in [
            ([(900, true); 3], Some(0), 900),
            ([SILENT, (2, true), SILENT], Some(1), 322),
            ([SILENT, (0, false), (2, true)], Some(2), 342),
            ([(1, false); 3], None, 1),
            ([SILENT; 3], None, 5120),
        ] {
            let (index, started_at) = (Cell::new(0), tokio::time::Instant::now());
            let request_confirmation = |index: usize| async move {
                let (delay_ms, is_confirmed) = log_nodes[index % log_nodes.len()];
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                is_confirmed.then_some(Timestamp(index as u64))
            };
            let skip_log_node = |skipped: &usize| index.set(skipped + 1);
            let timestamp =
                hedge_confirmation(|| index.get(), skip_log_node, request_confirmation).await;
            assert_eq!(
                (timestamp, started_at.elapsed().as_millis()),
                (expected_index.map(Timestamp), expected_ms)
            );
        }
    }
}
