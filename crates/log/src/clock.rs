//! The physical part of commit timestamps.
//!
//! Timestamps never go back, so one leader with a clock far ahead would hold every later timestamp
//! ahead of real time, and request ids would look expired. The leader therefore proposes its own
//! clock only while that agrees with the median of the voters' clocks.

use std::collections::BTreeMap;
use std::time::SystemTime;

use parking_lot::Mutex;

use tidegate_core::Timestamp;
use tokio::sync::watch;

use crate::config::ReplicaId;
use crate::faults::LogFaults;
use crate::host::read_boot_time;

/// The largest difference from the median at which the local clock is trusted.
const MAX_DEVIATION_MS: u64 = 250;

/// The local wall clock and estimates of the peers' clocks.
pub(crate) struct ClusterClock {
    faults: watch::Receiver<LogFaults>,
    /// Each peer's wall clock minus the local boot time, which a local clock jump does not change.
    peer_offsets_ms: Mutex<BTreeMap<ReplicaId, u64>>,
}

impl ClusterClock {
    pub(crate) fn new(faults: watch::Receiver<LogFaults>) -> Self {
        Self {
            faults,
            peer_offsets_ms: Mutex::default(),
        }
    }

    /// Returns the local wall clock in milliseconds since the Unix epoch.
    pub(crate) fn read_local_ms(&self) -> u64 {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (unix_time.as_millis() as u64).saturating_add_signed(self.faults.borrow().clock_offset_ms)
    }

    /// Records the clock reading in a message that has just arrived from `peer`.
    pub(crate) fn record_peer(&self, peer: ReplicaId, clock_ms: u64) {
        let offset_ms = clock_ms.wrapping_sub(read_boot_time().as_millis() as u64);
        self.peer_offsets_ms.lock().insert(peer, offset_ms);
    }

    /// Returns the timestamp for a new entry. A leader has heard from a quorum of `voters`.
    pub(crate) fn propose_timestamp(&self, voters: impl Iterator<Item = ReplicaId>) -> Timestamp {
        let boot_ms = read_boot_time().as_millis() as u64;
        let offsets_ms = self.peer_offsets_ms.lock();
        let peer_clocks_ms = voters
            .filter_map(|voter| offsets_ms.get(&voter))
            .map(|offset_ms| offset_ms.wrapping_add(boot_ms));
        Timestamp::from_unix_millis(choose_clock(self.read_local_ms(), peer_clocks_ms.collect()))
    }
}

/// Returns the local clock if it is near the median, else the median. Of two middle values the
/// earlier one counts, because a timestamp that is too low is harmless.
fn choose_clock(local_ms: u64, mut clocks_ms: Vec<u64>) -> u64 {
    clocks_ms.push(local_ms);
    clocks_ms.sort_unstable();
    let median_ms = clocks_ms[(clocks_ms.len() - 1) / 2];
    if local_ms.abs_diff(median_ms) <= MAX_DEVIATION_MS {
        local_ms
    } else {
        median_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_overrides_only_a_deviating_local_clock() {
        assert_eq!(choose_clock(70_000, vec![]), 70_000);
        assert_eq!(choose_clock(70_100, vec![70_000, 70_010]), 70_100);
        assert_eq!(choose_clock(70_000, vec![70_010, 999_000]), 70_000);
        assert_eq!(choose_clock(999_000, vec![70_000, 70_010]), 70_010);
        assert_eq!(choose_clock(10_000, vec![70_000, 70_010]), 70_000);
        assert_eq!(choose_clock(999_000, vec![70_000]), 70_000);
    }
}
