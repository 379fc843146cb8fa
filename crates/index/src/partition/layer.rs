//! The lists of one layer, as searches see them.
//!
//! A list is a fixed run of cache lines: its centroid, its blocks of entries, then the item of each
//! entry. A scan reads only the centroid and the blocks in use, which are adjacent. Entries never
//! move within a list; a removed entry leaves a vacancy for a later one.

use std::f32::consts::SQRT_2;
use std::sync::atomic::{AtomicU32, Ordering, fence};

use tidegate_core::Metric;
use tidegate_kernels::{
    AtomicLine, Centroid, CodeWidth, LANE_COUNT, SegmentedArray, VACANT_ENTRY, compute_dot,
    decode_residual_norm, prefetch,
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
    pub width: CodeWidth,
    /// The entries that a list can hold; a multiple of the block size.
    pub capacity: usize,
    pub entry_word_count: usize,
    centroid_line_count: usize,
    lines: SegmentedArray<AtomicLine>,
    summaries: SegmentedArray<Summary>,
}

impl Layer {
    pub fn new(dimension: usize, width: CodeWidth, capacity: usize) -> Self {
        let entry_word_count = width.get_entry_word_count(dimension);
        let centroid_line_count = Centroid::get_line_count(dimension);
        Self {
            width,
            capacity,
            entry_word_count,
            centroid_line_count,
            lines: SegmentedArray::new(
                centroid_line_count + capacity / LANE_COUNT * (entry_word_count + 1),
            ),
            summaries: SegmentedArray::new(1),
        }
    }

    /// Returns the size below which a list is merged into its neighbors.
    pub fn get_min_size(&self) -> usize {
        self.capacity / 8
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
        let line_count =
            self.centroid_line_count + length.div_ceil(LANE_COUNT) * self.entry_word_count;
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

    /// Returns the block that holds `location`; the entry is one word of each line.
    #[inline]
    fn get_block(&self, location: Location) -> &[AtomicLine] {
        let start =
            self.centroid_line_count + location.get_position() / LANE_COUNT * self.entry_word_count;
        &self.lines.get_row(location.get_list() as usize)[start..][..self.entry_word_count]
    }

    #[inline]
    fn get_item_line(&self, location: Location) -> &AtomicLine {
        let lines = self.lines.get_row(location.get_list() as usize);
        &lines[lines.len() - self.capacity / LANE_COUNT + location.get_position() / LANE_COUNT]
    }

    /// Returns the item of an entry that a scan reported, or of a later entry at that location.
    #[inline]
    pub fn get_item(&self, location: Location) -> u32 {
        fence(Ordering::Acquire);
        self.get_item_line(location)
            .get_word(location.get_position() % LANE_COUNT)
    }

    /// Returns the distance from an entry's vector to the centroid, or NaN for a vacancy.
    #[inline]
    pub fn get_residual_norm(&self, location: Location) -> f32 {
        decode_residual_norm(
            self.get_block(location)[0].get_word(location.get_position() % LANE_COUNT),
        )
    }

    #[inline]
    pub fn prefetch_item(&self, location: Location) {
        self.get_item_line(location).prefetch();
    }

    pub fn prefetch_items(&self, list: u32) {
        let lines = self.lines.get_row(list as usize);
        prefetch(
            &lines[lines.len() - self.capacity / LANE_COUNT..]
                [..self.get_length(list).div_ceil(LANE_COUNT)],
        );
    }

    /// Prefetches what [`Self::set_entry`] writes.
    pub fn prefetch_entry(&self, location: Location) {
        prefetch(self.get_block(location));
        self.prefetch_summary(location.get_list());
        self.prefetch_item(location);
    }

    /// Prefetches what [`Self::clear_entry`] writes.
    pub fn prefetch_first_word(&self, location: Location) {
        self.get_block(location)[0].prefetch();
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
        for position in (0..self.capacity).step_by(LANE_COUNT) {
            let line = &self.get_block(Location::new(list, position))[0];
            (0..LANE_COUNT).for_each(|lane| line.set_word(lane, VACANT_ENTRY));
        }
        let summary = self.get_summary(list);
        summary
            .centroid_scale
            .store(scale.to_bits(), Ordering::Relaxed);
        summary.band.store(band.0, Ordering::Relaxed);
    }

    /// Fills a vacant position. Searches see it once the list's length covers it.
    pub fn set_entry(&self, location: Location, item: u32, words: &[u32]) {
        let (block, lane) = (
            self.get_block(location),
            location.get_position() % LANE_COUNT,
        );
        self.get_item_line(location).set_word(lane, item);
        block
            .iter()
            .zip(words)
            .skip(1)
            .for_each(|(line, &word)| line.set_word(lane, word));
        fence(Ordering::Release);
        block[0].set_word(lane, words[0]);
    }

    pub fn clear_entry(&self, location: Location) {
        self.get_block(location)[0].set_word(location.get_position() % LANE_COUNT, VACANT_ENTRY);
    }

    pub fn set_length(&self, list: u32, length: usize) {
        self.get_summary(list)
            .length
            .store(length as u32, Ordering::Release);
    }
}
