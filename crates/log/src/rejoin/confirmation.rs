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

use std::collections::BTreeMap;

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
