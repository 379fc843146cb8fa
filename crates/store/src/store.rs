//! The readers' handle.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwapOption;
use parking_lot::Mutex;
use tidegate_core::Timestamp;
use tokio::sync::watch;

use crate::checkpoint::{Checkpointer, StorageHandle};
use crate::damage::{ActivityCounter, RepairHandle, register_store};
use crate::deduplication::DeduplicationWindow;
use crate::error::retry_unreadable_blocks;
use crate::pins::PinRegistry;
use crate::state::State;
use crate::verification::DamagePolicy;
use crate::{ChangeListener, Checkpoint, Snapshot, StoreError, StoreWriter, Subscription};

/// Settings that are local to one replica.
#[derive(Clone, Copy, Debug)]
pub struct StoreOptions {
    /// The mean number of command bytes after which a checkpoint is due. It is raised to 32 bytes
    /// for each slot, up to 128 MiB.
    pub checkpoint_interval_bytes: u64,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            checkpoint_interval_bytes: 64 << 20,
        }
    }
}

/// Gives any thread access to snapshots, the change stream and the latest checkpoint.
pub struct Store {
    directory: Option<PathBuf>,
    pub(crate) registry: Arc<PinRegistry>,
    pub(crate) checkpoint: Arc<ArcSwapOption<Checkpoint>>,
    pub(crate) storage: StorageHandle,
    pub(crate) repair: RepairHandle,
    pub(crate) repair_waiters: ActivityCounter,
    /// Active while the writer applies commands or a spool.
    pub(crate) running_batches: ActivityCounter,
    pub(crate) metadata_sender: watch::Sender<()>,
    pub(crate) total_written_bytes: AtomicU64,
    /// The last timestamp that `total_written_bytes` omits.
    pub(crate) counting_start: AtomicU64,
    pub(crate) requests: Arc<Mutex<DeduplicationWindow>>,
}

impl Store {
    /// Loads the checkpoint in `directory` on all cores, or creates an empty store there.
    ///
    /// The store must be the only user of `directory`, so no snapshot of an earlier store there may be
    /// read again. A failed call modifies no file.
    pub fn open(
        directory: &Path,
        options: StoreOptions,
    ) -> Result<(Arc<Self>, StoreWriter), StoreError> {
        Self::open_verified(directory, options, &Default::default(), |_, _| Ok(()))
    }

    /// Like [`open`](Self::open), but finishes an interrupted installation only if `verify_rows`
    /// accepts it, as in [`StoreWriter::install_verified_checkpoint`], and updates `progress`.
    pub fn open_verified(
        directory: &Path,
        options: StoreOptions,
        progress: &crate::LoadProgress,
        verify_rows: impl Fn(&[u8], crate::Checksum) -> std::io::Result<()>,
    ) -> Result<(Arc<Self>, StoreWriter), StoreError> {
        Self::open_with_policy(
            directory,
            options,
            progress,
            DamagePolicy::Fail,
            verify_rows,
        )
    }

    /// Like [`open_verified`](Self::open_verified), for the only copy of the rows. If a damaged record
    /// has stopped the last process, its row gets placeholder content, which changes the store's checksum.
    pub fn open_with_placeholders(
        directory: &Path,
        options: StoreOptions,
        progress: &crate::LoadProgress,
        verify_rows: impl Fn(&[u8], crate::Checksum) -> std::io::Result<()>,
    ) -> Result<(Arc<Self>, StoreWriter), StoreError> {
        let policy = DamagePolicy::LoadPlaceholder;
        Self::open_with_policy(directory, options, progress, policy, verify_rows)
    }

    fn open_with_policy(
        directory: &Path,
        options: StoreOptions,
        progress: &crate::LoadProgress,
        policy: DamagePolicy,
        verify_rows: impl Fn(&[u8], crate::Checksum) -> std::io::Result<()>,
    ) -> Result<(Arc<Self>, StoreWriter), StoreError> {
        let checkpoint = Arc::default();
        let (checkpointer, state) = retry_unreadable_blocks(|| {
            Checkpointer::open(
                directory,
                options,
                Arc::clone(&checkpoint),
                progress,
                policy,
                &verify_rows,
            )
        })?;
        Ok(Self::assemble(state, checkpoint, Some(checkpointer)))
    }

    /// Creates an empty store that has no files and cannot write or install checkpoints.
    pub fn open_in_memory() -> (Arc<Self>, StoreWriter) {
        Self::assemble(State::default(), Arc::default(), None)
    }

    fn assemble(
        state: State,
        checkpoint: Arc<ArcSwapOption<Checkpoint>>,
        checkpointer: Option<Checkpointer>,
    ) -> (Arc<Self>, StoreWriter) {
        let registry = PinRegistry::new(state.timestamp, state.catalog.clone());
        let store = Arc::new(Self {
            directory: checkpointer
                .as_ref()
                .map(|checkpointer| checkpointer.path.clone()),
            registry,
            checkpoint,
            storage: checkpointer
                .as_ref()
                .map(Checkpointer::get_storage_handle)
                .unwrap_or_default(),
            repair: RepairHandle::new(),
            repair_waiters: ActivityCounter::default(),
            running_batches: ActivityCounter::default(),
            metadata_sender: watch::Sender::new(()),
            requests: Arc::clone(&state.requests),
            total_written_bytes: AtomicU64::new(0),
            counting_start: AtomicU64::new(0),
        });
        register_store(&store);
        (
            Arc::clone(&store),
            StoreWriter::new(store, state, checkpointer),
        )
    }

    /// Returns the directory of the checkpoints. The store ignores files with other names than theirs.
    pub fn get_directory(&self) -> Option<&Path> {
        self.directory.as_deref()
    }

    /// Returns the timestamp through which all commands are applied.
    pub fn get_applied_timestamp(&self) -> Timestamp {
        self.registry.get_applied_timestamp()
    }

    /// Returns false while a [difference](crate::difference) is partly applied.
    #[inline]
    pub fn is_complete(&self) -> bool {
        self.registry.get_complete_timestamp() != Timestamp::MAX
    }

    /// Returns the size of all row versions that were committed since the store was opened, plus a
    /// fixed size for the creation of each collection and for its first row.
    pub fn get_total_written_bytes(&self) -> u64 {
        self.total_written_bytes.load(Ordering::Acquire)
    }

    /// Makes [`get_total_written_bytes`](Self::get_total_written_bytes) omit the batches through
    /// `timestamp` that are applied from now on.
    pub fn set_counting_start(&self, timestamp: Timestamp) {
        self.counting_start.store(timestamp.0, Ordering::Relaxed);
    }

    /// Returns a snapshot at the applied timestamp, which can be [incomplete](Snapshot::is_complete).
    pub fn pin_latest(&self) -> Snapshot {
        Snapshot(self.registry.pin_latest())
    }

    /// Returns a snapshot, and reports every batch after it to `listener`.
    pub fn subscribe(&self, listener: Arc<dyn ChangeListener>) -> (Subscription, Snapshot) {
        let (id, pin) = self.registry.subscribe(listener);
        (
            Subscription {
                registry: Arc::clone(&self.registry),
                id,
            },
            Snapshot(pin),
        )
    }

    /// Returns a receiver that is notified after the metadata may have changed.
    pub fn subscribe_metadata(&self) -> watch::Receiver<()> {
        self.metadata_sender.subscribe()
    }

    /// Returns the newest durable checkpoint. Its files stay intact for as long as the result does.
    pub fn get_checkpoint(&self) -> Option<Arc<Checkpoint>> {
        self.checkpoint.load_full()
    }
}
