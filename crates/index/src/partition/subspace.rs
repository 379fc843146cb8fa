//! The learned axes in which a tree of long vectors keeps its centroids and entries.
//!
//! A vector's *head* is its projection on those axes, and its *remainder* is the rest. Of that, a tree keeps
//! only the norm, as the last value of the head. It is scaled down so far that it changes no distance.
//! `journal/decisions/indexes/projected-codes.md` has the measurements.

use rustc_hash::FxHashSet;
use tidegate_core::Metric;
use tidegate_kernels::{Projection, compute_dot, compute_dot_matrix, compute_squared_l2};

use super::exact_matches::VectorHash;

/// A subspace has a third of the dimensions, within this range. Shorter vectors have none.
const AXIS_COUNT_RANGE: [usize; 2] = [256, 512];

/// The factor of a remainder's norm in the last value of a head.
pub(super) const REMAINDER_SCALE: f32 = 1.0 / 65_536.0;

/// This many vectors stay in the cache between the steps of their projection.
pub(super) const PROJECTION_BATCH_LENGTH: usize = 32;

/// Axes are learned from at least this many distinct vectors for each, so they reveal none of them.
const MIN_VECTORS_PER_AXIS: usize = 6;
/// The first vectors of a sample, which training withholds, are compared with their nearest neighbors in it.
const TESTED_VECTOR_COUNT: usize = 128;
/// The heads must keep this share of those squared distances.
const MIN_KEPT_SHARE: f32 = 0.72;

/// Rounding a vector to int8 changes its squared distances by up to this share of its squared norm.
const ROUNDING_ERROR_SHARE: f32 = 5e-5;
/// Neighbors count as lost to rounding unless they are this many errors apart.
const MIN_DISTANCE_TO_ERROR_RATIO: f32 = 100.0;

/// The squared distance between two remainders is that between their norms, plus a *factor* times the product of
/// those. With `ratio` for the heads' squared distance over the query head's squared norm, the factor is about the
/// least of these multiples of 1, of the root of `ratio`, and of `ratio`.
const REMAINDER_FACTORS: [f32; 3] = [1.9, 1.6, 3.0];
/// The standard error of that term, relative to it.
const RELATIVE_REMAINDER_ERROR: f32 = 0.115;
/// The part of a query's remainder that exceeds the row's is mostly noise, and has this weight in the error.
const NOISE_WEIGHT: f32 = 0.35;
/// Smaller differences between the shares of remainders do not matter.
pub(super) const MIN_SHARE_CHANGE: f32 = 0.04;
/// A query is *typical* unless its remainder's share exceeds this multiple of the rows' mean.
const MAX_TYPICAL_SHARE_RATIO: f32 = 3.0;

#[derive(Clone)]
pub(super) struct Subspace {
    projection: Projection,
    /// The length of a rotated vector.
    input_dimension: usize,
    /// The head of the zero vector. Heads are relative to the median of the rows, which keeps them short.
    pub zero_head: Vec<f32>,
    /// The result of [`Self::measure_remainder_share`] for vectors like those of the training.
    pub remainder_share: f32,
}

impl Subspace {
    /// Returns the number of axes for rotated vectors of `dimension` values, if they can have a subspace.
    /// Under `dot` they cannot: no head bounds a score, and a band would not bound the norms of its rows.
    pub fn choose_axis_count(metric: Metric, dimension: usize) -> Option<usize> {
        let [min_count, max_count] = AXIS_COUNT_RANGE;
        (metric != Metric::Dot && dimension / 3 >= min_count)
            .then(|| (dimension / 3).next_multiple_of(32).min(max_count))
    }

    fn new(projection: Projection, input_dimension: usize, remainder_share: f32) -> Self {
        let mut zero_head = projection.project_vectors(vec![0.0; input_dimension], &mut Vec::new());
        *zero_head.last_mut().expect("there are axes") = 0.0;
        Self {
            projection,
            input_dimension,
            zero_head,
            remainder_share,
        }
    }

    /// Learns `axis_count` axes from the rotated `sample`, which is in random order, on the current thread pool.
    /// Returns `None` if they would lose too much of the distances between neighbors.
    pub fn train(dimension: usize, sample: &[f32], axis_count: usize) -> Option<Self> {
        let mut hashes = FxHashSet::default();
        let vectors = sample
            .chunks(dimension)
            .filter(|vector| hashes.insert(VectorHash::new(vector).0));
        let sample = Vec::from_iter(vectors).concat();
        if sample.len() / dimension < MIN_VECTORS_PER_AXIS * axis_count {
            return None;
        }
        let projection = Projection::train(dimension, &sample, axis_count);
        if projection.get_output_dimension() != axis_count {
            return None;
        }
        let mut subspace = Self::new(projection, dimension, 0.0);
        subspace.remainder_share =
            subspace.measure_remainder_share(&sample[..2 * TESTED_VECTOR_COUNT * dimension]);
        (subspace.measure_kept_share(sample) >= MIN_KEPT_SHARE).then_some(subspace)
    }

    /// Returns the mean share that heads keep of the squared distances between neighbors in `sample`.
    fn measure_kept_share(&self, mut sample: Vec<f32>) -> f32 {
        let dimension = self.input_dimension;
        // Dot products of vectors with a large common offset would not resolve their distances.
        let first_vector = sample[..dimension].to_vec();
        let uncentered = sample.clone();
        for vector in sample.chunks_mut(dimension) {
            vector
                .iter_mut()
                .zip(&first_vector)
                .for_each(|(value, first)| *value -= first);
        }
        let norms = Vec::from_iter(
            sample
                .chunks(dimension)
                .map(|vector| compute_dot(vector, vector)),
        );
        let mut dots = vec![0.0; TESTED_VECTOR_COUNT * norms.len()];
        compute_dot_matrix(
            dimension,
            &sample[..TESTED_VECTOR_COUNT * dimension],
            &sample,
            &mut dots,
        );
        let shares = dots.chunks(norms.len()).enumerate().map(|(index, dots)| {
            let get_score = |other: usize| norms[other] - 2.0 * dots[other];
            let others = (0..norms.len()).filter(|&other| other != index);
            let nearest =
                others.min_by(|&left, &right| get_score(left).total_cmp(&get_score(right)));
            let pair = [index, nearest.expect("the sample has several vectors")];
            let pair = pair.map(|index| &uncentered[index * dimension..][..dimension]);
            let heads = self.project_vectors(pair.concat());
            let (head, other_head) = heads.split_at(self.get_axis_count());
            let distance = compute_squared_l2(pair[0], pair[1]);
            match self.describe_query(head).is_resolved(distance) {
                true => compute_squared_l2(head, other_head) / distance,
                false => 0.0,
            }
        });
        shares.sum::<f32>() / TESTED_VECTOR_COUNT as f32
    }

    /// Returns the mean share of the remainders in the squared distances of the rotated `vectors` from the origin.
    pub fn measure_remainder_share(&self, vectors: &[f32]) -> f32 {
        let heads = self.project_vectors(vectors.to_vec());
        let shares = heads.chunks(self.get_axis_count()).map(|head| {
            let Remainder {
                norm,
                squared_head_norm,
                ..
            } = self.describe_query(head);
            norm * norm / (norm * norm + squared_head_norm)
        });
        shares.sum::<f32>() / (vectors.len() / self.input_dimension) as f32
    }

    pub fn get_axis_count(&self) -> usize {
        self.zero_head.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.projection.get_memory_bytes()
    }

    /// Returns the heads of the consecutive rotated `vectors`.
    pub fn project_vectors(&self, vectors: Vec<f32>) -> Vec<f32> {
        let mut squared_norms = Vec::with_capacity(PROJECTION_BATCH_LENGTH);
        let mut heads = self.projection.project_vectors(vectors, &mut squared_norms);
        for (head, squared_norm) in heads.chunks_mut(self.get_axis_count()).zip(squared_norms) {
            let last_index = head.len() - 1;
            head[last_index] = 0.0;
            head[last_index] =
                (squared_norm - compute_dot(head, head)).max(0.0).sqrt() * REMAINDER_SCALE;
        }
        heads
    }

    /// Returns the remainder of the query with `head`.
    pub fn describe_query(&self, head: &[f32]) -> Remainder {
        let norm = head[head.len() - 1] / REMAINDER_SCALE;
        let squared_head_norm = compute_dot(head, head).max(f32::MIN_POSITIVE);
        Remainder {
            norm,
            squared_head_norm,
            is_typical: norm * norm
                <= (MAX_TYPICAL_SHARE_RATIO * self.remainder_share).max(MIN_SHARE_CHANGE)
                    * (squared_head_norm + norm * norm),
            rounding_error: ROUNDING_ERROR_SHARE * (squared_head_norm + norm * norm),
        }
    }

    pub fn write_bytes(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.remainder_share.to_le_bytes());
        self.projection.write_bytes(bytes);
    }

    /// Reads a subspace for rotated vectors of `dimension` values, which must fill `bytes`.
    pub fn from_bytes(bytes: &[u8], metric: Metric, dimension: usize) -> Option<Self> {
        let (&share, mut bytes) = bytes.split_first_chunk()?;
        let projection = Projection::read_bytes(
            &mut bytes,
            dimension,
            Self::choose_axis_count(metric, dimension)?,
        )?;
        bytes
            .is_empty()
            .then(|| Self::new(projection, dimension, f32::from_le_bytes(share)))
    }
}

/// What the head of a query lacks. The default is that of a tree without a subspace.
#[derive(Clone, Copy, Default)]
pub(super) struct Remainder {
    pub norm: f32,
    /// The squared distance of the head from the origin.
    squared_head_norm: f32,
    /// Whether estimates are unbiased enough to be compared with exact distances.
    pub is_typical: bool,
    pub rounding_error: f32,
}

impl Remainder {
    /// Returns whether heads at the squared `distance` from the query differ by far more than their rounding.
    pub fn is_resolved(self, distance: f32) -> bool {
        distance > MIN_DISTANCE_TO_ERROR_RATIO * self.rounding_error
    }

    /// Estimates the squared distance from the remainder of a row, which has `row_norm`, and returns it with its
    /// standard error. The heads are at the squared distance `head_distance`.
    #[inline]
    pub fn estimate_distance(self, head_distance: f32, row_norm: f32) -> [f32; 2] {
        let [max_factor, root_factor, linear_factor] = REMAINDER_FACTORS;
        // `max` replaces the NaN of a tree without a subspace.
        let ratio = (head_distance / self.squared_head_norm).max(0.0);
        let product = row_norm
            * max_factor
                .min(root_factor * ratio.sqrt())
                .min(linear_factor * ratio);
        let shared_norm = row_norm.min(self.norm).max(NOISE_WEIGHT * self.norm);
        [
            (self.norm - row_norm).powi(2) + product * self.norm,
            RELATIVE_REMAINDER_ERROR * product * shared_norm + self.rounding_error,
        ]
    }
}
