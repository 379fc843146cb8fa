//! Builds the state from a checkpoint, on all cores.
//!
//! The manifest tells how many rows of each block are live, so every block gets its range of slots
//! in advance and the segments load independently.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use parking_lot::Mutex;
use tidegate_core::limits::MAX_DIMENSION;
use tidegate_core::{CollectionId, RowKey};

use super::manifest::{FileKind, Manifest, SegmentRecord};
use super::requests::load_requests;
use super::save::SavedState;
use super::segment::{
    Block, DEAD_ROW, ERASED_TIMESTAMP, RowSize, SEGMENT_FORMAT, Segment, decode_block,
};
use crate::file::{FileFormat, FileReader, FileSummary, create_corruption_error};
use crate::parallel::map_in_parallel;
use crate::state::State;
use crate::table::{
    IdIndexWriter, MappedFile, MappedVector, SlotLoader, TableWriter, has_external_vectors,
};
use crate::{Collection, Metadata};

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

struct LoadingTable<'a> {
    collection: &'a Collection,
    slots: SlotLoader,
    /// Each thread adds its blocks while the others read theirs.
    id_index: Mutex<IdIndexWriter>,
}

type LoadingTables<'a> = BTreeMap<CollectionId, LoadingTable<'a>>;

pub(super) fn load_checkpoint(
    directory: &Path,
    manifest: &Manifest,
) -> io::Result<(State, SavedState)> {
    let (first_slots, tables) = assign_slots(directory, manifest)?;
    let (requests, loaded_segments) = std::thread::scope(|scope| {
        let requests = scope.spawn(|| load_requests(directory, manifest));
        let inputs = manifest.segments.iter().zip(&first_slots).collect();
        let segments = map_in_parallel(inputs, |(record, first_slots)| {
            load_segment(directory, record, first_slots, &tables)
        });
        (
            requests.join().expect("loading requests does not panic"),
            segments,
        )
    });

    let segments = loaded_segments.into_iter().collect::<io::Result<_>>()?;
    let mut state = State::default();
    state.timestamp = manifest.timestamp;
    state.requests = requests?;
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
    state.catalog.rebuild_timestamps = manifest.rebuild_timestamps.iter().copied().collect();
    for table in tables.into_values() {
        let (collection, id_index) = (table.collection.clone(), table.id_index.into_inner());
        let table = TableWriter::from_loader(collection, table.slots, id_index);
        state.insert_table(table);
    }
    let saved_state = SavedState {
        timestamp: manifest.timestamp,
        segments,
        request_files: manifest.request_files.clone(),
        ..SavedState::default()
    };
    Ok((state, saved_state))
}

/// Returns the first slot of each block of each segment, and tables with room for all live rows.
fn assign_slots<'a>(
    directory: &Path,
    manifest: &'a Manifest,
) -> io::Result<(Vec<Vec<u32>>, LoadingTables<'a>)> {
    let mut row_counts = BTreeMap::<CollectionId, usize>::new();
    let mut first_slots = Vec::new();
    for segment in &manifest.segments {
        let assign_block = |block: &super::manifest::BlockRecord| {
            let row_count = row_counts.entry(block.collection).or_default();
            std::mem::replace(row_count, *row_count + block.count_live_rows()) as u32
        };
        first_slots.push(segment.blocks.iter().map(assign_block).collect());
    }
    let mut tables = BTreeMap::new();
    for collection in &manifest.collections {
        let dimension = collection.settings.dimension;
        if !(1..=MAX_DIMENSION).contains(&dimension) {
            return Err(create_corruption_error(
                directory,
                format!("the manifest has dimension {dimension}"),
            ));
        }
        let row_count = row_counts.get(&collection.id).copied().unwrap_or(0);
        let table = LoadingTable {
            collection,
            slots: SlotLoader::new(dimension, row_count),
            id_index: Mutex::new(IdIndexWriter::with_capacity(row_count)),
        };
        tables.insert(collection.id, table);
    }
    Ok((first_slots, tables))
}

fn load_segment(
    directory: &Path,
    record: &SegmentRecord,
    first_slots: &[u32],
    tables: &LoadingTables<'_>,
) -> io::Result<Segment> {
    let path = record.file.id.get_path(FileKind::Rows, directory);
    let mut segment_tables = record
        .blocks
        .iter()
        .filter_map(|block| tables.get(&block.collection));
    let is_mapped =
        segment_tables.any(|table| has_external_vectors(table.collection.settings.dimension));
    let file = is_mapped.then(|| MappedFile::open(&path)).transpose()?;
    let mut blocks = Vec::new();
    read_frames(
        &path,
        SEGMENT_FORMAT,
        record.file.summary,
        is_mapped,
        |offset, payload| {
            let (block, first_slot) = (record.blocks.get(blocks.len())?, first_slots[blocks.len()]);
            let mut slots = vec![DEAD_ROW; block.row_count as usize];
            let mut keys = Vec::with_capacity(slots.len());
            let mut row_sizes = Vec::with_capacity(slots.len());
            let mut erased_row_count = 0;
            // The blocks of a dropped collection have no table and no live rows.
            if let Some(table) = tables.get(&block.collection) {
                let vector_bytes = table.collection.settings.dimension * size_of::<f32>();
                for (row_index, row) in decode_block(payload, slots.len(), vector_bytes).enumerate()
                {
                    let (row, timestamp) = row?;
                    row_sizes.push(RowSize::new(row.id, vector_bytes, row.attributes));
                    if timestamp >= ERASED_TIMESTAMP || timestamp.0 == 0 {
                        // The file was erased for a later manifest if the row is live in this one.
                        (!block.is_live(row_index)).then_some(())?;
                        erased_row_count += 1;
                    } else if block.is_live(row_index) {
                        slots[row_index] = first_slot + keys.len() as u32;
                        let location = file.as_ref().map(|file| MappedVector {
                            file,
                            offset: offset + row_index * vector_bytes,
                        });
                        table
                            .slots
                            .write(slots[row_index], row, timestamp, location);
                        keys.push((RowKey::from_id(row.id), row.id));
                    }
                }
                table.id_index.lock().insert_consecutive(first_slot, &keys);
            } else if payload.iter().skip(size_of::<u32>()).all(|&byte| byte == 0) {
                erased_row_count = slots.len();
            }
            blocks.push(Block {
                collection: block.collection,
                offset: offset as u64,
                size_bytes: payload.len(),
                erased_row_count,
                slots,
                row_sizes,
            });
            Some(())
        },
    )?;
    Ok(Segment {
        file: record.file,
        blocks,
        is_mapped,
    })
}
