//! A partitioned vector index: a tree of centroids over lists of quantized rows.
//!
//! Each row has an *entry* in two *lists*: a few bits a dimension of its offset from the list's
//! centroid. The centroids of one *layer* of lists are the *items* of the layer above, so the same
//! code stores, searches and trains every layer. The tree grows from one list: a full list splits at
//! once, and each *region* of lists gets new centroids from k-means when it has nearly doubled or drifted.
//! With a thread pool, a [`bulk`] build or load trains many regions at once instead.
//!
//! Long vectors are first reduced to a learned [`subspace`], if that keeps most of their distances.
//!
//! A search descends with a beam, scans the nearest lists and submits the best estimates for exact
//! scoring. It takes no lock. A row that moves is first added at its destination, and is removed
//! from its source only after every search that began earlier has ended, so no search misses it.
//!
//! A search is bound by memory traffic; `journal/decisions/indexes/partitioned-index.md` has the arithmetic.

mod block_allocator;
mod bulk;
mod chunked_vec;
pub mod clustering;
mod compaction;
mod copies;
mod descent;
mod estimates;
mod exact_matches;
mod filtering;
mod hit_ranks;
mod image;
mod kmeans;
mod layer;
mod outliers;
mod parallel;
mod persistence;
mod placement;
mod position_set;
mod rebuild;
#[cfg(test)]
mod recall_tests;
mod reclamation;
mod region_clustering;
mod region_vectors;
mod regions;
mod scaling;
mod scanner;
mod search;
mod shrinking;
mod subspace;
#[cfg(test)]
mod subspace_tests;
mod succession;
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
use tidegate_store::Slot;

use self::outliers::Outliers;
use self::succession::{MOVED_ROWS_PER_STEP, Succession};
use self::tree::Tree;
use self::writer::Generation;
use crate::image::{ImageSink, ImageSource};
use crate::slot_set::SlotSet;
use crate::stopping::StoppingRule;
use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex};

/// The partitioned index of one collection.
pub struct PartitionIndex {
    /// The tree of the current generation.
    tree: ArcSwap<Tree>,
    /// Searches never take this lock.
    generation: Mutex<Generation>,
    /// Absent in the index that holds the outliers of another.
    outliers: Option<Outliers>,
    /// Is locked after `generation`. Unused in an index of outliers, which keeps all dimensions.
    succession: Mutex<Succession>,
    memory_bytes: AtomicUsize,
}

impl PartitionIndex {
    /// Creates an empty index for vectors of `dimension` values.
    pub fn new(dimension: usize, metric: Metric) -> Self {
        Self::from_tree(
            Tree::new(Rotation::new(dimension), metric, None),
            Some(Outliers::default()),
        )
    }

    fn from_tree(tree: Tree, outliers: Option<Outliers>) -> Self {
        let generation = Generation::new(tree);
        Self {
            outliers,
            tree: ArcSwap::new(Arc::clone(&generation.tree)),
            generation: Mutex::new(generation),
            succession: Mutex::default(),
            memory_bytes: AtomicUsize::new(0),
        }
    }

    fn update<R>(&self, change: impl FnOnce(&mut Generation) -> R) -> R {
        let generation = &mut self.generation.lock();
        let result = change(generation);

        if !Arc::ptr_eq(&self.tree.load(), &generation.tree) {
            self.tree.store(Arc::clone(&generation.tree));
        }
        let outlier_bytes = self.outliers.as_ref().map_or(0, Outliers::get_memory_bytes);
        self.memory_bytes.store(
            generation.get_memory_bytes()
                + outlier_bytes
                + self.succession.lock().get_memory_bytes(),
            Ordering::Relaxed,
        );
        result
    }

    fn load_rows(
        &self,
        context: UpdateContext<'_>,
        load: impl FnOnce(&mut Generation) -> io::Result<SlotSet>,
    ) -> io::Result<SlotSet> {
        self.update(|generation| {
            let slots = load(generation)?;
            self.succession
                .lock()
                .postpone_review(generation.state.get_vector_count());
            if let Some(outliers) = &self.outliers {
                outliers.load_rows(generation, context);
            }
            Ok(slots)
        })
    }
}

impl VectorIndex for PartitionIndex {
    fn insert(&self, slots: &[Slot], context: UpdateContext<'_>) {
        self.update(|generation| {
            if self.outliers.is_some() {
                self.succession
                    .lock()
                    .prepare_insertion(generation, slots, context);
            }
            generation.insert_rows(Slot::as_numbers(slots), context);
            if let Some(outliers) = &self.outliers {
                outliers.add_rows(slots, generation, context);
            }
        });
    }

    fn prepare_build(&self, missing_slots: &SlotSet, context: UpdateContext<'_>) -> bool {
        self.update(|generation| {
            self.succession
                .lock()
                .prepare_build(generation, missing_slots, context);
            generation
                .create_writer(context)
                .advance_build(missing_slots)
        })
    }

    fn remove(&self, slots: &[Slot], context: UpdateContext<'_>) {
        self.update(|generation| {
            generation
                .create_writer(context)
                .remove_rows(Slot::as_numbers(slots));
            self.succession.lock().remove_rows(slots, context);
            if let Some(outliers) = &self.outliers {
                outliers.remove_rows(slots, generation, context);
            }
        });
    }

    fn maintain(&self, context: UpdateContext<'_>) -> bool {
        self.update(|generation| {
            generation.review_scale(context);
            let is_due = generation.create_writer(context).maintain_lists();
            let outliers = self.outliers.as_ref();
            outliers.is_some_and(|outliers| outliers.maintain(generation, context)) || is_due
        })
    }

    fn train(&self, context: UpdateContext<'_>) -> bool {
        self.update(|generation| {
            self.succession
                .lock()
                .move_rows(generation, MOVED_ROWS_PER_STEP, context)
                || generation
                    .create_writer(context)
                    .advance_training()
                    .is_some()
        })
    }

    fn search(
        &self,
        query: &IndexQuery<'_>,
        rule: &mut dyn StoppingRule,
        reranker: &mut dyn Reranker,
    ) {
        search::search_tree(
            &self.tree.load(),
            self.outliers.as_ref(),
            query,
            rule,
            reranker,
        );
    }

    fn compute_distance_factor(&self, vector: &[f32]) -> f64 {
        scaling::QueryScale::new(&self.tree.load(), vector).distance_factor
    }

    fn save(&self, sink: &mut dyn ImageSink) -> io::Result<Vec<u8>> {
        self.save_image(sink)
    }

    fn load(
        &self,
        state: &[u8],
        source: &dyn ImageSource,
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        self.load_rows(context, |generation| {
            generation.load_image(state, source, context)
        })
    }

    fn load_legacy_file(
        &self,
        reader: &mut dyn io::Read,
        slot_map: &[Slot],
        context: UpdateContext<'_>,
    ) -> io::Result<SlotSet> {
        self.load_rows(context, |generation| {
            generation.load_lists(reader, slot_map, context)
        })
    }

    fn get_memory_bytes(&self) -> usize {
        self.memory_bytes.load(Ordering::Relaxed)
    }
}
