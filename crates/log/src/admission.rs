//! Gathers what [`crate::rejoin`] needs to admit this node after a start.
//!
//! It asks the seeds and members for their reports and, at the same time, the leader for a rejoin
//! entry. A node with an empty directory also learns its cluster from these answers. Without
//! a leader, a node whose flush record a quorum confirms keeps its previous fence. If a voter is
//! silent too, the node asks the others for the reports of a [`PartialRejoin`].
//!
//! The snapshot of a whole machine has old seeds as well as an old disk. So a node with entries but
//! no current flush record uses no reports during the peer discovery period, in which any running
//! member connects to it. It awaits each node of its cluster that has connected, as it does a seed.
//!
//! Reports bound nothing while a majority of the voters have empty logs, or know that they have lost
//! entries beyond every voter's log. The node then waits for one of their disks, or for a forced
//! recovery, which starts an epoch.
//!
//! A node sends its seeds to the other members whenever it rejoins or rereads them. New seeds start
//! an unfinished admission again.

mod emptied_voters;
mod partial_rounds;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tidegate_core::ClusterVersion;
use tokio::time::Instant;

pub(crate) use self::emptied_voters::{MemberLog, find_emptied_majority};
use self::partial_rounds::fetch_run_reports;
pub(crate) use self::partial_rounds::{RunAnswer, report_run};
use crate::branch::{Branch, ReportedBranches};
use crate::config::{Member, ReplicaId};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::forks::{find_report_url, has_forked, report_fork};
use crate::history::check_log_not_forked;
use crate::markers::{Marker, MissingEntries};
use crate::member_history::{MemberHistory, remove_dispensable_standbys};
use crate::raft_types::{StoredMembership, to_position};
use crate::record_exchange::{fetch_record_report, report_record};
use crate::rejoin::{
    EvidenceRule, Fence, LogPosition, MemberReport, PartialRejoin, RecordId, RecordReport,
    RoundConditions, RunReports, Waiver, can_commit_alone, can_count_confirmations,
    find_evidence_rule, find_latest_records, find_valid_confirmations, get_epoch,
};
use crate::report_delivery::send_report_to_quorum;
use crate::status::RecoveryCause;
use crate::transport::{
    CONTROL_TIMEOUT, Lane, NodeDescription, NodeDetails, Peer, PeerError, Request, Response,
};
use crate::{admin, view};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a node prefers a rejoin entry to its own flush record. The record cannot show
/// how far behind the node is.
const PEER_EVIDENCE_TIMEOUT: Duration = Duration::from_secs(1);
/// The most terms that a sole voter skips when its disk may be an older copy. An earlier run may
/// have used the next terms for other entries, and only different entry ids reveal such a fork.
const MAX_SKIPPED_TERMS: u64 = 1 << 14;

struct PeerState {
    node: NodeDescription,
    details: NodeDetails,
    record_report: Option<RecordReport>,
}

enum Answer {
    Description {
        round: u64,
        url: String,
        state: Result<Box<PeerState>, PeerError>,
    },
    RejoinEntry(Option<LogPosition>),
    PartialRound(RunReports),
    ForkReported,
}

struct RejoinCoordinator<'a> {
    context: &'a Arc<Context>,
    consensus: &'a Consensus,
    own: Option<(NodeDescription, NodeDetails)>,
    /// The description with the newest log so far, whose members are taken to be current.
    newest: Option<NodeDescription>,
    /// Every member that this node's log or `newest` has named.
    members: BTreeMap<ReplicaId, Member>,
    requests: FuturesUnordered<BoxFuture<'a, Answer>>,
    pending_urls: BTreeSet<String>,
    /// The URLs whose latest request failed.
    failed_urls: BTreeSet<String>,
    warned_urls: BTreeSet<String>,
    is_rejoin_entry_pending: bool,
    partial_rejoin: Option<PartialRejoin>,
    is_partial_round_pending: bool,
    /// Seeds that have neither answered nor failed yet.
    untried_seeds: BTreeSet<String>,
    answered_urls: BTreeSet<String>,
    /// The seeds of each member. An old disk may have been restored together with old settings.
    member_seeds: BTreeMap<ReplicaId, Vec<String>>,
    skipped_term_count: u64,
    /// The rest of `peer_discovery_period`. Polls count it down, so a pause of the process does not.
    remaining_discovery_time: Duration,
    has_seed_answered: bool,
    has_seed_named_cluster: bool,
    has_peer_named_leader: bool,
    /// What the log lacked at the start. `committed` also covers the peers' descriptions.
    missing: MissingEntries,
    was_sole_voter: bool,
    /// Whether [`Marker::AcceptedLoss`] was present at the start.
    is_loss_accepted: bool,
    /// From each member's latest report.
    member_logs: BTreeMap<ReplicaId, MemberLog>,
    started_at: Instant,
    quorum_reported_at: Option<Instant>,
    /// Each report, with a description of its sender from before the report.
    record_reports: BTreeMap<ReplicaId, (NodeDescription, RecordReport)>,
    branches: ReportedBranches,
}

/// Adds the voters of `committed` to the report of `node`, because a voter leads, votes and counts
/// acknowledgements until its removal is committed. A sole voter commits that by itself.
pub(crate) fn add_leaving_voters(node: &mut NodeDescription, committed: &StoredMembership) {
    if !node.report.voters.iter().eq([&node.member.replica]) {
        node.report.voters.extend(committed.voter_ids());
    }
}

/// Orders nodes by their logs. Among equal logs, fewer voters mean that more is known to be committed.
pub(crate) fn rank_description(node: &NodeDescription) -> (Option<LogPosition>, Reverse<usize>) {
    (node.report.last_log, Reverse(node.report.voters.len()))
}

/// Returns `report` of `node`, without its confirmations if the log of `newest` has an entry that
/// revokes them and `node` lacks it.
fn filter_confirmations(
    report: &RecordReport,
    node: &NodeDescription,
    newest: &NodeDescription,
) -> RecordReport {
    let get_log_epoch =
        |node: &NodeDescription| node.report.last_log.map(|last| get_epoch(last.term));
    let voter_sets = node.membership.membership().get_joint_config();
    let mut report = report.clone();
    // An emptied replica revoked its confirmations when it was admitted. It has no log to compare, and it
    // may need the restarted replica as its source.
    let is_refilling = report.is_admitted
        && node.report.last_log.is_none()
        && Some(get_epoch(node.report.term)) >= get_log_epoch(newest);
    let lacks_revocation = get_log_epoch(node) < get_log_epoch(newest)
        || !can_count_confirmations(node.member.replica, voter_sets, &newest.report.voters);
    if lacks_revocation && !is_refilling {
        report.confirmations.clear();
    }
    report
}

/// Returns once this node is admitted and has caught up with its fence, or its disk has failed.
pub(crate) async fn run_admission(context: &Arc<Context>, consensus: &Consensus) -> io::Result<()> {
    if check_log_not_forked(context).is_err() {
        return std::future::pending().await;
    }
    // Read before the founding, whose entries would make a new directory look like an older copy.
    let last_log = consensus.wal.get_last_log_id().map(to_position);
    if context.seed_urls.borrow().is_empty() && last_log.is_none() {
        let members = vec![context.config.member.clone()];
        if let Err(error) = admin::initialize_cluster(context, consensus, members).await {
            let message = format!("cannot found a one-replica cluster: {error}");
            // A failure of the disk at a later step restarts Raft by itself.
            if context.identity.get_cluster_id().is_none() {
                return Err(io::Error::other(message));
            }
            tracing::error!("{message}");
        }
    }
    let directory = &context.config.directory;
    let may_be_old_copy =
        last_log.is_some_and(|last| last.index > 0) && consensus.wal.get_fence().is_none();
    let needs_discovery = may_be_old_copy && !context.callers.lock().has_been_admitted();
    let mut admission = RejoinCoordinator {
        context,
        consensus,
        own: None,
        newest: None,
        members: BTreeMap::new(),
        requests: FuturesUnordered::new(),
        pending_urls: BTreeSet::new(),
        failed_urls: BTreeSet::new(),
        warned_urls: BTreeSet::new(),
        is_rejoin_entry_pending: false,
        partial_rejoin: None,
        is_partial_round_pending: false,
        has_seed_answered: false,
        has_seed_named_cluster: false,
        quorum_reported_at: None,
        record_reports: BTreeMap::new(),
        branches: ReportedBranches::default(),
        has_peer_named_leader: false,
        missing: MissingEntries::read_marker(directory, last_log)?,
        was_sole_voter: Marker::SoleVoter.is_present(directory)?,
        is_loss_accepted: Marker::AcceptedLoss.is_present(directory)?,
        member_logs: BTreeMap::new(),
        started_at: Instant::now(),
        answered_urls: BTreeSet::new(),
        member_seeds: BTreeMap::new(),
        skipped_term_count: match may_be_old_copy {
            true => rand::random_range(1..=MAX_SKIPPED_TERMS),
            false => 0,
        },
        remaining_discovery_time: match needs_discovery {
            true => context.config.peer_discovery_period,
            false => Duration::ZERO,
        },
        untried_seeds: context.list_peer_seeds().into_iter().collect(),
    };
    let mut poll_timer = tokio::time::interval(POLL_INTERVAL);
    poll_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut view = context.view.subscribe();
    let mut stored_fence = None;
    loop {
        tokio::select! {
            _ = poll_timer.tick() => {
                admission.remaining_discovery_time =
                    admission.remaining_discovery_time.saturating_sub(POLL_INTERVAL);
                admission.send_requests().await;
                admission.start_partial_round();
            }
            () = context.admission_wakeup.notified() => admission.send_requests().await,
            _ = view.changed() => admission.send_requests().await,
            Some(answer) = admission.requests.next() => admission.record_answer(answer),
        }
        if admission.branches.has_mixed_reports() && admission.branches.find_conflict().is_none() {
            // One branch is gone. The restart discards the bounds and members that it reported.
            context.view.send_replace(Default::default());
            consensus.restart_requested.notify_one();
            return std::future::pending().await;
        }
        admission.start_epoch_when_due().await?;
        admission.restore_fence_when_due();
        let fence = consensus.rejoin.lock().get_fence();
        if let Some(fence) = fence.filter(|&fence| Some(fence) != stored_fence) {
            stored_fence = Some(fence);
            admission.store_fence(fence).await?;
        }
        match admission.find_recovery_cause() {
            None if admission.raise_vote_to_fence().await => break,
            cause => context.set_recovery_cause(cause.or(Some(RecoveryCause::CatchingUp))),
        }
    }
    context
        .change_marker(|directory| {
            // In this order, no crash leaves an acceptance that would apply to a later loss.
            Marker::AcceptedLoss.remove_file(directory)?;
            Marker::LostEntries.remove_file(directory)?;
            Marker::MissingEntries.remove_file(directory)
        })
        .await?;
    send_report_to_quorum(context, consensus).await;
    context.callers.lock().record_admission();
    start_voting(context, consensus, admission.is_sole_voter()).await;
    Ok(())
}

pub(crate) async fn start_voting(context: &Context, consensus: &Consensus, should_campaign: bool) {
    context.set_recovery_cause(None);
    // A shorter log may name this node as the only voter, whose election no vote request checks.
    consensus.raft.runtime_config().elect(true);
    if should_campaign {
        // A failure stops Raft, which the view's task reports.
        let _ = consensus.raft.trigger().elect(false).await;
    }
}

impl RejoinCoordinator<'_> {
    async fn send_requests(&mut self) {
        let context = self.context;
        let is_fenced = self.consensus.rejoin.lock().get_fence().is_some();
        let has_leader = context.view.borrow().leader.is_some();
        // With a fence, new reports help only if no leader has the log that the fence requires.
        if is_fenced && has_leader {
            return;
        }
        if let Ok(own) = self.consensus.describe(context).await {
            let (node, details) = self.own.insert(own).clone();
            self.record_branch(&context.config.member.url, &node, &details);
            let state = PeerState {
                node,
                details,
                record_report: None,
            };
            self.record_description(self.get_round(), state);
        }
        let round = self.get_round();
        let has_unused_record = !is_fenced && self.consensus.wal.get_fence().is_some();
        let member_urls = self.members.values().map(|member| &member.url);
        // The seeds may all have been replaced or emptied, but the leader still connects to this
        // node. A node with no cluster asks such a caller only if no seed names a cluster.
        let are_seeds_gone = self.untried_seeds.is_empty() && !self.has_seed_named_cluster;
        let caller_urls = match are_seeds_gone || context.identity.get_cluster_id().is_some() {
            true => context.list_caller_urls(),
            false => Vec::new(),
        };
        let silent_seeds = self.list_silent_seeds();
        for url in member_urls
            .chain(&context.list_peer_seeds())
            .chain(&silent_seeds)
            .chain(&caller_urls)
        {
            let is_own = self
                .members
                .get(&context.get_replica())
                .is_some_and(|m| m.url == *url);
            if is_own {
                self.untried_seeds.remove(url);
            } else if self.pending_urls.insert(url.clone()) {
                let url = url.clone();
                let request = async move {
                    let state = fetch_peer_state(context, &url, has_unused_record).await;
                    Answer::Description { round, url, state }
                };
                self.requests.push(request.boxed());
            }
        }
        // Without the record reports of a quorum, admission revokes every confirmation.
        let is_awaiting_records = has_unused_record
            && self.quorum_reported_at.is_none()
            && self.started_at.elapsed() < PEER_EVIDENCE_TIMEOUT;
        if has_leader && self.is_listed() && !self.is_rejoin_entry_pending && !is_awaiting_records {
            self.is_rejoin_entry_pending = true;
            self.requests.push(request_rejoin_entry(context).boxed());
        }
    }

    /// Asks the voters that answer for their run reports, if only silent voters keep this node waiting.
    fn start_partial_round(&mut self) {
        let Some((rule, voters)) = self.plan_partial_round() else {
            return;
        };
        self.partial_rejoin
            .take_if(|partial| partial.get_rule() != rule);
        let min_term = (self.partial_rejoin)
            .get_or_insert_with(|| PartialRejoin::new(rule))
            .get_min_term();
        self.is_partial_round_pending = true;
        let round = fetch_run_reports(self.context, self.consensus, voters, min_term);
        self.requests.push(round.map(Answer::PartialRound).boxed());
    }

    /// Returns the rule and the voters of the next partial round, if one is due.
    fn plan_partial_round(&self) -> Option<(EvidenceRule, Vec<Member>)> {
        let newest = self.newest.as_ref()?;
        let voters = newest.report.voters.iter();
        let (silent_voters, voters): (Vec<_>, Vec<_>) = voters
            .filter_map(|voter| self.members.get(voter).cloned())
            .partition(|voter| self.failed_urls.contains(&voter.url));
        let position = newest.membership.log_id().map(to_position)?;
        let voter_sets = newest.membership.membership().get_joint_config();
        let rule = find_evidence_rule(position, voter_sets, &newest.report.voters)?;
        let (fence, waiver_epoch) = {
            let rejoin = self.consensus.rejoin.lock();
            (rejoin.get_fence(), rejoin.get_waiver_epoch())
        };
        let has_other_source = match fence {
            Some(_) => self.context.view.borrow().leader.is_some(),
            None => self.find_valid_confirmations().is_some(),
        };
        let is_due = !self.is_partial_round_pending
            && !silent_voters.is_empty()
            && voters.len() > rule.required_disk_count
            && !has_other_source
            && waiver_epoch == 0
            && (self.context.minority).is_log_current(self.consensus.wal.get_last_log_id())
            && self.context.required_version.get() >= ClusterVersion::V5
            && self.context.identity.get_cluster_id().is_some()
            && self.is_listed()
            // A standby loses nothing by waiting for a leader, and its rounds raise the voters' terms.
            && newest.report.voters.contains(&self.context.get_replica())
            && !self.is_discovering_peers()
            && (self.list_awaited_seeds().iter())
                .all(|url| silent_voters.iter().any(|voter| voter.url == *url))
            && self.find_emptied_majority().is_none();
        is_due.then_some((rule, voters))
    }

    fn record_partial_round(&mut self, reports: RunReports) {
        self.is_partial_round_pending = false;
        // A later membership or another seed may have become known during the round.
        let rule = self.plan_partial_round().map(|(rule, _)| rule);
        if let Some(partial) = &mut self.partial_rejoin
            && Some(partial.get_rule()) == rule
            && let Some(fence) = partial.record_round(reports)
        {
            let mut rejoin = self.consensus.rejoin.lock();
            if rejoin.get_fence().is_none() {
                tracing::info!("enough voters have reported; not waiting for missing members");
            }
            rejoin.record_partial_fence(fence);
        }
    }

    fn record_answer(&mut self, answer: Answer) {
        match answer {
            Answer::Description { round, url, state } => {
                self.pending_urls.remove(&url);
                self.untried_seeds.remove(&url);
                match state.is_ok() {
                    true => self.failed_urls.remove(&url),
                    false => self.failed_urls.insert(url.clone()),
                };
                if state.as_ref().err().is_none_or(PeerError::is_index_node) {
                    self.answered_urls.insert(url.clone());
                }
                if state.is_err() {
                    self.branches.record_failure(&url);
                }
                let is_seed = self.context.seed_urls.borrow().contains(&url);
                if is_seed && let Ok(seed) = &state {
                    self.has_seed_answered = true;
                    self.has_seed_named_cluster |= seed.node.cluster_id.is_some();
                }
                let own_cluster_id = self.context.identity.get_cluster_id();
                // Seeds without a cluster may be about to found one. A leftover member of an earlier
                // cluster at these addresses must not prevent that, and it has no leader.
                let may_be_founding =
                    own_cluster_id.is_none() && self.has_seed_answered && self.members.is_empty();
                match state {
                    Ok(peer)
                        if peer
                            .node
                            .cluster_id
                            .zip(own_cluster_id)
                            .is_some_and(|(a, b)| a != b) =>
                    {
                        self.warn_once(url, "the node belongs to another cluster");
                    }
                    Ok(peer) if may_be_founding && !is_seed && peer.node.leader.is_none() => {}
                    Ok(peer) if !self.record_branch(&url, &peer.node, &peer.details) => {}
                    Ok(peer) if self.detect_fork(&url, &peer) => {
                        self.warn_once(url, "the node has continued an outdated membership");
                    }
                    Ok(peer) => {
                        if own_cluster_id.is_some() {
                            self.learn_member_history(&peer);
                        }
                        self.record_description(round, *peer);
                    }
                    Err(error) if error.is_handshake_failure() => {
                        self.warn_once(url, error);
                    }
                    Err(_) => {}
                }
            }
            Answer::PartialRound(reports) => self.record_partial_round(reports),
            Answer::ForkReported => {}
            Answer::RejoinEntry(position) => {
                self.is_rejoin_entry_pending = false;
                if let Some(position) = position {
                    self.consensus.rejoin.lock().record_rejoin_entry(position);
                }
            }
        }
    }

    /// Returns whether `peer`, which has answered at `url`, has forked. Reports a possible fork too.
    fn detect_fork(&self, url: &str, peer: &PeerState) -> bool {
        let Some(own) = &self.own else {
            return false;
        };
        if let Some(url) = find_report_url(url, &peer.node, &peer.details, own) {
            let report = report_fork(Peer::at_url(self.context, &url), own.clone());
            self.requests
                .push(report.map(|()| Answer::ForkReported).boxed());
        }
        has_forked(&peer.node, &peer.details, own)
    }

    /// Starts an epoch on a sole voter whose operator has accepted a loss, which invalidates the tokens
    /// and the shard copies that have lost writes.
    async fn start_epoch_when_due(&mut self) -> io::Result<()> {
        let rejoin = &self.consensus.rejoin;
        if self.is_loss_accepted
            && self.is_sole_voter()
            && !self.may_have_unknown_voters()
            && rejoin.lock().get_waiver_epoch() == 0
        {
            let nodes = self.newest.iter().chain(self.own.iter().map(|own| &own.0));
            let highest_term = nodes.map(|node| node.report.term).max().unwrap_or(0);
            let epoch = admin::allocate_epoch(self.context, highest_term).await;
            let epoch = epoch.map_err(io::Error::other)?;
            tracing::warn!(epoch, "an operator has accepted the loss of log entries");
            let members = BTreeSet::new();
            rejoin.lock().record_waiver(Waiver { members, epoch });
        }
        Ok(())
    }

    fn restore_fence_when_due(&mut self) {
        let mut rejoin = self.consensus.rejoin.lock();
        if rejoin.get_fence().is_none()
            && rejoin.is_awaiting_minority()
            && let Some(fence) = self.consensus.wal.get_fence()
        {
            let wait_time = self
                .quorum_reported_at
                .get_or_insert_with(Instant::now)
                .elapsed();
            let is_due = match self.is_sole_voter() {
                // No peer confirms this record, and the node may have grown on another machine.
                true => self.untried_seeds.is_empty() && !self.is_awaiting_seeds(),
                false => !self.has_peer_named_leader || wait_time >= PEER_EVIDENCE_TIMEOUT,
            };
            if is_due && self.find_valid_confirmations().is_some() {
                tracing::info!("the flush record is current; not waiting for missing members");
                rejoin.record_previous_fence(fence);
            }
        }
    }

    /// Returns the confirmations that this node may keep, if its own record is current and confirmed.
    fn find_valid_confirmations(&self) -> Option<BTreeMap<ReplicaId, RecordId>> {
        self.consensus
            .wal
            .get_fence()
            .filter(|_| !self.lacks_source())?;
        let (replica, newest) = (self.context.get_replica(), self.newest.as_ref()?);
        let own = (self.own.as_ref()?.0.clone(), report_record(self.context));
        let reports = (self.record_reports.iter().chain([(&replica, &own)]))
            .filter(|(member, _)| newest.report.voters.contains(member))
            .map(|(&member, (node, report))| (member, filter_confirmations(report, node, newest)))
            .collect();
        let quorum_size = newest.report.voters.len() / 2 + 1;
        let confirmed = find_latest_records(&reports, quorum_size)
            .into_keys()
            .collect();
        find_valid_confirmations(&reports, replica, quorum_size)
            .filter(|_| view::is_quorum(&newest.membership, &confirmed))
    }

    async fn store_fence(&mut self, fence: Fence) -> io::Result<()> {
        // A fence makes peers trust this record's confirmations, so those that may predate a run
        // under another record are revoked first.
        if let Some(record_file) = &self.context.record_file
            && !*self.consensus.has_stored_fence.borrow()
        {
            record_file
                .retain_confirmations(&self.find_valid_confirmations().unwrap_or_default())?;
        }
        if self.get_last_log() < fence.last_log && !self.is_sole_voter() {
            let last_log = self.missing.last_log.max(fence.last_log);
            // This blocks Raft's thread, so that no entry reaches the disk before the marker.
            MissingEntries {
                last_log,
                ..self.missing
            }
            .write_marker(&self.context.config.directory)?;
        }
        self.consensus.wal.set_fence(fence);
        self.consensus.wal.flush().await?;
        self.consensus.has_stored_fence.send_replace(true);
        Ok(())
    }

    /// Returns whether the next campaign of a sole voter is in a term above the fence's.
    async fn raise_vote_to_fence(&mut self) -> bool {
        let term = self.consensus.wal.get_fence_term()
            + if self.is_sole_voter() {
                self.skipped_term_count
            } else {
                0
            };
        let replica = self.context.get_replica();
        self.consensus.raise_term(term, replica).await
    }

    fn get_last_log(&self) -> Option<LogPosition> {
        self.consensus.wal.get_last_log_id().map(to_position)
    }

    /// Returns whether the log is known to lack entries, and no other voter is known.
    fn lacks_source(&self) -> bool {
        self.is_sole_voter()
            && (self.is_loss_accepted
                || self.get_last_log() < self.missing.last_log.max(self.missing.committed))
    }

    /// Returns whether a node that has yet to answer may know of a later membership.
    fn may_have_unknown_voters(&self) -> bool {
        self.is_discovering_peers() || self.is_awaiting_seeds()
    }

    fn is_discovering_peers(&self) -> bool {
        !self.remaining_discovery_time.is_zero()
            || self.branches.has_mixed_reports()
            // A removed seed is not awaited, but it may have been added again.
            || !self.untried_seeds.is_empty()
    }

    /// [`Self::lacks_source`] covers a sole voter.
    fn find_emptied_majority(&self) -> Option<Vec<ReplicaId>> {
        find_emptied_majority(
            self.newest.as_ref()?,
            &self.member_logs,
            self.missing.committed,
        )
    }

    /// Merges the history of `peer`, and stores its report.
    fn learn_member_history(&self, peer: &PeerState) {
        let PeerState { node, details, .. } = peer;
        self.context.member_history.send_modify(|history| {
            history.merge(&MemberHistory::from_membership(&node.membership));
            history.merge_description(node, details);
        });
    }

    /// Returns whether the branch of `node`, which has answered at `url`, allows using its report.
    fn record_branch(&mut self, url: &str, node: &NodeDescription, details: &NodeDetails) -> bool {
        let branch = Branch::from_description(node, details);
        self.branches
            .record_answer(url, branch, &Branch::get_local(self.context))
    }

    /// Returns the seeds of this node and of the voters that have not answered, and may know of a
    /// later membership. A node of this cluster that has connected since the start counts as a seed.
    fn list_silent_seeds(&self) -> BTreeSet<String> {
        let Some(newest) = &self.newest else {
            return BTreeSet::new();
        };
        let caller_urls = self.context.callers.lock().list_startup_urls();
        let history = self.context.member_history.borrow();
        newest
            .report
            .voters
            .iter()
            .filter_map(|voter| self.member_seeds.get(voter))
            .flatten()
            .chain(&self.context.list_peer_seeds())
            .chain(&caller_urls)
            .filter(|&url| {
                *url != self.context.config.member.url && !self.answered_urls.contains(url)
            })
            .filter(|url| !history.is_redundant_seed(url, &newest.membership))
            .cloned()
            .collect()
    }

    /// Returns [`Self::list_silent_seeds`] without the standbys that have failed to answer, if a
    /// recovery can do without them.
    fn list_awaited_seeds(&self) -> BTreeSet<String> {
        let (mut failed_urls, pending_urls): (BTreeSet<_>, BTreeSet<_>) =
            (self.list_silent_seeds().into_iter()).partition(|url| self.failed_urls.contains(url));
        if let Some(newest) = &self.newest {
            remove_dispensable_standbys(self.context, &newest.membership, &mut failed_urls);
        }
        &failed_urls | &pending_urls
    }

    /// A cluster that has only its first entry may have seeds that do not exist yet.
    fn is_awaiting_seeds(&self) -> bool {
        let newest_log = self
            .newest
            .as_ref()
            .and_then(|newest| newest.report.last_log);
        !self.list_awaited_seeds().is_empty()
            && newest_log
                .max(self.missing.last_log)
                .is_some_and(|last| last.index > 0)
    }

    fn warn_once(&mut self, url: String, cause: impl Display) {
        if self.warned_urls.insert(url.clone()) {
            tracing::warn!(url, %cause, "cannot use a peer");
        }
    }

    fn get_round(&self) -> u64 {
        self.consensus.rejoin.lock().get_round()
    }

    fn record_description(&mut self, round: u64, state: PeerState) {
        let PeerState {
            mut node,
            details,
            record_report,
        } = state;
        let own_cluster_id = self.context.identity.get_cluster_id();
        let (seed_urls, log) = (details.seed_urls.clone(), MemberLog::new(&node, &details));
        if let Some(cluster_id) = node.cluster_id {
            self.learn_members(&mut node, details);
            if own_cluster_id.is_none() && self.is_listed() && !self.has_restored_rows() {
                self.consensus.adopt_cluster_id(self.context, cluster_id);
                self.context.admission_wakeup.notify_one();
            }
        }
        // Reports count only between the listed addresses, so that a second process with a
        // member's replica number can neither vote nor vouch for that member.
        let Member { replica, url, .. } = &node.member;
        let is_own = *url == self.context.config.member.url;
        let is_member = is_own || self.members.get(replica).is_some_and(|m| m.url == *url);
        if own_cluster_id.is_some() && is_member && self.is_listed() {
            self.has_peer_named_leader |= node
                .leader
                .is_some_and(|leader| leader != self.context.get_replica());
            self.member_seeds.insert(*replica, seed_urls);
            self.member_logs.insert(*replica, log);
            self.record_reports
                .extend(record_report.map(|report| (*replica, (node.clone(), report))));
            let mut rejoin = self.consensus.rejoin.lock();
            // A fence from reports can require an uncommitted entry that only one member has.
            let prefers_record =
                rejoin.get_fence().is_none() && self.find_valid_confirmations().is_some();
            rejoin.set_conditions(RoundConditions {
                is_suspended: prefers_record
                    || self.may_have_unknown_voters()
                    || self.lacks_source()
                    || self.find_emptied_majority().is_some(),
                min_log: self.missing.committed.max(self.find_lost_sole_commit()),
            });
            let voters: BTreeSet<_> = self
                .newest
                .iter()
                .flat_map(|newest| newest.report.voters.clone())
                .collect();
            // A learner counts toward no write's commit, and cannot send the entries that only it has.
            let is_bound = is_own || voters.contains(replica);
            let report = MemberReport {
                term: node.report.term,
                last_log: node.report.last_log.filter(|_| is_bound),
                voters,
            };
            rejoin.record_report(round, *replica, report);
            if rejoin.get_round() > round && rejoin.get_fence().is_none() {
                self.context.admission_wakeup.notify_one();
            }
        }
    }

    fn learn_members(&mut self, node: &mut NodeDescription, details: NodeDetails) {
        self.missing.committed = self.missing.committed.max(details.committed);
        let committed = details.committed_membership;
        add_leaving_voters(node, &committed);
        if node.report.last_log.is_some()
            && Some(rank_description(node)) > self.newest.as_ref().map(rank_description)
        {
            let members = committed.nodes().chain(node.membership.nodes());
            self.members
                .extend(members.map(|(&replica, m)| (replica, m.clone())));
            self.consensus
                .rejoin
                .lock()
                .record_voters(node.report.last_log, node.report.voters.clone());
            // A node with an old or empty log needs the addresses of the leader and of sources.
            view::adopt_newer_membership(self.context, &node.membership);
            self.newest = Some(node.clone());
        }
    }

    /// Rows that belong to no cluster can only found one: entries must not be applied over them.
    fn has_restored_rows(&self) -> bool {
        self.context.store.get_applied_timestamp() > tidegate_core::Timestamp::ZERO
    }

    fn is_sole_voter(&self) -> bool {
        let replica = self.context.get_replica();
        self.newest
            .as_ref()
            .is_some_and(|newest| newest.report.voters.iter().eq([&replica]))
    }

    /// Returns the last lost entry if this node may have flushed it as the only voter, which commits it.
    ///
    /// The disk can be a copy from before the cluster grew, so the newest log decides.
    fn find_lost_sole_commit(&self) -> Option<LogPosition> {
        let replica = self.context.get_replica();
        let may_be_committed = (self.newest.as_ref()).is_none_or(|newest| {
            can_commit_alone(newest.membership.membership().get_joint_config(), replica)
        });
        (self.missing.last_log).filter(|_| self.was_sole_voter && may_be_committed)
    }

    /// Returns whether this replica, at its current URL, is a member or a voter that is leaving.
    fn is_listed(&self) -> bool {
        let own = &self.context.config.member;
        self.newest.as_ref().is_some_and(|newest| {
            view::is_listed(&newest.membership, own)
                || (newest.report.voters.contains(&own.replica)
                    && self
                        .members
                        .get(&own.replica)
                        .is_some_and(|listed| listed.url == own.url))
        })
    }

    fn find_recovery_cause(&self) -> Option<RecoveryCause> {
        let rejoin = self.consensus.rejoin.lock();
        if let Some(fence) = rejoin.get_fence() {
            if self.get_last_log() >= fence.last_log {
                return None;
            }
            if self.newest.is_some() && !self.is_listed() {
                return Some(RecoveryCause::NotMember);
            }
            // Without a leader, only a member that does not answer can supply or lower the fence.
            let voters = self.newest.iter().flat_map(|newest| &newest.report.voters);
            let has_failed = |replica: &ReplicaId| {
                self.members
                    .get(replica)
                    .is_some_and(|m| self.failed_urls.contains(&m.url))
            };
            let failed = Vec::from_iter(voters.copied().filter(has_failed));
            return Some(
                match failed.is_empty() || self.context.view.borrow().leader.is_some() {
                    true => RecoveryCause::CatchingUp,
                    false => RecoveryCause::AwaitingMembers(failed),
                },
            );
        }
        if let Some(epochs) = self.branches.find_conflict() {
            return Some(RecoveryCause::BranchConflict(epochs));
        }
        Some(match rejoin.get_missing_members() {
            _ if self.newest.is_some() && !self.is_listed() => RecoveryCause::NotMember,
            Some(missing) if !missing.is_empty() => {
                RecoveryCause::AwaitingMembers(missing.into_iter().collect())
            }
            Some(_) if self.is_awaiting_seeds() => {
                RecoveryCause::AwaitingSeeds(self.list_awaited_seeds().into_iter().collect())
            }
            Some(_) if self.lacks_source() && !self.is_loss_accepted => {
                RecoveryCause::MissingEntries
            }
            Some(_) => self
                .find_emptied_majority()
                .map_or(RecoveryCause::Starting, RecoveryCause::EmptiedMajority),
            None if self.context.identity.get_cluster_id().is_some() => RecoveryCause::Starting,
            None => RecoveryCause::AwaitingFounding,
        })
    }
}

/// The record report arrives with the description, so no round completes before it is known.
async fn fetch_peer_state(
    context: &Arc<Context>,
    url: &str,
    needs_record_report: bool,
) -> Result<Box<PeerState>, PeerError> {
    let (node, details) = Peer::at_url(context, url).describe_with_details().await?;
    let record_report = match needs_record_report {
        true => fetch_record_report(context, &node.member).await,
        false => None,
    };
    Ok(Box::new(PeerState {
        node,
        details,
        record_report,
    }))
}

async fn request_rejoin_entry(context: &Arc<Context>) -> Answer {
    let replica = context.get_replica();
    let request = match context.get_record_id() {
        Some(record_id) => Request::RejoinWithRecord { replica, record_id },
        None => Request::Rejoin { replica },
    };
    let response = context.call_leader(Lane::Control, request, CONTROL_TIMEOUT);
    Answer::RejoinEntry(match response.await {
        Ok(Response::Rejoined(position)) => Some(position),
        _ => None,
    })
}
