//! One Tidegate node, without its network front end.
//!
//! A [`Node`] executes the requests of `tidegate-proto`. A [`LogNode`] assembles the log, the row
//! store and the indexes. A write is validated, encoded and proposed to the log. A read passes
//! through the [`gate`], which decides the lowest watermark at which it may be answered.
//!
//! In a sharded cluster the vector indexes are on [`IndexNode`]s instead, and a node of either
//! role coordinates the searches that it receives.

mod batch;
mod cluster_file;
mod collection_metrics;
mod config;
mod counters;
mod divergence;
mod dump;
mod executor;
mod filter_memory;
mod forwarding;
pub mod gate;
mod index_node;
mod key_counters;
mod keys;
mod log_node;
mod monitor;
mod node;
mod purge;
mod quarantine;
mod reader;
mod reads;
mod repair;
mod replay;
mod replica;
mod response_memory;
mod restore;
mod sharded;
mod space;
mod startup;
mod status;
mod tenant;
mod writes;

pub use batch::{BatchFutures, BatchOutput, BatchRestriction};
pub use collection_metrics::{CollectionMetrics, RequestKind};
pub use config::{NodeConfig, NodeRole};
pub use counters::NodeMetrics;
pub use divergence::quarantine_divergent_files;
pub use dump::Dump;
pub use index_node::IndexNode;
pub use key_counters::{KeyCounters, KeyTag};
pub use log_node::LogNode;
pub use node::{Node, NodeFaults, wrap_result};
pub use purge::PurgeOutcome;
pub use response_memory::{ResponseAccount, ResponseCharge};
pub use space::{SpaceFaults, SpaceStatus};
pub use startup::StartingNode;
pub use tidegate_store::disk::get_disk_statistics;
