//! Ranges of mapped pages, and their state in the page cache.

use std::ops::Range;
use std::ptr;

use rustix::param::page_size;
use smallvec::{SmallVec, smallvec};

/// The addresses of whole pages. They may have been unmapped, so they are never dereferenced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Pages {
    pub start: usize,
    pub end: usize,
}

impl Pages {
    /// Returns the pages that hold `addresses`.
    #[inline]
    pub fn from_addresses(addresses: Range<usize>) -> Self {
        let offset_mask = page_size() - 1;
        Self {
            start: addresses.start & !offset_mask,
            end: (addresses.end + offset_mask) & !offset_mask,
        }
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let Range { start, end } = bytes.as_ptr_range();
        Self::from_addresses(start.addr()..end.addr())
    }

    pub fn get_size_bytes(self) -> usize {
        self.end - self.start
    }

    #[inline]
    pub fn contains(self, other: Self) -> bool {
        (self.start <= other.start) & (other.end <= self.end)
    }

    /// Returns whether an access would need no disk read. It makes a system call.
    pub fn are_cached(self) -> bool {
        let mut states: SmallVec<[u8; 32]> = smallvec![0; self.get_size_bytes() / page_size()];
        let address = ptr::without_provenance_mut(self.start);
        // SAFETY: the call writes one byte for each page, or fails if one is not mapped.
        let status =
            unsafe { libc::mincore(address, self.get_size_bytes(), states.as_mut_ptr().cast()) };
        status != 0 || states.iter().all(|state| state & 1 == 1)
    }

    /// Starts reading the pages into the page cache.
    pub fn start_caching(self) {
        #[cfg(feature = "generated-records")]
        if super::generated::redirect_read_ahead(self) {
            return;
        }
        let address = ptr::without_provenance_mut(self.start);
        // SAFETY: this advice changes no memory content, whatever is mapped in the range.
        unsafe { libc::madvise(address, self.get_size_bytes(), libc::MADV_WILLNEED) };
    }
}
