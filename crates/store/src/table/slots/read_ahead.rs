//! Asks the kernel to read mapped vectors before they are used.
//!
//! A page fault reads one page and waits for it, whereas requested pages load concurrently. But a
//! request is a system call, which costs more than scoring a cached vector. So each thread samples
//! whether its vectors are cached, and makes requests only after it has seen one that is not.

use std::cell::Cell;

/// Every this many calls test whether the page is cached.
const SAMPLING_INTERVAL: u32 = 64;

/// Calls that request pages after one sample missed. Requests thus continue while more than about
/// 3% of the vectors are not cached.
const REQUESTS_AFTER_MISS: u32 = 32 * SAMPLING_INTERVAL;

thread_local! {
    static CALL_COUNT: Cell<u32> = const { Cell::new(0) };
    static REMAINING_REQUESTS: Cell<u32> = const { Cell::new(0) };
}

/// An unmapped page counts as cached, because it needs no read.
fn is_cached(page: *mut libc::c_void) -> bool {
    let mut page_state = 0_u8;
    // SAFETY: the call writes one byte for the one page, or fails if that is not mapped.
    let status = unsafe { libc::mincore(page, 1, (&raw mut page_state).cast()) };
    status != 0 || page_state & 1 == 1
}

/// Starts reading the `size_bytes` at `address`, which may have been unmapped since.
pub(super) fn request_pages(address: *mut u8, size_bytes: usize) {
    let is_sampled = CALL_COUNT
        .replace(CALL_COUNT.get().wrapping_add(1))
        .is_multiple_of(SAMPLING_INTERVAL);
    if !is_sampled && REMAINING_REQUESTS.get() == 0 {
        return;
    }
    let offset = address.addr() % rustix::param::page_size();
    let page = address.wrapping_sub(offset).cast();
    if is_sampled && !is_cached(page) {
        REMAINING_REQUESTS.set(REQUESTS_AFTER_MISS);
    }
    if let Some(count) = REMAINING_REQUESTS.get().checked_sub(1) {
        REMAINING_REQUESTS.set(count);
        // SAFETY: this advice changes no memory content, whatever is mapped at the address.
        unsafe { libc::madvise(page, offset + size_bytes, libc::MADV_WILLNEED) };
    }
}
