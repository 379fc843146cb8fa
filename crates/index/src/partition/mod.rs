//! A partitioned vector index: a tree of centroids over lists of quantized rows.
//!
//! Each row has an *entry* in two *lists*: a few bits a dimension of its offset from the list's
//! centroid. The centroids of one *layer* of lists are the *items* of the layer above, so the same
//! code stores, searches, splits and merges every layer. The tree grows from one list by splitting.
//! Each time it has doubled, a new *generation* with centroids from k-means replaces it.
//!
//! A search descends with a beam, scans the nearest lists and submits the best estimates for exact
//! scoring. It takes no lock. A row that moves is first added at its destination, and is removed
//! from its source only after every search that began earlier has ended, so no search misses it.
//!
//! A search is bound by memory traffic; `journal/partitioned-index.md` has the arithmetic.

mod block_allocator;
pub mod clustering;
mod compaction;
mod copies;
mod descent;
mod exact_matches;
mod filtering;
mod generations;
mod hit_ranks;
mod kmeans;
mod layer;
mod persistence;
mod placement;
mod position_set;
mod rebuild;
mod reclamation;
mod scaling;
mod scanner;
mod search;
#[cfg(test)]
mod tests;
mod training;
mod tree;
mod writer;

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidegate_core::Metric;
use tidegate_kernels::Rotation;

use self::generations::Generations;
use self::tree::Tree;
use self::writer::Generation;
use crate::slot_set::SlotSet;
use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex};

/// The partitioned index of one collection.
pub struct PartitionIndex {
    /// The tree of the current generation.
    tree: ArcSwap<Tree>,
    /// Searches never take this lock.
    generations: Mutex<Generations>,
    memory_bytes: AtomicUsize,
}

impl PartitionIndex {
    /// Creates an empty index for vectors of `dimension` values.
    pub fn new(dimension: usize, metric: Metric) -> Self {
        let generation = Generation::new(Tree::new(Rotation::new(dimension), metric));
        Self {
            tree: ArcSwap::new(Arc::clone(&generation.tree)),
            generations: Mutex::new(Generations::new(generation)),
            memory_bytes: AtomicUsize::new(0),
        }
    }

    fn update<R>(&self, change: impl FnOnce(&mut Generations) -> R) -> R {
        let generations = &mut self.generations.lock();
        let result = change(generations);

        if !Arc::ptr_eq(&self.tree.load(), &generations.current.tree) {
            self.tree.store(Arc::clone(&generations.current.tree));
        }
        self.memory_bytes
            .store(generations.get_memory_bytes(), Ordering::Relaxed);
        result
    }
}

impl VectorIndex for PartitionIndex {
    fn insert(&self, slots: &[u32], context: UpdateContext<'_>) {
        self.update(|generations| generations.insert_rows(slots, context));
    }

    fn remove(&self, slots: &[u32], context: UpdateContext<'_>) {
        self.update(|generations| generations.remove_rows(slots, context));
    }

    fn maintain(&self, context: UpdateContext<'_>) -> bool {
        self.update(|generations| {
            generations
                .current
                .create_writer(context)
                .rebuild_due_lists()
        })
    }

    fn train(&self, context: UpdateContext<'_>) -> bool {
        self.update(|generations| generations.advance_training(context).is_some())
    }

    fn search(&self, query: &IndexQuery<'_>, reranker: &mut dyn Reranker) {
        search::search_tree(&self.tree.load(), query, reranker);
    }

    fn compute_distance_factor(&self, vector: &[f32]) -> f64 {
        scaling::QueryScale::new(&self.tree.load(), vector).distance_factor
    }

    fn save(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        persistence::save_tree(&self.tree.load(), writer)
    }

    fn load(
        &self,
        reader: &mut dyn io::Read,
        slot_map: &[u32],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        self.update(|generations| generations.load_lists(reader, slot_map, context))
    }

    fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Ordering::Relaxed)
    }
}
