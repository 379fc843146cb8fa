//! The destinations of a backup. Each shows the backup under its name only once it is complete.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path as ObjectPath;
use tidegate_store::file::{FileReader, FileSummary};
use tokio::task::JoinHandle;

use super::{BACKUP_FORMAT, ResumeState};
use crate::output::Output;
use crate::progress::print_message;
use crate::s3::{S3Object, ignore_absence};
use crate::staging::{check_destination, commit_file};

const DATA_SUFFIX: &str = ".partial";
const STATE_SUFFIX: &str = ".resume";
pub(super) const VERSIONS_SUFFIX: &str = ".resume-versions";

/// S3 allows 10,000 parts, and the size of a backup is unknown. With this growth they hold 3 TB.
const FIRST_PART_BYTES: usize = 8 << 20;
const PART_GROWTH_BYTES: usize = 64 << 10;
const MAX_PENDING_PARTS: usize = 8;
const MAX_PENDING_BYTES: usize = 512 << 20;

pub(super) trait Sink {
    /// Returns the smallest size of the next chunk, unless that is the last one.
    fn get_chunk_bytes(&self) -> usize {
        0
    }

    /// Appends `chunk` and empties it.
    fn write_chunk(&mut self, chunk: &mut Vec<u8>) -> Result<()>;

    /// With `--resume`, makes the chunks so far durable, and then the `state` that describes them.
    fn save_state(&mut self, _state: &mut ResumeState) -> Result<()> {
        Ok(())
    }

    fn commit(self: Box<Self>) -> Result<()>;
}

impl Sink for Output {
    fn write_chunk(&mut self, chunk: &mut Vec<u8>) -> Result<()> {
        self.file.write_all(chunk)?;
        chunk.clear();
        Ok(())
    }

    fn commit(self: Box<Self>) -> Result<()> {
        Output::commit(*self).map(drop)
    }
}

fn parse_state(bytes: &[u8]) -> Result<ResumeState> {
    serde_json::from_slice(bytes)
        .context("the file of --resume is damaged; delete it to start again")
}

pub(super) fn append_suffix(path: &Path, suffix: &str) -> PathBuf {
    let mut path = path.to_owned();
    path.as_mut_os_string().push(suffix);
    path
}

/// Returns a sink that replaces the file or object at `location`, and cannot be continued.
pub(super) fn create_sink(location: &Path) -> Result<Box<dyn Sink>> {
    Ok(match S3Object::from_location(location)? {
        Some(object) => Box::new(Upload::open(object, true, false)?.0),
        None => Box::new(Output::create(location, true)?),
    })
}

/// Returns whether the file at `path` starts with the intact frames that `summary` describes.
fn verify_prefix(path: &Path, summary: FileSummary) -> io::Result<bool> {
    let verify_frames = || {
        let mut reader = FileReader::open(path, BACKUP_FORMAT)?;
        while reader.get_summary().size_bytes < summary.size_bytes && reader.read_frame()?.is_some()
        {
        }
        io::Result::Ok(reader.get_summary() == summary)
    };
    match verify_frames() {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(false),
        result => result,
    }
}

/// A file that a later command can continue.
pub(super) struct PartialFile {
    file: File,
    destination: PathBuf,
    is_overwriting: bool,
}

impl PartialFile {
    /// Also returns the state of an earlier command, after whose bytes the file continues.
    pub fn open(destination: &Path, is_overwriting: bool) -> Result<(Self, Option<ResumeState>)> {
        check_destination(destination, is_overwriting)?;
        let (path, state_path) = [DATA_SUFFIX, STATE_SUFFIX]
            .map(|suffix| append_suffix(destination, suffix))
            .into();
        let file = File::options()
            .append(true)
            .create(true)
            .mode(0o600)
            .open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        file.try_lock()
            .with_context(|| format!("another backup is writing {}", path.display()))?;
        let mut state = match fs::read(&state_path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            bytes => Some(parse_state(&bytes?)?),
        };
        if let Some(earlier) = &state
            && !verify_prefix(&path, earlier.summary)?
        {
            print_message(format_args!(
                "{} lacks the saved bytes; starting again",
                path.display()
            ));
            fs::remove_file(state_path)?;
            state = None;
        }
        file.set_len(state.as_ref().map_or(0, |state| state.summary.size_bytes))?;
        let destination = destination.to_owned();
        Ok((
            Self {
                file,
                destination,
                is_overwriting,
            },
            state,
        ))
    }
}

impl Sink for PartialFile {
    fn write_chunk(&mut self, chunk: &mut Vec<u8>) -> Result<()> {
        self.file.write_all(chunk)?;
        chunk.clear();
        Ok(())
    }

    fn save_state(&mut self, state: &mut ResumeState) -> Result<()> {
        self.file.sync_data()?;
        let mut output = Output::create(&append_suffix(&self.destination, STATE_SUFFIX), true)?;
        output.file.write_all(&serde_json::to_vec(state)?)?;
        output.commit().map(drop)
    }

    fn commit(self: Box<Self>) -> Result<()> {
        self.file.sync_all()?;
        let path = append_suffix(&self.destination, DATA_SUFFIX);
        commit_file(&path, &self.destination, self.is_overwriting)?;
        // A small backup has saved no state.
        for suffix in [STATE_SUFFIX, VERSIONS_SUFFIX] {
            fs::remove_file(append_suffix(&self.destination, suffix)).ok();
        }
        Ok(())
    }
}

/// The store no longer has the parts of an upload, whose state for `--resume` has been deleted.
#[derive(Debug, thiserror::Error)]
#[error("the upload has been aborted, or another backup has continued it")]
pub(super) struct LostUpload;

/// A multipart upload. Dropping it aborts the upload, unless a later command can continue that.
pub(super) struct Upload {
    object: S3Object,
    id: String,
    part_ids: Vec<String>,
    /// That of all parts, the pending ones included.
    size_bytes: u64,
    pending_parts: VecDeque<JoinHandle<object_store::Result<PartId>>>,
    /// Present with `--resume`.
    state_path: Option<ObjectPath>,
    is_retained: bool,
}

impl Upload {
    /// Also returns the state of an earlier command, whose upload this one continues.
    pub fn open(
        object: S3Object,
        is_overwriting: bool,
        is_resuming: bool,
    ) -> Result<(Self, Option<ResumeState>)> {
        ensure!(
            is_overwriting || object.fetch_metadata()?.is_none(),
            "the object exists; pass --overwrite to replace it"
        );
        let S3Object {
            store,
            path,
            runtime,
        } = &object;
        let state_path =
            Some(ObjectPath::parse(format!("{path}{STATE_SUFFIX}"))?).filter(|_| is_resuming);
        let mut state = None;
        if let Some(path) = &state_path {
            let bytes = runtime.block_on(async { store.get(path).await?.bytes().await });
            state = ignore_absence(bytes)?
                .map(|bytes| parse_state(&bytes))
                .transpose()?;
        }
        let (id, part_ids) = match &state {
            Some(state) => (state.upload_id.clone(), state.part_ids.clone()),
            None => (runtime.block_on(store.create_multipart(path))?, Vec::new()),
        };
        let upload = Self {
            object,
            id,
            part_ids,
            size_bytes: state.as_ref().map_or(0, |state| state.summary.size_bytes),
            pending_parts: VecDeque::new(),
            state_path,
            is_retained: state.is_some(),
        };
        Ok((upload, state))
    }

    fn wait_for_parts(&mut self, max_pending_count: usize) -> Result<()> {
        while self.pending_parts.len() > max_pending_count {
            let part = self
                .pending_parts
                .pop_front()
                .expect("the queue is not empty");
            let result = self.object.runtime.block_on(part)?;
            let part = result.or_else(|error| self.handle_error(error))?;
            self.part_ids.push(part.content_id);
        }
        Ok(())
    }

    /// Fails with [`LostUpload`] if `error` shows that no later command can continue the upload.
    fn handle_error<T>(&mut self, error: object_store::Error) -> Result<T> {
        // The library has no variant for that code.
        match matches!(error, object_store::Error::NotFound { .. })
            || error.to_string().contains("<Code>InvalidPart</Code>")
        {
            true => self.abandon_upload(),
            false => Err(error.into()),
        }
    }

    fn abandon_upload<T>(&mut self) -> Result<T> {
        self.is_retained = false;
        self.delete_state()?;
        Err(LostUpload.into())
    }

    fn delete_state(&self) -> Result<()> {
        if let Some(state_path) = &self.state_path {
            let S3Object {
                store,
                path,
                runtime,
            } = &self.object;
            let versions_path = ObjectPath::parse(format!("{path}{VERSIONS_SUFFIX}"))?;
            for path in [state_path, &versions_path] {
                ignore_absence(runtime.block_on(store.delete(path)))?;
            }
        }
        Ok(())
    }

    fn count_parts(&self) -> usize {
        self.part_ids.len() + self.pending_parts.len()
    }
}

impl Sink for Upload {
    fn get_chunk_bytes(&self) -> usize {
        FIRST_PART_BYTES + self.count_parts() * PART_GROWTH_BYTES
    }

    fn write_chunk(&mut self, chunk: &mut Vec<u8>) -> Result<()> {
        self.wait_for_parts((MAX_PENDING_BYTES / chunk.len()).clamp(1, MAX_PENDING_PARTS) - 1)?;
        self.size_bytes += chunk.len() as u64;
        let bytes = std::mem::replace(chunk, Vec::with_capacity(chunk.len() * 9 / 8));
        let (store, path) = (self.object.store.clone(), self.object.path.clone());
        let (id, index) = (self.id.clone(), self.count_parts());
        let upload = async move { store.put_part(&path, &id, index, bytes.into()).await };
        self.pending_parts
            .push_back(self.object.runtime.spawn(upload));
        Ok(())
    }

    fn save_state(&mut self, state: &mut ResumeState) -> Result<()> {
        let Some(path) = self.state_path.clone() else {
            return Ok(());
        };
        self.wait_for_parts(0)?;
        (state.upload_id, state.part_ids) = (self.id.clone(), self.part_ids.clone());
        self.is_retained = true;
        let S3Object { store, runtime, .. } = &self.object;
        runtime.block_on(store.put(&path, serde_json::to_vec(state)?.into()))?;
        Ok(())
    }

    fn commit(mut self: Box<Self>) -> Result<()> {
        self.wait_for_parts(0)?;
        let parts = self
            .part_ids
            .drain(..)
            .map(|content_id| PartId { content_id })
            .collect();
        let S3Object {
            store,
            path,
            runtime,
        } = &self.object;
        let result = runtime.block_on(store.complete_multipart(path, &self.id, parts));
        result.or_else(|error| self.handle_error(error))?;
        self.is_retained = true;
        // Some stores accept the completion of an upload that another command has completed.
        if self.state_path.is_some()
            && self.object.fetch_metadata()?.map(|object| object.size) != Some(self.size_bytes)
        {
            return self.abandon_upload();
        }
        self.delete_state()
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        if !self.is_retained {
            self.pending_parts.iter().for_each(JoinHandle::abort);
            let S3Object {
                store,
                path,
                runtime,
            } = &self.object;
            // After a failure the parts stay until a lifecycle rule of the bucket removes them.
            runtime.block_on(store.abort_multipart(path, &self.id)).ok();
        }
    }
}
