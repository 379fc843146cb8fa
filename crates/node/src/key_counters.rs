//! Sums by API key, for the metrics.

use std::collections::HashMap;

use parking_lot::Mutex;
use thread_local::ThreadLocal;

/// The low bits of the hash of an API key, which a [`Flow`](crate::executor::Flow) has room for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyTag(pub(crate) u64);

impl KeyTag {
    pub(crate) const BIT_COUNT: u32 = 40;

    /// Returns the tag of the key with a [`key_hash`](crate::ResponseAccount::key_hash).
    pub fn new(key_hash: u64) -> Self {
        Self(key_hash & ((1 << Self::BIT_COUNT) - 1))
    }
}

/// A counter for each key. Each thread has its own part, so that adding never waits for another.
#[derive(Default)]
pub struct KeyCounters(ThreadLocal<Mutex<HashMap<KeyTag, u64>>>);

impl KeyCounters {
    /// Adds `amount` to the counter of `key`.
    pub fn add(&self, key: KeyTag, amount: u64) {
        *self.0.get_or_default().lock().entry(key).or_default() += amount;
    }

    /// Returns the counters that have been added to.
    pub fn sum_counts(&self) -> HashMap<KeyTag, u64> {
        let mut sums = HashMap::new();
        for counts in &self.0 {
            let counts = counts.lock().clone();
            for (key, count) in counts {
                *sums.entry(key).or_default() += count;
            }
        }
        sums
    }
}
