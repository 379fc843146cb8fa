//! Raises the cluster version once every log node and index node supports a higher one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::{ClusterVersion, Result};

use super::{CONFIRMATION_TIMEOUT, Shared};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Runs until the cluster is at the highest version of this build.
pub(super) async fn raise_cluster_version(shared: Arc<Shared>) {
    while shared.log.get_cluster_version() < ClusterVersion::CURRENT {
        if let Err(error) = try_raise_version(&shared).await {
            tracing::debug!(%error, "cannot raise the cluster version");
        }
        tokio::time::sleep(CHECK_INTERVAL).await;
    }
}

async fn try_raise_version(shared: &Shared) -> Result<()> {
    let (log, deadline) = (&shared.log, Instant::now() + CONFIRMATION_TIMEOUT);
    let version = log.get_cluster_version();
    if log.get_leader() != Some(shared.replica) {
        return Ok(());
    }
    // A new leader may not have applied the newest map.
    log.confirm_commit_timestamp(deadline).await?;
    let known_state = shared.get_state();
    let newer_state = known_state.load_newer(&shared.store.pin_latest());
    let map = &newer_state.as_ref().unwrap_or(&known_state).map;
    let observation = shared.observe_nodes();
    let limits = map
        .nodes
        .iter()
        .map(|node| match observation.find_live_node(&node.id) {
            Some(node) => node.report.get_build().max_cluster_version,
            None => version.to_number(),
        });
    log.raise_cluster_version(limits.min().unwrap_or(u32::MAX))
        .await
}
