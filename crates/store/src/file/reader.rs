//! Reads a file frame by frame, verifying each frame before yielding it.

use std::fs::File;
use std::io::{self, BufRead, Read};
use std::path::{Path, PathBuf};

use super::{
    FRAME_HEADER_BYTES, FileFormat, FileSummary, HEADER_BYTES, MAX_FRAME_BYTES, add_path,
    compute_frame_checksum, create_corruption_error, describe_read_error, evict_cached_pages,
    get_padding_bytes,
};

const EVICTION_INTERVAL_BYTES: u64 = 4 << 20;

/// Reads one file, as a byte stream ([`Read`], [`BufRead`]) or as frames.
///
/// Only a caller that reads to the end knows that the file is complete. After an error the reader
/// must be dropped.
pub struct FileReader {
    file: File,
    path: PathBuf,
    /// Covers the bytes read so far.
    summary: FileSummary,
    /// Words keep the payload aligned to 8 bytes.
    buffer: Vec<u64>,
    payload_bytes: usize,
    consumed_bytes: usize,
    is_at_end: bool,
    is_cache_retained: bool,
}

impl FileReader {
    /// Opens `path` and checks that it has `format`.
    pub fn open(path: &Path, format: FileFormat) -> io::Result<Self> {
        let file = File::open(path).map_err(add_path(path))?;
        Self::from_file(file, path, format, format.version)
    }

    /// Like [`open`](Self::open), for a `file` that may be a pipe. `path` names it in errors.
    /// It also accepts the versions from `oldest_version` on.
    pub fn from_file(
        mut file: File,
        path: &Path,
        format: FileFormat,
        oldest_version: u32,
    ) -> io::Result<Self> {
        let (header, version) = read_header(&mut file, path)?;
        let (expected_header, checksum) = FileFormat { version, ..format }.encode_header();
        if header != expected_header {
            return Err(create_corruption_error(path, "the header is invalid"));
        }
        if !(oldest_version..=format.version).contains(&version) {
            let message = format!(
                "{} has format version {version}, but this program reads version {}",
                path.display(),
                format.version
            );
            return Err(io::Error::new(io::ErrorKind::Unsupported, message));
        }
        Ok(Self {
            file,
            path: path.to_owned(),
            summary: FileSummary {
                size_bytes: HEADER_BYTES as u64,
                checksum,
            },
            buffer: Vec::new(),
            payload_bytes: 0,
            consumed_bytes: 0,
            is_at_end: false,
            is_cache_retained: false,
        })
    }

    /// Returns the format version in the header of `path`, which only [`open`](Self::open) verifies.
    pub fn read_version(path: &Path) -> io::Result<u32> {
        let mut file = File::open(path).map_err(add_path(path))?;
        Ok(read_header(&mut file, path)?.1)
    }

    /// Leaves the pages that were read in the page cache. By default they are evicted.
    pub fn retain_cache(&mut self) {
        self.is_cache_retained = true;
    }

    /// Returns the file offset and payload of the next frame, or `None` at the end of the file.
    /// The payload is aligned to 8 bytes.
    pub fn read_frame(&mut self) -> io::Result<Option<(u64, &[u8])>> {
        let payload_offset = self.summary.size_bytes + FRAME_HEADER_BYTES as u64;
        self.load_frame()?;
        self.consumed_bytes = self.payload_bytes;
        Ok((!self.is_at_end).then(|| (payload_offset, self.get_payload())))
    }

    /// Returns the summary of the bytes read so far. At the end it equals that of the writer.
    pub fn get_summary(&self) -> FileSummary {
        self.summary
    }

    fn get_payload(&self) -> &[u8] {
        &bytemuck::cast_slice(&self.buffer)[..self.payload_bytes]
    }

    fn load_frame(&mut self) -> io::Result<()> {
        (self.payload_bytes, self.consumed_bytes) = (0, 0);
        if self.is_at_end {
            return Ok(());
        }
        let offset = self.summary.size_bytes;
        let create_error = |cause: &str| {
            create_corruption_error(
                &self.path,
                format_args!("the frame at offset {offset} {cause}"),
            )
        };
        let mut header = [[0; 4]; 2];
        read_part(&mut self.file, &self.path, header.as_flattened_mut())?;
        let [length, checksum] = header.map(u32::from_le_bytes);
        let length = length as usize;
        if length > MAX_FRAME_BYTES {
            return Err(create_error("has an invalid length"));
        }
        let padded_length = length + get_padding_bytes(length);
        self.buffer.resize(padded_length / size_of::<u64>(), 0);
        let bytes = bytemuck::cast_slice_mut(&mut self.buffer);
        read_part(&mut self.file, &self.path, bytes)?;
        let (payload, padding) = bytes.split_at(length);
        if checksum != compute_frame_checksum(self.summary.checksum, payload, padding) {
            return Err(create_error("has a wrong checksum"));
        }
        let size_bytes = offset + (FRAME_HEADER_BYTES + padded_length) as u64;
        if length == 0 && self.file.read(&mut [0]).map_err(add_path(&self.path))? > 0 {
            return Err(create_error("ends the file, but more bytes follow"));
        }
        self.summary = FileSummary {
            size_bytes,
            checksum,
        };
        let is_eviction_due =
            length == 0 || size_bytes / EVICTION_INTERVAL_BYTES > offset / EVICTION_INTERVAL_BYTES;
        if is_eviction_due && !self.is_cache_retained {
            evict_cached_pages(&self.file, size_bytes);
        }
        self.payload_bytes = length;
        self.is_at_end = length == 0;
        Ok(())
    }
}

/// Returns the header of `file` and its format version.
fn read_header(file: &mut File, path: &Path) -> io::Result<([u8; HEADER_BYTES], u32)> {
    let mut header = [0; HEADER_BYTES];
    read_part(file, path, &mut header)?;
    Ok((header, u32::from_le_bytes(header.as_chunks().0[2])))
}

fn read_part(file: &mut File, path: &Path, bytes: &mut [u8]) -> io::Result<()> {
    file.read_exact(bytes)
        .map_err(|error| describe_read_error(path, error))
}

impl BufRead for FileReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.consumed_bytes == self.payload_bytes {
            self.load_frame()?;
        }
        Ok(&self.get_payload()[self.consumed_bytes..])
    }

    fn consume(&mut self, amount: usize) {
        self.consumed_bytes += amount;
    }
}

impl Read for FileReader {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let length = self.fill_buf()?.read(bytes)?;
        self.consume(length);
        Ok(length)
    }
}
