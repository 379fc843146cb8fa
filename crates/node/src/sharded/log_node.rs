//! What a log node does once its cluster has a shard map: it feeds the index nodes, answers their
//! heartbeats, scores own rows, and coordinates the searches that it receives.

use std::collections::{BTreeSet, HashMap};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tidegate_core::{ClusterIdentity, ClusterTerm, Error, Result, Timestamp, Watermark};
use tidegate_index::{ReadTarget, ReadView, ViewRefusal};
use tidegate_log::{LogInterval, ReplicatedLog, format_node_id};
use tidegate_proto::{IndexNodeStatus, PullChangesRequest, PullChangesResponse};
use tidegate_shard::coordinator::RouteBuilder;
use tidegate_shard::{
    CopyState, IndexNode, LayoutId, LogState, MapState, Publisher, PublisherOptions, Topology,
};
use tokio::sync::watch;

use crate::replica::Replica;
use crate::sharded::{LinkSettings, SubquerySource, build_refusal, create_route_builder};
use crate::{LogNode, Node};

/// Changes of the log's membership reach the routes within this time.
const MEMBERSHIP_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// The same while the node lists no members.
const STARTUP_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The services of a log node for index nodes.
pub(crate) struct Sharding {
    pub(crate) topology: Topology,
    /// Starts with the first layout.
    publisher: OnceLock<Publisher>,
}

impl Sharding {
    pub(crate) fn start(replica: &Replica, settings: Arc<LinkSettings>) -> Self {
        let own_replica = settings.location.replica;
        let links = Mutex::new(HashMap::new());
        let exchange = move |node: tidegate_proto::LogNode, request| {
            let create = || settings.get_link(&format_node_id(node.replica), &node.url);
            let mut links = links.lock();
            let link = links.entry((node.replica, node.url.clone()));
            link.or_insert_with(create).send(request)
        };
        Self {
            topology: Topology::start(
                own_replica,
                replica.log.clone(),
                Arc::clone(&replica.store),
                exchange,
            ),
            publisher: OnceLock::new(),
        }
    }

    /// Returns the active layout or 0, and the index nodes of the same map with their last reports.
    pub(crate) fn list_index_nodes(&self) -> (LayoutId, Vec<IndexNodeStatus>) {
        let overview = self.topology.get_overview();
        let map = &overview.state.map;
        let describe = |node: &IndexNode| {
            let report = overview
                .find_live_node(&node.id)
                .map(|observation| &observation.report);
            let copies = report.into_iter().flat_map(|report| &report.copies);
            IndexNodeStatus {
                node_id: node.id.clone(),
                url: node.url.clone(),
                zone: node.zone.clone(),
                replica: node.replica,
                shards: map.list_served_shards(node),
                reads_per_second: report.map_or(0, |report| report.reads_per_second),
                busy_percent: report.map_or(0, |report| report.busy_percent),
                build: report.map(|report| report.get_build().into()),
                is_ready: report.is_some_and(|report| report.is_ready) && !node.is_leaving,
                watermark: copies
                    .filter(|copy| copy.is_ready)
                    .map(|copy| copy.watermark)
                    .min()
                    .unwrap_or(0),
            }
        };
        (
            map.get_active_layout_id(),
            map.nodes.iter().map(describe).collect(),
        )
    }

    /// Returns the lowest rate of ingest work among the live index nodes that have one, in cores.
    pub(crate) fn find_min_ingest_cores(&self) -> Option<f64> {
        let overview = self.topology.get_overview();
        overview
            .state
            .map
            .nodes
            .iter()
            .filter_map(|node| overview.find_live_node(&node.id))
            .filter_map(|node| node.report.ingest_cores.map(f64::from))
            .reduce(f64::min)
    }

    /// Returns the collections with whose writes most copies of some shard cannot keep up. Shards
    /// keep only a short history, so searches fail once one of them lags far behind the others.
    pub(crate) fn list_lagging_collections(&self) -> BTreeSet<String> {
        let mut names = BTreeSet::new();
        if self.topology.get_map().map.active.is_none() {
            return names;
        }
        let overview = self.topology.get_overview();
        let map = &overview.state.map;
        let Some(layout) = &map.active else {
            return names;
        };
        for (shard, copies) in (0..).zip(map.group_copies(layout)) {
            let reports = copies.iter().filter_map(|&(node_index, state)| {
                let node = overview.find_live_node(&map.nodes[node_index].id)?;
                let mut reports = node.report.copies.iter();
                let report =
                    reports.find(|copy| (copy.layout, copy.shard) == (layout.id, shard))?;
                Some((state == CopyState::Serving, report))
            });
            let states = reports
                .clone()
                .map(|(is_serving, report)| (is_serving, report.is_behind));
            if are_most_copies_behind(&states.collect::<Vec<_>>()) {
                let lagging = reports.filter(|(_, report)| report.is_behind);
                names.extend(lagging.map(|(_, report)| report.lagging_collection.clone()));
            }
        }
        names
    }

    pub(crate) async fn pull_changes(
        &self,
        request: PullChangesRequest,
    ) -> Result<PullChangesResponse> {
        let publisher = self.publisher.get();
        let publisher =
            publisher.ok_or_else(|| Error::unavailable("the node has no layout yet"))?;
        let max_cluster_version = request.max_cluster_version;
        self.topology.check_node_version(max_cluster_version)?;
        let response = publisher.pull_changes(request).await?;
        // The cluster version may have risen during the long poll.
        self.topology.check_node_version(max_cluster_version)?;
        Ok(response)
    }
}

/// Takes whether each copy serves and whether it is behind. Copies that have stopped serving count
/// only if none serves.
fn are_most_copies_behind(copies: &[(bool, bool)]) -> bool {
    let has_serving = copies.iter().any(|&(is_serving, _)| is_serving);
    let counted = copies.iter().filter(|copy| copy.0 == has_serving);
    2 * counted.clone().filter(|copy| copy.1).count() > counted.count()
}

struct PublishedLog(ReplicatedLog);

impl LogState for PublishedLog {
    fn get_read_term(&self) -> Option<ClusterTerm> {
        // Without a term, the publisher answers no pull.
        self.0.get_read_term().filter(|_| !self.0.is_log_forked())
    }

    fn check_token(&self, term: ClusterTerm, timestamp: Timestamp) -> Result<()> {
        self.0.check_token(term, timestamp)
    }

    fn get_freshness_floor(&self, max_staleness: Duration) -> Option<Timestamp> {
        self.0.get_freshness_floor(max_staleness)
    }

    fn get_interval(&self) -> LogInterval {
        self.0.get_interval()
    }

    fn check_position(
        &self,
        epoch: u32,
        interval: LogInterval,
        timestamp: Timestamp,
    ) -> Result<()> {
        self.0.check_position(epoch, interval, timestamp)
    }
}

/// Applies each shard map to `node`, until that is dropped.
pub(crate) async fn follow_map(node: Weak<LogNode>) {
    let Some((mut maps, settings)) = node.upgrade().map(|node| {
        let maps = node.sharding.topology.watch_map();
        (maps, Arc::clone(&node.reader.links))
    }) else {
        return;
    };
    let local_node = Weak::clone(&node);
    let get_node = move || local_node.upgrade().map(Node::Log);
    let mut route_builder = create_route_builder(get_node, settings);
    while let Some(node) = node.upgrade() {
        let map = maps.borrow_and_update().clone();
        let mut log_nodes = node.sharding.topology.list_log_nodes();
        let mut interval = MEMBERSHIP_CHECK_INTERVAL;
        if log_nodes.is_empty() {
            interval = STARTUP_CHECK_INTERVAL;
            log_nodes.push(tidegate_proto::LogNode {
                replica: node.member.replica,
                url: node.member.url.clone(),
                zone: node.member.zone.clone(),
            });
        }
        node.apply_map(&map, &log_nodes, &mut route_builder);
        drop(node);
        if let Ok(Err(_)) = tokio::time::timeout(interval, maps.changed()).await {
            return;
        }
    }
}

impl LogNode {
    /// Returns the shard map's keeper, for its admin requests.
    pub fn get_topology(&self) -> &Topology {
        &self.sharding.topology
    }

    fn apply_map(
        &self,
        state: &MapState,
        log_nodes: &[tidegate_proto::LogNode],
        route_builder: &mut RouteBuilder,
    ) {
        let (publisher, replica) = (&self.sharding.publisher, &self.replica);
        if publisher.get().is_none() && !state.layouts.is_empty() {
            let (store, log) = (
                Arc::clone(&replica.store),
                Arc::new(PublishedLog(replica.log.clone())),
            );
            match Publisher::start(store, log, PublisherOptions::default()) {
                Ok(started) => drop(publisher.set(started)),
                Err(error) => tracing::error!(%error, "cannot start the change streams"),
            }
        }
        if let Some(publisher) = publisher.get() {
            publisher.set_layouts(state.layouts.clone());
        }
        let routes = state.map.active.as_ref().and_then(|active| {
            let layout = Arc::clone(state.find_layout(active.id)?);
            route_builder.build_routes(&state.map, layout, log_nodes, None)
        });
        let is_sharded = routes.is_some();
        self.reader.coordinator.set_routes(routes);
        replica.engine.set_sharded(is_sharded);
    }
}

impl SubquerySource for LogNode {
    fn open_view_at(
        &self,
        target: ReadTarget<'_>,
        identity: ClusterIdentity,
        timestamp: Timestamp,
    ) -> Result<Result<ReadView, ViewRefusal>> {
        let check_history = || {
            let checked = self
                .replica
                .log
                .check_token(identity.with_term(0), timestamp);
            checked.map_err(|error| build_refusal(error.message, Watermark::default()))
        };
        // Before its epoch is applied the rows may be from a lost history, and so they may after
        // a later epoch has begun.
        check_history()?;
        let opened = self.replica.engine.open_view_at(target, timestamp);
        check_history().map(|()| opened)
    }

    fn find_term(&self, identity: ClusterIdentity) -> Option<u32> {
        let applied = self.replica.log.get_read_term()?;
        (applied.identity == identity && !self.replica.log.is_log_forked()).then_some(applied.term)
    }

    fn check_undisputed(&self, view: &ReadView) -> Result<()> {
        let disputed_rows = self.replica.log.get_disputed_rows();
        disputed_rows.check_read(view.get_watermark(), || {
            Some(view.get_collection().ok()?.id)
        })
    }

    fn get_membership_version(&self) -> u64 {
        self.replica.log.get_interval().membership_version
    }

    fn retain_history(&self, timestamp: Timestamp) {
        self.replica.engine.retain_history(timestamp);
    }

    fn get_watermark(&self) -> Watermark {
        self.replica.engine.get_watermark()
    }

    fn subscribe_watermarks(&self) -> watch::Receiver<()> {
        self.replica.engine.subscribe_watermarks()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_majority_of_the_copies_that_searches_use_holds_up_writers() {
        let (current, behind, building) = ((true, false), (true, true), (false, true));
        assert!(!are_most_copies_behind(&[]));
        assert!(!are_most_copies_behind(&[current, behind]));
        assert!(!are_most_copies_behind(&[current, building, building]));
        assert!(are_most_copies_behind(&[current, behind, behind]));
        assert!(are_most_copies_behind(&[building]));
    }
}
