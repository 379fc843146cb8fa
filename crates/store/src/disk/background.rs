//! Batches for background work whose rows are mostly uncached, such as the training of an index.
//!
//! A read through the mapping costs a system call, a page fault and the eviction of a page that
//! searches use. A batch bypasses the page cache as that of a request does.

use super::batch::PageBatch;
use super::scope::{BATCH, is_in_read};
use super::stored_bytes::StoredBytes;
use super::transfer::MAX_TRANSFER_COUNT;

/// The most fields in a call of [`read_in_batch`].
pub(crate) const BACKGROUND_BATCH_LENGTH: usize = MAX_TRANSFER_COUNT;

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
    BATCH.with_borrow_mut(|batch| {
        let pages = fields.filter_map(StoredBytes::get_mapped_pages);
        if pages.filter(|&pages| batch.request_pages(pages)).count() > 0 {
            batch.read_pending();
        }
    });
    let output = read();
    BATCH.with_borrow_mut(PageBatch::finish_read);
    output
}
