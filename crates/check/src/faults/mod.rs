//! The fault runner.

pub mod disk;
mod inject;
mod power_loss;
mod runner;

pub use inject::Fault;
pub use runner::{Schedule, run_faults};
