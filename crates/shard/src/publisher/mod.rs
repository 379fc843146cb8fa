//! The log node's side of the change stream.
//!
//! ```text
//! apply thread ─► queue ─► publisher thread ─► ring of each layout ─► pull
//!                                          └─► pinned rows ─► snapshot pages ─► pull
//! ```
//!
//! The content of a shard is a function of the log, and a pull names only a position in it. So a copy
//! can continue on any log node, and a log node keeps nothing for a copy that is up to date.

mod assignment;
mod encoder;
mod positions;
mod ring;
mod snapshot_reader;
mod snapshots;
mod worker;

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::RwLock;
use rayon::ThreadPoolBuilder;
use tidegate_core::{ClusterIdentity, ClusterTerm, Error, ErrorCode, Result, Timestamp};
use tidegate_log::LogInterval;
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tidegate_store::{Snapshot, Store};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use self::assignment::LayoutAssignment;
use self::positions::CatchUpPositions;
use self::ring::Ring;
pub(crate) use self::snapshot_reader::SnapshotReader;
pub(crate) use self::snapshots::Snapshots;
use self::worker::{Message, Worker};
use crate::{Layout, LayoutId};

/// A pull without changes is answered after this long, so that its copy can detect a dead node.
pub(crate) const MAX_PULL_WAIT: Duration = Duration::from_millis(400);
/// The log confirms its commit timestamp twice a second.
const MAX_STALENESS: Duration = Duration::from_millis(1_200);

/// What the publisher needs to know about the log. The methods are those of the replicated log.
pub trait LogState: Send + Sync + 'static {
    /// Returns the cluster, the epoch and the term of the applied rows, once the node has them.
    fn get_read_term(&self) -> Option<ClusterTerm>;

    /// Fails with `INVALID_TOKEN` if `timestamp` of `term` is not in this node's history.
    fn check_token(&self, term: ClusterTerm, timestamp: Timestamp) -> Result<()>;

    /// Returns the lowest timestamp that is proven to be at most `max_staleness` old.
    fn get_freshness_floor(&self, max_staleness: Duration) -> Option<Timestamp>;

    /// Returns the interval of the applied rows. By default the log has none, as below cluster version 4.
    fn get_interval(&self) -> LogInterval {
        LogInterval::default()
    }

    /// Fails with `INVALID_TOKEN` if `timestamp` in `interval` is a position of another log of `epoch`.
    fn check_position(
        &self,
        _epoch: u32,
        _interval: LogInterval,
        _timestamp: Timestamp,
    ) -> Result<()> {
        Ok(())
    }
}

/// Limits of a [`Publisher`]. The defaults suit production.
#[derive(Clone, Debug)]
pub struct PublisherOptions {
    /// The size of the recent changes that are kept for each layout.
    pub ring_bytes: usize,
    /// While a copy catches up, a ring keeps the changes that it lacks up to this many further bytes
    /// for each row of the store. That must exceed what is written while a snapshot lists a row.
    pub catch_up_bytes_per_row: usize,
    /// A copy counts as catching up for this long after a response that left it behind.
    pub catch_up_timeout: Duration,
    /// The size at which a response ends, if that splits no write.
    pub response_bytes: usize,
    /// The memory of all snapshots that are being sent. One snapshot is always admitted.
    pub snapshot_bytes: usize,
    /// The store retains the rows of queued batches. Beyond this many, apart from the largest batch,
    /// they are skipped and the copies take snapshots.
    pub max_queued_rows: usize,
    /// The threads that assign new rows to shards, and those that read snapshots at a time.
    pub thread_count: usize,
}

impl Default for PublisherOptions {
    fn default() -> Self {
        Self {
            ring_bytes: 256 << 20,
            catch_up_bytes_per_row: 64,
            catch_up_timeout: Duration::from_secs(20),
            response_bytes: 1 << 20,
            snapshot_bytes: 512 << 20,
            max_queued_rows: 2_000_000,
            thread_count: std::thread::available_parallelism()
                .map_or(1, |count| count.get().div_ceil(2)),
        }
    }
}

struct LayoutStream {
    assignment: Arc<LayoutAssignment>,
    ring: Ring,
}

/// The rings end at the timestamp of the snapshot.
struct Published {
    snapshot: Snapshot,
    streams: BTreeMap<LayoutId, LayoutStream>,
}

struct Shared {
    options: PublisherOptions,
    published: RwLock<Published>,
    publication_sender: watch::Sender<()>,
    message_sender: mpsc::Sender<Message>,
    /// The pulls that arrived since the last publication.
    pull_count: AtomicU32,
    snapshots: Snapshots,
    catch_up_positions: CatchUpPositions,
}

/// Serves the changes of every shard from a log node's store. Dropping it stops its thread.
pub struct Publisher {
    shared: Arc<Shared>,
    log: Arc<dyn LogState>,
}

impl Publisher {
    /// Starts following `store`, with no layouts.
    ///
    /// # Errors
    ///
    /// Fails if a thread cannot be started.
    pub fn start(
        store: Arc<Store>,
        log: Arc<dyn LogState>,
        options: PublisherOptions,
    ) -> io::Result<Self> {
        let builder = ThreadPoolBuilder::new()
            .num_threads(options.thread_count)
            .thread_name(|index| format!("publisher-{index}"));
        let thread_pool = (options.thread_count > 1)
            .then(|| builder.build())
            .transpose()
            .map_err(io::Error::other)?;
        let (message_sender, receiver) = mpsc::channel();
        let (subscription, snapshot) = worker::subscribe(&store, &message_sender);
        let shared = Arc::new(Shared {
            snapshots: Snapshots::new(&options),
            catch_up_positions: CatchUpPositions::new(options.catch_up_timeout),
            options,
            published: RwLock::new(Published {
                snapshot,
                streams: BTreeMap::new(),
            }),
            publication_sender: watch::Sender::new(()),
            message_sender,
            pull_count: AtomicU32::new(0),
        });
        let worker = Worker::new(Arc::clone(&shared), store, subscription, thread_pool);
        std::thread::Builder::new()
            .name("publisher".into())
            .spawn(move || worker.run(&receiver))?;
        Ok(Self { shared, log })
    }

    /// Sets the layouts whose shards can be pulled. Those that stay keep their rings.
    pub fn set_layouts(&self, layouts: Vec<Arc<Layout>>) {
        self.send_message(Message::Layouts(layouts));
    }

    /// Returns the memory of the rings, and that reserved for snapshots.
    pub fn get_memory_bytes(&self) -> usize {
        let published = self.shared.published.read();
        let rings = published
            .streams
            .values()
            .map(|stream| stream.ring.get_memory_bytes());
        rings.sum::<usize>() + self.shared.snapshots.get_memory_bytes()
    }

    /// Answers one pull, after waiting briefly for changes if there are none.
    ///
    /// # Errors
    ///
    /// `INVALID_TOKEN` if the copy must be discarded. After any other error it can try another node.
    pub async fn pull_changes(&self, request: PullChangesRequest) -> Result<PullChangesResponse> {
        self.check_history(&request)?;
        let mut response = match request.cursor {
            0 => self.wait_for_changes(&request).await?,
            cursor => self.shared.snapshots.read_page(cursor).await?,
        };
        let positions = &self.shared.catch_up_positions;
        match &response.snapshot {
            Some(page) => positions.record_position(Timestamp(page.timestamp)),
            None if response.has_more => positions.extend_catch_up(Timestamp(response.timestamp)),
            None => {}
        }
        // An epoch may have begun meanwhile.
        let (identity, interval) = self.check_history(&request)?;
        (response.term, response.membership_version) = (interval.term, interval.membership_version);
        (response.cluster_id, response.epoch) = (identity.cluster_id, identity.epoch);
        let timestamp = self.shared.published.read().snapshot.get_timestamp();
        let floor = self.log.get_freshness_floor(MAX_STALENESS);
        response.is_lagging = floor.is_none_or(|floor| floor > timestamp);
        Ok(response)
    }

    fn check_history(
        &self,
        request: &PullChangesRequest,
    ) -> Result<(ClusterIdentity, LogInterval)> {
        // First, so that a fork makes no copy discard its rows.
        let interval = self.log.get_interval();
        if interval.membership_version < request.min_membership_version {
            let message = format!(
                "the log node has membership version {}, expected at least {}",
                interval.membership_version, request.min_membership_version
            );
            return Err(Error::new(ErrorCode::NotReady, message));
        }
        let timestamp = get_required_timestamp(request);
        if timestamp != Timestamp::ZERO {
            let identity = ClusterIdentity {
                cluster_id: request.cluster_id,
                epoch: request.epoch,
            };
            self.log
                .check_token(identity.with_term(request.term), timestamp)?;
            let copy_interval = LogInterval {
                term: request.term,
                membership_version: request.membership_version,
            };
            self.log
                .check_position(request.epoch, copy_interval, timestamp)?;
        }
        let message = "the node has no cluster, does not serve, or is changing its term";
        let read_term = self.log.get_read_term();
        read_term
            .filter(|read_term| read_term.term == interval.term)
            .map(|read_term| (read_term.identity, interval))
            .ok_or_else(|| Error::new(ErrorCode::NotReady, message))
    }

    async fn wait_for_changes(&self, request: &PullChangesRequest) -> Result<PullChangesResponse> {
        self.shared.pull_count.fetch_add(1, Ordering::Relaxed);
        let deadline = Instant::now() + MAX_PULL_WAIT;
        let mut receiver = self.shared.publication_sender.subscribe();
        let mut can_wait = !request.is_immediate;
        loop {
            if let Some(result) = self.read_changes(request, can_wait) {
                return result;
            }
            can_wait = timeout_at(deadline, receiver.changed()).await.is_ok();
        }
    }

    /// Returns `None` only if `can_wait` is true and a later publication may give a better answer.
    fn read_changes(
        &self,
        request: &PullChangesRequest,
        can_wait: bool,
    ) -> Option<Result<PullChangesResponse>> {
        let PullChangesRequest { layout, shard, .. } = *request;
        let (after, required) = (
            Timestamp(request.after_timestamp),
            get_required_timestamp(request),
        );
        let published = self.shared.published.read();
        let newest = published.snapshot.get_timestamp();
        let stream = published
            .streams
            .get(&layout)
            .filter(|_| newest >= required && published.snapshot.is_complete());
        if can_wait && (stream.is_none() || newest == after) {
            return None;
        }
        let Some(LayoutStream { assignment, ring }) = stream else {
            let message = format!(
                "the log node is at timestamp {newest}, and cannot serve layout {layout} from {required}"
            );
            return Some(Err(Error::new(ErrorCode::NotReady, message)));
        };
        let shard_count = assignment.layout.get_shard_count();
        if shard >= shard_count {
            let message = format!("shard must be below {shard_count}, got {shard}");
            return Some(Err(Error::invalid_argument(message)));
        }
        if after == required
            && let Some(response) = ring.read(request, newest, self.shared.options.response_bytes)
        {
            return Some(Ok(response));
        }
        let reader = SnapshotReader::new(published.snapshot.clone(), assignment, request);
        drop(published);
        Some(self.shared.snapshots.start_transfer(reader))
    }

    fn send_message(&self, message: Message) {
        // The thread runs until it is told to stop.
        let _ = self.shared.message_sender.send(message);
    }
}

impl Drop for Publisher {
    fn drop(&mut self) {
        self.send_message(Message::Stop);
    }
}

/// Returns the newest timestamp that the copy has seen.
fn get_required_timestamp(request: &PullChangesRequest) -> Timestamp {
    Timestamp(request.after_timestamp.max(request.snapshot_timestamp))
}
