//! A follower's side of striped replication: relaying fragments and assembling entries from them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until, timeout};

use super::fragment::{Fragment, FragmentRequest, Layout, StripedAppend};
use crate::TIMING_TARGET;
use crate::config::ReplicaId;
use crate::context::Context;
use crate::raft_types::{AppendRequest, LogId, get_batch_mut};
use crate::transport::{CONTROL_TIMEOUT, Lane, Request, RequestError, Response};

/// A fragment is fetched from the leader once its relay has delivered nothing for this long.
const RELAY_RESPONSE_TIMEOUT: Duration = Duration::from_millis(20);
/// A relay that keeps delivering earlier fragments also gets the time of the whole entry at this rate.
const MIN_RELAY_BYTES_PER_SECOND: f64 = 12e6;
/// Waits for one relay share a timeout unless they are further apart.
const MAX_WAIT_GAP: Duration = Duration::from_millis(150);
/// How long a follower waits for the fragments that the leader pushes to it.
const LEADER_TIMEOUT: Duration = Duration::from_secs(1);
/// A fragment that no append has claimed is dropped after this time, or beyond this total size.
const FRAGMENT_TTL: Duration = Duration::from_secs(3);
const MAX_STORED_BYTES: usize = 128 << 20;

/// The entry, and the start and end of the byte range.
type FragmentKey = (LogId, usize, usize);

#[derive(Default)]
struct State {
    /// Each with its time of arrival.
    fragments: BTreeMap<FragmentKey, (Bytes, Instant)>,
    stored_bytes: usize,
    /// When the first and the last wait for each relay began, since its last delivery.
    waits: BTreeMap<ReplicaId, Range<Instant>>,
}

/// The fragments that have arrived before their entries are complete.
#[derive(Default)]
pub(crate) struct FragmentStore {
    state: Mutex<State>,
    fragment_added: Notify,
}

impl FragmentStore {
    pub(crate) fn remove_expired(&self) {
        let mut state = self.state.lock();
        state
            .fragments
            .retain(|_, (_, arrived_at)| arrived_at.elapsed() < FRAGMENT_TTL);
        state.stored_bytes = state.fragments.values().map(|(bytes, _)| bytes.len()).sum();
    }

    fn insert(&self, sender: ReplicaId, fragment: Fragment) {
        let Fragment {
            log_id,
            offset,
            bytes,
            ..
        } = fragment;
        let key = (log_id, offset, offset + bytes.len());
        let mut state = self.state.lock();
        state.waits.remove(&sender);
        if state.stored_bytes < MAX_STORED_BYTES && !state.fragments.contains_key(&key) {
            state.stored_bytes += bytes.len();
            state.fragments.insert(key, (bytes, Instant::now()));
        }
        drop(state);
        self.fragment_added.notify_waiters();
    }

    async fn wait_until<T>(&self, find: impl Fn(&mut State) -> Option<T>) -> T {
        loop {
            let added = self.fragment_added.notified();
            if let Some(found) = find(&mut self.state.lock()) {
                return found;
            }
            added.await;
        }
    }

    async fn take_fragment(&self, key: FragmentKey) -> Bytes {
        let remove = |state: &mut State| {
            let (bytes, _) = state.fragments.remove(&key)?;
            state.stored_bytes -= bytes.len();
            Some(bytes)
        };
        self.wait_until(remove).await
    }

    /// Returns once `relay` is late. Consecutive waits share one timeout, so a silent relay delays
    /// only the first entries.
    async fn wait_for_relay_timeout(&self, relay: ReplicaId, entry_bytes: usize) {
        let transfer_time =
            Duration::from_secs_f64(entry_bytes as f64 / MIN_RELAY_BYTES_PER_SECOND);
        let backlog_deadline = Instant::now() + RELAY_RESPONSE_TIMEOUT + transfer_time;
        loop {
            let now = Instant::now();
            let deadline = {
                let mut state = self.state.lock();
                let wait = state.waits.entry(relay).or_insert(now..now);
                if now - wait.end > MAX_WAIT_GAP {
                    wait.start = now;
                }
                wait.end = now;
                backlog_deadline.min(wait.start + RELAY_RESPONSE_TIMEOUT)
            };
            if now >= deadline {
                return;
            }
            sleep_until(deadline).await;
        }
    }
}

/// Pushes `fragment` on to its recipients, and keeps it.
pub(crate) fn receive_fragment(context: &Context, sender: ReplicaId, mut fragment: Fragment) {
    for recipient in std::mem::take(&mut fragment.recipients) {
        if let Some(connection) = context.find_connection(recipient, Lane::Fragments) {
            connection.send(Request::Fragment(fragment.clone()));
        }
    }
    context.fragments.insert(sender, fragment);
}

/// Completes `append`, which `leader` sent, with the bytes of its entries.
pub(crate) async fn assemble_append(
    context: &Arc<Context>,
    leader: ReplicaId,
    append: &StripedAppend,
) -> Result<AppendRequest, RequestError> {
    let mut request = append.request.clone();
    for (entry, layout) in request.entries.iter_mut().zip(&append.layouts) {
        let log_id = entry.log_id;
        if let (Some(batch), Some(layout)) = (get_batch_mut(entry), layout) {
            batch.bytes = assemble_commands(context, leader, log_id, layout).await?;
        }
    }
    Ok(request)
}

async fn assemble_commands(
    context: &Arc<Context>,
    leader: ReplicaId,
    log_id: LogId,
    layout: &Layout,
) -> Result<Bytes, RequestError> {
    let (store, follower) = (&context.fragments, context.get_replica());
    let fragments = Vec::from_iter(layout.iter_fragments());
    let started_at = Instant::now();
    // The other relays are not late before this one has received its own share.
    if let Some((_, range)) = fragments.iter().rfind(|(relay, _)| *relay == follower) {
        let key = (log_id, range.start, range.end);
        let arrival = store.wait_until(|state| state.fragments.get(&key).map(drop));
        // After a timeout the fragment is fetched like any other.
        let _ = timeout(LEADER_TIMEOUT, arrival).await;
    }
    let own_fragment_us = started_at.elapsed().as_micros();
    let parts = fragments.into_iter().map(|(relay, range)| {
        obtain_fragment(
            context,
            leader,
            layout.size_bytes,
            FragmentRequest {
                log_id,
                range,
                follower,
                relay,
            },
        )
    });
    let parts = try_join_all(parts).await?;
    let assembly_us = started_at.elapsed().as_micros();
    tracing::trace!(target: TIMING_TARGET, own_fragment_us, assembly_us);
    Ok(parts.concat().into())
}

async fn obtain_fragment(
    context: &Arc<Context>,
    leader: ReplicaId,
    entry_bytes: usize,
    request: FragmentRequest,
) -> Result<Bytes, RequestError> {
    let key = (request.log_id, request.range.start, request.range.end);
    let fetch = async {
        context
            .fragments
            .wait_for_relay_timeout(request.relay, entry_bytes)
            .await;
        tracing::debug!(request.relay, "fetching a late fragment from the leader");
        let request = Request::FetchFragment(request);
        let peer = context.get_peer(leader)?;
        Box::pin(peer.call(Lane::Forwarding, request, CONTROL_TIMEOUT))
            .await
            .ok()
    };
    tokio::select! {
        biased;
        bytes = context.fragments.take_fragment(key) => Ok(bytes),
        response = fetch => match response {
            Some(Response::Chunk(bytes)) => Ok(bytes),
            _ => Err(RequestError::RelayFailed),
        },
    }
}
