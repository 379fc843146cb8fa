//! The rows that are committed but not yet in the main structure of an index.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, RwLock};
use tidegate_core::Timestamp;
use tidegate_store::Slot;

/// Replaces the slot of a discarded entry.
const DISCARDED_SLOT: Slot = Slot::NONE;
/// The most entries that [`Backlog::discard`] visits without letting the store append.
const ENTRIES_PER_LOCK: usize = 4_096;

/// A queue of slots in commit order. Its first `tail_limit` entries are the *tail*, which readers scan;
/// a row beyond the tail stops the watermark.
///
/// A row leaves the queue only after the main structure holds it. A reader that copies the tail
/// first and searches the main structure second therefore sees every row at least once.
///
/// Only the indexer thread removes rows.
pub(crate) struct Backlog {
    queue: RwLock<Queue>,
    positions: Mutex<Positions>,
    tail_limit: usize,
    /// The lowest timestamp that the index can serve. It is the maximum until the index holds the
    /// rows that preceded the queue.
    floor: AtomicU64,
}

/// A queued row. Another version that reuses the slot has another position.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct TailRow {
    pub slot: Slot,
    pub position: u32,
}

#[derive(Default)]
struct Queue {
    /// The first entry is never a discarded one, and at most half of them are.
    entries: VecDeque<Entry>,
    discarded_count: usize,
    /// The position of the first entry. No position is used twice until they wrap.
    first_position: u32,
}

/// Finds the entry of a slot. It is filled on demand, because only a lagging index discards rows.
#[derive(Default)]
struct Positions {
    by_slot: Vec<u32>,
    /// How many entries at the front of the queue `by_slot` covers.
    entry_count: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    slot: Slot,
    /// The timestamp of the change batch before the one that inserted the row.
    previous_timestamp: Timestamp,
}

impl Queue {
    /// Removes `row_count` rows from the front, and returns the number of entries removed.
    fn pop_front(&mut self, mut row_count: usize) -> usize {
        let is_retained = |entry: &Entry| {
            let is_row = entry.slot != DISCARDED_SLOT;
            let is_retained = is_row && row_count == 0;
            row_count = row_count.saturating_sub(usize::from(is_row));
            self.discarded_count -= usize::from(!is_row);
            is_retained
        };
        let entry_count = self
            .entries
            .iter()
            .position(is_retained)
            .unwrap_or(self.entries.len());
        self.entries.drain(..entry_count);
        self.first_position = self.first_position.wrapping_add(entry_count as u32);
        entry_count
    }
}

impl Backlog {
    pub fn new(tail_limit: usize, floor: Timestamp) -> Self {
        Self {
            queue: RwLock::default(),
            positions: Mutex::default(),
            tail_limit,
            floor: AtomicU64::new(floor.0),
        }
    }

    pub fn get_row_count(&self) -> usize {
        let queue = self.queue.read();
        queue.entries.len() - queue.discarded_count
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

    /// Appends the rows of one change batch and returns the new number of entries.
    pub fn push(&self, slots: &[Slot], previous_timestamp: Timestamp) -> usize {
        let entries = &mut self.queue.write().entries;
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
        let entries = &self.queue.read().entries;
        entries
            .get(index)
            .map_or(Timestamp::MAX, |entry| entry.previous_timestamp)
    }

    /// Returns the queued slots that were committed through `watermark`.
    pub fn copy_tail(&self, watermark: Timestamp) -> Vec<Slot> {
        self.copy_front(watermark, usize::MAX)
    }

    /// Like [`Self::copy_tail`], with the position of each row.
    pub fn copy_tail_rows(&self, watermark: Timestamp) -> Vec<TailRow> {
        let queue = self.queue.read();
        let end = (queue.entries).partition_point(|entry| entry.previous_timestamp < watermark);
        let rows = queue.entries.range(..end).enumerate();
        let mut rows = Vec::from_iter(rows.map(|(index, entry)| TailRow {
            slot: entry.slot,
            position: queue.first_position.wrapping_add(index as u32),
        }));
        if queue.discarded_count > 0 {
            rows.retain(|row| row.slot != DISCARDED_SLOT);
        }
        rows
    }

    /// Returns the oldest slots that were committed through `timestamp`: at most `row_count`, and
    /// the rest of the change batch that the last one belongs to.
    pub fn copy_front(&self, timestamp: Timestamp, row_count: usize) -> Vec<Slot> {
        let queue = self.queue.read();
        let entries = &queue.entries;
        let limit = entries.get(row_count - 1).map_or(timestamp, |last| {
            last.previous_timestamp.next().min(timestamp)
        });
        let end = entries.partition_point(|entry| entry.previous_timestamp < limit);
        let mut slots: Vec<Slot> = entries.range(..end).map(|entry| entry.slot).collect();
        if queue.discarded_count > 0 {
            slots.retain(|&slot| slot != DISCARDED_SLOT);
        }
        slots
    }

    /// Drops the oldest `row_count` rows, which the main structure now holds.
    ///
    /// Returns the number of entries visited.
    pub fn pop_front(&self, row_count: usize) -> usize {
        let (mut positions, mut queue) = (self.positions.lock(), self.queue.write());
        let mut visited_count = queue.pop_front(row_count);
        positions.entry_count = positions.entry_count.saturating_sub(visited_count);
        if 2 * queue.discarded_count > queue.entries.len() {
            visited_count += queue.entries.len();
            queue.first_position = (queue.first_position).wrapping_add(queue.entries.len() as u32);
            queue.entries.retain(|entry| entry.slot != DISCARDED_SLOT);
            (queue.discarded_count, positions.entry_count) = (0, 0);
        }
        let entries = &mut queue.entries;
        if entries.len() <= self.tail_limit && entries.capacity() > 4 * self.tail_limit {
            entries.shrink_to(self.tail_limit);
            *positions = Positions::default();
        }
        visited_count
    }

    /// Drops rows that expired before they were indexed, in amortized constant time for each. Slots
    /// that are not queued are ignored. Returns the number of entries visited.
    pub fn discard(&self, slots: &[Slot]) -> usize {
        let mut positions = self.positions.lock();
        let visited_count = self.record_positions(&mut positions);
        for slots in slots.chunks(ENTRIES_PER_LOCK) {
            let queue = &mut *self.queue.write();
            for &slot in slots {
                let position = positions.by_slot.get(slot.to_index()).copied().unwrap_or(0);
                let index = position.wrapping_sub(queue.first_position) as usize;
                if let Some(entry) = queue
                    .entries
                    .get_mut(index)
                    .filter(|entry| entry.slot == slot)
                {
                    entry.slot = DISCARDED_SLOT;
                    queue.discarded_count += 1;
                }
            }
        }
        drop(positions);
        visited_count + slots.len() + self.pop_front(0)
    }

    /// Extends `positions` to the entries that are queued now, and returns how many it added.
    fn record_positions(&self, positions: &mut Positions) -> usize {
        let (start, end) = (positions.entry_count, self.queue.read().entries.len());
        for first in (start..end).step_by(ENTRIES_PER_LOCK) {
            let queue = self.queue.read();
            for index in first..end.min(first + ENTRIES_PER_LOCK) {
                let slot = match queue.entries[index].slot {
                    DISCARDED_SLOT => continue,
                    slot => slot.to_index(),
                };
                if slot >= positions.by_slot.len() {
                    positions.by_slot.resize(slot + 1, 0);
                }
                positions.by_slot[slot] = queue.first_position.wrapping_add(index as u32);
            }
        }
        positions.entry_count = end;
        end - start
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn watermark_stops_before_the_batch_that_overflows_the_tail() {
        let backlog = Backlog::new(3, Timestamp(10));
        backlog.push(&[Slot(1), Slot(2)], Timestamp(10));
        assert_eq!(backlog.get_watermark(Timestamp(20)), Timestamp(20));
        backlog.push(&[Slot(3), Slot(4)], Timestamp(20));
        backlog.push(&[Slot(5)], Timestamp(30));
        assert_eq!(backlog.get_watermark(Timestamp(40)), Timestamp(20));
        assert_eq!(backlog.copy_tail(Timestamp(20)), [1, 2].map(Slot));
        assert_eq!(backlog.copy_front(Timestamp(40), 3), [1, 2, 3, 4].map(Slot));

        backlog.pop_front(1);
        backlog.discard(&[Slot(4)]);
        assert_eq!(backlog.get_row_count(), 3);
        assert_eq!(backlog.get_watermark(Timestamp(40)), Timestamp(30));
        assert_eq!(backlog.copy_tail(Timestamp(40)), [2, 3, 5].map(Slot));
        backlog.pop_front(1);
        assert_eq!(backlog.get_watermark(Timestamp(40)), Timestamp(40));
        assert_eq!(backlog.copy_tail(Timestamp(40)), [3, 5].map(Slot));

        backlog.set_floor(Timestamp::MAX);
        assert_eq!(backlog.get_watermark(Timestamp::MAX), Timestamp::ZERO);
        backlog.set_floor(Timestamp(41));
        assert_eq!(backlog.get_watermark(Timestamp(40)), Timestamp::ZERO);
    }

    #[test]
    fn a_reused_slot_has_a_new_position_after_discarded_entries_are_removed() {
        let backlog = Backlog::new(8, Timestamp::ZERO);
        backlog.push(&[1, 2, 3].map(Slot), Timestamp(1));
        let old_rows = backlog.copy_tail_rows(Timestamp::MAX);
        backlog.discard(&[2, 3].map(Slot));
        backlog.push(&[2, 3].map(Slot), Timestamp(2));
        let rows = backlog.copy_tail_rows(Timestamp::MAX);
        assert!(rows.iter().map(|row| row.slot).eq([1, 2, 3].map(Slot)));
        assert!(rows[1..].iter().all(|row| !old_rows.contains(row)));
    }

    #[test]
    fn discarding_visits_a_constant_number_of_entries_for_each_row() {
        const ROW_COUNT: u32 = 50_000;
        const ROUND_COUNT: usize = 5_000;
        const ROWS_PER_ROUND: usize = 40;
        let mut random = StdRng::seed_from_u64(1);
        let backlog = Backlog::new(2_048, Timestamp::ZERO);
        // For each slot, the round in which it was last pushed.
        let mut rounds = vec![0; ROW_COUNT as usize];
        backlog.push(&Vec::from_iter((0..ROW_COUNT).map(Slot)), Timestamp::ZERO);
        let mut visited_count = 0;
        for round in 1..=ROUND_COUNT {
            let sample = rand::seq::index::sample(&mut random, ROW_COUNT as usize, ROWS_PER_ROUND);
            let mut slots: Vec<Slot> = sample.iter().map(Slot::from_index).collect();
            visited_count += backlog.discard(&slots);
            let indexed_slots = backlog.copy_front(Timestamp::MAX, 1)[..1].to_vec();
            backlog.pop_front(1);
            slots.extend(indexed_slots);
            slots.sort_unstable();
            slots
                .iter()
                .for_each(|&slot| rounds[slot.to_index()] = round);
            backlog.push(&slots, Timestamp(round as u64));
            assert_eq!(backlog.get_row_count(), ROW_COUNT as usize);
        }
        let mut expected = Vec::from_iter((0..ROW_COUNT).map(Slot));
        expected.sort_by_key(|&slot| rounds[slot.to_index()]);
        assert_eq!(backlog.copy_tail(Timestamp::MAX), expected);
        let discarded_count = ROUND_COUNT * ROWS_PER_ROUND;
        assert!(
            visited_count < 6 * discarded_count,
            "{visited_count} entries were visited to discard {discarded_count} rows"
        );
    }
}
