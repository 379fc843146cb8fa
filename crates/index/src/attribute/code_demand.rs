//! Decides which fields have [codes](super::codes).

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::term::FieldId;

/// A field gets codes once this many searches between two reviews would have used them.
const MIN_SEARCH_COUNT: usize = 8;
/// It loses them after this many reviews without a search.
const MAX_IDLE_REVIEW_COUNT: usize = 10;
const REVIEW_INTERVAL: Duration = Duration::from_secs(60);
/// A collection has at most this many codes for each row, which bounds their memory.
const MAX_CODES_PER_ROW: usize = 4;
/// Sparse fields hardly count toward that budget, but each one slows compaction a little.
const MAX_FIELD_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct CodeDemand {
    /// The searches of each field since the last review.
    search_counts: FxHashMap<FieldId, usize>,
    fields: Vec<CodedField>,
    last_review: Option<Instant>,
}

struct CodedField {
    id: FieldId,
    idle_review_count: usize,
}

impl CodeDemand {
    /// Returns the fields that should have codes.
    pub fn iter_fields(&self) -> impl Iterator<Item = FieldId> + '_ {
        self.fields.iter().map(|field| field.id)
    }

    /// Counts a search that can use the codes of `field`, and returns whether it added the field.
    /// `count_postings` gives the codes that a field needs for the `row_count` rows.
    pub fn record_search(
        &mut self,
        field: FieldId,
        row_count: usize,
        count_postings: impl Fn(FieldId) -> usize,
    ) -> bool {
        self.last_review.get_or_insert_with(Instant::now);
        let search_count = self.search_counts.entry(field).or_default();
        *search_count += 1;
        let is_added = search_count.is_multiple_of(MIN_SEARCH_COUNT)
            && self.fields.len() < MAX_FIELD_COUNT
            && self.iter_fields().all(|other| other != field)
            && (self.iter_fields().chain([field]).map(count_postings)).sum::<usize>()
                <= MAX_CODES_PER_ROW * row_count;
        if is_added {
            self.fields.push(CodedField {
                id: field,
                idle_review_count: 0,
            });
        }
        is_added
    }

    pub fn is_review_due(&self, now: Instant) -> bool {
        self.last_review
            .is_some_and(|time| now - time >= REVIEW_INTERVAL)
    }

    /// Drops the fields that have long been unused, and the newest ones while over the budget.
    pub fn review(
        &mut self,
        now: Instant,
        row_count: usize,
        count_postings: impl Fn(FieldId) -> usize,
    ) {
        let mut code_count = 0;
        self.fields.retain_mut(|field| {
            field.idle_review_count = match self.search_counts.get(&field.id) {
                Some(_) => 0,
                None => field.idle_review_count + 1,
            };
            code_count += count_postings(field.id);
            field.idle_review_count < MAX_IDLE_REVIEW_COUNT
                && code_count <= 2 * MAX_CODES_PER_ROW * row_count
        });
        self.search_counts.clear();
        self.last_review = (!self.fields.is_empty()).then_some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_get_codes_within_the_budget_and_lose_them_when_unused() {
        let mut demand = CodeDemand::default();
        let count_postings = |_| 1_500;
        for (field, expected) in [([0, 0], Some(8)), ([0, 1], Some(8)), ([0, 2], None)] {
            let count = (1..100).find(|_| demand.record_search(field, 1_000, count_postings));
            assert_eq!(count, expected);
        }
        assert!(demand.is_review_due(Instant::now() + REVIEW_INTERVAL));
        for _ in 0..=MAX_IDLE_REVIEW_COUNT {
            demand.record_search([0, 1], 1_000, count_postings);
            demand.review(Instant::now(), 1_000, count_postings);
        }
        assert_eq!(demand.iter_fields().collect::<Vec<_>>(), [[0, 1]]);
    }
}
