//! Chooses how to answer a search, and runs it.
//!
//! | Filter | Method |
//! |---|---|
//! | none | search the vector index |
//! | frequently used | search its partial index |
//! | requires a frequently used equality | search that partial index, and test the candidates |
//! | matches few rows | score them all |
//! | matches a small share | scan the codes that are stored beside its postings |
//! | the same, without codes | search the vector index, which skips rows outside a bitmap |
//! | matches a large share | search the vector index, and test the attributes of the candidates |

use tidegate_filter::Filter;

use super::exact::{ScanInput, scan_exactly};
use super::top_hits::{Criteria, TopHits};
use crate::attribute::{AttributeReader, Candidates, SCORED_ROWS_PER_HIT};
use crate::calibration::PROMISED_K;
use crate::collection::CollectionIndexes;
use crate::partial::PartialIndex;
use crate::slot_set::SlotSet;
use crate::vector_index::{IndexQuery, Reranker};

/// Up to this many matching rows for each square root of the row count, plus [`SCAN_ROWS_PER_HIT`]
/// times `k`, are scored exactly. The index needs more work the smaller their share is.
const SCAN_ROWS_FACTOR: usize = 24;
const SCAN_ROWS_PER_HIT: usize = 20;
/// An unfiltered search at effort 1 takes as long as a scan of this many codes for each fourth root
/// of the row count.
const CODES_PER_SEARCH_FACTOR: f32 = 3_000.0;
/// A search's cost grows with this power of the rank of its last hit among all rows.
const RANK_EXPONENT: f32 = 0.35;
/// A longer list has hardly more rows than the index has to search.
const MAX_CODE_SCAN_FRACTION: f32 = 0.5;
/// Above this share of matching rows, testing candidates is cheaper than building a bitmap.
const MAX_BITMAP_FRACTION: f32 = 0.05;
/// The partial index of one condition is used if the whole filter keeps this share of its rows.
const MIN_SUPERSET_FRACTION: f32 = 0.1;
/// The effort is calibrated without a filter and for one `k`. These margins cover other searches.
const FILTER_EFFORT_MARGIN: f32 = 1.75;
/// One filter's queries can change quickly from near its rows to far from them.
const PARTIAL_EFFORT_MARGIN: f32 = 1.5;
const OTHER_K_EFFORT_MARGIN: f32 = 1.4;
/// A search that rejects this many times the expected rank of its last hit is repeated with the
/// margin for distant hits. With a bitmap, rejections are not seen, so it always has a margin.
const MAX_REJECTION_RATIO: f32 = 4.0;
const DISTANT_HITS_EFFORT_MARGIN: f32 = 2.5;
const BITMAP_EFFORT_MARGIN: f32 = 3.0;

/// The structure that an approximate search uses.
#[derive(Clone, Copy)]
pub(crate) enum Structure<'a> {
    /// The full index, with the rows that may pass the filter and their share of all rows.
    Full(Option<&'a SlotSet>, f32),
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
        let mut query = IndexQuery {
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
        let search_index = |query: &IndexQuery<'_>, hits: &mut TopHits<'_>| match index {
            Some(index) => index.search(query, hits),
            None => indexes.vectors.structure.get_index().search(query, hits),
        };
        hits.rejected_count = 0;
        search_index(&query, hits);
        // Far more rejections than the filter explains mean that the hits lie beyond a region of
        // deleted or unmatched rows. Such distant neighbors are harder to find.
        let expected_rank = query.k.max(PROMISED_K) as f32 / match_fraction;
        if hits.rejected_count as f32 > MAX_REJECTION_RATIO * expected_rank {
            query.effort *= DISTANT_HITS_EFFORT_MARGIN;
            search_index(&query, hits);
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
        let candidates = reader.select(filter);
        let code_bytes = self.plan_code_scan(&candidates, hits);
        let max_cheap_code_bytes = indexes.vectors.structure.get_max_cheap_code_bytes();
        if code_bytes.is_some_and(|bytes| bytes <= max_cheap_code_bytes) {
            return scan_codes(&candidates, hits);
        }
        if !has_searched
            && self.search_superset_index(filter, &reader, &candidates, &tail, hits)
            && hits.is_full()
        {
            return;
        }
        let planner = Self {
            vectors: self.vectors.filter(|_| !has_searched),
            ..self
        };
        if code_bytes.is_none() {
            return planner.search_candidates(filter, &candidates, tail, hits);
        }
        let row_count = hits.criteria.table.get_row_count();
        let match_count = (candidates.estimate_fraction() * row_count as f32) as usize;
        planner.record_filter_use(filter, match_count, row_count);
        scan_codes(&candidates, hits);
    }

    /// Returns the bytes of codes to scan, if that beats both an exact scan and the full index. Where
    /// it would, but the codes are missing, it requests them.
    fn plan_code_scan(self, candidates: &Candidates<'_>, hits: &TopHits<'_>) -> Option<usize> {
        let (indexes, effort) = self.vectors?;
        let Criteria { table, k, .. } = hits.criteria;
        let (k, row_count) = (k.max(PROMISED_K), table.get_row_count() as f32);
        let rank_ratio = (k / PROMISED_K) as f32 / candidates.estimate_fraction();
        let max_length = CODES_PER_SEARCH_FACTOR
            * row_count.powf(0.25)
            * effort
            * FILTER_EFFORT_MARGIN
            * rank_ratio.powf(RANK_EXPONENT);
        let length = candidates.get_list_length();
        if length <= 2 * SCORED_ROWS_PER_HIT * k
            || length as f32 > max_length.min(MAX_CODE_SCAN_FRACTION * row_count)
        {
            return None;
        }
        let attributes = &indexes.attributes.structure;
        attributes.record_code_scan(candidates, table.get_collection().id);
        let size = candidates.measure_code_scan()?;
        (size.code_bytes > 0 && size.uncoded_row_count <= get_max_scan_rows(hits))
            .then_some(size.code_bytes)
    }

    fn record_filter_use(self, filter: &Filter, match_count: usize, row_count: usize) {
        if let Some((indexes, _)) = self.vectors {
            let managed = &indexes.vectors.structure;
            managed.record_filter_use(filter, match_count, row_count, &indexes.attributes);
        }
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

    /// Searches the partial index of the most selective equality that `filter` requires, and returns
    /// whether there is one. The other conditions, such as a time bound, may differ in each search.
    fn search_superset_index(
        self,
        filter: &Filter,
        reader: &AttributeReader,
        candidates: &Candidates<'_>,
        tail: &[u32],
        hits: &mut TopHits<'_>,
    ) -> bool {
        let Some((indexes, _)) = self.vectors else {
            return false;
        };
        let supersets = filter
            .iter_required_equalities()
            .map(|superset| (reader.select(&superset).estimate_fraction(), superset));
        let Some((superset_fraction, superset)) =
            supersets.min_by(|left, right| left.0.total_cmp(&right.0))
        else {
            return false;
        };
        let match_fraction = candidates.estimate_fraction() / superset_fraction;
        if superset_fraction == 0.0 || match_fraction < MIN_SUPERSET_FRACTION {
            return false;
        }
        let managed = &indexes.vectors.structure;
        if let Some(partial) = managed.partial_indexes.find_index(&superset) {
            return search_partial_index(indexes, &partial, match_fraction.min(1.0), tail, hits);
        }
        let row_count = hits.criteria.table.get_row_count();
        let match_count = (superset_fraction * row_count as f32) as usize;
        self.record_filter_use(&superset, match_count, row_count);
        false
    }

    fn search_candidates(
        self,
        filter: &Filter,
        candidates: &Candidates<'_>,
        mut tail: Vec<u32>,
        hits: &mut TopHits<'_>,
    ) {
        let row_count = hits.criteria.table.get_row_count().max(1);
        let max_scan_rows = get_max_scan_rows(hits);
        let is_list_short = candidates.get_max_count() <= max_scan_rows;
        let estimated_fraction = candidates.estimate_fraction();
        let allowed_slots = (!is_list_short && estimated_fraction <= MAX_BITMAP_FRACTION)
            .then(|| candidates.to_slot_set())
            .flatten();
        let match_count = allowed_slots.as_ref().map_or(
            (estimated_fraction * row_count as f32) as usize,
            SlotSet::count_slots,
        );
        self.record_filter_use(filter, match_count, row_count);
        if is_list_short {
            return scan_exactly(ScanInput::Slots(&candidates.to_list()), hits);
        }
        if let Some((indexes, effort)) = self
            .vectors
            .filter(|_| allowed_slots.is_none() || match_count > max_scan_rows)
        {
            if let Some(allowed_slots) = &allowed_slots {
                tail.retain(|&slot| allowed_slots.contains(slot));
            }
            let match_fraction = (match_count as f32 / row_count as f32).min(1.0);
            let margin = if allowed_slots.is_some() {
                BITMAP_EFFORT_MARGIN
            } else {
                FILTER_EFFORT_MARGIN
            };
            Structure::Full(allowed_slots.as_ref(), match_fraction).search(
                indexes,
                &tail,
                effort * margin,
                hits,
            );
            if hits.is_full() {
                return;
            }
        }
        match allowed_slots.or_else(|| candidates.to_slot_set()) {
            Some(slots) => scan_exactly(ScanInput::Slots(&slots.iter().collect::<Vec<_>>()), hits),
            None => scan_exactly(ScanInput::AllSlots, hits),
        }
    }
}

fn get_max_scan_rows(hits: &TopHits<'_>) -> usize {
    let Criteria { table, k, .. } = hits.criteria;
    SCAN_ROWS_FACTOR * table.get_row_count().isqrt() + SCAN_ROWS_PER_HIT * k
}

fn scan_codes(candidates: &Candidates<'_>, hits: &mut TopHits<'_>) {
    let Criteria { query, k, .. } = hits.criteria;
    candidates.scan_codes(query.get_vector(), k, hits);
}

/// Searches `partial` unless only an exact scan reaches the recall, and returns whether it did.
fn search_partial_index(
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
    let Some(effort) = partial
        .calibration
        .get_effort(partial.get_row_count(), false)
    else {
        return false;
    };
    let margin = if match_fraction < 1.0 {
        FILTER_EFFORT_MARGIN
    } else {
        PARTIAL_EFFORT_MARGIN
    };
    Structure::Partial(partial, match_fraction).search(indexes, tail, effort * margin, hits);
    true
}
