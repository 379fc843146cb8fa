//! What a node reports about itself. None of it needs a peer, so a node that is cut off answers.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidegate_index::CatchUpProgress;
use tidegate_log::{LogStatus, Member, PeerReport, format_node_id};
use tidegate_proto::{IndexStatus, MemberStatus, NodeState, Progress, StatusResponse};

use crate::replay::ReplayProgress;
use crate::{Node, NodeMetrics};

/// Forwarded reads that each other node may have in flight here. At a round trip of 10 ms this
/// carries 25,000 reads a second from one node.
const FORWARD_CREDIT: u32 = 256;

impl Node {
    /// Returns whether the node is caught up and within the default staleness bound.
    pub fn is_ready(&self) -> bool {
        self.replica.is_ready()
    }

    /// Returns the state that accompanies every response frame.
    pub fn get_state(&self) -> NodeState {
        let metrics = self.get_metrics();
        let is_ready = self.is_ready();
        // Each queued read takes one credit away, so a busy node attracts less forwarded load.
        let queue_length = metrics.worker_queue_length as u32;
        let accepts_forwarded_reads = is_ready && !self.executor.is_overloaded();
        NodeState {
            node_id: self.node_id.clone(),
            leader_id: self.replica.log.get_leader().map(format_node_id),
            is_ready,
            watermark: self.replica.engine.get_watermark().to_u64(),
            reads_per_second: self.reads_per_second.load(Ordering::Relaxed),
            pending_reads: queue_length + metrics.wait_queue_length as u32,
            forward_credit: if accepts_forwarded_reads {
                FORWARD_CREDIT.saturating_sub(queue_length)
            } else {
                0
            },
        }
    }

    /// Returns the read counts and queue lengths.
    pub fn get_metrics(&self) -> NodeMetrics {
        NodeMetrics {
            reads_shed: self.shed_reads.get(),
            worker_queue_length: self.executor.get_queue_length(),
            ..self.gate.get_metrics()
        }
    }

    /// Returns the node's role, watermarks and view of the cluster.
    pub fn get_status(&self) -> StatusResponse {
        let log = &self.replica.log;
        let log_status = log.get_status();
        let engine_status = self.replica.engine.get_status();
        let watermark = self.replica.engine.get_watermark().to_u64();
        let is_ready = self.is_ready();
        let reports = log.get_peer_reports();
        let build_member = |member: &Member| {
            if member.replica == self.member.replica {
                MemberStatus {
                    is_voter: log_status.is_voter,
                    is_ready,
                    watermark,
                    report_age_ms: Some(0),
                    lag_ms: self.replica.get_lag_ms(),
                    reads_per_second: self.reads_per_second.load(Ordering::Relaxed),
                    ..build_peer_status(member, &[])
                }
            } else {
                build_peer_status(member, &reports)
            }
        };
        let indexes = engine_status.indexes.into_iter().map(|index| IndexStatus {
            collection: index.collection,
            name: index.name,
            watermark: index.watermark.to_u64(),
            backlog_rows: index.backlog_rows,
            memory_bytes: index.memory_bytes,
            sampled_recall: index.sampled_recall,
        });
        StatusResponse {
            node_id: self.node_id.clone(),
            leader_id: log_status.leader.map(format_node_id),
            is_voter: log_status.is_voter,
            is_ready,
            applied_timestamp: self.replica.store.get_applied_timestamp().0,
            indexes: indexes.collect(),
            zone: self.member.zone.clone(),
            members: log_status.members.iter().map(build_member).collect(),
            cluster_id: log
                .get_cluster_identity()
                .map(|identity| format!("{:016x}", identity.cluster_id)),
            watermark,
            index_inserted_rows: engine_status.inserted_rows,
            recovery_cause: log_status.recovery_cause.as_ref().map(ToString::to_string),
            catch_up: describe_catch_up(&log_status, *self.replay.lock(), engine_status.catch_up),
            ..StatusResponse::default()
        }
    }
}

/// Returns the earliest unfinished phase of catch-up.
fn describe_catch_up(
    log: &LogStatus,
    replay: Option<ReplayProgress>,
    indexing: Option<CatchUpProgress>,
) -> Option<Progress> {
    let build = |phase: &str, completed, total, remaining: Option<Duration>| Progress {
        phase: phase.to_owned(),
        completed,
        total,
        remaining_ms: remaining.map(|remaining| remaining.as_millis() as u64),
    };
    if let Some(transfer) = &log.transfer {
        return Some(build(
            "transfer",
            transfer.received_bytes,
            transfer.total_bytes,
            transfer.remaining_time,
        ));
    }
    if let Some(replay) = replay {
        return Some(build(
            "replay",
            replay.completed_entries,
            replay.total_entries,
            replay.remaining,
        ));
    }
    indexing.map(|progress| {
        build(
            "indexing",
            progress.indexed_rows,
            progress.total_rows,
            progress.remaining,
        )
    })
}

fn build_peer_status(member: &Member, reports: &[PeerReport]) -> MemberStatus {
    let peer = reports
        .iter()
        .find(|peer| peer.member.replica == member.replica);
    MemberStatus {
        node_id: format_node_id(member.replica),
        url: member.url.clone(),
        zone: member.zone.clone(),
        is_voter: peer.is_some_and(|peer| peer.is_voter),
        is_ready: peer.is_some_and(|peer| peer.report.is_ready),
        watermark: peer.map_or(0, |peer| peer.report.watermark.to_u64()),
        report_age_ms: peer.map(|peer| peer.age.as_millis().try_into().unwrap_or(u32::MAX)),
        lag_ms: peer.map_or(0, |peer| peer.report.lag_ms),
        reads_per_second: peer.map_or(0, |peer| peer.report.load),
    }
}
