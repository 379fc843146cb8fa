//! Decides how far back views can be opened.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use tidegate_core::Timestamp;

/// Recent values of the available timestamp. They are aged on the local clock, because timestamps
/// advance in steps of a second on an idle log, and jump with the leader's clock.
#[derive(Default)]
pub(super) struct History {
    samples: VecDeque<(Instant, Timestamp)>,
    start: Timestamp,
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
}

#[cfg(test)]
mod tests {
    use super::*;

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
