//! A float32 vector in shared cache lines.

use crate::arch::lanes::{Lanes, vectorize};
use crate::{AtomicLine, InstructionSet, LANE_COUNT};

/// The point from which residuals are measured.
#[derive(Clone, Copy, Debug)]
pub struct Centroid<'a> {
    /// The bits of the values.
    pub lines: &'a [AtomicLine],
}

impl<'a> Centroid<'a> {
    /// Returns the lines that a centroid of `dimension` values occupies.
    pub fn get_line_count(dimension: usize) -> usize {
        dimension / LANE_COUNT
    }

    /// Copies `values` into `lines`.
    pub fn write(values: &[f32], lines: &'a [AtomicLine]) -> Self {
        assert_eq!(
            values.len(),
            lines.len() * LANE_COUNT,
            "values must fill lines"
        );
        for (line, &values) in lines.iter().zip(values.as_chunks::<LANE_COUNT>().0) {
            line.store(values);
        }
        Self { lines }
    }

    /// Writes the centroid's values to `values`.
    pub fn read(self, values: &mut [f32]) {
        for (line, values) in self
            .lines
            .iter()
            .zip(values.as_chunks_mut::<LANE_COUNT>().0)
        {
            *values = line.load_as();
        }
    }

    /// Returns the dot product of the centroid and `vector`.
    #[inline]
    pub fn compute_dot(self, vector: &[f32]) -> f32 {
        vectorize!(
            InstructionSet::get_active(),
            sum_terms::<false>(self, vector)
        )
    }

    /// Returns the squared distance between the centroid and `vector`.
    #[inline]
    pub fn compute_squared_l2(self, vector: &[f32]) -> f32 {
        vectorize!(
            InstructionSet::get_active(),
            sum_terms::<true>(self, vector)
        )
    }
}

#[inline(always)]
fn sum_terms<L: Lanes, const IS_DISTANCE: bool>(centroid: Centroid, vector: &[f32]) -> f32 {
    let mut sums = [L::splat(0.0); 2];
    for (line, &values) in centroid.lines.iter().zip(vector.as_chunks().0) {
        let (left, right) = (L::load(line.load_as()), L::load(values));
        let sum = match IS_DISTANCE {
            true => left.sub(right).mul_add(left.sub(right), sums[0]),
            false => left.mul_add(right, sums[0]),
        };
        sums = [sums[1], sum];
    }
    sums[0].add(sums[1]).reduce_sum()
}
