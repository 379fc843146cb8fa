//! A vector index over a sparse subset of a table's slots.
//!
//! An index's memory grows with its largest slot, so this one renumbers its rows densely.

mod image;

use std::borrow::Cow;
use std::collections::hash_map::Entry;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tidegate_kernels::SegmentedArray;
use tidegate_store::Slot;

use crate::central_rows::SearchedRows;
use crate::slot_filter::SlotFilter;
use crate::slot_set::SlotSet;
use crate::stopping::StoppingRule;
use crate::vector_index::{IndexQuery, Reranker, UpdateContext, VectorIndex, VectorSource};

pub(crate) struct SubsetIndex {
    index: Box<dyn VectorIndex>,
    /// The table slot of each local slot, or [`Slot::NONE`]. A stale entry only yields a superfluous candidate.
    table_slots: SegmentedArray<AtomicU32>,
    row_count: AtomicUsize,
    members: Mutex<Members>,
}

#[derive(Default)]
struct Members {
    local_slots: FxHashMap<Slot, Slot>,
    free_local_slots: Vec<Slot>,
    /// The local slots of the rows that are announced and not yet inserted.
    announced_slots: SlotSet,
    /// Present during a save, which copies rows before it maps their local slots. So those of the rows
    /// that are removed meanwhile keep their table slots, and are freed afterwards.
    retained_local_slots: Option<Vec<Slot>>,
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

    /// Returns the slots of the rows. It waits for the end of an update.
    pub fn list_members(&self) -> Vec<Slot> {
        Vec::from_iter(self.members.lock().local_slots.keys().copied())
    }

    /// Returns a superset of those slots without waiting.
    pub fn list_slots(&self) -> Vec<Slot> {
        let positions = 0..self.find_position_count();
        Vec::from_iter(positions.filter_map(|position| self.get_slot(position)))
    }

    /// Gives `slot` a local slot and returns that, unless it has one.
    fn add_member(&self, members: &mut Members, slot: Slot) -> Option<Slot> {
        let Entry::Vacant(entry) = members.local_slots.entry(slot) else {
            return None;
        };
        let free_slot = members.free_local_slots.pop();
        let local_slot = free_slot.unwrap_or(Slot::from_index(self.table_slots.get_row_count()));
        self.table_slots.reserve_rows(local_slot.to_index() + 1);
        self.set_table_slot(local_slot, slot);
        Some(*entry.insert(local_slot))
    }

    fn publish_row_count(&self, members: &Members) {
        (self.row_count).store(members.local_slots.len(), Ordering::Relaxed);
    }

    /// Announces the rows that this empty index is about to get. All of them must be inserted or removed
    /// before any other is inserted.
    pub fn announce_rows(&self, slots: &[Slot]) {
        let members = &mut *self.members.lock();
        members.local_slots.reserve(slots.len());
        for &slot in slots {
            let local_slot = self.add_member(members, slot);
            members.announced_slots.extend(local_slot);
        }
    }

    /// Calls [`VectorIndex::prepare_build`] for the announced rows that the index lacks.
    pub fn prepare_build(&self, context: UpdateContext<'_>) -> bool {
        let slots = &self.members.lock().announced_slots;
        self.update(context, |context| self.index.prepare_build(slots, context))
    }

    /// Adds those of `slots` that the index lacks.
    pub fn insert(&self, slots: &[Slot], context: UpdateContext<'_>) {
        let members = &mut *self.members.lock();
        let batch = Vec::from_iter(slots.iter().filter_map(|&slot| {
            self.add_member(members, slot).or_else(|| {
                let local_slot = members.local_slots[&slot];
                (members.announced_slots.remove(local_slot)).then_some(local_slot)
            })
        }));
        self.publish_row_count(members);
        if !batch.is_empty() {
            self.update(context, |context| self.index.insert(&batch, context));
        }
    }

    /// Removes those of `slots` that the index holds, or that were announced.
    pub fn remove(&self, slots: &[Slot], context: UpdateContext<'_>) {
        let members = &mut *self.members.lock();
        let local_slots = slots
            .iter()
            .filter_map(|slot| members.local_slots.remove(slot));
        let local_slots = Vec::from_iter(local_slots);
        let mut batch = local_slots.clone();
        batch.retain(|&slot| !members.announced_slots.remove(slot));
        self.publish_row_count(members);
        if !batch.is_empty() {
            self.update(context, |context| self.index.remove(&batch, context));
        }
        self.free_local_slots(members, local_slots);
    }

    fn free_local_slots(&self, members: &mut Members, local_slots: Vec<Slot>) {
        if let Some(retained_slots) = &mut members.retained_local_slots {
            return retained_slots.extend(local_slots);
        }
        for &local_slot in &local_slots {
            self.set_table_slot(local_slot, Slot::NONE);
        }
        members.free_local_slots.extend(local_slots);
    }

    /// Does one step of deferred work or else of training, and returns whether more is due.
    pub fn maintain(&self, context: UpdateContext<'_>) -> bool {
        self.do_deferred_work(context) || self.train(context)
    }

    /// See [`VectorIndex::maintain`].
    pub fn do_deferred_work(&self, context: UpdateContext<'_>) -> bool {
        self.update(context, |context| self.index.maintain(context))
    }

    /// See [`VectorIndex::train`].
    pub fn train(&self, context: UpdateContext<'_>) -> bool {
        self.update(context, |context| self.index.train(context))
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

    fn set_table_slot(&self, local_slot: Slot, slot: Slot) {
        self.table_slots.get_row(local_slot.to_index())[0].store(slot.0, Ordering::Release);
    }

    /// Returns a slot that no table has if `local_slot` is unused.
    fn get_table_slot(&self, local_slot: Slot) -> Slot {
        if local_slot.to_index() >= self.table_slots.get_row_count() {
            return Slot::NONE;
        }
        Slot(self.table_slots.get_row(local_slot.to_index())[0].load(Ordering::Acquire))
    }
}

impl SearchedRows for SubsetIndex {
    fn count_rows(&self) -> usize {
        self.get_row_count()
    }

    fn find_position_count(&self) -> usize {
        self.table_slots.get_row_count()
    }

    fn get_slot(&self, position: usize) -> Option<Slot> {
        Some(self.get_table_slot(Slot::from_index(position))).filter(|&slot| slot != Slot::NONE)
    }

    fn search(&self, query: &IndexQuery<'_>, rule: &mut dyn StoppingRule, hits: &mut dyn Reranker) {
        Self::search(self, query, rule, hits);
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
