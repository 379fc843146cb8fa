//! What replicas conclude from different rows, across restarts and state transfers.

use std::time::Duration;

use tidegate_core::ClusterVersion;
use tidegate_core::command::Operation;
use tidegate_log::ChecksumState::{self, *};
use tidegate_store::{Effect, ResolvedChange, Store, StoreOptions};

use crate::harness::*;

const ROW_ID: &str = "note";

/// Stops `node` after a final checkpoint.
async fn shut_down(node: &Node) {
    node.get_log().shutdown().await;
    node.stop();
}

/// Removes [`ROW_ID`] from the checkpoint of the stopped `node`.
fn delete_stored_row(node: &Node) {
    rewrite_checkpoint_without_row(node, |_| {});
}

/// Like [`delete_stored_row`], but invalidates the saved checksum, so the start finds no mismatch.
fn delete_stored_row_and_checksum(node: &Node) {
    rewrite_checkpoint_without_row(node, |log_state| log_state.truncate(log_state.len() - 1));
}

fn rewrite_checkpoint_without_row(node: &Node, change_log_state: fn(&mut Vec<u8>)) {
    let rows_directory = node.directory.join("rows");
    let (store, mut writer) = Store::open(&rows_directory, StoreOptions::default()).unwrap();
    let snapshot = store.pin_latest();
    let change = ResolvedChange {
        timestamp: snapshot.get_timestamp().next(),
        collection: snapshot.find_table(COLLECTION).unwrap().get_collection().id,
        effect: Effect::Delete(ROW_ID),
    };
    (writer.apply_resolved(change.timestamp, &[change], 0)).unwrap();
    let mut log_state = store.get_checkpoint().unwrap().log_state.clone();
    change_log_state(&mut log_state);
    writer.write_checkpoint(log_state).unwrap();
}

fn get_state(node: &Node) -> ChecksumState {
    node.get_log().get_checksum_state()
}

async fn wait_for_state(node: &Node, expected: ChecksumState) {
    wait_until(&format!("state {expected:?}"), || {
        get_state(node) == expected
    })
    .await;
}

async fn start_cluster() -> Cluster {
    let cluster = Cluster::start(3, |_| {}).await;
    cluster.nodes[0].upsert(ROW_ID).await;
    cluster.wait_until_converged().await;
    cluster
}

/// Returns the leader and the followers.
pub async fn list_nodes(cluster: &Cluster) -> [&Node; 3] {
    let order = cluster.order_by_leadership().await;
    [0, 1, 2].map(|index| &cluster.nodes[order[index]])
}

fn block_link(node: &Node, peer: &Node) {
    node.block_peers([peer.config.member.replica as usize]);
}

/// Makes a stopped replica need a checkpoint from `running_nodes`.
pub async fn truncate_logs(running_nodes: [&Node; 2]) {
    for node in running_nodes {
        let timestamp = node.upsert("other").await;
        let store = node.get_running().unwrap().store;
        wait_until("the write", || store.get_applied_timestamp() >= timestamp).await;
        node.get_log().purge_files(Duration::ZERO).await.unwrap();
    }
}

/// Returns an intact and a damaged replica in a dispute, and a stopped one that needs a checkpoint.
async fn create_dispute(cluster: &Cluster) -> [&Node; 3] {
    let nodes = create_difference(cluster, delete_stored_row_and_checksum).await;
    for node in &nodes[..2] {
        wait_for_state(node, Disputed).await;
    }
    nodes
}

/// Like [`create_dispute`], but waits for no comparison.
async fn create_difference(cluster: &Cluster, damage_rows: fn(&Node)) -> [&Node; 3] {
    let [intact, damaged, lagging] = list_nodes(cluster).await;
    block_link(lagging, damaged);
    shut_down(damaged).await;
    damage_rows(damaged);
    damaged.start();
    wait_until("a voter", || damaged.get_log().get_status().is_voter).await;
    lagging.block_peers(0..3);
    truncate_logs([intact, damaged]).await;
    // After a final checkpoint it replays nothing, so it has no sample that could settle the dispute.
    shut_down(lagging).await;
    [intact, damaged, lagging]
}

#[tokio::test]
async fn a_dispute_outlasts_silence_and_a_restart_and_ends_when_a_disk_is_emptied() {
    assert_dispute_lasts_until_disk_is_emptied(false).await;
}

#[tokio::test]
async fn a_dispute_outlasts_silence_also_if_the_opponent_has_a_load_mismatch() {
    assert_dispute_lasts_until_disk_is_emptied(true).await;
}

async fn assert_dispute_lasts_until_disk_is_emptied(has_load_mismatch: bool) {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_dispute(&cluster).await;
    let damaged_state = if has_load_mismatch {
        Divergent
    } else {
        Disputed
    };
    if has_load_mismatch {
        shut_down(damaged).await;
        std::fs::write(damaged.directory.join("rows/checksum-load-mismatch"), []).unwrap();
        damaged.start();
        wait_until("a voter", || damaged.get_log().get_status().is_voter).await;
        tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    }
    lagging.start();
    block_link(intact, damaged);
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert_eq!([intact, damaged].map(get_state), [Disputed, damaged_state]);
    assert!(!lagging.has_row("other"));
    damaged.stop();
    damaged.start();
    assert_eq!(get_state(damaged), damaged_state);

    damaged.stop();
    damaged.erase_directory();
    intact.block_peers([]);
    damaged.start();
    cluster.wait_until_converged().await;
    assert!(damaged.has_row(ROW_ID));
}

#[tokio::test]
async fn a_copy_and_its_source_do_not_outvote_another_replica() {
    let cluster = start_cluster().await;
    let [source, receiver, intact] = list_nodes(&cluster).await;
    receiver.stop();
    truncate_logs([source, intact]).await;
    block_link(intact, receiver);
    receiver.start();
    wait_until("the state transfer", || receiver.has_row("other")).await;
    // Otherwise it could take a second checkpoint, from `intact`, after its restart.
    let get_timestamp = |node: &Node| node.get_running().unwrap().store.get_applied_timestamp();
    let purged_timestamp = get_timestamp(intact);
    wait_until("the purged entries", || {
        get_timestamp(receiver) > purged_timestamp
    })
    .await;
    // Both now have what they would if the source had lost the row before the transfer.
    for node in [receiver, source] {
        shut_down(node).await;
        delete_stored_row_and_checksum(node);
    }
    intact.block_peers([]);
    source.start();
    receiver.start();
    wait_until("a difference", || get_state(intact) != Consistent).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    assert_eq!(get_state(intact), Disputed);

    intact.upsert(ROW_ID).await;
    for node in &cluster.nodes {
        wait_for_state(node, Consistent).await;
    }
}

#[tokio::test]
async fn a_divergent_replica_serves_after_a_restart_only_if_a_majority_has_its_rows() {
    let cluster = start_cluster().await;
    let [leader, damaged, _] = list_nodes(&cluster).await;
    shut_down(damaged).await;
    delete_stored_row(damaged);
    damaged.start();
    wait_until_replaceable(damaged).await;

    shut_down(damaged).await;
    damaged.start();
    assert_eq!(get_state(damaged), Divergent);
    let is_replaceable = async { damaged.get_log().wait_until_replaceable().await };
    tokio::time::timeout(TIMEOUT, is_replaceable).await.unwrap();

    shut_down(damaged).await;
    leader.upsert(ROW_ID).await;
    damaged.start();
    wait_until("the new row", || damaged.has_row(ROW_ID)).await;
    shut_down(damaged).await;
    damaged.start();
    wait_for_state(damaged, Consistent).await;
}

async fn restart_without_row(node: &Node) {
    shut_down(node).await;
    delete_stored_row(node);
    node.start();
}

async fn wait_until_replaceable(node: &Node) {
    let is_replaceable = async { node.get_log().wait_until_replaceable().await };
    tokio::time::timeout(TIMEOUT, is_replaceable).await.unwrap();
}

#[tokio::test]
async fn a_copy_and_its_source_outvote_a_replica_that_loaded_other_rows_than_it_saved() {
    let cluster = start_cluster().await;
    let [source, receiver, damaged] = list_nodes(&cluster).await;
    receiver.stop();
    truncate_logs([source, damaged]).await;
    shut_down(damaged).await;
    delete_stored_row(damaged);
    receiver.start();
    wait_until("the state transfer", || receiver.has_row("other")).await;
    damaged.start();
    wait_until_replaceable(damaged).await;
    assert_ne!(get_state(source), Divergent);
}

#[tokio::test]
async fn a_copy_and_its_source_confirm_a_divergence_from_before_a_restart() {
    let cluster = start_cluster().await;
    let [source, receiver, damaged] = list_nodes(&cluster).await;
    restart_without_row(damaged).await;
    wait_until_replaceable(damaged).await;
    shut_down(damaged).await;
    shut_down(receiver).await;
    std::fs::write(receiver.directory.join("rows/checksum-unverified"), []).unwrap();
    receiver.start();
    damaged.start();
    wait_until_replaceable(damaged).await;
    assert_eq!(get_state(source), Consistent);
}

#[tokio::test]
async fn a_removal_that_leaves_only_a_divergent_voter_is_refused() {
    let cluster = start_cluster().await;
    let [leader, other, damaged] = list_nodes(&cluster).await;
    restart_without_row(damaged).await;
    wait_until_replaceable(damaged).await;
    let log = leader.get_log();
    let remove_node = async |node: &Node| log.remove_member(node.config.member.replica).await;
    remove_node(other).await.unwrap();
    let error = remove_node(leader).await.unwrap_err();
    assert!(error.to_string().contains("divergent"), "{error}");
    remove_node(damaged).await.unwrap();
}

#[tokio::test]
async fn a_removal_that_leaves_only_a_voter_with_a_load_mismatch_is_refused() {
    let cluster = start_cluster().await;
    let [leader, other, damaged] = list_nodes(&cluster).await;
    let log = leader.get_log();
    let remove_node = async |node: &Node| log.remove_member(node.config.member.replica).await;
    remove_node(other).await.unwrap();
    restart_without_row(damaged).await;
    wait_until("a voter", || damaged.get_log().get_status().is_voter).await;
    leader.upsert("other").await;
    let error = remove_node(leader).await.unwrap_err();
    assert!(error.to_string().contains("divergent"), "{error}");
}

#[tokio::test]
async fn a_disputed_replica_sends_no_checkpoint_while_its_opponent_is_stopped() {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_dispute(&cluster).await;
    shut_down(intact).await;
    lagging.start();
    tokio::time::sleep(8 * OBSERVATION_PERIOD).await;
    assert!(lagging.has_row(ROW_ID) && !lagging.has_row("other"));

    intact.start();
    damaged.stop();
    damaged.erase_directory();
    damaged.start();
    cluster.wait_until_converged().await;
    assert!(damaged.has_row(ROW_ID));
}

#[tokio::test]
async fn a_replica_with_a_load_mismatch_sends_no_checkpoint() {
    let cluster = start_cluster().await;
    let [source, receiver, intact] = list_nodes(&cluster).await;
    shut_down(receiver).await;
    truncate_logs([source, intact]).await;
    shut_down(intact).await;
    shut_down(source).await;
    // A later checkpoint has the checksum of the loaded rows, so only the marker remains.
    std::fs::write(source.directory.join("rows/checksum-load-mismatch"), []).unwrap();
    source.start();
    receiver.start();
    wait_until("a leader", || receiver.get_log().get_leader().is_some()).await;
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert!(!receiver.has_row("other"));
    intact.start();
    wait_for_state(source, Consistent).await;
    cluster.wait_until_converged().await;
}

#[tokio::test]
async fn the_load_mismatch_of_a_sole_voter_ends_with_its_loaded_collections() {
    let cluster = Cluster::create(1, |config| config.seed_urls.clear()).await;
    let node = &cluster.nodes[0];
    node.start();
    node.commit(encode_create_collection()).await;
    wait_until("cluster version 3", || {
        node.get_log().get_cluster_version() >= ClusterVersion::V3
    })
    .await;
    node.upsert(ROW_ID).await;
    shut_down(node).await;
    delete_stored_row(node);
    node.start();
    node.upsert("other").await;
    assert_eq!(get_state(node), Divergent);
    assert_eq!(node.get_log().get_freshness_floor(TIMEOUT), None);

    node.commit(encode_command(Operation::DropCollection)).await;
    node.commit(encode_create_collection()).await;
    wait_for_state(node, Consistent).await;
    shut_down(node).await;
    node.start();
    assert_eq!(get_state(node), Consistent);
}

#[tokio::test]
async fn a_dispute_ends_when_the_emptied_opponent_has_copied_entries_past_its_start() {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_dispute(&cluster).await;
    shut_down(intact).await;
    // Moves the start of the dispute before the last entry of `lagging`.
    let prefix = format!("checksum-disputed-{}-", damaged.config.member.replica);
    let directory = intact.directory.join("rows");
    for entry in std::fs::read_dir(&directory).unwrap().flatten() {
        if entry.file_name().to_string_lossy().starts_with(&prefix) {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    std::fs::write(directory.join(prefix + "1"), []).unwrap();
    intact.start();
    intact.upsert("later").await;
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert_eq!(get_state(intact), Disputed);

    damaged.stop();
    damaged.erase_directory();
    lagging.start();
    wait_until("the intact leader", || {
        lagging.get_log().get_leader() == Some(intact.config.member.replica)
    })
    .await;
    damaged.start();
    cluster.wait_until_converged().await;
    assert!(damaged.has_row(ROW_ID));
}

#[tokio::test]
async fn a_dispute_outlasts_the_loss_of_the_opponents_last_entries() {
    let cluster = start_cluster().await;
    let [intact, damaged, _] = create_dispute(&cluster).await;
    tokio::time::sleep(OBSERVATION_PERIOD).await;
    shut_down(intact).await;
    intact.save_directory();
    intact.start();
    intact.upsert("later").await;
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;

    intact.stop();
    intact.roll_back_directory();
    intact.start();
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert_eq!([intact, damaged].map(get_state), [Disputed; 2]);
}

#[tokio::test]
async fn a_dispute_outlasts_a_rollback_of_the_opponent_to_before_its_start() {
    let cluster = start_cluster().await;
    for node in &cluster.nodes {
        node.stop();
        node.save_directory();
        node.start();
        cluster.wait_until_converged().await;
    }
    let [intact, damaged, _] = create_dispute(&cluster).await;
    intact.stop();
    intact.roll_back_directory();
    intact.start();
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert_eq!(get_state(damaged), Disputed);

    shut_down(damaged).await;
    damaged.start();
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert_eq!(get_state(damaged), Disputed);
}

#[tokio::test]
async fn a_dead_replica_with_a_load_mismatch_does_not_stop_the_others() {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_difference(&cluster, delete_stored_row).await;
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert_eq!([intact, damaged].map(get_state), [Consistent, Divergent]);

    damaged.stop();
    lagging.start();
    wait_until("the state transfer", || lagging.has_row("other")).await;
    intact.upsert("later").await;
    assert!(lagging.has_row(ROW_ID));
    damaged.start();
    wait_until_replaceable(damaged).await;
}
