//! Adds, removes and replaces members. The leader carries out a change, by joint consensus.
//!
//! A new member votes only after it has caught up, and no change may leave the voters without a
//! live quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, LogIdOptionExt};
use tidegate_core::{Error, ErrorCode, Result};

use crate::admin::{check_is_unused, describe_node, make_precondition_error};
use crate::config::{Member, ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::transport::{Lane, MembershipChange, Peer, PeerError, Request, RequestError};

/// Covers the download of a large checkpoint.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// A new member that answers no heartbeat for this long is given up.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// A member that the previous change added reports itself as a voter within this time.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);
/// A new member that is at most this many entries behind has caught up.
const MAX_ENTRY_LAG: u64 = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Sends `change` to the leader.
pub(crate) async fn request_change(context: Arc<Context>, change: MembershipChange) -> Result<()> {
    let request = Request::ChangeMembership(change);
    match context
        .call_leader(Lane::Control, request, CHANGE_TIMEOUT)
        .await
    {
        Ok(_) => Ok(()),
        Err(PeerError::Refused(RequestError::Failed(error))) => Err(error),
        Err(PeerError::NoResponse) => Err(make_interrupted_error("the leader was lost")),
        Err(error) => Err(Error::unavailable(format!(
            "cannot reach a leader: {error}"
        ))),
    }
}

/// Carries out `change` on the leader.
pub(crate) async fn change_membership(
    context: Arc<Context>,
    consensus: Arc<Consensus>,
    change: MembershipChange,
) -> Result<()> {
    let (removed, added_url) = match change {
        MembershipChange::Add { url } => (None, Some(url)),
        MembershipChange::Remove { replica } => (Some(replica), None),
        MembershipChange::Replace { replica, url } => (Some(replica), Some(url)),
    };
    if let Some(replica) = removed.filter(|&r| context.view.borrow().get_member(r).is_none()) {
        let message = format!("{} is not a member", format_node_id(replica));
        return Err(Error::new(ErrorCode::NotFound, message));
    }
    let added = match added_url {
        Some(url) => Some(add_learner(&context, &consensus, &url).await?),
        None => None,
    };
    let membership = context.view.borrow().membership.clone();
    let mut voters: BTreeSet<ReplicaId> = membership.voter_ids().collect();
    let removed_learner = removed.filter(|replica| !voters.remove(replica) && added != removed);
    voters.extend(added);

    wait_for_live_quorum(&context, &voters, added).await?;
    // The precondition fails if another change has been made since `membership` was read.
    let unchanged = [openraft::Precondition::LastMembershipLogId {
        last_membership_log_id: *membership.log_id(),
    }];
    let change = match removed_learner {
        Some(learner) if added.is_none() => ChangeMembers::RemoveNodes([learner].into()),
        Some(learner) => ChangeMembers::Batch(vec![
            ChangeMembers::RemoveNodes([learner].into()),
            ChangeMembers::ReplaceAllVoters(voters),
        ]),
        None => ChangeMembers::ReplaceAllVoters(voters),
    };
    let changed = consensus
        .raft
        .change_membership_if(change, false, unchanged)
        .await;
    changed.map_err(make_interrupted_error)?;
    tracing::info!(?added, ?removed, "changed the membership");
    Ok(())
}

/// Fails unless a quorum of `voters` is up within [`LIVENESS_TIMEOUT`].
async fn wait_for_live_quorum(
    context: &Context,
    voters: &BTreeSet<ReplicaId>,
    added: Option<ReplicaId>,
) -> Result<()> {
    for _ in 0..LIVENESS_TIMEOUT.div_duration_f64(POLL_INTERVAL) as u32 {
        if count_live_voters(context, voters, added) * 2 > voters.len() {
            return Ok(());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(make_precondition_error(format!(
        "the change would leave {} voters, of which {} are up: not a quorum",
        voters.len(),
        count_live_voters(context, voters, added)
    )))
}

fn count_live_voters(
    context: &Context,
    voters: &BTreeSet<ReplicaId>,
    added: Option<ReplicaId>,
) -> usize {
    let mut live: BTreeSet<_> = context.gossip.list_live_voters().into_iter().collect();
    live.extend(added.into_iter().chain([context.get_replica()]));
    voters.intersection(&live).count()
}

/// Makes the node at `url` receive the log, and returns its replica once it has caught up.
async fn add_learner(
    context: &Arc<Context>,
    consensus: &Consensus,
    url: &str,
) -> Result<ReplicaId> {
    let node = describe_node(context, url).await?;
    if node.cluster_id != context.identity.get_cluster_id() {
        check_is_unused(&node, false)?;
    }
    let replica = node.member.replica;
    let previous = context.view.borrow().get_member(replica).cloned();
    if let Some(previous) = previous.as_ref().filter(|m| m.url != node.member.url) {
        check_is_stopped(context, previous).await?;
    }
    if previous.as_ref() != Some(&node.member) {
        let change = ChangeMembers::SetNodes(BTreeMap::from([(replica, node.member)]));
        let changed = consensus.raft.change_membership(change, true).await;
        changed.map_err(make_interrupted_error)?;
    }
    wait_until_caught_up(context, consensus, replica).await?;
    Ok(replica)
}

async fn check_is_stopped(context: &Arc<Context>, member: &Member) -> Result<()> {
    match Peer::from_member(context, member)
        .connect(Lane::Control)
        .await
    {
        Err(_) => Ok(()),
        Ok(_) => Err(make_precondition_error(format!(
            "{} is still running at {}; stop it, or give the new node another replica number",
            format_node_id(member.replica),
            member.url
        ))),
    }
}

async fn wait_until_caught_up(
    context: &Context,
    consensus: &Consensus,
    replica: ReplicaId,
) -> Result<()> {
    let started_at = Instant::now();
    while replica != context.get_replica() {
        tokio::time::sleep(POLL_INTERVAL).await;
        let metrics = consensus.raft.metrics().borrow_watched().clone();
        let (Some(matched), Some(heartbeats)) = (metrics.replication, metrics.heartbeat) else {
            return Err(make_interrupted_error("the leader was lost"));
        };
        let matched = matched.get(&replica).copied().flatten();
        let heartbeat = heartbeats.get(&replica).copied().flatten();
        let silence = heartbeat.map_or(Duration::MAX, |time| time.elapsed());
        let entry_lag = (metrics.last_applied.next_index()).saturating_sub(matched.next_index());
        let has_membership = matched >= *metrics.membership_config.log_id();
        if has_membership && entry_lag <= MAX_ENTRY_LAG && silence < started_at.elapsed() {
            break;
        }
        if silence.min(started_at.elapsed()) > SILENCE_TIMEOUT {
            return Err(make_interrupted_error(format!(
                "{} has not accepted the log for {SILENCE_TIMEOUT:?}; its seeds must include a member",
                format_node_id(replica)
            )));
        }
    }
    Ok(())
}

fn make_interrupted_error(cause: impl Display) -> Error {
    Error::outcome_unknown(format!(
        "the membership change did not finish ({cause}); check the status and repeat it"
    ))
}
