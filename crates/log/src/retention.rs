//! Decides when to write a row checkpoint, and truncates the log behind it.
//!
//! Beyond the configured retention, the log is kept for a member that needs it:
//!
//! | The member is | Additional log |
//! |---|---|
//! | Down | The least of the checkpoint's size, half of the free disk space and the outage retention |
//! | Running and behind | `MIN_EXTRA_BYTES` plus twice the checkpoint's size |
//! | Silent during a state transfer | The same, within half of the free disk space, for `MAX_TRANSFER_SILENCE` in total |

use std::cell::LazyCell;
use std::io;
use std::time::{Duration, Instant};

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tidegate_store::file::measure_disk;

use crate::checksums::is_log_needed_for_dispute;
use crate::consensus::Consensus;
use crate::context::Context;
use crate::state_machine::{Applier, get_checkpoint_state};
use crate::wal::Wal;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// The growth of the log between two checks, within these intervals.
const CHECK_INTERVAL_BYTES: f64 = 8e6;
const FAILURE_DELAY: Duration = Duration::from_secs(5);
/// Bounds the log that a restart replays, whatever the row store asks for.
const MAX_BYTES_AFTER_CHECKPOINT: u64 = 256 << 20;

/// The log kept beyond the retention for a live member, besides twice the checkpoint's size.
const MIN_EXTRA_BYTES: u64 = 256 << 20;
/// How long that log is kept for a member that falls silent during a state transfer.
const MAX_TRANSFER_SILENCE: Duration = Duration::from_secs(15 * 60);

pub(crate) async fn run_retention(context: &Context, consensus: &Consensus) {
    loop {
        // Large writes wait for the next checkpoint to start, so a fast log is checked more often.
        let growth_seconds = CHECK_INTERVAL_BYTES / context.pacer.get_bytes_per_second().max(1.0);
        let interval = match context.store.check_checkpoint_backlog() {
            Ok(()) => Duration::from_secs_f64(growth_seconds),
            Err(_) => Duration::ZERO,
        };
        tokio::time::sleep(interval.clamp(MIN_CHECK_INTERVAL, CHECK_INTERVAL)).await;
        context.fragments.remove_expired();
        context.leases.remove_expired(Instant::now());
        if let Err(error) = truncate_log(context, consensus).await {
            tracing::warn!(%error, "cannot write a checkpoint; the log grows until one succeeds");
            tokio::time::sleep(FAILURE_DELAY).await;
        }
    }
}

/// A failure costs only time: the next start replays the log instead.
pub(crate) async fn checkpoint_before_stop(context: &Context) {
    if let Some(consensus) = context.consensus.load_full()
        && let Err(error) = consensus
            .applier
            .run_blocking(Applier::write_final_checkpoint)
            .await
    {
        tracing::warn!(%error, "cannot write a checkpoint before stopping");
    }
}

async fn truncate_log(context: &Context, consensus: &Consensus) -> io::Result<()> {
    let Consensus { raft, wal, .. } = consensus;
    let retention_bytes = context.config.retention_bytes;
    let checkpoint = get_checkpoint_state(&context.store)?.last_applied;
    let is_log_long =
        wal.count_bytes_after(checkpoint) > retention_bytes.min(MAX_BYTES_AFTER_CHECKPOINT);
    // Placeholders change the rows without an entry, and the node may have no quorum for one.
    let has_load_mismatch = context.checksums.has_load_mismatch();
    let write_if_due = move |applier: &Applier| {
        let has_changed = applier.get_last_applied() > checkpoint || has_load_mismatch;
        if has_changed && (is_log_long || applier.is_checkpoint_due()) {
            applier.write_checkpoint()?;
        }
        Ok(())
    };
    consensus.applier.run_blocking(write_if_due).await?;

    let checkpoint = get_checkpoint_state(&context.store)?.last_applied;
    let snapshot = raft.metrics().borrow_watched().snapshot;
    // A founding or an installation writes a checkpoint that Raft learns of only by its restart.
    if checkpoint > snapshot && checkpoint <= consensus.get_committed() {
        raft.trigger().snapshot().await.map_err(io::Error::other)?;
        // Raft ignores a purge beyond the snapshot that it knows. A timeout only delays the purge.
        let wait = raft.wait(Some(CHECK_INTERVAL));
        let _ = wait
            .metrics(|m| m.snapshot >= checkpoint, "checkpoint")
            .await;
    }
    let checkpoint_index = checkpoint.map(|log_id| log_id.index);
    if let Some(index) = find_last_unneeded_index(context, wal).min(checkpoint_index) {
        raft.trigger()
            .purge_log(index)
            .await
            .map_err(io::Error::other)?;
    }
    Ok(())
}

/// Returns the newest entry that no member needs, or that exceeds the limit for each one that does.
///
/// The retention counts from a member's position, because a crash loses its unflushed entries.
fn find_last_unneeded_index(context: &Context, wal: &Wal) -> Option<u64> {
    let retention_bytes = context.config.retention_bytes;
    let find_excess = |extra_bytes| {
        wal.find_last_excess_entry(retention_bytes.saturating_add(extra_bytes))
            .map(|log_id| log_id.index)
    };
    let checkpoint = context.store.get_checkpoint();
    let files = checkpoint.iter().flat_map(|checkpoint| &checkpoint.files);
    let checkpoint_bytes: u64 = files.map(|file| file.size).sum();
    // A member in a state transfer needs all the log that is written meanwhile, or it would
    // have to start again forever.
    let catch_up_bytes = MIN_EXTRA_BYTES + 2 * checkpoint_bytes;
    let spare_disk_bytes = LazyCell::new(|| {
        measure_disk(&context.config.directory).available_bytes / 2
            + wal.count_bytes_after(None) / 2
    });
    let mut last_index = match is_log_needed_for_dispute(context, wal.get_purged().next_index()) {
        true => find_excess(catch_up_bytes.min(*spare_disk_bytes)),
        false => find_excess(0),
    };
    for (replica, mut position) in context.gossip.list_member_positions() {
        let next_index = position.next_index.min(wal.get_last_log_id().next_index());
        let previous_index = next_index.checked_sub(1);
        let missing_bytes =
            wal.count_bytes_after(previous_index.and_then(|index| wal.get_log_id(index)));
        let can_replay = next_index >= wal.get_purged().next_index();
        position.is_in_transfer = match can_replay {
            true => position.is_in_transfer && missing_bytes > retention_bytes,
            false => position.is_in_transfer || position.is_live(),
        };
        context
            .gossip
            .set_is_in_transfer(replica, position.is_in_transfer);
        let max_extra_bytes = if position.is_live() {
            catch_up_bytes
        } else if position.may_resume_transfer(MAX_TRANSFER_SILENCE) {
            catch_up_bytes.min(*spare_disk_bytes)
        } else if can_replay {
            // Beyond the size of the checkpoint, a state transfer is faster than a replay.
            let outage_bytes = checkpoint_bytes.min(context.config.outage_retention_bytes);
            outage_bytes.min(*spare_disk_bytes)
        } else {
            0
        };
        let unneeded_index = find_excess(missing_bytes).min(previous_index);
        last_index = last_index.min(unneeded_index.max(find_excess(max_extra_bytes)));
    }
    last_index
}
