//! The file systems of a log node. `log/` and `rows/` can be mount points or symbolic links.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use super::disk::DiskUsage;
use crate::config::{LOG_DIRECTORY_NAME, ROWS_DIRECTORY_NAME};

/// One file system.
pub(crate) struct Volume {
    /// The node's first directory on it, which holds its reserve.
    pub directory: PathBuf,
    pub usage: DiskUsage,
    device_id: Option<u64>,
}

pub(crate) struct Volumes {
    /// The distinct file systems, beginning with that of the data directory.
    pub all: Vec<Volume>,
    log_index: usize,
    rows_index: usize,
}

impl Volumes {
    /// A directory that does not exist yet counts as part of `data_directory`.
    pub fn measure(data_directory: &Path) -> Self {
        let mut all = Vec::<Volume>::new();
        let join = |name| data_directory.join(name);
        let directories = [
            data_directory.to_owned(),
            join(LOG_DIRECTORY_NAME),
            join(ROWS_DIRECTORY_NAME),
        ];
        let [_, log_index, rows_index] = directories.map(|directory| {
            let device_id = directory.metadata().ok().map(|metadata| metadata.dev());
            let is_same = |volume: &Volume| device_id.is_none() || volume.device_id == device_id;
            all.iter().position(is_same).unwrap_or_else(|| {
                let usage = DiskUsage::measure(&directory);
                all.push(Volume {
                    directory,
                    usage,
                    device_id,
                });
                all.len() - 1
            })
        });
        Self {
            all,
            log_index,
            rows_index,
        }
    }

    pub fn get_log_usage(&self) -> DiskUsage {
        self.all[self.log_index].usage
    }

    pub fn get_rows_usage(&self) -> DiskUsage {
        self.all[self.rows_index].usage
    }

    /// Sets the size of the rows that the next checkpoint must write.
    pub fn set_unsaved_bytes(&mut self, size_bytes: u64) {
        self.all[self.rows_index].usage.unsaved_bytes = size_bytes;
    }

    /// Describes the first volume that lacks space for writes which grow the data.
    pub fn describe_shortage(&self) -> Option<String> {
        self.all.iter().find_map(|volume| {
            let shortage = volume.usage.describe_shortage()?;
            Some(match self.all.len() {
                1 => shortage,
                _ => format!("{shortage} in {:?}", volume.directory),
            })
        })
    }
}
