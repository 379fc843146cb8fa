//! Deleted rows leave the files.

use std::fs;
use std::path::Path;
use std::time::Duration;

use tidegate_core::command::{Operation, RowChanges, Upsert, Write};
use tidegate_core::{CollectionId, Command, Timestamp};
use tidegate_store::StoreWriter;
use tidegate_store::file::simulate_full_disk;

use crate::staged::{create_rows, encode_part};
use crate::support::*;

const LIVE_VALUE: u32 = 1_111_111;
const DELETED_VALUE: u32 = 7_654_321;
/// Enough for a segment that is not compacted for being small.
const ROW_COUNT: u32 = 30_000;

fn is_value_stored(directory: &Path, value: u32) -> bool {
    let vector = (value as f32).to_le_bytes().repeat(2);
    fs::read_dir(directory).unwrap().any(|entry| {
        let content = fs::read(entry.unwrap().path()).unwrap();
        let contains = |marker: &[u8]| memchr::memmem::find(&content, marker).is_some();
        contains(&vector) || contains(value.to_string().as_bytes())
    })
}

fn write_checkpoint(writer: &mut StoreWriter) -> Timestamp {
    writer.write_checkpoint(Vec::new()).unwrap().timestamp
}

#[test]
fn deleted_overwritten_and_dropped_rows_are_erased_in_place() {
    for dimension in DIMENSIONS {
        let directory = tempfile::tempdir().unwrap();
        let (mut store, mut writer) = open_store(directory.path());
        let redirect = |command: Vec<u8>| {
            let mut command = Command::decode(&command).unwrap();
            command.collection = "other";
            command.encode()
        };
        apply(&mut writer, &encode_creation(dimension)).unwrap();
        apply(&mut writer, &redirect(encode_creation(dimension))).unwrap();
        let other_row = redirect(encode_upsert("a", DELETED_VALUE + 2, dimension));
        apply(&mut writer, &other_row).unwrap();
        upsert_rows(&mut writer, 0..1, DELETED_VALUE, dimension);
        upsert_rows(&mut writer, 1..2, DELETED_VALUE + 1, dimension);
        upsert_rows(&mut writer, 2..ROW_COUNT, LIVE_VALUE, dimension);
        let segment = writer.write_checkpoint(Vec::new()).unwrap().files[0].clone();

        for (value, command) in (DELETED_VALUE..).zip([
            encode_delete("0"),
            encode_upsert("1", LIVE_VALUE, dimension),
            redirect(encode(Operation::DropCollection)),
        ]) {
            apply(&mut writer, &command).unwrap();
            let timestamp = write_checkpoint(&mut writer);
            assert!(is_value_stored(directory.path(), value));
            store.purge_expired_rows(timestamp).unwrap();
            assert!(!is_value_stored(directory.path(), value));
            assert!(segment.path.exists());

            let expected = store.pin_latest().compute_digest();
            drop(writer);
            (store, writer) = open_store(directory.path());
            assert_eq!(store.pin_latest().compute_digest(), expected);
        }
    }
}

#[test]
fn a_purge_waits_for_snapshots_and_transfers() {
    let (directory, dimension) = (tempfile::tempdir().unwrap(), DIMENSIONS[1]);
    let (store, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(dimension)).unwrap();
    upsert_rows(&mut writer, 0..1, DELETED_VALUE, dimension);
    upsert_rows(&mut writer, 1..2000, LIVE_VALUE, dimension);
    let transferred_checkpoint = writer.write_checkpoint(Vec::new()).unwrap();
    let snapshot = store.pin_latest();
    apply(&mut writer, &encode_delete("0")).unwrap();
    let timestamp = write_checkpoint(&mut writer);
    std::thread::scope(|scope| {
        scope.spawn(|| store.purge_expired_rows(timestamp).unwrap());
        drop(transferred_checkpoint);
        std::thread::sleep(Duration::from_millis(200));
        assert_eq!(find_value(&snapshot, "0"), Some(DELETED_VALUE));
        let transferred_checkpoint = store.get_checkpoint();
        drop(snapshot);
        std::thread::sleep(Duration::from_millis(200));
        assert!(is_value_stored(directory.path(), DELETED_VALUE));
        drop(transferred_checkpoint);
    });
    assert!(!is_value_stored(directory.path(), DELETED_VALUE));
}

#[test]
fn releasing_the_memory_of_deleted_rows_keeps_their_neighbors() {
    let ((store, mut writer), dimension) = (tidegate_store::Store::open_in_memory(), 100);
    apply(&mut writer, &encode_creation(dimension)).unwrap();
    upsert_rows(&mut writer, 0..ROW_COUNT, LIVE_VALUE, dimension);
    let (live_ids, deleted_ids): (Vec<_>, Vec<_>) = (0..ROW_COUNT).partition(|id| id % 37 == 0);
    let deletes = deleted_ids.iter().map(|id| encode_delete(&id.to_string()));
    writer.apply_batch(START, &Vec::from_iter(deletes));
    writer.apply_tick(START);
    upsert_rows(&mut writer, deleted_ids.iter().copied(), 2, dimension);
    let snapshot = store.pin_latest();
    for (ids, expected) in [(live_ids, LIVE_VALUE), (deleted_ids, 2)] {
        for id in ids {
            assert_eq!(find_value(&snapshot, &id.to_string()), Some(expected));
        }
    }
}

#[test]
fn deletes_make_a_checkpoint_due_that_releases_their_disk_space() {
    let (directory, dimension) = (tempfile::tempdir().unwrap(), DIMENSIONS[1]);
    let (_, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(dimension)).unwrap();
    upsert_rows(&mut writer, 0..10_000, LIVE_VALUE, dimension);
    write_checkpoint(&mut writer);
    let deletes = Vec::from_iter((2000..10_000).map(|id| encode_delete(&id.to_string())));
    let drops = vec![encode(Operation::DropCollection)];
    for (commands, max_bytes) in [(deletes, 2_900_000), (drops, 1000)] {
        assert!(!writer.is_checkpoint_due());
        writer.apply_batch(START, &commands);
        assert!(writer.is_checkpoint_due());
        write_due_checkpoints(&mut writer);
        let files = fs::read_dir(directory.path()).unwrap();
        let sizes = files.map(|file| file.unwrap().metadata().unwrap().len());
        assert!(sizes.sum::<u64>() < max_bytes);
    }
}

#[test]
fn a_checkpoint_that_fails_in_an_unfinished_erasure_forgets_no_request_id() {
    let directory = tempfile::tempdir().unwrap();
    let (_, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(4)).unwrap();
    let upsert = add_request_id(&encode_upsert("a", 1, 4), create_request_id(START_MS, 0));
    let expected = apply(&mut writer, &upsert).unwrap();
    apply(&mut writer, &encode_delete("a")).unwrap();
    // The redo file cannot be read.
    let redo_path = directory.path().join("erasure");
    fs::create_dir(&redo_path).unwrap();
    writer.write_checkpoint(Vec::new()).unwrap_err();
    fs::remove_dir(redo_path).unwrap();
    write_checkpoint(&mut writer);
    drop(writer);

    let (store, mut writer) = open_store(directory.path());
    assert_eq!(apply(&mut writer, &upsert).unwrap(), expected);
    assert_eq!(find_value(&store.pin_latest(), "a"), None);
}

#[test]
fn a_purge_waits_until_the_parts_of_an_abandoned_write_have_left_the_files() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = open_store(directory.path());
    create_rows(&mut writer, 1, 4);
    let (vector, mut changes) = ([DELETED_VALUE as f32; 4], RowChanges::default());
    changes.write.upserts.push(Upsert::new("a", &vector, "{}"));
    apply(&mut writer, &encode_part(1, 0, &changes)).unwrap();
    apply(&mut writer, &encode(Operation::DropCollection)).unwrap();
    let timestamp = write_checkpoint(&mut writer);
    assert!(is_value_stored(directory.path(), DELETED_VALUE));
    std::thread::scope(|scope| {
        let purge = scope.spawn(|| store.purge_expired_rows(timestamp).unwrap());
        writer.apply_tick(Timestamp::from_unix_millis(START_MS + 31_000));
        while !purge.is_finished() {
            if writer.is_checkpoint_due() {
                write_checkpoint(&mut writer);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
    });
    assert!(!is_value_stored(directory.path(), DELETED_VALUE));
}

#[test]
fn a_purge_does_not_wait_for_readers_of_rows_that_are_in_memory() {
    let (directory, dimension) = (tempfile::tempdir().unwrap(), DIMENSIONS[0]);
    let (store, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(dimension)).unwrap();
    upsert_rows(&mut writer, 0..1, DELETED_VALUE, dimension);
    upsert_rows(&mut writer, 1..ROW_COUNT, LIVE_VALUE, dimension);
    write_checkpoint(&mut writer);
    let snapshot = store.pin_latest();
    apply(&mut writer, &encode_delete("0")).unwrap();
    store
        .purge_expired_rows(write_checkpoint(&mut writer))
        .unwrap();
    assert!(!is_value_stored(directory.path(), DELETED_VALUE));
    assert_eq!(find_value(&snapshot, "0"), Some(DELETED_VALUE));
}

#[test]
fn compaction_on_a_scarce_disk_leaves_room_for_the_attributes_of_new_rows() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(1)).unwrap();
    upsert_rows(&mut writer, 0..2 * ROW_COUNT, LIVE_VALUE, 1);
    let segment = writer.write_checkpoint(Vec::new()).unwrap().files[0].clone();
    upsert_rows(&mut writer, 0..ROW_COUNT, LIVE_VALUE, 1);
    store.set_scarce_disk_bytes(Some(segment.size * 3 / 4));
    write_checkpoint(&mut writer);
    assert!(segment.path.exists());
    assert!(writer.is_checkpoint_due());
    write_checkpoint(&mut writer);
    assert!(!segment.path.exists());
}

#[test]
fn a_purge_does_not_wait_for_the_reader_of_another_collection() {
    let (directory, dimension) = (tempfile::tempdir().unwrap(), DIMENSIONS[1]);
    let (store, mut writer) = open_store(directory.path());
    let creation = encode_creation(dimension);
    let mut other_creation = Command::decode(&creation).unwrap();
    other_creation.collection = "other";
    let other_id = CollectionId(apply(&mut writer, &other_creation.encode()).unwrap());
    apply(&mut writer, &creation).unwrap();
    upsert_rows(&mut writer, 0..1, DELETED_VALUE, dimension);
    upsert_rows(&mut writer, 1..2000, LIVE_VALUE, dimension);
    write_checkpoint(&mut writer);
    let mut snapshot = store.pin_latest();
    snapshot.restrict_to_collection(other_id);
    assert!(snapshot.find_table(COLLECTION).is_none() && snapshot.find_table("other").is_some());
    apply(&mut writer, &encode_delete("0")).unwrap();
    store
        .purge_expired_rows(write_checkpoint(&mut writer))
        .unwrap();
    assert!(!is_value_stored(directory.path(), DELETED_VALUE));
}

#[test]
fn writes_count_as_unsaved_until_a_checkpoint_succeeds() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(250)).unwrap();
    upsert_rows(&mut writer, 0..1000, LIVE_VALUE, 250);
    simulate_full_disk(directory.path(), true);
    writer.write_checkpoint(Vec::new()).unwrap_err();
    assert!(store.get_unsaved_bytes() > 1_000_000);
    simulate_full_disk(directory.path(), false);
    write_checkpoint(&mut writer);
    assert_eq!(store.get_unsaved_bytes(), 0);
}

#[test]
fn deleting_a_few_long_rows_releases_their_disk_space() {
    let directory = tempfile::tempdir().unwrap();
    let (_, mut writer) = open_store(directory.path());
    apply(&mut writer, &encode_creation(1)).unwrap();
    let attributes = format!(r#"{{"text":"{}"}}"#, "x".repeat(20_000));
    let long_ids = Vec::from_iter((0..200).map(|index| format!("long-{index}")));
    for (first_id, id) in (0..).step_by(4).zip(&long_ids) {
        let write = Write {
            upserts: [Upsert::new(id, &[1.0], &attributes)].into(),
            ..Write::default()
        };
        apply(&mut writer, &encode(Operation::from_write(write))).unwrap();
        upsert_rows(&mut writer, first_id..first_id + 4, LIVE_VALUE, 1);
    }
    write_checkpoint(&mut writer);
    for id in &long_ids {
        apply(&mut writer, &encode_delete(id)).unwrap();
    }
    write_checkpoint(&mut writer);
    write_due_checkpoints(&mut writer);
    let checkpoint = writer.get_store().get_checkpoint().unwrap();
    assert!(checkpoint.files.iter().all(|file| file.size < 100_000));
}
