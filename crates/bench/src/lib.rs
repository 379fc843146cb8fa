//! `tidegate bench`: loads rows, runs the reference workload open loop, and checks the answers.
//!
//! | Step | Modules |
//! |---|---|
//! | Derive the data | `vectors`, `neighborhoods` |
//! | Load it or read it back | `collection`, `initial_rows`, `state` |
//! | Send the timed requests | `schedule`, `dispatcher`, `worker`, `transport`, `http` |
//! | Check promises and recall | `verify` |
//! | Collect and merge figures | `statistics`, `resources`, `record`, `report` |

mod args;
mod collection;
mod dispatcher;
mod http;
mod initial_rows;
mod neighborhoods;
mod record;
mod report;
mod resources;
mod run;
mod schedule;
mod state;
mod statistics;
mod transport;
mod vectors;
mod verify;
mod worker;

pub use args::{BenchArgs, Burst, Distribution, Part, Protocol, TenantMode};
pub use run::run;
use tidegate_dataset::rows;
