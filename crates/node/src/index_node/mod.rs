//! A node that hosts shards and coordinates searches. A log node answers its other requests.
//!
//! It keeps nothing that cannot be rebuilt: its heartbeats bring the cluster's identity, proof of
//! freshness and the shard map, and the change streams bring the rows.

mod cluster;
mod cutoff;
mod dispute;
mod heartbeat;
pub(crate) mod hosting;
mod load;
mod memory;
mod status;

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use tidegate_client::{ClusterBinding, check_watermark};
use tidegate_core::{Error, ErrorCode, Result, SessionToken, Timestamp, Watermark};
use tidegate_proto::{
    OnLag, PullChangesRequest, PurgeNodeRequest, ReadOperation, WriteOperation, request, response,
};
use tidegate_shard::ShardKey;
use tokio_util::sync::CancellationToken;

use self::cluster::{ClusterView, SearchSource};
use self::hosting::{HostedCopy, Hosting};
use crate::cluster_file;
use crate::forwarding::{Forwarder, hide_credential_error};
use crate::gate::ReadRequirements;
use crate::node::{refuse_role, wrap_result};
use crate::purge::{self, Purge, answer_purge};
use crate::reader::Reader;
use crate::reads::admit_response;
use crate::sharded::{LinkSettings, RemoteLink, SubquerySource, build_refusal};
use crate::{NodeConfig, NodeFaults};

const CUTOFF_MESSAGE: &str = "no log node has a way to a leader";

/// An index node. Its methods may be called from any tokio runtime.
pub struct IndexNode {
    pub(crate) reader: Reader<SearchSource>,
    config: NodeConfig,
    cluster: Arc<ClusterView>,
    hosting: Arc<Hosting>,
    busy_percent: AtomicU32,
    /// Ends the background tasks.
    stop: CancellationToken,
}

impl IndexNode {
    pub(crate) fn start(mut config: NodeConfig) -> io::Result<Arc<Self>> {
        if config.seed_urls.is_empty() {
            let message = "an index node needs the URL of at least one log node as a seed";
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let previous_id = cluster_file::load_cluster_id(&config.data_directory);
        config.forwarding.cluster =
            Some(ClusterBinding::from_seeds(&config.seed_urls, previous_id));
        config.forwarding.is_proxy = true;
        let membership_version = Arc::<AtomicU64>::default();
        let get_membership_version = {
            let version = Arc::clone(&membership_version);
            move || version.load(Ordering::Acquire)
        };
        let links = Arc::new(LinkSettings::new(&config, get_membership_version));
        let required_version = tidegate_log::RequiredVersion::open(&config.data_directory)?;
        let cluster = Arc::new(ClusterView::new(
            &config.seed_urls,
            Arc::clone(&links),
            required_version,
            membership_version,
        ));
        let hosting = Arc::new(Hosting::new(&config, Arc::clone(&cluster))?);
        let source = SearchSource {
            cluster: Arc::clone(&cluster),
            hosting: Arc::clone(&hosting),
        };
        let list_urls = {
            let cluster = Arc::clone(&cluster);
            move || cluster.list_log_node_urls()
        };
        let forwarder = Forwarder::new(&config, config.build_shard_connection_options(), list_urls);
        let node = Arc::new(Self {
            reader: Reader::start(&config, source, forwarder, links)?,
            config,
            cluster,
            hosting,
            busy_percent: AtomicU32::new(0),
            stop: CancellationToken::new(),
        });
        let tasks = futures::future::join4(
            record_cluster_id(
                Arc::clone(&node.cluster),
                node.config.data_directory.clone(),
            ),
            heartbeat::send_heartbeats(Arc::downgrade(&node)),
            heartbeat::confirm_reads(Arc::downgrade(&node), Arc::clone(&node.cluster)),
            hosting::follow_map(Arc::downgrade(&node), Arc::clone(&node.cluster)),
        );
        node.cluster.memory.measure_usage();
        let monitor = Arc::clone(&node.cluster.memory).run();
        tokio::spawn(node.stop.clone().run_until_cancelled_owned(monitor));
        let purges = purge::run_periodically(Arc::downgrade(&node), &node.config);
        tokio::spawn(node.stop.clone().run_until_cancelled_owned(purges));
        tokio::spawn(node.stop.clone().run_until_cancelled_owned(tasks));
        Ok(node)
    }

    /// Returns the URL of a log node that has answered recently, and how to connect to it.
    pub fn find_log_node(&self) -> (String, &tidegate_client::ConnectionOptions) {
        let url = self.cluster.get_current_log_node().url.clone();
        (url, &self.config.forwarding)
    }

    /// Every request of either role allocates this future, so its large parts are boxed.
    pub(crate) async fn execute(&self, request: request::Body) -> response::Body {
        use request::Body;
        match request {
            Body::Status(_) => response::Body::Status(self.get_status()),
            request => Box::pin(self.proxy_request(request)).await,
        }
    }

    async fn proxy_request(&self, request: request::Body) -> response::Body {
        use request::Body;
        match request {
            Body::BatchSearch(request) => self.proxy_read(request).await,
            Body::Count(request) => self.proxy_read(request).await,
            Body::Scan(request) => self.proxy_read(request).await,
            Body::Get(request) => self.proxy_read(request).await,
            Body::GetCollection(request) => self.proxy_read(request).await,
            Body::ListCollections(request) => self.proxy_read(request).await,
            Body::Write(request) => self.proxy_write(request).await,
            Body::CreateCollection(request) => self.proxy_write(request).await,
            Body::UpdateCollection(request) => self.proxy_write(request).await,
            Body::DeleteCollection(request) => self.proxy_write(request).await,
            Body::CreateKey(request) => self.proxy_write(request).await,
            Body::DeleteKey(request) => self.proxy_write(request).await,
            Body::ListKeys(request) => self.proxy_read(request).await,
            Body::FindKey(request) => self.proxy_read(request).await,
            Body::PurgeNode(request) => {
                let answer = answer_purge(self, &self.reader.node_id, request);
                wrap_result::<PurgeNodeRequest>(answer.await)
            }
            Body::PullChanges(request) => {
                wrap_result::<PullChangesRequest>(self.relay_changes(request).await)
            }
            Body::SetAlias(request) => self.proxy_write(request).await,
            Body::DeleteAlias(request) => self.proxy_write(request).await,
            Body::CommitRestore(request) => self.proxy_write(request).await,
            Body::RebuildIndex(request) => self.proxy_write(request).await,
            _ => response::Body::Error(refuse_role(&self.reader.node_id, "a log node").into()),
        }
    }

    async fn proxy_read<R: ReadOperation>(&self, request: R) -> response::Body {
        wrap_result::<R>(self.read_from_log_node(request).await)
    }

    /// Asking a log node for rows is like asking a shard, so it does not count as forwarding.
    pub(crate) async fn read_from_log_node<R: ReadOperation>(
        &self,
        mut request: R,
    ) -> Result<R::Response> {
        let read = async {
            let requirements = ReadRequirements::parse(request.get_options_mut())?;
            let is_cut_off = self.cluster.is_cut_off();
            let may_retry = requirements.on_lag != OnLag::Fail && !is_cut_off;
            let mut response = if may_retry {
                self.reader.forwarder.proxy_read(request).await?
            } else {
                let log_node = self.select_log_node(is_cut_off)?;
                let wait_for_timeout = async {
                    tokio::time::sleep_until(requirements.get_deadline()).await;
                    if !requirements.is_deadline_strict {
                        log_node.wait_for_silence(Duration::ZERO).await;
                    }
                };
                let wait_for_failure = async {
                    // Most reads end before this delay, and so cause no ping.
                    tokio::time::sleep(heartbeat::INTERVAL).await;
                    // Reaching a log node is part of a strong read; for another it would be a wait.
                    let connect_timeout = match requirements.is_strong {
                        true => cutoff::CUTOFF_DELAY,
                        false => Duration::ZERO,
                    };
                    log_node.wait_for_silence(connect_timeout).await;
                };
                let response = tokio::select! {
                    biased;
                    response = log_node.send(request) => response.map_err(hide_credential_error)?,
                    () = wait_for_timeout => {
                        return Err(Error::unavailable("the log node did not answer"));
                    }
                    () = wait_for_failure, if requirements.on_lag == OnLag::Fail => {
                        return Err(Error::unavailable("the log node has stopped answering"));
                    }
                };
                let token = requirements.token.as_ref();
                let timestamp = token.map_or(Timestamp::ZERO, SessionToken::get_timestamp);
                check_watermark::<R>(response, timestamp)?
            };
            R::get_receipt_mut(&mut response)
                .served_by
                .clone_from(&self.reader.node_id);
            admit_response(response)
        };
        read.await.map_err(|error: Error| match error.code {
            ErrorCode::Unavailable | ErrorCode::OutcomeUnknown => {
                build_refusal(error.message, self.get_serving_watermark())
                    .with_retry_after_ms(heartbeat::INTERVAL.as_millis() as u32)
            }
            _ => error,
        })
    }

    /// Returns the log node for a read that gets a single attempt.
    fn select_log_node(&self, is_cut_off: bool) -> Result<Arc<RemoteLink>> {
        if self.cluster.identity.get().is_none() {
            return Err(Error::unavailable("it has not joined a cluster yet"));
        }
        if !is_cut_off {
            return Ok(self.cluster.get_current_log_node());
        }
        let log_node = self.cluster.cutoff.lock().find_answering_log_node();
        log_node.ok_or_else(|| Error::unavailable(CUTOFF_MESSAGE))
    }

    async fn proxy_write<W: WriteOperation>(&self, request: W) -> response::Body {
        // The forwarder adds an id, which covers only the copies that this node sends.
        if let Err(error) = request.check_request_id() {
            return wrap_result::<W>(Err(error));
        }
        if self.cluster.is_cut_off() {
            return wrap_result::<W>(Err(Error::unavailable(CUTOFF_MESSAGE)));
        }
        let create_request_id = || self.cluster.create_request_id();
        let response = self
            .reader
            .forwarder
            .proxy_write(request, create_request_id);
        wrap_result::<W>(response.await)
    }

    async fn relay_changes(
        &self,
        request: PullChangesRequest,
    ) -> Result<tidegate_proto::PullChangesResponse> {
        self.get_cluster_version()
            .check_node(request.max_cluster_version)?;
        let key = ShardKey {
            layout: request.layout,
            shard: request.shard,
        };
        self.find_copy(key)?.shard.relay_changes(request).await
    }

    fn find_copy(&self, key: ShardKey) -> Result<Arc<HostedCopy>> {
        let refuse = || build_refusal("it does not host the shard", Watermark::default());
        self.hosting.find_copy(key).ok_or_else(refuse)
    }

    pub(crate) fn find_shard(&self, key: ShardKey) -> Result<Arc<dyn SubquerySource>> {
        Ok(self.find_copy(key)?)
    }

    /// Returns the watermark that the node reports to coordinators.
    pub(crate) fn get_serving_watermark(&self) -> Watermark {
        self.hosting
            .get_serving_watermark()
            .unwrap_or(Watermark(self.cluster.get_newest_commit()))
    }

    pub(crate) fn set_faults(&self, faults: NodeFaults) {
        *self.cluster.memory.injected_limit_bytes.lock() = faults.space.memory_limit_bytes;
        let is_disk_full = faults.log.is_disk_full || faults.space.available_disk_bytes == Some(0);
        tidegate_store::file::simulate_full_disk(&self.config.data_directory, is_disk_full);
        let stream_delay = faults.log.peer_delay + faults.log.log_delivery_delay;
        self.hosting
            .set_indexing_delay(faults.indexing_delay + stream_delay);
    }

    pub(crate) async fn shutdown(&self) {
        self.leave_map().await;
        self.stop.cancel();
        self.hosting.shutdown().await;
    }
}

impl Drop for IndexNode {
    fn drop(&mut self) {
        self.stop.cancel();
    }
}

impl Purge for IndexNode {
    async fn purge_files(
        &self,
        timestamp: Timestamp,
        min_age: Duration,
        purge_deadline: Instant,
    ) -> io::Result<()> {
        // First, because a copy can move its rows into a quarantine meanwhile.
        let result = self.hosting.purge_files(timestamp, purge_deadline).await;
        let directory = self.config.data_directory.clone();
        // The log nodes hold every row of a shard.
        let remove = move || purge::remove_quarantines(&directory, min_age, true);
        result.and(tokio::task::spawn_blocking(remove).await?)
    }
}

/// Waits until the node has joined a cluster, and stores its id in `data_directory`.
async fn record_cluster_id(cluster: Arc<ClusterView>, data_directory: PathBuf) {
    let mut membership = cluster.membership.subscribe();
    drop(
        membership
            .wait_for(|membership| !membership.log_nodes.is_empty())
            .await,
    );
    if let Some(identity) = cluster.identity.get() {
        cluster_file::save_cluster_id(identity.cluster_id, data_directory);
    }
}
