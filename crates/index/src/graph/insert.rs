//! Insertion: search for the new node, choose neighbors in different directions, and make room in
//! their lists.

use arrayvec::ArrayVec;

use super::beam::{Beam, Candidate};
use super::distance::{CodeBuffer, Target};
use super::layer::{self, LAYER_COUNT, Layer, MAX_DEGREE, MIN_DEGREE, Neighbors};
use super::{GraphIndex, Scratch, for_each_slot};
use crate::vector_index::{UpdateContext, VectorSource};

/// The beam width of an insert.
const BUILD_WIDTH: usize = 80;

/// The most edges that a new node starts with. Later nodes fill the rest of its list.
const MAX_SELECTED: usize = 24;

/// The factor by which an earlier choice must be nearer to a candidate to make it unnecessary.
/// At 1.0, graphs of real embeddings grow sparse under churn; see `journal/graph.md`.
const OCCLUSION_FACTOR: f32 = 1.1;

/// How many selected neighbors a candidate is compared with at once. The first few usually decide.
const OCCLUSION_BATCH_LENGTH: usize = 8;

/// A full node keeps this many of its shortest edges against a longer new one. Many nodes choose the
/// same few, such as short vectors under `l2`, which would otherwise lose the edges between them.
const PROTECTED_EDGE_COUNT: usize = MAX_DEGREE / 2;

/// A new node that would have fewer edges than this also evicts protected ones.
const MIN_INITIAL_DEGREE: usize = MIN_DEGREE / 2;

/// What to do with a row that has the same vector as a node.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum DuplicatePolicy {
    /// Add it to that node's duplicates.
    Merge,
    /// Link it anyway.
    Link,
}

impl GraphIndex {
    pub(super) fn insert_slots(&self, slots: &[u32], context: UpdateContext<'_>) {
        self.prepare_slots(slots, context);
        for_each_slot(slots, context.thread_pool, |slot, scratch| {
            self.insert_slot(slot, DuplicatePolicy::Merge, context.vectors, scratch);
        });
    }

    pub(super) fn insert_slot(
        &self,
        slot: u32,
        policy: DuplicatePolicy,
        vectors: &dyn VectorSource,
        scratch: &mut Scratch,
    ) {
        self.codes
            .store_vector(slot, vectors.get_vector(slot), &mut scratch.target);
        let fingerprint = self
            .codes
            .compute_fingerprint(vectors.get_vector(slot), &mut scratch.target);
        if policy == DuplicatePolicy::Merge
            && let Some(node) = self.fingerprints.find_node(fingerprint)
            && vectors.get_vector(node) == vectors.get_vector(slot)
        {
            return self.duplicates.add_duplicate(node, slot);
        }
        for layer in self.get_node_layers(slot) {
            layer.clear_neighbors(slot);
        }
        let is_highest = || {
            self.get_entry_point()
                .is_none_or(|entry| layer::get_level(slot) > layer::get_level(entry))
        };
        let _guard = is_highest().then(|| self.entry_point_lock.lock());
        if let Some(node) = self.link_node(slot, policy, vectors, scratch) {
            return self.duplicates.add_duplicate(node, slot);
        }
        self.node_slots.lock().insert(slot);
        self.fingerprints.add_node(fingerprint, slot);
        if is_highest() {
            self.set_entry_point(Some(slot));
        }
    }

    /// Adds edges from `slot` to near nodes in each of its layers.
    ///
    /// Under [`DuplicatePolicy::Merge`] it adds none and returns the node if one has the same vector.
    pub(super) fn link_node(
        &self,
        slot: u32,
        policy: DuplicatePolicy,
        vectors: &dyn VectorSource,
        scratch: &mut Scratch,
    ) -> Option<u32> {
        let entry = self.get_entry_point()?;
        let Scratch {
            beam,
            target,
            other,
            ..
        } = scratch;
        let target = self.codes.load_node(slot, vectors, target);
        let mut linker = Linker {
            graph: self,
            slot,
            target,
            vectors,
            buffer: other,
        };
        let level = layer::get_level(slot).min(layer::get_level(entry));
        self.descend_to_layer(level, entry, &target, beam);
        let mut selections: [Vec<Candidate>; LAYER_COUNT] = Default::default();
        for layer in self.layers[..=level].iter().rev() {
            beam.search_layer(layer, &target, BUILD_WIDTH);
            let nearest = beam.get_nearest()[0];
            if policy == DuplicatePolicy::Merge
                && target.is_duplicate_of(nearest.get_slot(), nearest.get_distance())
            {
                return Some(nearest.get_slot());
            }
            selections[layer.get_level()] = linker.select_neighbors(layer, beam);
        }
        // Lowest layer first: a concurrent search that reaches the node can then descend from it.
        for (layer, selection) in self.layers.iter().zip(&selections) {
            linker.connect_neighbors(layer, selection);
        }
        None
    }
}

/// Links one node.
struct Linker<'a> {
    graph: &'a GraphIndex,
    slot: u32,
    target: Target<'a>,
    vectors: &'a dyn VectorSource,
    buffer: &'a mut CodeBuffer,
}

impl Linker<'_> {
    /// Chooses neighbors from `beam`, skipping any that is nearer to an earlier choice.
    fn select_neighbors(&mut self, layer: &Layer, beam: &Beam) -> Vec<Candidate> {
        let mut selection = Vec::with_capacity(MAX_DEGREE);
        let mut selected_slots = Neighbors::new();
        let mut skipped = Vec::new();
        for &candidate in beam
            .get_nearest()
            .iter()
            .filter(|entry| entry.get_slot() != self.slot)
        {
            let node = self
                .graph
                .codes
                .load_node(candidate.get_slot(), self.vectors, self.buffer);
            let is_occluded = selected_slots.chunks(OCCLUSION_BATCH_LENGTH).any(|slots| {
                let distances = node.compute_distances(slots);
                distances[..slots.len()]
                    .iter()
                    .any(|&distance| OCCLUSION_FACTOR * distance < candidate.get_distance())
            });
            if is_occluded {
                skipped.push(candidate);
                continue;
            }
            selection.push(candidate);
            selected_slots.push(candidate.get_slot());
            if selection.len() == MAX_SELECTED {
                break;
            }
        }
        selection.extend(
            skipped
                .iter()
                .take(MIN_DEGREE.saturating_sub(selection.len())),
        );
        for candidate in &selection {
            layer.prefetch_neighbors(candidate.get_slot());
        }
        selection
    }

    fn connect_neighbors(&mut self, layer: &Layer, selection: &[Candidate]) {
        let mut degree = layer.get_degree(self.slot);
        for (max_degree, protected_count) in
            [(MAX_DEGREE, PROTECTED_EDGE_COUNT), (MIN_INITIAL_DEGREE, 0)]
        {
            for &candidate in selection {
                let neighbor = candidate.get_slot();
                if degree >= max_degree || layer.has_edge(self.slot, neighbor) {
                    continue;
                }
                if layer.get_degree(neighbor) == MAX_DEGREE {
                    self.evict_edge(layer, candidate, protected_count);
                }
                degree += usize::from(layer.add_edge(self.slot, neighbor));
            }
        }
    }

    /// Deletes the edge of the full `candidate` whose other end is relatively nearest to the new node.
    ///
    /// The new edge points in nearly that direction, so it is the best substitute. Deleting the
    /// longest edge instead would cut the only paths out of a dense cluster.
    ///
    /// The `protected_count` shortest edges are kept if they are shorter than the new one.
    fn evict_edge(&mut self, layer: &Layer, candidate: Candidate, protected_count: usize) {
        let node = candidate.get_slot();
        let neighbors = layer.get_neighbors(node);
        let from_new_node = self.target.compute_distances(&neighbors);
        let from_node = self
            .graph
            .codes
            .load_node(node, self.vectors, self.buffer)
            .compute_distances(&neighbors);
        // A concurrent removal can shorten `neighbors`. The zero padding then protects fewer edges.
        let mut lengths = from_node;
        let (_, &mut unprotected_length, _) =
            lengths.select_nth_unstable_by(protected_count, f32::total_cmp);
        let min_length = unprotected_length.min(candidate.get_distance());
        let mut victims: ArrayVec<_, MAX_DEGREE> = (0..neighbors.len())
            .filter(|&index| from_node[index] >= min_length)
            .map(|index| {
                let ratio = from_new_node[index] / from_node[index].max(f32::MIN_POSITIVE);
                Candidate::new(ratio, neighbors[index])
            })
            .collect();
        while let Some(index) = (0..victims.len()).min_by_key(|&index| victims[index]) {
            let victim = victims.swap_remove(index).get_slot();
            if layer.get_degree(victim) > MIN_DEGREE {
                return layer.remove_edge(node, victim);
            }
        }
    }
}
