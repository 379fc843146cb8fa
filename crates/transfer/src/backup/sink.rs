//! The destinations of a backup. Each shows the backup under its name only once it is complete.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tidegate_store::file::{FileReader, FileSummary};

use super::multipart::Upload;
use super::{BACKUP_FORMAT, ResumeState};
use crate::output::Output;
use crate::progress::print_message;
use crate::s3::{S3Object, is_s3_url};
use crate::staging::{check_destination, commit_file};

const DATA_SUFFIX: &str = ".partial";
pub(super) const STATE_SUFFIX: &str = ".resume";
pub(super) const VERSIONS_SUFFIX: &str = ".resume-versions";

const FILE_SAVE_INTERVAL_BYTES: u64 = 512 << 20;

pub(super) trait Sink {
    /// Precedes each segment, and so the first chunk. The remaining bytes are unlikely to exceed
    /// `max_size_bytes`.
    fn announce_size(&mut self, _max_size_bytes: u64) {}

    fn write_chunk(&mut self, chunk: &[u8]) -> Result<()>;

    /// Returns after how many bytes a state is due at the latest, or `None` if saving one now would
    /// be expensive.
    fn get_max_save_interval_bytes(&self) -> Option<u64> {
        Some(FILE_SAVE_INTERVAL_BYTES)
    }

    /// With `--resume`, makes the chunks so far durable, and then the `state` that describes them.
    fn save_state(&mut self, _state: &mut ResumeState) -> Result<()> {
        Ok(())
    }

    fn commit(self: Box<Self>) -> Result<()>;
}

impl Sink for Output {
    fn write_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        Ok(self.file.write_all(chunk)?)
    }

    fn commit(self: Box<Self>) -> Result<()> {
        Output::commit(*self).map(drop)
    }
}

pub(super) fn parse_state(bytes: &[u8]) -> Result<ResumeState> {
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
    Ok(match is_s3_url(location) {
        true => Box::new(Upload::open(S3Object::from_url(location)?, true, false)?.0),
        false => Box::new(Output::create(location, true)?),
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
    fn write_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        Ok(self.file.write_all(chunk)?)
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
