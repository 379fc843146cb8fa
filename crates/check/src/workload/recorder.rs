//! Sends each request with its session's token and appends it to the history.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use parking_lot::{Mutex, RwLock};
use rand::Rng;
use rand::seq::IndexedRandom;
use tidegate_core::{ClusterVersion, SessionToken};
use tokio::sync::Semaphore;
use uuid::Uuid;

use super::WorkloadOptions;
use super::session::SessionState;
use crate::history::{
    ALIAS, Answer, Exchange, Failure, History, Mutation, Operation, Query, ReadOptions, Timestamp,
};
use crate::tenants::{TENANTS, get_tenant};
use crate::transport::{
    Endpoint, Protocol, Reply, Request, RequestBody, decode_answer, decode_commit,
};

/// Bounds the requests that a paused node can hold, so that the others keep their load.
const MAX_REQUESTS_PER_NODE: usize = 48;
/// How long the client waits beyond the timeout that it gave the server.
const RESPONSE_GRACE: Duration = Duration::from_millis(1500);
const DEFAULT_READ_TIMEOUT_MS: u32 = 1000;
const WRITE_TIMEOUT_MS: u32 = 2000;

/// A node that the workload sends requests to.
pub(super) struct Target {
    pub endpoint: Arc<Endpoint>,
    /// The same node through each scoped key.
    scoped_endpoints: Vec<Endpoint>,
    pub node_id: Option<String>,
    permits: Semaphore,
}

/// Where and how one request is sent.
#[derive(Clone)]
pub(super) struct Route {
    pub target: Arc<Target>,
    pub protocol: Protocol,
    /// Makes the client hang up early, which leaves the outcome of a write unknown.
    pub cancel_after: Option<Duration>,
    /// Leaves the tenant to its scoped key, if there is one that allows the request.
    pub prefers_scoped_key: bool,
}

/// Who sends a request, and to which collection.
#[derive(Clone, Copy)]
pub(super) struct Caller {
    pub session: u32,
    pub collection: u8,
    pub sends_token: bool,
    /// Sends the requests that were drawn for `collection` to the alias instead.
    pub uses_alias: bool,
}

/// A request that has been sent and not yet recorded.
struct Attempt {
    start_us: u64,
    sent: SessionState,
    reply: Result<Reply, Failure>,
    returned: Option<SessionState>,
}

pub(super) struct Recorder {
    options: WorkloadOptions,
    /// In the order of [`TENANTS`], or empty.
    scoped_keys: Vec<String>,
    targets: RwLock<Vec<Arc<Target>>>,
    /// The cluster version of the oldest release among the nodes, from each request id on.
    versions: RwLock<Vec<(Uuid, ClusterVersion)>>,
    sessions: Vec<Mutex<SessionState>>,
    operations: Mutex<Vec<Operation>>,
    /// Times are read from the monotonic clock and offset to Unix time once.
    origin: (Instant, Duration),
    pub acknowledged_write_count: AtomicU64,
    pub answered_read_count: AtomicU64,
    pub answered_search_count: AtomicU64,
}

impl Recorder {
    pub(super) fn new(options: WorkloadOptions, scoped_keys: Vec<String>) -> Result<Self> {
        Ok(Self {
            sessions: (0..options.sessions).map(|_| Mutex::default()).collect(),
            versions: RwLock::default(),
            options,
            scoped_keys,
            targets: RwLock::default(),
            operations: Mutex::default(),
            origin: (Instant::now(), SystemTime::UNIX_EPOCH.elapsed()?),
            acknowledged_write_count: AtomicU64::new(0),
            answered_read_count: AtomicU64::new(0),
            answered_search_count: AtomicU64::new(0),
        })
    }

    pub(super) async fn set_endpoints(&self, endpoints: Vec<Arc<Endpoint>>) {
        let targets = endpoints.into_iter().map(|endpoint| async move {
            let status = endpoint.get_status().await.unwrap_or_default();
            let node_id = status["node_id"].as_str().map(str::to_owned);
            let create_endpoint =
                |key: &String| endpoint.with_api_key(key).expect("only the key differs");
            Arc::new(Target {
                scoped_endpoints: self.scoped_keys.iter().map(create_endpoint).collect(),
                endpoint,
                node_id,
                permits: Semaphore::new(MAX_REQUESTS_PER_NODE),
            })
        });
        let targets = futures::future::join_all(targets).await;
        *self.targets.write() = targets;
    }

    /// Applies the promises of `version` to the writes that are first sent from now on.
    pub(super) fn set_version(&self, version: ClusterVersion) {
        self.versions.write().push((Uuid::now_v7(), version));
    }

    /// Returns the version whose promises hold for all copies of the write `request_id`.
    pub(super) fn get_version(&self, request_id: Uuid) -> ClusterVersion {
        let versions = self.versions.read();
        let latest = versions
            .iter()
            .rfind(|(first_id, _)| *first_id <= request_id);
        latest.map_or(ClusterVersion::OLDEST_ACTIVE, |&(_, version)| version)
    }

    pub(super) fn list_targets(&self) -> Vec<Arc<Target>> {
        self.targets.read().clone()
    }

    /// Returns whether some node can take another request without queueing it here.
    pub(super) fn has_capacity(&self) -> bool {
        self.targets
            .read()
            .iter()
            .any(|target| target.permits.available_permits() > 0)
    }

    /// Picks a random protocol and node, avoiding nodes that hold many unanswered requests.
    pub(super) fn choose_route(&self, rng: &mut impl Rng) -> Route {
        let targets = self.targets.read();
        let get_weight = |target: &Arc<Target>| target.permits.available_permits() * 100 + 1;
        let target = targets
            .choose_weighted(rng, get_weight)
            .expect("weights are positive");
        let protocol = match rng.random_range(0..5) {
            0 | 1 => Protocol::Http,
            2 | 3 => Protocol::Grpc,
            _ => Protocol::Client,
        };
        Route {
            target: target.clone(),
            protocol,
            cancel_after: None,
            prefers_scoped_key: !self.scoped_keys.is_empty() && rng.random(),
        }
    }

    /// Returns the number of the name in the requests of `caller`.
    fn get_name(&self, caller: Caller) -> u8 {
        match caller.uses_alias {
            true => ALIAS,
            false => self.options.get_history_number(caller.collection),
        }
    }

    /// Merges the token of session `source` into session `destination`.
    pub(super) fn hand_over_token(&self, source: u32, destination: u32) {
        let state = self.sessions[source as usize].lock().clone();
        // Tokens of different clusters have already been recorded as a violation.
        let _ = self.sessions[destination as usize]
            .lock()
            .merge(&state, &SessionState::default());
    }

    /// Sends one copy of a write.
    pub(super) async fn send_write(
        &self,
        caller: Caller,
        route: &Route,
        request_id: Uuid,
        mutation: &Mutation,
    ) -> Result<Timestamp, Failure> {
        let omits_request_id =
            matches!(mutation, Mutation::Rows(changes) if changes.omits_request_id);
        let body = RequestBody::Write {
            request_id: (!omits_request_id).then_some(request_id),
            mutation,
            timeout_ms: WRITE_TIMEOUT_MS,
        };
        // The write is in the history before it is sent, in case the workload is aborted meanwhile.
        let create_exchange = |result| Exchange::Write {
            request_id: request_id.as_u128(),
            mutation: mutation.clone(),
            result,
        };
        let unanswered =
            self.create_operation(caller, route, create_exchange(Err(Failure::NoResponse)));
        let index = self.append_operation(unanswered);
        let mut attempt = self
            .send_request(caller, route, body, WRITE_TIMEOUT_MS)
            .await;
        let deleted_count = match &attempt.reply {
            Ok(Reply::Success(body)) => body["deleted_count"].as_u64(),
            _ => None,
        };
        let requires_count = matches!(mutation, Mutation::Rows(_));
        let result = attempt.reply.clone().and_then(|reply| match reply {
            Reply::Success(body) if requires_count && deleted_count.is_none() => {
                Err(Failure::Malformed(body.to_string()))
            }
            reply => decode_commit(&reply),
        });
        if let (Ok(commit), Some(state), Mutation::Rows(changes)) =
            (&result, &mut attempt.returned, mutation)
        {
            state.record_upsert(*commit, self.get_name(caller), changes);
        }
        let operation =
            self.complete_operation(caller, route, &attempt, create_exchange(result.clone()));
        if let Some(entry) = self.operations.lock().get_mut(index) {
            *entry = Operation {
                deleted_count,
                ..operation
            };
        }
        self.acknowledged_write_count
            .fetch_add(result.is_ok().into(), Ordering::Relaxed);
        result
    }

    /// Sends one read.
    pub(super) async fn send_read(
        &self,
        caller: Caller,
        route: &Route,
        options: ReadOptions,
        mut query: Query,
    ) -> Result<Answer, Failure> {
        let timeout_ms = options.timeout_ms.unwrap_or(DEFAULT_READ_TIMEOUT_MS);
        let body = RequestBody::Read(&options, &query);
        let attempt = self.send_request(caller, route, body, timeout_ms).await;
        let result = match &attempt.reply {
            Ok(reply) => decode_answer(&query, reply),
            Err(failure) => Err(failure.clone()),
        };
        for search in query.list_searches_mut() {
            search.own_keys = attempt.sent.list_own_keys(self.get_name(caller));
            let named_rows = attempt
                .sent
                .token
                .iter()
                .flat_map(SessionToken::iter_own_rows);
            search.named_rows = Some(named_rows.map(|key| key.0).collect());
            self.answered_search_count
                .fetch_add(result.is_ok().into(), Ordering::Relaxed);
        }
        let exchange = Exchange::Read {
            options,
            query,
            result: result.clone(),
        };
        self.append_operation(self.complete_operation(caller, route, &attempt, exchange));
        self.answered_read_count
            .fetch_add(result.is_ok().into(), Ordering::Relaxed);
        result
    }

    fn get_time_us(&self) -> u64 {
        (self.origin.1 + self.origin.0.elapsed()).as_micros() as u64
    }

    async fn send_request(
        &self,
        caller: Caller,
        route: &Route,
        body: RequestBody<'_>,
        timeout_ms: u32,
    ) -> Attempt {
        let _permit = route.target.permits.acquire().await;
        // The start time precedes the read of the token, and the end time follows its update, so
        // an operation's token covers every operation of its session that ended before it started.
        let start_us = self.get_time_us();
        let sent = match caller.sends_token {
            true => self.sessions[caller.session as usize].lock().clone(),
            false => SessionState::default(),
        };
        let token = sent.token.as_ref().map(SessionToken::encode);
        let number = self.get_name(caller);
        let is_allowed = match body {
            RequestBody::Write { mutation, .. } => matches!(mutation, Mutation::Rows(changes)
                if changes.other_conditions.as_ref().is_none_or(|&(other, _)| other == number)),
            RequestBody::Read(..) => true,
        };
        let scoped_endpoint = (route.prefers_scoped_key && is_allowed && TENANTS.contains(&number))
            .then(|| &route.target.scoped_endpoints[usize::from(number - TENANTS.start)]);
        let request = Request {
            collection: &self.options.format_collection_name(number),
            tenant: get_tenant(number),
            is_tenant_implied: scoped_endpoint.is_some(),
            dimension: self.options.dimension,
            token: token.as_deref(),
            body,
        };
        let timeout = Duration::from_millis(timeout_ms.into()) + RESPONSE_GRACE;
        let timeout = route.cancel_after.unwrap_or(timeout);
        let reply = scoped_endpoint
            .unwrap_or(&route.target.endpoint)
            .send_request(&request, route.protocol, timeout)
            .await;
        let returned = reply
            .as_ref()
            .ok()
            .and_then(|reply| reply.get_token()?.parse().ok());
        Attempt {
            start_us,
            returned: returned.map(|token| sent.with_token(token)),
            sent,
            reply,
        }
    }

    fn create_operation(&self, caller: Caller, route: &Route, exchange: Exchange) -> Operation {
        let now_us = self.get_time_us();
        Operation {
            recorder: self.options.recorder,
            session: caller.session,
            node_id: route
                .target
                .node_id
                .clone()
                .filter(|_| route.protocol != Protocol::Client),
            start_us: now_us,
            end_us: now_us,
            collection: self.get_name(caller),
            sent_token: None,
            returned_token: None,
            unnamed_own_keys: Vec::new(),
            deleted_count: None,
            exchange,
        }
    }

    /// Merges the returned token into the session, and returns the entry for the history.
    fn complete_operation(
        &self,
        caller: Caller,
        route: &Route,
        attempt: &Attempt,
        exchange: Exchange,
    ) -> Operation {
        let get_timestamp = |state: &SessionState| Some(state.token.as_ref()?.get_timestamp().0);
        // A token that is corrupt or from another cluster is recorded as absent, which violates P6.
        let returned = attempt.returned.as_ref().filter(|state| {
            self.sessions[caller.session as usize]
                .lock()
                .merge(state, &attempt.sent)
                .is_ok()
        });
        Operation {
            start_us: attempt.start_us,
            sent_token: get_timestamp(&attempt.sent),
            returned_token: returned.and_then(get_timestamp),
            unnamed_own_keys: returned
                .map(SessionState::list_unnamed_keys)
                .unwrap_or_default(),
            ..self.create_operation(caller, route, exchange)
        }
    }

    /// Appends `operation` to the history and returns its index.
    fn append_operation(&self, operation: Operation) -> usize {
        let mut operations = self.operations.lock();
        operations.push(operation);
        operations.len() - 1
    }

    pub(super) fn take_history(&self) -> History {
        History {
            collection_prefix: self.options.collection_prefix.clone(),
            dimension: self.options.dimension,
            operations: std::mem::take(&mut self.operations.lock()),
        }
    }
}
