//! The checksum of a copy's guests: the rows that it stores although their home is another shard.
//!
//! A copy cannot tell its guests from its other rows, so the log node sends their checksum terms. The
//! copy subtracts those, and the shards then add up to the log. A wrong guest still changes the result.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, Result, Timestamp};
use tidegate_store::Snapshot;

use crate::encoding::read_records;

/// Its encoding is part of the change stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct GuestChange {
    pub timestamp: Timestamp,
    pub collection: CollectionId,
    /// What the guests' checksum gains, modulo 2^64.
    pub term: u64,
}

/// The checksum of the guests of each collection. Its encoding is part of a copy's checkpoints.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct GuestChecksums(BTreeMap<CollectionId, u64>);

impl GuestChecksums {
    /// Adds those of the encoded `changes` that are after `after`, through `through`.
    pub fn add_changes(
        &mut self,
        changes: &[Bytes],
        after: Timestamp,
        through: Timestamp,
    ) -> Result<()> {
        changes.iter().try_for_each(|bytes| {
            read_records(bytes, |change: GuestChange| {
                if change.timestamp > after && change.timestamp <= through {
                    let sum = self.0.entry(change.collection).or_default();
                    *sum = sum.wrapping_add(change.term);
                }
            })
        })
    }

    /// Returns the sum over the collections of `snapshot`, and forgets the others.
    pub fn sum_collections(&mut self, snapshot: &Snapshot) -> u64 {
        self.0.retain(|&id, _| snapshot.get_table(id).is_some());
        self.0.values().copied().fold(0, u64::wrapping_add)
    }
}
