//! Copies a row checkpoint from one node to another: streamed, resumable and rate-limited.
//!
//! A checkpoint is a set of files with globally unique names. The receiver therefore
//! keeps whatever it already has of a file, from an interrupted download or its own checkpoint.
//! The row store verifies the files' checksums when it installs them.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::Error;
use tidegate_store::file::{
    check_disk_space, create_directory, measure_disk, sync_directory, sync_file,
};
use tidegate_store::{Checkpoint, Store};

use crate::catch_up::{FETCH_TIMEOUT, get_leader_vote};
use crate::config::{Member, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::host::spawn_blocking;
use crate::identity::EpochStart;
use crate::raft_types::{LogId, Vote};
use crate::state_machine::{AppliedState, Snapshot};
use crate::status::TransferProgress;
use crate::transport::{Lane, Peer, Request, RequestError, Response};

const CHUNK_BYTES: u64 = 1 << 20;
const CHUNKS_IN_FLIGHT: usize = 8;
/// Flushing in small steps keeps a download from stalling the fsyncs of other files.
const FLUSH_INTERVAL_BYTES: u64 = 16 << 20;
/// How long a source keeps a superseded checkpoint after the last request for it.
const LEASE_DURATION: Duration = Duration::from_secs(30);
pub(crate) const DOWNLOAD_DIRECTORY_NAME: &str = "download";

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
    let files = checkpoint.files.iter().map(|file| OfferedFile {
        name: file.name.clone(),
        size: file.size,
    });
    let offer = CheckpointOffer {
        vote: get_leader_vote(consensus)?,
        log_state: checkpoint.log_state.clone(),
        files: files.collect(),
    };
    (context.checkpoint_leases.leases.lock()).push((checkpoint, Instant::now()));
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

/// Downloads the checkpoint of `source`, which must be newer than `committed`. Returns it with the
/// vote under which it may be installed.
pub(crate) async fn download_checkpoint(
    context: &Arc<Context>,
    source: &Member,
    committed: Option<LogId>,
) -> io::Result<(Vote, Vec<EpochStart>, Snapshot)> {
    let peer = Peer::from_member(context, source);
    let response = peer.call(Lane::CatchUp, Request::FetchCheckpointOffer, FETCH_TIMEOUT);
    let Response::CheckpointOffer(offer) = response.await.map_err(io::Error::other)? else {
        return Err(io::Error::other("the source offered no checkpoint"));
    };
    let state = AppliedState::decode(&offer.log_state)?;
    if state.last_applied <= committed {
        return Err(io::Error::other("the source's checkpoint is not newer"));
    }
    let directory = context.config.directory.join(DOWNLOAD_DIRECTORY_NAME);
    let present_sizes = {
        let (directory, files) = (directory.clone(), offer.files.clone());
        let own_checkpoint = (context.store.get_checkpoint())
            .filter(|_| !context.checksums.may_have_damaged_files());
        spawn_blocking(move || prepare_directory(own_checkpoint, &directory, &files)).await?
    };
    if (present_sizes.as_ref()).is_err_and(|error| error.kind() == io::ErrorKind::StorageFull) {
        // Each attempt takes a lease, and the source can purge only between two of them.
        tokio::time::sleep(LEASE_DURATION + LEASE_DURATION / 10).await;
    }
    let present_sizes = present_sizes?;
    let progress = TransferProgress {
        source: source.replica,
        received_bytes: present_sizes.iter().sum(),
        total_bytes: offer.files.iter().map(|file| file.size).sum(),
        remaining_time: None,
    };
    tracing::info!(
        source = format_node_id(source.replica),
        progress.total_bytes,
        progress.received_bytes,
        "downloading a checkpoint"
    );
    let mut download = Download {
        context,
        peer,
        progress,
        started_at: Instant::now(),
        fetched_bytes: 0,
    };
    for (file, present_size) in offer.files.iter().zip(present_sizes) {
        download.fetch_file(&directory, file, present_size).await?;
    }
    let synced_directory = directory.clone();
    spawn_blocking(move || sync_directory(&synced_directory)).await??;
    Ok((
        offer.vote,
        state.epoch_starts.clone(),
        state.into_snapshot(Some(directory)),
    ))
}

/// Leaves in `directory` only what is usable of `files`, and returns the bytes present of each.
/// Fails with `StorageFull` if the rest does not fit.
fn prepare_directory(
    own_checkpoint: Option<Arc<Checkpoint>>,
    directory: &Path,
    files: &[OfferedFile],
) -> io::Result<Vec<u64>> {
    create_directory(directory)?;
    for directory_entry in fs::read_dir(directory)? {
        let directory_entry = directory_entry?;
        let size = directory_entry.metadata()?.len();
        let is_usable =
            |file: &OfferedFile| directory_entry.file_name() == *file.name && size <= file.size;
        if !files.iter().any(is_usable) {
            fs::remove_file(directory_entry.path())?;
        }
    }
    let measure_file = |file: &OfferedFile| {
        if Path::new(&file.name).file_name() != Some(file.name.as_ref()) {
            return Err(io::Error::other(format!(
                "invalid file name {:?}",
                file.name
            )));
        }
        let path = directory.join(&file.name);
        let mut own_files = own_checkpoint
            .iter()
            .flat_map(|checkpoint| &checkpoint.files);
        if let Some(own) = own_files.find(|own| own.name == file.name && own.size == file.size)
            && !path.exists()
            && own.verify().is_ok()
        {
            // If the link cannot be made, the file is downloaded.
            let _ = fs::hard_link(&own.path, &path);
        }
        Ok(fs::metadata(path).map_or(0, |metadata| metadata.len()))
    };
    let present_sizes: Vec<u64> = files.iter().map(measure_file).collect::<io::Result<_>>()?;
    let total_bytes: u64 = files.iter().map(|file| file.size).sum();
    let missing_bytes = total_bytes - present_sizes.iter().sum::<u64>();
    let available_bytes = measure_disk(directory).available_bytes;
    if missing_bytes > available_bytes {
        let message = format!(
            "the checkpoint needs {missing_bytes} more bytes, and the disk has {available_bytes} free"
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(present_sizes)
}

/// Removes the files of an interrupted download, which can be what exhausts the disk.
pub(crate) async fn discard_download(context: &Context) {
    let directory = context.config.directory.join(DOWNLOAD_DIRECTORY_NAME);
    if let Ok(Err(error)) = spawn_blocking(|| fs::remove_dir_all(directory)).await
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::warn!(%error, "cannot remove the download directory");
    }
}

struct Download<'a> {
    context: &'a Context,
    peer: Peer,
    progress: TransferProgress,
    started_at: Instant,
    fetched_bytes: u64,
}

impl Download<'_> {
    async fn fetch_file(
        &mut self,
        directory: &Path,
        offered: &OfferedFile,
        mut size: u64,
    ) -> io::Result<()> {
        let path = directory.join(&offered.name);
        check_disk_space(&path)?;
        let file = Arc::new(File::options().create(true).append(true).open(path)?);
        let peer = self.peer.clone();
        let chunks = futures::stream::iter((size..offered.size).step_by(CHUNK_BYTES as usize))
            .map(|offset| fetch_chunk(peer.clone(), offered.name.clone(), offset))
            .buffered(CHUNKS_IN_FLIGHT);
        let mut chunks = pin!(chunks);
        while let Some(chunk) = chunks.try_next().await? {
            let chunk_bytes = chunk.len() as u64;
            size += chunk_bytes;
            let file = file.clone();
            spawn_blocking(move || {
                (&*file).write_all(&chunk)?;
                if size % FLUSH_INTERVAL_BYTES < chunk_bytes {
                    sync_file(&file)?;
                }
                io::Result::Ok(())
            })
            .await??;
            self.record_chunk(chunk_bytes).await;
        }
        spawn_blocking(move || sync_file(&file)).await?
    }

    /// Publishes the progress, and waits as long as the rate limit requires.
    async fn record_chunk(&mut self, chunk_bytes: u64) {
        self.fetched_bytes += chunk_bytes;
        self.progress.received_bytes += chunk_bytes;
        let rate_limit = self.context.config.transfer_bytes_per_second as f64;
        let least_duration = Duration::from_secs_f64(self.fetched_bytes as f64 / rate_limit);
        let duration = least_duration.max(self.started_at.elapsed());
        let remaining_bytes =
            (self.progress.total_bytes).saturating_sub(self.progress.received_bytes);
        let remaining_ratio = remaining_bytes as f64 / self.fetched_bytes.max(1) as f64;
        self.progress.remaining_time = Some(duration.mul_f64(remaining_ratio));
        *self.context.transfer_progress.lock() = Some(self.progress.clone());
        tokio::time::sleep_until((self.started_at + least_duration).into()).await;
    }
}

async fn fetch_chunk(peer: Peer, file_name: String, offset: u64) -> io::Result<Bytes> {
    let request = Request::FetchChunk(ChunkRequest { file_name, offset });
    match peer.call(Lane::CatchUp, request, FETCH_TIMEOUT).await {
        Ok(Response::Chunk(chunk)) => Ok(chunk),
        Ok(_) => Err(io::Error::other("the source sent no chunk")),
        Err(error) => Err(io::Error::other(error)),
    }
}

#[cfg(test)]
mod tests {
    use tidegate_store::StoreOptions;

    use super::*;

    #[test]
    fn an_own_file_replaces_a_download_only_if_it_is_intact() {
        let root = tempfile::tempdir().unwrap();
        let (store, mut writer) = Store::open(root.path(), StoreOptions::default()).unwrap();
        let own = writer.write_checkpoint(Vec::new()).unwrap().files[0].clone();
        let (name, size) = (own.name, own.size);
        let files = [OfferedFile { name, size }];
        let prepare = |name| {
            prepare_directory(store.get_checkpoint(), &root.path().join(name), &files).unwrap()
        };
        assert_eq!(prepare("intact"), [size]);
        let mut content = fs::read(&own.path).unwrap();
        content[size as usize / 2] ^= 1;
        fs::write(own.path, content).unwrap();
        assert_eq!(prepare("damaged"), [0]);
    }

    #[test]
    fn a_download_that_cannot_fit_does_not_start() {
        let directory = tempfile::tempdir().unwrap();
        let (name, size) = ("large.rows".into(), u64::MAX / 2);
        let files = [OfferedFile { name, size }];
        let error = prepare_directory(None, directory.path(), &files).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    }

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
