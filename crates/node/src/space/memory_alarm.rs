//! Decides whether the memory of a log node or an index node is too low for more rows.

use super::{MEMORY_ALARM_RATIO, MEMORY_EXHAUSTED_RATIO};

/// The alarm's ratio while new rows can reuse the memory of rows that were deleted under it.
const MEMORY_REUSE_RATIO: f64 = 0.85;
/// Above that ratio, more than one of this many rows must be deleted.
const LARGE_DELETE_DIVISOR: usize = 8;

/// The slots of deleted rows stay resident, so the used memory alone would never end the alarm.
/// Deletes end it instead, until the rows are back or the memory grows further.
#[derive(Default)]
pub(crate) struct MemoryAlarm {
    /// The rows when the memory last rose above [`MEMORY_ALARM_RATIO`].
    initial_row_count: Option<usize>,
    /// Replaces [`MEMORY_REUSE_RATIO`] after a large delete above it.
    reuse_ratio: Option<f64>,
    /// The most rows while the memory was above the current reuse ratio.
    peak_row_count: usize,
}

impl MemoryAlarm {
    /// Records `used_ratio`, and returns whether the alarm is raised.
    pub fn record_usage(&mut self, used_ratio: f64, count_rows: impl FnOnce() -> usize) -> bool {
        if used_ratio < MEMORY_ALARM_RATIO {
            *self = Self::default();
            return false;
        }
        let row_count = count_rows();
        let initial_row_count = *self.initial_row_count.get_or_insert(row_count);
        if used_ratio >= self.reuse_ratio.unwrap_or(MEMORY_REUSE_RATIO) {
            self.peak_row_count = self.peak_row_count.max(row_count);
            if self.peak_row_count - row_count <= self.peak_row_count / LARGE_DELETE_DIVISOR
                || used_ratio >= MEMORY_EXHAUSTED_RATIO
            {
                return true;
            }
            // Rows of other collections reuse no slot. They get half of the remaining margin.
            self.reuse_ratio = Some(used_ratio.midpoint(MEMORY_EXHAUSTED_RATIO));
            self.peak_row_count = 0;
        }
        row_count >= initial_row_count
    }

    /// Returns whether the last recorded ratio was at least [`MEMORY_ALARM_RATIO`].
    pub fn is_ratio_exceeded(&self) -> bool {
        self.initial_row_count.is_some()
    }
}
