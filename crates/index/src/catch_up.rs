//! The progress of indexes that do not serve yet.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// How far the indexes have come since they stopped serving.
#[derive(Clone, Copy, Debug)]
pub struct CatchUpProgress {
    /// The rows taken into vector indexes.
    pub indexed_rows: u64,
    /// Those and the backlog, which can still grow.
    pub total_rows: u64,
    /// The time left at the rate so far, once there is one.
    pub remaining: Option<Duration>,
}

/// Measures the indexing rate during a catch-up.
#[derive(Default)]
pub(crate) struct CatchUpTracker {
    /// The start of the current catch-up, and the rows indexed since.
    progress: Mutex<Option<(Instant, u64)>>,
}

impl CatchUpTracker {
    pub fn set_ready(&self, is_ready: bool) {
        let mut progress = self.progress.lock();
        match (is_ready, *progress) {
            (false, None) => *progress = Some((Instant::now(), 0)),
            (true, Some((start_time, indexed_rows))) => {
                tracing::info!(indexed_rows, duration = ?start_time.elapsed(), "the indexes have caught up");
                *progress = None;
            }
            _ => {}
        }
    }

    pub fn add_indexed_rows(&self, row_count: usize) {
        if let Some((_, indexed_rows)) = &mut *self.progress.lock() {
            *indexed_rows += row_count as u64;
        }
    }

    pub fn get_progress(&self, backlog_rows: u64) -> CatchUpProgress {
        let (start_time, indexed_rows) = self.progress.lock().unwrap_or((Instant::now(), 0));
        CatchUpProgress {
            indexed_rows,
            total_rows: indexed_rows + backlog_rows,
            remaining: (indexed_rows > 0).then(|| {
                start_time
                    .elapsed()
                    .mul_f64(backlog_rows as f64 / indexed_rows as f64)
            }),
        }
    }
}
