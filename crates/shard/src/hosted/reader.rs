//! Decides at which timestamps a copy equals its shard.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arc_swap::ArcSwap;
use serde::{Deserialize, Serialize};
use tidegate_core::{ClusterIdentity, Timestamp, Watermark};
use tidegate_index::{IndexEngine, ReadTarget, ReadView, ViewRefusal};
use tidegate_log::LogInterval;
use tidegate_store::{ChecksumHistory, Store, TableView};
use tokio::sync::Notify;

use super::HostedShardStatus;
use super::relay::Relay;
use super::snapshots::CopySnapshots;
use crate::{ShardKey, SketchTable};

pub(super) const NOT_SERVING: ViewRefusal = ViewRefusal::Behind {
    watermark: Watermark(Timestamp::ZERO),
};

/// What the store's timestamps mean. Its encoding is part of the copy's checkpoints.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Provenance {
    pub key: ShardKey,
    /// Absent until the first response.
    pub identity: Option<ClusterIdentity>,
    /// The highest interval of the responses from `identity`.
    #[serde(skip)]
    pub interval: LogInterval,
    /// The timestamp of the last snapshot. Below it, the store lacks versions and deletions.
    pub snapshot_timestamp: Timestamp,
    /// The first and the last timestamp at which the store was complete before that snapshot. It still
    /// is, because a snapshot adds only later versions and deletions.
    #[serde(skip)]
    pub previous_range: Option<(Timestamp, Timestamp)>,
}

impl Provenance {
    /// Returns the term, if the copy is of the history `identity`.
    pub fn find_term(&self, identity: ClusterIdentity) -> Option<u32> {
        (self.identity == Some(identity)).then_some(self.interval.term)
    }

    /// Returns the newest timestamp through `timestamp` at which the store is complete.
    pub fn find_complete_timestamp(&self, timestamp: Timestamp) -> Option<Timestamp> {
        if timestamp >= self.snapshot_timestamp {
            return Some(timestamp);
        }
        let (first, last) = self.previous_range?;
        (timestamp >= first).then_some(timestamp.min(last))
    }

    /// Returns the watermark of a copy whose indexes are at `watermark`, or zero.
    fn limit_watermark(&self, watermark: Watermark) -> Watermark {
        Watermark(
            self.find_complete_timestamp(watermark.0)
                .unwrap_or_default(),
        )
    }
}

pub(super) struct ShardReader {
    pub store: Arc<Store>,
    pub engine: IndexEngine,
    /// Advances before the store does.
    pub sketches: Arc<SketchTable>,
    /// Changes before the store applies the batch that makes the change necessary.
    pub provenance: ArcSwap<Provenance>,
    /// Whether the indexes have reached a current log node since the start, or since the last snapshot
    /// that found the copy stale.
    pub has_caught_up: AtomicBool,
    /// Is notified when a read asks for a timestamp that the store has not reached.
    pub demand: Notify,
    pub relay: Relay,
    pub snapshots: CopySnapshots,
    pub checksums: ChecksumHistory,
    /// Is notified when one of `checksums` is proven wrong.
    pub divergence: Notify,
    /// Is notified when a reader or the scrubber finds a damaged record.
    pub damage: Arc<Notify>,
}

impl ShardReader {
    pub fn open_view_at(
        &self,
        target: ReadTarget<'_>,
        identity: ClusterIdentity,
        timestamp: Timestamp,
    ) -> Result<ReadView, ViewRefusal> {
        let result = self.engine.open_view_at(target, timestamp);
        if timestamp > self.store.get_applied_timestamp() {
            self.demand.notify_one();
        }
        // Loaded afterwards, it describes every batch that the view can see.
        let provenance = self.provenance.load();
        let own_epoch = provenance
            .identity
            .filter(|own| own.cluster_id == identity.cluster_id && own.epoch >= identity.epoch)
            .ok_or(NOT_SERVING)?
            .epoch;
        if own_epoch > identity.epoch
            || provenance.find_complete_timestamp(timestamp) != Some(timestamp)
        {
            return Err(ViewRefusal::Expired);
        }
        result.map_err(|refusal| match refusal {
            ViewRefusal::Behind { watermark } => ViewRefusal::Behind {
                watermark: provenance.limit_watermark(watermark),
            },
            refusal => refusal,
        })
    }

    pub fn get_watermark(&self) -> Watermark {
        let watermark = self.engine.get_watermark();
        self.provenance.load().limit_watermark(watermark)
    }

    pub fn is_ready(&self) -> bool {
        self.has_caught_up.load(Ordering::Relaxed) && self.engine.is_ready()
    }

    pub fn get_status(&self) -> HostedShardStatus {
        let snapshot = self.store.pin_latest();
        let row_count: usize = snapshot.list_tables().map(TableView::get_row_count).sum();
        HostedShardStatus {
            is_ready: self.is_ready(),
            watermark: self.get_watermark(),
            row_count: row_count as u64,
            attribute_index_bytes: self.engine.sum_attribute_index_bytes() as u64,
        }
    }
}
