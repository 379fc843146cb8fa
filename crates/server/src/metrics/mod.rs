//! Prometheus metrics. Everything but the request metrics is sampled when it is scraped.

mod health;
mod keys;
mod requests;

use std::sync::atomic::AtomicU64;

use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::Registry;
use tidegate_core::{ClusterVersion, RELEASE_VERSION, Timestamp};
use tidegate_log::{LogStatus, RecoveryCause, format_node_id};
use tidegate_node::{Node, NodeMetrics, RequestKind};
use tidegate_proto::{IndexStatus, NodeRole, StatusResponse};
use tidegate_scheduler::WorkClass;

pub(crate) use self::requests::RequestMetrics;
use crate::service::Service;

type Labels<const N: usize, Value = &'static str> = [(&'static str, Value); N];
type GaugeFamily<L> = Family<L, Gauge<f64, AtomicU64>>;

/// Returns the metrics in the OpenMetrics text format. Those with the label `collection` or `key` can be left out.
pub(crate) fn encode_metrics(service: &Service, has_collections: bool, has_keys: bool) -> String {
    let mut status = service.node.get_status();
    let mut registry = Registry::with_prefix("tidegate");
    service.metrics.register(&mut registry);
    register_node_gauges(&mut registry, service, &status);
    register_gate_metrics(&mut registry, service.node.get_metrics());
    register_disk_counters(&mut registry);
    match has_collections {
        true => register_collection_metrics(&mut registry, &service.node),
        false => status.indexes.clear(),
    }
    if has_keys {
        keys::register_key_metrics(&mut registry, service);
    }
    register_index_gauges(&mut registry, &status);
    health::register_checksum_gauges(&mut registry, &status);
    health::register_role_gauges(&mut registry, &service.node, &status);
    register_versions(&mut registry, &status);
    registry.register(
        "dropped_log_lines",
        "Log lines dropped because standard error was blocked",
        ConstCounter::new(crate::log_queue::get_dropped_line_count()),
    );
    if let Ok(node) = service.node.get_log_node() {
        register_space_gauges(&mut registry, &node.get_space_status());
    }
    if let Ok(log) = service.node.get_log() {
        register_log_gauges(&mut registry, &log.get_status());
    }
    if status.role() != NodeRole::Combined {
        register_coordinator_metrics(&mut registry, service.node.get_metrics());
    }
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry)
        .expect("writing to a String cannot fail");
    text
}

fn register_node_gauges(registry: &mut Registry, service: &Service, status: &StatusResponse) {
    let is_leader = status.leader_id.as_ref() == Some(&status.node_id);
    let voters = status.members.iter().filter(|member| !member.is_learner);
    let gauges: [(&str, &str, f64); _] = [
        (
            "ready",
            "1 if the node serves reads",
            service.is_ready().into(),
        ),
        ("leader", "1 if the node is the leader", is_leader.into()),
        (
            "has_leader",
            "1 if the node has heard from a leader recently",
            status.leader_id.is_some().into(),
        ),
        (
            "members",
            "Replicas in the cluster, except standbys",
            voters.count() as f64,
        ),
        (
            "watermark_lag_seconds",
            "How far the lowest watermark is behind the cluster's commit position",
            health::measure_lag(&service.node).as_secs_f64(),
        ),
        (
            "request_memory_bytes",
            "Size of the large requests in progress",
            service.budget.get_reserved_bytes() as f64,
        ),
        (
            "active_io_threads",
            "I/O threads that connections are assigned to",
            service.pool.get_active_count() as f64,
        ),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_versions(registry: &mut Registry, status: &StatusResponse) {
    let build = Info::new([("release", RELEASE_VERSION)]);
    registry.register("build", "The node's binary", build);
    registry.register(
        "cluster_version",
        "The cluster version in use",
        ConstGauge::new(status.cluster_version),
    );
    registry.register(
        "max_cluster_version",
        "The highest cluster version that the node's binary supports",
        ConstGauge::new(ClusterVersion::CURRENT.to_number()),
    );
}

fn register_space_gauges(registry: &mut Registry, status: &tidegate_node::SpaceStatus) {
    let mut register =
        |name, help, value: f64| registry.register(name, help, ConstGauge::new(value));
    let help = "1 if the node's memory or disk space is too low for more data";
    register("space_alarm", help, status.alarm.is_some().into());
    let help = "The used part of the tightest memory limit";
    register("memory_used_ratio", help, status.memory_used_ratio);
    let help = "Free space for the data directory";
    register(
        "disk_available_bytes",
        help,
        status.available_disk_bytes as f64,
    );
}

fn register_log_gauges(registry: &mut Registry, status: &LogStatus) {
    let round_trips = GaugeFamily::<Labels<1, String>>::default();
    for (&replica, round_trip) in &status.round_trips {
        let labels = [("peer", format_node_id(replica))];
        round_trips
            .get_or_create(&labels)
            .set(round_trip.as_secs_f64());
    }
    let help = "The shortest recent round trip to each member that answers";
    registry.register("peer_round_trip_seconds", help, round_trips);
    let gauges = [
        ("term", "The Raft term", status.term as f64),
        (
            "disk_stalled",
            "1 if a flush of the log does not end",
            (status.recovery_cause == Some(RecoveryCause::DiskStalled)).into(),
        ),
        (
            "log_unapplied_entries",
            "Committed entries that the node has not applied",
            status.unapplied_entry_count as f64,
        ),
        (
            "log_size_bytes",
            "Size of the retained log",
            status.log_bytes as f64,
        ),
        (
            "pending_write_bytes",
            "Size of the writes that wait for their result",
            status.pending_write_bytes as f64,
        ),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
}

fn register_coordinator_metrics(registry: &mut Registry, metrics: NodeMetrics) {
    let counts = metrics.coordinator;
    let events = Family::<Labels<1>, Counter>::default();
    for (event, count) in [
        ("shard_request", counts.shard_requests),
        ("row_request", counts.row_requests),
        ("hedge", counts.hedges),
        ("failover", counts.failovers),
        ("restart", counts.restarts),
    ] {
        events.get_or_create(&[("event", event)]).inc_by(count);
    }
    registry.register(
        "coordinator_events",
        "What the searches over shards that this node coordinates have needed",
        events,
    );
}

fn register_gate_metrics(registry: &mut Registry, metrics: NodeMetrics) {
    let decisions = Family::<Labels<1>, Counter>::default();
    for (decision, count) in [
        ("served", metrics.reads_served),
        ("waited", metrics.reads_waited),
        ("forwarded", metrics.reads_forwarded),
        ("not_ready", metrics.reads_refused),
        ("shed", metrics.reads_shed),
    ] {
        decisions
            .get_or_create(&[("decision", decision)])
            .inc_by(count);
    }
    registry.register(
        "gate_decisions",
        "Reads by what the gate did with them",
        decisions,
    );

    let rates = GaugeFamily::<Labels<1>>::default();
    for class in WorkClass::PACED {
        if let Some(cores) = class.get_rate() {
            rates
                .get_or_create(&[("class", class.get_name())])
                .set(cores);
        }
    }
    registry.register(
        "scheduler_cores",
        "Cores that a class of work may use, while that is limited",
        rates,
    );

    let queues = GaugeFamily::<Labels<1>>::default();
    for (queue, length) in [
        ("watermark", metrics.wait_queue_length),
        ("worker", metrics.worker_queue_length),
        ("shards", metrics.coordinated_search_count),
    ] {
        queues.get_or_create(&[("queue", queue)]).set(length as f64);
    }
    registry.register(
        "read_queue_length",
        "Reads that wait for the watermark, for a worker or for shards",
        queues,
    );
}

fn register_disk_counters(registry: &mut Registry) {
    let disk = tidegate_node::get_disk_statistics();
    for (name, help, count) in [
        (
            "disk_reads",
            "Uncached vectors and attributes that requests have read",
            disk.read_count,
        ),
        (
            "disk_own_row_reads",
            "Those of them in rows that a session token names",
            disk.own_row_read_count,
        ),
        (
            "disk_read_batches",
            "Waits of requests for those reads",
            disk.batch_count,
        ),
        (
            "disk_read_bytes",
            "The size of those reads",
            disk.byte_count,
        ),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
}

fn register_collection_metrics(registry: &mut Registry, node: &Node) {
    let rows = GaugeFamily::<Labels<1, String>>::default();
    let requests = Family::<Labels<2, String>, Counter>::default();
    for (name, metrics) in node.list_collection_metrics() {
        if let Some(row_count) = metrics.row_count {
            rows.get_or_create(&[("collection", name.clone())])
                .set(row_count as f64);
        }
        for (kind, count) in RequestKind::NAMES.into_iter().zip(metrics.request_counts) {
            if count > 0 {
                let labels = [("collection", name.clone()), ("kind", kind.to_owned())];
                requests.get_or_create(&labels).inc_by(count);
            }
        }
    }
    registry.register("collection_rows", "Rows of the collection", rows);
    registry.register(
        "collection_requests",
        "Searches, other reads and writes that named the collection or alias",
        requests,
    );
}

fn register_index_gauges(registry: &mut Registry, status: &StatusResponse) {
    let mut register = |name, help, get_value: &dyn Fn(&IndexStatus) -> Option<f64>| {
        let family = GaugeFamily::<Labels<2, String>>::default();
        for index in &status.indexes {
            if let Some(value) = get_value(index) {
                let collection = index.collection.clone();
                let labels = [("collection", collection), ("index", index.name.clone())];
                family.get_or_create(&labels).set(value);
            }
        }
        registry.register(name, help, family);
    };
    let applied_timestamp = Timestamp(status.applied_timestamp);
    register(
        "index_watermark_lag_seconds",
        "How far the index's watermark is behind the node's row store",
        &|index| {
            Some(
                applied_timestamp
                    .saturating_duration_since(Timestamp(index.watermark))
                    .as_secs_f64(),
            )
        },
    );
    register(
        "index_backlog_rows",
        "Applied rows that the index has yet to take",
        &|index| Some(index.backlog_rows as f64),
    );
    register("index_memory_bytes", "Memory of the index", &|index| {
        Some(index.memory_bytes as f64)
    });
    register(
        "index_sampled_recall",
        "The lowest sampled recall of top-10, large-k and filtered searches",
        &|index| index.sampled_recall.map(f64::from),
    );
    registry.register(
        "index_inserted_rows",
        "Rows inserted into vector indexes; loading a saved index inserts none",
        ConstCounter::new(status.index_inserted_rows),
    );
}
