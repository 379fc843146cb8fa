//! Sends large entries into each zone once, which relieves the leader's network.
//!
//! The leader sends the entries to one follower in a zone, the relay. The zone's other followers
//! get only the entries' ids, and fetch them from the relay. Two logs that have the same entry
//! are equal up to it, so a follower appends exactly what the leader would have sent, and it still
//! acknowledges to the leader. If a fetch fails, the leader sends directly for a while.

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
/// A relay has acknowledged something this recently, and is at most this many entries behind.
const MAX_RELAY_SILENCE: Duration = Duration::from_millis(200);
const MAX_RELAY_ENTRY_LAG: u64 = 16;
/// How long a relay waits for entries that are still on their way to it.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(300);
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a follower is served directly after a failed fetch.
const DIRECT_PERIOD: Duration = Duration::from_secs(5);

/// An append whose entries, up to `last_log_id`, are to be fetched from `relay`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RelayedAppend {
    request: AppendRequest,
    last_log_id: LogId,
    relay: ReplicaId,
}

#[derive(Default)]
struct FollowerState {
    /// The index after its last acknowledged entry, and the time of that acknowledgement.
    acknowledged: Option<(u64, Instant)>,
    direct_until: Option<Instant>,
}

/// The leader's choice between sending directly and through a relay.
#[derive(Default)]
pub(crate) struct RelayRouter {
    followers: Mutex<BTreeMap<ReplicaId, FollowerState>>,
}

impl RelayRouter {
    pub(crate) fn record_match(&self, follower: ReplicaId, matched: Option<LogId>) {
        let acknowledged = Some((matched.next_index(), Instant::now()));
        self.followers
            .lock()
            .entry(follower)
            .or_default()
            .acknowledged = acknowledged;
    }

    pub(crate) fn record_failed_fetch(&self, follower: ReplicaId) {
        let direct_until = Some(Instant::now() + DIRECT_PERIOD);
        self.followers
            .lock()
            .entry(follower)
            .or_default()
            .direct_until = direct_until;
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
            && entry_bytes >= MIN_RELAYED_BYTES
            && let Some(last_log_id) = request.last_log_id()
            && let Some(relay) = self.find_relay(context, target, request.prev_log_id)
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

    /// The relay is the zone's lowest-numbered follower that keeps up, so that all followers in
    /// the zone use the same one. Returns `None` if that is `target` itself.
    fn find_relay(
        &self,
        context: &Context,
        target: ReplicaId,
        previous: Option<LogId>,
    ) -> Option<ReplicaId> {
        let now = Instant::now();
        let view = context.view.borrow();
        let followers = self.followers.lock();
        if followers.get(&target)?.direct_until > Some(now) {
            return None;
        }
        let zone = &view.get_member(target)?.zone;
        let (&relay, _) = followers.iter().find(|&(&replica, follower)| {
            let is_keeping_up = follower.acknowledged.is_some_and(|(next_index, time)| {
                now - time < MAX_RELAY_SILENCE
                    && next_index + MAX_RELAY_ENTRY_LAG >= previous.next_index()
            });
            is_keeping_up
                && replica != context.get_replica()
                && view.get_member(replica).is_some_and(|m| m.zone == *zone)
        })?;
        (relay != target).then_some(relay)
    }
}

/// Completes `append` with its entries from the relay.
pub(crate) async fn fetch_entries(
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
