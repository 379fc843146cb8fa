//! The collections and the metadata at one timestamp.

use std::sync::Arc;

use rpds::RedBlackTreeMapSync;
use serde::{Deserialize, Serialize};
use tidegate_core::command::restore::is_staging_name;
use tidegate_core::tagged::Tagged;
use tidegate_core::tenant::quote_stored_id;
use tidegate_core::{CollectionId, CollectionSettings, IndexKind, Timestamp};

use crate::Metadata;
use crate::table::Table;

/// The definition of a collection.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "StoredCollection", from = "StoredCollection")]
pub struct Collection {
    /// The creation timestamp.
    pub id: CollectionId,
    /// Unique among the collections that exist at one timestamp.
    pub name: String,
    /// Fixed at creation.
    pub settings: CollectionSettings,
    /// The structure of the vector index, or `None` for the default.
    pub index_kind: Option<IndexKind>,
    /// The attributes that the text index covers. Without any, there is no text index.
    pub text_attributes: Vec<String>,
    /// Further names, in order. Each is unique among all names and aliases at one timestamp.
    pub aliases: Vec<String>,
    /// Fixed at creation. If present, every row has a [stored id](tidegate_core::tenant), and the
    /// tenant of that id as the string in this top-level attribute.
    pub tenant_attribute: Option<String>,
}

impl Collection {
    /// Returns whether the collection has a `tenant_attribute`.
    #[inline]
    pub fn has_tenants(&self) -> bool {
        self.tenant_attribute.is_some()
    }

    /// Returns the caller's form of `stored_id`, for an error message.
    pub fn quote_id(&self, stored_id: &str) -> String {
        quote_stored_id(stored_id, self.has_tenants())
    }
}

tidegate_core::impl_postcard_message!(Collection);

/// The fields of a [`Collection`] that cluster version 3 lacks.
#[derive(prost::Message)]
struct TaggedDefinition {
    #[prost(string, repeated, tag = 1)]
    text_attributes: Vec<String>,
    #[prost(string, repeated, tag = 2)]
    aliases: Vec<String>,
    #[prost(string, optional, tag = 3)]
    tenant_attribute: Option<String>,
}

/// The encoding in manifests, change streams and checksums. While the tagged fields have their
/// defaults, it is that of cluster versions 1 to 3.
#[derive(Serialize, Deserialize)]
struct StoredCollection(CollectionId, String, CollectionSettings, DefinitionSuffix);

#[derive(Serialize, Deserialize)]
enum DefinitionSuffix {
    DefaultIndex,
    Index(IndexKind),
    Tagged(Option<IndexKind>, Tagged<TaggedDefinition>),
}

impl From<Collection> for StoredCollection {
    fn from(collection: Collection) -> Self {
        let Collection {
            id,
            name,
            settings,
            index_kind,
            text_attributes,
            aliases,
            tenant_attribute,
        } = collection;
        let fields = Tagged::from_nonempty(TaggedDefinition {
            text_attributes,
            aliases,
            tenant_attribute,
        });
        let suffix = match (index_kind, fields) {
            (None, None) => DefinitionSuffix::DefaultIndex,
            (Some(kind), None) => DefinitionSuffix::Index(kind),
            (_, Some(fields)) => DefinitionSuffix::Tagged(index_kind, fields),
        };
        Self(id, name, settings, suffix)
    }
}

impl From<StoredCollection> for Collection {
    fn from(StoredCollection(id, name, settings, suffix): StoredCollection) -> Self {
        let (
            index_kind,
            TaggedDefinition {
                text_attributes,
                aliases,
                tenant_attribute,
            },
        ) = match suffix {
            DefinitionSuffix::DefaultIndex => (None, TaggedDefinition::default()),
            DefinitionSuffix::Index(kind) => (Some(kind), TaggedDefinition::default()),
            DefinitionSuffix::Tagged(index_kind, fields) => (index_kind, fields.0),
        };
        Self {
            id,
            name,
            settings,
            index_kind,
            text_attributes,
            aliases,
            tenant_attribute,
        }
    }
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
    /// The collections whose definitions list each alias. There are two only during a state
    /// transfer, which defines them one by one and in any order.
    by_alias: RedBlackTreeMapSync<String, Vec<CollectionId>>,
    /// The number of names in `by_name` that are not staging names.
    collection_count: usize,
    pub metadata: RedBlackTreeMapSync<String, Metadata>,
    /// The commit timestamp of each collection's last `rebuild` request. A checkpoint from before
    /// cluster version 3 has none, so replicas can differ in this, and no checksum covers it.
    pub rebuild_timestamps: RedBlackTreeMapSync<CollectionId, Timestamp>,
}

impl Catalog {
    pub fn insert(&mut self, entry: CatalogEntry) {
        let Collection {
            id, name, aliases, ..
        } = &*entry.collection;
        self.remove_aliases(*id);
        for alias in aliases {
            let mut ids = self.by_alias.get(alias).cloned().unwrap_or_default();
            ids.push(*id);
            self.by_alias.insert_mut(alias.clone(), ids);
        }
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
        self.remove_aliases(collection.id);
        self.by_id.remove_mut(&collection.id);
    }

    fn remove_aliases(&mut self, id: CollectionId) {
        let entry = self.by_id.get(&id);
        for alias in entry.iter().flat_map(|entry| &entry.collection.aliases) {
            let mut ids = self.by_alias.get(alias).cloned().unwrap_or_default();
            ids.retain(|&other| other != id);
            if ids.is_empty() {
                self.by_alias.remove_mut(alias);
            } else {
                self.by_alias.insert_mut(alias.clone(), ids);
            }
        }
    }

    pub fn count_staging_collections(&self) -> usize {
        self.by_name.size() - self.collection_count
    }

    pub fn get_collection_count(&self) -> usize {
        self.collection_count
    }

    /// Returns the collection that has `name` as its name or as an alias.
    pub fn find_by_name(&self, name: &str) -> Option<&CatalogEntry> {
        self.by_name.get(name).or_else(|| self.find_by_alias(name))
    }

    #[inline]
    pub fn find_by_alias(&self, alias: &str) -> Option<&CatalogEntry> {
        self.by_id.get(self.by_alias.get(alias)?.last()?)
    }

    /// Returns the name of the collection with the alias `name`, or else `name`.
    #[inline]
    pub fn resolve_alias<'a>(&'a self, name: &'a str) -> &'a str {
        self.find_by_alias(name)
            .map_or(name, |entry| &entry.collection.name)
    }

    pub fn find_by_id(&self, id: CollectionId) -> Option<&CatalogEntry> {
        self.by_id.get(&id)
    }

    /// Returns the entries in name order.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &CatalogEntry> {
        self.by_name.values()
    }
}
