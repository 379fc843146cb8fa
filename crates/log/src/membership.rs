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
use tidegate_core::{ClusterVersion, Error, ErrorCode, Result};

use crate::admin::{check_is_unused, describe_node, make_precondition_error};
use crate::checksums::check_remaining_voters;
use crate::config::{Member, ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::proposer::MAX_BATCHES_IN_FLIGHT;
use crate::raft_types::LogId;
use crate::seeds::check_seeds_for_growth;
use crate::transport::{Lane, MembershipChange, PeerError, Request, RequestError};

/// Covers the download of a large checkpoint.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// A new member that answers no heartbeat for this long, and sends no reports, is given up.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);
/// A member that the previous change added reports itself as a voter within this time.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);
/// A new member that is at most this many entries behind has caught up.
const MAX_ENTRY_LAG: u64 = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Asks the leader to check `change` and to bring its new node up to date.
pub(crate) async fn request_preparation(
    context: Arc<Context>,
    change: MembershipChange,
) -> Result<()> {
    if context.required_version.get() < ClusterVersion::V3 {
        return Ok(());
    }
    send_to_leader(&context, Request::PrepareMembershipChange(change)).await
}

/// Sends `change` to the leader.
pub(crate) async fn request_change(context: Arc<Context>, change: MembershipChange) -> Result<()> {
    send_to_leader(&context, Request::ChangeMembership(change)).await
}

async fn send_to_leader(context: &Arc<Context>, request: Request) -> Result<()> {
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

/// Checks `change` on the leader, and returns the replicas that it removes and adds once the
/// latter has caught up.
pub(crate) async fn prepare_change(
    context: &Arc<Context>,
    consensus: &Consensus,
    change: MembershipChange,
) -> Result<(Option<ReplicaId>, Option<ReplicaId>)> {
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
        Some(url) => Some(add_learner(context, consensus, &url, removed).await?),
        None => None,
    };
    Ok((removed, added))
}

/// Carries out `change` on the leader.
pub(crate) async fn change_membership(
    context: Arc<Context>,
    consensus: Arc<Consensus>,
    change: MembershipChange,
) -> Result<()> {
    let checked_voters = BTreeSet::from_iter(context.view.borrow().membership.voter_ids());
    let (removed, added) = prepare_change(&context, &consensus, change).await?;
    let membership = context.view.borrow().membership.clone();
    let mut voters: BTreeSet<ReplicaId> = membership.voter_ids().collect();
    if voters != checked_voters {
        return Err(make_interrupted_error("another change was made meanwhile"));
    }
    let removed_learner = removed.filter(|replica| !voters.remove(replica) && added != removed);
    voters.extend(added);

    wait_for_live_quorum(&context, &consensus, &voters, added).await?;
    check_remaining_voters(&context, &voters).await?;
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
    let change = async {
        let changed = consensus
            .raft
            .change_membership_if(change, false, unchanged)
            .await;
        changed.map(drop).map_err(make_interrupted_error)
    };
    match removed == Some(context.get_replica()) && added != removed {
        true => run_own_removal(&context, &consensus, change).await?,
        false => change.await?,
    }
    tracing::info!(?added, ?removed, "changed the membership");
    Ok(())
}

/// Runs `change`, which removes this leader, and appends no write until it has stepped down. Once the
/// removal is committed, no restarted node asks it for a report, so it must count no acknowledgement.
async fn run_own_removal(
    context: &Context,
    consensus: &Consensus,
    change: impl Future<Output = Result<()>>,
) -> Result<()> {
    let permits = context
        .batch_permits
        .acquire_many(MAX_BATCHES_IN_FLIGHT as u32)
        .await;
    // An error from a wait means that Raft has stopped.
    let wait = consensus.raft.wait(None);
    let release_permits = async {
        let _ = wait.metrics(|m| !m.state.is_leader(), "step down").await;
        drop(permits);
        std::future::pending().await
    };
    let leave = async {
        change.await?;
        let _ = wait
            .metrics(
                |m| !m.state.is_leader() || m.membership_config.get_node(&m.id).is_some(),
                "step down or be added again",
            )
            .await;
        Ok(())
    };
    tokio::select! {
        result = release_permits => result,
        result = leave => result,
    }
}

/// Fails unless a quorum of `voters` is up within [`LIVENESS_TIMEOUT`].
async fn wait_for_live_quorum(
    context: &Context,
    consensus: &Consensus,
    voters: &BTreeSet<ReplicaId>,
    added: Option<ReplicaId>,
) -> Result<()> {
    let committed = consensus.get_committed();
    let count_live_voters = || {
        let mut live = list_live_replicas(context, consensus, committed);
        live.extend(added);
        voters.intersection(&live).count()
    };
    for _ in 0..LIVENESS_TIMEOUT.div_duration_f64(POLL_INTERVAL) as u32 {
        if count_live_voters() * 2 > voters.len() {
            return Ok(());
        }
        if !consensus.raft.metrics().borrow_watched().state.is_leader() {
            return Err(make_interrupted_error("the leader was lost"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Err(make_precondition_error(format!(
        "the change would leave {} voters, of which {} are up and accept entries: not a quorum",
        voters.len(),
        count_live_voters()
    )))
}

/// Returns the voters that are up and have the entry `committed`. Those with a space alarm count
/// only if the alarms already stop writes, so that a full cluster can get larger members.
fn list_live_replicas(
    context: &Context,
    consensus: &Consensus,
    committed: Option<LogId>,
) -> BTreeSet<ReplicaId> {
    let gossip = &context.gossip;
    let matched = consensus
        .raft
        .metrics()
        .borrow_watched()
        .replication
        .clone()
        .unwrap_or_default();
    let mut live = BTreeSet::from_iter(gossip.list_live_voters());
    live.retain(|replica| matched.get(replica) >= Some(&committed));
    live.insert(context.get_replica());
    if gossip.has_quorum_with_space() {
        for (replica, _) in gossip
            .list_space_alarms()
            .iter()
            .filter(|(_, alarm)| alarm.is_some())
        {
            live.remove(replica);
        }
    }
    live
}

/// Makes the node at `url`, which replaces `removed`, receive the log. Returns its replica once it
/// has caught up.
async fn add_learner(
    context: &Arc<Context>,
    consensus: &Consensus,
    url: &str,
    removed: Option<ReplicaId>,
) -> Result<ReplicaId> {
    let node = describe_node(context, url).await?;
    if node.cluster_id != context.identity.get_cluster_id() {
        check_is_unused(&node, false)?;
    }
    let (replica, node_id) = (node.member.replica, format_node_id(node.member.replica));
    // A silent member may only be paused, and two processes with one vote form disjoint quorums.
    let is_other_process =
        |member: &Member| member.replica == replica && member.url != node.member.url;
    if let Some(previous) = context.list_members().into_iter().find(is_other_process) {
        return Err(make_precondition_error(format!(
            "{node_id} is already a member at {}; give the new node an unused --replica, or remove {node_id} first",
            previous.url
        )));
    }
    let view = context.view.borrow().clone();
    // During a change, the first set is the one that it started from.
    let voter_sets = view.membership.membership().get_joint_config();
    let is_voter = voter_sets
        .first()
        .is_some_and(|voters| voters.contains(&replica));
    match removed {
        Some(removed) if is_voter && removed != replica => {
            return Err(make_precondition_error(format!(
                "the node at {url} already votes as {node_id}, so it cannot replace {}",
                format_node_id(removed)
            )));
        }
        _ if is_voter || removed.is_some_and(|removed| view.is_voter(removed)) => {}
        _ => check_seeds_for_growth(context, &node.member).await?,
    }
    // A sole voter may have moved, and the new node must be able to reach it.
    let is_sole_voter = view.membership.voter_ids().eq([context.get_replica()]);
    let members = is_sole_voter
        .then(|| context.config.member.clone())
        .into_iter()
        .chain([node.member]);
    let changed = members.filter(|member| view.get_member(member.replica) != Some(member));
    let nodes = BTreeMap::from_iter(changed.map(|member| (member.replica, member)));
    if !nodes.is_empty() {
        let changed = consensus
            .raft
            .change_membership(ChangeMembers::SetNodes(nodes), true)
            .await;
        changed.map_err(make_interrupted_error)?;
    }
    wait_until_caught_up(context, consensus, replica).await?;
    Ok(replica)
}

async fn wait_until_caught_up(
    context: &Context,
    consensus: &Consensus,
    replica: ReplicaId,
) -> Result<()> {
    let started_at = Instant::now();
    let mut reported_at = started_at;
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
        // A node answers no heartbeat while it installs a checkpoint, but its reports continue.
        if heartbeat.is_some() && context.gossip.is_accepting_entries(replica) {
            reported_at = Instant::now();
        }
        if silence.min(reported_at.elapsed()) > SILENCE_TIMEOUT {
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
