//! The messages of a difference, and the side that answers them.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidegate_core::{Error, Timestamp};
use tidegate_store::difference::{
    Cursor, HeaderId, Page, SourceState, VersionId, read_live_version, read_versions,
};

use super::{LEASE_DURATION, check_rows_complete, run_ingest};
use crate::catch_up::get_leader_vote;
use crate::config::{ReplicaId, format_node_id};
use crate::consensus::Consensus;
use crate::context::Context;
use crate::raft_types::Vote;
use crate::transport::RequestError;

const HEADER_CHUNK_BYTES: usize = 1 << 20;
/// A page has 256 KiB if none of its rows has changed, and 1 MiB if all have.
const PAGE_ROW_COUNT: usize = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LeaseId {
    receiver: ReplicaId,
    pub(super) header_id: HeaderId,
}

/// A state that its source keeps available.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub(crate) vote: Vote,
    pub(super) lease: LeaseId,
    pub(super) header_bytes: usize,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DifferenceRequest {
    /// Leases the applied state to `receiver`, in place of its previous lease.
    OpenLease {
        receiver: ReplicaId,
        base: Timestamp,
    },
    RenewLease(LeaseId),
    ReleaseLease(LeaseId),
    FetchHeader {
        lease: LeaseId,
        offset: usize,
    },
    FetchPage {
        lease: LeaseId,
        cursor: Cursor,
    },
    /// Without a lease, it returns only the versions that are still live.
    FetchVersions {
        lease: Option<LeaseId>,
        versions: Vec<VersionId>,
    },
    /// Returns this version or a later one of its row, for a repair.
    FetchLiveVersion(VersionId),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum DifferenceResponse {
    Offer(Offer),
    Done,
    Bytes(Bytes),
    Page(Page),
}

struct Lease {
    id: LeaseId,
    state: SourceState,
    header: Bytes,
}

/// The lease of each receiver, with the time of its last use.
#[derive(Default)]
pub(crate) struct Leases(Mutex<BTreeMap<ReplicaId, (Arc<Lease>, Instant)>>);

impl Leases {
    pub(crate) fn remove_expired(&self, now: Instant) {
        self.0
            .lock()
            .retain(|_, (_, used_at)| now < *used_at + LEASE_DURATION);
    }

    fn renew_lease(&self, id: LeaseId) -> Result<Arc<Lease>, Error> {
        let mut leases = self.0.lock();
        let entry = leases
            .get_mut(&id.receiver)
            .filter(|(lease, _)| lease.id == id);
        let (lease, used_at) = entry.ok_or_else(|| {
            let receiver = format_node_id(id.receiver);
            Error::unavailable(format!("lease {} of {receiver} has ended", id.header_id))
        })?;
        *used_at = Instant::now();
        Ok(lease.clone())
    }
}

fn create_failure(error: io::Error) -> Error {
    Error::unavailable(error.to_string())
}

pub(crate) async fn serve_request(
    context: &Context,
    consensus: &Consensus,
    request: DifferenceRequest,
) -> Result<DifferenceResponse, RequestError> {
    let leases = &context.leases;
    Ok(match request {
        DifferenceRequest::OpenLease { receiver, base } => {
            DifferenceResponse::Offer(open_lease(context, consensus, receiver, base).await?)
        }
        DifferenceRequest::RenewLease(id) => {
            leases.renew_lease(id).map(|_| DifferenceResponse::Done)?
        }
        DifferenceRequest::ReleaseLease(id) => {
            leases.0.lock().retain(|_, (lease, _)| lease.id != id);
            DifferenceResponse::Done
        }
        DifferenceRequest::FetchHeader { lease, offset } => {
            let header = &leases.renew_lease(lease)?.header;
            let mut chunk = header.slice(offset.min(header.len())..);
            chunk.truncate(HEADER_CHUNK_BYTES);
            DifferenceResponse::Bytes(chunk)
        }
        DifferenceRequest::FetchPage { lease, cursor } => {
            let lease = leases.renew_lease(lease)?;
            let page = run_ingest(move || {
                let SourceState { snapshot, base, .. } = &lease.state;
                Ok(Page::list_rows(snapshot, *base, cursor, PAGE_ROW_COUNT))
            });
            DifferenceResponse::Page(page.await.map_err(create_failure)?)
        }
        DifferenceRequest::FetchLiveVersion(version) => {
            serve_live_version(context, version).await?
        }
        DifferenceRequest::FetchVersions { lease, versions } => {
            // The receiver verifies each version against its id, so these rows may even be wrong.
            let snapshot = match lease {
                Some(id) => leases.renew_lease(id)?.state.snapshot.clone(),
                None => context.store.pin_latest(),
            };
            let rows = run_ingest(move || Ok(read_versions(&snapshot, &versions)));
            DifferenceResponse::Bytes(rows.await.map_err(create_failure)?.into())
        }
    })
}

/// Answers [`DifferenceRequest::FetchLiveVersion`], which needs only the store.
pub(crate) async fn serve_live_version(
    context: &Context,
    version: VersionId,
) -> Result<DifferenceResponse, Error> {
    let snapshot = context.store.pin_latest();
    let rows = run_ingest(move || Ok(read_live_version(&snapshot, version)));
    Ok(DifferenceResponse::Bytes(
        rows.await.map_err(create_failure)??.into(),
    ))
}

async fn open_lease(
    context: &Context,
    consensus: &Consensus,
    receiver: ReplicaId,
    base: Timestamp,
) -> Result<Offer, RequestError> {
    context.checksums.check_transferable()?;
    // The applier would answer only after its installation.
    check_rows_complete(context).map_err(create_failure)?;
    let lease = consensus.applier.run_blocking(move |applier| {
        let state = applier.pin_source_state(base)?;
        let header = Bytes::from(state.encode_header().map_err(io::Error::other)?);
        let header_id = HeaderId::from_header(&header);
        Ok(Lease {
            id: LeaseId {
                receiver,
                header_id,
            },
            state,
            header,
        })
    });
    let lease = Arc::new(lease.await.map_err(create_failure)?);
    let offer = Offer {
        vote: get_leader_vote(consensus)?,
        lease: lease.id,
        header_bytes: lease.header.len(),
    };
    context
        .leases
        .0
        .lock()
        .insert(receiver, (lease, Instant::now()));
    Ok(offer)
}
