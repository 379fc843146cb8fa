//! Runs a search on a vector index, or chooses another way to answer it.

use super::exact::{ScanInput, scan_exactly};
use super::filtered::FilteredSearch;
use super::top_hits::TopHits;
use crate::attribute::AttributeReader;
use crate::calibration::SearchClass;
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::slot_filter::SlotFilter;
use crate::vector_index::{IndexQuery, Reranker};

/// The structure that an approximate search uses.
#[derive(Clone, Copy)]
pub(crate) enum Structure<'a> {
    /// The full index, with the rows that may pass the filter and their share of all rows.
    Full(Option<&'a dyn SlotFilter>, f32),
    /// A partial index, and the share of its rows that pass the filter.
    Partial(&'a PartialIndex, f32),
}

impl Structure<'_> {
    pub const UNFILTERED: Self = Self::Full(None, 1.0);

    /// Scans `tail`, then searches the structure.
    pub fn search(
        self,
        indexes: &CollectionIndexes,
        tail: &[u32],
        effort: f32,
        hits: &mut TopHits<'_>,
    ) {
        hits.rerank(tail);
        let criteria = hits.criteria;
        let (index, allowed_slots, match_fraction) = match self {
            Self::Full(allowed_slots, match_fraction) => (None, allowed_slots, match_fraction),
            Self::Partial(index, match_fraction) => (Some(index), None, match_fraction),
        };
        let query = IndexQuery {
            vector: criteria.query.get_vector(),
            k: criteria.k + usize::from(criteria.excluded_slot.is_some()),
            effort,
            allowed_slots,
            match_fraction,
        };
        match index {
            Some(index) => index.search(&query, hits),
            None => indexes.vectors.structure.get_index().search(&query, hits),
        }
    }
}

/// The indexes that a search may use. Without any, it scans all rows.
#[derive(Clone, Copy, Default)]
pub(crate) struct Planner<'a> {
    /// Present if the attribute index covers the watermark.
    pub attributes: Option<&'a CollectionIndexes>,
    /// Present, with the effort, if the vector index covers it and the search need not be exact.
    pub vectors: Option<(&'a CollectionIndexes, f32)>,
}

impl Planner<'_> {
    /// Fills `hits` with min(k, matching rows) rows.
    pub fn search(self, hits: &mut TopHits<'_>) {
        let watermark = hits.criteria.table.get_timestamp();
        let filter = hits.criteria.filter;
        let tail = self.vectors.map_or_else(Vec::new, |(indexes, _)| {
            indexes.vectors.backlog.copy_tail(watermark)
        });
        let has_searched = self.search_own_index(&tail, hits);
        if has_searched && hits.is_full() {
            return;
        }
        let (Some(filter), Some(indexes)) = (filter, self.attributes) else {
            return scan_exactly(ScanInput::AllSlots, hits);
        };
        let reader = AttributeReader::new(&indexes.attributes, watermark);
        let search = FilteredSearch {
            indexes,
            filter,
            candidates: reader.select(filter),
            reader: &reader,
            tail: &tail,
        };
        let effort = self
            .vectors
            .filter(|_| !has_searched)
            .map(|(_, effort)| effort);
        search.run(effort, hits);
    }

    /// Searches the index that holds exactly the matching rows, and returns whether there is one.
    fn search_own_index(self, tail: &[u32], hits: &mut TopHits<'_>) -> bool {
        let Some((indexes, effort)) = self.vectors else {
            return false;
        };
        let managed = &indexes.vectors.structure;
        let Some(filter) = hits.criteria.filter else {
            Structure::UNFILTERED.search(indexes, tail, effort, hits);
            return true;
        };
        let Some(partial) = managed.partial_indexes.find_index(filter) else {
            return false;
        };
        search_partial_index(indexes, &partial, 1.0, tail, hits)
    }
}

/// Searches `partial` if it has an effort, and returns whether it did.
pub(super) fn search_partial_index(
    indexes: &CollectionIndexes,
    partial: &PartialIndex,
    match_fraction: f32,
    tail: &[u32],
    hits: &mut TopHits<'_>,
) -> bool {
    partial.record_search();
    let class = SearchClass::new(hits.criteria.k, match_fraction < 1.0);
    let calibration = &partial.calibration;
    calibration.record_search(class);
    calibration.offer_search(class, &hits.criteria, match_fraction);
    let Some(effort) = partial.get_effort(class) else {
        return false;
    };
    Structure::Partial(partial, match_fraction).search(indexes, tail, effort, hits);
    true
}
