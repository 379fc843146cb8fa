//! Answers a search with `group_by` by a series of ordinary searches, which are called rounds.
//!
//! 1. The first round asks for a few rows for each group. Most searches end there.
//! 2. While groups are missing, a round asks for more rows, or excludes the known groups by a filter.
//! 3. While groups have fewer rows than `group_size`, a round includes only those.
//!
//! Each round returns the best rows that pass its filter. So the result is exact if the rounds are,
//! and otherwise has their recall. [`GroupedSearch`] performs no I/O: a view runs the rounds on its
//! indexes, and a coordinator on shards, at one watermark.
//!
//! Groups are ordered by their best row. A row belongs to the best group that has one of its values.
//! If there is none, it starts the group of its first value, and without a value it is a group alone.
//! See `journal/decisions/indexes/grouping.md`.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, Hash};

use tidegate_core::Result;
use tidegate_core::limits::MAX_K;
use tidegate_filter::{Filter, GroupAttribute, GroupValue, GroupValues, Scalar};
use tidegate_text::hybrid::count_fused_hits;

use crate::SearchQuery;
use crate::collector::Ranked;

/// A round asks for this many times the rows that the missing groups are expected to take.
const DISCOVERY_MARGIN: usize = 2;
/// Up to this many rows for each group, a longer round costs less than a filtered one.
const MAX_UNFILTERED_ROWS_PER_GROUP: usize = 20;
/// With more rows for each group, excluding the groups one by one costs less than fetching their rows.
const MAX_FETCHED_ROWS_PER_GROUP: usize = 250;
/// A round asks for this many times the rows that fill its groups, so that it usually gets all they have.
const FILL_MARGIN: usize = 4;

/// The fields `group_by` and `group_size` of a search, whose `k` then counts groups.
#[derive(Clone, Copy, Debug)]
pub struct Grouping<'a> {
    /// The attribute that the rows of a group have in common.
    pub attribute: &'a GroupAttribute,
    /// The most hits of a group.
    pub size: usize,
    /// Whether the search is one ranking of a hybrid search. It then fills no group, and returns
    /// all rows of its rounds.
    pub is_fused: bool,
}

impl SearchQuery<'_> {
    /// Returns the first round of a grouped search, and any other search unchanged.
    #[inline]
    pub fn get_first_round(&self) -> Self {
        let k = match self.grouping {
            None => self.k,
            Some(grouping) if grouping.is_fused => count_fused_hits(self.k),
            Some(_) => MAX_K.min(DISCOVERY_MARGIN * self.k),
        };
        Self {
            k,
            grouping: None,
            ..*self
        }
    }
}

/// An ordinary search within a grouped one.
#[derive(Debug)]
pub struct Round {
    /// The number of hits.
    pub k: usize,
    /// A [filter](GroupAttribute::format_filter) that the hits must pass too, or empty.
    pub group_filter: String,
}

/// Returns `filter` combined with the `group_filter` of a [`Round`].
pub fn add_group_filter(filter: Option<&Filter>, group_filter: &str) -> Result<Option<Filter>> {
    if group_filter.is_empty() {
        return Ok(filter.cloned());
    }
    let group_filter = Filter::parse_group_filter(group_filter)?;
    Ok(Some(match filter {
        Some(filter) => filter.intersect(&group_filter),
        None => group_filter,
    }))
}

enum Phase {
    Discovery,
    /// The pending round fills the groups with these keys.
    Fill {
        keys: Vec<Scalar<'static>>,
        /// Whether its filter passes the rows of one group only.
        is_isolated: bool,
    },
}

struct Candidate<K, T> {
    hit: Ranked<K, T>,
    values: GroupValues,
    state: RowState,
}

#[derive(Clone, Copy, PartialEq)]
enum RowState {
    Selected,
    /// Its group has `group_size` better rows.
    Surplus,
    /// It belongs to none of the best groups.
    Ungrouped,
}

struct Group {
    /// The index of its best row.
    row_index: usize,
    /// Its selected rows.
    row_count: usize,
}

/// The progress of one grouped search. A row has the identity `K` and the payload `T`.
pub struct GroupedSearch<'a, K, T> {
    grouping: Grouping<'a>,
    group_count: usize,
    /// The rows of all rounds, best first, except the dropped ones.
    rows: Vec<Candidate<K, T>>,
    /// The hashes of the keys of the dropped rows, which still count in the plan of a round.
    dropped_hashes: HashSet<u64>,
    /// At most `group_count`, best first.
    groups: Vec<Group>,
    /// The groups of which no further row exists.
    exhausted_keys: HashSet<Scalar<'static>>,
    phase: Phase,
    /// The `k` of the pending round.
    round_k: usize,
}

impl<'a, K: Clone + Eq + Hash, T> GroupedSearch<'a, K, T> {
    /// Starts `query`, which has `grouping`, and returns its first round.
    pub fn start(query: &SearchQuery<'_>, grouping: Grouping<'a>) -> (Self, Round) {
        let k = query.get_first_round().k;
        let search = Self {
            grouping,
            group_count: query.k,
            rows: Vec::new(),
            dropped_hashes: HashSet::default(),
            groups: Vec::new(),
            exhausted_keys: HashSet::default(),
            phase: Phase::Discovery,
            round_k: k,
        };
        (
            search,
            Round {
                k,
                group_filter: String::new(),
            },
        )
    }

    /// Declares that the first round has the best groups, however many hits it has.
    pub fn skip_discovery(&mut self) {
        self.phase = Phase::Fill {
            keys: Vec::new(),
            is_isolated: true,
        };
    }

    /// Takes the `hits` of the pending round, best first, with their values. Returns the next round.
    pub fn finish_round(&mut self, hits: Vec<(Ranked<K, T>, GroupValues)>) -> Option<Round> {
        let round = self.plan_next_round(hits)?;
        if !self.grouping.is_fused {
            self.drop_surplus_rows();
        }
        Some(round)
    }

    /// Returns the memory of the rows that are kept for the next round. `measure_hit` returns the heap
    /// bytes of one hit.
    pub fn measure_bytes(&self, measure_hit: impl Fn(&Ranked<K, T>) -> usize) -> usize {
        let measure_row = |row: &Candidate<K, T>| {
            let value_bytes: usize = row.values.iter().map(GroupValue::measure_bytes).sum();
            size_of_val(row) + measure_hit(&row.hit) + value_bytes
        };
        let row_bytes: usize = self.rows.iter().map(measure_row).sum();
        row_bytes + size_of::<u64>() * self.dropped_hashes.len()
    }

    fn plan_next_round(&mut self, hits: Vec<(Ranked<K, T>, GroupValues)>) -> Option<Round> {
        let is_exhausted = hits.len() < self.round_k;
        let (row_count, group_count) = (self.count_rows(), self.groups.len());
        let mut is_stalled = false;
        let earlier_keys: HashSet<_> = self.iter_values().map(|value| value.key.clone()).collect();
        self.add_rows(hits);
        match std::mem::replace(&mut self.phase, Phase::Discovery) {
            Phase::Discovery if is_exhausted => {
                let keys = self
                    .iter_values()
                    .filter(|value| !earlier_keys.contains(&value.key));
                self.exhausted_keys = keys.map(|value| value.key.clone()).collect();
            }
            Phase::Discovery
                if self.groups.len() < self.group_count && self.count_rows() > row_count =>
            {
                let new_group_count = self.groups.len().saturating_sub(group_count).max(1);
                return Some(
                    self.plan_discovery((self.count_rows() - row_count).div_ceil(new_group_count)),
                );
            }
            Phase::Discovery => {}
            Phase::Fill { keys, is_isolated } if is_exhausted || is_isolated => {
                self.exhausted_keys.extend(keys)
            }
            Phase::Fill { keys, .. } => {
                // Rows with several values can fill a round although they belong to other groups.
                let unfilled_keys: HashSet<_> =
                    self.iter_unfilled().map(|(_, value)| &value.key).collect();
                is_stalled = keys.iter().all(|key| unfilled_keys.contains(key));
            }
        }
        self.plan_fill(is_stalled)
    }

    /// Returns the hits, best first.
    pub fn into_hits(self) -> impl Iterator<Item = Ranked<K, T>> + use<K, T> {
        let is_fused = self.grouping.is_fused;
        let rows = self.rows.into_iter();
        rows.filter(move |row| row.state == RowState::Selected || is_fused)
            .map(|row| row.hit)
    }

    /// Returns the number of distinct rows in all rounds.
    fn count_rows(&self) -> usize {
        self.rows.len() + self.dropped_hashes.len()
    }

    /// Such a row can become a hit only if it or a better row has several values, and an earlier round
    /// has missed the best row of a group. It then counts as missed too, until a round returns it again.
    fn drop_surplus_rows(&mut self) {
        for row in (self.rows).extract_if(.., |row| row.state == RowState::Surplus) {
            let hash = self.dropped_hashes.hasher().hash_one(&row.hit.key);
            self.dropped_hashes.insert(hash);
        }
        self.assign_rows();
    }

    /// Merges `hits` into the rows, and assigns all rows to groups.
    fn add_rows(&mut self, mut hits: Vec<(Ranked<K, T>, GroupValues)>) {
        let known_rows: HashSet<_> = self.rows.iter().map(|row| &row.hit.key).collect();
        hits.retain(|(hit, _)| !known_rows.contains(&hit.key));
        if !self.dropped_hashes.is_empty() {
            for (hit, _) in &hits {
                let hash = self.dropped_hashes.hasher().hash_one(&hit.key);
                self.dropped_hashes.remove(&hash);
            }
        }
        self.rows
            .extend(hits.into_iter().map(|(hit, values)| Candidate {
                hit,
                values,
                state: RowState::Ungrouped,
            }));
        self.rows.sort_by_key(|row| row.hit.rank);
        self.assign_rows();
    }

    fn assign_rows(&mut self) {
        self.groups.clear();
        let mut group_indexes = HashMap::with_capacity(self.group_count);
        for (row_index, Candidate { values, state, .. }) in self.rows.iter_mut().enumerate() {
            let values = &*values;
            let known_index = values
                .iter()
                .filter_map(|value| group_indexes.get(&value.key))
                .min();
            let index = known_index.copied().unwrap_or(self.groups.len());
            if index == self.groups.len() && index < self.group_count {
                group_indexes.extend(values.first().map(|value| (&value.key, index)));
                self.groups.push(Group {
                    row_index,
                    row_count: 0,
                });
            }
            *state = match self.groups.get_mut(index) {
                None => RowState::Ungrouped,
                Some(group) if group.row_count == self.grouping.size => RowState::Surplus,
                Some(group) => {
                    group.row_count += 1;
                    RowState::Selected
                }
            };
        }
    }

    fn get_value(&self, group: &Group) -> Option<&GroupValue> {
        self.rows[group.row_index].values.first()
    }

    fn iter_values(&self) -> impl Iterator<Item = &GroupValue> {
        self.groups.iter().filter_map(|group| self.get_value(group))
    }

    /// Returns the index and the value of each group that may lack rows.
    fn iter_unfilled(&self) -> impl Iterator<Item = (usize, &GroupValue)> {
        let groups = self.groups.iter().enumerate();
        groups
            .filter(|(_, group)| group.row_count < self.grouping.size && !self.grouping.is_fused)
            .filter_map(|(index, group)| Some((index, self.get_value(group)?)))
            .filter(|(_, value)| !self.exhausted_keys.contains(&value.key))
    }

    fn plan_discovery(&mut self, rows_per_group: usize) -> Round {
        let mean_row_count = self.count_rows().div_ceil(self.groups.len());
        let k = DISCOVERY_MARGIN * mean_row_count * self.group_count;
        if k <= MAX_K.min(MAX_UNFILTERED_ROWS_PER_GROUP * self.group_count) {
            self.round_k = k;
            return Round {
                k,
                group_filter: String::new(),
            };
        }
        let rows_per_group = if rows_per_group > MAX_FETCHED_ROWS_PER_GROUP {
            1
        } else {
            rows_per_group
        };
        let values = Vec::from_iter(self.iter_values());
        // The filter passes the rows without a value again.
        let repeated_count = self.groups.len() - values.len();
        let new_count = DISCOVERY_MARGIN * rows_per_group * (self.group_count - self.groups.len());
        let group_filter = self.grouping.attribute.format_filter(&[], &values);
        self.round_k = MAX_K.min(repeated_count + new_count);
        Round {
            k: self.round_k,
            group_filter,
        }
    }

    fn plan_fill(&mut self, is_isolated: bool) -> Option<Round> {
        let max_group_count = if is_isolated {
            1
        } else {
            MAX_K / self.grouping.size
        };
        let (indexes, values): (Vec<_>, Vec<_>) =
            self.iter_unfilled().take(max_group_count).unzip();
        let better_groups = self.groups[..*indexes.first()?]
            .iter()
            .filter(|_| is_isolated);
        let excluded = Vec::from_iter(better_groups.filter_map(|group| self.get_value(group)));
        let round = Round {
            k: MAX_K.min(FILL_MARGIN * self.grouping.size * values.len()),
            group_filter: self.grouping.attribute.format_filter(&values, &excluded),
        };
        let keys = values.iter().map(|value| value.key.clone()).collect();
        (self.phase, self.round_k) = (Phase::Fill { keys, is_isolated }, round.k);
        Some(round)
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;
    use serde_json::{Value, json};

    use super::*;
    use crate::collector::Rank;

    /// Returns the indexes of the selected `rows`, which are best first, and the number of rounds.
    fn run_rounds(rows: &[Value], k: usize, size: usize) -> (Vec<usize>, usize) {
        let attribute = &GroupAttribute::parse("g").unwrap();
        let grouping = Grouping {
            attribute,
            size,
            is_fused: false,
        };
        let query = SearchQuery {
            k,
            grouping: Some(grouping),
            ..SearchQuery::default()
        };
        let rows = Vec::from_iter(rows.iter().map(|value| json!({"g": value}).to_string()));
        let (mut search, mut round) = GroupedSearch::start(&query, grouping);
        for round_count in 1.. {
            let filter = add_group_filter(None, &round.group_filter).unwrap();
            let matches = rows
                .iter()
                .enumerate()
                .filter(|(_, row)| filter.as_ref().is_none_or(|filter| filter.matches(row)));
            let hits = matches.take(round.k).map(|(key, row)| {
                let hit = Ranked {
                    rank: Rank::new(key as f64),
                    key,
                    item: (),
                };
                (hit, attribute.list_values(row).unwrap())
            });
            match search.finish_round(hits.collect()) {
                Some(next) => round = next,
                None => return (search.into_hits().map(|hit| hit.key).collect(), round_count),
            }
        }
        unreachable!("the range has no end")
    }

    fn select_rows(rows: &[Value], k: usize, size: usize) -> Vec<usize> {
        let (mut groups, mut selected) = (Vec::<(Option<&Value>, usize)>::new(), Vec::new());
        for (index, row) in rows.iter().enumerate() {
            let values = row
                .as_array()
                .map_or(std::slice::from_ref(row), Vec::as_slice);
            let is_member =
                |group: &(Option<&Value>, _)| group.0.is_some_and(|value| values.contains(value));
            let position = groups.iter().position(is_member).unwrap_or_else(|| {
                groups.push((values.first().filter(|value| !value.is_null()), 0));
                groups.len() - 1
            });
            groups[position].1 += 1;
            selected.extend((position < k && groups[position].1 <= size).then_some(index));
        }
        selected
    }

    #[test]
    fn exact_rounds_give_the_best_rows_of_the_best_groups() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..400 {
            let (value_count, skew) = (rng.random_range(1.0..40.0), rng.random_range(1..12));
            let unusual_share = [0.0, 0.05, 0.6][rng.random_range(0..3)];
            let draw_value =
                |rng: &mut StdRng| json!((rng.random::<f64>().powi(skew) * value_count) as u32);
            let rows = Vec::from_iter((0..rng.random_range(0..300)).map(|_| {
                match rng.random_bool(unusual_share) {
                    false => draw_value(&mut rng),
                    true if rng.random_ratio(1, 10) => Value::Null,
                    true => (0..rng.random_range(0..4))
                        .map(|_| draw_value(&mut rng))
                        .collect(),
                }
            }));
            let (k, size) = (rng.random_range(1..15), rng.random_range(1..5));
            assert_eq!(
                run_rounds(&rows, k, size).0,
                select_rows(&rows, k, size),
                "{k} {size} {rows:?}"
            );
        }
    }

    #[test]
    fn only_the_selected_rows_are_kept_between_rounds() {
        let attribute = &GroupAttribute::parse("g").unwrap();
        let grouping = Grouping {
            attribute,
            size: 2,
            is_fused: false,
        };
        let query = SearchQuery {
            k: 100,
            grouping: Some(grouping),
            ..SearchQuery::default()
        };
        let (mut search, mut round) = GroupedSearch::start(&query, grouping);
        // Each round finds one more group, and each hit holds a reference to `payload`.
        let payload = std::rc::Rc::new(());
        for group_count in 1..10 {
            let values = attribute.list_values(&json!({"g": group_count}).to_string());
            let hits = (0..round.k).map(|index| {
                let key = group_count * MAX_K + index;
                let (rank, item) = (Rank::new(key as f64), payload.clone());
                (Ranked { rank, key, item }, values.clone().unwrap())
            });
            round = search.finish_round(hits.collect()).unwrap();
            assert_eq!(std::rc::Rc::strong_count(&payload) - 1, 2 * group_count);
        }
    }

    #[test]
    fn rounds_are_few() {
        for (rows_per_group, k, size, expected_count) in [
            (2, 10, 1, 1),
            (20, 10, 1, 2),
            (3, 10, 4, 3),
            (1, 1000, 1, 1),
            (3000, 3, 1, 4),
        ] {
            let rows = Vec::from_iter((0..9000).map(|index| json!(index / rows_per_group)));
            let (selected, round_count) = run_rounds(&rows, k, size);
            assert_eq!(
                (selected.len(), round_count),
                (k * size.min(rows_per_group), expected_count)
            );
        }
    }
}
