//! The free bytes and inodes of a file system, and the files that reserve some.

use std::path::Path;
use std::time::{Duration, Instant};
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
const MAX_REQUIRED_INODES: u64 = 1024;
/// Holds empty directories, each of which takes an inode.
const INODE_RESERVE_NAME: &str = "reserve-inodes";
const MAX_RESERVE_INODES: u64 = 32;
pub(crate) const RESERVE_NAMES: [&str; 2] = [RESERVE_FILE_NAME, INODE_RESERVE_NAME];
const QUOTA_PROBE_NAME: &str = "quota-probe";
const QUOTA_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The room under a quota at which writes resume.
const QUOTA_PROBE_BYTES: u64 = 4 * MAX_RESERVE_BYTES;

#[derive(Clone, Copy)]
pub(crate) struct DiskUsage {
    pub total_bytes: u64,
    pub available_bytes: u64,
    pub total_inodes: u64,
    pub available_inodes: u64,
    /// The rows that the next checkpoint must write.
    pub unsaved_bytes: u64,
}

impl DiskUsage {
    pub fn measure(directory: &Path) -> Self {
        let space = measure_disk(directory);
        Self {
            total_bytes: space.total_bytes,
            available_bytes: space.available_bytes,
            total_inodes: space.total_inodes,
            available_inodes: space.available_inodes,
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
        let headroom_bytes = self
            .available_bytes
            .saturating_sub(self.get_required_bytes());
        (headroom_bytes.max(RESERVE_STEP_BYTES)..self.available_bytes).contains(&self.unsaved_bytes)
    }

    /// Returns the most that one checkpoint may write while space is low. The log and the indexes
    /// grow meanwhile, until only the required space is free.
    pub fn get_checkpoint_limit_bytes(self) -> u64 {
        self.available_bytes
            .min(MIN_CHECKPOINT_BYTES.max(self.get_required_bytes() / 2))
    }

    /// Returns the free space that writes which grow the data need.
    pub fn get_required_bytes(self) -> u64 {
        MAX_REQUIRED_BYTES.min(self.total_bytes / 4)
    }

    fn get_required_inodes(self) -> u64 {
        MAX_REQUIRED_INODES.min(self.total_inodes / 4)
    }

    /// Describes what writes that grow the data lack, if anything.
    pub fn describe_shortage(self) -> Option<String> {
        let (free, required, unit) = if self.available_inodes < self.get_required_inodes() {
            (self.available_inodes, self.get_required_inodes(), "inodes")
        } else if self.available_bytes < self.get_required_bytes() {
            (
                self.available_bytes >> 20,
                self.get_required_bytes() >> 20,
                "MiB",
            )
        } else {
            return None;
        };
        Some(format!(
            "{free} {unit} are free, and {required} {unit} are required"
        ))
    }

    pub fn is_exhausted(self) -> bool {
        self.available_bytes < self.get_required_bytes() / 2
            || self.available_inodes < self.get_required_inodes() / 2
    }

    pub fn get_reserve_bytes(self) -> u64 {
        MAX_RESERVE_BYTES.min(self.total_bytes / 16)
    }

    /// Keeps a file whose removal, after another program has filled the disk, makes room for the log
    /// and for the next checkpoint. Deletes free space only through a checkpoint.
    pub fn update_reserve(self, directory: &Path) -> io::Result<()> {
        let inode_result = self.update_inode_reserve(&directory.join(INODE_RESERVE_NAME));
        self.update_byte_reserve(directory).and(inode_result)
    }

    fn update_inode_reserve(self, path: &Path) -> io::Result<()> {
        let count = MAX_RESERVE_INODES.min(self.get_required_inodes() / 2);
        if self.available_inodes < count && path.exists() {
            fs::remove_dir_all(path)
        } else if self.available_inodes > self.get_required_inodes() + count
            && !path.join(count.to_string()).exists()
            && path.parent().is_some_and(Path::exists)
        {
            (1..=count).try_for_each(|index| fs::create_dir_all(path.join(index.to_string())))
        } else {
            Ok(())
        }
    }

    fn update_byte_reserve(self, directory: &Path) -> io::Result<()> {
        let path = directory.join(RESERVE_FILE_NAME);
        let size_bytes = fs::metadata(&path).map_or(0, |metadata| metadata.len());
        let target_bytes =
            self.get_reserve_bytes() + self.unsaved_bytes / RESERVE_STEP_BYTES * RESERVE_STEP_BYTES;
        let remaining_bytes = self
            .available_bytes
            .saturating_add(size_bytes)
            .saturating_sub(target_bytes);
        let can_grow = remaining_bytes > target_bytes.max(self.get_required_bytes() / 2)
            && (size_bytes > 0 || self.available_bytes > self.get_required_bytes());
        let max_excess_bytes = if self.is_low() {
            0
        } else {
            self.get_required_bytes()
        };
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
        } else if size_bytes > target_bytes + max_excess_bytes {
            open_file()?.set_len(target_bytes)
        } else {
            Ok(())
        }
    }
}

/// A quota of a user or a group. `statvfs` does not show it, so only a failed write does.
#[derive(Default)]
pub(super) struct Quota {
    /// The time of the last failure, while the quota counts as exceeded.
    failed_at: Option<Instant>,
}

impl Quota {
    pub fn record_failure(&mut self) {
        self.failed_at = Some(Instant::now());
    }

    pub fn is_exceeded(&self) -> bool {
        self.failed_at.is_some()
    }

    /// Ends the failure once an allocation succeeds in each of `directories`.
    pub fn probe_directories<'a>(&mut self, mut directories: impl Iterator<Item = &'a Path>) {
        let allocate_file = |directory: &Path| -> io::Result<()> {
            let path = directory.join(QUOTA_PROBE_NAME);
            let file = fs::File::create(&path)?;
            fs::remove_file(&path)?;
            Ok(fallocate(
                file,
                FallocateFlags::empty(),
                0,
                QUOTA_PROBE_BYTES,
            )?)
        };
        if self
            .failed_at
            .is_some_and(|time| time.elapsed() >= QUOTA_PROBE_INTERVAL)
        {
            self.failed_at = directories
                .any(|directory| {
                    allocate_file(directory).is_err_and(|error| is_quota_error(&error))
                })
                .then(Instant::now);
        }
    }

    /// While the quota is exceeded, lowers `usage` to what the removal of the reserve frees.
    pub fn limit_usage(&self, usage: &mut DiskUsage) {
        if self.is_exceeded() {
            usage.available_bytes = usage.available_bytes.min(usage.get_reserve_bytes() / 2);
            usage.available_inodes = usage.available_inodes.min(MAX_RESERVE_INODES / 2);
        }
    }
}

pub(super) fn is_quota_error(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::QuotaExceeded
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_usage(available_mib: u64) -> DiskUsage {
        DiskUsage {
            total_bytes: 1000 << 20,
            available_bytes: available_mib << 20,
            total_inodes: 200,
            available_inodes: 200,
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
    fn few_inodes_raise_the_alarm_and_then_release_their_reserve() {
        let directory = tempfile::tempdir().unwrap();
        for (available_inodes, has_alarm, expected_count) in [
            (100, false, 25),
            (49, true, 25),
            (0, true, 0),
            (60, false, 0),
            (80, false, 25),
        ] {
            let mut usage = create_usage(900);
            usage.available_inodes = available_inodes;
            usage.update_reserve(directory.path()).unwrap();
            let reserve = fs::read_dir(directory.path().join(INODE_RESERVE_NAME));
            assert_eq!(reserve.map_or(0, Iterator::count), expected_count);
            assert_eq!(usage.describe_shortage().is_some(), has_alarm);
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
