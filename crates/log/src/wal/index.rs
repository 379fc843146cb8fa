//! The in-memory list of retained entries: where each is on disk, and a cache of the newest.

use std::collections::VecDeque;
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use openraft::LogIdOptionExt;

use super::frame::{EntryRecord, Frame};
use super::segment::Segment;
use crate::raft_types::{Entry, LogId, estimate_entry_size, get_term};
use crate::rejoin::get_epoch;

/// Unflushed entries are always cached. So are this many flushed ones, for applying and sending,
/// as far as the cache's size stays in range. A small cache keeps reusing warm memory.
const CACHED_ENTRY_COUNT: usize = 32;
const CACHE_BYTES: RangeInclusive<usize> = 1 << 20..=32 << 20;

/// The position of a flushed entry.
#[derive(Clone)]
pub(super) struct Location {
    pub(super) segment: Arc<Segment>,
    pub(super) offset: u64,
    pub(super) record: EntryRecord,
}

impl Location {
    /// It blocks on the disk, and overwrites `buffer`.
    pub(super) fn read_entry(&self, buffer: &mut Vec<u8>) -> io::Result<Entry> {
        self.segment
            .read(buffer, self.offset, self.record.length as usize)?;
        self.record.decode(buffer)
    }
}

/// Where to get an entry from.
pub(super) enum EntrySource {
    Cache(Entry),
    Disk(Location),
}

struct Slot {
    log_id: LogId,
    cached: Option<Entry>,
    location: Option<Location>,
    /// Bytes on disk up to the end of this entry's frame, counted from an arbitrary origin.
    end_position: u64,
}

/// The entries after `purged`. Each is cached, on disk, or both; the cached ones are a suffix, and
/// the flushed ones a prefix.
#[derive(Default)]
pub(super) struct EntryIndex {
    purged: Option<LogId>,
    slots: VecDeque<Slot>,
    cached_bytes: usize,
    /// The `end_position` of the purged entry.
    start_position: u64,
}

impl EntryIndex {
    pub(super) fn get_purged(&self) -> Option<LogId> {
        self.purged
    }

    pub(super) fn get_last(&self) -> Option<LogId> {
        self.slots.back().map(|slot| slot.log_id).or(self.purged)
    }

    /// Returns the id at `index`, which may be that of the last purged entry.
    pub(super) fn get_log_id(&self, index: u64) -> Option<LogId> {
        match index.checked_sub(self.purged.next_index()) {
            Some(offset) => self.slots.get(offset as usize).map(|slot| slot.log_id),
            None => self.purged.filter(|purged| purged.index == index),
        }
    }

    /// Returns the epochs of the retained entries, in ascending order.
    pub(super) fn list_epochs(&self) -> Vec<u32> {
        let get_slot_epoch = |slot: &Slot| get_epoch(get_term(&slot.log_id));
        let find_next_epoch = |&epoch: &u32| {
            let offset = self
                .slots
                .partition_point(|slot| get_slot_epoch(slot) <= epoch);
            self.slots.get(offset).map(get_slot_epoch)
        };
        std::iter::successors(self.slots.front().map(get_slot_epoch), find_next_epoch).collect()
    }

    /// Returns whether the log can be continued from `log_id`; `None` is the start of the log.
    pub(super) fn contains(&self, log_id: Option<LogId>) -> bool {
        match log_id {
            Some(log_id) => self.get_log_id(log_id.index) == Some(log_id),
            None => self.purged.is_none(),
        }
    }

    pub(super) fn append(&mut self, entry: Entry) {
        self.cached_bytes += estimate_entry_size(&entry);
        self.push_slot(entry.log_id, Some(entry));
    }

    /// Removes the entries after `log_id`.
    pub(super) fn truncate_after(&mut self, log_id: Option<LogId>) {
        let kept_count = self.count_slots_before(log_id.next_index());
        self.remove_slots(kept_count..self.slots.len());
    }

    /// Removes the entries up to `log_id`, which may be beyond the last entry.
    pub(super) fn purge_through(&mut self, log_id: LogId) {
        if Some(log_id.index) > self.purged.index() {
            let purged_count = self.count_slots_before(log_id.index + 1);
            self.start_position = self.get_position_after(purged_count);
            self.remove_slots(0..purged_count);
            self.purged = Some(log_id);
        }
    }

    /// Makes the log empty, ending at `log_id`.
    pub(super) fn reset(&mut self, log_id: Option<LogId>) {
        *self = Self {
            purged: log_id,
            ..Self::default()
        };
    }

    pub(super) fn get_last_flushed(&self) -> Option<LogId> {
        match self.count_flushed_slots().checked_sub(1) {
            Some(offset) => Some(self.slots[offset].log_id),
            None => self.purged,
        }
    }

    /// Returns the entries that are not on disk, and the id before them.
    pub(super) fn get_unflushed(&self) -> (Option<LogId>, Vec<Entry>) {
        let unflushed = self.slots.range(self.count_flushed_slots()..);
        (
            self.get_last_flushed(),
            unflushed.flat_map(|s| s.cached.clone()).collect(),
        )
    }

    /// Makes the next frame repeat the entries from `first_index` on. It reads those that are not
    /// cached from the disk.
    pub(super) fn mark_unflushed(&mut self, first_index: u64) -> io::Result<()> {
        let kept_count = self.count_slots_before(first_index);
        let mut buffer = Vec::new();
        for slot in self.slots.range_mut(kept_count..).rev() {
            if let (None, Some(location)) = (&slot.cached, &slot.location) {
                let entry = slot.cached.insert(location.read_entry(&mut buffer)?);
                self.cached_bytes += estimate_entry_size(entry);
            }
            slot.location = None;
        }
        Ok(())
    }

    /// Adds the entries of a frame that was read at `offset` of `segment`.
    pub(super) fn append_stored(&mut self, frame: &Frame, segment: &Arc<Segment>, offset: u64) {
        for record in &frame.table.records {
            self.push_slot(record.log_id, None);
        }
        self.mark_flushed(frame, segment, offset);
    }

    /// Records that `frame` is at `offset` of `segment`. Entries that were removed while it was
    /// being written are skipped.
    pub(super) fn mark_flushed(&mut self, frame: &Frame, segment: &Arc<Segment>, offset: u64) {
        let mut flushed_count = self.count_flushed_slots();
        let end_position = self.get_position_after(flushed_count) + frame.get_length();
        for (record, record_offset) in frame.iter_records() {
            if let Some(slot) = self.slots.get_mut(flushed_count)
                && slot.log_id == record.log_id
            {
                slot.end_position = end_position;
                slot.location = Some(Location {
                    segment: segment.clone(),
                    offset: offset + record_offset,
                    record,
                });
                flushed_count += 1;
            }
        }
        let first_cached = self.slots.partition_point(|slot| slot.cached.is_none());
        for offset in first_cached..flushed_count {
            let max_bytes = match flushed_count - offset <= CACHED_ENTRY_COUNT {
                true => *CACHE_BYTES.end(),
                false => *CACHE_BYTES.start(),
            };
            if self.cached_bytes <= max_bytes {
                break;
            }
            let evicted = self.slots[offset].cached.take();
            self.cached_bytes -= evicted.as_ref().map_or(0, estimate_entry_size);
        }
    }

    /// Returns the retained entries in `range`, stopping once they reach `max_bytes`.
    pub(super) fn find_entries(&self, range: Range<u64>, max_bytes: usize) -> Vec<EntrySource> {
        let start = self.count_slots_before(range.start);
        let end = self.count_slots_before(range.end).max(start);
        let mut sources = Vec::new();
        let mut total_bytes = 0;
        for slot in self.slots.range(start..end) {
            if total_bytes >= max_bytes {
                break;
            }
            if let Some(entry) = &slot.cached {
                total_bytes += estimate_entry_size(entry);
                sources.push(EntrySource::Cache(entry.clone()));
            } else if let Some(location) = &slot.location {
                total_bytes += location.record.length as usize;
                sources.push(EntrySource::Disk(location.clone()));
            }
        }
        sources
    }

    /// Returns the bytes on disk of the entries after `log_id`.
    pub(super) fn count_bytes_after(&self, log_id: Option<LogId>) -> u64 {
        let flushed_count = self.count_flushed_slots();
        let skipped_count = self.count_slots_before(log_id.next_index());
        self.get_position_after(flushed_count)
            - self.get_position_after(skipped_count.min(flushed_count))
    }

    /// Returns the newest entry that at least `retained_bytes` of log follow.
    pub(super) fn find_last_excess_entry(&self, retained_bytes: u64) -> Option<LogId> {
        let end_position = self.get_position_after(self.count_flushed_slots());
        let excess_count = self.slots.partition_point(|slot| {
            slot.location.is_some() && end_position - slot.end_position >= retained_bytes
        });
        Some(self.slots[excess_count.checked_sub(1)?].log_id)
    }

    fn push_slot(&mut self, log_id: LogId, cached: Option<Entry>) {
        assert_eq!(log_id.index, self.get_last().next_index(), "gap in the log");
        self.slots.push_back(Slot {
            log_id,
            cached,
            location: None,
            end_position: 0,
        });
    }

    fn remove_slots(&mut self, range: Range<usize>) {
        for entry in self.slots.drain(range).flat_map(|slot| slot.cached) {
            self.cached_bytes -= estimate_entry_size(&entry);
        }
    }

    fn count_slots_before(&self, index: u64) -> usize {
        (index.saturating_sub(self.purged.next_index()) as usize).min(self.slots.len())
    }

    fn count_flushed_slots(&self) -> usize {
        // The unflushed slots are few, and a binary search would miss the cache at each step.
        let last_offset = self.slots.iter().rposition(|slot| slot.location.is_some());
        last_offset.map_or(0, |offset| offset + 1)
    }

    fn get_position_after(&self, slot_count: usize) -> u64 {
        match slot_count.min(self.count_flushed_slots()).checked_sub(1) {
            Some(offset) => self.slots[offset].end_position,
            None => self.start_position,
        }
    }
}
