//! Removes old entries and abandoned downloads from the log's directory, whatever their size.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fs, io};

use openraft::LogIdOptionExt;
use tidegate_core::Command;
use tidegate_core::command::Operation;
use tidegate_store::Store;
use tidegate_store::file::{measure_disk, sync_directory};

use crate::batch::{CommandBatch, CommandBatchBuilder};
use crate::context::Context;
use crate::host::spawn_blocking;
use crate::state_machine::get_checkpoint_state;
use crate::transfer::DOWNLOAD_DIRECTORY_NAME;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns whether `path` was last modified at least `age` ago. A file that is missing, or from
/// before a backward jump of the clock, counts as old.
pub fn is_older_than(path: &Path, age: Duration) -> bool {
    let modified_at = fs::metadata(path).and_then(|metadata| metadata.modified());
    !modified_at.is_ok_and(|time| time.elapsed().is_ok_and(|elapsed| elapsed < age))
}

pub(crate) async fn purge_files(context: &Context, min_age: Duration) -> io::Result<()> {
    let download = context.config.directory.join(DOWNLOAD_DIRECTORY_NAME);
    if download.exists()
        && is_older_than(&download, min_age)
        && context.transfer_progress.lock().is_none()
    {
        spawn_blocking(|| fs::remove_dir_all(download)).await??;
    }
    purge_segments(context, min_age).await?;
    // Otherwise the removed files can return after a power loss.
    let directory = context.config.directory.clone();
    spawn_blocking(move || sync_directory(&directory)).await?
}

async fn purge_segments(context: &Context, min_age: Duration) -> io::Result<()> {
    let consensus = context.consensus.load_full();
    let consensus = consensus.ok_or_else(|| io::Error::other("the log is not open"))?;
    if min_age.is_zero() {
        let applier = consensus.applier.clone();
        spawn_blocking(move || applier.record_log_purge()).await?;
    }
    let mut segments = consensus.wal.seal_segment().await?;
    let old_count = (segments.iter())
        .rposition(|(path, _)| is_older_than(path, min_age))
        .map_or(0, |index| index + 1);
    segments.truncate(old_count);
    let mut end_index = (segments.iter().map(|&(_, end_index)| end_index).max()).unwrap_or(0);
    let deadline = Instant::now() + Store::PURGE_WAIT_TIMEOUT;
    let mut previous_committed = None;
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
        } else if (context.gossip.find_first_needed_index()).is_some_and(|index| index < end_index)
        {
            "a running replica still needs the log"
        } else {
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

/// Returns those of `request_ids` whose write has completed and may have been purged from the log.
/// It waits for the store's writer only if an id is old enough for that.
pub(crate) async fn find_purged_requests(
    context: &Context,
    request_ids: impl Iterator<Item = [u8; 16]>,
) -> BTreeSet<[u8; 16]> {
    let mut ids = BTreeSet::from_iter(
        request_ids.filter(|&request_id| context.store.may_precede_log_purge(request_id)),
    );
    if ids.is_empty() {
        return ids;
    }
    let Some(consensus) = context.consensus.load_full() else {
        return BTreeSet::new();
    };
    let completed_ids = consensus.applier.run_blocking(move |applier| {
        applier.retain_completed_requests(&mut ids);
        Ok(ids)
    });
    completed_ids.await.unwrap_or_default()
}

/// Replaces each duplicate of a purged write in `batch` by its [`Command::to_outcome_query`].
pub(crate) async fn remove_duplicate_rows(context: &Context, batch: CommandBatch) -> CommandBatch {
    let request_ids = batch.iter().filter_map(Command::decode_request_id);
    let purged_ids = find_purged_requests(context, request_ids).await;
    if purged_ids.is_empty() {
        return batch;
    }
    let mut builder = CommandBatchBuilder::with_capacity(batch.get_size());
    for bytes in batch.iter() {
        let is_purged =
            Command::decode_request_id(bytes).is_some_and(|id| purged_ids.contains(&id));
        match is_purged.then(|| Command::decode(bytes)) {
            Some(Ok(
                command @ Command {
                    operation:
                        Operation::Write(_)
                        | Operation::ConditionalWrite(_)
                        | Operation::ChangeRows { .. }
                        | Operation::BoundedChangeRows { .. },
                    ..
                },
            )) => builder.push(|output| output.extend(command.to_outcome_query().encode())),
            _ => builder.push(|output| output.extend_from_slice(bytes)),
        }
    }
    builder.finish()
}
