//! Proves how fresh a watermark is without comparing clocks.
//!
//! The leader answers a confirmation request with its commit timestamp, after a quorum has shown
//! that it still leads. The answer covers every write acknowledged before the request was sent. A
//! watermark that covers it is therefore no older than the request, on this node's boot clock.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use tidegate_core::{Error, ErrorCode, Result, Timestamp};
use tokio::sync::{Notify, oneshot};

use crate::context::Context;
use crate::host::read_boot_time;
use crate::transport::{Lane, Request, Response};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// Of proofs closer together than this, only the newest is kept.
const MIN_PROOF_SPACING: Duration = Duration::from_millis(100);
const MAX_PROOF_COUNT: usize = 256;

#[derive(Clone, Copy)]
struct Proof {
    /// When the request was sent, on the boot clock.
    requested_at: Duration,
    timestamp: Timestamp,
}

/// A node's recent confirmations, and the reads that wait for a new one.
#[derive(Default)]
pub struct Freshness {
    /// Oldest first.
    proofs: ArcSwap<Vec<Proof>>,
    waiters: Mutex<Vec<oneshot::Sender<Timestamp>>>,
    waiter_added: Notify,
}

impl Freshness {
    /// See [`crate::ReplicatedLog::get_freshness_floor`].
    pub fn get_floor(&self, max_staleness: Duration) -> Option<Timestamp> {
        self.find_proof_since(read_boot_time().saturating_sub(max_staleness))
    }

    /// See [`crate::ReplicatedLog::get_newest_confirmation`].
    pub fn get_newest(&self) -> Option<(Timestamp, Duration)> {
        let proof = *self.proofs.load().last()?;
        let age = read_boot_time().saturating_sub(proof.requested_at);
        Some((proof.timestamp, age))
    }

    /// See [`crate::ReplicatedLog::confirm_commit_timestamp`].
    pub async fn confirm(&self, deadline: Instant) -> Result<Timestamp> {
        let (sender, receiver) = oneshot::channel();
        self.waiters.lock().push(sender);
        self.waiter_added.notify_one();
        match tokio::time::timeout_at(deadline.into(), receiver).await {
            Ok(Ok(timestamp)) => Ok(timestamp),
            _ => Err(Error::new(
                ErrorCode::NotReady,
                "no leader confirmed the commit position within the timeout",
            )),
        }
    }

    pub(crate) fn find_proof_since(&self, earliest: Duration) -> Option<Timestamp> {
        let proofs = self.proofs.load();
        let index = proofs.partition_point(|proof| proof.requested_at < earliest);
        proofs.get(index).map(|proof| proof.timestamp)
    }

    /// Answers each waiter with a call of `request_proof` that starts after the waiter arrived.
    pub async fn answer_waiters<Request: Future<Output = Option<Timestamp>>>(
        &self,
        request_proof: impl Fn() -> Request,
    ) {
        let mut waiters = Vec::new();
        loop {
            waiters.append(&mut self.waiters.lock());
            waiters.retain(|waiter| !waiter.is_closed());
            if waiters.is_empty() {
                self.waiter_added.notified().await;
            } else if let Some(timestamp) = request_proof().await {
                for waiter in mem::take(&mut waiters) {
                    // The waiter may have timed out.
                    let _ = waiter.send(timestamp);
                }
            } else {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Records that `timestamp` covers every write acknowledged before `requested_at` on the boot
    /// clock. Only one thread may call this at a time.
    pub fn record_proof(&self, requested_at: Duration, timestamp: Timestamp) {
        let proof = Proof {
            requested_at,
            timestamp,
        };
        let mut proofs = Vec::clone(&self.proofs.load());
        match proofs[..] {
            [.., last] if last.requested_at >= proof.requested_at => return,
            [.., earlier, last] if last.requested_at - earlier.requested_at < MIN_PROOF_SPACING => {
                proofs.pop();
            }
            _ => {}
        }
        proofs.push(proof);
        proofs.drain(..proofs.len().saturating_sub(MAX_PROOF_COUNT));
        self.proofs.store(Arc::new(proofs));
    }
}

/// Renews the proof periodically.
pub(crate) async fn renew_proofs(context: Arc<Context>) {
    let mut is_urgent = true;
    loop {
        context.wait_for_leader().await;
        is_urgent = request_proof(&context, is_urgent).await.is_none();
        let interval = if is_urgent {
            RETRY_INTERVAL * 5
        } else {
            RENEWAL_INTERVAL
        };
        tokio::time::sleep(interval).await;
    }
}

/// Asks the leader on behalf of the reads that wait for a confirmation.
pub(crate) async fn answer_waiters(context: Arc<Context>) {
    let request = || request_proof(&context, true);
    context.freshness.answer_waiters(request).await;
}

async fn request_proof(context: &Arc<Context>, is_urgent: bool) -> Option<Timestamp> {
    let requested_at = read_boot_time();
    let request = Request::Confirm { is_urgent };
    let response = context.call_leader(Lane::Control, request, REQUEST_TIMEOUT);
    let Ok(Response::Confirmed(confirmation)) = response.await else {
        return None;
    };
    // Until this node has applied the leader's epoch, its rows may be from a lost history.
    if confirmation.epoch != context.identity.get_applied_epoch() {
        return None;
    }
    context
        .freshness
        .record_proof(requested_at, confirmation.timestamp);
    Some(confirmation.timestamp)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_is_the_oldest_proof_within_the_bound() {
        let freshness = Freshness::default();
        let find = |ms| freshness.find_proof_since(Duration::from_millis(ms));
        assert_eq!(find(0), None);
        for ms in (1_000..3_000).chain([1_500]) {
            freshness.record_proof(Duration::from_millis(ms), Timestamp(ms));
        }
        assert_eq!(find(0), Some(Timestamp(1_000)));
        assert_eq!(find(1_450), Some(Timestamp(1_500)));
        assert_eq!(find(2_950), Some(Timestamp(2_999)));
        assert_eq!(find(3_000), None);
    }
}
