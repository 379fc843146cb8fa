//! Damaged records are never returned, and are repaired from a peer.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidegate_core::ClusterVersion;
use tidegate_store::{Store, StoreOptions, VersionSource};

use crate::records::{LAYOUTS, check_restart, create_notes, list_paths, upsert_notes};
use crate::support::*;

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
    let [(store, writer), (peer, mut peer_writer)] = directories
        .each_ref()
        .map(|directory| create_notes(directory.path(), ClusterVersion::V4, 20, LAYOUTS[1]));
    upsert_notes(&mut peer_writer, 0..1, 2, LAYOUTS[1]);
    store.start_scrubbing(create_source(peer)).unwrap();
    let (directory, expected) = (directories[0].path(), store.pin_latest().compute_digest());
    damage_first_row(directory);
    assert!(catch_unwind(AssertUnwindSafe(|| store.pin_latest().compute_digest())).is_err());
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
