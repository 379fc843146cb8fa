//! Compares this node's row checksums with those of the other voters.
//!
//! Each node decides only about itself, from answers that it has just requested.
//!
//! It asks every voter for its recent checksums once a second. If a majority of all voters share one
//! that is not its own, the node is *divergent*: it stops serving and hands over leadership, but still
//! votes, because its log is intact. It asks again, and is rebuilt once a majority without it consists
//! of admitted voters with equal rows. Without a majority for either side, a difference is a *dispute*,
//! and neither side serves the collections that differ.
//!
//! A replica with a dispute, or with the marker `divergent`, `load-mismatch` or `uncompared`, is not
//! the source of a state transfer. A membership change needs a remaining voter that reports intact rows.

mod disputes;
mod markers;
mod migration;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::{OptionFuture, join_all};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{Error, ErrorCode, Result, Timestamp, Watermark};
use tidegate_store::{ChecksumHistory, ChecksumSample, Store, StoreWriter};
use tokio::sync::Notify;

pub(crate) use self::disputes::CollectionChecksums;
use self::disputes::DisputeScopes;
pub use self::disputes::{DisputeScope, DisputedRows};
use self::markers::{Dispute, Markers};
pub(crate) use self::migration::mark_uncompared_rows;
use self::votes::Votes;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::host::spawn_blocking;
use crate::transport::{PeerError, Request, RequestError, Response};
use crate::{ReplicatedLog, admin, leadership};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// How long a membership change waits for a voter to report intact rows. A new one is admitted first.
const INTACT_REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const INTACT_REPORT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Replicas that are more seconds apart than this are not compared.
const REPORTED_SAMPLE_COUNT: usize = 16;

/// The result of comparing checksums, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChecksumState {
    /// No difference is known.
    #[default]
    Consistent,
    /// Checksums differ, and nothing proves which is right. The node refuses its [`DisputedRows`].
    Disputed,
    /// The node's rows differ from a majority's or from the saved ones. It does not serve them.
    ChecksumMismatch,
}

/// Recent checksums of one replica.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ChecksumReport {
    /// The applied epoch. The same timestamp can have other rows in another one.
    pub epoch: u32,
    /// Newest first.
    pub samples: Vec<ChecksumSample>,
}

#[derive(Default)]
pub(crate) struct Checksums {
    history: ChecksumHistory,
    /// The own samples that a majority shared in the last comparison that had any.
    verified: Mutex<ChecksumReport>,
    markers: Mutex<Markers>,
    /// What the disk has, or `None` after a failure. It is locked while they are saved.
    saved_markers: Mutex<Option<Markers>>,
    /// Mirrors `markers`, for the read path.
    is_divergent: AtomicBool,
    /// Never locked before `markers`.
    dispute_scopes: Mutex<DisputeScopes>,
    /// Mirrors `markers` and `dispute_scopes`, for the read path.
    disputed_rows: ArcSwap<DisputedRows>,
    empty_start_id: AtomicU64,
    /// Signals that a majority without this divergent node has just reported intact data.
    replacement_confirmed: Notify,
}

impl Checksums {
    #[inline]
    pub(crate) fn is_divergent(&self) -> bool {
        self.is_divergent.load(Ordering::Relaxed)
    }

    pub(crate) fn get_state(&self) -> ChecksumState {
        self.markers.lock().get_state()
    }

    /// Records the content of `writer`, which must not change again at or before `timestamp`.
    pub(crate) fn record_sample(&self, timestamp: Timestamp, writer: &StoreWriter) {
        self.dispute_scopes.lock().record_sample(timestamp, writer);
        self.history.record_sample(timestamp, writer);
    }

    /// Records that this start found neither a checkpoint nor a log entry.
    pub(crate) fn record_empty_start(&self) {
        self.empty_start_id
            .store(rand::random_range(1..=u64::MAX), Ordering::Relaxed);
    }

    /// Returns a random id if this start found neither a checkpoint nor a log entry, and else 0.
    /// The id is never stored, so no copy of a directory can pass for an emptied one.
    pub(crate) fn get_empty_start_id(&self) -> u64 {
        self.empty_start_id.load(Ordering::Relaxed)
    }

    /// Restores what earlier processes have found about the rows of `store`. `has_load_mismatch`
    /// is whether their checksum differs from the one in their checkpoint.
    pub(crate) fn load_markers(&self, store: &Store, has_load_mismatch: bool) -> io::Result<()> {
        let stored = store.get_directory().map(Markers::load).transpose()?;
        let stored = stored.unwrap_or_default();
        *self.saved_markers.lock() = Some(stored.clone());
        self.update_markers(|markers| {
            *markers = stored;
            markers.has_load_mismatch |= has_load_mismatch;
        });
        // The process may have stopped between an installation and the save of its marker.
        if self.is_unverified() {
            self.mark_copied(store.get_applied_timestamp());
        }
        if has_load_mismatch {
            tracing::error!(
                "the loaded rows differ from those that the checkpoint was written from; not serving them"
            );
            // The next checkpoint records the checksum of the loaded rows.
            self.try_save_markers(store);
        }
        Ok(())
    }

    /// Records durably that a peer's rows are about to replace those of `store`. It blocks.
    pub(crate) fn mark_unverified(&self, store: &Store) -> io::Result<()> {
        self.update_markers(|markers| {
            self.history.clear();
            self.dispute_scopes.lock().clear_history();
            markers.is_unverified = true;
        });
        self.save_markers(store)
    }

    /// Records that the stored results through `timestamp` are a peer's.
    pub(crate) fn mark_copied(&self, timestamp: Timestamp) {
        self.update_markers(|markers| markers.copied_through = Some(timestamp));
    }

    /// Returns whether a stored result at `timestamp` may have come by a state transfer.
    pub(crate) fn is_copied(&self, timestamp: Timestamp) -> bool {
        self.markers.lock().copied_through >= Some(timestamp)
    }

    pub(crate) fn has_load_mismatch(&self) -> bool {
        self.markers.lock().has_load_mismatch
    }

    pub(crate) fn is_unverified(&self) -> bool {
        self.markers.lock().is_unverified
    }

    pub(crate) fn is_uncompared(&self) -> bool {
        self.markers.lock().is_uncompared
    }

    /// Returns `UNAVAILABLE` if the rows may be wrong, and so must not spread.
    pub(crate) fn check_transferable(&self) -> Result<()> {
        let markers = self.markers.lock();
        let message = if markers.get_state() != ChecksumState::Consistent {
            "the node's rows differ from another replica's or from the saved ones"
        } else if markers.is_uncompared {
            "the node's rows have not been compared with all members' since its upgrade"
        } else {
            return Ok(());
        };
        Err(Error::unavailable(message))
    }

    /// Undoes [`Self::mark_unverified`] after an installation that changed nothing. It blocks.
    pub(crate) fn clear_unverified(&self, store: &Store) {
        self.update_markers(|markers| markers.is_unverified = false);
        self.try_save_markers(store);
    }

    /// Records that all rows that `store` loaded have been replaced. It blocks.
    pub(crate) fn clear_load_mismatch(&self, store: &Store) {
        self.update_markers(|markers| markers.has_load_mismatch = false);
        self.try_save_markers(store);
    }

    fn update_markers<T>(&self, update: impl FnOnce(&mut Markers) -> T) -> T {
        let mut markers = self.markers.lock();
        let result = update(&mut markers);
        let is_divergent = markers.get_state() == ChecksumState::ChecksumMismatch;
        self.is_divergent.store(is_divergent, Ordering::Relaxed);
        let scope = self.dispute_scopes.lock().merge_scopes(&markers);
        if scope != self.disputed_rows.load().scope {
            let newest_sample = self.history.list_samples(1).pop();
            let min_watermark = newest_sample.map_or(Timestamp::ZERO, |sample| sample.timestamp);
            self.disputed_rows.store(Arc::new(DisputedRows {
                scope,
                min_watermark,
            }));
        }
        result
    }

    fn has_unsaved_markers(&self) -> bool {
        self.saved_markers
            .try_lock()
            .is_none_or(|saved| saved.as_ref() != Some(&*self.markers.lock()))
    }

    /// The next comparison retries after a failure.
    fn try_save_markers(&self, store: &Store) {
        if let Err(error) = self.save_markers(store) {
            tracing::warn!(%error, "cannot save the checksum state; retrying");
        }
    }

    fn save_markers(&self, store: &Store) -> io::Result<()> {
        let mut saved = self.saved_markers.lock();
        let markers = self.markers.lock().clone();
        *saved = None;
        store
            .get_directory()
            .map_or(Ok(()), |directory| markers.save(directory))?;
        *saved = Some(markers);
        Ok(())
    }

    /// Returns `NOT_READY` if the node must not serve its rows.
    #[inline]
    pub(crate) fn check_not_divergent(&self) -> Result<()> {
        if self.is_divergent() {
            return Err(create_divergence_error());
        }
        Ok(())
    }
}

fn create_divergence_error() -> Error {
    let message = "the node's rows differ from those of the majority or from the saved ones";
    create_serving_error(message)
}

/// Returns the `NOT_READY` of a node that must not serve its rows, and so has no watermark above 0.
pub(crate) fn create_serving_error(message: impl Into<String>) -> Error {
    const RETRY_AFTER_MS: std::ops::Range<u32> = 125..375;
    Error::new(ErrorCode::NotReady, message)
        .with_watermark(Watermark::default())
        .with_retry_after_ms(rand::random_range(RETRY_AFTER_MS))
}

impl ReplicatedLog {
    /// Returns the result of the comparisons with the other voters.
    pub fn get_checksum_state(&self) -> ChecksumState {
        self.context.checksums.get_state()
    }

    /// Returns the reads that this node must refuse because of disputes. Drop it before any wait.
    #[inline]
    pub fn get_disputed_rows(&self) -> impl Deref<Target = Arc<DisputedRows>> + use<> {
        self.context.checksums.disputed_rows.load()
    }

    /// Returns whether a start loaded other rows than its checkpoint was written from, and no
    /// majority has shared them since.
    pub fn has_load_mismatch(&self) -> bool {
        self.context.checksums.has_load_mismatch()
    }

    /// Returns this node's recent checksums that a majority of the voters shares.
    pub fn get_verified_checksums(&self) -> ChecksumReport {
        self.context.checksums.verified.lock().clone()
    }

    /// Returns when this node is divergent and may restart with an empty disk: a majority of
    /// admitted voters with equal rows has just answered it.
    pub async fn wait_until_replaceable(&self) {
        self.context
            .checksums
            .replacement_confirmed
            .notified()
            .await;
    }
}

/// Only an admitted voter that is not about to discard its disk counts toward a majority. One
/// with a load mismatch counts, so that writes can repair the rows of several such voters.
pub(crate) fn report_checksums(context: &Context) -> Result<Response, RequestError> {
    let is_admitted = context.get_recovery_cause().is_none();
    let markers = context.checksums.markers.lock();
    if markers.divergent_since.is_some() || (markers.has_load_mismatch && !is_admitted) {
        Err(create_divergence_error().into())
    } else if !is_admitted {
        Err(RequestError::Recovering)
    } else {
        Ok(Response::Checksums {
            report: build_report(context),
            is_unverified: markers.is_unverified,
            has_load_mismatch: markers.has_load_mismatch,
            empty_start_id: context.checksums.get_empty_start_id(),
            collections: context
                .checksums
                .dispute_scopes
                .lock()
                .find_reported_checksums(),
        })
    }
}

/// Returns whether this node is in a dispute that another voter could settle by replaying the log
/// from `first_index`. A state transfer would only copy one side's rows.
pub(crate) fn is_log_needed_for_dispute(context: &Context, first_index: u64) -> bool {
    let disputes = context.checksums.markers.lock().disputes.clone();
    if disputes.is_empty() || context.gossip.get_local_report().space_alarm.is_some() {
        return false;
    }
    let positions = BTreeMap::from_iter(context.gossip.list_member_positions());
    let membership = context.view.borrow().membership.clone();
    let mut voters = membership.voter_ids();
    voters.any(|voter| {
        let position = positions.get(&voter);
        // The other side needs the log only while it is away, to receive an overwrite.
        let is_live_opponent =
            disputes.contains_key(&voter) && position.is_some_and(|position| position.is_live());
        voter != context.get_replica()
            && !is_live_opponent
            && position.is_none_or(|position| position.next_index >= first_index)
    })
}

/// Refuses a change of membership to `voters` unless one of them reports intact rows.
pub(crate) async fn check_remaining_voters(
    context: &Arc<Context>,
    voters: &BTreeSet<ReplicaId>,
) -> Result<()> {
    if voters.contains(&context.get_replica()) && !context.checksums.is_divergent() {
        return Ok(());
    }
    let poll_voter = async |replica| {
        loop {
            match call_peer(context, replica, Request::FetchChecksums).await {
                Some(result) if is_divergence_reported(&result) => return false,
                Some(Ok(Response::Checksums { .. })) => return true,
                _ => tokio::time::sleep(INTACT_REPORT_POLL_INTERVAL).await,
            }
        }
    };
    let peers = voters.iter().copied();
    let peers = peers.filter(|&voter| voter != context.get_replica());
    let has_intact_voter =
        FuturesUnordered::from_iter(peers.map(poll_voter)).any(std::future::ready);
    if tokio::time::timeout(INTACT_REPORT_TIMEOUT, has_intact_voter).await == Ok(true) {
        return Ok(());
    }
    Err(admin::make_precondition_error(format!(
        "the change would leave {} voters, all of them divergent or silent: no intact rows would remain",
        voters.len()
    )))
}

/// Returns whether `result`, a peer's answer to `FetchChecksums`, shows that it is divergent.
fn is_divergence_reported(result: &Result<Response, PeerError>) -> bool {
    match result {
        Err(PeerError::Refused(RequestError::Failed(error))) => error.code == ErrorCode::NotReady,
        Ok(Response::Checksums {
            has_load_mismatch, ..
        }) => *has_load_mismatch,
        _ => false,
    }
}

fn build_report(context: &Context) -> ChecksumReport {
    let samples = context
        .checksums
        .history
        .list_samples(REPORTED_SAMPLE_COUNT);
    // Read after the samples, so that all of them belong to its history.
    let epoch = context.identity.get_applied_epoch();
    ChecksumReport { epoch, samples }
}

/// Compares checksums for as long as the log runs.
pub(crate) async fn run_comparisons(context: Arc<Context>) {
    let checksums = &context.checksums;
    // A divergence from before the start must be proven again, because the start has reloaded the
    // rows. One that this process has proven is final, because a rebuild may be under way.
    let mut is_divergence_final = false;
    loop {
        tokio::time::sleep(COMPARISON_INTERVAL).await;
        let membership = context.view.borrow().membership.clone();
        let voters = BTreeSet::from_iter(membership.voter_ids());
        if voters.is_empty() {
            continue;
        }
        let requests = voters.iter().map(async |&replica| {
            Some((
                replica,
                call_peer(&context, replica, Request::FetchChecksums).await?,
            ))
        });
        let results = Vec::from_iter(join_all(requests).await.into_iter().flatten());
        let divergent_voters: BTreeSet<_> = results
            .iter()
            .filter_map(|(replica, result)| is_divergence_reported(result).then_some(*replica))
            .collect();
        let responses = results
            .into_iter()
            .filter_map(|(replica, result)| Some((replica, result.ok()?)));
        end_obsolete_disputes(&context, &voters).await;
        let mut incomparable_voters = migration::list_voters_behind_log(&context, &voters).await;
        incomparable_voters.extend(divergent_voters.iter().chain([&context.get_replica()]));
        let is_admitted = context.get_recovery_cause().is_none();
        // The lock keeps samples of the rows before an installation from verifying the new ones.
        checksums.update_markers(|markers| {
            let own = build_report(&context);
            let voter_sets = membership.membership().get_joint_config();
            let (mut votes, collections) = collect_votes(voter_sets, responses, own.epoch);
            if !is_divergence_final {
                if is_admitted {
                    let replica = context.get_replica();
                    votes.samples.insert(replica, own.samples.clone());
                    votes
                        .unverified
                        .extend(markers.is_unverified.then_some(replica));
                }
                let had_load_mismatch = markers.has_load_mismatch;
                // Any difference becomes a dispute under the same lock.
                markers.is_uncompared &= voters
                    .difference(&incomparable_voters)
                    .any(|&voter| !votes.is_comparable(voter, &own.samples));
                for &replica in &voters {
                    let (mut scopes, reported) =
                        (checksums.dispute_scopes.lock(), collections.get(&replica));
                    scopes.update_scope(replica, &own.samples, &votes, reported);
                }
                is_divergence_final = record_comparison(checksums, markers, &votes, own);
                if had_load_mismatch && !markers.has_load_mismatch {
                    // Peers refuse the current checkpoint if it is the one that had the mismatch.
                    context.store.request_checkpoint();
                }
            } else if votes.has_any_majority() {
                // These requests followed this node's own verdict. Of two nodes that counted each
                // other toward their verdicts, at least one therefore lacks the other's answer now.
                checksums.replacement_confirmed.notify_waiters();
            }
        });
        let saving = checksums.has_unsaved_markers().then(|| {
            let context = context.clone();
            spawn_blocking(move || context.checksums.try_save_markers(&context.store))
        });
        // A divergent leader cannot report the results of writes.
        let handover = checksums
            .is_divergent()
            .then(|| leadership::hand_over_to_intact_voter(&context, &divergent_voters));
        let _ = tokio::join!(OptionFuture::from(saving), OptionFuture::from(handover));
    }
}

/// Returns the response of `replica`, unless that is this node or does not answer in time.
async fn call_peer(
    context: &Arc<Context>,
    replica: ReplicaId,
    request: Request,
) -> Option<Result<Response, PeerError>> {
    if replica == context.get_replica() {
        return None;
    }
    let peer = context.get_peer(replica)?;
    // The call runs to its own timeout, which replaces a dead connection.
    let call = tokio::spawn(async move { peer.call_control(request).await });
    let timeout = context.health.extend_timeout(replica, COMPARISON_INTERVAL);
    tokio::time::timeout(timeout, call).await.ok()?.ok()
}

/// Ends the disputes with replicas that have been removed or emptied. An empty one may need this
/// node's checkpoint before it can be compared again.
async fn end_obsolete_disputes(context: &Arc<Context>, voters: &BTreeSet<ReplicaId>) {
    let disputes = context.checksums.markers.lock().disputes.clone();
    join_all(disputes.into_iter().map(|(replica, dispute)| async move {
        if !voters.contains(&replica) || is_emptied(context, replica, dispute).await {
            context
                .checksums
                .update_markers(|markers| markers.disputes.remove(&replica));
        }
    }))
    .await;
}

/// Returns whether `replica` is empty, or has started empty since the report that `dispute` records.
/// A short log proves neither, because damage or an older copy of the directory leaves one too.
async fn is_emptied(context: &Arc<Context>, replica: ReplicaId, dispute: Dispute) -> bool {
    let response = call_peer(context, replica, Request::DescribeWithDetails).await;
    let Some(Ok(Response::DescriptionWithDetails(description))) = response else {
        return false;
    };
    let (node, empty_start_id) = (description.0, description.1.empty_start_id);
    let is_empty = !node.has_data && node.report.last_log.is_none();
    let has_started_empty = empty_start_id != 0
        && dispute
            .empty_start_id
            .is_some_and(|id| id != empty_start_id);
    node.cluster_id == context.identity.get_cluster_id() && (is_empty || has_started_empty)
}

fn collect_votes(
    voter_sets: &[BTreeSet<ReplicaId>],
    responses: impl Iterator<Item = (ReplicaId, Response)>,
    epoch: u32,
) -> (Votes<'_>, BTreeMap<ReplicaId, CollectionChecksums>) {
    let (mut samples, mut unverified) = (BTreeMap::new(), BTreeSet::new());
    let (mut empty_start_ids, mut collection_checksums) = (BTreeMap::new(), BTreeMap::new());
    for (replica, response) in responses {
        let Response::Checksums {
            report,
            is_unverified,
            empty_start_id,
            collections,
            ..
        } = response
        else {
            continue;
        };
        empty_start_ids.insert(replica, empty_start_id);
        unverified.extend(is_unverified.then_some(replica));
        if report.epoch == epoch {
            samples.insert(replica, report.samples);
            collection_checksums.extend(collections.map(|checksums| (replica, checksums)));
        }
    }
    let votes = Votes {
        voter_sets,
        samples,
        unverified,
        empty_start_ids,
    };
    (votes, collection_checksums)
}

/// Returns whether `votes` prove that this node is divergent.
fn record_comparison(
    checksums: &Checksums,
    markers: &mut Markers,
    votes: &Votes<'_>,
    mut own: ChecksumReport,
) -> bool {
    let was_difference_known = markers.divergent_since.is_some() || !markers.disputes.is_empty();
    let differences = votes.update_markers(&own.samples, markers);
    if let Some((sample, _)) = differences.from_peer {
        checksums.dispute_scopes.lock().reported_timestamp = Some(sample.timestamp);
    }
    if let Some((sample, majority)) = differences.from_majority {
        tracing::error!(timestamp = %sample.timestamp, own = %sample.checksum, %majority, "checksum mismatch with the majority; not serving until the node is rebuilt");
    } else if let Some((sample, other)) = differences.from_peer
        && !was_difference_known
    {
        tracing::error!(timestamp = %sample.timestamp, own = %sample.checksum, %other, "checksum mismatch between replicas, with no majority");
    }
    own.samples
        .retain(|sample| votes.find_majority(sample.timestamp) == Some(sample.checksum));
    if !own.samples.is_empty() && markers.get_state() == ChecksumState::Consistent {
        *checksums.verified.lock() = own;
    }
    differences.from_majority.is_some()
}
