//! The collections and the metadata at one timestamp.

use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::{CollectionId, CollectionSettings, IndexKind, Timestamp};

use crate::Metadata;
use crate::table::Table;

/// The definition of a collection. Its encoding is part of the stored format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collection {
    /// The creation timestamp.
    pub id: CollectionId,
    /// Unique among the collections that exist at one timestamp.
    pub name: String,
    /// Fixed at creation.
    pub settings: CollectionSettings,
    /// The structure of the vector index, or `None` for the default.
    pub index_kind: Option<IndexKind>,
}

#[derive(Clone)]
pub(crate) struct CatalogEntry {
    pub collection: Arc<Collection>,
    pub table: Arc<Table>,
}

/// A persistent map: a clone shares its nodes, so each version costs O(log n) memory.
#[derive(Clone, Default)]
pub(crate) struct Catalog {
    by_name: RedBlackTreeMapSync<String, CatalogEntry>,
    by_id: RedBlackTreeMapSync<CollectionId, CatalogEntry>,
    /// The number of names in `by_name` that are not staging names.
    collection_count: usize,
    pub metadata: RedBlackTreeMapSync<String, Metadata>,
    /// The commit timestamp of each collection's last `rebuild` request. A checkpoint from before
    /// cluster version 3 has none, so replicas can differ in this, and no checksum covers it.
    pub rebuild_timestamps: RedBlackTreeMapSync<CollectionId, Timestamp>,
}

impl Catalog {
    pub fn insert(&mut self, entry: CatalogEntry) {
        let name = &entry.collection.name;
        if !is_staging_name(name) && !self.by_name.contains_key(name) {
            self.collection_count += 1;
        }
        self.by_name
            .insert_mut(entry.collection.name.clone(), entry.clone());
        self.by_id.insert_mut(entry.collection.id, entry);
    }

    pub fn remove(&mut self, collection: &Collection) {
        if self.by_name.remove_mut(&collection.name) && !is_staging_name(&collection.name) {
            self.collection_count -= 1;
        }
        self.by_id.remove_mut(&collection.id);
    }

    pub fn get_collection_count(&self) -> usize {
        self.collection_count
    }

    pub fn find_by_name(&self, name: &str) -> Option<&CatalogEntry> {
        self.by_name.get(name)
    }

    pub fn find_by_id(&self, id: CollectionId) -> Option<&CatalogEntry> {
        self.by_id.get(&id)
    }

    /// Returns the entries in name order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &CatalogEntry> {
        self.by_name.values()
    }
}
