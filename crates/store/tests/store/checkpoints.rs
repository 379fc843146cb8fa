//! Checkpoints under crashes, corruption and a full disk.

use std::collections::BTreeSet;
use std::fs;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use rand::prelude::*;
use tidegate_core::command::{Operation, RowChanges};
use tidegate_core::{ClusterVersion, ErrorCode, IndexKind, Timestamp};
use tidegate_store::file::simulate_full_disk;
use tidegate_store::{Checkpoint, Store, StoreOptions, StoreWriter};

use crate::records::{LAYOUTS, create_notes, list_paths};
use crate::support::*;

fn list_names(directory: &Path) -> BTreeSet<String> {
    fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap())
        .collect()
}

fn compute_digest(writer: &StoreWriter) -> u128 {
    writer.get_store().pin_latest().compute_digest()
}

fn encode_identified_upsert(value: u32, dimension: usize) -> Vec<u8> {
    add_request_id(
        &encode_upsert("identified", value, dimension),
        create_request_id(START_MS, value.into()),
    )
}

/// Creates a store whose checkpoint has every kind of file.
fn create_saved_store(
    directory: &Path,
    row_count: u32,
    dimension: usize,
) -> (StoreWriter, Arc<Checkpoint>) {
    let (_, mut writer) = open_store(directory);
    writer.apply_batch(
        START,
        &[
            encode_creation(dimension),
            encode_identified_upsert(1, dimension),
        ],
    );
    upsert_rows(&mut writer, 0..row_count, 1, dimension);
    let checkpoint = writer.write_checkpoint(b"log state".to_vec()).unwrap();
    (writer, checkpoint)
}

#[test]
fn crash_at_any_step_of_a_checkpoint_leaves_the_old_or_the_new_state() {
    let [directory, old_files] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let (mut writer, _) = create_saved_store(directory.path(), 100, 4);
    let old_digest = compute_digest(&writer);
    copy_files(directory.path(), old_files.path());
    writer.apply_batch(START, &[encode_delete("7"), encode_identified_upsert(2, 4)]);
    let checkpoint = writer.write_checkpoint(Vec::new()).unwrap();
    let new_names = checkpoint
        .files
        .iter()
        .map(|file| file.name.as_str())
        .filter(|name| !old_files.path().join(name).exists());
    let new_names: Vec<&str> = new_names.chain(["current"]).collect();
    for committed_count in 0..=new_names.len() {
        let crashed = tempfile::tempdir().unwrap();
        copy_files(old_files.path(), crashed.path());
        for name in &new_names[..committed_count] {
            fs::copy(directory.path().join(name), crashed.path().join(name)).unwrap();
        }
        let torn_name = new_names.get(committed_count);
        if let Some(name) = torn_name {
            fs::write(crashed.path().join(format!("{name}.tmp")), b"torn").unwrap();
        }
        let (_, mut recovered) = open_store(crashed.path());
        let expected = if torn_name.is_some() {
            old_digest
        } else {
            compute_digest(&writer)
        };
        assert_eq!(compute_digest(&recovered), expected);
        let file_count = recovered.write_checkpoint(Vec::new()).unwrap().files.len();
        assert_eq!(list_names(crashed.path()).len(), file_count + 1);
    }
}

#[test]
fn damaged_or_missing_file_is_reported_and_no_file_is_removed() {
    let mut random = StdRng::seed_from_u64(1);
    for dimension in DIMENSIONS {
        let directory = tempfile::tempdir().unwrap();
        let expected = compute_digest(&create_saved_store(directory.path(), 500, dimension).0);
        for name in list_names(directory.path()) {
            let path = directory.path().join(&name);
            let original = fs::read(&path).unwrap();
            for damage in 0..12 {
                let (mut bytes, index) = (original.clone(), random.random_range(0..original.len()));
                bytes[index] ^= 1 << random.random_range(0..8);
                match damage {
                    0 => fs::remove_file(&path).unwrap(),
                    1..4 => fs::write(&path, &original[..index]).unwrap(),
                    _ => fs::write(&path, bytes).unwrap(),
                }
                if damage >= 4 && name.ends_with(".records") {
                    // Only a read detects this, unless the bit is in the padding of a record.
                    let (_, writer) = open_store(directory.path());
                    if let Ok(actual) = catch_unwind(AssertUnwindSafe(|| compute_digest(&writer))) {
                        assert_eq!(actual, expected);
                        fs::write(&path, &original).unwrap();
                        continue;
                    }
                }
                let error = Store::open(directory.path(), StoreOptions::default())
                    .err()
                    .unwrap();
                assert!(
                    error.is_corruption() && error.to_string().contains(&name),
                    "{error}"
                );
                fs::write(&path, &original).unwrap();
                assert_eq!(compute_digest(&open_store(directory.path()).1), expected);
            }
        }
        assert_eq!(
            find_value(&open_store(directory.path()).0.pin_latest(), "499"),
            Some(1)
        );
    }
}

#[test]
fn valid_file_under_another_name_is_detected() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [first, second] = [0, 1].map(|index| {
        let (mut writer, _) = create_saved_store(directories[index].path(), 10, 4);
        upsert_rows(&mut writer, 0..1, index as u32, 4);
        writer.write_checkpoint(Vec::new()).unwrap().files[0]
            .path
            .clone()
    });
    fs::copy(second, first).unwrap();
    assert!(
        Store::open(directories[0].path(), StoreOptions::default())
            .err()
            .unwrap()
            .is_corruption()
    );
}

#[test]
fn checkpoint_after_a_full_disk_includes_what_the_failed_one_missed() {
    for dimension in DIMENSIONS {
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, checkpoint) = create_saved_store(directory.path(), 2000, dimension);
        let names = list_names(directory.path());
        let first_result = apply(&mut writer, &encode_identified_upsert(2, dimension));
        upsert_rows(&mut writer, 0..100, 2, dimension);
        simulate_full_disk(directory.path(), true);
        assert!(
            !writer
                .write_checkpoint(Vec::new())
                .unwrap_err()
                .is_corruption()
        );
        simulate_full_disk(directory.path(), false);
        assert_eq!(list_names(directory.path()), names);
        assert!(Arc::ptr_eq(
            &writer.get_store().get_checkpoint().unwrap(),
            &checkpoint
        ));

        upsert_rows(&mut writer, 50..150, 3, dimension);
        writer.write_checkpoint(Vec::new()).unwrap();
        let digest = compute_digest(&writer);
        drop(writer);
        let (_, mut writer) = open_store(directory.path());
        assert_eq!(
            apply(&mut writer, &encode_identified_upsert(2, dimension)),
            first_result
        );
        assert_eq!(compute_digest(&writer), digest);
    }
}

#[test]
fn disk_use_and_written_bytes_stay_proportional_under_churn() {
    const ROW_COUNT: u32 = 12_000;
    const ROUND_COUNT: u64 = 30;
    for dimension in [250, 260] {
        let mut random = StdRng::seed_from_u64(2);
        let directory = tempfile::tempdir().unwrap();
        let (mut writer, checkpoint) = create_saved_store(directory.path(), ROW_COUNT, dimension);
        let live_bytes: u64 = checkpoint.files.iter().map(|file| file.size).sum();
        drop(checkpoint);
        let mut written_bytes = 0;
        for round in 0..ROUND_COUNT {
            let ids = (0..ROW_COUNT / 6).map(|_| random.random_range(0..ROW_COUNT));
            upsert_rows(&mut writer, ids, round as u32, dimension);
            let old_names = list_names(directory.path());
            let read_records = || {
                list_paths(directory.path(), "records")
                    .first()
                    .map_or(Vec::new(), |path| fs::read(path).unwrap())
            };
            let old_records = read_records();
            let files = writer.write_checkpoint(Vec::new()).unwrap().files.clone();
            written_bytes += files
                .iter()
                .filter(|file| !old_names.contains(&file.name) && !file.name.ends_with(".records"))
                .map(|file| file.size)
                .sum::<u64>();
            let mut old_pages = old_records.chunks(4096);
            let changed_count = read_records()
                .chunks(4096)
                .filter(|&page| Some(page) != old_pages.next())
                .count();
            written_bytes += 4096 * changed_count as u64;
            assert!(files.iter().map(|file| file.size).sum::<u64>() < 2 * live_bytes);
            assert_eq!(list_names(directory.path()).len(), files.len() + 1);
        }
        assert!(
            written_bytes < 2 * ROUND_COUNT * live_bytes / 6,
            "{written_bytes}"
        );
        let digest = compute_digest(&writer);
        drop(writer);
        assert_eq!(compute_digest(&open_store(directory.path()).1), digest);
    }
}

#[test]
fn files_of_a_held_checkpoint_outlive_later_checkpoints() {
    let directory = tempfile::tempdir().unwrap();
    let (mut writer, checkpoint) = create_saved_store(directory.path(), 100, 4);
    apply(&mut writer, &encode(Operation::DropCollection)).unwrap();
    writer.apply_tick(Timestamp::from_unix_millis(START_MS + 3_600_000));
    writer.write_checkpoint(Vec::new()).unwrap();
    assert!(checkpoint.files.iter().all(|file| file.path.exists()));
    drop(checkpoint);
    writer.write_checkpoint(Vec::new()).unwrap();
    assert_eq!(
        list_names(directory.path()).len(),
        2,
        "only `current` and the manifest remain"
    );
}

#[test]
fn install_replaces_all_state_or_nothing() {
    for dimension in DIMENSIONS {
        let [source_directory, directory, staging] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let (mut source, _) = create_saved_store(source_directory.path(), 100, dimension);
        apply(&mut source, &encode_delete("7")).unwrap();
        let checkpoint = source.write_checkpoint(b"source".to_vec()).unwrap();
        let (mut writer, _) = create_saved_store(directory.path(), 50, dimension);
        let (store, listener) = (
            Arc::clone(writer.get_store()),
            Arc::new(RecordingListener::default()),
        );
        let (subscription, old_snapshot) = store.subscribe(listener.clone());

        copy_checkpoint(&checkpoint, staging.path());
        fs::write(staging.path().join(&checkpoint.files[0].name), b"damaged").unwrap();
        assert!(
            writer
                .install_checkpoint(staging.path())
                .unwrap_err()
                .is_corruption()
        );
        assert_eq!(compute_digest(&writer), old_snapshot.compute_digest());
        assert!(listener.0.lock().is_empty());

        copy_checkpoint(&checkpoint, staging.path());
        writer.start_checkpoint(b"superseded".to_vec(), drop);
        assert_eq!(
            writer.install_checkpoint(staging.path()).unwrap().log_state,
            b"source"
        );
        assert!(matches!(listener.0.lock()[..], [None]));
        assert!(subscription.pin(checkpoint.timestamp).is_none());
        assert_eq!(find_value(&store.pin_latest(), "7"), None);
        assert_eq!(find_value(&old_snapshot, "7"), Some(1));
        drop(writer);
        assert_eq!(
            compute_digest(&open_store(directory.path()).1),
            compute_digest(&source)
        );
    }
}

#[test]
fn compaction_does_not_copy_a_damaged_vector() {
    use std::os::unix::fs::FileExt;
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = create_notes(directory.path(), ClusterVersion::V3, 100, LAYOUTS[0]);
    let checkpoint = store.get_checkpoint().unwrap();
    writer.apply_tick(START);
    let file = fs::File::options()
        .write(true)
        .open(&checkpoint.files[0].path)
        .unwrap();
    file.write_all_at(&[0x55], 100).unwrap();
    assert!(
        writer
            .write_checkpoint(Vec::new())
            .unwrap_err()
            .is_corruption()
    );
}

#[test]
fn vector_damaged_after_loading_is_never_returned() {
    use std::os::unix::fs::FileExt;
    let directory = tempfile::tempdir().unwrap();
    let (writer, checkpoint) = create_saved_store(directory.path(), 100, DIMENSIONS[1]);
    let path = list_paths(directory.path(), "records").remove(0);
    drop((writer, checkpoint));
    let (store, _writer) = open_store(directory.path());
    let snapshot = store.pin_latest();
    let table = snapshot.list_tables().next().unwrap();
    let read_vectors = || -> Vec<_> {
        let read_vector = |slot| {
            let by_slot = catch_unwind(AssertUnwindSafe(|| {
                table.read_vector(slot).unwrap().to_vec()
            }));
            let row = table.get_row(slot).unwrap();
            let by_row = catch_unwind(|| row.vector.read().to_vec());
            assert_eq!(by_slot.as_ref().ok(), by_row.as_ref().ok());
            by_row.ok()
        };
        table.scan_slots().map(read_vector).collect()
    };
    let mut expected = read_vectors();
    assert!(expected.iter().all(Option::is_some));

    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[0x55], 100).unwrap();
    expected[0] = None;
    assert_eq!(read_vectors(), expected);
}

/// The files in `tests/fixtures/version-1` came from this function. They are never regenerated.
fn apply_fixture_commands(writer: &mut StoreWriter) {
    let refused = add_request_id(&encode_delete("1"), create_request_id(START_MS, 0));
    writer.apply_batch(
        START,
        &[refused, encode_creation(3), encode_identified_upsert(1, 3)],
    );
    upsert_rows(writer, 0..10, 5, 3);
    writer.apply_batch(
        START,
        &[
            encode_delete("7"),
            encode(Operation::SetIndexKind(Some(IndexKind::Partitioned))),
        ],
    );
}

#[test]
fn version_1_files_load() {
    let directory = tempfile::tempdir().unwrap();
    copy_files(
        &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/version-1"),
        directory.path(),
    );
    let (store, mut writer) = open_store(directory.path());
    let (_, mut expected) = Store::open_in_memory();
    apply_fixture_commands(&mut expected);
    assert_eq!(store.get_checkpoint().unwrap().log_state, b"fixture");
    assert_eq!(
        apply(&mut writer, &encode_identified_upsert(1, 3)),
        Ok(Timestamp(START.0 + 2))
    );
    let refused = add_request_id(&encode_delete("1"), create_request_id(START_MS, 0));
    assert_eq!(
        apply(&mut writer, &refused).unwrap_err().code,
        ErrorCode::NotFound
    );
    assert_eq!(compute_digest(&writer), compute_digest(&expected));
}

#[test]
fn filter_scans_make_a_checkpoint_due_but_need_no_disk_space() {
    let directory = tempfile::tempdir().unwrap();
    let (mut writer, _) = create_saved_store(directory.path(), 20_000, 2);
    let command = encode(Operation::ChangeRows(RowChanges {
        delete_filter: Some(r#"{"value":7}"#),
        has_version_1_semantics: true,
        ..RowChanges::default()
    }));
    for _ in 0..300 {
        apply(&mut writer, &command).unwrap();
    }
    assert!(writer.is_checkpoint_due());
    let unsaved_bytes = writer.get_store().get_unsaved_bytes();
    assert!(unsaved_bytes < 1 << 20, "{unsaved_bytes} unsaved bytes");
}

#[test]
fn the_row_files_of_many_small_checkpoints_are_merged() {
    let (directory, dimension) = (tempfile::tempdir().unwrap(), DIMENSIONS[1]);
    let (mut writer, _) = create_saved_store(directory.path(), 1, dimension);
    for first_id in (0..30).map(|round| round * 1100) {
        upsert_rows(&mut writer, first_id..first_id + 1100, first_id, dimension);
        writer.write_checkpoint(Vec::new()).unwrap();
        let names = list_names(directory.path());
        let file_count = names.iter().filter(|name| name.ends_with(".rows")).count();
        assert!(file_count <= 6, "{file_count} row files");
    }
    let expected = compute_digest(&writer);
    drop(writer);
    assert_eq!(compute_digest(&open_store(directory.path()).1), expected);
}

#[cfg(target_os = "linux")]
#[test]
fn checkpoints_are_paced_but_have_the_priority_of_the_writer() {
    let get_nice = || rustix::process::getpriority_process(None).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (_, mut writer) = open_store(directory.path());
    let (sender, receiver) = std::sync::mpsc::channel();
    writer.start_checkpoint(Vec::new(), move |result| {
        result.unwrap();
        let is_paced = tidegate_scheduler::WorkClass::Ingest.is_current();
        sender.send((get_nice(), is_paced)).unwrap();
    });
    assert_eq!(receiver.recv().unwrap(), (get_nice(), true));
}
