//! The messages of striped replication.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::config::ReplicaId;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::raft_types::{AppendRequest, LogId, get_batch};
use crate::transport::RequestError;

/// How the commands of one entry are cut into fragments of equal size.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Layout {
    pub(super) size_bytes: usize,
    /// For each fragment, the follower that gets it from the leader.
    pub(super) relays: Vec<ReplicaId>,
}

impl Layout {
    /// Returns the relay and the byte range of each fragment.
    pub(super) fn iter_fragments(&self) -> impl Iterator<Item = (ReplicaId, Range<usize>)> {
        let get_offset = |index| index * self.size_bytes / self.relays.len();
        self.relays
            .iter()
            .enumerate()
            .map(move |(index, &relay)| (relay, get_offset(index)..get_offset(index + 1)))
    }
}

/// An append whose entries with a layout lack the bytes of their commands.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StripedAppend {
    pub(crate) request: AppendRequest,
    /// One item for each entry.
    pub(super) layouts: Vec<Option<Layout>>,
}

/// A part of the commands of the entry `log_id`. It gets no response.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub(super) log_id: LogId,
    pub(super) offset: usize,
    /// The followers to which the receiver pushes it on.
    pub(super) recipients: Vec<ReplicaId>,
    /// The transport sends it after the message, without a copy.
    #[serde(skip)]
    pub(crate) bytes: Bytes,
}

/// Asks the leader for a fragment that `relay` has not delivered to `follower` in time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FragmentRequest {
    pub(super) log_id: LogId,
    pub(super) range: Range<usize>,
    pub(super) follower: ReplicaId,
    pub(super) relay: ReplicaId,
}

pub(crate) async fn read_fragment(
    context: &Context,
    consensus: &Consensus,
    request: FragmentRequest,
) -> Result<Bytes, RequestError> {
    context
        .router
        .record_late_fragment(request.follower, request.relay);
    let index = request.log_id.index;
    let entries = consensus.wal.read(index..index + 1, usize::MAX).await;
    entries
        .iter()
        .flatten()
        .find(|entry| entry.log_id == request.log_id)
        .and_then(get_batch)
        .and_then(|batch| Some(batch.bytes.slice_ref(batch.bytes.get(request.range)?)))
        .ok_or(RequestError::RelayFailed)
}
