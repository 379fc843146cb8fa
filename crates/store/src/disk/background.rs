//! Batches for background work whose rows are mostly uncached, such as the training of an index.
//!
//! A read through the mapping costs a system call, a page fault and the eviction of a page that
//! searches use. A batch bypasses the page cache as that of a request does.

use std::cell::Cell;

use super::batch::{PageBatch, get_cache_share};
use super::scope::{BATCH, is_in_read};
use super::stored_bytes::StoredBytes;
use super::transfer::MAX_TRANSFER_COUNT;

/// The most fields in a call of [`read_in_batch`].
pub(crate) const BACKGROUND_BATCH_LENGTH: usize = MAX_TRANSFER_COUNT;

thread_local! {
    static HAS_BATCHES: Cell<bool> = const { Cell::new(false) };
}

/// Runs `read`, which serves no request. If the row files exceed the page cache, it gets uncached bytes
/// as a request does. Otherwise it fills the cache.
pub fn run_in_batches<T>(read: impl FnOnce() -> T) -> T {
    match get_cache_share() < 1.0 {
        true => run_with_batches(read),
        false => read(),
    }
}

pub(super) fn run_with_batches<T>(read: impl FnOnce() -> T) -> T {
    let had_batches = HAS_BATCHES.replace(true);
    let output = read();
    HAS_BATCHES.set(had_batches);
    BATCH.with_borrow_mut(PageBatch::finish_read);
    output
}

/// Passes the batch of the background work on this thread to `update`, if there is one.
pub(super) fn update_background_batch<T>(update: impl FnOnce(&mut PageBatch) -> T) -> Option<T> {
    let update = || BATCH.with(|batch| Some(update(&mut *batch.try_borrow_mut().ok()?)));
    HAS_BATCHES.get().then(update)?
}

/// Returns whether this thread serves no request, and any of the sampled `fields` is uncached.
pub(crate) fn should_read_in_batches<'a>(fields: impl Iterator<Item = StoredBytes<'a>>) -> bool {
    let mut pages = fields.filter_map(StoredBytes::get_mapped_pages);
    !is_in_read() && pages.any(|pages| !pages.are_cached())
}

/// Copies the uncached ones of `fields` from the disk, and runs `read`, whose accesses use those copies.
pub(crate) fn read_in_batch<'a, T>(
    fields: impl Iterator<Item = StoredBytes<'a>>,
    read: impl FnOnce() -> T,
) -> T {
    run_with_batches(|| {
        update_background_batch(|batch| {
            let pages = fields.filter_map(StoredBytes::get_mapped_pages);
            if pages.filter(|&pages| batch.request_pages(pages)).count() > 0 {
                batch.read_pending();
            }
        });
        read()
    })
}
