//! Notices a flush of the log that does not end.
//!
//! The other replicas commit without such a node, so nothing else shows that it has stopped counting.
//! Raft keeps running: a restart would need the rejoin rule, and all disks can stall together.

use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::consensus::Consensus;
use crate::context::Context;
use crate::host::sleep_until_next_period;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
pub(crate) const DISK_STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// Counts checks instead of time, so that a pause of the process is no stall.
pub(crate) async fn monitor_disk(context: &Context, consensus: &Consensus) {
    let (mut previous_flush, mut stall_time) = (None, Duration::ZERO);
    loop {
        sleep_until_next_period(CHECK_INTERVAL).await;
        let flush = consensus.wal.find_pending_flush();
        stall_time = match flush.is_some() && flush == previous_flush {
            true => stall_time + CHECK_INTERVAL,
            false => Duration::ZERO,
        };
        previous_flush = flush;
        set_is_disk_stalled(context, stall_time >= DISK_STALL_TIMEOUT);
    }
}

pub(crate) fn set_is_disk_stalled(context: &Context, is_stalled: bool) {
    let flag = &context.health.is_disk_stalled;
    if flag.swap(is_stalled, Ordering::Relaxed) == is_stalled {
        return;
    }
    match is_stalled {
        true => tracing::error!(timeout = ?DISK_STALL_TIMEOUT, "the disk has stalled"),
        false => tracing::info!("the disk has resumed"),
    }
    context.publish_is_voter();
}

/// Returns whether this node's disk has stalled while the other voters commit without it.
pub(crate) fn is_only_local_disk_stalled(context: &Context, consensus: &Consensus) -> bool {
    context.health.is_disk_stalled() && consensus.get_committed() > consensus.wal.get_last_flushed()
}
