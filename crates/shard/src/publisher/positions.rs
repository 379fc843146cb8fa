//! The oldest timestamp from which a copy that catches up still needs the changes.
//!
//! Without those changes a snapshot is followed by another, which lists all rows again. A pull does
//! not identify its copy, so each position counts until a timeout.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidegate_core::Timestamp;

pub(super) struct CatchUpPositions {
    timeout: Duration,
    /// A sliding-window minimum: both the times and the positions ascend.
    positions: Mutex<VecDeque<(Instant, Timestamp)>>,
}

impl CatchUpPositions {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            positions: Mutex::default(),
        }
    }

    /// Records that a copy needs the changes after `position`.
    pub fn record_position(&self, position: Timestamp) {
        let mut positions = self.positions.lock();
        while positions
            .pop_back_if(|(_, other)| *other >= position)
            .is_some()
        {}
        positions.push_back((Instant::now(), position));
    }

    /// Records `position` only during a catch-up, so that a burst of writes alone grows no ring.
    pub fn extend_catch_up(&self, position: Timestamp) {
        if self.find_oldest_position().is_some() {
            self.record_position(position);
        }
    }

    pub fn find_oldest_position(&self) -> Option<Timestamp> {
        let mut positions = self.positions.lock();
        while positions
            .pop_front_if(|(time, _)| time.elapsed() > self.timeout)
            .is_some()
        {}
        positions.front().map(|&(_, position)| position)
    }
}
