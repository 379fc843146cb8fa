//! Sets the unusable log and rows of a stopped node aside, so that it rejoins with an empty disk.
//!
//! `log/` and `rows/` move into one subdirectory of the data directory. One that is a mount point or a
//! symbolic link stays, and its files move into a subdirectory of its own, which has the same name.

use std::fs::{self, DirEntry};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidegate_log::is_sole_voter;
use tidegate_store::file::{FileFormat, create_directory, read_file, sync_directory, write_file};

use crate::config::{LOG_DIRECTORY_NAME, ROWS_DIRECTORY_NAME};
use crate::space::RESERVE_NAMES;

/// The prefixes of the directories in which a node sets unusable files aside.
const QUARANTINE_PREFIXES: [&str; 2] = ["corrupt-", "diverged-"];
const MOVED_DIRECTORY_NAMES: [&str; 2] = [LOG_DIRECTORY_NAME, ROWS_DIRECTORY_NAME];
/// Holds the name of the quarantine until every file is in it.
const PENDING_FILE_NAME: &str = "pending-quarantine";
const PENDING_FORMAT: FileFormat = FileFormat {
    magic: *b"TGQUARNT",
    version: 1,
};
/// Belongs to the file system whose root it is in.
const FILE_SYSTEM_DIRECTORY_NAME: &str = "lost+found";

fn is_quarantine(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    QUARANTINE_PREFIXES
        .iter()
        .any(|prefix| name.to_string_lossy().starts_with(prefix))
}

/// Returns no entries if `directory` is absent.
fn list_entries(directory: &Path) -> io::Result<Vec<DirEntry>> {
    let mut entries: Vec<_> = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        entries => entries?.collect::<io::Result<_>>()?,
    };
    entries.retain(|entry| entry.file_name() != FILE_SYSTEM_DIRECTORY_NAME);
    Ok(entries)
}

/// Returns the existing directories that can contain quarantines.
pub(crate) fn list_parent_directories(data_directory: &Path) -> Vec<PathBuf> {
    let directories = MOVED_DIRECTORY_NAMES.map(|name| data_directory.join(name));
    let existing = directories.into_iter().filter(|path| path.exists());
    existing.chain([data_directory.to_owned()]).collect()
}

/// Returns the quarantines that are directly in `directory`.
pub(crate) fn list_quarantines(directory: &Path) -> io::Result<Vec<DirEntry>> {
    let mut quarantines = Vec::new();
    for entry in list_entries(directory)? {
        if is_quarantine(&entry) && entry.file_type()?.is_dir() {
            quarantines.push(entry);
        }
    }
    Ok(quarantines)
}

/// Moves the log and the rows of `data_directory` into the new quarantine `quarantine_name`.
pub(crate) fn move_log_and_rows(data_directory: &Path, quarantine_name: &str) -> io::Result<()> {
    let path = data_directory.join(PENDING_FILE_NAME);
    write_file(&path, PENDING_FORMAT, quarantine_name.as_bytes())?;
    finish_pending_move(data_directory)
}

/// Completes an interrupted [`move_log_and_rows`]. Call it before the log or the rows are opened.
///
/// Release 0.3.0 ignores a pending move, and can have made the node the only voter since.
pub(crate) fn resume_pending_move(data_directory: &Path) -> io::Result<()> {
    let (path, log_directory) = (
        data_directory.join(PENDING_FILE_NAME),
        data_directory.join("log"),
    );
    if fs::exists(&path)? && is_sole_voter(&log_directory)? {
        let message = format!(
            "{path:?} would discard the log and the rows of the cluster's only voter; \
             remove that file to keep them"
        );
        return Err(io::Error::new(ErrorKind::InvalidData, message));
    }
    finish_pending_move(data_directory)
}

fn finish_pending_move(data_directory: &Path) -> io::Result<()> {
    let path = data_directory.join(PENDING_FILE_NAME);
    if !fs::exists(&path)? {
        return Ok(());
    }
    let name = String::from_utf8(read_file(&path, PENDING_FORMAT)?).map_err(io::Error::other)?;
    let quarantine = data_directory.join(&name);
    create_directory(&quarantine)?;
    for directory_name in MOVED_DIRECTORY_NAMES {
        let [source, target] = [data_directory, &quarantine].map(|path| path.join(directory_name));
        if fs::exists(&source)? && !fs::exists(&target)? && !rename_directory(&source, &target)? {
            move_entries(&source, &source.join(&name))?;
        }
        sync_directory(&quarantine)?;
        sync_directory(data_directory)?;
    }
    fs::remove_file(path)?;
    sync_directory(data_directory)
}

/// Returns false, and changes nothing, if `source` is a symbolic link or a mount point.
fn rename_directory(source: &Path, target: &Path) -> io::Result<bool> {
    if source.is_symlink() {
        return Ok(false);
    }
    fs::rename(source, target)
        .map(|()| true)
        .or_else(|error| match error.kind() {
            ErrorKind::ResourceBusy | ErrorKind::CrossesDevices => Ok(false),
            _ => Err(error),
        })
}

/// Returns the entries of `log/` or `rows/` that an emptied volume does not have.
pub(crate) fn list_data_entries(directory: &Path) -> io::Result<Vec<DirEntry>> {
    let mut entries = list_entries(directory)?;
    entries.retain(|entry| {
        !is_quarantine(entry) && !RESERVE_NAMES.iter().any(|name| entry.file_name() == *name)
    });
    Ok(entries)
}

fn move_entries(source: &Path, target: &Path) -> io::Result<()> {
    create_directory(target)?;
    for entry in list_data_entries(source)? {
        fs::rename(entry.path(), target.join(entry.file_name()))?;
    }
    sync_directory(target)?;
    sync_directory(source)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;
    use std::time::Duration;

    use super::*;
    use crate::purge::remove_quarantines;

    /// Returns a data directory in `root` whose `log` and `rows` link to volumes with one file each.
    fn create_linked_directories(root: &Path) -> PathBuf {
        let data_directory = root.join("data");
        fs::create_dir(&data_directory).unwrap();
        for name in MOVED_DIRECTORY_NAMES {
            fs::create_dir_all(root.join(name).join(FILE_SYSTEM_DIRECTORY_NAME)).unwrap();
            fs::write(root.join(name).join("file"), name).unwrap();
            symlink(root.join(name), data_directory.join(name)).unwrap();
        }
        data_directory
    }

    fn list_names(directory: &Path) -> Vec<std::ffi::OsString> {
        let entries = fs::read_dir(directory).unwrap();
        let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
        names.sort();
        names
    }

    #[test]
    fn linked_volumes_stay_in_use_and_are_purged() {
        let root = tempfile::tempdir().unwrap();
        let data_directory = create_linked_directories(root.path());
        move_log_and_rows(&data_directory, "corrupt-0").unwrap();
        let volumes = MOVED_DIRECTORY_NAMES.map(|name| data_directory.join(name));
        for volume in &volumes {
            assert!(volume.is_symlink() && volume.join("corrupt-0/file").exists());
            assert_eq!(list_names(volume), ["corrupt-0", "lost+found"]);
        }
        remove_quarantines(&data_directory, Duration::ZERO, true).unwrap();
        for volume in &volumes {
            assert_eq!(list_names(volume), ["lost+found"]);
        }
    }

    #[test]
    fn an_interrupted_move_is_finished_once() {
        let root = tempfile::tempdir().unwrap();
        let data_directory = create_linked_directories(root.path());
        // No file can be renamed over a directory.
        let target = data_directory.join("rows/corrupt-0/file");
        fs::create_dir_all(&target).unwrap();
        move_log_and_rows(&data_directory, "corrupt-0").unwrap_err();
        fs::remove_dir(&target).unwrap();
        resume_pending_move(&data_directory).unwrap();
        assert_eq!(fs::read(target).unwrap(), b"rows");

        let new_path = data_directory.join("rows/new");
        fs::write(&new_path, []).unwrap();
        resume_pending_move(&data_directory).unwrap();
        assert!(new_path.exists());
    }

    #[test]
    fn a_pending_move_does_not_take_the_files_of_a_sole_voter() {
        let root = tempfile::tempdir().unwrap();
        let directory = create_linked_directories(root.path());
        write_file(
            &directory.join(PENDING_FILE_NAME),
            PENDING_FORMAT,
            b"corrupt-0",
        )
        .unwrap();
        fs::write(directory.join("log/sole-voter"), []).unwrap();
        resume_pending_move(&directory).unwrap_err();
        assert!(directory.join("log/file").exists() && directory.join("rows/file").exists());
    }
}
