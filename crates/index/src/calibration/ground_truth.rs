//! Exact search for many queries in one pass over the rows.
//!
//! A matrix product estimates all distances of a block of rows. Only a row that may beat a query's
//! bound, allowing for rounding, is then scored exactly.

use tidegate_core::Metric;
use tidegate_kernels::{compute_dot, compute_dot_matrix, normalize, run_vectorized};
use tidegate_store::TableView;

use crate::read::top_hits::{PREFETCH_DISTANCE, TopHits};
use crate::slot_set::SlotSet;
use crate::vector_index::Reranker;

const BLOCK_ROWS: usize = 256;
/// Bounds the rounding error of an estimate, relative to the squared norms of the two vectors.
const RELATIVE_ERROR: f32 = 1e-5;

/// Submits to each of `searches` every row in `slots` that can be among its hits. Returns `false`
/// if `is_cancelled` ended the pass.
pub(super) fn find_true_neighbors(
    table: TableView<'_>,
    slots: &SlotSet,
    searches: &mut [TopHits<'_>],
    is_cancelled: impl Fn() -> bool,
) -> bool {
    let settings = table.get_collection().settings;
    let dimension = settings.dimension;
    let mut queries: Vec<f32> = searches
        .iter()
        .flat_map(|hits| hits.criteria.query.get_vector())
        .copied()
        .collect();
    // Far from the origin, the expansion of a Euclidean distance into dot products loses precision.
    let center = queries[..dimension].to_vec();
    let prepare = |vector: &mut [f32]| {
        match settings.metric {
            Metric::Cosine => {
                normalize(vector);
                return 1.0;
            }
            Metric::L2 => vector
                .iter_mut()
                .zip(&center)
                .for_each(|(value, offset)| *value -= offset),
            Metric::Dot => {}
        }
        compute_dot(vector, vector)
    };
    // estimate = norm_weight * (|query|² + |row|²) - dot_weight * dot, less the rounding error.
    let (norm_weight, dot_weight) = match settings.metric {
        Metric::L2 => (1.0 - RELATIVE_ERROR, 2.0),
        Metric::Cosine | Metric::Dot => (-RELATIVE_ERROR, 1.0),
    };
    let query_terms: Vec<f32> = queries
        .chunks_exact_mut(dimension)
        .map(|query| norm_weight * prepare(query))
        .collect();
    let mut limits: Vec<f32> = searches
        .iter()
        .zip(&query_terms)
        .map(|(hits, term)| hits.get_distance_bound() - term)
        .collect();

    let mut upcoming_slots = slots.iter().skip(PREFETCH_DISTANCE);
    let mut slots = slots.iter();
    let (mut block, mut rows) = (Vec::new(), Vec::new());
    let mut dots = vec![0.0; BLOCK_ROWS * searches.len()];
    while !is_cancelled() {
        block.clear();
        rows.clear();
        for slot in slots.by_ref().take(BLOCK_ROWS) {
            upcoming_slots
                .next()
                .inspect(|&slot| table.prefetch_vector(slot));
            let start = rows.len();
            rows.extend_from_slice(table.get_vector(slot).expect("a scanned slot is visible"));
            block.push((slot, norm_weight * prepare(&mut rows[start..])));
        }
        if block.is_empty() {
            return true;
        }
        let dots = &mut dots[..block.len() * searches.len()];
        compute_dot_matrix(dimension, &rows, &queries, dots);
        run_vectorized(
            #[inline(always)]
            || {
                for (&(slot, row_term), dots) in block.iter().zip(dots.chunks_exact(limits.len())) {
                    let may_beat = |dot: f32, limit: f32| row_term - dot_weight * dot < limit;
                    if !dots
                        .iter()
                        .zip(&limits)
                        .fold(false, |any, (&dot, &limit)| any | may_beat(dot, limit))
                    {
                        continue;
                    }
                    for (index, hits) in searches.iter_mut().enumerate() {
                        if may_beat(dots[index], limits[index]) {
                            hits.submit(slot);
                            limits[index] = hits.get_distance_bound() - query_terms[index];
                        }
                    }
                }
            },
        );
    }
    false
}
