//! Versioned, checksummed files that are replaced atomically.
//!
//! # Guarantees
//!
//! - After a crash, a path holds either its old or its new content.
//! - [`FileWriter::commit`] returns after the file and its directory entry are durable.
//! - A reader yields only verified bytes. A flipped bit, a truncation, and a missing or reordered
//!   frame give an error of kind [`io::ErrorKind::InvalidData`]. Another format version gives
//!   [`io::ErrorKind::Unsupported`]. Every error names the file.
//!
//! # Layout
//!
//! | Part | Bytes |
//! |---|---|
//! | Header | magic (8), version (4), checksum (4) |
//! | Each frame | payload length (4), checksum (4), payload, zeros up to a multiple of 8 |
//! | End | a frame of length 0 |
//!
//! Integers are little-endian. Each checksum is a CRC-32 that continues the previous one, so the
//! last one covers the whole file.

mod fault;
mod reader;
mod removal;
mod writer;

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

pub use fault::{check_disk_space, simulate_full_disk};
pub use reader::FileReader;
pub use removal::{close_removed_file, remove_large_file};
pub(crate) use writer::SYNC_INTERVAL_BYTES;
pub use writer::{FileSummary, FileWriter};

const HEADER_BYTES: usize = 16;
const FRAME_HEADER_BYTES: usize = 8;
const FRAME_ALIGNMENT: usize = 8;

/// The largest frame. It bounds the allocation that a corrupt length can cause.
const MAX_FRAME_BYTES: usize = 16 << 20;

/// The suffix of a file that is not committed. A crash can leave one behind.
pub const TEMPORARY_SUFFIX: &str = ".tmp";

/// Identifies the content of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileFormat {
    /// Distinguishes this kind of file from all others.
    pub magic: [u8; 8],
    /// Changes whenever the encoding of the content does.
    pub version: u32,
}

impl FileFormat {
    /// Returns `older` if the file at `path` has its version, and otherwise this format.
    pub fn detect_version(self, path: &Path, older: Self) -> io::Result<Self> {
        let is_older = FileReader::read_version(path)? == older.version;
        Ok(if is_older { older } else { self })
    }

    /// Returns the file header and its checksum.
    fn encode_header(self) -> ([u8; HEADER_BYTES], u32) {
        let mut header = [0; HEADER_BYTES];
        header[..8].copy_from_slice(&self.magic);
        header[8..12].copy_from_slice(&self.version.to_le_bytes());
        let checksum = crc32fast::hash(&header[..12]);
        header[12..].copy_from_slice(&checksum.to_le_bytes());
        (header, checksum)
    }
}

fn get_padding_bytes(payload_bytes: usize) -> usize {
    payload_bytes.next_multiple_of(FRAME_ALIGNMENT) - payload_bytes
}

fn compute_frame_checksum(previous_checksum: u32, payload: &[u8], padding: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(previous_checksum);
    hasher.update(&(payload.len() as u32).to_le_bytes());
    hasher.update(payload);
    hasher.update(padding);
    hasher.finalize()
}

/// Returns whether the frame of `file` with a payload of `size_bytes` at `offset` has its checksum.
/// `previous_offset` is that of the preceding payload, if there is one.
pub(crate) fn is_frame_intact(
    file: &File,
    previous_offset: Option<u64>,
    offset: u64,
    size_bytes: usize,
) -> io::Result<bool> {
    // A checksum precedes each payload, and ends the header.
    let read_checksum = |end: u64| {
        let mut bytes = [0; 4];
        file.read_exact_at(&mut bytes, end - 4)?;
        io::Result::Ok(u32::from_le_bytes(bytes))
    };
    let mut content = vec![0; size_bytes + get_padding_bytes(size_bytes)];
    file.read_exact_at(&mut content, offset)?;
    let (payload, padding) = content.split_at(size_bytes);
    let previous_checksum = read_checksum(previous_offset.unwrap_or(HEADER_BYTES as u64))?;
    Ok(compute_frame_checksum(previous_checksum, payload, padding) == read_checksum(offset)?)
}

/// Evicts the clean pages among the first `size_bytes` of `file` from the page cache.
pub(crate) fn evict_cached_pages(file: &File, size_bytes: u64) {
    // Eviction is only advice, so a refusal is ignored.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(
        file,
        0,
        size_bytes.try_into().ok(),
        rustix::fs::Advice::DontNeed,
    );
    #[cfg(not(target_os = "linux"))]
    let _ = (file, size_bytes);
}

/// Makes each read of `file` take only its own pages from the disk, not several megabytes more.
pub(crate) fn disable_read_ahead(file: &File) {
    // It is only advice, so a refusal is ignored.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::Random);
    #[cfg(not(target_os = "linux"))]
    let _ = file;
}

/// Starts reading the `size_bytes` at `offset` of `file` into the page cache.
pub(crate) fn request_pages(file: &File, offset: u64, size_bytes: u64) {
    // It is only advice, so a refusal is ignored.
    #[cfg(target_os = "linux")]
    let _ = rustix::fs::fadvise(
        file,
        offset,
        size_bytes.try_into().ok(),
        rustix::fs::Advice::WillNeed,
    );
    #[cfg(not(target_os = "linux"))]
    let _ = (file, offset, size_bytes);
}

/// Returns a function that prefixes an error's message with `path`.
pub(crate) fn add_path(path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}

/// The cause of an error for a block that the device cannot read.
#[derive(Debug, thiserror::Error)]
#[error(transparent)]
pub(crate) struct UnreadableBlock(io::Error);

/// Like [`add_path`], for a failed read. It marks an [`UnreadableBlock`].
pub(crate) fn describe_read_error(path: &Path, error: io::Error) -> io::Error {
    match (error.kind(), error.raw_os_error()) {
        (io::ErrorKind::UnexpectedEof, _) => create_corruption_error(path, "it is truncated"),
        (kind, Some(libc::EIO)) => io::Error::new(kind, UnreadableBlock(add_path(path)(error))),
        _ => add_path(path)(error),
    }
}

/// Returns the error for a file at `path` whose content is invalid because of `cause`.
pub fn create_corruption_error(path: &Path, cause: impl std::fmt::Display) -> io::Error {
    let message = format!("{} is corrupt: {cause}", path.display());
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Replaces the file at `path` with `content`, atomically and durably.
pub fn write_file(path: &Path, format: FileFormat, content: &[u8]) -> io::Result<FileSummary> {
    let mut writer = FileWriter::create(path, format)?;
    writer.write_all(content)?;
    writer.commit()
}

/// Returns the verified content of the file at `path`.
pub fn read_file(path: &Path, format: FileFormat) -> io::Result<Vec<u8>> {
    let mut content = Vec::new();
    FileReader::open(path, format)?.read_to_end(&mut content)?;
    Ok(content)
}

/// Makes the content of `file` durable. After a failure Linux keeps the unwritten pages readable and
/// marks them clean, so they are evicted: a later verification must see only what the disk has.
pub fn sync_file(file: &File) -> io::Result<()> {
    #[cfg(test)]
    tests::SYNC_COUNT.set(tests::SYNC_COUNT.get() + 1);
    file.sync_data()
        .inspect_err(|_| evict_cached_pages(file, i64::MAX as u64))
}

/// Makes the creations, renames and removals in `directory` durable.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    #[cfg(test)]
    tests::SYNCED_DIRECTORIES.with_borrow_mut(|paths| paths.push(directory.to_owned()));
    let is_relative_parent = directory.as_os_str().is_empty();
    let directory = if is_relative_parent {
        Path::new(".")
    } else {
        directory
    };
    File::open(directory)
        .and_then(|file| file.sync_all())
        .map_err(add_path(directory))
}

/// The size of a file system.
#[derive(Clone, Copy)]
pub struct DiskSpace {
    /// The capacity.
    pub total_bytes: u64,
    /// The space that this process can still use.
    pub available_bytes: u64,
    /// The most files and directories.
    pub total_inodes: u64,
    /// The files and directories that this process can still create.
    pub available_inodes: u64,
}

/// Returns whether `error` comes from a full file system or an exceeded quota.
pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded
    )
}

/// Measures the file system of `directory`. One that reports no size counts as unlimited.
pub fn measure_disk(directory: &Path) -> DiskSpace {
    let statistics = rustix::fs::statvfs(directory).ok();
    let (total_inodes, available_inodes) = match &statistics {
        Some(statistics) if statistics.f_files > 0 => (statistics.f_files, statistics.f_favail),
        _ => (u64::MAX, u64::MAX),
    };
    let statistics = statistics.filter(|statistics| statistics.f_blocks > 0);
    let [total_bytes, available_bytes] = statistics.map_or([u64::MAX; 2], |statistics| {
        [statistics.f_blocks, statistics.f_bavail]
            .map(|block_count| block_count.saturating_mul(statistics.f_frsize))
    });
    DiskSpace {
        total_bytes,
        available_bytes,
        total_inodes,
        available_inodes,
    }
}

/// Creates `directory` and its missing ancestors durably.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    let Some(parent) = directory.parent() else {
        return Ok(());
    };
    if directory.is_dir() {
        // An earlier call can have ended before its sync, but created nothing in a parent that
        // is inaccessible, or whose file system is read-only and supports no sync.
        return sync_directory(parent).or_else(|error| match error.kind() {
            io::ErrorKind::PermissionDenied
            | io::ErrorKind::ReadOnlyFilesystem
            | io::ErrorKind::InvalidInput => Ok(()),
            _ => Err(error),
        });
    }
    create_directory(parent)?;
    std::fs::create_dir_all(directory).map_err(add_path(directory))?;
    sync_directory(parent)
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::fs;
    use std::path::PathBuf;

    use super::*;

    const FORMAT: FileFormat = FileFormat {
        magic: *b"TESTFILE",
        version: 3,
    };

    thread_local! {
        pub(super) static SYNCED_DIRECTORIES: RefCell<Vec<PathBuf>> = RefCell::default();
        pub(super) static SYNC_COUNT: Cell<u64> = const { Cell::new(0) };
    }

    #[test]
    fn an_existing_directory_and_the_removals_of_a_purge_are_made_durable() {
        let directory = tempfile::tempdir().unwrap();
        create_directory(directory.path()).unwrap();
        assert_eq!(
            SYNCED_DIRECTORIES.take(),
            [directory.path().parent().unwrap()]
        );
        let (store, mut writer) = crate::Store::open(directory.path(), Default::default()).unwrap();
        let timestamp = writer.write_checkpoint(Vec::new()).unwrap().timestamp;
        SYNCED_DIRECTORIES.take();
        store.purge_expired_rows(timestamp).unwrap();
        assert_eq!(SYNCED_DIRECTORIES.take(), [directory.path()]);
    }

    #[test]
    fn a_purge_flushes_a_segment_in_small_parts_and_reports_its_bytes() {
        use tidegate_core::command::{Operation, Upsert, Write};
        use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};

        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) = crate::Store::open(directory.path(), Default::default()).unwrap();
        let ids = Vec::from_iter((0..8_000).map(|number| number.to_string()));
        let write_rows = |stride| {
            let upserts = ids
                .iter()
                .step_by(stride)
                .map(|id| Upsert::new(id, &[1.0; 256], "{}"));
            Operation::from_write(Write {
                upserts: upserts.collect(),
                ..Write::default()
            })
        };
        let creation = Operation::from_settings(CollectionSettings::new(256, Metric::L2));
        for operation in [creation, write_rows(1), write_rows(4)] {
            let command = Command {
                request_id: None,
                collection: "notes",
                operation,
            };
            writer
                .apply_batch(Timestamp(1), &[command.encode()])
                .remove(0)
                .unwrap();
            writer.write_checkpoint(Vec::new()).unwrap();
        }
        SYNC_COUNT.take();
        store
            .purge_expired_rows(store.get_applied_timestamp())
            .unwrap();
        let erased_bytes = 8_000 * 1024;
        assert!(SYNC_COUNT.get() >= erased_bytes / (2 * SYNC_INTERVAL_BYTES));
        assert!(tidegate_scheduler::get_rewritten_bytes() >= erased_bytes);
    }

    #[test]
    fn content_of_any_length_round_trips() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        for length in [0, 1, 8, 1000, 256 << 10, (5 << 20) + 3] {
            let content: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let summary = write_file(&path, FORMAT, &content).unwrap();
            assert_eq!(summary.size_bytes, fs::metadata(&path).unwrap().len());
            assert!(read_file(&path, FORMAT).unwrap() == content);
        }
    }

    #[test]
    fn every_bit_flip_truncation_and_extension_is_detected() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let mut writer = FileWriter::create(&path, FORMAT).unwrap();
        writer.write_frame(b"first").unwrap();
        writer.write_frame(b"the second frame").unwrap();
        writer.commit().unwrap();
        let original = fs::read(&path).unwrap();
        let flipped = (0..original.len() * 8).map(|bit| {
            let mut bytes = original.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            bytes
        });
        let truncated = (0..original.len()).map(|length| original[..length].to_vec());
        let extended = [original.clone(), vec![0]].concat();
        for bytes in flipped.chain(truncated).chain([extended]) {
            fs::write(&path, bytes).unwrap();
            let error = read_file(&path, FORMAT).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData, "{error}");
        }
    }

    #[test]
    fn another_version_is_unsupported_and_another_magic_is_corrupt() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        write_file(&path, FORMAT, b"content").unwrap();
        let get_kind = |format| read_file(&path, format).unwrap_err().kind();
        assert_eq!(
            get_kind(FileFormat {
                version: 4,
                ..FORMAT
            }),
            io::ErrorKind::Unsupported
        );
        let other = FileFormat {
            magic: *b"ANOTHER1",
            ..FORMAT
        };
        assert_eq!(get_kind(other), io::ErrorKind::InvalidData);
    }

    #[test]
    fn failed_replacement_keeps_the_old_content_and_leaves_no_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        write_file(&path, FORMAT, b"old").unwrap();
        let mut writer = FileWriter::create(&path, FORMAT).unwrap();
        writer.write_all(b"new").unwrap();
        simulate_full_disk(directory.path(), true);
        assert_eq!(
            writer.commit().unwrap_err().kind(),
            io::ErrorKind::StorageFull
        );
        simulate_full_disk(directory.path(), false);
        assert_eq!(read_file(&path, FORMAT).unwrap(), b"old");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
