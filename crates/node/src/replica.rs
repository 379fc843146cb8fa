//! The log, row store and indexes of one replica.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tidegate_core::limits::{DEFAULT_MAX_STALENESS_MS, MAX_COLLECTIONS};
use tidegate_core::validation::validate_range;
use tidegate_core::{ClusterVersion, Result, SessionToken, Timestamp, Watermark};
use tidegate_index::{EngineOptions, IndexEngine, ReadTarget, ReadView};
use tidegate_log::{ReplicatedLog, RequiredVersion, has_log_segments, is_sole_copy};
use tidegate_store::{LoadProgress, Store, StoreOptions, StoreWriter};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::NodeConfig;
use crate::gate::GateSource;
use crate::quarantine::{move_log_and_rows, resume_pending_move};
use crate::repair::Repairs;
use crate::space::{Volumes, measure_memory};

/// Lag is measured against a confirmation of at most this age, which includes the newest one.
const CONFIRMATION_AGE: Duration = Duration::from_millis(700);

/// Handles to the running parts of a replica.
#[derive(Clone)]
pub(crate) struct Replica {
    pub(crate) log: ReplicatedLog,
    pub(crate) store: Arc<Store>,
    pub(crate) engine: Arc<IndexEngine>,
    pub(crate) repairs: Arc<Repairs>,
    /// Whether this replica, after it was ready, has fallen behind a bulk load together with most others.
    pub(crate) has_shared_backlog: Arc<AtomicBool>,
}

impl Replica {
    /// Loads the row checkpoint, which blocks, and starts the log and the indexes.
    /// The store counts the written bytes after `counting_start`.
    pub(crate) fn start(
        config: &NodeConfig,
        counting_start: Timestamp,
        progress: &LoadProgress,
    ) -> io::Result<Self> {
        let directory = &config.data_directory;
        // Before the store is opened: the files of a later version could look corrupt.
        let required_version = RequiredVersion::open(directory)?;
        // A start writes files too. The monitor repeats a failed attempt.
        for volume in Volumes::measure(directory).all {
            let _ = volume.usage.update_reserve(&volume.directory);
        }
        // An interrupted state transfer and the log are applied before the monitor runs.
        tidegate_store::disk::set_cache_bytes(measure_memory(None).get_free_bytes());
        resume_pending_move(directory)?;
        let (store, writer) = open_store(config, progress)?;
        check_log_exists(config, &store, &required_version)?;
        store.set_counting_start(counting_start);
        let repairs = Repairs::start(&store)?;
        let options = EngineOptions {
            thread_count: config.thread_count,
            ..crate::space::build_engine_options()
        };
        let engine = Arc::new(IndexEngine::start(
            Arc::clone(&store),
            &directory.join("indexes"),
            options,
        )?);
        let log =
            ReplicatedLog::start_with_version(config.build_log_config(), writer, required_version)
                .inspect_err(|_| repairs.stop())?;
        repairs.attach_log(&log);
        Ok(Self {
            log,
            store,
            engine,
            repairs,
            has_shared_backlog: Arc::default(),
        })
    }

    /// Refuses to create the collection `name` beyond the limit. Concurrent creations can exceed it.
    pub(crate) fn check_collection_count(&self, name: &str) -> Result<()> {
        let snapshot = self.store.pin_latest();
        if snapshot.find_table(name).is_some() {
            return Ok(());
        }
        validate_range(
            "number of collections",
            snapshot.count_tables() + 1,
            1,
            MAX_COLLECTIONS,
        )
    }

    /// Returns whether the gate would admit a read that has no token and default options.
    ///
    /// A shared backlog does not count, or else a load balancer would have no node for the other collections.
    pub(crate) fn is_ready(&self) -> bool {
        let timestamp = match self.has_shared_backlog.load(Ordering::Relaxed) {
            true => self.store.get_applied_timestamp(),
            false => self.engine.get_watermark().0,
        };
        self.engine.is_ready() && self.is_fresh(timestamp)
    }

    /// Returns whether a quorum has shown `timestamp` to be within the default staleness bound.
    pub(crate) fn is_fresh(&self, timestamp: Timestamp) -> bool {
        let max_staleness = Duration::from_millis(DEFAULT_MAX_STALENESS_MS.into());
        self.log
            .get_freshness_floor(max_staleness)
            .is_some_and(|floor| timestamp >= floor)
    }

    /// Returns how far the watermark is behind a recently confirmed commit timestamp.
    pub(crate) fn get_lag_ms(&self) -> u32 {
        let confirmed = self
            .log
            .get_freshness_floor(CONFIRMATION_AGE)
            .unwrap_or_else(|| self.store.get_applied_timestamp());
        let lag = confirmed.saturating_duration_since(self.engine.get_watermark().0);
        lag.as_millis().try_into().unwrap_or(u32::MAX)
    }
}

/// Fails if a node without peers has lost its log before its first checkpoint. Only a running log
/// raises `required_version` in a directory without rows.
fn check_log_exists(
    config: &NodeConfig,
    store: &Store,
    required_version: &RequiredVersion,
) -> io::Result<()> {
    let log_directory = config.build_log_config().directory;
    if config.has_peer_seeds()
        || store.get_checkpoint().is_some()
        || required_version.get() == ClusterVersion::V1
        || has_log_segments(&log_directory)?
    {
        return Ok(());
    }
    let message = format!(
        "the data directory has been used, but its log in {log_directory:?} is missing; put the log \
         back, or restore a backup, or use an empty data directory"
    );
    Err(io::Error::new(io::ErrorKind::InvalidData, message))
}

/// Opens the row store. If it is corrupt and other replicas hold the data, the node sets its files
/// aside and rejoins as if its disk were empty. Otherwise a damaged record becomes a load mismatch.
fn open_store(
    config: &NodeConfig,
    progress: &LoadProgress,
) -> io::Result<(Arc<Store>, StoreWriter)> {
    let rows_directory = config
        .data_directory
        .join(crate::config::ROWS_DIRECTORY_NAME);
    // The log is truncated only behind a checkpoint, so a small log needs frequent ones.
    let default_interval_bytes = StoreOptions::default().checkpoint_interval_bytes;
    let options = StoreOptions {
        checkpoint_interval_bytes: default_interval_bytes
            .min(config.build_log_config().retention_bytes / 2),
    };
    let verify_rows = ReplicatedLog::verify_checkpoint_rows;
    let finish_transfer = |(store, mut writer)| {
        ReplicatedLog::finish_transfer(&config.build_log_config(), &mut writer)?;
        Ok((store, writer))
    };
    let opened = Store::open_verified(&rows_directory, options, progress, verify_rows);
    match opened.and_then(finish_transfer) {
        Err(error) if error.is_corruption() => {
            if config.has_peer_seeds() && !is_sole_copy(&config.build_log_config().directory)? {
                let quarantine = format!("corrupt-{:08x}", rand::random::<u32>());
                tracing::error!(%error, quarantine, "the row store is corrupt; moving it aside and rejoining");
                move_log_and_rows(&config.data_directory, &quarantine)?;
                Store::open(&rows_directory, options)
            } else {
                Store::open_with_placeholders(&rows_directory, options, progress, verify_rows)
                    .and_then(finish_transfer)
            }
        }
        result => result,
    }
    .map_err(io::Error::other)
}

impl GateSource for Replica {
    type Target<'a> = ReadTarget<'a>;
    type View = ReadView;

    fn open_view(
        &self,
        target: ReadTarget<'_>,
        minimum: Timestamp,
    ) -> Result<(ReadView, Watermark), Watermark> {
        let view = self
            .engine
            .open_view(target, minimum)
            .map_err(|lag| lag.watermark)?;
        // A strong read has its confirmation from before its wait.
        self.log.check_serving().map_err(|_| Watermark::default())?;
        let watermark = view.get_watermark();
        Ok((view, watermark))
    }

    fn get_watermark(&self) -> Watermark {
        self.engine.get_watermark()
    }

    fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.engine.subscribe_watermarks()
    }

    fn check_token(&self, token: &SessionToken) -> Result<()> {
        token.validate_positions(|term, timestamp| self.log.check_token(term, timestamp))
    }

    fn get_freshness_floor(&self, max_staleness: Duration) -> Option<Timestamp> {
        self.log.get_freshness_floor(max_staleness)
    }

    async fn confirm_commit_timestamp(&self, deadline: Instant) -> Result<Timestamp> {
        self.log.confirm_commit_timestamp(deadline.into_std()).await
    }

    fn is_cut_off(&self) -> bool {
        self.log.is_cut_off()
    }

    fn draw_jitter(&self) -> f64 {
        rand::random()
    }
}
