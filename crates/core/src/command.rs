//! The commands that the log orders and the row store applies.
//!
//! A command is encoded once, by the node that accepts the request. Decoding borrows ids, vectors
//! and attributes from the log entry. Field and variant order are part of the stored format.

pub mod cost;
mod outcome;
pub mod restore;
pub mod staged;

use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use smallvec::SmallVec;

pub use self::outcome::{CommandOutcome, Progress};
use crate::{CollectionSettings, Error, IndexKind, Result, Timestamp};

/// One atomic change.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Command<'a> {
    /// The bytes of a UUIDv7. Commands with the same id apply at most once.
    pub request_id: Option<[u8; 16]>,
    /// Name of the collection, resolved when the command is applied.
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
        /// If the stored rows that it updates are larger, the result is [`Progress::RowsTooLarge`].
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

/// Requires a row to be at a known version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Condition<'a> {
    /// The row id.
    pub id: &'a str,
    /// The expected commit timestamp of the row. [`Timestamp::ZERO`] requires the row to be absent.
    pub commit_timestamp: Timestamp,
}

impl Condition<'static> {
    /// A condition that never holds, because no row has its `commit_timestamp`.
    pub const UNSATISFIABLE: Self = Self {
        id: "outcome-query",
        commit_timestamp: Timestamp(u64::MAX),
    };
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

/// A whole row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Upsert<'a> {
    /// The row id.
    pub id: &'a str,
    /// Little-endian float32 components, without alignment.
    #[serde(serialize_with = "serialize_bytes")]
    pub vector: &'a [u8],
    /// A compact JSON object.
    pub attributes: &'a str,
}

const _: () = assert!(
    cfg!(target_endian = "little"),
    "vectors are stored little-endian"
);

fn encode_value(value: &impl Serialize) -> Vec<u8> {
    const INFALLIBLE: &str = "every sequence in a command has a known length";
    let size = postcard::experimental::serialized_size(value).expect(INFALLIBLE);
    let mut bytes = vec![0; size];
    postcard::to_slice(value, &mut bytes).expect(INFALLIBLE);
    bytes
}

fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl<'a> Upsert<'a> {
    /// Creates an upsert that borrows its fields.
    pub fn new(id: &'a str, vector: &'a [f32], attributes: &'a str) -> Self {
        Self {
            id,
            vector: bytemuck::cast_slice(vector),
            attributes,
        }
    }

    /// Returns the components of the vector.
    pub fn iter_components(&self) -> impl ExactSizeIterator<Item = f32> + 'a {
        self.vector
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(f32::from_le_bytes)
    }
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

    /// Returns whether the operation can make the rows or the indexes larger.
    pub fn may_grow_data(&self) -> bool {
        let adds_rows = |base: &ConditionalWrite<'_>| {
            !(base.write.upserts.is_empty() && base.updates.is_empty())
        };
        match self {
            Self::CreateCollection(_) | Self::SetIndexKind(_) => true,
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
            Self::DropCollection | Self::SetMetadata(_) | Self::CommitRestore(_) => false,
        }
    }
}

impl<'a> Command<'a> {
    /// Returns the log representation.
    pub fn encode(&self) -> Vec<u8> {
        encode_value(self)
    }

    /// Returns a command with the same `request_id` and no rows, which every cluster version accepts.
    /// It gets the first result of that id. If there is none, it is refused, so it never applies.
    pub fn to_outcome_query(&self) -> Self {
        Self {
            operation: Operation::ConditionalWrite(ConditionalWrite {
                conditions: vec![Condition::UNSATISFIABLE],
                ..ConditionalWrite::default()
            }),
            ..*self
        }
    }

    /// Returns the `request_id` of the log representation, without parsing the other fields.
    pub fn decode_request_id(bytes: &[u8]) -> Option<[u8; 16]> {
        postcard::take_from_bytes::<Option<_>>(bytes).ok()?.0
    }

    /// Parses the log representation.
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        let cause = match postcard::take_from_bytes(bytes) {
            Ok((command, [])) => return Ok(command),
            Ok((_, rest)) => format!("it ends with {} unknown bytes", rest.len()),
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
        assert!(upsert.iter_components().eq([1.0, -2.5]));
    }
}
