//! The free space of the data directory's file system, and the file that reserves some of it.

use std::path::Path;
use std::{fs, io};

use rustix::fs::{FallocateFlags, fallocate};
use tidegate_store::file::measure_disk;

/// One checkpoint writes at most about this much, compaction included.
const MAX_REQUIRED_BYTES: u64 = 1 << 30;
const RESERVE_FILE_NAME: &str = "reserve";
/// The log's part of the reserve.
const MAX_RESERVE_BYTES: u64 = 32 << 20;
/// The part for the next checkpoint changes in steps of this size.
const RESERVE_STEP_BYTES: u64 = 4 << 20;
/// The space in which a checkpoint can compact any one row file.
const MIN_CHECKPOINT_BYTES: u64 = 80 << 20;

#[derive(Clone, Copy)]
pub(crate) struct DiskUsage {
    pub total_bytes: u64,
    pub available_bytes: u64,
    /// The rows that the next checkpoint must write.
    pub unsaved_bytes: u64,
}

impl DiskUsage {
    pub fn measure(directory: &Path) -> Self {
        let space = measure_disk(directory);
        Self {
            total_bytes: space.total_bytes,
            available_bytes: space.available_bytes,
            unsaved_bytes: 0,
        }
    }

    /// Returns whether the node should give up the space that it keeps only for speed.
    pub fn is_low(self) -> bool {
        self.available_bytes < 2 * self.get_required_bytes()
    }

    /// Returns whether the log and the reserve for the unsaved rows raise the alarm, or soon will.
    /// Only a checkpoint frees them, and under the alarm no write makes one due.
    pub fn is_checkpoint_due(self) -> bool {
        let headroom_bytes = (self.available_bytes).saturating_sub(self.get_required_bytes());
        (headroom_bytes.max(RESERVE_STEP_BYTES)..self.available_bytes).contains(&self.unsaved_bytes)
    }

    /// Returns the most that one checkpoint may write while space is low. The log and the indexes
    /// grow meanwhile, until only the required space is free.
    pub fn get_checkpoint_limit_bytes(self) -> u64 {
        (self.available_bytes).min(MIN_CHECKPOINT_BYTES.max(self.get_required_bytes() / 2))
    }

    /// Returns the free space that writes which grow the data need.
    pub fn get_required_bytes(self) -> u64 {
        MAX_REQUIRED_BYTES.min(self.total_bytes / 4)
    }

    pub fn get_reserve_bytes(self) -> u64 {
        MAX_RESERVE_BYTES.min(self.total_bytes / 16)
    }

    /// Keeps a file whose removal, after another program has filled the disk, makes room for the log
    /// and for the next checkpoint. Deletes free space only through a checkpoint.
    pub fn update_reserve(self, directory: &Path) -> io::Result<()> {
        let path = directory.join(RESERVE_FILE_NAME);
        let size_bytes = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        let target_bytes =
            self.get_reserve_bytes() + self.unsaved_bytes / RESERVE_STEP_BYTES * RESERVE_STEP_BYTES;
        let remaining_bytes =
            (self.available_bytes.saturating_add(size_bytes)).saturating_sub(target_bytes);
        let can_grow = remaining_bytes > target_bytes.max(self.get_required_bytes() / 2)
            && (size_bytes > 0 || self.available_bytes > self.get_required_bytes());
        let open_file = || fs::File::options().create(true).append(true).open(&path);
        if size_bytes > 0 && self.available_bytes < target_bytes {
            fs::remove_file(&path)
        } else if size_bytes < target_bytes && can_grow {
            Ok(fallocate(
                open_file()?,
                FallocateFlags::empty(),
                0,
                target_bytes,
            )?)
        } else if size_bytes > target_bytes && self.is_low() {
            open_file()?.set_len(target_bytes)
        } else {
            Ok(())
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_usage(available_mib: u64) -> DiskUsage {
        DiskUsage {
            total_bytes: 1000 << 20,
            available_bytes: available_mib << 20,
            unsaved_bytes: 0,
        }
    }

    #[test]
    fn the_reserve_covers_the_next_checkpoint_until_that_needs_it() {
        let directory = tempfile::tempdir().unwrap();
        for (available_mib, unsaved_mib, expected_mib) in [
            (900, 0, 32),
            (800, 48, 80),
            (800, 0, 80),
            (400, 20, 52),
            (40, 20, 0),
            (92, 20, 0),
        ] {
            let mut usage = create_usage(available_mib);
            usage.unsaved_bytes = unsaved_mib << 20;
            usage.update_reserve(directory.path()).unwrap();
            let metadata = fs::metadata(directory.path().join(RESERVE_FILE_NAME));
            assert_eq!(
                metadata.map_or(0, |metadata| metadata.len() >> 20),
                expected_mib
            );
        }
    }

    #[test]
    fn a_checkpoint_fits_even_if_writes_continue_until_the_alarm() {
        for usage in [20, 250, 499].map(create_usage) {
            let free_bytes_at_alarm = usage.available_bytes.min(usage.get_required_bytes());
            assert!(usage.get_checkpoint_limit_bytes() <= free_bytes_at_alarm);
        }
    }
}
