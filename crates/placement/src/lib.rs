//! The function from vectors to shards. Log nodes assign rows with it, coordinators choose the shards
//! of a search, and clients choose its coordinator. `tidegate-shard` trains it.

mod distance;
mod hubs;
mod neighborhoods;
mod row_shards;

use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::distance::{Histogram, ShardDistance};
pub use self::hubs::HubDetector;
pub use self::neighborhoods::{
    Cell, CellSearch, Neighborhoods, Projection, ShardRanking, Tables, compute_norm,
};
pub use self::row_shards::RowShards;

/// Makes the shard independent of the row key, by which each shard's id index is ordered.
const HASH_SEED: u64 = 0x7368_6172_6473;

/// Returns a number below `count` that is uniform over ids.
pub fn hash_id(id: &str, count: u32) -> u32 {
    let hash = xxh3_64_with_seed(id.as_bytes(), HASH_SEED);
    ((u128::from(hash) * u128::from(count)) >> 64) as u32
}
