//! Overwrites the dead rows of a segment with zeros, in place.
//!
//! The cost follows the number of dead rows, whereas compaction would copy the whole segment for one
//! of them. Four bytes of each changed block are chosen so that the block keeps its CRC-32, so every
//! checksum in the file and in the manifests stays valid. A redo file makes the writes to one
//! segment atomic. See `journal/purge.md`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

use super::manifest::{BlockRecord, FileId, FileKind};
use super::segment::{Block, ERASED_TIMESTAMP, RECORD_HEADER_BYTES, decode_record};
use crate::file::{
    FileFormat, add_path, create_corruption_error, read_file, sync_directory, sync_file, write_file,
};

const REDO_FILE_NAME: &str = "erasure";
const REDO_FORMAT: FileFormat = FileFormat {
    magic: *b"TGERASUR",
    version: 1,
};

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

    fn build_content(&self) -> Vec<u8> {
        let mut content = self.prefix.clone();
        content.resize(self.length, 0);
        content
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
            file: file.map_err(add_path(&path))?,
            patches: Vec::new(),
        })
    }

    /// Adds the rows of `block` that are dead in `record`. `vector_bytes` is `None` for a dropped
    /// collection, whose blocks are never decoded.
    pub fn add_block(
        &mut self,
        block: &Block,
        record: &BlockRecord,
        vector_bytes: Option<usize>,
    ) -> io::Result<()> {
        let mut patches = match vector_bytes {
            Some(vector_bytes) => self.list_row_patches(block, record, vector_bytes)?,
            None => vec![Patch::new(block.offset, block.size_bytes, vec![0; 4])],
        };
        self.preserve_checksum(&mut patches)?;
        self.patches.extend(patches);
        Ok(())
    }

    fn list_row_patches(
        &self,
        block: &Block,
        record: &BlockRecord,
        vector_bytes: usize,
    ) -> io::Result<Vec<Patch>> {
        let all_vector_bytes = block.slots.len() * vector_bytes;
        let mut offset = block.offset + all_vector_bytes as u64;
        let content = self.read_range(offset, block.size_bytes - all_vector_bytes)?;
        let (mut records, mut patches) = (&content[..], Vec::new());
        for row_index in 0..block.slots.len() {
            let start = records;
            let (timestamp, ..) = decode_record(&mut records).ok_or_else(|| {
                let path = self.id.get_path(FileKind::Rows, self.directory);
                create_corruption_error(&path, format!("the row at offset {offset} is malformed"))
            })?;
            let length = start.len() - records.len();
            if !record.is_live(row_index) && timestamp < ERASED_TIMESTAMP {
                let mut header = start[..RECORD_HEADER_BYTES].to_vec();
                header[..8].copy_from_slice(&ERASED_TIMESTAMP.0.to_le_bytes());
                let vector_offset = block.offset + (row_index * vector_bytes) as u64;
                patches.push(Patch::new(offset, length, header));
                patches.push(Patch::new(vector_offset, vector_bytes, Vec::new()));
            }
            offset += length as u64;
        }
        Ok(patches)
    }

    /// Sets the first four bytes of the first patch, which are zero, so that `patches` together leave
    /// the CRC-32 of any range that contains them unchanged.
    ///
    /// The CRC is linear: a patch changes the state at its end by the difference of the checksums
    /// of its old and new content. That difference is shifted back to the four bytes, which cancel it.
    fn preserve_checksum(&self, patches: &mut [Patch]) -> io::Result<()> {
        let Some(correction_offset) = patches.first().map(|patch| patch.offset) else {
            return Ok(());
        };
        // The reads of a block overlap. It is only advice, so a refusal is ignored.
        #[cfg(target_os = "linux")]
        for patch in &*patches {
            let length = std::num::NonZeroU64::new(patch.length as u64);
            let _ = rustix::fs::fadvise(
                &self.file,
                patch.offset,
                length,
                rustix::fs::Advice::WillNeed,
            );
        }
        let mut correction = 0;
        for patch in &*patches {
            let old_checksum = crc32fast::hash(&self.read_range(patch.offset, patch.length)?);
            let difference = old_checksum ^ crc32fast::hash(&patch.build_content());
            let shift_bytes =
                CRC_PERIOD_BYTES + correction_offset - (patch.offset + patch.length as u64);
            let mut hasher = Hasher::new_with_initial(difference);
            hasher.combine(&Hasher::new_with_initial_len(0, shift_bytes));
            correction ^= hasher.finalize();
        }
        patches[0].prefix[..4].copy_from_slice(&correction.to_le_bytes());
        Ok(())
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

/// Applies and removes the redo file in `directory`, if there is one. Until then its segment may
/// fail its checksum.
pub(super) fn finish_erasure(directory: &Path) -> io::Result<()> {
    let redo_path = directory.join(REDO_FILE_NAME);
    if !redo_path.try_exists()? {
        return Ok(());
    }
    let (id, patches): (FileId, Vec<Patch>) =
        postcard::from_bytes(&read_file(&redo_path, REDO_FORMAT)?)
            .map_err(|error| create_corruption_error(&redo_path, error))?;
    // The write of the redo file may have failed after its rename.
    sync_directory(directory)?;
    let file = Erasure::open(directory, id)?.file;
    for patch in patches {
        file.write_all_at(&patch.build_content(), patch.offset)?;
    }
    sync_file(&file)?;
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
                Operation::CreateCollection(CollectionSettings {
                    dimension: 2,
                    metric: Metric::L2,
                }),
                Operation::Write(Write {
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
            manifest.write(checkpoint.get_manifest_path()).unwrap();

            let (_, saved_state) = load_checkpoint(directory.path(), &manifest).unwrap();
            let (segment, record) = (&saved_state.segments[0], &manifest.segments[0].blocks[0]);
            let mut erasure = Erasure::open(directory.path(), segment.file.id).unwrap();
            (erasure.add_block(&segment.blocks[0], record, Some(8))).unwrap();
            erasure.write_redo_file().unwrap();
            for patch in &erasure.patches[..written_count] {
                let content = patch.build_content();
                erasure.file.write_all_at(&content, patch.offset).unwrap();
            }

            let snapshot = open_store().0.pin_latest();
            let table = snapshot.find_table("notes").unwrap();
            let row = table.get_row(table.find_by_id("b").unwrap()).unwrap();
            assert_eq!(row.vector.read(), [1.0, 2.0]);
            let (_, saved_state) = load_checkpoint(directory.path(), &manifest).unwrap();
            assert_eq!(saved_state.segments[0].blocks[0].erased_row_count, 2);

            manifest.segments[0].blocks[0].live_rows = vec![0b011];
            assert!(load_checkpoint(directory.path(), &manifest).is_err());
        }
    }
}
