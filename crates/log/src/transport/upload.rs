//! Observes the bytes that arrive on a forwarding connection, where writes may wait behind large ones.

use std::time::Duration;

use crate::arrival::{ArrivalClock, TransferTimer};

/// The id of a reply that answers no request, and reports that a frame is arriving. Older builds ignore it.
pub(super) const PROGRESS_REPORT_ID: u64 = u64::MAX;

#[derive(Default)]
pub(super) struct UploadMonitor {
    pub(super) timer: TransferTimer,
    /// The bytes so far of the next frame's length.
    length_prefix: Vec<u8>,
    /// What the current frame lacks.
    missing_bytes: usize,
    reported_at: Duration,
}

impl UploadMonitor {
    /// Records `bytes` that arrive `now`. Returns whether a progress report is due.
    pub(super) fn record_bytes(&mut self, mut bytes: &[u8], now: Duration) -> bool {
        let is_continuation = self.missing_bytes > 0;
        self.timer.record_read(now, is_continuation);
        loop {
            let count = self.missing_bytes.min(bytes.len());
            self.missing_bytes -= count;
            let [byte, rest @ ..] = &bytes[count..] else {
                break;
            };
            bytes = rest;
            self.length_prefix.push(*byte);
            if let Ok(prefix) = self.length_prefix[..].try_into() {
                self.missing_bytes = u32::from_be_bytes(prefix) as usize;
                self.length_prefix.clear();
            }
        }
        let unreported_since = self.reported_at.max(self.timer.get_start(now));
        let is_due = is_continuation && now >= unreported_since + ArrivalClock::POLL_INTERVAL;
        if is_due {
            self.reported_at = now;
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Receives frames of 100 bytes for 1 s, `chunk_bytes` every 10 ms. Returns the number of reports.
    fn count_reports(chunk_bytes: usize) -> usize {
        let stream = [&96_u32.to_be_bytes()[..], &[0xff; 96]]
            .concat()
            .repeat(300);
        let mut monitor = UploadMonitor::default();
        let times = (1_000..=2_000).step_by(10).map(Duration::from_millis);
        let reads = stream.chunks(chunk_bytes).zip(times);
        reads
            .filter(|&(bytes, now)| monitor.record_bytes(bytes, now))
            .count()
    }

    #[test]
    fn only_frames_that_arrive_slowly_cause_reports() {
        assert_eq!([100, 200].map(count_reports), [0, 0]);
        assert!(
            [3, 17, 101]
                .map(count_reports)
                .iter()
                .all(|count| (15..=20).contains(count))
        );
    }
}
