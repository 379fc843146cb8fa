//! What a power loss can leave while a divergent node moves its files aside.

#![cfg(target_os = "linux")]

#[allow(dead_code, unsafe_code)]
#[path = "../../log/tests/power_loss/disk.rs"]
mod disk;

use std::fs::File;
use std::path::Path;

use tidegate_node::{NodeConfig, NodeRole, quarantine_divergent_files};
use tidegate_store::file::{create_directory, sync_directory};

use crate::disk::{DiskImage, DiskRecorder};

fn has_path(image: &DiskImage, prefix: &str) -> bool {
    image.0.keys().any(|path| path.starts_with(prefix))
}

fn create_config(root: &Path) -> NodeConfig {
    NodeConfig {
        role: NodeRole::Log,
        data_directory: root.join("data"),
        member: Default::default(),
        seed_urls: Vec::new(),
        thread_count: 1,
        cluster_secret: None,
        log_retention_bytes: None,
        deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
        is_standby: false,
        member_timeout: NodeConfig::DEFAULT_MEMBER_TIMEOUT,
        forwarding: Default::default(),
        shard_api_key: None,
    }
}

#[test]
fn the_log_leaves_before_the_rows_and_both_moves_are_durable() {
    let directory = tempfile::tempdir().unwrap();
    let config = create_config(directory.path());
    let recorder = DiskRecorder::start(&config.data_directory);
    for name in ["log", "rows"] {
        let path = config.data_directory.join(name);
        create_directory(&path).unwrap();
        File::create(path.join("file")).unwrap();
        File::create(path.join("other")).unwrap();
        sync_directory(&path).unwrap();
    }
    recorder.take_images();
    quarantine_divergent_files(&config).unwrap();

    for image in recorder.take_images() {
        assert!(has_path(&image, "rows") || !has_path(&image, "log"));
    }
    let synced = recorder.build_synced_image();
    assert!(has_path(&synced, "LAST_REBUILD") && !has_path(&synced, "rows"));
    assert_eq!(
        synced
            .0
            .keys()
            .filter(|path| path.ends_with("file"))
            .count(),
        2
    );
}

#[test]
fn other_files_in_a_linked_index_directory_stay() {
    let directory = tempfile::tempdir().unwrap();
    let (config, volume) = (
        create_config(directory.path()),
        directory.path().join("volume"),
    );
    let other_paths = ["2024.csv", "7/file", "notes.tmp"].map(|name| volume.join(name));
    let own_paths = ["7.index", "7.text.tmp", "7.text-parts/1.part"].map(|name| volume.join(name));
    for path in other_paths.iter().chain(&own_paths) {
        create_directory(path.parent().unwrap()).unwrap();
        File::create(path).unwrap();
    }
    create_directory(&config.data_directory).unwrap();
    std::os::unix::fs::symlink(&volume, config.data_directory.join("indexes")).unwrap();
    quarantine_divergent_files(&config).unwrap();
    assert_eq!(other_paths.map(|path| path.exists()), [true; 3]);
    assert_eq!(own_paths.map(|path| path.exists()), [false; 3]);
}
