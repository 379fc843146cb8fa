//! The rules by which a text ranking and a vector ranking become one.
//!
//! Each ranking contributes its best rows, with their scores scaled to at most 1. A row's fused score
//! is the weighted sum, in which a ranking that lacks it counts as 0. Embeddings hardly represent
//! codes such as order numbers, so a rare code in the best text hit shifts the weight to the text.
//! `journal/decisions/text/hybrid-ranking.md` has the measurements behind the constants.

use crate::term_set::has_code_character;

/// Multiplies the BM25 weight of a rare code, so that the other words of a sentence do not outweigh it.
pub(crate) const RARE_CODE_BOOST: f32 = 4.0;
/// A shorter term with a digit is more likely a quantity than a code.
const MIN_CODE_BYTES: usize = 4;
/// A code is rare in up to this many documents, or in one of [`RARE_CODE_DIVISOR`].
const MAX_RARE_CODE_MATCHES: usize = 20;
const RARE_CODE_DIVISOR: usize = 10_000;
const MIN_FUSED_HITS: usize = 40;
/// The scaled score of the last row of a ranking, which must beat the rows that the ranking lacks.
pub const MIN_SCALED_SCORE: f64 = 0.01;

/// Returns whether `term`, which `match_count` of `document_count` documents have, identifies a few of them.
pub(crate) fn is_rare_code(term: &str, match_count: usize, document_count: usize) -> bool {
    let max_match_count = MAX_RARE_CODE_MATCHES.max(document_count / RARE_CODE_DIVISOR);
    term.len() >= MIN_CODE_BYTES
        && has_code_character(term)
        && (1..=max_match_count).contains(&match_count)
}

/// Returns the text's share of the fused score, for a search that sets no `weight`. Both parameters
/// describe the best text hit. `coverage` is its score relative to that of a row with every query term.
/// It is low if rows have only the common words of the query, and the scaling of scores would hide that.
pub fn get_default_weight(has_rare_code: bool, coverage: f32) -> f32 {
    if has_rare_code {
        0.7
    } else {
        coverage.min(0.5)
    }
}

/// Returns how many rows each ranking contributes to a search for `k` hits.
pub fn count_fused_hits(k: usize) -> usize {
    (2 * k).clamp(MIN_FUSED_HITS, tidegate_core::limits::MAX_K)
}

/// Scales `score` linearly, so that `best` becomes 1 and `worst` slightly more than 0.
pub fn scale_score(score: f32, best: f32, worst: f32) -> f64 {
    let [score, best, worst] = [score, best, worst].map(f64::from);
    if best == worst {
        return 1.0;
    }
    1.0 - (1.0 - MIN_SCALED_SCORE) * (best - score) / (best - worst)
}
