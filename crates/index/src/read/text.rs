//! Ranks rows by BM25, alone or fused with their similarity to a vector.

use tidegate_core::preemption::yield_thread;
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_filter::Filter;
use tidegate_store::{Slot, TableView};
use tidegate_text::{Bm25Query, HitSink, TermSet, hybrid};

use super::count::MIN_PARALLEL_COUNT;
use super::fusion::ComponentScores;
use super::groups::rank_groups;
use super::view::Ranking;
use super::{ReadView, SearchQuery};
use crate::IndexSet;
use crate::collector::{Collector, Rank, Ranked, ScoreScale};
use crate::grouping::Grouping;
use crate::pipeline::tracked_index::TrackedIndex;
use crate::slot_set::SlotSet;
use crate::text::ManagedTextIndex;

/// A query whose terms have more postings can take over about 200 µs.
const MAX_INTERACTIVE_POSTINGS: usize = 100_000;
const MAX_INTERACTIVE_TERMS: usize = 32;
/// Seeking a row's postings costs about as much as a search among this many postings.
const POSTINGS_PER_SOUGHT_ROW: usize = 16;
/// A filter drives the seeks only if it passes less than one in this many rows.
const MIN_SEEK_ROW_RATIO: usize = 24;
/// Testing the visibility of a document costs about as much as visiting this many postings.
const POSTINGS_PER_TESTED_DOCUMENT: usize = 2;
/// Testing a row's attributes costs about as much as setting this many bits.
const BITS_PER_TESTED_ROW: f32 = 200.0;
/// A search offers about this many rows that pass its filter for each hit.
const OFFERED_ROWS_PER_HIT: f32 = 10.0;
/// A search that reads rows yields its thread after this many bytes of attributes.
const YIELD_INTERVAL_BYTES: usize = 32 << 10;

/// The text of a search.
#[derive(Clone, Debug)]
pub struct TextQuery {
    terms: TermSet,
    weight: Option<f32>,
}

impl TextQuery {
    /// Parses the field `text` of a search. `weight` is the text's share of a fused score.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if `query` is empty or too long, or `weight` is not from 0 to 1.
    pub fn parse(query: &str, weight: Option<f32>) -> Result<Self> {
        if query.is_empty() {
            return Err(Error::invalid_argument("text.query must not be empty"));
        }
        if let Some(weight) = weight.filter(|weight| !(0.0..=1.0).contains(weight)) {
            return Err(Error::invalid_argument(format!(
                "text.weight must be between 0 and 1, got {weight}"
            )));
        }
        let terms = TermSet::parse("text.query", query)?;
        Ok(Self { terms, weight })
    }
}

impl SearchQuery<'_> {
    /// Returns the part of the search that needs vectors, unless it ranks by text alone.
    pub fn get_vector_part(&self) -> Option<Self> {
        match self.text {
            None => Some(*self),
            Some(_) if self.vector.is_empty() && self.id.is_none() => None,
            Some(_) => Some(Self {
                k: self
                    .grouping
                    .map_or(hybrid::count_fused_hits(self.k), |_| self.k),
                grouping: self.grouping.map(|grouping| Grouping {
                    is_fused: true,
                    ..grouping
                }),
                text: None,
                min_vector_score: None,
                ..*self
            }),
        }
    }
}

impl ReadView {
    pub(super) fn is_text_search_bulk(&self, query: &SearchQuery<'_>, text: &TextQuery) -> bool {
        let Ok(index) = self.get_text_index() else {
            return false;
        };
        let tenant = index.structure.find_tenant(query.filter);
        let reader = index.structure.open_plain_reader(tenant.as_deref());
        let (tested_count, _) = index.structure.estimate_expiry_cost(&reader);
        let is_large = |table: TableView<'_>| table.get_slot_count() as usize >= MIN_PARALLEL_COUNT;
        text.terms.len() > MAX_INTERACTIVE_TERMS
            || find_subset_filter(query, &index.structure).is_some()
                && self.get_table().is_ok_and(is_large)
            || reader.count_postings(&text.terms) + POSTINGS_PER_TESTED_DOCUMENT * tested_count
                > MAX_INTERACTIVE_POSTINGS
            || query.filter.is_some_and(Filter::has_match)
            || query
                .get_vector_part()
                .is_some_and(|part| self.is_bulk(&part))
    }

    /// Returns the best `query.k` rows or groups, on the scale [`ScoreScale::Similarity`]. A hybrid
    /// search adds the scores of its hits to `components`.
    pub(super) fn rank_by_text(
        &self,
        query: &SearchQuery<'_>,
        text: &TextQuery,
        table: TableView<'_>,
        components: &mut ComponentScores,
    ) -> Result<Ranking> {
        let index = self.get_text_index()?;
        let tenant = index.structure.find_tenant(query.filter);
        let reader = match find_subset_filter(query, &index.structure) {
            None => index.open_reader(table, tenant.as_deref())?,
            Some(filter) => index.open_subset_reader(table, self.list_matches(&filter)?)?,
        };
        let vector_part = query.get_vector_part();
        let search = TextSearch {
            view: self,
            table,
            index: &index.structure,
            bm25: match vector_part {
                None => Bm25Query::new(&reader, &text.terms),
                Some(_) => Bm25Query::with_boosted_codes(&reader, &text.terms),
            },
        };
        match vector_part {
            None => rank_groups(query, table, None, |round| Ok(search.rank_by_bm25(round))),
            Some(vector_part) => search.rank_hybrid(query, &vector_part, text.weight, components),
        }
    }

    fn get_text_index(&self) -> Result<&TrackedIndex<ManagedTextIndex>> {
        let collection = self.get_table()?.get_collection();
        let describe = |problem| format!("collection {} {problem}", quote(&collection.name));
        if collection.text_attributes.is_empty() {
            return Err(Error::invalid_argument(describe(
                "has no text_attributes, which a search with text needs; PATCH sets them",
            )));
        }
        self.get_indexes()
            .and_then(|indexes| indexes.text.as_deref())
            .filter(|_| self.has_index(IndexSet::TEXT | IndexSet::NEW_TEXT))
            .ok_or_else(|| {
                Error::new(
                    ErrorCode::NotReady,
                    describe("has just lost its text index"),
                )
                .with_watermark(self.get_watermark())
                .with_retry_after_ms(1)
            })
    }
}

/// Returns the equality that selects the tenant of `filter`, and its other conditions.
fn split_tenant_equality(
    filter: Option<&Filter>,
    index: &ManagedTextIndex,
) -> Option<(Filter, Filter)> {
    filter?.split_tenant_equality(index.tenant_attribute.as_deref()?)
}

/// Returns the rows that the statistics of `query` count, unless they are all rows of its tenant or of
/// the collection. The statistics must reveal nothing about the rows outside of its scope.
fn find_subset_filter(query: &SearchQuery<'_>, index: &ManagedTextIndex) -> Option<Filter> {
    let scope = query.scope?.get_filter();
    match split_tenant_equality(query.filter, index) {
        Some((equality, _)) if equality == *scope => None,
        Some((equality, _)) => Some(scope.intersect(&equality)),
        None => Some(scope.clone()),
    }
}

/// The text part of one search, which its rounds share.
pub(super) struct TextSearch<'a> {
    pub view: &'a ReadView,
    pub table: TableView<'a>,
    index: &'a ManagedTextIndex,
    pub bm25: Bm25Query<'a>,
}

impl TextSearch<'_> {
    /// Returns whether the visible row in `slot` has a term of the query that is a rare code.
    pub fn has_rare_code(&self, slot: Slot) -> bool {
        self.bm25.has_rare_code() && {
            let row = self.table.get_row(slot).expect("the row is visible");
            let document = self.index.tokenize_row(&row.attributes.read());
            self.bm25.is_rare_code_in(&document)
        }
    }

    /// Returns those of the visible rows in `slots` that have a query term, in no particular order.
    pub fn score_texts(&self, slots: Vec<Slot>) -> Result<Ranking> {
        let mut hits = Vec::new();
        for (slot, row) in self.table.read_rows_with_attributes(slots.into_iter()) {
            yield_thread()?;
            let document = self.index.tokenize_row(&row.attributes.read());
            let score = self.bm25.score_document(&document);
            hits.extend((score > 0.0).then(|| Ranked {
                rank: Rank::from_score(ScoreScale::Similarity, score, false),
                key: slot,
                item: slot,
            }));
        }
        Ok(hits)
    }

    /// Returns the best `query.k` rows among those that have a query term.
    pub fn rank_by_bm25(&self, query: &SearchQuery<'_>) -> Ranking {
        let (table, bm25) = (self.table, &self.bm25);
        let mut hits = TextHits {
            table,
            filter: query.filter.filter(|filter| !filter.is_empty()),
            excluded_slot: query.id.and_then(|id| table.find_by_id(id)),
            allowed_slots: None,
            own_slots: list_own_slots(query, table),
            collector: Collector::new(query.k),
            read_bytes: 0,
            is_cancelled: false,
        };
        // The postings of a tenant have no rows of the others.
        let is_selective = |filter: &&Filter| {
            split_tenant_equality(Some(filter), self.index)
                .is_none_or(|(_, others)| !others.is_empty())
        };
        if let Some(filter) = hits.filter.filter(is_selective)
            && let Some(reader) = self.view.read_attributes()
        {
            let candidates = reader.select(filter);
            let (candidate_count, posting_count) =
                (candidates.get_list_length(), bm25.count_postings());
            let member_count = bm25.count_members();
            let max_count = member_count.unwrap_or(bm25.count_documents() / MIN_SEEK_ROW_RATIO);
            if candidate_count < max_count.min(posting_count / POSTINGS_PER_SOUGHT_ROW) {
                let slots = candidates.to_list();
                bm25.search_keys(&self.index.index, bytemuck::cast_slice(&slots), &mut hits);
                return hits.collector.into_sorted_vec();
            }
            let reader_fraction =
                (bm25.count_documents() as f32 / table.get_row_count() as f32).min(1.0);
            let tested_count = (OFFERED_ROWS_PER_HIT * query.k as f32 * reader_fraction
                / candidates.estimate_fraction())
            .min(posting_count as f32);
            // The candidates of a scope alone are its members.
            if member_count.is_none_or(|count| candidate_count < count)
                && (candidate_count as f32) < tested_count * BITS_PER_TESTED_ROW
            {
                hits.allowed_slots = candidates.to_slot_set();
            }
        }
        bm25.search(&mut hits);

        hits.collector.into_sorted_vec()
    }
}

/// Returns the BM25 score or the fused score of `hit`.
pub(super) fn get_score(hit: &Ranked<Slot, Slot>) -> f32 {
    ScoreScale::Similarity.to_score(hit.rank.get_distance())
}

/// Returns the slots of the rows that the session's token names.
pub(super) fn list_own_slots(query: &SearchQuery<'_>, table: TableView<'_>) -> Vec<Slot> {
    let mut slots = Vec::new();
    table.prefetch_ids(query.own_rows);
    for &key in query.own_rows {
        table.visit_by_key(key, |slot| slots.push(slot));
    }
    slots
}

/// Keeps the best rows that are visible and pass the filter.
struct TextHits<'a> {
    table: TableView<'a>,
    filter: Option<&'a Filter>,
    excluded_slot: Option<Slot>,
    /// A superset of the rows that pass `filter`.
    allowed_slots: Option<SlotSet>,
    own_slots: Vec<Slot>,
    collector: Collector<Slot, Slot>,
    /// The bytes of attributes that were read since the thread last yielded.
    read_bytes: usize,
    is_cancelled: bool,
}

impl TextHits<'_> {
    fn count_read_bytes(&mut self, byte_count: usize) {
        self.read_bytes += byte_count;
        if self.read_bytes >= YIELD_INTERVAL_BYTES {
            self.read_bytes = 0;
            self.is_cancelled |= yield_thread().is_err();
        }
    }

    /// Returns whether the row in `slot` may be a hit.
    fn test_row(&mut self, slot: Slot) -> bool {
        if self.is_cancelled || self.excluded_slot == Some(slot) || !self.table.is_visible(slot) {
            return false;
        }
        self.filter.is_none_or(|filter| {
            let row = self.table.get_row(slot).expect("the row is visible");
            // Reading a byte takes about a nanosecond.
            self.count_read_bytes(filter.estimate_row_cost(row.attributes.get_size_bytes()));
            row.attributes.matches(filter)
        })
    }

    fn insert_hit(&mut self, slot: Slot, score: f32) {
        if score > 0.0 {
            let rank = Rank::from_score(
                ScoreScale::Similarity,
                score,
                self.own_slots.contains(&slot),
            );
            self.collector.insert(rank, slot, slot);
        }
    }

    fn get_last_score(&self) -> f32 {
        ScoreScale::Similarity
            .to_score(self.collector.get_distance_bound())
            .max(0.0)
    }
}

impl HitSink for TextHits<'_> {
    fn get_threshold(&mut self) -> f32 {
        self.is_cancelled |= yield_thread().is_err();
        match self.get_last_score() {
            _ if self.is_cancelled => f32::INFINITY,
            score if self.own_slots.is_empty() => score,
            // An own row wins a tie with the last hit.
            score => score.next_down(),
        }
    }

    #[inline]
    fn is_allowed(&self, key: u32) -> bool {
        self.allowed_slots
            .as_ref()
            .is_none_or(|slots| slots.contains(Slot(key)))
    }

    fn submit_hit(&mut self, key: u32, score: f32) {
        let (slot, last_score) = (Slot(key), self.get_last_score());
        let is_better = score > last_score || score == last_score && self.own_slots.contains(&slot);
        if is_better && self.test_row(slot) {
            self.insert_hit(slot, score);
        }
    }
}
