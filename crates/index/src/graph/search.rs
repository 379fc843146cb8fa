//! Search: traverse the graph, rerank the beam, and widen it until it extends well past the hits.
//!
//! The traversal ignores filters and visibility. Rows that the reranker rejects push the `k`-th
//! hit toward the end of the beam, which then widens, so one rule covers every cause of rejection.
//!
//! The first cluster that a beam enters can fill it, which displaces the nodes that lead into another.
//! So in each layer, a search also descends from the nodes that the layer above ended with.

use super::beam::{Beam, Candidate};
use super::distance::{CodeBuffer, Target};
use super::fingerprints::Fingerprint;
use super::layer;
use super::{GraphIndex, Scratch};
use crate::vector_index::{IndexQuery, Reranker};

/// The width of an insert's beam in the layers above those of its node.
const DESCENT_WIDTH: usize = 4;

/// The width of a search's beam above layer 0. The effort does not scale it, because the samples
/// cannot tell a search that has missed a cluster from one that has only one nearby.
const UPPER_LAYER_WIDTH: usize = 64;

/// At effort 1, the beam extends this many nodes past the `k`-th hit.
const BASE_WIDTH: f32 = 100.0;

/// At effort 1, the beam extends this many nodes further for each node up to the `k`-th hit.
const WIDTH_PER_HIT: f32 = 1.0;

/// Beyond this width, an exact scan is cheaper.
const MAX_WIDTH: usize = 1 << 15;

/// A node is reranked if its estimate is within this many standard errors of the `k`-th hit.
const RERANK_ERRORS: f32 = 3.0;

/// How many duplicates are submitted between checks of the distance bound, beyond `k`.
const DUPLICATE_BATCH_LENGTH: usize = 64;

impl GraphIndex {
    /// Starts `beam` at `entry` and moves it toward `target` through the layers above `level`.
    pub(super) fn descend_to_layer(
        &self,
        level: usize,
        entry: u32,
        target: &Target<'_>,
        beam: &mut Beam,
    ) {
        beam.start_at(entry, target);
        for layer in self.layers[level + 1..=layer::get_level(entry)]
            .iter()
            .rev()
        {
            beam.search_layer(layer, target, DESCENT_WIDTH);
        }
    }

    /// Searches the upper layers from `entry`, and returns nodes in each region near `target`.
    fn find_starts(&self, entry: u32, target: &Target<'_>, beam: &mut Beam) -> Vec<Candidate> {
        let mut starts = Vec::new();
        beam.start_at(entry, target);
        for layer in self.layers[1..=layer::get_level(entry)].iter().rev() {
            beam.search_layer(layer, target, UPPER_LAYER_WIDTH);
            starts = beam.search_from_starts(starts, layer, target, UPPER_LAYER_WIDTH);
            starts.extend(beam.get_nearest());
        }
        starts
    }

    pub(super) fn search_and_rerank(
        &self,
        query: &IndexQuery<'_>,
        reranker: &mut dyn Reranker,
        scratch: &mut Scratch,
    ) {
        let Some(entry) = self.get_entry_point() else {
            return;
        };
        let Scratch {
            beam, target: code, ..
        } = scratch;
        self.codes.encode_vector(query.vector, code);
        let target = self.codes.load_query(code, reranker);
        let starts = self.find_starts(entry, &target, beam);
        let own_node = self.fingerprints.find_node(Fingerprint::new(query.vector));
        match own_node {
            Some(node)
                if own_node == reranker.get_held_out_slot()
                    && self.duplicates.list_duplicates(node, None, 1).is_empty() =>
            {
                beam.exclude_node(node)
            }
            Some(node) => beam.add_start(node, &target),
            None => {}
        }
        // A filter may match far more rows near the query than elsewhere, so start narrow.
        let mut width = compute_width(query.k, query.effort);
        beam.search_layer(&self.layers[0], &target, width);
        beam.search_from_starts(starts, &self.layers[0], &target, width);
        loop {
            let contender_count = self.rerank_beam(query, code, beam.get_nearest(), reranker);
            let required_width = compute_width(contender_count, query.effort);
            // Tolerating a small shortfall saves most searches a second round.
            if beam.get_nearest().len() < width
                || required_width <= width + width / 8
                || !reranker.accept_rank(contender_count as f32)
            {
                return;
            }
            width = required_width;
            beam.widen(
                &self.layers[0],
                &self.codes.load_query(code, reranker),
                width,
            );
        }
    }

    /// Submits the nodes of `beam` that may beat the `k`-th hit, and returns how many there were.
    fn rerank_beam(
        &self,
        query: &IndexQuery<'_>,
        code: &CodeBuffer,
        beam: &[Candidate],
        reranker: &mut dyn Reranker,
    ) -> usize {
        let mut batch = Vec::with_capacity(query.k);
        let mut contender_count = 0;
        let mut bound = self.get_distance_bound(reranker);
        for candidate in beam {
            let (slot, distance) = (candidate.get_slot(), candidate.get_distance());
            let error = self
                .codes
                .load_query(code, reranker)
                .estimate_error(slot, distance);
            if distance - RERANK_ERRORS * error > bound {
                continue;
            }
            contender_count += 1;
            if is_allowed(query, slot) {
                batch.push(slot);
            }
            let has_duplicates =
                self.rerank_duplicates(query, slot, distance + RERANK_ERRORS * error, reranker);
            if has_duplicates || batch.len() == query.k.max(8) {
                reranker.rerank(&batch);
                batch.clear();
                bound = self.get_distance_bound(reranker);
            }
        }
        reranker.rerank(&batch);
        contender_count
    }

    /// Submits duplicates of `node` until `k` hits are within `max_distance`, since the rest could
    /// only tie. Returns whether the node has duplicates.
    fn rerank_duplicates(
        &self,
        query: &IndexQuery<'_>,
        node: u32,
        max_distance: f32,
        reranker: &mut dyn Reranker,
    ) -> bool {
        let mut last_slot = None;
        loop {
            let mut slots =
                self.duplicates
                    .list_duplicates(node, last_slot, query.k + DUPLICATE_BATCH_LENGTH);
            if slots.is_empty() {
                return last_slot.is_some();
            }
            last_slot = slots.last().copied();
            slots.retain(|&slot| is_allowed(query, slot));
            reranker.rerank(&slots);
            if self.get_distance_bound(reranker) <= max_distance {
                return true;
            }
        }
    }

    fn get_distance_bound(&self, reranker: &dyn Reranker) -> f32 {
        self.codes
            .convert_reranker_distance(reranker.get_distance_bound())
    }
}

fn is_allowed(query: &IndexQuery<'_>, slot: u32) -> bool {
    query.allowed_slots.is_none_or(|slots| slots.contains(slot))
}

/// Returns the beam width that finds the nearest `node_count` nodes reliably.
fn compute_width(node_count: usize, effort: f32) -> usize {
    let margin = effort * (BASE_WIDTH + WIDTH_PER_HIT * node_count as f32);
    (node_count + margin as usize).min(MAX_WIDTH)
}
