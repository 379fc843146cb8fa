//! One replica on many machines. Log nodes order and store the rows; index nodes host shards of
//! the vector index, as the shard map in the log assigns them.

mod encoding;
mod hosted;
mod layout;
mod map;
mod placement;
mod probing;
mod publisher;

pub use hosted::{ChangeSource, HostedShard, HostedShardConfig, HostedShardStatus};
pub use layout::{Layout, LayoutId, ShardKey};
pub use map::{
    CopyState, IndexNode, LayoutSummary, MAX_COPY_COUNT, MAX_SHARD_COUNT, PlacementPolicy,
    ShardCopy, ShardMap, ShardSettings, TrainedCollection,
};
pub use placement::Placement;
pub use probing::{Probe, ProbeQuery, Prober, ShardList};
pub use publisher::{LogState, Publisher, PublisherOptions};
