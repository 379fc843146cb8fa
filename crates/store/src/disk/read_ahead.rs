//! Asks the kernel to read mapped vectors before a background thread uses them.
//!
//! A page fault reads one page and waits for it, whereas requested pages load concurrently. But a
//! request is a system call, which costs more than scoring a cached vector. So each thread samples
//! whether its vectors are cached, and makes requests only after it has seen one that is not. A run
//! of ascending addresses, as in a scan, is requested in large ranges.

use std::cell::RefCell;
use std::ops::Range;

use super::pages::Pages;

/// Every this many calls test whether the page is cached.
const SAMPLING_INTERVAL: u32 = 64;

/// Calls that request pages after one sample missed. Requests thus continue while more than about
/// 3% of the vectors are not cached.
const CALLS_AFTER_MISS: u32 = 32 * SAMPLING_INTERVAL;

/// A vector continues a run if it starts at most this far after the previous one.
const MAX_RUN_GAP_BYTES: usize = 64 << 10;

/// A run is read this many vectors ahead for each vector that it has had, up to the maximum.
const RUN_GROWTH_FACTOR: usize = 4;
const MAX_WINDOW_BYTES: usize = 1 << 20;

#[derive(Default)]
struct ReadAhead {
    call_count: u32,
    remaining_calls: u32,
    previous_address: usize,
    run_length: usize,
    /// The end of what was requested for the current run.
    requested_end: usize,
}

impl ReadAhead {
    /// Returns the addresses to request for the vector at `address`, if any.
    fn plan_request(
        &mut self,
        address: usize,
        size_bytes: usize,
        is_cached: impl FnOnce() -> bool,
    ) -> Option<Range<usize>> {
        self.call_count = self.call_count.wrapping_add(1);
        if self.call_count.is_multiple_of(SAMPLING_INTERVAL) && !is_cached() {
            self.remaining_calls = CALLS_AFTER_MISS;
        }
        self.remaining_calls = self.remaining_calls.checked_sub(1)?;
        if address.wrapping_sub(self.previous_address) <= MAX_RUN_GAP_BYTES {
            self.run_length += 1;
        } else {
            (self.run_length, self.requested_end) = (0, address);
        }
        self.previous_address = address;
        let window_bytes = (self.run_length * RUN_GROWTH_FACTOR * size_bytes).min(MAX_WINDOW_BYTES);
        if address + size_bytes + window_bytes / 2 <= self.requested_end {
            return None;
        }
        if window_bytes == MAX_WINDOW_BYTES {
            // The samples of a long run hit because of these requests.
            self.remaining_calls = CALLS_AFTER_MISS;
        }
        let range = self.requested_end.max(address)..address + size_bytes + window_bytes;
        self.requested_end = range.end;
        Some(range)
    }
}

thread_local! {
    static READ_AHEAD: RefCell<ReadAhead> = RefCell::default();
}

/// Starts reading the `size_bytes` at `address`, which may have been unmapped since.
pub(super) fn request_pages(address: usize, size_bytes: usize) {
    let is_cached = || Pages::from_addresses(address..address + size_bytes).are_cached();
    if let Some(range) =
        READ_AHEAD.with_borrow_mut(|state| state.plan_request(address, size_bytes, is_cached))
    {
        Pages::from_addresses(range).start_caching();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const VECTOR_BYTES: usize = 3072;
    const VECTOR_COUNT: usize = 10_000;

    /// Returns the number of requests and the number of vectors that none of them covered in time.
    fn count_requests(stride_bytes: usize, is_cached: bool) -> (usize, usize) {
        let (mut state, mut requests, mut missed_count) = (ReadAhead::default(), Vec::new(), 0);
        for address in (0..VECTOR_COUNT).map(|index| (1 << 30) + index * stride_bytes) {
            let is_requested = |requests: &[Range<usize>]| {
                requests
                    .last()
                    .is_some_and(|range| range.end >= address + VECTOR_BYTES)
            };
            let is_cached = is_cached || is_requested(&requests);
            requests.extend(state.plan_request(address, VECTOR_BYTES, || is_cached));
            missed_count += usize::from(!is_requested(&requests));
        }
        (requests.len(), missed_count)
    }

    #[test]
    fn cached_vectors_cause_no_request() {
        assert_eq!(count_requests(VECTOR_BYTES, true).0, 0);
    }

    #[test]
    fn scattered_vectors_are_requested_singly_and_a_scan_in_large_ranges() {
        let unsampled_count = SAMPLING_INTERVAL as usize - 1;
        assert_eq!(
            count_requests(1 << 20, false),
            (VECTOR_COUNT - unsampled_count, unsampled_count)
        );
        let (request_count, missed_count) = count_requests(VECTOR_BYTES, false);
        assert!(request_count < VECTOR_COUNT / 100, "{request_count}");
        assert_eq!(missed_count, unsampled_count);
    }
}
