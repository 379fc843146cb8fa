//! Asks the leader for the size of the rows that a write copies and for the number of collections,
//! and the voters for their free memory.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tidegate_core::{Error, Result};

use crate::ReplicatedLog;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::proposer::FORWARD_TIMEOUT;
use crate::transport::{Lane, Request, Response};
use crate::view::is_quorum;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);

impl ReplicatedLog {
    /// Returns the stored size of the rows with `ids` on the leader, since this node may lack them,
    /// or `UNAVAILABLE` at `deadline`.
    pub async fn measure_rows(
        &self,
        collection: &str,
        ids: &[&str],
        deadline: Instant,
    ) -> Result<usize> {
        if ids.is_empty() {
            return Ok(0);
        }
        let request = Request::MeasureRows {
            collection: collection.to_owned(),
            ids: ids.iter().map(|&id| id.to_owned()).collect(),
        };
        match self.query_leader(request, deadline).await {
            Some(Response::RowBytes(size_bytes)) => Ok(size_bytes),
            _ => Err(make_no_leader_error()),
        }
    }

    /// Returns the number of collections after every write that was acknowledged before this call,
    /// or `UNAVAILABLE` at `deadline`.
    pub async fn count_collections(&self, deadline: Instant) -> Result<usize> {
        match self.query_leader(Request::CountCollections, deadline).await {
            Some(Response::CollectionCount(count)) => Ok(count),
            _ => Err(make_no_leader_error()),
        }
    }

    /// Repeats `request` until a leader answers, `deadline` passes or this node is cut off.
    async fn query_leader(&self, request: Request, deadline: Instant) -> Option<Response> {
        let context = self.context.clone();
        let call = async move {
            while !super::is_cut_off(&context) {
                match context
                    .call_leader(Lane::Forwarding, request.clone(), FORWARD_TIMEOUT)
                    .await
                {
                    Ok(response) => return Some(response),
                    Err(_) => tokio::time::sleep(RETRY_INTERVAL).await,
                }
            }
            None
        };
        // Boxed, so that the layout of a caller's future stays within the compiler's recursion limit.
        let call = Box::pin(call);
        let task = async move { Ok(tokio::time::timeout_at(deadline.into(), call).await) };
        self.thread.run(task).await.ok()?.ok()?
    }

    /// Sets the free memory that this node reports. `None` means that it has no limit.
    pub fn set_free_memory_bytes(&self, free_bytes: Option<u64>) {
        *self.context.health.free_memory_bytes.lock() = free_bytes;
    }

    /// Returns a voter with less free memory than `needed_bytes`, and its free bytes, unless a quorum
    /// has enough.
    pub async fn find_memory_shortage(
        &self,
        needed_bytes: u64,
        deadline: Instant,
    ) -> Result<Option<(ReplicaId, u64)>> {
        // Only the leader is certain to reach a quorum.
        match self
            .query_leader(Request::FindMemoryShortage { needed_bytes }, deadline)
            .await
        {
            Some(Response::MemoryShortage(shortage)) => Ok(shortage),
            _ => Err(make_no_leader_error()),
        }
    }
}

fn make_no_leader_error() -> Error {
    Error::unavailable(
        "the write was not applied: no leader with a quorum answered within timeout_ms",
    )
}

/// Does the leader's part of [`ReplicatedLog::find_memory_shortage`].
pub(crate) async fn find_memory_shortage(
    context: &Arc<Context>,
    needed_bytes: u64,
) -> Option<(ReplicaId, u64)> {
    let membership = context.view.borrow().membership.clone();
    let mut responses = FuturesUnordered::from_iter(
        membership
            .voter_ids()
            .map(|replica| fetch_free_memory(context, replica)),
    );
    let (mut sufficient_voters, mut shortage) = (BTreeSet::new(), None);
    while let Some(response) = responses.next().await {
        match response {
            Some((_, free_bytes)) if free_bytes < needed_bytes => shortage = response,
            _ => sufficient_voters.extend(response.map(|(replica, _)| replica)),
        }
        if is_quorum(&membership, &sufficient_voters) {
            return None;
        }
    }
    shortage
}

async fn fetch_free_memory(context: &Arc<Context>, replica: ReplicaId) -> Option<(ReplicaId, u64)> {
    let free_bytes = if replica == context.get_replica() {
        context.health.get_free_memory_bytes()
    } else if let Some(peer) = context.get_peer(replica)
        && let Ok(Response::FreeMemory(free_bytes)) =
            peer.call_control(Request::FetchFreeMemory).await
    {
        free_bytes
    } else {
        return None;
    };
    Some((replica, free_bytes.unwrap_or(u64::MAX)))
}
