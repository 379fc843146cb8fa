//! Gives each node of a replica one copy, and each shard copies in proportion to its searches.
//!
//! Clients use the copies of all replicas, so the load of a copy follows from `cluster_counts`: the
//! live copies of each shard in the whole cluster.

use super::pool::Pool;

/// A shard whose copies have more than this multiple of the mean load gets further ones.
const HOT_RATIO: f64 = 1.15;
/// The copies of the shard that loses one must stay below this fraction of the hot shard's load.
const MAX_DONOR_RATIO: f64 = 0.95;
/// At most one in this many nodes changes its shard at a time.
const NODES_PER_REASSIGNMENT: usize = 4;

impl Pool<'_> {
    /// Moves copies until the nodes' counts differ by at most one, then gives each empty node that
    /// is no spare a copy of the shard with the most searches per copy.
    pub(super) fn spread_copies(&mut self, cluster_counts: &mut [usize]) {
        while let Some((source, target, shard)) = self.find_move() {
            self.add_copy(target, shard);
            self.remove_copy(source, shard);
        }
        for node in 0..self.nodes.len() {
            if self.keeps_spares || !self.nodes[node].shards.is_empty() {
                continue;
            }
            let shards = (0..self.holders.len()).filter(|&shard| self.can_add(node, shard));
            let get_priority = |shard: usize| {
                self.estimate_copy_load(shard, self.holders[shard].len())
                    - 1e-9 * cluster_counts[shard] as f64
            };
            if let Some(shard) = find_max(shards, get_priority) {
                self.add_copy(node, shard);
                cluster_counts[shard] += 1;
            }
        }
    }

    /// Removes the copies above the minimum that share a node or occupy a spare. A node may have brought
    /// them from another replica, so they stay while any replica builds its only copies of their shard.
    pub(super) fn remove_surplus_copies(&mut self) {
        for shard in 0..self.holders.len() {
            while self.holders[shard].len() > self.min_copy_count
                && let Some(&node) = self.holders[shard]
                    .iter()
                    .max_by_key(|&&node| self.nodes[node].shards.len())
                && (self.keeps_spares || self.nodes[node].shards.len() > 1)
                && !self.is_first_copy_building(shard)
            {
                self.remove_copy(node, shard);
            }
        }
    }

    /// Reassigns a few nodes from cold shards to hot ones.
    pub(super) fn reassign_nodes(&mut self, cluster_counts: &mut [usize]) {
        for _ in 0..self.nodes.len().div_ceil(NODES_PER_REASSIGNMENT) {
            // The other replicas can make up for less than one node, but not for more.
            let own_counts = Vec::from_iter(self.holders.iter().map(Vec::len));
            let reassignment = self
                .find_reassignment(&own_counts, 1.0)
                .or_else(|| self.find_reassignment(cluster_counts, 0.0));
            let Some((cold_shard, hot_shard)) = reassignment else {
                return;
            };
            let mut holders = self.holders[cold_shard].iter().copied();
            let Some(node) = holders.rfind(|&node| self.nodes[node].shards.len() == 1) else {
                return;
            };
            self.remove_copy(node, cold_shard);
            // Without room for both copies, the node takes the new one in a later round.
            if !self.can_add(node, hot_shard) {
                return;
            }
            self.add_copy(node, hot_shard);
            cluster_counts[cold_shard] -= 1;
            cluster_counts[hot_shard] += 1;
        }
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

    /// Returns a shard that should give a node to another, and that other, by the loads of `copy_counts`. The
    /// first has more than its share of this replica's nodes, and the second lacks over `min_deficit` nodes.
    fn find_reassignment(&self, copy_counts: &[usize], min_deficit: f64) -> Option<(usize, usize)> {
        let shards = 0..self.holders.len();
        let get_deficit = |shard: usize| {
            self.search_shares[shard] * self.nodes.len() as f64 - self.holders[shard].len() as f64
        };
        let get_load = |shard: usize| self.estimate_copy_load(shard, copy_counts[shard]);
        let get_donor_load = |shard: usize| self.estimate_copy_load(shard, copy_counts[shard] - 1);
        let receivers = shards
            .clone()
            .filter(|&shard| get_deficit(shard) > min_deficit);
        let donors = shards.filter(|&shard| {
            get_deficit(shard) < 0.0 && self.holders[shard].len() > self.min_copy_count
        });
        let hot_shard = find_max(receivers, get_load)?;
        let cold_shard = find_max(donors, |shard| -get_donor_load(shard))?;
        let mean_load = (copy_counts.iter().sum::<usize>() as f64).recip();
        (get_load(hot_shard) > HOT_RATIO * mean_load
            && get_donor_load(cold_shard) < MAX_DONOR_RATIO * get_load(hot_shard))
        .then_some((cold_shard, hot_shard))
    }

    /// Returns the share of all searches that each of `copy_count` copies of `shard` gets.
    fn estimate_copy_load(&self, shard: usize, copy_count: usize) -> f64 {
        self.search_shares[shard] / (copy_count as f64).max(0.5)
    }
}

fn find_max<T: Copy>(items: impl Iterator<Item = T>, get_key: impl Fn(T) -> f64) -> Option<T> {
    let keyed = items.map(|item| (get_key(item), item));
    keyed.max_by(|a, b| a.0.total_cmp(&b.0)).map(|pair| pair.1)
}
