//! The command that creates a collection or changes its definition.

use super::fields::{has_later_field, impl_tagged_fields};
use crate::{ClusterVersion, CollectionSettings};

/// With `settings`, creates the collection, or succeeds if it exists and agrees with every field that
/// is present. Without, changes those fields of the existing collection.
///
/// A new field takes the next tag below. A command in which it is set then requires cluster version 5.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CollectionDefinition {
    /// What is fixed at the creation.
    pub settings: Option<CollectionSettings>,
    /// The attributes in the text index.
    pub text_attributes: Option<Vec<String>>,
    /// The attribute that has each row's [tenant](crate::tenant). It is ignored without `settings`.
    pub tenant_attribute: Option<String>,
}

impl_tagged_fields!(CollectionDefinition {
    1 => settings,
    2 => text_attributes,
    3 => tenant_attribute,
});

const MAX_VERSION_4_TAG: u8 = 2;

impl CollectionDefinition {
    /// Returns the first cluster version that has an encoding of the definition.
    pub fn get_required_version(&self) -> ClusterVersion {
        match (self.settings, &self.text_attributes) {
            _ if has_later_field(self.get_field_mask(), MAX_VERSION_4_TAG) => ClusterVersion::V5,
            (None, None) => ClusterVersion::V5,
            (_, Some(_)) => ClusterVersion::V4,
            (Some(settings), None) => settings.get_required_version(),
        }
    }
}
