//! The version of everything that the nodes of a cluster must interpret alike.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode, Result};

/// The release of this build.
pub const RELEASE_VERSION: &str = env!("CARGO_PKG_VERSION");

/// Selects the commands, filter semantics, peer messages and shared formats that a cluster uses.
///
/// The log records it, and it only rises. A build reads the data of every version up to [`Self::CURRENT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClusterVersion {
    /// Release 0.1, which records no version.
    V1 = 1,
    /// Release 0.2.
    V2 = 2,
    /// Release 0.3.
    V3 = 3,
    /// Release 0.4.
    V4 = 4,
    /// Release 0.5.
    V5 = 5,
}

impl ClusterVersion {
    /// The highest version that this build supports.
    pub const CURRENT: Self = Self::V5;

    /// The lowest version at which this build accepts writes, or peers of an earlier release.
    pub const OLDEST_ACTIVE: Self = Self::V4;

    /// What an operator must do with a cluster below [`Self::OLDEST_ACTIVE`].
    pub const MIGRATION_INSTRUCTION: &str = "a rolling upgrade needs cluster version 4; from an \
        earlier version, stop all nodes and start all of them with the new binary";

    /// The metadata key whose value is the version's number, as a little-endian `u32`.
    pub const METADATA_KEY: &str = "cluster_version";

    /// Returns the number that stands for the version in files and messages.
    pub const fn to_number(self) -> u32 {
        self as u32
    }

    /// Returns the version with `number`. Zero, the value of an absent field, is [`Self::V1`].
    pub const fn from_number(number: u32) -> Result<Self, UnsupportedVersion> {
        match number {
            0 | 1 => Ok(Self::V1),
            2 => Ok(Self::V2),
            3 => Ok(Self::V3),
            4 => Ok(Self::V4),
            5 => Ok(Self::V5),
            _ => Err(UnsupportedVersion(number)),
        }
    }

    /// Returns `FAILED_PRECONDITION`, naming `feature`, if this version is below `required`.
    pub fn check_feature(self, required: Self, feature: &str) -> Result<()> {
        if self >= required {
            return Ok(());
        }
        let message = format!(
            "{feature} requires cluster version {required}, but the cluster is at version {self}; \
             upgrade or remove the nodes that `tidegate status` lists with an older release"
        );
        Err(Error::new(ErrorCode::FailedPrecondition, message))
    }

    /// Returns whether this build works with a peer that supports `max_cluster_version`, in a
    /// cluster at the version with `number`.
    pub fn accepts_peer(number: u32, max_cluster_version: u32) -> bool {
        let oldest = Self::OLDEST_ACTIVE.to_number();
        max_cluster_version > oldest || number.min(max_cluster_version) == oldest
    }

    /// Returns `FAILED_PRECONDITION` unless a node with `max_cluster_version` supports this version.
    pub fn check_node(self, max_cluster_version: u32) -> Result<()> {
        match Self::from_number(max_cluster_version) {
            Ok(supported) if supported < Self::OLDEST_ACTIVE => Err(Error::new(
                ErrorCode::FailedPrecondition,
                Self::MIGRATION_INSTRUCTION,
            )),
            Ok(supported) if supported < self => {
                let message = format!(
                    "the cluster is at version {self}, but the node's release supports only \
                     version {supported}; upgrade the node"
                );
                Err(Error::new(ErrorCode::FailedPrecondition, message))
            }
            _ => Ok(()),
        }
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_number().fmt(formatter)
    }
}

/// What a node tells its peers about its binary. The encoding is part of the peer protocol.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildVersion {
    /// The release, such as `0.2.0`.
    pub release: String,
    /// The number of the highest cluster version that the build supports.
    pub max_cluster_version: u32,
}

impl BuildVersion {
    /// Returns the version of this build.
    pub fn get_current() -> Self {
        Self {
            release: RELEASE_VERSION.to_owned(),
            max_cluster_version: ClusterVersion::CURRENT.to_number(),
        }
    }

    /// Returns the version of a node that reports none.
    pub fn get_first_release() -> Self {
        Self {
            release: "0.1.0".to_owned(),
            max_cluster_version: ClusterVersion::V1.to_number(),
        }
    }
}

/// The number of a cluster version above [`ClusterVersion::CURRENT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "cluster version {0} is above {current}, the highest that release {RELEASE_VERSION} supports",
    current = ClusterVersion::CURRENT
)]
pub struct UnsupportedVersion(pub u32);

#[cfg(test)]
mod tests {
    use super::ClusterVersion::{self, V1, V2};
    use super::*;

    #[test]
    fn numbers_above_the_current_version_are_unsupported() {
        let number = ClusterVersion::CURRENT.to_number();
        assert_eq!(
            [0, 1, number, number + 1].map(ClusterVersion::from_number),
            [
                Ok(V1),
                Ok(V1),
                Ok(ClusterVersion::CURRENT),
                Err(UnsupportedVersion(number + 1))
            ]
        );
    }

    #[test]
    fn a_feature_is_refused_below_its_version() {
        assert_eq!(V2.check_feature(V2, "purge"), Ok(()));
        let error = V1.check_feature(V2, "purge").unwrap_err();
        assert_eq!(error.code, ErrorCode::FailedPrecondition);
        assert!(
            error
                .message
                .starts_with("purge requires cluster version 2")
        );
    }
}
