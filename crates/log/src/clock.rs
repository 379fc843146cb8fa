//! The physical part of commit timestamps.
//!
//! Timestamps never go back, so one leader with a clock far ahead would hold every later timestamp
//! ahead of real time, and request ids would look expired. The leader therefore proposes its own
//! clock only while that agrees with the median of the voters' clocks.
//!
//! If some voters' clocks are unknown, any of several known ones can be that median. The time in a
//! request id then decides between them, for its own entry only.

use std::collections::BTreeMap;
use std::time::SystemTime;

use parking_lot::Mutex;

use tidegate_core::{ClusterVersion, Command, Timestamp};
use tidegate_store::{Store, is_request_id_in_window};
use tokio::sync::watch;

use crate::batch::CommandBatch;
use crate::config::ReplicaId;
use crate::faults::LogFaults;
use crate::host::read_boot_time;

/// The largest difference from the median at which the local clock is trusted.
const MAX_DEVIATION_MS: u64 = 250;
/// A peer that has been silent for longer may have stopped.
const MAX_SILENCE_MS: u64 = 3000;

/// The local wall clock and estimates of the peers' clocks.
pub(crate) struct ClusterClock {
    faults: watch::Receiver<LogFaults>,
    peers: Mutex<PeerClocks>,
}

impl ClusterClock {
    pub(crate) fn new(faults: watch::Receiver<LogFaults>) -> Self {
        Self {
            faults,
            peers: Mutex::default(),
        }
    }

    /// Returns the local wall clock in milliseconds since the Unix epoch.
    pub(crate) fn read_local_ms(&self) -> u64 {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        (unix_time.as_millis() as u64).saturating_add_signed(self.faults.borrow().clock_offset_ms)
    }

    /// Records the clock reading in a message that has just arrived from `peer`.
    pub(crate) fn record_peer(&self, peer: ReplicaId, clock_ms: u64) {
        let boot_ms = read_boot_time().as_millis() as u64;
        self.peers
            .lock()
            .record_reading(peer, clock_ms, boot_ms, || self.read_local_ms());
    }

    /// Returns the timestamp for the entry of `batch`.
    pub(crate) fn propose_timestamp(
        &self,
        voters: impl Iterator<Item = ReplicaId>,
        batch: &CommandBatch,
        store: &Store,
    ) -> Timestamp {
        let (boot_ms, local_ms) = (read_boot_time().as_millis() as u64, self.read_local_ms());
        let voters = Vec::from_iter(voters);
        let peer_clocks_ms = self
            .peers
            .lock()
            .estimate_clocks(voters.iter().copied(), boot_ms);
        let cluster_ms = choose_clock(local_ms, peer_clocks_ms.clone());
        let proposed = Timestamp::from_unix_millis(cluster_ms);
        let mut alternatives_ms = list_possible_medians(local_ms, peer_clocks_ms, voters.len());
        alternatives_ms.retain(|clock_ms| clock_ms.abs_diff(cluster_ms) > MAX_DEVIATION_MS);
        // At version 1, the window of request ids cannot return from a later clock.
        if alternatives_ms.is_empty() || store.get_cluster_version() < ClusterVersion::V2 {
            return proposed;
        }
        let request_ids = batch
            .iter()
            .filter_map(|bytes| Command::decode(bytes).ok()?.request_id);
        let applied = store.get_applied_timestamp();
        find_accepting_clock(
            &alternatives_ms,
            &Vec::from_iter(request_ids),
            proposed,
            applied,
        )
        .unwrap_or(proposed)
    }
}

/// Each peer's last clock reading and the local boot time of its arrival, in milliseconds. A local
/// clock jump changes neither.
#[derive(Default)]
struct PeerClocks(BTreeMap<ReplicaId, (u64, u64)>);

impl PeerClocks {
    /// Also forgets the silent peers whose clocks are wrong. Correct ones stay, because they can
    /// decide between two running voters that differ.
    fn record_reading(
        &mut self,
        peer: ReplicaId,
        clock_ms: u64,
        boot_ms: u64,
        read_local_ms: impl FnOnce() -> u64,
    ) {
        self.0.insert(peer, (clock_ms, boot_ms));
        let is_silent = |&(_, arrival_ms): &(u64, u64)| boot_ms > arrival_ms + MAX_SILENCE_MS;
        if self.0.values().any(is_silent) {
            let clocks_ms = self.estimate_clocks(self.0.keys().copied(), boot_ms);
            let cluster_ms = choose_clock(read_local_ms(), clocks_ms);
            self.0.retain(|_, reading| {
                !is_silent(reading)
                    || extrapolate_reading(*reading, boot_ms).abs_diff(cluster_ms)
                        <= MAX_DEVIATION_MS
            });
        }
    }

    fn estimate_clocks(&self, peers: impl Iterator<Item = ReplicaId>, boot_ms: u64) -> Vec<u64> {
        peers
            .filter_map(|peer| self.0.get(&peer))
            .map(|&reading| extrapolate_reading(reading, boot_ms))
            .collect()
    }
}

fn extrapolate_reading((clock_ms, arrival_ms): (u64, u64), boot_ms: u64) -> u64 {
    clock_ms.saturating_add(boot_ms.saturating_sub(arrival_ms))
}

/// Returns the local clock if it is near the median, else the median. Of two middle values the
/// earlier one counts, because timestamps cannot return from a clock that is ahead.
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

/// Returns in ascending order the clocks that can be a middle one among `voter_count` clocks, of
/// which only `local_ms` and `clocks_ms` are known.
fn list_possible_medians(local_ms: u64, mut clocks_ms: Vec<u64>, voter_count: usize) -> Vec<u64> {
    clocks_ms.push(local_ms);
    clocks_ms.sort_unstable();
    let quorum_size = voter_count.max(clocks_ms.len()) / 2 + 1;
    let first_index = clocks_ms.len().saturating_sub(quorum_size);
    clocks_ms.truncate(quorum_size);
    clocks_ms.drain(..first_index);
    clocks_ms
}

/// Returns the first of `clocks_ms` at which the store would accept every one of `request_ids` that
/// it accepts at `proposed`, and a further one. `applied` is the store's timestamp.
fn find_accepting_clock(
    clocks_ms: &[u64],
    request_ids: &[[u8; 16]],
    proposed: Timestamp,
    applied: Timestamp,
) -> Option<Timestamp> {
    let is_accepted = |id: &[u8; 16], clock: Timestamp| {
        is_request_id_in_window(*id, clock.max(applied)) || is_request_id_in_window(*id, clock)
    };
    let (accepted_ids, refused_ids): (Vec<_>, Vec<_>) =
        request_ids.iter().partition(|id| is_accepted(id, proposed));
    clocks_ms
        .iter()
        .copied()
        .map(Timestamp::from_unix_millis)
        .find(|&clock| {
            refused_ids.iter().any(|id| is_accepted(id, clock))
                && accepted_ids.iter().all(|id| is_accepted(id, clock))
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stopped_peer_counts_only_if_its_clock_was_correct() {
        let (mut peers, correct_ms, wrong_ms) = (PeerClocks::default(), 70_000, 999_000);
        for (peer, clock_ms) in (1..).zip([correct_ms, correct_ms, wrong_ms, wrong_ms]) {
            peers.record_reading(peer, clock_ms, 0, || correct_ms);
        }
        let boot_ms = MAX_SILENCE_MS + 1;
        for clock_ms in [correct_ms, wrong_ms] {
            peers.record_reading(1, clock_ms + boot_ms, boot_ms, || correct_ms + boot_ms);
        }
        let expected = [wrong_ms + boot_ms, correct_ms + boot_ms];
        assert_eq!(peers.estimate_clocks(0..5, boot_ms), expected);
    }

    #[test]
    fn only_clocks_that_no_majority_contradicts_can_be_the_median() {
        assert_eq!(list_possible_medians(1, vec![], 1), [1]);
        assert_eq!(list_possible_medians(3, vec![1, 2], 3), [2]);
        assert_eq!(list_possible_medians(3, vec![1], 3), [1, 3]);
        assert_eq!(list_possible_medians(3, vec![1, 2, 4], 4), [2, 3]);
        assert_eq!(list_possible_medians(3, vec![1, 2, 4], 5), [2, 3]);
        assert_eq!(list_possible_medians(3, vec![1, 2], 5), [1, 2, 3]);
    }

    #[test]
    fn request_ids_select_another_clock_only_if_it_accepts_more_and_refuses_none() {
        let (early_ms, late_ms, other_ms) = (1_000_000, 2_000_000, 3_000_000);
        let create_id = |&time_ms: &u64| (u128::from(time_ms) << 80 | 7 << 76).to_be_bytes();
        for (times_ms, proposed_ms, applied_ms, expected_ms) in [
            (&[late_ms][..], early_ms, early_ms, Some(late_ms)),
            (&[late_ms], early_ms, other_ms, Some(late_ms)),
            (&[early_ms], late_ms, late_ms, Some(early_ms)),
            (&[late_ms], early_ms, late_ms, None),
            (&[], early_ms, early_ms, None),
            (&[early_ms], early_ms, early_ms, None),
            (&[other_ms], early_ms, early_ms, None),
            (&[early_ms, late_ms], early_ms, early_ms, None),
        ] {
            let ids = Vec::from_iter(times_ms.iter().map(create_id));
            let [proposed, applied] = [proposed_ms, applied_ms].map(Timestamp::from_unix_millis);
            let clock = find_accepting_clock(&[early_ms, late_ms], &ids, proposed, applied);
            assert_eq!(clock, expected_ms.map(Timestamp::from_unix_millis));
        }
    }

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
