//! Orders tables by when they next have memory to reclaim, so that the others cost nothing.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use smallvec::SmallVec;
use tidegate_core::Timestamp;

/// Holds at most one timestamp for each table key.
#[derive(Default)]
pub(crate) struct TableSchedule {
    /// An entry that disagrees with `timestamps` was superseded.
    queue: BinaryHeap<Reverse<(Timestamp, usize)>>,
    timestamps: Vec<Option<Timestamp>>,
}

impl TableSchedule {
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Makes `key` due at `timestamp`, unless it is due earlier.
    pub fn schedule(&mut self, key: usize, timestamp: Timestamp) {
        if self.timestamps.len() <= key {
            self.timestamps.resize(key + 1, None);
        }
        if self.timestamps[key].is_none_or(|scheduled| timestamp < scheduled) {
            self.timestamps[key] = Some(timestamp);
            self.queue.push(Reverse((timestamp, key)));
        }
    }

    /// Removes the earliest keys for as long as their timestamps pass `is_due`.
    pub fn take_due(&mut self, is_due: impl Fn(Timestamp) -> bool) -> SmallVec<[usize; 8]> {
        let mut keys = SmallVec::new();
        while let Some(&Reverse((timestamp, key))) = self.queue.peek()
            && is_due(timestamp)
        {
            self.queue.pop();
            if self.timestamps[key]
                .take_if(|scheduled| *scheduled == timestamp)
                .is_some()
            {
                keys.push(key);
            }
        }
        keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_is_due_once_at_its_earliest_timestamp() {
        let mut schedule = TableSchedule::default();
        for (key, timestamp) in [(3, 5), (3, 9), (0, 7), (1, 8), (1, 2)] {
            schedule.schedule(key, Timestamp(timestamp));
        }
        assert_eq!(schedule.take_due(|timestamp| timestamp.0 <= 5)[..], [1, 3]);
        assert_eq!(schedule.take_due(|_| true)[..], [0]);
        assert!(schedule.is_empty());
    }
}
