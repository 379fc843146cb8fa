//! The order in which a scan reads and prefetches the blocks of its lists.
//!
//! One core reads memory about 30% faster from several addresses in turn than from one after another. So
//! the blocks of all lists form one sequence, whose eighths are interleaved.

use std::array::from_fn;
use std::marker::PhantomData;

use crate::memory::prefetch_line;
use crate::{AtomicLine, CACHE_LINE_BYTES, MAX_LIST_BLOCK_COUNT, prefetch_address};

const PART_COUNT: usize = 8;

/// The lines that are requested ahead of the block being scored.
const PREFETCH_LINE_COUNT: usize = 72;

/// Storage for a [`BlockStream`]. Reuse it to avoid allocation.
#[derive(Default)]
pub(crate) struct BlockBuffer {
    /// The address and the number of each block, list by list.
    blocks: Vec<[usize; 2]>,
    interleaved_blocks: Vec<[usize; 2]>,
}

/// One block of a scan.
pub(crate) struct Block<'a> {
    pub lines: &'a [AtomicLine],
    /// The rank of its list times [`MAX_LIST_BLOCK_COUNT`], plus its index in the list.
    pub number: usize,
    /// The first line of the block to prefetch while this one is scored.
    pub upcoming_line: *const AtomicLine,
}

pub(crate) struct BlockStream<'a> {
    /// The remaining blocks, and `prefetch_distance` more that are only prefetched.
    blocks: &'a [[usize; 2]],
    block_length: usize,
    prefetch_distance: usize,
    lines: PhantomData<&'a [AtomicLine]>,
}

impl<'a> BlockStream<'a> {
    /// Starts reading `lists`, each a rank and blocks of `block_length` lines.
    #[inline(always)]
    pub fn new(
        lists: impl Iterator<Item = (usize, &'a [AtomicLine])> + Clone,
        block_length: usize,
        buffer: &'a mut BlockBuffer,
    ) -> Self {
        let BlockBuffer {
            blocks,
            interleaved_blocks,
        } = buffer;
        let offsets: [[usize; 2]; MAX_LIST_BLOCK_COUNT] =
            from_fn(|index| [index * block_length * CACHE_LINE_BYTES, index]);
        // Only adjacent prefetches overlap their page walks. These reach all pages of most lists.
        for (_, lines) in lists.clone() {
            for index in [0, lines.len() / 2, lines.len().saturating_sub(1)] {
                prefetch_line(lines.as_ptr().wrapping_add(index).cast());
            }
        }
        let mut count = 0;
        for (rank, lines) in lists {
            if blocks.len() < count + MAX_LIST_BLOCK_COUNT {
                blocks.resize(2 * count + MAX_LIST_BLOCK_COUNT, [0; 2]);
            }
            // A constant length avoids a mispredicted branch for each list.
            let first = [
                lines.as_ptr().expose_provenance(),
                rank * MAX_LIST_BLOCK_COUNT,
            ];
            for (block, offset) in blocks[count..][..MAX_LIST_BLOCK_COUNT]
                .iter_mut()
                .zip(&offsets)
            {
                *block = [first[0] + offset[0], first[1] + offset[1]];
            }
            count += MAX_LIST_BLOCK_COUNT.min(lines.len() / block_length);
        }
        let prefetch_distance = PREFETCH_LINE_COUNT.div_ceil(block_length);
        interleaved_blocks.resize(
            interleaved_blocks.len().max(count + prefetch_distance),
            [0; 2],
        );
        let (rounds, remainder) = interleaved_blocks[..count].as_chunks_mut::<PART_COUNT>();
        let part_length = rounds.len();
        for part in 0..PART_COUNT {
            for (round, &block) in rounds.iter_mut().zip(&blocks[part * part_length..]) {
                round[part] = block;
            }
        }
        remainder.copy_from_slice(&blocks[PART_COUNT * part_length..count]);
        interleaved_blocks[count..][..prefetch_distance].fill([blocks.as_ptr().addr(), 0]);
        for &[address, _] in &interleaved_blocks[..prefetch_distance.min(count)] {
            prefetch_address(
                std::ptr::without_provenance(address),
                block_length * CACHE_LINE_BYTES,
            );
        }
        Self {
            blocks: &interleaved_blocks[..count + prefetch_distance],
            block_length,
            prefetch_distance,
            lines: PhantomData,
        }
    }
}

impl<'a> Iterator for BlockStream<'a> {
    type Item = Block<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Block<'a>> {
        let &[upcoming_address, _] = self.blocks.get(self.prefetch_distance)?;
        let &[address, number] = self.blocks.split_off_first()?;
        let first_line = std::ptr::with_exposed_provenance(address);
        Some(Block {
            // SAFETY: `new` counted only whole blocks inside slices that live for `'a`.
            lines: unsafe { std::slice::from_raw_parts(first_line, self.block_length) },
            number,
            upcoming_line: std::ptr::without_provenance(upcoming_address),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_block_of_every_list_comes_once() {
        let (lines, buffer) = (
            bytemuck::zeroed_vec(3 * MAX_LIST_BLOCK_COUNT),
            &mut BlockBuffer::default(),
        );
        for lengths in [&[32, 0, 1, 6][..], &[], &[3], &[4, 4]] {
            let lists = lengths
                .iter()
                .map(|&length| &lines[..3 * length])
                .enumerate();
            let mut numbers = Vec::new();
            for block in BlockStream::new(lists, 3, buffer) {
                let index = block.number % MAX_LIST_BLOCK_COUNT;
                assert!(std::ptr::eq(block.lines, &lines[3 * index..][..3]));
                numbers.push((block.number / MAX_LIST_BLOCK_COUNT, index));
            }
            numbers.sort_unstable();
            let expected = (0..lengths.len())
                .flat_map(|rank| (0..lengths[rank]).map(move |index| (rank, index)));
            assert!(expected.eq(numbers));
        }
    }
}
