//! One search: choose lists, scan them, and submit the best estimates for exact scoring.

use std::cell::RefCell;

use tidegate_core::Metric;
use tidegate_kernels::Candidates;

use super::contrast::Contrast;
use super::exact_matches::VectorHash;
use super::filtering::{estimate_local_fraction, read_slots};
use super::layer::Location;
use super::scanner::{Scan, Scoring};
use super::tree::{Beam, Descent, Tree};
use crate::slot_filter::{SlotFilter, TestedBatch};
use crate::vector_index::{IndexQuery, Reranker};

/// The lists typically scanned for 10 hits at effort 1, per fourth root of the number of lists.
const LIST_COUNT_FACTOR: f32 = 4.0;

/// The number of lists grows with this power of the rank of the last hit.
const RANK_EXPONENT: f32 = 0.35;

/// Where matching rows are rarer near the query than elsewhere, the hits lie in lists whose centroids
/// rank badly, so the number of lists also grows with this power of that ratio.
const SCARCITY_EXPONENT: f32 = 0.15;

/// Even the least effort typically scans this many lists.
const MIN_LIST_COUNT: f32 = 8.0;

/// Lists to choose besides the beam, so that a hard query at a low effort needs no retry.
const SPARE_LIST_COUNT: usize = 16;

/// The groups typically scanned for each list.
const GROUPS_PER_LIST: f32 = 0.4;
const MIN_GROUP_COUNT: f32 = 8.0;

/// Under `cosine`, lists are ranked for a query that is longer by this factor. That favors compact
/// lists, whose centroids are long, over diffuse ones, whose centroids are near every query.
const COSINE_ROUTING_SCALE: f32 = 1.4;

/// A row is scored exactly if its estimate is within this many standard errors of the result.
const ERROR_MARGIN: f32 = 1.6;

/// With the full margin, the large errors of split codes would make one query in seven retry.
const COARSE_MARGIN_REDUCTION: f32 = 1.2;

/// The candidates kept for exact scoring, besides those for each hit.
const BASE_CANDIDATE_COUNT: f32 = 60.0;
const CANDIDATES_PER_HIT: f32 = 8.0;

/// Candidates in one call to the reranker. Their cache misses overlap.
const RERANK_BATCH_LENGTH: usize = 32;

/// A yield this high after all chosen lists means that the matching rows lie elsewhere.
const RETRY_YIELD: f32 = 0.5;

/// A result this many standard errors worse than the best dropped candidate means that too few were
/// kept: either the reranker rejected them, or very many rows lie at nearly the same distance.
const RETRY_ERROR: f32 = 0.5;

/// A retry needs the rows at the end of its candidates, not their majority, so the number of lists
/// also grows with this power of the retry's factor.
const RETRY_EXPONENT: f32 = 0.3;

/// The factor by which a retry raises the expected rank of the last hit.
const RETRY_GROWTH: f32 = 16.0;

/// The same for an unfiltered search that has only run out of lists, as it may at a low effort.
const SHORT_RETRY_GROWTH: f32 = 4.0;

/// The lists are chosen again if a filter calls for this many times as many as expected.
const MAX_LIST_COUNT_GROWTH: f32 = 1.7;

#[derive(Default)]
struct Scratch {
    vector: Vec<f32>,
    descent: Descent,
    rows: Candidates,
    batch: TestedBatch,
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
            match_fraction: query.match_fraction,
        };
        let mut hit_count = query.k as f32;
        while let Some(growth) = search.run_pass(hit_count) {
            hit_count *= growth;
        }
        for slot in exact_matches.find_slots(hash) {
            if query.allowed_slots.is_none_or(|slots| slots.contains(slot)) {
                reranker.rerank(&[slot]);
            }
        }
    });
}

struct Search<'a> {
    tree: &'a Tree,
    query: &'a IndexQuery<'a>,
    reranker: &'a mut dyn Reranker,
    scratch: &'a mut Scratch,
    /// The share of rows that pass the filter, near the query if that is known.
    match_fraction: f32,
}

impl Search<'_> {
    /// Searches as if for `hit_count` hits. Unless the result can be trusted, it returns the factor by
    /// which to raise that.
    fn run_pass(&mut self, hit_count: f32) -> Option<f32> {
        let (query, layer) = (self.query, &self.tree.layers[0]);
        let total_list_count = layer.get_list_count() as f32;
        let entry_count = total_list_count * layer.capacity as f32;
        // The last hit is expected at this rank among all rows.
        let mut rank = (hit_count / self.match_fraction).min(entry_count);
        let mut list_count = self.compute_list_count(hit_count, rank);
        if hit_count > query.k as f32 && !self.reranker.accept_rank(rank) {
            return None;
        }
        let mut beam = self.choose_lists(list_count);
        if let Some(filter) = query.allowed_slots.filter(|_| hit_count == query.k as f32) {
            let lists = self.scratch.descent.lists.get_items();
            self.match_fraction = estimate_local_fraction(layer, lists, filter);
            rank = (hit_count / self.match_fraction).min(entry_count);
            if !self.reranker.accept_rank(rank) {
                return None;
            }
            list_count = self.compute_list_count(hit_count, rank);
            if list_count > MAX_LIST_COUNT_GROWTH * beam.typical_list_count {
                beam = self.choose_lists(list_count);
            }
        }

        let (bound, scoring) = (self.get_score_bound(), self.get_scoring());
        let Scratch {
            vector,
            descent,
            rows,
            ..
        } = self.scratch;
        let candidate_count =
            (BASE_CANDIDATE_COUNT + CANDIDATES_PER_HIT * rank) * query.effort.max(1.0).sqrt();
        // More effort trusts the estimates less, so that recall tends to 1.
        let margin = ERROR_MARGIN + 0.4 * query.effort.log2().max(0.0);
        // The first pass over split codes only ranks them, so its narrower margin meets no limit.
        let is_coarse = layer.format.get_refinement_word_count() > 0 && hit_count == query.k as f32;
        let scan = Scan {
            level: 0,
            lists: descent.lists.get_items(),
            typical_list_count: list_count,
            contrast: (scoring == Scoring::SquaredDistance).then(|| {
                Contrast::new(
                    descent.lists.get_scores(),
                    rank,
                    MIN_LIST_COUNT / list_count,
                )
            }),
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
        let last_yield = descent.scanner.run(self.tree, &scan, rows);
        let has_unchosen_lists = (beam.entry_count as f32) < total_list_count;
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
        let lie_elsewhere =
            has_unchosen_lists && (bound == f32::INFINITY || last_yield >= RETRY_YIELD);
        let is_nearly_done = !are_too_few && bound.is_finite() && query.match_fraction == 1.0;
        let growth = if is_nearly_done {
            SHORT_RETRY_GROWTH
        } else {
            RETRY_GROWTH
        };
        ((are_too_few || lie_elsewhere) && hit_count < entry_count).then_some(growth)
    }

    /// Returns the typical number of lists for `hit_count` hits, the last of them at `rank`.
    fn compute_list_count(&self, hit_count: f32, rank: f32) -> f32 {
        let total_list_count = self.tree.layers[0].get_list_count() as f32;
        let list_count = LIST_COUNT_FACTOR
            * self.query.effort
            * total_list_count.powf(0.25)
            * (rank.max(4.0) / 10.0).powf(RANK_EXPONENT)
            * (self.query.match_fraction / self.match_fraction)
                .max(1.0)
                .powf(SCARCITY_EXPONENT);
        (list_count * (hit_count / self.query.k as f32).powf(RETRY_EXPONENT) + rank / 64.0)
            .clamp(MIN_LIST_COUNT, MIN_LIST_COUNT + 8.0 * total_list_count)
    }

    /// Finds the lists for a scan of typically `list_count`, and returns their beam.
    fn choose_lists(&mut self, list_count: f32) -> Beam {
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
        beams[0]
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
        let batch_length = self.query.k.max(RERANK_BATCH_LENGTH) as f32 / self.match_fraction;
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
