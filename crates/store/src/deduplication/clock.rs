//! The cluster's wall clock as the log shows it, from cluster version 2 on.
//!
//! Commit timestamps cannot follow a clock that is set back. This clock can, so request ids are
//! judged by the corrected time. It is a function of the proposed timestamps alone.

use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, Timestamp};

/// Twice the interval of the leader's ticks. A larger step between two entries, in either
/// direction, is taken as a change of the clock and not as elapsed time or jitter.
const MAX_STEP_MS: u64 = 2000;

/// Timestamps that lead the clock advance by this much a millisecond. Their differences remain
/// usable as durations, and the clock catches up with them.
const SLEWED_MILLISECOND: u64 = Timestamp::from_unix_millis(1).0 / 64 * 63;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct WallClock {
    pub unix_millis: u64,
}

impl WallClock {
    /// Follows `proposed`, and returns the least timestamp for its entry, which follows `applied`.
    #[inline]
    pub fn record_proposal(
        &mut self,
        proposed: Timestamp,
        applied: Timestamp,
        version: ClusterVersion,
    ) -> Timestamp {
        let proposed_ms = proposed.to_unix_millis();
        let step_ms = proposed_ms.saturating_sub(self.unix_millis);
        // A leader can alternate between two clocks, and each change would add that time again.
        let elapsed_ms = match step_ms > MAX_STEP_MS && version >= ClusterVersion::V4 {
            true => 0,
            false => step_ms.min(MAX_STEP_MS),
        };
        // Following jitter back would count the same time twice.
        if step_ms > 0 || proposed_ms + MAX_STEP_MS < self.unix_millis {
            self.unix_millis = proposed_ms;
        }
        if proposed_ms >= applied.to_unix_millis() {
            return proposed;
        }
        Timestamp(applied.0 + elapsed_ms * SLEWED_MILLISECOND)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamps_ahead_of_a_jittering_clock_keep_its_rate_until_it_catches_up() {
        let mut clock = WallClock {
            unix_millis: 60_000,
        };
        let mut applied = Timestamp::from_unix_millis(60_000);
        for now_ms in (0..=4_000_000).step_by(10) {
            let jitter_ms = now_ms % 20 * 20;
            let proposed = Timestamp::from_unix_millis(now_ms + jitter_ms);
            applied =
                applied.max(clock.record_proposal(proposed, applied, ClusterVersion::CURRENT));
            let expected_ms = (60_000 + now_ms * 63 / 64).max(now_ms);
            assert!(applied.to_unix_millis().abs_diff(expected_ms) <= 200);
        }
    }

    #[test]
    fn changes_between_two_clocks_add_time_only_below_version_4() {
        for (version, expected_seconds) in [(ClusterVersion::V3, 203), (ClusterVersion::V4, 0)] {
            let start = Timestamp::from_unix_millis(10_000_000);
            let (mut clock, mut applied) = (WallClock { unix_millis: 0 }, start);
            for now_ms in (0..1030).step_by(5) {
                let proposed = Timestamp::from_unix_millis(now_ms + now_ms % 10 * 60_000);
                applied = applied.max(clock.record_proposal(proposed, applied, version));
            }
            let advance_ms = applied.to_unix_millis() - start.to_unix_millis();
            assert_eq!(advance_ms.div_ceil(1000), expected_seconds);
        }
    }
}
