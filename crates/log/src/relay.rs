//! Sends large entries into each zone once, which relieves the leader's network.
//!
//! The leader sends the entries to one follower in a zone, the relay. The zone's other followers
//! get only the entries' ids, and fetch them from the relay. Two logs that have the same entry
//! are equal up to it, so a follower appends exactly what the leader would have sent, and it still
//! acknowledges to the leader. If a fetch fails, the follower avoids that relay for a while.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::config::ReplicaId;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::raft_types::{AppendRequest, Entry, LogId};
use crate::transport::{Lane, Request, RequestError, Response};

/// Smaller requests go directly: the extra messages would cost more than the copies.
const MIN_RELAYED_BYTES: usize = 256 << 10;
/// While the log grows this fast, smaller requests are relayed too. Size alone is not enough: a
/// leader whose network is saturated makes small entries, and would never leave that state.
const MIN_RELAYED_BYTES_PER_SECOND: f64 = 20e6;
/// A relay is at most this many entries behind the follower that fetches from it.
const MAX_RELAY_ENTRY_LAG: u64 = 16;
/// How long a relay waits for entries that are still on their way to it.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(300);
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a follower avoids a relay after a failed fetch.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(5);

/// An append whose entries, up to `last_log_id`, are to be fetched from `relay`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RelayedAppend {
    request: AppendRequest,
    last_log_id: LogId,
    relay: ReplicaId,
}

#[derive(Default)]
struct FollowerState {
    /// The index after its last acknowledged entry.
    next_index: u64,
    /// The relay of its last relayed append.
    relay: Option<ReplicaId>,
    /// The relays that failed it, and until when it avoids each.
    avoided_until: BTreeMap<ReplicaId, Instant>,
}

/// The leader's choice between sending directly and through a relay.
#[derive(Default)]
pub(crate) struct RelayRouter {
    followers: Mutex<BTreeMap<ReplicaId, FollowerState>>,
}

impl RelayRouter {
    pub(crate) fn record_match(&self, follower: ReplicaId, matched: Option<LogId>) {
        let mut followers = self.followers.lock();
        followers.entry(follower).or_default().next_index = matched.next_index();
    }

    pub(crate) fn record_failed_fetch(&self, follower: ReplicaId) {
        let mut followers = self.followers.lock();
        let state = followers.entry(follower).or_default();
        if let Some(relay) = state.relay.take() {
            (state.avoided_until).insert(relay, Instant::now() + AVOIDANCE_PERIOD);
        }
    }

    /// Returns the message that brings `request`, with `entry_bytes` of entries, to `target`.
    pub(crate) fn route(
        &self,
        context: &Context,
        target: ReplicaId,
        mut request: AppendRequest,
        entry_bytes: usize,
    ) -> Request {
        if context.config.is_zone_relay_enabled
            && (entry_bytes >= MIN_RELAYED_BYTES
                || context.pacer.get_bytes_per_second() >= MIN_RELAYED_BYTES_PER_SECOND)
            && let Some(last_log_id) = request.entries.last().map(|entry| entry.log_id)
            && let Some(relay) = self.select_relay(context, target)
        {
            request.entries.clear();
            return Request::RelayedAppend(RelayedAppend {
                request,
                last_log_id,
                relay,
            });
        }
        Request::Append(request)
    }

    /// The relay is the zone's lowest-numbered follower that keeps up with `target`, so that all
    /// followers in the zone use the same one. Returns `None` if that is `target` itself.
    ///
    /// The lag is relative to `target` and not to the leader: when all followers fall behind,
    /// sending to each directly would overload the leader further.
    fn select_relay(&self, context: &Context, target: ReplicaId) -> Option<ReplicaId> {
        let now = Instant::now();
        let view = context.view.borrow();
        let mut followers = self.followers.lock();
        let state = followers.get(&target)?;
        let zone = &view.get_member(target)?.zone;
        let (&relay, _) = followers.range(..target).find(|&(&replica, candidate)| {
            candidate.next_index + MAX_RELAY_ENTRY_LAG >= state.next_index
                && state.avoided_until.get(&replica) < Some(&now)
                && replica != context.get_replica()
                && view.get_member(replica).is_some_and(|m| m.zone == *zone)
        })?;
        followers.get_mut(&target)?.relay = Some(relay);
        Some(relay)
    }
}

/// Completes the relayed appends of one connection.
#[derive(Default)]
pub(crate) struct RelayFetcher {
    /// The relay that failed last, and when.
    failure: Mutex<Option<(ReplicaId, Instant)>>,
}

impl RelayFetcher {
    /// Completes `append` with its entries from the relay. After one failure, the appends that the
    /// leader had already sent for that relay fail at once instead of each after a timeout.
    pub(crate) async fn complete(
        &self,
        context: &Arc<Context>,
        append: RelayedAppend,
    ) -> Result<AppendRequest, RequestError> {
        let relay = append.relay;
        if (self.failure.lock())
            .is_some_and(|(r, time)| r == relay && time.elapsed() < FETCH_TIMEOUT)
        {
            return Err(RequestError::RelayFailed);
        }
        let result = fetch_entries(context, append).await;
        result.inspect_err(|_| *self.failure.lock() = Some((relay, Instant::now())))
    }
}

async fn fetch_entries(
    context: &Arc<Context>,
    append: RelayedAppend,
) -> Result<AppendRequest, RequestError> {
    let peer = context
        .get_peer(append.relay)
        .ok_or(RequestError::RelayFailed)?;
    let fetch = Request::FetchRelayed {
        first_index: append.request.prev_log_id.next_index(),
        last_log_id: append.last_log_id,
    };
    // The outer timeout covers connecting too.
    match timeout(
        2 * FETCH_TIMEOUT,
        peer.call(Lane::Forwarding, fetch, FETCH_TIMEOUT),
    )
    .await
    {
        Ok(Ok(Response::Relayed(entries))) => Ok(AppendRequest {
            entries,
            ..append.request
        }),
        _ => Err(RequestError::RelayFailed),
    }
}

/// Returns this node's entries from `first_index` through `last_log_id`, flushed or not.
pub(crate) async fn read_entries(
    consensus: &Consensus,
    first_index: u64,
    last_log_id: LogId,
) -> Result<Vec<Entry>, RequestError> {
    let mut metrics = consensus.raft.data_metrics();
    let arrival = async {
        while !consensus.wal.contains(Some(last_log_id)) && metrics.changed().await.is_ok() {}
    };
    // A timeout shows below, as missing entries.
    let _ = timeout(ARRIVAL_TIMEOUT, arrival).await;
    let range = first_index..last_log_id.index + 1;
    let entries = consensus.wal.read(range, usize::MAX).await.ok();
    let is_complete = |entries: &Vec<Entry>| {
        entries
            .first()
            .is_some_and(|first| first.log_id.index == first_index)
            && entries
                .last()
                .is_some_and(|last| last.log_id == last_log_id)
    };
    entries.filter(is_complete).ok_or(RequestError::RelayFailed)
}
