//! Decides whether a client sends its writes through a follower. Time is an argument.
//!
//! A frame costs a node far more than a write within it. The frames of many clients with few writes each
//! would occupy the leader, whereas a follower sends it those of all its clients in one batch.

use std::time::Duration;

/// Time constant of both rates.
const RATE_SMOOTHING: Duration = Duration::from_secs(1);
/// The leader has time for this many writes a second even if each arrives alone.
const MIN_CLUSTER_RATE: f64 = 4000.0;
/// At most this many clients keep sending to a busy leader.
const MAX_DIRECT_CLIENT_COUNT: f64 = 32.0;
/// A client returns to the leader once a threshold is missed by this factor.
const HYSTERESIS: f64 = 1.25;

/// A client's writes, compared with those of the cluster.
#[derive(Debug, Default)]
pub(crate) struct WriteShare {
    own_rate: f64,
    cluster_rate: f64,
    /// Whether the client is one of many in a busy cluster.
    pub is_small: bool,
}

impl WriteShare {
    pub fn record_write(&mut self) {
        self.own_rate += RATE_SMOOTHING.as_secs_f64().recip();
    }

    /// Advances by `elapsed`, in which the cluster has applied `cluster_writes_per_second`.
    pub fn update(&mut self, cluster_writes_per_second: u32, elapsed: Duration) {
        let decay = (-elapsed.div_duration_f64(RATE_SMOOTHING)).exp();
        self.own_rate *= decay;
        self.cluster_rate +=
            (f64::from(cluster_writes_per_second) - self.cluster_rate) * (1.0 - decay);
        let factor = if self.is_small { HYSTERESIS } else { 1.0 };
        self.is_small = factor * self.cluster_rate
            > MIN_CLUSTER_RATE.max(MAX_DIRECT_CLIENT_COUNT * self.own_rate);
    }
}
