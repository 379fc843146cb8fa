//! Removal: delete the node's edges and join its former neighbors in pairs.

use super::beam::Candidate;
use super::distance::CodeBuffer;
use super::insert::DuplicatePolicy;
use super::layer::{self, Layer, MAX_DEGREE, MIN_DEGREE, Neighbors};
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
                self.unlink_node(layer, node, vectors, &mut scratch.other, &mut underlinked);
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
        buffer: &mut CodeBuffer,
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
                .load_node(neighbor, vectors, buffer)
                .compute_distances(&neighbors[..a]);
            pairs.extend((0..a).map(|b| Candidate::new(distances[b], (a * MAX_DEGREE + b) as u32)));
        }
        layer.detach_node(node);
        pairs.sort_unstable();
        let mut is_paired = [false; MAX_DEGREE];

        for pair in pairs {
            let (a, b) = (
                pair.get_slot() as usize / MAX_DEGREE,
                pair.get_slot() as usize % MAX_DEGREE,
            );
            if !is_paired[a]
                && !is_paired[b]
                && layer.add_edge_exclusively(neighbors[a], neighbors[b])
            {
                (is_paired[a], is_paired[b]) = (true, true);
            }
        }
        let unpaired: Neighbors = neighbors
            .iter()
            .zip(is_paired)
            .filter(|(_, paired)| !paired)
            .map(|(&slot, _)| slot)
            .collect();
        underlinked.extend(
            unpaired
                .into_iter()
                .filter(|&slot| layer.get_degree(slot) < MIN_DEGREE / 2),
        );
    }
}
