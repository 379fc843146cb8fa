//! Brings a follower forward when the leader has purged the entries that it needs.
//!
//! The follower fetches from another follower, in its own zone if it can, so the leader's disk and
//! network carry nothing extra. It takes committed entries if the source retains them, and
//! otherwise its [state](crate::transfer) first.
//! Committed entries are in every later leader's log, so Raft can
//! treat them as if the source's leader had sent them.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use tokio::time::Instant;

use crate::config::{Member, ReplicaId, format_node_id};
use crate::consensus::{Consensus, make_heartbeat};
use crate::context::Context;
use crate::raft_types::{AppendRequest, LogId, Vote};
use crate::state_machine::SnapshotData;
use crate::transfer::{Receiver, install_snapshot, remove_download};
use crate::transport::{Lane, Peer, PeerError, Request, RequestError, Response};
use crate::wal::MAX_READ_BYTES;

/// The timeout of each request to the source.
pub(crate) const FETCH_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

/// The position that a leader has told this node to reach.
#[derive(Clone, Copy)]
pub(crate) struct CatchUpTarget {
    vote: Vote,
    log_id: Option<LogId>,
}

/// Tells the leader whether this node has reached `target`, and starts catching up if it has not.
pub(crate) async fn handle_catch_up(
    context: &Arc<Context>,
    consensus: &Consensus,
    vote: Vote,
    target: Option<LogId>,
) -> Result<Response, RequestError> {
    let heartbeat = make_heartbeat(vote, target);
    let response = consensus.handle_append(context, heartbeat).await?;
    if matches!(response, Response::Conflict { .. }) {
        let log_id = target;
        consensus
            .catch_up_target
            .send_replace(Some(CatchUpTarget { vote, log_id }));
    }
    Ok(response)
}

/// Returns whether the present leader has purged entries that this node still lacks.
pub(crate) fn is_behind_retained_log(consensus: &Consensus) -> bool {
    let target = *consensus.catch_up_target.borrow();
    target.is_some_and(|target| {
        Some(target.vote) == consensus.wal.get_vote() && consensus.get_committed() < target.log_id
    })
}

/// Returns the vote under which a peer may accept this node's committed state. Call it after
/// reading that state, so that the vote's leader is known to have it.
pub(crate) fn get_leader_vote(consensus: &Consensus) -> Result<Vote, RequestError> {
    let vote = consensus.wal.get_vote().filter(|vote| vote.committed);
    vote.ok_or(RequestError::Recovering)
}

/// Returns the committed entries that follow `after`, or `None` if the log does not reach back to it.
pub(crate) async fn read_committed_entries(
    consensus: &Consensus,
    after: Option<LogId>,
) -> Result<Option<AppendRequest>, RequestError> {
    let committed = consensus.get_committed();
    if committed <= after {
        return Err(RequestError::Recovering);
    }
    let range = after.next_index()..committed.next_index();
    let entries = consensus.wal.read(range, 4 * MAX_READ_BYTES).await;
    let entries = entries.map_err(|_| RequestError::Recovering)?;
    if !consensus.wal.contains(after) {
        return Ok(None);
    }
    Ok(Some(AppendRequest {
        vote: get_leader_vote(consensus)?,
        prev_log_id: after,
        leader_commit: entries.last().map(|entry| entry.log_id),
        entries,
    }))
}

/// Sends `request` to the source of a catch-up.
pub(crate) async fn fetch_from_source(source: &Peer, request: Request) -> io::Result<Response> {
    let response = source.call(Lane::CatchUp, request, FETCH_TIMEOUT).await;
    response.map_err(|error| match error {
        PeerError::Refused(RequestError::Failed(_)) => io::Error::other(error),
        _ => io::Error::new(io::ErrorKind::ConnectionAborted, error),
    })
}

/// Returns whether `error` only says that the source did not serve a request.
pub(crate) fn is_interruption(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ConnectionAborted
}

/// Catches up whenever a leader asks for it.
pub(crate) async fn run_catch_up(context: &Arc<Context>, consensus: &Consensus) {
    let mut targets = consensus.catch_up_target.subscribe();
    let mut receiver = Receiver::load(context).await;
    // The leader repeats its request until this node has caught up.
    while targets.changed().await.is_ok() {
        if context.gossip.get_local_report().is_space_exhausted {
            // The download can be what exhausts the disk.
            discard_download(context, &mut receiver).await;
            continue;
        }
        let (started_at, preferred) = (Instant::now(), receiver.get_preferred_source());
        let leader = targets
            .borrow()
            .map(|target| target.vote.leader_id.voted_for);
        let Some(source) = choose_source(context, leader, preferred) else {
            continue;
        };
        let previous_attempts = context.source_attempts.lock().clone();
        let start_timestamp = context.store.get_applied_timestamp();
        // Counted in advance, because a damaged checkpoint restarts Raft, and this task with it.
        // A download counts once, however often it is resumed.
        context
            .source_attempts
            .lock()
            .entry(source.replica)
            .and_modify(|count| *count += u32::from(preferred != Some(source.replica)))
            .or_insert(1);
        let result = catch_up_from(context, consensus, &source, &mut receiver).await;
        *context.transfer_progress.lock() = None;
        let Err(error) = result else {
            context.source_attempts.lock().remove(&source.replica);
            discard_download(context, &mut receiver).await;
            continue;
        };
        if context.store.get_applied_timestamp() > start_timestamp {
            // The commit of this node's own last entries fails a transfer from an intact source.
            *context.source_attempts.lock() = previous_attempts;
        }
        let source = format_node_id(source.replica);
        tracing::warn!(%error, source, "cannot catch up from a peer");
        // Only a later request shows that it is not this node that is cut off.
        targets.mark_unchanged();
        tokio::time::sleep(RETRY_INTERVAL).await;
        receiver.record_failure(&error, started_at.elapsed());
    }
}

async fn discard_download(context: &Arc<Context>, receiver: &mut Receiver) {
    *receiver = Receiver::default();
    if let Err(error) = remove_download(context).await {
        tracing::warn!(%error, "cannot remove the download directory");
    }
}

/// Returns the `preferred` member, or else the best one to fetch from. That choice differs between
/// nodes, which spreads the load.
fn choose_source(
    context: &Context,
    leader: Option<ReplicaId>,
    preferred: Option<ReplicaId>,
) -> Option<Member> {
    let own = &context.config.member;
    let live_voters = context.gossip.list_live_voters();
    let view = context.view.borrow();
    let attempts = context.source_attempts.lock();
    let others = view
        .list_members()
        .into_iter()
        .filter(|member| member.replica != own.replica);
    others.min_by_key(|member| {
        let is_live = live_voters.contains(&member.replica) || leader == Some(member.replica);
        (
            preferred != Some(member.replica),
            !is_live,
            attempts.get(&member.replica).copied(),
            leader == Some(member.replica),
            member.zone != own.zone,
            member.replica.wrapping_sub(own.replica),
        )
    })
}

/// Fails if `source` lacks the membership that this node knows. It then lags, or is a fork that nobody
/// has detected.
async fn check_source_membership(context: &Context, source: &Peer) -> io::Result<()> {
    let expected = *context.view.borrow().membership.log_id();
    match fetch_from_source(source, Request::Describe).await? {
        Response::Description(node) if *node.membership.log_id() >= expected => Ok(()),
        _ => Err(io::Error::other(format!(
            "the source lacks the membership of log entry {expected:?}"
        ))),
    }
}

async fn catch_up_from(
    context: &Arc<Context>,
    consensus: &Consensus,
    source: &Member,
    receiver: &mut Receiver,
) -> io::Result<()> {
    let peer = Peer::from_member(context, source);
    let get_target = || *consensus.catch_up_target.borrow();
    // This node's membership may be one that the leader has replaced before it was committed.
    if get_target().is_none_or(|target| target.vote.leader_id.voted_for != source.replica) {
        check_source_membership(context, &peer).await?;
    }
    let mut after = consensus.get_committed();
    while get_target().is_some_and(|target| after < target.log_id) {
        after = match fetch_from_source(&peer, Request::FetchEntries { after }).await? {
            Response::Entries(Some(request)) => {
                let response = consensus.handle_append(context, request).await;
                let Ok(Response::Matched(matched)) = response else {
                    return Err(io::Error::other("the source has an outdated leader"));
                };
                matched
            }
            _ => transfer_state(context, consensus, source, receiver).await?,
        };
    }
    Ok(())
}

/// Replaces this node's state with that of `source`, and returns its position.
async fn transfer_state(
    context: &Arc<Context>,
    consensus: &Consensus,
    source: &Member,
    receiver: &mut Receiver,
) -> io::Result<Option<LogId>> {
    let fetch = receiver.fetch_difference(context, consensus, source);
    let (offer_vote, state, base) = Box::pin(fetch).await?;
    let log_id = state.last_applied;
    // The leader may have changed during the download.
    let vote = match *consensus.catch_up_target.borrow() {
        Some(target) if target.vote > offer_vote => target.vote,
        _ => offer_vote,
    };
    consensus
        .check_checkpoint(context, vote, log_id, &state.epoch_starts)
        .await
        .map_err(io::Error::other)?;
    install_snapshot(
        context,
        consensus,
        vote,
        state.into_snapshot(SnapshotData::Difference),
        base,
    )
    .await?;
    tracing::info!(
        source = format_node_id(source.replica),
        "installed a checkpoint"
    );
    Ok(log_id)
}
