//! Incremental checkpoints.
//!
//! A checkpoint is a manifest and the files that it lists. Each checkpoint writes the rows
//! and deduplication entries since the previous one, rewrites the live rows of the emptiest
//! segments, and shares all other files with its predecessor. The manifest has one bit for each
//! stored row, so deletions need no tombstones and segments have no order.
//!
//! A crash at any point leaves a complete checkpoint: the file `current` is replaced only after all
//! new files are durable, and old files are removed only after that.

mod directory;
mod erasure;
mod installation;
mod load;
mod manifest;
mod purge;
mod requests;
mod save;
mod segment;
mod stored_sizes;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak, mpsc};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use directory::CheckpointDirectory;
use erasure::finish_erasure;
use installation::StagedCheckpoint;
use load::load_checkpoint;
use manifest::{FileKind, Manifest};
use parking_lot::Mutex;
pub(crate) use purge::StorageHandle;
use save::SavedState;
pub(crate) use segment::VectorMoves;
use stored_sizes::StoredSizes;
use tidegate_core::priority::ThreadPriority;
use tidegate_core::{Error, Timestamp};

use crate::deduplication::{RequestChunk, WindowSummary};
use crate::file::FileReader;
use crate::state::State;
use crate::{ChangeBatch, Checksum, Snapshot, Store, StoreError, StoreOptions};

/// A checkpoint examines every slot, so at least this many bytes a slot are written between two.
const MIN_INTERVAL_BYTES_PER_SLOT: u64 = 32;

/// Deleting a quarter of the stored bytes makes a checkpoint due, if that is at least this much.
const MIN_DELETED_BYTES: u64 = 1 << 20;

/// Beyond this many bytes of vectors that wait for the next checkpoint, the writer is slowed.
const MAX_UNSAVED_VECTOR_BYTES: u64 = 128 << 20;
/// The rate at twice that size.
const THROTTLED_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const MAX_THROTTLE_DELAY: Duration = Duration::from_secs(1);
/// Shorter delays are below a timer's resolution, and accumulate.
const MIN_THROTTLE_DELAY: Duration = Duration::from_millis(2);
const BACKLOG_RETRY_AFTER_MS: u32 = 100;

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

/// A file of a checkpoint. It changes only when dead rows are erased.
#[derive(Clone, Debug)]
pub struct CheckpointFile {
    /// The file name. Files with equal names differ only in erased rows, on every replica.
    pub name: String,
    /// The location on this replica.
    pub path: PathBuf,
    /// The size in bytes.
    pub size: u64,
}

impl CheckpointFile {
    /// Reads the whole file, and fails unless its checksums hold.
    pub fn verify(&self) -> std::io::Result<()> {
        let (kind, _) = FileKind::parse_name(&self.name).ok_or(std::io::ErrorKind::InvalidInput)?;
        let format = match kind {
            FileKind::Manifest => manifest::MANIFEST_FORMAT,
            FileKind::Rows => segment::SEGMENT_FORMAT,
            FileKind::Requests => requests::read_format(&self.path)?,
        };
        let mut reader = FileReader::open(&self.path, format)?;
        reader.retain_cache();
        while reader.read_frame()?.is_some() {}
        Ok(())
    }
}

pub(crate) struct CheckpointJob {
    pub snapshot: Snapshot,
    pub log_state: Vec<u8>,
    /// The deduplication entries since the previous job.
    pub requests: Vec<RequestChunk>,
    pub window: WindowSummary,
}

/// The writer's request to abandon one checkpoint.
#[derive(Default)]
struct Cancellation(AtomicBool);

impl Cancellation {
    fn check(&self) -> Result<(), StoreError> {
        if self.0.load(Ordering::Relaxed) {
            return Err(StoreError::Cancelled);
        }
        Ok(())
    }
}

pub(crate) type Completion = Box<dyn FnOnce(Result<Arc<Checkpoint>, StoreError>) + Send>;

type Task = Box<dyn FnOnce() + Send>;

struct Storage {
    directory: CheckpointDirectory,
    saved_state: SavedState,
}

/// The state that the writer shares with the checkpoint thread.
struct Shared {
    storage: Mutex<Storage>,
    /// Only changed by the checkpoint thread while it holds `storage`.
    vector_moves: Mutex<VecDeque<VectorMoves>>,
    stored_sizes: ArcSwap<StoredSizes>,
    /// Makes a checkpoint due, however little was written.
    is_requested: AtomicBool,
    scarce_disk_bytes: Mutex<Option<u64>>,
    /// The size of the writes that no durable checkpoint covers.
    unsaved_bytes: AtomicU64,
    /// The size of all writes since the store was opened.
    /// The timestamp of the last batch that expired a row or dropped a collection.
    last_expiry_timestamp: AtomicU64,
    /// Whether many vectors on the heap wait for a checkpoint that is due.
    has_backlog: AtomicBool,
}

impl Shared {
    fn record_saved_state(&self, saved_state: &SavedState) {
        (self.stored_sizes).store(Arc::new(StoredSizes::measure(&saved_state.segments)));
        (self.is_requested).store(saved_state.is_compaction_pending, Ordering::Relaxed);
    }

    fn run_job(
        &self,
        job: CheckpointJob,
        written_bytes: u64,
        cancellation: Arc<Cancellation>,
    ) -> Result<Arc<Checkpoint>, StoreError> {
        let Storage {
            directory,
            saved_state,
        } = &mut *self.storage.lock();
        saved_state.scarce_disk_bytes = *self.scarce_disk_bytes.lock();
        saved_state.submitted_bytes += written_bytes;
        let result =
            saved_state
                .save(job, directory, &cancellation)
                .map(|(checkpoint, vector_moves)| {
                    self.vector_moves.lock().extend(vector_moves);
                    self.record_saved_state(saved_state);
                    let saved_bytes = std::mem::take(&mut saved_state.submitted_bytes);
                    self.unsaved_bytes.fetch_sub(saved_bytes, Ordering::Relaxed);
                    checkpoint
                });
        directory.remove_obsolete_files();
        result
    }
}

impl Store {
    /// Returns about the disk space that the next checkpoint needs for its new rows.
    pub fn get_unsaved_bytes(&self) -> u64 {
        (self.storage.0.upgrade()).map_or(0, |shared| shared.unsaved_bytes.load(Ordering::Relaxed))
    }

    /// Returns `OVERLOADED` while long vectors arrive faster than checkpoints write them. Large writes
    /// should then wait, before the writer has to slow all commands.
    pub fn check_checkpoint_backlog(&self) -> Result<(), Error> {
        if (self.storage.0.upgrade())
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
    /// The checkpoint thread drops a job's cancellation when the job ends.
    jobs: Vec<Weak<Cancellation>>,
    interval_bytes: u64,
    written_bytes: u64,
    /// The estimated size of the stored rows that were deleted since the last checkpoint.
    deleted_bytes: u64,
    /// The part of `written_bytes` that occupies the heap until the next checkpoint.
    external_vector_bytes: u64,
    /// The pause that the writer's caller owes.
    throttle_delay: Duration,
}

impl Checkpointer {
    pub fn open(
        path: &Path,
        options: StoreOptions,
        current: Arc<ArcSwapOption<Checkpoint>>,
        verify_rows: impl FnOnce(&[u8], Checksum) -> std::io::Result<()>,
    ) -> Result<(Self, State), StoreError> {
        let (mut directory, manifest_id) = CheckpointDirectory::open(path, current)?;
        let (mut state, mut saved_state) = (State::default(), SavedState::default());
        finish_erasure(path)?;
        if let Some(staged) = StagedCheckpoint::resume(path, verify_rows) {
            directory.move_files(&staged.source, staged.id, &staged.manifest)?;
            directory.commit(staged.id, staged.manifest)?;
            (state, saved_state) = (staged.state, staged.saved_state);
        } else if let Some(id) = manifest_id {
            let manifest = Manifest::read(&id.get_path(FileKind::Manifest, path))?;
            (state, saved_state) = load_checkpoint(path, &manifest)?;
            directory.publish(&directory.describe(id, manifest)?);
        }
        directory.remove_obsolete_files();
        state.requests.enable_checkpoints();
        let (sender, receiver) = mpsc::channel::<Task>();
        let run_jobs = move || {
            ThreadPriority::Deferrable.apply_to_current_thread();
            receiver.into_iter().for_each(|run_job| run_job());
        };
        let thread = thread::Builder::new()
            .name("checkpoint".into())
            .spawn(run_jobs)?;
        let mut checkpointer = Self {
            path: path.to_owned(),
            options,
            shared: Arc::new(Shared {
                stored_sizes: ArcSwap::from_pointee(StoredSizes::measure(&saved_state.segments)),
                is_requested: AtomicBool::new(false),
                scarce_disk_bytes: Mutex::new(None),
                unsaved_bytes: AtomicU64::new(0),
                last_expiry_timestamp: AtomicU64::new(0),
                has_backlog: AtomicBool::new(false),
                storage: Mutex::new(Storage {
                    directory,
                    saved_state,
                }),
                vector_moves: Mutex::default(),
            }),
            worker: Some((sender, thread)),
            jobs: Vec::new(),
            interval_bytes: 0,
            written_bytes: 0,
            deleted_bytes: 0,
            external_vector_bytes: 0,
            throttle_delay: Duration::ZERO,
        };
        checkpointer.start_interval(state.count_slots());
        Ok((checkpointer, state))
    }

    /// The length is random, so that replicas that share a disk do not write at the same time.
    fn start_interval(&mut self, slot_count: u64) {
        let mean_bytes = self
            .options
            .checkpoint_interval_bytes
            .max(slot_count * MIN_INTERVAL_BYTES_PER_SLOT);
        self.interval_bytes = (mean_bytes as f64 * rand::random_range(0.75..1.25)) as u64;
        self.written_bytes = 0;
        self.deleted_bytes = 0;
        self.shared.is_requested.store(false, Ordering::Relaxed);
        self.external_vector_bytes = 0;
        self.shared.has_backlog.store(false, Ordering::Relaxed);
    }

    fn iter_running_jobs(&self) -> impl Iterator<Item = Arc<Cancellation>> {
        self.jobs.iter().filter_map(Weak::upgrade)
    }

    fn cancel_jobs(&self) {
        self.iter_running_jobs()
            .for_each(|job| job.0.store(true, Ordering::Relaxed));
    }

    pub fn record_write(&mut self, size_bytes: u64, external_vector_bytes: u64) {
        let excess_bytes = self
            .external_vector_bytes
            .saturating_sub(self.interval_bytes.max(MAX_UNSAVED_VECTOR_BYTES));
        self.external_vector_bytes += external_vector_bytes;
        // The parts of a staged write can precede the last checkpoint.
        let added_bytes = size_bytes.max(
            self.external_vector_bytes
                .saturating_sub(self.written_bytes),
        );
        self.written_bytes += added_bytes;
        (self.shared.unsaved_bytes).fetch_add(added_bytes, Ordering::Relaxed);
        let has_backlog =
            self.external_vector_bytes >= self.interval_bytes.max(MAX_UNSAVED_VECTOR_BYTES / 2);
        self.shared
            .has_backlog
            .store(has_backlog, Ordering::Relaxed);
        if excess_bytes > 0 && self.iter_running_jobs().next().is_some() {
            // The rate falls as the excess grows, until it matches that of the disk.
            let bytes_per_second = THROTTLED_BYTES_PER_SECOND
                * (MAX_UNSAVED_VECTOR_BYTES as f64 / excess_bytes as f64).powi(2);
            let delay = Duration::from_secs_f64(external_vector_bytes as f64 / bytes_per_second);
            self.throttle_delay = (self.throttle_delay + delay).min(MAX_THROTTLE_DELAY);
        }
    }

    pub fn take_throttle_delay(&mut self) -> Option<Duration> {
        (self.throttle_delay >= MIN_THROTTLE_DELAY)
            .then(|| std::mem::take(&mut self.throttle_delay))
    }

    pub fn record_deletes(&mut self, changes: &ChangeBatch) {
        let has_expired_rows = changes.tables.iter().any(|table| !table.expired.is_empty());
        if has_expired_rows || !changes.dropped.is_empty() {
            (self.shared.last_expiry_timestamp).store(changes.timestamp.0, Ordering::Release);
        }
        self.deleted_bytes += (self.shared.stored_sizes.load()).estimate_deleted_bytes(changes);
    }

    pub fn get_storage_handle(&self) -> StorageHandle {
        StorageHandle(Arc::downgrade(&self.shared))
    }

    pub fn is_due(&self) -> bool {
        let stored_bytes = self.shared.stored_sizes.load().total_bytes;
        let is_needed = self.written_bytes + self.deleted_bytes >= self.interval_bytes
            || self.deleted_bytes >= MIN_DELETED_BYTES.max(stored_bytes / 4)
            || self.shared.is_requested.load(Ordering::Relaxed);
        is_needed && self.iter_running_jobs().next().is_none()
    }

    pub fn submit(&mut self, job: CheckpointJob, slot_count: u64, on_done: Completion) {
        self.jobs.retain(|job| job.strong_count() > 0);
        let cancellation = Arc::default();
        self.jobs.push(Arc::downgrade(&cancellation));
        let written_bytes = self.written_bytes;
        self.start_interval(slot_count);
        let shared = Arc::clone(&self.shared);
        let run_job = move || on_done(shared.run_job(job, written_bytes, cancellation));
        if let Some((sender, _)) = &self.worker {
            sender
                .send(Box::new(run_job))
                .expect("the checkpoint thread runs until the writer is dropped");
        }
    }

    /// Returns the next blocks whose vectors can be served from files, about `max_row_count` rows.
    pub fn take_vector_moves(&self, max_row_count: usize) -> Vec<VectorMoves> {
        let mut queue = self.shared.vector_moves.lock();
        let mut row_count = 0;
        let mut blocks = Vec::new();
        while row_count < max_row_count
            && let Some(moves) = queue.pop_front()
        {
            row_count += moves.slots.len();
            blocks.push(moves);
        }
        blocks
    }

    pub fn install(
        &mut self,
        source: &Path,
        verify_rows: impl FnOnce(&[u8], Checksum) -> std::io::Result<()>,
    ) -> Result<(Arc<Checkpoint>, State), StoreError> {
        let StagedCheckpoint {
            id,
            manifest,
            mut state,
            saved_state,
            ..
        } = StagedCheckpoint::load(&self.path, source, verify_rows)?;
        state.requests.enable_checkpoints();

        self.cancel_jobs();
        self.wait_for_jobs();
        let mut storage = self.shared.storage.lock();
        let directory = &mut storage.directory;
        finish_erasure(&directory.path)?;
        let result = directory
            .move_files(source, id, &manifest)
            .and_then(|()| directory.commit(id, manifest));
        directory.remove_obsolete_files();
        let checkpoint = result?;
        self.shared.record_saved_state(&saved_state);
        // Snapshots of the replaced state can share files with the new one.
        (self.shared.last_expiry_timestamp).store(state.timestamp.0, Ordering::Release);
        storage.saved_state = saved_state;
        self.shared.unsaved_bytes.store(0, Ordering::Relaxed);
        self.shared.vector_moves.lock().clear();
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
