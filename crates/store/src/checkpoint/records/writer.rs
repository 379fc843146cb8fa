//! Writes records, and overwrites free space with zeros.

use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Instant;

use super::super::JobControl;
use super::super::manifest::{FileId, FileKind};
use super::{Extent, PAGE_BYTES, RecordFile, RecordFiles, SizeClass};
use crate::StoreError;
use crate::file::{SYNC_INTERVAL_BYTES, add_path, check_disk_space, request_pages, sync_file};

/// Adjacent extents are written together up to this size. The kernel caches a larger write in
/// larger units, and examines the whole unit when one of its pages is overwritten.
const MAX_WRITE_BYTES: usize = 16 << 10;

/// An extent with the index of its record, or without one if it is free.
type Part = (Extent, Option<usize>);

fn count_part_bytes(parts: &[Part]) -> u64 {
    let sizes = parts
        .iter()
        .map(|(extent, _)| extent.get_byte_range().len());
    sizes.sum::<usize>() as u64
}

impl RecordFiles {
    /// Durably writes the newly allocated `extents`. `append_record` gets an index into them, and
    /// appends that record to a buffer. After a failure the extents are free again.
    pub fn write_records(
        &mut self,
        directory: &Path,
        extents: &[Extent],
        control: &JobControl,
        append_record: impl FnMut(usize, &mut Vec<u8>),
    ) -> Result<(), StoreError> {
        self.allocator.finish_batch();
        let mut pages = Vec::from_iter(extents.iter().map(|extent| extent.page));
        pages.sort_unstable();
        pages.dedup();
        let parts = extents.iter().copied().zip((0..).map(Some)).collect();
        let started_at = Instant::now();
        let wait_for_group = |written_bytes, total_bytes| {
            control.wait_for_group(started_at, written_bytes, total_bytes)
        };
        let result = self.write_pages(directory, &pages, parts, wait_for_group, append_record);
        if result.is_err() {
            extents
                .iter()
                .for_each(|&extent| self.allocator.free(extent));
        }
        result
    }

    /// Returns the size of the pages whose free space is not erased.
    pub fn get_unerased_bytes(&self) -> u64 {
        self.allocator.unerased_pages.len() * PAGE_BYTES as u64
    }

    /// Durably erases the free space of up to `max_page_count` pages from `first_page` on. Returns
    /// the page at which to continue, unless there was nothing to erase.
    ///
    /// It has no yield point, because the caller holds the lock that checkpoints need.
    pub fn erase_free_space(
        &mut self,
        directory: &Path,
        first_page: u32,
        max_page_count: usize,
    ) -> io::Result<Option<u32>> {
        let pages = self.allocator.unerased_pages.range(first_page..);
        let pages = Vec::from_iter(pages.take(max_page_count));
        let get_group_bytes = |_, _| Ok(SYNC_INTERVAL_BYTES);
        self.write_pages(directory, &pages, Vec::new(), get_group_bytes, |_, _| {})?;
        Ok(pages.last().map(|page| page + 1))
    }

    /// Writes `parts`, and zeros to the free space of `pages`. Before each flushed group,
    /// `wait_for_group` gets the written and the total bytes, and returns the group's maximum size.
    fn write_pages(
        &mut self,
        directory: &Path,
        pages: &[u32],
        mut parts: Vec<Part>,
        wait_for_group: impl Fn(u64, u64) -> Result<u64, StoreError>,
        mut append_record: impl FnMut(usize, &mut Vec<u8>),
    ) -> Result<(), StoreError> {
        for &page in pages {
            let extents = self.allocator.list_free_extents(page);
            parts.extend(extents.map(|extent| (extent, None)));
        }
        parts.sort_unstable();
        if let Some((extent, _)) = parts.last() {
            // After a failure, `truncate_files` must find every file that the allocator has extended.
            self.get_file_entry(extent.get_file_number());
        }
        let (mut remaining, mut written_bytes) = (&parts[..], 0);
        let total_bytes = count_part_bytes(&parts);
        while let Some((first, _)) = remaining.first() {
            let max_bytes = wait_for_group(written_bytes, total_bytes)?;
            let mut size_bytes = 0;
            let is_in_group = |(extent, _): &&Part| {
                size_bytes += extent.get_byte_range().len() as u64;
                size_bytes <= max_bytes && extent.get_file_number() == first.get_file_number()
            };
            let group;
            (group, remaining) =
                remaining.split_at(remaining.iter().take_while(is_in_group).count());
            written_bytes += count_part_bytes(group);
            self.write_group(directory, group, &mut append_record)?;
        }
        for &page in pages {
            self.allocator.unerased_pages.remove(page);
        }
        Ok(())
    }

    /// Writes and synchronizes ascending `parts` of one file.
    fn write_group(
        &mut self,
        directory: &Path,
        parts: &[Part],
        append_record: &mut impl FnMut(usize, &mut Vec<u8>),
    ) -> io::Result<()> {
        if parts.iter().any(|(_, index)| index.is_some()) {
            check_disk_space(directory)?;
        }
        let number = parts[0].0.get_file_number();
        let record_file = match &mut self.files[number] {
            Some(file) => file,
            entry => {
                let id = FileId::generate();
                let path = id.get_path(FileKind::Records, directory);
                entry.insert(RecordFile::open(&path, id, number, true)?)
            }
        };
        let path = record_file.id.get_path(FileKind::Records, directory);
        let file = record_file.mapping.get_file();
        #[cfg(feature = "generated-records")]
        let Some(file) = crate::disk::generated::redirect_writes(
            file,
            parts[parts.len() - 1].0.get_byte_range().end as u64,
        )?
        else {
            // The caller computes the checksums while it appends.
            let indexes = parts.iter().filter_map(|(_, index)| *index);
            indexes.for_each(|index| append_record(index, &mut Vec::new()));
            return Ok(());
        };
        // The kernel reads a page before it overwrites a part of it. These reads overlap.
        for cells in parts.chunk_by(|left, right| left.0.page == right.0.page) {
            if matches!(cells[0].0.get_class(), SizeClass::Cell(count) if count > cells.len()) {
                request_pages(file, cells[0].0.get_byte_range().start as u64, 1);
            }
        }
        let (mut buffer, mut first_index) = (Vec::new(), 0);
        for (index, &(extent, record_index)) in parts.iter().enumerate() {
            let (range, start) = (extent.get_byte_range(), buffer.len());
            if let Some(record_index) = record_index {
                append_record(record_index, &mut buffer);
            }
            assert!(
                buffer.len() <= start + range.len(),
                "{extent:?} is too small"
            );
            buffer.resize(start + range.len(), 0);
            let next_start = parts
                .get(index + 1)
                .map(|part| part.0.get_byte_range().start);
            if next_start == Some(range.end)
                && (buffer.len() < MAX_WRITE_BYTES || !range.end.is_multiple_of(PAGE_BYTES))
            {
                continue;
            }
            if let Err(error) = file.write_all_at(&buffer, (range.end - buffer.len()) as u64) {
                // An unreadable page must not fail every checkpoint.
                self.allocator.avoid_page(parts[first_index].0.page);
                self.allocator.avoid_page(extent.page);
                return Err(add_path(&path)(error));
            }
            buffer.clear();
            first_index = index + 1;
        }
        sync_file(file).map_err(add_path(&path))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidegate_scheduler::{WorkClass, yield_cpu};

    use super::*;

    #[test]
    fn a_checkpoint_that_nothing_waits_for_pauses_between_its_groups() {
        let directory = tempfile::tempdir().unwrap();
        let mut records = RecordFiles::default();
        let extents =
            Vec::from_iter((0..4096).map(|_| records.allocator.allocate(SizeClass::Pages(1))));
        let control = JobControl::new(Duration::from_secs(60), Default::default());
        let (started_at, mut last_time) = (Instant::now(), Duration::ZERO);
        let append_record = |_, _: &mut Vec<u8>| last_time = started_at.elapsed();
        records
            .write_records(directory.path(), &extents, &control, append_record)
            .unwrap();
        // The last group starts after at least 15 MiB, at 64 MiB/s.
        assert!(last_time >= Duration::from_millis(230), "{last_time:?}");
    }

    #[test]
    fn erasing_free_space_has_no_yield_point() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut records) = (directory.path(), RecordFiles::default());
        let extent = records.allocator.allocate(SizeClass::Pages(1));
        let append_record = |_, buffer: &mut Vec<u8>| buffer.push(1);
        records
            .write_records(path, &[extent], &JobControl::default(), append_record)
            .unwrap();
        records.allocator.free(extent);

        // No other test uses this class. After a time slice, a yield point charges it.
        let class = WorkClass::Bulk;
        class.run(|| {
            std::thread::sleep(Duration::from_millis(2));
            let initial_cpu_time = class.get_cpu_time();
            let next_page = records.erase_free_space(path, 0, 1).unwrap();
            assert_eq!(next_page, Some(extent.page + 1));
            assert_eq!(class.get_cpu_time(), initial_cpu_time);
            yield_cpu();
            assert!(class.get_cpu_time() > initial_cpu_time);
        });
    }
}
