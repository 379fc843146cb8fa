//! Adds, removes and replaces members. The leader carries out a change.
//!
//! A change that adds a voter has a joint entry, which the witnesses must store before the final
//! one. A removal has one entry, because only voters of the previous membership can commit it,
//! unless half of those could commit it while the other half [suffice for a rejoin](is_half_sufficient).
//!
//! A new member votes only after it has caught up, and no change may leave the voters without a
//! live quorum, or an earlier membership with too few [witnesses](crate::witnesses).

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{OptionFuture, join_all};
use openraft::Instant as _;
use openraft::async_runtime::WatchReceiver;
use openraft::{ChangeMembers, EntryPayload, LogIdOptionExt, Membership, Precondition};
use tidegate_core::{Error, ErrorCode, Result};

use crate::admin::{check_is_unused, describe_node, make_precondition_error};
use crate::checksums::check_remaining_voters;
use crate::config::{Member, ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::forks::{has_conflicting_membership, lacks_membership};
use crate::proposer::MAX_BATCHES_IN_FLIGHT;
use crate::raft_types::{LogId, StoredMembership, Types, to_position};
use crate::rejoin::is_half_sufficient;
use crate::transport::{
    CONTROL_TIMEOUT, Lane, MembershipChange, Peer, PeerError, Request, RequestError,
};
use crate::view::ClusterView;
use crate::witnesses::WitnessCheck;

/// Covers the download of a large checkpoint.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(24 * 60 * 60);
/// A new member that answers no heartbeat for this long, and sends no reports, is given up.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(15);
/// A member that the previous change added reports itself as a voter within this time.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(5);
/// A new member that is at most this many entries behind has caught up.
const MAX_ENTRY_LAG: u64 = 100;
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const ADDITION_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Asks the leader to check `change` and to bring its new node up to date.
pub(crate) async fn request_preparation(
    context: Arc<Context>,
    change: MembershipChange,
) -> Result<()> {
    send_to_leader(&context, Request::PrepareMembershipChange(change)).await
}

/// Sends `change` to the leader.
pub(crate) async fn request_change(context: Arc<Context>, change: MembershipChange) -> Result<()> {
    let previous = context.view.borrow().membership.clone();
    let result = send_to_leader(&context, Request::ChangeMembership(change.clone())).await;
    match result {
        // A leader that removes itself may have a successor before it replies.
        Err(error)
            if error.code == ErrorCode::OutcomeUnknown
                && has_committed_removal(&context, &change, &previous).await =>
        {
            Ok(())
        }
        result => result,
    }
}

/// Returns whether `change` removes a member of `previous`, and this node has committed its result.
async fn has_committed_removal(
    context: &Arc<Context>,
    change: &MembershipChange,
    previous: &StoredMembership,
) -> bool {
    let Some(consensus) = context.consensus.load_full() else {
        return false;
    };
    let Ok((_, details)) = consensus.describe(context).await else {
        return false;
    };
    let committed = details.committed_membership;
    let is_removed = |replica| {
        committed.log_id() > previous.log_id()
            && previous.get_node(replica).is_some()
            && committed.get_node(replica).is_none()
    };
    let mut voters = committed
        .voter_ids()
        .filter_map(|voter| committed.get_node(&voter));
    match change {
        MembershipChange::Add { .. } => false,
        MembershipChange::Remove { replica } => is_removed(replica),
        MembershipChange::Replace { replica, url } => {
            is_removed(replica) && voters.any(|voter| voter.url == *url)
        }
    }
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

/// A change that has passed its checks.
pub(crate) struct PreparedChange {
    removed: Option<ReplicaId>,
    added: Option<ReplicaId>,
    witness_check: WitnessCheck,
}

/// Checks `change` on the leader, and returns once its new node has caught up.
pub(crate) async fn prepare_change(
    context: &Arc<Context>,
    consensus: &Consensus,
    change: MembershipChange,
) -> Result<PreparedChange> {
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
        Some(url) => Some(check_new_node(context, consensus, &url, removed).await?),
        None => None,
    };
    let witness_check = check_proposed_voters(context, removed, added.as_ref()).await?;
    if let Some(member) = &added {
        add_learner(context, consensus, member).await?;
    }
    Ok(PreparedChange {
        removed,
        added: added.map(|member| member.replica),
        witness_check,
    })
}

/// Fails if old or empty disks could start a separate database once `added` has replaced `removed`.
async fn check_proposed_voters(
    context: &Arc<Context>,
    removed: Option<ReplicaId>,
    added: Option<&Member>,
) -> Result<WitnessCheck> {
    let view = context.view.borrow().clone();
    let fetch_reports = |voters: &BTreeSet<ReplicaId>| {
        // A sole voter may have moved, so its present URL comes last.
        let members = view.membership.nodes().map(|(_, member)| member);
        let urls = members
            .chain([&context.config.member])
            .chain(added)
            .filter(|member| voters.contains(&member.replica))
            .map(|member| (member.replica, member.url.clone()));
        WitnessCheck::fetch_reports(context, urls.collect())
    };
    // Raft finishes an interrupted change when it adds or removes a learner.
    if let [_, voters] = &view.membership.membership().get_joint_config()[..]
        && (added.is_some_and(|member| view.get_member(member.replica) != Some(member))
            || removed.is_some_and(|replica| !view.is_voter(replica)))
    {
        let checked = fetch_reports(voters).await.check_running_voters();
        checked.map_err(|error| make_precondition_error(format!(
            "an interrupted change cannot finish, so a stopped voter can only be started or removed: {}", error.message
        )))?;
    }
    let mut voters = BTreeSet::from_iter(view.membership.voter_ids());
    let previous_count = voters.len();
    voters.retain(|&replica| Some(replica) != removed);
    voters.extend(added.map(|member| member.replica));
    let witness_check = fetch_reports(&voters).await;
    if voters.len() > previous_count {
        witness_check.check_peer_seeds()?;
    }
    witness_check.check_running_voters()?;
    Ok(witness_check)
}

/// What a change does with the voter that it names.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReplacedVoter {
    IsRemoved,
    BecomesStandby,
}

/// Carries out `change` on the leader.
pub(crate) async fn change_membership(
    context: Arc<Context>,
    consensus: Arc<Consensus>,
    change: MembershipChange,
    replaced_voter: ReplacedVoter,
) -> Result<()> {
    let checked_voters = BTreeSet::from_iter(context.view.borrow().membership.voter_ids());
    let PreparedChange {
        removed,
        added,
        witness_check,
    } = prepare_change(&context, &consensus, change).await?;
    let _change_guard = consensus.membership_change_lock.lock().await;
    let membership = context.view.borrow().membership.clone();
    let mut voters: BTreeSet<ReplicaId> = membership.voter_ids().collect();
    if voters != checked_voters {
        return Err(make_interrupted_error("another change was made meanwhile"));
    }
    let removed_learner = removed.filter(|replica| !voters.remove(replica) && added != removed);
    if removed_learner.is_some() && replaced_voter == ReplacedVoter::BecomesStandby {
        return Err(make_interrupted_error("another change was made meanwhile"));
    }
    voters.extend(added);

    wait_for_live_quorum(&context, &consensus, &voters, added, &witness_check).await?;
    check_remaining_voters(&context, &voters).await?;
    let is_own_removal = removed == Some(context.get_replica()) && added != removed;
    let mut previous = *membership.log_id();
    if let Some(joint) = build_joint_membership(&membership, &voters, removed_learner)? {
        // A removal of this leader pauses the writes for longer.
        let write_pause = (!is_own_removal).then(|| pause_writes(&context, &consensus, previous));
        let write_pause = OptionFuture::from(OptionFuture::from(write_pause).await);
        let joint_step = async {
            tokio::select! {
                log_id = commit_joint_entry(&consensus, joint, previous) => log_id,
                Some(never) = write_pause => match never {},
            }
        };
        previous = Some(run_change_step(&context, &consensus, is_own_removal, joint_step).await?);
        wait_for_witnesses(&context, &consensus, &witness_check, previous).await?;
    }
    let change = match removed_learner {
        Some(learner) if added.is_none() => ChangeMembers::RemoveNodes([learner].into()),
        learner => ChangeMembers::Batch(vec![
            ChangeMembers::RemoveNodes(learner.into_iter().collect()),
            ChangeMembers::ReplaceAllVoters(voters.clone()),
        ]),
    };
    let final_step = commit_final_entry(
        &context,
        &consensus,
        change,
        replaced_voter,
        &voters,
        previous,
    );
    run_change_step(&context, &consensus, is_own_removal, final_step).await?;
    tracing::info!(?added, ?removed, "changed the membership");
    Ok(())
}

/// Finishes each interrupted addition while this node leads. The status lists the new voter from
/// the joint entry on, so an operator cannot see that writes still need a quorum without it.
pub(crate) async fn finish_additions(context: &Arc<Context>, consensus: &Consensus) {
    let has_addition = |view: &ClusterView| {
        let voter_sets = view.membership.membership().get_joint_config();
        view.leader == Some(context.get_replica())
            && matches!(&voter_sets[..], [earlier @ .., last]
                if !earlier.is_empty() && earlier.iter().all(|set| set.is_subset(last)))
    };
    loop {
        let joint = context.wait_for_view(has_addition).await.membership;
        if let Err(error) = finish_addition(context, consensus, &joint).await {
            tracing::warn!(%error, "cannot finish the addition of a member");
        }
        tokio::time::sleep(ADDITION_RETRY_INTERVAL).await;
    }
}

/// Appends the final entry of `joint`, unless a command has appended another membership.
async fn finish_addition(
    context: &Arc<Context>,
    consensus: &Consensus,
    joint: &StoredMembership,
) -> Result<()> {
    let _change_guard = consensus.membership_change_lock.lock().await;
    if consensus
        .raft
        .metrics()
        .borrow_watched()
        .membership_config
        .log_id()
        != joint.log_id()
    {
        return Ok(());
    }
    let voters = BTreeSet::from_iter(joint.voter_ids());
    let witness_check = check_proposed_voters(context, None, None).await?;
    wait_for_live_quorum(context, consensus, &voters, None, &witness_check).await?;
    let change = ChangeMembers::ReplaceAllVoters(voters.clone());
    let previous = *joint.log_id();
    commit_final_entry(
        context,
        consensus,
        change,
        ReplacedVoter::IsRemoved,
        &voters,
        previous,
    )
    .await
}

/// Makes the node at `url` a standby, unless it is a member. It does not wait for its catch-up.
pub(crate) async fn add_nonvoting_member(
    context: &Arc<Context>,
    consensus: &Consensus,
    url: &str,
) -> Result<()> {
    let member = check_new_node(context, consensus, url, None).await?;
    let select_change = |view: &ClusterView| {
        (view.get_member(member.replica).is_none())
            .then(|| ChangeMembers::SetNodes(list_changed_nodes(context, view, &member)))
    };
    change_nonvoting_members(context, consensus, select_change).await?;
    // A recovery awaits a standby that only one entry lists.
    let repeat_membership = |view: &ClusterView| {
        let position = view.membership.log_id().map(to_position)?;
        let history = context.member_history.borrow();
        let has_earlier_listing = (history.memberships).has_earlier_listing(&member.url, position);
        (view.is_standby(member.replica) && !has_earlier_listing)
            .then(|| ChangeMembers::AddNodes(BTreeMap::new()))
    };
    change_nonvoting_members(context, consensus, repeat_membership).await
}

/// Removes `replica` if it is a standby.
pub(crate) async fn remove_nonvoting_member(
    context: &Context,
    consensus: &Consensus,
    replica: ReplicaId,
) -> Result<()> {
    let select_change = |view: &ClusterView| {
        (view.is_standby(replica)).then(|| ChangeMembers::RemoveNodes([replica].into()))
    };
    change_nonvoting_members(context, consensus, select_change).await
}

/// Commits the change that `select_change` returns, if any. It keeps the voters, and so needs no witness.
async fn change_nonvoting_members(
    context: &Context,
    consensus: &Consensus,
    select_change: impl FnOnce(&ClusterView) -> Option<ChangeMembers<ReplicaId, Member>>,
) -> Result<()> {
    let _change_guard = consensus.membership_change_lock.lock().await;
    let view = context.view.borrow().clone();
    let Some(change) = select_change(&view) else {
        return Ok(());
    };
    // Raft would finish that change without its checks.
    if view.membership.membership().get_joint_config().len() > 1 {
        return Err(make_precondition_error(
            "a change of the voters is unfinished",
        ));
    }
    let previous = *view.membership.log_id();
    let changed = (consensus.raft).change_membership_if(change, true, require_membership(previous));
    changed.await.map_err(make_interrupted_error)?;
    // The next holder of the lock starts from the view.
    let updated = context.wait_for_view(|view| *view.membership.log_id() != previous);
    let updated = tokio::time::timeout(LIVENESS_TIMEOUT, updated).await;
    updated.map(drop).map_err(make_interrupted_error)
}

/// Commits `change`, which leaves `voters`, after the membership entry `previous`.
async fn commit_final_entry(
    context: &Arc<Context>,
    consensus: &Consensus,
    change: ChangeMembers<ReplicaId, Member>,
    replaced_voter: ReplacedVoter,
    voters: &BTreeSet<ReplicaId>,
    previous: Option<LogId>,
) -> Result<()> {
    let is_retained = replaced_voter == ReplacedVoter::BecomesStandby;
    let changed =
        (consensus.raft).change_membership_if(change, is_retained, require_membership(previous));
    let log_id = changed.await.map_err(make_interrupted_error)?.log_id;
    request_commit_flushes(context, voters, log_id).await;
    Ok(())
}

/// Returns the precondition that no membership entry follows `log_id`.
fn require_membership(log_id: Option<LogId>) -> [Precondition<Types>; 1] {
    [Precondition::LastMembershipLogId {
        last_membership_log_id: log_id,
    }]
}

/// Returns the membership between `current` and `voters`, unless the change needs only one entry.
///
/// Raft itself skips it whenever the quorums intersect. A new voter could then complete a quorum
/// that has too few witnesses.
fn build_joint_membership(
    current: &StoredMembership,
    voters: &BTreeSet<ReplicaId>,
    removed_learner: Option<ReplicaId>,
) -> Result<Option<Membership<ReplicaId, Member>>> {
    let mut voter_sets = current.membership().get_joint_config().clone();
    let needs_old_quorum =
        matches!(&voter_sets[..], [set] if set != voters && is_half_sufficient(set.len()));
    if !needs_old_quorum && voter_sets.iter().any(|set| voters.is_subset(set)) {
        return Ok(None);
    }
    voter_sets.push(voters.clone());
    let nodes = current
        .nodes()
        .filter(|&(&replica, _)| Some(replica) != removed_learner)
        .map(|(&replica, member)| (replica, member.clone()));
    let joint = Membership::new(voter_sets, BTreeMap::from_iter(nodes));
    joint.map(Some).map_err(make_interrupted_error)
}

/// Appends `joint` after the membership entry `previous`, and returns its id once it is committed.
async fn commit_joint_entry(
    consensus: &Consensus,
    joint: Membership<ReplicaId, Member>,
    previous: Option<LogId>,
) -> Result<LogId> {
    let raft = &consensus.raft;
    let committed =
        raft.append_membership(joint, EntryPayload::Blank, require_membership(previous));
    let wait = raft.wait(None);
    tokio::select! {
        biased;
        response = committed => Ok(response.map_err(make_interrupted_error)?.log_id),
        _ = wait.metrics(|metrics| !metrics.state.is_leader(), "step down") => {
            Err(make_interrupted_error("the leader was lost"))
        }
    }
}

/// Waits until no write is in flight. The returned future lets writes continue once a membership entry
/// follows `previous`.
///
/// Raft counts a new voter from the moment it appends that entry, also toward earlier ones. A write
/// could then rest on a log that names its holder as a learner, and that no rejoining node consults.
async fn pause_writes<'a>(
    context: &'a Context,
    consensus: &'a Consensus,
    previous: Option<LogId>,
) -> impl Future<Output = Infallible> + 'a {
    let permits = context
        .batch_permits
        .acquire_many(MAX_BATCHES_IN_FLIGHT as u32)
        .await;
    async move {
        let wait = consensus.raft.wait(None);
        // An error means that Raft has stopped.
        let _ = wait
            .metrics(
                |m| *m.membership_config.log_id() > previous,
                "append the membership",
            )
            .await;
        drop(permits);
        std::future::pending().await
    }
}

/// Fails unless enough voters flush the committed entry `joint` within [`LIVENESS_TIMEOUT`]. A
/// voter may have stopped since the change was checked.
async fn wait_for_witnesses(
    context: &Context,
    consensus: &Consensus,
    witness_check: &WitnessCheck,
    joint: Option<LogId>,
) -> Result<()> {
    let checked = repeat_check(consensus, || {
        witness_check.check_witnesses(&list_replicas_with_entry(context, consensus, joint))
    });
    checked.await.map_err(|error| match error.code {
        ErrorCode::FailedPrecondition => make_interrupted_error(error.message),
        _ => error,
    })
}

/// Makes the live `voters` store that `log_id` is committed. After a reboot they would otherwise wait
/// for the voters that it has removed.
async fn request_commit_flushes(
    context: &Arc<Context>,
    voters: &BTreeSet<ReplicaId>,
    log_id: LogId,
) {
    let peers = context
        .gossip
        .list_live_voters()
        .into_iter()
        .chain([context.get_replica()])
        .filter(|replica| voters.contains(replica))
        .filter_map(|replica| context.get_peer(replica));
    let peers = Vec::from_iter(peers);
    // The change is complete, and a voter that fails here stores the position with its next entry.
    join_all(
        peers
            .iter()
            .map(|peer| peer.call_control(Request::FlushCommit(log_id))),
    )
    .await;
}

/// Returns once this node has stored that `log_id` is committed.
pub(crate) async fn flush_commit(consensus: &Consensus, log_id: LogId) -> Result<(), RequestError> {
    // Raft passes the commit position to the log before it applies the entry.
    let wait = consensus.raft.wait(Some(CONTROL_TIMEOUT));
    let applied = wait.metrics(
        |metrics| metrics.last_applied >= Some(log_id),
        "apply the entry",
    );
    applied.await.map_err(|_| RequestError::Recovering)?;
    consensus
        .wal
        .flush()
        .await
        .map_err(|_| RequestError::Recovering)
}

/// Runs `step`. If it may remove this leader, appends no write meanwhile: once the removal is committed,
/// no restarted node asks this one for a report, so it must count no acknowledgement.
async fn run_change_step<T>(
    context: &Context,
    consensus: &Consensus,
    is_own_removal: bool,
    step: impl Future<Output = Result<T>>,
) -> Result<T> {
    if !is_own_removal {
        return step.await;
    }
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
        let output = step.await?;
        let _ = wait
            .metrics(
                |m| !m.state.is_leader() || m.membership_config.get_node(&m.id).is_some(),
                "step down or be a member",
            )
            .await;
        Ok(output)
    };
    tokio::select! {
        result = release_permits => result,
        result = leave => result,
    }
}

/// Fails unless a quorum of `voters`, with enough witnesses, is up within [`LIVENESS_TIMEOUT`].
async fn wait_for_live_quorum(
    context: &Context,
    consensus: &Consensus,
    voters: &BTreeSet<ReplicaId>,
    added: Option<ReplicaId>,
    witness_check: &WitnessCheck,
) -> Result<()> {
    let membership_log_id = *context.view.borrow().membership.log_id();
    let committed = consensus.get_committed().max(membership_log_id);
    let check_live_voters = || {
        let mut live = list_live_replicas(context, consensus, committed);
        live.extend(added);
        let live_count = voters.intersection(&live).count();
        if live_count * 2 <= voters.len() {
            return Err(make_precondition_error(format!(
                "the change would leave {} voters, of which {live_count} are up and accept entries: not a quorum",
                voters.len()
            )));
        }
        let mut informed_voters = list_replicas_with_entry(context, consensus, committed);
        informed_voters.extend(added);
        witness_check.check_witnesses(&informed_voters)
    };
    repeat_check(consensus, check_live_voters).await
}

/// Repeats `check` until it passes, this node stops leading or [`LIVENESS_TIMEOUT`] expires.
async fn repeat_check(consensus: &Consensus, check: impl Fn() -> Result<()>) -> Result<()> {
    for _ in 0..LIVENESS_TIMEOUT.div_duration_f64(POLL_INTERVAL) as u32 {
        if check().is_ok() {
            return Ok(());
        }
        if !consensus.raft.metrics().borrow_watched().state.is_leader() {
            return Err(make_interrupted_error("the leader was lost"));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    check()
}

/// Returns this leader and the replicas that have flushed the entry `log_id`.
fn list_replicas_with_entry(
    context: &Context,
    consensus: &Consensus,
    log_id: Option<LogId>,
) -> BTreeSet<ReplicaId> {
    let matched = consensus
        .raft
        .metrics()
        .borrow_watched()
        .replication
        .clone();
    matched
        .into_iter()
        .flatten()
        .filter_map(|(replica, matched)| (matched >= log_id).then_some(replica))
        .chain([context.get_replica()])
        .collect()
}

/// Returns the voters that are up and have the entry `committed`. Those with a space alarm count
/// only if the alarms already stop writes, so that a full cluster can get larger members.
fn list_live_replicas(
    context: &Context,
    consensus: &Consensus,
    committed: Option<LogId>,
) -> BTreeSet<ReplicaId> {
    let gossip = &context.gossip;
    let current = list_replicas_with_entry(context, consensus, committed);
    let mut live = BTreeSet::from_iter(gossip.list_live_voters());
    live.retain(|replica| current.contains(replica));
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

/// Returns the node at `url`, unless it cannot become a member in exchange for `removed`.
async fn check_new_node(
    context: &Arc<Context>,
    consensus: &Consensus,
    url: &str,
    removed: Option<ReplicaId>,
) -> Result<Member> {
    let (node, _) = describe_node(context, url).await?;
    if node.cluster_id != context.identity.get_cluster_id() {
        check_is_unused(&node, false)?;
    } else {
        check_shared_history(context, consensus, url).await?;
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
    if let Some(removed) = removed.filter(|&removed| is_voter && removed != replica) {
        return Err(make_precondition_error(format!(
            "the node at {url} already votes as {node_id}, so it cannot replace {}",
            format_node_id(removed)
        )));
    }
    Ok(node.member)
}

/// Fails if the node at `url` has committed a membership that this leader's log never had.
async fn check_shared_history(
    context: &Arc<Context>,
    consensus: &Consensus,
    url: &str,
) -> Result<()> {
    let node = Peer::at_url(context, url).describe_with_details().await;
    let node = node.map_err(make_interrupted_error)?;
    let (own, own_details) = consensus
        .describe(context)
        .await
        .map_err(make_interrupted_error)?;
    if own.leader != Some(context.get_replica()) {
        return Err(make_interrupted_error("the leader was lost"));
    }
    if lacks_membership(&own, &node) || has_conflicting_membership(&own, &own_details, &node) {
        return Err(make_precondition_error(format!(
            "the node at {url} has committed a membership that this cluster never had, so it may hold \
             the only copy of some writes; to give those up, move its directory away and start it again"
        )));
    }
    Ok(())
}

/// Returns the nodes that `view` must gain or update to list `member`.
fn list_changed_nodes(
    context: &Context,
    view: &ClusterView,
    member: &Member,
) -> BTreeMap<ReplicaId, Member> {
    // A sole voter may have moved, and the new node must be able to reach it.
    let is_sole_voter = view.membership.voter_ids().eq([context.get_replica()]);
    let members = is_sole_voter
        .then(|| context.config.member.clone())
        .into_iter()
        .chain([member.clone()]);
    let changed = members.filter(|member| view.get_member(member.replica) != Some(member));
    changed.map(|member| (member.replica, member)).collect()
}

/// Makes `member` receive the log, and returns once it has caught up.
async fn add_learner(context: &Context, consensus: &Consensus, member: &Member) -> Result<()> {
    let nodes = list_changed_nodes(context, &context.view.borrow(), member);
    if !nodes.is_empty() {
        let changed = consensus
            .raft
            .change_membership(ChangeMembers::SetNodes(nodes), true)
            .await;
        changed.map_err(make_interrupted_error)?;
    }
    wait_until_caught_up(context, consensus, member.replica).await
}

async fn wait_until_caught_up(
    context: &Context,
    consensus: &Consensus,
    replica: ReplicaId,
) -> Result<()> {
    let started_at = Instant::now();
    let mut reported_at = started_at;
    while replica != context.get_replica() {
        // A distant node cannot acknowledge the entries of the last round trip, however many they are.
        let applied = consensus.raft.metrics().borrow_watched().last_applied;
        tokio::time::sleep(context.health.extend_timeout(replica, POLL_INTERVAL)).await;
        let metrics = consensus.raft.metrics().borrow_watched().clone();
        let (Some(matched), Some(heartbeats)) = (metrics.replication, metrics.heartbeat) else {
            return Err(make_interrupted_error("the leader was lost"));
        };
        let matched = matched.get(&replica).copied().flatten();
        let heartbeat = heartbeats.get(&replica).copied().flatten();
        let silence = heartbeat.map_or(Duration::MAX, |time| time.elapsed());
        let entry_lag = applied.next_index().saturating_sub(matched.next_index());
        let has_membership = matched >= *metrics.membership_config.log_id();
        if has_membership && entry_lag <= MAX_ENTRY_LAG && silence < started_at.elapsed() {
            break;
        }
        // A node answers no heartbeat while it installs a checkpoint, but its reports continue.
        if heartbeat.is_some() && context.gossip.is_accepting_entries(replica) {
            reported_at = Instant::now();
        }
        if silence.min(reported_at.elapsed()) > RESPONSE_TIMEOUT {
            return Err(make_interrupted_error(format!(
                "{} has not accepted the log for {RESPONSE_TIMEOUT:?}; its seeds must include a member",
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
