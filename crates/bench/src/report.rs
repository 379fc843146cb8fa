//! Turns the records of a run into figures and a verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use crate::args::Protocol;
use crate::record::Record;
use crate::resources::ProcessUse;
use crate::statistics::{Interval, LATENCY_TARGET};
use crate::vectors::Vectors;
use crate::verify::{History, compute_recalls};

const MAX_FAILURE_FRACTION: f64 = 0.001;
const MIN_RECALL: f64 = 0.95;
const MIN_SAMPLES_PER_WINDOW: u64 = 1000;

/// Figures of the requests that were scheduled in a range of seconds. Latencies are those of
/// successful requests.
#[derive(Debug, Serialize)]
struct Figures {
    searches_per_second: f64,
    writes_per_second: f64,
    /// Searches answered within the latency target.
    on_time_searches_per_second: f64,
    on_time_writes_per_second: f64,
    search_p50_ms: f64,
    search_p99_ms: f64,
    search_p999_ms: f64,
    write_p50_ms: f64,
    write_p99_ms: f64,
    write_max_ms: f64,
    failed_requests: u64,
    failure_fraction: f64,
    /// Failed and late requests by their cause.
    causes: BTreeMap<String, u64>,
    /// The longest stall of the load generator.
    send_delay_max_ms: f64,
    /// Absent without samples.
    recall_at_10: Option<f64>,
    recall_samples: u64,
}

#[derive(Debug, Serialize)]
struct Window {
    start_second: u32,
    passed: bool,
    #[serde(flatten)]
    figures: Figures,
    served_by: BTreeMap<String, u64>,
}

#[derive(Debug, Serialize)]
struct Second {
    second: u32,
    #[serde(flatten)]
    figures: Figures,
}

#[derive(Debug, Serialize)]
struct ServerUse {
    server_cores: f64,
    server_cores_per_replica: f64,
    /// Present only without writes, when all CPU time belongs to searches.
    #[serde(skip_serializing_if = "Option::is_none")]
    server_cpu_us_per_search: Option<f64>,
    /// On each replica. Present only without searches.
    #[serde(skip_serializing_if = "Option::is_none")]
    server_cpu_us_per_write: Option<f64>,
    /// Resident memory of one replica, divided by the row count.
    server_memory_bytes_per_row: f64,
    server_processes: Vec<ProcessUse>,
}

/// How long the rows took to load and to become searchable on every replica.
#[derive(Clone, Copy, Debug, Serialize)]
pub(crate) struct LoadFigures {
    pub load_seconds: f64,
    pub load_rows_per_second: f64,
    pub load_write_max_ms: f64,
}

#[derive(Debug, Serialize)]
pub(crate) struct Report {
    passed: bool,
    #[serde(flatten)]
    figures: Figures,
    pub promise_violations: u64,
    violations_by_promise: BTreeMap<String, u64>,
    violation_examples: Vec<String>,
    unchecked_hits: u64,
    failures: BTreeMap<String, u64>,
    retries: u64,
    hedges: u64,
    served_by: BTreeMap<String, u64>,
    protocol: Protocol,
    rows: u32,
    dimension: u32,
    duration_seconds: u32,
    offered_searches_per_second: f64,
    offered_writes_per_second: f64,
    load_generator_cores: f64,
    #[serde(flatten)]
    pub load: Option<LoadFigures>,
    #[serde(flatten)]
    server: Option<ServerUse>,
    windows: Vec<Window>,
    series: Vec<Second>,
}

impl Figures {
    /// `recalls` holds the second and recall of every sample of the run.
    fn new(interval: &Interval, seconds: &Range<u32>, recalls: &[(u32, f64)]) -> Self {
        let get_rate = |count: u64| count as f64 / seconds.len() as f64;
        let (recall_sum, recall_samples) = recalls
            .iter()
            .filter(|(second, _)| seconds.contains(second))
            .fold((0.0, 0), |(sum, count), (_, recall)| {
                (sum + recall, count + 1)
            });
        let (searches, writes) = (&interval.searches, &interval.writes);
        Self {
            searches_per_second: get_rate(searches.get_count()),
            writes_per_second: get_rate(writes.get_count()),
            on_time_searches_per_second: get_rate(searches.count_on_time()),
            on_time_writes_per_second: get_rate(writes.count_on_time()),
            search_p50_ms: searches.get_quantile_ms(0.5),
            search_p99_ms: searches.get_quantile_ms(0.99),
            search_p999_ms: searches.get_quantile_ms(0.999),
            write_p50_ms: writes.get_quantile_ms(0.5),
            write_p99_ms: writes.get_quantile_ms(0.99),
            write_max_ms: writes.get_quantile_ms(1.0),
            failed_requests: interval.count_failures(),
            failure_fraction: interval.count_failures() as f64
                / interval.count_requests().max(1) as f64,
            causes: interval.causes.clone(),
            send_delay_max_ms: interval.max_send_delay.as_secs_f64() * 1000.0,
            recall_at_10: (recall_samples > 0).then(|| recall_sum / recall_samples as f64),
            recall_samples,
        }
    }

    fn meets_targets(&self, search_count: u64) -> bool {
        self.search_p99_ms.max(self.write_p99_ms) <= LATENCY_TARGET.as_millis() as f64
            && self.failure_fraction <= MAX_FAILURE_FRACTION
            && self.recall_samples >= MIN_SAMPLES_PER_WINDOW.min(search_count)
            && self.recall_at_10.is_none_or(|recall| recall >= MIN_RECALL)
    }
}

impl ServerUse {
    fn new(records: &[Record], figures: &Figures) -> Option<Self> {
        let mut lists = records.iter().map(|record| &record.resources.servers);
        let processes = lists.find(|processes| !processes.is_empty())?;
        let replicas: BTreeSet<_> = processes.iter().map(|process| process.replica).collect();
        let replica_count = replicas.len() as f64;
        let cores: f64 = processes.iter().map(|process| process.cores).sum();
        let memory_bytes: u64 = processes.iter().map(|process| process.memory_bytes).sum();
        let (search_rate, write_rate) = (figures.searches_per_second, figures.writes_per_second);
        let row_count = f64::from(records[0].settings.data.row_count);
        Some(Self {
            server_cores: cores,
            server_cores_per_replica: cores / replica_count,
            server_cpu_us_per_search: (write_rate == 0.0 && search_rate > 0.0)
                .then(|| cores * 1e6 / search_rate),
            server_cpu_us_per_write: (search_rate == 0.0 && write_rate > 0.0)
                .then(|| cores * 1e6 / write_rate / replica_count),
            server_memory_bytes_per_row: memory_bytes as f64 / replica_count / row_count,
            server_processes: processes.clone(),
        })
    }
}

impl Report {
    /// Evaluates `records`. Recall needs the writes of all parts, so the report of one part among
    /// several has none and does not pass.
    pub fn new(records: &[Record], vectors: &Vectors) -> Self {
        let settings = &records[0].settings;
        let share = records.len() as f64 / f64::from(records[0].part.count);
        let is_complete = records.len() == records[0].part.count as usize;
        let parts: Vec<_> = records.iter().map(|record| &record.observations).collect();
        let history = History::new(&parts);
        let violations = history.find_violations(&parts, is_complete.then_some(vectors));
        let mut samples: Vec<_> = parts
            .iter()
            .filter(|_| is_complete)
            .flat_map(|part| &part.samples)
            .collect();
        samples.sort_by_key(|sample| sample.watermark);
        let recalls: Vec<_> = samples
            .iter()
            .map(|sample| sample.second)
            .zip(compute_recalls(&history, vectors, &samples))
            .collect();

        let summarize = |seconds: Range<u32>| {
            let indexes = seconds.start as usize..seconds.end as usize;
            let intervals = records
                .iter()
                .flat_map(|record| &record.seconds[indexes.clone()]);
            let interval = Interval::merge_all(intervals);
            (Figures::new(&interval, &seconds, &recalls), interval)
        };
        let windows: Vec<_> = settings
            .iter_windows()
            .map(|seconds| {
                let (figures, interval) = summarize(seconds.clone());
                Window {
                    start_second: seconds.start,
                    passed: figures.meets_targets(interval.searches.get_count()),
                    figures,
                    served_by: interval.served_by,
                }
            })
            .collect();
        let series = (0..settings.duration_seconds).map(|second| Second {
            second,
            figures: summarize(second..second + 1).0,
        });
        let (figures, total) = summarize(0..settings.duration_seconds);
        let promise_violations = violations.count_by_promise.values().sum();
        Self {
            passed: promise_violations == 0 && windows.iter().all(|window| window.passed),
            server: ServerUse::new(records, &figures),
            figures,
            promise_violations,
            violations_by_promise: violations.count_by_promise,
            violation_examples: violations.examples,
            unchecked_hits: parts.iter().map(|part| part.unchecked_hit_count).sum(),
            failures: total.failures,
            retries: records.iter().map(|record| record.retry_count).sum(),
            hedges: records.iter().map(|record| record.hedge_count).sum(),
            served_by: total.served_by,
            protocol: settings.protocol,
            rows: settings.data.row_count,
            dimension: settings.data.dimension,
            duration_seconds: settings.duration_seconds,
            offered_searches_per_second: settings.search_rate * share,
            offered_writes_per_second: settings.write_rate * share,
            load_generator_cores: records
                .iter()
                .map(|r| r.resources.load_generator_cores)
                .sum(),
            load: None,
            windows,
            series: series.collect(),
        }
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:>10.0} {:>8.2} {:>8.2} {:>8.2} {:>9.0} {:>8.2} {:>8.2} {:>8} {:>7}",
            self.searches_per_second,
            self.search_p50_ms,
            self.search_p99_ms,
            self.search_p999_ms,
            self.writes_per_second,
            self.write_p50_ms,
            self.write_p99_ms,
            self.failed_requests,
            self.recall_at_10
                .map_or("-".to_owned(), |recall| format!("{recall:.4}")),
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |passed| if passed { "passed" } else { "FAILED" };
        writeln!(
            formatter,
            "second searches/s   p50 ms   p99 ms p99.9 ms  writes/s   p50 ms   p99 ms failures  recall"
        )?;
        for window in &self.windows {
            let verdict = describe(window.passed);
            writeln!(
                formatter,
                "{:>6} {} {verdict}",
                window.start_second, window.figures
            )?;
        }
        writeln!(
            formatter,
            "   all {} {}\n",
            self.figures,
            describe(self.passed)
        )?;
        writeln!(formatter, "searches by node: {:?}", self.served_by)?;
        writeln!(formatter, "failures: {:?}", self.failures)?;
        for (cause, count) in &self.figures.causes {
            writeln!(formatter, "{count:>10} {cause}")?;
        }
        writeln!(
            formatter,
            "retries: {}, hedges: {}",
            self.retries, self.hedges
        )?;
        writeln!(
            formatter,
            "load generator: {:.2} cores, at most {:.0} ms late",
            self.load_generator_cores, self.figures.send_delay_max_ms
        )?;
        if let Some(server) = &self.server {
            writeln!(
                formatter,
                "servers: {:.2} cores, {:.2} per replica; {:.0} bytes per row",
                server.server_cores,
                server.server_cores_per_replica,
                server.server_memory_bytes_per_row
            )?;
            for (kind, cost) in [
                ("search", server.server_cpu_us_per_search),
                ("write and replica", server.server_cpu_us_per_write),
            ] {
                if let Some(microseconds) = cost {
                    writeln!(formatter, "server CPU per {kind}: {microseconds:.1} µs")?;
                }
            }
        }
        write!(formatter, "promise violations: {}", self.promise_violations)?;
        self.violation_examples
            .iter()
            .try_for_each(|example| write!(formatter, "\n  {example}"))
    }
}
