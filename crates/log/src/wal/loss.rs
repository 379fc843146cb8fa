//! Decides whether a log that has lost flushed entries may be opened.

use std::io;

use super::WalOptions;
use super::end_file::END_FILE_NAME;
use super::recovery::RecoveredLog;
use crate::markers::{
    Marker, MissingEntries, UNKNOWN_LOST_POSITION, read_lost_position, write_lost_position,
};
use crate::rejoin::FlushedState;

const REPAIR_ADVICE: &str = "if the node has peers, start it with seeds and an empty directory, and otherwise restore a backup";

/// A read error hides entries of which this node may have the last copy.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0}; retrying until the read succeeds, or half of the voters have intact logs with its entries"
)]
struct UnreadableLog(String);

/// Returns whether [`WalOptions::peer_log`] can resolve `error`.
pub(crate) fn is_unreadable_log(error: &io::Error) -> bool {
    error
        .get_ref()
        .is_some_and(|error| error.is::<UnreadableLog>())
}

/// Fails if `log`, which is in the state `current`, has lost entries that no peer can have and no
/// operator has given up, or has unreadable ones that the peers are not known to have. Any other loss
/// is stored, because the next frame and flush record erase the evidence.
pub(super) fn record_loss(
    options: &WalOptions,
    log: &RecoveredLog,
    current: FlushedState,
) -> io::Result<()> {
    let directory = &options.directory;
    let record_file = options.record_file.as_deref();
    let recorded = record_file.map(|file| file.get_flushed_state());
    let recorded = recorded
        .filter(|state| state.cluster_id.is_some() && state.cluster_id == current.cluster_id);
    let is_record_ahead = recorded.is_some_and(|state| {
        state.last_log > current.last_log && !log.recent_states.contains(&state)
    });
    // The flush record shows whether an unreadable frame was acknowledged.
    let is_damaged = log.has_lost_entries || (log.has_unreadable_tail && recorded != Some(current));
    if !(is_damaged || log.has_lost_tail || is_record_ahead) {
        return Ok(());
    }
    let named_last_log = log
        .named_entries
        .last_log
        .max(recorded.and_then(|state| state.last_log))
        .max(current.last_log);
    if let Some(error) = &log.read_error {
        if !options.can_discard_entries || options.is_sole_copy {
            let message = format!(
                "{error}; start the node again, or after a permanent error: {REPAIR_ADVICE}"
            );
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let peer_log = options.peer_log;
        if !peer_log.is_some_and(|peer| peer.covers_log(current.cluster_id, named_last_log)) {
            return Err(io::Error::other(UnreadableLog(error.clone())));
        }
    }
    let mut message = format!(
        "the log in {} is damaged or missing after entry {}",
        directory.display(),
        current.last_log.map_or(0, |position| position.index)
    );
    // An older copy of the directory may be from before the cluster grew.
    let is_older_copy = !is_damaged && !log.has_lost_tail;
    let lacks_peers = !options.can_discard_entries || (!is_older_copy && options.is_sole_copy);
    if lacks_peers && (is_damaged || !Marker::AcceptedLoss.is_present(directory)?) {
        if is_damaged {
            message += &format!("; {REPAIR_ADVICE}");
        } else {
            let end_path = log.has_lost_tail.then(|| directory.join(END_FILE_NAME));
            let record_path = record_file
                .filter(|_| is_record_ahead)
                .map(|file| file.path.clone());
            let paths = Vec::from_iter(end_path.into_iter().chain(record_path));
            let marker_path = directory.join(Marker::AcceptedLoss.get_file_name());
            message += &format!(
                ", according to {paths:?}; {REPAIR_ADVICE}, or create the file {marker_path:?} to accept the loss"
            );
        }
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    tracing::warn!("{message}; the node needs the later entries from its peers");
    let mut lost = MissingEntries::from_log_end(current.last_log).merge(log.named_entries);
    lost.last_log = lost.last_log.max(named_last_log);
    let lost_position = match log.has_lost_all_files {
        true => Some(UNKNOWN_LOST_POSITION),
        false => read_lost_position(directory, current.last_log)?.max(lost.last_log),
    };
    write_lost_position(directory, lost_position)?;
    MissingEntries::read_marker(directory, current.last_log)?
        .merge(lost)
        .write_marker(directory)
}
