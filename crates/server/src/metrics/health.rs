//! The gauges that describe the results of checksum comparisons and the state of the shards.

use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tidegate_proto::{NodeRole, StatusResponse};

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
pub(super) fn register_role_gauges(registry: &mut Registry, status: &StatusResponse) {
    if status.role() != NodeRole::Index {
        registry.register(
            "voter",
            "1 if the node counts toward elections and commits",
            ConstGauge::new(f64::from(status.is_voter)),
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
