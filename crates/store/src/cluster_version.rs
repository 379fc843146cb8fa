//! The cluster version that the log has recorded in the metadata.

use std::fmt::Display;
use std::io::{self, Write};

use tidegate_core::command::RowChanges;
use tidegate_core::{ClusterVersion, Command, RELEASE_VERSION, Timestamp};

use crate::catalog::Catalog;
use crate::{Snapshot, Store};

/// Decodes a value of [`ClusterVersion::METADATA_KEY`].
fn decode_cluster_version(value: &[u8]) -> Result<ClusterVersion, String> {
    let bytes = value
        .try_into()
        .map_err(|_| format!("cluster version {value:?} is malformed"))?;
    ClusterVersion::from_number(u32::from_le_bytes(bytes)).map_err(|error| error.to_string())
}

/// Decodes a committed part of a staged write. A failure ends the process.
pub(crate) fn decode_part(bytes: &[u8]) -> RowChanges<'_> {
    RowChanges::decode_part(bytes)
        .unwrap_or_else(|error| exit_on_uninterpretable_entry(error.message))
}

impl Catalog {
    /// Decodes a committed command. A failure ends the process, except at version 1, where the
    /// nodes of release 0.1 refuse the command and this one must agree with them.
    #[inline]
    pub fn decode_command<'a>(&self, bytes: &'a [u8]) -> tidegate_core::Result<Command<'a>> {
        Command::decode(bytes).inspect_err(|error| {
            if self.get_cluster_version() > ClusterVersion::V1 {
                exit_on_uninterpretable_entry(&error.message);
            }
        })
    }

    /// Ends the process if this build does not support the version.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        let entry = self.metadata.get(ClusterVersion::METADATA_KEY);
        entry.map_or(ClusterVersion::V1, |entry| {
            decode_cluster_version(&entry.value)
                .unwrap_or_else(|cause| exit_on_uninterpretable_entry(cause))
        })
    }
}

impl Snapshot {
    /// Returns the cluster version that the log had recorded at this timestamp.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.0.get_catalog().get_cluster_version()
    }
}

impl Store {
    /// Returns the cluster version at the applied timestamp. It takes a short lock. The store of a
    /// shard has no metadata, and so always returns [`ClusterVersion::V1`].
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.pin_latest().get_cluster_version()
    }

    /// Returns when the log recorded its cluster version, if that is at least `minimum`. It takes a
    /// short lock.
    pub fn get_version_timestamp(&self, minimum: ClusterVersion) -> Option<Timestamp> {
        let snapshot = self.pin_latest();
        let entry = snapshot.get_metadata(ClusterVersion::METADATA_KEY)?;
        (snapshot.get_cluster_version() >= minimum).then_some(entry.timestamp)
    }
}

/// Ends the process because the log has committed something that this build cannot interpret.
/// Going on without it would make this node's answers differ from those of the others.
pub fn exit_on_uninterpretable_entry(cause: impl Display) -> ! {
    // The process must end even if standard error is on a full disk.
    let _ = writeln!(
        io::stderr(),
        "error: release {RELEASE_VERSION} cannot interpret what the cluster has committed: {cause}; \
         start this node with the newest release that the cluster has run"
    );
    std::process::exit(1)
}
