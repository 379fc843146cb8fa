//! Long vectors and long attributes in record files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tidegate_core::ClusterVersion;
use tidegate_core::command::{MetadataUpdate, Operation, Upsert, Write};
use tidegate_filter::Filter;
use tidegate_store::file::simulate_full_disk;
use tidegate_store::{Store, StoreWriter};

use crate::support::*;

/// Dimensions and text sizes: a vector alone, a text alone, both in one cell, in one page, in two
/// records, and in runs of pages.
pub const LAYOUTS: [(usize, usize); 6] = [
    (768, 0),
    (4, 300),
    (260, 500),
    (768, 900),
    (768, 1100),
    (1536, 9000),
];

/// Writes rows whose vector and text show their id and `version`.
pub fn upsert_notes(
    writer: &mut StoreWriter,
    ids: impl Iterator<Item = u32>,
    version: u32,
    (dimension, text_bytes): (usize, usize),
) {
    for id in ids {
        let vector = vec![(version * 10_000 + id) as f32; dimension];
        let text = format!("<{version:03}-{id:04}>").repeat(text_bytes / 10);
        let (id, attributes) = (
            id.to_string(),
            format!(r#"{{"text":"{text}","version":{version}}}"#),
        );
        let write = Write {
            upserts: [Upsert::new(&id, &vector, &attributes)].into(),
            ..Write::default()
        };
        apply(writer, &encode(Operation::from_write(write))).unwrap();
    }
}

#[test]
#[cfg(target_os = "linux")]
fn the_reads_of_uncached_vectors_include_the_attributes_of_their_records() {
    use std::cell::Cell;
    use std::rc::Rc;

    use tidegate_store::disk::{run_disk_read, run_with_wait_handler};

    for layout in [(260, 500), (768, 900), (1536, 1900)] {
        let directory = tempfile::tempdir().unwrap();
        let (store, _writer) = create_notes(directory.path(), ClusterVersion::CURRENT, 100, layout);
        for path in list_paths(directory.path(), "records") {
            let file = fs::File::open(path).unwrap();
            rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
        }
        let snapshot = store.pin_latest();
        let table = snapshot.list_tables().next().unwrap();
        let ids = [3, 40, 77];
        let slots = ids.map(|id| table.find_by_id(&id.to_string()).unwrap());
        let read_rows = || {
            assert_eq!(table.read_vectors(&slots).flatten().count(), slots.len());
            for (id, slot) in ids.into_iter().zip(slots) {
                let row = table.get_row(slot).unwrap();
                assert_eq!(row.vector.read()[0], (10_000 + id) as f32);
                assert!(row.attributes.read().contains(&format!("<001-{id:04}>")));
            }
        };
        let batch_count = Rc::new(Cell::new(0));
        let handler_count = Rc::clone(&batch_count);
        let count_batch = move |wait: &mut dyn FnMut()| {
            handler_count.update(|count| count + 1);
            wait();
        };
        run_with_wait_handler(Box::new(count_batch), || {
            // A file system in memory needs no batch.
            let ((), needs_disk) = run_disk_read(read_rows).unwrap();
            assert_eq!(batch_count.get(), usize::from(needs_disk), "{layout:?}");
        });
    }
}

/// Returns a store at `version` whose checkpoint has `row_count` notes of version 1.
pub fn create_notes(
    directory: &Path,
    version: ClusterVersion,
    row_count: u32,
    layout: (usize, usize),
) -> (Arc<Store>, StoreWriter) {
    let (store, mut writer) = open_store(directory);
    set_cluster_version(&mut writer, version);
    apply(&mut writer, &encode_creation(layout.0)).unwrap();
    upsert_notes(&mut writer, 0..row_count, 1, layout);
    writer.write_checkpoint(Vec::new()).unwrap();
    (store, writer)
}

fn set_cluster_version(writer: &mut StoreWriter, version: ClusterVersion) {
    let (key, snapshot) = (
        ClusterVersion::METADATA_KEY,
        writer.get_store().pin_latest(),
    );
    let update = MetadataUpdate {
        key,
        expected_timestamp: snapshot
            .get_metadata(key)
            .map(|value| value.timestamp)
            .unwrap_or_default(),
        value: Some(&version.to_number().to_le_bytes()),
    };
    apply(writer, &encode(Operation::SetMetadata(update))).unwrap();
}

pub fn list_paths(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension() == Some(extension.as_ref()))
        .collect()
}

/// Flips a bit of the first occurrence of `text` in the record files.
pub fn damage_text(directory: &Path, text: &str) {
    let find_text = |path: PathBuf| {
        let offset = memchr::memmem::find(&fs::read(&path).unwrap(), text.as_bytes())?;
        Some((path, offset as u64))
    };
    let mut paths = list_paths(directory, "records").into_iter();
    let (path, offset) = paths.find_map(find_text).unwrap();
    flip_bit(&path, offset);
}

fn measure_files(directory: &Path, extension: &str) -> u64 {
    let paths = list_paths(directory, extension);
    paths
        .iter()
        .map(|path| path.metadata().unwrap().len())
        .sum()
}

fn is_note_stored(directory: &Path, id: u32, version: u32) -> bool {
    let vector = ((version * 10_000 + id) as f32).to_le_bytes().repeat(4);
    let text = format!("<{version:03}-{id:04}>");
    fs::read_dir(directory).unwrap().any(|entry| {
        let content = fs::read(entry.unwrap().path()).unwrap();
        [&vector, text.as_bytes()]
            .iter()
            .any(|marker| memchr::memmem::find(&content, marker).is_some())
    })
}

fn delete_notes(writer: &mut StoreWriter, ids: impl Iterator<Item = u32>) {
    writer.apply_batch(
        START,
        &Vec::from_iter(ids.map(|id| encode_delete(&id.to_string()))),
    );
}

/// Checks that a restart has the rows and the checksum of `writer`.
pub fn check_restart(directory: &Path, writer: StoreWriter) {
    let describe = |writer: StoreWriter| {
        (
            writer.get_store().pin_latest().compute_digest(),
            writer.compute_checksum(),
        )
    };
    assert_eq!(describe(writer), describe(open_store(directory).1));
}

#[test]
fn a_start_and_a_filter_on_short_attributes_read_no_record() {
    for layout in LAYOUTS {
        let directory = tempfile::tempdir().unwrap();
        let expected = create_notes(directory.path(), ClusterVersion::V4, 100, layout)
            .1
            .compute_checksum();
        assert!(measure_files(directory.path(), "rows") < 100 * 100);
        for path in list_paths(directory.path(), "records") {
            fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
        }
        let (store, writer) = open_store(directory.path());
        assert_eq!(writer.compute_checksum(), expected);
        let snapshot = store.pin_latest();
        let table = snapshot.find_table(COLLECTION).unwrap();
        let filter = Filter::parse(r#"{"version":1,"text":{"$exists":true}}"#).unwrap();
        let rows = table.read_rows(table.scan_slots());
        assert_eq!(
            rows.filter(|(_, row)| row.attributes.matches(&filter))
                .count(),
            100
        );
    }
}

#[test]
fn a_snapshot_keeps_its_records_while_those_of_later_versions_are_reused() {
    for layout in LAYOUTS {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) = create_notes(directory.path(), ClusterVersion::V4, 60, layout);
        let (snapshot, live_bytes) = (
            store.pin_latest(),
            measure_files(directory.path(), "records"),
        );
        let expected = snapshot.compute_digest();
        for version in 2..8 {
            upsert_notes(&mut writer, 0..60, version, layout);
            writer.write_checkpoint(Vec::new()).unwrap();
        }
        assert_eq!(snapshot.compute_digest(), expected);
        assert!(measure_files(directory.path(), "records") <= 3 * live_bytes);
        check_restart(directory.path(), writer);
    }
}

#[test]
fn a_held_checkpoint_can_be_copied_after_later_ones_and_its_records_are_verified() {
    let [source, staging, target] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let (store, mut writer) = create_notes(source.path(), ClusterVersion::V4, 50, LAYOUTS[4]);
    let (checkpoint, expected) = (
        store.get_checkpoint().unwrap(),
        store.pin_latest().compute_digest(),
    );
    for version in 2..5 {
        upsert_notes(&mut writer, 0..50, version, LAYOUTS[4]);
        writer.write_checkpoint(Vec::new()).unwrap();
    }
    let (store, mut writer) = open_store(target.path());
    copy_checkpoint(&checkpoint, staging.path());
    flip_bit(&list_paths(staging.path(), "records")[0], 100);
    assert!(
        writer
            .install_checkpoint(staging.path())
            .unwrap_err()
            .is_corruption()
    );
    copy_checkpoint(&checkpoint, staging.path());
    writer.install_checkpoint(staging.path()).unwrap();
    assert_eq!(store.pin_latest().compute_digest(), expected);
    check_restart(target.path(), writer);
}

#[test]
fn a_purge_erases_deleted_records_also_after_a_restart() {
    for layout in LAYOUTS {
        let directory = tempfile::tempdir().unwrap();
        let (mut store, mut writer) =
            create_notes(directory.path(), ClusterVersion::V4, 50, layout);
        for (id, is_restarted) in [(7, false), (20, true)] {
            delete_notes(&mut writer, id..id + 1);
            let timestamp = writer.write_checkpoint(Vec::new()).unwrap().timestamp;
            if is_restarted {
                drop(writer);
                (store, writer) = open_store(directory.path());
            }
            assert!(is_note_stored(directory.path(), id, 1));
            store.purge_expired_rows(timestamp).unwrap();
            assert!(!is_note_stored(directory.path(), id, 1));
        }
        check_restart(directory.path(), writer);
    }
}

#[test]
fn scattered_deletes_shrink_the_files_without_disturbing_a_reader() {
    for (layout, row_count) in [(LAYOUTS[1], 9000), (LAYOUTS[4], 1000), (LAYOUTS[5], 300)] {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) =
            create_notes(directory.path(), ClusterVersion::V4, row_count, layout);
        let full_bytes = measure_files(directory.path(), "records");
        delete_notes(&mut writer, (0..row_count).filter(|id| id % 5 != 4));
        let snapshot = store.pin_latest();
        let table = snapshot.find_table(COLLECTION).unwrap();
        let last_row = table.get_row(table.scan_slots().last().unwrap()).unwrap();
        let expected = (
            snapshot.compute_digest(),
            last_row.vector.read().into_owned(),
        );
        for is_disk_full in [false, true, false, false] {
            simulate_full_disk(directory.path(), is_disk_full);
            writer.apply_tick(START);
            assert_eq!(writer.write_checkpoint(Vec::new()).is_err(), is_disk_full);
        }
        assert_eq!(last_row.vector.read(), expected.1);
        drop(snapshot);
        write_due_checkpoints(&mut writer);
        assert!(measure_files(directory.path(), "records") < full_bytes / 4);
        assert_eq!(store.pin_latest().compute_digest(), expected.0);
        check_restart(directory.path(), writer);
    }
}

#[test]
fn shrinking_the_files_skips_a_damaged_record_until_its_row_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let (store, mut writer) = create_notes(directory, ClusterVersion::V4, 1000, LAYOUTS[4]);
    let full_bytes = measure_files(directory, "records");
    damage_text(directory, "<001-0999>");
    delete_notes(&mut writer, (0..1000).filter(|id| id % 5 != 4));
    for _ in 0..2 {
        writer.apply_tick(START);
        writer.write_checkpoint(Vec::new()).unwrap();
    }
    write_due_checkpoints(&mut writer);
    assert!(!directory.join("damaged").exists());
    store.verify_records().unwrap_err();

    delete_notes(&mut writer, (900..1000).filter(|id| id % 5 == 4));
    writer.write_checkpoint(Vec::new()).unwrap();
    write_due_checkpoints(&mut writer);
    assert!(measure_files(directory, "records") < full_bytes / 4);
    store.verify_records().unwrap();
    check_restart(directory, writer);
}

#[test]
fn the_format_follows_the_cluster_version() {
    for layout in [LAYOUTS[1], LAYOUTS[4]] {
        let directory = tempfile::tempdir().unwrap();
        let row_count = (1_500_000 / (4 * layout.0 + layout.1)) as u32;
        let (_, mut writer) =
            create_notes(directory.path(), ClusterVersion::V1, row_count / 2, layout);
        set_cluster_version(&mut writer, ClusterVersion::V3);
        upsert_notes(&mut writer, row_count / 3..row_count, 2, layout);
        let files = writer.write_checkpoint(Vec::new()).unwrap().files.clone();
        assert!(files.iter().all(|file| !file.name.ends_with(".records")));
        check_restart(directory.path(), writer);

        let (store, mut writer) = open_store(directory.path());
        let snapshot = store.pin_latest();
        let expected = snapshot.compute_digest();
        set_cluster_version(&mut writer, ClusterVersion::V4);
        writer.write_checkpoint(Vec::new()).unwrap();
        assert!(measure_files(directory.path(), "rows") < 100 * u64::from(row_count));
        assert_eq!(snapshot.compute_digest(), expected);
        check_restart(directory.path(), writer);
    }
}

#[test]
fn a_purge_erases_a_record_whose_slot_has_held_a_later_version() {
    let (directory, layout) = (tempfile::tempdir().unwrap(), LAYOUTS[3]);
    let (store, mut writer) = create_notes(directory.path(), ClusterVersion::V4, 20, layout);
    upsert_notes(&mut writer, 0..1, 2, layout);
    let timestamp = store.get_applied_timestamp();
    // Version 3 takes the slot of version 1, and expires while a subscriber can read it.
    let (subscription, _) = store.subscribe(Arc::new(RecordingListener::default()));
    for version in [3, 4] {
        upsert_notes(&mut writer, 0..1, version, layout);
    }
    writer.write_checkpoint(Vec::new()).unwrap();
    let (sender, receiver) = std::sync::mpsc::channel();
    let purge = std::thread::spawn(move || {
        store.purge_expired_rows(timestamp).unwrap();
        let _ = sender.send(());
    });
    // A purge that does not wait for the subscriber ends before its release.
    let _ = receiver.recv_timeout(std::time::Duration::from_millis(500));
    drop(subscription);
    purge.join().unwrap();
    for path in list_paths(directory.path(), "records") {
        let content = fs::read(path).unwrap();
        assert!(!content.windows(10).any(|bytes| bytes == b"<001-0000>"));
    }
}

#[test]
fn little_free_memory_makes_a_checkpoint_due_and_the_writer_wait_for_the_running_one() {
    const LAYOUT: (usize, usize) = (4096, 0);
    const ROWS_PER_MIB: u32 = 64;
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = create_notes(directory.path(), ClusterVersion::V4, 0, LAYOUT);
    tidegate_store::disk::set_cache_bytes(80 << 20);
    upsert_notes(&mut writer, 0..4 * ROWS_PER_MIB, 1, LAYOUT);
    assert!(!writer.is_checkpoint_due());
    upsert_notes(&mut writer, 0..ROWS_PER_MIB, 2, LAYOUT);
    assert!(writer.is_checkpoint_due() && store.check_checkpoint_backlog().is_err());

    // The first completion keeps the second checkpoint from running.
    let (sender, receiver) = std::sync::mpsc::channel::<()>();
    writer.start_checkpoint(Vec::new(), move |_| _ = receiver.recv());
    writer.start_checkpoint(Vec::new(), drop);
    upsert_notes(&mut writer, 0..9 * ROWS_PER_MIB, 3, LAYOUT);
    let is_paused_early = writer.take_throttle_delay().is_some();
    upsert_notes(&mut writer, 0..ROWS_PER_MIB, 4, LAYOUT);
    let is_paused = (0..3).all(|_| writer.take_throttle_delay().is_some());
    drop(sender);
    assert!(!is_paused_early && is_paused);
    writer.write_checkpoint(Vec::new()).unwrap();
    assert_eq!(writer.take_throttle_delay(), None);
}
