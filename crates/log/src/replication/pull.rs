//! Lets a follower that is behind fetch entries from a neighbor in its zone, the relay.
//!
//! The leader sends only the entries' ids. Two logs that have the same entry are equal up to it, so
//! the follower appends exactly what the leader would have sent, and it still acknowledges to the leader.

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

/// How long a relay waits for entries that are still on their way to it.
const ARRIVAL_TIMEOUT: Duration = Duration::from_millis(300);
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// An append whose entries, up to `last_log_id`, are to be fetched from `relay`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RelayedAppend {
    pub(crate) request: AppendRequest,
    pub(super) last_log_id: LogId,
    pub(super) relay: ReplicaId,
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
        if self
            .failure
            .lock()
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
