//! Damage to the log of a cluster's only voter.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use crate::harness::*;

const DAMAGED_ID: &str = "damaged-row";
const BLOCK_BYTES: usize = 4096;

fn read_log_files(node: &Node) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(&node.config.directory).unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    paths
        .map(|path| (path.clone(), fs::read(path).unwrap()))
        .collect()
}

/// Changes the file at a path, given its content and the offset of [`DAMAGED_ID`].
type Damage = fn(&Path, Vec<u8>, usize);

const FLIP_BIT: Damage = |path, mut bytes, offset| {
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
};
const ZERO_TAIL: Damage = |path, mut bytes, offset| {
    bytes[offset - offset % BLOCK_BYTES..].fill(0);
    fs::write(path, bytes).unwrap();
};
const TRUNCATE: Damage =
    |path, bytes, offset| fs::write(path, &bytes[..offset - offset % BLOCK_BYTES]).unwrap();
const REMOVE: Damage = |path, _, _| fs::remove_file(path).unwrap();

/// Writes rows to a new segment, stops `node` and applies `damage` to that segment.
async fn damage_newest_segment(node: &Node, damage: Damage) {
    node.stop();
    node.start();
    for id in ["a", DAMAGED_ID, "b", "c"] {
        node.upsert(id).await;
    }
    node.stop();
    for (path, bytes) in read_log_files(node) {
        let mut windows = bytes.windows(DAMAGED_ID.len());
        if let Some(offset) = windows.position(|window| window == DAMAGED_ID.as_bytes()) {
            damage(&path, bytes, offset);
        }
    }
}

fn assert_start_is_refused(node: &Node) {
    let files = read_log_files(node);
    for _ in 0..2 {
        let error = node.try_start().unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::InvalidData);
    }
    assert!(read_log_files(node) == files, "the files have changed");
}

#[tokio::test]
async fn a_single_node_refuses_a_log_without_its_tail() {
    let cases = [
        (ZERO_TAIL, false),
        (ZERO_TAIL, true),
        (TRUNCATE, true),
        (REMOVE, true),
    ];
    for (damage, is_rebooted) in cases {
        let mut cluster = Cluster::start_first_alone(1).await;
        let node = &mut cluster.nodes[0];
        node.config.seed_urls.clear();
        damage_newest_segment(node, damage).await;
        if is_rebooted {
            node.erase_flush_record();
        }
        assert_start_is_refused(node);
    }
}

/// Returns a cluster whose second node has replaced the first, and has it as a seed.
pub async fn move_single_node() -> Cluster {
    let cluster = Cluster::start_first_alone(2).await;
    let (log, successor) = (cluster.nodes[0].get_log(), &cluster.nodes[1]);
    successor.start();
    // The result is unknown if the leader steps down first.
    let _ = log.replace_member(0, successor.get_url()).await;
    wait_until("a new leader", || {
        successor.get_log().get_leader() == Some(1)
    })
    .await;
    successor.upsert("moved").await;
    cluster
}

#[tokio::test]
async fn a_sole_voter_with_seeds_does_not_cut_its_log() {
    let cluster = move_single_node().await;
    cluster.nodes[0].stop();
    damage_newest_segment(&cluster.nodes[1], FLIP_BIT).await;
    assert_start_is_refused(&cluster.nodes[1]);
}

#[tokio::test]
async fn a_loss_that_only_the_flush_record_shows_survives_a_reboot() {
    let cluster = move_single_node().await;
    let node = &cluster.nodes[1];
    roll_back_one_write(node).await;
    for _ in 0..2 {
        node.start();
        node.assert_upsert_is_refused("d").await;
        node.wait_for_cause_text("restore a backup").await;
        node.stop();
        node.erase_flush_record();
    }
}

#[tokio::test]
async fn a_single_node_refuses_an_older_directory_until_its_flush_record_is_removed() {
    let mut cluster = Cluster::start_first_alone(1).await;
    let node = &mut cluster.nodes[0];
    node.config.seed_urls.clear();
    roll_back_one_write(node).await;
    assert_start_is_refused(node);
    node.erase_flush_record();
    node.start();
    node.upsert("a").await;
}

async fn roll_back_one_write(node: &Node) {
    node.stop();
    node.save_directory();
    node.start();
    node.upsert("lost").await;
    node.stop();
    node.roll_back_directory();
}

#[tokio::test]
async fn a_sole_voter_of_an_earlier_release_counts_as_the_sole_copy() {
    let cluster = move_single_node().await;
    let node = &cluster.nodes[1];
    damage_newest_segment(node, FLIP_BIT).await;
    // Earlier releases wrote only segments.
    for path in read_log_files(node).into_keys() {
        if path.extension().is_none() {
            fs::remove_file(path).unwrap();
        }
    }
    assert!(tidegate_log::is_sole_copy(&node.config.directory).unwrap());
    assert_start_is_refused(node);
}

fn truncate_segments_and_member_history(node: &Node) {
    node.stop();
    let paths = read_log_files(node).into_keys();
    let segment_paths = paths.filter(|path| path.extension().is_some());
    for path in segment_paths.chain([node.config.directory.join("member-history")]) {
        fs::write(path, []).unwrap();
    }
}

#[tokio::test]
async fn a_member_with_a_damaged_history_fetches_its_log_again() {
    let cluster = Cluster::start(3, |_| {}).await;
    let node = &cluster.nodes[2];
    node.upsert(DAMAGED_ID).await;
    cluster.wait_until_converged().await;
    truncate_segments_and_member_history(node);
    node.start();
    cluster.wait_until_converged().await;
    assert!(node.has_row(DAMAGED_ID));
}

#[tokio::test]
async fn a_sole_voter_with_a_damaged_history_does_not_cut_its_log() {
    let cluster = move_single_node().await;
    let node = &cluster.nodes[1];
    let marker_path = node.config.directory.join("sole-voter");
    wait_until("the marker", || marker_path.exists()).await;
    truncate_segments_and_member_history(node);
    assert_start_is_refused(node);
}
