//! The batches that this leader has given to Raft, and has yet to apply.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::batch::CommandBatch;

type Batches = Arc<Mutex<BTreeMap<u64, CommandBatch>>>;

#[derive(Default)]
pub(crate) struct UnappliedBatches(Batches);

/// Removes its batch from the [`UnappliedBatches`] when it is dropped.
pub(crate) struct UnappliedGuard {
    batches: Batches,
    id: u64,
}

impl UnappliedBatches {
    /// Records that `batch` is appended now.
    pub(crate) fn insert_batch(&self, batch: CommandBatch) -> UnappliedGuard {
        let mut batches = self.0.lock();
        let id = batches.last_key_value().map_or(0, |(id, _)| id + 1);
        batches.insert(id, batch);
        UnappliedGuard {
            batches: self.0.clone(),
            id,
        }
    }

    /// Returns the batches, oldest first.
    pub(super) fn list_batches(&self) -> Vec<CommandBatch> {
        self.0.lock().values().cloned().collect()
    }
}

impl Drop for UnappliedGuard {
    fn drop(&mut self) {
        self.batches.lock().remove(&self.id);
    }
}
