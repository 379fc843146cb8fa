//! Loads the live rows of one block into consecutive slots.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidegate_core::command::Upsert;

use super::entry::Entry;
use super::manifest::BlockRecord;
use super::records::{EncodedExtent, Extent, RecordFiles};
use super::saved_table::{EncodedPosition, RecordKind, RowPosition};
use super::segment::{Block, BlockLayout, DEAD_ROW, ERASED_TIMESTAMP, RowIndex, RowSize};
use crate::disk::compute_checksum;
use crate::table::{
    FieldContent, FileCopy, FileLocation, IdIndexLoader, MappedFile, RowContent, SlotLoader, Tag,
};
use crate::verification::RowReplacements;
use crate::{Collection, Slot, has_external_vectors};

/// The parts of a table that all loading threads share.
pub(super) struct LoadingTable<'a> {
    pub collection: &'a Collection,
    pub slots: SlotLoader,
    pub id_index: IdIndexLoader,
    pub record_bytes: AtomicU64,
    pub replacements: &'a RowReplacements,
}

/// The elements of a [`SavedTable`](super::saved_table::SavedTable) from `first_slot` on.
#[derive(Default)]
pub(super) struct SlotRange<'a> {
    pub first_slot: u32,
    pub positions: &'a mut [EncodedPosition],
    /// Each is empty if no row of the table has such a record.
    pub extents: [&'a mut [EncodedExtent]; 2],
}

impl SlotRange<'_> {
    /// Removes and returns the first `slot_count` slots.
    pub fn split_off(&mut self, slot_count: usize) -> Self {
        let first_slot = self.first_slot;
        self.first_slot += slot_count as u32;
        Self {
            first_slot,
            positions: self
                .positions
                .split_off_mut(..slot_count)
                .unwrap_or_default(),
            extents: self
                .extents
                .each_mut()
                .map(|extents| extents.split_off_mut(..slot_count).unwrap_or_default()),
        }
    }
}

pub(super) struct BlockLoader<'a> {
    pub record: &'a BlockRecord,
    /// Absent for a dropped collection, whose blocks have no live rows.
    pub table: Option<&'a LoadingTable<'a>>,
    pub slots: SlotRange<'a>,
    pub segment_key: usize,
    pub block_index: usize,
    /// The segment, if it has long vectors.
    pub mapping: Option<&'a Arc<MappedFile>>,
    pub records: &'a RecordFiles,
}

impl<'a> BlockLoader<'a> {
    /// Loads `content`, which is at `offset` of the segment. Returns `None` if it is malformed.
    pub fn load(mut self, offset: usize, content: &'a [u8]) -> Option<Block> {
        let row_count = self.record.row_count as usize;
        let mut block = Block {
            collection: self.record.collection,
            offset: offset as u64,
            size_bytes: content.len(),
            layout: BlockLayout::default(),
            erased_row_count: 0,
            slots: vec![DEAD_ROW; row_count],
            row_sizes: Vec::new(),
        };
        block.layout.has_vector_records = self.record.has_vector_records;
        match self.table {
            Some(table) => self.load_rows(table, &mut block, content)?,
            None if content.iter().skip(size_of::<u32>()).all(|&byte| byte == 0) => {
                block.erased_row_count = row_count;
            }
            None => {}
        }
        Some(block)
    }

    fn load_rows(
        &mut self,
        table: &LoadingTable<'_>,
        block: &mut Block,
        content: &'a [u8],
    ) -> Option<()> {
        let (settings, row_count) = (table.collection.settings, block.slots.len());
        let is_external = has_external_vectors(settings.dimension);
        let inline_bytes =
            usize::from(!self.record.has_vector_records) * settings.get_vector_bytes();
        block.layout.is_mapped = is_external && inline_bytes > 0;
        block.row_sizes.reserve_exact(row_count);
        let mut entries = content.get(row_count * inline_bytes..)?;
        let (mut batch, mut buffer) = (table.slots.start_batch(), String::new());
        let mut ids = Vec::with_capacity(self.slots.positions.len());
        for row_index in 0..row_count {
            let remaining_bytes = entries.len();
            let entry = Entry::decode(&mut entries)?;
            block
                .row_sizes
                .push(RowSize::new(inline_bytes + remaining_bytes - entries.len()));
            let is_erased =
                entry.commit_timestamp >= ERASED_TIMESTAMP || entry.commit_timestamp.0 == 0;
            block.erased_row_count += usize::from(is_erased);
            if !self.record.is_live(row_index) {
                block.layout.add_row(&entry, false);
                continue;
            }
            // The file was erased for a later manifest if the row is live in this one.
            (!is_erased && entry.vector_reference.is_some() == (inline_bytes == 0)).then_some(())?;
            let vector = &content[row_index * inline_bytes..][..inline_bytes];
            let slot = self.slots.first_slot + ids.len() as u32;
            let replacement = table.replacements.get(&(table.collection.id, Slot(slot)));
            block.layout.has_replaced_rows |= replacement.is_some();
            let mut row = if entry.has_records() && replacement.is_none() {
                self.claim_records(table, ids.len(), &entry, vector)?
            } else {
                let (vector, attributes) = replacement
                    .map_or((vector, entry.attributes), |(vector, attributes)| {
                        (vector, attributes)
                    });
                let upsert = Upsert {
                    id: entry.id,
                    vector,
                    vector_type: settings.vector_type,
                    attributes,
                };
                RowContent::from_upsert(upsert, &mut buffer)
            };
            if block.layout.is_mapped {
                let (file, offset) = (
                    self.mapping?,
                    block.offset as usize + row_index * inline_bytes,
                );
                let (location, checksum) =
                    (FileLocation { file, offset }, compute_checksum(vector));
                row.vector = FieldContent::File(FileCopy { location, checksum }, inline_bytes);
            }
            block
                .layout
                .add_row(&entry, is_external || row.long_attributes.is_some());
            batch.write(slot, &row, entry.commit_timestamp);
            block.slots[row_index] = Slot(slot);
            let (segment_key, row) = (self.segment_key, RowIndex::new(self.block_index, row_index));
            self.slots.positions[ids.len()] = RowPosition { segment_key, row }.encode();
            ids.push((Tag::from_id(entry.id), entry.id));
        }
        table
            .id_index
            .insert_consecutive(self.slots.first_slot, &ids);
        let extents = self.slots.extents.iter().flat_map(|extents| extents.iter());
        let record_bytes =
            extents.filter_map(|&bytes| Some(Extent::decode(bytes)?.get_class().get_size_bytes()));
        table
            .record_bytes
            .fetch_add(record_bytes.sum(), Ordering::Relaxed);
        (ids.len() == self.slots.positions.len()).then_some(())
    }

    /// Returns the row of `entry`, which is the block's live row `live_index`. It reads no record.
    fn claim_records(
        &mut self,
        table: &LoadingTable<'_>,
        live_index: usize,
        entry: &Entry<'a>,
        inline_vector: &'a [u8],
    ) -> Option<RowContent<'a>> {
        let (records, extents) = (self.records, &mut self.slots.extents);
        let mut claim_extent = |kind: RecordKind, extent, size_bytes| {
            *extents[kind as usize].get_mut(live_index)? = Extent::encode(Some(extent));
            records.claim_extent(extent, size_bytes)
        };
        let (mut vector, mut shared_location) = (FieldContent::Bytes(inline_vector), None);
        if let Some(reference) = entry.vector_reference {
            let size_bytes = table.collection.settings.get_vector_bytes();
            let shared = entry
                .attributes_reference
                .filter(|attributes| attributes.extent.is_none());
            let record_bytes = size_bytes + shared.map_or(0, |attributes| attributes.size_bytes);
            let location = claim_extent(RecordKind::Vector, reference.extent?, record_bytes)?;
            #[cfg(feature = "generated-records")]
            crate::disk::generated::record_version(location, entry.id, entry.attributes);
            let (checksum, offset) = (reference.checksum, location.offset + size_bytes);
            vector = FieldContent::File(FileCopy { location, checksum }, size_bytes);
            shared_location = Some(FileLocation { offset, ..location });
        }
        let mut long_attributes = None;
        if let Some(reference) = entry.attributes_reference {
            let (checksum, size_bytes) = (reference.checksum, reference.size_bytes);
            let location = match reference.extent {
                Some(extent) => claim_extent(RecordKind::Attributes, extent, size_bytes)?,
                None => shared_location?,
            };
            long_attributes = Some(FieldContent::File(
                FileCopy { location, checksum },
                size_bytes,
            ));
        }
        Some(RowContent {
            id: entry.id,
            vector,
            elided_attributes: entry.attributes,
            long_attributes,
            checksum: entry.content_checksum,
        })
    }
}
