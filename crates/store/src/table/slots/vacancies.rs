//! The vacant slots of a table, and the compaction that returns the memory of their vectors.
//!
//! Scattered deletes empty no page of [inline vectors](super::inline). A compaction keeps every row
//! in its slot, so no index notices it, and moves only the vectors:
//!
//! 1. It withdraws the vacant slots from use. As many cells at the end of the array are *high*.
//! 2. Each vector in a high cell moves to the cell of a withdrawn slot. That slot is then *emptied*:
//!    it owns a high cell. So is a slot with a high cell that becomes vacant meanwhile.
//! 3. Once the pins from before the last move are dropped, the high cells are discarded.
//! 4. The emptied slots are vacant again. They are used last, and fill the pages in order.

use std::ops::Range;
use std::sync::atomic::Ordering;

use tidegate_core::Timestamp;

use super::inline::InlineVectors;
use super::{SlotMemory, Vectors};
use crate::pins::{PinId, Protection};

/// A table with fewer vacant slots keeps their memory.
const MIN_COMPACTED_SLOT_COUNT: usize = 16_384;
/// So does one with more than this many rows for each.
const MAX_ROWS_PER_VACANT_SLOT: usize = 8;
/// Moving a vector takes one unit of a budget, as do this many tests or discarded cells.
const TESTS_PER_MOVE: usize = 16;

#[derive(Default)]
pub(super) struct Vacancies {
    /// A stack, so that the slots that were cleared last, and are still cached, are reused first.
    slots: Vec<u32>,
    /// The slots at the bottom of the stack whose cells were discarded.
    discarded_count: usize,
    compaction: Option<Compaction>,
}

struct Compaction {
    high_cells: Range<u32>,
    withdrawn_slots: Vec<u32>,
    /// They own the high cells in descending order.
    emptied_slots: Vec<u32>,
    untested_slots: Range<u32>,
    /// The first pin that cannot have seen a vector in a high cell, once all have moved.
    first_later_pin: Option<PinId>,
    /// The high cells below this one are discarded.
    discarded_end: u32,
}

impl Compaction {
    /// Takes the vacant `slot`, for which a high cell has become free.
    fn add_emptied_slot(&mut self, vectors: &InlineVectors, slot: u32) {
        self.emptied_slots.push(slot);
        vectors.set_cell(slot, self.high_cells.end - self.emptied_slots.len() as u32);
    }

    /// Empties withdrawn slots until one has a low cell, and takes that.
    fn take_low_slot(&mut self, vectors: &InlineVectors, budget: &mut usize) -> Option<u32> {
        while *budget > 0 {
            *budget -= 1;
            let slot = self.withdrawn_slots.pop()?;
            if !self.high_cells.contains(&vectors.get_cell(slot)) {
                return Some(slot);
            }
            self.add_emptied_slot(vectors, slot);
        }
        None
    }

    /// Does a part of step 2.
    fn move_vectors(
        &mut self,
        memory: &SlotMemory,
        vectors: &InlineVectors,
        vacant_slots: &mut Vec<u32>,
        budget: &mut usize,
    ) {
        while *budget > 0 && !self.untested_slots.is_empty() {
            let slot = self.untested_slots.start;
            let is_filled = !memory
                .get_version(slot)
                .text
                .load(Ordering::Relaxed)
                .is_null();
            if is_filled && self.high_cells.contains(&vectors.get_cell(slot)) {
                // There are as many withdrawn low cells as filled high ones, so only the budget can end.
                let Some(low_slot) = self.take_low_slot(vectors, budget) else {
                    return;
                };
                // SAFETY: no pin covers a vacant slot, earlier compactions have outlasted the readers
                // of its cell, and only the writer has the vacancies.
                unsafe { vectors.move_vector(slot, vectors.get_cell(low_slot)) };
                self.add_emptied_slot(vectors, low_slot);
                *budget = budget.saturating_sub(TESTS_PER_MOVE);
            }
            *budget = budget.saturating_sub(1);
            self.untested_slots.start += 1;
        }
        // The rows for which these were withdrawn have been removed.
        while let Some(slot) = self.take_low_slot(vectors, budget) {
            vacant_slots.push(slot);
        }
    }
}

impl Vacancies {
    #[inline]
    pub fn take_slot(&mut self) -> Option<u32> {
        let slot = self.slots.pop()?;
        self.discarded_count = self.discarded_count.min(self.slots.len());
        Some(slot)
    }

    /// Returns the slot that will be taken after `count` others.
    #[inline]
    pub fn peek_slot(&self, count: usize) -> Option<u32> {
        self.slots.iter().nth_back(count).copied()
    }

    /// Adds `slot`, which is new or was just cleared.
    #[inline]
    pub fn add_slot(&mut self, memory: &SlotMemory, slot: u32) {
        if let Some(compaction) = &mut self.compaction
            && let Vectors::Inline(vectors) = &memory.vectors
            && compaction.high_cells.contains(&vectors.get_cell(slot))
        {
            return compaction.add_emptied_slot(vectors, slot);
        }
        self.slots.push(slot);
    }

    /// Starts or continues a compaction if one is due, and returns whether to call it again.
    /// `protection` must be newer than the previous call.
    pub fn compact(
        &mut self,
        memory: &SlotMemory,
        row_count: usize,
        protection: &Protection,
        budget: usize,
    ) -> bool {
        let Vectors::Inline(vectors) = &memory.vectors else {
            return false;
        };
        let resident_count = self.slots.len() - self.discarded_count;
        if self.compaction.is_none()
            && resident_count > MIN_COMPACTED_SLOT_COUNT.max(row_count / MAX_ROWS_PER_VACANT_SLOT)
        {
            let slot_count = memory.versions.get_row_count() as u32;
            let first_high_cell = slot_count - self.slots.len() as u32;
            self.discarded_count = 0;
            self.compaction = Some(Compaction {
                high_cells: first_high_cell..slot_count,
                emptied_slots: Vec::with_capacity(self.slots.len()),
                withdrawn_slots: std::mem::take(&mut self.slots),
                untested_slots: 0..slot_count,
                first_later_pin: None,
                discarded_end: first_high_cell,
            });
        }
        let Some(compaction) = &mut self.compaction else {
            return false;
        };
        let mut budget = budget * TESTS_PER_MOVE;
        if !compaction.untested_slots.is_empty() || !compaction.withdrawn_slots.is_empty() {
            compaction.move_vectors(memory, vectors, &mut self.slots, &mut budget);
            return true;
        }
        let high_cells = compaction.high_cells.clone();
        assert_eq!(
            compaction.emptied_slots.len(),
            high_cells.len(),
            "a high cell is in use"
        );
        let pin_id = *compaction
            .first_later_pin
            .get_or_insert(protection.get_next_pin_id());
        if protection.has_older_pin(pin_id, Timestamp::ZERO) {
            return true;
        }
        let end = high_cells
            .end
            .min(compaction.discarded_end.saturating_add(budget as u32));
        // SAFETY: only emptied slots own these cells, and no pin is old enough to have read them.
        unsafe { vectors.discard_cells(compaction.discarded_end..end) };
        compaction.discarded_end = end;
        if end == high_cells.end {
            let later_slots = std::mem::replace(
                &mut self.slots,
                std::mem::take(&mut compaction.emptied_slots),
            );
            self.discarded_count = self.slots.len();
            self.slots.extend(later_slots);
            self.compaction = None;
        }
        true
    }
}
