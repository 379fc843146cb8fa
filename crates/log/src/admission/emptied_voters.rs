//! Decides from the members' reports whether a majority of the voters have lost their logs.

use std::collections::BTreeMap;

use crate::config::ReplicaId;
use crate::rejoin::LogPosition;
use crate::transport::{NodeDescription, NodeDetails};

/// What one member has reported about its log.
pub(crate) struct MemberLog {
    last_log: Option<LogPosition>,
    /// The member's term, if its log is empty.
    empty_log_term: Option<u64>,
    /// See [`NodeDetails::lost_position`].
    lost_position: Option<LogPosition>,
}

impl MemberLog {
    pub(crate) fn new(node: &NodeDescription, details: &NodeDetails) -> Self {
        // A forked node reports an empty log, but has acknowledged nothing on this branch.
        let is_empty = node.report.last_log.is_none() && !details.is_log_forked;
        Self {
            last_log: node.report.last_log,
            empty_log_term: is_empty.then_some(node.report.term),
            lost_position: details.lost_position,
        }
    }
}

/// Returns the voters that have lost their logs, or entries beyond every voter's log, if they are a
/// majority of several, and so may have held every copy of a committed entry.
///
/// `newest` has the newest log, and `committed` is the last entry that a member knows as committed.
pub(crate) fn find_emptied_majority(
    newest: &NodeDescription,
    member_logs: &BTreeMap<ReplicaId, MemberLog>,
    committed: Option<LogPosition>,
) -> Option<Vec<ReplicaId>> {
    let is_after_founding = |entry: Option<LogPosition>| entry.is_some_and(|e| e.index > 0);
    if !is_after_founding(newest.report.last_log) {
        return None;
    }
    // A learner's log bounds no fence, so the next leader may lack its entries.
    let voters = newest.report.voters.iter();
    let newest_voter_log = voters
        .filter_map(|voter| member_logs.get(voter)?.last_log)
        .max();
    // The voters that have elected the first leader have a term before they have an entry.
    let is_emptied = |voter: &ReplicaId| {
        member_logs.get(voter).is_some_and(|log| {
            (log.empty_log_term).is_some_and(|term| term == 0 || is_after_founding(committed))
                || log.lost_position > newest_voter_log
        })
    };
    let voter_sets = newest.membership.membership().get_joint_config();
    voter_sets.iter().find_map(|voters| {
        let emptied = Vec::from_iter(voters.iter().copied().filter(is_emptied));
        (voters.len() > 1 && 2 * emptied.len() > voters.len()).then_some(emptied)
    })
}
