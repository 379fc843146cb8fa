//! The replicated commit log.
//!
//! One Raft group (openraft), in which every replica but the standbys votes, orders all commands. A node accepts a
//! command, batches it with others and sends the batch to the leader. The leader appends it as one
//! entry with a proposed timestamp. Every replica applies committed entries to its row store,
//! which gives each command max(previous + 1, proposed).
//!
//! # Guarantees
//!
//! - A command is acknowledged only after a quorum has flushed it to disk.
//! - Timestamps rise in log order, whatever the clocks do.
//! - After any restart a replica counts toward no election, commit or read confirmation until
//!   [`rejoin`] admits it, so a minority may lose or roll back their disks.
//! - The log is truncated only behind a durable row checkpoint.
//!
//! # Threads
//!
//! One thread runs Raft and its small messages. Two more run handshakes and large payloads, one
//! writes and flushes the log files, and a blocking pool applies entries, so neither a slow disk nor
//! a large write delays heartbeats.

mod admin;
mod admission;
mod apply_policy;
mod batch;
mod branch;
mod callers;
mod catch_up;
mod checksums;
mod clock;
mod config;
mod consensus;
mod context;
mod copy_pacer;
mod election;
mod failover;
mod faults;
mod fork_marker;
mod forks;
mod freshness;
mod gossip;
mod handle;
mod health;
mod history;
pub mod host;
mod identity;
mod intervals;
mod leadership;
mod markers;
mod member_history;
mod membership;
mod metadata;
mod minority;
mod pacer;
mod preconditions;
mod prefetch;
mod proposer;
mod purge;
mod queue;
mod raft_network;
mod raft_types;
mod record_exchange;
pub mod rejoin;
mod repeats;
mod replication;
mod report_delivery;
mod required_version;
mod retention;
mod runtime;
mod seeds;
mod service;
mod space;
mod standby;
mod state_machine;
mod status;
#[cfg(all(test, target_os = "linux"))]
mod sync_tests;
mod transfer;
mod transport;
mod version;
mod view;
mod wal;
mod witnesses;

pub use batch::{CommandBatch, CommandBatchBuilder};
pub use checksums::{ChecksumReport, ChecksumState, DisputeScope, DisputedRows};
pub use config::{ClusterSecret, LogConfig, Member, ReplicaId, format_node_id, parse_node_id};
pub use faults::LogFaults;
pub use freshness::Freshness;
pub use handle::ReplicatedLog;
pub use identity::{EpochStart, Identity};
pub use intervals::LogInterval;
pub use markers::{is_sole_copy, is_sole_voter};
pub use minority::MinorityPlan;
pub use preconditions::Preconditions;
pub use purge::is_older_than;
pub use required_version::{LOCK_NAME, RequiredVersion};
pub use space::{Resource, may_grow_data};
pub use status::{LogStatus, NodeReport, PeerReport, RecoveryCause, TransferProgress};
pub use transport::{NoLogResponder, PEER_PREAMBLE};
pub use wal::has_log_segments;

/// The `tracing` target of the events, at level `trace`, that time each stage of each entry.
const TIMING_TARGET: &str = "write_timing";
