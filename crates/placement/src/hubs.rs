//! Detects hubs: rows that rank high for queries all over the collection, such as a long row under
//! `dot` or one near the mean. Searches would skip a hub's home, so every shard stores it
//! (journal/decisions/shards/hub-rows.md).
//!
//! Each centroid serves as a query. A row is a hub if it is among the nearest rows of more cells
//! than almost any sampled row was. Under `dot`, so is a row that is longer than those, because it
//! can win through the component of a query that no centroid has.

use serde::{Deserialize, Serialize};
use tidegate_core::Metric;
use tidegate_kernels::run_vectorized;

use crate::{CellSearch, Neighborhoods, compute_norm};

/// The shares of all rows that count as the nearest of a cell. The first finds a row that beats the
/// cells' own rows, and the last one that wins only for queries between cells.
const NEAREST_ROW_SHARES: [f32; 3] = [1.0 / 512.0, 1.0 / 32.0, 1.0 / 4.0];
/// The rows from which each cell's distance quantiles are estimated.
const QUANTILE_ROW_COUNT: usize = 4096;
/// The most sampled rows that each test adds to a shard, as a share of the shard's own.
const MAX_HUB_OVERHEAD: f32 = 0.01;
/// A hub exceeds the cell count or the norm of ordinary rows by this factor.
const MARGIN: f32 = 1.1;

/// The test for one of [`NEAREST_ROW_SHARES`].
#[derive(Clone, Serialize, Deserialize)]
struct Threshold {
    /// By cell, the distance below which that share of the sampled rows lies.
    distance_quantiles: Vec<f32>,
    /// A hub is below the quantile of more cells than this.
    max_cell_count: u32,
}

/// Decides which rows are hubs. The encoding is part of the stored format.
#[derive(Clone, Serialize, Deserialize)]
pub struct HubDetector {
    /// By cell. Under `dot` it is the scanned distance of a vector orthogonal to the centroid, and otherwise 0.
    distance_offsets: Vec<f32>,
    /// A row with a greater [`compute_distance_factor`] is a hub.
    max_factor: f32,
    thresholds: Vec<Threshold>,
}

impl HubDetector {
    /// Returns the rows that [`Self::train`] needs for `shard_count` shards.
    pub fn count_sample_rows(shard_count: u32) -> usize {
        QUANTILE_ROW_COUNT.max(20 * (shard_count as f32 / MAX_HUB_OVERHEAD) as usize)
    }

    /// Trains on `sample`, which has at least one vector, contiguous and in random order.
    pub fn train(neighborhoods: &Neighborhoods, sample: &[f32], shard_count: u32) -> Self {
        let (projection, cell_count) = (&neighborhoods.projection, neighborhoods.cells.len());
        let vectors = sample.chunks_exact(projection.center.len());
        let rows =
            vectors.map(|vector| (vector, compute_distance_factor(projection.metric, vector)));
        let ordinary_share = 1.0 - MAX_HUB_OVERHEAD / shard_count as f32;
        let mut factors = Vec::from_iter(rows.clone().map(|(_, factor)| factor));
        let mut detector = Self {
            distance_offsets: compute_distance_offsets(neighborhoods),
            max_factor: MARGIN * find_quantile(&mut factors, ordinary_share),
            thresholds: Vec::new(),
        };

        let mut cell_distances = vec![Vec::new(); cell_count];
        for (vector, factor) in rows.clone().take(QUANTILE_ROW_COUNT) {
            neighborhoods.scan_cells(vector, |search| {
                let distances = detector.convert_distances(search, factor);
                for (column, distance) in cell_distances.iter_mut().zip(distances) {
                    column.push(distance);
                }
            });
        }
        let quantiles = NEAREST_ROW_SHARES.map(|share| {
            let columns = cell_distances.iter_mut();
            Vec::from_iter(columns.map(|column| find_quantile(column, share)))
        });

        let mut cell_counts = NEAREST_ROW_SHARES.map(|_| Vec::new());
        for (vector, factor) in rows {
            neighborhoods.scan_cells(vector, |search| {
                for (counts, quantiles) in cell_counts.iter_mut().zip(&quantiles) {
                    counts.push(detector.count_near_cells(search, factor, quantiles) as f32);
                }
            });
        }
        for (distance_quantiles, mut counts) in quantiles.into_iter().zip(cell_counts) {
            let ordinary_count = find_quantile(&mut counts, ordinary_share);
            detector.thresholds.push(Threshold {
                distance_quantiles,
                max_cell_count: (MARGIN * ordinary_count).ceil() as u32,
            });
        }
        detector
    }

    /// Returns whether `vector`, which `search` has scanned, is a hub.
    pub(crate) fn is_hub(&self, metric: Metric, vector: &[f32], search: &CellSearch) -> bool {
        let factor = compute_distance_factor(metric, vector);
        factor > self.max_factor
            || self.thresholds.iter().any(|threshold| {
                self.count_near_cells(search, factor, &threshold.distance_quantiles)
                    > threshold.max_cell_count
            })
    }

    /// Counts the cells for which the scanned row's distance is below their entry of `quantiles`.
    fn count_near_cells(&self, search: &CellSearch, factor: f32, quantiles: &[f32]) -> u32 {
        run_vectorized(
            #[inline(always)]
            || {
                let mut count = 0;
                for (distance, &quantile) in self.convert_distances(search, factor).zip(quantiles) {
                    count += u32::from(distance < quantile);
                }
                count
            },
        )
    }

    /// Returns for each cell a distance of the scanned row that orders rows as the metric does. Under
    /// `dot` the scan compares only directions, and the result is a multiple of the negated dot product.
    #[inline(always)]
    fn convert_distances(&self, search: &CellSearch, factor: f32) -> impl Iterator<Item = f32> {
        let cells = search
            .scan
            .get_distances()
            .iter()
            .zip(&self.distance_offsets);
        cells.map(move |(distance, offset)| factor * (distance - offset))
    }
}

/// Returns the norm of `vector` under `dot`, and otherwise 1.
fn compute_distance_factor(metric: Metric, vector: &[f32]) -> f32 {
    match metric {
        Metric::Dot => compute_norm(vector),
        Metric::Cosine | Metric::L2 => 1.0,
    }
}

fn compute_distance_offsets(neighborhoods: &Neighborhoods) -> Vec<f32> {
    let (projection, cell_count) = (&neighborhoods.projection, neighborhoods.cells.len());
    if projection.metric != Metric::Dot {
        return vec![0.0; cell_count];
    }
    neighborhoods.scan_cells(&vec![0.0; projection.center.len()], |search| {
        let squared_norms = search.scan.get_distances()[..cell_count].iter();
        Vec::from_iter(squared_norms.map(|squared_norm| squared_norm + projection.scale.powi(2)))
    })
}

/// Returns the value that `share` of `values` precede. `share` must be below 1.
fn find_quantile(values: &mut [f32], share: f32) -> f32 {
    let index = (share * values.len() as f32) as usize;
    *values.select_nth_unstable_by(index, f32::total_cmp).1
}
