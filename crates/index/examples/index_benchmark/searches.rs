//! Tunes the effort to a recall, and times searches at that effort.

use cpu_time::ThreadTime;
use serde::Serialize;
use tidegate_dataset::{GroundTruth, Neighbor, compute_recall};
use tidegate_index::vector_index::{IndexQuery, Reranker, VectorIndex, VectorSource};
use tidegate_kernels::ExactQuery;

use crate::Arguments;
use crate::rows::Rows;

const K: usize = 10;

#[derive(Serialize)]
pub struct SearchReport {
    pub effort: f32,
    pub recall: f64,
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
        slots
            .iter()
            .for_each(|&slot| self.rows.prefetch_vector(slot));
        for &slot in slots {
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
            let query = &ExactQuery::new(arguments.metric, queries.get_row(query_index));
            let mut nearest = NearestRows {
                rows,
                query,
                neighbors: Vec::with_capacity(K),
            };
            let vector = query.get_vector();
            index.search(
                &IndexQuery {
                    vector,
                    k: K,
                    effort,
                    allowed_slots: None,
                    match_fraction: 1.0,
                },
                &mut nearest,
            );
            compute_recall(
                truth.get_neighbors(query_index),
                nearest.neighbors.iter().map(|neighbor| neighbor.distance),
            )
        });
        let query_count = queries.get_row_count() as f64;
        let recall = recalls.sum::<f64>() / query_count;
        SearchReport {
            effort,
            recall,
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
