//! Copies a row checkpoint from one node to another, below cluster version 4.
//!
//! A checkpoint is a set of files with globally unique names. The receiver therefore
//! keeps whatever it already has of a file, from an interrupted download or its own checkpoint.
//! This file has the messages and the source's side.

mod directory;
mod download;
mod retries;

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterVersion, Error};
use tidegate_store::{Checkpoint, Store};

pub(crate) use self::directory::DownloadDirectory;
pub(crate) use self::download::download_checkpoint;
pub(crate) use self::retries::DownloadRetries;
use super::LEASE_DURATION;
use crate::catch_up::get_leader_vote;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::host::spawn_blocking;
use crate::raft_types::Vote;
use crate::transport::RequestError;

const CHUNK_BYTES: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct OfferedFile {
    name: String,
    size: u64,
}

/// A checkpoint that its source keeps available.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct CheckpointOffer {
    pub(crate) vote: Vote,
    log_state: Vec<u8>,
    files: Vec<OfferedFile>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChunkRequest {
    file_name: String,
    offset: u64,
}

/// The checkpoints that peers are downloading, each with the time of its last use.
#[derive(Default)]
pub(crate) struct CheckpointLeases {
    leases: Mutex<Vec<(Arc<Checkpoint>, Instant)>>,
}

impl CheckpointLeases {
    pub(crate) fn expire(&self, store: &Store, now: Instant) {
        let is_expired = |(_, used_at): &mut (_, Instant)| now >= *used_at + LEASE_DURATION;
        if self.leases.lock().extract_if(.., is_expired).count() > 0 {
            // A checkpoint removes the files that only those leases kept.
            store.request_checkpoint();
        }
    }

    /// Returns the path and size of `file_name`, and renews the leases that have it.
    fn find_file(&self, file_name: &str) -> Option<(PathBuf, u64)> {
        let mut found = None;
        for (checkpoint, used_at) in self.leases.lock().iter_mut() {
            if let Some(file) = checkpoint.files.iter().find(|file| file.name == file_name) {
                *used_at = Instant::now();
                found = Some((file.path.clone(), file.size));
            }
        }
        found
    }
}

pub(crate) fn offer_checkpoint(
    context: &Context,
    consensus: &Consensus,
) -> Result<CheckpointOffer, RequestError> {
    let checkpoint = context
        .store
        .get_checkpoint()
        .ok_or(RequestError::Recovering)?;
    // The version is read after the checkpoint, whose format depends on it.
    if context.required_version.get() >= ClusterVersion::V4 {
        return Err(RequestError::Recovering);
    }
    let files = checkpoint.files.iter().map(|file| OfferedFile {
        name: file.name.clone(),
        size: file.size,
    });
    let offer = CheckpointOffer {
        vote: get_leader_vote(consensus)?,
        log_state: checkpoint.log_state.clone(),
        files: files.collect(),
    };
    context
        .checkpoint_leases
        .leases
        .lock()
        .push((checkpoint, Instant::now()));
    Ok(offer)
}

pub(crate) async fn read_chunk(context: &Context, request: ChunkRequest) -> Result<Bytes, Error> {
    let ChunkRequest { file_name, offset } = request;
    let file = context.checkpoint_leases.find_file(&file_name);
    let read = move || {
        let (path, size) = file.ok_or(io::ErrorKind::NotFound)?;
        let mut chunk = vec![0; size.saturating_sub(offset).min(CHUNK_BYTES) as usize];
        File::open(path)?.read_exact_at(&mut chunk, offset)?;
        Ok(Bytes::from(chunk))
    };
    let result: io::Result<Bytes> = spawn_blocking(read).await.unwrap_or_else(|e| Err(e.into()));
    result.map_err(|error| Error::unavailable(format!("cannot read {file_name}: {error}")))
}

#[cfg(test)]
mod tests {
    use tidegate_store::StoreOptions;

    use super::*;

    #[test]
    fn the_end_of_a_lease_removes_the_files_of_a_superseded_checkpoint() {
        let root = tempfile::tempdir().unwrap();
        let (store, mut writer) = Store::open(root.path(), StoreOptions::default()).unwrap();
        let (leases, now) = (CheckpointLeases::default(), Instant::now());
        let checkpoint = writer.write_checkpoint(Vec::new()).unwrap();
        let path = checkpoint.files[0].path.clone();
        leases.leases.lock().push((checkpoint, now));
        writer.write_checkpoint(Vec::new()).unwrap();
        leases.expire(&store, now);
        assert!(path.exists() && !writer.is_checkpoint_due());
        leases.expire(&store, now + LEASE_DURATION);
        assert!(writer.is_checkpoint_due());
        writer.write_checkpoint(Vec::new()).unwrap();
        assert!(!path.exists());
    }
}
