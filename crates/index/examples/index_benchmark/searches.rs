//! Tunes the effort, which is the same work for every search, to a recall, and times searches with it.

use rayon::prelude::*;
use serde::Serialize;
use tidegate_dataset::{GroundTruth, Matrix, Neighbor, compute_recall};
use tidegate_index::SearchCost;
use tidegate_index::stopping::FixedWork;
use tidegate_index::vector_index::{IndexQuery, Reranker, VectorIndex, VectorSource};
use tidegate_kernels::ExactQuery;
use tidegate_store::Slot;

use crate::rows::Rows;
use crate::{Arguments, measure_cpu_seconds};

const K: usize = 10;

#[derive(Serialize)]
pub struct SearchReport {
    pub effort: f32,
    pub recall: f64,
    /// The share of searches with a recall under 0.5.
    pub low_recall_share: f64,
    pub search_us: f64,
    /// The entries that a search scans, and the vectors that it scores exactly.
    pub entries_per_search: usize,
    pub reads_per_search: f64,
}

struct NearestRows<'a> {
    rows: &'a Rows,
    query: &'a ExactQuery,
    /// Nearest first.
    neighbors: Vec<Neighbor>,
}

impl Reranker for NearestRows<'_> {
    fn rerank(&mut self, slots: &[Slot]) {
        let mut remaining_slots = slots.iter();
        self.rows.read_vectors(slots, &mut |vector| {
            let slot = remaining_slots.next().expect("each vector has a slot");
            let neighbor = Neighbor {
                row: slot.0.into(),
                distance: self.query.compute_distance(vector),
            };
            if neighbor.distance < self.get_distance_bound() && !self.neighbors.contains(&neighbor)
            {
                self.neighbors.truncate(K - 1);
                let rank = self
                    .neighbors
                    .partition_point(|other| other.distance <= neighbor.distance);
                self.neighbors.insert(rank, neighbor);
            }
        });
    }

    fn get_distance_bound(&self) -> f32 {
        self.neighbors
            .get(K - 1)
            .map_or(f32::INFINITY, |last| last.distance)
    }

    fn list_distances(&self, distances: &mut Vec<f64>) {
        distances.extend(self.neighbors.iter().map(|hit| f64::from(hit.distance)));
    }

    fn is_hit(&self, slot: Slot) -> bool {
        self.neighbors
            .iter()
            .any(|hit| hit.row == u64::from(slot.0))
    }

    fn compute_distance(&self, slot: Slot) -> Option<f32> {
        Some(self.query.compute_distance(&self.rows.read_vector(slot)))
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
        allowed_slots: None,
        match_fraction: 1.0,
    };
    index.search(&index_query, &mut FixedWork(effort), &mut nearest);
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
    let slices: Vec<_> = queries
        .values
        .chunks(SLICE_LENGTH * queries.dimension)
        .collect();
    let mut microseconds = [0.0; 2];
    for step in 0..slices.len() {
        for (side, (index, effort)) in indexes.into_iter().enumerate() {
            // Each takes another slice, or the second would find its rows in the cache.
            let slice = slices[(step + side * slices.len() / 2) % slices.len()];
            microseconds[side] += 1e6
                * measure_cpu_seconds(rows, || {
                    for vector in slice.chunks_exact(queries.dimension) {
                        std::hint::black_box(search_index(arguments, index, rows, vector, effort));
                    }
                });
        }
    }
    microseconds.map(|total| total / queries.get_row_count() as f64)
}

/// Returns the exact neighbors of each of `queries`, from one pass over the rows on all cores.
fn find_exact_neighbors(
    arguments: &Arguments,
    rows: &Rows,
    queries: &Matrix,
) -> Vec<Vec<Neighbor>> {
    const BATCH_LENGTH: usize = 1024;
    const PARTS_PER_THREAD: usize = 16;
    let part_length = rows
        .row_count
        .div_ceil(PARTS_PER_THREAD * rayon::current_num_threads());
    let part_starts = (0..rows.row_count).into_par_iter().step_by(part_length);
    let search_part = |part_start: usize| {
        let (mut truth, mut values) = (GroundTruth::new(arguments.metric, queries, K), Vec::new());
        let end = rows.row_count.min(part_start + part_length);
        for start in (part_start..end).step_by(BATCH_LENGTH) {
            let slots =
                Vec::from_iter((start..end.min(start + BATCH_LENGTH)).map(Slot::from_index));
            values.clear();
            rows.read_vectors(&slots, &mut |vector| values.extend(vector));
            truth.add_rows(start as u64, &values);
        }
        truth
    };
    let parts: Vec<_> = part_starts.with_max_len(1).map(search_part).collect();
    Vec::from_iter((0..queries.get_row_count()).map(|query_index| {
        let neighbors = parts
            .iter()
            .flat_map(|part| part.get_neighbors(query_index));
        let mut neighbors = Vec::from_iter(neighbors.copied());
        neighbors.sort_by(|a, b| a.distance.total_cmp(&b.distance));
        neighbors.truncate(K);
        neighbors
    }))
}

/// The queries of a measurement, and their exact neighbors among the present rows.
pub struct QuerySet {
    queries: Matrix,
    exact_neighbors: Vec<Vec<Neighbor>>,
}

impl QuerySet {
    pub fn new(arguments: &Arguments, rows: &Rows) -> Self {
        let queries = rows.create_queries(arguments.queries);
        let exact_neighbors = find_exact_neighbors(arguments, rows, &queries);
        Self {
            queries,
            exact_neighbors,
        }
    }
}

/// How much work each search does.
#[derive(Clone, Copy)]
pub enum Effort {
    Fixed(f32),
    /// The least that reaches this recall.
    ForRecall(f64),
}

pub fn measure_searches(
    arguments: &Arguments,
    index: &dyn VectorIndex,
    rows: &Rows,
    query_set: &QuerySet,
    effort: Effort,
) -> SearchReport {
    let QuerySet {
        queries,
        exact_neighbors,
    } = query_set;
    let measure = |effort: f32| {
        SearchCost::take_from_thread();
        let start_read_count = rows.get_read_count();
        let searches = (0..queries.get_row_count()).map(|query_index| {
            let neighbors =
                search_index(arguments, index, rows, queries.get_row(query_index), effort);
            compute_recall(
                &exact_neighbors[query_index],
                neighbors.iter().map(|neighbor| neighbor.distance),
            )
        });
        let query_count = queries.get_row_count() as f64;
        let mut recalls = Vec::new();
        let seconds = measure_cpu_seconds(rows, || recalls.extend(searches));
        let low_recall_count = recalls.iter().filter(|&&recall| recall < 0.5).count();
        SearchReport {
            effort,
            recall: recalls.iter().sum::<f64>() / query_count,
            low_recall_share: low_recall_count as f64 / query_count,
            search_us: seconds * 1e6 / query_count,
            entries_per_search: SearchCost::take_from_thread().entry_count / recalls.len(),
            reads_per_search: (rows.get_read_count() - start_read_count) as f64 / query_count,
        }
    };

    let min_recall = match effort {
        Effort::Fixed(effort) => return measure(effort),
        Effort::ForRecall(recall) => recall,
    };
    let (mut low, mut high) = (1.0f32, 512.0);
    while high > 1.02 * low {
        let middle = (low * high).sqrt();
        if measure(middle).recall >= min_recall {
            high = middle
        } else {
            low = middle
        }
    }
    measure(high)
}
