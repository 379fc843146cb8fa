//! The steps of a recovery of a minority, on its coordinator and on each survivor.
//!
//! 1. Every survivor stores the recovery and restarts Raft. From then on none leads, and no log changes.
//! 2. The survivor with the newest log appends the new membership.
//! 3. Every survivor waives the reports of the excluded members, so that it can vote.
//!
//! After an interruption the survivors wait. A repeated command runs all steps in a higher epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use openraft::storage::RaftLogStorageExt;
use openraft::{EntryPayload, LogIdOptionExt, Membership};
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, Error, Result, Timestamp};
use tokio::time::{sleep, timeout};

use super::{
    MinorityRecovery, contains_member, handle_announcement, stop_if_excluded, store_recovery,
};
use crate::ReplicatedLog;
use crate::admin::{
    check_no_leader, check_single_branch, describe_members, make_precondition_error,
    wait_until_writable,
};
use crate::config::{Member, ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::history::{check_log_not_forked, store_recovery_epoch};
use crate::raft_types::{Entry, Vote, make_log_id};
use crate::rejoin::{Waiver, get_epoch, get_first_term};
use crate::status::{RecoveryCause, format_node_ids};
use crate::transport::{
    Lane, NodeDescription, NodeDetails, Peer, PeerError, Request, RequestError, Response,
};
use crate::view::is_quorum;
use crate::wal::Wal;

/// Covers a restart of Raft, which verifies the retained log.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The peer requests of this module. They need cluster version 5.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MinorityRequest {
    /// Asks for the last applied timestamp of `epoch` and its predecessors.
    FetchAppliedTimestamp {
        epoch: u32,
    },
    /// Step 1.
    Prepare(MinorityRecovery),
    /// Step 2.
    AppendMembership(MinorityRecovery),
    Announce(MinorityRecovery),
}

/// What a recovery of a minority would keep and remove.
#[derive(Clone, Debug)]
pub struct MinorityPlan {
    /// The members that answer, learners included. They become the only voters.
    pub survivors: Vec<Member>,
    /// The members that do not answer.
    pub silent_members: Vec<Member>,
    /// The members that answer, but have stopped as forks.
    pub forked_members: Vec<Member>,
    /// Every acknowledged write through this timestamp is kept. Later ones may be lost.
    pub kept_timestamp: Timestamp,
    epoch: u32,
}

impl ReplicatedLog {
    /// Returns how the members that answer would continue without `replicas`, or `None` if they are a
    /// quorum, for which [`Self::proceed_without`] applies. It changes nothing.
    ///
    /// It is refused if there is a leader, or unless `replicas` has every voter that is silent or has
    /// forked, and no other member that answers.
    pub async fn plan_minority_recovery(
        &self,
        replicas: BTreeSet<ReplicaId>,
    ) -> Result<Option<MinorityPlan>> {
        let plan = plan_recovery(self.context.clone(), replicas);
        self.thread.run(plan).await
    }

    /// Makes the survivors of `plan` the only members, and returns the new epoch.
    pub async fn recover_minority(&self, plan: MinorityPlan) -> Result<u32> {
        let recovery = run_recovery(self.context.clone(), plan);
        self.thread.run(recovery).await
    }
}

async fn plan_recovery(
    context: Arc<Context>,
    replicas: BTreeSet<ReplicaId>,
) -> Result<Option<MinorityPlan>> {
    // A member that this node's log does not name connects to it within this period.
    let uptime = context.callers.lock().get_uptime();
    sleep(context.config.peer_discovery_period.saturating_sub(uptime)).await;
    let (mut nodes, mut details) = describe_members(&context).await?;
    let mut forked_members = Vec::new();
    while let Some(index) = details.iter().position(|details| details.is_log_forked) {
        details.remove(index);
        forked_members.push(nodes.remove(index).member);
    }
    check_no_leader(&nodes)?;
    check_single_branch(&nodes, &details)?;
    let newest = nodes.iter().max_by_key(|node| node.report.last_log);
    let Some(newest) = newest.filter(|node| node.report.last_log.is_some()) else {
        return Ok(None);
    };
    let survivor_ids = BTreeSet::from_iter(nodes.iter().map(|node| node.member.replica));
    let previous = context.minority.recovery.load_full();
    let previous_epoch = context.minority.get_epoch();
    let committed = details.iter().filter_map(|details| details.committed).max();
    let committed_epoch = committed.map_or(0, |entry| get_epoch(entry.term));
    let is_interrupted = committed_epoch < previous_epoch;
    if is_quorum(&newest.membership, &survivor_ids) && !is_interrupted {
        return Ok(None);
    }
    check_log_not_forked(&context)
        .map_err(|_| make_precondition_error(RecoveryCause::LogForked.to_string()))?;

    let mut members = BTreeMap::new();
    if let Some(previous) = previous.filter(|_| is_interrupted) {
        let listed = previous.excluded.iter().chain(&previous.survivors);
        members.extend(listed.map(|member| (member.replica, member.clone())));
    }
    let listed = newest.membership.nodes();
    members.extend(listed.map(|(&replica, member)| (replica, member.clone())));
    let missing_voters = &BTreeSet::from_iter(newest.membership.voter_ids()) - &survivor_ids;
    let missing_members = &BTreeSet::from_iter(members.keys().copied()) - &survivor_ids;
    if !replicas.is_superset(&missing_voters) || !replicas.is_subset(&missing_members) {
        return Err(make_precondition_error(format!(
            "the members that do not answer or have diverged are [{}], not [{}]",
            format_node_ids(&missing_members),
            format_node_ids(&replicas)
        )));
    }
    let version = context.required_version.get();
    if version < ClusterVersion::V5 {
        return Err(make_precondition_error(format!(
            "a minority can continue only from cluster version 5, and this is version {}; run \
             `tidegate backup --allow-stale`, and restore that into a new cluster",
            version.to_number()
        )));
    }

    // An interrupted recovery may have finished since, and its timestamps would hide the loss.
    let request = MinorityRequest::FetchAppliedTimestamp {
        epoch: committed_epoch,
    };
    let Response::AppliedTimestamp(kept_timestamp) =
        call_survivor(&context, &newest.member, Request::Minority(request)).await?
    else {
        return Err(make_step_error(&newest.member, PeerError::NoResponse));
    };
    let highest_term = nodes.iter().map(|node| node.report.term).max();
    let highest_epoch = previous_epoch.max(get_epoch(highest_term.unwrap_or(0)));
    let unix_seconds = u32::try_from(context.clock.read_local_ms() / 1000).unwrap_or(0);
    let survivor_index = members.keys().position(|id| survivor_ids.contains(id));
    let epoch = choose_epoch(
        highest_epoch.max(unix_seconds),
        survivor_index.unwrap_or(0),
        members.len(),
    );
    let mut silent_members = Vec::from_iter(members.into_values());
    silent_members.retain(|member| {
        missing_members.contains(&member.replica) && !contains_member(&forked_members, member)
    });
    Ok(Some(MinorityPlan {
        survivors: nodes.into_iter().map(|node| node.member).collect(),
        silent_members,
        forked_members,
        kept_timestamp,
        epoch: epoch.ok_or_else(|| {
            make_precondition_error(format!("no epoch above {highest_epoch} is available"))
        })?,
    }))
}

/// Returns the first epoch above `lower_bound` that equals `survivor_index` modulo `member_count`.
/// Disjoint groups have different first survivors, so their epochs differ even within one second.
fn choose_epoch(lower_bound: u32, survivor_index: usize, member_count: usize) -> Option<u32> {
    (lower_bound.checked_add(1)?..=u32::MAX)
        .find(|&epoch| epoch as usize % member_count == survivor_index)
}

async fn run_recovery(context: Arc<Context>, plan: MinorityPlan) -> Result<u32> {
    let context = &context;
    let (epoch, survivors) = (plan.epoch, &plan.survivors);
    let mut excluded = [plan.silent_members, plan.forked_members].concat();
    if let Some(previous) = context.minority.recovery.load_full() {
        for member in &previous.excluded {
            if !contains_member(&excluded, member) && !contains_member(survivors, member) {
                excluded.push(member.clone());
            }
        }
    }
    let mut waived = BTreeSet::from_iter(excluded.iter().map(|member| member.replica));
    let recovery = MinorityRecovery {
        epoch,
        command_id: rand::random(),
        survivors: survivors.clone(),
        excluded,
    };
    // The plan has waited seconds for the silent members, in which a partition may have ended.
    check_no_leader(&describe_survivors(context, survivors).await?.0)?;
    tracing::warn!(epoch, kept_timestamp = %plan.kept_timestamp, "later writes may be lost");
    // The survivors refuse a coordinator that has not reached the epoch.
    store_own_recovery(context, &recovery).await?;
    let request = MinorityRequest::Prepare(recovery.clone());
    call_survivors(context, survivors, Request::Minority(request)).await?;

    let (nodes, details) = describe_survivors(context, survivors).await?;
    let newest = nodes.iter().max_by_key(|node| node.report.last_log);
    let newest = &newest.expect("the plan has a survivor").member;
    let request = MinorityRequest::AppendMembership(recovery);
    call_survivor(context, newest, Request::Minority(request)).await?;

    // A rejoining node also awaits the voters of a membership whose successor is uncommitted.
    for (node, details) in nodes.iter().zip(&details) {
        waived.extend(&node.report.voters);
        waived.extend(details.committed_membership.voter_ids());
    }
    waived.retain(|&replica| survivors.iter().all(|member| member.replica != replica));
    let waiver = Waiver {
        members: waived,
        epoch,
    };
    call_survivors(context, survivors, Request::Waive(waiver)).await?;
    wait_until_writable(context).await?;
    Ok(context.identity.get_applied_epoch())
}

async fn describe_survivors(
    context: &Arc<Context>,
    survivors: &[Member],
) -> Result<(Vec<NodeDescription>, Vec<NodeDetails>)> {
    let responses = call_survivors(context, survivors, Request::DescribeWithDetails).await?;
    let parse_response = |(member, response)| match response {
        Response::DescriptionWithDetails(description) => Ok(*description),
        _ => Err(make_step_error(member, PeerError::NoResponse)),
    };
    survivors
        .iter()
        .zip(responses)
        .map(parse_response)
        .collect()
}

async fn call_survivors(
    context: &Arc<Context>,
    survivors: &[Member],
    request: Request,
) -> Result<Vec<Response>> {
    let call = |member| call_survivor(context, member, request.clone());
    try_join_all(survivors.iter().map(call)).await
}

async fn call_survivor(
    context: &Arc<Context>,
    member: &Member,
    request: Request,
) -> Result<Response> {
    let peer = Peer::from_member(context, member);
    let response = peer.call(Lane::Control, request, STEP_TIMEOUT).await;
    response.map_err(|error| make_step_error(member, error))
}

fn make_step_error(member: &Member, error: PeerError) -> Error {
    let node_id = format_node_id(member.replica);
    Error::outcome_unknown(format!(
        "{node_id} did not accept the command ({error}); repeat it"
    ))
}

/// Stores `recovery`, and fails if that of another command has the same or a higher epoch.
async fn store_own_recovery(context: &Context, recovery: &MinorityRecovery) -> Result<()> {
    let epoch = recovery.epoch;
    match store_recovery(context, recovery.clone()).await {
        Ok(stored) if *stored == *recovery => Ok(()),
        Ok(stored) => Err(make_precondition_error(format!(
            "another command has begun epoch {}",
            stored.epoch
        ))),
        Err(error) => Err(Error::unavailable(format!(
            "cannot store epoch {epoch}: {error}"
        ))),
    }
}

pub(crate) async fn handle_request(
    context: &Arc<Context>,
    consensus: &Arc<Consensus>,
    request: MinorityRequest,
) -> Result<Response, RequestError> {
    match request {
        MinorityRequest::FetchAppliedTimestamp { epoch } => {
            // An epoch's start is published before its rows.
            let applied_timestamp = context.store.get_applied_timestamp();
            let starts = context.identity.list_epoch_starts();
            let next_start = starts.iter().find(|start| start.epoch > epoch);
            let timestamp = next_start.map_or(applied_timestamp, |start| start.recovered_timestamp);
            return Ok(Response::AppliedTimestamp(timestamp));
        }
        MinorityRequest::Prepare(recovery) => {
            check_log_not_forked(context)?;
            tracing::warn!(?recovery, "an operator continues with a minority");
            store_own_recovery(context, &recovery).await?;
            store_recovery_epoch(context, recovery.epoch).await?;
            restart_consensus(context, consensus).await?;
        }
        MinorityRequest::AppendMembership(recovery) => {
            store_own_recovery(context, &recovery).await?;
            let state = &context.minority;
            (state.requested_epoch).store(recovery.epoch, Ordering::SeqCst);
            let restarted = restart_consensus(context, consensus).await?;
            if !state.is_log_current(restarted.wal.get_last_log_id()) {
                return Err(RequestError::Recovering);
            }
        }
        MinorityRequest::Announce(recovery) => handle_announcement(context, recovery)?,
    }
    Ok(Response::Done)
}

/// Stops `consensus`, and returns its successor.
async fn restart_consensus(
    context: &Context,
    consensus: &Arc<Consensus>,
) -> Result<Arc<Consensus>, RequestError> {
    consensus.restart_requested.notify_one();
    let wait_for_successor = async {
        loop {
            sleep(POLL_INTERVAL).await;
            let current = context.consensus.load_full();
            if let Some(current) = current.filter(|current| !Arc::ptr_eq(current, consensus)) {
                return current;
            }
        }
    };
    (timeout(STEP_TIMEOUT, wait_for_successor).await).map_err(|_| RequestError::Recovering)
}

/// Runs before each start of Raft. It stops an excluded node, and appends a requested membership to `wal`.
pub(crate) async fn prepare_log(context: &Arc<Context>, wal: &Wal) -> io::Result<()> {
    let state = &context.minority;
    let Some(recovery) = state.recovery.load_full() else {
        return Ok(());
    };
    stop_if_excluded(context, wal, &recovery);
    if state.requested_epoch.swap(0, Ordering::SeqCst) != recovery.epoch {
        return Ok(());
    }
    // Term 0 of an epoch stands for a log below cluster version 4.
    let term = get_first_term(recovery.epoch) + 1;
    if wal.get_vote_term() >= term {
        return Ok(());
    }
    let survivors = recovery.survivors.iter();
    let nodes = BTreeMap::from_iter(survivors.map(|member| (member.replica, member.clone())));
    let entry = Entry {
        log_id: make_log_id(term, wal.get_last_log_id().next_index()),
        payload: EntryPayload::Membership(Membership::from(nodes)),
    };
    wal.set_vote(Vote::new(term, context.get_replica()));
    let appended = wal.clone().blocking_append([entry]).await;
    appended.map_err(io::Error::other)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn disjoint_groups_choose_different_epochs_from_one_bound() {
        let epochs = BTreeSet::from_iter((0..12).map(|index| choose_epoch(1000, index, 12)));
        assert_eq!(epochs, (1001..=1012).map(Some).collect());
        assert_eq!(choose_epoch(u32::MAX, 0, 12), None);
    }
}
