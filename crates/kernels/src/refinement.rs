//! The second stage of a split [`CodeFormat`].
//!
//! A refinement has the signs that a scan does not read, after one word with their weighted dot product
//! with the centroid. The low half of that word can hold the vector's last value instead. A refinement
//! is stored apart from the blocks, with the words of one entry adjacent.

use std::sync::atomic::{AtomicU32, Ordering};

use crate::arch::lanes::{Lanes, vectorize};
use crate::code_format::{FIRST_PLANE_WEIGHT, get_gaussian_quantizer};
use crate::residual::set_residual;
use crate::{
    Centroid, CodeFormat, InstructionSet, LANE_COUNT, ListQuery, Residual, ScannedList,
    ScoreFormula,
};

/// Returns the last value of the vector of `refinement`, in bfloat16. Its format must store that.
#[inline]
pub fn get_last_value(refinement: &[AtomicU32]) -> f32 {
    f32::from_bits(refinement[0].load(Ordering::Relaxed) << 16)
}

/// Writes the refinement of `residual` to `words`, which are none unless the format is split.
#[inline(always)]
pub(crate) fn encode_refinement<L: Lanes>(
    format: CodeFormat,
    (residual, last_value): (&Residual, f32),
    centroid: Centroid,
    words: &mut [u32],
) {
    let [projection, words @ ..] = words else {
        return;
    };
    let pairs = residual.values.as_chunks::<2>().0;
    let deviation = (residual.get_squared_norm() / format.dimension as f32).sqrt();
    let (first_word, zero) = (format.get_scanned_word_count(), L::splat(0.0));
    let mut sums = zero;
    words.fill(0);
    for (index, pair) in pairs.iter().enumerate() {
        for (half, &values) in pair.iter().enumerate() {
            let (mut remainders, mut weight, mut levels) = (L::load(values), 1.0, zero);
            let mut word_index = index;
            while word_index < first_word + words.len() {
                let signs = zero.compare_below(remainders);
                let steps = L::splat(weight).apply_signs(signs);
                remainders = steps.mul_add(L::splat(-FIRST_PLANE_WEIGHT * deviation), remainders);
                if let Some(position) = word_index.checked_sub(first_word) {
                    words[position] |= u32::from(signs) << (half * LANE_COUNT);
                    levels = levels.add(steps);
                }
                (word_index, weight) = (word_index + pairs.len(), 0.5 * weight);
            }
            sums = levels.mul_add(centroid.load_lanes(2 * index + half), sums);
        }
    }
    *projection = sums.reduce_sum().to_bits();
    if format.stores_last_value {
        *projection = *projection & 0xffff_0000 | last_value.to_bits().saturating_add(0x8000) >> 16;
    }
}

impl ListQuery {
    /// Replaces `scores`, which a scan of `lists` gave, by the scores of the whole codes, with
    /// `linear_terms` in the lists' formulas. `get_entry(index)` returns the index in `lists`, the
    /// norm and the refinement of the entry with `scores[index]`.
    #[inline]
    pub fn refine<'a>(
        &mut self,
        format: CodeFormat,
        lists: &[ScannedList],
        linear_terms: &[f32],
        scores: &mut [f32],
        get_entry: impl FnMut(usize) -> (usize, f32, &'a [AtomicU32]),
    ) {
        vectorize!(
            InstructionSet::get_active(),
            refine_scores(self, format, lists, linear_terms, scores, get_entry)
        );
    }
}

#[inline(always)]
pub(crate) fn refine_scores<'a, L: Lanes>(
    query: &mut ListQuery,
    format: CodeFormat,
    lists: &[ScannedList],
    linear_terms: &[f32],
    scores: &mut [f32],
    mut get_entry: impl FnMut(usize) -> (usize, f32, &'a [AtomicU32]),
) {
    let mut centered_rank = None;
    // The scan scaled its sum up to an unbiased estimate for all dimensions.
    let scan_weight = 2.0
        * get_gaussian_quantizer(1).1
        * format.sign_weight.to_f32()
        * format.scanned_dimension as f32
        / format.dimension as f32;
    let sum_factor = format.sign_weight.to_f32() / (format.dimension as f32).sqrt();
    for (index, score) in scores.iter_mut().enumerate() {
        let (rank, norm, words) = get_entry(index);
        let list = &lists[rank];
        let (residual, projection_weight) = match list.centroid {
            None => (&query.uncentered, query.projection_weight),
            Some(centroid) => {
                if centered_rank.replace(rank) != Some(rank) {
                    set_residual::<L>(&mut query.centered, query.uncentered.get_values(), centroid);
                }
                (&query.centered, 0.0)
            }
        };
        let pairs = residual.values.as_chunks::<2>().0;
        let formula = ScoreFormula {
            linear: linear_terms[rank],
            ..list.formula
        };
        let projection = f32::from_bits(words[0].load(Ordering::Relaxed));
        let (mut words, mut plane_pairs) = (&words[1..], &pairs[format.get_scanned_word_count()..]);
        let (mut totals, mut weight) = (L::splat(0.0), 1.0);
        while !words.is_empty() {
            let mut sums = [L::splat(0.0); 2];
            for (word, values) in words.iter().zip(plane_pairs) {
                let word = word.load(Ordering::Relaxed);
                for half in 0..2 {
                    let signs = (word >> (half * LANE_COUNT)) as u16;
                    sums[half] = sums[half].add(L::load(values[half]).apply_signs(signs));
                }
            }
            totals = sums[0].add(sums[1]).mul_add(L::splat(weight), totals);
            words = &words[plane_pairs.len().min(words.len())..];
            (plane_pairs, weight) = (pairs, 0.5 * weight);
        }
        let sum = totals.reduce_sum() - projection_weight * projection;
        let dot_term = scan_weight * (*score - list.formula.compute_base(norm))
            + formula.dot_factor * sum_factor * norm * sum;
        *score = formula.compute_base(norm) + dot_term;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::list_scan::tests::encode_rows;
    use crate::{Candidates, CodeWidth};

    #[test]
    fn refined_scores_equal_those_of_unsplit_codes_on_every_instruction_set() {
        let (dimension, rng) = (640, &mut StdRng::seed_from_u64(1));
        let [offset, vector, rows @ ..] = [(); 2 + LANE_COUNT]
            .map(|()| Vec::from_iter((0..dimension).map(|_| rng.random_range(-1.0..1.0f32))));
        let lines = bytemuck::zeroed_vec(Centroid::get_line_count(dimension));
        let centroid = Centroid::write(
            &Vec::from_iter(offset.iter().map(|value| 0.5 * value)),
            &lines,
        );
        let format = CodeFormat::split(dimension, 256, dimension);
        let standard_error =
            2.0 * centroid.compute_squared_l2(&vector) * format.get_standard_error();
        let query = &mut ListQuery::default();
        query.set(&vector, true);
        let formats = [
            (CodeFormat::new(dimension, CodeWidth::One), -1.0),
            (format, -3.0),
        ];
        let encoded = formats
            .map(|(format, _)| encode_rows(InstructionSet::get_active(), format, &rows, centroid));
        for centroid in [None, Some(centroid)] {
            let [(_, expected), (list, scan_scores)] = [0, 1].map(|index| {
                let (format, linear) = formats[index];
                let list = ScannedList {
                    blocks: &encoded[index].0,
                    first_item: 0,
                    formula: ScoreFormula {
                        constant: 50.0,
                        linear,
                        quadratic: 1.0,
                        dot_factor: -2.0,
                    },
                    centroid,
                };
                let mut candidates = Candidates::default();
                query.scan(format, &[list], LANE_COUNT, &mut candidates);
                assert!(
                    candidates
                        .get_items()
                        .iter()
                        .copied()
                        .eq(0..LANE_COUNT as u32)
                );
                (list, candidates.get_scores().to_vec())
            });
            for set in InstructionSet::list_supported() {
                let (mut scores, entries) = (scan_scores.clone(), &encoded[1].1);
                let get_entry = |index: usize| (0, entries[index].0, &entries[index].1[..]);
                vectorize!(
                    set,
                    refine_scores(query, format, &[list], &[-1.0], &mut scores, get_entry)
                );
                // Only scans round the query.
                let is_close = |(a, b): (&f32, &f32)| (a - b).abs() < 0.2 * standard_error;
                assert!(
                    scores.iter().zip(&expected).all(is_close),
                    "{set:?}: {scores:?}, expected {expected:?}"
                );
            }
        }
    }
}
