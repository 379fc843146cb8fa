//! The commands of the `tidegate` binary, run as real processes.

mod bench;
mod cluster;
mod connections;
mod generated_records;
mod harness;
mod logging;
mod request_id;
mod seeds;
mod serve;
mod shard_waits;
mod shards;
mod single_node;
mod size;
mod startup;
mod status;
mod stopped_nodes;
mod transfer;
