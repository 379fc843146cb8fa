//! Changes the metadata that the log itself keeps in the row store.

use std::time::Instant;

use bytes::Bytes;
use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::{Command, Result, Timestamp};

use crate::batch::BatchPart;
use crate::context::Context;
use crate::handle::make_stopped_error;
use crate::queue::Waiter;

/// Returns the command that replaces the value of `key` that this node has applied. `None` removes it.
pub(crate) fn encode_metadata_update(context: &Context, key: &str, value: Option<&[u8]>) -> Bytes {
    let snapshot = context.store.pin_latest();
    let current = snapshot.get_metadata(key);
    let command = Command {
        request_id: None,
        collection: "",
        operation: Operation::SetMetadata(MetadataUpdate {
            key,
            expected_timestamp: current.map_or(Timestamp::ZERO, |entry| entry.timestamp),
            value,
        }),
    };
    command.encode().into()
}

/// Commits [`encode_metadata_update`]. It fails if another update of `key` precedes it in the log.
pub(crate) async fn set_metadata(
    context: &Context,
    key: &str,
    value: Option<&[u8]>,
    deadline: Instant,
) -> Result<()> {
    let command = BatchPart::Command(encode_metadata_update(context, key, value));
    let outcome = context.queue.push(command, deadline, Waiter::Local)?;
    outcome.await.map_err(make_stopped_error)?.map(drop)
}
