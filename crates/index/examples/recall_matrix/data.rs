//! The rows, queries and filters of the matrix, and their exact answers.

use std::ops::Range;
use std::path::Path;

use rand::prelude::*;
use rand_distr::StandardNormal;
use rayon::prelude::*;
use tidegate_core::Metric;
use tidegate_dataset::{Generator, Matrix, Neighbor, read_npy};
use tidegate_kernels::ExactQuery;

use crate::Arguments;

const ROWS_PER_CLUSTER: usize = 25;
const CLUSTER_SPREAD: f32 = 0.3;
const GENERATED_QUERY_COUNT: usize = 20_000;

/// Each attribute is a permutation of the row numbers.
#[derive(Clone, Copy, Debug)]
pub enum Attribute {
    /// Independent of the vector.
    Random,
    /// The rank of the vector's first value, so that a range selects a slice of the space.
    Correlated,
}

/// A range of one attribute.
pub struct RangeFilter(Attribute, Range<u32>);

impl RangeFilter {
    pub fn to_json(&self) -> String {
        let Self(attribute, Range { start, end }) = self;
        format!(r#"{{"{attribute:?}":{{"$gte":{start},"$lt":{end}}}}}"#)
    }
}

pub struct Data {
    pub rows: Matrix,
    pub queries: Matrix,
    attributes: [Vec<u32>; 2],
}

impl Data {
    pub fn load(arguments: &Arguments) -> Self {
        let rng = &mut StdRng::seed_from_u64(arguments.seed);
        let dimension = arguments.dimension;
        let counts = [arguments.rows, GENERATED_QUERY_COUNT];
        let draw_gaussian = |rng: &mut StdRng, row_count: usize| Matrix {
            dimension,
            values: (rng.sample_iter(StandardNormal).take(row_count * dimension)).collect(),
        };
        let [mut rows, queries] = match arguments.data.as_str() {
            "gaussian" => counts.map(|count| draw_gaussian(rng, count)),
            "synthetic" => {
                let generator = Generator::new(dimension, arguments.seed);
                [0, 1].map(|index| generator.generate_rows((index as u64) << 40, counts[index]))
            }
            "clustered" => {
                let centers = draw_gaussian(rng, arguments.rows / ROWS_PER_CLUSTER);
                counts.map(|count| {
                    let mut matrix = draw_gaussian(rng, count);
                    for vector in matrix.values.chunks_mut(dimension) {
                        let center = centers.get_row(rng.random_range(0..centers.get_row_count()));
                        for (value, center) in vector.iter_mut().zip(center) {
                            *value = center + CLUSTER_SPREAD * *value;
                        }
                    }
                    matrix
                })
            }
            directory => ["base.npy", "queries.npy"]
                .map(|name| read_npy(Path::new(directory).join(name)).unwrap()),
        };
        rows.values.truncate(arguments.rows * rows.dimension);

        let mut numbers: Vec<u32> = (0..rows.get_row_count() as u32).collect();
        let first_values: Vec<f32> = rows
            .values
            .iter()
            .step_by(rows.dimension)
            .copied()
            .collect();
        numbers.sort_by(|&a, &b| first_values[a as usize].total_cmp(&first_values[b as usize]));
        let mut ranks = vec![0; numbers.len()];
        (numbers.iter().zip(0..)).for_each(|(&row, rank)| ranks[row as usize] = rank);
        numbers.shuffle(rng);
        Self {
            rows,
            queries,
            attributes: [numbers, ranks],
        }
    }

    pub fn format_attributes(&self, row: usize) -> String {
        let [random, correlated] = self.attributes.each_ref().map(|values| values[row]);
        format!(r#"{{"Correlated":{correlated},"Random":{random}}}"#)
    }

    /// Returns a range of `attribute` that matches the share `selectivity` of the rows.
    pub fn draw_filter(&self, attribute: Attribute, selectivity: f64, seed: usize) -> RangeFilter {
        let row_count = self.rows.get_row_count() as u32;
        let length = (selectivity * f64::from(row_count)) as u32;
        let start = SmallRng::seed_from_u64(seed as u64).random_range(0..=row_count - length);
        RangeFilter(attribute, start..start + length)
    }

    /// Returns the `k` nearest rows of `vector` under each of `filters`.
    pub fn find_neighbors(
        &self,
        metric: Metric,
        vector: &[f32],
        k: usize,
        filters: &[Option<RangeFilter>],
    ) -> Vec<Vec<Neighbor>> {
        let query = ExactQuery::new(metric, vector);
        let distances: Vec<f32> = (self.rows.values.par_chunks(self.rows.dimension))
            .map(|row| query.compute_distance(row))
            .collect();
        let select_nearest = |filter: &Option<RangeFilter>| {
            let mut nearest: Vec<Neighbor> = Vec::new();
            for (row, &distance) in distances.iter().enumerate() {
                if nearest
                    .get(k - 1)
                    .is_none_or(|last| distance < last.distance)
                    && filter.as_ref().is_none_or(|RangeFilter(attribute, range)| {
                        range.contains(&self.attributes[*attribute as usize][row])
                    })
                {
                    let rank = nearest.partition_point(|other| other.distance <= distance);
                    let row = row as u64;
                    nearest.insert(rank, Neighbor { row, distance });
                    nearest.truncate(k);
                }
            }
            nearest
        };
        filters.iter().map(select_nearest).collect()
    }
}
