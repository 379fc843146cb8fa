//! Counts and durations of requests.

use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use tidegate_core::ErrorCode;
use tidegate_node::{KeyCounters, KeyTag, ResponseAccount};
use tidegate_proto::response;

use super::Labels;
use crate::endpoint::OperationKind;

/// Upper bounds in seconds. One is the reference workload's latency target of 50 ms.
const DURATION_BUCKETS: [f64; 16] = [
    0.00005, 0.0001, 0.00025, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0,
    2.5, 5.0,
];

/// The metrics that each request updates.
pub(crate) struct RequestMetrics {
    durations: Family<Labels<1>, Histogram, fn() -> Histogram>,
    /// The members of `durations` by [`OperationKind`], which spares a look-up per request.
    durations_by_kind: Vec<Histogram>,
    errors: Family<Labels<2>, Counter>,
    pub(super) overloaded_requests: KeyCounters,
}

impl Default for RequestMetrics {
    fn default() -> Self {
        let create_histogram: fn() -> Histogram = || Histogram::new(DURATION_BUCKETS);
        let durations = Family::new_with_constructor(create_histogram);
        let durations_by_kind = OperationKind::ALL
            .iter()
            .map(|kind| durations.get_or_create_owned(&[("operation", kind.get_name())]))
            .collect();
        Self {
            durations,
            durations_by_kind,
            errors: Family::default(),
            overloaded_requests: KeyCounters::default(),
        }
    }
}

impl RequestMetrics {
    pub(crate) fn record(&self, kind: OperationKind, response: &response::Body, elapsed: Duration) {
        let code = match response {
            response::Body::Error(error) => ErrorCode::from_name(&error.code),
            _ => None,
        };
        self.record_batch(kind, 1, code.as_slice(), elapsed);
    }

    /// Records `request_count` requests that took `elapsed`, of which some had `error_codes`.
    pub(crate) fn record_batch(
        &self,
        kind: OperationKind,
        request_count: usize,
        error_codes: &[ErrorCode],
        elapsed: Duration,
    ) {
        for _ in 0..request_count {
            self.durations_by_kind[kind as usize].observe(elapsed.as_secs_f64());
        }
        for code in error_codes {
            let labels = [("operation", kind.get_name()), ("code", code.as_str())];
            self.errors.get_or_create(&labels).inc();
            if *code == ErrorCode::Overloaded {
                let key = KeyTag::new(ResponseAccount::get_current().key_hash);
                self.overloaded_requests.add(key, 1);
            }
        }
    }

    pub(super) fn register(&self, registry: &mut Registry) {
        registry.register(
            "request_duration_seconds",
            "Time from a decoded request to its result",
            self.durations.clone(),
        );
        registry.register(
            "request_errors",
            "Decoded requests that ended in an error",
            self.errors.clone(),
        );
    }
}
