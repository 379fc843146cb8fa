//! What a power loss can leave while a divergent node moves its files aside.

#![cfg(target_os = "linux")]

#[allow(dead_code, unsafe_code)]
#[path = "../../log/tests/power_loss/disk.rs"]
mod disk;

use std::fs::File;

use tidegate_node::{NodeConfig, NodeRole, quarantine_divergent_files};
use tidegate_store::file::{create_directory, sync_directory};

use crate::disk::{DiskImage, DiskRecorder};

fn has_path(image: &DiskImage, prefix: &str) -> bool {
    image.0.keys().any(|path| path.starts_with(prefix))
}

#[test]
fn the_log_leaves_before_the_rows_and_both_moves_are_durable() {
    let directory = tempfile::tempdir().unwrap();
    let config = NodeConfig {
        role: NodeRole::Log,
        data_directory: directory.path().join("data"),
        member: Default::default(),
        seed_urls: Vec::new(),
        thread_count: 1,
        cluster_secret: None,
        log_retention_bytes: None,
        deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
        forwarding: Default::default(),
        shard_api_key: None,
    };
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
