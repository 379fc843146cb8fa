//! Periodically measures a node's load and lag, and reports them to its peers.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use tidegate_core::Timestamp;
use tidegate_index::EngineStatus;
use tidegate_log::NodeReport;

use crate::LogNode;
use crate::cluster_file::save_cluster_id;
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
        node.write_admission
            .set_index_node_cores(node.sharding.find_min_ingest_cores());

        let replica = &node.replica;
        let watermark = replica.engine.get_watermark();
        if watermark.covers(marker.0) {
            marker = (replica.store.get_applied_timestamp(), now);
        }
        replica.has_shared_backlog.store(
            has_been_ready && is_backlog_shared(replica),
            Ordering::Relaxed,
        );
        let is_ready = replica.is_ready();
        if is_ready
            && !has_been_ready
            && let Some(identity) = replica.log.get_cluster_identity()
        {
            save_cluster_id(identity.cluster_id, node.data_directory.clone());
        }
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
        tidegate_log::host::sleep_until_next_period(INTERVAL).await;
    }
}

/// Returns whether `replica` lags with a large index backlog, and most live voters lag.
fn is_backlog_shared(replica: &Replica) -> bool {
    if replica.get_lag_ms() < MIN_SHARED_LAG_MS {
        return false;
    }
    let mut peers = replica.log.get_peer_reports();
    peers.retain(|peer| peer.is_voter && peer.age < MAX_REPORT_AGE);
    let lagging_peers = peers
        .iter()
        .filter(|peer| peer.report.lag_ms >= MIN_SHARED_LAG_MS);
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
    status
        .indexes
        .into_iter()
        .filter(|index| {
            index.backlog_rows >= MIN_BACKLOG_ROWS && index.watermark.0 > Timestamp::ZERO
        })
        .min_by_key(|index| index.watermark.0)
        .map(|index| index.collection)
}

#[cfg(test)]
mod tests {
    use tidegate_log::Member;
    use tidegate_proto::{BuildVersion, HeartbeatRequest, IndexNodeReport};

    use super::*;
    use crate::{NodeConfig, NodeRole};

    #[tokio::test(flavor = "multi_thread")]
    async fn bulk_writes_follow_the_rate_that_an_index_node_reports() {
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
            log_retention_bytes: None,
            deleted_data_retention: NodeConfig::DEFAULT_DELETED_DATA_RETENTION,
            is_standby: false,
            member_timeout: NodeConfig::DEFAULT_MEMBER_TIMEOUT,
            forwarding: Default::default(),
            shard_api_key: None,
        };
        let node = LogNode::start(config, Default::default()).await.unwrap();
        for ingest_cores in [Some(0.5), None] {
            let request = HeartbeatRequest {
                report: Some(IndexNodeReport {
                    node_id: "i0".to_owned(),
                    url: url.clone(),
                    zone: "a".to_owned(),
                    ingest_cores,
                    build: Some(BuildVersion::get_current()),
                    ..Default::default()
                }),
                ..Default::default()
            };
            let deadline = Instant::now() + Duration::from_secs(60);
            while node.write_admission.find_ingest_cores() != ingest_cores.map(f64::from) {
                let response = node.sharding.topology.answer_heartbeat(request.clone());
                let error = response.await.err();
                assert!(
                    Instant::now() < deadline,
                    "the rate is not {ingest_cores:?}; heartbeat error: {error:?}"
                );
                tokio::time::sleep(INTERVAL).await;
            }
        }
    }
}
