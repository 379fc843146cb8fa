//! Operator commands that the receiving node coordinates.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use openraft::Membership;
use tidegate_core::{Error, ErrorCode, Result, Timestamp};
use tokio::time::sleep;

use crate::admission::{MemberLog, add_leaving_voters, find_emptied_majority, rank_description};
use crate::branch::{Branch, has_branch_conflict};
use crate::config::{Member, ReplicaId, format_node_id, parse_socket_address};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::history::{RecoveredLog, get_log_epoch};
use crate::leadership;
use crate::raft_types::{StoredMembership, make_log_id};
use crate::rejoin::{Waiver, get_epoch};
use crate::seeds::{check_seeds_for_recovery, describe_nodes};
use crate::status::{RecoveryCause, format_node_ids};
use crate::transport::{NodeDescription, NodeDetails, Peer, PeerError, Request};
use crate::version::raise_version;
use crate::view::is_quorum;

/// How long a command waits for nodes to start, and then for a leader.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const DESCRIBE_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// About 12 days.
const EPOCH_PERIOD_SECONDS: usize = 1 << 20;

pub(crate) fn make_precondition_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::FailedPrecondition, message)
}

/// Asks the node at `url` to describe itself, waiting briefly for it to start.
pub(crate) async fn describe_node(
    context: &Arc<Context>,
    url: &str,
) -> Result<(NodeDescription, NodeDetails)> {
    parse_socket_address(url)?;
    let described = wait_for_description(context, url).await;
    described
        .map_err(|error| Error::unavailable(format!("the node at {url} does not answer: {error}")))
}

async fn wait_for_description(
    context: &Arc<Context>,
    url: &str,
) -> Result<(NodeDescription, NodeDetails), PeerError> {
    let deadline = Instant::now() + DESCRIBE_TIMEOUT;
    loop {
        match Peer::at_url(context, url).describe_with_details().await {
            Err(error) if !error.is_index_node() && Instant::now() < deadline => {
                sleep(RETRY_INTERVAL).await;
            }
            result => return result,
        }
    }
}

pub(crate) async fn found_cluster(context: Arc<Context>, member_urls: Vec<String>) -> Result<()> {
    let nodes = try_join_all(member_urls.iter().map(|url| describe_node(&context, url))).await?;
    let (nodes, details): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
    let mut members: Vec<Member> = nodes.iter().map(|node| node.member.clone()).collect();
    members.sort_by_key(|member| member.replica);
    if let Some([first, second]) = members
        .array_windows()
        .find(|[a, b]| a.replica == b.replica)
    {
        return Err(Error::invalid_argument(format!(
            "the nodes at {} and {} are both replica {}",
            first.url, second.url, first.replica
        )));
    }
    if !members.contains(&context.config.member) {
        return Err(Error::invalid_argument(format!(
            "the members must include the node that gets the request, {}",
            context.config.member.url
        )));
    }
    let cluster_ids: BTreeSet<u64> = nodes.iter().filter_map(|node| node.cluster_id).collect();
    let has_members = |node: &NodeDescription| node.membership.nodes().map(|n| n.1).eq(&members);
    let is_repeat = cluster_ids.len() == 1 && nodes.iter().any(has_members);
    if !is_repeat {
        for node in &nodes {
            check_is_unused(node, node.member == context.config.member)?;
        }
        check_seeds_for_founding(&context, &members, &details).await?;
        initialize_cluster(&context, &*get_consensus(&context)?, members).await?;
    }
    wait_until_writable(&context).await
}

/// Fails if a seed in `details` may belong to a cluster that lists one of `members`, which has then lost
/// its disk and has yet to ask that seed.
async fn check_seeds_for_founding(
    context: &Arc<Context>,
    members: &[Member],
    details: &[NodeDetails],
) -> Result<()> {
    let mut urls = BTreeSet::from_iter(details.iter().flat_map(|details| &details.seed_urls));
    urls.retain(|&url| members.iter().all(|member| member.url != *url));
    let check_seed = async |url: &String| match wait_for_description(context, url).await {
        Ok((seed, _)) if seed.membership.nodes().any(|node| members.contains(node.1)) => {
            check_is_unused(&seed, false)
        }
        Err(error) if !error.is_index_node() => Err(Error::unavailable(format!(
            "the seed {url} does not answer ({error}), and may hold an existing cluster; start it, or \
             remove it from the seeds of every node"
        ))),
        _ => Ok(()),
    };
    try_join_all(urls.into_iter().map(check_seed))
        .await
        .map(drop)
}

/// Fails unless `node` can become a member of a cluster to which it does not belong yet.
pub(crate) fn check_is_unused(node: &NodeDescription, is_founder: bool) -> Result<()> {
    let url = &node.member.url;
    if let Some(cluster_id) = node.cluster_id {
        let message = format!("the node at {url} already belongs to cluster {cluster_id:016x}");
        return Err(Error::new(ErrorCode::AlreadyExists, message));
    }
    if node.has_data && !is_founder {
        return Err(make_precondition_error(format!(
            "the node at {url} holds a restored backup; restore into one node only, and send the \
             founding request to that node"
        )));
    }
    Ok(())
}

/// Makes this node, which belongs to no cluster, the first that knows of a new one.
pub(crate) async fn initialize_cluster(
    context: &Arc<Context>,
    consensus: &Consensus,
    members: Vec<Member>,
) -> Result<()> {
    let cluster_id = context
        .identity
        .get_cluster_id()
        .unwrap_or_else(rand::random);
    raise_version(
        context,
        &members,
        context.config.max_founding_version.to_number(),
    )
    .await?;
    consensus.adopt_cluster_id(context, cluster_id);
    let nodes: BTreeMap<_, _> = members.into_iter().map(|m| (m.replica, m)).collect();
    let membership = Membership::from(nodes);
    let failure = if context.store.get_applied_timestamp() == Timestamp::ZERO {
        let result = consensus.raft.initialize(membership).await;
        result.err().map(|error| error.to_string())
    } else {
        let membership = StoredMembership::new(Some(make_log_id(1, 0)), membership);
        let result = consensus
            .applier
            .run_blocking(|a| a.found_from_rows(membership))
            .await;
        consensus.restart_requested.notify_one();
        result.err().map(|error| error.to_string())
    };
    if let Some(cause) = failure {
        return Err(Error::outcome_unknown(format!(
            "cannot found the cluster: {cause}"
        )));
    }
    tracing::info!(
        cluster_id = format!("{cluster_id:016x}"),
        "founded the cluster"
    );
    context.admission_wakeup.notify_one();
    Ok(())
}

/// The members that answer during a forced recovery.
struct RecoveryPlan {
    nodes: Vec<NodeDescription>,
    details: Vec<NodeDetails>,
    /// The one of `nodes` with the newest log.
    newest: NodeDescription,
    /// The voters that do not answer.
    missing: BTreeSet<ReplicaId>,
}

impl RecoveryPlan {
    fn list_participants(&self) -> Vec<&NodeDescription> {
        let voters = &self.newest.report.voters;
        let nodes = self.nodes.iter();
        Vec::from_iter(nodes.filter(|node| voters.contains(&node.member.replica)))
    }
}

/// Fails unless the answering nodes need a recovery without `replicas`, and can keep all their entries.
async fn plan_recovery(
    context: &Arc<Context>,
    replicas: &BTreeSet<ReplicaId>,
) -> Result<RecoveryPlan> {
    let (nodes, details) = describe_members(context).await?;
    check_no_leader(&nodes)?;
    check_single_branch(&nodes, &details)?;
    let Some(newest) = nodes.iter().max_by_key(|node| rank_description(node)) else {
        return Err(Error::unavailable("no member answers"));
    };
    let newest = newest.clone();
    let voters = newest.report.voters.clone();
    let answering = nodes.iter().map(|node| node.member.replica).collect();
    let missing = &voters - &answering;
    let mut learners = (replicas - &voters).into_iter();
    if let Some(learner) = learners.find_map(|replica| newest.membership.get_node(&replica)) {
        return Err(make_precondition_error(format!(
            "{} is a learner in every log that answers; start it, or if it has never been a voter, \
             remove {} from the seeds of every node",
            format_node_id(learner.replica),
            learner.url
        )));
    }
    // Two voters have no quorum without one of them, so an emptied voter may be named while it runs.
    let member_logs = (nodes.iter().zip(&details))
        .map(|(node, details)| (node.member.replica, MemberLog::new(node, details)));
    let committed = details.iter().filter_map(|details| details.committed).max();
    let emptied = match context.get_recovery_cause() {
        // It may know of a committed entry from a node that no longer answers.
        Some(RecoveryCause::EmptiedMajority(emptied)) => Some(emptied),
        _ => find_emptied_majority(&newest, &member_logs.collect(), committed),
    };
    let names_emptied_voters = missing.is_empty()
        && emptied.is_some_and(|emptied| replicas.iter().all(|replica| emptied.contains(replica)));
    if replicas.is_empty() || (missing != *replicas && !names_emptied_voters) {
        return Err(make_precondition_error(format!(
            "the members that do not answer are [{}], not [{}]",
            format_node_ids(&missing),
            format_node_ids(replicas)
        )));
    }
    if !is_quorum(&newest.membership, &answering) {
        return Err(make_quorum_error(&newest.membership, &missing));
    }
    let diverged = BTreeSet::from_iter(
        nodes
            .iter()
            .zip(&details)
            .filter(|(_, details)| details.is_log_forked)
            .map(|(node, _)| node.member.replica),
    );
    if !is_quorum(&newest.membership, &(&answering - &diverged)) {
        return Err(make_precondition_error(format!(
            "there is no quorum without [{}], where {}",
            format_node_ids(&diverged),
            RecoveryCause::LogForked
        )));
    }
    let plan = RecoveryPlan {
        nodes,
        details,
        newest,
        missing,
    };
    let (participants, newest) = (plan.list_participants(), &plan.newest);
    // Only a voter can lead the new epoch.
    let voter_logs = participants.iter().map(|node| node.report.last_log);
    if voter_logs.max().flatten() < newest.report.last_log {
        let learner = format_node_id(newest.member.replica);
        return Err(make_newer_log_error(&format!("the learner {learner}")));
    }
    check_seeds_for_recovery(context, &participants, &newest.membership).await?;
    Ok(plan)
}

/// Fails if one of `nodes` names a leader that has a quorum.
pub(crate) fn check_no_leader(nodes: &[NodeDescription]) -> Result<()> {
    // A leader without a quorum still sends heartbeats, so only its own answer shows that state.
    let lacks_quorum = |leader| {
        nodes
            .iter()
            .any(|node| node.member.replica == leader && node.leader.is_none())
    };
    let mut leaders = nodes.iter().filter_map(|node| node.leader);
    if let Some(leader) = leaders.find(|&leader| !lacks_quorum(leader)) {
        let leader = format_node_id(leader);
        return Err(make_precondition_error(format!(
            "the cluster has a leader, {leader}, and needs no recovery"
        )));
    }
    Ok(())
}

/// Names the voters, from before or after a change, that have no quorum without `missing`.
fn make_quorum_error(membership: &StoredMembership, missing: &BTreeSet<ReplicaId>) -> Error {
    let voter_sets = membership.membership().get_joint_config().iter();
    let voters = voter_sets
        .min_by_key(|voters| {
            (*voters - missing).len() as isize - (*voters & missing).len() as isize
        })
        .cloned()
        .unwrap_or_default();
    let missing_count = (&voters & missing).len();
    // Every quorum overlaps the other half, which therefore has every committed entry.
    let remedy = match 2 * missing_count == voters.len() {
        true => "an empty node with the number and URL of a lost one",
        false => "continue with this minority by setting accept_data_loss",
    };
    make_precondition_error(format!(
        "{missing_count} of the voters [{}] do not answer, so the rest are not a quorum; start more \
         members, or {remedy}",
        format_node_ids(&voters)
    ))
}

fn make_newer_log_error(holder: &str) -> Error {
    make_precondition_error(format!(
        "{holder} has entries that no answering voter has; to keep them, stop it and start a voter \
         with a copy of its data directory, or to give them up, only stop it; then repeat the command"
    ))
}

pub(crate) async fn proceed_without(
    context: Arc<Context>,
    replicas: BTreeSet<ReplicaId>,
) -> Result<u32> {
    // A learner that no voter knows connects to this node within its peer discovery period.
    let plan = loop {
        let uptime = context.callers.lock().get_uptime();
        let plan = plan_recovery(&context, &replicas).await?;
        if uptime >= context.config.peer_discovery_period {
            break plan;
        }
        sleep(RETRY_INTERVAL).await;
    };
    let RecoveryPlan {
        nodes,
        details,
        newest,
        missing,
    } = &plan;
    let participants = plan.list_participants();
    let highest_term = nodes.iter().map(|node| node.report.term).max();
    let waiver = Waiver {
        members: missing.clone(),
        epoch: allocate_epoch(&context, highest_term.unwrap_or(0)).await?,
    };
    let make_error = |node: &NodeDescription, error| {
        let node_id = format_node_id(node.member.replica);
        Error::outcome_unknown(format!(
            "{node_id} did not accept the command ({error}); repeat it"
        ))
    };
    if let Some(last_log) = newest.report.last_log {
        // A later epoch commits what it recovers, which proves nothing about the entries that it lacks.
        let is_in_log_epoch = |term| get_epoch(term) == get_epoch(last_log.term);
        let committed = nodes
            .iter()
            .zip(details)
            .filter(|(node, _)| is_in_log_epoch(node.report.term))
            .filter_map(|(_, details)| details.committed)
            .max();
        let request = Request::StoreRecoveredLog(RecoveredLog {
            epoch: waiver.epoch,
            last_log,
            committed,
        });
        for node in &participants {
            Peer::from_member(&context, &node.member)
                .call_control(request.clone())
                .await
                .map_err(|error| make_error(node, error))?;
        }
    }
    // Within one epoch, the newest log has every entry that an older one has committed, a learner's too.
    for node in nodes
        .iter()
        .filter(|node| get_log_epoch(node) == get_log_epoch(newest))
    {
        let request = Request::PrepareEpoch {
            epoch: waiver.epoch,
        };
        Peer::from_member(&context, &node.member)
            .call_control(request)
            .await
            .map_err(|error| make_error(node, error))?;
    }
    for node in participants {
        Peer::from_member(&context, &node.member)
            .call_control(Request::Waive(waiver.clone()))
            .await
            .map_err(|error| make_error(node, error))?;
    }
    wait_until_writable(&context).await?;
    Ok(context.identity.get_applied_epoch())
}

/// Returns the number of a new epoch above that of `highest_term`.
pub(crate) async fn allocate_epoch(context: &Context, highest_term: u64) -> Result<u32> {
    // The delay keeps two recoveries out of the same second.
    let unix_seconds = u32::try_from(context.clock.read_local_ms() / 1000).unwrap_or(0);
    sleep(Duration::from_secs(1)).await;
    choose_epoch(get_epoch(highest_term), unix_seconds)
}

/// Returns an epoch above `highest_epoch` that equals `unix_seconds` modulo [`EPOCH_PERIOD_SECONDS`].
/// Only the missing members may know of an earlier recovery, so the clock keeps epochs distinct.
fn choose_epoch(highest_epoch: u32, unix_seconds: u32) -> Result<u32> {
    let mut epochs = (unix_seconds..=u32::MAX).step_by(EPOCH_PERIOD_SECONDS);
    epochs.find(|&epoch| epoch > highest_epoch).ok_or_else(|| {
        make_precondition_error(format!(
            "no epoch above {highest_epoch} is available; start the missing members, or restore a backup"
        ))
    })
}

/// Fails if `nodes` would be on different branches even with the term of a new epoch.
pub(crate) fn check_single_branch(
    nodes: &[NodeDescription],
    details: &[NodeDetails],
) -> Result<()> {
    let (mut branches, mut epochs) = (Vec::new(), Vec::new());
    for (node, details) in nodes.iter().zip(details) {
        let mut branch = Branch::from_description(node, details);
        epochs.push((node.member.url.clone(), branch.term_epoch));
        branch.term_epoch = u32::MAX;
        branches.push(branch);
    }
    if has_branch_conflict(branches.iter()) {
        let cause = RecoveryCause::BranchConflict(epochs);
        return Err(make_precondition_error(cause.to_string()));
    }
    Ok(())
}

/// Returns the descriptions of the members that answer, this node included. They are those of this
/// node's log and of the newest one. Fails if the holder of the newest log is not among them.
pub(crate) async fn describe_members(
    context: &Arc<Context>,
) -> Result<(Vec<NodeDescription>, Vec<NodeDetails>)> {
    if let Some(cause @ (RecoveryCause::AwaitingFounding | RecoveryCause::NotMember)) =
        context.get_recovery_cause()
    {
        return Err(make_precondition_error(format!(
            "the node is not a member: {cause}"
        )));
    }
    let mut members = BTreeMap::new();
    let mut insert_members = |membership: &StoredMembership| {
        members.extend(
            membership
                .nodes()
                .map(|(&replica, m)| (replica, m.url.clone())),
        );
    };
    // A voter takes part until its removal is committed.
    let own = get_consensus(context)?.describe(context).await;
    let committed = own
        .map(|own| own.1.committed_membership)
        .unwrap_or_default();
    let current = context.view.borrow().membership.clone();
    insert_members(&committed);
    insert_members(&current);
    let known_members = committed.nodes().chain(current.nodes());
    let known_urls = known_members.map(|(_, member)| member.url.clone());
    let mut answers = discover_nodes(context, known_urls.collect()).await;
    for (node, details) in answers.values_mut() {
        add_leaving_voters(node, &details.committed_membership);
    }
    let newest = answers
        .values()
        .max_by_key(|(node, _)| rank_description(node));
    if let Some((node, details)) = newest {
        insert_members(&details.committed_membership);
        insert_members(&node.membership);
    }
    let (nodes, details): (Vec<_>, Vec<_>) = members
        .iter()
        .filter_map(|(&replica, url)| {
            answers
                .get(url)
                .filter(|(node, _)| node.member.replica == replica)
        })
        .cloned()
        .unzip();
    let member_log = nodes
        .iter()
        .map(|node| node.report.last_log)
        .max()
        .flatten();
    // A member also answers under an alias, with a log that may have grown meanwhile.
    let is_member = |node: &NodeDescription| nodes.iter().any(|other| other.member == node.member);
    match newest {
        Some((node, _)) if node.report.last_log > member_log && !is_member(node) => Err(
            make_newer_log_error(&format!("the node at {}", node.member.url)),
        ),
        _ => Ok((nodes, details)),
    }
}

/// Describes the nodes at `urls` and this node's callers, and then every seed and member that an answer
/// names. Returns those that answer and belong to no other cluster, by the URL at which they were asked.
async fn discover_nodes(
    context: &Arc<Context>,
    mut urls: BTreeSet<String>,
) -> BTreeMap<String, (NodeDescription, NodeDetails)> {
    let cluster_id = context.identity.get_cluster_id();
    urls.extend(context.list_caller_urls());
    urls.extend(context.list_peer_seeds());
    let (mut answers, mut asked_urls) = (BTreeMap::new(), BTreeSet::new());
    while !urls.is_empty() {
        let mut nodes = describe_nodes(context, &urls).await;
        nodes.retain(|_, (node, _)| node.cluster_id.or(cluster_id) == cluster_id);
        asked_urls.append(&mut urls);
        for (node, details) in nodes.values().filter(|(node, _)| node.cluster_id.is_some()) {
            // A recovering node's history has the newest membership that it has heard of.
            let records = details.member_history.memberships.get_records().values();
            let newest_urls = records
                .last()
                .into_iter()
                .flat_map(|r| r.member_urls.values());
            let members = node
                .membership
                .nodes()
                .chain(details.committed_membership.nodes());
            let named_urls = members
                .map(|(_, member)| &member.url)
                .chain(newest_urls)
                .chain(&details.seed_urls);
            urls.extend(named_urls.filter(|&url| !asked_urls.contains(url)).cloned());
        }
        answers.append(&mut nodes);
    }
    answers
}

pub(crate) async fn hand_over_leadership(context: Arc<Context>) -> Result<()> {
    leadership::hand_over(&context, &*get_consensus(&context)?).await;
    Ok(())
}

fn get_consensus(context: &Context) -> Result<Arc<Consensus>> {
    context
        .consensus
        .load_full()
        .ok_or_else(|| Error::unavailable("the node is starting"))
}

pub(crate) async fn wait_until_writable(context: &Context) -> Result<()> {
    let confirmed = context
        .freshness
        .confirm(Instant::now() + COMMAND_TIMEOUT)
        .await;
    confirmed.map(drop).map_err(|_| {
        Error::outcome_unknown(format!(
            "the cluster has no leader after {COMMAND_TIMEOUT:?}; see each node's status"
        ))
    })
}
