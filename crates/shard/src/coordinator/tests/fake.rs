//! Fake log nodes and index nodes. Rows are points on a line under `l2`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tidegate_core::{
    ClusterIdentity, CollectionId, Error, ErrorCode, Metric, Result, RowKey, Timestamp, Watermark,
};
use tidegate_dataset::Matrix;
use tidegate_filter::GroupAttribute;
use tidegate_index::SearchQuery;
use tidegate_index::grouping::{Grouping, add_group_filter};
use tidegate_proto::{Hit, LogNode, PartialQuery, PartialResult};
use tokio::time::{Instant, sleep};

use crate::coordinator::{
    Answer, Coordinator, Link, Location, Report, RouteBuilder, Search, SearchBatch, SubqueryTarget,
};
use crate::placement::tests::load_rows;
use crate::sketches::tests::append_upsert;
use crate::{
    CopyState, IndexNode, Layout, LayoutChoices, LayoutSummary, PlacementPolicy, ShardCopy,
    ShardKey, ShardMap, SketchTable,
};

/// The watermark of a healthy node.
pub const NEWEST_MS: u64 = 100_000;
/// The size of a row's attribute `text`.
pub const TEXT_BYTES: usize = 10_000;
const ROW_COUNT: usize = 200;
const HISTORY_MS: u64 = 2000;
const REPLICA_COUNT: u32 = 3;
const ROUND_TRIP: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Behavior {
    #[default]
    Healthy,
    Dead,
    Paused,
    Overloaded,
    /// Stays at this watermark.
    At(Timestamp),
    /// Executes each search for this long.
    Slow(Duration),
    /// Sheds the searches that arrive while this many are pending.
    Limited(usize),
    /// Gives every hit this commit timestamp.
    WrongVersion(Timestamp),
}

pub struct Request {
    pub position: f32,
    pub id: Option<&'static str>,
    pub k: usize,
    /// The batch repeats the search this many times.
    pub search_count: usize,
    pub is_exact: bool,
    /// Whether the hits are grouped by the attribute `group`, and have attributes.
    pub is_grouped: bool,
    pub score_threshold: Option<f32>,
    pub own_rows: Vec<RowKey>,
    pub minimum: Timestamp,
    pub newest: Timestamp,
    pub may_wait: bool,
    pub timeout: Duration,
    pub sketches: Option<SketchTable>,
    pub memory: Option<Arc<dyn crate::coordinator::HitMemory>>,
}

impl Default for Request {
    fn default() -> Self {
        Self {
            position: 0.0,
            id: None,
            k: 10,
            search_count: 1,
            is_exact: false,
            is_grouped: false,
            score_threshold: None,
            own_rows: Vec::new(),
            minimum: Timestamp::ZERO,
            newest: Timestamp::from_unix_millis(NEWEST_MS),
            may_wait: true,
            timeout: Duration::from_secs(1),
            sketches: None,
            memory: None,
        }
    }
}

#[derive(Default)]
struct NodeState {
    behavior: Behavior,
    call_count: usize,
    primary_call_count: usize,
    busy_percent: u32,
    report: Option<Report>,
    /// Each pending call holds a clone.
    pending_calls: Arc<()>,
    called_at: Option<Instant>,
    max_call_interval: Duration,
}

struct State {
    collection: CollectionId,
    /// The id, position and commit timestamp of each row version, oldest first.
    versions: Vec<(String, f32, Timestamp)>,
    /// Rows that the approximate index does not find.
    hidden_ids: HashSet<String>,
    /// Positions that decide the shard of a row instead of its own.
    placed_positions: HashMap<String, f32>,
    layout: Arc<Layout>,
    nodes: HashMap<String, NodeState>,
}

impl State {
    fn get_node(&mut self, node_id: &str) -> &mut NodeState {
        self.nodes.entry(node_id.to_owned()).or_default()
    }

    fn list_rows(&self, watermark: Timestamp) -> HashMap<&str, (f32, Timestamp)> {
        self.versions
            .iter()
            .filter(|version| version.2 <= watermark)
            .map(|(id, position, timestamp)| (id.as_str(), (*position, *timestamp)))
            .collect()
    }

    fn find_hits(
        &self,
        watermark: Timestamp,
        (center, k): (f32, usize),
        is_candidate: impl Fn(&str, f32, f32) -> bool,
    ) -> Vec<Hit> {
        let rows = self.list_rows(watermark).into_iter();
        let mut hits: Vec<_> = rows
            .filter(|&(id, (position, _))| is_candidate(id, position, (position - center).abs()))
            .map(|(id, (position, timestamp))| Hit {
                id: id.to_owned(),
                score: (position - center).abs(),
                commit_timestamp: timestamp.0,
                ..Hit::default()
            })
            .collect();
        hits.sort_by(|left, right| {
            left.score
                .total_cmp(&right.score)
                .then_with(|| left.id.cmp(&right.id))
        });
        hits.truncate(k);
        hits
    }

    fn answer_subquery(
        &self,
        target: SubqueryTarget,
        query: &PartialQuery,
    ) -> Result<PartialResult> {
        let watermark = Timestamp(query.watermark);
        let stored = self.list_rows(watermark).get(&*query.id).map(|row| row.0);
        let center = query
            .vector
            .first()
            .copied()
            .or(stored)
            .ok_or_else(|| Error::new(ErrorCode::NotFound, "no such row"))?;
        if matches!(target, SubqueryTarget::Shard(key) if key.layout != self.layout.get_id()) {
            return Err(build_refusal(Timestamp::ZERO));
        }
        let group_filter = add_group_filter(None, &query.group_filter)?;
        let is_candidate = |id: &str, position: f32, score: f32| {
            let is_own = query.own_rows.contains(&RowKey::from_id(id).0);
            let vector = [*self.placed_positions.get(id).unwrap_or(&position)];
            let is_in_part = match target {
                SubqueryTarget::OwnRows => is_own,
                SubqueryTarget::Shard(key) => {
                    self.layout
                        .assign_row(self.collection, id, || &vector)
                        .contains(key.shard)
                        && (is_own || query.exact || !self.hidden_ids.contains(id))
                }
            };
            is_in_part
                && id != query.id
                && (group_filter.as_ref())
                    .is_none_or(|filter| filter.matches(&format_attributes(position)))
                && query.score_threshold.is_none_or(|max| score <= max)
        };
        let mut hits = self.find_hits(watermark, (center, query.k as usize), is_candidate);
        if query.include_attributes {
            let rows = self.list_rows(watermark);
            for hit in &mut hits {
                hit.attributes = format_attributes(rows[hit.id.as_str()].0);
            }
        }
        Ok(PartialResult {
            hits,
            collection_id: self.collection.0.0,
            metric: "l2".to_owned(),
            vector: vec![center],
            term: 0,
        })
    }
}

/// The rows at 20 consecutive positions form a group.
fn format_attributes(position: f32) -> String {
    let (group, text) = (position as u32 / 20, "x".repeat(TEXT_BYTES));
    format!(r#"{{"group":{group},"text":"{text}"}}"#)
}

fn build_refusal(watermark: Timestamp) -> Error {
    Error::new(ErrorCode::NotReady, "refused").with_watermark(Watermark(watermark))
}

#[derive(Clone)]
struct FakeLink {
    node_id: String,
    state: Arc<Mutex<State>>,
}

impl FakeLink {
    fn get_behavior(&self) -> Behavior {
        self.state.lock().get_node(&self.node_id).behavior
    }

    fn get_watermark(&self) -> Timestamp {
        match self.get_behavior() {
            Behavior::At(watermark) => watermark,
            _ => Timestamp::from_unix_millis(NEWEST_MS),
        }
    }

    async fn answer_call(
        self,
        target: SubqueryTarget,
        query: PartialQuery,
    ) -> Result<PartialResult> {
        sleep(ROUND_TRIP).await;
        while self.get_behavior() == Behavior::Paused {
            sleep(ROUND_TRIP).await;
        }
        let deadline = Instant::now() + Duration::from_millis(query.wait_ms.into());
        while self.get_watermark().0 < query.watermark && Instant::now() < deadline {
            sleep(ROUND_TRIP).await;
        }
        match self.get_behavior() {
            Behavior::Dead => return Err(Error::unavailable("connection refused")),
            Behavior::Overloaded => return Err(Error::overloaded("shed", 20)),
            Behavior::Slow(duration) => sleep(duration).await,
            _ => {}
        }
        self.send_ping();
        let watermark = self.get_watermark();
        let floor = Timestamp::from_unix_millis(watermark.to_unix_millis() - HISTORY_MS);
        if !(floor..=watermark).contains(&Timestamp(query.watermark)) {
            return Err(build_refusal(watermark));
        }
        let mut result = self.state.lock().answer_subquery(target, &query)?;
        if let Behavior::WrongVersion(timestamp) = self.get_behavior() {
            (result.hits.iter_mut()).for_each(|hit| hit.commit_timestamp = timestamp.0);
        }
        Ok(result)
    }
}

impl Link for FakeLink {
    fn call(
        &self,
        target: SubqueryTarget,
        query: PartialQuery,
    ) -> BoxFuture<'static, Result<PartialResult>> {
        let mut state = self.state.lock();
        let node = state.get_node(&self.node_id);
        node.call_count += 1;
        node.primary_call_count += usize::from(!query.is_secondary);
        if let Some(previous) = node.called_at.replace(Instant::now()) {
            node.max_call_interval = node.max_call_interval.max(previous.elapsed());
        }
        let pending_count = Arc::strong_count(&node.pending_calls) - 1;
        if matches!(node.behavior, Behavior::Limited(limit) if pending_count >= limit) {
            return Box::pin(async { Err(Error::overloaded("shed", 20)) });
        }
        let answer = self.clone().answer_call(target, query);
        let pending_call = Arc::clone(&node.pending_calls);
        Box::pin(async move {
            let _pending_call = pending_call;
            answer.await
        })
    }

    fn send_ping(&self) {
        if !matches!(self.get_behavior(), Behavior::Dead | Behavior::Paused) {
            let watermark = Watermark(self.get_watermark());
            let mut state = self.state.lock();
            let node = state.get_node(&self.node_id);
            node.report = Some(Report {
                watermark,
                busy_percent: node.busy_percent,
                received_at: Instant::now(),
            });
        }
    }

    fn get_report(&self) -> Option<Report> {
        self.state.lock().get_node(&self.node_id).report
    }
}

fn create_route_builder(location: Location, state: Arc<Mutex<State>>) -> RouteBuilder {
    RouteBuilder::new(location, move |node_id, _| {
        Arc::new(FakeLink {
            node_id: node_id.to_owned(),
            state: Arc::clone(&state),
        })
    })
}

/// Three replicas with one copy of each shard, and a coordinator in replica 0.
pub struct Cluster {
    pub coordinator: Coordinator,
    route_builder: Mutex<RouteBuilder>,
    state: Arc<Mutex<State>>,
}

impl Cluster {
    pub fn start_hashed(shard_count: u32) -> Self {
        Self::start(Layout::new(1, shard_count), CollectionId(Timestamp(1)))
    }

    pub fn start_by_neighborhood(shard_count: u32) -> Self {
        let rows = Matrix {
            dimension: 1,
            values: (0..ROW_COUNT).map(|index| index as f32).collect(),
        };
        let (snapshot, collection) = load_rows(Metric::L2, &rows);
        let (layout, trained) = Layout::train(
            &snapshot,
            LayoutChoices::new(shard_count, PlacementPolicy::Neighborhood),
        );
        assert!(trained[&collection].has_trained_placement);
        Self::start(layout, collection)
    }

    /// The rows `row-0` to `row-199` are at the positions that they name.
    fn start(layout: Layout, collection: CollectionId) -> Self {
        let create_row = |index| (format!("row-{index}"), index as f32, Timestamp(2));
        let state = Arc::new(Mutex::new(State {
            collection,
            versions: (0..ROW_COUNT).map(create_row).collect(),
            hidden_ids: HashSet::new(),
            placed_positions: HashMap::new(),
            layout: Arc::new(Layout::new(0, 1)),
            nodes: HashMap::new(),
        }));
        let location = Location {
            node_id: "coordinator".to_owned(),
            replica: 0,
            zone: "zone0".to_owned(),
        };
        let route_builder = create_route_builder(location, Arc::clone(&state));
        let cluster = Self {
            coordinator: Coordinator::default(),
            route_builder: Mutex::new(route_builder),
            state,
        };
        cluster.activate_layout(layout);
        cluster
    }

    /// The nodes drop the previous layout at once.
    pub fn activate_layout(&self, layout: Layout) {
        self.activate_copies(layout, REPLICA_COUNT, 1);
    }

    /// Gives each of `replica_count` replicas `copy_count` copies of every shard of `layout`.
    pub fn activate_copies(&self, layout: Layout, replica_count: u32, copy_count: u32) {
        let map = create_map(&layout, replica_count, copy_count);
        let create_log_node = |replica| LogNode {
            replica,
            url: String::new(),
            zone: format!("zone{replica}"),
        };
        let log_nodes: Vec<_> = (0..replica_count).map(create_log_node).collect();
        let layout = Arc::new(layout);
        self.state.lock().layout = Arc::clone(&layout);
        let routes = self
            .route_builder
            .lock()
            .build_routes(&map, layout, &log_nodes, None);
        self.coordinator.set_routes(routes);
    }

    pub fn create_route_builder(&self, location: Location) -> RouteBuilder {
        create_route_builder(location, Arc::clone(&self.state))
    }

    pub fn set_behavior(&self, node_id: &str, behavior: Behavior) {
        self.state.lock().get_node(node_id).behavior = behavior;
    }

    pub fn set_shard_behavior(&self, shard: u32, behavior: Behavior) {
        for replica in 0..REPLICA_COUNT {
            self.set_behavior(&format!("replica{replica}-shard{shard}"), behavior);
        }
    }

    pub fn set_load(&self, node_id: &str, busy_percent: u32) {
        self.state.lock().get_node(node_id).busy_percent = busy_percent;
    }

    pub fn count_calls(&self, node_id: &str) -> usize {
        self.state.lock().get_node(node_id).call_count
    }

    pub fn get_max_call_interval(&self, node_id: &str) -> Duration {
        self.state.lock().get_node(node_id).max_call_interval
    }

    pub fn count_primary_calls(&self, node_id: &str) -> usize {
        self.state.lock().get_node(node_id).primary_call_count
    }

    pub fn find_shard(&self, position: f32) -> u32 {
        let (state, vector) = (self.state.lock(), [position]);
        state
            .layout
            .assign_row(state.collection, "", || &vector)
            .get_home()
    }

    /// Returns current sketches of `rows`: an id, its position, and one that decides its shard.
    pub fn create_sketches(&self, rows: &[(&str, f32, f32)]) -> SketchTable {
        let (layout, collection) = {
            let state = self.state.lock();
            (Arc::clone(&state.layout), state.collection)
        };
        let table = SketchTable::new(layout.get_id(), 0);
        for (&(id, position, placed_position), timestamp) in rows.iter().zip(1..) {
            append_upsert(
                &table,
                (&layout, collection),
                (id, &[position]),
                self.find_shard(placed_position),
                Timestamp(timestamp),
            );
        }
        table
            .append(
                ClusterIdentity::default(),
                Timestamp::from_unix_millis(NEWEST_MS),
                &[],
            )
            .unwrap();
        table
    }

    pub fn upsert_row(&self, id: &str, position: f32, timestamp: Timestamp) {
        self.state
            .lock()
            .versions
            .push((id.to_owned(), position, timestamp));
    }

    pub fn misplace_row(&self, id: &str, position: f32) {
        self.state
            .lock()
            .placed_positions
            .insert(id.to_owned(), position);
    }

    pub fn hide_row(&self, id: &str) {
        self.state.lock().hidden_ids.insert(id.to_owned());
    }

    pub fn replace_collection(&self) {
        self.state.lock().collection.0.0 += 1;
    }

    pub fn search_exactly(&self, request: &Request, watermark: Timestamp) -> Vec<Hit> {
        self.state
            .lock()
            .find_hits(watermark, (request.position, request.k), |_, _, score| {
                request.score_threshold.is_none_or(|max| score <= max)
            })
    }

    pub async fn search(&self, request: &Request) -> Result<Answer> {
        let vector = [request.position];
        let attribute = &GroupAttribute::parse("group")?;
        let search = Search {
            query: SearchQuery {
                vector: if request.id.is_some() { &[] } else { &vector },
                id: request.id,
                k: request.k,
                is_exact: request.is_exact,
                score_threshold: request.score_threshold,
                grouping: request.is_grouped.then_some(Grouping {
                    attribute,
                    size: 1,
                    is_fused: false,
                }),
                ..SearchQuery::default()
            },
            include_attributes: request.is_grouped,
            filter: "",
            ..Search::default()
        };
        let batch = SearchBatch {
            is_bulk: request.search_count > 16,
            collection: "points",
            key_hash: 0,
            searches: &vec![search; request.search_count],
            own_rows: &request.own_rows,
            identity: ClusterIdentity::default(),
            minimum: request.minimum,
            newest: request.newest,
            may_wait: request.may_wait,
            sketches: request.sketches.as_ref(),
            memory: request.memory.as_deref(),
            deadline: Instant::now() + request.timeout,
            is_deadline_strict: false,
        };
        self.coordinator.search(&batch, None, None::<()>).await
    }
}

/// Returns a map in which each node serves one copy.
pub fn create_map(layout: &Layout, replica_count: u32, copy_count: u32) -> ShardMap {
    let (id, shard_count) = (layout.get_id(), layout.get_shard_count());
    let create_node = |index: u32| {
        let (replica, shard) = (index % replica_count, index / replica_count % shard_count);
        let suffix = "+".repeat((index / replica_count / shard_count) as usize);
        IndexNode {
            id: format!("replica{replica}-shard{shard}{suffix}"),
            url: String::new(),
            zone: format!("zone{replica}"),
            replica,
            is_down: false,
            is_leaving: false,
            copies: vec![ShardCopy {
                key: ShardKey { layout: id, shard },
                state: CopyState::Serving,
                is_outgoing: false,
            }],
        }
    };
    let node_count = replica_count * shard_count * copy_count;
    let mut nodes: Vec<_> = (0..node_count).map(create_node).collect();
    nodes.sort_by(|left, right| left.id.cmp(&right.id));
    ShardMap {
        active: Some(LayoutSummary {
            id,
            shard_count,
            placement: Default::default(),
            rebalance_count: 0,
            trained_collections: Default::default(),
        }),
        nodes,
        ..ShardMap::default()
    }
}

pub fn list_ids(answer: &Answer) -> Vec<&str> {
    let hits = &answer.result.as_ref().unwrap()[0];
    hits.iter().map(|hit| hit.id.as_str()).collect()
}
