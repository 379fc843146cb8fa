//! The commands that the log orders and the row store applies.
//!
//! A command is encoded once, by the node that accepts the request. Decoding borrows ids, vectors
//! and attributes from the log entry. Field and variant order are part of the stored format.

mod condition;
pub mod cost;
mod outcome;
pub mod restore;
pub mod staged;
mod upsert;

use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

pub use self::condition::Condition;
pub use self::outcome::{CommandOutcome, StagingProgress};
pub use self::upsert::Upsert;
use crate::{CollectionSettings, Error, IndexKind, Result, Timestamp};

/// The metadata key of an API key is this prefix and its name.
pub const API_KEY_PREFIX: &str = "api_key/";

/// Precedes [`RowChanges::scope`] at the end of an encoded command or part.
const SCOPE_TAG: u8 = 1;

/// One atomic change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command<'a> {
    /// The bytes of a UUIDv7. Commands with the same id apply at most once.
    pub request_id: Option<[u8; 16]>,
    /// Name or alias of the collection, resolved when the command is applied.
    pub collection: &'a str,
    /// The change.
    #[serde(borrow)]
    pub operation: Operation<'a>,
}

/// The change that a [`Command`] makes to its collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Operation<'a> {
    /// Creates the collection, or succeeds if it exists with the same settings.
    CreateCollection(CollectionSettings),
    /// Removes the collection and its rows.
    DropCollection,
    /// Changes rows.
    #[serde(borrow)]
    Write(Write<'a>),
    /// Rebuilds the vector index with the given structure. `None` selects the default.
    SetIndexKind(Option<IndexKind>),
    /// Changes rows depending on their current state, with the filter semantics of cluster version 1.
    /// An update restores a row that the filter deletes.
    #[serde(borrow)]
    ConditionalWrite(ConditionalWrite<'a>),
    /// Changes a value that describes the cluster. The command's collection is ignored.
    #[serde(borrow)]
    SetMetadata(MetadataUpdate<'a>),
    /// Ends a restore. The command's collection is ignored.
    #[serde(borrow)]
    CommitRestore(restore::RestoreCommit<'a>),
    /// Replaces [`ConditionalWrite`](Self::ConditionalWrite) at cluster version 2. An update of a row
    /// that the filter deletes is refused.
    ChangeRows {
        /// The changes.
        #[serde(borrow)]
        changes: RowChanges<'a>,
        /// The [`cost`] that the accepting node estimated from its rows.
        cost: Duration,
    },
    /// Advances a write that is too costly for one command.
    #[serde(borrow)]
    Staged(staged::StagedCommand<'a>),
    /// Like [`ChangeRows`](Self::ChangeRows), with a bound on what its updates copy. It needs
    /// cluster version 3.
    BoundedChangeRows {
        /// The changes.
        #[serde(borrow)]
        changes: RowChanges<'a>,
        /// The [`cost`] that the accepting node estimated from its rows.
        cost: Duration,
        /// If the stored rows that it updates are larger, the result is [`StagingProgress::RowsTooLarge`].
        max_row_bytes: usize,
    },
    /// Like [`Staged`](Self::Staged), with the same bound on the preparation and the commit. It
    /// needs cluster version 3.
    BoundedStaged {
        /// The command.
        #[serde(borrow)]
        staged: staged::StagedCommand<'a>,
        /// See [`BoundedChangeRows`](Self::BoundedChangeRows).
        max_row_bytes: usize,
    },
    /// Like [`CreateCollection`](Self::CreateCollection), with `text_attributes`, which an existing
    /// collection must have too.
    CreateTextCollection(CollectionSettings, Vec<String>),
    /// Replaces the collection's `text_attributes`.
    SetTextAttributes(Vec<String>),
    /// Makes this name an alias of the collection, and of no other.
    SetAlias(&'a str),
    /// Removes the alias that the command has in place of a collection.
    DeleteAlias,
    /// Like [`CommitRestore`](Self::CommitRestore), and gives the restored collections aliases.
    CommitRestoreWithAliases(
        #[serde(borrow)] restore::RestoreCommit<'a>,
        #[serde(borrow)] Vec<restore::RestoredAlias<'a>>,
    ),
    /// Stores the encoded API key whose name is the command's collection. `None` removes it.
    #[serde(borrow)]
    SetKey(Option<&'a [u8]>),
}

/// Everything that one write can ask for. All of it applies, or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowChanges<'a> {
    /// The parts that cluster version 1 has.
    #[serde(borrow)]
    pub base: ConditionalWrite<'a>,
    /// Ids of rows to delete if they match `delete_if`.
    #[serde(borrow)]
    pub conditional_deletes: Vec<&'a str>,
    /// A filter as JSON text.
    pub delete_if: Option<&'a str>,
    /// A filter as JSON text, which every stored row that the write names must pass. It needs cluster
    /// version 4, and is encoded after the command or part that has the other fields.
    #[serde(skip)]
    pub scope: Option<&'a str>,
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

/// A [`Write`] with attribute updates, conditions and a filter. All of it applies, or none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConditionalWrite<'a> {
    /// Upserts and deletes.
    #[serde(borrow)]
    pub write: Write<'a>,
    /// Changes to existing rows that `write` does not name.
    #[serde(borrow)]
    pub updates: Vec<AttributeUpdate<'a>>,
    /// Tested before any change. They may name any row.
    #[serde(borrow)]
    pub conditions: Vec<Condition<'a>>,
    /// A filter as JSON text. The rows that match it before this command are deleted, and then the
    /// other changes apply, so a row that is also upserted exists afterwards.
    pub delete_filter: Option<&'a str>,
}

/// Changes attributes of an existing row and keeps its vector.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AttributeUpdate<'a> {
    /// The row id.
    pub id: &'a str,
    /// A compact JSON object. Each key replaces the row's key of that name; `null` removes it.
    pub attributes: &'a str,
}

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

const _: () = assert!(
    cfg!(target_endian = "little"),
    "vectors are stored little-endian"
);

/// Returns the first field of an encoded [`Command`], and the bytes after it.
fn split_request_id(bytes: &[u8]) -> Option<(Option<[u8; 16]>, &[u8])> {
    match bytes {
        [0, rest @ ..] => Some((None, rest)),
        [1, rest @ ..] => rest.split_first_chunk().map(|(id, rest)| (Some(*id), rest)),
        _ => None,
    }
}

pub(crate) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    const INFALLIBLE: &str = "every sequence in a command has a known length";
    let size = postcard::experimental::serialized_size(value).expect(INFALLIBLE);
    let mut bytes = vec![0; size];
    postcard::to_slice(value, &mut bytes).expect(INFALLIBLE);
    bytes
}

fn encode_with_scope(value: &impl Serialize, scope: Option<&str>) -> Vec<u8> {
    match scope {
        None => encode_value(value),
        Some(scope) => encode_value(&(value, SCOPE_TAG, scope)),
    }
}

/// Returns the scope that `suffix` consists of.
fn decode_scope(suffix: &[u8]) -> Option<&str> {
    match postcard::take_from_bytes(suffix) {
        Ok(((SCOPE_TAG, scope), [])) => Some(scope),
        _ => None,
    }
}

fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Operation<'a> {
    /// Returns the operation that applies `changes`, which is bounded if `max_row_bytes` is given.
    pub fn from_changes(
        changes: RowChanges<'a>,
        cost: Duration,
        max_row_bytes: Option<usize>,
    ) -> Self {
        match max_row_bytes {
            Some(max_row_bytes) => Self::BoundedChangeRows {
                changes,
                cost,
                max_row_bytes,
            },
            None => Self::ChangeRows { changes, cost },
        }
    }

    /// Returns the [`RowChanges::scope`] of an operation that is not staged.
    pub fn get_scope(&self) -> Option<&'a str> {
        match self {
            Self::ChangeRows { changes, .. } | Self::BoundedChangeRows { changes, .. } => {
                changes.scope
            }
            _ => None,
        }
    }

    /// Returns whether the operation can make the rows or the indexes larger.
    pub fn may_grow_data(&self) -> bool {
        let adds_rows = |base: &ConditionalWrite<'_>| {
            !(base.write.upserts.is_empty() && base.updates.is_empty())
        };
        match self {
            Self::CreateTextCollection(..) | Self::CreateCollection(_) | Self::SetIndexKind(_) => {
                true
            }
            Self::SetTextAttributes(names) => !names.is_empty(),
            Self::Write(write) => !write.upserts.is_empty(),
            Self::ConditionalWrite(write) => adds_rows(write),
            Self::ChangeRows { changes, .. } | Self::BoundedChangeRows { changes, .. } => {
                adds_rows(&changes.base)
            }
            Self::Staged(staged) | Self::BoundedStaged { staged, .. } => match staged.action {
                staged::StagedAction::AddPart { part, .. } => {
                    RowChanges::decode_part(part).is_ok_and(|changes| adds_rows(&changes.base))
                }
                _ => false,
            },
            Self::DropCollection
            | Self::SetKey(_)
            | Self::SetMetadata(_)
            | Self::CommitRestore(_)
            | Self::CommitRestoreWithAliases(..)
            | Self::SetAlias(_)
            | Self::DeleteAlias => false,
        }
    }
}

impl<'a> Command<'a> {
    /// Returns the log representation.
    pub fn encode(&self) -> Vec<u8> {
        encode_with_scope(self, self.operation.get_scope())
    }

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
            operation: Operation::ConditionalWrite(ConditionalWrite {
                conditions: vec![Condition::UNSATISFIABLE],
                ..ConditionalWrite::default()
            }),
        }
    }

    /// Returns the `request_id` of the log representation, without parsing the other fields.
    pub fn decode_request_id(bytes: &[u8]) -> Option<[u8; 16]> {
        split_request_id(bytes)?.0
    }

    /// Returns whether the log representation has an [`Operation::Write`], without parsing its rows.
    pub fn is_plain_write(bytes: &[u8]) -> bool {
        const WRITE_VARIANT_INDEX: u32 = 2;
        split_request_id(bytes).is_some_and(|(_, rest)| {
            matches!(
                postcard::from_bytes::<(&[u8], u32)>(rest),
                Ok((_, WRITE_VARIANT_INDEX))
            )
        })
    }

    /// Returns the `collection` of the log representation, without parsing the operation.
    pub fn decode_collection(bytes: &[u8]) -> Option<&str> {
        let ((_, collection), _) =
            postcard::take_from_bytes::<(Option<[u8; 16]>, _)>(bytes).ok()?;
        Some(collection)
    }

    /// Parses the log representation.
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        let cause = match postcard::take_from_bytes::<Self>(bytes) {
            Ok((command, [])) => return Ok(command),
            Ok((mut command, suffix)) => match (&mut command.operation, decode_scope(suffix)) {
                (
                    Operation::ChangeRows { changes, .. }
                    | Operation::BoundedChangeRows { changes, .. },
                    Some(scope),
                ) => {
                    changes.scope = Some(scope);
                    return Ok(command);
                }
                _ => format!("it ends with {} unknown bytes", suffix.len()),
            },
            Err(error) => error.to_string(),
        };
        Err(Error::invalid_argument(format!(
            "command is malformed: {cause}"
        )))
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
                (Operation::Write(Write::default()), true),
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
            operation: Operation::Write(Write {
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
