//! Ranks documents by BM25.
//!
//! A document's score is the sum of *weight* times *impact* over the distinct query terms:
//!
//! ```text
//! weight = (K1 + 1) · ln(1 + (documents − matches + 0.5) / (matches + 0.5))
//! impact = frequency / (frequency + K1 · (1 − B + B · length / mean length))
//! ```
//!
//! A code such as `cve-2025-0167` has several terms, and a short document with some of them would beat
//! a long one with all. So a document that has all terms of a code also gets the sum of their weights,
//! which is more than any document can get for them.
//!
//! The reader decides which documents the statistics count. See
//! [`open_live_reader`](super::TextIndex::open_live_reader).

use super::document::hash_term;
use super::max_score::{CodeCursors, Ordinals, SegmentSearch, WindowScores};
use super::postings::Cursor;
use super::removals::Totals;
use super::subset::DocumentSubset;
use super::{Document, Segment, TextIndex, TextReader};
use crate::TermSet;
use crate::hybrid::{RARE_CODE_BOOST, is_rare_code};

const K1: f32 = 1.2;
const B: f32 = 0.75;

/// Computes impacts, which are between 0 and 1, for one mean length.
#[derive(Clone, Copy)]
pub(super) struct ImpactFunction {
    length_factor: f32,
}

impl ImpactFunction {
    pub fn new(totals: Totals) -> Self {
        Self {
            length_factor: K1 * B * totals.nonempty_count.max(1) as f32
                / totals.length.max(1) as f32,
        }
    }

    #[inline]
    pub fn compute(self, frequency: u32, length: u16) -> f32 {
        let frequency = frequency as f32;
        frequency / (frequency + K1 * (1.0 - B) + self.length_factor * f32::from(length))
    }

    /// Returns the largest ratio of an impact under this function to that under `other`.
    pub fn compute_max_ratio(self, other: Self) -> f32 {
        (other.length_factor / self.length_factor).max(1.0)
    }
}

/// Receives the documents of a search that may be among the best.
pub trait HitSink {
    /// Returns the score that a document must exceed. It never decreases, and infinity ends the search.
    fn get_threshold(&mut self) -> f32;

    /// Returns false if the document `key` cannot be a hit. It runs before the document is scored.
    fn is_allowed(&self, key: u32) -> bool;

    /// Offers a document. It can be offered twice, with the same score.
    fn submit_hit(&mut self, key: u32, score: f32);
}

/// Computes scores in integer *units*. Their sums are exact, so a document's score does not depend
/// on the order in which a search visits its terms.
#[derive(Clone, Copy)]
pub(super) struct TermScorer {
    /// In units.
    weight: f32,
    /// The units of every document with the term.
    base_units: u32,
    impacts: ImpactFunction,
}

impl TermScorer {
    /// Returns at least one unit, so that every document with a term has a positive score.
    #[inline]
    pub fn convert_impact(self, impact: f32) -> u32 {
        (self.weight * impact) as u32 + self.base_units
    }

    #[inline]
    pub fn compute_units(self, frequency: u32, length: u16) -> u32 {
        self.convert_impact(self.impacts.compute(frequency, length))
    }
}

struct QueryTerm {
    hash: u64,
    match_count: usize,
    weight: f32,
    is_rare_code: bool,
    /// The bonuses of the codes whose rarest pair this is.
    bonus_units: u32,
}

/// The rarest pair of a code carries its bonus. A document that lacks another pair loses it again.
struct CodeBonus {
    /// Indexes of terms, the rarest first.
    pairs: Vec<usize>,
    units: u32,
}

/// A query with the statistics of its terms.
pub struct Bm25Query<'a> {
    reader: &'a TextReader,
    terms: Vec<QueryTerm>,
    posting_count: usize,
    /// The indexes of the documents in the tail that have a term.
    tail_matches: Vec<usize>,
    impacts: ImpactFunction,
    /// The score of one unit, which is a power of two.
    unit_score: f32,
    /// Of the codes with several pairs.
    code_bonuses: Vec<CodeBonus>,
}

impl<'a> Bm25Query<'a> {
    /// Looks `terms` up.
    pub fn new(reader: &'a TextReader, terms: &TermSet) -> Self {
        Self::with_code_boost(reader, terms, 1.0)
    }

    /// Looks `terms` up for a [hybrid](crate::hybrid) search, in which rare codes weigh more.
    pub fn with_boosted_codes(reader: &'a TextReader, terms: &TermSet) -> Self {
        Self::with_code_boost(reader, terms, RARE_CODE_BOOST)
    }

    fn with_code_boost(reader: &'a TextReader, terms: &TermSet, code_boost: f32) -> Self {
        let mut query_terms = Vec::from_iter(terms.iter().map(|text| QueryTerm {
            hash: hash_term(reader.hash_seed, text),
            match_count: 0,
            weight: 0.0,
            is_rare_code: false,
            bonus_units: 0,
        }));
        let (mut totals, mut posting_count, mut tail_matches) = (Totals::default(), 0, Vec::new());
        for (segment_index, segment) in reader.segments.iter().enumerate() {
            let subset = reader.subsets.get(segment_index);
            totals.add(subset.map_or(segment.totals, DocumentSubset::get_totals));
            for term in &mut query_terms {
                if let Some(list) = segment.find_list(term.hash) {
                    let length = list.postings.len();
                    term.match_count += subset.map_or(length, |subset| subset.count_matches(list));
                    posting_count += reader.estimate_list_length(segment_index, list.postings);
                }
            }
        }
        for (index, (_, document)) in reader.tail.iter().enumerate() {
            totals.add(Totals::from_lengths([document.length]));
            for term in &mut query_terms {
                if document.find_frequency(term.hash).is_some() {
                    term.match_count += 1;
                    tail_matches.push(index);
                }
            }
        }
        tail_matches.dedup();
        let document_count = totals.nonempty_count;
        for (term, text) in query_terms.iter_mut().zip(terms.iter()) {
            let ratio = (document_count as f64 + 1.0) / (term.match_count as f64 + 0.5);
            term.weight = (K1 + 1.0) * ratio.ln() as f32;
            term.is_rare_code = is_rare_code(text, term.match_count, document_count);
            if term.is_rare_code {
                term.weight *= code_boost;
            }
        }
        let bonuses = Vec::from_iter(terms.get_codes().iter().map(|code| {
            let indexes = code.words.iter().chain(&code.pairs);
            indexes.map(|&index| query_terms[index].weight).sum::<f32>()
        }));
        let weights = query_terms.iter().map(|term| &term.weight);
        // Every score is below 2^24 units, so float32 represents it exactly.
        let unit_score = (weights.chain(&bonuses).sum::<f32>().log2().ceil() - 23.0).exp2();
        let mut code_bonuses = Vec::new();
        for (code, bonus) in terms.get_codes().iter().zip(bonuses) {
            let (mut pairs, units) = (code.pairs.clone(), (bonus / unit_score) as u32);
            pairs.sort_by_key(|&index| query_terms[index].match_count);
            query_terms[pairs[0]].bonus_units += units;
            code_bonuses.extend((pairs.len() > 1).then_some(CodeBonus { pairs, units }));
        }
        Self {
            reader,
            terms: query_terms,
            posting_count,
            code_bonuses,
            tail_matches,
            impacts: ImpactFunction::new(totals),
            unit_score,
        }
    }

    /// Returns whether a term is a code that few documents have.
    pub fn has_rare_code(&self) -> bool {
        self.terms.iter().any(|term| term.is_rare_code)
    }

    /// Returns whether `document` has such a term.
    pub fn is_rare_code_in(&self, document: &Document) -> bool {
        let mut codes = self.terms.iter().filter(|term| term.is_rare_code);
        codes.any(|term| document.find_frequency(term.hash).is_some())
    }

    /// Returns `score` relative to that of a document of mean length that has each term once.
    pub fn compute_coverage(&self, score: f32) -> f32 {
        let total_weight: f32 = self.terms.iter().map(|term| term.weight).sum();
        score * (K1 + 1.0) / total_weight
    }

    /// Estimates the number of postings of the terms, which bounds the cost of a search.
    pub fn count_postings(&self) -> usize {
        self.posting_count + self.tail_matches.len()
    }

    /// See [`TextReader::count_documents`].
    pub fn count_documents(&self) -> usize {
        self.reader.count_documents()
    }

    /// Returns the number of documents in the segments, if the reader is that of a
    /// [subset](TextIndex::open_subset_reader).
    pub fn count_members(&self) -> Option<usize> {
        let subsets = self.reader.subsets.iter();
        subsets
            .map(|subset| Some(subset.get_members()?.len()))
            .sum()
    }

    /// Returns the score of `document`, which need not be in the index. It is zero without a query term.
    pub fn score_document(&self, document: &Document) -> f32 {
        let units = self.terms.iter().filter_map(|term| {
            let frequency = document.find_frequency(term.hash)?;
            Some(
                self.get_scorer(term)
                    .compute_units(frequency, document.length),
            )
        });
        let has_term = |&index: &usize| document.find_frequency(self.terms[index].hash).is_some();
        let lost_units = (self.code_bonuses.iter())
            .filter(|code| has_term(&code.pairs[0]) && !code.pairs.iter().all(has_term))
            .map(|code| code.units);
        (units.sum::<u32>() - lost_units.sum::<u32>()) as f32 * self.unit_score
    }

    /// Offers `sink` every allowed document that has a query term and exceeds its threshold.
    pub fn search(&self, sink: &mut impl HitSink) {
        let mut window = WindowScores::default();
        for (index, segment) in self.reader.segments.iter().enumerate() {
            let members = (self.reader.subsets.get(index)).and_then(|subset| subset.get_members());
            let ordinals = members.map_or(
                Ordinals::Range(self.reader.get_range(index)),
                Ordinals::Members,
            );
            self.search_segment(segment, ordinals, &mut window, sink);
        }
        self.search_tail(sink);
    }

    /// Like [`search`](Self::search), but may omit the documents without one of `keys`, and takes time in
    /// proportion to their number. `index` is that of the reader.
    pub fn search_keys(&self, index: &TextIndex, keys: &[u32], sink: &mut impl HitSink) {
        let mut window = WindowScores::default();
        for (segment, ordinals) in index.locate_keys(keys) {
            self.search_segment(&segment, Ordinals::Members(&ordinals), &mut window, sink);
        }
        self.search_tail(sink);
    }

    fn search_segment(
        &self,
        segment: &Segment,
        ordinals: Ordinals<'_>,
        window: &mut WindowScores,
        sink: &mut impl HitSink,
    ) {
        let find_list = |term: &QueryTerm| segment.find_list(term.hash);
        let terms =
            (self.terms.iter()).filter_map(|term| Some((self.get_scorer(term), find_list(term)?)));
        let codes = self.code_bonuses.iter().filter_map(|code| {
            let open_cursor =
                |&index: &usize| Some(Cursor::new(find_list(&self.terms[index])?.postings));
            let (rarest_pair, other_pairs) = code.pairs.split_first()?;
            Some(CodeCursors {
                rarest_pair: open_cursor(rarest_pair)?,
                other_pairs: other_pairs.iter().map(open_cursor).collect(),
                bonus_units: code.units,
            })
        });
        let search = SegmentSearch {
            segment,
            impact_ratio: self
                .impacts
                .compute_max_ratio(segment.get_impact_function()),
            unit_score: self.unit_score,
        };
        search.run(&Vec::from_iter(terms), codes, ordinals, window, sink);
    }

    fn search_tail(&self, sink: &mut impl HitSink) {
        for &index in &self.tail_matches {
            let (key, document) = &self.reader.tail[index];
            if sink.is_allowed(*key) {
                let score = self.score_document(document);
                if score > sink.get_threshold() {
                    sink.submit_hit(*key, score);
                }
            }
        }
    }

    fn get_scorer(&self, term: &QueryTerm) -> TermScorer {
        TermScorer {
            weight: term.weight / self.unit_score,
            base_units: 1 + term.bonus_units,
            impacts: self.impacts,
        }
    }
}
