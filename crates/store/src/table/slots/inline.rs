//! The vectors that stay in memory.
//!
//! Each slot owns one *cell* of an array, at first the one with its own number. A
//! [compaction](super::vacancies) exchanges cells, so that the vacant slots own whole pages.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};

use tidegate_kernels::SegmentedArray;

pub(super) struct InlineVectors {
    cells: SegmentedArray<u8>,
    /// Each slot's number XOR that of its cell. It takes no memory until it is written.
    cell_masks: SegmentedArray<AtomicU32>,
    /// Whether any mask was written. Until then, an access does not wait for one.
    has_masks: AtomicBool,
}

impl InlineVectors {
    pub fn new(vector_bytes: usize) -> Self {
        Self {
            cells: SegmentedArray::new(vector_bytes),
            cell_masks: SegmentedArray::new(1),
            has_masks: AtomicBool::new(false),
        }
    }

    pub fn reserve_slots(&self, slot_count: usize) {
        self.cells.reserve_rows(slot_count);
        self.cell_masks.reserve_rows(slot_count);
    }

    #[inline(always)]
    pub fn get_cell(&self, slot: u32) -> u32 {
        match self.has_masks.load(Ordering::Acquire) {
            true => slot ^ self.cell_masks.get_row(slot as usize)[0].load(Ordering::Acquire),
            false => slot,
        }
    }

    pub fn set_cell(&self, slot: u32, cell: u32) {
        self.cell_masks.get_row(slot as usize)[0].store(slot ^ cell, Ordering::Release);
        if !self.has_masks.load(Ordering::Relaxed) {
            self.has_masks.store(true, Ordering::Release);
        }
    }

    #[inline(always)]
    pub fn get_address(&self, slot: u32) -> *const u8 {
        self.cells.get_row_pointer(self.get_cell(slot) as usize)
    }

    /// # Safety
    ///
    /// No other thread may use the cell of `slot`.
    #[inline]
    pub unsafe fn write_vector(&self, slot: u32, bytes: &[u8]) {
        // SAFETY: guaranteed by the caller.
        unsafe { self.cells.write_row(self.get_cell(slot) as usize, bytes) }
    }

    /// Copies the vector of `slot` into `cell`, and makes that its cell.
    ///
    /// # Safety
    ///
    /// No other thread may use `cell`, or write the vector.
    pub unsafe fn move_vector(&self, slot: u32, cell: u32) {
        let vector = self.cells.get_row(self.get_cell(slot) as usize);
        // SAFETY: guaranteed by the caller.
        unsafe { self.cells.write_row(cell as usize, vector) };
        self.set_cell(slot, cell);
    }

    /// Returns the pages within `cells` to the operating system.
    ///
    /// # Safety
    ///
    /// No other thread may use those cells.
    pub unsafe fn discard_cells(&self, cells: Range<u32>) {
        // SAFETY: guaranteed by the caller.
        unsafe {
            self.cells
                .discard_rows(cells.start as usize..cells.end as usize)
        }
    }
}
