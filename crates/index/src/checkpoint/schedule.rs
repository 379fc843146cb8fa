//! Decides when an index is saved, and when its base is rewritten.

use std::time::{Duration, Instant};

use tidegate_store::has_external_vectors;

use super::header::Header;

/// Fewer rows than this are indexed faster than a file is written.
pub(super) const MIN_SAVED_ROWS: u64 = 1_024;
/// The most saves on one base. A save is due once this fraction of the rows is unsaved.
const MAX_SAVE_COUNT: u64 = 1_024;
/// The least time between saves of an index that keeps changing.
const BUSY_INTERVAL: Duration = Duration::from_secs(5);
/// The same in units of the last save's duration, up to [`MAX_INTERVAL`].
const BUSY_IDLE_RATIO: u32 = 10;
const MAX_INTERVAL: Duration = Duration::from_secs(60);
/// An image may grow to this multiple of a new base. Where vectors stay on disk, the images are most
/// of what a start reads. Elsewhere the CPU time of a rewrite matters more.
const MAX_GROWTH: f64 = 3.0;
const MAX_GROWTH_WITH_EXTERNAL_VECTORS: f64 = 1.25;
/// The size of a new base is extrapolated from one with at least this fraction of the rows.
const MAX_ROW_GROWTH: u64 = 4;

#[derive(Default)]
pub(super) struct SaveSchedule {
    polled_row_count: u64,
    next_busy_save: Option<Instant>,
}

impl SaveSchedule {
    /// `is_outdated` stands for a change other than the `unsaved_count` rows.
    pub fn is_save_due(
        &mut self,
        unsaved_count: u64,
        row_count: u64,
        is_outdated: bool,
        now: Instant,
    ) -> bool {
        let is_quiet =
            std::mem::replace(&mut self.polled_row_count, unsaved_count) == unsaved_count;
        let has_enough_rows = unsaved_count >= MIN_SAVED_ROWS.max(row_count / MAX_SAVE_COUNT);
        has_enough_rows && is_quiet
            || (has_enough_rows || is_outdated) && self.next_busy_save <= Some(now)
    }

    pub fn record_attempt(&mut self, start_time: Instant, now: Instant) {
        let interval = ((now - start_time) * BUSY_IDLE_RATIO).clamp(BUSY_INTERVAL, MAX_INTERVAL);
        *self = Self {
            polled_row_count: 0,
            next_busy_save: Some(now + interval),
        };
    }
}

/// Returns whether an image of an index with `row_count` rows should be replaced by a new base.
pub(super) fn is_base_due(header: &Header, row_count: u64) -> bool {
    let base = header.base;
    let max_growth = match has_external_vectors(header.settings.dimension) {
        true => MAX_GROWTH_WITH_EXTERNAL_VECTORS,
        false => MAX_GROWTH,
    };
    let new_base_bytes = base.size_bytes as f64 * row_count as f64 / base.row_count as f64;
    header.size_bytes as f64 > max_growth * new_base_bytes
        || row_count > MAX_ROW_GROWTH * base.row_count
        || base.later_save_count >= MAX_SAVE_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_index_is_saved_at_intervals_and_a_quiet_one_at_once() {
        let (mut schedule, start_time) = (SaveSchedule::default(), Instant::now());
        schedule.record_attempt(start_time, start_time + Duration::from_secs(2));
        let mut is_due = |unsaved_count, elapsed_s| {
            let now = start_time + Duration::from_secs(elapsed_s);
            schedule.is_save_due(unsaved_count, 3_000_000, false, now)
        };
        assert!(!is_due(2_000, 100) && !is_due(2_000, 101));
        assert!(!is_due(4_000_000, 21));
        assert!(is_due(4_000_000, 21));
        assert!(is_due(3_000, 22));
    }
}
