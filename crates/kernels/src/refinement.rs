//! The second stage of a split [`CodeFormat`].
//!
//! A refinement has the sign of each of the last values of a residual, in their order. It is stored
//! apart from the blocks, with the words of one entry adjacent, so that reading it costs one line.

use std::sync::atomic::{AtomicU32, Ordering};

use crate::arch::lanes::{Lanes, vectorize};
use crate::residual::get_gaussian_quantizer;
use crate::{CodeFormat, InstructionSet, LANE_COUNT, Residual, ScoreFormula};

/// The values of a residual that one word of a refinement covers.
type WordValues = [[f32; LANE_COUNT]; 2];

#[inline(always)]
fn get_refined_values(residual: &Residual, format: CodeFormat) -> &[WordValues] {
    let values = residual.values.as_chunks().0;
    &values[values.len() - format.get_refinement_word_count()..]
}

/// Writes the refinement of `residual` to `words`.
#[inline(always)]
pub(crate) fn encode_refinement<L: Lanes>(
    residual: &Residual,
    format: CodeFormat,
    words: &mut [u32],
) {
    for (word, values) in words.iter_mut().zip(get_refined_values(residual, format)) {
        *word = 0;
        for (half, &values) in values.iter().enumerate() {
            let bits = L::splat(0.0).compare_below(L::load(values));
            *word |= u32::from(bits) << (half * LANE_COUNT);
        }
    }
}

impl Residual {
    /// Replaces `scores`, which a scan with this residual and `scan_formula` gave, by the scores of
    /// the whole codes under `formula`. The formulas may differ only in their `linear` terms.
    /// `get_entry(index)` returns the norm and the refinement of the entry with `scores[index]`.
    #[inline]
    pub fn refine<'a>(
        &self,
        format: CodeFormat,
        [scan_formula, formula]: [ScoreFormula; 2],
        scores: &mut [f32],
        get_entry: impl FnMut(usize) -> (f32, &'a [AtomicU32]),
    ) {
        vectorize!(
            InstructionSet::get_active(),
            refine_scores(self, format, [scan_formula, formula], scores, get_entry)
        );
    }
}

#[inline(always)]
fn refine_scores<'a, L: Lanes>(
    residual: &Residual,
    format: CodeFormat,
    [scan_formula, formula]: [ScoreFormula; 2],
    scores: &mut [f32],
    mut get_entry: impl FnMut(usize) -> (f32, &'a [AtomicU32]),
) {
    let values = get_refined_values(residual, format);
    let mean_product = get_gaussian_quantizer(1).1;
    // The scan scaled its sum up to all dimensions.
    let scan_weight = format.scanned_dimension as f32 / format.dimension as f32;
    let sum_factor = 0.5 * formula.dot_factor / ((format.dimension as f32).sqrt() * mean_product);
    for (index, score) in scores.iter_mut().enumerate() {
        let (norm, words) = get_entry(index);
        let mut sums = [L::splat(0.0); 2];
        for (word, values) in words.iter().zip(values) {
            let word = word.load(Ordering::Relaxed);
            for half in 0..2 {
                let signs = (word >> (half * LANE_COUNT)) as u16;
                sums[half] = sums[half].add(L::load(values[half]).apply_signs(signs));
            }
        }
        let dot_term = scan_weight * (*score - scan_formula.compute_base(norm))
            + sum_factor * norm * sums[0].add(sums[1]).reduce_sum();
        *score = formula.compute_base(norm) + dot_term;
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::{AtomicLine, Candidates, CodeWidth, EntryLayout};

    #[test]
    fn refined_scores_equal_those_of_unsplit_codes_on_every_instruction_set() {
        let (dimension, rng) = (640, &mut StdRng::seed_from_u64(1));
        let residuals: Vec<Residual> = (0..17)
            .map(|_| {
                let vector: Vec<f32> = (0..dimension)
                    .map(|_| rng.random_range(-1.0..1.0))
                    .collect();
                let mut residual = Residual::default();
                residual.set_uncentered(&vector);
                residual
            })
            .collect();
        let [mut query, rows @ ..]: [Residual; 17] = residuals.try_into().unwrap();
        let create_formula = |linear| ScoreFormula {
            constant: 50.0,
            linear,
            quadratic: 1.0,
            dot_factor: -2.0,
        };
        let mut scan = |format: CodeFormat, linear: f32| {
            let layout = EntryLayout::new(format);
            let blocks: Vec<AtomicLine> = (0..layout.get_line_count(rows.len()))
                .map(|_| AtomicLine::default())
                .collect();
            let mut entries: Vec<(f32, Vec<AtomicU32>)> = Vec::new();
            for (position, row) in rows.iter().enumerate() {
                let mut words = Vec::new();
                row.encode(format, &mut words);
                layout.write(&blocks, position, &words);
                let refinement = words.drain(1 + format.get_scanned_word_count()..);
                entries.push((
                    layout.get_norm(&blocks, position),
                    refinement.map(AtomicU32::new).collect(),
                ));
            }
            let mut candidates = Candidates::default();
            query.scan(
                format,
                create_formula(linear),
                (&blocks, &[]),
                0,
                &mut candidates,
            );
            (candidates.get_scores().to_vec(), entries)
        };
        let format = CodeFormat::split(dimension, 256);
        let (expected, _) = scan(CodeFormat::new(dimension, CodeWidth::One), -1.0);
        let (scan_scores, entries) = scan(format, -3.0);
        let standard_error = 2.0 * query.get_squared_norm() * format.get_standard_error();
        for set in InstructionSet::list_supported() {
            let mut scores = scan_scores.clone();
            let get_entry = |index: usize| (entries[index].0, &entries[index].1[..]);
            let formulas = [-3.0, -1.0].map(create_formula);
            vectorize!(
                set,
                refine_scores(&query, format, formulas, &mut scores, get_entry)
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
