//! K-means on vectors in memory, with Hartigan's criterion for moving a vector.
//!
//! In many dimensions, a vector is much nearer to a mean that includes it, and to the mean of a larger
//! cluster. Without corrections for both, few vectors would move, and large clusters would grow.

use rayon::ThreadPool;
use tidegate_kernels::{CentroidCode, CentroidScan, CentroidTable, TableQuery, run_vectorized};

use super::clustering::Vectors;
use super::parallel::fill_chunks;

const ITERATION_COUNT: usize = 12;

/// The vectors that one thread processes at a time.
pub(super) const CHUNK_LENGTH: usize = 256;

/// Distances are also multiplied by this power of a cluster's size over the mean size.
const BALANCE_EXPONENT: f32 = 0.03;

/// Adds `factor * values` to `sums`.
fn add_scaled(sums: &mut [f32], factor: f32, values: &[f32]) {
    run_vectorized(
        #[inline(always)]
        || {
            sums.iter_mut()
                .zip(values)
                .for_each(|(sum, value)| *sum += factor * value)
        },
    );
}

/// A clustering in progress. Every method takes the same vectors.
pub(super) struct KMeans {
    /// About the mean of the vectors. Subtracting it keeps quantization errors small.
    origin: Vec<f32>,
    queries: Vec<TableQuery>,
    assignments: Vec<Option<usize>>,
    sums: Vec<Vec<f32>>,
    sizes: Vec<f32>,
    mean_size: f32,
    iteration_count: usize,
}

/// Sets `centered` to `vector - origin`.
fn subtract_origin(vector: &[f32], origin: &[f32], centered: &mut Vec<f32>) {
    vector.clone_into(centered);
    add_scaled(centered, -1.0, origin);
}

impl KMeans {
    /// Starts from `clusters` of indexes of `vectors`, which need not cover them. None may be empty.
    pub fn new(
        vectors: Vectors,
        clusters: &[Vec<usize>],
        thread_pool: Option<&ThreadPool>,
    ) -> Self {
        let origin =
            vectors.compute_mean(&Vec::from_iter(clusters.iter().map(|members| members[0])));
        let mut assignments = vec![None; vectors.values.len() / vectors.dimension];
        for (cluster, members) in clusters.iter().enumerate() {
            members
                .iter()
                .for_each(|&index| assignments[index] = Some(cluster));
        }
        let mut sums = vec![vec![0.0; vectors.dimension]; clusters.len()];
        fill_chunks(thread_pool, &mut sums, 1, |cluster, sums| {
            let mut centered = Vec::new();
            for &index in &clusters[cluster] {
                subtract_origin(vectors.get_vector(index), &origin, &mut centered);
                add_scaled(&mut sums[0], 1.0, &centered);
            }
        });
        let mut queries = Vec::from_iter(assignments.iter().map(|_| TableQuery::default()));
        fill_chunks(thread_pool, &mut queries, CHUNK_LENGTH, |start, queries| {
            let mut centered = Vec::new();
            for (index, query) in (start..).zip(queries) {
                subtract_origin(vectors.get_vector(index), &origin, &mut centered);
                *query = TableQuery::new(&centered);
            }
        });
        let sizes = Vec::from_iter(clusters.iter().map(|members| members.len() as f32));
        Self {
            origin,
            queries,
            assignments,
            sums,
            mean_size: sizes.iter().sum::<f32>() / sizes.len() as f32,
            sizes,
            iteration_count: 0,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.iteration_count == ITERATION_COUNT
    }

    /// Assigns each vector to its best cluster, or to none if its squared distance from that exceeds its
    /// element of `max_distances`.
    pub fn run_iteration(
        &mut self,
        vectors: Vectors,
        max_distances: &[f32],
        thread_pool: Option<&ThreadPool>,
    ) {
        let (table, sizes) = (
            create_table(vectors.dimension, &self.sums, &self.sizes),
            self.sizes.iter(),
        );
        let weights = Vec::from_iter(
            sizes
                .clone()
                .map(|size| compute_weight(size.max(1.0), self.mean_size)),
        );
        let own_factors = Vec::from_iter(sizes.map(|size| compute_exclusion_factor(size.max(2.0))));
        let previous_assignments = self.assignments.clone();
        fill_chunks(
            thread_pool,
            &mut self.assignments,
            CHUNK_LENGTH,
            |start, assignments| {
                let mut scan = CentroidScan::default();
                for (index, assignment) in (start..).zip(assignments) {
                    table.scan_query(&self.queries[index], &mut scan);
                    let own_factor = assignment.map(|cluster| (cluster, own_factors[cluster]));
                    let nearest = scan.find_nearest(&weights, own_factor);
                    *assignment =
                        (scan.get_distances()[nearest] <= max_distances[index]).then_some(nearest);
                }
            },
        );
        let mut centered = Vec::new();
        for (index, previous) in previous_assignments.into_iter().enumerate() {
            if previous == self.assignments[index] {
                continue;
            }
            subtract_origin(vectors.get_vector(index), &self.origin, &mut centered);
            for (cluster, change) in [(previous, -1.0), (self.assignments[index], 1.0)] {
                if let Some(cluster) = cluster {
                    add_scaled(&mut self.sums[cluster], change, &centered);
                    self.sizes[cluster] += change;
                }
            }
        }
        self.iteration_count += 1;
    }

    /// Returns the indexes in each cluster.
    pub fn list_clusters(&self) -> Vec<Vec<usize>> {
        let mut clusters = vec![Vec::new(); self.sizes.len()];
        for (index, assignment) in self.assignments.iter().enumerate() {
            assignment.inspect(|&cluster| clusters[cluster].push(index));
        }
        clusters
    }
}

/// Returns the means of the clusters that have `sums` and `sizes`.
fn create_table(dimension: usize, sums: &[Vec<f32>], sizes: &[f32]) -> CentroidTable {
    let centroids = Vec::from_iter(sums.iter().zip(sizes).map(|(sum, size)| {
        let mut centroid = CentroidCode::quantize_unclipped(sum);
        centroid.step /= size.max(1.0);
        centroid
    }));
    CentroidTable::new(dimension, centroids.iter())
}

/// Returns the cost of joining a cluster of `size`, for each unit of squared distance from its mean.
pub(super) fn compute_weight(size: f32, mean_size: f32) -> f32 {
    size / (size + 1.0) * (size / mean_size).powf(BALANCE_EXPONENT)
}

/// Returns the factor by which a vector's squared distance from the mean of its cluster of `size`
/// grows when the vector is excluded from that mean.
pub(super) fn compute_exclusion_factor(size: f32) -> f32 {
    (size / (size - 1.0)).powi(2)
}
