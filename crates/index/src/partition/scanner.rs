//! Scoring the entries of lists against one vector, and deciding when to stop.
//!
//! Lists are scanned best first. The *yield* is the share of the best candidates so far that came
//! from the later half of the scanned lists. A low yield means that further lists will add little,
//! so an easy query stops early and a hard one goes on, whatever the scale and dimension of the data.
//! That applies to lists of centroids. [`crate::stopping`] chooses the lists of rows.

use tidegate_kernels::{Candidates, Centroid, Residual, ScoreFormula, prefetch};

use super::layer::{Layer, ListView, Location};
use super::tree::Tree;

/// The lists whose memory is requested ahead of the one being scanned.
const PREFETCH_DISTANCE: usize = 2;

/// The pages of this many lists are touched together.
const PAGE_BATCH_LENGTH: usize = 12;

/// The candidates whose refinements are requested ahead of those being scored.
const REFINEMENT_PREFETCH_DISTANCE: usize = 48;

/// A scan covers its typical number of lists at this yield, and proportionally more above it.
const TYPICAL_YIELD: f32 = 0.1;

/// Added to both yields, so that a scan with no yield still covers some lists.
const YIELD_OFFSET: f32 = 0.02;

/// Under `dot`, the best row of a list beats its centroid by about this fraction of its band's norm,
/// for a unit query. A group of lists spreads wider than one list.
pub(super) const LIST_BAND_WEIGHT: f32 = 0.4;
const GROUP_BAND_WEIGHT: f32 = 0.6;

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

/// One scan of a sequence of lists.
#[derive(Clone, Copy)]
pub(super) struct Scan<'a> {
    pub level: usize,
    /// The lists that may be scanned, best first.
    pub lists: &'a [u32],
    /// How many of them to scan at the typical yield; infinity scans all.
    pub typical_list_count: f32,
    /// How many entries to keep. With split codes, half as many more are refined.
    pub candidate_count: usize,
    /// Entries must score below this.
    pub limit: f32,
    /// Each score is lowered by this many standard errors.
    pub margin: f32,
    /// The margin for the scanned part of split codes, in its own standard errors.
    pub split_margin: f32,
}

impl Scan<'_> {
    /// Converts a candidate, which names its list by rank, to the location of its entry.
    #[inline]
    pub fn locate(&self, candidate: u32) -> Location {
        let ranked = Location(candidate);
        Location::new(
            self.lists[ranked.get_list() as usize],
            ranked.get_position(),
        )
    }
}

#[derive(Default)]
pub(super) struct Scanner {
    /// The query minus the last centroid; under [`Scoring::NegatedDot`] the query itself.
    pub residual: Residual,
    pub query: Vec<f32>,
    scoring: Scoring,
}

impl Scanner {
    /// Prepares to score entries against the rotated vector `query` times `scale`.
    pub fn set_query(&mut self, query: &[f32], scale: f32, scoring: Scoring) {
        self.query.clear();
        self.query.extend(query.iter().map(|value| value * scale));
        self.scoring = scoring;
        if scoring == Scoring::NegatedDot {
            self.residual.set_uncentered(&self.query);
        }
    }

    /// Returns the exact score of `centroid`, and prepares to scan its list.
    #[inline(always)]
    pub fn score_centroid(&mut self, centroid: Centroid) -> f32 {
        if self.scoring == Scoring::NegatedDot {
            return -centroid.compute_dot(&self.query);
        }
        self.residual.set(&self.query, centroid);
        self.residual.get_squared_norm()
    }

    /// Sets `candidates` to the best entries, in any order.
    pub fn run(&mut self, tree: &Tree, scan: &Scan, candidates: &mut Candidates) {
        let layer = &tree.layers[scan.level];
        let is_split = layer.format.get_refinement_word_count() > 0;
        let (kept_count, scan_margin) = if is_split {
            (scan.candidate_count * 3 / 2, scan.split_margin)
        } else {
            (scan.candidate_count, scan.margin)
        };
        let scan_margin = scan_margin * layer.format.get_scan_error();
        candidates.reset(scan.limit);
        let mut lists = scan.lists;
        let prefetch_pages = |lists: &[u32]| {
            let lists = lists.iter().take(PAGE_BATCH_LENGTH);
            lists.for_each(|&list| layer.prefetch_pages(list));
        };
        prefetch_pages(lists);
        let mut views: [Option<ListView>; 8] = [None; 8];
        for (view, &list) in views.iter_mut().zip(lists).take(PREFETCH_DISTANCE) {
            prefetch(view.insert(layer.get_list(list)).lines);
        }
        let mut next_check = (scan.typical_list_count / 2.0).max(4.0) as usize;
        let mut rank = 0;
        while let Some(&list) = lists.get(rank) {
            let batch_start = rank + PREFETCH_DISTANCE + 1;
            if batch_start.is_multiple_of(PAGE_BATCH_LENGTH) {
                prefetch_pages(lists.get(batch_start..).unwrap_or_default());
            }
            let view = views[rank % 8].expect("each list was prefetched");
            let upcoming = lists
                .get(rank + PREFETCH_DISTANCE)
                .map(|&list| layer.get_list(list));
            views[(rank + PREFETCH_DISTANCE) % 8] = upcoming;

            let formula = self.prepare_list(layer, scan.level, list, view.centroid)(scan_margin);
            let lines = (view.blocks, upcoming.map_or(&[][..], |view| view.lines));
            self.residual.scan(
                layer.format,
                formula,
                lines,
                Location::new(rank as u32, 0).0,
                candidates,
            );
            rank += 1;

            if rank >= next_check {
                candidates.keep_best(kept_count);
                let last_yield = measure_yield(candidates, rank, kept_count);
                let target = scan.typical_list_count * (last_yield + YIELD_OFFSET)
                    / (TYPICAL_YIELD + YIELD_OFFSET);
                next_check =
                    (rank + 1).max((rank as f32 * target.min(4.0 * rank as f32)).sqrt() as usize);
                // The lists that are already being prefetched are nearly free, so scan those too.
                if target <= (rank + PREFETCH_DISTANCE) as f32 {
                    lists = &lists[..lists.len().min(rank + PREFETCH_DISTANCE)];
                    next_check = usize::MAX;
                }
            } else if candidates.get_items().len() > 3 * kept_count + 128 {
                candidates.keep_best(kept_count);
            }
        }
        candidates.keep_best(kept_count);
        if is_split {
            self.refine_scores(layer, scan, scan_margin, candidates);
            candidates.drop_above_limit();
            candidates.keep_best(scan.candidate_count);
        }
    }

    /// Prepares to score the entries of `list`, and returns a function from a margin to the formula.
    #[inline(always)]
    fn prepare_list(
        &mut self,
        layer: &Layer,
        level: usize,
        list: u32,
        centroid: Centroid,
    ) -> impl Fn(f32) -> ScoreFormula + use<> {
        let (quadratic, dot_factor) = match self.scoring {
            Scoring::SquaredDistance => (1.0, -2.0),
            Scoring::NegatedDot => (0.0, -1.0),
            Scoring::DistanceChange => (0.0, -2.0),
        };
        let mut constant = self.score_centroid(centroid);
        let residual_norm = self.residual.get_squared_norm().sqrt();
        if self.scoring == Scoring::NegatedDot {
            let band_weight = match level {
                0 => 0.0,
                1 => LIST_BAND_WEIGHT,
                _ => GROUP_BAND_WEIGHT,
            };
            constant -= band_weight * residual_norm * layer.get_band(list).get_norm();
        }
        move |margin| ScoreFormula {
            constant,
            linear: margin * dot_factor * residual_norm,
            quadratic,
            dot_factor,
        }
    }

    /// Replaces the scores that a scan with `scan_margin` gave by those of the whole codes.
    fn refine_scores(
        &mut self,
        layer: &Layer,
        scan: &Scan,
        scan_margin: f32,
        candidates: &mut Candidates,
    ) {
        let (mut scores, items) = candidates.get_scores_mut();
        let margins = [scan_margin, scan.margin * layer.format.get_standard_error()];
        let (mut prefetched_count, mut end) = (0, 0);
        for run in
            items.chunk_by(|&left, &right| Location(left).get_list() == Location(right).get_list())
        {
            end += run.len();
            let prefetch_end = items.len().min(end + REFINEMENT_PREFETCH_DISTANCE);
            for &item in &items[prefetched_count..prefetch_end] {
                prefetch(layer.get_refinement(scan.locate(item)));
            }
            prefetched_count = prefetch_end;
            let list = scan.locate(run[0]).get_list();
            let formulas = margins.map(self.prepare_list(
                layer,
                scan.level,
                list,
                layer.get_list(list).centroid,
            ));
            self.residual.refine(
                layer.format,
                formulas,
                scores
                    .split_off_mut(..run.len())
                    .expect("each item has a score"),
                #[inline(always)]
                |index| {
                    let location = Location::new(list, Location(run[index]).get_position());
                    (
                        layer.get_residual_norm(location),
                        layer.get_refinement(location),
                    )
                },
            );
        }
    }
}

/// Returns the share of `candidates` from the later half of `list_count` lists.
fn measure_yield(candidates: &Candidates, list_count: usize, expected_count: usize) -> f32 {
    let items = candidates.get_items();
    let boundary = Location::new(list_count as u32 / 2, 0).0;
    let late_count = items
        .iter()
        .map(|&item| u32::from(item >= boundary))
        .sum::<u32>() as usize;
    // Candidates that are still missing must come from later lists, unless the limit excludes them.
    let missing_count = if candidates.get_limit() == f32::INFINITY {
        expected_count.saturating_sub(items.len())
    } else {
        0
    };
    (late_count + missing_count) as f32 / (items.len() + missing_count).max(1) as f32
}
