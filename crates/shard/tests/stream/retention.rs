//! How long a copy keeps its history and its rows.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::FutureExt;
use tidegate_core::Timestamp;
use tidegate_core::command::{Operation, Upsert, Write};
use tidegate_core::limits::DEFAULT_MAX_STALENESS_MS;
use tidegate_index::{ReadTarget, ViewRefusal};
use tidegate_shard::{EvictionPolicy, Layout, PublisherOptions, ShardKey};

use crate::cluster::{Cluster, History, wait_until};
use crate::commands::*;

const DIMENSION: usize = DIMENSIONS[0];
const DELETED_TEAM: u32 = 987_654;

async fn start_cluster(options: PublisherOptions) -> (Cluster, ShardKey) {
    let mut cluster = Cluster::new(1, options, History::default());
    cluster.history_duration = Duration::ZERO;
    cluster.commit(encode_creation(DIMENSION));
    cluster.commit(encode_upserts(0..10, DIMENSION, 0));
    let key = cluster.add_layout(Layout::new(1, 1))[0];
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    (cluster, key)
}

/// Starts a copy that has 1,000 rows and keeps an hour of history.
async fn start_cluster_with_long_history(options: PublisherOptions) -> (Cluster, ShardKey) {
    let (mut cluster, key) = start_cluster(options).await;
    cluster.stop_copy(key).await;
    cluster.history_duration = Duration::from_secs(3_600);
    cluster.commit(encode_upserts(0..1000, DIMENSION, 1));
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    (cluster, key)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_serves_every_timestamp_within_the_default_staleness() {
    let (mut cluster, key) = start_cluster(PublisherOptions::default()).await;
    let (timestamp, start_time) = (cluster.get_timestamp(), Instant::now());
    let max_staleness = Duration::from_millis(DEFAULT_MAX_STALENESS_MS.into());
    while start_time.elapsed() < max_staleness {
        cluster.commit(encode_upserts(0..10, DIMENSION, 1));
        tokio::time::sleep(Duration::from_millis(100)).await;
        assert!(cluster.check_copy(key, NOTES, timestamp) || start_time.elapsed() >= max_staleness);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_must_not_be_evicted_serves_while_it_waits_for_memory() {
    let (mut cluster, key) = start_cluster(PublisherOptions::default()).await;
    let timestamp = cluster.get_timestamp();
    cluster.copies[&key].set_eviction_policy(EvictionPolicy::Never);
    cluster
        .network
        .is_memory_exhausted
        .store(true, Ordering::Relaxed);
    cluster.commit(encode_upserts(10..20, DIMENSION, 0));
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(cluster.check_copy(key, NOTES, timestamp));
    cluster.stop_copy(key).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_is_low_on_memory_drops_only_a_large_history() {
    let (mut cluster, key) = start_cluster_with_long_history(PublisherOptions::default()).await;
    let timestamp = cluster.get_timestamp();
    cluster.network.is_memory_low.store(true, Ordering::Relaxed);
    for _ in 0..20 {
        cluster.commit(encode_upserts(0..1, DIMENSION, 2));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    assert!(cluster.check_copy(key, NOTES, timestamp));
    cluster.commit(encode_upserts(0..1000, DIMENSION, 2));
    wait_until_released(&mut cluster, key, timestamp).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_that_is_low_on_memory_drops_the_history_of_a_few_large_rows() {
    let (mut cluster, key) = start_cluster_with_long_history(PublisherOptions::default()).await;
    let timestamp = cluster.get_timestamp();
    let attributes = format!(r#"{{"text":"{}"}}"#, "x".repeat(40_000));
    for _ in 0..30 {
        let write = Write {
            upserts: vec![Upsert::new("large", &[0.5; DIMENSION], &attributes)].into(),
            ..Write::default()
        };
        cluster.commit(encode(NOTES, Operation::from_write(write)));
    }
    // The writes of `wait_until_released` stay below 1/16 of this row count.
    cluster.commit(encode_upserts(1000..6000, DIMENSION, 1));
    cluster.check_all_copies(NOTES).await;
    assert!(cluster.check_copy(key, NOTES, timestamp));
    cluster.network.is_memory_low.store(true, Ordering::Relaxed);
    wait_until_released(&mut cluster, key, timestamp).await;
}

/// Overwrites one row, at most 300 times, until the copy `key` no longer serves `timestamp`.
async fn wait_until_released(cluster: &mut Cluster, key: ShardKey, timestamp: Timestamp) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while cluster.check_copy(key, NOTES, timestamp) {
        assert!(Instant::now() < deadline, "the copy kept its history");
        cluster.commit(encode_upserts(0..1, DIMENSION, 2));
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Deletes 1,000 rows, and asserts that the copy still serves the timestamp before that.
async fn check_large_delete(options: PublisherOptions) {
    let (mut cluster, key) = start_cluster_with_long_history(options).await;
    let timestamp = cluster.get_timestamp();
    cluster.commit(encode_team_deletion(1));
    cluster.check_all_copies(NOTES).await;
    assert!(
        cluster.check_copy(key, NOTES, timestamp),
        "the copy lost its history"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_keeps_serving_through_a_write_that_exceeds_the_queue() {
    let options = PublisherOptions {
        max_queued_rows: 100,
        ..PublisherOptions::default()
    };
    check_large_delete(options).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_copy_keeps_serving_through_a_write_that_exceeds_the_ring() {
    let options = PublisherOptions {
        ring_bytes: 4 << 10,
        ..PublisherOptions::default()
    };
    check_large_delete(options).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_current_copy_serves_its_last_timestamp_during_a_snapshot() {
    let options = PublisherOptions {
        ring_bytes: 4 << 10,
        response_bytes: 1 << 10,
        ..PublisherOptions::default()
    };
    let (mut cluster, key) = start_cluster_with_long_history(options).await;
    wait_until("the copy is ready", || {
        cluster.copies[&key].is_ready().then_some(())
    })
    .await;
    let base = cluster.get_timestamp();
    // The transfer stops after its first batch.
    *cluster.network.failure_timestamp.lock() = base.next();
    let commands = [0..500, 0..250].map(|ids| encode_upserts(ids, DIMENSION, 2));
    let incomplete = cluster.append(commands.into())[0].clone().unwrap();
    cluster.append(vec![encode_upserts(1000..1001, DIMENSION, 2)]);
    cluster.apply_log(0);
    let copy = &cluster.copies[&key];
    wait_until("the copy has applied a batch", || {
        let view = copy.open_view_at(
            ReadTarget::Rows(NOTES),
            History::default().identity,
            incomplete,
        );
        matches!(view, Err(ViewRefusal::Expired)).then_some(())
    })
    .await;
    assert_eq!((copy.is_ready(), copy.get_watermark().0), (true, base));
    assert!(cluster.check_copy(key, NOTES, base));

    *cluster.network.failure_timestamp.lock() = Timestamp::MAX;
    cluster.check_all_copies(NOTES).await;
    assert!(!cluster.check_copy(key, NOTES, incomplete));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_last_copy_takes_rows_until_its_memory_is_critical() {
    let (mut cluster, key) = start_cluster(PublisherOptions::default()).await;
    cluster.copies[&key].set_eviction_policy(EvictionPolicy::WhenCritical);
    cluster
        .network
        .is_memory_exhausted
        .store(true, Ordering::Relaxed);
    let timestamp = cluster.commit(encode_upserts(10..20, DIMENSION, 0));
    wait_until("the copy has the rows", || {
        assert!(!cluster.copies[&key].is_evicted());
        cluster.check_copy(key, NOTES, timestamp).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_purge_waits_for_a_copy_that_is_loading() {
    let (mut cluster, key) = start_cluster(PublisherOptions::default()).await;
    cluster.stop_copy(key).await;
    cluster.start_copy(key);
    let purge = cluster.copies[&key].purge_files(cluster.get_timestamp(), Instant::now());
    purge.await.unwrap();
}

/// Restarts a copy whose saved index is ahead of its rows, so the index loads only once
/// `failure_timestamp` is raised. The rows with `DELETED_TEAM` are deleted at the returned timestamp.
async fn start_cluster_with_loading_index() -> (Cluster, ShardKey, Timestamp) {
    let (mut cluster, key) = start_cluster(PublisherOptions::default()).await;
    // A checkpoint would rewrite a segment with less than 1 MiB of live rows.
    cluster.commit(encode_upserts(0..1, DIMENSION, DELETED_TEAM));
    cluster.commit(encode_upserts(1..30_000, DIMENSION, 0));
    cluster.check_all_copies(NOTES).await;
    cluster.stop_copy(key).await;
    cluster.start_copy(key);
    let timestamp = cluster.commit(encode_team_deletion(DELETED_TEAM));
    cluster.check_all_copies(NOTES).await;
    cluster.stop_copy(key).await;
    let directory = cluster.get_copy_directory(key);
    let (row_directory, saved_directory) =
        (directory.join("rows"), directory.with_extension("old"));
    fs::rename(&row_directory, &saved_directory).unwrap();

    cluster.commit(encode_upserts(100..2100, DIMENSION, 1));
    cluster.start_copy(key);
    cluster.check_all_copies(NOTES).await;
    wait_until("all rows are indexed", || {
        cluster.copies[&key]
            .get_engine_status()
            .filter(|status| status.backlog_rows == 0)
    })
    .await;
    cluster.stop_copy(key).await;
    fs::remove_dir_all(&row_directory).unwrap();
    fs::rename(&saved_directory, &row_directory).unwrap();

    *cluster.network.failure_timestamp.lock() = timestamp;
    cluster.start_copy(key);
    let get_status = || cluster.copies[&key].get_engine_status();
    assert!(!wait_until("the rows are loaded", get_status).await.is_ready);
    (cluster, key, timestamp)
}

fn contains_text(path: &Path, text: &str) -> bool {
    match fs::read_dir(path) {
        Ok(mut entries) => entries.any(|entry| contains_text(&entry.unwrap().path(), text)),
        Err(_) => String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).contains(text),
    }
}

#[tokio::test]
async fn a_purge_waits_for_the_indexes_of_a_loaded_copy() {
    let (cluster, key, timestamp) = start_cluster_with_loading_index().await;
    let mut purge = Box::pin(cluster.copies[&key].purge_files(timestamp, Instant::now()));
    let early_result = tokio::time::timeout(Duration::from_millis(500), &mut purge).await;
    assert!(early_result.is_err(), "{early_result:?}");
    *cluster.network.failure_timestamp.lock() = Timestamp::MAX;
    purge.await.unwrap();
}

#[tokio::test]
async fn a_purge_that_times_out_on_the_indexes_still_erases_the_rows() {
    let (cluster, key, timestamp) = start_cluster_with_loading_index().await;
    let (directory, text) = (cluster.get_copy_directory(key), format_team(DELETED_TEAM));
    assert!(contains_text(&directory, &text));
    let mut purge = Box::pin(cluster.copies[&key].purge_files(timestamp, Instant::now()));
    assert!((&mut purge).now_or_never().is_none());
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(600)).await;
    tokio::time::resume();
    let error = purge.await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
    assert!(!contains_text(&directory, &text));
}

#[test]
fn a_purge_fails_if_a_copy_does_not_finish_loading() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_all().max_blocking_threads(1).build();
    runtime.unwrap().block_on(async {
        let mut cluster = Cluster::new(1, PublisherOptions::default(), History::default());
        let key = cluster.add_layout(Layout::new(1, 1))[0];
        // It occupies the only thread that could load the copy.
        let (_sender, receiver) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || receiver.recv());
        cluster.start_copy(key);
        tokio::time::pause();
        let mut purge = Box::pin(cluster.copies[&key].purge_files(Timestamp::ZERO, Instant::now()));
        assert!((&mut purge).now_or_never().is_none());
        tokio::time::advance(Duration::from_secs(600)).await;
        let error = purge.now_or_never().unwrap().unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::TimedOut);
    });
}
