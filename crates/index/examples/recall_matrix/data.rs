//! The rows, queries and filters of the matrix, and their exact answers.

use std::ops::Range;
use std::path::Path;

use rand::prelude::*;
use rand_distr::StandardNormal;
use rayon::prelude::*;
use tidegate_core::Metric;
use tidegate_dataset::{Generator, Matrix, Neighbor, TextLikeGenerator, read_npy};
use tidegate_kernels::ExactQuery;

use crate::Arguments;

const ROWS_PER_CLUSTER: usize = 25;
const CLUSTER_SPREAD: f32 = 0.3;
const TOPIC_COUNT: usize = 100;
const GENERATED_QUERY_COUNT: usize = 20_000;

/// Each attribute is a permutation of the row numbers.
#[derive(Clone, Copy, Debug)]
pub enum Attribute {
    /// Independent of the vector.
    Random,
    /// The rank of the vector's first value, so that a range selects a slice of the space.
    Correlated,
    /// The rank of the nearest of some rows, so that a range selects topics, mostly not the query's.
    Topic,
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
    attributes: [Vec<u32>; 3],
}

impl Data {
    pub fn load(arguments: &Arguments) -> Self {
        let rng = &mut StdRng::seed_from_u64(arguments.seed);
        let dimension = arguments.dimension;
        let counts = [arguments.rows, GENERATED_QUERY_COUNT];
        let draw_gaussian = |rng: &mut StdRng, row_count: usize| Matrix {
            dimension,
            values: rng
                .sample_iter(StandardNormal)
                .take(row_count * dimension)
                .collect(),
        };
        let [mut rows, queries] = match arguments.data.as_str() {
            "gaussian" => counts.map(|count| draw_gaussian(rng, count)),
            "synthetic" => {
                let generator = Generator::new(dimension, arguments.seed);
                [0, 1].map(|index| generator.generate_rows((index as u64) << 40, counts[index]))
            }
            "text-like" => {
                let generator = TextLikeGenerator::new(dimension, arguments.seed);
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

        let mut numbers = Vec::from_iter(0..rows.get_row_count() as u32);
        numbers.shuffle(rng);
        let find_topic = |vector: &[f32]| {
            let query = ExactQuery::new(Metric::L2, vector);
            let get_key = |&topic: &usize| query.compute_distance(rows.get_row(topic)).to_bits();
            (0..TOPIC_COUNT).min_by_key(get_key).unwrap() as f32
        };
        Self {
            attributes: [
                numbers,
                rank_rows(&rows, |vector| vector[0]),
                rank_rows(&rows, find_topic),
            ],
            rows,
            queries,
        }
    }

    pub fn format_attributes(&self, row: usize) -> String {
        let [random, correlated, topic] = self.attributes.each_ref().map(|values| values[row]);
        format!(r#"{{"Correlated":{correlated},"Random":{random},"Topic":{topic}}}"#)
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
        filters: &[RangeFilter],
    ) -> Vec<Vec<Neighbor>> {
        let query = ExactQuery::new(metric, vector);
        let distances: Vec<f32> = self
            .rows
            .values
            .par_chunks(self.rows.dimension)
            .map(|row| query.compute_distance(row))
            .collect();
        let select_nearest = |RangeFilter(attribute, range): &RangeFilter| {
            let mut nearest: Vec<Neighbor> = Vec::new();
            for (row, &distance) in distances.iter().enumerate() {
                if nearest
                    .get(k - 1)
                    .is_none_or(|last| distance < last.distance)
                    && range.contains(&self.attributes[*attribute as usize][row])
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

/// Returns the rank of each of `rows` by its result of `compute_key`.
fn rank_rows(rows: &Matrix, compute_key: impl Fn(&[f32]) -> f32 + Send + Sync) -> Vec<u32> {
    let keys: Vec<f32> = rows
        .values
        .par_chunks(rows.dimension)
        .map(compute_key)
        .collect();
    let mut numbers = Vec::from_iter(0..keys.len());
    numbers.sort_by(|&a, &b| keys[a].total_cmp(&keys[b]));
    let mut ranks = vec![0; keys.len()];
    numbers
        .iter()
        .zip(0..)
        .for_each(|(&row, rank)| ranks[row] = rank);
    ranks
}
