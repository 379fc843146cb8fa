//! The partitioned index of one large tenant.

use rand::prelude::*;
use rayon::ThreadPool;
use tidegate_core::{CollectionSettings, IndexKind};
use tidegate_store::{Slot, TableView};

use crate::central_rows::{CentralRows, SearchedRows};
use crate::managed_vector_index::create_index;
use crate::read::search::has_underflow;
use crate::read::top_hits::TopHits;
use crate::slot_filter::SlotFilter;
use crate::stopping::StoppingRule;
use crate::subset_index::SubsetIndex;
use crate::vector_index::{IndexQuery, Reranker, UpdateContext};

pub(crate) struct TenantTree {
    pub(super) subset: SubsetIndex,
    central_rows: CentralRows,
}

impl TenantTree {
    pub(super) fn new(settings: CollectionSettings) -> Self {
        Self {
            subset: SubsetIndex::new(create_index(IndexKind::Partitioned, settings)),
            central_rows: CentralRows::default(),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.subset.get_row_count()
    }

    /// Returns a superset of the slots of the rows.
    pub fn list_slots(&self) -> Vec<Slot> {
        self.subset.list_slots()
    }

    /// Returns about `count` random members of that superset, some perhaps twice.
    pub fn sample_slots(&self, count: usize, rng: &mut impl Rng) -> Vec<Slot> {
        let end = self.subset.find_position_count();
        let draw_count = (count * end).div_ceil(self.get_row_count().max(1));
        let positions = (0..draw_count).map(|_| rng.random_range(0..end));
        Vec::from_iter(positions.filter_map(|position| self.subset.get_slot(position)))
    }

    pub(super) fn insert(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        self.subset.insert(slots, create_context(&table, pool));
        self.central_rows.insert_rows(slots, table, pool);
    }

    pub(super) fn remove(&self, slots: &[Slot], table: TableView<'_>, pool: Option<&ThreadPool>) {
        self.central_rows.remove_rows(slots);
        self.subset.remove(slots, create_context(&table, pool));
    }

    /// Finds the central rows again if that is due. The tree must have all its rows.
    pub(super) fn refresh_central_rows(&self, table: TableView<'_>) {
        self.central_rows.refresh_rows(&self.subset, table);
    }

    /// Searches until `rule` ends the search. `match_fraction` of the rows pass the filter of `hits`.
    pub fn search(
        &self,
        (allowed_slots, match_fraction): (Option<&dyn SlotFilter>, f32),
        rule: &mut dyn StoppingRule,
        hits: &mut TopHits<'_>,
    ) {
        let query = IndexQuery {
            vector: hits.criteria.query.get_vector(),
            k: hits.criteria.k,
            allowed_slots,
            match_fraction,
        };
        self.central_rows.submit_rows(hits);
        self.subset.search(&query, rule, hits);
        let compute_factor = || self.subset.compute_distance_factor(query.vector);
        hits.is_scan_required |= has_underflow(hits.get_precise_distance_bound(), compute_factor);
    }
}

pub(super) fn create_context<'a>(
    table: &'a TableView<'_>,
    thread_pool: Option<&'a ThreadPool>,
) -> UpdateContext<'a> {
    UpdateContext {
        vectors: table,
        thread_pool,
    }
}
