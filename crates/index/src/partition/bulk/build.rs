//! Gives an empty tree all its centroids, from global k-means over the rows that it is about to get.
//!
//! The rows are read three times, in slot order: to project them, to average each cluster, and by their
//! insertion. The projected rows are about as large as the entries, and are freed before those exist.
//! Every step is short, and k-means runs on its own threads, so other indexes keep up meanwhile.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_kernels::{Int8Matrix, Projection};
use tidegate_scheduler::{WorkClass, run_with_pool, yield_cpu};
use tidegate_store::Slot;

use super::centroids::CentroidPass;
use super::kmeans::{Cluster, KMeans};
use super::{BulkState, MIN_ROW_COUNT, TreeRouter};
use crate::partition::clustering::Vectors;
use crate::partition::layer::Band;
use crate::partition::rebuild::ListImage;
use crate::partition::regions::{UPPER_LIST_SIZE, choose_group_size};
use crate::partition::writer::Writer;
use crate::slot_set::SlotSet;

const GLOBAL_ITERATION_COUNT: usize = 4;
/// Lists get this multiple of the target size, which is their mean in a tree that has grown. Shorter ones
/// take more memory, and make searches no faster.
const LIST_SIZE_FACTOR: f32 = 1.35;
/// A step reads this many values for each thread, which takes about 20 ms.
const STEP_VALUES_PER_THREAD: usize = 4 << 20;
/// Adding a list takes about as long as reading this many rows.
const ROWS_PER_ADDED_LIST: usize = 16;
/// A step waits this long for the end of k-means.
const POLL_TIMEOUT: Duration = Duration::from_millis(2);
/// With this much more than the entries' bytes, the projected rows would be the peak of memory.
const MAX_EXTRA_ROW_BYTES: usize = 56;

pub(super) struct Build {
    projection: Projection,
    /// The rows, in ascending order. Some may have been removed since.
    slots: Vec<u32>,
    /// The rows, or the lists, that the phase has finished.
    finished_count: usize,
    phase: Phase,
}

enum Phase {
    Projecting {
        /// The rows that were not removed before their turn.
        rows: Int8Matrix,
        members: BTreeMap<Band, Cluster>,
        projected_slots: Vec<u32>,
    },
    Clustering {
        receiver: Mutex<Receiver<(Hierarchy, CentroidPass)>>,
        /// K-means ends early once this is dropped.
        _token: Arc<()>,
    },
    Averaging(Hierarchy, CentroidPass),
    AddingLists(Hierarchy, CentroidPass),
    Inserting,
}

/// The result of k-means.
#[derive(Default)]
struct Hierarchy {
    /// The band of each cluster of rows.
    bands: Vec<Band>,
    /// For each list of level 2, its groups, each with its clusters.
    upper_lists: Vec<Vec<Cluster>>,
}

impl Writer<'_> {
    /// See [`VectorIndex::prepare_build`](crate::vector_index::VectorIndex::prepare_build).
    pub(in crate::partition) fn advance_build(&mut self, missing_slots: &SlotSet) -> bool {
        let Some(pool) = self.context.thread_pool else {
            return false;
        };
        let build = self.state.bulk.build.take();
        let Some(mut build) = build.or_else(|| self.start_build(pool, missing_slots)) else {
            return false;
        };
        if missing_slots.find_end() == 0 {
            self.state.bulk = BulkState::default();
            self.reset_maintenance();
            self.accept_built_sizes();
            return false;
        }
        let step_length =
            STEP_VALUES_PER_THREAD * pool.current_num_threads() / self.tree.get_dimension();
        let uses_pool = !matches!(build.phase, Phase::Clustering { .. } | Phase::Inserting);
        let mut advance = || self.advance_phase(&mut build, pool, missing_slots, step_length);
        build.phase = match uses_pool {
            true => run_with_pool(pool, advance),
            false => advance(),
        };
        let is_training = !matches!(build.phase, Phase::Inserting);
        self.state.bulk.build = Some(build);
        is_training
    }

    fn start_build(&mut self, pool: &ThreadPool, slots: &SlotSet) -> Option<Build> {
        if self.state.slots.find_end() > 0 || slots.count_slots() < MIN_ROW_COUNT {
            return None;
        }
        let source = self.get_row_source();
        let projection = pool.install(|| source.train_projection(slots));
        let entry_bytes = size_of::<u32>() * (1 + self.tree.layers[0].format.get_word_count());
        // The tree then grows by areas instead.
        if projection.get_output_dimension() > 2 * entry_bytes + MAX_EXTRA_ROW_BYTES {
            return None;
        }
        let slots = Vec::from_iter(slots.iter().map(u32::from));
        Some(Build {
            phase: Phase::Projecting {
                rows: Int8Matrix::new(projection.get_output_dimension(), slots.len()),
                members: BTreeMap::new(),
                projected_slots: Vec::with_capacity(slots.len()),
            },
            projection,
            slots,
            finished_count: 0,
        })
    }

    /// Does one step, and returns the phase of the next.
    fn advance_phase(
        &mut self,
        build: &mut Build,
        pool: &ThreadPool,
        missing_slots: &SlotSet,
        step_length: usize,
    ) -> Phase {
        let (source, start) = (self.get_row_source(), build.finished_count);
        let is_removed = |slot| !missing_slots.contains(Slot(slot));
        let mut take_step = |length: usize, total: usize| {
            let end = total.min(start + length);
            build.finished_count = if end < total { end } else { 0 };
            (start..end, end == total)
        };
        match std::mem::replace(&mut build.phase, Phase::Inserting) {
            Phase::Projecting {
                mut rows,
                mut members,
                mut projected_slots,
            } => {
                let (range, is_last) = take_step(step_length, build.slots.len());
                let first_row = projected_slots.len();
                projected_slots
                    .extend(build.slots[range].iter().filter(|&&slot| !is_removed(slot)));
                let (slots, output) = (&projected_slots[first_row..], (&mut rows, first_row));
                let results =
                    pool.install(|| source.project_rows(&build.projection, slots, output));
                for (row, (band, _)) in (first_row as u32..).zip(results) {
                    members.entry(band).or_default().push(row);
                }
                if is_last {
                    build.slots = projected_slots;
                    let cluster_size = LIST_SIZE_FACTOR * self.get_target_size(0) as f32 / 2.0;
                    return start_clustering(pool, rows, members, cluster_size);
                }
                Phase::Projecting {
                    rows,
                    members,
                    projected_slots,
                }
            }
            Phase::Clustering { receiver, _token } => {
                let result = receiver.lock().recv_timeout(POLL_TIMEOUT);
                match result {
                    Ok((hierarchy, pass)) => Phase::Averaging(hierarchy, pass),
                    Err(RecvTimeoutError::Timeout) => Phase::Clustering { receiver, _token },
                    // Its threads could not start. The tree grows by regions instead.
                    Err(RecvTimeoutError::Disconnected) => Phase::Inserting,
                }
            }
            Phase::Averaging(hierarchy, pass) => {
                let (range, is_last) = take_step(step_length, build.slots.len());
                pool.install(|| pass.add_rows(source, (start, &build.slots[range]), is_removed));
                if !is_last {
                    return Phase::Averaging(hierarchy, pass);
                }
                build.slots = Vec::new();
                self.add_upper_lists(pool, &hierarchy, &pass);
                Phase::AddingLists(hierarchy, pass)
            }
            Phase::AddingLists(hierarchy, pass) => {
                let (range, is_last) =
                    take_step(step_length / ROWS_PER_ADDED_LIST, hierarchy.bands.len());
                let images = range
                    .into_par_iter()
                    .filter_map(|cluster| pass.take_list(cluster as u32, hierarchy.bands[cluster]));
                self.add_trained_lists(0, &pool.install(|| images.collect::<Vec<_>>()));
                if !is_last {
                    return Phase::AddingLists(hierarchy, pass);
                }
                self.state.bulk.router = Some(TreeRouter::new(build.projection.clone()));
                Phase::Inserting
            }
            Phase::Inserting => Phase::Inserting,
        }
    }

    /// Adds the empty lists of levels 2 and 1.
    fn add_upper_lists(&mut self, pool: &ThreadPool, hierarchy: &Hierarchy, pass: &CentroidPass) {
        let dimension = self.tree.get_dimension();
        let create_image = |band, values: &[f32]| {
            let members = Vec::from_iter(0..values.len() / dimension);
            let vectors = Vectors { values, dimension };
            let mean = (!members.is_empty()).then(|| vectors.compute_mean(&members))?;
            let centroid = vectors.round_centroid(&members, mean.clone());
            Some((ListImage::new(band, centroid, members.len()), mean))
        };
        let upper_lists = hierarchy.upper_lists.par_iter().filter_map(|groups| {
            let band = hierarchy.bands[groups[0][0] as usize];
            let groups = groups.iter().filter_map(|clusters| {
                let means = clusters
                    .iter()
                    .filter_map(|&cluster| pass.get_mean(cluster));
                create_image(band, &Vec::from_iter(means).concat())
            });
            let (images, means): (Vec<_>, Vec<_>) = groups.unzip();
            Some((create_image(band, &means.concat())?.0, images))
        });
        let (upper_lists, groups): (Vec<_>, Vec<_>) = pool.install(|| upper_lists.unzip());
        self.add_lists(2, &upper_lists);
        self.add_trained_lists(1, &Vec::from_iter(groups.into_iter().flatten()));
    }

    /// Adds lists whose parents were trained for them, and so need no training because of them.
    fn add_trained_lists(&mut self, level: usize, images: &[ListImage]) {
        let lists = self.write_lists(level, images);
        self.insert_items(level + 1, &lists, false);
    }
}

/// Starts k-means on as many threads as `pool` has. In `pool` it would delay all other indexing.
fn start_clustering(
    pool: &ThreadPool,
    rows: Int8Matrix,
    members: BTreeMap<Band, Cluster>,
    cluster_size: f32,
) -> Phase {
    let ((sender, receiver), token) = (channel(), Arc::new(()));
    let observer = Arc::downgrade(&token);
    let class = match WorkClass::Maintenance.is_current() {
        true => WorkClass::Maintenance,
        false => WorkClass::Ingest,
    };
    match class.build_thread_pool("index-build", pool.current_num_threads()) {
        // Sending fails if the build has been dropped.
        Ok(pool) => pool
            .spawn(move || drop(sender.send(cluster_rows(rows, members, cluster_size, &observer)))),
        Err(error) => tracing::warn!(%error, "could not start the threads of an index build"),
    }
    Phase::Clustering {
        receiver: Mutex::new(receiver),
        _token: token,
    }
}

fn cluster_rows(
    rows: Int8Matrix,
    members: BTreeMap<Band, Cluster>,
    cluster_size: f32,
    observer: &Weak<()>,
) -> (Hierarchy, CentroidPass) {
    let should_continue = &|| {
        yield_cpu();
        observer.strong_count() > 0
    };
    let (mut hierarchy, mut all_clusters) = (Hierarchy::default(), Vec::new());
    let group_size = choose_group_size(rows.get_row_count() / cluster_size as usize);
    for (band, members) in members {
        let kmeans = KMeans {
            rows: &rows,
            should_continue,
        };
        let clusters = kmeans.split_rows(&members, cluster_size);
        drop(members);
        let clusters = kmeans.iterate_globally(clusters, GLOBAL_ITERATION_COUNT);
        let rows = &kmeans.compute_means(&clusters);
        let groups = KMeans { rows, ..kmeans }.group_centroids(group_size);
        let rows = &KMeans { rows, ..kmeans }.compute_means(&groups);
        let first_cluster = all_clusters.len() as u32;
        let get_clusters = |&group: &u32| {
            Vec::from_iter((groups[group as usize].iter()).map(|cluster| first_cluster + cluster))
        };
        for upper_list in (KMeans { rows, ..kmeans }).group_centroids(UPPER_LIST_SIZE) {
            (hierarchy.upper_lists).push(upper_list.iter().map(get_clusters).collect());
        }
        all_clusters.extend(clusters);
        hierarchy.bands.resize(all_clusters.len(), band);
    }
    let row_count = rows.get_row_count();
    drop(rows);
    (hierarchy, CentroidPass::new(&all_clusters, row_count))
}
