//! Finds the rows that match a filter in steps, while the table changes, and then deletes them.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;
use tidegate_core::Timestamp;

use super::{ExpiredVersion, PREFETCH_GROUP_SIZE, TableWriter};
use crate::Slot;
use crate::filter_matcher::FilterMatcher;
use crate::pins::PinRegistry;
use crate::table::{Lifetime, Tag};

/// Testing more candidates than one for this many slots is no faster than testing every slot.
const MIN_SLOTS_PER_CANDIDATE: usize = 2;

/// An index selects its candidates in one step, so the lookups and the result are limited.
const MAX_INDEXED_OPERANDS: usize = 1024;
const MAX_CANDIDATES: usize = 1 << 18;

/// The cost of loading one slot.
const SLOT_COST: Duration = Duration::from_nanos(10);

/// All that expiring a version needs, so that the commit does not load its row again.
struct MatchedVersion {
    version: ExpiredVersion,
    checksum: u64,
    /// Differs if the slot was reused.
    commit_timestamp: Timestamp,
}

impl MatchedVersion {
    fn is_live(&self, table: &TableWriter) -> bool {
        let unchanged = Lifetime {
            commit_timestamp: self.commit_timestamp,
            expiry_timestamp: Timestamp::MAX,
        };
        table.shared.slots.get_lifetime(self.version.slot) == unchanged
    }
}

/// Every live row that matches is in `matches`, is untested, or was inserted in the current batch.
pub(crate) struct FilterScan {
    untested_range: Range<u32>,
    untested_slots: VecDeque<Slot>,
    /// The limit with which the indexes were asked.
    max_candidate_count: usize,
    /// One list for each step. One growing array would pause the writer to copy itself.
    matches: Vec<Vec<MatchedVersion>>,
    /// The sum of the capacities of those lists.
    match_capacity: usize,
}

/// Returns how many candidates a step of `budget` may list.
fn compute_max_candidates(budget: Duration) -> usize {
    (budget.as_nanos() / SLOT_COST.as_nanos()).min(MAX_CANDIDATES as u128) as usize
}

/// Panics if a row of an earlier batch matches and is not among the `candidates` of an index. It
/// tests only a range of slots that varies with the rows, so that debug builds keep their timing.
fn assert_no_missing_match(table: &TableWriter, matcher: &FilterMatcher, candidates: &[Slot]) {
    const MAX_TESTED_SLOT_COUNT: u32 = 2_048;
    let mut budget = Duration::from_micros(500);
    let slot_count = table.shared.slots.get_slot_count();
    let start = table.checksum_sum as u32 % (slot_count.saturating_sub(MAX_TESTED_SLOT_COUNT) + 1);
    let range = start..slot_count.min(start + MAX_TESTED_SLOT_COUNT);
    let mut is_listed = vec![false; range.len()];
    for slot in candidates.iter().chain(&table.inserted_slots) {
        if range.contains(&slot.0) {
            is_listed[(slot.0 - start) as usize] = true;
        }
    }
    for slot in range.filter(|&slot| !is_listed[(slot - start) as usize] && table.is_live(slot)) {
        let row = table.slots.get_row(slot).expect("the slot is live");
        assert!(
            row.attributes.is_read_by(matcher.get_filter()) || !matcher.matches(row, &mut budget),
            "row {:?} matches the filter, but the index does not list it",
            row.id
        );
        if budget.is_zero() {
            return;
        }
    }
}

impl FilterScan {
    /// Starts with the candidates of an index if `budget` covers listing them, or else with every slot.
    pub fn start(
        table: &TableWriter,
        matcher: &FilterMatcher,
        budget: Duration,
        registry: &PinRegistry,
    ) -> Self {
        let (filter, slot_count) = (matcher.get_filter(), table.shared.slots.get_slot_count());
        let max_candidate_count = compute_max_candidates(budget);
        let max_count = max_candidate_count.min(slot_count as usize / MIN_SLOTS_PER_CANDIDATE);
        let candidates = registry
            .list_listeners()
            .iter()
            .filter(|_| {
                filter.count_operands() <= MAX_INDEXED_OPERANDS && !matcher.has_first_matches()
            })
            .find_map(|listener| listener.select_slots(table.collection.id, filter, max_count));
        if let Some(candidates) = candidates.as_ref().filter(|_| cfg!(debug_assertions)) {
            assert_no_missing_match(table, matcher, candidates);
        }
        Self {
            untested_range: 0..if candidates.is_some() { 0 } else { slot_count },
            untested_slots: candidates.unwrap_or_default().into(),
            max_candidate_count,
            matches: Vec::new(),
            match_capacity: 0,
        }
    }

    /// Starts again if the scan tests every slot, and an index has candidates within the larger `budget`.
    pub fn retry_indexes(
        &mut self,
        table: &TableWriter,
        matcher: &FilterMatcher,
        budget: Duration,
        registry: &PinRegistry,
    ) {
        if self.untested_range.is_empty()
            || compute_max_candidates(budget) <= self.max_candidate_count
        {
            return;
        }
        let scan = Self::start(table, matcher, budget, registry);
        self.max_candidate_count = scan.max_candidate_count;
        if scan.untested_range.is_empty() {
            *self = scan;
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.untested_slots.capacity() * size_of::<Slot>()
            + self.match_capacity * size_of::<MatchedVersion>()
    }

    /// Must receive the inserted slots of every batch that ends after [`start`](Self::start).
    pub fn add_slots(&mut self, slots: &[Slot]) {
        self.untested_slots.extend(slots);
    }

    /// Tests slots until `budget` is zero or none is left.
    pub fn test_slots(
        &mut self,
        table: &TableWriter,
        matcher: &FilterMatcher,
        budget: &mut Duration,
    ) {
        let slots = &table.shared.slots;
        let mut matches = Vec::new();
        while !budget.is_zero() {
            let take_slot = || {
                self.untested_slots
                    .pop_front()
                    .map(|slot| slot.0)
                    .or_else(|| self.untested_range.next())
            };
            let mut group: SmallVec<[u32; PREFETCH_GROUP_SIZE]> = std::iter::from_fn(take_slot)
                .take(PREFETCH_GROUP_SIZE)
                .inspect(|&slot| slots.prefetch_version(slot))
                .collect();
            if group.is_empty() {
                break;
            }
            let group_cost = SLOT_COST * group.len() as u32;
            group.retain(|slot| table.is_live(*slot));
            group.iter().for_each(|&slot| slots.prefetch_text(slot));
            let rows = group
                .iter()
                .map(|&slot| (slot, table.slots.get_row(slot).expect("the slot is live")));
            for (_, row) in rows.clone() {
                if row.attributes.is_read_by(matcher.get_filter()) {
                    row.attributes.prefetch();
                }
            }
            for (slot, row) in rows {
                if budget.is_zero() {
                    self.untested_slots.push_back(Slot(slot));
                } else if matcher.matches(row, budget) {
                    matches.push(MatchedVersion {
                        version: ExpiredVersion {
                            slot,
                            tag: Tag::from_id(row.id),
                        },
                        checksum: row.compute_checksum(),
                        commit_timestamp: row.commit_timestamp,
                    });
                }
            }
            *budget = budget.saturating_sub(group_cost);
        }
        self.match_capacity += matches.capacity();
        self.matches.push(matches);
    }

    /// Tests the remaining slots. No row may be committed until the matches are used.
    pub fn finish(mut self, table: &TableWriter, matcher: &FilterMatcher) -> FilterMatches {
        self.add_slots(&table.inserted_slots);
        self.test_slots(table, matcher, &mut { Duration::MAX });
        FilterMatches {
            matches: self.matches,
        }
    }
}

/// Has every live row that matches a filter, some several times, and versions that have expired since.
pub(crate) struct FilterMatches {
    matches: Vec<Vec<MatchedVersion>>,
}

impl FilterMatches {
    /// Returns the slots of the live rows, which can repeat.
    pub fn iter_live_slots(&self, table: &TableWriter) -> impl Iterator<Item = u32> {
        let matches = self.matches.iter().flatten();
        (matches.filter(|matched| matched.is_live(table))).map(|matched| matched.version.slot)
    }

    pub fn delete_rows(self, table: &mut TableWriter, timestamp: Timestamp) {
        let match_count = self.matches.iter().map(Vec::len).sum();
        table.expired_versions.reserve(match_count);
        table.expired_slots.reserve(match_count);
        for matches in &self.matches {
            for (index, matched) in matches.iter().enumerate() {
                if let Some(later) = matches.get(index + PREFETCH_GROUP_SIZE) {
                    table.shared.slots.prefetch_version(later.version.slot);
                }
                if matched.is_live(table) {
                    table.expire_version(matched.version, matched.checksum, timestamp);
                }
            }
        }
    }
}
