//! Decides which fields have a structure that is built on demand: [codes](super::codes) or a
//! [column](super::column).

use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;

use super::term::FieldId;

/// A field gets the structure once this many searches between two reviews would have used it.
const MIN_SEARCH_COUNT: usize = 8;
/// It loses it after this many reviews without a search.
const MAX_IDLE_UPDATE_COUNT: usize = 10;
const UPDATE_INTERVAL: Duration = Duration::from_secs(60);
/// Sparse fields can take a tiny share of the memory budget, but each one slows compaction a little.
const MAX_FIELD_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct FieldDemand {
    /// The searches of each field since the last review.
    search_counts: FxHashMap<FieldId, usize>,
    fields: Vec<DemandedField>,
    last_update: Option<Instant>,
}

struct DemandedField {
    id: FieldId,
    idle_update_count: usize,
}

impl FieldDemand {
    /// Returns the demand of a saved index. `fields` count as just used.
    pub fn from_fields(fields: &[FieldId]) -> Self {
        let create_field = |&id: &FieldId| DemandedField {
            id,
            idle_update_count: 0,
        };
        Self {
            search_counts: FxHashMap::default(),
            fields: fields.iter().map(create_field).collect(),
            last_update: (!fields.is_empty()).then(Instant::now),
        }
    }

    /// Keeps `field` from counting as unused at the next review, without requesting its structure.
    pub fn retain_field(&mut self, field: FieldId) {
        self.search_counts.entry(field).or_default();
    }

    /// Returns the fields that should have the structure.
    pub fn iter_fields(&self) -> impl Iterator<Item = FieldId> + '_ {
        self.fields.iter().map(|field| field.id)
    }

    /// Counts a search that can use the structure of `field`, and returns whether it added the field.
    /// `get_budget_share` gives the share of the memory budget that a field needs.
    pub fn record_search(
        &mut self,
        field: FieldId,
        get_budget_share: impl Fn(FieldId) -> f32,
    ) -> bool {
        self.last_update.get_or_insert_with(Instant::now);
        let search_count = self.search_counts.entry(field).or_default();
        *search_count += 1;
        let is_added = search_count.is_multiple_of(MIN_SEARCH_COUNT)
            && self.fields.len() < MAX_FIELD_COUNT
            && self.iter_fields().all(|other| other != field)
            && self
                .iter_fields()
                .chain([field])
                .map(get_budget_share)
                .sum::<f32>()
                <= 1.0;
        if is_added {
            self.fields.push(DemandedField {
                id: field,
                idle_update_count: 0,
            });
        }
        is_added
    }

    pub fn is_update_due(&self, now: Instant) -> bool {
        self.last_update
            .is_some_and(|time| now - time >= UPDATE_INTERVAL)
    }

    /// Drops the fields that have long been unused, and the newest ones while over twice the budget.
    pub fn update_demand(&mut self, now: Instant, get_budget_share: impl Fn(FieldId) -> f32) {
        let mut total_share = 0.0;
        self.fields.retain_mut(|field| {
            field.idle_update_count = match self.search_counts.get(&field.id) {
                Some(_) => 0,
                None => field.idle_update_count + 1,
            };
            total_share += get_budget_share(field.id);
            field.idle_update_count < MAX_IDLE_UPDATE_COUNT && total_share <= 2.0
        });
        self.search_counts.clear();
        self.last_update = (!self.fields.is_empty()).then_some(now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_are_added_within_the_budget_and_dropped_when_unused() {
        let mut demand = FieldDemand::default();
        let get_budget_share = |_| 0.375;
        for (field, expected) in [([0, 0], Some(8)), ([0, 1], Some(8)), ([0, 2], None)] {
            let count = (1..100).find(|_| demand.record_search(field, get_budget_share));
            assert_eq!(count, expected);
        }
        assert!(demand.is_update_due(Instant::now() + UPDATE_INTERVAL));
        for _ in 0..=MAX_IDLE_UPDATE_COUNT {
            demand.record_search([0, 1], get_budget_share);
            demand.update_demand(Instant::now(), get_budget_share);
        }
        assert_eq!(demand.iter_fields().collect::<Vec<_>>(), [[0, 1]]);
    }

    #[test]
    fn a_restored_field_stays_only_while_it_is_retained() {
        let mut demand = FieldDemand::from_fields(&[[0, 0], [0, 1]]);
        assert!(demand.is_update_due(Instant::now() + UPDATE_INTERVAL));
        for _ in 0..MAX_IDLE_UPDATE_COUNT {
            demand.retain_field([0, 1]);
            demand.retain_field([0, 2]);
            demand.update_demand(Instant::now(), |_| 0.125);
        }
        assert_eq!(demand.iter_fields().collect::<Vec<_>>(), [[0, 1]]);
    }
}
