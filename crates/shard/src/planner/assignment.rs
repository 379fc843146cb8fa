//! Adds the copies that each replica lacks, and removes the outgoing ones once that is safe.
//!
//! A replica repairs only itself. When a zone fails its replicas have no node to move anything to,
//! and the other replicas lack nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use super::Round;
use super::pool::{Pool, PoolNode};
use super::timers::Condition;
use crate::{CopyState, IndexNode, LayoutSummary, ShardCopy, ShardKey};

/// Nodes that start together are given their copies together.
pub(super) const JOIN_DELAY: Duration = Duration::from_secs(1);
/// The time that a node has to restart before busy nodes take over its copies.
const REPAIR_DELAY: Duration = Duration::from_secs(60);
/// The time between the reassignments of a replica's nodes to hot shards.
const REASSIGNMENT_INTERVAL: Duration = Duration::from_secs(2);
/// They proceed in at most one of this many replicas at a time. A node that builds a copy answers no
/// searches, and every replica would take a node from the same shard.
const REPLICAS_PER_REASSIGNMENT: usize = 6;
/// The time for every node to receive a map and finish the searches that used the previous one.
pub(super) const DRAIN_DELAY: Duration = Duration::from_secs(3);
/// The share of a node's memory that its copies may take.
pub(super) const MEMORY_FRACTION: f64 = 0.75;
/// The share of its memory from which a node takes no more rows. An index node then discards copies.
pub const MEMORY_EXHAUSTED_RATIO: f64 = 0.9;

/// The nodes of one replica, as positions in the map.
#[derive(Default)]
struct Replica {
    number: u32,
    /// Live and not leaving.
    usable_nodes: Vec<usize>,
    /// Down, and expected back.
    awaited_nodes: Vec<usize>,
    /// Whether nodes have just joined or failed, so that more are likely to.
    is_changing: bool,
}

impl Round<'_> {
    /// Returns whether copies of the next layout remain to be assigned in later rounds.
    pub(super) fn assign_copies(&mut self) -> bool {
        let replicas = self.list_replicas();
        if replicas.iter().any(|replica| replica.is_changing) {
            self.set_activity(|| "waiting for more index nodes to join".into());
        }
        let (active, next) = (self.map.active.clone(), self.map.next.clone());
        let mut is_idle = Vec::new();
        if let Some(active) = &active {
            self.assign_layout(active, &replicas, next.is_some());
            is_idle = self.find_idle_shards(active);
        }
        let Some(next) = &next else { return false };
        let previous_counts = Vec::from_iter(self.map.nodes.iter().map(|node| node.copies.len()));
        let incomplete_replicas = self.assign_layout(next, &replicas, false);
        let Some(active) = &active else { return false };
        let can_vacate = self.can_half_of_replicas_hold(next, &replicas);
        if can_vacate {
            self.vacate_replica(active, next, incomplete_replicas, &replicas);
        }
        let is_incomplete = self.count_live_copies(next).contains(&0);
        let has_deferred = self.defer_builds((active, next), &is_idle, &previous_counts);
        if is_incomplete && !can_vacate {
            self.assign_layout(active, &replicas, false);
        }
        if is_incomplete && replicas.iter().all(|replica| !replica.is_changing) {
            self.evict_for_lost_shards(active, next, &replicas);
        }
        has_deferred
    }

    /// Gives each shard of `active` without a live copy to a node that has room for it once it drops
    /// its copies of `next`.
    fn evict_for_lost_shards(
        &mut self,
        active: &LayoutSummary,
        next: &LayoutSummary,
        replicas: &[Replica],
    ) {
        let live_counts = (0..).zip(self.count_live_copies(active));
        for (shard, _) in live_counts.filter(|&(_, count)| count == 0) {
            let key = ShardKey {
                layout: active.id,
                shard,
            };
            for &index in replicas.iter().flat_map(|replica| &replica.usable_nodes) {
                let mut node = self.map.nodes[index].clone();
                node.copies.retain(|copy| copy.key.layout != next.id);
                if node.copies.iter().all(|copy| copy.key != key)
                    && self.estimate_free_bytes(&node, active) >= self.estimate_copy_bytes(active)
                {
                    node.copies.push(ShardCopy {
                        key,
                        state: CopyState::Building,
                        is_outgoing: false,
                    });
                    self.map.nodes[index] = node;
                    break;
                }
            }
        }
    }

    fn list_replicas(&mut self) -> Vec<Replica> {
        let mut replicas: BTreeMap<u32, Replica> = BTreeMap::new();
        for (index, node) in self.map.nodes.iter().enumerate() {
            let replica = replicas.entry(node.replica).or_default();
            replica.number = node.replica;
            if node.is_down {
                replica.awaited_nodes.push(index);
            } else if !node.is_leaving {
                replica.usable_nodes.push(index);
            }
        }
        replicas.retain(|_, replica| !replica.usable_nodes.is_empty());
        for replica in replicas.values_mut() {
            let usable_count = replica.usable_nodes.len();
            // The survivors of a large outage could not carry the copies of the others.
            if replica.awaited_nodes.len() <= usable_count.div_ceil(2) {
                replica
                    .awaited_nodes
                    .retain(|&index| self.measure_silence(&self.map.nodes[index]) < REPAIR_DELAY);
            }
            let size = Condition::ReplicaSize(replica.number, usable_count);
            replica.is_changing = self.timers.measure(size) < JOIN_DELAY;
        }
        replicas.into_values().collect()
    }

    /// Returns the replicas that lack the memory for one copy of every shard. A layout that
    /// `is_superseded` gets only the copies without which searches would fail, and replacements for
    /// those of failed and leaving nodes.
    fn assign_layout<'r>(
        &mut self,
        layout: &LayoutSummary,
        replicas: &'r [Replica],
        is_superseded: bool,
    ) -> Vec<&'r Replica> {
        let is_active = self.map.active.as_ref() == Some(layout);
        let mut live_counts = self.count_live_copies(layout);
        let mut incomplete_replicas = Vec::new();
        for replica in replicas {
            let awaited_counts = count_copies(&self.map.nodes, &replica.awaited_nodes, layout);
            let lost_counts = self.count_lost_copies(layout, replica);
            let is_frozen = is_superseded || replica.is_changing;
            let may_balance = is_active
                && !is_frozen
                && replica.awaited_nodes.is_empty()
                && self.load.is_informed();
            let is_reassignment_due = may_balance
                && self.create_pool(layout, replica).is_stable()
                && self
                    .timers
                    .measure(Condition::ReplicaStable(replica.number))
                    >= REASSIGNMENT_INTERVAL
                && self.count_building_replicas()
                    < replicas.len().div_ceil(REPLICAS_PER_REASSIGNMENT);
            let mut cluster_counts = self.count_live_copies(layout);
            let mut pool = self.create_pool(layout, replica);
            // If memory runs out, the replicas together still cover every shard.
            let mut shards: Vec<_> = (0..live_counts.len()).collect();
            shards.sort_by_key(|&shard| live_counts[shard]);
            let mut is_complete = true;
            for copy_count in 1..=pool.min_copy_count {
                for &shard in &shards {
                    let is_urgent = is_active && live_counts[shard] == 0;
                    let is_repair = !replica.is_changing
                        && pool.holders[shard].len() + lost_counts[shard] >= copy_count;
                    if pool.holders[shard].len() >= copy_count
                        || is_frozen && !is_urgent && !is_repair
                    {
                        continue;
                    }
                    let is_awaited =
                        pool.holders[shard].len() + awaited_counts[shard] >= copy_count;
                    let Some(node) = pool.find_emptiest_node(shard) else {
                        is_complete &= copy_count > 1 || is_awaited;
                        continue;
                    };
                    if is_urgent || !is_awaited || pool.nodes[node].shards.is_empty() {
                        pool.add_copy(node, shard);
                        live_counts[shard] += 1;
                        cluster_counts[shard] += 1;
                    }
                }
            }
            if !is_frozen {
                pool.spread_copies(&mut cluster_counts);
            }
            if may_balance && pool.is_stable() {
                pool.remove_surplus_copies();
            }
            if is_reassignment_due {
                pool.reassign_nodes(&mut cluster_counts);
            }
            incomplete_replicas.extend((!is_complete).then_some(replica));
        }
        for (shard, _) in (0..)
            .zip(&live_counts)
            .filter(|&(_, &count)| is_active && count == 0)
        {
            self.assign_to_leaving_node(layout, shard);
        }
        if let Some(shard) = live_counts.iter().position(|&count| count == 0)
            && self.map.retired.is_none()
        {
            let megabytes = match is_active {
                true => (self.confirmed_copy_bytes + self.observation.empty_copy_bytes) >> 20,
                false => self.estimate_copy_bytes(layout) >> 20,
            };
            self.set_activity(|| {
                format!("waiting for an index node with {megabytes} MiB free for shard {shard}")
            });
        }
        incomplete_replicas
    }

    /// Gives a leaving node an outgoing copy of `shard`, unless a running node has any copy of it.
    fn assign_to_leaving_node(&mut self, layout: &LayoutSummary, shard: u32) {
        let key = ShardKey {
            layout: layout.id,
            shard,
        };
        let running_nodes = self.map.nodes.iter().filter(|node| !node.is_down);
        if running_nodes
            .flat_map(|node| &node.copies)
            .any(|copy| copy.key == key)
        {
            return;
        }
        let index = self.list_live_nodes().find(|&index| {
            let node = &self.map.nodes[index];
            node.is_leaving
                && self.estimate_free_bytes(node, layout) >= self.estimate_copy_bytes(layout)
        });
        if let Some(index) = index {
            self.map.nodes[index].copies.push(ShardCopy {
                key,
                state: CopyState::Building,
                is_outgoing: true,
            });
        }
    }

    /// Counts the copies of each shard that `replica` would keep if none of its nodes were down or
    /// leaving.
    fn count_lost_copies(&self, layout: &LayoutSummary, replica: &Replica) -> Vec<usize> {
        let mut counts = vec![0; layout.shard_count as usize];
        for node in self
            .map
            .nodes
            .iter()
            .filter(|node| node.replica == replica.number)
        {
            for copy in node
                .copies
                .iter()
                .filter(|copy| copy.key.layout == layout.id)
            {
                let is_lost = node.is_leaving || node.is_down && !copy.is_outgoing;
                counts[copy.key.shard as usize] += usize::from(is_lost);
            }
        }
        counts
    }

    /// Returns how many shards of `layout` fit in `replica` if it holds no other layout.
    fn compute_capacity(&self, layout: &LayoutSummary, replica: &Replica) -> u64 {
        let copy_bytes = self.estimate_copy_bytes(layout).max(1);
        replica
            .usable_nodes
            .iter()
            .map(|&index| self.get_usable_bytes(&self.map.nodes[index]) / copy_bytes)
            .fold(0, u64::saturating_add)
            .min(layout.shard_count.into())
    }

    fn can_half_of_replicas_hold(&self, layout: &LayoutSummary, replicas: &[Replica]) -> bool {
        let mut capacities = Vec::from_iter(
            replicas
                .iter()
                .map(|replica| self.compute_capacity(layout, replica)),
        );
        capacities.sort_unstable();
        let largest = capacities.iter().rev().take(replicas.len() / 2);
        largest.sum::<u64>() >= layout.shard_count.into()
    }

    /// Makes room for `next` where it does not fit beside `active`, one replica at a time, until
    /// half of the replicas hold it or have dropped `active`. The others answer the searches meanwhile.
    fn vacate_replica(
        &mut self,
        active: &LayoutSummary,
        next: &LayoutSummary,
        mut incomplete_replicas: Vec<&Replica>,
        replicas: &[Replica],
    ) {
        let is_covered = !self.count_live_copies(next).contains(&0);
        let complete_count = replicas.len() - incomplete_replicas.len();
        let has_layout = |replica: &Replica, layout| {
            let mut nodes = replica
                .usable_nodes
                .iter()
                .map(|&index| &self.map.nodes[index]);
            nodes.any(|node| list_shards(node, layout).next().is_some())
        };
        let vacated_capacities: Vec<_> = replicas
            .iter()
            .filter(|replica| has_layout(replica, next) && !has_layout(replica, active))
            // A replica that is too small for `active` had nothing to drop.
            .filter(|replica| is_covered || self.compute_capacity(active, replica) > 0)
            .map(|replica| self.compute_capacity(next, replica))
            .collect();
        if is_covered && complete_count >= replicas.len() / 2
            || vacated_capacities.len() >= replicas.len() / 2
            || replicas.iter().any(|replica| replica.is_changing)
            || self.has_outgoing_copies(active)
        {
            return;
        }
        incomplete_replicas.retain(|replica| {
            has_layout(replica, active) && self.compute_capacity(next, replica) > 0
        });
        incomplete_replicas.sort_by_key(|replica| Reverse(self.compute_capacity(next, replica)));
        // If the largest replica must keep serving, a smaller one must not use up the quota in vain.
        let missing_count =
            u64::from(next.shard_count).saturating_sub(vacated_capacities.iter().sum());
        let remaining_quota = (replicas.len() / 2 - vacated_capacities.len()) as u64;
        let min_capacity = incomplete_replicas
            .first()
            .map_or(0, |largest| self.compute_capacity(next, largest))
            .min(missing_count.div_ceil(remaining_quota));
        incomplete_replicas.retain(|replica| self.compute_capacity(next, replica) >= min_capacity);
        let ready_nodes: Vec<_> = self.list_live_nodes().collect();
        for replica in incomplete_replicas {
            let mut is_elsewhere = vec![false; active.shard_count as usize];
            let other_nodes = ready_nodes.iter().map(|&index| &self.map.nodes[index]);
            for node in other_nodes.filter(|node| node.replica != replica.number) {
                for copy in node
                    .copies
                    .iter()
                    .filter(|copy| copy.key.layout == active.id)
                {
                    is_elsewhere[copy.key.shard as usize] |= copy.state == CopyState::Serving;
                }
            }
            if is_elsewhere.contains(&false) {
                continue;
            }
            // This includes the nodes that are down, whose copies would otherwise be replaced.
            let nodes = self
                .map
                .nodes
                .iter_mut()
                .filter(|node| node.replica == replica.number);
            for copy in nodes.flat_map(|node| &mut node.copies) {
                copy.is_outgoing |= copy.key.layout == active.id;
            }
            return;
        }
    }

    /// Drains each outgoing copy whose replacements serve. Drops it once another copy has reported
    /// ready at least [`DRAIN_DELAY`] later, because a node that has stopped still counts as live then.
    pub(super) fn release_copies(&mut self) {
        let report_ages = self.collect_serving_report_ages();
        let mut is_replaced: HashMap<(u32, ShardKey), bool> = HashMap::new();
        for node in self.list_live_nodes().map(|index| &self.map.nodes[index]) {
            for copy in node.copies.iter().filter(|copy| !copy.is_outgoing) {
                let is_serving = copy.state == CopyState::Serving;
                *is_replaced.entry((node.replica, copy.key)).or_insert(true) &= is_serving;
            }
        }
        let changing_replicas: Vec<_> = self
            .list_replicas()
            .into_iter()
            .filter_map(|replica| replica.is_changing.then_some(replica.number))
            .collect();
        let active_id = self.map.get_active_layout_id();
        let retired_id = self.map.retired.as_ref().map(|layout| layout.id);
        for node in &mut self.map.nodes {
            node.copies.retain_mut(|copy| {
                if !copy.is_outgoing || Some(copy.key.layout) == retired_id {
                    return true;
                }
                let is_served = report_ages.contains_key(&copy.key);
                match copy.state {
                    CopyState::Building => return copy.key.layout == active_id && !is_served,
                    CopyState::Draining if is_served => {
                        let draining = Condition::Draining(node.id.clone(), copy.key);
                        return self.timers.measure(draining)
                            < DRAIN_DELAY + report_ages[&copy.key];
                    }
                    CopyState::Draining => copy.state = CopyState::Serving,
                    CopyState::Serving => {
                        let is_replaced = is_replaced.get(&(node.replica, copy.key)).copied();
                        let is_changing = changing_replicas.contains(&node.replica);
                        if is_replaced.unwrap_or(is_served && !is_changing) {
                            copy.state = CopyState::Draining;
                        }
                    }
                }
                true
            });
        }
    }

    /// Returns for each shard the age of the newest report of a live copy that serves and stays.
    pub(super) fn collect_serving_report_ages(&self) -> HashMap<ShardKey, Duration> {
        let mut ages = HashMap::new();
        for node in &self.map.nodes {
            let Some(observed) = self.observation.find_live_node(&node.id) else {
                continue;
            };
            for copy in node
                .copies
                .iter()
                .filter(|copy| copy.state == CopyState::Serving && !copy.is_outgoing)
            {
                let age = ages.entry(copy.key).or_insert(observed.age);
                *age = observed.age.min(*age);
            }
        }
        ages
    }

    /// Returns the positions of the nodes that have a recent report.
    pub(super) fn list_live_nodes(&self) -> impl Iterator<Item = usize> {
        let is_live = |index: &usize| {
            let id = &self.map.nodes[*index].id;
            self.observation.find_live_node(id).is_some()
        };
        (0..self.map.nodes.len()).filter(is_live)
    }

    pub(super) fn has_outgoing_copies(&self, layout: &LayoutSummary) -> bool {
        let live_nodes = self.map.nodes.iter().filter(|node| !node.is_down);
        live_nodes
            .flat_map(|node| &node.copies)
            .any(|copy| copy.key.layout == layout.id && copy.is_outgoing)
    }

    /// Returns whether the live nodes that `replica` has in its own zone suffice, in number and in
    /// memory, for its required copies of every shard.
    pub(super) fn can_zone_hold_replica(&self, replica: u32) -> bool {
        let member = self
            .observation
            .log_nodes
            .iter()
            .find(|node| node.replica == replica);
        let zone = member.map(|member| &member.zone);
        let nodes: Vec<_> = self
            .map
            .nodes
            .iter()
            .filter(|node| node.replica == replica && Some(&node.zone) == zone && !node.is_leaving)
            .filter(|node| self.observation.find_live_node(&node.id).is_some())
            .collect();
        let copy_count = u64::from(self.map.settings.copy_count.unwrap_or(1));
        let can_hold = |layout: &LayoutSummary| {
            let shard_count = u64::from(layout.shard_count);
            let copy_bytes = self.compute_copy_bytes(self.total_bytes, layout).max(1);
            let capacities = nodes
                .iter()
                .map(|node| shard_count.min(self.get_usable_bytes(node) / copy_bytes));
            capacities.sum::<u64>() >= shard_count * copy_count
        };
        nodes.len() as u64 >= copy_count && self.map.list_layouts().all(can_hold)
    }

    fn count_building_replicas(&self) -> usize {
        let is_building = |node: &&IndexNode| {
            !node.is_down
                && node
                    .copies
                    .iter()
                    .any(|copy| copy.state == CopyState::Building)
        };
        let nodes = self.map.nodes.iter().filter(is_building);
        nodes.map(|node| node.replica).collect::<HashSet<_>>().len()
    }

    fn count_live_copies(&self, layout: &LayoutSummary) -> Vec<usize> {
        let nodes = &self.map.nodes;
        let indexes: Vec<_> = (0..nodes.len())
            .filter(|&index| !nodes[index].is_down)
            .collect();
        count_copies(nodes, &indexes, layout)
    }

    /// Returns the memory of all shards by which copies of `layout` are assigned. The attribute indexes
    /// may be far smaller than estimated, so they must not block the first layout or a repair.
    fn select_total_bytes(&self, layout: &LayoutSummary) -> u64 {
        match self
            .map
            .active
            .as_ref()
            .is_none_or(|active| active.id == layout.id)
        {
            true => self.observation.sum_memory_bytes(),
            false => self.total_bytes,
        }
    }

    fn estimate_copy_bytes(&self, layout: &LayoutSummary) -> u64 {
        self.compute_copy_bytes(self.select_total_bytes(layout), layout)
    }

    /// Returns the memory of one copy of `layout`, if the rows of all shards take `total_bytes`.
    fn compute_copy_bytes(&self, total_bytes: u64, layout: &LayoutSummary) -> u64 {
        total_bytes / u64::from(layout.shard_count) + self.observation.empty_copy_bytes
    }

    fn get_usable_bytes(&self, node: &IndexNode) -> u64 {
        let observed = self.observation.nodes.get(&node.id);
        match observed.map(|node| node.report.memory_limit_bytes) {
            None => 0,
            Some(0) => u64::MAX,
            Some(limit_bytes) => (limit_bytes as f64 * MEMORY_FRACTION) as u64,
        }
    }

    /// Returns how many further copies of `layout` would not exhaust the memory of `node` at their
    /// confirmed size, if that is known. It never refuses a node's first copy, which endangers no other.
    fn count_fitting_copies(&self, node: &IndexNode, layout: &LayoutSummary) -> Option<u64> {
        let limit_bytes = self
            .observation
            .nodes
            .get(&node.id)?
            .report
            .memory_limit_bytes;
        if limit_bytes == 0 || layout.id != self.map.get_active_layout_id() {
            return None;
        }
        let max_bytes = (limit_bytes as f64 * MEMORY_EXHAUSTED_RATIO) as u64;
        let max_count = max_bytes.checked_div(self.confirmed_copy_bytes)?.max(1);
        let copies = node
            .copies
            .iter()
            .filter(|copy| copy.key.layout == layout.id);
        Some(max_count.saturating_sub(copies.count() as u64))
    }

    /// Returns the memory of `node` for further copies of `layout`.
    ///
    /// The reported use counts only beside another layout, which can be dropped to make room. It
    /// includes other processes and memory that is free for reuse, so it alone must not block a repair.
    fn estimate_free_bytes(&self, node: &IndexNode, layout: &LayoutSummary) -> u64 {
        let has_other_layout = node.copies.iter().any(|copy| copy.key.layout != layout.id);
        let observed = self
            .observation
            .nodes
            .get(&node.id)
            .filter(|_| has_other_layout);
        let reported_bytes = observed.map_or(0, |node| node.report.memory_used_bytes);
        let total_bytes = self.select_total_bytes(layout);
        let used_bytes = self.map.list_layouts().map(|layout| {
            let copies = node
                .copies
                .iter()
                .filter(|copy| copy.key.layout == layout.id);
            copies.count() as u64 * self.compute_copy_bytes(total_bytes, layout)
        });
        let free_bytes = self
            .get_usable_bytes(node)
            .saturating_sub(reported_bytes.max(used_bytes.sum()));
        self.count_fitting_copies(node, layout)
            .map_or(free_bytes, |count| {
                free_bytes.min(count * self.estimate_copy_bytes(layout))
            })
    }

    fn create_pool(&mut self, layout: &LayoutSummary, replica: &Replica) -> Pool<'_> {
        let mut holders = vec![Vec::new(); layout.shard_count as usize];
        let mut nodes = Vec::new();
        for &map_index in &replica.usable_nodes {
            let node = &self.map.nodes[map_index];
            let shards: Vec<_> = list_shards(node, layout).collect();
            shards
                .iter()
                .for_each(|&shard| holders[shard].push(nodes.len()));
            nodes.push(PoolNode {
                map_index,
                shards,
                free_bytes: self.estimate_free_bytes(node, layout),
            });
        }
        let copy_count = self.map.settings.copy_count;
        Pool {
            layout: layout.id,
            holders,
            copy_bytes: self.estimate_copy_bytes(layout),
            min_copy_count: nodes.len().min(copy_count.unwrap_or(1) as usize),
            keeps_spares: copy_count.is_some(),
            search_shares: self.load.get_shares(layout),
            nodes,
            map_nodes: &mut self.map.nodes,
        }
    }
}

/// Returns the shards of `layout` that `node` hosts and keeps.
fn list_shards(node: &IndexNode, layout: &LayoutSummary) -> impl Iterator<Item = usize> {
    node.copies
        .iter()
        .filter(|copy| copy.key.layout == layout.id && !copy.is_outgoing)
        .map(|copy| copy.key.shard as usize)
}

/// Counts the copies of each shard on the nodes at `indexes`.
fn count_copies(nodes: &[IndexNode], indexes: &[usize], layout: &LayoutSummary) -> Vec<usize> {
    let mut counts = vec![0; layout.shard_count as usize];
    for &index in indexes {
        list_shards(&nodes[index], layout).for_each(|shard| counts[shard] += 1);
    }
    counts
}
