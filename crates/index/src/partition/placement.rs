//! Choosing the lists of an item, and moving its entries there.
//!
//! The *primary* list has the nearest centroid. A search misses that list when the item's residual
//! points towards the query, so the *secondary* list is one whose residual is both short and nearly
//! orthogonal to the first (the SOAR loss). The two then rarely fail together.
//! Only rows have a secondary list: for centroids it made inserts dearer and searches no cheaper.

use tidegate_kernels::{Candidates, Residual, compute_dot, prefetch};

use super::exact_matches::VectorHash;
use super::layer::{Band, Location};
use super::scanner::{Scan, Scoring};
use super::tree::{Beam, Descent, LEVEL_COUNT};
use super::writer::{PREFETCH_DISTANCE, Writer};

/// The entries from which an item chooses its lists.
const LIST_BEAM: usize = 8;

/// The groups that a row typically scans for its lists, and the lists of the layers above.
const ROW_GROUP_COUNT: f32 = 6.0;
const ROW_UPPER_COUNT: f32 = 12.0;

/// Centroids are placed rarely and guide every search, so they look wider in every layer.
const CENTROID_GROUP_COUNT: f32 = 24.0;

/// The entries of neighboring lists that a new list takes items from.
const NEIGHBOR_BEAM: usize = 24;

/// The penalty on the squared component that the two residuals of a row share, per square root of
/// the dimension. Longer vectors offer more orthogonal directions, so they can afford more.
const ORTHOGONALITY_WEIGHT: f32 = 0.0625;
const MAX_ORTHOGONALITY_WEIGHT: f32 = 1.5;

/// An entry to add.
#[derive(Clone, Copy)]
struct Placement {
    item: u32,
    list: u32,
    /// The item's entry that this one replaces, or [`Location::NONE`].
    source: Location,
}

/// Planned entries, with their encoded words one after another.
#[derive(Default)]
pub(super) struct Plan {
    placements: Vec<Placement>,
    words: Vec<u32>,
    /// Items of a band that has no live list.
    unplaced_items: Vec<Overflow>,
    /// The rows that have no entry yet.
    hashes: Vec<(u32, VectorHash)>,
}

/// Where an item that did not fit belongs.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Destination {
    FullList(u32),
    NewList(Band),
}

/// An item that still needs an entry.
pub(super) type Overflow = (Destination, u32);

/// Returns the beams that find `entry_count` entries of lists in `level`, widened by `scale`.
fn create_beams(level: usize, entry_count: usize, scale: usize) -> [Beam; LEVEL_COUNT] {
    let counts = match level {
        0 => [0.0, ROW_GROUP_COUNT, ROW_UPPER_COUNT, ROW_UPPER_COUNT],
        _ => [CENTROID_GROUP_COUNT; LEVEL_COUNT],
    };
    let mut beams = counts.map(|count| Beam::new(count * scale as f32));
    beams[0].entry_count = entry_count * scale;
    beams
}

/// Returns how many of `item_count` items one thread plans at a time.
pub(super) fn get_plan_length(item_count: usize) -> usize {
    // Centroids come in small batches, which would otherwise leave most threads idle.
    (item_count / 64).clamp(4, 256)
}

impl Writer<'_> {
    /// Plans giving each of `items` its entries in the best lists of the whole layer.
    pub fn plan_best_lists_in_parallel(&self, level: usize, items: &[u32]) -> Vec<Plan> {
        self.map_chunks(items, get_plan_length(items.len()), |items| {
            self.plan_best_lists(level, items)
        })
    }

    pub fn plan_best_lists(&self, level: usize, items: &[u32]) -> Plan {
        let (mut plan, mut descent) = (Plan::default(), Descent::default());
        // An item is planned after the next one's descent, by when its centroids are in the cache.
        let (mut previous_item, mut previous_descent) = (None, Descent::default());
        self.visit_vectors(level, items, |item, vector| {
            if level == 0 && self.state.layers[0].get_locations(item) == [Location::NONE; 2] {
                plan.hashes.push((item, VectorHash::new(vector)));
            }
            let band = match level {
                0 => Band::from_vector(self.tree.metric, vector),
                _ => self.tree.layers[level - 1].get_band(item),
            };
            self.find_live_lists(level, band, vector, &mut descent);
            if descent.lists.get_items().is_empty() {
                plan.unplaced_items.push((Destination::NewList(band), item));
                return;
            }
            if let Some(item) = previous_item.replace(item) {
                self.plan_entries(level, item, &mut previous_descent, &mut plan);
            }
            std::mem::swap(&mut descent, &mut previous_descent);
        });
        if let Some(item) = previous_item {
            self.plan_entries(level, item, &mut previous_descent, &mut plan);
        }
        plan
    }

    /// Sets `descent.lists` to live lists near `vector`. It finds at least one if any exists.
    fn find_live_lists(&self, level: usize, band: Band, vector: &[f32], descent: &mut Descent) {
        let (layer, state) = (&self.tree.layers[level], &self.state.layers[level]);
        descent
            .scanner
            .set_query(vector, 1.0, Scoring::SquaredDistance);
        let mut scale = 1;
        loop {
            self.tree.find_lists(
                level,
                Some(band),
                &create_beams(level, LIST_BEAM, scale),
                descent,
            );
            descent.lists.retain_from(0, |list| {
                layer.prefetch_summary(list);
                prefetch(layer.get_centroid_lines(list));
                state.live_lists.contains(list)
            });
            if !descent.lists.get_items().is_empty() || scale > layer.get_list_count() as usize {
                return;
            }
            // Every list in the beam was replaced and still waits for its grace period.
            scale *= 4;
        }
    }

    /// Plans the entries that `item` lacks in the best two of `descent.lists` and its current lists.
    /// The scanner's query is the item's vector.
    fn plan_entries(&self, level: usize, item: u32, descent: &mut Descent, plan: &mut Plan) {
        let layer = &self.tree.layers[level];
        let Descent { scanner, lists, .. } = descent;
        let (vector, residual) = (&scanner.query, &mut scanner.residual);
        let mut sources = self.state.layers[level].get_locations(item);
        for source in sources
            .into_iter()
            .filter(|&source| source != Location::NONE)
        {
            if !lists.get_items().contains(&source.get_list()) {
                lists.push(layer.get_residual_norm(source).powi(2), source.get_list());
            }
        }
        let chosen = self.choose_lists(level, vector, lists, residual);
        // Pair each entry that stays with its own list; any other pairing is a move.
        if Some(sources[0].get_list()) == chosen[1] || Some(sources[1].get_list()) == chosen[0] {
            sources.reverse();
        }
        for (copy, (list, source)) in chosen.into_iter().zip(sources).enumerate() {
            if let Some(list) = list.filter(|&list| list != source.get_list()) {
                if copy > 0 {
                    residual.set(vector, layer.get_list(list).centroid);
                }
                residual.encode(layer.format, &mut plan.words);
                plan.placements.push(Placement { item, list, source });
            }
        }
    }

    /// Returns the primary and secondary of `lists`, and sets `residual` against the primary.
    fn choose_lists(
        &self,
        level: usize,
        vector: &[f32],
        lists: &mut Candidates,
        residual: &mut Residual,
    ) -> [Option<u32>; 2] {
        let layer = &self.tree.layers[level];
        lists.sort_roughly();
        let mut primary = lists.get_items()[0];
        // The scores are estimates, so compare the best two exactly.
        let runner_up = lists.get_items().get(1).map(|&list| {
            residual.set(vector, layer.get_list(list).centroid);
            (residual.get_squared_norm(), list)
        });
        residual.set(vector, layer.get_list(primary).centroid);
        if let Some((_, list)) = runner_up.filter(|pair| pair.0 < residual.get_squared_norm()) {
            primary = list;
            residual.set(vector, layer.get_list(primary).centroid);
        }
        if level > 0 {
            return [Some(primary), None];
        }
        let vector_dot = compute_dot(vector, residual.get_values());
        let inverse_norm = residual
            .get_squared_norm()
            .max(f32::MIN_POSITIVE)
            .sqrt()
            .recip();
        let weight =
            (ORTHOGONALITY_WEIGHT * (vector.len() as f32).sqrt()).min(MAX_ORTHOGONALITY_WEIGHT);
        let mut best = (f32::INFINITY, None);
        for (&squared_distance, &list) in lists.get_scores().iter().zip(lists.get_items()) {
            let projection = (vector_dot
                - layer
                    .get_list(list)
                    .centroid
                    .compute_dot(residual.get_values()))
                * inverse_norm;
            let loss = squared_distance + weight * projection * projection;
            if list != primary && loss < best.0 {
                best = (loss, Some(list));
            }
        }
        [Some(primary), best.1]
    }

    /// Plans moving into each of `lists` the nearby items that it suits better than their own lists.
    pub fn plan_arrivals(&self, level: usize, lists: &[u32]) -> Plan {
        let (layer, state) = (&self.tree.layers[level], &self.state.layers[level]);
        let (mut plan, mut descent) = (Plan::default(), Descent::default());
        let (mut centroid, mut candidates) =
            (vec![0.0; self.tree.get_dimension()], Candidates::default());
        for &list in lists {
            layer.get_list(list).centroid.read(&mut centroid);
            descent
                .scanner
                .set_query(&centroid, 1.0, Scoring::SquaredDistance);
            self.tree.find_lists(
                level,
                Some(layer.get_band(list)),
                &create_beams(level, NEIGHBOR_BEAM, 1),
                &mut descent,
            );
            descent.lists.retain_from(0, |neighbor| neighbor != list);
            descent
                .scanner
                .set_query(&centroid, 1.0, Scoring::DistanceChange);
            let scan = Scan {
                level,
                lists: descent.lists.get_items(),
                typical_list_count: f32::INFINITY,
                candidate_count: layer.capacity / 2,
                limit: 0.0,
                margin: 0.0,
                // A margin here would put the limit below the refined scores of true arrivals.
                split_margin: 0.0,
            };
            descent.scanner.run(self.tree, &scan, &mut candidates);
            let locations = candidates
                .get_items()
                .iter()
                .map(|&candidate| scan.locate(candidate));
            let mut items: Vec<u32> = locations
                .filter(|&location| state.is_current(location))
                .map(|location| layer.get_item(location))
                .collect();
            items.sort_unstable();
            items.dedup();
            items
                .iter()
                .for_each(|&item| state.prefetch_locations(item));
            items.retain(|&item| {
                state
                    .get_locations(item)
                    .iter()
                    .all(|location| location.get_list() != list)
            });
            let locations = items.iter().flat_map(|&item| state.get_locations(item));
            for location in locations.filter(|&location| location != Location::NONE) {
                layer.prefetch_summary(location.get_list());
                layer.prefetch_norm(location);
                prefetch(layer.get_centroid_lines(location.get_list()));
            }
            self.visit_vectors(level, &items, |item, vector| {
                descent
                    .scanner
                    .set_query(vector, 1.0, Scoring::SquaredDistance);
                let squared_distance = descent
                    .scanner
                    .score_centroid(layer.get_list(list).centroid);
                descent.lists.reset(f32::INFINITY);
                descent.lists.push(squared_distance, list);
                self.plan_entries(level, item, &mut descent, &mut plan);
            });
        }
        plan
    }

    /// Adds the planned entries that are still valid, and returns the missing entries that did not fit.
    pub fn apply_plan(&mut self, level: usize, plan: &Plan, is_new_data: bool) -> Vec<Overflow> {
        let layer = &self.tree.layers[level];
        self.state
            .slot_hashes
            .update(&self.tree.exact_matches, &plan.hashes);
        let mut overflow = plan.unplaced_items.clone();
        for (index, words) in plan
            .words
            .chunks_exact(layer.format.get_word_count())
            .enumerate()
        {
            let state = &self.state.layers[level];
            if let Some(upcoming) = plan.placements.get(index + 2 * PREFETCH_DISTANCE) {
                state.prefetch_list(upcoming.list);
                state.prefetch_locations(upcoming.item);
                if upcoming.source != Location::NONE {
                    state.prefetch_list(upcoming.source.get_list());
                }
            }
            if let Some(upcoming) = plan.placements.get(index + PREFETCH_DISTANCE) {
                let position = state.lists[upcoming.list as usize]
                    .occupied
                    .find_first_absent();
                layer.prefetch_entry(Location::new(
                    upcoming.list,
                    position.min(layer.capacity - 1),
                ));
            }
            let Placement { item, list, source } = plan.placements[index];
            let locations = state.get_locations(item);
            if !locations.contains(&source)
                || locations.iter().any(|location| location.get_list() == list)
            {
                continue; // An earlier placement changed the item's entries.
            }
            if !self.add_entry(level, list, item, source, words) {
                overflow.extend(
                    (source == Location::NONE).then_some((Destination::FullList(list), item)),
                );
            } else if source != Location::NONE {
                self.retire_entry(level, source);
            } else if is_new_data {
                self.count_new_entry(level, list);
            }
        }
        overflow
    }
}
