//! Decides how far back views can be opened.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidegate_core::Timestamp;
use tidegate_core::limits::{DEFAULT_MAX_STALENESS_MS, DEFAULT_READ_TIMEOUT_MS};

/// The history of the nodes of a sharded cluster. A search reads them all at the watermark of its
/// slowest shard, which may trail by the default staleness bound when the search begins.
pub const SHARDED_HISTORY_DURATION: Duration =
    Duration::from_millis((DEFAULT_MAX_STALENESS_MS + DEFAULT_READ_TIMEOUT_MS) as u64);

/// Recent values of the available timestamp. They are aged on the local clock, because timestamps
/// advance in steps of a second on an idle log, and jump with the leader's clock.
#[derive(Default)]
pub(super) struct History {
    samples: VecDeque<(Instant, Timestamp)>,
    start: Timestamp,
    /// The requests that no later one has made redundant, so both fields increase.
    requests: VecDeque<(Instant, Timestamp)>,
}

impl History {
    /// Records `available`, and returns the newest timestamp that was available `duration` ago.
    pub fn advance(&mut self, now: Instant, available: Timestamp, duration: Duration) -> Timestamp {
        if self
            .samples
            .back()
            .is_none_or(|&(_, last)| last != available)
        {
            self.samples.push_back((now, available));
        }
        while let Some((_, timestamp)) = self
            .samples
            .pop_front_if(|(time, _)| now - *time >= duration)
        {
            self.start = timestamp;
        }
        self.start
    }

    /// Records `requested`, and returns the oldest timestamp that was requested within `duration`.
    pub fn record_request(
        &mut self,
        now: Instant,
        requested: Timestamp,
        duration: Duration,
    ) -> Timestamp {
        let older_count = self
            .requests
            .partition_point(|request| request.1 < requested);
        self.requests.truncate(older_count);
        let expired_count = self
            .requests
            .partition_point(|request| now - request.0 >= duration);
        self.requests.drain(..expired_count);
        self.requests.push_back((now, requested));
        self.requests[0].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timestamp_is_retained_until_its_last_request_is_old_enough() {
        let (mut history, start_time) = (History::default(), Instant::now());
        let requests = [
            (0, 10),
            (900, 10),
            (1800, 30),
            (1850, 20),
            (1900, 40),
            (2850, 50),
        ];
        let oldest = requests.map(|(elapsed_ms, requested)| {
            let now = start_time + Duration::from_millis(elapsed_ms);
            (history.record_request(now, Timestamp(requested), Duration::from_secs(1))).0
        });
        assert_eq!(oldest, [10, 10, 10, 10, 20, 40]);
    }

    #[test]
    fn timestamp_is_retained_until_its_successor_is_old_enough() {
        let (mut history, start_time) = (History::default(), Instant::now());
        let mut advance = |elapsed_ms, available| {
            let now = start_time + Duration::from_millis(elapsed_ms);
            history
                .advance(now, Timestamp(available), Duration::from_secs(1))
                .0
        };
        assert_eq!(advance(0, 10), 0);
        assert_eq!(advance(5_000, 20), 10);
        assert_eq!(advance(5_999, 30), 10);
        assert_eq!(advance(6_000, 30), 20);
        assert_eq!(advance(9_000, 30), 30);
    }
}
