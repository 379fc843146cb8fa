//! The rule by which a restarted replica becomes a voter again.
//!
//! An older copy of a data directory looks valid locally, so after every start a replica assumes
//! that it has forgotten votes and acknowledgements. It grants no vote, does not campaign, and
//! acknowledges no entry or heartbeat until it has a [`Fence`]: a term and a log position that
//! bound what it can have promised before. It gets one from any of four sources:
//!
//! 1. a rejoin entry that it requested after the start and that a quorum committed without it;
//! 2. two rounds of reports from all voters and seeds, the second requested after the first is
//!    complete. The fence is the highest term and the newest log in both rounds. The voters are
//!    those of the newest reported log, including any whose removal is not committed;
//! 3. its previous fence, if a [`FlushRecord`] proves that the disk has lost nothing since, and a
//!    quorum confirms that the replica has not run under another record;
//! 4. reports from only some voters, which have first raised their terms. `partial.rs` has that rule
//!    and its argument.
//!
//! From then on it behaves as if it had voted in the fence's term and held the fence's log:
//!
//! - It votes, for itself too, only in a higher term and for a log at least as new as the fence.
//! - It refuses a leader whose term is below the fence's.
//! - It stores the fence's term, and reports no lower term afterwards.
//! - It campaigns only once its own log has reached the fence.
//!
//! # Safety argument
//!
//! Assume that at most a minority of the voters have lost data that they have not yet regained.
//! A return to an earlier machine counts as such a loss. Raft requires that a restarted node A
//! neither votes twice in a term, nor follows a leader older than its last vote, nor helps to elect
//! a log that lacks a committed entry which it acknowledged. Its new acknowledgements are always
//! true, because each names entries that it has just flushed.
//!
//! **With a rejoin entry** R of term t:
//!
//! - A quorum without A accepted R after A started, so that quorum had not voted above t. An
//!   election in a higher term needs one of its nodes, which votes only for a log that contains R
//!   or is newer. A candidate that A voted for before the restart campaigned before R existed, so
//!   A's old vote elects nobody.
//! - Every entry that A acknowledged and that commits in term t or earlier precedes R in the
//!   leader's log. A log at least as new as R contains it.
//!
//! **With reports:**
//!
//! - A promise of A matters only when a leader or candidate counts it toward a quorum. Every quorum
//!   includes a node with an intact disk, and all nodes report. So a quorum that was complete when
//!   the second round began shows in that round, and the fence covers it.
//! - A leader or candidate L may have yet to count a promise. L got or requested it before A
//!   restarted, so L had the term and the entry by then. Either L reports them in the first round,
//!   or L has restarted before its report and can count nothing afterwards. In that case the quorum
//!   was complete before the second round began.
//!
//! One round is not enough, because a node that has already reported can complete a quorum during
//! the round. Reports from just any quorum are not enough either when several disks are old.
//!
//! **With the flush record,** A has every vote and entry that it acknowledged since it got its
//! previous fence, and that fence covers the earlier ones. This is the restart that Raft allows.
//! A power loss drops only unflushed writes, which A never acknowledged. Had A got a later fence
//! elsewhere, a quorum of the others would have revoked this record, leaving too few to confirm it.
//!
//! This is an argument, not a proof. The `simulation` crate model-checks it on small clusters.
//!
//! This module only decides. It has no clock, randomness or I/O, so a model checker can run it.
//! The caller must pass it only answers to requests that were sent after [`Rejoin::new`].

mod confirmation;
mod memberships;
mod partial;
mod voter_sets;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::confirmation::{
    RecordId, RecordReport, find_latest_records, find_valid_confirmations,
};
pub(crate) use self::confirmation::{can_count_confirmations, can_keep_confirmations};
pub use self::memberships::{
    MembershipRecord, MembershipRecords, ProposedVoter, RevivableMembership, RevivalCause,
    count_dispensable_standbys,
};
pub use self::partial::{
    DiskState, EvidenceRule, PartialRejoin, RunId, RunReport, RunReports, is_half_sufficient,
};
pub use self::voter_sets::{can_commit_alone, find_evidence_rule};
use crate::config::ReplicaId;

const EPOCH_SHIFT: u32 = 32;

/// Returns the epoch of `term`, which is its upper half. Every term of a new epoch is therefore
/// higher than any term that a member left out of it can have seen.
pub const fn get_epoch(term: u64) -> u32 {
    (term >> EPOCH_SHIFT) as u32
}

/// Returns the lowest term of `epoch`.
pub const fn get_first_term(epoch: u32) -> u64 {
    (epoch as u64) << EPOCH_SHIFT
}

/// Returns the epoch of `term`, and its number within that epoch.
pub(crate) const fn split_term(term: u64) -> (u32, u32) {
    (get_epoch(term), term as u32)
}

/// The id of a log entry. A greater position ends a newer log, as Raft compares logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term of the leader that created the entry.
    pub term: u64,
    /// The entry's index.
    pub index: u64,
}

/// A replica's Raft state, which it reports whether or not it is recovering.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct MemberReport {
    /// The replica's current term.
    pub term: u64,
    /// The end of its log.
    pub last_log: Option<LogPosition>,
    /// The voters of the newest membership in its log; empty if it has no log. The receiver adds
    /// those whose removal is not known to be committed.
    pub voters: BTreeSet<ReplicaId>,
}

/// An upper bound on the promises that a replica made before its start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fence {
    /// The replica grants no vote in this term or below, and follows no leader below it.
    pub term: u64,
    /// The replica votes only for a log that ends at or after this position.
    pub last_log: Option<LogPosition>,
}

/// The part of a replica's durable state on which its promises rest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlushedState {
    /// The replica's cluster.
    pub cluster_id: Option<u64>,
    /// The term of its vote, or of its stored fence if that is higher.
    pub term: u64,
    /// The end of its flushed log.
    pub last_log: Option<LogPosition>,
}

/// What a replica writes to memory that outlives its process, after each flush and before it
/// acknowledges the flush. A reboot erases the record, and nothing rolls it back.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct FlushRecord {
    /// The state that the flush made durable.
    pub state: FlushedState,
    /// The newest fence that the replica has had since its disk last failed to match the record.
    pub fence: Option<Fence>,
}

impl FlushRecord {
    /// Returns the recorded fence if the disk is current. `recent_states` are the disk's states
    /// after its last two flushes, because a process can die between a flush and its record.
    pub fn find_fence(&self, recent_states: &[FlushedState]) -> Option<Fence> {
        self.fence.filter(|_| recent_states.contains(&self.state))
    }
}

/// An operator's decision to recover without some members. It may lose acknowledged writes.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Waiver {
    /// The members whose reports are not required.
    pub members: BTreeSet<ReplicaId>,
    /// The epoch that the recovery starts, which is above that of every reported term.
    pub epoch: u32,
}

/// Why a replica must not grant a vote or acknowledge a leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Refusal {
    /// The replica has no fence yet. The sender should treat it as unreachable.
    Recovering,
    /// The request is below the fence. The sender should advance to `term`.
    Fenced {
        /// The fence's term.
        term: u64,
    },
}

/// What a replica knows besides the reports. A [`Waiver`] overrides it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct RoundConditions {
    /// Whether no round may complete, such as while a seed may know of other voters.
    pub is_suspended: bool,
    /// The lowest log of a fence from reports.
    pub min_log: Option<LogPosition>,
}

impl Fence {
    const LOWEST: Self = Self {
        term: 0,
        last_log: None,
    };

    fn merge(self, other: Self) -> Self {
        Self {
            term: self.term.max(other.term),
            last_log: self.last_log.max(other.last_log),
        }
    }
}

/// The rejoin state of one replica, from one start until the next.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rejoin {
    replica: ReplicaId,
    round: u64,
    /// The members that have reported in this round.
    reported: BTreeSet<ReplicaId>,
    /// The maximum of this round's reports.
    round_bound: Fence,
    /// The maximum of the previous round's reports.
    previous_bound: Option<Fence>,
    conditions: RoundConditions,
    /// The voters of the newest reported log, and the end of that log.
    newest_voters: BTreeSet<ReplicaId>,
    newest_log: Option<LogPosition>,
    waiver: Option<Waiver>,
    fence: Option<Fence>,
}

impl Rejoin {
    /// Returns the state of `replica` when it has just started.
    pub fn new(replica: ReplicaId) -> Self {
        Self {
            replica,
            round: 0,
            reported: BTreeSet::new(),
            round_bound: Fence::LOWEST,
            previous_bound: None,
            conditions: RoundConditions::default(),
            newest_voters: BTreeSet::new(),
            newest_log: None,
            waiver: None,
            fence: None,
        }
    }

    /// Returns the fence, or `None` while the replica is recovering.
    ///
    /// The caller must store the fence's term, and from then on report no lower term.
    pub fn get_fence(&self) -> Option<Fence> {
        self.fence
    }

    /// Returns the round to which a report that is requested now belongs.
    pub fn get_round(&self) -> u64 {
        self.round
    }

    /// Records that a leader appended this replica's rejoin entry at `position` and committed it.
    pub fn record_rejoin_entry(&mut self, position: LogPosition) {
        self.fence.get_or_insert(Fence {
            term: position.term,
            last_log: Some(position),
        });
    }

    /// Records the fence that [`FlushRecord::find_fence`] returned at this start. Call it only
    /// if [`find_latest_records`] includes this replica.
    pub fn record_previous_fence(&mut self, fence: Fence) {
        self.fence.get_or_insert(fence);
    }

    /// Records a fence from [`PartialRejoin::record_round`], unless an operator has waived members.
    pub fn record_partial_fence(&mut self, fence: Fence) {
        if self.waiver.is_none() {
            self.update_fence(fence);
        }
    }

    /// Returns whether a quorum has reported in this round, which an operator has not shortened.
    pub fn is_awaiting_minority(&self) -> bool {
        let reported_count = self.reported.intersection(&self.newest_voters).count();
        self.waiver.is_none() && 2 * reported_count > self.newest_voters.len()
    }

    /// Sets the conditions under which the next reports are recorded.
    pub fn set_conditions(&mut self, conditions: RoundConditions) {
        self.conditions = conditions;
    }

    /// Records the `voters` of a log that ends at `last_log`. Rounds need those of the newest log,
    /// whose holder need not be a member.
    pub fn record_voters(&mut self, last_log: Option<LogPosition>, voters: BTreeSet<ReplicaId>) {
        if last_log >= self.newest_log {
            (self.newest_log, self.newest_voters) = (last_log, voters);
        }
    }

    /// Records the report of `member`, requested in `round`. Each round needs the replica's own
    /// report too. A report of an earlier round is ignored.
    pub fn record_report(&mut self, round: u64, member: ReplicaId, report: MemberReport) {
        let is_waived = self.is_waived(member);
        if round != self.round || is_waived {
            return;
        }
        self.reported.insert(member);
        self.round_bound = self.round_bound.merge(Fence {
            term: report.term,
            last_log: report.last_log,
        });
        self.record_voters(report.last_log, report.voters);
        let is_suspended = self.conditions.is_suspended && self.waiver.is_none();
        if !is_suspended && self.get_missing_members().is_some_and(|set| set.is_empty()) {
            if let Some(previous_bound) = self.previous_bound {
                self.update_fence(previous_bound.merge(self.round_bound));
            }
            self.start_round(Some(self.round_bound));
        }
    }

    /// Stops waiting for the members in `waiver`, and starts the rounds again without them.
    pub fn record_waiver(&mut self, waiver: Waiver) {
        self.waiver = Some(waiver);
        self.start_round(None);
    }

    /// Returns the epoch of the recorded waiver, or 0 without one.
    pub fn get_waiver_epoch(&self) -> u32 {
        self.waiver.as_ref().map_or(0, |waiver| waiver.epoch)
    }

    /// Returns the members whose reports this round still needs, or `None` if no report so far
    /// names the voters.
    pub fn get_missing_members(&self) -> Option<BTreeSet<ReplicaId>> {
        if self.newest_voters.is_empty() {
            return None;
        }
        let required = self.newest_voters.iter().copied();
        let missing = required
            .chain([self.replica])
            .filter(|member| !self.reported.contains(member) && !self.is_waived(*member));
        Some(missing.collect())
    }

    /// Decides whether the replica may vote, or pre-vote, for a candidate in `term` whose log
    /// ends at `last_log`. The candidate may be the replica itself. Raft's own rules apply too.
    pub fn check_vote(&self, term: u64, last_log: Option<LogPosition>) -> Result<(), Refusal> {
        let fence = self.fence.ok_or(Refusal::Recovering)?;
        if term <= fence.term || last_log < fence.last_log {
            return Err(Refusal::Fenced { term: fence.term });
        }
        Ok(())
    }

    /// Decides whether the replica may acknowledge entries, a heartbeat or a snapshot from the
    /// leader of `term`. Raft's own rules apply too.
    pub fn check_append(&self, term: u64) -> Result<(), Refusal> {
        let fence = self.fence.ok_or(Refusal::Recovering)?;
        if term < fence.term {
            return Err(Refusal::Fenced { term: fence.term });
        }
        Ok(())
    }

    fn is_waived(&self, member: ReplicaId) -> bool {
        self.waiver
            .as_ref()
            .is_some_and(|waiver| waiver.members.contains(&member))
    }

    fn start_round(&mut self, previous_bound: Option<Fence>) {
        self.round += 1;
        self.reported.clear();
        self.round_bound = Fence::LOWEST;
        self.previous_bound = previous_bound;
    }

    /// Any two consecutive rounds give a valid bound, so later ones may lower the fence's log.
    /// That keeps the replica live when the newest reported entry was never flushed and is gone.
    fn update_fence(&mut self, mut bound: Fence) {
        if self.waiver.is_none() {
            bound.last_log = bound.last_log.max(self.conditions.min_log);
        }
        let epoch_term = self.waiver.as_ref().map_or(0, |w| get_first_term(w.epoch));
        let current = self.fence;
        if current.is_none_or(|fence| bound.last_log < fence.last_log || fence.term < epoch_term) {
            self.fence = Some(Fence {
                term: bound
                    .term
                    .max(epoch_term)
                    .max(current.map_or(0, |fence| fence.term)),
                last_log: bound.last_log,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_position(term: u64, index: u64) -> Option<LogPosition> {
        Some(LogPosition { term, index })
    }

    fn make_report(term: u64, last_log: Option<LogPosition>) -> MemberReport {
        MemberReport {
            term,
            last_log,
            voters: BTreeSet::from([0, 1, 2]),
        }
    }

    /// Replica 0 has an empty disk, and replica 1 a log that ends at (3, 10).
    fn run_round(rejoin: &mut Rejoin, report_of_replica_2: Option<MemberReport>) {
        let round = rejoin.get_round();
        rejoin.record_report(round, 0, MemberReport::default());
        rejoin.record_report(round, 1, make_report(3, make_position(3, 10)));
        if let Some(report) = report_of_replica_2 {
            rejoin.record_report(round, 2, report);
        }
    }

    #[test]
    fn refuses_everything_until_all_voters_have_reported_twice() {
        let mut rejoin = Rejoin::new(0);
        assert_eq!(rejoin.get_missing_members(), None);
        run_round(&mut rejoin, Some(make_report(5, make_position(2, 20))));
        run_round(&mut rejoin, None);
        rejoin.record_report(0, 2, make_report(5, make_position(2, 20)));
        assert_eq!(rejoin.get_missing_members(), Some(BTreeSet::from([2])));
        assert_eq!(rejoin.check_append(9), Err(Refusal::Recovering));
        let newest = make_position(9, 99);
        assert_eq!(rejoin.check_vote(9, newest), Err(Refusal::Recovering));

        rejoin.record_report(1, 2, make_report(2, make_position(2, 20)));
        let fenced = Err(Refusal::Fenced { term: 5 });
        assert_eq!(rejoin.check_append(4), fenced);
        assert_eq!(rejoin.check_append(5), Ok(()));
        assert_eq!(rejoin.check_vote(5, newest), fenced);
        assert_eq!(rejoin.check_vote(6, make_position(2, 20)), fenced);
        assert_eq!(rejoin.check_vote(6, make_position(3, 10)), Ok(()));
    }

    #[test]
    fn a_committed_rejoin_entry_replaces_the_missing_report() {
        let mut rejoin = Rejoin::new(0);
        run_round(&mut rejoin, None);
        rejoin.record_rejoin_entry(LogPosition { term: 3, index: 11 });
        assert_eq!(rejoin.check_append(3), Ok(()));
        assert!(rejoin.check_vote(4, make_position(3, 10)).is_err());
        assert_eq!(rejoin.check_vote(4, make_position(3, 11)), Ok(()));
    }

    #[test]
    fn two_later_rounds_lower_the_fence_log_and_never_raise_it() {
        let mut rejoin = Rejoin::new(0);
        let fence_indexes = [12, 12, 15, 11, 11].map(|index| {
            run_round(&mut rejoin, Some(make_report(3, make_position(3, index))));
            Some(rejoin.get_fence()?.last_log?.index)
        });
        assert_eq!(
            fence_indexes,
            [None, Some(12), Some(12), Some(12), Some(11)]
        );
    }

    #[test]
    fn a_waiver_starts_a_new_epoch() {
        let mut rejoin = Rejoin::new(0);
        rejoin.record_waiver(Waiver {
            members: BTreeSet::from([2]),
            epoch: 1,
        });
        run_round(&mut rejoin, None);
        run_round(&mut rejoin, None);
        assert_eq!(get_epoch(rejoin.get_fence().unwrap().term), 1);
        assert!(rejoin.check_append(1000).is_err());
    }
}
