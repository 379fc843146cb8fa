//! Injected faults. All are off until [`crate::ReplicatedLog::set_faults`] is called.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::time::Duration;

use crate::config::ReplicaId;

/// The faults of one node.
///
/// A blocked message is held, as TCP holds it during a partition: it arrives late if the block
/// ends before the connection times out.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogFaults {
    /// Peers from which this node receives nothing.
    pub blocked_inbound: BTreeSet<ReplicaId>,
    /// Peers to which this node sends nothing.
    pub blocked_outbound: BTreeSet<ReplicaId>,
    /// Added to every message that this node receives.
    pub peer_delay: Duration,
    /// Added to the log entries that this node receives, but not to heartbeats.
    pub log_delivery_delay: Duration,
    /// Added to this node's wall clock, in milliseconds.
    pub clock_offset_ms: i64,
    /// Makes every write to the log fail with `ENOSPC`.
    pub is_disk_full: bool,
    /// Blocks every flush of the log.
    pub is_disk_stalled: bool,
}

/// Fails as a full disk would if the log's or the row store's fault covers `path`.
pub(crate) fn check_disk_space(faults: &LogFaults, path: &Path) -> io::Result<()> {
    if faults.is_disk_full {
        return Err(rustix::io::Errno::NOSPC.into());
    }
    tidegate_store::file::check_disk_space(path)
}
