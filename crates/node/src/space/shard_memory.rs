//! Derives from the index nodes' reports how many more rows the shards can take.
//!
//! A report shows a write's memory only after the copy has received and indexed it, and the writes of
//! that interval can exceed the margin of the alarm. See `journal/bug-oversized-restore-stops-searches.md`.
//! An outage only makes that interval longer. See `journal/bug-index-outage-clears-memory-alarm.md`.

use std::collections::VecDeque;
use std::path::Path;
use std::{fs, io};

use prost::Message;
use tidegate_core::Timestamp;
use tidegate_proto::{CopyReport, IndexNodeReport};
use tidegate_shard::Topology;
use tidegate_store::Store;

use super::{MEMORY_EXHAUSTED_RATIO, UPDATE_MEMORY_FACTOR, has_memory_alarm};

/// Covers a minute of continuous writes.
const MAX_SAMPLE_COUNT: usize = 600;

/// Holds a [`LayoutMemory`] for the next run of the log node.
const FILE_NAME: &str = "shard-memory";

/// The value of [`Store::get_total_written_bytes`] above which an index node could be exhausted.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(super) struct WriteLimit {
    #[prost(uint64, tag = 1)]
    pub max_written_bytes: u64,
    #[prost(string, tag = 2)]
    pub node_id: String,
}

/// Each field applies to most copies of one shard.
#[derive(Clone, PartialEq, Message)]
struct ShardMemory {
    /// An index node that is low on memory.
    #[prost(string, optional, tag = 1)]
    alarm_node_id: Option<String>,
    #[prost(message, optional, tag = 2)]
    write_limit: Option<WriteLimit>,
}

/// What each shard of the active layout reported when it last had a ready copy on a live node.
#[derive(Clone, PartialEq, Message)]
pub(super) struct LayoutMemory {
    #[prost(uint64, tag = 1)]
    layout: u64,
    #[prost(message, repeated, tag = 2)]
    shards: Vec<ShardMemory>,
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

    /// Returns `u64::MAX` if the memory limit of `node` is unknown. Similar vectors go to one
    /// shard, so `copy` may receive every written row.
    fn compute_max_written_bytes(&self, node: &IndexNodeReport, copy: &CopyReport) -> u64 {
        if node.memory_limit_bytes == 0 {
            return u64::MAX;
        }
        let sample_count = (self.0).partition_point(|sample| sample.0 <= Timestamp(copy.watermark));
        let sample = self.0.get(sample_count.saturating_sub(1));
        let free_bytes = ((MEMORY_EXHAUSTED_RATIO * node.memory_limit_bytes as f64) as u64)
            .saturating_sub(node.memory_used_bytes);
        free_bytes / UPDATE_MEMORY_FACTOR + sample.map_or(0, |sample| sample.1)
    }
}

impl LayoutMemory {
    /// Reads the file in `directory`. Without it, a shard has no limit until a ready copy reports.
    pub fn load_file(directory: &Path) -> Self {
        let bytes = fs::read(directory.join(FILE_NAME)).unwrap_or_default();
        Self::decode(&bytes[..]).unwrap_or_default()
    }

    pub fn save_file(&self, directory: &Path) -> io::Result<()> {
        let path = directory.join(FILE_NAME);
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, self.encode_to_vec())?;
        fs::rename(temporary_path, path)
    }

    /// Returns the state for a run whose count starts at `written_bytes`. The limits are rounded
    /// down to a power of two, so that the file rarely changes.
    pub fn rebase_limits(&self, written_bytes: u64) -> Self {
        let mut rebased = self.clone();
        for limit in (rebased.shards.iter_mut()).flat_map(|shard| &mut shard.write_limit) {
            let free_bytes = limit.max_written_bytes.saturating_sub(written_bytes);
            limit.max_written_bytes = free_bytes.checked_ilog2().map_or(0, |power| 1 << power);
        }
        rebased
    }

    pub fn find_write_limit(&self) -> Option<WriteLimit> {
        let limits = self.shards.iter().flat_map(|shard| &shard.write_limit);
        limits.min().cloned()
    }

    /// Returns an index node whose alarm applies to most copies of some shard.
    pub fn record_reports(
        &mut self,
        topology: &Topology,
        history: &WriteHistory,
    ) -> Option<String> {
        let state = topology.get_map();
        let Some(layout) = &state.map.active else {
            // Version 0 means that the node has not applied the map yet.
            if state.version != 0 {
                self.shards.clear();
            }
            return None;
        };
        if self.layout != layout.id {
            (self.layout, self.shards) = (layout.id, Vec::new());
        }
        (self.shards).resize_with(layout.shard_count as usize, ShardMemory::default);
        let (overview, mut alarm_node_id) = (topology.get_overview(), None);
        for (shard, copies) in (0..).zip(state.map.group_copies(layout)) {
            let reports = copies.iter().filter_map(|&(node_index, _)| {
                let node = &*overview
                    .find_live_node(&state.map.nodes[node_index].id)?
                    .report;
                let copy = (node.copies.iter())
                    .find(|copy| (copy.layout, copy.shard) == (layout.id, shard))?;
                Some((node, copy))
            });
            let memory = &mut self.shards[shard as usize];
            alarm_node_id = alarm_node_id.or(memory.record_reports(reports.collect(), history));
        }
        alarm_node_id
    }
}

impl ShardMemory {
    /// Records the `reports` of the shard's live copies, and returns the node that raises its alarm.
    /// A copy that is not ready lacks rows, so its memory can raise an alarm, but not end one.
    fn record_reports(
        &mut self,
        mut reports: Vec<(&IndexNodeReport, &CopyReport)>,
        history: &WriteHistory,
    ) -> Option<String> {
        let has_ready_copy = reports.iter().any(|(_, copy)| copy.is_ready);
        reports.retain(|(_, copy)| copy.is_ready == has_ready_copy);

        // An eviction frees the node's memory, but the shard needs it again.
        let mut alarms =
            (reports.iter()).filter(|(node, copy)| copy.is_evicted || has_memory_alarm(node));
        let alarm_node_id = (alarms.nth(reports.len() / 2)).map(|(node, _)| node.node_id.clone());
        if has_ready_copy {
            let mut limits = Vec::from_iter(reports.iter().map(|(node, copy)| WriteLimit {
                max_written_bytes: history.compute_max_written_bytes(node, copy),
                node_id: node.node_id.clone(),
            }));
            limits.sort_unstable();
            self.write_limit = limits.into_iter().nth(reports.len() / 2);
            self.alarm_node_id.clone_from(&alarm_node_id);
        }
        alarm_node_id.or_else(|| self.alarm_node_id.clone())
    }
}
