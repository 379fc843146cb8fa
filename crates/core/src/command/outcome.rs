//! What applying a command returns.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// The result of an accepted command. Its encoding is part of the peer protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommandOutcome {
    /// The commit timestamp.
    pub timestamp: Timestamp,
    /// The rows that a write's deletes and filter removed. Messages and checkpoints of cluster
    /// version 1 do not carry it.
    pub deleted_count: Option<u32>,
    /// Only a bounded command or the preparation of a staged write can be other than complete.
    pub progress: StagingProgress,
}

/// How far one replica has prepared a staged write. It can differ between replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StagingProgress {
    /// No work is left.
    Complete,
    /// The budget is used up.
    Incomplete,
    /// Another staged write is preparing updates of the same collection.
    Blocked,
    /// The updated rows exceed the command's `max_row_bytes`. No row has changed, and the
    /// `request_id` is not recorded. For a command that would change rows, all replicas agree on this.
    RowsTooLarge,
}

impl CommandOutcome {
    /// Returns the outcome of a complete command.
    pub fn new(timestamp: Timestamp, deleted_count: Option<u32>) -> Self {
        Self {
            timestamp,
            deleted_count,
            progress: StagingProgress::Complete,
        }
    }
}
