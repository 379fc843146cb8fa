//! The types with which openraft is instantiated. Entries are part of the stored format.

use std::fmt;

use openraft::{EntryPayload, alias};
use serde::{Deserialize, Serialize};
use tidegate_core::command::CommandOutcome;
use tidegate_core::{Result, Timestamp};

use crate::batch::CommandBatch;
use crate::config::{Member, ReplicaId};
use crate::rejoin::{LogPosition, RecordId};
use crate::state_machine::StateMachine;

openraft::declare_raft_types!(
    /// Standard Raft, with at most one leader in a term, as the rejoin rule assumes.
    pub(crate) Types:
        D = Proposal,
        R = CommandResults,
        NodeId = ReplicaId,
        Node = Member,
        LeaderId = openraft::impls::leader_id_std::LeaderId<u64, ReplicaId>,
        Responder<T> = openraft::impls::OneshotResponder<Self, T>,
);

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;
pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type AppendRequest = openraft::raft::AppendEntriesRequest<Types>;
pub(crate) type VoteRequest = openraft::raft::VoteRequest<Types>;
pub(crate) type VoteResponse = openraft::raft::VoteResponse<Types>;

/// The result of each command of a batch, in order.
pub(crate) type CommandResults = Vec<Result<CommandOutcome>>;

/// The payload of an ordinary entry.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Proposal {
    /// Commands for the row store. An empty batch is a tick, which only advances time.
    Commands {
        timestamp: Timestamp,
        batch: CommandBatch,
    },
    /// Marks a position that a quorum reached after `replica` restarted.
    Rejoin { replica: ReplicaId },
    /// The same for a replica with a flush record.
    RejoinWithRecord {
        replica: ReplicaId,
        record_id: RecordId,
    },
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Commands { timestamp, batch } => write!(formatter, "{batch:?} at {timestamp}"),
            Self::Rejoin { replica } | Self::RejoinWithRecord { replica, .. } => {
                write!(formatter, "rejoin of replica {replica}")
            }
        }
    }
}

/// Returns about the number of bytes that `entry` takes in memory, on disk and on the wire.
pub(crate) fn estimate_entry_size(entry: &Entry) -> usize {
    const OVERHEAD_BYTES: usize = 256;
    OVERHEAD_BYTES + get_batch(entry).map_or(0, CommandBatch::get_size)
}

pub(crate) fn get_batch(entry: &Entry) -> Option<&CommandBatch> {
    match &entry.payload {
        EntryPayload::Normal(Proposal::Commands { batch, .. }) => Some(batch),
        _ => None,
    }
}

pub(crate) fn get_batch_mut(entry: &mut Entry) -> Option<&mut CommandBatch> {
    match &mut entry.payload {
        EntryPayload::Normal(Proposal::Commands { batch, .. }) => Some(batch),
        _ => None,
    }
}

/// Returns the replica that requested `entry`, and its flush record, if `entry` is a rejoin entry.
pub(crate) fn get_rejoining_replica(entry: &Entry) -> Option<(ReplicaId, Option<RecordId>)> {
    match entry.payload {
        EntryPayload::Normal(Proposal::Rejoin { replica }) => Some((replica, None)),
        EntryPayload::Normal(Proposal::RejoinWithRecord { replica, record_id }) => {
            Some((replica, Some(record_id)))
        }
        _ => None,
    }
}

pub(crate) fn get_term(log_id: &LogId) -> u64 {
    log_id.leader_id.term
}

pub(crate) fn make_log_id(term: u64, index: u64) -> LogId {
    LogId::new(alias::CommittedLeaderIdOf::<Types>::new(term), index)
}

pub(crate) fn to_position(log_id: LogId) -> LogPosition {
    LogPosition {
        term: get_term(&log_id),
        index: log_id.index,
    }
}
