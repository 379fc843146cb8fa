//! Tunes the effort to a recall, and times searches at that effort.

use cpu_time::ThreadTime;
use serde::Serialize;
use tidegate_dataset::{GroundTruth, Neighbor, compute_recall};
use tidegate_index::vector_index::{
    IndexQuery, Reranker, VectorIndex, VectorSource, prefetch_ahead,
};
use tidegate_kernels::ExactQuery;

use crate::Arguments;
use crate::rows::Rows;

const K: usize = 10;

#[derive(Serialize)]
pub struct SearchReport {
    pub effort: f32,
    pub recall: f64,
    /// The share of searches with a recall under 0.5.
    pub low_recall_share: f64,
    pub search_us: f64,
}

struct NearestRows<'a> {
    rows: &'a Rows,
    query: &'a ExactQuery,
    /// Nearest first.
    neighbors: Vec<Neighbor>,
}

impl Reranker for NearestRows<'_> {
    fn rerank(&mut self, slots: &[u32]) {
        for slot in prefetch_ahead(self.rows, self.rows.dimension, slots) {
            let neighbor = Neighbor {
                row: slot.into(),
                distance: self.query.compute_distance(self.rows.get_vector(slot)),
            };
            if neighbor.distance < self.get_distance_bound() && !self.neighbors.contains(&neighbor)
            {
                self.neighbors.truncate(K - 1);
                let rank = self
                    .neighbors
                    .partition_point(|other| other.distance <= neighbor.distance);
                self.neighbors.insert(rank, neighbor);
            }
        }
    }

    fn get_distance_bound(&self) -> f32 {
        self.neighbors
            .get(K - 1)
            .map_or(f32::INFINITY, |last| last.distance)
    }

    fn compute_distance(&self, slot: u32) -> Option<f32> {
        Some(self.query.compute_distance(self.rows.get_vector(slot)))
    }
}

fn search_index(
    arguments: &Arguments,
    index: &dyn VectorIndex,
    rows: &Rows,
    vector: &[f32],
    effort: f32,
) -> Vec<Neighbor> {
    let query = &ExactQuery::new(arguments.metric, vector);
    let mut nearest = NearestRows {
        rows,
        query,
        neighbors: Vec::with_capacity(K),
    };
    let index_query = IndexQuery {
        vector: query.get_vector(),
        k: K,
        effort,
        allowed_slots: None,
        match_fraction: 1.0,
    };
    index.search(&index_query, &mut nearest);
    nearest.neighbors
}

/// Returns the microseconds of a search in each index at its effort. The indexes alternate every few
/// milliseconds, so that other load on the machine slows both alike.
pub fn time_alternately(
    arguments: &Arguments,
    indexes: [(&dyn VectorIndex, f32); 2],
    rows: &Rows,
) -> [f64; 2] {
    const SLICE_LENGTH: usize = 250;
    let queries = rows.create_queries(arguments.queries);
    let slices: Vec<_> = (queries.values.chunks(SLICE_LENGTH * queries.dimension)).collect();
    let mut microseconds = [0.0; 2];
    for step in 0..slices.len() {
        for (side, (index, effort)) in indexes.into_iter().enumerate() {
            // Each takes another slice, or the second would find its rows in the cache.
            let slice = slices[(step + side * slices.len() / 2) % slices.len()];
            let start_time = ThreadTime::now();
            for vector in slice.chunks_exact(queries.dimension) {
                std::hint::black_box(search_index(arguments, index, rows, vector, effort));
            }
            microseconds[side] += start_time.elapsed().as_secs_f64() * 1e6;
        }
    }
    microseconds.map(|total| total / queries.get_row_count() as f64)
}

/// Measures searches at `effort`, or else at the least effort that reaches the requested recall.
pub fn measure_searches(
    arguments: &Arguments,
    index: &dyn VectorIndex,
    rows: &Rows,
    effort: Option<f32>,
) -> SearchReport {
    let queries = rows.create_queries(arguments.queries);
    let mut truth = GroundTruth::new(arguments.metric, &queries, K);
    truth.add_rows(0, &rows.values);
    let measure = |effort: f32| {
        let start_time = ThreadTime::now();
        let recalls = (0..queries.get_row_count()).map(|query_index| {
            let neighbors =
                search_index(arguments, index, rows, queries.get_row(query_index), effort);
            compute_recall(
                truth.get_neighbors(query_index),
                neighbors.iter().map(|neighbor| neighbor.distance),
            )
        });
        let query_count = queries.get_row_count() as f64;
        let recalls: Vec<f64> = recalls.collect();
        let low_recall_count = recalls.iter().filter(|&&recall| recall < 0.5).count();
        SearchReport {
            effort,
            recall: recalls.iter().sum::<f64>() / query_count,
            low_recall_share: low_recall_count as f64 / query_count,
            search_us: start_time.elapsed().as_secs_f64() * 1e6 / query_count,
        }
    };

    measure(effort.unwrap_or_else(|| {
        let (mut low, mut high) = (0.125f32, 64.0);
        while high > 1.02 * low {
            let middle = (low * high).sqrt();
            if measure(middle).recall >= arguments.recall {
                high = middle
            } else {
                low = middle
            }
        }
        high
    }))
}
