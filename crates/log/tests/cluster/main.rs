//! Tests of whole clusters through the log's public API.

mod capacity;
mod checksums;
mod failover;
mod harness;
mod membership;
mod recovery;
mod replication;
mod striping;
