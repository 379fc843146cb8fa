//! The indexes of one collection.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tidegate_core::Timestamp;
use tidegate_store::Collection;

use crate::IndexSet;
use crate::attribute::{AttributeReader, ManagedAttributeIndex};
use crate::checkpoint::{
    ATTRIBUTE_EXTENSION, TEXT_EXTENSION, VECTOR_EXTENSION, get_path, read_timestamp,
};
use crate::context::EngineContext;
use crate::managed_vector_index::ManagedVectorIndex;
use crate::pipeline::tracked_index::{BATCH_ROWS, DerivedIndex, TrackedIndex};
use crate::text::ManagedTextIndex;

/// The tail holds at least this many rows, so that a steady load of wide vectors does not fill it.
const MIN_TAIL_ROWS: usize = 8 * BATCH_ROWS;
const MAX_TAIL_ROWS: usize = 64 * BATCH_ROWS;

/// An immutable set of indexes. A change of the set publishes a new value.
///
/// Searches use the typed fields. Code that treats all indexes alike uses [`Self::list_indexes`].
#[derive(Clone)]
pub(crate) struct CollectionIndexes {
    pub name: Arc<str>,
    pub attributes: Arc<TrackedIndex<ManagedAttributeIndex>>,
    /// Stays empty, and must not be searched, unless `has_vectors` is true.
    pub vectors: Arc<TrackedIndex<ManagedVectorIndex>>,
    pub has_vectors: bool,
    /// A vector index that is being built, and takes over once it has caught up.
    pub replacement: Option<Arc<TrackedIndex<ManagedVectorIndex>>>,
    /// The same for the attribute index.
    pub attribute_replacement: Option<Arc<TrackedIndex<ManagedAttributeIndex>>>,
    last_expiry_timestamp: Arc<AtomicU64>,
    /// Present if the collection has `text_attributes`.
    pub text: Option<Arc<TrackedIndex<ManagedTextIndex>>>,
    /// Whether `text` is [`IndexSet::NEW_TEXT`].
    is_text_new: bool,
}

impl CollectionIndexes {
    /// Creates empty indexes that receive the changes after `start_timestamp`.
    /// `existing_row_count` is `None` if the collection is newer than that.
    pub fn new(
        context: &Arc<EngineContext>,
        collection: &Collection,
        start_timestamp: Timestamp,
        existing_row_count: Option<usize>,
        rebuild_timestamp: Option<Timestamp>,
    ) -> Self {
        let factory = IndexFactory {
            context,
            collection,
            start_timestamp,
            existing_row_count,
        };
        let has_vectors = !context.is_sharded();
        let outdated_kind = existing_row_count.filter(|_| has_vectors).and_then(|_| {
            context
                .pending_rebuilds
                .read_outdated_kind(collection.id, rebuild_timestamp)
        });
        // The saved index serves until its replacement, of the catalog's kind, has caught up.
        let serving_collection = Collection {
            index_kind: outdated_kind.or(collection.index_kind),
            ..collection.clone()
        };
        Self {
            name: Arc::from(&*collection.name),
            attributes: Arc::new(factory.create_attribute_index()),
            vectors: if has_vectors {
                IndexFactory {
                    collection: &serving_collection,
                    ..factory
                }
                .create_vector_index()
            } else {
                factory.create_unused_index()
            },
            text: factory.create_text_index(),
            attribute_replacement: None,
            last_expiry_timestamp: Arc::new(start_timestamp.0.into()),
            is_text_new: false,
            has_vectors,
            replacement: outdated_kind.map(|_| factory.create_replacement()),
        }
    }

    /// Drops the vector index, or starts to build one from the rows through `start_timestamp`.
    pub fn toggle_vectors(
        &self,
        context: &Arc<EngineContext>,
        collection: &Collection,
        start_timestamp: Timestamp,
    ) -> Self {
        let factory = IndexFactory::for_existing_rows(context, collection, start_timestamp);
        Self {
            vectors: if self.has_vectors {
                factory.create_unused_index()
            } else {
                factory.create_vector_index()
            },
            has_vectors: !self.has_vectors,
            replacement: None,
            ..self.clone()
        }
    }

    /// Adds a replacement that is built from the rows alone. It supersedes an earlier replacement.
    pub fn start_replacement(
        &self,
        context: &Arc<EngineContext>,
        collection: &Collection,
        start_timestamp: Timestamp,
    ) -> Self {
        if !self.has_vectors {
            return self.clone();
        }
        let factory = IndexFactory::for_existing_rows(context, collection, start_timestamp);
        // A request that is replayed from before the checkpoint need not be carried out again.
        if context
            .find_later_checkpoint(collection.id, start_timestamp)
            .is_some()
        {
            return Self {
                vectors: factory.create_vector_index(),
                // One that a leftover marker has started would restore the previous kind.
                replacement: None,
                ..self.clone()
            };
        }
        let old = &self.vectors;
        let may_be_saved = old.structure.get_change_count() > 0 || old.image.header_path.exists();
        if may_be_saved
            && let Err(error) = context
                .pending_rebuilds
                .record_request(collection.id, start_timestamp)
        {
            tracing::warn!(collection = %collection.name, %error, "could not record the rebuild: a restart would cancel it");
        }
        Self {
            replacement: Some(factory.create_replacement()),
            ..self.clone()
        }
    }

    /// Notes that the batch which ends at `timestamp` has expired rows.
    pub fn record_expiry(&self, timestamp: Timestamp) {
        self.last_expiry_timestamp
            .store(timestamp.0, Ordering::Release);
    }

    /// Returns a timestamp after which no received batch has expired a row.
    pub fn get_last_expiry_timestamp(&self) -> Timestamp {
        Timestamp(self.last_expiry_timestamp.load(Ordering::Acquire))
    }

    /// Adds a replacement of the attribute index that is built from the rows alone.
    pub fn start_attribute_replacement(
        &self,
        context: &Arc<EngineContext>,
        collection: &Collection,
        start_timestamp: Timestamp,
    ) -> Self {
        let factory = IndexFactory::for_existing_rows(context, collection, start_timestamp);
        Self {
            attribute_replacement: Some(Arc::new(factory.create_attribute_index().skip_load())),
            ..self.clone()
        }
    }

    /// Drops the text index, and starts to build one for the `text_attributes` of `collection`.
    pub fn replace_text_index(
        &self,
        context: &Arc<EngineContext>,
        collection: &Collection,
        start_timestamp: Timestamp,
    ) -> Self {
        Self {
            text: IndexFactory::for_existing_rows(context, collection, start_timestamp)
                .create_text_index(),
            is_text_new: true,
            ..self.clone()
        }
    }

    /// Returns the set in which the new indexes that cover `available` serve, if there are any.
    pub fn promote_new_indexes(&self, available: Timestamp) -> Option<Self> {
        let is_ready = |member| {
            self.select_indexes(member)
                .any(|index| index.backlog.get_watermark(available) == available)
        };
        let mut promoted = is_ready(!IndexSet::SERVING).then(|| self.clone())?;
        if let Some(replacement) = promoted
            .replacement
            .take_if(|_| is_ready(IndexSet::NEW_VECTORS))
        {
            promoted.vectors = replacement;
        }
        if let Some(replacement) =
            (promoted.attribute_replacement).take_if(|_| is_ready(IndexSet::NEW_ATTRIBUTES))
        {
            promoted.attributes = replacement;
        }
        promoted.is_text_new &= !is_ready(IndexSet::NEW_TEXT);
        Some(promoted)
    }

    /// Returns the reader that selects the candidates of filters at `watermark`.
    pub fn read_attributes(&self, watermark: Timestamp) -> AttributeReader {
        AttributeReader::new(&self.attributes, watermark).with_text(self.text.clone(), watermark)
    }

    /// Returns every index that is maintained, with its name in an [`IndexSet`].
    #[inline]
    pub fn list_indexes(&self) -> impl Iterator<Item = (IndexSet, &TrackedIndex)> {
        let text_member = if self.is_text_new {
            IndexSet::NEW_TEXT
        } else {
            IndexSet::TEXT
        };
        let indexes: [(_, Option<&TrackedIndex>); _] = [
            (
                IndexSet::VECTORS,
                self.has_vectors.then_some(&*self.vectors),
            ),
            (IndexSet::ATTRIBUTES, Some(&*self.attributes)),
            (text_member, self.text.as_deref().map(|index| index as _)),
            (
                IndexSet::NEW_VECTORS,
                self.replacement.as_deref().map(|index| index as _),
            ),
            (
                IndexSet::NEW_ATTRIBUTES,
                self.attribute_replacement
                    .as_deref()
                    .map(|index| index as _),
            ),
        ];
        indexes
            .into_iter()
            .filter_map(|(member, index)| Some((member, index?)))
    }

    /// Returns those indexes of `set` that are maintained.
    #[inline]
    pub fn select_indexes(&self, set: IndexSet) -> impl Iterator<Item = &TrackedIndex> {
        self.list_indexes()
            .filter_map(move |(member, index)| set.contains(member).then_some(index))
    }

    pub fn iter(&self) -> impl Iterator<Item = &TrackedIndex> {
        self.select_indexes(IndexSet::all())
    }

    /// Returns the newest timestamp that all indexes of `set` cover, or zero if there is none: one
    /// index can still be behind the floor of another.
    pub fn get_common_watermark(&self, set: IndexSet, available: Timestamp) -> Timestamp {
        let (mut watermark, mut floor) = (available, Timestamp::ZERO);
        for index in self.select_indexes(set) {
            watermark = watermark.min(index.backlog.get_watermark(available));
            floor = floor.max(index.backlog.get_floor());
        }
        if watermark >= floor {
            watermark
        } else {
            Timestamp::ZERO
        }
    }

    /// Returns the common watermark of the serving indexes.
    pub fn get_watermark(&self, available: Timestamp) -> Timestamp {
        self.get_common_watermark(IndexSet::SERVING, available)
    }

    /// Returns the longest backlog among the serving indexes.
    pub fn get_backlog_row_count(&self) -> usize {
        self.select_indexes(IndexSet::SERVING)
            .map(TrackedIndex::get_backlog_row_count)
            .fold(0, usize::max)
    }
}

/// Creates empty indexes that receive the changes after `start_timestamp`.
#[derive(Clone, Copy)]
struct IndexFactory<'a> {
    context: &'a Arc<EngineContext>,
    collection: &'a Collection,
    start_timestamp: Timestamp,
    /// `None` if the collection is newer than `start_timestamp`.
    existing_row_count: Option<usize>,
}

impl<'a> IndexFactory<'a> {
    fn for_existing_rows(
        context: &'a Arc<EngineContext>,
        collection: &'a Collection,
        start_timestamp: Timestamp,
    ) -> Self {
        Self {
            context,
            collection,
            start_timestamp,
            existing_row_count: Some(0),
        }
    }

    fn track_index<I: DerivedIndex>(
        self,
        structure: I,
        extension: &str,
        restore_timestamp: Option<Timestamp>,
    ) -> TrackedIndex<I> {
        TrackedIndex::new(
            structure,
            get_path(&self.context.directory, self.collection.id, extension),
            get_tail_limit(self.context, self.collection),
            self.start_timestamp,
            self.existing_row_count,
            restore_timestamp,
        )
    }

    /// Returns when an image was saved, if the store has yet to replay the log up to that.
    fn find_later_image(self, extension: &str) -> Option<Timestamp> {
        read_timestamp(&get_path(
            &self.context.directory,
            self.collection.id,
            extension,
        ))
        .filter(|&saved| saved > self.start_timestamp)
    }

    fn create_attribute_index(self) -> TrackedIndex<ManagedAttributeIndex> {
        let structure = ManagedAttributeIndex::new(self.context);
        self.track_index(
            structure,
            ATTRIBUTE_EXTENSION,
            self.find_later_image(ATTRIBUTE_EXTENSION),
        )
    }

    fn create_text_index(self) -> Option<Arc<TrackedIndex<ManagedTextIndex>>> {
        (!self.collection.text_attributes.is_empty()).then(|| {
            let structure = ManagedTextIndex::new(self.context, self.collection);
            Arc::new(self.track_index(
                structure,
                TEXT_EXTENSION,
                self.find_later_image(TEXT_EXTENSION),
            ))
        })
    }

    fn create_vector_index(self) -> Arc<TrackedIndex<ManagedVectorIndex>> {
        let structure = ManagedVectorIndex::new(self.context, self.collection);
        let saved = self
            .context
            .find_later_checkpoint(self.collection.id, self.start_timestamp);
        Arc::new(self.track_index(structure, VECTOR_EXTENSION, saved))
    }

    fn create_replacement(self) -> Arc<TrackedIndex<ManagedVectorIndex>> {
        let structure = ManagedVectorIndex::new(self.context, self.collection);
        Arc::new(
            self.track_index(structure, VECTOR_EXTENSION, None)
                .skip_load(),
        )
    }

    fn create_unused_index(self) -> Arc<TrackedIndex<ManagedVectorIndex>> {
        Self {
            existing_row_count: None,
            ..self
        }
        .create_replacement()
    }
}

fn get_tail_limit(context: &EngineContext, collection: &Collection) -> usize {
    let row_bytes = collection.settings.dimension * size_of::<f32>();
    (context.options.tail_bytes / row_bytes).clamp(MIN_TAIL_ROWS, MAX_TAIL_ROWS)
}
