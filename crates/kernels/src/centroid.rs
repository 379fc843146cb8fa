//! A vector in shared cache lines, as float32 values or as int8 multiples of one step.

use crate::arch::lanes::{Lanes, vectorize};
use crate::{AtomicLine, InstructionSet, LANE_COUNT};

/// The point from which residuals are measured.
#[derive(Clone, Copy, Debug)]
pub struct Centroid<'a> {
    /// The bits of the values, or the int8 codes if there is a step.
    pub lines: &'a [AtomicLine],
    pub(crate) step: Option<f32>,
}

impl<'a> Centroid<'a> {
    /// Returns the centroid whose float32 values are in `lines`.
    #[inline]
    pub fn from_lines(lines: &'a [AtomicLine]) -> Self {
        Self { lines, step: None }
    }

    /// Returns the values from `index * LANE_COUNT` on.
    #[inline(always)]
    pub(crate) fn load_lanes<L: Lanes>(self, index: usize) -> L {
        let Some(step) = self.step else {
            return L::load(self.lines[index].load_as());
        };
        L::convert_i8(self.lines[index / 4].load_quarter(index)).mul(L::splat(step))
    }

    /// Returns the lines that a centroid of `dimension` float32 values occupies.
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
        Self::from_lines(lines)
    }

    /// Writes the centroid's values to `values`.
    pub fn read(self, values: &mut [f32]) {
        vectorize!(InstructionSet::get_active(), read_values(self, values));
    }

    /// Returns the dot product of the centroid and `vector`.
    #[inline]
    pub fn compute_dot(self, vector: &[f32]) -> f32 {
        vectorize!(
            InstructionSet::get_active(),
            sum_terms::<false>(self, vector)
        )
    }

    /// Sets each of `distances` to the squared distance between `vector` and the result of
    /// `get_centroid` for its index.
    #[inline]
    pub fn compute_squared_distances(
        vector: &[f32],
        distances: &mut [f32],
        get_centroid: impl Fn(usize) -> Self,
    ) {
        vectorize!(
            InstructionSet::get_active(),
            fill_distances(vector, distances, get_centroid)
        );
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
fn read_values<L: Lanes>(centroid: Centroid, values: &mut [f32]) {
    for (index, values) in values.as_chunks_mut().0.iter_mut().enumerate() {
        *values = centroid.load_lanes::<L>(index).to_array();
    }
}

#[inline(always)]
fn fill_distances<'a, L: Lanes>(
    vector: &[f32],
    distances: &mut [f32],
    get_centroid: impl Fn(usize) -> Centroid<'a>,
) {
    for (index, distance) in distances.iter_mut().enumerate() {
        *distance = sum_terms::<L, true>(get_centroid(index), vector);
    }
}

#[inline(always)]
fn add_terms<L: Lanes, const IS_DISTANCE: bool>(sum: L, codes: L, step: f32, values: L) -> L {
    if IS_DISTANCE {
        let difference = codes.mul_add(L::splat(-step), values);
        difference.mul_add(difference, sum)
    } else {
        codes.mul(L::splat(step)).mul_add(values, sum)
    }
}

#[inline(always)]
fn sum_terms<L: Lanes, const IS_DISTANCE: bool>(centroid: Centroid, vector: &[f32]) -> f32 {
    let (mut sums, vectors) = ([L::splat(0.0); 4], vector.as_chunks().0);
    let mut next_index = 0;
    // Whole lines of int8 codes need no test of the format or of an index.
    if let Some(step) = centroid.step {
        for (line, quarters) in centroid.lines.iter().zip(vectors.as_chunks::<4>().0) {
            for (index, sum) in sums.iter_mut().enumerate() {
                let codes = L::convert_i8(line.load_quarter(index));
                *sum = add_terms::<L, IS_DISTANCE>(*sum, codes, step, L::load(quarters[index]));
            }
            next_index += 4;
        }
    }
    for (index, &values) in vectors.iter().enumerate().skip(next_index) {
        let sum =
            add_terms::<L, IS_DISTANCE>(sums[0], centroid.load_lanes(index), 1.0, L::load(values));
        (sums[0], sums[1]) = (sums[1], sum);
    }
    sums[0].add(sums[1]).add(sums[2].add(sums[3])).reduce_sum()
}

#[cfg(test)]
mod tests {
    use tidegate_core::Metric;

    use super::*;
    use crate::{QuantizedQuery, QuantizedRows, compute_dot, compute_squared_l2, round_to_int8};

    #[test]
    fn both_formats_give_the_float32_sums_on_every_instruction_set() {
        for dimension in [32, 64, 96, 768] {
            let create_vector = |factor: f32| {
                Vec::from_iter((0..dimension).map(|index| (factor * index as f32).sin() + 0.5))
            };
            let (values, vector) = (round_to_int8(&create_vector(0.7)), create_vector(1.9));
            let (rows, query) = (
                QuantizedRows::new(Metric::L2, dimension),
                &mut QuantizedQuery::default(),
            );
            rows.reserve_rows(1);
            rows.encode_query(&values, query);
            rows.store_query(0, query);
            let lines = bytemuck::zeroed_vec(Centroid::get_line_count(dimension));
            for centroid in [rows.get_centroid(0), Centroid::write(&values, &lines)] {
                for set in InstructionSet::list_supported() {
                    let ratios = [
                        vectorize!(set, sum_terms::<true>(centroid, &vector))
                            / compute_squared_l2(&values, &vector),
                        vectorize!(set, sum_terms::<false>(centroid, &vector))
                            / compute_dot(&values, &vector),
                    ];
                    assert!(
                        ratios.iter().all(|ratio| (ratio - 1.0).abs() < 1e-4),
                        "{set:?}, {dimension}: {ratios:?}"
                    );
                }
            }
        }
    }
}
