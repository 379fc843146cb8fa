//! Checks of the replication protocol that explore more schedules than real processes can.

pub mod membership_model;
pub mod model;
pub mod partial_model;
pub mod record_model;
