//! The state that the log's tasks and its public handle share for the life of the node.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tidegate_core::BuildVersion;
use tidegate_store::Store;
use tokio::sync::{Notify, Semaphore, watch};

use crate::callers::Callers;
use crate::catch_up::is_behind_retained_log;
use crate::checksums::Checksums;
use crate::clock::ClusterClock;
use crate::config::{LogConfig, ReplicaId};
use crate::consensus::Consensus;
use crate::failover::FailureDetector;
use crate::faults::LogFaults;
use crate::freshness::Freshness;
use crate::gossip::Gossip;
use crate::health::HealthMonitor;
use crate::identity::Identity;
use crate::intervals::Intervals;
use crate::markers::Marker;
use crate::member_history::MemberHistory;
use crate::minority::MinorityState;
use crate::pacer::Pacer;
use crate::preconditions::{DeletionHistory, UnappliedBatches};
use crate::proposer::MAX_BATCHES_IN_FLIGHT;
use crate::queue::CommandQueue;
use crate::rejoin::{RecordId, get_epoch, get_first_term};
use crate::replication::{FragmentStore, ReplicationRouter};
use crate::required_version::RequiredVersion;
use crate::service;
use crate::standby::Absences;
use crate::status::{LogStatus, RecoveryCause, TransferProgress};
use crate::transfer::{Leases, LoggedMembership};
use crate::transport::{
    Connection, Lane, Peer, PeerError, PeerPool, PeerTls, Request, RequestError, Response, Runtimes,
};
use crate::view::{ClusterView, is_listed};
use crate::wal::RecordFile;

/// How long a replaced leader may still deliver the results of what it has committed.
const LEADER_LOSS_GRACE: Duration = Duration::from_millis(100);

pub(crate) struct Context {
    pub(crate) config: LogConfig,
    /// Replaces those of `config`. Only [`crate::seeds::apply_requested_seeds`] changes them.
    pub(crate) seed_urls: watch::Sender<Vec<String>>,
    pub(crate) requested_seed_urls: watch::Sender<Vec<String>>,
    pub(crate) store: Arc<Store>,
    pub(crate) tls: Option<PeerTls>,
    pub(crate) faults: watch::Sender<LogFaults>,
    pub(crate) identity: Identity,
    pub(crate) required_version: RequiredVersion,
    /// The build that each peer named in its latest greeting.
    pub(crate) peer_builds: Mutex<BTreeMap<ReplicaId, BuildVersion>>,
    pub(crate) clock: ClusterClock,
    pub(crate) view: watch::Sender<ClusterView>,
    pub(crate) logged_membership: LoggedMembership,
    pub(crate) member_history: watch::Sender<MemberHistory>,
    /// Held while `member_history` is written.
    pub(crate) member_history_lock: Mutex<()>,
    /// Whether [`Marker::UnknownRemovals`] is present.
    pub(crate) has_unknown_removals: AtomicBool,
    /// Whether this node has asked to become a standby, and no leader has completed that.
    pub(crate) is_joining: AtomicBool,
    pub(crate) has_quota_error: AtomicBool,
    /// Is set before [`RecoveryCause::LogForked`], which waits for the disk.
    pub(crate) is_log_forked: AtomicBool,
    pub(crate) minority: MinorityState,
    pub(crate) intervals: Intervals,
    pub(crate) gossip: Gossip,
    pub(crate) absences: Absences,
    pub(crate) freshness: Freshness,
    pub(crate) checksums: Checksums,
    pub(crate) queue: CommandQueue,
    pub(crate) deletion_history: Mutex<DeletionHistory>,
    pub(crate) unapplied_batches: UnappliedBatches,
    /// One permit for each batch that may be in flight.
    pub(crate) batch_permits: Arc<Semaphore>,
    /// Keeps the order of the batches that wait for the start of this leader's term, or for a version entry.
    pub(crate) term_start_lock: tokio::sync::Mutex<()>,
    pub(crate) peers: PeerPool,
    /// Set before any task starts.
    pub(crate) runtimes: OnceLock<Runtimes>,
    pub(crate) health: HealthMonitor,
    pub(crate) detector: FailureDetector,
    pub(crate) router: ReplicationRouter,
    pub(crate) fragments: FragmentStore,
    pub(crate) sent_bytes: AtomicU64,
    /// `None` while the log files are being opened.
    pub(crate) consensus: ArcSwapOption<Consensus>,
    /// Makes a recovering node ask its peers now.
    pub(crate) admission_wakeup: Notify,
    pub(crate) record_file: Option<Arc<RecordFile>>,
    pub(crate) pacer: Pacer,
    /// Signals that this follower has flushed entries and is about to acknowledge them.
    pub(crate) entries_flushed: Notify,
    pub(crate) leases: Leases,
    /// Held while the download is applied or removed.
    pub(crate) download_lock: Mutex<()>,
    /// Attempts to catch up from each source since the last success from it.
    pub(crate) source_attempts: Mutex<BTreeMap<ReplicaId, u32>>,
    pub(crate) transfer_progress: Mutex<Option<TransferProgress>>,
    pub(crate) callers: Mutex<Callers>,
    recovery_cause: Mutex<Option<RecoveryCause>>,
}

impl Context {
    pub(crate) fn new(
        config: LogConfig,
        store: Arc<Store>,
        required_version: RequiredVersion,
    ) -> io::Result<Self> {
        config
            .validate()
            .map_err(|e| io::Error::new(io::ErrorKind::InvalidInput, e.message))?;
        let tls = config.cluster_secret.as_ref().map(PeerTls::new).transpose();
        let faults = watch::Sender::default();
        let view = watch::Sender::default();
        required_version.raise(store.get_cluster_version())?;
        let is_log_forked = Marker::LogForked.is_present(&config.directory)?;
        let recovery_cause = match is_log_forked {
            true => RecoveryCause::LogForked,
            false => RecoveryCause::Starting,
        };
        Ok(Self {
            required_version,
            seed_urls: watch::Sender::new(config.seed_urls.clone()),
            requested_seed_urls: watch::Sender::new(config.seed_urls.clone()),
            peer_builds: Mutex::default(),
            store,
            tls: tls.map_err(io::Error::other)?,
            identity: Identity::default(),
            clock: ClusterClock::new(faults.subscribe()),
            gossip: Gossip::new(config.member.replica, view.subscribe()),
            absences: Absences::default(),
            member_history: watch::Sender::new(
                MemberHistory::read_file(&config.directory)?.unwrap_or_default(),
            ),
            member_history_lock: Mutex::default(),
            logged_membership: LoggedMembership::default(),
            has_unknown_removals: Marker::UnknownRemovals
                .is_present(&config.directory)?
                .into(),
            is_joining: AtomicBool::new(false),
            has_quota_error: AtomicBool::new(false),
            is_log_forked: is_log_forked.into(),
            minority: MinorityState::read_file(&config.directory)?,
            intervals: Intervals::default(),
            freshness: Freshness::default(),
            checksums: Checksums::default(),
            queue: CommandQueue::default(),
            deletion_history: Mutex::default(),
            unapplied_batches: UnappliedBatches::default(),
            batch_permits: Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT)),
            term_start_lock: tokio::sync::Mutex::default(),
            peers: PeerPool::default(),
            runtimes: OnceLock::new(),
            health: HealthMonitor::default(),
            detector: FailureDetector::default(),
            router: ReplicationRouter::default(),
            fragments: FragmentStore::default(),
            sent_bytes: AtomicU64::new(0),
            consensus: ArcSwapOption::empty(),
            admission_wakeup: Notify::new(),
            record_file: open_record_file(&config),
            pacer: Pacer::default(),
            entries_flushed: Notify::new(),
            leases: Leases::default(),
            download_lock: Mutex::default(),
            source_attempts: Mutex::default(),
            transfer_progress: Mutex::new(None),
            callers: Mutex::default(),
            recovery_cause: Mutex::new(Some(recovery_cause)),
            config,
            faults,
            view,
        })
    }

    pub(crate) fn get_replica(&self) -> ReplicaId {
        self.config.member.replica
    }

    pub(crate) fn get_record_id(&self) -> Option<RecordId> {
        self.record_file.as_ref().map(|file| file.get_id())
    }

    /// Returns the seeds other than this node.
    pub(crate) fn list_peer_seeds(&self) -> Vec<String> {
        let mut urls = self.seed_urls.borrow().clone();
        urls.retain(|url| *url != self.config.member.url);
        urls
    }

    pub(crate) fn merge_member_history(&self, other: &MemberHistory) {
        self.member_history
            .send_modify(|history| history.merge(other));
    }

    /// Calls `change` with the log's directory, on the blocking pool.
    pub(crate) async fn change_marker(
        &self,
        change: impl FnOnce(&Path) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let directory = self.config.directory.clone();
        crate::host::spawn_blocking(move || change(&directory)).await?
    }

    pub(crate) fn list_caller_urls(&self) -> Vec<String> {
        self.callers.lock().list_recent_urls()
    }

    pub(crate) fn get_peer(self: &Arc<Self>, replica: ReplicaId) -> Option<Peer> {
        let view = self.view.borrow();
        Some(Peer::from_member(self, view.get_member(replica)?))
    }

    /// Returns the connection of `lane` to `replica`, if it is open.
    pub(crate) fn find_connection(&self, replica: ReplicaId, lane: Lane) -> Option<Connection> {
        self.peers
            .find_connection(self.view.borrow().get_member(replica)?, lane)
    }

    pub(crate) fn get_runtimes(&self) -> &Runtimes {
        self.runtimes.get().expect("the log has started")
    }

    pub(crate) fn get_recovery_cause(&self) -> Option<RecoveryCause> {
        self.recovery_cause.lock().clone()
    }

    /// Sets the cause, unless the node has diverged, which is permanent.
    pub(crate) fn set_recovery_cause(&self, cause: Option<RecoveryCause>) {
        let mut current = self.recovery_cause.lock();
        if *current == cause || *current == Some(RecoveryCause::LogForked) {
            return;
        }
        match &cause {
            None => tracing::info!("rejoined the cluster"),
            Some(cause @ (RecoveryCause::StorageFailure(_) | RecoveryCause::LogForked)) => {
                tracing::error!(%cause, "not voting");
            }
            Some(cause) => tracing::debug!(%cause, "not voting"),
        }
        *current = cause;
        drop(current);
        self.publish_is_voter();
    }

    /// Tells the peers whether this node counts toward elections and commits.
    pub(crate) fn publish_is_voter(&self) {
        let cause = self.recovery_cause.lock();
        self.gossip
            .set_is_voter(cause.is_none() && !self.health.is_disk_stalled());
    }

    pub(crate) async fn wait_for_leader(&self) -> ReplicaId {
        let view = self.wait_for_view(|view| view.leader.is_some()).await;
        view.leader.expect("the view was awaited for its leader")
    }

    /// Waits until a request to `leader` should be given up.
    pub(crate) async fn wait_for_leader_loss(&self, leader: ReplicaId) {
        loop {
            self.wait_for_view(|view| view.leader != Some(leader)).await;
            tokio::time::sleep(LEADER_LOSS_GRACE).await;
            if self.view.borrow().leader != Some(leader) {
                return;
            }
        }
    }

    pub(crate) async fn wait_for_view(&self, is_met: impl Fn(&ClusterView) -> bool) -> ClusterView {
        let mut view = self.view.subscribe();
        let view = view.wait_for(is_met).await;
        view.expect("the context holds the sender").clone()
    }

    /// Sends `request` to the leader, which may be this node.
    pub(crate) async fn call_leader(
        self: &Arc<Self>,
        lane: Lane,
        request: Request,
        timeout: Duration,
    ) -> Result<Response, PeerError> {
        let leader = self.view.borrow().leader.ok_or(RequestError::NotLeader)?;
        let call = async {
            if leader == self.get_replica() {
                return Ok(service::handle_request(self, request).await?);
            }
            let peer = self.get_peer(leader).ok_or(RequestError::NotLeader)?;
            peer.call(lane, request, timeout).await
        };
        tokio::select! {
            biased;
            response = call => response,
            () = self.wait_for_leader_loss(leader) => Err(PeerError::NoResponse),
        }
    }

    pub(crate) fn list_members(&self) -> Vec<crate::Member> {
        let members = self.view.borrow().list_members();
        let is_starting = members.is_empty() && self.identity.get_cluster_id().is_some();
        if is_starting || self.is_log_forked.load(Ordering::Acquire) {
            return Vec::new();
        }
        // The node knows no cluster, or is a one-replica database, whose address may have changed.
        let replica = self.get_replica();
        if members.iter().all(|member| member.replica == replica) {
            return vec![self.config.member.clone()];
        }
        members
    }

    pub(crate) fn get_status(&self) -> LogStatus {
        let view = self.view.borrow().clone();
        let replica = self.get_replica();
        let consensus = self.consensus.load_full();
        let is_catching_up = consensus.as_deref().is_some_and(is_behind_retained_log);
        let recovery_cause =
            self.get_recovery_cause()
                .or(match is_listed(&view.membership, &self.config.member) {
                    false => Some(RecoveryCause::NotMember),
                    true if self.health.is_disk_stalled() => Some(RecoveryCause::DiskStalled),
                    true if is_catching_up => Some(RecoveryCause::CatchingUp),
                    true if self.is_joining.load(Ordering::Relaxed) => {
                        Some(RecoveryCause::Starting)
                    }
                    // After a power loss now, the node would still await removed seeds.
                    true if view.leader.is_some()
                        && self.has_unknown_removals.load(Ordering::Acquire) =>
                    {
                        Some(RecoveryCause::Starting)
                    }
                    true => None,
                });
        let mut status = LogStatus {
            members: self.list_members(),
            learners: view.membership.membership().non_write_voter_ids().collect(),
            leader: view.leader,
            term: 0,
            is_voter: recovery_cause.is_none() && view.is_voter(replica),
            recovery_cause,
            round_trips: self.health.list_round_trips(),
            transfer: self.transfer_progress.lock().clone(),
            unapplied_entry_count: 0,
            log_bytes: 0,
            sent_bytes: self.sent_bytes.load(Ordering::Relaxed),
            pending_write_bytes: self.queue.get_size() as u64,
        };
        if let Some(consensus) = consensus {
            status.log_bytes = consensus.wal.count_bytes_after(None);
            let metrics = consensus.raft.metrics();
            let metrics = metrics.borrow_watched();
            status.term = metrics.current_term - get_first_term(get_epoch(metrics.current_term));
            status.unapplied_entry_count = metrics
                .cluster_committed
                .next_index()
                .saturating_sub(metrics.last_applied.next_index());
        }
        status
    }
}

/// A node works without the record, but then needs a leader or all members after each restart.
fn open_record_file(config: &LogConfig) -> Option<Arc<RecordFile>> {
    let directory = config.flush_record_directory.as_ref()?;
    RecordFile::open(directory, &config.member, &config.directory)
        .inspect_err(|error| tracing::warn!(%error, ?directory, "cannot keep a flush record"))
        .ok()
        .map(Arc::new)
}
