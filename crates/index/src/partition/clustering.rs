//! Dividing the vectors of an overfull list by recursive 2-means.

use rayon::ThreadPool;
use tidegate_kernels::{compute_dot, compute_squared_l2, round_to_int8, run_vectorized};

use super::parallel::fill_chunks;

/// Training drops a centroid that attracts fewer distinct vectors. Such a mean is never written to a file:
/// it would reveal its vectors after their deletion.
pub const MIN_CLUSTER_SIZE: usize = 6;

const MAX_ITERATIONS: usize = 6;
const POWER_ITERATIONS: usize = 3;

/// The smaller side of a division gets at least this fraction of the vectors, which keeps it above
/// the size at which a list is merged.
const MIN_SIDE_FRACTION: f32 = 0.38;

/// A centroid is rounded if every squared residual is at least this many times the squared error.
const MIN_RESIDUAL_TO_ERROR_RATIO: f32 = 16.0;

/// Rounds `centroid` to int8 if `are_distant` finds its members beyond the given squared distance from it.
pub(super) fn round_centroid(
    centroid: Vec<f32>,
    are_distant: impl FnOnce(&[f32], f32) -> bool,
) -> Vec<f32> {
    let rounded = round_to_int8(&centroid);
    let min_distance = MIN_RESIDUAL_TO_ERROR_RATIO * compute_squared_l2(&centroid, &rounded);
    if are_distant(&centroid, min_distance) {
        rounded
    } else {
        centroid
    }
}

/// Contiguous vectors, addressed by index.
#[derive(Clone, Copy)]
pub struct Vectors<'a> {
    /// The components of all vectors.
    pub values: &'a [f32],
    /// The components of one vector.
    pub dimension: usize,
}

impl<'a> Vectors<'a> {
    /// Returns the vector `index`.
    #[inline(always)]
    pub fn get_vector(self, index: usize) -> &'a [f32] {
        &self.values[index * self.dimension..][..self.dimension]
    }

    /// Returns the mean of the vectors `members`, of which there must be at least one.
    pub fn compute_mean(self, members: &[usize]) -> Vec<f32> {
        self.compute_weighted_mean(members, |_| 1.0)
    }

    /// Returns the mean of the vectors `members` with positive weights.
    pub fn compute_weighted_mean(
        self,
        members: &[usize],
        get_weight: impl Fn(usize) -> f32,
    ) -> Vec<f32> {
        let (mut mean, mut total_weight) = (vec![0.0; self.dimension], 0.0);
        run_vectorized(
            #[inline(always)]
            || {
                for &member in members {
                    let weight = get_weight(member);
                    total_weight += weight;
                    mean.iter_mut()
                        .zip(self.get_vector(member))
                        .for_each(|(sum, value)| *sum += weight * value);
                }
                mean.iter_mut().for_each(|sum| *sum /= total_weight);
            },
        );
        mean
    }

    /// Rounds `centroid` to int8, which takes a fifth of the memory, unless it has several `members`
    /// and any is so near to it that the error would matter.
    pub(super) fn round_centroid(self, members: &[usize], centroid: Vec<f32>) -> Vec<f32> {
        round_centroid(centroid, |centroid, min_distance| {
            let mut vectors = members.iter().map(|&member| self.get_vector(member));
            members.len() == 1
                || vectors.all(|vector| compute_squared_l2(vector, centroid) > min_distance)
        })
    }

    /// Returns clusters of at most `max_size` indexes that cover all vectors.
    pub fn divide(self, max_size: usize) -> Vec<Vec<usize>> {
        let mut pending = vec![(0..self.values.len() / self.dimension).collect::<Vec<_>>()];
        let mut clusters = Vec::new();
        while let Some(mut members) = pending.pop() {
            if members.len() > max_size {
                let boundary = self.bisect(&mut members);
                pending.push(members.split_off(boundary));
                pending.push(members);
            } else if !members.is_empty() {
                clusters.push(members);
            }
        }
        clusters
    }

    /// Bisects up to `max_count` of the largest `clusters`, which must have at least two members.
    pub(super) fn bisect_largest(
        self,
        clusters: &mut Vec<Vec<usize>>,
        max_count: usize,
        thread_pool: Option<&ThreadPool>,
    ) {
        clusters.sort_unstable_by_key(Vec::len);
        let half_size = clusters.last().map_or(0, Vec::len) / 2;
        let start = clusters.partition_point(|members| members.len() <= half_size);
        let largest = clusters.drain(start.max(clusters.len().saturating_sub(max_count))..);
        let mut pairs = Vec::from_iter(largest.map(|members| [members, Vec::new()]));
        fill_chunks(thread_pool, &mut pairs, 1, |_, chunk| {
            let [members, second_half] = &mut chunk[0];
            let boundary = self.bisect(members);
            *second_half = members.split_off(boundary);
        });
        clusters.extend(pairs.into_flattened());
    }

    /// Reorders `members` into two clusters and returns the index at which the second begins.
    fn bisect(self, members: &mut [usize]) -> usize {
        let count = members.len();
        let min_side = ((count as f32 * MIN_SIDE_FRACTION).ceil() as usize).min(count / 2);
        let mut direction = self.find_principal_direction(members);
        let mut threshold = compute_dot(&direction, &self.compute_mean(members));
        let mut projections = Vec::with_capacity(count);
        let mut boundary = 0;
        for _ in 0..MAX_ITERATIONS {
            projections.clear();
            projections.extend(
                members
                    .iter()
                    .map(|&member| (compute_dot(&direction, self.get_vector(member)), member)),
            );
            let is_stable = projections
                .iter()
                .enumerate()
                .all(|(index, pair)| (pair.0 < threshold) == (index < boundary));
            if is_stable && boundary > 0 {
                break;
            }
            boundary = match projections.iter().filter(|pair| pair.0 < threshold).count() {
                // Identical vectors have no better division than an even one.
                below_count if below_count % count == 0 => count / 2,
                below_count => below_count.clamp(min_side, count - min_side),
            };
            projections.select_nth_unstable_by(boundary, |a, b| a.0.total_cmp(&b.0));
            members
                .iter_mut()
                .zip(&projections)
                .for_each(|(member, pair)| *member = pair.1);
            let (low, high) = (
                self.compute_mean(&members[..boundary]),
                self.compute_mean(&members[boundary..]),
            );
            direction
                .iter_mut()
                .zip(high.iter().zip(&low))
                .for_each(|(value, (high, low))| *value = high - low);
            threshold = 0.5 * (compute_dot(&direction, &low) + compute_dot(&direction, &high));
        }
        boundary
    }

    /// Approximates the direction of greatest variance by power iteration from the farthest vector.
    fn find_principal_direction(self, members: &[usize]) -> Vec<f32> {
        let mean = self.compute_mean(members);
        let distances = members
            .iter()
            .map(|&member| (compute_squared_l2(self.get_vector(member), &mean), member));
        let (_, farthest) = distances
            .max_by(|a, b| a.0.total_cmp(&b.0))
            .expect("members is not empty");
        let mut direction: Vec<f32> = self
            .get_vector(farthest)
            .iter()
            .zip(&mean)
            .map(|(a, b)| a - b)
            .collect();
        for _ in 0..POWER_ITERATIONS {
            tidegate_kernels::normalize(&mut direction);
            let center = compute_dot(&direction, &mean);
            let mut next = vec![0.0; self.dimension];
            run_vectorized(
                #[inline(always)]
                || {
                    for &member in members {
                        let vector = self.get_vector(member);
                        let weight = compute_dot(&direction, vector) - center;
                        for (sum, (value, mean)) in next.iter_mut().zip(vector.iter().zip(&mean)) {
                            *sum += weight * (value - mean);
                        }
                    }
                },
            );
            direction = next;
        }
        tidegate_kernels::normalize(&mut direction);
        direction
    }
}
