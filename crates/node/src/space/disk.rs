//! The free space of the data directory's file system, and the file that reserves some of it.

use std::path::Path;
use std::{fs, io};

use rustix::fs::{FallocateFlags, fallocate, statvfs};

/// One checkpoint writes at most about this much, compaction included.
const MAX_REQUIRED_BYTES: u64 = 1 << 30;
const RESERVE_FILE_NAME: &str = "reserve";
const MAX_RESERVE_BYTES: u64 = 32 << 20;

#[derive(Clone, Copy)]
pub(crate) struct DiskUsage {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

impl DiskUsage {
    /// A file system that reports no size counts as unlimited.
    pub fn measure(directory: &Path) -> Self {
        let statistics = statvfs(directory).ok();
        let statistics = statistics.filter(|statistics| statistics.f_blocks > 0);
        let (total_bytes, available_bytes) =
            statistics.map_or((u64::MAX, u64::MAX), |statistics| {
                let get_bytes = |block_count: u64| block_count.saturating_mul(statistics.f_frsize);
                (
                    get_bytes(statistics.f_blocks),
                    get_bytes(statistics.f_bavail),
                )
            });
        Self {
            total_bytes,
            available_bytes,
        }
    }

    /// Returns the free space that writes which grow the data need.
    pub fn get_required_bytes(self) -> u64 {
        MAX_REQUIRED_BYTES.min(self.total_bytes / 4)
    }

    pub fn get_reserve_bytes(self) -> u64 {
        MAX_RESERVE_BYTES.min(self.total_bytes / 16)
    }

    /// Keeps a file whose removal lets the log continue after another program has filled the disk.
    pub fn update_reserve(self, directory: &Path) -> io::Result<()> {
        let path = directory.join(RESERVE_FILE_NAME);
        if self.available_bytes < self.get_reserve_bytes() && path.exists() {
            fs::remove_file(path)
        } else if self.available_bytes > self.get_required_bytes() && !path.exists() {
            let file = fs::File::create(path)?;
            Ok(fallocate(
                file,
                FallocateFlags::empty(),
                0,
                self.get_reserve_bytes(),
            )?)
        } else {
            Ok(())
        }
    }
}
