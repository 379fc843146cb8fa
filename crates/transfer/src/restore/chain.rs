//! Reads a full backup and its increments as one sequence of steps.

use anyhow::{Result, ensure};
use tidegate_core::Timestamp;
use tidegate_proto::{DumpHeader, IdListing, Row};
use tokio::sync::mpsc;

use crate::backup::BackupReader;

/// The decoded messages that wait for the upload.
const QUEUE_LENGTH: usize = 4;

/// The next thing to do to the staging collections. Collections are named by their ids.
pub(super) enum Step {
    /// The last backup continues at another watermark, which has these collections.
    Redefine(DumpHeader),
    Upsert(u64, Vec<Row>),
    /// Removes the rows in the range of the listing that it lacks.
    Prune(u64, Timestamp, IdListing),
    Skip,
}

/// Fails unless the first of `backups` is full, and each other one is based on its predecessor.
pub(super) fn check_chain(backups: &[BackupReader]) -> Result<()> {
    ensure!(
        backups[0].header.base_id.is_empty(),
        "{} is an increment; name its full backup and the increments between them first",
        backups[0].name.display()
    );
    for [base, backup] in backups.array_windows() {
        let (base_name, name) = (base.name.display(), backup.name.display());
        ensure!(
            !backup.header.base_id.is_empty(),
            "{name} is a full backup, so it cannot follow {base_name}"
        );
        ensure!(
            backup.header.cluster_id == base.header.cluster_id,
            "{name} is of another cluster than {base_name}"
        );
        ensure!(
            backup.header.base_id == base.header.backup_id,
            "{name} is not based on {base_name}; an increment is missing or out of order"
        );
    }
    Ok(())
}

/// Reads `backups` on their own thread, because a stream can block for any time. The last item is
/// `None` or an error.
pub(super) fn spawn_reader(backups: Vec<BackupReader>) -> mpsc::Receiver<Result<Option<Step>>> {
    let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
    std::thread::spawn(move || {
        let backup_count = backups.len();
        let result = (1..).zip(backups).try_for_each(|(number, mut backup)| {
            while let Some(step) = read_step(&mut backup, number == backup_count)? {
                ensure!(
                    sender.blocking_send(Ok(Some(step))).is_ok(),
                    "the restore has ended"
                );
            }
            Ok(())
        });
        // The receiver is gone if the restore has failed.
        let _ = sender.blocking_send(result.map(|()| None));
    });
    receiver
}

/// The headers and listings of the last backup supersede those of the others.
fn read_step(backup: &mut BackupReader, is_last: bool) -> Result<Option<Step>> {
    let Some(mut message) = backup.read_message()? else {
        return Ok(None);
    };
    if message.outline.versions.is_some() {
        return Ok(Some(Step::Skip));
    }
    let (header, index) = (&backup.header, message.outline.collection_index as usize);
    Ok(Some(
        match (
            message.outline.header.take(),
            message.outline.listing.take(),
        ) {
            (None, None) => Step::Upsert(header.collections[index].id, message.decode_rows()?),
            _ if !is_last => Step::Skip,
            (Some(header), _) => Step::Redefine(header),
            (_, Some(listing)) => Step::Prune(
                header.collections[index].id,
                Timestamp(header.watermark),
                listing,
            ),
        },
    ))
}
