//! Writes a file under a temporary name and renames it once it is durable.

use std::fs::{self, File};
use std::io::{self, IoSlice, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::{
    FRAME_ALIGNMENT, FRAME_HEADER_BYTES, FileFormat, MAX_FRAME_BYTES, TEMPORARY_SUFFIX, add_path,
    check_disk_space, compute_frame_checksum, evict_cached_pages, get_padding_bytes,
    sync_directory,
};

/// Size of the frames that [`Write`] produces.
const STREAM_FRAME_BYTES: usize = 256 << 10;

/// Most unsynchronized bytes. An `fsync` of the log can queue behind this many on a shared disk.
pub(crate) const SYNC_INTERVAL_BYTES: u64 = 1 << 20;

/// Identifies the content of a committed file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSummary {
    /// Size on disk.
    pub size_bytes: u64,
    /// CRC-32 that covers the whole file.
    pub checksum: u32,
}

impl FileSummary {
    /// Appends the header of a file with `format` to `output`. With [`Self::encode_frame`], it serves
    /// a writer that has no [`File`], or that continues an earlier one.
    pub fn encode_header(format: FileFormat, output: &mut Vec<u8>) -> Self {
        let (header, checksum) = format.encode_header();
        output.extend(header);
        Self {
            size_bytes: header.len() as u64,
            checksum,
        }
    }

    /// Appends the next frame to `output`. An empty `payload` ends the file.
    pub fn encode_frame(&mut self, payload: &[u8], output: &mut Vec<u8>) {
        let (header, padding) = self.start_frame(payload);
        for part in [header.as_flattened(), payload, padding] {
            output.extend_from_slice(part);
            self.size_bytes += part.len() as u64;
        }
    }

    /// Adds `payload` to the checksum, and returns the bytes before and after it.
    fn start_frame(&mut self, payload: &[u8]) -> ([[u8; 4]; 2], &'static [u8]) {
        assert!(payload.len() <= MAX_FRAME_BYTES);
        let padding = &[0; FRAME_ALIGNMENT][..get_padding_bytes(payload.len())];
        self.checksum = compute_frame_checksum(self.checksum, payload, padding);
        let header = [payload.len() as u32, self.checksum].map(u32::to_le_bytes);
        (header, padding)
    }
}

/// Writes one file, as a byte stream ([`Write`]) or as frames.
///
/// Dropping it without [`commit`](Self::commit) leaves the destination unchanged. After an error it
/// must be dropped.
pub struct FileWriter {
    file: File,
    path: PathBuf,
    temporary_path: PathBuf,
    summary: FileSummary,
    synced_bytes: u64,
    stream_buffer: Vec<u8>,
    is_cache_retained: bool,
}

impl FileWriter {
    /// Starts the replacement of `path`. Only one writer may use a path at a time.
    pub fn create(path: &Path, format: FileFormat) -> io::Result<Self> {
        let mut temporary_path = path.to_owned();
        temporary_path.as_mut_os_string().push(TEMPORARY_SUFFIX);
        let file = File::create(&temporary_path).map_err(add_path(&temporary_path))?;
        let (header, checksum) = format.encode_header();
        let mut writer = Self {
            file,
            path: path.to_owned(),
            temporary_path,
            summary: FileSummary {
                size_bytes: 0,
                checksum,
            },
            synced_bytes: 0,
            stream_buffer: Vec::new(),
            is_cache_retained: false,
        };
        writer
            .append(&mut [IoSlice::new(&header)])
            .map_err(add_path(path))?;
        Ok(writer)
    }

    /// Leaves the written pages in the page cache. By default they are evicted once durable.
    pub fn retain_cache(&mut self) {
        self.is_cache_retained = true;
    }

    /// Returns the number of bytes in the file so far.
    pub fn get_size_bytes(&self) -> u64 {
        self.summary.size_bytes
    }

    /// Appends `payload`, from 1 byte to 16 MiB, as one frame and returns its offset in the file.
    /// The offset is a multiple of 8.
    pub fn write_frame(&mut self, payload: &[u8]) -> io::Result<u64> {
        let length = payload.len();
        assert!(
            (1..=MAX_FRAME_BYTES).contains(&length),
            "payload length must be from 1 to {MAX_FRAME_BYTES}, got {length}"
        );
        self.flush()?;
        self.append_frame(payload)
    }

    /// Makes the file durable and moves it to its path.
    pub fn commit(mut self) -> io::Result<FileSummary> {
        self.flush()?;
        self.append_frame(&[])?;
        self.sync()
            .and_then(|()| fs::rename(&self.temporary_path, &self.path))
            .map_err(add_path(&self.path))?;
        sync_directory(self.path.parent().unwrap_or(&self.path))?;
        Ok(self.summary)
    }

    fn append_frame(&mut self, payload: &[u8]) -> io::Result<u64> {
        let (header, padding) = self.summary.start_frame(payload);
        let payload_offset = self.summary.size_bytes + FRAME_HEADER_BYTES as u64;
        self.append(&mut [header.as_flattened(), payload, padding].map(IoSlice::new))
            .map_err(add_path(&self.path))?;
        Ok(payload_offset)
    }

    fn append(&mut self, mut parts: &mut [IoSlice<'_>]) -> io::Result<()> {
        check_disk_space(&self.path)?;
        while !parts.is_empty() {
            match self.file.write_vectored(parts) {
                Ok(0) => return Err(io::ErrorKind::WriteZero.into()),
                Ok(written_bytes) => {
                    self.summary.size_bytes += written_bytes as u64;
                    IoSlice::advance_slices(&mut parts, written_bytes);
                }
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        if self.summary.size_bytes - self.synced_bytes >= SYNC_INTERVAL_BYTES {
            self.sync()?;
        }
        Ok(())
    }

    fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.synced_bytes = self.summary.size_bytes;
        if !self.is_cache_retained {
            evict_cached_pages(&self.file, self.synced_bytes);
        }
        Ok(())
    }
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.stream_buffer.len() == STREAM_FRAME_BYTES {
            self.flush()?;
        }
        let length = bytes
            .len()
            .min(STREAM_FRAME_BYTES - self.stream_buffer.len());
        self.stream_buffer.extend_from_slice(&bytes[..length]);
        Ok(length)
    }

    /// Ends the current frame. Only [`commit`](FileWriter::commit) makes data durable.
    fn flush(&mut self) -> io::Result<()> {
        if !self.stream_buffer.is_empty() {
            let mut buffer = std::mem::take(&mut self.stream_buffer);
            self.append_frame(&buffer)?;
            buffer.clear();
            self.stream_buffer = buffer;
        }
        Ok(())
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        // After a commit the temporary path no longer exists.
        let _ = fs::remove_file(&self.temporary_path);
    }
}
