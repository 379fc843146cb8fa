//! What an index node knows about its cluster, all of it from the answers to its heartbeats.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::future::{BoxFuture, join_all};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tidegate_core::{
    ClusterIdentity, ClusterVersion, Error, ErrorCode, Result, SessionToken, Timestamp, Watermark,
};
use tidegate_log::host::read_boot_time;
use tidegate_log::{EpochStart, Freshness, Identity, RequiredVersion};
use tidegate_proto::{HeartbeatResponse, LogNode, PullChangesRequest, PullChangesResponse};
use tidegate_shard::coordinator::Link;
use tidegate_shard::{ChangeSource, ShardKey, ShardMap, SketchTable};
use tidegate_store::exit_on_uninterpretable_entry;
use tokio::sync::watch;
use tokio::time::Instant;
use uuid::Uuid;

use super::cutoff::{CUTOFF_DELAY, CutoffDetector};
use super::dispute::LastDispute;
use super::hosting::Hosting;
use super::memory::MemoryMonitor;
use super::{CUTOFF_MESSAGE, heartbeat};
use crate::gate::GateSource;
use crate::sharded::{LinkSettings, RemoteLink};

/// The nodes of the cluster.
#[derive(Clone, Default)]
pub(super) struct Membership {
    /// The epoch and the commit timestamp of `map`. Within an epoch, a higher pair is newer.
    pub version: (u32, u64),
    pub map: Arc<ShardMap>,
    pub log_nodes: Vec<LogNode>,
    /// The last known leader.
    pub leader_replica: Option<u32>,
    /// Whether `map` has every change that was committed before this process started.
    pub is_current: bool,
}

pub(super) struct ClusterView {
    pub identity: Identity,
    pub cutoff: Mutex<CutoffDetector>,
    pub dispute: Arc<LastDispute>,
    pub required_version: RequiredVersion,
    pub freshness: Freshness,
    pub membership: watch::Sender<Membership>,
    pub leader_id: ArcSwap<Option<String>>,
    pub links: Arc<LinkSettings>,
    /// Whether the coordinator has routes.
    pub has_routes: AtomicBool,
    /// Whether the other copies of the shards have the index backlog of this node too.
    pub has_shared_backlog: AtomicBool,
    pub memory: Arc<MemoryMonitor>,
    /// Nearest first, and never empty. They are the seeds until a log node has answered.
    log_nodes: ArcSwap<Vec<Arc<RemoteLink>>>,
    /// They are asked only while no log node is healthy.
    seed_urls: Vec<String>,
    /// On the boot clock.
    started_at: Duration,
    /// The highest that a log node of the current epoch has reported.
    membership_version: Arc<AtomicU64>,
    /// Of the log node that gets the heartbeats, modulo the number of log nodes.
    log_node_index: AtomicUsize,
    newest_commit: AtomicU64,
    /// When the node learned its epoch, on the boot clock.
    epoch_learned_at: Mutex<Duration>,
    /// The index node from which each copy pulls, unless that is a log node.
    relays: ArcSwap<Vec<(ShardKey, Arc<RemoteLink>)>>,
    /// The node that began each copy's last snapshot. Only it knows the cursor, whatever a new map says.
    snapshot_sources: Arc<Mutex<HashMap<ShardKey, Arc<RemoteLink>>>>,
}

impl ClusterView {
    pub fn new(
        seed_urls: &[String],
        links: Arc<LinkSettings>,
        required_version: RequiredVersion,
        membership_version: Arc<AtomicU64>,
    ) -> Self {
        let create_link = |url: &String| {
            let link = links.get_link("", url);
            // All seeds together decide which cluster the node joins.
            link.send_ping();
            link
        };
        Self {
            identity: Identity::default(),
            cutoff: Mutex::new(CutoffDetector::new()),
            dispute: Arc::default(),
            required_version,
            freshness: Freshness::default(),
            membership: watch::Sender::default(),
            leader_id: ArcSwap::default(),
            has_routes: AtomicBool::new(false),
            has_shared_backlog: AtomicBool::new(false),
            memory: Arc::default(),
            log_nodes: ArcSwap::from_pointee(seed_urls.iter().map(create_link).collect()),
            seed_urls: seed_urls.to_vec(),
            started_at: read_boot_time(),
            membership_version,
            log_node_index: AtomicUsize::new(0),
            newest_commit: AtomicU64::new(0),
            epoch_learned_at: Mutex::default(),
            relays: ArcSwap::default(),
            snapshot_sources: Arc::default(),
            links,
        }
    }

    fn get_log_node(&self, index: usize) -> Arc<RemoteLink> {
        let log_nodes = self.log_nodes.load();
        Arc::clone(&log_nodes[index % log_nodes.len()])
    }

    fn find_relay(&self, key: ShardKey) -> Option<Arc<RemoteLink>> {
        let relays = self.relays.load();
        let (_, link) = relays.iter().find(|(other, _)| *other == key)?;
        Some(Arc::clone(link))
    }

    fn update_relays(&self, map: &ShardMap) {
        let node_id = &self.links.location.node_id;
        let copies = map
            .find_node(node_id)
            .into_iter()
            .flat_map(|node| &node.copies);
        self.snapshot_sources
            .lock()
            .retain(|key, _| copies.clone().any(|copy| copy.key == *key));
        let relays = copies.filter_map(|copy| {
            let relay = map.find_relay(node_id, copy.key)?;
            Some((copy.key, self.links.get_link(&relay.id, &relay.url)))
        });
        self.relays.store(Arc::new(relays.collect()));
    }

    pub fn get_current_log_node(&self) -> Arc<RemoteLink> {
        self.get_log_node(self.log_node_index.load(Ordering::Relaxed))
    }

    /// Moves on to the next log node, unless another task has already given up on `failed`.
    pub fn skip_log_node(&self, failed: &Arc<RemoteLink>) {
        if Arc::ptr_eq(failed, &self.get_current_log_node()) {
            self.log_node_index.fetch_add(1, Ordering::Relaxed);
        }
    }

    pub fn get_nearest_log_node(&self) -> Arc<RemoteLink> {
        self.get_log_node(0)
    }

    pub fn return_to_nearest_log_node(&self) {
        self.log_node_index.store(0, Ordering::Relaxed);
    }

    /// Makes the log node at `url` the current one, if it is a member.
    pub fn select_log_node(&self, url: &str) {
        if let Some(index) = self
            .log_nodes
            .load()
            .iter()
            .position(|link| link.url == url)
        {
            self.log_node_index.store(index, Ordering::Relaxed);
        }
    }

    /// Returns the log nodes, and the other seeds. All known log nodes may have been replaced, or be
    /// those of a fork.
    pub fn list_log_nodes_and_seeds(&self) -> Vec<Arc<RemoteLink>> {
        let mut links = Vec::clone(&self.log_nodes.load());
        for url in &self.seed_urls {
            if links.iter().all(|link| link.url != *url) {
                links.push(self.links.get_link("", url));
            }
        }
        links
    }

    /// Returns whether no log node has had a way to a leader for about 2 s.
    pub fn is_cut_off(&self) -> bool {
        self.cutoff.lock().is_cut_off(&self.log_nodes.load())
    }

    pub fn list_log_node_urls(&self) -> Vec<String> {
        let log_nodes = self.log_nodes.load();
        log_nodes.iter().map(|link| link.url.clone()).collect()
    }

    /// Returns the newest timestamp that a log node has reported as applied.
    pub fn get_newest_commit(&self) -> Timestamp {
        Timestamp(self.newest_commit.load(Ordering::Acquire))
    }

    /// Returns an id with the cluster's time, so that this node's clock cannot make a write expire.
    /// Only a node that has never had a confirmation uses its own clock.
    pub fn create_request_id(&self) -> Uuid {
        // Confirmations advance even if the log nodes that answer apply nothing.
        let (timestamp, age) = self.freshness.get_newest().unwrap_or_default();
        if timestamp == Timestamp::ZERO {
            return Uuid::now_v7();
        }
        let unix_millis = (timestamp.to_unix_millis() + age.as_millis() as u64)
            .max(self.get_newest_commit().to_unix_millis());
        uuid::Builder::from_unix_timestamp_millis(unix_millis, &rand::random()).into_uuid()
    }

    /// Records the answer to a heartbeat that was sent at `sent_at` on the boot clock. Only one
    /// task may call this at a time.
    ///
    /// # Errors
    ///
    /// Fails if the log node is too old, belongs to another cluster or to an earlier or abandoned epoch,
    /// or lacks a known change of the members.
    pub fn record_answer(&self, answer: HeartbeatResponse, sent_at: Duration) -> Result<()> {
        if !self.identity.adopt_cluster_id(answer.cluster_id) {
            let message = format!("it belongs to another cluster, {:016x}", answer.cluster_id);
            return Err(Error::unavailable(message));
        }
        let version = ClusterVersion::from_number(answer.cluster_version)
            .unwrap_or_else(|error| exit_on_uninterpretable_entry(error));
        let max_cluster_version = answer.max_cluster_version.max(answer.cluster_version);
        if !ClusterVersion::accepts_peer(answer.cluster_version, max_cluster_version) {
            return Err(Error::unavailable(ClusterVersion::MIGRATION_INSTRUCTION));
        }
        self.required_version
            .raise(version)
            .map_err(|error| Error::unavailable(error.to_string()))?;
        let epoch = answer.epoch_starts.last().map_or(0, |start| start.epoch);
        let known_epoch = self.identity.get_applied_epoch();
        let confirmed_at = answer.confirmation.and_then(|confirmation| {
            sent_at.checked_sub(Duration::from_micros(confirmation.age_micros))
        });
        let is_descendant = known_epoch == 0
            || answer
                .epoch_starts
                .iter()
                .any(|start| start.epoch == known_epoch);
        // Only a later confirmation shows that the known epoch is the abandoned one.
        if !is_descendant && confirmed_at <= Some(*self.epoch_learned_at.lock()) {
            let message = format!("it is in epoch {epoch}, the cluster in epoch {known_epoch}");
            return Err(Error::unavailable(message));
        }
        let known_version = self.membership_version.load(Ordering::Acquire);
        if epoch == known_epoch && answer.membership_version < known_version {
            return Err(Error::unavailable(format!(
                "it has membership version {}, expected at least {known_version}, so it lags or has \
                 an old disk; if all log nodes were rolled back, restart this index node",
                answer.membership_version
            )));
        }
        self.membership_version
            .store(answer.membership_version, Ordering::Release);
        if answer.membership_version != known_version {
            // The earlier answers may have been a fork's.
            self.newest_commit.store(0, Ordering::Relaxed);
        }
        if epoch != known_epoch {
            *self.epoch_learned_at.lock() = read_boot_time();
            let starts = answer.epoch_starts.iter().map(|start| EpochStart {
                epoch: start.epoch,
                recovered_timestamp: Timestamp(start.recovered_timestamp),
                recovered_term: start.recovered_term,
            });
            self.identity.set_epoch_starts(&starts.collect::<Vec<_>>());
            self.newest_commit.store(0, Ordering::Relaxed);
        }
        // Before the confirmation and the map, which let the node serve.
        self.dispute.record_answer(&answer);
        self.newest_commit
            .fetch_max(answer.applied_timestamp, Ordering::Release);
        if let Some((confirmation, time)) = answer.confirmation.zip(confirmed_at) {
            self.freshness
                .record_proof(time, Timestamp(confirmation.timestamp));
        }
        self.has_shared_backlog
            .store(answer.has_shared_backlog, Ordering::Relaxed);
        let leader_id = answer.leader_replica.map(tidegate_log::format_node_id);
        self.leader_id.store(Arc::new(leader_id));
        self.update_membership(epoch, answer);
        Ok(())
    }

    fn update_membership(&self, epoch: u32, answer: HeartbeatResponse) {
        let has_applied = |timestamp: Option<Timestamp>| {
            timestamp.is_some_and(|timestamp| answer.applied_timestamp >= timestamp.0)
        };
        let known = self.membership.borrow().clone();
        let version = (epoch, answer.map_version);
        // A log node that has passed the known map and has an earlier one shows that it was a fork's.
        let is_known_map_lost = answer.membership_version != 0
            && version < known.version
            && has_applied(Some(Timestamp(known.version.1)));
        let has_new_map =
            (epoch != known.version.0 || version > known.version || is_known_map_lost)
                && !answer.map.is_empty();
        let uptime = read_boot_time().saturating_sub(self.started_at);
        let becomes_current = !known.is_current && has_applied(self.freshness.get_floor(uptime));
        let leader_replica = answer.leader_replica.or(known.leader_replica);
        // A log node that lags may also have outdated members.
        let has_new_members = answer.applied_timestamp >= self.get_newest_commit().0
            && !answer.log_nodes.is_empty()
            && (answer.log_nodes != known.log_nodes || leader_replica != known.leader_replica);
        let mut membership = known;
        if has_new_map {
            let map = ShardMap::decode(&answer.map)
                .unwrap_or_else(|error| exit_on_uninterpretable_entry(error.message));
            (membership.version, membership.map) = (version, Arc::new(map));
        }
        if has_new_members {
            (membership.log_nodes, membership.leader_replica) = (answer.log_nodes, leader_replica);
        }
        membership.is_current |= becomes_current;
        if has_new_map || has_new_members || becomes_current {
            self.order_log_nodes(&membership);
            self.update_relays(&membership.map);
            self.membership.send_replace(membership);
        }
    }

    fn order_log_nodes(&self, membership: &Membership) {
        let get_link = |(id, url): (String, String)| self.links.get_link(&id, &url);
        let sorted = self.links.location.sort_log_nodes(
            &membership.map,
            &membership.log_nodes,
            membership.leader_replica,
        );
        if !sorted.is_empty() {
            self.log_nodes
                .store(Arc::new(sorted.into_iter().map(get_link).collect()));
        }
    }
}

impl ChangeSource for ClusterView {
    fn is_memory_low(&self) -> bool {
        self.memory.is_low()
    }

    fn is_memory_critical(&self) -> bool {
        self.memory.is_critical()
    }

    fn is_memory_exhausted(&self) -> bool {
        self.memory.is_exhausted()
    }

    fn pull_changes(
        &self,
        source_index: usize,
        mut request: PullChangesRequest,
    ) -> BoxFuture<'static, Result<PullChangesResponse>> {
        // The node's first copy in each layout keeps the sketches.
        let first_shard = self
            .membership
            .borrow()
            .map
            .find_node(&self.links.location.node_id)
            .and_then(|node| {
                node.copies
                    .iter()
                    .find(|copy| copy.key.layout == request.layout)
            })
            .map(|copy| copy.key.shard);
        request.min_membership_version = self.membership_version.load(Ordering::Acquire);
        request.needs_sketches = first_shard == Some(request.shard);
        let key = ShardKey {
            layout: request.layout,
            shard: request.shard,
        };
        if request.cursor != 0
            && let Some(source) = self.snapshot_sources.lock().get(&key)
        {
            return source.send_bulk(request);
        }
        let source = match self.find_relay(key) {
            Some(relay) => (source_index % (self.log_nodes.load().len() + 1))
                .checked_sub(1)
                .map_or(relay, |index| self.get_log_node(index)),
            None => self.get_log_node(source_index),
        };
        let snapshot_sources = Arc::clone(&self.snapshot_sources);
        let response = source.send(request).inspect_ok(move |response| {
            if response.snapshot.is_some() {
                snapshot_sources.lock().insert(key, source);
            }
        });
        response.boxed()
    }
}

/// What the gate of an index node sees.
///
/// The node opens no view itself. It admits any timestamp, and the shards wait for that.
pub(crate) struct SearchSource {
    pub(super) cluster: Arc<ClusterView>,
    pub(super) hosting: Arc<Hosting>,
}

impl GateSource for SearchSource {
    type Target<'a> = ();
    type View = ();

    fn open_view(&self, (): (), minimum: Timestamp) -> Result<((), Watermark), Watermark> {
        if self.cluster.has_routes.load(Ordering::Relaxed) {
            Ok(((), Watermark(minimum)))
        } else {
            Err(Watermark::default())
        }
    }

    fn get_watermark(&self) -> Watermark {
        Watermark(self.cluster.get_newest_commit()).max(self.hosting.get_newest_watermark())
    }

    fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.hosting.subscribe_watermarks()
    }

    fn check_token(&self, token: &SessionToken) -> Result<()> {
        token.validate_positions(|term, timestamp| {
            self.cluster
                .identity
                .check_token(term, timestamp, &self.cluster.freshness)
        })
    }

    fn get_freshness_floor(&self, max_staleness: Duration) -> Option<Timestamp> {
        self.cluster.freshness.get_floor(max_staleness)
    }

    async fn confirm_commit_timestamp(&self, deadline: Instant) -> Result<Timestamp> {
        let wait_for_cutoff = async {
            loop {
                tokio::time::sleep(heartbeat::INTERVAL).await;
                if self.cluster.is_cut_off() {
                    break;
                }
            }
        };
        // Detecting a cutoff takes one heartbeat timeout for each silent log node.
        let wait_for_silence = async {
            // Most confirmations arrive before this delay, and so cause no ping.
            tokio::time::sleep(heartbeat::INTERVAL).await;
            let log_nodes = self.cluster.log_nodes.load_full();
            join_all(
                log_nodes
                    .iter()
                    .map(|link| link.wait_for_silence(CUTOFF_DELAY)),
            )
            .await;
        };
        tokio::select! {
            biased;
            result = self.cluster.freshness.confirm(deadline.into_std()) => result,
            () = wait_for_cutoff => Err(Error::new(ErrorCode::NotReady, CUTOFF_MESSAGE)),
            () = wait_for_silence => Err(Error::new(ErrorCode::NotReady, "no log node answers")),
        }
    }

    fn is_cut_off(&self) -> bool {
        self.cluster.is_cut_off()
    }

    fn draw_jitter(&self) -> f64 {
        rand::random()
    }
}

impl super::IndexNode {
    /// Returns the cluster and its epoch, or `None` outside a cluster.
    pub(crate) fn get_cluster_identity(&self) -> Option<ClusterIdentity> {
        self.cluster.identity.get()
    }

    /// Returns the sketches of the active layout's rows, if the node receives them.
    pub(crate) fn get_sketches(&self) -> Option<Arc<SketchTable>> {
        let assignments = self.hosting.assignments.load();
        let copy = &assignments.iter().find(|entry| entry.is_active)?.copy;
        copy.shard
            .get_sketches()
            .filter(|_| !copy.lacks_membership())
    }

    /// Returns the highest cluster version that a log node has reported.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.cluster.required_version.get()
    }
}
