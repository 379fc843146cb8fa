//! Finds the best documents of one segment with block-max MaxScore.
//!
//! The ordinals are visited in windows. In each, the terms whose bounds together cannot exceed the
//! threshold are *optional*, and a hit must have one of the other, *essential* terms. Only their
//! postings are enumerated. The optional terms are looked up for the candidates that can still
//! exceed the threshold.

use super::Segment;
use super::bm25::{HitSink, TermScorer};
use super::postings::{Cursor, END_ORDINAL, PostingList};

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

pub(super) struct SegmentSearch<'a> {
    pub segment: &'a Segment,
    /// Converts the segment's impact bounds to the mean length of the query.
    pub impact_ratio: f32,
    pub unit_score: f32,
}

impl<'a> SegmentSearch<'a> {
    pub fn run(
        &self,
        lists: impl Iterator<Item = (TermScorer, PostingList<'a>)> + Clone,
        codes: &mut [CodeCursors<'a>],
        window: &mut WindowScores,
        sink: &mut impl HitSink,
    ) {
        let create_state = |(cursor_index, (scorer, list)): (_, (_, PostingList<'_>))| TermState {
            cursor_index,
            scorer,
            posting_count: list.len() as u32,
            segment_bound: self.compute_bound(scorer, list.max_impact),
            window_bound: 0,
        };
        let mut terms = Vec::from_iter(lists.clone().enumerate().map(create_state));
        if terms.iter().map(|term| term.segment_bound).sum::<u32>() <= self.get_threshold(sink) {
            return;
        }
        // The first terms save the most postings for their share of the threshold.
        let get_cost = |term: &TermState| term.segment_bound as f32 / term.posting_count as f32;
        terms.sort_unstable_by(|left, right| get_cost(left).total_cmp(&get_cost(right)));
        let mut cursors = Vec::from_iter(lists.map(|(_, list)| Cursor::new(list)));
        let (mut optional, mut essential) = (Vec::new(), Vec::new());
        let (mut end, mut window_length) = (0, MIN_WINDOW_LENGTH);
        loop {
            let threshold = self.get_threshold(sink);
            let (mut start, mut budget) = (END_ORDINAL, threshold);
            for term in &terms {
                match budget.checked_sub(term.segment_bound) {
                    Some(rest) => budget = rest,
                    None => start = start.min(cursors[term.cursor_index].seek(end)),
                }
            }
            if start == END_ORDINAL {
                return;
            }
            end = start + window_length;
            window_length = (2 * window_length).min(MAX_WINDOW_LENGTH as u32);

            optional.clear();
            essential.clear();
            let mut optional_bound = 0;
            for mut term in terms.iter().copied() {
                let max_impact = cursors[term.cursor_index].find_max_impact(start, end);
                if max_impact == 0.0 {
                    continue;
                }
                term.window_bound = self.compute_bound(term.scorer, max_impact);
                if optional_bound + term.window_bound <= threshold {
                    optional_bound += term.window_bound;
                    optional.push(term);
                } else {
                    essential.push(term);
                }
            }
            let min_units = threshold - optional_bound;
            self.list_candidates(&essential, &mut cursors, (start, end), min_units, window);
            let candidates = &mut window.candidates;
            candidates.retain(|&(ordinal, _)| sink.is_allowed(self.segment.keys[ordinal as usize]));
            for term in optional.iter().rev() {
                optional_bound -= term.window_bound;
                let cursor = &mut cursors[term.cursor_index];
                self.add_optional_term(term.scorer, cursor, threshold - optional_bound, candidates);
            }
            for (ordinal, mut units) in candidates.drain(..) {
                for code in &mut *codes {
                    units -= code.find_excess_units(ordinal);
                }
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

    /// Lists the documents in `start..end` whose score for `terms` exceeds `min_units`.
    fn list_candidates(
        &self,
        terms: &[TermState],
        cursors: &mut [Cursor<'_>],
        (start, end): (u32, u32),
        min_units: u32,
        WindowScores { sums, candidates }: &mut WindowScores,
    ) {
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
                for (word_index, mut bits) in (0..).zip(bitmap) {
                    while bits != 0 {
                        let offset = word_index * 64 + bits.trailing_zeros();
                        add_candidate(start + offset, std::mem::take(&mut sums[offset as usize]));
                        bits &= bits - 1;
                    }
                }
            }
        }
    }

    /// Adds a term's score to `candidates`, and keeps those that then exceed `min_units`.
    fn add_optional_term(
        &self,
        scorer: TermScorer,
        cursor: &mut Cursor<'_>,
        min_units: u32,
        candidates: &mut Vec<(u32, u32)>,
    ) {
        candidates.retain_mut(|(ordinal, units)| {
            if cursor.seek(*ordinal) == *ordinal {
                let length = self.segment.lengths[*ordinal as usize];
                *units += scorer.compute_units(cursor.get_frequency(), length);
            }
            *units > min_units
        });
    }
}
