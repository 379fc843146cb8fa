//! Verifies a Tidegate cluster from the outside, as its clients see it.
//!
//! The [`workload`] sends requests through the [`transport`] and records a [`history`]. The
//! [`checker`] compares that history with the promises. The [`faults`] runner does both while it
//! crashes, partitions and corrupts a [`cluster`] of real processes. The checker shares no code with
//! the server, and the workload only the wire messages and the token format.

pub mod checker;
pub mod cluster;
mod command;
pub mod faults;
pub mod history;
mod outcome;
pub mod rows;
pub mod tenants;
pub mod transport;
pub mod wait;
pub mod workload;

pub use command::{CheckArgs, run};
pub use outcome::Outcome;
