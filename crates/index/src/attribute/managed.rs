//! Connects an [`AttributeIndex`] to the pipeline and the compactor.

use std::sync::Arc;

use rayon::ThreadPool;
use rayon::prelude::*;
use tidegate_core::{CollectionId, Timestamp};
use tidegate_store::TableView;

use super::{AttributeIndex, Candidates, RowPosition};
use crate::context::EngineContext;
use crate::pipeline::tracked_index::DerivedIndex;
use crate::slot_set::SlotSet;

/// The rows that one thread sorts into a run. Their terms fit its cache.
const CHUNK_ROWS: usize = 4_096;

pub(crate) struct ManagedAttributeIndex {
    pub index: AttributeIndex,
    context: Arc<EngineContext>,
    start_timestamp: Timestamp,
}

impl ManagedAttributeIndex {
    pub fn new(context: &Arc<EngineContext>, start_timestamp: Timestamp) -> Self {
        Self {
            index: AttributeIndex {
                max_merge_bytes: context.options.max_merge_bytes,
                ..AttributeIndex::default()
            },
            context: Arc::clone(context),
            start_timestamp,
        }
    }

    /// Counts a search that scans the codes of `candidates`, or would if they had any.
    pub fn record_code_scan(&self, candidates: &Candidates<'_>, collection: CollectionId) {
        if candidates.record_code_scan(&self.index) {
            self.request_compaction(collection);
        }
    }

    /// Counts a search that tests single rows against `candidates`.
    pub fn record_row_tests(&self, candidates: &Candidates<'_>, collection: CollectionId) {
        if candidates.record_row_tests(&self.index) {
            self.request_compaction(collection);
        }
    }

    fn request_compaction(&self, collection: CollectionId) {
        self.context.due_compactions.lock().insert(collection);
        self.context.compactor_signal.wake();
    }

    /// Rows from before the change stream are inserted by slot, and later ones by commit timestamp.
    fn get_position(&self, slot: u32, table: TableView<'_>) -> RowPosition {
        let lifetime = table
            .get_lifetime(slot)
            .expect("an indexed slot is retained");
        if lifetime.commit_timestamp <= self.start_timestamp {
            (Timestamp::ZERO, slot)
        } else {
            (lifetime.commit_timestamp, 0)
        }
    }
}

impl DerivedIndex for ManagedAttributeIndex {
    fn get_name(&self) -> &'static str {
        "attributes"
    }

    fn insert(&self, mut slots: &[u32], table: TableView<'_>, thread_pool: Option<&ThreadPool>) {
        let mut chunks = Vec::new();
        while !slots.is_empty() {
            // Rows with one position must share a run.
            let last_index = slots.len().min(CHUNK_ROWS) - 1;
            let last_position = self.get_position(slots[last_index], table);
            let length = last_index
                + slots[last_index..]
                    .partition_point(|&slot| self.get_position(slot, table) == last_position);
            chunks.push((&slots[..length], last_position));
            slots = &slots[length..];
        }
        let build_batch = |&(slots, last_position): &(&[u32], RowPosition)| {
            let rows = table
                .read_rows(slots.iter().copied())
                .map(|(slot, row)| (slot, row.attributes));
            (self.index.build_batch(rows), last_position)
        };
        let batches: Vec<_> = match thread_pool.filter(|_| chunks.len() > 1) {
            Some(thread_pool) => {
                thread_pool.install(|| chunks.par_iter().map(build_batch).collect())
            }
            None => chunks.iter().map(build_batch).collect(),
        };
        for (batch, last_position) in batches {
            self.index.insert(batch, last_position);
        }
    }

    fn accepts_partial_batches(&self) -> bool {
        false
    }

    fn remove(&self, slots: &[u32], table: TableView<'_>, _thread_pool: Option<&ThreadPool>) {
        self.index.remove(
            slots
                .iter()
                .map(|&slot| (slot, self.get_position(slot, table))),
        );
    }

    fn maintain(&self, table: TableView<'_>, _indexed_slots: &SlotSet) -> bool {
        if self.index.is_compaction_due() {
            self.request_compaction(table.get_collection().id);
        }
        false
    }

    fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes()
    }
}
