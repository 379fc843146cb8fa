//! Keeps the indexes in step with the row store.
//!
//! ```text
//! apply thread ─► ChangeFeed ─► Backlog (tail first) ─► indexer thread ─► main structure
//!                     └───────► expired rows ─────────► indexer thread ─► removal, slot release
//! ```
//!
//! A slot is removed from the indexes, and then released to the store for reuse, only when its
//! expiry is at or below the *floor*, under which no view can be opened, and below every open view.

mod agenda;
pub(crate) mod backlog;
pub(crate) mod feed;
pub(crate) mod history;
pub(crate) mod indexer;
pub(crate) mod pools;
mod reclaimer;
pub(crate) mod tracked_index;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tidegate_core::Timestamp;
use tidegate_core::limits::MAX_TIMEOUT_MS;
use tidegate_store::{Store, Subscription};

use self::feed::ChangeFeed;
use crate::context::EngineContext;

/// One subscription and its indexes. A reset of the store replaces the whole pipeline.
pub(crate) struct Pipeline {
    pub feed: Arc<ChangeFeed>,
    pub subscription: Subscription,
    floor: AtomicU64,
    /// The oldest timestamp that was requested since the reclaimer's last round, or `u64::MAX`.
    oldest_request: AtomicU64,
    is_memory_low: AtomicBool,
}

impl Pipeline {
    pub fn start(store: &Store, context: &Arc<EngineContext>) -> Self {
        let (feed, subscription) = ChangeFeed::subscribe(store, context);
        Self {
            feed,
            subscription,
            floor: AtomicU64::new(0),
            oldest_request: AtomicU64::new(u64::MAX),
            is_memory_low: AtomicBool::new(false),
        }
    }

    /// Keeps the floor from passing `timestamp` for the history duration, unless that would keep
    /// more history than the longest request needs.
    pub fn retain_history(&self, timestamp: Timestamp) {
        let age = self
            .feed
            .get_received_timestamp()
            .saturating_duration_since(timestamp);
        // Most calls only read the shared value.
        if timestamp.0 < self.oldest_request.load(Ordering::Relaxed)
            && age.as_millis() <= MAX_TIMEOUT_MS.into()
        {
            self.oldest_request
                .fetch_min(timestamp.0, Ordering::Relaxed);
        }
    }

    pub fn set_memory_low(&self, is_memory_low: bool) {
        self.is_memory_low.store(is_memory_low, Ordering::Relaxed);
    }

    fn take_oldest_request(&self) -> Timestamp {
        Timestamp(self.oldest_request.swap(u64::MAX, Ordering::Relaxed))
    }

    /// Refuses new views below `target`. Returns it, or the watermark of an older open view.
    fn raise_floor(&self, target: Timestamp) -> Timestamp {
        self.floor.fetch_max(target.0, Ordering::Release);
        self.subscription.raise_floor(target)
    }

    /// Returns the lowest timestamp at which a view can be opened.
    fn get_floor(&self) -> Timestamp {
        let floor = Timestamp(self.floor.load(Ordering::Acquire).max(1));
        floor.max(self.subscription.get_complete_timestamp())
    }

    /// Returns whether an index whose watermark is `watermark` can serve reads.
    pub fn can_serve(&self, watermark: Timestamp) -> bool {
        !self.feed.is_reset() && watermark >= self.get_floor()
    }

    /// Returns whether every serving index can serve reads.
    pub fn is_ready(&self) -> bool {
        !self.feed.is_reset()
            && self.feed.get_available_timestamp() >= self.subscription.get_complete_timestamp()
            && (!self.feed.is_stalled() || self.feed.get_lowest_watermark() >= self.get_floor())
    }
}
