//! Chooses which candidates with split codes are scored exactly. Each can cost a disk read.
//!
//! A row has two entries, whose errors are partly independent. Their weighted mean is a better
//! estimate than either. See `journal/decisions/indexes/candidate-reads.md`.
//!
//! In a subspace, estimates share an unknown bias from their remainders. So they are compared with the
//! `k`-th estimate, and the exact distances only show whether the remainders were larger than assumed.

use tidegate_store::Slot;

use super::copies::COPY_SET_FLAG;
use super::layer::Entry;
use super::subspace::Remainder;

/// The estimated distances between remainders are rarely wrong by more than this share for all rows at once.
const MAX_EXPECTED_BIAS: f32 = 0.3;

/// Remainders that are farther apart than estimated add this share of the excess to the standard error.
const RELATIVE_EXCESS_ERROR: f32 = 0.08;

/// The estimates of similar rows share their error, so the `k`-th can be too low by this many standard errors.
const MAX_SHARED_ERROR: f32 = 4.0;

/// Estimates whose standard error exceeds this share of the hits' distance cannot be compared with each other.
const MAX_RELATIVE_ERROR: f32 = 0.1;

/// The assumed correlation of the errors of a row's two entries. Their residuals are similar.
const ERROR_CORRELATION: f32 = 0.6;

/// The estimated score of the row or the copy set `item`.
#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub item: u32,
    /// The first entry that was found.
    pub entry: Entry,
    /// The score of the head.
    pub score: f32,
    pub standard_error: f32,
    /// The estimated squared distance between the remainders, and its standard error.
    pub remainder_distance: f32,
    pub remainder_error: f32,
}

impl Estimate {
    fn get_total(&self) -> f32 {
        self.score + self.remainder_distance
    }

    fn combine(&mut self, other: Self) {
        let error_ratio = self.standard_error / other.standard_error;
        let weight = 1.0 / (1.0 + error_ratio * error_ratio);
        if weight.is_nan() {
            return;
        }
        let (error, other_error) = (
            weight * self.standard_error,
            (1.0 - weight) * other.standard_error,
        );
        self.score = weight * self.score + (1.0 - weight) * other.score;
        // This is the error of a sum with that correlation. `hypot` avoids the overflow of a square.
        self.standard_error = (error + ERROR_CORRELATION * other_error)
            .hypot((1.0 - ERROR_CORRELATION.powi(2)).sqrt() * other_error);
    }
}

struct Candidate {
    estimate: Estimate,
    is_combined: bool,
    /// Whether [`Estimates::update_hits`] has tested it.
    is_tested: bool,
    is_taken: bool,
}

/// One of the best `k` rows by their estimates.
#[derive(Clone, Copy)]
struct Hit {
    score: f32,
    /// [`Slot::NONE`] for a row that was scored exactly before the search.
    slot: Slot,
    remainder_distance: f32,
    standard_error: f32,
}

/// The candidates of all rounds of one search.
#[derive(Default)]
pub(super) struct Estimates {
    candidates: Vec<Candidate>,
    /// The priority and the index of each candidate for the next batch.
    ranking: Vec<(f32, u32)>,
    pub remainder: Remainder,
    /// In the order of their slots.
    hits: Vec<Hit>,
    /// The score of the `k`-th hit, or a lower bound from other shards. Infinite without a subspace.
    bound: f32,
    /// The means of those fields of the hits.
    remainder_distance: f32,
    standard_error: f32,
    /// The standard deviation of the distances between remainders, over all candidates.
    remainder_spread: f32,
    /// By how much the exact bound has exceeded `bound`, beyond what is expected.
    excess: f32,
    /// The exact bound after the last batch, or negative infinity.
    scored_bound: f32,
}

impl Estimates {
    /// Starts a search for a query with `remainder`.
    pub fn reset(&mut self, remainder: Remainder) {
        self.candidates.clear();
        self.hits.clear();
        (self.remainder, self.bound, self.remainder_spread) = (remainder, f32::INFINITY, 0.0);
        (self.remainder_distance, self.standard_error, self.excess) = (0.0, 0.0, 0.0);
        self.scored_bound = f32::NEG_INFINITY;
    }

    pub fn is_empty(&self) -> bool {
        self.candidates.is_empty()
    }

    /// Takes over the exact `scores` of the hits before the first scan, and their `bound`.
    pub fn set_initial_hits(&mut self, scores: impl Iterator<Item = f32>, bound: f32) {
        let remainder = self.remainder;
        let add_bias = |score: f32| {
            score + MAX_EXPECTED_BIAS * remainder.estimate_distance(score, remainder.norm)[0]
        };
        self.bound = add_bias(bound);
        self.hits.extend(scores.map(|score| Hit {
            score: add_bias(score),
            slot: Slot::NONE,
            remainder_distance: 0.0,
            standard_error: 0.0,
        }));
    }

    /// Returns the score that an estimate must beat to be a hit.
    pub fn get_bound(&self) -> f32 {
        self.bound
    }

    /// Returns whether the hits that have been scored are too near for their codes.
    fn is_coarse(&self) -> bool {
        self.scored_bound.is_finite()
            && self.standard_error > MAX_RELATIVE_ERROR * self.scored_bound
    }

    /// Returns that score, raised by the error of the hits' codes that their exact distances have shown.
    fn get_corrected_bound(&self) -> f32 {
        if self.is_coarse() {
            return f32::INFINITY;
        }
        let shown_bound = self.scored_bound - MAX_EXPECTED_BIAS * self.remainder_distance;
        let max_bound = self.bound + MAX_SHARED_ERROR * self.standard_error;
        self.bound.max(shown_bound.min(max_bound))
    }

    /// Returns the score that a head must beat, if the rows that were scored exactly have `exact_bound`.
    /// A scan knows no remainders, so that score is raised by `margin` times their variation.
    pub fn get_head_bound(&self, exact_bound: f32, margin: f32) -> f32 {
        let rounding_error = 2.0 * self.remainder.rounding_error;
        let estimated_bound = self.get_corrected_bound() - self.remainder_distance
            + margin * (self.remainder_spread + RELATIVE_EXCESS_ERROR * self.excess);
        estimated_bound.min(exact_bound) + rounding_error
    }

    pub fn is_hit(&self, slot: Slot) -> bool {
        self.hits
            .binary_search_by_key(&slot, |hit| hit.slot)
            .is_ok()
    }

    pub fn iter_hit_scores(&self) -> impl Iterator<Item = f32> {
        self.hits.iter().map(|hit| hit.score)
    }

    /// Compares the `exact_bound` after all hits have been scored with the estimated one.
    pub fn record_exact_bound(&mut self, exact_bound: f32) {
        let expected_excess = MAX_EXPECTED_BIAS * self.remainder_distance
            + self.standard_error
            + self.remainder.rounding_error;
        // `max` replaces the NaN of two infinite bounds.
        self.excess = (exact_bound - self.bound - expected_excess).max(0.0);
        self.excess = self.excess.min(f32::MAX);
        self.scored_bound = exact_bound;
        if self.is_coarse() {
            self.excess = self.excess.max(self.standard_error);
        }
        // Rounding makes such hits equal, so their estimates say nothing about their order.
        if exact_bound < self.remainder.rounding_error {
            self.excess = self.excess.max(self.remainder.rounding_error);
        }
    }

    /// Returns whether the exact distances have contradicted the estimates.
    pub fn has_excess(&self) -> bool {
        self.excess > 0.0
    }

    /// Finds the best `k` hits. It tests `batch_length` candidates at a time: `get_owner` returns the slot that
    /// stands for an item, and `retain_slots` keeps those that can be new hits.
    pub fn update_hits(
        &mut self,
        [k, batch_length]: [usize; 2],
        get_owner: impl Fn(u32) -> Option<u32>,
        slots: &mut Vec<Slot>,
        retain_slots: impl Fn(&mut Vec<Slot>),
    ) {
        loop {
            let bound = self.bound;
            self.rank_candidates(batch_length, |candidate| {
                !candidate.is_tested && candidate.estimate.get_total() < bound
            });
            if self.ranking.is_empty() {
                break;
            }
            let iter_estimates = || {
                self.ranking
                    .iter()
                    .map(|&(_, index)| self.candidates[index as usize].estimate)
            };
            slots.clear();
            slots
                .extend(iter_estimates().filter_map(|estimate| get_owner(estimate.item).map(Slot)));
            retain_slots(slots);
            slots.sort_unstable();
            for &(score, index) in &self.ranking {
                let candidate = &mut self.candidates[index as usize];
                let Estimate {
                    item,
                    remainder_distance,
                    standard_error,
                    ..
                } = candidate.estimate;
                candidate.is_tested = true;
                match get_owner(item)
                    .map(Slot)
                    .filter(|slot| slots.binary_search(slot).is_ok())
                {
                    Some(slot) => self.hits.push(Hit {
                        score,
                        slot,
                        remainder_distance,
                        standard_error,
                    }),
                    // Other members of a copy set can pass the filter.
                    None => candidate.is_taken |= item < COPY_SET_FLAG,
                }
            }
            if self.hits.len() >= k {
                let last = self
                    .hits
                    .select_nth_unstable_by(k - 1, |left, right| left.score.total_cmp(&right.score))
                    .1;
                self.bound = self.bound.min(last.score);
                self.hits.truncate(k);
            }
        }
        self.hits.sort_unstable_by_key(|hit| hit.slot);
        let hits = &self.hits[..self.hits.partition_point(|hit| hit.slot != Slot::NONE)];
        let weight = (hits.len().max(1) as f32).recip();
        self.remainder_distance = hits.iter().map(|hit| weight * hit.remainder_distance).sum();
        self.standard_error = hits.iter().map(|hit| weight * hit.standard_error).sum();
        let deviations = self.candidates.iter().map(|candidate| {
            let Estimate {
                remainder_distance,
                remainder_error,
                ..
            } = candidate.estimate;
            f64::from(remainder_distance - self.remainder_distance).powi(2)
                + f64::from(remainder_error).powi(2)
        });
        self.remainder_spread =
            (deviations.sum::<f64>() / self.candidates.len().max(1) as f64).sqrt() as f32;
    }

    /// Adds the `estimates` of a scan, which may repeat earlier ones.
    pub fn add_estimates(&mut self, estimates: impl Iterator<Item = Estimate>) {
        self.candidates.extend(estimates.map(|estimate| Candidate {
            estimate,
            is_combined: false,
            is_tested: false,
            is_taken: false,
        }));
        self.candidates
            .sort_by_key(|candidate| candidate.estimate.item);
        self.candidates.dedup_by(|later, first| {
            let is_same_item = later.estimate.item == first.estimate.item;
            if is_same_item
                && later.estimate.entry.0 != first.estimate.entry.0
                && !first.is_combined
            {
                first.estimate.combine(later.estimate);
                first.is_combined = true;
            }
            is_same_item
        });
    }

    /// Takes up to `length` candidates whose score is within `margin` standard errors of beating the estimated
    /// bound and `exact_bound`, and returns their items.
    pub fn take_batch(
        &mut self,
        exact_bound: f32,
        margin: f32,
        length: usize,
    ) -> impl Iterator<Item = u32> {
        let (remainder, bound, excess) = (self.remainder, self.get_corrected_bound(), self.excess);
        self.rank_candidates(length, |candidate| {
            let estimate = &candidate.estimate;
            let errors = [
                estimate.standard_error,
                estimate.remainder_error + RELATIVE_EXCESS_ERROR * excess,
            ];
            let (gap, errors) = (
                f64::from(estimate.get_total() - bound),
                errors.map(f64::from),
            );
            !candidate.is_taken
                && estimate.score - margin * (estimate.standard_error + remainder.rounding_error)
                    < exact_bound
                && gap <= f64::from(margin) * (errors[0] * errors[0] + errors[1] * errors[1]).sqrt()
        });
        self.ranking.iter().map(|&(_, index)| {
            let candidate = &mut self.candidates[index as usize];
            candidate.is_taken = true;
            candidate.estimate.item
        })
    }

    /// Sets the ranking to about the best `length` candidates for which `is_ranked` holds.
    fn rank_candidates(&mut self, length: usize, is_ranked: impl Fn(&Candidate) -> bool) {
        self.ranking.clear();
        for (index, candidate) in self.candidates.iter().enumerate() {
            if is_ranked(candidate) {
                self.ranking
                    .push((candidate.estimate.get_total(), index as u32));
            }
        }
        // A few more rows are not worth another wait for the disk.
        if self.ranking.len() > length + length / 4 {
            self.ranking
                .select_nth_unstable_by(length, |left, right| left.0.total_cmp(&right.0));
            self.ranking.truncate(length);
        }
    }
}
