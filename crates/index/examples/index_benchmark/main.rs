//! Measures one vector index alone under churn: CPU time for each operation at a given recall.
//!
//! `cargo run --release -p tidegate-index --example index_benchmark -- --turnovers 10 --drift 3`
//!
//! It loads the rows on all cores, then replaces random rows on one thread, as a replica does under
//! a steady load. Insert times include all maintenance, and search times include exact scoring.
//! `engine_bench` measures the same indexes behind the row store and the engine.

mod rows;
mod searches;

use std::path::PathBuf;
use std::time::Instant;

use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use rand::prelude::*;
use serde::Serialize;
use tidegate_core::{IndexKind, Metric};
use tidegate_index::graph::GraphIndex;
use tidegate_index::partition::PartitionIndex;
use tidegate_index::vector_index::{UpdateContext, VectorIndex};
use tidegate_kernels::InstructionSet;

use crate::rows::Rows;
use crate::searches::{SearchReport, measure_searches, time_alternately};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The batch sizes that the engine uses under a steady load and with a backlog.
const STEADY_BATCH_LENGTH: usize = 256;
const BULK_BATCH_LENGTH: usize = 65_536;

/// One replica's share of the reference workload, each second. An overwrite counts as an insert
/// and a removal.
const SEARCH_RATE: f64 = 12_500.0;
const INSERT_RATE: f64 = 22_500.0;
const REMOVAL_RATE: f64 = 22_500.0;

#[derive(Parser)]
struct Arguments {
    /// A directory with `base.npy` and `queries.npy`. Churn removes its rows and inserts them again.
    #[arg(long, conflicts_with_all = ["rows", "dimension", "drift"])]
    data: Option<PathBuf>,
    /// The number of generated rows. Churn replaces them with new draws.
    #[arg(long, default_value_t = 3_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    /// Replaces each topic once in this many turnovers.
    #[arg(long)]
    drift: Option<f64>,
    #[arg(long, default_value_t = 11)]
    seed: u64,
    #[arg(long, default_value = "cosine")]
    metric: Metric,
    #[arg(long, default_value_t)]
    index: IndexKind,
    /// Rows replaced before the first measurement, as a multiple of all rows.
    /// [default: 1 for the partitioned index, 0.01 for the graph]
    #[arg(long)]
    turnovers: Option<f64>,
    /// Measurements, each after replacing a third as many rows again, at most a third of all.
    #[arg(long, default_value_t = 3)]
    repeats: usize,
    /// Also measures a new index of the final rows.
    #[arg(long)]
    compare_fresh: bool,
    #[arg(long, default_value_t = 3_000)]
    queries: usize,
    /// The tie-aware recall@10 to which the effort is tuned.
    #[arg(long, default_value_t = 0.95)]
    recall: f64,
}

/// One line of output. Times are CPU microseconds for each operation.
#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    searches: SearchReport,
    insert_us: f64,
    remove_us: f64,
    bytes_per_row: f64,
    cores_per_share: f64,
}

fn build_index(arguments: &Arguments, rows: &Rows) -> Box<dyn VectorIndex> {
    let index: Box<dyn VectorIndex> = match arguments.index {
        IndexKind::Graph => Box::new(GraphIndex::new(rows.dimension, arguments.metric)),
        IndexKind::Partitioned => Box::new(PartitionIndex::new(rows.dimension, arguments.metric)),
    };
    let pool = rayon::ThreadPoolBuilder::new()
        .build()
        .expect("threads must start");
    let context = UpdateContext {
        vectors: rows,
        thread_pool: Some(&pool),
    };
    let slots: Vec<u32> = (0..rows.get_row_count() as u32).collect();
    let (start_time, start_cpu_time) = (Instant::now(), ProcessTime::now());
    for slots in slots.chunks(BULK_BATCH_LENGTH) {
        index.insert(slots, context);
        while index.maintain(context) || index.train(context) {}
    }
    eprintln!(
        "Built with {} kernels on {} threads: {:.0} rows/s, {:.1} CPU µs a row",
        InstructionSet::get_active().get_name(),
        pool.current_num_threads(),
        slots.len() as f64 / start_time.elapsed().as_secs_f64(),
        start_cpu_time.elapsed().as_secs_f64() * 1e6 / slots.len() as f64
    );
    index
}

/// Replaces `turnovers` times all rows, and returns the CPU microseconds of an insert and a removal.
fn replace_rows(
    index: &dyn VectorIndex,
    rows: &mut Rows,
    turnovers: f64,
    rng: &mut StdRng,
) -> (f64, f64) {
    let row_count = rows.get_row_count();
    let batch_length = STEADY_BATCH_LENGTH.min(row_count);
    let batch_count = (turnovers * row_count as f64 / batch_length as f64)
        .ceil()
        .max(1.0);
    let (mut insert_seconds, mut remove_seconds) = (0.0, 0.0);
    for _ in 0..batch_count as usize {
        let slots = rand::seq::index::sample(rng, row_count, batch_length);
        let slots: Vec<u32> = slots.iter().map(|slot| slot as u32).collect();
        let start_time = ThreadTime::now();
        index.remove(
            &slots,
            UpdateContext {
                vectors: rows,
                thread_pool: None,
            },
        );
        remove_seconds += start_time.elapsed().as_secs_f64();

        slots.iter().for_each(|&slot| rows.replace_vector(slot));
        let context = UpdateContext {
            vectors: rows,
            thread_pool: None,
        };
        let start_time = ThreadTime::now();
        index.insert(&slots, context);
        while index.maintain(context) || index.train(context) {}
        insert_seconds += start_time.elapsed().as_secs_f64();
    }
    let scale = 1e6 / (batch_count * batch_length as f64);
    (insert_seconds * scale, remove_seconds * scale)
}

fn main() -> std::io::Result<()> {
    let arguments = Arguments::parse();
    let mut rows = Rows::load(&arguments)?;
    let index = build_index(&arguments, &rows);
    let rng = &mut StdRng::seed_from_u64(arguments.seed);
    let turnovers = arguments.turnovers.unwrap_or(match arguments.index {
        IndexKind::Graph => 0.01,
        IndexKind::Partitioned => 1.0,
    });
    replace_rows(&*index, &mut rows, turnovers, rng);
    let get_bytes_per_row = |index: &dyn VectorIndex, rows: &Rows| {
        index.get_memory_bytes() as f64 / rows.get_row_count() as f64
    };
    for _ in 0..arguments.repeats {
        let (insert_us, remove_us) =
            replace_rows(&*index, &mut rows, turnovers.min(1.0) / 3.0, rng);
        let searches = measure_searches(&arguments, &*index, &rows, None);
        let share_us =
            SEARCH_RATE * searches.search_us + INSERT_RATE * insert_us + REMOVAL_RATE * remove_us;
        let report = Report {
            searches,
            insert_us,
            remove_us,
            bytes_per_row: get_bytes_per_row(&*index, &rows),
            cores_per_share: share_us / 1e6,
        };
        println!("{}", serde_json::to_string(&report)?);
    }
    if arguments.compare_fresh {
        let fresh_index = build_index(&arguments, &rows);
        let fresh = measure_searches(&arguments, &*fresh_index, &rows, None);
        let churned = measure_searches(&arguments, &*index, &rows, None);
        let same_effort = measure_searches(&arguments, &*index, &rows, Some(fresh.effort));
        for _ in 0..arguments.repeats {
            let indexes = [(&*fresh_index, fresh.effort), (&*index, churned.effort)];
            let [fresh_us, churned_us] = time_alternately(&arguments, indexes, &rows);
            println!(
                "Fresh: {:.1} µs, {:.1} bytes a row, recall {:.4}. Churned: {:.1} µs, {:.1} bytes a row, recall {:.4} at the fresh effort.",
                fresh_us,
                get_bytes_per_row(&*fresh_index, &rows),
                fresh.recall,
                churned_us,
                get_bytes_per_row(&*index, &rows),
                same_effort.recall
            );
        }
    }
    Ok(())
}
