//! Tests of whole clusters through the log's public API.

mod failover;
mod harness;
mod membership;
mod recovery;
mod replication;
mod striping;
