//! Lets a start finish the installation of a checkpoint during which the process died.
//!
//! An installation holds the old and the new rows in memory. Without this, a node that has room for
//! only one of them would be killed again after each restart.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use super::directory::find_manifest;
use super::load::{LoadProgress, load_checkpoint};
use super::manifest::{FileId, FileKind, Manifest};
use super::save::SavedState;
use crate::Checksum;
use crate::file::{TEMPORARY_SUFFIX, add_path, create_directory, sync_directory};
use crate::state::State;
use crate::verification::verify_records;

/// Holds the path of the staged files, relative to the parent of the store's directory.
const MARKER_FILE_NAME: &str = "installing";

/// Holds the copy of staged files that are on another file system.
const COPY_DIRECTORY_NAME: &str = "staging";

/// The copy of staged files in a store's directory. Dropping it removes the copy.
pub(super) struct StagingCopy(PathBuf);

impl StagingCopy {
    pub fn new(directory: &Path) -> Self {
        Self(directory.join(COPY_DIRECTORY_NAME))
    }

    /// Returns `source` if its files can be moved into the store's directory, and else a copy of it.
    /// The copy precedes the load, because a loaded state keeps its record files open.
    pub fn prepare_source<'a>(&'a self, source: &'a Path) -> io::Result<&'a Path> {
        let manifest_name = find_manifest(source)?.get_name(FileKind::Manifest);
        let link = self
            .0
            .with_file_name(format!("{manifest_name}{TEMPORARY_SUFFIX}"));
        // Two mounts of one device have equal device numbers, and still refuse a rename.
        match fs::hard_link(source.join(manifest_name), &link) {
            Ok(()) => return fs::remove_file(link).map(|()| source),
            Err(error) if error.kind() != io::ErrorKind::CrossesDevices => return Ok(source),
            Err(_) => create_directory(&self.0)?,
        }
        for entry in fs::read_dir(source)? {
            let entry = entry?;
            let path = self.0.join(entry.file_name());
            fs::copy(entry.path(), &path).map_err(add_path(&path))?;
        }
        Ok(&self.0)
    }
}

impl Drop for StagingCopy {
    fn drop(&mut self) {
        match fs::remove_dir_all(&self.0) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::warn!(%error, directory = ?self.0, "cannot remove the copy of a checkpoint");
            }
            _ => {}
        }
    }
}

/// A verified checkpoint whose files are still in the staging directory.
pub(super) struct StagedCheckpoint {
    pub source: PathBuf,
    pub id: FileId,
    pub manifest: Manifest,
    pub state: State,
    pub saved_state: SavedState,
}

impl StagedCheckpoint {
    fn read(
        source: &Path,
        progress: &LoadProgress,
        verify_rows: impl FnOnce(&[u8], Checksum) -> io::Result<()>,
    ) -> io::Result<Self> {
        let id = find_manifest(source)?;
        let manifest = Manifest::read_copy(source, id)?;
        let (state, saved_state) = load_checkpoint(source, &manifest, progress)?;
        if !manifest.record_files.is_empty() {
            verify_records(&state)?;
        }
        verify_rows(&manifest.log_state, state.catalog.compute_checksum())?;
        Ok(Self {
            source: source.to_owned(),
            id,
            manifest,
            state,
            saved_state,
        })
    }

    /// Loads the checkpoint in `source` for the store in `directory`.
    pub fn load(
        directory: &Path,
        source: &Path,
        verify_rows: impl FnOnce(&[u8], Checksum) -> io::Result<()>,
    ) -> io::Result<Self> {
        let Some(Ok(relative_path)) = directory.parent().map(|parent| source.strip_prefix(parent))
        else {
            return Self::read(source, &LoadProgress::default(), verify_rows);
        };
        let marker = directory.join(MARKER_FILE_NAME);
        fs::write(&marker, relative_path.as_os_str().as_bytes())?;
        let result = Self::read(source, &LoadProgress::default(), verify_rows);
        fs::remove_file(marker)?;
        // After a power loss the marker would name a later download, which the log has not accepted.
        sync_directory(directory).and(result)
    }

    /// Repeats an interrupted [`load`](Self::load), once. A failure leaves the current checkpoint.
    pub fn resume(
        directory: &Path,
        progress: &LoadProgress,
        verify_rows: impl FnOnce(&[u8], Checksum) -> io::Result<()>,
    ) -> Option<Self> {
        let marker = directory.join(MARKER_FILE_NAME);
        let relative_path = fs::read(&marker).ok()?;
        fs::remove_file(marker).ok()?;
        let source = directory.parent()?.join(OsStr::from_bytes(&relative_path));
        Self::read(&source, progress, verify_rows)
            .inspect_err(|error| tracing::warn!(%error, "cannot finish installing a checkpoint"))
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use tidegate_core::Timestamp;

    use super::*;
    use crate::{Store, StoreOptions};

    #[test]
    fn a_start_finishes_an_interrupted_installation_unless_its_files_are_missing_or_refused() {
        let parent = tempfile::tempdir().unwrap();
        let open_store =
            |name| Store::open(&parent.path().join(name), StoreOptions::default()).unwrap();
        for (name, timestamp) in [("rows", 1), ("download", 2)] {
            let (_, mut writer) = open_store(name);
            writer.apply_tick(Timestamp(timestamp));
            writer.write_checkpoint(Vec::new()).unwrap();
        }
        let directory = parent.path().join("rows");
        fs::write(directory.join(MARKER_FILE_NAME), "download").unwrap();
        let refuse_rows = |_: &[u8], _| Err(io::Error::other("another checksum"));
        let opened = Store::open_verified(
            &directory,
            StoreOptions::default(),
            &LoadProgress::default(),
            refuse_rows,
        );
        assert_eq!(opened.unwrap().0.get_applied_timestamp(), Timestamp(1));
        for (source, expected) in [("missing", 1), ("download", 2), ("download", 2)] {
            fs::write(parent.path().join("rows").join(MARKER_FILE_NAME), source).unwrap();
            assert_eq!(
                open_store("rows").0.get_applied_timestamp(),
                Timestamp(expected)
            );
        }
    }
}
