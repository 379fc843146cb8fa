//! The kinds of search that the matrix measures separately.

use std::fmt;

use rand::prelude::*;
use rand_distr::StandardNormal;
use tidegate_dataset::Matrix;
use tidegate_kernels::compute_dot;

use crate::data::{Attribute, Data};

/// The length of the noise that is added to a stored row, over that of the row.
const NEAR_ROW_NOISE: f32 = 0.15;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum QueryKind {
    /// From the distribution of the rows, but not stored.
    OnTopic,
    /// A stored row with a little noise.
    NearRow,
    /// The mean of two on-topic queries.
    TwoTopics,
    /// The mean of four.
    FourTopics,
    /// A random direction.
    OffTopic,
}

impl QueryKind {
    /// Returns as many queries of this kind as `data` has on-topic ones.
    pub fn generate_queries(self, data: &Data, rng: &mut StdRng) -> Matrix {
        let mut queries = data.queries.clone();
        for vector in queries.values.chunks_mut(queries.dimension) {
            match self {
                Self::OnTopic => {}
                Self::NearRow => {
                    fill_mean(vector, &data.rows, 1, rng);
                    mix_noise(vector, [1.0, NEAR_ROW_NOISE], rng);
                }
                Self::TwoTopics => fill_mean(vector, &data.queries, 2, rng),
                Self::FourTopics => fill_mean(vector, &data.queries, 4, rng),
                Self::OffTopic => mix_noise(vector, [0.0, 1.0], rng),
            }
        }
        queries
    }
}

/// Sets `vector` to the mean of `count` random rows of `matrix`.
fn fill_mean(vector: &mut [f32], matrix: &Matrix, count: usize, rng: &mut StdRng) {
    vector.fill(0.0);
    for _ in 0..count {
        let row = matrix.get_row(rng.random_range(0..matrix.get_row_count()));
        for (mean, value) in vector.iter_mut().zip(row) {
            *mean += value / count as f32;
        }
    }
}

/// Replaces `vector` by a weighted sum of itself and Gaussian noise of the same length.
fn mix_noise(vector: &mut [f32], [weight, noise_weight]: [f32; 2], rng: &mut StdRng) {
    let deviation = noise_weight * (compute_dot(vector, vector) / vector.len() as f32).sqrt();
    for value in vector {
        *value = weight * *value + deviation * rng.sample::<f32, _>(StandardNormal);
    }
}

/// One row of the matrix.
#[derive(Clone, Copy)]
pub enum SearchKind {
    Unfiltered(QueryKind),
    /// On-topic queries, with a filter that matches a share of the rows.
    Filtered(Attribute, f64),
}

impl fmt::Display for SearchKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unfiltered(kind) => write!(formatter, "{kind:?}"),
            Self::Filtered(attribute, share) => write!(formatter, "{attribute:?} {share}"),
        }
    }
}
