//! The checksum of a copy's overlap rows: the rows that it stores although their home is another shard.
//!
//! A copy cannot tell its overlap rows from its other rows, so the log node sends their checksum terms. The
//! copy subtracts those, and the shards then add up to the log. A wrong overlap row still changes the result.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidegate_core::{CollectionId, Result, Timestamp};
use tidegate_store::Snapshot;
use tidegate_store::difference::read_records;

/// Its encoding is part of the change stream.
#[derive(Serialize, Deserialize)]
pub(crate) struct OverlapChange {
    pub timestamp: Timestamp,
    pub collection: CollectionId,
    /// What the overlap rows' checksum gains, modulo 2^64.
    pub term: u64,
}

/// The checksum of the overlap rows of each collection. Its encoding is part of a copy's checkpoints.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OverlapChecksums(BTreeMap<CollectionId, u64>);

impl OverlapChecksums {
    /// Adds those of the encoded `changes` that are after `after`, through `through`.
    pub fn add_changes(
        &mut self,
        changes: &[Bytes],
        after: Timestamp,
        through: Timestamp,
    ) -> Result<()> {
        changes.iter().try_for_each(|bytes| {
            read_records(bytes, |change: OverlapChange| {
                if change.timestamp > after && change.timestamp <= through {
                    let sum = self.0.entry(change.collection).or_default();
                    *sum = sum.wrapping_add(change.term);
                }
            })
        })
    }

    pub fn get_checksum(&self, collection: CollectionId) -> u64 {
        self.0.get(&collection).copied().unwrap_or(0)
    }

    /// Returns the sum over the collections of `snapshot`, and forgets the others.
    pub fn sum_collections(&mut self, snapshot: &Snapshot) -> u64 {
        self.0.retain(|&id, _| snapshot.get_table(id).is_some());
        self.0.values().copied().fold(0, u64::wrapping_add)
    }
}
