//! Aligned memory and prefetching.

mod aligned_buffer;
mod allocator;
mod atomic_line;
mod release;
mod segmented_array;
mod thread_cache;

pub use aligned_buffer::AlignedBuffer;
pub use allocator::HybridAllocator;
pub use atomic_line::AtomicLine;
pub use release::{release_free_memory, use_small_arenas};
pub use segmented_array::{SegmentedArray, get_segment_end};
pub use thread_cache::CachedMiMalloc;

/// The size of a cache line, and the minimum alignment of an [`AlignedBuffer`].
pub const CACHE_LINE_BYTES: usize = 64;

/// Starts loading every cache line of `values`, without waiting for them.
#[inline(always)]
pub fn prefetch<T>(values: &[T]) {
    prefetch_address(values.as_ptr().cast(), size_of_val(values));
}

/// Starts loading `size_bytes` from `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_address(address: *const u8, size_bytes: usize) {
    let mut line = address.map_addr(|address| address & !(CACHE_LINE_BYTES - 1));
    while line < address.wrapping_add(size_bytes) {
        prefetch_line(line);
        line = line.wrapping_add(CACHE_LINE_BYTES);
    }
}

/// Starts loading one line of each page among `size_bytes` from `address`, which need not be valid.
///
/// A prefetch that misses the TLB blocks the instructions behind it, so only adjacent ones overlap
/// their page walks. Call this for several ranges before prefetching any of them in full.
#[inline(always)]
pub fn prefetch_pages(address: *const u8, size_bytes: usize) {
    const PAGE_BYTES: usize = 4096;
    let last_offset = size_bytes.saturating_sub(1);
    let offsets = (0..last_offset).step_by(PAGE_BYTES).chain([last_offset]);
    offsets.for_each(|offset| prefetch_line(address.wrapping_add(offset)));
}

/// Returns `rows`, and prefetches the `row_bytes` of those that follow: first by `start_pages`, which
/// should call [`prefetch_pages`] for each row of a batch, and later by `start_lines`.
#[inline]
pub fn prefetch_ahead<T: Copy>(
    rows: &[T],
    row_bytes: usize,
    start_pages: impl Fn(&[T]),
    start_lines: impl Fn(T),
) -> impl Iterator<Item = T> {
    /// Each row misses the TLB, so this many must overlap their page walks.
    const BATCH_LENGTH: usize = 32;
    /// More bytes than this ahead of the arithmetic would only keep it waiting.
    const MAX_PREFETCHED_BYTES: usize = 8 << 10;
    let distance = (MAX_PREFETCHED_BYTES / row_bytes).clamp(2, BATCH_LENGTH);
    let prefetch = move |index: usize| {
        let upcoming = rows.get(index..).unwrap_or_default();
        if distance < BATCH_LENGTH && index.is_multiple_of(BATCH_LENGTH) {
            start_pages(&upcoming[..upcoming.len().min(BATCH_LENGTH)]);
        }
        upcoming.first().inspect(|&&row| start_lines(row));
    };
    (0..distance.min(rows.len())).for_each(&prefetch);
    rows.iter().enumerate().map(move |(index, &row)| {
        prefetch(index + distance);
        row
    })
}

#[inline(always)]
pub(crate) fn prefetch_line(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch never faults, and SSE is part of x86-64.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: a prefetch never faults and changes no register or memory.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}
