//! The index node's side of the change stream: one copy of one shard.
//!
//! A copy is a row store and an index engine. Its files are a cache: if they are missing, damaged or
//! from another history, it starts again from the snapshot of a log node or of another copy.
//!
//! # Guarantees
//!
//! A view at W holds exactly the shard's rows at W, with the log's commit timestamps. The copy
//! refuses every W for which it cannot prove that.
//!
//! # Sources
//!
//! The first copies of a shard in a replica pull from its log node, and relay the changes to the
//! others. A write becomes visible in a copy all at once, whatever its size.
//!
//! | Situation | What the copy does |
//! |---|---|
//! | Its log node refuses a pull, is silent or is stale | Continues on another, and keeps testing its own |
//! | Its relay fails or is late | Also asks a log node, and stays there if that recurs |
//! | It is new, or its files are missing or damaged | Receives and indexes all rows, and serves once its index is calibrated |
//! | It is behind the log node's recent changes | Receives the rows that differ, keeps its index, and serves its earlier timestamps meanwhile |
//! | Its files are from another cluster, or beyond the log that a forced recovery kept | Deletes them, and starts as a new copy |

mod checksums;
mod difference;
mod puller;
mod reader;
mod relay;
mod snapshots;
mod sources;
mod writer;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidegate_core::{ClusterIdentity, Result, Timestamp, Watermark};
use tidegate_index::{
    EngineOptions, EngineStatus, ReadTarget, ReadView, SHARDED_HISTORY_DURATION, ViewRefusal,
};
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tidegate_scheduler::run_with_deadline;
use tidegate_store::Store;
use tokio::sync::watch;
use tokio::time::Instant;

pub use self::checksums::CopyVerification;
use self::reader::ShardReader;
use crate::{ShardKey, SketchTable};

/// A copy's index aims this far above the promised recall for each other shard of its layout, up to the
/// maximum. That covers the shards that are not asked, and the misses of those that are, which add up.
const EXTRA_RECALL_PER_SHARD: f64 = 0.005;
const MAX_EXTRA_RECALL: f64 = 0.02;

/// The connections from an index node to the log nodes.
pub trait ChangeSource: Send + Sync + 'static {
    /// Sends `request` once, to the source at `source_index` modulo their number. Index 0 is the
    /// preferred one, and a relay is followed by a log node. The caller handles timeouts and failover.
    fn pull_changes(
        &self,
        source_index: usize,
        request: PullChangesRequest,
    ) -> BoxFuture<'_, Result<PullChangesResponse>>;

    /// Returns whether the receiving node is near its memory alarm, or beyond it.
    fn is_memory_low(&self) -> bool {
        false
    }

    /// Returns whether the receiving node has no memory for more rows.
    fn is_memory_exhausted(&self) -> bool {
        false
    }

    /// Returns whether it has also used the margin for [`EvictionPolicy::WhenCritical`].
    fn is_memory_critical(&self) -> bool {
        self.is_memory_exhausted()
    }
}

/// Settings of a [`HostedShard`].
#[derive(Clone, Debug)]
pub struct HostedShardConfig {
    /// The shard to keep a copy of.
    pub key: ShardKey,
    /// The number of shards in its layout.
    pub shard_count: u32,
    /// Belongs to this copy alone, which may delete it.
    pub directory: PathBuf,
    /// Is replaced by the copy's rows if they have a wrong checksum. It must be on the same file system.
    pub quarantine_directory: PathBuf,
    /// A `history_duration` of zero selects [`SHARDED_HISTORY_DURATION`].
    pub engine_options: EngineOptions,
    /// The memory for sketches, if the source asks the log nodes for them.
    pub sketch_bytes: usize,
}

/// The state of a [`HostedShard`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct HostedShardStatus {
    /// Whether the copy has caught up with a current log node and its indexes can serve.
    pub is_ready: bool,
    /// Zero while the copy serves nothing.
    pub watermark: Watermark,
    /// The rows of all collections.
    pub row_count: u64,
    /// The memory of their attribute indexes.
    pub attribute_index_bytes: u64,
}

/// When a copy is discarded if its node has no memory for more rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum EvictionPolicy {
    /// At once, because copies that serve need the memory.
    Immediate,
    /// Once a change has waited for memory for some time.
    #[default]
    AfterTimeout,
    /// Likewise, but changes wait only once the memory is critical, because the shard would have no
    /// other copy.
    WhenCritical,
    /// Never: changes wait, because other copies are about to be discarded.
    Never,
}

/// What the pulling task does next.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Directive {
    Run,
    Stop,
    Remove,
}

struct Shared {
    config: HostedShardConfig,
    /// Absent while the files are loaded or replaced.
    reader: ArcSwapOption<ShardReader>,
    /// Its lock also orders the changes of `reader`.
    indexing_delay: Mutex<Duration>,
    verification: Mutex<CopyVerification>,
    eviction_policy: Mutex<EvictionPolicy>,
    /// Unlike `reader`, it stays set until the copy has been closed.
    is_loaded: AtomicBool,
    is_evicted: AtomicBool,
    /// Whether the copy has no files, and stays closed for now.
    is_directory_removed: AtomicBool,
}

impl Shared {
    fn set_reader(&self, reader: Option<Arc<ShardReader>>) {
        let delay = self.indexing_delay.lock();
        if let Some(reader) = &reader {
            reader.engine.set_indexing_delay(*delay);
        }
        self.reader.store(reader);
        self.config.engine_options.watermark_sender.send_replace(());
    }
}

/// A copy of one shard, which follows the log nodes in the background.
///
/// Dropping it stops it too, but its directory can be used again only after
/// [`shutdown`](Self::shutdown) or [`remove`](Self::remove) has returned.
pub struct HostedShard {
    shared: Arc<Shared>,
    /// The task drops the receiver when it ends.
    directive_sender: watch::Sender<Directive>,
}

impl HostedShard {
    /// Starts loading the copy's files and pulling changes, on the current tokio runtime.
    pub fn start(mut config: HostedShardConfig, source: Arc<dyn ChangeSource>) -> Self {
        config.engine_options.extra_recall =
            MAX_EXTRA_RECALL.min(EXTRA_RECALL_PER_SHARD * f64::from(config.shard_count - 1));
        let history_duration = &mut config.engine_options.history_duration;
        if history_duration.is_zero() {
            *history_duration = SHARDED_HISTORY_DURATION;
        }
        let shared = Arc::new(Shared {
            config,
            reader: ArcSwapOption::empty(),
            indexing_delay: Mutex::default(),
            verification: Mutex::default(),
            eviction_policy: Mutex::default(),
            is_loaded: AtomicBool::new(true),
            is_evicted: AtomicBool::new(false),
            is_directory_removed: AtomicBool::new(false),
        });
        let (directive_sender, receiver) = watch::channel(Directive::Run);
        tokio::spawn(puller::run(Arc::clone(&shared), source, receiver));
        Self {
            shared,
            directive_sender,
        }
    }

    /// Opens a view at exactly `timestamp` of the history `identity`. It does not wait.
    ///
    /// # Errors
    ///
    /// [`ViewRefusal`] if the copy does not cover `timestamp` yet, or any more.
    pub fn open_view_at(
        &self,
        target: ReadTarget<'_>,
        identity: ClusterIdentity,
        timestamp: Timestamp,
    ) -> Result<ReadView, ViewRefusal> {
        let reader = self.shared.reader.load();
        reader
            .as_ref()
            .ok_or(reader::NOT_SERVING)?
            .open_view_at(target, identity, timestamp)
    }

    /// Returns the term for the token of a view that is open, unless the copy has left the history `identity`.
    pub fn find_term(&self, identity: ClusterIdentity) -> Option<u32> {
        let reader = self.shared.reader.load();
        reader.as_ref()?.provenance.load().find_term(identity)
    }

    /// Returns the membership version of the log that the copy follows, or 0.
    pub fn get_membership_version(&self) -> u64 {
        let reader = self.shared.reader.load();
        let interval = reader
            .as_ref()
            .map(|reader| reader.provenance.load().interval);
        interval.unwrap_or_default().membership_version
    }

    /// Keeps `timestamp` available to [`open_view_at`](Self::open_view_at) for another history duration.
    pub fn retain_history(&self, timestamp: Timestamp) {
        if let Some(reader) = &*self.shared.reader.load() {
            reader.engine.retain_history(timestamp);
        }
    }

    /// Returns whether the copy holds memory.
    pub fn is_loaded(&self) -> bool {
        self.shared.is_loaded.load(Ordering::Relaxed)
    }

    /// Returns whether the copy was discarded for lack of memory, and has not been ready since.
    pub fn is_evicted(&self) -> bool {
        self.shared.is_evicted.load(Ordering::Relaxed)
    }

    /// Sets what the copy does while its node's memory is exhausted.
    pub fn set_eviction_policy(&self, policy: EvictionPolicy) {
        *self.shared.eviction_policy.lock() = policy;
    }

    /// Returns the newest timestamp that all indexes cover, or zero, in constant time.
    pub fn get_watermark(&self) -> Watermark {
        let reader = self.shared.reader.load();
        reader
            .as_deref()
            .map_or_else(Watermark::default, ShardReader::get_watermark)
    }

    /// Returns the newest timestamp at which the copy has all rows, indexed or not, or zero.
    pub fn get_applied_timestamp(&self) -> Timestamp {
        let reader = self.shared.reader.load();
        let timestamp = reader.as_ref().and_then(|reader| {
            let applied = reader.store.get_applied_timestamp();
            reader.provenance.load().find_complete_timestamp(applied)
        });
        timestamp.unwrap_or_default()
    }

    /// Returns [`HostedShardStatus::is_ready`], in constant time.
    pub fn is_ready(&self) -> bool {
        self.shared
            .reader
            .load()
            .as_deref()
            .is_some_and(ShardReader::is_ready)
    }

    /// Returns whether the copy has been current since it started, or since the last snapshot that found
    /// it stale.
    pub fn has_caught_up(&self) -> bool {
        let reader = self.shared.reader.load();
        reader
            .as_ref()
            .is_some_and(|reader| reader.has_caught_up.load(Ordering::Relaxed))
    }

    /// Returns the sketches that the copy's stream has carried, unless the files are being loaded.
    pub fn get_sketches(&self) -> Option<Arc<SketchTable>> {
        Some(Arc::clone(&self.shared.reader.load().as_ref()?.sketches))
    }

    /// Returns the state of the copy.
    pub fn get_status(&self) -> HostedShardStatus {
        let reader = self.shared.reader.load();
        reader
            .as_deref()
            .map(ShardReader::get_status)
            .unwrap_or_default()
    }

    /// Returns the state of the indexes, unless the files are being loaded.
    pub fn get_engine_status(&self) -> Option<EngineStatus> {
        Some(self.shared.reader.load().as_ref()?.engine.get_status())
    }

    /// Returns a receiver that is notified after the watermark moves.
    pub fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.shared
            .config
            .engine_options
            .watermark_sender
            .subscribe()
    }

    /// Injects a fault: indexes cover each change only `delay` after it arrived.
    pub fn set_indexing_delay(&self, delay: Duration) {
        let mut current_delay = self.shared.indexing_delay.lock();
        *current_delay = delay;
        if let Some(reader) = &*self.shared.reader.load() {
            reader.engine.set_indexing_delay(delay);
        }
    }

    /// Removes from the copy's files what was deleted through `timestamp` or the applied timestamp,
    /// whichever is later. See [`run_with_deadline`] for `purge_deadline`.
    pub async fn purge_files(
        &self,
        timestamp: Timestamp,
        purge_deadline: std::time::Instant,
    ) -> io::Result<()> {
        const POLL_INTERVAL: Duration = Duration::from_millis(20);
        let deadline = Instant::now() + Store::PURGE_WAIT_TIMEOUT;
        loop {
            // The engine refuses a purge while it loads or rebuilds its indexes. The last attempt
            // still erases the rows.
            let is_last_attempt = Instant::now() >= deadline;
            let reader = self
                .shared
                .reader
                .load_full()
                .filter(|reader| reader.engine.is_ready() || is_last_attempt);
            if let Some(reader) = reader {
                let previous = Arc::downgrade(&reader);
                let result = Self::purge_reader(reader, timestamp, purge_deadline).await;
                let is_still_ready = self.shared.reader.load().as_ref().is_some_and(|reader| {
                    Arc::as_ptr(reader) == previous.as_ptr() && reader.engine.is_ready()
                });
                // An error of a copy that was discarded or began a rebuild meanwhile says nothing
                // about the files.
                if result.is_ok() || is_still_ready {
                    return result;
                }
            }
            if self.shared.is_directory_removed.load(Ordering::Acquire) {
                return Ok(());
            }
            if self.directive_sender.is_closed() {
                return Err(io::Error::other("a copy of a shard has stopped"));
            }
            if is_last_attempt {
                let message = format!(
                    "timeout after {:?}: a copy of a shard was neither indexed nor removed",
                    Store::PURGE_WAIT_TIMEOUT
                );
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn purge_reader(
        reader: Arc<ShardReader>,
        timestamp: Timestamp,
        purge_deadline: std::time::Instant,
    ) -> io::Result<()> {
        let mut timestamp = timestamp.max(reader.store.get_applied_timestamp());
        let purge = move || loop {
            let result = reader.store.purge_expired_rows(timestamp);
            // A snapshot applies its deletes only at its end, and can have begun meanwhile.
            let snapshot_timestamp = reader.provenance.load().snapshot_timestamp;
            if result.is_err() || snapshot_timestamp <= timestamp {
                return result.and(reader.engine.purge_files());
            }
            timestamp = snapshot_timestamp;
        };
        tokio::task::spawn_blocking(move || run_with_deadline("purge", purge_deadline, purge))
            .await?
    }

    /// Relays recent changes to another copy of the shard, or sends all rows to a new one.
    ///
    /// # Errors
    ///
    /// A retryable error if that copy must ask a log node instead.
    pub async fn relay_changes(&self, request: PullChangesRequest) -> Result<PullChangesResponse> {
        let reader = self
            .shared
            .reader
            .load_full()
            .ok_or_else(|| relay::build_refusal(request))?;
        match snapshots::needs_snapshot_page(&request) {
            true => reader.read_snapshot_page(request).await,
            false => reader.relay.pull_changes(request).await,
        }
    }

    /// Stops the copy, and saves its rows and indexes.
    pub async fn shutdown(&self) {
        self.stop(Directive::Stop).await;
    }

    /// Stops the copy, and deletes its directory. It does nothing after a shutdown.
    pub async fn remove(&self) {
        self.stop(Directive::Remove).await;
    }

    async fn stop(&self, directive: Directive) {
        self.directive_sender.send_replace(directive);
        self.directive_sender.closed().await;
    }
}
