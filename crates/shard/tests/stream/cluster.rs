//! Log nodes that apply one list of batches, and copies that pull from them.

#[path = "../../../core/tests/support/panic_guard.rs"]
mod panic_guard;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rand::prelude::*;
use tempfile::TempDir;
use tidegate_core::{
    ClusterIdentity, ClusterTerm, Error, ErrorCode, Metric, Result, RowKey, Timestamp,
};
use tidegate_index::{EngineOptions, ReadTarget, ReadView, ScanCursor};
use tidegate_placement::{HubDetector, ShardDistance};
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tidegate_shard::{
    ChangeSource, HostedShard, HostedShardConfig, Layout, LayoutChoices, LogState, Placement,
    PlacementPolicy, Publisher, PublisherOptions, ShardKey, SketchQuery,
};
use tidegate_store::difference::Spool;
use tidegate_store::{
    ChangeBatch, ChangeListener, Row, Snapshot, Store, StoreOptions, StoreWriter, Subscription,
};

use crate::commands::generate_vector;

pub const START_MS: u64 = 1_800_000_000_000;

/// The commit timestamp, vector and attributes of each row, by id.
pub type Rows = BTreeMap<String, (Timestamp, Vec<f32>, String)>;

/// Polls until `poll` returns a value. The timeout only ends a test that would hang.
pub async fn wait_until<T>(description: &str, mut poll: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// The identity of a log, and the timestamp through which its epoch kept the earlier ones.
#[derive(Clone, Copy)]
pub struct History {
    pub identity: ClusterIdentity,
    pub recovered_timestamp: Timestamp,
}

impl Default for History {
    fn default() -> Self {
        Self {
            identity: ClusterIdentity {
                cluster_id: 7,
                epoch: 0,
            },
            recovered_timestamp: Timestamp::ZERO,
        }
    }
}

struct SimulatedLog {
    history: History,
    reference: Arc<Store>,
    allowed_lag: Duration,
}

impl LogState for SimulatedLog {
    fn get_read_term(&self) -> Option<ClusterTerm> {
        Some(self.history.identity.with_term(0))
    }

    fn check_token(
        &self,
        ClusterTerm { identity, .. }: ClusterTerm,
        timestamp: Timestamp,
    ) -> Result<()> {
        let own = self.history.identity;
        let is_lost = identity.epoch < own.epoch && timestamp > self.history.recovered_timestamp;
        if identity.cluster_id != own.cluster_id || is_lost {
            return Err(Error::new(ErrorCode::InvalidToken, "another history"));
        }
        Ok(())
    }

    fn get_freshness_floor(&self, _max_staleness: Duration) -> Option<Timestamp> {
        Some(
            self.reference
                .get_applied_timestamp()
                .saturating_sub(self.allowed_lag),
        )
    }
}

/// The path from all copies to one log node.
#[derive(Default)]
pub struct Link {
    pub publisher: Mutex<Option<Arc<Publisher>>>,
    /// Whether requests get no answer.
    pub is_paused: AtomicBool,
    pub response_count: AtomicUsize,
}

/// What the log nodes have sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub snapshot_count: usize,
    /// The snapshots that continued an interrupted one.
    pub resumed_snapshot_count: usize,
    pub snapshot_row_bytes: usize,
    pub stream_bytes: usize,
    pub max_response_bytes: usize,
    pub max_publisher_bytes: usize,
}

pub struct Network {
    pub links: Vec<Link>,
    /// The probability that a response is lost, and the source of that decision.
    pub loss: Mutex<(f64, StdRng)>,
    pub traffic: Mutex<Traffic>,
    pub is_memory_low: AtomicBool,
    pub is_memory_exhausted: AtomicBool,
    /// The requests of a copy that has applied this timestamp fail.
    pub failure_timestamp: Mutex<Timestamp>,
}

impl Network {
    fn record_response(&self, request: &PullChangesRequest, response: &PullChangesResponse) {
        let mut traffic = self.traffic.lock();
        let size_bytes = response.changes.iter().map(|bytes| bytes.len()).sum();
        traffic.max_response_bytes = traffic.max_response_bytes.max(size_bytes);
        match (&response.snapshot, request.cursor) {
            (None, _) => traffic.stream_bytes += size_bytes,
            (Some(_), 0) => {
                traffic.snapshot_count += 1;
                traffic.resumed_snapshot_count +=
                    usize::from(request.snapshot_timestamp > request.after_timestamp);
            }
            (Some(_), _) => traffic.snapshot_row_bytes += size_bytes,
        }
    }
}

impl ChangeSource for Network {
    fn is_memory_low(&self) -> bool {
        self.is_memory_low.load(Ordering::Relaxed)
    }

    fn is_memory_critical(&self) -> bool {
        false
    }

    fn is_memory_exhausted(&self) -> bool {
        self.is_memory_exhausted.load(Ordering::Relaxed)
    }

    fn pull_changes(
        &self,
        source_index: usize,
        request: PullChangesRequest,
    ) -> BoxFuture<'_, Result<PullChangesResponse>> {
        // Every other log node leaves gaps in the sketches.
        let request = PullChangesRequest {
            needs_sketches: source_index.is_multiple_of(2),
            ..request
        };
        let link = &self.links[source_index % self.links.len()];
        async move {
            if request.after_timestamp >= self.failure_timestamp.lock().0 {
                return Err(Error::unavailable("the link has failed"));
            }
            let publisher = link
                .publisher
                .lock()
                .clone()
                .ok_or(Error::unavailable("stopped"))?;
            let response = publisher.pull_changes(request).await?;
            if link.is_paused.load(Ordering::Relaxed) {
                std::future::pending::<()>().await;
            }
            let (probability, random) = &mut *self.loss.lock();
            if random.random_bool(*probability) {
                return Err(Error::unavailable("the response was lost"));
            }
            link.response_count.fetch_add(1, Ordering::Relaxed);
            self.record_response(&request, &response);
            let max_bytes = &mut self.traffic.lock().max_publisher_bytes;
            *max_bytes = publisher.get_memory_bytes().max(*max_bytes);
            Ok(response)
        }
        .boxed()
    }
}

struct SilentListener;

impl ChangeListener for SilentListener {
    fn on_changes(&self, _batch: &ChangeBatch) {}
    fn on_reset(&self) {}
}

struct LogNode {
    writer: StoreWriter,
    applied_count: usize,
}

pub struct Cluster {
    pub network: Arc<Network>,
    pub layouts: Vec<Arc<Layout>>,
    pub copies: BTreeMap<ShardKey, HostedShard>,
    pub batches: Vec<(Timestamp, Vec<Vec<u8>>)>,
    /// Applies to the copies that start later.
    pub history_duration: Duration,
    /// How far a log node may trail the log and still be current. Applies to later publishers.
    pub allowed_lag: Duration,
    skipped_ms: u64,
    history: History,
    options: PublisherOptions,
    /// Applies every batch at once, and retains every version.
    reference: StoreWriter,
    reference_history: Subscription,
    log_nodes: Vec<LogNode>,
    directory: TempDir,
    _panic_guard: panic_guard::PanicGuard,
}

impl Cluster {
    pub fn new(log_node_count: usize, options: PublisherOptions, history: History) -> Self {
        let directory = TempDir::new().unwrap();
        let (store, reference) = Store::open_in_memory();
        let open_node = |index| {
            let path = directory.path().join(format!("log-{index}"));
            LogNode {
                writer: Store::open(&path, StoreOptions::default()).unwrap().1,
                applied_count: 0,
            }
        };
        let mut cluster = Self {
            network: Arc::new(Network {
                links: (0..log_node_count).map(|_| Link::default()).collect(),
                loss: Mutex::new((0.0, StdRng::seed_from_u64(0))),
                traffic: Mutex::default(),
                is_memory_low: AtomicBool::new(false),
                is_memory_exhausted: AtomicBool::new(false),
                failure_timestamp: Mutex::new(Timestamp::MAX),
            }),
            layouts: Vec::new(),
            copies: BTreeMap::new(),
            batches: Vec::new(),
            history_duration: Duration::from_secs(3_600),
            allowed_lag: Duration::ZERO,
            skipped_ms: 0,
            history,
            options,
            reference,
            reference_history: store.subscribe(Arc::new(SilentListener)).0,
            log_nodes: (0..log_node_count).map(open_node).collect(),
            directory,
            _panic_guard: panic_guard::PanicGuard::install(),
        };
        (0..log_node_count).for_each(|index| cluster.restart_publisher(index));
        cluster
    }

    pub fn get_timestamp(&self) -> Timestamp {
        self.reference.get_store().get_applied_timestamp()
    }

    pub fn pin_reference(&self, timestamp: Timestamp) -> Snapshot {
        self.reference_history.pin(timestamp).unwrap()
    }

    /// Appends a batch to the log, which no log node has applied yet.
    pub fn append(&mut self, commands: Vec<Vec<u8>>) -> Vec<Result<Timestamp>> {
        let proposed =
            Timestamp::from_unix_millis(START_MS + self.skipped_ms + self.batches.len() as u64);
        let results = self.reference.apply_batch(proposed, &commands);
        self.batches.push((proposed, commands));
        results
    }

    /// Advances the time that later batches propose.
    pub fn skip_time(&mut self, duration: Duration) {
        self.skipped_ms += duration.as_millis() as u64;
    }

    /// Appends a command that must succeed, and applies it on every log node.
    pub fn commit(&mut self, command: Vec<u8>) -> Timestamp {
        let timestamp = self.append(vec![command]).remove(0).unwrap();
        (0..self.log_nodes.len()).for_each(|index| self.apply_log(index));
        timestamp
    }

    pub fn apply_log(&mut self, index: usize) {
        let node = &mut self.log_nodes[index];
        for (proposed, commands) in &self.batches[node.applied_count..] {
            node.writer.apply_batch(*proposed, commands);
        }
        node.applied_count = self.batches.len();
    }

    /// Replaces the state of the log node `target` by a checkpoint of `source`.
    pub fn transfer_state(&mut self, source: usize, target: usize) {
        self.apply_log(source);
        let checkpoint = self.log_nodes[source]
            .writer
            .write_checkpoint(Vec::new())
            .unwrap();
        let staging = TempDir::new_in(&self.directory).unwrap();
        for file in &checkpoint.files {
            std::fs::copy(&file.path, staging.path().join(&file.name)).unwrap();
        }
        self.log_nodes[target]
            .writer
            .install_checkpoint(staging.path())
            .unwrap();
        self.log_nodes[target].applied_count = self.batches.len();
    }

    /// Gives the log node `target` the state of `source` by the rows that differ.
    pub fn transfer_difference(&mut self, source: usize, target: usize) {
        self.apply_log(source);
        let directory = self.directory.path().join("spool");
        let store = Arc::clone(self.log_nodes[target].writer.get_store());
        let source = self.log_nodes[source]
            .writer
            .pin_source_state(store.get_applied_timestamp(), Vec::new());
        Spool::write_difference(&directory, &source, &store).unwrap();
        let node = &mut self.log_nodes[target];
        node.writer.apply_spool(&directory, &[], |_, _| {}).unwrap();
        node.applied_count = self.batches.len();
    }

    /// Starts a publisher with empty rings.
    pub fn restart_publisher(&mut self, index: usize) {
        let store = Arc::clone(self.log_nodes[index].writer.get_store());
        let log = SimulatedLog {
            history: self.history,
            reference: Arc::clone(self.reference.get_store()),
            allowed_lag: self.allowed_lag,
        };
        let publisher = Publisher::start(store, Arc::new(log), self.options.clone()).unwrap();
        publisher.set_layouts(self.layouts.clone());
        *self.network.links[index].publisher.lock() = Some(Arc::new(publisher));
    }

    /// Publishes `layout`, and returns its shards.
    pub fn add_layout(&mut self, layout: Layout) -> Vec<ShardKey> {
        let create_key = |shard| ShardKey {
            layout: layout.get_id(),
            shard,
        };
        let keys = (0..layout.get_shard_count()).map(create_key).collect();
        self.layouts.push(Arc::new(layout));
        for link in &self.network.links {
            if let Some(publisher) = &*link.publisher.lock() {
                publisher.set_layouts(self.layouts.clone());
            }
        }
        keys
    }

    /// Returns a layout of three shards in which many rows of the collection `name` are overlap rows
    /// or hubs.
    pub fn train_overlapping_layout(&self, name: &str) -> Layout {
        let snapshot = self.pin_reference(self.get_timestamp());
        let mut layout = Layout::train(
            &snapshot,
            LayoutChoices::new(3, PlacementPolicy::Neighborhood),
        )
        .0;
        let collection = snapshot.find_table(name).unwrap().get_collection().id;
        let Placement::Neighborhood(neighborhoods) = layout.get_placement(collection) else {
            panic!("collection {name} is placed by hash");
        };
        let mut neighborhoods = neighborhoods.clone();
        neighborhoods.overlap = Some(ShardDistance::from_share(1e-3));
        // Random rows often exceed the thresholds from so small a sample.
        let value_count = 60 * neighborhoods.projection.center.len();
        let sample = generate_vector(&mut StdRng::seed_from_u64(1), value_count);
        neighborhoods.hub_detector = Some(HubDetector::train(&neighborhoods, &sample, 3));
        let table = snapshot.find_table(name).unwrap();
        let slots = table.scan_by_key(RowKey(0)).map(|row| row.1);
        let (hubs, others): (Vec<_>, Vec<_>) = table.read_rows(slots).partition(|(_, row)| {
            neighborhoods
                .assign_row(row.id, &row.vector.read(), 3)
                .is_hub()
        });
        assert!(
            hubs.len().min(others.len()) >= 5,
            "{} hubs, {} other rows",
            hubs.len(),
            others.len()
        );
        layout.set_placement(collection, Placement::Neighborhood(neighborhoods));
        layout
    }

    pub fn get_copy_directory(&self, key: ShardKey) -> PathBuf {
        self.directory
            .path()
            .join(format!("shard-{}-{}", key.layout, key.shard))
    }

    pub fn start_copy(&mut self, key: ShardKey) {
        let source = Arc::clone(&self.network);
        self.start_copy_in(key, self.get_copy_directory(key), source);
    }

    pub fn start_copy_in(
        &mut self,
        key: ShardKey,
        directory: PathBuf,
        source: Arc<dyn ChangeSource>,
    ) {
        let mut layouts = self.layouts.iter();
        let layout = layouts.find(|layout| layout.get_id() == key.layout);
        let config = HostedShardConfig {
            shard_count: layout.map_or(1, |layout| layout.get_shard_count()),
            sketch_bytes: 64 << 10,
            key,
            quarantine_directory: directory.with_extension("diverged"),
            directory,
            engine_options: EngineOptions {
                thread_count: 1,
                exact_scan_bytes: 0,
                history_duration: self.history_duration,
                ..EngineOptions::default()
            },
        };
        self.copies.insert(key, HostedShard::start(config, source));
    }

    pub async fn stop_copy(&mut self, key: ShardKey) {
        self.copies.remove(&key).unwrap().shutdown().await;
    }

    pub async fn remove_copies(&mut self) {
        for copy in std::mem::take(&mut self.copies).into_values() {
            copy.remove().await;
        }
    }

    pub fn open_view(
        &self,
        key: ShardKey,
        target: ReadTarget<'_>,
        timestamp: Timestamp,
    ) -> Option<ReadView> {
        self.copies[&key]
            .open_view_at(target, self.history.identity, timestamp)
            .ok()
    }

    /// Returns the rows of the collection `name` that the shard `key` must have, if it exists.
    pub fn list_expected_rows(
        &self,
        key: ShardKey,
        name: &str,
        timestamp: Timestamp,
    ) -> Option<Rows> {
        let layout = self
            .layouts
            .iter()
            .find(|layout| layout.get_id() == key.layout)
            .unwrap();
        let snapshot = self.pin_reference(timestamp);
        let table = snapshot.find_table(name)?;
        let is_in_shard = |row: &Row<'_>| {
            layout
                .assign_row(table.get_collection().id, row.id, || row.vector.read())
                .contains(key.shard)
        };
        let rows = table.read_rows(table.scan_slots()).map(|(_, row)| row);
        Some(collect_rows(rows.filter(is_in_shard)))
    }

    /// Returns whether the copy `key` serves `timestamp`, after checking its rows if so.
    pub fn check_copy(&self, key: ShardKey, name: &str, timestamp: Timestamp) -> bool {
        let Some(view) = self.open_view(key, ReadTarget::Rows(name), timestamp) else {
            return false;
        };
        self.check_view(key, name, &view);
        self.check_sketches(key, name, timestamp);
        true
    }

    /// Checks the bound of each live row that has one in the copy `key`, and returns their ids.
    pub fn check_sketches(&self, key: ShardKey, name: &str, timestamp: Timestamp) -> Vec<String> {
        let layout = self
            .layouts
            .iter()
            .find(|layout| layout.get_id() == key.layout)
            .unwrap();
        let snapshot = self.pin_reference(timestamp);
        let Some((table, sketches)) = snapshot
            .find_table(name)
            .zip(self.copies[&key].get_sketches())
        else {
            return Vec::new();
        };
        let collection = table.get_collection();
        let ids = table.read_rows(table.scan_slots()).filter_map(|(_, row)| {
            let vector = &row.vector.read();
            let bound = sketches.bound_rows(SketchQuery {
                identity: self.history.identity,
                watermark: timestamp,
                layout,
                collection: collection.id,
                vector,
                keys: &[RowKey::from_id(row.id)],
            })?[0];
            assert_eq!(
                bound.shards,
                layout.assign_row(collection.id, row.id, || vector)
            );
            let own_score = match collection.settings.metric {
                Metric::L2 => 0.0,
                Metric::Cosine => 1.0,
                Metric::Dot => tidegate_kernels::compute_dot(vector, vector),
            };
            assert!(
                bound.can_reach(collection.settings.metric, own_score),
                "row {} at {timestamp}",
                row.id
            );
            Some(row.id.to_owned())
        });
        ids.collect()
    }

    /// Checks the rows of a view of the copy `key`.
    pub fn check_view(&self, key: ShardKey, name: &str, view: &ReadView) {
        let timestamp = view.get_watermark().0;
        let (actual, expected) = (
            scan_view(view),
            self.list_expected_rows(key, name, timestamp),
        );
        assert_eq!(view.count_rows(None).ok(), actual.as_ref().map(Rows::len));
        let list_versions = |rows: &Option<Rows>| {
            rows.as_ref()
                .map(|rows| Vec::from_iter(rows.iter().map(|(id, row)| (id.clone(), row.0))))
        };
        assert_eq!(
            list_versions(&actual),
            list_versions(&expected),
            "{key:?} of {name} at {timestamp}"
        );
        assert!(
            actual == expected,
            "the content of {key:?} of {name} differs at {timestamp}"
        );
    }

    /// Waits until every copy is ready at the newest timestamp, and checks the collection `name`.
    pub async fn check_all_copies(&self, name: &str) {
        let timestamp = self.get_timestamp();
        for (&key, copy) in &self.copies {
            let is_current = || copy.is_ready() && self.check_copy(key, name, timestamp);
            wait_until("a copy has caught up", || is_current().then_some(())).await;
        }
    }
}

fn collect_rows<'a>(rows: impl Iterator<Item = Row<'a>>) -> Rows {
    let mut collected = Rows::new();
    for row in rows {
        let content = (
            row.commit_timestamp,
            row.vector.read().to_vec(),
            row.attributes.read().into_owned(),
        );
        assert!(
            collected.insert(row.id.to_owned(), content).is_none(),
            "row {} is visible twice",
            row.id
        );
    }
    collected
}

fn scan_view(view: &ReadView) -> Option<Rows> {
    let (mut rows, mut cursor) = (Vec::new(), Some(ScanCursor::default()));
    while let Some(position) = cursor {
        let page = view.scan_rows(None, position, 10_000).ok()?;
        rows.extend(page.rows);
        cursor = page.next_cursor;
    }
    Some(collect_rows(rows.into_iter()))
}
