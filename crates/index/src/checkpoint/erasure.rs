//! Purges an image by rewriting only the parts that describe an expired row.

use std::path::Path;
use std::{fs, io};

use tidegate_core::{CollectionId, Timestamp};
use tidegate_scheduler::{yield_cpu, yield_disk};
use tidegate_store::{Slot, Snapshot};

use super::header::Header;
use super::parts::{
    PartReader, RowIdentity, STEP_ROW_COUNT, find_slots, format_file_name, write_file,
};
use crate::image::Part;
use crate::pipeline::tracked_index::DerivedIndex;

pub(super) struct Erasure<'a> {
    pub directory: &'a Path,
    pub collection: CollectionId,
    pub pin_snapshot: &'a dyn Fn() -> io::Result<Snapshot>,
}

impl Erasure<'_> {
    /// Writes replacements for the parts with an expired row, and returns the header that lists them.
    /// Returns `None` if a new base is needed, or is cheaper because most parts have such a row.
    pub fn erase_rows(
        &self,
        index: &dyn DerivedIndex,
        mut header: Header,
    ) -> io::Result<Option<Header>> {
        let (mut part_indexes, mut replaced_bytes) = (Vec::new(), 0);
        for (part_index, &part_id) in header.part_ids.iter().enumerate() {
            if self.has_expired_row(part_id)? {
                part_indexes.push(part_index);
                replaced_bytes +=
                    fs::metadata(self.directory.join(format_file_name(part_id)))?.len();
                if 2 * replaced_bytes > header.size_bytes {
                    return Ok(None);
                }
            }
        }
        header.size_bytes -= replaced_bytes;
        for part_index in part_indexes {
            let part_id = &mut header.part_ids[part_index];
            let Some((new_id, size_bytes)) = self.replace_part(index, *part_id)? else {
                return Ok(None);
            };
            *part_id = new_id;
            header.size_bytes += size_bytes;
            yield_disk(size_bytes);
        }
        Ok(Some(header))
    }

    /// Returns for each of `identities` whether its row is live.
    fn find_live_rows(&self, identities: &[RowIdentity]) -> io::Result<Vec<bool>> {
        let snapshot = (self.pin_snapshot)()?;
        let table = snapshot.get_table(self.collection);
        let table = table.expect("the snapshot has the collection");
        let slots = find_slots(table, Timestamp::MAX, identities);
        let are_live = slots.map(|slot| slot != Slot::NONE).collect();
        drop(snapshot);
        yield_cpu();
        Ok(are_live)
    }

    fn has_expired_row(&self, part_id: u64) -> io::Result<bool> {
        let mut reader = PartReader::open(self.directory, part_id)?;
        while reader.row_count > 0 {
            let mut identities = reader.read_identities(STEP_ROW_COUNT)?;
            // Those rows have no data in the part.
            identities.retain(|&identity| identity != RowIdentity::default());
            if self.find_live_rows(&identities)?.contains(&false) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns the id and the size of the new part.
    fn replace_part(
        &self,
        index: &dyn DerivedIndex,
        part_id: u64,
    ) -> io::Result<Option<(u64, u64)>> {
        let mut reader = PartReader::open(self.directory, part_id)?;
        let (identities, mut slots) = (reader.read_identities(usize::MAX)?, Vec::new());
        for identities in identities.chunks(STEP_ROW_COUNT) {
            for is_live in self.find_live_rows(identities)? {
                let position = Slot(slots.len() as u32);
                slots.push(if is_live { position } else { Slot::NONE });
            }
        }
        let arrays = reader.read_arrays()?;
        let Some(part) = index.erase_rows(Part { slots, arrays }) else {
            return Ok(None);
        };
        let get_identity =
            |slot: &Slot| identities.get(slot.to_index()).copied().unwrap_or_default();
        let arrays = Vec::from_iter(part.arrays.iter().map(Vec::as_slice));
        write_file(self.directory, part.slots.iter().map(get_identity), &arrays).map(Some)
    }
}
