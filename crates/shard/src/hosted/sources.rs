//! Chooses the log node to pull from.

use std::sync::Arc;
use std::time::Duration;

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
        }
    }

    /// Sends `request` once. The next one goes to another log node if this one fails or lags.
    pub async fn pull_changes(
        &mut self,
        request: PullChangesRequest,
    ) -> Result<PullChangesResponse> {
        if !self.backoff.is_zero() {
            sleep(self.backoff.mul_f64(rand::random_range(0.5..1.0))).await;
        }
        if request.cursor == 0 && self.index != self.preferred_index {
            self.probe_preferred_source(request);
        }
        let min_duration = match request.cursor {
            0 => MIN_TIMEOUT,
            _ => MIN_SNAPSHOT_TIMEOUT,
        };
        let duration = min_duration
            * (1 << MAX_DOUBLING_COUNT.min(self.timeout_count / TIMEOUTS_PER_DOUBLING));
        let result = timeout(duration, self.source.pull_changes(self.index, request)).await;
        let result = result.unwrap_or_else(|_| {
            self.timeout_count += 1;
            Err(Error::unavailable(format!(
                "the log node did not answer within {duration:?}"
            )))
        });
        match &result {
            Ok(response) => {
                self.backoff = Duration::ZERO;
                if response.timestamp != 0 {
                    self.timeout_count = 0;
                }
                if response.is_lagging && !response.has_more {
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
