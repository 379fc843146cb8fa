//! Files of rows.
//!
//! Each frame of a segment is a *block* of rows from one collection: first all vectors, unless they are
//! in [record files](super::records), then the [entry](super::entry) of each row. So the segments hold
//! what a table keeps in memory, and a start reads nothing else.
//!
//! In the legacy format of cluster versions 2 and 3 they hold whole rows, and long vectors are read
//! from a mapping of the segment.

use std::io;
use std::path::Path;

use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_DIMENSION, MAX_STORED_ID_BYTES};
use tidegate_core::{CollectionId, Timestamp};

use super::entry::{ENTRY_HEADER_BYTES, Entry};
use super::load::read_frames;
use super::manifest::{BlockRecord, FileKind, SegmentRecord, StoredFile};
use crate::file::FileFormat;
use crate::{Slot, Snapshot, TableView};

pub(super) const SEGMENT_FORMAT: FileFormat = FileFormat {
    magic: *b"TGROWSEG",
    version: 1,
};

/// A block fits into the L2 cache while it is encoded, checksummed and copied.
pub(super) const BLOCK_BYTES: usize = 256 << 10;

/// The unit of parallel loading and of compaction.
pub(super) const SEGMENT_BYTES: u64 = 64 << 20;

/// Replaces the slot of a stored row that is no longer live.
pub(super) const DEAD_ROW: Slot = Slot::NONE;

/// An erased row has at least this commit timestamp, which no write reaches.
pub(super) const ERASED_TIMESTAMP: Timestamp = Timestamp(u64::MAX << 32);

/// The most blocks of a segment.
pub(super) const MAX_BLOCK_COUNT: usize = 1 << (RowIndex::BITS - RowIndex::ROW_BITS);

/// The index of a block in its segment, and that of a row in the block.
#[derive(Clone, Copy)]
pub(super) struct RowIndex(pub u32);

impl RowIndex {
    pub const BITS: u32 = 30;
    const ROW_BITS: u32 = (BLOCK_BYTES / ENTRY_HEADER_BYTES).ilog2();

    pub fn new(block_index: usize, row_index: usize) -> Self {
        assert!(block_index < MAX_BLOCK_COUNT && row_index < 1 << Self::ROW_BITS);
        Self((block_index << Self::ROW_BITS | row_index) as u32)
    }

    pub fn split(self) -> (usize, usize) {
        let index = self.0 as usize;
        (index >> Self::ROW_BITS, index % (1 << Self::ROW_BITS))
    }
}

/// What any row of a block has.
#[derive(Clone, Copy, Default)]
pub(super) struct BlockLayout {
    pub has_records: bool,
    pub has_vector_records: bool,
    pub has_attribute_records: bool,
    /// A long vector or long attributes in the block itself.
    pub has_inline_fields: bool,
    /// A vector that the table reads from the block.
    pub is_mapped: bool,
    /// A row that was loaded with other content than its entry has, and without records.
    pub has_replaced_rows: bool,
}

impl BlockLayout {
    #[inline]
    pub fn add_row(&mut self, entry: &Entry<'_>, has_external_fields: bool) {
        self.add_layout(Self {
            has_records: entry.has_records(),
            has_vector_records: entry.vector_reference.is_some(),
            has_attribute_records: entry
                .attributes_reference
                .is_some_and(|reference| reference.extent.is_some()),
            has_inline_fields: has_external_fields && !entry.has_records(),
            ..Self::default()
        });
    }

    #[inline]
    fn add_layout(&mut self, other: Self) {
        self.has_records |= other.has_records;
        self.has_vector_records |= other.has_vector_records;
        self.has_attribute_records |= other.has_attribute_records;
        self.has_inline_fields |= other.has_inline_fields;
        self.is_mapped |= other.is_mapped;
        self.has_replaced_rows |= other.has_replaced_rows;
    }
}

/// What the checkpoint thread remembers of a stored block.
pub(super) struct Block {
    pub collection: CollectionId,
    /// The position in the file.
    pub offset: u64,
    pub size_bytes: usize,
    pub layout: BlockLayout,
    /// The dead rows that have been overwritten with zeros.
    pub erased_row_count: usize,
    /// The slot of each row, or [`DEAD_ROW`].
    pub slots: Vec<Slot>,
    /// The size of each row. It is empty for a collection that was dropped before the start.
    pub row_sizes: Vec<RowSize>,
}

/// The stored size of a row, rounded down to an even number so that it fits into 16 bits.
#[derive(Clone, Copy)]
pub(super) struct RowSize(u16);

impl RowSize {
    pub fn new(size_bytes: usize) -> Self {
        const {
            assert!(
                4 * ENTRY_HEADER_BYTES
                    + MAX_STORED_ID_BYTES
                    + 4 * MAX_DIMENSION
                    + MAX_ATTRIBUTES_BYTES
                    < 1 << 17
            )
        };
        Self((size_bytes / 2) as u16)
    }

    pub fn to_bytes(self) -> u64 {
        2 * u64::from(self.0)
    }
}

impl Block {
    pub fn iter_live_slots(&self) -> impl Iterator<Item = Slot> {
        self.slots.iter().copied().filter(|&slot| slot != DEAD_ROW)
    }

    /// Returns a live row with records whose fields in memory differ from `content`, the stored block.
    fn find_changed_row(&self, table: TableView<'_>, content: &[u8]) -> Option<Slot> {
        let vector_bytes = table.get_collection().settings.get_vector_bytes();
        let inline_bytes = usize::from(!self.layout.has_vector_records) * vector_bytes;
        let mut entries = content.get(self.slots.len() * inline_bytes..)?;
        for (index, &slot) in self.slots.iter().enumerate() {
            let entry = Entry::decode(&mut entries)?;
            if slot == DEAD_ROW || !entry.has_records() {
                continue;
            }
            let (row, vector) = (table.get_row(slot)?, &content[index * inline_bytes..]);
            if (row.id, row.attributes.get_elided()) != (entry.id, entry.attributes)
                || (inline_bytes > 0 && *row.vector.read_bytes() != vector[..inline_bytes])
            {
                return Some(slot);
            }
        }
        None
    }

    fn create_record(&self) -> BlockRecord {
        let pack_bits = |slots: &[Slot]| {
            slots
                .iter()
                .rfold(0, |bits, &slot| bits << 1 | u8::from(slot != DEAD_ROW))
        };
        BlockRecord {
            collection: self.collection,
            row_count: self.slots.len() as u32,
            live_rows: self.slots.chunks(8).map(pack_bits).collect(),
            has_vector_records: self.layout.has_vector_records,
            has_attribute_records: self.layout.has_attribute_records,
        }
    }
}

/// What the checkpoint thread remembers of a stored segment.
pub(super) struct Segment {
    pub file: StoredFile,
    pub blocks: Vec<Block>,
    /// What any block has.
    pub layout: BlockLayout,
    /// Whether most of the file belongs to blocks without vectors.
    pub has_mostly_entries: bool,
    pub live_bytes: u64,
    /// The dead rows that are live in the current checkpoint.
    pub expired_rows: Vec<RowIndex>,
    /// Makes the next checkpoint write the live rows again, from memory.
    pub is_damaged: bool,
}

impl Segment {
    pub fn new(file: StoredFile, blocks: Vec<Block>) -> Self {
        let (mut layout, mut entry_bytes) = (BlockLayout::default(), 0);
        for block in &blocks {
            layout.add_layout(block.layout);
            entry_bytes += u64::from(block.layout.has_vector_records) * block.size_bytes as u64;
        }
        let rows = blocks
            .iter()
            .flat_map(|block| block.slots.iter().zip(&block.row_sizes));
        Self {
            live_bytes: rows
                .map(|(&slot, size)| u64::from(slot != DEAD_ROW) * size.to_bytes())
                .sum(),
            has_mostly_entries: 2 * entry_bytes > file.summary.size_bytes,
            file,
            blocks,
            layout,
            expired_rows: Vec::new(),
            is_damaged: false,
        }
    }

    /// Marks the live `row` as dead.
    #[inline]
    pub fn expire_row(&mut self, row: RowIndex) {
        let (block_index, row_index) = row.split();
        let block = &mut self.blocks[block_index];
        block.slots[row_index] = DEAD_ROW;
        self.live_bytes -= block.row_sizes[row_index].to_bytes();
        self.expired_rows.push(row);
    }

    /// Marks the rows of each collection that `is_dropped` as dead.
    pub fn expire_collections(&mut self, is_dropped: impl Fn(CollectionId) -> bool) {
        for block_index in 0..self.blocks.len() {
            if is_dropped(self.blocks[block_index].collection) {
                for row_index in 0..self.blocks[block_index].slots.len() {
                    if self.blocks[block_index].slots[row_index] != DEAD_ROW {
                        self.expire_row(RowIndex::new(block_index, row_index));
                    }
                }
            }
        }
    }

    /// Reads the whole file, and fails unless its checksums hold.
    pub fn verify(&self, directory: &Path) -> io::Result<()> {
        let path = self.file.id.get_path(FileKind::Rows, directory);
        read_frames(
            &path,
            SEGMENT_FORMAT,
            self.file.summary,
            self.layout.is_mapped,
            |_, _| Some(()),
        )
    }

    /// Fails if a live row with records differs from its entry, which the next start could not tell
    /// from a copy of that row. An unreadable file shows no difference.
    pub fn compare_rows(&self, directory: &Path, snapshot: &Snapshot) -> io::Result<()> {
        let (mut blocks, mut mismatch) = (self.blocks.iter(), None);
        let compare_block = |_, content: &[u8]| {
            let block = blocks.next()?;
            if let Some(table) = snapshot.get_table(block.collection)
                && let Some(slot) = block.find_changed_row(table, content)
            {
                mismatch = Some(table.create_mismatch_error(slot));
            }
            Some(())
        };
        let path = self.file.id.get_path(FileKind::Rows, directory);
        let summary = self.file.summary;
        if let Err(error) = read_frames(&path, SEGMENT_FORMAT, summary, false, compare_block) {
            tracing::error!(%error, "compaction has found a damaged row file; writing it again");
            return Ok(());
        }
        mismatch.map_or(Ok(()), Err)
    }

    pub fn create_record(&self) -> SegmentRecord {
        SegmentRecord {
            file: self.file,
            blocks: self.blocks.iter().map(Block::create_record).collect(),
        }
    }
}
