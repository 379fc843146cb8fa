//! mimalloc behind a per-thread cache of small blocks.
//!
//! mimalloc links its free blocks, and goes through a whole page of them before it reuses one.
//! Searches evict those from the CPU's caches, so each allocation would wait for a load. The stacks
//! here are arrays, and their top blocks were used last. See `journal/decisions/serving/batched-requests.md`.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;

use mimalloc::MiMalloc;

/// The alignment of every cached block, and the difference in size between two classes.
const CLASS_BYTES: usize = 16;
const CLASS_COUNT: usize = 32;
/// The blocks that a thread keeps of each class, which is at most 1 MiB in all.
const STACK_CAPACITY: usize = 128;

struct Stacks {
    lengths: [Cell<u8>; CLASS_COUNT],
    blocks: [[Cell<*mut u8>; STACK_CAPACITY]; CLASS_COUNT],
}

thread_local! {
    static STACKS: Stacks = const {
        Stacks {
            lengths: [const { Cell::new(0) }; CLASS_COUNT],
            blocks: [const { [const { Cell::new(ptr::null_mut()) }; STACK_CAPACITY] }; CLASS_COUNT],
        }
    };
}

impl Stacks {
    #[inline]
    fn pop_block(&self, class: usize) -> Option<*mut u8> {
        let length = self.lengths[class].get().checked_sub(1)?;
        self.lengths[class].set(length);
        Some(self.blocks[class][usize::from(length) % STACK_CAPACITY].get())
    }

    /// Returns whether the stack had room for `block`.
    #[inline]
    fn push_block(&self, class: usize, block: *mut u8) -> bool {
        let length = self.lengths[class].get();
        let Some(entry) = self.blocks[class].get(usize::from(length)) else {
            return false;
        };
        entry.set(block);
        self.lengths[class].set(length + 1);
        true
    }
}

impl Drop for Stacks {
    fn drop(&mut self) {
        for class in 0..CLASS_COUNT {
            while let Some(block) = self.pop_block(class) {
                // SAFETY: a stack owns its blocks, which mimalloc allocated with this layout.
                unsafe { MiMalloc.dealloc(block, get_class_layout(class)) };
            }
        }
    }
}

#[inline]
fn find_class(layout: Layout) -> Option<usize> {
    let class = layout.size().wrapping_sub(1) / CLASS_BYTES;
    (class < CLASS_COUNT && layout.align() <= CLASS_BYTES).then_some(class)
}

#[inline]
fn get_class_layout(class: usize) -> Layout {
    // SAFETY: the alignment is a power of two, and `class` is below `CLASS_COUNT`.
    unsafe { Layout::from_size_align_unchecked((class + 1) * CLASS_BYTES, CLASS_BYTES) }
}

/// Takes blocks of up to 512 bytes from the calling thread's cache, and otherwise from mimalloc.
pub struct CachedMiMalloc;

// SAFETY: a layout determines its class, and every block of a class has the class's size and
// alignment. A block is on at most one stack, which only its thread uses. Any thread may free a
// block of mimalloc.
unsafe impl GlobalAlloc for CachedMiMalloc {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = find_class(layout);
        let cached =
            class.and_then(|class| STACKS.try_with(|stacks| stacks.pop_block(class)).ok()?);
        // SAFETY: guaranteed by the caller.
        cached.unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, get_class_layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller guarantees that `layout` is valid, and a new block has its size.
        unsafe {
            if find_class(layout).is_none() {
                return MiMalloc.alloc_zeroed(layout);
            }
            let block = self.alloc(layout);
            if !block.is_null() {
                block.write_bytes(0, layout.size());
            }
            block
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = find_class(layout);
        let push_block = |class| STACKS.try_with(|stacks| stacks.push_block(class, block));
        if class.map(push_block) != Some(Ok(true)) {
            // SAFETY: guaranteed by the caller.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, get_class_layout)) };
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` is valid with
        // its alignment.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_size, layout.align());
            match [layout, new_layout].map(find_class) {
                [None, None] => MiMalloc.realloc(block, layout, new_size),
                [old_class, new_class] if old_class == new_class => block,
                _ => super::allocator::move_block(self, block, layout, new_size),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_last_freed_block_of_a_class_is_reused_first() {
        let [small, large] = [17, 32].map(|size| Layout::from_size_align(size, 1).unwrap());
        // SAFETY: each block is freed once, with its layout.
        unsafe {
            let blocks = [(); 3].map(|()| CachedMiMalloc.alloc(small));
            for block in blocks {
                CachedMiMalloc.dealloc(block, small);
            }
            for block in blocks.into_iter().rev() {
                assert_eq!(CachedMiMalloc.alloc(large), block);
            }
            for block in blocks {
                CachedMiMalloc.dealloc(block, large);
            }
        }
    }

    #[test]
    fn live_blocks_are_aligned_and_keep_their_content() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut blocks: Vec<(*mut u8, Layout, u8)> = Vec::new();
        // Rounds of allocations and of frees alternate, so that stacks fill and empty.
        for step in 0..200_000 {
            let size = rng.random_range(1..600);
            let is_growing = step / 10_000 % 2 == 0;
            // SAFETY: each block is used within its layout, and is passed with that layout.
            unsafe {
                if is_growing || blocks.is_empty() {
                    let layout =
                        Layout::from_size_align(size, 1 << rng.random_range(0..7)).unwrap();
                    let (block, value) = (CachedMiMalloc.alloc(layout), rng.random());
                    block.write_bytes(value, size);
                    blocks.push((block, layout, value));
                    continue;
                }
                let (block, layout, value) = blocks.swap_remove(rng.random_range(0..blocks.len()));
                let block = CachedMiMalloc.realloc(block, layout, size);
                assert!(block.addr().is_multiple_of(layout.align()));
                let content = std::slice::from_raw_parts(block, size.min(layout.size()));
                assert!(content.iter().all(|&byte| byte == value));
                block.write_bytes(!value, size);
                CachedMiMalloc.dealloc(
                    block,
                    Layout::from_size_align(size, layout.align()).unwrap(),
                );
            }
        }
    }
}
