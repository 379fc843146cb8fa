//! The gauges that describe the results of checksum comparisons, the quorum and the state of the shards.

use std::time::Duration;

use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidegate_node::Node;
use tidegate_proto::{NodeRole, StatusResponse};

use crate::http::status::is_standby;

/// A connected node renews its confirmation twice within this time.
const MAX_CONFIRMATION_AGE: Duration = Duration::from_secs(1);

/// Returns how far `node` can be behind. One that is cut off cannot know what the cluster has committed.
pub(super) fn measure_lag(node: &Node) -> Duration {
    let age = node
        .get_confirmation_age()
        .filter(|&age| age > MAX_CONFIRMATION_AGE);
    Duration::from_millis(node.get_lag_ms().into()).max(age.unwrap_or_default())
}

pub(super) fn register_checksum_gauges(registry: &mut Registry, status: &StatusResponse) {
    let checksum = status.checksum.clone().unwrap_or_default();
    registry.register(
        "checksum_mismatch",
        "1 if the node knows that rows differ between nodes",
        ConstGauge::new(f64::from(checksum.problem.is_some())),
    );
    if let Some(age_ms) = checksum.rebuild_age_ms {
        registry.register(
            "checksum_rebuild_age_seconds",
            "Time since the node last discarded divergent rows",
            ConstGauge::new(age_ms as f64 / 1e3),
        );
    }
}

/// A gauge that does not apply to the node's role is absent, so no alert can match it.
pub(super) fn register_role_gauges(registry: &mut Registry, node: &Node, status: &StatusResponse) {
    if status.role() != NodeRole::Index {
        registry.register(
            "standby",
            "1 if the node follows the log without a vote",
            ConstGauge::new(f64::from(is_standby(status))),
        );
    }
    if status.role() != NodeRole::Index && !is_standby(status) {
        let has_space = node
            .get_log_node()
            .is_ok_and(|node| !node.get_space_status().is_exhausted);
        let is_counted = status.is_voter && status.leader_id.is_some() && has_space;
        registry.register(
            "voter",
            "1 if the node counts toward commits: it may vote, has a leader and has space",
            ConstGauge::new(f64::from(is_counted)),
        );
    }
    if status.role() != NodeRole::Combined {
        registry.register(
            "unavailable_shards",
            "Shards that have no ready copy",
            ConstGauge::new(status.unavailable_shards.len() as f64),
        );
    }
}
