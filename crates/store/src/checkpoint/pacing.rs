//! Spreads the writes of a checkpoint over time, so that they do not queue ahead of the log's.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::StoreError;

/// A checkpoint is never slowed below this rate, so small ones finish at once.
const MIN_BYTES_PER_SECOND: f64 = (32 << 20) as f64;

/// Shorter delays accumulate, because each sleep costs a wake-up.
const MIN_SLEEP: Duration = Duration::from_millis(20);

/// The writer's requests to one checkpoint.
#[derive(Default)]
pub(super) struct JobControl {
    pub is_urgent: AtomicBool,
    pub is_cancelled: AtomicBool,
}

pub(super) struct Pacer {
    control: Arc<JobControl>,
    bytes_per_second: f64,
    start: Instant,
    written_bytes: usize,
}

impl Pacer {
    pub fn new(control: Arc<JobControl>, bytes_per_second: f64) -> Self {
        Self {
            control,
            bytes_per_second: bytes_per_second.max(MIN_BYTES_PER_SECOND),
            start: Instant::now(),
            written_bytes: 0,
        }
    }

    /// Waits until `size_bytes` more are within the rate. Fails if the checkpoint is cancelled.
    pub fn record_progress(&mut self, size_bytes: usize) -> Result<(), StoreError> {
        self.written_bytes += size_bytes;
        let scheduled = Duration::from_secs_f64(self.written_bytes as f64 / self.bytes_per_second);
        let delay = scheduled.saturating_sub(self.start.elapsed());
        if delay >= MIN_SLEEP && !self.control.is_urgent.load(Ordering::Relaxed) {
            thread::sleep(delay.min(2 * MIN_SLEEP));
        }
        if self.control.is_cancelled.load(Ordering::Relaxed) {
            return Err(StoreError::Cancelled);
        }
        Ok(())
    }
}
