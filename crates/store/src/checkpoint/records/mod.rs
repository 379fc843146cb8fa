//! The record files, which hold the long vectors and the long attributes of all collections.
//!
//! A *record* is a vector, an attribute object, or a vector followed by its row's attributes. It
//! takes an [`Extent`], and never spans more pages than its size requires. The files have no
//! structure of their own: a row's entry in a segment has the extents and checksums of its records.
//!
//! # Invariants
//!
//! - An extent is written only while it is free, and is durable before a checkpoint refers to it.
//! - It becomes free only when no checkpoint that is current, held or of uncertain outcome refers to
//!   it, and no reader can reach it.
//!
//! So a crash loses only the content of free space. Like the [erasure](super::erasure) of a segment,
//! this relies on a write not damaging the unchanged bytes of its page.
//! See `journal/decisions/rows/record-files.md`.

mod allocator;
mod extent;
mod retirement;
mod writer;

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use allocator::{Allocator, get_file_capacity};
pub(super) use extent::{EncodedExtent, Extent, PAGE_BYTES, SizeClass};
use retirement::Retirements;
pub(super) use retirement::{Readers, Retirement};

use super::manifest::{FileId, FileKind, RecordFileEntry};
use crate::file::{add_path, create_corruption_error, sync_file};
use crate::pins::Protection;
use crate::table::{FileLocation, MappedFile};

/// The files shrink when they exceed this multiple of their live records.
const MAX_SPACE_AMPLIFICATION: f64 = 1.5;

/// The same while disk space is scarce.
const SCARCE_SPACE_AMPLIFICATION: f64 = 1.05;

/// Less free space is not worth moving records.
const MIN_RELEASED_BYTES: u64 = 1 << 20;

struct RecordFile {
    id: FileId,
    mapping: Arc<MappedFile>,
    /// The largest page count that a checkpoint in use states.
    listed_page_count: usize,
}

impl RecordFile {
    fn open(path: &Path, id: FileId, number: usize, is_new: bool) -> io::Result<Self> {
        let mut options = File::options();
        let file = options.read(true).write(true).create_new(is_new).open(path);
        let mapped_bytes = get_file_capacity(number) * PAGE_BYTES;
        Ok(Self {
            id,
            mapping: MappedFile::from_file(file.map_err(add_path(path))?, path, mapped_bytes)?,
            listed_page_count: 0,
        })
    }
}

#[derive(Default)]
pub(super) struct RecordFiles {
    /// By file number.
    files: Vec<Option<RecordFile>>,
    pub allocator: Allocator,
    pub retirements: Retirements,
    /// The size of the extents that must be freed before another attempt to move records.
    shrink_delay_bytes: u64,
}

impl RecordFiles {
    /// Opens the files of a checkpoint. All their space is free until it is claimed.
    pub fn open(directory: &Path, entries: &[RecordFileEntry]) -> io::Result<Self> {
        let mut records = Self::default();
        for entry in entries {
            let (number, listed_page_count) = (entry.number as usize, entry.page_count as usize);
            let stored_id = entry.staged_id.unwrap_or(entry.id);
            let path = stored_id.get_path(FileKind::Records, directory);
            let mut file = RecordFile::open(&path, entry.id, number, false)?;
            // An interrupted checkpoint can have extended the file.
            let size_bytes = file.mapping.get_file().metadata()?.len() as usize;
            if size_bytes < listed_page_count * PAGE_BYTES {
                return Err(create_corruption_error(&path, "it is truncated"));
            }
            let page_count = size_bytes.div_ceil(PAGE_BYTES);
            let page_count = page_count.min(get_file_capacity(number));
            file.listed_page_count = listed_page_count;
            records.allocator.extend_file(number, page_count);
            *records.get_file_entry(number) = Some(file);
        }
        Ok(records)
    }

    fn get_file_entry(&mut self, number: usize) -> &mut Option<RecordFile> {
        if self.files.len() <= number {
            self.files.resize_with(number + 1, || None);
        }
        &mut self.files[number]
    }

    fn iter_files(&self) -> impl Iterator<Item = (usize, &RecordFile)> {
        let files = self.files.iter().enumerate();
        files.filter_map(|(number, file)| Some((number, file.as_ref()?)))
    }

    /// Marks `extent` as holding a loaded record of `size_bytes`. Returns `None` if it cannot.
    pub fn claim_extent(&self, extent: Extent, size_bytes: usize) -> Option<FileLocation<'_>> {
        (extent.get_byte_range().len() >= size_bytes && self.allocator.claim_extent(extent))
            .then(|| self.locate_extent(extent))
    }

    pub fn finish_loading(&mut self) {
        self.allocator.finish_loading();
    }

    /// Returns the start of an `extent` that has been written.
    pub fn locate_extent(&self, extent: Extent) -> FileLocation<'_> {
        let file = self.files[extent.get_file_number()].as_ref();
        FileLocation {
            file: &file.expect("the extent has been written").mapping,
            offset: extent.get_byte_range().start,
        }
    }

    pub fn list_file_ids(&self) -> impl Iterator<Item = FileId> {
        self.iter_files().map(|(_, file)| file.id)
    }

    /// Returns the files for the next manifest, each up to its last used page.
    pub fn create_entries(&mut self) -> Vec<RecordFileEntry> {
        let create_entry = |(number, file): (usize, &mut Option<RecordFile>)| {
            let file = file.as_mut()?;
            let page_count = self.allocator.count_needed_pages(number);
            file.listed_page_count = file.listed_page_count.max(page_count);
            (page_count > 0).then_some(RecordFileEntry {
                id: file.id,
                number: number as u32,
                page_count: page_count as u32,
                staged_id: None,
            })
        };
        let files = self.files.iter_mut().enumerate();
        files.filter_map(create_entry).collect()
    }

    /// Records the commit of a checkpoint with `entries`, which `is_only_checkpoint` in use or not.
    pub fn record_commit(&mut self, entries: &[RecordFileEntry], is_only_checkpoint: bool) {
        self.retirements.record_commit();
        if is_only_checkpoint {
            for file in self.files.iter_mut().flatten() {
                let entry = entries.iter().find(|entry| entry.id == file.id);
                file.listed_page_count = entry.map_or(0, |entry| entry.page_count as usize);
            }
        }
    }

    /// Frees the retired extents that have no reader. Only the current checkpoint may be in use.
    pub fn release_extents(&mut self, protection: &Protection) {
        let used_bytes = self.allocator.get_used_bytes();
        let free_extent = |extent| self.allocator.free(extent);
        self.retirements.release(protection, free_extent);
        let freed_bytes = used_bytes - self.allocator.get_used_bytes();
        self.shrink_delay_bytes = self.shrink_delay_bytes.saturating_sub(freed_bytes);
    }

    /// Removes the free pages at the end of each file that no checkpoint states. An empty file
    /// becomes obsolete.
    pub fn truncate_files(&mut self) -> io::Result<()> {
        for (number, entry) in self.files.iter_mut().enumerate() {
            let listed_page_count = entry.as_ref().map_or(0, |file| file.listed_page_count);
            let page_count = listed_page_count.max(self.allocator.count_needed_pages(number));
            if page_count < self.allocator.get_page_count(number) {
                if let Some(file) = entry.as_ref().map(|file| file.mapping.get_file()) {
                    file.set_len((page_count * PAGE_BYTES) as u64)?;
                    // Otherwise unerased rows can return after a power loss.
                    sync_file(file)?;
                }
                self.allocator.truncate_file(number, page_count);
            }
            entry.take_if(|_| page_count == 0);
        }
        Ok(())
    }

    pub fn get_total_bytes(&self) -> u64 {
        (self.allocator.count_all_pages() * PAGE_BYTES) as u64
    }

    /// Returns the page from which the files should be emptied, if they have too much free space
    /// for checkpoints that write `new_bytes` of records.
    fn find_excess_start(&self, new_bytes: u64, is_disk_scarce: bool) -> Option<u32> {
        let amplification = match is_disk_scarce {
            true => SCARCE_SPACE_AMPLIFICATION,
            false => MAX_SPACE_AMPLIFICATION,
        };
        let live_bytes = self.allocator.get_used_bytes() - self.retirements.get_size_bytes();
        let max_free_bytes = (live_bytes as f64 * (amplification - 1.0)) as u64;
        let needed_bytes = live_bytes + 3 * new_bytes;
        if self.get_total_bytes() <= needed_bytes + max_free_bytes + MIN_RELEASED_BYTES {
            return None;
        }
        let page_count = ((needed_bytes + max_free_bytes / 4) as usize).div_ceil(PAGE_BYTES);
        self.allocator.find_page_after(page_count)
    }

    /// Returns that page if moving its records is worth an attempt, which examines every slot.
    pub fn plan_shrinking(&self, new_bytes: u64, is_disk_scarce: bool) -> Option<u32> {
        self.find_excess_start(new_bytes, is_disk_scarce)
            .filter(|_| self.shrink_delay_bytes == 0)
    }

    /// Records that an attempt found no record to move.
    pub fn delay_shrinking(&mut self) {
        self.shrink_delay_bytes = self.get_total_bytes() / 32;
    }

    /// Returns whether the files are too large, and another checkpoint can help.
    pub fn is_shrinking_pending(&self, new_bytes: u64, is_disk_scarce: bool) -> bool {
        let has_free_end = |(number, _)| {
            self.allocator.count_needed_pages(number) < self.allocator.get_page_count(number)
        };
        self.find_excess_start(new_bytes, is_disk_scarce).is_some()
            && (self.retirements.get_size_bytes() >= self.shrink_delay_bytes
                || self.retirements.has_moved_records()
                || self.iter_files().any(has_free_end))
    }
}
