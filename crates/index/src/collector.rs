//! The one ranking of hits, for searches of an index and for merging the hits of shards.
//!
//! A [`Collector`] keeps the best item of each key, for the best `limit` keys. The key is a row's
//! identity, which removes duplicates. The best keys of a union
//! are among the best keys of its parts, so the output of several collectors can be merged by another.
//!
//! Items are ordered by [`Rank`] and then by key. A rank holds a *distance*: any number that is lower
//! for a better row. [`ScoreScale`] converts it to the score that users see.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::hash::Hash;

use rustc_hash::FxHashMap;
use tidegate_core::Metric;

/// A search typically accepts this many candidates for each hit that it keeps.
const ACCEPTED_KEYS_PER_HIT: usize = 5;

/// The relation between scores and distances.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScoreScale {
    /// A higher score is better, as for cosine similarity, a dot product, BM25 or a fused score. The
    /// distance is the negated score.
    Similarity,
    /// A lower score is better. The distance is its square.
    Euclidean,
}

impl From<Metric> for ScoreScale {
    fn from(metric: Metric) -> Self {
        match metric {
            Metric::Cosine | Metric::Dot => Self::Similarity,
            Metric::L2 => Self::Euclidean,
        }
    }
}

impl ScoreScale {
    /// Returns the score of a row at `distance`.
    #[inline]
    pub fn to_score(self, distance: f64) -> f32 {
        match self {
            // Subtracting from zero never gives negative zero.
            Self::Similarity => 0.0 - distance as f32,
            Self::Euclidean => distance.sqrt() as f32,
        }
    }

    /// Returns the score of a row at `distance` if it underflows in float32, and otherwise 0.
    #[inline]
    pub fn to_tiny_score(self, distance: f64) -> f64 {
        match self {
            _ if self.to_score(distance).is_normal() => 0.0,
            Self::Similarity => 0.0 - distance,
            Self::Euclidean => distance.sqrt(),
        }
    }

    /// Returns a distance whose score is exactly `score`.
    #[inline]
    pub fn to_distance(self, score: impl Into<f64>) -> f64 {
        match self {
            Self::Similarity => 0.0 - score.into(),
            Self::Euclidean => score.into().powi(2),
        }
    }

    /// Returns whether `score` is at least as good as `threshold`.
    pub fn is_within(self, score: f32, threshold: f32) -> bool {
        match self {
            Self::Similarity => score >= threshold,
            Self::Euclidean => score <= threshold,
        }
    }

    /// Returns a distance just above that of every row with `score`.
    pub fn get_distance_above(self, score: f32) -> f64 {
        self.to_distance(match self {
            Self::Similarity => score.next_down(),
            Self::Euclidean => score.next_up(),
        })
    }
}

/// The position of a row in a ranking. The better rank is the lesser.
///
/// It is one integer, so that a comparison is one instruction: the bits of a float64 distance in sort
/// order, whose lowest bit is replaced by 0 for an own row and by 1 for any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank(i64);

impl Rank {
    /// Returns the rank of a row at `distance` that the session's token does not name.
    #[inline]
    pub fn new(distance: f64) -> Self {
        let magnitude = distance.abs().to_bits().cast_signed() & !1;
        Self(
            if distance.is_sign_negative() {
                -magnitude
            } else {
                magnitude
            } | 1,
        )
    }

    /// Returns the rank of a row at `distance` that the session's token names. It precedes all other
    /// rows with the same score.
    #[inline]
    pub fn for_own_row(scale: ScoreScale, mut distance: f64) -> Self {
        let score = scale.to_score(distance);
        if scale == ScoreScale::Euclidean && score.is_normal() {
            // The square root maps several distances to `score`. This is the lowest of them.
            let midpoint = f64::midpoint(score.next_down().into(), score.into());
            distance = midpoint.next_up().powi(2).next_up();
        }
        Self(Self::new(distance).0 & !1)
    }

    /// Returns the rank of a row with `score`.
    pub fn from_score(scale: ScoreScale, score: impl Into<f64>, is_own_row: bool) -> Self {
        let distance = scale.to_distance(score);
        if is_own_row {
            Self::for_own_row(scale, distance)
        } else {
            Self::new(distance)
        }
    }

    /// Returns the distance by which the row is ranked.
    #[inline]
    pub fn get_distance(self) -> f64 {
        let bits = self.0 & !1;
        f64::from_bits(bits.unsigned_abs() | (bits & i64::MIN).cast_unsigned())
    }
}

/// An item of a [`Collector`]. It is compared by `rank` and `key` alone.
#[derive(Clone, Copy, Debug)]
pub struct Ranked<K, T> {
    /// Its position.
    pub rank: Rank,
    /// A collector keeps one item with this key.
    pub key: K,
    /// The payload.
    pub item: T,
}

impl<K: Ord, T> PartialEq for Ranked<K, T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<K: Ord, T> Eq for Ranked<K, T> {}

impl<K: Ord, T> Ord for Ranked<K, T> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        (self.rank, &self.key).cmp(&(other.rank, &other.key))
    }
}

impl<K: Ord, T> PartialOrd for Ranked<K, T> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }

    // The heap uses these, which need no `Ordering` and rarely read the keys.
    #[inline]
    fn lt(&self, other: &Self) -> bool {
        if self.rank == other.rank {
            self.key < other.key
        } else {
            self.rank < other.rank
        }
    }

    #[inline]
    fn le(&self, other: &Self) -> bool {
        !other.lt(self)
    }

    #[inline]
    fn ge(&self, other: &Self) -> bool {
        !self.lt(other)
    }
}

/// Keeps the best item of each key, for the best `limit` keys.
pub struct Collector<K, T> {
    limit: usize,
    /// The worst item is on top.
    items: BinaryHeap<Ranked<K, T>>,
    /// The best rank of every key that has been in `items`.
    best_ranks: FxHashMap<K, Rank>,
    distance_bound: f64,
}

impl<K: Clone + Hash + Ord, T> Collector<K, T> {
    /// Creates an empty collector, without allocating.
    pub fn new(limit: usize) -> Self {
        Self {
            limit,
            items: BinaryHeap::new(),
            best_ranks: FxHashMap::default(),
            distance_bound: f64::INFINITY,
        }
    }

    /// Allocates the memory that a typical search of an index needs.
    pub fn reserve_capacity(&mut self) {
        self.items.reserve_exact(self.limit);
        self.best_ranks.reserve(ACCEPTED_KEYS_PER_HIT * self.limit);
    }

    /// Returns the distance beyond which no item can be kept. It is infinite until `limit` keys are
    /// known, here or elsewhere.
    #[inline]
    pub fn get_distance_bound(&self) -> f64 {
        self.distance_bound
    }

    /// Declares that another collector has `limit` keys within `distance`.
    pub fn set_distance_bound(&mut self, distance: f64) {
        self.distance_bound = self.distance_bound.min(distance);
    }

    /// Returns whether an item with `key` and at least as good a rank as `rank` has been kept, even if
    /// it has been displaced since.
    #[inline]
    pub fn has_accepted(&self, key: &K, rank: Rank) -> bool {
        self.best_ranks.get(key).is_some_and(|best| *best <= rank)
    }

    /// Returns the first key that was kept among those equal to `key`.
    pub fn find_accepted_key(&self, key: &K) -> Option<&K> {
        self.best_ranks.get_key_value(key).map(|(key, _)| key)
    }

    /// Returns whether one of the items has `key`.
    pub fn contains_key(&self, key: &K) -> bool {
        self.best_ranks.get(key).is_some_and(|&rank| {
            self.get_last()
                .is_none_or(|last| (rank, key) <= (last.rank, &last.key))
        })
    }

    /// Keeps `item` if it is the best of `key`, and that is among the best keys. Of a key's items with
    /// equal ranks, the first is kept.
    #[inline]
    pub fn insert(&mut self, rank: Rank, key: K, item: T) {
        let ranked = Ranked { rank, key, item };
        if self.get_last().map_or_else(
            || rank.get_distance() > self.distance_bound,
            |last| *last < ranked,
        ) {
            return;
        }
        match self.best_ranks.entry(ranked.key.clone()) {
            Entry::Occupied(best) if *best.get() <= rank => return,
            Entry::Occupied(mut best) => {
                best.insert(rank);
                self.items.retain(|other| other.key != ranked.key);
            }
            Entry::Vacant(best) => {
                best.insert(rank);
            }
        }
        if self.items.len() < self.limit {
            self.items.push(ranked);
        } else if let Some(mut worst) = self.items.peek_mut() {
            *worst = ranked;
        }
        if let Some(last) = self.get_last() {
            self.distance_bound = last.rank.get_distance();
        }
    }

    /// Inserts the items of `other`.
    pub fn merge(&mut self, other: Self) {
        for Ranked { rank, key, item } in other.items {
            self.insert(rank, key, item);
        }
    }

    /// Returns the worst item.
    #[inline]
    pub fn get_worst(&self) -> Option<&Ranked<K, T>> {
        self.items.peek()
    }

    /// Returns the worst item if there are `limit` items.
    #[inline]
    pub fn get_last(&self) -> Option<&Ranked<K, T>> {
        self.get_worst().filter(|_| self.items.len() == self.limit)
    }

    /// Returns the items, in no particular order.
    #[inline]
    pub fn as_slice(&self) -> &[Ranked<K, T>] {
        self.items.as_slice()
    }

    /// Returns the items, best first.
    pub fn into_sorted_vec(self) -> Vec<Ranked<K, T>> {
        let mut items = self.items.into_vec();
        items.sort_unstable();
        items
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn collect_items(limit: usize, items: &[(Rank, u32)]) -> Collector<u32, ()> {
        let mut collector = Collector::new(limit);
        for &(rank, key) in items {
            collector.insert(rank, key, ());
        }
        collector
    }

    #[test]
    fn merged_collectors_keep_the_best_item_of_the_best_keys() {
        let mut rng = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let (limit, key_count) = (rng.random_range(1..12), rng.random_range(1..40));
            let mut items = Vec::from_iter((0..rng.random_range(0..80)).map(|_| {
                let distance = rng.random_range(-8..8).into();
                let rank = match rng.random_ratio(1, 5) {
                    true => Rank::for_own_row(ScoreScale::Similarity, distance),
                    false => Rank::new(distance),
                };
                (rank, rng.random_range(0..key_count))
            }));
            let mut merged = Collector::new(limit);
            for part in items.chunks(rng.random_range(1..80)) {
                merged.merge(collect_items(limit, part));
            }

            items.sort();
            let mut seen_keys = std::collections::HashSet::new();
            items.retain(|&(_, key)| seen_keys.insert(key));
            items.truncate(limit);
            for key in 0..key_count {
                assert_eq!(
                    merged.contains_key(&key),
                    items.iter().any(|item| item.1 == key)
                );
            }
            let actual = merged.into_sorted_vec();
            assert!(actual.iter().map(|hit| (hit.rank, hit.key)).eq(items));
        }
    }

    #[test]
    fn an_own_row_precedes_exactly_the_rows_whose_score_is_not_better() {
        let mut rng = StdRng::seed_from_u64(2);
        for scale in [ScoreScale::Similarity, ScoreScale::Euclidean] {
            let starts = std::iter::repeat_with(|| rng.random_range(0.0..50.0));
            for start in starts.take(2000).chain([0.0, 4f32.next_down()]) {
                let distances = std::iter::successors(Some(start), |value| Some(value.next_up()));
                let distances = distances.take(5).map(f64::from);
                for own_distance in distances.clone() {
                    let own_rank = Rank::for_own_row(scale, own_distance);
                    let own_score = scale.to_score(own_distance);
                    assert_eq!(scale.to_score(own_rank.get_distance()), own_score);
                    for distance in distances.clone() {
                        let is_as_good = scale.is_within(own_score, scale.to_score(distance));
                        assert_eq!(own_rank < Rank::new(distance), is_as_good);
                    }
                }
            }
        }
    }

    #[test]
    fn an_external_bound_rejects_farther_items() {
        let mut collector = Collector::new(3);
        collector.set_distance_bound(1.5);
        for key in 0..3 {
            collector.insert(Rank::new(key.into()), key, ());
        }
        assert_eq!(collector.as_slice().len(), 2);
    }
}
