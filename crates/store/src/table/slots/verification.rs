//! Finds and verifies the fields of a table that are in files.

use std::borrow::Cow;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering;

use super::Slots;
use super::external::{ExternalField, MAPPED_FLAG};
use crate::disk::compute_checksum;
use crate::file::{create_corruption_error, describe_read_error};
use crate::{Row, Slot};

fn find_mapped_address(field: &ExternalField) -> Option<usize> {
    let address = field.address.load(Ordering::Acquire).addr();
    (address & MAPPED_FLAG != 0).then_some(address & !MAPPED_FLAG)
}

impl Slots {
    pub fn has_files(&self) -> bool {
        !self.external.lock().files.is_empty()
    }

    pub fn has_file_at(&self, address: usize) -> bool {
        self.external.lock().files.locate(address).is_some()
    }

    /// Returns the addresses of the vector and the attributes of `row`, which is in `slot`.
    pub fn list_mapped_addresses(&self, slot: Slot, row: &Row<'_>) -> [Option<usize>; 2] {
        let fields = self.memory.list_fields(slot.0, row.attributes.long);
        fields.map(|field| find_mapped_address(field?))
    }

    /// Returns the vector and the attributes of `row`, which is in `slot`, or an error for a damaged
    /// one. It reads the files, not their mappings, and starts no repair.
    pub fn read_fields<'a>(&self, slot: Slot, row: &Row<'a>) -> [io::Result<Cow<'a, [u8]>>; 2] {
        let [vector, attributes] = self.memory.list_fields(slot.0, row.attributes.long);
        // A redirection can move the field between the two attempts.
        let read_field = |field: &ExternalField| loop {
            // SAFETY: `row` borrows a pin that covers the version.
            if let Some(bytes) = unsafe { field.get_bytes() }.get_heap_bytes() {
                return Ok(Cow::Borrowed(bytes));
            }
            if let Some(bytes) = self.read_from_file(field, true)? {
                return Ok(Cow::Owned(bytes));
            }
        };
        let elided = row.attributes.get_elided().as_bytes();
        [
            vector.map_or_else(|| Ok(row.vector.read_bytes()), read_field),
            attributes.map_or(Ok(elided.into()), read_field),
        ]
    }

    /// Returns what the file has for the attributes of `row`, which is in `slot`, even if it is damaged.
    pub fn read_unverified_attributes(&self, slot: Slot, row: &Row<'_>) -> Option<Vec<u8>> {
        let [_, attributes] = self.memory.list_fields(slot.0, row.attributes.long);
        self.read_from_file(attributes?, false).ok()?
    }

    /// Returns the content of `field`, or `None` if it is on the heap.
    fn read_from_file(
        &self,
        field: &ExternalField,
        should_verify: bool,
    ) -> io::Result<Option<Vec<u8>>> {
        let exclusion = self.redirection_lock.lock();
        let location = find_mapped_address(field)
            .and_then(|address| self.external.lock().files.locate(address));
        drop(exclusion);
        let Some((file, offset)) = location else {
            return Ok(None);
        };
        #[cfg(feature = "generated-records")]
        if let Some(bytes) = crate::disk::generated::generate_field(
            &file.get_bytes()[offset..][..field.get_size_bytes()],
            field.get_checksum(),
        ) {
            return Ok(Some(bytes));
        }
        let (path, mut bytes) = (file.get_path(), vec![0; field.get_size_bytes()]);
        file.get_file()
            .read_exact_at(&mut bytes, offset as u64)
            .map_err(|error| describe_read_error(path, error))?;
        if should_verify && compute_checksum(&bytes) != field.get_checksum() {
            let cause = format!("the record at offset {offset} has a wrong checksum");
            return Err(create_corruption_error(path, cause));
        }
        Ok(Some(bytes))
    }
}
