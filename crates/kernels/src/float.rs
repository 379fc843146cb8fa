//! Float32 distances.
//!
//! Sums use 16 lanes in a fixed order without fused multiply-add, so that every instruction set
//! rounds identically.

use tidegate_core::Metric;

use crate::arch::lanes::{Lanes, vectorize};
use crate::{InstructionSet, LANE_COUNT};

/// Below this squared norm, float32 squares may have underflowed.
pub const MIN_ACCURATE_SQUARED_NORM: f32 = 1e-30;

/// Beyond this cosine, the rounding errors of a dot product can exceed its difference from 1.
const MIN_PARALLEL_COSINE: f32 = 0.9999;

/// A type in which vectors are stored.
pub(crate) trait Component: Copy + Into<f32> {
    fn load_lanes<L: Lanes>(values: [Self; LANE_COUNT]) -> L;
}

impl Component for f32 {
    #[inline(always)]
    fn load_lanes<L: Lanes>(values: [Self; LANE_COUNT]) -> L {
        L::load(values)
    }
}

/// Returns the sums of `terms(a[i], b[i])`. Several sums in one pass overlap their additions.
#[inline(always)]
fn sum_terms<L: Lanes, T: Component, const N: usize>(
    a: &[f32],
    b: &[T],
    terms: impl Fn(L, L) -> [L; N],
) -> [f32; N] {
    assert_eq!(a.len(), b.len(), "vector dimensions differ");
    let (a_chunks, a_remainder) = a.as_chunks::<LANE_COUNT>();
    let (b_chunks, b_remainder) = b.as_chunks::<LANE_COUNT>();
    let mut sums = [L::splat(0.0); N];
    for (&a_chunk, &b_chunk) in a_chunks.iter().zip(b_chunks) {
        let terms = terms(L::load(a_chunk), T::load_lanes(b_chunk));
        for index in 0..N {
            sums[index] = sums[index].add(terms[index]);
        }
    }
    let mut totals = [0.0; N];
    for index in 0..N {
        totals[index] = sums[index].reduce_sum();
    }
    for (&a, &b) in a_remainder.iter().zip(b_remainder) {
        let terms = terms(L::splat(a), L::splat(b.into()));
        for index in 0..N {
            totals[index] += terms[index].to_array()[0];
        }
    }
    totals
}

#[inline(always)]
pub(crate) fn sum_products<L: Lanes>(a: &[f32], b: &[impl Component]) -> f32 {
    sum_terms(
        a,
        b,
        #[inline(always)]
        |a: L, b| [a.mul(b)],
    )[0]
}

#[inline(always)]
pub(crate) fn sum_squared_differences<L: Lanes>(a: &[f32], b: &[impl Component]) -> f32 {
    sum_terms(
        a,
        b,
        #[inline(always)]
        |a: L, b| [a.sub(b).mul(a.sub(b))],
    )[0]
}

/// Returns the dot product, and the squared norm of `b`.
#[inline(always)]
pub(crate) fn sum_products_and_squares<L: Lanes>(a: &[f32], b: &[impl Component]) -> [f32; 2] {
    sum_terms(
        a,
        b,
        #[inline(always)]
        |a: L, b| [a.mul(b), b.mul(b)],
    )
}

/// Returns the cosine of the unit vector `query` and `row`, from their `dot` product and the `norm`
/// of `row`. It is exactly 1 or -1 if they are parallel.
#[inline(always)]
pub(crate) fn compute_cosine<L: Lanes>(
    query: &[f32],
    row: &[impl Component],
    dot: f32,
    norm: f32,
) -> f32 {
    let cosine = dot / norm;
    if !(MIN_PARALLEL_COSINE..f32::INFINITY).contains(&cosine.abs()) {
        return cosine.clamp(-1.0, 1.0);
    }
    let factor = L::splat(cosine.signum() / norm);
    let [squared_distance] = sum_terms(
        query,
        row,
        #[inline(always)]
        |a: L, b| [a.sub(b.mul(factor)).mul(a.sub(b.mul(factor)))],
    );
    (1.0 - 0.5 * squared_distance).copysign(cosine)
}

#[cold]
fn compute_precise_dot(a: &[f32], b: &[f32]) -> f64 {
    a.iter()
        .zip(b)
        .map(|(&a, &b)| f64::from(a) * f64::from(b))
        .sum()
}

#[cold]
fn compute_precise_squared_l2(a: &[f32], b: &[f32]) -> f64 {
    a.iter()
        .zip(b)
        .map(|(&a, &b)| (f64::from(a) - f64::from(b)).powi(2))
        .sum()
}

/// Returns the dot product of `a` and `b`. Panics if their lengths differ.
pub fn compute_dot(a: &[f32], b: &[f32]) -> f32 {
    vectorize!(InstructionSet::get_active(), sum_products(a, b))
}

/// Returns the squared Euclidean distance between `a` and `b`. Panics if their lengths differ.
pub fn compute_squared_l2(a: &[f32], b: &[f32]) -> f32 {
    vectorize!(InstructionSet::get_active(), sum_squared_differences(a, b))
}

/// Writes the dot product of `left` row `i` and `right` row `j` to `dots[i * right rows + j]`.
///
/// This matrix product is several times faster than [`compute_dot`] on each pair, and its rounding
/// depends on the CPU. Panics unless the lengths agree with `dimension`.
pub fn compute_dot_matrix(dimension: usize, left: &[f32], right: &[f32], dots: &mut [f32]) {
    let (left_count, right_count) = (left.len() / dimension, right.len() / dimension);
    assert_eq!(
        left.len() % dimension + right.len() % dimension,
        0,
        "a row is incomplete"
    );
    assert_eq!(
        dots.len(),
        left_count * right_count,
        "dots must hold one value per pair"
    );
    let (row_stride, dots_stride) = (dimension as isize, right_count as isize);
    // SAFETY: the assertions show that the shapes and strides stay within the three slices.
    unsafe {
        matrixmultiply::sgemm(
            left_count,
            dimension,
            right_count,
            1.0,
            left.as_ptr(),
            row_stride,
            1,
            right.as_ptr(),
            1,
            row_stride,
            0.0,
            dots.as_mut_ptr(),
            dots_stride,
            1,
        );
    }
}

/// Scales `vector` to unit length. A zero vector stays zero.
pub fn normalize(vector: &mut [f32]) {
    vectorize!(InstructionSet::get_active(), scale_to_unit_length(vector));
}

#[inline(always)]
fn scale_to_unit_length<L: Lanes>(vector: &mut [f32]) {
    let squared_norm = sum_products::<L>(vector, vector);
    if squared_norm >= MIN_ACCURATE_SQUARED_NORM && squared_norm.is_finite() {
        let inverse_norm = squared_norm.sqrt().recip();
        vector.iter_mut().for_each(|value| *value *= inverse_norm);
    } else {
        let norm = compute_precise_dot(vector, vector)
            .sqrt()
            .max(f64::MIN_POSITIVE);
        vector
            .iter_mut()
            .for_each(|value| *value = (f64::from(*value) / norm) as f32);
    }
}

/// A query prepared for exact float32 distances to rows. Rows need not be normalized.
#[derive(Clone, Debug)]
pub struct ExactQuery {
    pub(crate) metric: Metric,
    vector: Vec<f32>,
}

impl ExactQuery {
    /// Prepares `vector` for distances under `metric`.
    pub fn new(metric: Metric, vector: &[f32]) -> Self {
        let mut vector = vector.to_vec();
        if metric == Metric::Cosine {
            normalize(&mut vector);
        }
        Self { metric, vector }
    }

    /// Returns the query vector, which has unit length under cosine.
    pub fn get_vector(&self) -> &[f32] {
        &self.vector
    }

    /// Returns the distance to `row`. Panics if its dimension differs from the query's.
    pub fn compute_distance(&self, row: &[f32]) -> f32 {
        vectorize!(InstructionSet::get_active(), compute_distance(self, row))
    }

    /// Like [`compute_distance`](Self::compute_distance), but also right where float32 products underflow.
    #[inline]
    pub fn compute_precise_distance(&self, row: &[f32]) -> f64 {
        let distance = self.compute_distance(row);
        match self.metric {
            _ if distance.abs() >= MIN_ACCURATE_SQUARED_NORM => distance.into(),
            Metric::Cosine => distance.into(),
            Metric::Dot => 0.0 - compute_precise_dot(&self.vector, row),
            Metric::L2 => compute_precise_squared_l2(&self.vector, row),
        }
    }

    /// Writes the distance to each of the contiguous `rows` into `distances`.
    pub fn compute_distances(&self, rows: &[f32], distances: &mut [f32]) {
        let dimension = self.vector.len();
        assert_eq!(
            rows.len(),
            distances.len() * dimension,
            "rows must hold one row per distance"
        );
        vectorize!(
            InstructionSet::get_active(),
            fill_distances(self, rows, distances)
        );
    }
}

#[inline(always)]
fn fill_distances<L: Lanes>(query: &ExactQuery, rows: &[f32], distances: &mut [f32]) {
    for (row, distance) in rows.chunks_exact(query.vector.len()).zip(distances) {
        *distance = compute_distance::<L>(query, row);
    }
}

#[inline(always)]
fn compute_distance<L: Lanes>(query: &ExactQuery, row: &[f32]) -> f32 {
    let vector = query.get_vector();
    match query.metric {
        Metric::L2 => sum_squared_differences::<L>(vector, row),
        Metric::Dot => -sum_products::<L>(vector, row),
        Metric::Cosine => {
            let [dot, squared_norm] = sum_products_and_squares::<L>(vector, row);
            if squared_norm >= MIN_ACCURATE_SQUARED_NORM {
                -compute_cosine::<L>(vector, row, dot, squared_norm.sqrt())
            } else {
                let product = compute_precise_dot(vector, vector) * compute_precise_dot(row, row);
                -(compute_precise_dot(vector, row) / product.sqrt().max(f64::MIN_POSITIVE)) as f32
            }
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Generates two vectors of one dimension.
    pub(crate) fn generate_vector_pair() -> impl Strategy<Value = (Vec<f32>, Vec<f32>)> {
        prop::collection::vec((-4.0f32..4.0, -4.0f32..4.0), 1..300)
            .prop_map(|pairs| pairs.into_iter().unzip())
    }

    proptest! {
        #[test]
        fn distances_match_float64_on_every_instruction_set((a, b) in generate_vector_pair()) {
            let dot = compute_precise_dot(&a, &b);
            let (a_squared, b_squared) = (compute_precise_dot(&a, &a), compute_precise_dot(&b, &b));
            for (metric, expected, tolerance) in [
                (Metric::Dot, -dot, 1e-5 * (a_squared + b_squared)),
                (Metric::L2, a_squared + b_squared - 2.0 * dot, 1e-5 * (a_squared + b_squared)),
                (Metric::Cosine, -dot / (a_squared * b_squared).sqrt(), 1e-5),
            ] {
                let query = ExactQuery::new(metric, &a);
                let mut batch = [0.0; 2];
                query.compute_distances(&b.repeat(2), &mut batch);
                prop_assert!((f64::from(batch[1]) - expected).abs() <= tolerance);
                for set in InstructionSet::list_supported() {
                    let distance = vectorize!(set, compute_distance(&query, &b));
                    prop_assert_eq!(distance, batch[1], "{:?}", set);
                }
            }
        }
    }

    /// Replicas of different releases must report the same scores.
    #[test]
    fn terms_are_summed_in_a_fixed_order() {
        for dimension in [15, 64, 100, 768] {
            let values = Vec::from_iter((0..dimension).map(|index| (index as f32).sin()));
            let (chunks, remainder) = values.as_chunks::<LANE_COUNT>();
            let sum_lane = |lane: usize| chunks.iter().map(|chunk| chunk[lane]).sum::<f32>();
            let sum_half = |lane| sum_lane(lane) + sum_lane(lane + 8);
            let [a, b, c, d] = [0, 1, 2, 3].map(|lane| sum_half(lane) + sum_half(lane + 4));
            let expected = remainder
                .iter()
                .fold((a + c) + (b + d), |sum, value| sum + value);
            assert_eq!(compute_dot(&values, &vec![1.0; dimension]), expected);
        }
    }

    #[test]
    fn dot_matrix_has_one_row_per_left_row() {
        let mut dots = [f32::NAN; 6];
        compute_dot_matrix(
            2,
            &[1.0, 0.0, 1.0, 1.0],
            &[1.0, 2.0, 3.0, 4.0, 5.0, 6.0],
            &mut dots,
        );
        assert_eq!(dots, [1.0, 3.0, 5.0, 3.0, 7.0, 11.0]);
    }

    #[test]
    fn the_cosine_of_parallel_vectors_is_exact() {
        for dimension in (1..100).chain([768, 4096]) {
            for scale in [1.0, 3e-20, 7e12] {
                let values = (1..=dimension).map(|index| ((index * dimension) as f32).sin());
                let vector = Vec::from_iter(values.map(|value| value * scale));
                let query = ExactQuery::new(Metric::Cosine, &vector);
                for factor in [1.0f32, 3.0, -1.0] {
                    let row = Vec::from_iter(vector.iter().map(|value| value * factor));
                    let distance = query.compute_distance(&row);
                    assert_eq!(distance, -factor.signum(), "{dimension}, {scale}, {factor}");
                }
            }
        }
    }

    #[test]
    fn cosine_is_accurate_when_squares_underflow() {
        let query = ExactQuery::new(Metric::Cosine, &[3e-30, 4e-30]);
        assert!((query.compute_distance(&[1e-40, 0.0]) + 0.6).abs() < 1e-6);
    }
}
