//! Tracks the used, free and unerased space of the record files, in two bytes a page.
//!
//! The lowest free address is used first. So a checkpoint writes in ascending order, new records
//! overwrite deleted ones, and the end of the last file becomes free.

use std::ops::Range;
use std::sync::atomic::{AtomicU16, Ordering};

use roaring::RoaringBitmap;

use super::extent::{
    Extent, MAX_CELL_COUNT, MAX_PAGE_COUNT, PAGE_INDEX_BITS, SizeClass, join_page, split_page,
};

/// The first file holds 64 MiB, and each further one twice as much, up to 4 GiB.
pub(super) fn get_file_capacity(file_number: usize) -> usize {
    1 << (PAGE_INDEX_BITS as usize).min(14 + file_number)
}

/// The cell count of a page in the top bits, and one bit for each used cell. A free page has 0, and
/// an undivided one has one cell.
#[derive(Clone, Copy)]
struct PageState(u16);

impl PageState {
    /// Returns the pages of `extent`, and their state if it is their only record.
    fn from_extent(extent: Extent) -> (Range<u32>, Self) {
        let (page_count, cell_count, cell_index) = match extent.get_class() {
            SizeClass::Cell(cell_count) => (1, cell_count, extent.get_cell_index()),
            SizeClass::Pages(page_count) => (page_count as u32, 1, 0),
        };
        let state = Self((cell_count << MAX_CELL_COUNT | 1 << cell_index) as u16);
        (extent.page..extent.page.saturating_add(page_count), state)
    }

    fn get_cell_count(self) -> usize {
        usize::from(self.0 >> MAX_CELL_COUNT)
    }

    fn get_used_cells(self) -> u16 {
        self.0 % (1 << MAX_CELL_COUNT)
    }

    /// The disk writes whole pages, so one is filled again only when half of it is free.
    fn is_reusable(self) -> bool {
        self.0 != 0 && 2 * self.get_used_cells().count_ones() as usize <= self.get_cell_count()
    }
}

#[derive(Default)]
pub(crate) struct Allocator {
    /// The [`PageState`] of each page of each file. They are atomic only for [`Self::claim_extent`].
    files: Vec<Vec<AtomicU16>>,
    free_pages: RoaringBitmap,
    /// By cell count.
    reusable_pages: [RoaringBitmap; MAX_CELL_COUNT + 1],
    /// The pages whose free space may hold something other than zeros.
    pub(super) unerased_pages: RoaringBitmap,
    /// By cell count, the page that the current batch is filling.
    open_pages: [Option<u32>; MAX_CELL_COUNT + 1],
    /// By page count, the page below which the current batch has found no such run.
    run_cursors: [u32; MAX_PAGE_COUNT + 1],
    used_bytes: u64,
}

impl Allocator {
    /// Adds pages to a file. Before [`finish_loading`](Self::finish_loading) they are free.
    pub(super) fn extend_file(&mut self, file_number: usize, page_count: usize) {
        if self.files.len() <= file_number {
            self.files.resize_with(file_number + 1, Vec::new);
        }
        self.files[file_number].resize_with(page_count, AtomicU16::default);
    }

    /// Marks the `extent` of a loaded row as used. Returns false if it overlaps another one, or lies
    /// outside the files.
    pub(super) fn claim_extent(&self, extent: Extent) -> bool {
        let (mut pages, state) = PageState::from_extent(extent);
        pages.all(|page| {
            let (file_number, page_index) = split_page(page);
            let file = self.files.get(file_number);
            file.and_then(|file| file.get(page_index))
                .is_some_and(|word| {
                    let old = PageState(word.fetch_or(state.0, Ordering::Relaxed));
                    old.0 == 0
                        || (old.get_cell_count() == state.get_cell_count()
                            && old.get_used_cells() & state.0 == 0)
                })
        })
    }

    /// Frees the unclaimed space. An interrupted checkpoint or purge can have left rows in all of it.
    pub(super) fn finish_loading(&mut self) {
        for file_number in 0..self.files.len() {
            for page_index in 0..self.files[file_number].len() {
                let page = join_page(file_number, page_index);
                let state = self.get_state(page);
                let used_count = state.get_used_cells().count_ones() as usize;
                let cell_count = state.get_cell_count().max(1);
                self.used_bytes += used_count as u64 * SizeClass::Cell(cell_count).get_size_bytes();
                if used_count < cell_count {
                    self.record_free_space(page, state);
                }
            }
        }
    }

    fn get_state(&self, page: u32) -> PageState {
        let (file_number, page_index) = split_page(page);
        PageState(self.files[file_number][page_index].load(Ordering::Relaxed))
    }

    fn set_state(&mut self, page: u32, state: PageState) {
        let (file_number, page_index) = split_page(page);
        *self.files[file_number][page_index].get_mut() = state.0;
    }

    fn record_free_space(&mut self, page: u32, state: PageState) {
        self.unerased_pages.insert(page);
        if state.0 == 0 {
            self.free_pages.insert(page);
        } else if state.is_reusable() {
            self.reusable_pages[state.get_cell_count()].insert(page);
        }
    }

    /// Returns an unused extent of `class`. The files grow if they have none.
    pub fn allocate(&mut self, class: SizeClass) -> Extent {
        if let Some(extent) = self.allocate_below(class, u32::MAX) {
            return extent;
        }
        let page_count = match class {
            SizeClass::Cell(_) => 1,
            SizeClass::Pages(page_count) => page_count,
        };
        let has_room =
            |&number: &usize| self.get_page_count(number) + page_count <= get_file_capacity(number);
        let file_number = (0..self.files.len()).find(has_room);
        let file_number = file_number.unwrap_or(self.files.len());
        let page_index = self.get_page_count(file_number);
        self.extend_file(file_number, page_index + page_count);
        self.allocate_at(class, join_page(file_number, page_index))
    }

    /// Returns an unused extent of `class` that starts below `end_page`, if the files have one.
    pub fn allocate_below(&mut self, class: SizeClass, end_page: u32) -> Option<Extent> {
        let page = self.find_page_below(class, end_page)?;
        Some(self.allocate_at(class, page))
    }

    /// Returns the page that [`allocate_below`](Self::allocate_below) would use.
    pub fn find_page_below(&mut self, class: SizeClass, end_page: u32) -> Option<u32> {
        let is_below = |&page: &u32| page < end_page;
        let page = match class {
            SizeClass::Pages(page_count) => self.find_free_run(page_count),
            SizeClass::Cell(cell_count) => self.open_pages[cell_count]
                .filter(is_below)
                .or_else(|| self.reusable_pages[cell_count].min().filter(is_below))
                .or_else(|| self.free_pages.min()),
        };
        page.filter(is_below)
    }

    fn find_free_run(&mut self, page_count: usize) -> Option<u32> {
        let cursor = &mut self.run_cursors[page_count];
        let mut run = 0..0;
        let start = self.free_pages.range(*cursor..).find_map(|page| {
            run = if page == run.end { run.start } else { page }..page + 1;
            (run.len() == page_count).then_some(run.start)
        });
        *cursor = start.unwrap_or(u32::MAX);
        start
    }

    fn allocate_at(&mut self, class: SizeClass, page: u32) -> Extent {
        let old_state = self.get_state(page);
        let extent = match class {
            SizeClass::Pages(page_count) => Extent::from_pages(page, page_count),
            SizeClass::Cell(cell_count) => {
                let used_cells = old_state.get_used_cells();
                let has_room = used_cells.count_ones() as usize + 1 < cell_count;
                self.open_pages[cell_count] = has_room.then_some(page);
                self.reusable_pages[cell_count].remove(page);
                Extent::from_cell(page, cell_count, used_cells.trailing_ones() as usize)
            }
        };
        let (pages, state) = PageState::from_extent(extent);
        let state = PageState(old_state.0 | state.0);
        if state.is_reusable() {
            self.reusable_pages[state.get_cell_count()].insert(page);
        }
        for page in pages {
            self.free_pages.remove(page);
            self.set_state(page, state);
        }
        self.used_bytes += class.get_size_bytes();
        extent
    }

    /// Ends a batch of allocations whose pages are written together.
    pub(super) fn finish_batch(&mut self) {
        (self.open_pages, self.run_cursors) = Default::default();
    }

    /// Makes `extent` available. No batch may be open.
    pub fn free(&mut self, extent: Extent) {
        let (pages, freed) = PageState::from_extent(extent);
        for page in pages {
            let mut state = self.get_state(page);
            assert!(state.0 & freed.0 == freed.0, "{extent:?} is not allocated");
            state.0 &= !freed.get_used_cells();
            if state.get_used_cells() == 0 {
                self.reusable_pages[state.get_cell_count()].remove(page);
                state.0 = 0;
            }
            self.set_state(page, state);
            self.record_free_space(page, state);
        }
        self.used_bytes -= extent.get_class().get_size_bytes();
    }

    /// Allocates no cell of `page` until another of its records is freed.
    pub fn avoid_page(&mut self, page: u32) {
        self.reusable_pages[self.get_state(page).get_cell_count()].remove(page);
    }

    pub(super) fn list_free_extents(&self, page: u32) -> impl Iterator<Item = Extent> + use<> {
        let state = self.get_state(page);
        let cells = (0..state.get_cell_count())
            .filter(move |index| state.0 >> index & 1 == 0)
            .map(move |index| Extent::from_cell(page, state.get_cell_count(), index));
        cells.chain((state.0 == 0).then(|| Extent::from_pages(page, 1)))
    }

    pub(super) fn get_used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub(super) fn get_page_count(&self, file_number: usize) -> usize {
        self.files.get(file_number).map_or(0, Vec::len)
    }

    pub(super) fn count_all_pages(&self) -> usize {
        self.files.iter().map(Vec::len).sum()
    }

    /// Returns the page that follows the first `page_count` pages of the files.
    pub(super) fn find_page_after(&self, mut page_count: usize) -> Option<u32> {
        self.files.iter().enumerate().find_map(|(number, file)| {
            let page = (page_count < file.len()).then(|| join_page(number, page_count));
            page_count = page_count.saturating_sub(file.len());
            page
        })
    }

    /// Returns the number of pages of a file up to its last used one.
    pub(super) fn count_needed_pages(&self, file_number: usize) -> usize {
        let mut states = self.files[file_number].iter();
        let last_index = states.rposition(|state| state.load(Ordering::Relaxed) != 0);
        last_index.map_or(0, |index| index + 1)
    }

    /// Removes the pages of a file from `page_count` on, which are free.
    pub(super) fn truncate_file(&mut self, file_number: usize, page_count: usize) {
        let end = join_page(file_number, self.get_page_count(file_number));
        let pages = join_page(file_number, page_count)..end;
        self.free_pages.remove_range(pages.clone());
        self.unerased_pages.remove_range(pages);
        self.files[file_number].truncate(page_count);
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::super::extent::PAGE_BYTES;
    use super::*;

    #[test]
    fn extents_never_overlap_or_span_an_extra_page_and_space_is_reused() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut allocator, mut extents) = (Allocator::default(), Vec::<Extent>::new());
        for _ in 0..60 {
            while extents.len() < 12_000 {
                let max_bytes = *[700, 2100, 4096, 40_000].choose(&mut random).unwrap();
                let size_bytes = random.random_range(1..=max_bytes);
                let extent = allocator.allocate(SizeClass::from_size(size_bytes));
                assert_eq!(Extent::decode(Extent::encode(Some(extent))), Some(extent));
                let range = extent.get_byte_range();
                assert!(range.len() >= size_bytes);
                assert_eq!(
                    range.end.div_ceil(PAGE_BYTES) - range.start / PAGE_BYTES,
                    size_bytes.div_ceil(PAGE_BYTES)
                );
                extents.push(extent);
            }
            allocator.finish_batch();
            extents.sort_unstable();
            for pair in extents.windows(2) {
                let end = (pair[0].get_file_number(), pair[0].get_byte_range().end);
                assert!(end <= (pair[1].get_file_number(), pair[1].get_byte_range().start));
            }
            let total_bytes = (allocator.count_all_pages() * PAGE_BYTES) as u64;
            assert!(total_bytes < allocator.get_used_bytes() * 13 / 10);
            extents.shuffle(&mut random);
            extents
                .drain(10_000..)
                .for_each(|extent| allocator.free(extent));
        }

        let mut loaded = Allocator::default();
        assert!(allocator.files.len() > 1);
        for (number, file) in allocator.files.iter().enumerate() {
            loaded.extend_file(number, file.len());
        }
        assert!(extents.iter().all(|&extent| loaded.claim_extent(extent)));
        assert!(!extents.iter().any(|&extent| loaded.claim_extent(extent)));
        loaded.finish_loading();
        assert_eq!(loaded.used_bytes, allocator.used_bytes);
        assert_eq!(loaded.free_pages, allocator.free_pages);
        assert_eq!(loaded.reusable_pages, allocator.reusable_pages);
    }
}
