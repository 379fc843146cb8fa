//! Hosts the shards that the map assigns to this node, and keeps the coordinator's routes current.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fs, io};

use arc_swap::ArcSwap;
use futures::future::join_all;
use parking_lot::Mutex;
use tidegate_core::{ClusterIdentity, Error, Result, Timestamp, Watermark};
use tidegate_index::{EngineOptions, ReadTarget, ReadView, ViewRefusal};
use tidegate_proto::GetLayoutRequest;
use tidegate_shard::{
    CopyState, EvictionPolicy, HostedShard, HostedShardConfig, Layout, LayoutId, ShardKey, ShardMap,
};
use tokio::sync::watch;

use super::IndexNode;
use super::cluster::ClusterView;
use super::dispute::LastDispute;
use crate::counters::Counter;
use crate::divergence::DIVERGED_PREFIX;
use crate::monitor::{MIN_BACKLOG_ROWS, find_lagging_collection};
use crate::sharded::{LinkSettings, SubquerySource, create_route_builder};
use crate::{Node, NodeConfig};

const LAYOUT_TIMEOUT: Duration = Duration::from_secs(10);
const LAYOUT_RETRY_INTERVAL: Duration = Duration::from_millis(200);
const SKETCH_MEMORY_DIVISOR: u64 = 32;
/// Holds 3.4M upserts of 64 dimensions, or 620,000 of 768.
const MAX_SKETCH_BYTES: u64 = 256 << 20;

pub(super) struct HostedCopy {
    pub key: ShardKey,
    pub shard: HostedShard,
    pub search_count: Counter,
    /// The collection with whose writes its indexes cannot keep up. It is empty if the backlog
    /// consists of many small ones.
    pub lagging_collection: Mutex<Option<String>>,
    links: Arc<LinkSettings>,
    dispute: Arc<LastDispute>,
}

impl HostedCopy {
    /// Returns whether the copy lags behind this node's membership, or follows a fork.
    pub fn lacks_membership(&self) -> bool {
        self.shard.get_membership_version() < (self.links.get_membership_version)()
    }
}

impl SubquerySource for HostedCopy {
    fn open_view_at(
        &self,
        target: ReadTarget<'_>,
        identity: ClusterIdentity,
        timestamp: Timestamp,
    ) -> Result<Result<ReadView, ViewRefusal>> {
        let opened = self.shard.open_view_at(target, identity, timestamp);
        Ok(match opened.is_ok() && self.lacks_membership() {
            true => Err(ViewRefusal::Behind {
                watermark: Watermark::default(),
            }),
            false => opened,
        })
    }

    fn check_undisputed(&self, view: &ReadView) -> Result<()> {
        let get_verified_timestamp = || self.shard.get_verification().verified_timestamp;
        let find_collection = || Some(view.get_collection().ok()?.id);
        self.dispute.check_read(
            view.get_watermark(),
            find_collection,
            get_verified_timestamp,
        )
    }

    fn get_membership_version(&self) -> u64 {
        self.shard.get_membership_version()
    }

    fn find_term(&self, identity: ClusterIdentity) -> Option<u32> {
        self.shard.find_term(identity)
    }

    fn retain_history(&self, timestamp: Timestamp) {
        self.shard.retain_history(timestamp);
    }

    fn get_watermark(&self) -> Watermark {
        self.shard.get_watermark()
    }

    fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.shard.subscribe_watermarks()
    }

    fn record_search(&self) {
        self.search_count.increment();
    }
}

/// A hosted copy, and what the map says about it.
pub(super) struct Assignment {
    pub copy: Arc<HostedCopy>,
    /// Whether it belongs to the active layout.
    pub is_active: bool,
    state: CopyState,
    /// See [`is_last_copy`].
    is_last_copy: bool,
}

pub(super) struct Hosting {
    pub assignments: ArcSwap<Vec<Assignment>>,
    /// Whether the node was leaving in the last map that listed it.
    pub is_leaving: AtomicBool,
    pub has_left: AtomicBool,
    /// Whether `assignments` come from a map of the cluster.
    has_map: AtomicBool,
    directory: PathBuf,
    /// Held while copies start or stop. Their directories are in use then, but not in `assignments`.
    directory_lock: tokio::sync::Mutex<()>,
    engine_options: EngineOptions,
    cluster: Arc<ClusterView>,
    indexing_delay: Mutex<Duration>,
}

fn format_directory_name(key: ShardKey) -> String {
    format!("{}-{}", key.layout, key.shard)
}

pub(crate) fn parse_directory_name(name: &str) -> Option<ShardKey> {
    let (layout, shard) = name.split_once('-')?;
    let key = ShardKey {
        layout: layout.parse().ok()?,
        shard: shard.parse().ok()?,
    };
    (format_directory_name(key) == name).then_some(key)
}

/// Returns whether the copy of `key` on the node `node_id` is the last that the shard gives up. All
/// copies can run out of memory together, so that is the first serving one in `map`, or any if none serves.
fn is_last_copy(map: &ShardMap, node_id: &str, key: ShardKey) -> bool {
    let first_node = map.nodes.iter().find(|node| {
        let mut copies = node.copies.iter();
        !node.is_down && copies.any(|copy| copy.key == key && copy.state == CopyState::Serving)
    });
    first_node.is_none_or(|node| node.id == node_id)
}

impl Hosting {
    pub fn new(config: &NodeConfig, cluster: Arc<ClusterView>) -> io::Result<Self> {
        let directory = config
            .data_directory
            .join(crate::config::SHARDS_DIRECTORY_NAME);
        fs::create_dir_all(&directory)?;
        Ok(Self {
            assignments: ArcSwap::default(),
            is_leaving: AtomicBool::new(false),
            has_left: AtomicBool::new(false),
            has_map: AtomicBool::new(false),
            directory,
            directory_lock: tokio::sync::Mutex::default(),
            engine_options: EngineOptions {
                thread_count: config.thread_count,
                ..crate::space::build_engine_options()
            },
            cluster,
            indexing_delay: Mutex::default(),
        })
    }

    pub fn find_copy(&self, key: ShardKey) -> Option<Arc<HostedCopy>> {
        let assignments = self.assignments.load();
        let assignment = assignments.iter().find(|entry| entry.copy.key == key)?;
        Some(Arc::clone(&assignment.copy))
    }

    /// Returns the lowest watermark of the copies that coordinators prefer, if there are any.
    pub fn get_serving_watermark(&self) -> Option<Watermark> {
        let assignments = self.assignments.load();
        assignments
            .iter()
            .filter(|entry| entry.is_active && entry.state == CopyState::Serving)
            .map(|entry| entry.copy.shard.get_watermark())
            .min()
    }

    pub fn get_newest_watermark(&self) -> Watermark {
        let assignments = self.assignments.load();
        let watermarks = assignments
            .iter()
            .map(|entry| entry.copy.shard.get_watermark());
        watermarks.max().unwrap_or_default()
    }

    /// Marks the copies that have a large backlog and have not reached `expected`. The backlog of a
    /// copy that is being built is not due to the writes, so delaying those would not help.
    pub fn measure_lag(&self, expected: Timestamp) {
        for Assignment { copy, .. } in self.assignments.load().iter() {
            let shard = &copy.shard;
            let is_late = shard.has_caught_up() && !shard.get_watermark().covers(expected);
            let status = is_late.then(|| shard.get_engine_status()).flatten();
            *copy.lagging_collection.lock() = status
                .filter(|status| status.backlog_rows >= MIN_BACKLOG_ROWS)
                .map(|status| find_lagging_collection(status).unwrap_or_default());
        }
    }

    /// Makes the copies of other layouts give up their memory before those of the active one.
    pub fn update_eviction_policies(&self) {
        let assignments = self.assignments.load();
        let has_active_copy = assignments.iter().any(|entry| entry.is_active);
        let has_other_copy = assignments
            .iter()
            .any(|entry| !entry.is_active && entry.copy.shard.is_loaded());
        for entry in assignments.iter() {
            entry.copy.shard.set_eviction_policy(match entry.is_active {
                false if has_active_copy => EvictionPolicy::Immediate,
                true if has_other_copy => EvictionPolicy::Never,
                true if entry.is_last_copy => EvictionPolicy::WhenCritical,
                _ => EvictionPolicy::AfterTimeout,
            });
        }
    }

    /// Returns whether a copy is loading its rows or indexing them.
    pub fn is_building(&self) -> bool {
        let assignments = self.assignments.load();
        assignments
            .iter()
            .any(|entry| !entry.copy.shard.has_caught_up())
    }

    pub fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.engine_options.watermark_sender.subscribe()
    }

    pub fn set_indexing_delay(&self, delay: Duration) {
        let mut indexing_delay = self.indexing_delay.lock();
        *indexing_delay = delay;
        for entry in self.assignments.load().iter() {
            entry.copy.shard.set_indexing_delay(delay);
        }
    }

    /// Removes what was deleted through `timestamp` from every copy, and the copies of a node that
    /// the cluster has removed.
    pub async fn purge_files(
        &self,
        timestamp: Timestamp,
        purge_deadline: Instant,
    ) -> io::Result<()> {
        let mut result = match self.has_map.load(Ordering::Acquire) {
            true => self.remove_unassigned_directories().await,
            false => Err(io::Error::other("the node has not received the shard map")),
        };
        for Assignment { copy, .. } in self.assignments.load_full().iter() {
            let mut copy_result = copy.shard.purge_files(timestamp, purge_deadline).await;
            if self.find_copy(copy.key).is_none() {
                // A new map has dropped the copy meanwhile, so only its removal must succeed.
                copy_result = self.remove_unassigned_directories().await;
            }
            result = result.and(copy_result);
        }
        result
    }

    pub async fn shutdown(&self) {
        let assignments = self.assignments.load_full();
        join_all(assignments.iter().map(|entry| entry.copy.shard.shutdown())).await;
    }

    /// Starts the copies that `map` assigns to this node, and deletes all others. Unless `is_current`,
    /// the map may be older than the node's directories, and than its last removal.
    async fn apply_map(&self, map: &ShardMap, is_current: bool) {
        let directory_guard = self.directory_lock.lock().await;
        let node_id = &self.cluster.links.location.node_id;
        let own_node = map.find_node(node_id);
        if let Some(node) = own_node.filter(|_| is_current) {
            self.is_leaving.store(node.is_leaving, Ordering::Relaxed);
        }
        let active_layout = map.active.as_ref().map(|layout| layout.id);
        let previous = {
            let indexing_delay = self.indexing_delay.lock();
            let copies = own_node.into_iter().flat_map(|node| &node.copies);
            let assignments = copies.map(|copy| Assignment {
                copy: self
                    .find_copy(copy.key)
                    .unwrap_or_else(|| self.start_copy(map, copy.key, *indexing_delay)),
                is_active: Some(copy.key.layout) == active_layout,
                state: copy.state,
                is_last_copy: is_last_copy(map, node_id, copy.key),
            });
            self.assignments.swap(Arc::new(assignments.collect()))
        };
        self.has_map
            .fetch_or(!map.nodes.is_empty(), Ordering::Release);
        for Assignment { copy, .. } in previous.iter() {
            if self.find_copy(copy.key).is_none() {
                tracing::info!(copy.key.layout, copy.key.shard, "removing a shard");
                copy.shard.remove().await;
            }
        }
        drop(directory_guard);
        if is_current
            && own_node.is_some()
            && let Err(error) = self.remove_unassigned_directories().await
        {
            tracing::warn!(%error, directory = ?self.directory, "cannot delete an old shard");
        }
    }

    fn start_copy(
        &self,
        map: &ShardMap,
        key: ShardKey,
        indexing_delay: Duration,
    ) -> Arc<HostedCopy> {
        tracing::info!(key.layout, key.shard, "hosting a shard");
        let memory_limit = Some(self.cluster.memory.get_usage().limit_bytes)
            .filter(|&bytes| bytes > 0)
            .unwrap_or(u64::MAX);
        let layout = map.list_layouts().find(|layout| layout.id == key.layout);
        let config = HostedShardConfig {
            key,
            shard_count: layout.map_or(1, |layout| layout.shard_count),
            directory: self.directory.join(format_directory_name(key)),
            quarantine_directory: self
                .directory
                .with_file_name(format!("{DIVERGED_PREFIX}{}", format_directory_name(key))),
            engine_options: self.engine_options.clone(),
            sketch_bytes: (memory_limit / SKETCH_MEMORY_DIVISOR).min(MAX_SKETCH_BYTES) as usize,
        };
        let shard = HostedShard::start(config, self.cluster.clone());
        shard.set_indexing_delay(indexing_delay);
        Arc::new(HostedCopy {
            key,
            shard,
            search_count: Counter::default(),
            lagging_collection: Mutex::default(),
            links: Arc::clone(&self.cluster.links),
            dispute: Arc::clone(&self.cluster.dispute),
        })
    }

    /// Deletes the copies that were reassigned while the node was stopped, and no other files.
    async fn remove_unassigned_directories(&self) -> io::Result<()> {
        let _directory_guard = self.directory_lock.lock().await;
        let mut entries = tokio::fs::read_dir(&self.directory).await?;
        while let Some(entry) = entries.next_entry().await? {
            let key = entry.file_name().to_str().and_then(parse_directory_name);
            if key.is_some_and(|key| self.find_copy(key).is_none()) {
                tokio::fs::remove_dir_all(entry.path()).await?;
            }
        }
        Ok(())
    }
}

/// Applies each map to `node`, until that is dropped.
pub(super) async fn follow_map(node: Weak<IndexNode>, cluster: Arc<ClusterView>) {
    let mut memberships = cluster.membership.subscribe();
    let local_node = Weak::clone(&node);
    let get_node = move || local_node.upgrade().map(Node::Index);
    let mut route_builder = create_route_builder(get_node, Arc::clone(&cluster.links));
    let mut layout: Option<Arc<Layout>> = None;
    while let Some(node) = node.upgrade() {
        let membership = memberships.borrow_and_update().clone();
        node.hosting
            .apply_map(&membership.map, membership.is_current)
            .await;
        let active_id = membership.map.active.as_ref().map(|active| active.id);
        layout.take_if(|layout| Some(layout.get_id()) != active_id);
        if let (Some(id), None) = (active_id, &layout) {
            match fetch_layout(&cluster, id).await {
                Ok(fetched) => layout = Some(Arc::new(fetched)),
                // The previous routes stay in use: their layout is retired only later.
                Err(error) => {
                    tracing::debug!(%error, layout = id, "cannot fetch the layout");
                    drop(node);
                    tokio::time::sleep(LAYOUT_RETRY_INTERVAL).await;
                    continue;
                }
            }
        }
        let routes = layout.clone().and_then(|layout| {
            route_builder.build_routes(
                &membership.map,
                layout,
                &membership.log_nodes,
                membership.leader_replica,
            )
        });
        let has_routes = routes.is_some();
        node.reader.coordinator.set_routes(routes);
        cluster.has_routes.store(has_routes, Ordering::Relaxed);
        drop(node);
        if memberships.changed().await.is_err() {
            return;
        }
    }
}

async fn fetch_layout(cluster: &ClusterView, layout: LayoutId) -> Result<Layout> {
    let answer = cluster
        .get_current_log_node()
        .send_bulk(GetLayoutRequest { layout });
    let answer = tokio::time::timeout(LAYOUT_TIMEOUT, answer).await;
    let answer = answer.map_err(|_| Error::unavailable(format!("no answer in {LAYOUT_TIMEOUT:?}")));
    let layout = Layout::decode(&answer??.layout);
    Ok(layout.unwrap_or_else(|error| tidegate_store::exit_on_uninterpretable_entry(error.message)))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tidegate_shard::ShardCopy;

    use super::*;
    use crate::NodeRole;

    fn create_hosting(directory: &tempfile::TempDir) -> Hosting {
        let config = NodeConfig {
            role: NodeRole::Index {
                number: 0,
                has_fixed_replica: true,
            },
            data_directory: directory.path().to_owned(),
            member: Default::default(),
            seed_urls: vec!["http://127.0.0.1:0".to_owned()],
            thread_count: 1,
            cluster_secret: None,
            log_retention_bytes: None,
            deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
            is_standby: false,
            member_timeout: NodeConfig::DEFAULT_MEMBER_TIMEOUT,
            forwarding: Default::default(),
            shard_api_key: None,
        };
        let cluster = ClusterView::new(
            &config.seed_urls,
            Arc::new(LinkSettings::new(&config, || 0)),
            tidegate_log::RequiredVersion::open(directory.path()).unwrap(),
            Arc::default(),
        );
        Hosting::new(&config, Arc::new(cluster)).unwrap()
    }

    /// The paused clock reaches a timeout only when no task can run and no file operation is pending.
    #[tokio::test(start_paused = true)]
    async fn a_purge_deletes_no_directory_while_a_dropped_copy_is_stopping() {
        let directory = tempfile::tempdir().unwrap();
        let hosting = create_hosting(&directory);
        let create_map = |copies| ShardMap {
            nodes: vec![tidegate_shard::IndexNode {
                id: hosting.cluster.links.location.node_id.clone(),
                copies,
                ..Default::default()
            }],
            ..ShardMap::default()
        };
        let [key, old_key] = [1, 0].map(|layout| ShardKey { layout, shard: 0 });
        let copy = ShardCopy {
            key,
            state: CopyState::Serving,
            is_outgoing: false,
        };
        hosting.apply_map(&create_map(vec![copy]), false).await;
        let old_directory = hosting.directory.join(format_directory_name(old_key));
        fs::create_dir(&old_directory).unwrap();

        let empty_map = create_map(Vec::new());
        let mut change = Box::pin(hosting.apply_map(&empty_map, false));
        assert!((&mut change).now_or_never().is_none() && hosting.find_copy(key).is_none());
        let mut purge = Box::pin(hosting.purge_files(Timestamp::ZERO, Instant::now()));
        let result = tokio::time::timeout(Duration::from_secs(1), &mut purge).await;
        assert!(result.is_err() && old_directory.exists());

        change.await;
        purge.await.unwrap();
        assert_eq!(fs::read_dir(&hosting.directory).unwrap().count(), 0);
    }
}
