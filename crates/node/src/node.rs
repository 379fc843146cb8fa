//! Assembly and lifecycle of a node, and the dispatch of requests.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use parking_lot::Mutex;
use tidegate_core::{Error, Result, SessionToken, Timestamp};
use tidegate_log::{LogFaults, Member, ReplicatedLog, format_node_id};
use tidegate_proto::{Operation, request, response};
use tokio::sync::Semaphore;

use crate::counters::{Counter, Limiter};
use crate::dump::MAX_CONCURRENT_DUMPS;
use crate::executor::Executor;
use crate::forwarding::Forwarder;
use crate::gate::Gate;
use crate::reads::LocalRead;
use crate::replay::ReplayProgress;
use crate::replica::Replica;
use crate::writes::{LogWrite, MAX_THROTTLED_WRITES};
use crate::{NodeConfig, monitor};

/// One replica. Its methods may be called from any tokio runtime.
pub struct Node {
    pub(crate) node_id: String,
    pub(crate) member: Member,
    pub(crate) replica: Replica,
    pub(crate) gate: Gate<Replica>,
    pub(crate) executor: Executor,
    pub(crate) forwarder: Forwarder,
    pub(crate) throttled_writes: Limiter,
    pub(crate) dump_permits: Arc<Semaphore>,
    pub(crate) shed_reads: Counter,
    pub(crate) reads_per_second: AtomicU32,
    pub(crate) replay: Mutex<Option<ReplayProgress>>,
}

impl Node {
    /// Opens the data directory and starts the node. It then catches up in the background.
    pub async fn start(config: NodeConfig) -> io::Result<Arc<Self>> {
        let node = tokio::task::spawn_blocking(move || {
            let replica = Replica::start(&config)?;
            io::Result::Ok(Arc::new(Self {
                node_id: format_node_id(config.member.replica),
                gate: Gate::new(replica.clone()),
                executor: Executor::start(config.thread_count)?,
                forwarder: Forwarder::new(&config, replica.log.clone()),
                throttled_writes: Limiter::new(MAX_THROTTLED_WRITES),
                dump_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_DUMPS)),
                shed_reads: Counter::default(),
                reads_per_second: AtomicU32::new(0),
                replay: Mutex::default(),
                member: config.member,
                replica,
            }))
        })
        .await??;
        tokio::spawn(monitor::run(Arc::downgrade(&node)));
        Ok(node)
    }

    /// Executes any request. [`Self::read`] and [`Self::commit`] are the typed forms.
    pub async fn execute(&self, request: request::Body) -> response::Body {
        use request::Body;
        match request {
            Body::Search(request) => self.execute_read(request).await,
            Body::BatchSearch(request) => self.execute_read(request).await,
            Body::Count(request) => self.execute_read(request).await,
            Body::Scan(request) => self.execute_read(request).await,
            Body::Get(request) => self.execute_read(request).await,
            Body::GetCollection(request) => self.execute_read(request).await,
            Body::ListCollections(request) => self.execute_read(request).await,
            Body::Write(request) => self.execute_write(request).await,
            Body::CreateCollection(request) => self.execute_write(request).await,
            Body::DeleteCollection(request) => self.execute_write(request).await,
            Body::RebuildIndex(request) => self.execute_write(request).await,
            Body::Status(_) => response::Body::Status(self.get_status()),
            _ => response::Body::Error(Error::unavailable("the cluster is not sharded").into()),
        }
    }

    /// Returns the log, for peer connections, founding and membership changes.
    pub fn get_log(&self) -> &ReplicatedLog {
        &self.replica.log
    }

    /// Replaces the injected faults. `indexing_delay` holds every index's watermark back.
    pub fn set_faults(&self, log_faults: LogFaults, indexing_delay: Duration) {
        self.forwarder
            .set_blocked_replicas(&log_faults.blocked_inbound | &log_faults.blocked_outbound);
        self.replica.engine.set_indexing_delay(indexing_delay);
        self.replica.log.set_faults(log_faults);
    }

    /// Hands over leadership and stops the log and the indexes.
    pub async fn shutdown(&self) {
        self.replica.log.shutdown().await;
        let engine = Arc::clone(&self.replica.engine);
        if let Err(error) = tokio::task::spawn_blocking(move || engine.shutdown()).await {
            tracing::error!(%error, "the indexes did not shut down");
        }
    }

    /// Returns a token that covers `sent` and `timestamp`, or `None` outside a cluster.
    pub(crate) fn extend_token(
        &self,
        sent: Option<SessionToken>,
        timestamp: Timestamp,
    ) -> Option<SessionToken> {
        let identity = self.replica.log.get_cluster_identity()?;
        let mut token = sent.unwrap_or_else(|| SessionToken::new(identity, timestamp));
        token.advance(identity, timestamp);
        Some(token)
    }

    async fn execute_read<R: LocalRead>(&self, request: R) -> response::Body {
        wrap_result::<R>(self.read(request).await)
    }

    async fn execute_write<W: LogWrite>(&self, request: W) -> response::Body {
        wrap_result::<W>(self.commit(request).await)
    }
}

fn wrap_result<O: Operation>(result: Result<O::Response>) -> response::Body {
    result.map_or_else(
        |error: Error| response::Body::Error(error.into()),
        O::wrap_response,
    )
}
