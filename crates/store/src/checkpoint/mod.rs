//! Incremental checkpoints.
//!
//! A checkpoint is a manifest and the files that it lists. Each checkpoint writes the rows
//! and deduplication entries since the previous one, rewrites the live rows of the emptiest
//! segments, and shares all other files with its predecessor. The manifest has one bit for each
//! stored row, so deletions need no tombstones and segments have no order. Long vectors and long
//! attributes are in [record files](records), which are never compacted and not read at a start.
//!
//! A crash at any point leaves a complete checkpoint: the file `current` is replaced only after all
//! new files are durable, and old files are removed only after that.
//!
//! Below cluster version 4, segments hold whole rows. Checkpoints convert them after the upgrade.
//! Writes are synchronized at least every 1 MiB, and those of records are [paced](job_control), so
//! that the log's `fsync` never queues behind much data.
//! `docs/internals/storage.md` lists the files.

mod block_loader;
mod compaction;
mod directory;
mod entry;
mod erasure;
mod installation;
mod inventory;
mod job_control;
mod load;
pub(crate) mod manifest;
mod purge;
mod record_plan;
mod records;
mod repair;
mod requests;
mod save;
mod saved_table;
mod segment;
mod segment_writer;
mod stored_sizes;

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use arc_swap::{ArcSwap, ArcSwapOption};
use directory::CheckpointDirectory;
use erasure::finish_erasure;
use installation::{StagedCheckpoint, StagingCopy};
use job_control::JobControl;
pub use load::LoadProgress;
use load::{load_checkpoint, load_verified_checkpoint};
use manifest::{FileKind, Manifest};
use parking_lot::{Mutex, MutexGuard};
pub(crate) use purge::StorageHandle;
use save::SavedState;
use stored_sizes::StoredSizes;
use tidegate_core::{CollectionId, Error, Timestamp};
use tidegate_scheduler::WorkClass;

use crate::deduplication::{RequestChunk, WindowSummary};
use crate::disk::get_cache_bytes;
use crate::pins::PinRegistry;
use crate::state::State;
use crate::table::SlotWords;
use crate::verification::{DamagePolicy, has_marker, is_damage_accepted, remove_marker};
use crate::{ChangeBatch, Checksum, Slot, Snapshot, Store, StoreError, StoreOptions};

/// A larger store writes at least this many bytes a slot between two checkpoints, up to the maximum.
/// More of its versions then expire before they are saved.
const MIN_INTERVAL_BYTES_PER_SLOT: u64 = 32;
const MAX_EXTENDED_INTERVAL_BYTES: u64 = 128 << 20;

/// Deleting a quarter of the stored bytes makes a checkpoint due, if that is at least this much.
const MIN_DELETED_BYTES: u64 = 1 << 20;

/// Beyond this many bytes of long vectors and attributes that wait for the next checkpoint, the writer is slowed.
const MAX_UNSAVED_EXTERNAL_BYTES: u64 = 128 << 20;
/// The rate at twice that size.
const THROTTLED_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(1);
/// Shorter delays are below a timer's resolution, and accumulate.
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(2);
const BACKLOG_RETRY_AFTER_MS: u32 = 100;

/// Those bytes may take the free memory divided by this. A running checkpoint holds as many again.
const FREE_MEMORY_DIVISOR: u64 = 8;
/// Smaller checkpoints would spend their time in `fsync`.
const MIN_UNSAVED_LIMIT_BYTES: u64 = 8 << 20;
const CHECKPOINT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Returns the size of unsaved long vectors and attributes at which the writer waits for the running
/// checkpoint. The next one is due at half of it.
fn get_unsaved_limit_bytes() -> u64 {
    (get_cache_bytes() / FREE_MEMORY_DIVISOR).max(MIN_UNSAVED_LIMIT_BYTES)
}

/// The durable state at one timestamp.
#[derive(Debug)]
pub struct Checkpoint {
    /// The applied timestamp.
    pub timestamp: Timestamp,
    /// The bytes that the log passed when it started the checkpoint.
    pub log_state: Vec<u8>,
    /// Everything that [`install_checkpoint`](crate::StoreWriter::install_checkpoint) needs.
    pub files: Vec<CheckpointFile>,
}

impl Checkpoint {
    fn get_manifest_path(&self) -> &Path {
        &self
            .files
            .last()
            .expect("the manifest is the last file")
            .path
    }
}

/// A file of a checkpoint. Only the parts that the checkpoint does not use can change.
#[derive(Clone, Debug)]
pub struct CheckpointFile {
    /// The name of a copy. Copies with equal names differ only in unused parts, on every replica.
    pub name: String,
    /// The location on this replica.
    pub path: PathBuf,
    /// The size in bytes.
    pub size: u64,
}

pub(crate) struct CheckpointJob {
    pub snapshot: Snapshot,
    /// The slots that were filled or expired since the previous job.
    pub changed_slots: Vec<(CollectionId, SlotWords)>,
    pub log_state: Vec<u8>,
    /// The deduplication entries since the previous job.
    pub requests: Vec<RequestChunk>,
    pub window: WindowSummary,
}

pub(crate) type Completion = Box<dyn FnOnce(Result<Arc<Checkpoint>, StoreError>) + Send>;

type Task = Box<dyn FnOnce() + Send>;

struct Storage {
    directory: CheckpointDirectory,
    saved_state: SavedState,
}

impl Storage {
    /// Frees the retired extents that nothing can read.
    fn release_extents(&mut self, registry: &PinRegistry) {
        if !self.directory.is_superseded_checkpoint_held() {
            self.saved_state
                .records
                .release_extents(&registry.get_protection());
        }
    }

    /// Removes the files, and the ends of record files, that nothing uses.
    fn remove_unused_space(&mut self) -> std::io::Result<()> {
        let records = &mut self.saved_state.records;
        let result = records.truncate_files();
        self.directory.record_file_ids = records.list_file_ids().collect();
        result.and(self.directory.try_remove_obsolete_files())
    }
}

/// The state that the writer shares with the checkpoint thread.
struct Shared {
    storage: Mutex<Storage>,
    /// The id of the checkpoint thread.
    thread_id: std::thread::ThreadId,
    /// See [`SavedState::redirected_tables`].
    redirected_tables: Mutex<Vec<CollectionId>>,
    /// See [`SavedState::repaired_slots`].
    repaired_slots: Mutex<Vec<(CollectionId, Slot)>>,
    stored_sizes: ArcSwap<StoredSizes>,
    /// Makes a checkpoint due, however little was written.
    is_requested: AtomicBool,
    scarce_disk_bytes: Mutex<Option<u64>>,
    /// The size of the writes that no durable checkpoint covers.
    unsaved_bytes: AtomicU64,
    /// The timestamp of the last batch that expired a row or dropped a collection.
    last_expiry_timestamp: AtomicU64,
    /// Whether many vectors on the heap wait for a checkpoint that is due.
    has_backlog: AtomicBool,
    /// Whether something waits for the running checkpoint, which then does not pace its writes.
    is_urgent: Arc<AtomicBool>,
}

impl Shared {
    /// Locks `storage` for another thread than the checkpoint thread.
    fn lock_storage(&self) -> MutexGuard<'_, Storage> {
        self.end_pacing();
        self.storage.lock()
    }

    fn end_pacing(&self) {
        self.is_urgent.store(true, Ordering::Relaxed);
    }

    fn record_saved_state(&self, saved_state: &SavedState) {
        self.stored_sizes
            .store(Arc::new(StoredSizes::measure(saved_state)));
        self.is_requested.store(
            saved_state.is_compaction_pending || !self.repaired_slots.lock().is_empty(),
            Ordering::Relaxed,
        );
    }

    fn run_job(
        &self,
        job: CheckpointJob,
        written_bytes: u64,
        control: Arc<JobControl>,
    ) -> Result<Arc<Checkpoint>, StoreError> {
        let storage = &mut *self.storage.lock();
        storage.release_extents(job.snapshot.0.get_registry());
        let Storage {
            directory,
            saved_state,
        } = storage;
        saved_state.scarce_disk_bytes = *self.scarce_disk_bytes.lock();
        saved_state
            .repaired_slots
            .extend(self.repaired_slots.lock().drain(..));
        saved_state.submitted_bytes += written_bytes;
        let last_expiry = Timestamp(self.last_expiry_timestamp.load(Ordering::Acquire));
        let result = saved_state.save(job, last_expiry, directory, &control);
        self.redirected_tables
            .lock()
            .append(&mut saved_state.redirected_tables);
        if result.is_ok() {
            self.record_saved_state(saved_state);
            let saved_bytes = std::mem::take(&mut saved_state.submitted_bytes);
            self.unsaved_bytes.fetch_sub(saved_bytes, Ordering::Relaxed);
        }
        if let Err(error) = storage.remove_unused_space() {
            tracing::warn!(%error, "cannot remove obsolete checkpoint files");
        }
        result
    }
}

impl Store {
    /// Returns about the disk space that the next checkpoint needs for its new rows.
    pub fn get_unsaved_bytes(&self) -> u64 {
        self.storage
            .0
            .upgrade()
            .map_or(0, |shared| shared.unsaved_bytes.load(Ordering::Relaxed))
    }

    /// Returns `OVERLOADED` while long vectors arrive faster than checkpoints write them. Large writes
    /// should then wait, before the writer has to slow all commands.
    pub fn check_checkpoint_backlog(&self) -> Result<(), Error> {
        if self
            .storage
            .0
            .upgrade()
            .is_some_and(|shared| shared.has_backlog.load(Ordering::Relaxed))
        {
            let message = "vectors arrive faster than the disk stores them";
            return Err(Error::overloaded(message, BACKLOG_RETRY_AFTER_MS));
        }
        Ok(())
    }
}

/// Schedules checkpoints and owns the thread that writes them.
pub(crate) struct Checkpointer {
    pub path: PathBuf,
    options: StoreOptions,
    shared: Arc<Shared>,
    worker: Option<(mpsc::Sender<Task>, JoinHandle<()>)>,
    /// The checkpoint thread drops a job's control when the job ends.
    jobs: Vec<Weak<JobControl>>,
    interval_bytes: u64,
    written_bytes: u64,
    /// The estimated size of the stored rows that were deleted since the last checkpoint.
    deleted_bytes: u64,
    /// The replay cost of the filter scans since the last checkpoint. It needs no disk space.
    scan_cost_bytes: u64,
    /// The part of `written_bytes` that occupies the heap until the next checkpoint.
    external_bytes: u64,
    /// The pause that the writer's caller owes.
    throttle_delay: Duration,
    interval_started_at: Instant,
}

impl Checkpointer {
    pub fn open(
        path: &Path,
        options: StoreOptions,
        current: Arc<ArcSwapOption<Checkpoint>>,
        progress: &LoadProgress,
        policy: DamagePolicy,
        verify_rows: impl FnOnce(&[u8], Checksum) -> std::io::Result<()>,
    ) -> Result<(Self, State), StoreError> {
        let (mut directory, manifest_id) = CheckpointDirectory::open(path, current)?;
        let (mut state, mut saved_state) = (State::default(), SavedState::default());
        finish_erasure(path)?;
        let is_marked = has_marker(path)?;
        let policy = match is_damage_accepted(path)? {
            true => DamagePolicy::LoadPlaceholder,
            false => policy,
        };
        if let Some(staged) = StagedCheckpoint::resume(path, progress, verify_rows) {
            directory.commit_from(&staged.source, staged.id, staged.manifest)?;
            (state, saved_state) = (staged.state, staged.saved_state);
        } else if let Some(id) = manifest_id {
            let manifest = Manifest::read(&id.get_path(FileKind::Manifest, path))?;
            (state, saved_state) = match is_marked {
                true => load_verified_checkpoint(path, &manifest, progress, policy)?,
                false => load_checkpoint(path, &manifest, progress)?,
            };
            directory.publish(&directory.describe(id, &manifest)?);
        }
        // An interrupted installation may have left a copy.
        drop(StagingCopy::new(path));
        let has_replaced_rows = saved_state.has_replaced_rows;
        if is_marked && !has_replaced_rows {
            remove_marker(path)?;
        }
        directory.remove_obsolete_files();
        state.requests.lock().enable_checkpoints();
        let (sender, receiver) = mpsc::channel::<Task>();
        let run_jobs = move || receiver.into_iter().for_each(|run_job| run_job());
        // The thread is paced, but keeps the priority of the writer, which can wait for it.
        let thread = std::thread::Builder::new()
            .name("checkpoint".into())
            .spawn(|| WorkClass::Ingest.run(run_jobs))?;
        let mut checkpointer = Self {
            path: path.to_owned(),
            options,
            shared: Arc::new(Shared {
                thread_id: thread.thread().id(),
                stored_sizes: ArcSwap::from_pointee(StoredSizes::measure(&saved_state)),
                is_requested: AtomicBool::new(saved_state.is_compaction_pending),
                scarce_disk_bytes: Mutex::new(None),
                unsaved_bytes: AtomicU64::new(0),
                last_expiry_timestamp: AtomicU64::new(0),
                has_backlog: AtomicBool::new(false),
                is_urgent: Arc::default(),
                storage: Mutex::new(Storage {
                    directory,
                    saved_state,
                }),
                redirected_tables: Mutex::default(),
                repaired_slots: Mutex::default(),
            }),
            worker: Some((sender, thread)),
            jobs: Vec::new(),
            interval_bytes: 0,
            written_bytes: 0,
            deleted_bytes: 0,
            scan_cost_bytes: 0,
            external_bytes: 0,
            throttle_delay: Duration::ZERO,
            interval_started_at: Instant::now(),
        };
        checkpointer.start_interval(state.count_slots());
        (checkpointer.shared.is_requested).store(has_replaced_rows, Ordering::Relaxed);
        Ok((checkpointer, state))
    }

    /// The length is random, so that replicas that share a disk do not write at the same time.
    fn start_interval(&mut self, slot_count: u64) {
        let mean_bytes = self
            .options
            .checkpoint_interval_bytes
            .max((slot_count * MIN_INTERVAL_BYTES_PER_SLOT).min(MAX_EXTENDED_INTERVAL_BYTES));
        self.interval_bytes = (mean_bytes as f64 * rand::random_range(0.75..1.25)) as u64;
        self.interval_started_at = Instant::now();
        self.written_bytes = 0;
        self.deleted_bytes = 0;
        self.scan_cost_bytes = 0;
        self.shared.is_requested.store(false, Ordering::Relaxed);
        self.external_bytes = 0;
        self.shared.has_backlog.store(false, Ordering::Relaxed);
    }

    fn iter_running_jobs(&self) -> impl Iterator<Item = Arc<JobControl>> {
        self.jobs.iter().filter_map(Weak::upgrade)
    }

    fn cancel_jobs(&self) {
        self.iter_running_jobs().for_each(|job| job.cancel());
    }

    pub fn record_write(&mut self, size_bytes: u64, external_bytes: u64) {
        let excess_bytes = self
            .external_bytes
            .saturating_sub(self.interval_bytes.max(MAX_UNSAVED_EXTERNAL_BYTES));
        self.external_bytes += external_bytes;
        // The parts of a staged write can precede the last checkpoint.
        let added_bytes = size_bytes.max(self.external_bytes.saturating_sub(self.written_bytes));
        self.written_bytes += added_bytes;
        self.shared
            .unsaved_bytes
            .fetch_add(added_bytes, Ordering::Relaxed);
        let backlog_bytes = self.interval_bytes.max(MAX_UNSAVED_EXTERNAL_BYTES / 2);
        let has_backlog = self.external_bytes >= backlog_bytes.min(get_unsaved_limit_bytes() / 2);
        self.shared
            .has_backlog
            .store(has_backlog, Ordering::Relaxed);
        if has_backlog {
            self.shared.end_pacing();
        }
        if excess_bytes > 0 && self.iter_running_jobs().next().is_some() {
            // The rate falls as the excess grows, until it matches that of the disk.
            let bytes_per_second = THROTTLED_BYTES_PER_SECOND
                * (MAX_UNSAVED_EXTERNAL_BYTES as f64 / excess_bytes as f64).powi(2);
            let delay = Duration::from_secs_f64(external_bytes as f64 / bytes_per_second);
            self.throttle_delay = (self.throttle_delay + delay).min(MAX_THROTTLE_DELAY);
        }
    }

    /// Makes the submitted checkpoints write at full speed.
    pub fn end_pacing(&self) {
        self.shared.end_pacing();
    }

    pub fn record_scan_cost(&mut self, cost_bytes: u64) {
        self.scan_cost_bytes += cost_bytes;
    }

    pub fn take_throttle_delay(&mut self) -> Option<Duration> {
        if self.external_bytes >= get_unsaved_limit_bytes()
            && self.iter_running_jobs().next().is_some()
        {
            return Some(CHECKPOINT_POLL_INTERVAL);
        }
        (self.throttle_delay >= MIN_THROTTLE_DELAY)
            .then(|| std::mem::take(&mut self.throttle_delay))
    }

    pub fn record_deletes(&mut self, changes: &ChangeBatch) {
        let has_expired_rows = changes.tables.iter().any(|table| !table.expired.is_empty());
        if has_expired_rows || !changes.dropped.is_empty() {
            self.shared
                .last_expiry_timestamp
                .store(changes.timestamp.0, Ordering::Release);
        }
        self.deleted_bytes += self
            .shared
            .stored_sizes
            .load()
            .estimate_deleted_bytes(changes);
    }

    pub fn get_storage_handle(&self) -> StorageHandle {
        StorageHandle(Arc::downgrade(&self.shared))
    }

    pub fn is_due(&self) -> bool {
        let stored_bytes = self.shared.stored_sizes.load().total_bytes;
        let is_needed = self.written_bytes + self.deleted_bytes + self.scan_cost_bytes
            >= self.interval_bytes
            || self.deleted_bytes >= MIN_DELETED_BYTES.max(stored_bytes / 4)
            || self.shared.has_backlog.load(Ordering::Relaxed)
            || self.shared.is_requested.load(Ordering::Relaxed);
        is_needed && self.iter_running_jobs().next().is_none()
    }

    pub fn submit(&mut self, job: CheckpointJob, slot_count: u64, on_done: Completion) {
        self.jobs.retain(|job| job.strong_count() > 0);
        let is_urgent = !self.jobs.is_empty() || self.shared.is_requested.load(Ordering::Relaxed);
        self.shared.is_urgent.store(is_urgent, Ordering::Relaxed);
        let interval = self.interval_started_at.elapsed();
        let control = Arc::new(JobControl::new(interval, self.shared.is_urgent.clone()));
        self.jobs.push(Arc::downgrade(&control));
        let written_bytes = self.written_bytes;
        self.start_interval(slot_count);
        let shared = Arc::clone(&self.shared);
        let run_job = move || on_done(shared.run_job(job, written_bytes, control));
        if let Some((sender, _)) = &self.worker {
            sender
                .send(Box::new(run_job))
                .expect("the checkpoint thread runs until the writer is dropped");
        }
    }

    /// Returns the tables in which checkpoints have replaced memory since the last call.
    pub fn take_redirected_tables(&self) -> Vec<CollectionId> {
        std::mem::take(&mut self.shared.redirected_tables.lock())
    }

    pub fn install(
        &mut self,
        source: &Path,
        verify_rows: impl FnOnce(&[u8], Checksum) -> std::io::Result<()>,
    ) -> Result<(Arc<Checkpoint>, State), StoreError> {
        let copy = StagingCopy::new(&self.path);
        let source = copy.prepare_source(source)?;
        let StagedCheckpoint {
            id,
            manifest,
            state,
            saved_state,
            ..
        } = StagedCheckpoint::load(&self.path, source, verify_rows)?;
        state.requests.lock().enable_checkpoints();

        self.cancel_jobs();
        self.wait_for_jobs();
        let mut storage = self.shared.storage.lock();
        let directory = &mut storage.directory;
        finish_erasure(&directory.path)?;
        let result = directory.commit_from(source, id, manifest);
        directory.remove_obsolete_files();
        let checkpoint = result?;
        self.shared.record_saved_state(&saved_state);
        // Snapshots of the replaced state can share files with the new one.
        self.shared
            .last_expiry_timestamp
            .store(state.timestamp.0, Ordering::Release);
        storage.saved_state = saved_state;
        self.shared.unsaved_bytes.store(0, Ordering::Relaxed);
        drop(storage);
        self.start_interval(state.count_slots());
        Ok((checkpoint, state))
    }

    fn wait_for_jobs(&self) {
        let (done_sender, done_receiver) = mpsc::channel::<()>();
        if let Some((sender, _)) = &self.worker {
            // The queue is ordered, and dropping `done_sender` ends the wait.
            let _ = sender.send(Box::new(move || drop(done_sender)));
            let _ = done_receiver.recv();
        }
    }
}

impl Drop for Checkpointer {
    fn drop(&mut self) {
        self.cancel_jobs();
        if let Some((sender, thread)) = self.worker.take() {
            drop(sender);
            // A panic of the thread has already been reported.
            let _ = thread.join();
        }
    }
}
