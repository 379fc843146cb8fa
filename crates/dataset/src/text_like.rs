//! Unit vectors that are about as hard to search as real text embeddings.
//!
//! A row's latent vector is a weighted sum of term vectors, whose frequencies follow Zipf's law, so
//! neighborhoods overlap instead of forming clusters. Random Fourier features with a decaying spectrum
//! map it to the output. The constants were fitted to all-mpnet-base-v2, at 768 dimensions only.

use std::f32::consts::{FRAC_1_PI, PI, TAU};

use tidegate_kernels::{CACHE_LINE_BYTES, normalize, prefetch, run_vectorized};

use crate::Matrix;
use crate::generator::generate_matrix;

const LATENT_DIMENSION: usize = 96;
const TERM_COUNT: usize = 32_768;
const TOPIC_COUNT: usize = 64;
const TERMS_PER_ROW: usize = 6;
const ZIPF_OFFSET: f64 = 5.0;
const TOPIC_WEIGHT: f32 = 0.55;
const LATENT_EXPONENT: f32 = 0.49;
const MIN_WEIGHT_EXPONENT: f32 = 0.75;
const WEIGHT_EXPONENT_RANGE: f32 = 0.47;
const MIN_FREQUENCY: f32 = 1.25;
const FREQUENCY_RANGE: f32 = 0.55;
const SPECTRUM_EXPONENT: f32 = 0.14;
const SPECTRUM_DECAY: f32 = 5.2;
const MEAN_FRACTION: f32 = 0.75;

/// The features whose sums fit in registers together.
const TILE_LENGTH: usize = 64;
/// The vectors that share one pass over the frequencies, which exceed the L1 cache.
const GROUP_LENGTH: usize = 4;

type LatentVector = [f32; LATENT_DIMENSION];

/// Starts at a cache line, so that no vector load spans two.
#[derive(Clone, Debug)]
#[repr(align(64))]
struct Aligned<T>(T);

/// Returns output `counter` of the SplitMix64 sequence whose state is `key`.
fn compute_hash(key: u64, counter: u64) -> u64 {
    let value = key.wrapping_add(counter.wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15));
    let value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    value ^ (value >> 31)
}

/// Returns an element of the endless matrix of `key`, whose values are uniform in [0, 1).
fn sample_uniform(key: u64, row: u64, column: usize) -> f32 {
    (compute_hash(compute_hash(key, row), column as u64) >> 40) as f32 / (1 << 24) as f32
}

/// Returns the sine of `angle` within 1e-6 for magnitudes up to 20, in a form that vectorizes.
#[inline(always)]
fn compute_sine(angle: f32) -> f32 {
    // Adding 1.5 * 2^23 leaves the nearest integer in the low bits of the sum.
    const ROUNDING_OFFSET: f32 = 12_582_912.0;
    let half_turns = angle * FRAC_1_PI + ROUNDING_OFFSET;
    let remainder = angle - (half_turns - ROUNDING_OFFSET) * PI;
    let mut taylor_sum = 1.0;
    for divisor in [110.0, 72.0, 42.0, 20.0, 6.0] {
        taylor_sum = 1.0 - remainder * remainder * (1.0 / divisor) * taylor_sum;
    }
    f32::from_bits((remainder * taylor_sum).to_bits() ^ half_turns.to_bits() << 31)
}

/// The sinusoid of one output axis.
#[derive(Clone, Copy, Debug)]
struct Feature {
    phase: f32,
    offset: f32,
    deviation: f32,
}

/// An endless sequence of vectors with random access: a seed and an index determine a vector.
#[derive(Clone, Debug)]
pub struct TextLikeGenerator {
    row_key: u64,
    terms: Vec<Aligned<LatentVector>>,
    /// For each tile of features and each latent axis, its frequency in those features.
    frequency_tiles: Vec<Aligned<[[f32; TILE_LENGTH]; LATENT_DIMENSION]>>,
    features: Vec<Feature>,
    /// The signs of each butterfly round of the final rotation.
    signs: Vec<Vec<f32>>,
}

impl TextLikeGenerator {
    /// Creates the sequence of `seed`. Panics unless `dimension` is positive and even.
    pub fn new(dimension: usize, seed: u64) -> Self {
        assert!(
            dimension > 0 && dimension.is_multiple_of(2),
            "dimension is {dimension}, expected a positive even number"
        );
        let [row_key, term_key, frequency_key, phase_key, sign_key] =
            [0, 1, 2, 3, 4].map(|counter| compute_hash(seed, counter));
        let mut scales: LatentVector =
            std::array::from_fn(|axis| (axis as f32 + 3.0).powf(-LATENT_EXPONENT));
        normalize(&mut scales);
        let terms = (0..TERM_COUNT).map(|term| {
            std::array::from_fn(|axis| {
                let [own, topic] = [term, TERM_COUNT - 1 - term % TOPIC_COUNT]
                    .map(|term| sample_uniform(term_key, term as u64, axis) - 0.5);
                scales[axis] * (own + TOPIC_WEIGHT * topic)
            })
        });
        let get_position = |axis: usize| axis as f32 / dimension as f32;
        let frequencies = Vec::from_iter((0..LATENT_DIMENSION as u64).map(|row| {
            Vec::from_iter((0..dimension).map(|axis| {
                let direction = 12f32.sqrt() * (sample_uniform(frequency_key, row, axis) - 0.5);
                direction * (MIN_FREQUENCY + FREQUENCY_RANGE * get_position(axis))
            }))
        }));
        let features = Vec::from_iter((0..dimension).map(|axis| {
            let phase = TAU * sample_uniform(phase_key, 0, axis);
            let pairs = scales.iter().zip(&frequencies);
            let variance: f32 = pairs.map(|(scale, row)| (scale * row[axis]).powi(2)).sum();
            let decay = (-SPECTRUM_DECAY * get_position(axis)).exp();
            Feature {
                phase,
                offset: (1.0 - MEAN_FRACTION) * phase.sin() * (-variance / 2.0).exp(),
                deviation: ((axis as f32 + 1.0).powf(-SPECTRUM_EXPONENT) * decay).sqrt(),
            }
        }));
        let signs = (0..=u64::from(dimension.ilog2())).map(|round| {
            let draw_sign = |axis| (sample_uniform(sign_key, round, axis) - 0.5).signum();
            (0..dimension).map(draw_sign).collect()
        });
        let frequency_tiles = (0..dimension).step_by(TILE_LENGTH).map(|start| {
            std::array::from_fn(|row| {
                std::array::from_fn(|offset| *frequencies[row].get(start + offset).unwrap_or(&0.0))
            })
        });
        Self {
            row_key,
            terms: terms.map(Aligned).collect(),
            frequency_tiles: frequency_tiles.map(Aligned).collect(),
            features,
            signs: signs.collect(),
        }
    }

    fn create_latent_vector(&self, index: u64) -> LatentVector {
        let sample = |column| sample_uniform(self.row_key, index, column);
        let exponent = MIN_WEIGHT_EXPONENT + WEIGHT_EXPONENT_RANGE * sample(0);
        // The terms exceed the caches, and these misses overlap.
        let terms: [_; TERMS_PER_ROW] = std::array::from_fn(|index| {
            let growth = (TERM_COUNT as f64 / ZIPF_OFFSET + 1.0).powf(sample(index + 1).into());
            let term = &self.terms[(ZIPF_OFFSET * (growth - 1.0)) as usize].0;
            prefetch(term);
            term
        });
        let weights: [_; TERMS_PER_ROW] =
            std::array::from_fn(|index| ((index + 1) as f32).powf(-exponent));
        let mut latent = [0.0; LATENT_DIMENSION];
        for (weight, term) in weights.into_iter().zip(terms) {
            add_scaled(&mut latent, weight, term);
        }
        normalize(&mut latent);
        latent
    }

    /// Writes vector `index` into `vector`. Panics if its length is not the dimension.
    pub fn fill_vector(&self, index: u64, vector: &mut [f32]) {
        self.fill_vectors(&[index], vector);
    }

    /// Writes the vectors `indexes` into `vectors`, one after another, which is faster than one at a
    /// time. Panics if the lengths do not match.
    pub fn fill_vectors(&self, indexes: &[u64], vectors: &mut [f32]) {
        let dimension = self.features.len();
        let expected_length = indexes.len() * dimension;
        assert_eq!(
            vectors.len(),
            expected_length,
            "vectors has the wrong length"
        );
        let (groups, rest) = indexes.as_chunks::<GROUP_LENGTH>();
        let (grouped, ungrouped) = vectors.split_at_mut(groups.len() * GROUP_LENGTH * dimension);
        for (&group, angles) in groups
            .iter()
            .zip(grouped.chunks_mut(GROUP_LENGTH * dimension))
        {
            self.fill_angles(group, angles);
        }
        for (&index, angles) in rest.iter().zip(ungrouped.chunks_mut(dimension)) {
            self.fill_angles([index], angles);
        }
        let mut buffer = vec![0.0_f32; 2 * dimension + CACHE_LINE_BYTES];
        let start = buffer.as_ptr().align_offset(CACHE_LINE_BYTES);
        for vector in vectors.chunks_mut(dimension) {
            self.convert_angles(vector, &mut buffer[start..][..2 * dimension]);
        }
    }

    /// Writes the angle of each feature for each of `indexes`, without its phase.
    fn fill_angles<const COUNT: usize>(&self, indexes: [u64; COUNT], angles: &mut [f32]) {
        let (dimension, latents) = (
            self.features.len(),
            indexes.map(|index| self.create_latent_vector(index)),
        );
        run_vectorized(
            #[inline(always)]
            || {
                for (start, tile) in (0..).step_by(TILE_LENGTH).zip(&self.frequency_tiles) {
                    let mut sums = [[0.0; TILE_LENGTH]; COUNT];
                    for (axis, frequencies) in tile.0.iter().enumerate() {
                        for (sums, latent) in sums.iter_mut().zip(&latents) {
                            for (sum, frequency) in sums.iter_mut().zip(frequencies) {
                                *sum = frequency.mul_add(latent[axis], *sum);
                            }
                        }
                    }
                    let length = TILE_LENGTH.min(dimension - start);
                    for (row, sums) in sums.into_iter().enumerate() {
                        angles[row * dimension + start..][..length]
                            .copy_from_slice(&sums[..length]);
                    }
                }
            },
        );
    }

    /// Replaces the angles in `vector` by the rotated features. `buffer` has twice its length.
    fn convert_angles(&self, vector: &mut [f32], buffer: &mut [f32]) {
        let dimension = vector.len();
        run_vectorized(
            #[inline(always)]
            || {
                let (mut input, mut output) = buffer.split_at_mut(dimension);
                for ((value, angle), feature) in input.iter_mut().zip(&*vector).zip(&self.features)
                {
                    *value =
                        feature.deviation * (compute_sine(angle + feature.phase) - feature.offset);
                }
                for signs in &self.signs {
                    let (sums, differences) = output.split_at_mut(dimension / 2);
                    let pairs = input.as_chunks().0.iter().zip(signs.as_chunks().0);
                    for ((sum, difference), ([even, odd], [even_sign, odd_sign])) in
                        sums.iter_mut().zip(differences).zip(pairs)
                    {
                        let (even, odd) = (even * even_sign, odd * odd_sign);
                        (*sum, *difference) = (even + odd, even - odd);
                    }
                    (input, output) = (output, input);
                }
                vector.copy_from_slice(input);
            },
        );
        normalize(vector);
    }

    /// Returns the vectors `start..start + row_count`, generated on all cores.
    pub fn generate_rows(&self, start: u64, row_count: usize) -> Matrix {
        generate_matrix(self.features.len(), start, row_count, |index, vector| {
            self.fill_vector(index, vector);
        })
    }
}

#[inline(always)]
fn add_scaled(sums: &mut [f32], weight: f32, values: &[f32]) {
    for (sum, value) in sums.iter_mut().zip(values) {
        *sum += weight * value;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_equals_its_single_vectors() {
        let generator = TextLikeGenerator::new(100, 1);
        let mut values = vec![0.0; 6 * 100];
        generator.fill_vectors(&[3, 4, 5, 6, 7, 8], &mut values);
        assert_eq!(values, generator.generate_rows(3, 6).values);
    }

    #[test]
    fn rows_match_the_numpy_implementation_that_the_constants_were_fitted_with() {
        let expected = [-0.012_771_98, 0.012_093_37, -0.007_619_26, -0.058_581_83];
        let rows = TextLikeGenerator::new(768, 1).generate_rows(3, 4);
        for (actual, expected) in rows.get_row(2).iter().zip(expected) {
            assert!((actual - expected).abs() < 1e-5, "{actual}, not {expected}");
        }
    }
}
