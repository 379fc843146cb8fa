//! Writes the rows of one snapshot into as many segments as they need.

use std::io;
use std::path::Path;

use super::JobControl;
use super::entry::{AttributesReference, Entry, VectorReference};
use super::manifest::{FileId, FileKind, StoredFile};
use super::saved_table::{RecordKind, SavedTable};
use super::segment::{
    BLOCK_BYTES, Block, BlockLayout, MAX_BLOCK_COUNT, RowSize, SEGMENT_BYTES, SEGMENT_FORMAT,
    Segment,
};
use crate::file::FileWriter;
use crate::{Row, Slot, StoreError, TableView, has_external_vectors};

struct OpenSegment {
    id: FileId,
    writer: FileWriter,
    blocks: Vec<Block>,
}

#[derive(Default)]
struct OpenBlock {
    vectors: Vec<u8>,
    entries: Vec<u8>,
    row_sizes: Vec<RowSize>,
    slots: Vec<Slot>,
    layout: BlockLayout,
}

impl OpenBlock {
    fn get_size_bytes(&self) -> usize {
        self.vectors.len() + self.entries.len()
    }

    /// The block refers to the records in `saved`. Without that, it holds the whole row.
    #[inline]
    fn add_row(
        &mut self,
        table: TableView<'_>,
        saved: Option<&SavedTable>,
        slot: Slot,
        row: Row<'_>,
    ) {
        let start = self.get_size_bytes();
        let [vector_checksum, attributes_checksum] = table.slots.get_field_checksums(slot.0, &row);
        let vector_reference =
            saved
                .zip(vector_checksum)
                .map(|(saved, checksum)| VectorReference {
                    extent: saved.get_extent(slot, RecordKind::Vector),
                    checksum,
                });
        let attributes_reference =
            saved
                .zip(attributes_checksum)
                .map(|(saved, checksum)| AttributesReference {
                    extent: saved.get_extent(slot, RecordKind::Attributes),
                    checksum,
                    size_bytes: row.attributes.get_size_bytes(),
                });
        if vector_reference.is_none() {
            self.vectors.extend_from_slice(&row.vector.read_bytes());
        }
        let entry = Entry {
            commit_timestamp: row.commit_timestamp,
            id: row.id,
            attributes: &match attributes_reference {
                Some(_) => row.attributes.get_elided().into(),
                None => row.attributes.read(),
            },
            content_checksum: row.content_checksum,
            vector_reference,
            attributes_reference,
        };
        entry.encode(&mut self.entries);
        self.layout
            .add_row(&entry, vector_checksum.or(attributes_checksum).is_some());
        self.slots.push(slot);
        self.row_sizes
            .push(RowSize::new(self.get_size_bytes() - start));
    }
}

pub(super) struct SegmentWriter<'a> {
    directory: &'a Path,
    control: &'a JobControl,
    open_segment: Option<OpenSegment>,
    open_block: OpenBlock,
    segments: Vec<Segment>,
}

impl<'a> SegmentWriter<'a> {
    pub fn new(directory: &'a Path, control: &'a JobControl) -> Self {
        Self {
            directory,
            control,
            open_segment: None,
            open_block: OpenBlock::default(),
            segments: Vec::new(),
        }
    }

    /// `saved` has the records of `slots`. It is absent for the legacy format.
    pub fn write_rows(
        &mut self,
        table: TableView<'_>,
        saved: Option<&SavedTable>,
        slots: &[Slot],
    ) -> Result<(), StoreError> {
        for (slot, row) in table.read_rows_for_segment(slots, saved.is_some()) {
            self.open_block.add_row(table, saved, slot, row);
            if self.open_block.get_size_bytes() >= BLOCK_BYTES {
                self.write_block(table)?;
            }
        }
        self.write_block(table)
    }

    fn write_block(&mut self, table: TableView<'_>) -> Result<(), StoreError> {
        let block = &mut self.open_block;
        if block.slots.is_empty() {
            return Ok(());
        }
        let segment = match &mut self.open_segment {
            Some(segment) => segment,
            None => {
                let (id, blocks) = (FileId::generate(), Vec::new());
                let writer = FileWriter::create(
                    &id.get_path(FileKind::Rows, self.directory),
                    SEGMENT_FORMAT,
                )?;
                self.open_segment.insert(OpenSegment { id, writer, blocks })
            }
        };
        let (collection, mut layout) = (table.get_collection(), std::mem::take(&mut block.layout));
        layout.is_mapped =
            has_external_vectors(collection.settings.dimension) && !layout.has_vector_records;
        if layout.is_mapped {
            segment.writer.retain_cache();
        }
        block.vectors.append(&mut block.entries);
        segment.blocks.push(Block {
            collection: collection.id,
            offset: segment.writer.write_frame(&block.vectors)?,
            size_bytes: block.vectors.len(),
            layout,
            erased_row_count: 0,
            slots: block.slots.clone(),
            row_sizes: block.row_sizes.clone(),
        });
        block.vectors.clear();
        block.slots.clear();
        block.row_sizes.clear();
        if segment.writer.get_size_bytes() >= SEGMENT_BYTES
            || segment.blocks.len() == MAX_BLOCK_COUNT
        {
            self.commit_segment()?;
        }
        self.control.yield_cpu()
    }

    fn commit_segment(&mut self) -> io::Result<()> {
        if let Some(OpenSegment { id, writer, blocks }) = self.open_segment.take() {
            let summary = writer.commit()?;
            self.segments
                .push(Segment::new(StoredFile { id, summary }, blocks));
        }
        Ok(())
    }

    /// Returns the durable segments.
    pub fn finish(mut self) -> io::Result<Vec<Segment>> {
        self.commit_segment()?;
        Ok(self.segments)
    }
}

impl<'a> TableView<'a> {
    /// Returns the rows of `slots`, and starts no read of a record that the segment only refers to.
    fn read_rows_for_segment(
        self,
        slots: &'a [Slot],
        has_records: bool,
    ) -> impl Iterator<Item = (Slot, Row<'a>)> {
        let needs_vectors =
            !has_records || !has_external_vectors(self.get_collection().settings.dimension);
        self.read_rows(slots.iter().copied().inspect(move |&slot| {
            if needs_vectors {
                self.prefetch_vector(slot);
            }
        }))
    }
}
