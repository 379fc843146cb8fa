//! A learned linear map from vectors to the few axes that hold most of their variance.

use rayon::prelude::*;

use crate::{
    Int8Matrix, Panel, Rotation, compute_dot, compute_dot_matrix, normalize, run_vectorized,
};

/// The rounds of subspace iteration. Further ones add under 0.5% of the variance.
const ITERATION_COUNT: usize = 3;
/// One in this many sampled vectors is withheld, to test the axes.
const TEST_DIVISOR: usize = 8;
/// Axes that hold less of the withheld vectors' variance are not used.
const MIN_VARIANCE_SHARE: f32 = 0.65;
/// An axis is dependent on the earlier ones if this share of its squared norm is orthogonal to them.
const MIN_ORTHOGONAL_SHARE: f32 = 1e-8;
/// The rows of a matrix product that one thread computes at a time.
const CHUNK_LENGTH: usize = 64;

/// Subtracts an origin, and multiplies by orthonormal axes. They span about the same space as the first
/// principal axes, and are rotated within it so that all outputs have a similar variance.
#[derive(Clone)]
pub struct Projection {
    origin: Vec<f32>,
    /// Absent if every dimension is kept.
    axes: Option<Panel>,
    output_dimension: usize,
}

impl Projection {
    /// Learns `axis_count` axes from the consecutive vectors in `sample`, on the current thread pool.
    /// It keeps all dimensions instead if those axes would lose too much, as with a flat spectrum.
    /// Both `dimension` and `axis_count` are multiples of 32.
    pub fn train(dimension: usize, sample: &[f32], axis_count: usize) -> Self {
        // The median, and unit norms below, keep a few very long vectors from deciding the result.
        let mut columns = transpose(sample, dimension);
        let row_count = sample.len() / dimension;
        let medians = (columns.par_chunks_mut(row_count)).map(|column| {
            *column
                .select_nth_unstable_by(row_count / 2, f32::total_cmp)
                .1
        });
        let mut projection = Self {
            origin: medians.collect(),
            axes: None,
            output_dimension: dimension,
        };
        if axis_count >= dimension || row_count < 2 * axis_count {
            return projection;
        }
        let mut rows = sample.to_vec();
        projection.subtract_origin(&mut rows);
        rows.chunks_mut(dimension).for_each(normalize);
        let (test_rows, rows) = rows.split_at(row_count / TEST_DIVISOR * dimension);
        let axes = find_principal_axes(dimension, rows, axis_count);
        let outputs = multiply_rows(dimension, test_rows, &axes);
        if compute_dot(&outputs, &outputs) >= MIN_VARIANCE_SHARE * compute_dot(test_rows, test_rows)
        {
            let (rotation, mut columns) = (Rotation::new(axis_count), transpose(&axes, dimension));
            for column in columns.chunks_mut(axis_count) {
                rotation.rotate(&Vec::from(&*column), column);
            }
            let axes = Int8Matrix::from_vectors(dimension, &transpose(&columns, axis_count));
            projection.axes = Some(Panel::new(&axes.list_rows()));
            projection.output_dimension = axis_count;
        }
        projection
    }

    /// Returns the length of a projected vector.
    pub fn get_output_dimension(&self) -> usize {
        self.output_dimension
    }

    /// Appends a projection that has axes to `bytes`.
    pub fn write_bytes(&self, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(bytemuck::cast_slice(&self.origin));
        let axes = self.axes.as_ref().expect("the projection has axes");
        axes.write_bytes(bytes);
    }

    /// Reads a projection from `dimension` values to `axis_count` from the front of `bytes`.
    pub fn read_bytes(bytes: &mut &[u8], dimension: usize, axis_count: usize) -> Option<Self> {
        Some(Self {
            origin: bytemuck::pod_collect_to_vec(bytes.split_off(..dimension * size_of::<f32>())?),
            axes: Some(Panel::read_bytes(bytes, dimension, axis_count)?),
            output_dimension: axis_count,
        })
    }

    /// Returns the bytes that the projection holds.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(&self.origin[..]) + self.axes.as_ref().map_or(0, Panel::get_memory_bytes)
    }

    fn subtract_origin(&self, vectors: &mut [f32]) {
        run_vectorized(
            #[inline(always)]
            || {
                for vector in vectors.chunks_mut(self.origin.len()) {
                    for (value, origin) in vector.iter_mut().zip(&self.origin) {
                        *value -= origin;
                    }
                }
            },
        );
    }

    /// Returns the projections of the consecutive `vectors`. Appends the squared distance of each vector
    /// from the origin to `squared_norms`; its projection lacks a part of that.
    pub fn project_vectors(&self, mut vectors: Vec<f32>, squared_norms: &mut Vec<f32>) -> Vec<f32> {
        self.subtract_origin(&mut vectors);
        let dimension = self.origin.len();
        squared_norms.extend((vectors.chunks(dimension)).map(|vector| compute_dot(vector, vector)));
        match &self.axes {
            Some(axes) => {
                axes.compute_dots(&Int8Matrix::from_vectors(dimension, &vectors).list_rows())
            }
            None => vectors,
        }
    }
}

fn transpose(values: &[f32], row_length: usize) -> Vec<f32> {
    let (row_count, mut columns) = (values.len() / row_length, vec![0.0; values.len()]);
    let chunks = columns.par_chunks_mut(16 * row_count).enumerate();
    chunks.for_each(|(chunk, columns)| {
        for (row, values) in values.chunks(row_length).enumerate() {
            for (column, &value) in columns.chunks_mut(row_count).zip(&values[16 * chunk..]) {
                column[row] = value;
            }
        }
    });
    columns
}

/// Returns the dot product of each row of `left` with each row of `right`.
fn multiply_rows(dimension: usize, left: &[f32], right: &[f32]) -> Vec<f32> {
    let right_count = right.len() / dimension;
    let mut dots = vec![0.0; left.len() / dimension * right_count];
    (dots.par_chunks_mut(CHUNK_LENGTH * right_count))
        .zip(left.par_chunks(CHUNK_LENGTH * dimension))
        .for_each(|(dots, left)| compute_dot_matrix(dimension, left, right, dots));
    dots
}

/// Returns orthonormal axes by subspace iteration, roughly by descending variance. Those beyond the rank
/// of `rows` are zero.
fn find_principal_axes(dimension: usize, rows: &[f32], axis_count: usize) -> Vec<f32> {
    let (columns, row_count) = (transpose(rows, dimension), rows.len() / dimension);
    // Sums of all rows with pseudo-random signs: some rows alone could be copies of one vector.
    let signs = (0..axis_count * row_count).map(|index| {
        let hash = (index as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        ((hash ^ hash >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 63) as f32 - 0.5
    });
    let mut axes = multiply_rows(row_count, &Vec::from_iter(signs), &columns);
    orthonormalize(dimension, &mut axes);
    for _ in 0..ITERATION_COUNT {
        axes = multiply_rows(row_count, &multiply_rows(dimension, &axes, rows), &columns);
        orthonormalize(dimension, &mut axes);
    }
    axes
}

/// The modified Gram-Schmidt process.
fn orthonormalize(dimension: usize, axes: &mut [f32]) {
    for start in (0..axes.len()).step_by(dimension) {
        let (earlier_axes, axis) = axes[..start + dimension].split_at_mut(start);
        normalize(axis);
        for earlier in earlier_axes.chunks(dimension) {
            let dot = compute_dot(earlier, axis);
            (axis.iter_mut().zip(earlier)).for_each(|(value, earlier)| *value -= dot * earlier);
        }
        if compute_dot(axis, axis) < MIN_ORTHOGONAL_SHARE {
            axis.fill(0.0);
        }
        normalize(axis);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::compute_squared_l2;

    const DIMENSION: usize = 192;

    /// Returns rotated vectors with an offset, which vary in `rank` dimensions.
    fn generate_vectors(rank: usize) -> Vec<f32> {
        let (rng, rotation) = (&mut StdRng::seed_from_u64(1), Rotation::new(DIMENSION));
        let mut vectors = vec![0.0; 1_100 * DIMENSION];
        for vector in vectors.chunks_mut(DIMENSION) {
            let mut values = [100.0; DIMENSION];
            values[..rank].fill_with(|| rng.random_range(-1.0..1.0));
            rotation.rotate(&values, vector);
        }
        vectors
    }

    #[test]
    fn distances_survive_a_low_rank_a_flat_spectrum_and_a_long_vector() {
        for (rank, expected_dimension) in [(10, 64), (60, 64), (DIMENSION, DIMENSION)] {
            let mut sample = generate_vectors(rank);
            let vectors = sample.split_off(1_000 * DIMENSION);
            sample[500 * DIMENSION] = 1e12;
            let projection = Projection::train(DIMENSION, &sample, 64);
            assert_eq!(projection.get_output_dimension(), expected_dimension);
            let outputs = projection.project_vectors(vectors.clone(), &mut Vec::new());
            let pairs = (vectors.chunks(2 * DIMENSION)).zip(outputs.chunks(2 * expected_dimension));
            for (inputs, outputs) in pairs {
                let [expected, actual] = [inputs, outputs].map(|pair| {
                    let (first, second) = pair.split_at(pair.len() / 2);
                    compute_squared_l2(first, second)
                });
                assert!((actual / expected - 1.0).abs() < 0.03, "rank {rank}");
            }
        }
    }

    #[test]
    fn identical_vectors_project_to_zero() {
        let sample = generate_vectors(0);
        let projection = Projection::train(DIMENSION, &sample, 64);
        let outputs = projection.project_vectors(sample, &mut Vec::new());
        assert!(outputs.iter().all(|&value| value == 0.0));
    }
}
