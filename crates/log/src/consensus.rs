//! One running instance of Raft, behind the rejoin rule.
//!
//! Every vote and every append passes through this module, including this node's votes for
//! itself, so Raft sees a recovering replica as one that is down.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fs, io};

use openraft::SnapshotPolicy;
use openraft::async_runtime::WatchReceiver;
use openraft::errors::RaftError;
use openraft::raft::AppendError;
use parking_lot::Mutex;
use tidegate_core::Timestamp;
use tokio::sync::{Notify, RwLock, watch};

use crate::branch::list_log_epochs;
use crate::catch_up::CatchUpTarget;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::election::GrantedVote;
use crate::faults::check_disk_space;
use crate::history::check_log_not_forked;
use crate::markers::{Marker, UNKNOWN_LOST_POSITION, read_lost_position};
use crate::raft_network::NetworkFactory;
use crate::raft_types::{
    AppendRequest, LogId, Raft, StoredMembership, Types, Vote, VoteRequest, VoteResponse, get_term,
    to_position,
};
use crate::rejoin::{MemberReport, Refusal, Rejoin, RunId};
use crate::state_machine::{Applier, StateMachine, get_checkpoint_state};
use crate::transport::{NodeDescription, NodeDetails, RequestError, Response};
use crate::wal::{PeerLog, Wal, WalGuard, WalOptions};

pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// A follower campaigns after the leader's lease, plus a random time from this part of the lease to
/// all of it: usually 1.2 to 2 s after the last message. [`crate::failover`] usually acts earlier.
const MIN_ELECTION_TIMEOUT_DIVISOR: u32 = 5;
const MAX_UNAPPLIED_BYTES: u64 = 32 << 20;
const WRITE_TEST_BYTES: usize = 1 << 20;
const SEGMENTS_PER_RETENTION: u64 = 8;
const SEGMENT_BYTES: std::ops::RangeInclusive<u64> = 64 << 10..=64 << 20;

/// The log files, opened and consistent with the row store.
pub(crate) struct OpenLog {
    pub(crate) wal: Wal,
    pub(crate) guard: WalGuard,
}

impl OpenLog {
    /// Blocks on the disk.
    pub(crate) fn open(
        context: &Context,
        applier: &Applier,
        is_verifying_all: bool,
        peer_log: Option<PeerLog>,
    ) -> io::Result<Self> {
        applier.resume_difference()?;
        let segment_bytes = context.config.retention_bytes / SEGMENTS_PER_RETENTION;
        let open_wal = || {
            Wal::open(WalOptions {
                directory: context.config.directory.clone(),
                segment_bytes: segment_bytes.clamp(*SEGMENT_BYTES.start(), *SEGMENT_BYTES.end()),
                checkpoint: get_checkpoint_state(&context.store)?.last_applied,
                is_verifying_all,
                can_discard_entries: !context.list_peer_seeds().is_empty(),
                is_sole_copy: crate::is_sole_copy(&context.config.directory)?,
                peer_log,
                cluster_version: context.required_version.get(),
                record_file: context.record_file.clone(),
                faults: context.faults.subscribe(),
            })
        };
        let (mut wal, mut guard) = open_wal()?;
        // The store may have applied committed entries that the failed disk never took.
        if !wal.contains(applier.get_last_applied()) {
            drop(guard);
            applier.write_checkpoint()?;
            (wal, guard) = open_wal()?;
        }
        match (wal.get_cluster_id(), context.identity.get_cluster_id()) {
            (Some(cluster_id), _) if !context.identity.adopt_cluster_id(cluster_id) => {
                let message = "the log and the row checkpoint belong to different clusters";
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            (None, Some(cluster_id)) => wal.set_cluster_id(cluster_id),
            _ => {}
        }
        // The vote must be as new as an earlier fence, and as the log, which may be only a
        // checkpoint.
        let last_term = wal.get_last_log_id().as_ref().map_or(0, get_term);
        let least_term = last_term.max(wal.get_fence_term());
        if least_term > wal.get_vote_term() {
            wal.set_vote(Vote::new(least_term, context.get_replica()));
        }
        context.logged_membership.set_log(&wal);
        Ok(Self { wal, guard })
    }

    /// Opens the log again in a running node.
    pub(crate) async fn reopen(
        context: &Arc<Context>,
        applier: &Arc<Applier>,
        is_verifying_all: bool,
        peer_log: Option<PeerLog>,
    ) -> io::Result<Self> {
        let (context, applier) = (context.clone(), applier.clone());
        let reopen = move || {
            check_is_writable(&context)?;
            Self::open(&context, &applier, is_verifying_all, peer_log)
        };
        crate::host::spawn_blocking(reopen).await?
    }
}

/// Fails cheaply while the disk is still full, before the whole log is read again.
fn check_is_writable(context: &Context) -> io::Result<()> {
    let path = context.config.directory.join("write-test");
    check_disk_space(&context.faults.borrow(), &path)?;
    tidegate_store::file::create_directory(&context.config.directory)?;
    let written = fs::write(&path, vec![0; WRITE_TEST_BYTES]);
    written.and(fs::remove_file(path))
}

pub(crate) struct Consensus {
    pub(crate) raft: Raft,
    pub(crate) wal: Wal,
    pub(crate) applier: Arc<Applier>,
    pub(crate) rejoin: Arc<Mutex<Rejoin>>,
    pub(crate) has_stored_fence: watch::Sender<bool>,
    pub(crate) run_id: RunId,
    pub(crate) granted_vote: GrantedVote,
    pub(crate) catch_up_target: watch::Sender<Option<CatchUpTarget>>,
    pub(crate) restart_requested: Notify,
    /// Shared by the appends in Raft. While it is held exclusively, a follower commits nothing.
    pub(crate) append_lock: RwLock<()>,
    /// Held from the last checks of a change of voters until its final entry.
    pub(crate) membership_change_lock: tokio::sync::Mutex<()>,
    pub(crate) lease: Duration,
}

impl Consensus {
    /// Applies the entries that are known to be committed, and starts Raft. Without the `rejoin` of
    /// an earlier instance, the node is recovering.
    pub(crate) async fn start(
        context: &Arc<Context>,
        applier: Arc<Applier>,
        wal: Wal,
        lease: Duration,
        rejoin: Option<Rejoin>,
    ) -> io::Result<Self> {
        let config = openraft::Config {
            heartbeat_interval: HEARTBEAT_INTERVAL.as_millis() as u64,
            election_timeout_min: (lease / MIN_ELECTION_TIMEOUT_DIVISOR).as_millis() as u64,
            election_timeout_max: lease.as_millis() as u64,
            enable_pre_vote: Some(true),
            // Admission enables elections.
            enable_elect: false,
            enable_leader_restore: Some(false),
            // The rejoin rule makes it safe for a follower to come back with a shorter log.
            allow_log_reversion: Some(true),
            // The retention task decides when to checkpoint and to purge.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            broadcast_submitted_on_append: Some(true),
            // A full channel stops Raft from voting and from answering heartbeats, which at the
            // default of 1,024 commits takes a stall of one second. `wait_for_apply` bounds memory.
            state_machine_channel_size: Some(1 << 20),
            ..Default::default()
        };
        let has_stored_fence = watch::Sender::new(rejoin.is_some());
        let rejoin = rejoin.unwrap_or_else(|| Rejoin::new(context.get_replica()));
        let rejoin = Arc::new(Mutex::new(rejoin));
        wal.enable_prefetch(&context.store);
        let raft = Raft::new(
            context.get_replica(),
            Arc::new(config.validate().map_err(io::Error::other)?),
            NetworkFactory::new(context.clone(), rejoin.clone()),
            wal.clone(),
            StateMachine::new(applier.clone()),
        );
        let raft = raft.await.map_err(io::Error::other)?;
        let membership = raft
            .with_raft_state(|state| StoredMembership::clone(state.membership_state.effective()));
        wal.set_membership(membership.await.map_err(io::Error::other)?);
        Ok(Self {
            raft,
            wal,
            applier,
            rejoin,
            has_stored_fence,
            run_id: rand::random(),
            granted_vote: GrantedVote::default(),
            catch_up_target: watch::Sender::new(None),
            restart_requested: Notify::new(),
            append_lock: RwLock::new(()),
            membership_change_lock: tokio::sync::Mutex::new(()),
            lease,
        })
    }

    /// Returns the last entry that this node has and knows to be committed.
    pub(crate) fn get_committed(&self) -> Option<LogId> {
        self.raft.metrics().borrow_watched().local_committed
    }

    /// Joins `cluster_id` unless the node has a cluster. Returns whether it now belongs to it.
    pub(crate) fn adopt_cluster_id(&self, context: &Context, cluster_id: u64) -> bool {
        let is_member = context.identity.adopt_cluster_id(cluster_id);
        if is_member {
            self.wal.set_cluster_id(cluster_id);
        }
        is_member
    }

    /// A diverged node describes an empty log, because its own must bound no fence.
    pub(crate) async fn describe(
        &self,
        context: &Context,
    ) -> Result<(NodeDescription, NodeDetails), RequestError> {
        let committed = self.get_committed().map(to_position);
        let fence_term = self.wal.get_fence_term();
        let state = self.raft.with_raft_state(move |state| {
            let membership = state.membership_state.effective();
            let report = MemberReport {
                term: state.vote_ref().leader_id.term.max(fence_term),
                last_log: state.log_ids.last().copied().map(to_position),
                voters: membership.voter_ids().collect(),
            };
            let committed_membership = StoredMembership::clone(state.membership_state.committed());
            (
                report,
                StoredMembership::clone(membership),
                committed_membership,
            )
        });
        let state = state.await.map_err(|_| RequestError::Recovering)?;
        let (committed, (report, membership, committed_membership)) = check_log_not_forked(context)
            .map(|()| (committed, state))
            .unwrap_or_default();
        let description = NodeDescription {
            member: context.config.member.clone(),
            cluster_id: context.identity.get_cluster_id(),
            report,
            membership,
            leader: context.view.borrow().leader,
            has_data: context.store.get_applied_timestamp() > Timestamp::ZERO,
        };
        let directory = &context.config.directory;
        // Admission removes the markers, so an admitted node answers without disk access.
        let has_missing_entries = context.get_recovery_cause().is_some()
            && Marker::MissingEntries.is_present(directory).unwrap_or(true);
        let lost_position = match has_missing_entries {
            true => read_lost_position(directory, description.report.last_log)
                .unwrap_or(Some(UNKNOWN_LOST_POSITION)),
            false => None,
        };
        let details = NodeDetails {
            committed,
            committed_membership,
            seed_urls: context.seed_urls.borrow().clone(),
            has_unknown_removals: context.has_unknown_removals.load(Ordering::Acquire),
            member_history: context.member_history.borrow().clone(),
            log_epochs: list_log_epochs(context),
            is_log_forked: check_log_not_forked(context).is_err(),
            has_missing_entries,
            empty_start_id: context.checksums.get_empty_start_id(),
            lost_position,
        };
        Ok((description, details))
    }

    pub(crate) async fn handle_append(
        &self,
        context: &Arc<Context>,
        mut request: AppendRequest,
    ) -> Result<Response, RequestError> {
        let entry_ids = request.entries.iter().map(|entry| entry.log_id);
        let log_ids = request.prev_log_id.into_iter().chain(entry_ids);
        self.check_history(context, request.vote, log_ids).await?;
        if crate::space::lacks_space(context, &request) {
            return Err(RequestError::Recovering);
        }
        // Even a request that Raft rejects makes it apply the commit position that it has last heard.
        let term = request.vote.leader_id.term;
        if let Some(vote) = self.wal.get_vote().filter(|own| own.leader_id.term > term) {
            return Ok(Response::HigherVote(vote));
        }
        request.leader_commit = find_proven_commit(&request);
        let has_entries = !request.entries.is_empty();
        let decision = self.rejoin.lock().check_append(term);
        // A wait for the lock could reorder pipelined appends.
        let lock_append = |()| self.append_lock.try_read().map_err(|_| Refusal::Recovering);
        let result = match decision.and_then(lock_append) {
            Ok(_append_guard) => self.raft.append_entries(request).await,
            Err(Refusal::Fenced { term }) => {
                return Ok(Response::HigherVote(Vote::new(term, context.get_replica())));
            }
            // The node acknowledges nothing, but learns the leader, which it asks to rejoin.
            Err(Refusal::Recovering) => {
                let heartbeat = make_heartbeat(request.vote, None);
                match self.raft.append_entries(heartbeat).await {
                    result @ Ok(Err(AppendError::HigherVote(_))) => result,
                    _ => return Err(RequestError::Recovering),
                }
            }
        };
        let result = result.map_err(refuse_when_stopped)?;
        if has_entries {
            self.wait_for_apply().await;
            context.entries_flushed.notify_waiters();
        }
        Ok(Response::from_append_result(result))
    }

    /// Holds an acknowledgement, and so the sender, while much committed log waits to be applied.
    /// Raft loads those entries ahead, limited by their number but not by their size.
    async fn wait_for_apply(&self) {
        let mut metrics = self.raft.data_metrics();
        loop {
            let (applied, committed) = {
                let metrics = metrics.borrow_watched();
                (metrics.last_applied, metrics.local_committed)
            };
            let unapplied_bytes = self
                .wal
                .count_bytes_after(applied)
                .saturating_sub(self.wal.count_bytes_after(committed));
            if unapplied_bytes <= MAX_UNAPPLIED_BYTES || metrics.changed().await.is_err() {
                return;
            }
        }
    }

    pub(crate) async fn handle_vote(
        &self,
        context: &Context,
        mut request: VoteRequest,
        is_pre_vote: bool,
    ) -> Result<VoteResponse, RequestError> {
        if let Some(rejection) = check_vote(context, &self.rejoin, &request)? {
            return Ok(rejection);
        }
        if is_pre_vote && let Some(vote) = self.granted_vote.find_pending_vote(context) {
            return Ok(VoteResponse::new(vote, None, false));
        }
        let detector = &context.detector;
        if is_pre_vote
            && let Some(grant) = detector.grant_pre_vote(&request, self.wal.get_last_log_id())
        {
            return Ok(grant);
        }
        // Raft ignores the lease of a leader that has authorized the election.
        request.leadership_transfer_from = request
            .leadership_transfer_from
            .or(detector.get_suspected_vote());
        if is_pre_vote {
            return (self.raft.pre_vote(request).await).map_err(refuse_when_stopped);
        }
        let response = self.raft.vote(request).await.map_err(refuse_when_stopped)?;
        if response.vote_granted {
            self.granted_vote.record_grant(response.vote);
        }
        Ok(response)
    }

    /// Votes for `candidate` in `term`, unless the vote has reached that term. Returns whether it
    /// now has. Raft refuses during a leader's lease.
    pub(crate) async fn raise_term(&self, term: u64, candidate: ReplicaId) -> bool {
        if self.wal.get_vote_term() < term {
            let vote = Vote::new(term, candidate);
            let request = VoteRequest::new(vote, self.wal.get_last_log_id());
            // The stored vote shows the result.
            let _ = self.raft.vote(request).await;
        }
        self.wal.get_vote_term() >= term
    }
}

/// Applies the rejoin rule to a vote of this node, for itself or for another candidate. Returns
/// the rejection to give the candidate, if any, which makes it advance past the fence's term.
pub(crate) fn check_vote(
    context: &Context,
    rejoin: &Mutex<Rejoin>,
    request: &VoteRequest,
) -> Result<Option<VoteResponse>, RequestError> {
    check_log_not_forked(context)?;
    if !context.minority.is_log_current(request.last_log_id) {
        return Err(RequestError::Recovering);
    }
    let last_log = request.last_log_id.map(to_position);
    match rejoin
        .lock()
        .check_vote(request.vote.leader_id.term, last_log)
    {
        Ok(()) => Ok(None),
        Err(Refusal::Recovering) => Err(RequestError::Recovering),
        Err(Refusal::Fenced { term }) => {
            let vote = Vote::new(term, context.get_replica());
            Ok(Some(VoteResponse::new(vote, None, false)))
        }
    }
}

/// Returns `request.leader_commit` if the sender's log is known to contain that entry.
///
/// A new leader repeats the position that it has heard from its predecessor, which a forced recovery
/// may have lost. Raft would then count the new entries up to that index as applied, and skip them.
fn find_proven_commit(request: &AppendRequest) -> Option<LogId> {
    request.leader_commit.filter(|commit| {
        get_term(commit) == request.vote.leader_id.term
            || request.prev_log_id == Some(*commit)
            || request.entries.iter().any(|entry| entry.log_id == *commit)
    })
}

/// Returns a request with no entries, which asks whether the follower has `committed`.
pub(crate) fn make_heartbeat(vote: Vote, committed: Option<LogId>) -> AppendRequest {
    AppendRequest {
        vote,
        prev_log_id: committed,
        entries: Vec::new(),
        leader_commit: committed,
    }
}

fn refuse_when_stopped(_error: RaftError<Types>) -> RequestError {
    RequestError::Recovering
}
