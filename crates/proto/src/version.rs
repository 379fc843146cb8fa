//! Conversions of the version and the cluster id that a node reports.

use crate::{BuildVersion, IndexNodeReport, StatusResponse};

impl From<tidegate_core::BuildVersion> for BuildVersion {
    fn from(build: tidegate_core::BuildVersion) -> Self {
        Self {
            release: build.release,
            max_cluster_version: build.max_cluster_version,
        }
    }
}

impl BuildVersion {
    /// Returns the version of this build.
    pub fn get_current() -> Self {
        tidegate_core::BuildVersion::get_current().into()
    }
}

impl StatusResponse {
    /// Returns `cluster_id` as a number.
    pub fn parse_cluster_id(&self) -> Option<u64> {
        u64::from_str_radix(self.cluster_id.as_ref()?, 16).ok()
    }
}

impl IndexNodeReport {
    /// Returns the version of the node's build.
    pub fn get_build(&self) -> tidegate_core::BuildVersion {
        let convert = |build: BuildVersion| tidegate_core::BuildVersion {
            release: build.release,
            max_cluster_version: build.max_cluster_version,
        };
        (self.build.clone()).map_or_else(tidegate_core::BuildVersion::get_first_release, convert)
    }
}
