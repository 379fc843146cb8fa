//! Sends a copy's rows to a new copy of its shard, so that a log node need not fill every copy.
//!
//! The pages are those of a log node. The new copy gets the later changes from a log node, which
//! checks its history, and its checksums are compared with the log's like those of any other copy.

use parking_lot::Mutex;
use tidegate_core::{Result, Timestamp};
use tidegate_proto::{PullChangesRequest, PullChangesResponse};

use super::reader::ShardReader;
use super::relay::build_refusal;
use crate::PublisherOptions;
use crate::overlap::OverlapChecksums;
use crate::publisher::{SnapshotReader, Snapshots};

pub(super) struct CopySnapshots {
    pub transfers: Snapshots,
    /// The timestamp of the store's last batch, and the checksums of the overlap rows at it.
    pub overlap: Mutex<(Timestamp, OverlapChecksums)>,
}

impl CopySnapshots {
    pub fn new(timestamp: Timestamp, overlap: OverlapChecksums) -> Self {
        // One snapshot at a time, in small pages, because the node also answers searches.
        let options = PublisherOptions {
            snapshot_bytes: 1,
            response_bytes: 256 << 10,
            thread_count: 1,
            ..PublisherOptions::default()
        };
        Self {
            transfers: Snapshots::new(&options),
            overlap: Mutex::new((timestamp, overlap)),
        }
    }
}

/// Returns whether `request` is from a copy that is empty, or that continues a snapshot.
pub(super) fn needs_snapshot_page(request: &PullChangesRequest) -> bool {
    request.cursor != 0 || (request.after_timestamp, request.snapshot_timestamp) == (0, 0)
}

impl ShardReader {
    pub async fn read_snapshot_page(
        &self,
        request: PullChangesRequest,
    ) -> Result<PullChangesResponse> {
        let mut response = match request.cursor {
            0 => self.start_snapshot(request)?,
            cursor => self.snapshots.transfers.read_page(cursor).await?,
        };
        let provenance = self.provenance.load();
        let identity = provenance
            .identity
            .filter(|_| provenance.interval.membership_version >= request.min_membership_version)
            .ok_or_else(|| build_refusal(request))?;
        (response.cluster_id, response.epoch) = (identity.cluster_id, identity.epoch);
        response.term = provenance.interval.term;
        response.membership_version = provenance.interval.membership_version;
        Ok(response)
    }

    fn start_snapshot(&self, request: PullChangesRequest) -> Result<PullChangesResponse> {
        let snapshot = self.store.pin_latest();
        let (timestamp, overlap) = self.snapshots.overlap.lock().clone();
        // Loaded after the pin, the provenance describes every batch that the pin can see.
        let is_complete = timestamp >= self.provenance.load().snapshot_timestamp;
        if !(self.is_ready() && is_complete && timestamp == snapshot.get_timestamp()) {
            return Err(build_refusal(request));
        }
        let reader = SnapshotReader::from_copy(snapshot, &overlap, &request);
        self.snapshots.transfers.start_transfer(reader)
    }
}
