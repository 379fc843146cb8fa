//! Posting lists: the documents of a segment that have a term, by ascending ordinal.
//!
//! A list consists of bit-packed blocks of 128 postings, and a remainder of plain ones.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use bytemuck::{Pod, Zeroable};
use tidegate_kernels::{prefetch, prefetch_address};

use super::dense_list::DenseList;

pub(super) const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;
/// The ordinal of a cursor that has passed its last posting.
pub(super) const END_ORDINAL: u32 = u32::MAX;

/// Like `partition_point`, in time that is logarithmic in the result.
#[inline]
fn count_leading<T>(items: &[T], predicate: impl Fn(&T) -> bool) -> usize {
    let (mut start, mut end) = (0, 0);
    while items.get(end).is_some_and(&predicate) {
        (start, end) = (end + 1, 2 * end + 1);
    }
    start + items[start..end.min(items.len())].partition_point(predicate)
}

/// An ordinal of 24 bits, followed by the term's frequency in that document.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Posting(u32);

impl Posting {
    pub const MAX_ORDINAL_COUNT: usize = 1 << 24;

    #[inline]
    pub fn new(ordinal: u32, frequency: u32) -> Self {
        Self(ordinal << 8 | frequency)
    }

    #[inline]
    pub fn get_ordinal(self) -> u32 {
        self.0 >> 8
    }

    #[inline]
    pub fn get_frequency(self) -> u32 {
        self.0 & 0xff
    }
}

/// Describes [`BLOCK_LENGTH`] postings, so that a search can skip them without decoding.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Block {
    last_ordinal: u32,
    /// The start of the packed ordinal gaps, which the packed frequencies follow.
    byte_offset: u32,
    max_impact: f32,
    ordinal_bits: u8,
    frequency_bits: u8,
    padding: [u8; 2],
}

impl Block {
    /// Appends `postings` to `bytes`. `previous` is the block before them in their list.
    pub fn encode(
        postings: &[Posting; BLOCK_LENGTH],
        previous: Option<Self>,
        max_impact: f32,
        bytes: &mut Vec<u8>,
    ) -> Self {
        let packer = BitPacker4x::new();
        let base = previous.map(|block| block.last_ordinal);
        let ordinals = postings.map(Posting::get_ordinal);
        let frequencies = postings.map(Posting::get_frequency);
        let block = Self {
            last_ordinal: ordinals[BLOCK_LENGTH - 1],
            byte_offset: u32::try_from(bytes.len()).expect("a segment is below 4 GiB"),
            max_impact,
            ordinal_bits: packer.num_bits_strictly_sorted(base, &ordinals),
            frequency_bits: packer.num_bits(&frequencies),
            padding: [0; 2],
        };
        let buffer = &mut [0; BLOCK_LENGTH * size_of::<u32>()];
        let size = packer.compress_strictly_sorted(base, &ordinals, buffer, block.ordinal_bits);
        bytes.extend_from_slice(&buffer[..size]);
        let size = packer.compress(&frequencies, buffer, block.frequency_bits);
        bytes.extend_from_slice(&buffer[..size]);
        block
    }
}

/// The postings of one term in one segment.
#[derive(Clone, Copy)]
pub(super) struct PostingList<'a> {
    pub blocks: &'a [Block],
    /// The packed postings of the whole segment.
    pub bytes: &'a [u8],
    pub remainder: &'a [Posting],
    pub max_impact: f32,
}

impl PostingList<'_> {
    pub fn len(&self) -> usize {
        self.blocks.len() * BLOCK_LENGTH + self.remainder.len()
    }

    /// Returns an upper bound of the number of postings in `range`, without decoding.
    pub fn bound_length(self, range: Range<u32>) -> usize {
        let [start, end] = [range.start, range.end].map(|ordinal| {
            BLOCK_LENGTH * (self.blocks).partition_point(|block| block.last_ordinal < ordinal)
        });
        (self.len().min(end + BLOCK_LENGTH) - start).min(range.len())
    }

    /// Starts loading the [`Block`] of the posting at `position`.
    #[inline]
    pub fn prefetch_block(self, position: usize) {
        let address = self.blocks.as_ptr().wrapping_add(position / BLOCK_LENGTH);
        prefetch_address(address.cast(), 1);
    }

    /// Returns the frequency of the posting at `position`, without decoding its block.
    #[inline]
    pub fn read_frequency(self, position: usize) -> u32 {
        /// [`BitPacker4x`] packs the values in turn into this many interleaved streams of 32-bit words.
        const LANE_COUNT: usize = 4;
        let (block_index, index) = (position / BLOCK_LENGTH, position % BLOCK_LENGTH);
        let Some(block) = self.blocks.get(block_index) else {
            return self.remainder[index].get_frequency();
        };
        let start = block.byte_offset as usize + BLOCK_LENGTH / 8 * usize::from(block.ordinal_bits);
        let bit_count = usize::from(block.frequency_bits);
        let (words, _) = self.bytes[start..].as_chunks();
        let read_word = |bit: usize| {
            u64::from(u32::from_ne_bytes(
                words[bit / 32 * LANE_COUNT + index % LANE_COUNT],
            ))
        };
        let first_bit = index / LANE_COUNT * bit_count;
        let bits = read_word(first_bit) | read_word(first_bit + bit_count - 1) << 32;
        (bits >> (first_bit % 32)) as u32 & ((1 << bit_count) - 1)
    }

    /// Passes the ordinals of each block to `visit`.
    #[inline]
    pub fn visit_ordinals(self, visit: impl FnMut(&[u32])) {
        Cursor::new(self).visit_ordinals(0..END_ORDINAL, visit);
    }
}

/// Moves forward through a [`PostingList`].
pub(super) struct Cursor<'a> {
    list: PostingList<'a>,
    packer: BitPacker4x,
    /// The first block that is neither decoded nor skipped. The remainder counts as the last block.
    next_block: usize,
    /// The current posting and the end, in `ordinals` and `frequencies`.
    position: usize,
    length: usize,
    decoded_max_impact: f32,
    /// Padded with [`END_ORDINAL`].
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
    /// The frequencies of the current block and their bit width, until `frequencies` has them.
    packed_frequencies: Option<(&'a [u8], u8)>,
    /// It spares the seeks of [`find_postings`](Self::find_postings).
    dense_list: Option<&'a DenseList>,
}

impl<'a> Cursor<'a> {
    pub fn new(list: PostingList<'a>) -> Self {
        Self {
            list,
            packer: BitPacker4x::new(),
            next_block: 0,
            position: 0,
            length: 0,
            decoded_max_impact: 0.0,
            ordinals: [END_ORDINAL; BLOCK_LENGTH],
            frequencies: [0; BLOCK_LENGTH],
            packed_frequencies: None,
            dense_list: None,
        }
    }

    pub fn with_dense_list(self, dense_list: Option<&'a DenseList>) -> Self {
        Self { dense_list, ..self }
    }

    /// Replaces `output` by the index and the frequency of each of the ascending `targets` that the list
    /// has. Like [`seek`](Self::seek), it only moves forward.
    pub fn find_postings(&mut self, targets: &[u32], output: &mut Vec<(u32, u32)>) {
        if let Some(dense_list) = self.dense_list {
            return dense_list.find_postings(self.list, targets, output);
        }
        output.clear();
        self.visit_members(targets, |index, cursor| {
            output.push((index as u32, cursor.get_frequency()));
        });
    }

    /// Moves to each of the ascending `targets` that the list has, and passes its index to `visit`.
    #[inline]
    pub fn visit_members(&mut self, targets: &[u32], mut visit: impl FnMut(usize, &mut Self)) {
        // Indexes in `run` and in the current block.
        let mut matches = [(0, 0); BLOCK_LENGTH + 1];
        let mut start = 0;
        for (next_block, end) in self.prefetch_blocks(targets) {
            let run = &targets[start..end];
            self.next_block = next_block;
            if !self.has_decoded(run[0]) {
                self.decode_next_block();
            }
            let (ordinals, mut count) = (&self.ordinals[..self.length], 0);
            // These binary searches are independent and have no branches, so they overlap.
            if run.len() <= 2 * ordinals.len() {
                for (index, &target) in (0_u32..).zip(run) {
                    let position = self.ordinals.partition_point(|&ordinal| ordinal < target);
                    matches[count] = (index, position as u32);
                    count += usize::from(ordinals[position] == target);
                }
            } else {
                for (position, &ordinal) in (0..).zip(ordinals) {
                    let index = run.partition_point(|&target| target < ordinal);
                    matches[count] = (index as u32, position);
                    count += usize::from(run.get(index) == Some(&ordinal));
                }
            }
            for &(index, position) in &matches[..count] {
                self.position = position as usize;
                visit(start + index as usize, self);
            }
            start = end;
        }
    }

    /// Divides `targets` into runs that one block each would have, and starts loading those blocks, so
    /// that their cache misses overlap. Returns the `next_block` and the end of each run.
    fn prefetch_blocks(&self, targets: &[u32]) -> Vec<(usize, usize)> {
        let (mut next_block, mut runs) = (self.next_block, Vec::new());
        let mut end = count_leading(targets, |&target| self.has_decoded(target));
        runs.extend((end > 0).then_some((next_block, end)));
        while let Some(&target) = targets.get(end)
            && let Some(blocks) = self.list.blocks.get(next_block..)
        {
            next_block += count_leading(blocks, |block| block.last_ordinal < target);
            let last_ordinal = match (self.list.blocks.get(next_block), self.list.remainder.last())
            {
                (Some(block), _) => {
                    let size =
                        BLOCK_LENGTH / 8 * usize::from(block.ordinal_bits + block.frequency_bits);
                    prefetch(&self.list.bytes[block.byte_offset as usize..][..size]);
                    block.last_ordinal
                }
                (None, Some(last)) if last.get_ordinal() >= target => last.get_ordinal(),
                _ => break,
            };
            end += count_leading(&targets[end..], |&target| target <= last_ordinal);
            runs.push((next_block, end));
            next_block += 1;
        }
        runs
    }

    /// Moves to the first posting at or after `target`, and returns its ordinal or [`END_ORDINAL`].
    /// `target` must not be below that of an earlier call.
    #[inline]
    pub fn seek(&mut self, target: u32) -> u32 {
        if !self.has_decoded(target) {
            self.skip_blocks(target);
            if !(self.decode_next_block() && self.has_decoded(target)) {
                self.length = 0;
                return END_ORDINAL;
            }
        }
        if self.ordinals[self.position] < target {
            self.position = self.ordinals.partition_point(|&ordinal| ordinal < target);
        }
        self.ordinals[self.position]
    }

    /// Returns the frequency of the posting that [`seek`](Self::seek) found.
    #[inline]
    fn get_frequency(&mut self) -> u32 {
        self.decode_frequencies();
        self.frequencies[self.position]
    }

    #[inline]
    fn decode_frequencies(&mut self) {
        if let Some((bytes, bit_count)) = self.packed_frequencies.take() {
            self.packer
                .decompress(bytes, &mut self.frequencies, bit_count);
        }
    }

    /// Passes the ordinals in `range` to `visit`, block by block.
    #[inline]
    pub fn visit_ordinals(&mut self, mut range: Range<u32>, mut visit: impl FnMut(&[u32])) {
        while !range.is_empty() && self.seek(range.start) < range.end {
            let ordinals = &self.ordinals[self.position..self.length];
            range.start = self.ordinals[self.length - 1] + 1;
            visit(match range.start <= range.end {
                true => ordinals,
                false => &ordinals[..ordinals.partition_point(|&ordinal| ordinal < range.end)],
            });
        }
    }

    /// Passes the ordinal and the frequency of each posting in `start..end` to `visit`.
    #[inline]
    pub fn visit_range(&mut self, start: u32, end: u32, visit: impl FnMut(u32, u32)) {
        self.visit_blocks(start, end, |_| true, visit);
    }

    /// Like [`visit_range`](Self::visit_range), but may skip a block unless `is_needed` holds for its highest impact.
    #[inline]
    pub fn visit_blocks(
        &mut self,
        mut start: u32,
        end: u32,
        is_needed: impl Fn(f32) -> bool,
        mut visit: impl FnMut(u32, u32),
    ) {
        while start < end {
            if !self.has_decoded(start) {
                self.skip_blocks(start);
                if let Some(block) = self.list.blocks.get(self.next_block)
                    && !is_needed(block.max_impact)
                {
                    start = block.last_ordinal + 1;
                    continue;
                }
            }
            if self.seek(start) >= end {
                return;
            }
            let range = self.position..self.ordinals.partition_point(|&ordinal| ordinal < end);
            start = self.ordinals[self.length - 1] + 1;
            self.decode_frequencies();
            let frequencies = &self.frequencies[range.clone()];
            for (&ordinal, &frequency) in self.ordinals[range].iter().zip(frequencies) {
                visit(ordinal, frequency);
            }
        }
    }

    /// Returns an upper bound of the impacts in `start..end`, without decoding. Like a `target`,
    /// `start` must not decrease.
    #[inline]
    pub fn find_max_impact(&mut self, start: u32, end: u32) -> f32 {
        let mut max_impact = 0.0_f32;
        if self.has_decoded(start) {
            if self.seek(start) >= end {
                return 0.0;
            }
            max_impact = self.decoded_max_impact;
            if self.has_decoded(end - 1) {
                return max_impact;
            }
        }
        self.skip_blocks(start);
        let Some(blocks) = self.list.blocks.get(self.next_block..) else {
            return max_impact;
        };
        for block in blocks {
            max_impact = max_impact.max(block.max_impact);
            if block.last_ordinal >= end - 1 {
                return max_impact;
            }
        }
        match self.list.remainder.first() {
            Some(first) if first.get_ordinal() < end => self.list.max_impact,
            _ => max_impact,
        }
    }

    /// Returns whether a decoded posting is at or after `target`.
    #[inline]
    fn has_decoded(&self, target: u32) -> bool {
        self.length > 0 && self.ordinals[self.length - 1] >= target
    }

    #[inline]
    fn skip_blocks(&mut self, target: u32) {
        let blocks = self.list.blocks.get(self.next_block..).unwrap_or_default();
        self.next_block += count_leading(blocks, |block| block.last_ordinal < target);
    }

    /// Returns false if there is no further block.
    fn decode_next_block(&mut self) -> bool {
        let Some((earlier_blocks, blocks)) = self.list.blocks.split_at_checked(self.next_block)
        else {
            return false;
        };
        if let Some(block) = blocks.first() {
            let base = earlier_blocks.last().map(|block| block.last_ordinal);
            let (packer, ordinals) = (self.packer, &mut self.ordinals);
            let bytes = &self.list.bytes[block.byte_offset as usize..];
            let size = packer.decompress_strictly_sorted(base, bytes, ordinals, block.ordinal_bits);
            self.packed_frequencies = Some((&bytes[size..], block.frequency_bits));
            (self.length, self.decoded_max_impact) = (BLOCK_LENGTH, block.max_impact);
        } else {
            let outputs = self.ordinals.iter_mut().zip(&mut self.frequencies);
            for ((ordinal, frequency), posting) in outputs.zip(self.list.remainder) {
                (*ordinal, *frequency) = (posting.get_ordinal(), posting.get_frequency());
            }
            (self.length, self.packed_frequencies) = (self.list.remainder.len(), None);
            self.ordinals[self.length..].fill(END_ORDINAL);
            self.decoded_max_impact = self.list.max_impact;
        }
        self.next_block += 1;
        self.position = 0;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_frequency_follows_the_layout_of_the_packer() {
        for bit_count in 1..=u8::BITS {
            let get_frequency = |index: usize| 1 + (37 * index as u32) % ((1 << bit_count) - 1);
            let postings =
                std::array::from_fn(|index| Posting::new(3 * index as u32, get_frequency(index)));
            let mut bytes = Vec::new();
            let list = PostingList {
                blocks: &[Block::encode(&postings, None, 1.0, &mut bytes)],
                bytes: &bytes,
                remainder: &[],
                max_impact: 1.0,
            };
            for index in 0..BLOCK_LENGTH {
                assert_eq!(
                    list.read_frequency(index),
                    get_frequency(index),
                    "{bit_count} bits"
                );
            }
        }
    }
}
