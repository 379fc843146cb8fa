//! Makes the application of a spool atomic, although it changes the rows in place.
//!
//! The checkpoints during the application have the previous log state behind a tag. A start that
//! finds none has the previous state, and a complete download. One that finds the tag finishes the
//! application before it opens the log, and so does a restart of Raft after a failure of the disk.
//! Raft therefore sees only the previous state or the source's, as with any snapshot.

use tidegate_store::{StoreError, StoreWriter};

use super::DOWNLOAD_DIRECTORY_NAME;
use crate::{LogConfig, ReplicatedLog};

/// Starts with an unused format version, so that an earlier release refuses the checkpoint.
const INCOMPLETE_TAG: &[u8] = b"\x7fincomplete";

/// Returns the log state for the checkpoints of an application that begins at `log_state`.
pub(crate) fn encode_incomplete_state(log_state: &[u8]) -> Vec<u8> {
    [INCOMPLETE_TAG, log_state].concat()
}

/// Inverts [`encode_incomplete_state`]. Returns `None` for the log state of complete rows.
pub(crate) fn strip_incomplete_tag(log_state: &[u8]) -> Option<&[u8]> {
    log_state.strip_prefix(INCOMPLETE_TAG)
}

impl ReplicatedLog {
    /// Finishes the state transfer during which the newly opened `writer` was last closed, if any.
    /// [`start`](Self::start) does that too, but this call lets its caller replace a damaged store.
    ///
    /// # Errors
    ///
    /// [`StoreError::Corrupt`] if the download is damaged or missing. A full disk is no error,
    /// because the running log repeats the attempt.
    pub fn finish_transfer(config: &LogConfig, writer: &mut StoreWriter) -> Result<(), StoreError> {
        let checkpoint = writer.get_store().get_checkpoint();
        let log_state = checkpoint.map_or(Vec::new(), |checkpoint| checkpoint.log_state.clone());
        if strip_incomplete_tag(&log_state).is_none() {
            return Ok(());
        }
        tracing::info!("finishing an interrupted state transfer");
        writer.mark_incomplete();
        let directory = config.directory.join(DOWNLOAD_DIRECTORY_NAME);
        match writer.apply_spool(&directory, &log_state, |_, _| {}) {
            Err(StoreError::Io(error)) if tidegate_store::file::is_out_of_space(&error) => Ok(()),
            result => result.map(drop),
        }
    }
}
