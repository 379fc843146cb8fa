//! Measures the engine on tenants of Zipf sizes, without a network or a log, and prints Markdown tables.
//!
//! `cargo run --release -p tidegate-index --example tenant_bench -- --tenants 1000`

mod database;
mod reads;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use clap::Parser;
use cpu_time::{ProcessTime, ThreadTime};
use rand::prelude::*;

use crate::database::Database;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const WRITE_BATCH_LENGTH: usize = 100;
const WRITE_BATCH_COUNT: usize = 1_000;
const WRITE_BATCH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000)]
    rows: usize,
    #[arg(long, default_value_t = 1_000)]
    tenants: u32,
    /// Rows of over 64 dimensions are text-like and float16.
    #[arg(long, default_value_t = 768)]
    dimension: usize,
    /// A `.npy` file to take the rows from. Its last 2,000 rows are the queries.
    #[arg(long)]
    base: Option<PathBuf>,
    /// Divides the rows among the tenants by their first component, so that tenants differ in topics.
    #[arg(long)]
    correlated: bool,
    /// Replaces the queries by Gaussian noise.
    #[arg(long)]
    noise: bool,
    /// Creates the collection without `tenant_attribute`.
    #[arg(long)]
    plain: bool,
    /// Also measures further filters, searches of all tenants, counts and scans.
    #[arg(long)]
    all_reads: bool,
    #[arg(long, default_value_t = 5)]
    seed: u64,
}

/// Overwrites rows at a steady rate, and prints the CPU time of all threads but the writing one.
fn measure_writes(database: &mut Database) {
    let rng = &mut StdRng::seed_from_u64(database.arguments.seed);
    let (process_start, thread_start) = (ProcessTime::now(), ThreadTime::now());
    let start_time = Instant::now();
    for batch in 1..=WRITE_BATCH_COUNT as u32 {
        let rows = rand::seq::index::sample(rng, database.tenants.len(), WRITE_BATCH_LENGTH);
        database.write_rows(&rows.into_vec(), true);
        std::thread::sleep((batch * WRITE_BATCH_INTERVAL).saturating_sub(start_time.elapsed()));
    }
    let duration = process_start.elapsed() - thread_start.elapsed();
    let row_count = (WRITE_BATCH_COUNT * WRITE_BATCH_LENGTH) as u32;
    println!(
        "Background CPU time of an overwrite: {:.1?}",
        duration / row_count
    );
    database.print_memory();
}

fn main() {
    let mut database = Database::load(&Arguments::parse());
    reads::warm_up(&database);
    database.print_memory();
    reads::measure_searches(&database);
    if database.arguments.all_reads {
        reads::count_missed_rows(&database);
        reads::measure_other_reads(&database);
    }
    measure_writes(&mut database);
    let database = database.restart();
    database.print_memory();
    reads::measure_searches(&database);
}
