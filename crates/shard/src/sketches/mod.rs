//! Lets a coordinator prove that a session's own rows in other shards cannot be hits.
//!
//! Promise P8 requires that they are returned if they beat the k-th hit. So one change stream of each
//! index node also carries a sketch of every upsert in any shard: its shards, 4 bits for each component,
//! and the error of that rounding. The sketch bounds the row's score. A log node is asked only if a
//! sketch is missing or its bound reaches the k-th hit. See `journal/decisions/shards/own-row-sketches.md`.

mod code;
mod table;
#[cfg(test)]
pub(crate) mod tests;

use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, RowKey, Timestamp};
use tidegate_placement::RowShards;

pub(crate) use self::code::{Sketch, SketchEncoder};
pub use self::table::{RowBound, RowBounds, SketchQuery, SketchTable};

/// One upsert. Its encoding is part of the change stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct SketchRecord<'a> {
    pub key: RowKey,
    pub collection: CollectionId,
    pub timestamp: Timestamp,
    /// `None` if another live row has the same key.
    pub shards: Option<RowShards>,
    #[serde(borrow)]
    pub sketch: Sketch<'a>,
}
