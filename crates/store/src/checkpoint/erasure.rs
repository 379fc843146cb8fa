//! Overwrites the dead rows of a segment with zeros, in place.
//!
//! The cost follows the number of dead rows, whereas compaction would copy the whole segment for one
//! of them. Four bytes of each changed block are chosen so that the block keeps its CRC-32, so every
//! checksum in the file and in the manifests stays valid. A redo file makes the writes to one
//! segment atomic. See `journal/decisions/rows/purge.md`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

use super::entry::{ENTRY_HEADER_BYTES, Entry};
use super::manifest::{BlockRecord, FileId, FileKind};
use super::records::PAGE_BYTES;
use super::segment::{BLOCK_BYTES, Block, ERASED_TIMESTAMP};
use crate::file::{
    FileFormat, SYNC_INTERVAL_BYTES, add_path, create_corruption_error, disable_read_ahead,
    evict_cached_pages, is_frame_intact, read_file, sync_directory, sync_file, write_file,
};

const REDO_FILE_NAME: &str = "erasure";
const REDO_FORMAT: FileFormat = FileFormat {
    magic: *b"TGERASUR",
    version: 1,
};

/// Bounds the buffer of one write.
const MAX_PATCHES_PER_WRITE: usize = 256;

/// Appending this many zero bytes maps every state of CRC-32 to itself.
const CRC_PERIOD_BYTES: u64 = u32::MAX as u64;

/// Replaces `length` bytes at `offset` with `prefix` and then zeros. It holds no row data.
#[derive(Serialize, Deserialize)]
struct Patch {
    offset: u64,
    length: usize,
    prefix: Vec<u8>,
}

impl Patch {
    fn new(offset: u64, length: usize, prefix: Vec<u8>) -> Self {
        Self {
            offset,
            length,
            prefix,
        }
    }

    fn get_end(&self) -> u64 {
        self.offset + self.length as u64
    }

    /// `content` is the part of the file from `content_offset` on.
    fn apply(&self, content: &mut [u8], content_offset: u64) {
        let bytes = &mut content[(self.offset - content_offset) as usize..][..self.length];
        bytes.fill(0);
        bytes[..self.prefix.len()].copy_from_slice(&self.prefix);
    }
}

/// The writes that erase rows of one segment.
pub(super) struct Erasure<'a> {
    directory: &'a Path,
    id: FileId,
    file: File,
    patches: Vec<Patch>,
}

impl<'a> Erasure<'a> {
    pub fn open(directory: &'a Path, id: FileId) -> io::Result<Self> {
        let path = id.get_path(FileKind::Rows, directory);
        let file = File::options().read(true).write(true).open(&path);
        Ok(Self {
            directory,
            id,
            file: file.inspect(disable_read_ahead).map_err(add_path(&path))?,
            patches: Vec::new(),
        })
    }

    /// Fails if `blocks[index]` is damaged, so that the lengths of its rows cannot be trusted.
    pub fn verify_block(&self, blocks: &[Block], index: usize) -> io::Result<()> {
        let (block, path) = (
            &blocks[index],
            self.id.get_path(FileKind::Rows, self.directory),
        );
        let previous_offset = index.checked_sub(1).map(|index| blocks[index].offset);
        let is_intact =
            is_frame_intact(&self.file, previous_offset, block.offset, block.size_bytes);
        if is_intact.map_err(add_path(&path))? {
            return Ok(());
        }
        let cause = format!("the block at offset {} has a wrong checksum", block.offset);
        Err(create_corruption_error(&path, cause))
    }

    /// Adds the rows of `block` that are dead in `record`. `vector_bytes` is `None` for a dropped
    /// collection, whose blocks are never decoded.
    pub fn add_block(
        &mut self,
        block: &Block,
        record: &BlockRecord,
        vector_bytes: Option<usize>,
    ) -> io::Result<()> {
        let mut content = self.read_range(block.offset, block.size_bytes)?;
        let mut patches = match vector_bytes {
            Some(_) if record.has_vector_records => {
                self.list_row_patches(block, &content, record, 0)?
            }
            Some(vector_bytes) => self.list_row_patches(block, &content, record, vector_bytes)?,
            None => vec![Patch::new(block.offset, block.size_bytes, vec![0; 4])],
        };
        preserve_checksum(&mut patches, &mut content, block.offset);
        self.patches.extend(patches);
        Ok(())
    }

    fn list_row_patches(
        &self,
        block: &Block,
        content: &[u8],
        record: &BlockRecord,
        vector_bytes: usize,
    ) -> io::Result<Vec<Patch>> {
        let (mut entries, mut patches) = (&content[block.slots.len() * vector_bytes..], Vec::new());
        for row_index in 0..block.slots.len() {
            let (start, offset) = (
                entries,
                block.offset + (content.len() - entries.len()) as u64,
            );
            let entry = Entry::decode(&mut entries).ok_or_else(|| {
                let path = self.id.get_path(FileKind::Rows, self.directory);
                create_corruption_error(&path, format!("the row at offset {offset} is malformed"))
            })?;
            if !record.is_live(row_index) && entry.commit_timestamp < ERASED_TIMESTAMP {
                let mut header = start[..ENTRY_HEADER_BYTES].to_vec();
                header[..8].copy_from_slice(&ERASED_TIMESTAMP.0.to_le_bytes());
                patches.push(Patch::new(offset, start.len() - entries.len(), header));
                if vector_bytes > 0 {
                    let vector_offset = block.offset + (row_index * vector_bytes) as u64;
                    patches.push(Patch::new(vector_offset, vector_bytes, Vec::new()));
                }
            }
        }
        Ok(patches)
    }

    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut content = vec![0; length];
        self.file.read_exact_at(&mut content, offset)?;
        Ok(content)
    }

    /// Erases the rows durably.
    pub fn commit(self) -> io::Result<()> {
        self.write_redo_file()?;
        finish_erasure(self.directory)
    }

    fn write_redo_file(&self) -> io::Result<()> {
        let content = postcard::to_stdvec(&(self.id, &self.patches)).map_err(io::Error::other)?;
        write_file(&self.directory.join(REDO_FILE_NAME), REDO_FORMAT, &content).map(drop)
    }
}

/// Sets the first four bytes of the first patch, which are zero, so that `patches` together leave the
/// CRC-32 of `content` unchanged, which is at `offset` of the file.
///
/// The CRC is linear: the patches change the state at the end by the difference of the checksums of
/// the old and the new content. That difference is shifted back to the four bytes, which cancel it.
fn preserve_checksum(patches: &mut [Patch], content: &mut [u8], offset: u64) {
    let old_checksum = crc32fast::hash(content);
    patches
        .iter()
        .for_each(|patch| patch.apply(content, offset));
    if let Some(first) = patches.first_mut() {
        let shift_bytes = CRC_PERIOD_BYTES + first.offset - (offset + content.len() as u64);
        let mut hasher = Hasher::new_with_initial(old_checksum ^ crc32fast::hash(content));
        hasher.combine(&Hasher::new_with_initial_len(0, shift_bytes));
        first.prefix[..4].copy_from_slice(&hasher.finalize().to_le_bytes());
    }
}

/// Applies and removes the redo file in `directory`, if there is one. Until then its segment may
/// fail its checksum.
pub(super) fn finish_erasure(directory: &Path) -> io::Result<()> {
    let redo_path = directory.join(REDO_FILE_NAME);
    if !redo_path.try_exists()? {
        return Ok(());
    }
    let (id, mut patches): (FileId, Vec<Patch>) =
        postcard::from_bytes(&read_file(&redo_path, REDO_FORMAT)?)
            .map_err(|error| create_corruption_error(&redo_path, error))?;
    // The write of the redo file may have failed after its rename.
    sync_directory(directory)?;
    let erasure = Erasure::open(directory, id)?;
    patches.sort_unstable_by_key(|patch| patch.offset);
    // The disk writes whole pages, so patches with no page between them share one write.
    let get_page = |offset| offset / PAGE_BYTES as u64;
    let runs =
        patches.chunk_by(|left, right| get_page(right.offset) <= get_page(left.get_end() - 1) + 1);
    let mut unsynced_bytes = 0;
    for run in runs.flat_map(|run| run.chunks(MAX_PATCHES_PER_WRITE)) {
        let (offset, end) = (run[0].offset, run[run.len() - 1].get_end());
        let mut content = erasure.read_range(offset, (end - offset) as usize)?;
        run.iter()
            .for_each(|patch| patch.apply(&mut content, offset));
        for (offset, bytes) in (offset..)
            .step_by(BLOCK_BYTES)
            .zip(content.chunks(BLOCK_BYTES))
        {
            if unsynced_bytes >= SYNC_INTERVAL_BYTES {
                sync_file(&erasure.file)?;
                unsynced_bytes = 0;
            }
            erasure.file.write_all_at(bytes, offset)?;
            unsynced_bytes += bytes.len().next_multiple_of(PAGE_BYTES) as u64;
        }
    }
    sync_file(&erasure.file)?;
    // A purge reads every segment, which would displace the cached records.
    evict_cached_pages(&erasure.file, i64::MAX as u64);
    fs::remove_file(redo_path)?;
    sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};

    use super::super::load::load_checkpoint;
    use super::super::manifest::Manifest;
    use super::*;
    use crate::{Store, StoreOptions};

    #[test]
    fn a_crash_after_any_prefix_of_the_writes_loses_no_live_row() {
        for written_count in 0..=4 {
            let directory = tempfile::tempdir().unwrap();
            let open_store = || Store::open(directory.path(), StoreOptions::default()).unwrap();
            let (store, mut writer) = open_store();
            let upserts = ["a", "b", "c"].map(|id| Upsert::new(id, &[1.0, 2.0], "{}"));
            for operation in [
                Operation::from_settings(CollectionSettings::new(2, Metric::L2)),
                Operation::from_write(Write {
                    upserts: upserts.into_iter().collect(),
                    ..Write::default()
                }),
            ] {
                let command = Command {
                    request_id: None,
                    collection: "notes",
                    operation,
                };
                writer.apply_batch(Timestamp(1), &[command.encode()]);
            }
            let checkpoint = writer.write_checkpoint(Vec::new()).unwrap();
            drop((store, writer));
            let mut manifest = Manifest::read(checkpoint.get_manifest_path()).unwrap();
            manifest.segments[0].blocks[0].live_rows = vec![0b010];
            manifest
                .write(
                    checkpoint.get_manifest_path(),
                    tidegate_core::ClusterVersion::CURRENT,
                )
                .unwrap();

            let (_, saved_state) =
                load_checkpoint(directory.path(), &manifest, &Default::default()).unwrap();
            let (segment, record) = (&saved_state.segments[0], &manifest.segments[0].blocks[0]);
            let mut erasure = Erasure::open(directory.path(), segment.file.id).unwrap();
            erasure
                .add_block(&segment.blocks[0], record, Some(8))
                .unwrap();
            erasure.write_redo_file().unwrap();
            for patch in &erasure.patches[..written_count] {
                let mut content = vec![0; patch.length];
                patch.apply(&mut content, patch.offset);
                erasure.file.write_all_at(&content, patch.offset).unwrap();
            }

            let snapshot = open_store().0.pin_latest();
            let table = snapshot.find_table("notes").unwrap();
            let row = table.get_row(table.find_by_id("b").unwrap()).unwrap();
            assert_eq!(*row.vector.read(), [1.0, 2.0]);
            let (_, saved_state) =
                load_checkpoint(directory.path(), &manifest, &Default::default()).unwrap();
            assert_eq!(saved_state.segments[0].blocks[0].erased_row_count, 2);

            manifest.segments[0].blocks[0].live_rows = vec![0b011];
            assert!(load_checkpoint(directory.path(), &manifest, &Default::default()).is_err());
        }
    }
}
