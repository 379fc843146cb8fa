//! Finds what a copy has and a log node's snapshot does not.

use std::collections::HashSet;

use tidegate_core::{CollectionId, Result, Timestamp};
use tidegate_store::difference::{self, read_records};
use tidegate_store::{Collection, Effect, ResolvedChange, Snapshot};

/// Returns the changes that give `copy` the encoded `collections`, at its next timestamp.
pub(super) fn list_catalog_changes(
    copy: &Snapshot,
    collections: &[u8],
    rebuild_timestamps: &std::collections::HashMap<u64, u64>,
) -> Result<Vec<ResolvedChange<'static>>> {
    let mut definitions = Vec::<Collection>::new();
    read_records(collections, |collection| definitions.push(collection))?;
    let get_rebuild_timestamp =
        |id: CollectionId| rebuild_timestamps.get(&id.0.0).copied().map(Timestamp);
    Ok(difference::list_catalog_changes(
        copy,
        definitions,
        get_rebuild_timestamp,
    ))
}

/// Returns deletes at `timestamp` for the rows of `copy` that were committed through `base` and
/// have none of `retained_fingerprints`.
pub(super) fn list_deletes<'a>(
    copy: &'a Snapshot,
    retained_fingerprints: &HashSet<u64>,
    base: Timestamp,
    timestamp: Timestamp,
) -> Vec<ResolvedChange<'a>> {
    let mut deletes = Vec::new();
    for table in copy.list_tables() {
        let collection = table.get_collection().id;
        let rows = table.read_rows(table.scan_slots()).filter(|(_, row)| {
            row.commit_timestamp <= base
                && !retained_fingerprints.contains(&row.compute_fingerprint())
        });
        deletes.extend(rows.map(|(_, row)| ResolvedChange {
            timestamp,
            collection,
            effect: Effect::Delete(row.id),
        }));
    }
    deletes
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use tidegate_core::{CollectionSettings, Metric};
    use tidegate_store::Store;

    use super::*;
    use tidegate_store::difference::append_record;

    #[test]
    fn a_replaced_collection_is_dropped_before_a_rebuilt_one_takes_its_name() {
        let create_collection = |id, name: &str| Collection {
            id: CollectionId(Timestamp(id)),
            name: name.to_owned(),
            settings: CollectionSettings::new(1, Metric::L2),
            ..Collection::default()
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
            collections
                .iter()
                .for_each(|collection| append_record(&mut bytes, collection));
            let rebuilds = HashMap::from([(3, 20)]);
            let changes = list_catalog_changes(&store.pin_latest(), &bytes, &rebuilds).unwrap();
            writer
                .apply_resolved(Timestamp(timestamp), &changes, 0)
                .unwrap();
        }
        let snapshot = store.pin_latest();
        let tables = snapshot.list_tables();
        assert_eq!(
            Vec::from_iter(tables.map(|table| &**table.get_collection())),
            [&restored]
        );
    }
}
