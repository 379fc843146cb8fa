//! Bounds the distance of two vectors from the signs of their rotated values.
//!
//! A random hyperplane separates two vectors with a probability of their angle over π. So the number
//! of different signs bounds the angle, whatever the data, and the norms turn that into a distance.

use std::f64::consts::PI;

use tidegate_core::Metric;
use tidegate_kernels::{MIN_ACCURATE_SQUARED_NORM, Rotation, compute_dot};

const WORD_BITS: usize = u64::BITS as usize;
/// A longer vector keeps only this many words of signs.
const MAX_WORD_COUNT: usize = 16;
/// The bound is this many standard errors below the estimate, so it fails for under one pair in 30,000.
const ERROR_MARGIN: f64 = 4.0;
/// Added to every cosine. It covers the rounding of the norms and of exact distances.
const ROUNDING_MARGIN: f64 = 1e-4;

/// The signs and the norm of one vector.
#[derive(Clone, Copy)]
pub(super) struct Sketch {
    signs: [u64; MAX_WORD_COUNT],
    norm: f32,
}

/// Creates and compares the sketches of vectors of one dimension.
pub(super) struct Sketcher {
    metric: Metric,
    rotation: Rotation,
    word_count: usize,
    /// For each number of different signs, the highest cosine that is plausible.
    max_cosines: Box<[f32]>,
}

impl Sketcher {
    pub fn new(dimension: usize, metric: Metric) -> Self {
        let word_count = dimension.div_ceil(WORD_BITS).min(MAX_WORD_COUNT);
        let bit_count = (word_count * WORD_BITS) as f64;
        let max_cosines = (0..=word_count * WORD_BITS).map(|difference_count| {
            // This transform of a binomial share has a constant standard error, also near zero.
            let transformed = (difference_count as f64 / bit_count).sqrt().asin();
            let lowest = (transformed - ERROR_MARGIN * 0.5 / bit_count.sqrt()).max(0.0);
            ((PI * lowest.sin().powi(2)).cos() + ROUNDING_MARGIN) as f32
        });
        Self {
            metric,
            rotation: Rotation::new(dimension.next_multiple_of(WORD_BITS)),
            word_count,
            max_cosines: max_cosines.collect(),
        }
    }

    /// Returns `None` if float32 cannot hold the squared norm of `vector` accurately.
    pub fn create_sketch(&self, vector: &[f32]) -> Option<Sketch> {
        let squared_norm = compute_dot(vector, vector);
        if !(MIN_ACCURATE_SQUARED_NORM..=f32::MAX).contains(&squared_norm) {
            return None;
        }
        let length = self.rotation.get_padded_dimension();
        let mut buffer = vec![0.0; 2 * length];
        let (values, rotated) = buffer.split_at_mut(length);
        values[..vector.len()].copy_from_slice(vector);
        // One rotation leaves zeros in a sparse vector, whose signs any noise would change.
        self.rotation.rotate(values, rotated);
        self.rotation.rotate(rotated, values);
        let mut signs = [0; MAX_WORD_COUNT];
        for (word, values) in signs.iter_mut().zip(values.as_chunks::<WORD_BITS>().0) {
            let bits = values.iter().map(|value| u64::from(value.to_bits() >> 31));
            *word = bits
                .zip(0..)
                .fold(0, |word, (bit, index)| word | bit << index);
        }
        Some(Sketch {
            signs,
            norm: squared_norm.sqrt(),
        })
    }

    /// Returns a lower bound of the distance between the vectors of `query` and `row`.
    #[inline(always)]
    pub fn compute_min_distance(&self, query: &Sketch, row: &Sketch) -> f64 {
        let words = query.signs.iter().zip(&row.signs).take(self.word_count);
        let difference_count: u32 = words.map(|(left, right)| (left ^ right).count_ones()).sum();
        let cosine = f64::from(self.max_cosines[difference_count as usize]);
        let [query_norm, row_norm] = [query.norm, row.norm].map(f64::from);
        match self.metric {
            Metric::Cosine => -cosine,
            Metric::Dot => -cosine * query_norm * row_norm,
            Metric::L2 => {
                query_norm * query_norm + row_norm * (row_norm - 2.0 * cosine * query_norm)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use tidegate_kernels::ExactQuery;

    use super::*;

    /// Returns a dense, a sparse, a positive or a distant vector, by `kind`.
    fn draw_vector(rng: &mut StdRng, dimension: usize, kind: usize) -> Vec<f32> {
        let mut vector = Vec::from_iter((0..dimension).map(|_| match kind {
            0 => rng.random_range(-1.0..1.0),
            1 => 0.0,
            2 => rng.random_range(0.0..1.0),
            _ => rng.random_range(999.0..1001.0),
        }));
        for _ in 0..2 {
            vector[rng.random_range(0..dimension)] += 1.0;
        }
        vector
    }

    #[test]
    fn the_bound_is_at_most_the_distance() {
        let rng = &mut StdRng::seed_from_u64(1);
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            for dimension in [257, 768, 1_536] {
                let sketcher = Sketcher::new(dimension, metric);
                for index in 0..400 {
                    let query = draw_vector(rng, dimension, index % 4);
                    let other = draw_vector(rng, dimension, index / 4 % 4);
                    let weight = [0.0, 1e-5, 0.01, 0.3, 3.0][index / 16 % 5];
                    let scale = if index < 200 {
                        1.0
                    } else {
                        rng.random_range(-3.0..3.0)
                    };
                    let values = query.iter().zip(&other);
                    let row = Vec::from_iter(values.map(|(a, b)| scale * (a + weight * b)));
                    let query = ExactQuery::new(metric, &query);
                    let [left, right] = [query.get_vector(), &row]
                        .map(|vector| sketcher.create_sketch(vector).unwrap());
                    let bound = sketcher.compute_min_distance(&left, &right);
                    let distance = query.compute_precise_distance(&row);
                    assert!(
                        bound <= distance,
                        "{metric:?}, dimension {dimension}, pair {index}: {bound} > {distance}"
                    );
                }
            }
        }
    }

    #[test]
    fn the_bound_excludes_unrelated_vectors() {
        let (rng, sketcher) = (
            &mut StdRng::seed_from_u64(2),
            Sketcher::new(768, Metric::Cosine),
        );
        for _ in 0..200 {
            let [left, right] =
                [(); 2].map(|()| sketcher.create_sketch(&draw_vector(rng, 768, 0)).unwrap());
            assert!(sketcher.compute_min_distance(&left, &right) > -0.5);
        }
    }

    #[test]
    fn a_vector_with_an_extreme_norm_has_no_sketch() {
        let sketcher = Sketcher::new(300, Metric::Dot);
        for value in [0.0, 1e-30, 1e30] {
            assert!(sketcher.create_sketch(&[value; 300]).is_none());
        }
    }
}
