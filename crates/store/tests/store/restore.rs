//! The command that replaces collections by staging collections.

use tempfile::TempDir;
use tidegate_core::command::Operation;
use tidegate_core::command::restore::{RestoreCommit, RestoredCollection, format_staging_name};
use tidegate_core::{Command, ErrorCode, IndexKind};
use tidegate_store::{Collection, Effect, ResolvedChange, Snapshot, StoreWriter};
use uuid::Uuid;

use crate::support::*;

/// Gives [`COLLECTION`] the row `old`, and two staging collections the row `new`.
fn fill_collections(writer: &mut StoreWriter) -> [String; 2] {
    let names = [0, 1].map(|index| format_staging_name(Uuid::max(), index));
    for (collection, id) in [(COLLECTION, "old"), (&names[0], "new"), (&names[1], "new")] {
        for bytes in [encode_creation(4), encode_upsert(id, 1, 4)] {
            let command = Command {
                collection,
                ..Command::decode(&bytes).unwrap()
            };
            apply(writer, &command.encode()).unwrap();
        }
    }
    names
}

fn encode_commit(collections: &[(&str, &str, u64)], is_replacing: bool) -> Vec<u8> {
    let convert_tuple = |&(staging_name, name, row_count)| RestoredCollection {
        staging_name,
        name,
        row_count,
    };
    encode(Operation::CommitRestore(
        RestoreCommit {
            collections: collections.iter().map(convert_tuple).collect(),
            is_replacing,
        },
        Vec::new(),
    ))
}

fn list_names(snapshot: &Snapshot) -> Vec<String> {
    let tables = snapshot.list_tables();
    tables
        .map(|table| table.get_collection().name.clone())
        .collect()
}

#[test]
fn commit_replaces_all_collections_at_one_timestamp_and_survives_a_restart() {
    let directory = TempDir::new().unwrap();
    let (store, mut writer) = open_store(directory.path());
    let [first, second] = fill_collections(&mut writer);
    writer.write_checkpoint(Vec::new()).unwrap();
    let earlier = store.pin_latest();
    let commit = encode_commit(&[(&first, COLLECTION, 1), (&second, "other", 1)], true);
    apply(&mut writer, &commit).unwrap();
    let find_values = |snapshot: &Snapshot| ["old", "new"].map(|id| find_value(snapshot, id));
    assert_eq!(find_values(&earlier), [Some(1), None]);
    assert_eq!(find_values(&store.pin_latest()), [None, Some(1)]);

    writer.write_checkpoint(Vec::new()).unwrap();
    drop((earlier, store, writer));
    let (store, _writer) = open_store(directory.path());
    assert_eq!(list_names(&store.pin_latest()), [COLLECTION, "other"]);
    assert_eq!(find_values(&store.pin_latest()), [None, Some(1)]);
}

#[test]
fn commit_with_one_invalid_collection_changes_nothing() {
    let directory = TempDir::new().unwrap();
    let (store, mut writer) = open_store(directory.path());
    let [first, second] = fill_collections(&mut writer);
    let missing = format_staging_name(Uuid::max(), 2);
    let expected_names = list_names(&store.pin_latest());
    for (invalid, expected_code) in [
        ((&*second, COLLECTION, 1), ErrorCode::AlreadyExists),
        ((&second, "b", 2), ErrorCode::FailedPrecondition),
        ((&missing, "b", 1), ErrorCode::NotFound),
        ((&second, "a", 1), ErrorCode::InvalidArgument),
        ((&first, "b", 1), ErrorCode::InvalidArgument),
        ((COLLECTION, "b", 1), ErrorCode::InvalidArgument),
        ((&second, &missing, 1), ErrorCode::InvalidArgument),
        ((&second, "", 1), ErrorCode::InvalidArgument),
    ] {
        let commit = encode_commit(&[(&first, "a", 1), invalid], false);
        assert_eq!(apply(&mut writer, &commit).unwrap_err().code, expected_code);
        assert_eq!(list_names(&store.pin_latest()), expected_names);
    }
}

#[test]
fn resolved_definition_changes_the_name_and_the_index_kind_together() {
    let directory = TempDir::new().unwrap();
    let (store, mut writer) = open_store(directory.path());
    let [first, _] = fill_collections(&mut writer);
    let get_definition = |name: &str| {
        Collection::clone(
            store
                .pin_latest()
                .find_table(name)
                .unwrap()
                .get_collection(),
        )
    };
    let expected = Collection {
        name: "other".to_owned(),
        index_kind: Some(IndexKind::Graph),
        ..get_definition(&first)
    };
    let timestamp = store.get_applied_timestamp().next();
    let change = ResolvedChange {
        timestamp,
        collection: expected.id,
        effect: Effect::Define(Box::new(expected.clone())),
    };
    writer.apply_resolved(timestamp, &[change], 0).unwrap();
    assert_eq!(get_definition("other"), expected);
}

#[test]
fn staging_collections_do_not_count_toward_the_limit_of_collections() {
    let (store, mut writer) = tidegate_store::Store::open_in_memory();
    let staging_count = fill_collections(&mut writer).len();
    let snapshot = store.pin_latest();
    assert_eq!(
        snapshot.count_tables(),
        snapshot.list_tables().count() - staging_count
    );
}
