//! Best-first traversal of one layer.

use super::distance::Target;
use super::layer::{Layer, MAX_DEGREE};
use crate::slot_set::SlotSet;

/// A node's edges are prefetched when it enters the beam this near to the next node to expand.
const PREFETCH_RANK: usize = 4;

/// Starts are skipped once they lie beyond the beam by this many *spreads*. A spread is the most
/// that a descent has gained, or the range of the beam's distances if that is larger.
const MAX_START_SPREADS: f32 = 4.0;

/// A node and its distance, packed so that integer order is distance order.
///
/// The lowest bit says whether the node was expanded, which limits slots to 31 bits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Candidate(u64);

impl Candidate {
    #[inline]
    pub(super) fn new(distance: f32, slot: u32) -> Self {
        let bits = distance.to_bits();
        let ordered = bits ^ ((bits.cast_signed() >> 31).cast_unsigned() | 1 << 31);
        Self(u64::from(ordered) << 32 | u64::from(slot << 1))
    }

    #[inline]
    pub(super) fn get_distance(self) -> f32 {
        let ordered = (self.0 >> 32) as u32;
        f32::from_bits(ordered ^ ((!ordered.cast_signed() >> 31).cast_unsigned() | 1 << 31))
    }

    #[inline]
    pub(super) fn get_slot(self) -> u32 {
        self.0 as u32 >> 1
    }

    #[inline]
    fn is_expanded(self) -> bool {
        self.0 & 1 != 0
    }

    #[inline]
    fn mark_expanded(&mut self) {
        self.0 |= 1;
    }
}

/// The unvisited neighbors of one node, whose codes are being prefetched.
#[derive(Default)]
struct Batch {
    slots: [u32; MAX_DEGREE],
    length: usize,
}

/// The nearest nodes found so far, and the state to continue with a larger width.
#[derive(Default)]
pub(super) struct Beam {
    /// The nearest of `visited`, in order.
    nearest: Vec<Candidate>,
    /// Every node whose distance was computed.
    visited: Vec<Candidate>,
    visited_slots: SlotSet,
    /// Every entry of `nearest` before this index is expanded.
    cursor: usize,
}

impl Beam {
    /// Forgets the last traversal and starts one at `slot`.
    pub(super) fn start_at(&mut self, slot: u32, target: &Target<'_>) {
        for candidate in self.visited.drain(..) {
            self.visited_slots.remove(candidate.get_slot());
        }
        self.add_start(slot, target);
    }

    /// Adds `slot` to the nodes that the next call to `search_layer` starts from.
    pub(super) fn add_start(&mut self, slot: u32, target: &Target<'_>) {
        if self.visited_slots.insert(slot) {
            self.visited
                .push(Candidate::new(target.compute_distances(&[slot])[0], slot));
        }
    }

    /// Makes `slot` count as visited and infinitely distant, unless it has been visited.
    pub(super) fn exclude_node(&mut self, slot: u32) {
        if self.visited_slots.insert(slot) {
            let mut candidate = Candidate::new(f32::INFINITY, slot);
            candidate.mark_expanded();
            self.visited.push(candidate);
        }
    }

    /// Returns the nodes that the last call to `search_layer` or `widen` ended with, nearest first.
    pub(super) fn get_nearest(&self) -> &[Candidate] {
        &self.nearest
    }

    /// Finds the `width` nearest nodes in `layer`, starting from those visited in higher layers.
    pub(super) fn search_layer(&mut self, layer: &Layer, target: &Target<'_>, width: usize) {
        self.nearest.clear();
        self.widen(layer, target, width);
    }

    /// Continues the search of `layer` with a larger `width`.
    pub(super) fn widen(&mut self, layer: &Layer, target: &Target<'_>, width: usize) {
        // The old beam is a prefix of the new one, and is already expanded.
        self.cursor = self.nearest.len();
        let length = width.min(self.visited.len());
        self.visited.select_nth_unstable(length - 1);
        self.visited[..length].sort_unstable();
        self.nearest.extend(&self.visited[self.cursor..length]);

        self.expand_all(layer, target, width);
    }

    /// Descends from each of the visited `starts` that is outside the beam, and continues the search
    /// from any node that enters it. Returns the nodes at which the descents ended.
    pub(super) fn search_from_starts(
        &mut self,
        mut starts: Vec<Candidate>,
        layer: &Layer,
        target: &Target<'_>,
        width: usize,
    ) -> Vec<Candidate> {
        starts.sort_unstable();
        starts.dedup_by_key(|start| start.get_slot());
        let (mut ends, mut max_gain) = (Vec::new(), 0.0_f32);
        for start in starts {
            let (first, last) = (self.nearest[0], self.nearest[self.nearest.len() - 1]);
            if start <= last {
                continue;
            }
            let end = self.descend_greedily(start, layer, target, width);
            ends.push(end);
            self.expand_all(layer, target, width);
            max_gain = max_gain.max(start.get_distance() - end.get_distance());
            let spread = max_gain.max(last.get_distance() - first.get_distance());
            if start.get_distance() - last.get_distance() > MAX_START_SPREADS * spread {
                break;
            }
        }
        ends
    }

    /// Moves from `node` to its nearest unvisited neighbor while that is nearer, and returns the last node.
    fn descend_greedily(
        &mut self,
        mut node: Candidate,
        layer: &Layer,
        target: &Target<'_>,
        width: usize,
    ) -> Candidate {
        let mut batch = Batch::default();
        loop {
            let first_index = self.visited.len();
            self.collect_neighbors(node.get_slot(), layer, target, &mut batch);
            self.score_batch(layer, target, &batch.slots[..batch.length], width);
            match self.visited[first_index..].iter().min() {
                Some(&neighbor) if neighbor < node => node = neighbor,
                _ => return node,
            }
        }
    }

    /// Expands the nodes of the beam until none is unexpanded.
    fn expand_all(&mut self, layer: &Layer, target: &Target<'_>, width: usize) {
        // While one batch is scored, the codes of the next are on their way from memory.
        let mut batches = [Batch::default(), Batch::default()];
        let [mut ready, mut next] = batches.each_mut();
        loop {
            let has_expanded = self.expand_next(layer, target, next);
            if !has_expanded && ready.length == 0 {
                return;
            }
            self.score_batch(layer, target, &ready.slots[..ready.length], width);
            std::mem::swap(&mut ready, &mut next);
        }
    }

    /// Fills `batch` from the nearest unexpanded node, and returns false if there is none.
    #[inline]
    fn expand_next(&mut self, layer: &Layer, target: &Target<'_>, batch: &mut Batch) -> bool {
        batch.length = 0;
        self.cursor = self.find_unexpanded(self.cursor);
        let Some(candidate) = self.nearest.get_mut(self.cursor) else {
            return false;
        };
        candidate.mark_expanded();
        let slot = candidate.get_slot();
        self.collect_neighbors(slot, layer, target, batch);
        if let Some(next) = self.nearest.get(self.find_unexpanded(self.cursor)) {
            layer.prefetch_neighbors(next.get_slot());
        }
        true
    }

    /// Fills `batch` with the unvisited neighbors of `slot`.
    #[inline]
    fn collect_neighbors(
        &mut self,
        slot: u32,
        layer: &Layer,
        target: &Target<'_>,
        batch: &mut Batch,
    ) {
        let mut length = 0;
        for neighbor in layer.iter_neighbors(slot) {
            // Whether a neighbor was visited is unpredictable, so do not branch on it.
            batch.slots[length % MAX_DEGREE] = neighbor;
            length += usize::from(self.visited_slots.insert(neighbor));
        }
        batch.length = length;
        for &slot in &batch.slots[..length] {
            target.prefetch_code(slot);
        }
    }

    #[inline]
    fn find_unexpanded(&self, start: usize) -> usize {
        start
            + self.nearest[start..]
                .iter()
                .take_while(|entry| entry.is_expanded())
                .count()
    }

    #[inline]
    fn score_batch(&mut self, layer: &Layer, target: &Target<'_>, slots: &[u32], width: usize) {
        let distances = target.compute_distances(slots);
        let first_index = self.visited.len();
        let candidates = distances.iter().zip(slots);
        self.visited
            .extend(candidates.map(|(&distance, &slot)| Candidate::new(distance, slot)));
        for &candidate in &self.visited[first_index..] {
            if self.nearest.len() == width {
                if candidate > self.nearest[width - 1] {
                    continue;
                }
                self.nearest.pop();
            }
            let rank = self.nearest.partition_point(|&entry| entry < candidate);
            self.nearest.insert(rank, candidate);
            if rank <= self.cursor + PREFETCH_RANK {
                layer.prefetch_neighbors(candidate.get_slot());
            }
            self.cursor = self.cursor.min(rank);
        }
    }
}
