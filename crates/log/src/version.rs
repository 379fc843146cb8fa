//! Raises the cluster version, and keeps builds that do not support it away from the log.
//!
//! Each node has a *required version*. It sends that with every message, adopts a higher one before
//! it processes the message, and talks to no peer that does not support it. The leader records its
//! required version in the log before it appends any other command. So whoever holds an entry of a
//! version requires that version, and a command that was encoded for a node's required version is
//! applied at that version or a later one.

use std::sync::atomic::{AtomicU32, Ordering};

use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::{ClusterVersion, Command, Timestamp};

use crate::batch::{BatchPart, CommandBatch, join_parts};
use crate::context::Context;

/// The cluster version that a node requires of its peers.
#[derive(Default)]
pub struct RequiredVersion {
    number: AtomicU32,
}

impl RequiredVersion {
    /// Returns the version.
    pub fn get(&self) -> ClusterVersion {
        ClusterVersion::from_number(self.number.load(Ordering::Acquire))
            .expect("only supported versions are stored")
    }

    /// Raises the version to at least `version`.
    pub fn raise(&self, version: ClusterVersion) {
        self.number.fetch_max(version.to_number(), Ordering::AcqRel);
    }
}

/// Returns the batch that records the required version, unless the store has applied that.
pub(crate) fn build_version_batch(context: &Context) -> Option<CommandBatch> {
    let (required, snapshot) = (context.required_version.get(), context.store.pin_latest());
    if snapshot.get_cluster_version() >= required {
        return None;
    }
    let recorded = snapshot.get_metadata(ClusterVersion::METADATA_KEY);
    let value = required.to_number().to_le_bytes();
    let command = Command {
        request_id: None,
        collection: "",
        operation: Operation::SetMetadata(MetadataUpdate {
            key: ClusterVersion::METADATA_KEY,
            expected_timestamp: recorded.map_or(Timestamp::ZERO, |entry| entry.timestamp),
            value: Some(&value),
        }),
    };
    Some(join_parts(
        [BatchPart::Command(command.encode().into())].iter(),
    ))
}
