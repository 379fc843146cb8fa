//! One attempt to download a checkpoint. It continues where the previous one ended.

use std::io;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tidegate_store::file::{sync_directory, sync_file};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    CHUNK_BYTES, CheckpointOffer, ChunkRequest, DownloadDirectory, DownloadRetries, LEASE_DURATION,
    OfferedFile,
};
use crate::catch_up::{fetch_from_source, is_interruption};
use crate::config::{Member, format_node_id};
use crate::context::Context;
use crate::host::spawn_blocking;
use crate::raft_types::{LogId, Vote};
use crate::state_machine::AppliedState;
use crate::status::TransferProgress;
use crate::transfer::run_with_lease;
use crate::transport::{Peer, Request, Response};

const CHUNKS_IN_FLIGHT: usize = 8;
/// Flushing in small steps keeps a download from stalling the fsyncs of other files.
const FLUSH_INTERVAL_BYTES: u64 = 16 << 20;
/// The idle time for which a download may make up above its rate limit.
const MAX_RATE_CREDIT: Duration = Duration::from_secs(1);

/// Downloads a checkpoint of `source` that is newer than `committed`. Returns it with the vote under
/// which it may be installed.
///
/// After an interruption, that is the checkpoint of the previous attempt while the source keeps it.
/// Otherwise it is the newest one, which shares most of its files.
pub(crate) async fn download_checkpoint(
    context: &Arc<Context>,
    source: &Member,
    committed: Option<LogId>,
    retries: &mut DownloadRetries,
) -> io::Result<(Vote, AppliedState)> {
    let peer = Peer::from_member(context, source);
    let directory = DownloadDirectory::new(context);
    let saved = directory.run_blocking(DownloadDirectory::read_offer).await;
    let (offer, is_new) = match saved {
        Ok((saved_source, offer))
            if !retries.needs_new_offer
                && saved_source == *source
                && decode_newer_state(&offer, committed).is_ok()
                && renew_lease(&peer, &offer).await? =>
        {
            (offer, false)
        }
        _ => match fetch_from_source(&peer, Request::FetchCheckpointOffer).await? {
            Response::CheckpointOffer(offer) => (offer, true),
            _ => return Err(io::Error::other("the source offered no checkpoint")),
        },
    };
    let state = decode_newer_state(&offer, committed)?;
    let offer = Arc::new(offer);
    let present_sizes = prepare_directory(context, &peer, &offer).await?;
    let progress = TransferProgress {
        source: source.replica,
        received_bytes: present_sizes.iter().sum(),
        total_bytes: offer.files.iter().map(|file| file.size).sum(),
        remaining_time: None,
    };
    *context.transfer_progress.lock() = Some(progress.clone());
    if progress.received_bytes == 0 {
        *retries = DownloadRetries::default();
    }
    let source_id = format_node_id(source.replica);
    if is_new {
        let (source, offer) = (source.clone(), offer.clone());
        directory
            .run_blocking(move |directory| directory.write_offer(&source, &offer))
            .await?;
        tracing::info!(
            source = source_id,
            progress.total_bytes,
            progress.received_bytes,
            "downloading a checkpoint"
        );
    } else {
        tracing::info!(
            source = source_id,
            progress.received_bytes,
            "resuming the download"
        );
    }
    let download = Download {
        context,
        peer: &peer,
        offer: &offer,
        directory: &directory,
        progress,
        retries,
        started_at: Instant::now(),
        last_chunk_at: Instant::now(),
        next_chunk_at: Instant::now(),
        fetched_bytes: 0,
    };
    run_with_lease(
        || renew_lease(&peer, &offer),
        download.fetch_files(present_sizes),
    )
    .await?;
    Ok((offer.vote, state))
}

fn decode_newer_state(
    offer: &CheckpointOffer,
    committed: Option<LogId>,
) -> io::Result<AppliedState> {
    let state = AppliedState::decode(&offer.log_state)?;
    if state.last_applied <= committed {
        return Err(io::Error::other("the source's checkpoint is not newer"));
    }
    Ok(state)
}

/// Returns the bytes present of each file of `offer`.
async fn prepare_directory(
    context: &Context,
    peer: &Peer,
    offer: &Arc<CheckpointOffer>,
) -> io::Result<Vec<u64>> {
    let own_checkpoint = context
        .store
        .get_checkpoint()
        .filter(|_| !context.checksums.may_have_damaged_files());
    let (directory, shared_offer) = (DownloadDirectory::new(context), offer.clone());
    let prepare = directory.run_blocking(move |directory| {
        directory.prepare_files(&shared_offer.files, own_checkpoint.as_deref())
    });
    match run_with_lease(|| renew_lease(peer, offer), prepare).await {
        Err(error) if tidegate_store::file::is_out_of_space(&error) => {
            // Each attempt takes a lease, and the source can purge only between two of them.
            sleep(LEASE_DURATION + LEASE_DURATION / 10).await;
            Err(error)
        }
        result => result,
    }
}

/// Returns whether the source still keeps the checkpoint of `offer`. It requests the empty chunk at
/// the end of the manifest, which no other checkpoint has.
async fn renew_lease(peer: &Peer, offer: &CheckpointOffer) -> io::Result<bool> {
    let manifest = offer.files.last().ok_or(io::ErrorKind::InvalidData)?;
    match fetch_chunk(peer, manifest, manifest.size).await {
        Err(error) if is_interruption(&error) => Err(error),
        result => Ok(result.is_ok()),
    }
}

struct Download<'a> {
    context: &'a Context,
    peer: &'a Peer,
    offer: &'a CheckpointOffer,
    directory: &'a DownloadDirectory,
    retries: &'a mut DownloadRetries,
    progress: TransferProgress,
    started_at: Instant,
    last_chunk_at: Instant,
    /// When the rate limit permits the next chunk.
    next_chunk_at: Instant,
    fetched_bytes: u64,
}

impl Download<'_> {
    async fn fetch_files(mut self, present_sizes: Vec<u64>) -> io::Result<()> {
        for (file, present_size) in self.offer.files.iter().zip(present_sizes) {
            self.fetch_file(file, present_size).await?;
        }
        self.directory
            .run_blocking(|directory| sync_directory(&directory.path))
            .await
    }

    async fn fetch_file(&mut self, offered: &OfferedFile, mut offset: u64) -> io::Result<()> {
        let file = offered.clone();
        let open_file = self.directory.run_blocking(move |directory| {
            let is_missing = !directory.is_complete(&file);
            is_missing
                .then(|| directory.open_partial_file(&file))
                .transpose()
        });
        let Some(handle) = open_file.await?.map(Arc::new) else {
            return Ok(());
        };
        let peer = self.peer;
        let chunks = futures::stream::iter((offset..offered.size).step_by(CHUNK_BYTES as usize))
            .map(|offset| fetch_chunk(peer, offered, offset))
            .buffered(CHUNKS_IN_FLIGHT);
        let mut chunks = pin!(chunks);
        while let Some(chunk) = chunks.try_next().await? {
            let (handle, chunk_bytes) = (handle.clone(), chunk.len() as u64);
            spawn_blocking(move || {
                handle.write_all_at(&chunk, offset)?;
                if (offset + chunk_bytes) % FLUSH_INTERVAL_BYTES < chunk_bytes {
                    sync_file(&handle)?;
                }
                io::Result::Ok(())
            })
            .await??;
            offset += chunk_bytes;
            self.record_chunk(chunk_bytes).await;
        }
        // Another lease may have served the file after an erasure of rows that this checkpoint needs.
        if !renew_lease(peer, self.offer).await? {
            return Err(io::Error::other("the source has released the checkpoint"));
        }
        let file = offered.clone();
        self.directory
            .run_blocking(move |directory| directory.commit_file(&file, &handle))
            .await
    }

    /// Publishes the progress, and waits as long as the rate limit requires.
    async fn record_chunk(&mut self, chunk_bytes: u64) {
        self.retries.record_chunk(self.last_chunk_at.elapsed());
        self.last_chunk_at = Instant::now();
        self.fetched_bytes += chunk_bytes;
        self.progress.received_bytes += chunk_bytes;
        let remaining_bytes = self
            .progress
            .total_bytes
            .saturating_sub(self.progress.received_bytes);
        let rate_limit = self.context.config.transfer_bytes_per_second as f64;
        let unusable_credit = self.next_chunk_at.elapsed().saturating_sub(MAX_RATE_CREDIT);
        self.next_chunk_at +=
            unusable_credit + Duration::from_secs_f64(chunk_bytes as f64 / rate_limit);
        let duration = self.next_chunk_at.max(Instant::now()) - self.started_at;
        let remaining_ratio = remaining_bytes as f64 / self.fetched_bytes.max(1) as f64;
        self.progress.remaining_time = Some(duration.mul_f64(remaining_ratio));
        *self.context.transfer_progress.lock() = Some(self.progress.clone());
        sleep_until(self.next_chunk_at).await;
    }
}

async fn fetch_chunk(peer: &Peer, file: &OfferedFile, offset: u64) -> io::Result<Bytes> {
    let file_name = file.name.clone();
    match fetch_from_source(
        peer,
        Request::FetchChunk(ChunkRequest { file_name, offset }),
    )
    .await?
    {
        Response::Chunk(chunk) => Ok(chunk),
        _ => Err(io::Error::other("the source sent no chunk")),
    }
}
