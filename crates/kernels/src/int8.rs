//! Rows quantized to one signed byte a dimension, with a scale for each row.

use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::{Pod, Zeroable};
use tidegate_core::Metric;

use crate::arch::dispatch;
use crate::{
    AtomicLine, CACHE_LINE_BYTES, Centroid, InstructionSet, SegmentedArray, normalize,
    run_vectorized,
};

const MAX_CODE: f32 = 127.0;

/// Adding 1.5 * 2^23 leaves a small float's nearest integer in the low bits of the sum.
pub(crate) const ROUNDING_OFFSET: f32 = 12_582_912.0;

/// One cache line of codes in `-127..=127`, padded with zeros.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C, align(64))]
pub(crate) struct CodeLine(pub(crate) [i8; CACHE_LINE_BYTES]);

/// What turns an integer dot product into a distance.
#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
struct Factors {
    scale: f32,
    /// Of the dequantized vector, so that equal rows are at distance zero under l2.
    squared_norm: f32,
}

/// Rounds `value`, whose magnitude must be below 2^22, in a form that vectorizes.
#[inline(always)]
pub(crate) fn round_to_integer(value: f32) -> i32 {
    ((value + ROUNDING_OFFSET).to_bits() as i32).wrapping_sub(ROUNDING_OFFSET.to_bits() as i32)
}

/// Returns the largest magnitude in `values`.
#[inline(always)]
pub(crate) fn find_max_magnitude(values: &[f32]) -> f32 {
    // Non-negative floats order like their bit patterns, and an integer maximum vectorizes.
    f32::from_bits(
        values
            .iter()
            .fold(0, |max, value| max.max(value.abs().to_bits())),
    )
}

/// Writes `values / scale`, rounded and at most `max_code` in magnitude, and returns the scale.
#[inline(always)]
pub(crate) fn quantize_symmetric(values: &[f32], max_code: f32, codes: &mut [i8]) -> f32 {
    let scale = (find_max_magnitude(values) / max_code).max(f32::MIN_POSITIVE);
    let inverse_scale = scale.recip();
    for (code, value) in codes.iter_mut().zip(values) {
        *code = round_to_integer(value * inverse_scale) as i8;
    }
    scale
}

/// Returns the nearest vector to `values` that [`QuantizedRows`] stores without error under `l2`.
pub fn round_to_int8(values: &[f32]) -> Vec<f32> {
    /// With a step of 16 significant bits, its product with any code is exact.
    const STEP_MASK: u32 = !0xff;
    let step = (find_max_magnitude(values) / MAX_CODE).max(f32::MIN_POSITIVE);
    let step = f32::from_bits(step.to_bits() & STEP_MASK);
    Vec::from_iter(
        values
            .iter()
            .map(|value| round_to_integer(value / step) as f32 * step),
    )
}

/// A vector prepared for distances to [`QuantizedRows`]. Reuse it to avoid allocation.
#[derive(Clone, Debug, Default)]
pub struct QuantizedQuery {
    lines: Vec<CodeLine>,
    factors: Factors,
    values: Vec<f32>,
}

impl QuantizedQuery {
    /// Returns the difference between two adjacent quantized values.
    pub fn get_step(&self) -> f32 {
        self.factors.scale
    }

    /// Returns the squared norm of the dequantized vector.
    pub fn get_squared_norm(&self) -> f32 {
        self.factors.squared_norm
    }
}

/// A growable array of int8 rows that threads share.
///
/// No method takes a lock or exposes a reference to a row. A distance computed while another thread
/// sets the same row is an arbitrary number, so callers publish a row only after setting it.
/// Methods panic on a row index that was not reserved.
pub struct QuantizedRows {
    metric: Metric,
    dimension: usize,
    codes: SegmentedArray<AtomicLine>,
    /// The bits of each row's [`Factors`].
    factors: SegmentedArray<AtomicU64>,
}

impl QuantizedRows {
    /// Creates an array with no rows.
    pub fn new(metric: Metric, dimension: usize) -> Self {
        Self {
            metric,
            dimension,
            codes: SegmentedArray::new(dimension.div_ceil(CACHE_LINE_BYTES)),
            factors: SegmentedArray::new(1),
        }
    }

    /// Makes the rows `0..row_count` usable. New rows are zero vectors.
    pub fn reserve_rows(&self, row_count: usize) {
        self.codes.reserve_rows(row_count);
        self.factors.reserve_rows(row_count);
    }

    /// Frees the rows from `row_count` on. Reserving them again gives arbitrary vectors.
    pub fn truncate_rows(&self, row_count: usize) {
        self.codes.truncate_rows(row_count);
        self.factors.truncate_rows(row_count);
    }

    /// Returns the bytes that the reserved rows occupy.
    pub fn get_memory_bytes(&self) -> usize {
        self.codes.get_memory_bytes() + self.factors.get_memory_bytes()
    }

    /// Copies the already quantized `query` into row `index`.
    pub fn store_query(&self, index: usize, query: &QuantizedQuery) {
        for (line, &codes) in self.codes.get_row(index).iter().zip(&query.lines) {
            line.store(codes);
        }
        self.factors.get_row(index)[0].store(bytemuck::cast(query.factors), Ordering::Relaxed);
    }

    #[inline(always)]
    fn load_factors(&self, index: usize) -> Factors {
        bytemuck::cast(self.factors.get_row(index)[0].load(Ordering::Relaxed))
    }

    /// Quantizes `vector` into `query`.
    pub fn encode_query(&self, vector: &[f32], query: &mut QuantizedQuery) {
        assert_eq!(
            vector.len(),
            self.dimension,
            "vector has the wrong dimension"
        );
        vector.clone_into(&mut query.values);
        if self.metric == Metric::Cosine {
            normalize(&mut query.values);
        }
        query.lines.clear();
        query
            .lines
            .resize(self.codes.get_row_length(), CodeLine::zeroed());
        let codes = bytemuck::cast_slice_mut(&mut query.lines);
        query.factors = run_vectorized(
            #[inline(always)]
            || {
                let scale = quantize_symmetric(&query.values, MAX_CODE, codes);
                let square_sum: i32 = codes.iter().map(|&code| i32::from(code).pow(2)).sum();
                Factors {
                    scale,
                    squared_norm: square_sum as f32 * scale * scale,
                }
            },
        );
    }

    /// Copies row `index` into `query`, for distances between rows.
    pub fn load_query(&self, index: usize, query: &mut QuantizedQuery) {
        let lines = self.codes.get_row(index).iter();
        query.lines.clear();
        query
            .lines
            .extend(lines.map(AtomicLine::load_as::<CodeLine>));
        query.factors = self.load_factors(index);
    }

    /// Returns the difference between two adjacent quantized values of row `index`.
    #[inline]
    pub fn get_step(&self, index: usize) -> f32 {
        self.load_factors(index).scale
    }

    /// Returns the dequantized row `index`.
    #[inline]
    pub fn get_centroid(&self, index: usize) -> Centroid<'_> {
        Centroid {
            lines: self.codes.get_row(index),
            step: Some(self.get_step(index)),
        }
    }

    /// Returns the squared norm of the dequantized row `index`.
    #[inline]
    pub fn get_squared_norm(&self, index: usize) -> f32 {
        self.load_factors(index).squared_norm
    }

    /// Starts loading row `index` into the cache.
    #[inline]
    pub fn prefetch_row(&self, index: usize) {
        self.codes.prefetch_row(index);
        self.factors.prefetch_row_start(index);
    }

    /// Starts loading the rows `indexes`. Many long rows would evict each other, so only the first
    /// of them are loaded whole.
    pub fn prefetch_rows(&self, indexes: &[u32]) {
        const MAX_LINE_COUNT: usize = 256;
        let indexes = indexes.iter().map(|&index| index as usize);
        indexes
            .clone()
            .for_each(|index| self.factors.prefetch_row_start(index));
        indexes
            .clone()
            .for_each(|index| self.codes.prefetch_row_start(index));
        if let line_count @ 2.. = self.codes.get_row_length() {
            indexes
                .take(MAX_LINE_COUNT / line_count)
                .for_each(|index| self.codes.prefetch_row(index));
        }
    }

    /// Estimates the distance from `query` to each of the rows `indexes`. It does not prefetch.
    pub fn estimate_distances(
        &self,
        query: &QuantizedQuery,
        indexes: &[u32],
        distances: &mut [f32],
    ) {
        let rows = indexes
            .iter()
            .map(|&index| self.codes.get_row(index as usize));
        let emit = |position: usize, dot| {
            let factors = self.load_factors(indexes[position] as usize);
            distances[position] = self.convert_dot(dot, query.factors, factors);
        };
        dispatch!(
            InstructionSet::get_active(),
            compute_int8_dots(&query.lines, rows, emit)
        );
    }

    #[inline(always)]
    fn convert_dot(&self, code_dot: i32, a: Factors, b: Factors) -> f32 {
        let dot = code_dot as f32 * a.scale * b.scale;
        match self.metric {
            Metric::L2 => a.squared_norm + b.squared_norm - 2.0 * dot,
            Metric::Cosine | Metric::Dot => -dot,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::ExactQuery;
    use crate::float::tests::generate_vector_pair;

    proptest! {
        #[test]
        fn every_instruction_set_matches_scalar(
            pairs in prop::collection::vec((-127i8..=127, -127i8..=127), 192),
        ) {
            let mut lines = [CodeLine::zeroed(); 6];
            let (a, b): (Vec<i8>, Vec<i8>) = pairs.iter().copied().unzip();
            bytemuck::cast_slice_mut(&mut lines).copy_from_slice(&[a, b].concat());
            let expected: i32 = pairs.iter().map(|&(a, b)| i32::from(a) * i32::from(b)).sum();
            let row: [AtomicLine; 3] = Default::default();
            row.iter().zip(&lines[3..]).for_each(|(line, &codes)| line.store(codes));
            for set in InstructionSet::list_supported() {
                let mut dots = Vec::new();
                let rows = row.chunks(3);
                dispatch!(set, compute_int8_dots(&lines[..3], rows, |_, dot| dots.push(dot)));
                prop_assert_eq!(dots, [expected], "{:?}", set);
            }
        }

        #[test]
        fn a_rounded_vector_is_stored_without_error(values in prop::collection::vec(-1e3f32..1e3, 96)) {
            let (rows, expected) = (QuantizedRows::new(Metric::L2, 96), round_to_int8(&values));
            let (mut row, mut actual) = (QuantizedQuery::default(), vec![0.0; 96]);
            rows.reserve_rows(1);
            rows.encode_query(&expected, &mut row);
            rows.store_query(0, &row);
            rows.get_centroid(0).read(&mut actual);
            prop_assert_eq!(actual, expected);
            prop_assert!(rows.get_centroid(0).compute_squared_l2(&values) <= 24.0 * row.get_step().powi(2));
        }

        #[test]
        fn estimates_lie_within_the_error_bound((a, b) in generate_vector_pair(), index in 0usize..200) {
            for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
                let rows = QuantizedRows::new(metric, a.len());
                rows.reserve_rows(200);
                let (mut query, mut row) = (QuantizedQuery::default(), QuantizedQuery::default());
                rows.encode_query(&a, &mut query);
                rows.encode_query(&b, &mut row);
                rows.store_query(index, &row);
                let mut estimate = [0.0];
                rows.estimate_distances(&query, &[index as u32], &mut estimate);
                // Rounding moves each value by at most half a step.
                let error = 0.5 * (a.len() as f32).sqrt() * (query.get_step() + rows.get_step(index));
                let norm_sum = query.get_squared_norm().sqrt() + rows.get_squared_norm(index).sqrt();
                let exact = ExactQuery::new(metric, &a).compute_distance(&b);
                prop_assert!((estimate[0] - exact).abs() <= error * (2.0 * norm_sum + error));
            }
        }
    }
}
