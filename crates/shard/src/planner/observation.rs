//! What the leader knows besides the map.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tidegate_core::CollectionId;
use tidegate_log::Member;
use tidegate_proto::{CopyReport, IndexNodeReport};

use super::DOWN_TIMEOUT;
use crate::placement::MAX_OVERLAP_FACTOR;
use crate::{LayoutSummary, ShardKey, ShardMap};

/// The rest of the memory is for reads, deletes, writes in flight and a restart.
pub const MEMORY_ALARM_RATIO: f64 = 0.8;

/// Returns whether the alarm of the index node that sent `report` is raised.
pub fn has_memory_alarm(report: &IndexNodeReport) -> bool {
    is_above_alarm_ratio(report) && !report.can_reuse_memory
}

/// Returns whether `report` shows a memory use of at least [`MEMORY_ALARM_RATIO`].
pub(super) fn is_above_alarm_ratio(report: &IndexNodeReport) -> bool {
    let (used_bytes, limit_bytes) = (report.memory_used_bytes, report.memory_limit_bytes);
    limit_bytes > 0 && used_bytes as f64 >= MEMORY_ALARM_RATIO * limit_bytes as f64
}

/// The newest report of an index node.
#[derive(Clone, Debug)]
pub struct NodeObservation {
    /// The report.
    pub report: Arc<IndexNodeReport>,
    /// The time since the node sent it.
    pub age: Duration,
    /// Shard searches per second, for each of the report's copies.
    pub search_rates: SmallVec<[f32; 4]>,
}

impl NodeObservation {
    /// Returns whether the node's heartbeats still arrive.
    pub fn is_live(&self) -> bool {
        self.age < DOWN_TIMEOUT
    }

    pub(crate) fn find_copy(&self, key: ShardKey) -> Option<&CopyReport> {
        self.report
            .copies
            .iter()
            .find(|copy| copy.layout == key.layout && copy.shard == key.shard)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct CollectionObservation {
    pub id: CollectionId,
    pub row_count: u64,
    /// The estimated memory of all its rows on index nodes, without the attribute index.
    pub memory_bytes: u64,
    /// The estimate for distinct values. Values that many rows share take far less.
    pub attribute_index_bytes: u64,
    /// Whether a layout stores some of its rows in several shards.
    pub has_overlap: bool,
    /// The size of its vectors if they are read from files, and otherwise 0.
    pub vector_file_bytes: u64,
    /// Whether its rows no longer fit the cells of the active layout.
    pub has_drifted: bool,
    /// Whether its active placement lacks a hub detector that the cluster version allows.
    pub has_outdated_placement: bool,
}

/// The rows and the searches of one shard.
#[derive(Clone, Copy, Debug, Default)]
pub struct ShardUsage {
    /// The most that a ready copy reports.
    pub row_count: u64,
    /// Of all copies together.
    pub searches_per_second: f64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Observation {
    pub log_nodes: Vec<Member>,
    /// By node id. It includes nodes that the map does not list yet.
    pub nodes: BTreeMap<String, NodeObservation>,
    pub collections: Vec<CollectionObservation>,
    /// The memory of a copy without rows.
    pub empty_copy_bytes: u64,
}

impl Observation {
    pub(crate) fn find_live_node(&self, id: &str) -> Option<&NodeObservation> {
        self.nodes.get(id).filter(|node| node.is_live())
    }

    /// Returns the estimated memory of one copy of every shard, without the attribute indexes.
    pub(super) fn sum_memory_bytes(&self) -> u64 {
        self.sum_with_overlap(|collection| collection.memory_bytes)
    }

    /// Adds the attribute indexes to [`Self::sum_memory_bytes`], as far as the memory that nodes report
    /// for their ready copies leaves room for them.
    pub(super) fn estimate_total_bytes(&self, map: &ShardMap) -> u64 {
        let totals = self.list_reported_totals(map, |copy| copy.is_ready);
        self.clamp_total_bytes(totals.max().unwrap_or(u64::MAX))
    }

    /// Returns the memory of one copy of the active layout, with as much of the attribute indexes as
    /// the report of every node and of every ready copy confirms. A node's memory alone confirms too
    /// much, because it includes freed slots.
    pub(super) fn estimate_confirmed_copy_bytes(&self, map: &ShardMap) -> u64 {
        let Some(active) = &map.active else { return 0 };
        let totals =
            self.list_reported_totals(map, |copy| copy.is_ready || copy.layout != active.id);
        let index_sizes = self
            .nodes
            .values()
            .flat_map(|node| &node.report.copies)
            .filter(|copy| copy.is_ready && copy.layout == active.id)
            .map(|copy| copy.attribute_index_bytes);
        let shard_count = u64::from(active.shard_count);
        let max_bytes =
            (self.sum_memory_bytes() / shard_count).saturating_add(index_sizes.min().unwrap_or(0));
        max_bytes.min(self.clamp_total_bytes(totals.min().unwrap_or(0)) / shard_count)
    }

    /// Extrapolates each node's memory from its copies that `is_counted` accepts to all shards.
    fn list_reported_totals(
        &self,
        map: &ShardMap,
        is_counted: impl Fn(&CopyReport) -> bool,
    ) -> impl Iterator<Item = u64> {
        self.nodes.values().filter_map(move |node| {
            let copies = node.report.copies.iter().filter(|copy| is_counted(copy));
            let row_share: f64 = copies
                .filter_map(|copy| map.list_layouts().find(|layout| layout.id == copy.layout))
                .map(|layout| f64::from(layout.shard_count).recip())
                .sum();
            let used_bytes = node.report.memory_used_bytes;
            (row_share > 0.0 && used_bytes > 0).then(|| (used_bytes as f64 / row_share) as u64)
        })
    }

    /// Limits `total_bytes` to the estimates without and with the attribute indexes.
    fn clamp_total_bytes(&self, total_bytes: u64) -> u64 {
        let min_bytes = self.sum_memory_bytes();
        let max_bytes =
            min_bytes + self.sum_with_overlap(|collection| collection.attribute_index_bytes);
        total_bytes.clamp(min_bytes, max_bytes)
    }

    fn sum_with_overlap(&self, get_bytes: impl Fn(&CollectionObservation) -> u64) -> u64 {
        let sizes = self
            .collections
            .iter()
            .map(|collection| match collection.has_overlap {
                true => (get_bytes(collection) as f64 * f64::from(MAX_OVERLAP_FACTOR)) as u64,
                false => get_bytes(collection),
            });
        sizes.sum()
    }

    /// Returns what the ready copies of each shard of `layout` report.
    pub(crate) fn summarize_shards(&self, layout: &LayoutSummary) -> Vec<ShardUsage> {
        let mut shards = vec![ShardUsage::default(); layout.shard_count as usize];
        for node in self.nodes.values().filter(|node| node.is_live()) {
            for (copy, &rate) in node.report.copies.iter().zip(&node.search_rates) {
                if copy.layout == layout.id
                    && copy.is_ready
                    && let Some(shard) = shards.get_mut(copy.shard as usize)
                {
                    shard.row_count = shard.row_count.max(copy.row_count);
                    shard.searches_per_second += f64::from(rate);
                }
            }
        }
        shards
    }
}
