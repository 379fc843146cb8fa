//! Decides what the voter sets of the newest reported log allow a rejoining node to assume.

use std::collections::BTreeSet;

use super::{EvidenceRule, LogPosition};
use crate::config::ReplicaId;

/// Returns the rule for reports from `awaited_voters`, if they are the only one of `voter_sets`, which
/// are those of the entry at `membership`.
///
/// A leaving voter is awaited, but is in no quorum of that entry, so its report must not count.
pub fn find_evidence_rule(
    membership: LogPosition,
    voter_sets: &[BTreeSet<ReplicaId>],
    awaited_voters: &BTreeSet<ReplicaId>,
) -> Option<EvidenceRule> {
    matches!(voter_sets, [voters] if voters == awaited_voters)
        .then(|| EvidenceRule::new(membership, awaited_voters.len()))
}

/// Returns whether `replica` can commit an entry after one with `voter_sets` that no other voter has stored.
///
/// That includes one of two voters, which commits the removal of the other by itself.
pub fn can_commit_alone(voter_sets: &[BTreeSet<ReplicaId>], replica: ReplicaId) -> bool {
    let peers = voter_sets
        .iter()
        .flatten()
        .filter(|&&voter| voter != replica);
    BTreeSet::from_iter(peers).len() <= 1
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBERSHIP: LogPosition = LogPosition { term: 1, index: 1 };

    /// Each of `voter_counts` gives a voter set of the replicas below it.
    fn make_voter_sets(voter_counts: &[ReplicaId]) -> Vec<BTreeSet<ReplicaId>> {
        Vec::from_iter(voter_counts.iter().map(|&count| (0..count).collect()))
    }

    #[test]
    fn a_leaving_voter_prevents_a_partial_round() {
        for count in [5, 6, 11, 12] {
            let voter_sets = make_voter_sets(&[count]);
            let rule = find_evidence_rule(MEMBERSHIP, &voter_sets, &(0..count).collect());
            assert_eq!(rule, Some(EvidenceRule::new(MEMBERSHIP, count as usize)));
            let rule = find_evidence_rule(MEMBERSHIP, &voter_sets, &(0..=count).collect());
            assert_eq!(rule, None, "{count} voters and a leaving one");
        }
    }

    #[test]
    fn a_joint_membership_prevents_a_partial_round() {
        let rule = find_evidence_rule(MEMBERSHIP, &make_voter_sets(&[6, 5]), &(0..6).collect());
        assert_eq!(rule, None);
    }

    #[test]
    fn a_voter_can_commit_alone_unless_it_has_two_peers() {
        for (voter_counts, expected) in [
            (&[1][..], true),
            (&[1, 2], true),
            (&[2], true),
            (&[2, 3], false),
            (&[3], false),
        ] {
            let actual = can_commit_alone(&make_voter_sets(voter_counts), 0);
            assert_eq!(actual, expected, "{voter_counts:?}");
        }
    }
}
