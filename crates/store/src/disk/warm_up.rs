//! Fills the page cache with the records of a table, in large reads.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use super::batch::get_cache_share;
use super::mapped_file::Source;
use super::stored_bytes::StoredBytes;

const REGION_BYTES: u64 = 4 << 20;

/// An aligned range of a row file.
pub struct FileRegion {
    source: Arc<Source>,
    offset: u64,
}

impl FileRegion {
    /// Reads the region into the page cache, with `buffer` as scratch space. It blocks. An error is left
    /// to the reads that need the rows.
    pub fn fill_cache(&self, buffer: &mut Vec<u8>) {
        buffer.resize(REGION_BYTES as usize, 0);
        let _ = self.source.file.read_at(buffer, self.offset);
    }
}

/// Returns the regions in which one of `fields` is uncached, in file order. Returns none if the row
/// files exceed the page cache, because they would then evict each other.
pub(crate) fn list_uncached_regions<'a>(
    fields: impl Iterator<Item = StoredBytes<'a>>,
) -> Vec<FileRegion> {
    if get_cache_share() < 1.0 {
        return Vec::new();
    }
    let all_pages = fields.filter_map(StoredBytes::get_mapped_pages);
    let regions = all_pages
        .filter(|pages| !pages.are_cached())
        .filter_map(|pages| {
            let (source, offset) = Source::find(pages.start)?;
            let distance = offset % REGION_BYTES;
            let offset = offset - distance;
            Some((
                pages.start - distance as usize,
                FileRegion { source, offset },
            ))
        });
    BTreeMap::from_iter(regions).into_values().collect()
}
