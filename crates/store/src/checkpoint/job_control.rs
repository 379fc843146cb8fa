//! Cancels one checkpoint, and spreads the writing of its records over the time until the next one.
//!
//! A flush of the log waits for the group of records that the disk is writing, and a disk with a rate
//! limit stalls after a burst. So a checkpoint that is on schedule writes small groups at an even rate.
//! One that is late, or that something waits for, writes large groups without a pause.
//! See `journal/decisions/rows/checkpoint-pacing.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::StoreError;
use crate::file::SYNC_INTERVAL_BYTES;

/// The size of a group of records that is written on schedule. It exceeds the largest extent.
const PACED_GROUP_BYTES: u64 = 256 << 10;
/// The records should be written within this part of the time since the previous checkpoint started.
const INTERVAL_FRACTION: f64 = 0.75;
/// After a long interval, the records are written at this rate.
const MIN_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
/// A checkpoint that is further behind its schedule is late.
const MAX_LAG: Duration = Duration::from_millis(100);

/// What the writer shares with one checkpoint.
#[derive(Default)]
pub(super) struct JobControl {
    is_cancelled: AtomicBool,
    /// The time since the previous checkpoint started.
    interval: Duration,
    /// Whether something waits for the checkpoint to end.
    is_urgent: Arc<AtomicBool>,
}

impl JobControl {
    pub fn new(interval: Duration, is_urgent: Arc<AtomicBool>) -> Self {
        Self {
            is_cancelled: AtomicBool::new(false),
            interval,
            is_urgent,
        }
    }

    pub fn cancel(&self) {
        self.is_cancelled.store(true, Ordering::Relaxed);
    }

    /// Waits for the share of the checkpoint's class, and fails if the checkpoint is cancelled.
    pub fn yield_cpu(&self) -> Result<(), StoreError> {
        tidegate_scheduler::yield_cpu();
        if self.is_cancelled.load(Ordering::Relaxed) {
            return Err(StoreError::Cancelled);
        }
        Ok(())
    }

    /// Waits until the next group of records is due, and returns its maximum size. The job has written
    /// `written_bytes` of `total_bytes` since `started_at`.
    pub fn wait_for_group(
        &self,
        started_at: Instant,
        written_bytes: u64,
        total_bytes: u64,
    ) -> Result<u64, StoreError> {
        self.yield_cpu()?;
        let (delay, group_bytes) =
            self.plan_group(started_at.elapsed(), written_bytes, total_bytes);
        std::thread::sleep(delay);
        Ok(group_bytes)
    }

    /// Returns the delay and the maximum size of the next group.
    fn plan_group(
        &self,
        elapsed: Duration,
        written_bytes: u64,
        total_bytes: u64,
    ) -> (Duration, u64) {
        let duration = Duration::from_secs_f64(total_bytes as f64 / MIN_BYTES_PER_SECOND)
            .min(self.interval.mul_f64(INTERVAL_FRACTION));
        let due_time = duration.mul_f64(written_bytes as f64 / total_bytes as f64);
        if self.is_urgent.load(Ordering::Relaxed) || elapsed > due_time + MAX_LAG {
            return (Duration::ZERO, SYNC_INTERVAL_BYTES);
        }
        (due_time.saturating_sub(elapsed), PACED_GROUP_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOTAL_BYTES: u64 = 128 << 20;

    /// Plans the group in the middle of the records, and returns its delay in milliseconds and its size.
    fn plan_middle_group(interval_ms: u64, elapsed_ms: u64, is_urgent: bool) -> (u128, u64) {
        let control = JobControl::new(
            Duration::from_millis(interval_ms),
            Arc::new(is_urgent.into()),
        );
        let elapsed = Duration::from_millis(elapsed_ms);
        let (delay, group_bytes) = control.plan_group(elapsed, TOTAL_BYTES / 2, TOTAL_BYTES);
        (delay.as_millis(), group_bytes)
    }

    #[test]
    fn records_are_spread_over_the_interval_at_a_minimum_rate() {
        assert_eq!(
            plan_middle_group(1_000, 300, false),
            (75, PACED_GROUP_BYTES)
        );
        assert_eq!(
            plan_middle_group(60_000, 300, false),
            (700, PACED_GROUP_BYTES)
        );
    }

    #[test]
    fn a_late_or_urgent_checkpoint_writes_large_groups_without_a_pause() {
        assert_eq!(plan_middle_group(1_000, 400, false), (0, PACED_GROUP_BYTES));
        assert_eq!(
            plan_middle_group(1_000, 500, false),
            (0, SYNC_INTERVAL_BYTES)
        );
        assert_eq!(
            plan_middle_group(1_000, 300, true),
            (0, SYNC_INTERVAL_BYTES)
        );
    }
}
