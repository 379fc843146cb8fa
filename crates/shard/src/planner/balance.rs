//! Evens out copies and searches among the nodes of one replica.

use super::pool::Pool;

/// The work of keeping one copy of every shard up to date, relative to that of the replica's
/// searches. It makes a further copy worthwhile only where it takes over enough searches.
const MAINTENANCE_LOAD: f64 = 0.1;
/// A node above this multiple of the even load gets relief.
const HOT_RATIO: f64 = 1.15;
/// A surplus copy goes if no node then exceeds this multiple of the even load.
const COLD_RATIO: f64 = 1.05;
/// A change must lower the load of the hottest node involved to this fraction.
const MIN_IMPROVEMENT: f64 = 0.93;

/// Gives `node` a copy of the shard `added`, in exchange for its copy of `removed`.
#[derive(Clone, Copy)]
struct Change {
    node: usize,
    added: Option<usize>,
    removed: Option<usize>,
}

impl Pool<'_> {
    /// Moves copies until the nodes' counts differ by at most one, then gives each empty node that
    /// is no spare a copy of the shard with the most searches per copy. Clients use the copies of all
    /// replicas, so of equal shards the one with the lowest of `cluster_counts` comes first.
    pub(super) fn spread_copies(&mut self, cluster_counts: &[usize]) {
        while let Some((source, target, shard)) = self.find_move() {
            self.add_copy(target, shard);
            self.remove_copy(source, shard);
        }
        for node in 0..self.nodes.len() {
            if self.keeps_spares || !self.nodes[node].shards.is_empty() {
                continue;
            }
            let shards = (0..self.holders.len()).filter(|&shard| self.can_add(node, shard));
            let get_priority =
                |shard| self.estimate_copy_load(shard, 0) - 1e-9 * cluster_counts[shard] as f64;
            if let Some(shard) = find_max(shards, get_priority) {
                self.add_copy(node, shard);
            }
        }
    }

    /// Removes the copies above the minimum that relieve no node. A node may have brought them from
    /// another replica, so they stay while any replica builds its only copies of their shard.
    pub(super) fn remove_surplus_copies(&mut self) {
        let cold_load = COLD_RATIO * self.compute_even_load();
        // One at a time, each removal could look like a loss although all of them are a gain.
        let is_crowded = self.nodes.iter().any(|node| node.shards.len() > 1);
        let sufficient_counts = self.plan_unshared_nodes().filter(|_| is_crowded);
        for shard in 0..self.holders.len() {
            if self.holders[shard].len() <= self.min_copy_count
                || self.is_first_copy_building(shard)
            {
                continue;
            }
            let sufficient_count = sufficient_counts.as_ref().map(|counts| counts[shard]);
            while sufficient_count.is_some_and(|count| self.holders[shard].len() > count) {
                let holders = self.holders[shard].iter().copied();
                let node = holders.max_by_key(|&node| self.nodes[node].shards.len());
                self.remove_copy(node.expect("the shard has copies"), shard);
            }
            while self.holders[shard].len() > self.min_copy_count {
                let candidates = (self.holders[shard].iter().copied())
                    .filter(|&node| self.keeps_spares || self.nodes[node].shards.len() > 1);
                let Some(node) = find_max(candidates, |node| self.estimate_node_load(node)) else {
                    break;
                };
                let change = Change {
                    node,
                    added: None,
                    removed: Some(shard),
                };
                if self.estimate_peak_load(change) > cold_load.max(self.estimate_node_load(node)) {
                    break;
                }
                self.remove_copy(node, shard);
            }
        }
    }

    /// Copies the shards of hot nodes to spare or cold ones, a few at a time.
    pub(super) fn relieve_hot_nodes(&mut self) {
        let hot_load = HOT_RATIO * self.compute_even_load();
        for _ in 0..self.nodes.len().div_ceil(4) {
            let nodes = 0..self.nodes.len();
            let Some(change) = find_max(nodes, |node| self.estimate_node_load(node))
                .filter(|&node| self.estimate_node_load(node) > hot_load)
                .and_then(|node| self.find_relief(node))
            else {
                return;
            };
            if let Some(shard) = change.removed {
                self.remove_copy(change.node, shard);
            }
            // Without room for both copies, the node takes the new one in a later round.
            if let Some(shard) = change
                .added
                .filter(|&shard| self.can_add(change.node, shard))
            {
                self.add_copy(change.node, shard);
            } else {
                return;
            }
        }
    }

    /// Returns the copies that each shard needs to be cold, if each of them can have its own node.
    fn plan_unshared_nodes(&self) -> Option<Vec<usize>> {
        let max_search_load =
            COLD_RATIO * self.compute_even_load() - MAINTENANCE_LOAD / self.holders.len() as f64;
        let counts: Vec<_> = (self.search_shares.iter())
            .map(|share| {
                self.min_copy_count
                    .max((share / max_search_load).ceil() as usize)
            })
            .collect();
        (counts.iter().sum::<usize>() <= self.nodes.len()).then_some(counts)
    }

    fn find_move(&self) -> Option<(usize, usize, usize)> {
        let count_copies = |node: usize| self.nodes[node].shards.len();
        let source = (0..self.nodes.len()).max_by_key(|&node| count_copies(node))?;
        // The newest copy is the least likely to have been built.
        self.nodes[source].shards.iter().rev().find_map(|&shard| {
            let target = self.find_emptiest_node(shard)?;
            (count_copies(target) + 1 < count_copies(source)).then_some((source, target, shard))
        })
    }

    fn find_relief(&self, hot_node: usize) -> Option<Change> {
        let hot_shards = self.nodes[hot_node].shards.iter().copied();
        let shard = find_max(hot_shards, |shard| self.estimate_copy_load(shard, 0))?;
        let min_count = match self.plan_unshared_nodes() {
            Some(_) => 0,
            None => self.nodes.iter().map(|node| node.shards.len()).min()?,
        };
        let mut changes = Vec::new();
        for node in (0..self.nodes.len()).filter(|node| !self.holders[shard].contains(node)) {
            let shards = &self.nodes[node].shards;
            let exchanges = (shards.iter().copied())
                .filter(|&other| self.holders[other].len() > self.min_copy_count);
            let has_room = shards.len() == min_count && self.can_add(node, shard);
            let removals = exchanges.map(Some).chain(has_room.then_some(None));
            changes.extend(removals.map(|removed| Change {
                node,
                added: Some(shard),
                removed,
            }));
        }
        // Relief can leave the hot node the hottest; the coldest receiver then breaks the tie.
        let best = find_max(changes.into_iter(), |change| {
            -self.estimate_peak_load(change) - 1e-3 * self.estimate_load_after(change.node, change)
        })?;
        let limit = MIN_IMPROVEMENT * self.estimate_node_load(hot_node);
        (self.estimate_peak_load(best) < limit).then_some(best)
    }

    /// Returns the load of each node if the searches were even and no spare were used.
    fn compute_even_load(&self) -> f64 {
        let required_count = self.holders.len() * self.min_copy_count;
        let node_count = match self.keeps_spares {
            true => self.nodes.len().min(required_count),
            false => self.nodes.len(),
        };
        let copies_per_shard = required_count.max(node_count) as f64 / self.holders.len() as f64;
        (1.0 + MAINTENANCE_LOAD * copies_per_shard) / node_count as f64
    }

    /// Returns the load of one copy of `shard` if it had `extra_count` more.
    fn estimate_copy_load(&self, shard: usize, extra_count: isize) -> f64 {
        let copy_count = self.holders[shard].len().saturating_add_signed(extra_count);
        MAINTENANCE_LOAD / self.holders.len() as f64
            + self.search_shares[shard] / (copy_count as f64).max(0.5)
    }

    fn estimate_node_load(&self, node: usize) -> f64 {
        let shards = self.nodes[node].shards.iter();
        shards.map(|&shard| self.estimate_copy_load(shard, 0)).sum()
    }

    fn estimate_load_after(&self, node: usize, change: Change) -> f64 {
        let is_changed = node == change.node;
        (self.nodes[node].shards.iter().copied())
            .filter(|&shard| !is_changed || change.removed != Some(shard))
            .chain(change.added.filter(|_| is_changed))
            .map(|shard| {
                let is_added = isize::from(change.added == Some(shard));
                let is_removed = isize::from(change.removed == Some(shard));
                self.estimate_copy_load(shard, is_added - is_removed)
            })
            .sum()
    }

    /// Returns the highest load, after `change`, of the nodes that it affects.
    fn estimate_peak_load(&self, change: Change) -> f64 {
        let shards = change.added.into_iter().chain(change.removed);
        (shards.flat_map(|shard| &self.holders[shard]))
            .chain([&change.node])
            .map(|&node| self.estimate_load_after(node, change))
            .fold(0.0, f64::max)
    }
}

fn find_max<T: Copy>(items: impl Iterator<Item = T>, get_key: impl Fn(T) -> f64) -> Option<T> {
    let keyed = items.map(|item| (get_key(item), item));
    keyed.max_by(|a, b| a.0.total_cmp(&b.0)).map(|pair| pair.1)
}
