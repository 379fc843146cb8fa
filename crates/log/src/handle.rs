//! The public handle of a node's log.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidegate_core::command::{CommandOutcome, Operation};
use tidegate_core::{
    BuildVersion, ClusterIdentity, ClusterTerm, ClusterVersion, Command, Error, Result, Timestamp,
};
use tidegate_store::{RequestState, StoreWriter};
use tokio::sync::oneshot::error::RecvError;
use tokio_util::sync::CancellationToken;

use crate::batch::{BatchPart, CommandBatch, join_parts};
use crate::checksums::create_serving_error;
use crate::config::{LogConfig, Member, ReplicaId};
use crate::context::Context;
use crate::faults::LogFaults;
use crate::history::check_log_not_forked;
use crate::identity::EpochStart;
use crate::intervals::LogInterval;
use crate::preconditions::Preconditions;
use crate::queue::{MAX_COMMAND_BYTES, Waiter};
use crate::required_version::RequiredVersion;
use crate::runtime::LogThread;
use crate::status::{LogStatus, NodeReport, PeerReport, RecoveryCause};
use crate::transport::MembershipChange;
use crate::{admin, host, membership, proposer, retention, transport, version};

/// One node's part of the replicated log.
///
/// The log runs on its own thread, so the handle works from any runtime. Clones share the log,
/// which stops when [`Self::shutdown`] is called or the last clone is dropped.
#[derive(Clone)]
pub struct ReplicatedLog {
    pub(crate) context: Arc<Context>,
    pub(crate) thread: Arc<LogThread>,
}

impl ReplicatedLog {
    /// Opens the log and starts it. Stored entries are applied to `store_writer` in the
    /// background.
    pub fn start(config: LogConfig, store_writer: StoreWriter) -> std::io::Result<Self> {
        Self::start_with_version(config, store_writer, RequiredVersion::default())
    }

    /// Does the same as [`Self::start`] with the `required_version` of a data directory.
    pub fn start_with_version(
        config: LogConfig,
        store_writer: StoreWriter,
        required_version: RequiredVersion,
    ) -> std::io::Result<Self> {
        let store = store_writer.get_store().clone();
        let context = Arc::new(Context::new(config, store, required_version)?);
        let thread = Arc::new(LogThread::start(context.clone(), store_writer)?);
        Ok(Self { context, thread })
    }

    /// Takes over a connection whose first byte, still unread, is [`crate::PEER_PREAMBLE`].
    ///
    /// The token is cancelled when the handshake ends. Cancelling it earlier closes the connection.
    pub fn accept_peer_connection(&self, stream: std::net::TcpStream) -> CancellationToken {
        let token = CancellationToken::new();
        let handshake = token.clone().drop_guard();
        let context = self.context.clone();
        let address = stream.peer_addr().ok();
        self.context.get_runtimes().network.spawn(async move {
            match host::adopt_stream(stream) {
                Ok(socket) => transport::serve(context, socket, address, handshake).await,
                Err(error) => tracing::debug!(%error, ?address, "refused a peer connection"),
            }
        });
        token
    }

    /// Does the same as [`Self::accept_peer_connection`] for a [`host::Simulator`]'s connection.
    pub fn accept_simulated_connection(&self, socket: Box<dyn host::Socket>) {
        let context = self.context.clone();
        self.thread.spawn(transport::serve(
            context,
            socket,
            None,
            CancellationToken::new().drop_guard(),
        ));
    }

    /// Queues `command`, an encoded [`tidegate_core::Command`], and returns its future result.
    ///
    /// `Ok` means that a quorum has flushed the command. The future completes by `deadline`:
    /// `UNAVAILABLE` and `OVERLOADED` mean that the command was not applied and never will be,
    /// and `OUTCOME_UNKNOWN` that it may be. Dropping the future does not withdraw the command.
    pub fn submit(
        &self,
        command: Bytes,
        deadline: Instant,
    ) -> impl Future<Output = Result<CommandOutcome>> + Send + use<> {
        self.submit_checked_write(command, None, deadline)
    }

    /// Like [`Self::submit`], and the leader refuses the command unless `preconditions` hold.
    /// `OVERLOADED` can mean that they depend on a command that it has yet to apply.
    pub fn submit_checked_write(
        &self,
        command: Bytes,
        preconditions: Option<&Preconditions>,
        deadline: Instant,
    ) -> impl Future<Output = Result<CommandOutcome>> + Send + use<> {
        let receiver = self
            .check_commands(command.len(), [&command[..]])
            .and_then(|()| {
                let mut part = BatchPart::Command(command);
                if let Some(preconditions) = preconditions {
                    let trailer = BatchPart::Command(preconditions.encode_trailer().into());
                    part = BatchPart::Batch(join_parts([part, trailer].iter()));
                }
                (self.context.queue).push(part, deadline, Waiter::Local)
            });
        async move { receiver?.await.map_err(make_stopped_error)? }
    }

    /// Like [`Self::submit`] for several commands, with one queue operation and one completion.
    /// It returns their results in order; the outer error applies to all of them. Each command must
    /// come from [`tidegate_core::Command::encode`].
    pub fn submit_batch(
        &self,
        batch: CommandBatch,
        deadline: Instant,
    ) -> impl Future<Output = Result<Vec<Result<CommandOutcome>>>> + Send + use<> {
        let receiver = (batch.get_command_count() > 0).then(|| {
            // This build encodes no command that its own version lacks.
            let is_upgrading = self.context.required_version.get() < ClusterVersion::CURRENT;
            let commands = batch
                .iter()
                .take_while(|_| is_upgrading || cfg!(debug_assertions));
            self.check_commands(batch.get_size(), commands)?;
            self.context
                .queue
                .push(BatchPart::Batch(batch), deadline, Waiter::LocalBatch)
        });
        async move {
            match receiver {
                Some(receiver) => receiver?.await.map_err(make_stopped_error)?,
                None => Ok(Vec::new()),
            }
        }
    }

    /// Returns the rate at which this replica has applied commands, over about 50 ms.
    pub fn get_commands_per_second(&self) -> f64 {
        self.context.pacer.get_commands_per_second()
    }

    fn check_commands<'a>(
        &self,
        size_bytes: usize,
        commands: impl IntoIterator<Item = &'a [u8]>,
    ) -> Result<()> {
        if size_bytes > MAX_COMMAND_BYTES {
            return Err(Error::invalid_argument(format!(
                "the write encodes to {size_bytes} bytes; the limit is {MAX_COMMAND_BYTES}"
            )));
        }
        commands
            .into_iter()
            .try_for_each(|command| version::check_command_version(&self.context, command))
    }

    /// Like [`Self::submit`], but returns only the commit timestamp, and refuses every command except
    /// a metadata update while [`Self::check_index_backlog`] fails.
    pub fn propose(
        &self,
        command: Bytes,
        deadline: Instant,
    ) -> impl Future<Output = Result<Timestamp>> + Send + use<> {
        let outcome = match self.check_index_backlog() {
            Err(error) if !is_metadata(&command) => Err(error),
            _ => Ok(self.submit(command, deadline)),
        };
        async move { Ok(outcome?.await?.timestamp) }
    }

    /// Returns whether this node stores the first result of `request_id`.
    pub fn has_result(&self, request_id: [u8; 16]) -> bool {
        let state = self.context.store.get_request_state(request_id);
        matches!(state, RequestState::Decided(_))
    }

    /// Returns `OVERLOADED` while the indexes of half of the ready replicas, or of most replicas, are behind.
    pub fn check_index_backlog(&self) -> Result<()> {
        if self.context.gossip.is_indexing_overloaded() {
            return Err(Error::overloaded(
                "the indexes of too many replicas are behind the log",
                100,
            ));
        }
        Ok(())
    }

    /// Returns a timestamp at or above that of every write acknowledged before this call, or
    /// `NOT_READY` if no leader confirms one by `deadline`. Concurrent calls share one request.
    pub async fn confirm_commit_timestamp(&self, deadline: Instant) -> Result<Timestamp> {
        let timestamp = self.context.freshness.confirm(deadline).await?;
        self.check_serving()?;
        Ok(timestamp)
    }

    /// Returns the lowest watermark that is proven to be at most `max_staleness` old, or `None`
    /// if this node has no confirmation that recent. A divergent node has none, so it serves no read.
    ///
    /// The log renews the proof twice a second. [`Self::confirm_commit_timestamp`] renews it too.
    pub fn get_freshness_floor(&self, max_staleness: Duration) -> Option<Timestamp> {
        let floor = self.context.freshness.get_floor(max_staleness);
        floor.filter(|_| !self.is_log_forked())
    }

    /// Returns the newest confirmed commit timestamp and its age. It is at or above that of every
    /// write acknowledged longer ago.
    pub fn get_newest_confirmation(&self) -> Option<(Timestamp, Duration)> {
        self.context.freshness.get_newest()
    }

    /// Returns the version whose commands, messages and formats this node may use. A command that
    /// is proposed after this call is applied at that version or a later one.
    ///
    /// It can be too low until the node has heard from its cluster; see
    /// [`Self::resolve_cluster_version`].
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.context.required_version.get()
    }

    /// Returns [`Self::get_cluster_version`] once that is [`ClusterVersion::CURRENT`] or the node
    /// knows a leader at [`ClusterVersion::OLDEST_ACTIVE`] or above. Returns `UNAVAILABLE` at
    /// `deadline`, or as soon as the node is cut off.
    pub async fn resolve_cluster_version(&self, deadline: Instant) -> Result<ClusterVersion> {
        if self.get_cluster_version() < ClusterVersion::CURRENT {
            // Boxed, so that the future of a write stays small.
            Box::pin(version::wait_for_active_version(&self.context, deadline)).await?;
        }
        Ok(self.get_cluster_version())
    }

    /// Raises the cluster version to the highest that every member supports, and at most to the
    /// number `limit`. It returns `UNAVAILABLE` unless every member answers.
    pub async fn raise_cluster_version(&self, limit: u32) -> Result<()> {
        let (context, members) = (self.context.clone(), self.list_members());
        let raise = async move { version::raise_version(&context, &members, limit).await };
        self.thread.run(raise).await
    }

    /// Returns the build that `replica` had when it last connected to this node, or this node to it.
    pub fn get_peer_build(&self, replica: ReplicaId) -> Option<BuildVersion> {
        self.context.peer_builds.lock().get(&replica).cloned()
    }

    /// Returns the applied epoch starts, oldest first.
    pub fn list_epoch_starts(&self) -> Arc<Vec<EpochStart>> {
        self.context.identity.list_epoch_starts()
    }

    /// Returns the members, ordered by replica. A node that has yet to read its log, or whose log has
    /// forked, lists none.
    pub fn list_members(&self) -> Vec<Member> {
        self.context.list_members()
    }

    /// Returns those of [`Self::list_members`] that are no standbys.
    pub fn list_voters(&self) -> Vec<Member> {
        let (mut members, view) = (self.list_members(), self.context.view.borrow());
        members.retain(|member| !view.is_standby(member.replica));
        members
    }

    /// Returns whether `replica` is silent, and has taken no entries for [`LogConfig::member_timeout`].
    pub fn is_member_lost(&self, replica: ReplicaId) -> bool {
        crate::standby::is_lost(&self.context, replica)
    }

    /// Commits `value` under the metadata `key`. It returns `FAILED_PRECONDITION` if this node has yet
    /// to apply an earlier update of `key`.
    pub async fn set_metadata(&self, key: &str, value: &[u8], deadline: Instant) -> Result<()> {
        crate::metadata::set_metadata(&self.context, key, Some(value), deadline).await
    }

    /// Returns the identity of this node's rows, or `None` until the node belongs to a cluster.
    pub fn get_cluster_identity(&self) -> Option<ClusterIdentity> {
        self.context.identity.get()
    }

    /// Returns the term for the token of a read. Call it after opening the read's view.
    pub fn get_read_term(&self) -> Option<ClusterTerm> {
        self.context.identity.get_read_term()
    }

    /// Returns the term for the token of a write. Call it after the write.
    pub fn get_write_term(&self) -> Option<ClusterTerm> {
        self.context.identity.get_write_term()
    }

    /// Returns whether this node's rows or log are known to differ from its cluster's.
    pub fn is_log_forked(&self) -> bool {
        self.context.checksums.is_divergent() || check_log_not_forked(&self.context).is_err()
    }

    /// Returns `NOT_READY` if [`Self::is_log_forked`]. Call it again after any wait.
    pub fn check_serving(&self) -> Result<()> {
        self.context.checksums.check_not_divergent()?;
        check_log_not_forked(&self.context)
            .map_err(|_| create_serving_error(RecoveryCause::LogForked.to_string()))
    }

    /// Like [`Self::check_serving`], but passes on a node whose log has forked.
    pub fn check_not_divergent(&self) -> Result<()> {
        self.context.checksums.check_not_divergent()
    }

    /// Returns the interval of the applied rows. Call it after reading them.
    pub fn get_interval(&self) -> LogInterval {
        self.context.intervals.get_current()
    }

    /// Checks that this node's log had reached `timestamp` by the end of `interval`, if it is in `epoch`.
    ///
    /// Returns `INVALID_TOKEN` for a position of another log, and `NOT_READY` if this node may have yet
    /// to reach `interval`.
    pub fn check_position(
        &self,
        epoch: u32,
        interval: LogInterval,
        timestamp: Timestamp,
    ) -> Result<()> {
        self.context.intervals.check_position(
            (epoch, interval, timestamp),
            self.context.store.get_applied_timestamp(),
            &self.context.freshness,
        )
    }

    /// Checks that a token with `term` and `timestamp` belongs to this node's history.
    ///
    /// Returns `INVALID_TOKEN` for the token of another cluster or an abandoned epoch, or one beyond
    /// the log that a later epoch recovered, and `NOT_READY` if this node may have yet to reach the
    /// token's epoch. A read must call it again after waiting for a watermark, because an epoch may
    /// have begun.
    pub fn check_token(&self, term: ClusterTerm, timestamp: Timestamp) -> Result<()> {
        self.check_serving()?;
        self.context
            .identity
            .check_token(term, timestamp, &self.context.freshness)
    }

    /// Returns the leader, if this node has heard from it recently.
    pub fn get_leader(&self) -> Option<ReplicaId> {
        self.context.view.borrow().leader
    }

    /// Returns whether this node has for about 2 s reached neither a leader, nor a peer that has one,
    /// nor enough voters to elect one. Its rows cannot advance, so a request should not wait for that.
    pub fn is_cut_off(&self) -> bool {
        crate::health::is_cut_off(&self.context)
    }

    /// Returns the state of this node's log. It needs no peer.
    pub fn get_status(&self) -> LogStatus {
        self.context.get_status()
    }

    /// Sets the report that peers receive with the next heartbeats, about every 100 ms.
    pub fn set_local_report(&self, report: NodeReport) {
        self.context.gossip.set_local_report(report);
    }

    /// Returns a voter's space alarm if the voters without one are no quorum. Commands that
    /// [may grow the data](crate::may_grow_data) must then not be proposed.
    pub fn find_blocking_space_alarm(&self) -> Option<(ReplicaId, crate::Resource)> {
        self.context.gossip.find_blocking_space_alarm()
    }

    /// Returns whether this voter has a space alarm while the other voters are a quorum without one.
    pub fn is_excluded_by_space_alarm(&self) -> bool {
        let is_voter = (self.context.view.borrow()).is_voter(self.context.get_replica());
        is_voter && crate::space::should_resign(&self.context)
    }

    /// Returns whether an exceeded disk quota has stopped the log since the last call.
    pub fn take_quota_error(&self) -> bool {
        self.context.has_quota_error.swap(false, Ordering::Relaxed)
    }

    /// Returns the newest report of each other member that has sent one.
    pub fn get_peer_reports(&self) -> Vec<PeerReport> {
        self.context.gossip.get_peer_reports()
    }

    /// Replaces the seeds. The next start must have them too, because they protect against old disks.
    ///
    /// They must name another node, since a node without seeds founds a cluster on an empty disk.
    pub fn set_seeds(&self, seed_urls: Vec<String>) -> Result<()> {
        let config = LogConfig {
            seed_urls,
            ..self.context.config.clone()
        };
        config.validate()?;
        if config.seed_urls.iter().all(|url| *url == config.member.url) {
            return Err(Error::invalid_argument(format!(
                "the seeds of a running node must name another node, got {:?}",
                config.seed_urls
            )));
        }
        self.context
            .requested_seed_urls
            .send_replace(config.seed_urls);
        Ok(())
    }

    /// Replaces this node's injected faults.
    pub fn set_faults(&self, faults: LogFaults) {
        self.context.faults.send_replace(faults);
    }

    /// Founds a cluster of the running nodes at `member_urls`, which must include this one, and
    /// returns once it accepts writes.
    ///
    /// Repeating the call with the same members succeeds. It fails if any of the nodes belongs
    /// to another cluster.
    pub async fn found_cluster(&self, member_urls: Vec<String>) -> Result<()> {
        let context = self.context.clone();
        self.thread
            .run(admin::found_cluster(context, member_urls))
            .await
    }

    /// Adds the running node at `url` and returns once it has caught up and votes. It is refused
    /// if a member at another URL has its replica number, or if a voter has too few seeds.
    pub async fn add_member(&self, url: String) -> Result<()> {
        self.change_membership(MembershipChange::Add { url }).await
    }

    /// Returns whether this node's newest membership has the voters from before and after a change.
    pub fn has_joint_membership(&self) -> bool {
        let view = self.context.view.borrow();
        view.membership.membership().get_joint_config().len() > 1
    }

    /// Removes `replica`, which may be stopped or the leader.
    pub async fn remove_member(&self, replica: ReplicaId) -> Result<()> {
        self.change_membership(MembershipChange::Remove { replica })
            .await
    }

    /// Exchanges `replica` for the running node at `url` in one step, once that has caught up.
    pub async fn replace_member(&self, replica: ReplicaId, url: String) -> Result<()> {
        self.change_membership(MembershipChange::Replace { replica, url })
            .await
    }

    /// Recovers from a majority outage without the reports of `replicas`, and returns the new
    /// epoch. Writes that only those members still have are lost.
    ///
    /// It is refused unless `replicas` are exactly the members that do not answer, the others
    /// are a quorum, and there is no leader. If all voters answer, `replicas` may instead be voters
    /// of a [`RecoveryCause::EmptiedMajority`], which then take part.
    pub async fn proceed_without(&self, replicas: BTreeSet<ReplicaId>) -> Result<u32> {
        let context = self.context.clone();
        self.thread
            .run(admin::proceed_without(context, replicas))
            .await
    }

    /// Seals the current segment, and removes the segments and the abandoned download that were last
    /// written at least `min_age` ago.
    pub async fn purge_files(&self, min_age: Duration) -> std::io::Result<()> {
        crate::purge::purge_files(&self.context, min_age).await
    }

    /// Hands leadership to another replica if this node leads. It takes at most a second.
    pub async fn hand_over_leadership(&self) {
        let context = self.context.clone();
        // An error means that the log has stopped, and then this node does not lead.
        let _ = self.thread.run(admin::hand_over_leadership(context)).await;
    }

    /// Hands over leadership, completes the writes in flight, writes a row checkpoint, stops the log
    /// and releases the store's writer.
    pub async fn shutdown(&self) {
        self.hand_over_leadership().await;
        let context = self.context.clone();
        let drain = async move {
            proposer::drain_commands(&context).await;
            retention::checkpoint_before_stop(&context).await;
            Ok(())
        };
        // An error means that the log has stopped already.
        let _ = self.thread.run(drain).await;
        self.thread.stop().await;
    }

    /// The voters do not change if the caller stops waiting before the new node has caught up.
    async fn change_membership(&self, change: MembershipChange) -> Result<()> {
        let preparation = membership::request_preparation(self.context.clone(), change.clone());
        self.thread.run(preparation).await?;
        let context = self.context.clone();
        self.thread
            .run(membership::request_change(context, change))
            .await
    }
}

pub(crate) fn make_stopped_error(_: RecvError) -> Error {
    Error::outcome_unknown("the node stopped before the write's result was known")
}

/// Metadata adds no work for the indexes, and a change of the shard map can be what relieves them.
fn is_metadata(command: &[u8]) -> bool {
    Command::decode(command)
        .is_ok_and(|command| matches!(command.operation, Operation::SetMetadata(_)))
}
