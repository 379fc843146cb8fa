//! Chooses the relay or the log node to pull from.
//!
//! While changes flow, a relay that is late is hedged on a log node. That one answers at once, and
//! without changes if the log itself has paused. So a busy or dead relay delays its descendants by one
//! hedge delay at most, and a pause of the log sends no copy to a log node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tidegate_core::{Error, Result};
use tidegate_proto::{PullChangesRequest, PullChangesResponse};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use super::ChangeSource;
use crate::publisher::MAX_PULL_WAIT;

const MIN_TIMEOUT: Duration = MAX_PULL_WAIT.saturating_add(Duration::from_millis(600));
/// A snapshot page waits for a thread.
const MIN_SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(5);
/// The timeout doubles after this many without progress, which points to a large write or a slow
/// network rather than to dead nodes.
const TIMEOUTS_PER_DOUBLING: u32 = 3;
const MAX_DOUBLING_COUNT: u32 = 5;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_millis(500);
/// How often a copy that has failed over tests its preferred log node.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// The pull interval of a relay, and a round trip.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(16);
/// Lets the hedge of a copy's parent succeed before its own is due.
const HEDGE_DELAY_PER_LEVEL: Duration = Duration::from_millis(6);
/// After a larger response, the next one is more likely on its way than late.
const MAX_HEDGED_BYTES: usize = 1 << 20;
/// A copy leaves its relay after this many consecutive hedges have overtaken it.
const MAX_OVERTAKEN_COUNT: u32 = 3;

pub(super) struct Sources {
    pub source: Arc<dyn ChangeSource>,
    index: usize,
    preferred_index: usize,
    /// The timeouts since the last response that the copy could apply.
    timeout_count: u32,
    /// The delay before the next request.
    backoff: Duration,
    /// A pull from the preferred log node, which tells whether it is current. It runs beside the
    /// real pulls, so that a node that is still down does not stall the copy.
    probe: JoinSet<bool>,
    probe_time: Instant,
    /// That of the current source's last response.
    relay_depth: u32,
    /// Whether the last response suggests that another will follow within a hedge delay.
    is_streaming: bool,
    overtaken_count: u32,
}

impl Sources {
    pub fn new(source: Arc<dyn ChangeSource>) -> Self {
        Self {
            source,
            index: 0,
            preferred_index: 0,
            timeout_count: 0,
            backoff: Duration::ZERO,
            probe: JoinSet::new(),
            probe_time: Instant::now(),
            relay_depth: 0,
            is_streaming: false,
            overtaken_count: 0,
        }
    }

    /// Sends `request` once. The next one goes to another log node if this one fails or lags.
    pub async fn pull_changes(
        &mut self,
        request: PullChangesRequest,
    ) -> Result<PullChangesResponse> {
        if request.cursor == 0 && !self.backoff.is_zero() {
            sleep(self.backoff.mul_f64(rand::random_range(0.5..1.0))).await;
        }
        // For an empty copy, a probe would start a snapshot.
        if request.cursor == 0 && request.after_timestamp != 0 && self.index != self.preferred_index
        {
            self.probe_preferred_source(request);
        }
        let min_duration = match request.cursor {
            0 => MIN_TIMEOUT,
            _ => MIN_SNAPSHOT_TIMEOUT,
        };
        let duration = min_duration
            * (1 << MAX_DOUBLING_COUNT.min(self.timeout_count / TIMEOUTS_PER_DOUBLING));
        let result = timeout(duration, self.pull_with_hedges(request)).await;
        let result = result.unwrap_or_else(|_| {
            self.timeout_count += 1;
            Err(Error::unavailable(format!(
                "the log node did not answer within {duration:?}"
            )))
        });
        match &result {
            Ok(response) => {
                // A snapshot can fail at the same page each time.
                if response.snapshot.is_none() || !response.has_more {
                    self.backoff = Duration::ZERO;
                }
                if response.timestamp != 0 {
                    self.timeout_count = 0;
                }
                self.is_streaming = response.snapshot.is_none()
                    && (1..=MAX_HEDGED_BYTES).contains(&count_change_bytes(response));
                if response.is_lagging && !response.has_more
                    || self.overtaken_count >= MAX_OVERTAKEN_COUNT
                {
                    self.fail_over();
                }
            }
            Err(error) => {
                tracing::debug!(%error, self.index, request.layout, request.shard, "a pull failed");
                self.backoff = (2 * self.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF);
                self.fail_over();
            }
        }
        result
    }

    async fn pull_with_hedges(
        &mut self,
        request: PullChangesRequest,
    ) -> Result<PullChangesResponse> {
        let send_hedges = async {
            let mut delay = MIN_HEDGE_DELAY + HEDGE_DELAY_PER_LEVEL * self.relay_depth;
            let request = PullChangesRequest {
                is_immediate: true,
                ..request
            };
            loop {
                sleep(delay).await;
                if let Ok(response) = self.source.pull_changes(self.index + 1, request).await
                    && (response.timestamp > request.after_timestamp || response.snapshot.is_some())
                {
                    return response;
                }
                delay *= 2;
            }
        };
        let (result, is_overtaken) = tokio::select! {
            biased;
            result = self.source.pull_changes(self.index, request) => (result, false),
            response = send_hedges, if self.is_streaming && self.relay_depth > 0 => (Ok(response), true),
        };
        if is_overtaken {
            self.overtaken_count += 1;
        } else if let Ok(response) = &result {
            (self.relay_depth, self.overtaken_count) = (response.relay_depth, 0);
        }
        result
    }

    /// Prefers another log node from now on, because this one may have sent wrong rows.
    pub fn prefer_next_source(&mut self) {
        self.preferred_index += 1;
        self.index = self.preferred_index;
    }

    fn fail_over(&mut self) {
        if self.index == self.preferred_index {
            self.probe_time = Instant::now() + PROBE_INTERVAL;
        }
        self.index += 1;
        (self.relay_depth, self.overtaken_count) = (0, 0);
    }

    fn probe_preferred_source(&mut self, request: PullChangesRequest) {
        if let Some(Ok(true)) = self.probe.try_join_next() {
            self.index = self.preferred_index;
        } else if Instant::now() >= self.probe_time {
            self.probe_time = Instant::now() + PROBE_INTERVAL;
            let (source, index) = (Arc::clone(&self.source), self.preferred_index);
            self.probe.spawn(async move {
                let is_current = |result: Result<PullChangesResponse>| {
                    result.is_ok_and(|response| !response.is_lagging && response.snapshot.is_none())
                };
                let pull = source.pull_changes(index, request).map(is_current);
                timeout(MIN_TIMEOUT, pull).await.unwrap_or(false)
            });
        }
    }
}

pub(super) fn iter_changes(response: &PullChangesResponse) -> impl Iterator<Item = &Bytes> {
    response
        .earlier
        .iter()
        .chain([response])
        .flat_map(|part| &part.changes)
}

pub(super) fn count_change_bytes(response: &PullChangesResponse) -> usize {
    iter_changes(response).map(Bytes::len).sum()
}

#[cfg(test)]
mod tests {
    use futures::future::BoxFuture;
    use parking_lot::Mutex;

    use super::*;

    /// A relay at index 0, which takes `relay_delay` for each response, and a log node.
    #[derive(Default)]
    struct FakeSource {
        relay_delay: Mutex<Duration>,
        is_log_paused: Mutex<bool>,
    }

    impl ChangeSource for FakeSource {
        fn pull_changes(
            &self,
            source_index: usize,
            request: PullChangesRequest,
        ) -> BoxFuture<'_, Result<PullChangesResponse>> {
            let is_relay = source_index == 0;
            let delay = *self.relay_delay.lock() * is_relay.into();
            let has_changes = is_relay || !*self.is_log_paused.lock();
            let response = PullChangesResponse {
                timestamp: request.after_timestamp + u64::from(has_changes),
                changes: Vec::from_iter(has_changes.then(|| Bytes::from_static(b"change"))),
                relay_depth: 2 * u32::from(is_relay),
                ..Default::default()
            };
            sleep(delay).map(|()| Ok(response)).boxed()
        }
    }

    /// Returns the milliseconds and the relay depth of each of `count` pulls.
    async fn time_pulls(sources: &mut Sources, count: usize) -> Vec<(u128, u32)> {
        let mut results = Vec::new();
        let request = PullChangesRequest {
            after_timestamp: 1,
            ..Default::default()
        };
        for _ in 0..count {
            let start_time = Instant::now();
            let response = sources.pull_changes(request).await.unwrap();
            results.push((start_time.elapsed().as_millis(), response.relay_depth));
        }
        results
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_relay_is_hedged_and_then_left_unless_the_log_has_paused() {
        let source = Arc::new(FakeSource::default());
        let mut sources = Sources::new(source.clone());
        assert_eq!(time_pulls(&mut sources, 1).await, [(0, 2)]);
        *source.relay_delay.lock() = Duration::from_millis(300);
        *source.is_log_paused.lock() = true;
        assert_eq!(time_pulls(&mut sources, 4).await, [(300, 2); 4]);
        *source.is_log_paused.lock() = false;
        assert_eq!(
            time_pulls(&mut sources, 4).await,
            [(28, 0), (28, 0), (28, 0), (0, 0)]
        );
    }
}
