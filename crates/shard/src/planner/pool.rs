//! The copies of one layout on the usable nodes of one replica.

use crate::{CopyState, IndexNode, LayoutId, ShardCopy, ShardKey};

/// A live node that is not leaving.
pub(super) struct PoolNode {
    /// The position in the map's nodes.
    pub map_index: usize,
    /// Without the outgoing copies.
    pub shards: Vec<usize>,
    /// What is left of its memory after the copies of all layouts.
    pub free_bytes: u64,
}

/// Changes the map's nodes, and keeps the view of them up to date. Nodes are named by their
/// position in `nodes`.
pub(super) struct Pool<'a> {
    pub map_nodes: &'a mut [IndexNode],
    pub layout: LayoutId,
    pub nodes: Vec<PoolNode>,
    /// The nodes of each shard.
    pub holders: Vec<Vec<usize>>,
    /// The estimated memory of one copy.
    pub copy_bytes: u64,
    /// The copies that each shard must have.
    pub min_copy_count: usize,
    /// Whether nodes beyond the required copies stay empty.
    pub keeps_spares: bool,
    /// Each shard's share of the searches.
    pub search_shares: Vec<f64>,
}

impl Pool<'_> {
    /// Returns whether `node` has room for `shard` and does not host it, even as outgoing.
    pub(super) fn can_add(&self, node: usize, shard: usize) -> bool {
        let copies = &self.map_nodes[self.nodes[node].map_index].copies;
        self.nodes[node].free_bytes >= self.copy_bytes
            && copies.iter().all(|copy| copy.key != self.get_key(shard))
    }

    /// Returns the node with the fewest copies among those that can take `shard`.
    pub(super) fn find_emptiest_node(&self, shard: usize) -> Option<usize> {
        let candidates = (0..self.nodes.len()).filter(|&node| self.can_add(node, shard));
        candidates.min_by_key(|&node| {
            let node = &self.nodes[node];
            (
                node.shards.len(),
                self.map_nodes[node.map_index].copies.len(),
            )
        })
    }

    pub(super) fn add_copy(&mut self, node: usize, shard: usize) {
        let copy = ShardCopy {
            key: self.get_key(shard),
            state: CopyState::Building,
            is_outgoing: false,
        };
        self.holders[shard].push(node);
        let node = &mut self.nodes[node];
        node.shards.push(shard);
        node.free_bytes -= self.copy_bytes;
        self.map_nodes[node.map_index].copies.push(copy);
    }

    /// Marks a copy as outgoing. It serves until the shard's other copies do.
    pub(super) fn remove_copy(&mut self, node: usize, shard: usize) {
        let key = self.get_key(shard);
        self.holders[shard].retain(|&holder| holder != node);
        let node = &mut self.nodes[node];
        node.shards.retain(|&other| other != shard);
        for copy in &mut self.map_nodes[node.map_index].copies {
            copy.is_outgoing |= copy.key == key;
        }
    }

    /// Returns whether every copy serves and stays.
    pub(super) fn is_stable(&self) -> bool {
        self.nodes
            .iter()
            .flat_map(|node| &self.map_nodes[node.map_index].copies)
            .all(|copy| copy.state == CopyState::Serving && !copy.is_outgoing)
    }

    /// Returns whether any replica has live copies of `shard`, all of which are being built.
    pub(super) fn is_first_copy_building(&self, shard: usize) -> bool {
        let key = self.get_key(shard);
        let list_replicas = |state| {
            self.map_nodes
                .iter()
                .filter(|node| !node.is_down)
                .filter(move |node| {
                    node.copies
                        .iter()
                        .any(|copy| copy.key == key && copy.state == state)
                })
                .map(|node| node.replica)
        };
        list_replicas(CopyState::Building)
            .any(|replica| list_replicas(CopyState::Serving).all(|other| other != replica))
    }

    fn get_key(&self, shard: usize) -> ShardKey {
        ShardKey {
            layout: self.layout,
            shard: shard as u32,
        }
    }
}
