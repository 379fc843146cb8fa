//! Tests of whole clusters through the log's public API.

mod capacity;
mod checksums;
mod epochs;
mod failed_steps;
mod failover;
mod former_members;
mod growth;
mod harness;
mod idle_connections;
mod learners;
mod lost_logs;
mod machine_snapshots;
mod membership;
mod membership_guards;
mod outages;
mod preconditions;
mod recovery;
mod repeats;
mod replication;
mod silent_voters;
mod sole_copy;
mod standbys;
mod striping;
mod transfers;
mod unreachable_leader;
