//! Retrains a growing tree one *area* at a time: the adjacent regions that have grown most.
//!
//! Its new lists replace the old ones by the [draining](crate::partition::training) of regional training,
//! so searches and updates continue, and only one area exists twice. Growth pays for areas at a fixed
//! rate. They thus reach different ages, and the cost of a row is the same throughout a load.

use rand::prelude::*;
use rayon::prelude::*;
use tidegate_kernels::{Int8Matrix, MAX_PANEL_LENGTH, Projection};
use tidegate_store::Slot;

use super::centroids::CentroidPass;
use super::kmeans::{Cluster, KMeans};
use super::{MIN_ROW_COUNT, TreeRouter};
use crate::partition::clustering::MIN_CLUSTER_SIZE;
use crate::partition::rebuild::ListImage;
use crate::partition::writer::Writer;
use crate::slot_set::SlotSet;

/// An area has at most one in this many rows, which bounds the memory of its training.
const MIN_ROWS_PER_AREA_ROW: usize = 12;
/// Its k-means takes about 0.15 s with this many values for each thread.
const MAX_VALUES_PER_THREAD: usize = 10 << 20;

/// The rows that are retrained for each row of growth.
const TRAINED_ROWS_PER_ROW: f32 = 1.25;
/// New lists have this fraction of the target size, because the load will go on.
const LIST_SIZE_FRACTION: f32 = 0.8;
/// Their growth is measured from the size of which they have this fraction.
const TRAINED_SIZE_FRACTION: f32 = 0.64;

/// An area is trained from this growth if that has been paid for, and otherwise from the second. That
/// is below the growth at which regional training, which costs far more, would begin.
const MIN_GROWTH: f32 = 1.1;
const MAX_UNPAID_GROWTH: f32 = 1.76;
/// The regions of an area have at least this share of the highest growth.
const MIN_GROWTH_SHARE: f32 = 0.85;

/// Only a band with this share of the entries has areas. With them in several bands, 0.3% of the searches
/// between small clusters had a recall under 0.5, against 0.1% after regional training.
const MIN_BAND_SHARE: f32 = 0.9;

const GLOBAL_ITERATION_COUNT: usize = 4;
/// The clusters of adjacent old lists that local iterations improve together.
const MAX_SEEDED_CLUSTER_COUNT: usize = MAX_PANEL_LENGTH / 2;
/// A cluster is split if local iterations leave it above this multiple of the intended size. Among diffuse
/// rows, a seed of one row is rarely nearer than the mean of an old list, and often gains no members.
const MAX_CLUSTER_SIZE_RATIO: f32 = 2.2;

/// The live lists of a group.
#[derive(Clone, Default)]
struct Region {
    group: u32,
    lists: Vec<u32>,
    entry_count: usize,
    trained_count: usize,
}

impl Region {
    fn get_growth(&self) -> f32 {
        self.entry_count as f32 / self.trained_count.max(1) as f32
    }
}

impl Writer<'_> {
    /// Gives an area new lists and starts to drain its old ones, if that is due. Returns its rows.
    pub(in crate::partition) fn train_area(&mut self) -> Option<usize> {
        let (pool, row_count) = (self.context.thread_pool?, self.state.get_vector_count());
        let max_count = (row_count / MIN_ROWS_PER_AREA_ROW).min(
            MAX_VALUES_PER_THREAD * pool.current_num_threads() / self.tree.get_dimension().max(256),
        );
        let get_cost = |row_count: usize| (row_count as f32 / TRAINED_ROWS_PER_ROW) as isize;
        let (state, cost) = (&mut self.state.bulk, get_cost(max_count));
        state.growth_credit = state.growth_credit.clamp(-cost, 2 * cost);
        state.unreviewed_growth = state.unreviewed_growth.max(-cost);
        if row_count < MIN_ROW_COUNT || state.build.is_some() || state.unreviewed_growth < cost / 4
        {
            return None;
        }
        let min_growth = match state.growth_credit >= cost {
            true => MIN_GROWTH,
            false => MAX_UNPAID_GROWTH,
        };
        let regions = self.choose_regions(min_growth, 2 * max_count);
        let (old_lists, images) = match regions.is_empty() {
            true => Default::default(),
            false => {
                self.renew_projection();
                pool.install(|| self.cluster_area(&regions))
            }
        };
        let trained_count = regions
            .iter()
            .map(|region| region.entry_count)
            .sum::<usize>()
            / 2;
        self.state.bulk.growth_credit -= get_cost(trained_count);
        if images.is_empty() {
            self.state.bulk.unreviewed_growth = 0;
            return None;
        }
        for &list in &old_lists {
            self.state.layers[0].lists[list as usize].new_entry_count = 0;
        }
        self.start_draining(0, &old_lists, &images);
        self.state.layers[0].training.area_size_fraction = Some(TRAINED_SIZE_FRACTION);
        Some(trained_count)
    }

    /// Trains the projection if there is none, or the rows have doubled or changed since.
    fn renew_projection(&mut self) {
        let (source, state) = (self.get_row_source(), &mut *self.state);
        if let Some(pool) = self.context.thread_pool
            && (state.bulk.router.is_none() || state.bulk.projection_lifetime == 0)
        {
            let projection = pool.install(|| source.train_projection(&state.slots));
            state.bulk.router = Some(TreeRouter::new(projection));
            state.bulk.projection_lifetime = 2 * state.get_vector_count();
        }
    }

    /// Returns the regions of the next area, or none unless one has grown by `min_growth`.
    fn choose_regions(&self, min_growth: f32, max_entry_count: usize) -> Vec<Region> {
        let ([lists, groups, ..], layer) = (&self.state.layers, &self.tree.layers[1]);
        let target_size = self.get_target_size(0);
        let mut regions = vec![Region::default(); groups.lists.len()];
        for list in lists.live_lists.iter() {
            for group in groups.iter_locations(list).map(|entry| entry.get_list()) {
                let region = &mut regions[group as usize];
                region.group = group;
                region.lists.push(list);
                region.entry_count += lists.lists[list as usize].get_size();
                region.trained_count +=
                    lists.training.get_trained_size(list).unwrap_or(target_size);
            }
        }
        let mut band_sizes = [0; 1 << u8::BITS];
        for region in regions.iter().filter(|region| !region.lists.is_empty()) {
            band_sizes[usize::from(layer.get_band(region.group).0)] += region.entry_count;
        }
        let min_band_size = (MIN_BAND_SHARE * band_sizes.iter().sum::<usize>() as f32) as usize;
        regions.retain(|region| {
            !region.lists.is_empty()
                && band_sizes[usize::from(layer.get_band(region.group).0)] >= min_band_size
        });
        let first = (regions.iter()).max_by_key(|region| region.get_growth().to_bits());
        let Some(first) = first
            .filter(|first| first.get_growth() >= min_growth)
            .cloned()
        else {
            return Vec::new();
        };
        let min_growth =
            (MIN_GROWTH_SHARE * first.get_growth().min(MAX_UNPAID_GROWTH)).max(MIN_GROWTH);
        regions.retain(|region| region.get_growth() >= min_growth);
        let center = self.tree.load_centroids(1, &[first.group]);
        regions.sort_by_cached_key(|region| {
            (layer.get_centroid(region.group).compute_squared_l2(&center)).to_bits()
        });
        let mut entry_count = 0;
        regions.retain(|region| {
            let has_room = entry_count < max_entry_count;
            entry_count += region.entry_count;
            has_room
        });
        regions
    }

    fn get_projection(&self) -> &Projection {
        let router = self.state.bulk.router.as_ref();
        &router.expect("the projection has been trained").projection
    }

    /// Returns the lists of `regions` to replace, and empty lists with their new centroids.
    fn cluster_area(&self, regions: &[Region]) -> (Vec<u32>, Vec<ListImage>) {
        let (source, projection) = (self.get_row_source(), self.get_projection());
        let lists = regions.iter().flat_map(|region| &region.lists).copied();
        let lists = Vec::from_iter(lists).into_par_iter();
        let mut seeds: Vec<(u32, Cluster)> =
            (lists.map(|list| (list, self.list_primary_items(0, list)))).collect();
        let slot_set = SlotSet::from_iter(
            seeds
                .iter()
                .flat_map(|seed| &seed.1)
                .map(|&slot| Slot(slot)),
        );
        let slots = Vec::from_iter(slot_set.iter().map(u32::from));
        let mut rows = Int8Matrix::new(projection.get_output_dimension(), slots.len());
        let descriptions = source.project_rows(projection, &slots, (&mut rows, 0));
        let kmeans = KMeans {
            rows: &rows,
            should_continue: &|| true,
        };
        let find_row = slot_set.build_rank_finder();
        seeds = (seeds.into_par_iter())
            .filter_map(|(list, mut members)| {
                for member in &mut members {
                    *member = find_row(Slot(*member)).expect("the set has every member");
                }
                let represented = members.iter().filter(|&&row| descriptions[row as usize].1);
                let is_replaced = members.len() < MIN_CLUSTER_SIZE
                    || 2 * represented.count() >= members.len() && kmeans.is_resolved(&members);
                is_replaced.then_some((list, members))
            })
            .collect();
        let (old_lists, mut seeds): (Vec<_>, Vec<_>) = seeds.into_iter().unzip();
        seeds.retain(|members| !members.is_empty());

        let cluster_size = LIST_SIZE_FRACTION * self.get_target_size(0) as f32 / 2.0;
        let parts = divide_seeds(seeds, cluster_size).into_par_iter();
        let max_cluster_size = (MAX_CLUSTER_SIZE_RATIO * cluster_size) as usize;
        let clusters = (parts.with_max_len(1))
            .flat_map_iter(|seeds| kmeans.iterate_locally(add_seeds(seeds, cluster_size)))
            .flat_map_iter(|members| match members.len() > max_cluster_size {
                true => kmeans.split_rows(&members, cluster_size),
                false => vec![members],
            });
        let mut clusters: Vec<_> = clusters.collect();
        if !clusters.is_empty() {
            clusters = kmeans.iterate_globally(clusters, GLOBAL_ITERATION_COUNT);
        }

        let pass = CentroidPass::new(&clusters, slots.len());
        drop(rows);
        pass.add_rows(source, (0, &slots), |_| false);
        let band = self.tree.layers[1].get_band(regions[0].group);
        let clusters = (0..clusters.len() as u32).into_par_iter();
        let images = clusters.filter_map(|cluster| pass.take_list(cluster, band));
        (old_lists, images.collect())
    }
}

/// Divides `seeds` into runs whose rows fill at most [`MAX_SEEDED_CLUSTER_COUNT`] clusters.
fn divide_seeds(seeds: Vec<Cluster>, cluster_size: f32) -> Vec<Vec<Cluster>> {
    let (mut parts, mut row_count) = (Vec::<Vec<Cluster>>::new(), 0);
    for seed in seeds {
        row_count += seed.len();
        match parts.last_mut() {
            Some(part)
                if part.len() < MAX_SEEDED_CLUSTER_COUNT
                    && (row_count as f32) < cluster_size * MAX_SEEDED_CLUSTER_COUNT as f32 =>
            {
                part.push(seed)
            }
            _ => {
                row_count = seed.len();
                parts.push(vec![seed]);
            }
        }
    }
    parts
}

/// Takes single rows from the largest `clusters`, until those have `cluster_size` rows on average.
fn add_seeds(mut clusters: Vec<Cluster>, cluster_size: f32) -> Vec<Cluster> {
    let row_count: usize = clusters.iter().map(Vec::len).sum();
    let rng = &mut SmallRng::seed_from_u64(clusters[0][0].into());
    let mut seed_counts = vec![1; clusters.len()];
    for _ in clusters.len()..(row_count as f32 / cluster_size).round() as usize {
        let get_share = |&index: &usize| clusters[index].len() / seed_counts[index];
        let largest = (0..seed_counts.len()).max_by_key(get_share);
        let largest = largest.expect("there are clusters");
        let position = rng.random_range(0..clusters[largest].len());
        let seed = clusters[largest].swap_remove(position);
        seed_counts[largest] += 1;
        clusters.push(vec![seed]);
    }
    clusters
}
