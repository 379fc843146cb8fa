//! The address and size of a record.

use std::ops::Range;

/// The unit in which a disk is read and written.
pub(crate) const PAGE_BYTES: usize = 4096;

/// A page is divided into at most this many equal cells.
pub(super) const MAX_CELL_COUNT: usize = 12;

/// The most pages of one extent.
pub(super) const MAX_PAGE_COUNT: usize = 31;

/// The low bits of a page number are its index in a file, and the others are the file's number.
pub(super) const PAGE_INDEX_BITS: u32 = 20;

/// Cells start at cache lines.
const CELL_ALIGNMENT: usize = 64;

/// Returns the number of the file of `page`, and the index of the page in that file.
pub(super) fn split_page(page: u32) -> (usize, usize) {
    let page = page as usize;
    (page >> PAGE_INDEX_BITS, page % (1 << PAGE_INDEX_BITS))
}

pub(super) fn join_page(file_number: usize, page_index: usize) -> u32 {
    u32::try_from((file_number << PAGE_INDEX_BITS) + page_index)
        .expect("the record files hold less than 16 TiB")
}

/// How much space a record takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SizeClass {
    /// One cell of a page that has this many, at least 2.
    Cell(usize),
    /// This many consecutive pages.
    Pages(usize),
}

impl SizeClass {
    /// Returns the smallest class that holds `size_bytes`, which is not 0.
    pub fn from_size(size_bytes: usize) -> Self {
        match PAGE_BYTES / size_bytes.next_multiple_of(CELL_ALIGNMENT) {
            ..2 => Self::Pages(size_bytes.div_ceil(PAGE_BYTES)),
            cell_count => Self::Cell(cell_count.min(MAX_CELL_COUNT)),
        }
    }

    pub fn get_size_bytes(self) -> u64 {
        match self {
            Self::Cell(cell_count) => (PAGE_BYTES / cell_count) as u64,
            Self::Pages(page_count) => (PAGE_BYTES * page_count) as u64,
        }
    }
}

/// An [`Extent`] in a segment or in memory. All zeros stand for none.
pub(crate) type EncodedExtent = [u8; 5];

/// A cell or a run of pages. Extents that do not overlap are ordered by address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Extent {
    pub page: u32,
    /// A page count, or else 16 times the cell count plus the cell's index.
    shape: u8,
}

impl Extent {
    pub(super) fn from_pages(page: u32, page_count: usize) -> Self {
        assert!((1..=MAX_PAGE_COUNT).contains(&page_count));
        let shape = page_count as u8;
        Self { page, shape }
    }

    pub(super) fn from_cell(page: u32, cell_count: usize, cell_index: usize) -> Self {
        let shape = (16 * cell_count + cell_index) as u8;
        Self { page, shape }
    }

    /// Returns `None` for an absent or malformed extent.
    #[inline]
    pub fn decode([page @ .., shape]: EncodedExtent) -> Option<Self> {
        let page = u32::from_le_bytes(page);
        let extent = Self { page, shape };
        let is_valid = match extent.get_class() {
            SizeClass::Cell(count) => count <= MAX_CELL_COUNT && extent.get_cell_index() < count,
            SizeClass::Pages(count) => count > 0,
        };
        is_valid.then_some(extent)
    }

    pub fn encode(extent: Option<Self>) -> EncodedExtent {
        let mut bytes = EncodedExtent::default();
        if let Some(Self { page, shape }) = extent {
            bytes[..4].copy_from_slice(&page.to_le_bytes());
            bytes[4] = shape;
        }
        bytes
    }

    #[inline]
    pub fn get_class(self) -> SizeClass {
        match usize::from(self.shape) {
            page_count @ ..=MAX_PAGE_COUNT => SizeClass::Pages(page_count),
            shape => SizeClass::Cell(shape / 16),
        }
    }

    pub(super) fn get_cell_index(self) -> usize {
        usize::from(self.shape % 16)
    }

    pub(super) fn get_file_number(self) -> usize {
        split_page(self.page).0
    }

    /// Returns the offsets in the file. The cells of a page cover all of it.
    pub(super) fn get_byte_range(self) -> Range<usize> {
        let page_start = split_page(self.page).1 * PAGE_BYTES;
        match self.get_class() {
            SizeClass::Pages(page_count) => page_start..page_start + page_count * PAGE_BYTES,
            SizeClass::Cell(cell_count) => {
                let cell_bytes = PAGE_BYTES / cell_count / CELL_ALIGNMENT * CELL_ALIGNMENT;
                let start = page_start + self.get_cell_index() * cell_bytes;
                match self.get_cell_index() + 1 == cell_count {
                    true => start..page_start + PAGE_BYTES,
                    false => start..start + cell_bytes,
                }
            }
        }
    }
}
