//! The cluster version that gives the filter of a read its meaning.
//!
//! As for a delete, it is the version that the log has recorded. Nodes require a version earlier, each at its own time.
//! They report the version that they require, so from then on their gate delays a read with a filter
//! until its watermark covers the record.

use std::sync::atomic::{AtomicU64, Ordering};

use tidegate_core::{ClusterVersion, Timestamp, Watermark};

use crate::Node;
use crate::replica::Replica;

/// When the log recorded [`ClusterVersion::CURRENT`].
#[derive(Default)]
pub(crate) struct VersionTimestamp(AtomicU64);

impl VersionTimestamp {
    pub fn get(&self) -> Option<Timestamp> {
        Some(Timestamp(self.0.load(Ordering::Acquire)))
            .filter(|&timestamp| timestamp != Timestamp::ZERO)
    }

    pub fn set(&self, timestamp: Timestamp) {
        self.0.store(timestamp.0, Ordering::Release);
    }
}

impl Replica {
    pub(crate) fn get_version_timestamp(&self) -> Option<Timestamp> {
        self.version_timestamp.get().or_else(|| {
            let timestamp = self.store.get_current_version_timestamp()?;
            self.version_timestamp.set(timestamp);
            Some(timestamp)
        })
    }

    /// Returns the version of a read at `watermark`.
    pub(super) fn get_read_version(&self, watermark: Watermark) -> ClusterVersion {
        match self.get_version_timestamp() {
            Some(timestamp) if watermark.covers(timestamp) => ClusterVersion::CURRENT,
            _ => ClusterVersion::OLDEST_ACTIVE,
        }
    }
}

impl Node {
    /// Returns the newest version that the node knows the log to have recorded, and the lowest
    /// watermark of a read with that version.
    pub(super) fn get_recorded_version(&self) -> (ClusterVersion, Timestamp) {
        let timestamp = match self {
            Self::Log(node) => node.replica.get_version_timestamp(),
            Self::Index(node) => node.get_version_timestamp(),
        };
        match timestamp {
            Some(timestamp) => (ClusterVersion::CURRENT, timestamp),
            None => (ClusterVersion::OLDEST_ACTIVE, Timestamp::ZERO),
        }
    }
}
