//! Fetches the missing versions of a spool from several peers, within the rate limit.
//!
//! Each peer has a few workers that take batches from the spool, so a faster peer serves more. Only
//! the source keeps the versions that have been overwritten since its lease began, so it serves
//! what the others lack.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tidegate_store::difference::{Spool, VersionBatch, read_versions};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::receiver::{fetch_bytes, publish_progress};
use super::source::LeaseId;
use super::{DifferenceRequest, run_ingest};
use crate::config::Member;
use crate::context::Context;
use crate::transport::Peer;

/// The most followers that serve rows besides the source.
const MAX_FOLLOWER_COUNT: usize = 2;
const WORKERS_PER_PEER: usize = 6;

struct Fetcher<'a> {
    context: &'a Arc<Context>,
    source: &'a Member,
    lease: LeaseId,
    /// Whether the spool replaces own rows, of which most are usually equal to the source's.
    is_replacing_rows: bool,
    started_at: Instant,
    initial_bytes: u64,
    spool: Mutex<&'a mut Spool>,
    /// When the rate limit permits the next batch.
    next_batch_at: Mutex<Instant>,
    /// Set by a failure of the source or the disk. Running batches are still completed.
    failure: CancellationToken,
}

/// Completes `spool`. After an error it has everything that has arrived.
pub(super) async fn fetch_missing_versions(
    context: &Arc<Context>,
    source: &Member,
    lease: LeaseId,
    spool: &mut Spool,
) -> io::Result<()> {
    publish_progress(context, source, spool, None);
    let fetcher = Fetcher {
        context,
        source,
        lease,
        is_replacing_rows: spool.get_base() < context.store.get_applied_timestamp(),
        started_at: Instant::now(),
        initial_bytes: spool.get_received_and_total_bytes().0,
        spool: Mutex::new(spool),
        next_batch_at: Mutex::new(Instant::now()),
        failure: CancellationToken::new(),
    };
    let followers = choose_followers(context, source);
    let mut workers = Vec::new();
    for _ in 0..WORKERS_PER_PEER {
        workers.push(fetcher.run_worker(None));
        for follower in &followers {
            workers.push(fetcher.run_worker(Some(follower)));
        }
    }
    join_all(workers).await.into_iter().collect()
}

/// Prefers this node's zone. The choice differs between nodes, which spreads the load.
fn choose_followers(context: &Arc<Context>, source: &Member) -> Vec<Peer> {
    let own = &context.config.member;
    let live_voters = context.gossip.list_live_voters();
    let excluded = [
        Some(own.replica),
        Some(source.replica),
        context.view.borrow().leader,
    ];
    let mut members = context.list_members();
    members.retain(|member| {
        live_voters.contains(&member.replica) && !excluded.contains(&Some(member.replica))
    });
    members.sort_by_key(|member| {
        (
            member.zone != own.zone,
            member.replica.wrapping_sub(own.replica),
        )
    });
    let members = members.iter().take(MAX_FOLLOWER_COUNT);
    members
        .map(|member| Peer::from_member(context, member))
        .collect()
}

/// Adds to `batch` those of its missing versions that `peer` has.
async fn fetch_versions(
    peer: &Peer,
    lease: Option<LeaseId>,
    batch: &mut VersionBatch,
) -> io::Result<()> {
    let versions = batch.list_missing_versions();
    if versions.is_empty() {
        return Ok(());
    }
    let rows = fetch_bytes(peer, DifferenceRequest::FetchVersions { lease, versions }).await?;
    update_batch(batch, move |batch| {
        batch.add_rows(&rows).map_err(io::Error::other)
    })
    .await
}

/// Runs `update` on the blocking pool.
async fn update_batch(
    batch: &mut VersionBatch,
    update: impl FnOnce(&mut VersionBatch) -> io::Result<()> + Send + 'static,
) -> io::Result<()> {
    let mut owned = std::mem::take(batch);
    let result;
    (result, *batch) = run_ingest(move || Ok((update(&mut owned), owned))).await?;
    result
}

impl Fetcher<'_> {
    /// Fetches batches, first from `follower` if there is one, until none is left or that fails.
    async fn run_worker(&self, follower: Option<&Peer>) -> io::Result<()> {
        let take_batch = || self.spool.lock().take_batch();
        while let Some(mut batch) = take_batch() {
            let fetched = self.fetch_batch(follower, &mut batch).await;
            let directory = self.context.get_download_directory();
            let saved = update_batch(&mut batch, move |batch| {
                Spool::save_batch(&directory, batch)
            })
            .await;
            self.return_batch(batch);
            let should_continue = saved.and(fetched).inspect_err(|_| self.failure.cancel())?;
            if !should_continue {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether the worker should take another batch.
    async fn fetch_batch(
        &self,
        follower: Option<&Peer>,
        batch: &mut VersionBatch,
    ) -> io::Result<bool> {
        let wait = sleep_until(self.reserve_bandwidth(batch.get_size_bytes()));
        if self.failure.run_until_cancelled(wait).await.is_none() {
            return Ok(false);
        }
        if self.is_replacing_rows {
            let store = self.context.store.clone();
            let add_own_rows = move |batch: &mut VersionBatch| {
                let rows = read_versions(&store.pin_latest(), &batch.list_missing_versions());
                batch.add_rows(&rows).map_err(io::Error::other)
            };
            update_batch(batch, add_own_rows).await?;
        }
        let is_follower_available = match follower {
            Some(peer) => fetch_versions(peer, None, batch).await.is_ok(),
            None => true,
        };
        let source = Peer::from_member(self.context, self.source);
        fetch_versions(&source, Some(self.lease), batch).await?;
        if !batch.list_missing_versions().is_empty() {
            return Err(io::Error::other(
                "the source cannot read a row, which its log names; delete that row, or without a \
                 quorum accept the damage as docs/internals/storage.md describes",
            ));
        }
        Ok(is_follower_available)
    }

    /// Returns when the rate limit permits a batch of `size_bytes`.
    fn reserve_bandwidth(&self, size_bytes: u64) -> Instant {
        let rate_limit = self.context.config.transfer_bytes_per_second as f64;
        let mut next_batch_at = self.next_batch_at.lock();
        let start = Instant::now().max(*next_batch_at);
        *next_batch_at = start + Duration::from_secs_f64(size_bytes as f64 / rate_limit);
        start
    }

    fn return_batch(&self, batch: VersionBatch) {
        let mut spool = self.spool.lock();
        spool.return_batch(batch);
        let (received_bytes, total_bytes) = spool.get_received_and_total_bytes();
        let remaining_time = (received_bytes > self.initial_bytes).then(|| {
            let ratio = (total_bytes - received_bytes) as f64
                / (received_bytes - self.initial_bytes) as f64;
            self.started_at.elapsed().mul_f64(ratio)
        });
        publish_progress(self.context, self.source, &spool, remaining_time);
    }
}
