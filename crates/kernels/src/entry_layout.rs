//! The arrangement of encoded residuals in cache lines.
//!
//! A *block* holds code word `i` of 16 entries in its line `i`, so one instruction
//! advances 16 dot products and no horizontal sum is needed. Each pair of blocks follows one line
//! with their 32 norms in bfloat16. A vacant position has a NaN norm, so no scan reports it.

use std::sync::atomic::{Ordering, fence};

use crate::{AtomicLine, CodeFormat, LANE_COUNT, prefetch};

const VACANT_NORM: u32 = 0xffff;

/// Reads and writes the entries in a run of lines. One thread may write while others scan.
#[derive(Clone, Copy, Debug)]
pub struct EntryLayout {
    format: CodeFormat,
    block_line_count: usize,
}

impl EntryLayout {
    /// Creates the layout for the scanned part of codes in `format`.
    pub fn new(format: CodeFormat) -> Self {
        Self {
            format,
            block_line_count: format.get_scanned_word_count(),
        }
    }

    /// Returns the lines that hold the positions `0..length`.
    #[inline]
    pub fn get_line_count(self, length: usize) -> usize {
        length.div_ceil(2 * LANE_COUNT) + length.div_ceil(LANE_COUNT) * self.block_line_count
    }

    /// Returns the line of norms and the block of `position`.
    #[inline]
    fn locate(self, lines: &[AtomicLine], position: usize) -> (&AtomicLine, &[AtomicLine]) {
        let block = position / LANE_COUNT;
        let pair = &lines[block / 2 * (1 + 2 * self.block_line_count)..];
        (
            &pair[0],
            &pair[1 + block % 2 * self.block_line_count..][..self.block_line_count],
        )
    }

    /// Returns the bit offset of the norm of `position` in its word.
    #[inline]
    fn get_norm_shift(position: usize) -> usize {
        position / LANE_COUNT % 2 * 16
    }

    /// Returns the residual norm at `position`, or NaN if it is vacant.
    #[inline]
    pub fn get_norm(self, lines: &[AtomicLine], position: usize) -> f32 {
        let word = self
            .locate(lines, position)
            .0
            .get_word(position % LANE_COUNT);
        f32::from_bits(word >> Self::get_norm_shift(position) << 16)
    }

    #[inline]
    fn set_norm(self, lines: &[AtomicLine], position: usize, norm_bits: u32) {
        let (line, lane) = (self.locate(lines, position).0, position % LANE_COUNT);
        let shift = Self::get_norm_shift(position);
        line.set_word(
            lane,
            line.get_word(lane) & !(0xffff << shift) | norm_bits << shift,
        );
    }

    /// Fills the vacant `position`. A thread that sees the entry and then executes an acquire fence
    /// also sees this thread's earlier writes.
    #[inline]
    pub fn write(self, lines: &[AtomicLine], position: usize, words: &[u32]) {
        let block = self.locate(lines, position).1;
        self.format
            .write_codes(block, position % LANE_COUNT, &words[1..]);
        fence(Ordering::Release);
        self.set_norm(lines, position, words[0].saturating_add(0x8000) >> 16);
    }

    /// Appends the entry at `position` to `words`, as [`Self::write`] takes it, unless it is vacant.
    #[inline]
    pub fn read(self, lines: &[AtomicLine], position: usize, words: &mut Vec<u32>) {
        let norm = self.get_norm(lines, position);
        if !norm.is_nan() {
            words.push(norm.to_bits());
            let block = self.locate(lines, position).1;
            words.extend(self.format.read_codes(block, position % LANE_COUNT));
        }
    }

    /// Makes `position` vacant.
    #[inline]
    pub fn clear(self, lines: &[AtomicLine], position: usize) {
        self.set_norm(lines, position, VACANT_NORM);
    }

    /// Makes every position vacant.
    pub fn clear_all(self, lines: &[AtomicLine]) {
        for line in lines.iter().step_by(1 + 2 * self.block_line_count) {
            (0..LANE_COUNT).for_each(|lane| line.set_word(lane, VACANT_NORM << 16 | VACANT_NORM));
        }
    }

    /// Prefetches what [`Self::get_norm`] and [`Self::clear`] access.
    #[inline]
    pub fn prefetch_norm(self, lines: &[AtomicLine], position: usize) {
        self.locate(lines, position).0.prefetch();
    }

    /// Prefetches what [`Self::write`] accesses.
    #[inline]
    pub fn prefetch_entry(self, lines: &[AtomicLine], position: usize) {
        let (norm_line, block) = self.locate(lines, position);
        norm_line.prefetch();
        prefetch(block);
    }
}
