//! A single node replays its log over placeholders, and gives each write its first result.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::time::Duration;
use std::{fs, io};

use serde_json::json;
use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{
    AttributeUpdate, Operation, RowChanges, StagingProgress, Upsert, Write,
};
use tidegate_core::limits::MAX_ATTRIBUTES_BYTES;
use tidegate_core::{ClusterVersion, ErrorCode, Timestamp};
use tidegate_store::file::{FileFormat, read_file, simulate_full_disk, write_file};
use tidegate_store::{Row, Store, StoreWriter};

use crate::records::{LAYOUTS, create_notes, damage_text, list_paths};
use crate::staged::encode_part;
use crate::support::*;

const MATCHING_FILTER: &str = r#"{"text":{"$match":"lost"}}"#;
/// Only a placeholder passes it.
const OTHER_FILTER: &str = r#"{"status":"active","text":{"$not":{"$match":"lost"}}}"#;

type Results = Vec<Result<(StagingProgress, Option<u32>), ErrorCode>>;

fn create_sole_member(directory: &Path) -> StoreWriter {
    let (_, mut writer) = create_notes(directory, ClusterVersion::V4, 3, LAYOUTS[1]);
    let attributes = json!({"status": "active", "text": "lost ".repeat(150)}).to_string();
    let write = Write {
        upserts: [Upsert::new("damaged", &[1.0; 4], &attributes)].into(),
        ..Write::default()
    };
    apply(&mut writer, &encode(Operation::from_write(write))).unwrap();
    writer.write_checkpoint(Vec::new()).unwrap();
    writer.set_sole_member(true);
    writer.start_result_recording();
    writer
}

fn open_damaged_store(directory: &Path) -> StoreWriter {
    damage_text(directory, "lost ");
    fs::write(directory.join("damaged"), []).unwrap();
    let (options, progress) = Default::default();
    let (_, mut writer) =
        Store::open_with_placeholders(directory, options, &progress, |_, _| Ok(())).unwrap();
    writer.set_sole_member(true);
    writer.set_divergent(true);
    writer
}

/// Returns the results of `commands`, the id and commit timestamp of each row, and the logged text.
fn apply_log(
    writer: &mut StoreWriter,
    commands: &[Vec<u8>],
) -> (Results, Vec<(String, Timestamp)>, String) {
    let file = tempfile::NamedTempFile::new().unwrap();
    let subscriber = tracing_subscriber::fmt().with_writer(file.reopen().unwrap());
    let apply_command = |command| {
        writer
            .apply_commands(START, &[command], |_, _| {})
            .remove(0)
    };
    let results = commands.iter().map(apply_command).map(|result| {
        let result = result.map(|outcome| (outcome.progress, outcome.deleted_count));
        result.map_err(|error| error.code)
    });
    let results = tracing::subscriber::with_default(subscriber.finish(), || results.collect());
    let snapshot = writer.get_store().pin_latest();
    let table = snapshot.find_table(COLLECTION).unwrap();
    let rows = table.read_rows(table.iter_slots());
    let mut rows = Vec::from_iter(rows.map(|(_, row)| (row.id.to_owned(), row.commit_timestamp)));
    rows.sort();
    (results, rows, fs::read_to_string(file.path()).unwrap())
}

fn encode_changes(changes: RowChanges<'_>, max_row_bytes: Option<usize>) -> Vec<u8> {
    encode(Operation::ChangeRows(RowChanges {
        max_row_bytes,
        ..changes
    }))
}

fn create_filter_delete(filter: &str) -> RowChanges<'_> {
    RowChanges {
        delete_filter: Some(filter),
        ..RowChanges::default()
    }
}

/// Returns a write that updates the damaged row, and inserts the row `new`.
fn create_update(attributes: &str) -> RowChanges<'_> {
    let (mut changes, id) = (RowChanges::default(), "damaged");
    changes.updates.push(AttributeUpdate { id, attributes });
    (changes.write.upserts).push(Upsert::new("new", &[2.0; 4], "{}"));
    changes
}

fn list_filter_writes(filter: &str) -> Vec<Vec<Vec<u8>>> {
    let conditional_delete = RowChanges {
        conditional_deletes: vec!["damaged"],
        delete_if: Some(filter),
        ..RowChanges::default()
    };
    let mut update = create_update("{}");
    update.delete_filter = Some(filter);
    let encode_action = |action| {
        let write_id = 1;
        encode(Operation::Staged(StagedCommand {
            write_id,
            action,
            max_row_bytes: None,
        }))
    };
    let (budget, part_count, id_count) = (Duration::from_millis(4), 1, 0);
    let staged = vec![
        encode_part(1, 0, &create_filter_delete(filter)),
        encode_action(StagedAction::Prepare { budget }),
        encode_action(StagedAction::Commit {
            part_count,
            id_count,
        }),
    ];
    let writes = [create_filter_delete(filter), conditional_delete, update];
    let writes = writes.map(|changes| vec![encode_changes(changes, None)]);
    writes.into_iter().chain([staged]).collect()
}

#[test]
fn a_replay_over_a_placeholder_has_the_first_results() {
    let scope = json!({"text": "lost ".repeat(150)}).to_string();
    let mut scoped_delete = RowChanges {
        scope: Some(&scope),
        ..RowChanges::default()
    };
    scoped_delete.write.deletes.push("damaged");
    let large_attributes = json!({"large": "x".repeat(MAX_ATTRIBUTES_BYTES - 500)}).to_string();
    let other_writes = [
        encode_changes(scoped_delete, None),
        encode_changes(create_update(&large_attributes), None),
        encode_changes(create_update("{}"), Some(500)),
    ];
    let filter_writes = [MATCHING_FILTER, OTHER_FILTER].map(list_filter_writes);
    let cases = (filter_writes.into_iter().flatten()).chain(other_writes.map(|write| vec![write]));
    for (index, mut commands) in cases.enumerate() {
        commands.push(encode_changes(create_update(r#"{"seen":true}"#), None));
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let expected = apply_log(&mut create_sole_member(directory), &commands);
        let mut writer = open_damaged_store(directory);
        assert_eq!(apply_log(&mut writer, &commands), expected, "case {index}");
        writer.write_checkpoint(Vec::new()).unwrap();
        assert_eq!(list_paths(directory, "result").len(), 0);
    }
}

#[test]
fn a_replay_logs_a_write_whose_result_file_is_unwritten_or_damaged() {
    let commands = [encode_changes(create_filter_delete(MATCHING_FILTER), None)];
    for is_disk_full in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let mut writer = create_sole_member(directory);
        simulate_full_disk(directory, is_disk_full);
        let (results, ..) = apply_log(&mut writer, &commands);
        simulate_full_disk(directory, false);
        assert_eq!(results, [Ok((StagingProgress::Complete, Some(1)))]);
        drop(writer);
        for path in list_paths(directory, "result") {
            flip_bit(&path, 20);
        }
        let (_, _, log) = apply_log(&mut open_damaged_store(directory), &commands);
        assert!(log.contains("a replayed write can differ"), "{log}");
    }
}

#[test]
fn the_results_of_a_batch_share_one_file() {
    let refused_updates = [500, 501].map(|size| encode_changes(create_update("{}"), Some(size)));
    let mut commands = Vec::from(refused_updates);
    commands.push(encode_changes(create_filter_delete(MATCHING_FILTER), None));
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let expected = create_sole_member(directory).apply_commands(START, &commands, |_, _| {});
    assert_eq!(expected[2].as_ref().unwrap().deleted_count, Some(1));
    assert_eq!(list_paths(directory, "result").len(), 1);
    let results = open_damaged_store(directory).apply_commands(START, &commands, |_, _| {});
    assert_eq!(results, expected);
}

#[test]
fn a_replay_reads_a_result_file_of_format_version_1() {
    let commands = [encode_changes(create_filter_delete(MATCHING_FILTER), None)];
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let expected = apply_log(&mut create_sole_member(directory), &commands);
    let (path, magic) = (&list_paths(directory, "result")[0], *b"TGRESULT");
    let bytes = read_file(path, FileFormat { magic, version: 2 }).unwrap();
    // Version 1 lacks the number of results and the timestamp.
    let (_, result) = postcard::take_from_bytes::<(usize, Timestamp)>(&bytes).unwrap();
    write_file(path, FileFormat { magic, version: 1 }, result).unwrap();
    let mut writer = open_damaged_store(directory);
    assert_eq!(apply_log(&mut writer, &commands), expected);
}

#[test]
fn a_replay_logs_a_write_that_followed_a_failed_start_of_the_recording() {
    let commands = [encode_changes(create_filter_delete(MATCHING_FILTER), None)];
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    drop(create_sole_member(directory));
    let path = directory.join(format!("{}.inventory", "f".repeat(32)));
    let coverage = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    let (_, mut writer) = open_store(directory);
    writer.set_sole_member(true);
    simulate_full_disk(directory, true);
    writer.start_result_recording();
    simulate_full_disk(directory, false);
    // The file exists if only the flush of the directory has failed.
    fs::write(&path, coverage).unwrap();
    apply_log(&mut writer, &commands);
    drop(writer);
    let (_, _, log) = apply_log(&mut open_damaged_store(directory), &commands);
    assert!(log.contains("a replayed write can differ"), "{log}");
}

#[test]
fn a_replay_logs_a_write_whose_result_file_is_missing() {
    let commands = [encode_changes(create_filter_delete(MATCHING_FILTER), None)];
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    apply_log(&mut create_sole_member(directory), &commands);
    fs::remove_file(&list_paths(directory, "result")[0]).unwrap();
    let (_, _, log) = apply_log(&mut open_damaged_store(directory), &commands);
    assert!(log.contains("a replayed write can differ"), "{log}");
}

#[test]
fn a_replay_logs_a_write_of_a_build_that_records_no_results() {
    let commands = [encode_changes(create_filter_delete(MATCHING_FILTER), None)];
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let mut writer = create_sole_member(directory);
    // Such a build removes the inventories that its checkpoint does not list.
    let files = writer.get_store().get_checkpoint().unwrap().files.clone();
    for path in list_paths(directory, "inventory") {
        if files.iter().all(|file| file.path != path) {
            fs::remove_file(path).unwrap();
        }
    }
    writer.set_sole_member(false);
    apply_log(&mut writer, &commands);
    drop(writer);
    let (_, _, log) = apply_log(&mut open_damaged_store(directory), &commands);
    assert!(log.contains("a replayed write can differ"), "{log}");
}

#[test]
fn a_replayed_filter_needs_a_damaged_string_only_if_it_had_no_first_result() {
    for filter in [MATCHING_FILTER, OTHER_FILTER] {
        let commands = [encode_changes(create_filter_delete(filter), None)];
        for has_first_result in [true, false] {
            let directory = tempfile::tempdir().unwrap();
            let directory = directory.path();
            let mut writer = create_sole_member(directory);
            let expected = has_first_result.then(|| apply_log(&mut writer, &commands));
            drop(writer);
            let (store, mut writer) = open_store(directory);
            writer.set_sole_member(true);
            let report_no_peer = |_, _: &Row<'_>| Err(io::ErrorKind::NotFound.into());
            store.start_scrubbing(Box::new(report_no_peer)).unwrap();
            damage_text(directory, "lost ");
            let replay = catch_unwind(AssertUnwindSafe(|| apply_log(&mut writer, &commands)));
            assert_eq!(
                replay.ok().map(|(results, rows, _)| (results, rows)),
                expected.map(|(results, rows, _)| (results, rows))
            );
        }
    }
}

#[test]
fn a_replay_that_continues_after_the_acceptance_has_the_first_results() {
    for filter in [MATCHING_FILTER, OTHER_FILTER] {
        for commands in list_filter_writes(filter) {
            let directory = tempfile::tempdir().unwrap();
            let directory = directory.path();
            let expected = apply_log(&mut create_sole_member(directory), &commands);
            (open_damaged_store(directory).write_checkpoint(Vec::new())).unwrap();
            let (_, mut writer) = open_store(directory);
            writer.set_sole_member(true);
            assert_eq!(apply_log(&mut writer, &commands), expected, "{filter}");
        }
    }
}

#[test]
fn a_new_write_tests_an_accepted_placeholder_itself() {
    let commands = [encode_changes(create_filter_delete(OTHER_FILTER), None)];
    let directory = tempfile::tempdir().unwrap();
    drop(create_sole_member(directory.path()));
    let mut writer = open_damaged_store(directory.path());
    writer.set_divergent(false);
    writer.start_result_recording();
    let (results, ..) = apply_log(&mut writer, &commands);
    assert_eq!(results, [Ok((StagingProgress::Complete, Some(1)))]);
}
