//! Runs a search on a vector index, or chooses another way to answer it.

use super::exact::{ScanInput, scan_exactly};
use super::filtered::FilteredSearch;
use super::top_hits::TopHits;
use crate::attribute::AttributeReader;
use crate::calibration::{MIN_UNSAMPLED_EFFORT, PROMISED_K};
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::slot_filter::SlotFilter;
use crate::vector_index::{IndexQuery, Reranker};

/// The effort is calibrated without a filter and for one `k`. These margins cover other searches.
const OTHER_K_EFFORT_MARGIN: f32 = 1.4;
const DISTANT_HITS_EFFORT_MARGIN: f32 = 2.5;
/// One filter's queries can change quickly from near its rows to far from them.
const PARTIAL_EFFORT_MARGIN: f32 = 1.5;
/// Rejecting this many times the expected rank of the last hit means that the hits lie beyond a
/// region of deleted or unmatched rows. Such distant neighbors are harder to find.
const MAX_REJECTION_RATIO: f32 = 4.0;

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

    /// Scans `tail`, then searches the structure, with more effort if the hits are distant.
    pub fn search(
        self,
        indexes: &CollectionIndexes,
        tail: &[u32],
        effort: f32,
        hits: &mut TopHits<'_>,
    ) {
        hits.rerank(tail);
        if !self.search_nearby(indexes, effort, hits) {
            self.search_distant(indexes, effort, hits);
        }
    }

    /// Searches the structure for hits that [`search_nearby`](Self::search_nearby) gave up on.
    pub fn search_distant(self, indexes: &CollectionIndexes, effort: f32, hits: &mut TopHits<'_>) {
        self.search_index(indexes, effort * DISTANT_HITS_EFFORT_MARGIN, hits);
    }

    /// Searches the structure, unless the hits turn out to be distant. Returns whether it finished.
    pub fn search_nearby(
        self,
        indexes: &CollectionIndexes,
        effort: f32,
        hits: &mut TopHits<'_>,
    ) -> bool {
        let (Self::Full(_, match_fraction) | Self::Partial(_, match_fraction)) = self;
        let expected_rank = hits.criteria.k.max(PROMISED_K) as f32 / match_fraction;
        hits.limit_rejections((MAX_REJECTION_RATIO * expected_rank) as usize, |hits| {
            self.search_index(indexes, effort, hits);
        })
    }

    fn search_index(self, indexes: &CollectionIndexes, effort: f32, hits: &mut TopHits<'_>) {
        let criteria = hits.criteria;
        let (index, allowed_slots, match_fraction) = match self {
            Self::Full(allowed_slots, match_fraction) => (None, allowed_slots, match_fraction),
            Self::Partial(index, match_fraction) => (Some(index), None, match_fraction),
        };
        let query = IndexQuery {
            vector: criteria.query.get_vector(),
            k: criteria.k + usize::from(criteria.excluded_slot.is_some()),
            effort: effort
                * if criteria.k == PROMISED_K {
                    1.0
                } else {
                    OTHER_K_EFFORT_MARGIN
                },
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
    partial
        .calibration
        .offer_query(hits.criteria.query.get_vector());
    let Some(effort) = partial.get_effort() else {
        return false;
    };
    let effort = effort.max(MIN_UNSAMPLED_EFFORT) * PARTIAL_EFFORT_MARGIN;
    Structure::Partial(partial, match_fraction).search(indexes, tail, effort, hits);
    true
}
