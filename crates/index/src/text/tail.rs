//! Shares the documents of the tail between searches and the indexer, so that a row is tokenized once.

use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tidegate_core::Timestamp;
use tidegate_store::{Row, Slot};
use tidegate_text::Document;

/// A slot can be reused, so the key includes the row's commit timestamp.
#[derive(Default)]
pub(super) struct TailCache(RwLock<FxHashMap<(Slot, Timestamp), Arc<Document>>>);

impl TailCache {
    /// Returns the document of each of `rows`, if it is known.
    pub fn find_documents(&self, rows: &[(Slot, Row<'_>)]) -> Vec<Option<Arc<Document>>> {
        let documents = self.0.read();
        let keys = rows.iter().map(|(slot, row)| (*slot, row.commit_timestamp));
        keys.map(|key| documents.get(&key).cloned()).collect()
    }

    pub fn insert_document(
        &self,
        slot: Slot,
        commit_timestamp: Timestamp,
        document: Arc<Document>,
    ) {
        self.0.write().insert((slot, commit_timestamp), document);
    }

    /// Drops the documents of the rows that were committed through `timestamp`.
    pub fn evict_documents(&self, timestamp: Timestamp) {
        self.0
            .write()
            .retain(|&(_, commit_timestamp), _| commit_timestamp > timestamp);
    }
}
