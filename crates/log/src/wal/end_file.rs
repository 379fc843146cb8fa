//! Stores the end of the flushed log outside the segments, so that a lost tail differs from a torn
//! write.
//!
//! The file is overwritten after each flush, so it is never ahead of the log. Only a sole voter
//! flushes it. On other nodes a power loss can leave it behind the log or invalid, which the rejoin
//! rule makes safe.
//!
//! An orderly close marks the end as final, and flushes it. Each start writes to a new segment, so
//! that mark stays true of its segment however old it is.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::rejoin::LogPosition;

pub(super) const END_FILE_NAME: &str = "flushed-end";

/// The end of a flushed frame.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct FlushedEnd {
    /// The sequence number of the frame's segment, and the frame's offset in it.
    pub(super) frame_location: (u64, u64),
    pub(super) last_log: Option<LogPosition>,
    /// Whether the log was closed after this frame. It follows the fields that release 0.3 reads.
    #[serde(skip)]
    pub(super) is_final: bool,
}

pub(super) struct EndFile(File);

impl EndFile {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let mut options = File::options();
        options
            .write(true)
            .create(true)
            .truncate(false)
            .open(directory.join(END_FILE_NAME))
            .map(Self)
    }

    /// Returns `None` if the file in `directory` is missing or damaged.
    pub(super) fn read_end(directory: &Path) -> Option<FlushedEnd> {
        let content = fs::read(directory.join(END_FILE_NAME)).ok()?;
        let (checksum, bytes): (u32, &[u8]) = postcard::from_bytes(&content).ok()?;
        let (end, rest) = postcard::take_from_bytes(bytes).ok()?;
        let is_final = rest == [1];
        (crc32fast::hash(bytes) == checksum).then_some(FlushedEnd { is_final, ..end })
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        tidegate_store::file::sync_file(&self.0)
    }

    pub(super) fn write_end(&self, end: FlushedEnd) -> io::Result<()> {
        let content = postcard::to_stdvec(&(end, end.is_final))
            .and_then(|bytes| postcard::to_stdvec(&(crc32fast::hash(&bytes), bytes)));
        self.0.write_all_at(&content.map_err(io::Error::other)?, 0)
    }
}
