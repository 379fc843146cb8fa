//! Measures the engine without a network or a log: bulk load, filters, `k`, scans, many
//! collections and catch-up. Each workload prints a Markdown table.
//!
//! `cargo run --release -p tidegate-index --example engine_bench -- filters hit-counts`

mod calibration;
mod database;
mod filters;
mod reads;
mod writes;

use clap::{Parser, ValueEnum};
use tidegate_core::IndexKind;

use crate::database::Database;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Clone, Copy, ValueEnum)]
enum Workload {
    /// Searches from 0.001% to 90% selectivity, each with a new filter.
    Filters,
    /// The same with filters that have been repeated for a while.
    RepeatedFilters,
    /// The same with bounds that move a little in each search.
    MovingFilters,
    /// Searches by agent, team and time.
    HelpDesk,
    /// Searches with `k` from 1 to 1,000.
    HitCounts,
    /// Exact search, get, count and paged scan.
    Rows,
    /// Single-row writes and searches, with the CPU time of each thread.
    Churn,
    /// Deletes by filter, which delay later writes.
    DeleteByFilter,
    /// Restarts after a short and after a long backlog.
    CatchUp,
    /// The search effort over time, as the queries become harder twice.
    Calibration,
}

#[derive(Clone, Parser)]
struct Arguments {
    /// The workloads to run after the load, in order.
    workloads: Vec<Workload>,
    /// Rows in all collections together.
    #[arg(long, default_value_t = 3_000_000)]
    rows: u64,
    /// Only `churn` uses more than the first collection.
    #[arg(long, default_value_t = 1)]
    collections: u64,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    #[arg(long, default_value_t)]
    index: IndexKind,
    /// Searches for each figure.
    #[arg(long, default_value_t = 500)]
    queries: u64,
    /// Writes in the long backlog of `catch-up`.
    #[arg(long, default_value_t = 20_000_000)]
    backlog: u64,
    #[arg(long, default_value_t = 5)]
    seed: u64,
}

fn main() {
    let arguments = Arguments::parse();
    let mut database = Database::load(&arguments);
    reads::warm_up(&database);
    for workload in &arguments.workloads {
        match workload {
            Workload::Filters => filters::measure_new_filters(&database),
            Workload::RepeatedFilters => filters::measure_repeated_filters(&database, 0),
            Workload::MovingFilters => filters::measure_repeated_filters(&database, 1_000),
            Workload::HelpDesk => filters::measure_help_desk(&database),
            Workload::Calibration => calibration::measure_calibration(&database),
            Workload::HitCounts => reads::measure_hit_counts(&database),
            Workload::Rows => reads::measure_row_reads(&database),
            Workload::Churn => writes::measure_churn(&mut database),
            Workload::DeleteByFilter => filters::measure_deletes(&mut database),
            Workload::CatchUp => database = writes::measure_catch_up(database),
        }
    }
}
