//! The metrics with the label `key`. A key has series once a caller has presented it to this node.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;
use tidegate_node::KeyTag;

use super::Labels;
use crate::service::Service;

pub(super) fn register_key_metrics(registry: &mut Registry, service: &Service) {
    let cpu_seconds = Family::<Labels<1, String>, Counter<f64, AtomicU64>>::default();
    let overloaded_requests = Family::<Labels<1, String>, Counter>::default();
    let cpu_nanos = service.node.get_read_cpu_nanos().sum_counts();
    let overloaded_counts = service.metrics.overloaded_requests.sum_counts();
    for (key_hash, name) in service.authenticator.list_key_names() {
        let (tag, labels) = (KeyTag::new(key_hash), [("key", name)]);
        if let Some(&nanos) = cpu_nanos.get(&tag) {
            let seconds = Duration::from_nanos(nanos).as_secs_f64();
            cpu_seconds.get_or_create(&labels).inc_by(seconds);
        }
        if let Some(&count) = overloaded_counts.get(&tag) {
            overloaded_requests.get_or_create(&labels).inc_by(count);
        }
    }
    let limit_refusals = Family::<Labels<2, String>, Counter>::default();
    for key in service.authenticator.list_stored_keys() {
        for limit in key.quota.iter().flat_map(|quota| quota.iter_limits()) {
            let labels = [("key", key.name.clone()), ("limit", limit.name.to_owned())];
            let count = limit.refusal_count.load(Ordering::Relaxed);
            limit_refusals.get_or_create(&labels).inc_by(count);
        }
    }
    registry.register(
        "key_read_cpu_seconds",
        "CPU time of the key's reads",
        cpu_seconds,
    );
    registry.register(
        "key_overloaded_requests",
        "Requests of the key that got OVERLOADED",
        overloaded_requests,
    );
    registry.register(
        "key_limit_refusals",
        "Those of them that a limit of the key refused",
        limit_refusals,
    );
}
