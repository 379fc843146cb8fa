//! A log node's part in the control of a sharded cluster: it follows the shard map, answers
//! heartbeats, exchanges reports with the leader, and runs the planner while it leads.

mod admin;
mod checksums;
mod driver;
mod reports;
mod state;
mod upgrade;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use tidegate_core::{ClusterVersion, Error, ErrorCode, Result, Timestamp};
use tidegate_log::{ReplicaId, ReplicatedLog};
use tidegate_proto::{
    Confirmation, EpochStart, ExchangeReportsRequest, ExchangeReportsResponse, GetLayoutRequest,
    GetLayoutResponse, GetPlacementResponse, HeartbeatRequest, HeartbeatResponse, LogNode,
};
use tidegate_store::Store;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

pub use self::admin::Overview;
use self::checksums::ShardChecksums;
pub use self::driver::estimate_row_bytes;
use self::reports::Reports;
pub use self::state::MapState;
use crate::{Layout, Placement};

/// A confirmation takes up to three round trips, after as many for the one in progress.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// The leader asks for a report that is this old, well before its node counts as down.
const OVERDUE_REPORT_AGE: Duration = Duration::from_secs(2);
const COLLECTION_INTERVAL: Duration = Duration::from_millis(500);

/// The planner's last assessment of a version of the map.
#[derive(Clone, Default)]
struct PlannerStatus {
    map_version: u64,
    activity: Option<String>,
    is_change_complete: bool,
}

struct Shared {
    replica: ReplicaId,
    log: ReplicatedLog,
    store: Arc<Store>,
    state: watch::Sender<Arc<MapState>>,
    reports: Mutex<Reports>,
    checksums: Mutex<ShardChecksums>,
    report_received: Notify,
    /// When another log node last sent its reports.
    exchanged_at: Mutex<Option<Instant>>,
    planner_status: Mutex<PlannerStatus>,
}

/// Its background tasks stop when it is dropped, and are idle in a cluster without index nodes.
pub struct Topology {
    shared: Arc<Shared>,
    _tasks: JoinSet<()>,
}

impl Topology {
    /// Starts on the current runtime. `exchange` sends a request to the given log node.
    pub fn start<F>(
        replica: ReplicaId,
        log: ReplicatedLog,
        store: Arc<Store>,
        exchange: impl Fn(LogNode, ExchangeReportsRequest) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<ExchangeReportsResponse>> + Send + 'static,
    {
        let metadata_changes = store.subscribe_metadata();
        let state = MapState::default().load_newer(&store.pin_latest());
        let shared = Arc::new(Shared {
            replica,
            log,
            store,
            state: watch::Sender::new(Arc::new(state.unwrap_or_default())),
            reports: Mutex::default(),
            checksums: Mutex::default(),
            report_received: Notify::new(),
            exchanged_at: Mutex::default(),
            planner_status: Mutex::default(),
        });
        let mut tasks = JoinSet::new();
        tasks.spawn(state::follow_map(Arc::clone(&shared), metadata_changes));
        let exchange = Arc::new(exchange);
        tasks.spawn(collect_reports(Arc::clone(&shared), Arc::clone(&exchange)));
        tasks.spawn(send_reports(Arc::clone(&shared), exchange));
        tasks.spawn(upgrade::raise_cluster_version(Arc::clone(&shared)));
        tasks.spawn(checksums::run_audits(Arc::clone(&shared)));
        tasks.spawn(driver::run(Arc::clone(&shared)));
        Self {
            shared,
            _tasks: tasks,
        }
    }

    /// Returns the applied map with its layouts, and every later one.
    pub fn watch_map(&self) -> watch::Receiver<Arc<MapState>> {
        self.shared.state.subscribe()
    }

    /// Returns the applied map with its layouts.
    pub fn get_map(&self) -> Arc<MapState> {
        self.shared.get_state()
    }

    /// Returns the members of the log.
    pub fn list_log_nodes(&self) -> Vec<LogNode> {
        self.shared.list_log_nodes()
    }

    /// Refuses an index node whose `max_cluster_version` is below the cluster's version.
    pub fn check_node_version(&self, max_cluster_version: u32) -> Result<()> {
        self.shared
            .log
            .get_cluster_version()
            .check_node(max_cluster_version)
    }

    /// Records an index node's report, and tells it what it needs to serve.
    pub async fn answer_heartbeat(&self, request: HeartbeatRequest) -> Result<HeartbeatResponse> {
        let Shared { log, store, .. } = &*self.shared;
        let Some(identity) = log.get_cluster_identity() else {
            let message = "the log node has not joined a cluster yet";
            return Err(Error::new(ErrorCode::NotReady, message));
        };
        log.check_serving()?;
        let mut expected_checksums = Vec::new();
        let mut has_shared_backlog = false;
        let mut max_cluster_version = ClusterVersion::CURRENT.to_number();
        if let Some(report) = request.report {
            let supported_version = report.get_build().max_cluster_version;
            self.check_node_version(supported_version)?;
            // Release 0.4 ignores the `version_timestamp` of a log node with a higher maximum.
            max_cluster_version = max_cluster_version.min(supported_version);
            reports::validate_report(&report, &self.get_map().map)?;
            expected_checksums = self.shared.checksums.lock().list_expected(&report);
            let layout = self.get_map().map.get_active_layout_id();
            let mut reports = self.shared.reports.lock();
            has_shared_backlog = reports.is_backlog_shared(&report, layout, Instant::now());
            reports.record_own(report, Instant::now());
            self.shared.report_received.notify_waiters();
        }
        let confirmation = if request.needs_new_confirmation {
            let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
            Some((
                log.confirm_commit_timestamp(deadline).await?,
                Duration::ZERO,
            ))
        } else {
            log.get_newest_confirmation()
        };
        // Everything else that the answer has is at least as new.
        let applied_timestamp = store.get_applied_timestamp();
        self.check_caught_up(applied_timestamp)?;
        // Read after the confirmation, so that its epoch is among them.
        let epoch_starts = log.list_epoch_starts();
        let membership_version = log.get_interval().membership_version;
        let state = self.shared.refresh_state();
        let is_map_known = state.version == request.map_version;
        let disputed_rows = log.get_disputed_rows();
        Ok(HeartbeatResponse {
            dispute: checksums::encode_dispute(&disputed_rows.scope),
            undisputed_watermark: disputed_rows.min_watermark.0,
            cluster_id: identity.cluster_id,
            epoch_starts: epoch_starts
                .iter()
                .map(|start| EpochStart {
                    epoch: start.epoch,
                    recovered_timestamp: start.recovered_timestamp.0,
                    recovered_term: start.recovered_term,
                })
                .collect(),
            confirmation: confirmation.map(|(timestamp, age)| Confirmation {
                timestamp: timestamp.0,
                age_micros: age.as_micros() as u64,
            }),
            map_version: state.version,
            map: if is_map_known {
                Vec::new()
            } else {
                state.encoded_map.to_vec()
            },
            log_nodes: self.shared.list_log_nodes(),
            expected_checksums,
            has_shared_backlog,
            leader_replica: log.get_leader(),
            applied_timestamp: applied_timestamp.0,
            membership_version,
            is_cut_off: log.is_cut_off(),
            cluster_version: log.get_cluster_version().to_number(),
            max_cluster_version,
            // Read after `applied_timestamp`.
            version_timestamp: (store.get_version_timestamp(ClusterVersion::V4))
                .map_or(0, |timestamp| timestamp.0),
        })
    }

    /// Returns `NOT_READY` unless the node serves, and `applied_timestamp` covers a confirmation since its
    /// start. Before that, its members and its map can be of any age.
    fn check_caught_up(&self, applied_timestamp: Timestamp) -> Result<()> {
        let log = &self.shared.log;
        log.check_serving()?;
        match log.get_freshness_floor(Duration::MAX) {
            Some(floor) if applied_timestamp >= floor => Ok(()),
            _ => Err(Error::new(
                ErrorCode::NotReady,
                "the log node has not caught up with a leader",
            )),
        }
    }

    /// Returns an encoded layout.
    pub fn get_layout(&self, request: &GetLayoutRequest) -> Result<GetLayoutResponse> {
        self.shared.log.check_serving()?;
        let snapshot = self.shared.store.pin_latest();
        let Some(entry) = snapshot.get_metadata(&Layout::format_metadata_key(request.layout))
        else {
            let message = format!("the log node does not have layout {}", request.layout);
            return Err(Error::new(ErrorCode::NotReady, message));
        };
        Ok(GetLayoutResponse {
            layout: entry.value.to_vec(),
        })
    }

    /// Returns how the active layout places the collection called `name`.
    pub fn get_placement(&self, name: &str) -> GetPlacementResponse {
        let (state, snapshot) = (self.get_map(), self.shared.store.pin_latest());
        let Some(layout) = state.find_layout(state.map.get_active_layout_id()) else {
            return GetPlacementResponse::default();
        };
        let collection = snapshot
            .find_table(name)
            .map(|table| table.get_collection().id);
        GetPlacementResponse {
            layout: layout.get_id(),
            shard_count: layout.get_shard_count(),
            neighborhoods: match collection.map(|id| layout.get_placement(id)) {
                Some(Placement::Neighborhood(neighborhoods)) => neighborhoods.encode(),
                Some(Placement::Hash | Placement::Tenant(_)) | None => Vec::new(),
            },
        }
    }

    /// Takes another log node's reports, and returns those of all index nodes.
    pub fn exchange_reports(&self, request: ExchangeReportsRequest) -> ExchangeReportsResponse {
        if request.map_version != 0 && self.shared.log.get_leader() != Some(self.shared.replica) {
            *self.shared.planner_status.lock() = PlannerStatus {
                map_version: request.map_version,
                activity: request.activity,
                is_change_complete: request.is_change_complete,
            };
        }
        let status = self.shared.planner_status.lock().clone();
        let now = Instant::now();
        *self.shared.exchanged_at.lock() = Some(now);
        let mut reports = self.shared.reports.lock();
        reports.merge(request.reports, now);
        self.shared.report_received.notify_waiters();
        ExchangeReportsResponse {
            reports: reports.export_all(now),
            map_version: status.map_version,
            activity: status.activity,
            is_change_complete: status.is_change_complete,
        }
    }
}

impl Shared {
    fn get_state(&self) -> Arc<MapState> {
        Arc::clone(&self.state.borrow())
    }

    fn list_log_nodes(&self) -> Vec<LogNode> {
        self.log
            .list_members()
            .into_iter()
            .map(|member| LogNode {
                replica: member.replica,
                url: member.url,
                zone: member.zone,
            })
            .collect()
    }

    /// Returns whether the followers have been silent, or a node of the map has no recent report.
    fn are_reports_overdue(&self, now: Instant) -> bool {
        let reports = self.reports.lock();
        let recent = reports
            .list(now)
            .filter(|node| node.age < OVERDUE_REPORT_AGE);
        let recent_ids = BTreeSet::from_iter(recent.map(|node| node.report.node_id.clone()));
        drop(reports);
        self.exchanged_at
            .lock()
            .is_none_or(|time| now - time >= OVERDUE_REPORT_AGE)
            || self
                .get_state()
                .map
                .nodes
                .iter()
                .any(|node| !recent_ids.contains(&node.id))
    }

    /// Waits for the next round of exchanging reports or planning. Reports and maps grow with the
    /// cluster, so a large one has fewer rounds.
    async fn wait_for_round(&self) {
        let mut states = self.state.subscribe();
        let report_received = self.report_received.notified();
        if self.reports.lock().count_nodes() == 0 {
            tokio::select! {
                _ = states.wait_for(|state| state.version > 0) => {}
                () = report_received => {}
            }
        }
        let node_count = self.reports.lock().count_nodes() as u64;
        tokio::time::sleep(Duration::from_millis(node_count.clamp(100, 1000))).await;
    }
}

/// Gives the leader this node's reports. Its answer has all of them, so that any log node can list
/// the index nodes, and the next leader starts informed.
async fn send_reports<F>(
    shared: Arc<Shared>,
    exchange: Arc<impl Fn(LogNode, ExchangeReportsRequest) -> F>,
) where
    F: Future<Output = Result<ExchangeReportsResponse>>,
{
    loop {
        shared.wait_for_round().await;
        let state = shared.get_state();
        shared
            .reports
            .lock()
            .remove_unlisted(&state.map, Instant::now());
        let leader = shared
            .log
            .get_leader()
            .filter(|&leader| leader != shared.replica);
        let mut log_nodes = shared.list_log_nodes().into_iter();
        let Some(leader) = log_nodes.find(|node| Some(node.replica) == leader) else {
            continue;
        };
        let sent_at = Instant::now();
        let reports = shared.reports.lock().export_own(sent_at);
        let response = exchange(
            leader,
            ExchangeReportsRequest {
                reports,
                ..Default::default()
            },
        );
        match tokio::time::timeout(EXCHANGE_TIMEOUT, response).await {
            Ok(Ok(response)) => {
                // Ages count from the send, so a report never gets younger on a round trip.
                shared.reports.lock().merge(response.reports, sent_at);
                *shared.planner_status.lock() = PlannerStatus {
                    map_version: response.map_version,
                    activity: response.activity,
                    is_change_complete: response.is_change_complete,
                };
            }
            Ok(Err(error)) => tracing::debug!(%error, "the leader did not take the reports"),
            Err(_) => tracing::debug!("the leader did not answer the reports in time"),
        }
    }
}

/// Fetches overdue reports from the followers while this node leads. They may be unable to call it,
/// for example because its certificate has expired, although the log's own protocol works.
async fn collect_reports<F>(
    shared: Arc<Shared>,
    exchange: Arc<impl Fn(LogNode, ExchangeReportsRequest) -> F>,
) where
    F: Future<Output = Result<ExchangeReportsResponse>>,
{
    let mut states = shared.state.subscribe();
    while states.wait_for(|state| state.version > 0).await.is_ok() {
        tokio::time::sleep(COLLECTION_INTERVAL).await;
        let sent_at = Instant::now();
        if shared.log.get_leader() != Some(shared.replica) || !shared.are_reports_overdue(sent_at) {
            continue;
        }
        let status = shared.planner_status.lock().clone();
        let request = ExchangeReportsRequest {
            map_version: status.map_version,
            activity: status.activity,
            is_change_complete: status.is_change_complete,
            reports: shared.reports.lock().export_all(sent_at),
        };
        let (log_nodes, reports) = (shared.list_log_nodes(), &shared.reports);
        let followers = log_nodes
            .into_iter()
            .filter(|node| node.replica != shared.replica);
        let calls = followers.map(|follower| {
            let response =
                tokio::time::timeout(EXCHANGE_TIMEOUT, exchange(follower, request.clone()));
            async move {
                // The index nodes of a follower that fails move on to another.
                if let Ok(Ok(response)) = response.await {
                    reports.lock().merge(response.reports, sent_at);
                }
            }
        });
        join_all(Vec::from_iter(calls)).await;
    }
}
