//! The pages that one read has requested, and copies of those that were not cached.

use std::sync::atomic::{AtomicU64, Ordering};

use rustix::param::page_size;
use smallvec::SmallVec;

use super::mapped_file::{Source, get_mapped_bytes};
use super::pages::Pages;
use super::transfer::{MAX_TRANSFER_COUNT, Transfer, run_transfers};

/// The size of a thread's buffer, and so of the largest batch.
const BUFFER_BYTES: usize = 1 << 20;

/// After this many cached ranges in a row, a read tests only one in [`SAMPLING_INTERVAL`], because a
/// test costs as much as scoring a vector.
const MAX_TESTED_RUN_LENGTH: usize = 128;
pub(super) const SAMPLING_INTERVAL: usize = 16;
/// After this many tests of a thread have passed in a row, its reads sample from their first range on.
pub(super) const MIN_TRUSTED_TEST_COUNT: usize = 4_096;

/// While the page cache holds less than this share of the row files, a read samples likewise after
/// [`MAX_TESTED_MISS_COUNT`] uncached ranges in a row. A test costs a third of a disk read.
const MAX_SAMPLED_CACHE_SHARE: f64 = 0.125;
pub(super) const MAX_TESTED_MISS_COUNT: usize = 2;

/// The most cached ranges that are remembered.
const MAX_CACHED_RANGE_COUNT: usize = 64;

/// At least this share of the reads fill the page cache, so that frequently used rows end up there.
const MIN_CACHING_RATIO: f64 = 1.0 / 32.0;

static CACHE_BYTES: AtomicU64 = AtomicU64::new(u64::MAX);

/// Declares the memory that is left for the page cache. The smaller its share of the row files is,
/// the more reads bypass it. It also limits the long vectors and attributes that wait for a checkpoint.
pub fn set_cache_bytes(size_bytes: u64) {
    CACHE_BYTES.store(size_bytes, Ordering::Relaxed);
}

/// Returns the last argument of [`set_cache_bytes`], or `u64::MAX`.
pub(crate) fn get_cache_bytes() -> u64 {
    CACHE_BYTES.load(Ordering::Relaxed)
}

/// Returns the memory that is left for the page cache, divided by the size of the row files.
pub(super) fn get_cache_share() -> f64 {
    #[cfg(feature = "generated-records")]
    if super::generated::is_active() {
        return 0.0;
    }
    get_cache_bytes() as f64 / get_mapped_bytes() as f64
}

/// What a read has taken from the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct ReadCounts {
    /// The requested ranges that were not cached.
    pub miss_count: u64,
    pub batch_count: u64,
    pub byte_count: u64,
}

#[derive(Default)]
pub(super) struct PageBatch {
    pub counts: ReadCounts,
    /// The last ranges that can be read through the mapping.
    cached: Vec<Pages>,
    cached_run_length: usize,
    uncached_run_length: usize,
    /// The tests since the last one that failed, in this read and in earlier ones.
    passed_test_count: usize,
    pending: Vec<Pages>,
    pending_bytes: usize,
    /// Each copy with its position in `buffer`.
    copies: Vec<(Pages, usize)>,
    buffer: Vec<u8>,
    used_bytes: usize,
}

impl PageBatch {
    /// Forgets all pages, which may change once the read's snapshot is dropped.
    pub fn finish_read(&mut self) -> ReadCounts {
        self.cached.clear();
        self.pending.clear();
        self.copies.clear();
        (self.cached_run_length, self.pending_bytes, self.used_bytes) = (0, 0, 0);
        self.uncached_run_length = 0;
        std::mem::take(&mut self.counts)
    }

    /// Returns whether `pages` can be read through the mapping without a wait.
    pub fn test_pages(&mut self, pages: Pages) -> bool {
        if self.is_known_as_cached(pages) {
            return true;
        }
        let is_tested = self.cached_run_length < MAX_TESTED_RUN_LENGTH
            && self.passed_test_count < MIN_TRUSTED_TEST_COUNT
            || self.cached_run_length.is_multiple_of(SAMPLING_INTERVAL);
        if is_tested && !pages.are_cached() {
            (self.cached_run_length, self.passed_test_count) = (0, 0);
            return false;
        }
        self.passed_test_count += usize::from(is_tested);
        self.cached_run_length += 1;
        self.record_cached(pages);
        true
    }

    /// Like [`test_pages`](Self::test_pages), but may presume that `pages` are uncached.
    pub fn sample_pages(&mut self, pages: Pages, get_cache_share: impl FnOnce() -> f64) -> bool {
        let is_presumed_uncached = self.uncached_run_length >= MAX_TESTED_MISS_COUNT
            && !self.uncached_run_length.is_multiple_of(SAMPLING_INTERVAL)
            && get_cache_share() < MAX_SAMPLED_CACHE_SHARE;
        if is_presumed_uncached && self.is_known_as_cached(pages) {
            return true;
        }
        let is_cached = !is_presumed_uncached && self.test_pages(pages);
        self.uncached_run_length = if is_cached {
            0
        } else {
            self.uncached_run_length + 1
        };
        is_cached
    }

    fn is_known_as_cached(&self, pages: Pages) -> bool {
        self.cached.iter().rev().any(|other| other.contains(pages))
    }

    fn record_cached(&mut self, pages: Pages) {
        if self.cached.len() == MAX_CACHED_RANGE_COUNT {
            self.cached.drain(..MAX_CACHED_RANGE_COUNT / 4);
        }
        self.cached.push(pages);
    }

    /// Adds `pages` to the next batch unless they are available. Returns whether they are in that batch.
    pub fn request_pages(&mut self, pages: Pages) -> bool {
        if self.pending.iter().any(|other| other.contains(pages)) {
            return true;
        }
        if self.find_copy(pages).is_some() || self.sample_pages(pages, get_cache_share) {
            return false;
        }
        self.counts.miss_count += 1;
        if self.pending.len() == MAX_TRANSFER_COUNT
            || self.pending_bytes + pages.get_size_bytes() > BUFFER_BYTES
        {
            self.counts.byte_count += pages.get_size_bytes() as u64;
            pages.start_caching();
            self.record_cached(pages);
            return false;
        }
        // The rows of a scan are often adjacent.
        match self.pending.last_mut() {
            Some(last) if (last.start..=last.end).contains(&pages.start) => {
                self.pending_bytes += pages.end - std::mem::replace(&mut last.end, pages.end);
            }
            _ => {
                self.pending_bytes += pages.get_size_bytes();
                self.pending.push(pages);
            }
        }
        true
    }

    /// Reads the requested pages, and waits for all of them.
    pub fn read_pending(&mut self) {
        let size_bytes = std::mem::take(&mut self.pending_bytes);
        self.counts.batch_count += 1;
        self.counts.byte_count += size_bytes as u64;
        if self.buffer.is_empty() {
            self.buffer = vec![0; BUFFER_BYTES + page_size()];
        }
        if self.used_bytes + size_bytes > BUFFER_BYTES {
            self.copies.clear();
            self.used_bytes = 0;
        }
        let mut position = self.buffer.as_ptr().align_offset(page_size()) + self.used_bytes;
        self.used_bytes += size_bytes;

        let caching_ratio = get_cache_share().powi(2).max(MIN_CACHING_RATIO);
        let locate = |pages: Pages| Some((pages, Source::find(pages.start)?));
        let locations = SmallVec::<[_; 32]>::from_iter(self.pending.drain(..).filter_map(locate));
        let (mut transfers, mut unused) =
            (SmallVec::<[_; 32]>::new(), &mut self.buffer[position..]);
        for &(pages, (ref source, offset)) in &locations {
            let buffer = unused
                .split_off_mut(..pages.get_size_bytes())
                .expect("the batch fits");
            // A copy that is never filled fails its verification, like that of a failed transfer.
            self.copies.push((pages, position));
            position += buffer.len();
            match source.open_descriptors() {
                Some(descriptors) => transfers.push(Transfer {
                    descriptors,
                    offset,
                    buffer,
                    should_cache: rand::random::<f64>() < caching_ratio,
                }),
                None => pages.start_caching(),
            }
        }
        #[cfg(feature = "generated-records")]
        super::generated::redirect_reads(&mut transfers);
        run_transfers(&mut transfers);
        #[cfg(feature = "generated-records")]
        {
            drop(transfers);
            let copies = &self.copies[self.copies.len() - locations.len()..];
            super::generated::fill_copies(copies, &mut self.buffer);
        }
    }

    fn find_copy(&self, pages: Pages) -> Option<&(Pages, usize)> {
        self.copies.iter().rfind(|(other, _)| other.contains(pages))
    }

    /// Returns the unverified copy of the `mapped` bytes, if there is one.
    pub fn get_copy(&self, mapped: &[u8]) -> Option<&[u8]> {
        let (pages, position) = self.find_copy(Pages::from_bytes(mapped))?;
        Some(&self.buffer[position + (mapped.as_ptr().addr() - pages.start)..][..mapped.len()])
    }
}
