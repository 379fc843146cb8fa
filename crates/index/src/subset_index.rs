//! A vector index over a sparse subset of a table's slots.
//!
//! An index's memory grows with its largest slot, so this one renumbers its rows densely.

use std::borrow::Cow;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidegate_kernels::SegmentedArray;
use tidegate_store::Slot;

use crate::slot_filter::SlotFilter;
use crate::stopping::StoppingRule;
use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex, VectorSource};

pub(crate) struct SubsetIndex {
    index: Box<dyn VectorIndex>,
    /// The table slot of each local slot. A stale entry only yields a superfluous candidate.
    table_slots: SegmentedArray<AtomicU32>,
    row_count: AtomicUsize,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    local_slots: FxHashMap<Slot, Slot>,
    free_local_slots: Vec<Slot>,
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
        let map_bytes = 2 * self.get_row_count() * size_of::<(Slot, Slot)>();
        self.index.get_memory_bytes() + self.table_slots.get_memory_bytes() + map_bytes
    }

    /// Adds those of `slots` that the index lacks.
    pub fn insert(&self, slots: &[Slot], context: UpdateContext<'_>) {
        let Members {
            local_slots,
            free_local_slots,
        } = &mut *self.members.lock();
        let mut batch = Vec::with_capacity(slots.len());
        for &slot in slots {
            let next_local_slot = Slot::from_index(local_slots.len());
            local_slots.entry(slot).or_insert_with(|| {
                let local_slot = free_local_slots.pop().unwrap_or(next_local_slot);
                self.table_slots.reserve_rows(local_slot.to_index() + 1);
                self.table_slots.get_row(local_slot.to_index())[0].store(slot.0, Ordering::Release);
                batch.push(local_slot);
                local_slot
            });
        }
        self.row_count.store(local_slots.len(), Ordering::Relaxed);
        if !batch.is_empty() {
            self.update(context, |context| self.index.insert(&batch, context));
        }
    }

    /// Removes those of `slots` that the index holds.
    pub fn remove(&self, slots: &[Slot], context: UpdateContext<'_>) {
        let Members {
            local_slots,
            free_local_slots,
        } = &mut *self.members.lock();
        let batch: Vec<Slot> = slots
            .iter()
            .filter_map(|slot| local_slots.remove(slot))
            .collect();
        self.row_count.store(local_slots.len(), Ordering::Relaxed);
        if !batch.is_empty() {
            self.update(context, |context| self.index.remove(&batch, context));
        }
        free_local_slots.extend(batch);
    }

    pub fn maintain(&self, context: UpdateContext<'_>) -> bool {
        self.update(context, |context| {
            self.index.maintain(context) || self.index.train(context)
        })
    }

    /// Submits table slots. The filter of `query` takes table slots too.
    pub fn search(
        &self,
        query: &IndexQuery<'_>,
        rule: &mut dyn StoppingRule,
        reranker: &mut dyn Reranker,
    ) {
        let filter = query.allowed_slots.map(|inner| Renumbered {
            subset: self,
            inner,
        });
        self.index.search(
            &IndexQuery {
                allowed_slots: filter.as_ref().map(|filter| filter as _),
                ..*query
            },
            rule,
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
        context: UpdateContext<'_>,
        change: impl FnOnce(UpdateContext<'_>) -> R,
    ) -> R {
        change(UpdateContext {
            vectors: &Renumbered {
                subset: self,
                inner: context.vectors,
            },
            ..context
        })
    }

    /// Returns a slot that no table has if `local_slot` was never assigned.
    fn get_table_slot(&self, local_slot: Slot) -> Slot {
        if local_slot.to_index() >= self.table_slots.get_row_count() {
            return Slot::NONE;
        }
        Slot(self.table_slots.get_row(local_slot.to_index())[0].load(Ordering::Acquire))
    }
}

/// Presents `inner`, which takes table slots, as taking local slots.
struct Renumbered<'a, T> {
    subset: &'a SubsetIndex,
    inner: T,
}

impl VectorSource for Renumbered<'_, &dyn VectorSource> {
    fn read_vector(&self, slot: Slot) -> Cow<'_, [f32]> {
        self.inner.read_vector(self.subset.get_table_slot(slot))
    }

    fn is_substituted(&self, slot: Slot) -> bool {
        self.inner.is_substituted(self.subset.get_table_slot(slot))
    }

    fn read_vectors(&self, slots: &[Slot], visit: &mut dyn FnMut(&[f32])) {
        let slots = Vec::from_iter(slots.iter().map(|&slot| self.subset.get_table_slot(slot)));
        self.inner.read_vectors(&slots, visit);
    }
}

impl SlotFilter for Renumbered<'_, &dyn SlotFilter> {
    fn test_slots(&self, slots: &[Slot], results: &mut [bool]) {
        let slots = Vec::from_iter(slots.iter().map(|&slot| self.subset.get_table_slot(slot)));
        self.inner.test_slots(&slots, results);
    }
}

impl Reranker for Renumbered<'_, &mut dyn Reranker> {
    fn rerank(&mut self, slots: &[Slot]) {
        let slots: SmallVec<[Slot; 64]> = slots
            .iter()
            .map(|&slot| self.subset.get_table_slot(slot))
            .collect();
        self.inner.rerank(&slots);
    }

    fn get_distance_bound(&self) -> f32 {
        self.inner.get_distance_bound()
    }

    fn is_allowed(&self, slot: Slot) -> bool {
        self.inner.is_allowed(self.subset.get_table_slot(slot))
    }

    fn is_cold(&self) -> bool {
        self.inner.is_cold()
    }

    fn get_rounded_query(&self) -> Option<&[f32]> {
        self.inner.get_rounded_query()
    }

    fn is_hit(&self, slot: Slot) -> bool {
        self.inner.is_hit(self.subset.get_table_slot(slot))
    }

    fn get_last_hit_vector(&self) -> Option<Cow<'_, [f32]>> {
        self.inner.get_last_hit_vector()
    }

    fn list_distances(&self, distances: &mut Vec<f64>) {
        self.inner.list_distances(distances);
    }

    fn get_precise_distance_bound(&self) -> f64 {
        self.inner.get_precise_distance_bound()
    }

    fn compute_distance(&self, slot: Slot) -> Option<f32> {
        self.inner
            .compute_distance(self.subset.get_table_slot(slot))
    }
}
