//! Finds the best documents of one segment with block-max MaxScore.
//!
//! The ordinals are visited in windows. In each, the terms whose bounds together cannot exceed the
//! threshold are *optional*, and a hit must have one of the other, *essential* terms. Only their
//! postings are enumerated. The optional terms are looked up for the candidates that can still
//! exceed the threshold.
//!
//! A search can be limited to a list of *members*. Its windows are then runs of that list, and the cursors
//! skip the postings between its ordinals. A search for one tenant visits only the windows of its range.

use std::cmp::Reverse;
use std::ops::Range;

use super::Segment;
use super::bm25::{HitSink, TermScorer};
use super::dense_list::iter_bits;
use super::postings::{Cursor, END_ORDINAL};
use super::term_list::TermList;

/// Windows start this short, so that a threshold exists before many postings are scored.
const MIN_WINDOW_LENGTH: u32 = 256;
const MAX_WINDOW_LENGTH: usize = 4_096;
/// Covers the rounding errors of a bound that is converted to another mean length.
const ROUNDING_FACTOR: f32 = 1.0 + 8.0 * f32::EPSILON;

/// Buffers for the scores of one window, in units.
#[derive(Default)]
pub(super) struct WindowScores {
    /// By offset in the window. Allocated on first use, and zero between uses.
    sums: Vec<u32>,
    /// Ordinals and their scores, ascending by ordinal.
    candidates: Vec<(u32, u32)>,
    /// The input and the output of [`Cursor::find_postings`].
    ordinals: Vec<u32>,
    postings: Vec<(u32, u32)>,
    optional_terms: Vec<TermState>,
    essential_terms: Vec<TermState>,
}

impl WindowScores {
    /// Divides `terms` into optional and essential ones, and returns the sum of the former's bounds.
    fn divide_terms(&mut self, terms: impl Iterator<Item = TermState>, threshold: u32) -> u32 {
        self.optional_terms.clear();
        self.essential_terms.clear();
        let mut optional_bound = 0;
        for term in terms {
            if optional_bound + term.window_bound <= threshold {
                optional_bound += term.window_bound;
                self.optional_terms.push(term);
            } else {
                self.essential_terms.push(term);
            }
        }
        optional_bound
    }
}

#[derive(Clone, Copy)]
struct TermState {
    cursor_index: usize,
    scorer: TermScorer,
    posting_count: u32,
    /// Upper bounds of the term's score, in units.
    segment_bound: u32,
    window_bound: u32,
}

/// The postings of a code with several pairs, of which the rarest carries the bonus of the whole code.
pub(super) struct CodeCursors<'a> {
    pub rarest_pair: Cursor<'a>,
    /// Absent if the segment lacks one of them.
    pub other_pairs: Option<Vec<Cursor<'a>>>,
    pub bonus_units: u32,
}

impl CodeCursors<'_> {
    /// Returns the bonus if the document has the rarest pair without the whole code, and otherwise 0.
    fn find_excess_units(&mut self, ordinal: u32) -> u32 {
        let has_pair = |cursor: &mut Cursor<'_>| cursor.seek(ordinal) == ordinal;
        let is_partial = has_pair(&mut self.rarest_pair)
            && !(self.other_pairs.as_mut()).is_some_and(|pairs| pairs.iter_mut().all(has_pair));
        if is_partial { self.bonus_units } else { 0 }
    }
}

/// The documents of a segment that a search visits.
pub(super) enum Ordinals<'a> {
    Range(Range<u32>),
    /// Ascending.
    Members(&'a [u32]),
}

impl Ordinals<'_> {
    /// Returns the number of ordinals from the first to the last.
    fn get_span_length(&self) -> usize {
        match self {
            Self::Range(range) => range.len(),
            Self::Members([first, .., last]) => (last - first) as usize + 1,
            Self::Members(members) => members.len(),
        }
    }
}

pub(super) struct SegmentSearch<'a> {
    pub segment: &'a Segment,
    /// Converts the segment's impact bounds to the mean length of the query.
    pub impact_ratio: f32,
    pub unit_score: f32,
}

impl<'a> SegmentSearch<'a> {
    pub fn run(
        &self,
        lists: &[(TermScorer, TermList<'a>)],
        codes: impl Iterator<Item = CodeCursors<'a>>,
        mut remaining: Ordinals<'_>,
        window: &mut WindowScores,
        sink: &mut impl HitSink,
    ) {
        let mut terms = Vec::from_iter(lists.iter().enumerate().map(|(index, &(scorer, list))| {
            let segment_bound = self.compute_bound(scorer, list.postings.max_impact);
            TermState {
                cursor_index: index,
                scorer,
                posting_count: list.postings.len() as u32,
                segment_bound,
                window_bound: segment_bound,
            }
        }));
        if terms.iter().map(|term| term.segment_bound).sum::<u32>() <= self.get_threshold(sink) {
            return;
        }
        // The first terms save the most postings for their share of the threshold.
        let get_cost = |term: &TermState| term.segment_bound as f32 / term.posting_count as f32;
        terms.sort_unstable_by(|left, right| get_cost(left).total_cmp(&get_cost(right)));
        let span_length = remaining.get_span_length();
        let mut cursors = Vec::from_iter(lists.iter().map(|(_, list)| {
            Cursor::new(list.postings).with_dense_list(list.load_dense_list_for(span_length))
        }));
        let mut codes = Vec::from_iter(codes);
        let mut window_length = MIN_WINDOW_LENGTH;
        loop {
            let threshold = self.get_threshold(sink);
            let optional_bound;
            match &mut remaining {
                Ordinals::Members(members) => {
                    optional_bound = window.divide_terms(terms.iter().copied(), threshold);
                    if members.is_empty() || window.essential_terms.is_empty() {
                        return;
                    }
                    let ordinals;
                    (ordinals, *members) =
                        members.split_at(members.len().min(window_length as usize));
                    self.list_member_candidates(
                        &mut cursors,
                        ordinals,
                        threshold - optional_bound,
                        window,
                    );
                }
                Ordinals::Range(Range { start, end }) if start == end => return,
                Ordinals::Range(range) => {
                    let (mut start, mut budget) = (END_ORDINAL, threshold);
                    for term in &terms {
                        match budget.checked_sub(term.segment_bound) {
                            Some(rest) => budget = rest,
                            None => start = start.min(cursors[term.cursor_index].seek(range.start)),
                        }
                    }
                    if start >= range.end {
                        return;
                    }
                    let end = range.end.min(start + window_length);
                    range.start = end;
                    let window_terms = terms.iter().filter_map(|&term| {
                        let max_impact = cursors[term.cursor_index].find_max_impact(start, end);
                        let window_bound = self.compute_bound(term.scorer, max_impact);
                        (max_impact > 0.0).then_some(TermState {
                            window_bound,
                            ..term
                        })
                    });
                    optional_bound = window.divide_terms(window_terms, threshold);
                    self.list_candidates(
                        &mut cursors,
                        (start, end),
                        threshold - optional_bound,
                        window,
                    );
                }
            }
            window_length = (2 * window_length).min(MAX_WINDOW_LENGTH as u32);

            (window.candidates)
                .retain(|&(ordinal, _)| sink.is_allowed(self.segment.keys[ordinal as usize]));
            self.add_optional_terms(&mut cursors, threshold, optional_bound, window);
            let candidates = &mut window.candidates;
            for code in &mut codes {
                for (ordinal, units) in &mut *candidates {
                    *units -= code.find_excess_units(*ordinal);
                }
            }
            // The sink need not test the rows that the better ones displace.
            candidates.sort_unstable_by_key(|&(_, units)| Reverse(units));
            for (ordinal, units) in candidates.drain(..) {
                if let Some(key) = self.segment.get_live_key(ordinal) {
                    sink.submit_hit(key, units as f32 * self.unit_score);
                }
            }
        }
    }

    fn get_threshold(&self, sink: &mut impl HitSink) -> u32 {
        (sink.get_threshold() / self.unit_score) as u32
    }

    #[inline]
    fn compute_bound(&self, scorer: TermScorer, max_impact: f32) -> u32 {
        scorer.convert_impact((max_impact * self.impact_ratio * ROUNDING_FACTOR).min(1.0))
    }

    /// Lists the documents in `start..end` whose score for the essential terms exceeds `min_units`.
    fn list_candidates(
        &self,
        cursors: &mut [Cursor<'_>],
        (start, end): (u32, u32),
        min_units: u32,
        window: &mut WindowScores,
    ) {
        let (terms, sums, candidates) = (
            &window.essential_terms[..],
            &mut window.sums,
            &mut window.candidates,
        );
        let lengths = &self.segment.lengths[..];
        let mut add_candidate = |ordinal, units| {
            if units > min_units {
                candidates.push((ordinal, units));
            }
        };
        match terms {
            [] => {}
            [term] => {
                let is_needed =
                    |max_impact| self.compute_bound(term.scorer, max_impact) > min_units;
                cursors[term.cursor_index].visit_blocks(
                    start,
                    end,
                    is_needed,
                    |ordinal, frequency| {
                        let length = lengths[ordinal as usize];
                        add_candidate(ordinal, term.scorer.compute_units(frequency, length));
                    },
                );
            }
            _ => {
                sums.resize(MAX_WINDOW_LENGTH, 0);
                let mut bitmap = [0_u64; MAX_WINDOW_LENGTH / 64];
                for term in terms {
                    cursors[term.cursor_index].visit_range(start, end, |ordinal, frequency| {
                        let (offset, length) =
                            ((ordinal - start) as usize, lengths[ordinal as usize]);
                        sums[offset] += term.scorer.compute_units(frequency, length);
                        bitmap[offset / 64] |= 1 << (offset % 64);
                    });
                }
                for (word_index, bits) in (0..).zip(bitmap) {
                    for offset in iter_bits(word_index * 64, bits) {
                        add_candidate(start + offset, std::mem::take(&mut sums[offset as usize]));
                    }
                }
            }
        }
    }

    /// Lists the `members` whose score for the essential terms exceeds `min_units`.
    fn list_member_candidates(
        &self,
        cursors: &mut [Cursor<'_>],
        members: &[u32],
        min_units: u32,
        window: &mut WindowScores,
    ) {
        let sums = &mut window.sums;
        sums.resize(MAX_WINDOW_LENGTH, 0);
        for term in &window.essential_terms {
            cursors[term.cursor_index].find_postings(members, &mut window.postings);
            for &(index, frequency) in &window.postings {
                let length = self.segment.lengths[members[index as usize] as usize];
                sums[index as usize] += term.scorer.compute_units(frequency, length);
            }
        }
        let scores = (members.iter().copied()).zip(sums.iter_mut().map(std::mem::take));
        window
            .candidates
            .extend(scores.filter(|&(_, units)| units > min_units));
    }

    /// Adds the scores of the optional terms, whose bounds sum to `optional_bound`, and keeps the candidates
    /// that exceed `threshold`.
    fn add_optional_terms(
        &self,
        cursors: &mut [Cursor<'_>],
        threshold: u32,
        mut optional_bound: u32,
        window: &mut WindowScores,
    ) {
        let (candidates, ordinals) = (&mut window.candidates, &mut window.ordinals);
        for term in window.optional_terms.iter().rev() {
            if candidates.is_empty() {
                return;
            }
            ordinals.clear();
            ordinals.extend(candidates.iter().map(|&(ordinal, _)| ordinal));
            cursors[term.cursor_index].find_postings(ordinals, &mut window.postings);
            for &(index, frequency) in &window.postings {
                let (ordinal, units) = &mut candidates[index as usize];
                *units += term
                    .scorer
                    .compute_units(frequency, self.segment.lengths[*ordinal as usize]);
            }
            optional_bound -= term.window_bound;
            let mut count = 0;
            for index in 0..candidates.len() {
                let candidate = candidates[index];
                candidates[count] = candidate;
                count += usize::from(candidate.1 > threshold - optional_bound);
            }
            candidates.truncate(count);
        }
    }
}
