//! This node's view of the membership and the leader, derived from Raft's metrics.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use openraft::{Instant, RaftMetrics, TokioInstant};

use crate::config::{Member, ReplicaId};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::forks::{find_report_url, report_fork};
use crate::markers::{MARKER_RETRY_INTERVAL, Marker};
use crate::raft_types::{StoredMembership, Types, Vote};
use crate::status::RecoveryCause;
use crate::transport::{NodeDescription, NodeDetails, Peer};

/// A leader is forgotten after this long without contact between it and this node or a quorum,
/// plus two round trips: an acknowledged heartbeat is that old when the next reply arrives.
const LEADER_CONTACT_TIMEOUT: Duration = Duration::from_millis(700);
const REFRESH_INTERVAL: Duration = Duration::from_millis(250);
const REMOVAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct ClusterView {
    pub(crate) leader: Option<ReplicaId>,
    /// The membership in this node's log, or a peer's while that log is behind it.
    pub(crate) membership: Arc<StoredMembership>,
}

impl ClusterView {
    pub(crate) fn get_member(&self, replica: ReplicaId) -> Option<&Member> {
        self.membership.get_node(&replica)
    }

    pub(crate) fn list_members(&self) -> Vec<Member> {
        let members = self.membership.nodes().map(|(_, member)| member.clone());
        members.collect()
    }

    pub(crate) fn get_quorum_size(&self) -> usize {
        self.membership.voter_ids().count() / 2 + 1
    }

    pub(crate) fn is_voter(&self, replica: ReplicaId) -> bool {
        let voter_sets = self.membership.membership().get_joint_config();
        voter_sets.iter().any(|voters| voters.contains(&replica))
    }

    pub(crate) fn is_standby(&self, replica: ReplicaId) -> bool {
        self.get_member(replica).is_some() && !self.is_voter(replica)
    }
}

/// Tracks when a quorum has last acknowledged this node as its leader.
#[derive(Default)]
pub(crate) struct AcknowledgementTracker {
    /// The vote of a leadership that has no acknowledgement, and when it was first observed.
    election: Option<(Vote, TokioInstant)>,
}

impl AcknowledgementTracker {
    /// Returns `None` unless this node leads. Its election counts as the first acknowledgement.
    pub(crate) fn observe_metrics(&mut self, metrics: &RaftMetrics<Types>) -> Option<TokioInstant> {
        let previous = self.election.take();
        if !metrics.state.is_leader() {
            return None;
        }
        if metrics.membership_config.voter_ids().eq([metrics.id]) {
            return Some(TokioInstant::now());
        }
        if let Some(time) = metrics.last_quorum_acked {
            return Some(*time);
        }
        let election = previous
            .filter(|(vote, _)| *vote == metrics.vote)
            .unwrap_or_else(|| (metrics.vote, TokioInstant::now()));
        Some(self.election.insert(election).1)
    }
}

/// Returns whether `membership` has the replica of `member` at its URL. A sole voter may have moved.
pub(crate) fn is_listed(membership: &StoredMembership, member: &Member) -> bool {
    membership.voter_ids().eq([member.replica])
        || membership
            .get_node(&member.replica)
            .is_some_and(|listed| listed.url == member.url)
}

/// Returns whether `replicas` include a majority of the voters, of both sets during a change.
pub(crate) fn is_quorum(membership: &StoredMembership, replicas: &BTreeSet<ReplicaId>) -> bool {
    let voter_sets = membership.membership().get_joint_config();
    !voter_sets.is_empty()
        && voter_sets
            .iter()
            .all(|voters| 2 * voters.intersection(replicas).count() > voters.len())
}

/// Keeps [`Marker::SoleVoter`] current. Run it only once this node has caught up with its fence.
pub(crate) async fn maintain_sole_voter_marker(context: &Context) {
    loop {
        let membership = context.view.borrow().membership.clone();
        let is_sole_voter = is_quorum(&membership, &[context.get_replica()].into());
        // Until a change ends, the other voters may lack the data.
        if membership.membership().get_joint_config().len() == 1 {
            let changed = context.change_marker(move |directory| match is_sole_voter {
                true => Marker::SoleVoter.create_file(directory),
                false => Marker::SoleVoter.remove_file(directory),
            });
            if let Err(error) = changed.await {
                tracing::warn!(%error, is_sole_voter, "cannot store whether the node is the only voter");
                tokio::time::sleep(MARKER_RETRY_INTERVAL).await;
                continue;
            }
        }
        context
            .wait_for_view(|view| view.membership != membership)
            .await;
    }
}

/// Keeps `context.view` current until Raft stops, and returns the cause of the stop.
pub(crate) async fn maintain_view(context: &Context, consensus: &Consensus) -> String {
    let Consensus { raft, wal, .. } = consensus;
    let metrics = raft.metrics();
    let mut role_changes = raft.server_metrics();
    let mut refresh = tokio::time::interval(REFRESH_INTERVAL);
    refresh.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut acknowledgements = AcknowledgementTracker::default();
    loop {
        let is_running = tokio::select! {
            changed = role_changes.changed() => changed.is_ok(),
            _ = refresh.tick() => true,
        };
        let metrics = metrics.borrow_watched();
        match &metrics.running_state {
            Ok(()) if is_running => {}
            Ok(()) => return "Raft stopped".into(),
            Err(fatal) => return fatal.to_string(),
        }
        let is_log_forked = context.get_recovery_cause() == Some(RecoveryCause::LogForked);
        let next_index = metrics.last_log_index.map_or(0, |index| index + 1);
        let can_take_entries = !is_log_forked && !context.health.is_disk_stalled();
        context
            .gossip
            .set_next_index(can_take_entries.then_some(next_index));
        let voter_sets = metrics.membership_config.membership().get_joint_config();
        wal.set_is_sole_voter(
            voter_sets
                .iter()
                .any(|voters| voters.iter().eq([&metrics.id])),
        );
        let round_trip = crate::health::get_local_health(context).quorum_round_trip;
        let leader = find_leader(
            &metrics,
            &mut acknowledgements,
            LEADER_CONTACT_TIMEOUT + 2 * round_trip.unwrap_or_default(),
        );
        context.view.send_if_modified(|view| {
            let is_leader_changed = std::mem::replace(&mut view.leader, leader) != leader;
            if is_leader_changed {
                tracing::info!(?leader, term = metrics.current_term, "leader changed");
            }
            let own_membership = &metrics.membership_config;
            let is_membership_changed = own_membership.log_id() != view.membership.log_id()
                && (wal.get_last_log_id() >= *view.membership.log_id()
                    || metrics.state.is_leader());
            if is_membership_changed {
                view.membership = own_membership.clone();
            }
            is_leader_changed || is_membership_changed
        });
    }
}

/// Shows a peer's `membership` in the view if it is newer than the one there.
pub(crate) fn adopt_newer_membership(context: &Context, membership: &StoredMembership) {
    context.view.send_if_modified(|view| {
        let is_newer = membership.log_id() > view.membership.log_id();
        if is_newer {
            view.membership = Arc::new(membership.clone());
        }
        is_newer
    });
}

/// Asks the other members for their membership whenever this node follows no leader.
///
/// A leader stops sending to a replica that it removes, so that replica's log may never say so.
/// A member that has continued an outdated membership is told of its fork.
pub(crate) async fn compare_memberships(context: &Arc<Context>, consensus: &Consensus) {
    let replica = context.get_replica();
    loop {
        let is_due = |view: &ClusterView| {
            view.leader.is_none_or(|leader| leader == replica)
                && is_listed(&view.membership, &context.config.member)
        };
        let members = context.wait_for_view(is_due).await.list_members();
        let others = members.into_iter().filter(|m| m.replica != replica);
        if let Ok(own) = consensus.describe(context).await {
            join_all(others.map(|member| compare_with_member(context, member, &own))).await;
        }
        tokio::time::sleep(REMOVAL_CHECK_INTERVAL).await;
    }
}

async fn compare_with_member(
    context: &Arc<Context>,
    member: Member,
    own: &(NodeDescription, NodeDetails),
) {
    let peer = Peer::from_member(context, &member);
    if let Ok((node, details)) = peer.describe_with_details().await
        && node.cluster_id == context.identity.get_cluster_id()
    {
        if let Some(url) = find_report_url(&member.url, &node, &details, own) {
            report_fork(Peer::at_url(context, &url), own.clone()).await;
        } else if own.0.leader.is_none() && !is_listed(&node.membership, &context.config.member) {
            adopt_newer_membership(context, &node.membership);
        }
    }
}

fn find_leader(
    metrics: &RaftMetrics<Types>,
    acknowledgements: &mut AcknowledgementTracker,
    contact_timeout: Duration,
) -> Option<ReplicaId> {
    let leader = metrics.vote.leader_id.voted_for;
    let acknowledged_at = acknowledgements.observe_metrics(metrics);
    let contacted_at = match leader == metrics.id {
        true => acknowledged_at,
        false => metrics.last_leader_contact.map(|time| *time),
    };
    let is_current = contacted_at.is_some_and(|time| time.elapsed() < contact_timeout);
    (metrics.vote.committed && is_current).then_some(leader)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_leader_without_an_acknowledgement_is_forgotten_after_the_contact_timeout() {
        let mut metrics = RaftMetrics::<Types>::new_initial(0);
        metrics.state = openraft::ServerState::Leader;
        let mut acknowledgements = AcknowledgementTracker::default();
        for term in [1, 2] {
            metrics.vote = Vote::new_committed(term, 0);
            for expected in [Some(0), Some(0), None] {
                let leader = find_leader(&metrics, &mut acknowledgements, LEADER_CONTACT_TIMEOUT);
                assert_eq!(leader, expected, "term {term}");
                tokio::time::advance(LEADER_CONTACT_TIMEOUT / 2).await;
            }
        }
        metrics.last_quorum_acked = Some(TokioInstant::now().into());
        let leader = find_leader(&metrics, &mut acknowledgements, LEADER_CONTACT_TIMEOUT);
        assert_eq!(leader, Some(0));
    }
}
