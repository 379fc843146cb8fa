//! The version and the cluster id that a node reports, and the version that a request requires.

use tidegate_core::{ClusterVersion, VectorType};

use crate::{BuildVersion, IndexNodeReport, StatusResponse, request};

/// Tests the fields that a `SearchRequest` and a `Query` have in common.
macro_rules! has_version_4_field {
    ($search:ident) => {
        $search.text.is_some()
            || !$search.group_by.is_empty()
            || $search.group_size.is_some()
            || $search.attribute_names.is_some()
    };
}

impl request::Body {
    /// Returns the version that a node must support to know every field that is set. Protobuf skips
    /// unknown fields, so an older node would answer a different request.
    pub fn get_required_version(&self) -> ClusterVersion {
        let requires_version_5 = match self {
            Self::Search(search) => search.min_vector_score.is_some() || !search.tenant.is_empty(),
            Self::BatchSearch(batch) => {
                (batch.searches.iter()).any(|search| search.min_vector_score.is_some())
                    || !batch.tenant.is_empty()
            }
            Self::Write(write) => {
                write.max_deleted_count.is_some()
                    || !write.tenant.is_empty()
                    || (write.conditions.iter()).any(|condition| !condition.tenant.is_empty())
            }
            Self::Get(get) => !(get.tenant.is_empty() && get.id_tenants.is_empty()),
            Self::Count(count) => !count.tenant.is_empty(),
            Self::Scan(scan) => !scan.tenant.is_empty(),
            Self::CreateCollection(creation) => !creation.tenant_attribute.is_empty(),
            Self::CreateKey(request) => (request.definition.iter()).any(|key| key.limits.is_some()),
            _ => false,
        };
        if requires_version_5 {
            return ClusterVersion::V5;
        }
        let requires_version_4 = match self {
            Self::CreateKey(_) | Self::DeleteKey(_) | Self::ListKeys(_) | Self::FindKey(_) => true,
            Self::Search(search) => has_version_4_field!(search),
            Self::BatchSearch(batch) => batch
                .searches
                .iter()
                .any(|search| has_version_4_field!(search)),
            Self::Get(get) => {
                get.include_attributes == Some(false) || get.attribute_names.is_some()
            }
            Self::Scan(scan) => {
                scan.include_attributes == Some(false) || scan.attribute_names.is_some()
            }
            Self::CreateCollection(creation) => {
                !creation.text_attributes.is_empty()
                    || VectorType::parse_field(&creation.vector_type) != Ok(VectorType::Float32)
            }
            Self::Write(write) => write
                .conditions
                .iter()
                .any(|condition| !condition.collection.is_empty()),
            Self::CommitRestore(commit) => commit
                .collections
                .iter()
                .any(|collection| !collection.aliases.is_empty()),
            Self::UpdateCollection(_) | Self::SetAlias(_) | Self::DeleteAlias(_) => true,
            _ => false,
        };
        match requires_version_4 {
            true => ClusterVersion::V4,
            false => ClusterVersion::V3,
        }
    }
}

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
        self.build
            .clone()
            .map_or_else(tidegate_core::BuildVersion::get_first_release, convert)
    }
}
