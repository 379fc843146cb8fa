//! Files in the log's directory for facts that must outlast a restart and damage to the log.
//!
//! | File | Effect |
//! |---|---|
//! | `sole-voter` | With damaged files, the node refuses to start and changes nothing. |
//! | `missing-entries` | The log has lost entries or has not reached its fence, so the node does not admit itself as the only voter. |
//! | `lost-entries` | The log had reached this position. If no voter has it, the node counts like an emptied one. |
//! | `accept-data-loss` | An operator creates it. A sole voter then starts an epoch with the log that it has, and removes the file. |
//! | `member-history` | Removed seeds are not awaited. Without this file, damage to the others is treated as on a sole voter. |
//! | `recovery-epoch` | That epoch may replace the node's uncommitted entries. |
//! | `recovered-logs` | A returning member may drop the entries that were replaced before a forced recovery. |
//! | `minority-recovery` | The node refuses, and stops, the members without which a minority has continued. |
//! | `unknown-removals` | Once admitted, a node with peers counts a seed as removed unless a member or an empty node answers there. |
//! | `diverged` | The node has writes that its cluster lacks. It neither votes nor serves, and reports an empty log. |

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidegate_store::file::{FileFormat, read_file, sync_directory, write_file};

use crate::member_history::MemberHistory;
use crate::rejoin::LogPosition;
use crate::wal::has_log_segments;

/// The pause before a failed change of a marker is repeated.
pub(crate) const MARKER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A fact that holds while its file exists.
#[derive(Clone, Copy)]
pub(crate) enum Marker {
    /// The node is the only voter of its cluster.
    SoleVoter,
    /// See [`crate::RecoveryCause::LogForked`].
    LogForked,
    /// See [`MissingEntries`].
    MissingEntries,
    /// See [`read_lost_position`].
    LostEntries,
    /// An operator accepts that the log of a sole voter has lost its end.
    AcceptedLoss,
    /// See [`MemberHistory`].
    MemberHistory,
    /// The member history lacks the removals whose entries were purged before it began.
    UnknownRemovals,
    /// The epoch of the last forced recovery that took this node's log into account.
    RecoveryEpoch,
    /// See [`crate::history::RecoveredLog`].
    RecoveredLogs,
    /// See [`crate::minority`].
    MinorityRecovery,
}

impl Marker {
    pub(crate) fn get_file_name(self) -> &'static str {
        match self {
            Self::SoleVoter => "sole-voter",
            Self::LogForked => "diverged",
            Self::MissingEntries => "missing-entries",
            Self::LostEntries => "lost-entries",
            Self::AcceptedLoss => "accept-data-loss",
            Self::MemberHistory => "member-history",
            Self::UnknownRemovals => "unknown-removals",
            Self::RecoveryEpoch => "recovery-epoch",
            Self::RecoveredLogs => "recovered-logs",
            Self::MinorityRecovery => "minority-recovery",
        }
    }

    pub(crate) fn is_present(self, directory: &Path) -> io::Result<bool> {
        fs::exists(directory.join(self.get_file_name()))
    }

    pub(crate) fn create_file(self, directory: &Path) -> io::Result<()> {
        File::create(directory.join(self.get_file_name()))?;
        sync_directory(directory)
    }

    /// Returns `None` if the file is absent.
    pub(crate) fn read_value<T: DeserializeOwned>(
        self,
        directory: &Path,
        format: FileFormat,
    ) -> io::Result<Option<T>> {
        match read_file(&directory.join(self.get_file_name()), format) {
            Ok(bytes) => postcard::from_bytes(&bytes)
                .map(Some)
                .map_err(io::Error::other),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub(crate) fn write_value(
        self,
        directory: &Path,
        format: FileFormat,
        value: &impl Serialize,
    ) -> io::Result<()> {
        let bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
        write_file(&directory.join(self.get_file_name()), format, &bytes).map(drop)
    }

    pub(crate) fn remove_file(self, directory: &Path) -> io::Result<()> {
        if self.is_present(directory)? {
            fs::remove_file(directory.join(self.get_file_name()))?;
            sync_directory(directory)?;
        }
        Ok(())
    }
}

/// Returns whether the log in `directory` is known to be that of a cluster's only voter.
pub fn is_sole_voter(directory: &Path) -> io::Result<bool> {
    Marker::SoleVoter.is_present(directory)
}

/// Returns whether the log in `directory` may be that of a cluster's only voter. Releases before
/// 0.3 stored no evidence of other voters. A damaged history still shows a later release, which
/// maintains the file `sole-voter`.
pub fn is_sole_copy(directory: &Path) -> io::Result<bool> {
    let newest =
        MemberHistory::read_file(directory)?.and_then(|history| history.newest_voter_count);
    Ok(is_sole_voter(directory)?
        || match newest {
            Some((_, voter_count)) => voter_count == 1,
            None => !Marker::MemberHistory.is_present(directory)? && has_log_segments(directory)?,
        })
}

/// Entries that the log has lost, or has yet to receive. Its membership may then be outdated.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct MissingEntries {
    /// The newest entry that is known to have existed.
    pub(crate) last_log: Option<LogPosition>,
    /// The newest entry that is known to be committed.
    pub(crate) committed: Option<LogPosition>,
}

impl MissingEntries {
    const FORMAT: FileFormat = FileFormat {
        magic: *b"TGMISSNG",
        version: 1,
    };

    /// Returns the value for the loss of an unknown number of entries after `last_log`.
    pub(crate) fn from_log_end(last_log: Option<LogPosition>) -> Self {
        let (term, index) = last_log.map_or((0, 0), |last| (last.term, last.index + 1));
        Self {
            last_log: Some(LogPosition { term, index }),
            committed: None,
        }
    }

    /// Reads the marker of the log in `directory`, which ends at `last_log`.
    pub(crate) fn read_marker(directory: &Path, last_log: Option<LogPosition>) -> io::Result<Self> {
        match Marker::MissingEntries.read_value(directory, Self::FORMAT) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                Ok(Self::from_log_end(last_log))
            }
            result => result.map(Option::unwrap_or_default),
        }
    }

    pub(crate) fn write_marker(self, directory: &Path) -> io::Result<()> {
        Marker::MissingEntries.write_value(directory, Self::FORMAT, &self)
    }

    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            last_log: self.last_log.max(other.last_log),
            committed: self.committed.max(other.committed),
        }
    }
}

const LOST_POSITION_FORMAT: FileFormat = FileFormat {
    magic: *b"TGLOSTEN",
    version: 1,
};

/// The lost position of a log that may have had any entry. It is beyond every log.
pub(crate) const UNKNOWN_LOST_POSITION: LogPosition = LogPosition {
    term: u64::MAX,
    index: u64::MAX,
};

/// Returns the newest entry that the log in `directory`, which ends at `last_log`, is known to have
/// flushed and lost since its last admission. Unlike [`MissingEntries`], it is absent for a log that lags.
pub(crate) fn read_lost_position(
    directory: &Path,
    last_log: Option<LogPosition>,
) -> io::Result<Option<LogPosition>> {
    match Marker::LostEntries.read_value(directory, LOST_POSITION_FORMAT) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            Ok(MissingEntries::from_log_end(last_log).last_log)
        }
        result => result.map(Option::flatten),
    }
}

pub(crate) fn write_lost_position(
    directory: &Path,
    position: Option<LogPosition>,
) -> io::Result<()> {
    Marker::LostEntries.write_value(directory, LOST_POSITION_FORMAT, &position)
}
