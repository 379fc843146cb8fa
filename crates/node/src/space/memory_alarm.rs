//! Decides whether the memory of a log node or an index node is too low for more rows.

use super::MEMORY_ALARM_RATIO;

/// The alarm's ratio while new rows can reuse the memory of rows that were deleted under it.
const MEMORY_REUSE_RATIO: f64 = 0.85;

/// The slots of deleted rows stay resident, so the used memory alone would never end the alarm.
#[derive(Default)]
pub(crate) struct MemoryAlarm {
    /// The rows when the memory last rose above [`MEMORY_ALARM_RATIO`].
    initial_row_count: Option<usize>,
}

impl MemoryAlarm {
    /// Records `used_ratio`, and returns whether the alarm is raised.
    pub fn record_usage(&mut self, used_ratio: f64, count_rows: impl FnOnce() -> usize) -> bool {
        if used_ratio < MEMORY_ALARM_RATIO {
            self.initial_row_count = None;
            return false;
        }
        let row_count = count_rows();
        row_count >= *self.initial_row_count.get_or_insert(row_count)
            || used_ratio >= MEMORY_REUSE_RATIO
    }

    /// Returns whether the last recorded ratio was at least [`MEMORY_ALARM_RATIO`].
    pub fn is_ratio_exceeded(&self) -> bool {
        self.initial_row_count.is_some()
    }
}
