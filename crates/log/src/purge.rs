//! Removes old entries and abandoned downloads from the log's directory, whatever their size.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use openraft::LogIdOptionExt;
use openraft::async_runtime::WatchReceiver;
use tidegate_store::Store;
use tidegate_store::file::{measure_disk, sync_directory};

use crate::checksums::is_log_needed_for_dispute;
use crate::context::Context;
use crate::host::spawn_blocking;
use crate::state_machine::get_checkpoint_state;
use crate::transfer::{check_rows_complete, remove_download};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether `path` was last modified at least `age` ago. A file that is missing, or from
/// before a backward jump of the clock, counts as old.
pub fn is_older_than(path: &Path, age: Duration) -> bool {
    let modified_at = fs::metadata(path).and_then(|metadata| metadata.modified());
    !modified_at.is_ok_and(|time| time.elapsed().is_ok_and(|elapsed| elapsed < age))
}

pub(crate) async fn purge_files(context: &Arc<Context>, min_age: Duration) -> io::Result<()> {
    check_rows_complete(context)?;
    let download = context.get_download_directory();
    if download.exists()
        && is_older_than(&download, min_age)
        && context.transfer_progress.lock().is_none()
    {
        remove_download(context).await?;
    }
    purge_segments(context, min_age).await?;
    // Otherwise the removed files can return after a power loss.
    let directory = context.config.directory.clone();
    spawn_blocking(move || sync_directory(&directory)).await?
}

async fn purge_segments(context: &Context, min_age: Duration) -> io::Result<()> {
    let consensus = context.consensus.load_full();
    let consensus = consensus.ok_or_else(|| io::Error::other("the log is not open"))?;
    if is_log_needed_for_dispute(context, consensus.wal.get_purged().next_index()) {
        return Err(io::Error::other(
            "the log stays until another replica has settled the checksum dispute",
        ));
    }
    let mut segments = consensus.wal.seal_segment().await?;
    let old_count = segments
        .iter()
        .rposition(|(path, _)| is_older_than(path, min_age))
        .map_or(0, |index| index + 1);
    segments.truncate(old_count);
    let mut end_index = segments
        .iter()
        .map(|&(_, end_index)| end_index)
        .max()
        .unwrap_or(0);
    let deadline = Instant::now() + Store::PURGE_WAIT_TIMEOUT;
    let (mut previous_committed, mut previous_term) = (None, None);
    while segments.iter().any(|(path, _)| path.exists()) {
        let checkpoint = get_checkpoint_state(&context.store)?.last_applied;
        let committed = consensus.get_committed().max(checkpoint);
        // Without a quorum, no checkpoint will cover the uncommitted entries.
        if previous_committed.replace(committed) == Some(committed)
            && committed.next_index() < end_index
            && measure_disk(&context.config.directory).available_bytes
                > 2 * consensus.wal.count_bytes_after(committed)
        {
            end_index = committed.next_index();
            consensus.wal.rewrite_entries(end_index).await?;
        }
        let cause = if checkpoint.next_index() < end_index {
            context.store.request_checkpoint();
            "no row checkpoint covers the log"
        } else if context
            .gossip
            .find_first_needed_index(min_age)
            .is_some_and(|index| index < end_index)
        {
            "a replica that is catching up still needs the log"
        } else {
            // A leader postpones the purge of entries that it is sending. If it is deposed meanwhile,
            // Raft ignores a repeated request, and resumes that purge only at its next snapshot.
            let term = consensus.raft.metrics().borrow_watched().current_term;
            if previous_term
                .replace(term)
                .is_some_and(|previous| previous != term)
            {
                context.store.request_checkpoint();
            }
            let trigger = consensus.raft.trigger();
            let purged = trigger.purge_log(end_index.saturating_sub(1)).await;
            purged.map_err(io::Error::other)?;
            // Segments are deleted after a flush.
            consensus.wal.flush().await?;
            "the log was not truncated"
        };
        if Instant::now() > deadline {
            let message = format!("timeout after {:?}: {cause}", Store::PURGE_WAIT_TIMEOUT);
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}
