//! Files of rows.
//!
//! Each frame of a segment is a *block* of rows from one collection: first all vectors, so that they
//! are aligned in a mapping of the file, then for each row its commit timestamp (8 bytes), the
//! lengths of its id and attributes (4 each), the id and the attributes.

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidegate_core::command::Upsert;
use tidegate_core::limits::{MAX_ATTRIBUTES_BYTES, MAX_DIMENSION, MAX_ID_BYTES};
use tidegate_core::{CollectionId, Timestamp};

use super::Cancellation;
use super::manifest::{BlockRecord, FileId, FileKind, SegmentRecord, StoredFile};
use crate::file::{FileFormat, FileWriter};
use crate::table::{MappedFile, MappedVector, has_external_vectors};
use crate::{StoreError, TableView};

pub(super) const SEGMENT_FORMAT: FileFormat = FileFormat {
    magic: *b"TGROWSEG",
    version: 1,
};

/// A block fits into the L2 cache while it is encoded, checksummed and copied.
const BLOCK_BYTES: usize = 256 << 10;

/// The unit of parallel loading and of compaction.
const SEGMENT_BYTES: u64 = 64 << 20;

/// Replaces the slot of a stored row that is no longer live.
pub(super) const DEAD_ROW: u32 = u32::MAX;

/// An erased row has at least this commit timestamp, which no write reaches.
pub(super) const ERASED_TIMESTAMP: Timestamp = Timestamp(u64::MAX << 32);

/// The commit timestamp and the two lengths.
pub(super) const RECORD_HEADER_BYTES: usize = 16;

/// What the checkpoint thread remembers of a stored block.
pub(super) struct Block {
    pub collection: CollectionId,
    /// The position in the file.
    pub offset: u64,
    pub size_bytes: usize,
    /// The dead rows that have been overwritten with zeros.
    pub erased_row_count: usize,
    /// The slot of each row, or [`DEAD_ROW`].
    pub slots: Vec<u32>,
    /// The size of each row. It is empty for a collection that was dropped before the start.
    pub row_sizes: Vec<RowSize>,
}

/// The stored size of a row, rounded down to an even number so that it fits into 16 bits.
#[derive(Clone, Copy)]
pub(super) struct RowSize(u16);

impl RowSize {
    pub fn new(id: &str, vector_bytes: usize, attributes: &str) -> Self {
        const {
            assert!(
                RECORD_HEADER_BYTES + MAX_ID_BYTES + 4 * MAX_DIMENSION + MAX_ATTRIBUTES_BYTES
                    < 1 << 17
            )
        };
        Self(((RECORD_HEADER_BYTES + id.len() + vector_bytes + attributes.len()) / 2) as u16)
    }

    pub fn to_bytes(self) -> u64 {
        2 * u64::from(self.0)
    }
}

impl Block {
    pub fn iter_live_slots(&self) -> impl Iterator<Item = u32> {
        self.slots.iter().copied().filter(|&slot| slot != DEAD_ROW)
    }

    fn create_record(&self) -> BlockRecord {
        let pack_bits = |slots: &[u32]| {
            slots
                .iter()
                .rfold(0, |bits, &slot| bits << 1 | u8::from(slot != DEAD_ROW))
        };
        BlockRecord {
            collection: self.collection,
            row_count: self.slots.len() as u32,
            live_rows: self.slots.chunks(8).map(pack_bits).collect(),
        }
    }
}

/// What the checkpoint thread remembers of a stored segment.
pub(super) struct Segment {
    pub file: StoredFile,
    pub blocks: Vec<Block>,
    /// Whether tables read vectors from the file.
    pub is_mapped: bool,
}

impl Segment {
    pub fn estimate_live_bytes(&self) -> u64 {
        (self.blocks.iter())
            .flat_map(|block| block.slots.iter().zip(&block.row_sizes))
            .map(|(&slot, size)| u64::from(slot != DEAD_ROW) * size.to_bytes())
            .sum()
    }

    pub fn create_record(&self) -> SegmentRecord {
        SegmentRecord {
            file: self.file,
            blocks: self.blocks.iter().map(Block::create_record).collect(),
        }
    }
}

/// The vectors of one block, which the table can now read from the file.
pub(crate) struct VectorMoves {
    pub collection: CollectionId,
    /// The timestamp at which `slots` held these vectors.
    pub timestamp: Timestamp,
    pub slots: Vec<u32>,
    file: Arc<MappedFile>,
    offset: usize,
    vector_bytes: usize,
}

impl VectorMoves {
    pub fn iter(&self) -> impl Iterator<Item = (u32, MappedVector<'_>)> {
        let offsets = (self.offset..).step_by(self.vector_bytes);
        self.slots
            .iter()
            .copied()
            .zip(offsets.map(|offset| MappedVector {
                file: &self.file,
                offset,
            }))
    }
}

/// Removes the first record from `records`, and returns its commit timestamp, id and attributes.
pub(super) fn decode_record<'a>(records: &mut &'a [u8]) -> Option<(Timestamp, &'a str, &'a str)> {
    let timestamp = Timestamp(bytemuck::pod_read_unaligned(records.split_off(..8)?));
    let [id_bytes, attribute_bytes]: [u32; 2] =
        bytemuck::pod_read_unaligned(records.split_off(..8)?);
    if id_bytes as usize > MAX_ID_BYTES || attribute_bytes as usize > MAX_ATTRIBUTES_BYTES {
        return None;
    }
    let id = str::from_utf8(records.split_off(..id_bytes as usize)?).ok()?;
    let attributes = str::from_utf8(records.split_off(..attribute_bytes as usize)?).ok()?;
    Some((timestamp, id, attributes))
}

/// Returns the rows of a block with their commit timestamps. A malformed row is `None`.
pub(super) fn decode_block(
    block: &[u8],
    row_count: usize,
    vector_bytes: usize,
) -> impl Iterator<Item = Option<(Upsert<'_>, Timestamp)>> {
    let mut records = block.get(row_count * vector_bytes..);
    (0..row_count).map(move |row_index| {
        let (timestamp, id, attributes) = decode_record(records.as_mut()?)?;
        let vector = &block[row_index * vector_bytes..][..vector_bytes];
        Some((
            Upsert {
                id,
                vector,
                attributes,
            },
            timestamp,
        ))
    })
}

struct OpenSegment {
    id: FileId,
    writer: FileWriter,
    blocks: Vec<Block>,
    /// Index, offset and vector size of each block with external vectors.
    external_blocks: Vec<(usize, usize, usize)>,
}

/// Writes rows of one snapshot into as many segments as they need.
pub(super) struct SegmentWriter<'a> {
    directory: &'a Path,
    timestamp: Timestamp,
    cancellation: &'a Cancellation,
    open_segment: Option<OpenSegment>,
    segments: Vec<Segment>,
    vector_moves: Vec<VectorMoves>,
    vectors: Vec<u8>,
    records: Vec<u8>,
    row_sizes: Vec<RowSize>,
    slots: Vec<u32>,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(directory: &'a Path, timestamp: Timestamp, cancellation: &'a Cancellation) -> Self {
        Self {
            directory,
            timestamp,
            cancellation,
            open_segment: None,
            segments: Vec::new(),
            vector_moves: Vec::new(),
            vectors: Vec::new(),
            records: Vec::new(),
            row_sizes: Vec::new(),
            slots: Vec::new(),
        }
    }

    pub fn write_rows(&mut self, table: TableView<'_>, slots: &[u32]) -> Result<(), StoreError> {
        for (slot, row) in table.read_rows_with_vectors(slots.iter().copied()) {
            self.slots.push(slot);
            self.row_sizes.push(RowSize::new(
                row.id,
                row.vector.get_size_bytes(),
                row.attributes,
            ));
            self.vectors
                .extend_from_slice(bytemuck::cast_slice(row.vector.read()));
            self.records.extend(row.commit_timestamp.0.to_le_bytes());
            self.records.extend((row.id.len() as u32).to_le_bytes());
            self.records
                .extend((row.attributes.len() as u32).to_le_bytes());
            self.records.extend_from_slice(row.id.as_bytes());
            self.records.extend_from_slice(row.attributes.as_bytes());
            if self.vectors.len() + self.records.len() >= BLOCK_BYTES {
                self.write_block(table)?;
            }
        }
        self.write_block(table)
    }

    fn write_block(&mut self, table: TableView<'_>) -> Result<(), StoreError> {
        if self.slots.is_empty() {
            return Ok(());
        }
        let segment = match &mut self.open_segment {
            Some(segment) => segment,
            None => {
                let id = FileId::generate();
                let writer = FileWriter::create(
                    &id.get_path(FileKind::Rows, self.directory),
                    SEGMENT_FORMAT,
                )?;
                self.open_segment.insert(OpenSegment {
                    id,
                    writer,
                    blocks: Vec::new(),
                    external_blocks: Vec::new(),
                })
            }
        };
        let collection = table.get_collection();
        let is_external = has_external_vectors(collection.settings.dimension);
        if is_external {
            segment.writer.retain_cache();
        }
        self.vectors.append(&mut self.records);
        let (size_bytes, offset) = (
            self.vectors.len(),
            segment.writer.write_frame(&self.vectors)?,
        );
        if is_external {
            let vector_bytes = collection.settings.dimension * size_of::<f32>();
            segment
                .external_blocks
                .push((segment.blocks.len(), offset as usize, vector_bytes));
        }
        segment.blocks.push(Block {
            collection: collection.id,
            offset,
            size_bytes,
            erased_row_count: 0,
            slots: self.slots.clone(),
            row_sizes: self.row_sizes.clone(),
        });
        self.vectors.clear();
        self.slots.clear();
        self.row_sizes.clear();
        if segment.writer.get_size_bytes() >= SEGMENT_BYTES {
            self.commit_segment()?;
        }
        self.cancellation.check()
    }

    fn commit_segment(&mut self) -> io::Result<()> {
        let Some(OpenSegment {
            id,
            writer,
            blocks,
            external_blocks,
        }) = self.open_segment.take()
        else {
            return Ok(());
        };
        let summary = writer.commit()?;
        let is_mapped = !external_blocks.is_empty();
        if is_mapped {
            let file = MappedFile::open(&id.get_path(FileKind::Rows, self.directory))?;
            self.vector_moves.extend(external_blocks.into_iter().map(
                |(index, offset, vector_bytes)| VectorMoves {
                    collection: blocks[index].collection,
                    timestamp: self.timestamp,
                    slots: blocks[index].slots.clone(),
                    file: Arc::clone(&file),
                    offset,
                    vector_bytes,
                },
            ));
        }
        self.segments.push(Segment {
            file: StoredFile { id, summary },
            blocks,
            is_mapped,
        });
        Ok(())
    }

    /// Returns the durable segments.
    pub fn finish(mut self) -> io::Result<(Vec<Segment>, Vec<VectorMoves>)> {
        self.commit_segment()?;
        Ok((self.segments, self.vector_moves))
    }
}
