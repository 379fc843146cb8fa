//! Runs a search on a vector index, or chooses another way to answer it.

use tidegate_kernels::MIN_ACCURATE_SQUARED_NORM;

use super::exact::{ScanInput, scan_exactly};
use super::filtered::FilteredSearch;
use super::match_count::get_max_exact_match_count;
use super::tenant::TenantSearch;
use super::top_hits::{TopHits, is_match};
use crate::attribute::AttributeReader;
use crate::calibration::model::SearchRule;
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::pipeline::backlog::TailRow;
use crate::slot_filter::SlotFilter;
use crate::stopping::StoppingRule;
use crate::vector_index::{IndexQuery, Reranker};

/// An exact scan lists the rows from the attribute index if the table has this many slots for each.
const MIN_SPARSE_SLOT_RATIO: usize = 16;

/// The structure that an approximate search uses.
#[derive(Clone, Copy)]
pub(crate) enum Structure<'a> {
    /// The full index, with the rows that may pass the filter and their share of all rows.
    Full(Option<&'a dyn SlotFilter>, f32),
    /// A partial index, and the share of its rows that pass the filter.
    Partial(&'a PartialIndex, f32),
}

/// Returns whether an index cannot rank rows at `distance`. `compute_factor` converts that to its units.
pub(crate) fn has_underflow(distance: f64, compute_factor: impl FnOnce() -> f64) -> bool {
    let is_tiny = |value: f64| value != 0.0 && value.abs() < MIN_ACCURATE_SQUARED_NORM.into();
    is_tiny(distance) && is_tiny(distance * compute_factor())
}

impl Structure<'_> {
    /// Returns whether the index cannot rank rows at `distance` from `vector`.
    fn has_underflow(self, indexes: &CollectionIndexes, vector: &[f32], distance: f64) -> bool {
        let compute_factor = || match self {
            Self::Full(..) => indexes
                .vectors
                .structure
                .get_index()
                .compute_distance_factor(vector),
            Self::Partial(index, _) => index.compute_distance_factor(vector),
        };
        has_underflow(distance, compute_factor)
    }

    /// Scans the central rows, searches the structure until `rule` ends the search, and scans `tail`.
    pub fn search(
        self,
        indexes: &CollectionIndexes,
        tail: &[TailRow],
        rule: &mut dyn StoppingRule,
        hits: &mut TopHits<'_>,
    ) {
        let criteria = hits.criteria;
        let (index, allowed_slots, match_fraction) = match self {
            Self::Full(allowed_slots, match_fraction) => (None, allowed_slots, match_fraction),
            Self::Partial(index, match_fraction) => (Some(index), None, match_fraction),
        };
        let query = IndexQuery {
            vector: criteria.query.get_vector(),
            k: hits.criteria.k,
            allowed_slots,
            match_fraction,
        };
        let managed = &indexes.vectors.structure;
        managed.central_rows.submit_rows(hits);
        match index {
            Some(index) => index.search(&query, rule, hits),
            None => managed.get_index().search(&query, rule, hits),
        }
        // The distance bound spares scoring most of the tail, and parsing its attributes.
        let bound = hits.get_precise_distance_bound();
        let mut slots = managed.tail_sketches.select_slots(tail, criteria, bound);
        allowed_slots.inspect(|filter| filter.retain_slots(&mut slots));
        hits.rerank(&slots);
        hits.is_scan_required |=
            self.has_underflow(indexes, query.vector, hits.get_precise_distance_bound());
    }
}

/// The indexes that a search may use. Without any, it scans all rows.
#[derive(Default)]
pub(crate) struct Planner<'a> {
    /// Present if the attribute index covers the watermark.
    pub attributes: Option<&'a CollectionIndexes>,
    /// Present, with its rule, if the vector index covers it and the search need not be exact.
    pub vectors: Option<(&'a CollectionIndexes, SearchRule)>,
    /// Present instead if the collection has tenants.
    pub tenants: Option<TenantSearch<'a>>,
}

impl Planner<'_> {
    /// Fills `hits` with min(k, matching rows) rows.
    pub fn search(&self, hits: &mut TopHits<'_>) {
        self.search_indexes(hits);
        // No index proposes these rows, so the read must fail while they are damaged. They are listed
        // last, because the indexer can move one during the search.
        let (table, filter) = (hits.criteria.table, hits.criteria.filter);
        let mut slots = table.list_substituted_slots();
        if !slots.is_empty() {
            slots.retain(|&slot| filter.is_none_or(|filter| is_match(table, slot, filter)));
            hits.rerank(&slots);
        }
    }

    fn search_indexes(&self, hits: &mut TopHits<'_>) {
        if self.tenants.as_ref().is_some_and(|search| search.run(hits)) {
            return;
        }
        let watermark = hits.criteria.table.get_timestamp();
        let filter = hits.criteria.filter;
        let tail = self.vectors.as_ref().map_or_else(Vec::new, |(indexes, _)| {
            indexes.vectors.backlog.copy_tail_rows(watermark)
        });
        let has_searched = self.search_own_index(&tail, hits);
        if has_searched && hits.is_complete() {
            return;
        }
        let (Some(filter), Some(indexes)) = (filter, self.attributes) else {
            return self.scan_all_rows(hits);
        };
        let reader = indexes.read_attributes(watermark);
        let search = FilteredSearch {
            indexes,
            filter,
            candidates: reader.select(filter),
            reader: &reader,
            tail: &tail,
        };
        let rule = self.vectors.as_ref().filter(|_| !has_searched);
        search.run(rule.map(|(_, rule)| rule), hits);
    }

    fn scan_all_rows(&self, hits: &mut TopHits<'_>) {
        let table = hits.criteria.table;
        let is_sparse =
            table.get_slot_count() as usize > MIN_SPARSE_SLOT_RATIO * table.get_row_count();
        let slots = self.attributes.filter(|_| is_sparse).map(|indexes| {
            AttributeReader::new(&indexes.attributes, table.get_timestamp()).list_slots()
        });
        scan_exactly(
            slots
                .as_deref()
                .map_or(ScanInput::AllSlots, ScanInput::Slots),
            hits,
        );
    }

    /// Searches the index that holds exactly the matching rows, and returns whether there is one.
    fn search_own_index(&self, tail: &[TailRow], hits: &mut TopHits<'_>) -> bool {
        let Some((indexes, rule)) = &self.vectors else {
            return false;
        };
        let managed = &indexes.vectors.structure;
        let Some(filter) = hits.criteria.filter else {
            let rule = &mut rule.for_search(hits.get_objective(), hits.criteria.k, false);
            Structure::Full(None, 1.0).search(indexes, tail, rule, hits);
            return true;
        };
        let Some(partial) = managed.partial_indexes.find_index(filter) else {
            return false;
        };
        partial.get_row_count() > get_max_exact_match_count(hits.criteria.k)
            && search_partial_index(indexes, &partial, 1.0, tail, hits)
    }
}

/// Searches `partial` if it is calibrated, and returns whether it did.
pub(super) fn search_partial_index(
    indexes: &CollectionIndexes,
    partial: &PartialIndex,
    match_fraction: f32,
    tail: &[TailRow],
    hits: &mut TopHits<'_>,
) -> bool {
    partial.record_search();
    partial.calibration.record_search();
    partial.calibration.offer_search(hits, match_fraction);
    let Some(rule) = partial.get_rule() else {
        return false;
    };
    let rule = &mut rule.for_search(hits.get_objective(), hits.criteria.k, match_fraction < 1.0);
    Structure::Partial(partial, match_fraction).search(indexes, tail, rule, hits);
    true
}
