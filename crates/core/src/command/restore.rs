//! The command that ends a restore, and the names of the staging collections that a restore fills.

use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// The start of the name of every staging collection.
pub const STAGING_PREFIX: &str = ".restore-";

/// Gives staging collections their final names, all at one timestamp or none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoreCommit<'a> {
    /// The collections to rename.
    #[serde(borrow)]
    pub collections: Vec<RestoredCollection<'a>>,
    /// Whether a collection that has one of the final names is dropped. Otherwise it is an error.
    pub is_replacing: bool,
}

/// One collection of a [`RestoreCommit`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoredCollection<'a> {
    /// The current name, from [`format_staging_name`].
    pub staging_name: &'a str,
    /// The final name.
    pub name: &'a str,
    /// The number of rows that the collection must have.
    pub row_count: u64,
}

/// An alias that a restore sets.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RestoredAlias<'a> {
    /// The alias.
    pub name: &'a str,
    /// The index of its collection in the [`RestoreCommit`].
    pub collection_index: usize,
}

/// Returns the name of the staging collection with `index` in the restore `restore_id`.
pub fn format_staging_name(restore_id: Uuid, index: usize) -> String {
    format!("{STAGING_PREFIX}{restore_id}-{index}")
}

/// Returns the restore to which the collection `name` belongs, if it is a staging collection.
pub fn parse_restore_id(name: &str) -> Option<Uuid> {
    let (restore_id, index) = name.strip_prefix(STAGING_PREFIX)?.rsplit_once('-')?;
    index.parse::<u32>().ok()?;
    Uuid::try_parse(restore_id).ok()
}

/// Returns whether `name` is that of a staging collection.
pub fn is_staging_name(name: &str) -> bool {
    parse_restore_id(name).is_some()
}
