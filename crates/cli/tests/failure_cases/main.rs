//! Scenarios built from failures that users of other vector databases reported, and from the
//! guarantees that the random workload cannot reach. Each runs real processes.

#[cfg(target_os = "linux")]
mod cold_reads;
mod damaged_records;
mod delayed_writes;
mod deletes;
mod divergence;
mod fixture;
mod float16;
mod forced_recovery;
mod forks;
mod freshness;
mod guards;
mod index_nodes;
mod liveness;
mod minority;
mod monitoring;
mod nested_paths;
mod preconditions;
mod purge;
mod repeats;
mod restarts;
mod shard_commands;
mod shard_copies;
mod shards;
mod space;
mod standbys;
mod status;
mod tenants;
mod vectors;
