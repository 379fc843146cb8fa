//! Keeps the nodes of different branches of the epoch tree apart.
//!
//! Each forced recovery starts an *epoch*, the upper 32 bits of the Raft term. Its number is the time
//! in Unix seconds, plus a multiple of 2^20 if an earlier epoch is ahead of the clock. It descends
//! from the epoch of the recovered log. Two recoveries that know nothing of each other start two
//! branches, which their numbers cannot order: a clock can be wrong, and releases before 0.3 count from 1.
//!
//! **Rule:** two nodes exchange terms, votes, entries, checkpoints and reports only if the one with
//! the higher epoch has, in its log, the last epoch that the other has committed. Otherwise they
//! exchange only descriptions and confirmations. The participants of a forced recovery are exempt
//! while they receive its log, and the recovery is refused if they have committed different branches.
//!
//! Unless it is that of a [minority](crate::minority), a recovery takes a quorum, so the nodes that it
//! leaves behind are a minority, and the others never help them to a leader.
//! Old disks can make them look like a majority, so a count of disks
//! decides nothing. A node with an old disk needs every voter's report, and does not accept that of
//! the other branch. A node stops as diverged once a quorum confirms a leader of another branch. It
//! has acknowledged nothing on the serving branch, so its empty report hides no promise.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};

use crate::consensus::Consensus;
use crate::context::Context;
use crate::history::check_log_not_forked;
use crate::rejoin::get_epoch;
use crate::transport::{NodeDescription, NodeDetails, Peer, Request, Response};

const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);

/// A node's position in the epoch tree.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Branch {
    pub(crate) term_epoch: u32,
    /// The epoch of the last entry that the node knows to be committed.
    committed_epoch: u32,
    /// The epochs that have entries in its log or checkpoint, if they are known.
    log_epochs: Option<BTreeSet<u32>>,
    /// Whether it takes part in a forced recovery, whose log it may have yet to receive.
    is_participant: bool,
}

impl Branch {
    pub(crate) fn get_local(context: &Context) -> Self {
        let committed_epoch = context.identity.get_applied_epoch();
        let mut branch = Self::from_epoch(committed_epoch);
        let mut recovery_epoch = context.minority.get_epoch();
        if let Some(consensus) = &*context.consensus.load() {
            recovery_epoch = recovery_epoch.max(consensus.rejoin.lock().get_waiver_epoch());
            let term = consensus.wal.get_vote().map_or(0, |v| v.leader_id.term);
            branch.term_epoch = get_epoch(term.max(consensus.wal.get_fence_term()));
        }
        branch.is_participant = recovery_epoch > committed_epoch;
        branch.term_epoch = branch.term_epoch.max(recovery_epoch);
        branch.log_epochs = (branch.term_epoch > 0).then(|| list_log_epochs(context));
        branch
    }

    pub(crate) fn from_description(node: &NodeDescription, details: &NodeDetails) -> Self {
        Self {
            term_epoch: get_epoch(node.report.term),
            committed_epoch: details.committed.map_or(0, |entry| get_epoch(entry.term)),
            log_epochs: Some(details.log_epochs.clone()),
            ..Self::default()
        }
    }

    /// Returns the branch of a node of which only the `epoch` of its term is known.
    pub(crate) fn from_epoch(epoch: u32) -> Self {
        Self {
            term_epoch: epoch,
            committed_epoch: epoch,
            ..Self::default()
        }
    }

    pub(crate) fn conflicts_with(&self, other: &Self) -> bool {
        !self.descends_from(other) && !other.descends_from(self)
    }

    /// Returns whether `other` stays on its branch if it adopts the term of `self`.
    fn descends_from(&self, other: &Self) -> bool {
        self.term_epoch >= other.term_epoch
            && (self.contains_committed_epoch(other)
                || (self.is_participant && other.contains_committed_epoch(self)))
    }

    fn contains_committed_epoch(&self, other: &Self) -> bool {
        [0, self.committed_epoch].contains(&other.committed_epoch)
            || match &self.log_epochs {
                Some(epochs) => epochs.contains(&other.committed_epoch),
                // `other` has accepted that epoch, so it descends from the one that `other` committed.
                None => self.term_epoch == other.term_epoch,
            }
    }
}

/// Returns the epochs above 0 that have entries in this node's log or checkpoint.
pub(crate) fn list_log_epochs(context: &Context) -> BTreeSet<u32> {
    // The log is read first, because an entry is applied before it is purged.
    let consensus = context.consensus.load();
    let mut epochs = BTreeSet::from_iter(consensus.iter().flat_map(|c| c.wal.list_epochs()));
    let epoch_starts = context.identity.list_epoch_starts();
    epochs.extend(epoch_starts.iter().map(|start| start.epoch));
    epochs.remove(&0);
    epochs
}

/// Returns whether `branches` is not empty and none of them descends from all others.
pub(crate) fn has_branch_conflict<'a>(branches: impl Iterator<Item = &'a Branch> + Clone) -> bool {
    let is_descendant = |branch: &Branch| branches.clone().all(|other| branch.descends_from(other));
    branches.clone().next().is_some() && !branches.clone().any(is_descendant)
}

/// The branches of the nodes that have answered one admission.
#[derive(Default)]
pub(crate) struct ReportedBranches {
    /// Those of all reports that the admission has used.
    accepted: BTreeSet<Branch>,
    /// That of the latest answer from each URL, unless a request has failed since.
    latest: BTreeMap<String, Branch>,
}

impl ReportedBranches {
    /// Records that the node at `url` is on `branch`. Returns whether its report may be used.
    pub(crate) fn record_answer(&mut self, url: &str, branch: Branch, own: &Branch) -> bool {
        self.latest.insert(url.into(), branch.clone());
        let is_accepted = !branch.conflicts_with(own)
            || !has_branch_conflict(self.accepted.iter().chain([own, &branch]));
        if is_accepted {
            // The same log under a higher term is no second branch.
            self.accepted.retain(|old| {
                old.term_epoch > branch.term_epoch
                    || old.committed_epoch != branch.committed_epoch
                    || old.log_epochs != branch.log_epochs
            });
            self.accepted.insert(branch);
        }
        is_accepted
    }

    pub(crate) fn record_failure(&mut self, url: &str) {
        self.latest.remove(url);
    }

    /// Returns whether reports of two branches were used, as by a node with an empty log.
    pub(crate) fn has_mixed_reports(&self) -> bool {
        has_branch_conflict(self.accepted.iter())
    }

    /// Returns the URL and the epoch of each answering node, if they are not on one branch.
    pub(crate) fn find_conflict(&self) -> Option<Vec<(String, u32)>> {
        let epochs = self
            .latest
            .iter()
            .map(|(url, branch)| (url.clone(), branch.term_epoch));
        has_branch_conflict(self.latest.values()).then(|| epochs.collect())
    }
}

/// Whenever this node has no leader, looks for a serving quorum on another branch.
pub(crate) async fn compare_branches(context: &Arc<Context>, consensus: &Consensus) {
    while check_log_not_forked(context).is_ok() {
        let view = context.wait_for_view(|view| view.leader.is_none()).await;
        let own = Branch::get_local(context);
        // Every branch descends from epoch 0.
        if own.term_epoch > 0 {
            let mut urls = BTreeSet::from_iter(context.list_caller_urls());
            urls.extend(context.list_peer_seeds());
            urls.extend(view.list_members().into_iter().map(|member| member.url));
            urls.remove(&context.config.member.url);
            let compare = |url| compare_with_leader(context, consensus, &own, url);
            join_all(urls.into_iter().map(compare)).await;
        }
        tokio::time::sleep(COMPARISON_INTERVAL).await;
    }
}

/// Acts if the leader that the node at `url` names conflicts with `own`, and a quorum confirms it.
async fn compare_with_leader(
    context: &Arc<Context>,
    consensus: &Consensus,
    own: &Branch,
    url: String,
) -> Option<()> {
    let node = Peer::at_url(context, &url).describe().await.ok()?;
    let leader = Peer::from_member(context, node.membership.get_node(&node.leader?)?);
    let (node, details) = leader.describe_with_details().await.ok()?;
    let branch = Some(Branch::from_description(&node, &details))
        .filter(|branch| branch.conflicts_with(own))?;
    // A node of another cluster refuses this request.
    let response = leader.call_control(Request::Confirm { is_urgent: false });
    match response.await.ok()? {
        Response::Confirmed(confirmation) if confirmation.epoch == branch.term_epoch => {}
        _ => return None,
    }
    consensus.record_divergence(context).await.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_branch(term_epoch: u32, committed_epoch: u32, log_epochs: &[u32]) -> Branch {
        Branch {
            term_epoch,
            committed_epoch,
            log_epochs: Some(log_epochs.iter().copied().collect()),
            ..Branch::default()
        }
    }

    #[test]
    fn a_committed_epoch_conflicts_with_siblings_whatever_their_numbers() {
        let own = make_branch(5, 5, &[2, 5]);
        for (other, expected) in [
            (make_branch(0, 0, &[]), false),
            (make_branch(2, 2, &[2]), false),
            (make_branch(9, 2, &[2, 5, 9]), false),
            (make_branch(9, 5, &[2, 5]), false),
            (make_branch(3, 2, &[2, 3]), false),
            (make_branch(3, 3, &[2, 3]), true),
            (make_branch(5, 3, &[2, 3]), true),
            (make_branch(9, 9, &[2, 9]), true),
            (make_branch(9, 2, &[2]), true),
            (Branch::from_epoch(2), false),
            (Branch::from_epoch(5), false),
            (Branch::from_epoch(3), true),
            (Branch::from_epoch(9), true),
        ] {
            assert_eq!(own.conflicts_with(&other), expected, "{other:?}");
        }
    }

    #[test]
    fn a_common_descendant_resolves_the_conflict_with_a_lagging_log() {
        let branches = [
            make_branch(5, 5, &[5]),
            make_branch(9, 0, &[]),
            make_branch(9, 9, &[5, 9]),
        ];
        assert!(has_branch_conflict(branches[..2].iter()));
        assert!(!has_branch_conflict(branches.iter()));
    }
}
