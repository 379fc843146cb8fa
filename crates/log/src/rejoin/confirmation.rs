//! Decides whether a flush record is its replica's latest one.
//!
//! A record shows that a disk has lost nothing since the replica last ran on this machine. It cannot
//! show that the replica has not run elsewhere since. So each record also lists the records under
//! which the other members are admitted, and a replica revokes such a confirmation before it helps
//! that member to a fence under any other record.
//!
//! A member triggers that revocation by naming another record, or none, in a connection's greeting
//! or in a rejoin entry. A sole voter has nobody to confirm its record, so it awaits its seeds at
//! every start.
//!
//! A rejoin therefore leaves at most `quorum_size - 2` voters with a stale confirmation, but any
//! number of learners and waived members. To keep that bound, a replica revokes all its confirmations:
//!
//! - before it installs a checkpoint, which may skip any entry;
//! - at the first entry of an epoch, because the recovery may have waived it;
//! - at a membership entry that completes its promotion or lowers the quorum size.
//!
//! The confirmations of a replica whose log lacks such an entry do not count, unless it has been admitted
//! with an empty log and knows the newest epoch.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::config::ReplicaId;

/// The random number that identifies a flush record for as long as it exists.
pub type RecordId = u64;

/// What a replica tells its peers about its flush record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordReport {
    /// `None` if the replica keeps no record.
    pub record_id: Option<RecordId>,
    /// Whether the replica has stored a fence since its start.
    pub is_admitted: bool,
    /// The record that the replica confirms as the latest of each other member.
    pub confirmations: BTreeMap<ReplicaId, RecordId>,
}

/// Returns the records of the largest set of members in which each is admitted, or has its record
/// confirmed by `quorum_size - 1` others of the set. Confirmations from outside the set do not
/// count, because they may come from a superseded record.
pub fn find_latest_records(
    reports: &BTreeMap<ReplicaId, RecordReport>,
    quorum_size: usize,
) -> BTreeMap<ReplicaId, RecordId> {
    let mut records: BTreeMap<_, _> = reports
        .iter()
        .filter_map(|(&member, report)| Some((member, report.record_id?)))
        .collect();
    loop {
        let is_unconfirmed = |member: &ReplicaId| {
            let confirms =
                |peer: &&_| reports[peer].confirmations.get(member) == records.get(member);
            !reports[member].is_admitted
                && records.keys().filter(confirms).count() + 1 < quorum_size
        };
        match records.keys().copied().find(is_unconfirmed) {
            Some(member) => records.remove(&member),
            None => return records,
        };
    }
}

/// Returns the confirmations that `replica` may keep when it is admitted, or `None` unless its own
/// record is among the latest. It keeps those of the latest records, and those that a quorum of
/// these hold, which no other record of that member can have been admitted without revoking.
pub fn find_valid_confirmations(
    reports: &BTreeMap<ReplicaId, RecordReport>,
    replica: ReplicaId,
    quorum_size: usize,
) -> Option<BTreeMap<ReplicaId, RecordId>> {
    let records = find_latest_records(reports, quorum_size);
    records.get(&replica)?;
    let mut confirmations = reports[&replica].confirmations.clone();
    confirmations.retain(|peer, record_id| {
        let is_holder = |member: &&_| reports[member].confirmations.get(peer) == Some(record_id);
        records.get(peer) == Some(record_id)
            || records.keys().filter(is_holder).count() >= quorum_size
    });
    Some(confirmations)
}

/// Returns whether `replica` keeps its confirmations when its log goes from the voter sets `previous`
/// to `next`. `previous` is empty if it is unknown.
pub(crate) fn can_keep_confirmations(
    replica: ReplicaId,
    previous: &[BTreeSet<ReplicaId>],
    next: &[BTreeSet<ReplicaId>],
) -> bool {
    let quorum_size = next.iter().map(get_quorum_size).max().unwrap_or(0);
    // A joint entry only begins a promotion, and a voter that is down could not be confirmed again.
    is_full_voter(replica, previous, quorum_size)
        || matches!(next, [outgoing, _] if !outgoing.contains(&replica))
}

/// Returns whether the confirmations of `replica`, whose own log has `voter_sets`, count toward a
/// quorum of `voters`.
pub(crate) fn can_count_confirmations(
    replica: ReplicaId,
    voter_sets: &[BTreeSet<ReplicaId>],
    voters: &BTreeSet<ReplicaId>,
) -> bool {
    // If `replica` alone raises the quorum size, its confirmation replaces no other voter's.
    let raises_quorum_size = |outgoing: &BTreeSet<ReplicaId>| {
        outgoing.len() > 1
            && voters.symmetric_difference(outgoing).eq([&replica])
            && get_quorum_size(voters) > get_quorum_size(outgoing)
    };
    is_full_voter(replica, voter_sets, get_quorum_size(voters))
        || voter_sets.first().is_some_and(raises_quorum_size)
}

/// Returns whether each of `voter_sets` contains `replica` and has a quorum of at most `quorum_size`.
fn is_full_voter(
    replica: ReplicaId,
    voter_sets: &[BTreeSet<ReplicaId>],
    quorum_size: usize,
) -> bool {
    !voter_sets.is_empty()
        && (voter_sets.iter())
            .all(|voters| voters.contains(&replica) && get_quorum_size(voters) <= quorum_size)
}

fn get_quorum_size(voters: &BTreeSet<ReplicaId>) -> usize {
    voters.len() / 2 + 1
}

#[cfg(test)]
mod tests {
    use super::*;

    type Voters = &'static [ReplicaId];

    #[test]
    fn confirmations_from_before_a_promotion_or_a_lower_quorum_size_do_not_count() {
        let cases: [(&[Voters], Voters, bool); 10] = [
            (&[&[1, 2, 3]], &[1, 2, 3], true),
            (&[&[1, 2, 3]], &[1, 2, 3, 4, 5], true),
            (&[&[0, 1, 2]], &[1, 2, 3], false),
            (&[&[0, 1, 2], &[1, 2, 3]], &[1, 2, 3], false),
            (&[&[0, 1, 2], &[1, 2, 3]], &[0, 1, 2, 3], true),
            (&[&[0, 1, 2]], &[0, 1, 2, 3], true),
            (&[&[1, 2]], &[1, 2, 3], false),
            (&[&[1]], &[1, 3], false),
            (&[&[0, 1, 2, 3, 4, 5]], &[0, 1, 2, 3, 4], false),
            (&[], &[1, 2, 3], false),
        ];
        let to_set = |voters: &Voters| voters.iter().copied().collect();
        for (voter_sets, voters, expected) in cases {
            let voter_sets: Vec<_> = voter_sets.iter().map(to_set).collect();
            let is_counted = can_count_confirmations(3, &voter_sets, &to_set(&voters));
            assert_eq!(is_counted, expected, "{voter_sets:?} toward {voters:?}");
        }
    }
}
