//! The timestamps of one slot, which readers load while the writer reuses it.
//!
//! The writer stores the commit timestamp before the expiry, and a reader loads them in the opposite
//! order. `crate::pin_model` checks this file under loom.

use std::sync::atomic::Ordering;

use tidegate_core::Timestamp;

use super::AtomicU64;
use crate::table::Lifetime;

/// A [`Lifetime`] with one writer. It is empty at first.
#[derive(Default)]
pub(super) struct AtomicLifetime {
    commit_timestamp: AtomicU64,
    expiry_timestamp: AtomicU64,
}

impl AtomicLifetime {
    #[inline]
    pub fn load(&self) -> Lifetime {
        let expiry_timestamp = Timestamp(self.expiry_timestamp.load(Ordering::Acquire));
        let commit_timestamp = Timestamp(self.commit_timestamp.load(Ordering::Acquire));
        Lifetime {
            commit_timestamp,
            expiry_timestamp,
        }
    }

    /// Marks the slot as holding a version that has not been committed.
    #[inline]
    pub fn stage(&self) {
        self.commit_timestamp
            .store(Timestamp::MAX.0, Ordering::Release);
    }

    /// Makes the version live from `timestamp` on.
    #[inline]
    pub fn start(&self, timestamp: Timestamp) {
        self.commit_timestamp.store(timestamp.0, Ordering::Release);
        self.expire(Timestamp::MAX);
    }

    #[inline]
    pub fn expire(&self, timestamp: Timestamp) {
        self.expiry_timestamp.store(timestamp.0, Ordering::Release);
    }
}
