//! The store's directory: which checkpoint is current, and which files are obsolete.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{fs, io};

use arc_swap::ArcSwapOption;
use tidegate_core::ClusterVersion;

use super::manifest::{FileId, FileKind, Manifest};
use super::records::PAGE_BYTES;
use super::{Checkpoint, CheckpointFile};
use crate::file::{
    FileFormat, TEMPORARY_SUFFIX, add_path, create_corruption_error, create_directory, read_file,
    remove_large_file, sync_directory, sync_file, write_file,
};
use crate::first_results::{COVERAGE_FILE_NAME, parse_result_name};

/// Holds the name of the current manifest, or nothing before the first checkpoint.
const CURRENT_FILE_NAME: &str = "current";
const CURRENT_FORMAT: FileFormat = FileFormat {
    magic: *b"TGCURRNT",
    version: 1,
};
/// The same content, which release 0.4 wrote for a shard to exclude release 0.3.
const EXCLUSIVE_CURRENT_FORMAT: FileFormat = FileFormat {
    version: 2,
    ..CURRENT_FORMAT
};

/// Returns the format of a new file `current`.
fn get_current_format() -> FileFormat {
    // No release opens a directory with this version, whose record files are empty.
    #[cfg(feature = "generated-records")]
    if crate::disk::generated::is_active() {
        return FileFormat {
            version: u32::MAX,
            ..CURRENT_FORMAT
        };
    }
    CURRENT_FORMAT
}

fn read_current_format(path: &Path) -> io::Result<FileFormat> {
    EXCLUSIVE_CURRENT_FORMAT.detect_version(path, get_current_format())
}

fn read_current_name(path: &Path) -> io::Result<Vec<u8>> {
    read_file(path, read_current_format(path)?)
}

/// Omits [`COVERAGE_FILE_NAME`], which belongs to no checkpoint.
fn list_file_names(directory: &Path) -> io::Result<Vec<String>> {
    let read_names = || -> io::Result<Vec<String>> {
        fs::read_dir(directory)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    };
    let mut names = read_names().map_err(add_path(directory))?;
    names.retain(|name| name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(name) != COVERAGE_FILE_NAME);
    Ok(names)
}

/// Returns the id of the only manifest in `directory`.
pub(super) fn find_manifest(directory: &Path) -> io::Result<FileId> {
    let names = list_file_names(directory)?;
    let files = names.iter().filter_map(|name| FileKind::parse_name(name));
    match files
        .filter(|&(kind, _)| kind == FileKind::Manifest)
        .collect::<Vec<_>>()[..]
    {
        [(_, id)] => Ok(id),
        ref files => {
            let cause = format!("it must hold 1 manifest, but holds {}", files.len());
            Err(create_corruption_error(directory, cause))
        }
    }
}

pub(super) struct CheckpointDirectory {
    pub path: PathBuf,
    current: Arc<ArcSwapOption<Checkpoint>>,
    /// Checkpoints that a transfer may still read.
    published: Vec<Weak<Checkpoint>>,
    /// Checkpoints whose commit failed. After a crash, any of them can be the current one.
    uncertain: Vec<Arc<Checkpoint>>,
    /// The record files that tables read, even if no checkpoint has them yet.
    pub record_file_ids: Vec<FileId>,
}

impl CheckpointDirectory {
    /// Returns the directory and the id of its current manifest.
    pub fn open(
        path: &Path,
        current: Arc<ArcSwapOption<Checkpoint>>,
    ) -> io::Result<(Self, Option<FileId>)> {
        #[cfg(feature = "generated-records")]
        crate::disk::generated::read_environment()?;
        create_directory(path)?;
        let current_path = path.join(CURRENT_FILE_NAME);
        let is_store_file =
            |name: &String| name == CURRENT_FILE_NAME || FileKind::parse_name(name).is_some();
        if !list_file_names(path)?.iter().any(is_store_file) {
            write_file(&current_path, get_current_format(), &[])?;
        }
        let name = read_current_name(&current_path)?;
        let manifest_id = match FileKind::parse_name(&String::from_utf8_lossy(&name)) {
            Some((FileKind::Manifest, id)) => Some(id),
            None if name.is_empty() => None,
            _ => {
                return Err(create_corruption_error(
                    &current_path,
                    "it names no manifest",
                ));
            }
        };
        // A killed process can have renamed the file without making the rename durable.
        sync_directory(path)?;
        let directory = Self {
            path: path.to_owned(),
            current,
            published: Vec::new(),
            uncertain: Vec::new(),
            record_file_ids: Vec::new(),
        };
        Ok((directory, manifest_id))
    }

    /// Describes the checkpoint of `manifest`, whose file is in this directory.
    pub fn describe(&self, id: FileId, manifest: &Manifest) -> io::Result<Arc<Checkpoint>> {
        let manifest_path = id.get_path(FileKind::Manifest, &self.path);
        let manifest_bytes = fs::metadata(&manifest_path)
            .map_err(add_path(&manifest_path))?
            .len();
        let describe_file = |kind, id: FileId, size| CheckpointFile {
            name: id.get_name(kind),
            path: id.get_path(kind, &self.path),
            size,
        };
        let record_files = manifest.record_files.iter().map(|entry| CheckpointFile {
            name: entry.id.derive_copy_id(id).get_name(FileKind::Records),
            ..describe_file(
                FileKind::Records,
                entry.id,
                u64::from(entry.page_count) * PAGE_BYTES as u64,
            )
        });
        let files = manifest
            .list_files()
            .map(|(kind, file)| describe_file(kind, file.id, file.summary.size_bytes))
            .chain(record_files)
            .chain([describe_file(FileKind::Manifest, id, manifest_bytes)])
            .collect();
        Ok(Arc::new(Checkpoint {
            timestamp: manifest.timestamp,
            log_state: manifest.log_state.clone(),
            files,
        }))
    }

    /// Makes the checkpoint of `manifest`, all of whose files are durable, the current one.
    pub fn commit(&mut self, id: FileId, manifest: &Manifest) -> io::Result<Arc<Checkpoint>> {
        let checkpoint = self.describe(id, manifest)?;
        let name = id.get_name(FileKind::Manifest);
        let path = self.path.join(CURRENT_FILE_NAME);
        if let Err(error) = write_file(&path, get_current_format(), name.as_bytes()) {
            // A failure before the rename, such as a full disk, leaves nothing to keep.
            if read_current_name(&path).map_or(true, |content| content == name.as_bytes()) {
                self.uncertain.push(checkpoint);
            }
            return Err(error);
        }
        self.uncertain.clear();
        self.publish(&checkpoint);
        Ok(checkpoint)
    }

    pub fn publish(&mut self, checkpoint: &Arc<Checkpoint>) {
        self.published.push(Arc::downgrade(checkpoint));
        self.current.store(Some(Arc::clone(checkpoint)));
    }

    /// Returns whether anything but this directory refers to a published checkpoint.
    pub fn is_any_checkpoint_held(&self) -> bool {
        self.published.iter().map(Weak::strong_count).sum::<usize>() > 1
    }

    /// Returns whether a checkpoint before the current one may still be read.
    pub fn is_superseded_checkpoint_held(&self) -> bool {
        let mut superseded = self.published.iter().rev().skip(1);
        superseded.any(|checkpoint| checkpoint.strong_count() > 0)
    }

    /// Moves the files of `manifest` from `source` into this directory, and commits its checkpoint.
    /// Where the file system has hard links, a crash before the commit leaves `source` complete.
    pub fn commit_from(
        &mut self,
        source: &Path,
        mut id: FileId,
        mut manifest: Manifest,
    ) -> io::Result<Arc<Checkpoint>> {
        let names = manifest
            .list_files()
            .map(|(kind, file)| file.id.get_name(kind));
        let names = names.chain([id.get_name(FileKind::Manifest)]);
        let mut names = Vec::from_iter(names.map(|name| [name.clone(), name]));
        for entry in &mut manifest.record_files {
            let ids = [entry.staged_id.take().unwrap_or(entry.id), entry.id];
            names.push(ids.map(|id| id.get_name(FileKind::Records)));
        }
        for [source_name, name] in &names {
            let path = source.join(source_name);
            // A link cannot replace a file of the same name.
            let link = self.path.join(format!("{name}{TEMPORARY_SUFFIX}"));
            let moved_path = fs::hard_link(&path, &link).map_or(&path, |()| &link);
            fs::File::open(&path)
                .and_then(|file| sync_file(&file))
                .and_then(|()| fs::rename(moved_path, self.path.join(name)))
                .map_err(add_path(&path))?;
        }
        sync_directory(&self.path)?;
        if !manifest.record_files.is_empty() {
            id = FileId::generate();
            manifest.write(
                &id.get_path(FileKind::Manifest, &self.path),
                ClusterVersion::CURRENT,
            )?;
        }
        let checkpoint = self.commit(id, &manifest)?;
        self.record_file_ids.clear();
        for [name, _] in names {
            // The checkpoint is committed, and the owner of `source` removes what remains.
            let _ = fs::remove_file(source.join(name));
        }
        Ok(checkpoint)
    }

    /// Removes the store's files that belong to no checkpoint in use. A failure only wastes space
    /// until the next call.
    pub fn remove_obsolete_files(&mut self) {
        if let Err(error) = self.try_remove_obsolete_files() {
            tracing::warn!(%error, "cannot remove obsolete checkpoint files");
        }
    }

    pub fn try_remove_obsolete_files(&mut self) -> io::Result<()> {
        self.published
            .retain(|checkpoint| checkpoint.strong_count() > 0);
        let published = self.published.iter().filter_map(Weak::upgrade);
        let checkpoints: Vec<_> = published.chain(self.uncertain.iter().cloned()).collect();
        let files = checkpoints.iter().flat_map(|checkpoint| &checkpoint.files);
        let record_paths = self
            .record_file_ids
            .iter()
            .map(|id| id.get_path(FileKind::Records, &self.path));
        let used_paths: HashSet<_> = files
            .map(|file| file.path.clone())
            .chain(record_paths)
            .collect();
        let current_timestamp = (self.current.load().as_ref()).map(|current| current.timestamp);
        let is_obsolete = |name: &&String| {
            let committed_name = name.strip_suffix(TEMPORARY_SUFFIX).unwrap_or(name);
            if let Some(timestamp) = parse_result_name(committed_name) {
                return Some(timestamp) <= current_timestamp;
            }
            FileKind::parse_name(committed_name).is_some()
                && !used_paths.contains(&self.path.join(name))
        };
        for name in list_file_names(&self.path)?.iter().filter(is_obsolete) {
            let path = self.path.join(name);
            remove_large_file(&path).map_err(add_path(&path))?;
        }
        sync_directory(&self.path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_current_file_of_a_shard_of_release_0_4_is_read() {
        let directory = tempfile::tempdir().unwrap();
        let (path, id) = (directory.path(), FileId::generate());
        let name = id.get_name(FileKind::Manifest);
        write_file(&path.join(&name), crate::legacy::MANIFEST_FORMAT_V1, &[]).unwrap();
        let current_path = path.join(CURRENT_FILE_NAME);
        write_file(&current_path, EXCLUSIVE_CURRENT_FORMAT, name.as_bytes()).unwrap();
        assert!(CheckpointDirectory::open(path, Arc::default()).unwrap().1 == Some(id));
    }
}
