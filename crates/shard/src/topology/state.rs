//! Reading the map and its layouts from the store, and writing them through the log.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::{Command, Error, Result, Timestamp};
use tidegate_store::{Snapshot, exit_on_uninterpretable_entry};
use tokio::sync::watch;

use super::Shared;
use crate::{Layout, LayoutId, ShardMap};

pub(super) const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const APPLY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// One version of the shard map.
#[derive(Debug, Default)]
pub struct MapState {
    /// The commit timestamp of the map, or 0 if the log has none.
    pub version: u64,
    /// Empty if `version` is 0.
    pub map: ShardMap,
    /// The layouts that the map names.
    pub layouts: Vec<Arc<Layout>>,
    pub(super) encoded_map: Arc<[u8]>,
}

impl MapState {
    /// Returns the layout `id` if the map names it.
    pub fn find_layout(&self, id: LayoutId) -> Option<&Arc<Layout>> {
        self.layouts.iter().find(|layout| layout.get_id() == id)
    }

    /// Returns the map without a next layout that the later `snapshot` lacks. A leader can delete a
    /// layout as unused just before or after the delayed map of a former leader names it.
    pub(super) fn copy_usable_map(&self, snapshot: &Snapshot) -> ShardMap {
        let mut map = self.map.clone();
        map.discard_next_layout_if(|next| {
            (snapshot.get_metadata(&Layout::format_metadata_key(next.id))).is_none()
        });
        map
    }

    /// Returns the state in `snapshot`, unless it equals this one.
    pub(super) fn load_newer(&self, snapshot: &Snapshot) -> Option<Self> {
        let Some(entry) = snapshot.get_metadata(ShardMap::METADATA_KEY) else {
            return (self.version > 0).then(Self::default);
        };
        if entry.timestamp.0 == self.version {
            return None;
        }
        let map = ShardMap::decode(&entry.value)
            .unwrap_or_else(|error| exit_on_uninterpretable_entry(error.message));
        let load_layout = |id| {
            let entry = snapshot.get_metadata(&Layout::format_metadata_key(id))?;
            let layout = Layout::decode(&entry.value)
                .unwrap_or_else(|error| exit_on_uninterpretable_entry(error.message));
            Some(Arc::new(layout))
        };
        let layouts = map
            .list_layouts()
            .filter_map(|summary| {
                self.find_layout(summary.id)
                    .cloned()
                    .or_else(|| load_layout(summary.id))
            })
            .collect();
        Some(Self {
            version: entry.timestamp.0,
            map,
            layouts,
            encoded_map: Arc::clone(&entry.value),
        })
    }
}

pub(super) fn create_lag_error() -> Error {
    Error::unavailable("this node's shard map stayed behind the log's")
}

pub(super) async fn follow_map(shared: Arc<Shared>, mut metadata_changes: watch::Receiver<()>) {
    while metadata_changes.changed().await.is_ok() {
        shared.refresh_state();
    }
}

impl Shared {
    /// Returns a map that is at least as new as the store was at the call.
    pub(super) fn refresh_state(&self) -> Arc<MapState> {
        self.state.send_if_modified(|state| {
            let newer = state.load_newer(&self.store.pin_latest());
            newer.map(|newer| *state = Arc::new(newer)).is_some()
        });
        self.get_state()
    }

    /// Returns a map that has every change that was committed before the call, or `UNAVAILABLE` at
    /// `deadline`.
    pub(super) async fn confirm_state(&self, deadline: Instant) -> Result<Arc<MapState>> {
        let confirmed = self.log.confirm_commit_timestamp(deadline).await;
        let timestamp = confirmed.map_err(|error| Error::unavailable(error.message))?;
        while self.store.get_applied_timestamp() < timestamp || !self.store.is_complete() {
            if Instant::now() >= deadline {
                return Err(create_lag_error());
            }
            tokio::time::sleep(APPLY_POLL_INTERVAL).await;
        }
        Ok(self.refresh_state())
    }

    /// Sets or, without a `value`, deletes the entry `key` if it is still at `expected_timestamp`.
    pub(super) async fn commit_metadata(
        &self,
        key: &str,
        expected_timestamp: Timestamp,
        value: Option<&[u8]>,
    ) -> Result<Timestamp> {
        let command = Command {
            request_id: None,
            collection: "",
            operation: Operation::SetMetadata(MetadataUpdate {
                key,
                expected_timestamp,
                value,
            }),
        };
        let deadline = Instant::now() + COMMIT_TIMEOUT;
        self.log.propose(command.encode().into(), deadline).await
    }

    /// Replaces the map of `previous`, and waits until this node has the result. It fails with
    /// `FAILED_PRECONDITION` if another change came first.
    pub(super) async fn commit_map(&self, previous: &MapState, map: &ShardMap) -> Result<()> {
        let (key, version) = (ShardMap::METADATA_KEY, Timestamp(previous.version));
        let timestamp = self
            .commit_metadata(key, version, Some(&map.encode()))
            .await?;
        self.wait_for_version(timestamp.0).await;
        Ok(())
    }

    /// Waits, at most [`COMMIT_TIMEOUT`], for a map of at least `version`.
    pub(super) async fn wait_for_version(&self, version: u64) {
        let mut states = self.state.subscribe();
        let state = states.wait_for(|state| state.version >= version);
        // With an older map, the caller's next change fails its precondition.
        let _ = tokio::time::timeout(COMMIT_TIMEOUT, state).await;
    }
}

#[cfg(test)]
mod tests {
    use tidegate_store::Store;

    use super::*;
    use crate::LayoutSummary;

    #[test]
    fn a_layout_that_is_deleted_after_a_map_has_named_it_is_not_built() {
        let (store, mut writer) = Store::open_in_memory();
        let mut set_metadata = |key: &str, expected_timestamp, value: Option<&[u8]>| {
            let command = Command {
                request_id: None,
                collection: "",
                operation: Operation::SetMetadata(MetadataUpdate {
                    key,
                    expected_timestamp,
                    value,
                }),
            };
            let mut results = writer.apply_batch(Timestamp(1), &[command.encode()]);
            results.remove(0).unwrap()
        };
        let map = ShardMap {
            next: Some(LayoutSummary {
                id: 1,
                shard_count: 2,
                placement: Default::default(),
                rebalance_count: 0,
                trained_collections: Default::default(),
            }),
            ..ShardMap::default()
        };
        let key = Layout::format_metadata_key(1);
        let timestamp = set_metadata(&key, Timestamp::ZERO, Some(&Layout::new(1, 2).encode()));
        set_metadata(ShardMap::METADATA_KEY, Timestamp::ZERO, Some(&map.encode()));
        let state = MapState::default().load_newer(&store.pin_latest()).unwrap();
        assert_eq!(state.copy_usable_map(&store.pin_latest()), map);
        set_metadata(&key, timestamp, None);
        assert_eq!(state.copy_usable_map(&store.pin_latest()).next, None);
    }
}
