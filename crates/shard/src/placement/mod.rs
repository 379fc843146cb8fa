//! How one collection's rows are divided among shards.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Makes the shard independent of the row key, by which each shard's id index is ordered.
const HASH_SEED: u64 = 0x7368_6172_6473;

/// The function from one collection's rows to shards. The variant order is part of the stored
/// format.
#[derive(Debug, Serialize, Deserialize)]
pub enum Placement {
    /// By hash of the id. A row never moves, and a search asks every shard.
    Hash,
}

impl Placement {
    /// Returns whether an overwrite can move a row to another shard.
    pub fn depends_on_vector(&self) -> bool {
        !matches!(self, Self::Hash)
    }

    pub(crate) fn assign_row<'a>(
        &self,
        shard_count: u32,
        id: &str,
        _read_vector: impl FnOnce() -> &'a [f32],
    ) -> u32 {
        match self {
            Self::Hash => hash_id(id, shard_count),
        }
    }
}

/// Returns a number below `count` that is uniform over ids.
fn hash_id(id: &str, count: u32) -> u32 {
    let hash = xxh3_64_with_seed(id.as_bytes(), HASH_SEED);
    ((u128::from(hash) * u128::from(count)) >> 64) as u32
}

/// Returns the rows that a collection needs for training, or `None` if it is never trained.
pub(crate) fn count_min_training_rows(
    _policy: crate::PlacementPolicy,
    _shard_count: u32,
) -> Option<u64> {
    None
}

/// Returns the most rows that training reads.
pub(crate) fn count_sample_rows(shard_count: u32) -> usize {
    shard_count as usize * 2048
}
