//! The cluster version that a node requires of its peers, and of any build that opens its directory.
//!
//! Above version 1 it is stored as the name of an empty file, `LOCK/cluster-version-N`. Release 0.1
//! reads no version, but it opens `LOCK` as a file before it touches anything else, and so fails.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};

use parking_lot::Mutex;
use tidegate_core::ClusterVersion;
use tidegate_store::file::{create_directory, sync_directory};

/// The entry of a data directory that is a lock file at cluster version 1, and then a directory.
pub const LOCK_NAME: &str = "LOCK";
const MARKER_PREFIX: &str = "cluster-version-";

/// A cluster version that only rises. The default one is kept only in memory.
#[derive(Default)]
pub struct RequiredVersion {
    number: AtomicU32,
    /// Locked while a marker is written.
    marker_directory: Mutex<Option<PathBuf>>,
}

impl RequiredVersion {
    /// Reads the version of `data_directory`. It fails if this build does not support that.
    pub fn open(data_directory: &Path) -> io::Result<Self> {
        let marker_directory = data_directory.join(LOCK_NAME);
        let number = read_markers(&marker_directory)?;
        ClusterVersion::from_number(number).map_err(|error| {
            let message = format!("cannot open the data directory {data_directory:?}: {error}");
            io::Error::new(io::ErrorKind::Unsupported, message)
        })?;
        Ok(Self {
            number: number.into(),
            marker_directory: Mutex::new(Some(marker_directory)),
        })
    }

    /// Returns the version.
    pub fn get(&self) -> ClusterVersion {
        ClusterVersion::from_number(self.number.load(Ordering::Acquire))
            .expect("only supported versions are stored")
    }

    /// Returns whether the version outlasts the process.
    pub(crate) fn is_stored(&self) -> bool {
        self.marker_directory.lock().is_some()
    }

    /// Raises the version to at least `version`. A change blocks until it is durable.
    pub fn raise(&self, version: ClusterVersion) -> io::Result<()> {
        if version <= self.get() {
            return Ok(());
        }
        if let Some(directory) = &*self.marker_directory.lock() {
            write_marker(directory, version).map_err(|error| {
                let message = format!("cannot store cluster version {version} in {directory:?}");
                io::Error::new(error.kind(), format!("{message}: {error}"))
            })?;
        }
        self.number.fetch_max(version.to_number(), Ordering::AcqRel);
        tracing::info!(%version, "raised the cluster version");
        Ok(())
    }
}

fn read_markers(directory: &Path) -> io::Result<u32> {
    if !directory.is_dir() {
        return Ok(ClusterVersion::V1.to_number());
    }
    let parse_name = |name: &str| name.strip_prefix(MARKER_PREFIX)?.parse().ok();
    fs::read_dir(directory)?.try_fold(ClusterVersion::V2.to_number(), |highest, entry| {
        let number = entry?.file_name().to_str().and_then(parse_name);
        Ok(highest.max(number.unwrap_or(0)))
    })
}

fn write_marker(directory: &Path, version: ClusterVersion) -> io::Result<()> {
    if directory.is_file() {
        fs::remove_file(directory)?;
    }
    create_directory(directory)?;
    File::create(directory.join(format!("{MARKER_PREFIX}{version}")))?;
    sync_directory(directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_raised_version_survives_a_restart_and_replaces_the_lock_file() {
        let directory = tempfile::tempdir().unwrap();
        let create_lock_file = || File::create(directory.path().join(LOCK_NAME));
        create_lock_file().unwrap();
        let version = RequiredVersion::open(directory.path()).unwrap();
        assert_eq!(version.get(), ClusterVersion::V1);
        version.raise(ClusterVersion::V2).unwrap();
        version.raise(ClusterVersion::V1).unwrap();
        let reopened = RequiredVersion::open(directory.path()).unwrap();
        assert_eq!([version.get(), reopened.get()], [ClusterVersion::V2; 2]);
        assert!(create_lock_file().is_err());
    }
}
