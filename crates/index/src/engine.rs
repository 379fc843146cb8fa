//! The engine: owns the indexes of a node and the threads that maintain them.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidegate_core::{CollectionId, Timestamp, Watermark};
use tidegate_scheduler::WorkClass;
use tidegate_store::Store;
use tidegate_store::disk::{DamageHandling, set_damage_handling};
use tokio::sync::watch;

use crate::attribute::compactor::run_compactor;
use crate::calibration::calibrator::run_calibrator;
use crate::catch_up::CatchUpTracker;
use crate::checkpoint::checkpointer::{purge_files, run_checkpointer};
use crate::checkpoint::{read_timestamps, remove_all_files};
use crate::context::{EngineContext, EngineOptions};
use crate::engine_state::EngineState;
use crate::pipeline::Pipeline;
use crate::pipeline::indexer::run_indexer;
use crate::pipeline::pools::IndexPools;
use crate::read::{Lag, ReadTarget, ReadView, ViewRefusal};
use crate::status::{self, EngineStatus};

/// Builds the indexes of every collection in a [`Store`], and opens views for reads.
pub struct IndexEngine {
    state: Arc<EngineState>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl IndexEngine {
    /// Starts indexing `store` in the background, with index checkpoints in `directory`.
    ///
    /// # Errors
    ///
    /// Fails if `directory` cannot be created or a thread cannot be started.
    pub fn start(store: Arc<Store>, directory: &Path, options: EngineOptions) -> io::Result<Self> {
        let saved_timestamps = match tidegate_store::file::create_directory(directory) {
            // Saved indexes only shorten the next start.
            Err(error) if tidegate_store::file::is_out_of_space(&error) => Default::default(),
            created => created.and_then(|()| read_timestamps(directory))?,
        };
        let pools = IndexPools::start(options.thread_count)?;
        let context = Arc::new(EngineContext::new(
            options,
            directory.to_owned(),
            saved_timestamps,
        ));
        let engine = Self {
            state: Arc::new(EngineState {
                pipeline: ArcSwap::from_pointee(Pipeline::start(&store, &context)),
                store,
                context,
                catch_up: CatchUpTracker::default(),
                file_lock: Mutex::new(()),
            }),
            threads: Mutex::default(),
        };
        engine.spawn_thread(WorkClass::Replication, "indexer", move |state| {
            run_indexer(state, &pools)
        })?;
        // No write waits for a merge, and a large one would take most of a single core from searches.
        engine.spawn_thread(WorkClass::Interactive, "index-compact", run_compactor)?;
        // It limits its own CPU time, and lowers that of searches, so they must not starve it.
        engine.spawn_thread(WorkClass::Interactive, "index-calibrate", |state| {
            // It changes no index, so searches need not test the rows that it cannot read.
            set_damage_handling(DamageHandling::Substitute);
            run_calibrator(state)
        })?;
        engine.spawn_thread(WorkClass::Maintenance, "index-save", run_checkpointer)?;
        Ok(engine)
    }

    /// Removes the saved indexes of a stopped engine from `directory`, and no other file.
    ///
    /// # Errors
    ///
    /// Fails if `directory` exists and cannot be listed, or a file cannot be removed.
    pub fn remove_files(directory: &Path) -> io::Result<()> {
        remove_all_files(directory)
    }

    fn spawn_thread(
        &self,
        class: WorkClass,
        name: &str,
        run: impl FnOnce(&EngineState) + Send + 'static,
    ) -> io::Result<()> {
        let state = Arc::clone(&self.state);
        let thread = class.spawn_thread(name, move || {
            // All collections share these threads, so none may wait for the deletion of a damaged row.
            set_damage_handling(DamageHandling::RecordedSubstitute);
            run(&state)
        })?;
        self.threads.lock().push(thread);
        Ok(())
    }

    /// Opens a view at the newest timestamp that the indexes of `target` cover. It does not wait.
    ///
    /// # Errors
    ///
    /// [`Lag`] if that timestamp is below `minimum`, or an index of `target` is catching up.
    pub fn open_view(&self, target: ReadTarget<'_>, minimum: Timestamp) -> Result<ReadView, Lag> {
        ReadView::open(&self.state, target, minimum)
    }

    /// Opens a view at exactly `timestamp`. It does not wait.
    ///
    /// # Errors
    ///
    /// [`ViewRefusal`] if the indexes of `target` do not cover `timestamp` yet, or any more.
    pub fn open_view_at(
        &self,
        target: ReadTarget<'_>,
        timestamp: Timestamp,
    ) -> Result<ReadView, ViewRefusal> {
        ReadView::open_at(&self.state, target, timestamp)
    }

    /// Keeps `timestamp` available to [`open_view_at`](Self::open_view_at) for another history
    /// duration. If it has expired already, no later timestamp expires in that time.
    pub fn retain_history(&self, timestamp: Timestamp) {
        self.state.pipeline.load().retain_history(timestamp);
    }

    /// Declares whether the node is near its memory alarm. If so, a history of many rows is shortened,
    /// despite [`retain_history`](Self::retain_history). A state transfer resets this.
    pub fn set_memory_low(&self, is_memory_low: bool) {
        self.state.pipeline.load().set_memory_low(is_memory_low);
    }

    /// Declares whether other nodes keep the vector indexes. If so, this engine drops its own,
    /// answers searches by exact scans, and retains at least [`SHARDED_HISTORY_DURATION`](crate::SHARDED_HISTORY_DURATION)
    /// of history.
    pub fn set_sharded(&self, is_sharded: bool) {
        self.state.context.set_sharded(is_sharded);
    }

    /// Declares a `rebuild` request at `timestamp`, before the store applies it at an earlier one.
    pub fn declare_rebuild(&self, collection: CollectionId, timestamp: Timestamp) {
        let applied_timestamp = self.state.store.get_applied_timestamp();
        self.state
            .context
            .invalidate_checkpoint(collection, applied_timestamp, timestamp);
    }

    /// Returns a receiver that is notified after any watermark moves.
    pub fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.state.context.subscribe_watermarks()
    }

    /// Returns the lowest watermark of the serving indexes, in constant time.
    pub fn get_watermark(&self) -> Watermark {
        Watermark(self.state.pipeline.load().feed.get_lowest_watermark())
    }

    /// Returns whether every index can serve searches, in constant time.
    pub fn is_ready(&self) -> bool {
        self.state.pipeline.load().is_ready()
    }

    /// Returns the state of every index.
    pub fn get_status(&self) -> EngineStatus {
        status::get_status(&self.state)
    }

    /// Returns the memory of the attribute indexes of all collections.
    pub fn sum_attribute_index_bytes(&self) -> usize {
        let collections = self.state.pipeline.load().feed.collections.load_full();
        collections
            .values()
            .map(|collection| collection.attributes.structure.index.get_memory_bytes())
            .sum()
    }

    /// Returns false while searches of a large collection cost several times the usual, because its
    /// stopping rule has not been fitted at about its present size.
    pub fn is_calibrated(&self) -> bool {
        crate::calibration::readiness::is_calibrated(&self.state)
    }

    /// Returns whether searches have their lasting cost: the engine [is calibrated](Self::is_calibrated),
    /// and the largest collections have finished their training and have a precise stopping rule.
    pub fn is_warm(&self) -> bool {
        crate::calibration::readiness::is_warm(&self.state)
    }

    /// Declares whether searches wait for [`is_warm`](Self::is_warm). If so, calibration takes a whole core.
    pub fn set_warming_up(&self, is_warming_up: bool) {
        let context = &self.state.context;
        context
            .is_warming_up
            .store(is_warming_up, Ordering::Relaxed);
    }

    /// Stops or resumes insertion. During a long log replay, most inserted rows would be
    /// superseded before any search could use them. Expired rows are still reclaimed.
    pub fn set_paused(&self, is_paused: bool) {
        self.state.context.set_paused(is_paused);
    }

    /// Injects a fault: indexes cover each change only `delay` after the store applied it.
    pub fn set_indexing_delay(&self, delay: Duration) {
        self.state.context.set_indexing_delay(delay);
    }

    /// Replaces every index file that may describe an expired row. It blocks.
    ///
    /// # Errors
    ///
    /// Fails if an index is being built, or such a file can be neither replaced nor removed.
    pub fn purge_files(&self) -> io::Result<()> {
        purge_files(&self.state)
    }

    /// Stops the threads, after saving the indexes that have changed. Dropping the engine does too.
    pub fn shutdown(&self) {
        self.state.context.request_stop();
        for thread in self.threads.lock().drain(..) {
            if let Err(panic) = tidegate_scheduler::run_without_disk_pacing(|| thread.join())
                && !std::thread::panicking()
            {
                std::panic::resume_unwind(panic);
            }
        }
    }
}

impl Drop for IndexEngine {
    fn drop(&mut self) {
        self.shutdown();
    }
}
