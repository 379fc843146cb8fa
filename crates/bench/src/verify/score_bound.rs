//! An upper bound on the cosine of two unit vectors, which costs a fraction of the cosine itself.
//!
//! A vector's *summary* is its coordinates on the first principal axes, and then the length of the
//! remainder. By the Cauchy-Schwarz inequality, the dot product of two summaries is at least that of
//! their vectors. That holds for any orthonormal axes, so only the speed depends on the data.

use rayon::prelude::*;
use tidegate_kernels::{compute_dot, compute_dot_matrix, normalize};

/// A bound can be this much too low, by rounding.
pub(super) const BOUND_TOLERANCE: f32 = 1e-4;
const WIDTH_STEP: usize = 32;
const MAX_WIDTH: usize = 256;
const ITERATION_COUNT: usize = 4;
/// Scoring one pair alone takes as long as this many times its dimension in a matrix product.
const SINGLE_SCORE_COST: usize = 10;

pub(super) struct PrincipalAxes {
    dimension: usize,
    axes: Vec<f32>,
}

fn multiply_rows(dimension: usize, left: &[f32], right: &[f32]) -> Vec<f32> {
    let mut dots = vec![0.0; left.len() / dimension * (right.len() / dimension)];
    compute_dot_matrix(dimension, left, right, &mut dots);
    dots
}

impl PrincipalAxes {
    /// Approximates the axes of the unit vectors `rows` by subspace iteration.
    pub fn new(dimension: usize, rows: &[f32]) -> Self {
        let columns = (0..dimension).flat_map(|axis| rows[axis..].iter().step_by(dimension));
        let (columns, row_count) = (Vec::from_iter(columns.copied()), rows.len() / dimension);
        let mut axes = vec![0.0; (dimension / 2).clamp(1, MAX_WIDTH) * dimension];
        (axes.iter_mut().step_by(dimension + 1)).for_each(|value| *value = 1.0);
        for _ in 0..ITERATION_COUNT {
            let images = multiply_rows(row_count, &multiply_rows(dimension, &axes, rows), &columns);
            // The sum keeps the axes independent if the rows span fewer dimensions.
            axes.iter_mut()
                .zip(images)
                .for_each(|(value, image)| *value += image);
            orthonormalize(dimension, &mut axes);
        }
        Self { dimension, axes }
    }

    /// Returns the input of [`Self::summarize`] for widths up to `max_width`.
    pub fn project(&self, vectors: &[f32], max_width: usize) -> Vec<f32> {
        multiply_rows(
            self.dimension,
            vectors,
            &self.axes[..max_width * self.dimension],
        )
    }

    /// Returns summaries of `width` values each. At the full dimension those are the `vectors` themselves.
    pub fn summarize(&self, vectors: &[f32], coordinates: &[f32], width: usize) -> Vec<f32> {
        if width == self.dimension {
            return vectors.to_vec();
        }
        let vector_count = vectors.len() / self.dimension;
        let mut summaries = Vec::with_capacity(vector_count * width);
        for coordinates in coordinates.chunks(coordinates.len() / vector_count) {
            let kept = &coordinates[..width - 1];
            summaries.extend(kept);
            summaries.push((1.0 + BOUND_TOLERANCE - compute_dot(kept, kept)).sqrt());
        }
        summaries
    }

    /// Returns for each of `queries` the cheapest width with which to find those among vectors like
    /// `rows` that score above its threshold.
    pub fn select_widths(&self, rows: &[f32], queries: &[f32], thresholds: &[f32]) -> Vec<usize> {
        const BLOCK_QUERY_COUNT: usize = 64;
        let (dimension, max_width) = (self.dimension, self.axes.len() / self.dimension);
        let (row_count, coordinates) = (rows.len() / dimension, self.project(rows, max_width));
        let widths = (WIDTH_STEP..=max_width).step_by(WIDTH_STEP);
        let summaries =
            Vec::from_iter(widths.map(|width| (width, self.summarize(rows, &coordinates, width))));
        let select_for_block = |(queries, thresholds): (&[f32], &[f32])| {
            let coordinates = self.project(queries, max_width);
            let mut choices = vec![(dimension * row_count, dimension); thresholds.len()];
            for &(width, ref rows) in &summaries {
                let bounds =
                    multiply_rows(width, &self.summarize(queries, &coordinates, width), rows);
                for ((choice, bounds), threshold) in choices
                    .iter_mut()
                    .zip(bounds.chunks(row_count))
                    .zip(thresholds)
                {
                    let scored_count = bounds.iter().filter(|&bound| bound > threshold).count();
                    let cost = width * row_count + SINGLE_SCORE_COST * dimension * scored_count;
                    *choice = (cost, width).min(*choice);
                }
            }
            choices.into_iter().map(|(_, width)| width)
        };
        let blocks = queries
            .par_chunks(BLOCK_QUERY_COUNT * dimension)
            .zip(thresholds.par_chunks(BLOCK_QUERY_COUNT));
        blocks.flat_map_iter(select_for_block).collect()
    }
}

/// The Gram-Schmidt process, whose second pass removes the rounding errors of the first.
fn orthonormalize(dimension: usize, axes: &mut [f32]) {
    for start in (0..axes.len()).step_by(dimension) {
        let (earlier, axis) = axes[..start + dimension].split_at_mut(start);
        for other in earlier.chunks(dimension).chain(earlier.chunks(dimension)) {
            let overlap = compute_dot(axis, other);
            axis.iter_mut()
                .zip(other)
                .for_each(|(value, other)| *value -= overlap * other);
        }
        normalize(axis);
    }
}

#[cfg(test)]
mod tests {
    use tidegate_dataset::TextLikeGenerator;

    use super::*;

    const DIMENSION: usize = 192;

    #[test]
    fn a_bound_is_never_below_its_cosine() {
        let rows = TextLikeGenerator::new(DIMENSION, 1)
            .generate_rows(0, 300)
            .values;
        let cosines = multiply_rows(DIMENSION, &rows, &rows);
        for training_rows in [rows.clone(), rows[..DIMENSION].repeat(4096)] {
            let axes = PrincipalAxes::new(DIMENSION, &training_rows);
            for width in [32, 96, DIMENSION] {
                let summaries = axes.summarize(&rows, &axes.project(&rows, 96), width);
                for (bound, cosine) in multiply_rows(width, &summaries, &summaries)
                    .iter()
                    .zip(&cosines)
                {
                    assert!(bound + BOUND_TOLERANCE >= *cosine, "{bound} < {cosine}");
                }
            }
        }
    }

    #[test]
    fn a_higher_threshold_needs_a_smaller_width() {
        let generator = TextLikeGenerator::new(DIMENSION, 1);
        let rows = generator.generate_rows(0, 1000).values;
        let queries = generator.generate_rows(1000, 1).values.repeat(2);
        let widths =
            PrincipalAxes::new(DIMENSION, &rows).select_widths(&rows, &queries, &[0.95, 0.0]);
        assert_eq!(widths, [WIDTH_STEP, DIMENSION]);
    }
}
