//! Sends a read that this node cannot serve to another replica.
//!
//! Routing, credits, hedging and the retry budget are the client's. The client is created by the
//! first forward and is silent while idle, so a healthy cluster has no forwarding traffic.

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tidegate_client::{Client, ClientOptions, Route};
use tidegate_core::{Error, ErrorCode, Result};
use tidegate_log::{Member, ReplicaId, ReplicatedLog, format_node_id};
use tidegate_proto::ReadOperation;

use crate::NodeConfig;

#[derive(Default)]
struct State {
    client: Option<Client>,
    blocked_replicas: BTreeSet<ReplicaId>,
}

/// Forwards the reads of one node.
pub(crate) struct Forwarder {
    member: Member,
    seed_urls: Vec<String>,
    options: ClientOptions,
    log: ReplicatedLog,
    state: Mutex<State>,
}

impl Forwarder {
    pub(crate) fn new(config: &NodeConfig, log: ReplicatedLog) -> Self {
        Self {
            member: config.member.clone(),
            seed_urls: config.seed_urls.clone(),
            // No zone is set: if most of a zone lagged, its other nodes would get all of the load.
            options: ClientOptions {
                connection: config.forwarding.clone(),
                ..ClientOptions::default()
            },
            log,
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
        let client = self.get_client()?;
        match tokio::time::timeout(timeout, client.read(request, &Route::Any)).await {
            Err(_) => Err(Error::unavailable("no replica answered the forwarded read")),
            // The refused credentials are this node's, not the caller's.
            Ok(Err(error))
                if matches!(
                    error.code,
                    ErrorCode::Unauthenticated | ErrorCode::PermissionDenied
                ) =>
            {
                Err(Error::unavailable(error.message))
            }
            Ok(answer) => answer,
        }
    }

    /// Stops forwarding to `replicas`, for fault injection.
    pub(crate) fn set_blocked_replicas(&self, replicas: BTreeSet<ReplicaId>) {
        let mut state = self.state.lock();
        state.blocked_replicas = replicas;
        self.apply_blocked_replicas(&state);
    }

    fn get_client(&self) -> Result<Client> {
        let mut state = self.state.lock();
        if let Some(client) = &state.client {
            return Ok(client.clone());
        }
        let mut urls: Vec<_> = self
            .log
            .get_status()
            .members
            .into_iter()
            .map(|member| member.url)
            .collect();
        if urls.is_empty() {
            urls.clone_from(&self.seed_urls);
        }
        urls.retain(|url| *url != self.member.url);
        let client = Client::new(urls, self.options.clone()).map_err(|error| {
            Error::unavailable(format!("no replica to forward to: {}", error.message))
        })?;
        state.client = Some(client.clone());
        self.apply_blocked_replicas(&state);
        Ok(client)
    }

    fn apply_blocked_replicas(&self, state: &State) {
        if let Some(client) = &state.client {
            let replicas = state
                .blocked_replicas
                .iter()
                .copied()
                .chain([self.member.replica]);
            client.set_blocked_nodes(replicas.map(format_node_id).collect());
        }
    }
}
