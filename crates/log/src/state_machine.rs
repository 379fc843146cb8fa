//! Applies committed entries to the row store, whose checkpoints serve as Raft's snapshots.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{Stream, TryStreamExt};
use openraft::storage::{ApplyResponder, EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, alias};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, CollectionId, Command, Timestamp, Watermark};
use tidegate_store::difference::SourceState;
use tidegate_store::{Checksum, Store, StoreWriter};
use tokio::sync::oneshot;

use crate::apply_policy::ApplyPolicy;
use crate::context::Context;
use crate::copy_pacer::CopyPacer;
use crate::host::read_boot_time;
use crate::identity::EpochStart;
use crate::intervals::{IntervalHistory, LogInterval};
use crate::member_history::MemberHistory;
use crate::preconditions::EntryDeletions;
use crate::raft_types::{
    CommandResults, Entry, LogId, Proposal, SnapshotMeta, StoredMembership, Types, get_term,
};
use crate::rejoin::split_term;
use crate::repeats::Repeats;
use crate::transfer::{
    check_rows_complete, encode_incomplete_state, is_only_voter, strip_incomplete_tag,
};
use crate::{ReplicatedLog, TIMING_TARGET};

const STATE_FORMAT_VERSION: u32 = 1;
/// The format from cluster version 4, which has the terms between the state and the checksum.
const TERM_STATE_FORMAT_VERSION: u32 = 2;

/// Where the rows of a snapshot are.
pub(crate) enum SnapshotData {
    /// In the store. Peers fetch them by themselves.
    Local,
    /// In the store and the complete spool.
    Difference,
}

pub(crate) type Snapshot = alias::SnapshotOf<Types, SnapshotData>;

/// The log's part of a row checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AppliedState {
    cluster_id: Option<u64>,
    pub(crate) last_applied: Option<LogId>,
    pub(crate) membership: StoredMembership,
    pub(crate) epoch_starts: Vec<EpochStart>,
    /// The term of `last_applied` within its epoch, or 0 below cluster version 4.
    #[serde(skip)]
    token_term: u32,
    #[serde(skip)]
    intervals: IntervalHistory,
}

impl AppliedState {
    /// A checkpoint that was restored from a backup has no state, and belongs to no cluster.
    pub(crate) fn decode(bytes: &[u8]) -> io::Result<Self> {
        Ok(Self::decode_with_checksum(bytes)?.0)
    }

    /// From cluster version 3, the checksum of the rows in memory follows the state.
    fn decode_with_checksum(bytes: &[u8]) -> io::Result<(Self, Option<Checksum>)> {
        if let Some(previous) = strip_incomplete_tag(bytes) {
            return Ok((Self::decode(previous)?, None));
        }
        if bytes.is_empty() {
            return Ok((Self::default(), None));
        }
        match postcard::take_from_bytes::<u32>(bytes).map_err(io::Error::other)? {
            (version @ (STATE_FORMAT_VERSION | TERM_STATE_FORMAT_VERSION), rest) => {
                let (mut state, mut trailer): (Self, _) =
                    postcard::take_from_bytes(rest).map_err(io::Error::other)?;
                if version == TERM_STATE_FORMAT_VERSION {
                    let terms;
                    (terms, trailer) =
                        postcard::take_from_bytes(trailer).map_err(io::Error::other)?;
                    state.set_terms(terms);
                }
                Ok((state, postcard::from_bytes(trailer).ok()))
            }
            (version, _) => Err(io::Error::other(format!(
                "the checkpoint's log state has format version {version}; \
                 expected at most {TERM_STATE_FORMAT_VERSION}"
            ))),
        }
    }

    fn get_terms(&self) -> (u32, Vec<u32>, IntervalHistory) {
        let recovered_terms = self.epoch_starts.iter().map(|start| start.recovered_term);
        (
            self.token_term,
            recovered_terms.collect(),
            self.intervals.clone(),
        )
    }

    fn set_terms(
        &mut self,
        (token_term, recovered_terms, intervals): (u32, Vec<u32>, IntervalHistory),
    ) {
        (self.token_term, self.intervals) = (token_term, intervals);
        for (start, term) in self.epoch_starts.iter_mut().zip(recovered_terms) {
            start.recovered_term = term;
        }
    }

    fn get_epoch(&self) -> u32 {
        self.epoch_starts.last().map_or(0, |start| start.epoch)
    }

    /// Call this before the rows of this state become visible.
    fn publish_history(&self, context: &Context) {
        let identity = &context.identity;
        context.intervals.publish_history(&self.intervals);
        identity.set_epoch_starts(&self.epoch_starts);
        identity.set_applied_term(self.get_epoch(), self.token_term);
    }

    pub(crate) fn into_snapshot(self, data: SnapshotData) -> Snapshot {
        Snapshot {
            meta: SnapshotMeta {
                last_log_id: self.last_applied,
                last_membership: self.membership,
            },
            snapshot: data,
        }
    }
}

impl ReplicatedLog {
    /// Fails if a checkpoint's `log_state` has another checksum than `loaded`, that of its rows.
    pub fn verify_checkpoint_rows(log_state: &[u8], loaded: Checksum) -> io::Result<()> {
        match AppliedState::decode_with_checksum(log_state)? {
            (_, Some(saved)) if saved != loaded => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!(
                    "the checkpoint's rows have checksum {loaded}, but were saved with {saved}"
                ),
            )),
            _ => Ok(()),
        }
    }
}

/// Returns the state in the newest durable checkpoint.
pub(crate) fn get_checkpoint_state(store: &Store) -> io::Result<AppliedState> {
    Ok(decode_checkpoint(store)?.0)
}

fn decode_checkpoint(store: &Store) -> io::Result<(AppliedState, Option<Checksum>)> {
    let checkpoint = store.get_checkpoint();
    AppliedState::decode_with_checksum(checkpoint.as_ref().map_or(&[], |c| &c.log_state))
}

/// Owns the store's writer across restarts of Raft. Its methods block.
pub(crate) struct Applier {
    context: Arc<Context>,
    inner: Mutex<Inner>,
    /// Held while a checkpoint is written or installed.
    checkpoint_lock: Mutex<()>,
    /// The number of stopped instances of Raft.
    generation: AtomicU64,
}

struct Inner {
    writer: StoreWriter,
    state: AppliedState,
    policy: ApplyPolicy,
    copy_pacer: CopyPacer,
    /// The remaining collections of a start with a load mismatch.
    suspect_collections: Vec<CollectionId>,
    /// The log state of the checkpoints while the rows are incomplete.
    incomplete_log_state: Vec<u8>,
}

impl Applier {
    pub(crate) fn new(context: Arc<Context>, mut writer: StoreWriter) -> io::Result<Self> {
        ReplicatedLog::finish_transfer(&context.config, &mut writer)?;
        let (state, saved_checksum) = decode_checkpoint(&context.store)?;
        if let Some(cluster_id) = state.cluster_id {
            context.identity.adopt_cluster_id(cluster_id);
        }
        state.publish_history(&context);
        (context.deletion_history.lock())
            .record_unknown_deletions(context.store.get_applied_timestamp());
        let has_load_mismatch =
            saved_checksum.is_some_and(|saved| saved != writer.compute_checksum());
        context
            .checksums
            .load_markers(&context.store, has_load_mismatch)?;
        let mut suspect_collections = Vec::new();
        if context.checksums.has_load_mismatch() {
            let snapshot = context.store.pin_latest();
            suspect_collections.extend(
                snapshot
                    .list_tables()
                    .map(|table| table.get_collection().id),
            );
        }
        let checkpoint = context.store.get_checkpoint();
        let incomplete_log_state = checkpoint.map_or(Vec::new(), |saved| saved.log_state.clone());
        Ok(Self {
            context,
            inner: Mutex::new(Inner {
                writer,
                state,
                policy: ApplyPolicy::default(),
                copy_pacer: CopyPacer::default(),
                suspect_collections,
                incomplete_log_state,
            }),
            checkpoint_lock: Mutex::new(()),
            generation: AtomicU64::new(0),
        })
    }

    /// Refuses all further changes from the instance of Raft that has just stopped. Its worker
    /// outlives it, and would change the rows without its successor's knowledge.
    pub(crate) fn invalidate_state_machines(&self) {
        self.generation.fetch_add(1, Ordering::SeqCst);
    }

    /// The caller holds `inner`, for which a successor waits before it reads the applied state.
    fn check_generation(&self, generation: u64) -> io::Result<()> {
        if generation != self.generation.load(Ordering::SeqCst) {
            return Err(io::Error::other("this instance of Raft has stopped"));
        }
        Ok(())
    }

    /// Runs `operation` on the blocking pool.
    pub(crate) async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        operation: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let applier = self.clone();
        crate::host::spawn_blocking(move || operation(&applier)).await?
    }

    pub(crate) fn get_last_applied(&self) -> Option<LogId> {
        self.inner.lock().state.last_applied
    }

    /// Sets the `results` of `repeats` from their outcomes.
    pub(crate) fn build_repeat_results(&self, repeats: &Repeats, results: &mut CommandResults) {
        for (&index, repeat) in repeats {
            results[index] = Command::decode(&repeat.command).and_then(|command| {
                let writer = &self.inner.lock().writer;
                writer.build_repeat_result(&command, repeat.request_id, repeat.outcome)
            });
        }
        self.attach_refusal_watermarks(results);
    }

    pub(crate) fn is_checkpoint_due(&self) -> bool {
        self.inner.lock().writer.is_checkpoint_due()
    }

    /// Writes a checkpoint of everything applied so far. Entries are applied meanwhile.
    pub(crate) fn write_checkpoint(&self) -> io::Result<()> {
        let _checkpoint_guard = self.checkpoint_lock.lock();
        self.write_locked_checkpoint(|| ())
    }

    /// Starts a checkpoint in the background, unless one is starting or running. The retention task
    /// would be too late for a replica that catches up, and does not run during the replay of a start.
    async fn start_checkpoint(self: &Arc<Self>) {
        let (applier, (sender, receiver)) = (self.clone(), oneshot::channel::<()>());
        tokio::spawn(crate::host::spawn_blocking(move || {
            if let Some(_checkpoint_guard) = applier.checkpoint_lock.try_lock()
                && let Err(error) = applier.write_locked_checkpoint(|| drop(sender))
            {
                tracing::warn!(%error, "cannot write a checkpoint; vectors stay in memory");
            }
        }));
        // Dropping the sender ends the wait.
        let _ = receiver.await;
    }

    /// The caller holds `checkpoint_lock`. `on_start` runs once entries can be applied again.
    fn write_locked_checkpoint(&self, on_start: impl FnOnce()) -> io::Result<()> {
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut inner = self.inner.lock();
        let log_state = self.encode_state(&mut inner)?;
        let on_done = move |result| drop(sender.send(result));
        inner.writer.start_checkpoint(log_state, on_done);
        drop(inner);
        on_start();
        let result = receiver.recv().map_err(io::Error::other)?;
        if let Some(error) = result.as_ref().err().filter(|error| error.is_corruption()) {
            // The node may be serving damaged rows. A restart verifies or replaces them.
            tidegate_store::request_restart(format!("the row store is corrupt: {error}"));
        }
        if result.is_err() {
            // Under a space alarm, no write would make the next one due.
            self.context.store.request_checkpoint();
        }
        Ok(result.map(drop)?)
    }

    /// Writes a checkpoint at full speed, so that the next start has no log to replay. No entry
    /// is applied meanwhile.
    pub(crate) fn write_final_checkpoint(&self) -> io::Result<()> {
        let _checkpoint_guard = self.checkpoint_lock.lock();
        let mut inner = self.inner.lock();
        if inner.state.last_applied > get_checkpoint_state(&self.context.store)?.last_applied {
            let log_state = self.encode_state(&mut inner)?;
            inner.writer.write_checkpoint(log_state)?;
        }
        Ok(())
    }

    /// Pins the applied state for a receiver at `base`.
    pub(crate) fn pin_source_state(&self, base: Timestamp) -> io::Result<SourceState> {
        let mut inner = self.inner.lock();
        let log_state = self.encode_state(&mut inner)?;
        Ok(inner.writer.pin_source_state(base, log_state))
    }

    /// Fails while the rows are incomplete, because the state does not describe them.
    fn encode_state(&self, inner: &mut Inner) -> io::Result<Vec<u8>> {
        check_rows_complete(&self.context)?;
        let Inner { writer, state, .. } = inner;
        state.cluster_id = self.context.identity.get_cluster_id();
        let (terms, checksum) = (state.get_terms(), writer.compute_checksum());
        let encoded = match state.token_term {
            0 => postcard::to_stdvec(&(STATE_FORMAT_VERSION, state, checksum)),
            _ => postcard::to_stdvec(&(TERM_STATE_FORMAT_VERSION, state, terms, checksum)),
        };
        encoded.map_err(io::Error::other)
    }

    /// Makes restored rows the first entry of a new cluster with `membership`. That entry exists
    /// only as a checkpoint, so the other members download it.
    pub(crate) fn found_from_rows(&self, membership: StoredMembership) -> io::Result<()> {
        let mut inner = self.inner.lock();
        inner.state.last_applied = *membership.log_id();
        inner.state.membership = membership;
        drop(inner);
        self.write_checkpoint()
    }

    /// Applies `entries`, and returns the last one's results unsent: sending them from the log's
    /// thread saves a wake-up. The others are sent at once, which keeps the leader's pipeline full.
    ///
    /// While long vectors wait for a checkpoint or a pause is due, it returns after each entry and leaves the
    /// others in `entries`. An update copies its row, so the size of the entries does not bound their memory.
    fn apply_entries(
        &self,
        inner: &mut Inner,
        generation: u64,
        entries: &mut VecDeque<EntryResponder<Types>>,
    ) -> io::Result<UnsentResults> {
        self.check_generation(generation)?;
        check_rows_complete(&self.context)?;
        let mut unsent = None;
        while let Some((entry, responder)) = entries.pop_front() {
            send_results(unsent.take());
            let (log_id, last_applied) = (entry.log_id, inner.state.last_applied);
            if log_id.index != last_applied.next_index() || Some(log_id) < last_applied {
                return Err(io::Error::other(format!(
                    "log entry {log_id} does not follow the last applied entry, {last_applied:?}"
                )));
            }
            let results = self.apply_entry(inner, entry, responder.is_some());
            unsent = responder.zip(Some(results));
            if inner.copy_pacer.is_pause_due()
                || self.context.store.check_checkpoint_backlog().is_err()
            {
                break;
            }
        }
        self.end_obsolete_load_mismatch(inner);
        Ok(unsent)
    }

    /// A sole voter has no peer to compare with. Its load mismatch ends once every collection that
    /// it loaded has been dropped or replaced by a restore.
    fn end_obsolete_load_mismatch(&self, inner: &mut Inner) {
        if inner.suspect_collections.is_empty() || inner.state.membership.voter_ids().count() > 1 {
            return;
        }
        let snapshot = self.context.store.pin_latest();
        if inner
            .suspect_collections
            .iter()
            .all(|&id| snapshot.get_table(id).is_none())
        {
            inner.suspect_collections.clear();
            self.context
                .checksums
                .clear_load_mismatch(&self.context.store);
            // A restart would find the same mismatch in the current checkpoint.
            self.context.store.request_checkpoint();
        }
    }

    /// Records `log_id` as applied, and publishes its epoch and interval if they are new.
    fn advance_state(&self, state: &mut AppliedState, log_id: LogId) {
        let store = &self.context.store;
        let previous = state.last_applied.replace(log_id);
        let (epoch, term) = split_term(get_term(&log_id));
        let is_new_epoch = epoch > state.get_epoch();
        if is_new_epoch {
            let recovered_timestamp = store.get_applied_timestamp();
            // A leader appends a later timestamp only after the version entry has committed.
            let has_terms = store
                .get_version_timestamp(ClusterVersion::V4)
                .is_some_and(|timestamp| timestamp < recovered_timestamp);
            let last_entry = previous.as_ref().filter(|_| has_terms);
            state.epoch_starts.push(EpochStart {
                epoch,
                recovered_timestamp,
                recovered_term: split_term(last_entry.map_or(0, get_term)).1,
            });
        }
        let is_new_term =
            term != state.token_term && store.get_cluster_version() >= ClusterVersion::V4;
        if is_new_term {
            state.token_term = term;
        }
        let interval = LogInterval {
            term: state.token_term,
            membership_version: state.membership.log_id().next_index(),
        };
        let is_new_interval =
            (state.intervals).advance_interval(epoch, interval, store.get_applied_timestamp());
        if is_new_epoch || is_new_interval {
            state.publish_history(&self.context);
        }
    }

    /// `is_own_entry` is whether this process appended `entry` as the leader.
    fn apply_entry(&self, inner: &mut Inner, entry: Entry, is_own_entry: bool) -> CommandResults {
        let Inner {
            writer,
            state,
            policy,
            copy_pacer,
            ..
        } = inner;
        self.advance_state(state, entry.log_id);
        match entry.payload {
            EntryPayload::Normal(Proposal::Commands { timestamp, batch }) => {
                if let Some(agreed) = writer.find_checksum_timestamp(timestamp) {
                    self.context.checksums.record_sample(agreed, writer);
                }
                let mut commands = Vec::with_capacity(batch.get_command_count());
                commands.extend(batch.iter());
                let started_at = read_boot_time();
                self.context.pacer.record_applied(started_at, &batch);
                // Stored results outlast a repair of the rows, and no checksum covers them.
                writer.set_divergent(self.context.checksums.is_divergent());
                writer.set_sole_member(is_only_voter(&self.context, &state.membership));
                if is_own_entry {
                    writer.start_result_recording();
                }
                let mut deletions = EntryDeletions::default();
                let mut results =
                    writer.apply_commands(timestamp, &commands, |command, collection| {
                        deletions.add_command(command, collection);
                    });
                deletions.add_removed_rows(writer);
                (self.context.deletion_history.lock())
                    .record_entry(deletions, self.context.store.get_applied_timestamp());
                if is_own_entry {
                    let (checksums, store) = (&self.context.checksums, &self.context.store);
                    checksums.hide_disputed_results(store, &commands, &mut results);
                }
                self.attach_refusal_watermarks(&mut results);
                let finished_at = read_boot_time();
                policy.record_apply(started_at, finished_at);
                let copied_bytes = writer.get_derived_bytes() as u64;
                if copied_bytes > 0 && !is_own_entry {
                    let free_bytes = self.context.health.get_free_memory_bytes();
                    copy_pacer.record_copy(finished_at, copied_bytes, free_bytes);
                }
                let apply_us = (finished_at - started_at).as_micros();
                tracing::trace!(target: TIMING_TARGET, apply_us);
                return results;
            }
            EntryPayload::Membership(membership) => {
                let membership = StoredMembership::new(Some(entry.log_id), membership);
                self.context
                    .merge_member_history(&MemberHistory::from_change(
                        &state.membership,
                        &membership,
                    ));
                state.membership = membership;
            }
            EntryPayload::Normal(Proposal::Rejoin { .. } | Proposal::RejoinWithRecord { .. })
            | EntryPayload::Blank => {}
        }
        Vec::new()
    }

    /// A refusal is an answer from the applied state, which its session's later reads must cover.
    fn attach_refusal_watermarks(&self, results: &mut CommandResults) {
        for error in results
            .iter_mut()
            .filter_map(|result| result.as_mut().err())
        {
            if !error.code.is_retryable() {
                error.watermark = Some(Watermark(self.context.store.get_applied_timestamp()));
            }
        }
    }

    /// Applies the complete spool.
    fn install_difference(&self, generation: u64) -> io::Result<()> {
        let _checkpoint_guard = self.checkpoint_lock.lock();
        let mut inner = self.inner.lock();
        self.check_generation(generation)?;
        let Context {
            checksums, store, ..
        } = &*self.context;
        let log_state = encode_incomplete_state(&self.encode_state(&mut inner)?);
        let was_unverified = checksums.is_unverified();
        checksums.mark_unverified(store)?;
        inner.incomplete_log_state = log_state;
        self.apply_spool(&mut inner).inspect_err(|_| {
            if store.is_complete() && !was_unverified {
                checksums.clear_unverified(store);
            }
        })
    }

    /// Continues an application of the spool that has failed, or waits for one that is running.
    pub(crate) fn resume_difference(&self) -> io::Result<()> {
        let _checkpoint_guard = self.checkpoint_lock.lock();
        let mut inner = self.inner.lock();
        match self.context.store.is_complete() {
            true => Ok(()),
            false => self.apply_spool(&mut inner),
        }
    }

    fn apply_spool(&self, inner: &mut Inner) -> io::Result<()> {
        let context = &*self.context;
        let _download_guard = context.download_lock.lock();
        let on_start = |timestamp, log_state: &[u8]| self.announce_copy(timestamp, log_state);
        let directory = context.get_download_directory();
        let result = inner
            .writer
            .apply_spool(&directory, &inner.incomplete_log_state, on_start);
        if let Some(error) = result.as_ref().err().filter(|error| error.is_corruption())
            && !context.store.is_complete()
        {
            // Neither state can be reached. A restart sets the files aside.
            let cause = format!("a partly applied state transfer is corrupt: {error}");
            tidegate_store::request_restart(cause);
        }
        inner.state = AppliedState::decode(&result?.log_state)?;
        context.checksums.clear_load_mismatch(&context.store);
        Ok(())
    }

    /// Must precede the first read of a peer's state at `timestamp`. Under the old epoch, that
    /// would return an invalid token.
    fn announce_copy(&self, timestamp: Timestamp, log_state: &[u8]) {
        let context = &*self.context;
        // The receiver has decoded the same bytes.
        if let Ok(state) = AppliedState::decode(log_state) {
            state.publish_history(context);
        }
        (context.deletion_history.lock()).record_unknown_deletions(timestamp);
        context.checksums.mark_copied(timestamp);
    }
}

type UnsentResults = Option<(ApplyResponder<Types>, CommandResults)>;

fn send_results(unsent: UnsentResults) {
    if let Some((responder, results)) = unsent {
        responder.send(results);
    }
}

/// Adapts [`Applier`] to openraft.
#[derive(Clone)]
pub(crate) struct StateMachine {
    applier: Arc<Applier>,
    generation: u64,
}

impl StateMachine {
    pub(crate) fn new(applier: Arc<Applier>) -> Self {
        Self {
            generation: applier.generation.load(Ordering::SeqCst),
            applier,
        }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let read_state = |applier: &Applier| Ok(applier.inner.lock().state.clone());
        let state = self.applier.run_blocking(read_state).await?;
        Ok((state.last_applied, state.membership))
    }

    async fn apply<S>(&mut self, entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut entries: VecDeque<_> = entries.try_collect().await?;
        let (applier, generation) = (&self.applier, self.generation);
        while !entries.is_empty() {
            let has_backlog = applier.context.store.check_checkpoint_backlog().is_err();
            let (is_checkpoint_due, delay) =
                applier.inner.try_lock().map_or((false, None), |mut inner| {
                    let pause = inner.copy_pacer.take_pause(read_boot_time());
                    let writer = &mut inner.writer;
                    (
                        has_backlog && writer.is_checkpoint_due(),
                        writer.take_throttle_delay().max(pause),
                    )
                });
            if is_checkpoint_due {
                applier.start_checkpoint().await;
            }
            if let Some(delay) = delay {
                tokio::time::sleep(delay).await;
                continue;
            }
            if let Some(mut inner) = applier.inner.try_lock()
                && inner
                    .policy
                    .is_inline(read_boot_time(), entries.iter().map(|(entry, _)| entry))
            {
                send_results(applier.apply_entries(&mut inner, generation, &mut entries)?);
                continue;
            }
            let apply = move |applier: &Applier| {
                let unsent =
                    applier.apply_entries(&mut applier.inner.lock(), generation, &mut entries)?;
                Ok((unsent, entries))
            };
            let unsent;
            (unsent, entries) = applier.run_blocking(apply).await?;
            send_results(unsent);
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMeta,
        data: SnapshotData,
    ) -> io::Result<()> {
        let (generation, expected) = (self.generation, meta.last_log_id);
        let install = move |applier: &Applier| {
            match data {
                SnapshotData::Local => Err(io::Error::other("the snapshot has no rows")),
                SnapshotData::Difference => applier.install_difference(generation),
            }?;
            // Raft continues after `expected`, and would otherwise skip or repeat entries.
            match applier.inner.lock().state.last_applied {
                actual if actual == expected => Ok(()),
                actual => Err(io::Error::other(format!(
                    "the installed rows have log id {actual:?}, expected {expected:?}"
                ))),
            }
        };
        self.applier.run_blocking(install).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = self.build_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = SnapshotData;

    /// Returns the checkpoint that the retention task has already written, so a failed checkpoint
    /// never stops Raft.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        Ok(get_checkpoint_state(&self.applier.context.store)?.into_snapshot(SnapshotData::Local))
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tidegate_store::difference::Spool;
    use tidegate_store::{ChangeBatch, ChangeListener, StoreOptions};

    use super::*;
    use crate::raft_types::make_log_id;
    use crate::rejoin::get_first_term;
    use crate::{LogConfig, Member};

    fn create_applier(directory: &Path) -> Arc<Applier> {
        let member = Member {
            replica: 0,
            url: "http://localhost:7420".into(),
            zone: "a".into(),
        };
        let config = LogConfig {
            flush_record_directory: None,
            ..LogConfig::new(directory.join("log"), member)
        };
        let (store, writer) =
            Store::open(&directory.join("rows"), StoreOptions::default()).unwrap();
        let context = Context::new(config, store, Default::default()).unwrap();
        Arc::new(Applier::new(Arc::new(context), writer).unwrap())
    }

    async fn apply_tick(machine: &mut StateMachine, term: u64, index: u64) -> io::Result<()> {
        let entry = Entry {
            log_id: make_log_id(term, index),
            payload: EntryPayload::Normal(Proposal::Commands {
                timestamp: Timestamp(index),
                batch: Default::default(),
            }),
        };
        machine
            .apply(futures::stream::iter([Ok((entry, None))]))
            .await
    }

    #[tokio::test]
    async fn a_checkpoint_starts_within_entries_that_copy_many_vectors() {
        use tidegate_core::command::{AttributeUpdate, Operation, RowChanges, Upsert, Write};

        use crate::batch::{BatchPart, join_parts};

        const DIMENSION: usize = 4096;
        let ids = Vec::from_iter((0..64).map(|id: u32| id.to_string()));
        let settings = tidegate_core::CollectionSettings::new(DIMENSION, tidegate_core::Metric::L2);
        let upserts = ids
            .iter()
            .map(|id| Upsert::new(id, &[1.0; DIMENSION], "{}"));
        let attributes = r#"{"a":1}"#;
        let updates = ids.iter().map(|id| AttributeUpdate { id, attributes });
        let mut operations = vec![
            Operation::from_settings(settings),
            Operation::from_write(Write {
                upserts: upserts.collect(),
                ..Write::default()
            }),
        ];
        // Each copies 1 MiB.
        let update = Operation::ChangeRows(RowChanges {
            updates: updates.collect(),
            ..RowChanges::default()
        });
        operations.extend(vec![update; 100]);
        let entries = (0..).zip(operations).map(|(index, operation)| {
            let command = Command {
                request_id: None,
                collection: "notes",
                operation,
            };
            let entry = Entry {
                log_id: make_log_id(1, index),
                payload: EntryPayload::Normal(Proposal::Commands {
                    timestamp: Timestamp(index + 1),
                    batch: join_parts([BatchPart::Command(command.encode().into())].iter()),
                }),
            };
            Ok((entry, None))
        });
        let directory = tempfile::tempdir().unwrap();
        let applier = create_applier(directory.path());
        let mut machine = StateMachine::new(applier.clone());
        let entries = futures::stream::iter(Vec::from_iter(entries));
        machine.apply(entries).await.unwrap();

        assert_eq!(applier.get_last_applied(), Some(make_log_id(1, 101)));
        drop(applier.checkpoint_lock.lock());
        let saved = get_checkpoint_state(&applier.context.store).unwrap();
        let saved_index = saved.last_applied.expect("no checkpoint was written").index;
        assert!((60..=82).contains(&saved_index), "{saved_index}");
    }

    #[tokio::test]
    async fn an_entry_that_does_not_follow_the_last_applied_one_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let applier = create_applier(directory.path());
        let mut machine = StateMachine::new(applier.clone());
        apply_tick(&mut machine, 2, 0).await.unwrap();
        for (term, index) in [(2, 2), (3, 0), (1, 1)] {
            apply_tick(&mut machine, term, index).await.unwrap_err();
        }
        assert_eq!(applier.get_last_applied(), Some(make_log_id(2, 0)));
    }

    /// Gives `receiver` the complete spool that replaces its state with that of `source`.
    fn spool_state(source: &Applier, receiver: &Applier) {
        let state = source.pin_source_state(Timestamp::ZERO).unwrap();
        let directory = receiver.context.get_download_directory();
        Spool::write_difference(&directory, &state, &receiver.context.store).unwrap();
    }

    /// Records the applied epoch when a checkpoint's rows become visible.
    struct EpochRecorder(Arc<Context>, Mutex<Option<u32>>);

    impl ChangeListener for EpochRecorder {
        fn on_changes(&self, _: &ChangeBatch) {
            self.on_reset();
        }

        fn on_reset(&self) {
            (self.1.lock()).get_or_insert(self.0.identity.get_applied_epoch());
        }
    }

    #[tokio::test]
    async fn the_epoch_of_a_checkpoint_is_known_before_its_rows_are_visible() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, applier] = directories
            .each_ref()
            .map(|root| create_applier(root.path()));
        let mut machine = StateMachine::new(source.clone());
        apply_tick(&mut machine, get_first_term(7), 0)
            .await
            .unwrap();
        spool_state(&source, &applier);

        let recorder = Arc::new(EpochRecorder(applier.context.clone(), Mutex::default()));
        let _subscription = applier.context.store.subscribe(recorder.clone());
        applier.install_difference(0).unwrap();
        assert_eq!(*recorder.1.lock(), Some(7));
    }

    #[tokio::test]
    async fn a_stopped_instance_installs_no_checkpoint() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [source, applier] = directories
            .each_ref()
            .map(|root| create_applier(root.path()));
        apply_tick(&mut StateMachine::new(source.clone()), 1, 0)
            .await
            .unwrap();
        source.write_checkpoint().unwrap();

        let mut stopped = StateMachine::new(applier.clone());
        applier.invalidate_state_machines();
        let mut successor = StateMachine::new(applier.clone());
        for index in 0..=2 {
            apply_tick(&mut successor, 1, index).await.unwrap();
        }
        spool_state(&source, &applier);
        let state = get_checkpoint_state(&source.context.store).unwrap();
        let stale = state.into_snapshot(SnapshotData::Difference);
        let result = stopped.install_snapshot(&stale.meta, stale.snapshot).await;
        assert_eq!(applier.context.store.get_applied_timestamp(), Timestamp(2));
        assert!(result.is_err());
    }
}
