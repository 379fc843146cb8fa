//! Counters and gauges that threads share.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use tidegate_shard::coordinator::CoordinatorMetrics;

/// A count of events.
#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn increment(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    pub(crate) fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Bounds the number of requests that are in some state at once.
#[derive(Debug)]
pub(crate) struct Limiter {
    capacity: usize,
    count: AtomicUsize,
}

/// One unit of a [`Limiter`]'s capacity, released on drop.
pub(crate) struct Permit<'a>(&'a Limiter);

impl Limiter {
    pub(crate) fn new(capacity: usize) -> Self {
        Self {
            capacity,
            count: AtomicUsize::new(0),
        }
    }

    pub(crate) fn try_acquire(&self) -> Option<Permit<'_>> {
        let increment = |count| (count < self.capacity).then_some(count + 1);
        self.count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment)
            .ok()?;
        Some(Permit(self))
    }

    pub(crate) fn get_count(&self) -> usize {
        self.count.load(Ordering::Relaxed)
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// A node's read counts since it started, and its current queue lengths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeMetrics {
    /// Reads that the gate admitted without waiting.
    pub reads_served: u64,
    /// Reads that the gate admitted after a wait.
    pub reads_waited: u64,
    /// Reads that another replica answered for this node.
    pub reads_forwarded: u64,
    /// Reads that the gate refused with `NOT_READY`.
    pub reads_refused: u64,
    /// Admitted reads that were shed with `OVERLOADED`.
    pub reads_shed: u64,
    /// Reads that wait for the watermark.
    pub wait_queue_length: usize,
    /// Admitted reads that wait for a worker thread.
    pub worker_queue_length: usize,
    /// Searches that wait for their shards.
    pub coordinated_search_count: usize,
    /// The requests that coordinated searches have made.
    pub coordinator: CoordinatorMetrics,
}
