//! Access to a field of a row version, verified if it is read from a file.

use std::borrow::Cow;

use super::bus_error::{detect_replacement, restore_pages};
use super::mapped_file::Source;
use super::pages::Pages;
use super::scope::{Access, BATCH, DamagedRow, fail_read, prepare_access};
use crate::damage::{recover_bytes, report_damage};

/// Bytes on the heap or in a [`MappedFile`](super::MappedFile). Holding them reads nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct StoredBytes<'a> {
    bytes: &'a [u8],
    /// The checksum that `bytes` had when they were written, if they lie in a file mapping.
    checksum: Option<u32>,
}

impl<'a> StoredBytes<'a> {
    #[inline]
    pub fn new(bytes: &'a [u8], checksum: Option<u32>) -> Self {
        Self { bytes, checksum }
    }

    #[inline]
    pub fn get_size_bytes(self) -> usize {
        self.bytes.len()
    }

    pub fn get_address(self) -> usize {
        self.bytes.as_ptr().addr()
    }

    /// Starts reading uncached bytes into the page cache, for a later access on another thread.
    pub fn start_caching(self) {
        if let Some(pages) = self.get_mapped_pages().filter(|pages| !pages.are_cached()) {
            pages.start_caching();
        }
    }

    /// Returns the pages of the bytes, unless they are on the heap.
    pub(super) fn get_mapped_pages(self) -> Option<Pages> {
        self.checksum.map(|_| Pages::from_bytes(self.bytes))
    }

    /// Returns the bytes if they are on the heap.
    #[inline]
    pub fn get_heap_bytes(self) -> Option<&'a [u8]> {
        self.checksum.is_none().then_some(self.bytes)
    }

    /// Returns what [`visit`](Self::visit) would pass, copied if it is not on the heap.
    #[inline]
    pub fn read(self) -> Cow<'a, [u8]> {
        self.get_heap_bytes()
            .map_or_else(|| self.visit(<[u8]>::to_vec).into(), Cow::Borrowed)
    }

    /// Passes the bytes to `visit`. If they are damaged, or the read on this thread cannot wait for
    /// them, it passes zeros, and the output of that read is discarded. Other threads call [`recover_bytes`].
    #[inline]
    pub fn visit<T>(self, visit: impl FnOnce(&[u8]) -> T) -> T {
        match self.checksum {
            None => visit(self.bytes),
            Some(checksum) => visit_mapped(self.bytes, checksum, visit),
        }
    }
}

#[inline(never)]
fn visit_mapped<T>(mapped: &[u8], checksum: u32, visit: impl FnOnce(&[u8]) -> T) -> T {
    let access = prepare_access(Pages::from_bytes(mapped));
    if let Access::Ended = access {
        return visit_aligned_copy(&vec![0; mapped.len()], visit);
    }
    BATCH.with(|batch| {
        // A copy can predate the row, or come from a failed transfer. Only the mapping shows damage.
        if let Some(copy) = batch.borrow().get_copy(mapped)
            && compute_checksum(copy) == checksum
        {
            return visit(copy);
        }
        #[cfg(feature = "generated-records")]
        if let Some(bytes) = super::generated::generate_field(mapped, checksum) {
            return visit(&bytes);
        }
        match access {
            Access::Background => visit_verified_copy(mapped, checksum, visit),
            _ => visit_for_request(mapped, checksum, visit),
        }
    })
}

/// Background work cannot be discarded, so it gets bytes that cannot change after their verification.
fn visit_verified_copy<T>(mapped: &[u8], checksum: u32, visit: impl FnOnce(&[u8]) -> T) -> T {
    visit_aligned_copy(mapped, |copy| {
        if compute_checksum(copy) != checksum {
            handle_damage(mapped);
            return visit_aligned_copy(&recover_bytes(mapped, checksum), visit);
        }
        visit(copy)
    })
}

fn visit_for_request<T>(mapped: &[u8], checksum: u32, visit: impl FnOnce(&[u8]) -> T) -> T {
    let (output, is_replaced) = detect_replacement(|| {
        if compute_checksum(mapped) == checksum {
            return visit(mapped);
        }
        handle_damage(mapped);
        report_damage(mapped.as_ptr().addr());
        fail_read(DamagedRow);
        visit_aligned_copy(&vec![0; mapped.len()], visit)
    });
    if is_replaced {
        fail_read(DamagedRow);
    }
    output
}

fn visit_aligned_copy<T>(bytes: &[u8], visit: impl FnOnce(&[u8]) -> T) -> T {
    let mut copy = Vec::<u8>::with_capacity(bytes.len() + align_of::<f32>());
    let start = copy.as_ptr().align_offset(align_of::<f32>());
    copy.resize(start, 0);
    copy.extend_from_slice(bytes);
    visit(&copy[start..])
}

#[cold]
fn handle_damage(mapped: &[u8]) {
    restore_pages(mapped);
    if let Some((source, offset)) = Source::find(mapped.as_ptr().addr()) {
        tracing::error!(path = %source.path.display(), offset, "a row is unreadable or fails its checksum");
    }
}

pub(crate) fn compute_checksum(bytes: &[u8]) -> u32 {
    crc32fast::hash(bytes)
}
