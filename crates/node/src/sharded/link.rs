//! The ways to the nodes of a sharded cluster, this one included.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::FutureExt;
use futures::future::{BoxFuture, ready};
use parking_lot::Mutex;
use tidegate_client::{Connection, ConnectionOptions};
use tidegate_core::{Error, Result, Timestamp, Watermark};
use tidegate_proto::{
    Operation, PartialQuery, PartialResult, ScoreRowsRequest, ShardSearchRequest,
};
use tidegate_scheduler::WorkClass;
use tidegate_shard::coordinator::{Link, Location, Report, RouteBuilder, SubqueryTarget};
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::Subquery;
use crate::reads::execute_read;
use crate::{Node, NodeConfig};

/// What the links of one node share.
pub(crate) struct LinkSettings {
    pub(crate) location: Location,
    options: ConnectionOptions,
    /// Returns the highest membership version that the node knows.
    pub(crate) get_membership_version: Box<dyn Fn() -> u64 + Send + Sync>,
    /// Drives the connections that a thread of low priority creates.
    runtime: Handle,
    blocked_node_ids: ArcSwap<Vec<String>>,
    /// By node id and URL.
    links: Mutex<HashMap<(String, String), Weak<RemoteLink>>>,
}

impl LinkSettings {
    pub(crate) fn new(
        config: &NodeConfig,
        get_membership_version: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Self {
        Self {
            get_membership_version: Box::new(get_membership_version),
            location: Location {
                node_id: config.format_node_id(),
                replica: config.member.replica,
                zone: config.member.zone.clone(),
            },
            options: config.build_shard_connection_options(),
            runtime: Handle::current(),
            blocked_node_ids: ArcSwap::default(),
            links: Mutex::default(),
        }
    }

    /// Returns the id of the node's cluster, once it has joined one.
    pub(crate) fn get_cluster_id(&self) -> Option<u64> {
        self.options.cluster.as_ref()?.get_cluster_id()
    }

    /// Returns the link to a node. All its users get the same one, so their requests share frames.
    pub(crate) fn get_link(self: &Arc<Self>, node_id: &str, url: &str) -> Arc<RemoteLink> {
        let key = (node_id.to_owned(), url.to_owned());
        let mut links = self.links.lock();
        if let Some(link) = links.get(&key).and_then(Weak::upgrade) {
            return link;
        }
        // Only before the table grows, so that adding a large map's nodes takes linear time.
        if links.len() == links.capacity() {
            links.retain(|_, link| link.strong_count() > 0);
        }
        let link = Arc::new(RemoteLink {
            node_id: node_id.to_owned(),
            url: url.to_owned(),
            settings: Arc::clone(self),
            connection: OnceLock::new(),
            bulk_connection: OnceLock::new(),
        });
        links.insert(key, Arc::downgrade(&link));
        link
    }

    pub(crate) fn set_blocked_nodes(&self, node_ids: Vec<String>) {
        self.blocked_node_ids.store(Arc::new(node_ids));
    }
}

/// A connection to another node. The first request creates it, so its task runs on the thread
/// that uses it.
pub(crate) struct RemoteLink {
    pub(crate) node_id: String,
    pub(crate) url: String,
    settings: Arc<LinkSettings>,
    connection: OnceLock<Result<Connection>>,
    bulk_connection: OnceLock<Result<Connection>>,
}

impl RemoteLink {
    /// Makes one attempt. The future has no timeout.
    pub(crate) fn send<O: Operation>(&self, request: O) -> BoxFuture<'static, Result<O::Response>> {
        send_request(self.get_connection(), request)
    }

    /// Like [`send`](Self::send), on a second connection, so that a large response delays no search.
    pub(crate) fn send_bulk<O: Operation>(
        &self,
        request: O,
    ) -> BoxFuture<'static, Result<O::Response>> {
        send_request(self.open_connection(&self.bulk_connection), request)
    }

    /// Returns once the node has stopped answering, or has been disconnected for `connect_timeout`.
    pub(crate) async fn wait_for_silence(&self, connect_timeout: Duration) {
        if let Ok(connection) = self.get_connection() {
            connection.wait_for_silence(connect_timeout).await;
        }
    }

    pub(crate) fn is_blocked(&self) -> bool {
        self.settings
            .blocked_node_ids
            .load()
            .contains(&self.node_id)
    }

    fn get_connection(&self) -> Result<&Connection> {
        self.open_connection(&self.connection)
    }

    fn open_connection<'a>(
        &self,
        cell: &'a OnceLock<Result<Connection>>,
    ) -> Result<&'a Connection> {
        if self.is_blocked() {
            let message = format!("node {} is blocked by an injected fault", self.node_id);
            return Err(Error::unavailable(message));
        }
        let connect = || {
            let _context = WorkClass::Bulk
                .is_current()
                .then(|| self.settings.runtime.enter());
            Connection::new(&self.url, &self.settings.options)
        };
        let connection = cell.get_or_init(connect).as_ref();
        connection.map_err(|error| Error::unavailable(&error.message))
    }
}

fn send_request<O: Operation>(
    connection: Result<&Connection>,
    request: O,
) -> BoxFuture<'static, Result<O::Response>> {
    match connection {
        Ok(connection) => connection.call(request).boxed(),
        Err(error) => ready(Err(error)).boxed(),
    }
}

impl Link for RemoteLink {
    fn call(
        &self,
        target: SubqueryTarget,
        mut query: PartialQuery,
    ) -> BoxFuture<'static, Result<PartialResult>> {
        query.min_membership_version = (self.settings.get_membership_version)();
        let query = Some(query);
        match target {
            SubqueryTarget::Shard(key) => self.send(ShardSearchRequest {
                layout: key.layout,
                shard: key.shard,
                query,
            }),
            SubqueryTarget::OwnRows => self.send(ScoreRowsRequest { query }),
        }
    }

    fn send_ping(&self) {
        if let Ok(connection) = self.get_connection() {
            connection.send_ping();
        }
    }

    fn get_report(&self) -> Option<Report> {
        let (state, received_at) = self.get_connection().ok()?.get_health().report?;
        // A coordinator must not move to a node that is catching up.
        let busy_percent = if state.is_ready {
            state.busy_percent
        } else {
            100
        };
        Some(Report {
            watermark: Watermark(Timestamp(state.watermark)),
            busy_percent,
            received_at: received_at.into(),
        })
    }
}

/// Calls the node without encoding. The function returns `None` once the node has stopped.
struct LocalLink<F>(F);

impl<F: Fn() -> Option<Node> + Send + Sync> Link for LocalLink<F> {
    fn call(
        &self,
        target: SubqueryTarget,
        query: PartialQuery,
    ) -> BoxFuture<'static, Result<PartialResult>> {
        let node = self.0().ok_or_else(|| Error::unavailable("the node has stopped"));
        match node.and_then(|node| Subquery::new(&node, target, query)) {
            Ok(subquery) => execute_read(subquery).boxed(),
            Err(error) => ready(Err(error)).boxed(),
        }
    }

    fn send_ping(&self) {}

    fn get_report(&self) -> Option<Report> {
        Some(Report {
            watermark: match self.0()? {
                Node::Log(node) => node.replica.engine.get_watermark(),
                Node::Index(node) => node.get_serving_watermark(),
            },
            busy_percent: 0,
            received_at: Instant::now(),
        })
    }
}

/// Returns the builder of the routes of the node that `get_node` returns.
pub(crate) fn create_route_builder(
    get_node: impl Fn() -> Option<Node> + Clone + Send + Sync + 'static,
    settings: Arc<LinkSettings>,
) -> RouteBuilder {
    RouteBuilder::new(settings.location.clone(), move |node_id, url| {
        if node_id == settings.location.node_id {
            Arc::new(LocalLink(get_node.clone()))
        } else {
            settings.get_link(node_id, url)
        }
    })
}
