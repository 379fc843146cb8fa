//! The commands that the log orders and the row store applies.
//!
//! The node that accepts a request [encodes](encoding) its command. Decoding borrows ids, vectors and
//! attributes from the log entry. The order of the fields and variants of every type here that derives
//! `Serialize` is part of the stored format.

mod condition;
pub mod cost;
mod definition;
mod encoding;
mod fields;
mod key;
mod outcome;
pub mod restore;
mod rows;
pub mod staged;
mod upsert;

use serde::{Deserialize, Serialize, Serializer};

pub use self::condition::Condition;
pub use self::definition::CollectionDefinition;
pub(crate) use self::encoding::encode_value;
pub use self::outcome::{CommandOutcome, StagingProgress};
pub use self::rows::{AttributeUpdate, RowChanges, Write};
pub use self::upsert::Upsert;
use crate::{ClusterVersion, CollectionSettings, IndexKind, Timestamp};

/// The metadata key of an API key is this prefix and its name.
pub const API_KEY_PREFIX: &str = "api_key/";

/// One atomic change.
#[derive(Clone, Debug, PartialEq)]
pub struct Command<'a> {
    /// The bytes of a UUIDv7. Commands with the same id apply at most once.
    pub request_id: Option<[u8; 16]>,
    /// Name or alias of the collection, resolved when the command is applied.
    pub collection: &'a str,
    /// The change.
    pub operation: Operation<'a>,
}

/// The change that a [`Command`] makes to its collection.
#[derive(Clone, Debug, PartialEq)]
#[expect(
    clippy::large_enum_variant,
    reason = "nearly every command changes rows, and a box would allocate for each"
)]
pub enum Operation<'a> {
    /// Changes rows.
    ChangeRows(RowChanges<'a>),
    /// Advances a write that is too costly for one command.
    Staged(staged::StagedCommand<'a>),
    /// Creates the collection, or changes its definition.
    DefineCollection(CollectionDefinition),
    /// Removes the collection and its rows.
    DropCollection,
    /// Rebuilds the vector index with the given structure. `None` selects the default.
    SetIndexKind(Option<IndexKind>),
    /// Makes this name an alias of the collection, and of no other.
    SetAlias(&'a str),
    /// Removes the alias that the command has in place of a collection.
    DeleteAlias,
    /// Ends a restore, and gives the restored collections aliases. The command's collection is ignored.
    CommitRestore(restore::RestoreCommit<'a>, Vec<restore::RestoredAlias<'a>>),
    /// Changes a value that describes the cluster. The command's collection is ignored.
    SetMetadata(MetadataUpdate<'a>),
    /// Stores the encoded API key whose name is the command's collection. `None` removes it.
    SetKey(Option<&'a [u8]>),
}

/// A compare-and-set of one metadata key.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct MetadataUpdate<'a> {
    /// The key.
    pub key: &'a str,
    /// The commit timestamp of the current value. [`Timestamp::ZERO`] requires the key to be absent.
    pub expected_timestamp: Timestamp,
    /// The new value. `None` removes the key.
    pub value: Option<&'a [u8]>,
}

const _: () = assert!(
    cfg!(target_endian = "little"),
    "vectors are stored little-endian"
);

fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Operation<'a> {
    /// Returns the operation that applies only `write`.
    #[inline]
    pub fn from_write(write: Write<'a>) -> Self {
        Self::ChangeRows(write.into())
    }

    /// Returns the operation that applies only `write`, whose ids are [stored ids](crate::tenant), to a
    /// collection with `tenant_attribute`.
    #[inline]
    pub fn from_tenant_write(tenant_attribute: Option<&'a str>, write: Write<'a>) -> Self {
        Self::ChangeRows(RowChanges {
            tenant_attribute,
            ..write.into()
        })
    }

    /// Returns the operation that creates a collection with `settings`.
    pub fn from_settings(settings: CollectionSettings) -> Self {
        Self::DefineCollection(CollectionDefinition {
            settings: Some(settings),
            ..CollectionDefinition::default()
        })
    }

    /// Returns the operation that replaces the `text_attributes` of a collection with `names`.
    pub fn from_text_attributes(names: Vec<String>) -> Self {
        Self::DefineCollection(CollectionDefinition {
            text_attributes: Some(names),
            ..CollectionDefinition::default()
        })
    }

    /// Returns whether the operation creates its collection unless that exists.
    pub fn is_creation(&self) -> bool {
        matches!(self, Self::DefineCollection(definition) if definition.settings.is_some())
    }

    /// Returns whether the operation can make the rows or the indexes larger.
    pub fn may_grow_data(&self) -> bool {
        match self {
            Self::ChangeRows(changes) => changes.has_new_versions(),
            Self::Staged(staged) => match staged.action {
                staged::StagedAction::AddPart { part, .. } => {
                    RowChanges::decode_part(part).is_ok_and(|part| part.has_new_versions())
                }
                _ => false,
            },
            Self::DefineCollection(definition) => {
                self.is_creation() || definition.text_attributes.iter().flatten().next().is_some()
            }
            Self::SetIndexKind(_) => true,
            Self::DropCollection
            | Self::SetKey(_)
            | Self::SetMetadata(_)
            | Self::CommitRestore(..)
            | Self::SetAlias(_)
            | Self::DeleteAlias => false,
        }
    }

    /// Returns the first cluster version at which the operation may enter the log.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn get_required_version(&self) -> ClusterVersion {
        match self {
            Self::ChangeRows(changes) => changes.get_required_version(),
            Self::Staged(staged) => staged.get_required_version(),
            Self::DefineCollection(definition) => definition.get_required_version(),
            Self::DropCollection | Self::SetIndexKind(_) | Self::SetMetadata(_) => {
                ClusterVersion::V1
            }
            Self::SetKey(Some(value)) => key::get_required_version(value),
            Self::CommitRestore(_, aliases) if aliases.is_empty() => ClusterVersion::V2,
            Self::CommitRestore(..)
            | Self::SetKey(None)
            | Self::SetAlias(_)
            | Self::DeleteAlias => ClusterVersion::V4,
        }
    }
}

impl<'a> Command<'a> {
    /// Returns a command with the same `request_id` and no rows, which every cluster version accepts.
    /// It gets the first result of that id. If there is none, it is refused, so it never applies.
    pub fn to_outcome_query(&self) -> Self {
        Self::create_outcome_query(self.request_id, self.collection)
    }

    /// Returns the [outcome query](Self::to_outcome_query) of a command with these fields.
    pub fn create_outcome_query(request_id: Option<[u8; 16]>, collection: &'a str) -> Self {
        Self {
            request_id,
            collection,
            operation: Operation::ChangeRows(RowChanges {
                conditions: vec![Condition::UNSATISFIABLE],
                has_version_1_semantics: true,
                ..RowChanges::default()
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use smallvec::smallvec;

    use super::*;

    #[test]
    fn partial_decoding_agrees_with_the_encoder() {
        for request_id in [None, Some([2; 16])] {
            for (operation, expected) in [
                (Operation::from_write(Write::default()), true),
                (Operation::DropCollection, false),
                (Operation::SetIndexKind(None), false),
            ] {
                let bytes = Command {
                    request_id,
                    collection: "ab",
                    operation,
                }
                .encode();
                assert_eq!(Command::decode_request_id(&bytes), request_id);
                assert_eq!(Command::is_plain_write(&bytes), expected);
                assert!(!Command::is_plain_write(&bytes[..4]));
            }
        }
    }

    #[test]
    fn write_round_trips() {
        let upsert = Upsert::new("a", &[1.0, -2.5], r#"{"team":"billing"}"#);
        let command = Command {
            request_id: Some([7; 16]),
            collection: "notes",
            operation: Operation::from_write(Write {
                upserts: smallvec![upsert],
                deletes: smallvec!["b"],
            }),
        };
        let bytes = command.encode();
        assert_eq!(
            format!("{:?}", Command::decode(&bytes).unwrap()),
            format!("{command:?}")
        );
        assert_eq!(*upsert.decode_vector(), [1.0, -2.5]);
    }
}
