//! Lloyd's algorithm on vectors in memory, in steps of any length.

use tidegate_kernels::{CentroidCode, CentroidScan, CentroidTable, TableQuery, run_vectorized};

use super::clustering::Vectors;

const UNASSIGNED: usize = usize::MAX;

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

/// The mean of some vectors, and their indexes.
pub(super) struct Cluster {
    pub centroid: Vec<f32>,
    pub members: Vec<usize>,
}

/// A clustering in progress.
pub(super) struct KMeans {
    dimension: usize,
    /// The vectors minus `origin`, their mean, which keeps quantization errors small.
    values: Vec<f32>,
    origin: Vec<f32>,
    queries: Vec<TableQuery>,
    assignments: Vec<usize>,
    /// The centroids of the last iteration, and the sizes of their clusters.
    table: CentroidTable,
    centroids: Vec<CentroidCode>,
    sizes: Vec<usize>,
    /// The sums and sizes of the clusters that `assignments` gives.
    sums: Vec<f32>,
    next_sizes: Vec<usize>,
    next_index: usize,
    remaining_iteration_count: usize,
}

impl KMeans {
    /// Starts `iteration_count` iterations for clusters of about `mean_size` of the vectors in
    /// `values`, of which there must be at least one.
    pub fn new(
        mut values: Vec<f32>,
        dimension: usize,
        mean_size: usize,
        iteration_count: usize,
    ) -> Self {
        let vector_count = values.len() / dimension;
        let cluster_count = ((vector_count + mean_size / 2) / mean_size).max(1);
        let seeds = Vec::from_iter(
            (0..cluster_count).map(|cluster| cluster * vector_count / cluster_count),
        );
        let origin = Vectors {
            values: &values,
            dimension,
        }
        .compute_mean(&seeds);
        (values.chunks_exact_mut(dimension)).for_each(|vector| add_scaled(vector, -1.0, &origin));
        let quantize_seed = |&seed: &usize| {
            CentroidCode::quantize_unclipped(&values[seed * dimension..][..dimension])
        };
        let centroids: Vec<_> = seeds.iter().map(quantize_seed).collect();
        Self {
            dimension,
            queries: values
                .chunks_exact(dimension)
                .map(TableQuery::new)
                .collect(),
            values,
            origin,
            assignments: vec![UNASSIGNED; vector_count],
            table: CentroidTable::new(dimension, centroids.iter()),
            centroids,
            sizes: vec![0; cluster_count],
            sums: vec![0.0; cluster_count * dimension],
            next_sizes: vec![0; cluster_count],
            next_index: 0,
            remaining_iteration_count: iteration_count,
        }
    }

    /// Assigns up to `max_count` vectors, and returns whether all iterations have ended.
    pub fn advance(&mut self, max_count: usize) -> bool {
        let (dimension, mut scan) = (self.dimension, CentroidScan::default());
        for _ in 0..max_count {
            if self.next_index == self.assignments.len() {
                if self.remaining_iteration_count <= 1 {
                    return true;
                }
                self.start_iteration();
            }
            let vector = &self.values[self.next_index * dimension..][..dimension];
            self.table
                .scan_query(&self.queries[self.next_index], &mut scan);
            let assignment = &mut self.assignments[self.next_index];
            let own_factor = self
                .sizes
                .get(*assignment)
                .map(|&size| (*assignment, compute_exclusion_factor(size)));
            let previous = std::mem::replace(assignment, scan.find_nearest(own_factor));
            if previous != *assignment {
                for (cluster, change) in [(previous, -1), (*assignment, 1)] {
                    if let Some(size) = self.next_sizes.get_mut(cluster) {
                        *size = size.wrapping_add_signed(change);
                        add_scaled(
                            &mut self.sums[cluster * dimension..][..dimension],
                            change as f32,
                            vector,
                        );
                    }
                }
            }
            self.next_index += 1;
        }
        false
    }

    fn start_iteration(&mut self) {
        let sums = self.sums.chunks_exact(self.dimension);
        for ((centroid, sum), &size) in self.centroids.iter_mut().zip(sums).zip(&self.next_sizes) {
            if size > 0 {
                *centroid = CentroidCode::quantize_unclipped(sum);
                centroid.step /= size as f32;
            }
        }
        self.table = CentroidTable::new(self.dimension, self.centroids.iter());
        self.sizes.clone_from(&self.next_sizes);
        self.next_index = 0;
        self.remaining_iteration_count -= 1;
    }

    /// Returns the clusters that are not empty. All iterations must have ended.
    pub fn list_clusters(&self) -> Vec<Cluster> {
        let sums = self.sums.chunks_exact(self.dimension);
        let mut clusters = Vec::from_iter(sums.zip(&self.next_sizes).map(|(sum, &size)| {
            let mut centroid = self.origin.clone();
            add_scaled(&mut centroid, (size as f32).recip(), sum);
            Cluster {
                centroid,
                members: Vec::with_capacity(size),
            }
        }));
        for (index, &cluster) in self.assignments.iter().enumerate() {
            clusters[cluster].members.push(index);
        }
        clusters.retain(|cluster| !cluster.members.is_empty());
        clusters
    }
}

/// Returns the factor by which a vector's squared distance from the mean of its cluster of `size`
/// grows when the vector is excluded from that mean. Without it, long vectors rarely change clusters.
fn compute_exclusion_factor(size: usize) -> f32 {
    let size = size.max(2) as f32;
    (size / (size - 1.0)).powi(2)
}
