//! Chooses how to answer a search whose filter has no partial index of its own, and runs it.
//!
//! | Filter | Method |
//! |---|---|
//! | matches few rows | score them all |
//! | matches a small share | scan the codes that are stored beside its postings |
//! | overlaps a frequently used filter | search that partial index, and scan the codes of the rest |
//! | requires a frequently used equality | search that partial index, and test the candidates |
//! | matches a larger share | search the vector index, which tests the candidates on columns |
//! | the same, far from the query | scan the codes |
//! | matches a small share, without codes or columns | search the vector index, which tests the candidates on a bitmap |
//! | matches a large share, without columns | search the vector index, and parse the attributes of the candidates |

use tidegate_core::preemption::yield_thread;
use tidegate_filter::Filter;

use super::exact::{ScanInput, scan_exactly};
use super::match_count::{get_max_exact_match_count, has_more_matches};
use super::search::{Structure, search_partial_index};
use super::top_hits::{Criteria, TopHits};
use crate::attribute::{AttributeReader, Candidates, ColumnFilter};
use crate::calibration::model::SearchRule;
use crate::calibration::{IndexCalibration, MIN_SAMPLED_K};
use crate::collection::CollectionIndexes;
use crate::pipeline::backlog::TailRow;
use crate::slot_filter::SlotFilter;
use crate::vector_index::Reranker;

/// Without codes, up to this many matching rows for each square root of the row count, plus
/// [`SCAN_ROWS_PER_HIT`] times `k`, are scored exactly. The index needs more work the smaller their
/// share is.
const SCAN_ROWS_FACTOR: usize = 24;
const SCAN_ROWS_PER_HIT: usize = 20;
/// An unfiltered search at effort 1 takes as long as a scan of this many codes for each fourth root
/// of the row count.
const CODES_PER_SEARCH_FACTOR: f32 = 1_200.0;
/// Plans assume at least this effort, because a filter can make a search harder than the samples.
const MIN_FILTERED_EFFORT: f32 = 2.0;
/// A search's cost grows with this power of the rank of its last hit among all rows.
const RANK_EXPONENT: f32 = 0.35;
/// The same for hits that lie further than the share of matching rows explains.
const DISTANT_RANK_EXPONENT: f32 = 0.5;
/// A search ends early only at this multiple of the expected rank, which exceeds its sampling error.
const MIN_RANK_RATIO: f32 = 2.0;
/// A search whose last hit lies beyond this rank for each hit counts toward a partial index.
const MAX_INTERACTIVE_RANK_PER_HIT: f32 = 16.0;
/// Without columns, the index scores the rows that it rejects, which costs this many times as much.
const NO_COLUMN_COST_RATIO: f32 = 3.2;
/// A longer list has hardly more rows than the index has to search.
const MAX_CODE_SCAN_FRACTION: f32 = 0.5;
/// Above this share of matching rows, testing candidates is cheaper than building a bitmap.
const MAX_BITMAP_FRACTION: f32 = 0.05;
/// The partial index of one condition is used if the whole filter keeps this share of its rows.
const MIN_SUPERSET_FRACTION: f32 = 0.1;
/// The partial index of a similar filter is used if each keeps this share of the other's rows.
const MIN_OVERLAP_FRACTION: f32 = 0.4;
/// The candidates from which that share is estimated.
const OVERLAP_SAMPLE_SIZE: usize = 16;

pub(super) struct FilteredSearch<'a> {
    pub indexes: &'a CollectionIndexes,
    pub filter: &'a Filter,
    pub reader: &'a AttributeReader,
    pub candidates: Candidates<'a>,
    /// The tail of the vector index.
    pub tail: &'a [TailRow],
}

impl FilteredSearch<'_> {
    /// Fills `hits` with min(k, matching rows) rows. Without `rule`, they are the true nearest.
    pub fn run(&self, rule: Option<&SearchRule>, hits: &mut TopHits<'_>) {
        let Criteria { table, k, .. } = hits.criteria;
        let max_exact_count = get_max_exact_match_count(k);
        if self.candidates.get_list_length() > max_exact_count {
            self.get_calibration().record_search();
            if let Some(rule) = rule
                && has_more_matches(table, self.filter, &self.candidates, max_exact_count)
                && self.search_approximately(rule, hits)
            {
                return;
            }
        }
        // The executor discards the hits of a read that it has cancelled.
        if yield_thread().is_err() {
            return;
        }
        let slots = if self.candidates.get_max_count() <= get_max_scan_rows(hits) {
            Some(self.candidates.to_list())
        } else {
            (self.candidates.to_distinct_slots()).map(|slots| slots.iter().collect())
        };
        let input = slots
            .as_deref()
            .map_or(ScanInput::AllSlots, ScanInput::Slots);
        scan_exactly(input, hits);
    }

    fn get_calibration(&self) -> &IndexCalibration {
        &self.indexes.vectors.structure.calibration
    }

    /// Returns whether `hits` is complete.
    fn search_approximately(&self, rule: &SearchRule, hits: &mut TopHits<'_>) -> bool {
        let Criteria { table, k, .. } = hits.criteria;
        let fraction = self.candidates.estimate_fraction();
        let rank = k as f32 / fraction;
        // Costs are in codes scanned.
        let index_cost = CODES_PER_SEARCH_FACTOR
            * (table.get_row_count() as f32).powf(0.25)
            * rule.estimate_effort().max(MIN_FILTERED_EFFORT)
            * (rank / MIN_SAMPLED_K as f32).powf(RANK_EXPONENT);
        if self.candidates.get_list_length() as f32 > limit_code_scan(index_cost, hits)
            && let Some(columns) = self.create_column_filter(hits)
        {
            if !self.search_similar_index(index_cost, hits) {
                hits.rerank(self.reader.get_tail());
                self.search_index(Some(&columns), rule, index_cost, hits);
            }
            return hits.is_complete();
        }
        self.scan_or_search(rule, NO_COLUMN_COST_RATIO * index_cost, hits)
    }

    /// Scans codes, or searches an index if that costs less. Returns whether `hits` is complete.
    fn scan_or_search(&self, rule: &SearchRule, index_cost: f32, hits: &mut TopHits<'_>) -> bool {
        let fraction = self.candidates.estimate_fraction();
        let code_bytes = self.plan_code_scan(&self.candidates, index_cost, hits);
        let max_interactive_code_bytes = self
            .indexes
            .vectors
            .structure
            .get_max_interactive_code_bytes();
        if code_bytes.is_none_or(|bytes| bytes > max_interactive_code_bytes) {
            if (self.search_similar_index(index_cost, hits) || self.search_superset_index(hits))
                && hits.is_complete()
            {
                return true;
            }
            self.record_filter_use(self.filter, fraction, hits);
        }
        if code_bytes.is_some() {
            self.scan_all_codes(hits);
            return hits.is_complete();
        }
        if self.candidates.get_max_count() <= get_max_scan_rows(hits) {
            return false;
        }
        let bitmap = (fraction <= MAX_BITMAP_FRACTION)
            .then(|| self.candidates.to_slot_set())
            .flatten();
        match &bitmap {
            Some(slots) if slots.count_slots() <= get_max_scan_rows(hits) => {
                scan_exactly(ScanInput::Slots(&slots.iter().collect::<Vec<_>>()), hits);
                return true;
            }
            Some(slots) => self.search_index(Some(slots), rule, index_cost, hits),
            None => self.search_index(None, rule, index_cost, hits),
        }
        hits.is_complete()
    }

    fn scan_all_codes(&self, hits: &mut TopHits<'_>) {
        self.scan_codes(&self.candidates, hits);
        self.indexes.vectors.structure.code_scans.offer_search(hits);
    }

    fn scan_codes(&self, candidates: &Candidates<'_>, hits: &mut TopHits<'_>) {
        let Criteria { query, k, .. } = hits.criteria;
        let margin_factor = self
            .indexes
            .vectors
            .structure
            .code_scans
            .get_margin_factor();
        candidates.scan_codes(query.get_vector(), k, margin_factor, hits);
    }

    /// Returns the filter on columns if it rejects most other rows. Missing columns are requested.
    fn create_column_filter(&self, hits: &TopHits<'_>) -> Option<ColumnFilter<'_>> {
        let collection = hits.criteria.table.get_collection().id;
        self.indexes
            .attributes
            .structure
            .record_row_tests(&self.candidates, collection);
        self.candidates.create_precise_column_filter()
    }

    /// Returns the bytes of codes that `candidates` has, if there are at most `max_length` and a scan
    /// of them is possible. If it would be, but the codes are missing, it requests them.
    fn plan_code_scan(
        &self,
        candidates: &Candidates<'_>,
        max_length: f32,
        hits: &TopHits<'_>,
    ) -> Option<usize> {
        let table = hits.criteria.table;
        if candidates.get_list_length() as f32 > limit_code_scan(max_length, hits) {
            return None;
        }
        let attributes = &self.indexes.attributes.structure;
        attributes.record_code_scan(candidates, table.get_collection().id);
        let size = candidates.measure_code_scan()?;
        (size.code_bytes > 0 && size.uncoded_row_count <= get_max_scan_rows(hits))
            .then_some(size.code_bytes)
    }

    /// Searches the partial index that holds most of the matching rows, and then the rest of them.
    /// Returns whether there is such an index, and it saves much of `index_cost`.
    fn search_similar_index(&self, index_cost: f32, hits: &mut TopHits<'_>) -> bool {
        let partial_indexes = &self.indexes.vectors.structure.partial_indexes;
        let similar_indexes = partial_indexes.list_similar_indexes(self.filter);
        if similar_indexes.is_empty() {
            return false;
        }
        let table = hits.criteria.table;
        let match_count = self.candidates.estimate_fraction() * table.get_row_count() as f32;
        let slots = self.candidates.sample_slots(OVERLAP_SAMPLE_SIZE);
        let sample: Vec<_> = table
            .read_rows(slots.into_iter())
            .map(|(_, row)| row.attributes)
            .filter(|attributes| attributes.matches(self.filter))
            .collect();
        let overlaps = similar_indexes.iter().map(|index| {
            let covered_rows = sample.iter().filter(|row| row.matches(&index.filter));
            let covered_fraction = covered_rows.count() as f32 / sample.len().max(1) as f32;
            let match_fraction = covered_fraction * match_count / index.get_row_count() as f32;
            (covered_fraction, match_fraction.min(1.0), index)
        });
        let best_overlap = overlaps
            .filter(|overlap| overlap.0.min(overlap.1) >= MIN_OVERLAP_FRACTION)
            .max_by(|left, right| (left.0 + left.1).total_cmp(&(right.0 + right.1)));
        let Some((_, match_fraction, index)) = best_overlap else {
            return false;
        };
        let remainder = self.reader.select(&self.filter.subtract(&index.filter));
        let max_length =
            index_cost.min(self.candidates.get_list_length() as f32) * (1.0 - MIN_OVERLAP_FRACTION);
        let can_scan = self.plan_code_scan(&remainder, max_length, hits).is_some()
            || remainder.get_list_length() <= get_max_scan_rows(hits);
        if !can_scan || !search_partial_index(self.indexes, index, match_fraction, self.tail, hits)
        {
            return false;
        }
        self.scan_codes(&remainder, hits);
        true
    }

    /// Searches the partial index of the most selective equality that the filter requires, and
    /// returns whether there is one. The other conditions may differ in each search.
    fn search_superset_index(&self, hits: &mut TopHits<'_>) -> bool {
        let supersets = self
            .filter
            .iter_required_equalities()
            .map(|superset| (self.reader.select(&superset).estimate_fraction(), superset));
        let Some((superset_fraction, superset)) =
            supersets.min_by(|left, right| left.0.total_cmp(&right.0))
        else {
            return false;
        };
        let match_fraction = self.candidates.estimate_fraction() / superset_fraction;
        if superset_fraction == 0.0 || match_fraction < MIN_SUPERSET_FRACTION {
            return false;
        }
        let partial_indexes = &self.indexes.vectors.structure.partial_indexes;
        let Some(index) = partial_indexes.find_index(&superset) else {
            self.record_filter_use(&superset, superset_fraction, hits);
            return false;
        };
        let match_fraction = match_fraction.min(1.0);
        search_partial_index(self.indexes, &index, match_fraction, self.tail, hits)
    }

    fn record_filter_use(&self, filter: &Filter, match_fraction: f32, hits: &TopHits<'_>) {
        // The codes that are being built may suffice, and a partial index would delay them.
        if self.indexes.attributes.structure.index.has_uncoded_run() {
            return;
        }
        let row_count = hits.criteria.table.get_row_count();
        let match_count = (match_fraction * row_count as f32) as usize;
        let managed = &self.indexes.vectors.structure;
        managed.record_filter_use(filter, match_count, row_count, &self.indexes.attributes);
    }

    /// Searches the vector index. If the hits turn out to be so distant that `index_cost` grows beyond
    /// that of a scan of codes, it scans those instead.
    fn search_index(
        &self,
        allowed_slots: Option<&dyn SlotFilter>,
        rule: &SearchRule,
        index_cost: f32,
        hits: &mut TopHits<'_>,
    ) {
        let fraction = self.candidates.estimate_fraction();
        let structure = Structure::Full(allowed_slots, fraction);
        let list_length = self.candidates.get_list_length() as f32;
        let hit_count = hits.criteria.k as f32;
        let can_scan = (index_cost..=limit_code_scan(list_length, hits)).contains(&list_length);
        let max_rank = if can_scan {
            let rank_ratio = (list_length / index_cost).powf(1.0 / DISTANT_RANK_EXPONENT);
            hit_count / fraction * rank_ratio.max(MIN_RANK_RATIO)
        } else {
            f32::INFINITY
        };
        let search = |hits: &mut TopHits<'_>| {
            let rule = &mut rule.for_search(hits.get_objective(), hits.criteria.k, true);
            structure.search(self.indexes, self.tail, rule, hits);
        };
        let rank = hits.limit_rank(max_rank, search);
        if rank > max_rank.min(MAX_INTERACTIVE_RANK_PER_HIT * hit_count) {
            self.record_filter_use(self.filter, fraction, hits);
        }
        if rank <= max_rank {
            self.get_calibration().offer_search(hits, fraction);
        } else if self
            .plan_code_scan(&self.candidates, list_length, hits)
            .is_some()
        {
            self.scan_all_codes(hits);
        } else {
            search(hits);
        }
    }
}

/// Lowers `length` to the most codes that a search may scan.
fn limit_code_scan(length: f32, hits: &TopHits<'_>) -> f32 {
    length.min(MAX_CODE_SCAN_FRACTION * hits.criteria.table.get_row_count() as f32)
}

fn get_max_scan_rows(hits: &TopHits<'_>) -> usize {
    let Criteria { table, k, .. } = hits.criteria;
    SCAN_ROWS_FACTOR * table.get_row_count().isqrt() + SCAN_ROWS_PER_HIT * k
}
