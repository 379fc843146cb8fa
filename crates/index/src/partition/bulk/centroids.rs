//! Computes the centroids of clusters in all dimensions, from one pass over the rows in slot order.

use arrayvec::ArrayVec;
use parking_lot::Mutex;
use rayon::prelude::*;
use tidegate_kernels::{compute_squared_l2, run_vectorized};

use super::kmeans::Cluster;
use super::{READ_BATCH_LENGTH, RowSource};
use crate::partition::clustering::{MIN_CLUSTER_SIZE, round_centroid};
use crate::partition::exact_matches::VectorHash;
use crate::partition::layer::Band;
use crate::partition::rebuild::ListImage;

const NO_CLUSTER: u32 = u32::MAX;
/// A mean counts the copies of this many vectors once, as the tree does with all copies.
const MAX_HASH_COUNT: usize = 32;
/// Rotated vectors that differ do so in almost every value.
const HASHED_VALUE_COUNT: usize = 32;

#[derive(Default)]
struct RunningMean {
    values: Vec<f32>,
    count: usize,
    hashes: ArrayVec<VectorHash, MAX_HASH_COUNT>,
    /// The least squared distance of a row from the mean of the rows before it.
    min_distance: f32,
}

impl RunningMean {
    fn add_vector(&mut self, vector: &[f32]) {
        let hash = VectorHash::new(&vector[..vector.len().min(HASHED_VALUE_COUNT)]);
        if self.hashes.contains(&hash) {
            return;
        }
        self.hashes.extend((!self.hashes.is_full()).then_some(hash));
        self.count += 1;
        if self.count == 1 {
            (self.values, self.min_distance) = (vector.to_vec(), f32::INFINITY);
            return;
        }
        self.min_distance = compute_squared_l2(vector, &self.values).min(self.min_distance);
        let weight = (self.count as f32).recip();
        run_vectorized(
            #[inline(always)]
            || {
                for (mean, value) in self.values.iter_mut().zip(vector) {
                    *mean += weight * (value - *mean);
                }
            },
        );
    }
}

pub(super) struct CentroidPass {
    /// The cluster of each row.
    labels: Vec<u32>,
    means: Vec<Mutex<RunningMean>>,
}

impl CentroidPass {
    /// `clusters` hold indexes below `row_count`.
    pub fn new(clusters: &[Cluster], row_count: usize) -> Self {
        let mut labels = vec![NO_CLUSTER; row_count];
        for (label, cluster) in (0..).zip(clusters) {
            cluster.iter().for_each(|&row| labels[row as usize] = label);
        }
        let means = clusters.iter().map(|_| Mutex::default()).collect();
        Self { labels, means }
    }

    /// Reads `slots`, which are the rows from `first_row` on, except those for which `is_removed` holds.
    pub fn add_rows(
        &self,
        source: RowSource,
        (first_row, slots): (usize, &[u32]),
        is_removed: impl Fn(u32) -> bool + Sync,
    ) {
        let labels = self.labels[first_row..].par_chunks(READ_BATCH_LENGTH);
        let batches = slots.par_chunks(READ_BATCH_LENGTH).zip(labels);
        batches.for_each(|(slots, labels)| {
            let rows = slots.iter().copied().zip(labels.iter().copied());
            let rows = rows.filter(|&(slot, label)| label != NO_CLUSTER && !is_removed(slot));
            let (slots, labels): (Vec<_>, Vec<_>) = rows.unzip();
            let vectors = source.load_vectors(&slots);
            for (vector, label) in vectors.chunks(source.tree.get_dimension()).zip(labels) {
                self.means[label as usize].lock().add_vector(vector);
            }
        });
    }

    /// Returns the mean of the rows of `cluster`, unless it has too few for a list.
    pub fn get_mean(&self, cluster: u32) -> Option<Vec<f32>> {
        let mean = self.means[cluster as usize].lock();
        (mean.count >= MIN_CLUSTER_SIZE).then(|| mean.values.clone())
    }

    /// Frees the mean of `cluster`, and returns an empty list with it unless it has too few rows.
    pub fn take_list(&self, cluster: u32, band: Band) -> Option<ListImage> {
        let mean = std::mem::take(&mut *self.means[cluster as usize].lock());
        let are_distant = |_: &[f32], min_distance| mean.min_distance > min_distance;
        (mean.count >= MIN_CLUSTER_SIZE).then(|| {
            ListImage::for_rows(band, round_centroid(mean.values, are_distant), mean.count)
        })
    }
}
