//! The rows that are committed but not yet in the main structure of an index.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use tidegate_core::Timestamp;

use crate::slot_set::SlotSet;

/// A queue of slots in commit order. Its first `tail_limit` rows are the *tail*, which readers scan
/// exactly; a row beyond the tail stops the watermark.
///
/// A row leaves the queue only after the main structure holds it. A reader that copies the tail
/// first and searches the main structure second therefore sees every row at least once.
pub(crate) struct Backlog {
    entries: RwLock<VecDeque<Entry>>,
    tail_limit: usize,
    /// The lowest timestamp that the index can serve. It is the maximum until the index holds the
    /// rows that preceded the queue.
    floor: AtomicU64,
}

#[derive(Clone, Copy)]
struct Entry {
    slot: u32,
    /// The timestamp of the change batch before the one that inserted the row.
    previous_timestamp: Timestamp,
}

impl Backlog {
    pub fn new(tail_limit: usize, floor: Timestamp) -> Self {
        Self {
            entries: RwLock::default(),
            tail_limit,
            floor: AtomicU64::new(floor.0),
        }
    }

    pub fn get_row_count(&self) -> usize {
        self.entries.read().len()
    }

    pub fn get_tail_limit(&self) -> usize {
        self.tail_limit
    }

    pub fn get_floor(&self) -> Timestamp {
        Timestamp(self.floor.load(Ordering::Acquire))
    }

    pub fn set_floor(&self, floor: Timestamp) {
        self.floor.store(floor.0, Ordering::Release);
    }

    /// Appends the rows of one change batch and returns the new row count.
    pub fn push(&self, slots: &[u32], previous_timestamp: Timestamp) -> usize {
        let mut entries = self.entries.write();
        entries.extend(slots.iter().map(|&slot| Entry {
            slot,
            previous_timestamp,
        }));
        entries.len()
    }

    /// Returns the timestamp through which the main structure and the tail cover every row, or zero
    /// if that is below the floor. All changes through `available` must have been pushed.
    pub fn get_watermark(&self, available: Timestamp) -> Timestamp {
        let floor = self.get_floor();
        let watermark = self.get_timestamp_before(self.tail_limit).min(available);
        if floor != Timestamp::MAX && watermark >= floor {
            watermark
        } else {
            Timestamp::ZERO
        }
    }

    /// Returns the timestamp through which the main structure alone covers every pushed row.
    pub fn get_indexed_timestamp(&self) -> Timestamp {
        self.get_timestamp_before(0)
    }

    fn get_timestamp_before(&self, index: usize) -> Timestamp {
        let entries = self.entries.read();
        entries
            .get(index)
            .map_or(Timestamp::MAX, |entry| entry.previous_timestamp)
    }

    /// Returns the queued slots that were committed through `watermark`.
    pub fn copy_tail(&self, watermark: Timestamp) -> Vec<u32> {
        self.copy_front(watermark, usize::MAX)
    }

    /// Returns the oldest slots that were committed through `timestamp`: `row_count` of them, and
    /// the rest of the change batch that the last one belongs to.
    pub fn copy_front(&self, timestamp: Timestamp, row_count: usize) -> Vec<u32> {
        let entries = self.entries.read();
        let limit = entries.get(row_count - 1).map_or(timestamp, |last| {
            last.previous_timestamp.next().min(timestamp)
        });
        let end = entries.partition_point(|entry| entry.previous_timestamp < limit);
        entries.range(..end).map(|entry| entry.slot).collect()
    }

    /// Drops the oldest `row_count` rows, which the main structure now holds.
    pub fn pop_front(&self, row_count: usize) {
        let mut entries = self.entries.write();
        entries.drain(..row_count);
        if entries.len() <= self.tail_limit && entries.capacity() > 4 * self.tail_limit {
            entries.shrink_to(self.tail_limit);
        }
    }

    /// Drops rows that expired before they were indexed.
    pub fn discard(&self, slots: &SlotSet) {
        self.entries
            .write()
            .retain(|entry| !slots.contains(entry.slot));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn watermark_stops_before_the_batch_that_overflows_the_tail() {
        let backlog = Backlog::new(3, Timestamp(10));
        backlog.push(&[1, 2], Timestamp(10));
        assert_eq!(backlog.get_watermark(Timestamp(20)), Timestamp(20));
        backlog.push(&[3, 4], Timestamp(20));
        backlog.push(&[5], Timestamp(30));
        assert_eq!(backlog.get_watermark(Timestamp(40)), Timestamp(20));
        assert_eq!(backlog.copy_tail(Timestamp(20)), [1, 2]);
        assert_eq!(backlog.copy_front(Timestamp(40), 3), [1, 2, 3, 4]);

        backlog.pop_front(1);
        backlog.discard(&[4].into_iter().collect());
        assert_eq!(backlog.get_watermark(Timestamp(40)), Timestamp(40));
        assert_eq!(backlog.copy_tail(Timestamp(40)), [2, 3, 5]);

        backlog.set_floor(Timestamp::MAX);
        assert_eq!(backlog.get_watermark(Timestamp::MAX), Timestamp::ZERO);
        backlog.set_floor(Timestamp(41));
        assert_eq!(backlog.get_watermark(Timestamp(40)), Timestamp::ZERO);
    }
}
