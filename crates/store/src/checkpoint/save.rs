//! Writes one incremental checkpoint, from the slots that have changed since the previous one.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::sync::Arc;

use slab::Slab;
use tidegate_core::{CollectionId, Timestamp};

use super::compaction::{CheckpointConditions, get_rewrite_budget, plan_compaction};
use super::directory::CheckpointDirectory;
use super::entry::ENTRY_HEADER_BYTES;
use super::erasure::finish_erasure;
use super::inventory::save_inventory;
use super::manifest::{
    FileId, FileKind, Manifest, MetadataRecord, RebuildRecord, RequestFileRecord, StoredFile,
    has_legacy_format,
};
use super::record_plan::RecordPlan;
use super::records::{Readers, RecordFiles, Retirement};
use super::requests::save_requests;
use super::saved_table::{RecordKind, RowPosition, SavedTable};
use super::segment::{RowIndex, Segment};
use super::segment_writer::SegmentWriter;
use super::{Checkpoint, CheckpointJob, JobControl};
use crate::deduplication::RequestChunk;
use crate::disk::compute_checksum;
use crate::table::{FileCopy, FileLocation, MappedFile, Redirection, SlotWords};
use crate::verification::remove_marker;
use crate::{Lifetime, Slot, Snapshot, StoreError, TableView, has_external_vectors};

/// The slots of each collection that a checkpoint writes to segments.
type SlotLists = BTreeMap<CollectionId, Vec<Slot>>;

/// The content of the current checkpoint, on which the next one builds.
///
/// Rows are marked dead, and records are written, before a checkpoint commits. That stays valid if it
/// fails, because a dead version never becomes live again.
#[derive(Default)]
pub(super) struct SavedState {
    pub tables: BTreeMap<CollectionId, SavedTable>,
    pub segments: Slab<Segment>,
    pub records: RecordFiles,
    pub inventory_files: Vec<StoredFile>,
    pub request_files: Vec<RequestFileRecord>,
    /// Deduplication entries that failed checkpoints did not save.
    pub unsaved_requests: Vec<RequestChunk>,
    /// The size of the writes in the running checkpoint and in the failed ones before it.
    pub submitted_bytes: u64,
    /// Whether the last checkpoint left compaction to the next one.
    pub is_compaction_pending: bool,
    /// The free space of the disk, if that is scarce.
    pub scarce_disk_bytes: Option<u64>,
    /// The tables with garbage from a [`Redirection`], of which the writer does not know yet.
    pub redirected_tables: Vec<CollectionId>,
    /// The slots whose records must be replaced. That is harmless if one has been reused since.
    pub repaired_slots: BTreeSet<(CollectionId, Slot)>,
    /// Whether the current checkpoint has rows that were [loaded with other content](crate::verification).
    pub has_replaced_rows: bool,
}

impl SavedState {
    /// Writes and commits the checkpoint of `job`. After a failure, the next call makes up for it.
    pub fn save(
        &mut self,
        job: CheckpointJob,
        last_expiry_timestamp: Timestamp,
        directory: &mut CheckpointDirectory,
        control: &JobControl,
    ) -> Result<Arc<Checkpoint>, StoreError> {
        let CheckpointJob {
            snapshot,
            changed_slots,
            log_state,
            requests,
            window,
        } = job;
        // No later job repeats `requests` and `changed_slots`, so nothing may fail before they are kept.
        self.unsaved_requests.extend(requests);
        self.unsaved_requests
            .retain(|chunk| chunk.iter().any(|record| window.is_needed(record)));
        self.remove_dropped_tables(&snapshot, last_expiry_timestamp);
        for (id, slots) in changed_slots {
            self.record_changes(
                snapshot.get_table(id).expect("the job pins its tables"),
                slots,
            );
        }
        control.yield_cpu()?;
        finish_erasure(&directory.path)?;

        let cluster_version = snapshot.get_cluster_version();
        let conditions = self.measure_new_rows(&snapshot, has_legacy_format(cluster_version));
        self.mark_damaged_segments();
        let compaction = plan_compaction(&self.segments, conditions);
        let mut slots =
            self.list_written_slots(&snapshot, &compaction.segment_keys, &directory.path)?;
        if !conditions.has_legacy_format {
            let mut compacted = compaction
                .segment_keys
                .iter()
                .map(|&key| &self.segments[key]);
            let is_migrating = compacted.any(|segment| segment.layout.has_inline_fields);
            let mut plan = RecordPlan::default();
            if conditions.new_record_bytes > 0 || is_migrating || self.has_replaced_rows {
                self.plan_new_records(&snapshot, &slots, &mut plan);
            }
            let moved_slots = self.plan_moves(&snapshot, conditions, &mut plan);
            self.redirected_tables.extend(plan.list_collections());
            plan.write(
                &mut self.tables,
                &mut self.records,
                &directory.path,
                control,
            )?;
            self.rewrite_entries(moved_slots, &mut slots);
        }
        let mut writer = SegmentWriter::new(&directory.path, control);
        for (table, saved, slots) in iter_tables(&snapshot, &self.tables, &slots) {
            writer.write_rows(
                table,
                (!conditions.has_legacy_format).then_some(saved),
                slots,
            )?;
        }
        let new_segments = writer.finish()?;
        let mappings = map_segments(&new_segments, &directory.path)?;

        let mut manifest = Manifest {
            log_state,
            request_files: save_requests(
                &self.request_files,
                &self.unsaved_requests,
                &window,
                cluster_version,
                &directory.path,
            )?,
            request_expiry: window.expiry,
            ..describe_catalog(&snapshot)
        };
        if !conditions.has_legacy_format {
            manifest.record_files = self.records.create_entries();
        }
        let retained_segments = self
            .segments
            .iter()
            .filter(|(key, _)| !compaction.segment_keys.contains(key));
        save_inventory(
            &mut manifest,
            &self.inventory_files,
            &Vec::from_iter(retained_segments.map(|(_, segment)| segment)),
            &new_segments,
            !conditions.has_legacy_format,
            &directory.path,
        )?;
        let id = FileId::generate();
        manifest.write(
            &id.get_path(FileKind::Manifest, &directory.path),
            cluster_version,
        )?;
        let checkpoint = directory.commit(id, &manifest)?;

        for key in compaction.segment_keys {
            self.segments.remove(key);
        }
        for (_, segment) in &mut self.segments {
            segment.expired_rows = Vec::new();
        }
        for (segment, mapping) in new_segments.into_iter().zip(mappings) {
            if let Some(mapping) = mapping {
                self.redirect_vectors(&snapshot, &segment, &mapping);
            }
            self.insert_segment(segment);
        }
        for saved in self.tables.values_mut() {
            saved.unsaved_slots = Vec::new();
        }
        (self.request_files, self.unsaved_requests) = (manifest.request_files, Vec::new());
        self.repaired_slots.clear();
        if std::mem::take(&mut self.has_replaced_rows)
            && let Err(error) = remove_marker(&directory.path)
        {
            tracing::warn!(%error, "the next start verifies every record again");
        }
        self.inventory_files = manifest.inventory_files;

        let is_only_checkpoint = !directory.is_superseded_checkpoint_held();
        self.records
            .record_commit(&manifest.record_files, is_only_checkpoint);
        if is_only_checkpoint {
            self.records
                .release_extents(&snapshot.0.get_registry().get_protection());
        }
        let is_disk_scarce = self.scarce_disk_bytes.is_some();
        self.is_compaction_pending = compaction.is_incomplete
            || (!conditions.has_legacy_format
                && self
                    .records
                    .is_shrinking_pending(conditions.new_record_bytes, is_disk_scarce));
        Ok(checkpoint)
    }

    /// Marks the rows of dropped collections as dead. No drop follows `last_expiry_timestamp`.
    fn remove_dropped_tables(&mut self, snapshot: &Snapshot, last_expiry_timestamp: Timestamp) {
        let table_count = self.tables.len();
        for (id, saved) in self
            .tables
            .extract_if(.., |&id, _| snapshot.get_table(id).is_none())
        {
            let lifetime = Lifetime {
                commit_timestamp: Timestamp::ZERO,
                expiry_timestamp: last_expiry_timestamp.min(snapshot.get_timestamp()),
            };
            self.records.retirements.push(Retirement {
                extents: saved.iter_extents().map(|(.., extent)| extent).collect(),
                readers: Readers::OfVersion(id, lifetime),
            });
        }
        if self.tables.len() < table_count {
            for (_, segment) in &mut self.segments {
                segment.expire_collections(|id| !self.tables.contains_key(&id));
            }
        }
    }

    /// A slot that has changed no longer holds the version that was saved for it, if any.
    fn record_changes(&mut self, table: TableView<'_>, changed_slots: SlotWords) {
        let id = table.get_collection().id;
        let saved = self.tables.entry(id).or_default();
        let mut slots = Vec::from_iter(changed_slots.into_slots());
        // Each kind of cache miss has its own short loop, in which the misses overlap.
        let positions = Vec::from_iter(slots.iter().filter_map(|&slot| saved.take_position(slot)));
        for RowPosition { segment_key, row } in positions {
            self.segments[segment_key].expire_row(row);
        }
        for &slot in &slots {
            let extents = RecordKind::ALL.map(|kind| saved.take_extent(slot, kind));
            if extents != [None; 2] {
                // The slot of a version is reused only after its readers have ended. Until then it
                // has that version's lifetime, and afterwards any lifetime that has ended is safe.
                let lifetime = Some(table.slots.get_lifetime(slot.0))
                    .filter(|lifetime| lifetime.expiry_timestamp <= table.get_timestamp());
                self.records.retirements.push(Retirement {
                    extents: extents.into_iter().flatten().collect(),
                    readers: Readers::OfVersion(id, lifetime.unwrap_or_default()),
                });
            }
        }
        merge_slots(&mut slots, &saved.unsaved_slots);
        slots.retain(|&slot| table.is_visible(slot));
        saved.unsaved_slots = slots;
    }

    /// In the legacy format, the vector of a repaired row was in its segment.
    fn mark_damaged_segments(&mut self) {
        for (id, slot) in &self.repaired_slots {
            if let Some(position) = self
                .tables
                .get(id)
                .and_then(|saved| saved.get_position(*slot))
            {
                let segment = &mut self.segments[position.segment_key];
                segment.is_damaged |= segment.layout.is_mapped;
            }
        }
    }

    fn measure_new_rows(
        &self,
        snapshot: &Snapshot,
        has_legacy_format: bool,
    ) -> CheckpointConditions {
        let (mut new_bytes, mut new_record_bytes) = (0, 0);
        for (&id, saved) in &self.tables {
            let table = snapshot.get_table(id).expect("dropped tables were removed");
            let is_external = has_external_vectors(table.get_collection().settings.dimension);
            for (_, row) in table.read_rows(saved.unsaved_slots.iter().copied()) {
                new_bytes += ENTRY_HEADER_BYTES + row.id.len() + row.attributes.get_elided().len();
                *if is_external {
                    &mut new_record_bytes
                } else {
                    &mut new_bytes
                } += row.vector.get_size_bytes();
                if row.attributes.has_long_strings() {
                    new_record_bytes += row.attributes.get_size_bytes();
                }
            }
        }
        if has_legacy_format {
            new_bytes += std::mem::take(&mut new_record_bytes);
        }
        CheckpointConditions {
            new_bytes: new_bytes as u64,
            new_record_bytes: new_record_bytes as u64,
            scarce_disk_bytes: self.scarce_disk_bytes,
            has_legacy_format,
        }
    }

    /// Returns the unsaved slots, and the live ones of the compacted segments.
    fn list_written_slots(
        &self,
        snapshot: &Snapshot,
        compacted_keys: &[usize],
        directory: &Path,
    ) -> io::Result<SlotLists> {
        let tables = self
            .tables
            .iter()
            .filter(|(_, saved)| !saved.unsaved_slots.is_empty());
        let mut slots: SlotLists = tables
            .map(|(&id, saved)| (id, saved.unsaved_slots.clone()))
            .collect();
        for segment in compacted_keys.iter().map(|&key| &self.segments[key]) {
            if segment.layout.is_mapped && segment.live_bytes > 0 && !segment.is_damaged {
                // This fails the checkpoint with the name of a damaged file before its vectors are copied.
                segment.verify(directory)?;
            }
            if segment.layout.has_records && segment.live_bytes > 0 && !segment.is_damaged {
                segment.compare_rows(directory, snapshot)?;
            }
            for block in segment
                .blocks
                .iter()
                .filter(|block| self.tables.contains_key(&block.collection))
            {
                slots
                    .entry(block.collection)
                    .or_default()
                    .extend(block.iter_live_slots());
            }
        }
        Ok(slots)
    }

    fn plan_new_records<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        slots: &SlotLists,
        plan: &mut RecordPlan<'a>,
    ) {
        for (table, saved, slots) in iter_tables(snapshot, &self.tables, slots) {
            for row in table.read_rows(
                slots
                    .iter()
                    .copied()
                    .filter(|&slot| !saved.has_extent(slot)),
            ) {
                plan.add_row(table, row, &mut self.records);
            }
        }
    }

    /// Plans to replace damaged records, and to empty the end of the files if they are too large.
    /// Returns the affected slots.
    fn plan_moves<'a>(
        &mut self,
        snapshot: &'a Snapshot,
        conditions: CheckpointConditions,
        plan: &mut RecordPlan<'a>,
    ) -> SlotLists {
        let (new_bytes, mut moved_slots) = (conditions.new_record_bytes, SlotLists::new());
        for &(id, slot) in &self.repaired_slots {
            let Some((table, saved)) = snapshot.get_table(id).zip(self.tables.get(&id)) else {
                continue;
            };
            for kind in RecordKind::ALL {
                if let Some(old) = saved.get_extent(slot, kind) {
                    self.records.allocator.avoid_page(old.page);
                    plan.add_move(
                        (table, saved),
                        slot,
                        kind,
                        self.records.allocator.allocate(old.get_class()),
                    );
                    moved_slots.entry(id).or_default().push(slot);
                }
            }
        }
        if moved_slots.is_empty()
            && let Some(end_page) = self
                .records
                .plan_shrinking(new_bytes, self.scarce_disk_bytes.is_some())
        {
            let max_bytes = plan.size_bytes + get_rewrite_budget(0);
            for (&id, saved) in &self.tables {
                let table = snapshot.get_table(id).expect("dropped tables were removed");
                let slots = plan.add_moves((table, saved), end_page, max_bytes, &mut self.records);
                moved_slots.extend((!slots.is_empty()).then_some((id, slots)));
            }
            if moved_slots.is_empty() {
                self.records.delay_shrinking();
            }
        }
        moved_slots
    }

    /// Replaces the entries of `moved_slots`, which have the old extents, by adding them to `slots`.
    fn rewrite_entries(&mut self, moved_slots: SlotLists, slots: &mut SlotLists) {
        for (id, moved_slots) in moved_slots {
            let saved = self.tables.entry(id).or_default();
            for position in moved_slots
                .iter()
                .filter_map(|&slot| saved.take_position(slot))
            {
                self.segments[position.segment_key].expire_row(position.row);
            }
            merge_slots(&mut saved.unsaved_slots, &moved_slots);
            merge_slots(slots.entry(id).or_default(), &moved_slots);
        }
    }

    /// Lets the tables read the long vectors of a `segment` in the legacy format from its `mapping`.
    fn redirect_vectors(&mut self, snapshot: &Snapshot, segment: &Segment, file: &Arc<MappedFile>) {
        for block in segment.blocks.iter().filter(|block| block.layout.is_mapped) {
            let table = snapshot
                .get_table(block.collection)
                .expect("the segment is new");
            let vector_bytes = table.get_collection().settings.get_vector_bytes();
            // A read can start a repair, which waits for other redirections.
            let rows = table.read_rows(block.slots.iter().copied());
            let checksums = Vec::from_iter(
                rows.map(|(slot, row)| (slot, compute_checksum(&row.vector.read_bytes()))),
            );
            let mut redirection = Redirection::new(table.slots, table.pin);
            let offsets = (block.offset as usize..).step_by(vector_bytes);
            for ((slot, checksum), offset) in checksums.into_iter().zip(offsets) {
                if self.tables[&block.collection]
                    .get_extent(slot, RecordKind::Vector)
                    .is_none()
                {
                    let location = FileLocation { file, offset };
                    redirection.redirect_vector(slot, FileCopy { location, checksum });
                }
            }
            self.redirected_tables.push(block.collection);
        }
    }

    fn insert_segment(&mut self, segment: Segment) {
        let segment_key = self.segments.vacant_key();
        for (block_index, block) in segment.blocks.iter().enumerate() {
            let saved = self.tables.entry(block.collection).or_default();
            for (row_index, &slot) in block.slots.iter().enumerate() {
                let row = RowIndex::new(block_index, row_index);
                saved.set_position(slot, RowPosition { segment_key, row });
            }
        }
        self.segments.insert(segment);
    }
}

/// Adds those of `others` that `slots` lacks.
fn merge_slots(slots: &mut Vec<Slot>, others: &[Slot]) {
    if !others.is_empty() {
        slots.extend(others);
        slots.sort_unstable();
        slots.dedup();
    }
}

fn iter_tables<'a, 'b>(
    snapshot: &'a Snapshot,
    tables: &'b BTreeMap<CollectionId, SavedTable>,
    slots: &'b SlotLists,
) -> impl Iterator<Item = (TableView<'a>, &'b SavedTable, &'b [Slot])> {
    slots.iter().map(|(id, slots)| {
        let table = snapshot
            .get_table(*id)
            .expect("dropped tables were removed");
        (table, &tables[id], &slots[..])
    })
}

/// Maps those of `segments` from which the tables will read vectors.
fn map_segments(
    segments: &[Segment],
    directory: &Path,
) -> io::Result<Vec<Option<Arc<MappedFile>>>> {
    let map_segment = |segment: &Segment| {
        let path = segment.file.id.get_path(FileKind::Rows, directory);
        segment
            .layout
            .is_mapped
            .then(|| MappedFile::open(&path))
            .transpose()
    };
    segments.iter().map(map_segment).collect()
}

/// Returns a manifest without files.
fn describe_catalog(snapshot: &Snapshot) -> Manifest {
    let metadata = snapshot
        .list_metadata()
        .map(|(key, metadata)| MetadataRecord {
            key: key.to_owned(),
            timestamp: metadata.timestamp,
            value: metadata.value.to_vec(),
        });
    Manifest {
        timestamp: snapshot.get_timestamp(),
        collections: snapshot
            .list_tables()
            .map(|table| (**table.get_collection()).clone())
            .collect(),
        metadata: metadata.collect(),
        rebuilds: snapshot
            .list_rebuild_timestamps()
            .map(RebuildRecord)
            .collect(),
        ..Manifest::default()
    }
}
