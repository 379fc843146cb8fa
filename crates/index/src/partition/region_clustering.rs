//! Computes the new centroids of one region, in short steps that change nothing in the tree.
//!
//! It copies the vectors first, so rows can be removed between steps. The centroids of other regions
//! stay, and compete for the items that also have an entry there.

use std::cmp::Reverse;

use super::clustering::{MIN_CLUSTER_SIZE, Vectors};
use super::kmeans::{CHUNK_LENGTH, KMeans};
use super::layer::Band;
use super::parallel::fill_chunks;
use super::rebuild::ListImage;
use super::region_vectors::RegionVectors;
use super::writer::Writer;

/// The lists that a step reads, or the clusters that it bisects, without a thread pool.
const STEP_LIST_COUNT: usize = 2;

/// At most this share of the new clusters start as old lists. The others come from bisecting the
/// largest, which moves centroids from shrinking topics to growing ones.
const MAX_KEPT_CLUSTER_FRACTION: f32 = 0.8;

/// The result of k-means is discarded if it has a lower share of the clusters.
const MIN_REFINED_CLUSTER_FRACTION: f32 = 0.75;

/// The clustering of one region.
#[derive(Default)]
pub(super) struct RegionClustering {
    level: usize,
    band: Band,
    pub lists: Vec<u32>,
    loaded_list_count: usize,
    /// The vector of each item, and its squared distance from its list outside the region, or infinity.
    pub vectors: RegionVectors,
    outside_distances: Vec<f32>,
    /// The clusters from which k-means starts, and how many it needs.
    initial_clusters: Vec<Vec<usize>>,
    cluster_count: usize,
    kmeans: Option<KMeans>,
    /// The result: empty lists with the new centroids.
    pub images: Option<Vec<ListImage>>,
}

impl RegionClustering {
    pub fn new(writer: &Writer, level: usize, lists: Vec<u32>) -> Self {
        let value_count = writer.count_entries(level, &lists) * writer.tree.get_dimension();
        Self {
            level,
            band: writer.tree.layers[level].get_band(lists[0]),
            lists,
            vectors: RegionVectors {
                values: Vec::with_capacity(value_count),
                ..RegionVectors::default()
            },
            ..Self::default()
        }
    }

    /// Does one step. The last one sets [`Self::images`].
    pub fn advance(&mut self, writer: &Writer) {
        let step_count = STEP_LIST_COUNT * writer.get_step_scale();
        if self.loaded_list_count < self.lists.len() {
            return self.load_lists(writer, step_count);
        }
        let (thread_pool, dimension) = (writer.context.thread_pool, writer.tree.get_dimension());
        let (vectors, clusters) = (
            Vectors {
                values: &self.vectors.values,
                dimension,
            },
            &mut self.initial_clusters,
        );
        match &mut self.kmeans {
            None if clusters.is_empty() => self.images = Some(Vec::new()),
            None if clusters.len() < self.cluster_count => {
                let count = step_count.min(self.cluster_count - clusters.len());
                vectors.bisect_largest(clusters, count, thread_pool);
            }
            None => self.kmeans = Some(KMeans::new(vectors, clusters, thread_pool)),
            Some(kmeans) if !kmeans.is_finished() => {
                kmeans.run_iteration(vectors, &self.outside_distances, thread_pool)
            }
            Some(kmeans) => {
                let clusters = kmeans.list_clusters();
                self.images = Some(self.create_images(writer, vectors, clusters));
                self.kmeans = None;
            }
        }
    }

    fn get_entries_per_item(&self) -> usize {
        if self.level == 0 { 2 } else { 1 }
    }

    /// Reads the items of the next `list_count` lists. The primary items of each are a cluster.
    fn load_lists(&mut self, writer: &Writer, list_count: usize) {
        let (level, dimension, mut items) = (self.level, writer.tree.get_dimension(), Vec::new());
        let (layer, state) = (&writer.tree.layers[level], &writer.state.layers[level]);
        let lists = self.lists[self.loaded_list_count..].iter().take(list_count);
        for &list in lists.filter(|&&list| state.live_lists.contains(list)) {
            let (members, mut cluster) = (writer.get_members(level, list), Vec::new());
            for (&(item, _), is_primary) in members
                .iter()
                .zip(writer.find_primary_members(level, &members))
            {
                let outside_location = state
                    .iter_locations(item)
                    .find(|location| !self.lists.contains(&location.get_list()));
                if is_primary {
                    cluster.push(self.outside_distances.len());
                } else if outside_location.is_none() {
                    continue; // Its primary list is in the region too.
                }
                let outside_entry = outside_location.map(|location| layer.locate_entry(location));
                let norm =
                    outside_entry.map_or(f32::INFINITY, |entry| layer.get_residual_norm(entry));
                self.outside_distances.push(norm * norm);
                items.push(item);
            }
            self.initial_clusters
                .extend((!cluster.is_empty()).then_some(cluster));
        }
        let RegionVectors { values, positions } = &mut self.vectors;
        let start = values.len();
        // Centroids are in memory, and their numbers are reused without notice.
        if level == 0 {
            positions.extend(items.iter().copied().zip((start / dimension) as u32..));
        }
        values.resize(start + items.len() * dimension, 0.0);
        fill_chunks(
            writer.context.thread_pool,
            &mut values[start..],
            CHUNK_LENGTH * dimension,
            |offset, values| {
                let items = &items[offset / dimension..][..values.len() / dimension];
                writer
                    .tree
                    .read_vectors(writer.context.vectors, level, items, values);
            },
        );
        self.loaded_list_count += list_count;
        if self.loaded_list_count >= self.lists.len() {
            self.choose_cluster_count(writer);
        }
    }

    fn choose_cluster_count(&mut self, writer: &Writer) {
        let item_count: usize = self.initial_clusters.iter().map(Vec::len).sum();
        self.cluster_count =
            (item_count * self.get_entries_per_item()).div_ceil(writer.get_target_size(self.level));
        let kept_count = (self.cluster_count as f32 * MAX_KEPT_CLUSTER_FRACTION).ceil();
        self.initial_clusters
            .sort_unstable_by_key(|members| Reverse(members.len()));
        self.initial_clusters.truncate(kept_count as usize);
    }

    fn create_images(
        &self,
        writer: &Writer,
        vectors: Vectors,
        mut clusters: Vec<Vec<usize>>,
    ) -> Vec<ListImage> {
        clusters.retain(|members| members.len() >= MIN_CLUSTER_SIZE);
        // Quantized distances cannot separate clusters that are tiny beside the region, and join them.
        if (clusters.len() as f32) < MIN_REFINED_CLUSTER_FRACTION * self.cluster_count as f32 {
            clusters.clone_from(&self.initial_clusters);
        }
        let create_image = |members: &Vec<usize>| {
            let centroid = vectors.round_centroid(members, vectors.compute_mean(members));
            let mut image = match self.level {
                0 => ListImage::for_rows(self.band, centroid, members.len()),
                _ => ListImage::new(self.band, centroid, members.len() * 3 / 4),
            };
            image.reveals_rows = members.len() < MIN_CLUSTER_SIZE;
            image
        };
        let images = writer.map_chunks(&clusters, 4, |chunk| {
            Vec::from_iter(chunk.iter().map(create_image))
        });
        images.into_iter().flatten().collect()
    }
}
