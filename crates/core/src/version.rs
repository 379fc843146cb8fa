//! The version of everything that the nodes of a cluster must interpret alike.

use std::fmt;

use crate::{Error, ErrorCode, Result};

/// The release of this build.
pub const RELEASE_VERSION: &str = env!("CARGO_PKG_VERSION");

/// Selects the commands, filter semantics, peer messages and shared formats that a cluster uses.
///
/// The log records it, and it only rises. A build supports every version up to [`Self::CURRENT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ClusterVersion {
    /// Release 0.1, which records no version.
    V1 = 1,
    /// Release 0.2.
    V2 = 2,
}

impl ClusterVersion {
    /// The highest version that this build supports.
    pub const CURRENT: Self = Self::V2;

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
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_number().fmt(formatter)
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
