//! Reads the stored rows that an entry updates while that entry is flushed and replicated, so that
//! applying it finds them in the page cache.

use std::sync::Weak;

use openraft::EntryPayload;
use tidegate_core::Command;
use tidegate_store::Store;
use tidegate_store::disk::get_mapped_bytes;

use crate::raft_types::{Entry, Proposal};

pub(crate) fn prefetch_rows(store: &Weak<Store>, entry: &Entry) {
    if let EntryPayload::Normal(Proposal::Commands { batch, .. }) = &entry.payload
        && get_mapped_bytes() > 0
        && !batch.iter().all(Command::is_plain_write)
        && let Some(store) = store.upgrade()
    {
        let (batch, snapshot) = (batch.clone(), store.pin_latest());
        tokio::task::spawn_blocking(move || {
            let commands = batch.iter().flat_map(Command::decode);
            commands.for_each(|command| snapshot.prefetch_command(&command));
        });
    }
}
