//! Trains and fills many lists at once, on a thread pool, with int8 matrix products in a learned projection.
//!
//! - An empty tree whose rows are all known gets its centroids from a [global build](build).
//! - A tree that grows by a stream of rows is retrained one [area](areas) at a time, in place.
//! - Either way, rows find their lists in batches, through a [projected copy](tree_router) of the tree.
//!
//! The projection only proposes clusters and lists. Centroids, the choice among the proposed lists and the
//! entries use all dimensions of the tree. Rows that the projection cannot tell apart, or of which it loses too much,
//! are left to the tree's own descent, splits and regional training.
//!
//! `journal/decisions/indexes/bulk-build.md` has the measurements.

mod areas;
mod build;
mod centroids;
mod kmeans;
mod router;
#[cfg(test)]
mod tests;
mod tree_router;

use rayon::prelude::*;
use tidegate_core::Metric;
use tidegate_kernels::{Int8Matrix, Projection, compute_dot};

use self::build::Build;
pub(super) use self::tree_router::TreeRouter;
use super::layer::Band;
use super::subspace::PROJECTION_BATCH_LENGTH;
use super::tree::Tree;
use super::writer::Writer;
use crate::slot_set::SlotSet;
use crate::vector_index::VectorSource;

/// A smaller tree is trained by regions for less than its projection would cost.
const MIN_ROW_COUNT: usize = 24_576;
const PROJECTION_SAMPLE_LENGTH: usize = 4_096;
/// The vectors that one thread reads at a time.
const READ_BATCH_LENGTH: usize = 128;

/// Rounding adds about 0.0002 times a projected row's squared norm to its distances. They are *resolved*
/// above this share.
const MIN_RESOLVED_SHARE: f32 = 0.01;
/// The projection *represents* a row if it keeps this share of its squared distance from the origin.
const MIN_REPRESENTED_SHARE: f32 = 0.45;

#[derive(Default)]
pub(super) struct BulkState {
    /// Present from the first bulk training, until a thread pool has not been needed for a while.
    pub router: Option<TreeRouter>,
    /// The rows that can be inserted before the projection is trained again.
    projection_lifetime: usize,
    /// The rows that have been inserted without a thread pool since the last with one.
    serial_row_count: usize,
    /// The rows by which the tree has grown, less those that have paid for the training of areas.
    growth_credit: isize,
    /// The rows by which it has grown since a search found no area due. Mere turnover has no such long steps.
    unreviewed_growth: isize,
    build: Option<Build>,
}

impl BulkState {
    pub fn get_memory_bytes(&self) -> usize {
        self.router.as_ref().map_or(0, TreeRouter::get_memory_bytes)
    }

    pub fn record_insertion(&mut self, row_count: usize, is_parallel: bool) {
        self.projection_lifetime = self.projection_lifetime.saturating_sub(row_count);
        self.unreviewed_growth += row_count as isize;
        self.growth_credit += row_count as isize;
        self.serial_row_count = usize::from(!is_parallel) * (self.serial_row_count + row_count);
        if self.serial_row_count > MIN_ROW_COUNT {
            (self.router, self.growth_credit, self.unreviewed_growth) = (None, 0, 0);
        }
    }

    pub fn record_removal(&mut self, row_count: usize) {
        self.growth_credit -= row_count as isize;
        self.unreviewed_growth -= row_count as isize;
    }
}

/// The rotated vectors of a tree's rows.
#[derive(Clone, Copy)]
struct RowSource<'a> {
    tree: &'a Tree,
    vectors: &'a dyn VectorSource,
}

impl RowSource<'_> {
    fn load_vectors(self, slots: &[u32]) -> Vec<f32> {
        self.tree.load_vectors(self.vectors, 0, slots)
    }

    /// Learns a projection from a sample of `slots`, on the current thread pool.
    fn train_projection(self, slots: &SlotSet) -> Projection {
        let (dimension, row_count) = (self.tree.get_dimension(), slots.count_slots() as u64);
        // A hash keeps a periodic order of the rows from biasing the sample.
        let hash = |slot: u32| xxhash_rust::xxh3::xxh3_64(&slot.to_le_bytes());
        let limit = u64::MAX / row_count.div_ceil(PROJECTION_SAMPLE_LENGTH as u64);
        let slots = Vec::from_iter(
            slots
                .iter()
                .map(u32::from)
                .filter(|&slot| hash(slot) <= limit),
        );
        let batches = slots.par_chunks(READ_BATCH_LENGTH).map(|slots| {
            let mut vectors = self.load_vectors(slots);
            let bands = list_bands(self.tree, &vectors);
            normalize_bands(self.tree, &mut vectors, &bands);
            vectors
        });
        let mut batches: Vec<_> = batches.collect();
        // The first vectors test the projection, and must not all be the oldest rows.
        batches.sort_by_key(|vectors| hash(vectors[0].to_bits()));
        let axis_count = match self.tree.subspace {
            Some(_) => dimension,
            None => (dimension / 3).next_multiple_of(32).clamp(64, 512),
        };
        Projection::train(dimension, &batches.concat(), axis_count)
    }

    /// Writes the projections of `slots` to the rows of `matrix` from `first_row` on, on the current
    /// thread pool. Returns the band of each row, and whether the projection represents it.
    fn project_rows(
        self,
        projection: &Projection,
        slots: &[u32],
        (matrix, first_row): (&mut Int8Matrix, usize),
    ) -> Vec<(Band, bool)> {
        let (batches, dimension) = (slots.chunks(READ_BATCH_LENGTH), matrix.get_dimension());
        let batches = Vec::from_iter(batches.zip(matrix.split_rows(first_row, READ_BATCH_LENGTH)));
        let batches = batches
            .into_par_iter()
            .flat_map_iter(|(slots, mut output)| {
                let mut rows =
                    ProjectedRows::from_rows(projection, self.tree, &self.load_vectors(slots));
                rows.values.resize(output.get_row_count() * dimension, 0.0);
                output.set_rows(&rows.values);
                rows.bands.into_iter().zip(rows.are_represented)
            });
        batches.collect()
    }
}

struct ProjectedRows {
    values: Vec<f32>,
    bands: Vec<Band>,
    are_represented: Vec<bool>,
}

impl ProjectedRows {
    /// Projects the consecutive rotated `vectors` of rows.
    fn from_rows(projection: &Projection, tree: &Tree, vectors: &[f32]) -> Self {
        Self::new(projection, tree, vectors, list_bands(tree, vectors))
    }

    fn new(projection: &Projection, tree: &Tree, vectors: &[f32], bands: Vec<Band>) -> Self {
        let (mut values, mut squared_norms) = (Vec::new(), Vec::new());
        let batches = vectors.chunks(PROJECTION_BATCH_LENGTH * tree.get_dimension());
        for (vectors, bands) in batches.zip(bands.chunks(PROJECTION_BATCH_LENGTH)) {
            let mut vectors = vectors.to_vec();
            normalize_bands(tree, &mut vectors, bands);
            values.extend(projection.project_vectors(vectors, &mut squared_norms));
        }
        let outputs = values.chunks(projection.get_output_dimension());
        let are_represented = (outputs.zip(squared_norms))
            .map(|(output, norm)| compute_dot(output, output) >= MIN_REPRESENTED_SHARE * norm);
        Self {
            are_represented: are_represented.collect(),
            values,
            bands,
        }
    }
}

fn list_bands(tree: &Tree, vectors: &[f32]) -> Vec<Band> {
    let vectors = vectors.chunks(tree.get_dimension());
    Vec::from_iter(vectors.map(|vector| Band::from_vector(tree.metric, vector)))
}

/// Divides each of `vectors` by the norm of its band, so that one projection suits all bands.
fn normalize_bands(tree: &Tree, vectors: &mut [f32], bands: &[Band]) {
    if tree.metric == Metric::Dot {
        for (vector, band) in vectors.chunks_mut(tree.get_dimension()).zip(bands) {
            let factor = band.get_norm().max(f32::MIN_POSITIVE.sqrt()).recip();
            vector.iter_mut().for_each(|value| *value *= factor);
        }
    }
}

impl<'a> Writer<'a> {
    fn get_row_source(&self) -> RowSource<'a> {
        RowSource {
            tree: self.tree,
            vectors: self.context.vectors,
        }
    }

    /// Takes the router, up to date, if there is one and a thread pool. The caller puts it back.
    pub(super) fn take_router(&mut self) -> Option<TreeRouter> {
        let pool = self.context.thread_pool?;
        let mut router = self.state.bulk.router.take()?;
        pool.install(|| router.update_nodes(self));
        Some(router)
    }

    /// Tells the router that the live children of `list` have changed.
    #[inline]
    pub(super) fn invalidate_route(&mut self, level: usize, list: u32) {
        if let Some(router) = self.state.bulk.router.as_mut().filter(|_| level > 0) {
            router.invalidate_list(level, list);
        }
    }
}
