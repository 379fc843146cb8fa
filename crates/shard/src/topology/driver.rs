//! Runs the planner on the leader, and commits its decisions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::{CollectionId, Error, Result, RowKey, Timestamp};
use tidegate_filter::json::JsonText;
use tidegate_scheduler::WorkClass;
use tidegate_store::{TableView, has_external_vectors};
use tokio::task::JoinSet;

use super::{CONFIRMATION_TIMEOUT, MapState, PlannerStatus, Shared};
use crate::planner::{CollectionObservation, LayoutRequest, Observation, Planner};
use crate::{Layout, LayoutSummary, ShardMap};

const DRIFT_CHECK_INTERVAL: Duration = Duration::from_secs(60);
/// A stored layout that no map names is kept this long, because a map may be about to.
const UNUSED_LAYOUT_LIFETIME: Duration = Duration::from_secs(30);
/// A copy has its own store, indexes and threads. With their stacks, that is about 27 MiB on two cores.
const EMPTY_COPY_BYTES: u64 = 32 << 20;

/// The state of one term of leadership.
struct Term {
    started_at: Instant,
    planner: Planner,
    /// Trains and stores at most one layout.
    training: JoinSet<Result<LayoutSummary>>,
    /// A stored layout that the map does not name yet.
    stored_layout: Option<LayoutSummary>,
    drift_check: JoinSet<Vec<CollectionId>>,
    drift_checked_at: Instant,
    drifted_collections: Vec<CollectionId>,
}

pub(super) async fn run(shared: Arc<Shared>) {
    let mut term = None;
    loop {
        shared.wait_for_round().await;
        if shared.log.get_leader() != Some(shared.replica) {
            term = None;
        } else if let Err(error) = term.get_or_insert_with(Term::new).run_round(&shared).await {
            tracing::debug!(%error, "the shard map was not changed");
        }
    }
}

impl Term {
    fn new() -> Self {
        Self {
            started_at: Instant::now(),
            planner: Planner::default(),
            training: JoinSet::new(),
            stored_layout: None,
            drift_check: JoinSet::new(),
            drift_checked_at: Instant::now(),
            drifted_collections: Vec::new(),
        }
    }

    async fn run_round(&mut self, shared: &Arc<Shared>) -> Result<()> {
        let state = shared.get_state();
        let mut map = state.copy_usable_map(&shared.store.pin_latest());
        if let Some(Ok(result)) = self.training.try_join_next() {
            self.stored_layout = Some(result?);
        }
        if let Some(layout) = &self.stored_layout {
            map.adopt_layout(layout.clone());
        }
        self.check_drift(shared, &state);
        let observation = self.observe_cluster(shared, &state);
        let decision = self
            .planner
            .decide(&map, &observation, self.started_at.elapsed());
        let is_changed = decision.map != state.map;
        *shared.planner_status.lock() = PlannerStatus {
            map_version: if is_changed { 0 } else { state.version },
            activity: decision.activity,
            is_change_complete: decision.is_change_complete,
        };
        if is_changed {
            shared.commit_map(&state, &decision.map).await?;
            if decision.map.active != state.map.active {
                tracing::info!(layout = ?decision.map.active, "the active layout changed");
            }
        }
        if self.stored_layout.take().is_none() && self.training.is_empty() {
            if let Some(request) = decision.layout_request {
                self.training
                    .spawn(create_layout(Arc::clone(shared), state, request));
            } else {
                delete_unused_layout(shared).await?;
            }
        }
        Ok(())
    }

    fn check_drift(&mut self, shared: &Shared, state: &MapState) {
        if let Some(Ok(collections)) = self.drift_check.try_join_next() {
            self.drifted_collections = collections;
        }
        let active = state
            .map
            .active
            .as_ref()
            .and_then(|active| state.find_layout(active.id));
        let Some(layout) = active.filter(|_| state.map.next.is_none()).cloned() else {
            self.drift_check = JoinSet::new();
            self.drifted_collections.clear();
            self.drift_checked_at = Instant::now();
            return;
        };
        if self.drift_checked_at.elapsed() >= DRIFT_CHECK_INTERVAL && self.drift_check.is_empty() {
            self.drift_checked_at = Instant::now();
            let snapshot = shared.store.pin_latest();
            self.drift_check
                .spawn_blocking(move || layout.find_drifted_collections(&snapshot));
        }
    }

    fn observe_cluster(&self, shared: &Shared, state: &MapState) -> Observation {
        let active_layout = state.find_layout(state.map.get_active_layout_id());
        let observe_collection = |table: TableView<'_>| {
            let (collection, row_count) = (table.get_collection(), table.get_row_count() as u64);
            let dimension = collection.settings.dimension;
            let file_bytes_per_row = usize::from(has_external_vectors(dimension))
                * collection.settings.get_vector_bytes();
            let (row_bytes, index_bytes) = estimate_row_bytes(table);
            CollectionObservation {
                id: collection.id,
                row_count,
                memory_bytes: row_count * row_bytes,
                attribute_index_bytes: row_count * index_bytes,
                has_overlap: state
                    .layouts
                    .iter()
                    .any(|layout| layout.get_placement(collection.id).has_overlap()),
                vector_file_bytes: row_count * file_bytes_per_row as u64,
                has_drifted: self.drifted_collections.contains(&collection.id),
                has_outdated_placement: active_layout
                    .is_some_and(|layout| layout.get_placement(collection.id).lacks_hub_detector()),
            }
        };
        let snapshot = shared.store.pin_latest();
        Observation {
            log_nodes: shared.log.list_voters(),
            empty_copy_bytes: EMPTY_COPY_BYTES,
            collections: snapshot.list_tables().map(observe_collection).collect(),
            ..shared.observe_nodes()
        }
    }
}

impl Shared {
    pub(super) fn observe_nodes(&self) -> Observation {
        let reports = self.reports.lock();
        let nodes = reports.list(Instant::now());
        Observation {
            nodes: nodes
                .map(|node| (node.report.node_id.clone(), node))
                .collect(),
            ..Observation::default()
        }
    }
}

/// Returns the memory that a row of `table` takes on an index node (docs/guides/sizing.md): outside the
/// attribute index, and in it.
pub fn estimate_row_bytes(table: TableView<'_>) -> (u64, u64) {
    const FIXED_BYTES: usize = 220;
    const INDEX_BYTES_PER_VALUE: usize = 24;
    const SAMPLE_ROWS: usize = 64;
    let dimension = table.get_collection().settings.dimension;
    let vector_bytes = if has_external_vectors(dimension) {
        3 * dimension / 5
    } else {
        2 * dimension + table.get_collection().settings.get_vector_bytes()
    };
    // Sampling many small collections in every round would take long and change nothing.
    let sample_count = SAMPLE_ROWS.min(table.get_row_count() / 1000);
    let slots = table
        .scan_by_key(RowKey(0))
        .take(sample_count)
        .map(|row| row.1);
    let (mut sample_bytes, mut value_count) = (0, 0);
    for (_, row) in table.read_rows(slots) {
        sample_bytes += row.id.len() + row.attributes.get_elided().len();
        value_count += count_values(row.attributes.get_elided());
    }
    let row_bytes = FIXED_BYTES + vector_bytes + sample_bytes / sample_count.max(1);
    let index_bytes = INDEX_BYTES_PER_VALUE * value_count / sample_count.max(1);
    (row_bytes as u64, index_bytes as u64)
}

/// Counts the values of `attributes`, with each element of an array as one.
fn count_values(attributes: &str) -> usize {
    let members = JsonText::new(attributes)
        .iter_members()
        .into_iter()
        .flatten();
    members
        .map(|(_, value)| value.iter_elements().map_or(1, Iterator::count))
        .sum()
}

/// Returns whether an operator has asked for another layout between the maps `old` and `new`.
fn is_request_changed(old: &ShardMap, new: &ShardMap) -> bool {
    old.settings.shard_count != new.settings.shard_count
        || old.settings.placement != new.settings.placement
        || old.rebalance_count != new.rebalance_count
}

/// Trains and stores the layout that was planned from `state`. It fails early if the layout becomes
/// obsolete, because the next training waits for this one.
async fn create_layout(
    shared: Arc<Shared>,
    state: Arc<MapState>,
    request: LayoutRequest,
) -> Result<LayoutSummary> {
    tracing::info!(?request.choices, request.reason, "planning a layout");
    let snapshot = shared.store.pin_latest();
    // The end of the term drops this task, and so `task_guard`.
    let task_guard = Arc::new(());
    let (task, current_state) = (Arc::downgrade(&task_guard), shared.state.subscribe());
    let train = move || {
        let is_cancelled = || {
            task.strong_count() == 0 || is_request_changed(&state.map, &current_state.borrow().map)
        };
        let train = || Layout::train_cancellably(&snapshot, request.choices.clone(), is_cancelled);
        let (layout, trained_collections) =
            WorkClass::Maintenance.get_thread_pool().install(train)?;
        let summary = LayoutSummary {
            id: layout.get_id(),
            shard_count: layout.get_shard_count(),
            placement: request.choices.policy,
            rebalance_count: request.rebalance_count,
            trained_collections,
        };
        Some((summary, layout.encode()))
    };
    let (summary, bytes) = tokio::task::spawn_blocking(train)
        .await
        .map_err(|error| Error::unavailable(format!("training stopped: {error}")))?
        .ok_or_else(|| Error::unavailable("an operator asked for another layout"))?;
    let key = Layout::format_metadata_key(summary.id);
    shared
        .commit_metadata(&key, Timestamp::ZERO, Some(&bytes))
        .await?;
    Ok(summary)
}

async fn delete_unused_layout(shared: &Shared) -> Result<()> {
    let state = shared.get_state();
    let unused = {
        let snapshot = shared.store.pin_latest();
        let map_entry = snapshot.get_metadata(ShardMap::METADATA_KEY);
        let is_map_current = map_entry.is_some_and(|entry| entry.timestamp.0 == state.version);
        snapshot.list_metadata().find_map(|(key, entry)| {
            let id = Layout::parse_metadata_key(key)?;
            let age = snapshot
                .get_timestamp()
                .saturating_duration_since(entry.timestamp);
            let is_used = state.map.list_layouts().any(|layout| layout.id == id);
            (is_map_current && !is_used && age >= UNUSED_LAYOUT_LIFETIME)
                .then(|| (key.to_owned(), entry.timestamp))
        })
    };
    // A new leader may have yet to apply a map that names the layout.
    if let Some((key, timestamp)) = unused
        && let confirmed = shared
            .confirm_state(Instant::now() + CONFIRMATION_TIMEOUT)
            .await?
        && confirmed.version == state.version
    {
        shared.commit_metadata(&key, timestamp, None).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_attribute_and_each_array_element_is_one_value() {
        let attributes = ["{}", r#"{"a":1,"b":"x,y"}"#, r#"{"a":[1,2,3],"b":[]}"#];
        assert_eq!(attributes.map(count_values), [0, 2, 3]);
    }
}
