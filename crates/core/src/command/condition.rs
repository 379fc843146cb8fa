//! The conditions of a write.

use std::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{ClusterVersion, Timestamp};

/// Requires a row to be at a known version.
///
/// Without `collection`, its encoding is `id` and `commit_timestamp`, as at cluster version 1.
/// Otherwise an empty string, which no valid id is, and `collection` precede them. With
/// `has_foreign_tenant`, a second empty string, which no valid name is, precedes those.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Condition<'a> {
    /// The name of the row's collection, if it is not that of the command.
    pub collection: Option<&'a str>,
    /// The row id.
    pub id: &'a str,
    /// The expected commit timestamp of the row. [`Timestamp::ZERO`] requires the row to be absent.
    pub commit_timestamp: Timestamp,
    /// Whether `collection` is present, and `id` was translated for its [tenants](crate::tenant).
    pub has_foreign_tenant: bool,
}

impl<'a> Condition<'a> {
    /// A condition that never holds, because no row has its `commit_timestamp`.
    pub const UNSATISFIABLE: Self = Self::new("outcome-query", Timestamp(u64::MAX));

    /// Returns a condition on a row of the command's collection.
    pub const fn new(id: &'a str, commit_timestamp: Timestamp) -> Self {
        Self {
            collection: None,
            id,
            commit_timestamp,
            has_foreign_tenant: false,
        }
    }

    /// Returns the first cluster version that has all of `conditions`.
    pub fn get_required_version(conditions: &[Self]) -> ClusterVersion {
        let versions = conditions
            .iter()
            .map(|condition| match condition.collection {
                Some(_) if condition.has_foreign_tenant => ClusterVersion::V5,
                Some(_) => ClusterVersion::V4,
                None => ClusterVersion::V1,
            });
        versions.max().unwrap_or(ClusterVersion::V1)
    }
}

impl Serialize for Condition<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.collection {
            None => (self.id, self.commit_timestamp).serialize(serializer),
            Some(name) if self.has_foreign_tenant => {
                ("", "", name, self.id, self.commit_timestamp).serialize(serializer)
            }
            Some(name) => ("", name, self.id, self.commit_timestamp).serialize(serializer),
        }
    }
}

struct ConditionVisitor;

fn read_field<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    let field = fields.next_element()?;
    field.ok_or_else(|| de::Error::custom("a condition lacks a field"))
}

impl<'de> Visitor<'de> for ConditionVisitor {
    type Value = Condition<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a condition")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
        let mut read_text = || read_field::<&str, _>(&mut fields);
        let (has_foreign_tenant, collection, id) = match read_text()? {
            "" => match read_text()? {
                "" => (true, Some(read_text()?), read_text()?),
                name => (false, Some(name), read_text()?),
            },
            id => (false, None, id),
        };
        Ok(Condition {
            collection,
            id,
            commit_timestamp: read_field(&mut fields)?,
            has_foreign_tenant,
        })
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Condition<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        const MAX_FIELD_COUNT: usize = 5;
        deserializer.deserialize_tuple(MAX_FIELD_COUNT, ConditionVisitor)
    }
}
