//! A proximity graph over int8 codes, searched best-first and reranked in float32.
//!
//! The graph has layers like HNSW (Malkov and Yashunin, 2016), but its edges are **undirected**.
//! A node's neighbor list is therefore also the list of nodes that point to it, which gives two
//! properties that a directed graph lacks:
//!
//! - Removal is local and complete. It deletes the node's edges and joins its former neighbors,
//!   with no search, tombstone or later sweep, and the slot can be reused at once.
//! - Every node has incoming edges, because no update takes an edge from a node that has few.
//!
//! Identical vectors share one node, so a mass of them cannot fill a search's beam.
//!
//! Searches read edges and codes without locks. A search that races with an update may follow a
//! stale edge or misjudge a reused slot, which costs a little work and no correctness: the
//! reranker decides what is visible and computes the scores.

mod beam;
mod distance;
mod duplicates;
mod fingerprints;
mod insert;
mod layer;
mod persistence;
mod remove;
mod search;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use rayon::ThreadPool;
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use tidegate_core::Metric;

use self::beam::Beam;
use self::distance::{CodeBuffer, Codes};
use self::duplicates::DuplicateGroups;
use self::fingerprints::FingerprintTable;
use self::layer::{LAYER_COUNT, Layer};
use self::remove::NeighborMask;
use crate::slot_set::SlotSet;
use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex};

/// The entry point of a graph with no nodes.
const NO_ENTRY_POINT: u32 = u32::MAX;

/// The fewest slots that one task of the thread pool takes.
const MIN_TASK_LENGTH: usize = 16;

/// The graph index of one collection.
pub struct GraphIndex {
    codes: Codes,
    layers: [Layer; LAYER_COUNT],
    /// The slots that are nodes. Other slots in the index are duplicates of a node.
    node_slots: Mutex<SlotSet>,
    duplicates: DuplicateGroups,
    fingerprints: FingerprintTable,
    /// A node of the highest layer that has any.
    entry_point: AtomicU32,
    /// Held while linking a node that becomes the entry point, so that a layer has one first node.
    entry_point_lock: Mutex<()>,
}

/// The buffers of one thread, shared by all graphs.
#[derive(Default)]
struct Scratch {
    beam: Beam,
    /// The query, or the node being linked.
    target: CodeBuffer,
    /// Another node whose distances an update needs.
    other: CodeBuffer,
    /// For each slot, the neighbors of a removed node that are within one hop of it.
    adjacency: FxHashMap<u32, NeighborMask>,
}

impl GraphIndex {
    /// Creates an empty index for vectors of `dimension` values.
    pub fn new(dimension: usize, metric: Metric) -> Self {
        Self {
            codes: Codes::new(dimension, metric),
            layers: std::array::from_fn(Layer::new),
            node_slots: Mutex::default(),
            duplicates: DuplicateGroups::default(),
            fingerprints: FingerprintTable::new(),
            entry_point: AtomicU32::new(NO_ENTRY_POINT),
            entry_point_lock: Mutex::new(()),
        }
    }

    fn get_entry_point(&self) -> Option<u32> {
        Some(self.entry_point.load(Ordering::Acquire)).filter(|&slot| slot != NO_ENTRY_POINT)
    }

    fn set_entry_point(&self, slot: Option<u32>) {
        self.entry_point
            .store(slot.unwrap_or(NO_ENTRY_POINT), Ordering::Release);
    }

    /// Returns the layers that a node in `slot` belongs to, lowest first.
    fn get_node_layers(&self, slot: u32) -> &[Layer] {
        &self.layers[..=layer::get_level(slot)]
    }

    /// Makes `slots` usable, and fixes the center of the codes if these are the first vectors.
    fn prepare_slots(&self, slots: &[u32], context: UpdateContext<'_>) {
        let Some(&max_slot) = slots.iter().max() else {
            return;
        };
        self.codes.prepare_slots(slots, max_slot, context.vectors);
        for layer in &self.layers {
            layer.reserve_through(max_slot);
        }
    }
}

fn with_scratch<R>(body: impl FnOnce(&mut Scratch) -> R) -> R {
    thread_local! {
        static SCRATCH: RefCell<Scratch> = RefCell::default();
    }
    SCRATCH.with_borrow_mut(body)
}

/// Calls `body` for each of `slots`, on `thread_pool` if there is one.
fn for_each_slot(
    slots: &[u32],
    thread_pool: Option<&ThreadPool>,
    body: impl Fn(u32, &mut Scratch) + Sync,
) {
    let run_task = |slots: &[u32]| {
        with_scratch(|scratch| slots.iter().for_each(|&slot| body(slot, scratch)));
    };
    match thread_pool {
        Some(pool) => pool.install(|| slots.par_chunks(MIN_TASK_LENGTH).for_each(run_task)),
        None => run_task(slots),
    }
}

impl VectorIndex for GraphIndex {
    fn insert(&self, slots: &[u32], context: UpdateContext<'_>) {
        self.insert_slots(slots, context);
    }

    fn remove(&self, slots: &[u32], context: UpdateContext<'_>) {
        with_scratch(|scratch| self.remove_slots(slots, context.vectors, scratch));
    }

    fn maintain(&self, _context: UpdateContext<'_>) -> bool {
        // Inserts and removals leave no deferred work.
        false
    }

    fn search(&self, query: &IndexQuery<'_>, reranker: &mut dyn Reranker) {
        with_scratch(|scratch| self.search_and_rerank(query, reranker, scratch));
    }

    fn save(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        self.write_graph(writer)
    }

    fn load(
        &self,
        reader: &mut dyn io::Read,
        slot_map: &[u32],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        self.read_graph(reader, slot_map, context)
    }

    fn get_memory_bytes(&self) -> usize {
        let edge_bytes: usize = self.layers.iter().map(Layer::get_memory_bytes).sum();
        self.codes.get_memory_bytes()
            + edge_bytes
            + self.duplicates.get_memory_bytes()
            + self.fingerprints.get_memory_bytes()
    }
}
