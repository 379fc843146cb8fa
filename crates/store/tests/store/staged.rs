//! Writes of cluster version 2: their deleted counts, and their staging over several commands.

use std::sync::Arc;
use std::time::Duration;

use rand::prelude::*;
use tidegate_core::command::staged::{StagedAction, StagedCommand};
use tidegate_core::command::{
    AttributeUpdate, CommandOutcome, MetadataUpdate, Operation, RowChanges, StagingProgress, Upsert,
};
use tidegate_core::{ClusterVersion, Command, ErrorCode, Result, Timestamp};
use tidegate_store::{Store, StoreWriter};

use crate::support::*;

fn execute_command(writer: &mut StoreWriter, command: &[u8]) -> Result<CommandOutcome> {
    writer
        .apply_commands(START, &[command], |_, _| {})
        .remove(0)
}

fn encode_changes(changes: RowChanges<'_>) -> Vec<u8> {
    encode(Operation::ChangeRows(changes))
}

fn encode_action(write_id: u128, action: StagedAction<'_>) -> Vec<u8> {
    encode(Operation::Staged(StagedCommand {
        write_id,
        action,
        max_row_bytes: None,
    }))
}

pub fn encode_part(write_id: u128, index: u32, changes: &RowChanges<'_>) -> Vec<u8> {
    let part = &changes.encode_part(ClusterVersion::CURRENT);
    encode_action(write_id, StagedAction::AddPart { index, part })
}

fn encode_step(write_id: u128, budget_us: u64) -> Vec<u8> {
    let budget = Duration::from_micros(budget_us);
    encode_action(write_id, StagedAction::Prepare { budget })
}

fn encode_commit(write_id: u128, part_count: u32) -> Vec<u8> {
    encode_action(
        write_id,
        StagedAction::Commit {
            part_count,
            id_count: 0,
        },
    )
}

fn encode_no_op() -> Vec<u8> {
    encode_action(u128::MAX, StagedAction::Abort)
}

fn run_step(writer: &mut StoreWriter, write_id: u128, budget_us: u64) -> StagingProgress {
    execute_command(writer, &encode_step(write_id, budget_us))
        .unwrap()
        .progress
}

/// Records cluster version 2, and creates rows whose ids count from 0 and whose values are 1.
pub fn create_rows(writer: &mut StoreWriter, row_count: u32, dimension: usize) {
    let version = encode(Operation::SetMetadata(MetadataUpdate {
        key: ClusterVersion::METADATA_KEY,
        expected_timestamp: Timestamp::ZERO,
        value: Some(&ClusterVersion::V2.to_number().to_le_bytes()),
    }));
    apply(writer, &version).unwrap();
    apply(writer, &encode_creation(dimension)).unwrap();
    upsert_rows(writer, 0..row_count, 1, dimension);
}

fn create_changes<'a>(delete_filter: Option<&'a str>, updated_ids: &[&'a str]) -> RowChanges<'a> {
    let mut changes = RowChanges::default();
    let attributes = r#"{"value":2}"#;
    changes.updates.extend(
        updated_ids
            .iter()
            .map(|&id| AttributeUpdate { id, attributes }),
    );
    changes.delete_filter = delete_filter;
    changes
}

fn count_rows(store: &Store) -> usize {
    store
        .pin_latest()
        .find_table(COLLECTION)
        .unwrap()
        .scan_slots()
        .count()
}

#[test]
fn an_update_of_a_deleted_row_is_refused_except_in_a_command_of_version_1() {
    let (store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 3, 2);
    let changes = create_changes(Some(r#"{"value":1}"#), &["0"]);
    let error = apply(&mut writer, &encode_changes(changes.clone())).unwrap_err();
    assert_eq!(
        (error.code, count_rows(&store)),
        (ErrorCode::FailedPrecondition, 3)
    );
    let changes = RowChanges {
        has_version_1_semantics: true,
        ..changes
    };
    apply(&mut writer, &encode_changes(changes)).unwrap();
    assert_eq!(count_rows(&store), 1);
}

#[test]
fn max_deleted_count_counts_each_row_that_the_commit_would_delete_once() {
    for budget_us in [None, Some(1), Some(10_000)] {
        for max_deleted_count in [99, 100] {
            let (store, mut writer) = Store::open_in_memory();
            create_rows(&mut writer, 100, 2);
            let mut changes = create_changes(Some(r#"{"value":1}"#), &["1"]);
            changes.write.deletes.extend(["0", "50", "absent"]);
            (changes.write.upserts).push(Upsert::new("new", &[1.0, 0.0], r#"{"value":1}"#));
            changes.conditional_deletes.extend(["2", "3", "51"]);
            changes.delete_if = Some(r#"{"value":{"$lt":3}}"#);
            changes.max_deleted_count = Some(max_deleted_count);
            upsert_rows(&mut writer, 1..2, 2, 2);
            apply(&mut writer, &encode_part(1, 0, &changes)).unwrap();
            if let Some(budget_us) = budget_us {
                run_step(&mut writer, 1, budget_us);
            }
            // Rows 1 and 3 are kept, row 60 has two matching versions, and rows 100 and 101 are new.
            upsert_rows(&mut writer, 0..3, 2, 2);
            upsert_rows(&mut writer, 3..4, 3, 2);
            upsert_rows(&mut writer, 60..61, 1, 2);
            upsert_rows(&mut writer, 100..102, 1, 2);
            let checksum = writer.compute_checksum().rows;
            let result = execute_command(&mut writer, &encode_commit(1, 1));
            if max_deleted_count == 100 {
                assert_eq!(result.unwrap().deleted_count, Some(100));
                assert_eq!(count_rows(&store), 3);
                continue;
            }
            let error = result.unwrap_err();
            assert_eq!(error.code, ErrorCode::FailedPrecondition);
            assert!(error.message.ends_with("would be 100"), "{error}");
            assert_eq!(writer.compute_checksum().rows, checksum);
            assert_eq!(count_rows(&store), 102);
        }
    }
}

#[test]
fn a_dotted_name_has_the_meaning_of_the_version_at_the_commit() {
    for (version, expected_count) in [(ClusterVersion::V3, 1), (ClusterVersion::V4, 2)] {
        for is_prepared in [false, true] {
            let (store, mut writer) = Store::open_in_memory();
            create_rows(&mut writer, 1, 2);
            let mut rows = RowChanges::default();
            for attributes in [r#"{"a.b":1}"#, r#"{"a":{"b":1}}"#] {
                let upsert = Upsert::new(attributes, &[1.0, 0.0], attributes);
                rows.write.upserts.push(upsert);
            }
            apply(&mut writer, &encode_changes(rows)).unwrap();
            let changes = create_changes(Some(r#"{"a.b":1}"#), &[]);
            apply(&mut writer, &encode_part(1, 0, &changes)).unwrap();
            if is_prepared {
                assert_eq!(run_step(&mut writer, 1, 100), StagingProgress::Complete);
            }
            let key = ClusterVersion::METADATA_KEY;
            let raise = encode(Operation::SetMetadata(MetadataUpdate {
                key,
                expected_timestamp: store.pin_latest().get_metadata(key).unwrap().timestamp,
                value: Some(&version.to_number().to_le_bytes()),
            }));
            apply(&mut writer, &raise).unwrap();
            let outcome = execute_command(&mut writer, &encode_commit(1, 1)).unwrap();
            assert_eq!(
                outcome.deleted_count,
                Some(expected_count),
                "version {version}, is_prepared: {is_prepared}"
            );
        }
    }
}

#[test]
fn a_repeat_returns_the_first_count_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = open_store(directory.path()).1;
    create_rows(&mut writer, 3, 2);
    let (changes, request_id) = (
        create_changes(Some(r#"{"value":1}"#), &[]),
        create_request_id(START_MS, 1),
    );
    let commit_copy = |writer: &mut StoreWriter, write_id| {
        apply(writer, &encode_part(write_id, 0, &changes)).unwrap();
        assert_eq!(run_step(writer, write_id, 100), StagingProgress::Complete);
        execute_command(
            writer,
            &add_request_id(&encode_commit(write_id, 1), request_id),
        )
        .unwrap()
    };
    let first = commit_copy(&mut writer, 1);
    assert_eq!(first.deleted_count, Some(3));
    upsert_rows(&mut writer, 0..2, 1, 2);
    writer.write_checkpoint(Vec::new()).unwrap();
    drop(writer);
    let (store, mut writer) = open_store(directory.path());
    assert_eq!(
        (commit_copy(&mut writer, 2), count_rows(&store)),
        (first, 2)
    );
}

#[test]
fn steps_follow_their_budget_and_change_no_row() {
    let (store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 10_000, 2);
    let changes = create_changes(Some(r#"{"value":1}"#), &[]);
    let [small, large] = [(1, 5), (2, 50)].map(|(write_id, budget_us)| {
        apply(&mut writer, &encode_part(write_id, 0, &changes)).unwrap();
        (1..1000)
            .find(|_| run_step(&mut writer, write_id, budget_us) == StagingProgress::Complete)
            .unwrap()
    });
    assert!(large > 1 && small > 5 * large, "{small} and {large} steps");
    assert_eq!(count_rows(&store), 10_000);
    let counts = [1, 2].map(|write_id| {
        execute_command(&mut writer, &encode_commit(write_id, 1))
            .unwrap()
            .deleted_count
    });
    assert_eq!((counts, count_rows(&store)), ([Some(10_000), Some(0)], 0));
}

#[test]
fn an_abandoned_write_releases_its_collection_its_slots_and_its_request_id() {
    let (store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 100, 2);
    let ids = Vec::from_iter((0..100).map(|id| id.to_string()));
    let changes = create_changes(None, &Vec::from_iter(ids.iter().map(String::as_str)));
    for write_id in 0..10 {
        apply(&mut writer, &encode_part(write_id, 0, &changes)).unwrap();
        let blocked_count =
            (0..1000).find(|_| run_step(&mut writer, write_id, 1000) == StagingProgress::Complete);
        assert_eq!(blocked_count.unwrap() > 0, write_id > 0);
    }
    assert!(get_slot_count(&store) < 400);

    writer.apply_tick(Timestamp::from_unix_millis(START_MS + 60_000));
    assert!(
        store
            .pin_latest()
            .list_metadata()
            .all(|(key, _)| !key.starts_with("staged"))
    );
    let request_id = create_request_id(START_MS, 1);
    let error = apply(
        &mut writer,
        &add_request_id(&encode_commit(9, 1), request_id),
    )
    .unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert_eq!(find_value(&store.pin_latest(), "0"), Some(1));
    apply(
        &mut writer,
        &add_request_id(&encode_changes(changes), request_id),
    )
    .unwrap();
}

const ROW_COUNT: u32 = 60;

/// Returns the commands of a staged write, last one first, each with its equivalent without staging.
fn generate_staged_write(
    write_id: u128,
    dimension: usize,
    random: &mut StdRng,
) -> Vec<[Vec<u8>; 2]> {
    let mut ids = Vec::from_iter((0..ROW_COUNT).map(|id| id.to_string()));
    ids.shuffle(random);
    let ids = Vec::from_iter(ids.iter().map(String::as_str));
    let [attributes, delete_filter, delete_if] =
        [(); 3].map(|()| format!(r#"{{"value":{}}}"#, random.random_range(1..5)));
    let vector = vec![write_id as f32; dimension + usize::from(random.random_bool(0.05))];
    let mut parts = [
        create_changes(random.random_bool(0.5).then_some(&delete_filter), &[]),
        create_changes(None, &ids[..random.random_range(0..3)]),
    ];
    parts[0].delete_if = Some(&delete_if);
    parts[0].max_deleted_count = write_id.is_multiple_of(4).then_some(write_id as u32 % 19);
    for (part, ids) in parts.iter_mut().zip(ids[3..].chunks(12)) {
        part.write.upserts.extend(
            ids[..8]
                .iter()
                .map(|id| Upsert::new(id, &vector, &attributes)),
        );
        part.write.deletes.push(ids[8]);
        part.conditional_deletes.extend(&ids[9..]);
    }
    let mut commands = vec![
        encode_part(write_id, 1, &parts[1]),
        encode_part(write_id, 0, &parts[0]),
    ];
    commands.extend(
        (0..random.random_range(0..8)).map(|_| encode_step(write_id, random.random_range(1..15))),
    );
    if random.random_bool(0.1) {
        commands.push(encode_action(write_id, StagedAction::Abort));
        return commands
            .into_iter()
            .rev()
            .map(|command| [command, encode_no_op()])
            .collect();
    }
    let changes = RowChanges::join_parts(parts);
    let preparation = commands
        .into_iter()
        .rev()
        .map(|command| [command, encode_no_op()]);
    [[encode_commit(write_id, 2), encode_changes(changes)]]
        .into_iter()
        .chain(preparation)
        .collect()
}

#[test]
fn a_staged_write_equals_one_command_at_its_commit() {
    for (seed, dimension) in (0..).zip(DIMENSIONS) {
        let mut random = StdRng::seed_from_u64(seed);
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, mut reference) =
            (open_store(directory.path()).1, Store::open_in_memory().1);
        create_rows(&mut writer, ROW_COUNT, dimension);
        create_rows(&mut reference, ROW_COUNT, dimension);
        let (mut writes, mut deleted_count) = ([(); 3].map(|()| Vec::new()), 0);
        for round in 0..5000 {
            let id = random.random_range(0..ROW_COUNT).to_string();
            let [command, equivalent] = match random.random_range(0..1000) {
                0 => [(); 2].map(|()| encode(Operation::DropCollection)),
                1..50 => [(); 2].map(|()| encode_creation(dimension)),
                50..80 => [(); 2].map(|()| encode_delete(&id)),
                80..600 => [(); 2].map(|()| encode_upsert(&id, round % 4 + 1, dimension)),
                _ => {
                    let commands = writes.choose_mut(&mut random).unwrap();
                    if commands.is_empty() {
                        *commands = generate_staged_write(round.into(), dimension, &mut random);
                    }
                    commands.pop().unwrap()
                }
            };
            let [actual, expected] =
                [(&mut writer, command), (&mut reference, equivalent)].map(|(writer, command)| {
                    let result = execute_command(writer, &command)
                        .map(|outcome| outcome.deleted_count.unwrap_or(0));
                    (
                        result,
                        writer.compute_checksum().rows,
                        writer.get_store().pin_latest().compute_digest(),
                    )
                });
            assert_eq!(actual, expected, "seed {seed}, round {round}");
            deleted_count += actual.0.unwrap_or(0);
            if random.random_bool(0.01) {
                writer.write_checkpoint(Vec::new()).unwrap();
                if random.random() {
                    drop(writer);
                    writer = open_store(directory.path()).1;
                }
            }
        }
        assert!(deleted_count > 1000, "{deleted_count} rows were deleted");
        assert!(get_slot_count(writer.get_store()) < 5 * ROW_COUNT);
    }
}

#[test]
fn an_idle_subscriber_keeps_no_parts_of_finished_writes() {
    let (store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 1, 4);
    let _subscription = store.subscribe(Arc::new(RecordingListener::default()));
    apply(&mut writer, &encode_part(1, 0, &RowChanges::default())).unwrap();
    let part = Arc::downgrade(&store.pin_latest().list_metadata().last().unwrap().1.value);
    apply(&mut writer, &encode_commit(1, 1)).unwrap();
    assert_eq!(part.strong_count(), 0);
}

fn add_row_limit(command: &[u8], max_row_bytes: usize) -> Vec<u8> {
    encode(match Command::decode(command).unwrap().operation {
        Operation::Staged(staged) => Operation::Staged(StagedCommand {
            max_row_bytes: Some(max_row_bytes),
            ..staged
        }),
        Operation::ChangeRows(changes) => Operation::ChangeRows(RowChanges {
            max_row_bytes: Some(max_row_bytes),
            ..changes
        }),
        operation => panic!("{operation:?} has no bounded form"),
    })
}

#[test]
fn an_update_applies_only_within_its_row_limit_and_at_most_once() {
    const ROW_BYTES: usize = 2 * size_of::<f32>() + r#"{"value":1}"#.len();
    for is_staged in [false, true] {
        let (store, mut writer) = Store::open_in_memory();
        create_rows(&mut writer, 2, 2);
        let changes = create_changes(None, &["0", "1"]);
        let commit_changes = |writer: &mut StoreWriter, max_row_bytes| {
            let mut command = encode_changes(changes.clone());
            if is_staged {
                apply(writer, &encode_part(1, 0, &changes)).unwrap();
                command = encode_commit(1, 1);
            }
            let command = add_row_limit(&command, max_row_bytes);
            execute_command(
                writer,
                &add_request_id(&command, create_request_id(START_MS, 1)),
            )
            .unwrap()
        };
        // The second digit adds one byte.
        apply(&mut writer, &encode_upsert("1", 10, 2)).unwrap();
        assert_eq!(
            commit_changes(&mut writer, 2 * ROW_BYTES).progress,
            StagingProgress::RowsTooLarge
        );
        assert_eq!(find_value(&store.pin_latest(), "0"), Some(1));

        let outcome = commit_changes(&mut writer, 2 * ROW_BYTES + 1);
        assert_eq!(outcome.progress, StagingProgress::Complete);
        assert_eq!(
            store.pin_latest().measure_rows(COLLECTION, &["1"]),
            ROW_BYTES
        );
        assert_eq!(commit_changes(&mut writer, 0), outcome);
    }
}

#[test]
fn a_preparation_reports_the_step_that_exceeds_its_row_limit() {
    let (_store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 3, 260);
    apply(
        &mut writer,
        &encode_part(1, 0, &create_changes(None, &["0", "1", "2"])),
    )
    .unwrap();
    // Each step copies one row of about 1 kB.
    let step = add_row_limit(&encode_step(1, 1), 1500);
    for expected in [StagingProgress::Incomplete, StagingProgress::RowsTooLarge] {
        assert_eq!(
            execute_command(&mut writer, &step).unwrap().progress,
            expected
        );
    }
}

/// Returns the bytes that the calling thread has allocated in `operation` and not freed.
fn measure_retained_bytes(operation: impl FnOnce()) -> i64 {
    allocation_counter::measure(operation).bytes_current
}

#[test]
fn waiting_scans_have_bounded_memory_and_commit_all_their_matches() {
    const MATCH_COUNT: u32 = 100_000;
    let (store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, MATCH_COUNT, 2);
    let changes = create_changes(Some(r#"{"value":1}"#), &[]);
    let retained_bytes = measure_retained_bytes(|| {
        for write_id in 0..50 {
            apply(&mut writer, &encode_part(write_id, 0, &changes)).unwrap();
            let progress = run_step(&mut writer, write_id, 1_000_000);
            assert_eq!(progress, StagingProgress::Complete);
        }
    });
    assert!(retained_bytes < 72 << 20, "{retained_bytes} bytes");
    for write_id in 0..50 {
        let outcome = execute_command(&mut writer, &encode_commit(write_id, 1)).unwrap();
        let expected_count = if write_id == 0 { MATCH_COUNT } else { 1 };
        assert_eq!(outcome.deleted_count, Some(expected_count));
        assert_eq!(count_rows(&store), 0);
        upsert_rows(&mut writer, 0..1, 1, 2);
    }
}

#[test]
fn insertions_do_not_grow_waiting_scans_without_bound() {
    let (_store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 1, 2);
    let changes = create_changes(Some(r#"{"value":2}"#), &[]);
    for write_id in 0..500 {
        apply(&mut writer, &encode_part(write_id, 0, &changes)).unwrap();
        run_step(&mut writer, write_id, 100);
    }
    let retained_bytes = measure_retained_bytes(|| upsert_rows(&mut writer, 0..100_000, 2, 2));
    assert!(retained_bytes < 96 << 20, "{retained_bytes} bytes");
    let outcome = execute_command(&mut writer, &encode_commit(0, 1)).unwrap();
    assert_eq!(outcome.deleted_count, Some(100_000));
}

#[test]
fn a_long_scan_completes_beside_scans_that_fill_the_memory() {
    let (_store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 100_000, 2);
    let changes = create_changes(Some(r#"{"value":1}"#), &[]);
    for write_id in 0..60 {
        apply(&mut writer, &encode_part(write_id, 0, &changes)).unwrap();
    }
    let is_any_complete = (0..20).any(|_| {
        (0..60).any(|write_id| run_step(&mut writer, write_id, 400) == StagingProgress::Complete)
    });
    assert!(is_any_complete);
}

#[cfg(target_os = "linux")]
#[test]
fn the_filters_of_aborted_writes_are_not_parsed_concurrently() {
    let (_store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 1, 2);
    let filter = format!(r#"{{"value":{{"$in":[{}1]}}}}"#, "2,".repeat(500_000));
    let changes = create_changes(Some(&filter), &[]);
    let count_parser_threads = || {
        let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let names = tasks.filter_map(|task| std::fs::read(task.path().join("comm")).ok());
        names.filter(|name| name == b"filter-parse\n").count()
    };
    for write_id in 0..20 {
        apply(&mut writer, &encode_part(write_id, 0, &changes)).unwrap();
        run_step(&mut writer, write_id, 100);
        apply(&mut writer, &encode_action(write_id, StagedAction::Abort)).unwrap();
        assert!(count_parser_threads() <= 1);
    }
    apply(&mut writer, &encode_part(20, 0, &changes)).unwrap();
    while run_step(&mut writer, 20, 1000) != StagingProgress::Complete {
        std::thread::sleep(Duration::from_millis(10));
    }
    let outcome = execute_command(&mut writer, &encode_commit(20, 1)).unwrap();
    assert_eq!(outcome.deleted_count, Some(1));
}

#[test]
fn the_cost_of_a_filter_includes_its_lookups_in_arrays() {
    let (store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, 0, 2);
    let format_list = |first| format!("{:?}", Vec::from_iter((first..400).step_by(2)));
    let attributes = format!(r#"{{"groups":{}}}"#, format_list(0).replace(' ', ""));
    let ids = Vec::from_iter((0..100).map(|id: u32| id.to_string()));
    let mut rows = RowChanges::default();
    let upserts = ids.iter().map(|id| Upsert::new(id, &[1.0; 2], &attributes));
    rows.write.upserts.extend(upserts);
    apply(&mut writer, &encode_changes(rows)).unwrap();

    // Each filter is short enough to be parsed within a step.
    for (write_id, list_count) in [(1, 1), (2, 6)] {
        let alternative = format!(r#"{{"groups":{{"$in":{}}},"a":1}}"#, format_list(1));
        let filter = format!(r#"{{"$or":[{}]}}"#, vec![alternative; list_count].join(","));
        let changes = create_changes(Some(&filter), &[]);
        apply(&mut writer, &encode_part(write_id, 0, &changes)).unwrap();
        let step_count = (1..1000)
            .find(|_| run_step(&mut writer, write_id, 100) == StagingProgress::Complete)
            .unwrap();
        // Each list takes 20,000 binary searches, none of which is faster than 25 ns.
        assert!(step_count >= 5 * list_count, "{step_count} steps");
    }

    let alternative = format!(r#"{{"groups":{{"$in":{}}},"a":1}}"#, format_list(1));
    let filter = format!(r#"{{"$or":[{}]}}"#, vec![alternative; 50].join(","));
    let changes = RowChanges {
        conditional_deletes: ids.iter().map(String::as_str).collect(),
        delete_if: Some(&filter),
        ..RowChanges::default()
    };
    let snapshot = store.pin_latest();
    assert_eq!(snapshot.estimate_write_cost(COLLECTION, &changes), None);
}

/// Proposes the first [`Self::CANDIDATE_COUNT`] slots for any filter, and counts how often it did.
#[derive(Default)]
struct CountingIndex(std::sync::atomic::AtomicUsize);

impl CountingIndex {
    const CANDIDATE_COUNT: u32 = 20_000;
}

impl tidegate_store::ChangeListener for CountingIndex {
    fn on_changes(&self, _: &tidegate_store::ChangeBatch) {}

    fn on_reset(&self) {}

    fn select_slots(
        &self,
        _: tidegate_core::CollectionId,
        _: &tidegate_filter::Filter,
        max_count: usize,
    ) -> Option<Vec<tidegate_store::Slot>> {
        (Self::CANDIDATE_COUNT as usize <= max_count).then(|| {
            self.0.fetch_add(1, std::sync::atomic::Ordering::Relaxed);
            Vec::from_iter((0..Self::CANDIDATE_COUNT).map(tidegate_store::Slot))
        })
    }
}

#[test]
fn a_step_lists_no_more_candidates_than_its_budget_covers() {
    let (store, mut writer) = Store::open_in_memory();
    create_rows(&mut writer, CountingIndex::CANDIDATE_COUNT, 2);
    upsert_rows(&mut writer, 100_000..130_000, 2, 2);
    let index = Arc::new(CountingIndex::default());
    let _subscription = store.subscribe(index.clone());
    let changes = create_changes(Some(r#"{"value":1}"#), &[]);
    apply(&mut writer, &encode_part(1, 0, &changes)).unwrap();
    for (budget_us, expected_count) in [(125, 0), (300, 1), (4000, 1)] {
        run_step(&mut writer, 1, budget_us);
        let selection_count = index.0.load(std::sync::atomic::Ordering::Relaxed);
        assert_eq!(selection_count, expected_count, "{budget_us} us");
    }
    let outcome = execute_command(&mut writer, &encode_commit(1, 1)).unwrap();
    assert_eq!(outcome.deleted_count, Some(CountingIndex::CANDIDATE_COUNT));
}

#[test]
fn a_scoped_write_changes_no_row_that_other_scopes_share() {
    const SCOPE: &str = r#"{"tenant":"a"}"#;
    for is_staged in [false, true] {
        let (store, mut writer) = Store::open_in_memory();
        create_rows(&mut writer, 0, 2);
        let key = ClusterVersion::METADATA_KEY;
        let raise = encode(Operation::SetMetadata(MetadataUpdate {
            key,
            expected_timestamp: store.pin_latest().get_metadata(key).unwrap().timestamp,
            value: Some(&ClusterVersion::V4.to_number().to_le_bytes()),
        }));
        apply(&mut writer, &raise).unwrap();
        let mut rows = RowChanges::default();
        rows.write.upserts.extend([
            Upsert::new("own", &[1.0; 2], SCOPE),
            Upsert::new("shared", &[1.0; 2], r#"{"tenant":["a","b"]}"#),
        ]);
        let commit_timestamp = apply(&mut writer, &encode_changes(rows)).unwrap();
        let mut commit_changes = |mut changes: RowChanges<'_>| {
            changes.scope = Some(SCOPE);
            let mut command = encode_changes(changes.clone());
            if is_staged {
                apply(&mut writer, &encode_part(1, 0, &changes)).unwrap();
                assert_eq!(run_step(&mut writer, 1, 1000), StagingProgress::Complete);
                command = encode_commit(1, 1);
            }
            let result = execute_command(&mut writer, &command);
            (result.map(|outcome| outcome.deleted_count)).map_err(|error| error.code)
        };

        let [mut upsert, mut delete, mut delete_if] = [(); 3].map(|()| RowChanges::default());
        let row = Upsert::new("shared", &[1.0; 2], SCOPE);
        upsert.write.upserts.push(row);
        delete.write.deletes.push("shared");
        delete_if.conditional_deletes.push("shared");
        delete_if.delete_if = Some(SCOPE);
        for changes in [upsert, delete, delete_if, create_changes(None, &["shared"])] {
            assert_eq!(commit_changes(changes), Err(ErrorCode::PermissionDenied));
        }
        // A condition only reads its row.
        let mut changes = create_changes(Some(SCOPE), &[]);
        changes.conditions.push(tidegate_core::command::Condition {
            collection: None,
            id: "shared",
            commit_timestamp,
            has_foreign_tenant: false,
        });
        assert_eq!(commit_changes(changes), Ok(Some(1)));
        assert!(store.pin_latest().measure_rows(COLLECTION, &["shared"]) > 0);
    }
}
