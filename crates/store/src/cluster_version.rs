//! The cluster version that the log has recorded in the metadata.

use std::fmt::Display;
use std::io::{self, Write};

use tidegate_core::{ClusterVersion, RELEASE_VERSION};

use crate::catalog::Catalog;
use crate::{Snapshot, Store};

/// Decodes a value of [`ClusterVersion::METADATA_KEY`].
pub(crate) fn decode_cluster_version(value: &[u8]) -> Result<ClusterVersion, String> {
    let bytes =
        (value.try_into()).map_err(|_| format!("cluster version {value:?} is malformed"))?;
    ClusterVersion::from_number(u32::from_le_bytes(bytes)).map_err(|error| error.to_string())
}

impl Catalog {
    pub fn get_cluster_version(&self) -> ClusterVersion {
        let entry = self.metadata.get(ClusterVersion::METADATA_KEY);
        entry.map_or(ClusterVersion::V1, |entry| {
            decode_cluster_version(&entry.value).expect("the catalog holds a supported version")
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
