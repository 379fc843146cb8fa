//! The checkpoint files from which long vectors are read.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;

use memmap2::Mmap;
use tidegate_core::Timestamp;

use super::allocation::Allocation;
use crate::file::add_path;
use crate::pins::PinId;

/// Set in the address of an external vector that lies in a [`MappedFile`] instead of the heap.
pub(super) const MAPPED_FLAG: usize = 1;

/// A read-only mapping of a checkpoint file.
pub(crate) struct MappedFile(Mmap);

impl MappedFile {
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let file = File::open(path).map_err(add_path(path))?;
        // SAFETY: a committed checkpoint file keeps its length, and a row in it is overwritten
        // only when no pin covers it.
        let mapping = unsafe { Mmap::map(&file) }.map_err(add_path(path))?;
        // Read-ahead would evict useful pages. It is only advice, so a refusal is ignored.
        let _ = mapping.advise(memmap2::Advice::Random);
        Ok(Arc::new(Self(mapping)))
    }

    /// Returns the flagged address of the vector at `offset`.
    pub(super) fn locate_vector(&self, offset: usize, dimension: usize) -> *mut f32 {
        let vector: &[f32] =
            bytemuck::cast_slice(&self.0[offset..][..dimension * size_of::<f32>()]);
        vector
            .as_ptr()
            .cast_mut()
            .map_addr(|address| address | MAPPED_FLAG)
    }
}

/// The location of a vector in a checkpoint file.
#[derive(Clone, Copy)]
pub(crate) struct MappedVector<'a> {
    pub file: &'a Arc<MappedFile>,
    pub offset: usize,
}

/// Memory that pins older than `pin_id` may still read.
pub(super) struct Garbage {
    pub pin_id: PinId,
    pub min_commit_timestamp: Timestamp,
    pub _vectors: Vec<Allocation>,
    pub _files: Vec<Arc<MappedFile>>,
}

/// The owners of external vectors. Only the writer uses them.
#[derive(Default)]
pub(super) struct ExternalMemory {
    /// Each file by its address, with the number of slots that refer to it.
    files: BTreeMap<usize, (Arc<MappedFile>, usize)>,
    pub garbage: Vec<Garbage>,
}

impl ExternalMemory {
    pub(super) fn add_reference(&mut self, file: &Arc<MappedFile>) {
        let address = file.0.as_ptr().addr();
        self.files
            .entry(address)
            .or_insert_with(|| (Arc::clone(file), 0))
            .1 += 1;
    }

    /// Removes the reference of `vector` to its file, and returns the file.
    pub(super) fn remove_reference(&mut self, vector: *mut f32) -> Option<Arc<MappedFile>> {
        let (&address, (file, count)) = self.files.range_mut(..vector.addr()).next_back()?;
        let file = Arc::clone(file);
        *count -= 1;
        if *count == 0 {
            self.files.remove(&address);
        }
        Some(file)
    }
}
