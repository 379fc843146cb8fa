//! Derives from the index nodes' reports how many more rows the shards can take.
//!
//! A report shows a write's memory only after the copy has received and indexed it, and the writes of
//! that interval can exceed the margin of the alarm. See `journal/bug-oversized-restore-stops-searches.md`.

use std::collections::VecDeque;

use tidegate_core::Timestamp;
use tidegate_proto::{CopyReport, IndexNodeReport};
use tidegate_shard::Topology;
use tidegate_store::Store;

use super::{MEMORY_EXHAUSTED_RATIO, UPDATE_MEMORY_FACTOR, has_memory_alarm};

/// Covers a minute of continuous writes.
const MAX_SAMPLE_COUNT: usize = 600;

/// The value of [`Store::get_total_written_bytes`] above which an index node could be exhausted.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WriteLimit {
    pub max_written_bytes: u64,
    pub node_id: String,
}

/// Each field applies to most copies of some shard.
#[derive(Default)]
pub(super) struct ShardMemory {
    /// An index node that is low on memory.
    pub alarm_node_id: Option<String>,
    pub write_limit: Option<WriteLimit>,
}

/// Samples of the applied timestamp and [`Store::get_total_written_bytes`], oldest first.
#[derive(Default)]
pub(super) struct WriteHistory(VecDeque<(Timestamp, u64)>);

impl WriteHistory {
    pub fn record_sample(&mut self, store: &Store) {
        let written_bytes = store.get_total_written_bytes();
        if self.0.back().is_none_or(|last| last.1 != written_bytes) {
            if self.0.len() == MAX_SAMPLE_COUNT {
                self.0.pop_front();
            }
            self.0
                .push_back((store.get_applied_timestamp(), written_bytes));
        }
    }

    /// Returns `u64::MAX` if `copy` is not ready, or the memory limit of `node` is unknown.
    fn compute_max_written_bytes(
        &self,
        node: &IndexNodeReport,
        copy: &CopyReport,
        shard_count: u32,
    ) -> u64 {
        if !copy.is_ready || node.memory_limit_bytes == 0 {
            return u64::MAX;
        }
        let sample_count = (self.0).partition_point(|sample| sample.0 <= Timestamp(copy.watermark));
        let sample = self.0.get(sample_count.saturating_sub(1));
        let free_bytes = ((MEMORY_EXHAUSTED_RATIO * node.memory_limit_bytes as f64) as u64)
            .saturating_sub(node.memory_used_bytes);
        let copies = node
            .copies
            .iter()
            .filter(|other| other.layout == copy.layout);
        (free_bytes / UPDATE_MEMORY_FACTOR / copies.count() as u64)
            .saturating_mul(shard_count.into())
            .saturating_add(sample.map_or(0, |sample| sample.1))
    }
}

/// Counts the ready copies of each active shard on live nodes, and the others only if none is ready.
pub(super) fn measure_shard_memory(topology: &Topology, history: &WriteHistory) -> ShardMemory {
    let (state, mut memory) = (topology.get_map(), ShardMemory::default());
    let Some(layout) = &state.map.active else {
        return memory;
    };
    let overview = topology.get_overview();
    for (shard, copies) in (0..).zip(state.map.group_copies(layout)) {
        let mut reports = Vec::from_iter(copies.iter().filter_map(|&(node_index, _)| {
            let node = &*overview
                .find_live_node(&state.map.nodes[node_index].id)?
                .report;
            let copy = (node.copies.iter())
                .find(|copy| (copy.layout, copy.shard) == (layout.id, shard))?;
            Some((node, copy))
        }));
        let has_ready_copy = reports.iter().any(|(_, copy)| copy.is_ready);
        reports.retain(|(_, copy)| copy.is_ready == has_ready_copy);

        // An eviction frees the node's memory, but the shard needs it again.
        let mut alarms =
            (reports.iter()).filter(|(node, copy)| copy.is_evicted || has_memory_alarm(node));
        if let Some((node, _)) = alarms.nth(reports.len() / 2) {
            memory.alarm_node_id = Some(node.node_id.clone());
        }
        let mut limits = Vec::from_iter(reports.iter().map(|(node, copy)| WriteLimit {
            max_written_bytes: history.compute_max_written_bytes(node, copy, layout.shard_count),
            node_id: node.node_id.clone(),
        }));
        limits.sort_unstable();
        let majority_limit = limits.into_iter().nth(reports.len() / 2);
        memory.write_limit = memory.write_limit.into_iter().chain(majority_limit).min();
    }
    memory
}
