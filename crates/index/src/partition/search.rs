//! One search: choose lists, scan them, and submit the best estimates for exact scoring.
//!
//! A search in a subspace is *deferred*: its rounds see only estimates, and one batch of rows is scored at its
//! end. If that contradicts the estimates, the rounds are repeated with exact scores after each.

use std::cell::RefCell;

use smallvec::SmallVec;
use tidegate_core::Metric;
use tidegate_core::preemption::yield_thread;
use tidegate_kernels::{Candidates, LANE_COUNT, compute_dot};
use tidegate_store::Slot;
use tidegate_store::disk::has_read_ended;

use super::descent::Descent;
use super::estimates::{Estimate, Estimates};
use super::exact_matches::VectorHash;
use super::filtering::{estimate_local_fraction, extract_copy_sets, read_slots};
use super::hit_ranks::HitRanks;
use super::layer::{Band, Entry};
use super::outliers::Outliers;
use super::scaling::QueryScale;
use super::scanner::{LIST_BAND_WEIGHT, Scan, Scanner, Scoring};
use super::tree::{TOP_LEVEL, Tree};
use crate::search_cost::record_entries;
use crate::stopping::{FixedWork, HitGaps, Progress, StoppingRule};
use crate::vector_index::{IndexQuery, Reranker};

/// The lists of the first round, which are the unit of work.
const FIRST_ROUND_LENGTH: usize = 20;
const MIN_ROUND_LENGTH: usize = 4;

/// The first round suffices for this many outliers. The work for more grows with their square root.
const OUTLIERS_PER_ROUND: f32 = 4_000.0;

/// A reference search scans this many times the lists that it took to find its hits.
const REFERENCE_LIST_RATIO: f32 = 8.0;
/// Its lists are within this range, per fourth root of the number of lists.
const REFERENCE_LIST_FACTORS: [f32; 2] = [64.0, 1_024.0];

/// A query lies in an *excluded region* if the rows of its first lists pass the filter this many times
/// less often than others. Hits from those lists say nothing about the lists behind them.
const EXCLUDED_REGION_RATIO: f32 = 4.0;
/// Its search cannot end until it has met as many allowed rows as this many average lists have.
const MIN_ALLOWED_LIST_COUNT: f32 = 64.0;

/// The groups that are scanned for each list, and besides those.
const GROUPS_PER_LIST: f32 = 0.35;
const BASE_GROUP_COUNT: f32 = 14.0;

/// More groups are scanned until they have this many lists for each one to scan.
const MIN_CHOICES_PER_LIST: usize = 4;

/// Under `cosine`, lists are ranked for a query that is longer by this factor. That favors compact
/// lists, whose centroids are long, over diffuse ones, whose centroids are near every query.
const COSINE_ROUTING_SCALE: f32 = 1.4;

/// The longer query also has larger errors, which swamp the distances within a narrow cone. So the
/// factor is not used within this squared distance of a centroid of the top layer.
const MIN_SCALED_ROUTING_DISTANCE: f32 = 0.05;

/// Under `dot`, the best list sets the unit of distances only if its norm is at most this many times
/// the last hit's. Adjacent bands differ by a factor of 1.41.
const MAX_HIT_NORM_RATIO: f32 = 1.5;

/// Under `dot`, the features do not distinguish lower cosines of the last hit.
const MIN_HIT_COSINE: f32 = 0.01;

/// A row is scored exactly if its estimate is within this many standard errors of the result.
const ERROR_MARGIN: f32 = 1.6;

/// Exact scores are a smaller part of a longer search, so its strictness grows with this power of its work.
const STRICTNESS_EXPONENT: f32 = 0.25;

/// With the full margin, the large errors of split codes would make one query in seven retry.
const COARSE_MARGIN_REDUCTION: f32 = 1.2;

/// The candidates kept for exact scoring, besides those for each hit.
const BASE_CANDIDATE_COUNT: f32 = 60.0;
const CANDIDATES_PER_HIT: f32 = 8.0;

/// For a typical query, a scan in a subspace has smaller errors than one of as many other signs. So a deferred
/// search keeps this share of the candidates, and its later rounds have a narrower margin.
const DEFERRED_CANDIDATE_RATIO: f32 = 0.55;
const DEFERRED_MARGIN_REDUCTION: f32 = 0.4;

/// Candidates in one call to the reranker. Their cache misses overlap, but a shorter batch
/// lowers the bound sooner, which matters more for long vectors.
const RERANK_BATCH_VALUE_COUNT: usize = 8_192;
const MIN_RERANK_BATCH_LENGTH: usize = 20;
const MAX_RERANK_BATCH_LENGTH: usize = 40;

/// The rows for each hit in a batch of estimates: before and after there are `k` hits, and in a deferred search.
const FIRST_BATCH_RATIO: f32 = 1.4;
const LATER_BATCH_RATIO: f32 = 0.8;
const DEFERRED_BATCH_RATIO: f32 = 3.2;

/// Scoring a long vector costs more than the lists that make up for a narrower margin.
const ESTIMATE_MARGIN_REDUCTION: f32 = 0.2;

/// The `k`-th estimate tends to be below the `k`-th distance, so comparisons with it need a wider margin.
const SUBSPACE_MARGIN_INCREASE: f32 = 0.45;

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

/// The hits in a compact list are at most this many times as far from a query as its centroid is.
const MAX_HIT_TO_CENTROID_RATIO: f32 = 8.0;

const RECENT_SLOT_COUNT: usize = 512;

/// The most rows that are scored between two checks for cancellation.
const MAX_ROWS_PER_YIELD: usize = 1_024;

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
    estimates: Estimates,
    slots: Vec<Slot>,
    hit_ranks: HitRanks,
    hit_distances: Vec<f64>,
}

impl Scratch {
    fn swap_lists(&mut self) {
        std::mem::swap(&mut self.descent.lists, &mut self.band_descent.lists);
    }
}

thread_local! {
    /// One for an index of outliers, and one for the search that consults it.
    static SCRATCHES: [RefCell<Scratch>; 2] = Default::default();
}

pub(super) fn search_tree(
    tree: &Tree,
    outliers: Option<&Outliers>,
    query: &IndexQuery<'_>,
    rule: &mut dyn StoppingRule,
    reranker: &mut dyn Reranker,
) {
    let _epoch = tree.epochs.pin();
    SCRATCHES.with(|scratches| {
        let scratch = &mut *scratches[usize::from(outliers.is_some())].borrow_mut();
        scratch.hit_ranks.clear();
        let scale = QueryScale::new(tree, query.vector);
        let vectors = match reranker.get_rounded_query() {
            Some(rounded_vector) => &[query.vector, rounded_vector][..],
            None => &[query.vector],
        };
        tree.convert_queries(vectors, scale.vector_factor, &mut scratch.vector);
        let hash = VectorHash::new(&scratch.vector[scratch.vector.len() - tree.get_dimension()..]);
        scratch.vector.truncate(tree.get_dimension());
        scratch
            .estimates
            .reset(tree.describe_query(&scratch.vector));
        let exact_matches = tree.exact_matches.load();
        exact_matches.prefetch_bucket(hash);
        let is_deferred = scratch.estimates.remainder.is_typical;
        let mut search = Search {
            tree,
            query,
            reranker,
            scratch,
            hit_rank: query.k as f32 / query.match_fraction,
            distance_factor: scale.distance_factor,
            strictness: rule.get_strictness(),
            needs_final_hits: rule.needs_final_hits(),
            is_outlier: false,
            is_deferred,
            requested_group_count: 0,
            recent_slots: [Slot::NONE; RECENT_SLOT_COUNT],
        };
        let is_finished = search.run_rounds(outliers, rule);
        let was_deferred = search.is_deferred;
        search.rerank_postponed_rows();
        if is_finished && was_deferred && !search.is_deferred {
            search.scratch.hit_ranks.clear();
            search.requested_group_count = 0;
            search.run_rounds(None, rule);
        }
        for slot in exact_matches.find_slots(hash) {
            if query
                .allowed_slots
                .is_none_or(|slots| slots.contains(Slot(slot)))
            {
                reranker.rerank(&[Slot(slot)]);
            }
        }
    });
}

/// Converts the scores of rows and of lists to the distances that the features compare.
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
            Self::L2 => (bound, 0.0),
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

/// Lets the executor suspend the search, and returns whether its result will be discarded.
fn is_cancelled() -> bool {
    has_read_ended() || yield_thread().is_err()
}

fn compute_error_margin(strictness: f32) -> f32 {
    ERROR_MARGIN + 0.4 * strictness.log2()
}

/// Returns `strictness` for a search that has scanned `list_count` lists.
fn adapt_strictness(strictness: f32, list_count: usize) -> f32 {
    let work = (list_count as f32 / FIRST_ROUND_LENGTH as f32).max(1.0);
    strictness + work.powf(STRICTNESS_EXPONENT) - 1.0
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
    /// See [`StoppingRule::get_strictness`].
    strictness: f32,
    /// See [`StoppingRule::needs_final_hits`].
    needs_final_hits: bool,
    /// See [`Progress::is_outlier`].
    is_outlier: bool,
    /// Whether the rounds use the estimated hits instead of the reranker's.
    is_deferred: bool,
    requested_group_count: usize,
    /// A direct-mapped cache of the slots that were submitted.
    recent_slots: [Slot; RECENT_SLOT_COUNT],
}

impl Search<'_> {
    /// Scans lists until the stopping rule or the reranker ends the search. Returns `false` if the reranker did.
    fn run_rounds(&mut self, outliers: Option<&Outliers>, rule: &mut dyn StoppingRule) -> bool {
        let (tree, query, layer) = (self.tree, self.query, &self.tree.layers[0]);
        let is_scaled = self.start_descent();
        if !self.take_lists(FIRST_ROUND_LENGTH) {
            return false;
        }
        if let Some(filter) = query.allowed_slots {
            let lists = self.scratch.descent.lists.get_items();
            self.hit_rank = query.k as f32
                / estimate_local_fraction(layer, lists, |slots, _| filter.retain_slots(slots));
            if !self.reranker.accept_rank(self.hit_rank) {
                return false;
            }
        }
        let distances = self.create_routing_distances(is_scaled);
        if let Some(outliers) = outliers {
            self.search_outliers(outliers);
        }
        if self.is_deferred {
            self.start_estimates();
        }
        if tree.metric == Metric::Dot {
            self.scan_bands((FIRST_ROUND_LENGTH as f32 * self.strictness) as usize);
        }
        let (mut is_first_scan, mut missing_list_count) = (true, None);
        loop {
            while !self.scan_lists(std::mem::take(&mut is_first_scan)) {
                self.hit_rank *= RETRY_GROWTH;
                if is_cancelled() || !self.reranker.accept_rank(self.hit_rank) {
                    return false;
                }
            }
            let Scratch {
                hit_ranks,
                descent,
                row_scanner,
                estimates,
                ..
            } = self.scratch;
            hit_ranks.finish_round(
                &descent.lists,
                row_scanner.get_summaries(),
                |slot| match self.is_deferred {
                    true => estimates.is_hit(slot),
                    false => self.reranker.is_hit(slot),
                },
            );
            let scanned_count = hit_ranks.get_list_count();
            let missing_count = self.count_missing_lists(missing_list_count);
            missing_list_count = Some(missing_count);
            let length = match missing_count > 0.0 || self.has_unresolved_list() {
                true => Some((scanned_count / 2).max(missing_count as usize)),
                false => self.plan_round(rule, self.adapt_to_last_hit(distances)),
            };
            if is_cancelled() {
                return false;
            }
            if !length.is_some_and(|length| self.take_lists(length)) {
                return true;
            }
        }
    }

    /// Returns whether the last round scanned a list of rows whose heads are nearly the query's. Such lists are
    /// ranked by chance, which no feature shows, so a search cannot end until a round has none.
    fn has_unresolved_list(&self) -> bool {
        let (layer, scratch) = (&self.tree.layers[0], &*self.scratch);
        let is_resolved = |distance| scratch.estimates.remainder.is_resolved(distance);
        let get_distance =
            |&list: &u32| layer.get_centroid(list).compute_squared_l2(&scratch.vector);
        // The bound on a head's score spares ordinary searches the centroids.
        self.tree.subspace.is_some()
            && !is_resolved(self.get_head_bound() / MAX_HIT_TO_CENTROID_RATIO)
            && !scratch
                .descent
                .lists
                .get_items()
                .iter()
                .map(get_distance)
                .all(is_resolved)
    }

    /// Gives the estimates the hits that the reranker has before the first scan.
    fn start_estimates(&mut self) {
        let mut distances = std::mem::take(&mut self.scratch.hit_distances);
        distances.clear();
        self.reranker.list_distances(&mut distances);
        let scores = SmallVec::<[f32; 16]>::from_iter(
            distances
                .iter()
                .map(|&distance| self.convert_distance(distance)),
        );
        let bound = self.get_score_bound();
        self.scratch
            .estimates
            .set_initial_hits(scores.into_iter(), bound);
        self.scratch.hit_distances = distances;
        self.is_deferred = !self.is_outlier;
    }

    /// Finds the best rows by their estimates, among those that the reranker would accept.
    fn update_estimated_hits(&mut self) {
        let (tree, query, reranker) = (self.tree, self.query, &*self.reranker);
        let Scratch {
            estimates, slots, ..
        } = self.scratch;
        let batch_length = (self.hit_rank as u32 as usize).max(query.k);
        estimates.update_hits(
            [query.k, batch_length],
            |item| tree.copy_sets.get_owner(item),
            slots,
            |slots| {
                query
                    .allowed_slots
                    .inspect(|filter| filter.retain_slots(slots));
                slots.retain(|&slot| reranker.is_allowed(slot) && !reranker.is_hit(slot));
            },
        );
        self.is_deferred &= estimates.get_bound().is_finite();
    }

    /// Returns how many of the [`MIN_ALLOWED_LIST_COUNT`] lists the search lacks after this round.
    /// `previous_count` is the result for the previous one.
    fn count_missing_lists(&self, previous_count: Option<f32>) -> f32 {
        let (query, lists) = (self.query, self.scratch.descent.lists.get_items());
        let estimate_relative_fraction = || {
            let retain_slots = |slots: &mut Vec<Slot>, copy_sets: Vec<u32>| {
                let get_owner = |item| self.tree.copy_sets.get_owner(item).map(Slot);
                slots.extend(copy_sets.into_iter().filter_map(get_owner));
                match query.allowed_slots {
                    Some(filter) => filter.retain_slots(slots),
                    None => slots.retain(|&slot| self.reranker.is_allowed(slot)),
                }
            };
            estimate_local_fraction(&self.tree.layers[0], lists, retain_slots)
                / query.match_fraction
        };
        // Without `allowed_slots`, `hit_rank` grows only if the rejected rows are nearer than the hits.
        let can_be_excluded = || {
            self.hit_rank * query.match_fraction >= EXCLUDED_REGION_RATIO * query.k as f32
                || query.allowed_slots.is_none()
                    && (query.match_fraction < 1.0 || self.has_many_rejected_rows(lists))
        };
        match previous_count {
            None if can_be_excluded()
                && estimate_relative_fraction() * EXCLUDED_REGION_RATIO < 1.0 =>
            {
                MIN_ALLOWED_LIST_COUNT
            }
            Some(count) if count > 0.0 => count - lists.len() as f32 * estimate_relative_fraction(),
            _ => 0.0,
        }
    }

    /// Returns whether the reranker rejects half of a few rows of `lists`, as it does after a large delete.
    fn has_many_rejected_rows(&self, lists: &[u32]) -> bool {
        const SAMPLE_LENGTH: usize = 4;
        let (layer, mut slots) = (&self.tree.layers[0], Vec::new());
        let get_first_entry = |&list: &u32| Some(layer.get_summary(list).iter_entries().next()?.0);
        let entries = lists.iter().take(SAMPLE_LENGTH).filter_map(get_first_entry);
        read_slots(
            layer,
            &SmallVec::<[u32; SAMPLE_LENGTH]>::from_iter(entries),
            &mut slots,
        );
        slots.retain(|&slot| !self.reranker.is_allowed(slot));
        2 * slots.len() >= SAMPLE_LENGTH
    }

    /// Chooses about `length` lists for the next round, and returns whether any were left.
    fn take_lists(&mut self, length: usize) -> bool {
        while self.widen_descent(self.scratch.hit_ranks.get_list_count() + length) {}
        self.scratch.descent.take_row_lists(self.tree, length);
        !self.scratch.descent.lists.get_items().is_empty()
    }

    /// Searches `outliers` if the query is one. The first lists must have been taken.
    fn search_outliers(&mut self, outliers: &Outliers) {
        let best_list = self.scratch.descent.lists.get_items()[0];
        self.is_outlier = outliers.is_outlier(self.tree, &self.scratch.vector, best_list);
        if let Some(index) = outliers.get_index().filter(|_| self.is_outlier) {
            let work = self.strictness * (index.get_row_count() as f32 / OUTLIERS_PER_ROUND).sqrt();
            index.search(self.query, &mut FixedWork(work), self.reranker);
            self.scratch.hit_ranks.has_outliers = true;
        }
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
            band_descent
                .scanner
                .set_query(tree, routing_vector, Scoring::SquaredDistance);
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
        if let Some(subspace) = &tree.subspace {
            let pairs = routing_vector.iter_mut().zip(&subspace.zero_head);
            pairs.for_each(|(value, zero)| *value -= (scale - 1.0) * zero);
        }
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

    /// Returns how many more lists `rule` requires, if any.
    fn plan_round(
        &mut self,
        rule: &mut dyn StoppingRule,
        distances: RoutingDistances,
    ) -> Option<usize> {
        let bound = match self.is_deferred {
            true => self.scratch.estimates.get_bound(),
            false => self.get_score_bound(),
        };
        let Scratch {
            vector,
            hit_ranks,
            hit_distances,
            descent,
            estimates,
            ..
        } = self.scratch;
        hit_distances.clear();
        self.reranker.list_distances(hit_distances);
        let features = bound.is_finite().then(|| {
            let (hit_distance, list_offset) = distances.convert_bound(bound);
            // The change of `hit_distance` for each unit of score.
            let slope = match distances {
                RoutingDistances::Cosine => f64::from(COSINE_ROUTING_SCALE),
                _ => 1.0,
            };
            let unit = f64::from(hit_distance) / slope;
            let (gaps, hit_count) = if self.is_deferred {
                let scores =
                    SmallVec::<[f64; 16]>::from_iter(estimates.iter_hit_scores().map(f64::from));
                (HitGaps::new(&scores, bound.into(), unit), scores.len())
            } else {
                let score_factor = self.distance_factor
                    * if self.tree.metric == Metric::Cosine {
                        2.0
                    } else {
                        1.0
                    };
                let exact_bound = self.reranker.get_precise_distance_bound();
                (
                    HitGaps::new(hit_distances, exact_bound, unit / score_factor),
                    hit_distances.len(),
                )
            };
            let distance_unit = match self.tree.metric {
                Metric::Cosine => 1.0,
                Metric::L2 => compute_dot(vector, vector) + hit_distance,
                // `hit_distance` is half the product of the norms, so this is its product with the cosine
                // of the last hit. Without it, no feature shows a query that is nearly orthogonal to its hits.
                Metric::Dot => {
                    hit_distance * (-0.5 * bound / hit_distance).clamp(MIN_HIT_COSINE, 1.0)
                }
            };
            hit_ranks.compute_features(
                hit_count,
                &gaps,
                [hit_distance, list_offset, distance_unit],
                &descent.frontiers[0],
            )
        });
        let scale = (self.tree.layers[0].get_list_count() as f32).sqrt().sqrt();
        let [min_count, max_count] = REFERENCE_LIST_FACTORS.map(|factor| factor * scale);
        let required_count = hit_ranks.count_required_lists() as f32;
        let reference_count =
            required_count + (REFERENCE_LIST_RATIO * required_count).clamp(min_count, max_count);
        let list_count = hit_ranks.get_list_count() as f32;
        let growth = rule.plan_round(&Progress {
            features,
            hit_distances,
            is_outlier: self.is_outlier,
            work: list_count / FIRST_ROUND_LENGTH as f32,
            reference_work: reference_count / FIRST_ROUND_LENGTH as f32,
        })?;
        Some(((list_count * (growth - 1.0)) as usize).max(MIN_ROUND_LENGTH))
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
            relative_variance: lists
                .find(|&&list| layer.get_band(list) == band)
                .map_or(relative_variance, |&list| {
                    self.estimate_relative_variance(list)
                }),
        }
    }

    /// Returns the mean squared residual of the first entries of `list`, over their squared norm.
    fn estimate_relative_variance(&self, list: u32) -> f32 {
        let layer = &self.tree.layers[0];
        let row_norm = layer.get_band(list).get_norm();
        let (sum, count) = layer
            .get_summary(list)
            .iter_entries()
            .take(LANE_COUNT)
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
        let (layer, bound) = (&self.tree.layers[0], self.get_head_bound());
        let is_split = layer.format.get_refinement_word_count() > 0;
        let Scratch {
            descent,
            row_scanner,
            rows,
            hit_ranks,
            ..
        } = self.scratch;
        let list_count = hit_ranks.get_list_count() + descent.lists.get_items().len();
        let strictness = adapt_strictness(self.strictness, list_count);
        let (candidate_ratio, margin_reduction) = match self.is_deferred {
            true => (DEFERRED_CANDIDATE_RATIO, DEFERRED_MARGIN_REDUCTION),
            false => (1.0, 0.0),
        };
        let entry_count = (descent.lists.get_items().len() * layer.max_length) as f32;
        let candidate_count = (BASE_CANDIDATE_COUNT + CANDIDATES_PER_HIT * self.hit_rank)
            * strictness.sqrt()
            * candidate_ratio;
        let margin = compute_error_margin(strictness);
        // The first scan of split codes only ranks them, so its narrower margin meets no limit.
        let is_coarse = is_split && is_first_scan;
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
                    margin_reduction
                },
        };
        rows.reset(if is_coarse { f32::INFINITY } else { bound });
        row_scanner.run(self.tree, &scan, rows);
        record_entries(row_scanner.count_entries());
        let (limit, sample_entry) = (rows.get_limit(), rows.get_items().last().copied());
        let has_enough_candidates = |search: &mut Self| {
            let bound = search.get_head_bound();
            let needs_more_candidates = limit < bound
                && limit
                    + sample_entry.map_or(0.0, |entry| {
                        search.compute_retry_margin(Entry(entry), bound)
                    })
                    < bound;
            !needs_more_candidates || candidate_count > entry_count
        };
        if !is_split {
            self.rerank_rows();
            return has_enough_candidates(self);
        }
        self.collect_estimates(margin);
        let is_postponed = if self.tree.subspace.is_some() {
            self.update_estimated_hits();
            self.is_deferred
        } else {
            // The unlikely rows wait for the last round, whose bound excludes many of them.
            self.rerank_estimates(0.0);
            true
        };
        if is_postponed && !self.needs_final_hits {
            let has_enough = has_enough_candidates(self);
            if has_enough || self.is_deferred {
                return has_enough;
            }
        }
        self.rerank_postponed_rows();
        has_enough_candidates(self)
    }

    /// Adds the collected rows, whose scores are lowered by `margin` standard errors, to the estimates.
    fn collect_estimates(&mut self, margin: f32) {
        let layer = &self.tree.layers[0];
        let Scratch {
            rows,
            row_scanner,
            estimates,
            hit_ranks,
            ..
        } = self.scratch;
        let entries = rows.get_items().iter().map(|&entry| Entry(entry));
        hit_ranks.add_entries(self.tree, rows.get_items());
        let scores = rows.get_scores().iter().zip(&row_scanner.standard_errors);
        let remainder = estimates.remainder;
        estimates.add_estimates(
            entries
                .zip(scores)
                .map(|(entry, (score, &standard_error))| {
                    let score = score + margin * standard_error;
                    let [remainder_distance, remainder_error] =
                        remainder.estimate_distance(score, self.tree.get_remainder_norm(entry));
                    Estimate {
                        item: layer.get_item(entry),
                        entry,
                        score,
                        standard_error,
                        remainder_distance,
                        remainder_error,
                    }
                }),
        );
    }

    fn rerank_postponed_rows(&mut self) {
        if self.scratch.estimates.is_empty() {
            return;
        }
        let offset = match self.tree.subspace {
            Some(_) => SUBSPACE_MARGIN_INCREASE,
            None => -ESTIMATE_MARGIN_REDUCTION,
        };
        let strictness = adapt_strictness(self.strictness, self.scratch.hit_ranks.get_list_count());
        self.rerank_estimates(compute_error_margin(strictness) + offset);
    }

    /// Submits the rows whose estimates are within `margin` standard errors of entering the result.
    fn rerank_estimates(&mut self, margin: f32) {
        let mut submitted_count = 0;
        loop {
            let bound = self.get_score_bound();
            let ratio = match (self.tree.subspace.is_some(), bound.is_finite()) {
                (true, _) => DEFERRED_BATCH_RATIO,
                (false, true) => LATER_BATCH_RATIO,
                (false, false) => FIRST_BATCH_RATIO,
            };
            // Batches grow if the filter rejects many rows, or many lie within the error.
            let length = ((ratio * self.hit_rank).ceil() as u32 as usize).max(submitted_count / 2);
            let Scratch {
                estimates, slots, ..
            } = self.scratch;
            slots.clear();
            slots.extend(estimates.take_batch(bound, margin, length).map(Slot));
            if slots.is_empty() {
                return;
            }
            submitted_count += slots.len();
            let copy_sets = extract_copy_sets(slots);
            self.rerank_slots(copy_sets);
            let bound = self.get_score_bound();
            self.scratch.estimates.record_exact_bound(bound);
            self.is_deferred &= !self.scratch.estimates.has_excess();
        }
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

    /// Returns that score for the part of a row that the tree holds.
    fn get_head_bound(&self) -> f32 {
        // Among typical rows, the margin of the scanned codes covers the remainders too.
        let margin = || {
            compute_error_margin(self.strictness)
                - if self.is_deferred { ERROR_MARGIN } else { 0.0 }
        };
        match self.tree.subspace {
            Some(_) => self
                .scratch
                .estimates
                .get_head_bound(self.get_score_bound(), margin()),
            None => self.get_score_bound(),
        }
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
            let norm = layer
                .get_summary(list)
                .iter_entries()
                .take(COMPACTNESS_SAMPLE_LENGTH)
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
            self.rerank_slots(copy_sets);
        }
    }

    /// Submits the scratch's slots and the members of `copy_sets`, if they pass the filter.
    fn rerank_slots(&mut self, copy_sets: Vec<u32>) {
        let (query, slots) = (self.query, &mut self.scratch.slots);
        // A row has two entries, and both are often candidates.
        let mut length = 0;
        for index in 0..slots.len() {
            let slot = slots[index];
            slots[length] = slot;
            let recent_slot = &mut self.recent_slots[slot.to_index() % RECENT_SLOT_COUNT];
            length += usize::from(std::mem::replace(recent_slot, slot) != slot);
        }
        slots.truncate(length);
        query
            .allowed_slots
            .inspect(|filter| filter.retain_slots(slots));
        for slots in slots.chunks(MAX_ROWS_PER_YIELD) {
            if is_cancelled() {
                return;
            }
            self.reranker.rerank(slots);
        }
        for item in copy_sets {
            self.tree
                .copy_sets
                .rerank_members(item, query.allowed_slots, self.reranker);
        }
    }
}
