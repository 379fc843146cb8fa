//! Finds a fence while some voters are silent.
//!
//! The reporters suffice if every quorum contains one whose disk is current. An admitted reporter
//! that has reached its fence has such a disk, and of the others at most a minority have not:
//!
//! ```text
//! reporters - min(reporters that are not admitted, largest minority) >= voters - quorum + 1
//! ```
//!
//! For twelve voters that is 6 admitted reporters, or any 11. Below five, no voter can be silent.
//!
//! A silent node may be a leader or a candidate that still counts what the restarted node A has
//! forgotten. So A takes two *bounds*. The first gives the highest term T. Each reporter then stores
//! a term above T before it reports again, and the second bound is the fence.
//!
//! # Safety argument
//!
//! - A bound uses only the reporters that answer two consecutive rounds from one run. They all ran
//!   between the rounds, so at most a minority of them had old disks, however many lost theirs in turn.
//! - A candidate leads only after a quorum has [held its votes at one instant](crate::election). If
//!   a forgotten vote of A counts, that instant preceded A's start. T is therefore at least the term
//!   of every leader that counts a vote or an acknowledgement of an earlier run of A.
//! - Every quorum of such a leader contains a current reporter, which acknowledges nothing of that
//!   leader after it has raised its term. The second bound has every entry that can still commit.
//! - A quorum of the voters stores the first entry of a change, so a current reporter has it. No
//!   bound is taken during a change. For an even number of voters, this needs a joint entry for
//!   each removal, and one more [witness](super::memberships).

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Fence, LogPosition};
use crate::config::ReplicaId;

/// The random number that identifies one run of a replica's consensus.
pub type RunId = u64;

/// What a replica knows about its own disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum DiskState {
    /// The replica has a fence, and its log has reached it.
    Current,
    /// The disk may be an older copy.
    Unverified,
    /// The log is empty, or is known to have lost entries.
    Incomplete,
}

/// A voter's answer in one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReport {
    /// The run that has answered.
    pub run_id: RunId,
    /// The state of its disk.
    pub disk_state: DiskState,
    /// The term of its flushed vote.
    pub term: u64,
    /// The end of its log.
    pub last_log: Option<LogPosition>,
    /// The newest membership entry of that log, or `None` during a change of the voters.
    pub stable_membership: Option<LogPosition>,
}

/// The answers of one round, by voter.
pub type RunReports = BTreeMap<ReplicaId, RunReport>;

/// Returns whether half of `voter_count` voters suffice for a bound, so that a recovery can miss one
/// voter of any majority. Four voters are left out: most clusters pass through that size, and all
/// their later changes would need another witness.
pub const fn is_half_sufficient(voter_count: usize) -> bool {
    voter_count >= 6 && voter_count.is_multiple_of(2)
}

/// Decides which reports of the voters of one membership give a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EvidenceRule {
    /// The position of the membership entry.
    pub membership: LogPosition,
    /// The number of current disks that a bound needs.
    pub required_disk_count: usize,
    /// The size of the largest minority.
    pub max_old_disk_count: usize,
}

impl EvidenceRule {
    /// Returns the rule for the entry at `membership`, which has one set of `voter_count` voters.
    pub fn new(membership: LogPosition, voter_count: usize) -> Self {
        Self {
            membership,
            required_disk_count: voter_count / 2 + usize::from(!is_half_sufficient(voter_count)),
            max_old_disk_count: voter_count.saturating_sub(1) / 2,
        }
    }

    /// Returns whether enough of the reporters with `disk_states` must have current disks.
    pub fn is_sufficient(&self, disk_states: &[DiskState]) -> bool {
        let count_disks = |state| disk_states.iter().filter(|&&s| s == state).count();
        let old_disk_count = (disk_states.len() - count_disks(DiskState::Current))
            .min(self.max_old_disk_count)
            .max(count_disks(DiskState::Incomplete));
        disk_states.len() - old_disk_count >= self.required_disk_count
    }

    /// Returns the highest term and the newest log of two rounds, if the voters that answered both
    /// from one run, in `min_term` or later, suffice. `second` was requested after `first` had ended.
    pub fn find_bound(
        &self,
        min_term: u64,
        first: &RunReports,
        second: &RunReports,
    ) -> Option<Fence> {
        let disk_states = first.iter().filter_map(|(voter, report)| {
            let is_same_run = second.get(voter)?.run_id == report.run_id;
            (is_same_run && report.term >= min_term).then_some(report.disk_state)
        });
        let reports = || first.values().chain(second.values());
        let last_log = reports().map(|report| report.last_log).max()?;
        let has_membership = reports().any(|report| {
            report.last_log == last_log && report.stable_membership == Some(self.membership)
        });
        let term = reports().map(|report| report.term).max()?;
        (has_membership && self.is_sufficient(&Vec::from_iter(disk_states)))
            .then_some(Fence { term, last_log })
    }
}

/// The progress of one replica toward a fence under one [`EvidenceRule`].
#[derive(Clone, Debug)]
pub struct PartialRejoin {
    rule: EvidenceRule,
    /// 0 until the first bound is known.
    min_term: u64,
    previous_reports: RunReports,
}

impl PartialRejoin {
    /// Returns the state before the first round.
    pub fn new(rule: EvidenceRule) -> Self {
        Self {
            rule,
            min_term: 0,
            previous_reports: RunReports::new(),
        }
    }

    /// Returns the rule that [`Self::new`] got.
    pub fn get_rule(&self) -> EvidenceRule {
        self.rule
    }

    /// Returns the term that each voter must store before it answers the next round.
    pub fn get_min_term(&self) -> u64 {
        self.min_term
    }

    /// Records a round that was requested after the previous one had ended. Returns a valid fence,
    /// if there is one.
    pub fn record_round(&mut self, reports: RunReports) -> Option<Fence> {
        let previous_reports = std::mem::replace(&mut self.previous_reports, reports);
        let bound =
            (self.rule).find_bound(self.min_term, &previous_reports, &self.previous_reports)?;
        if self.min_term == 0 {
            self.min_term = bound.term + 1;
            return None;
        }
        Some(bound)
    }
}

#[cfg(test)]
mod tests {
    use super::DiskState::{Current, Incomplete, Unverified};
    use super::*;

    const MEMBERSHIP: LogPosition = LogPosition { term: 1, index: 1 };
    const LAST_LOG: Option<LogPosition> = Some(LogPosition { term: 3, index: 9 });

    fn make_reports(reporter_count: u32, term: u64) -> RunReports {
        let report = RunReport {
            run_id: 1,
            disk_state: Unverified,
            term,
            last_log: LAST_LOG,
            stable_membership: Some(MEMBERSHIP),
        };
        (0..reporter_count).map(|voter| (voter, report)).collect()
    }

    #[test]
    fn the_reporters_need_a_current_disk_in_every_quorum() {
        // The voters, the current, unverified and incomplete disks, and the expected result.
        for (voter_count, disk_counts, expected) in [
            (12, [6, 1, 0], true),
            (12, [5, 5, 0], false),
            (12, [0, 11, 0], true),
            (12, [0, 6, 5], true),
            (12, [0, 5, 6], false),
            (5, [3, 0, 1], true),
            (5, [2, 2, 0], false),
            (4, [2, 1, 0], false),
            (3, [1, 1, 0], false),
            (2, [0, 1, 0], false),
        ] {
            let disk_states = ([Current, Unverified, Incomplete].iter().zip(disk_counts))
                .flat_map(|(&state, count)| std::iter::repeat_n(state, count));
            let rule = EvidenceRule::new(MEMBERSHIP, voter_count);
            let is_sufficient = rule.is_sufficient(&Vec::from_iter(disk_states));
            assert_eq!(is_sufficient, expected, "{voter_count}: {disk_counts:?}");
        }
    }

    #[test]
    fn a_fence_needs_two_rounds_from_the_same_runs_above_the_first_bound() {
        let mut rejoin = PartialRejoin::new(EvidenceRule::new(MEMBERSHIP, 12));
        for term in [3, 3, 3, 3, 4] {
            assert_eq!(rejoin.record_round(make_reports(11, term)), None);
        }
        assert_eq!(rejoin.get_min_term(), 4);
        let mut reports = make_reports(11, 4);
        reports.get_mut(&5).unwrap().run_id = 2;
        assert_eq!(rejoin.record_round(reports.clone()), None);
        let fence = rejoin.record_round(reports).unwrap();
        assert_eq!((fence.term, fence.last_log), (4, LAST_LOG));
    }

    #[test]
    fn no_bound_is_taken_if_the_newest_log_has_another_membership() {
        let rule = EvidenceRule::new(MEMBERSHIP, 12);
        let mut reports = make_reports(11, 3);
        assert!(rule.find_bound(0, &reports, &reports).is_some());
        let newest = reports.get_mut(&5).unwrap();
        newest.last_log = Some(LogPosition { term: 3, index: 10 });
        newest.stable_membership = None;
        assert_eq!(rule.find_bound(0, &reports, &reports), None);
    }
}
