//! Builds a new layout on a few nodes at a time, so that the others carry the searches.
//!
//! A node that builds a copy answers searches slowly, and clients and coordinators avoid it.

use std::time::Duration;

use super::Round;
use super::timers::Condition;
use crate::{CopyState, IndexNode, LayoutSummary};

/// At most one in this many copies of a shard is on a building node. That is half of the capacity
/// that a cluster of three zones keeps spare for the loss of one.
const COPIES_PER_BUILDING_NODE: usize = 6;
/// A shard with fewer searches per second is idle, so all its nodes may build.
const MIN_PROTECTED_SEARCH_RATE: f64 = 1.0;
/// A pause in the searches that is shorter than this does not make a shard idle.
const IDLE_DELAY: Duration = Duration::from_secs(3);
/// A build whose rows have not grown by about 5% for this long no longer delays the others.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);

impl Round<'_> {
    /// Returns for each shard of `active` whether it has had no searches recently, as far as this
    /// leader has observed the layout. Every round must call this.
    pub(super) fn find_idle_shards(&mut self, active: &LayoutSummary) -> Vec<bool> {
        let delay = IDLE_DELAY.min(self.timers.measure(Condition::Observed(active.id)));
        let usages = (0..).zip(self.observation.summarize_shards(active));
        let states = usages.map(|(shard, usage)| {
            usage.searches_per_second < MIN_PROTECTED_SEARCH_RATE
                && self.timers.measure(Condition::IdleShard(shard)) >= delay
                && self.load.is_informed()
        });
        states.collect()
    }

    /// Takes back the copies of `next` that this round gave to nodes which must wait. Before that,
    /// the nodes had `previous_counts` copies. Returns whether any copy was taken back.
    pub(super) fn defer_builds(
        &mut self,
        (active, next): (&LayoutSummary, &LayoutSummary),
        is_idle: &[bool],
        previous_counts: &[usize],
    ) -> bool {
        let list_protected_shards = |node: &IndexNode| -> Vec<usize> {
            node.copies
                .iter()
                .filter(|copy| copy.key.layout == active.id && copy.state == CopyState::Serving)
                .map(|copy| copy.key.shard as usize)
                .filter(|&shard| !is_idle[shard])
                .collect()
        };
        let mut serving_counts = vec![0_usize; is_idle.len()];
        let mut building_counts = vec![0; is_idle.len()];
        let mut candidates = Vec::new();
        for index in Vec::from_iter(self.list_live_nodes()) {
            let is_building = self.is_building(index, previous_counts[index], next);
            let node = &self.map.nodes[index];
            for shard in list_protected_shards(node) {
                serving_counts[shard] += 1;
                building_counts[shard] += usize::from(is_building);
            }
            if !is_building && node.copies.len() > previous_counts[index] {
                candidates.push(index);
            }
        }
        // A client's copies of a shard are in different zones, so it keeps one that does not build.
        candidates.sort_by_key(|&index| &self.map.nodes[index].zone);
        let mut has_deferred = false;
        for index in candidates {
            let node = &mut self.map.nodes[index];
            let shards = list_protected_shards(node);
            let has_spare_copy = |&shard: &usize| {
                building_counts[shard] < serving_counts[shard].div_ceil(COPIES_PER_BUILDING_NODE)
            };
            if shards.iter().all(has_spare_copy) {
                shards.iter().for_each(|&shard| building_counts[shard] += 1);
            } else {
                node.copies.truncate(previous_counts[index]);
                has_deferred = true;
            }
        }
        has_deferred
    }

    /// Returns whether one of the first `copy_count` copies of the node at `index` is being built
    /// for `next`, and makes progress.
    fn is_building(&mut self, index: usize, copy_count: usize, next: &LayoutSummary) -> bool {
        let node = &self.map.nodes[index];
        let observed = self.observation.find_live_node(&node.id);
        let row_count = node.copies[..copy_count]
            .iter()
            .filter(|copy| copy.key.layout == next.id && copy.state == CopyState::Building)
            .map(|copy| observed.and_then(|node| node.find_copy(copy.key)))
            .map(|report| report.map_or(0, |report| report.row_count))
            .reduce(u64::saturating_add);
        row_count.is_some_and(|row_count| {
            let bucket = (row_count as f64).log(1.05) as u32;
            let progress = Condition::BuildProgress(node.id.clone(), bucket);
            self.timers.measure(progress) < STALL_TIMEOUT
        })
    }
}
