//! The difference between the collections of a store and those of its source.

use std::collections::BTreeMap;

use tidegate_core::{CollectionId, Timestamp};

use crate::{Collection, Effect, ResolvedChange, Snapshot};

/// Returns the changes that give `receiver` the source's `collections`, at its next timestamp.
pub fn list_catalog_changes(
    receiver: &Snapshot,
    collections: impl IntoIterator<Item = Collection>,
    get_rebuild_timestamp: impl Fn(CollectionId) -> Option<Timestamp>,
) -> Vec<ResolvedChange<'static>> {
    let mut definitions: BTreeMap<_, _> = collections
        .into_iter()
        .map(|collection| (collection.id, collection))
        .collect();
    let timestamp = receiver.get_timestamp().next();
    let create_change = |collection, effect| ResolvedChange {
        timestamp,
        collection,
        effect,
    };
    let mut changes = Vec::new();
    for collection in receiver
        .list_tables()
        .map(|table| &**table.get_collection())
    {
        // Repeating a definition rebuilds the index.
        let is_rebuilt = get_rebuild_timestamp(collection.id) >= Some(timestamp);
        match definitions.get(&collection.id) {
            None => changes.push(create_change(collection.id, Effect::Drop)),
            Some(definition) if definition == collection && !is_rebuilt => {
                drop(definitions.remove(&collection.id))
            }
            // A changed definition with the same index kind rebuilds nothing, so it comes twice.
            Some(definition) if is_rebuilt && definition.index_kind == collection.index_kind => {
                let update = Effect::Define(Box::new(definition.clone()));
                changes.push(create_change(collection.id, update));
            }
            Some(_) => {}
        }
    }
    // A rename may take the name of a dropped collection.
    changes.sort_by_key(|change| !matches!(change.effect, Effect::Drop));
    let define = |(id, definition)| create_change(id, Effect::Define(Box::new(definition)));
    changes.extend(definitions.into_iter().map(define));
    changes
}
