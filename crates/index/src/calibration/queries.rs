//! Hands real queries from the searching threads to the calibrator.

use std::hash::{Hash, Hasher};
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use tidegate_filter::Filter;
use xxhash_rust::xxh3::xxh3_64;

use super::SearchClass;
use crate::read::top_hits::Criteria;

/// The most queries that wait for the calibrator.
pub(super) const MAX_QUEUED_QUERIES: usize = 224;
/// A query is a repeat if it equals one of up to this many earlier ones.
const MAX_HASH_COUNT: usize = 512;
/// A larger filter is not sampled, because the queue and the audit keep hundreds of copies.
const MAX_FILTER_BYTES: usize = 16 << 10;

/// A search to repeat at other efforts.
#[derive(Default)]
pub(super) struct SampledQuery {
    pub vector: Box<[f32]>,
    pub k: usize,
    pub filter: Option<Filter>,
    /// The share of the rows of the index that pass `filter`.
    pub match_fraction: f32,
    /// The stored row that `vector` belongs to.
    pub excluded_slot: Option<u32>,
}

impl SampledQuery {
    /// Copies a real search, unless its filter is too large.
    pub fn from_search(
        class: SearchClass,
        criteria: &Criteria<'_>,
        match_fraction: f32,
    ) -> Option<Self> {
        let mut filter_bytes = ByteCounter(0);
        criteria.filter.hash(&mut filter_bytes);
        (filter_bytes.0 <= MAX_FILTER_BYTES).then(|| Self {
            vector: criteria.query.get_vector().into(),
            k: class.get_sampled_k(criteria.k),
            filter: criteria.filter.cloned(),
            match_fraction,
            excluded_slot: None,
        })
    }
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
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    queries: Vec<SampledQuery>,
    hashes: FxHashSet<u64>,
}

impl Default for QueryQueue {
    fn default() -> Self {
        Self {
            requested_count: AtomicUsize::new(MAX_QUEUED_QUERIES),
            state: Mutex::default(),
        }
    }
}

impl QueryQueue {
    /// Queues the result of `copy_query` if a query has been requested. Otherwise it costs one load.
    #[inline]
    pub fn offer_query(&self, copy_query: impl FnOnce() -> Option<SampledQuery>) {
        if !self.is_request_filled()
            && let Some(mut state) = self.state.try_lock()
            && !self.is_request_filled()
        {
            self.requested_count.fetch_sub(1, Ordering::Relaxed);
            if state.hashes.len() >= MAX_HASH_COUNT {
                state.hashes.clear();
            }
            if let Some(query) = copy_query()
                && state
                    .hashes
                    .insert(xxh3_64(bytemuck::cast_slice(&query.vector)))
            {
                state.queries.push(query);
            }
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

    /// Takes the newest query, which shows a change in the queries soonest.
    pub fn take_query(&self) -> Option<SampledQuery> {
        self.state.lock().queries.pop()
    }

    /// Accepts repeats of earlier queries, because many rows have changed since.
    pub fn forget_repeats(&self) {
        self.state.lock().hashes.clear();
    }

    /// Drops the waiting queries and accepts repeats of earlier ones, whose samples are outdated.
    pub fn clear(&self) {
        *self.state.lock() = State::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeats_are_dropped_but_count_towards_the_request() {
        let queue = QueryQueue::default();
        let offer_queries = |distinct_count: usize| {
            for index in 0..1_000 {
                let vector = [(index % distinct_count) as f32].into();
                queue.offer_query(|| {
                    Some(SampledQuery {
                        vector,
                        ..SampledQuery::default()
                    })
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
