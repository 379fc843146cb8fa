//! Scoring the centroids and the entries of lists against one vector.

use smallvec::SmallVec;
use tidegate_kernels::{
    Candidates, Centroid, ListQuery, QuantizedQuery, ScannedList, ScoreFormula, prefetch,
};

use super::layer::{LOCATION_STRIDE, Layer, Summary};
use super::tree::Tree;

/// The candidates whose refinements are requested ahead of those being scored.
const REFINEMENT_PREFETCH_DISTANCE: usize = 24;

/// Under `dot`, the best row of a list beats its centroid by about this fraction of its band's norm,
/// for a unit query. A group of lists spreads wider than one list.
pub(super) const LIST_BAND_WEIGHT: f32 = 0.4;
const GROUP_BAND_WEIGHT: f32 = 0.6;

/// A centroid is *close* if its squared distance is below this fraction of the query's squared norm.
/// Quantization errors grow with that norm, so a close centroid is subtracted in float32 first.
const CLOSE_DISTANCE_FRACTION: f32 = 1.0 / 16.0;

/// What an entry's score estimates. Lower is better.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Scoring {
    /// The squared distance to the query.
    #[default]
    SquaredDistance,
    /// The negated dot product with the query.
    NegatedDot,
    /// The squared distance to the query minus the squared distance to the entry's own centroid.
    DistanceChange,
}

/// One scan of some lists.
#[derive(Clone, Copy)]
pub(super) struct Scan<'a> {
    pub level: usize,
    pub lists: &'a [u32],
    /// How many entries to keep. With split codes, half as many more are refined.
    pub candidate_count: usize,
    /// Whether a faster selection may miss a few of those.
    pub may_miss: bool,
    /// Each score is lowered by this many standard errors.
    pub margin: f32,
    /// The margin for the scanned part of split codes, in its own standard errors.
    pub split_margin: f32,
    /// Whether centroids are scored in float32. The margins cover only the errors of residuals, and in
    /// a list of near-duplicates, those are far below the error of a quantized centroid.
    pub has_exact_centroids: bool,
}

impl<'a> Scan<'a> {
    /// Creates a scan that keeps every entry, with no margin.
    pub fn new(level: usize, lists: &'a [u32]) -> Self {
        Self {
            level,
            lists,
            candidate_count: u32::MAX as usize,
            may_miss: false,
            margin: 0.0,
            split_margin: 0.0,
            has_exact_centroids: false,
        }
    }
}

#[derive(Default)]
pub(super) struct Scanner {
    query: ListQuery,
    quantized_query: QuantizedQuery,
    scoring: Scoring,
    centroid_scores: Vec<f32>,
    summaries: Vec<Summary>,
    /// The standard error of each candidate of the last scan, if its codes are split.
    pub standard_errors: Vec<f32>,
}

impl Scanner {
    /// Prepares to score entries against the rotated vector `query`.
    pub fn set_query(&mut self, tree: &Tree, query: &[f32], scoring: Scoring) {
        self.scoring = scoring;
        self.query.set(query, scoring != Scoring::NegatedDot);
        if scoring != Scoring::NegatedDot {
            tree.layers[0]
                .quantized_centroids
                .encode_query(query, &mut self.quantized_query);
        }
    }

    pub fn get_query(&self) -> &[f32] {
        self.query.get_vector()
    }

    /// Returns whether a centroid with `score` is too close to the query for quantized arithmetic.
    #[inline]
    pub fn is_close(&self, score: f32) -> bool {
        self.scoring != Scoring::NegatedDot
            && score < CLOSE_DISTANCE_FRACTION * self.query.get_squared_norm()
    }

    /// Returns the scores of the centroids of `lists`, which are precise enough to rank lists.
    pub fn score_centroids(&mut self, tree: &Tree, level: usize, lists: &[u32]) -> &[f32] {
        self.compute_centroid_scores(tree, level, lists, false)
    }

    /// Does the same, without quantized arithmetic if `is_exact`.
    pub fn compute_centroid_scores(
        &mut self,
        tree: &Tree,
        level: usize,
        lists: &[u32],
        is_exact: bool,
    ) -> &[f32] {
        let (layer, vector) = (&tree.layers[level], self.query.get_vector());
        let mut scores = std::mem::take(&mut self.centroid_scores);
        scores.resize(lists.len(), 0.0);
        let get_centroid = |index: usize| {
            lists
                .get(index + 2)
                .inspect(|&&list| prefetch(layer.get_centroid(list).lines));
            layer.get_centroid(lists[index])
        };
        if self.scoring == Scoring::NegatedDot {
            let band_weight = [0.0, LIST_BAND_WEIGHT, GROUP_BAND_WEIGHT][level.min(2)]
                * self.query.get_squared_norm().sqrt();
            for (index, score) in scores.iter_mut().enumerate() {
                *score = -get_centroid(index).compute_dot(vector)
                    - band_weight * layer.get_band(lists[index]).get_norm();
            }
        } else if is_exact {
            Centroid::compute_squared_distances(vector, &mut scores, get_centroid);
        } else {
            layer
                .quantized_centroids
                .estimate_distances(&self.quantized_query, lists, &mut scores);
            for (index, score) in scores.iter_mut().enumerate() {
                if self.is_close(*score) {
                    *score = get_centroid(index).compute_squared_l2(vector);
                }
            }
        }
        self.centroid_scores = scores;
        &self.centroid_scores
    }

    /// Returns the error of a score in a list with `centroid_score`, for a residual of unit length
    /// whose direction has an error of 1.
    #[inline]
    pub fn compute_error_scale(&self, centroid_score: f32) -> f32 {
        match self.scoring {
            Scoring::NegatedDot => self.query.get_squared_norm().sqrt(),
            _ => 2.0 * centroid_score.sqrt(),
        }
    }

    /// Adds the best entries to `candidates`, in any order.
    pub fn run(&mut self, tree: &Tree, scan: &Scan, candidates: &mut Candidates) {
        let layer = &tree.layers[scan.level];
        let is_split = layer.format.get_refinement_word_count() > 0;
        let (kept_count, scan_margin) = if is_split {
            (scan.candidate_count * 3 / 2, scan.split_margin)
        } else {
            (scan.candidate_count, scan.margin)
        };
        let scan_margin = scan_margin * layer.format.get_scan_error();
        let (quadratic, dot_factor) = match self.scoring {
            Scoring::SquaredDistance => (1.0, -2.0),
            Scoring::NegatedDot => (0.0, -1.0),
            Scoring::DistanceChange => (0.0, -2.0),
        };
        self.compute_centroid_scores(tree, scan.level, scan.lists, scan.has_exact_centroids);
        let mut summaries = std::mem::take(&mut self.summaries);
        summaries.clear();
        summaries.extend(scan.lists.iter().map(|&list| layer.get_summary(list)));
        // A list that is pushed is built on the stack, and copying it waits for those stores.
        let mut lists = SmallVec::<[ScannedList; 128]>::new();
        lists.resize(scan.lists.len(), ScannedList::default());
        for (rank, (list, &summary)) in lists.iter_mut().zip(&summaries).enumerate() {
            let constant = self.centroid_scores[rank];
            list.blocks = layer.get_used_blocks(summary);
            // Refinement needs the rank of each candidate's list.
            list.first_item = if is_split {
                (rank * LOCATION_STRIDE) as u32
            } else {
                summary.get_entry(0).0
            };
            list.formula = ScoreFormula {
                constant,
                linear: -scan_margin * self.compute_error_scale(constant),
                quadratic,
                dot_factor,
            };
            if self.is_close(constant) {
                list.centroid = Some(layer.get_centroid(scan.lists[rank]));
            }
        }
        if scan.may_miss {
            self.query
                .find_nearest(layer.format, &lists, kept_count, candidates);
        } else {
            self.query
                .scan(layer.format, &lists, kept_count, candidates);
        }
        if is_split {
            self.refine_scores(layer, &lists, &summaries, scan.margin, candidates);
            candidates.drop_above_limit();
            candidates.keep_best(scan.candidate_count);
            self.resolve_candidates(layer, &summaries, candidates);
        }
        self.summaries = summaries;
    }

    /// Returns where the last scan found each of its lists.
    pub fn get_summaries(&self) -> &[Summary] {
        &self.summaries
    }

    /// Returns the positions that the last scan read.
    pub fn count_entries(&self) -> usize {
        self.summaries.iter().map(|list| list.get_length()).sum()
    }

    /// Replaces the scores that a scan of `lists` gave by those of the whole codes, with `margin`.
    fn refine_scores(
        &mut self,
        layer: &Layer,
        lists: &[ScannedList],
        summaries: &[Summary],
        margin: f32,
        candidates: &mut Candidates,
    ) {
        let get_rank = |item: u32| item as usize / LOCATION_STRIDE;
        let get_entry =
            |item: u32| summaries[get_rank(item)].get_entry(item as usize % LOCATION_STRIDE);
        let (scores, items) = candidates.get_scores_mut();
        let prefetch_from = |start: usize| {
            let batch = items.iter().skip(start).take(REFINEMENT_PREFETCH_DISTANCE);
            batch.for_each(|&item| layer.prefetch_refinement(get_entry(item)));
        };
        prefetch_from(0);
        let margin = margin * layer.format.get_standard_error();
        let linear_terms = lists
            .iter()
            .map(|list| -margin * self.compute_error_scale(list.formula.constant));
        let linear_terms = SmallVec::<[f32; 128]>::from_iter(linear_terms);
        self.query.refine(
            layer.format,
            lists,
            &linear_terms,
            scores,
            #[inline(always)]
            |index| {
                if index.is_multiple_of(REFINEMENT_PREFETCH_DISTANCE) {
                    prefetch_from(index + REFINEMENT_PREFETCH_DISTANCE);
                }
                let entry = get_entry(items[index]);
                (
                    get_rank(items[index]),
                    layer.get_residual_norm(entry),
                    layer.get_refinement(entry),
                )
            },
        );
    }

    /// Replaces the location of each refined candidate by its entry, and records its standard error.
    fn resolve_candidates(
        &mut self,
        layer: &Layer,
        summaries: &[Summary],
        candidates: &mut Candidates,
    ) {
        let unit_error = layer.format.get_standard_error();
        self.standard_errors.clear();
        for item in candidates.get_items_mut() {
            let rank = *item as usize / LOCATION_STRIDE;
            let entry = summaries[rank].get_entry(*item as usize % LOCATION_STRIDE);
            let error_scale = self.compute_error_scale(self.centroid_scores[rank]);
            // `max` replaces the NaN of an entry that was removed since the scan.
            self.standard_errors
                .push(unit_error * error_scale * layer.get_residual_norm(entry).max(0.0));
            *item = entry.0;
        }
    }
}
