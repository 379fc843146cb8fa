//! Periodically measures a node's load and lag, and reports them to its peers.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tidegate_core::Timestamp;
use tidegate_index::EngineStatus;
use tidegate_log::NodeReport;

use crate::LogNode;
use crate::reader::RateSample;
use crate::replay::ReplayProgress;
use crate::replica::Replica;

const INTERVAL: Duration = Duration::from_millis(100);
/// The indexes count as behind when an applied entry has not been searchable for this long. It is
/// well below the default read timeout, so a search that follows a bulk write succeeds.
const MAX_INDEX_DELAY: Duration = Duration::from_millis(250);
/// A smaller backlog is no reason to hold up writers, however old it is.
pub(crate) const MIN_BACKLOG_ROWS: u64 = 1000;
/// A replica with this lag shares a backlog. It is well below the lag at which readiness would end.
const MIN_SHARED_LAG_MS: u32 = 1000;
const MAX_REPORT_AGE: Duration = Duration::from_secs(2);

/// Runs until the node is dropped.
pub(crate) async fn run(node: Weak<LogNode>) {
    let mut rate_sample = RateSample::default();
    // An applied timestamp that the watermark has yet to reach, and when it was observed.
    let mut marker = (Timestamp::ZERO, Instant::now());
    let mut has_been_ready = false;
    while let Some(node) = node.upgrade() {
        let now = Instant::now();
        node.reader.measure_read_rate(&mut rate_sample, INTERVAL);
        (node.reader.executor.index_node_reads_per_second)
            .store(node.sharding.get_max_reads_per_second(), Ordering::Relaxed);

        let replica = &node.replica;
        let watermark = replica.engine.get_watermark();
        if watermark.covers(marker.0) {
            marker = (replica.store.get_applied_timestamp(), now);
        }
        (replica.has_shared_backlog).store(
            has_been_ready && is_backlog_shared(replica),
            Ordering::Relaxed,
        );
        let is_ready = replica.is_ready();
        has_been_ready |= is_ready;
        let backlog = if is_ready {
            0
        } else {
            replica.log.get_status().unapplied_entry_count
        };
        let replay = ReplayProgress::update(*node.replay.lock(), backlog, now);
        *node.replay.lock() = replay;
        replica
            .engine
            .set_paused(replay.is_some_and(ReplayProgress::is_long));
        let sharded_backlogs = node.sharding.list_lagging_collections();
        let space = node.get_space_status();
        replica.log.set_local_report(NodeReport {
            space_alarm: space.alarm.map(|(resource, _)| resource),
            is_space_exhausted: space.is_exhausted,
            watermark,
            is_ready,
            is_index_behind: !sharded_backlogs.is_empty()
                || (now - marker.1 > MAX_INDEX_DELAY
                    && replica.engine.get_status().backlog_rows >= MIN_BACKLOG_ROWS),
            lag_ms: replica.get_lag_ms(),
            load: node.reader.get_reads_per_second(),
        });
        record_lagging_collections(&node, now - marker.1 >= INTERVAL, sharded_backlogs);
        drop(node);
        tokio::time::sleep(INTERVAL).await;
    }
}

/// Returns whether `replica` lags with a large index backlog, and most live voters lag.
fn is_backlog_shared(replica: &Replica) -> bool {
    if replica.get_lag_ms() < MIN_SHARED_LAG_MS {
        return false;
    }
    let mut peers = replica.log.get_peer_reports();
    peers.retain(|peer| peer.is_voter && peer.age < MAX_REPORT_AGE);
    let lagging_peers = (peers.iter()).filter(|peer| peer.report.lag_ms >= MIN_SHARED_LAG_MS);
    2 * lagging_peers.count() >= peers.len()
        && replica.engine.get_status().backlog_rows >= MIN_BACKLOG_ROWS
}

/// Collects the collections that have a backlog here or on a shard, until neither this replica nor
/// most are behind.
fn record_lagging_collections(node: &LogNode, is_behind: bool, mut names: BTreeSet<String>) {
    if is_behind || node.replica.log.check_index_backlog().is_err() {
        names.extend(node.lagging_collections.load().iter().cloned());
        names.extend(find_lagging_collection(node.replica.engine.get_status()));
    }
    // A shard is behind without naming a collection, so all are delayed.
    if names.contains("") {
        names.clear();
    }
    node.lagging_collections.store(Arc::new(names));
}

/// Returns the collection with the oldest large backlog. One indexer serves all collections, so
/// that backlog delays the others.
pub(crate) fn find_lagging_collection(status: EngineStatus) -> Option<String> {
    (status.indexes.into_iter())
        .filter(|index| {
            index.backlog_rows >= MIN_BACKLOG_ROWS && index.watermark.0 > Timestamp::ZERO
        })
        .min_by_key(|index| index.watermark.0)
        .map(|index| index.collection)
}

#[cfg(test)]
mod tests {
    use tidegate_log::{LogConfig, Member};
    use tidegate_proto::{BuildVersion, HeartbeatRequest, IndexNodeReport};

    use super::*;
    use crate::{NodeConfig, NodeRole};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_log_node_is_busy_while_an_index_node_has_many_reads() {
        let directory = tempfile::tempdir().unwrap();
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let config = NodeConfig {
            role: NodeRole::Log,
            data_directory: directory.path().to_owned(),
            member: Member {
                replica: 0,
                url: url.clone(),
                zone: "a".to_owned(),
            },
            seed_urls: Vec::new(),
            thread_count: 1,
            cluster_secret: None,
            log_retention_bytes: LogConfig::DEFAULT_RETENTION_BYTES,
            deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
            forwarding: Default::default(),
            shard_api_key: None,
        };
        let node = LogNode::start(config).await.unwrap();
        for (reads_per_second, is_busy) in [(1000, true), (999, false)] {
            let request = HeartbeatRequest {
                report: Some(IndexNodeReport {
                    node_id: "i0".to_owned(),
                    url: url.clone(),
                    zone: "a".to_owned(),
                    reads_per_second,
                    build: Some(BuildVersion {
                        max_cluster_version: 3,
                        ..Default::default()
                    }),
                    ..Default::default()
                }),
                ..Default::default()
            };
            let deadline = Instant::now() + Duration::from_secs(60);
            while node.reader.executor.is_busy() != is_busy {
                let response = node.sharding.topology.answer_heartbeat(request.clone());
                let error = response.await.err();
                assert!(
                    Instant::now() < deadline,
                    "is_busy is not {is_busy} at {reads_per_second} reads/s; heartbeat error: {error:?}"
                );
                tokio::time::sleep(INTERVAL).await;
            }
        }
    }
}
