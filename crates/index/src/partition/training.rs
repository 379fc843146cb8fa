//! Builds the next generation of the index in short steps, while the current one serves searches.
//!
//! 1. *Seeding* clusters the rows of each group of the current generation by k-means.
//! 2. *Grouping* clusters the resulting centroids, and *linking* makes a tree of empty lists of them.
//! 3. *Filling* inserts all rows.
//!
//! Rows are visited cluster by cluster, so the lists that they read and write stay in the cache.
//! `journal/trained-lists.md` has the measurements.

use std::collections::BTreeMap;

use super::kmeans::KMeans;
use super::layer::Band;
use super::placement::MIN_LONG_DIMENSION;
use super::rebuild::ListImage;
use super::writer::{Generation, Writer};
use crate::vector_index::UpdateContext;

/// The rows that one thread visits in a step.
const STEP_ROW_COUNT: usize = 1024;

/// Bounds the time and memory of seeding a group that has grown unusually large.
const MAX_CLUSTERED_ROW_COUNT: usize = 16_384;

/// Lists double in length before the next training.
const ROWS_PER_CENTROID: usize = 64;
/// The entries of long vectors cost more against the fixed cost of a list.
const LONG_ROWS_PER_CENTROID: usize = 46;
const ITERATION_COUNT: usize = 6;

/// Groups have the size at which scanning this many costs as much as scoring all groups.
const SCANNED_GROUP_COUNT: usize = 12;
const MIN_GROUP_SIZE: usize = 20;
const MAX_GROUP_SIZE: usize = 80;

/// A centroid that attracts fewer rows is dropped.
const MIN_CLUSTER_SIZE: usize = 6;

/// The centroid of a future list.
struct Seed {
    band: Band,
    centroid: Vec<f32>,
    row_count: usize,
}

/// Clusters centroids into the groups of an empty tree.
pub(super) struct Grouping(Vec<(Band, KMeans)>);

impl Grouping {
    pub fn new<'a>(dimension: usize, centroids: impl Iterator<Item = (Band, &'a [f32])>) -> Self {
        let mut values_by_band = BTreeMap::<Band, Vec<f32>>::new();
        centroids
            .for_each(|(band, centroid)| values_by_band.entry(band).or_default().extend(centroid));
        let start_clustering = |(band, values): (Band, Vec<f32>)| {
            let group_size = ((values.len() / dimension / SCANNED_GROUP_COUNT).isqrt())
                .clamp(MIN_GROUP_SIZE, MAX_GROUP_SIZE);
            (
                band,
                KMeans::new(values, dimension, group_size, ITERATION_COUNT),
            )
        };
        Self(values_by_band.into_iter().map(start_clustering).collect())
    }

    /// Does one step, and returns whether `writer` has all groups.
    pub fn advance(&mut self, writer: &mut Writer) -> bool {
        if let Some((band, clustering)) = self.0.pop_if(|pair| pair.1.advance(4 * STEP_ROW_COUNT)) {
            let clusters = clustering.list_clusters().into_iter();
            let images = clusters
                .map(|cluster| ListImage::new(band, cluster.centroid, cluster.members.len()));
            writer.add_lists(1, &images.collect::<Vec<_>>());
        }
        self.0.is_empty()
    }
}

enum Stage {
    Seeding,
    Grouping(Grouping),
    Linking,
    Filling,
}

/// A generation under construction.
pub(super) struct Training {
    pub next: Generation,
    stage: Stage,
    /// The groups, seeds or rows that the stage has processed.
    position: usize,
    seeds: Vec<Seed>,
    /// The rows to insert, cluster by cluster.
    slots: Vec<u32>,
    /// The size of the index when training began.
    vector_count: usize,
}

impl Training {
    pub fn new(current: &Writer) -> Self {
        Self {
            next: Generation::new(current.tree.create_empty()),
            stage: Stage::Seeding,
            position: 0,
            seeds: Vec::new(),
            slots: Vec::new(),
            vector_count: current.state.get_vector_count(),
        }
    }

    /// Returns the next generation if it has begun to hold rows. It then needs every change.
    pub fn get_filled_generation(&mut self) -> Option<&mut Generation> {
        matches!(self.stage, Stage::Filling).then_some(&mut self.next)
    }

    /// Returns whether the next generation holds all rows.
    pub fn is_complete(&self) -> bool {
        matches!(self.stage, Stage::Filling) && self.position == self.slots.len()
    }

    pub fn get_memory_bytes(&self) -> usize {
        let seed_bytes = 2 * self.next.tree.get_dimension() * size_of::<f32>();
        self.next.get_memory_bytes() + size_of_val(&*self.slots) + self.seeds.len() * seed_bytes
    }

    /// Does one step, and returns about how many rows it visited.
    pub fn advance(&mut self, current: &Writer) -> usize {
        let row_count = STEP_ROW_COUNT * current.get_step_scale();
        match &mut self.stage {
            Stage::Seeding => return self.seed_groups(current),
            Stage::Grouping(grouping) => {
                if grouping.advance(&mut self.next.create_writer(current.context)) {
                    self.enter_stage(Stage::Linking);
                }
                return STEP_ROW_COUNT;
            }
            Stage::Linking => self.link_seeds(current, row_count),

            Stage::Filling => self.fill_lists(current, row_count),
        }
        row_count
    }

    fn enter_stage(&mut self, stage: Stage) {
        (self.stage, self.position) = (stage, 0);
    }

    /// Moves the position by up to `count` towards `end`, and returns the range that it passed.
    fn take_range(&mut self, count: usize, end: usize) -> std::ops::Range<usize> {
        let start = self.position;
        self.position = end.min(start + count);
        start..self.position
    }

    fn seed_groups(&mut self, current: &Writer) -> usize {
        let (group_count, old_row_count) = (current.state.layers[1].lists.len(), self.slots.len());
        let groups = Vec::from_iter(self.take_range(current.get_step_scale(), group_count));
        let clusters = current.map_chunks(&groups, 1, |groups| {
            Vec::from_iter(
                groups
                    .iter()
                    .flat_map(|&group| cluster_group(current, group as u32)),
            )
        });
        for (seed, slots) in clusters.into_iter().flatten() {
            self.slots.extend(slots);
            self.seeds
                .extend((seed.row_count >= MIN_CLUSTER_SIZE).then_some(seed));
        }
        if self.position == group_count {
            let centroids = self
                .seeds
                .iter()
                .map(|seed| (seed.band, &seed.centroid[..]));
            self.enter_stage(Stage::Grouping(Grouping::new(
                self.next.tree.get_dimension(),
                centroids,
            )));
        }
        self.slots.len() - old_row_count
    }

    fn link_seeds(&mut self, current: &Writer, seed_count: usize) {
        let range = self.take_range(seed_count, self.seeds.len());
        // Secondary entries double a list on average, but vary widely.
        let create_image =
            |seed: &Seed| ListImage::new(seed.band, seed.centroid.clone(), seed.row_count * 2);
        let mut writer = self.next.create_writer(current.context);
        writer.add_lists(
            0,
            &Vec::from_iter(self.seeds[range].iter().map(create_image)),
        );
        if self.position < self.seeds.len() {
            return;
        }
        // Seeding misses copies, later rows and rows that moved, and can see a row twice.
        let mut unseen_slots = current.state.slots.clone();
        self.slots.retain(|&slot| unseen_slots.remove(slot));
        self.slots.extend(unseen_slots.iter());
        writer.reserve_slots(self.slots.iter().copied());
        self.seeds = Vec::new();
        self.enter_stage(Stage::Filling);
    }

    fn fill_lists(&mut self, current: &Writer, row_count: usize) {
        let range = self.take_range(row_count, self.slots.len());
        let is_missing = |&slot: &u32| {
            current.state.slots.contains(slot) && !self.next.state.slots.contains(slot)
        };
        let slots = Vec::from_iter(self.slots[range].iter().copied().filter(is_missing));
        self.next.create_writer(current.context).insert_rows(&slots);
    }

    /// Returns the next generation, which must be complete.
    pub fn finish(mut self, context: UpdateContext<'_>) -> Generation {
        self.next
            .create_writer(context)
            .record_training(self.vector_count);
        self.next
    }
}

/// Clusters the rows whose nearer list is in `group`, and returns each centroid with its slots.
fn cluster_group(current: &Writer, group: u32) -> Vec<(Seed, Vec<u32>)> {
    let lists = current.get_members(1, group).into_iter();
    let slots = Vec::from_iter(lists.flat_map(|(list, _)| current.list_primary_slots(list)));
    let band = current.tree.layers[1].get_band(group);
    (slots.chunks(MAX_CLUSTERED_ROW_COUNT))
        .flat_map(|slots| cluster_rows(current, band, slots))
        .collect()
}

fn cluster_rows(current: &Writer, band: Band, slots: &[u32]) -> Vec<(Seed, Vec<u32>)> {
    let values = current.load_vectors(0, slots);
    let dimension = current.tree.get_dimension();
    let mean_size = if dimension < MIN_LONG_DIMENSION {
        ROWS_PER_CENTROID
    } else {
        LONG_ROWS_PER_CENTROID
    };
    let mut clustering = KMeans::new(values, dimension, mean_size, ITERATION_COUNT);
    clustering.advance(usize::MAX);
    let seeds = clustering.list_clusters().into_iter().map(|cluster| {
        let seed = Seed {
            band,
            centroid: cluster.centroid,
            row_count: cluster.members.len(),
        };
        (
            seed,
            cluster.members.iter().map(|&index| slots[index]).collect(),
        )
    });
    seeds.collect()
}
