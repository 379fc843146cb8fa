//! Estimates the progress of log replay from samples of the backlog.

use std::time::{Duration, Instant};

/// Indexing starts this long before replay is expected to end, so that the two overlap.
const INDEXING_LEAD_TIME: Duration = Duration::from_secs(15);
/// A smaller backlog may be only the entries in flight, whose number says nothing about a rate.
const MIN_LONG_BACKLOG: u64 = 500;

/// Follows the number of unapplied log entries while a node catches up.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ReplayProgress {
    /// When the backlog was largest. The rate since then is net of new writes.
    peak_at: Instant,
    /// The largest backlog.
    pub(crate) total_entries: u64,
    /// How much the backlog has shrunk.
    pub(crate) completed_entries: u64,
    /// The time left at the rate so far.
    pub(crate) remaining: Option<Duration>,
}

impl ReplayProgress {
    /// Returns whether so much replay remains that indexing should wait.
    pub(crate) fn is_long(self) -> bool {
        self.total_entries - self.completed_entries >= MIN_LONG_BACKLOG
            && self
                .remaining
                .is_some_and(|remaining| remaining > INDEXING_LEAD_TIME)
    }

    /// Returns the progress after a sample of `backlog` entries, or `None` if there are none.
    pub(crate) fn update(previous: Option<Self>, backlog: u64, now: Instant) -> Option<Self> {
        let (peak_at, total_entries) = match previous {
            Some(previous) if previous.total_entries > backlog => {
                (previous.peak_at, previous.total_entries)
            }
            _ => (now, backlog),
        };
        let completed_entries = total_entries - backlog;
        let remaining = (completed_entries > 0)
            .then(|| (now - peak_at).mul_f64(backlog as f64 / completed_entries as f64));
        (backlog > 0).then_some(Self {
            peak_at,
            total_entries,
            completed_entries,
            remaining,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remaining_time_follows_the_rate_since_the_peak() {
        let start = Instant::now();
        let update = |previous, backlog, seconds| {
            ReplayProgress::update(previous, backlog, start + Duration::from_secs(seconds))
        };
        let peak = update(update(None, 10, 0), 1000, 1);
        assert_eq!(peak.unwrap().remaining, None);
        let progress = update(peak, 750, 6).unwrap();
        assert_eq!(
            (progress.completed_entries, progress.total_entries),
            (250, 1000)
        );
        assert_eq!(progress.remaining, Some(Duration::from_secs(15)));
        assert!(update(Some(progress), 0, 7).is_none());
    }

    #[test]
    fn only_a_large_and_slow_backlog_is_long() {
        let start = Instant::now();
        let is_long = |peak, backlog, seconds| {
            let previous = ReplayProgress::update(None, peak, start);
            ReplayProgress::update(previous, backlog, start + Duration::from_secs(seconds))
                .unwrap()
                .is_long()
        };
        assert!(is_long(20_000, 19_000, 2));
        assert!(!is_long(20_000, 2_000, 40));
        assert!(!is_long(3, 2, 600));
    }
}
