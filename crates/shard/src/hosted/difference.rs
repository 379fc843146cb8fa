//! Finds what a copy has and a log node's snapshot does not.

use std::collections::BTreeMap;

use bytes::Bytes;
use tidegate_core::{CollectionId, Result, Timestamp};
use tidegate_index::slot_set::SlotSet;
use tidegate_store::{Collection, Effect, ResolvedChange, Snapshot};

use crate::encoding::read_records;

/// Returns the changes that give `copy` the encoded `collections`, at its next timestamp.
pub(super) fn list_catalog_changes(
    copy: &Snapshot,
    collections: &[u8],
    rebuild_timestamps: &std::collections::HashMap<u64, u64>,
) -> Result<Vec<ResolvedChange<'static>>> {
    let mut definitions = BTreeMap::new();
    read_records(collections, |collection: Collection| {
        drop(definitions.insert(collection.id, collection))
    })?;
    let timestamp = copy.get_timestamp().next();
    let create_change = |collection, effect| ResolvedChange {
        timestamp,
        collection,
        effect,
    };
    let mut changes = Vec::new();
    for collection in copy.list_tables().map(|table| &**table.get_collection()) {
        // Repeating a definition rebuilds the index.
        let is_rebuilt = rebuild_timestamps.get(&collection.id.0.0) >= Some(&timestamp.0);
        match definitions.get(&collection.id) {
            None => changes.push(create_change(collection.id, Effect::Drop)),
            Some(definition) if definition == collection && !is_rebuilt => {
                drop(definitions.remove(&collection.id))
            }
            // A definition with another name and the same index kind only renames, so it comes twice.
            Some(definition)
                if is_rebuilt
                    && definition.name != collection.name
                    && definition.index_kind == collection.index_kind =>
            {
                let rename = Effect::Define(Box::new(definition.clone()));
                changes.push(create_change(collection.id, rename));
            }
            Some(_) => {}
        }
    }
    // A rename may take the name of a dropped collection.
    changes.sort_by_key(|change| !matches!(change.effect, Effect::Drop));
    let define = |(id, definition)| create_change(id, Effect::Define(Box::new(definition)));
    changes.extend(definitions.into_iter().map(define));
    Ok(changes)
}

/// Returns deletes at `timestamp` for the rows of `copy` that were committed through `base` and
/// are not among the encoded `retained_rows`.
pub(super) fn list_deletes<'a>(
    copy: &'a Snapshot,
    retained_rows: &[Bytes],
    base: Timestamp,
    timestamp: Timestamp,
) -> Result<Vec<ResolvedChange<'a>>> {
    let mut retained_slots = BTreeMap::<CollectionId, SlotSet>::new();
    for bytes in retained_rows {
        read_records(bytes, |(collection, id): (CollectionId, &str)| {
            let slot = copy
                .get_table(collection)
                .and_then(|table| table.find_by_id(id));
            retained_slots.entry(collection).or_default().extend(slot);
        })?;
    }
    let mut deletes = Vec::new();
    for table in copy.list_tables() {
        let collection = table.get_collection().id;
        let retained_slots = retained_slots.remove(&collection).unwrap_or_default();
        let is_deleted = move |&slot: &u32| {
            !retained_slots.contains(slot)
                && table
                    .get_lifetime(slot)
                    .is_some_and(|lifetime| lifetime.commit_timestamp <= base)
        };
        let rows = table.read_rows(table.scan_slots().filter(is_deleted));
        deletes.extend(rows.map(|(_, row)| ResolvedChange {
            timestamp,
            collection,
            effect: Effect::Delete(row.id),
        }));
    }
    Ok(deletes)
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use tidegate_core::{CollectionSettings, Metric};
    use tidegate_store::Store;

    use super::*;
    use crate::encoding::append_record;

    #[test]
    fn a_replaced_collection_is_dropped_before_a_rebuilt_one_takes_its_name() {
        let create_collection = |id, name: &str| Collection {
            id: CollectionId(Timestamp(id)),
            name: name.to_owned(),
            settings: CollectionSettings {
                dimension: 1,
                metric: Metric::L2,
            },
            index_kind: None,
        };
        let (store, mut writer) = Store::open_in_memory();
        let restored = create_collection(3, "notes");
        for (timestamp, collections) in [
            (
                10,
                vec![
                    create_collection(2, "notes"),
                    create_collection(3, ".restore-0"),
                ],
            ),
            (30, vec![restored.clone()]),
        ] {
            let mut bytes = Vec::new();
            (collections.iter()).for_each(|collection| append_record(&mut bytes, collection));
            let rebuilds = HashMap::from([(3, 20)]);
            let changes = list_catalog_changes(&store.pin_latest(), &bytes, &rebuilds).unwrap();
            (writer.apply_resolved(Timestamp(timestamp), &changes, 0)).unwrap();
        }
        let snapshot = store.pin_latest();
        let tables = snapshot.list_tables();
        assert_eq!(
            Vec::from_iter(tables.map(|table| &**table.get_collection())),
            [&restored]
        );
    }
}
