//! Damaged records are never returned, and are repaired from a peer.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::ClusterVersion;
use tidegate_core::command::{AttributeUpdate, Operation, RowChanges};
use tidegate_store::{Row, Store, StoreOptions, VersionSource};

use crate::records::{LAYOUTS, check_restart, create_notes, list_paths, upsert_notes};
use crate::support::*;

const FIRST_ROW_UPDATE: AttributeUpdate<'_> = AttributeUpdate {
    id: "0",
    attributes: r#"{"label":1}"#,
};

fn create_source(peer: Arc<Store>) -> VersionSource {
    Box::new(move |collection, row| {
        let snapshot = peer.pin_latest();
        let table = snapshot.get_table(collection).unwrap();
        let row = table.get_row(table.find_by_id(row.id).unwrap()).unwrap();
        Ok((
            row.vector.read_bytes().into_owned(),
            row.attributes.read().into_owned(),
        ))
    })
}

/// Damages the first record, or in the legacy format the first vector.
fn damage_first_row(directory: &Path) {
    let mut paths = ["records", "rows"]
        .into_iter()
        .flat_map(|extension| list_paths(directory, extension));
    flip_bit(&paths.next().unwrap(), 100);
}

#[test]
fn a_reader_gets_a_damaged_row_from_a_peer_and_the_next_checkpoint_replaces_it() {
    let cases = LAYOUTS
        .map(|layout| (ClusterVersion::V4, layout))
        .into_iter();
    for (version, layout) in cases.chain([(ClusterVersion::V3, LAYOUTS[4])]) {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [(store, mut writer), (peer, _)] = directories
            .each_ref()
            .map(|directory| create_notes(directory.path(), version, 300, layout));
        let expected = peer.pin_latest().compute_digest();
        store.start_scrubbing(create_source(peer)).unwrap();
        damage_first_row(directories[0].path());
        assert_eq!(store.pin_latest().compute_digest(), expected);
        write_due_checkpoints(&mut writer);
        check_restart(directories[0].path(), writer);
    }
}

#[test]
fn a_start_does_not_meet_a_damaged_version_that_a_reader_has_outlived() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = create_notes(directory.path(), ClusterVersion::V4, 20, LAYOUTS[1]);
    let snapshot = store.pin_latest();
    upsert_notes(&mut writer, 0..1, 2, LAYOUTS[1]);
    damage_first_row(directory.path());
    let reader = std::thread::spawn(move || snapshot.compute_digest());
    while !reader.is_finished() {
        write_due_checkpoints(&mut writer);
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(reader.join().is_err());
    check_restart(directory.path(), writer);
}

#[test]
fn scrubbing_repairs_a_row_that_nothing_reads() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [(store, mut writer), (peer, _)] = directories
        .each_ref()
        .map(|directory| create_notes(directory.path(), ClusterVersion::V4, 20, LAYOUTS[3]));
    let expected = peer.pin_latest().compute_digest();
    damage_first_row(directories[0].path());
    store.start_scrubbing(create_source(peer)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(120);
    while !writer.is_checkpoint_due() {
        assert!(Instant::now() < deadline, "no repair was requested");
        std::thread::sleep(Duration::from_millis(10));
    }
    write_due_checkpoints(&mut writer);
    drop(writer);
    assert_eq!(
        open_store(directories[0].path())
            .0
            .pin_latest()
            .compute_digest(),
        expected
    );
}

#[test]
fn another_version_repairs_nothing_and_the_next_start_reports_the_damage() {
    let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [(store, mut writer), (peer, mut peer_writer)] = directories
        .each_ref()
        .map(|directory| create_notes(directory.path(), ClusterVersion::V4, 20, LAYOUTS[1]));
    upsert_notes(&mut peer_writer, 0..1, 2, LAYOUTS[1]);
    store.start_scrubbing(create_source(peer)).unwrap();
    let (directory, expected) = (directories[0].path(), store.pin_latest().compute_digest());
    damage_first_row(directory);
    let update = encode(Operation::ChangeRows(RowChanges {
        updates: [FIRST_ROW_UPDATE].into_iter().collect(),
        has_version_1_semantics: true,
        ..RowChanges::default()
    }));
    assert!(catch_unwind(AssertUnwindSafe(|| apply(&mut writer, &update))).is_err());
    drop((store, writer));
    let error = Store::open(directory, StoreOptions::default())
        .err()
        .unwrap();
    assert!(
        error.is_corruption() && error.to_string().contains(".records"),
        "{error}"
    );

    // The second flip restores the bit, as after a transient error.
    damage_first_row(directory);
    assert_eq!(
        open_store(directory).0.pin_latest().compute_digest(),
        expected
    );
}

type AddressGetter = fn(Row<'_>) -> usize;

/// Flips a bit of a field of the row `0` in memory, as faulty hardware does.
fn flip_memory_bit(store: &Store, get_address: AddressGetter) {
    let snapshot = store.pin_latest();
    let table = snapshot.list_tables().next().unwrap();
    let row = table.get_row(table.find_by_id("0").unwrap()).unwrap();
    flip_bit(Path::new("/proc/self/mem"), get_address(row) as u64);
}

fn get_vector_address(row: Row<'_>) -> usize {
    row.vector.read_bytes().as_ptr().addr()
}

fn get_long_string_address(row: Row<'_>) -> usize {
    row.attributes.read().as_ptr().addr() + 20
}

fn get_elided_name_address(row: Row<'_>) -> usize {
    row.attributes.get_elided().as_ptr().addr() + 2
}

#[test]
fn a_checkpoint_refuses_a_row_with_records_that_has_changed_in_memory() {
    let cases: [(_, AddressGetter, _); 7] = [
        (LAYOUTS[0], get_vector_address, false),
        (LAYOUTS[1], get_vector_address, false),
        (LAYOUTS[4], get_long_string_address, false),
        (LAYOUTS[4], get_elided_name_address, false),
        // Each checkpoint compacts a small segment.
        (LAYOUTS[0], get_elided_name_address, true),
        (LAYOUTS[1], get_elided_name_address, true),
        (LAYOUTS[1], get_vector_address, true),
    ];
    for (layout, get_address, is_saved) in cases {
        let directory = tempfile::tempdir().unwrap();
        let (store, mut writer) = create_notes(directory.path(), ClusterVersion::V4, 20, layout);
        let expected = store.pin_latest().compute_digest();
        upsert_notes(&mut writer, u32::from(is_saved)..5, 2, layout);
        flip_memory_bit(&store, get_address);
        let error = writer.write_checkpoint(Vec::new()).unwrap_err();
        assert!(
            error.is_corruption() && error.to_string().contains(r#"row "0""#),
            "{error}"
        );
        drop((store, writer));
        let (store, _writer) = open_store(directory.path());
        assert_eq!(store.pin_latest().compute_digest(), expected);
    }
}

#[test]
fn a_marked_start_computes_the_checksum_of_a_changed_record_and_a_checkpoint_keeps_it() {
    /// XOR with the generator polynomial changes no CRC-32 that covers these bytes.
    const CRC32_POLYNOMIAL: [u8; 5] = [0x41, 0x06, 0x71, 0xDB, 0x01];
    let directory = tempfile::tempdir().unwrap();
    let (directory, marker) = (directory.path(), directory.path().join("damaged"));
    let (store, writer) = create_notes(directory, ClusterVersion::V4, 20, LAYOUTS[0]);
    let saved_checksum = writer.compute_checksum();
    let path = &list_paths(directory, "records")[0];
    let content = fs::read(path).unwrap();
    let changed = Vec::from_iter((content.iter().zip(CRC32_POLYNOMIAL)).map(|(a, b)| a ^ b));
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&changed, 0).unwrap();
    store.verify_records().unwrap_err();
    let expected = store.pin_latest().compute_digest();
    drop((store, writer));

    fs::write(&marker, []).unwrap();
    // A crash before the next checkpoint changes nothing.
    drop(open_store(directory));
    let (store, mut writer) = open_store(directory);
    assert_ne!(writer.compute_checksum(), saved_checksum);
    assert_eq!(store.pin_latest().compute_digest(), expected);
    store.verify_records().unwrap_err();
    write_due_checkpoints(&mut writer);
    assert!(!marker.exists());
    store.verify_records().unwrap();
    check_restart(directory, writer);
}

#[test]
fn the_only_copy_of_a_damaged_record_gets_a_placeholder_and_another_checksum() {
    for layout in LAYOUTS {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path();
        let (_, writer) = create_notes(directory, ClusterVersion::V4, 20, layout);
        let saved_checksum = writer.compute_checksum();
        drop(writer);
        damage_first_row(directory);
        fs::write(directory.join("damaged"), []).unwrap();
        let (options, progress) = (StoreOptions::default(), Default::default());
        let (store, mut writer) =
            Store::open_with_placeholders(directory, options, &progress, |_, _| Ok(())).unwrap();
        assert_ne!(writer.compute_checksum(), saved_checksum);
        write_due_checkpoints(&mut writer);
        store.verify_records().unwrap();
        check_restart(directory, writer);
    }
}

#[test]
fn a_reader_outwaits_an_idle_writer_for_the_expiry_of_a_row_that_no_peer_has() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut writer) = create_notes(directory.path(), ClusterVersion::V4, 20, LAYOUTS[1]);
    damage_first_row(directory.path());
    let (sender, attempts) = std::sync::mpsc::channel();
    let source = move |_, _: &Row<'_>| {
        let _ = sender.send(());
        Err(std::io::ErrorKind::NotFound.into())
    };
    store.start_scrubbing(Box::new(source)).unwrap();
    let snapshot = store.pin_latest();
    let reader = std::thread::spawn(move || snapshot.compute_digest());
    // These attempts take longer than a stalled writer may.
    for _ in 0..26 {
        attempts.recv_timeout(Duration::from_secs(60)).unwrap();
    }
    assert!(store.is_waiting_for_repair());
    upsert_notes(&mut writer, 0..1, 2, LAYOUTS[1]);
    while !reader.is_finished() {
        write_due_checkpoints(&mut writer);
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(!directory.path().join("damaged").exists());
    check_restart(directory.path(), writer);
}

/// The CRC-32 of a record is in its row's entry, so a block of other intact records does not pass.
#[test]
fn a_misdirected_or_stale_block_fails_its_first_read() {
    const BLOCK_BYTES: usize = 4096;
    for (layout, is_stale) in LAYOUTS
        .into_iter()
        .flat_map(|layout| [(layout, true), (layout, false)])
    {
        let directory = tempfile::tempdir().unwrap();
        let (_, mut writer) = create_notes(directory.path(), ClusterVersion::V4, 40, layout);
        let path = &list_paths(directory.path(), "records")[0];
        let old_content = fs::read(path).unwrap();
        let mut block = &old_content[BLOCK_BYTES..2 * BLOCK_BYTES];
        if is_stale {
            // The third version reuses the space of the first.
            for version in [2, 3] {
                drop(writer);
                (_, writer) = open_store(directory.path());
                upsert_notes(&mut writer, 0..40, version, layout);
                writer.write_checkpoint(Vec::new()).unwrap();
            }
            block = &old_content[..BLOCK_BYTES];
        }
        drop(writer);
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(block, 0).unwrap();
        let snapshot = open_store(directory.path()).0.pin_latest();
        let result = tidegate_store::disk::run_disk_read(|| snapshot.compute_digest());
        assert!(result.is_err(), "{layout:?}, {is_stale}");
    }
}

#[test]
fn an_update_does_not_need_the_damaged_string_that_it_replaces() {
    let add_title = format!(r#"{{"title":"{}"}}"#, "title ".repeat(50));
    let encode_update = |attributes| {
        let mut changes = RowChanges::default();
        (changes.updates).push(AttributeUpdate {
            id: "0",
            attributes,
        });
        encode(Operation::ChangeRows(changes))
    };
    for layout in LAYOUTS {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [(store, mut writer), (peer, mut peer_writer)] =
            directories.each_ref().map(|directory| {
                let (store, mut writer) =
                    create_notes(directory.path(), ClusterVersion::V4, 1, layout);
                apply(&mut writer, &encode_update(&add_title)).unwrap();
                writer.write_checkpoint(Vec::new()).unwrap();
                (store, writer)
            });
        let update = encode_update(r#"{"text":"edited"}"#);
        apply(&mut peer_writer, &update).unwrap();
        let expected = peer.pin_latest().compute_digest();
        store.start_scrubbing(create_source(peer)).unwrap();
        // The vector and the title are damaged too.
        for path in list_paths(directories[0].path(), "records") {
            let file = File::options().write(true).open(path).unwrap();
            let content = vec![0x55; file.metadata().unwrap().len() as usize];
            file.write_all_at(&content, 0).unwrap();
        }
        apply(&mut writer, &update).unwrap();
        assert_eq!(store.pin_latest().compute_digest(), expected);
    }
}

#[test]
fn an_operator_can_make_a_replica_load_placeholders_until_they_are_saved() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let (_, writer) = create_notes(directory, ClusterVersion::V4, 20, LAYOUTS[1]);
    let saved_checksum = writer.compute_checksum();
    drop(writer);
    damage_first_row(directory);
    let marker = directory.join("accept-damaged-records");
    fs::write(&marker, []).unwrap();
    drop(open_store(directory));
    let (store, mut writer) = open_store(directory);
    assert_ne!(writer.compute_checksum(), saved_checksum);
    write_due_checkpoints(&mut writer);
    assert!(!marker.exists());
    store.verify_records().unwrap();
}
