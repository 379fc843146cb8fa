//! A second index for the rows that no centroid represents.
//!
//! The *isolation* of a vector is its distance from its nearest centroid, its remainder included, and an *outlier* is far more
//! isolated than most rows. Its lists rank behind those of any topic that is slightly similar to a
//! query, even if it is the best hit by far, and no feature of that search shows the miss.
//!
//! So outliers are also kept in an index of their own, where they compete only with each other. Only a
//! query that is an outlier itself searches it. That index is not saved: a *pass* over the residual norms
//! finds its rows after a load, and follows the changes of the centroids.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use arrayvec::ArrayVec;
use parking_lot::Mutex;
use tidegate_core::Metric;
use tidegate_kernels::{LANE_COUNT, compute_dot};
use tidegate_store::Slot;

use super::PartitionIndex;
use super::parallel::map_chunks;
use super::tree::Tree;
use super::writer::{Generation, PREFETCH_DISTANCE};
use crate::subset_index::SubsetIndex;
use crate::vector_index::UpdateContext;

/// An outlier is more isolated than this multiple of a quantile of the rows' isolations.
const ISOLATION_RATIO: f32 = 1.25;
/// A query is also an outlier beyond this many radii of its best list. That covers collections in which
/// isolated rows are too common to exceed the quantile.
const MAX_RADIUS_RATIO: f32 = 1.8;
/// The threshold is set at the middle quantile, and stays while it is between the outer ones.
const QUANTILES: [f32; 3] = [0.65, 0.8, 0.9];
/// The quantiles are estimated from about this many rows.
const SAMPLE_LENGTH: usize = 512;
/// They are estimated this many times while all rows change.
const ESTIMATES_PER_TURNOVER: usize = 32;
/// A search scans most lists of a smaller index.
const MIN_VECTOR_COUNT: usize = 2_048;
/// The slots that one step of maintenance classifies after the threshold has changed.
const STEP_SLOT_COUNT: usize = 8_192;
/// The slots that one thread of a pool classifies at a time.
const CHUNK_SLOT_COUNT: usize = 512;

#[derive(Default)]
pub(super) struct Outliers {
    index: OnceLock<SubsetIndex>,
    /// The isolation above which a vector is an outlier, or zero while none is.
    threshold_bits: AtomicU32,
    pass: Mutex<Pass>,
}

#[derive(Default)]
struct Pass {
    /// One past the highest slot so far.
    slot_count: usize,
    next_slot: usize,
    /// The slots that have not met the present threshold.
    due_count: usize,
    /// The rows inserted or removed since the last estimate of the quantiles.
    change_count: usize,
}

impl Outliers {
    pub fn get_memory_bytes(&self) -> usize {
        self.index.get().map_or(0, SubsetIndex::get_memory_bytes)
    }

    fn get_threshold(&self) -> f32 {
        f32::from_bits(self.threshold_bits.load(Ordering::Relaxed))
    }

    /// Returns the index of the outliers, if there are any.
    pub fn get_index(&self) -> Option<&SubsetIndex> {
        self.index.get().filter(|index| index.get_row_count() > 0)
    }

    /// Returns whether the rotated `query` is an outlier among all rows, or among those of its best `list`.
    pub fn is_outlier(&self, tree: &Tree, query: &[f32], list: u32) -> bool {
        let threshold = self.get_threshold();
        let centroid = tree.layers[0].get_centroid(list);
        let unit = get_isolation_unit(tree, list);
        let squared_distance = if tree.metric == Metric::Dot {
            let factor = unit / compute_dot(query, query).sqrt();
            centroid.compute_squared_l2(&Vec::from_iter(query.iter().map(|value| value * factor)))
        } else {
            centroid.compute_squared_l2(query)
        };
        let distance = squared_distance.sqrt();
        threshold > 0.0
            && (distance.hypot(tree.describe_query(query).norm) / unit > threshold
                || distance > MAX_RADIUS_RATIO * estimate_radius(tree, list))
    }

    /// Classifies `slots`, which were just added to `generation`.
    pub fn add_rows(&self, slots: &[Slot], generation: &Generation, context: UpdateContext<'_>) {
        let pass = &mut *self.pass.lock();
        let ends = slots.iter().map(|slot| slot.to_index() + 1);
        pass.slot_count = ends.fold(pass.slot_count, usize::max);
        self.record_changes(pass, slots.len(), generation, context);
        self.classify_rows(slots, generation, context);
    }

    /// Forgets `slots`, which were just removed from `generation`.
    pub fn remove_rows(&self, slots: &[Slot], generation: &Generation, context: UpdateContext<'_>) {
        if let Some(index) = self.index.get() {
            index.remove(slots, context);
        }
        self.record_changes(&mut self.pass.lock(), slots.len(), generation, context);
    }

    /// Classifies the rows of a `generation` that was just loaded.
    pub fn load_rows(&self, generation: &Generation, context: UpdateContext<'_>) {
        let (pass, slots) = (&mut *self.pass.lock(), &generation.state.slots);
        pass.slot_count = slots.find_end();
        self.review_threshold(pass, pass.slot_count, generation);
        pass.due_count = 0;
        let find_outliers = |&start: &u32| {
            let slots = slots.list_range(start..start + STEP_SLOT_COUNT as u32);
            self.separate_outliers(&slots, generation).0
        };
        let starts = Vec::from_iter((0..pass.slot_count as u32).step_by(STEP_SLOT_COUNT));
        let outliers = map_chunks(context.thread_pool, &starts, 1, |starts| {
            Vec::from_iter(starts.iter().flat_map(find_outliers))
        });
        self.insert_outliers(&outliers.concat(), generation, context);
    }

    /// Does one step of deferred work, and returns whether more is due.
    pub fn maintain(&self, generation: &Generation, context: UpdateContext<'_>) -> bool {
        let pass = &mut *self.pass.lock();
        self.advance_pass(
            pass,
            pass.due_count.min(STEP_SLOT_COUNT),
            generation,
            context,
        );
        let index = self.index.get();
        index.is_some_and(|index| index.maintain(context)) || pass.due_count > 0
    }

    /// Centroids move as rows change, so each change advances the pass by one slot.
    fn record_changes(
        &self,
        pass: &mut Pass,
        change_count: usize,
        generation: &Generation,
        context: UpdateContext<'_>,
    ) {
        self.review_threshold(pass, change_count, generation);
        self.advance_pass(pass, change_count, generation, context);
    }

    /// Counts `change_count` changes, and updates the threshold if that is due.
    fn review_threshold(&self, pass: &mut Pass, change_count: usize, generation: &Generation) {
        let vector_count = generation.state.get_vector_count();
        pass.change_count += change_count;
        if vector_count >= MIN_VECTOR_COUNT
            && pass.change_count >= SAMPLE_LENGTH.max(vector_count / ESTIMATES_PER_TURNOVER)
        {
            pass.change_count = 0;
            self.update_threshold(pass, generation);
        }
    }

    fn update_threshold(&self, pass: &mut Pass, generation: &Generation) {
        // Irregular offsets keep a periodic order of the rows from biasing the sample.
        let stride = generation.state.get_vector_count() / SAMPLE_LENGTH;
        let starts = (0..pass.slot_count).step_by(stride);
        let slots = starts.map(|start| {
            let offset = xxhash_rust::xxh3::xxh3_64(&start.to_le_bytes()) as usize % stride;
            Slot::from_index(start + offset)
        });
        let slots = Vec::from_iter(slots.filter(|&slot| generation.state.slots.contains(slot)));
        let mut isolations = measure_isolations(generation, &slots);
        isolations.retain(|isolation| isolation.is_normal());
        isolations.sort_unstable_by(f32::total_cmp);
        let [low, middle, high] = QUANTILES.map(|quantile| {
            let isolation = isolations.get((quantile * isolations.len() as f32) as usize);
            isolation.map_or(0.0, |isolation| ISOLATION_RATIO * isolation)
        });
        if !(low..=high).contains(&self.get_threshold()) {
            self.threshold_bits
                .store(middle.to_bits(), Ordering::Relaxed);
            pass.due_count = pass.slot_count;
        }
    }

    /// Classifies the rows among the next `count` slots.
    fn advance_pass(
        &self,
        pass: &mut Pass,
        count: usize,
        generation: &Generation,
        context: UpdateContext<'_>,
    ) {
        pass.due_count = pass.due_count.saturating_sub(count);
        let mut remaining_count = count.min(pass.slot_count);
        while remaining_count > 0 {
            let start = pass.next_slot % pass.slot_count;
            let length = remaining_count.min(STEP_SLOT_COUNT);
            pass.next_slot = pass.slot_count.min(start + length);
            remaining_count -= pass.next_slot - start;
            let range = start as u32..pass.next_slot as u32;
            self.classify_rows(
                &generation.state.slots.list_range(range),
                generation,
                context,
            );
        }
    }

    /// Makes the index hold exactly the outliers among `slots`, which are rows of `generation`.
    fn classify_rows(&self, slots: &[Slot], generation: &Generation, context: UpdateContext<'_>) {
        let separate = |slots: &[Slot]| self.separate_outliers(slots, generation);
        let chunks = map_chunks(context.thread_pool, slots, CHUNK_SLOT_COUNT, separate);
        let (outliers, others): (Vec<_>, Vec<_>) = chunks.into_iter().unzip();
        if let Some(index) = self.index.get() {
            index.remove(&others.concat(), context);
        }
        self.insert_outliers(&outliers.concat(), generation, context);
    }

    /// Returns the outliers among `slots` and the other rows, or neither while there is no threshold.
    fn separate_outliers(&self, slots: &[Slot], generation: &Generation) -> (Vec<Slot>, Vec<Slot>) {
        let threshold = self.get_threshold();
        if threshold == 0.0 {
            return Default::default();
        }
        let mut isolations = measure_isolations(generation, slots).into_iter();
        (slots.iter()).partition(|_| isolations.next() > Some(threshold))
    }

    fn insert_outliers(
        &self,
        outliers: &[Slot],
        generation: &Generation,
        context: UpdateContext<'_>,
    ) {
        if !outliers.is_empty() {
            let create_index = || {
                let tree = Tree::new(
                    generation.tree.rotation.clone(),
                    generation.tree.metric,
                    None,
                );
                SubsetIndex::new(Box::new(PartitionIndex::from_tree(tree, None)))
            };
            self.index
                .get_or_init(create_index)
                .insert(outliers, context);
        }
    }
}

/// Returns the median residual norm of the first entries of `list`, or infinity if it has none.
fn estimate_radius(tree: &Tree, list: u32) -> f32 {
    let layer = &tree.layers[0];
    let entries = layer.get_summary(list).iter_entries().take(LANE_COUNT);
    let norms = entries.map(|entry| layer.get_residual_norm(entry));
    let mut norms = ArrayVec::<f32, LANE_COUNT>::from_iter(norms.filter(|norm| !norm.is_nan()));
    norms.sort_unstable_by(f32::total_cmp);
    norms.get(norms.len() / 2).copied().unwrap_or(f32::INFINITY)
}

/// Under `dot` only directions route a query, so isolations are relative to the norm of a list's band.
fn get_isolation_unit(tree: &Tree, list: u32) -> f32 {
    match tree.metric {
        Metric::Dot => tree.layers[0].get_band(list).get_norm(),
        Metric::Cosine | Metric::L2 => 1.0,
    }
}

/// Returns the isolation of each of the rows `slots`, or NaN if it has none.
fn measure_isolations(Generation { tree, state }: &Generation, slots: &[Slot]) -> Vec<f32> {
    let (layer, mut isolations) = (&tree.layers[0], Vec::with_capacity(slots.len()));
    let iter_locations = |slot: &Slot| {
        let owner = tree.copy_sets.get_owner(state.copies.get_item(slot.0));
        state.layers[0].iter_locations(owner.unwrap_or(slot.0))
    };
    for slots in slots.chunks(4 * PREFETCH_DISTANCE) {
        let locations = slots.iter().flat_map(iter_locations);
        locations.for_each(|location| layer.prefetch_norm(location));
        let get_first_entry = |slot| Some(layer.locate_entry(iter_locations(slot).next()?));
        if tree.subspace.is_some() {
            (slots.iter().filter_map(get_first_entry)).for_each(|entry| layer.prefetch_item(entry));
        }
        isolations.extend(slots.iter().map(|slot| {
            let distances = iter_locations(slot).map(|location| {
                layer.get_residual_norm(layer.locate_entry(location))
                    / get_isolation_unit(tree, location.get_list())
            });
            let distance = distances.fold(f32::NAN, f32::min);
            match tree.subspace.as_ref().and_then(|_| get_first_entry(slot)) {
                Some(entry) => distance.hypot(tree.get_remainder_norm(entry)),
                None => distance,
            }
        }));
    }
    isolations
}
