//! Aliases, and conditions on other collections.

use std::time::Duration;

use tempfile::TempDir;
use tidegate_core::command::restore::{
    RestoreCommit, RestoredAlias, RestoredCollection, format_staging_name,
};
use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{Condition, Operation, RowChanges, Upsert};
use tidegate_core::limits::MAX_ALIASES;
use tidegate_core::{CollectionSettings, Command, ErrorCode, Metric, Timestamp};
use tidegate_store::{Snapshot, Store, StoreWriter};
use uuid::Uuid;

use crate::difference::{INCOMPLETE, fetch_difference};
use crate::support::*;

fn apply_to<'a>(
    writer: &mut StoreWriter,
    collection: &'a str,
    operation: Operation<'a>,
) -> Result<Timestamp, ErrorCode> {
    let command = Command {
        request_id: None,
        collection,
        operation,
    };
    apply(writer, &command.encode()).map_err(|error| error.code)
}

fn create_collections(writer: &mut StoreWriter, names: &[&str]) {
    for name in names {
        let settings = CollectionSettings::new(1, Metric::L2);
        apply_to(writer, name, Operation::from_settings(settings)).unwrap();
    }
}

fn resolve_name<'a>(snapshot: &'a Snapshot, name: &str) -> Option<&'a str> {
    Some(&snapshot.find_table(name)?.get_collection().name)
}

fn create_upsert<'a>(conditions: &[Condition<'a>]) -> RowChanges<'a> {
    let mut changes = RowChanges::default();
    changes.write.upserts.push(Upsert::new("row", &[1.0], "{}"));
    changes.conditions = conditions.to_vec();
    changes
}

#[test]
fn an_alias_moves_atomically_and_survives_a_restart_and_a_state_transfer() {
    // The order of the ids decides which definition a state transfer applies first.
    for [former, current] in [["a", "b"], ["b", "a"]] {
        let root = TempDir::new().unwrap();
        let (directory, spool) = (root.path().join("rows"), root.path().join("spool"));
        let (source_store, mut source) = Store::open_in_memory();
        let (store, mut receiver) = open_store(&directory);
        for writer in [&mut source, &mut receiver] {
            create_collections(writer, &["a", "b"]);
            apply_to(writer, former, Operation::SetAlias("live")).unwrap();
        }
        receiver.write_checkpoint(Vec::new()).unwrap();
        let earlier = source_store.pin_latest();
        apply_to(&mut source, current, Operation::SetAlias("live")).unwrap();
        // The receiver then updates the former collection while that still lists the alias.
        let names = vec!["body".to_owned()];
        apply_to(&mut source, former, Operation::from_text_attributes(names)).unwrap();
        assert_eq!(resolve_name(&earlier, "live"), Some(former));
        assert_eq!(
            resolve_name(&source_store.pin_latest(), "live"),
            Some(current)
        );

        let state = source.pin_source_state(store.get_applied_timestamp(), Vec::new());
        fetch_difference(&state, &store, &spool);
        receiver.apply_spool(&spool, INCOMPLETE, |_, _| {}).unwrap();
        assert_eq!(resolve_name(&store.pin_latest(), "live"), Some(current));
        receiver.write_checkpoint(Vec::new()).unwrap();
        drop((store, receiver));
        let (store, receiver) = open_store(&directory);
        assert_eq!(resolve_name(&store.pin_latest(), "live"), Some(current));
        assert_eq!(receiver.compute_checksum(), source.compute_checksum());
    }
}

#[test]
fn a_collection_has_a_limited_number_of_aliases() {
    let (_store, mut writer) = Store::open_in_memory();
    create_collections(&mut writer, &["a"]);
    for number in (0..MAX_ALIASES).chain([0]) {
        apply_to(&mut writer, "a", Operation::SetAlias(&number.to_string())).unwrap();
    }
    let result = apply_to(&mut writer, "a", Operation::SetAlias("next"));
    assert_eq!(result, Err(ErrorCode::InvalidArgument));
}

#[test]
fn a_restore_sets_its_aliases_and_keeps_those_of_replaced_collections() {
    let (store, mut writer) = Store::open_in_memory();
    let staging_name = &format_staging_name(Uuid::max(), 0);
    create_collections(&mut writer, &["a", "b", staging_name]);
    apply_to(&mut writer, "a", Operation::SetAlias("kept")).unwrap();
    apply_to(&mut writer, "b", Operation::SetAlias("moved")).unwrap();
    let mut restore_collection = |name, alias, is_replacing| {
        let commit = RestoreCommit {
            collections: vec![RestoredCollection {
                staging_name,
                name,
                row_count: 0,
            }],
            is_replacing,
        };
        let alias = RestoredAlias {
            name: alias,
            collection_index: 0,
        };
        apply_to(
            &mut writer,
            "",
            Operation::CommitRestore(commit, vec![alias]),
        )
    };
    for (name, alias, is_replacing, expected_code) in [
        ("c", "moved", false, ErrorCode::AlreadyExists),
        ("a", "b", true, ErrorCode::AlreadyExists),
        ("moved", "new", true, ErrorCode::AlreadyExists),
        ("c", "c", true, ErrorCode::InvalidArgument),
    ] {
        assert_eq!(
            restore_collection(name, alias, is_replacing),
            Err(expected_code)
        );
    }
    restore_collection("a", "moved", true).unwrap();
    let snapshot = store.pin_latest();
    let list_aliases = |name| &snapshot.find_table(name).unwrap().get_collection().aliases;
    assert_eq!(*list_aliases("moved"), ["kept", "moved"]);
    assert_eq!(resolve_name(&snapshot, "kept"), Some("a"));
    assert!(list_aliases("b").is_empty());
}

#[test]
fn a_staged_write_resolves_its_alias_and_tests_other_collections_at_its_commit() {
    for is_source_changed in [false, true] {
        let (store, mut writer) = Store::open_in_memory();
        create_collections(&mut writer, &["source", "a", "b"]);
        apply_to(&mut writer, "a", Operation::SetAlias("live")).unwrap();
        let upsert = Operation::from_write(create_upsert(&[]).write);
        let version = apply_to(&mut writer, "source", upsert.clone()).unwrap();
        let condition = Condition {
            collection: Some("source"),
            ..Condition::new("row", version)
        };
        let part = &create_upsert(&[condition]).encode_part(tidegate_core::ClusterVersion::CURRENT);
        let create_step = |action| {
            Operation::Staged(StagedCommand {
                write_id: 1,
                action,
                max_row_bytes: None,
            })
        };
        let budget = Duration::from_secs(1);
        for action in [
            StagedAction::AddPart { index: 0, part },
            StagedAction::Prepare { budget },
        ] {
            apply_to(&mut writer, "live", create_step(action)).unwrap();
        }
        apply_to(&mut writer, "b", Operation::SetAlias("live")).unwrap();
        if is_source_changed {
            apply_to(&mut writer, "source", upsert).unwrap();
        }
        let commit = create_step(StagedAction::Commit {
            part_count: 1,
            id_count: 2,
        });
        let error_code = apply_to(&mut writer, "live", commit).err();
        assert_eq!(
            error_code,
            is_source_changed.then_some(ErrorCode::FailedPrecondition)
        );
        let snapshot = store.pin_latest();
        let has_row = |name| {
            snapshot
                .find_table(name)
                .unwrap()
                .find_by_id("row")
                .is_some()
        };
        assert_eq!(["a", "b"].map(has_row), [false, !is_source_changed]);
    }
}
