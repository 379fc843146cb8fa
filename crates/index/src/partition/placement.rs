//! Choosing the lists of an item, and moving its entries there.
//!
//! The *primary* list has the nearest centroid. A search misses that list when the item's residual
//! points towards the query, so the *secondary* list is one whose residual is both short and nearly
//! orthogonal to the first (the SOAR loss). The two then rarely fail together.
//! Only rows have a secondary list: for centroids it made inserts dearer and searches no cheaper.

use std::cell::RefCell;
use std::sync::mpsc::sync_channel;

use arrayvec::ArrayVec;
use tidegate_kernels::{Candidates, QuantizedQuery, Residual, prefetch};

use super::bulk::TreeRouter;
use super::descent::Descent;
use super::exact_matches::VectorHash;
use super::layer::{Band, Entry, Location};
use super::region_vectors::RegionVectors;
use super::scanner::{Scan, Scoring};
use super::tree::Tree;
use super::writer::{PREFETCH_DISTANCE, Writer};
use crate::slot_set::BitSet;
use crate::vector_index::VectorSource;

/// The lists from which an item chooses, and the groups that a row scans for them.
const LIST_BEAM: usize = 8;
const ROW_GROUP_COUNT: usize = 10;

/// Long vectors are harder to route, and a poor list costs their searches more.
pub(super) const MIN_LONG_DIMENSION: usize = 256;
const LONG_LIST_BEAM: usize = 20;
const LONG_ROW_GROUP_COUNT: usize = 18;

/// During training, some of the nearest lists are draining. The beam is then this much wider.
const TRAINING_BEAM_INCREASE: usize = 4;

/// Each stage of planning runs for this many items, and prefetches for the next stage.
const BATCH_LENGTH: usize = 4;

/// The rows that a [`TreeRouter`] takes at once. More would share the loads of more groups, but leave
/// the cache, and delay the first plan that the writer can apply.
const MIN_ROUTED_LENGTH: usize = 256;
const MAX_ROUTED_LENGTH: usize = 1_024;
const PLANS_PER_THREAD: usize = 3;
/// Among more groups, few rows of a batch visit the same one, and the short codes of a descent cost less.
const MAX_GROUPS_PER_ROUTED_ROW: usize = 8;

/// Room for the beam, the excess of a selection and an item's current lists.
const MAX_CHOICE_COUNT: usize = 48;

/// Centroids are placed rarely and guide every search, so they scan more of the layer above.
const CENTROID_PARENT_COUNT: usize = 24;

/// The entries of neighboring lists that a new list takes items from.
const NEIGHBOR_BEAM: usize = 24;

/// The penalty on the squared component that the two residuals of a row share, per square root of
/// the dimension. Longer vectors offer more orthogonal directions, so they can afford more.
const ORTHOGONALITY_WEIGHT: f32 = 0.0625;
/// The whole penalty for long vectors.
const LONG_ORTHOGONALITY_WEIGHT: f32 = 3.0;

/// A list with fewer primary rows cannot hold the hits of a search, so it is not kept for its isolation.
const MIN_ISOLATED_ROW_COUNT: usize = 8;
/// Among uniform rows, the squared distance between adjacent centroids is below this multiple of the
/// mean squared residual, divided by the dimension.
const UNIFORM_SEPARATION_FACTOR: f32 = 24.0;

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
struct Plan {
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

#[derive(Default)]
struct Scratch {
    descents: [Descent; BATCH_LENGTH],
    quantized_centroid: QuantizedQuery,
    residual: Residual,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// An item and its current entries.
type PlacedItem = (u32, [Location; 2]);

/// Adds the hashes of the rows among `items` that have no entry. Their vectors are the queries of `descents`.
fn record_hashes(level: usize, items: &[PlacedItem], descents: &[Descent], plan: &mut Plan) {
    for (&(item, locations), descent) in items.iter().zip(descents) {
        if level == 0 && locations == [Location::NONE; 2] {
            let hash = VectorHash::new(descent.scanner.get_query());
            plan.hashes.push((item, hash));
        }
    }
}

/// Chooses lists in one layer. It reads nothing that applying a plan changes, so the two can overlap.
struct Planner<'a> {
    tree: &'a Tree,
    vectors: &'a dyn VectorSource,
    known_vectors: &'a [RegionVectors],
    router: Option<&'a TreeRouter>,
    live_lists: &'a BitSet<u32>,
    is_training: bool,
}

impl Planner<'_> {
    /// Plans giving each of `items` its entries in the best lists of the whole layer.
    fn plan_best_lists(&self, level: usize, items: &[PlacedItem]) -> Plan {
        let mut plan = Plan::default();
        let Some(router) = self.router else {
            self.plan_items(level, items, &mut plan, |items, descents, plan| {
                record_hashes(level, items, descents, plan);
                self.descend(level, items, descents, plan);
            });
            return plan;
        };
        let vectors = self.load_vectors(level, items);
        let (routed_rows, mut rows) = (router.route_rows(self.tree, &vectors), 0..);
        self.plan_vectors(
            level,
            (items, &vectors),
            &mut plan,
            |items, descents, plan| {
                for (descent, row) in descents.iter_mut().zip(&mut rows) {
                    descent.lists.reset(f32::INFINITY);
                    let lists = routed_rows.iter_lists(row);
                    (lists.filter(|&list| self.live_lists.contains(list)))
                        .for_each(|list| descent.lists.push(0.0, list));
                    self.tree.layers[level].prefetch_headers(descent.lists.get_items());
                }
                record_hashes(level, items, descents, plan);
                for (item, descent) in items.chunks(1).zip(descents.chunks_mut(1)) {
                    if descent[0].lists.get_items().is_empty() {
                        self.descend(level, item, descent, plan);
                    }
                }
            },
        );
        plan
    }

    /// Leaves in `descents` the live lists of the whole layer that are nearest to `items`.
    fn descend(
        &self,
        level: usize,
        items: &[PlacedItem],
        descents: &mut [Descent],
        plan: &mut Plan,
    ) {
        for (&(item, _), descent) in items.iter().zip(&mut *descents) {
            descent.start_for_level(self.tree, level, Some(self.get_band(level, item, descent)));
        }
        let is_long_row = level == 0 && self.tree.get_dimension() >= MIN_LONG_DIMENSION;
        let list_count = if is_long_row {
            LONG_LIST_BEAM
        } else {
            LIST_BEAM
        };
        let list_count = list_count + TRAINING_BEAM_INCREASE * usize::from(self.is_training);
        let beam = [list_count, self.get_parent_count(level)];
        Descent::find_lists(descents, self.tree, level, beam);
        for (&(item, _), descent) in items.iter().zip(descents) {
            if !self.retain_live_lists(level, item, beam, descent) {
                let destination = Destination::NewList(self.get_band(level, item, descent));
                plan.unplaced_items.push((destination, item));
            }
        }
    }

    /// Leaves in `descent` the live lists near `list`, which has `centroid`.
    fn find_neighbors(&self, level: usize, list: u32, centroid: &[f32], descent: &mut Descent) {
        let (tree, beam) = (self.tree, [NEIGHBOR_BEAM, self.get_parent_count(level)]);
        descent
            .scanner
            .set_query(tree, centroid, Scoring::SquaredDistance);
        descent.start_for_level(tree, level, Some(tree.layers[level].get_band(list)));
        Descent::find_lists(std::slice::from_mut(descent), tree, level, beam);
        (descent.lists).retain_from(0, |neighbor| {
            neighbor != list && self.live_lists.contains(neighbor)
        });
    }

    /// Returns how many lists of the layer above are scanned to find lists in `level`.
    fn get_parent_count(&self, level: usize) -> usize {
        match (level, self.tree.get_dimension()) {
            (0, ..MIN_LONG_DIMENSION) => ROW_GROUP_COUNT,
            (0, _) => LONG_ROW_GROUP_COUNT,
            _ => CENTROID_PARENT_COUNT,
        }
    }

    /// Returns the band of `item`, whose vector is the query of `descent`.
    fn get_band(&self, level: usize, item: u32, descent: &Descent) -> Band {
        match level {
            0 => Band::from_vector(self.tree.metric, descent.scanner.get_query()),
            _ => self.tree.layers[level - 1].get_band(item),
        }
    }

    /// Plans the entries of `items` in the lists that `find_lists` leaves in their descents, whose
    /// queries are the items' vectors.
    fn plan_items(
        &self,
        level: usize,
        items: &[PlacedItem],
        plan: &mut Plan,
        find_lists: impl Fn(&[PlacedItem], &mut [Descent], &mut Plan),
    ) {
        for items in items.chunks(16 * BATCH_LENGTH) {
            let vectors = &self.load_vectors(level, items);
            self.plan_vectors(level, (items, vectors), plan, &find_lists);
        }
    }

    fn load_vectors(&self, level: usize, items: &[PlacedItem]) -> Vec<f32> {
        let numbers = Vec::from_iter(items.iter().map(|item| item.0));
        RegionVectors::load_vectors(self.known_vectors, self.tree, self.vectors, level, &numbers)
    }

    /// Does the same as [`Self::plan_items`] for `items` with the consecutive `vectors`.
    fn plan_vectors(
        &self,
        level: usize,
        (items, vectors): (&[PlacedItem], &[f32]),
        plan: &mut Plan,
        mut find_lists: impl FnMut(&[PlacedItem], &mut [Descent], &mut Plan),
    ) {
        let (layer, dimension) = (&self.tree.layers[level], self.tree.get_dimension());
        plan.placements.reserve(2 * items.len());
        plan.words
            .reserve(2 * items.len() * layer.format.get_word_count());
        let batches = (items.chunks(BATCH_LENGTH)).zip(vectors.chunks(BATCH_LENGTH * dimension));
        SCRATCH.with_borrow_mut(|scratch| {
            for (items, vectors) in batches {
                let descents = &mut scratch.descents[..items.len()];
                for (descent, vector) in descents.iter_mut().zip(vectors.chunks(dimension)) {
                    (descent.scanner).set_query(self.tree, vector, Scoring::SquaredDistance);
                }
                find_lists(items, descents, plan);
                let start = plan.placements.len();
                let mut placed_vectors = ArrayVec::<_, { 2 * BATCH_LENGTH }>::new();
                for ((&item, descent), vector) in
                    items.iter().zip(descents).zip(vectors.chunks(dimension))
                {
                    self.plan_entries(level, item, descent, &mut scratch.quantized_centroid, plan);
                    let entry_count = plan.placements.len() - start - placed_vectors.len();
                    placed_vectors.extend(std::iter::repeat_n(vector, entry_count));
                }
                for (placement, vector) in plan.placements[start..].iter().zip(placed_vectors) {
                    let (centroid, words) = (layer.get_centroid(placement.list), &mut plan.words);
                    (scratch.residual).encode_list_entry(layer.format, vector, centroid, words);
                }
            }
        });
    }

    /// Drops the lists that are not live from `descent`, which found them for `item` with `beam`.
    /// If none is left it looks further. Returns whether it found any.
    fn retain_live_lists(
        &self,
        level: usize,
        item: u32,
        mut beam: [usize; 2],
        descent: &mut Descent,
    ) -> bool {
        loop {
            descent
                .lists
                .retain_from(0, |list| self.live_lists.contains(list));
            if !descent.lists.get_items().is_empty() {
                return true;
            }
            if self
                .tree
                .layers
                .iter()
                .all(|layer| beam[0] > 2 * layer.get_list_count() as usize)
            {
                return false;
            }
            // Every list in the beam may have been replaced, and still wait for its grace period.
            beam = beam.map(|count| 4 * count);
            descent.start_for_level(self.tree, level, Some(self.get_band(level, item, descent)));
            Descent::find_lists(std::slice::from_mut(descent), self.tree, level, beam);
        }
    }

    /// Plans the entries that `item` lacks in the best two of `descent.lists` and its current lists.
    /// The scanner's query is the item's vector.
    fn plan_entries(
        &self,
        level: usize,
        (item, mut sources): PlacedItem,
        descent: &mut Descent,
        quantized_centroid: &mut QuantizedQuery,
        plan: &mut Plan,
    ) {
        let mut lists = ArrayVec::<u32, MAX_CHOICE_COUNT>::new();
        lists.extend(
            descent
                .lists
                .get_items()
                .iter()
                .copied()
                .take(MAX_CHOICE_COUNT - 2),
        );
        if lists.is_empty() {
            return;
        }
        let current_lists = sources.into_iter().map(Location::get_list);
        lists.extend(current_lists.filter(|&list| self.live_lists.contains(list)));
        let chosen = self.choose_lists(level, &lists, descent, quantized_centroid);
        // Pair each entry that stays with its own list; any other pairing is a move.
        if Some(sources[0].get_list()) == chosen[1] || Some(sources[1].get_list()) == chosen[0] {
            sources.reverse();
        }
        for (list, source) in chosen.into_iter().zip(sources) {
            if let Some(list) = list.filter(|&list| list != source.get_list()) {
                prefetch(self.tree.layers[level].get_centroid(list).lines);
                plan.placements.push(Placement { item, list, source });
            }
        }
    }

    /// Returns the primary and the secondary of `lists` for the scanner's query.
    fn choose_lists(
        &self,
        level: usize,
        lists: &[u32],
        descent: &mut Descent,
        quantized_centroid: &mut QuantizedQuery,
    ) -> [Option<u32>; 2] {
        let (layer, dimension) = (&self.tree.layers[level], self.tree.get_dimension());
        let distances = &mut [0.0; MAX_CHOICE_COUNT][..lists.len()];
        distances.copy_from_slice(descent.scanner.score_centroids(self.tree, level, lists));
        // Non-negative floats order like their bits, and an integer minimum needs no branch.
        let pack = |loss: f32, list: u32| u64::from(loss.to_bits()) << 32 | u64::from(list);
        let choices = distances.iter().zip(lists);
        let nearest = choices.clone().fold(u64::MAX, |best, (&distance, &list)| {
            best.min(pack(distance, list))
        });
        let (primary_distance, primary) = (f32::from_bits((nearest >> 32) as u32), nearest as u32);
        if level > 0 {
            return [Some(primary), None];
        }
        // The squared distances between the primary centroid and the others.
        let separations = &mut [0.0; MAX_CHOICE_COUNT][..lists.len()];
        if descent.scanner.is_close(primary_distance) {
            let mut centroid = vec![0.0; dimension];
            layer.get_centroid(primary).read(&mut centroid);
            for (separation, &list) in separations.iter_mut().zip(lists) {
                *separation = layer.get_centroid(list).compute_squared_l2(&centroid);
            }
        } else {
            layer
                .quantized_centroids
                .load_query(primary as usize, quantized_centroid);
            layer
                .quantized_centroids
                .estimate_distances(quantized_centroid, lists, separations);
        }
        let weight = match dimension {
            ..MIN_LONG_DIMENSION => ORTHOGONALITY_WEIGHT * (dimension as f32).sqrt(),
            _ => LONG_ORTHOGONALITY_WEIGHT,
        };
        let inverse_norm = primary_distance.max(f32::MIN_POSITIVE).sqrt().recip();
        let losses = choices
            .zip(separations)
            .map(|((&distance, &list), separation)| {
                // The law of cosines gives the component of this residual along the primary one.
                let projection = 0.5 * (primary_distance + distance - *separation) * inverse_norm;
                let loss = pack(distance + weight * projection * projection, list);
                std::hint::select_unpredictable(list == primary, u64::MAX, loss)
            });
        let secondary = losses.min().filter(|&loss| loss != u64::MAX);
        [Some(primary), secondary.map(|loss| loss as u32)]
    }
}

impl<'a> Writer<'a> {
    fn create_planner<'p>(&self, level: usize, live_lists: &'p BitSet<u32>) -> Planner<'p>
    where
        'a: 'p,
    {
        Planner {
            tree: self.tree,
            vectors: self.context.vectors,
            known_vectors: &[],
            router: None,
            live_lists,
            is_training: !self.state.layers[level].training.draining_lists.is_empty(),
        }
    }

    /// Moves the entries of the distinct `items` to their best lists, and returns those that did not
    /// fit. With a thread pool, each plan is applied while the later ones are computed.
    pub fn place_items(&mut self, level: usize, items: &[u32], are_new: bool) -> Vec<Overflow> {
        let routed_length = self.choose_routed_length(level, items.len(), are_new);
        let router = routed_length.and_then(|_| self.take_router());
        let state = &self.state.layers[level];
        let items = Vec::from_iter(items.iter().map(|&item| (item, state.get_locations(item))));
        // Centroids come in small batches, which would otherwise leave most threads idle.
        let plan_length = (routed_length.filter(|_| router.is_some()))
            .unwrap_or((items.len() / 64).clamp(BATCH_LENGTH, 128));
        let Some(pool) = self
            .context
            .thread_pool
            .filter(|_| items.len() > plan_length || router.is_some())
        else {
            let planner = Planner {
                known_vectors: &state.training.draining_vectors,
                ..self.create_planner(level, &state.live_lists)
            };
            let plan = planner.plan_best_lists(level, &items);
            return self.apply_plan(level, &plan, are_new);
        };
        let live_lists = state.live_lists.clone();
        let known_vectors = std::mem::take(&mut self.state.layers[level].training.draining_vectors);
        let planner = &Planner {
            known_vectors: &known_vectors,
            router: router.as_ref(),
            ..self.create_planner(level, &live_lists)
        };
        let overflow = pool.in_place_scope_fifo(|scope| {
            let spawn_planning = |items| {
                let (sender, receiver) = sync_channel(1);
                // Sending fails only if the receiving thread has panicked.
                scope.spawn_fifo(move |_| drop(sender.send(planner.plan_best_lists(level, items))));
                receiver
            };
            let receivers = Vec::from_iter(items.chunks(plan_length).map(spawn_planning));
            let plans = receivers.into_iter().flatten();
            plans
                .flat_map(|plan| self.apply_plan(level, &plan, are_new))
                .collect()
        });
        self.state.layers[level].training.draining_vectors = known_vectors;
        self.state.bulk.router = router.or(self.state.bulk.router.take());
        overflow
    }

    /// Returns the items of one plan if a router would find the lists of `item_count` faster.
    fn choose_routed_length(
        &self,
        level: usize,
        item_count: usize,
        are_new: bool,
    ) -> Option<usize> {
        let thread_count = self.context.thread_pool?.current_num_threads();
        let length = (item_count / (PLANS_PER_THREAD * thread_count))
            .clamp(MIN_ROUTED_LENGTH, MAX_ROUTED_LENGTH);
        // Rows that move come from adjacent lists, and visit the same groups.
        let shares_groups =
            !are_new || length * MAX_GROUPS_PER_ROUTED_ROW >= self.state.layers[1].lists.len();
        (level == 0 && item_count >= MIN_ROUTED_LENGTH && shares_groups).then_some(length)
    }

    /// Returns whether the rows of `list` form a topic that no other list represents. They would each
    /// move to another distant list, where searches would miss them.
    pub fn is_isolated_list(&self, list: u32) -> bool {
        let (layer, dimension) = (&self.tree.layers[0], self.tree.get_dimension());
        let members = self.get_members(0, list);
        let primary_members = (members.iter().zip(self.find_primary_members(0, &members)))
            .filter_map(|(&(_, location), is_primary)| is_primary.then_some(location));
        let squared_norms = Vec::from_iter(primary_members.map(|location| {
            layer
                .get_residual_norm(layer.locate_entry(location))
                .powi(2)
        }));
        if squared_norms.len() < MIN_ISOLATED_ROW_COUNT {
            return false;
        }
        let min_separation = squared_norms.iter().sum::<f32>() / squared_norms.len() as f32
            * (1.0 + UNIFORM_SEPARATION_FACTOR / dimension as f32);
        let (mut centroid, mut descent) = (vec![0.0; dimension], Descent::default());
        layer.get_centroid(list).read(&mut centroid);
        let planner = self.create_planner(0, &self.state.layers[0].live_lists);
        planner.find_neighbors(0, list, &centroid, &mut descent);
        (descent.lists.get_items().iter()).all(|&neighbor| {
            layer.get_centroid(neighbor).compute_squared_l2(&centroid) > min_separation
        })
    }

    /// Moves into each of `lists` the nearby items that it suits better than their own lists.
    pub fn move_nearby_items(&mut self, level: usize, lists: &[u32]) {
        for plan in self.map_chunks(lists, 1, |lists| self.plan_arrivals(level, lists)) {
            // Every item already has an entry, so one that does not fit can stay where it is.
            self.apply_plan(level, &plan, false);
        }
    }

    fn plan_arrivals(&self, level: usize, lists: &[u32]) -> Plan {
        let (tree, layer, state) = (
            self.tree,
            &self.tree.layers[level],
            &self.state.layers[level],
        );
        let planner = self.create_planner(level, &state.live_lists);
        let (mut plan, mut descent) = (Plan::default(), Descent::default());
        let (mut centroid, mut candidates) =
            (vec![0.0; tree.get_dimension()], Candidates::default());
        for &list in lists {
            layer.get_centroid(list).read(&mut centroid);
            planner.find_neighbors(level, list, &centroid, &mut descent);
            descent
                .scanner
                .set_query(tree, &centroid, Scoring::DistanceChange);
            // A margin here would put the limit below the refined scores of true arrivals.
            let scan = Scan {
                candidate_count: layer.max_length / 4,
                ..Scan::new(level, descent.lists.get_items())
            };
            candidates.reset(0.0);
            descent.scanner.run(tree, &scan, &mut candidates);
            let get_item = |&entry: &u32| tree.copy_sets.get_owner(layer.get_item(Entry(entry)));
            let mut items: Vec<u32> = candidates.get_items().iter().filter_map(get_item).collect();
            items.sort_unstable();
            items.dedup();
            items
                .iter()
                .for_each(|&item| state.prefetch_locations(item));
            // A retired entry can name an item that has since been removed.
            items.retain(|&item| {
                let locations = state.get_locations(item);
                locations != [Location::NONE; 2]
                    && locations.iter().all(|location| location.get_list() != list)
            });
            for location in items.iter().flat_map(|&item| state.iter_locations(item)) {
                layer.prefetch_header(location.get_list());
            }
            let items = Vec::from_iter(items.iter().map(|&item| (item, state.get_locations(item))));
            planner.plan_items(level, &items, &mut plan, |_, descents, _| {
                for descent in descents {
                    descent.lists.reset(f32::INFINITY);
                    descent.lists.push(0.0, list);
                }
            });
        }
        plan
    }

    /// Adds the planned entries that are still valid, and returns the missing entries that did not fit.
    fn apply_plan(&mut self, level: usize, plan: &Plan, is_new_data: bool) -> Vec<Overflow> {
        let layer = &self.tree.layers[level];
        self.register_rows(&plan.hashes);
        let mut overflow = plan.unplaced_items.clone();
        overflow.retain(|&(_, item)| level > 0 || !self.is_copy(item));
        for (index, words) in plan
            .words
            .chunks_exact(layer.format.get_word_count())
            .enumerate()
        {
            let state = &self.state.layers[level];
            if let Some(upcoming) = plan.placements.get(index + 2 * PREFETCH_DISTANCE) {
                state.prefetch_list(upcoming.list);
                layer.prefetch_summary(upcoming.list);
                state.prefetch_locations(upcoming.item);
                if upcoming.source != Location::NONE {
                    state.prefetch_list(upcoming.source.get_list());
                }
            }
            if let Some(upcoming) = plan.placements.get(index + PREFETCH_DISTANCE) {
                let position = state.lists[upcoming.list as usize]
                    .occupied
                    .find_first_absent();
                let summary = layer.get_summary(upcoming.list);
                layer.prefetch_entry(summary.get_entry(position.min(summary.get_capacity() - 1)));
            }
            let Placement { item, list, source } = plan.placements[index];
            if level == 0 && self.is_copy(item) {
                continue;
            }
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
        self.reclaim();
        overflow
    }
}
