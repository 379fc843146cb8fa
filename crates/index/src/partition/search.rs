//! One search: choose lists, scan them, and submit the best estimates for exact scoring.

use std::cell::RefCell;
use std::ops::Range;

use tidegate_core::Metric;
use tidegate_kernels::{Candidates, LANE_COUNT, compute_dot};

use super::exact_matches::VectorHash;
use super::filtering::{estimate_local_fraction, read_slots};
use super::layer::Location;
use super::scanner::{LIST_BAND_WEIGHT, Scan, Scoring};
use super::tree::{Beam, Descent, Tree};
use crate::slot_filter::{SlotFilter, TestedBatch};
use crate::slot_set::SlotSet;
use crate::stopping::StoppingRule;
use crate::vector_index::{IndexQuery, Reranker};

/// The lists that are ranked at first grow with this power of the rank of the last hit.
const RANK_EXPONENT: f32 = 0.35;

/// Lists to rank besides the beam, so that a hard query at a low effort needs no second descent.
const SPARE_LIST_COUNT: usize = 16;

/// The groups typically scanned for each list.
const GROUPS_PER_LIST: f32 = 0.4;
const MIN_GROUP_COUNT: f32 = 8.0;

/// Under `cosine`, lists are ranked for a query that is longer by this factor. That favors compact
/// lists, whose centroids are long, over diffuse ones, whose centroids are near every query.
const COSINE_ROUTING_SCALE: f32 = 1.4;

/// That factor also lowers the ratio of a hit's distance to a list's. This one does the same under
/// `l2`, so that one effort costs about the same under both metrics.
const L2_HIT_DISTANCE_SCALE: f32 = 0.87;

/// A row is scored exactly if its estimate is within this many standard errors of the result.
const ERROR_MARGIN: f32 = 1.6;

/// With the full margin, the large errors of split codes would make one query in seven retry.
const COARSE_MARGIN_REDUCTION: f32 = 1.2;

/// The candidates kept for exact scoring, besides those for each hit.
const BASE_CANDIDATE_COUNT: f32 = 60.0;
const CANDIDATES_PER_HIT: f32 = 8.0;

/// Candidates in one call to the reranker. Their cache misses overlap.
const RERANK_BATCH_LENGTH: usize = 32;

/// A result this many standard errors worse than the best dropped candidate means that too few were
/// kept: either the reranker rejected them, or very many rows lie at nearly the same distance.
const RETRY_ERROR: f32 = 0.5;

/// The factor by which the ranked lists or the candidates grow when there were too few.
const RETRY_GROWTH: f32 = 4.0;

#[derive(Default)]
struct Scratch {
    vector: Vec<f32>,
    descent: Descent,
    rows: Candidates,
    batch: TestedBatch,
    /// The lists of earlier descents of this search.
    scanned_lists: SlotSet,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

pub(super) fn search_tree(tree: &Tree, query: &IndexQuery<'_>, reranker: &mut dyn Reranker) {
    let _epoch = tree.epochs.pin();
    SCRATCH.with_borrow_mut(|scratch| {
        scratch.vector.resize(tree.get_dimension(), 0.0);
        tree.rotation.rotate(query.vector, &mut scratch.vector);
        let (exact_matches, hash) = (tree.exact_matches.load(), VectorHash::new(&scratch.vector));
        exact_matches.prefetch_bucket(hash);
        let mut search = Search {
            tree,
            query,
            reranker,
            scratch,
            hit_rank: query.k as f32 / query.match_fraction,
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
}

impl Search<'_> {
    /// Scans lists until the stopping rule or the reranker ends the search.
    fn run_rounds(&mut self) {
        let (query, layer) = (self.query, &self.tree.layers[0]);
        let total_list_count = layer.get_list_count() as f32;
        let rule = StoppingRule::new(query.effort, total_list_count as usize);
        let mut beam_width = (rule.get_typical_list_count()
            * (self.hit_rank / 10.0).max(1.0).powf(RANK_EXPONENT))
        .min(total_list_count);
        self.choose_lists(beam_width);
        if let Some(filter) = query.allowed_slots {
            let lists = self.scratch.descent.lists.get_items();
            self.hit_rank = query.k as f32 / estimate_local_fraction(layer, lists, filter);
            if !self.reranker.accept_rank(self.hit_rank) {
                return;
            }
        }
        let distances = self.create_routing_distances();
        self.scratch.scanned_lists.clear();
        let ranked_count = self.scratch.descent.lists.get_items().len();
        let mut round = 0..rule.get_first_round_length().min(ranked_count);
        let mut scanned_count = 0;
        loop {
            let mut is_first_scan = scanned_count == 0;
            while !self.scan_lists(round.clone(), std::mem::take(&mut is_first_scan)) {
                self.hit_rank *= RETRY_GROWTH;
                if !self.reranker.accept_rank(self.hit_rank) {
                    return;
                }
            }
            scanned_count += round.len();
            let mut start = round.end;
            while start == self.scratch.descent.lists.get_items().len() {
                if beam_width >= total_list_count {
                    return;
                }
                beam_width *= RETRY_GROWTH;
                self.choose_unscanned_lists(beam_width);
                start = 0;
            }
            let scores = &self.scratch.descent.lists.get_scores()[start..];
            let (hit_distance, list_offset) = distances.convert_bound(self.get_score_bound());
            let list_distances = scores.iter().map(|score| score + list_offset);
            match rule.compute_round_length(scanned_count, hit_distance, list_distances) {
                0 => return,
                length => round = start..start + length,
            }
        }
    }

    /// Returns the conversion of scores for the stopping rule. The lists must have been chosen.
    fn create_routing_distances(&self) -> RoutingDistances {
        let layer = &self.tree.layers[0];
        let lists = self.scratch.descent.lists.get_items();
        match (self.tree.metric, lists.first()) {
            (Metric::Cosine, _) => RoutingDistances::Cosine,
            (Metric::L2, _) | (_, None) => RoutingDistances::L2,
            (Metric::Dot, Some(&list)) => {
                let query_norm = compute_dot(self.query.vector, self.query.vector).sqrt();
                let row_norm = layer.get_band(list).get_norm();
                let (sum, count) = (0..layer.get_length(list).min(LANE_COUNT))
                    .map(|position| {
                        layer.get_residual_norm(Location::new(list, position)) / row_norm
                    })
                    .filter(|norm| norm.is_finite() && *norm >= 0.0)
                    .fold((0.0, 0), |(sum, count), norm| {
                        (sum + norm * norm, count + 1)
                    });
                RoutingDistances::Dot {
                    norm_product: query_norm * row_norm,
                    relative_variance: sum / count.max(1) as f32,
                }
            }
        }
    }

    /// Scans the chosen lists at `ranks` and reranks their best rows. Returns whether it kept enough
    /// candidates.
    fn scan_lists(&mut self, ranks: Range<usize>, is_first_scan: bool) -> bool {
        let (query, layer) = (self.query, &self.tree.layers[0]);
        let entry_count = (ranks.len() * layer.capacity) as f32;
        let (bound, scoring) = (self.get_score_bound(), self.get_scoring());
        let Scratch {
            vector,
            descent,
            rows,
            ..
        } = self.scratch;
        let candidate_count = (BASE_CANDIDATE_COUNT + CANDIDATES_PER_HIT * self.hit_rank)
            * query.effort.max(1.0).sqrt();
        // More effort trusts the estimates less, so that recall tends to 1.
        let margin = ERROR_MARGIN + 0.4 * query.effort.log2().max(0.0);
        // The first scan of split codes only ranks them, so its narrower margin meets no limit.
        let is_coarse = layer.format.get_refinement_word_count() > 0 && is_first_scan;
        let scan = Scan {
            level: 0,
            lists: &descent.lists.get_items()[ranks],
            typical_list_count: f32::INFINITY,
            candidate_count: candidate_count.min(entry_count + 1.0) as usize,
            limit: if is_coarse { f32::INFINITY } else { bound },
            margin,
            split_margin: margin
                - if is_coarse {
                    COARSE_MARGIN_REDUCTION
                } else {
                    0.0
                },
        };
        descent.scanner.set_query(vector, 1.0, scoring);
        descent.scanner.run(self.tree, &scan, rows);
        rows.get_items_mut()
            .iter_mut()
            .for_each(|item| *item = scan.locate(*item).0);
        let limit = rows.get_limit();
        let sample_location = match query.allowed_slots {
            Some(filter) => self.test_and_rerank_rows(filter),
            None => self.rerank_rows(),
        };

        let bound = self.get_score_bound();
        let are_too_few =
            limit < bound && limit + self.compute_retry_margin(sample_location) < bound;
        !are_too_few || candidate_count > entry_count
    }

    /// Replaces the chosen lists, which have all been scanned, with the others of a wider beam.
    fn choose_unscanned_lists(&mut self, list_count: f32) {
        let Scratch {
            descent,
            scanned_lists,
            ..
        } = self.scratch;
        scanned_lists.insert_all(descent.lists.get_items());
        self.choose_lists(list_count);
        let Scratch {
            descent,
            scanned_lists,
            ..
        } = self.scratch;
        (descent.lists).retain_from(0, |list| !scanned_lists.contains(list));
    }

    /// Ranks the lists for a scan of typically `list_count`.
    fn choose_lists(&mut self, list_count: f32) {
        let group_count = list_count * GROUPS_PER_LIST + MIN_GROUP_COUNT;
        let mut beams = [
            list_count,
            group_count,
            group_count / 4.0 + 12.0,
            group_count / 16.0 + 12.0,
        ]
        .map(Beam::new);
        beams[0].entry_count += SPARE_LIST_COUNT;
        let scale = if self.tree.metric == Metric::Cosine {
            COSINE_ROUTING_SCALE
        } else {
            1.0
        };
        let scoring = self.get_scoring();
        let Scratch {
            vector, descent, ..
        } = self.scratch;
        descent.scanner.set_query(vector, scale, scoring);
        self.tree.find_lists(0, None, &beams, descent);
    }

    fn get_scoring(&self) -> Scoring {
        match self.tree.metric {
            Metric::Cosine | Metric::L2 => Scoring::SquaredDistance,
            Metric::Dot => Scoring::NegatedDot,
        }
    }

    /// Returns the score that a row must beat to enter the result.
    fn get_score_bound(&self) -> f32 {
        let distance = self.reranker.get_distance_bound();
        // Unit vectors at a squared distance `s` have a negated cosine of `s / 2 - 1`.
        if self.tree.metric == Metric::Cosine {
            2.0 + 2.0 * distance
        } else {
            distance
        }
    }

    /// Returns [`RETRY_ERROR`] standard errors of the score at `location`, plus its rounding error.
    fn compute_retry_margin(&mut self, location: Option<u32>) -> f32 {
        let (layer, scanner) = (&self.tree.layers[0], &mut self.scratch.descent.scanner);
        let Some(location) = location else {
            return 0.0;
        };
        let location = Location(location);
        let score = scanner.score_centroid(layer.get_list(location.get_list()).centroid);
        let norm_product =
            scanner.residual.get_squared_norm().sqrt() * layer.get_residual_norm(location).max(0.0);
        let standard_error = 2.0 * norm_product * layer.format.get_standard_error();
        let rounding_error = 1e-3 * score.abs()
            + if self.tree.metric == Metric::Cosine {
                1e-5
            } else {
                0.0
            };
        RETRY_ERROR * standard_error + rounding_error
    }

    /// Submits the collected rows that pass `filter`, best first, while they could enter the result.
    /// Returns the location of any collected row.
    fn test_and_rerank_rows(&mut self, filter: &dyn SlotFilter) -> Option<u32> {
        let layer = &self.tree.layers[0];
        let location = self.scratch.rows.get_items().last().copied();
        let batch_length =
            self.hit_rank * (RERANK_BATCH_LENGTH as f32 / self.query.k as f32).max(1.0);
        let get_slots =
            |locations: &[u32], slots: &mut Vec<u32>| read_slots(layer, locations, slots);
        while !self.scratch.rows.get_items().is_empty() {
            let Scratch { rows, batch, .. } = self.scratch;
            batch.take_best(rows, batch_length as usize, filter, get_slots);
            self.reranker.rerank(&batch.slots);
            let bound = self.get_score_bound();
            self.scratch.rows.lower_limit(bound);
        }
        location
    }

    /// Submits the collected rows, best first, while they could enter the result. Returns the
    /// location of one of the worst.
    fn rerank_rows(&mut self) -> Option<u32> {
        let layer = &self.tree.layers[0];
        self.scratch.rows.sort_roughly();
        let (scores, locations) = (
            self.scratch.rows.get_scores(),
            self.scratch.rows.get_items(),
        );
        let mut upcoming = locations.iter().map(|&location| Location(location));
        upcoming
            .by_ref()
            .take(RERANK_BATCH_LENGTH)
            .for_each(|location| layer.prefetch_item(location));
        for (scores, locations) in scores
            .chunks(RERANK_BATCH_LENGTH)
            .zip(locations.chunks(RERANK_BATCH_LENGTH))
        {
            let bound = self.get_score_bound();
            let (mut slots, mut length) = ([0; RERANK_BATCH_LENGTH], 0);
            for (_, &location) in scores.iter().zip(locations).filter(|pair| *pair.0 < bound) {
                upcoming
                    .next()
                    .inspect(|&location| layer.prefetch_item(location));
                slots[length] = layer.get_item(Location(location));
                length += 1;
            }
            if length == 0 {
                break;
            }
            self.reranker.rerank(&slots[..length]);
        }
        locations.last().copied()
    }
}
