//! Builds the state from a checkpoint, on all cores.
//!
//! The manifest tells how many rows of each block are live, so every block gets its range of slots
//! in advance and the segments load independently.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use parking_lot::Mutex;
use tidegate_core::limits::MAX_DIMENSION;
use tidegate_core::{ClusterVersion, CollectionId};

use super::block_loader::{BlockLoader, LoadingTable, SlotRange};
use super::manifest::{BlockRecord, FileKind, Manifest, SegmentRecord};
use super::records::RecordFiles;
use super::requests::load_requests;
use super::save::SavedState;
use super::saved_table::SavedTable;
use super::segment::{SEGMENT_FORMAT, Segment};
use crate::Metadata;
use crate::file::{FileFormat, FileReader, FileSummary, create_corruption_error};
use crate::parallel::map_in_parallel;
use crate::state::State;
use crate::table::{IdIndexLoader, MappedFile, SlotLoader, TableWriter, has_external_vectors};
use crate::verification::{DamagePolicy, RowReplacements, list_replacements};

/// How much of a checkpoint's row files has been loaded.
#[derive(Default)]
pub struct LoadProgress(Mutex<(u64, u64)>);

impl LoadProgress {
    /// Returns the size of the loaded files and that of all. Both are 0 until the manifest is read.
    pub fn get_loaded_and_total_bytes(&self) -> (u64, u64) {
        *self.0.lock()
    }
}

/// Passes the offset and payload of each frame to `read_frame`, which returns `None` for a malformed
/// one. Fails unless the whole file is the one that `expected` describes.
pub(super) fn read_frames(
    path: &Path,
    format: FileFormat,
    expected: FileSummary,
    is_mapped: bool,
    mut read_frame: impl FnMut(usize, &[u8]) -> Option<()>,
) -> io::Result<()> {
    let create_error = || create_corruption_error(path, "it does not match the manifest");
    let mut reader = FileReader::open(path, format)?;
    if is_mapped {
        reader.retain_cache();
    }
    while let Some((offset, payload)) = reader.read_frame()? {
        read_frame(offset as usize, payload).ok_or_else(create_error)?;
    }
    (reader.get_summary() == expected)
        .then_some(())
        .ok_or_else(create_error)
}

type LoadingTables<'a> = BTreeMap<CollectionId, LoadingTable<'a>>;

pub(super) fn load_checkpoint(
    directory: &Path,
    manifest: &Manifest,
    progress: &LoadProgress,
) -> io::Result<(State, SavedState)> {
    load_with_replacements(directory, manifest, progress, &RowReplacements::new())
}

/// Like [`load_checkpoint`], but reads every record. A wrong row gets the checksum of its content,
/// and the next checkpoint writes it again.
pub(super) fn load_verified_checkpoint(
    directory: &Path,
    manifest: &Manifest,
    progress: &LoadProgress,
    policy: DamagePolicy,
) -> io::Result<(State, SavedState)> {
    let loaded = load_checkpoint(directory, manifest, progress)?;
    let replacements = list_replacements(&loaded.0, policy)?;
    if replacements.is_empty() {
        return Ok(loaded);
    }
    drop(loaded);
    // Each load of a manifest assigns the same slots.
    load_with_replacements(directory, manifest, progress, &replacements)
}

fn load_with_replacements(
    directory: &Path,
    manifest: &Manifest,
    progress: &LoadProgress,
    replacements: &RowReplacements,
) -> io::Result<(State, SavedState)> {
    let get_size_bytes = |record: &SegmentRecord| record.file.summary.size_bytes;
    *progress.0.lock() = (0, manifest.segments.iter().map(get_size_bytes).sum());
    let mut saved_tables = create_saved_tables(manifest);
    let tables = create_tables(directory, manifest, &saved_tables, replacements)?;
    let mut records = RecordFiles::open(directory, &manifest.record_files)?;
    let slot_ranges = assign_slots(manifest, &mut saved_tables);
    let (requests, loaded_segments) = std::thread::scope(|scope| {
        let requests = scope.spawn(|| load_requests(directory, manifest));
        let inputs = manifest
            .segments
            .iter()
            .zip(slot_ranges)
            .enumerate()
            .collect();
        let segments = map_in_parallel(inputs, |(key, (record, slot_ranges))| {
            load_segment(directory, (key, record), slot_ranges, &tables, &records)
                .inspect(|_| progress.0.lock().0 += get_size_bytes(record))
        });
        (
            requests.join().expect("loading requests does not panic"),
            segments,
        )
    });

    let segments = loaded_segments
        .into_iter()
        .collect::<io::Result<Vec<_>>>()?;
    records.finish_loading();
    let mut state = State::default();
    state.timestamp = manifest.timestamp;
    *state.requests.lock() = requests?;
    for record in &manifest.metadata {
        let metadata = Metadata {
            timestamp: record.timestamp,
            value: record.value[..].into(),
        };
        state
            .catalog
            .metadata
            .insert_mut(record.key.clone(), metadata);
    }
    state.catalog.rebuild_timestamps = manifest.rebuilds.iter().map(|record| record.0).collect();
    for (table, saved) in tables.into_values().zip(saved_tables.values_mut()) {
        saved.record_bytes = table.record_bytes.into_inner();
        state.insert_table(TableWriter::from_loader(
            table.collection.clone(),
            table.slots,
            table.id_index,
        ));
    }
    let has_inline_fields = segments
        .iter()
        .any(|segment| segment.layout.has_inline_fields);
    let saved_state = SavedState {
        tables: saved_tables,
        segments: segments.into_iter().enumerate().collect(),
        records,
        inventory_files: manifest.inventory_files.clone(),
        request_files: manifest.request_files.clone(),
        is_compaction_pending: has_inline_fields
            && state.catalog.get_cluster_version() >= ClusterVersion::V4,
        has_replaced_rows: !replacements.is_empty(),
        ..SavedState::default()
    };
    Ok((state, saved_state))
}

/// Returns empty arrays for the live rows of each collection.
fn create_saved_tables(manifest: &Manifest) -> BTreeMap<CollectionId, SavedTable> {
    let mut sizes = BTreeMap::<CollectionId, (usize, [bool; 2])>::new();
    for block in manifest.segments.iter().flat_map(|segment| &segment.blocks) {
        let (row_count, [has_vectors, has_attributes]) = sizes.entry(block.collection).or_default();
        *row_count += block.count_live_rows();
        *has_vectors |= block.has_vector_records;
        *has_attributes |= block.has_attribute_records;
    }
    let create_table = |id| {
        let (row_count, has_records) = sizes.get(&id).copied().unwrap_or_default();
        let table = SavedTable {
            positions: vec![Default::default(); row_count],
            extents: has_records
                .map(|has_records| vec![Default::default(); usize::from(has_records) * row_count]),
            ..SavedTable::default()
        };
        (id, table)
    };
    manifest
        .collections
        .iter()
        .map(|collection| create_table(collection.id))
        .collect()
}

/// Returns tables with room for all live rows.
fn create_tables<'a>(
    directory: &Path,
    manifest: &'a Manifest,
    saved_tables: &BTreeMap<CollectionId, SavedTable>,
    replacements: &'a RowReplacements,
) -> io::Result<LoadingTables<'a>> {
    let mut tables = BTreeMap::new();
    for collection in &manifest.collections {
        let dimension = collection.settings.dimension;
        if !(1..=MAX_DIMENSION).contains(&dimension) {
            let cause = format!("the manifest has dimension {dimension}");
            return Err(create_corruption_error(directory, cause));
        }
        let row_count = saved_tables[&collection.id].positions.len();
        let table = LoadingTable {
            collection,
            slots: SlotLoader::new(collection.settings, row_count),
            id_index: IdIndexLoader::with_capacity(row_count),
            record_bytes: 0.into(),
            replacements,
        };
        tables.insert(collection.id, table);
    }
    Ok(tables)
}

/// Returns the slots of each block of each segment.
fn assign_slots<'a>(
    manifest: &Manifest,
    saved_tables: &'a mut BTreeMap<CollectionId, SavedTable>,
) -> Vec<Vec<SlotRange<'a>>> {
    let mut unassigned = BTreeMap::new();
    for (&id, saved) in saved_tables {
        let range = SlotRange {
            first_slot: 0,
            positions: &mut saved.positions,
            extents: saved.extents.each_mut().map(Vec::as_mut_slice),
        };
        unassigned.insert(id, range);
    }
    let mut assign_block = |block: &BlockRecord| {
        unassigned
            .entry(block.collection)
            .or_default()
            .split_off(block.count_live_rows())
    };
    let segments = manifest.segments.iter();
    segments
        .map(|segment| segment.blocks.iter().map(&mut assign_block).collect())
        .collect()
}

fn load_segment(
    directory: &Path,
    (segment_key, record): (usize, &SegmentRecord),
    slot_ranges: Vec<SlotRange<'_>>,
    tables: &LoadingTables<'_>,
    records: &RecordFiles,
) -> io::Result<Segment> {
    let path = record.file.id.get_path(FileKind::Rows, directory);
    let is_mapped = record.blocks.iter().any(|block| {
        let table = tables
            .get(&block.collection)
            .filter(|_| !block.has_vector_records);
        table.is_some_and(|table| has_external_vectors(table.collection.settings.dimension))
    });
    let mapping = is_mapped.then(|| MappedFile::open(&path)).transpose()?;
    let (mut blocks, mut inputs) = (Vec::new(), record.blocks.iter().zip(slot_ranges));
    let load_block = |offset, content: &[u8]| {
        let (record, slots) = inputs.next()?;
        let loader = BlockLoader {
            record,
            table: tables.get(&record.collection),
            slots,
            segment_key,
            block_index: blocks.len(),
            mapping: mapping.as_ref(),
            records,
        };
        blocks.push(loader.load(offset, content)?);
        Some(())
    };
    read_frames(
        &path,
        SEGMENT_FORMAT,
        record.file.summary,
        is_mapped,
        load_block,
    )?;
    let mut segment = Segment::new(record.file, blocks);
    segment.is_damaged = segment.layout.has_replaced_rows;
    Ok(segment)
}
