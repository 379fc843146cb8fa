//! Synthetic unit vectors in well-separated topics.
//!
//! A vector is the sum of a domain center, a topic center, a low-rank offset in the domain's
//! subspace and a small full-rank residual. Topic sizes follow a power law.

use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use rand_distr::weighted::WeightedAliasIndex;
use rand_xoshiro::Xoshiro256PlusPlus;
use rayon::prelude::*;
use tidegate_kernels::{normalize, run_vectorized};

use crate::Matrix;

const DOMAIN_COUNT: usize = 64;
const TOPIC_COUNT: usize = 8192;
const TOPIC_SIZE_EXPONENT: f64 = 0.7;
const SUBSPACE_RANK: usize = 24;
const DOMAIN_SCALE: f32 = 0.35;
const TOPIC_SCALE: f32 = 0.45;
const OFFSET_SCALE: f32 = 0.65;
const RESIDUAL_SCALE: f32 = 0.35;

/// The independent random streams of one seed.
#[derive(Clone, Copy)]
enum Stream {
    Row,
    Domain,
    Topic { generation: u64 },
    TopicPhase,
}

fn create_rng(seed: u64, stream: Stream, index: u64) -> Xoshiro256PlusPlus {
    let stream = match stream {
        Stream::Row => 0,
        Stream::Domain => 1,
        Stream::TopicPhase => 2,
        Stream::Topic { generation } => 3 + generation,
    };
    let mix =
        |state: u64, value: u64| Xoshiro256PlusPlus::seed_from_u64(state).random::<u64>() ^ value;
    Xoshiro256PlusPlus::seed_from_u64(mix(mix(seed, stream), index))
}

/// Adds Gaussian noise to `vector`, whose expected length is `scale`.
fn add_noise(rng: &mut impl Rng, scale: f32, vector: &mut [f32]) {
    let deviation = scale / (vector.len() as f32).sqrt();
    for value in vector {
        *value += deviation * rng.sample::<f32, _>(StandardNormal);
    }
}

/// An endless sequence of vectors with random access: a seed and an index determine a vector.
#[derive(Clone, Debug)]
pub struct Generator {
    dimension: usize,
    seed: u64,
    topic_lifetime: Option<u64>,
    /// For each domain, its center followed by the `SUBSPACE_RANK` vectors that span its subspace.
    domains: Vec<f32>,
    topics: WeightedAliasIndex<f64>,
}

impl Generator {
    /// Creates the sequence of `seed`, which selects the topics and the rows.
    pub fn new(dimension: usize, seed: u64) -> Self {
        assert!(dimension > 0, "dimension is 0, expected at least 1");
        let mut domains = vec![0.0; DOMAIN_COUNT * (1 + SUBSPACE_RANK) * dimension];
        let mut rng = create_rng(seed, Stream::Domain, 0);
        for (index, vector) in domains.chunks_mut(dimension).enumerate() {
            let is_center = index % (1 + SUBSPACE_RANK) == 0;
            add_noise(&mut rng, if is_center { DOMAIN_SCALE } else { 1.0 }, vector);
        }
        let weights = (1..=TOPIC_COUNT).map(|rank| (rank as f64).powf(-TOPIC_SIZE_EXPONENT));
        let topics = WeightedAliasIndex::new(weights.collect()).expect("weights are positive");
        Self {
            dimension,
            seed,
            topic_lifetime: None,
            domains,
            topics,
        }
    }

    /// Replaces each topic with a new one every `topic_lifetime` indexes, at staggered times.
    pub fn with_drift(mut self, topic_lifetime: u64) -> Self {
        self.topic_lifetime = Some(topic_lifetime.max(1));
        self
    }

    /// Returns the dimension of the vectors.
    pub fn get_dimension(&self) -> usize {
        self.dimension
    }

    /// Writes vector `index` into `vector`. Panics if its length is not the dimension.
    pub fn fill_vector(&self, index: u64, vector: &mut [f32]) {
        self.fill_vector_at(index, index, vector);
    }

    /// Writes draw `index` from the topics that are current at index `time`.
    ///
    /// Under drift, this gives queries that match the data without being part of it.
    pub fn fill_vector_at(&self, index: u64, time: u64, vector: &mut [f32]) {
        assert_eq!(
            vector.len(),
            self.dimension,
            "vector has the wrong dimension"
        );
        let mut rng = create_rng(self.seed, Stream::Row, index);
        let topic = rng.sample(&self.topics);
        let generation = self.topic_lifetime.map_or(0, |lifetime| {
            let phase =
                create_rng(self.seed, Stream::TopicPhase, topic as u64).random_range(0..lifetime);
            time.saturating_add(phase) / lifetime
        });
        let domain_length = (1 + SUBSPACE_RANK) * self.dimension;
        let domain = &self.domains[topic % DOMAIN_COUNT * domain_length..][..domain_length];
        let (center, subspace) = domain.split_at(self.dimension);

        vector.copy_from_slice(center);
        let mut topic_rng = create_rng(self.seed, Stream::Topic { generation }, topic as u64);
        add_noise(&mut topic_rng, TOPIC_SCALE, vector);
        add_noise(&mut rng, RESIDUAL_SCALE, vector);
        let mut weights = [0.0; SUBSPACE_RANK];
        add_noise(&mut rng, OFFSET_SCALE, &mut weights);
        run_vectorized(
            #[inline(always)]
            || {
                for (weight, direction) in weights.iter().zip(subspace.chunks_exact(self.dimension))
                {
                    vector
                        .iter_mut()
                        .zip(direction)
                        .for_each(|(value, step)| *value += weight * step);
                }
            },
        );
        normalize(vector);
    }

    /// Returns the vectors `start..start + row_count`, generated on all cores.
    pub fn generate_rows(&self, start: u64, row_count: usize) -> Matrix {
        generate_matrix(self.dimension, start, row_count, |index, vector| {
            self.fill_vector(index, vector);
        })
    }
}

/// Returns the rows that `fill_vector` writes for the indexes `start..start + row_count`.
pub(crate) fn generate_matrix(
    dimension: usize,
    start: u64,
    row_count: usize,
    fill_vector: impl Fn(u64, &mut [f32]) + Sync,
) -> Matrix {
    let mut values = vec![0.0; row_count * dimension];
    let rows = values
        .par_chunks_mut(dimension)
        .with_min_len(256)
        .enumerate();
    rows.for_each(|(offset, vector)| fill_vector(start + offset as u64, vector));
    Matrix { dimension, values }
}

#[cfg(test)]
mod tests {
    use tidegate_kernels::compute_dot;

    use super::*;

    /// Returns the mean cosine between a query and its nearest row.
    fn compute_mean_best_cosine(rows: &Matrix, queries: &Matrix) -> f32 {
        let best = queries.values.chunks(64).map(|query| {
            rows.values
                .chunks(64)
                .map(|row| compute_dot(query, row))
                .fold(-1.0, f32::max)
        });
        best.sum::<f32>() / queries.get_row_count() as f32
    }

    #[test]
    fn seed_and_index_determine_a_unit_vector() {
        let rows = Generator::new(33, 7).generate_rows(10, 600);
        let mut vector = [0.0; 33];
        Generator::new(33, 7).fill_vector(510, &mut vector);
        assert_eq!(rows.get_row(500), vector);
        assert!((compute_dot(&vector, &vector) - 1.0).abs() < 1e-5);
        Generator::new(33, 8).fill_vector(510, &mut vector);
        assert_ne!(rows.get_row(500), vector);
    }

    #[test]
    fn drift_moves_new_rows_away_from_old_ones() {
        let generator = Generator::new(64, 1).with_drift(1_000_000);
        let rows = generator.generate_rows(0, 10_000);
        let early = compute_mean_best_cosine(&rows, &generator.generate_rows(10_000, 300));
        let late = compute_mean_best_cosine(&rows, &generator.generate_rows(2_000_000, 300));
        assert!(early > late + 0.03, "early {early}, late {late}");
    }
}
