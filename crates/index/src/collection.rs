//! The indexes of one collection.

use std::sync::Arc;

use tidegate_core::{IndexKind, Timestamp};
use tidegate_store::Collection;

use crate::attribute::ManagedAttributeIndex;
use crate::context::EngineContext;
use crate::managed_vector_index::ManagedVectorIndex;
use crate::pipeline::tracked_index::{BATCH_ROWS, TrackedIndex};

/// A restore normally waits until log replay has reached the saved index. A large partitioned index
/// is instead restored while the log is read: inserting the rows of one checkpoint interval again
/// takes less time than that wait. See `journal/restart.md`.
const MIN_IMMEDIATELY_RESTORED_ROWS: usize = 1_000_000;

/// The tail holds at least this many rows, so that a steady load of wide vectors does not fill it.
const MIN_TAIL_ROWS: usize = 8 * BATCH_ROWS;
const MAX_TAIL_ROWS: usize = 64 * BATCH_ROWS;

/// An immutable set of indexes. A change of the set publishes a new value.
#[derive(Clone)]
pub(crate) struct CollectionIndexes {
    pub name: Arc<str>,
    pub attributes: Arc<TrackedIndex<ManagedAttributeIndex>>,
    /// Stays empty, and must not be searched, unless `has_vectors` is true.
    pub vectors: Arc<TrackedIndex<ManagedVectorIndex>>,
    pub has_vectors: bool,
    /// A vector index that is being built, and takes over once it has caught up.
    pub replacement: Option<Arc<TrackedIndex<ManagedVectorIndex>>>,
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
        let tail_limit = get_tail_limit(context, collection);
        let attributes = ManagedAttributeIndex::new(context, start_timestamp);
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
            attributes: Arc::new(TrackedIndex::new(
                attributes,
                tail_limit,
                start_timestamp,
                existing_row_count,
                None,
            )),
            vectors: if has_vectors {
                create_restorable_index(
                    context,
                    &serving_collection,
                    start_timestamp,
                    existing_row_count,
                )
            } else {
                create_unused_index(context, collection)
            },
            has_vectors,
            replacement: outdated_kind
                .map(|_| create_replacement(context, collection, start_timestamp)),
        }
    }

    /// Drops the vector index, or starts to build one from the rows through `start_timestamp`.
    pub fn toggle_vectors(
        &self,
        context: &Arc<EngineContext>,
        collection: &Collection,
        start_timestamp: Timestamp,
    ) -> Self {
        Self {
            vectors: if self.has_vectors {
                create_unused_index(context, collection)
            } else {
                create_restorable_index(context, collection, start_timestamp, Some(0))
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
        // A request that is replayed from before the checkpoint need not be carried out again.
        if context
            .find_later_checkpoint(collection.id, start_timestamp)
            .is_some()
        {
            let vectors = create_restorable_index(context, collection, start_timestamp, Some(0));
            return Self {
                vectors,
                ..self.clone()
            };
        }
        let old = &self.vectors.structure;
        let may_be_saved = old.get_change_count() > 0 || old.checkpoint_path.exists();
        if may_be_saved
            && let Err(error) = context
                .pending_rebuilds
                .record_request(collection.id, start_timestamp)
        {
            tracing::warn!(collection = %collection.name, %error, "could not record the rebuild: a restart would cancel it");
        }
        Self {
            replacement: Some(create_replacement(context, collection, start_timestamp)),
            ..self.clone()
        }
    }

    /// Returns whether a replacement exists and covers everything that is available.
    pub fn is_replacement_ready(&self, available: Timestamp) -> bool {
        self.replacement
            .as_ref()
            .is_some_and(|replacement| replacement.backlog.get_watermark(available) == available)
    }

    pub fn promote_replacement(&self) -> Self {
        Self {
            vectors: Arc::clone(self.replacement.as_ref().unwrap_or(&self.vectors)),
            replacement: None,
            ..self.clone()
        }
    }

    /// Returns the newest timestamp that both serving indexes cover, or zero if there is none: one
    /// index can still be behind the floor of the other.
    pub fn get_watermark(&self, available: Timestamp) -> Timestamp {
        let (attributes, vectors) = (&self.attributes.backlog, &self.vectors.backlog);
        let watermark = (attributes.get_watermark(available)).min(vectors.get_watermark(available));
        if watermark >= attributes.get_floor().max(vectors.get_floor()) {
            watermark
        } else {
            Timestamp::ZERO
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &TrackedIndex> {
        let replacement = self
            .replacement
            .as_deref()
            .map(|index| index as &TrackedIndex);
        std::iter::once(&*self.attributes as &TrackedIndex)
            .chain(self.has_vectors.then_some(&*self.vectors as &TrackedIndex))
            .chain(replacement)
    }
}

fn create_restorable_index(
    context: &Arc<EngineContext>,
    collection: &Collection,
    start_timestamp: Timestamp,
    existing_row_count: Option<usize>,
) -> Arc<TrackedIndex<ManagedVectorIndex>> {
    let structure = ManagedVectorIndex::new(context, collection, true);
    let is_restored_at_once = structure.kind == IndexKind::Partitioned
        && existing_row_count >= Some(MIN_IMMEDIATELY_RESTORED_ROWS);
    Arc::new(TrackedIndex::new(
        structure,
        get_tail_limit(context, collection),
        start_timestamp,
        existing_row_count,
        (context.find_later_checkpoint(collection.id, start_timestamp))
            .filter(|_| !is_restored_at_once),
    ))
}

fn create_replacement(
    context: &Arc<EngineContext>,
    collection: &Collection,
    start_timestamp: Timestamp,
) -> Arc<TrackedIndex<ManagedVectorIndex>> {
    let vectors = ManagedVectorIndex::new(context, collection, false);
    let tail_limit = get_tail_limit(context, collection);
    Arc::new(TrackedIndex::new(
        vectors,
        tail_limit,
        start_timestamp,
        Some(0),
        None,
    ))
}

fn create_unused_index(
    context: &Arc<EngineContext>,
    collection: &Collection,
) -> Arc<TrackedIndex<ManagedVectorIndex>> {
    let vectors = ManagedVectorIndex::new(context, collection, false);
    Arc::new(TrackedIndex::new(
        vectors,
        MIN_TAIL_ROWS,
        Timestamp::ZERO,
        None,
        None,
    ))
}

fn get_tail_limit(context: &EngineContext, collection: &Collection) -> usize {
    let row_bytes = collection.settings.dimension * size_of::<f32>();
    (context.options.tail_bytes / row_bytes).clamp(MIN_TAIL_ROWS, MAX_TAIL_ROWS)
}
