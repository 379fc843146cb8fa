//! The layers of lists.

use std::sync::atomic::{AtomicU32, Ordering};

use arc_swap::ArcSwap;
use tidegate_core::Metric;
use tidegate_kernels::{CodeFormat, CodeWidth, Rotation, normalize, prefetch};
use tidegate_store::Slot;

use super::copies::CopySets;
use super::exact_matches::MatchTable;
use super::layer::{Layer, MAX_LIST_LENGTH};
use super::reclamation::Epochs;
use crate::vector_index::VectorSource;

/// Rows are in level 0, and the lists of level 1 are *groups*.
pub(super) const LEVEL_COUNT: usize = 4;
pub(super) const TOP_LEVEL: usize = LEVEL_COUNT - 1;

const MAX_CENTROID_LIST_LENGTH: usize = 256;

/// From this dimension, a scan reads a third of each row's signs, and at least the minimum. Shorter
/// codes save fewer lines than refining the candidates costs.
const MIN_SPLIT_DIMENSION: usize = 512;
const MIN_SCANNED_DIMENSION: usize = 384;

/// The part of the index that searches share with the writer.
pub(super) struct Tree {
    pub metric: Metric,
    pub rotation: Rotation,
    pub layers: [Layer; LEVEL_COUNT],
    pub exact_matches: ArcSwap<MatchTable>,
    pub epochs: Epochs,
    pub copy_sets: CopySets,
    /// The bits of the factor by which rows are multiplied.
    scale_bits: AtomicU32,
}

impl Tree {
    /// Returns an empty tree for the same vectors.
    pub fn create_empty(&self) -> Self {
        let tree = Self::new(self.rotation.clone(), self.metric);
        tree.set_scale(self.get_scale());
        tree
    }

    pub fn new(rotation: Rotation, metric: Metric) -> Self {
        let dimension = rotation.get_padded_dimension();
        let row_format = if dimension < MIN_SPLIT_DIMENSION {
            CodeFormat::for_rows(dimension)
        } else {
            let scanned_dimension = (dimension / 3).next_multiple_of(32);
            CodeFormat::split(dimension, scanned_dimension.max(MIN_SCANNED_DIMENSION))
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
            layers: std::array::from_fn(create_layer),
            exact_matches: ArcSwap::default(),
            epochs: Epochs::default(),
            copy_sets: CopySets::default(),
            scale_bits: AtomicU32::new(1.0f32.to_bits()),
        }
    }

    /// Returns the length of a rotated vector. Everything in the tree is rotated.
    pub fn get_dimension(&self) -> usize {
        self.rotation.get_padded_dimension()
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
    pub fn rotate_scaled(&self, vector: &[f32], factor: f32, rotated: &mut [f32]) {
        if factor == 1.0 {
            return self.rotation.rotate(vector, rotated);
        }
        let scaled = Vec::from_iter(vector.iter().map(|value| value * factor));
        self.rotation.rotate(&scaled, rotated);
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

    /// Returns the rotated vectors of the `items` of `level`, one after another.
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
        let outputs = vectors.chunks_exact_mut(self.get_dimension());
        let (mut normalized, mut outputs) = (Vec::new(), outputs.zip(items));
        source.read_vectors(Slot::from_numbers(items), &mut |vector| {
            let (output, &slot) = outputs.next().expect("each item has an output");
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
            self.rotate_scaled(vector, self.get_scale(), output);
        });
    }

    pub fn get_memory_bytes(&self) -> usize {
        let layer_bytes: usize = self.layers.iter().map(Layer::get_memory_bytes).sum();
        layer_bytes + self.exact_matches.load().get_memory_bytes()
    }
}
