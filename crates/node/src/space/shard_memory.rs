//! Derives from the index nodes' reports how many more rows the shards can take.
//!
//! A report shows a write's memory only after the copy has received and indexed it, and the writes of
//! that interval can exceed the margin of the alarm. See `journal/bugs/oversized-restore-stops-searches.md`.
//! An outage only makes that interval longer. See `journal/bugs/index-outage-clears-memory-alarm.md`.
//!
//! A write counts five times its size, as do the rows that are not indexed yet, and it first
//! waits if indexing would make room. A shard without a ready copy keeps the alarm and the free
//! memory that it last reported. Writes use that up, and deletes return none of it until a copy is
//! ready.

use std::collections::VecDeque;
use std::io;
use std::path::Path;

use prost::Message;
use tidegate_core::Timestamp;
use tidegate_proto::{CopyReport, IndexNodeReport};
use tidegate_shard::Topology;
use tidegate_store::Store;
use tidegate_store::file::{FileFormat, read_file, write_file};

use super::{MEMORY_EXHAUSTED_RATIO, UPDATE_MEMORY_FACTOR, has_memory_alarm};

/// Covers a minute of continuous writes. Beyond that, the older half is thinned out.
const MAX_SAMPLE_COUNT: usize = 600;

/// Holds a [`LayoutMemory`] for the next run of the log node.
const FILE_NAME: &str = "shard-memory";
const FORMAT: FileFormat = FileFormat {
    magic: *b"TGSHDMEM",
    version: 1,
};

/// The value of [`Store::get_total_written_bytes`] above which an index node could be exhausted.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Message)]
pub(super) struct WriteLimit {
    #[prost(uint64, tag = 1)]
    pub max_written_bytes: u64,
    #[prost(string, tag = 2)]
    pub node_id: String,
    /// The largest write that fits once the copy has indexed all rows. It is 0 while the shard has
    /// no ready copy, because no report raises the limit then.
    #[prost(uint64, tag = 3)]
    pub max_pending_bytes: u64,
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
pub(crate) struct LayoutMemory {
    #[prost(uint64, tag = 1)]
    layout: u64,
    #[prost(message, repeated, tag = 2)]
    shards: Vec<ShardMemory>,
    #[prost(uint64, optional, tag = 3)]
    cluster_id: Option<u64>,
    /// In the file, the limits apply to the writes after this timestamp.
    #[prost(uint64, tag = 4)]
    timestamp: u64,
}

/// Samples of the applied timestamp and [`Store::get_total_written_bytes`], oldest first.
#[derive(Default)]
pub(super) struct WriteHistory(VecDeque<(Timestamp, u64)>);

impl WriteHistory {
    pub fn record_sample(&mut self, store: &Store) {
        let written_bytes = store.get_total_written_bytes();
        if self.0.back().is_none_or(|last| last.1 != written_bytes) {
            self.push_sample(store.get_applied_timestamp(), written_bytes);
        }
    }

    /// The first sample stays, or else the limit of a copy that lags behind it would keep rising.
    fn push_sample(&mut self, timestamp: Timestamp, written_bytes: u64) {
        if self.0.len() == MAX_SAMPLE_COUNT {
            let mut indexes = 0..;
            self.0.retain(|_| {
                indexes
                    .next()
                    .is_some_and(|index| index % 2 == 0 || index >= MAX_SAMPLE_COUNT / 2)
            });
        }
        self.0.push_back((timestamp, written_bytes));
    }

    /// Similar vectors go to one shard, so `copy` may receive every written row.
    fn compute_max_written_bytes(&self, node: &IndexNodeReport, copy: &CopyReport) -> u64 {
        let sample_count = self
            .0
            .partition_point(|sample| sample.0 <= Timestamp(copy.watermark));
        let sample = self.0.get(sample_count.saturating_sub(1));
        compute_max_pending_bytes(node).saturating_add(sample.map_or(0, |sample| sample.1))
    }
}

/// Returns the size of the rows that `node` has memory for, or `u64::MAX` if its limit is unknown.
fn compute_max_pending_bytes(node: &IndexNodeReport) -> u64 {
    if node.memory_limit_bytes == 0 {
        return u64::MAX;
    }
    let used_ratio = node.memory_used_bytes as f64 / node.memory_limit_bytes as f64;
    let usable_bytes = node
        .memory_limit_bytes
        .saturating_sub(node.memory_other_bytes);
    ((MEMORY_EXHAUSTED_RATIO - used_ratio).max(0.0) * usable_bytes as f64) as u64
        / UPDATE_MEMORY_FACTOR
}

impl LayoutMemory {
    /// Reads the file in `directory`. Without an intact one, a shard has no limit until a ready copy reports.
    pub fn load_file(directory: &Path) -> Self {
        let bytes = read_file(&directory.join(FILE_NAME), FORMAT).unwrap_or_default();
        Self::decode(&bytes[..]).unwrap_or_default()
    }

    pub fn save_file(&self, directory: &Path) -> io::Result<()> {
        write_file(&directory.join(FILE_NAME), FORMAT, &self.encode_to_vec()).map(drop)
    }

    /// Returns the timestamp through which the loaded limits already count the writes.
    pub fn get_timestamp(&self) -> Timestamp {
        Timestamp(self.timestamp)
    }

    /// Discards the state if it was loaded from the file of a cluster other than `cluster_id`.
    pub(super) fn bind_cluster(&mut self, cluster_id: u64, store: &Store) {
        if self.cluster_id.is_some_and(|id| id != cluster_id) {
            *self = Self::default();
            store.set_counting_start(Timestamp::ZERO);
        }
        self.cluster_id = Some(cluster_id);
    }

    /// Returns the state for a run whose count starts at the last sample of `history`. The limits are
    /// rounded down to a power of two, which leaves a margin for the writes until the next save.
    pub(super) fn rebase_limits(&self, history: &WriteHistory) -> Self {
        if self.shards.is_empty() {
            return Self::default();
        }
        let (timestamp, written_bytes) = history.0.back().copied().unwrap_or_default();
        let mut rebased = self.clone();
        rebased.timestamp = self.timestamp.max(timestamp.0);
        for limit in rebased
            .shards
            .iter_mut()
            .flat_map(|shard| &mut shard.write_limit)
        {
            let free_bytes = limit.max_written_bytes.saturating_sub(written_bytes);
            limit.max_written_bytes = free_bytes.checked_ilog2().map_or(0, |power| 1 << power);
            limit.max_pending_bytes = 0;
        }
        rebased
    }

    pub(super) fn find_write_limit(&self) -> Option<WriteLimit> {
        let limits = self.shards.iter().flat_map(|shard| &shard.write_limit);
        limits.min().cloned()
    }

    /// Until its own copies report, each shard of a new layout has the previous layout's lowest limit.
    fn set_layout(&mut self, layout: u64, shard_count: usize) {
        if (self.layout, self.shards.len()) != (layout, shard_count) {
            let inherited = ShardMemory {
                alarm_node_id: self
                    .shards
                    .iter()
                    .find_map(|shard| shard.alarm_node_id.clone()),
                write_limit: self.find_write_limit(),
            };
            (self.layout, self.shards) = (layout, vec![inherited; shard_count]);
        }
    }

    /// Returns an index node whose alarm applies to most copies of some shard.
    pub(super) fn record_reports(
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
        self.set_layout(layout.id, layout.shard_count as usize);
        let (overview, mut alarm_node_id) = (topology.get_overview(), None);
        for (shard, copies) in (0..).zip(state.map.group_copies(layout)) {
            let reports = copies.iter().filter_map(|&(node_index, _)| {
                let node = &*overview
                    .find_live_node(&state.map.nodes[node_index].id)?
                    .report;
                let copy = node
                    .copies
                    .iter()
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
        let mut alarms = reports
            .iter()
            .filter(|(node, copy)| copy.is_evicted || has_memory_alarm(node));
        let alarm_node_id = alarms
            .nth(reports.len() / 2)
            .map(|(node, _)| node.node_id.clone());
        if has_ready_copy {
            let mut limits = Vec::from_iter(reports.iter().map(|(node, copy)| WriteLimit {
                max_written_bytes: history.compute_max_written_bytes(node, copy),
                node_id: node.node_id.clone(),
                max_pending_bytes: compute_max_pending_bytes(node),
            }));
            limits.sort_unstable();
            self.write_limit = limits.into_iter().nth(reports.len() / 2);
            self.alarm_node_id.clone_from(&alarm_node_id);
        } else if let Some(limit) = &mut self.write_limit {
            limit.max_pending_bytes = 0;
        }
        alarm_node_id.or_else(|| self.alarm_node_id.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_memory(limits: &[u64]) -> LayoutMemory {
        let create_shard = |&max_written_bytes| ShardMemory {
            alarm_node_id: None,
            write_limit: Some(WriteLimit {
                max_written_bytes,
                ..WriteLimit::default()
            }),
        };
        LayoutMemory {
            layout: 1,
            shards: limits.iter().map(create_shard).collect(),
            ..LayoutMemory::default()
        }
    }

    #[test]
    fn the_limit_of_a_copy_does_not_rise_while_its_watermark_stands_still() {
        let node = IndexNodeReport {
            memory_limit_bytes: 1,
            ..IndexNodeReport::default()
        };
        let compute_limit = |history: &WriteHistory, watermark| {
            let copy = CopyReport {
                watermark,
                ..CopyReport::default()
            };
            history.compute_max_written_bytes(&node, &copy)
        };
        let mut history = WriteHistory::default();
        for time in 0..5 * MAX_SAMPLE_COUNT as u64 {
            history.push_sample(Timestamp(time), time);
            assert!(history.0.len() <= MAX_SAMPLE_COUNT);
            assert!(compute_limit(&history, 10) <= 10);
            let recent = time.saturating_sub(MAX_SAMPLE_COUNT as u64 / 2);
            assert_eq!(compute_limit(&history, recent), recent);
        }
    }

    #[test]
    fn the_memory_of_other_processes_does_not_count_as_free() {
        // Each node uses 40% of the 1,000 bytes that it can use.
        for other_bytes in [0, 4000] {
            let node = IndexNodeReport {
                memory_limit_bytes: 1000 + other_bytes,
                memory_used_bytes: (1000 + other_bytes) * 4 / 10,
                memory_other_bytes: other_bytes,
                ..IndexNodeReport::default()
            };
            assert_eq!(compute_max_pending_bytes(&node), 500 / UPDATE_MEMORY_FACTOR);
        }
    }

    #[test]
    fn a_new_layout_inherits_the_lowest_limit_and_the_alarm() {
        let mut memory = create_memory(&[20, 10]);
        memory.shards[0].alarm_node_id = Some("i1".to_owned());
        memory.set_layout(2, 3);
        let mut expected = create_memory(&[10; 3]).shards;
        expected
            .iter_mut()
            .for_each(|shard| shard.alarm_node_id = Some("i1".to_owned()));
        assert_eq!(memory.shards, expected);
    }

    #[test]
    fn a_damaged_file_gives_no_other_limit() {
        let (directory, memory) = (tempfile::tempdir().unwrap(), create_memory(&[1 << 20]));
        memory.save_file(directory.path()).unwrap();
        assert_eq!(LayoutMemory::load_file(directory.path()), memory);
        let path = directory.path().join(FILE_NAME);
        let content = std::fs::read(&path).unwrap();
        for index in 0..content.len() {
            let mut damaged = content.clone();
            damaged[index] ^= 1;
            std::fs::write(&path, damaged).unwrap();
            let loaded = LayoutMemory::load_file(directory.path());
            assert!(loaded == memory || loaded == LayoutMemory::default());
        }
    }
}
