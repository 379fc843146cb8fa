//! A fixed pseudo-random rotation in O(d log d) time.
//!
//! Rotated coordinates look Gaussian whatever the input, which a quantizer with few levels needs.

use std::array::from_fn;

use crate::arch::lanes::{Lanes, vectorize};
use crate::{InstructionSet, LANE_COUNT};

/// Rotated vectors are padded to a multiple of this, the 1-bit codes that fit in a word.
const DIMENSION_MULTIPLE: usize = 32;

/// Rounds of sign flips and Walsh-Hadamard transforms, which alternate between the first and the
/// last power-of-two window of the vector.
#[derive(Clone, Debug)]
pub struct Rotation {
    dimension: usize,
    padded_dimension: usize,
    /// For each round, one factor for each value of the window: its sign times the normalization.
    factors: Vec<f32>,
}

impl Rotation {
    /// Creates the rotation for vectors of `dimension` values. It is the same in every process.
    pub fn new(dimension: usize) -> Self {
        let padded_dimension = dimension.next_multiple_of(DIMENSION_MULTIPLE);
        let window_length = 1 << padded_dimension.ilog2();
        let round_count = if window_length == padded_dimension {
            2
        } else {
            3
        };
        let magnitude = (window_length as f32).sqrt().recip();
        let mut state = 0u64;
        let factors = (0..round_count * window_length).map(|_| {
            // Knuth's 64-bit linear congruential generator; saved indexes depend on this sequence.
            state = state
                .wrapping_mul(6_364_136_223_846_793_005)
                .wrapping_add(1_442_695_040_888_963_407);
            if state >> 63 == 0 {
                magnitude
            } else {
                -magnitude
            }
        });
        Self {
            dimension,
            padded_dimension,
            factors: factors.collect(),
        }
    }

    /// Returns the length of a rotated vector.
    pub fn get_padded_dimension(&self) -> usize {
        self.padded_dimension
    }

    /// Writes the rotation of `vector` to `rotated`. Panics if either has the wrong length.
    pub fn rotate(&self, vector: &[f32], rotated: &mut [f32]) {
        assert_eq!(
            rotated.len(),
            self.padded_dimension,
            "rotated has the wrong length"
        );
        let (values, padding) = rotated.split_at_mut(self.dimension);
        values.copy_from_slice(vector);
        padding.fill(0.0);
        vectorize!(
            InstructionSet::get_active(),
            rotate_in_place(&self.factors, rotated)
        );
    }
}

#[inline(always)]
fn combine_lanes<L: Lanes, const DISTANCE: usize>(lanes: L) -> L {
    let signs = L::load(from_fn(
        |lane| if lane & DISTANCE == 0 { 1.0 } else { -1.0 },
    ));
    lanes.mul_add(signs, lanes.swap_lanes::<DISTANCE>())
}

#[inline(always)]
fn rotate_in_place<L: Lanes>(factors: &[f32], values: &mut [f32]) {
    let vectors = values.as_chunks_mut::<LANE_COUNT>().0;
    let window_length = 1 << vectors.len().ilog2();
    for (round, factors) in factors
        .as_chunks()
        .0
        .chunks_exact(window_length)
        .enumerate()
    {
        let start = round % 2 * (vectors.len() - window_length);
        let window = &mut vectors[start..][..window_length];
        for (vector, &factors) in window.iter_mut().zip(factors) {
            let lanes = combine_lanes::<L, 1>(L::load(*vector).mul(L::load(factors)));
            *vector = combine_lanes::<L, 8>(combine_lanes::<L, 4>(combine_lanes::<L, 2>(lanes)))
                .to_array();
        }
        // Each pass does two stages where it can, which halves the loads and stores.
        let mut distance = 1;
        while 4 * distance <= window_length {
            for group in window.chunks_exact_mut(4 * distance) {
                let (low, high) = group.split_at_mut(2 * distance);
                let ((a, b), (c, d)) = (low.split_at_mut(distance), high.split_at_mut(distance));
                for ((a, b), (c, d)) in a.iter_mut().zip(b).zip(c.iter_mut().zip(d)) {
                    let low = combine_vectors(L::load(*a), L::load(*b));
                    let high = combine_vectors(L::load(*c), L::load(*d));
                    let (sums, differences) = (
                        combine_vectors(low.0, high.0),
                        combine_vectors(low.1, high.1),
                    );
                    (*a, *c) = (sums.0.to_array(), sums.1.to_array());
                    (*b, *d) = (differences.0.to_array(), differences.1.to_array());
                }
            }
            distance *= 4;
        }
        let (low, high) = window.split_at_mut(distance);
        for (a, b) in low.iter_mut().zip(high) {
            let (sum, difference) = combine_vectors(L::load(*a), L::load(*b));
            (*a, *b) = (sum.to_array(), difference.to_array());
        }
    }
}

#[inline(always)]
fn combine_vectors<L: Lanes>(a: L, b: L) -> (L, L) {
    (a.add(b), a.sub(b))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::compute_dot;
    use crate::float::tests::generate_vector_pair;

    proptest! {
        #[test]
        fn rotation_preserves_dot_products_on_every_instruction_set((a, b) in generate_vector_pair()) {
            let rotation = Rotation::new(a.len());
            let mut rotated_a = vec![0.0; rotation.get_padded_dimension()];
            rotation.rotate(&a, &mut rotated_a);
            for set in InstructionSet::list_supported() {
                let mut rotated_b = b.clone();
                rotated_b.resize(rotated_a.len(), 0.0);
                vectorize!(set, rotate_in_place(&rotation.factors, &mut rotated_b));
                let error = compute_dot(&rotated_a, &rotated_b) - compute_dot(&a, &b);
                prop_assert!(error.abs() < 1e-2, "{:?}: {}", set, error);
            }
        }
    }

    #[test]
    fn rotation_spreads_a_single_coordinate() {
        for dimension in [64, 384, 768] {
            let rotation = Rotation::new(dimension);
            let (mut vector, mut rotated) = (vec![0.0; dimension], vec![0.0; dimension]);
            vector[dimension - 1] = 1.0;
            rotation.rotate(&vector, &mut rotated);
            assert!(
                rotated
                    .iter()
                    .all(|value| value.abs() < 5.0 / (dimension as f32).sqrt())
            );
        }
    }
}
