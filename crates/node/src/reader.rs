//! What reads pass through on a node of either role: the gate, the executor and the coordinator.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use tidegate_core::{ClusterVersion, Watermark};
use tidegate_proto::NodeState;
use tidegate_shard::coordinator::Coordinator;

use crate::collection_metrics::RequestCounter;
use crate::counters::Limiter;
use crate::executor::{Executor, Throttle};
use crate::forwarding::Forwarder;
use crate::gate::{Gate, GateSource, WAIT_QUEUE_CAPACITY};
use crate::sharded::LinkSettings;
use crate::{NodeConfig, NodeMetrics};

/// Forwarded reads that each other node may have in flight here. At a round trip of 10 ms this
/// carries 25,000 reads a second from one node.
const FORWARD_CREDIT: u32 = 256;
/// Time constant of the smoothed read rate.
const RATE_SMOOTHING: Duration = Duration::from_millis(500);
/// The interactive searches that a node has in flight to shards, for each of its threads. At the
/// rate that a saturated core answers, they take about 35 ms.
const THROTTLE_PERMITS_PER_THREAD: usize = 96;
/// All searches that a node coordinates at once, queued and waiting ones included.
const COORDINATED_SEARCHES_PER_THREAD: usize = 1024;

/// Admits, executes and counts the reads of one node.
pub(crate) struct Reader<S> {
    pub(crate) node_id: String,
    pub(crate) gate: Gate<S>,
    pub(crate) forwarder: Forwarder,
    pub(crate) coordinator: Coordinator,
    pub(crate) links: Arc<LinkSettings>,
    pub(crate) coordinated_searches: Limiter,
    pub(crate) throttle: Throttle,
    /// Subqueries of other nodes' searches that wait for their watermark.
    pub(crate) waiting_subqueries: Limiter,
    pub(crate) executor: Arc<Executor>,
    pub(crate) request_counter: RequestCounter,
}

/// The state of the measurement behind [`Reader::get_reads_per_second`].
pub(crate) struct RateSample {
    taken_at: Instant,
    admitted_reads: u64,
    reads_per_second: f64,
}

impl Default for RateSample {
    fn default() -> Self {
        Self {
            taken_at: Instant::now(),
            admitted_reads: 0,
            reads_per_second: 0.0,
        }
    }
}

impl<S: GateSource> Reader<S> {
    pub(crate) fn start(
        config: &NodeConfig,
        source: S,
        forwarder: Forwarder,
        links: Arc<LinkSettings>,
    ) -> io::Result<Self> {
        Ok(Self {
            node_id: config.format_node_id(),
            gate: Gate::new(source),
            forwarder,
            coordinator: Coordinator::default(),
            request_counter: RequestCounter::default(),
            links,
            coordinated_searches: Limiter::new(
                config.thread_count * COORDINATED_SEARCHES_PER_THREAD,
            ),
            throttle: Throttle::new(config.thread_count * THROTTLE_PERMITS_PER_THREAD),
            waiting_subqueries: Limiter::new(WAIT_QUEUE_CAPACITY),
            executor: Arc::new(Executor::start(
                config.format_node_id(),
                config.thread_count,
            )?),
        })
    }

    /// Stops the requests to the nodes `node_ids`, for fault injection.
    pub(crate) fn set_blocked_nodes(&self, node_ids: Vec<String>) {
        self.links.set_blocked_nodes(node_ids.clone());
        self.forwarder.set_blocked_nodes(node_ids);
    }

    pub(crate) fn get_metrics(&self) -> NodeMetrics {
        NodeMetrics {
            reads_shed: self.executor.shed_reads.get(),
            worker_queue_length: self.executor.get_queue_length(),
            coordinated_search_count: self.coordinated_searches.get_count(),
            coordinator: self.coordinator.get_metrics(),
            ..self.gate.get_metrics()
        }
    }

    pub(crate) fn build_state(
        &self,
        leader_id: Option<String>,
        is_ready: bool,
        watermark: Watermark,
    ) -> NodeState {
        // Each queued read takes one credit away, so a busy node attracts less forwarded load.
        let queue_length = self.executor.get_queue_length() as u32;
        let waiting_count = self.gate.get_metrics().wait_queue_length;
        let accepts_forwarded_reads = is_ready && !self.executor.is_overloaded();
        NodeState {
            node_id: self.node_id.clone(),
            leader_id,
            is_ready,
            watermark: watermark.to_u64(),
            reads_per_second: self.get_reads_per_second(),
            pending_reads: queue_length
                + (waiting_count + self.coordinated_searches.get_count()) as u32,
            busy_percent: 0,
            active_layout: 0,
            cluster_writes_per_second: 0,
            cluster_id: self.links.get_cluster_id(),
            max_cluster_version: ClusterVersion::CURRENT.to_number(),
            forward_credit: if accepts_forwarded_reads {
                FORWARD_CREDIT.saturating_sub(queue_length)
            } else {
                0
            },
        }
    }

    /// Returns the smoothed rate of admitted reads.
    pub(crate) fn get_reads_per_second(&self) -> u32 {
        self.executor.reads_per_second.load(Ordering::Relaxed)
    }

    /// Updates the rate with the reads since `sample`, which is at least about `interval` old.
    pub(crate) fn measure_read_rate(&self, sample: &mut RateSample, interval: Duration) {
        let now = Instant::now();
        let elapsed = (now - sample.taken_at).max(interval);
        let metrics = self.gate.get_metrics();
        let total = metrics.reads_served + metrics.reads_waited;
        let rate = (total - sample.admitted_reads) as f64 / elapsed.as_secs_f64();
        let weight = elapsed.div_duration_f64(RATE_SMOOTHING).min(1.0);
        *sample = RateSample {
            taken_at: now,
            admitted_reads: total,
            reads_per_second: sample.reads_per_second + (rate - sample.reads_per_second) * weight,
        };
        self.executor
            .reads_per_second
            .store(sample.reads_per_second as u32, Ordering::Relaxed);
    }
}
