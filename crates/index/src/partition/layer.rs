//! The lists of one layer, as searches see them.
//!
//! A list is a fixed run of cache lines: its centroid, its blocks of entries, the item of each entry,
//! then any refinements. A scan reads only the centroid and the blocks in use, which are adjacent. Entries never
//! move within a list; a removed entry leaves a vacancy for a later one.

use std::f32::consts::SQRT_2;
use std::sync::atomic::{AtomicU32, Ordering, fence};

use tidegate_core::Metric;
use tidegate_kernels::{
    AtomicLine, Centroid, CodeFormat, EntryLayout, LANE_COUNT, SegmentedArray, compute_dot,
    prefetch, prefetch_pages,
};

/// The most entries that a list of any layer can hold.
pub(super) const MAX_CAPACITY: usize = 256;

/// A list and a position in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Location(pub u32);

impl Location {
    /// Stands for an entry that does not exist.
    pub const NONE: Self = Self(u32::MAX);

    pub fn new(list: u32, position: usize) -> Self {
        Self(list * MAX_CAPACITY as u32 + position as u32)
    }

    pub fn get_list(self) -> u32 {
        self.0 / MAX_CAPACITY as u32
    }

    pub fn get_position(self) -> usize {
        self.0 as usize % MAX_CAPACITY
    }
}

/// A range of row norms. A list holds only items of its own band.
///
/// Under `dot`, a long row that shared a list with short ones would hide behind their centroid, so
/// each factor of 2 in squared norm is a band. The other metrics have a single band.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Band(u32);

impl Band {
    pub fn from_vector(metric: Metric, vector: &[f32]) -> Self {
        if metric != Metric::Dot {
            return Self(0);
        }
        // Rounding to the nearest power of two puts unit vectors in the middle of a band.
        Self((compute_dot(vector, vector) * SQRT_2).to_bits() & f32::INFINITY.to_bits())
    }

    /// Returns the norm in the middle of the band.
    #[inline]
    pub fn get_norm(self) -> f32 {
        f32::from_bits(self.0).sqrt()
    }
}

/// What a search needs to know of a list before it reads the list. Floats are stored as bits.
#[derive(bytemuck::Zeroable)]
#[repr(C, align(16))]
struct Summary {
    /// One past the last position in use; zero for a list that searches must ignore.
    length: AtomicU32,
    centroid_scale: AtomicU32,
    band: AtomicU32,
}

/// One list, borrowed for a scan.
#[derive(Clone, Copy)]
pub(super) struct ListView<'a> {
    /// The centroid followed by the blocks.
    pub lines: &'a [AtomicLine],
    pub centroid: Centroid<'a>,
    pub blocks: &'a [AtomicLine],
    pub length: usize,
}

/// The storage of one layer. Only the writer may call the methods that modify it.
pub(super) struct Layer {
    pub format: CodeFormat,
    /// The entries that a list can hold; a multiple of the block size.
    pub capacity: usize,
    layout: EntryLayout,
    centroid_line_count: usize,
    /// Where the items and the refinements begin among the words of a list.
    item_offset: usize,
    refinement_offset: usize,
    lines: SegmentedArray<AtomicLine>,
    summaries: SegmentedArray<Summary>,
}

impl Layer {
    pub fn new(dimension: usize, format: CodeFormat, capacity: usize) -> Self {
        let layout = EntryLayout::new(format);
        let centroid_line_count = Centroid::get_line_count(dimension);
        let item_offset = (centroid_line_count + layout.get_line_count(capacity)) * LANE_COUNT;
        let refinement_offset = item_offset + capacity;
        let word_count = refinement_offset + capacity * format.get_refinement_word_count();
        Self {
            format,
            capacity,
            layout,
            centroid_line_count,
            item_offset,
            refinement_offset,
            lines: SegmentedArray::new(word_count / LANE_COUNT),
            summaries: SegmentedArray::new(1),
        }
    }

    /// Returns the size below which a list is merged into its neighbors.
    pub fn get_min_size(&self) -> usize {
        self.capacity / 3
    }

    /// Returns the number of allocated lists, unused ones included.
    pub fn get_list_count(&self) -> u32 {
        self.summaries.get_row_count() as u32
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.lines.get_memory_bytes() + self.summaries.get_memory_bytes()
    }

    #[inline]
    fn get_summary(&self, list: u32) -> &Summary {
        &self.summaries.get_row(list as usize)[0]
    }

    #[inline]
    pub fn prefetch_summary(&self, list: u32) {
        self.summaries.prefetch_row(list as usize);
    }

    /// Prefetches the summary of `list` and one line of each page that a scan is likely to read.
    #[inline]
    pub fn prefetch_pages(&self, list: u32) {
        self.prefetch_summary(list);
        let lines = &self.lines.get_row(list as usize)[..self.item_offset / LANE_COUNT * 7 / 8];
        prefetch_pages(lines.as_ptr().cast(), size_of_val(lines));
    }

    #[inline]
    pub fn get_length(&self, list: u32) -> usize {
        self.get_summary(list).length.load(Ordering::Acquire) as usize
    }

    #[inline]
    pub fn get_band(&self, list: u32) -> Band {
        Band(self.get_summary(list).band.load(Ordering::Relaxed))
    }

    #[inline(always)]
    pub fn get_list(&self, list: u32) -> ListView<'_> {
        let summary = self.get_summary(list);
        let length = summary.length.load(Ordering::Acquire) as usize;
        let scale = f32::from_bits(summary.centroid_scale.load(Ordering::Relaxed));
        let line_count = self.centroid_line_count + self.layout.get_line_count(length);
        let lines = &self.lines.get_row(list as usize)[..line_count];
        let (centroid_lines, blocks) = lines.split_at(self.centroid_line_count);
        ListView {
            lines,
            centroid: Centroid {
                lines: centroid_lines,
                scale,
            },
            blocks,
            length,
        }
    }

    #[inline]
    pub fn get_centroid_lines(&self, list: u32) -> &[AtomicLine] {
        &self.lines.get_row(list as usize)[..self.centroid_line_count]
    }

    /// Returns all blocks of `list`, in use or not.
    #[inline]
    fn get_blocks(&self, list: u32) -> &[AtomicLine] {
        &self.lines.get_row(list as usize)[self.centroid_line_count..]
            [..self.layout.get_line_count(self.capacity)]
    }

    #[inline]
    fn get_words(&self, list: u32) -> &[AtomicU32] {
        AtomicLine::flatten(self.lines.get_row(list as usize))
    }

    #[inline]
    fn get_item_word(&self, location: Location) -> &AtomicU32 {
        &self.get_words(location.get_list())[self.item_offset + location.get_position()]
    }

    #[inline]
    pub fn get_refinement(&self, location: Location) -> &[AtomicU32] {
        let word_count = self.format.get_refinement_word_count();
        let start = self.refinement_offset + location.get_position() * word_count;
        &self.get_words(location.get_list())[start..][..word_count]
    }

    /// Returns the item of an entry that a scan reported, or of a later entry at that location.
    #[inline]
    pub fn get_item(&self, location: Location) -> u32 {
        fence(Ordering::Acquire);
        self.get_item_word(location).load(Ordering::Relaxed)
    }

    /// Returns the distance from an entry's vector to the centroid, or NaN for a vacancy.
    #[inline]
    pub fn get_residual_norm(&self, location: Location) -> f32 {
        self.layout.get_norm(
            self.get_blocks(location.get_list()),
            location.get_position(),
        )
    }

    #[inline]
    pub fn prefetch_item(&self, location: Location) {
        prefetch(std::slice::from_ref(self.get_item_word(location)));
    }

    /// Prefetches what [`Self::set_entry`] writes.
    pub fn prefetch_entry(&self, location: Location) {
        self.layout.prefetch_entry(
            self.get_blocks(location.get_list()),
            location.get_position(),
        );
        self.prefetch_summary(location.get_list());
        self.prefetch_item(location);
        prefetch(self.get_refinement(location));
    }

    /// Prefetches what [`Self::clear_entry`] writes.
    pub fn prefetch_norm(&self, location: Location) {
        self.layout.prefetch_norm(
            self.get_blocks(location.get_list()),
            location.get_position(),
        );
    }

    /// Adds an unused list and returns its number.
    pub fn allocate_list(&self) -> u32 {
        let list = self.get_list_count();
        assert!(
            list < u32::MAX / MAX_CAPACITY as u32,
            "a layer cannot hold {list} lists"
        );
        self.lines.reserve_rows(list as usize + 1);
        self.summaries.reserve_rows(list as usize + 1);
        list
    }

    /// Gives an unused list its centroid and makes every position vacant.
    pub fn initialize_list(&self, list: u32, centroid: &[f32], band: Band) {
        let scale = Centroid::write(centroid, self.get_centroid_lines(list)).scale;
        self.layout.clear_all(self.get_blocks(list));
        let summary = self.get_summary(list);
        summary
            .centroid_scale
            .store(scale.to_bits(), Ordering::Relaxed);
        summary.band.store(band.0, Ordering::Relaxed);
    }

    /// Fills a vacant position. Searches see it once the list's length covers it.
    pub fn set_entry(&self, location: Location, item: u32, words: &[u32]) {
        self.get_item_word(location).store(item, Ordering::Relaxed);
        let (words, refinement) = words.split_at(1 + self.format.get_scanned_word_count());
        for (target, &word) in self.get_refinement(location).iter().zip(refinement) {
            target.store(word, Ordering::Relaxed);
        }
        self.layout.write(
            self.get_blocks(location.get_list()),
            location.get_position(),
            words,
        );
    }

    /// Sets `words` to the entry at `location`, as [`Self::set_entry`] takes it.
    pub fn read_entry(&self, location: Location, words: &mut Vec<u32>) {
        words.clear();
        let blocks = self.get_blocks(location.get_list());
        self.layout.read(blocks, location.get_position(), words);
        let refinement = self.get_refinement(location).iter();
        words.extend(refinement.map(|word| word.load(Ordering::Relaxed)));
    }

    pub fn clear_entry(&self, location: Location) {
        self.layout.clear(
            self.get_blocks(location.get_list()),
            location.get_position(),
        );
    }

    pub fn set_length(&self, list: u32, length: usize) {
        self.get_summary(list)
            .length
            .store(length as u32, Ordering::Release);
    }
}
