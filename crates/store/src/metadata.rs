//! Versioned values that describe the cluster, such as its shard map.

use std::sync::Arc;

use tidegate_core::command::MetadataUpdate;
use tidegate_core::validation::quote;
use tidegate_core::{Error, ErrorCode, Result, Timestamp};

/// The value of one metadata key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Metadata {
    /// The commit timestamp of the command that set the value.
    pub timestamp: Timestamp,
    /// The store does not interpret it.
    pub value: Arc<[u8]>,
}

/// Checks that `update` expects the `current` version of its key.
pub(crate) fn check_update(update: &MetadataUpdate<'_>, current: Option<&Metadata>) -> Result<()> {
    let actual = current.map_or(Timestamp::ZERO, |metadata| metadata.timestamp);
    if actual == update.expected_timestamp {
        return Ok(());
    }
    let message = format!(
        "metadata key {} has timestamp {actual}, expected {}",
        quote(update.key),
        update.expected_timestamp
    );
    Err(Error::new(ErrorCode::FailedPrecondition, message))
}
