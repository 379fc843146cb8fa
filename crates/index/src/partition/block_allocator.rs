//! Assigns runs of adjacent blocks to the lists of a layer, by best fit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidegate_kernels::get_segment_end;

/// No run crosses a segment boundary of a [`tidegate_kernels::SegmentedArray`].
#[derive(Default)]
pub(super) struct BlockAllocator {
    /// One past the last block that was ever allocated.
    end: u32,
    /// The length of each free run by its first block.
    lengths: BTreeMap<u32, u32>,
    /// The same runs as pairs of length and first block.
    runs_by_length: BTreeSet<(u32, u32)>,
}

fn is_within_segment(blocks: Range<u32>) -> bool {
    blocks.end as usize <= get_segment_end(blocks.start as usize)
}

impl BlockAllocator {
    pub fn allocate_run(&mut self, block_count: u32) -> Range<u32> {
        if let Some(&(length, start)) = self.runs_by_length.range((block_count, 0)..).next() {
            self.remove_run(start, length);
            self.insert_run(start + block_count..start + length);
            return start..start + block_count;
        }
        while !is_within_segment(self.end..self.end + block_count) {
            let start = self.end;
            self.end = get_segment_end(start as usize) as u32;
            self.free_run(start..self.end);
        }
        self.end += block_count;
        self.end - block_count..self.end
    }

    pub fn free_run(&mut self, mut blocks: Range<u32>) {
        if let Some((&start, &length)) = self.lengths.range(..blocks.start).next_back()
            && start + length == blocks.start
            && is_within_segment(start..blocks.end)
        {
            self.remove_run(start, length);
            blocks.start = start;
        }
        if let Some(&length) = self.lengths.get(&blocks.end)
            && is_within_segment(blocks.start..blocks.end + length)
        {
            self.remove_run(blocks.end, length);
            blocks.end += length;
        }
        self.insert_run(blocks);
    }

    fn insert_run(&mut self, blocks: Range<u32>) {
        if !blocks.is_empty() {
            self.lengths.insert(blocks.start, blocks.len() as u32);
            self.runs_by_length
                .insert((blocks.len() as u32, blocks.start));
        }
    }

    fn remove_run(&mut self, start: u32, length: u32) {
        self.lengths.remove(&start);
        self.runs_by_length.remove(&(length, start));
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn growing_runs_never_overlap_and_reuse_freed_blocks() {
        let (mut allocator, mut rng) = (BlockAllocator::default(), StdRng::seed_from_u64(1));
        let mut runs = Vec::from_iter((0..2_000).map(|_| allocator.allocate_run(4)));
        for _ in 0..10_000 {
            let run = runs.choose_mut(&mut rng).unwrap();
            let longer_run = allocator.allocate_run(run.len() as u32 + 2);
            allocator.free_run(std::mem::replace(run, longer_run));
        }
        runs.sort_by_key(|run| run.start);
        assert!(runs.is_sorted_by(|left, right| left.end <= right.start));
        assert!(runs.iter().cloned().all(is_within_segment));
        let used_count: usize = runs.iter().map(|run| run.len()).sum();
        assert!(
            (allocator.end as usize) < used_count * 5 / 4,
            "{used_count} of {}",
            allocator.end
        );
    }
}
