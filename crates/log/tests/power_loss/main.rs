//! Restarts nodes from the files that a power loss could leave.

#![cfg(target_os = "linux")]

#[allow(unsafe_code)]
mod disk;
#[allow(dead_code)]
#[path = "../cluster/harness.rs"]
mod harness;
mod records;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::{StreamExt, stream};
use tidegate_core::ErrorCode;
use tidegate_log::LogConfig;
use tidegate_store::{Store, StoreOptions};

use crate::disk::{DiskImage, DiskRecorder, IS_SYNC_FAILING, is_first_page_cached};
use crate::harness::*;

fn contains_text(image: &DiskImage, text: &str) -> bool {
    image
        .0
        .values()
        .any(|content| String::from_utf8_lossy(content).contains(text))
}

fn has_file(image: &DiskImage, path: &str) -> bool {
    image.0.contains_key(Path::new(path))
}

fn restore_image(node: &mut Node, image: &DiskImage) {
    node.stop();
    node.config.flush_record_directory = None;
    image.restore_files(&node.directory);
}

async fn purge_log(node: &Node) {
    node.get_log().purge_files(Duration::ZERO).await.unwrap();
}

async fn start_single_node() -> (Cluster, DiskRecorder) {
    let cluster = Cluster::create(1, |config| config.seed_urls.clear()).await;
    let recorder = DiskRecorder::start(&cluster.nodes[0].directory);
    cluster.nodes[0].start();
    cluster.nodes[0].commit(encode_create_collection()).await;
    (cluster, recorder)
}

async fn start_three_nodes(configure: fn(&mut LogConfig)) -> (Cluster, Vec<DiskRecorder>) {
    let cluster = Cluster::create(3, |config| {
        config.retention_bytes = 1 << 20;
        configure(config);
    })
    .await;
    let recorders = Vec::from_iter(
        cluster
            .nodes
            .iter()
            .map(|node| DiskRecorder::start(&node.directory)),
    );
    cluster.nodes.iter().for_each(Node::start);
    let founder = cluster.nodes[0].get_log();
    founder.found_cluster(cluster.list_urls()).await.unwrap();
    cluster.nodes[0].commit(encode_create_collection()).await;
    cluster.wait_until_converged().await;
    (cluster, recorders)
}

#[tokio::test]
async fn checkpoints_and_purges_lose_no_write_and_deleted_rows_do_not_return() {
    let (mut cluster, recorder) = start_single_node().await;
    let node = &mut cluster.nodes[0];
    // A segment under 1 MiB would be rewritten instead of erased in place.
    let ids = Vec::from_iter((1000..5500).map(|index| format!("row-{index}")));
    node.commit(encode_write(&ids, &[])).await;
    recorder.take_images();
    purge_log(node).await;
    let timestamp = node.commit(encode_write(&["last"], &[&ids[0]])).await;
    purge_log(node).await;
    node.get_running()
        .unwrap()
        .store
        .purge_expired_rows(timestamp)
        .unwrap();
    let synced = recorder.build_synced_image();
    assert!(!contains_text(&synced, &ids[0]));
    let images = recorder.take_images();
    drop(recorder);

    assert!(images.iter().any(|image| has_file(image, "rows/erasure")));
    let assert_rows_survive = async |image: DiskImage| {
        let mut cluster = Cluster::create(1, |config| config.seed_urls.clear()).await;
        let node = &mut cluster.nodes[0];
        std::fs::create_dir(&node.directory).unwrap();
        restore_image(node, &image);
        node.start();
        wait_until("the rows", || ids[1..].iter().all(|id| node.has_row(id))).await;
    };
    stream::iter(images)
        .for_each_concurrent(8, assert_rows_survive)
        .await;
}

#[tokio::test]
async fn a_single_node_detects_a_lost_log_tail_after_a_power_loss() {
    let (mut cluster, recorder) = start_single_node().await;
    let node = &mut cluster.nodes[0];
    let mut older = recorder.build_synced_image();
    node.upsert("last-row").await;
    let mut image = recorder.build_synced_image();
    drop(recorder);
    assert!(contains_text(&image, "last-row"));
    older
        .0
        .retain(|path, _| path.extension() == Some("wal".as_ref()));
    image.0.extend(older.0);
    restore_image(node, &image);
    let error = node.try_start().unwrap_err();
    assert!(error.to_string().contains("flushed-end"), "{error}");
}

#[tokio::test]
async fn an_installation_leaves_the_old_rows_or_the_new_ones_with_their_marker() {
    let (mut cluster, recorders) = start_three_nodes(|_| {}).await;
    cluster.nodes[2].stop();
    let timestamp = cluster.nodes[0].upsert("row").await;
    cluster.wait_until_converged().await;
    for node in &cluster.nodes[..2] {
        purge_log(node).await;
    }
    recorders[2].take_images();
    // One voter cannot verify the copy, so the marker stays.
    cluster.nodes[1].stop();
    cluster.nodes[2].start();
    cluster.wait_until_converged().await;
    let synced = recorders[2].build_synced_image();
    let images = recorders[2].take_images();
    drop(recorders);
    cluster.nodes.iter().for_each(Node::stop);

    let node = &mut cluster.nodes[2];
    assert!(has_file(&synced, "log/member-history"));
    for image in images {
        restore_image(node, &image);
        let rows = Store::open(&node.directory.join("rows"), StoreOptions::default()).unwrap();
        let is_installed = rows.0.get_applied_timestamp() >= timestamp;
        drop(rows);
        assert!(is_installed || image != synced);
        assert!(!is_installed || has_file(&image, "rows/checksum-unverified"));
        node.start();
    }
}

#[tokio::test]
async fn a_transfer_leaves_the_old_rows_or_finishes_without_a_peer_after_a_power_loss() {
    let (mut cluster, recorders) = start_three_nodes(|_| {}).await;
    let ids = Vec::from_iter((0..8).map(|index| index.to_string()));
    cluster.nodes[0].commit(encode_write(&ids[..4], &[])).await;
    cluster.wait_until_converged().await;
    let get_digest = |node: &Node| {
        let snapshot = node.get_running().unwrap().store.pin_latest();
        assert!(snapshot.is_complete());
        snapshot.compute_digest()
    };
    let old_digest = get_digest(&cluster.nodes[2]);
    purge_log(&cluster.nodes[2]).await;
    cluster.nodes[2].stop();
    for id in &ids[2..] {
        cluster.nodes[0].commit(encode_write(&[id], &["0"])).await;
    }
    cluster.wait_until_converged().await;
    for node in &cluster.nodes[..2] {
        purge_log(node).await;
    }
    recorders[2].take_images();
    cluster.nodes[2].start();
    cluster.wait_until_converged().await;
    let new_digest = get_digest(&cluster.nodes[2]);
    let mut images = recorders[2].take_images();
    drop(recorders);
    // Temporary files and the log's segments do not affect the transfer.
    images.dedup_by_key(|image| {
        let is_relevant = |path: &&PathBuf| path.extension().is_none();
        Vec::from_iter(
            image
                .0
                .iter()
                .filter(|(path, _)| is_relevant(path))
                .map(|(path, content)| (path.clone(), content.clone())),
        )
    });

    let (peers, node) = cluster.nodes.split_at_mut(2);
    peers.iter().for_each(|peer| peer.block_peers([2]));
    let (node, mut incomplete_images, mut download_images) = (&mut node[0], Vec::new(), Vec::new());
    for image in images {
        restore_image(node, &image);
        let rows = Store::open(&node.directory.join("rows"), StoreOptions::default()).unwrap();
        let stored_digest = rows.0.pin_latest().compute_digest();
        drop(rows);
        node.start();
        if stored_digest == old_digest {
            assert_eq!(get_digest(node), old_digest);
            download_images.extend(has_file(&image, "log/download/lease").then_some(image));
            continue;
        }
        assert_eq!(get_digest(node), new_digest);
        if stored_digest != new_digest {
            assert!(has_file(&image, "rows/checksum-unverified"));
            incomplete_images.push(image);
        }
    }
    node.stop();
    peers.iter().for_each(|peer| peer.block_peers([]));
    for images in [download_images, incomplete_images] {
        for index in [0, images.len() / 2, images.len() - 1] {
            restore_image(&mut cluster.nodes[2], &images[index]);
            cluster.nodes[2].start();
            cluster.wait_until_converged().await;
        }
    }
}

#[tokio::test]
async fn a_purge_without_a_quorum_keeps_the_uncommitted_entries() {
    let (mut cluster, recorders) = start_three_nodes(|_| {}).await;
    cluster.nodes[0].upsert("deleted-row").await;
    cluster.nodes[0]
        .commit(encode_write(&["other"], &["deleted-row"]))
        .await;
    cluster.wait_until_converged().await;
    let index = loop {
        let index = cluster.order_by_leadership().await[0];
        let leader = &cluster.nodes[index];
        leader.block_peers(0..3);
        if leader.try_upsert("uncommitted").await.unwrap_err().code == ErrorCode::OutcomeUnknown {
            break index;
        }
        leader.block_peers([]);
    };
    let recorder = &recorders[index];
    wait_until("the flush", || {
        contains_text(&recorder.build_synced_image(), "uncommitted")
    })
    .await;
    recorder.take_images();
    purge_log(&cluster.nodes[index]).await;
    let mut synced = recorder.build_synced_image();
    synced.0.retain(|path, _| path.starts_with("log"));
    assert!(!contains_text(&synced, "deleted-row"));
    let images = recorder.take_images();
    drop(recorders);
    cluster.nodes.iter().for_each(Node::stop);

    let node = &mut cluster.nodes[index];
    for image in images {
        restore_image(node, &image);
        node.start();
        wait_until("the log", || node.get_log().get_status().term > 0).await;
        // Only the entries that the start has recovered outlast another purge.
        purge_log(node).await;
        let mut contents = std::fs::read_dir(&node.config.directory)
            .unwrap()
            .filter_map(|entry| std::fs::read(entry.ok()?.path()).ok());
        assert!(contents.any(|content| String::from_utf8_lossy(&content).contains("uncommitted")));
    }
}

#[test]
fn a_failed_sync_leaves_no_page_in_the_cache() {
    // The default directory may be on tmpfs, which evicts nothing.
    let mut file = tempfile::tempfile_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    file.write_all(b"content").unwrap();
    assert!(is_first_page_cached(&file));
    IS_SYNC_FAILING.set(true);
    let result = tidegate_store::file::sync_file(&file);
    IS_SYNC_FAILING.set(false);
    result.unwrap_err();
    assert!(!is_first_page_cached(&file));
}
