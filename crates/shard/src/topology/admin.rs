//! What operators see and change.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result};

use super::state::{COMMIT_TIMEOUT, create_lag_error};
use super::{MapState, Topology};
use crate::planner::Observation;
use crate::{
    LayoutSummary, MAX_COPY_COUNT, MAX_SHARD_COUNT, NodeObservation, ShardMap, ShardSettings,
    ShardUsage,
};

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// The map with the reports that belong to it.
pub struct Overview {
    /// The applied map.
    pub state: Arc<MapState>,
    /// What the cluster is doing or waiting for. `None` means that it has settled.
    pub activity: Option<String>,
    /// Whether the settings, rebalances and removals in the map have been carried out.
    pub is_change_complete: bool,
    observation: Observation,
}

impl Overview {
    /// Returns the usage of each shard of `layout`.
    pub fn summarize_shards(&self, layout: &LayoutSummary) -> Vec<ShardUsage> {
        self.observation.summarize_shards(layout)
    }

    /// Returns the report of the node `id` if its heartbeats still arrive.
    pub fn find_live_node(&self, id: &str) -> Option<&NodeObservation> {
        self.observation.find_live_node(id)
    }
}

impl Topology {
    /// Returns this node's view of the shards. It needs no peer.
    pub fn get_overview(&self) -> Overview {
        let state = self.get_map();
        let status = self.shared.planner_status.lock().clone();
        let (activity, is_change_complete) = if self.shared.log.get_leader().is_none() {
            (Some("waiting for a leader".into()), false)
        } else if status.map_version != state.version {
            (Some("changing the shard map".into()), false)
        } else {
            let is_change_complete = status.is_change_complete || status.activity.is_none();
            (status.activity, is_change_complete)
        };
        Overview {
            state,
            activity,
            is_change_complete,
            observation: self.shared.observe_nodes(),
        }
    }

    /// Returns the names of the collections that `layout` places by tenant if `has_tenants`, and
    /// otherwise by neighborhood.
    pub fn list_trained_collections(
        &self,
        layout: &LayoutSummary,
        has_tenants: bool,
    ) -> Vec<String> {
        let snapshot = self.shared.store.pin_latest();
        layout
            .trained_collections
            .iter()
            .filter(|(_, trained)| trained.has_trained_placement)
            .filter_map(|(&id, _)| Some(snapshot.get_table(id)?.get_collection()))
            .filter(|collection| collection.has_tenants() == has_tenants)
            .map(|collection| collection.name.clone())
            .collect()
    }

    /// Commits the settings that `change` leaves. The planner carries them out afterwards.
    pub async fn change_settings(&self, change: impl Fn(&mut ShardSettings)) -> Result<()> {
        self.change_map(|map| {
            change(&mut map.settings);
            validate_count("shards", map.settings.shard_count, MAX_SHARD_COUNT)?;
            validate_count("copies", map.settings.copy_count, MAX_COPY_COUNT)
        })
        .await
    }

    /// Asks for a new layout, trained on the current rows.
    pub async fn request_rebalance(&self) -> Result<()> {
        self.change_map(|map| {
            if map.nodes.is_empty() {
                let message = "the cluster has no index nodes, so it has nothing to rebalance";
                return Err(Error::new(ErrorCode::FailedPrecondition, message));
            }
            map.rebalance_count = map.rebalance_count.wrapping_add(1);
            Ok(())
        })
        .await
    }

    /// Moves the copies of the index node `id` to others. The map forgets it once it has stopped.
    pub async fn remove_index_node(&self, id: &str) -> Result<()> {
        self.change_map(|map| {
            let index = map.search_node(id).map_err(|_| {
                let message = format!("index node {} does not exist", quote(id));
                Error::new(ErrorCode::NotFound, message)
            })?;
            map.nodes[index].is_leaving = true;
            Ok(())
        })
        .await
    }

    /// Commits `change`. Every error except `OUTCOME_UNKNOWN` means that it is not applied and never
    /// will be.
    async fn change_map(&self, change: impl Fn(&mut ShardMap) -> Result<()>) -> Result<()> {
        let deadline = Instant::now() + COMMIT_TIMEOUT;
        let apply_change = |state: &MapState| {
            let mut map = state.map.clone();
            change(&mut map).map(|()| map)
        };
        while Instant::now() < deadline {
            let serving = self.shared.log.check_serving();
            serving.map_err(|error| Error::unavailable(error.message))?;
            let mut state = self.get_map();
            let map = match apply_change(&state) {
                // Any other refusal depends on the map, which may be outdated.
                Err(error) if error.code != ErrorCode::InvalidArgument => {
                    state = self.shared.confirm_state(deadline).await?;
                    apply_change(&state)?
                }
                result => result?,
            };
            let commit = || self.shared.commit_map(&state, &map);
            match commit_with_retries(commit, deadline).await {
                Err(error) if error.code == ErrorCode::FailedPrecondition => {
                    self.shared.wait_for_version(state.version + 1).await;
                }
                // A retry fails its precondition if an earlier attempt has committed.
                Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                    let current = self.shared.confirm_state(deadline).await;
                    return match current
                        .is_ok_and(|current| current.version > state.version && current.map == map)
                    {
                        true => Ok(()),
                        false => Err(error),
                    };
                }
                result => return result,
            }
        }
        Err(create_lag_error())
    }
}

/// Repeats `commit` of one conditional update until `deadline`. Its precondition lets at most one
/// attempt apply. Once an attempt may have applied, the only error is its `OUTCOME_UNKNOWN`.
async fn commit_with_retries<Commit: Future<Output = Result<()>>>(
    commit: impl Fn() -> Commit,
    deadline: Instant,
) -> Result<()> {
    let mut unknown_outcome = None;
    while let Err(error) = commit().await {
        if !error.code.is_retryable() || Instant::now() + RETRY_DELAY >= deadline {
            return Err(unknown_outcome.unwrap_or(error));
        }
        if error.code == ErrorCode::OutcomeUnknown {
            unknown_outcome = Some(error);
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
    Ok(())
}

fn validate_count(name: &str, count: Option<u32>, max_count: u32) -> Result<()> {
    match count {
        Some(count) if !(1..=max_count).contains(&count) => Err(Error::invalid_argument(format!(
            "{name} must be between 1 and {max_count}, got {count}"
        ))),
        _ => Ok(()),
    }
}
