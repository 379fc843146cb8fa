//! Tells the time that a slow link needs for its messages from a delay in transit. Times are arguments.

use std::time::Duration;

use super::MIN_STALL_DURATION;

/// Measures for how long a stream has been busy with the bytes of incomplete messages.
#[derive(Default)]
pub struct TransferTimer {
    last_read_at: Duration,
    /// The waits within messages minus those between them, since the last wait of [`MIN_STALL_DURATION`].
    busy_time: Duration,
}

impl TransferTimer {
    /// Records that bytes arrive `now`. `is_continuation` says that the previous ones ended within a message.
    pub fn record_read(&mut self, now: Duration, is_continuation: bool) {
        let wait = now.saturating_sub(self.last_read_at);
        self.busy_time = match is_continuation && wait < MIN_STALL_DURATION {
            true => self.busy_time + wait,
            false => now - self.get_start(now),
        };
        self.last_read_at = now;
    }

    /// Returns since when a message that is complete `now` can have waited for nothing but the link's rate.
    pub fn get_start(&self, now: Duration) -> Duration {
        match now.saturating_sub(self.last_read_at) {
            wait if wait < MIN_STALL_DURATION => {
                now.saturating_sub(self.busy_time.saturating_sub(wait))
            }
            _ => now,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records a read every 50 ms of `period_ms`, and returns the transfer's start after the last.
    fn record_reads(timer: &mut TransferTimer, period_ms: [u64; 2], is_continuation: bool) -> u128 {
        let [start_ms, end_ms] = period_ms;
        for time_ms in (start_ms..=end_ms).step_by(50) {
            timer.record_read(Duration::from_millis(time_ms), is_continuation);
        }
        timer.get_start(Duration::from_millis(end_ms)).as_millis()
    }

    #[test]
    fn a_transfer_lasts_while_bytes_keep_arriving() {
        let mut timer = TransferTimer::default();
        assert_eq!(record_reads(&mut timer, [1_000, 5_000], true), 1_000);
        assert_eq!(record_reads(&mut timer, [5_199, 5_999], true), 1_000);
        assert_eq!(record_reads(&mut timer, [6_199, 6_999], true), 6_199);
        let later = Duration::from_millis(7_199);
        assert_eq!(timer.get_start(later), later);
    }

    #[test]
    fn waits_between_messages_end_a_transfer_gradually() {
        let mut timer = TransferTimer::default();
        record_reads(&mut timer, [1_000, 2_000], true);
        assert_eq!(record_reads(&mut timer, [2_050, 2_050], false), 1_100);
        assert_eq!(record_reads(&mut timer, [2_100, 4_000], false), 4_000);
    }
}
