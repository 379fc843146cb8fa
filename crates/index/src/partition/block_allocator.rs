//! Assigns runs of adjacent blocks to the lists of a layer, by best fit.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use tidegate_kernels::get_segment_end;

/// No run crosses a segment boundary of a [`tidegate_kernels::SegmentedArray`].
#[derive(Default)]
pub(super) struct BlockAllocator {
    /// One past the last block that is allocated or in a free run.
    end: u32,
    free_count: u32,
    /// If present, any run below it is preferred to a better fit.
    pub preferred_end: Option<u32>,
    /// The length of each free run by its first block.
    lengths: BTreeMap<u32, u32>,
    /// The same runs as pairs of length and first block.
    runs_by_length: BTreeSet<(u32, u32)>,
}

fn is_within_segment(blocks: Range<u32>) -> bool {
    blocks.end as usize <= get_segment_end(blocks.start as usize)
}

impl BlockAllocator {
    pub fn get_end(&self) -> u32 {
        self.end
    }

    pub fn get_used_count(&self) -> u32 {
        self.end - self.free_count
    }

    /// Forgets the free runs after the last allocated block, and returns one past that block.
    pub fn truncate(&mut self) -> u32 {
        while let Some((&start, &length)) = self.lengths.last_key_value()
            && start + length == self.end
        {
            self.remove_run(start, length);
            self.end = start;
        }
        self.end
    }

    /// Returns the length and the start of the best free run for `block_count` blocks.
    fn find_run(&self, block_count: u32) -> Option<(u32, u32)> {
        let find_shortest = |length| self.runs_by_length.range((length, 0)..).next().copied();
        let best_fit = find_shortest(block_count);
        let Some(end) = self.preferred_end else {
            return best_fit;
        };
        let lowest_runs = std::iter::successors(best_fit, |run| find_shortest(run.0 + 1));
        lowest_runs.min_by_key(|run| end.max(run.1 + block_count))
    }

    pub fn allocate_run(&mut self, block_count: u32) -> Range<u32> {
        if let Some((length, start)) = self.find_run(block_count) {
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
            self.free_count += blocks.len() as u32;
            self.lengths.insert(blocks.start, blocks.len() as u32);
            self.runs_by_length
                .insert((blocks.len() as u32, blocks.start));
        }
    }

    fn remove_run(&mut self, start: u32, length: u32) {
        self.free_count -= length;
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
