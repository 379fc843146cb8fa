//! The unit of fairness among reads, and the measured cost of each one's reads.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use tidegate_core::RowKey;

use crate::{KeyCounters, KeyTag};

/// Flows that share an entry of [`ReadCosts`] only blur each other's estimate.
const COST_ENTRY_COUNT: usize = 1024;
/// An estimate is the mean of about this many reads.
const SMOOTHED_READ_COUNT: u32 = 32;
const KEY_TAG_SHIFT: u32 = u64::BITS - KeyTag::BIT_COUNT;
/// The bits between the key's tag and the index in [`ReadCosts`].
const TENANT_MASK: u64 = (1 << KEY_TAG_SHIFT) - COST_ENTRY_COUNT as u64;

/// Identifies the reads of one API key in one collection, or its searches for one tenant there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Flow(pub(super) u64);

impl Flow {
    pub(crate) fn new(key_hash: u64, collection: &str) -> Self {
        let collection_hash = RowKey::from_id(collection).0;
        let low_bits = collection_hash.wrapping_add(key_hash) & (u64::MAX >> KeyTag::BIT_COUNT);
        Self(key_hash << KEY_TAG_SHIFT | low_bits)
    }

    /// Returns the flow of the searches for `tenant`, which shares its cost estimate with this one.
    pub(crate) fn with_tenant(self, tenant: &str) -> Self {
        if tenant.is_empty() {
            return self;
        }
        Self(self.0 ^ RowKey::from_id(tenant).0 & TENANT_MASK)
    }

    fn get_key_tag(self) -> KeyTag {
        KeyTag(self.0 >> KEY_TAG_SHIFT)
    }
}

/// The costs of reads, in nanoseconds.
pub(super) struct ReadCosts {
    /// The CPU time and the disk waits of the recent reads of each flow.
    means: Box<[AtomicU32; COST_ENTRY_COUNT]>,
    /// The CPU time of each key.
    pub(super) totals: KeyCounters,
}

impl ReadCosts {
    pub(super) fn new() -> Self {
        Self {
            means: Box::new([const { AtomicU32::new(0) }; _]),
            totals: KeyCounters::default(),
        }
    }

    fn get_entry(&self, flow: Flow) -> &AtomicU32 {
        &self.means[flow.0 as usize % COST_ENTRY_COUNT]
    }

    /// Returns the expected cost of the next read of `flow`.
    pub(super) fn estimate_cost(&self, flow: Flow) -> Duration {
        Duration::from_nanos(self.get_entry(flow).load(Ordering::Relaxed).into())
    }

    /// Adds `cpu_time` to the total of the key of `flow`.
    pub(super) fn charge_key(&self, flow: Flow, cpu_time: Duration) {
        self.totals
            .add(flow.get_key_tag(), cpu_time.as_nanos() as u64);
    }

    /// Records that `read_count` reads had `cost` together. Concurrent calls may count as one.
    pub(super) fn record_reads(&self, flow: Flow, read_count: usize, cost: Duration) {
        let total = self.estimate_cost(flow) * SMOOTHED_READ_COUNT + cost;
        let mean = total / (SMOOTHED_READ_COUNT + read_count as u32);
        let nanos = u32::try_from(mean.as_nanos()).unwrap_or(u32::MAX);
        self.get_entry(flow).store(nanos, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenants_have_their_own_flows_but_the_estimate_and_the_total_of_their_key() {
        let (costs, key_hash) = (ReadCosts::new(), RowKey::from_id("key").0);
        let flow = Flow::new(key_hash, "notes");
        let [first, second] = ["a", "b"].map(|tenant| flow.with_tenant(tenant));
        assert!(first != second && first != flow && flow.with_tenant("") == flow);
        costs.record_reads(first, 1, Duration::from_millis(1));
        costs.charge_key(first, Duration::from_millis(1));
        assert_eq!(costs.estimate_cost(second), costs.estimate_cost(first));
        assert_eq!(costs.totals.sum_counts()[&KeyTag::new(key_hash)], 1_000_000);
    }

    #[test]
    fn an_estimate_follows_the_recent_reads_of_its_flow() {
        let costs = ReadCosts::new();
        for cost in [500, 50].map(Duration::from_micros) {
            (0..100).for_each(|_| costs.record_reads(Flow(1), 4, 4 * cost));
            assert!(costs.estimate_cost(Flow(1)).abs_diff(cost) < Duration::from_micros(1));
        }
        assert_eq!(costs.estimate_cost(Flow(2)), Duration::ZERO);
    }
}
