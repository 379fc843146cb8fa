//! Paces a replica whose log has more attribute updates than its memory can take at once.
//!
//! An update copies its row. The copy is freed only after a checkpoint and the indexes have passed
//! it, and a replica that catches up outruns both. The leader admitted the updates by its own state.

use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(1);
/// The copies of one window may take the free memory divided by this.
const FREE_MEMORY_DIVISOR: u64 = 4;
/// Committed entries must apply, however little memory is free.
const MIN_WINDOW_BYTES: u64 = 16 << 20;
/// Assumed until the node has measured its memory.
const DEFAULT_FREE_BYTES: u64 = 512 << 20;

/// All times are on the boot clock.
#[derive(Default)]
pub(crate) struct CopyPacer {
    window_end: Duration,
    /// What the current window may still copy.
    remaining_bytes: u64,
    is_pause_due: bool,
}

impl CopyPacer {
    /// Records an entry that has copied `copied_bytes` at `now`.
    pub(crate) fn record_copy(
        &mut self,
        now: Duration,
        copied_bytes: u64,
        free_bytes: Option<u64>,
    ) {
        if now >= self.window_end {
            let share_bytes = free_bytes.unwrap_or(DEFAULT_FREE_BYTES) / FREE_MEMORY_DIVISOR;
            (self.window_end, self.remaining_bytes) =
                (now + WINDOW, share_bytes.max(MIN_WINDOW_BYTES));
        }
        self.remaining_bytes = self.remaining_bytes.saturating_sub(copied_bytes);
        self.is_pause_due = self.remaining_bytes == 0;
    }

    pub(crate) fn is_pause_due(&self) -> bool {
        self.is_pause_due
    }

    /// Returns how long to wait before the next entry.
    pub(crate) fn take_pause(&mut self, now: Duration) -> Option<Duration> {
        std::mem::take(&mut self.is_pause_due).then(|| self.window_end.saturating_sub(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_take_a_quarter_of_the_free_memory_in_each_window() {
        let (mut pacer, mut now) = (CopyPacer::default(), Duration::ZERO);
        for (free_mib, expected_mib) in [(None, 128), (Some(400), 100), (Some(0), 16)] {
            let mut copied_mib = 0;
            while !pacer.is_pause_due() {
                pacer.record_copy(now, 1 << 20, free_mib.map(|mib| mib << 20));
                copied_mib += 1;
            }
            assert_eq!(copied_mib, expected_mib);
            assert_eq!(pacer.take_pause(now + WINDOW / 4), Some(WINDOW * 3 / 4));
            assert_eq!(pacer.take_pause(now), None);
            now += WINDOW;
        }
    }
}
