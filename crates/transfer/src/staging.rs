//! Files that are written in a private directory beside their destination, and moved when complete.
//!
//! The process that owns such a directory locks a file in it. A directory whose lock is free was
//! left by a killed process, and the next command that writes beside it cleans it up. See
//! `journal/decisions/rows/import-export.md`.

use std::ffi::OsString;
use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tempfile::{NamedTempFile, TempPath};
use tidegate_store::file::sync_directory;

use crate::progress::print_message;

const DIRECTORY_PREFIX: &str = "tidegate-output-";
const DIRECTORY_SUFFIX: &str = ".tmp";
const LOCK_NAME: &str = "lock";
const PARENT_LOCK_NAME: &str = ".tidegate-output.lock";
const OUTPUT_NAME: &str = "output";
const COMPANION_NAME: &str = "companion";
/// Holds the file names of the two destinations, from before the first rename of a pair.
const JOURNAL_NAME: &str = "destinations.json";
/// A running command's directory lacks its lock file only while it is created or removed.
const UNLOCKED_DIRECTORY_TIMEOUT: Duration = Duration::from_hours(24);

/// Refuses a `path` that exists, unless it is a regular file and `is_overwriting` is set.
pub(crate) fn check_destination(path: &Path, is_overwriting: bool) -> Result<()> {
    if let Ok(target) = path.read_link() {
        // A rename would replace the link, and leave its target as it is.
        bail!(
            "{} is a symbolic link to {}; name that file instead",
            path.display(),
            target.display()
        );
    }
    if let Ok(metadata) = path.metadata() {
        ensure!(
            metadata.is_file(),
            "{} exists and is not a regular file",
            path.display()
        );
        ensure!(
            is_overwriting,
            "{} exists; pass --overwrite to replace it",
            path.display()
        );
    }
    Ok(())
}

/// Gives the file at `path` mode 0600, or the mode, owner and group of the `destination` which it
/// replaces. Returns whether there is one.
fn prepare_commit(path: &Path, destination: &Path, is_overwriting: bool) -> Result<bool> {
    check_destination(destination, is_overwriting)?;
    let (replaced, mut mode) = (destination.metadata().ok(), 0o600);
    if let Some(replaced) = &replaced {
        // Only root can set another owner. A different group must not get the old one's access.
        let result = chown(path, Some(replaced.uid()), Some(replaced.gid()))
            .or_else(|_| chown(path, None, Some(replaced.gid())));
        mode = result.map_or(replaced.mode() & !0o070, |()| replaced.mode());
    }
    fs::set_permissions(path, Permissions::from_mode(mode))?;
    Ok(replaced.is_some())
}

/// Moves the synchronized file at `path` to `destination`.
pub(crate) fn commit_file(path: &Path, destination: &Path, is_overwriting: bool) -> Result<()> {
    let is_replacing = prepare_commit(path, destination, is_overwriting)?;
    let mut file = TempPath::try_from_path(path)?;
    file.disable_cleanup(true);
    if is_replacing {
        file.persist(destination)?;
    } else {
        file.persist_noclobber(destination)?;
    }
    Ok(sync_directory(&get_parent(destination))?)
}

/// A file that neither other users nor a second command can open before it is committed.
pub(crate) struct StagedFile {
    destination: PathBuf,
    is_overwriting: bool,
    directory: PathBuf,
    /// Closed before the directory is removed, which NFS requires.
    lock: Option<File>,
}

impl StagedFile {
    pub fn new(destination: &Path, is_overwriting: bool) -> Result<Self> {
        clean_up_abandoned_directories(destination);
        check_destination(destination, is_overwriting)?;
        let (directory, lock) = create_locked_directory(destination)
            .with_context(|| format!("cannot create {}", destination.display()))?;
        Ok(Self {
            destination: destination.to_owned(),
            is_overwriting,
            directory,
            lock: Some(lock),
        })
    }

    /// Returns the path at which the caller must write and synchronize the file.
    pub fn get_path(&self) -> PathBuf {
        self.directory.join(OUTPUT_NAME)
    }

    /// Moves the file to its destination, and returns that.
    pub fn commit(self) -> Result<PathBuf> {
        commit_file(&self.get_path(), &self.destination, self.is_overwriting)?;
        Ok(self.destination.clone())
    }

    /// Moves this file and `companion`, which describes it, to destinations in one directory.
    ///
    /// This file's destination is absent while the companion changes, so the two always match.
    /// After a failure, or a kill and the next cleanup, both old files are back.
    pub fn commit_pair(self, companion: Self) -> Result<Vec<PathBuf>> {
        let _lock = ParentLock::acquire(&self.destination, true).with_context(|| {
            let path = self.destination.with_file_name(PARENT_LOCK_NAME);
            format!("cannot lock {}", path.display())
        })?;
        list_staging_directories(&self.destination)
            .for_each(|directory| clean_up_if_abandoned(&directory));
        // This consumes the files, so a rollback also precedes the release of the lock.
        self.rename_pair(companion)
    }

    fn rename_pair(self, companion: Self) -> Result<Vec<PathBuf>> {
        for (source, target) in self.prepare_pair(&companion)? {
            rename_durably(&source, &target)?;
        }
        Ok(vec![
            self.destination.clone(),
            companion.destination.clone(),
        ])
    }

    fn prepare_pair(&self, companion: &Self) -> Result<[(PathBuf, PathBuf); 4]> {
        for file in [self, companion] {
            prepare_commit(&file.get_path(), &file.destination, file.is_overwriting)?;
        }
        fs::rename(companion.get_path(), self.directory.join(COMPANION_NAME))?;
        let names = [self, companion]
            .map(|file| file.destination.file_name().unwrap_or_default().to_owned());
        let mut journal = NamedTempFile::new_in(&self.directory)?;
        journal.write_all(&serde_json::to_vec(&names)?)?;
        journal.as_file().sync_all()?;
        journal.persist(self.directory.join(JOURNAL_NAME))?;
        sync_directory(&self.directory)?;
        Ok(list_renames(&self.directory, names))
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        clean_up_directory(&self.directory, self.lock.take());
    }
}

fn get_parent(path: &Path) -> PathBuf {
    path.with_file_name(".")
}

/// Excludes other commands that rename a pair in one directory, or roll one back. It locks a
/// temporary file, because the user's scheduler may hold a lock on the directory itself.
struct ParentLock {
    path: PathBuf,
    _file: File,
}

impl ParentLock {
    fn acquire(destination: &Path, is_blocking: bool) -> io::Result<Self> {
        let path = destination.with_file_name(PARENT_LOCK_NAME);
        loop {
            // Another user's file may be read-only.
            let file = File::options()
                .append(true)
                .create(true)
                .open(&path)
                .or_else(|error| File::open(&path).map_err(|_| error))?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) if is_blocking => {
                    print_message(format_args!("waiting for the lock on {}", path.display()));
                    file.lock()?;
                }
                result => result?,
            }
            // The previous holder may have removed the file since it was opened.
            let inode = file.metadata()?.ino();
            if path.metadata().is_ok_and(|current| current.ino() == inode) {
                return Ok(Self { path, _file: file });
            }
        }
    }
}

impl Drop for ParentLock {
    fn drop(&mut self) {
        // The next command reuses a file that remains.
        fs::remove_file(&self.path).ok();
    }
}

fn create_locked_directory(destination: &Path) -> io::Result<(PathBuf, File)> {
    let directory = tempfile::Builder::new()
        .prefix(DIRECTORY_PREFIX)
        .suffix(DIRECTORY_SUFFIX)
        .permissions(Permissions::from_mode(0o700))
        .tempdir_in(get_parent(destination))?;
    // The file is locked before it has its name, so no other command finds it free.
    let lock = NamedTempFile::new_in(&directory)?;
    lock.as_file().lock()?;
    let lock = lock.persist(directory.path().join(LOCK_NAME))?;
    Ok((directory.keep(), lock))
}

/// Returns the source and target of each rename that replaces the files `names` beside `directory`.
fn list_renames(directory: &Path, names: [OsString; 2]) -> [(PathBuf, PathBuf); 4] {
    let [output, companion] = names.map(|name| directory.with_file_name(name));
    [
        (output.clone(), directory.join("old-output")),
        (companion.clone(), directory.join("old-companion")),
        (directory.join(COMPANION_NAME), companion),
        (directory.join(OUTPUT_NAME), output),
    ]
}

/// Does nothing if `source` is absent, as a destination can be.
fn rename_durably(source: &Path, target: &Path) -> io::Result<()> {
    if !source.try_exists()? {
        return Ok(());
    }
    fs::rename(source, target)?;
    sync_directory(&get_parent(target))?;
    sync_directory(&get_parent(source))
}

/// Undoes the renames of an incomplete [`StagedFile::commit_pair`]. It can itself be repeated.
fn roll_back_renames(directory: &Path) -> io::Result<()> {
    let journal = match fs::read(directory.join(JOURNAL_NAME)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let renames = list_renames(directory, serde_json::from_slice(&journal)?);
    let (staged_output, output) = &renames[3];
    if output.try_exists()? || !staged_output.try_exists()? {
        return Ok(());
    }
    for (source, target) in renames.iter().rev() {
        if !source.try_exists()? {
            rename_durably(target, source)?;
        }
    }
    Ok(())
}

fn clean_up_directory(directory: &Path, lock: Option<File>) {
    let result = roll_back_renames(directory);
    drop(lock);
    if let Err(error) = result.and_then(|()| fs::remove_dir_all(directory))
        && directory.exists()
    {
        print_message(format_args!(
            "cannot clean up {}: {error}",
            directory.display()
        ));
    }
}

/// Returns this user's staging directories beside `path`.
fn list_staging_directories(path: &Path) -> impl Iterator<Item = PathBuf> {
    let is_staging_directory = |entry: &fs::DirEntry| {
        let name = entry.file_name().into_string().unwrap_or_default();
        name.starts_with(DIRECTORY_PREFIX)
            && name.ends_with(DIRECTORY_SUFFIX)
            && entry.metadata().is_ok_and(|metadata| {
                metadata.is_dir() && metadata.uid() == rustix::process::geteuid().as_raw()
            })
    };
    let entries = fs::read_dir(get_parent(path))
        .into_iter()
        .flatten()
        .flatten();
    entries
        .filter(is_staging_directory)
        .map(|entry| entry.path())
}

/// The caller must hold the [`ParentLock`].
fn clean_up_if_abandoned(directory: &Path) {
    let lock = File::options()
        .write(true)
        .open(directory.join(LOCK_NAME))
        .ok();
    let get_age = || directory.metadata().ok()?.modified().ok()?.elapsed().ok();
    let is_abandoned = match &lock {
        Some(lock) => lock.try_lock().is_ok(),
        None => get_age() > Some(UNLOCKED_DIRECTORY_TIMEOUT),
    };
    if is_abandoned {
        clean_up_directory(directory, lock);
    }
}

/// Cleans up what this user's killed commands left beside `path`. It does not wait for a command
/// that holds the [`ParentLock`], because that command does the same.
pub(crate) fn clean_up_abandoned_directories(path: &Path) {
    if list_staging_directories(path).next().is_some()
        && let Ok(_lock) = ParentLock::acquire(path, false)
    {
        list_staging_directories(path).for_each(|directory| clean_up_if_abandoned(&directory));
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;

    fn stage_text(path: &Path, is_overwriting: bool, text: &str) -> StagedFile {
        let staged = StagedFile::new(path, is_overwriting).unwrap();
        fs::write(staged.get_path(), text).unwrap();
        staged
    }

    /// Leaves the files as a killed process does.
    fn simulate_kill(mut staged: StagedFile) {
        staged.lock = None;
        std::mem::forget(staged);
    }

    #[test]
    fn second_of_two_concurrent_commands_replaces_nothing() {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("rows");
        let [first, second] = ["first", "second"].map(|text| stage_text(&path, false, text));
        first.commit().unwrap();
        let message = second.commit().unwrap_err().to_string();
        assert!(message.contains("--overwrite"), "{message}");
        assert_eq!(fs::read(&path).unwrap(), b"first");
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }

    #[test]
    fn symbolic_link_is_refused_and_stays() {
        let directory = TempDir::new().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        std::os::unix::fs::symlink(&target, &link).unwrap();
        for has_target in [false, true] {
            if has_target {
                fs::write(&target, "old").unwrap();
            }
            let message = check_destination(&link, true).unwrap_err().to_string();
            assert!(message.contains("symbolic link"), "{message}");
            assert!(StagedFile::new(&link, true).is_err() && link.is_symlink());
        }
    }

    #[test]
    fn new_file_is_private_and_replaced_file_keeps_its_permissions() {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("rows");
        stage_text(&path, false, "old").commit().unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
        fs::set_permissions(&path, Permissions::from_mode(0o640)).unwrap();
        stage_text(&path, true, "new").commit().unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o640);
    }

    #[test]
    fn pair_that_stops_after_any_rename_is_never_mixed_and_ends_whole() {
        let new_texts = [Some("new vectors"), Some("new ids")];
        for old_texts in [
            [Some("vectors"), Some("ids")],
            [Some("vectors"), None],
            [None; 2],
        ] {
            for (rename_count, is_killed) in
                (0..=4).flat_map(|count| [(count, false), (count, true)])
            {
                let directory = TempDir::new().unwrap();
                let paths = ["a.npy", "a.jsonl"].map(|name| directory.path().join(name));
                let has_texts = |expected: [Option<&str>; 2]| {
                    let texts = paths.each_ref().map(|path| fs::read_to_string(path).ok());
                    texts.each_ref().map(Option::as_deref) == expected
                };
                let files = [0, 1].map(|index| {
                    if let Some(text) = old_texts[index] {
                        fs::write(&paths[index], text).unwrap();
                    }
                    stage_text(&paths[index], true, new_texts[index].unwrap())
                });
                for (source, target) in &files[0].prepare_pair(&files[1]).unwrap()[..rename_count] {
                    rename_durably(source, target).unwrap();
                }
                assert!(!paths[0].exists() || has_texts(old_texts) || has_texts(new_texts));
                if is_killed {
                    files.into_iter().for_each(simulate_kill);
                    clean_up_abandoned_directories(&paths[0]);
                } else {
                    drop(files);
                }
                let expected = if rename_count == 4 {
                    new_texts
                } else {
                    old_texts
                };
                assert!(
                    has_texts(expected),
                    "{old_texts:?} after {rename_count} renames"
                );
                let file_count = fs::read_dir(directory.path()).unwrap().count();
                assert_eq!(file_count, expected.iter().flatten().count());
            }
        }
    }

    #[test]
    fn replaced_file_keeps_its_owner_and_group() {
        let directory = TempDir::new().unwrap();
        let [path, _] = create_pair_paths(&directory);
        let (owner, group) = match rustix::process::geteuid().is_root() {
            true => (Some(1), Some(2)),
            false => (
                None,
                rustix::process::getgroups()
                    .unwrap()
                    .last()
                    .map(|group| group.as_raw()),
            ),
        };
        std::os::unix::fs::chown(&path, owner, group).unwrap();
        let old = path.metadata().unwrap();
        stage_text(&path, true, "new").commit().unwrap();
        let new = path.metadata().unwrap();
        assert_eq!(
            (new.uid(), new.gid(), new.mode()),
            (old.uid(), old.gid(), old.mode())
        );
    }

    fn create_pair_paths(directory: &TempDir) -> [PathBuf; 2] {
        ["a.npy", "a.jsonl"].map(|name| {
            let path = directory.path().join(name);
            fs::write(&path, "old").unwrap();
            path
        })
    }

    fn stage_pair(paths: &[PathBuf; 2], text: &str) -> [StagedFile; 2] {
        paths.each_ref().map(|path| stage_text(path, true, text))
    }

    fn kill_after_renames(files: [StagedFile; 2], rename_count: usize) {
        for (source, target) in &files[0].prepare_pair(&files[1]).unwrap()[..rename_count] {
            rename_durably(source, target).unwrap();
        }
        files.into_iter().for_each(simulate_kill);
    }

    #[test]
    fn concurrent_commands_leave_the_pair_of_one() {
        let directory = TempDir::new().unwrap();
        let (paths, barrier) = (create_pair_paths(&directory), &std::sync::Barrier::new(3));
        for _ in 0..20 {
            std::thread::scope(|scope| {
                for [file, companion] in ["a", "b", "c"].map(|text| stage_pair(&paths, text)) {
                    scope.spawn(move || {
                        barrier.wait();
                        file.commit_pair(companion).unwrap();
                    });
                }
            });
            assert_eq!(fs::read(&paths[0]).unwrap(), fs::read(&paths[1]).unwrap());
        }
    }

    #[test]
    fn lock_on_the_output_directory_blocks_neither_cleanup_nor_commit() {
        let directory = TempDir::new().unwrap();
        let paths = create_pair_paths(&directory);
        let directory_lock = File::open(directory.path()).unwrap();
        directory_lock.lock().unwrap();
        kill_after_renames(stage_pair(&paths, "killed"), 2);
        let [file, companion] = stage_pair(&paths, "new");
        assert!(paths[0].exists());
        file.commit_pair(companion).unwrap();
        assert_eq!(paths.map(|path| fs::read(path).unwrap()), [b"new"; 2]);
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 2);
    }

    #[test]
    fn pair_that_a_killed_command_moved_aside_counts_as_existing() {
        let directory = TempDir::new().unwrap();
        let [file, companion] =
            ["a.npy", "a.jsonl"].map(|name| stage_text(&directory.path().join(name), false, "new"));
        let paths = create_pair_paths(&directory);
        kill_after_renames(stage_pair(&paths, "killed"), 2);
        file.commit_pair(companion).unwrap_err();
        assert_eq!(paths.map(|path| fs::read(path).unwrap()), [b"old"; 2]);
    }

    #[test]
    fn complete_pair_is_not_rolled_back_after_its_array_was_moved() {
        let directory = TempDir::new().unwrap();
        let paths = create_pair_paths(&directory);
        kill_after_renames(stage_pair(&paths, "new"), 4);
        fs::remove_file(&paths[0]).unwrap();
        clean_up_abandoned_directories(&paths[0]);
        assert!(!paths[0].exists());
        assert_eq!(fs::read(&paths[1]).unwrap(), b"new");
    }
}
