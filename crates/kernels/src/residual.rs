//! Residual codes of 1, 2 or 4 bits a dimension, scanned in blocks of 16 entries.
//!
//! An *entry* encodes the residual `r = vector - centroid` as its norm and a code for each dimension.
//! Levels are spaced for Gaussian values of that norm, and scaled so that estimated dot products are
//! unbiased. [`EntryLayout`](crate::EntryLayout) arranges entries for scanning.
//!
//! Vectors must be rotated and padded by a [`Rotation`](crate::Rotation). Estimates can differ
//! slightly between instruction sets.

use std::array::from_fn;

use tidegate_core::limits::MAX_DIMENSION;

use crate::arch::lanes::{CodeSums, Lanes, QueryBuffer, vectorize};
use crate::code_format::get_gaussian_quantizer;
use crate::int8::ROUNDING_OFFSET;
use crate::{AtomicLine, Candidates, Centroid, CodeFormat, CodeWidth, InstructionSet, LANE_COUNT};

/// Calls `vectorize!` with the bit count of `$width` as a constant.
macro_rules! vectorize_for_width {
    ($set:expr, $width:expr, $function:ident($($argument:expr),*)) => {
        match $width {
            CodeWidth::One => vectorize!($set, $function::<1>($($argument),*)),
            CodeWidth::Two => vectorize!($set, $function::<2>($($argument),*)),
            CodeWidth::Four => vectorize!($set, $function::<4>($($argument),*)),
        }
    };
}

pub(crate) use vectorize_for_width;

/// The coefficients of a scan's score: `constant + norm * (linear + quadratic * norm) +
/// dot_factor * dot`, where `norm` is an entry's residual norm and `dot` is the estimated dot
/// product of its residual with the scanning [`Residual`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ScoreFormula {
    /// Added to every score.
    pub constant: f32,
    /// Multiplies the norm.
    pub linear: f32,
    /// Multiplies the squared norm.
    pub quadratic: f32,
    /// Multiplies the dot product.
    pub dot_factor: f32,
}

impl ScoreFormula {
    /// Returns the score of an entry without its dot product.
    #[inline(always)]
    pub(crate) fn compute_base(self, norm: f32) -> f32 {
        self.constant + norm * (self.linear + self.quadratic * norm)
    }
}

/// A vector minus a centroid, ready to be encoded or to scan blocks. Reuse it to avoid allocation.
#[derive(Debug, Default)]
pub struct Residual {
    pub(crate) values: Vec<[f32; LANE_COUNT]>,
    squared_norm: f32,
    /// The first `quantized_dimension` of `values / step`, rounded. A scan computes them on demand.
    integers: Vec<[i8; LANE_COUNT]>,
    quantized_dimension: usize,
    query_buffer: QueryBuffer,
    step: f32,
    sum: f32,
}

/// A quantized [`Residual`], in the form that the sums `S` take.
pub(crate) struct PreparedResidual<'a, S: CodeSums> {
    pub values: &'a [f32],
    pub groups: &'a [S::Query],
    /// The value of the integer 1.
    pub step: f32,
    /// The sum of the scanned values.
    pub sum: f32,
}

impl Residual {
    /// Quantizes the values that a scan in `format` reads, unless that has been done.
    #[inline(always)]
    pub(crate) fn prepare_scan<L: Lanes, S: CodeSums>(
        &mut self,
        format: CodeFormat,
    ) -> PreparedResidual<'_, S> {
        if self.quantized_dimension != format.scanned_dimension {
            quantize_residual::<L>(self, format.scanned_dimension);
        }
        let integers = &self.integers[..format.scanned_dimension / LANE_COUNT];
        PreparedResidual {
            values: self.values.as_flattened(),
            groups: S::prepare_query(bytemuck::cast_slice(integers), &mut self.query_buffer),
            step: self.step,
            sum: self.sum,
        }
    }

    /// Sets the residual to `vector - centroid`.
    #[inline]
    pub fn set(&mut self, vector: &[f32], centroid: Centroid) {
        vectorize!(
            InstructionSet::get_active(),
            set_residual(self, vector, centroid)
        );
    }

    /// Sets the residual to `vector` itself.
    pub fn set_uncentered(&mut self, vector: &[f32]) {
        static ZERO_LINES: [AtomicLine; MAX_DIMENSION / LANE_COUNT] = bytemuck::zeroed();
        let lines = &ZERO_LINES[..Centroid::get_line_count(vector.len())];
        self.set(vector, Centroid::from_lines(lines));
    }

    /// Returns the squared distance between the vector and the centroid.
    #[inline]
    pub fn get_squared_norm(&self) -> f32 {
        self.squared_norm
    }

    /// Returns the vector minus the centroid.
    #[inline]
    pub fn get_values(&self) -> &[f32] {
        self.values.as_flattened()
    }

    /// Appends this residual's entry to `words`: the bits of its norm, then the scanned codes.
    pub fn encode(&self, format: CodeFormat, words: &mut Vec<u32>) {
        vectorize_for_width!(
            InstructionSet::get_active(),
            format.width,
            encode_entry(self, format, words)
        );
    }

    /// Scores the entries in `blocks` and adds those below the limit of `candidates`, numbered from
    /// `first_item`. Meanwhile it prefetches `upcoming`.
    #[inline]
    pub fn scan(
        &mut self,
        format: CodeFormat,
        formula: ScoreFormula,
        (blocks, upcoming): (&[AtomicLine], &[AtomicLine]),
        first_item: u32,
        candidates: &mut Candidates,
    ) {
        let set = InstructionSet::get_active();
        vectorize_for_width!(
            set,
            format.width,
            scan_blocks(
                self,
                format,
                formula,
                (blocks, upcoming),
                first_item,
                candidates
            )
        );
    }
}

#[inline(always)]
pub(crate) fn set_residual<L: Lanes>(residual: &mut Residual, vector: &[f32], centroid: Centroid) {
    let inputs = vector.as_chunks::<LANE_COUNT>().0;
    if residual.values.len() != inputs.len() {
        residual.values.resize(inputs.len(), [0.0; LANE_COUNT]);
        residual.integers.resize(inputs.len(), [0; LANE_COUNT]);
    }
    let mut squares = L::splat(0.0);
    let pairs = inputs
        .as_chunks::<2>()
        .0
        .iter()
        .zip(residual.values.as_chunks_mut::<2>().0);
    for (index, (inputs, outputs)) in pairs.enumerate() {
        let low = L::load(inputs[0]).sub(centroid.load_lanes(2 * index));
        let high = L::load(inputs[1]).sub(centroid.load_lanes(2 * index + 1));
        *outputs = [low.to_array(), high.to_array()];
        squares = squares.add(low.mul_add(low, high.mul(high)));
    }
    residual.squared_norm = squares.reduce_sum();
    residual.quantized_dimension = 0;
}

/// Rounds the first `dimension` values of `residual` to bytes.
#[inline(always)]
fn quantize_residual<L: Lanes>(residual: &mut Residual, dimension: usize) {
    let values = &residual.values[..dimension / LANE_COUNT];
    let zero = L::splat(0.0);
    let (mut sums, mut magnitudes) = (zero, zero);
    for &[low, high] in values.as_chunks().0 {
        let (low, high) = (L::load(low), L::load(high));
        sums = sums.add(low.add(high));
        magnitudes = magnitudes.max(low.max(high).max(zero.sub(low.min(high))));
    }
    let magnitude = magnitudes.reduce(L::max).max(1e-30);
    let inverse_step = L::splat(127.0 / magnitude);
    for (integers, &values) in residual.integers.iter_mut().zip(values) {
        *integers = L::load(values).mul(inverse_step).round_to_i8();
    }
    residual.step = magnitude * (1.0 / 127.0);
    residual.sum = sums.reduce_sum();
    residual.quantized_dimension = dimension;
}

/// Returns the code that stands for zero. Codes are unsigned, and levels are symmetric around it.
pub(crate) const fn get_code_offset(bits: usize) -> f32 {
    ((1 << bits) - 1) as f32 / 2.0
}

/// Converts the values of one residual to their codes.
#[derive(Clone, Copy)]
pub(crate) struct CodeLevels<L> {
    inverse_step: L,
    offset: L,
}

impl<L: Lanes> CodeLevels<L> {
    #[inline(always)]
    pub fn new<const BITS: usize>(residual: &Residual, format: CodeFormat) -> Self {
        let step = get_gaussian_quantizer(BITS).0 * residual.squared_norm.sqrt().max(1e-30);
        Self {
            inverse_step: L::splat((format.dimension as f32).sqrt() / step),
            offset: L::splat(get_code_offset(BITS)),
        }
    }

    /// Returns the codes before rounding.
    #[inline(always)]
    fn compute_levels(self, values: [f32; LANE_COUNT]) -> L {
        let levels = L::load(values).mul_add(self.inverse_step, self.offset);
        levels.max(L::splat(0.0)).min(self.offset.add(self.offset))
    }

    /// Returns the codes minus the code that stands for zero.
    #[inline(always)]
    pub fn compute_signed_codes(self, values: [f32; LANE_COUNT]) -> L {
        let rounding_offset = L::splat(ROUNDING_OFFSET);
        self.compute_levels(values)
            .add(rounding_offset)
            .sub(rounding_offset)
            .sub(self.offset)
    }
}

#[inline(always)]
pub(crate) fn encode_entry<L: Lanes, const BITS: usize>(
    residual: &Residual,
    format: CodeFormat,
    words: &mut Vec<u32>,
) {
    let norm = residual.squared_norm.sqrt();
    let levels = CodeLevels::<L>::new::<BITS>(residual, format);
    let start = words.len();
    words.resize(start + format.get_word_count(), 0);
    let code_words = &mut words[start + 1..][..format.get_scanned_word_count()];
    let pairs = residual.values.as_chunks::<2>().0;
    for (pair, code_words) in pairs.iter().zip(code_words.as_chunks_mut::<BITS>().0) {
        let mut codes = [[0; LANE_COUNT]; 2];
        for (codes, &values) in codes.iter_mut().zip(pair) {
            *codes = levels.compute_levels(values).round_to_i8();
        }
        let fields: [u32; 8] = bytemuck::cast(codes);
        for (word, fields) in code_words.iter_mut().zip(fields.chunks_exact(8 / BITS)) {
            *word = (0..8 / BITS).fold(0, |word, field| word | fields[field] << (field * BITS));
        }
    }
    words[start] = norm.to_bits();
}

/// Prefetches the first `COUNT` of `lines` and drops them, if there are that many.
#[inline(always)]
fn prefetch_next<const COUNT: usize>(lines: &mut &[AtomicLine]) {
    if let Some((first_lines, remainder)) = lines.split_first_chunk::<COUNT>() {
        first_lines.iter().for_each(AtomicLine::prefetch);
        *lines = remainder;
    }
}

#[inline(always)]
fn scan_blocks<L: Lanes, const BITS: usize>(
    residual: &mut Residual,
    format: CodeFormat,
    formula: ScoreFormula,
    lines: (&[AtomicLine], &[AtomicLine]),
    first_item: u32,
    candidates: &mut Candidates,
) {
    match BITS {
        1 => scan_with_sums::<L, L::SignSums, BITS>(
            residual, format, formula, lines, first_item, candidates,
        ),
        2 => scan_with_sums::<L, L::PairSums, BITS>(
            residual, format, formula, lines, first_item, candidates,
        ),
        _ => scan_with_sums::<L, L::Sums, BITS>(
            residual, format, formula, lines, first_item, candidates,
        ),
    }
}

#[inline(always)]
fn scan_with_sums<L: Lanes, S: CodeSums, const BITS: usize>(
    residual: &mut Residual,
    format: CodeFormat,
    formula: ScoreFormula,
    (mut lines, mut upcoming): (&[AtomicLine], &[AtomicLine]),
    first_item: u32,
    candidates: &mut Candidates,
) {
    let residual = residual.prepare_scan::<L, S>(format);
    let query = residual.groups;
    let block_length = query.len() * BITS;
    let limit = L::splat(candidates.get_limit());
    let dot_factor = formula.dot_factor * format.get_level_scale();
    let sum_factor = L::splat(dot_factor * residual.step);
    let linear = L::splat(formula.linear - dot_factor * get_code_offset(BITS) * residual.sum);
    let mut items: [u32; LANE_COUNT] = from_fn(|lane| first_item + lane as u32);
    candidates.append(
        lines.len() * LANE_COUNT,
        #[inline(always)]
        |appender| {
            while let Some(norm_line) = lines.split_off_first() {
                prefetch_next::<1>(&mut upcoming);
                let (high_norms, low_norms) = L::split_bfloat16_pairs(norm_line);
                for norms in [low_norms, high_norms] {
                    let Some(block) = lines.split_off(..block_length) else {
                        return;
                    };
                    let mut sums = S::create_zero();
                    for (code_lines, query) in block.as_chunks::<BITS>().0.iter().zip(query) {
                        prefetch_next::<BITS>(&mut upcoming);
                        sums.add_lines(code_lines, query);
                    }
                    let slopes = norms.mul_add(L::splat(formula.quadratic), linear);
                    let slopes =
                        L::convert_i32(sums.get_totals::<BITS>()).mul_add(sum_factor, slopes);
                    appender.append_below(
                        norms.mul_add(slopes, L::splat(formula.constant)),
                        items,
                        limit,
                    );
                    items = from_fn(|lane| items[lane] + LANE_COUNT as u32);
                }
            }
        },
    );
    upcoming.iter().for_each(AtomicLine::prefetch);
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::compute_squared_l2;

    /// Returns the errors of 31 estimated squared distances, in units of the stated standard error.
    /// With `is_representable`, the query has values that lookup tables need not round.
    fn measure_errors(set: InstructionSet, format: CodeFormat, is_representable: bool) -> Vec<f32> {
        let CodeFormat {
            dimension, width, ..
        } = format;
        let mut rng = StdRng::seed_from_u64(dimension as u64);
        let mut generate_vector = || -> Vec<f32> {
            (0..dimension)
                .map(|_| 5.0 + (0..6).map(|_| rng.random_range(-1.0..1.0)).sum::<f32>())
                .collect()
        };
        let create_lines = |count| {
            (0..count)
                .map(|_| AtomicLine::default())
                .collect::<Vec<_>>()
        };
        let centroid_lines = create_lines(Centroid::get_line_count(dimension));
        let centroid = Centroid::write(&vec![5.0; dimension], &centroid_lines);
        let layout = crate::EntryLayout::new(format);
        let blocks = create_lines(layout.get_line_count(48));
        layout.clear_all(&blocks);
        let mut residual = Residual::default();
        let rows: Vec<_> = (0..32).map(|_| generate_vector()).collect();
        let mut norms = Vec::new();
        for (index, row) in rows.iter().enumerate() {
            let mut words = Vec::new();
            vectorize!(set, set_residual(&mut residual, row, centroid));
            vectorize_for_width!(set, width, encode_entry(&residual, format, &mut words));
            layout.write(&blocks, index, &words);
            norms.push(layout.get_norm(&blocks, index));
        }
        layout.clear(&blocks, 3);

        let mut query = generate_vector();
        if is_representable {
            // The integers are multiples of 24, except for the one that sets the step.
            query
                .iter_mut()
                .for_each(|value| *value = (3.0 * *value - 10.0).round().clamp(0.0, 10.0));
            query[0] = 5.0 + 127.0 / 24.0;
        }
        vectorize!(set, set_residual(&mut residual, &query, centroid));
        let constant = residual.get_squared_norm();
        let formula = ScoreFormula {
            constant,
            linear: 0.0,
            quadratic: 1.0,
            dot_factor: -2.0,
        };
        let mut candidates = Candidates::default();
        vectorize_for_width!(
            set,
            width,
            scan_blocks(
                &mut residual,
                format,
                formula,
                (&blocks, &blocks),
                100,
                &mut candidates
            )
        );
        assert!(
            candidates
                .get_items()
                .iter()
                .copied()
                .eq((100..132).filter(|&item| item != 103))
        );
        let results = candidates.get_items().iter().zip(candidates.get_scores());
        let errors = results.map(|(&item, score)| {
            let index = item as usize - 100;
            let unit = 2.0 * constant.sqrt() * norms[index] * format.get_scan_error();
            (score - compute_squared_l2(&query, &rows[index])) / unit
        });
        errors.collect()
    }

    #[test]
    fn estimates_have_the_stated_error_on_every_instruction_set() {
        for width in [CodeWidth::One, CodeWidth::Two, CodeWidth::Four] {
            for dimension in [32, 64, 96, 768] {
                let format = CodeFormat::new(dimension, width);
                let sets = InstructionSet::list_supported();
                // AVX2 rounds the query further for 1-bit codes, and AVX-512 its tables for 2-bit codes.
                let tolerance = if width == CodeWidth::One { 0.4 } else { 0.05 };
                let is_representable = width == CodeWidth::Two;
                let expected = measure_errors(sets[sets.len() - 1], format, is_representable);
                for set in sets {
                    let errors = measure_errors(set, format, false);
                    let variance = errors.iter().map(|error| error * error).sum::<f32>() / 31.0;
                    assert!(
                        (0.3..2.0).contains(&variance),
                        "{set:?}, {width:?}, {dimension}: {variance}"
                    );
                    let errors = measure_errors(set, format, is_representable);
                    let is_close = errors
                        .iter()
                        .zip(&expected)
                        .all(|(a, b)| (a - b).abs() < tolerance);
                    assert!(is_close, "{set:?}, {width:?}, {dimension}");
                }
            }
        }
    }
}
