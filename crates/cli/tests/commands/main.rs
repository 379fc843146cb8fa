//! The commands of the `tidegate` binary, run as real processes.

mod bench;
mod cluster;
mod connections;
mod harness;
mod logging;
mod serve;
mod shards;
mod single_node;
mod status;
mod stopped_nodes;
mod transfer;
