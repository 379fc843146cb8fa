//! A vector index over a sparse subset of a table's slots.
//!
//! An index's memory grows with its largest slot, so this one renumbers its rows densely.

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidegate_kernels::SegmentedArray;

use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex, VectorSource};

pub(super) struct SubsetIndex {
    index: Box<dyn VectorIndex>,
    /// The table slot of each local slot. A stale entry only yields a superfluous candidate.
    table_slots: SegmentedArray<AtomicU32>,
    row_count: AtomicUsize,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    local_slots: FxHashMap<u32, u32>,
    free_local_slots: Vec<u32>,
}

impl SubsetIndex {
    pub fn new(index: Box<dyn VectorIndex>) -> Self {
        Self {
            index,
            table_slots: SegmentedArray::new(1),
            row_count: AtomicUsize::new(0),
            members: Mutex::default(),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count.load(Ordering::Relaxed)
    }

    pub fn get_memory_bytes(&self) -> usize {
        let map_bytes = 2 * self.get_row_count() * size_of::<(u32, u32)>();
        self.index.get_memory_bytes() + self.table_slots.get_memory_bytes() + map_bytes
    }

    /// Adds those of `slots` that the index lacks.
    pub fn insert(&self, slots: &[u32], vectors: &dyn VectorSource) {
        let Members {
            local_slots,
            free_local_slots,
        } = &mut *self.members.lock();
        let mut batch = Vec::with_capacity(slots.len());
        for &slot in slots {
            let next_local_slot = local_slots.len() as u32;
            local_slots.entry(slot).or_insert_with(|| {
                let local_slot = free_local_slots.pop().unwrap_or(next_local_slot);
                self.table_slots.reserve_rows(local_slot as usize + 1);
                self.table_slots.get_row(local_slot as usize)[0].store(slot, Ordering::Release);
                batch.push(local_slot);
                local_slot
            });
        }
        self.row_count.store(local_slots.len(), Ordering::Relaxed);
        self.update(vectors, |context| self.index.insert(&batch, context));
    }

    /// Removes those of `slots` that the index holds.
    pub fn remove(&self, slots: &[u32], vectors: &dyn VectorSource) {
        let Members {
            local_slots,
            free_local_slots,
        } = &mut *self.members.lock();
        let batch: Vec<u32> = slots
            .iter()
            .filter_map(|slot| local_slots.remove(slot))
            .collect();
        self.row_count.store(local_slots.len(), Ordering::Relaxed);
        self.update(vectors, |context| self.index.remove(&batch, context));
        free_local_slots.extend(batch);
    }

    pub fn maintain(&self, vectors: &dyn VectorSource) -> bool {
        self.update(vectors, |context| {
            self.index.maintain(context) || self.index.train(context)
        })
    }

    /// Searches without a slot filter, and submits table slots.
    pub fn search(&self, query: &IndexQuery<'_>, reranker: &mut dyn Reranker) {
        self.index.search(
            query,
            &mut Renumbered {
                subset: self,
                inner: reranker,
            },
        );
    }

    pub fn compute_distance_factor(&self, vector: &[f32]) -> f64 {
        self.index.compute_distance_factor(vector)
    }

    fn update<R>(
        &self,
        vectors: &dyn VectorSource,
        change: impl FnOnce(UpdateContext<'_>) -> R,
    ) -> R {
        change(UpdateContext {
            vectors: &Renumbered {
                subset: self,
                inner: vectors,
            },
            thread_pool: None,
        })
    }

    /// Returns a slot that no table has if `local_slot` was never assigned.
    fn get_table_slot(&self, local_slot: u32) -> u32 {
        if local_slot as usize >= self.table_slots.get_row_count() {
            return u32::MAX;
        }
        self.table_slots.get_row(local_slot as usize)[0].load(Ordering::Acquire)
    }
}

/// Presents `inner`, which takes table slots, as taking local slots.
struct Renumbered<'a, T> {
    subset: &'a SubsetIndex,
    inner: T,
}

impl VectorSource for Renumbered<'_, &dyn VectorSource> {
    fn get_vector(&self, slot: u32) -> &[f32] {
        self.inner.get_vector(self.subset.get_table_slot(slot))
    }

    fn prefetch_vector(&self, slot: u32) {
        self.inner.prefetch_vector(self.subset.get_table_slot(slot));
    }

    fn prefetch_vector_pages(&self, slots: &[u32]) {
        let slots = slots.iter().map(|&slot| self.subset.get_table_slot(slot));
        self.inner
            .prefetch_vector_pages(&smallvec::SmallVec::<[u32; 32]>::from_iter(slots));
    }
}

impl Reranker for Renumbered<'_, &mut dyn Reranker> {
    fn rerank(&mut self, slots: &[u32]) {
        let slots: SmallVec<[u32; 64]> = slots
            .iter()
            .map(|&slot| self.subset.get_table_slot(slot))
            .collect();
        self.inner.rerank(&slots);
    }

    fn get_distance_bound(&self) -> f32 {
        self.inner.get_distance_bound()
    }

    fn is_hit(&self, slot: u32) -> bool {
        self.inner.is_hit(self.subset.get_table_slot(slot))
    }

    fn get_last_hit_vector(&self) -> Option<&[f32]> {
        self.inner.get_last_hit_vector()
    }

    fn find_tenth_distance(&self) -> f64 {
        self.inner.find_tenth_distance()
    }

    fn record_contrast(&mut self, contrast: f64) {
        self.inner.record_contrast(contrast);
    }

    fn get_precise_distance_bound(&self) -> f64 {
        self.inner.get_precise_distance_bound()
    }

    fn compute_distance(&self, slot: u32) -> Option<f32> {
        self.inner
            .compute_distance(self.subset.get_table_slot(slot))
    }
}
