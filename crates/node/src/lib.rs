//! One Tidegate replica, without its network front end.
//!
//! [`Node`] assembles the log, the row store and the indexes, and executes the requests of
//! `tidegate-proto`. A write is validated, encoded and proposed to the log. A read passes through
//! the [`gate`], which is the only code that opens a view of the indexes.

mod config;
mod counters;
mod dump;
mod executor;
mod forwarding;
pub mod gate;
mod monitor;
mod node;
mod reads;
mod replay;
mod replica;
mod response_memory;
mod status;
mod writes;

pub use config::{NodeConfig, NodeRole};
pub use counters::NodeMetrics;
pub use dump::Dump;
pub use node::Node;
pub use response_memory::ResponseCharge;
