//! Exact nearest neighbors of many queries, from matrix products.

use rayon::prelude::*;
use tidegate_core::Metric;

use crate::{ExactQuery, Matrix, compute_dot, compute_dot_matrix};

/// Rows in one matrix product, which keeps its output in the L2 cache.
const BLOCK_ROW_COUNT: usize = 256;

/// Queries that one thread handles together.
const BLOCK_QUERY_COUNT: usize = 128;

/// Bounds the relative rounding error of a float32 dot product.
const DOT_TOLERANCE: f32 = 1e-4;

/// A row and its distance to a query, as [`ExactQuery`] defines it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Neighbor {
    /// The caller's number for the row.
    pub row: u64,
    /// Lower is better.
    pub distance: f32,
}

/// The exact `k` nearest rows of each query, among the rows added so far.
pub struct GroundTruth {
    metric: Metric,
    dimension: usize,
    k: usize,
    queries: Vec<ExactQuery>,
    neighbors: Vec<Vec<Neighbor>>,
}

impl GroundTruth {
    /// Starts with no rows. Panics if `k` is zero.
    pub fn new(metric: Metric, queries: &Matrix, k: usize) -> Self {
        assert!(k > 0, "k is 0, expected at least 1");
        let rows = queries.values.chunks_exact(queries.dimension);
        Self {
            metric,
            dimension: queries.dimension,
            k,
            queries: rows.map(|query| ExactQuery::new(metric, query)).collect(),
            neighbors: vec![Vec::new(); queries.get_row_count()],
        }
    }

    /// Adds the contiguous `rows`, numbered from `first_row`, using all cores.
    pub fn add_rows(&mut self, first_row: u64, rows: &[f32]) {
        let (metric, dimension, k) = (self.metric, self.dimension, self.k);
        let squared_norms: Vec<f32> = rows
            .par_chunks(dimension)
            .with_min_len(1024)
            .map(|row| compute_dot(row, row))
            .collect();
        let blocks = self.queries.par_chunks(BLOCK_QUERY_COUNT);
        blocks
            .zip(self.neighbors.par_chunks_mut(BLOCK_QUERY_COUNT))
            .for_each(|(queries, neighbors)| {
                let packed: Vec<f32> = queries
                    .iter()
                    .flat_map(ExactQuery::get_vector)
                    .copied()
                    .collect();
                let query_norms: Vec<f32> = packed
                    .chunks(dimension)
                    .map(|query| compute_dot(query, query).sqrt())
                    .collect();
                let mut dots = Vec::new();
                for (block_index, block) in rows.chunks(BLOCK_ROW_COUNT * dimension).enumerate() {
                    let (start, row_count) =
                        (block_index * BLOCK_ROW_COUNT, block.len() / dimension);
                    let norms: Vec<f32> = squared_norms[start..][..row_count]
                        .iter()
                        .map(|x| x.sqrt())
                        .collect();
                    dots.resize(queries.len() * row_count, 0.0);
                    compute_dot_matrix(dimension, &packed, block, &mut dots);
                    for (index, dots) in dots.chunks(row_count).enumerate() {
                        let best = &mut neighbors[index];
                        for (offset, (&dot, &row_norm)) in dots.iter().zip(&norms).enumerate() {
                            let bound = bound_distance(metric, dot, query_norms[index], row_norm);
                            if best.len() == k && bound > best[k - 1].distance {
                                continue;
                            }
                            let distance = queries[index]
                                .compute_distance(&block[offset * dimension..][..dimension]);
                            let rank = best.partition_point(|other| other.distance <= distance);
                            best.insert(
                                rank,
                                Neighbor {
                                    row: first_row + (start + offset) as u64,
                                    distance,
                                },
                            );
                            best.truncate(k);
                        }
                    }
                }
            });
    }

    /// Returns the nearest rows of query `query_index`, best first.
    pub fn get_neighbors(&self, query_index: usize) -> &[Neighbor] {
        &self.neighbors[query_index]
    }
}

/// Returns a lower bound on the distance of two vectors, from their rounded dot product.
#[inline(always)]
fn bound_distance(metric: Metric, dot: f32, query_norm: f32, row_norm: f32) -> f32 {
    match metric {
        Metric::Cosine => -dot / row_norm - DOT_TOLERANCE,
        Metric::Dot => -dot - DOT_TOLERANCE * query_norm * row_norm,
        Metric::L2 => (query_norm.powi(2) + row_norm.powi(2)) * (1.0 - DOT_TOLERANCE) - 2.0 * dot,
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn matches_sorting_all_distances() {
        let mut rng = SmallRng::seed_from_u64(3);
        let [mut rows, queries] = [1000, 130].map(|row_count| Matrix {
            dimension: 20,
            values: (0..row_count * 20)
                .map(|_| rng.random_range(-1.0..1.0))
                .collect(),
        });
        for (index, value) in rows.values.iter_mut().enumerate() {
            *value *= 1.0 + (index / 20 % 7) as f32;
        }
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            let mut truth = GroundTruth::new(metric, &queries, 5);
            truth.add_rows(0, &rows.values[..300 * 20]);
            truth.add_rows(300, &rows.values[300 * 20..]);
            for index in 0..queries.get_row_count() {
                let mut distances = vec![0.0; 1000];
                ExactQuery::new(metric, queries.get_row(index))
                    .compute_distances(&rows.values, &mut distances);
                let mut expected: Vec<_> = (0..)
                    .zip(distances)
                    .map(|(row, distance)| Neighbor { row, distance })
                    .collect();
                expected.sort_by(|a, b| a.distance.total_cmp(&b.distance));
                assert_eq!(truth.get_neighbors(index), &expected[..5]);
            }
        }
    }
}
