//! The settings and signals that all parts of one engine share.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rayon::ThreadPool;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use tidegate_core::{CollectionId, Timestamp};
use tidegate_store::TableView;
use tokio::sync::watch;

use crate::SHARDED_HISTORY_DURATION;
use crate::checkpoint::rebuilds::PendingRebuilds;
use crate::signal::Signal;

/// A start waits at most this long for a collection's vectors to enter the page cache.
const CACHING_TIMEOUT: Duration = Duration::from_secs(30);

/// Settings of an [`IndexEngine`](crate::IndexEngine). The defaults suit production.
#[derive(Clone, Debug)]
pub struct EngineOptions {
    /// Threads that index a backlog together.
    pub thread_count: usize,
    /// The size of the vectors in a full tail, which bounds the cost of scanning it.
    pub tail_bytes: usize,
    /// A lagging index keeps serving older tokens until more expired rows than this, and more than
    /// a quarter of the live rows, wait for it. Then it skips ahead and is not ready meanwhile.
    pub min_retained_rows: usize,
    /// It also skips ahead once those rows take more memory than this, and than a quarter of the live ones.
    pub max_retained_bytes: usize,
    /// A search scans a collection exactly if its vectors are no larger than this, or than 128
    /// times this before it is calibrated.
    pub exact_scan_bytes: usize,
    /// Calibration aims this far above the promised recall, for a caller that misses hits itself.
    pub extra_recall: f64,
    /// How long views can still be opened at a timestamp after a newer one became available.
    pub history_duration: Duration,
    /// Is notified after any watermark moves. Several engines can share one.
    pub watermark_sender: watch::Sender<()>,
    /// Limits the input of one merge in an attribute index, which allocates as much again.
    pub max_merge_bytes: Option<usize>,
}

impl Default for EngineOptions {
    fn default() -> Self {
        Self {
            max_merge_bytes: None,
            thread_count: std::thread::available_parallelism().map_or(1, usize::from),
            tail_bytes: 2 << 20,
            min_retained_rows: 500_000,
            max_retained_bytes: usize::MAX,
            exact_scan_bytes: 256 << 10,
            extra_recall: 0.0,
            history_duration: Duration::ZERO,
            watermark_sender: watch::Sender::new(()),
        }
    }
}

pub(crate) struct EngineContext {
    pub options: EngineOptions,
    /// Holds the index checkpoints.
    pub directory: PathBuf,
    /// When each checkpoint that existed at the start was saved, unless a `rebuild` has outdated it.
    checkpoint_timestamps: Mutex<FxHashMap<CollectionId, Timestamp>>,
    pub pending_rebuilds: PendingRebuilds,
    /// Rows inserted into vector indexes since the start.
    pub inserted_row_count: AtomicU64,
    /// Rows removed from them.
    pub removed_row_count: AtomicU64,
    /// The collections whose attribute index or text index may need compaction.
    pub due_compactions: Mutex<FxHashSet<CollectionId>>,
    pub indexer_signal: Signal,
    /// Held for as long as the indexer runs.
    pub indexer_lock: Mutex<()>,
    pub compactor_signal: Signal,
    pub calibrator_signal: Signal,
    pub checkpointer_signal: Signal,
    /// Whether searches are kept away until the engine is warm.
    pub is_warming_up: AtomicBool,
    is_sharded: AtomicBool,
    indexing_delay_micros: AtomicU64,
    is_paused: AtomicBool,
    is_stopping: AtomicBool,
}

impl EngineContext {
    pub fn new(
        options: EngineOptions,
        directory: PathBuf,
        checkpoint_timestamps: FxHashMap<CollectionId, Timestamp>,
    ) -> Self {
        Self {
            options,
            pending_rebuilds: PendingRebuilds::new(&directory),
            directory,
            checkpoint_timestamps: Mutex::new(checkpoint_timestamps),
            inserted_row_count: AtomicU64::new(0),
            removed_row_count: AtomicU64::new(0),
            due_compactions: Mutex::default(),
            indexer_signal: Signal::default(),
            indexer_lock: Mutex::default(),
            compactor_signal: Signal::default(),
            calibrator_signal: Signal::default(),
            checkpointer_signal: Signal::default(),
            is_warming_up: AtomicBool::new(false),
            is_sharded: AtomicBool::new(false),
            indexing_delay_micros: AtomicU64::new(0),
            is_paused: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
        }
    }

    /// Reads the vectors of `table` into the page cache, if they fit. A scan of codes scores dozens of
    /// scattered rows, so the searches that a filled cache has served would overload the disk.
    pub fn cache_vectors(&self, table: TableView<'_>, thread_pool: &ThreadPool) {
        let (regions, start_time) = (table.list_uncached_regions(), Instant::now());
        thread_pool.install(|| {
            regions
                .par_iter()
                .for_each_init(Vec::new, |buffer, region| {
                    if start_time.elapsed() < CACHING_TIMEOUT && !self.is_stopping() {
                        region.fill_cache(buffer);
                    }
                });
        });
    }

    /// Returns when the index of `collection` was saved, if that was after `timestamp`. The store
    /// is then replaying changes that the saved index already has.
    pub fn find_later_checkpoint(
        &self,
        collection: CollectionId,
        timestamp: Timestamp,
    ) -> Option<Timestamp> {
        self.checkpoint_timestamps
            .lock()
            .get(&collection)
            .copied()
            .filter(|&saved| saved > timestamp)
    }

    /// Keeps an index that was saved between `applied_timestamp` and the `rebuild` request at
    /// `rebuild_timestamp` from counting as the result of that request.
    pub fn invalidate_checkpoint(
        &self,
        collection: CollectionId,
        applied_timestamp: Timestamp,
        rebuild_timestamp: Timestamp,
    ) {
        let Some(saved) = self
            .find_later_checkpoint(collection, applied_timestamp)
            .filter(|&saved| saved < rebuild_timestamp)
        else {
            return;
        };
        self.checkpoint_timestamps.lock().remove(&collection);
        if let Err(error) = self.pending_rebuilds.record_request(collection, saved) {
            tracing::warn!(%collection, %error, "could not record the rebuild: a restart would cancel it");
        }
    }

    pub fn request_compaction(&self, collection: CollectionId) {
        self.due_compactions.lock().insert(collection);
        self.compactor_signal.wake();
    }

    pub fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.options.watermark_sender.subscribe()
    }

    pub fn notify_watermark_change(&self) {
        self.options.watermark_sender.send_replace(());
    }

    pub fn get_indexing_delay(&self) -> Duration {
        Duration::from_micros(self.indexing_delay_micros.load(Ordering::Relaxed))
    }

    pub fn set_indexing_delay(&self, delay: Duration) {
        let delay_micros = u64::try_from(delay.as_micros()).unwrap_or(u64::MAX);
        self.indexing_delay_micros
            .store(delay_micros, Ordering::Relaxed);
        self.indexer_signal.wake();
    }

    /// Returns whether other nodes keep the vector indexes.
    pub fn is_sharded(&self) -> bool {
        self.is_sharded.load(Ordering::Acquire)
    }

    pub fn set_sharded(&self, is_sharded: bool) {
        if self.is_sharded.swap(is_sharded, Ordering::AcqRel) != is_sharded {
            self.indexer_signal.wake();
        }
    }

    pub fn get_history_duration(&self) -> Duration {
        if self.is_sharded() {
            self.options.history_duration.max(SHARDED_HISTORY_DURATION)
        } else {
            self.options.history_duration
        }
    }

    pub fn is_paused(&self) -> bool {
        self.is_paused.load(Ordering::Relaxed)
    }

    pub fn set_paused(&self, is_paused: bool) {
        if self.is_paused.swap(is_paused, Ordering::Relaxed) != is_paused {
            self.indexer_signal.wake();
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// Tells every worker thread to return.
    pub fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        for signal in [
            &self.indexer_signal,
            &self.compactor_signal,
            &self.calibrator_signal,
            &self.checkpointer_signal,
        ] {
            signal.wake();
        }
    }
}
