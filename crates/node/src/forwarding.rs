//! Sends a read that this node cannot serve to another replica, and passes the requests of
//! an index node on to a log node.
//!
//! Routing, credits, hedging and the retry budget are the client's. The client is created by the
//! first forward and is silent while idle, so a healthy cluster has no forwarding traffic. It is
//! replaced when the node's members change, and reaches only the node's own cluster.

use std::time::Duration;

use parking_lot::Mutex;
use tidegate_client::{Client, ClientOptions, ClusterBinding, ConnectionOptions, Route};
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_proto::{ReadOperation, WriteOperation, WriteResponse};
use tidegate_scheduler::WorkClass;
use uuid::Uuid;

use crate::NodeConfig;

/// Writes have connections of their own, so that reads that wait cannot delay them.
#[derive(Clone, Copy)]
enum Traffic {
    Reads,
    Writes,
}

#[derive(Default)]
struct State {
    /// By [`Traffic`].
    clients: [Option<Client>; 2],
    /// The sorted URLs with which the clients were created.
    member_urls: Vec<String>,
    blocked_node_ids: Vec<String>,
}

/// Forwards the reads of one node.
pub(crate) struct Forwarder {
    node_id: String,
    url: String,
    seed_urls: Vec<String>,
    options: ClientOptions,
    list_member_urls: Box<dyn Fn() -> Vec<String> + Send + Sync>,
    state: Mutex<State>,
}

impl Forwarder {
    pub(crate) fn new(
        config: &NodeConfig,
        mut connection: ConnectionOptions,
        list_member_urls: impl Fn() -> Vec<String> + Send + Sync + 'static,
    ) -> Self {
        connection.cluster = connection.cluster.map(ClusterBinding::require_cluster);
        Self {
            node_id: config.format_node_id(),
            url: config.member.url.clone(),
            seed_urls: config.seed_urls.clone(),
            // No zone is set: if most of a zone lagged, its other nodes would get all of the load.
            options: ClientOptions {
                connection,
                ..ClientOptions::default()
            },
            list_member_urls: Box::new(list_member_urls),
            state: Mutex::default(),
        }
    }

    /// Returns another replica's answer to `request`, or a retryable error within `timeout`.
    pub(crate) async fn forward<R: ReadOperation>(
        &self,
        mut request: R,
        timeout: Duration,
    ) -> Result<R::Response> {
        let options = request.get_options_mut();
        options.is_forwarded = true;
        options.timeout_ms = Some(timeout.as_millis() as u32);
        let answer = tokio::time::timeout(timeout, self.proxy_read(request)).await;
        answer.map_err(|_| Error::unavailable("no replica answered the forwarded read"))?
    }

    /// Returns a log node's answer to `request`, whose options it leaves unchanged.
    pub(crate) async fn proxy_read<R: ReadOperation>(&self, request: R) -> Result<R::Response> {
        let answer = self
            .get_client(Traffic::Reads)
            .await?
            .read(request, &Route::Any)
            .await;
        answer.map_err(hide_credential_error)
    }

    /// Has a log node commit `request`, with an id from `create_request_id` unless it has one.
    pub(crate) async fn proxy_write<W: WriteOperation>(
        &self,
        mut request: W,
        create_request_id: impl Fn() -> Uuid + Sync,
    ) -> Result<WriteResponse> {
        let has_scope = !request.get_options_mut().scope.is_empty();
        let answer = self
            .get_client(Traffic::Writes)
            .await?
            .write_with_id_generator(request, &Route::Any, create_request_id)
            .await;
        answer.map_err(|error| match error.code {
            ErrorCode::PermissionDenied if has_scope => error,
            _ => hide_credential_error(error),
        })
    }

    /// Stops the requests to the nodes `node_ids`, for fault injection.
    pub(crate) fn set_blocked_nodes(&self, node_ids: Vec<String>) {
        let mut state = self.state.lock();
        state.blocked_node_ids = node_ids;
        self.apply_blocked_nodes(&state);
    }

    async fn get_client(&self, traffic: Traffic) -> Result<Client> {
        if WorkClass::Bulk.is_current() {
            // Only the first poll of a large request runs there. The client's tasks would stay.
            tokio::task::yield_now().await;
        }
        let mut urls = (self.list_member_urls)();
        urls.sort_unstable();
        let mut state = self.state.lock();
        if urls != state.member_urls {
            (state.clients, state.member_urls) = (Default::default(), urls.clone());
        }
        if let Some(client) = &state.clients[traffic as usize] {
            return Ok(client.clone());
        }
        if urls.is_empty() {
            urls.clone_from(&self.seed_urls);
        }
        urls.retain(|url| *url != self.url);
        let client = Client::new(urls, self.options.clone()).map_err(|error| {
            Error::unavailable(format!("no replica to forward to: {}", error.message))
        })?;
        state.clients[traffic as usize] = Some(client.clone());
        self.apply_blocked_nodes(&state);
        Ok(client)
    }

    fn apply_blocked_nodes(&self, state: &State) {
        for client in state.clients.iter().flatten() {
            let node_ids = state.blocked_node_ids.iter().chain([&self.node_id]);
            client.set_blocked_nodes(node_ids.cloned().collect());
        }
    }
}

/// The refused credentials are this node's, not the caller's.
pub(crate) fn hide_credential_error(error: Error) -> Error {
    match error.code {
        // A refusal by the caller's scope has the watermark of the catalog that decided it.
        ErrorCode::Unauthenticated | ErrorCode::PermissionDenied if error.watermark.is_none() => {
            Error::unavailable(error.message)
        }
        _ => error,
    }
}
