//! What an index node reports about itself. None of it needs a peer.
//!
//! The node is ready when it has the active layout and its copies in that layout are caught up. An
//! index backlog that at least half of a shard's other copies have too, as in a restore, does not
//! count. No node is ready while a shard has no ready copy.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tidegate_core::Timestamp;
use tidegate_core::limits::DEFAULT_MAX_STALENESS_MS;
use tidegate_log::{ChecksumState, format_node_id};
use tidegate_proto::{
    BuildVersion, ChecksumStatus, CopyReport, IndexNodeReport, IndexNodeStatus, LogNode,
    MemberStatus, NodeRole, NodeState, ShardStatus, StatusResponse,
};
use tidegate_scheduler::WorkClass;

use super::IndexNode;
use super::hosting::HostedCopy;
use crate::divergence::build_checksum_status;
use crate::status::{build_index_status, describe_indexing, format_cluster_id};

/// Shard requests queue in sockets, where the node cannot count them. So that clients spare it, each
/// percent of CPU load above this counts as one pending read.
const QUEUEING_BUSY_PERCENT: u32 = 50;
/// Building a copy takes precedence over searches. It counts as this many pending reads, at which
/// clients prefer any other copy.
const BUILDING_PENDING_READS: u32 = 256;

impl IndexNode {
    /// Returns whether the node coordinates searches, and its copies in the active layout are
    /// caught up and within the default staleness bound. Only the rows must be within that bound
    /// during an index backlog that most copies have, because no other node could do better.
    pub(crate) fn is_ready(&self) -> bool {
        let Some(floor) = self.get_freshness_floor() else {
            return false;
        };
        let assignments = self.hosting.assignments.load();
        let mut copies = assignments
            .iter()
            .filter(|entry| entry.is_active)
            .map(|entry| &entry.copy);
        let is_fresh = |copy: &HostedCopy| {
            copy.shard.get_watermark().covers(floor)
                || self.cluster.has_shared_backlog.load(Ordering::Relaxed)
                    && copy.lagging_collection.lock().is_some()
                    && copy.shard.get_applied_timestamp() >= floor
        };
        self.reader.coordinator.has_routes()
            && copies.all(|copy| copy.shard.is_ready() && is_fresh(copy))
    }

    /// Returns whether a log node that has a quorum has answered recently.
    pub(crate) fn is_ready_for_writes(&self) -> bool {
        self.get_freshness_floor().is_some()
    }

    fn get_freshness_floor(&self) -> Option<Timestamp> {
        let max_staleness = Duration::from_millis(DEFAULT_MAX_STALENESS_MS.into());
        self.cluster.freshness.get_floor(max_staleness)
    }

    pub(crate) fn get_state(&self) -> NodeState {
        let leader_id = Option::clone(&self.cluster.leader_id.load());
        let state =
            self.reader
                .build_state(leader_id, self.is_ready(), self.get_serving_watermark());
        let busy_percent = self.busy_percent.load(Ordering::Relaxed);
        NodeState {
            busy_percent,
            // Until a heartbeat is answered, the links have only the cluster of the last run.
            cluster_id: self
                .cluster
                .identity
                .get()
                .map(|identity| identity.cluster_id),
            active_layout: self.reader.coordinator.get_layout_id(),

            pending_reads: state.pending_reads
                + busy_percent.saturating_sub(QUEUEING_BUSY_PERCENT)
                + BUILDING_PENDING_READS * u32::from(self.hosting.is_building()),
            ..state
        }
    }

    pub(crate) fn get_newest_confirmation(&self) -> Option<(Timestamp, Duration)> {
        self.cluster.freshness.get_newest()
    }

    pub(crate) fn get_lag_ms(&self) -> u32 {
        let newest = self.cluster.get_newest_commit();
        let lag = newest.saturating_duration_since(self.get_serving_watermark().0);
        lag.as_millis().try_into().unwrap_or(u32::MAX)
    }

    pub(crate) fn list_unavailable_shards(&self) -> Vec<u32> {
        self.cluster
            .membership
            .borrow()
            .map
            .list_unavailable_shards()
    }

    fn get_checksum_status(&self) -> ChecksumStatus {
        let assignments = self.hosting.assignments.load();
        let copies: Vec<_> = assignments
            .iter()
            .map(|entry| entry.copy.shard.get_verification())
            .collect();
        let is_divergent = copies.iter().any(|copy| copy.is_divergent);
        let problem = "a copy of a shard differs from the log, and waits for its rebuild";
        build_checksum_status(
            if is_divergent {
                ChecksumState::ChecksumMismatch
            } else {
                ChecksumState::Consistent
            },
            is_divergent.then(|| problem.into()),
            copies
                .iter()
                .map(|copy| copy.verified_timestamp)
                .min()
                .unwrap_or_default(),
            copies.iter().filter_map(|copy| copy.divergence_time).max(),
        )
    }

    pub(super) fn build_report(&self) -> IndexNodeReport {
        let assignments = self.hosting.assignments.load();
        let copies = assignments.iter().map(|entry| {
            let status = entry.copy.shard.get_status();
            let (epoch, checksums) = entry.copy.shard.list_checksums();
            let lagging_collection = entry.copy.lagging_collection.lock().clone();
            CopyReport {
                layout: entry.copy.key.layout,
                shard: entry.copy.key.shard,
                is_ready: status.is_ready,
                watermark: status.watermark.to_u64(),
                row_count: status.row_count,
                attribute_index_bytes: status.attribute_index_bytes,
                is_evicted: entry.copy.shard.is_evicted(),
                is_behind: lagging_collection.is_some(),
                lagging_collection: lagging_collection.unwrap_or_default(),
                search_count: entry.copy.search_count.get(),
                checksums,
                epoch,
            }
        });
        let copies = Vec::from_iter(copies);
        let row_count = copies.iter().map(|copy| copy.row_count as usize).sum();
        let member = &self.config.member;
        let memory = self.cluster.memory.get_usage();
        IndexNodeReport {
            node_id: self.reader.node_id.clone(),
            url: member.url.clone(),
            zone: member.zone.clone(),
            replica: Some(member.replica).filter(|_| self.config.has_fixed_replica()),
            is_ready: self.is_ready(),
            copies,
            reads_per_second: self.reader.get_reads_per_second(),
            busy_percent: self.busy_percent.load(Ordering::Relaxed),
            memory_limit_bytes: memory.limit_bytes,
            // Scaled, so that the memory of other processes counts too.
            memory_used_bytes: (memory.get_used_ratio() * memory.limit_bytes as f64) as u64,
            memory_other_bytes: memory.other_bytes,
            can_reuse_memory: self.cluster.memory.can_reuse_memory(row_count),
            is_leaving: self.hosting.is_leaving.load(Ordering::Relaxed),
            has_left: self.hosting.has_left.load(Ordering::Relaxed),
            ingest_cores: WorkClass::Ingest.get_rate().map(|rate| rate as f32),
            core_count: self.config.thread_count as u32,
            build: Some(BuildVersion::get_current()),
        }
    }

    /// Of the other nodes, it knows only what the map says.
    pub(crate) fn get_status(&self) -> StatusResponse {
        let state = self.get_state();
        let membership = self.cluster.membership.borrow().clone();
        let assignments = self.hosting.assignments.load();
        let engines: Vec<_> = assignments
            .iter()
            .filter_map(|entry| Some((entry.copy.key, entry.copy.shard.get_engine_status()?)))
            .collect();
        let indexes = engines.iter().flat_map(|(key, engine)| {
            engine.indexes.iter().cloned().map(move |mut index| {
                index.name = format!("{}/{}-{}", index.name, key.layout, key.shard);
                build_index_status(index)
            })
        });
        let describe_member = |node: &LogNode| MemberStatus {
            node_id: format_node_id(node.replica),
            url: node.url.clone(),
            zone: node.zone.clone(),
            ..MemberStatus::default()
        };
        let index_nodes = membership.map.nodes.iter().map(|node| {
            let is_own = node.id == state.node_id;
            IndexNodeStatus {
                node_id: node.id.clone(),
                url: node.url.clone(),
                zone: node.zone.clone(),
                replica: node.replica,
                shards: membership.map.list_served_shards(node),
                is_ready: if is_own {
                    state.is_ready
                } else {
                    !node.is_down
                },
                watermark: if is_own { state.watermark } else { 0 },
                build: is_own.then(BuildVersion::get_current),
                ..IndexNodeStatus::default()
            }
        });
        let shards = self
            .build_report()
            .copies
            .into_iter()
            .map(|copy| ShardStatus {
                layout: copy.layout,
                shard: copy.shard,
                is_ready: copy.is_ready,
                watermark: copy.watermark,
                row_count: copy.row_count,
            });
        let unavailable_shards = self.list_unavailable_shards();
        StatusResponse {
            role: NodeRole::Index.into(),
            build: Some(BuildVersion::get_current()),
            cluster_version: self.get_cluster_version().to_number(),
            is_voter: false,
            is_ready: state.is_ready && unavailable_shards.is_empty(),
            applied_timestamp: self.hosting.get_newest_watermark().to_u64(),
            watermark: state.watermark,
            indexes: indexes.collect(),
            zone: self.config.member.zone.clone(),
            members: membership.log_nodes.iter().map(describe_member).collect(),
            cluster_id: self.cluster.identity.get().map(format_cluster_id),
            recovery_cause: None,
            space_alarm: None,
            catch_up: engines
                .iter()
                .find_map(|(_, engine)| engine.catch_up.map(describe_indexing)),
            index_inserted_rows: engines.iter().map(|(_, engine)| engine.inserted_rows).sum(),
            index_nodes: index_nodes.collect(),
            active_layout: membership.map.get_active_layout_id(),
            shards: shards.collect(),
            checksum: Some(self.get_checksum_status()),
            unavailable_shards,
            node_id: state.node_id,
            leader_id: state.leader_id,
        }
    }
}
