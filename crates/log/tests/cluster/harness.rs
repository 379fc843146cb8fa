//! A cluster of logs in one process, with real sockets and files.

#[path = "../../../core/tests/support/panic_guard.rs"]
mod panic_guard;

use std::collections::BTreeSet;
use std::fs;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::{CollectionSettings, Command, ErrorCode, Metric, Result, Timestamp};
use tidegate_log::{LogConfig, LogFaults, Member, ReplicatedLog};
use tidegate_store::{Store, StoreOptions};
use tokio::net::TcpListener;

/// Only a hung test reaches this.
pub const TIMEOUT: Duration = Duration::from_secs(40);
/// Several election timeouts, for showing that something does not happen.
pub const OBSERVATION_PERIOD: Duration = Duration::from_millis(2000);
pub const COLLECTION: &str = "notes";
pub const DIMENSION: usize = 64;

#[derive(Clone)]
pub struct Running {
    pub log: ReplicatedLog,
    pub store: Arc<Store>,
}

/// A node keeps its port while it is stopped, and closes the connections that arrive.
pub struct Node {
    pub config: LogConfig,
    pub directory: PathBuf,
    running: Arc<Mutex<Option<Running>>>,
    acceptor: tokio::task::JoinHandle<()>,
    /// The non-blocking socket of `acceptor`.
    socket: std::net::TcpListener,
}

impl Node {
    async fn create(directory: PathBuf, replica: u32) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let socket = listener.as_fd().try_clone_to_owned().unwrap().into();
        let member = Member {
            replica,
            url: format!("http://{}", listener.local_addr().unwrap()),
            zone: format!("zone-{}", replica % 3),
        };
        let running = Arc::new(Mutex::new(None::<Running>));
        let current = running.clone();
        let acceptor = tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                if let Some(node) = &*current.lock() {
                    node.log.accept_peer_connection(stream.into_std().unwrap());
                }
            }
        });
        Self {
            config: LogConfig {
                flush_record_directory: Some(directory.with_extension("memory")),
                // The default would outlast `OBSERVATION_PERIOD`, and so hide a wrong admission.
                peer_discovery_period: Duration::ZERO,
                ..LogConfig::new(directory.join("log"), member)
            },
            directory,
            running,
            acceptor,
            socket,
        }
    }

    pub fn start(&self) {
        self.try_start().unwrap();
    }

    pub fn try_start(&self) -> std::io::Result<()> {
        // These connections arrived while the node was stopped, and `acceptor` has not run since.
        while self.socket.accept().is_ok() {}
        let rows_directory = self.directory.join("rows");
        let (store, writer) = Store::open(&rows_directory, StoreOptions::default()).unwrap();
        let log = ReplicatedLog::start(self.config.clone(), writer)?;
        *self.running.lock() = Some(Running { log, store });
        Ok(())
    }

    /// Stops the node without handing over leadership.
    pub fn stop(&self) {
        let running = self.running.lock().take();
        drop(running);
    }

    pub fn get_running(&self) -> Option<Running> {
        self.running.lock().clone()
    }

    pub fn get_log(&self) -> ReplicatedLog {
        self.get_running().unwrap().log
    }

    pub fn get_url(&self) -> String {
        self.config.member.url.clone()
    }

    /// Erases the flush record of the stopped node, as a reboot does.
    pub fn erase_flush_record(&self) {
        fs::remove_dir_all(self.config.flush_record_directory.as_ref().unwrap()).unwrap();
    }

    pub fn erase_directory(&self) {
        fs::remove_dir_all(&self.directory).unwrap();
    }

    /// Copies the directory of the stopped node aside.
    pub fn save_directory(&self) {
        copy_directory(&self.directory, &self.directory.with_extension("saved"));
    }

    /// Puts back the copy that [`Self::save_directory`] made.
    pub fn roll_back_directory(&self) {
        self.erase_directory();
        copy_directory(&self.directory.with_extension("saved"), &self.directory);
    }

    pub fn has_row(&self, id: &str) -> bool {
        let snapshot = self.get_running().unwrap().store.pin_latest();
        snapshot
            .find_table(COLLECTION)
            .filter(|_| snapshot.is_complete())
            .is_some_and(|table| table.find_by_id(id).is_some())
    }

    /// Sends `command` until it is acknowledged.
    pub async fn commit(&self, command: Bytes) -> Timestamp {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            match self.get_log().propose(command.clone(), deadline).await {
                Ok(timestamp) => return timestamp,
                Err(error) => assert!(
                    error.code.is_retryable() && Instant::now() < deadline,
                    "{error}"
                ),
            }
        }
    }

    pub async fn upsert(&self, id: &str) -> Timestamp {
        self.commit(encode_write(&[id], &[])).await
    }

    /// Sends an upsert once, with a timeout of [`OBSERVATION_PERIOD`].
    pub async fn try_upsert(&self, id: &str) -> Result<Timestamp> {
        let deadline = Instant::now() + OBSERVATION_PERIOD;
        let command = encode_write(&[id], &[]);
        self.get_log().propose(command, deadline).await
    }

    /// Asserts that an upsert enters no log. A write that only commits slowly gets `OUTCOME_UNKNOWN`.
    pub async fn assert_upsert_is_refused(&self, id: &str) {
        let error = self.try_upsert(id).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    }

    pub async fn add_member(&self, node: &Node) {
        let log = self.get_log();
        repeat_change(|| log.add_member(node.get_url()))
            .await
            .unwrap();
    }

    /// Waits until the node's recovery cause contains `text`.
    pub async fn wait_for_cause_text(&self, text: &str) {
        let get_cause = || self.get_log().get_status().recovery_cause;
        wait_until(text, || {
            get_cause().is_some_and(|cause| cause.to_string().contains(text))
        })
        .await;
    }

    pub fn delay_log_delivery(&self, log_delivery_delay: Duration) {
        self.get_log().set_faults(LogFaults {
            log_delivery_delay,
            ..LogFaults::default()
        });
    }

    /// Cuts the node off from `peers` in both directions.
    pub fn block_peers(&self, peers: impl IntoIterator<Item = usize>) {
        let peers: BTreeSet<u32> = peers.into_iter().map(|peer| peer as u32).collect();
        self.get_log().set_faults(LogFaults {
            blocked_inbound: peers.clone(),
            blocked_outbound: peers,
            ..LogFaults::default()
        });
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.stop();
        self.acceptor.abort();
    }
}

pub struct Cluster {
    pub nodes: Vec<Node>,
    directory: TempDir,
    _panic_guard: panic_guard::PanicGuard,
}

impl Cluster {
    /// Returns stopped nodes that have each other as seeds.
    pub async fn create(node_count: u32, configure: impl Fn(&mut LogConfig)) -> Self {
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        // Only the first test in the process installs the subscriber.
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_test_writer()
            .try_init();
        let mut cluster = Self {
            nodes: Vec::new(),
            directory: tempfile::tempdir().unwrap(),
            _panic_guard: panic_guard::PanicGuard::install(),
        };
        for replica in 0..node_count {
            cluster.add_node(replica).await;
        }
        let seed_urls = cluster.list_urls();
        for node in &mut cluster.nodes {
            node.config.seed_urls = seed_urls.clone();
            configure(&mut node.config);
        }
        cluster
    }

    /// Returns a running cluster that has [`COLLECTION`].
    pub async fn start(node_count: u32, configure: impl Fn(&mut LogConfig)) -> Self {
        let cluster = Self::create(node_count, configure).await;
        cluster.nodes.iter().for_each(Node::start);
        let founder = cluster.nodes[0].get_log();
        founder.found_cluster(cluster.list_urls()).await.unwrap();
        cluster.nodes[0].commit(encode_create_collection()).await;
        cluster.wait_until_converged().await;
        cluster
    }

    /// Returns nodes of which only the first runs. It has founded a cluster with [`COLLECTION`]
    /// without seeds, and has all nodes as seeds from its next start.
    pub async fn start_first_alone(node_count: u32) -> Self {
        let mut cluster = Self::create(node_count, |_| {}).await;
        let founder = &mut cluster.nodes[0];
        let seed_urls = std::mem::take(&mut founder.config.seed_urls);
        founder.start();
        founder.commit(encode_create_collection()).await;
        founder.config.seed_urls = seed_urls;
        cluster
    }

    /// Adds a stopped node that is not a member, and returns it.
    pub async fn add_node(&mut self, replica: u32) -> &Node {
        let directory = self.directory.path().join(self.nodes.len().to_string());
        let mut node = Node::create(directory, replica).await;
        if let Some(first) = self.nodes.first() {
            node.config.seed_urls = first.config.seed_urls.clone();
        }
        self.nodes.push_mut(node)
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.nodes.iter().map(Node::get_url).collect()
    }

    /// Returns the index of the leader that all running nodes name, followed by the other indexes.
    pub async fn order_by_leadership(&self) -> Vec<usize> {
        let find_leader = || {
            let leaders: BTreeSet<_> = self.iter_running().map(|n| n.log.get_leader()).collect();
            let leader = (*leaders.first()?).filter(|_| leaders.len() == 1)?;
            let is_leader =
                |node: &Node| node.config.member.replica == leader && node.get_running().is_some();
            self.nodes.iter().position(is_leader)
        };
        let mut leader = None;
        wait_until("one leader", || {
            leader = find_leader();
            leader.is_some()
        })
        .await;
        let mut indexes: Vec<usize> = (0..self.nodes.len()).collect();
        indexes.sort_by_key(|&index| Some(index) != leader);
        indexes
    }

    /// Waits until all running nodes vote and have every acknowledged write, then compares rows.
    pub async fn wait_until_converged(&self) {
        let mut digests = BTreeSet::new();
        for node in self.iter_running() {
            let confirmed = node
                .log
                .confirm_commit_timestamp(Instant::now() + TIMEOUT)
                .await;
            let timestamp = confirmed.unwrap();
            wait_until("a caught-up voter", || {
                node.log.get_status().is_voter
                    && node.store.get_applied_timestamp() >= timestamp
                    && node.store.is_complete()
            })
            .await;
            digests.insert(node.store.pin_latest().compute_digest());
        }
        assert_eq!(digests.len(), 1, "the replicas have different rows");
    }

    fn iter_running(&self) -> impl Iterator<Item = Running> {
        self.nodes.iter().filter_map(Node::get_running)
    }
}

/// Founds the cluster at a version from which it must migrate.
pub fn select_version_3(config: &mut LogConfig) {
    config.max_founding_version = tidegate_core::ClusterVersion::V3;
}

pub async fn wait_until(description: &str, mut is_met: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_met() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting for {description}"
        );
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Repeats a membership change while it has no leader or an unknown outcome.
pub async fn repeat_change<F: Future<Output = Result<()>>>(change: impl Fn() -> F) -> Result<()> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match Box::pin(change()).await {
            Err(error) if error.code.is_retryable() && Instant::now() < deadline => {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            result => return result,
        }
    }
}

/// Completes a change that removes a member. Only a repetition may find the member absent.
pub async fn complete_removal<F: Future<Output = Result<()>>>(change: impl Fn() -> F) {
    match Box::pin(change()).await {
        Err(error) if error.code.is_retryable() => match repeat_change(change).await {
            Err(error) if error.code == tidegate_core::ErrorCode::NotFound => {}
            result => result.unwrap(),
        },
        result => result.unwrap(),
    }
}

pub fn encode_create_collection() -> Bytes {
    encode_command(Operation::from_settings(CollectionSettings::new(
        DIMENSION,
        Metric::L2,
    )))
}

pub fn encode_write(upserted_ids: &[impl AsRef<str>], deleted_ids: &[&str]) -> Bytes {
    let vector = [1.0; DIMENSION];
    let upserts = upserted_ids
        .iter()
        .map(|id| Upsert::new(id.as_ref(), &vector, "{}"));
    encode_command(Operation::from_write(Write {
        upserts: upserts.collect(),
        deletes: deleted_ids.into(),
    }))
}

pub fn encode_command(operation: Operation<'_>) -> Bytes {
    let command = Command {
        request_id: None,
        collection: COLLECTION,
        operation,
    };
    command.encode().into()
}

fn copy_directory(source: &Path, target: &Path) {
    fs::create_dir_all(target).unwrap();
    for entry in fs::read_dir(source).unwrap().map(|entry| entry.unwrap()) {
        if entry.file_type().unwrap().is_dir() {
            copy_directory(&entry.path(), &target.join(entry.file_name()));
        } else {
            fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
        }
    }
}
