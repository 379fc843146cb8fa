//! A zero-initialized array that is aligned to cache lines and, when large, to huge pages.

use std::alloc::{self, Layout};
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytemuck::Zeroable;
use memmap2::MmapMut;

use super::CACHE_LINE_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Buffers of at least this size are mapped, so that untouched pages cost nothing.
const MIN_MAPPED_BYTES: usize = 256 << 10;

/// A fixed-length array of zeroed elements. Destructors of the elements never run.
pub struct AlignedBuffer<T> {
    pointer: NonNull<T>,
    length: usize,
    /// Owns the memory if it is mapped; otherwise the global allocator does.
    mapping: Option<Box<MmapMut>>,
    _advice_permit: Option<AdvicePermit>,
}

/// The right to split a mapping by advice, which adds two memory areas.
///
/// Linux merges adjacent mappings, and allows a process `vm.max_map_count` areas. Advice may take half.
struct AdvicePermit;

static FREE_PERMIT_COUNT: LazyLock<AtomicUsize> = LazyLock::new(|| {
    let text = std::fs::read_to_string("/proc/sys/vm/max_map_count").unwrap_or_default();
    AtomicUsize::new(text.trim().parse().unwrap_or(65_530) / 4)
});

impl AdvicePermit {
    fn try_acquire() -> Option<Self> {
        let take_one = |count: usize| count.checked_sub(1);
        let result = FREE_PERMIT_COUNT.fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_one);
        result.ok().map(|_| Self)
    }
}

impl Drop for AdvicePermit {
    fn drop(&mut self) {
        FREE_PERMIT_COUNT.fetch_add(1, Ordering::Relaxed);
    }
}

// SAFETY: the buffer owns its elements, like a `Box<[T]>`.
unsafe impl<T: Send> Send for AlignedBuffer<T> {}
// SAFETY: as above.
unsafe impl<T: Sync> Sync for AlignedBuffer<T> {}

impl<T: Zeroable> AlignedBuffer<T> {
    /// Allocates `length` zeroed elements. Aborts the process if memory is exhausted.
    pub fn new(length: usize) -> Self {
        const { assert!(align_of::<T>() <= CACHE_LINE_BYTES) };
        let layout = Self::get_layout(length);
        let permit = (layout.size() >= HUGE_PAGE_BYTES)
            .then(AdvicePermit::try_acquire)
            .flatten();
        let (pointer, mapping) = if layout.size() < MIN_MAPPED_BYTES {
            // SAFETY: `get_layout` never returns a zero size.
            (unsafe { alloc::alloc_zeroed(layout) }, None)
        } else {
            let (mut mapping, offset) = map_zeroed(layout.size(), permit.is_some())
                .unwrap_or_else(|_| alloc::handle_alloc_error(layout));
            (mapping[offset..].as_mut_ptr(), Some(Box::new(mapping)))
        };
        let pointer =
            NonNull::new(pointer.cast()).unwrap_or_else(|| alloc::handle_alloc_error(layout));
        Self {
            pointer,
            length,
            mapping,
            _advice_permit: permit,
        }
    }
}

/// Returns a mapping with `size_bytes` from the returned offset on.
fn map_zeroed(size_bytes: usize, uses_huge_pages: bool) -> std::io::Result<(MmapMut, usize)> {
    if !uses_huge_pages {
        return Ok((MmapMut::map_anon(size_bytes)?, 0));
    }
    let mapping = MmapMut::map_anon(size_bytes + HUGE_PAGE_BYTES)?;
    let offset = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
    // Huge pages only save TLB misses, so a refusal is ignored.
    #[cfg(target_os = "linux")]
    let _ = mapping.advise_range(memmap2::Advice::HugePage, offset, size_bytes);
    Ok((mapping, offset))
}

impl<T> AlignedBuffer<T> {
    fn get_layout(length: usize) -> Layout {
        Layout::from_size_align(
            size_of::<T>().saturating_mul(length).max(1),
            CACHE_LINE_BYTES,
        )
        .unwrap_or_else(|_| panic!("buffer length {length} overflows the address space"))
    }

    /// Returns the pages that lie entirely within `elements` to the operating system.
    ///
    /// # Safety
    ///
    /// Nothing may access those elements during the call. Any of their bytes may become zero.
    pub(super) unsafe fn discard(&self, elements: std::ops::Range<usize>) {
        const MAX_PAGE_BYTES: usize = if cfg!(target_arch = "x86_64") {
            4 << 10
        } else {
            64 << 10
        };
        assert!(elements.end <= self.length);
        let Some(mapping) = &self.mapping else { return };
        let get_offset =
            |index| self.pointer.as_ptr().wrapping_add(index).addr() - mapping.as_ptr().addr();
        let start = get_offset(elements.start).next_multiple_of(MAX_PAGE_BYTES);
        let end = get_offset(elements.end) / MAX_PAGE_BYTES * MAX_PAGE_BYTES;
        if start < end {
            let advice = memmap2::UncheckedAdvice::DontNeed;
            // SAFETY: guaranteed by the caller. A refusal only leaves the pages resident.
            let _ = unsafe { mapping.unchecked_advise_range(advice, start, end - start) };
        }
    }

    /// Returns the address of the first element without borrowing any element.
    pub(super) fn get_pointer(&self) -> *mut T {
        self.pointer.as_ptr()
    }
}

impl<T> Deref for AlignedBuffer<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the buffer owns `length` elements, and zero is a valid value of each.
        unsafe { std::slice::from_raw_parts(self.pointer.as_ptr(), self.length) }
    }
}

impl<T> DerefMut for AlignedBuffer<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` is exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.pointer.as_ptr(), self.length) }
    }
}

impl<T> Drop for AlignedBuffer<T> {
    fn drop(&mut self) {
        if self.mapping.is_none() {
            // SAFETY: `new` allocated the pointer with this layout.
            unsafe { alloc::dealloc(self.pointer.as_ptr().cast(), Self::get_layout(self.length)) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_aligned_zeroed_and_writable() {
        for length in [0, 1, 1000, 100_000, 1_000_001] {
            let mut buffer = AlignedBuffer::<u32>::new(length);
            assert_eq!(buffer.as_ptr().addr() % CACHE_LINE_BYTES, 0);
            assert!(buffer.iter().all(|&value| value == 0));
            buffer.fill(1);
            assert_eq!(buffer.iter().sum::<u32>() as usize, length);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn buffers_share_memory_areas() {
        let buffers: Vec<_> = (0..2_000)
            .map(|_| AlignedBuffer::<u8>::new(MIN_MAPPED_BYTES))
            .collect();
        let areas = std::fs::read_to_string("/proc/self/maps").unwrap();
        let area_count = areas.lines().count();
        assert!(area_count < buffers.len() / 2, "{area_count} memory areas");

        // No page is touched. With advice for each, these would exceed the default limit.
        let _buffers =
            Vec::from_iter((0..40_000).map(|_| AlignedBuffer::<u8>::new(HUGE_PAGE_BYTES)));
        let areas = std::fs::read_to_string("/proc/self/maps").unwrap();
        let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count").unwrap();
        let (area_count, limit) = (
            areas.lines().count(),
            limit.trim().parse::<usize>().unwrap(),
        );
        assert!(
            area_count < limit / 5 * 3,
            "{area_count} of {limit} memory areas"
        );
    }
}
