//! Segment files, named `SEQUENCE-SALT.wal`.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use tidegate_store::file::{sync_directory, sync_file};

#[cfg(test)]
thread_local! {
    /// The sequence number of a segment whose fsync fails on this thread.
    pub(super) static UNSYNCABLE_SEQUENCE: std::cell::Cell<Option<u64>> =
        const { std::cell::Cell::new(None) };
    /// The sequence number and offset at which reads fail with `EIO`.
    pub(super) static UNREADABLE_LOCATION: std::cell::Cell<Option<(u64, u64)>> = Default::default();
}

/// An open segment file.
#[derive(Debug)]
pub(super) struct Segment {
    pub(super) sequence: u64,
    pub(super) salt: u64,
    pub(super) path: PathBuf,
    pub(super) file: File,
}

impl Segment {
    /// Opens the segments in `directory`, oldest first.
    pub(super) fn open_all(directory: &Path) -> io::Result<Vec<Self>> {
        let mut segments = Vec::new();
        for directory_entry in fs::read_dir(directory)? {
            let path = directory_entry?.path();
            if let Some((sequence, salt)) = parse_file_name(&path) {
                let file = File::options().read(true).write(true).open(&path)?;
                segments.push(Self {
                    sequence,
                    salt,
                    path,
                    file,
                });
            }
        }
        segments.sort_by_key(|segment| segment.sequence);
        Ok(segments)
    }

    /// Creates the segment `sequence` durably, from the file of `reusable` if there is one.
    /// Flushing a write over allocated blocks is cheaper than flushing an append.
    pub(super) fn create(
        directory: &Path,
        sequence: u64,
        reusable: Option<Self>,
    ) -> io::Result<Self> {
        let salt: u64 = rand::random();
        let path = directory.join(format!("{sequence:012}-{salt:016x}.wal"));
        let file = match reusable {
            Some(segment) => {
                fs::rename(&segment.path, &path)?;
                segment.file
            }
            None => File::create_new(&path)?,
        };
        sync_directory(directory)?;
        Ok(Self {
            sequence,
            salt,
            path,
            file,
        })
    }

    pub(super) fn sync(&self) -> io::Result<()> {
        #[cfg(test)]
        if UNSYNCABLE_SEQUENCE.get() == Some(self.sequence) {
            return Err(rustix::io::Errno::IO.into());
        }
        sync_file(&self.file)
    }

    /// Replaces the contents of `buffer` with `length` bytes at `offset`.
    pub(super) fn read(&self, buffer: &mut Vec<u8>, offset: u64, length: usize) -> io::Result<()> {
        #[cfg(test)]
        if UNREADABLE_LOCATION.get() == Some((self.sequence, offset)) {
            return Err(rustix::io::Errno::IO.into());
        }
        buffer.resize(length, 0);
        self.file.read_exact_at(buffer, offset)
    }
}

pub(super) fn parse_file_name(path: &Path) -> Option<(u64, u64)> {
    let stem = path.file_name()?.to_str()?.strip_suffix(".wal")?;
    let (sequence, salt) = stem.split_once('-')?;
    Some((sequence.parse().ok()?, u64::from_str_radix(salt, 16).ok()?))
}
