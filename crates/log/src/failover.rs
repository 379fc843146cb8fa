//! Replaces a lost leader long before Raft's own election timeout, which remains the fallback.
//!
//! A follower pings the leader when a message is overdue or a connection from it closes, and suspects
//! it if the ping fails. While it does, it ignores the leader's lease and asks for pre-votes. A
//! suspecting voter grants them only to the best candidate that it has seen, and a campaign needs a
//! quorum of them. So a minority cannot depose a leader, and votes rarely split. No guarantee
//! depends on the lease. See `journal/decisions/log/fast-failover.md`.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::config::{ReplicaId, format_node_id};
use crate::consensus::{Consensus, HEARTBEAT_INTERVAL, check_vote};
use crate::context::Context;
use crate::health::ping_peer;
use crate::raft_types::{LogId, Vote, VoteRequest, VoteResponse};
use crate::transport::{Request, Response};

/// The leader is pinged when its next message is overdue by this time.
const PING_DELAY: Duration = Duration::from_millis(12);
/// The ping's timeout, unless the interval between the leader's messages or the recent round trips
/// require more.
const MIN_PING_TIMEOUT: Duration = Duration::from_millis(35);
const PRE_VOTE_RETRY_INTERVAL: Duration = Duration::from_millis(3);

/// The longest log ranks highest, and then the lowest replica number.
type CandidateRank = (Option<LogId>, Reverse<ReplicaId>);

struct Suspicion {
    leader_vote: Vote,
    best_candidate: Option<CandidateRank>,
}

struct WatchedLeader {
    replica: ReplicaId,
    contacted_at: Instant,
    suspicion: Option<Suspicion>,
}

/// What a follower knows about the liveness of its leader.
#[derive(Default)]
pub(crate) struct FailureDetector {
    leader: Mutex<Option<WatchedLeader>>,
    connection_closed: Notify,
    suspicion_ended: Notify,
}

impl FailureDetector {
    /// Records that `peer` has acted as a leader.
    pub(crate) fn record_contact(&self, peer: ReplicaId) {
        if let Some(leader) = self.leader.lock().as_mut().filter(|l| l.replica == peer) {
            leader.contacted_at = Instant::now();
            if leader.suspicion.take().is_some() {
                self.suspicion_ended.notify_waiters();
            }
        }
    }

    pub(crate) fn record_closed_connection(&self, peer: ReplicaId) {
        if self
            .leader
            .lock()
            .as_ref()
            .is_some_and(|leader| leader.replica == peer)
        {
            self.connection_closed.notify_one();
        }
    }

    /// Returns the vote of the leader while this node suspects it.
    pub(crate) fn get_suspected_vote(&self) -> Option<Vote> {
        Some(self.leader.lock().as_ref()?.suspicion.as_ref()?.leader_vote)
    }

    /// Returns a grant if this node, whose log ends at `last_log_id`, suspects the leader and has
    /// seen no better candidate.
    pub(crate) fn grant_pre_vote(
        &self,
        request: &VoteRequest,
        last_log_id: Option<LogId>,
    ) -> Option<VoteResponse> {
        let mut leader = self.leader.lock();
        let suspicion = leader.as_mut()?.suspicion.as_mut()?;
        let rank = Some((
            request.last_log_id,
            Reverse(request.vote.leader_id.voted_for),
        ));
        let is_granted = request.vote.leader_id.term > suspicion.leader_vote.leader_id.term
            && request.last_log_id >= last_log_id
            && rank >= suspicion.best_candidate;
        is_granted.then(|| {
            suspicion.best_candidate = rank;
            VoteResponse::new(suspicion.leader_vote, last_log_id, true)
        })
    }

    fn get_contact_time(&self) -> Instant {
        self.leader
            .lock()
            .as_ref()
            .map_or_else(Instant::now, |leader| leader.contacted_at)
    }

    fn set_leader(&self, replica: Option<ReplicaId>) {
        *self.leader.lock() = replica.map(|replica| WatchedLeader {
            replica,
            contacted_at: Instant::now(),
            suspicion: None,
        });
    }

    fn start_suspicion(&self, leader_vote: Vote) {
        if let Some(leader) = &mut *self.leader.lock()
            && leader_vote.committed
            && leader_vote.leader_id.voted_for == leader.replica
        {
            leader.suspicion = Some(Suspicion {
                leader_vote,
                best_candidate: None,
            });
        }
    }
}

/// Watches each leader that this node follows.
pub(crate) async fn run_failure_detector(context: &Arc<Context>, consensus: &Consensus) {
    loop {
        context.detector.set_leader(None);
        let leader = context.wait_for_leader().await;
        let leader_change = async {
            context
                .wait_for_view(|view| view.leader != Some(leader))
                .await;
            // The view forgets a silent leader before its lease ends, which only a suspicion overrides.
            timeout(consensus.lease, context.wait_for_leader()).await
        };
        tokio::select! {
            biased;
            _ = leader_change => {}
            () = watch_leader(context, consensus, leader), if leader != context.get_replica() => {}
        }
    }
}

async fn watch_leader(context: &Arc<Context>, consensus: &Consensus, leader: ReplicaId) {
    let detector = &context.detector;
    detector.set_leader(Some(leader));
    loop {
        let contacted_at = detector.get_contact_time();
        let message_interval = context.pacer.get_interval().unwrap_or(HEARTBEAT_INTERVAL);
        tokio::select! {
            biased;
            () = detector.connection_closed.notified() => {}
            // Replacing the timer while the thread is awake saves a wake-up for each entry.
            () = context.entries_flushed.notified() => continue,
            () = sleep_until(contacted_at + message_interval + PING_DELAY) => {
                if detector.get_contact_time() > contacted_at {
                    continue;
                }
            }
        }
        if is_leader_alive(context, leader, message_interval.max(MIN_PING_TIMEOUT)).await {
            continue;
        }
        let suspicion_ended = detector.suspicion_ended.notified();
        detector.start_suspicion(consensus.raft.metrics().borrow_watched().vote);
        let campaign = async {
            timeout(consensus.lease, run_campaign(context, consensus))
                .await
                .ok();
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = suspicion_ended => {}
            () = campaign => {}
        }
    }
}

/// The timeout starts with the ping, so a stall of this node before it is not held against the leader.
async fn is_leader_alive(context: &Arc<Context>, leader: ReplicaId, min_timeout: Duration) -> bool {
    let is_busy = context.pacer.get_interval().is_some();
    let ping_timeout = context
        .health
        .compute_ping_timeout(leader, min_timeout, is_busy);
    let sent_at = Instant::now();
    // A task of its own records a late answer too, which may lengthen the next timeout.
    let ping = tokio::spawn(ping_peer(context.clone(), leader, sent_at));
    match timeout(ping_timeout, ping).await {
        Ok(health) => health
            .ok()
            .flatten()
            .is_some_and(|health| health.leader == Some(leader)),
        Err(_) => context.detector.get_contact_time() > sent_at,
    }
}

/// Starts an election once a quorum has granted this node a pre-vote. Returns `None` if it does not.
async fn run_campaign(context: &Arc<Context>, consensus: &Consensus) -> Option<()> {
    let (detector, replica) = (&context.detector, context.get_replica());
    let leader_vote = detector.get_suspected_vote()?;
    let leader = leader_vote.leader_id.voted_for;
    let last_log_id = consensus.wal.get_last_log_id();
    let request = VoteRequest::new(
        Vote::new(leader_vote.leader_id.term + 1, replica),
        last_log_id,
    );
    let view = context.view.borrow().clone();
    if !view.is_voter(replica)
        || context.get_recovery_cause().is_some()
        || !matches!(check_vote(context, &consensus.rejoin, &request), Ok(None))
    {
        return None;
    }
    detector.grant_pre_vote(&request, last_log_id)?;
    let voters = view
        .membership
        .voter_ids()
        .filter(|&voter| voter != replica && voter != leader);
    let mut grants =
        FuturesUnordered::from_iter(voters.map(|voter| wait_for_grant(context, voter, &request)));
    for _ in 1..view.get_quorum_size() {
        grants.next().await??;
    }
    detector.grant_pre_vote(&request, last_log_id)?;
    if consensus.wal.get_vote() != Some(leader_vote) {
        return None;
    }
    let silence_ms = detector.get_contact_time().elapsed().as_millis();
    tracing::info!(
        leader = format_node_id(leader),
        silence_ms,
        "a quorum has lost the leader"
    );
    consensus.raft.trigger().elect(false).await.ok()
}

/// Repeats `request` until `voter` grants it. Returns `None` once this node knows a better candidate.
async fn wait_for_grant(
    context: &Arc<Context>,
    voter: ReplicaId,
    request: &VoteRequest,
) -> Option<()> {
    let peer = context.get_peer(voter)?;
    loop {
        match peer.call_control(Request::PreVote(request.clone())).await {
            Ok(Response::Vote(response)) if response.vote_granted => return Some(()),
            Ok(_) => sleep(PRE_VOTE_RETRY_INTERVAL).await,
            Err(_) => sleep(MIN_PING_TIMEOUT).await,
        }
        context
            .detector
            .grant_pre_vote(request, request.last_log_id)?;
    }
}
