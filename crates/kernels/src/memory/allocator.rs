//! A global allocator that takes medium blocks from the system allocator.

use std::alloc::{GlobalAlloc, Layout, System};
use std::ops::RangeInclusive;
use std::ptr;

/// For each size class in this range, mimalloc gives every thread a page of 512 KiB or 4 MiB, which
/// huge pages make resident and an idle thread keeps. See `journal/decisions/rows/memory.md`.
const SYSTEM_SIZES: RangeInclusive<usize> = (10 << 10) + 1..=512 << 10;

/// Takes blocks of 10 to 512 KiB from the system allocator, and all others from `A`.
pub struct HybridAllocator<A>(pub A);

// SAFETY: the size of a layout determines the allocator, and callers pass the layout of a block
// unchanged. So each block returns to the allocator that it came from.
unsafe impl<A: GlobalAlloc> GlobalAlloc for HybridAllocator<A> {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: guaranteed by the caller.
        unsafe {
            if SYSTEM_SIZES.contains(&layout.size()) {
                System.alloc(layout)
            } else {
                self.0.alloc(layout)
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: guaranteed by the caller.
        unsafe {
            if SYSTEM_SIZES.contains(&layout.size()) {
                System.alloc_zeroed(layout)
            } else {
                self.0.alloc_zeroed(layout)
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: guaranteed by the caller.
        unsafe {
            if SYSTEM_SIZES.contains(&layout.size()) {
                System.dealloc(block, layout);
            } else {
                self.0.dealloc(block, layout);
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that `block` has `layout`, and that `new_size` is valid with
        // its alignment.
        unsafe {
            match [layout.size(), new_size].map(|size| SYSTEM_SIZES.contains(&size)) {
                [true, true] => System.realloc(block, layout, new_size),
                [false, false] => self.0.realloc(block, layout, new_size),
                _ => move_block(self, block, layout, new_size),
            }
        }
    }
}

/// Reallocates `block` by copying it to a new one.
///
/// # Safety
///
/// As for [`GlobalAlloc::realloc`].
#[inline]
pub(super) unsafe fn move_block(
    allocator: &impl GlobalAlloc,
    block: *mut u8,
    layout: Layout,
    new_size: usize,
) -> *mut u8 {
    // SAFETY: guaranteed by the caller.
    unsafe {
        let new_block =
            allocator.alloc(Layout::from_size_align_unchecked(new_size, layout.align()));
        if !new_block.is_null() {
            ptr::copy_nonoverlapping(block, new_block, layout.size().min(new_size));
            allocator.dealloc(block, layout);
        }
        new_block
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[derive(Default)]
    struct CountingAllocator(AtomicUsize);

    // SAFETY: it forwards to the system allocator.
    unsafe impl GlobalAlloc for CountingAllocator {
        unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
            self.0.fetch_add(layout.size(), Ordering::Relaxed);
            // SAFETY: guaranteed by the caller.
            unsafe { System.alloc(layout) }
        }

        unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
            self.0.fetch_sub(layout.size(), Ordering::Relaxed);
            // SAFETY: guaranteed by the caller.
            unsafe { System.dealloc(block, layout) }
        }
    }

    #[test]
    fn a_block_keeps_its_content_while_it_moves_between_the_allocators() {
        let allocator = HybridAllocator(CountingAllocator::default());
        let mut layout = Layout::new::<u64>();
        // SAFETY: the block is always passed with its current layout, and holds a `u64`.
        unsafe {
            let mut block = allocator.alloc_zeroed(layout);
            assert_eq!(block.cast::<u64>().replace(7), 0);
            for (size, is_system) in [
                (10 << 10, false),
                (11 << 10, true),
                (512 << 10, true),
                (513 << 10, false),
                (64 << 10, true),
                (8, false),
            ] {
                block = allocator.realloc(block, layout, size);
                layout = Layout::from_size_align(size, layout.align()).unwrap();
                assert_eq!(block.cast::<u64>().read(), 7);
                let expected = if is_system { 0 } else { size };
                assert_eq!(allocator.0.0.load(Ordering::Relaxed), expected);
            }
            allocator.dealloc(block, layout);
        }
        assert_eq!(allocator.0.0.into_inner(), 0);
    }
}
