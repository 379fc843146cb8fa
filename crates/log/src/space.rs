//! Keeps the log from outgrowing the memory or the disks of the replicas.
//!
//! Writes that grow the data need a quorum of voters without a space alarm. A replica outside that
//! quorum follows until its space is exhausted. It then falls behind as if it were down.

use std::fmt;

use openraft::EntryPayload;
use serde::{Deserialize, Serialize};
use tidegate_core::Command;

use crate::context::Context;
use crate::raft_types::{AppendRequest, Entry, Proposal};

/// What a node can run out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resource {
    /// Memory that the kernel cannot reclaim.
    Memory,
    /// Space in the file system of the data directory.
    Disk,
}

impl fmt::Display for Resource {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Memory => "memory",
            Self::Disk => "disk space",
        })
    }
}

/// Returns whether the encoded `command` can make the rows or the indexes larger.
pub fn may_grow_data(command: &[u8]) -> bool {
    Command::decode(command).is_ok_and(|command| command.operation.may_grow_data())
}

/// Returns whether this node has no space for the entries of `request`. It takes those that cannot
/// commit without it, because deletes would wait behind them forever.
pub(crate) fn lacks_space(context: &Context, request: &AppendRequest) -> bool {
    let gossip = &context.gossip;
    let is_refused = |entry: &Entry| {
        let EntryPayload::Normal(Proposal::Commands { batch, .. }) = &entry.payload else {
            return false;
        };
        (gossip.has_quorum_with_space() || Some(entry.log_id) <= request.leader_commit)
            && batch.iter().any(may_grow_data)
    };
    gossip.get_local_report().is_space_exhausted && request.entries.iter().any(is_refused)
}

/// Returns whether this node has a space alarm while the others can go on without it.
pub(crate) fn should_resign(context: &Context) -> bool {
    let gossip = &context.gossip;
    gossip.get_local_report().space_alarm.is_some() && gossip.has_quorum_with_space()
}
