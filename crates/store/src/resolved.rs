//! Changes that another store has decided, from which a store keeps a subset of its rows.

use serde::{Deserialize, Serialize};
use tidegate_core::command::Upsert;
use tidegate_core::{CollectionId, Timestamp};

use crate::Collection;

/// An effect of a command. Unlike the command, it does not depend on any other row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResolvedChange<'a> {
    /// When the change takes effect. It is the commit timestamp of an upserted row.
    pub timestamp: Timestamp,
    /// The collection that changes.
    pub collection: CollectionId,
    /// The change.
    #[serde(borrow)]
    pub effect: Effect<'a>,
}

/// What a [`ResolvedChange`] does to its collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect<'a> {
    /// Inserts or replaces a row.
    #[serde(borrow)]
    Upsert(Upsert<'a>),
    /// Deletes the row with this id, if it exists.
    Delete(&'a str),
    /// Creates the collection. If it exists, replaces its definition. That rebuilds the vector index
    /// if the index kind differs, or if nothing does.
    Define(Box<Collection>),
    /// Removes the collection and its rows.
    Drop,
}
