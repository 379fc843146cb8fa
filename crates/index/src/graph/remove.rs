//! Removal: delete the node's edges and join its former neighbors to each other.

use rustc_hash::FxHashMap;

use super::beam::Candidate;
use super::insert::DuplicatePolicy;
use super::layer::{self, Layer, MAX_DEGREE, MIN_DEGREE};
use super::{GraphIndex, Scratch};
use crate::vector_index::VectorSource;

impl GraphIndex {
    pub(super) fn remove_slots(
        &self,
        slots: &[u32],
        vectors: &dyn VectorSource,
        scratch: &mut Scratch,
    ) {
        // Duplicates go first, so that none of them succeeds a removed node.
        let (nodes, duplicates): (Vec<u32>, Vec<u32>) = {
            let mut node_slots = self.node_slots.lock();
            slots.iter().partition(|&&slot| node_slots.remove(slot))
        };
        for slot in duplicates {
            self.duplicates.remove_duplicate(slot);
        }
        let mut underlinked = Vec::new();
        for (index, &node) in nodes.iter().enumerate() {
            if let Some(&next) = nodes.get(index + 1) {
                self.layers[0].prefetch_neighbors(next);
            }
            if let Some(&successor) = self.duplicates.list_duplicates(node, None, 1).first() {
                self.insert_slot(successor, DuplicatePolicy::Link, vectors, scratch);
                self.duplicates.promote_duplicate(node, successor);
            }
            if self.get_entry_point() == Some(node) {
                self.replace_entry_point(&nodes[index + 1..]);
            }
            for layer in self.get_node_layers(node) {
                self.unlink_node(layer, node, vectors, scratch, &mut underlinked);
            }
            self.duplicates.remove_node(node);
            let fingerprint = self
                .codes
                .compute_fingerprint(vectors.get_vector(node), &mut scratch.other);
            self.fingerprints.remove_node(fingerprint, node);
        }
        underlinked.sort_unstable();
        underlinked.dedup();
        for slot in underlinked {
            if self.node_slots.lock().contains(slot) {
                self.link_node(slot, DuplicatePolicy::Link, vectors, scratch);
            }
        }
    }

    /// Makes a node of the highest level the entry point. `pending` are not yet unlinked.
    pub(super) fn replace_entry_point(&self, pending: &[u32]) {
        let node_slots = self.node_slots.lock();
        let nodes = pending.iter().copied().chain(node_slots.iter());
        self.set_entry_point(nodes.max_by_key(|&slot| layer::get_level(slot)));
    }

    /// Removes `node` from `layer`, and appends to `underlinked` the neighbors left with few edges.
    fn unlink_node(
        &self,
        layer: &Layer,
        node: u32,
        vectors: &dyn VectorSource,
        scratch: &mut Scratch,
        underlinked: &mut Vec<u32>,
    ) {
        let neighbors = layer.get_neighbors(node);
        for &neighbor in &neighbors {
            layer.prefetch_neighbors(neighbor);
            self.codes.prefetch_code(neighbor);
        }
        let mut pairs = Vec::with_capacity(MAX_DEGREE * MAX_DEGREE / 2);
        for (a, &neighbor) in neighbors.iter().enumerate() {
            let distances = self
                .codes
                .load_node(neighbor, vectors, &mut scratch.other)
                .compute_distances(&neighbors[..a]);
            pairs.extend((0..a).map(|b| Candidate::new(distances[b], (a * MAX_DEGREE + b) as u32)));
        }
        layer.detach_node(node);
        pairs.sort_unstable();
        let pairs = pairs.iter().map(|pair| {
            let index = pair.get_slot() as usize;
            (index / MAX_DEGREE, index % MAX_DEGREE)
        });
        let mut repair = Repair::new(layer, &neighbors, &mut scratch.adjacency);
        let joined = repair.restore_paths(pairs.clone()) | repair.join_in_pairs(pairs);
        for (index, &slot) in neighbors.iter().enumerate() {
            if joined >> index & 1 == 0 && repair.degrees[index] < MIN_DEGREE / 2 {
                underlinked.push(slot);
            }
        }
    }
}

/// A set of a removed node's neighbors, with one bit for each index in its list.
pub(super) type NeighborMask = u32;

const _: () = assert!(MAX_DEGREE <= NeighborMask::BITS as usize);

/// Adds edges between the former neighbors of one node.
///
/// The methods take `pairs` of indexes in `neighbors`, nearest pair first and higher index first,
/// and return the neighbors that gained an edge.
struct Repair<'a> {
    layer: &'a Layer,
    neighbors: &'a [u32],
    degrees: [usize; MAX_DEGREE],
    /// For each neighbor, itself and those that it has an edge to.
    adjacent: [NeighborMask; MAX_DEGREE],
    /// For each neighbor, those at lower indexes that were within two hops before the repair.
    within_two_hops: [NeighborMask; MAX_DEGREE],
}

impl<'a> Repair<'a> {
    /// Reads the edges of `neighbors`, using `adjacency` as a buffer.
    fn new(
        layer: &'a Layer,
        neighbors: &'a [u32],
        adjacency: &mut FxHashMap<u32, NeighborMask>,
    ) -> Self {
        let mut repair = Self {
            layer,
            neighbors,
            degrees: [0; MAX_DEGREE],
            adjacent: [0; MAX_DEGREE],
            within_two_hops: [0; MAX_DEGREE],
        };
        adjacency.clear();
        adjacency.extend((neighbors.iter().enumerate()).map(|(index, &slot)| (slot, 1 << index)));
        for (index, &neighbor) in neighbors.iter().enumerate() {
            for slot in layer.iter_neighbors(neighbor) {
                let mask = adjacency.entry(slot).or_default();
                repair.within_two_hops[index] |= *mask;
                repair.degrees[index] += 1;
                *mask |= 1 << index;
            }
        }
        for (mask, slot) in repair.adjacent.iter_mut().zip(neighbors) {
            *mask = adjacency[slot];
        }
        repair
    }

    /// Joins each neighbor to the nearest one that is no longer within two hops.
    ///
    /// One neighbor can gain many edges. If most paths led through the removed node, as through a
    /// short vector under `l2`, they then lead through the most central of its neighbors.
    fn restore_paths(&mut self, pairs: impl Iterator<Item = (usize, usize)>) -> NeighborMask {
        let mut joined = 0;
        for (a, b) in pairs {
            let pair = 1 << a | 1 << b;
            let has_path =
                self.within_two_hops[a] >> b & 1 != 0 || self.adjacent[a] & self.adjacent[b] != 0;
            if joined & pair != pair && !has_path && self.add_edge(a, b) {
                joined |= pair;
            }
        }
        joined
    }

    /// Gives each neighbor at most one more edge, so that not only the central ones gain edges.
    fn join_in_pairs(&mut self, pairs: impl Iterator<Item = (usize, usize)>) -> NeighborMask {
        let mut joined = 0;
        for (a, b) in pairs {
            let pair = 1 << a | 1 << b;
            if joined & pair == 0 && self.add_edge(a, b) {
                joined |= pair;
            }
        }
        joined
    }

    /// Joins the neighbors at `a` and `b`, and returns false if they were joined or either is full.
    fn add_edge(&mut self, a: usize, b: usize) -> bool {
        let is_added = self.degrees[a].max(self.degrees[b]) < MAX_DEGREE
            && (self.layer).add_edge_exclusively(self.neighbors[a], self.neighbors[b]);
        if is_added {
            for (index, other) in [(a, b), (b, a)] {
                self.degrees[index] += 1;
                self.adjacent[index] |= 1 << other;
            }
        }
        is_added
    }
}
