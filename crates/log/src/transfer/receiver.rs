//! Fetches a difference. Each attempt continues where the previous one ended, from memory after an
//! interruption and otherwise from the disk.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tidegate_core::Timestamp;
use tidegate_store::difference::{HeaderId, Spool};
use tidegate_store::file::{FileFormat, measure_disk, read_file, write_file};
use tokio::time::{Instant, sleep};

use super::fetcher::fetch_missing_versions;
use super::source::Offer;
use super::{DifferenceRequest, DifferenceResponse, LEASE_DURATION, run_ingest, run_with_lease};
use crate::catch_up::{fetch_from_source, is_interruption};
use crate::config::{Member, ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::raft_types::Vote;
use crate::state_machine::{AppliedState, Applier};
use crate::status::TransferProgress;
use crate::transport::{Peer, Request, Response};

/// Holds the source and its offer.
const LEASE_FILE_NAME: &str = "lease";
const LEASE_FORMAT: FileFormat = FileFormat {
    magic: *b"TGDLLEAS",
    version: 1,
};
/// A change of source repeats only the listing. So a source may fail for as long as that has taken,
/// and for at least this long.
const MIN_SOURCE_TIMEOUT: Duration = Duration::from_secs(1);
/// A longer time for one page is a stall, which a new listing would not repeat.
const MAX_PAGE_TIME: Duration = Duration::from_millis(200);

/// What the attempts of one transfer share.
#[derive(Default)]
pub(crate) struct Receiver {
    lease: Option<(Member, Offer)>,
    /// The start of the lease's header, until the spool has all of it.
    header: Vec<u8>,
    spool: Option<Spool>,
    /// Whether the own rows have turned out to be no base for the source's.
    has_divergent_base: bool,
    listing_time: Duration,
    /// The duration of the attempts since the last progress. A node that is itself paused or cut
    /// off gets no request from the leader, and so makes none.
    failure_time: Duration,
    has_progress: bool,
}

pub(super) async fn call_peer(
    peer: &Peer,
    request: DifferenceRequest,
) -> io::Result<DifferenceResponse> {
    match fetch_from_source(peer, Request::Difference(request)).await? {
        Response::Difference(response) => Ok(response),
        _ => Err(create_response_error()),
    }
}

pub(super) async fn fetch_bytes(peer: &Peer, request: DifferenceRequest) -> io::Result<Bytes> {
    match call_peer(peer, request).await? {
        DifferenceResponse::Bytes(bytes) => Ok(bytes),
        _ => Err(create_response_error()),
    }
}

pub(super) fn create_response_error() -> io::Error {
    io::Error::other("the source's response does not match the request")
}

impl Receiver {
    /// Continues the transfer of an earlier process, if there is one.
    pub(crate) async fn load(context: &Context) -> Self {
        let path = context.get_download_directory().join(LEASE_FILE_NAME);
        let content = run_ingest(move || read_file(&path, LEASE_FORMAT)).await;
        Self {
            lease: content
                .ok()
                .and_then(|content| postcard::from_bytes(&content).ok()),
            ..Self::default()
        }
    }

    /// Returns the source that the next attempt should continue with.
    pub(crate) fn get_preferred_source(&self) -> Option<ReplicaId> {
        let (source, _) = self.lease.as_ref()?;
        (self.failure_time < self.listing_time.max(MIN_SOURCE_TIMEOUT)).then_some(source.replica)
    }

    /// Records an attempt that has ended with `error` after `duration`.
    pub(crate) fn record_failure(&mut self, error: &io::Error, duration: Duration) {
        if !is_interruption(error) {
            *self = Self::default();
        } else if std::mem::take(&mut self.has_progress) {
            self.failure_time = Duration::ZERO;
        } else {
            self.failure_time += duration;
        }
    }

    /// Completes the spool for a state of `source` that is newer than this node's. Returns that
    /// state, with the vote under which it may be installed and the base of the spool.
    pub(crate) async fn fetch_difference(
        &mut self,
        context: &Arc<Context>,
        consensus: &Consensus,
        source: &Member,
    ) -> io::Result<(Vote, AppliedState, Timestamp)> {
        let peer = Peer::from_member(context, source);
        loop {
            let offer = self
                .acquire_lease(context, consensus, source, &peer)
                .await?;
            let renew_lease = || call_peer(&peer, DifferenceRequest::RenewLease(offer.lease));
            let fill_spool = self.fill_spool(context, consensus, source, offer);
            let result = run_with_lease(renew_lease, fill_spool).await;
            if !result.as_ref().is_err_and(is_interruption) {
                // The source can purge again. If the request is lost, the lease expires.
                let _ = call_peer(&peer, DifferenceRequest::ReleaseLease(offer.lease)).await;
                *self = Self::default();
            }
            match result {
                Ok(Some((state, base))) => return Ok((offer.vote, state, base)),
                Ok(None) => self.has_divergent_base = true,
                Err(error) if tidegate_store::file::is_out_of_space(&error) => {
                    // Each attempt makes the source list its rows, and delays its purge.
                    sleep(LEASE_DURATION).await;
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the offer of the previous attempt while `source` keeps it, and otherwise a new one.
    async fn acquire_lease(
        &mut self,
        context: &Context,
        consensus: &Consensus,
        source: &Member,
        peer: &Peer,
    ) -> io::Result<Offer> {
        if let Some(&(_, offer)) = self.lease.as_ref().filter(|(saved, _)| saved == source) {
            match call_peer(peer, DifferenceRequest::RenewLease(offer.lease)).await {
                Err(error) if !is_interruption(&error) => {}
                result => return result.map(|_| offer),
            }
        }
        // A restart then has the same base.
        consensus
            .applier
            .run_blocking(Applier::write_final_checkpoint)
            .await?;
        let base = match self.has_divergent_base || context.checksums.is_divergent() {
            true => Timestamp::ZERO,
            false => context.store.get_applied_timestamp(),
        };
        let receiver = context.get_replica();
        let response = call_peer(peer, DifferenceRequest::OpenLease { receiver, base }).await?;
        let DifferenceResponse::Offer(offer) = response else {
            return Err(create_response_error());
        };
        tracing::info!(source = format_node_id(source.replica), %base, "downloading the rows that differ");
        *self = Self {
            lease: Some((source.clone(), offer)),
            has_divergent_base: self.has_divergent_base,
            ..Self::default()
        };
        Ok(offer)
    }

    /// Returns the state of `offer` and its base once the spool is complete, or `None` if the base has
    /// diverged.
    async fn fill_spool(
        &mut self,
        context: &Arc<Context>,
        consensus: &Consensus,
        source: &Member,
        offer: Offer,
    ) -> io::Result<Option<(AppliedState, Timestamp)>> {
        if self.spool.is_none() {
            self.spool = Some(self.open_spool(context, source, offer).await?);
        }
        let state = AppliedState::decode(self.get_spool().get_log_state())?;
        if state.last_applied <= consensus.get_committed() {
            return Err(io::Error::other("the source's state is not newer"));
        }
        if !self.compare_rows(context, source, offer).await? {
            if self.get_spool().get_base() == Timestamp::ZERO {
                return Err(io::Error::other(
                    "the source's rows do not have its checksum",
                ));
            }
            tracing::warn!("the source has older rows that this node lacks; replacing all rows");
            return Ok(None);
        }
        let base = self.get_spool().get_base();
        let spool = self.get_spool();
        check_disk_space(context, spool)?;
        let initial_bytes = spool.get_received_and_total_bytes();
        let result = fetch_missing_versions(context, source, offer.lease, spool).await;
        self.has_progress |= spool.get_received_and_total_bytes() != initial_bytes;
        result?;
        let store = context.store.clone();
        self.update_spool(move |spool| spool.write_plan(&store))
            .await?;
        Ok(Some((state, base)))
    }

    /// Opens the spool of `offer`, after fetching its header unless the disk has that.
    async fn open_spool(
        &mut self,
        context: &Arc<Context>,
        source: &Member,
        offer: Offer,
    ) -> io::Result<Spool> {
        let (lease, directory) = (offer.lease, context.get_download_directory());
        let lease_path = directory.join(LEASE_FILE_NAME);
        let spool = match run_ingest(move || Spool::open(&directory, lease.header_id)).await {
            Ok(spool) => spool,
            Err(_) => {
                let header = self
                    .fetch_header(&Peer::from_member(context, source), offer)
                    .await?;
                let directory = context.get_download_directory();
                run_ingest(move || Spool::create(&directory, &header)).await?
            }
        };
        let content = postcard::to_stdvec(&(source, offer)).map_err(io::Error::other)?;
        run_ingest(move || write_file(&lease_path, LEASE_FORMAT, &content)).await?;
        Ok(spool)
    }

    async fn fetch_header(&mut self, peer: &Peer, offer: Offer) -> io::Result<Vec<u8>> {
        while self.header.len() < offer.header_bytes {
            let (lease, offset) = (offer.lease, self.header.len());
            let chunk = fetch_bytes(peer, DifferenceRequest::FetchHeader { lease, offset }).await?;
            if chunk.is_empty() {
                break;
            }
            self.header.extend_from_slice(&chunk);
            self.has_progress = true;
        }
        let header = std::mem::take(&mut self.header);
        let is_intact = HeaderId::from_header(&header) == offer.lease.header_id;
        is_intact
            .then_some(header)
            .ok_or_else(create_response_error)
    }

    /// Adds the remaining pages, and returns the result of [`Spool::finish_listing`].
    async fn compare_rows(
        &mut self,
        context: &Arc<Context>,
        source: &Member,
        offer: Offer,
    ) -> io::Result<bool> {
        let (peer, lease) = (Peer::from_member(context, source), offer.lease);
        let peer = &peer;
        let fetch_page = |cursor| async move {
            let Some(cursor) = cursor else {
                return Ok(None);
            };
            match call_peer(peer, DifferenceRequest::FetchPage { lease, cursor }).await? {
                DifferenceResponse::Page(page) => Ok(Some(page)),
                _ => Err(create_response_error()),
            }
        };
        publish_progress(context, source, self.get_spool(), None);
        let mut next_page = fetch_page(self.get_spool().get_cursor()).await?;
        while let Some(page) = next_page {
            let (started_at, store, cursor) = (
                Instant::now(),
                context.store.clone(),
                page.get_next_cursor(),
            );
            let add_page = self.update_spool(move |spool| spool.add_page(&store, &page));
            let (added, fetched) = tokio::join!(add_page, fetch_page(cursor));
            added?;
            self.has_progress = true;
            self.listing_time += started_at.elapsed().min(MAX_PAGE_TIME);
            publish_progress(context, source, self.get_spool(), None);
            next_page = fetched?;
        }
        let store = context.store.clone();
        self.update_spool(move |spool| spool.finish_listing(&store))
            .await
    }

    fn get_spool(&mut self) -> &mut Spool {
        self.spool
            .as_mut()
            .expect("the attempt has opened the spool")
    }

    /// Runs `update` on the blocking pool. After an error the spool is closed.
    async fn update_spool<T: Send + 'static>(
        &mut self,
        update: impl FnOnce(&mut Spool) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let mut spool = self.spool.take().expect("the attempt has opened the spool");
        let (output, spool) = run_ingest(move || Ok((update(&mut spool)?, spool))).await?;
        self.spool = Some(spool);
        Ok(output)
    }
}

pub(super) fn publish_progress(
    context: &Context,
    source: &Member,
    spool: &Spool,
    remaining_time: Option<Duration>,
) {
    let (received_bytes, total_bytes) = spool.get_received_and_total_bytes();
    *context.transfer_progress.lock() = Some(TransferProgress {
        source: source.replica,
        received_bytes,
        total_bytes,
        remaining_time,
    });
}

fn check_disk_space(context: &Context, spool: &Spool) -> io::Result<()> {
    let needed_bytes = spool.estimate_needed_disk_bytes();
    let available_bytes = measure_disk(&context.config.directory).available_bytes;
    if needed_bytes <= available_bytes {
        return Ok(());
    }
    let message = format!(
        "the transfer needs {needed_bytes} more bytes, and the disk has {available_bytes} free"
    );
    Err(io::Error::new(io::ErrorKind::StorageFull, message))
}
