//! The layers of lists.

use std::sync::atomic::{AtomicU32, Ordering};

use arc_swap::ArcSwap;
use tidegate_core::Metric;
use tidegate_kernels::{CodeFormat, CodeWidth, Rotation, get_last_value, normalize, prefetch};
use tidegate_store::Slot;

use super::copies::CopySets;
use super::exact_matches::MatchTable;
use super::layer::{Entry, Layer, MAX_LIST_LENGTH};
use super::reclamation::Epochs;
use super::subspace::{PROJECTION_BATCH_LENGTH, REMAINDER_SCALE, Remainder, Subspace};
use crate::vector_index::VectorSource;

/// Rows are in level 0, and the lists of level 1 are *groups*.
pub(super) const LEVEL_COUNT: usize = 4;
pub(super) const TOP_LEVEL: usize = LEVEL_COUNT - 1;

const MAX_CENTROID_LIST_LENGTH: usize = 256;

/// From this dimension, a scan reads a third of each row's signs, and at least the minimum. Shorter
/// codes save fewer lines than refining the candidates costs.
const MIN_SPLIT_DIMENSION: usize = 512;
const MIN_SCANNED_DIMENSION: usize = 384;

/// In a subspace an entry has three planes of signs, less these. With 256 axes, its item and its refinement
/// then fill one cache line.
const OMITTED_SIGN_COUNT: usize = 64;

/// The part of the index that searches share with the writer.
pub(super) struct Tree {
    pub metric: Metric,
    pub rotation: Rotation,
    /// If present, the tree holds the heads of the rotated vectors.
    pub subspace: Option<Subspace>,
    pub layers: [Layer; LEVEL_COUNT],
    pub exact_matches: ArcSwap<MatchTable>,
    pub epochs: Epochs,
    pub copy_sets: CopySets,
    /// The bits of the factor by which rows are multiplied.
    scale_bits: AtomicU32,
}

impl Tree {
    /// Returns an empty tree for the same vectors, in `subspace`.
    pub fn create_empty(&self, subspace: Option<Subspace>) -> Self {
        let tree = Self::new(self.rotation.clone(), self.metric, subspace);
        tree.set_scale(self.get_scale());
        tree
    }

    pub fn new(rotation: Rotation, metric: Metric, subspace: Option<Subspace>) -> Self {
        let dimension =
            (subspace.as_ref()).map_or(rotation.get_padded_dimension(), Subspace::get_axis_count);
        let row_format = if subspace.is_some() {
            CodeFormat::split(dimension, dimension, 3 * dimension - OMITTED_SIGN_COUNT)
                .with_last_value()
        } else if dimension < MIN_SPLIT_DIMENSION {
            CodeFormat::for_rows(dimension)
        } else {
            let scanned_dimension = (dimension / 3).next_multiple_of(32);
            CodeFormat::split(
                dimension,
                scanned_dimension.max(MIN_SCANNED_DIMENSION),
                dimension,
            )
        };
        let centroid_width = match dimension {
            ..256 => CodeWidth::Four,
            256..384 => CodeWidth::Two,
            384.. => CodeWidth::One,
        };
        let centroid_format = CodeFormat::new(dimension, centroid_width);
        let create_layer = |level| match level {
            0 => Layer::new(dimension, row_format, MAX_LIST_LENGTH),
            _ => Layer::new(dimension, centroid_format, MAX_CENTROID_LIST_LENGTH),
        };
        Self {
            metric,
            rotation,
            subspace,
            layers: std::array::from_fn(create_layer),
            exact_matches: ArcSwap::default(),
            epochs: Epochs::default(),
            copy_sets: CopySets::default(),
            scale_bits: AtomicU32::new(1.0f32.to_bits()),
        }
    }

    /// Returns the length of a vector in the tree: a rotated one, or its head.
    pub fn get_dimension(&self) -> usize {
        (self.subspace.as_ref()).map_or(
            self.rotation.get_padded_dimension(),
            Subspace::get_axis_count,
        )
    }

    #[inline]
    pub fn get_scale(&self) -> f32 {
        f32::from_bits(self.scale_bits.load(Ordering::Relaxed))
    }

    /// Sets the factor by which rows are multiplied. The tree must be empty.
    pub fn set_scale(&self, scale: f32) {
        self.scale_bits.store(scale.to_bits(), Ordering::Relaxed);
    }

    /// Writes the rotation of `vector * factor` to `rotated`.
    #[inline]
    fn rotate_scaled(&self, vector: &[f32], factor: f32, rotated: &mut [f32]) {
        if factor == 1.0 {
            return self.rotation.rotate(vector, rotated);
        }
        let scaled = Vec::from_iter(vector.iter().map(|value| value * factor));
        self.rotation.rotate(&scaled, rotated);
    }

    /// Sets `output` to the consecutive forms in the tree of `vectors` times `factor`.
    #[inline]
    pub fn convert_queries(&self, vectors: &[&[f32]], factor: f32, output: &mut Vec<f32>) {
        let dimension = self.rotation.get_padded_dimension();
        output.resize(vectors.len() * dimension, 0.0);
        for (vector, rotated) in vectors.iter().zip(output.chunks_exact_mut(dimension)) {
            self.rotate_scaled(vector, factor, rotated);
        }
        if let Some(subspace) = &self.subspace {
            *output = subspace.project_vectors(std::mem::take(output));
        }
    }

    /// Returns the norm of the remainder of the row of `entry`, which is zero without a subspace.
    #[inline]
    pub fn get_remainder_norm(&self, entry: Entry) -> f32 {
        match self.subspace {
            Some(_) => get_last_value(self.layers[0].get_refinement(entry)) / REMAINDER_SCALE,
            None => 0.0,
        }
    }

    /// Returns the remainder of the query whose form in the tree is `vector`.
    #[inline]
    pub fn describe_query(&self, vector: &[f32]) -> Remainder {
        (self.subspace.as_ref()).map_or_else(Remainder::default, |subspace| {
            subspace.describe_query(vector)
        })
    }

    /// Returns the centroids of the `lists` of `level`, one after another.
    pub fn load_centroids(&self, level: usize, lists: &[u32]) -> Vec<f32> {
        let mut centroids = vec![0.0; lists.len() * self.get_dimension()];
        self.read_centroids(level, lists, &mut centroids);
        centroids
    }

    fn read_centroids(&self, level: usize, lists: &[u32], centroids: &mut [f32]) {
        let get_centroid = |&list: &u32| self.layers[level].get_centroid(list);
        (lists.iter()).for_each(|list| prefetch(get_centroid(list).lines));
        for (output, list) in centroids.chunks_exact_mut(self.get_dimension()).zip(lists) {
            get_centroid(list).read(output);
        }
    }

    /// Returns the vectors of the `items` of `level`, in the form of the tree, one after another.
    pub fn load_vectors(&self, source: &dyn VectorSource, level: usize, items: &[u32]) -> Vec<f32> {
        let mut vectors = vec![0.0; items.len() * self.get_dimension()];
        self.read_vectors(source, level, items, &mut vectors);
        vectors
    }

    /// Writes the same to `vectors`.
    pub fn read_vectors(
        &self,
        source: &dyn VectorSource,
        level: usize,
        items: &[u32],
        vectors: &mut [f32],
    ) {
        if level > 0 {
            return self.read_centroids(level - 1, items, vectors);
        }
        let Some(subspace) = &self.subspace else {
            return self.read_rotated_rows(source, items, vectors);
        };
        let batch_value_count = PROJECTION_BATCH_LENGTH * self.rotation.get_padded_dimension();
        let mut outputs = vectors.chunks_mut(PROJECTION_BATCH_LENGTH * self.get_dimension());
        let (mut batch, mut remaining_count) = (Vec::new(), items.len());
        self.visit_rows(source, items, |vector| {
            let start = batch.len();
            batch.reserve_exact(batch_value_count - start);
            batch.resize(start + self.rotation.get_padded_dimension(), 0.0);
            self.rotate_scaled(vector, self.get_scale(), &mut batch[start..]);
            remaining_count -= 1;
            if batch.len() == batch_value_count || remaining_count == 0 {
                let heads = subspace.project_vectors(std::mem::take(&mut batch));
                outputs.next().expect("each batch has an output")[..heads.len()]
                    .copy_from_slice(&heads);
            }
        });
    }

    /// Writes the rotated vectors of the rows `slots`, in all dimensions, to `vectors`.
    pub fn read_rotated_rows(&self, source: &dyn VectorSource, slots: &[u32], vectors: &mut [f32]) {
        let mut outputs = vectors.chunks_exact_mut(self.rotation.get_padded_dimension());
        self.visit_rows(source, slots, |vector| {
            let output = outputs.next().expect("each slot has an output");
            self.rotate_scaled(vector, self.get_scale(), output);
        });
    }

    /// Passes the vectors of `slots` to `visit`, with unit length under `cosine`.
    fn visit_rows(&self, source: &dyn VectorSource, slots: &[u32], mut visit: impl FnMut(&[f32])) {
        let (mut normalized, mut remaining_slots) = (Vec::new(), slots.iter());
        source.read_vectors(Slot::from_numbers(slots), &mut |vector| {
            let &slot = remaining_slots.next().expect("each vector has a slot");
            let copy = (source.is_substituted(Slot(slot)))
                .then(|| self.copy_sets.read_intact_copy(slot, source))
                .flatten();
            let vector = copy.as_deref().unwrap_or(vector);
            let vector = if self.metric == Metric::Cosine {
                // Normalizing before rotating, as searches do, gives equal vectors equal hashes.
                vector.clone_into(&mut normalized);
                normalize(&mut normalized);
                &normalized
            } else {
                vector
            };
            visit(vector);
        });
    }

    pub fn get_memory_bytes(&self) -> usize {
        let layer_bytes: usize = self.layers.iter().map(Layer::get_memory_bytes).sum();
        layer_bytes
            + self.subspace.as_ref().map_or(0, Subspace::get_memory_bytes)
            + self.exact_matches.load().get_memory_bytes()
    }
}
