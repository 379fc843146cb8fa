//! What the log reports about itself and its peers.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidegate_core::Watermark;

use crate::config::{Member, ReplicaId, format_node_id};
use crate::health::DISK_STALL_TIMEOUT;
use crate::markers::Marker;
use crate::space::Resource;

/// What a node tells its peers about its indexes and load.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The lowest watermark of the node's indexes.
    pub watermark: Watermark,
    /// Whether the node serves reads.
    pub is_ready: bool,
    /// Whether the node's indexes cannot keep up with the log. See
    /// [`crate::ReplicatedLog::check_index_backlog`].
    pub is_index_behind: bool,
    /// How far the node's watermark is behind the commit position, in milliseconds.
    pub lag_ms: u32,
    /// The node's load, in a unit that the server defines.
    pub load: u32,
    /// The resource that is too low for more data. It follows the envelope of a message.
    #[serde(skip)]
    pub space_alarm: Option<Resource>,
    /// Whether the node refuses entries that grow the data. Peers do not receive it.
    #[serde(skip)]
    pub is_space_exhausted: bool,
}

/// The newest report from another member.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PeerReport {
    /// The member that the report describes.
    pub member: Member,
    /// Whether the member counts toward elections and commits.
    pub is_voter: bool,
    /// The report.
    pub report: NodeReport,
    /// The time since the member sent the report, network delay excluded.
    pub age: Duration,
}

/// Why a node does not count toward elections and commits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryCause {
    /// The node is reading its log.
    Starting,
    /// No seed has reported a cluster.
    AwaitingFounding,
    /// The cluster's membership does not list this replica at its URL.
    NotMember,
    /// No leader has a quorum, and these members have not answered.
    AwaitingMembers(Vec<ReplicaId>),
    /// There is no leader, and these seeds, which may know of other members, have not answered.
    AwaitingSeeds(Vec<String>),
    /// The nodes at these URLs, each with its epoch, are on different branches of the epoch tree.
    BranchConflict(Vec<(String, u32)>),
    /// The log lacks entries, and no other voter is known.
    MissingEntries,
    /// These voters, which are a majority, have empty logs or have lost entries that no voter has.
    EmptiedMajority(Vec<ReplicaId>),
    /// The node is behind the retained log, or lacks entries that it may have acknowledged.
    CatchingUp,
    /// The node cannot read or write its disk. It keeps retrying.
    StorageFailure(String),
    /// A flush of the log does not end.
    DiskStalled,
    /// The node holds writes that the cluster lacks, such as after an operator proceeded without it.
    LogForked,
}

impl fmt::Display for RecoveryCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Starting => formatter.write_str("reading the log"),
            Self::AwaitingFounding => {
                formatter.write_str("waiting for a seed that belongs to a founded cluster")
            }
            Self::NotMember => formatter
                .write_str("the cluster does not list this replica at its URL; add it as a member, or start it with --standby"),
            Self::AwaitingMembers(replicas) => write!(
                formatter,
                "waiting for a leader with a quorum, or for an answer from {}; start the missing \
                 members, or proceed without them",
                format_node_ids(replicas)
            ),
            Self::AwaitingSeeds(urls) => write!(
                formatter,
                "waiting for an answer from the seeds {}; start them, or if they have never been \
                 voters or have been removed, remove them from the seeds of every node",
                urls.join(", ")
            ),
            Self::BranchConflict(epochs) => write!(
                formatter,
                "the nodes have data from different forced recoveries ({}); stop those of the \
                 abandoned epoch, then move their directories away and start them, or proceed \
                 without them",
                Vec::from_iter(
                    epochs
                        .iter()
                        .map(|(url, epoch)| format!("{url}: epoch {epoch}"))
                )
                .join(", ")
            ),
            Self::MissingEntries => write!(
                formatter,
                "the log lacks entries, and no other voter is known; give the node --seeds that \
                 are running members, or restore a backup, or stop it and create the file log/{} to accept the loss",
                Marker::AcceptedLoss.get_file_name()
            ),
            Self::EmptiedMajority(replicas) => write!(
                formatter,
                "a majority of the voters have empty logs or have lost their last entries ({}), so \
                 acknowledged writes may be missing; start one of them with its former data \
                 directory, or proceed without one of them",
                format_node_ids(replicas)
            ),
            Self::CatchingUp => formatter.write_str("catching up with the log"),
            Self::StorageFailure(error) => write!(formatter, "storage failure: {error}"),
            Self::DiskStalled => write!(
                formatter,
                "the disk has stalled: a flush of the log has taken over {DISK_STALL_TIMEOUT:?}"
            ),
            Self::LogForked => formatter.write_str(
                "the data directory holds writes that the current epoch does not have; stop the \
                 node, move the directory away and start it again",
            ),
        }
    }
}

/// Returns a comma-separated list of node ids.
pub(crate) fn format_node_ids<'a>(replicas: impl IntoIterator<Item = &'a ReplicaId>) -> String {
    let node_ids: Vec<_> = replicas.into_iter().copied().map(format_node_id).collect();
    node_ids.join(", ")
}

/// The progress of a state transfer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TransferProgress {
    /// The replica whose state is copied.
    pub source: ReplicaId,
    /// Bytes on the local disk, those of an earlier attempt included.
    pub received_bytes: u64,
    /// The size of the missing rows, which grows while they are listed.
    pub total_bytes: u64,
    /// The time left at the rate so far.
    pub remaining_time: Option<Duration>,
}

/// The state of one node's log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogStatus {
    /// All members, ordered by replica. A node that knows no cluster lists only itself.
    pub members: Vec<Member>,
    /// The standbys, which include the members whose addition is unfinished.
    pub learners: Vec<ReplicaId>,
    /// The leader, if this node has heard from it recently.
    pub leader: Option<ReplicaId>,
    /// The Raft term within the current epoch.
    pub term: u64,
    /// Whether this node counts toward elections and commits.
    pub is_voter: bool,
    /// Why `is_voter` is false. A standby has a cause only if it could not be promoted.
    pub recovery_cause: Option<RecoveryCause>,
    /// The shortest recent round trip to each other member that answers.
    pub round_trips: BTreeMap<ReplicaId, Duration>,
    /// The checkpoint download in progress.
    pub transfer: Option<TransferProgress>,
    /// Log entries known to be committed that this node has not applied.
    pub unapplied_entry_count: u64,
    /// Bytes of retained log.
    pub log_bytes: u64,
    /// Bytes of writes that are queued on this node.
    pub pending_write_bytes: u64,
    /// Bytes sent to peers since the node started, before encryption.
    pub sent_bytes: u64,
}
