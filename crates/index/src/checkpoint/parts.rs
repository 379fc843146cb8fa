//! Stores the parts of an image in files.
//!
//! A file holds its own random id, the numbers of rows and of arrays, the identity of each row, and
//! each array after its length. Numbers have 64 bits and the byte order of the machine.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use rayon::prelude::*;
use smallvec::SmallVec;
use tidegate_core::{CollectionId, RowKey, Timestamp};
use tidegate_scheduler::{record_disk_bytes, yield_cpu, yield_disk};
use tidegate_store::file::{FileFormat, FileReader, FileWriter, create_corruption_error};
use tidegate_store::{Slot, Snapshot, TableView};

use super::header::Header;
use crate::image::{ImageSink, ImageSource, Part};
use crate::slot_set::SlotSet;

const FORMAT: FileFormat = FileFormat {
    magic: *b"TGIDXPRT",
    version: 1,
};
pub(super) const DIRECTORY_SUFFIX: &str = "-parts";
/// The rows whose identities are handled between two yields.
pub(super) const STEP_ROW_COUNT: usize = 1 << 12;
const WRITTEN_CHUNK_BYTES: usize = 256 << 10;
const READ_CHUNK_ROWS: usize = 1 << 18;
const PREFETCH_GROUP_SIZE: usize = 32;

/// The key of a row, and a hash of its content and commit timestamp. Zeros mark a removed row.
pub(super) type RowIdentity = [u64; 2];

/// Returns the directory of the parts that the header at `header_path` lists.
pub(super) fn get_directory(header_path: &Path) -> PathBuf {
    let mut path = header_path.to_owned();
    path.as_mut_os_string().push(DIRECTORY_SUFFIX);
    path
}

pub(super) fn format_file_name(part_id: u64) -> String {
    format!("{part_id:016x}.part")
}

/// Writes a part with a new id. Returns that and the size of the file.
pub(super) fn write_file(
    directory: &Path,
    identities: impl ExactSizeIterator<Item = RowIdentity>,
    arrays: &[&[u8]],
) -> io::Result<(u64, u64)> {
    let part_id = rand::random();
    let mut file = FileWriter::create(&directory.join(format_file_name(part_id)), FORMAT)?;
    let counts = [part_id, identities.len() as u64, arrays.len() as u64];
    file.write_all(bytemuck::bytes_of(&counts))?;
    let mut identities = identities.peekable();
    while identities.peek().is_some() {
        let chunk = Vec::from_iter(identities.by_ref().take(STEP_ROW_COUNT));
        file.write_all(bytemuck::cast_slice(&chunk))?;
        yield_cpu();
    }
    for array in arrays {
        file.write_all(&(array.len() as u64).to_ne_bytes())?;
        for bytes in array.chunks(WRITTEN_CHUNK_BYTES) {
            file.write_all(bytes)?;
            yield_cpu();
        }
    }
    Ok((part_id, file.commit()?.size_bytes))
}

/// Reads the identities in the file of a part, and then its arrays.
pub(super) struct PartReader {
    file: FileReader,
    /// The identities that remain to be read.
    pub row_count: usize,
    array_count: u64,
}

impl PartReader {
    pub fn open(directory: &Path, part_id: u64) -> io::Result<Self> {
        let path = directory.join(format_file_name(part_id));
        let mut file = FileReader::open(&path, FORMAT)?;
        let [stored_id, row_count, array_count] = read_numbers(&mut file)?;
        if stored_id != part_id {
            return Err(create_corruption_error(&path, "it is another part"));
        }
        Ok(Self {
            file,
            row_count: row_count as usize,
            array_count,
        })
    }

    pub fn read_identities(&mut self, max_count: usize) -> io::Result<Vec<RowIdentity>> {
        let mut identities = vec![RowIdentity::default(); self.row_count.min(max_count)];
        self.file
            .read_exact(bytemuck::cast_slice_mut(&mut identities))?;
        self.row_count -= identities.len();
        Ok(identities)
    }

    pub fn read_arrays(mut self) -> io::Result<Vec<Vec<u8>>> {
        let read_array = |_| {
            let [length] = read_numbers(&mut self.file)?;
            let mut array = vec![0; length as usize];
            self.file.read_exact(&mut array).map(|()| array)
        };
        (0..self.array_count).map(read_array).collect()
    }
}

/// Returns the slot of each of `identities` that is visible in `table` and was committed through
/// `max_timestamp`, and [`Slot::NONE`] for the others.
pub(super) fn find_slots<'a>(
    table: TableView<'a>,
    max_timestamp: Timestamp,
    identities: &'a [RowIdentity],
) -> impl Iterator<Item = Slot> + 'a {
    let find_slot = move |&[key, hash]: &RowIdentity| {
        let is_same_version = |&slot: &Slot| {
            table.get_row(slot).is_some_and(|row| {
                row.commit_timestamp <= max_timestamp
                    && row.compute_checksum_term(table.get_collection().id) == hash
            })
        };
        let slot = table.find_by_key(RowKey(key)).filter(is_same_version);
        slot.unwrap_or(Slot::NONE)
    };
    identities
        .chunks(PREFETCH_GROUP_SIZE)
        .flat_map(move |identities| {
            let keys = identities.iter().map(|&[key, _]| RowKey(key));
            table.prefetch_ids(&keys.collect::<SmallVec<[_; PREFETCH_GROUP_SIZE]>>());
            identities.iter().map(find_slot)
        })
}

/// Writes the parts of one save, and records them in the next header.
pub(crate) struct ImageWriter<'a> {
    pub header: Header,
    pub(super) directory: PathBuf,
    pub(super) unsaved_slots: Option<SlotSet>,
    pub(super) collection: CollectionId,
    /// Has the collection, and keeps its visible slots from being reused.
    pub(super) snapshot: Snapshot,
    pub(super) pin_snapshot: &'a dyn Fn() -> io::Result<Snapshot>,
    /// Only then is the save paced, because a snapshot keeps expired rows in memory and on disk.
    pub(super) renews_snapshot: bool,
}

impl ImageWriter<'_> {
    pub fn get_table(&self) -> TableView<'_> {
        let table = self.snapshot.get_table(self.collection);
        table.expect("the snapshot has the collection")
    }
}

impl ImageSink for ImageWriter<'_> {
    fn get_unsaved_slots(&self) -> Option<&SlotSet> {
        self.unsaved_slots.as_ref()
    }

    fn start_base(&mut self) {
        self.unsaved_slots = None;
        self.header.part_ids.clear();
        self.header.size_bytes = 0;
    }

    fn pin_rows(&mut self) -> io::Result<()> {
        (self.snapshot, self.renews_snapshot) = ((self.pin_snapshot)()?, true);
        Ok(())
    }

    fn is_live(&self, slot: Slot) -> bool {
        self.get_table().is_visible(slot)
    }

    fn write_part(&mut self, slots: &[Slot], arrays: &[&[u8]]) -> io::Result<()> {
        let (table, collection) = (self.get_table(), self.collection);
        let mut rows = table.read_rows(slots.iter().copied()).peekable();
        let identities = slots.iter().map(move |&slot| {
            let row = rows.next_if(|row| row.0 == slot);
            let row = row.filter(|_| table.is_visible(slot));
            row.map_or([0; 2], |(_, row)| {
                [
                    RowKey::from_id(row.id).0,
                    row.compute_checksum_term(collection),
                ]
            })
        });
        let (part_id, size_bytes) = write_file(&self.directory, identities, arrays)?;
        self.header.size_bytes += size_bytes;
        self.header.part_ids.push(part_id);
        match self.renews_snapshot {
            true => yield_disk(size_bytes),
            false => record_disk_bytes(size_bytes),
        }
        Ok(())
    }
}

/// Reads the parts of an image.
pub(crate) struct ImageReader<'a> {
    pub header: &'a Header,
    pub header_path: &'a Path,
    /// A part keeps the rows that are visible here, and were committed through `start_timestamp`.
    pub table: TableView<'a>,
    pub start_timestamp: Timestamp,
    pub(super) has_removed_rows: AtomicBool,
    pub(super) lost_part_ids: Mutex<Vec<u64>>,
}

impl ImageReader<'_> {
    fn read_file(&self, part_id: u64) -> io::Result<Part> {
        let mut reader = PartReader::open(&get_directory(self.header_path), part_id)?;
        let mut slots = vec![Slot::NONE; reader.row_count];
        for slots in slots.chunks_mut(READ_CHUNK_ROWS) {
            let identities = reader.read_identities(slots.len())?;
            (identities.par_chunks(STEP_ROW_COUNT))
                .zip(slots.par_chunks_mut(STEP_ROW_COUNT))
                .for_each(|(identities, slots)| {
                    let found = find_slots(self.table, self.start_timestamp, identities);
                    found.zip(slots).for_each(|(found, slot)| *slot = found);
                });
        }
        let arrays = reader.read_arrays()?;
        Ok(Part { slots, arrays })
    }
}

fn read_numbers<const N: usize>(file: &mut FileReader) -> io::Result<[u64; N]> {
    let mut numbers = [0; N];
    file.read_exact(bytemuck::cast_slice_mut(&mut numbers))?;
    Ok(numbers)
}

impl ImageSource for ImageReader<'_> {
    fn get_slot_count(&self) -> usize {
        self.table.get_slot_count() as usize
    }

    fn get_part_count(&self) -> usize {
        self.header.part_ids.len()
    }

    fn read_part(&self, index: usize) -> Option<Part> {
        let part_id = self.header.part_ids[index];
        let part = self.read_file(part_id).inspect_err(|error| {
            let collection = &self.table.get_collection().name;
            tracing::warn!(%collection, %error, "indexing the rows of an unusable file again");
            self.lost_part_ids.lock().push(part_id);
        });
        if !(part.as_ref()).is_ok_and(|part| !part.slots.contains(&Slot::NONE)) {
            self.has_removed_rows.store(true, Ordering::Relaxed);
        }
        part.ok()
    }
}
