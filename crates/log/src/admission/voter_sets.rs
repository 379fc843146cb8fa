//! Decides what the voter sets of the newest reported log allow a rejoining node to assume.

use std::collections::BTreeSet;

use crate::config::ReplicaId;
use crate::raft_types::{StoredMembership, to_position};
use crate::rejoin::EvidenceRule;

/// Returns the rule for reports from `awaited_voters`, if they are the only voter set of `membership`.
///
/// A leaving voter is awaited, but is in no quorum of `membership`, so its report must not count.
pub(super) fn find_evidence_rule(
    membership: &StoredMembership,
    awaited_voters: &BTreeSet<ReplicaId>,
) -> Option<EvidenceRule> {
    let position = membership.log_id().map(to_position)?;
    let voter_sets = membership.membership().get_joint_config();
    matches!(&voter_sets[..], [voters] if voters == awaited_voters)
        .then(|| EvidenceRule::new(position, awaited_voters.len()))
}

/// Returns whether `replica` can commit an entry after `membership` that no other voter has stored.
///
/// That includes one of two voters, which commits the removal of the other by itself.
pub(super) fn can_commit_alone(membership: &StoredMembership, replica: ReplicaId) -> bool {
    let peers = membership.voter_ids().filter(|&voter| voter != replica);
    peers.count() <= 1
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use openraft::Membership;

    use super::*;
    use crate::config::Member;
    use crate::raft_types::make_log_id;

    /// Each of `voter_counts` gives a voter set of the replicas below it.
    fn make_membership(voter_counts: &[ReplicaId]) -> StoredMembership {
        let voter_sets = Vec::from_iter(
            voter_counts
                .iter()
                .map(|&count| (0..count).collect::<BTreeSet<_>>()),
        );
        let nodes = BTreeMap::from_iter((0..13).map(|replica| (replica, Member::default())));
        let membership = Membership::new(voter_sets, nodes).unwrap();
        StoredMembership::new(Some(make_log_id(1, 1)), membership)
    }

    #[test]
    fn a_leaving_voter_prevents_a_partial_round() {
        for count in [5, 6, 11, 12] {
            let membership = make_membership(&[count]);
            let rule = find_evidence_rule(&membership, &(0..count).collect()).unwrap();
            assert_eq!(rule, EvidenceRule::new(rule.membership, count as usize));
            let rule = find_evidence_rule(&membership, &(0..=count).collect());
            assert_eq!(rule, None, "{count} voters and a leaving one");
        }
    }

    #[test]
    fn a_joint_membership_prevents_a_partial_round() {
        let rule = find_evidence_rule(&make_membership(&[6, 5]), &(0..6).collect());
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
            let membership = make_membership(voter_counts);
            assert_eq!(
                can_commit_alone(&membership, 0),
                expected,
                "{voter_counts:?}"
            );
        }
    }
}
