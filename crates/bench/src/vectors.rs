//! The vector of every row version and query, derived from numbers and never stored.
//!
//! Without files, each vector is a new draw from a synthetic generator. With files, loaded rows
//! come from the file and new ones mix three similar rows of it.

use std::path::Path;

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use tidegate_dataset::{Generator, Matrix, TextLikeGenerator, read_npy};
use tidegate_kernels::{compute_dot, normalize};

use crate::neighborhoods::order_by_similarity;
use crate::rows::{Schema, Version};

const DEFAULT_ROW_COUNT: u32 = 3_000_000;
const MIN_ROW_COUNT: usize = 1000;
/// The weights sum to 1 and so do their squares, so a mix of three draws from a neighborhood has
/// the neighborhood's mean and covariance.
const MIX_WEIGHTS: [f32; 3] = [0.8, 0.512_310_6, -0.312_310_6];
const NEIGHBORHOOD_ROW_COUNT: usize = 16;
/// Length of the noise added to a unit query from a file.
const QUERY_NOISE: f32 = 0.1;
/// Length of the noise added to a unit row for a search near it.
const NEARBY_NOISE: f32 = 0.25;
/// Separates the draws of queries from those of rows.
const QUERY_DRAW_BIT: u64 = 1 << 63;

/// Identifies the data, so that records made with other data are not merged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DataSettings {
    pub row_count: u32,
    pub dimension: u32,
    pub seed: u64,
    /// CRC-32 of the first row of the base file, or of the name of a distribution other than the default.
    pub base_checksum: Option<u32>,
    pub schema: Schema,
}

impl DataSettings {
    /// Returns the bound on row numbers. Inserts take the upper half, then reuse deleted rows.
    pub fn get_row_limit(self) -> u32 {
        2 * self.row_count
    }
}

enum Source {
    Synthetic(Generator),
    TextLike(TextLikeGenerator),
    File { base: Matrix, order: Vec<u32> },
}

pub(crate) struct Vectors {
    pub settings: DataSettings,
    source: Source,
    queries: Option<Matrix>,
}

impl Vectors {
    pub fn create_synthetic(row_count: Option<u32>, dimension: u32, seed: u64) -> Self {
        Self {
            settings: DataSettings {
                row_count: row_count.unwrap_or(DEFAULT_ROW_COUNT),
                dimension,
                seed,
                schema: Schema::default(),
                base_checksum: None,
            },
            source: Source::Synthetic(Generator::new(dimension as usize, seed)),
            queries: None,
        }
    }

    pub fn create_text_like(row_count: Option<u32>, dimension: u32, seed: u64) -> Result<Self> {
        ensure!(
            dimension.is_multiple_of(2),
            "--dimension is {dimension}, but --data text-like requires an even number"
        );
        Ok(Self {
            settings: DataSettings {
                row_count: row_count.unwrap_or(DEFAULT_ROW_COUNT),
                dimension,
                seed,
                schema: Schema::default(),
                base_checksum: Some(crc32fast::hash(b"text-like")),
            },
            source: Source::TextLike(TextLikeGenerator::new(dimension as usize, seed)),
            queries: None,
        })
    }

    pub fn read_files(
        base_path: &Path,
        queries_path: Option<&Path>,
        row_count: Option<u32>,
        seed: u64,
    ) -> Result<Self> {
        let mut base = read_vectors(base_path)?;
        let available = base.get_row_count();
        let row_count = row_count.map_or(available, |count| count as usize);
        let required = row_count.max(MIN_ROW_COUNT);
        ensure!(
            available >= required,
            "{} has {available} rows, expected at least {required}",
            base_path.display()
        );
        base.values.truncate(row_count * base.dimension);
        let queries = queries_path.map(read_vectors).transpose()?;
        if let Some(queries) = &queries {
            ensure!(
                queries.dimension == base.dimension,
                "--queries has dimension {}, but --base has dimension {}",
                queries.dimension,
                base.dimension
            );
        }
        Ok(Self::create_from_matrices(base, queries, seed))
    }

    fn create_from_matrices(base: Matrix, queries: Option<Matrix>, seed: u64) -> Self {
        let first_row: Vec<_> = base
            .get_row(0)
            .iter()
            .flat_map(|x| x.to_le_bytes())
            .collect();
        Self {
            settings: DataSettings {
                row_count: base.get_row_count() as u32,
                dimension: base.dimension as u32,
                seed,
                schema: Schema::default(),
                base_checksum: Some(crc32fast::hash(&first_row)),
            },
            source: Source::File {
                order: order_by_similarity(&base),
                base,
            },
            queries,
        }
    }

    pub fn get_dimension(&self) -> usize {
        self.settings.dimension as usize
    }

    fn create_rng(&self, draw: u64) -> Xoshiro256PlusPlus {
        let salt: u64 = Xoshiro256PlusPlus::seed_from_u64(self.settings.seed).random();
        Xoshiro256PlusPlus::seed_from_u64(salt ^ draw)
    }

    fn fill_new_vector(&self, draw: u64, vector: &mut [f32]) {
        let (base, order) = match &self.source {
            Source::Synthetic(generator) => return generator.fill_vector(draw, vector),
            Source::TextLike(generator) => return generator.fill_vector(draw, vector),
            Source::File { base, order } => (base, order),
        };
        let mut rng = self.create_rng(draw);
        let start = rng.random_range(0..=order.len() - NEIGHBORHOOD_ROW_COUNT);
        let offsets = rand::seq::index::sample_array::<_, 3>(&mut rng, NEIGHBORHOOD_ROW_COUNT);
        let [a, b, c] = offsets
            .expect("a neighborhood has at least 3 rows")
            .map(|offset| base.get_row(order[start + offset] as usize));
        // Without this variation the 3,360 mixes of a neighborhood would repeat on small files.
        let weight = MIX_WEIGHTS[1] * rng.random_range(0.95..1.05);
        for (((value, a), b), c) in vector.iter_mut().zip(a).zip(b).zip(c) {
            *value = MIX_WEIGHTS[0] * a + weight * b + MIX_WEIGHTS[2] * c;
        }
    }

    /// Returns the vectors of `versions`, one after another.
    pub fn create_row_vectors(&self, versions: &[Version]) -> Vec<f32> {
        let mut values = vec![0.0; versions.len() * self.get_dimension()];
        if let Source::TextLike(generator) = &self.source {
            let draws = Vec::from_iter(versions.iter().map(|version| version.get_draw()));
            generator.fill_vectors(&draws, &mut values);
        } else {
            for (version, vector) in versions.iter().zip(values.chunks_mut(self.get_dimension())) {
                match &self.source {
                    Source::File { base, .. }
                        if version.revision == 0 && version.row < self.settings.row_count =>
                    {
                        vector.copy_from_slice(base.get_row(version.row as usize));
                    }
                    _ => self.fill_new_vector(version.get_draw(), vector),
                }
            }
        }
        let vector_type = self.settings.schema.vector_type;
        vector_type.round_vector(&values).unwrap_or(values)
    }

    pub fn create_row_vector(&self, version: Version) -> Vec<f32> {
        self.create_row_vectors(&[version])
    }

    /// Returns an independent query. Different values of `draw` give different queries.
    pub fn create_query(&self, draw: u64) -> Vec<f32> {
        let mut vector = vec![0.0; self.get_dimension()];
        match &self.queries {
            Some(queries) => {
                let mut rng = self.create_rng(draw);
                let index = rng.random_range(0..queries.get_row_count());
                vector.copy_from_slice(queries.get_row(index));
                perturb_vector(&mut vector, QUERY_NOISE, &mut rng);
            }
            None => self.fill_new_vector(draw | QUERY_DRAW_BIT, &mut vector),
        }
        vector
    }

    /// Returns a query near `row_vector` but not equal to it.
    pub fn create_nearby_query(&self, row_vector: &[f32], draw: u64) -> Vec<f32> {
        let mut vector = row_vector.to_vec();
        perturb_vector(&mut vector, NEARBY_NOISE, &mut self.create_rng(draw));
        vector
    }
}

fn read_vectors(path: &Path) -> Result<Matrix> {
    let matrix = read_npy(path)?;
    ensure!(!matrix.values.is_empty(), "{} has no rows", path.display());
    for (index, row) in matrix.values.chunks(matrix.dimension).enumerate() {
        ensure!(
            compute_dot(row, row).is_normal(),
            "row {index} of {} is zero or not finite, so it has no cosine similarity",
            path.display()
        );
    }
    Ok(matrix)
}

/// Scales `vector` to unit length and adds uniform noise whose expected length is `noise_length`.
fn perturb_vector(vector: &mut [f32], noise_length: f32, rng: &mut impl Rng) {
    normalize(vector);
    let width = noise_length * (12.0 / vector.len() as f32).sqrt();
    for value in vector {
        *value += width * (rng.random::<f32>() - 0.5);
    }
}

pub(crate) fn compute_cosine(a: &[f32], b: &[f32]) -> f32 {
    compute_dot(a, b) / (compute_dot(a, a).sqrt() * compute_dot(b, b).sqrt())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the mean cosine between each of `queries` and its `rank`-th nearest row, from 0.
    fn compute_mean_cosine(rows: &[Vec<f32>], queries: &[Vec<f32>], rank: usize) -> f32 {
        let cosines = queries.iter().map(|query| {
            let mut cosines: Vec<_> = rows.iter().map(|row| compute_cosine(query, row)).collect();
            *cosines
                .select_nth_unstable_by(rank, |a, b| b.total_cmp(a))
                .1
        });
        cosines.sum::<f32>() / queries.len() as f32
    }

    #[test]
    fn new_vectors_follow_the_file_without_repeating_it() {
        let base = Generator::new(64, 5).generate_rows(0, 10_000);
        let vectors = Vectors::create_from_matrices(base, None, 1);
        let create_rows = |revision| -> Vec<_> {
            let versions = (0..10_000).map(|row| Version { row, revision });
            versions.map(|v| vectors.create_row_vector(v)).collect()
        };
        let (loaded, new) = (create_rows(0), create_rows(1));
        let synthetic = Vectors::create_synthetic(None, 64, 5);
        let queries: Vec<_> = (0..100).map(|draw| synthetic.create_query(draw)).collect();
        let [before, after] = [&loaded, &new].map(|rows| compute_mean_cosine(rows, &queries, 9));
        assert!((before - after).abs() < 0.02, "{before} and {after}");
        assert!(compute_mean_cosine(&loaded, &new[..100], 0) < 0.9);
    }

    #[test]
    fn nearby_query_is_close_but_not_equal() {
        let vectors = Vectors::create_synthetic(None, 64, 1);
        let row = vectors.create_query(1);
        let cosine = compute_cosine(&row, &vectors.create_nearby_query(&row, 2));
        assert!((0.95..0.99).contains(&cosine), "{cosine}");
    }
}
