//! What a node reports about itself. None of it needs a peer, so a node that is cut off answers.

use std::time::Duration;

use tidegate_core::ClusterIdentity;
use tidegate_index::CatchUpProgress;
use tidegate_log::{LogStatus, Member, PeerReport, format_node_id};
use tidegate_proto::{
    BuildVersion, IndexStatus, MemberStatus, NodeRole, NodeState, Progress, StatusResponse,
};

use crate::LogNode;
use crate::replay::ReplayProgress;

impl LogNode {
    pub(crate) fn is_ready(&self) -> bool {
        self.replica.is_ready()
    }

    pub(crate) fn is_ready_for_writes(&self) -> bool {
        self.replica
            .is_fresh(self.replica.store.get_applied_timestamp())
    }

    pub(crate) fn list_unavailable_shards(&self) -> Vec<u32> {
        self.sharding
            .topology
            .get_map()
            .map
            .list_unavailable_shards()
    }

    pub(crate) fn get_state(&self) -> NodeState {
        let leader_id = self.replica.log.get_leader().map(format_node_id);
        let watermark = self.replica.engine.get_watermark();
        NodeState {
            cluster_writes_per_second: self.replica.log.get_commands_per_second() as u32,
            ..self
                .reader
                .build_state(leader_id, self.is_ready(), watermark)
        }
    }

    pub(crate) fn get_status(&self) -> StatusResponse {
        let log = &self.replica.log;
        let log_status = log.get_status();
        let engine_status = self.replica.engine.get_status();
        let watermark = self.replica.engine.get_watermark().to_u64();
        let is_ready = self.is_ready();
        let reports = log.get_peer_reports();
        let build_member = |member: &Member| {
            let status = if member.replica == self.member.replica {
                MemberStatus {
                    is_voter: log_status.is_voter,
                    is_ready,
                    watermark,
                    report_age_ms: Some(0),
                    lag_ms: self.replica.get_lag_ms(),
                    reads_per_second: self.reader.get_reads_per_second(),
                    ..build_peer_status(member, &[], Some(BuildVersion::get_current()))
                }
            } else {
                let build = log.get_peer_build(member.replica).map(Into::into);
                build_peer_status(member, &reports, build)
            };
            let round_trip = log_status.round_trips.get(&member.replica);
            MemberStatus {
                round_trip_ms: round_trip.map(|time| time.as_secs_f32() * 1000.0),
                is_learner: log_status.learners.contains(&member.replica),
                ..status
            }
        };
        let indexes = engine_status.indexes.into_iter().map(build_index_status);
        let role = if self.reader.coordinator.has_routes() {
            NodeRole::Log
        } else {
            NodeRole::Combined
        };
        let unavailable_shards = self.list_unavailable_shards();
        let (active_layout, index_nodes) = self.sharding.list_index_nodes();
        StatusResponse {
            node_id: self.reader.node_id.clone(),
            leader_id: log_status.leader.map(format_node_id),
            is_voter: log_status.is_voter,
            is_ready: is_ready && unavailable_shards.is_empty(),
            applied_timestamp: self.replica.store.get_applied_timestamp().0,
            indexes: indexes.collect(),
            zone: self.member.zone.clone(),
            members: log_status.members.iter().map(build_member).collect(),
            cluster_id: log.get_cluster_identity().map(format_cluster_id),
            watermark,
            index_inserted_rows: engine_status.inserted_rows,
            recovery_cause: log_status.recovery_cause.as_ref().map(ToString::to_string),
            space_alarm: self
                .get_space_status()
                .alarm
                .map(|(_, description)| description),
            catch_up: describe_catch_up(&log_status, *self.replay.lock(), engine_status.catch_up),
            role: role.into(),
            build: Some(BuildVersion::get_current()),
            cluster_version: log.get_cluster_version().to_number(),
            index_nodes,
            active_layout,
            shards: Vec::new(),
            checksum: Some(self.get_checksum_status()),
            unavailable_shards,
        }
    }
}

pub(crate) fn build_index_status(index: tidegate_index::IndexStatus) -> IndexStatus {
    IndexStatus {
        collection: index.collection,
        name: index.name,
        watermark: index.watermark.to_u64(),
        backlog_rows: index.backlog_rows,
        memory_bytes: index.memory_bytes,
        sampled_recall: index.sampled_recall,
    }
}

pub(crate) fn format_cluster_id(identity: ClusterIdentity) -> String {
    format!("{:016x}", identity.cluster_id)
}

pub(crate) fn build_progress(
    phase: &str,
    completed: u64,
    total: u64,
    remaining: Option<Duration>,
) -> Progress {
    Progress {
        phase: phase.to_owned(),
        completed,
        total,
        remaining_ms: remaining.map(|remaining| remaining.as_millis() as u64),
    }
}

pub(crate) fn describe_indexing(progress: CatchUpProgress) -> Progress {
    build_progress(
        "indexing",
        progress.indexed_rows,
        progress.total_rows,
        progress.remaining,
    )
}

/// Returns the earliest unfinished phase of catch-up.
fn describe_catch_up(
    log: &LogStatus,
    replay: Option<ReplayProgress>,
    indexing: Option<CatchUpProgress>,
) -> Option<Progress> {
    if let Some(transfer) = &log.transfer {
        return Some(build_progress(
            "transfer",
            transfer.received_bytes,
            transfer.total_bytes,
            transfer.remaining_time,
        ));
    }
    if let Some(replay) = replay {
        return Some(build_progress(
            "replay",
            replay.completed_entries,
            replay.total_entries,
            replay.remaining,
        ));
    }
    indexing.map(describe_indexing)
}

fn build_peer_status(
    member: &Member,
    reports: &[PeerReport],
    build: Option<BuildVersion>,
) -> MemberStatus {
    let peer = reports
        .iter()
        .find(|peer| peer.member.replica == member.replica);
    MemberStatus {
        node_id: format_node_id(member.replica),
        url: member.url.clone(),
        zone: member.zone.clone(),
        is_voter: peer.is_some_and(|peer| peer.is_voter),
        is_learner: false,
        round_trip_ms: None,
        is_ready: peer.is_some_and(|peer| peer.report.is_ready),
        watermark: peer.map_or(0, |peer| peer.report.watermark.to_u64()),
        report_age_ms: peer.map(|peer| peer.age.as_millis().try_into().unwrap_or(u32::MAX)),
        lag_ms: peer.map_or(0, |peer| peer.report.lag_ms),
        reads_per_second: peer.map_or(0, |peer| peer.report.load),
        build,
    }
}
