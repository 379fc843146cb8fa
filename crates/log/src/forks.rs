//! Finds and stops nodes that have continued an outdated membership from old disks.

use std::sync::Arc;
use std::time::Duration;

use openraft::{LinearizerOption, LogIdOptionExt};

use crate::config::ReplicaId;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::history::{check_log_not_forked, get_log_epoch};
use crate::raft_types::{Vote, to_position};
use crate::transport::{NodeDescription, NodeDetails, Peer, Request, RequestError};
use crate::view::is_listed;

type DetailedDescription = (NodeDescription, NodeDetails);

/// Returns whether `node` has continued its log without the membership that `reference` has
/// committed. Raft never allows that, so only a later epoch may.
pub(crate) fn has_forked(
    node: &NodeDescription,
    details: &NodeDetails,
    reference: &DetailedDescription,
) -> bool {
    let index = reference.1.committed_membership.log_id().index();
    let committed_index = details.committed.map(|position| position.index);
    let has_passed_membership = node.membership.log_id().index() < index
        && (node.report.last_log > reference.0.report.last_log || committed_index >= index)
        && get_log_epoch(node) <= get_log_epoch(&reference.0);
    has_passed_membership || has_conflicting_membership(node, details, reference)
}

/// Returns whether `node` and `reference` have each committed a membership that the other never had.
pub(crate) fn has_conflicting_membership(
    node: &NodeDescription,
    details: &NodeDetails,
    (reference, reference_details): &DetailedDescription,
) -> bool {
    let pairs = [(details, reference_details), (reference_details, details)]
        .map(|(first, second)| (&first.member_history, &second.committed_membership));
    // A history can have gaps, so the absence of a membership proves nothing by itself.
    get_log_epoch(node) == get_log_epoch(reference)
        && pairs
            .iter()
            .all(|(history, membership)| !history.contains_membership(membership))
        && pairs
            .iter()
            .any(|(history, membership)| history.covers_index_of(membership))
}

/// Returns whether `node` lacks the membership that `reference` has committed in the same epoch.
pub(crate) fn lacks_membership(node: &NodeDescription, reference: &DetailedDescription) -> bool {
    node.membership.log_id().index() < reference.1.committed_membership.log_id().index()
        && get_log_epoch(node) == get_log_epoch(&reference.0)
}

/// Returns the URL that should get a fork report about `node`, which has answered at `url`. A fork with
/// a short log looks like a lagging member, so only its leader can tell.
pub(crate) fn find_report_url(
    url: &str,
    node: &NodeDescription,
    details: &NodeDetails,
    own: &DetailedDescription,
) -> Option<String> {
    if has_forked(node, details, own) {
        return Some(url.to_owned());
    }
    let leader = node.membership.get_node(&node.leader?)?;
    (lacks_membership(node, own) && *leader != own.0.member).then(|| leader.url.clone())
}

pub(crate) async fn report_fork(peer: Peer, own: DetailedDescription) {
    // Each description of the peer repeats the report.
    let _ = peer.call_control(Request::ReportFork(own.into())).await;
}

/// Returns whether `own`, rather than `sender`, stops for their conflicting memberships.
fn must_stop_for_conflict((own, details): &DetailedDescription, sender: &NodeDetails) -> bool {
    let knows_members = |first: &NodeDetails, second: &NodeDetails| {
        first
            .member_history
            .contains_members(&second.committed_membership, None)
    };
    match (
        knows_members(sender, details),
        knows_members(details, sender),
    ) {
        (true, false) => true,
        (false, true) => false,
        // Either may be the original, so only the members of both stop.
        _ => is_listed(&sender.committed_membership, &own.member),
    }
}

impl Consensus {
    /// Stops this node if it has forked from `sender`, and its voters are a minority of those there or
    /// were their predecessors. A sender that is itself a revived membership meets neither condition.
    pub(crate) async fn handle_fork_report(
        &self,
        context: &Arc<Context>,
        sender: &DetailedDescription,
    ) -> Result<(), RequestError> {
        check_log_not_forked(context)?;
        let description = self.describe(context).await?;
        let (own, details) = &description;
        if has_conflicting_membership(own, details, sender) {
            return match must_stop_for_conflict(&description, &sender.1) {
                true => self.record_divergence(context).await,
                false => Ok(()),
            };
        }
        let is_minority =
            2 * own.report.voters.len() < sender.1.committed_membership.voter_ids().count();
        let change = sender.1.committed_membership.log_id().map(to_position);
        let has_committed_conflict =
            details
                .committed
                .zip(change)
                .is_some_and(|(committed, change)| {
                    committed > change || committed.index >= change.index
                });
        let is_predecessor = sender
            .1
            .member_history
            .contains_members(&own.membership, *own.membership.log_id());
        if (is_minority || (is_predecessor && has_committed_conflict))
            && has_forked(own, details, sender)
        {
            return self.record_divergence(context).await;
        }
        // A leader that a quorum confirms now has every entry that was committed before the report.
        let read_index = LinearizerOption::new(Some(Duration::ZERO), true);
        if (is_minority || is_predecessor)
            && lacks_membership(own, sender)
            && self.raft.ensure_linearizable(read_index).await.is_ok()
        {
            let (leader, _) = self.describe(context).await?;
            if lacks_membership(&leader, sender) {
                return self.stop_fork(context, &leader).await;
            }
        }
        Ok(())
    }

    /// Stops this leader, which `own` describes, and its followers. Always fails.
    async fn stop_fork(
        &self,
        context: &Arc<Context>,
        own: &NodeDescription,
    ) -> Result<(), RequestError> {
        let replica = context.get_replica();
        for (_, member) in own.membership.nodes() {
            if member.replica != replica {
                let peer = Peer::from_member(context, member);
                let request = Request::StopFollower {
                    leader: replica,
                    term: own.report.term,
                };
                tokio::spawn(async move { peer.call_control(request).await });
            }
        }
        self.record_divergence(context).await
    }

    /// Stops this node if its last entry is from `leader` of `term`, which has forked.
    pub(crate) async fn stop_follower(
        &self,
        context: &Arc<Context>,
        leader: ReplicaId,
        term: u64,
    ) -> Result<(), RequestError> {
        check_log_not_forked(context)?;
        let last_log = self.wal.get_last_log_id().map(to_position);
        if self.wal.get_vote() == Some(Vote::new_committed(term, leader))
            && last_log.is_some_and(|last| last.term == term)
        {
            return self.record_divergence(context).await;
        }
        Ok(())
    }
}
