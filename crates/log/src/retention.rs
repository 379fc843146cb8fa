//! Decides when to write a row checkpoint, and truncates the log behind it.

use std::io;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;

use crate::consensus::Consensus;
use crate::context::Context;
use crate::state_machine::{Applier, get_checkpoint_state};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const FAILURE_DELAY: Duration = Duration::from_secs(5);
/// Bounds the log that a restart replays, whatever the row store asks for.
const MAX_BYTES_AFTER_CHECKPOINT: u64 = 256 << 20;

pub(crate) async fn run_retention(context: &Context, consensus: &Consensus) {
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        context.checkpoint_leases.expire();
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
    if checkpoint > raft.metrics().borrow_watched().snapshot {
        raft.trigger().snapshot().await.map_err(io::Error::other)?;
        // Raft ignores a purge beyond the snapshot that it knows. A timeout only delays the purge.
        let wait = raft.wait(Some(CHECK_INTERVAL));
        let _ = wait
            .metrics(|m| m.snapshot >= checkpoint, "checkpoint")
            .await;
    }
    if let Some(log_id) = wal.find_last_excess_entry(retention_bytes).min(checkpoint) {
        let purge = raft.trigger().purge_log(log_id.index).await;
        purge.map_err(io::Error::other)?;
    }
    Ok(())
}
