//! Chooses and writes the records of one checkpoint, and lets the tables read from them.

use std::collections::BTreeMap;
use std::path::Path;

use tidegate_core::CollectionId;

use super::JobControl;
use super::records::{Extent, PAGE_BYTES, Readers, RecordFiles, Retirement, SizeClass};
use super::saved_table::{RecordKind, SavedTable};
use crate::disk::compute_checksum;
use crate::table::{FileCopy, REDIRECTION_ROW_COUNT, Redirection};
use crate::verification::write_marker;
use crate::{Row, Slot, StoreError, TableView, has_external_vectors};

struct PlannedRecord<'a> {
    table: TableView<'a>,
    slot: Slot,
    kind: RecordKind,
    extent: Extent,
    has_attributes: bool,
    /// Those of the vector and of the attributes, once the record is written.
    checksums: [u32; 2],
}

/// Records whose extents are allocated. They must be passed to [`write`](Self::write).
#[derive(Default)]
pub(super) struct RecordPlan<'a> {
    records: Vec<PlannedRecord<'a>>,
    pub size_bytes: u64,
}

impl<'a> RecordPlan<'a> {
    fn add_record(
        &mut self,
        table: TableView<'a>,
        slot: Slot,
        kind: RecordKind,
        extent: Extent,
        has_attributes: bool,
    ) {
        self.size_bytes += extent.get_class().get_size_bytes();
        self.records.push(PlannedRecord {
            table,
            slot,
            kind,
            extent,
            has_attributes,
            checksums: [0; 2],
        });
    }

    /// Adds the records that `row` needs.
    ///
    /// Vector and attributes share a record if that takes no more pages than the vector alone. A
    /// search then reads nothing more for its hits.
    #[inline]
    pub fn add_row(
        &mut self,
        table: TableView<'a>,
        (slot, row): (Slot, Row<'_>),
        files: &mut RecordFiles,
    ) {
        let has_vector = has_external_vectors(table.get_collection().settings.dimension);
        let mut has_attributes = row.attributes.has_long_strings();
        let mut allocate = |size_bytes| files.allocator.allocate(SizeClass::from_size(size_bytes));
        let attribute_bytes = row.attributes.get_size_bytes();
        if has_vector {
            let vector_bytes = row.vector.get_size_bytes();
            let is_shared = has_attributes
                && vector_bytes + attribute_bytes <= vector_bytes.next_multiple_of(PAGE_BYTES);
            let extent = allocate(vector_bytes + if is_shared { attribute_bytes } else { 0 });
            self.add_record(table, slot, RecordKind::Vector, extent, is_shared);
            has_attributes &= !is_shared;
        }
        if has_attributes {
            let extent = allocate(attribute_bytes);
            self.add_record(table, slot, RecordKind::Attributes, extent, true);
        }
    }

    /// Moves records from `end_page` on to free space below it, until the plan has `max_bytes`.
    /// Returns their slots, whose entries must be written again. A damaged row is skipped, because a
    /// checkpoint that waits for its repair can block the write that deletes it.
    pub fn add_moves(
        &mut self,
        (table, saved): (TableView<'a>, &SavedTable),
        end_page: u32,
        max_bytes: u64,
        files: &mut RecordFiles,
    ) -> Vec<Slot> {
        let mut slots = Vec::new();
        let mut candidates = saved
            .iter_extents()
            .filter(|(_, _, old)| old.page >= end_page);
        while self.size_bytes < max_bytes
            && let Some((slot, kind, old)) = candidates.next()
        {
            let (allocator, class) = (&mut files.allocator, old.get_class());
            if allocator.find_page_below(class, end_page).is_some()
                && !table.report_damaged_fields(slot)
                && let Some(extent) = allocator.allocate_below(class, end_page)
            {
                self.add_move((table, saved), slot, kind, extent);
                slots.push(slot);
            }
        }
        slots
    }

    /// Moves the record `kind` of `slot` to the allocated `extent`.
    pub fn add_move(
        &mut self,
        (table, saved): (TableView<'a>, &SavedTable),
        slot: Slot,
        kind: RecordKind,
        extent: Extent,
    ) {
        let row = table.get_row(slot).expect("a row with an extent is live");
        match kind {
            RecordKind::Vector => table.prefetch_vector(slot),
            RecordKind::Attributes => row.attributes.prefetch(),
        }
        let has_attributes = kind == RecordKind::Attributes
            || (row.attributes.has_long_strings()
                && saved.get_extent(slot, RecordKind::Attributes).is_none());
        self.add_record(table, slot, kind, extent, has_attributes);
    }

    /// Returns the collections of the records.
    pub fn list_collections(&self) -> Vec<CollectionId> {
        let ids = self.records.iter().map(PlannedRecord::get_collection_id);
        let mut ids = Vec::from_iter(ids);
        ids.dedup();
        ids
    }

    /// Starts loading the rows of the records after `index`, which are mostly written in their order.
    /// Each level of a row's pointers has its own distance.
    fn prefetch_after(&self, index: usize) {
        if let Some(record) = self.records.get(index + 6) {
            record.table.prefetch_version(record.slot);
            record.table.slots.prefetch_vector_field(record.slot.0);
        }
        if let Some(record) = self.records.get(index + 4) {
            record.table.slots.prefetch_text(record.slot.0);
        }
        if let Some(record) = self.records.get(index + 1) {
            record.prefetch_content();
        }
    }

    /// Writes the records durably, and gives each to its slot. A failure changes nothing.
    pub fn write(
        mut self,
        tables: &mut BTreeMap<CollectionId, SavedTable>,
        files: &mut RecordFiles,
        directory: &Path,
        control: &JobControl,
    ) -> Result<(), StoreError> {
        let extents = Vec::from_iter(self.records.iter().map(|record| record.extent));
        let mut wrong_index = None;
        files.write_records(directory, &extents, control, |index, output| {
            self.prefetch_after(index);
            let record = &mut self.records[index];
            record.append_content(output);
            // After the copy, so that no change before it goes unnoticed.
            if let Ok(false) = record.table.verify_content(record.slot) {
                wrong_index = Some(index);
            }
        })?;
        if let Some(&PlannedRecord { table, slot, .. }) =
            wrong_index.map(|index| &self.records[index])
        {
            extents
                .iter()
                .for_each(|&extent| files.allocator.free(extent));
            let saved = tables.get(&table.get_collection().id);
            if saved.is_some_and(|saved| saved.has_extent(slot)) {
                // The current checkpoint may have the wrong content too.
                write_marker(directory)?;
            }
            return Err(table.create_mismatch_error(slot).into());
        }
        let groups = (self.records)
            .chunk_by(|left, right| left.get_collection_id() == right.get_collection_id())
            .flat_map(|records| records.chunks(REDIRECTION_ROW_COUNT));
        for records in groups {
            let table = records[0].table;
            let saved = tables.entry(table.get_collection().id).or_default();
            let mut redirection = Redirection::new(table.slots, table.pin);
            // This overlaps the cache misses that each redirection would wait for.
            let slots = records.iter().map(|record| record.slot);
            table.read_rows(slots).for_each(drop);
            let old_extents = records.iter().filter_map(|record| {
                record.redirect_reads(&mut redirection, files);
                saved.replace_extent(record.slot, record.kind, record.extent)
            });
            let retirement = Retirement {
                extents: old_extents.collect(),
                readers: Readers::OfAddress(table.get_timestamp(), redirection.watch_readers()),
            };
            files.retirements.push(retirement);
        }
        Ok(())
    }
}

impl PlannedRecord<'_> {
    fn get_collection_id(&self) -> CollectionId {
        self.table.get_collection().id
    }

    fn prefetch_content(&self) {
        if self.kind == RecordKind::Vector {
            self.table.prefetch_vector(self.slot);
        }
        if let Some(row) = self
            .table
            .get_row(self.slot)
            .filter(|_| self.has_attributes)
        {
            row.attributes.prefetch();
        }
    }

    fn append_content(&mut self, output: &mut Vec<u8>) {
        let row = self.table.get_row(self.slot).expect("the row is pinned");
        let mut append_field = |bytes: &[u8]| {
            output.extend_from_slice(bytes);
            compute_checksum(bytes)
        };
        if self.kind == RecordKind::Vector {
            self.checksums[0] = append_field(&row.vector.read_bytes());
        }
        if self.has_attributes {
            // `verify_content` checks that they are UTF-8.
            let bytes = row.attributes.get_long_bytes();
            self.checksums[1] = append_field(&bytes.expect("the row has long attributes").read());
        }
    }

    fn redirect_reads(&self, redirection: &mut Redirection<'_>, files: &RecordFiles) {
        let mut location = files.locate_extent(self.extent);
        #[cfg(feature = "generated-records")]
        if let Some(row) = self.table.get_row(self.slot) {
            crate::disk::generated::record_version(location, row.id, row.attributes.get_elided());
        }
        if self.kind == RecordKind::Vector {
            let checksum = self.checksums[0];
            redirection.redirect_vector(self.slot, FileCopy { location, checksum });
            location.offset += self.table.get_collection().settings.get_vector_bytes();
        }
        if self.has_attributes {
            let checksum = self.checksums[1];
            redirection.redirect_attributes(self.slot, FileCopy { location, checksum });
        }
    }
}
