//! The messages of the peer protocol.
//!
//! Released messages never change. A new variant goes last, and is sent only at a
//! [`ClusterVersion`](tidegate_core::ClusterVersion) that has it.

use std::collections::BTreeSet;

use bytes::Bytes;
use openraft::raft::{
    AppendError, AppendResult, ConflictHint, TransferLeaderRequest, TransferLeaderResponse,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidegate_core::{BuildVersion, Error, Timestamp};

use super::PeerError;
use crate::admission::RunAnswer;
use crate::batch::CommandBatch;
use crate::branch::Branch;
use crate::checksums::{ChecksumReport, CollectionChecksums};
use crate::config::{Member, ReplicaId};
use crate::gossip::GossipItem;
use crate::health::NodeHealth;
use crate::history::RecoveredLog;
use crate::member_history::{MemberHistory, NodeReport};
use crate::minority::{MinorityRecovery, MinorityRequest};
use crate::raft_types::{
    AppendRequest, CommandResults, Entry, LogId, StoredMembership, Types, Vote, VoteRequest,
    VoteResponse,
};
use crate::rejoin::{LogPosition, MemberReport, RecordId, RecordReport, Waiver, get_epoch};
use crate::repeats::{OutcomeRequest, OutcomeVote};
use crate::replication::{Fragment, FragmentRequest, RelayedAppend, StripedAppend};
use crate::transfer::{DifferenceRequest, DifferenceResponse};

/// Keeps the index of a variant that no supported release sends. It has no value, so decoding fails.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Reserved {}

/// The kind of traffic on a connection. Each has its own, so bulk data never delays a heartbeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lane {
    /// Small messages, which also carry gossip.
    Control,
    /// Entries from the leader.
    Replication,
    /// Commands for the leader, and entries from a relay.
    Forwarding,
    /// Rows and entries that a node fetches.
    CatchUp,
    /// Fragments of large entries.
    Fragments,
}

impl Lane {
    pub(super) const COUNT: usize = 5;
}

/// The first frame in each direction.
#[derive(Serialize, Deserialize)]
pub(super) struct Greeting {
    /// The number of the cluster version that the sender requires.
    pub(super) required_version: u32,
    pub(super) replica: ReplicaId,
    pub(super) lane: Lane,
    /// The advertised URL of the sender.
    pub(super) url: String,
}

/// Follows the greeting in its frame. Release 0.1 neither sends nor reads it.
#[derive(Serialize, Deserialize)]
pub(super) struct GreetingTrailer {
    pub(super) build: BuildVersion,
    pub(super) cluster_id: Option<u64>,
    pub(super) record_id: Option<RecordId>,
}

/// A request, or the reply to the request with the same `id`.
#[derive(Serialize, Deserialize)]
pub(super) struct Envelope<T> {
    pub(super) id: u64,
    pub(super) cluster_id: Option<u64>,
    pub(super) clock_ms: u64,
    pub(super) gossip: Vec<GossipItem>,
    pub(super) body: T,
    /// The branch of the sender of a received envelope, unless its term is in epoch 0.
    #[serde(skip)]
    pub(super) branch: Option<Branch>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    Append(AppendRequest),
    RelayedAppend(RelayedAppend),
    /// Asks a zone's relay for entries that the leader is sending to it.
    FetchRelayed {
        first_index: u64,
        last_log_id: LogId,
    },
    Vote(VoteRequest),
    PreVote(VoteRequest),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Tells a follower to reach `target` without the leader, which has purged what it needs.
    CatchUp {
        vote: Vote,
        target: Option<LogId>,
    },
    /// Asks the leader to commit commands.
    Forward(CommandBatch),
    /// Asks the leader for its commit timestamp. Unless `is_urgent`, the leader confirms it with
    /// its next regular message to each follower.
    Confirm {
        is_urgent: bool,
    },
    /// Asks the leader to commit a rejoin entry.
    Rejoin {
        replica: ReplicaId,
    },
    /// It is accepted from or by a node with no cluster.
    Describe,
    Waive(Waiver),
    ChangeMembership(MembershipChange),
    /// Asks for the committed entries after a committed one.
    FetchEntries {
        after: Option<LogId>,
    },
    FetchCheckpointOffer(Reserved),
    FetchChunk(Reserved),
    FetchChecksums,
    Ping,
    StripedAppend(StripedAppend),
    Fragment(Fragment),
    FetchFragment(FragmentRequest),
    RejoinWithRecord {
        replica: ReplicaId,
        record_id: RecordId,
    },
    FetchRecordReport,
    DescribeWithDetails,
    /// Tells a node that its log has forked from that of the sender.
    ReportFork(Box<(NodeDescription, NodeDetails)>),
    /// Does the steps of a change that leave the voters unchanged.
    PrepareMembershipChange(MembershipChange),
    /// Tells a node that `epoch` will recover all of its committed entries.
    PrepareEpoch {
        epoch: u32,
    },
    FetchFreeMemory,
    /// Asks the leader for the stored size of rows.
    MeasureRows {
        collection: String,
        ids: Vec<String>,
    },
    /// Precedes `Waive`.
    StoreRecoveredLog(RecoveredLog),
    /// Asks what the epoch that follows `epoch` in the node's log has recovered.
    FetchRecoveredLog {
        epoch: u32,
    },
    /// Asks the leader whether a quorum has `needed_bytes` of free memory.
    FindMemoryShortage {
        needed_bytes: u64,
    },
    /// Asks a node to store that this entry is committed.
    FlushCommit(LogId),
    /// Tells a follower that the log of its leader has forked.
    StopFollower {
        leader: ReplicaId,
        term: u64,
    },
    /// Carries the seeds of the node at `url`, which has started.
    StoreNodeReport {
        url: String,
        report: NodeReport,
    },
    /// Asks the leader for the number of collections.
    CountCollections,
    /// Needs cluster version 4.
    FetchOutcomes(OutcomeRequest),
    /// Only release 0.4 sends it. It is served like `Forward`, and its second field is ignored.
    ForwardWithPositions(CommandBatch, Vec<(usize, u64, i64, bool)>),
    /// Only release 0.4 sends it, and accepts [`Response::Done`] as the reply.
    FetchPosition,
    /// Needs cluster version 4.
    Difference(DifferenceRequest),
    /// Asks a voter to store `min_term`, and for its report. Needs cluster version 5.
    FetchRunReport {
        min_term: u64,
    },
    /// Asks whether the voter's present run has granted this vote. Needs cluster version 5.
    ConfirmVote(Vote),
    /// Asks the leader to make the node at `url` a standby. Unless `is_requested`, it does so only if it
    /// has evicted that node. A node with no cluster may send it. Needs cluster version 5.
    JoinAsStandby {
        url: String,
        is_requested: bool,
    },
    /// Needs cluster version 5.
    Minority(MinorityRequest),
}

/// The body of an envelope.
pub(super) trait Message: Serialize + DeserializeOwned {
    /// Returns the bytes that end the frame instead of being serialized.
    fn get_payload_mut(&mut self) -> Option<&mut Bytes> {
        None
    }

    /// Returns the [`NodeDetails::lost_position`] of a description.
    fn get_lost_position_mut(&mut self) -> Option<&mut Option<LogPosition>> {
        None
    }

    /// Returns the `collections` of a [`Response::Checksums`].
    fn get_collection_checksums_mut(&mut self) -> Option<&mut Option<CollectionChecksums>> {
        None
    }

    /// Returns the epoch of the term in the message.
    fn get_term_epoch(&self) -> Option<u32>;

    /// Returns whether a node on another [`Branch`] may use the message.
    fn may_cross_branches(&self) -> bool;
}

impl Message for Result<Response, RequestError> {
    fn get_lost_position_mut(&mut self) -> Option<&mut Option<LogPosition>> {
        match self {
            Ok(Response::DescriptionWithDetails(node)) => Some(&mut node.1.lost_position),
            _ => None,
        }
    }

    fn get_collection_checksums_mut(&mut self) -> Option<&mut Option<CollectionChecksums>> {
        match self {
            Ok(Response::Checksums { collections, .. }) => Some(collections),
            _ => None,
        }
    }

    fn get_term_epoch(&self) -> Option<u32> {
        let vote = match self {
            Ok(Response::HigherVote(vote)) => vote,
            Ok(Response::Vote(response)) => &response.vote,
            Ok(Response::Entries(Some(request))) => &request.vote,
            Ok(Response::Difference(DifferenceResponse::Offer(offer))) => &offer.vote,
            _ => return None,
        };
        Some(get_epoch(vote.leader_id.term))
    }

    fn may_cross_branches(&self) -> bool {
        matches!(
            self,
            Err(_)
                | Ok(Response::Description(_)
                    | Response::DescriptionWithDetails(_)
                    | Response::Confirmed(_))
        )
    }
}

impl Message for Request {
    fn get_term_epoch(&self) -> Option<u32> {
        let vote = match self {
            Self::Append(request) => &request.vote,
            Self::RelayedAppend(append) => &append.request.vote,
            Self::StripedAppend(append) => &append.request.vote,
            Self::Vote(request) | Self::PreVote(request) => &request.vote,
            Self::CatchUp { vote, .. } => vote,
            _ => return None,
        };
        Some(get_epoch(vote.leader_id.term))
    }

    fn may_cross_branches(&self) -> bool {
        matches!(
            self,
            Self::Describe | Self::DescribeWithDetails | Self::Confirm { .. }
            // The coordinator of a forced recovery has compared the branches of its participants.
            | Self::PrepareEpoch { .. } | Self::StoreRecoveredLog(_) | Self::Waive(_)
            | Self::Minority(_)
        )
    }

    fn get_payload_mut(&mut self) -> Option<&mut Bytes> {
        match self {
            Self::Fragment(fragment) => Some(&mut fragment.bytes),
            _ => None,
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    /// The follower has flushed the log up to this entry.
    Matched(Option<LogId>),
    Conflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
    Vote(VoteResponse),
    TransferLeader(TransferLeaderResponse<Types>),
    /// Holds the position of a reply of cluster version 1.
    RetiredCommitted,
    Confirmed(Confirmation),
    Rejoined(LogPosition),
    Description(NodeDescription),
    Done,
    /// `None` if the node does not retain the requested entries.
    Entries(Option<AppendRequest>),
    CheckpointOffer(Reserved),
    Chunk(Bytes),
    Relayed(Vec<Entry>),
    Committed {
        epoch: u32,
        results: CommandResults,
    },
    /// Holds the position of a reply of cluster version 2.
    RetiredChecksums,
    Health(NodeHealth),
    RecordReport(RecordReport),
    Checksums {
        report: ChecksumReport,
        /// Whether the rows are an unverified copy.
        is_unverified: bool,
        has_load_mismatch: bool,
        /// See [`NodeDetails::empty_start_id`].
        empty_start_id: u64,
        /// Present in a dispute. It ends the frame, where older builds ignore it.
        #[serde(skip)]
        collections: Option<CollectionChecksums>,
    },
    DescriptionWithDetails(Box<(NodeDescription, NodeDetails)>),
    /// In bytes, or `None` without a known limit.
    FreeMemory(Option<u64>),
    RowBytes(usize),
    /// `None` if the node took no part in that recovery.
    RecoveredLog(Option<RecoveredLog>),
    /// A voter and its free bytes, or `None` if a quorum has enough.
    MemoryShortage(Option<(ReplicaId, u64)>),
    CollectionCount(usize),
    Outcomes(Vec<OutcomeVote>),
    /// Stands for `Committed` from cluster version 4.
    CommittedInTerm {
        epoch: u32,
        term: u32,
        results: CommandResults,
    },
    /// Holds the position of a reply of release 0.4.
    RetiredPosition,
    Difference(DifferenceResponse),
    RunReport(RunAnswer),
    AppliedTimestamp(Timestamp),
}

impl Response {
    pub(crate) fn from_append_result(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                log_id,
                hint: hint.map(|hint| hint.log_ids),
            },
        }
    }

    /// Converts the response to a request of the leader `sent_vote`.
    pub(crate) fn into_append_result(
        self,
        sent_vote: Vote,
    ) -> Result<AppendResult<Types>, PeerError> {
        match self {
            Self::Matched(log_id) => Ok(Ok(log_id)),
            Self::HigherVote(vote) if vote > sent_vote => Ok(Err(AppendError::HigherVote(vote))),
            // A fork can have another leader in the same term. Raft would neither step down for that
            // vote nor send to the follower again, but it retries after an error.
            Self::HigherVote(_) => Err(RequestError::Recovering.into()),
            Self::Conflict { log_id, hint } => Ok(Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            })),
            _ => Err(PeerError::NoResponse),
        }
    }
}

/// Why a node did not serve a request. Only `Failed` may have had an effect.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub(crate) enum RequestError {
    #[error("the node is not the leader")]
    NotLeader,
    #[error("the node is recovering")]
    Recovering,
    #[error("the node does not belong to the same cluster")]
    OtherCluster,
    #[error("the relay did not deliver the entries")]
    RelayFailed,
    #[error(transparent)]
    Failed(#[from] Error),
    /// Needs cluster version 5.
    #[error("a minority has continued in epoch {}", .0.epoch)]
    Superseded(Box<MinorityRecovery>),
}

/// A timestamp that covers every write acknowledged before it was requested.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Confirmation {
    pub(crate) epoch: u32,
    pub(crate) timestamp: Timestamp,
}

/// A node's answer to [`Request::Describe`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeDescription {
    pub(crate) member: Member,
    pub(crate) cluster_id: Option<u64>,
    pub(crate) report: MemberReport,
    /// The newest membership in its log.
    pub(crate) membership: StoredMembership,
    pub(crate) leader: Option<ReplicaId>,
    /// Whether its row store has applied anything.
    pub(crate) has_data: bool,
}

/// What the answer to [`Request::DescribeWithDetails`] adds to a [`NodeDescription`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeDetails {
    /// The last entry that it has and knows to be committed.
    pub(crate) committed: Option<LogPosition>,
    pub(crate) committed_membership: StoredMembership,
    pub(crate) seed_urls: Vec<String>,
    /// Whether it may still take seeds that are no members to have been removed.
    pub(crate) has_unknown_removals: bool,
    pub(crate) member_history: MemberHistory,
    /// The epochs above 0 that have entries in its log or checkpoint.
    pub(crate) log_epochs: BTreeSet<u32>,
    /// Whether its log may lack entries that it has acknowledged.
    pub(crate) has_missing_entries: bool,
    pub(crate) is_log_forked: bool,
    /// A random id if its start found neither a checkpoint nor a log entry, and else 0.
    pub(crate) empty_start_id: u64,
    /// See [`crate::markers::read_lost_position`]. It ends the frame of a response, where older
    /// builds ignore it.
    #[serde(skip)]
    pub(crate) lost_position: Option<LogPosition>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum MembershipChange {
    Add { url: String },
    Remove { replica: ReplicaId },
    Replace { replica: ReplicaId, url: String },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_forwarded_batch_of_release_0_4_decodes() {
        #[derive(Serialize)]
        struct LogTime {
            clock_id: u64,
            time_ms: i64,
            is_fault_start: bool,
        }
        const VARIANT_INDEX: u32 = 37;
        let position = LogTime {
            clock_id: u64::MAX,
            time_ms: -300,
            is_fault_start: true,
        };
        let message = (
            VARIANT_INDEX,
            CommandBatch::default(),
            vec![(200_usize, position)],
        );
        let bytes = postcard::to_stdvec(&message).unwrap();
        let (request, rest) = postcard::take_from_bytes(&bytes).unwrap();
        assert!(matches!(request, Request::ForwardWithPositions(..)) && rest.is_empty());
    }

    #[test]
    fn only_a_vote_that_deposes_the_leader_ends_its_replication() {
        let convert =
            |vote| Response::HigherVote(vote).into_append_result(Vote::new_committed(7, 1));
        let result = convert(Vote::new(8, 0));
        assert!(matches!(result, Ok(Err(AppendError::HigherVote(_)))));
        let result = convert(Vote::new_committed(7, 0));
        assert!(matches!(result, Err(PeerError::Refused(_))), "{result:?}");
    }
}
