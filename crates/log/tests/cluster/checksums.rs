//! What replicas conclude from different rows, across restarts and state transfers.

use std::time::{Duration, Instant};

use tidegate_core::command::{Condition, Operation, RowChanges, Upsert, Write};
use tidegate_core::{ClusterVersion, Command, ErrorCode, Timestamp};
use tidegate_log::ChecksumState::{self, *};
use tidegate_store::{Effect, ResolvedChange, Store, StoreOptions};

use crate::harness::*;

pub const ROW_ID: &str = "note";

/// Stops `node` after a final checkpoint.
pub async fn shut_down(node: &Node) {
    node.get_log().shutdown().await;
    node.stop();
}

/// Removes [`ROW_ID`] from the checkpoint of the stopped `node`.
fn delete_stored_row(node: &Node) {
    rewrite_checkpoint_without_row(node, |_| {});
}

/// Like [`delete_stored_row`], but invalidates the saved checksum, so the start finds no mismatch.
pub fn delete_stored_row_and_checksum(node: &Node) {
    rewrite_checkpoint_without_row(node, |log_state| log_state.truncate(log_state.len() - 1));
}

fn rewrite_checkpoint_without_row(node: &Node, change_log_state: fn(&mut Vec<u8>)) {
    rewrite_checkpoint_without_id(node, ROW_ID, change_log_state);
}

fn rewrite_checkpoint_without_id(node: &Node, id: &str, change_log_state: fn(&mut Vec<u8>)) {
    let rows_directory = node.directory.join("rows");
    let (store, mut writer) = Store::open(&rows_directory, StoreOptions::default()).unwrap();
    let snapshot = store.pin_latest();
    let change = ResolvedChange {
        timestamp: snapshot.get_timestamp().next(),
        collection: snapshot.find_table(COLLECTION).unwrap().get_collection().id,
        effect: Effect::Delete(id),
    };
    writer
        .apply_resolved(change.timestamp, &[change], 0)
        .unwrap();
    let mut log_state = store.get_checkpoint().unwrap().log_state.clone();
    change_log_state(&mut log_state);
    writer.write_checkpoint(log_state).unwrap();
}

fn get_state(node: &Node) -> ChecksumState {
    node.get_log().get_checksum_state()
}

pub async fn wait_for_state(node: &Node, expected: ChecksumState) {
    wait_until(&format!("state {expected:?}"), || {
        get_state(node) == expected
    })
    .await;
}

pub async fn start_cluster() -> Cluster {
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

pub fn block_link(node: &Node, peer: &Node) {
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

fn get_disputing_state(node: &Node) -> ChecksumState {
    match node.get_log().has_load_mismatch() {
        true => ChecksumMismatch,
        false => Disputed,
    }
}

/// Returns an intact and a damaged replica in a dispute, and a stopped one that needs a checkpoint.
pub async fn create_dispute(cluster: &Cluster, damage_rows: fn(&Node)) -> [&Node; 3] {
    let [intact, damaged, lagging] = list_nodes(cluster).await;
    // After a final checkpoint it replays nothing, so it has no sample that could settle the dispute.
    shut_down(lagging).await;
    truncate_logs([intact, damaged]).await;
    shut_down(damaged).await;
    damage_rows(damaged);
    damaged.start();
    wait_for_state(intact, Disputed).await;
    wait_for_state(damaged, get_disputing_state(damaged)).await;
    [intact, damaged, lagging]
}

#[tokio::test]
async fn a_stopped_replica_settles_a_dispute_after_a_purge_and_the_death_of_one_side() {
    for is_survivor_intact in [true, false] {
        let cluster = start_cluster().await;
        let [intact, damaged, stopped] = list_nodes(&cluster).await;
        shut_down(stopped).await;
        shut_down(damaged).await;
        delete_stored_row_and_checksum(damaged);
        damaged.start();
        intact.upsert("other").await;
        for node in [intact, damaged] {
            wait_for_state(node, Disputed).await;
            let error = node
                .get_log()
                .purge_files(Duration::ZERO)
                .await
                .unwrap_err();
            assert!(error.to_string().contains("dispute"), "{error}");
        }
        let [survivor, dead] = match is_survivor_intact {
            true => [intact, damaged],
            false => [damaged, intact],
        };
        dead.stop();
        stopped.start();
        survivor.upsert("later").await;
        wait_until("the replay", || stopped.has_row("later")).await;
        assert!(stopped.has_row(ROW_ID));
        if !is_survivor_intact {
            wait_for_state(stopped, Disputed).await;
        } else {
            wait_for_state(intact, Consistent).await;
            intact.get_log().purge_files(Duration::ZERO).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_dispute_outlasts_silence_and_a_restart_and_ends_when_a_disk_is_emptied() {
    assert_dispute_lasts_until_disk_is_emptied(delete_stored_row_and_checksum, Disputed).await;
}

#[tokio::test]
async fn a_dispute_outlasts_silence_also_if_the_mismatched_peer_has_a_load_mismatch() {
    assert_dispute_lasts_until_disk_is_emptied(delete_stored_row, ChecksumMismatch).await;
}

async fn assert_dispute_lasts_until_disk_is_emptied(
    damage_rows: fn(&Node),
    damaged_state: ChecksumState,
) {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_dispute(&cluster, damage_rows).await;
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
        delete_stored_row(node);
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
    assert_eq!(get_state(damaged), ChecksumMismatch);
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
    assert_ne!(get_state(source), ChecksumMismatch);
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
    let remove_node = |node: &Node| log.remove_member(node.config.member.replica);
    complete_removal(|| remove_node(other)).await;
    let error = repeat_change(|| remove_node(leader)).await.unwrap_err();
    assert!(error.to_string().contains("divergent"), "{error}");
    complete_removal(|| remove_node(damaged)).await;
}

#[tokio::test]
async fn a_removal_that_leaves_only_a_voter_with_a_load_mismatch_is_refused() {
    let cluster = start_cluster().await;
    let [leader, other, damaged] = list_nodes(&cluster).await;
    let log = leader.get_log();
    let remove_node = |node: &Node| log.remove_member(node.config.member.replica);
    complete_removal(|| remove_node(other)).await;
    restart_without_row(damaged).await;
    wait_until("a voter", || damaged.get_log().get_status().is_voter).await;
    leader.upsert("other").await;
    let error = repeat_change(|| remove_node(leader)).await.unwrap_err();
    assert!(error.to_string().contains("divergent"), "{error}");
}

#[tokio::test]
async fn a_removal_that_leaves_only_divergent_and_stopped_voters_is_refused() {
    let cluster = Cluster::start(4, |_| {}).await;
    let nodes = &cluster.nodes;
    nodes[0].upsert(ROW_ID).await;
    cluster.wait_until_converged().await;
    for damaged in &nodes[1..3] {
        restart_without_row(damaged).await;
        wait_until("a voter", || damaged.get_log().get_status().is_voter).await;
    }
    nodes[3].stop();
    let log = nodes[0].get_log();
    let error = repeat_change(|| log.remove_member(0)).await.unwrap_err();
    assert!(error.to_string().contains("divergent or silent"), "{error}");
}

#[tokio::test]
async fn a_disputed_replica_sends_no_checkpoint_while_its_mismatched_peer_is_stopped() {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_dispute(&cluster, delete_stored_row_and_checksum).await;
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
    wait_until("a leader", || node.get_log().get_leader().is_some()).await;
    let error = node.try_upsert("other").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(
        error.message.contains("docs/internals/checksums.md"),
        "{error}"
    );
    assert!(!node.has_row("other"));
    assert_eq!(get_state(node), ChecksumMismatch);
    assert_eq!(node.get_log().get_freshness_floor(TIMEOUT), None);

    node.commit(encode_command(Operation::DropCollection)).await;
    node.commit(encode_create_collection()).await;
    wait_for_state(node, Consistent).await;
    shut_down(node).await;
    node.start();
    assert_eq!(get_state(node), Consistent);
}

#[tokio::test]
async fn a_dispute_ends_when_the_emptied_mismatched_peer_has_copied_entries_past_its_start() {
    let cluster = start_cluster().await;
    let [intact, damaged, lagging] = create_dispute(&cluster, delete_stored_row).await;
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
async fn a_dispute_outlasts_the_loss_of_the_mismatched_peers_last_entries() {
    let cluster = start_cluster().await;
    let [intact, damaged, _] = create_dispute(&cluster, delete_stored_row_and_checksum).await;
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
async fn a_dispute_outlasts_a_rollback_of_the_mismatched_peer_to_before_its_start() {
    let cluster = start_cluster().await;
    for node in &cluster.nodes {
        node.stop();
        node.save_directory();
        node.start();
        cluster.wait_until_converged().await;
    }
    let [intact, damaged, _] = create_dispute(&cluster, delete_stored_row_and_checksum).await;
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

/// Returns two voters with a load mismatch, of which the first lacks [`ROW_ID`].
async fn start_mismatched_pair() -> Cluster {
    let cluster = Cluster::start(2, |_| {}).await;
    cluster.nodes[0].upsert(ROW_ID).await;
    cluster.wait_until_converged().await;
    for node in &cluster.nodes {
        shut_down(node).await;
    }
    delete_stored_row(&cluster.nodes[0]);
    let marker_path = cluster.nodes[1]
        .directory
        .join("rows/checksum-load-mismatch");
    std::fs::write(marker_path, []).unwrap();
    cluster.nodes.iter().for_each(Node::start);
    cluster.order_by_leadership().await;
    cluster
}

#[tokio::test]
async fn a_leader_with_a_load_mismatch_reports_no_result() {
    let cluster = start_mismatched_pair().await;
    let insert_if_absent = encode_command(Operation::ChangeRows(RowChanges {
        write: Write {
            upserts: [Upsert::new(ROW_ID, &[2.0; DIMENSION], "{}")].into(),
            deletes: Default::default(),
        },
        conditions: vec![Condition {
            collection: None,
            id: ROW_ID,
            commit_timestamp: Timestamp::ZERO,
            has_foreign_tenant: false,
        }],
        ..RowChanges::default()
    }));
    for node in &cluster.nodes {
        let log = node.get_log();
        let result = log.submit(insert_if_absent.clone(), Instant::now() + TIMEOUT);
        assert_eq!(result.await.unwrap_err().code, ErrorCode::OutcomeUnknown);
    }
    cluster.nodes[0].upsert(ROW_ID).await;
    for node in &cluster.nodes {
        wait_for_state(node, Consistent).await;
    }
}

#[tokio::test]
async fn a_repaired_replica_repeats_no_result_from_its_divergent_rows() {
    let cluster = start_mismatched_pair().await;
    let encode_delete = || {
        let command = Command {
            request_id: Some(uuid::Uuid::now_v7().into_bytes()),
            collection: COLLECTION,
            operation: Operation::from_write(Write {
                upserts: Default::default(),
                deletes: [ROW_ID].into(),
            }),
        };
        bytes::Bytes::from(command.encode())
    };
    let submit_command = async |command: &bytes::Bytes| {
        let log = cluster.nodes[0].get_log();
        log.submit(command.clone(), Instant::now() + TIMEOUT).await
    };
    // Its `deleted_count` differs between the replicas, and it makes their rows equal.
    let divergent_delete = encode_delete();
    let error = submit_command(&divergent_delete).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown);
    for node in &cluster.nodes {
        wait_for_state(node, Consistent).await;
    }
    for should_restart in [false, true] {
        if should_restart {
            for node in &cluster.nodes {
                shut_down(node).await;
            }
            cluster.nodes.iter().for_each(Node::start);
        }
        cluster.nodes[0].upsert(ROW_ID).await;
        let error = submit_command(&divergent_delete).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::OutcomeUnknown);
        assert!(error.message.contains("divergent rows"), "{error}");
        // The repeat has not deleted the row, and a new `request_id` stores its result.
        let later_delete = encode_delete();
        for _ in 0..2 {
            let outcome = submit_command(&later_delete).await.unwrap();
            assert_eq!(outcome.deleted_count, Some(1));
        }
    }
}

#[tokio::test]
async fn a_leader_with_a_load_mismatch_does_not_hand_over_to_another_such_replica() {
    let cluster = start_mismatched_pair().await;
    let get_leader = || cluster.nodes[0].get_log().get_leader();
    let leader = cluster.order_by_leadership().await[0] as u32;
    let deadline = Instant::now() + Duration::from_secs(3);
    while Instant::now() < deadline {
        assert!(get_leader().is_none_or(|current| current == leader));
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test]
async fn the_end_of_a_load_mismatch_replaces_the_checkpoint() {
    let cluster = start_mismatched_pair().await;
    let damaged = &cluster.nodes[0];
    let store = damaged.get_running().unwrap().store;
    let get_log_state = || store.get_checkpoint().unwrap().log_state.clone();
    let damaged_log_state = get_log_state();
    damaged.upsert(ROW_ID).await;
    wait_for_state(damaged, Consistent).await;
    wait_until("a checkpoint", || get_log_state() != damaged_log_state).await;
}

#[tokio::test]
async fn a_state_transfer_restores_an_old_row_that_the_receiver_has_lost() {
    for damage_rows in [delete_stored_row, delete_stored_row_and_checksum] {
        let cluster = start_cluster().await;
        let [leader, follower, damaged] = list_nodes(&cluster).await;
        shut_down(damaged).await;
        damage_rows(damaged);
        truncate_logs([leader, follower]).await;
        // `damaged` can replay entries that followed its final checkpoint. A restart discards the
        // peers' samples of those, which could otherwise prove a final divergence before the transfer.
        for node in [leader, follower] {
            shut_down(node).await;
            node.start();
        }
        cluster.wait_until_converged().await;
        damaged.start();
        wait_until("the state transfer", || damaged.has_row("other")).await;
        assert!(damaged.has_row(ROW_ID));
        wait_for_state(damaged, Consistent).await;
        cluster.wait_until_converged().await;
    }
}

#[tokio::test]
async fn a_load_mismatch_of_the_mismatched_peer_does_not_let_a_damaged_replica_send_its_rows() {
    let cluster = start_cluster().await;
    let [source, mismatched, lagging] = list_nodes(&cluster).await;
    shut_down(lagging).await;
    truncate_logs([source, mismatched]).await;
    shut_down(mismatched).await;
    shut_down(source).await;
    delete_stored_row_and_checksum(source);
    rewrite_checkpoint_without_id(mismatched, "other", |_| {});
    source.start();
    mismatched.start();
    wait_for_state(source, Disputed).await;
    lagging.start();
    tokio::time::sleep(2 * OBSERVATION_PERIOD).await;
    assert!(lagging.has_row(ROW_ID) && !lagging.has_row("other"));
}
