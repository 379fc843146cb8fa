//! Measures one vector index alone under churn: CPU time for each operation at a given recall.
//!
//! `cargo run --release -p tidegate-index --example index_benchmark -- --turnovers 10 --drift 3`
//!
//! It loads the rows on all cores, then replaces random rows on one thread, as a replica does under
//! a steady load. Insert times include all maintenance, and search times include exact scoring.
//! With `--text-like` no vector is stored, so only the index must fit in memory:
//!
//! `... -- --text-like --rows 200000000 --dimension 768 --queries 1000 --turnovers 0.02 --repeats 1`
//!
//! `engine_bench` measures the same indexes behind the row store and the engine.

mod rows;
mod searches;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use cpu_time::ProcessTime;
use rand::prelude::*;
use rayon::ThreadPool;
use serde::Serialize;
use tidegate_core::Metric;
use tidegate_index::partition::PartitionIndex;
use tidegate_index::slot_set::SlotSet;
use tidegate_index::vector_index::{UpdateContext, VectorIndex};
use tidegate_kernels::InstructionSet;
use tidegate_store::Slot;

use crate::rows::Rows;
use crate::searches::{Effort, QuerySet, SearchReport, measure_searches, time_alternately};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The batch sizes that the engine uses under a steady load and with a backlog.
const STEADY_BATCH_LENGTH: usize = 256;
const BULK_BATCH_LENGTH: usize = 16_384;

/// A load reports its progress each time that it has added this many batches.
const PROGRESS_BATCH_COUNT: usize = 256;

/// With `--text-like`, the warmup uses all threads, and a measurement replaces at most this many rows.
const MAX_SERIAL_REPLACEMENT_COUNT: f64 = 400_000.0;

/// One replica's share of the reference workload, each second. An overwrite counts as an insert
/// and a removal.
const SEARCH_RATE: f64 = 12_500.0;
const INSERT_RATE: f64 = 22_500.0;
const REMOVAL_RATE: f64 = 22_500.0;

#[derive(Parser)]
struct Arguments {
    /// A directory with `base.npy` and `queries.npy`. Churn removes its rows and inserts them again.
    #[arg(long, conflicts_with_all = ["rows", "dimension", "drift", "text_like"])]
    data: Option<PathBuf>,
    /// The number of generated rows. Churn replaces them with new draws.
    #[arg(long, default_value_t = 3_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    /// Replaces each topic once in this many turnovers.
    #[arg(long)]
    drift: Option<f64>,
    /// Computes text-like vectors from the seed whenever they are read. CPU times exclude that work.
    #[arg(long, conflicts_with = "drift")]
    text_like: bool,
    /// Loads the rows cluster by cluster.
    #[arg(long)]
    sorted: bool,
    /// Announces all rows before the first is inserted, as a rebuild does. Otherwise they arrive as a stream.
    #[arg(long, conflicts_with_all = ["sorted", "stop_file"])]
    build: bool,
    #[arg(long, default_value_t = 11)]
    seed: u64,
    #[arg(long, default_value = "cosine")]
    metric: Metric,
    /// Rows replaced before the first measurement, as a multiple of all rows.
    #[arg(long, default_value_t = 1.0)]
    turnovers: f64,
    /// Measurements, each after replacing a third as many rows again, at most a third of all.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Also measures a new index of the final rows.
    #[arg(long)]
    compare_fresh: bool,
    #[arg(long, default_value_t = 3_000)]
    queries: usize,
    /// The tie-aware recalls@10 to which the effort is tuned. Each gives a line of output.
    #[arg(long, default_value = "0.95", value_delimiter = ',')]
    recall: Vec<f64>,
    /// The threads that load the rows [default: one for each core].
    #[arg(long)]
    threads: Option<usize>,
    /// Ends the load once this file exists, and measures the rows that are loaded by then.
    #[arg(long, conflicts_with_all = ["sorted", "compare_fresh"])]
    stop_file: Option<PathBuf>,
}

/// One line of output. Times are CPU microseconds for each operation.
#[derive(Serialize)]
struct Report {
    rows: usize,
    #[serde(flatten)]
    searches: SearchReport,
    #[serde(flatten)]
    updates: UpdateReport,
    bytes_per_row: f64,
    cores_per_share: f64,
}

#[derive(Clone, Copy, Default, Serialize)]
struct UpdateReport {
    insert_us: f64,
    remove_us: f64,
    /// The vectors that an insert and its maintenance read in batches.
    reads_per_insert: f64,
    /// The most CPU time that one batch of inserts took with its maintenance.
    max_batch_ms: f64,
}

/// Returns the CPU seconds of all threads, except for computing vectors.
fn read_cpu_seconds(rows: &Rows) -> f64 {
    ProcessTime::now().as_duration().as_secs_f64() - rows.get_generation_time().as_secs_f64()
}

fn measure_cpu_seconds(rows: &Rows, work: impl FnOnce()) -> f64 {
    let start_seconds = read_cpu_seconds(rows);
    work();
    read_cpu_seconds(rows) - start_seconds
}

/// Returns the size `field` of `/proc/self/status` in bytes, or NaN on other systems.
fn read_memory_bytes(field: &str) -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mut words = status.split_whitespace().skip_while(|&word| word != field);
    let kibibytes = words.nth(1).and_then(|word| word.parse().ok());
    1024.0 * kibibytes.unwrap_or(f64::NAN)
}

/// The counters from which a load's costs are computed.
struct LoadProgress {
    row_count: usize,
    time: Instant,
    cpu_seconds: f64,
    read_count: u64,
}

impl LoadProgress {
    fn measure(rows: &Rows, row_count: usize) -> Self {
        Self {
            row_count,
            time: Instant::now(),
            cpu_seconds: read_cpu_seconds(rows),
            read_count: rows.get_read_count(),
        }
    }

    fn describe_since(&self, start: &Self) -> String {
        let row_count = (self.row_count - start.row_count) as f64;
        format!(
            "{row_count} rows in {:.1?}, each with {:.1} CPU µs and {:.2} vector reads",
            self.time - start.time,
            (self.cpu_seconds - start.cpu_seconds) * 1e6 / row_count,
            (self.read_count - start.read_count) as f64 / row_count,
        )
    }
}

/// Returns an index of `rows`, and how many of them it holds.
fn build_index(arguments: &Arguments, rows: &Rows, pool: &ThreadPool) -> (PartitionIndex, usize) {
    let index = PartitionIndex::new(rows.dimension, arguments.metric);
    let context = UpdateContext {
        vectors: rows,
        thread_pool: Some(pool),
    };
    let mut slots: Vec<Slot> = (0..rows.row_count).map(Slot::from_index).collect();
    if arguments.sorted {
        rows.sort_by_cluster(&mut slots);
    }
    // Linux resets the peak resident size when it reads a 5.
    std::fs::write("/proc/self/clear_refs", "5").ok();
    let start_bytes = read_memory_bytes("VmRSS:");
    let describe_memory = |row_count: usize| {
        let [resident, peak] = ["VmRSS:", "VmHWM:"]
            .map(|field| (read_memory_bytes(field) - start_bytes) / row_count as f64);
        let reported = index.get_memory_bytes() as f64 / row_count as f64;
        format!(
            "{row_count} rows take {reported:.1} bytes each ({resident:.1} resident, {peak:.1} at the peak)"
        )
    };
    let [start, mut last_report] = [0; 2].map(|row_count| LoadProgress::measure(rows, row_count));
    let (mut row_count, mut max_batch_duration) = (0, Duration::ZERO);
    let announced_slots = SlotSet::from_iter(slots.iter().copied().filter(|_| arguments.build));
    while index.prepare_build(&announced_slots, context) {}
    for (batch_count, slots) in (1usize..).zip(slots.chunks(BULK_BATCH_LENGTH)) {
        let batch_start_time = Instant::now();
        index.insert(slots, context);
        while index.maintain(context) || index.train(context) {}
        max_batch_duration = max_batch_duration.max(batch_start_time.elapsed());
        row_count += slots.len();
        if batch_count.is_multiple_of(PROGRESS_BATCH_COUNT) {
            let progress = LoadProgress::measure(rows, row_count);
            let costs = progress.describe_since(&last_report);
            eprintln!("Added {costs}. {}.", describe_memory(row_count));
            last_report = progress;
        }
        if arguments
            .stop_file
            .as_ref()
            .is_some_and(|path| path.exists())
        {
            break;
        }
    }
    index.prepare_build(&SlotSet::default(), context);
    eprintln!(
        "Loaded {}, with {} kernels on {} threads. The longest batch took {max_batch_duration:.0?}. {}.",
        LoadProgress::measure(rows, row_count).describe_since(&start),
        InstructionSet::get_active().get_name(),
        pool.current_num_threads(),
        describe_memory(row_count),
    );
    (index, row_count)
}

/// Replaces `turnovers` times all rows.
fn replace_rows(
    index: &dyn VectorIndex,
    rows: &mut Rows,
    turnovers: f64,
    rng: &mut StdRng,
    thread_pool: Option<&ThreadPool>,
) -> UpdateReport {
    let (row_count, start_read_count) = (rows.row_count, rows.get_read_count());
    let batch_length = thread_pool
        .map_or(STEADY_BATCH_LENGTH, |_| BULK_BATCH_LENGTH)
        .min(row_count);
    let batch_count = (turnovers * row_count as f64 / batch_length as f64)
        .ceil()
        .max(1.0);
    let (insert_count, mut report) = (batch_count * batch_length as f64, UpdateReport::default());
    for _ in 0..batch_count as usize {
        let slots = rand::seq::index::sample(rng, row_count, batch_length);
        let slots: Vec<Slot> = slots.iter().map(Slot::from_index).collect();
        let context = UpdateContext {
            vectors: rows,
            thread_pool,
        };
        let seconds = measure_cpu_seconds(rows, || index.remove(&slots, context));
        report.remove_us += seconds * 1e6 / insert_count;

        slots.iter().for_each(|&slot| rows.replace_vector(slot));
        let context = UpdateContext {
            vectors: rows,
            thread_pool,
        };
        let seconds = measure_cpu_seconds(rows, || {
            index.insert(&slots, context);
            while index.maintain(context) || index.train(context) {}
        });
        report.insert_us += seconds * 1e6 / insert_count;
        report.max_batch_ms = report.max_batch_ms.max(seconds * 1e3);
    }
    report.reads_per_insert = (rows.get_read_count() - start_read_count) as f64 / insert_count;
    report
}

fn main() -> std::io::Result<()> {
    let arguments = Arguments::parse();
    let mut rows = Rows::load(&arguments)?;
    let builder = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.unwrap_or(0));
    let pool = builder.build().map_err(std::io::Error::other)?;
    let (index, row_count) = build_index(&arguments, &rows, &pool);
    rows.row_count = row_count;
    let rng = &mut StdRng::seed_from_u64(arguments.seed);
    let (mut turnovers, warmup_pool) = (arguments.turnovers, arguments.text_like.then_some(&pool));
    replace_rows(&index, &mut rows, turnovers, rng, warmup_pool);
    turnovers = turnovers.min(1.0) / 3.0;
    if arguments.text_like {
        turnovers = turnovers.min(MAX_SERIAL_REPLACEMENT_COUNT / row_count as f64);
    }
    let get_bytes_per_row =
        |index: &PartitionIndex| index.get_memory_bytes() as f64 / row_count as f64;
    for _ in 0..arguments.repeats {
        let updates = replace_rows(&index, &mut rows, turnovers, rng, None);
        eprintln!("Replaced rows: {}", serde_json::to_string(&updates)?);
        let query_set = QuerySet::new(&arguments, &rows);
        for &recall in &arguments.recall {
            let effort = Effort::ForRecall(recall);
            let searches = measure_searches(&arguments, &index, &rows, &query_set, effort);
            let share_us = SEARCH_RATE * searches.search_us
                + INSERT_RATE * updates.insert_us
                + REMOVAL_RATE * updates.remove_us;
            let report = Report {
                rows: row_count,
                searches,
                updates,
                bytes_per_row: get_bytes_per_row(&index),
                cores_per_share: share_us / 1e6,
            };
            println!("{}", serde_json::to_string(&report)?);
        }
    }
    if arguments.compare_fresh {
        let (fresh_index, _) = build_index(&arguments, &rows, &pool);
        let query_set = QuerySet::new(&arguments, &rows);
        let measure =
            |index, effort| measure_searches(&arguments, index, &rows, &query_set, effort);
        let effort = Effort::ForRecall(arguments.recall[0]);
        let (fresh, churned) = (measure(&fresh_index, effort), measure(&index, effort));
        let same_effort = measure(&index, Effort::Fixed(fresh.effort));
        for _ in 0..arguments.repeats {
            let indexes = [
                (&fresh_index as _, fresh.effort),
                (&index as _, churned.effort),
            ];
            let [fresh_us, churned_us] = time_alternately(&arguments, indexes, &rows);
            println!(
                "Fresh: {:.1} µs, {:.1} bytes a row, recall {:.4}. Churned: {:.1} µs, {:.1} bytes a row, recall {:.4} at the fresh effort.",
                fresh_us,
                get_bytes_per_row(&fresh_index),
                fresh.recall,
                churned_us,
                get_bytes_per_row(&index),
                same_effort.recall
            );
        }
    }
    Ok(())
}
