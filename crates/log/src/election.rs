//! Keeps a candidate from counting a vote that its voter has forgotten.
//!
//! A node that [rejoins without some voters](crate::rejoin) cannot learn the term of a silent
//! candidate. So once a quorum has granted its votes, the candidate asks those voters whether they
//! still are the runs that granted them. Raft gets the votes only after a quorum has confirmed that,
//! and has therefore held them at one instant. This costs an election one round trip and no flush,
//! unless the quorum has only one other voter.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidegate_core::ClusterVersion;
use tokio::sync::watch;
use tokio::time::Instant;

use crate::config::ReplicaId;
use crate::context::Context;
use crate::raft_types::{StoredMembership, Vote};
use crate::transport::{CONTROL_TIMEOUT, Request};
use crate::view::is_quorum;

/// The latest vote that this run has granted to a candidate, and when.
#[derive(Default)]
pub(crate) struct GrantedVote(Mutex<Option<(Vote, Instant)>>);

impl GrantedVote {
    pub(crate) fn record_grant(&self, vote: Vote) {
        *self.0.lock() = Some((vote, Instant::now()));
    }

    pub(crate) fn has_granted(&self, vote: Vote) -> bool {
        self.0.lock().is_some_and(|(granted, _)| granted == vote)
    }

    /// Returns the vote while its candidate cannot have announced a victory yet. On slow links that
    /// outlasts Raft's election timeout, and a pre-vote would start a rival campaign.
    pub(crate) fn find_pending_vote(&self, context: &Context) -> Option<Vote> {
        let (vote, granted_at) = (*self.0.lock())?;
        let candidate = vote.leader_id.voted_for;
        let round_trip = context.health.extend_timeout(candidate, Duration::ZERO);
        (context.required_version.get() >= ClusterVersion::V5
            && granted_at.elapsed() < 2 * round_trip)
            .then_some(vote)
    }
}

#[derive(Default)]
struct Campaign {
    term: u64,
    /// The voters that have granted their votes.
    voters: BTreeSet<ReplicaId>,
    is_confirmed: bool,
}

/// The votes of this node's latest campaign.
#[derive(Default)]
pub(crate) struct VoteCounter(watch::Sender<Campaign>);

impl VoteCounter {
    /// Records that `voter` has granted `vote`, and returns whether Raft may count that. It waits
    /// for the rest of the quorum.
    pub(crate) async fn confirm_grant(
        &self,
        context: &Arc<Context>,
        vote: Vote,
        voter: ReplicaId,
    ) -> bool {
        let term = vote.leader_id.term;
        let mut unconfirmed_voters = None;
        self.0.send_modify(|campaign| {
            if campaign.term < term {
                *campaign = Campaign {
                    term,
                    voters: BTreeSet::from([context.get_replica()]),
                    is_confirmed: false,
                };
            }
            if campaign.term == term && !campaign.is_confirmed {
                campaign.voters.insert(voter);
                unconfirmed_voters = Some(campaign.voters.clone());
            }
        });
        // The grant has carried the voter's version, so no node has yet used that voter for a bound.
        if context.required_version.get() < ClusterVersion::V5 {
            return true;
        }
        if let Some(voters) = unconfirmed_voters
            && confirm_quorum(context, vote, &voters).await.is_some()
        {
            self.0
                .send_modify(|campaign| campaign.is_confirmed |= campaign.term == term);
        }
        let mut campaigns = self.0.subscribe();
        let end = campaigns.wait_for(|campaign| campaign.term > term || campaign.is_confirmed);
        let timeout = context.health.extend_timeout(voter, 2 * CONTROL_TIMEOUT);
        matches!(tokio::time::timeout(timeout, end).await, Ok(Ok(campaign)) if campaign.term == term)
    }
}

/// Returns `Some` once a quorum of `voters`, which have all granted `vote`, has confirmed it.
async fn confirm_quorum(
    context: &Arc<Context>,
    vote: Vote,
    voters: &BTreeSet<ReplicaId>,
) -> Option<()> {
    // The view may have the membership of a peer's newer log.
    let raft = context.consensus.load_full()?.raft.clone();
    let membership =
        raft.with_raft_state(|state| StoredMembership::clone(state.membership_state.effective()));
    let membership = membership.await.ok()?;
    is_quorum(&membership, voters).then_some(())?;
    let request_confirmation = async |&voter: &ReplicaId| {
        let peer = context.get_peer(voter)?;
        let response = peer.call_control(Request::ConfirmVote(vote)).await;
        response.ok().map(|_| voter)
    };
    let mut confirmed_voters = BTreeSet::from([context.get_replica()]);
    let peers = voters - &confirmed_voters;
    // This node held its own vote at the instant of a single grant.
    if peers.len() == 1 {
        return Some(());
    }
    let mut requests = FuturesUnordered::new();
    for peer in &peers {
        requests.push(request_confirmation(peer));
    }
    while !is_quorum(&membership, &confirmed_voters) {
        confirmed_voters.extend(requests.next().await?);
    }
    Some(())
}
