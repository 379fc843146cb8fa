//! Hands real queries from the searching threads to the calibrator.

use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use xxhash_rust::xxh3::xxh3_64;

/// The most queries that wait for the calibrator.
pub(super) const MAX_QUEUED_QUERIES: usize = 224;
/// A query is a repeat if it equals one of up to this many earlier ones.
const MAX_HASH_COUNT: usize = 512;

/// Distinct real queries. Repeats of one query are not independent samples.
pub(super) struct QueryQueue {
    /// How many more offers to consider. Repeats count, which bounds the cost to searches.
    requested_count: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    vectors: Vec<Box<[f32]>>,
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
    /// Queues `vector` if a query has been requested. Otherwise it costs one load.
    #[inline]
    pub fn offer_query(&self, vector: &[f32]) {
        if !self.is_request_filled()
            && let Some(mut state) = self.state.try_lock()
            && !self.is_request_filled()
        {
            self.requested_count.fetch_sub(1, Ordering::Relaxed);
            if state.hashes.len() >= MAX_HASH_COUNT {
                state.hashes.clear();
            }
            if state.hashes.insert(xxh3_64(bytemuck::cast_slice(vector))) {
                state.vectors.push(vector.into());
            }
        }
    }

    /// Returns whether as many queries were offered as were requested.
    pub fn is_request_filled(&self) -> bool {
        self.requested_count.load(Ordering::Relaxed) == 0
    }

    /// Requests the offers that would fill the queue, and returns whether it has a query.
    pub fn request_queries(&self) -> bool {
        let state = self.state.lock();
        let missing_count = MAX_QUEUED_QUERIES - state.vectors.len();
        self.requested_count.store(missing_count, Ordering::Relaxed);
        !state.vectors.is_empty()
    }

    /// Takes the newest query, which shows a change in the queries soonest.
    pub fn take_query(&self) -> Option<Box<[f32]>> {
        self.state.lock().vectors.pop()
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
            (0..1_000).for_each(|index| queue.offer_query(&[(index % distinct_count) as f32]));
            assert!(queue.is_request_filled());
            std::iter::from_fn(|| queue.take_query()).count()
        };
        assert_eq!(offer_queries(3), 3);
        assert_eq!(offer_queries(100), 0);
        assert!(!queue.request_queries());
        assert_eq!(offer_queries(100), 97);
    }
}
