//! Keeps the live bits of a large store out of its manifest.
//!
//! The manifest then lists a chain of *inventory files*. The first one describes all segments, and each
//! further one the changes of one checkpoint. The chain starts again once those outweigh the first.

use std::collections::HashMap;
use std::io;
use std::path::Path;

use prost::Message;

use super::load::read_frames;
use super::manifest::{FileId, FileKind, Manifest, SegmentRecord, StoredFile};
use super::segment::{RowIndex, Segment};
use crate::file::{FileFormat, create_corruption_error, write_file};

pub(super) const INVENTORY_FORMAT: FileFormat = FileFormat {
    magic: *b"TGINVENT",
    version: 1,
};

/// The manifest itself has the bits of up to this many stored rows, which saves a file.
const MAX_MANIFEST_ROW_COUNT: usize = if cfg!(test) { 100 } else { 4 << 20 };

/// Limits the number of files, however few rows each checkpoint changes.
const MAX_CHAIN_LENGTH: usize = 256;

#[derive(Message)]
#[prost(skip_debug)]
struct Inventory {
    /// The segments that no earlier file of the chain describes.
    #[prost(message, repeated, tag = 1)]
    segments: Vec<SegmentRecord>,
    #[prost(message, repeated, tag = 2)]
    expirations: Vec<Expiration>,
}

/// The rows of a segment that were live in the previous checkpoint, and no longer are.
#[derive(Message)]
#[prost(skip_debug)]
struct Expiration {
    #[prost(message, required, tag = 1)]
    segment: FileId,
    /// Each is a [`RowIndex`].
    #[prost(uint32, repeated, tag = 2)]
    rows: Vec<u32>,
}

/// Describes `retained_segments` and `new_segments` in `manifest`. `chain` has the inventory files of
/// the previous checkpoint.
pub(super) fn save_inventory(
    manifest: &mut Manifest,
    chain: &[StoredFile],
    retained_segments: &[&Segment],
    new_segments: &[Segment],
    is_supported: bool,
    directory: &Path,
) -> io::Result<()> {
    let segments = retained_segments.iter().copied().chain(new_segments);
    let blocks = segments.clone().flat_map(|segment| &segment.blocks);
    let row_count: usize = blocks.map(|block| block.slots.len()).sum();
    if !is_supported || row_count <= MAX_MANIFEST_ROW_COUNT {
        manifest.segments = segments.map(Segment::create_record).collect();
        return Ok(());
    }
    let is_continued = chain.split_first().is_some_and(|(first, changes)| {
        let change_bytes: u64 = changes.iter().map(|file| file.summary.size_bytes).sum();
        change_bytes < first.summary.size_bytes && chain.len() < MAX_CHAIN_LENGTH
    });
    let mut inventory = Inventory::default();
    if is_continued {
        manifest.inventory_files = chain.to_vec();
        inventory.segments = new_segments.iter().map(Segment::create_record).collect();
        inventory.expirations = retained_segments
            .iter()
            .filter(|segment| !segment.expired_rows.is_empty())
            .map(|segment| Expiration {
                segment: segment.file.id,
                rows: segment.expired_rows.iter().map(|row| row.0).collect(),
            })
            .collect();
    } else {
        inventory.segments = segments.clone().map(Segment::create_record).collect();
    }
    let id = FileId::generate();
    let path = id.get_path(FileKind::Inventory, directory);
    let summary = write_file(&path, INVENTORY_FORMAT, &inventory.encode_to_vec())?;
    manifest.inventory_files.push(StoredFile { id, summary });
    manifest.segments = segments
        .map(|segment| SegmentRecord {
            file: segment.file,
            blocks: Vec::new(),
        })
        .collect();
    Ok(())
}

/// Gives the segments of `manifest` their blocks from its inventory files, if it has any.
pub(super) fn load_inventory(manifest: &mut Manifest, directory: &Path) -> io::Result<()> {
    let mut segments: HashMap<_, _> = (manifest.segments.iter_mut())
        .map(|segment| (segment.file.id, segment))
        .collect();
    for file in &manifest.inventory_files {
        let path = file.id.get_path(FileKind::Inventory, directory);
        let mut content = Vec::new();
        read_frames(&path, INVENTORY_FORMAT, file.summary, false, |_, frame| {
            content.extend_from_slice(frame);
            Some(())
        })?;
        let inventory = Inventory::decode(&content[..])
            .map_err(|error| create_corruption_error(&path, error))?;
        for record in inventory.segments {
            if let Some(segment) = segments.get_mut(&record.file.id) {
                segment.blocks = record.blocks;
            }
        }
        for expiration in inventory.expirations {
            let Some(segment) = segments.get_mut(&expiration.segment) else {
                continue;
            };
            for (block_index, row_index) in expiration.rows.iter().map(|&row| RowIndex(row).split())
            {
                let block = segment.blocks.get_mut(block_index);
                let bits = block.and_then(|block| block.live_rows.get_mut(row_index / 8));
                let create_error = || create_corruption_error(&path, "it names an unknown row");
                *bits.ok_or_else(create_error)? &= !(1 << (row_index % 8));
            }
        }
    }
    match segments.values().any(|segment| segment.blocks.is_empty()) {
        true => Err(create_corruption_error(
            directory,
            "a segment has no blocks",
        )),
        false => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Metric};

    use crate::file::simulate_full_disk;
    use crate::{Store, StoreWriter};

    #[test]
    fn a_checkpoint_describes_only_its_changes_until_they_outweigh_the_first_file() {
        let directory = tempfile::tempdir().unwrap();
        let open_writer = || Store::open(directory.path(), Default::default()).unwrap().1;
        let ids = Vec::from_iter((0..10_000).map(|id| id.to_string()));
        let upsert_rows = |writer: &mut StoreWriter, ids: &[String]| {
            let upserts = ids
                .iter()
                .map(|id| Upsert::new(id, &[1.0; 64], "{}"))
                .collect();
            writer.apply_operation(Operation::from_write(Write {
                upserts,
                ..Write::default()
            }));
        };
        let (mut writer, mut chain_lengths) = (open_writer(), Vec::new());
        writer.apply_operation(Operation::from_settings(CollectionSettings::new(
            64,
            Metric::L2,
        )));
        upsert_rows(&mut writer, &ids);
        for (round, ids) in ids.chunks(100).step_by(9).enumerate() {
            upsert_rows(&mut writer, &ids[..50]);
            simulate_full_disk(directory.path(), true);
            writer.write_checkpoint(Vec::new()).unwrap_err();
            simulate_full_disk(directory.path(), false);
            upsert_rows(&mut writer, &ids[50..]);
            let mut files = writer.write_checkpoint(Vec::new()).unwrap().files.clone();
            files.retain(|file| file.name.ends_with(".inventory"));
            assert!(files[1..].iter().all(|file| file.size < files[0].size / 2));
            chain_lengths.push(files.len());
            if round % 2 == 0 {
                let expected = writer.compute_checksum();
                drop(writer);
                writer = open_writer();
                assert_eq!(writer.compute_checksum(), expected);
            }
        }
        assert!(
            chain_lengths.contains(&3) && chain_lengths[1..].contains(&1),
            "{chain_lengths:?}"
        );
    }
}
