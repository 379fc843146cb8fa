//! The files of a download, which outlast a failed attempt, a crash and a power loss.
//!
//! A file gets its name only once it is durable and verified. Until then it has a temporary name,
//! and only its intact frames count.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use tidegate_store::file::{
    FileFormat, TEMPORARY_SUFFIX, check_disk_space, create_directory, measure_disk, read_file,
    sync_file, write_file,
};
use tidegate_store::{Checkpoint, CheckpointFile};

use super::{CheckpointOffer, OfferedFile};
use crate::config::{Member, ReplicaId};
use crate::context::Context;
use crate::host::spawn_blocking;

/// Holds the source and its offer.
const OFFER_FILE_NAME: &str = "offer";
const OFFER_FORMAT: FileFormat = FileFormat {
    magic: *b"TGDLOFFR",
    version: 1,
};

/// The files that earlier attempts have downloaded.
#[derive(Clone, Copy)]
pub(crate) struct PartialDownload {
    pub(crate) source: ReplicaId,
    pub(crate) size_bytes: u64,
}

/// The directory of a download. Its synchronous methods block.
#[derive(Clone)]
pub(crate) struct DownloadDirectory {
    pub(super) path: PathBuf,
}

impl DownloadDirectory {
    pub(crate) fn new(context: &Context) -> Self {
        let path = context.get_download_directory();
        Self { path }
    }

    /// Runs `operation` on the blocking pool.
    pub(super) async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let directory = self.clone();
        spawn_blocking(move || operation(&directory)).await?
    }

    pub(crate) async fn find_partial_download(&self) -> Option<PartialDownload> {
        let measure = |directory: &Self| {
            let source = directory.read_offer()?.0.replica;
            let sizes = fs::read_dir(&directory.path)?
                .flatten()
                .filter(|entry| entry.file_name() != OFFER_FILE_NAME)
                .map(|entry| entry.metadata().map_or(0, |metadata| metadata.len()));
            let size_bytes = sizes.sum();
            Ok(PartialDownload { source, size_bytes })
        };
        self.run_blocking(measure).await.ok()
    }

    pub(super) fn read_offer(&self) -> io::Result<(Member, CheckpointOffer)> {
        let content = read_file(&self.path.join(OFFER_FILE_NAME), OFFER_FORMAT)?;
        postcard::from_bytes(&content).map_err(io::Error::other)
    }

    pub(super) fn write_offer(&self, source: &Member, offer: &CheckpointOffer) -> io::Result<()> {
        let content = postcard::to_stdvec(&(source, offer)).map_err(io::Error::other)?;
        write_file(&self.path.join(OFFER_FILE_NAME), OFFER_FORMAT, &content).map(drop)
    }

    /// Keeps only what is usable of `files`, adds those that `own_checkpoint` has, and returns the
    /// bytes present of each. Fails with `StorageFull` if the rest does not fit.
    pub(super) fn prepare_files(
        &self,
        files: &[OfferedFile],
        own_checkpoint: Option<&Checkpoint>,
    ) -> io::Result<Vec<u64>> {
        create_directory(&self.path)?;
        self.remove_other_files(files)?;
        let own_files = own_checkpoint.iter().flat_map(|own| &own.files);
        let own_files: HashMap<_, _> = own_files.map(|own| ((&own.name, own.size), own)).collect();
        let present_sizes: Vec<u64> = files
            .iter()
            .map(|file| self.prepare_file(file, own_files.get(&(&file.name, file.size)).copied()))
            .collect::<io::Result<_>>()?;
        let total_bytes: u64 = files.iter().map(|file| file.size).sum();
        let missing_bytes = total_bytes - present_sizes.iter().sum::<u64>();
        let available_bytes = measure_disk(&self.path).available_bytes;
        if missing_bytes > available_bytes {
            let message = format!(
                "the checkpoint needs {missing_bytes} more bytes, and the disk has {available_bytes} free"
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(present_sizes)
    }

    fn remove_other_files(&self, files: &[OfferedFile]) -> io::Result<()> {
        let sizes: HashMap<&str, _> = files.iter().map(|file| (&*file.name, file.size)).collect();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let size = entry.metadata()?.len();
            let is_usable = match name.strip_suffix(TEMPORARY_SUFFIX) {
                Some(name) => sizes.get(name) >= Some(&size),
                None => name == OFFER_FILE_NAME || sizes.get(&*name) == Some(&size),
            };
            if !is_usable {
                fs::remove_file(entry.path())?;
            }
        }
        Ok(())
    }

    fn prepare_file(&self, file: &OfferedFile, own: Option<&CheckpointFile>) -> io::Result<u64> {
        if Path::new(&file.name).file_name() != Some(file.name.as_ref()) {
            let message = format!("invalid file name {:?}", file.name);
            return Err(io::Error::other(message));
        }
        let link_file = |own: &CheckpointFile| {
            own.verify()?;
            fs::hard_link(&own.path, self.path.join(&file.name))
        };
        if self.is_complete(file) || own.is_some_and(|own| link_file(own).is_ok()) {
            return Ok(file.size);
        }
        let partial = self.describe_partial_file(file);
        if !partial.path.exists() {
            return Ok(0);
        }
        // The source may have erased rows since. That preserves the checksum only of whole frames.
        let intact_bytes = partial.measure_intact_bytes();
        self.open_partial_file(file)?.set_len(intact_bytes)?;
        Ok(intact_bytes)
    }

    pub(super) fn is_complete(&self, file: &OfferedFile) -> bool {
        self.path.join(&file.name).exists()
    }

    fn describe_partial_file(&self, file: &OfferedFile) -> CheckpointFile {
        CheckpointFile {
            name: file.name.clone(),
            path: self.path.join(format!("{}{TEMPORARY_SUFFIX}", file.name)),
            size: file.size,
        }
    }

    pub(super) fn open_partial_file(&self, file: &OfferedFile) -> io::Result<File> {
        let path = self.describe_partial_file(file).path;
        check_disk_space(&path)?;
        File::options()
            .create(true)
            .truncate(false)
            .write(true)
            .open(path)
    }

    /// Gives the fully written `file` its name. Fails with `InvalidData` if it is damaged.
    pub(super) fn commit_file(&self, file: &OfferedFile, handle: &File) -> io::Result<()> {
        let partial = self.describe_partial_file(file);
        sync_file(handle)?;
        partial.verify()?;
        fs::rename(partial.path, self.path.join(&file.name))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use tempfile::TempDir;
    use tidegate_core::command::{Operation, Upsert, Write};
    use tidegate_core::{CollectionSettings, Command, Metric, Timestamp};
    use tidegate_store::{Store, StoreOptions, StoreWriter};

    use super::*;

    fn apply_operation(writer: &mut StoreWriter, operation: Operation<'_>) {
        let command = Command {
            request_id: None,
            collection: "notes",
            operation,
        };
        writer
            .apply_batch(Timestamp(1), &[command.encode()])
            .remove(0)
            .unwrap();
    }

    /// Returns a store whose checkpoint has one row file of several frames, and that file.
    fn create_source(root: &TempDir) -> (StoreWriter, CheckpointFile, [OfferedFile; 1]) {
        let (_, mut writer) = Store::open(root.path(), StoreOptions::default()).unwrap();
        let settings = CollectionSettings::new(64, Metric::L2);
        apply_operation(&mut writer, Operation::CreateCollection(settings));
        let ids = Vec::from_iter((0..5000).map(|index| index.to_string()));
        let write = Write {
            upserts: ids
                .iter()
                .map(|id| Upsert::new(id, &[1.0; 64], "{}"))
                .collect(),
            ..Write::default()
        };
        apply_operation(&mut writer, Operation::Write(write));
        let file = writer.write_checkpoint(Vec::new()).unwrap().files[0].clone();
        let (name, size) = (file.name.clone(), file.size);
        (writer, file, [OfferedFile { name, size }])
    }

    fn create_download(root: &TempDir, name: &str) -> DownloadDirectory {
        let path = root.path().join(name);
        fs::create_dir(&path).unwrap();
        DownloadDirectory { path }
    }

    #[test]
    fn an_own_file_replaces_a_download_only_if_it_is_intact() {
        let root = tempfile::tempdir().unwrap();
        let (writer, own, files) = create_source(&root);
        let checkpoint = writer.get_store().get_checkpoint();
        let prepare_files =
            |name| create_download(&root, name).prepare_files(&files, checkpoint.as_deref());
        assert_eq!(prepare_files("intact").unwrap(), [own.size]);
        let mut content = fs::read(&own.path).unwrap();
        content[own.size as usize / 2] ^= 1;
        fs::write(own.path, content).unwrap();
        assert_eq!(prepare_files("damaged").unwrap(), [0]);
    }

    #[test]
    fn a_file_resumes_although_the_source_has_erased_a_row_of_its_partial_frame() {
        const PARTIAL_BYTES: usize = 400 << 10;
        let root = tempfile::tempdir().unwrap();
        let (mut writer, source_file, files) = create_source(&root);
        let directory = create_download(&root, "download");
        let handle = directory.open_partial_file(&files[0]).unwrap();
        let original = fs::read(&source_file.path).unwrap();
        handle.write_all_at(&original[..PARTIAL_BYTES], 0).unwrap();
        // Its vector precedes `PARTIAL_BYTES`, and its id follows.
        let write = Write {
            deletes: ["1000"].into(),
            ..Write::default()
        };
        apply_operation(&mut writer, Operation::Write(write));
        let timestamp = writer.write_checkpoint(Vec::new()).unwrap().timestamp;
        writer.get_store().purge_expired_rows(timestamp).unwrap();
        let erased = fs::read(&source_file.path).unwrap();
        let finish_file = |offset: usize| {
            handle.write_all_at(&erased[offset..], offset as u64)?;
            directory.commit_file(&files[0], &handle)
        };
        assert_eq!(
            finish_file(PARTIAL_BYTES).unwrap_err().kind(),
            io::ErrorKind::InvalidData
        );

        let offset = directory.prepare_files(&files, None).unwrap()[0] as usize;
        assert!((256 << 10..PARTIAL_BYTES).contains(&offset), "{offset}");
        finish_file(offset).unwrap();
        assert!(directory.is_complete(&files[0]));
    }

    #[test]
    fn a_download_that_cannot_fit_does_not_start() {
        let root = tempfile::tempdir().unwrap();
        let (name, size) = ("large.rows".into(), u64::MAX / 2);
        let result =
            create_download(&root, "download").prepare_files(&[OfferedFile { name, size }], None);
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
