//! The command that changes rows.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::fields::{has_later_field, impl_tagged_fields};
use super::{Condition, Upsert};
use crate::ClusterVersion;

/// Everything that one write can ask for. All of it applies, or none.
///
/// A new field takes the next tag below. A command in which it is set then requires cluster version 5.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowChanges<'a> {
    /// Upserts and deletes.
    pub write: Write<'a>,
    /// The [cost](super::cost) that the accepting node estimated from its rows, unless the changes are plain.
    pub cost: Duration,
    /// If the stored rows in `updates` are larger, the result is
    /// [`RowsTooLarge`](super::StagingProgress::RowsTooLarge).
    pub max_row_bytes: Option<usize>,
    /// Changes to existing rows that `write` does not name.
    pub updates: Vec<AttributeUpdate<'a>>,
    /// Tested before any change. They may name any row.
    pub conditions: Vec<Condition<'a>>,
    /// A filter as JSON text. The rows that match it before this command are deleted, and then the
    /// other changes apply, so a row that is also upserted exists afterwards.
    pub delete_filter: Option<&'a str>,
    /// Ids of rows to delete if they match `delete_if`.
    pub conditional_deletes: Vec<&'a str>,
    /// A filter as JSON text.
    pub delete_if: Option<&'a str>,
    /// A filter as JSON text, which every stored row that the write names must pass.
    pub scope: Option<&'a str>,
    /// Gives `delete_filter` the meaning of cluster version 1, at which an update also restores a row
    /// that the filter deletes. Later versions refuse such an update.
    pub has_version_1_semantics: bool,
    /// If the [`deleted_count`](super::CommandOutcome::deleted_count) would be greater, the result is
    /// `FAILED_PRECONDITION`.
    pub max_deleted_count: Option<u32>,
    /// The `tenant_attribute` for which the accepting node has translated the ids and checked the
    /// attributes. If the collection has another, the result is
    /// [`tenant_attribute_changed`](crate::Error::tenant_attribute_changed).
    pub tenant_attribute: Option<&'a str>,
}

impl_tagged_fields!(RowChanges<'a> {
    1 => write,
    2 => cost,
    3 => max_row_bytes,
    4 => updates,
    5 => conditions,
    6 => delete_filter,
    7 => conditional_deletes,
    8 => delete_if,
    9 => scope,
    10 => has_version_1_semantics,
    11 => max_deleted_count,
    12 => tenant_attribute,
});

/// The fields through this tag add nothing to the effect of `write`.
const MAX_PLAIN_TAG: u8 = 3;
/// The encoding of cluster version 1 has the fields through this tag that can have an effect.
const MAX_VERSION_1_TAG: u8 = 6;
const MAX_VERSION_4_TAG: u8 = 10;
/// Plain changes may have this field too.
const TENANT_ATTRIBUTE_TAG: u8 = 12;

/// Changes to rows with distinct ids.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Write<'a> {
    /// Rows to insert or replace.
    #[serde(borrow)]
    pub upserts: SmallVec<[Upsert<'a>; 1]>,
    /// Ids of rows to delete.
    #[serde(borrow)]
    pub deletes: SmallVec<[&'a str; 1]>,
}

/// Changes attributes of an existing row and keeps its vector.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttributeUpdate<'a> {
    /// The row id.
    pub id: &'a str,
    /// A compact JSON object. Each key replaces the row's key of that name; `null` removes it.
    pub attributes: &'a str,
}

impl<'a> From<Write<'a>> for RowChanges<'a> {
    #[inline]
    fn from(write: Write<'a>) -> Self {
        Self {
            write,
            ..Self::default()
        }
    }
}

impl RowChanges<'_> {
    /// Returns whether the changes are only those of `write`, so that they read no stored row.
    #[inline]
    pub fn is_plain(&self) -> bool {
        let mask = self.get_field_mask() & !(1 << TENANT_ATTRIBUTE_TAG);
        !has_later_field(mask, MAX_PLAIN_TAG)
    }

    /// Returns whether the changes insert a row version.
    pub fn has_new_versions(&self) -> bool {
        !(self.write.upserts.is_empty() && self.updates.is_empty())
    }

    /// Returns the first cluster version that has an encoding of the changes.
    pub fn get_required_version(&self) -> ClusterVersion {
        let mask = self.get_field_mask();
        let condition_version = Condition::get_required_version(&self.conditions);
        if has_later_field(mask, MAX_VERSION_4_TAG) || condition_version == ClusterVersion::V5 {
            ClusterVersion::V5
        } else if self.has_version_1_semantics {
            let other_fields = mask & !(1 << MAX_VERSION_4_TAG);
            match has_later_field(other_fields, MAX_VERSION_1_TAG) || self.max_row_bytes.is_some() {
                true => ClusterVersion::V5,
                false => condition_version,
            }
        } else if self.is_plain() {
            ClusterVersion::V1
        } else if self.scope.is_some() {
            ClusterVersion::V4
        } else if self.max_row_bytes.is_some() {
            condition_version.max(ClusterVersion::V3)
        } else {
            condition_version.max(ClusterVersion::V2)
        }
    }
}
