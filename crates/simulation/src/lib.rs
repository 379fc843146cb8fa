//! Checks of the replication protocol that explore more schedules than real processes can.

pub mod founder_model;
pub mod leaving_voter_model;
pub mod membership_model;
pub mod model;
pub mod partial_model;
pub mod record_model;
