//! Chooses which candidates are scored exactly while each can cost a disk read.
//!
//! A row has two entries, whose errors are partly independent. Their weighted mean is a better
//! estimate than either. Rows are scored in short batches, likeliest first, so that each batch
//! lowers the bound for the next. See `journal/decisions/indexes/candidate-reads.md`.

use super::layer::Entry;

/// The assumed correlation of the errors of a row's two entries. Their residuals are similar.
const ERROR_CORRELATION: f32 = 0.6;

/// The estimated score of the row or the copy set `item`.
#[derive(Clone, Copy)]
pub(super) struct Estimate {
    pub item: u32,
    /// The first entry that was found.
    pub entry: Entry,
    pub score: f32,
    pub standard_error: f32,
}

impl Estimate {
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
    is_taken: bool,
}

/// The candidates of all rounds of one search.
#[derive(Default)]
pub(super) struct Estimates {
    candidates: Vec<Candidate>,
    /// The priority and the index of each candidate for the next batch.
    ranking: Vec<(f32, u32)>,
}

impl Estimates {
    pub fn clear(&mut self) {
        self.candidates.clear();
    }

    /// Adds the `estimates` of a scan, which may repeat earlier ones.
    pub fn add_estimates(&mut self, estimates: impl Iterator<Item = Estimate>) {
        self.candidates.extend(estimates.map(|estimate| Candidate {
            estimate,
            is_combined: false,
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

    /// Takes up to `length` candidates whose score is within `margin` standard errors of beating
    /// `bound`, and returns their items.
    pub fn take_batch(
        &mut self,
        bound: f32,
        margin: f32,
        length: usize,
    ) -> impl Iterator<Item = u32> {
        self.ranking.clear();
        for (index, candidate) in self.candidates.iter().enumerate() {
            let Estimate {
                score,
                standard_error,
                ..
            } = candidate.estimate;
            if !candidate.is_taken && score - margin * standard_error < bound {
                self.ranking.push((score, index as u32));
            }
        }
        // A short remainder is not worth another wait for the disk.
        if self.ranking.len() > length + length / 4 {
            self.ranking
                .select_nth_unstable_by(length, |left, right| left.0.total_cmp(&right.0));
            self.ranking.truncate(length);
        }
        self.ranking.iter().map(|&(_, index)| {
            let candidate = &mut self.candidates[index as usize];
            candidate.is_taken = true;
            candidate.estimate.item
        })
    }
}
