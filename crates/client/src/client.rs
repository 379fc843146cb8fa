//! The cluster-wide client: member discovery, routing and retries, without session state.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant, SystemTime};

use futures::future::select_ok;
use parking_lot::Mutex;
use tidegate_core::limits::{DEFAULT_READ_TIMEOUT_MS, DEFAULT_WRITE_TIMEOUT_MS};
use tidegate_core::{Error, Result, SessionToken, Timestamp};
use tidegate_proto::{
    Consistency, GetPlacementRequest, MemberStatus, Operation, ReadOperation, StatusRequest,
    StatusResponse, WriteOperation, WriteResponse,
};
use uuid::Uuid;

use crate::call::{Call, CallSettings};
use crate::cluster::{Cluster, RequestKind};
use crate::placements::Placements;
use crate::repeats::account_for_earlier_calls;
use crate::subset::Subset;
use crate::{ClusterBinding, Connection, ConnectionOptions, FleetPosition, Session};

const STATUS_TIMEOUT: Duration = Duration::from_secs(4);
const DISCOVERY_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Applies while the index nodes search a newer layout than the client routes by.
const LAYOUT_DISCOVERY_INTERVAL: Duration = Duration::from_millis(100);
const PLACEMENT_TIMEOUT_MS: u32 = 5000;
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(5);
/// Applies after a client has changed its index nodes. Their reports show that by then.
const REBALANCING_DISCOVERY_INTERVAL: Duration = Duration::from_secs(2);
/// About half of the time after which the cluster refuses a `request_id`.
const REQUEST_ID_RENEWAL_AGE: Duration = Duration::from_secs(60);

/// Settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// API key, TLS and coalescing.
    pub connection: ConnectionOptions,
    /// The client's zone. Reads stay in it until its nodes are busier than the others.
    pub zone: Option<String>,
    /// Whether to use every member of the cluster (the default) or only the given URLs.
    pub discover_members: bool,
    /// Spreads the clients of a sharded cluster evenly over its index nodes from their first search.
    pub fleet_position: Option<FleetPosition>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self {
            connection: ConnectionOptions::default(),
            zone: None,
            discover_members: true,
            fleet_position: None,
        }
    }
}

/// Restricts the nodes to which a request is sent. The node may still forward it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Route {
    /// Usually the leader for a write, and the better of two eligible nodes for a read.
    #[default]
    Any,
    /// Only the node with this id.
    Only(String),
    /// Not the node with this id, unless no other node is reachable.
    Avoid(String),
    /// Any ready node, also for a write, which that node forwards. A bulk load then uses many links.
    Balanced,
}

impl Route {
    pub(crate) fn permits(&self, node_id: &str) -> bool {
        match self {
            Self::Any | Self::Balanced => true,
            Self::Only(selected) => selected == node_id,
            Self::Avoid(avoided) => avoided != node_id,
        }
    }
}

/// Counters since the client was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClientStatistics {
    /// Requests made by the application.
    pub requests: u64,
    /// Attempts sent after all earlier ones had failed.
    pub retries: u64,
    /// Attempts sent while an earlier one was pending.
    pub hedges: u64,
}

/// A client of one cluster. Clones share the connections, so create one client per process.
///
/// It sends nothing to a node of another cluster, until that cluster answers at every member's URL.
#[derive(Clone)]
pub struct Client {
    cluster: Arc<Mutex<Cluster>>,
    index_nodes: Arc<IndexNodes>,
}

/// The index nodes that receive this client's searches if the cluster is sharded.
///
/// They have a router of their own, because their watermarks always trail those of the log nodes.
struct IndexNodes {
    options: ClientOptions,
    selection: Mutex<Selection>,
    subset: OnceLock<Mutex<Cluster>>,
    placements: Placements,
}

/// What the last list of the index nodes has decided.
struct Selection {
    subset: Subset,
    selected_at: Instant,
    /// The searches until then.
    search_count: u64,
}

impl Client {
    /// Creates a client without waiting for any node. Must be called within a Tokio runtime.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` for a malformed URL.
    pub fn new(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        mut options: ClientOptions,
    ) -> Result<Self> {
        let urls = urls.into_iter();
        let urls = Vec::from_iter(urls.map(|url| url.as_ref().trim_end_matches('/').to_owned()));
        if urls.is_empty() {
            return Err(Error::invalid_argument("urls must not be empty"));
        }
        options
            .connection
            .cluster
            .get_or_insert_with(|| ClusterBinding::from_seeds(&urls, None));
        let requires_tls = &mut options.connection.requires_tls;
        requires_tls.get_or_insert_with(|| urls.iter().all(|url| crate::is_tls_url(url)));
        let cluster = Cluster::new(&urls, options.clone(), Instant::now())?;
        Ok(Self {
            index_nodes: Arc::new(IndexNodes {
                selection: Mutex::new(Selection {
                    subset: Subset::new(options.fleet_position, options.zone.is_some()),
                    selected_at: Instant::now(),
                    search_count: 0,
                }),
                options,
                subset: OnceLock::new(),
                placements: Placements::default(),
            }),
            cluster: Arc::new(Mutex::new(cluster)),
        })
    }

    /// Connects to the nodes at `urls` and learns the other members from the first that answers.
    ///
    /// # Errors
    ///
    /// `INVALID_ARGUMENT` for a malformed URL, `UNAUTHENTICATED` for a refused API key, and
    /// `UNAVAILABLE` if no node answers.
    pub async fn connect(
        urls: impl IntoIterator<Item = impl AsRef<str>>,
        options: ClientOptions,
    ) -> Result<Self> {
        let client = Self::new(urls, options)?;
        let nodes = client.cluster.lock().get_nodes();
        let calls = nodes.iter().map(|node| {
            Box::pin(async {
                crate::endpoint::prefetch_address(node.connection.get_url()).await;
                fetch_status(&node.connection).await
            })
        });
        let (status, _) = select_ok(calls).await?;
        client.apply_status(status)?;
        Ok(client)
    }

    /// Creates a session without a token.
    pub fn create_session(&self) -> Session {
        Session::new(self.clone())
    }

    /// Returns the options with which other connections reach only this client's cluster.
    pub fn get_connection_options(&self) -> &ConnectionOptions {
        &self.index_nodes.options.connection
    }

    /// Returns the id and connection of each known member.
    pub fn list_members(&self) -> Vec<(String, Connection)> {
        self.cluster.lock().list_members()
    }

    /// Replaces the list of members, which the client otherwise refreshes every 5 s while in use.
    pub fn set_members(&self, members: &[MemberStatus]) {
        self.apply_members(members, true);
    }

    fn apply_members(&self, members: &[MemberStatus], is_current: bool) {
        if !members.is_empty() {
            let (mut cluster, now) = (self.cluster.lock(), Instant::now());
            cluster.set_members(members, is_current, now);
            cluster.next_discovery_time = now + DISCOVERY_INTERVAL;
        }
    }

    fn apply_status(&self, status: StatusResponse) -> Result<()> {
        // A node that catches up reports the members of an earlier time.
        self.apply_members(&status.members, status.is_ready);
        let index_nodes = &*self.index_nodes;
        let (mut selection, now) = (index_nodes.selection.lock(), Instant::now());
        let search_count = index_nodes
            .subset
            .get()
            .map_or(0, |nodes| nodes.lock().statistics.requests);
        let elapsed = now - std::mem::replace(&mut selection.selected_at, now);
        let new_count = search_count - std::mem::replace(&mut selection.search_count, search_count);
        let rate = new_count as f64 / elapsed.max(LAYOUT_DISCOVERY_INTERVAL).as_secs_f64();
        let selected = selection
            .subset
            .select_nodes(&status.index_nodes, rate, &mut rand::rng());
        if selection.subset.has_changed {
            self.cluster.lock().next_discovery_time = now + REBALANCING_DISCOVERY_INTERVAL;
        }
        // A log node without recent reports lists index nodes, but none as ready.
        let are_all_removed =
            status.is_ready && status.index_nodes.is_empty() && index_nodes.subset.get().is_some();
        if index_nodes.options.discover_members && (!selected.is_empty() || are_all_removed) {
            let empty = Cluster::new(&[], index_nodes.options.clone(), now)?;
            let subset = index_nodes.subset.get_or_init(|| Mutex::new(empty));
            subset.lock().set_index_nodes(selected, now);
            index_nodes.placements.set_layout(status.active_layout);
        }
        Ok(())
    }

    /// Returns the index nodes if one of them can take a search on `route`. Otherwise the log nodes
    /// coordinate it.
    fn find_index_nodes(&self, route: &Route) -> Option<&Mutex<Cluster>> {
        let (subset, now) = (self.index_nodes.subset.get()?, Instant::now());
        let layout = self.index_nodes.placements.get_layout();
        let mut nodes = subset.lock();
        if nodes.newest_layout > layout && now >= nodes.next_discovery_time {
            nodes.next_discovery_time = now + LAYOUT_DISCOVERY_INTERVAL;
            self.start_discovery();
        }
        nodes.has_ready_node(route, now).then_some(subset)
    }

    fn start_placement_fetch(&self, collection: &str) {
        let (client, collection) = (self.clone(), collection.to_owned());
        tokio::spawn(async move {
            let request = GetPlacementRequest {
                collection: collection.clone(),
            };
            // After a failure, a later search starts another fetch.
            let response = client
                .call_log_node(request, &Route::Any, PLACEMENT_TIMEOUT_MS)
                .await?;
            client
                .index_nodes
                .placements
                .record_response(collection, &response)
        });
    }

    /// Replaces the set of nodes to which nothing is sent. A node that forwards blocks itself.
    pub fn set_blocked_nodes(&self, node_ids: Vec<String>) {
        let mut cluster = self.cluster.lock();
        cluster.blocked_node_ids = node_ids;
        cluster.invalidate_router();
    }

    /// Returns the id of the leader, if one is known and reachable.
    pub fn get_leader_id(&self) -> Option<String> {
        self.cluster.lock().get_leader_id(Instant::now())
    }

    /// Returns the numbers of requests, retries and hedges.
    pub fn get_statistics(&self) -> ClientStatistics {
        let mut total = self.cluster.lock().statistics;
        if let Some(subset) = self.index_nodes.subset.get() {
            let searches = subset.lock().statistics;
            total.requests += searches.requests;
            total.retries += searches.retries;
            total.hedges += searches.hedges;
        }
        total
    }

    /// Returns the status of one node that `route` permits.
    pub async fn get_status(&self, route: &Route) -> Result<StatusResponse> {
        self.call_log_node(StatusRequest {}, route, DEFAULT_READ_TIMEOUT_MS)
            .await
    }

    /// Sends a read that has no options.
    async fn call_log_node<O: Operation>(
        &self,
        request: O,
        route: &Route,
        timeout_ms: u32,
    ) -> Result<O::Response> {
        let settings = CallSettings {
            route,
            kind: RequestKind::Read(Timestamp::ZERO),
            timeout_ms,
            set_timeout_ms: |_, _| {},
            renew_request_id: None,
        };
        Call::new(&self.cluster, request, settings).run().await
    }

    /// Sends a read with the tokens in its options. `timeout_ms` covers all attempts.
    ///
    /// # Errors
    ///
    /// The node's error, or `UNAVAILABLE` if no node answered in time. A read with `is_forwarded`
    /// gets `OVERLOADED` at once unless an eligible node has forwarding credit.
    pub async fn read<O: ReadOperation>(
        &self,
        mut request: O,
        route: &Route,
    ) -> Result<O::Response> {
        self.start_discovery_if_due();
        request.merge_tokens()?;
        let options = request.get_options_mut();
        let token_timestamp = match options.token.as_str() {
            "" => Timestamp::ZERO,
            token => token.parse::<SessionToken>()?.get_timestamp(),
        };
        let minimum = match options.consistency() {
            Consistency::Strong => Timestamp::MAX,
            _ => token_timestamp,
        };
        let timeout_ms = options.timeout_ms.unwrap_or(DEFAULT_READ_TIMEOUT_MS);
        // As on the node itself, the default timeout of a caller's read bounds only waiting.
        let is_deadline_strict =
            options.timeout_ms.is_some() || !self.get_connection_options().is_proxy;
        let (cluster, kind) = if options.is_forwarded {
            (&*self.cluster, RequestKind::ForwardedRead(minimum))
        } else if let Some((collection, vector)) = request.get_first_search()
            && let Some(subset) = self.find_index_nodes(route)
        {
            let start_fetch = || self.start_placement_fetch(collection);
            match self
                .index_nodes
                .placements
                .find_shard(collection, vector, start_fetch)
            {
                Some(shard) => (subset, RequestKind::ShardSearch(minimum, shard)),
                None => (subset, RequestKind::Read(minimum)),
            }
        } else {
            (&*self.cluster, RequestKind::Read(minimum))
        };
        let settings = CallSettings::<O> {
            route,
            kind,
            timeout_ms,
            set_timeout_ms: |request, value| request.get_options_mut().timeout_ms = Some(value),
            renew_request_id: None,
        };
        let mut call = Call::new(cluster, request, settings);
        if !is_deadline_strict {
            call.relax_deadline();
        }
        check_watermark::<O>(call.run().await?, token_timestamp)
    }

    /// Sends a write, with a new `request_id` unless it has one. `timeout_ms` covers all attempts.
    ///
    /// # Errors
    ///
    /// `OUTCOME_UNKNOWN` and `REQUEST_EXPIRED` leave open whether the write applied. After any
    /// other error, no copy that this call sent has applied or will apply. A request with its own
    /// `request_id` may be a repeat, so its retryable errors become `OUTCOME_UNKNOWN`. So does a
    /// refused key or token, if this process has returned `OUTCOME_UNKNOWN` for that id.
    pub async fn write<O: WriteOperation>(
        &self,
        request: O,
        route: &Route,
    ) -> Result<WriteResponse> {
        self.write_with_id_generator(request, route, Uuid::now_v7)
            .await
    }

    /// Like [`write`](Self::write), but `create_request_id` generates the UUIDv7 for a request
    /// without a `request_id`, and its replacement during a long outage.
    pub async fn write_with_id_generator<O: WriteOperation>(
        &self,
        request: O,
        route: &Route,
        create_request_id: impl Fn() -> Uuid + Sync,
    ) -> Result<WriteResponse> {
        self.send_write(request, route, create_request_id, true)
            .await
    }

    /// Like [`write`](Self::write) with [`Route::Balanced`], for one of many concurrent batches. After
    /// `timeout_ms` it sends no further copy, but waits while its node receives or answers.
    pub async fn write_bulk<O: WriteOperation>(&self, request: O) -> Result<WriteResponse> {
        self.send_write(request, &Route::Balanced, Uuid::now_v7, false)
            .await
    }

    async fn send_write<O: WriteOperation>(
        &self,
        mut request: O,
        route: &Route,
        create_request_id: impl Fn() -> Uuid + Sync,
        is_deadline_strict: bool,
    ) -> Result<WriteResponse> {
        self.start_discovery_if_due();
        request.merge_tokens()?;
        let options = request.get_options_mut();
        let is_id_generated = options.request_id.is_empty();
        if is_id_generated {
            options.request_id = create_request_id().to_string();
        }
        let renew_request_id = |request: &mut O| renew_old_request_id(request, create_request_id());
        let settings = CallSettings::<O> {
            route,
            kind: RequestKind::Write,
            // It is stored in the first copy too, so that no retry is larger.
            timeout_ms: *options.timeout_ms.get_or_insert(DEFAULT_WRITE_TIMEOUT_MS),
            renew_request_id: is_id_generated.then_some(&renew_request_id),
            set_timeout_ms: |request, value| request.get_options_mut().timeout_ms = Some(value),
        };
        // A proxy relays one copy, and its caller accounts for the others.
        let may_be_repeat = !is_id_generated && !self.get_connection_options().is_proxy;
        let request_id = may_be_repeat.then(|| options.request_id.clone());
        let mut call = Call::new(&self.cluster, request, settings);
        if !is_deadline_strict {
            call.relax_deadline();
        }
        match (call.run().await, request_id) {
            (Err(error), Some(request_id)) => Err(account_for_earlier_calls(request_id, error)),
            (result, _) => result,
        }
    }

    fn start_discovery_if_due(&self) {
        let now = Instant::now();
        let mut cluster = self.cluster.lock();
        if now < cluster.next_discovery_time {
            return;
        }
        cluster.next_discovery_time = now + DISCOVERY_RETRY_INTERVAL;
        self.start_discovery();
    }

    fn start_discovery(&self) {
        let client = self.clone();
        tokio::spawn(async move {
            // After a failure the known members remain in use until the next interval.
            let status = client.get_status(&Route::Any).await;
            status.and_then(|status| client.apply_status(status))
        });
    }
}

/// Returns `response`, or `UNAVAILABLE` if its watermark is below the sent token's `timestamp`.
pub fn check_watermark<O: ReadOperation>(
    mut response: O::Response,
    timestamp: Timestamp,
) -> Result<O::Response> {
    let receipt = O::get_receipt_mut(&mut response);
    if receipt.watermark < timestamp.0 {
        return Err(Error::unavailable(format!(
            "node {} answered at watermark {}, before the token's timestamp {}",
            receipt.served_by, receipt.watermark, timestamp.0
        )));
    }
    Ok(response)
}

/// Replaces the generated `request_id` of `request` by `new_id` if it could expire before the write
/// commits.
pub(crate) fn renew_old_request_id<O: WriteOperation>(request: &mut O, new_id: Uuid) {
    let request_id = &mut request.get_options_mut().request_id;
    let get_time = |id: Uuid| id.get_timestamp().map(SystemTime::from);
    let old_time = request_id.parse().ok().and_then(get_time);
    if old_time.is_some_and(|time| get_time(new_id) >= Some(time + REQUEST_ID_RENEWAL_AGE)) {
        *request_id = new_id.to_string();
    }
}

async fn fetch_status(connection: &Connection) -> Result<StatusResponse> {
    let response = tokio::time::timeout(STATUS_TIMEOUT, connection.call(StatusRequest {})).await;
    response.map_err(|_| {
        let url = connection.get_url();
        Error::unavailable(format!("no status from {url} within {STATUS_TIMEOUT:?}"))
    })?
}
