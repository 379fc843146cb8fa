//! The writer's handle.

use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::{io, mem};

use tidegate_core::command::CommandOutcome;
use tidegate_core::{Command, Result, Timestamp};

use crate::checkpoint::{CheckpointJob, Checkpointer};
use crate::first_results::FirstResults;
use crate::state::{BatchEffects, State};
use crate::{Checkpoint, ResolvedChange, Store, StoreError};

/// Slots that each batch may reclaim beyond four times those that the previous batch filled. This
/// bounds the pause after a large delete, or after a long-lived snapshot is dropped.
const BASE_RECLAMATION_BUDGET: usize = 4096;

/// A batch counts as this many bytes toward the next checkpoint, so that ticks are truncated too.
const BATCH_OVERHEAD_BYTES: usize = 128;

/// Applies the log to the store. Dropping it cancels a running checkpoint.
pub struct StoreWriter {
    store: Arc<Store>,
    pub(crate) state: State,
    checkpointer: Option<Checkpointer>,
    previous_insertion_count: usize,
    previous_derived_bytes: usize,
    previous_changes: Vec<crate::TableChanges>,
}

impl StoreWriter {
    pub(crate) fn new(
        store: Arc<Store>,
        mut state: State,
        checkpointer: Option<Checkpointer>,
    ) -> Self {
        let load_results = |directory| FirstResults::load(directory, state.timestamp);
        match store.get_directory().map(load_results) {
            Some(Ok(results)) => state.first_results = results,
            Some(Err(error)) => tracing::warn!(%error, "cannot read the first results of writes"),
            None => {}
        }
        Self {
            store,
            state,
            checkpointer,
            previous_insertion_count: 0,
            previous_derived_bytes: 0,
            previous_changes: Vec::new(),
        }
    }

    /// Returns the readers' handle.
    pub fn get_store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Sets whether the rows are known to be wrong. While `is_divergent`, commands apply as usual,
    /// but the stored result of each new `request_id` is `OUTCOME_UNKNOWN`.
    pub fn set_divergent(&mut self, is_divergent: bool) {
        self.state.is_divergent = is_divergent;
    }

    /// Sets whether the node is the only voter, so that no peer may have a damaged row. While `is_sole_member`, a step of a staged write
    /// that reads one fails without asking the peers.
    pub fn set_sole_member(&mut self, is_sole_member: bool) {
        self.state.is_sole_member = is_sole_member;
    }

    /// Declares that no earlier process has applied the next batch. From then on, a sole member that
    /// replays a write over a placeholder knows its first result.
    pub fn start_result_recording(&mut self) {
        let state = &mut self.state;
        if let Some(directory) = self.store.get_directory()
            && state.is_recording_results()
            && let Err(error) = (state.first_results).start_recording(directory, state.timestamp)
        {
            tracing::debug!(%error, "cannot record the first results of writes yet");
        }
    }

    /// Applies encoded [`Command`]s in order and returns their results. `on_success` receives each
    /// one whose result is `Ok`, with the name of its collection in place of an alias.
    ///
    /// Each command, refused or not, takes the timestamp max(previous + 1, `proposed`). A repeated
    /// `request_id` returns the result of its first copy. An empty batch is a tick, which raises the
    /// applied timestamp to `proposed`. Snapshots see the batch only when all of it is applied.
    /// From cluster version 2, timestamps that lead `proposed` keep advancing at nearly its rate.
    ///
    /// The call writes to the disk only for a sole member's delete by filter, or write that long strings
    /// have decided; see
    /// [`take_throttle_delay`](Self::take_throttle_delay).
    pub fn apply_commands(
        &mut self,
        proposed: Timestamp,
        commands: &[impl AsRef<[u8]>],
        on_success: impl FnMut(&Command<'_>, &str),
    ) -> Vec<Result<CommandOutcome>> {
        let _batch = self.store.running_batches.enter();
        self.reclaim_memory(commands.is_empty());
        let (results, effects) =
            self.state
                .apply_batch(proposed, commands, &self.store.registry, on_success);
        if let Some(directory) = self.store.get_directory()
            && let Err(error) = self
                .state
                .first_results
                .save_results(directory, &self.store)
        {
            tracing::warn!(%error, "cannot store the first result of a write");
            self.store.request_checkpoint();
        }
        let command_bytes = commands.iter().map(|command| command.as_ref().len()).sum();
        self.publish(effects, command_bytes);
        results
    }

    /// Like [`apply_commands`](Self::apply_commands), but returns only the commit timestamps.
    pub fn apply_batch(
        &mut self,
        proposed: Timestamp,
        commands: &[impl AsRef<[u8]>],
    ) -> Vec<Result<Timestamp>> {
        let results = self
            .apply_commands(proposed, commands, |_, _| {})
            .into_iter();
        results.map(|result| Ok(result?.timestamp)).collect()
    }

    /// Applies `changes` as one batch, and raises the applied timestamp to `timestamp`.
    ///
    /// Their timestamps must be above the applied one and at most `timestamp`. The changes to one
    /// collection, and those to the catalog, must be in timestamp order. `size_bytes` is the size of their
    /// encoding, which counts toward the next checkpoint.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` if a change does not fit the state. Snapshots then see none of the batch,
    /// and the writer must be dropped without another call.
    pub fn apply_resolved(
        &mut self,
        timestamp: Timestamp,
        changes: &[ResolvedChange<'_>],
        size_bytes: usize,
    ) -> Result<()> {
        self.reclaim_memory(changes.is_empty());
        let effects = self.state.apply_resolved(timestamp, changes)?;
        self.publish(effects, size_bytes);
        Ok(())
    }

    pub(crate) fn reclaim_memory(&mut self, is_tick: bool) {
        let registry = &self.store.registry;
        // An idle log has only one batch a second.
        let budget = BASE_RECLAMATION_BUDGET * if is_tick { 8 } else { 1 }
            + 4 * self.previous_insertion_count;
        if let Some(checkpointer) = &self.checkpointer {
            for id in checkpointer.take_redirected_tables() {
                self.state.schedule_reclamation(id);
            }
        }
        self.state.reclaim(registry, budget);
    }

    /// Shows a batch of `size_bytes` to snapshots and listeners.
    pub(crate) fn publish(&mut self, effects: BatchEffects, size_bytes: usize) {
        let tables = effects.changes.tables.iter();
        self.previous_insertion_count = tables.map(|table| table.inserted.len()).sum();
        self.previous_derived_bytes = effects.derived_bytes;
        let registry = &self.store.registry;
        for listener in registry.publish(self.state.timestamp, effects.catalogs) {
            listener.on_changes(&effects.changes);
        }
        if self.state.timestamp.0 > self.store.counting_start.load(Ordering::Relaxed) {
            self.store
                .total_written_bytes
                .fetch_add(effects.inserted_bytes as u64, Ordering::Release);
        }
        if effects.has_metadata_update {
            self.store.metadata_sender.send_replace(());
        }
        if let Some(checkpointer) = &mut self.checkpointer {
            checkpointer.record_deletes(&effects.changes);
            checkpointer.record_scan_cost(effects.scan_cost_bytes as u64);
            checkpointer.record_write(
                (BATCH_OVERHEAD_BYTES + size_bytes + effects.derived_bytes) as u64,
                effects.external_bytes as u64,
            );
        }
        self.previous_changes = effects.changes.tables;
    }

    /// Returns the name of each collection that the last batch has changed, with the keys of the rows
    /// that it has removed. Call it right after [`apply_commands`](Self::apply_commands).
    pub fn iter_removed_keys(
        &self,
    ) -> impl Iterator<Item = (&str, impl Iterator<Item = tidegate_core::RowKey>)> {
        self.previous_changes.iter().filter_map(|changes| {
            let table = self.state.find_table_writer(changes.collection)?;
            Some((&*table.collection.name, table.iter_removed_keys(changes)))
        })
    }

    /// Returns the agreed timestamp, if any, between the applied state and a batch `proposed` next.
    pub fn find_checksum_timestamp(&self, proposed: Timestamp) -> Option<Timestamp> {
        let applied = self.state.timestamp;
        let next = self.state.requests.lock().predict_batch_start(
            proposed,
            applied,
            self.state.catalog.get_cluster_version(),
        );
        crate::ChecksumSample::find_timestamp(applied, next)
    }

    /// Raises the applied timestamp to `proposed`, like an empty batch.
    pub fn apply_tick(&mut self, proposed: Timestamp) {
        self.apply_batch(proposed, &[] as &[&[u8]]);
    }

    /// Returns how long to pause before the next batch, if long vectors arrive much faster than a
    /// checkpoint writes them. Without the pause they would fill the memory. The caller must ask again
    /// after each pause, and start a checkpoint that is due.
    pub fn take_throttle_delay(&mut self) -> Option<std::time::Duration> {
        self.checkpointer.as_mut()?.take_throttle_delay()
    }

    /// Returns the size of the row versions that the updates of the last batch derived from stored rows.
    pub fn get_derived_bytes(&self) -> usize {
        self.previous_derived_bytes
    }

    /// Returns whether enough was written since the last checkpoint, and none is running.
    pub fn is_checkpoint_due(&self) -> bool {
        self.checkpointer.as_ref().is_some_and(Checkpointer::is_due)
    }

    /// Starts a background checkpoint of the applied state, together with `log_state`.
    ///
    /// `on_done` runs on the checkpoint thread once the checkpoint is durable or has failed. A failure
    /// leaves the previous checkpoint intact. Checkpoints complete in the order of these calls.
    pub fn start_checkpoint(
        &mut self,
        log_state: Vec<u8>,
        on_done: impl FnOnce(Result<Arc<Checkpoint>, StoreError>) + Send + 'static,
    ) {
        let Some(checkpointer) = &mut self.checkpointer else {
            return on_done(Err(create_in_memory_error()));
        };
        let changed_slots = self.state.take_unsaved_slots();
        let mut requests = self.state.requests.lock();
        let job = CheckpointJob {
            snapshot: self.store.pin_latest(),
            changed_slots,
            log_state,
            requests: requests.take_unsaved_records(),
            window: requests.create_summary(),
        };
        drop(requests);
        checkpointer.submit(job, self.state.count_slots(), Box::new(on_done));
    }

    /// Writes a checkpoint and waits until it is durable.
    pub fn write_checkpoint(&mut self, log_state: Vec<u8>) -> Result<Arc<Checkpoint>, StoreError> {
        let (sender, receiver) = mpsc::channel();
        self.start_checkpoint(log_state, move |result| drop(sender.send(result)));
        self.checkpointer.iter().for_each(Checkpointer::end_pacing);
        receiver.recv().unwrap_or(Err(StoreError::Cancelled))
    }

    /// Replaces all state by the checkpoint whose files are in `staging_directory`.
    ///
    /// The files are verified and then moved, so the directory must be on the store's file system.
    /// Running checkpoints are cancelled and subscriptions end. Existing snapshots keep the old rows.
    /// After an error the state in memory is unchanged.
    pub fn install_checkpoint(
        &mut self,
        staging_directory: &Path,
    ) -> Result<Arc<Checkpoint>, StoreError> {
        self.install_verified_checkpoint(staging_directory, |_, _| Ok(()), |_| {})
    }

    /// Like [`install_checkpoint`](Self::install_checkpoint), but changes nothing unless
    /// `verify_rows` accepts the checkpoint's log state and the checksum of its rows.
    /// `on_installed` runs once the installation cannot fail, before any reader sees the new rows.
    pub fn install_verified_checkpoint(
        &mut self,
        staging_directory: &Path,
        verify_rows: impl FnOnce(&[u8], crate::Checksum) -> io::Result<()>,
        on_installed: impl FnOnce(&Checkpoint),
    ) -> Result<Arc<Checkpoint>, StoreError> {
        let checkpointer = self
            .checkpointer
            .as_mut()
            .ok_or_else(create_in_memory_error)?;
        let (checkpoint, state) = checkpointer.install(staging_directory, verify_rows)?;
        on_installed(&checkpoint);
        self.state = state;
        let loaded = mem::replace(&mut self.state.requests, Arc::clone(&self.store.requests));
        mem::swap(&mut *loaded.lock(), &mut *self.store.requests.lock());
        for listener in self
            .store
            .registry
            .reset(self.state.timestamp, self.state.catalog.clone())
        {
            listener.on_reset();
        }
        self.store.metadata_sender.send_replace(());
        Ok(checkpoint)
    }
}

fn create_in_memory_error() -> StoreError {
    StoreError::Io(io::Error::new(
        io::ErrorKind::Unsupported,
        "an in-memory store has no checkpoints",
    ))
}

#[cfg(test)]
impl StoreWriter {
    /// Applies `operation` to the collection `notes`.
    pub(crate) fn apply_operation(&mut self, operation: tidegate_core::command::Operation<'_>) {
        let command = tidegate_core::Command {
            request_id: None,
            collection: "notes",
            operation,
        };
        self.apply_batch(Timestamp(1), &[command.encode()])
            .remove(0)
            .unwrap();
    }
}
