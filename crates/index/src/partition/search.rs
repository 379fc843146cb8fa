//! One search: choose lists, scan them, and submit the best estimates for exact scoring.

use std::cell::RefCell;

use smallvec::SmallVec;
use tidegate_core::Metric;
use tidegate_kernels::{Candidates, LANE_COUNT, compute_dot};

use super::descent::Descent;
use super::exact_matches::VectorHash;
use super::filtering::{estimate_local_fraction, read_slots};
use super::hit_ranks::HitRanks;
use super::layer::{Band, Entry};
use super::scaling::QueryScale;
use super::scanner::{LIST_BAND_WEIGHT, Scan, Scanner, Scoring};
use super::tree::{TOP_LEVEL, Tree};
use crate::stopping::{MIN_LIST_COUNT, StoppingRule, compute_min_list_count};
use crate::vector_index::{IndexQuery, Reranker};

/// The groups that are scanned for each list, and besides those.
const GROUPS_PER_LIST: f32 = 0.45;
const BASE_GROUP_COUNT: f32 = 14.0;

/// More groups are scanned until they have this many lists for each one to scan.
const MIN_CHOICES_PER_LIST: usize = 4;

/// Under `cosine`, lists are ranked for a query that is longer by this factor. That favors compact
/// lists, whose centroids are long, over diffuse ones, whose centroids are near every query.
const COSINE_ROUTING_SCALE: f32 = 1.4;

/// The longer query also has larger errors, which swamp the distances within a narrow cone. So the
/// factor is not used within this squared distance of a centroid of the top layer.
const MIN_SCALED_ROUTING_DISTANCE: f32 = 0.05;

/// The routing scale also lowers the ratio of a hit's distance to a list's. This one does the same under
/// `l2`, so that one effort costs about the same under both metrics.
const L2_HIT_DISTANCE_SCALE: f32 = 0.87;

/// Under `dot`, the best list sets the unit of distances only if its norm is at most this many times
/// the last hit's. Adjacent bands differ by a factor of 1.41.
const MAX_HIT_NORM_RATIO: f32 = 1.5;

/// A row is scored exactly if its estimate is within this many standard errors of the result.
const ERROR_MARGIN: f32 = 1.6;

/// With the full margin, the large errors of split codes would make one query in seven retry.
const COARSE_MARGIN_REDUCTION: f32 = 1.2;

/// The candidates kept for exact scoring, besides those for each hit.
const BASE_CANDIDATE_COUNT: f32 = 60.0;
const CANDIDATES_PER_HIT: f32 = 8.0;

/// Candidates in one call to the reranker. Their cache misses overlap, but a shorter batch
/// lowers the bound sooner, which matters more for long vectors.
const RERANK_BATCH_VALUE_COUNT: usize = 8_192;
const MIN_RERANK_BATCH_LENGTH: usize = 20;
const MAX_RERANK_BATCH_LENGTH: usize = 40;

/// A result this many standard errors worse than the best dropped candidate means that too few were
/// kept: either the reranker rejected them, or very many rows lie at nearly the same distance.
const RETRY_ERROR: f32 = 0.5;

/// The float32 rounding error of a score, relative to the score. A higher value would prevent the
/// retries of a query whose distance from the rows far exceeds their spread.
const RELATIVE_ROUNDING_ERROR: f32 = 1e-6;

/// A list is *compact* if one of its first entries has a residual below this fraction of a kept entry's.
const COMPACT_NORM_RATIO: f32 = 0.125;
const COMPACTNESS_SAMPLE_LENGTH: usize = 4;

/// The factor by which the candidates grow when there were too few.
const RETRY_GROWTH: f32 = 4.0;

const RECENT_SLOT_COUNT: usize = 512;

#[derive(Default)]
struct Scratch {
    vector: Vec<f32>,
    routing_vector: Vec<f32>,
    descent: Descent,
    band_descent: Descent,
    row_scanner: Scanner,
    /// The entries that a round found, and those of them that are being reranked.
    rows: Candidates,
    batch: Candidates,
    slots: Vec<u32>,
    hit_ranks: HitRanks,
}

impl Scratch {
    fn swap_lists(&mut self) {
        std::mem::swap(&mut self.descent.lists, &mut self.band_descent.lists);
    }
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

pub(super) fn search_tree(tree: &Tree, query: &IndexQuery<'_>, reranker: &mut dyn Reranker) {
    let _epoch = tree.epochs.pin();
    SCRATCH.with_borrow_mut(|scratch| {
        scratch.hit_ranks.clear();
        scratch.vector.resize(tree.get_dimension(), 0.0);
        let scale = QueryScale::new(tree, query.vector);
        tree.rotate_scaled(query.vector, scale.vector_factor, &mut scratch.vector);
        let (exact_matches, hash) = (tree.exact_matches.load(), VectorHash::new(&scratch.vector));
        exact_matches.prefetch_bucket(hash);
        let mut search = Search {
            tree,
            query,
            reranker,
            scratch,
            hit_rank: query.k as f32 / query.match_fraction,
            distance_factor: scale.distance_factor,
            requested_group_count: 0,
            recent_slots: [u32::MAX; RECENT_SLOT_COUNT],
        };
        search.run_rounds();
        for slot in exact_matches.find_slots(hash) {
            if query.allowed_slots.is_none_or(|slots| slots.contains(slot)) {
                reranker.rerank(&[slot]);
            }
        }
    });
}

/// Converts the scores of rows and of lists to the distances that the stopping rule compares.
#[derive(Clone, Copy)]
enum RoutingDistances {
    L2,
    Cosine,
    /// Dot products have no distance. Their differences are treated like those of cosines.
    Dot {
        /// The norm of the query times that of the rows in the best list.
        norm_product: f32,
        /// The mean squared distance of those rows from their centroid, over their squared norm.
        relative_variance: f32,
    },
}

impl RoutingDistances {
    /// Returns the distance of a hit with the score `bound`, and the offset that turns the score of a
    /// list into its distance.
    fn convert_bound(self, bound: f32) -> (f32, f32) {
        const SCALE: f32 = COSINE_ROUTING_SCALE;
        match self {
            Self::L2 => (L2_HIT_DISTANCE_SCALE * bound, 0.0),
            Self::Cosine => ((SCALE - 1.0).powi(2) + SCALE * bound, 0.0),
            Self::Dot { .. } if bound == f32::INFINITY => (bound, 0.0),
            Self::Dot {
                norm_product,
                relative_variance,
            } => {
                // A hit with a typical cosine, 0.56, has this distance in units of the dot product.
                let hit_distance = norm_product / 2.0;
                let list_bias = LIST_BAND_WEIGHT - relative_variance / (2.0 * SCALE);
                (
                    hit_distance,
                    hit_distance - bound + norm_product * list_bias,
                )
            }
        }
    }
}

struct Search<'a> {
    tree: &'a Tree,
    query: &'a IndexQuery<'a>,
    reranker: &'a mut dyn Reranker,
    scratch: &'a mut Scratch,
    /// The expected rank of the last hit among all rows.
    hit_rank: f32,
    /// Converts an exact distance to the units of the tree.
    distance_factor: f64,
    requested_group_count: usize,
    /// A direct-mapped cache of the slots that were submitted.
    recent_slots: [u32; RECENT_SLOT_COUNT],
}

impl Search<'_> {
    /// Scans lists until the stopping rule or the reranker ends the search.
    fn run_rounds(&mut self) {
        let (tree, query, layer) = (self.tree, self.query, &self.tree.layers[0]);
        let rule = StoppingRule::new(query.effort, layer.get_list_count() as usize);
        let is_scaled = self.start_descent();
        let first_length = rule.get_first_round_length();
        while self.widen_descent(first_length) {}
        self.scratch.descent.take_lists(tree, 0, first_length);
        // The nearest lists come first, so that few later entries pass the limit of the candidates.
        self.scratch.descent.lists.sort_roughly();
        if let Some(filter) = query.allowed_slots {
            let lists = self.scratch.descent.lists.get_items();
            self.hit_rank = query.k as f32 / estimate_local_fraction(layer, lists, filter);
            if !self.reranker.accept_rank(self.hit_rank) {
                return;
            }
        }
        let distances = self.create_routing_distances(is_scaled);
        let boundary_score = self.find_boundary_score();
        if tree.metric == Metric::Dot {
            self.scan_bands(first_length);
        }
        let mut scanned_count = 0;
        loop {
            let mut is_first_scan = scanned_count == 0;
            while !self.scan_lists(std::mem::take(&mut is_first_scan)) {
                self.hit_rank *= RETRY_GROWTH;
                if !self.reranker.accept_rank(self.hit_rank) {
                    return;
                }
            }
            (self.scratch.hit_ranks).add_lists(layer, &self.scratch.descent.lists);
            scanned_count += self.scratch.descent.lists.get_items().len();
            match self.plan_round(rule, self.adapt_to_last_hit(distances), scanned_count) {
                0 => break,
                length => self.scratch.descent.take_lists(tree, 0, length),
            }
        }
        let hit_score = self.convert_distance(self.reranker.find_tenth_distance());
        let (hit_distance, list_offset) =
            self.adapt_to_last_hit(distances).convert_bound(hit_score);
        (self.reranker).record_contrast(
            f64::from(boundary_score + list_offset)
                / f64::from(hit_distance.max(f32::MIN_POSITIVE)),
        );
    }

    /// Returns the score of the last list that every effort scans. The first lists must have been taken.
    fn find_boundary_score(&self) -> f32 {
        let mut scores = SmallVec::<[f32; 64]>::from_slice(self.scratch.descent.lists.get_scores());
        let index = scores.len().min(MIN_LIST_COUNT).checked_sub(1);
        index.map_or(0.0, |index| {
            *scores.select_nth_unstable_by(index, f32::total_cmp).1
        })
    }

    /// Scans `list_count` lists in the query's direction, in each band whose rows are long enough to be hits.
    ///
    /// The descent ranks bands for hits with a typical cosine. A shorter row that is nearly parallel to
    /// the query would come after every list of longer rows, so it is looked up as it was placed.
    fn scan_bands(&mut self, list_count: usize) {
        let (tree, top_layer) = (self.tree, &self.tree.layers[TOP_LEVEL]);
        let summaries = (0..top_layer.get_list_count()).map(|list| top_layer.get_summary(list));
        let mut bands = SmallVec::<[Band; 64]>::from_iter(
            summaries.filter_map(|summary| summary.is_visible().then_some(summary.band)),
        );
        bands.sort_unstable();
        bands.dedup();
        let query_norm = self.compute_query_norm();
        for band in bands.into_iter().rev() {
            if query_norm == 0.0 || -query_norm * band.get_max_norm() >= self.get_score_bound() {
                return;
            }
            let Scratch {
                vector,
                routing_vector,
                band_descent,
                ..
            } = self.scratch;
            routing_vector.clear();
            routing_vector.extend(
                vector
                    .iter()
                    .map(|value| value / query_norm * band.get_norm()),
            );
            (band_descent.scanner).set_query(tree, routing_vector, Scoring::SquaredDistance);
            band_descent.start(tree, Some(band));
            Descent::find_lists(
                std::slice::from_mut(band_descent),
                tree,
                0,
                [list_count, 2 * self.requested_group_count],
            );
            self.scratch.swap_lists();
            self.scan_lists(false);
            self.scratch.swap_lists();
        }
    }

    fn compute_query_norm(&self) -> f32 {
        compute_dot(&self.scratch.vector, &self.scratch.vector).sqrt()
    }

    /// Prepares both scanners and scores the top layer. Returns whether the routing scale applies.
    fn start_descent(&mut self) -> bool {
        let (tree, scoring) = (self.tree, self.get_scoring());
        let Scratch {
            vector,
            routing_vector,
            descent,
            row_scanner,
            ..
        } = self.scratch;
        row_scanner.set_query(tree, vector, scoring);
        let top_layer = &tree.layers[TOP_LEVEL];
        let is_scaled = tree.metric == Metric::Cosine
            && (0..top_layer.get_list_count())
                .filter(|&list| top_layer.get_summary(list).is_visible())
                .all(|list| {
                    top_layer.get_centroid(list).compute_squared_l2(vector)
                        >= MIN_SCALED_ROUTING_DISTANCE
                });
        let scale = if is_scaled { COSINE_ROUTING_SCALE } else { 1.0 };
        routing_vector.clear();
        routing_vector.extend(vector.iter().map(|value| value * scale));
        descent.scanner.set_query(tree, routing_vector, scoring);
        descent.start(tree, None);
        is_scaled
    }

    /// Scans the groups that a choice of `list_count` lists needs. Returns whether that took any more.
    fn widen_descent(&mut self, list_count: usize) -> bool {
        let descent = &mut self.scratch.descent;
        let scanned_count = descent.get_scanned_list_count(1);
        let mut group_count = (list_count as f32 * GROUPS_PER_LIST + BASE_GROUP_COUNT) as usize;
        if descent.get_scored_list_count() < MIN_CHOICES_PER_LIST * list_count {
            group_count = group_count.max(2 * self.requested_group_count);
        }
        if descent.is_complete()
            || group_count <= (scanned_count + scanned_count / 8).max(self.requested_group_count)
        {
            return false;
        }
        self.requested_group_count = group_count;
        descent.widen(self.tree, 1, group_count);
        true
    }

    /// Returns how many lists to scan after `scanned_count`, having scored enough to choose them.
    fn plan_round(
        &mut self,
        rule: StoppingRule,
        distances: RoutingDistances,
        scanned_count: usize,
    ) -> usize {
        let (hit_distance, list_offset) = distances.convert_bound(self.get_score_bound());
        let mean_rank = self.scratch.hit_ranks.compute_mean_rank(self.reranker);
        let min_length = compute_min_list_count(mean_rank).saturating_sub(scanned_count);
        loop {
            let frontier = &self.scratch.descent.frontiers[0];
            let count_lists = |distance| frontier.count_below(distance - list_offset);
            let length = rule
                .compute_round_length(scanned_count, hit_distance, count_lists)
                .max(min_length);
            let unscanned_count = frontier.get_items().len();
            if !self.widen_descent(scanned_count + length) {
                return length.min(unscanned_count);
            }
        }
    }

    /// Returns the conversion of scores for the stopping rule. The first lists must have been taken.
    fn create_routing_distances(&self, is_scaled: bool) -> RoutingDistances {
        let layer = &self.tree.layers[0];
        let lists = self.scratch.descent.lists.get_items();
        match (self.tree.metric, lists.first()) {
            _ if is_scaled => RoutingDistances::Cosine,
            (Metric::Cosine | Metric::L2, _) | (_, None) => RoutingDistances::L2,
            (Metric::Dot, Some(&list)) => RoutingDistances::Dot {
                norm_product: self.compute_query_norm() * layer.get_band(list).get_norm(),
                relative_variance: self.estimate_relative_variance(list),
            },
        }
    }

    /// Returns `distances` for the band of the last hit, if that is far shorter than their own.
    ///
    /// A few long rows make their list the best one for most queries. In units of their norm, all
    /// other lists would seem too distant to scan.
    fn adapt_to_last_hit(&self, distances: RoutingDistances) -> RoutingDistances {
        let RoutingDistances::Dot {
            norm_product,
            relative_variance,
        } = distances
        else {
            return distances;
        };
        let Some(vector) = self.reranker.get_last_hit_vector() else {
            return distances;
        };
        let (layer, scale) = (&self.tree.layers[0], self.tree.get_scale());
        let scaled_vector = Vec::from_iter(vector.iter().map(|value| value * scale));
        let band = Band::from_vector(Metric::Dot, &scaled_vector);
        let hit_norm_product = self.compute_query_norm() * band.get_norm();
        if hit_norm_product * MAX_HIT_NORM_RATIO >= norm_product {
            return distances;
        }
        let mut lists = self.scratch.descent.lists.get_items().iter();
        RoutingDistances::Dot {
            norm_product: hit_norm_product,
            relative_variance: (lists.find(|&&list| layer.get_band(list) == band))
                .map_or(relative_variance, |&list| {
                    self.estimate_relative_variance(list)
                }),
        }
    }

    /// Returns the mean squared residual of the first entries of `list`, over their squared norm.
    fn estimate_relative_variance(&self, list: u32) -> f32 {
        let layer = &self.tree.layers[0];
        let row_norm = layer.get_band(list).get_norm();
        let (sum, count) = (layer.get_summary(list).iter_entries().take(LANE_COUNT))
            .map(|entry| layer.get_residual_norm(entry) / row_norm)
            .filter(|norm| norm.is_finite() && *norm >= 0.0)
            .fold((0.0, 0), |(sum, count), norm| {
                (sum + norm * norm, count + 1)
            });
        sum / count.max(1) as f32
    }

    /// Scans the lists of a round and reranks their best rows. Returns whether it kept enough
    /// candidates.
    fn scan_lists(&mut self, is_first_scan: bool) -> bool {
        let (query, layer, bound) = (self.query, &self.tree.layers[0], self.get_score_bound());
        let Scratch {
            descent,
            row_scanner,
            rows,
            ..
        } = self.scratch;
        let entry_count = (descent.lists.get_items().len() * layer.max_length) as f32;
        let candidate_count = (BASE_CANDIDATE_COUNT + CANDIDATES_PER_HIT * self.hit_rank)
            * query.effort.max(1.0).sqrt();
        // More effort trusts the estimates less, so that recall tends to 1.
        let margin = ERROR_MARGIN + 0.4 * query.effort.log2().max(0.0);
        // The first scan of split codes only ranks them, so its narrower margin meets no limit.
        let is_coarse = layer.format.get_refinement_word_count() > 0 && is_first_scan;
        let scan = Scan {
            level: 0,
            lists: descent.lists.get_items(),
            candidate_count: candidate_count.min(entry_count + 1.0) as usize,
            may_miss: false,
            has_exact_centroids: true,
            margin,
            split_margin: margin
                - if is_coarse {
                    COARSE_MARGIN_REDUCTION
                } else {
                    0.0
                },
        };
        rows.reset(if is_coarse { f32::INFINITY } else { bound });
        row_scanner.run(self.tree, &scan, rows);
        let (limit, sample_entry) = (rows.get_limit(), rows.get_items().last().copied());
        self.rerank_rows();

        let bound = self.get_score_bound();
        let are_too_few = limit < bound
            && limit
                + sample_entry.map_or(0.0, |entry| self.compute_retry_margin(Entry(entry), bound))
                < bound;
        !are_too_few || candidate_count > entry_count
    }

    fn get_scoring(&self) -> Scoring {
        match self.tree.metric {
            Metric::Cosine | Metric::L2 => Scoring::SquaredDistance,
            Metric::Dot => Scoring::NegatedDot,
        }
    }

    /// Returns the score that a row must beat to enter the result.
    fn get_score_bound(&self) -> f32 {
        self.convert_distance(self.reranker.get_precise_distance_bound())
    }

    /// Returns the score of a row at the exact `distance`.
    fn convert_distance(&self, distance: f64) -> f32 {
        let distance = (distance * self.distance_factor) as f32;
        // Unit vectors at a squared distance `s` have a negated cosine of `s / 2 - 1`.
        if self.tree.metric == Metric::Cosine {
            2.0 + 2.0 * distance
        } else {
            distance
        }
    }

    /// Returns [`RETRY_ERROR`] standard errors of the score of a dropped entry, plus its rounding error.
    ///
    /// The kept `entry` stands for the dropped ones, unless a compact list may hold a score below
    /// `bound`. Entries with long residuals have wider margins, so they can displace all of that list's.
    fn compute_retry_margin(&mut self, entry: Entry, bound: f32) -> f32 {
        let (layer, scanner) = (&self.tree.layers[0], &mut self.scratch.row_scanner);
        let holds_entry = |&&list: &&u32| {
            layer
                .get_summary(list)
                .get_blocks()
                .contains(&(entry.0 / LANE_COUNT as u32))
        };
        // The list may have moved to other blocks since the scan.
        let Some(&list) = self
            .scratch
            .descent
            .lists
            .get_items()
            .iter()
            .find(holds_entry)
        else {
            return 0.0;
        };
        let score = scanner.score_centroids(self.tree, 0, &[list])[0];
        let entry_norm = layer.get_residual_norm(entry).max(0.0);
        let mut error_scale = scanner.compute_error_scale(score) * entry_norm;
        for &list in self.scratch.descent.lists.get_items() {
            // `min` ignores the NaN of a vacant entry.
            let norm = (layer
                .get_summary(list)
                .iter_entries()
                .take(COMPACTNESS_SAMPLE_LENGTH))
            .map(|entry| layer.get_residual_norm(entry))
            .fold(f32::INFINITY, f32::min);
            if norm < COMPACT_NORM_RATIO * entry_norm {
                let score = scanner.compute_centroid_scores(self.tree, 0, &[list], true)[0];
                let max_deviation = scanner.compute_error_scale(score) * norm;
                if score - max_deviation < bound {
                    error_scale = error_scale.min(max_deviation);
                }
            }
        }
        let standard_error = error_scale * layer.format.get_standard_error();
        let rounding_error = RELATIVE_ROUNDING_ERROR * score.abs()
            + if self.tree.metric == Metric::Cosine {
                1e-5
            } else {
                0.0
            };
        RETRY_ERROR * standard_error + rounding_error
    }

    /// Submits the collected rows that pass the filter, best first, while they could enter the result.
    fn rerank_rows(&mut self) {
        let (query, layer) = (self.query, &self.tree.layers[0]);
        let batch_length = (RERANK_BATCH_VALUE_COUNT / query.vector.len())
            .clamp(MIN_RERANK_BATCH_LENGTH, MAX_RERANK_BATCH_LENGTH);
        let batch_length = match query.allowed_slots {
            Some(_) => (self.hit_rank * (batch_length as f32 / query.k as f32).max(1.0)) as usize,
            None => batch_length.max(self.scratch.rows.get_items().len() / 8),
        };
        loop {
            let bound = self.get_score_bound();
            let Scratch {
                rows,
                batch,
                slots,
                hit_ranks,
                ..
            } = self.scratch;
            rows.lower_limit(bound);
            if rows.get_items().is_empty() {
                return;
            }
            rows.split_off_best(batch_length, batch);
            let copy_sets = read_slots(layer, batch.get_items(), slots);
            hit_ranks.add_entries(self.tree, batch.get_items());
            // A row has two entries, and both are often candidates.
            let mut length = 0;
            for index in 0..slots.len() {
                let slot = slots[index];
                slots[length] = slot;
                let recent_slot = &mut self.recent_slots[slot as usize % RECENT_SLOT_COUNT];
                length += usize::from(std::mem::replace(recent_slot, slot) != slot);
            }
            slots.truncate(length);
            query
                .allowed_slots
                .inspect(|filter| filter.retain_slots(slots));
            self.reranker.rerank(slots);
            for item in copy_sets {
                self.tree
                    .copy_sets
                    .rerank_members(item, query.allowed_slots, self.reranker);
            }
        }
    }
}
