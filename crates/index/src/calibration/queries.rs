//! Hands real queries from the searching threads to the calibrator.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash, Hasher};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashSet};
use tidegate_filter::Filter;
use tidegate_kernels::ExactQuery;
use tidegate_store::{Slot, TableView};
use xxhash_rust::xxh3::xxh3_64;

use super::model::Objective;
use super::synthetic::RowMask;
use super::{MAX_SAMPLED_K, MIN_SAMPLED_K};
use crate::read::top_hits::{Criteria, TopHits};

/// The most queries that wait for the calibrator.
pub(super) const MAX_QUEUED_QUERIES: usize = 224;
/// A query is a repeat if it equals one of up to this many earlier ones.
const MAX_HASH_COUNT: usize = 512;
/// The most that the filters of the queue, and those of the audit, may hold besides the newest one.
pub(super) const MAX_TOTAL_FILTER_BYTES: usize = 2 << 20;

/// Searches whose recall is measured together, so that rare hard ones cannot hide behind easy ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum SearchKind {
    /// 10 hits among all rows of the index.
    Top10,
    /// Fewer hits, or those within a user's threshold.
    SmallK,
    /// More hits among all rows of the index.
    LargeK,
    /// 10 or more hits among some of its rows.
    Filtered,
    /// The hits that beat those of other shards.
    Bounded,
}

impl SearchKind {
    pub const ALL: [Self; 5] = [
        Self::Top10,
        Self::SmallK,
        Self::LargeK,
        Self::Filtered,
        Self::Bounded,
    ];

    pub(super) fn new(objective: Objective, k: usize, is_filtered: bool) -> Self {
        match objective {
            Objective::Bounded => Self::Bounded,
            Objective::First => Self::SmallK,
            _ if is_filtered => Self::Filtered,
            _ if k > MIN_SAMPLED_K => Self::LargeK,
            Objective::Half | Objective::All => Self::Top10,
        }
    }
}

/// Where a sampled query comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Origin {
    /// A user's search.
    #[default]
    Real,
    /// A stored row, which is left out of its hits.
    StoredRow,
    /// A stored row with noise.
    NoisyRow,
    /// Mostly noise.
    OffTopic,
    /// A point between several rows.
    Mixture,
    /// A point between an outlier and another row, whose best hit lies apart from the others.
    IsolatedRow,
    /// A point near a row whose neighbors are filtered out or deleted.
    HiddenTopic,
}

/// A search to repeat under several rules.
#[derive(Clone, Default)]
pub(crate) struct SampledQuery {
    pub vector: Box<[f32]>,
    pub k: usize,
    pub objective: Objective,
    /// See [`TopHits::set_distance_bound`].
    pub distance_bound: Option<f64>,
    pub filter: Option<Filter>,
    pub mask: Option<RowMask>,
    /// The share of the rows of the index that pass `filter` and `mask`.
    pub match_fraction: f32,
    /// The stored row that `vector` belongs to.
    pub excluded_slot: Option<Slot>,
    pub origin: Origin,
    /// The rows that `vector` was made of. They can be neighbors that even a reference search misses.
    pub source_slots: Vec<Slot>,
}

impl SampledQuery {
    /// Copies a real search.
    pub fn from_search(hits: &TopHits<'_>, match_fraction: f32) -> Self {
        let criteria = hits.criteria;
        Self {
            vector: criteria.query.get_vector().into(),
            k: criteria.k.min(MAX_SAMPLED_K),
            objective: hits.get_objective(),
            distance_bound: hits.get_external_bound(),
            filter: criteria.filter.cloned(),
            match_fraction,
            excluded_slot: criteria.excluded_slot,
            ..Self::default()
        }
    }

    pub fn get_kind(&self) -> SearchKind {
        SearchKind::new(
            self.objective,
            self.k,
            self.match_fraction < 1.0 || self.mask.is_some(),
        )
    }

    /// Returns the criteria that repeat the search on `table`. `query` holds its vector.
    pub fn create_criteria<'a>(
        &'a self,
        table: TableView<'a>,
        query: &'a ExactQuery,
    ) -> Criteria<'a> {
        Criteria {
            table,
            query,
            k: self.k,
            filter: self.filter.as_ref(),
            excluded_slot: self.excluded_slot,
        }
    }

    fn compute_hash(&self) -> u64 {
        let vector_hash = xxh3_64(bytemuck::cast_slice(&self.vector));
        FxBuildHasher.hash_one((vector_hash, self.k, &self.filter))
    }
}

/// Estimates the memory of `filter`.
pub(super) fn count_filter_bytes(filter: Option<&Filter>) -> usize {
    let mut counter = ByteCounter(0);
    filter.hash(&mut counter);
    counter.0
}

/// Measures a value by the bytes that it hashes.
struct ByteCounter(usize);

impl Hasher for ByteCounter {
    fn write(&mut self, bytes: &[u8]) {
        self.0 += bytes.len();
    }

    fn finish(&self) -> u64 {
        self.0 as u64
    }
}

/// Distinct real queries. Repeats of one query are not independent samples.
pub(super) struct QueryQueue {
    /// How many more offers to consider. Repeats count, which bounds the cost to searches.
    requested_count: AtomicUsize,
    /// The offers since the last requested one.
    surplus_count: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with the bytes of its filter, oldest first.
    queries: VecDeque<(SampledQuery, usize)>,
    hashes: FxHashSet<u64>,
}

impl State {
    /// Adds `query`, and drops the oldest ones if their filters take too much memory.
    fn push_query(&mut self, query: SampledQuery) {
        let mut total_bytes: usize = self.queries.iter().map(|entry| entry.1).sum();
        while let Some((_, bytes)) = self
            .queries
            .pop_front_if(|_| total_bytes > MAX_TOTAL_FILTER_BYTES)
        {
            total_bytes -= bytes;
        }
        let bytes = count_filter_bytes(query.filter.as_ref());
        self.queries.push_back((query, bytes));
    }
}

impl Default for QueryQueue {
    fn default() -> Self {
        Self {
            requested_count: AtomicUsize::new(MAX_QUEUED_QUERIES),
            surplus_count: AtomicUsize::new(0),
            state: Mutex::default(),
        }
    }
}

impl QueryQueue {
    /// Queues the result of `copy_query` if a query has been requested. Later offers compete for the
    /// position of the newest one with equal chances, or else only the first search of a batch would be sampled.
    #[inline]
    pub fn offer_query(&self, copy_query: impl FnOnce() -> SampledQuery) {
        if self.is_request_filled() {
            let surplus_count = self.surplus_count.fetch_add(1, Ordering::Relaxed);
            if rand::random_range(0..surplus_count + 2) > 0 {
                return;
            }
        }
        let Some(mut state) = self.state.try_lock() else {
            return;
        };
        let is_surplus = self.is_request_filled();
        if !is_surplus {
            self.requested_count.fetch_sub(1, Ordering::Relaxed);
            self.surplus_count.store(0, Ordering::Relaxed);
        } else if state.queries.is_empty() {
            return;
        }
        if state.hashes.len() >= MAX_HASH_COUNT {
            state.hashes.clear();
        }
        let query = copy_query();
        if state.hashes.insert(query.compute_hash()) {
            state.queries.pop_back_if(|_| is_surplus);
            state.push_query(query);
        }
    }

    /// Returns whether as many queries were offered as were requested.
    fn is_request_filled(&self) -> bool {
        self.requested_count.load(Ordering::Relaxed) == 0
    }

    /// Requests the offers that would fill the queue, and returns whether it has a query.
    pub fn request_queries(&self) -> bool {
        let state = self.state.lock();
        let missing_count = MAX_QUEUED_QUERIES - state.queries.len();
        self.requested_count.store(missing_count, Ordering::Relaxed);
        !state.queries.is_empty()
    }

    /// Returns about how many searches there have been since a query was last taken.
    pub fn get_surplus_count(&self) -> usize {
        self.surplus_count.load(Ordering::Relaxed)
    }

    /// Takes the newest query, which shows a change in the queries soonest.
    pub fn take_query(&self) -> Option<SampledQuery> {
        self.surplus_count.store(0, Ordering::Relaxed);
        Some(self.state.lock().queries.pop_back()?.0)
    }

    /// Accepts repeats of earlier queries, whose samples are outdated.
    pub fn forget_repeats(&self) {
        self.state.lock().hashes.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn offer_filter(queue: &QueryQueue, component: usize, filter: &str) {
        queue.offer_query(|| SampledQuery {
            vector: [component as f32].into(),
            filter: Some(Filter::parse(filter).unwrap()),
            ..SampledQuery::default()
        });
    }

    #[test]
    fn long_filters_are_sampled_within_a_memory_limit() {
        let queue = QueryQueue::default();
        let filter = format!(r#"{{"a":"{}"}}"#, "x".repeat(MAX_TOTAL_FILTER_BYTES / 4));
        (0..20).for_each(|component| offer_filter(&queue, component, &filter));
        let components = std::iter::from_fn(|| Some(queue.take_query()?.vector[0]));
        assert_eq!(Vec::from_iter(components), [19.0, 18.0, 17.0, 16.0]);
    }

    #[test]
    fn each_search_of_a_batch_with_one_vector_is_sampled() {
        let queue = QueryQueue::default();
        let filters = [r#"{"a":0}"#, r#"{"a":1}"#, r#"{"a":2}"#];
        let samples = Vec::from_iter((0..600).map(|step| {
            queue.request_queries();
            for batch in 0..4 {
                filters
                    .iter()
                    .for_each(|filter| offer_filter(&queue, 4 * step + batch, filter));
            }
            queue.take_query().unwrap().filter.unwrap()
        }));
        for filter in filters.map(|filter| Filter::parse(filter).unwrap()) {
            let count = samples.iter().filter(|&other| *other == filter).count();
            assert!(count > 120, "{count} samples of {filter:?}");
        }
    }

    #[test]
    fn repeats_are_dropped_but_count_towards_the_request() {
        let queue = QueryQueue::default();
        let offer_queries = |distinct_count: usize| {
            for index in 0..1_000 {
                let vector = [(index % distinct_count) as f32].into();
                queue.offer_query(|| SampledQuery {
                    vector,
                    ..SampledQuery::default()
                });
            }
            assert!(queue.is_request_filled());
            std::iter::from_fn(|| queue.take_query()).count()
        };
        assert_eq!(offer_queries(3), 3);
        assert_eq!(offer_queries(100), 0);
        assert!(!queue.request_queries());
        assert_eq!(offer_queries(100), 97);
    }
}
