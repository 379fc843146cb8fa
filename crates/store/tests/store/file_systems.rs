//! State transfers whose download is on another file system than the store.

use std::fs;
use std::path::Path;

use tidegate_core::Timestamp;
use tidegate_store::difference::Spool;

use crate::support::*;

/// Long enough for the vectors to be in record files.
const DIMENSION: usize = 1024;

fn assert_rows_are_installed(directory: &Path) {
    let mut entries = fs::read_dir(directory).unwrap();
    assert!(entries.all(|entry| entry.unwrap().path().is_file()));
    let snapshot = open_store(directory).0.pin_latest();
    assert_eq!(find_value(&snapshot, "99"), Some(2));
    assert_eq!(find_value(&snapshot, "100"), None);
}

#[test]
fn a_checkpoint_and_a_full_difference_are_installed_across_file_systems() {
    for is_difference in [false, true] {
        let root = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let download = tempfile::tempdir_in("/dev/shm").unwrap();
        let directory = root.path().join("receiver");
        let (_, mut source) = open_store(&root.path().join("source"));
        let (store, mut receiver) = open_store(&directory);
        for (writer, row_count, value) in [(&mut source, 100, 2), (&mut receiver, 200, 1)] {
            apply(writer, &encode_creation(DIMENSION)).unwrap();
            upsert_rows(writer, 0..row_count, value, DIMENSION);
        }
        if is_difference {
            let state = source.pin_source_state(Timestamp::ZERO, Vec::new());
            Spool::write_difference(download.path(), &state, &store).unwrap();
            let result = receiver.apply_spool(download.path(), b"incomplete", |_, _| {});
            result.unwrap();
        } else {
            let checkpoint = source.write_checkpoint(Vec::new()).unwrap();
            copy_checkpoint(&checkpoint, download.path());
            receiver.install_checkpoint(download.path()).unwrap();
        }
        assert_eq!(find_value(&store.pin_latest(), "99"), Some(2));
        drop((store, receiver));
        assert_rows_are_installed(&directory);
    }
}
