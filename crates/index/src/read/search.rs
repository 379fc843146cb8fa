//! Runs a search on a vector index, or chooses another way to answer it.

use tidegate_core::IndexKind;
use tidegate_kernels::MIN_ACCURATE_SQUARED_NORM;

use super::exact::{ScanInput, scan_exactly};
use super::filtered::FilteredSearch;
use super::top_hits::TopHits;
use crate::attribute::AttributeReader;
use crate::calibration::{SearchClass, compute_reference_effort};
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::slot_filter::SlotFilter;
use crate::vector_index::{IndexQuery, Reranker};

/// An exact scan lists the rows from the attribute index if the table has this many slots for each.
const MIN_SPARSE_SLOT_RATIO: usize = 16;
/// An exact scan of this many rows costs about as much as widening a graph's beam by one node.
const SCANNED_ROWS_PER_GRAPH_RANK: usize = 64;
/// The last hit of a graph search may always have this rank for each requested hit.
const MIN_GRAPH_RANK_PER_HIT: usize = 16;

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

    /// Returns the effort for a search that is unlike all samples, in a class with `effort`.
    ///
    /// The partitioned index ranks all of its lists, so more effort reaches every region near the
    /// query. A graph can leave such a region unvisited at any effort, so it requires an exact scan.
    pub fn get_uncovered_effort(self, indexes: &CollectionIndexes, effort: f32) -> f32 {
        if self.is_graph(indexes) {
            f32::INFINITY
        } else {
            compute_reference_effort(effort)
        }
    }

    pub fn is_graph(self, indexes: &CollectionIndexes) -> bool {
        matches!(self, Self::Full(..)) && indexes.vectors.structure.kind == IndexKind::Graph
    }

    /// Searches with at least `class_effort`, and again with more if the samples with equally distant
    /// hits need more, or if there are none.
    pub fn search_adaptively(
        self,
        indexes: &CollectionIndexes,
        class: SearchClass,
        tail: &[u32],
        class_effort: f32,
        hits: &mut TopHits<'_>,
    ) {
        let managed = &indexes.vectors.structure;
        let calibration = match self {
            Self::Full(..) => &managed.calibration,
            Self::Partial(index, _) => &index.calibration,
        };
        let efforts = calibration.get_stratum_efforts(class);
        let effort = class_effort.max(efforts.get_initial_effort(hits.is_small_k));
        if effort.is_infinite() {
            return scan_exactly(ScanInput::AllSlots, hits);
        }
        self.search(indexes, tail, effort, hits);
        if !hits.is_full() || hits.is_rank_exceeded() {
            return;
        }
        let (vector, distance) = (
            hits.criteria.query.get_vector(),
            hits.get_precise_distance_bound(),
        );
        if self.has_underflow(indexes, vector, distance) {
            return scan_exactly(ScanInput::AllSlots, hits);
        }
        let difficulty = hits.compute_difficulty();
        let top_10_difficulty = hits.compute_top_10_difficulty();
        let mut required_effort = (efforts.find_group_effort(hits.is_small_k, top_10_difficulty))
            .unwrap_or_else(|| self.get_uncovered_effort(indexes, class_effort))
            .max(efforts.get_required_effort(hits.is_small_k, difficulty));
        if class == SearchClass::LargeK {
            // The class is sampled at 100 hits, which can be easier.
            let efforts = calibration.get_stratum_efforts(SearchClass::Top10);
            required_effort =
                required_effort.max(efforts.get_required_effort(false, top_10_difficulty));
        }
        if required_effort.is_infinite() {
            scan_exactly(ScanInput::AllSlots, hits);
        } else if required_effort > effort {
            self.search(indexes, &[], required_effort, hits);
        }
    }

    /// Returns whether the index cannot rank rows at `distance` from `vector`.
    fn has_underflow(self, indexes: &CollectionIndexes, vector: &[f32], distance: f64) -> bool {
        let is_tiny = |value: f64| value != 0.0 && value.abs() < MIN_ACCURATE_SQUARED_NORM.into();
        let compute_factor = || match self {
            Self::Full(..) => indexes
                .vectors
                .structure
                .get_index()
                .compute_distance_factor(vector),
            Self::Partial(index, _) => index.compute_distance_factor(vector),
        };
        is_tiny(distance) && is_tiny(distance * compute_factor())
    }

    /// Scans `tail`, then searches the structure with exactly `effort`.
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
        if self.is_graph(indexes) {
            hits.record_contrast(hits.compute_hit_contrast().unwrap_or(f64::INFINITY));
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
            return self.scan_all_rows(hits);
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

    fn scan_all_rows(self, hits: &mut TopHits<'_>) {
        let table = hits.criteria.table;
        let is_sparse =
            table.get_slot_count() as usize > MIN_SPARSE_SLOT_RATIO * table.get_row_count();
        let slots = (self.attributes.filter(|_| is_sparse)).map(|indexes| {
            AttributeReader::new(&indexes.attributes, table.get_timestamp()).list_slots()
        });
        scan_exactly(
            slots
                .as_deref()
                .map_or(ScanInput::AllSlots, ScanInput::Slots),
            hits,
        );
    }

    /// Searches the full index, or scans all rows if a graph would have to visit too many nodes.
    /// That happens after a large delete near the query, until the indexer has removed those nodes.
    fn search_unfiltered(
        self,
        indexes: &CollectionIndexes,
        tail: &[u32],
        effort: f32,
        hits: &mut TopHits<'_>,
    ) {
        let (structure, k) = (Structure::UNFILTERED, hits.criteria.k);
        let max_rank = if structure.is_graph(indexes) {
            (hits.criteria.table.get_row_count() / SCANNED_ROWS_PER_GRAPH_RANK)
                .max(MIN_GRAPH_RANK_PER_HIT * k) as f32
        } else {
            f32::INFINITY
        };
        let rank = hits.limit_rank(max_rank, |hits| {
            structure.search_adaptively(indexes, SearchClass::new(k, false), tail, effort, hits);
        });
        if rank > max_rank {
            self.scan_all_rows(hits);
        }
    }

    /// Searches the index that holds exactly the matching rows, and returns whether there is one.
    fn search_own_index(self, tail: &[u32], hits: &mut TopHits<'_>) -> bool {
        let Some((indexes, effort)) = self.vectors else {
            return false;
        };
        let managed = &indexes.vectors.structure;
        let Some(filter) = hits.criteria.filter else {
            self.search_unfiltered(indexes, tail, effort, hits);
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
    calibration.offer_search(class, hits, match_fraction);
    let Some(effort) = partial.get_effort(class) else {
        return false;
    };
    Structure::Partial(partial, match_fraction)
        .search_adaptively(indexes, class, tail, effort, hits);
    true
}
