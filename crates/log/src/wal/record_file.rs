//! Keeps a replica's [`FlushRecord`] in a memory file system, so that it outlives the process and
//! is never rolled back together with the data directory.
//!
//! A machine has one file for each advertised URL. No node removes another one's: its log may be on
//! a volume that is not mounted, and the file may be the only evidence of a rollback.
//!
//! The node writes its cluster id, term, last log position and fence after each flush of the log,
//! and before it acknowledges that flush. At a start, the record proves that the disk is current if
//! it matches the last flush in the log, or the one before, because the process can die between a
//! flush and its record. Otherwise the node erases the fence, so another restart proves nothing either.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::config::{Member, ReplicaId};
use crate::rejoin::{Fence, FlushRecord, FlushedState, RecordId};

const FORMAT_VERSION: u32 = 2;

#[derive(Serialize, Deserialize)]
struct Content {
    format_version: u32,
    /// Release 0.3.0 removes the file once this path does not exist.
    log_directory: Vec<u8>,
    id: RecordId,
    record: FlushRecord,
    confirmations: BTreeMap<ReplicaId, RecordId>,
}

struct State {
    content: Content,
    /// How often each peer has named a record that is not confirmed.
    revocation_counts: BTreeMap<ReplicaId, u64>,
}

pub(crate) struct RecordFile {
    pub(super) path: PathBuf,
    /// The replica that owns the record.
    pub(super) replica: ReplicaId,
    file: File,
    state: Mutex<State>,
    /// Makes an admitted node ask now for the records that it has not confirmed.
    pub(crate) wakeup: watch::Sender<()>,
}

impl RecordFile {
    /// Opens or creates the file in `directory` for `member`, whose log is in `log_directory`.
    pub(crate) fn open(
        directory: &Path,
        member: &Member,
        log_directory: &Path,
    ) -> io::Result<Self> {
        tidegate_store::file::create_directory(log_directory)?;
        create_private_directory(directory)?;
        let path = directory.join(format_file_name(member));
        let mut content = read_content(&path).unwrap_or_else(|| Content {
            format_version: FORMAT_VERSION,
            log_directory: Vec::new(),
            id: rand::random(),
            record: FlushRecord::default(),
            confirmations: BTreeMap::new(),
        });
        content.log_directory = log_directory.canonicalize()?.into_os_string().into_vec();
        let mut options = File::options();
        let record_file = Self {
            file: options.write(true).create(true).open(&path)?,
            path,
            replica: member.replica,
            state: Mutex::new(State {
                content,
                revocation_counts: BTreeMap::new(),
            }),
            wakeup: watch::Sender::default(),
        };
        // The first write allocates the file's page, so a full file system fails no later one.
        let written = record_file.write_content(&record_file.state.lock().content);
        if written.is_err() {
            fs::remove_file(&record_file.path)?;
        }
        written.map(|()| record_file)
    }

    pub(super) fn get_flushed_state(&self) -> FlushedState {
        self.state.lock().content.record.state
    }

    pub(crate) fn get_id(&self) -> RecordId {
        self.state.lock().content.id
    }

    /// Returns the stored fence if the stored state is among the log's `recent_states`, and
    /// otherwise erases it and the confirmations. Then records the log's `current` state.
    pub(super) fn verify_log(
        &self,
        recent_states: &[FlushedState],
        current: FlushedState,
    ) -> io::Result<Option<Fence>> {
        let content = &mut self.state.lock().content;
        let fence = content.record.find_fence(recent_states);
        if fence.is_none() {
            content.confirmations.clear();
        }
        content.record = FlushRecord {
            state: current,
            fence,
        };
        self.write_content(content).map(|()| fence)
    }

    pub(super) fn record_flush(&self, state: FlushedState, fence: Option<Fence>) -> io::Result<()> {
        let content = &mut self.state.lock().content;
        content.record = FlushRecord { state, fence };
        self.write_content(content)
    }

    pub(crate) fn list_confirmations(&self) -> BTreeMap<ReplicaId, RecordId> {
        self.state.lock().content.confirmations.clone()
    }

    pub(crate) fn has_confirmation(&self, peer: ReplicaId) -> bool {
        self.state.lock().content.confirmations.contains_key(&peer)
    }

    pub(crate) fn get_revocation_count(&self, peer: ReplicaId) -> u64 {
        *self.state.lock().revocation_counts.entry(peer).or_default()
    }

    /// Confirms `record_id`, unless `peer` has named another record since the report was
    /// requested, at `revocation_count`.
    pub(crate) fn confirm_record(
        &self,
        peer: ReplicaId,
        record_id: RecordId,
        revocation_count: u64,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.revocation_counts.get(&peer) == Some(&revocation_count) {
            state.content.confirmations.insert(peer, record_id);
        }
        self.write_content(&state.content)
    }

    /// Revokes the confirmation of any record of `peer` other than `record_id`.
    pub(crate) fn revoke_other_records(
        &self,
        peer: ReplicaId,
        record_id: Option<RecordId>,
    ) -> io::Result<()> {
        let mut state = self.state.lock();
        if record_id.is_none() || state.content.confirmations.get(&peer) != record_id.as_ref() {
            // An old rejoin entry can revoke the peer's current record, which is then confirmed again.
            if state.content.confirmations.remove(&peer).is_some() {
                self.wakeup.send_replace(());
            }
            state
                .revocation_counts
                .entry(peer)
                .and_modify(|count| *count += 1);
        }
        self.write_content(&state.content)
    }

    /// Revokes every confirmation, and discards the reports that have been requested.
    pub(crate) fn revoke_all_records(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.content.confirmations.clear();
        for count in state.revocation_counts.values_mut() {
            *count += 1;
        }
        self.wakeup.send_replace(());
        self.write_content(&state.content)
    }

    /// Revokes the confirmations of all records other than `records`.
    pub(crate) fn retain_confirmations(
        &self,
        records: &BTreeMap<ReplicaId, RecordId>,
    ) -> io::Result<()> {
        let content = &mut self.state.lock().content;
        content
            .confirmations
            .retain(|peer, id| records.get(peer) == Some(id));
        self.write_content(content)
    }

    /// Replaces the content with one system call, which a signal does not tear.
    fn write_content(&self, content: &Content) -> io::Result<()> {
        let bytes = postcard::to_stdvec(content).map_err(io::Error::other)?;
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
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    let metadata = fs::symlink_metadata(directory)?;
    let is_owned = metadata.uid() == rustix::process::geteuid().as_raw();
    if !(metadata.is_dir() && is_owned && metadata.mode() & 0o077 == 0) {
        let message = format!("{directory:?} is not a directory of this user with mode 0700");
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
    }
    Ok(())
}
