//! Failures that are local to one replica.

use std::time::Duration;
use std::{io, thread};

use crate::file::UnreadableBlock;

/// A block counts as damaged if it stays unreadable after each of these delays.
const READ_RETRY_DELAYS: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(2)];

/// A failure to read or write a checkpoint. The state in memory is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A stored file is damaged, unreadable or missing. The rows must come from another replica or a backup.
    #[error(transparent)]
    Corrupt(io::Error),
    /// The file system failed, or a file has another format version. The data may be intact.
    #[error(transparent)]
    Io(io::Error),
    /// The checkpoint was abandoned because the store closed or installed another one.
    #[error("the checkpoint was cancelled")]
    Cancelled,
}

impl StoreError {
    /// Returns whether a stored file is damaged or missing.
    pub fn is_corruption(&self) -> bool {
        matches!(self, Self::Corrupt(_))
    }
}

/// Calls `load` again while it fails at an unreadable block, which may be a transient fault.
pub(crate) fn retry_unreadable_blocks<T>(
    mut load: impl FnMut() -> Result<T, StoreError>,
) -> Result<T, StoreError> {
    let mut delays = READ_RETRY_DELAYS.into_iter();
    loop {
        match load() {
            Err(StoreError::Io(error))
                if error
                    .get_ref()
                    .is_some_and(|cause| cause.is::<UnreadableBlock>()) =>
            {
                thread::sleep(delays.next().ok_or(StoreError::Corrupt(error))?);
            }
            result => return result,
        }
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData | io::ErrorKind::NotFound => Self::Corrupt(error),
            _ => Self::Io(error),
        }
    }
}

impl From<StoreError> for io::Error {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Corrupt(error) | StoreError::Io(error) => error,
            StoreError::Cancelled => Self::other(error),
        }
    }
}
