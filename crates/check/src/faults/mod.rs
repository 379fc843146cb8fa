//! The fault runner.

pub mod disk;
mod final_probe;
mod heavy_clients;
mod heavy_reads;
mod heavy_writes;
mod inject;
mod membership;
mod operator;
mod power_loss;
mod recovery;
mod runner;
mod shards;
mod standbys;
mod transfer;
mod upgrade;

pub use inject::Fault;
pub use runner::{Schedule, run_faults, run_upgrade};
