//! Estimates when a slow upload ends, from the node's reports of the bytes that have arrived.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// The rate is the mean over about this time, so it follows a link that slows down.
const RATE_WINDOW: Duration = Duration::from_secs(1);
/// A node that reports nothing for this long is not receiving.
pub(crate) const MAX_REPORT_GAP: Duration = Duration::from_secs(5);
/// The gRPC header of each frame.
const PREFIX_BYTES: usize = 5;

/// The request body of one stream.
#[derive(Default)]
pub(crate) struct Upload {
    sent_bytes: u64,
    /// The time of each recent report and its bytes, oldest first.
    reports: VecDeque<(Instant, u64)>,
}

impl Upload {
    pub fn record_frame(&mut self, size_bytes: usize) {
        self.sent_bytes += (PREFIX_BYTES + size_bytes) as u64;
    }

    pub fn record_report(&mut self, received_bytes: u64, now: Instant) {
        if !self.has_report_within(MAX_REPORT_GAP, now) {
            self.reports.clear();
        }
        self.reports.push_back((now, received_bytes));
        while self
            .reports
            .get(1)
            .is_some_and(|&(time, _)| now - time >= RATE_WINDOW)
        {
            self.reports.pop_front();
        }
    }

    pub fn has_report_within(&self, duration: Duration, now: Instant) -> bool {
        self.reports
            .back()
            .is_some_and(|&(time, _)| now - time < duration)
    }

    /// Returns the time until the sent frames, and `unsent_bytes` after them, have arrived.
    pub fn estimate_remaining_time(&self, unsent_bytes: usize) -> Option<Duration> {
        let (&(start, start_bytes), &(end, end_bytes)) =
            (self.reports.front()?, self.reports.back()?);
        let remaining_bytes = self.sent_bytes.saturating_sub(end_bytes) + unsent_bytes as u64;
        let ratio = remaining_bytes as f64 / end_bytes.saturating_sub(start_bytes) as f64;
        Duration::try_from_secs_f64((end - start).as_secs_f64() * ratio).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_recent_rate_and_includes_the_queue() {
        let (mut upload, start) = (Upload::default(), Instant::now());
        upload.record_frame(10_000 - PREFIX_BYTES);
        for (seconds, received_bytes, expected_seconds) in [
            (0, 1000, None),
            (1, 3000, Some(4)),
            (2, 3500, Some(15)),
            (10, 4000, None),
        ] {
            upload.record_report(received_bytes, start + Duration::from_secs(seconds));
            let expected = expected_seconds.map(Duration::from_secs);
            assert_eq!(upload.estimate_remaining_time(1000), expected);
        }
    }
}
