//! The rule that turns the voters' checksums into markers. It performs no I/O.

use std::collections::{BTreeMap, BTreeSet};

use tidegate_core::Timestamp;
use tidegate_store::{Checksum, ChecksumSample};

use super::markers::{Dispute, Markers};
use crate::config::ReplicaId;

pub(super) struct Votes<'a> {
    /// Two sets during a change of membership, and a majority is one of each.
    pub(super) voter_sets: &'a [BTreeSet<ReplicaId>],
    pub(super) samples: BTreeMap<ReplicaId, Vec<ChecksumSample>>,
    /// The replicas with [`Markers::is_unverified`].
    pub(super) unverified: BTreeSet<ReplicaId>,
    /// The [`Dispute::empty_start_id`] of each replica that reports one.
    pub(super) empty_start_ids: BTreeMap<ReplicaId, u64>,
}

impl Votes<'_> {
    fn iter_checksums(&self, timestamp: Timestamp) -> impl Iterator<Item = (ReplicaId, Checksum)> {
        self.samples.iter().filter_map(move |(&replica, samples)| {
            let sample = samples
                .iter()
                .find(|sample| sample.timestamp == timestamp)?;
            Some((replica, sample.checksum))
        })
    }

    /// Returns the checksum whose supporters are `is_enough` of each voter set, given its size.
    fn find_checksum(
        &self,
        timestamp: Timestamp,
        is_enough: impl Fn(&BTreeSet<ReplicaId>, usize) -> bool,
    ) -> Option<Checksum> {
        let votes = BTreeMap::from_iter(self.iter_checksums(timestamp));
        let is_supported = |candidate: &Checksum| {
            !self.voter_sets.is_empty()
                && self.voter_sets.iter().all(|voters| {
                    let mut supporters = voters.clone();
                    supporters.retain(|voter| votes.get(voter) == Some(candidate));
                    is_enough(&supporters, voters.len())
                })
        };
        votes.values().copied().find(is_supported)
    }

    pub(super) fn find_majority(&self, timestamp: Timestamp) -> Option<Checksum> {
        self.find_checksum(timestamp, |supporters, voter_count| {
            2 * supporters.len() > voter_count
        })
    }

    /// Like [`Self::find_majority`], but unverified copies count only if they outvote no voter.
    fn find_verified_majority(&self, timestamp: Timestamp) -> Option<Checksum> {
        self.find_checksum(timestamp, |supporters, voter_count| {
            supporters.len() == voter_count
                || 2 * supporters.difference(&self.unverified).count() > voter_count
        })
    }

    pub(super) fn has_any_majority(&self) -> bool {
        let mut samples = self.samples.values().flatten();
        samples.any(|sample| self.find_majority(sample.timestamp).is_some())
    }

    /// Returns whether `replica` has a checksum at the timestamp of any of `own_samples`.
    pub(super) fn is_comparable(&self, replica: ReplicaId, own_samples: &[ChecksumSample]) -> bool {
        let mut votes = own_samples
            .iter()
            .flat_map(|own| self.iter_checksums(own.timestamp));
        votes.any(|(voter, _)| voter == replica)
    }

    /// Updates `markers` from `own_samples`, which are ordered newest first. A newer sample
    /// overrides the older ones, because writes can have replaced the rows that differed. A voter
    /// without a sample changes nothing.
    pub(super) fn update_markers(
        &self,
        own_samples: &[ChecksumSample],
        markers: &mut Markers,
    ) -> Differences {
        let mut differences = Differences::default();
        for &own in own_samples.iter().rev() {
            let timestamp = own.timestamp;
            // Unverified copies count against rows that other evidence already shows to be damaged.
            let is_damaged = markers.has_load_mismatch
                || markers
                    .divergent_since
                    .is_some_and(|since| since <= timestamp);
            let opposing_majority = self
                .find_majority(timestamp)
                .filter(|&majority| is_damaged && majority != own.checksum);
            match self.find_verified_majority(timestamp).or(opposing_majority) {
                Some(majority) if majority == own.checksum => {
                    // A sole voter always agrees with itself.
                    let checksums = self.iter_checksums(timestamp);
                    let is_shared = checksums.filter(|&(_, other)| other == majority).count() > 1;
                    markers
                        .divergent_since
                        .take_if(|since| is_shared && *since <= timestamp);
                    markers.has_load_mismatch &= !is_shared;
                    markers
                        .disputes
                        .retain(|_, dispute| dispute.since > timestamp);
                    markers.is_unverified = false;
                    markers.is_uncompared = false;
                    differences = Differences::default();
                }
                Some(majority) => {
                    markers.divergent_since.get_or_insert(timestamp);
                    differences.from_majority = Some((own, majority));
                }
                None => {
                    for (replica, other) in self.iter_checksums(timestamp) {
                        let since = markers.disputes.get(&replica).map(|dispute| dispute.since);
                        if other != own.checksum {
                            let dispute = Dispute {
                                since: since.unwrap_or(timestamp),
                                empty_start_id: self.empty_start_ids.get(&replica).copied(),
                            };
                            markers.disputes.insert(replica, dispute);
                            differences.from_peer = Some((own, other));
                        } else if since <= Some(timestamp) {
                            markers.disputes.remove(&replica);
                        }
                    }
                }
            }
        }
        differences
    }
}

/// The newest own samples that differ in one comparison, each with the other checksum.
#[derive(Default)]
pub(super) struct Differences {
    pub(super) from_majority: Option<(ChecksumSample, Checksum)>,
    pub(super) from_peer: Option<(ChecksumSample, Checksum)>,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ChecksumState::{self, *};

    /// Each string has one replica's checksums, oldest first, with `-` for a missing sample and
    /// in upper case for an unverified copy. Updates the `markers` of replica 0, and returns its state.
    fn update_state(
        markers: &mut Markers,
        voter_sets: &[&[ReplicaId]],
        replicas: &[&str],
    ) -> ChecksumState {
        let parse_samples = |text: &&str| {
            let values = text.bytes().enumerate().rev();
            let samples = values
                .filter(|&(_, value)| value != b'-')
                .map(|(index, value)| ChecksumSample {
                    timestamp: Timestamp(index as u64),
                    checksum: Checksum {
                        rows: value.to_ascii_lowercase().into(),
                        ..Checksum::default()
                    },
                });
            samples.collect()
        };
        let voter_sets = Vec::from_iter(voter_sets.iter().map(|set| set.iter().copied().collect()));
        let votes = Votes {
            voter_sets: &voter_sets,
            empty_start_ids: BTreeMap::new(),
            samples: (0..).zip(replicas.iter().map(parse_samples)).collect(),
            unverified: (0..replicas.len() as ReplicaId)
                .filter(|&replica| replicas[replica as usize].contains(char::is_uppercase))
                .collect(),
        };
        votes.update_markers(&votes.samples[&0], markers);
        markers.get_state()
    }

    fn compare(voter_sets: &[&[ReplicaId]], replicas: &[&str]) -> ChecksumState {
        update_state(&mut Markers::default(), voter_sets, replicas)
    }

    #[test]
    fn only_a_majority_of_all_voters_at_one_timestamp_proves_divergence() {
        for (replicas, expected) in [
            (["ab", "ab", "ab"], Consistent),
            (["ab", "ax", "ab"], Consistent),
            (["xb", "ab", "ab"], Consistent),
            (["a-", "-b", "-b"], Consistent),
            (["ax", "ab", "ab"], ChecksumMismatch),
            (["xy", "ab", "a-"], ChecksumMismatch),
            (["ax", "ab", "--"], Disputed),
            (["ax", "ay", "az"], Disputed),
            (["xx", "a-", "-a"], Disputed),
        ] {
            assert_eq!(compare(&[&[0, 1, 2]], &replicas), expected, "{replicas:?}");
        }
        assert_eq!(compare(&[&[0, 1]], &["x", "a"]), Disputed);
        assert_eq!(compare(&[&[0, 1, 2, 3]], &["x", "a", "a", "-"]), Disputed);
        let joint_sets: [&[_]; 2] = [&[0, 1, 2], &[0, 1, 3]];
        assert_eq!(compare(&joint_sets, &["x", "a", "a", "-"]), Disputed);
        assert_eq!(
            compare(&joint_sets, &["x", "a", "a", "a"]),
            ChecksumMismatch
        );
    }

    #[test]
    fn only_equal_newer_samples_end_a_difference() {
        let mut markers = Markers::default();
        for (replicas, expected) in [
            (["ax", "ab", "--"], Disputed),
            (["axx", "---", "---"], Disputed),
            (["a", "a", "a"], Disputed),
            (["axx", "---", "--X"], Disputed),
            (["axc", "--c", "---"], Consistent),
            (["aaax", "aaab", "aaab"], ChecksumMismatch),
            (["aaa", "aaab", "aaab"], ChecksumMismatch),
            (["----x", "----X", "-----"], ChecksumMismatch),
            (["----c", "----c", "-----"], Consistent),
        ] {
            let state = update_state(&mut markers, &[&[0, 1, 2]], &replicas);
            assert_eq!(state, expected, "{replicas:?}");
        }
    }

    #[test]
    fn a_sole_voter_does_not_end_its_own_divergence() {
        let mut markers = Markers::default();
        update_state(&mut markers, &[&[0, 1, 2]], &["x", "a", "a"]);
        assert_eq!(
            update_state(&mut markers, &[&[0]], &["-x"]),
            ChecksumMismatch
        );
    }

    #[test]
    fn a_sole_voter_does_not_end_its_own_load_mismatch() {
        let mut markers = Markers {
            has_load_mismatch: true,
            ..Markers::default()
        };
        assert_eq!(
            update_state(&mut markers, &[&[0]], &["x"]),
            ChecksumMismatch
        );
    }

    #[test]
    fn a_load_mismatch_proves_divergence_only_with_an_opposing_majority() {
        // The mismatch alone makes the state `ChecksumMismatch`, but only a proof starts a rebuild.
        for (replicas, expected, is_proven, expected_mismatched_peers) in [
            (["x", "a", "A"], ChecksumMismatch, true, vec![]),
            (["x", "a", "-"], ChecksumMismatch, false, vec![1]),
            (["x", "X", "a"], ChecksumMismatch, false, vec![2]),
            (["a", "A", "-"], ChecksumMismatch, false, vec![]),
            (["a", "a", "-"], Consistent, false, vec![]),
            (["ax", "ab", "-B"], Disputed, false, vec![1, 2]),
        ] {
            let mut markers = Markers {
                has_load_mismatch: true,
                ..Markers::default()
            };
            let state = update_state(&mut markers, &[&[0, 1, 2]], &replicas);
            assert_eq!(state, expected, "{replicas:?}");
            assert_eq!(markers.divergent_since.is_some(), is_proven, "{replicas:?}");
            let mismatched_peers = Vec::from_iter(markers.disputes.into_keys());
            assert_eq!(mismatched_peers, expected_mismatched_peers, "{replicas:?}");
        }
    }

    #[test]
    fn a_copy_is_verified_by_a_majority_of_other_rows_or_by_all_voters() {
        for (replicas, is_verified) in [
            (["A", "a", "-"], false),
            (["A", "a", "b"], false),
            (["A", "a", "a"], true),
            (["A", "a", "A"], true),
        ] {
            let mut markers = Markers {
                is_unverified: true,
                ..Markers::default()
            };
            update_state(&mut markers, &[&[0, 1, 2]], &replicas);
            assert_eq!(markers.is_unverified, !is_verified, "{replicas:?}");
        }
    }
}
