//! Read-only mappings of row files, and the lookup of a file by a mapped address.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use memmap2::{Mmap, MmapOptions};
use parking_lot::RwLock;
use rustix::process::{Resource, getrlimit};

use super::bus_error::install_handler;
use super::transfer::Descriptors;
use crate::file::add_path;

/// One file has [`Descriptors`] for this many of the process's limit.
const DESCRIPTOR_LIMIT_RATIO: u64 = 16;

/// Every mapping by its address. No mapped byte is accessed under this lock.
static SOURCES: RwLock<BTreeMap<usize, Arc<Source>>> = RwLock::new(BTreeMap::new());
static MAPPED_BYTES: AtomicU64 = AtomicU64::new(0);
static OPEN_SOURCE_COUNT: AtomicU64 = AtomicU64::new(0);

/// Returns the size of all mappings of row files in this process.
pub fn get_mapped_bytes() -> u64 {
    MAPPED_BYTES.load(Ordering::Relaxed)
}

/// Returns whether the file with `metadata` may have a mapping in this process.
pub(crate) fn is_mapped(metadata: &Metadata) -> bool {
    let sources = Vec::from_iter(SOURCES.read().values().cloned());
    let is_other_file =
        |other: Metadata| (other.dev(), other.ino()) != (metadata.dev(), metadata.ino());
    !(sources.iter()).all(|source| source.file.metadata().is_ok_and(is_other_file))
}

/// A read-only mapping of a row file.
pub(crate) struct MappedFile {
    mapping: Mmap,
    source: Arc<Source>,
}

impl MappedFile {
    /// Maps the whole file at `path`.
    pub fn open(path: &Path) -> io::Result<Arc<Self>> {
        let file = File::open(path).map_err(add_path(path))?;
        let size_bytes = file.metadata().map_err(add_path(path))?.len();
        Self::from_file(file, path, size_bytes as usize)
    }

    /// Maps the first `mapped_bytes` of `file`, which may grow to that size later.
    pub fn from_file(file: File, path: &Path, mapped_bytes: usize) -> io::Result<Arc<Self>> {
        install_handler();
        // SAFETY: a row in the file is overwritten or truncated only when no pin covers it.
        let mapping =
            unsafe { MmapOptions::new().len(mapped_bytes).map(&file) }.map_err(add_path(path))?;
        // Read-ahead would evict useful pages. It is only advice, so a refusal is ignored.
        let _ = mapping.advise(memmap2::Advice::Random);
        let start = mapping.as_ptr().addr();
        let source = Arc::new(Source {
            file,
            path: path.to_owned(),
            start,
            mapped_bytes,
            descriptors: OnceLock::new(),
        });
        SOURCES.write().insert(start, Arc::clone(&source));
        MAPPED_BYTES.fetch_add(mapped_bytes as u64, Ordering::Relaxed);
        Ok(Arc::new(Self { mapping, source }))
    }

    pub fn get_file(&self) -> &File {
        &self.source.file
    }

    pub fn get_path(&self) -> &Path {
        &self.source.path
    }

    /// Returns the content. Read it through [`StoredBytes`](super::StoredBytes).
    pub fn get_bytes(&self) -> &[u8] {
        &self.mapping
    }
}

impl Drop for MappedFile {
    fn drop(&mut self) {
        SOURCES.write().remove(&self.source.start);
        MAPPED_BYTES.fetch_sub(self.mapping.len() as u64, Ordering::Relaxed);
    }
}

/// The file behind a mapping.
pub(super) struct Source {
    pub file: File,
    pub path: PathBuf,
    start: usize,
    mapped_bytes: usize,
    descriptors: OnceLock<Descriptors>,
}

impl Source {
    /// Returns the file that is mapped at `address`, and the offset in it.
    pub fn find(address: usize) -> Option<(Arc<Self>, u64)> {
        let sources = SOURCES.read();
        let (_, source) = sources.range(..=address).next_back()?;
        let offset = address - source.start;
        (offset < source.mapped_bytes).then(|| (Arc::clone(source), offset as u64))
    }

    /// Opens the file at its first disk read. Without descriptors, it is read through the mapping.
    pub fn open_descriptors(&self) -> Option<&Descriptors> {
        let get_limit =
            || getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / DESCRIPTOR_LIMIT_RATIO;
        if self.descriptors.get().is_none()
            && OPEN_SOURCE_COUNT.load(Ordering::Relaxed) < get_limit()
            && self
                .descriptors
                .set(Descriptors::open(&self.path).ok()?)
                .is_ok()
        {
            OPEN_SOURCE_COUNT.fetch_add(1, Ordering::Relaxed);
        }
        self.descriptors.get()
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        OPEN_SOURCE_COUNT.fetch_sub(self.descriptors.get().is_some().into(), Ordering::Relaxed);
    }
}
