//! One replica on many machines. Log nodes order and store the rows; index nodes host shards of
//! the vector index, as the shard map in the log assigns them.

pub mod coordinator;
mod hosted;
mod layout;
mod map;
mod overlap;
mod placement;
mod planner;
mod probing;
mod publisher;
mod sketches;
mod topology;

pub use hosted::{
    ChangeSource, CopyVerification, EvictionPolicy, HostedShard, HostedShardConfig,
    HostedShardStatus,
};
pub use layout::{Layout, LayoutChoices, LayoutId, ShardKey};
pub use map::{
    CopyState, IndexNode, LayoutSummary, MAX_COPY_COUNT, MAX_SHARD_COUNT, PlacementPolicy,
    ShardCopy, ShardMap, ShardSettings, TrainedCollection,
};
pub use placement::Placement;
pub use planner::{
    MEMORY_ALARM_RATIO, MEMORY_EXHAUSTED_RATIO, NodeObservation, ShardUsage, has_memory_alarm,
};
pub use probing::{Probe, ProbeQuery, Prober, ShardList};
pub use publisher::{LogState, Publisher, PublisherOptions};
pub use sketches::{RowBound, RowBounds, SketchQuery, SketchTable};
pub use topology::{MapState, Overview, Topology, estimate_row_bytes};
