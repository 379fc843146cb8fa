//! A partitioned vector index: a tree of centroids over lists of quantized rows.
//!
//! Each row has an *entry* in two *lists*: a few bits a dimension of its offset from the list's
//! centroid. The centroids of one *layer* of lists are the *items* of the layer above, so the same
//! code stores, searches, splits and merges every layer. There is no training step: the tree grows
//! from one list by splitting, and follows the data by recomputing centroids as their rows change.
//!
//! A search descends with a beam, scans the nearest lists and submits the best estimates for exact
//! scoring. It takes no lock. A row that moves is first added at its destination, and is removed
//! from its source only after every search that began earlier has ended, so no search misses it.
//!
//! A search is bound by memory traffic; `journal/partitioned-index.md` has the arithmetic.

pub mod clustering;
mod compaction;
mod exact_matches;
mod filtering;
mod layer;
mod persistence;
mod placement;
mod position_set;
mod rebuild;
mod reclamation;
mod scanner;
mod search;
#[cfg(test)]
mod tests;
mod tree;
mod writer;

use std::io;

use parking_lot::Mutex;
use tidegate_core::Metric;

use self::tree::Tree;
use self::writer::{Writer, WriterState};
use crate::slot_set::SlotSet;
use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex};

/// The partitioned index of one collection.
pub struct PartitionIndex {
    tree: Tree,
    /// Searches never take this lock.
    writer_state: Mutex<WriterState>,
}

impl PartitionIndex {
    /// Creates an empty index for vectors of `dimension` values.
    pub fn new(dimension: usize, metric: Metric) -> Self {
        Self {
            tree: Tree::new(dimension, metric),
            writer_state: Mutex::default(),
        }
    }

    fn update<R>(&self, context: UpdateContext<'_>, change: impl FnOnce(&mut Writer) -> R) -> R {
        let state = &mut self.writer_state.lock();
        let mut writer = Writer {
            tree: &self.tree,
            state,
            context,
        };
        let result = change(&mut writer);
        writer.reclaim();
        writer.publish_memory_bytes();
        result
    }
}

impl VectorIndex for PartitionIndex {
    fn insert(&self, slots: &[u32], context: UpdateContext<'_>) {
        self.update(context, |writer| writer.insert_rows(slots));
    }

    fn remove(&self, slots: &[u32], context: UpdateContext<'_>) {
        self.update(context, |writer| writer.remove_rows(slots));
    }

    fn maintain(&self, context: UpdateContext<'_>) -> bool {
        self.update(context, |writer| writer.rebuild_due_lists())
    }

    fn search(&self, query: &IndexQuery<'_>, reranker: &mut dyn Reranker) {
        search::search_tree(&self.tree, query, reranker);
    }

    fn save(&self, writer: &mut dyn io::Write) -> io::Result<()> {
        persistence::save_tree(&self.tree, writer)
    }

    fn load(
        &self,
        reader: &mut dyn io::Read,
        slot_map: &[u32],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        self.update(context, |writer| writer.load_lists(reader, slot_map))
    }

    fn get_memory_bytes(&self) -> usize {
        self.tree.get_memory_bytes()
    }
}
