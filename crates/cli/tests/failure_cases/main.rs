//! Scenarios built from failures that users of other vector databases reported, and from the
//! guarantees that the random workload cannot reach. Each runs real processes.

mod deletes;
mod divergence;
mod fixture;
mod forced_recovery;
mod freshness;
mod guards;
mod index_nodes;
mod liveness;
mod monitoring;
mod purge;
mod repeats;
mod restarts;
mod shard_copies;
mod shards;
mod space;
mod status;
mod vectors;
