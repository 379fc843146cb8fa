//! Writes, timestamps, freshness, gossip and failover.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::future::join_all;
use tidegate_core::command::{MetadataUpdate, Operation};
use tidegate_core::{Command, ErrorCode, Timestamp, Watermark};
use tidegate_log::{LogFaults, NodeReport};
use tidegate_store::{ChangeBatch, ChangeListener};

use crate::harness::*;

#[tokio::test]
async fn a_node_without_seeds_founds_a_cluster_once_and_keeps_its_writes() {
    let cluster = Cluster::create(1, |config| config.seed_urls.clear()).await;
    let node = &cluster.nodes[0];
    node.start();
    node.commit(encode_create_collection()).await;
    let first_timestamp = node.upsert("a").await;
    let identity = node.get_log().get_cluster_identity().unwrap();
    node.get_log().shutdown().await;
    node.stop();

    node.start();
    assert!(node.upsert("b").await > first_timestamp);
    assert!(node.has_row("a"));
    assert_eq!(node.get_log().get_cluster_identity(), Some(identity));
}

#[tokio::test]
async fn concurrent_writes_on_every_node_get_their_own_results() {
    let cluster = Cluster::start(3, |_| {}).await;
    let deadline = Instant::now() + TIMEOUT;
    let writes = (0..3000).map(|number| {
        let node = &cluster.nodes[number % 3];
        async move {
            let id = format!("row-{number}");
            (node.commit(encode_write(&[&id], &[])).await, id)
        }
    });
    let invalid = cluster.nodes[1]
        .get_log()
        .propose("invalid".into(), deadline);
    let results = join_all(writes).await;
    assert_eq!(invalid.await.unwrap_err().code, ErrorCode::InvalidArgument);

    cluster.wait_until_converged().await;
    let snapshot = cluster.nodes[2].get_running().unwrap().store.pin_latest();
    let table = snapshot.find_table(COLLECTION).unwrap();
    for (timestamp, id) in &results {
        let row = table.get_row(table.find_by_id(id).unwrap()).unwrap();
        assert_eq!(row.commit_timestamp, *timestamp);
    }
    let timestamps: BTreeSet<_> = results.iter().map(|(timestamp, _)| timestamp).collect();
    assert_eq!(timestamps.len(), results.len());
}

#[tokio::test]
async fn writes_survive_the_loss_of_the_leader_and_a_follower() {
    let cluster = Cluster::start(5, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let first_timestamp = cluster.nodes[order[1]].upsert("a").await;
    cluster.nodes[order[0]].stop();
    cluster.nodes[order[1]].stop();
    assert!(cluster.nodes[order[2]].upsert("b").await > first_timestamp);
    cluster.wait_until_converged().await;
    assert!(cluster.nodes[order[4]].has_row("a"));
}

#[tokio::test]
async fn a_leader_that_shuts_down_keeps_its_writes_and_refuses_later_ones() {
    let cluster = Cluster::start(3, |_| {}).await;
    let leader = &cluster.nodes[cluster.order_by_leadership().await[0]];
    let log = leader.get_log();
    let deadline = Instant::now() + TIMEOUT;
    let write = log.propose(encode_write(&["a"], &[]), deadline);
    log.shutdown().await;
    let result = write.await;
    let late_write = log.propose(encode_write(&["b"], &[]), deadline);
    assert_eq!(late_write.await.unwrap_err().code, ErrorCode::Unavailable);
    drop(log);
    leader.stop();
    let successor = &cluster.nodes[cluster.order_by_leadership().await[0]];
    cluster.wait_until_converged().await;
    // Load can depose the leader before the write commits.
    match result.map_err(|error| error.code) {
        Ok(_) => assert!(successor.has_row("a")),
        Err(ErrorCode::Unavailable) => assert!(!successor.has_row("a")),
        Err(code) => assert_eq!(code, ErrorCode::OutcomeUnknown),
    }
    assert!(!successor.has_row("b"));
}

#[tokio::test]
async fn a_sole_voter_that_shuts_down_commits_its_queued_write() {
    let cluster = Cluster::start_first_alone(1).await;
    let (node, log) = (&cluster.nodes[0], cluster.nodes[0].get_log());
    let write = log.propose(encode_write(&["a"], &[]), Instant::now() + TIMEOUT);
    log.shutdown().await;
    write.await.unwrap();
    drop(log);
    node.stop();
    node.start();
    wait_until("the row", || node.has_row("a")).await;
}

#[tokio::test]
async fn an_isolated_leader_neither_commits_nor_confirms() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let (old_leader, follower) = (&cluster.nodes[order[0]], &cluster.nodes[order[1]]);
    let log = old_leader.get_log();
    old_leader.block_peers(0..3);
    let isolated_at = Instant::now();
    let confirmation = log.confirm_commit_timestamp(isolated_at + OBSERVATION_PERIOD);
    let (write, confirmation) = tokio::join!(old_leader.try_upsert("lost"), confirmation);
    assert!(write.is_err());
    assert_eq!(confirmation.unwrap_err().code, ErrorCode::NotReady);
    assert_eq!(log.get_freshness_floor(isolated_at.elapsed() / 2), None);
    assert!(log.get_freshness_floor(TIMEOUT).is_some());

    let timestamp = follower.upsert("kept").await;
    wait_until("the leader to give up", || log.get_leader().is_none()).await;
    let error = old_leader.try_upsert("refused").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);

    old_leader.block_peers([]);
    assert!(
        log.confirm_commit_timestamp(Instant::now() + TIMEOUT)
            .await
            .unwrap()
            >= timestamp
    );
    cluster.wait_until_converged().await;
    assert!(old_leader.has_row("kept"));
    assert!(!old_leader.has_row("refused"));
}

#[tokio::test]
async fn a_leader_with_a_wrong_clock_does_not_move_timestamps() {
    let cluster = Cluster::start(3, |_| {}).await;
    let read_clock = || {
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap();
        Timestamp::from_unix_millis(unix_time.as_millis() as u64)
    };
    let mut previous = Timestamp::ZERO;
    for clock_offset_ms in [3_600_000, -3_600_000, 0] {
        let leader = &cluster.nodes[cluster.order_by_leadership().await[0]];
        leader.get_log().set_faults(LogFaults {
            clock_offset_ms,
            ..LogFaults::default()
        });
        let timestamp = leader.upsert("a").await;
        assert!(timestamp > previous);
        assert!(timestamp.saturating_duration_since(read_clock()) < TIMEOUT);
        assert!(read_clock().saturating_duration_since(timestamp) < TIMEOUT);
        previous = timestamp;
        leader.get_log().set_faults(LogFaults::default());
        leader.get_log().hand_over_leadership().await;
    }
}

#[tokio::test]
async fn a_leader_whose_acknowledgements_are_late_resigns() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    cluster.nodes[order[0]].get_log().set_faults(LogFaults {
        peer_delay: Duration::from_millis(512),
        ..LogFaults::default()
    });
    let follower = &cluster.nodes[order[1]];
    let is_replaced = || {
        follower
            .get_log()
            .get_leader()
            .is_some_and(|l| l as usize != order[0])
    };
    wait_until("another leader", is_replaced).await;
    follower.upsert("a").await;
}

/// Blocks each apply while the test holds the lock.
struct BlockingListener(Arc<tokio::sync::Mutex<()>>);

impl ChangeListener for BlockingListener {
    fn on_changes(&self, _: &ChangeBatch) {
        // An apply on the log's thread would stop the heartbeats too, which is another failure.
        while std::thread::current().name() != Some("log") && self.0.try_lock().is_err() {
            std::thread::sleep(Duration::from_millis(5));
        }
    }

    fn on_reset(&self) {}
}

#[tokio::test]
async fn a_leader_whose_apply_is_stalled_resigns() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let [leader, follower] = [0, 1].map(|i| cluster.nodes[order[i]].get_running().unwrap());
    let lock = Arc::new(tokio::sync::Mutex::new(()));
    let _subscription = leader
        .store
        .subscribe(Arc::new(BlockingListener(lock.clone())));
    let _guard = lock.lock().await;
    let deadline = Instant::now() + TIMEOUT;
    // Creating a collection is never applied on the log's thread.
    drop(leader.log.propose(encode_create_collection(), deadline));
    let is_replaced = || {
        follower.log.set_local_report(NodeReport {
            watermark: Watermark(follower.store.get_applied_timestamp()),
            ..NodeReport::default()
        });
        follower
            .log
            .get_leader()
            .is_some_and(|leader| leader as usize != order[0])
    };
    wait_until("another leader", is_replaced).await;
    cluster.nodes[order[1]].upsert("a").await;
}

#[tokio::test]
async fn a_lagging_follower_still_accepts_writes() {
    let cluster = Cluster::start(3, |_| {}).await;
    let follower = &cluster.nodes[cluster.order_by_leadership().await[1]];
    follower.get_log().set_faults(LogFaults {
        log_delivery_delay: Duration::from_secs(3600),
        ..LogFaults::default()
    });
    let timestamp = follower.upsert("a").await;
    let confirmed = follower
        .get_log()
        .confirm_commit_timestamp(Instant::now() + TIMEOUT)
        .await;
    assert!(confirmed.unwrap() >= timestamp);
    assert!(!follower.has_row("a"));
}

#[tokio::test]
async fn reports_reach_followers_and_a_lagging_majority_refuses_writes() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let observer = &cluster.nodes[order[2]];
    let log = observer.get_log();
    let report = NodeReport {
        watermark: Watermark(Timestamp(7)),
        is_index_behind: true,
        ..NodeReport::default()
    };
    let count_reports = || {
        log.get_peer_reports()
            .iter()
            .filter(|p| p.report == report)
            .count()
    };

    cluster.nodes[order[1]].get_log().set_local_report(report);
    wait_until("one report", || count_reports() == 1).await;
    observer.upsert("a").await;

    cluster.nodes[order[0]].get_log().set_local_report(report);
    wait_until("two reports", || count_reports() == 2).await;
    log.set_local_report(NodeReport::default());
    assert_eq!(
        observer.try_upsert("b").await.unwrap_err().code,
        ErrorCode::Overloaded
    );
    let set_metadata = Command {
        request_id: None,
        collection: "",
        operation: Operation::SetMetadata(MetadataUpdate {
            key: "map",
            expected_timestamp: Timestamp::ZERO,
            value: Some(b"1"),
        }),
    };
    let result = log.propose(set_metadata.encode().into(), Instant::now() + TIMEOUT);
    result.await.expect("metadata is never throttled");
}

#[tokio::test]
async fn one_lagging_survivor_of_two_refuses_writes() {
    let cluster = Cluster::start(3, |_| {}).await;
    let order = cluster.order_by_leadership().await;
    let [current, lagging, stopped] = [0, 1, 2].map(|index| &cluster.nodes[order[index]]);
    let set_report = |node: &Node, is_index_behind| {
        node.get_log().set_local_report(NodeReport {
            is_ready: true,
            is_index_behind,
            ..NodeReport::default()
        });
    };
    set_report(current, false);
    set_report(stopped, false);
    stopped.stop();
    set_report(lagging, true);
    let is_overloaded = || current.get_log().check_index_backlog().is_err();
    wait_until("the refusal of writes", is_overloaded).await;
    set_report(lagging, false);
    wait_until("the end of the refusal", || !is_overloaded()).await;
    current.upsert("a").await;
}

#[tokio::test]
async fn an_idle_cluster_advances_its_timestamp() {
    let cluster = Cluster::start(3, |_| {}).await;
    let store = cluster.nodes[1].get_running().unwrap().store;
    let timestamp = store.get_applied_timestamp();
    wait_until("a tick", || store.get_applied_timestamp() > timestamp).await;
}
