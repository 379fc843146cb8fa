//! Each change of a marker or a directory is durable when its function returns.

#[allow(dead_code, unsafe_code)]
#[path = "../tests/power_loss/disk.rs"]
mod disk;

use std::path::Path;

use tidegate_core::ClusterVersion;
use tidegate_store::Store;
use tidegate_store::file::create_directory;

use self::disk::DiskRecorder;
use crate::RequiredVersion;
use crate::checksums::Checksums;
use crate::markers::Marker;

#[test]
fn markers_are_created_and_removed_durably() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("data");
    let recorder = DiskRecorder::start(&root);
    let is_durable = |path| {
        recorder
            .build_synced_image()
            .0
            .contains_key(Path::new(path))
    };

    let log_directory = root.join("parent/log");
    create_directory(&log_directory).unwrap();
    Marker::SoleVoter.create_file(&log_directory).unwrap();
    assert!(is_durable("parent/log/sole-voter"));
    Marker::SoleVoter.remove_file(&log_directory).unwrap();
    assert!(!is_durable("parent/log/sole-voter"));

    RequiredVersion::open(&root)
        .unwrap()
        .raise(ClusterVersion::V3)
        .unwrap();
    assert!(
        recorder
            .build_synced_image()
            .0
            .keys()
            .any(|path| path.starts_with("LOCK"))
    );

    let (store, _writer) = Store::open(&root.join("rows"), Default::default()).unwrap();
    let checksums = Checksums::default();
    checksums.load_markers(&store, true).unwrap();
    assert!(is_durable("rows/checksum-load-mismatch"));
    checksums.clear_load_mismatch(&store);
    assert!(!is_durable("rows/checksum-load-mismatch"));
}
