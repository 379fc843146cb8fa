//! Large writes, limits, failover and changes of history.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tidegate_core::ClusterVersion;
use tidegate_core::command::restore::{RestoreCommit, RestoredCollection, format_staging_name};
use tidegate_core::command::{MetadataUpdate, Operation, Upsert, Write};
use tidegate_core::{ClusterIdentity, Command, RowKey, Timestamp};
use tidegate_index::{ReadTarget, ViewRefusal};
use tidegate_proto::PullChangesRequest;
use tidegate_shard::{Layout, LayoutChoices, PlacementPolicy, PublisherOptions, ShardKey};

use crate::cluster::{Cluster, History, wait_until};
use crate::commands::*;
use crate::model::{read_files, replace_files};

const DIMENSION: usize = DIMENSIONS[0];

fn get_small_options() -> PublisherOptions {
    PublisherOptions {
        ring_bytes: 64 << 10,
        response_bytes: 4 << 10,
        ..PublisherOptions::default()
    }
}

/// Returns a cluster with the collection [`NOTES`] and two running shards.
async fn start_cluster(
    options: PublisherOptions,
    history: History,
    dimension: usize,
) -> (Cluster, Vec<ShardKey>) {
    let mut cluster = Cluster::new(2, options, history);
    cluster.commit(encode_creation(dimension));
    let keys = cluster.add_layout(Layout::new(1, 2));
    keys.iter().for_each(|&key| cluster.start_copy(key));
    cluster.check_all_copies(NOTES).await;
    (cluster, keys)
}

/// Commits `command`, and checks that each copy goes from its old row count to the new one at once.
async fn check_atomicity(cluster: &mut Cluster, command: Vec<u8>) {
    let before = cluster.get_timestamp();
    let after = cluster.commit(command);
    for (&key, copy) in &cluster.copies {
        let [old_count, new_count] = [before, after].map(|timestamp| {
            cluster
                .list_expected_rows(key, NOTES, timestamp)
                .unwrap()
                .len()
        });
        assert_ne!(old_count, new_count);
        wait_until("the copy has the write", || {
            let watermark = copy.get_watermark().0;
            let view = cluster.open_view(key, ReadTarget::Rows(NOTES), watermark)?;
            let expected = if watermark < after {
                old_count
            } else {
                new_count
            };
            assert_eq!(view.count_rows(None).unwrap(), expected);
            (watermark == after).then_some(())
        })
        .await;
    }
    cluster.check_all_copies(NOTES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_largest_write_is_atomic_in_the_ring_and_in_a_snapshot() {
    const DIMENSION: usize = 820;
    for (options, uses_snapshots) in [
        (PublisherOptions::default(), false),
        (get_small_options(), true),
    ] {
        let (mut cluster, _) = start_cluster(options, History::default(), DIMENSION).await;
        *cluster.network.traffic.lock() = Default::default();
        let command = encode_upserts(0..10_000, DIMENSION, 1);
        assert!(command.len() > 31 << 20);
        check_atomicity(&mut cluster, command).await;
        assert_eq!(
            cluster.network.traffic.lock().snapshot_count > 0,
            uses_snapshots
        );
        cluster.remove_copies().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_delete_that_exceeds_the_ring_is_atomic_and_resends_no_rows() {
    let (mut cluster, _) = start_cluster(get_small_options(), History::default(), DIMENSION).await;
    cluster.commit(encode_upserts(0..10_000, DIMENSION, 1));
    cluster.commit(encode_upserts(10_000..12_000, DIMENSION, 2));
    cluster.check_all_copies(NOTES).await;
    *cluster.network.traffic.lock() = Default::default();
    check_atomicity(&mut cluster, encode_team_deletion(1)).await;
    let traffic = *cluster.network.traffic.lock();
    assert!(traffic.snapshot_count >= 2);
    assert_eq!(traffic.snapshot_row_bytes, 0);
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_interrupted_snapshot_resumes_and_a_restart_sends_only_the_difference() {
    let mut cluster = Cluster::new(2, get_small_options(), History::default());
    cluster.commit(encode_creation(DIMENSION));
    for start in (0..10_000).step_by(10) {
        cluster.commit(encode_upserts(start..start + 10, DIMENSION, 1));
    }
    let key = cluster.add_layout(Layout::new(1, 1))[0];
    cluster.network.loss.lock().0 = 0.1;
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    let first_traffic = std::mem::take(&mut *cluster.network.traffic.lock());
    assert!(first_traffic.resumed_snapshot_count > 0);
    let row_bytes = first_traffic.snapshot_row_bytes / 10_000;
    assert!(
        row_bytes < 2 * DIMENSION * size_of::<f32>() + 16,
        "rows were sent again: {first_traffic:?}"
    );

    cluster.stop_copy(key).await;
    cluster.network.loss.lock().0 = 0.0;
    cluster.commit(encode_upserts(9_000..11_000, DIMENSION, 2));
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    let traffic = *cluster.network.traffic.lock();
    assert!(
        (1..=2_100 * row_bytes).contains(&traffic.snapshot_row_bytes),
        "{traffic:?}"
    );
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ring_keeps_the_changes_during_a_snapshot_within_its_limit() {
    for (catch_up_bytes_per_row, is_snapshot_repeated) in [(64, false), (1, true)] {
        let options = PublisherOptions {
            ring_bytes: 8 << 10,
            catch_up_bytes_per_row,
            catch_up_timeout: Duration::from_secs(3_600),
            ..PublisherOptions::default()
        };
        let mut cluster = Cluster::new(1, options, History::default());
        cluster.commit(encode_creation(DIMENSION));
        cluster.commit(encode_upserts(0..5_000, DIMENSION, 1));
        let key = cluster.add_layout(Layout::new(1, 1))[0];
        cluster.restart_publisher(0);
        let publisher = cluster.network.links[0].publisher.lock().clone().unwrap();
        let pull_changes = async |after: Timestamp| loop {
            let request = PullChangesRequest {
                layout: key.layout,
                cluster_id: History::default().identity.cluster_id,
                after_timestamp: after.0,
                ..Default::default()
            };
            match publisher.pull_changes(request).await {
                Ok(response) if response.snapshot.is_some() || response.timestamp > after.0 => {
                    break response;
                }
                _ => {}
            }
        };
        let page = pull_changes(Timestamp::ZERO).await.snapshot.unwrap();
        for start in (0..1_000).step_by(10) {
            let previous = cluster.get_timestamp();
            cluster.commit(encode_upserts(start..start + 10, DIMENSION, 2));
            pull_changes(previous).await;
        }
        let response = pull_changes(Timestamp(page.timestamp)).await;
        assert_eq!(response.snapshot.is_some(), is_snapshot_repeated);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_serves_no_timestamp_that_the_difference_of_its_log_node_has_skipped() {
    let (mut cluster, keys) =
        start_cluster(get_small_options(), History::default(), DIMENSION).await;
    // The pulls that wait on the other log node return nothing.
    cluster.network.links[1]
        .is_paused
        .store(true, Ordering::Relaxed);
    *cluster.network.links[1].publisher.lock() = None;
    let timestamps = [0..20, 20..40, 40..60, 0..20].map(|ids| {
        cluster
            .append(vec![encode_upserts(ids, DIMENSION, 1)])
            .remove(0)
            .unwrap()
    });
    cluster.transfer_difference(1, 0);
    cluster.check_all_copies(NOTES).await;
    for key in keys {
        assert!(!cluster.check_copy(key, NOTES, timestamps[1]));
    }
    cluster.remove_copies().await;
}

fn create_version_3_cluster() -> Cluster {
    let mut cluster = Cluster::new(1, get_small_options(), History::default());
    let update = MetadataUpdate {
        key: ClusterVersion::METADATA_KEY,
        expected_timestamp: Timestamp::ZERO,
        value: Some(&ClusterVersion::V3.to_number().to_le_bytes()),
    };
    cluster.commit(encode("", Operation::SetMetadata(update)));
    cluster
}

/// Starts the copy `key`, stops it once all rows are indexed, and returns how many it inserted.
async fn run_copy_until_indexed(cluster: &mut Cluster, key: ShardKey) -> u64 {
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    let status = wait_until("all rows are indexed", || {
        cluster.copies[&key].get_engine_status().filter(|status| {
            status.is_ready && status.backlog_rows == 0 && status.indexes.len() == 2
        })
    })
    .await;
    cluster.stop_copy(key).await;
    status.inserted_rows
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_crashed_copy_carries_out_a_rebuild_that_follows_its_saved_index() {
    let mut has_rebuilt = Vec::new();
    for needs_snapshot in [true, false] {
        let mut cluster = create_version_3_cluster();
        cluster.commit(encode_creation(DIMENSION));
        cluster.commit(encode_upserts(0..10_000, DIMENSION, 1));
        let key = cluster.add_layout(Layout::new(1, 1))[0];
        let directory = cluster.get_copy_directory(key);
        run_copy_until_indexed(&mut cluster, key).await;
        std::fs::remove_dir_all(directory.join("indexes")).unwrap();
        let old_row_files = read_files(&directory);
        cluster.commit(encode_upserts(0..1, DIMENSION, 2));
        run_copy_until_indexed(&mut cluster, key).await;
        cluster.commit(encode(NOTES, Operation::SetIndexKind(None)));
        for _ in 0..2 {
            // A crash leaves the rows older than the index.
            std::fs::remove_dir_all(directory.join("rows")).unwrap();
            let mut files = read_files(&directory);
            files.extend(old_row_files.clone());
            replace_files(&directory, &files);
            if needs_snapshot {
                cluster.restart_publisher(0);
            }
            has_rebuilt.push(run_copy_until_indexed(&mut cluster, key).await >= 9_999);
        }
    }
    assert_eq!(has_rebuilt, [true, false, true, false]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_with_a_damaged_record_is_replaced() {
    let mut cluster = Cluster::new(1, PublisherOptions::default(), History::default());
    cluster.commit(encode_creation(DIMENSIONS[1]));
    cluster.commit(encode_upserts(0..300, DIMENSIONS[1], 1));
    let key = cluster.add_layout(Layout::new(1, 1))[0];
    run_copy_until_indexed(&mut cluster, key).await;
    let directory = cluster.get_copy_directory(key);
    let mut files = read_files(&directory);
    let (_, records) = files
        .iter_mut()
        .find(|(path, _)| path.extension().is_some_and(|name| name == "records"))
        .unwrap();
    records[100] ^= 1;
    replace_files(&directory, &files);
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_carries_out_a_rebuild_that_its_snapshot_skips() {
    let mut cluster = create_version_3_cluster();
    cluster.commit(encode_creation(DIMENSION));
    cluster.commit(encode_upserts(0..10_000, DIMENSION, 1));
    let key = cluster.add_layout(Layout::new(1, 1))[0];
    for (step, is_build_expected) in [true, true, false].into_iter().enumerate() {
        if step == 1 {
            cluster.commit(encode(NOTES, Operation::SetIndexKind(None)));
        }
        cluster.commit(encode_upserts(0..1, DIMENSION, 1));
        cluster.restart_publisher(0);
        cluster.start_copy(key);
        cluster.check_all_copies(NOTES).await;
        assert!(std::mem::take(&mut *cluster.network.traffic.lock()).snapshot_count > 0);
        let status = wait_until("all rows are indexed", || {
            cluster.copies[&key].get_engine_status().filter(|status| {
                status.is_ready && status.backlog_rows == 0 && status.indexes.len() == 2
            })
        })
        .await;
        assert_eq!(
            status.inserted_rows >= 9_999,
            is_build_expected,
            "step {step}: {status:?}"
        );
        cluster.stop_copy(key).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn memory_stays_bounded_when_80_copies_start_at_once() {
    let options = PublisherOptions {
        catch_up_bytes_per_row: 0,
        snapshot_bytes: 256 << 10,
        ..get_small_options()
    };
    let mut cluster = Cluster::new(1, options.clone(), History::default());
    cluster.commit(encode_creation(DIMENSION));
    cluster.commit(encode_upserts(0..10_000, DIMENSION, 1));
    let keys = cluster.add_layout(Layout::new(1, 80));
    keys.iter().for_each(|&key| cluster.start_copy(key));
    for start in (0..5_000).step_by(50) {
        cluster.commit(encode_upserts(start..start + 50, DIMENSION, 2));
        tokio::task::yield_now().await;
    }
    cluster.check_all_copies(NOTES).await;
    let traffic = *cluster.network.traffic.lock();
    assert!(traffic.snapshot_count >= 80);
    assert!(
        traffic.max_publisher_bytes <= options.ring_bytes + options.snapshot_bytes,
        "{traffic:?}"
    );
    assert!(
        traffic.max_response_bytes <= 3 * options.response_bytes,
        "{traffic:?}"
    );
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_leaves_a_paused_or_lagging_log_node_and_returns_to_it() {
    let (mut cluster, _) =
        start_cluster(PublisherOptions::default(), History::default(), DIMENSION).await;
    let network = std::sync::Arc::clone(&cluster.network);
    *network.traffic.lock() = Default::default();
    for is_paused in [true, false] {
        network.links[0]
            .is_paused
            .store(is_paused, Ordering::Relaxed);
        cluster.append(vec![encode_upserts(0..100, DIMENSION, is_paused.into())]);
        cluster.apply_log(1);
        cluster.check_all_copies(NOTES).await;

        network.links[0].is_paused.store(false, Ordering::Relaxed);
        cluster.apply_log(0);
        let count_responses = || {
            network
                .links
                .iter()
                .map(|link| link.response_count.load(Ordering::Relaxed))
        };
        let mut last_counts = Vec::from_iter(count_responses());
        let deadline = Instant::now() + Duration::from_secs(120);
        while count_responses().next().unwrap() < last_counts[0] + 100 {
            assert!(
                Instant::now() < deadline,
                "the other log node is still pulled from"
            );
            // The simulated log calls a node stale as soon as it lacks any write, so each one waits.
            cluster.commit(encode_upserts(0..1, DIMENSION, 3));
            cluster.check_all_copies(NOTES).await;
            if count_responses().nth(1).unwrap() != last_counts[1] {
                last_counts = count_responses().collect();
            }
        }
    }
    assert_eq!(network.traffic.lock().snapshot_count, 0);
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_returns_to_its_restarted_log_node_while_writes_keep_the_other_one_ahead() {
    let mut cluster = Cluster::new(2, PublisherOptions::default(), History::default());
    cluster.allowed_lag = Duration::from_secs(3_600);
    cluster.restart_publisher(1);
    cluster.commit(encode_creation(DIMENSION));
    let key = cluster.add_layout(Layout::new(1, 1))[0];
    *cluster.network.links[0].publisher.lock() = None;
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    *cluster.network.traffic.lock() = Default::default();

    cluster.restart_publisher(0);
    let deadline = Instant::now() + Duration::from_secs(120);
    let mut uninterrupted_count = 0;
    while uninterrupted_count < 20 {
        assert!(Instant::now() < deadline, "the copy has not returned");
        cluster.apply_log(0);
        let id = cluster.batches.len() % 100;
        cluster.append(vec![encode_upserts(id..id + 1, DIMENSION, 1)]);
        cluster.apply_log(1);
        tokio::time::sleep(Duration::from_millis(2)).await;
        let [own_count, other_count] = [0, 1].map(|index| {
            cluster.network.links[index]
                .response_count
                .swap(0, Ordering::Relaxed)
        });
        uninterrupted_count = match other_count {
            0 => uninterrupted_count + own_count,
            _ => 0,
        };
    }
    cluster.apply_log(0);
    cluster.check_all_copies(NOTES).await;
    assert_eq!(cluster.network.traffic.lock().snapshot_count, 0);
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_is_discarded_exactly_if_its_timestamps_left_the_history() {
    let old_identity = History::default().identity;
    let new_epoch = ClusterIdentity {
        epoch: 1,
        ..old_identity
    };
    let new_cluster = ClusterIdentity {
        cluster_id: 8,
        epoch: 0,
    };
    for (identity, has_lost_write) in [(new_epoch, false), (new_epoch, true), (new_cluster, true)] {
        let (mut old, keys) =
            start_cluster(PublisherOptions::default(), History::default(), DIMENSION).await;
        let shared_write = encode_upserts(0..100, DIMENSION, 1);
        let recovered_timestamp = old.commit(shared_write.clone());
        if has_lost_write {
            old.commit(encode_upserts(50..150, DIMENSION, 2));
        }
        old.check_all_copies(NOTES).await;
        let refusal = old.copies[&keys[0]]
            .open_view_at(ReadTarget::Catalog, identity, old.get_timestamp())
            .err();
        assert!(
            matches!(refusal, Some(ViewRefusal::Behind { watermark }) if watermark.0 == Timestamp::ZERO)
        );

        let history = History {
            identity,
            recovered_timestamp,
        };
        let mut new = Cluster::new(1, PublisherOptions::default(), history);
        new.commit(encode_creation(DIMENSION));
        new.commit(shared_write);
        new.add_layout(Layout::new(1, 2));
        // It has the same commit timestamp as the lost write.
        new.commit(encode_upserts(0..10, DIMENSION, 3));
        for &key in &keys {
            old.stop_copy(key).await;
            std::fs::rename(old.get_copy_directory(key), new.get_copy_directory(key)).unwrap();
            new.start_copy(key);
        }
        new.check_all_copies(NOTES).await;
        assert_eq!(
            new.network.traffic.lock().snapshot_row_bytes > 0,
            has_lost_write
        );
        assert!(
            new.copies[&keys[0]]
                .open_view_at(ReadTarget::Catalog, old_identity, new.get_timestamp())
                .is_err()
        );
        new.remove_copies().await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rows_that_are_assigned_in_parallel_reach_their_shards() {
    let options = PublisherOptions {
        thread_count: 2,
        ..PublisherOptions::default()
    };
    let mut cluster = Cluster::new(1, options, History::default());
    cluster.commit(encode_creation(DIMENSION));
    let timestamp = cluster.commit(encode_upserts(0..500, DIMENSION, 0));
    let (layout, _) = Layout::train(
        &cluster.pin_reference(timestamp),
        LayoutChoices::new(3, PlacementPolicy::Neighborhood),
    );
    let keys = cluster.add_layout(layout);
    keys.iter().for_each(|&key| cluster.start_copy(key));
    cluster.check_all_copies(NOTES).await;
    *cluster.network.traffic.lock() = Default::default();
    for team in 1..5 {
        cluster.commit(encode_upserts(0..5_000, DIMENSION, team));
        cluster.check_all_copies(NOTES).await;
    }
    assert_eq!(cluster.network.traffic.lock().snapshot_count, 0);
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_without_readers_pulls_at_most_50_times_a_second() {
    let (mut cluster, keys) =
        start_cluster(PublisherOptions::default(), History::default(), DIMENSION).await;
    let start_time = Instant::now();
    cluster.network.links[0]
        .response_count
        .store(0, Ordering::Relaxed);
    for id in 0..200 {
        cluster.commit(encode_upserts(id..id + 1, DIMENSION, 1));
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let response_count = cluster.network.links[0]
        .response_count
        .load(Ordering::Relaxed);
    // One pull can be under way at the start, and one more be due to the last read.
    let max_count = keys.len() * (start_time.elapsed().as_millis() as usize / 20 + 3);
    assert!(
        response_count <= max_count,
        "{response_count} pulls, expected at most {max_count}"
    );
    cluster.check_all_copies(NOTES).await;
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn every_copy_has_sketches_of_new_rows_unless_their_ids_share_a_key() {
    const IDS: [&str; 2] = [
        "$_DY\x17,%.$_DY\x17,%.-colliding-row-0",
        "\u{829}L\u{e9}\u{cc}\u{829}L\u{e9}\u{cc}-colliding-row-0",
    ];
    assert_eq!(RowKey::from_id(IDS[0]), RowKey::from_id(IDS[1]));
    let encode_write = |upserts: &[&str], deletes: &[&str]| {
        let write = Write {
            upserts: upserts
                .iter()
                .map(|id| Upsert::new(id, &[1.0; DIMENSION], "{}"))
                .collect(),
            deletes: deletes.into(),
        };
        encode(NOTES, Operation::from_write(write))
    };
    let mut cluster = Cluster::new(1, PublisherOptions::default(), History::default());
    cluster.append(vec![
        encode_creation(DIMENSION),
        encode_upserts(0..100, DIMENSION, 0),
    ]);
    let timestamp = cluster.commit(encode_write(&IDS[..1], &[]));
    let snapshot = cluster.pin_reference(timestamp);
    let keys = cluster.add_layout(
        Layout::train(
            &snapshot,
            LayoutChoices::new(2, PlacementPolicy::Neighborhood),
        )
        .0,
    );
    keys.iter().for_each(|&key| cluster.start_copy(key));
    for (commands, expected_ids) in [
        (vec![encode_write(&["0"], &[])], None),
        (vec![encode_write(&["a", IDS[1]], &["0"])], Some(vec!["a"])),
        // Between these two commands, both rows are still live.
        (
            vec![encode_write(&IDS[1..], &[]), encode_write(&[], &IDS[..1])],
            Some(vec!["a"]),
        ),
        (vec![encode_write(&IDS[1..], &["a"])], Some(vec![IDS[1]])),
    ] {
        cluster.append(commands);
        cluster.apply_log(0);
        cluster.check_all_copies(NOTES).await;
        for (&key, expected_ids) in keys.iter().zip(expected_ids.iter().cycle()) {
            assert_eq!(
                cluster.check_sketches(key, NOTES, cluster.get_timestamp()),
                *expected_ids
            );
        }
    }
    cluster.remove_copies().await;
}

/// Checks that the checksums of the copies add up to that of the log.
async fn check_checksum_sum(cluster: &mut Cluster) {
    cluster.check_all_copies(NOTES).await;
    let snapshot = cluster.pin_reference(cluster.get_timestamp());
    let terms = snapshot.list_tables().flat_map(|table| {
        let rows = table.read_rows(table.scan_slots());
        rows.map(move |(_, row)| row.compute_checksum_term(table.get_collection().id))
    });
    let sums = wait_until("each copy has a new checksum", || {
        (0..50).for_each(|_| drop(cluster.append(Vec::new())));
        cluster.apply_log(0);
        let sums = cluster.copies.values().map(|copy| {
            let newest = *copy.list_checksums().1.first()?;
            (newest.timestamp >= snapshot.get_timestamp().0).then_some(newest.rows)
        });
        sums.collect::<Option<Vec<_>>>()
    });
    assert_eq!(
        sums.await.into_iter().fold(0, u64::wrapping_add),
        terms.fold(0, u64::wrapping_add)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_checksums_of_overlapping_shards_add_up_to_the_log() {
    let mut cluster = Cluster::new(1, PublisherOptions::default(), History::default());
    cluster.commit(encode_creation(DIMENSION));
    cluster.commit(encode_upserts(0..300, DIMENSION, 0));
    let keys = cluster.add_layout(cluster.train_overlapping_layout(NOTES));
    keys.iter().for_each(|&key| cluster.start_copy(key));
    check_checksum_sum(&mut cluster).await;
    let row_counts = cluster
        .copies
        .values()
        .map(|copy| copy.get_status().row_count);
    assert!(row_counts.sum::<u64>() > 310);

    // The copy continues from its files with the recent changes, and then with a snapshot.
    for (team, needs_snapshot) in [(1, false), (2, true)] {
        cluster.stop_copy(keys[0]).await;
        cluster.commit(encode_upserts(100..200, DIMENSION, team));
        if needs_snapshot {
            cluster.restart_publisher(0);
        }
        cluster.start_copy(keys[0]);
        check_checksum_sum(&mut cluster).await;
    }
    for command in [
        encode_team_deletion(2),
        encode(NOTES, Operation::DropCollection),
    ] {
        cluster.commit(command);
        check_checksum_sum(&mut cluster).await;
    }
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_purge_waits_for_the_deletes_at_the_end_of_a_snapshot() {
    let mut cluster = Cluster::new(1, get_small_options(), History::default());
    cluster.commit(encode_creation(DIMENSION));
    let timestamps = Vec::from_iter(
        (0..5_000)
            .step_by(10)
            .map(|start| cluster.commit(encode_upserts(start..start + 10, DIMENSION, 1))),
    );
    let key = cluster.add_layout(Layout::new(1, 1))[0];
    *cluster.network.failure_timestamp.lock() = timestamps[0];
    cluster.start_copy(key);
    let copy = &cluster.copies[&key];
    wait_until("the copy is loaded", || copy.get_engine_status()).await;
    let mut purge = Box::pin(copy.purge_files(timestamps[0], Instant::now()));
    let early_result = tokio::time::timeout(Duration::from_secs(2), &mut purge).await;
    assert!(early_result.is_err(), "{early_result:?}");
    *cluster.network.failure_timestamp.lock() = Timestamp::MAX;
    purge.await.unwrap();
    cluster.remove_copies().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_carries_out_a_rename_and_a_rebuild_that_its_snapshot_skips() {
    let mut cluster = create_version_3_cluster();
    let staging_name = &format_staging_name(Default::default(), 0);
    cluster.commit(encode_creation(DIMENSION));
    for command in [
        encode_creation(DIMENSION),
        encode_upserts(0..10_000, DIMENSION, 1),
    ] {
        cluster.commit(encode(
            staging_name,
            Command::decode(&command).unwrap().operation,
        ));
    }
    let key = cluster.add_layout(Layout::new(1, 1))[0];
    cluster.start_copy(key);
    wait_until("all rows are indexed", || {
        cluster.copies[&key].get_engine_status().filter(|status| {
            status.is_ready && status.backlog_rows == 0 && status.inserted_rows >= 10_000
        })
    })
    .await;
    cluster.stop_copy(key).await;
    let commit = RestoreCommit {
        collections: vec![RestoredCollection {
            staging_name,
            name: NOTES,
            row_count: 10_000,
        }],
        is_replacing: true,
    };
    cluster.commit(encode("", Operation::CommitRestore(commit, Vec::new())));
    cluster.commit(encode(NOTES, Operation::SetIndexKind(None)));
    cluster.restart_publisher(0);
    assert!(run_copy_until_indexed(&mut cluster, key).await >= 10_000);
}
