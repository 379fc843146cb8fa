//! Fills a table from several threads before any reader exists.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use tidegate_core::{CollectionSettings, Timestamp};

use super::external::FileReferences;
use super::text::TextPool;
use super::{RowContent, SlotMemory, SlotWriter, Slots};
use crate::checksum::compute_row_checksum;

pub(crate) struct SlotLoader {
    slots: Slots,
    checksum_sum: AtomicU64,
}

impl SlotLoader {
    pub fn new(settings: CollectionSettings, slot_count: usize) -> Self {
        let (memory, external) = (SlotMemory::new(settings), Mutex::default());
        memory.reserve(slot_count);
        Self {
            slots: Slots {
                memory,
                external,
                redirection_lock: Mutex::default(),
            },
            checksum_sum: AtomicU64::new(0),
        }
    }

    /// Returns a handle for one thread.
    pub fn start_batch(&self) -> SlotBatch<'_> {
        SlotBatch {
            loader: self,
            text_pool: TextPool::default(),
            files: FileReferences::default(),
            checksum_sum: 0,
        }
    }

    /// Returns the table, and the wrapping sum of the checksums of its rows.
    pub(in crate::table) fn finish(self) -> (SlotWriter, u64) {
        let writer = SlotWriter {
            slots: Arc::new(self.slots),
            vacancies: Default::default(),
            text_pool: TextPool::default(),
            elided_attributes: String::new(),
        };
        (writer, self.checksum_sum.into_inner())
    }
}

/// Writes to what the threads share only when it is dropped.
pub(crate) struct SlotBatch<'a> {
    loader: &'a SlotLoader,
    text_pool: TextPool,
    files: FileReferences,
    checksum_sum: u64,
}

impl SlotBatch<'_> {
    /// Fills the vacant `slot` with a version that is live from `timestamp` on.
    pub fn write(&mut self, slot: u32, row: &RowContent<'_>, timestamp: Timestamp) {
        let memory = &self.loader.slots.memory;
        let text = self.text_pool.create(row, &mut self.files);
        let previous_text = memory.get_version(slot).text.swap(text, Ordering::AcqRel);
        assert!(previous_text.is_null(), "slot {slot} is not vacant");
        // SAFETY: the swap claimed the slot for this thread.
        unsafe { memory.write(slot, text, row.vector, &mut self.files) };
        memory.start_lifetime(slot, timestamp);
        let checksum = compute_row_checksum(row.checksum, timestamp);
        self.checksum_sum = self.checksum_sum.wrapping_add(checksum);
    }
}

impl Drop for SlotBatch<'_> {
    fn drop(&mut self) {
        self.loader.slots.external.lock().files.add_all(&self.files);
        (self.loader.checksum_sum).fetch_add(self.checksum_sum, Ordering::Relaxed);
    }
}
