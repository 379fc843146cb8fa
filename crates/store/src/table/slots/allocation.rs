//! Heap blocks that a slot refers to by a thin pointer.

use std::alloc::{self, Layout};
use std::mem::ManuallyDrop;
use std::ptr::NonNull;

/// An owned heap block, aligned to 8 bytes, whose content is unspecified.
pub(super) struct Allocation {
    address: NonNull<u8>,
    size_bytes: usize,
}

// SAFETY: the block holds plain bytes and has one owner.
unsafe impl Send for Allocation {}
// SAFETY: a shared reference gives no access to the block.
unsafe impl Sync for Allocation {}

#[inline]
fn get_layout(size_bytes: usize) -> Layout {
    Layout::from_size_align(size_bytes.max(1), align_of::<u64>())
        .expect("a row is smaller than the address space")
}

impl Allocation {
    #[inline]
    pub fn new(size_bytes: usize) -> Self {
        let layout = get_layout(size_bytes);
        // SAFETY: the size of the layout is not zero.
        let address = NonNull::new(unsafe { alloc::alloc(layout) });
        Self {
            address: address.unwrap_or_else(|| alloc::handle_alloc_error(layout)),
            size_bytes,
        }
    }

    /// # Safety
    ///
    /// `address` must come from [`fill`](Self::fill) on a block of `size_bytes`, and have no other
    /// owner.
    #[inline]
    pub unsafe fn from_raw(address: NonNull<u8>, size_bytes: usize) -> Self {
        Self {
            address,
            size_bytes,
        }
    }

    #[inline]
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Writes the concatenation of `parts` and gives up ownership. Panics if they do not fit.
    #[inline]
    pub fn fill<const N: usize>(self, parts: [&[u8]; N]) -> *mut u8 {
        assert!(parts.iter().map(|part| part.len()).sum::<usize>() <= self.size_bytes);
        let address = ManuallyDrop::new(self).address.as_ptr();
        // SAFETY: the block has room for all parts, and nothing else refers to it.
        parts.iter().fold(address, |destination, part| unsafe {
            destination.copy_from_nonoverlapping(part.as_ptr(), part.len());
            destination.add(part.len())
        });
        address
    }
}

impl Drop for Allocation {
    #[inline]
    fn drop(&mut self) {
        // SAFETY: the block was allocated with this layout, and `self` is its only owner.
        unsafe { alloc::dealloc(self.address.as_ptr(), get_layout(self.size_bytes)) }
    }
}
