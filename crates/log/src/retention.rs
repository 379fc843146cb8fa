//! Decides when to write a row checkpoint, and truncates the log behind it.

use std::io;
use std::time::{Duration, Instant};

use openraft::async_runtime::WatchReceiver;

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
        (context.checkpoint_leases).expire(&context.store, Instant::now());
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
    let write_if_due = move |applier: &Applier| {
        if applier.get_last_applied() > checkpoint && (is_log_long || applier.is_checkpoint_due()) {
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

/// Returns the newest entry beyond the retention that no live member lacks.
///
/// A member that downloads a checkpoint needs all the log that is written meanwhile, or it would
/// have to start again forever. That extra log is bounded too, in proportion to the download.
fn find_last_unneeded_index(context: &Context, wal: &Wal) -> Option<u64> {
    let find_excess = |bytes| wal.find_last_excess_entry(bytes).map(|log_id| log_id.index);
    let retention_bytes = context.config.retention_bytes;
    let Some(first_needed_index) = context.gossip.find_first_needed_index() else {
        return find_excess(retention_bytes);
    };
    let checkpoint = context.store.get_checkpoint();
    let files = checkpoint.iter().flat_map(|checkpoint| &checkpoint.files);
    let extra_bytes = MIN_EXTRA_BYTES + 2 * files.map(|file| file.size).sum::<u64>();
    let unneeded_index = find_excess(retention_bytes).min(first_needed_index.checked_sub(1));
    unneeded_index.max(find_excess(retention_bytes.saturating_add(extra_bytes)))
}
