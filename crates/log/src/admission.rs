//! Gathers what [`crate::rejoin`] needs to admit this node after a start.
//!
//! It asks the seeds and members for their reports and, at the same time, the leader for a rejoin
//! entry. A node with an empty directory also learns its cluster from these answers. If a
//! quorum answers but neither source completes, a node with a current disk keeps its previous fence.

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

use crate::config::{Member, ReplicaId};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::raft_types::to_position;
use crate::record_exchange::{fetch_record_report, report_record};
use crate::rejoin::{Fence, LogPosition, RecordId, RecordReport, find_latest_records};
use crate::status::RecoveryCause;
use crate::transport::{
    CONTROL_TIMEOUT, Lane, NodeDescription, Peer, PeerError, Request, Response,
};
use crate::{admin, view};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a node prefers evidence from its peers to its own flush record. The record cannot show
/// how far behind the node is.
const PEER_EVIDENCE_TIMEOUT: Duration = Duration::from_secs(1);

enum Answer {
    Description {
        round: u64,
        url: String,
        description: Result<Box<NodeDescription>, PeerError>,
    },
    RejoinEntry(Option<LogPosition>),
    RecordReport(ReplicaId, Option<RecordReport>),
}

struct Admission<'a> {
    context: &'a Arc<Context>,
    consensus: &'a Consensus,
    /// The description with the newest log so far, whose members are taken to be current.
    newest: Option<NodeDescription>,
    /// Every member that this node's log or `newest` has named.
    members: BTreeMap<ReplicaId, Member>,
    requests: FuturesUnordered<BoxFuture<'a, Answer>>,
    pending_urls: BTreeSet<String>,
    warned_urls: BTreeSet<String>,
    is_rejoin_entry_pending: bool,
    /// Seeds that have neither answered nor failed yet.
    untried_seeds: BTreeSet<String>,
    has_seed_answered: bool,
    has_seed_named_cluster: bool,
    quorum_reported_at: Option<Instant>,
    record_reports: BTreeMap<ReplicaId, RecordReport>,
    pending_record_reports: BTreeSet<ReplicaId>,
    /// The records that are proved to be the latest, if that gave this node its fence.
    latest_records: BTreeMap<ReplicaId, RecordId>,
}

/// Returns once this node is admitted and has caught up with its fence.
pub(crate) async fn run_admission(context: &Arc<Context>, consensus: &Consensus) {
    if context.config.seed_urls.is_empty() && consensus.wal.get_last_log_id().is_none() {
        let members = vec![context.config.member.clone()];
        if let Err(error) = admin::initialize_cluster(context, consensus, members).await {
            tracing::error!(%error, "cannot found a one-replica cluster");
        }
    }
    let mut admission = Admission {
        context,
        consensus,
        newest: None,
        members: BTreeMap::new(),
        requests: FuturesUnordered::new(),
        pending_urls: BTreeSet::new(),
        warned_urls: BTreeSet::new(),
        is_rejoin_entry_pending: false,
        has_seed_answered: false,
        has_seed_named_cluster: false,
        quorum_reported_at: None,
        record_reports: BTreeMap::new(),
        pending_record_reports: BTreeSet::new(),
        latest_records: BTreeMap::new(),
        untried_seeds: context.iter_peer_seeds().cloned().collect(),
    };
    let mut poll_timer = tokio::time::interval(POLL_INTERVAL);
    poll_timer.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    let mut view = context.view.subscribe();
    let mut stored_fence = None;
    loop {
        tokio::select! {
            _ = poll_timer.tick() => admission.send_requests().await,
            () = context.admission_wakeup.notified() => admission.send_requests().await,
            _ = view.changed() => admission.send_requests().await,
            Some(answer) = admission.requests.next() => admission.record_answer(answer),
        }
        admission.restore_fence_when_due();
        let fence = consensus.rejoin.lock().get_fence();
        if let Some(fence) = fence.filter(|&fence| Some(fence) != stored_fence) {
            stored_fence = Some(fence);
            if let Err(error) = admission.store_fence(fence).await {
                tracing::error!(%error, "cannot store the fence");
                return consensus.restart_requested.notify_one();
            }
            consensus.raft.runtime_config().elect(true);
        }
        let cause = admission.find_recovery_cause();
        context.set_recovery_cause(cause.clone());
        if cause.is_none() {
            break;
        }
    }
    if admission.is_sole_voter() {
        // A failure stops Raft, which the view's task reports.
        let _ = consensus.raft.trigger().elect(false).await;
    }
}

impl Admission<'_> {
    async fn send_requests(&mut self) {
        let context = self.context;
        let is_fenced = self.consensus.rejoin.lock().get_fence().is_some();
        let has_leader = context.view.borrow().leader.is_some();
        // With a fence, new reports help only if no leader has the log that the fence requires.
        if is_fenced && has_leader {
            return;
        }
        if let Ok(own) = self.consensus.describe(context).await {
            self.record_description(self.get_round(), own);
        }
        let round = self.get_round();
        let member_urls = self.members.values().map(|member| &member.url);
        // The seeds may all have been replaced or emptied, but the leader still connects to this
        // node. A node with no cluster asks such a caller only if no seed names a cluster.
        let are_seeds_gone = self.untried_seeds.is_empty() && !self.has_seed_named_cluster;
        let caller_urls = match are_seeds_gone || context.identity.get_cluster_id().is_some() {
            true => context.list_caller_urls(),
            false => Vec::new(),
        };
        for url in member_urls
            .chain(context.iter_peer_seeds())
            .chain(&caller_urls)
        {
            let is_own = self
                .members
                .get(&context.get_replica())
                .is_some_and(|m| m.url == *url);
            if !is_own && self.pending_urls.insert(url.clone()) {
                let url = url.clone();
                let request = async move {
                    let description = Peer::at_url(context, &url).describe().await.map(Box::new);
                    Answer::Description {
                        round,
                        url,
                        description,
                    }
                };
                self.requests.push(request.boxed());
            }
        }
        if has_leader && self.is_listed() && !self.is_rejoin_entry_pending {
            self.is_rejoin_entry_pending = true;
            self.requests.push(request_rejoin_entry(context).boxed());
        }
        if !is_fenced && self.quorum_reported_at.is_some() {
            self.request_record_reports();
        }
    }

    fn request_record_reports(&mut self) {
        let context = self.context;
        for (&replica, member) in &self.members {
            if replica != context.get_replica() && self.pending_record_reports.insert(replica) {
                let member = member.clone();
                let request = async move {
                    Answer::RecordReport(replica, fetch_record_report(context, &member).await)
                };
                self.requests.push(request.boxed());
            }
        }
    }

    fn record_answer(&mut self, answer: Answer) {
        match answer {
            Answer::Description {
                round,
                url,
                description,
            } => {
                self.pending_urls.remove(&url);
                self.untried_seeds.remove(&url);
                let is_seed = self.context.config.seed_urls.contains(&url);
                if is_seed && let Ok(seed) = &description {
                    self.has_seed_answered = true;
                    self.has_seed_named_cluster |= seed.cluster_id.is_some();
                }
                let own_cluster_id = self.context.identity.get_cluster_id();
                // Seeds without a cluster may be about to found one. A leftover member of an earlier
                // cluster at these addresses must not prevent that, and it has no leader.
                let may_be_founding =
                    own_cluster_id.is_none() && self.has_seed_answered && self.members.is_empty();
                match description {
                    Ok(node)
                        if node
                            .cluster_id
                            .zip(own_cluster_id)
                            .is_some_and(|(a, b)| a != b) =>
                    {
                        self.warn_once(url, "the node belongs to another cluster");
                    }
                    Ok(node) if may_be_founding && !is_seed && node.leader.is_none() => {}
                    Ok(node) => self.record_description(round, *node),
                    Err(error) if error.is_handshake_failure() => {
                        self.warn_once(url, error);
                    }
                    Err(_) => {}
                }
            }
            Answer::RecordReport(replica, report) => {
                self.pending_record_reports.remove(&replica);
                self.record_reports
                    .extend(report.map(|report| (replica, report)));
            }
            Answer::RejoinEntry(position) => {
                self.is_rejoin_entry_pending = false;
                if let Some(position) = position {
                    self.consensus.rejoin.lock().record_rejoin_entry(position);
                }
            }
        }
    }

    fn restore_fence_when_due(&mut self) {
        let mut rejoin = self.consensus.rejoin.lock();
        if rejoin.get_fence().is_none()
            && rejoin.is_awaiting_minority()
            && let Some(fence) = self.consensus.wal.get_fence()
            && (self.quorum_reported_at.get_or_insert_with(Instant::now)).elapsed()
                >= PEER_EVIDENCE_TIMEOUT
            && let Some(latest_records) = self.find_confirming_quorum()
        {
            tracing::info!("the flush record is current; not waiting for missing members");
            rejoin.record_previous_fence(fence);
            self.latest_records = latest_records;
        }
    }

    /// Returns the voters' confirmed records, if this node's is among them.
    fn find_confirming_quorum(&self) -> Option<BTreeMap<ReplicaId, RecordId>> {
        let (replica, voters) = (
            self.context.get_replica(),
            &self.newest.as_ref()?.report.voters,
        );
        let mut reports = self.record_reports.clone();
        reports.insert(replica, report_record(self.context));
        reports.retain(|member, _| voters.contains(member));
        Some(find_latest_records(&reports, voters.len() / 2 + 1))
            .filter(|records| records.contains_key(&replica))
    }

    /// A fence makes peers trust this record's confirmations, so those that may predate a run
    /// under another record are revoked first.
    async fn store_fence(&mut self, fence: Fence) -> io::Result<()> {
        if let Some(record_file) = &self.context.record_file {
            record_file.retain_confirmations(&self.latest_records)?;
        }
        self.consensus.wal.set_fence(fence);
        self.consensus.wal.flush().await
    }

    fn warn_once(&mut self, url: String, cause: impl Display) {
        if self.warned_urls.insert(url.clone()) {
            tracing::warn!(url, %cause, "cannot use a peer");
        }
    }

    fn get_round(&self) -> u64 {
        self.consensus.rejoin.lock().get_round()
    }

    fn record_description(&mut self, round: u64, description: NodeDescription) {
        let own_cluster_id = self.context.identity.get_cluster_id();
        if let Some(cluster_id) = description.cluster_id {
            self.learn_members(&description);
            if own_cluster_id.is_none() && self.is_listed() && !self.has_restored_rows() {
                self.consensus.adopt_cluster_id(self.context, cluster_id);
                self.context.admission_wakeup.notify_one();
            }
        }
        // Reports count only between the listed addresses, so that a second process with a
        // member's replica number can neither vote nor vouch for that member.
        let Member { replica, url, .. } = &description.member;
        let is_own = *url == self.context.config.member.url;
        let is_member = is_own || self.members.get(replica).is_some_and(|m| m.url == *url);
        // A directory from before the cluster grew names no other voter, but the seeds may.
        let may_have_grown = self.is_sole_voter() && !self.untried_seeds.is_empty();
        if own_cluster_id.is_some() && is_member && self.is_listed() && !may_have_grown {
            let mut rejoin = self.consensus.rejoin.lock();
            rejoin.record_report(round, *replica, description.report);
            if rejoin.get_round() > round && rejoin.get_fence().is_none() {
                self.context.admission_wakeup.notify_one();
            }
        }
    }

    fn learn_members(&mut self, description: &NodeDescription) {
        let newest_log = self.newest.as_ref().and_then(|n| n.report.last_log);
        if description.report.last_log > newest_log {
            let membership = &description.membership;
            (self.members).extend(membership.nodes().map(|(&replica, m)| (replica, m.clone())));
            self.newest = Some(description.clone());
            // A node with an old or empty log needs the addresses of the leader and of sources.
            view::adopt_newer_membership(self.context, membership);
        }
    }

    /// Rows that belong to no cluster can only found one: entries must not be applied over them.
    fn has_restored_rows(&self) -> bool {
        self.context.store.get_applied_timestamp() > tidegate_core::Timestamp::ZERO
    }

    fn is_sole_voter(&self) -> bool {
        let replica = self.context.get_replica();
        (self.newest.as_ref()).is_some_and(|newest| newest.report.voters.iter().eq([&replica]))
    }

    /// Returns whether the newest membership has this replica at its current URL.
    fn is_listed(&self) -> bool {
        let own = &self.context.config.member;
        let listed = (self.newest.as_ref()).and_then(|n| n.membership.get_node(&own.replica));
        self.is_sole_voter() || listed.is_some_and(|listed| listed.url == own.url)
    }

    fn find_recovery_cause(&self) -> Option<RecoveryCause> {
        let rejoin = self.consensus.rejoin.lock();
        if let Some(fence) = rejoin.get_fence() {
            let last_log = self.consensus.wal.get_last_log_id().map(to_position);
            return (last_log < fence.last_log).then_some(RecoveryCause::CatchingUp);
        }
        Some(match rejoin.get_missing_members() {
            _ if self.newest.is_some() && !self.is_listed() => RecoveryCause::NotMember,
            Some(missing) => RecoveryCause::AwaitingMembers(missing.into_iter().collect()),
            None if self.context.identity.get_cluster_id().is_some() => RecoveryCause::Starting,
            None => RecoveryCause::AwaitingFounding,
        })
    }
}

async fn request_rejoin_entry(context: &Arc<Context>) -> Answer {
    let replica = context.get_replica();
    let request = match context.get_record_id() {
        Some(record_id) if context.required_version.get() >= ClusterVersion::V2 => {
            Request::RejoinWithRecord { replica, record_id }
        }
        _ => Request::Rejoin { replica },
    };
    let response = context.call_leader(Lane::Control, request, CONTROL_TIMEOUT);
    Answer::RejoinEntry(match response.await {
        Ok(Response::Rejoined(position)) => Some(position),
        _ => None,
    })
}
