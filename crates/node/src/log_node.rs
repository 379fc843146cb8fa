//! Assembly and lifecycle of a log node, and the dispatch of its requests.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidegate_client::ClusterBinding;
use tidegate_core::validation::validate_collection_name;
use tidegate_proto::{
    CreateCollectionRequest, GetLayoutRequest, HeartbeatRequest, PullChangesRequest,
    PurgeNodeRequest, request, response,
};
use tidegate_store::LoadProgress;
use tokio::sync::Semaphore;

use crate::counters::Limiter;
use crate::divergence::RebuildPolicy;
use crate::dump::MAX_CONCURRENT_DUMPS;
use crate::forwarding::Forwarder;
use crate::node::{answer_read, refuse_role, wrap_result};
use crate::purge::{self, answer_purge};
use crate::reader::Reader;
use crate::reads::{ClientRead, LocalRead};
use crate::replay::ReplayProgress;
use crate::replica::Replica;
use crate::sharded::{self, LinkSettings, Sharding};
use crate::space::{self, LayoutMemory, Space};
use crate::writes::{LogWrite, MAX_THROTTLED_WRITES, WriteAdmission};
use crate::{NodeConfig, NodeFaults, RequestKind, monitor};

/// A node that holds the log and the rows. Its methods may be called from any tokio runtime.
pub struct LogNode {
    pub(crate) member: tidegate_log::Member,
    pub(crate) data_directory: std::path::PathBuf,
    pub(crate) replica: Replica,
    pub(crate) reader: Reader<Replica>,
    pub(crate) sharding: Sharding,
    pub(crate) space: Space,
    pub(crate) throttled_writes: Limiter,
    /// Separate from `throttled_writes`, which deletes need while upserts wait for memory.
    pub(crate) shard_memory_waiters: Limiter,
    pub(crate) write_admission: WriteAdmission,
    /// The collections whose writes wait while the indexes are behind. Empty stands for all.
    pub(crate) lagging_collections: ArcSwap<BTreeSet<String>>,
    pub(crate) dump_permits: Arc<Semaphore>,
    pub(crate) rebuild_policy: RebuildPolicy,
    pub(crate) replay: Mutex<Option<ReplayProgress>>,
}

impl LogNode {
    pub(crate) async fn start(
        mut config: NodeConfig,
        progress: Arc<LoadProgress>,
    ) -> io::Result<Arc<Self>> {
        let task_config = config.clone();
        let (node, layout_memory) = tokio::task::spawn_blocking(move || {
            let layout_memory = LayoutMemory::load_file(&config.data_directory);
            let replica = Replica::start(&config, layout_memory.get_timestamp(), &progress)?;
            let log = replica.log.clone();
            let get_cluster_id = move || Some(log.get_cluster_identity()?.cluster_id);
            config.forwarding.cluster = Some(ClusterBinding::from_node(get_cluster_id));
            let log = replica.log.clone();
            let list_member_urls = move || {
                let members = log.list_members();
                members.into_iter().map(|member| member.url).collect()
            };
            let forwarder = Forwarder::new(&config, config.forwarding.clone(), list_member_urls);
            let log = replica.log.clone();
            let get_membership_version = move || log.get_interval().membership_version;
            let links = Arc::new(LinkSettings::new(&config, get_membership_version));
            let node = Arc::new(Self {
                reader: Reader::start(&config, replica.clone(), forwarder, Arc::clone(&links))?,
                sharding: Sharding::start(&replica, links),
                throttled_writes: Limiter::new(MAX_THROTTLED_WRITES),
                shard_memory_waiters: Limiter::new(MAX_THROTTLED_WRITES),
                write_admission: WriteAdmission::default(),
                lagging_collections: ArcSwap::default(),
                dump_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_DUMPS)),
                rebuild_policy: RebuildPolicy::load(&config),
                replay: Mutex::default(),
                space: Space::default(),
                member: config.member,
                data_directory: config.data_directory,
                replica,
            });
            io::Result::Ok((node, layout_memory))
        })
        .await??;
        tokio::spawn(monitor::run(Arc::downgrade(&node)));
        tokio::spawn(purge::run_periodically(Arc::downgrade(&node), &task_config));
        tokio::spawn(purge::complete_missed_purges(Arc::downgrade(&node)));
        tokio::spawn(crate::restore::delete_abandoned_collections(
            Arc::downgrade(&node),
        ));
        tokio::spawn(space::run_monitor(Arc::downgrade(&node), layout_memory));
        tokio::spawn(sharded::follow_map(Arc::downgrade(&node)));
        Ok(node)
    }

    pub(crate) async fn execute(self: &Arc<Self>, request: request::Body) -> response::Body {
        use request::Body;
        match request {
            Body::Count(request) => self.execute_read(request).await,
            Body::Scan(request) => self.execute_read(request).await,
            Body::Get(request) => self.execute_read(request).await,
            Body::GetCollection(request) => self.execute_read(request).await,
            Body::ListCollections(request) => self.execute_read(request).await,
            Body::Write(request) => {
                if validate_collection_name(&request.collection).is_ok() {
                    self.reader
                        .request_counter
                        .record_request(&request.collection, RequestKind::Write);
                }
                // Boxed as in `execute_write`.
                wrap_result::<tidegate_proto::WriteRequest>(
                    Box::pin(self.commit_write(request)).await,
                )
            }
            Body::CreateCollection(request) => wrap_result::<CreateCollectionRequest>(
                Box::pin(self.commit_creation(request)).await,
            ),
            Body::UpdateCollection(request) => self.execute_write(request).await,
            Body::RebuildIndex(request) => self.execute_write(request).await,
            Body::Status(_) => response::Body::Status(self.get_status()),
            // Boxed, so that the future of a search stays small.
            request => Box::pin(self.execute_control(request)).await,
        }
    }

    async fn execute_control(self: &Arc<Self>, request: request::Body) -> response::Body {
        use request::Body;
        let topology = &self.sharding.topology;
        match request {
            Body::SetAlias(request) => self.execute_write(request).await,
            Body::DeleteAlias(request) => self.execute_write(request).await,
            Body::DeleteCollection(request) => self.execute_write(request).await,
            Body::CommitRestore(request) => wrap_result::<tidegate_proto::CommitRestoreRequest>(
                self.commit_restore(request).await,
            ),
            Body::CreateKey(request) => self.execute_write(request).await,
            Body::DeleteKey(request) => self.execute_write(request).await,
            Body::ListKeys(request) => self.execute_read(request).await,
            Body::FindKey(request) => self.execute_read(request).await,
            Body::PullChanges(request) => {
                wrap_result::<PullChangesRequest>(self.sharding.pull_changes(request).await)
            }
            Body::Heartbeat(request) => {
                wrap_result::<HeartbeatRequest>(topology.answer_heartbeat(request).await)
            }
            Body::GetLayout(request) => {
                wrap_result::<GetLayoutRequest>(topology.get_layout(&request))
            }
            Body::GetPlacement(request) => {
                response::Body::GetPlacement(topology.get_placement(&request.collection))
            }
            Body::PurgeNode(request) => {
                let answer = answer_purge(&**self, &self.reader.node_id, request);
                wrap_result::<PurgeNodeRequest>(answer.await)
            }
            Body::ExchangeReports(request) => {
                response::Body::ExchangeReports(topology.exchange_reports(request))
            }
            _ => response::Body::Error(refuse_role(&self.reader.node_id, "an index node").into()),
        }
    }

    pub(crate) fn set_faults(&self, faults: NodeFaults) {
        self.replica
            .engine
            .set_indexing_delay(faults.indexing_delay);
        *self.space.faults.lock() = faults.space;
        self.replica.log.set_faults(faults.log);
    }

    /// Hands over leadership and stops the log and the indexes.
    pub(crate) async fn shutdown(&self) {
        self.replica.repairs.stop();
        self.replica.log.shutdown().await;
        let engine = Arc::clone(&self.replica.engine);
        if let Err(error) = tokio::task::spawn_blocking(move || engine.shutdown()).await {
            tracing::error!(%error, "the indexes did not shut down");
        }
    }

    async fn execute_read<R: LocalRead>(self: &Arc<Self>, request: R) -> response::Body {
        answer_read::<R>(ClientRead::new(self, request)).await
    }

    async fn execute_write<W: LogWrite>(&self, request: W) -> response::Body {
        // Each caller up to the HTTP handler would copy this future of several KiB.
        wrap_result::<W>(Box::pin(self.commit(request)).await)
    }
}
