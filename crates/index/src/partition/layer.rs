//! The lists of one layer, as searches see them.
//!
//! A list is a run of adjacent *blocks* of 16 entries, which is all that a scan reads. A list that
//! outgrows its run is copied to a longer one, and searches in progress go on reading the old one.
//! A removed entry leaves a vacancy for a later one.
//!
//! Every centroid is stored in int8. The few that this does not represent exactly also have a
//! float32 copy.

use std::collections::BTreeSet;
use std::f32::consts::SQRT_2;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering, fence};

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use tidegate_core::Metric;
use tidegate_kernels::{
    AtomicLine, Centroid, CodeFormat, LANE_COUNT, MAX_LIST_BLOCK_COUNT, QuantizedRows,
    SegmentedArray, VACANT_WORD, compute_dot, get_entry_norm, prefetch,
};

/// The most entries that a list of any layer can hold.
pub(super) const MAX_LIST_LENGTH: usize = 448;

/// Exceeds every position in a list.
pub(super) const LOCATION_STRIDE: usize = MAX_LIST_BLOCK_COUNT * LANE_COUNT;

/// A list and a position in it, as a 40-bit number. Each row has two.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed)]
pub(super) struct Location {
    high_bits: u32,
    low_bits: u8,
}

impl Location {
    /// Stands for an entry that does not exist. Its list, 2^31 - 1, exceeds the number of blocks.
    pub const NONE: Self = Self {
        high_bits: u32::MAX,
        low_bits: u8::MAX,
    };

    pub fn new(list: u32, position: usize) -> Self {
        let number = list as usize * LOCATION_STRIDE + position;
        Self {
            high_bits: (number >> u8::BITS) as u32,
            low_bits: number as u8,
        }
    }

    fn to_number(self) -> usize {
        (self.high_bits as usize) << u8::BITS | usize::from(self.low_bits)
    }

    pub fn get_list(self) -> u32 {
        (self.to_number() / LOCATION_STRIDE) as u32
    }

    pub fn get_position(self) -> usize {
        self.to_number() % LOCATION_STRIDE
    }
}

/// A range of row norms. A list holds only items of its own band.
///
/// Under `dot`, a long row that shared a list with short ones would hide behind their centroid, so
/// each factor of 2 in squared norm is a band. The other metrics have a single band.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Band(pub u8);

impl Band {
    const EXPONENT_SHIFT: u32 = f32::MANTISSA_DIGITS - 1;

    pub fn from_vector(metric: Metric, vector: &[f32]) -> Self {
        if metric != Metric::Dot {
            return Self(0);
        }
        // Rounding to the nearest power of two puts unit vectors in the middle of a band.
        Self(((compute_dot(vector, vector) * SQRT_2).to_bits() >> Self::EXPONENT_SHIFT) as u8)
    }

    /// Returns the highest norm in the band.
    pub fn get_max_norm(self) -> f32 {
        self.get_norm() * SQRT_2.sqrt()
    }

    /// Returns the norm in the middle of the band.
    #[inline]
    pub fn get_norm(self) -> f32 {
        f32::from_bits(u32::from(self.0) << Self::EXPONENT_SHIFT).sqrt()
    }
}

/// A block of a layer and a lane in it. It stays readable until the reader's epoch ends.
#[derive(Clone, Copy)]
pub(super) struct Entry(pub u32);

impl Entry {
    fn get_block(self) -> usize {
        self.0 as usize / LANE_COUNT
    }

    fn get_lane(self) -> usize {
        self.0 as usize % LANE_COUNT
    }
}

/// Where a list is stored. It is read and replaced atomically.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Summary {
    first_block: u32,
    /// One past the last position in use.
    length: u16,
    /// The number of blocks, which is zero for a list that searches must ignore, and [`FLOAT_FLAG`].
    storage: u8,
    pub band: Band,
}

/// Marks a list whose centroid has a float32 copy.
const FLOAT_FLAG: u8 = 0x80;

impl Summary {
    fn get_block_count(self) -> u8 {
        self.storage & !FLOAT_FLAG
    }

    fn has_float_centroid(self) -> bool {
        self.storage & FLOAT_FLAG != 0
    }

    fn with_blocks(self, blocks: Range<u32>) -> Self {
        Self {
            first_block: blocks.start,
            storage: self.storage & FLOAT_FLAG | blocks.len() as u8,
            ..self
        }
    }

    pub fn is_visible(self) -> bool {
        self.get_block_count() > 0
    }

    pub fn get_length(self) -> usize {
        self.length.into()
    }

    pub fn get_blocks(self) -> Range<u32> {
        self.first_block..self.first_block + u32::from(self.get_block_count())
    }

    pub fn has_block(self, block: u32) -> bool {
        block.wrapping_sub(self.first_block) < self.get_block_count().into()
    }

    pub fn get_capacity(self) -> usize {
        usize::from(self.get_block_count()) * LANE_COUNT
    }

    #[inline]
    pub fn get_entry(self, position: usize) -> Entry {
        Entry(self.first_block * LANE_COUNT as u32 + position as u32)
    }

    /// Returns the entries in use and the vacancies among them.
    pub fn iter_entries(self) -> impl Iterator<Item = Entry> {
        (0..self.length.into()).map(move |position| self.get_entry(position))
    }
}

/// The storage of one layer. Only the writer may call the methods that modify it.
pub(super) struct Layer {
    pub format: CodeFormat,
    /// The entries that a list can hold; a multiple of the block size.
    pub max_length: usize,
    /// For squared distances to centroids at a quarter of the memory traffic.
    pub quantized_centroids: QuantizedRows,
    float_centroids: SegmentedArray<AtomicLine>,
    /// The row in `float_centroids` of each list that has one, and the rows that no list has.
    float_rows: SegmentedArray<AtomicU32>,
    unused_float_rows: Mutex<BTreeSet<u32>>,
    summaries: SegmentedArray<AtomicU64>,
    blocks: SegmentedArray<AtomicLine>,
    /// For each block, the item and then the refinement of each of its entries.
    records: SegmentedArray<AtomicU32>,
}

impl Layer {
    pub fn new(dimension: usize, format: CodeFormat, max_length: usize) -> Self {
        Self {
            format,
            max_length,
            quantized_centroids: QuantizedRows::new(Metric::L2, dimension),
            float_centroids: SegmentedArray::new(Centroid::get_line_count(dimension)),
            float_rows: SegmentedArray::new(1),
            unused_float_rows: Mutex::default(),
            summaries: SegmentedArray::new(1),
            blocks: SegmentedArray::new(1 + format.get_scanned_word_count()),
            records: SegmentedArray::new(LANE_COUNT * (1 + format.get_refinement_word_count())),
        }
    }

    /// Returns the number of allocated lists, unused ones included.
    pub fn get_list_count(&self) -> u32 {
        self.summaries.get_row_count() as u32
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.quantized_centroids.get_memory_bytes()
            + self.float_centroids.get_memory_bytes()
            + self.float_rows.get_memory_bytes()
            + self.summaries.get_memory_bytes()
            + self.blocks.get_memory_bytes()
            + self.records.get_memory_bytes()
    }

    #[inline]
    pub fn get_summary(&self, list: u32) -> Summary {
        bytemuck::cast(self.summaries.get_row(list as usize)[0].load(Ordering::Acquire))
    }

    #[inline]
    fn set_summary(&self, list: u32, summary: Summary) {
        self.summaries.get_row(list as usize)[0].store(bytemuck::cast(summary), Ordering::Release);
    }

    #[inline]
    pub fn prefetch_summary(&self, list: u32) {
        self.summaries.prefetch_row_start(list as usize);
    }

    /// Prefetches what a scan of `list` reads before its blocks.
    #[inline]
    pub fn prefetch_header(&self, list: u32) {
        self.prefetch_summary(list);
        self.quantized_centroids.prefetch_row(list as usize);
    }

    /// Does the same for `lists`, with the first lines of long centroids. Each array has its own
    /// loop, in which the page walks overlap.
    pub fn prefetch_headers(&self, lists: &[u32]) {
        lists.iter().for_each(|&list| self.prefetch_summary(list));
        self.quantized_centroids.prefetch_rows(lists);
    }

    #[inline]
    pub fn get_length(&self, list: u32) -> usize {
        self.get_summary(list).get_length()
    }

    #[inline]
    pub fn get_band(&self, list: u32) -> Band {
        self.get_summary(list).band
    }

    #[inline(always)]
    pub fn get_centroid(&self, list: u32) -> Centroid<'_> {
        if !self.get_summary(list).has_float_centroid() {
            return self.quantized_centroids.get_centroid(list as usize);
        }
        let row = self.get_float_row(list).load(Ordering::Relaxed);
        Centroid::from_lines(self.float_centroids.get_row(row as usize))
    }

    fn get_float_row(&self, list: u32) -> &AtomicU32 {
        &self.float_rows.get_row(list as usize)[0]
    }

    #[inline]
    pub fn get_used_blocks(&self, summary: Summary) -> &[AtomicLine] {
        let block_count = usize::from(summary.length).div_ceil(LANE_COUNT);
        self.blocks
            .get_rows(summary.first_block as usize, block_count)
    }

    /// Returns the entry that `location` names at present.
    #[inline]
    pub fn locate_entry(&self, location: Location) -> Entry {
        self.get_summary(location.get_list())
            .get_entry(location.get_position())
    }

    #[inline]
    fn get_record(&self, entry: Entry) -> &[AtomicU32] {
        let word_count = self.records.get_row_length() / LANE_COUNT;
        &self.records.get_row(entry.get_block())[entry.get_lane() * word_count..][..word_count]
    }

    #[inline]
    pub fn get_refinement(&self, entry: Entry) -> &[AtomicU32] {
        &self.get_record(entry)[1..]
    }

    /// Returns the item of an entry that a scan reported, or of a later one in its position.
    #[inline]
    pub fn get_item(&self, entry: Entry) -> u32 {
        fence(Ordering::Acquire);
        self.get_record(entry)[0].load(Ordering::Relaxed)
    }

    pub fn set_item(&self, location: Location, item: u32) {
        self.get_record(self.locate_entry(location))[0].store(item, Ordering::Release);
    }

    /// Returns the distance from an entry's vector to the centroid, or NaN for a vacancy.
    #[inline]
    pub fn get_residual_norm(&self, entry: Entry) -> f32 {
        get_entry_norm(self.blocks.get_row(entry.get_block())[0].get_word(entry.get_lane()))
    }

    #[inline]
    pub fn prefetch_item(&self, entry: Entry) {
        prefetch(&self.get_record(entry)[..1]);
    }

    /// Prefetches the refinement and the norm of `entry`.
    #[inline]
    pub fn prefetch_refinement(&self, entry: Entry) {
        prefetch(self.get_record(entry));
        self.blocks.prefetch_row_start(entry.get_block());
    }

    /// Prefetches what [`Self::set_entry`] writes.
    #[inline]
    pub fn prefetch_entry(&self, entry: Entry) {
        self.blocks.prefetch_row(entry.get_block());
        prefetch(self.get_record(entry));
    }

    /// Prefetches what [`Self::clear_entry`] writes.
    #[inline]
    pub fn prefetch_norm(&self, location: Location) {
        self.blocks
            .prefetch_row_start(self.locate_entry(location).get_block());
    }

    /// Adds an unused list and returns its number.
    pub fn allocate_list(&self) -> u32 {
        let list = self.get_list_count();
        self.float_rows.reserve_rows(list as usize + 1);
        self.quantized_centroids.reserve_rows(list as usize + 1);
        self.summaries.reserve_rows(list as usize + 1);
        list
    }

    /// Frees the lists from `list_count` on and the blocks from `block_count` on. All must be unused.
    pub fn truncate(&self, list_count: usize, block_count: usize) {
        self.summaries.truncate_rows(list_count);
        self.quantized_centroids.truncate_rows(list_count);
        self.float_rows.truncate_rows(list_count);
        self.blocks.truncate_rows(block_count);
        self.records.truncate_rows(block_count);
        let (mut unused_rows, rows) = (
            self.unused_float_rows.lock(),
            0..self.float_centroids.get_row_count(),
        );
        let last_row = rows.rev().find(|&row| !unused_rows.remove(&(row as u32)));
        self.float_centroids
            .truncate_rows(last_row.map_or(0, |row| row + 1));
    }

    /// Makes every position of the unused `blocks` vacant.
    fn initialize_blocks(&self, blocks: Range<u32>) {
        assert!(
            blocks.end <= u32::MAX / LANE_COUNT as u32,
            "the entries of {} blocks exceed 32 bits",
            blocks.end
        );
        self.blocks.reserve_rows(blocks.end as usize);
        self.records.reserve_rows(blocks.end as usize);
        for block in blocks {
            let line = &self.blocks.get_row(block as usize)[0];
            (0..LANE_COUNT).for_each(|lane| line.set_word(lane, VACANT_WORD));
        }
    }

    /// Stores the centroid of an unused list, and returns whether it needed a float32 copy.
    fn write_centroid(&self, list: u32, centroid: &[f32]) -> bool {
        let (rows, quantized) = (&self.quantized_centroids, &mut Default::default());
        rows.encode_query(centroid, quantized);
        rows.store_query(list as usize, quantized);
        let mut decoded = vec![0.0; centroid.len()];
        rows.get_centroid(list as usize).read(&mut decoded);
        if decoded == centroid {
            return false;
        }
        let row = self
            .unused_float_rows
            .lock()
            .pop_first()
            .unwrap_or_else(|| {
                let row = self.float_centroids.get_row_count();
                self.float_centroids.reserve_rows(row + 1);
                row as u32
            });
        Centroid::write(centroid, self.float_centroids.get_row(row as usize));
        self.get_float_row(list).store(row, Ordering::Relaxed);
        true
    }

    /// Frees the centroid of a hidden list that no search can reach any more.
    pub fn release_list(&self, list: u32) {
        if self.get_summary(list).has_float_centroid() {
            let row = self.get_float_row(list).load(Ordering::Relaxed);
            self.unused_float_rows.lock().insert(row);
        }
        self.set_summary(list, Summary::zeroed());
    }

    /// Gives an unused list its centroid and the unused `blocks`.
    pub fn initialize_list(&self, list: u32, centroid: &[f32], band: Band, blocks: Range<u32>) {
        let summary = Summary {
            storage: FLOAT_FLAG * u8::from(self.write_centroid(list, centroid)),
            band,
            ..Summary::zeroed()
        };
        self.initialize_blocks(blocks.clone());
        self.set_summary(list, summary.with_blocks(blocks));
    }

    /// Copies `list` to the unused `blocks`, which must have room for its length.
    pub fn move_list(&self, list: u32, blocks: Range<u32>) {
        let summary = self.get_summary(list);
        let used_count = usize::from(summary.length).div_ceil(LANE_COUNT);
        self.initialize_blocks(blocks.start + used_count as u32..blocks.end);
        let [sources, targets] = [summary.first_block, blocks.start].map(|first_block| {
            let lines = self.blocks.get_rows(first_block as usize, used_count);
            [
                AtomicLine::flatten(lines),
                self.records.get_rows(first_block as usize, used_count),
            ]
        });
        sources.into_iter().chain(targets).for_each(prefetch);
        for (sources, targets) in sources.into_iter().zip(targets) {
            for (source, target) in sources.iter().zip(targets) {
                target.store(source.load(Ordering::Relaxed), Ordering::Relaxed);
            }
        }
        self.set_summary(list, summary.with_blocks(blocks));
    }

    /// Makes searches ignore `list`, and returns the blocks that it had.
    pub fn hide_list(&self, list: u32) -> Range<u32> {
        let summary = self.get_summary(list);
        self.set_summary(
            list,
            Summary {
                length: 0,
                ..summary.with_blocks(0..0)
            },
        );
        summary.get_blocks()
    }

    /// Fills a vacant position. Searches see it once the list's length covers it.
    #[inline]
    pub fn set_entry(&self, entry: Entry, item: u32, words: &[u32]) {
        let (record, block) = (
            self.get_record(entry),
            self.blocks.get_row(entry.get_block()),
        );
        record[0].store(item, Ordering::Relaxed);
        for (target, &word) in record[1..].iter().zip(&words[block.len()..]) {
            target.store(word, Ordering::Relaxed);
        }
        self.format
            .write_codes(&block[1..], entry.get_lane(), &words[1..]);
        fence(Ordering::Release);
        block[0].set_word(entry.get_lane(), words[0]);
    }

    /// Sets `words` to `entry`, as [`Self::set_entry`] takes it.
    pub fn read_entry(&self, entry: Entry, words: &mut Vec<u32>) {
        words.clear();
        let block = self.blocks.get_row(entry.get_block());
        words.push(block[0].get_word(entry.get_lane()));
        words.extend(self.format.read_codes(&block[1..], entry.get_lane()));
        let refinement = self.get_refinement(entry).iter();
        words.extend(refinement.map(|word| word.load(Ordering::Relaxed)));
    }

    pub fn clear_entry(&self, location: Location) {
        let entry = self.locate_entry(location);
        self.blocks.get_row(entry.get_block())[0].set_word(entry.get_lane(), VACANT_WORD);
    }

    #[inline]
    pub fn set_length(&self, list: u32, length: usize) {
        let (summary, length) = (self.get_summary(list), length as u16);
        // A store would evict the line from the caches of the searching cores.
        if length != summary.length {
            self.set_summary(list, Summary { length, ..summary });
        }
    }
}
