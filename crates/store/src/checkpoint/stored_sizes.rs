//! Estimates the disk space that deletes release, whose commands are far smaller than their rows.

use std::collections::HashMap;

use tidegate_core::CollectionId;

use super::save::SavedState;
use crate::ChangeBatch;

/// The size of each collection in the current checkpoint, dead rows included.
#[derive(Default)]
pub(super) struct StoredSizes {
    /// Bytes and rows.
    collections: HashMap<CollectionId, (u64, u64)>,
    pub total_bytes: u64,
}

impl StoredSizes {
    pub fn measure(saved_state: &SavedState) -> Self {
        let mut sizes = Self::default();
        for block in saved_state
            .segments
            .iter()
            .flat_map(|(_, segment)| &segment.blocks)
        {
            let (size_bytes, row_count) = sizes.collections.entry(block.collection).or_default();
            *size_bytes += block.size_bytes as u64;
            *row_count += block.slots.len() as u64;
            sizes.total_bytes += block.size_bytes as u64;
        }
        for (&id, table) in &saved_state.tables {
            sizes.collections.entry(id).or_default().0 += table.record_bytes;
            sizes.total_bytes += table.record_bytes;
        }
        sizes
    }

    pub fn estimate_deleted_bytes(&self, changes: &ChangeBatch) -> u64 {
        let dropped = changes
            .dropped
            .iter()
            .filter_map(|id| Some(self.collections.get(id)?.0));
        let deleted = changes.tables.iter().filter_map(|table| {
            let deleted_count = table.expired.len().checked_sub(table.inserted.len())?;
            let (size_bytes, row_count) = self.collections.get(&table.collection)?;
            Some(deleted_count as u64 * size_bytes.checked_div(*row_count)?)
        });
        dropped.chain(deleted).sum()
    }
}
