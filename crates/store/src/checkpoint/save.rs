//! Writes one incremental checkpoint.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use tidegate_core::{CollectionId, Timestamp};

use super::directory::CheckpointDirectory;
use super::erasure::finish_erasure;
use super::load::read_frames;
use super::manifest::{FileId, FileKind, Manifest, MetadataRecord, RequestFileRecord};
use super::requests::save_requests;
use super::segment::{DEAD_ROW, RowSize, SEGMENT_FORMAT, Segment, SegmentWriter, VectorMoves};
use super::{Cancellation, Checkpoint, CheckpointJob};
use crate::deduplication::RequestChunk;
use crate::{Snapshot, StoreError};

/// Compaction keeps the size of all segments within this multiple of their live rows.
const MAX_SPACE_AMPLIFICATION: f64 = 1.7;

/// The same while disk space is scarce.
const SCARCE_SPACE_AMPLIFICATION: f64 = 1.05;

/// A segment with fewer live bytes is always rewritten, which bounds the number of files.
const MIN_LIVE_BYTES: u64 = 1 << 20;

/// Bytes that one checkpoint may rewrite beyond twice its new rows.
const BASE_COMPACTION_BYTES: u64 = 64 << 20;

/// The content of the current checkpoint, on which the next one builds.
#[derive(Default)]
pub(super) struct SavedState {
    pub timestamp: Timestamp,
    pub segments: Vec<Segment>,
    pub request_files: Vec<RequestFileRecord>,
    /// Deduplication entries that failed checkpoints did not save.
    pub unsaved_requests: Vec<RequestChunk>,
    /// The size of the writes in the running checkpoint and in the failed ones before it.
    pub submitted_bytes: u64,
    /// Whether the last checkpoint left compaction to the next one.
    pub is_compaction_pending: bool,
    /// The free space of the disk, if that is scarce.
    pub scarce_disk_bytes: Option<u64>,
}

impl SavedState {
    /// Writes and commits the checkpoint of `job`. After a failure, the next call makes up for it.
    pub fn save(
        &mut self,
        job: CheckpointJob,
        directory: &mut CheckpointDirectory,
        cancellation: &Cancellation,
    ) -> Result<(Arc<Checkpoint>, Vec<VectorMoves>), StoreError> {
        let CheckpointJob {
            snapshot,
            log_state,
            requests,
            window,
        } = job;
        let timestamp = snapshot.get_timestamp();
        // No later job repeats `requests`, so nothing may fail before they are kept.
        self.unsaved_requests.extend(requests);
        self.unsaved_requests
            .retain(|chunk| chunk.iter().any(|record| window.is_needed(record)));
        cancellation.check()?;
        finish_erasure(&directory.path)?;

        self.mark_dead_rows(&snapshot);
        let (mut slots, new_bytes) = self.find_new_rows(&snapshot);
        let retained_count = self.select_retained_segments(new_bytes);
        let (retained_segments, compacted_segments) = self.segments.split_at(retained_count);
        for segment in compacted_segments {
            collect_live_rows(segment, &directory.path, &mut slots)?;
        }
        let mut writer = SegmentWriter::new(&directory.path, timestamp, cancellation);
        for table in snapshot.list_tables() {
            writer.write_rows(
                table,
                slots
                    .get(&table.get_collection().id)
                    .map_or(&[], Vec::as_slice),
            )?;
        }
        let collections = snapshot
            .list_tables()
            .map(|table| (**table.get_collection()).clone())
            .collect();
        let metadata = snapshot
            .list_metadata()
            .map(|(key, metadata)| MetadataRecord {
                key: key.to_owned(),
                timestamp: metadata.timestamp,
                value: metadata.value.to_vec(),
            })
            .collect();
        let cluster_version = snapshot.get_cluster_version();
        let rebuild_timestamps = snapshot.list_rebuild_timestamps().collect();
        drop(snapshot);
        let (new_segments, vector_moves) = writer.finish()?;

        let request_files = save_requests(
            &self.request_files,
            &self.unsaved_requests,
            &window,
            cluster_version,
            &directory.path,
        )?;
        let manifest = Manifest {
            timestamp,
            log_state,
            collections,
            rebuild_timestamps,
            segments: retained_segments
                .iter()
                .chain(&new_segments)
                .map(Segment::create_record)
                .collect(),
            request_files: request_files.clone(),
            metadata,
            request_expiry: window.expiry,
        };
        let id = FileId::generate();
        manifest.write(&id.get_path(FileKind::Manifest, &directory.path))?;
        let checkpoint = directory.commit(id, manifest)?;

        self.timestamp = timestamp;
        self.segments.truncate(retained_count);
        self.segments.extend(new_segments);
        self.request_files = request_files;
        self.unsaved_requests = Vec::new();
        Ok((checkpoint, vector_moves))
    }

    /// A reused slot has a commit timestamp after the saved checkpoint. Marks stay valid if this
    /// checkpoint fails, because a dead version never becomes live again.
    fn mark_dead_rows(&mut self, snapshot: &Snapshot) {
        /// The version of the row this far ahead is prefetched.
        const PREFETCH_DISTANCE: usize = 32;
        for block in self
            .segments
            .iter_mut()
            .flat_map(|segment| &mut segment.blocks)
        {
            let Some(table) = snapshot.get_table(block.collection) else {
                block.slots.fill(DEAD_ROW);
                continue;
            };
            for index in 0..block.slots.len() {
                table.prefetch_version(
                    *block
                        .slots
                        .get(index + PREFETCH_DISTANCE)
                        .unwrap_or(&DEAD_ROW),
                );
                let lifetime = table.get_lifetime(block.slots[index]);
                if lifetime.is_none_or(|lifetime| lifetime.commit_timestamp > self.timestamp) {
                    block.slots[index] = DEAD_ROW;
                }
            }
        }
    }

    /// Returns the slots that were written since the saved checkpoint, and their stored size.
    fn find_new_rows(&self, snapshot: &Snapshot) -> (BTreeMap<CollectionId, Vec<u32>>, u64) {
        let (mut slots, mut size_bytes) = (BTreeMap::new(), 0);
        for table in snapshot.list_tables() {
            let is_new = |&slot: &u32| {
                table
                    .get_lifetime(slot)
                    .is_some_and(|lifetime| lifetime.commit_timestamp > self.timestamp)
            };
            let new_slots: Vec<u32> = (0..table.get_slot_count()).filter(is_new).collect();
            for (_, row) in table.read_rows(new_slots.iter().copied()) {
                size_bytes +=
                    RowSize::new(row.id, row.vector.get_size_bytes(), row.attributes).to_bytes();
            }
            slots.insert(table.get_collection().id, new_slots);
        }
        (slots, size_bytes)
    }

    /// Moves the segments that stay unchanged to the front and returns their number. The others,
    /// those with the smallest live share, are compacted.
    fn select_retained_segments(&mut self, new_bytes: u64) -> usize {
        let mut segments: Vec<(u64, Segment)> = self
            .segments
            .drain(..)
            .map(|segment| (segment.estimate_live_bytes(), segment))
            .collect();
        let get_live_share = |(live_bytes, segment): &(u64, Segment)| match *live_bytes {
            ..MIN_LIVE_BYTES => 0.0,
            _ => *live_bytes as f64 / segment.file.summary.size_bytes as f64,
        };
        segments.sort_by(|first, second| get_live_share(second).total_cmp(&get_live_share(first)));
        let total_live_bytes = new_bytes
            + segments
                .iter()
                .map(|(live_bytes, _)| live_bytes)
                .sum::<u64>();
        // The old segments are removed only after the new ones have been written.
        let (amplification, mut free_bytes) = match self.scarce_disk_bytes {
            Some(bytes) => (
                SCARCE_SPACE_AMPLIFICATION,
                (bytes - bytes / 8).saturating_sub(new_bytes),
            ),
            None => (MAX_SPACE_AMPLIFICATION, u64::MAX),
        };
        let max_total_bytes = (total_live_bytes as f64 * amplification) as u64;
        let mut total_bytes = new_bytes
            + segments
                .iter()
                .map(|(_, segment)| segment.file.summary.size_bytes)
                .sum::<u64>();
        let mut budget_bytes = BASE_COMPACTION_BYTES + 2 * new_bytes;
        let mut retained_count = segments.len();
        self.is_compaction_pending = false;
        let mut has_released_bytes = false;
        for (live_bytes, segment) in segments.iter().rev() {
            let is_needed = *live_bytes < MIN_LIVE_BYTES || total_bytes > max_total_bytes;
            if !is_needed || (budget_bytes == 0 && *live_bytes > 0) || *live_bytes > free_bytes {
                let has_next_more_room =
                    has_released_bytes || (*live_bytes > free_bytes && new_bytes >= MIN_LIVE_BYTES);
                self.is_compaction_pending = is_needed && has_next_more_room;
                break;
            }
            budget_bytes = budget_bytes.saturating_sub(*live_bytes);
            total_bytes -= segment.file.summary.size_bytes - live_bytes;
            free_bytes -= live_bytes;
            has_released_bytes |= segment.file.summary.size_bytes - live_bytes >= MIN_LIVE_BYTES;
            retained_count -= 1;
        }
        self.segments = segments.into_iter().map(|(_, segment)| segment).collect();
        retained_count
    }
}

/// Adds the live rows of `segment` to `slots`.
fn collect_live_rows(
    segment: &Segment,
    directory: &Path,
    slots: &mut BTreeMap<CollectionId, Vec<u32>>,
) -> Result<(), StoreError> {
    if segment.is_mapped && segment.estimate_live_bytes() > 0 {
        // This fails the checkpoint with the name of a damaged file before its vectors are copied.
        let path = segment.file.id.get_path(FileKind::Rows, directory);
        read_frames(&path, SEGMENT_FORMAT, segment.file.summary, true, |_, _| {
            Some(())
        })?;
    }
    for block in &segment.blocks {
        slots
            .entry(block.collection)
            .or_default()
            .extend(block.iter_live_slots());
    }
    Ok(())
}
