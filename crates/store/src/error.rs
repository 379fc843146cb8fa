//! Failures that are local to one replica.

use std::io;

/// A failure to read or write a checkpoint. The state in memory is unchanged.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// A stored file is damaged or missing. The rows must come from another replica or a backup.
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
