//! Keeps a replica's [`FlushRecord`] in a memory file system, so that it outlives the process and
//! is never rolled back together with the data directory.
//!
//! A machine has one file for each advertised URL. Removing a file is always safe.

use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};

use crate::config::Member;
use crate::rejoin::{Fence, FlushRecord, FlushedState};

const FORMAT_VERSION: u32 = 1;

/// Selects the file of one replica.
pub(crate) struct RecordLocation {
    pub(crate) directory: PathBuf,
    pub(crate) member: Member,
}

#[derive(Serialize, Deserialize)]
struct Content {
    format_version: u32,
    /// The file is obsolete once this path no longer exists.
    log_directory: Vec<u8>,
    record: FlushRecord,
}

pub(super) struct RecordFile {
    file: File,
    content: Content,
}

impl RecordFile {
    /// Opens the file for the log in `log_directory`, whose state is `current`. The stored fence
    /// is kept only if the stored state is among `recent_states`.
    pub(super) fn open(
        location: &RecordLocation,
        log_directory: &Path,
        recent_states: &[FlushedState],
        current: FlushedState,
    ) -> io::Result<Self> {
        create_private_directory(&location.directory)?;
        remove_obsolete_files(&location.directory)?;
        let path = location.directory.join(format_file_name(&location.member));
        let fence = read_content(&path).and_then(|old| old.record.find_fence(recent_states));
        let mut options = File::options();
        let mut record_file = Self {
            file: options.write(true).create(true).open(path)?,
            content: Content {
                format_version: FORMAT_VERSION,
                log_directory: log_directory.canonicalize()?.into_os_string().into_vec(),
                record: FlushRecord::default(),
            },
        };
        record_file.write(current, fence)?;
        Ok(record_file)
    }

    pub(super) fn get_fence(&self) -> Option<Fence> {
        self.content.record.fence
    }

    /// Replaces the record with one system call, which a signal does not tear.
    pub(super) fn write(&mut self, state: FlushedState, fence: Option<Fence>) -> io::Result<()> {
        self.content.record = FlushRecord { state, fence };
        let bytes = postcard::to_stdvec(&self.content).map_err(io::Error::other)?;
        self.file.write_all_at(&bytes, 0)
    }
}

fn format_file_name(member: &Member) -> String {
    let url_hash = digest(&SHA256, member.url.as_bytes());
    let prefix = url_hash.as_ref().first_chunk().expect("32 bytes");
    format!("r{}-{:032x}", member.replica, u128::from_be_bytes(*prefix))
}

fn read_content(path: &Path) -> Option<Content> {
    let content: Content = postcard::from_bytes(&fs::read(path).ok()?).ok()?;
    (content.format_version == FORMAT_VERSION).then_some(content)
}

/// The parent is writable by all users, and a forged record would admit an old disk.
fn create_private_directory(directory: &Path) -> io::Result<()> {
    (DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
    let metadata = fs::symlink_metadata(directory)?;
    let is_owned = metadata.uid() == rustix::process::geteuid().as_raw();
    if !(metadata.is_dir() && is_owned && metadata.mode() & 0o077 == 0) {
        let message = format!("{directory:?} is not a directory of this user with mode 0700");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}

fn remove_obsolete_files(directory: &Path) -> io::Result<()> {
    let is_obsolete =
        |content: Content| !Path::new(OsStr::from_bytes(&content.log_directory)).exists();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if read_content(&path).is_some_and(is_obsolete) {
            // Another starting node may have removed it already.
            let _ = fs::remove_file(path);
        }
    }
    Ok(())
}
