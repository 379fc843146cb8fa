//! Exact distances to float16 rows. They equal, bit for bit, the distances to the same values in float32.

use half::f16;
use half::slice::HalfFloatSliceExt;
use tidegate_core::Metric;

use crate::arch::lanes::{Lanes, vectorize};
use crate::float::{
    Component, compute_cosine, sum_products, sum_products_and_squares, sum_squared_differences,
};
use crate::{ExactQuery, InstructionSet, LANE_COUNT, MIN_ACCURATE_SQUARED_NORM};

impl ExactQuery {
    /// Like [`compute_precise_distance`](Self::compute_precise_distance), for a float16 `row`.
    #[inline]
    pub fn compute_float16_distance(&self, row: &[f16]) -> f64 {
        let distance = vectorize!(InstructionSet::get_active(), compute_distance(self, row));
        if distance.abs() >= MIN_ACCURATE_SQUARED_NORM {
            distance.into()
        } else {
            self.compute_precise_distance(&row.to_f32_vec())
        }
    }
}

/// The square of a float16 value cannot underflow. The cosine of a zero `row` is NaN.
#[inline(always)]
fn compute_distance<L: Lanes>(query: &ExactQuery, row: &[f16]) -> f32 {
    let vector = query.get_vector();
    match query.metric {
        Metric::L2 => sum_squared_differences::<L>(vector, row),
        Metric::Dot => -sum_products::<L>(vector, row),
        Metric::Cosine => {
            let [dot, squared_norm] = sum_products_and_squares::<L>(vector, row);
            -compute_cosine::<L>(vector, row, dot, squared_norm.sqrt())
        }
    }
}

impl Component for f16 {
    #[inline(always)]
    fn load_lanes<L: Lanes>(values: [Self; LANE_COUNT]) -> L {
        L::convert_f16(values)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn distances_equal_those_to_the_float32_values_on_every_instruction_set() {
        let rng = &mut StdRng::seed_from_u64(1);
        for dimension in (1..70).chain([768, 4096]) {
            for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
                for (query_scale, row_scale) in
                    [(1.0, 1.0), (1e17, 65_504.0), (1e-35, 1e-6), (1.0, 0.0)]
                {
                    let mut generate = |scale: f32| rng.random_range(-1.0..1.0) * scale;
                    let vector = Vec::from_iter((0..dimension).map(|_| generate(query_scale)));
                    let row =
                        Vec::from_iter((0..dimension).map(|_| f16::from_f32(generate(row_scale))));
                    let query = ExactQuery::new(metric, &vector);
                    let expected = query.compute_precise_distance(&row.to_f32_vec());
                    assert_eq!(query.compute_float16_distance(&row), expected);
                    if row_scale >= 1.0 {
                        for set in InstructionSet::list_supported() {
                            let distance = vectorize!(set, compute_distance(&query, &row));
                            assert_eq!(f64::from(distance), expected, "{set:?}");
                        }
                    }
                }
            }
        }
    }

    #[test]
    fn the_cosine_of_a_row_with_itself_is_exact() {
        let rng = &mut StdRng::seed_from_u64(1);
        for dimension in 1..100 {
            let row =
                Vec::from_iter((0..dimension).map(|_| f16::from_f32(rng.random_range(-1.0..1.0))));
            let query = ExactQuery::new(Metric::Cosine, &row.to_f32_vec());
            assert_eq!(query.compute_float16_distance(&row), -1.0, "{dimension}");
        }
    }
}
