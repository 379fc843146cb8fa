//! Ranks rows by BM25, alone or fused with their similarity to a vector.

use std::sync::Arc;

use tidegate_core::limits::MAX_K;
use tidegate_core::preemption::yield_thread;
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result, RowKey};
use tidegate_filter::{Filter, Scope};
use tidegate_store::{Row, Slot, TableView};
use tidegate_text::{Bm25Query, HitSink, TermSet, TextReader, hybrid};

use super::count::MIN_PARALLEL_COUNT;
use super::fusion::{extend_ranking, fuse_rankings, has_tied_end, list_missing_slots};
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
/// Tokenizing and scoring a row costs about as much as visiting this many postings.
const POSTINGS_PER_TOKENIZED_ROW: usize = 1_000;
/// Excluding an expired row from the statistics costs about as much as visiting this many postings.
const POSTINGS_PER_EXPIRED_ROW: usize = 25;
/// Testing a row's attributes costs about as much as setting this many bits.
const BITS_PER_TESTED_ROW: f32 = 200.0;
/// A search offers about this many rows that pass its filter for each hit.
const OFFERED_ROWS_PER_HIT: f32 = 10.0;
/// A search that reads rows yields its thread after this many bytes of attributes.
const YIELD_INTERVAL_BYTES: usize = 32 << 10;
/// Each search for the rows that tie by text asks for this many times the rows of the previous one.
const TIE_GROWTH_FACTOR: usize = 8;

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
        let reader = index.structure.index.open_reader(Vec::new());
        let is_large = |table: TableView<'_>| table.get_slot_count() as usize >= MIN_PARALLEL_COUNT;
        text.terms.len() > MAX_INTERACTIVE_TERMS
            || query.scope.is_some() && self.get_table().is_ok_and(is_large)
            || Bm25Query::new(&reader, &text.terms).count_postings()
                + POSTINGS_PER_EXPIRED_ROW * index.structure.expired_rows.get_row_count()
                > MAX_INTERACTIVE_POSTINGS
            || query.filter.is_some_and(Filter::has_match)
            || query
                .get_vector_part()
                .is_some_and(|part| self.is_bulk(&part))
    }

    /// Returns the best `query.k` rows or groups, on the scale [`ScoreScale::Similarity`].
    pub(super) fn rank_by_text(
        &self,
        query: &SearchQuery<'_>,
        text: &TextQuery,
        table: TableView<'_>,
    ) -> Result<Ranking> {
        let index = self.get_text_index()?;
        let reader = match query.scope {
            None => index.open_reader(table)?,
            Some(scope) => self.open_scoped_reader(index, scope, table)?,
        };
        let Some(vector_part) = query.get_vector_part() else {
            let bm25 = Bm25Query::new(&reader, &text.terms);
            return rank_groups(query, table, None, |round| {
                Ok(self.rank_by_bm25(round, &bm25, &index.structure, table))
            });
        };
        let vector_hits = self.rank_by_vector(&vector_part, table)?;
        let bm25 = Bm25Query::with_boosted_codes(&reader, &text.terms);
        let find_text_hits = |query: &SearchQuery<'_>, k: usize| {
            self.rank_by_bm25(&SearchQuery { k, ..*query }, &bm25, &index.structure, table)
        };
        // Also returns the best score at which a round has omitted tied rows.
        let rank_by_bm25 = |query: &SearchQuery<'_>| {
            let mut tied_score = None;
            let hits = rank_groups(query, table, None, |round| {
                let mut hits = find_text_hits(round, round.k + 1);
                if hits.len() > round.k && has_tied_end(&hits, ScoreScale::Similarity) {
                    tied_score.get_or_insert(get_score(&hits[round.k]));
                }
                hits.truncate(round.k);
                Ok(hits)
            })?;
            Ok::<_, Error>((hits, tied_score))
        };
        // Returns the rows that reach `min_score`: all for an exact search, else up to `MAX_K`.
        let list_tied_hits = |query: &SearchQuery<'_>, min_score: f32| {
            let mut k = MAX_K;
            loop {
                let mut hits = find_text_hits(query, k);
                hits.retain(|hit| get_score(hit) >= min_score);
                if hits.len() < k || !query.is_exact {
                    return hits;
                }
                k *= TIE_GROWTH_FACTOR;
            }
        };
        let (text_hits, tied_score) = rank_by_bm25(&vector_part)?;
        let coverage =
            (text_hits.first()).map_or(0.0, |best| bm25.compute_coverage(get_score(best)));
        let weight = text
            .weight
            .unwrap_or(hybrid::get_default_weight(bm25.has_rare_code(), coverage));
        let fuse_hits = |query: &SearchQuery<'_>,
                         mut vector_hits: Ranking,
                         mut text_hits: Ranking,
                         tied_score: Option<f32>| {
            let scale = ScoreScale::from(table.get_collection().settings.metric);
            // Each round of a grouped ranking can omit rows that are as good as those of a later one.
            let has_later_rounds = vector_hits.len() > hybrid::count_fused_hits(query.k);
            let has_vector_tie = has_later_rounds || has_tied_end(&vector_hits, scale);
            // A ranking has only some of the rows that tie with its last one.
            if let Some(tied_score) = tied_score {
                if has_vector_tie {
                    // Both rankings can lack the same row.
                    let others = list_tied_hits(query, tied_score);
                    extend_ranking(&mut text_hits, others, ScoreScale::Similarity);
                }
                let slots = list_missing_slots(&vector_hits, &text_hits);
                let others = score_texts(slots, &bm25, &index.structure, table)?;
                extend_ranking(&mut text_hits, others, ScoreScale::Similarity);
            }
            if has_vector_tie {
                let slots = list_missing_slots(&text_hits, &vector_hits);
                let others = slots
                    .chunks(MAX_K)
                    .map(|slots| self.score_vectors(slots, &vector_part, table));
                let others = others.collect::<Result<Vec<_>>>()?.concat();
                extend_ranking(&mut vector_hits, others, scale);
            }
            Ok::<_, Error>(fuse_rankings(
                query,
                table,
                &vector_hits,
                &text_hits,
                weight,
            ))
        };
        let hits = fuse_hits(query, vector_hits, text_hits, tied_score)?;
        // The rows that fill a group are in neither ranking. Each round fuses rankings of its own,
        // and scales their scores into a range below those of the earlier rounds.
        let min_score = (hits.iter().map(get_score)).rfind(|&score| score > 0.0);
        let mut divisor = 1.0;
        rank_groups(query, table, Some(hits), |round| {
            let part = round.get_vector_part().expect("the search has a vector");
            let vector_hits = self.find_nearest_rows(&part, table)?;
            let (text_hits, tied_score) = rank_by_bm25(&part)?;
            let mut hits = fuse_hits(round, vector_hits, text_hits, tied_score)?;
            divisor += 1.0;
            for hit in hits.iter_mut().filter(|hit| get_score(hit) > 0.0) {
                let score = min_score.unwrap_or(0.0) / (divisor + 1.0 - get_score(hit));
                hit.rank = Rank::from_score(ScoreScale::Similarity, score, hit.rank.is_own());
            }
            Ok(hits)
        })
    }

    /// Ranks the visible rows in `slots`, at most [`MAX_K`], by their distance from the vector of `query`.
    fn score_vectors(
        &self,
        slots: &[Slot],
        query: &SearchQuery<'_>,
        table: TableView<'_>,
    ) -> Result<Ranking> {
        yield_thread()?;
        let rows = table.read_rows(slots.iter().copied());
        let keys = Vec::from_iter(rows.map(|(_, row)| RowKey::from_id(row.id)));
        let query = SearchQuery {
            k: slots.len(),
            own_rows: &keys,
            is_own_rows_only: true,
            is_secondary: true,
            grouping: None,
            ..*query
        };
        self.find_nearest_rows(&query, table)
    }

    /// Returns a reader whose statistics reveal nothing about the rows outside of `scope`.
    fn open_scoped_reader(
        &self,
        index: &TrackedIndex<ManagedTextIndex>,
        scope: &Scope,
        table: TableView<'_>,
    ) -> Result<TextReader> {
        let slots = self.list_matches(scope.get_filter())?;
        if slots.len() < table.get_row_count() / POSTINGS_PER_TOKENIZED_ROW {
            let mut documents = Vec::with_capacity(slots.len());
            for (slot, row) in table.read_rows_with_attributes(slots.into_iter()) {
                let document = index.structure.tokenize_row(&row.attributes.read());
                documents.push((slot.0, Arc::new(document)));
                yield_thread()?;
            }
            let mut reader = index.structure.index.open_reader(Vec::new());
            reader.replace_documents(documents);
            return Ok(reader);
        }
        let (mut reader, mut members) = (index.open_reader(table)?, SlotSet::from_iter(slots));
        reader.restrict_statistics(|key| members.remove(Slot(key)));
        Ok(reader)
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

    /// Returns the best `query.k` rows among those that have a term of `bm25`.
    fn rank_by_bm25(
        &self,
        query: &SearchQuery<'_>,
        bm25: &Bm25Query<'_>,
        index: &ManagedTextIndex,
        table: TableView<'_>,
    ) -> Ranking {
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
        let reader = hits.filter.and_then(|_| self.read_attributes());
        if let Some((filter, reader)) = hits.filter.zip(reader) {
            let candidates = reader.select(filter);
            let (candidate_count, posting_count) =
                (candidates.get_list_length(), bm25.count_postings());
            if candidate_count < posting_count / POSTINGS_PER_TOKENIZED_ROW {
                for (slot, row) in table.read_rows_with_attributes(candidates.to_list().into_iter())
                {
                    if hits.test_row(slot) {
                        hits.insert_hit(
                            slot,
                            bm25.score_document(&index.tokenize_row(&row.attributes.read())),
                        );
                    }
                }
                return hits.collector.into_sorted_vec();
            }
            let tested_count = (OFFERED_ROWS_PER_HIT * query.k as f32
                / candidates.estimate_fraction())
            .min(posting_count as f32);
            if (candidate_count as f32) < tested_count * BITS_PER_TESTED_ROW {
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

/// Returns the visible rows in `slots` with their BM25 scores, in no particular order.
fn score_texts(
    slots: Vec<Slot>,
    bm25: &Bm25Query<'_>,
    index: &ManagedTextIndex,
    table: TableView<'_>,
) -> Result<Ranking> {
    let score_row = |(slot, row): (Slot, Row<'_>)| {
        yield_thread()?;
        let score = bm25.score_document(&index.tokenize_row(&row.attributes.read()));
        Ok(Ranked {
            rank: Rank::from_score(ScoreScale::Similarity, score, false),
            key: slot,
            item: slot,
        })
    };
    table
        .read_rows_with_attributes(slots.into_iter())
        .map(score_row)
        .collect()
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
