//! The log representation of commands, and of the parts of staged writes.
//!
//! A command is its `request_id`, its collection, a variant index and that variant's fields, all in
//! postcard. A released variant never changes its encoding or its effect. Cluster versions 1 to 4 have
//! several positional variants for rows and for definitions. Decoding converts them to the
//! [tagged](super::fields) commands of version 5, and encoding for an earlier version converts back.
//! Plain changes have positional variants at every version, because those are the shortest.

use serde::{Deserialize, Serialize};

use super::cost::MAX_COMMAND_COST;
use super::fields::TaggedFields;
use super::staged::StagedCommand;
use super::{CollectionDefinition, Command, Operation, RowChanges, Write};
use crate::{ClusterVersion, Error, Result};

// Cluster version 1.
const CREATE_COLLECTION: u8 = 0;
const DROP_COLLECTION: u8 = 1;
const WRITE: u8 = 2;
const SET_INDEX_KIND: u8 = 3;
const CONDITIONAL_WRITE: u8 = 4;
const SET_METADATA: u8 = 5;
// Cluster version 2.
const COMMIT_RESTORE: u8 = 6;
const CHANGE_ROWS: u8 = 7;
const STAGED: u8 = 8;
// Cluster version 3.
const BOUNDED_CHANGE_ROWS: u8 = 9;
const BOUNDED_STAGED: u8 = 10;
// Cluster version 4.
const CREATE_TEXT_COLLECTION: u8 = 11;
const SET_TEXT_ATTRIBUTES: u8 = 12;
const SET_ALIAS: u8 = 13;
const DELETE_ALIAS: u8 = 14;
const COMMIT_RESTORE_WITH_ALIASES: u8 = 15;
const SET_KEY: u8 = 16;
// Cluster version 5.
const TAGGED_ROW_CHANGES: u8 = 17;
const TAGGED_DEFINITION: u8 = 18;
const TENANT_WRITE: u8 = 19;

/// Precedes [`RowChanges::scope`] at the end of a positional command or part.
const SCOPE_TAG: u8 = 1;

/// Starts a tagged part. A positional one starts with its number of upserts, and this is `u32::MAX`.
const TAGGED_PART_PREFIX: [u8; 5] = [0xff, 0xff, 0xff, 0xff, 0x0f];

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

#[derive(Debug, thiserror::Error)]
pub(super) enum DecodeError {
    #[error(transparent)]
    Value(#[from] postcard::Error),
    #[error("variant {0} is unknown")]
    UnknownVariant(u8),
    #[error("tag {0} is unknown or out of order")]
    UnknownTag(u8),
    #[error("it ends with {0} unknown bytes")]
    TrailingBytes(usize),
}

/// The bytes that remain to be decoded.
pub(super) struct Decoder<'a>(&'a [u8]);

impl<'a> Decoder<'a> {
    #[inline]
    pub fn read_value<T: Deserialize<'a>>(&mut self) -> Result<T, DecodeError> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0)?;
        Ok(value)
    }

    #[inline]
    fn check_end(&self) -> Result<(), DecodeError> {
        match self.0.len() {
            0 => Ok(()),
            byte_count => Err(DecodeError::TrailingBytes(byte_count)),
        }
    }

    fn read_version_1_changes(&mut self) -> Result<RowChanges<'a>, DecodeError> {
        Ok(RowChanges {
            write: self.read_value()?,
            updates: self.read_value()?,
            conditions: self.read_value()?,
            delete_filter: self.read_value()?,
            ..RowChanges::default()
        })
    }

    fn read_positional_changes(&mut self) -> Result<RowChanges<'a>, DecodeError> {
        let mut changes = self.read_version_1_changes()?;
        (changes.conditional_deletes, changes.delete_if) = self.read_value()?;
        Ok(changes)
    }

    fn read_scope(&mut self) -> Result<Option<&'a str>, DecodeError> {
        let Some(rest) = self.0.strip_prefix(&[SCOPE_TAG]) else {
            return Ok(None);
        };
        self.0 = rest;
        self.read_value().map(Some)
    }

    #[inline]
    fn read_command(&mut self) -> Result<Command<'a>, DecodeError> {
        let (request_id, collection, variant) = self.read_value()?;
        let operation = match variant {
            WRITE => Operation::from_write(self.read_value::<Write<'_>>()?),
            TENANT_WRITE => {
                Operation::from_tenant_write(Some(self.read_value()?), self.read_value()?)
            }
            _ => self.read_other_operation(variant)?,
        };
        self.check_end()?;
        Ok(Command {
            request_id,
            collection,
            operation,
        })
    }

    fn read_other_operation(&mut self, variant: u8) -> Result<Operation<'a>, DecodeError> {
        Ok(match variant {
            TAGGED_ROW_CHANGES => Operation::ChangeRows(RowChanges::decode_fields(self)?),
            CONDITIONAL_WRITE => Operation::ChangeRows(RowChanges {
                // It does not record what its updates and its filter cost.
                cost: MAX_COMMAND_COST,
                has_version_1_semantics: true,
                ..self.read_version_1_changes()?
            }),
            CHANGE_ROWS | BOUNDED_CHANGE_ROWS => {
                let mut changes = self.read_positional_changes()?;
                changes.cost = self.read_value()?;
                changes.max_row_bytes = self.read_value_if(variant == BOUNDED_CHANGE_ROWS)?;
                changes.scope = self.read_scope()?;
                Operation::ChangeRows(changes)
            }
            STAGED | BOUNDED_STAGED => Operation::Staged(StagedCommand {
                write_id: self.read_value()?,
                action: self.read_value()?,
                max_row_bytes: self.read_value_if(variant == BOUNDED_STAGED)?,
            }),
            TAGGED_DEFINITION => {
                Operation::DefineCollection(CollectionDefinition::decode_fields(self)?)
            }
            CREATE_COLLECTION | CREATE_TEXT_COLLECTION | SET_TEXT_ATTRIBUTES => {
                let mut definition = CollectionDefinition::default();
                (definition.settings, definition.text_attributes) = (
                    self.read_value_if(variant != SET_TEXT_ATTRIBUTES)?,
                    self.read_value_if(variant != CREATE_COLLECTION)?,
                );
                Operation::DefineCollection(definition)
            }
            COMMIT_RESTORE => Operation::CommitRestore(self.read_value()?, Vec::new()),
            COMMIT_RESTORE_WITH_ALIASES => {
                Operation::CommitRestore(self.read_value()?, self.read_value()?)
            }
            DROP_COLLECTION => Operation::DropCollection,
            SET_INDEX_KIND => Operation::SetIndexKind(self.read_value()?),
            SET_METADATA => Operation::SetMetadata(self.read_value()?),
            SET_ALIAS => Operation::SetAlias(self.read_value()?),
            DELETE_ALIAS => Operation::DeleteAlias,
            SET_KEY => Operation::SetKey(self.read_value()?),
            _ => return Err(DecodeError::UnknownVariant(variant)),
        })
    }

    fn read_value_if<T: Deserialize<'a>>(
        &mut self,
        is_present: bool,
    ) -> Result<Option<T>, DecodeError> {
        is_present.then(|| self.read_value()).transpose()
    }

    fn read_part(&mut self) -> Result<RowChanges<'a>, DecodeError> {
        let part = match self.0.strip_prefix(&TAGGED_PART_PREFIX) {
            Some(fields) => {
                self.0 = fields;
                RowChanges::decode_fields(self)?
            }
            None => {
                let part = self.read_positional_changes()?;
                let scope = self.read_scope()?;
                RowChanges { scope, ..part }
            }
        };
        self.check_end()?;
        Ok(part)
    }
}

/// Returns the first field of an encoded [`Command`], and the bytes after it.
fn split_request_id(bytes: &[u8]) -> Option<(Option<[u8; 16]>, &[u8])> {
    match bytes {
        [0, rest @ ..] => Some((None, rest)),
        [1, rest @ ..] => rest.split_first_chunk().map(|(id, rest)| (Some(*id), rest)),
        _ => None,
    }
}

fn decode_variant(bytes: &[u8]) -> Option<u8> {
    let (_, rest) = split_request_id(bytes)?;
    Some(postcard::from_bytes::<(&[u8], u8)>(rest).ok()?.1)
}

pub(super) fn is_tagged_part(part: &[u8]) -> bool {
    part.starts_with(&TAGGED_PART_PREFIX)
}

impl<'a> RowChanges<'a> {
    fn borrow_version_1_fields(&self) -> impl Serialize {
        (
            &self.write,
            &self.updates,
            &self.conditions,
            self.delete_filter,
        )
    }

    fn borrow_positional_fields(&self) -> impl Serialize {
        (
            self.borrow_version_1_fields(),
            &self.conditional_deletes,
            self.delete_if,
        )
    }

    /// Returns the log representation of a part for a cluster at `version`, or else at the first
    /// version that has one.
    pub fn encode_part(&self, version: ClusterVersion) -> Vec<u8> {
        assert!(
            !self.has_version_1_semantics,
            "cluster version 1 has no staged writes"
        );
        match version.max(self.get_required_version()) >= ClusterVersion::V5 {
            true => encode_value(&(TAGGED_PART_PREFIX, TaggedFields(self))),
            false => encode_with_scope(&self.borrow_positional_fields(), self.scope),
        }
    }

    /// Parses the log representation of a part.
    pub fn decode_part(bytes: &'a [u8]) -> Result<Self> {
        Decoder(bytes).read_part().map_err(|error| {
            Error::invalid_argument(format!("a part of a staged write is malformed: {error}"))
        })
    }
}

impl<'a> Command<'a> {
    /// Returns the log representation for the [first version](Operation::get_required_version) that
    /// has the command. Every later version accepts it too.
    pub fn encode(&self) -> Vec<u8> {
        self.encode_at_version(ClusterVersion::V1)
    }

    /// Returns the log representation for a cluster at `version`, or else that of [`Self::encode`].
    pub fn encode_at_version(&self, version: ClusterVersion) -> Vec<u8> {
        let is_tagged = || version.max(self.operation.get_required_version()) >= ClusterVersion::V5;
        match &self.operation {
            Operation::ChangeRows(changes) if changes.is_plain() => {
                match changes.tenant_attribute {
                    None => self.encode_variant(WRITE, &changes.write),
                    Some(name) => self.encode_variant(TENANT_WRITE, (name, &changes.write)),
                }
            }
            Operation::ChangeRows(changes) if is_tagged() => {
                self.encode_variant(TAGGED_ROW_CHANGES, TaggedFields(changes))
            }
            Operation::ChangeRows(changes) => self.encode_positional_changes(changes),
            Operation::Staged(staged) => {
                let fields = (staged.write_id, staged.action);
                match staged.max_row_bytes {
                    None => self.encode_variant(STAGED, fields),
                    Some(max_bytes) => self.encode_variant(BOUNDED_STAGED, (fields, max_bytes)),
                }
            }
            Operation::DefineCollection(definition) => {
                match (
                    is_tagged(),
                    definition.settings,
                    &definition.text_attributes,
                ) {
                    (false, Some(settings), None) => {
                        self.encode_variant(CREATE_COLLECTION, settings)
                    }
                    (false, Some(settings), Some(names)) => {
                        self.encode_variant(CREATE_TEXT_COLLECTION, (settings, names))
                    }
                    (false, None, Some(names)) => self.encode_variant(SET_TEXT_ATTRIBUTES, names),
                    _ => self.encode_variant(TAGGED_DEFINITION, TaggedFields(definition)),
                }
            }
            Operation::CommitRestore(commit, aliases) => match aliases.is_empty() {
                true => self.encode_variant(COMMIT_RESTORE, commit),
                false => self.encode_variant(COMMIT_RESTORE_WITH_ALIASES, (commit, aliases)),
            },
            Operation::DropCollection => self.encode_variant(DROP_COLLECTION, ()),
            Operation::SetIndexKind(kind) => self.encode_variant(SET_INDEX_KIND, kind),
            Operation::SetMetadata(update) => self.encode_variant(SET_METADATA, update),
            Operation::SetAlias(alias) => self.encode_variant(SET_ALIAS, alias),
            Operation::DeleteAlias => self.encode_variant(DELETE_ALIAS, ()),
            Operation::SetKey(value) => self.encode_variant(SET_KEY, value),
        }
    }

    #[inline]
    fn encode_variant(&self, variant: u8, fields: impl Serialize) -> Vec<u8> {
        encode_value(&(self.request_id, self.collection, variant, fields))
    }

    fn encode_positional_changes(&self, changes: &RowChanges<'_>) -> Vec<u8> {
        if changes.has_version_1_semantics {
            return self.encode_variant(CONDITIONAL_WRITE, changes.borrow_version_1_fields());
        }
        let header = (self.request_id, self.collection);
        let fields = (changes.borrow_positional_fields(), changes.cost);
        match changes.max_row_bytes {
            None => encode_with_scope(&(header, CHANGE_ROWS, fields), changes.scope),
            Some(max_bytes) => encode_with_scope(
                &(header, BOUNDED_CHANGE_ROWS, fields, max_bytes),
                changes.scope,
            ),
        }
    }

    /// Parses the log representation.
    pub fn decode(bytes: &'a [u8]) -> Result<Self> {
        (Decoder(bytes).read_command())
            .map_err(|error| Error::invalid_argument(format!("command is malformed: {error}")))
    }

    /// Parses the log representation, and returns the first cluster version that has those bytes.
    pub fn decode_required_version(bytes: &[u8]) -> Result<ClusterVersion> {
        let version = Command::decode(bytes)?.operation.get_required_version();
        Ok(match decode_variant(bytes) {
            Some(TAGGED_ROW_CHANGES | TAGGED_DEFINITION) => version.max(ClusterVersion::V5),
            _ => version,
        })
    }

    /// Returns the `request_id` of the log representation, without parsing the other fields.
    pub fn decode_request_id(bytes: &[u8]) -> Option<[u8; 16]> {
        split_request_id(bytes)?.0
    }

    /// Returns whether the log representation has [plain](RowChanges::is_plain) changes, without
    /// parsing its rows.
    pub fn is_plain_write(bytes: &[u8]) -> bool {
        matches!(decode_variant(bytes), Some(WRITE | TENANT_WRITE))
    }

    /// Returns the `collection` of the log representation, without parsing the operation.
    pub fn decode_collection(bytes: &[u8]) -> Option<&str> {
        postcard::from_bytes(split_request_id(bytes)?.1).ok()
    }
}
