//! When to plan a new layout, switch to it, and drop the old one.
//!
//! A layout is replaced when the settings change, when the operator asks for a rebalance, and when
//! a collection has grown enough to be trained or trained again. It is also replaced when its
//! shards are uneven, its overlap has grown, its rows have drifted from their cells, or it lacks
//! hubs because it was trained before cluster version 4.
//!
//! Log nodes drop their vector indexes for good once the first layout serves. So that a stray node
//! cannot cause that, the first layout waits for index nodes in a majority of the replicas, unless
//! the operator has set the shard count. It also waits while most copies of a shard have a memory
//! alarm.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Round;
use super::assignment::{DRAIN_DELAY, JOIN_DELAY, MEMORY_FRACTION};
use super::observation::is_above_alarm_ratio;
use super::timers::Condition;
use crate::placement::{
    MAX_OVERLAP_FACTOR, count_min_training_rows, count_sample_rows, is_imbalanced,
};
use crate::{
    CopyState, LayoutChoices, LayoutId, LayoutSummary, MAX_SHARD_COUNT, ShardKey, ShardMap,
};

/// The automatic shard count changes once the number of nodes has been constant for this long.
const RESIZE_DELAY: Duration = Duration::from_secs(10);
/// The automatic shard count changes only by at least this factor.
const RESIZE_RATIO: f64 = 1.5;
/// The cores that one copy of all rows needs for the design load of 30,000 writes a second. A layout
/// outlasts any measurement of the writes, so it leaves room for that rate.
const INDEXING_CORES: f64 = 0.5;
/// The share of a node's cores that those writes may take.
const MAX_INDEXING_SHARE: f64 = 0.25;
/// A collection is trained again when it has grown by this factor, until its sample is full.
const GROWTH_RATIO: u64 = 4;
const GROWTH_REASON: &str = "a collection has grown";
/// Training on less than a full sample waits until the row count has grown by less than about 5%
/// for this long, so that a bulk load does not cause a layout at each quadrupling.
const GROWTH_PAUSE: Duration = Duration::from_secs(3);
const MAX_TRAINING_DELAY: Duration = Duration::from_secs(120);
/// Imbalance, drift and an upgrade replace a layout only after it has been active for this long.
const MIN_LAYOUT_LIFETIME: Duration = Duration::from_secs(60);
/// The least time that a switch waits for the slower half of the copies.
const MIN_STRAGGLER_DELAY: Duration = Duration::from_secs(10);

/// What a new layout must be.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct LayoutRequest {
    pub choices: LayoutChoices,
    pub rebalance_count: u32,
    pub reason: &'static str,
}

impl ShardMap {
    /// Returns whether `layout` is what the operator asks for.
    fn is_requested(&self, layout: &LayoutSummary) -> bool {
        self.settings
            .shard_count
            .is_none_or(|count| count == layout.shard_count)
            && self.settings.placement == layout.placement
            && self.rebalance_count == layout.rebalance_count
    }

    /// Starts building `layout`, unless it divides the rows exactly as the active one does.
    pub(crate) fn adopt_layout(&mut self, layout: LayoutSummary) {
        match &mut self.active {
            _ if self.next.is_some() => {}
            Some(active) if active.id >= layout.id => {}
            Some(active)
                if (active.shard_count, active.rebalance_count)
                    == (layout.shard_count, layout.rebalance_count)
                    && !active.has_trained_placements()
                    && !layout.has_trained_placements() =>
            {
                active.placement = layout.placement;
                active.trained_collections = layout.trained_collections;
            }
            _ => self.next = Some(layout),
        }
    }

    /// Stops building the next layout if `is_obsolete` accepts it.
    pub(crate) fn discard_next_layout_if(&mut self, is_obsolete: impl Fn(&LayoutSummary) -> bool) {
        if let Some(next) = self.next.take_if(|next| is_obsolete(next)) {
            self.remove_copies(next.id);
        }
    }

    fn remove_copies(&mut self, layout: LayoutId) {
        for node in &mut self.nodes {
            node.copies.retain(|copy| copy.key.layout != layout);
        }
    }
}

impl LayoutSummary {
    fn has_trained_placements(&self) -> bool {
        let mut collections = self.trained_collections.values();
        collections.any(|collection| collection.has_trained_placement)
    }
}

impl Round<'_> {
    pub(super) fn drop_obsolete_layouts(&mut self) {
        let map = &mut self.map;
        let is_expired = |retired: &mut LayoutSummary| {
            self.timers.measure(Condition::Retired(retired.id)) >= DRAIN_DELAY
        };
        let is_superseded = map
            .next
            .as_ref()
            .is_some_and(|next| !map.is_requested(next));
        map.discard_next_layout_if(|_| is_superseded);
        if let Some(retired) = map.retired.take_if(is_expired) {
            map.remove_copies(retired.id);
        }
    }

    /// Switches when every copy serves. It waits for the slower half of a shard's copies only as
    /// long again as the faster half took, so a stuck node cannot block the switch.
    pub(super) fn activate_next_layout(&mut self) {
        let Some(next) = &self.map.next else { return };
        let mut counts = vec![(0, 0); next.shard_count as usize];
        let mut alarm_counts = vec![0; counts.len()];
        for node in self.list_live_nodes().map(|index| &self.map.nodes[index]) {
            let has_alarm = is_above_alarm_ratio(&self.observation.nodes[&node.id].report);
            for copy in node.copies.iter().filter(|copy| copy.key.layout == next.id) {
                let (serving_count, total_count) = &mut counts[copy.key.shard as usize];
                *serving_count += usize::from(copy.state == CopyState::Serving);
                *total_count += 1;
                alarm_counts[copy.key.shard as usize] +=
                    usize::from(has_alarm && copy.state == CopyState::Serving);
            }
        }
        // The first switch cannot be undone, and frees no memory of an earlier layout.
        if self.map.active.is_none()
            && let Some(shard) =
                (0..counts.len()).find(|&shard| 2 * alarm_counts[shard] > counts[shard].0)
        {
            return self.set_activity(|| {
                format!("waiting for larger index nodes or more shards: most copies of shard {shard} are low on memory")
            });
        }
        let build_time = self.timers.measure(Condition::Building(next.id));
        if counts
            .iter()
            .any(|&(serving, total)| serving == 0 || 2 * serving < total)
        {
            return;
        }
        let straggler_time = self.timers.measure(Condition::HalfBuilt(next.id));
        let is_vacating = self
            .map
            .active
            .as_ref()
            .is_some_and(|active| self.has_outgoing_copies(active));
        let is_complete = counts.iter().all(|(serving, total)| serving == total)
            && !is_vacating
            && self.activity.is_none();
        let is_overdue =
            straggler_time >= MIN_STRAGGLER_DELAY.max(build_time.saturating_sub(straggler_time));
        if !(is_complete || is_overdue) || self.map.retired.is_some() {
            return;
        }
        // A node that has just stopped still counts as live, so each shard must report once more.
        let due_time = self.timers.measure(Condition::SwitchDue(next.id));
        let report_ages = self.collect_serving_report_ages();
        let has_reported = |shard| {
            let key = ShardKey {
                layout: next.id,
                shard,
            };
            report_ages.get(&key).is_some_and(|&age| age <= due_time)
        };
        if (0..next.shard_count).all(has_reported) {
            self.map.retired = std::mem::replace(&mut self.map.active, self.map.next.take());
        }
    }

    pub(super) fn request_layout(&mut self) -> Option<LayoutRequest> {
        let mut replica_sizes: BTreeMap<u32, usize> = BTreeMap::new();
        for node in self.map.nodes.iter().filter(|node| !node.is_leaving) {
            *replica_sizes.entry(node.replica).or_default() += 1;
        }
        let mut replica_sizes: Vec<_> = replica_sizes.into_values().collect();
        replica_sizes.sort_unstable();
        let size = Condition::ClusterSize(replica_sizes.iter().sum());
        let constant_time = self.timers.measure(size);
        let settings = self.map.settings;
        // One index node that is started by mistake must not take over a cluster's searches.
        let required_count = match (&self.map.active, settings.shard_count) {
            (None, None) => self.observation.log_nodes.len() / 2 + 1,
            _ => 1,
        };
        if replica_sizes.len() < required_count {
            self.set_activity(|| format!("waiting for index nodes in {required_count} replicas"));
            return None;
        }
        let node_count = replica_sizes[replica_sizes.len() / 2] as u32;
        let choices = self.choose_layout(node_count);
        let shard_count = choices.shard_count;
        let is_adequate = |count: u32| {
            let ratio = f64::from(count.max(shard_count)) / f64::from(count.min(shard_count));
            count == shard_count || ratio < RESIZE_RATIO && count <= node_count
        };
        let mut is_retraining = false;
        let (reason, is_due) = match (self.map.active.clone(), &self.map.next) {
            (_, Some(_)) => return None,
            (None, _) => ("the first index nodes joined", constant_time >= JOIN_DELAY),
            (Some(active), _) if !self.map.is_requested(&active) => ("an operator asked", true),
            (Some(active), _) if !is_adequate(active.shard_count) => {
                ("the cluster changed size", constant_time >= RESIZE_DELAY)
            }
            (Some(active), _) => {
                is_retraining = true;
                self.find_training_reason(&active, shard_count)?
            }
        };
        self.has_pending_work |= !is_retraining;
        self.activity.get_or_insert_with(|| {
            format!("planning a layout of {shard_count} shards, because {reason}")
        });
        (is_due && self.map.retired.is_none()).then_some(LayoutRequest {
            choices,
            rebalance_count: self.map.rebalance_count,
            reason,
        })
    }

    /// Each further shard adds probes, streams and waiting to a search. So a replica of `node_count` nodes
    /// gets the least shards that its nodes' memory and cores allow (journal/decisions/shards/many-copies.md).
    fn choose_layout(&self, node_count: u32) -> LayoutChoices {
        let limits = self.observation.nodes.values();
        let limits = limits.map(|node| node.report.memory_limit_bytes);
        // A copy leaves room for one of the next layout, and for the cache of its vector files.
        let collections = self.observation.collections.iter();
        let required_bytes: u64 = collections
            .map(|collection| {
                2 * (collection.memory_bytes + collection.attribute_index_bytes)
                    + collection.vector_file_bytes
            })
            .sum();
        let required_node_count = limits
            .filter(|&bytes| bytes > 0)
            .min()
            .map_or(0.0, |bytes| {
                required_bytes as f64 / (bytes as f64 * MEMORY_FRACTION)
            });
        let reports = self.observation.nodes.values().map(|node| &node.report);
        let mut core_counts = Vec::from_iter(reports.map(|report| report.core_count));
        core_counts.retain(|&count| count > 0);
        core_counts.sort_unstable();
        let indexing_node_count = core_counts
            .get(core_counts.len() / 2)
            .map_or(0.0, |&count| {
                INDEXING_CORES / (MAX_INDEXING_SHARE * f64::from(count))
            });
        let settings = self.map.settings;
        let preferred_count = match settings.copy_count {
            Some(copy_count) => node_count / copy_count,
            None => indexing_node_count.ceil() as u32,
        };
        let automatic_count = preferred_count
            .max(required_node_count.ceil() as u32)
            .clamp(1, node_count.min(MAX_SHARD_COUNT));
        let shard_count = settings.shard_count.unwrap_or(automatic_count);
        LayoutChoices {
            allows_overlap: required_node_count * f64::from(MAX_OVERLAP_FACTOR)
                <= shard_count.into(),
            ..LayoutChoices::new(shard_count, settings.placement)
        }
    }

    /// Returns why the rows no longer fit `active`, and whether it is time to act.
    fn find_training_reason(
        &mut self,
        active: &LayoutSummary,
        shard_count: u32,
    ) -> Option<(&'static str, bool)> {
        let lifetime = self.timers.measure(Condition::Active(active.id));
        let collections = &self.observation.collections;
        if lifetime >= MIN_LAYOUT_LIFETIME
            && collections
                .iter()
                .any(|collection| collection.has_outdated_placement)
        {
            return Some(("the cluster was upgraded", true));
        }
        let min_row_count = count_min_training_rows(active.placement, shard_count)?;
        let full_sample_count = count_sample_rows(shard_count) as u64;
        let grown_collections = collections.iter().filter(|collection| {
            let trained = active.trained_collections.get(&collection.id);
            collection.row_count >= min_row_count
                && trained.is_none_or(|trained| {
                    trained.row_count < full_sample_count
                        && collection.row_count >= GROWTH_RATIO * trained.row_count
                })
        });
        let grown_count = grown_collections
            .map(|collection| collection.row_count)
            .max();
        // Further rows would not improve the training, and would only be indexed twice.
        if grown_count >= Some(full_sample_count) {
            return Some((GROWTH_REASON, true));
        }
        let row_count: u64 = collections
            .iter()
            .map(|collection| collection.row_count)
            .sum();
        let shards = self.observation.summarize_shards(active);
        let shard_sizes = shards.iter().map(|shard| shard.row_count);
        let largest_count = shard_sizes.clone().max().unwrap_or(0);
        // With overlap the shards have more rows than the collections.
        let mean_count = row_count.max(shard_sizes.sum()) as f64 / f64::from(active.shard_count);
        let has_excess_overlap = active.has_trained_placements()
            && is_imbalanced(mean_count, row_count as f64 / f64::from(active.shard_count));
        let is_imbalanced =
            active.has_trained_placements() && is_imbalanced(largest_count as f64, mean_count);
        let (reason, min_lifetime) = if grown_count.is_some() {
            (GROWTH_REASON, Duration::ZERO)
        } else if is_imbalanced {
            ("the shards are uneven", MIN_LAYOUT_LIFETIME)
        } else if has_excess_overlap {
            ("too many rows are in several shards", MIN_LAYOUT_LIFETIME)
        } else if collections.iter().any(|collection| collection.has_drifted) {
            ("the vectors have drifted", MIN_LAYOUT_LIFETIME)
        } else {
            return None;
        };
        let bucket = (row_count as f64).log(1.05) as u32;
        let has_paused = self.timers.measure(Condition::RowCount(bucket)) >= GROWTH_PAUSE;
        let is_overdue = self.timers.measure(Condition::TrainingDue) >= MAX_TRAINING_DELAY;
        Some((
            reason,
            (has_paused || is_overdue) && lifetime >= min_lifetime,
        ))
    }
}
